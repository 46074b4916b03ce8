//! A rescue forgets no missing span of an earlier one, and makes none where no row can be missing.

use std::fs;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use tempfile::TempDir;
use tidemark_kv::{Quarantine, Span, Table, ValueId};
use tidemark_log::{Index, Position, Term};

use super::{Serial, copy, files_named, flip, open, put};
use crate::{ReadableState, Store, replace_state};

fn newest_table(state: &Path) -> PathBuf {
    let [live, _] = ReadableState::databases_in(state).unwrap();
    files_named(&live.unwrap(), ".sst").pop().unwrap()
}

/// Rescues a copy of `state`, after `damage` to its newest table.
fn rescue(state: &Path, damage: impl FnOnce(&Path)) -> (ReadableState, TempDir) {
    let rescued = tempfile::tempdir().unwrap();
    copy(state, rescued.path());
    let table = newest_table(rescued.path());
    damage(&table);
    let readable = ReadableState::read(table.parent().unwrap(), &[], &mut drop).unwrap();
    replace_state(rescued.path(), Some(&readable)).unwrap();
    (readable, rescued)
}

fn remove(table: &Path) {
    fs::remove_file(table).unwrap();
}

fn sold_slots() -> (Serial, TempDir) {
    let (mut model, state) = (Serial::default(), tempfile::tempdir().unwrap());
    for number in 0..600 {
        model.run(&put(format!("slot/{number:05}"), "sold")).unwrap();
    }
    let store = open(state.path());
    store.apply(&model.log).unwrap();
    store.snapshot_and_wait().unwrap();
    (model, state)
}

/// Also returns a key in that span.
fn seed_with_a_span() -> (TempDir, Bytes) {
    let (readable, seed) = rescue(sold_slots().1.path(), |table| flip(table, 5000));
    (seed, readable.missing_spans()[0].first.clone())
}

fn begin_cluster(state: &Path, index: u64) -> Store {
    let (store, position) = (open(state), Position { term: Term(index), index: Index(index) });
    store.skip_to(position, r#"{"version":11}"#.into()).unwrap();
    store
}

fn assert_every_rescue_refuses(state: &Path, key: &[u8]) {
    let offsets = (0..newest_table(state).metadata().unwrap().len()).rev();
    for offset in offsets.step_by(150).take(30).map(Some).chain([None]) {
        let damage = |table: &Path| offset.map_or_else(|| remove(table), |at| flip(table, at));
        let (_, rescued) = rescue(state, damage);
        let policy = begin_cluster(rescued.path(), 9000).policy();
        assert!(policy.quarantine().spans().any(|it| it.contains(key)), "{offset:?}");
    }
}

#[test]
fn a_span_that_was_never_released_outlasts_damage_to_its_list() {
    let (state, key) = seed_with_a_span();
    begin_cluster(state.path(), 5000).view().database().rocks.compact_all();
    assert_every_rescue_refuses(state.path(), &key);
}

#[test]
fn the_spans_of_a_seed_outlast_damage_to_their_record() {
    let (seed, key) = seed_with_a_span();
    assert_every_rescue_refuses(seed.path(), &key);
}

#[test]
fn the_keys_of_a_seeds_ended_leases_outlast_damage_to_their_record() {
    let (_, seed) = sold_slots();
    let store = open(seed.path());
    store.note_ended_leases(&Quarantine::from_iter([Span::Key(b"hold")])).unwrap();
    store.snapshot_and_wait().unwrap();
    drop(store);
    assert_every_rescue_refuses(seed.path(), b"hold");
}

#[test]
fn a_lost_table_that_changed_no_key_leaves_no_span() {
    for table in [None, Some(Table::Settings), Some(Table::Keys), Some(Table::RangeTombstones)] {
        let (mut model, state) = sold_slots();
        let store = open(state.path());
        let collected = [ValueId { index: Index(1), ordinal: 0 }];
        store.view().database().rocks.delete_blob_tombstones(&collected).unwrap();
        if let Some(table) = table {
            model.write_row(table, "clear/1".into(), Some(Bytes::new()));
        }
        store.apply(&model.log[600..]).unwrap();
        store.snapshot_and_wait().unwrap();
        drop(store);
        let spans = rescue(state.path(), remove).0.missing_spans();
        let changes_keys = matches!(table, Some(Table::Keys | Table::RangeTombstones));
        assert_eq!(spans.iter().any(|it| it.contains(b"clear/1")), changes_keys, "{spans:?}");
        assert!(changes_keys || spans.is_empty(), "{spans:?}");

        open(state.path()).view().database().rocks.compact_all();
        let spans = rescue(state.path(), remove).0.missing_spans();
        assert!(spans.iter().any(|it| it.contains(b"slot/00001")), "{spans:?}");
    }
}

#[test]
fn a_backup_and_a_stopped_state_name_the_spans_that_were_never_released() {
    let (readable, state) = rescue(sold_slots().1.path(), |table| flip(table, 5000));
    let (spans, store) = (readable.missing_spans(), begin_cluster(state.path(), 5000));
    assert_eq!(spans.len(), 1);
    let backup = store.into_backup().unwrap();
    assert_eq!(backup.missing_spans().unwrap(), spans);
    let stopped = ReadableState::read(backup.path(), &[], &mut drop).unwrap();
    assert_eq!(stopped.unreleased_spans(), spans);
}
