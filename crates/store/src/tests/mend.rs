//! Members whose tables are all damaged mend each other, and never give a wrong row.

use std::fs;
use std::sync::Arc;

use fastrand::Rng;
use tempfile::TempDir;
use tidemark_etcd::pb::{DeleteRangeRequest, RangeRequest};
use tidemark_kv::{MemoryState, Request, kind, read};
use tidemark_log::{Entry, Log};

use super::blobs::open_log;
use super::{History, Serial, contents, eventually, everything, files_named, flip, open, put};
use crate::{Donors, StateReply, StateRequest, Store, StoreConfig, StoreError, verify_state};

/// Each member takes a snapshot after this many entries, and has at most three of them.
const SNAPSHOT_ENTRIES: usize = 1500;

/// Puts, overwrites and deletes all over the keys, and now and then a membership. Two histories differ only in
/// the bytes of their short values, so nothing but the running hash tells them apart.
fn history(number: u8) -> Serial {
    let (mut model, mut rng) = (Serial::default(), Rng::with_seed(1));
    while model.log.len() < 3 * SNAPSHOT_ENTRIES + 200 {
        let key = format!("slot/{:05}", rng.u32(..3000));
        let delete =
            DeleteRangeRequest { key: key.clone().into(), ..DeleteRangeRequest::default() };
        match rng.u8(..100) {
            0 => model.append(kind::MEMBERSHIP, format!("members {}", rng.u32(..)).into()),
            1..25 => _ = model.run(&Request::DeleteRange(delete)).unwrap(),
            25..60 => _ = model.run(&put(key, vec![rng.u8(..); 200])).unwrap(),
            _ => _ = model.run(&put(key, [rng.u8(..), number].repeat(20))).unwrap(),
        }
    }
    model
}

pub(super) struct Member {
    pub store: Store,
    pub log: Log,
    dir: TempDir,
}

impl Member {
    /// It has logged all `entries` and applied so many. A bit has flipped in one of its tables, at a place
    /// that is given in percent, and it has found that.
    pub fn damaged(entries: &[Entry], applied: usize, flips: &[(usize, u64)]) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let (log, path) = (open_log(dir.path()), dir.path().join("state"));
        log.append(entries.to_vec()).unwrap();
        let last = entries[entries.len() - 1].index;
        eventually("the log", || log.reader().entries(last, last, 0).is_ok());
        let (saved, in_memory) = entries[..applied].split_at(3 * SNAPSHOT_ENTRIES);
        let store = open(&path);
        for batch in saved.chunks(SNAPSHOT_ENTRIES) {
            store.apply(batch).unwrap();
            store.snapshot_and_wait().unwrap();
        }
        drop(store);
        for (table, percent) in flips {
            let table = &files_named(&path, ".sst")[*table];
            flip(table, fs::metadata(table).unwrap().len() * percent / 100);
        }
        let store = open(&path);
        store.share_segments_of(log.reader());
        store.apply(in_memory).unwrap();
        let mut scrub = store.scrub().unwrap();
        while let Ok(Some(_)) = scrub.step() {}
        assert!(store.is_damaged());
        Self { store, log, dir }
    }

    pub fn mend(&self, others: &[&Self]) -> Result<(), StoreError> {
        self.store.mend(&Others(others), &|| true)
    }
}

struct Others<'a>(&'a [&'a Member]);

impl Donors for Others<'_> {
    fn count(&self) -> usize {
        self.0.len()
    }

    fn ask(&self, member: usize, request: &StateRequest) -> Result<StateReply, String> {
        let request = StateRequest::decode(&request.encode()).unwrap();
        Ok(StateReply::decode(&self.0[member].store.answer(&request).encode()).unwrap())
    }
}

pub(super) const SAVED: usize = 3 * SNAPSHOT_ENTRIES;

#[test]
fn the_furthest_member_gets_exactly_its_state_back_whichever_block_is_bad() {
    let model = history(1);
    let behind = [(SAVED, 20), (SAVED + 90, 60)]
        .map(|(applied, percent)| Member::damaged(&model.log, applied, &[(0, percent)]));
    for table in 0..3 {
        for percent in [0, 10, 20, 35, 50, 60, 75] {
            let member = Member::damaged(&model.log, SAVED + 150, &[(table, percent)]);
            member.mend(&behind.each_ref()).unwrap();
            assert_eq!(model.assert_prefix(&member.store), SAVED as u64 + 150);
            member.store.apply(&model.log[SAVED + 150..]).unwrap();
            member.store.snapshot_and_wait().unwrap();
            let Member { store, dir, .. } = member;
            drop(store);
            assert_eq!(verify_state(&dir.path().join("state"), |_| {}), Ok(model.state.progress()));
        }
    }
}

#[test]
fn members_mend_although_each_has_a_bad_block_among_the_same_deleted_rows() {
    let key = |number: usize| format!("slot/{number:05}");
    let mut model = Serial::default();
    while model.log.len() < SAVED {
        model.run(&put(key(model.log.len()), vec![7; 40])).unwrap();
    }
    for number in 100..SNAPSHOT_ENTRIES {
        let delete = DeleteRangeRequest { key: key(number).into(), ..Default::default() };
        model.run(&Request::DeleteRange(delete)).unwrap();
    }
    let applied = model.log.len();
    for places in [[30, 60], [60, 30]] {
        let [member, other] = places.map(|at| Member::damaged(&model.log, applied, &[(0, at)]));
        member.mend(&[&other]).unwrap();
        assert_eq!(model.assert_prefix(&member.store), applied as u64);
    }
}

#[test]
fn no_rows_are_taken_from_a_member_that_is_ahead_or_has_another_history() {
    let (model, other) = (history(1), history(2));
    let member = Member::damaged(&model.log, SAVED + 100, &[(0, 30)]);
    for (entries, applied) in [(&model.log, 101), (&other.log, 100), (&other.log, 50)] {
        let giver = Member::damaged(entries, SAVED + applied, &[(0, 70)]);
        member.mend(&[&giver]).unwrap_err();
        assert!(member.store.is_damaged());
    }
}

#[test]
fn a_row_that_no_member_can_read_leaves_the_state_as_it_is() {
    let model = history(1);
    let [member, other] = [(); 2].map(|()| Member::damaged(&model.log, SAVED, &[(0, 30)]));
    let tables = files_named(member.dir.path(), ".sst");
    member.mend(&[&other]).unwrap_err();
    assert!(contents(&member.store.view()).is_err() && tables.iter().all(|it| it.exists()));
}

/// Its slots are repaired from the other members afterwards, like those of any state.
#[test]
fn a_bad_slot_keeps_no_member_from_mending_its_tables() {
    let model = history(1);
    let [member, other] = [30, 70].map(|at| Member::damaged(&model.log, SAVED, &[(0, at)]));
    let slots = files_named(member.dir.path(), ".slots").remove(0);
    flip(&slots, 100);
    member.mend(&[&other]).unwrap();
    let keys = Request::Range(RangeRequest { keys_only: true, ..everything() });
    let mut expected = MemoryState::default();
    expected.apply(&model.log[..SAVED]).unwrap();
    assert!(read(&member.store.view(), &keys) == read(&expected, &keys));
}

#[test]
fn what_a_killed_mend_leaves_is_deleted_by_the_next_start() {
    let model = history(1);
    let [member, other] = [30, 70].map(|at| Member::damaged(&model.log, SAVED, &[(0, at)]));
    // A panic stands for a kill in the middle of the copy.
    let pages = std::cell::Cell::new(0);
    let is_wanted = || {
        assert!(pages.replace(pages.get() + 1) < 20);
        true
    };
    let mend = || member.store.mend(&Others(&[&other]), &is_wanted);
    std::panic::catch_unwind(std::panic::AssertUnwindSafe(mend)).unwrap_err();
    let state = member.dir.path().join("state");
    assert!(state.join("new").exists());
    drop(member.store);
    drop(open(&state));
    assert!(!state.join("new").exists());
}

/// That file is repaired from the other members afterwards, like those of any state.
#[test]
fn a_missing_blob_file_keeps_no_member_from_mending() {
    let model = history(1);
    let mut expected = MemoryState::default();
    expected.apply(&model.log[..SAVED]).unwrap();
    let other = Member::damaged(&model.log, SAVED, &[(0, 70)]);
    for (name, is_missing) in
        [(".values", true), (".values", false), (".slots", true), (".slots", false)]
    {
        let member = Member::damaged(&model.log, SAVED, &[(0, 30)]);
        let file = files_named(&member.dir.path().join("state"), name).remove(0);
        if is_missing {
            fs::remove_file(file).unwrap();
        } else {
            fs::File::options().write(true).open(file).unwrap().set_len(100).unwrap();
        }
        member.mend(&[&other]).expect("it cannot mend its tables");
        let keys = Request::Range(RangeRequest { keys_only: true, ..everything() });
        assert!(read(&member.store.view(), &keys) == read(&expected, &keys));
        assert_eq!(member.store.damage().damaged_files, 1, "{name}");
    }
}

/// A damaged member whose log has none of the 150 entries that it has applied since its snapshot.
fn ahead_of_its_log(model: &Serial) -> Member {
    let ahead = Member::damaged(&model.log, SAVED + 150, &[(0, 30)]);
    let trimmed = ahead.log.reset(model.log[SAVED + 149].position()).unwrap();
    ahead.log.durable(trimmed).wait().unwrap();
    ahead
}

#[test]
fn a_member_mends_although_the_others_are_behind_its_log() {
    let model = history(1);
    let (ahead, behind) =
        (ahead_of_its_log(&model), Member::damaged(&model.log, SAVED, &[(0, 70)]));
    ahead.mend(&[&behind]).unwrap();
    assert_eq!(model.assert_prefix(&ahead.store), SAVED as u64 + 150);
}

#[test]
fn no_entries_are_taken_from_a_log_of_another_history() {
    let (model, other) = (history(1), history(2));
    let ahead = ahead_of_its_log(&model);
    let forked = [&model.log[..SAVED + 100], &other.log[SAVED + 100..]].concat();
    let has_rows = Member::damaged(&forked, SAVED, &[(0, 70)]);
    ahead.mend(&[&has_rows]).unwrap_err();
    let has_entries = Member::damaged(&model.log, SAVED, &[(0, 30)]);
    ahead.mend(&[&has_rows, &has_entries]).unwrap();
    assert_eq!(model.assert_prefix(&ahead.store), SAVED as u64 + 150);
}

/// A member whose state does not open, because of a table's footer. It has these `flips` too, each at a
/// percentage of a table's records.
fn unopened(entries: &[Entry], tables: usize, flips: &[(usize, u64)]) -> Member {
    let dir = tempfile::tempdir().unwrap();
    let (log, path) = (open_log(dir.path()), dir.path().join("state"));
    log.append(entries.to_vec()).unwrap();
    eventually("the log", || log.reader().terms().last().index.0 == entries.len() as u64);
    let store = open(&path);
    for batch in entries.chunks(SNAPSHOT_ENTRIES).take(tables) {
        store.apply(batch).unwrap();
        store.snapshot_and_wait().unwrap();
    }
    drop(store);
    let tables = files_named(&path, ".sst");
    let size = |table: usize| fs::metadata(&tables[table]).unwrap().len();
    for &(table, percent) in flips {
        let bytes =
            crate::rows::rocks::records_bytes_of(&tables[table], size(table)).unwrap().unwrap();
        flip(&tables[table], (bytes - 1) * percent / 100);
    }
    flip(&tables[0], size(0) - 1);
    let (store, damage) =
        Store::open_or_discard(&path, StoreConfig::small(), Arc::new(|_| true)).unwrap();
    assert!(damage.is_some() && store.may_mend_unopened());
    store.share_segments_of(log.reader());
    Member { store, log, dir }
}

fn assert_reopens_whole(model: &Serial, Member { store, dir, .. }: Member) {
    drop(store);
    let path = dir.path().join("state");
    assert_eq!(model.assert_prefix(&open(&path)), SAVED as u64);
    verify_state(&path, |_| {}).unwrap();
}

#[test]
fn a_state_that_does_not_open_needs_nobody_if_all_its_records_can_be_read() {
    let model = history(1);
    let member = unopened(&model.log, 3, &[]);
    member.mend(&[]).unwrap();
    assert_reopens_whole(&model, member);
}

#[test]
fn a_member_mends_although_no_state_opens() {
    let model = history(1);
    let behind = unopened(&model.log, 2, &[(0, 15)]);
    behind.mend(&[]).unwrap_err();
    for table in 0..3 {
        for percent in [55, 65, 75] {
            let member = unopened(&model.log, 3, &[(table, percent)]);
            member.mend(&[]).unwrap_err();
            behind.mend(&[&member]).unwrap_err();
            member.mend(&[&behind]).unwrap();
            assert_reopens_whole(&model, member);
        }
    }
}

#[test]
fn of_two_states_that_do_not_open_the_further_one_is_mended() {
    let model = history(1);
    for applied in [100, SAVED] {
        let Member { store, log, dir } = unopened(&model.log, 2, &[]);
        let path = dir.path().join("state");
        if applied == SAVED {
            store.mend(&Others(&[]), &|| true).unwrap();
        }
        drop(store);
        let store = open(&path);
        store.apply(&model.log[store.progress().position.index.0 as usize..applied]).unwrap();
        store.snapshot_and_wait().unwrap();
        let live = store.view().database().path().to_owned();
        drop(store);
        for table in files_named(&live, ".sst") {
            flip(&table, fs::metadata(&table).unwrap().len() - 1);
        }

        let (store, damage) =
            Store::open_or_discard(&path, StoreConfig::small(), Arc::new(|_| true)).unwrap();
        assert!(damage.is_some() && path.join("aside").exists());
        store.mend(&Others(&[]), &|| true).unwrap();
        drop((store, log));
        assert_eq!(model.assert_prefix(&open(&path)), applied.max(2 * SNAPSHOT_ENTRIES) as u64);
    }
}

/// Its older tables have an earlier progress, which would not be that of its rows.
fn without_its_progress(model: &Serial) -> Member {
    let member = unopened(&model.log, 3, &[]);
    let newest = files_named(&member.dir.path().join("state/damaged"), ".sst").pop().unwrap();
    let bytes = fs::read(&newest).unwrap();
    let membership = bytes.windows(8).position(|it| it == b"members ").unwrap() as u64;
    // The progress follows the membership, perhaps in the next block.
    for offset in [membership, membership + 45] {
        flip(&newest, offset);
    }
    member
}

#[test]
fn a_state_that_does_not_open_gives_no_page_without_its_latest_progress() {
    let member = without_its_progress(&history(1));
    member.mend(&[]).unwrap_err();
    let StateReply::Page(page) = member.store.answer(&StateRequest::Page("k".into())) else {
        panic!()
    };
    assert!(page.records.is_empty() && !member.store.may_mend_unopened());
}

/// A known issue. Each has lost the block that says how far it has applied.
#[test]
#[should_panic(expected = "neither can mend")]
fn a_member_mends_although_no_state_has_its_progress() {
    let model = history(1);
    let [one, other] = &[(); 2].map(|()| without_its_progress(&model));
    assert!(one.mend(&[other]).is_ok() || other.mend(&[one]).is_ok(), "neither can mend");
}
