//! The running hashes that a state has had lately.

use std::collections::VecDeque;

use tidemark_kv::Progress;
use tidemark_log::Index;

/// This takes 1 MiB, and lasts for 1.6 s at 40,000 writes/s.
const ENTRIES_MAX: usize = 64 << 10;

#[derive(Default)]
pub(crate) struct Trail(VecDeque<(Index, u64)>);

impl Trail {
    pub fn push(&mut self, progress: Progress) {
        if self.0.len() == ENTRIES_MAX {
            self.0.pop_front();
        }
        self.0.push_back((progress.position.index, progress.hash));
    }

    /// Whether the state is known to have had that hash at that index.
    pub fn has(&self, progress: Progress) -> bool {
        self.0.binary_search(&(progress.position.index, progress.hash)).is_ok()
    }
}
