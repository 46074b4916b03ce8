//! Moves a leader's writes from its queue through evaluation to a proposal, and answers them.

use tidemark_kv::{Command, Context, Draft, LeaderTime, Prefetched, Request};
use tidemark_log::Index;
use tidemark_replica::{ELECTION_TICKS, Replica, Sample};

use super::{Router, context_of};
use crate::admin;
use crate::call::{Answer, CALL_TICKS_MAX, Call, Operation};
use crate::message::PeerMessage;
use crate::output::Output;
use crate::reads::Waiter;
use crate::writes::{self, Decided, Decision, Drafting, Evaluation};

impl Router {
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

    pub(super) fn tick_writes(&mut self, replica: &mut Replica) {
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

fn leader_time(replica: &Replica, millis: u64) -> LeaderTime {
    let identity = replica.identity();
    let losses = identity.losses.iter().chain(identity.membership.losses.iter());
    let lost_through = losses.map(|loss| loss.through).max().unwrap_or_default();
    LeaderTime { term: replica.term(), millis, lost_through }
}
