//! What can happen to a disk while its process is down.

use fastrand::Rng;
use tidemark_disk::Restore;

use crate::random::pick;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskFault {
    /// The last segment is damaged this many bytes before its end.
    Tail(Damage, u64),
    /// The runtime directory, which a reboot would clear, is emptied. Alone, that loses nothing.
    RuntimeLost,
    /// One of the two copies of the term, vote and identity is damaged. Nor does that lose anything.
    OneMetaLost,
    /// Both copies of the term, vote and identity are damaged.
    MetaLost,
    /// Both copies of the list of segments are damaged.
    ListLost,
    /// The state is deleted, and the log stays.
    StateLost,
    /// The log and the state are deleted, as when the disk is replaced.
    Emptied,
    /// The node starts on an empty directory, because its disk is not mounted.
    Unmounted,
    /// That disk is back, and whatever stood in for it is gone.
    Remounted,
    /// The backup comes back: of the log, of the state, or of both.
    OldCopy { log: Option<Restore>, state: bool },
}

/// How the tail of a segment is damaged.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Damage {
    /// One bit is flipped.
    Flipped,
    /// So is one in the mark block that the last fsync wrote.
    FlippedWithMark,
    /// Everything from there to the end of the records is zeroed.
    Zeroed,
    /// The file is truncated there.
    Truncated,
    /// The whole file is deleted.
    Deleted,
}

impl DiskFault {
    /// Random damage to the tail.
    pub fn tail(rng: &mut Rng) -> Self {
        use Damage::{Deleted, Flipped, FlippedWithMark, Truncated, Zeroed};
        let damage =
            pick(rng, [Flipped, FlippedWithMark, Zeroed, Zeroed, Truncated, Truncated, Deleted]);
        let depth = pick(rng, [20, 300, 4000, 16_000]);
        Self::Tail(damage, rng.u64(1..depth))
    }

    pub fn loses_data(self) -> bool {
        !matches!(self, Self::RuntimeLost | Self::OneMetaLost)
    }

    pub fn may_lose_entries(self) -> bool {
        self.loses_data() && self != Self::StateLost
    }

    pub(super) fn clears_runtime_directory(self) -> bool {
        matches!(self, Self::RuntimeLost | Self::Unmounted | Self::Remounted)
    }
}
