//! Moves a leader's writes from its queue through evaluation to a proposal, and answers them.

use tidemark_kv::{Command, Draft, Heading, Prefetched, Request, Source, Turn};
use tidemark_log::Index;
use tidemark_replica::{ELECTION_TICKS, Replica, Sample};

use super::{Router, context_of};
use crate::admin;
use crate::call::{Allowance, Answer, CALL_TICKS_MAX, Call, Operation};
use crate::first_version::serves_nothing;
use crate::message::PeerMessage;
use crate::output::Output;
use crate::reads::Waiter;
use crate::replies::Replies;
use crate::reply_memory::SMALL_REPLY_BYTES_MAX;
use crate::writes::{
    self, Batch, Decided, Decision, Drafting, Evaluation, Forwarded, Ordering, Unordered,
};

/// What the reply to a claim takes among [`Replies`].
const REPLY_BYTES_USUAL: usize = 40;

impl Router {
    /// Queues the writes together, if [`Self::route`] would queue each of them. Otherwise it routes each.
    pub(super) fn route_forwarded(&mut self, replica: &mut Replica, writes: Forwarded) {
        self.follow_term(replica);
        if replica.is_leader()
            && replica.may_answer()
            && !serves_nothing(&replica.identity().membership)
            && !replica.refuses_puts()
            && self.fences.admits_all(&writes, replica.term())
            && self.writes.has_room_for_all(&writes)
        {
            return self.writes.admit_all(writes);
        }
        self.route_all(replica, Batch::Forwarded(writes).into_calls());
    }

    pub fn handle_prefetched(
        &mut self,
        replica: &mut Replica,
        writes: Evaluation,
        rows: Box<Prefetched>,
    ) {
        self.follow_term(replica);
        if let Some(rest) = self.writes.take_prefetched(writes, rows) {
            self.prefetch_singly(replica, rest);
        }
        self.order_ready(replica);
    }

    /// Orders the drafts and the batches that are ready, as far as this round has room. Few drafts are under way,
    /// and each is the likelier to be out of date the longer it waits, so they go first.
    fn order_ready(&mut self, replica: &mut Replica) {
        while self.write_round.has_room() {
            if let Some((write, draft)) = self.drafted.pop_front() {
                self.adopt(replica, write, draft);
            } else if let Some((writes, ordering)) = self.writes.pop_ready() {
                self.order_batch(replica, writes, ordering);
            } else {
                break;
            }
        }
    }

    /// The term and the fences are checked here, because either may have changed while the batch was ready.
    fn order_batch(&mut self, replica: &mut Replica, writes: Unordered, mut ordering: Ordering) {
        let rest = match writes {
            Unordered::Forwarded(writes)
                if replica.may_propose() && self.fences.admits_all(&writes, replica.term()) =>
            {
                self.order_forwarded(replica, &writes, &mut ordering);
                Unordered::Forwarded(writes)
            }
            writes => {
                let mut calls = writes.into_calls(&ordering);
                self.order_calls(replica, &mut calls, &mut ordering);
                Unordered::Calls(calls)
            }
        };
        if ordering.next().is_none() {
            self.writes.end_ordering(ordering);
        } else if self.writes.is_overfull() {
            // Its ticket would keep the overlay from shrinking.
            for call in rest.into_calls(&ordering).rev() {
                self.writes.readmit_singly(Batch::of(call));
            }
            self.writes.end_ordering(ordering);
        } else {
            self.writes.keep_ready(rest, ordering);
        }
    }

    /// Counts the sequencer's work so far, and returns whether it may order another write now.
    fn may_order_more(&mut self) -> bool {
        self.write_round.spend(self.writes.take_spent());
        self.write_round.has_room() && !self.writes.is_overfull()
    }

    fn prefetch_singly(&mut self, replica: &mut Replica, writes: Batch) {
        if replica.is_leader() {
            self.writes.readmit_singly(writes);
        } else {
            self.route_all(replica, writes.into_calls());
        }
    }

    fn order_calls(
        &mut self,
        replica: &mut Replica,
        calls: &mut impl Iterator<Item = Call>,
        ordering: &mut Ordering,
    ) {
        while self.may_order_more()
            && let Some(call) = calls.next()
        {
            let turn = self
                .index_to_propose_at(replica, &call)
                .map(|_| next_turn(replica, call.origin.forwarded_as(), call.allowance));
            let (decision, memory) = self.writes.order(ordering, |_| call.operation.source(), turn);
            let decision = decision.into_owned(memory);
            self.carry_out(replica, call, decision);
        }
    }

    /// The writes that become entries, with replies that need no reservation, stay together as a run.
    fn order_forwarded(
        &mut self,
        replica: &mut Replica,
        writes: &Forwarded,
        ordering: &mut Ordering,
    ) {
        let mut replies = Vec::with_capacity(REPLY_BYTES_USUAL * writes.records.count());
        while self.may_order_more()
            && let Some(number) = ordering.next()
        {
            let id = writes.id_of(number);
            let turn = next_turn(replica, Some(id), writes.allowance);
            let source = |start| Source::Record(writes.records.at(start));
            match self.writes.order(ordering, source, Some(turn)) {
                (Decision::Propose(effects, reply), _)
                    if reply.body.len() <= SMALL_REPLY_BYTES_MAX =>
                {
                    Replies::encode(id, reply, &mut replies);
                    replica.propose(effects);
                }
                (decision, memory) => {
                    let decision = decision.into_owned(memory);
                    self.carry_out(replica, writes.call(number), decision);
                }
            }
        }
        if let Some(replies) = Replies::parse(replies.into()) {
            self.proposals.push_run(writes, replies);
        }
    }

    pub fn handle_drafted(&mut self, replica: &mut Replica, write: Drafting, draft: Box<Draft>) {
        self.follow_term(replica);
        self.drafted.push_back((write, draft));
        self.order_ready(replica);
    }

    fn adopt(&mut self, replica: &mut Replica, write: Drafting, mut draft: Box<Draft>) {
        let index = self.index_to_propose_at(replica, write.call());
        let (call, decision) = self.writes.adopt(write, &mut draft, index);
        self.write_round.spend(self.writes.take_spent());
        self.carry_out(replica, call, decision);
        self.outbox.push(Output::Discard(draft));
    }

    pub fn handle_not_prefetched(&mut self, writes: Evaluation) {
        for call in self.writes.abandon(writes) {
            self.park(call);
        }
    }

    pub fn handle_not_drafted(&mut self, write: Drafting) {
        let call = self.writes.abandon_draft(write);
        self.park(call);
    }

    /// Whether the oldest write here has waited for two election timeouts if it was forwarded, or
    /// for four if it is this node's own.
    pub fn has_overdue_write(&self) -> bool {
        let deadlines = [self.writes.first_deadline(), self.proposals.first_deadline()];
        let overdue = self.now + CALL_TICKS_MAX - 4 * ELECTION_TICKS;
        deadlines.into_iter().flatten().any(|deadline| deadline <= overdue)
    }

    pub(super) fn poll_writes(&mut self, replica: &mut Replica) {
        let committed = replica.committed();
        while !self.proposals.first_change().is_some_and(|it| admin::awaits_adoption(replica, it))
            && let Some(decided) =
                self.proposals.pop_decided(committed.index, |it| replica.commit_status(it))
        {
            match decided {
                Decided::Answer(origin, answer) => self.answer(origin, answer),
                Decided::Written(name, replies) => {
                    let hash = replica.hash_at(replies.last());
                    self.outbox.send(name, PeerMessage::Written { replies, hash });
                }
                Decided::Reroute(call) => self.route(replica, call),
                Decided::Return(name, id) => self.send_back(name, id),
            }
        }
        while let Some((name, through)) = self.fences.pop_answerable(committed.index) {
            let cutoff = Sample { position: committed, hash: replica.hash_at(committed.index) };
            self.outbox.send(name, PeerMessage::Fenced { through, cutoff });
        }
        self.order_ready(replica);
        self.start_writes(replica);
    }

    /// Gives other threads the writes for which there is room.
    fn start_writes(&mut self, replica: &Replica) {
        if !writes::may_evaluate(replica) {
            return;
        }
        self.writes.note_applied(replica.applied());
        let mut context = context_of(replica);
        context.time.millis = self.stopwatch.read_for_leases(replica.committed().index);
        context.are_users_locked_out = self.applying.are_users_locked_out();
        self.writes.set_context(context);
        if !replica.has_room() || self.writes.is_too_far_ahead(replica.next_index()) {
            return;
        }
        while let Some(write) = self.writes.next_to_prefetch(self.proposals.len()) {
            self.outbox.push(Output::Prefetch(write));
        }
        while let Some(write) = self.writes.next_to_draft(&mut self.draft_round) {
            self.outbox.push(Output::Draft(write));
        }
    }

    /// The index that this write would take, or `None` if this node may not propose it now.
    fn index_to_propose_at(&self, replica: &Replica, write: &Call) -> Option<Index> {
        (replica.may_propose() && self.fences.admits(write, replica.term()))
            .then(|| replica.next_index())
    }

    fn carry_out(&mut self, replica: &mut Replica, call: Call, decision: Decision) {
        match decision {
            Decision::Propose(effects, reply) => {
                if let Operation::Kv(request) = &call.operation {
                    let index = replica.next_index();
                    match request.body() {
                        Request::Command(Command::Grant(_)) => self.last_grant = index,
                        Request::Command(Command::AdvanceClock(_)) => {
                            self.stopwatch.note_advance(index);
                        }
                        _ => {}
                    }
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
                self.answer_early(replica, &call, &answer);
                self.confirmations
                    .push(round, Waiter::NoOpWrite { call, saw, answer: Box::new(answer) });
            }
            None => self.park(call),
        }
    }

    pub(super) fn tick_writes(&mut self, replica: &mut Replica) {
        self.writes.drop_spent();
        for batch in self.writes.recall_overdue(replica.stall().is_some()).into_iter().rev() {
            self.prefetch_singly(replica, batch);
        }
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
}

fn next_turn(replica: &Replica, forwarded_as: Option<u64>, allowance: Allowance) -> Turn {
    let heading = Heading { link: replica.next_link(), forwarded_as };
    Turn { index: replica.next_index(), heading, reply_bytes_max: allowance.reply_bytes }
}
