//! Remembers when the replaced blobs of a file will become garbage.
//!
//! A file's own estimate counts a blob as garbage once it is replaced, although history keeps it for minutes.
//! After a large delete, the collector would otherwise read the tombstones of thousands of files each time
//! that the horizon moves, only to find that it can free nothing yet.

use tidemark_log::Index;

/// In how many steps a file's replaced blobs are taken to pass the horizon.
const STEPS_MAX: usize = 16;

/// What one reading of its tombstones has shown of a blob file.
pub(super) struct Retained {
    /// The horizon of that reading.
    horizon: Index,
    /// What had been applied by then. Later entries may have replaced more.
    applied: Index,
    /// The size of the blobs that had to be kept.
    kept_bytes: u64,
    /// Once the horizon reaches each index, that many more bytes are garbage.
    steps: Vec<(Index, u64)>,
}

impl Retained {
    /// `replaced` has the entry that replaced each kept blob, if any did, and that blob's size.
    pub fn new(
        (horizon, applied): (Index, Index),
        kept_bytes: u64,
        mut replaced: Vec<(Index, u64)>,
    ) -> Self {
        replaced.sort_unstable();
        let step = |blobs: &[(Index, u64)]| {
            (blobs[blobs.len() - 1].0, blobs.iter().map(|(_, bytes)| bytes).sum())
        };
        let steps = replaced.chunks(replaced.len().div_ceil(STEPS_MAX).max(1)).map(step).collect();
        Self { horizon, applied, kept_bytes, steps }
    }

    /// At most how much a rewrite at `horizon` would keep, unless this reading is too old to say.
    pub fn kept_bytes_at(&self, horizon: Index) -> Option<u64> {
        let passed = self.steps.iter().take_while(|(index, _)| *index <= horizon);
        (horizon == self.horizon || horizon < self.applied)
            .then(|| self.kept_bytes - passed.map(|(_, bytes)| bytes).sum::<u64>())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reading_serves_until_the_horizon_reaches_the_entries_that_it_has_not_seen() {
        let replaced = vec![(Index(8), 30), (Index(6), 20)];
        let retained = Retained::new((Index(4), Index(9)), 100, replaced);
        let kept = [5, 6, 8, 9].map(|horizon| retained.kept_bytes_at(Index(horizon)));
        assert_eq!(kept, [Some(100), Some(80), Some(50), None]);
    }
}
