//! A *standby* is a copy of the ledger that is no member. It has no vote, and the members keep nothing for its sake.
//!
//! It fetches a state, and then takes committed entries from one *source* at a time: a member, or another standby. A host runs a
//! [`Standby`] as it would a [`Core`](crate::Core), and each source runs a [`Feed`] for it.
//!
//! **Nothing that a source says counts until its log has *met* the standby's:** it has the same entry, committed, at the index
//! where the standby's history ends. That holds for a fetched state too, before it is installed.
//!
//! | Module | Its job |
//! |---|---|
//! | `sources` | Chooses the source |
//! | `chain` | Checks each entry against the one before, and keeps the log |
//! | `freshness` | Asks for read indexes, and knows how old the state may be |
//! | `calls` | Serves reads, and passes the other calls on |
//! | `promotion` | Obeys `tidemark promote`, and becomes a voter |
//! | `signs` | Knows whether the cluster may be alive |
//! | `report` | The status |
//! | `feed` | The source's side: whom it admits, and what it gives |
//! | `message` | What the two send each other |

mod calls;
mod chain;
mod feed;
mod freshness;
mod io;
mod message;
mod promotion;
mod report;
mod signs;
mod sources;
#[cfg(test)]
mod tests;

use std::time::Duration;

use tidemark_kv::Context;
use tidemark_kv::fork::Evidence;
use tidemark_log::{Entry, Index, Mode, Op, Position};
use tidemark_mutant::mutant;
use tidemark_replica::{Lineage, Membership, Stall, WatchLimit, WatchRefusal};

use self::calls::{Calls, Situation, handle_of};
use self::chain::{Break, Chain};
pub use self::feed::{Door, Feed, NOT_CAUGHT_UP, NOT_SERVING, Offer, Step, check_addressee};
pub use self::io::{Config, Disk, Found, Input, LinkId, Output};
pub use self::message::{Ancestry, Hello, Message, Signal, Standing, weight};
use self::promotion::Prospects;
use self::signs::Signs;
use self::sources::{Choice, OUTRANKED, Sources};
use crate::admission::{Admission, Client, Room};
use crate::call::Answer;
use crate::failure::Failure;
use crate::reply_memory::ReplyMemory;

/// A trim may be cut short, so it is repeated this often.
const TRIM_INTERVAL: Duration = Duration::from_secs(2);

/// How far the standby is from having a state that its log continues.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    Following,
    /// It needs a state that has applied this index.
    Lacking(Index),
    /// The same, while it fetches one from this source.
    Fetching(Index, usize),
    /// The state that has arrived ends there, and no source's log has met it yet.
    Proving(Position),
    /// One has, and has given the hash of that entry.
    Installing((Position, Option<u64>)),
}

/// One standby. `C` is whatever the host needs to reach a client.
#[expect(clippy::struct_excessive_bools, reason = "they are independent facts")]
pub struct Standby<C> {
    config: Config,
    clock: Duration,
    stage: Stage,
    /// Whether it has started without the hash of its last entry. It then fetches before it follows, which compares the states.
    ///
    /// The log is lost, and the members are rolled back within one term. If the standby met them by the term alone, it would
    /// lay their later sales over sales that they have forgotten, and show a state that no cluster ever had.
    must_compare: bool,
    /// Whether its own state could serve, although it may have set out to fetch a later one.
    has_sound_state: bool,
    /// When it last had a source, or a fetch under way.
    supplied_at: Duration,
    /// Why it has stopped for good. It keeps its data.
    halt: Option<String>,
    /// The cluster that it follows, once it knows of one.
    cluster_id: Option<u64>,
    /// The last membership that it has applied.
    membership: Membership,
    has_users: bool,
    applied: Index,
    snapshot: Index,
    disk: Disk,
    trimmed_at: Duration,
    sources: Sources,
    /// Whether the current source's log has met ours, and how much more that source may send.
    has_met: bool,
    room: i64,
    chain: Chain,
    admission: Admission<C>,
    calls: Calls,
    prospects: Prospects,
    outputs: Vec<Output>,
    has_work: bool,
}

impl<C: Client> Standby<C> {
    /// Starts from what is on its disk.
    pub fn new(config: Config, found: Found) -> Self {
        let Found { applied, policy, membership, terms, hashes, follows } = found;
        let membership = membership.in_force(applied.index, None);
        let cluster_id = membership.cluster_id().or(follows);
        let is_usable = cluster_id.is_some()
            && cluster_id == membership.cluster_id()
            && applied.index >= terms.base().index;
        let hash_at = |position| hashes.iter().find(|it| it.0 == position).map(|it| it.1);
        let mut chain = Chain::new(hash_at(terms.last()), terms);
        let mut calls = Calls::new(config.limits, applied.index, config.staleness_max);
        if is_usable && chain.terms().term(applied.index) != Some(applied.term) {
            chain.reset(applied, hash_at(applied));
        } else if is_usable && chain.last().index > applied.index {
            calls.applying.commit(chain.last().index, Vec::new());
        }
        let has_users = policy.is_on();
        calls.applying.note_policy(applied.index, policy);
        let lacked = Stage::Lacking(chain.last().index.max(applied.index + 1));
        Self {
            clock: Duration::ZERO,
            stage: if is_usable { Stage::Following } else { lacked },
            must_compare: chain.hash().is_none(),
            has_sound_state: is_usable,
            supplied_at: Duration::ZERO,
            halt: None,
            cluster_id,
            membership: if is_usable { membership } else { Membership::default() },
            has_users,
            applied: applied.index,
            snapshot: applied.index,
            disk: Disk::default(),
            trimmed_at: Duration::ZERO,
            sources: Sources::new(config.name.clone(), config.sources.len(), config.seed),
            has_met: false,
            room: 0,
            chain,
            admission: Admission::new(config.limits),
            calls,
            prospects: Prospects::default(),
            outputs: Vec::new(),
            has_work: false,
            config,
        }
    }

    /// Takes one input. What the host must do about it comes from the next [`Self::poll`].
    pub fn handle(&mut self, input: Input<C>) {
        match input {
            Input::Call(call) => self.admission.receive(call),
            Input::CallsRefused => self.admission.note_host_full(),
            Input::Served(origin, answer) => self.calls.handle_served(handle_of(&origin), answer),
            Input::Clock(clock) => {
                self.prospects.signs.note_pause(clock.saturating_sub(self.clock));
                self.clock = clock;
                self.admission.set_clock(clock);
            }
            Input::Tick(disk) => self.tick(disk),
            Input::Message(link, message) => {
                if self.sources.note_heard(link, self.clock) {
                    self.note_arrival(link);
                    self.handle_message(link, message);
                }
            }
            Input::Arriving(link) => {
                if self.sources.note_heard(link, self.clock) && self.sources.current() == Some(link)
                {
                    self.sources.note_satisfied(self.clock);
                    self.note_arrival(link);
                }
            }
            Input::LinkLost(link, why) => {
                self.note_failure(link, None);
                self.close(link, &why);
            }
            Input::Log(notice) => self.chain.handle_notice(&notice),
            Input::Applied(index, policy) => {
                (self.applied, self.has_users) = (index, policy.is_on());
                self.calls.applying.note_policy(index, policy);
                self.calls.applying.note_stored(index);
                if self.membership.successor().is_some() {
                    self.take_membership(self.membership.clone().in_force(index, None));
                }
            }
            Input::Membership(membership) => self.take_membership(*membership),
            Input::SnapshotBlocked => self.chain.submit(Op::Sync),
            Input::SnapshotSaved(index) => {
                (self.snapshot, self.trimmed_at) = (index, Duration::ZERO);
            }
            Input::CannotApply => {
                self.has_sound_state = false;
                if self.stage == Stage::Following {
                    self.stage = Stage::Lacking(self.chain.last().index);
                    self.close_all("this standby's own copy is damaged");
                }
            }
            Input::Fetched(outcome) => self.handle_fetched(outcome),
            Input::Installed(position) => self.handle_installed(position),
            Input::CandidacySaved => self.handle_candidacy_saved(),
        }
    }

    /// Appends everything that the host must now do to `outputs`.
    pub fn poll(&mut self, outputs: &mut Vec<Output>) {
        if self.halt.is_none() && !matches!(self.stage, Stage::Fetching(..) | Stage::Installing(_))
        {
            self.prospects.signs.note_asking(self.clock);
            self.sources.poll(self.clock, &mut self.outputs);
        } else {
            self.prospects.signs = Signs::default();
        }
        if self.sources.current().is_some() || matches!(self.stage, Stage::Fetching(..)) {
            self.supplied_at = self.clock;
        }
        self.make_room();
        self.poll_departure();
        let situation = self.situation();
        let term = situation.link.map(|_| self.chain.last().term);
        self.admission.set_progress(term, self.chain.last().index);
        loop {
            while let Some(attempt) = self.admission.next_attempt() {
                if self.is_following() {
                    self.calls.route(attempt, &situation);
                } else {
                    let failure = Failure::Unavailable(self.explain_waiting());
                    self.calls.answers.push((attempt.handle, Err(failure)));
                }
            }
            if self.is_following() {
                self.calls.poll(&situation, &mut self.outputs);
            }
            for (handle, answer) in self.calls.answers.drain(..) {
                self.admission.finish(handle, answer);
            }
            if !self.admission.has_attempts() {
                break;
            }
        }
        self.has_work = self.calls.end_round();
        outputs.extend(self.chain.drain_ops().map(Output::Log));
        if let Some(crate::Output::Apply { through, entries }) = self.calls.applying.take_due() {
            outputs.push(Output::Apply { through, entries });
        }
        outputs.append(&mut self.outputs);
    }

    /// Takes the answers that the polls so far have produced.
    pub fn drain_answers(&mut self) -> impl Iterator<Item = (C, Answer)> {
        self.admission.drain_answers()
    }

    /// Whether the last poll may have left work for the next, which must then wait for no input.
    pub fn has_work(&self) -> bool {
        self.has_work
    }

    /// Whether any client waits for an answer.
    pub fn has_clients(&self) -> bool {
        self.admission.has_clients()
    }

    /// Whether nothing waits for a tick. The host may then leave a quarter of a second between ticks.
    pub fn is_idle(&self) -> bool {
        !self.has_clients()
            && self.intake_limit().is_none()
            && (!self.is_following() || self.applied >= self.chain.last().index)
    }

    /// The room for writes and for reads, as [a member](crate::Core::write_room) has it.
    pub fn rooms(&self) -> [Option<Room>; 2] {
        [self.admission.write_room(), self.admission.read_room()]
    }

    /// The memory for large replies, which [`Read::run`](crate::Read::run) needs.
    pub fn reply_memory(&self) -> ReplyMemory {
        self.calls.reply_memory.clone()
    }

    /// The last entry that a snapshot may contain. The log would otherwise be emptied after a crash, and lose its history.
    pub fn snapshot_limit(&self) -> Index {
        self.chain.durable()
    }

    /// How far watchers and other standbys may read the log now, or why they may not.
    pub fn watch_limit(&self) -> Result<WatchLimit, WatchRefusal> {
        if self.halt.is_some() {
            return Err(WatchRefusal::NotAMember);
        }
        if self.disk.stall.is_some() {
            return Err(WatchRefusal::Stalled);
        }
        let index = self.chain.written().min(self.calls.applying.shown());
        let term = self.chain.terms().term(index).filter(|_| self.is_following());
        let position = Position { index, term: term.ok_or(WatchRefusal::CatchingUp)? };
        Ok(WatchLimit::of_standby(position, self.live_link().is_some()))
    }

    fn is_following(&self) -> bool {
        self.stage == Stage::Following && self.halt.is_none()
    }

    fn take_membership(&mut self, membership: Membership) {
        let former = std::mem::replace(&mut self.membership, membership).cluster_id();
        let present = self.membership.cluster_id();
        self.cluster_id = present.or(self.cluster_id);
        if let Some(former) = former.filter(|_| former != present) {
            self.calls.handle_cluster_replaced(former);
        }
        self.note_succession();
    }

    fn live_link(&self) -> Option<LinkId> {
        let has_leader = self.sources.standing().is_some_and(|it| it.leader.is_some());
        self.sources.current().filter(|_| self.has_met && has_leader && self.is_following())
    }

    fn situation(&self) -> Situation {
        Situation {
            clock: self.clock,
            link: self.live_link(),
            applied: self.applied,
            context: Context { version: self.membership.version, ..Context::default() },
            cluster_id: self.membership.cluster_id(),
            has_users: self.has_users,
        }
    }

    fn tick(&mut self, disk: Disk) {
        self.disk = disk;
        for link in self.sources.links() {
            if self.sources.is_silent(link, self.clock) {
                self.note_failure(link, None);
                self.close(link, "it does not answer");
            } else if self.sources.is_former(link) && !self.calls.is_owed_by(link) {
                self.close(link, OUTRANKED);
            }
        }
        let stall = disk.stall.map(|_| self.explain_waiting());
        self.admission.tick(self.live_link().is_none(), stall.as_deref());
        let why = if self.has_clients() { self.explain_waiting() } else { String::new() };
        self.calls.tick(self.applied, || why.clone());
        if self.is_following()
            && self.clock >= self.trimmed_at + TRIM_INTERVAL
            && self.snapshot > self.chain.terms().base().index
        {
            self.trimmed_at = self.clock;
            let (through, retain_bytes) = (self.snapshot, disk.retain_bytes);
            self.chain.submit(Op::TruncatePrefix { through, retain_bytes });
        }
    }

    /// Lets the source send as much as the log may have waiting. So a standby whose disk is slow or full is sent nothing.
    fn make_room(&mut self) {
        let Some(link) = self.sources.current().filter(|_| self.has_met && self.is_following())
        else {
            return;
        };
        let window = self.config.window_bytes.cast_signed();
        let free = window - self.chain.unwritten_weight().cast_signed() - self.room;
        let is_held = self.intake_limit().is_some_and(|it| it <= self.chain.last().index);
        if free >= window / 4
            && !is_held
            && !self.disk.is_full
            && self.disk.stall != Some(Stall::Exhausted)
        {
            self.room += free;
            self.outputs.push(Output::Send(link, Signal::Room(free.cast_unsigned()).into()));
        }
        if self.room <= 0 {
            self.sources.note_satisfied(self.clock);
        }
    }

    fn handle_message(&mut self, link: LinkId, message: Message) {
        let is_current = self.sources.current() == Some(link);
        match message {
            Message::Answer { id, answer } => self.calls.handle_answer(link, id, answer),
            Message::Signal(Signal::Refused(why)) => {
                self.note_failure(link, Some(&why));
                self.close(link, &why);
            }
            Message::Signal(Signal::Standing(standing)) => self.take_standing(link, standing),
            _ if !is_current => {}
            Message::Signal(Signal::Meets { position, hash }) if !self.has_met => {
                self.meet(link, position, hash);
            }
            Message::Signal(Signal::Gone) => self.handle_gone(link),
            Message::Entries(entries) if self.has_met && self.is_following() => {
                self.take_entries(link, entries);
            }
            Message::Signal(Signal::ReadIndex { id, found }) => {
                let index = self.calls.handle_read_index(id, found, self.clock);
                if index.is_some_and(|it| it <= self.chain.last().index) {
                    self.sources.note_satisfied(self.clock);
                }
            }
            _ => self.close(link, "it breaks the protocol"),
        }
    }

    /// A cluster of the same lineage may continue this log, which its hashes will show. No state is ever fetched from one.
    ///
    /// A rehearsal is restored from last night's backup, at a former member's address. Its log begins far beyond ours. If this
    /// standby fetched its state, it would serve the rehearsal's bookings, and give up what may be the last copy of today's.
    fn take_standing(&mut self, link: LinkId, standing: Standing) {
        let (theirs, is_ours) = (standing.cluster_id, self.is_own_cluster(&standing));
        self.note_standing(link, &standing);
        // The standby may have begun to fetch a successor's state, and still have the one from before.
        let is_left = !is_ours && self.membership.cluster_id() == Some(theirs);
        if is_left || self.membership.succession.predecessors.contains(&theirs) {
            return self.close(link, "a promotion has replaced its cluster");
        }
        let (root, through) = (self.membership.lineage().map(|it| it.root), standing.through);
        // A standby that has lost its state knows no predecessor, and the members of one that has ended have no leader.
        if !is_ours && root.is_none() && standing.leader.is_none() {
            return self
                .close(link, "it belongs to another cluster, and is in touch with no leader");
        }
        if !is_ours && (root != Some(standing.root) || root == Some(Lineage::UNKNOWN_ROOT)) {
            return self.halt_for_cluster(link, theirs);
        }
        let (last, wanted) = match self.stage {
            Stage::Proving(position) => (Some(position.index), position.index),
            Stage::Lacking(at_least) => (None, at_least),
            _ => (Some(self.chain.last().index), self.chain.last().index + 1),
        };
        let choice = self.sources.judge(link, standing, (last, wanted), self.clock);
        let at_least = match (choice, self.stage) {
            (None, _) => return,
            (Some(Choice::Pass(why)), _) => return self.close(link, why),
            (Some(_), Stage::Lacking(at_least)) => at_least,
            (Some(Choice::Fetch), Stage::Following) => wanted,
            (Some(_), Stage::Following) if self.must_compare => {
                if through < self.chain.last().index {
                    return self.close(link, "it has yet to reach this standby's revision");
                }
                self.chain.last().index
            }
            (Some(_), _) => {
                self.sources.take(link, self.clock);
                (self.has_met, self.room) = (false, 0);
                self.calls.freshness.ask_again();
                let after = last.expect("no source is on trial during a fetch");
                return self.outputs.push(Output::Send(link, Signal::Follow(after).into()));
            }
        };
        if !is_ours {
            return self.halt_for_cluster(link, theirs);
        }
        if !self.may_install(theirs, through) {
            return self
                .close(link, "it is beyond the entry at which a promotion holds this standby");
        }
        let source = self.sources.source_of(link).expect("it is open");
        self.close_all("a state is being fetched");
        (self.stage, self.cluster_id) = (Stage::Fetching(at_least, source), Some(theirs));
        self.outputs.push(Output::Fetch { source, cluster_id: theirs, at_least });
    }

    fn is_own_cluster(&self, standing: &Standing) -> bool {
        mutant!(FollowAnotherCluster => return true);
        self.cluster_id.is_none_or(|id| id == standing.cluster_id) || self.is_succeeded_by(standing)
    }

    fn meet(&mut self, link: LinkId, position: Position, hash: Option<u64>) {
        let standing = self.sources.standing().expect("it has been chosen by that");
        let (theirs, is_ours) = (standing.cluster_id, self.is_own_cluster(standing));
        if let Stage::Proving(fetched) = self.stage {
            return self.end_proof(position == fetched && is_ours, hash);
        }
        match self.chain.meet(position, hash) {
            Ok(is_proved) if is_proved || is_ours => {
                self.has_met = true;
                self.sources.note_met();
            }
            Err(why) if is_ours => self.handle_break(link, &why),
            _ => self.halt_for_cluster(link, theirs),
        }
    }

    fn handle_gone(&mut self, link: LinkId) {
        let is_strict = |it: &Standing| it.mode == Mode::Strict && self.is_own_cluster(it);
        if let Stage::Proving(_) = self.stage {
            // The next fetch is shorter for it, and a strict cluster's state has only what is committed for good.
            return self.end_proof(self.sources.standing().is_some_and(is_strict), None);
        }
        self.sources.note_gone(link);
        self.close(link, "its log lacks the next entry");
    }

    fn take_entries(&mut self, link: LinkId, mut entries: Vec<Entry>) {
        if let Some(limit) =
            self.intake_limit().filter(|it| entries.last().is_some_and(|last| last.index > *it))
        {
            entries.retain(|it| it.index <= limit);
            if !entries.is_empty() {
                self.take_entries(link, entries);
            }
            return self
                .close(link, "a promotion holds this standby: run `tidemark promote` again");
        }
        if let Err(why) = self.chain.append(&entries) {
            return self.handle_break(link, &why);
        }
        self.room = self.room.saturating_sub_unsigned(weight(&entries));
        self.sources.note_satisfied(self.clock);
        self.calls.applying.commit(self.chain.last().index, entries);
    }

    fn handle_fetched(&mut self, outcome: Result<(Position, Box<Evidence>), String>) {
        let Stage::Fetching(at_least, source) = self.stage else { unreachable!("none was begun") };
        self.sources.note_fetched(source, outcome.as_ref().err().cloned());
        self.stage = Stage::Lacking(at_least);
        let Ok((position, evidence)) = outcome else { return };
        let last = self.chain.last();
        let is_excluded = self.membership.cluster.is_some() && evidence.excludes(last);
        if let Some(index) = evidence.fork().or(is_excluded.then_some(last.index)) {
            self.outputs.push(Output::Discard);
            return self.halt_for_fork(source, index);
        }
        self.stage = Stage::Proving(position);
        mutant!(InstallBeyondTidemark => self.end_proof(true, None));
    }

    /// A fetched state is installed only once a source has offered its last entry.
    ///
    /// A relaxed member's state has a sale that only its own disk has synced, and a power cut undoes it. A standby that had
    /// installed that state would be beyond the tidemark, in a history that no member has.
    fn end_proof(&mut self, is_proved: bool, hash: Option<u64>) {
        let Stage::Proving(position) = self.stage else { unreachable!("it has a fetched state") };
        let source = self.sources.current().and_then(|it| self.sources.source_of(it));
        self.close_all("a state has been fetched");
        source.inspect(|it| self.sources.note_fetched(*it, None));
        if is_proved && self.may_install(self.cluster_id.unwrap_or_default(), position.index) {
            self.stage = Stage::Installing((position, hash));
            self.outputs.push(Output::Install { position, hash });
        } else {
            self.stage = Stage::Lacking(self.chain.last().index.max(self.applied));
            self.outputs.push(Output::Discard);
        }
    }

    fn handle_installed(&mut self, position: Option<Position>) {
        let Stage::Installing((fetched, hash)) = self.stage else { unreachable!("none was begun") };
        // The store keeps a sound state that ends at the same entry, and the fetch has compared the two.
        let Some(position) = position.or((fetched.index == self.applied).then_some(fetched)) else {
            self.stage = Stage::Lacking(self.chain.last().index.max(self.applied));
            return;
        };
        if (position, hash) != (self.chain.last(), self.chain.hash()) {
            self.chain.reset(position, hash);
        }
        (self.stage, self.snapshot, self.must_compare) = (Stage::Following, position.index, false);
        self.has_sound_state = true;
    }

    fn handle_break(&mut self, link: LinkId, why: &Break) {
        match *why {
            Break::Gap => self.close(link, "it has sent other entries than were asked for"),
            Break::Fork(index) => {
                self.halt_for_fork(self.sources.source_of(link).expect("it is open"), index);
            }
        }
    }

    fn halt_for_fork(&mut self, source: usize, index: Index) {
        let address = &self.config.sources[source];
        self.halt(&format!(
            "{address} has another history than this standby, at revision {index} or before. Its \
             cluster may have been rolled back, and this may be the last copy of some writes"
        ));
    }

    fn halt_for_cluster(&mut self, link: LinkId, theirs: u64) {
        // The entries that it has yet to apply may take it to that very cluster.
        if self.is_following() && self.applied < self.chain.last().index {
            return self.close(link, "it belongs to another cluster");
        }
        let address = &self.config.sources[self.sources.source_of(link).expect("it is open")];
        let ours = self.cluster_id.unwrap_or_default();
        self.halt(&format!(
            "{address} belongs to another cluster, {theirs:x}, and this is a standby of {ours:x}"
        ));
    }

    fn halt(&mut self, why: &str) {
        let why = format!(
            "this standby has halted, and keeps its data: {why}. Correct --standby-of and restart \
             it, or start it on an empty directory"
        );
        tracing::error!("{why}");
        self.close_all("this standby has halted");
        self.halt = Some(why);
    }

    fn close(&mut self, link: LinkId, why: &str) {
        if self.sources.source_of(link).is_none() {
            return;
        }
        if self.sources.current() == Some(link) {
            self.has_met = false;
            self.calls.freshness.ask_again();
        }
        self.sources.close(link, why, self.clock);
        self.calls.handle_link_lost(link, why);
        self.outputs.push(Output::HangUp(link));
    }

    fn close_all(&mut self, why: &str) {
        for link in self.sources.links() {
            self.close(link, why);
        }
    }
}
