//! Archivers whose clusters are only lists of hashes, and the requests between them and their store.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};

use fastrand::Rng;
use tidemark_core::archive::{
    Action, Anchor, Archiver, Base, Event, Job, Manifest, Now, ObjectId, Purpose, Settings, Span,
    Standing, Times,
};
use tidemark_log::Index;

use super::store::{Entries, Entry, Object, Store, check_retention};

pub const STEP_MILLIS: u64 = 25;
pub const KEEP_MILLIS: u64 = 60_000;
const RUN_ENTRIES_MAX: u64 = 20;

#[derive(Clone)]
pub struct Cluster {
    pub id: u64,
    /// The hash of each entry by its index, from the empty state on.
    pub history: Vec<u64>,
    pub tidemark: usize,
    pub leader: u64,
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
}

enum Work {
    Request(Action),
    Put(ObjectId, Object),
    /// The rest of a base, with its files so far.
    FinishBase(u64, Vec<ObjectId>),
    Reply(Event),
}

pub struct World {
    pub rng: Rng,
    pub now: u64,
    pub store: Store,
    pub entries: Entries,
    pub clusters: Vec<Cluster>,
    pub processes: Vec<Process>,
    /// How long a request takes each way at most, and how many in a hundred go wrong.
    pub delay_millis: u64,
    pub fault_percent: u8,
    /// By its time: the process, its life, and the work.
    queue: BTreeMap<(u64, u64), (usize, u64, Work)>,
    pub gaps: u64,
}

fn archiver(member: u64, process: u64) -> Archiver {
    let hash = |bytes: &[u8]| {
        let mut hasher = DefaultHasher::new();
        bytes.hash(&mut hasher);
        [hasher.finish().to_le_bytes(); 4].as_flattened().try_into().unwrap()
    };
    let purpose = if member == 0 { Purpose::OneBase } else { Purpose::Continuous };
    Archiver::new(Settings {
        purpose,
        process,
        keep_millis: Some(KEEP_MILLIS),
        page_spans: 4,
        hash: Box::new(hash),
    })
}

impl World {
    pub fn new(seed: u64) -> Self {
        Self {
            rng: Rng::with_seed(seed),
            now: 0,
            store: Store::default(),
            entries: Entries::new(),
            clusters: Vec::new(),
            processes: Vec::new(),
            delay_millis: 50,
            fault_percent: 0,
            queue: BTreeMap::new(),
            gaps: 0,
        }
    }

    pub fn clocks(&self) -> Now {
        Now { elapsed: self.now, unix: self.now }
    }

    pub fn add_process(&mut self, cluster: usize, member: u64, retained_entries: usize) {
        let life = self.rng.u64(..);
        self.processes.push(Process {
            archiver: archiver(member, life),
            cluster,
            member,
            life,
            retained_entries,
            log_first: 1,
            paused_until: 0,
            cut_off_until: 0,
            sound_since: self.now,
            has_ended: false,
        });
    }

    /// The requests that it has sent may still arrive.
    pub fn restart(&mut self, process: usize) {
        let it = &mut self.processes[process];
        it.life = self.rng.u64(..);
        (it.archiver, it.sound_since) =
            (archiver(it.member, it.life), it.sound_since.max(self.now));
    }

    pub fn commit(&mut self, cluster: usize) {
        let (it, hash) = (&mut self.clusters[cluster], self.rng.u64(1..));
        let parent = it.history[it.history.len() - 1];
        self.entries.insert(
            hash,
            Entry { cluster_id: it.id, parent, committed_at: self.now, is_lost: false },
        );
        it.history.push(hash);
    }

    fn standing(&self, process: &Process) -> Standing {
        let (cluster, member) = (&self.clusters[process.cluster], process.member);
        Standing {
            cluster_id: cluster.id,
            member,
            leader: Some(cluster.leader),
            rank: if member == cluster.leader {
                4
            } else {
                member.saturating_sub(1 + u64::from(member > cluster.leader))
            },
            log_first: Index(process.log_first as u64),
            committed: Index(cluster.history.len() as u64 - 1),
            tidemark: Index(cluster.tidemark as u64),
            began_empty: true,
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
            let (now, it) = (self.clocks(), &mut self.processes[at]);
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
                if !base.object.is_some_and(|it| self.store.added_bases.contains(&it)) {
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
            Action::Upload { ticket, entries, born } => {
                let (first, last) =
                    (*entries.start(), *entries.end().min(&(*entries.start() + RUN_ENTRIES_MAX)));
                assert!(first.0 as usize >= it.log_first, "the log has what is uploaded");
                let hashes = history[first.0 as usize..=last.0 as usize].to_vec();
                let Entry { parent, .. } = self.entries[&hashes[0]];
                let last = Anchor { index: last, hash: hashes[hashes.len() - 1] };
                let times = Some(Times::of(self.entries[&last.hash].committed_at));
                let span = Span {
                    first,
                    link: Some(parent),
                    last,
                    times,
                    bytes: 1,
                    depth: 0,
                    object: self.new_id(born),
                };
                let now = self.clocks();
                self.processes[process].archiver.handle(now, Event::Cut(ticket, last.index));
                let is_sent = self.is_sent(process);
                if is_sent {
                    self.store.objects.insert(span.object, Object::Run(span.clone(), hashes));
                }
                self.reply(who, is_sent, Job::Upload(ticket), Event::Uploaded(ticket, span), 4);
            }
            Action::TakeBase { born, earlier, .. } => {
                let kept = earlier.and_then(|it| self.store.files_of(it)?.last().copied());
                let new = self.new_id(born);
                self.later(who, 0, Work::Put(new, Object::File));
                self.later(
                    who,
                    12_000,
                    Work::FinishBase(born, kept.into_iter().chain([new]).collect()),
                );
            }
            // A base may be past the point at which it notices.
            Action::CancelBase => {}
            request => {
                if self.rng.u8(..100) < self.fault_percent {
                    self.later((process, 0), 20_000, Work::Request(request.clone()));
                }
                self.later(who, self.delay_millis, Work::Request(request));
            }
        }
    }

    fn is_sent(&mut self, process: usize) -> bool {
        self.processes[process].cut_off_until <= self.now
            && self.rng.u8(..100) >= self.fault_percent
    }

    fn reply(&mut self, who: (usize, u64), is_sent: bool, job: Job, event: Event, slowness: u64) {
        let is_heard = is_sent && self.is_sent(who.0);
        let event = if is_heard { event } else { Event::Failed(job, "no reply".to_owned()) };
        self.later(who, slowness * self.delay_millis, Work::Reply(event));
    }

    fn carry_out(&mut self, process: usize, life: u64, work: Work) -> Result<(), String> {
        let (who, now, is_alive) =
            ((process, life), self.clocks(), self.processes[process].life == life);
        match work {
            Work::Reply(event) if is_alive => self.processes[process].archiver.handle(now, event),
            Work::Put(id, object) => drop(self.store.objects.insert(id, object)),
            Work::FinishBase(born, files) if is_alive => {
                let (id, is_sent) = (self.new_id(born), self.is_sent(process));
                let cluster = &self.clusters[self.processes[process].cluster];
                let (index, hash) =
                    (Index(cluster.tidemark as u64), cluster.history[cluster.tidemark]);
                self.store.objects.insert(id, Object::Base(hash, files));
                let base =
                    Base { index, hash: Some(hash), millis: self.now, bytes: 1, object: Some(id) };
                self.reply(who, is_sent, Job::Base, Event::BaseTaken(base), 1);
            }
            Work::Request(request) => {
                let is_sent = self.is_sent(process);
                let (job, event) = match request {
                    Action::Look => (Job::Look, Event::Found(self.look())),
                    Action::Create(manifest, pages) => {
                        if is_sent {
                            self.store.objects.extend(
                                pages
                                    .into_iter()
                                    .map(|(it, page)| (it.object, Object::Page(it, page))),
                            );
                            self.create(&manifest)?;
                        }
                        (Job::Create, Event::Created)
                    }
                    Action::Sweep(by) if is_sent => {
                        let swept = self.store.sweep(&by);
                        self.store.check_restores(&self.entries)?;
                        (
                            Job::Sweep,
                            swept.map_or_else(
                                |why| Event::Failed(Job::Sweep, why),
                                |()| Event::Swept,
                            ),
                        )
                    }
                    Action::Sweep(_) => (Job::Sweep, Event::Swept),
                    Action::Forget(below) => {
                        self.store.manifests.retain(|number, _| *number >= below || !is_sent);
                        (Job::Forget, Event::Forgotten)
                    }
                    other => unreachable!("{other:?} is no request"),
                };
                self.reply(who, is_sent, job, event, 1);
            }
            Work::Reply(_) | Work::FinishBase(..) => {}
        }
        Ok(())
    }

    /// A faulty store lists the last few manifests late.
    fn look(&mut self) -> Option<Manifest> {
        let late = if self.rng.u8(..100) < self.fault_percent { self.rng.usize(..4) } else { 0 };
        self.store.manifests.values().nth_back(late).cloned()
    }

    fn create(&mut self, manifest: &Manifest) -> Result<(), String> {
        assert_eq!(Manifest::decode(&manifest.encode()).as_ref(), Some(manifest));
        let before = self.store.newest().cloned().unwrap_or_default();
        self.store.manifests.entry(manifest.number).or_insert_with(|| manifest.clone());
        if manifest.number <= before.number {
            return Ok(());
        }
        self.store.added_bases.extend(manifest.bases.iter().filter_map(|it| it.object));
        let is_recent = |it: &Cluster, index: Index| {
            it.history
                .get(index.0 as usize)
                .is_none_or(|it| self.entries[it].committed_at + KEEP_MILLIS > self.now)
        };
        check_retention(&before, manifest, |index| {
            self.clusters.iter().all(|it| is_recent(it, index))
        })?;
        if let (Some(next), None) = (before.next, manifest.next) {
            self.gaps += 1;
            self.check_nobody_has(next, before.anchor)?;
        }
        self.store.check_restores(&self.entries)
    }

    /// A gap begins only if no member that is well has the next entry.
    fn check_nobody_has(&self, next: Index, anchor: Option<Anchor>) -> Result<(), String> {
        let has_it = |it: &&Process| {
            let cluster = &self.clusters[it.cluster];
            let is_well = it.member != 0 && !it.has_ended && it.sound_since + 30_000 < self.now;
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
