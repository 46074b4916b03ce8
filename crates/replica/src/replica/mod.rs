//! The coordinator. It owns the components, passes each of the host's calls to the ones that it
//! concerns, and fixes the order in which they run. The rules themselves are in the components.
//!
//! This file has the life cycle.
//!
//! | Module | What it takes or gives |
//! |---|---|
//! | `memberships` | The memberships that this node learns of |
//! | `messages` | Raft messages from peers, and the news of connections |
//! | `queries` | How this node stands |
//! | `requests` | What clients and operators ask for |
//! | `statuses` | The statuses that members exchange |
//! | `storage` | What arrives from the log and the state |
//! | `vouching` | The operator's word for the disk |

mod memberships;
mod messages;
mod queries;
mod requests;
mod statuses;
mod storage;
mod vouching;

use std::time::Duration;

use fastrand::Rng;
use tidemark_log::{Index, Mode, Position, Term, Terms};
use tidemark_mutant::mutant;

use crate::agreement::counting::Count;
use crate::agreement::distance::Distance;
use crate::agreement::election::Election;
use crate::agreement::extension::Extension;
use crate::agreement::log_writer::{LogWriter, NewEntries};
use crate::agreement::outbox::Outbox;
use crate::agreement::replication::Leadership;
use crate::agreement::term_check::FollowerChecks;
use crate::cluster::bootstrap::RollCall;
use crate::cluster::seats::ChangePlanner;
use crate::cluster::status_exchange::StatusExchange;
use crate::cluster::{adoption, promotion};
use crate::config::STATUS_TICKS;
use crate::node::consensus::RaftRole;
use crate::node::context::{Context, Urgency};
use crate::node::links::Links;
use crate::safety::audit::Audit;
use crate::safety::fence::Fence;
use crate::safety::lease::Lease;
use crate::safety::rollback::RollbackDetector;
use crate::safety::trail::Trail;
use crate::safety::{fork, known_commit, trust, version};
use crate::saved::doubt::CatchUpTarget;
use crate::serving::catch_up::StateTracker;
use crate::serving::fetch::Fetch;
use crate::serving::fitness::Fitness;
use crate::serving::headway::{Headway, STUCK_TICKS};
use crate::serving::lag::{Holdup, Lag};
use crate::{Action, Config, Halt, KnownCommit, Rejoin, Start};

/// One member of a cluster. See the crate's documentation for what its host must do.
pub struct Replica {
    cx: Context,
    rng: Rng,
    log_writer: LogWriter,
    outbox: Outbox,
    election: Election,
    extension: Extension,
    distance: Distance,
    count: Count,
    /// Whether the host wants the followers to count commits themselves, while this node leads.
    asks_for_shares: bool,
    /// Present while this node leads.
    leadership: Option<Leadership>,
    /// The last term that this process has led.
    led_term: Option<Term>,
    /// The last term of which it has given up proposals that a power cut took from all others.
    gave_up_in: Term,
    /// The term in which this process has started, if it is relaxed.
    relaxed_start_term: Option<Term>,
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
    lease: Lease,
    trail: Trail,
    /// The tick since which a leader has been seen to have forgotten a meeting.
    forgotten_since: Option<u64>,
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

impl Replica {
    /// Starts on a log that was accepted with `start.meta()`, and has these terms.
    pub fn new(config: Config, start: Start, terms: Terms) -> Self {
        let Start { identity, term, vote, state, complaint, is_adopted, .. } = start;
        let mut rng = Rng::with_seed(config.seed);
        let mut cx = Context::new(config, identity, term, vote, terms);
        adoption::resume(&mut cx);
        let election = Election::after_start(&cx, &mut rng);
        let rollback = RollbackDetector::new(&cx);
        let mut replica = Self {
            log_writer: LogWriter::new(&cx),
            outbox: Outbox::default(),
            election,
            extension: Extension::default(),
            distance: Distance::default(),
            count: Count::new(&cx),
            asks_for_shares: false,
            leadership: None,
            led_term: None,
            gave_up_in: Term(0),
            relaxed_start_term: (cx.mode() == tidemark_log::Mode::Relaxed).then_some(term),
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
            lease: Lease::default(),
            trail: Trail::new(),
            forgotten_since: None,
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
            replica.extension = Extension::after_start(&mut replica.cx);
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
        if !self.distance.counts_tick(&self.cx) {
            return;
        }
        self.cx.now += 1;
        self.cx.raft.tick_log();
        self.confirm_if_vouched_for();
        self.note_use_of_vouch();
        version::forget_failed_raise(&mut self.cx);
        self.log_writer.tick(&mut self.cx);
        self.lease.tick(&mut self.cx);
        self.fitness.tick(&self.cx);
        if self.takes_part() {
            if !self.is_sitting_out() {
                self.extension.tick(&mut self.cx);
            }
            if self.is_leader() {
                self.tick_leader();
            } else {
                if self.fitness.asks_again(&self.cx) {
                    self.outbox.queue_rejection(&self.cx);
                }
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
        if self.fence.is_waking(&self.cx) {
            // What it knows of the leader is from before it stood still.
            self.lag = Lag::default();
        } else {
            self.lag.tick(&self.cx, &self.state);
        }
        self.holdup.tick(&self.cx, self.fitness.uncommitted_ticks());
        let waiting = self.waiting();
        self.headway.tick(&self.cx, waiting.as_ref());
    }

    /// Takes the machine's monotonic clock, as read after whatever is passed on next has arrived. It
    /// must go on through a pause or a restart of the process.
    pub fn set_clock(&mut self, now: Duration) {
        self.cx.clock = now.as_millis() as u64;
        self.cx.peers.note_clock(self.cx.clock);
        if self.lease.has_lapsed(&mut self.cx) {
            let why = "for five minutes this node has stood still, synced nothing or heard no majority, so \
                       another copy of its disk may have been vouched for";
            self.rejoin(Rejoin::Unconfirmed, why);
        }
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
            self.lag = Lag::default();
            let has_led = self.is_leader();
            self.step_down();
            if has_led {
                // It has no leader to wait for, and its pre-vote cannot disturb a successor.
                let cause = "this node led until it stood still".to_owned();
                self.election.handle_leader_lost(&mut self.cx, &mut self.rng, cause);
            }
        }
    }

    /// The host has begun to look at the archive, as it does after a start and after a [standstill](Self::handle_standstill).
    /// Call this after [`Self::set_clock`].
    pub fn handle_archive_asked(&mut self, has_stood_still: bool) {
        if self.cx.has_cluster() && (has_stood_still || !self.cx.identity.doubt.is_confirmed()) {
            known_commit::await_archive(&mut self.cx);
            if self.is_leader() {
                self.step_down();
                let cause = "this node led until it stood still".to_owned();
                self.election.handle_leader_lost(&mut self.cx, &mut self.rng, cause);
            }
        }
    }

    /// Takes the archive's last commit, if it has any and could be read.
    pub fn handle_archive_answered(&mut self, commit: Option<KnownCommit>) {
        if let Some(commit) = commit {
            known_commit::note(&mut self.cx, commit);
        }
        self.cx.outside.look_ends_at = None;
    }

    /// Takes the commit that this machine has [recorded](Self::commit_to_record). Call this before any tick or message.
    pub fn recall_recorded_commit(&mut self, commit: KnownCommit) {
        known_commit::note(&mut self.cx, commit);
    }

    /// What the machine should keep outside the disk now. `None` leaves the last commit as it is.
    pub fn commit_to_record(&self) -> Option<KnownCommit> {
        known_commit::to_record(&self.cx)
    }

    /// Moves everything that the host must now do to the end of `actions`.
    pub fn poll(&mut self, actions: &mut Vec<Action>) {
        self.reconcile();
        self.broadcast_if_due();
        if let Some(leadership) = &mut self.leadership {
            leadership.poll(&mut self.cx, &self.state);
        }
        if let Some((entry, doubt)) = self.outbox.poll(&mut self.cx) {
            self.count.share(&mut self.cx, entry, doubt);
        }
        if !self.cx.has_withdrawn() {
            self.count.poll(&mut self.cx);
        }
        let limit = promotion::apply_limit(&self.cx);
        self.state.poll(&mut self.cx, self.target, limit);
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
        self.cx.is_membership_saved |= !self.cx.durability.is_saving();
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
            if self.election.won_in_doubt() {
                self.report_unshared_proposals();
            }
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
