//! Routes client calls. A follower forwards writes to the leader, which proposes them to Raft. A
//! write is answered once its entry commits, and a linearizable read once a majority has confirmed
//! the leader.
//!
//! Each stage at which a call can wait is a component with its own state and rules. The router only
//! moves calls between them. A component that cannot finish a call gives it back, and
//! [`Router::route`] then decides afresh where it goes.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use tidemark_kv::{
    Cancellation, Command, Context, Draft, LeaderTime, Patch, Prefetched, Refusal, Request,
};
use tidemark_log::{Entry, Index};
use tidemark_mutant::mutant;
use tidemark_replica::{DiskId, ELECTION_TICKS, Name, Replica, Sample, Waiting};

use crate::admin::{self, ChangeOutcome, LeaderTransfers};
use crate::admission::Attempt;
use crate::applying::Applying;
use crate::call::{Allowance, Answer, CALL_TICKS_MAX, Call, ChoreId, Operation, Origin, Reply};
use crate::chores::Leading;
use crate::failure::Failure;
use crate::forwarding::{CostlyPeerCalls, FORWARDED_TICKS_MAX, Forwards, LostForward, RequestIds};
use crate::leases::Stopwatch;
use crate::message::PeerMessage;
use crate::outbox::Outbox;
use crate::output::Output;
use crate::reads::{
    self, ApplyWaits, Confirmations, Overdue, PastReads, Read, ReadIndexRequests, ReadPath,
    Resolution, Waiter,
};
use crate::reply_memory::ReplyMemory;
use crate::writes::{
    self, Decided, Decision, Drafting, Evaluation, Fences, Limits, Proposals, Writes,
};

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
    writes: Writes,
    /// How long this node has led its term, and the last grant of a lease that it has proposed in that.
    stopwatch: Stopwatch,
    last_grant: Index,
    fences: Fences,
    proposals: Proposals,
    confirmations: Confirmations,
    read_index_requests: ReadIndexRequests,
    applying: Applying,
    /// Most reads wait for the recent rows, and see them. A few wait for the store, and see only that.
    recent_reads: ApplyWaits,
    store_reads: ApplyWaits,
    past_reads: PastReads,
    /// Reads that were below some member's floor, each with the member to ask next.
    referrals: Vec<(Name, Call)>,
    /// The highest revision that the leader's answers have shown to this node's clients.
    shown_by_leader: Index,
    forwards: Forwards,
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
            writes: Writes::new(limits),
            stopwatch: Stopwatch::default(),
            last_grant: Index(0),
            fences: Fences::default(),
            proposals: Proposals::new(),
            confirmations: Confirmations::new(),
            read_index_requests: ReadIndexRequests::new(),
            applying: Applying::new(stored, limits),
            recent_reads: ApplyWaits::new(),
            store_reads: ApplyWaits::new(),
            past_reads: PastReads::default(),
            referrals: Vec::new(),
            shown_by_leader: Index(0),
            forwards: Forwards::new(),
            request_ids: RequestIds::new(seed),
            costly_peer_calls: CostlyPeerCalls::default(),
            transfers: LeaderTransfers::new(),
            outbox: Outbox::new(),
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
        let (term, millis) = (replica.term(), self.stopwatch.millis());
        replica.may_evaluate().then_some(Leading { term, millis, last_grant: self.last_grant })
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

    pub fn set_compaction_pressure(&mut self, pressure: f32) {
        self.writes.set_compaction_pressure(pressure);
    }

    /// Gives the one answer to a call, unless another member may have a revision that it needs.
    pub fn answer(&mut self, origin: Origin, answer: Answer) {
        match self.past_reads.next_attempt(&origin, &answer, &self.connected) {
            Some(referral) => self.referrals.push(referral),
            None => self.outbox.answer(origin, answer, self.now),
        }
    }

    pub fn handle_attempt(&mut self, replica: &mut Replica, attempt: Attempt) {
        let Attempt { handle, operation, allowance, cancellation } = attempt;
        let origin = Origin::Client(handle);
        if let Operation::Init(request) = operation {
            return self.answer(origin, admin::init(replica, request));
        }
        if let Operation::Vouch(process) = operation {
            return self.answer(origin, admin::vouch(replica, process));
        }
        let deadline = self.now + CALL_TICKS_MAX;
        let call = Call { origin, operation, deadline, allowance, cancellation, term: None };
        self.past_reads.note_call(handle, &call);
        self.route(replica, call);
    }

    pub fn handle_chore(
        &mut self,
        replica: &mut Replica,
        chore: ChoreId,
        request: Arc<Request>,
        allowance: Allowance,
    ) {
        let origin = Origin::Leader(chore);
        if let Err(refusal) = request.validate() {
            return self.answer(origin, Err(refusal.into()));
        }
        let call = Call {
            origin,
            operation: Operation::Kv(request),
            deadline: self.now + CALL_TICKS_MAX,
            allowance,
            cancellation: Cancellation::NEVER,
            term: None,
        };
        self.route(replica, call);
    }

    pub fn handle_message(&mut self, replica: &mut Replica, from: &Name, message: PeerMessage) {
        self.forwards.note_heard_from(from, self.now);
        match message {
            PeerMessage::Replica(message) => replica.handle_message(from, message),
            PeerMessage::Forward { id, to, term, operation, allowance } => {
                self.expects_forwards_until = self.now + FORWARDS_EXPECTED_TICKS;
                let origin = Origin::Peer(from.clone(), id);
                let deadline = self.now + FORWARDED_TICKS_MAX;
                let cancellation =
                    if allowance.costly { Cancellation::default() } else { Cancellation::NEVER };
                let call =
                    Call { origin, operation, deadline, allowance, cancellation, term: Some(term) };
                if !accepts_requests(replica, from, to) {
                    return self.park(call);
                }
                if allowance.costly {
                    self.costly_peer_calls.insert(from, id, call.cancellation.clone(), deadline);
                }
                self.route(replica, call);
            }
            PeerMessage::Ping(_) => unreachable!("the core keeps pings from the router"),
            PeerMessage::Unreadable { id } => {
                self.answer(Origin::Peer(from.clone(), id), Err(Refusal::Malformed.into()));
            }
            PeerMessage::Cancel { id } => {
                self.outbox.drop_reply(from, id);
                self.costly_peer_calls.cancel(from, id);
            }
            PeerMessage::Answer { id, answer, hash } => {
                if let Some((origin, answer, committed)) = self.forwards.finish(from, id, answer) {
                    let revision = answer.as_ref().ok().and_then(Reply::revision);
                    self.shown_by_leader = self.shown_by_leader.max(revision.unwrap_or_default());
                    self.past_reads.note_answered_by(&origin, from);
                    if let Some(position) = committed {
                        self.learn_commit(replica, Sample { position, hash });
                    }
                    self.answer(origin, answer);
                }
            }
            PeerMessage::NotLeader { id } => match self.forwards.take_back(from, id) {
                Some(call) if replica.leader().is_some_and(|leader| leader.name != *from) => {
                    self.route(replica, call);
                }
                Some(call) => self.park(call),
                None => {}
            },
            PeerMessage::Fence { to, first, through } => {
                self.follow_term(replica);
                if replica.is_leader() && accepts_requests(replica, from, to) {
                    self.fences.insert(from, first..=through, replica.next_index() - 1);
                }
            }
            PeerMessage::Fenced { through, cutoff } => {
                if self.forwards.handle_fenced(from, through, cutoff.position) {
                    replica.handle_commit(cutoff);
                }
            }
            PeerMessage::Part { id, bytes } => {
                let response = self.forwards.add_part(from, id, bytes, self.now);
                self.outbox.send(from.clone(), response);
            }
            PeerMessage::NextPart { id } => self.outbox.send_next_part(from, id, self.now),
            PeerMessage::ReadIndexRequest { id, to, electorate } => {
                let is_accepted = accepts_requests(replica, from, to);
                let read_index =
                    is_accepted.then(|| replica.read_index_for(from, electorate)).flatten();
                self.outbox.send(from.clone(), PeerMessage::ReadIndexResponse { id, read_index });
            }
            PeerMessage::ReadIndexResponse { id, read_index } => {
                self.read_index_requests.note_response(from, id, read_index, self.now);
            }
        }
    }

    pub fn handle_connected(&mut self, replica: &mut Replica, peer: &Name) {
        self.connected.insert(peer.clone());
        self.route_parked(replica);
    }

    pub fn handle_disconnected(&mut self, replica: &mut Replica, peer: &Name) {
        self.connected.remove(peer);
        self.handle_messages_lost(replica, peer);
    }

    pub fn handle_messages_lost(&mut self, replica: &mut Replica, peer: &Name) {
        self.outbox.drop_replies_to(peer);
        let lost = self.forwards.note_lost(peer);
        self.end_forwards(replica, lost, "the connection to the leader broke");
        self.abandon_read_index_requests(replica);
    }

    /// Takes the entries that are newly committed up to `through`, as far as they are in memory.
    pub fn handle_committed(&mut self, replica: &Replica, through: Index, entries: Vec<Entry>) {
        // A new disk answers from its log no more than from its state.
        let searchable = if replica.may_answer() { &entries[..] } else { &[] };
        for (origin, reply) in self.forwards.search(through, searchable) {
            self.answer(origin, Ok(reply));
        }
        self.applying.commit(through, entries);
    }

    /// The store has applied more entries, or has been replaced.
    pub fn handle_stored(&mut self, replica: &Replica) {
        self.applying.note_stored(replica.applied());
    }

    /// The node is about to stop, and should leave a state that holds all that it has acknowledged.
    pub fn stop_batching(&mut self) {
        self.applying.stop_batching();
    }

    /// Passes committed entries on to the store, if that is due.
    pub fn poll_applying(&mut self, replica: &mut Replica) {
        if !self.store_reads.is_empty() || self.writes.awaits_store() {
            self.applying.hurry();
        }
        if let Some(apply) = self.applying.take_due() {
            self.outbox.push(apply);
        }
        replica.handle_shown(self.applying.shown());
    }

    pub fn handle_prefetched(
        &mut self,
        replica: &mut Replica,
        write: Evaluation,
        rows: Prefetched,
    ) {
        self.follow_term(replica);
        let index = self.index_to_propose_at(replica, write.call());
        let link = index.and_then(|_| replica.next_link());
        let (call, decision) = self.writes.evaluate(write, rows, index, link);
        self.carry_out(replica, call, decision);
    }

    pub fn handle_drafted(
        &mut self,
        replica: &mut Replica,
        write: Drafting,
        mut draft: Box<Draft>,
    ) {
        self.follow_term(replica);
        let index = self.index_to_propose_at(replica, write.call());
        let (call, decision) = self.writes.adopt(write, &mut draft, index);
        self.carry_out(replica, call, decision);
        self.outbox.push(Output::Discard(draft));
    }

    pub fn handle_not_prefetched(&mut self, write: Evaluation) {
        let call = self.writes.abandon(write);
        self.park(call);
    }

    pub fn handle_not_drafted(&mut self, write: Drafting) {
        let call = self.writes.abandon_draft(write);
        self.park(call);
    }

    /// The state has stalled, so the leader is asked instead, if that is another node.
    pub fn handle_not_read(&mut self, replica: &Replica, read: Read) {
        if self.reachable_leader(replica).is_none() {
            return self.answer(read.origin, Err(unavailable(replica)));
        }
        self.forward(replica, read.into_call(self.now + CALL_TICKS_MAX));
    }

    /// Whether the oldest write here has waited for two election timeouts if it was forwarded, or
    /// for four if it is this node's own.
    pub fn has_overdue_write(&self) -> bool {
        let deadlines = [self.writes.first_deadline(), self.proposals.first_deadline()];
        let overdue = self.now + CALL_TICKS_MAX - 4 * ELECTION_TICKS;
        deadlines.into_iter().flatten().any(|deadline| deadline <= overdue)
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
        let is_leader = |member| admin::is_led_by(replica, member);
        let membership = &replica.identity().membership;
        for (origin, answer) in self.transfers.take_ended(is_leader, membership, self.now) {
            self.answer(origin, answer);
        }
    }

    pub fn poll_reads(&mut self, replica: &mut Replica) {
        let (confirmed, committed) = (replica.confirmed(), replica.committed().index);
        while let Some(waiter) = self.confirmations.pop_ready(confirmed, committed) {
            match waiter {
                Waiter::Read(call) => self.await_state(committed, call),
                Waiter::NoOpWrite { call, answer, .. } => self.answer(call.origin, *answer),
            }
        }
        while let Some((resolution, calls)) =
            self.read_index_requests.pop_resolved(self.now, |it| replica.term_check_status(it))
        {
            self.handle_read_index(replica, resolution, calls);
        }
        self.read_index_requests.offer_commit(|entry| replica.handle_commit(entry));
        while let Some(call) = self.recent_reads.pop_applied(self.applying.shown()) {
            let patch = self.applying.patch_for(call.request());
            self.serve(replica, call, patch);
        }
        while let Some(call) = self.store_reads.pop_applied(replica.applied()) {
            self.serve(replica, call, Patch::default());
        }
        while let Some((member, call)) = self.referrals.pop() {
            self.refer(replica, member, call);
        }
    }

    /// Passes a read at a past revision to a member that may have a lower floor.
    fn refer(&mut self, replica: &Replica, name: Name, call: Call) {
        let member = replica.identity().membership.members.iter().find(|it| it.name == name);
        let Some(to) = member.map(|it| it.disk).filter(|_| self.is_connected_to(&name)) else {
            return self.answer(call.origin, Err(Refusal::BelowFloor.into()));
        };
        let (id, term) = (self.request_ids.next(), replica.term());
        let (operation, allowance) = (call.operation.clone(), call.allowance);
        self.outbox.send(name.clone(), PeerMessage::Forward { id, to, term, operation, allowance });
        self.forwards.insert_referral(id, name, call, self.now);
    }

    fn await_state(&mut self, index: Index, read: Call) {
        let waits =
            if reads::needs_store(&read) { &mut self.store_reads } else { &mut self.recent_reads };
        waits.push(index, read, self.now);
    }

    /// Answers a read from the recent rows if they suffice, and otherwise has the host run it.
    fn serve(&mut self, replica: &Replica, call: Call, patch: Patch) {
        let read = Read::new(call, replica.applied(), patch, context_of(replica));
        match read.run_in_memory(self.writes.reply_memory()) {
            Some(answer) => self.answer(read.origin, answer),
            None => self.outbox.push(Output::Read(read)),
        }
    }

    /// Takes an entry that the leader has committed, perhaps before it has arrived.
    fn learn_commit(&mut self, replica: &mut Replica, entry: Sample) {
        if !replica.handle_commit(entry) {
            self.read_index_requests.remember_commit(entry);
        }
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
        if !replica.may_answer() {
            return self.route_without_state(replica, call);
        }
        match &call.operation {
            Operation::Kv(request) if request.is_read_only() => self.route_read(replica, call),
            Operation::Init(_) | Operation::Vouch(_) => {
                unreachable!("such a request is answered where it arrives")
            }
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

    fn route_read(&mut self, replica: &mut Replica, call: Call) {
        match reads::choose_path(replica, &call) {
            ReadPath::Local => self.await_state(self.local_read_index(replica), call),
            ReadPath::ConfirmLeadership => {
                match replica.round_for_read().filter(|_| replica.has_complete_state()) {
                    Some(round) => self.confirmations.push(round, Waiter::Read(call)),
                    None => self.park(call),
                }
            }
            ReadPath::AskLeader => self.read_index_requests.push(call),
            ReadPath::Forward => self.forward(replica, call),
        }
    }

    /// A node never shows an older state than it has shown or acknowledged. Every answer that it has
    /// given came from its own committed entries or from the leader, so a serializable read waits for both.
    ///
    /// A lagging follower passes a read to the leader, which shows a slot as sold at revision 50. The
    /// follower's next read, served from its own state at 40, would show the slot as free again.
    fn local_read_index(&self, replica: &Replica) -> Index {
        mutant!(ForgetLeadersAnswers => return replica.committed().index);
        mutant!(ReadStateAsItIs => return replica.applied());
        self.shown_by_leader.max(replica.committed().index)
    }

    /// Holds a call that has not been written and has nowhere to go. A forwarded call goes back to
    /// its sender instead, which routes it again. A chore decides for itself whether to try again.
    fn park(&mut self, call: Call) {
        match call.origin {
            Origin::Client(_) => self.parked.push_back(call),
            Origin::Leader(_) => self.answer(call.origin, Err(Refusal::Stale.into())),
            Origin::Peer(name, id) => self.outbox.send(name, PeerMessage::NotLeader { id }),
        }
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
        if !self.writes.enter_term(replica.is_leader().then(|| replica.term())) {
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

    fn poll_writes(&mut self, replica: &mut Replica) {
        let committed = replica.committed();
        while !self.proposals.first_change().is_some_and(|it| admin::awaits_adoption(replica, it))
            && let Some(decided) =
                self.proposals.pop_decided(committed.index, |it| replica.commit_status(it))
        {
            match decided {
                Decided::Answer(origin, answer) => self.answer(origin, answer),
                Decided::Reroute(call) => self.route(replica, call),
                Decided::Return(name, id) => self.outbox.send(name, PeerMessage::NotLeader { id }),
            }
        }
        while let Some((name, through)) = self.fences.pop_answerable(committed.index) {
            let cutoff = Sample { position: committed, hash: replica.hash_at(committed.index) };
            self.outbox.send(name, PeerMessage::Fenced { through, cutoff });
        }
        if !writes::may_evaluate(replica) {
            return;
        }
        self.writes.note_applied(replica.applied());
        let time = leader_time(replica, self.stopwatch.millis());
        self.writes.set_context(Context { time, ..context_of(replica) });
        if !replica.has_room() || self.writes.is_too_far_ahead(replica.next_index()) {
            return;
        }
        while let Some(write) = self.writes.next_to_prefetch(self.proposals.len()) {
            self.outbox.push(Output::Prefetch(write));
        }
        while let Some(write) = self.writes.next_to_draft() {
            self.outbox.push(Output::Draft(write));
        }
    }

    /// The index that this write would take, or `None` if this node may not propose it now.
    fn index_to_propose_at(&self, replica: &Replica, write: &Call) -> Option<Index> {
        let may_propose = replica.is_leader() && !replica.is_handing_over();
        (may_propose && self.fences.admits(write, replica.term())).then(|| replica.next_index())
    }

    fn carry_out(&mut self, replica: &mut Replica, call: Call, decision: Decision) {
        match decision {
            Decision::Propose(effects, reply) => {
                if let Operation::Kv(request) = &call.operation
                    && matches!(**request, Request::Command(Command::Grant(_)))
                {
                    self.last_grant = replica.next_index();
                }
                self.proposals.push(replica.propose(effects), call, reply);
            }
            Decision::Confirm(saw, answer) => self.confirm_no_op(replica, call, saw, answer),
            Decision::Fail(failure) => self.answer(call.origin, Err(failure)),
            Decision::RetryLater => self.park(call),
            Decision::Reroute => self.route(replica, call),
        }
    }

    fn confirm_no_op(&mut self, replica: &mut Replica, call: Call, saw: Index, answer: Answer) {
        match replica.round_for_no_op() {
            Some(round) => {
                self.confirmations
                    .push(round, Waiter::NoOpWrite { call, saw, answer: Box::new(answer) });
            }
            None => self.park(call),
        }
    }

    fn tick_writes(&mut self, replica: &mut Replica) {
        let now = self.now;
        let is_over = |call: &Call| call.is_expired(now) || call.cancellation.is_cancelled();
        let costly = self.writes.take_costly(is_over);
        self.route_all(replica, costly);
        while let Some(call) = self.writes.pop_expired(now) {
            self.route(replica, call);
        }
        while let Some((origin, answer)) = self.proposals.pop_expired(now) {
            self.answer(origin, answer);
        }
    }

    /// Asks the leader for its commit index, and the other voters whether it still leads.
    fn request_read_index(&mut self, replica: &mut Replica) {
        if !self.read_index_requests.is_request_due(self.now) {
            return;
        }
        if let Some((leader, to)) = self.reachable_leader(replica)
            && let Some(check) = replica.begin_term_check()
        {
            let (id, electorate) = (self.request_ids.next(), check.electorate());
            self.read_index_requests.mark_sent(id, leader.clone(), check, self.now);
            self.outbox.send(leader, PeerMessage::ReadIndexRequest { id, to, electorate });
        } else {
            for call in self.read_index_requests.take_unsent() {
                self.forward(replica, call);
            }
        }
    }

    fn handle_read_index(
        &mut self,
        replica: &mut Replica,
        resolution: Resolution,
        calls: Vec<Call>,
    ) {
        let committed = match resolution {
            Resolution::ReadIndex(committed)
                if reads::is_worth_waiting_for(committed.position.index, self.applying.shown()) =>
            {
                committed
            }
            _ => return calls.into_iter().for_each(|call| self.forward(replica, call)),
        };
        self.learn_commit(replica, committed);
        for call in calls {
            self.await_state(committed.position.index, call);
        }
    }

    fn abandon_confirmation(&mut self, replica: &mut Replica, waiter: Waiter) {
        match waiter {
            Waiter::Read(call) | Waiter::NoOpWrite { call, .. } => self.route(replica, call),
        }
    }

    /// The leader has changed, or its responses may have been lost.
    fn abandon_read_index_requests(&mut self, replica: &mut Replica) {
        let calls = self.read_index_requests.take_sent();
        self.route_all(replica, calls);
    }

    fn tick_reads(&mut self, replica: &mut Replica) {
        while let Some(waiter) = self.confirmations.pop_expired(self.now) {
            self.abandon_confirmation(replica, waiter);
        }
        if self.read_index_requests.is_overdue(self.now) {
            self.abandon_read_index_requests(replica);
        }
        let waits = [&mut self.recent_reads, &mut self.store_reads];
        let is_best_here = |read: &Call| {
            replica.is_leader() || matches!(reads::choose_path(replica, read), ReadPath::Local)
        };
        let overdue = waits.map(|it| it.take_overdue(self.now, is_best_here));
        for overdue in overdue.into_iter().flatten() {
            match overdue {
                Overdue::Expired(call) => self.route(replica, call),
                Overdue::BetterOnLeader(call) => self.forward(replica, call),
            }
        }
    }

    /// The leader, if it is another node and a message would reach it.
    fn reachable_leader(&self, replica: &Replica) -> Option<(Name, DiskId)> {
        let leader = replica.leader().filter(|_| !replica.is_leader())?;
        self.connected.contains(&leader.name).then(|| (leader.name.clone(), leader.disk))
    }

    /// Passes a client's call to the leader. A call that was forwarded is never forwarded again.
    fn forward(&mut self, replica: &Replica, call: Call) {
        let (Origin::Client(_), Some((leader, to))) =
            (&call.origin, self.reachable_leader(replica))
        else {
            return self.park(call);
        };
        let id = self.request_ids.next();
        let (operation, allowance) = (call.operation.clone(), call.allowance);
        let (term, committed) = (replica.term(), replica.committed().index);
        self.outbox
            .send(leader.clone(), PeerMessage::Forward { id, to, term, operation, allowance });
        // A new disk is not trusted to show that a write has no entry, so it sends none again.
        let start = replica.may_answer().then_some((term, committed));
        self.forwards.insert(id, leader, call, start, self.now);
    }

    /// Asks for a cutoff if one is needed, and routes the writes that turn out not to be written.
    fn poll_forwards(&mut self, replica: &mut Replica) {
        if self.forwards.needs_cutoff() {
            if replica.may_evaluate() {
                // They were sent in earlier terms, and everything from those is now committed.
                self.forwards.set_cutoff(replica.committed());
            } else if let Some((leader, to)) = self.reachable_leader(replica)
                && let Some(through) = self.forwards.fence_due(&leader, self.now)
            {
                let first = self.request_ids.first();
                self.outbox.send(leader, PeerMessage::Fence { to, first, through });
            }
        }
        for forward in self.forwards.take_unwritten() {
            if let Some((leader, cancel)) = forward.cancel_message() {
                self.outbox.send(leader, cancel);
            }
            self.route(replica, forward.into_call());
        }
    }

    fn end_forwards(&mut self, replica: &mut Replica, lost: Vec<LostForward>, why: &str) {
        for forward in lost {
            if let Some((leader, cancel)) = forward.cancel_message() {
                self.outbox.send(leader, cancel);
            }
            match forward.retry_or_fail(why) {
                (call, None) => self.route(replica, call),
                (call, Some(failure)) => self.answer(call.origin, Err(failure)),
            }
        }
    }

    fn abandon_silent_leaders(&mut self, replica: &mut Replica) {
        let Some(leader) = replica.leader() else { return };
        for former in self.forwards.take_silent_former_leaders(&leader.name, self.now) {
            let lost = self.forwards.note_lost(&former);
            self.end_forwards(replica, lost, "the leader fell silent");
        }
    }

    fn tick_forwards(&mut self, replica: &mut Replica) {
        self.abandon_silent_leaders(replica);
        if let Some(leader) = replica.leader() {
            self.forwards.note_still_leading(&leader.name, self.now);
        }
        if replica.is_sitting_out() {
            self.forwards.stop_tracing();
        }
        self.forwards.inquire_after_overdue(replica.term(), self.now);
        let cancelled = self.forwards.take_cancelled();
        self.end_forwards(replica, cancelled, "the call was cancelled");
        let overdue = self.forwards.take_overdue(self.now);
        self.end_forwards(replica, overdue, "the leader did not answer in time");
    }
}

/// A forwarded call or a ReadIndex request is accepted only from a member, and only if it is meant
/// for this disk.
///
/// A forwarded call has passed no check of the client's certificate here. Without this rule, a
/// removed member could go on reading and writing the ledger, and could add itself again.
fn accepts_requests(replica: &Replica, from: &Name, to: DiskId) -> bool {
    mutant!(AcceptOutsidersRequests => return to == replica.identity().disk);
    to == replica.identity().disk && replica.is_member(from)
}

fn context_of(replica: &Replica) -> Context {
    Context { version: replica.identity().membership.version, ..Context::default() }
}

fn leader_time(replica: &Replica, millis: u64) -> LeaderTime {
    let identity = replica.identity();
    let losses = identity.losses.iter().chain(identity.membership.losses.iter());
    let lost_through = losses.map(|loss| loss.through).max().unwrap_or_default();
    LeaderTime { term: replica.term(), millis, lost_through }
}

/// Whether this is the read by which `etcdctl endpoint health` tests a member. A new disk must fail it.
///
/// A script replaces one disk after another, each once the last is healthy. If the leader answered for
/// them, it would wipe a majority within seconds.
fn is_health_probe(call: &Call) -> bool {
    let (Origin::Client(_), Operation::Kv(request)) = (&call.origin, &call.operation) else {
        return false;
    };
    matches!(&**request, Request::Range(it) if it.key == "health" && it.range_end.is_empty())
}

/// The failure of a call that was given up before it was written.
fn unavailable(replica: &Replica) -> Failure {
    let why = replica.explain_waiting();
    Failure::Unavailable(why.unwrap_or_else(|| "the request timed out".to_owned()))
}
