//! What keeps a large state as quick as a small one.

use std::sync::Arc;

use super::{Serial, files_named, put};
use crate::rows::warming;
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

    let bytes = warming::warm(&database.rocks, &config, &|| true);
    // The filter alone has 10 bits for each key.
    assert!((50_000..store.stats().table_bytes / 20).contains(&bytes), "{bytes} bytes");
    // The store may still be deleting those that were compacted.
    for table in files_named(database.path(), ".sst") {
        _ = std::fs::remove_file(table);
    }
    assert!(files_named(database.path(), ".sst").is_empty());
    assert_eq!(warming::warm(&database.rocks, &config, &|| true), 0);
    store.poll().unwrap();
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
