//! A merge of the tables gives what RocksDB's iterator does, or fails.

use std::ops::ControlFlow;

use fastrand::Rng;
use rust_rocksdb::{IngestExternalFileOptions, SstFileWriter};

use super::resident::Rig;
use super::{files_named, flip};
use crate::rows::rocks::merge::{Merge, Tables};
use crate::rows::rocks::options::{block_cache, write_options};
use crate::rows::rocks::scan::{KeyRange, scan};
use crate::{StoreConfig, StoreError};

type Records = Vec<(Vec<u8>, Vec<u8>)>;

fn all_keys() -> KeyRange {
    Vec::new()..vec![u8::MAX]
}

fn scanned(rig: &Rig, keys: &KeyRange) -> Records {
    let mut records = Records::new();
    let add = |key: &[u8], value: &[u8]| {
        records.push((key.into(), value.into()));
        Ok(ControlFlow::Continue(()))
    };
    scan(rig.rocks.db(), keys, add).unwrap();
    records
}

/// It breaks off now and then, as a return does.
fn merged(mut merge: Merge<'_>, keys: &KeyRange, seed: u64) -> Result<Records, StoreError> {
    let (mut records, mut rng) = (Records::new(), Rng::with_seed(seed));
    loop {
        let mut broken_at = None;
        let end = merge.go_on(|key, value| {
            if rng.u8(..50) == 0 {
                broken_at = Some(key.to_vec());
                return ControlFlow::Break(());
            }
            records.push((key.into(), value.into()));
            ControlFlow::Continue(())
        })?;
        assert_eq!(&end, broken_at.as_ref().unwrap_or(&keys.end));
        if broken_at.is_none() {
            return Ok(records);
        }
    }
}

fn merged_now(rig: &Rig, keys: &KeyRange) -> Result<Records, StoreError> {
    merged(Tables::of(&rig.rocks).merge(keys)?, keys, 0)
}

/// Adds a table whose keys have no sequence numbers of their own, as those of a computed state do.
fn ingest(rig: &Rig, write: impl FnOnce(&mut SstFileWriter<'_>)) {
    let (config, path) = (StoreConfig::small(), rig.rocks.path().with_file_name("new.sst"));
    let options = write_options(&config, &block_cache(&config)).unwrap();
    let mut writer = SstFileWriter::create(&options);
    writer.open(&path).unwrap();
    write(&mut writer);
    writer.finish().unwrap();
    let mut how = IngestExternalFileOptions::default();
    how.set_move_files(true);
    rig.rocks.db().ingest_external_file_opts(&how, vec![path]).unwrap();
}

/// The old views make compactions keep several versions of a key, which then lie in neighbouring blocks and tables.
#[test]
fn a_merge_gives_what_rocksdb_does_through_flushes_and_compactions() {
    let mut most_levels = 0;
    for seed in 0..6 {
        let (mut rig, mut views) = (Rig::new(seed), Vec::new());
        for _ in 0..40 {
            let changes = rig.rng.u32(1..=rig.keys / 4);
            rig.flush(changes);
            views.push(rig.rocks.view());
            if views.len() > 12 {
                views.remove(rig.rng.usize(..views.len()));
            }
            if rig.rng.u8(..20) == 0 {
                rig.rocks.compact_all();
            }
            let files = rig.rocks.db().live_files().unwrap();
            most_levels = most_levels.max(files.chunk_by(|a, b| a.level == b.level).count());
            let mut bounds: Vec<_> = (0..4).map(|_| rig.key()).collect();
            let ends = files.into_iter().flat_map(|it| [it.start_key, it.end_key]).flatten();
            bounds.extend(rig.rng.choose_multiple(ends, 4));
            bounds.sort();
            let ranges = bounds.array_windows().map(|[start, end]| start.clone()..end.clone());
            for keys in ranges.filter(|it| !it.is_empty()).chain([all_keys()]) {
                let merge = Tables::of(&rig.rocks).merge(&keys).unwrap();
                let (found, expected) = (merged(merge, &keys, seed).unwrap(), scanned(&rig, &keys));
                assert!(found == expected, "seed {seed}, {keys:?}");
            }
        }
        let rows = merged_now(&rig, &(b"k".into()..b"l".into())).unwrap();
        assert!(rows.into_iter().eq(rig.records.clone()), "seed {seed}");
    }
    assert!(most_levels >= 3, "{most_levels}");
}

/// This table has several pieces of index, and takes many reads.
#[test]
fn a_merge_finds_any_range_in_a_large_table_that_lies_over_others() {
    let mut rig = Rig::new(0);
    rig.flush(20_000);
    rig.rocks.compact_all();
    let mut keys: Vec<_> = (0..20_000).map(|_| rig.key()).collect();
    keys.sort();
    keys.dedup();
    ingest(&rig, |table| keys.iter().for_each(|key| table.put(key, key.repeat(100)).unwrap()));
    for _ in 0..200 {
        let first = rig.rng.usize(..keys.len() - 1);
        let last = (first + rig.rng.usize(1..1000)).min(keys.len() - 1);
        let range = keys[first].clone()..keys[last].clone();
        assert!(merged_now(&rig, &range).unwrap() == scanned(&rig, &range), "{range:?}");
    }
}

#[test]
fn a_merge_outlives_its_tables_and_sees_no_later_write() {
    let (mut rig, keys) = (Rig::new(0), all_keys());
    (0..5).for_each(|_| rig.flush(5000));
    let (expected, merge) = (scanned(&rig, &keys), Tables::of(&rig.rocks).merge(&keys).unwrap());
    let mut batch = crate::rows::rocks::layout::Batch::default();
    expected.iter().step_by(2).for_each(|(key, _)| batch.remove_record(key));
    rig.rocks.write(&batch, tidemark_log::Index(0)).unwrap();
    rig.rocks.compact_all();
    assert!(merged(merge, &keys, 0).unwrap() == expected);
}

#[test]
fn a_merge_refuses_the_range_deletions_of_rocksdb() {
    let mut rig = Rig::new(0);
    rig.flush(5000);
    rig.rocks.pause_compactions(true);
    ingest(&rig, |table| table.delete_range(b"k2", b"k3").unwrap());
    for keys in [all_keys(), b"k25".into()..b"k26".into()] {
        assert!(merged_now(&rig, &keys).unwrap_err().is_damage());
    }
}

#[test]
fn a_damaged_table_fails_a_merge_or_changes_nothing() {
    let (mut rig, keys, mut failures) = (Rig::new(0), all_keys(), 0);
    rig.rocks.pause_compactions(true);
    rig.flush(5000);
    rig.rocks.compact_all();
    (0..3).for_each(|_| rig.flush(500));
    let expected = scanned(&rig, &keys);
    let live = rig.rocks.db().live_files().unwrap();
    let mut tables = files_named(rig.rocks.path(), ".sst");
    tables.retain(|path| live.iter().any(|it| path.ends_with(&it.name[1..])));
    tables.sort();
    for _ in 0..1000 {
        let path = &tables[rig.rng.usize(..tables.len())];
        let sound = std::fs::read(path).unwrap();
        let near_end = sound.len().saturating_sub(2000);
        let first = if rig.rng.bool() { 0 } else { near_end };
        let at = rig.rng.usize(first..sound.len());
        match rig.rng.u8(..10) {
            0 => std::fs::write(path, &sound[..at]).unwrap(),
            _ => flip(path, at as u64),
        }
        match merged_now(&rig, &keys) {
            Ok(found) => assert!(found == expected, "byte {at} of {}", path.display()),
            Err(error) => failures += usize::from(error.is_damage()),
        }
        std::fs::write(path, sound).unwrap();
    }
    assert!(failures > 700, "{failures}");
}
