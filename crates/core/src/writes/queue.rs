//! A queue of batches that is bounded in the number and in the size of their writes.

use std::collections::VecDeque;

use super::Batch;
use crate::call::Call;

pub(super) struct WriteQueue {
    batches: VecDeque<Batch>,
    writes: usize,
    bytes: usize,
    writes_max: usize,
    bytes_max: usize,
}

impl WriteQueue {
    pub fn new(writes_max: usize, bytes_max: usize) -> Self {
        Self { batches: VecDeque::new(), writes: 0, bytes: 0, writes_max, bytes_max }
    }

    /// The writes that cross the limit on bytes are still accepted, so that any size can pass.
    pub fn has_room_for(&self, writes: usize) -> bool {
        self.writes + writes <= self.writes_max && self.bytes < self.bytes_max
    }

    /// The deadline of the oldest write.
    pub fn first_deadline(&self) -> Option<u64> {
        self.batches.front().map(Batch::deadline)
    }

    /// Adds a call to the last batch, or begins a new one.
    pub fn push_call(&mut self, call: Call) {
        let Some(last) = self.batches.back_mut() else { return self.push(Batch::of(call)) };
        let before = last.bytes();
        if let Some(call) = last.try_add(call) {
            return self.push(Batch::of(call));
        }
        self.writes += 1;
        self.bytes += last.bytes() - before;
    }

    pub fn push(&mut self, batch: Batch) {
        self.count_in(&batch);
        self.batches.push_back(batch);
    }

    pub fn push_front(&mut self, batch: Batch) {
        self.count_in(&batch);
        self.batches.push_front(batch);
    }

    /// Removes the oldest batch, or only its first `writes_max` writes.
    pub fn pop(&mut self, writes_max: usize) -> Option<Batch> {
        let mut batch = self.batches.pop_front_if(|_| writes_max > 0)?;
        self.writes -= batch.count();
        self.bytes -= batch.bytes();
        if let Some(rest) = batch.split_off(writes_max) {
            self.push_front(rest);
        }
        Some(batch)
    }

    /// Removes the oldest write if it is wanted.
    pub fn pop_call_if(&mut self, wanted: impl FnOnce(&Call) -> bool) -> Option<Call> {
        let is_wanted = match self.batches.front()? {
            Batch::Calls(calls, _) => wanted(&calls[0]),
            forwarded @ Batch::Forwarded(_) => wanted(&forwarded.call(0)),
        };
        self.pop(is_wanted.into())?.into_calls().pop()
    }

    /// Removes every write that is wanted, wherever it is in the queue.
    pub fn take_if(&mut self, wanted: impl Fn(&Call) -> bool) -> Vec<Call> {
        let all = std::mem::replace(self, Self::new(self.writes_max, self.bytes_max)).batches;
        let (taken, kept): (Vec<_>, _) =
            all.into_iter().flat_map(Batch::into_calls).partition(wanted);
        for call in kept {
            self.push_call(call);
        }
        taken
    }

    /// Gives each write one more tick.
    pub fn postpone_deadlines(&mut self) {
        for batch in &mut self.batches {
            match batch {
                Batch::Calls(calls, _) => calls.iter_mut().for_each(|call| call.deadline += 1),
                Batch::Forwarded(writes) => writes.deadline += 1,
            }
        }
    }

    fn count_in(&mut self, batch: &Batch) {
        self.writes += batch.count();
        self.bytes += batch.bytes();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::write;

    #[test]
    fn either_limit_fills_the_queue_and_either_way_of_leaving_makes_room() {
        for mut queue in [WriteQueue::new(1, 1000), WriteQueue::new(1000, 1)] {
            queue.push_call(write(1));
            assert!(queue.pop_call_if(|_| false).is_none() && !queue.has_room_for(1));
            assert!(queue.pop_call_if(|_| true).is_some() && queue.has_room_for(1));
            queue.push_call(write(2));
            assert!(queue.take_if(|_| false).is_empty() && !queue.has_room_for(1));
            assert!(queue.take_if(|_| true).len() == 1 && queue.has_room_for(1));
        }
    }
}
