//! Moves a read through the confirmation of the leader to a state that is recent enough, and serves it.

use tidemark_kv::{Patch, Refusal};
use tidemark_log::Index;
use tidemark_replica::{Name, Replica};

use super::{Router, context_of, unavailable};
use crate::barrier::Pass;
use crate::call::{CALL_TICKS_MAX, Call, Operation, Reply};
use crate::message::PeerMessage;
use crate::output::Output;
use crate::reads::{self, Overdue, Read, ReadPath, Resolution, Waiter};

impl Router {
    /// The state has stalled, so the leader is asked instead, if that is another node.
    pub fn handle_not_read(&mut self, replica: &Replica, read: Read) {
        if self.reachable_leader(replica).is_none() {
            return self.answer(read.origin, Err(unavailable(replica)));
        }
        self.forward(replica, read.into_call(self.now + CALL_TICKS_MAX));
    }

    pub fn poll_reads(&mut self, replica: &mut Replica) {
        replica.let_followers_count(self.should_followers_count());
        self.read_index_requests.offer_commit(|entry| replica.handle_commit(entry));
        self.poll_early_answers(replica);
        let (confirmed, committed) = (replica.confirmed(), replica.committed().index);
        while let Some(waiter) = self.confirmations.pop_ready(confirmed, committed) {
            match waiter {
                Waiter::Read(call) => self.await_state(committed, call),
                Waiter::NoOpWrites(writes) => self.answer_unchanged(replica, writes),
            }
        }
        while let Some((resolution, calls)) =
            self.read_index_requests
                .pop_resolved(self.now, committed, |it| replica.term_check_status(it))
        {
            self.handle_read_index(replica, resolution, calls);
        }
        while self.read_round.has_room()
            && let Some(call) = self.recent_reads.pop_applied(self.applying.shown())
        {
            let patch = self.applying.patch_for(&call, &mut self.read_round);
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

    pub(super) fn await_state(&mut self, index: Index, read: Call) {
        let waits =
            if reads::needs_store(&read) { &mut self.store_reads } else { &mut self.recent_reads };
        waits.push(index, read, self.now);
    }

    /// Answers a read from the recent rows if they suffice, and otherwise has the host run it.
    fn serve(&mut self, replica: &Replica, call: Call, patch: Patch) {
        let pass = Pass::new(replica.applied(), patch, context_of(replica));
        if let Operation::Barrier(_) = call.operation {
            return self.answer(call.origin, Ok(Reply::Passed(pass.into())));
        }
        let read = Read::new(call, pass);
        match read.run_in_memory(self.writes.reply_memory(), &mut self.read_round) {
            Some(answer) => self.answer(read.origin, answer),
            None => self.outbox.push(Output::Read(read)),
        }
    }

    pub(super) fn route_read(&mut self, replica: &mut Replica, call: Call) {
        match reads::choose_path(replica, &self.shown_by_peers, &call) {
            ReadPath::Local(index) => self.await_state(index, call),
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

    /// The barrier of this read has passed, so whatever this node shows from then on is late enough.
    pub(super) fn route_passed_read(&mut self, replica: &mut Replica, call: Call) {
        if replica.may_answer() && reads::may_show_state(replica) {
            self.await_state(self.applying.shown(), call);
        } else {
            self.route(replica, call);
        }
    }

    /// Finds out how late a state the refusals that this node has passed on may have shown. It does not
    /// wait for a read to need that, since by then the leader may be out of reach.
    pub(super) fn cover_refusals(&mut self, replica: &mut Replica) {
        if !self.shown_by_peers.is_request_due(self.now) {
            return;
        }
        if replica.may_evaluate() {
            self.shown_by_peers.cover_refusals(replica.committed().index);
        } else if let Some((leader, to)) = self.reachable_leader(replica)
            && let Some(check) = replica.begin_term_check()
        {
            let (id, electorate) = (self.request_ids.next(), check.electorate());
            self.shown_by_peers.mark_sent(id, self.now);
            self.outbox.send(leader, PeerMessage::ReadIndexRequest { id, to, electorate });
        }
    }

    /// Asks the leader for a read index, and the other voters whether it still leads.
    pub(super) fn request_read_index(&mut self, replica: &mut Replica) {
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

    fn handle_read_index(&mut self, replica: &Replica, resolution: Resolution, calls: Vec<Call>) {
        match resolution {
            Resolution::ReadIndex(index)
                if reads::is_worth_waiting_for(index, self.applying.shown()) =>
            {
                for call in calls {
                    self.await_state(index, call);
                }
            }
            _ => calls.into_iter().for_each(|call| self.forward(replica, call)),
        }
    }

    pub(super) fn abandon_confirmation(&mut self, replica: &mut Replica, waiter: Waiter) {
        match waiter {
            Waiter::Read(call) => self.route(replica, call),
            Waiter::NoOpWrites(it) => self.route_all(replica, it.writes.into_calls()),
        }
    }

    /// The leader has changed, or its responses may have been lost.
    pub(super) fn abandon_read_index_requests(&mut self, replica: &mut Replica) {
        let calls = self.read_index_requests.take_sent();
        self.route_all(replica, calls);
    }

    pub(super) fn tick_reads(&mut self, replica: &mut Replica) {
        self.early_answers.drop_old(self.now);
        while let Some(waiter) = self.confirmations.pop_expired(self.now) {
            self.abandon_confirmation(replica, waiter);
        }
        if self.read_index_requests.is_overdue(self.now) {
            self.abandon_read_index_requests(replica);
        }
        let waits = [
            (&mut self.recent_reads, self.applying.shown()),
            (&mut self.store_reads, replica.applied()),
        ];
        let is_best_here = |read: &Call| {
            replica.is_leader()
                || matches!(
                    reads::choose_path(replica, &self.shown_by_peers, read),
                    ReadPath::Local(_)
                )
        };
        let overdue = waits.map(|(it, applied)| it.take_overdue(self.now, applied, is_best_here));
        for overdue in overdue.into_iter().flatten() {
            match overdue {
                Overdue::Expired(call) => self.route(replica, call),
                Overdue::BetterOnLeader(call) => self.forward(replica, call),
            }
        }
    }
}
