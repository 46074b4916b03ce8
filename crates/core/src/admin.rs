//! The operator's requests: creating the cluster, and changes of membership and of leader.

use tidemark_replica::{Change, ChangeError, DiskId};

use super::{Call, Core, Origin, Reply};
use crate::failure::Failure;

impl<T> Core<T> {
    pub(super) fn init(&mut self, cluster_id: u64, client: T) {
        let answer = match self.replica.request_init(cluster_id) {
            Ok(()) => Ok(Reply::Members(self.replica.identity().membership.clone())),
            Err(error) if error.is_final() => Err(Failure::Rejected(error.to_string())),
            Err(error) => Err(Failure::Unavailable(error.to_string())),
        };
        self.answer(Origin::Client(client), answer);
    }

    pub(super) fn change_membership(&mut self, change: Change, call: Call<T>) {
        match self.replica.change_membership(change) {
            Ok(next) => self.await_commit(next.position, call, Reply::Members(next)),
            Err(ChangeError::Busy) => self.put_off(call),
            Err(ChangeError::NotFound) => self.answer(call.origin, Err(Failure::NoSuchMember)),
            Err(error) => self.answer(call.origin, Err(Failure::Rejected(error.to_string()))),
        }
    }

    pub(super) fn move_leader(&mut self, successor: DiskId, call: Call<T>) {
        let members = &self.replica.identity().membership.members;
        if !members.iter().any(|member| member.public_id() == successor) {
            self.answer(call.origin, Err(Failure::NoSuchMember));
        } else if self.is_led_by(successor) || self.replica.hand_over(Some(successor)) {
            self.moves.push((successor, call));
        } else {
            let why = "that member is a learner, is silent, or has not caught up".to_owned();
            self.answer(call.origin, Err(Failure::Rejected(why)));
        }
    }

    pub(super) fn poll_moves(&mut self) {
        for (successor, call) in std::mem::take(&mut self.moves) {
            if self.is_led_by(successor) {
                let members = Reply::Members(self.replica.identity().membership.clone());
                self.answer(call.origin, Ok(members));
            } else if self.now >= call.deadline {
                let why = "that member did not become the leader in time".to_owned();
                self.answer(call.origin, Err(Failure::OutcomeUnknown(why)));
            } else {
                self.moves.push((successor, call));
            }
        }
    }

    fn is_led_by(&self, member: DiskId) -> bool {
        self.replica.leader().is_some_and(|leader| leader.public_id() == member)
    }
}
