//! Rows without hashes serve at once, and get their hashes in the background.

use std::time::Instant;

use super::checkpoint::fetch;
use super::{History, Serial, files_named, flip, open, put, remove_hashes_from_rows};
use crate::Store;
use crate::database::backfill::{Backfill, take_step};
use crate::rows::rocks::Record;
use crate::rows::rocks::layout::ROW;

fn rows_of(store: &Store) -> Vec<Record> {
    super::records_of(store, ROW)
}

/// Gives `store` ten rows without hashes, and returns them as they would be with those.
fn fill(store: &Store, model: &mut Serial) -> Vec<Record> {
    for number in 0..10 {
        model.run(&put(format!("key{number}"), vec![number; 1000])).unwrap();
    }
    store.apply(&model.log).unwrap();
    let rows = rows_of(store);
    remove_hashes_from_rows(store);
    assert_ne!(rows_of(store), rows);
    rows
}

/// Takes up to `count` steps of one row each, and returns the last one's outcome.
fn take_steps(store: &Store, count: usize) -> Option<Backfill> {
    let database = store.view().database().clone();
    (0..count).fold(None, |_, _| take_step(&database.rocks, &database.blobs, Instant::now()).ok())
}

#[test]
fn the_backfill_goes_on_from_its_place_after_a_crash_and_after_a_transfer() {
    let (dirs, mut model) = ([(); 2].map(|()| tempfile::tempdir().unwrap()), Serial::default());
    let store = open(dirs[0].path());
    let expected = fill(&store, &mut model);
    take_steps(&store, 3);
    store.snapshot_and_wait().unwrap();
    take_steps(&store, 4);
    drop(store);

    let (store, receiver) = (open(dirs[0].path()), open(dirs[1].path()));
    model.assert_prefix(&store);
    take_steps(&store, 2);
    assert_eq!(receiver.install(fetch(&store, &receiver)), Ok(true));
    assert_eq!(take_steps(&receiver, 4), Some(Backfill::Unfinished));
    assert_eq!(take_steps(&receiver, 1), Some(Backfill::Finished));
    assert_eq!((rows_of(&receiver), model.assert_prefix(&receiver)), (expected, 10));
}

#[test]
fn the_backfill_copies_no_hash_from_a_damaged_slot_and_waits_for_its_value() {
    let (dir, mut model) = (tempfile::tempdir().unwrap(), Serial::default());
    let store = open(dir.path());
    let expected = fill(&store, &mut model);
    let flip_a_hash = || flip(&files_named(dir.path(), ".slots")[0], 4 * 28 + 20);
    flip_a_hash();
    assert_eq!(take_steps(&store, 10), None);
    flip_a_hash();
    assert_eq!(take_steps(&store, 6), Some(Backfill::Finished));
    assert_eq!(rows_of(&store), expected);
}
