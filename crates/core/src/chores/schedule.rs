//! Polls the chores at each tick, and gives each the answers to its requests.
//!
//! A chore has one request under way at a time, so it cannot crowd out the clients.

use tidemark_kv::Request;
use tidemark_log::Index;

use crate::call::{Answer, ChoreId};

/// What a chore is shown at a tick. To see any row, it makes a read.
#[derive(Clone, Copy, Debug)]
pub struct Moment {
    /// Ticks since this boot.
    pub now: u64,
    /// The last entry that this node knows to be committed.
    pub committed: Index,
}

/// Background work of the leader.
pub trait Chore: Send {
    /// Called at each tick on every node that is not stopping, so that a new leader need not begin afresh.
    fn observe(&mut self, moment: Moment);

    /// Called after that, if this node leads and the chore's last request has been answered.
    fn poll(&mut self) -> Option<Request>;

    /// Takes the one answer to that request. A request is never forwarded to another leader.
    fn handle_answer(&mut self, answer: Answer);
}

struct Slot {
    chore: Box<dyn Chore>,
    awaits_answer: bool,
}

#[derive(Default)]
pub(crate) struct Chores(Vec<Slot>);

impl Chores {
    pub fn add(&mut self, chore: Box<dyn Chore>) {
        self.0.push(Slot { chore, awaits_answer: false });
    }

    /// Returns the requests to route. Each must be answered.
    pub fn tick(&mut self, moment: Moment, leads: bool) -> Vec<(ChoreId, Request)> {
        let mut requests = Vec::new();
        for (id, slot) in self.0.iter_mut().enumerate() {
            slot.chore.observe(moment);
            if leads
                && !slot.awaits_answer
                && let Some(request) = slot.chore.poll()
            {
                slot.awaits_answer = true;
                requests.push((id, request));
            }
        }
        requests
    }

    pub fn handle_answer(&mut self, id: ChoreId, answer: Answer) {
        let slot = &mut self.0[id];
        assert!(slot.awaits_answer, "a request is answered once");
        slot.awaits_answer = false;
        slot.chore.handle_answer(answer);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::failure::Failure;
    use crate::testing::write;

    struct Eager;

    impl Chore for Eager {
        fn observe(&mut self, _: Moment) {}

        fn poll(&mut self) -> Option<Request> {
            Some(write(1).request().clone())
        }

        fn handle_answer(&mut self, _: Answer) {}
    }

    #[test]
    fn a_chore_is_polled_only_on_the_leader_and_has_one_request_at_a_time() {
        let (mut chores, moment) = (Chores::default(), Moment { now: 1, committed: Index(1) });
        chores.add(Box::new(Eager));
        assert_eq!([false, true, true].map(|leads| chores.tick(moment, leads).len()), [0, 1, 0]);
        chores.handle_answer(0, Err(Failure::Overloaded));
        assert_eq!(chores.tick(moment, true).len(), 1);
    }
}
