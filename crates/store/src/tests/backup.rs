//! A backup has every value or says which it lacks, and harms no earlier one.

use std::fs;
use std::ops::Range;
use std::path::Path;
use std::sync::mpsc::channel;
use std::time::Duration;

use parking_lot::Mutex;
use tempfile::TempDir;
use tidemark_kv::{ValueId, kind};
use tidemark_log::{Index, Reader};

use super::blobs::open_log;
use super::checkpoint::{back_up, receive};
use super::{
    History, Serial, eventually, files, files_named, flip, open, put, remove_hashes_from_rows,
};
use crate::blobs::HASHES_SOUGHT;
use crate::checksum::crc32c;
use crate::{
    Backup, Donors, FetchPlan, FileInfo, ReadableState, StateReply, StateRequest, Store,
    StoreError, ValueRequest, replace_state,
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
    assert_eq!(store.install(receive(backup, &store)), Ok(true));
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

#[test]
fn a_value_that_was_damaged_before_the_conversion_is_taken_from_a_base_of_either_version() {
    for is_base_old in [false, true] {
        let (model, store, dir) = filled();
        let plan = FetchPlan { takes_what_there_is: true, ..FetchPlan::default() };
        let works = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let base = Store::back_up(&store, plan, None, works[0].path()).unwrap();
        if is_base_old {
            store.view().database().blobs.downgrade_backup(base.path());
        }
        store.view().database().blobs.downgrade();
        drop(store);
        flip(&files_named(dir.path(), ".values")[0], 7500);

        let backup = Store::back_up(&open(dir.path()), plan, Some(&base), works[1].path()).unwrap();
        assert_eq!(backup.damage().revisions, []);
        assert_restores(&backup, &model);
    }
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

/// The usual history with one more entry, so that only a log can link its state to a base.
fn longer_history() -> Serial {
    let mut model = self_checked_history(0..0);
    model.append(kind::MEMBERSHIP, "members".into());
    model
}

fn read_state(state: &Path, logs: &[Reader]) -> ReadableState {
    let [live, _] = ReadableState::databases_in(state).unwrap();
    let readable = ReadableState::read(&live.unwrap(), logs, &mut |_| {}).unwrap();
    assert!(!readable.lost_values().is_empty());
    readable
}

/// Like [`read_state`], beside a log that has only the entries of `model` after the first `trimmed` ones.
fn read_state_with_log(state: &Path, model: &Serial, trimmed: usize) -> (ReadableState, TempDir) {
    let dir = tempfile::tempdir().unwrap();
    let (log, last) = (open_log(dir.path()), Index(model.log.len() as u64));
    log.reset(model.log[trimmed - 1].position()).unwrap();
    log.append(model.log[trimmed..].to_vec()).unwrap();
    eventually("the log", || log.reader().entries(last, last, 0).is_ok());
    (read_state(state, &[log.reader()]), dir)
}

fn assert_rescues_all(state: &Path, readable: &ReadableState, model: &Serial) {
    assert_eq!(readable.lost_values(), [], "it is not taken");
    replace_state(state, Some(readable)).unwrap();
    assert_eq!(model.assert_prefix(&open(state)), model.log.len() as u64);
}

#[test]
fn a_rescue_takes_a_value_that_has_only_a_crc_from_a_base_that_agrees_on_a_later_one() {
    let model = longer_history();
    let (state, (base, _work)) = (damaged_before_the_conversion(&model, 7..8), base_of(&model));
    let mut readable = read_state(state.path(), &[]);
    assert!(readable.supply_from(&[], Some(&base.to_base(true))).unwrap());
    assert_rescues_all(state.path(), &readable, &model);
}

/// The base's running hash is that of the state, or leads to it through the log.
#[test]
fn a_rescue_takes_the_last_value_of_a_file_from_a_base_although_it_has_only_a_crc() {
    for model in [self_checked_history(0..0), longer_history()] {
        let state = damaged_before_the_conversion(&model, 99..100);
        let (base, _work) = base_of(&model);
        let log = (model.log.len() > 100).then(|| read_state_with_log(state.path(), &model, 100));
        let (mut readable, _dir) = log.unzip();
        let readable = readable.get_or_insert_with(|| read_state(state.path(), &[]));
        readable.supply_from(&[], Some(&base.to_base(false))).unwrap();
        assert_rescues_all(state.path(), readable, &model);
    }
}

/// A known issue. The next test has a base that nothing tells from this one.
#[test]
#[should_panic(expected = "it is not taken")]
fn a_rescue_takes_a_last_value_with_only_a_crc_from_a_base_that_is_older_than_the_log() {
    let model = longer_history();
    let (state, (base, _work)) = (damaged_before_the_conversion(&model, 99..100), base_of(&model));
    let mut readable = read_state(state.path(), &[]);
    readable.supply_from(&[], Some(&base.to_base(true))).unwrap();
    assert_rescues_all(state.path(), &readable, &model);
}

#[test]
fn a_rescue_takes_no_last_value_from_a_base_that_has_forked_there() {
    let (model, (base, _work)) = (longer_history(), base_of(&self_checked_history(99..100)));
    let state = damaged_before_the_conversion(&model, 99..100);
    let (with_log, _dir) = read_state_with_log(state.path(), &model, 100);
    for mut readable in [with_log, read_state(state.path(), &[])] {
        assert!(!readable.supply_from(&[], Some(&base.to_base(true))).unwrap());
    }
}

/// One script has loaded both clusters, and only the damaged value differs.
#[test]
fn a_rescue_takes_no_value_that_has_only_a_crc_from_another_cluster_that_agrees_on_a_later_one() {
    let (model, (base, _work)) = (longer_history(), base_of(&self_checked_history(7..8)));
    let state = damaged_before_the_conversion(&model, 7..8);
    assert!(!read_state(state.path(), &[]).supply_from(&[], Some(&base.to_base(false))).unwrap());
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

        let mut readable = read_state(dir.path(), &[]);
        readable.supply_from(&[], Some(&base.to_base(false))).unwrap();
        assert_rescues_all(dir.path(), &readable, &model);
    }
}

/// A known issue. The log leads from the state to the base, but only the other way is followed.
#[test]
#[should_panic(expected = "it is not taken")]
fn a_rescue_takes_a_last_value_with_only_a_crc_from_a_base_that_is_newer_than_the_state() {
    let (model, dir) = (longer_history(), tempfile::tempdir().unwrap());
    let state = damaged_before_the_conversion(&self_checked_history(0..0), 99..100);
    let ahead = open(dir.path());
    ahead.apply(&model.log).unwrap();
    let (base, _work) = back_up(&ahead);
    let (mut readable, _dir) = read_state_with_log(state.path(), &model, 100);
    readable.supply_from(&[], Some(&base.to_base(true))).unwrap();
    assert_eq!(readable.lost_values(), [], "it is not taken");
}

/// A known issue. The tool has no log with which to link the base to a sound state.
#[test]
#[should_panic(expected = "it is not taken")]
fn a_backup_of_a_sound_state_takes_a_last_value_with_only_a_crc_from_its_base() {
    let model = longer_history();
    let (state, (base, _work)) = (damaged_before_the_conversion(&model, 99..100), base_of(&model));
    let plan = FetchPlan { takes_what_there_is: true, ..FetchPlan::default() };
    let work = tempfile::tempdir().unwrap();
    let backup = Store::back_up(&open(state.path()), plan, Some(&base), work.path()).unwrap();
    assert_eq!(backup.damage().revisions, [], "it is not taken");
}

/// The first half of the values are damaged. The base agrees on the others, or on none of them.
#[test]
fn a_rescue_seeks_no_hash_in_its_base_twice() {
    let state = damaged_before_the_conversion(&longer_history(), 0..50);
    for (odd, lost) in [(0..0, 0), (50..100, 50)] {
        let (base, _work) = base_of(&self_checked_history(odd));
        let mut readable = read_state(state.path(), &[]);
        HASHES_SOUGHT.set(0);
        readable.supply_from(&[], Some(&base.to_base(true))).unwrap();
        assert_eq!(readable.lost_values().len(), lost);
        assert!((1..=100).contains(&HASHES_SOUGHT.get()), "{} were sought", HASHES_SOUGHT.get());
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
