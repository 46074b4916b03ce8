//! Decides how much of a disk is kept free, and classifies an amount of free space as a [`Space`].

use tidemark_replica::Space;

const MIB: u64 = 1 << 20;

/// The amounts that a node keeps free on one file system.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(clippy::struct_field_names, reason = "every size names its unit")]
pub(crate) struct Budget {
    /// Room for the writes in flight when puts stop, a snapshot, and the collection of garbage.
    base_bytes: u64,
    /// Room for the largest compaction, which needs its output beside its input, or for the deletes before it if they need more.
    compaction_bytes: u64,
    ballast_bytes: u64,
}

impl Budget {
    /// `configured_bytes` is `--disk-reserve`. The defaults follow the segment size, since the log
    /// and the files of values grow by segments, and never take much of a small disk. But a snapshot
    /// and a rewrite each write up to a segment's worth, so the reserve has two segments if it can.
    pub fn new(configured_bytes: Option<u64>, segment_bytes: u64, disk_bytes: u64) -> Self {
        let default_bytes = (disk_bytes / 8).clamp(2 * segment_bytes, 12 * segment_bytes);
        let base_bytes = configured_bytes.unwrap_or(default_bytes.min(disk_bytes / 4));
        let ballast_bytes = (2 * segment_bytes + 8 * MIB).min(disk_bytes / 16).min(base_bytes);
        Self { base_bytes, compaction_bytes: 0, ballast_bytes: ballast_bytes / 4096 * 4096 }
    }

    pub fn with_compaction(self, compaction_bytes: u64) -> Self {
        Self { compaction_bytes, ..self }
    }

    /// The part of the reserve that does not depend on the tables.
    pub fn base_bytes(self) -> u64 {
        self.base_bytes
    }

    /// With less than this free, the node raises the alarm.
    pub fn reserve_bytes(self) -> u64 {
        self.base_bytes.saturating_add(self.compaction_bytes)
    }

    /// With less than this free, the disk is [`Space::Tight`].
    pub fn ample_bytes(self) -> u64 {
        self.reserve_bytes().saturating_add(self.base_bytes)
    }

    /// How much of `free_bytes` could be used before the disk is [`Space::Tight`].
    pub fn spare_bytes(self, free_bytes: u64) -> u64 {
        free_bytes.saturating_sub(self.ample_bytes())
    }

    /// With this much free, the alarm ends, whichever level the disk was at.
    pub fn all_range_tombstone_bytes(self) -> u64 {
        self.reserve_bytes().saturating_add(self.base_bytes / 2)
    }

    pub fn ballast_bytes(self) -> u64 {
        self.ballast_bytes
    }

    /// Classifies `free_bytes`, which must not count space that was released from the ballast.
    ///
    /// The level improves on `before` only once it is passed by a margin, so that the alarm does
    /// not flicker as segments are written and freed.
    pub fn classify(self, free_bytes: u64, before: Space) -> Space {
        let margin_bytes = self.base_bytes / if before == Space::Low { 2 } else { 8 };
        let with_margin = self.level(free_bytes.saturating_sub(margin_bytes));
        self.level(free_bytes).max(with_margin.min(before))
    }

    fn level(self, free_bytes: u64) -> Space {
        if free_bytes <= self.base_bytes / 4 {
            Space::Critical
        } else if free_bytes < self.reserve_bytes() {
            Space::Low
        } else if free_bytes < self.ample_bytes() {
            Space::Tight
        } else {
            Space::Ample
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_defaults_follow_the_segment_size_and_spare_a_small_disk() {
        let in_mib = |it: Budget| (it.reserve_bytes() / MIB, it.ballast_bytes() / MIB);
        assert_eq!(in_mib(Budget::new(None, 64 * MIB, 4 << 40)), (768, 136));
        assert_eq!(in_mib(Budget::new(None, 4 * MIB, 4 << 40)), (48, 16));
        assert_eq!(in_mib(Budget::new(None, 4 * MIB, 128 * MIB)), (16, 8));
        assert_eq!(in_mib(Budget::new(None, 64 * MIB, 640 * MIB)), (128, 40));
        assert_eq!(in_mib(Budget::new(None, 64 * MIB, 256 * MIB)), (64, 16));
        assert_eq!(in_mib(Budget::new(Some(MIB), 4 * MIB, 4 << 40)), (1, 1));
    }

    #[test]
    fn a_level_is_entered_at_once_and_left_only_with_a_margin() {
        let budget = Budget::new(Some(80), MIB, MIB).with_compaction(20);
        let mut space = Space::Ample;
        for (free_bytes, expected) in [
            (180, Space::Ample),
            (179, Space::Tight),
            (99, Space::Low),
            (139, Space::Low),
            (20, Space::Critical),
            (30, Space::Critical),
            (110, Space::Tight),
            (190, Space::Ample),
        ] {
            space = budget.classify(free_bytes, space);
            assert_eq!(space, expected, "with {free_bytes} bytes free");
        }
    }
}
