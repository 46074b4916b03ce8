//! Archivers whose clusters are only lists of hashes, and the requests between them and their store.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};

use fastrand::Rng;
use tidemark_core::archive::{
    Action, Anchor, Archiver, Base, Creation, Event, Job, Manifest, Now, ObjectId, Purpose,
    Settings, Span, Standing, Times, Trail, Unshown,
};
use tidemark_log::Index;

use super::store::{Entries, Entry, Object, Store};

pub const STEP_MILLIS: u64 = 25;
pub const KEEP_MILLIS: u64 = 60_000;
/// The time of day at which each run begins.
pub const EPOCH_MILLIS: u64 = 1 << 40;
const ENTRY_BYTES: u64 = 10_000;
const RUN_BYTES_MAX: u64 = 8 << 20;
/// In bytes a millisecond.
pub const WIDE_LINK: u64 = 100_000;
/// The store that all members should have.
pub const SHARED: usize = 0;
/// An archiver may prune beside a loss that is younger than this, since its last survey was before.
const UNNOTICED_MILLIS: u64 = 60_000;

#[derive(Clone)]
pub struct Cluster {
    pub id: u64,
    /// The hash of each entry by its index, from the empty state on.
    pub history: Vec<u64>,
    pub tidemark: usize,
    pub leader: u64,
    /// Since when a base lacks a value, until that key is written again.
    pub lacks_value_since: Option<u64>,
}

pub struct Process {
    pub archiver: Archiver,
    pub cluster: usize,
    /// A backup has none.
    pub member: u64,
    /// Changes with each start.
    life: u64,
    pub retained_entries: usize,
    pub log_first: usize,
    pub paused_until: u64,
    pub cut_off_until: u64,
    /// Since when no fault has touched it.
    pub sound_since: u64,
    pub has_ended: bool,
    /// The store that its URL leads to.
    pub mount: usize,
    /// Whether it has had reason to take another store for the true one.
    pub is_misled: bool,
    pub clock_ahead: i64,
    /// In bytes a millisecond.
    pub bandwidth: u64,
    link_free_at: u64,
    /// What each of its requests takes each way, beside the world's delay.
    pub distance_millis: u64,
    seen_turns: u64,
}

enum Work {
    Request(Action),
    Put(ObjectId, Object),
    /// A run whose bytes have crossed the link, with its ticket.
    FinishRun(u64, Span, Vec<u64>),
    /// The rest of a base, with its files so far.
    FinishBase(u64, Vec<ObjectId>),
    Reply(Event),
}

pub struct World {
    pub rng: Rng,
    pub now: u64,
    pub stores: Vec<Store>,
    pub entries: Entries,
    pub clusters: Vec<Cluster>,
    pub processes: Vec<Process>,
    /// How long a request takes each way at most, and how many in a hundred go wrong.
    pub delay_millis: u64,
    pub fault_percent: u8,
    /// By its time: the process, its life, and the work.
    queue: BTreeMap<(u64, u64), (usize, u64, Work)>,
    pub gaps: u64,
    pub sent_bytes: u64,
    /// What the members are set to keep, when they start.
    pub keep_millis: u64,
}

/// A backup is told to keep much less than the members are.
fn archiver(member: u64, process: u64, trail: Trail, keep_millis: u64) -> Archiver {
    let hash = |bytes: &[u8]| {
        let mut hasher = DefaultHasher::new();
        bytes.hash(&mut hasher);
        [hasher.finish().to_le_bytes(); 4].as_flattened().try_into().unwrap()
    };
    let purpose = if member == 0 { Purpose::OneBase } else { Purpose::Continuous };
    Archiver::new(Settings {
        purpose,
        process,
        keep_millis: Some(if member == 0 { 1000 } else { keep_millis }),
        page_spans: 4,
        trail,
        hash: Box::new(hash),
    })
}

impl World {
    pub fn new(seed: u64) -> Self {
        Self {
            rng: Rng::with_seed(seed),
            now: 0,
            stores: vec![Store::default()],
            entries: Entries::new(),
            clusters: Vec::new(),
            processes: Vec::new(),
            delay_millis: 50,
            fault_percent: 0,
            queue: BTreeMap::new(),
            gaps: 0,
            sent_bytes: 0,
            keep_millis: KEEP_MILLIS,
        }
    }

    pub fn store(&self) -> &Store {
        &self.stores[SHARED]
    }

    /// A backup's node has a clock that is right.
    pub fn clocks(&self, process: &Process) -> Now {
        let unix = (EPOCH_MILLIS + self.now).saturating_add_signed(process.clock_ahead);
        let node_ahead = if process.member == 0 { -process.clock_ahead } else { 0 };
        Now { elapsed: self.now, unix, node_ahead }
    }

    pub fn add_process(&mut self, cluster: usize, member: u64, retained_entries: usize) {
        let life = self.rng.u64(..);
        self.processes.push(Process {
            archiver: archiver(member, life, Trail::default(), self.keep_millis),
            cluster,
            member,
            life,
            retained_entries,
            log_first: 1,
            paused_until: 0,
            cut_off_until: 0,
            sound_since: self.now,
            has_ended: false,
            mount: SHARED,
            is_misled: false,
            clock_ahead: 0,
            bandwidth: WIDE_LINK,
            link_free_at: 0,
            distance_millis: 0,
            seen_turns: self.store().turns,
        });
    }

    /// The requests that it has sent may still arrive.
    pub fn restart(&mut self, process: usize) {
        let it = &mut self.processes[process];
        (it.life, it.is_misled) = (self.rng.u64(..), it.mount != SHARED);
        (it.archiver, it.sound_since) = (
            archiver(it.member, it.life, it.archiver.trail().clone(), self.keep_millis),
            it.sound_since.max(self.now),
        );
    }

    pub fn commit(&mut self, cluster: usize) {
        let is_leader =
            |it: &&Process| (it.cluster, it.member) == (cluster, self.clusters[cluster].leader);
        let marked_at = self.clocks(self.processes.iter().find(is_leader).expect("it leads")).unix;
        let (it, hash) = (&mut self.clusters[cluster], self.rng.u64(1..));
        let parent = it.history[it.history.len() - 1];
        self.entries.insert(
            hash,
            Entry { cluster_id: it.id, parent, committed_at: self.now, marked_at, is_lost: false },
        );
        it.history.push(hash);
    }

    fn standing(&self, process: &Process) -> Standing {
        let (cluster, member) = (&self.clusters[process.cluster], process.member);
        let is_fellow = |it: &&Process| it.cluster == process.cluster && it.member != 0;
        let is_alone = self.processes.iter().filter(is_fellow).count() == 1;
        Standing {
            cluster_id: cluster.id,
            member,
            leader: Some(cluster.leader),
            rank: if is_alone {
                0
            } else if member == cluster.leader {
                4
            } else {
                member.saturating_sub(1 + u64::from(member > cluster.leader))
            },
            log_first: Index(process.log_first as u64),
            committed: Index(cluster.history.len() as u64 - 1),
            tidemark: Index(cluster.tidemark as u64),
            began_empty: true,
            is_alone,
            has_archive: true,
        }
    }

    pub fn step(&mut self) -> Result<(), String> {
        self.now += STEP_MILLIS;
        while let Some(due) = self.queue.first_entry().filter(|it| it.key().0 <= self.now) {
            let (process, life, work) = due.remove();
            let Process { paused_until, .. } = self.processes[process];
            if paused_until > self.now {
                self.queue.insert((paused_until, self.rng.u64(..)), (process, life, work));
            } else {
                self.carry_out(process, life, work)?;
            }
        }
        for at in 0..self.processes.len() {
            let (now, it) = (self.clocks(&self.processes[at]), &mut self.processes[at]);
            if it.has_ended || it.paused_until > self.now {
                continue;
            }
            let first_retained =
                self.clusters[it.cluster].tidemark.saturating_sub(it.retained_entries);
            it.log_first = it.log_first.max(first_retained);
            let standing = self.standing(&self.processes[at]);
            let it = &mut self.processes[at];
            let (life, actions) = (it.life, it.archiver.poll(now, standing));
            if let Some(base) = it.archiver.base_in_archive() {
                if !self.stores.iter().any(|it| it.added_bases.contains(&base.object.unwrap())) {
                    return Err("a backup that has succeeded was never in the archive".to_owned());
                }
                it.has_ended = it.archiver.has_tidied_up(now);
            }
            for action in actions {
                self.begin(at, life, action);
            }
        }
        Ok(())
    }

    fn later(&mut self, (process, life): (usize, u64), millis_max: u64, work: Work) {
        let at = self.now + self.rng.u64(..=millis_max);
        self.at((process, life), at, work);
    }

    fn at(&mut self, (process, life): (usize, u64), at: u64, work: Work) {
        self.queue.insert((at, self.rng.u64(..)), (process, life, work));
    }

    fn new_id(&mut self, born: u64) -> ObjectId {
        ObjectId::new(born, std::array::from_fn(|_| self.rng.u8(..)))
    }

    /// Does the part of an action that needs no store.
    fn begin(&mut self, process: usize, life: u64, action: Action) {
        let (it, who) = (&self.processes[process], (process, life));
        let history = &self.clusters[it.cluster].history;
        match action {
            Action::HashEntry(index) => {
                let hash = Some(history[index.0 as usize])
                    .filter(|_| index.0 as usize + 1 >= it.log_first);
                self.later(who, 0, Work::Reply(Event::Hashed(hash)));
            }
            Action::Sample(index) if index.0 as usize >= it.log_first => {
                self.later(who, 0, Work::Reply(Event::Sampled(index, history[index.0 as usize])));
            }
            Action::Upload { ticket, entries, bytes_max, born } => {
                let (first, more) = (*entries.start(), bytes_max.min(RUN_BYTES_MAX) / ENTRY_BYTES);
                let last = *entries.end().min(&(first + more));
                assert!(first.0 as usize >= it.log_first, "the log has what is uploaded");
                let hashes = history[first.0 as usize..=last.0 as usize].to_vec();
                let times = hashes.iter().map(|it| Times::of(self.entries[it].marked_at));
                let span = Span {
                    first,
                    link: Some(self.entries[&hashes[0]].parent),
                    last: Anchor { index: last, hash: hashes[hashes.len() - 1] },
                    times: times.reduce(Times::then),
                    bytes: hashes.len() as u64 * ENTRY_BYTES,
                    depth: 0,
                    object: self.new_id(born),
                };
                let (now, it) =
                    (self.clocks(&self.processes[process]), &mut self.processes[process]);
                it.archiver.handle(now, Event::Cut(ticket, last));
                it.link_free_at = it.link_free_at.max(self.now) + span.bytes / it.bandwidth;
                let at = it.link_free_at + it.distance_millis;
                self.sent_bytes += span.bytes;
                if at < self.now + STEP_MILLIS {
                    self.finish_run(who, ticket, span, hashes);
                } else {
                    self.at(who, at, Work::FinishRun(ticket, span, hashes));
                }
            }
            Action::TakeBase { born, earlier, .. } => {
                let kept = earlier.and_then(|id| self.stores[it.mount].inherit(id, self.now));
                let new = self.new_id(born);
                self.later(who, 0, Work::Put(new, Object::File));
                self.later(
                    who,
                    12_000,
                    Work::FinishBase(born, kept.into_iter().chain([new]).collect()),
                );
            }
            // A base may be past the point at which it notices.
            Action::CancelBase | Action::Sample(_) => {}
            request => {
                // A look lists and reads, and a create checks and writes.
                let at = self.now + 3 * it.distance_millis + self.rng.u64(..=self.delay_millis);
                if self.rng.u8(..100) < self.fault_percent {
                    self.later((process, 0), 20_000, Work::Request(request.clone()));
                }
                self.at(who, at, Work::Request(request));
            }
        }
    }

    fn finish_run(&mut self, who: (usize, u64), ticket: u64, span: Span, hashes: Vec<u64>) {
        let mount = self.processes[who.0].mount;
        let is_sent = self.is_sent(who.0) && !self.stores[mount].is_full();
        if is_sent {
            self.stores[mount].objects.insert(span.object, Object::Run(span.clone(), hashes));
        }
        self.reply(who, is_sent, Job::Upload(ticket), Event::Uploaded(ticket, span), 4);
    }

    fn is_sent(&mut self, process: usize) -> bool {
        self.processes[process].cut_off_until <= self.now
            && self.rng.u8(..100) >= self.fault_percent
    }

    fn reply(&mut self, who: (usize, u64), is_sent: bool, job: Job, event: Event, slowness: u64) {
        let is_heard = is_sent && self.is_sent(who.0);
        let event = if is_heard { event } else { Event::Failed(job, "no reply".to_owned()) };
        let millis =
            self.processes[who.0].distance_millis + self.rng.u64(..=slowness * self.delay_millis);
        self.at(who, self.now + millis, Work::Reply(event));
    }

    fn carry_out(&mut self, process: usize, life: u64, work: Work) -> Result<(), String> {
        let it = &self.processes[process];
        let (who, now, is_alive, mount) =
            ((process, life), self.clocks(it), it.life == life, it.mount);
        match work {
            Work::Reply(event) if is_alive => self.processes[process].archiver.handle(now, event),
            Work::Put(..) if self.stores[mount].is_full() => {}
            Work::Put(id, object) => drop(self.stores[mount].objects.insert(id, object)),
            Work::FinishRun(ticket, span, hashes) => self.finish_run(who, ticket, span, hashes),
            Work::FinishBase(born, files) if is_alive => {
                let id = self.new_id(born);
                let is_sent =
                    self.is_sent(process) && files.iter().all(|it| self.stores[mount].shows(it));
                let cluster = &self.clusters[self.processes[process].cluster];
                let (index, hash) =
                    (Index(cluster.tidemark as u64), cluster.history[cluster.tidemark]);
                if is_sent {
                    let lacks = cluster.lacks_value_since;
                    self.stores[mount].objects.insert(id, Object::Base { hash, files, lacks });
                }
                let base =
                    Base { index, hash: Some(hash), millis: now.unix, bytes: 1, object: Some(id) };
                self.reply(who, is_sent, Job::Base, Event::BaseTaken(base), 1);
            }
            Work::Request(Action::AskForTurn) => {
                self.stores[mount].turns += 1;
                self.processes[process].seen_turns += 1;
            }
            Work::Request(request) => {
                let job = match request {
                    Action::Look => Job::Look,
                    Action::HashArchived(..) => Job::Hash,
                    Action::Create(_) => Job::Create,
                    Action::Survey(_) => Job::Survey,
                    Action::Sweep(_) => Job::Sweep,
                    Action::Forget(_) => Job::Forget,
                    other => unreachable!("{other:?} is no request"),
                };
                let is_sent = self.is_sent(process);
                let event =
                    if is_sent { self.answer(who, job, request)? } else { Event::Forgotten };
                self.reply(who, is_sent, job, event, 1);
            }
            Work::Reply(_) | Work::FinishBase(..) => {}
        }
        Ok(())
    }

    /// Each request is answered by one store, which first checks what the request rests on.
    fn answer(&mut self, who: (usize, u64), job: Job, request: Action) -> Result<Event, String> {
        let mount = self.processes[who.0].mount;
        let store = &mut self.stores[mount];
        Ok(match request {
            Action::Look => self.look(who),
            Action::HashArchived(index, span) => Event::HashedArchived(store.hash_of(index, &span)),
            Action::Create(creation) => self.create(mount, *creation)?,
            Action::Survey(by) | Action::Sweep(by) | Action::Forget(by) if !store.has(&by) => {
                Event::Unshown(Unshown::Manifest(job))
            }
            Action::Survey(by) => Event::Surveyed(store.survey(&by)),
            Action::Sweep(by) => {
                store.sweep(&by);
                store.check_nothing_is_missing(&self.entries)?;
                Event::Swept(store.survey(&by))
            }
            Action::Forget(by) => {
                store.manifests.retain(|number, _| !by.is_dead_manifest(*number));
                Event::Forgotten
            }
            other => unreachable!("{other:?} is no request"),
        })
    }

    /// A faulty store lists the last few manifests late.
    fn look(&mut self, who: (usize, u64)) -> Event {
        let it = &mut self.processes[who.0];
        let (mount, turns) = (it.mount, self.stores[it.mount].turns);
        if it.life == who.1 && std::mem::replace(&mut it.seen_turns, turns) < turns {
            self.later(who, 0, Work::Reply(Event::TurnAsked));
        }
        let late = if self.rng.u8(..100) < self.fault_percent { self.rng.usize(..4) } else { 0 };
        Event::Found(self.stores[mount].manifests.values().nth_back(late).cloned())
    }

    fn create(&mut self, mount: usize, creation: Creation) -> Result<Event, String> {
        let Creation { manifest, pages, predecessor, runs, base, needs_room } = creation;
        assert_eq!(Manifest::decode(&manifest.encode()).as_ref(), Some(&manifest));
        let store = &mut self.stores[mount];
        if !store.has(&predecessor) {
            return Ok(Event::Unshown(Unshown::Manifest(Job::Create)));
        } else if runs.iter().any(|it| !store.objects.contains_key(&it.object)) {
            return Ok(Event::Unshown(Unshown::Run));
        } else if base.is_some_and(|it| !store.objects.contains_key(&it)) {
            return Ok(Event::Unshown(Unshown::Base));
        }
        if needs_room {
            for _ in 0..store.manifests.len().saturating_sub(2).min(4) {
                store.manifests.pop_first();
            }
        }
        if store.is_full() {
            return Ok(Event::Failed(Job::Create, "it is full".to_owned()));
        }
        store
            .objects
            .extend(pages.into_iter().map(|(it, page)| (it.object, Object::Page(it, page))));
        if store.manifests.contains_key(&manifest.number) {
            return Ok(Event::Preceded);
        }
        let before = store.newest().cloned().unwrap_or_default();
        store.manifests.insert(manifest.number, manifest.clone());
        if manifest.number > before.number {
            store.added_bases.extend(manifest.bases.iter().filter_map(|it| it.object));
            store.check_nothing_is_missing(&self.entries)?;
            if mount == SHARED {
                self.check_change(&before, &manifest)?;
            }
        }
        Ok(Event::Created)
    }

    fn check_change(&mut self, before: &Manifest, after: &Manifest) -> Result<(), String> {
        let first_entry = |it: &Manifest| it.spans.first().map(|it| it.first);
        let is_pruned = before.bases.iter().any(|it| !after.bases.contains(it))
            || (before.pruned_through, first_entry(before))
                != (after.pruned_through, first_entry(after));
        // Backups alone are pruned by their own setting.
        if is_pruned && before.has_runs() {
            self.check_retention(before, after)?;
        }
        if let (Some(next), None) = (before.next, after.next) {
            self.gaps += 1;
            self.check_nobody_has(next, before.anchor)?;
        }
        Ok(())
    }

    /// Whatever could be restored, and is not yet old by the true time, still can. If it could with all values, it still can so.
    fn check_retention(&self, before: &Manifest, after: &Manifest) -> Result<(), String> {
        let kept = self
            .store()
            .unharmed_since(self.now.saturating_sub(UNNOTICED_MILLIS))
            .restorable(after);
        for (index, (hash, is_whole)) in self.store().restorable(before) {
            let is_recent =
                self.entries.get(&hash).is_some_and(|it| it.committed_at + KEEP_MILLIS > self.now);
            if is_recent && kept.get(&index).is_none_or(|it| is_whole && !it.1) {
                return Err(format!(
                    "{index} can no longer be restored: {before:?} became {after:?}"
                ));
            }
        }
        Ok(())
    }

    /// A gap begins only if no member that is well has the next entry.
    fn check_nobody_has(&self, next: Index, anchor: Option<Anchor>) -> Result<(), String> {
        let has_it = |it: &&Process| {
            let cluster = &self.clusters[it.cluster];
            let is_well = it.member != 0
                && it.mount == SHARED
                && !it.has_ended
                && it.sound_since + 30_000 < self.now;
            let is_ours =
                anchor.is_some_and(|it| cluster.history.get(it.index.0 as usize) == Some(&it.hash));
            is_well && is_ours && (it.log_first..=cluster.tidemark).contains(&(next.0 as usize))
        };
        let member = self.processes.iter().find(has_it).map(|it| it.member);
        member.map_or(Ok(()), |member| {
            Err(format!("a gap begins at {next}, which member {member} has"))
        })
    }
}
