//! Measures the latency of operations that complete in the order in which they started.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// While this many operations are pending, as during a stall, further ones are not timed.
const PENDING_MAX: usize = 1024;

/// The start times of pending operations. Each is identified by a key, and keys rise.
pub(crate) struct Pending<K>(VecDeque<(K, Instant)>);

impl<K: Ord + Copy> Pending<K> {
    pub fn start(&mut self, key: K, now: Instant) {
        if self.0.len() < PENDING_MAX {
            self.0.push_back((key, now));
        }
    }

    /// Completes every operation up to and including `through`, and records how long each took.
    pub fn complete(&mut self, through: K, now: Instant, mut record: impl FnMut(Duration)) {
        while let Some((_, started)) = self.0.pop_front_if(|(key, _)| *key <= through) {
            record(now - started);
        }
    }

    /// Forgets operations that may never complete.
    pub fn clear(&mut self) {
        self.0.clear();
    }
}

impl<K> Default for Pending<K> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}
