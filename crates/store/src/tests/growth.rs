//! What keeps a large state as quick as a small one.

use std::sync::Arc;

use tidemark_disk::{OnMiss, without_waiting};
use tidemark_log::Index;

use super::{Serial, files_named, open, put};
use crate::database::Database;
use crate::rows::rocks::layout::Batch;
use crate::rows::warming::Warming;
use crate::{Store, StoreConfig};

/// A state whose tables take some 40 MB.
fn filled(path: &std::path::Path, config: &StoreConfig) -> Store {
    let store = Store::open(path, config.clone(), Arc::new(|_| true)).unwrap();
    let (mut model, mut rng) = (Serial::default(), fastrand::Rng::with_seed(1));
    for _ in 0..40_000 {
        let mut key = vec![1; 1000];
        rng.fill(&mut key);
        model.run(&put(key, "")).unwrap();
    }
    model.log.chunks(10_000).for_each(|entries| drop(store.apply(entries).unwrap()));
    store.snapshot_and_wait().unwrap();
    store
}

/// Returns the size of the filters and indexes.
fn warm(database: &Database, config: &StoreConfig) -> u64 {
    let warming = Warming::default();
    warming.run(&database.rocks, config, &|| true);
    warming.index_bytes(0)
}

#[test]
fn only_a_large_state_is_cold_and_only_until_its_first_warming_has_ended() {
    let (dir, config, warming) =
        (tempfile::tempdir().unwrap(), StoreConfig::default(), Warming::default());
    let are_cold = || [500 << 20, 2 << 30].map(|bytes| warming.is_cold(bytes, &config));
    assert!(warming.take_turn(2 << 30, &config) && !warming.take_turn(2 << 30, &config));
    assert_eq!(are_cold(), [false, true]);
    warming.run(&open(dir.path()).view().database().rocks, &config, &|| true);
    assert_eq!(are_cold(), [false, false]);
}

#[test]
fn tables_grow_once_they_could_not_all_stay_open_and_only_their_ends_are_warmed() {
    let (dir, config) =
        (tempfile::tempdir().unwrap(), StoreConfig { open_files_max: 4, ..StoreConfig::small() });
    let store = filled(dir.path(), &config);
    let database = store.view().database().clone();
    // No compaction may be under way when the size changes. It would go on writing small tables, and
    // `compact_all` passes over those that are written after it was called.
    database.rocks.compact_all();
    assert!(database.table_names().unwrap().len() > config.open_tables_max());
    store.manage_space().unwrap();
    database.rocks.compact_all();
    assert_eq!(database.table_names().unwrap().len(), 1);

    let bytes = warm(&database, &config);
    // The filter alone has 7 bits for each key.
    assert!((35_000..store.stats().table_bytes / 20).contains(&bytes), "{bytes} bytes");
    // The store may still be deleting those that were compacted.
    for table in files_named(database.path(), ".sst") {
        _ = std::fs::remove_file(table);
    }
    assert!(files_named(database.path(), ".sst").is_empty());
    assert_eq!(warm(&database, &config), 0);
    store.poll().unwrap();
}

/// The cache spreads the filters' pieces over its shards at random. With few pieces for each, one shard overflows by chance.
#[test]
fn under_one_new_key_in_a_hundred_needs_the_disk_even_after_all_old_rows_have_been_read() {
    const KEYS: u64 = 2_000_000;
    let key = |number: u64| format!("k{:016x}", number.wrapping_mul(0x9e37_79b9_7f4a_7c15));
    let dir = tempfile::tempdir().unwrap();
    let store =
        Store::open(dir.path(), StoreConfig::with_memory(4 << 20), Arc::new(|_| true)).unwrap();
    let database = store.view().database().clone();
    for first in (0..KEYS).step_by(1000) {
        let mut batch = Batch::default();
        (first..first + 1000).for_each(|it| batch.record(key(it).as_bytes(), b"row"));
        database.rocks.write(&batch, Index(0)).unwrap();
    }
    database.rocks.compact_all();
    let index_bytes = warm(&database, &StoreConfig::small());
    assert!(index_bytes < KEYS * 5 / 4, "{index_bytes} bytes");
    store.block_cache().resize(index_bytes * 3 / 2);

    let rows = database.rocks.view();
    // One row of most blocks, which are then not read again.
    (0..KEYS).step_by(100).for_each(|it| assert!(rows.get(key(it).as_bytes()).unwrap().is_some()));
    let is_missed = |it: &u64| {
        let is_absent = || rows.get(key(*it).as_bytes()).map(|row| row.is_none());
        without_waiting(OnMiss::GiveUp, is_absent).and_then(Result::ok) != Some(true)
    };
    let misses = (KEYS..2 * KEYS).filter(is_missed).count() as u64;
    assert!((1..KEYS / 100).contains(&misses), "{misses} misses");
}

#[test]
fn the_tables_of_ten_terabytes_can_all_stay_open() {
    let config = StoreConfig { open_files_max: 4096, ..StoreConfig::default() };
    let (table_bytes_of_2_tb, size) =
        (64_000_000_000, |bytes| config.grown_table_file_bytes(bytes));
    assert_eq!([size(0), size(table_bytes_of_2_tb)], [64 << 20; 2]);
    let table_bytes = 5 * table_bytes_of_2_tb;
    assert!(table_bytes / size(table_bytes) < config.open_tables_max() as u64 / 2);
}
