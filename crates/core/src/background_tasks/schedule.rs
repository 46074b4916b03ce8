//! Polls the background tasks at each tick and after each answer, and gives each the answers to its requests.
//!
//! A background task has few requests under way at a time, so it cannot crowd out the clients.

use std::sync::Arc;

use prost::Message;
use slab::Slab;
use tidemark_kv::Request;
use tidemark_log::{Index, Term};

use crate::call::{Allowance, Answer, BackgroundTaskId, Reply};

/// What a background task is shown at a tick. To see any row, it makes a read.
#[derive(Clone, Copy, Debug, Default)]
pub struct Moment {
    /// Ticks since this boot.
    pub now: u64,
    /// The last entry that this node knows to be committed.
    pub committed: Index,
    /// Present if this node leads, and has applied all that earlier leaders wrote.
    pub leading: Option<Leading>,
}

/// What only a leader's background tasks are shown.
#[derive(Clone, Copy, Debug, Default)]
pub struct Leading {
    /// The term that it leads.
    pub term: Term,
    /// It has led for at least this long.
    pub millis: u64,
    /// The last entry of this term that grants a lease, or zero.
    pub last_grant: Index,
    /// The last entry of this term that hides rows, or zero.
    pub last_range_tombstone: Index,
}

/// Background work of the leader.
pub trait BackgroundTask: Send {
    /// Called at each tick on every node that is not stopping, so that a new leader need not begin afresh.
    fn observe(&mut self, moment: Moment);

    /// Called in each round of the leader, with its last committed entry. Returns whether it wants to be polled before the next tick.
    fn note_round(&mut self, _committed: Index) -> bool {
        false
    }

    /// How many requests it may have under way.
    fn requests_max(&self) -> usize {
        1
    }

    /// Called after each tick and each answer, while this node leads and the background task may make a request.
    fn poll(&mut self) -> Option<Request>;

    /// Whether the request that it has just made may use the threads for [costly](Allowance::costly) calls.
    fn is_costly(&self, _request: &Request) -> bool {
        false
    }

    /// Takes the one answer to a request. A request is never forwarded to another leader.
    fn handle_answer(&mut self, request: &Request, answer: Answer);
}

/// The answer to a command, if that has succeeded.
pub(crate) fn body<M: Message + Default>(answer: &Answer) -> Option<M> {
    match answer {
        Ok(Reply::Encoded(reply, _)) => reply.decode_body(),
        _ => None,
    }
}

struct Slot {
    background_task: Box<dyn BackgroundTask>,
    open: usize,
}

#[derive(Default)]
pub(crate) struct BackgroundTasks {
    slots: Vec<Slot>,
    /// Each request that is under way, with the number of its background task's slot.
    requests: Slab<(usize, Arc<Request>)>,
}

impl BackgroundTasks {
    pub fn add(&mut self, background_task: Box<dyn BackgroundTask>) {
        self.slots.push(Slot { background_task, open: 0 });
    }

    pub fn tick(&mut self, moment: Moment) {
        self.slots.iter_mut().for_each(|slot| slot.background_task.observe(moment));
    }

    /// Returns whether any wants to be polled.
    pub fn note_round(&mut self, committed: Index) -> bool {
        self.slots
            .iter_mut()
            .fold(false, |wants, it| it.background_task.note_round(committed) | wants)
    }

    /// Returns the requests that the leader should route. Each must be answered.
    pub fn poll(&mut self) -> Vec<(BackgroundTaskId, Arc<Request>, Allowance)> {
        let mut requests = Vec::new();
        for (number, Slot { background_task, open }) in self.slots.iter_mut().enumerate() {
            while *open < background_task.requests_max()
                && let Some(request) = background_task.poll().map(Arc::new)
            {
                *open += 1;
                let allowance = Allowance {
                    costly: background_task.is_costly(&request),
                    ..Allowance::default()
                };
                requests.push((
                    self.requests.insert((number, Arc::clone(&request))),
                    request,
                    allowance,
                ));
            }
        }
        requests
    }

    pub fn handle_answer(&mut self, id: BackgroundTaskId, answer: Answer) {
        let (number, request) = self.requests.remove(id);
        self.slots[number].open -= 1;
        self.slots[number].background_task.handle_answer(&request, answer);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::failure::Failure;
    use crate::testing::write;

    struct Eager;

    impl BackgroundTask for Eager {
        fn observe(&mut self, _: Moment) {}

        fn poll(&mut self) -> Option<Request> {
            Some(write(1).request().clone())
        }

        fn handle_answer(&mut self, _: &Request, _: Answer) {}
    }

    #[test]
    fn a_background_task_has_one_request_at_a_time() {
        let mut background_tasks = BackgroundTasks::default();
        background_tasks.add(Box::new(Eager));
        assert_eq!([background_tasks.poll().len(), background_tasks.poll().len()], [1, 0]);
        background_tasks.handle_answer(0, Err(Failure::Overloaded));
        assert_eq!(background_tasks.poll().len(), 1);
    }
}
