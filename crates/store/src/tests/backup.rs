//! A backup has every value or says which it lacks, and harms no earlier one.

use std::fs;
use std::ops::Range;
use std::path::Path;
use std::sync::mpsc::channel;
use std::time::Duration;

use parking_lot::Mutex;
use tempfile::TempDir;
use tidemark_kv::{ValueId, kind};
use tidemark_log::Index;

use super::checkpoint::back_up;
use super::{History, Serial, files, files_named, flip, open, put, remove_hashes_from_rows};
use crate::files::checksum::crc32c;
use crate::{
    Backup, Donors, FetchPlan, FileInfo, Holding, ReadableState, StateReply, StateRequest, Store,
    StoreError, ValueReply, ValueRequest, replace_state,
};

/// A store whose answers are replaced by those of a function.
struct Answering<F>(F);

impl<F: Fn(&StateRequest) -> StateReply + Sync> Donors for Answering<F> {
    fn ask(&self, _donor: usize, request: &StateRequest) -> Result<StateReply, String> {
        Ok(self.0(request))
    }
}

/// A store with a snapshot of a hundred keys, whose values take 1,000 bytes each.
fn filled() -> (Serial, Store, TempDir) {
    let (dir, mut model) = (tempfile::tempdir().unwrap(), Serial::default());
    for number in 0..100 {
        model.run(&put(format!("key{number:03}"), vec![number; 1000])).unwrap();
    }
    let store = open(dir.path());
    store.apply(&model.log).unwrap();
    store.snapshot_and_wait().unwrap();
    (model, store, dir)
}

fn assert_restores(backup: &Backup, model: &Serial) {
    let dir = tempfile::tempdir().unwrap();
    let store = open(dir.path());
    store.restore(backup, &mut drop).unwrap();
    assert_eq!(model.assert_prefix(&store), model.log.len() as u64);
}

#[test]
fn a_list_that_leaves_values_out_gives_neither_a_backup_nor_a_state() {
    let (_, store, _dir) = filled();
    let donor = Answering(|request: &StateRequest| match request.clone() {
        StateRequest::Values(checkpoint, ValueRequest::Slots { ids, horizon }) => {
            let ids = ValueId { index: Index(65), ordinal: 0 }.max(*ids.start())..=*ids.end();
            store.answer(&StateRequest::Values(checkpoint, ValueRequest::Slots { ids, horizon }))
        }
        request => store.answer(&request),
    });
    let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let backup = Store::back_up(&donor, FetchPlan::default(), None, dirs[0].path()).map(drop);
    let state = open(dirs[1].path()).fetch(&donor, FetchPlan::default()).map(drop);
    for refusal in [backup, state].map(Result::unwrap_err) {
        assert!(refusal.to_string().contains("has no value"), "{refusal}");
    }
}

#[test]
fn a_checkpoint_that_lists_a_blob_file_is_refused_and_harms_no_base() {
    const JUNK: &[u8] = b"overwritten";
    let (_, store, _dir) = filled();
    let (base, _work) = back_up(&store);
    let read_base = || files(base.path()).iter().map(|it| fs::read(it).unwrap()).collect();
    let before: Vec<_> = read_base();
    for name in ["000000.values", "000000.slots", "VALUES", "DAMAGE"] {
        let donor = Answering(|request: &StateRequest| match (request, store.answer(request)) {
            (_, StateReply::Checkpoint(mut listing)) => {
                let (size, crc) = (JUNK.len() as u64, crc32c(JUNK));
                listing.files.push(FileInfo { name: name.into(), size, crc });
                StateReply::Checkpoint(listing)
            }
            (StateRequest::Piece { .. }, StateReply::Declined(_)) => StateReply::Piece(JUNK.into()),
            (_, reply) => reply,
        });
        let work = tempfile::tempdir().unwrap();
        let taken = Store::back_up(&donor, FetchPlan::default(), Some(&base), work.path());
        assert!(read_base() == before, "{name} has overwritten the base");
        assert!(matches!(taken, Err(StoreError::Donor { .. })), "{name}: {taken:?}");
    }
}

#[test]
fn a_value_that_a_base_or_an_earlier_try_lacks_is_fetched_once_the_node_has_it_again() {
    let (model, store, dir) = filled();
    let plan = FetchPlan { takes_what_there_is: true, ..FetchPlan::default() };
    let works = [(); 3].map(|()| tempfile::tempdir().unwrap());
    let values = &files_named(dir.path(), ".values")[0];
    flip(values, 7500);
    let [base, _] = [0, 1].map(|at| Store::back_up(&store, plan, None, works[at].path()).unwrap());
    assert_eq!(base.damage().revisions, [Index(8)]);

    flip(values, 7500);
    for (base, work) in [(Some(&base), &works[2]), (None, &works[1])] {
        let backup = Store::back_up(&store, FetchPlan::default(), base, work.path()).unwrap();
        assert_eq!(backup.damage().missing_values, 0);
        assert_restores(&backup, &model);
    }
}

/// The file with the hole is written again. Meanwhile the node has lost another of its values.
#[test]
fn a_value_that_a_base_or_an_earlier_try_has_is_kept_although_the_node_has_lost_it() {
    let (model, store, dir) = filled();
    let plan = FetchPlan { takes_what_there_is: true, ..FetchPlan::default() };
    let works = [(); 3].map(|()| tempfile::tempdir().unwrap());
    let values = &files_named(dir.path(), ".values")[0];
    flip(values, 7500);
    let [base, _] = [0, 1].map(|at| Store::back_up(&store, plan, None, works[at].path()).unwrap());

    flip(values, 7500);
    flip(values, 9500);
    for (base, work) in [(None, &works[1]), (Some(&base), &works[2])] {
        let backup = Store::back_up(&store, plan, base, work.path()).unwrap();
        assert_eq!(backup.damage().revisions, []);
        assert_restores(&backup, &model);
    }
}

/// The first try is killed before it has saved its list.
#[test]
fn a_value_in_a_file_that_an_earlier_try_never_listed_is_kept_although_the_node_has_lost_it() {
    let (model, store, dir) = filled();
    let plan = FetchPlan { takes_what_there_is: true, ..FetchPlan::default() };
    let work = tempfile::tempdir().unwrap();
    Store::back_up(&store, plan, None, work.path()).unwrap();
    fs::remove_file(Backup::values_under(work.path())[0].join("VALUES")).unwrap();

    flip(&files_named(dir.path(), ".values")[0], 7500);
    let backup = Store::back_up(&store, plan, None, work.path()).unwrap();
    assert_eq!(backup.damage().revisions, []);
    assert_restores(&backup, &model);
}

#[test]
fn a_damaged_value_is_taken_by_its_hash_from_a_base_of_either_version() {
    for is_base_old in [false, true] {
        let (model, store, dir) = filled();
        let plan = FetchPlan { takes_what_there_is: true, ..FetchPlan::default() };
        let works = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let base = Store::back_up(&store, plan, None, works[0].path()).unwrap();
        if is_base_old {
            store.view().database().blobs.downgrade_backup(base.path());
        }
        flip(&files_named(dir.path(), ".values")[0], 7500);

        let backup = Store::back_up(&store, plan, Some(&base), works[1].path()).unwrap();
        assert_eq!(backup.damage().revisions, []);
        assert_restores(&backup, &model);
    }
}

/// One of its values was lost before it was taken.
#[test]
fn a_backup_with_the_slots_of_version_2_is_restored_unless_a_value_fails_its_crc() {
    let (model, store, dir) = filled();
    flip(&files_named(dir.path(), ".values")[0], 7500);
    let plan = FetchPlan { takes_what_there_is: true, ..FetchPlan::default() };
    let dirs = [(); 3].map(|()| tempfile::tempdir().unwrap());
    let backup = Store::back_up(&store, plan, None, dirs[0].path()).unwrap();
    store.view().database().blobs.downgrade_backup(backup.path());
    let mut listing = backup.listing().clone();
    for file in &mut listing.files {
        let bytes = fs::read(backup.path().join(&file.name)).unwrap();
        (file.size, file.crc) = (bytes.len() as u64, crc32c(&bytes));
    }
    fs::write(backup.path().join(Backup::LISTING), listing.encode()).unwrap();
    let backup = Backup::load(backup.path()).unwrap();

    let (restored, mut model) = (open(dirs[1].path()), model);
    restored.restore(&backup, &mut drop).unwrap();
    assert_eq!(restored.damage().revisions, [Index(8)]);
    model.run(&put("key007", "again")).unwrap();
    restored.apply(&model.log[100..]).unwrap();
    assert_eq!(model.assert_prefix(&restored), 101);

    flip(&files_named(backup.path(), ".values")[0], 9500);
    assert!(open(dirs[2].path()).restore(&backup, &mut drop).unwrap_err().is_damage());
}

/// A hundred puts of 1,000 bytes, which end with their own CRC and so all have the same one. Those with
/// the `odd` numbers have other values than usual.
fn self_checked_history(odd: Range<u8>) -> Serial {
    let mut model = Serial::default();
    for number in 0..100 {
        let mut value = vec![number + 100 * u8::from(odd.contains(&number)); 996];
        value.extend(crc32c(&value).to_le_bytes());
        model.run(&put(format!("key{number:03}"), value)).unwrap();
    }
    model
}

/// A state with the hundred values of `model`, of which these were damaged before it was converted from version 2.
fn damaged_before_the_conversion(model: &Serial, numbers: Range<u64>) -> TempDir {
    let dir = tempfile::tempdir().unwrap();
    let store = open(dir.path());
    store.apply(&model.log).unwrap();
    store.snapshot_and_wait().unwrap();
    remove_hashes_from_rows(&store);
    store.view().database().blobs.downgrade();
    drop(store);
    for number in numbers {
        flip(&files_named(dir.path(), ".values")[0], number * 1000 + 500);
    }
    drop(open(dir.path()));
    dir
}

/// A backup of the first hundred entries of `model`.
fn base_of(model: &Serial) -> (Backup, TempDir) {
    let dir = tempfile::tempdir().unwrap();
    let store = open(dir.path());
    store.apply(&model.log[..100]).unwrap();
    back_up(&store)
}

fn read_state(state: &Path) -> ReadableState {
    let [live, _] = ReadableState::databases_in(state).unwrap();
    let readable = ReadableState::read(&live.unwrap(), &[], &mut |_| {}).unwrap();
    assert!(!readable.lost_values().is_empty());
    readable
}

fn assert_rescues_all(state: &Path, readable: &ReadableState, model: &Serial) {
    assert_eq!(readable.lost_values(), [], "it is not taken");
    replace_state(state, Some(readable)).unwrap();
    assert_eq!(model.assert_prefix(&open(state)), model.log.len() as u64);
}

/// The base has the right value, or another with its CRC. All other values agree, so nothing tells the two apart.
#[test]
fn neither_a_backup_nor_a_rescue_takes_a_value_whose_hash_is_unknown_from_its_base() {
    for (number, is_forked) in [(7, true), (7, false), (99, true), (99, false)] {
        let (base, _work) = base_of(&self_checked_history(number..number + u8::from(is_forked)));
        let (model, number) = (self_checked_history(0..0), u64::from(number));
        let state = damaged_before_the_conversion(&model, number..number + 1);
        assert!(!read_state(state.path()).supply_from(&[base.path().into()]).unwrap());

        let plan = FetchPlan { takes_what_there_is: true, ..FetchPlan::default() };
        let work = tempfile::tempdir().unwrap();
        let backup = Store::back_up(&open(state.path()), plan, Some(&base), work.path()).unwrap();
        assert_eq!(backup.damage().revisions, [Index(number + 1)]);
        assert_eq!(base.verify(&mut |_| {}), Ok(Vec::new()), "the base keeps its copy");
    }
}

#[test]
fn a_state_of_version_2_is_verified_and_rescued_whole_although_its_list_is_lost() {
    let (model, dir) = (self_checked_history(0..0), tempfile::tempdir().unwrap());
    let store = open(dir.path());
    store.apply(&model.log).unwrap();
    remove_hashes_from_rows(&store);
    store.view().database().blobs.downgrade();
    let database = store.view().database().path().to_owned();
    drop(store);
    assert_eq!(crate::verify_state(dir.path(), |_| {}), Ok(model.state.progress()));
    std::fs::remove_file(database.join("VALUES")).unwrap();
    let readable = ReadableState::read(&database, &[], &mut |_| {}).unwrap();
    assert_rescues_all(dir.path(), &readable, &model);
}

#[test]
fn a_rescue_takes_a_value_whose_slot_is_lost_from_a_base_by_the_hash_in_its_row() {
    for is_file_gone in [false, true] {
        let (mut model, store, dir) = filled();
        let (base, _work) = back_up(&store);
        model.append(kind::MEMBERSHIP, "members".into());
        store.apply(&model.log[100..]).unwrap();
        store.snapshot_and_wait().unwrap();
        drop(store);
        let slots = &files_named(dir.path(), ".slots")[0];
        if is_file_gone {
            fs::remove_file(slots).unwrap();
        } else {
            flip(slots, 99 * 28 + 20);
        }

        let mut readable = read_state(dir.path());
        readable.supply_from(&[base.path().into()]).unwrap();
        assert_rescues_all(dir.path(), &readable, &model);
    }
}

/// Each of these makes the next try do without the file that the first has fetched.
#[test]
fn a_fetched_value_outlasts_damage_beside_it_and_a_node_that_has_forgotten_its_cluster() {
    for mishap in [".values", ".slots", "VALUES", "cluster"] {
        let (model, store, dir) = filled();
        let plan = FetchPlan { takes_what_there_is: true, history: 7, ..FetchPlan::default() };
        let work = tempfile::tempdir().unwrap();
        let first = Store::back_up(&store, plan, None, work.path()).unwrap();
        flip(&files_named(dir.path(), ".values")[0], 9500);
        let mirror = &Backup::values_under(work.path())[0];
        if mishap == "cluster" {
            Store::back_up(&store, FetchPlan { history: 0, ..plan }, None, work.path()).unwrap();
        } else {
            flip(&files_named(mirror, mishap)[0], 3);
        }
        if mishap == ".values" {
            let Err(StoreError::Damaged { path, .. }) = first.verify(&mut |_| {}) else { panic!() };
            Backup::give_up_file(work.path(), &path).unwrap();
        }
        let backup = Store::back_up(&store, plan, None, work.path()).unwrap();
        assert_eq!(backup.verify(&mut |_| {}), Ok(Vec::new()), "{mishap}");
        assert_restores(&backup, &model);
    }
}

/// No peer answers, so the node cannot learn that the value is lost.
#[test]
fn a_backup_that_takes_what_there_is_lacks_only_the_bad_value() {
    let (_, store, dir) = filled();
    flip(&files_named(dir.path(), ".values")[0], 7500);
    let plan = FetchPlan { takes_what_there_is: true, ..FetchPlan::default() };
    let work = tempfile::tempdir().unwrap();
    let damage = Store::back_up(&store, plan, None, work.path()).unwrap().damage();
    assert_eq!((damage.lost_values, damage.revisions), (1, vec![Index(8)]));
}

/// A list that does not arrive stands for a file that is slow to copy. The node would wait for a minute.
#[test]
fn a_backup_uses_its_checkpoint_while_one_step_is_held_up() {
    let (_, store, _dir) = filled();
    let ((base, _work), work) = (back_up(&store), tempfile::tempdir().unwrap());
    let (used, uses) = channel();
    let (uses, has_checkpoint, was_used) =
        (Mutex::new(Some(uses)), Mutex::new(false), Mutex::new(false));
    let donor = Answering(|request: &StateRequest| {
        match request {
            StateRequest::Checkpoint(..) => *has_checkpoint.lock() = true,
            StateRequest::Values(_, ValueRequest::Values(_)) => _ = used.send(()),
            StateRequest::Values(..) if *has_checkpoint.lock() => {
                if let Some(uses) = uses.lock().take() {
                    *was_used.lock() = uses.recv_timeout(Duration::from_mins(1)).is_ok();
                }
            }
            _ => {}
        }
        store.answer(request)
    });
    Store::back_up(&donor, FetchPlan::default(), Some(&base), work.path()).unwrap();
    assert!(was_used.into_inner());
}

#[test]
fn verifying_names_a_bad_table_even_one_that_only_the_listing_has() {
    let (_, store, _dir) = filled();
    let (backup, _work) = back_up(&store);
    let (table, extra) = (&files_named(backup.path(), ".sst")[0], backup.path().join("999999.sst"));
    let bytes = fs::read(table).unwrap();
    fs::write(&extra, &bytes).unwrap();
    let mut listing = backup.listing().clone();
    let (size, crc) = (bytes.len() as u64, crc32c(&bytes));
    listing.files.push(FileInfo { name: "999999.sst".into(), size, crc });
    fs::write(backup.path().join(Backup::LISTING), listing.encode()).unwrap();
    let backup = Backup::load(backup.path()).unwrap();
    assert_eq!(backup.verify(&mut |_| {}), Ok(Vec::new()));

    for bad in [table, &extra] {
        for offset in [3, size - 3] {
            flip(bad, offset as _);
            let error = backup.verify(&mut |_| {}).unwrap_err();
            assert!(matches!(&error, StoreError::Damaged { path, .. } if path == bad), "{error}");
            fs::write(bad, &bytes).unwrap();
        }
    }
}

#[test]
fn a_file_that_is_changed_during_the_copy_fails_the_verification() {
    struct Rotting<'a>(&'a Store, &'a std::path::Path);
    impl crate::Donors for Rotting<'_> {
        fn ask(
            &self,
            _: usize,
            request: &crate::StateRequest,
        ) -> Result<crate::StateReply, String> {
            if let crate::StateRequest::Checkpoint(..) = request {
                flip(&files_named(self.1, ".values")[0], 7500);
            }
            Ok(self.0.answer(request))
        }
    }
    let (_, store, _dir) = filled();
    let works = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let sound = Store::back_up(&store, FetchPlan::default(), None, works[0].path()).unwrap();
    assert_eq!(sound.finish_verifying(&mut |_| {}), Ok(Vec::new()));

    let work = works[1].path();
    let backup = Store::back_up(&Rotting(&store, work), FetchPlan::default(), None, work).unwrap();
    assert!(backup.finish_verifying(&mut |_| {}).unwrap_err().is_damage());
}

/// This bit makes a record's type one that RocksDB reads again and again.
#[test]
fn a_flipped_bit_in_the_manifest_of_a_base_is_an_error_and_no_hang() {
    let dir = tempfile::tempdir().unwrap();
    let (mut model, store) = (Serial::default(), open(dir.path()));
    model.run(&put("slot", "sold")).unwrap();
    store.apply(&model.log).unwrap();
    let backup = store.into_backup().unwrap();
    let manifest = files_named(backup.path(), "MANIFEST").remove(0);
    let mut bytes = fs::read(&manifest).unwrap();
    assert!(backup.membership().is_ok());
    for at in 0..bytes.len() {
        bytes[at] ^= 4;
        fs::write(&manifest, &bytes).unwrap();
        assert!(backup.membership().is_err() && backup.missing_spans().is_err(), "{at}");
        bytes[at] ^= 4;
    }
}

fn value_bytes_in(path: &Path) -> u64 {
    files_named(path, ".values").iter().map(|it| it.metadata().unwrap().len()).sum()
}

/// Puts these keys again, and takes a backup that is based on `base`.
fn next_backup(
    (model, store): (&mut Serial, &Store),
    keys: Range<u8>,
    base: &Backup,
) -> (Backup, TempDir) {
    let (stored, work) = (model.log.len(), tempfile::tempdir().unwrap());
    for number in keys {
        model.run(&put(format!("key{number:03}"), vec![number; 1000])).unwrap();
    }
    store.apply(&model.log[stored..]).unwrap();
    (Store::back_up(store, FetchPlan::default(), Some(base), work.path()).unwrap(), work)
}

#[test]
fn a_backup_lists_the_values_of_a_base_that_is_still_live_only_once() {
    let (mut model, store, _dir) = filled();
    let (base, _work) = back_up(&store);
    model.run(&put("key007", vec![0; 1000])).unwrap();
    store.apply(&model.log[100..]).unwrap();
    let listed = Mutex::new(Vec::new());
    let donor = Answering(|request: &StateRequest| {
        let reply = store.answer(request);
        if let StateReply::Values(ValueReply::Slots(Holding::Intact(list))) = &reply {
            listed.lock().extend(list.slots.iter().map(|it| it.0.index));
        }
        reply
    });
    let work = tempfile::tempdir().unwrap();
    let backup = Store::back_up(&donor, FetchPlan::default(), Some(&base), work.path()).unwrap();
    assert_eq!(listed.lock().iter().filter(|it| **it <= Index(100)).count(), 99);
    assert_restores(&backup, &model);
}

#[test]
fn a_chain_of_backups_holds_at_most_twice_the_live_values() {
    let (mut model, store, _dir) = filled();
    let mut last = back_up(&store);
    for day in 1..20 {
        last = next_backup((&mut model, &store), day..100, &last.0);
        assert!(value_bytes_in(last.0.path()) <= 200_000, "on day {day}");
    }
    assert_eq!(last.0.verify(&mut drop), Ok(Vec::new()));
    assert_restores(&last.0, &model);
}

#[test]
fn a_restore_leaves_the_garbage_of_a_backup_out_and_refuses_a_damaged_value() {
    let (mut model, store, _dir) = filled();
    let (base, _work) = back_up(&store);
    let (backup, _work) = next_backup((&mut model, &store), 0..10, &base);
    assert!(value_bytes_in(backup.path()) >= 110_000);
    let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let restored = open(dirs[0].path());
    restored.restore(&backup, &mut drop).unwrap();
    assert_eq!(model.assert_prefix(&restored), model.log.len() as u64);
    let [live, _] = ReadableState::databases_in(dirs[0].path()).unwrap();
    assert_eq!(value_bytes_in(&live.unwrap()), 100_000);

    for file in files_named(backup.path(), ".values") {
        flip(&file, file.metadata().unwrap().len() - 1);
    }
    let refusal = open(dirs[1].path()).restore(&backup, &mut drop).unwrap_err();
    assert!(refusal.is_damage(), "{refusal}");
}

/// A slot is damaged, and its key is overwritten after the first checkpoint.
#[test]
fn a_backup_takes_a_later_checkpoint_if_the_values_of_one_cannot_be_listed() {
    let (model, store, _dir) = filled();
    let (first, work) = (std::sync::OnceLock::new(), tempfile::tempdir().unwrap());
    let donor = Answering(|request: &StateRequest| {
        match request {
            StateRequest::Checkpoint(id, _) => _ = first.set(*id),
            StateRequest::Values(id, ValueRequest::Slots { .. }) if first.get() == Some(id) => {
                return StateReply::Values(crate::ValueReply::Slots(crate::Holding::Collected));
            }
            _ => {}
        }
        store.answer(request)
    });
    assert_restores(
        &Store::back_up(&donor, FetchPlan::default(), None, work.path()).unwrap(),
        &model,
    );
}
