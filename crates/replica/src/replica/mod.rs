//! The coordinator. It owns the components, passes each of the host's calls to the ones that it
//! concerns, and fixes the order in which they run. The rules themselves are in the components.
//!
//! This file has the life cycle, the queries and the clients' requests. `messages` has what arrives
//! from peers, and `storage` has what arrives from the log and the state. `vouching` takes the operator's word for the disk.

mod messages;
mod storage;
mod vouching;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;
use tidemark_kv::kind::Kind;
use tidemark_log::{Index, Mode, Position, Term, Terms};
use tidemark_mutant::mutant;

use crate::agreement::counting::Count;
use crate::agreement::election::{Election, Forecast};
use crate::agreement::log_writer::{LogWriter, NewEntries};
use crate::agreement::outbox::Outbox;
use crate::agreement::replication::{self, Leadership};
use crate::agreement::term_check::{Electorate, FollowerChecks, TermCheck, TermCheckStatus};
use crate::cluster::adoption;
use crate::cluster::bootstrap::{self, InitError, RollCall};
use crate::cluster::seats::ChangePlanner;
use crate::cluster::status_exchange::StatusExchange;
use crate::config::{HEARTBEAT_TICKS, STATUS_TICKS};
use crate::node::consensus::RaftRole;
use crate::node::context::{Context, Urgency};
use crate::node::links::Links;
use crate::protocol::status::InitRequest;
use crate::safety::audit::Audit;
use crate::safety::fence::Fence;
use crate::safety::rollback::RollbackDetector;
use crate::safety::{fork, trust};
use crate::saved::doubt::CatchUpTarget;
use crate::saved::hashes::Sample;
use crate::serving::catch_up::StateTracker;
use crate::serving::fetch::Fetch;
use crate::serving::fitness::Fitness;
use crate::serving::headway::{Headway, STUCK_TICKS};
use crate::serving::lag::{Holdup, Lag};
use crate::{
    Action, Change, ChangeError, CommitStatus, Config, DiskId, Halt, Identity, Member, Membership,
    Name, Progress, ReadBounds, Rejoin, Role, Round, Space, Stall, Start, Waiting, WatchLimit,
    WatchRefusal, diagnosis,
};

/// One member of a cluster. See the crate's documentation for what its host must do.
pub struct Replica {
    cx: Context,
    rng: Rng,
    log_writer: LogWriter,
    outbox: Outbox,
    election: Election,
    count: Count,
    /// Whether the host wants the followers to count commits themselves, while this node leads.
    asks_for_shares: bool,
    /// Present while this node leads.
    leadership: Option<Leadership>,
    /// The last term that this process has led.
    led_term: Option<Term>,
    /// How long a read for a follower may last before this node hands over. It doubles each time, or
    /// leaders whose reads are all that slow would take turns, and none would finish one.
    read_ticks_max: u64,
    /// The last entry that this node could not read as the leader and left to another, and the tick.
    gave_way_for: Option<(Index, u64)>,
    /// Whether the last leader's record of terms did not reach back to this node's last commit.
    awaits_record: bool,
    /// The last leader, and its term, whose history this process has found to have its committed entries.
    compared_with: Option<(crate::DiskId, Term)>,
    /// The last target that a leader has named for this process.
    target: Option<CatchUpTarget>,
    /// Whether the operator has vouched for the disk of this process.
    is_vouched_for: bool,
    term_checks: FollowerChecks,
    exchange: StatusExchange,
    outsiders: trust::Outsiders,
    rollback: RollbackDetector,
    roll_call: RollCall,
    fence: Fence,
    links: Links,
    state: StateTracker,
    fetch: Fetch,
    audit: Audit,
    fitness: Fitness,
    headway: Headway,
    /// Why this start needlessly counts as a reboot.
    complaint: Option<&'static str>,
    lag: Lag,
    holdup: Holdup,
}

/// The life cycle.
impl Replica {
    /// Starts on a log that was accepted with `start.meta()`, and has these terms.
    pub fn new(config: Config, start: Start, terms: Terms) -> Self {
        let Start { identity, term, vote, state, complaint, is_adopted } = start;
        let mut rng = Rng::with_seed(config.seed);
        let mut cx = Context::new(config, identity, term, vote, terms);
        adoption::resume(&mut cx);
        let election = Election::after_start(&cx, &mut rng);
        let rollback = RollbackDetector::new(&cx);
        let mut replica = Self {
            log_writer: LogWriter::new(&cx),
            outbox: Outbox::default(),
            election,
            count: Count::new(&cx),
            asks_for_shares: false,
            leadership: None,
            led_term: None,
            read_ticks_max: STUCK_TICKS,
            gave_way_for: None,
            awaits_record: false,
            compared_with: None,
            target: None,
            is_vouched_for: is_adopted,
            term_checks: FollowerChecks::new(rollback.process()),
            exchange: StatusExchange::default(),
            outsiders: trust::Outsiders::default(),
            rollback,
            roll_call: RollCall::default(),
            fence: Fence::default(),
            links: Links::default(),
            state: StateTracker::new(state.applied.index),
            fetch: Fetch::default(),
            audit: Audit::default(),
            complaint,
            fitness: Fitness::default(),
            headway: Headway::default(),
            lag: Lag::default(),
            holdup: Holdup::default(),
            rng,
            cx,
        };
        if let Some(halt) = &replica.cx.identity.halt {
            tracing::error!("{halt}");
        } else if replica.cx.has_cluster() {
            replica.take_up_state(state.applied, state.membership.as_deref());
            replica.recall_commit();
            if let Some(base) = replica.cx.identity.base {
                fork::keep_base(&mut replica.cx, base);
            }
        }
        replica.tick_status_exchange();
        replica
    }

    /// In strict mode, what was committed before a restart is still committed.
    ///
    /// D crashes with sales in its log that its state's last snapshot lacks. If it took them for
    /// uncommitted, the leader of a majority that was rolled back would overwrite them unopposed.
    fn recall_commit(&mut self) {
        if self.cx.mode() == Mode::Strict {
            self.cx.raft.commit_if_held(self.cx.identity.committed);
        }
    }

    /// The node is about to stop, so it saves what it has witnessed and committed lately.
    pub fn prepare_to_stop(&mut self) {
        LogWriter::note_commit(&mut self.cx);
        if self.cx.requested_save().is_some() {
            self.cx.request_save(Urgency::Prompt);
        }
    }

    /// Marks the passing of one tick. After a pause, call it once, not once for each tick missed:
    /// the node should hear what has arrived before it takes the leader for dead.
    pub fn tick(&mut self) {
        self.cx.now += 1;
        self.confirm_if_vouched_for();
        self.log_writer.tick(&mut self.cx);
        self.fitness.tick(&self.cx);
        if self.takes_part() {
            if self.is_leader() {
                self.tick_leader();
            } else {
                self.term_checks.tick(&mut self.cx);
                self.election.tick(&mut self.cx, &mut self.rng);
                self.campaign_if_due();
            }
            self.reconcile();
        }
        if self.cx.now.is_multiple_of(STATUS_TICKS) {
            self.tick_status_exchange();
            self.tick_state();
        }
        self.lag.tick(&self.cx, &self.state);
        self.holdup.tick(&self.cx, self.fitness.uncommitted_ticks());
        let waiting = self.waiting();
        self.headway.tick(&self.cx, waiting.as_ref());
    }

    /// Takes the machine's monotonic clock, as read after whatever is passed on next has arrived. It
    /// must go on through a pause or a restart of the process.
    pub fn set_clock(&mut self, now: Duration) {
        self.cx.clock = now.as_millis() as u64;
        self.cx.peers.note_clock(self.cx.clock);
    }

    /// Takes the time of day, in microseconds since 1970.
    pub fn set_time_of_day(&mut self, micros: u64) {
        self.cx.time_of_day = micros;
    }

    /// The process has stood still for so long that its cluster may have been replaced. Call this
    /// before passing on anything that has arrived meanwhile.
    pub fn handle_standstill(&mut self) {
        self.fence.note_standstill(self.cx.now);
        if self.fence.is_waking(&self.cx) {
            tracing::warn!("this process has stood still; checking its members before it goes on");
            self.step_down();
        }
    }

    /// Moves everything that the host must now do to the end of `actions`.
    pub fn poll(&mut self, actions: &mut Vec<Action>) {
        self.reconcile();
        if self.exchange.take_broadcast_request() {
            for name in self.addresses().keys() {
                self.send_status(name, None);
            }
        }
        if let Some(leadership) = &mut self.leadership {
            leadership.poll(&mut self.cx, &self.state);
        }
        if let Some((entry, doubt)) = self.outbox.poll(&mut self.cx) {
            self.count.share(&mut self.cx, entry, doubt);
        }
        if !self.cx.has_withdrawn() {
            self.count.poll(&mut self.cx);
        }
        self.state.poll(&mut self.cx, self.target);
        self.assert_invariants();
        actions.append(&mut self.cx.actions);
    }

    /// Brings our view of the role, the membership and the log into line with raft-rs. It follows
    /// every step of raft-rs, before anything relies on one of them.
    fn reconcile(&mut self) {
        self.follow_role();
        let entries = NewEntries::take(&mut self.cx);
        adoption::commit_superseded_memberships(&mut self.cx);
        while let Some(membership) = adoption::take_committed(&mut self.cx) {
            self.adopt(membership);
        }
        self.log_writer.write(&mut self.cx, entries);
    }

    /// Takes up or lays down the leader's duties, if raft-rs has changed roles.
    fn follow_role(&mut self) {
        let (leads, term) = (self.cx.raft.role() == RaftRole::Leader, self.term());
        let ended = self.leadership.take_if(|leadership| !leads || leadership.term() != term);
        if let Some(ended) = ended.filter(|it| it.term() < term) {
            let gap = ended.pulse().longest_gap(&self.cx);
            tracing::info!(
                "no longer leading: term {term} has begun. This node's ticks were lately up to {gap} ms apart"
            );
        }
        self.election.explain_candidacy(&self.cx);
        if leads && self.leadership.is_none() {
            let leadership = Leadership::begin(&mut self.cx, self.election.won_in_doubt());
            let opening = Position { term, index: leadership.opening() };
            self.target = Some(CatchUpTarget::new(term, opening));
            self.leadership = Some(leadership);
            self.led_term = Some(term);
            self.cx.identity.last_opening = Some(opening);
            self.cx.request_save(Urgency::Prompt);
        }
    }

    /// This follows whatever may complete a quorum: an acknowledgement, or a change of the voters.
    fn commit_as_leader(&mut self) {
        if let Some(leadership) = &self.leadership {
            leadership.commit(&mut self.cx);
        }
    }

    fn campaign_if_due(&mut self) {
        self.election.campaign_if_due(&mut self.cx, &mut self.rng, |cx, voter| {
            self.state.is_far_behind(cx, voter) || self.fitness.is_healthier(cx, voter)
        });
    }

    fn tick_leader(&mut self) {
        self.cx.raft.tick_as_leader();
        self.follow_role();
        let Some(leadership) = &mut self.leadership else {
            return tracing::warn!("no longer leading: a majority has stopped answering");
        };
        leadership.tick(&mut self.cx);
        if let Some(index) = leadership.entry_that_cannot_commit(&self.cx) {
            return self.handle_entry_that_cannot_commit(index);
        }
        if leadership.has_long_needed_one_more(&self.cx) {
            tracing::warn!("no longer leading: the majority that answers needs a rebooted voter");
            return self.step_down();
        }
        if leadership.is_blocked_by_own_log(&self.cx, &self.fitness) {
            tracing::warn!("no longer leading: this node's log hangs, and nothing commits");
            self.election.note_abdication();
            return self.step_down();
        }
        if self.cx.raft.is_transferring_leadership() {
            return;
        }
        let hung_through = leadership.hung_through(&self.cx, self.read_ticks_max);
        self.state.set_hung_through(hung_through.unwrap_or_default());
        if leadership.give_way_if_read_hangs(&mut self.cx, &self.fitness, self.read_ticks_max) {
            self.read_ticks_max *= 2;
            return tracing::warn!("giving way: a read of this node's log hangs");
        }
        leadership.give_way_if_unfit(&mut self.cx, &self.state, &self.fitness);
        if (self.cx.now.is_multiple_of(STATUS_TICKS) || !self.cx.membership().is_established())
            && let Some(planner) = ChangePlanner::new(&self.cx, leadership.opening())
            && let Some(next) = planner.next_automatic_change()
        {
            self.propose_membership(next);
        }
    }

    fn step_down(&mut self) {
        self.cx.raft.become_follower(self.term());
        self.leadership = None;
    }

    /// Stops taking part, and restarts once the disk says what the next boot must do.
    fn rejoin(&mut self, rejoin: Rejoin, why: &str) {
        if self.cx.has_withdrawn() {
            return;
        }
        match rejoin {
            Rejoin::WithState => tracing::info!("{why}; starting again"),
            Rejoin::Unconfirmed => tracing::warn!("{why}; starting again, as after a reboot"),
            Rejoin::NewId => tracing::warn!("{why}; rejoining as a learner under a new id"),
            Rejoin::Wipe => tracing::error!("{why}; setting the log and state aside to rejoin"),
        }
        self.cx.identity.rejoin = Some(rejoin);
        self.step_down();
        self.log_writer.save_and_restart(&mut self.cx);
    }

    /// Stops taking part, and leaves the log and the state as they are.
    fn halt(&mut self, halt: Halt) {
        if self.cx.has_withdrawn() {
            return;
        }
        tracing::error!("{halt}");
        self.cx.identity.halt = Some(halt);
        self.cx.request_save(Urgency::Prompt);
        self.step_down();
    }

    /// A strict node whose committed entries are contradicted halts. It never gives way by itself.
    ///
    /// A, B and C are rolled back together, and sell a slot again. D and E hold the first sale, and
    /// look just like two nodes with bad memory. If they copied the majority's state, nobody would
    /// learn of the loss. Only a relaxed cluster may lose what it has committed, and it says so.
    fn handle_contradiction(&mut self, how: String) {
        mutant!(KeepDiverged => return);
        mutant!(WipeWhenContradicted => return self.rejoin(Rejoin::Wipe, &how));
        match self.cx.mode() {
            Mode::Strict => self.halt(Halt::Contradicted(how)),
            Mode::Relaxed => self.rejoin(Rejoin::Wipe, &how),
        }
    }

    /// Whether this node may send or act on anything but statuses.
    fn takes_part(&self) -> bool {
        self.is_seated() && !self.fence.is_waking(&self.cx)
    }

    fn is_seated(&self) -> bool {
        self.rollback.is_verified() && !self.cx.has_withdrawn() && self.cx.me().is_some()
    }

    /// [`Durability`](crate::node::durability::Durability) asserts the order of durable and written.
    fn assert_invariants(&self) {
        let cx = &self.cx;
        let (committed, last) = (cx.raft.commit_index(), cx.last());
        assert!(cx.log().base().index <= committed, "the log starts after a committed entry");
        assert!(committed <= last.index, "every committed entry has been in the log");
        assert!(cx.durability.ballot().0 <= self.term(), "a durable term is never forgotten");
        assert_eq!(self.is_leader(), cx.raft.role() == RaftRole::Leader);
        assert!(!self.is_leader() || cx.is_voter(), "only a voter leads");
        // The simulator's own checks must notice this mutant.
        mutant!(IgnoreStateAhead => return);
        // A state that belongs to no cluster, or whose node has withdrawn, says nothing of this log.
        if cx.has_cluster() && !cx.has_withdrawn() {
            assert!(self.applied() <= committed, "only committed entries are applied");
        }
    }
}

/// The requests of clients and operators.
impl Replica {
    /// Whether this node leads, and has applied everything from before its term. Only then does
    /// its state, with what it has proposed since, show every write that can ever commit.
    pub fn may_evaluate(&self) -> bool {
        self.leadership.as_ref().is_some_and(|it| it.may_evaluate(&self.cx, &self.state))
    }

    /// Whether a proposal is welcome now.
    pub fn has_room(&self) -> bool {
        self.leadership.as_ref().is_some_and(|it| !it.is_backlogged(&self.cx))
            && !self.is_handing_over()
            && !self.is_sitting_out()
            && self.cx.membership().is_established()
    }

    /// The index that the next proposal will have.
    pub fn next_index(&self) -> Index {
        self.cx.raft.next_index()
    }

    /// The link that the next proposal will have. Effects that begin with it are not copied again.
    pub fn next_link(&self) -> Option<u64> {
        self.cx.raft.next_link()
    }

    /// Appends the effects of a write. This is only for a leader that [has room](Self::has_room).
    pub fn propose(&mut self, effects: Bytes) -> Position {
        let leadership = self.leadership.as_mut().expect("only a leader proposes");
        leadership.propose(&mut self.cx, Kind::Effects, effects)
    }

    /// What became of the entry at `position`.
    pub fn commit_status(&self, position: Position) -> CommitStatus {
        self.cx.raft.commit_status(position)
    }

    /// Whether the change of membership at `position`, which is committed, outlasts this node.
    pub fn is_adopted_by_majority(&self, position: Position) -> bool {
        adoption::is_adopted_by_majority(&self.cx, position)
    }

    /// Says whether followers should count commits themselves while this node leads. Their clients then
    /// wait for one hop less, which costs messages. Either way is safe at any time.
    pub fn let_followers_count(&mut self, should_count: bool) {
        if std::mem::replace(&mut self.asks_for_shares, should_count) != should_count {
            self.exchange.request_broadcast();
        }
    }

    /// The round that a read must wait for. It must then see the commit index of that moment. `None`
    /// unless this node leads and has committed in its term.
    pub fn round_for_read(&mut self) -> Option<Round> {
        self.latest_commit()?;
        Some(self.leadership.as_mut()?.read_index_mut().request())
    }

    /// Like [`Self::round_for_read`], for a write that changed nothing. The round may wait for a commit.
    pub fn round_for_no_op(&mut self) -> Option<Round> {
        self.latest_commit()?;
        Some(self.leadership.as_mut()?.read_index_mut().request_with_next_commit())
    }

    /// What a follower's reads must see, once its [`TermCheck`] is confirmed.
    pub fn read_index_for(
        &mut self,
        follower: &Name,
        electorate: Electorate,
    ) -> Option<ReadBounds> {
        self.reconcile();
        let position = self.latest_commit().filter(|_| electorate.is_current(&self.cx))?;
        self.leadership.as_mut()?.read_index_mut().hurry(&mut self.cx, follower);
        let committed = Sample { position, hash: self.hash_at(position.index) };
        Some(ReadBounds { committed, last: self.cx.last().index })
    }

    /// The commit index, if this node leads and has committed in its term. Until then it may not
    /// know of every commit.
    fn latest_commit(&self) -> Option<Position> {
        let committed = self.committed();
        let has_committed_in_term = committed.index >= self.leadership.as_ref()?.opening();
        (has_committed_in_term && self.cx.membership().is_established()).then_some(committed)
    }

    /// On a follower, asks the voters whether the leader still leads. `None` if this node takes no
    /// part yet, or too few voters are in its reach.
    pub fn begin_term_check(&mut self) -> Option<TermCheck> {
        let is_follower = self.takes_part() && !self.is_leader();
        let shared = self.count.most_shared(&self.cx, self.term());
        is_follower.then(|| self.term_checks.begin(&mut self.cx, shared))?
    }

    /// What has become of a check.
    pub fn term_check_status(&self, check: TermCheck) -> TermCheckStatus {
        self.term_checks.status(&self.cx, check)
    }

    /// The last round confirmed in the current term.
    pub fn confirmed(&self) -> Round {
        self.leadership.as_ref().map(|it| it.read_index().confirmed()).unwrap_or_default()
    }

    /// Passes leadership to `successor`, or to the fittest voter. Returns whether there is one.
    pub fn hand_over(&mut self, successor: Option<DiskId>) -> bool {
        let is_chosen =
            |_: &Context, voter: &Member| successor.is_none_or(|id| id == voter.public_id());
        self.hand_over_if(is_chosen)
    }

    /// Passes leadership to the fittest of these disks, if any can take over.
    pub fn hand_over_to_any(&mut self, successors: &[DiskId]) {
        self.hand_over_if(|_, voter| successors.contains(&voter.disk));
    }

    /// Asks whichever of these disks has the longest log to campaign at once, without catching up.
    /// This is as safe as any election, but the entries that have not committed may be overwritten.
    pub fn abdicate(&mut self, successors: &[DiskId]) {
        if self.is_leader() {
            self.election.note_abdication();
            replication::abdicate(&mut self.cx, &self.fitness, successors);
        }
        self.reconcile();
    }

    fn hand_over_if(&mut self, is_chosen: impl Fn(&Context, &Member) -> bool) -> bool {
        let has_successor = (self.leadership.as_mut())
            .is_some_and(|it| it.hand_over(&mut self.cx, &self.fitness, is_chosen));
        self.reconcile();
        has_successor
    }

    /// Proposes a change, and returns the membership that it makes, with its position in the log.
    pub fn change_membership(&mut self, change: Change) -> Result<Membership, ChangeError> {
        let planner = (self.leadership.as_ref())
            .and_then(|leadership| ChangePlanner::new(&self.cx, leadership.opening()))
            .ok_or(ChangeError::Busy)?;
        let next = planner.apply(change, &self.state, &mut self.rng)?;
        if self.fitness.would_lose_room(&self.cx, &next) {
            return Err(ChangeError::WouldLoseRoom);
        }
        Ok(self.propose_membership(next))
    }

    fn propose_membership(&mut self, mut next: Membership) -> Membership {
        let current = self.cx.membership();
        let changed_voters = next.voters().filter(|it| !current.is_voter(it.disk)).count()
            + current.voters().filter(|it| !next.is_voter(it.disk)).count();
        assert!(changed_voters <= 1, "the majorities of successive memberships must overlap");
        let names = current.members.iter().map(|it| &it.name).chain(&current.former_names);
        next.note_former_names(names.chain(&self.cx.identity.known_names).cloned());
        next.note_former_seats(current);
        next.losses.merge(&self.cx.identity.losses);
        next.position = Position { term: self.term(), index: self.next_index() };
        let leadership = self.leadership.as_mut().expect("only a leader proposes");
        leadership.propose(&mut self.cx, Kind::Membership, next.encode());
        self.reconcile();
        next
    }

    /// Takes one repetition of the operator's request to create a cluster. Succeeds once this node
    /// durably belongs to that cluster.
    pub fn request_init(&mut self, request: InitRequest) -> Result<(), InitError> {
        if !self.cx.has_cluster() {
            self.try_init(request, None)?;
            self.reconcile();
        }
        bootstrap::outcome(&self.cx, request.token)
    }

    /// Creates the cluster, or passes the request on to its creator. A request that has been passed
    /// on to this node comes with the tick of ours that its status echoed.
    fn try_init(&mut self, request: InitRequest, echoed: Option<u64>) -> Result<(), InitError> {
        let Self { cx, exchange, state, .. } = self;
        let creator = bootstrap::check_all_ready(cx, exchange, state, request)?;
        if creator != cx.config.name {
            if echoed.is_none() {
                self.send_status(&creator, Some(request));
            }
            return Err(InitError::RollCall(creator));
        }
        self.roll_call.check(cx, echoed)?;
        let first = bootstrap::first_membership(&self.cx, request);
        tracing::info!("creating cluster {:x}", first.cluster_id().unwrap_or_default());
        self.join(first);
        Ok(())
    }
}

/// Queries.
impl Replica {
    /// This disk's identity, with the membership and any doubt.
    pub fn identity(&self) -> &Identity {
        &self.cx.identity
    }

    /// The current term, which may not be durable yet.
    pub fn term(&self) -> Term {
        self.cx.raft.term()
    }

    /// The leader of the current term, if it is known and believed alive.
    pub fn leader(&self) -> Option<&Member> {
        self.cx.leader()
    }

    /// Whether this node is the leader.
    pub fn is_leader(&self) -> bool {
        self.leadership.is_some()
    }

    /// Whether this node leads, or has heard back from its leader lately.
    pub fn has_leader(&self) -> bool {
        self.is_leader() || crate::serving::watch_limit::is_in_touch_with_leader(&self.cx)
    }

    /// Whether this node has no leader, or has missed two of its heartbeats.
    pub fn misses_leader(&self) -> bool {
        !self.is_leader()
            && (self.leader().is_none() || self.cx.raft.silent_ticks() > 2 * HEARTBEAT_TICKS)
    }

    /// Whether this node is asking for votes, past the pre-vote.
    pub fn is_candidate(&self) -> bool {
        self.cx.raft.role() == RaftRole::Candidate
    }

    /// Whether this node is passing leadership on.
    pub fn is_handing_over(&self) -> bool {
        self.is_leader() && self.cx.raft.is_transferring_leadership()
    }

    /// The last index that the state has applied.
    pub fn applied(&self) -> Index {
        self.state.applied()
    }

    /// The last entry known to be committed.
    pub fn committed(&self) -> Position {
        self.cx.raft.committed()
    }

    /// The hash of the entry at `index`, if that is in memory. A leader has those of its recent commits.
    pub fn hash_at(&self, index: Index) -> Option<u64> {
        self.cx.log().position(index)?;
        self.cx.log().hash(index).ok()?
    }

    /// Whether this node knows that very entry to be committed, and still has its hash in memory.
    pub fn has_committed(&self, entry: Sample) -> bool {
        entry.position.index <= self.cx.raft.commit_index() && fork::is_same(&self.cx, entry)
    }

    /// The highest index that is committed and durable here. A snapshot may include it.
    pub fn durable_commit(&self) -> Index {
        self.cx.durable_commit()
    }

    /// This node's positions.
    pub fn progress(&self) -> Progress {
        let cx = &self.cx;
        Progress {
            durable_term: cx.durability.ballot().0,
            trimmed: cx.log().base().index,
            last: cx.last().index,
            last_term: cx.last().term,
            written: cx.durability.written(),
            durable: cx.durability.durable(),
            committed: cx.raft.commit_index(),
            applied: self.state.applied(),
            snapshot: self.state.snapshot(),
            tidemark: cx.tidemark(),
        }
    }

    /// How many entries a member was behind this node's commit index when it was last heard from.
    pub fn lag(&self, member: &Member) -> Option<u64> {
        let held = match self.cx.raft.matched(member.disk) {
            Some(matched) if self.is_leader() => matched,
            _ if member.disk == self.cx.disk() => self.cx.last().index,
            _ => self.cx.peers.latest(member)?.last.index,
        };
        Some(self.cx.raft.commit_index().0.saturating_sub(held.0))
    }

    /// Whether the log takes up where the state ends.
    pub fn has_complete_state(&self) -> bool {
        self.state.is_complete(&self.cx)
    }

    /// Whether the state has caught up with a leader since this process started. Until then it may
    /// be far older than what the last process showed, or empty.
    pub fn has_replayed(&self) -> bool {
        self.state.has_replayed()
    }

    /// Whether clients are better served by the leader's state than by waiting for this one.
    pub fn is_far_behind(&self) -> bool {
        !self.has_complete_state()
            || self.stall().is_some()
            || self.is_sitting_out()
            || self.state.lags(&self.cx)
            || self.lag.is_behind()
    }

    /// Whether no write can succeed until some node has caught up: a voter that the quorum needs, this
    /// node as a new leader, or the members of a cluster that was made from a seed.
    pub fn do_writes_await_catch_up(&self) -> bool {
        self.holdup.is_on()
            || (self.is_leader() && !self.may_evaluate())
            || self.cx.membership().voters_min > 0
    }

    /// Whether this node may answer from its own state. It may not before a majority has verified that
    /// its disk is no old copy, nor while that disk replaces another and has yet to be promoted.
    pub fn may_answer(&self) -> bool {
        self.is_seated() && self.cx.me().is_some_and(|me| me.role == Role::Voter || !me.promote)
    }

    /// Whether this node may pass its clients' calls to the leader, even if it may not answer them. It
    /// may once a committed membership names its disk. A cluster that is not established serves nothing.
    pub fn may_forward(&self) -> bool {
        self.is_seated() && self.cx.membership().is_established()
    }

    /// Whether this is a new disk that can do nothing for a client, while other nodes may be serving.
    pub fn should_deter_clients(&self) -> bool {
        !self.may_forward()
            && self.waiting().is_some_and(|it| diagnosis::is_left_out(&self.cx, &it))
    }

    /// What stands between this node and serving from its own state, if anything.
    pub fn waiting(&self) -> Option<Waiting> {
        let Self { cx, state, fitness, headway, exchange, .. } = self;
        if let Some(index) = self.leadership.as_ref().and_then(|it| it.held_up_at(cx)) {
            let absent = cx.membership().voters().filter(|it| !cx.is_up(it));
            let absent = absent.map(|it| it.name.clone()).collect();
            return Some(match Forecast::without_entries(cx, index).why_no_leader(cx) {
                waiting @ Waiting::Unconfirmed { .. } => waiting,
                _ => Waiting::UnreadableEntry { index, absent },
            });
        }
        if self.awaits_record && cx.leader().is_some() && !self.is_leader() && !cx.has_withdrawn() {
            let silent: Vec<Name> =
                crate::safety::history_exchange::silent_members(cx).cloned().collect();
            if !silent.is_empty() {
                return Some(Waiting::Uncompared { silent });
            }
        }
        diagnosis::waiting(
            cx,
            (state, &self.fetch),
            (fitness, headway),
            exchange,
            self.may_answer(),
        )
        .or_else(|| self.lag.is_behind().then_some(Waiting::CatchingUp))
    }

    /// The same in words, with what an operator should do by now.
    pub fn explain_waiting(&self) -> Option<String> {
        let waiting = self.waiting()?;
        let why = self.headway.explain(&waiting)
            + &self.advice_on_vouching(&waiting)
            + &self.outsiders.advice(&self.cx).unwrap_or_default();
        Some(match self.complaint {
            Some(complaint) if !self.identity().doubt.is_confirmed() => {
                format!("{why}. {complaint}")
            }
            _ => why,
        })
    }

    /// How far watchers may read the log now, or why they may not. The host passes this on to its
    /// watchers after each poll.
    pub fn watch_limit(&self) -> Result<WatchLimit, WatchRefusal> {
        WatchLimit::new(&self.cx, &self.state, &self.fitness, self.may_answer(), self.is_leader())
    }

    /// The work on this node's disk that has stopped making progress, if any.
    pub fn stall(&self) -> Option<Stall> {
        self.fitness.stall()
    }

    /// How much room a member's disk has, if that member is this node or answers now.
    pub fn space_of(&self, member: &Member) -> Option<Space> {
        self.fitness.space_of(&self.cx, member)
    }

    /// Whether puts must be refused, because no majority has room for them.
    pub fn refuses_puts(&self) -> bool {
        self.fitness.refuses_puts(&self.cx)
    }

    /// Whether this node takes no new entries, because its disk is nearly full and the others do
    /// not need it, or what it has missed cannot fit.
    pub fn is_sitting_out(&self) -> bool {
        self.fitness.is_sitting_out(&self.cx)
    }

    /// Whether this name has a seat in the newest membership that this node knows to be committed.
    pub fn is_member(&self, name: &str) -> bool {
        self.cx.membership().has_name(name)
    }

    /// The address of every name that this node sends to.
    pub fn addresses(&self) -> BTreeMap<Name, String> {
        self.exchange.addresses(&self.cx)
    }

    /// The peer address of each member, and of each name on the command line. Unlike
    /// [`Replica::addresses`], it includes this node, and none that rests on a peer's own word.
    pub fn listed_addresses(&self) -> BTreeMap<Name, String> {
        self.exchange.listed_addresses(&self.cx)
    }

    /// Every name that this disk has known, including those of members that were removed.
    pub fn known_names(&self) -> BTreeSet<Name> {
        trust::known_names(&self.cx)
    }
}
