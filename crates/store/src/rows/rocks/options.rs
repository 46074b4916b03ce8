//! Turns a [`StoreConfig`] into RocksDB's options.

use std::io::Read;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use rust_rocksdb::{
    BlockBasedIndexType, BlockBasedOptions, ChecksumType, DB, DBCompressionType, Env, LogLevel,
    Options,
};
use tidemark_disk::{AlignedBuf, BLOCK};
use tidemark_scheduler::Class;

use super::{Cache, ResidentLimits, file_checksum, filters, long_keys, unwaiting, write_hook};
use crate::config::{COMPACTION_DEBT_BYTES, KIB, LEVEL_0_FILES, MEMTABLES_MAX, MIB, StoreConfig};
use crate::error::{At, StoreError};

/// The version of RocksDB's tables that [a rescue](super::table) parses, and that earlier builds read. To change
/// it, or the kind of checksum, is to change the state's format.
const TABLE_FORMAT_VERSION: i32 = 7;
/// RocksDB writes and syncs its files in pieces of this size.
const WRITE_PIECE_BYTES: u64 = 64 << 10;
/// The size of the hash that each record has in the block cache. It is never stored.
const CACHED_RECORD_CHECK_BYTES: u8 = 2;
/// A piece of a filter has nine tenths of this size, and so just fills an allocation of 4 KiB.
const INDEX_PIECE_BYTES: usize = 4500;
/// RocksDB goes on removing a deleted table's blocks from the cache while about one in so many is there.
const UNCACHE_AGGRESSIVENESS: u32 = 300;
/// Level 0 is compacted once it has this many files.
const LEVEL_0_FILES_MERGED: u64 = 8;

/// The block cache usually gets the memory that memtables and buffered blobs leave, less a fifth of the
/// total for open files and compactions.
pub(crate) fn block_cache_bytes(config: &StoreConfig) -> usize {
    let others =
        config.memtable_bytes() * usize::from(MEMTABLES_MAX) + config.blob_buffer_bytes_max();
    (config.memory_bytes / 5 * 4).saturating_sub(others).max(2 * MIB)
}

pub(crate) fn resident_limits(config: &StoreConfig) -> ResidentLimits {
    let usual_bytes = block_cache_bytes(config);
    ResidentLimits {
        tables_max: config.resident_tables_max,
        bytes_max: usual_bytes.max(config.grown_cache_bytes_max as usize) / 16 * 15,
    }
}

pub(crate) fn block_cache(config: &StoreConfig) -> Cache {
    Cache::new(block_cache_bytes(config))
}

/// Every open goes through this. Only an open starts RocksDB's threads, and RocksDB aborts the process if it is
/// refused one. The first open starts its pools, and any may start its timer.
pub(crate) fn open_guarded(
    path: &Path,
    open: impl FnOnce() -> Result<DB, rust_rocksdb::Error>,
) -> Result<DB, StoreError> {
    /// RocksDB takes up to 6, and the check of the blob files runs beside it.
    const THREADS: usize = 16;
    static WERE_GRANTED: AtomicBool = AtomicBool::new(false);
    if !WERE_GRANTED.load(Relaxed) {
        tidemark_task::require_threads(THREADS).at(path)?;
        WERE_GRANTED.store(true, Relaxed);
    }
    tidemark_task::exit_if_it_aborts("opening RocksDB", open).at(path)
}

/// The options that are needed to read a database.
pub(crate) fn read_options(config: &StoreConfig, cache: &Cache) -> Options {
    let mut table = BlockBasedOptions::default();
    table.set_format_version(TABLE_FORMAT_VERSION);
    table.set_checksum_type(ChecksumType::XXH3);
    table.set_block_size(4 * KIB);
    // Filters and indexes are partitioned and cached, so a node whose cache is too small for them reads only a piece.
    table.set_metadata_block_size(INDEX_PIECE_BYTES);
    table.set_index_type(BlockBasedIndexType::TwoLevelIndexSearch);
    table.set_partition_filters(true);
    table.set_cache_index_and_filter_blocks(true);
    // Even their top levels may be evicted: with long keys those are a thirtieth of the table.
    table.set_pin_top_level_index_and_filter(false);
    table.set_pin_l0_filter_and_index_blocks_in_cache(true);

    let mut options = Options::default();
    options.set_block_based_table_factory(&table);
    cache.add_to(&mut options);
    filters::add_to(&mut options, true);
    unwaiting::add_to(&mut options);
    // A follower looks nothing up. Its cache would keep the filters of deleted tables, and drop the older ones that are alive.
    options.set_uncache_aggressiveness(UNCACHE_AGGRESSIVENESS);
    options.set_paranoid_checks(true);
    // A block's checksum is verified only as it enters the cache, where it may stay for months.
    options.set_block_protection_bytes_per_key(CACHED_RECORD_CHECK_BYTES);
    options.set_max_open_files(int(config.open_tables_max()));
    options.set_table_cache_num_shard_bits(if config.open_files_max < 1024 { 0 } else { 4 });
    // More would be started at each open, and RocksDB aborts the process if it is refused one.
    options.set_max_file_opening_threads(1);
    options.set_skip_stats_update_on_db_open(true);
    options.set_log_level(LogLevel::Warn);
    options.set_max_log_file_size(MIB);
    options.set_keep_log_file_num(2);
    options.set_stats_dump_period_sec(0);
    options.set_stats_persist_period_sec(0);
    options
}

/// The cache of a database that is only scanned. It has the indexes of the tables that are being read.
pub(crate) fn scan_cache(config: &StoreConfig) -> Cache {
    Cache::new((config.memory_bytes / 64).clamp(MIB, 16 * MIB))
}

/// Suits the `options` to a database in `path` whose rows are each read once, and which has a [`scan_cache`].
pub(crate) fn tune_for_scans(options: &mut Options, path: &Path) {
    // No block of rows stays in memory, so its records need no hashes of their own.
    options.set_block_protection_bytes_per_key(0);
    // The tables of 2 TB would push everything else out of the page cache.
    options.set_use_direct_reads(is_read_directly(&path.join("CURRENT")));
}

/// RocksDB fails on a file system without direct I/O. `RealDisk` cannot tell, since it quietly uses the page cache there.
pub(super) fn is_read_directly(file: &Path) -> bool {
    let mut options = std::fs::File::options();
    options.read(true);
    #[cfg(target_os = "linux")]
    std::os::unix::fs::OpenOptionsExt::custom_flags(
        &mut options,
        rustix::fs::OFlags::DIRECT.bits().cast_signed(),
    );
    options.open(file).and_then(|mut it| it.read(&mut AlignedBuf::zeroed(BLOCK))).is_ok()
}

/// The options of the live database.
pub(crate) fn write_options(
    config: &StoreConfig,
    cache: &Cache,
) -> Result<Options, rust_rocksdb::Error> {
    let mut options = read_options(config, cache);
    set_shape(config, &mut options);
    long_keys::add_to(&mut options);
    set_background_work(config, &mut options)?;
    // There is one column family, so a flush is atomic anyway. This keeps it so with two.
    options.set_atomic_flush(true);
    // A flush at shutdown could make entries durable in the state that are not durable in the log.
    options.set_avoid_flush_during_shutdown(true);
    file_checksum::add_to(&mut options);
    // Each edit gets a new MANIFEST, which is synced before `CURRENT` names it. An append would share
    // a sector with durable records, and a power cut can leave that whole sector as noise.
    options.set_max_manifest_file_size(1);
    options.set_max_manifest_space_amp_pct(0);
    options.set_allow_fallocate(false);
    Ok(options)
}

fn set_shape(config: &StoreConfig, options: &mut Options) {
    let memtable = config.memtable_bytes();
    // This is the size of our own memtables. RocksDB takes it for that of a table in level 0.
    options.set_write_buffer_size(memtable);
    // Its own memtables hold one marker each.
    options.set_arena_block_size(4 * KIB);
    options.set_allow_concurrent_memtable_write(false);

    options.set_target_file_size_base(config.table_file_bytes());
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

/// Background writes reach the disk in small pieces, so that an fsync of the log never queues
/// behind megabytes of them.
fn set_background_work(
    config: &StoreConfig,
    options: &mut Options,
) -> Result<(), rust_rocksdb::Error> {
    Env::new()?.lower_thread_pool_cpu_priority();
    // RocksDB gives a quarter of these, and at least one, to flushes.
    options.set_max_background_jobs(int(config.compaction_threads + 1));
    options.set_avoid_unnecessary_blocking_io(true);
    // RocksDB would look for stray files every six hours, and hold up applying while it lists all
    // blob files. It still looks when it opens, and after a flush or a compaction has failed.
    options.set_delete_obsolete_files_period_micros(u64::MAX / 2);

    let scheduler = config.scheduler.clone();
    write_hook::set(options, WRITE_PIECE_BYTES, move |bytes| {
        scheduler.take(Class::State, bytes as usize);
    });
    options.set_bytes_per_sync(WRITE_PIECE_BYTES);
    options.set_strict_bytes_per_sync(true);
    // RocksDB syncs no finer than it writes, and writes 1 MiB at a time unless told otherwise.
    options.set_writable_file_max_buffer_size(WRITE_PIECE_BYTES);
    // Many volumes share one bandwidth between reads and writes, and a compaction would read 2 MiB at a time.
    options.set_compaction_readahead_size(256 * KIB);
    Ok(())
}

fn int(value: impl TryInto<i32>) -> i32 {
    value.try_into().unwrap_or(i32::MAX)
}
