//! Moves a leader's writes from its queue through evaluation to a proposal, and answers them.

use tidemark_kv::{Command, Draft, Prefetched, Request, ResponseRef};
use tidemark_log::Index;
use tidemark_replica::{ClusterVersion, ELECTION_TICKS, Replica, Sample};

use super::{Router, context_of, has_handed_over};
use crate::admin;
use crate::call::{CALL_TICKS_MAX, Call, Operation};
use crate::failure::Failure;
use crate::first_version::serves_nothing;
use crate::message::PeerMessage;
use crate::output::Output;
use crate::reads::Waiter;
use crate::replies::Replies;
use crate::reply_memory::SMALL_REPLY_BYTES_MAX;
use crate::writes::{
    self, Batch, Decided, Decision, Drafting, Evaluation, Forwarded, Ordering, Owners, Part,
    Unchanged,
};

fn last_committed(replica: &Replica) -> Sample {
    let position = replica.committed();
    Sample { position, hash: replica.hash_at(position.index) }
}

impl Router {
    /// Queues the writes together, if [`Self::route`] would queue each of them. Otherwise it routes each.
    pub(super) fn route_forwarded(&mut self, replica: &mut Replica, writes: Forwarded) {
        self.follow_term(replica);
        if replica.is_leader()
            && replica.may_answer()
            && !has_handed_over(replica)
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
            } else if let Some(ordering) = self.writes.pop_ready() {
                self.order_part(replica, ordering);
            } else {
                break;
            }
        }
    }

    /// The term and the fences are checked here, because either may have changed while the batch was ready.
    fn order_part(&mut self, replica: &mut Replica, mut ordering: Ordering) {
        if !(replica.may_propose()
            && self.writes.can_order(&ordering)
            && self.fences.admits_batch(&ordering.left.batch, replica.term()))
        {
            let calls = self.writes.end_ordering(ordering).into_calls();
            return self.route_all(replica, calls);
        }
        self.order_writes(replica, &mut ordering);
        // Its ticket would keep an overlay that is too full from shrinking.
        if ordering.next().is_none() || self.writes.is_overfull() {
            let left = self.writes.end_ordering(ordering);
            self.writes.readmit_singly(left);
        } else {
            self.writes.keep_ready(ordering);
        }
    }

    /// Counts the sequencer's work so far, and returns whether it may order another write now.
    fn may_order_more(&mut self) -> bool {
        self.write_round.spend(self.writes.take_spent());
        self.write_round.has_room() && !self.writes.is_overfull()
    }

    fn prefetch_singly(&mut self, replica: &mut Replica, writes: Part) {
        if replica.is_leader() && !has_handed_over(replica) {
            self.writes.readmit_singly(writes);
        } else {
            self.route_all(replica, writes.into_calls());
        }
    }

    /// Orders writes while the round has room. Those that become entries stay together as a run, if their replies need no
    /// reservation. Those that change nothing stay together too.
    fn order_writes(&mut self, replica: &mut Replica, ordering: &mut Ordering) {
        let (mut unchanged, first) =
            (Unchanged::none_of(ordering.left.batch.clone()), replica.next_index());
        let is_short = |reply: &ResponseRef<'_>| reply.body.len() <= SMALL_REPLY_BYTES_MAX;
        while self.may_order_more()
            && let Some(number) = ordering.next()
        {
            let (id, next) = (ordering.left.batch.id_of(number), replica.next_index());
            match self.writes.order(ordering, (next, replica.next_link())) {
                (Decision::Propose(effects, reply), _) if is_short(&reply) => {
                    self.written.add(id, reply);
                    if let Batch::Calls(calls, _) = &*ordering.left.batch {
                        self.note_proposal(&calls[number], next);
                    }
                    replica.propose(effects);
                }
                (Decision::Confirm(saw, Ok(reply)), _) if is_short(&reply) => {
                    self.unchanged.add(id, reply);
                    unchanged.note(number, saw);
                }
                (decision, memory) => match decision.into_owned(memory) {
                    Decision::Confirm(saw, answer) => {
                        unchanged.others.push((number, answer));
                        unchanged.note(number, saw);
                    }
                    decision => self.carry_out(replica, ordering.left.batch.call(number), decision),
                },
            }
        }
        if let Some(replies) = self.written.take() {
            self.proposals.push_run(&ordering.left.batch, replica.term(), replies);
        }
        if unchanged.writes.count() > 0 {
            unchanged.replies = self.unchanged.take();
            self.confirm_unchanged(replica, unchanged, first);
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
                Decided::Written(owners, replies) => self.answer_all(replica, owners, replies),
                Decided::Reroute(call) => self.route(replica, call),
                Decided::Return(name, id) => self.send_back(name, id),
            }
        }
        while let Some((name, through)) = self.fences.pop_answerable(committed.index) {
            let cutoff = last_committed(replica);
            self.outbox.send(name, PeerMessage::Fenced { through, cutoff });
        }
        self.order_ready(replica);
        self.start_writes(replica);
    }

    fn answer_all(&mut self, replica: &Replica, owners: Owners, replies: Replies) {
        match owners {
            Owners::Peer(name) => {
                let hash = replica.hash_at(replies.last());
                self.outbox.send(name, PeerMessage::Written { replies, hash });
            }
            Owners::Calls(batch) => {
                for (id, reply) in replies.iter() {
                    self.answer(batch.origin(batch.number_of(id)), Ok(reply.to_encoded().into()));
                }
            }
        }
    }

    /// Answers writes that changed nothing, now that their answers are known to be true.
    pub(super) fn answer_unchanged(&mut self, replica: &Replica, unchanged: Unchanged) {
        let Unchanged { writes: Part { batch, .. }, replies, mut others, .. } = unchanged;
        if let Some(replies) = replies {
            self.answer_all(replica, Owners::of(&batch), replies);
        }
        if let Batch::Forwarded(writes) = &*batch
            && replica.identity().membership.version >= ClusterVersion::THIRD
        {
            let mut refusals = Vec::new();
            others.retain(|(number, answer)| {
                let Err(Failure::Refused(refusal)) = answer else { return true };
                refusals.push((writes.id_of(*number), refusal.to_byte()));
                false
            });
            if !refusals.is_empty() {
                let committed = last_committed(replica);
                self.outbox
                    .send(writes.sender.clone(), PeerMessage::Refused { refusals, committed });
            }
        }
        for (number, answer) in others {
            self.answer(batch.origin(number), answer);
        }
    }

    /// Gives other threads the writes for which there is room.
    fn start_writes(&mut self, replica: &Replica) {
        if !writes::may_evaluate(replica) || has_handed_over(replica) {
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
                self.note_proposal(&call, replica.next_index());
                self.proposals.push(replica.propose(effects), call, reply);
            }
            Decision::Confirm(saw, answer) => {
                let next = replica.next_index();
                self.confirm_unchanged(replica, Unchanged::of(call, saw, answer), next);
            }
            Decision::Fail(failure) => self.answer(call.origin, Err(failure)),
            Decision::RetryLater => self.park(call),
            Decision::Reroute => self.route(replica, call),
        }
    }

    /// Notes the index of a write's entry, if the leases' clock depends on it.
    fn note_proposal(&mut self, call: &Call, index: Index) {
        let Operation::Kv(request) = &call.operation else { return };
        match request.body() {
            Request::Command(Command::Grant(_)) => self.last_grant = index,
            Request::Command(Command::AdvanceClock(_)) => self.stopwatch.note_advance(index),
            _ => {}
        }
    }

    /// No entry from `first_new` on had been proposed when these writes arrived.
    fn confirm_unchanged(&mut self, replica: &mut Replica, unchanged: Unchanged, first_new: Index) {
        match replica.round_for_no_op() {
            Some(round) => {
                self.answer_early(replica, &unchanged, first_new);
                self.confirmations.push(round, Waiter::NoOpWrites(unchanged));
            }
            None => unchanged.writes.into_calls().into_iter().for_each(|call| self.park(call)),
        }
    }

    pub(super) fn tick_writes(&mut self, replica: &mut Replica) {
        self.writes.drop_spent();
        if self.writes.has_queued() {
            replica.note_queued_writes();
        }
        for part in self.writes.recall_overdue(replica.stall().is_some()).into_iter().rev() {
            self.prefetch_singly(replica, part);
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
