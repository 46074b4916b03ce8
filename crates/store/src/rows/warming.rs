//! Keeps the tables' filters and indexes in memory, on every node.
//!
//! Only a leader looks up the keys of writes. So a node that becomes the leader, or has just started, would find none
//! of them cached, and would fetch each 4 KiB with a read of its own while writes wait. They lie together at the end
//! of each table, where they can be read hundreds of times faster. RocksDB does that when it opens a table, which it
//! does at once for those that it writes, and for the others only at their first use.

use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidemark_disk::{Disk, OpenMode, RealDisk};
use tidemark_scheduler::Class;

use crate::config::StoreConfig;
use crate::error::{At, StoreError};
use crate::parallel::{THREADS_MAX, fold_on_threads};
use crate::rows::rocks::{Rocks, records_bytes_of};

/// They are read again this often. What the block cache has had to give up is then at least in the page cache.
const INTERVAL: Duration = Duration::from_mins(5);
/// Clients are kept away for at most so long, and only if the tables are at least as large as so many full ones.
const COLD_TIME_MAX: Duration = Duration::from_secs(30);
const COLD_TABLES_MIN: u64 = 16;
const PIECE_BYTES: usize = 256 << 10;

/// What one database knows of its filters and indexes.
#[derive(Default)]
pub(crate) struct Warming {
    /// When the last run was asked for.
    began: Mutex<Option<Instant>>,
    /// Their size, once a run has ended.
    index_bytes: Mutex<Option<u64>>,
}

impl Warming {
    /// Whether [`Self::run`] is due. It says so once for each time, and never while the tables are small.
    pub fn take_turn(&self, table_bytes: u64, config: &StoreConfig) -> bool {
        let mut began = self.began.lock();
        let is_due = began.is_none_or(|it| it.elapsed() >= INTERVAL)
            && table_bytes > config.table_file_bytes();
        if is_due {
            *began = Some(Instant::now());
        }
        is_due
    }

    /// Whether the first run on a large state has yet to end. A full load would wait for seconds meanwhile, and be refused.
    pub fn is_cold(&self, table_bytes: u64, config: &StoreConfig) -> bool {
        self.index_bytes.lock().is_none()
            && self.began.lock().is_none_or(|it| it.elapsed() < COLD_TIME_MAX)
            && table_bytes > COLD_TABLES_MIN * config.table_file_bytes()
    }

    /// Their size if the tables take `table_bytes`. It is a guess until a run has ended.
    pub fn index_bytes(&self, table_bytes: u64) -> u64 {
        self.index_bytes.lock().unwrap_or(table_bytes / 24)
    }

    /// Reads them up to a limit, for as long as that `is_wanted`. Clients wait for the first run, so that is not paced.
    ///
    /// The upper levels come first, since every lookup passes through them. A table that cannot be read is passed over:
    /// a compaction may have deleted it, and the scrub finds any damage.
    pub fn run(&self, rocks: &Rocks, config: &StoreConfig, is_wanted: &(dyn Fn() -> bool + Sync)) {
        let is_first = self.index_bytes.lock().is_none();
        let goes_on = |len| {
            if !is_first {
                config.scheduler.take(Class::Tables, len);
            }
            is_wanted()
        };
        let mut tables = rocks.db().live_files().unwrap_or_default();
        tables.sort_by_key(|table| table.level);
        let (bytes, threads) =
            (AtomicU64::new(0), if is_first { THREADS_MAX.min(tables.len()) } else { 1 });
        let tables = tables.into_iter().enumerate().take_while(|_| is_wanted());
        let warm = |piece: &mut Vec<u8>, (number, table): (usize, rust_rocksdb::LiveFile)| {
            let (path, size) =
                (rocks.path().join(table.name.trim_start_matches('/')), table.size as u64);
            let Ok(Some(start)) = records_bytes_of(&path, size) else { return Ok(()) };
            let bytes_max =
                config.warm_bytes_max().max(rocks.property("rocksdb.block-cache-capacity"));
            if bytes.fetch_add(size.saturating_sub(start), Relaxed) < bytes_max
                && read_from(&path, start, piece, goes_on).is_ok()
                && number < config.open_tables_max()
            {
                // This opens it. No upper level is likely to have the key, and so to end the lookup early.
                let _ = rocks
                    .db()
                    .get_pinned([&table.start_key.unwrap_or_default()[..], b"\0"].concat());
            }
            Ok(())
        };
        let _ = fold_on_threads(threads, tables, || vec![0; PIECE_BYTES], warm);
        let bytes = bytes.into_inner();
        tracing::debug!(bytes, "read the tables' filters and indexes");
        *self.index_bytes.lock() = Some(bytes);
    }
}

/// Reads a file from `offset` on, while `goes_on` after each piece of some length.
fn read_from(
    path: &Path,
    mut offset: u64,
    piece: &mut [u8],
    goes_on: impl Fn(usize) -> bool,
) -> Result<(), StoreError> {
    let file = RealDisk.open(path, OpenMode::Read).at(path)?;
    while let len @ 1.. = file.read_at(offset, piece).at(path)?
        && goes_on(len)
    {
        offset += len as u64;
    }
    Ok(())
}
