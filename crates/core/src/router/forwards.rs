//! Passes calls to the leader, and ends or reroutes those that it does not answer.

use tidemark_replica::{DiskId, Name, Replica};

use super::Router;
use crate::barrier::Barrier;
use crate::call::{Call, Operation, Origin};
use crate::forwarding::{Envelope, LostForward};
use crate::message::PeerMessage;

impl Router {
    /// The leader, if it is another node and a message would reach it.
    pub(super) fn reachable_leader(&self, replica: &Replica) -> Option<(Name, DiskId)> {
        let leader = replica.leader().filter(|_| !replica.is_leader())?;
        self.connected.contains(&leader.name).then(|| (leader.name.clone(), leader.disk))
    }

    /// Passes a client's call to the leader. A call that was forwarded is never forwarded again.
    pub(super) fn forward(&mut self, replica: &Replica, call: Call) {
        if let Operation::Barrier(_) = call.operation {
            return self.answer(call.origin, Err(Barrier::declined()));
        }
        let (Origin::Client(_), Some((leader, to))) =
            (&call.origin, self.reachable_leader(replica))
        else {
            return self.park(call);
        };
        let id = self.request_ids.next();
        let (term, committed, allowance) =
            (replica.term(), replica.committed().index, call.allowance);
        let message = match call.operation.clone() {
            Operation::Record(write) => self.outgoing.add(
                Envelope { leader: leader.clone(), to, term, allowance },
                id,
                write,
            ),
            operation => {
                Some((leader.clone(), PeerMessage::Forward { id, to, term, operation, allowance }))
            }
        };
        if let Some((leader, message)) = message {
            self.outbox.send(leader, message);
        }
        // A new disk is not trusted to show that a write has no entry, so it sends none again.
        let start = replica.may_answer().then_some((term, committed));
        self.forwards.insert(id, leader, call, start, self.now);
    }

    /// Sends the plain writes that have been forwarded since the last poll.
    pub fn send_outgoing(&mut self) {
        if let Some((leader, message)) = self.outgoing.take() {
            self.outbox.send(leader, message);
        }
    }

    /// Asks for a cutoff if one is needed, and routes the writes that turn out not to be written.
    pub(super) fn poll_forwards(&mut self, replica: &mut Replica) {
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

    pub(super) fn end_forwards(
        &mut self,
        replica: &mut Replica,
        lost: Vec<LostForward>,
        why: &str,
    ) {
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

    pub(super) fn abandon_silent_leaders(&mut self, replica: &mut Replica) {
        let members = &replica.identity().membership.members;
        let is_member = |name: &Name| members.iter().any(|it| it.name == *name);
        self.forwards.await_removed_leaders(is_member, self.now);
        let Some(leader) = replica.leader() else { return };
        for former in self.forwards.take_silent_former_leaders(&leader.name, self.now) {
            let lost = self.forwards.note_lost(&former);
            self.end_forwards(replica, lost, "the leader fell silent");
        }
    }

    pub(super) fn tick_forwards(&mut self, replica: &mut Replica) {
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
        for (to, reminder) in self.forwards.reminders(self.now) {
            self.outbox.send(to, reminder);
        }
    }
}
