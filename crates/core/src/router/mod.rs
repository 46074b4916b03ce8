//! Routes client calls. A follower forwards writes to the leader, which proposes them to Raft. A
//! write is answered once its node knows that its entry has committed, and a linearizable read once a majority has confirmed
//! the leader.
//!
//! Each stage at which a call can wait is a component with its own state and rules. The router only
//! moves calls between them. A component that cannot finish a call gives it back, and
//! [`Router::route`] then decides afresh where it goes.

mod commits;
mod early_answers;
mod forwards;
mod messages;
mod reads;
mod writes;

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use tidemark_kv::auth::Principal;
use tidemark_kv::{Cancellation, Context, Draft, LeaderTime, Refusal, Request};
use tidemark_log::Index;
use tidemark_mutant::mutant;
use tidemark_replica::{DiskId, Name, Replica, Waiting};

use self::early_answers::EarlyAnswers;
use crate::admin::{self, ChangeOutcome, LeaderTransfers};
use crate::admission::Attempt;
use crate::applying::Applying;
use crate::background_tasks::Leading;
use crate::call::{
    Allowance, Answer, BackgroundTaskId, CALL_TICKS_MAX, Call, Operation, Origin, Reply,
};
use crate::failure::Failure;
use crate::first_version::{NOTHING_IS_SERVED, is_for_operators, serves_nothing};
use crate::forwarding::{CostlyPeerCalls, Forwards, Outgoing, RequestIds};
use crate::leases::Stopwatch;
use crate::message::PeerMessage;
use crate::outbox::Outbox;
use crate::reads::{ApplyWaits, Confirmations, PastReads, ReadIndexRequests, ShownByPeers};
use crate::replies::Gathering;
use crate::reply_memory::ReplyMemory;
use crate::round::Round;
use crate::writes::{Drafting, Fences, Limits, Proposals, Writes};

/// For so long after a forwarded call has arrived, more may be on their way.
const FORWARDS_EXPECTED_TICKS: u64 = 4;

pub(crate) struct Router {
    /// Ticks since this boot.
    now: u64,
    /// The nodes that a message would reach now.
    connected: BTreeSet<Name>,
    /// The tick until which forwarded calls are expected.
    expects_forwards_until: u64,
    /// Clients' calls that have nowhere to go yet. They are routed again when something changes.
    parked: VecDeque<Call>,
    /// The leader, and whether this node could serve calls, as of the last poll.
    last_seen: (Option<DiskId>, bool),
    /// Each kind of work has its own room in a round, so that none keeps another waiting.
    write_round: Round,
    draft_round: Round,
    read_round: Round,
    writes: Writes,
    /// The drafts that wait for room in a round.
    drafted: VecDeque<(Drafting, Box<Draft>)>,
    /// How long this node has led its term, and the last grant of a lease that it has proposed in that.
    stopwatch: Stopwatch,
    last_grant: Index,
    fences: Fences,
    /// The replies of the batch that is being ordered: to its entries, and to the writes that change nothing.
    written: Gathering,
    unchanged: Gathering,
    proposals: Proposals,
    confirmations: Confirmations,
    early_answers: EarlyAnswers,
    read_index_requests: ReadIndexRequests,
    applying: Applying,
    /// Most reads wait for the recent rows, and see them. A few wait for the store, and see only that.
    recent_reads: ApplyWaits,
    store_reads: ApplyWaits,
    past_reads: PastReads,
    /// Reads that were below some member's floor, each with the member to ask next.
    referrals: Vec<(Name, Call)>,
    shown_by_peers: ShownByPeers,
    forwards: Forwards,
    outgoing: Outgoing,
    request_ids: RequestIds,
    costly_peer_calls: CostlyPeerCalls,
    transfers: LeaderTransfers,
    outbox: Outbox,
}

impl Router {
    pub fn new(limits: Limits, seed: u64, stored: Index) -> Self {
        Self {
            now: 0,
            connected: BTreeSet::new(),
            expects_forwards_until: 0,
            parked: VecDeque::new(),
            last_seen: (None, false),
            write_round: Round::new(limits.round_max),
            draft_round: Round::new(limits.round_max),
            read_round: Round::new(limits.round_max),
            writes: Writes::new(limits),
            drafted: VecDeque::new(),
            stopwatch: Stopwatch::default(),
            last_grant: Index(0),
            fences: Fences::default(),
            written: Gathering::default(),
            unchanged: Gathering::default(),
            proposals: Proposals::new(),
            confirmations: Confirmations::new(),
            early_answers: EarlyAnswers::default(),
            read_index_requests: ReadIndexRequests::new(),
            applying: Applying::new(stored, limits),
            recent_reads: ApplyWaits::new(),
            store_reads: ApplyWaits::new(),
            past_reads: PastReads::default(),
            referrals: Vec::new(),
            shown_by_peers: ShownByPeers::default(),
            forwards: Forwards::new(),
            outgoing: Outgoing::default(),
            request_ids: RequestIds::new(seed),
            costly_peer_calls: CostlyPeerCalls::default(),
            transfers: LeaderTransfers::new(),
            outbox: Outbox::new(limits.reply_bytes_max),
        }
    }

    pub fn now(&self) -> u64 {
        self.now
    }

    pub fn outbox(&mut self) -> &mut Outbox {
        &mut self.outbox
    }

    pub fn stopwatch(&mut self) -> &mut Stopwatch {
        &mut self.stopwatch
    }

    pub fn leading(&mut self, replica: &mut Replica) -> Option<Leading> {
        self.follow_term(replica);
        // No lease can be renewed, so none may grow older.
        if serves_nothing(&replica.identity().membership) {
            self.stopwatch.restart();
            return None;
        }
        let (term, millis) = (replica.term(), self.stopwatch.millis());
        let (last_grant, last_range_tombstone) =
            (self.last_grant, self.writes.last_range_tombstone());
        let leads = replica.may_evaluate() && !has_handed_over(replica);
        leads.then_some(Leading { term, millis, last_grant, last_range_tombstone })
    }

    pub fn reply_memory(&self) -> &ReplyMemory {
        self.writes.reply_memory()
    }

    pub fn is_connected_to(&self, peer: &Name) -> bool {
        self.connected.contains(peer)
    }

    /// Whether this node has proposals that are undecided, or other nodes still forward calls to it.
    pub fn is_needed_by_peers(&self) -> bool {
        self.proposals.len() > 0 || self.now < self.expects_forwards_until
    }

    /// Whether another node waits for a costly call, or for the rest of a large reply. Its log would tell it neither.
    pub fn owes_replies(&self) -> bool {
        !self.costly_peer_calls.is_empty() || self.outbox.is_sending_parts(self.now)
    }

    pub fn set_compaction_pressure(&mut self, pressure: f32) {
        self.writes.set_compaction_pressure(pressure);
    }

    /// Gives the one answer to a call, unless another member may have a revision that it needs.
    pub fn answer(&mut self, origin: Origin, mut answer: Answer) {
        // The reply to a draft comes here again once it is encoded.
        if !matches!(answer, Ok(Reply::Drafted(..))) {
            self.costly_peer_calls.close(&origin);
        }
        match self.past_reads.next_attempt(&origin, &mut answer, &self.connected) {
            Some(referral) => self.referrals.push(referral),
            None => self.outbox.answer(origin, answer, self.now),
        }
    }

    pub fn handle_attempt(&mut self, replica: &mut Replica, attempt: Attempt) {
        let Attempt { handle, operation, allowance, cancellation, has_passed } = attempt;
        let origin = Origin::Client(handle);
        if let Operation::Init(request) = operation {
            return self.answer(origin, admin::init(replica, request));
        }
        if let Operation::Vouch(process) = operation {
            return self.answer(origin, admin::vouch(replica, process));
        }
        // A draft is made from the request itself.
        let operation = match operation {
            Operation::Record(record) if allowance.costly => match record.decode() {
                Ok(request) => Operation::Kv(Arc::new(request)),
                Err(refusal) => return self.answer(origin, Err(refusal.into())),
            },
            operation => operation,
        };
        let deadline = self.now + CALL_TICKS_MAX;
        let call = Call { origin, operation, deadline, allowance, cancellation, term: None };
        if has_passed {
            return self.route_passed_read(replica, call);
        }
        self.past_reads.note_call(handle, &call, replica);
        self.route(replica, call);
    }

    pub fn handle_background_task(
        &mut self,
        replica: &mut Replica,
        background_task: BackgroundTaskId,
        request: Arc<Request>,
        allowance: Allowance,
    ) {
        let origin = Origin::Leader(background_task);
        if let Err(refusal) = request.validate() {
            return self.answer(origin, Err(refusal.into()));
        }
        let call = Call {
            origin,
            operation: Operation::Kv(Arc::new(
                Arc::unwrap_or_clone(request).by(Principal::operator()),
            )),
            deadline: self.now + CALL_TICKS_MAX,
            allowance,
            cancellation: Cancellation::NEVER,
            term: None,
        };
        self.route(replica, call);
    }

    /// Ends or reroutes the calls that have waited too long.
    pub fn tick(&mut self, replica: &mut Replica) {
        self.now += 1;
        self.applying.hurry();
        self.costly_peer_calls.cancel_expired(self.now);
        self.outbox.drop_expired_replies(self.now);
        self.tick_writes(replica);
        self.tick_reads(replica);
        self.tick_forwards(replica);
        self.route_parked(replica);
    }

    /// Moves on every call that the replica's progress has unblocked.
    pub fn poll(&mut self, replica: &mut Replica) {
        self.follow_term(replica);
        let seen = (replica.leader().map(|leader| leader.disk), replica.may_answer());
        if std::mem::replace(&mut self.last_seen, seen) != seen {
            self.abandon_read_index_requests(replica);
            self.abandon_silent_leaders(replica);
            self.forwards.inquire_after_overdue(replica.term(), self.now);
            self.route_parked(replica);
        }
        self.poll_forwards(replica);
        self.poll_writes(replica);
        self.poll_reads(replica);
        self.request_read_index(replica);
        self.cover_refusals(replica);
        let is_leader = |member| admin::is_led_by(replica, member);
        let membership = &replica.identity().membership;
        for (origin, answer) in self.transfers.take_ended(is_leader, membership, self.now) {
            self.answer(origin, answer);
        }
    }

    /// Begins the next round, and returns whether this one may have left work for it.
    pub fn end_round(&mut self) -> bool {
        self.write_round.end() | self.draft_round.end() | self.read_round.end()
    }

    /// Sends a call that certainly has not been written to wherever it should go now.
    fn route(&mut self, replica: &mut Replica, call: Call) {
        self.follow_term(replica);
        if call.is_expired(self.now) {
            return self.answer(call.origin, Err(unavailable(replica)));
        }
        if call.cancellation.is_cancelled() {
            return self.answer(call.origin, Err(Refusal::Cancelled.into()));
        }
        if serves_nothing(&replica.identity().membership) && !is_for_operators(&call.operation) {
            let failure = Failure::Unavailable(NOTHING_IS_SERVED.to_owned());
            return self.answer(call.origin, Err(failure));
        }
        if has_handed_over(replica) {
            return self.answer(call.origin, Err(unavailable(replica)));
        }
        if !replica.may_answer() {
            return self.route_without_state(replica, call);
        }
        match &call.operation {
            Operation::Kv(request) if request.is_read_only() => self.route_read(replica, call),
            Operation::Barrier(_) => self.route_read(replica, call),
            Operation::PassedRead(_) => unreachable!("admission has made it an ordinary read"),
            Operation::Init(_) | Operation::Vouch(_) => {
                unreachable!("such a request is answered where it arrives")
            }
            Operation::Records(_) => unreachable!("each of them is a call of its own"),
            _ if !replica.is_leader() => self.forward(replica, call),
            Operation::Kv(_) | Operation::Record(_)
                if !self.fences.admits(&call, replica.term()) =>
            {
                self.park(call);
            }
            // This is asked for each put. A fast disk can use up its reserve within one tick.
            operation if operation.may_put() && replica.refuses_puts() => {
                self.answer(call.origin, Err(Refusal::NoSpace.into()));
            }
            Operation::Kv(_) | Operation::Record(_) if self.writes.has_room_for(&call) => {
                self.writes.admit(call);
            }
            Operation::Kv(_) | Operation::Record(_) => {
                self.answer(call.origin, Err(Failure::Overloaded));
            }
            Operation::Change(change) => match admin::change_membership(replica, change.clone()) {
                ChangeOutcome::Proposed(position, reply) => {
                    self.proposals.push(position, call, reply);
                }
                ChangeOutcome::Busy => self.park(call),
                ChangeOutcome::Failed(failure) => self.answer(call.origin, Err(failure)),
            },
            &Operation::MoveLeader(successor) => match admin::move_leader(replica, successor) {
                Ok(()) => self.transfers.push(successor, call),
                Err(failure) => self.answer(call.origin, Err(failure)),
            },
        }
    }

    /// A new disk answers nothing from its own state, so the leader serves even its serializable reads.
    ///
    /// C has shown a slot as sold, and then its disk is replaced. The new state would show it as free.
    fn route_without_state(&mut self, replica: &Replica, call: Call) {
        if replica.may_forward() {
            if is_health_probe(&call) {
                return self.answer(call.origin, Err(unavailable(replica)));
            }
            mutant!(ReadNewDisksState => if call.operation.is_read() && call.request().is_serializable() {
                return self.await_state(replica.applied(), call);
            });
            return self.forward(replica, call);
        }
        let lasts_long = match replica.waiting() {
            Some(Waiting::NoSeat { .. }) => true,
            Some(Waiting::Joining | Waiting::Fetching { .. }) => {
                !replica.identity().membership.is_established()
            }
            _ => false,
        };
        match call.origin {
            // The client has other members to try.
            Origin::Client(_) if lasts_long => self.answer(call.origin, Err(unavailable(replica))),
            _ => self.park(call),
        }
    }

    /// Holds a call that has not been written and has nowhere to go. A forwarded call goes back to
    /// its sender instead, which routes it again. A background task decides for itself whether to try again.
    fn park(&mut self, call: Call) {
        match call.origin {
            Origin::Client(_) => self.parked.push_back(call),
            Origin::Leader(_) => self.answer(call.origin, Err(Refusal::Stale.into())),
            Origin::Peer(name, id) => self.send_back(name, id),
        }
    }

    /// Tells a call's sender that it has not been written.
    fn send_back(&mut self, sender: Name, id: u64) {
        self.costly_peer_calls.cancel(&sender, id);
        self.outbox.send(sender, PeerMessage::NotLeader { id });
    }

    fn route_parked(&mut self, replica: &mut Replica) {
        let calls = std::mem::take(&mut self.parked);
        self.route_all(replica, calls);
    }

    fn route_all(&mut self, replica: &mut Replica, calls: impl IntoIterator<Item = Call>) {
        for call in calls {
            self.route(replica, call);
        }
    }

    /// Lets go of everything that depends on leading a term, once this node no longer leads it.
    fn follow_term(&mut self, replica: &mut Replica) {
        let leads = replica.is_leader() && !has_handed_over(replica);
        if !self.writes.enter_term(leads.then(|| replica.term())) {
            return;
        }
        self.stopwatch.restart();
        self.last_grant = Index(0);
        self.fences = Fences::default();
        for waiter in self.confirmations.take_all() {
            self.abandon_confirmation(replica, waiter);
        }
        let costly = self.writes.take_costly(|_| true);
        self.route_all(replica, costly);
        let queued = self.writes.take_queued();
        self.route_all(replica, queued);
    }
}

/// Whether the cluster has committed its last entry. Every call that has not been written then fails at once.
fn has_handed_over(replica: &Replica) -> bool {
    replica.identity().membership.successor().is_some()
}

/// All that any member knows of a request's context. A leader adds the time that it has measured.
fn context_of(replica: &Replica) -> Context {
    let identity = replica.identity();
    let losses = identity.losses.iter().chain(identity.membership.losses.iter());
    let lost_through = losses.map(|loss| loss.through).max().unwrap_or_default();
    let time = LeaderTime { term: replica.term(), millis: 0, lost_through };
    Context { version: identity.membership.version, time, ..Context::default() }
}

/// Whether this is the read by which `etcdctl endpoint health` tests a member. A new disk must fail it.
///
/// A script replaces one disk after another, each once the last is healthy. If the leader answered for
/// them, it would wipe a majority within seconds.
fn is_health_probe(call: &Call) -> bool {
    let (Origin::Client(_), Operation::Kv(request)) = (&call.origin, &call.operation) else {
        return false;
    };
    matches!(request.body(), Request::Range(it) if it.key == "health" && it.range_end.is_empty())
}

/// The failure of a call that was given up before it was written.
fn unavailable(replica: &Replica) -> Failure {
    let why = replica.explain_waiting();
    Failure::Unavailable(why.unwrap_or_else(|| "the request timed out".to_owned()))
}
