//! A few hashes of a member's own history, by which it knows another's after its log has dropped those entries.
//!
//! A cluster's disks are cloned, and the clone keeps the original's URL. Once its logs have dropped the archive's last entry,
//! it would take the archive for its own, which has merely fallen behind. It would begin a gap, and a restore would then get
//! the clone's bookings.
//!
//! A clone parts from its original when it starts. So a member keeps the hashes of the entries that lie 0, 1, 2, 4, 8, ...
//! beyond its start. However far the original has got, the last of those that the archive has lies in the later half of that.

use serde::{Deserialize, Serialize};
use tidemark_log::Index;

use super::manifest::Anchor;

/// Those of the earliest starts are kept, since they are the ones that an archive can have.
const SAMPLES_MAX: usize = 256;

/// The samples beyond the last entry that the archive is known to share, in order. There are none while it keeps up.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trail {
    cluster_id: u64,
    samples: Vec<Anchor>,
}

impl Trail {
    /// Whether it has no sample.
    pub fn is_empty(&self) -> bool {
        self.samples.is_empty()
    }

    pub(super) fn note(&mut self, sample: Anchor) {
        self.samples.retain(|it| it.index != sample.index);
        self.samples.insert(self.samples.partition_point(|it| it.index < sample.index), sample);
        self.samples.truncate(SAMPLES_MAX);
    }

    pub(super) fn forget_through(&mut self, shared: Index) {
        self.samples.retain(|it| it.index > shared);
    }

    /// A disk may have been another cluster's.
    pub(super) fn keep_if_of(&mut self, cluster_id: u64) {
        if self.cluster_id != cluster_id {
            *self = Self { cluster_id, samples: Vec::new() };
        }
    }

    pub(super) fn samples(&self) -> &[Anchor] {
        &self.samples
    }
}

/// Which entries one process samples.
#[derive(Clone, Copy)]
pub(super) struct Sampling {
    start: Index,
    offset: u64,
}

impl Sampling {
    pub fn from(start: Index) -> Self {
        Self { start: start.max(Index(1)), offset: 0 }
    }

    /// The next entry to sample, once the member has it.
    pub fn next(&mut self, limit: Index) -> Option<Index> {
        let index = Some(self.start + self.offset).filter(|it| *it <= limit)?;
        self.offset = (2 * self.offset).max(1);
        Some(index)
    }
}
