//! The store's budgets, and the RocksDB options that follow from them.

use rust_rocksdb::{
    BlockBasedIndexType, BlockBasedOptions, Cache, DBCompressionType, Env, FileChecksumGenFactory,
    LogLevel, Options,
};
use rustix::process::{Resource, getrlimit};

const KIB: usize = 1 << 10;
const MIB: usize = 1 << 20;
const GIB: u64 = 1 << 30;

/// One takes writes while the others wait for a flush. RocksDB delays writes when all but one wait.
const MEMTABLES_MAX: u8 = 5;
/// Bounds the replay after a crash, which is usually one memtable's worth and at most all of them.
const MEMTABLE_BYTES_MAX: usize = 64 * MIB;

const WRITE_PIECE_BYTES: u64 = 64 << 10;

const LEVEL_0_FILES_MERGED: u64 = 8;

/// For each sign that compaction lags: where pressure starts, and where it reaches 1. RocksDB's
/// own brakes, which are abrupt, are set beyond.
const LEVEL_0_FILES: (u64, u64) = (24, 56);
const COMPACTION_DEBT_BYTES: (u64, u64) = (32 * GIB, 128 * GIB);

/// What flushes and compaction have yet to do.
#[derive(Clone, Copy)]
pub(crate) struct Backlog {
    pub memtable_bytes: u64,
    pub held_bytes: u64,
    pub level_0_files: u64,
    pub debt_bytes: u64,
}

/// What the state may use.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoreConfig {
    /// Memtables, the newest values and the cache. Indexes and filters live in that cache, so this holds
    /// whatever the size of the state. The page cache is extra, and the kernel's to reclaim.
    pub memory_bytes: usize,
    /// Files held open. Beyond that, a read of a cold file has to open it first.
    pub open_files_max: usize,
    /// Threads for compaction, at low priority. Flushes have one more, at normal priority.
    pub compaction_threads: usize,
    /// What flushes and compactions write while they keep up. For as long as they use it all it
    /// rises, by 5% every 100 ms, so it smooths their bursts without capping the throughput.
    pub write_bytes_per_sec: u64,
    /// Replaced values may take up this much disk, besides a share that grows with the state.
    pub garbage_bytes_min: u64,
    /// The newest values are left in the page cache up to this size, and older ones until read.
    pub cached_value_bytes: u64,
}

impl Default for StoreConfig {
    /// Half of a node's default 2 GiB.
    fn default() -> Self {
        Self::with_memory(1024 * MIB)
    }
}

impl StoreConfig {
    /// For many nodes on one machine.
    pub fn small() -> Self {
        Self::with_memory(16 * MIB)
    }

    /// A setting in proportion to `memory_bytes`. It takes at most a quarter of the files that
    /// the process may open, so raise that limit first.
    pub fn with_memory(memory_bytes: usize) -> Self {
        let files_allowed = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) as usize;
        Self {
            memory_bytes,
            // An open table holds some tens of KB that the cache does not account for.
            open_files_max: (memory_bytes / (256 * KIB)).min(files_allowed / 4).max(32),
            compaction_threads: (memory_bytes / (256 * MIB)).clamp(1, 4),
            write_bytes_per_sec: 32 * MIB as u64,
            garbage_bytes_min: memory_bytes as u64 / 4,
            cached_value_bytes: memory_bytes as u64 / 8,
        }
    }

    pub(crate) fn memtable_bytes(&self) -> usize {
        (self.memory_bytes / 16).clamp(256 * KIB, MEMTABLE_BYTES_MAX)
    }

    /// Values wait in memory for their segment of the log to be sealed. Beyond this size they are
    /// written out instead, and at twice it applying waits for that.
    pub(crate) fn blob_buffer_bytes_max(&self) -> usize {
        (self.memory_bytes / 8).clamp(6 * MIB, 128 * MIB)
    }

    /// Of a shelf that the state writes itself.
    pub(crate) fn blob_file_bytes_max(&self) -> u64 {
        self.memtable_bytes() as u64
    }

    /// How much garbage may lie beside this many bytes of live values. More of it means less
    /// copying, so only a state that is large enough for its disk to matter is held to a third.
    pub(crate) fn garbage_bytes_max(&self, live_bytes: u64) -> u64 {
        self.garbage_bytes_min + live_bytes.min(16 * GIB).max(live_bytes / 3)
    }

    fn table_file_bytes(&self) -> u64 {
        self.memtable_bytes().max(8 * MIB) as u64
    }

    /// The most that one compaction of tables of this size writes. RocksDB takes up to 25 files.
    pub(crate) fn compaction_space_bytes(&self, table_bytes: u64) -> u64 {
        table_bytes.min(25 * self.table_file_bytes())
    }

    /// The cache takes what the others leave, less a fifth for open files and compactions.
    pub(crate) fn cache(&self) -> Cache {
        let others =
            self.memtable_bytes() * usize::from(MEMTABLES_MAX) + self.blob_buffer_bytes_max();
        Cache::new_lru_cache((self.memory_bytes / 5 * 4).saturating_sub(others).max(2 * MIB))
    }

    /// How far flushes and compaction have fallen behind, from 0 to 1.
    pub(crate) fn pressure(&self, backlog: Backlog) -> f32 {
        let Backlog { memtable_bytes, held_bytes, level_0_files, debt_bytes } = backlog;
        let ramp = |value: u64, (start, full): (u64, u64)| {
            (value.saturating_sub(start) as f32 / (full - start) as f32).min(1.0)
        };
        let (memtable, held) = (self.memtable_bytes() as u64, self.blob_buffer_bytes_max() as u64);
        ramp(memtable_bytes, (memtable * 5 / 2, memtable * u64::from(MEMTABLES_MAX - 1)))
            .max(ramp(held_bytes, (held * 3 / 2, held * 2)))
            .max(ramp(level_0_files, LEVEL_0_FILES))
            .max(ramp(debt_bytes, COMPACTION_DEBT_BYTES))
    }

    /// Enough to read a database.
    pub(crate) fn read_options(&self, cache: &Cache) -> Options {
        let mut table = BlockBasedOptions::default();
        table.set_block_cache(cache);
        table.set_block_size(4 * KIB);
        table.set_bloom_filter(10.0, false);
        // In pieces, and in the cache: whole filters and indexes of 2 TB would take gigabytes.
        table.set_index_type(BlockBasedIndexType::TwoLevelIndexSearch);
        table.set_partition_filters(true);
        table.set_cache_index_and_filter_blocks(true);
        table.set_pin_top_level_index_and_filter(true);
        table.set_pin_l0_filter_and_index_blocks_in_cache(true);

        let mut options = Options::default();
        options.set_block_based_table_factory(&table);
        options.set_paranoid_checks(true);
        options.set_max_open_files(int(self.open_files_max / 2));
        options.set_table_cache_num_shard_bits(if self.open_files_max < 1024 { 0 } else { 4 });
        options.set_max_file_opening_threads(int(self.compaction_threads));
        options.set_skip_stats_update_on_db_open(true);
        options.set_log_level(LogLevel::Warn);
        options.set_max_log_file_size(MIB);
        options.set_keep_log_file_num(2);
        options.set_stats_dump_period_sec(0);
        options.set_stats_persist_period_sec(0);
        options
    }

    /// Everything for the live database.
    pub(crate) fn write_options(&self, cache: &Cache) -> Result<Options, rust_rocksdb::Error> {
        let mut options = self.read_options(cache);
        self.set_shape(&mut options);
        self.set_background_work(&mut options)?;
        // There is one column family, so a flush is atomic anyway. This keeps it so with two.
        options.set_atomic_flush(true);
        // Closing must not flush by itself: after a closed gate that would outrun the log.
        options.set_avoid_flush_during_shutdown(true);
        options.set_file_checksum_gen_factory(&FileChecksumGenFactory::crc32c());
        options.set_max_manifest_file_size(4 * MIB);
        options.set_allow_fallocate(false);
        Ok(options)
    }

    fn set_shape(&self, options: &mut Options) {
        let memtable = self.memtable_bytes();
        options.set_write_buffer_size(memtable);
        options.set_max_write_buffer_number(MEMTABLES_MAX.into());
        options.set_allow_concurrent_memtable_write(false);
        // A claim on a free slot is a miss, which this answers without a search.
        options.set_memtable_whole_key_filtering(true);
        options.set_memtable_prefix_bloom_ratio(0.02);

        options.set_target_file_size_base(self.table_file_bytes());
        options.set_level_zero_file_num_compaction_trigger(int(LEVEL_0_FILES_MERGED));
        options.set_max_bytes_for_level_base(LEVEL_0_FILES_MERGED / 2 * memtable as u64);
        options.set_level_compaction_dynamic_level_bytes(true);
        options.set_level_zero_slowdown_writes_trigger(int(LEVEL_0_FILES.1 + 8));
        options.set_level_zero_stop_writes_trigger(int(LEVEL_0_FILES.1 * 2));
        options.set_soft_pending_compaction_bytes_limit(COMPACTION_DEBT_BYTES.1 as usize * 5 / 4);
        options.set_hard_pending_compaction_bytes_limit(COMPACTION_DEBT_BYTES.1 as usize * 2);
        // Each time a view is dropped, RocksDB looks for files at the bottom that it could rewrite
        // just to zero their sequence numbers. That would rewrite every run of ascending keys.
        options.set_bottommost_file_compaction_delay(24 * 60 * 60);
        options.set_compression_type(DBCompressionType::None);
        options.set_bottommost_compression_type(DBCompressionType::Lz4);
    }

    /// Background writes reach the disk in small pieces, so that the log's flush never queues
    /// behind megabytes of them.
    fn set_background_work(&self, options: &mut Options) -> Result<(), rust_rocksdb::Error> {
        let mut env = Env::new()?;
        env.lower_thread_pool_cpu_priority();
        options.set_env(&env);
        // RocksDB gives a quarter of these, and at least one, to flushes.
        options.set_max_background_jobs(int(self.compaction_threads + 1));
        options.set_avoid_unnecessary_blocking_io(true);

        // RocksDB is given the ceiling, and rests at a twentieth of it.
        options.set_auto_tuned_ratelimiter(20 * self.write_bytes_per_sec.cast_signed(), 1_000, 10);
        options.set_bytes_per_sync(WRITE_PIECE_BYTES);
        options.set_strict_bytes_per_sync(true);
        // RocksDB syncs no finer than it writes, and writes 1 MiB at a time unless told otherwise.
        options.set_writable_file_max_buffer_size(WRITE_PIECE_BYTES);
        Ok(())
    }
}

fn int(value: impl TryInto<i32>) -> i32 {
    value.try_into().unwrap_or(i32::MAX)
}
