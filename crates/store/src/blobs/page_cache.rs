//! Decides which blob files stay in the page cache after they have been written.
//!
//! Usually only the newest do. The others would push out the rows, which every write reads. A growing cache also makes the
//! sockets use fresh memory, for which a virtual machine may have to wait.
//!
//! Neither reason holds while clients read many stored values and all values fit in memory. Their misses would fill the
//! cache anyway, at the price of a disk's read for each. Such files are left to the kernel, which reclaims them like any other.
//! See journal/decisions/640-values-that-are-read-stay-cached.md.

use std::collections::VecDeque;
use std::path::PathBuf;

use crate::config::StoreConfig;

/// Values are read much if there is one read for so many bytes that are written. A miss caches a page or two, so misses
/// would then grow the cache at least a quarter as fast as the writes do.
const WRITTEN_BYTES_PER_READ_MAX: u64 = 16 << 10;

/// The paths and sizes of the newest `.values` files, which are all in the page cache.
#[derive(Default)]
pub(super) struct NewestFiles {
    files: VecDeque<(PathBuf, u64)>,
    /// How many values had been read from files when the last was added.
    reads: u64,
    /// How many more written bytes those reads justify. Several flushes may follow each other with no read between them.
    credit_bytes: u64,
}

/// The blob files of a database just after a flush.
#[derive(Clone, Copy)]
pub(super) struct Usage {
    pub disk_bytes: u64,
    /// How many values have ever been read from them.
    pub reads: u64,
}

impl NewestFiles {
    /// Adds the files of one flush, and returns those that should now leave the page cache.
    pub fn add(
        &mut self,
        new: Vec<(PathBuf, u64)>,
        usage: Usage,
        config: &StoreConfig,
    ) -> Vec<PathBuf> {
        let written_bytes: u64 = new.iter().map(|(_, size)| size).sum();
        let earned_bytes = (usage.reads - self.reads) * WRITTEN_BYTES_PER_READ_MAX;
        let credit_bytes_max = written_bytes + 2 * config.blob_buffer_bytes_max() as u64;
        let credit_bytes = (self.credit_bytes + earned_bytes).min(credit_bytes_max);
        let are_wanted =
            credit_bytes >= written_bytes && usage.disk_bytes <= config.page_cache_bytes;
        self.credit_bytes = credit_bytes.saturating_sub(written_bytes);
        self.reads = usage.reads;
        self.files.extend(new);
        let mut bytes: u64 = self.files.iter().map(|(_, size)| size).sum();
        let mut unwanted = Vec::new();
        while bytes > config.cached_value_bytes
            && let Some((path, size)) = self.files.pop_front()
        {
            bytes -= size;
            unwanted.extend((!are_wanted).then_some(path));
        }
        unwanted
    }
}

#[test]
fn old_files_stay_only_while_values_are_read_much_and_all_fit() {
    const FILE_BYTES: u64 = 64 << 20;
    let (cached_value_bytes, page_cache_bytes) = (2 * FILE_BYTES, 13 * FILE_BYTES);
    let config = StoreConfig { cached_value_bytes, page_cache_bytes, ..StoreConfig::default() };
    let (mut newest, mut usage) = (NewestFiles::default(), Usage { disk_bytes: 0, reads: 0 });
    // The reads since the last file, and the file that is evicted.
    let few = [(0, None), (0, None), (4095, Some(0)), (4095, Some(1))];
    let enough = [(4096, None), (0, Some(3))];
    let burst = [(1_000_000, None), (0, None), (0, None), (0, None), (0, None), (0, Some(9))];
    let outgrown = [(9999, None), (9999, Some(11))];
    let steps = [&few[..], &enough, &burst, &outgrown].concat();
    let path = |number: usize| PathBuf::from(number.to_string());
    for (number, (reads, evicted)) in steps.into_iter().enumerate() {
        usage = Usage { disk_bytes: usage.disk_bytes + FILE_BYTES, reads: usage.reads + reads };
        let unwanted = newest.add(vec![(path(number), FILE_BYTES)], usage, &config);
        assert_eq!(unwanted, Vec::from_iter(evicted.map(path)), "file {number}");
    }
}
