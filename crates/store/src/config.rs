//! The memory, files and disk bandwidth that the store may use, and the limits that follow from them.

use std::time::Duration;

use rustix::process::{Resource, getrlimit};
use tidemark_scheduler::Scheduler;

pub(crate) const KIB: usize = 1 << 10;
pub(crate) const MIB: usize = 1 << 20;
const GIB: u64 = 1 << 30;

/// One memtable takes writes while the others wait to be flushed. A write waits once all are full.
pub(crate) const MEMTABLES_MAX: u8 = 5;
/// Bounds the replay after a crash, which is usually one memtable's worth and at most all of them.
const MEMTABLE_BYTES_MAX: usize = 64 * MIB;

/// Two signs that compaction lags. Each pair gives the value at which write pressure starts, and the
/// value at which it reaches 1. RocksDB's own write stalls hold up flushes abruptly, so they are set beyond these.
pub(crate) const LEVEL_0_FILES: (u64, u64) = (24, 56);
pub(crate) const COMPACTION_DEBT_BYTES: (u64, u64) = (32 * GIB, 128 * GIB);

/// RocksDB compacts at most about this many tables at once.
pub(crate) const COMPACTION_FILES_MAX: u64 = 25;

/// A flush begins to be urgent after the first of these times, and has no limit after the second.
const SLOW_FLUSH_MILLIS: (u64, u64) = (1500, 3000);

/// The work that memtable flushes, blob flushes and compaction have yet to do.
#[derive(Clone, Copy)]
pub(crate) struct Backlog {
    pub memtable_bytes: u64,
    pub buffered_bytes: u64,
    pub level_0_files: u64,
    pub debt_bytes: u64,
}

/// What the state may use.
#[derive(Clone, Debug)]
pub struct StoreConfig {
    /// The memory for memtables, buffered blobs and the block cache. Indexes and filters are kept in that cache,
    /// so the limit holds for a state of any size, unless the cache may grow. It does not include the page cache.
    pub memory_bytes: usize,
    /// The size to which the block cache may grow beyond its share of that, to hold all filters and indexes.
    pub grown_cache_bytes_max: u64,
    /// Half of this many tables are kept open. A read of any other has to open it first.
    pub open_files_max: usize,
    /// A large state of up to this many tables opens each a second time, for quicker lookups.
    pub resident_tables_max: usize,
    /// How many blob files are kept open, each of which takes two descriptors.
    pub open_blob_files_max: usize,
    /// How many threads compact, at low priority. One more flushes the memtables, at normal priority.
    pub compaction_threads: usize,
    /// How many blob files are rewritten at once.
    pub collection_threads: usize,
    /// Garbage in blob files may take this much disk space, plus a share that grows with the state.
    pub garbage_bytes_min: u64,
    /// That share is as large as the live blobs, up to this size.
    pub lenient_garbage_bytes: u64,
    /// Beyond it, there is at most one byte of garbage for this many live ones.
    pub live_bytes_per_garbage_byte: u64,
    /// How far garbage collection may fall behind the writes, unless the state is large and its disk has room for
    /// more. From half of the limit, clients are slowed.
    pub collection_debt_bytes_max: u64,
    /// The newest blob files stay in the page cache up to this total size. Older ones are evicted.
    pub cached_value_bytes: u64,
    /// They all stay while they are read much, and take no more than this.
    pub page_cache_bytes: u64,
    /// No blob file is written much beyond this size, so that a rewrite fits into the disk's reserve.
    pub file_bytes_max: u64,
    /// For how long a past revision can be read. Zero keeps no history, which suits every tool.
    pub history: Duration,
    /// Gives the store's background work its turns at the disk.
    pub scheduler: Scheduler,
}

impl Default for StoreConfig {
    /// Half of a node's default 2 GiB.
    fn default() -> Self {
        Self::with_memory(1024 * MIB)
    }
}

impl StoreConfig {
    /// A small setting, for running many nodes on one machine.
    pub fn small() -> Self {
        Self::with_memory(16 * MIB)
    }

    /// A setting for a tool, which keeps to the cgroup of its job.
    pub fn for_tool() -> Self {
        Self::for_tool_within(tidemark_task::cgroup_bytes().unwrap_or(u64::MAX))
    }

    /// A setting for a tool whose whole process may take this much. It takes up to the store's memory for what it reads
    /// ahead, and up to 400 MB for the values on their way. More than the default gains nothing.
    pub fn for_tool_within(process_bytes: u64) -> Self {
        let memory_bytes = process_bytes.saturating_sub(512 << 20) / 3 * 2;
        Self::with_memory(memory_bytes.clamp(32 << 20, GIB) as usize)
    }

    /// A setting in proportion to `memory_bytes`. It takes at most a quarter of the files that
    /// the process may open, so raise that limit first.
    pub fn with_memory(memory_bytes: usize) -> Self {
        let files_allowed = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) as usize;
        // An open table holds some tens of KB that the cache does not account for.
        let open_files_max = (memory_bytes / (256 * KIB)).min(files_allowed / 4).max(32);
        let resident_tables_max = (open_files_max / 2).min(files_allowed / 16);
        let descriptors_left =
            (files_allowed / 4).saturating_sub(open_files_max / 2 + resident_tables_max);
        Self {
            memory_bytes,
            grown_cache_bytes_max: 0,
            open_files_max,
            resident_tables_max,
            // An open blob file holds about 3 KB in the kernel.
            open_blob_files_max: (memory_bytes / (32 * KIB)).min(descriptors_left / 2).max(8),
            compaction_threads: (memory_bytes / (256 * MIB)).clamp(1, 4),
            collection_threads: (memory_bytes / (64 * MIB)).clamp(1, 4),
            garbage_bytes_min: memory_bytes as u64 / 4,
            lenient_garbage_bytes: 16 * GIB,
            live_bytes_per_garbage_byte: 3,
            collection_debt_bytes_max: (2 * memory_bytes as u64).min(2 * GIB),
            cached_value_bytes: memory_bytes as u64 / 8,
            page_cache_bytes: 0,
            file_bytes_max: u64::MAX,
            history: Duration::ZERO,
            scheduler: Scheduler::default(),
        }
    }

    pub(crate) fn memtable_bytes(&self) -> usize {
        (self.memory_bytes / 16).clamp(256 * KIB, MEMTABLE_BYTES_MAX)
    }

    /// Blobs wait in memory until their segment of the log is sealed. Beyond this size they are
    /// copied to blob files instead, and at twice this size applying waits for that.
    pub(crate) fn blob_buffer_bytes_max(&self) -> usize {
        (self.memory_bytes / 8).clamp(6 * MIB, 128 * MIB)
    }

    /// The size at which the store ends a blob file that it writes itself.
    pub(crate) fn blob_file_bytes_max(&self) -> u64 {
        self.file_bytes_max.min(self.memtable_bytes() as u64)
    }

    /// How much garbage may lie beside this many bytes of live blobs. More of it means less
    /// copying, so only a state that is large enough for its disk to matter is held to a third.
    pub(crate) fn garbage_bytes_max(&self, live_bytes: u64) -> u64 {
        let strict_bytes = live_bytes / self.live_bytes_per_garbage_byte;
        self.garbage_bytes_min + live_bytes.min(self.lenient_garbage_bytes).max(strict_bytes)
    }

    pub(crate) fn table_file_bytes(&self) -> u64 {
        self.memtable_bytes().max(8 * MIB) as u64
    }

    /// The size of new tables, once all of them take `table_bytes`. It doubles up to three times, so that they can all
    /// stay open. Opening one costs a lookup three reads, and may evict the next one that is needed.
    pub(crate) fn grown_table_file_bytes(&self, table_bytes: u64) -> u64 {
        // Many tables are smaller than their target.
        let all_open_bytes = self.table_file_bytes() * self.open_tables_max() as u64 / 2;
        self.table_file_bytes() * table_bytes.div_ceil(all_open_bytes).next_power_of_two().min(8)
    }

    pub(crate) fn open_tables_max(&self) -> usize {
        self.open_files_max / 2
    }

    /// How much of the tables' filters and indexes is [kept in the page cache](crate::rows::warming). By default that is all
    /// of them for a billion keys.
    pub(crate) fn warm_bytes_max(&self) -> u64 {
        2 * self.memory_bytes as u64
    }

    /// The most that one compaction of tables of this size writes.
    pub(crate) fn compaction_space_bytes(&self, table_bytes: u64) -> u64 {
        table_bytes.min(COMPACTION_FILES_MAX * self.grown_table_file_bytes(table_bytes))
    }

    /// How soon flushes and compaction will slow the clients, from 0 to 1. It is 1 once they do.
    ///
    /// A flush that has lasted for `flush_time` becomes urgent too. Beside four compactions and out of
    /// turn, it could otherwise take so long that the node would blame its disk.
    pub(crate) fn urgency(&self, backlog: Backlog, flush_time: Duration) -> f32 {
        let memtable = self.memtable_bytes() as u64;
        ramp(backlog.memtable_bytes, (memtable, memtable * 5 / 2))
            .max(ramp(backlog.level_0_files, (LEVEL_0_FILES.0 / 2, LEVEL_0_FILES.0)))
            .max(ramp(backlog.debt_bytes, (0, COMPACTION_DEBT_BYTES.0)))
            .max(ramp(flush_time.as_millis() as u64, SLOW_FLUSH_MILLIS))
    }

    /// How far flushes and compaction have fallen behind, from 0 to 1.
    pub(crate) fn pressure(&self, backlog: Backlog) -> f32 {
        let Backlog { memtable_bytes, buffered_bytes, level_0_files, debt_bytes } = backlog;
        let (memtable, buffer) =
            (self.memtable_bytes() as u64, self.blob_buffer_bytes_max() as u64);
        ramp(memtable_bytes, (memtable * 5 / 2, memtable * u64::from(MEMTABLES_MAX - 1)))
            .max(ramp(buffered_bytes, (buffer * 3 / 2, buffer * 2)))
            .max(ramp(level_0_files, LEVEL_0_FILES))
            .max(ramp(debt_bytes, COMPACTION_DEBT_BYTES))
    }
}

/// Rises evenly from 0, where `value` is `start`, to 1, where it is `full`.
pub(crate) fn ramp(value: u64, (start, full): (u64, u64)) -> f32 {
    (value.saturating_sub(start) as f32 / (full - start) as f32).min(1.0)
}

#[test]
fn a_flush_that_lasts_becomes_urgent_although_nothing_piles_up() {
    let backlog = Backlog { memtable_bytes: 1, buffered_bytes: 0, level_0_files: 0, debt_bytes: 0 };
    let urgency = |seconds| StoreConfig::default().urgency(backlog, Duration::from_secs(seconds));
    assert!(urgency(1) == 0.0 && urgency(2) > 0.0 && urgency(3) >= 1.0);
}
