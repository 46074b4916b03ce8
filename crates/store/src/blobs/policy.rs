//! Chooses which blob files garbage collection rewrites next. It does no I/O.

use std::collections::HashSet;
use std::ops::Range;

use super::list::BlobRecord;
use crate::config::StoreConfig;

/// Small files are merged at least this many at a time. Merging keeps the number of files in
/// proportion to their total size.
const MERGED_MIN: usize = 8;
const MERGED_MAX: usize = 64;

/// Neighbouring blob files that become one file, or none if all their blobs are garbage.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct Rewrite {
    /// Their places among the blob files.
    pub places: Range<usize>,
    /// The estimates may be wrong. If more than this turns out to be live, the rewrite is dropped.
    pub kept_bytes_max: u64,
    /// There is so much garbage that the rewrite must not pause.
    pub is_urgent: bool,
}

/// Chooses the emptiest file, if it is nearly empty or there is too much garbage in all. Otherwise
/// chooses small neighbours to merge. A file whose number is in `postponed` is not chosen alone.
///
/// On a disk that is short of space, any garbage is too much, and merging is not worth its space.
pub(super) fn choose(
    records: &[BlobRecord],
    postponed: &HashSet<u64>,
    config: &StoreConfig,
    is_short_of_space: bool,
) -> Option<Rewrite> {
    let live: u64 = records.iter().map(BlobRecord::live_bytes).sum();
    let garbage = records.iter().map(|record| record.value_bytes).sum::<u64>() - live;
    let allowed = config.garbage_bytes_max(live);
    let is_urgent = is_short_of_space || garbage > 2 * allowed;
    let live_share_max = if is_short_of_space {
        0.9
    } else if garbage > allowed {
        0.8
    } else {
        0.125
    };

    let live_share = |record: &BlobRecord| record.live_bytes() as f64 / record.value_bytes as f64;
    let candidates =
        records.iter().enumerate().filter(|(_, record)| !postponed.contains(&record.number));
    if let Some((at, emptiest)) =
        candidates.min_by(|(_, a), (_, b)| live_share(a).total_cmp(&live_share(b)))
        && live_share(emptiest) <= live_share_max
    {
        let kept_bytes_max = (emptiest.value_bytes as f64 * (live_share_max + 0.05)) as u64;
        return Some(Rewrite { places: at..at + 1, kept_bytes_max, is_urgent });
    }
    if is_short_of_space {
        return None;
    }
    (0..records.len()).find_map(|start| {
        let (count, kept_bytes_max) =
            longest_merge(&records[start..], config.blob_file_bytes_max())?;
        Some(Rewrite { places: start..start + count, kept_bytes_max, is_urgent })
    })
}

/// How many of the first `records` are worth merging into one file, and their total size.
fn longest_merge(records: &[BlobRecord], bytes_max: u64) -> Option<(usize, u64)> {
    let mut total = 0;
    let mut largest = 0;
    let mut merge = None;
    for (count, record) in (1..=MERGED_MAX).zip(records) {
        total += record.value_bytes;
        largest = record.value_bytes.max(largest);
        if total > bytes_max {
            break;
        }
        // A blob is copied only if its file at least doubles in size, so it is copied only a few times.
        if count >= MERGED_MIN && total >= 2 * largest {
            merge = Some((count, total));
        }
    }
    merge
}

#[cfg(test)]
mod tests {
    use tidemark_log::Index;

    use super::super::list::FileSum;
    use super::*;

    /// Chooses among files with these total and dead sizes.
    fn chosen(sizes: &[(u64, u64)], is_short_of_space: bool) -> Option<Range<usize>> {
        let sum = FileSum { size: 0, crc: 0 };
        let record = |(number, &(value_bytes, dead_bytes))| {
            let (first, last) = (Index(number), Index(number));
            BlobRecord { number, first, last, value_bytes, dead_bytes, values: sum, slots: sum }
        };
        let records: Vec<_> = (0..).zip(sizes).map(record).collect();
        Some(choose(&records, &HashSet::new(), &StoreConfig::small(), is_short_of_space)?.places)
    }

    #[test]
    fn a_half_empty_file_is_rewritten_only_when_space_is_short() {
        assert_eq!(chosen(&[(100, 0), (100, 50)], false), None);
        assert_eq!(chosen(&[(100, 0), (100, 50)], true), Some(1..2));
        assert_eq!(chosen(&[(100, 90), (100, 50)], false), Some(0..1));
    }

    #[test]
    fn small_files_are_merged_without_a_much_larger_neighbour() {
        let mut sizes = vec![(10_000, 0)];
        sizes.extend([(100, 0); MERGED_MIN]);
        assert_eq!(chosen(&sizes, false), Some(1..MERGED_MIN + 1));
        assert_eq!(chosen(&sizes, true), None);
        assert_eq!(chosen(&sizes[..MERGED_MIN], false), None);
    }
}
