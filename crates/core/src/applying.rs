//! Takes committed entries to the state: into memory at once, and into the store in large batches.
//!
//! Reads see an entry as soon as it is among the [recent rows](RecentRows). A batch
//! goes to the store once in each tick or once it is large, and at once if anything waits for it. So
//! a quiet node applies each entry as soon as it commits.

use tidemark_kv::auth::Policy;
use tidemark_kv::{Cost, Patch, RecentRows, kind};
use tidemark_log::{Entry, Index};

use crate::call::{Call, Operation};
use crate::output::Output;
use crate::round::Round;
use crate::writes::Limits;

/// A batch is due once it is this share of what a leader may have proposed and not yet applied.
const BATCH_SHARE: usize = 8;
/// It is also due at this length. Any thread that the kernel has queued on the applier's core waits
/// for the whole batch.
const BATCH_ENTRIES_MAX: usize = 200;

pub(crate) struct Applying {
    recent: RecentRows,
    limits: Limits,
    /// The last entry that has been committed, and the last that the host has been told to apply.
    committed: Index,
    requested: Index,
    /// The end of the range between the two, as far as it is in memory.
    batch: Vec<Entry>,
    batch_bytes: usize,
    is_due: bool,
    is_batching: bool,
}

impl Applying {
    pub fn new(stored: Index, limits: Limits) -> Self {
        Self {
            recent: RecentRows::new(stored, limits.overlay_bytes_max),
            limits,
            committed: stored,
            requested: stored,
            batch: Vec::new(),
            batch_bytes: 0,
            is_due: true,
            is_batching: true,
        }
    }

    /// The last entry that a read now shows.
    pub fn shown(&self) -> Index {
        self.recent.shown()
    }

    /// The recent rows that a read needs, or all the reads of a barrier.
    pub fn patch_for(&mut self, read: &Call, round: &mut Round) -> Patch {
        let Operation::Barrier(barrier) = &read.operation else {
            return self.recent.patch_for(read.request());
        };
        round.spend(Cost::of_rows(barrier.rows.count()));
        self.recent.patch_for_all(&barrier.rows)
    }

    pub fn note_policy(&mut self, index: Index, policy: Policy) {
        self.recent.note_policy(index, policy);
    }

    pub fn are_users_locked_out(&self) -> bool {
        self.recent.policy().is_some_and(|it| it.quarantine().has_users())
    }

    pub fn note_stored(&mut self, index: Index) {
        self.recent.note_stored(index);
    }

    /// Takes the entries that are newly committed up to `through`, as far as they are in memory.
    pub fn commit(&mut self, through: Index, mut entries: Vec<Entry>) {
        self.recent.extend(&entries);
        if entries.first().is_none_or(|first| first.index != self.committed + 1) {
            // The host reads everything before a gap from the log.
            self.batch.clear();
        }
        self.committed = through;
        self.batch_bytes += entries.iter().map(|entry| entry.payload.len()).sum::<usize>();
        // A new leader waits until the store has the entry that opens its term.
        self.is_due |= entries.iter().any(|entry| entry.kind != kind::EFFECTS);
        self.batch.append(&mut entries);
    }

    /// Makes the next batch go to the store as soon as it has an entry.
    pub fn hurry(&mut self) {
        self.is_due = true;
    }

    pub fn stop_batching(&mut self) {
        self.is_batching = false;
    }

    pub fn take_due(&mut self) -> Option<Output> {
        let is_due = self.is_due
            || !self.is_batching
            || self.shown() < self.committed
            || self.batch.len() >= BATCH_ENTRIES_MAX
            || self.batch.len() * BATCH_SHARE >= self.limits.unapplied_max as usize
            || self.batch_bytes * BATCH_SHARE >= self.limits.overlay_bytes_max;
        if !is_due || self.requested == self.committed {
            return None;
        }
        self.is_due = false;
        self.requested = self.committed;
        self.batch_bytes = 0;
        Some(Output::Apply { through: self.committed, entries: std::mem::take(&mut self.batch) })
    }
}
