//! A queue of writes that is bounded in their number and in their size.

use std::collections::VecDeque;

use crate::call::Call;

pub(super) struct CallQueue {
    /// Each call with the size of its request.
    calls: VecDeque<(Call, usize)>,
    bytes: usize,
    calls_max: usize,
    bytes_max: usize,
}

impl CallQueue {
    pub fn new(calls_max: usize, bytes_max: usize) -> Self {
        Self { calls: VecDeque::new(), bytes: 0, calls_max, bytes_max }
    }

    /// The call that crosses the limit on bytes is still accepted, so that any size can pass.
    pub fn has_room(&self) -> bool {
        self.calls.len() < self.calls_max && self.bytes < self.bytes_max
    }

    /// The deadline of the oldest call.
    pub fn first_deadline(&self) -> Option<u64> {
        self.calls.front().map(|(call, _)| call.deadline)
    }

    pub fn push(&mut self, call: Call) {
        let bytes = call.operation.request_bytes();
        self.bytes += bytes;
        self.calls.push_back((call, bytes));
    }

    /// Removes the oldest call if it is wanted, and returns it with its size.
    pub fn pop_if(&mut self, wanted: impl FnOnce(&Call) -> bool) -> Option<(Call, usize)> {
        let (call, bytes) = self.calls.pop_front_if(|(call, _)| wanted(call))?;
        self.bytes -= bytes;
        Some((call, bytes))
    }

    /// Removes every call that is wanted, wherever it is in the queue.
    pub fn take_if(&mut self, wanted: impl Fn(&Call) -> bool) -> Vec<Call> {
        let mut taken = Vec::new();
        for (call, bytes) in std::mem::take(&mut self.calls) {
            if wanted(&call) {
                self.bytes -= bytes;
                taken.push(call);
            } else {
                self.calls.push_back((call, bytes));
            }
        }
        taken
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::write;

    #[test]
    fn either_limit_fills_the_queue_and_either_way_of_leaving_makes_room() {
        for mut queue in [CallQueue::new(1, 1000), CallQueue::new(1000, 1)] {
            queue.push(write(1));
            assert!(queue.pop_if(|_| false).is_none() && !queue.has_room());
            assert!(queue.pop_if(|_| true).is_some() && queue.has_room());
            queue.push(write(2));
            assert!(queue.take_if(|_| false).is_empty() && !queue.has_room());
            assert!(queue.take_if(|_| true).len() == 1 && queue.has_room());
        }
    }
}
