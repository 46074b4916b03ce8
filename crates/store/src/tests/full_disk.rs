//! A state whose disk is nearly full starts no work that would fill it.

use std::path::Path;

use tidemark_etcd::pb::DeleteRangeRequest;
use tidemark_kv::{Request, Table};

use super::{History, Serial, open, put};
use crate::{FetchPlan, Store};

const KEYS: usize = 4000;

/// It puts long random keys, and then deletes them one by one.
fn history() -> Serial {
    let (mut model, mut rng) = (Serial::default(), fastrand::Rng::with_seed(1));
    let keys: Vec<String> =
        (0..KEYS).map(|_| (0..500).map(|_| rng.alphanumeric()).collect()).collect();
    for key in &keys {
        model.run(&put(key.clone(), vec![1])).unwrap();
    }
    for key in keys {
        let delete = DeleteRangeRequest { key: key.into(), ..DeleteRangeRequest::default() };
        model.run(&Request::DeleteRange(delete)).unwrap();
    }
    model
}

/// A state that has applied so many entries, and compacted its tables.
fn compacted(path: &Path, model: &Serial, applied: usize) -> Store {
    let store = open(path);
    store.apply(&model.log[..applied]).unwrap();
    store.snapshot_and_wait().unwrap();
    store.view().database().rocks.compact_all();
    store.poll().unwrap();
    store
}

#[test]
fn after_a_restart_a_compaction_begins_only_if_the_remaining_rows_fit() {
    let model = history();
    for (deleted, fits) in [(KEYS / 10, false), (KEYS, true)] {
        let dir = tempfile::tempdir().unwrap();
        drop(compacted(dir.path(), &model, KEYS));
        let store = open(dir.path());
        store.set_free_space(store.poll().unwrap().table_bytes / 2, true);
        store.apply(&model.log[KEYS..KEYS + deleted]).unwrap();
        store.snapshot_and_wait().unwrap();
        let database = store.view().database().clone();
        let tables = database.table_names().unwrap();
        database.compact().unwrap();
        assert_eq!(database.table_names().unwrap() != tables, fits);
    }
}

#[test]
fn a_return_after_a_large_delete_writes_no_deletions_that_would_not_fit() {
    let (model, dir) = (history(), tempfile::tempdir().unwrap());
    let node = compacted(&dir.path().join("node"), &model, KEYS);
    let donor = compacted(&dir.path().join("donor"), &model, KEYS);
    // A donor that is short of space keeps no history.
    let old_bytes = node.stats().table_bytes;
    donor.set_free_space(old_bytes, true);
    donor.apply(&model.log[KEYS..]).unwrap();
    donor.snapshot_and_wait().unwrap();
    drop(donor);
    let donor = open(&dir.path().join("donor"));
    donor.view().database().rocks.compact_all();

    node.set_free_space(old_bytes / 2, true);
    let plan = FetchPlan { at_least: donor.progress().position.index, ..FetchPlan::default() };
    let staged = node.fetch(&donor, plan).unwrap();
    assert!(staged.listing.bytes() < old_bytes / 2);
    assert_eq!(node.install(staged), Ok(true));
    assert_eq!(model.assert_prefix(&node), 2 * KEYS as u64);
}

#[test]
fn the_room_that_a_state_asks_for_takes_the_deletion_of_all_its_keys() {
    let (model, dir) = (history(), tempfile::tempdir().unwrap());
    let store = compacted(dir.path(), &model, KEYS);
    store.manage_space().unwrap();
    let before = store.poll().unwrap();
    let room_bytes = before.deletion_space_bytes;
    store.set_free_space(room_bytes, true);
    store.view().database().rocks.pause_compactions(true);
    store.apply(&model.log[KEYS..]).unwrap();
    store.snapshot_and_wait().unwrap();
    let log_bytes: usize = model.log[KEYS..].iter().map(|entry| entry.payload.len()).sum();
    let taken_bytes = log_bytes as u64 + store.stats().table_bytes - before.table_bytes;
    assert!((before.compaction_space_bytes..room_bytes).contains(&taken_bytes), "{taken_bytes}");
}

/// Renewals do this. If their snapshot seemed not to fit, the log could never give its room back.
#[test]
fn a_snapshot_of_overwritten_rows_needs_room_only_for_their_last_versions() {
    let (dir, mut model) = (tempfile::tempdir().unwrap(), Serial::default());
    for number in 0..2000 {
        model.write_row(Table::Deadlines, format!("{}", number % 100).into(), Some("row".into()));
    }
    let store = open(dir.path());
    let [at_first, at_last] = [&model.log[..100], &model.log[100..]].map(|entries| {
        entries.chunks(100).for_each(|batch| drop(store.apply(batch).unwrap()));
        store.poll().unwrap()
    });
    assert!(at_last.snapshot_space_bytes < 2 * at_first.snapshot_space_bytes);
    store.snapshot_and_wait().unwrap();
    let written_bytes = store.poll().unwrap().table_bytes - at_last.table_bytes;
    assert!((1..=at_last.snapshot_space_bytes).contains(&written_bytes), "{written_bytes}");
}
