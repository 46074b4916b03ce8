//! Whatever happens to the state's files, it is right at the position it claims or reported.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use fastrand::Rng;
use tempfile::TempDir;
use tidemark_etcd::pb::RangeRequest;
use tidemark_kv::{Refusal, Request, prefetch, read};

use super::{
    History, Serial, contents, copy, everything, files, files_named, flip, make_unreachable, open,
    put,
};
use crate::{Store, StoreConfig, StoreError, verify_state};

/// A stopped state of three snapshots, too few for a compaction.
fn stopped_state() -> (Serial, TempDir) {
    let dir = tempfile::tempdir().unwrap();
    let (mut model, mut rng, store) = (Serial::default(), Rng::with_seed(1), open(dir.path()));
    for _ in 0..3 {
        store.apply(&model.fill(&mut rng, 100)).unwrap();
        store.snapshot_and_wait().unwrap();
    }
    (model, dir)
}

fn scrub(store: &Store) -> Result<u64, StoreError> {
    let (mut scrub, mut total) = (store.scrub()?, 0);
    while let Some(bytes) = scrub.step()? {
        total += bytes as u64;
    }
    Ok(total)
}

/// Whether the store has reported a damaged blob file. It must have gone on working beside that.
fn has_found_bad_values(store: &Store) -> bool {
    // What has been found is reported once the collector has tried to repair it.
    let collected = store.collect_garbage_now();
    let has_found = store.damage().found_files > 0;
    if has_found {
        collected.unwrap();
        store.poll().unwrap();
    }
    has_found
}

/// The index at which a damaged copy of the state is intact, or `None` if the damage is reported.
fn after(model: &Serial, state: &Path, file: &Path, damage: impl FnOnce(&Path)) -> Option<u64> {
    let dir = tempfile::tempdir().unwrap();
    copy(state, dir.path());
    damage(&dir.path().join(file.strip_prefix(state).unwrap()));
    let tables = files_named(dir.path(), ".sst").len();
    let (store, damage) =
        Store::open_or_discard(dir.path(), StoreConfig::small(), Arc::new(|_| true)).unwrap();
    if damage.is_some() {
        assert_eq!(model.assert_prefix(&store), 0);
        assert!(!files(&dir.path().join("damaged")).is_empty(), "the damaged files are kept");
        assert_eq!(files_named(&dir.path().join("damaged"), ".sst").len(), tables);
        return None;
    }
    let is_blob_file = file.extension().is_some_and(|it| it == "values" || it == "slots");
    let index = match contents(&store.view()) {
        Ok(_) => Some(model.assert_prefix(&store)),
        Err(refusal) => {
            assert_eq!(refusal, Refusal::StateUnreadable);
            assert!(
                if is_blob_file {
                    has_found_bad_values(&store)
                } else {
                    store.poll().unwrap_err().is_damage()
                },
                "{:?}",
                store.poll()
            );
            None
        }
    };
    let scrubbed =
        scrub(&store).inspect_err(|error| assert!(error.is_damage() && !is_blob_file, "{error}"));
    scrubbed.ok().and(index).filter(|_| !has_found_bad_values(&store))
}

/// Such values all have the same CRC, and these lie 256 bytes apart. There are more of them than a
/// search reads at a time.
#[test]
fn a_flipped_offset_does_not_lead_to_another_value_that_ends_with_its_own_crc() {
    let (dir, mut model) = (tempfile::tempdir().unwrap(), Serial::default());
    for number in 0..200 {
        let mut value = vec![number; 252];
        value.extend(crate::files::checksum::crc32c(&value).to_le_bytes());
        model.run(&put(format!("key{number:03}"), value)).unwrap();
    }
    let store = open(dir.path());
    store.apply(&model.log).unwrap();
    store.snapshot_and_wait().unwrap();
    drop(store);
    let slots = files_named(dir.path(), ".slots").remove(0);
    for slot in [0, 1, 69, 70, 139, 140, 141, 199] {
        // This moves the slot's offset by 1,024 bytes.
        assert_eq!(after(&model, dir.path(), &slots, |file| flip(file, slot * 28 + 13)), None);
    }
}

/// Neither the CRC of such a value nor that of its file changes when another one takes its place.
#[test]
fn a_misdirected_write_of_values_that_end_with_their_own_crc_is_found_by_a_read_and_by_the_scrub() {
    let (dir, mut model) = (tempfile::tempdir().unwrap(), Serial::default());
    for number in 0..200 {
        let mut value = vec![number; 252];
        value.extend(crate::files::checksum::crc32c(&value).to_le_bytes());
        model.run(&put(format!("key{number:03}"), value)).unwrap();
    }
    let store = open(dir.path());
    store.apply(&model.log).unwrap();
    store.snapshot_and_wait().unwrap();
    drop(store);
    let values = files_named(dir.path(), ".values").remove(0);
    let misdirect = |file: &Path| {
        let mut bytes = fs::read(file).unwrap();
        bytes.copy_within(4096..8192, 8192);
        fs::write(file, bytes).unwrap();
    };
    assert_eq!(after(&model, dir.path(), &values, misdirect), None);

    misdirect(&values);
    let store = open(dir.path());
    scrub(&store).unwrap();
    assert!(has_found_bad_values(&store));
}

#[test]
fn damage_to_the_empty_replacement_does_not_displace_the_damaged_state_that_was_kept() {
    let dir = tempfile::tempdir().unwrap();
    let open = || Store::open_or_discard(dir.path(), StoreConfig::small(), Arc::new(|_| true));
    drop(open().unwrap());
    for damage in ["first", "second"] {
        let mut databases = fs::read_dir(dir.path()).unwrap().map(|it| it.unwrap().path());
        let live = databases.find(|it| it.join("CURRENT").exists() && !it.ends_with("damaged"));
        fs::write(live.unwrap().join("CURRENT"), damage).unwrap();
        assert!(open().unwrap().1.is_some());
    }
    assert_eq!(fs::read_to_string(dir.path().join("damaged/CURRENT")).unwrap(), "first");
}

#[test]
fn a_state_that_did_not_open_is_tried_again_and_kept_until_its_replacement_has_caught_up() {
    let (model, dir) = stopped_state();
    let open = || Store::open_or_discard(dir.path(), StoreConfig::small(), Arc::new(|_| true));
    let flip_current = || {
        let is_full = |it: &PathBuf| !files_named(it.parent().unwrap(), ".sst").is_empty();
        flip(&files_named(dir.path(), "CURRENT").into_iter().find(is_full).unwrap(), 0);
    };
    flip_current();
    assert!(open().unwrap().1.is_some());
    assert_eq!(model.assert_prefix(&open().unwrap().0), 0);
    flip_current();
    assert_eq!(model.assert_prefix(&open().unwrap().0), 300);

    flip_current();
    let store = open().unwrap().0;
    for entries in model.log.chunks(100) {
        store.apply(entries).unwrap();
        store.snapshot_and_wait().unwrap();
        assert!(Store::keeps_damaged_state(dir.path()));
    }
    store.delete_leftovers().unwrap();
    assert!(!Store::keeps_damaged_state(dir.path()) && !dir.path().join("aside").exists());
}

/// The log can rebuild only a part of the state, and the replacement then fails to open too.
#[test]
fn a_state_that_did_not_open_is_tried_again_while_it_is_ahead_of_its_replacement() {
    for does_replacement_fail in [false, true] {
        let (model, dir) = stopped_state();
        let open = || Store::open_or_discard(dir.path(), StoreConfig::small(), Arc::new(|_| true));
        let flip_list = |part: &str| {
            let is_there = |it: &PathBuf| it.to_str().unwrap().contains(part);
            flip(&files_named(dir.path(), "VALUES").into_iter().find(is_there).unwrap(), 0);
        };
        flip_list("/db-");
        let store = open().unwrap().0;
        store.apply(&model.log[..100]).unwrap();
        store.snapshot_and_wait().unwrap();
        drop(store);
        assert_eq!(model.assert_prefix(&open().unwrap().0), 100);
        if does_replacement_fail {
            flip_list("/db-");
            assert_eq!(model.assert_prefix(&open().unwrap().0), 0);
        }
        flip_list("/damaged");
        assert_eq!(model.assert_prefix(&open().unwrap().0), 300);
    }
}

#[test]
fn a_damaged_state_is_set_aside_although_no_state_has_taken_its_place() {
    let (_, dir) = stopped_state();
    let current = files_named(dir.path(), "CURRENT").remove(0);
    fs::rename(current.parent().unwrap(), dir.path().join("damaged")).unwrap();
    let aside = Store::set_aside_unopened(dir.path()).unwrap().unwrap();
    assert!(!Store::keeps_damaged_state(dir.path()) && !files_named(&aside, ".sst").is_empty());
}

#[test]
fn a_damaged_state_is_set_aside_with_the_empty_one_that_has_taken_its_place() {
    let (_, dir) = stopped_state();
    flip(&files_named(dir.path(), "CURRENT")[0], 0);
    let opened = Store::open_or_discard(dir.path(), StoreConfig::small(), Arc::new(|_| true));
    let aside = opened.unwrap().0.set_aside().unwrap().unwrap();
    assert!(!Store::keeps_damaged_state(dir.path()) && !files_named(&aside, ".sst").is_empty());
}

#[test]
fn a_damaged_state_whose_list_cannot_be_read_for_now_is_not_deleted() {
    let (_, dir) = stopped_state();
    let damaged = dir.path().join("damaged");
    fs::rename(files_named(dir.path(), "CURRENT")[0].parent().unwrap(), &damaged).unwrap();
    let store = open(dir.path());
    let _undo = make_unreachable(&damaged.join("VALUES"));
    store.delete_leftovers().unwrap();
    assert!(!files_named(&dir.path().join("aside"), ".sst").is_empty());
}

/// A rescue would delete it without setting it aside, and the node's next cluster would use its values.
#[test]
fn a_damaged_state_that_cannot_be_examined_is_not_taken_for_none() {
    let (_, dir) = stopped_state();
    let _undo = make_unreachable(&dir.path().join("damaged"));
    assert!(Store::keeps_damaged_state(dir.path()));
    crate::replace_state(dir.path(), None).unwrap_err();
    crate::set_damaged_state_aside(dir.path()).unwrap_err();
    Store::set_aside_unopened(dir.path()).unwrap_err();
}

fn cut(file: &Path, length: u64) {
    fs::File::options().write(true).open(file).unwrap().set_len(length).unwrap();
}

#[test]
fn a_missing_short_or_corrupt_file_is_reported() {
    let (model, dir) = stopped_state();
    let mut rng = Rng::with_seed(2);
    for file in files(dir.path()) {
        let (name, length) =
            (file.file_name().unwrap().to_str().unwrap(), file.metadata().unwrap().len());
        let holds_data = [".sst", ".values", ".slots", "VALUES"].iter().any(|it| name.contains(it));
        let essential = holds_data || name == "CURRENT" || name.starts_with("MANIFEST");
        let removed = after(&model, dir.path(), &file, |file| fs::remove_file(file).unwrap());
        assert_eq!(removed, (!essential).then_some(300), "{name}");
        if length == 0 {
            continue;
        }
        for offset in [0, length - 1, rng.u64(..length), rng.u64(..length)] {
            let flipped = after(&model, dir.path(), &file, |file| flip(file, offset));
            let short = after(&model, dir.path(), &file, |file| cut(file, offset));
            assert!(!holds_data || (flipped, short) == (None, None), "{name} at {offset}");
        }
    }
}

/// RocksDB would open an older state, and delete the tables of the newer one.
#[test]
fn a_manifest_that_is_cut_short_or_has_bad_bytes_costs_no_snapshot_or_table_unnoticed() {
    let (model, dir) = stopped_state();
    let [manifest] = &files_named(dir.path(), "MANIFEST")[..] else { panic!() };
    let length = manifest.metadata().unwrap().len();
    let cuts = (0..length).map(|at| after(&model, dir.path(), manifest, |file| cut(file, at)));
    // The last record is RocksDB's own bookkeeping, so a cut just before it loses nothing.
    assert_eq!(cuts.flatten().collect::<Vec<_>>(), [300]);
    for at in (0..=length as usize - 50).rev().step_by(50) {
        let zero = |file: &Path| {
            let mut bytes = fs::read(file).unwrap();
            bytes[at..at + 50].fill(0);
            fs::write(file, bytes).unwrap();
        };
        assert_eq!(after(&model, dir.path(), manifest, zero), None, "zeroes at {at}");
    }
}

#[test]
fn verifying_a_stopped_state_finds_corruption_and_changes_nothing() {
    let (model, dir) = stopped_state();
    let read_all = || files(dir.path()).into_iter().map(|file| (fs::read(&file).unwrap(), file));
    let before: Vec<_> = read_all().collect();
    assert_eq!(verify_state(dir.path(), |_| {}), Ok(model.state.progress()));
    assert!(read_all().eq(before));
    flip(&files_named(dir.path(), ".values")[1], 5000);
    assert!(verify_state(dir.path(), |_| {}).unwrap_err().is_damage());
}

#[test]
fn a_deleted_directory_is_an_empty_state() {
    let (model, dir) = stopped_state();
    fs::remove_dir_all(dir.path()).unwrap();
    assert_eq!(model.assert_prefix(&open(dir.path())), 0);
}

#[test]
fn puts_and_counts_never_read_a_large_value() {
    let (model, dir) = stopped_state();
    for values in files_named(dir.path(), ".values") {
        fs::write(&values, vec![0; values.metadata().unwrap().len() as usize]).unwrap();
    }
    let store = open(dir.path());
    for kv in contents(&model.state).unwrap() {
        assert!(prefetch(&store.view(), &put(kv.key, "new")).refusal().is_none());
    }
    let keys = Request::Range(RangeRequest { keys_only: true, ..everything() });
    assert_eq!(read(&store.view(), &keys), read(&model.state, &keys));
    assert_eq!(contents(&store.view()), Err(Refusal::StateUnreadable));
}

#[test]
fn the_scrub_writes_a_damaged_list_of_values_again() {
    let (model, dir) = stopped_state();
    let store = open(dir.path());
    flip(&files_named(dir.path(), "VALUES")[0], 20);
    scrub(&store).unwrap();
    drop(store);
    assert_eq!(model.assert_prefix(&open(dir.path())), 300);
}

#[test]
fn the_scrub_reads_every_byte_and_ignores_files_that_compaction_replaced() {
    let (mut model, dir) = stopped_state();
    let (store, mut rng) = (open(dir.path()), Rng::with_seed(3));
    let data = [".sst", ".values", ".slots"].map(|kind| files_named(dir.path(), kind)).concat();
    assert_eq!(scrub(&store), Ok(data.iter().map(|file| file.metadata().unwrap().len()).sum()));

    let mut pass = store.scrub().unwrap();
    for _ in 0..250 {
        store.apply(&model.fill(&mut rng, 50)).unwrap();
        store.snapshot_and_wait().unwrap();
        scrub(&store).unwrap();
    }
    assert!(data.iter().any(|file| !file.exists()));
    while pass.step().unwrap().is_some() {}
    store.poll().unwrap();
}

/// The MANIFEST has the first key of each table, so a long key makes a long record.
#[test]
fn a_manifest_whose_records_cross_its_blocks_is_read() {
    let (dir, mut model) = (tempfile::tempdir().unwrap(), Serial::default());
    for at in 0..4 {
        let store = open(dir.path());
        model.run_unvalidated(&put("k".repeat((20 << 10) + at), "")).unwrap();
        store.apply(&model.log[at..]).unwrap();
        store.snapshot_and_wait().unwrap();
        scrub(&store).unwrap();
    }
    assert_eq!(model.assert_prefix(&open(dir.path())), 4);
    assert!(files_named(dir.path(), "MANIFEST")[0].metadata().unwrap().len() > 64 << 10);
}

#[test]
fn passes_that_are_always_cut_short_still_come_to_every_file() {
    let (_, state) = stopped_state();
    for file in [".values", ".slots"].map(|kind| files_named(state.path(), kind)).concat() {
        let dir = tempfile::tempdir().unwrap();
        copy(state.path(), dir.path());
        flip(&dir.path().join(file.strip_prefix(state.path()).unwrap()), 100);
        let store = open(dir.path());
        let finds_rot = |_| {
            let mut pass = store.scrub().unwrap();
            for _ in 0..3 {
                pass.step().unwrap();
            }
            has_found_bad_values(&store)
        };
        assert!((0..500).any(finds_rot), "{file:?}");
    }
}

#[test]
fn a_pass_goes_on_where_it_was_before_a_restart_and_still_reads_every_file() {
    let (dir, mut model) = (tempfile::tempdir().unwrap(), Serial::default());
    let store = open(dir.path());
    for key in 0..12 {
        let value = vec![1; (1 << 20) + key * 100];
        model.run(&put(format!("key{key}"), value)).unwrap();
        store.apply(&model.log[key..]).unwrap();
    }
    store.snapshot_and_wait().unwrap();
    // The last piece of each large file has a size of its own, which shows the order of the files.
    let order = |store: &Store, count| -> Vec<_> {
        let mut pass = store.scrub().unwrap();
        let pieces = std::iter::from_fn(|| pass.step().unwrap());
        let ends = pieces.filter(|bytes| (100..=1100).contains(bytes) && bytes % 100 == 0);
        ends.take(count).collect()
    };
    let before = order(&store, 6);
    drop(store);
    let after = order(&open(dir.path()), usize::MAX);
    assert_eq!(after.len(), 11);
    // The sixth file was not finished.
    assert_eq!((after[0], &after[6..]), (before[5], &before[..5]));
}

#[test]
fn a_directory_deleted_under_a_running_state_is_rebuilt_either_way() {
    let (model, donor) = stopped_state();
    let donor = open(donor.path());
    for from_a_peer in [false, true] {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("state");
        let store = open(&path);
        store.apply(&model.log[..100]).unwrap();
        fs::remove_dir_all(&path).unwrap();
        assert!(store.snapshot_and_wait().unwrap_err().is_damage());
        if from_a_peer {
            assert_eq!(store.install(super::checkpoint::fetch(&donor, &store)), Ok(true));
        } else {
            store.discard().unwrap();
            store.apply(&model.log).unwrap();
        }
        super::checkpoint::back_up(&store);
        drop(store);
        assert_eq!(model.assert_prefix(&open(&path)), 300);
    }
}
