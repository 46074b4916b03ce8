//! Whatever happens to one file of a state, a rescue keeps all that can be read and names the rest.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use fastrand::Rng;
use tempfile::TempDir;
use tidemark_disk::{Disk, Fault, FaultDisk};
use tidemark_etcd::pb::{DeleteRangeRequest, KeyValue, RangeRequest};
use tidemark_kv::{Refusal, Request, Response, ValueId, View, kind, read};
use tidemark_log::{Config, Index, Log, Op, Position, Reader, Term};

use super::checkpoint::{back_up, fetch};
use super::{
    History, Serial, contents, copy, files, files_named, flip, make_unreachable, open, put,
    remove_hashes_from_rows,
};
use crate::rows::rocks::layout::Batch;
use crate::rows::rocks::{Records, SalvagedRecords};
use crate::{KeySpan, ReadableState, replace_state, verify_state};

const KEYS: u32 = 3000;

fn key(number: u32) -> Bytes {
    format!("slot/{number:05}").into()
}

/// A stopped state with a compressed table at the bottom, and two tables over it that put, replace and
/// delete keys all over.
fn layered_state() -> (Serial, TempDir) {
    let dir = tempfile::tempdir().unwrap();
    let (mut model, mut rng, store) = (Serial::default(), Rng::with_seed(1), open(dir.path()));
    model.append(kind::MEMBERSHIP, "members".into());
    for (layer, writes) in [2500, 500, 500, 500].into_iter().enumerate() {
        for _ in 0..writes {
            let key = key(rng.u32(..KEYS));
            let value = vec![rng.u8(..); if rng.bool() { 20 } else { 200 }];
            let delete = DeleteRangeRequest { key: key.clone(), ..DeleteRangeRequest::default() };
            let request =
                if rng.u8(..4) == 0 { Request::DeleteRange(delete) } else { put(key, value) };
            model.run(&request).unwrap();
        }
        store.apply(&model.log[store.progress().position.index.0 as usize..]).unwrap();
        store.snapshot_and_wait().unwrap();
        if layer == 1 {
            store.view().database().rocks.compact_all();
        }
    }
    (model, dir)
}

fn live_database(state: &Path) -> PathBuf {
    ReadableState::databases_in(state).unwrap()[0].clone().unwrap()
}

fn get(view: &impl View, key: &Bytes) -> Result<Option<KeyValue>, Refusal> {
    let request = Request::Range(RangeRequest { key: key.clone(), ..RangeRequest::default() });
    let Response::Range(mut range) = read(view, &request)? else { unreachable!() };
    Ok(range.kvs.pop())
}

fn bytes_by_name(directory: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let named = |file: PathBuf| (file.file_name().unwrap().into(), fs::read(&file).unwrap());
    files(directory).into_iter().map(named).collect()
}

/// How many keys a rescue has cost.
#[derive(Debug, Default, PartialEq)]
struct Cost {
    lost_values: usize,
    /// The keys that are gone, out of date or back.
    wrong_rows: usize,
}

/// Damages a copy of the state, and rescues it. Checks that every key is right unless it was named.
fn rescue(model: &Serial, state: &Path, name: &Path, damage: impl FnOnce(&Path)) -> Cost {
    let dir = tempfile::tempdir().unwrap();
    copy(state, dir.path());
    let database = live_database(dir.path());
    damage(&database.join(name));
    let before = bytes_by_name(&database);
    let readable = ReadableState::read(&database, &[], &mut |_| {}).unwrap();
    assert!(bytes_by_name(&database) == before, "reading has changed it");
    assert!(readable.needs_repair() || !readable.faults().is_empty(), "{name:?} passes");
    replace_state(dir.path(), Some(&readable)).unwrap();
    assert_eq!(verify_state(dir.path(), |_| {}), Ok(readable.progress()));

    let (store, spans, mut cost) = (open(dir.path()), readable.missing_spans(), Cost::default());
    let view = store.view();
    for key in (0..KEYS).map(key) {
        let found = get(&view, &key);
        let is_lost = readable.lost_values().iter().any(|lost| lost.key == key);
        assert_eq!(found.is_err(), is_lost, "{name:?}: {key:?} gives {found:?}");
        if is_lost {
            cost.lost_values += 1;
        } else if found != get(&model.state, &key) {
            assert!(spans.iter().any(|span| span.contains(&key)), "{name:?}: {key:?} is wrong");
            cost.wrong_rows += 1;
        }
    }
    assert!(spans.is_empty() || store.first_lost() == Ok(Some(Index(1))));
    assert!(store.progress() == model.state.progress() || store.first_lost().unwrap().is_some());
    assert!(bytes_by_name(&live_database(&dir.path().join("aside"))) == before, "it was not kept");

    // The other members of the new cluster must be able to copy it.
    let other = tempfile::tempdir().unwrap();
    let other = open(other.path());
    other.install(fetch(&store, &other)).unwrap();
    assert_eq!(other.damage().lost_values, cost.lost_values as u64);
    cost
}

/// The names of the files without which a state is not whole, and their lengths.
fn essential_files(state: &Path) -> Vec<(PathBuf, u64)> {
    let parts = [".sst", ".values", ".slots", "VALUES", "CURRENT", "MANIFEST"];
    let files = parts.map(|part| files_named(&live_database(state), part)).concat();
    files.iter().map(|it| (it.file_name().unwrap().into(), it.metadata().unwrap().len())).collect()
}

#[test]
fn a_rescue_keeps_all_users_or_admits_only_the_operator() {
    use tidemark_kv::auth::{Principal, ROOT};
    use tidemark_kv::users::{Action, Change};

    let (mut model, state) = layered_state();
    let store = open(state.path());
    let [add, grant] = [Action::UserAdd, Action::UserGrantRole];
    for changes in [
        &[(add, ROOT), (grant, ROOT), (add, "former"), (grant, "former")][..],
        &[(Action::AuthEnable, "")],
        &[(Action::UserDelete, "former")],
    ] {
        for &(action, user) in changes {
            let change = tidemark_kv::Command::ChangeUsers(Change::new(action, user, ROOT));
            model.run(&Request::Command(change).by(Principal::operator())).unwrap();
        }
        store.apply(&model.log[store.progress().position.index.0 as usize..]).unwrap();
        store.snapshot_and_wait().unwrap();
    }
    drop(store);

    let (tables, mut outcomes) = (files_named(&live_database(state.path()), ".sst"), [0; 2]);
    for lost in 0..(1 << tables.len()) - 1 {
        let dir = tempfile::tempdir().unwrap();
        copy(state.path(), dir.path());
        let database = live_database(dir.path());
        for (_, table) in tables.iter().enumerate().filter(|(bit, _)| lost >> bit & 1 == 1) {
            fs::write(database.join(table.file_name().unwrap()), "noise").unwrap();
        }
        if lost == 0 {
            // One block of the oldest table is far from the users.
            let oldest = database.join(tables.iter().min().unwrap().file_name().unwrap());
            let mut bytes = fs::read(&oldest).unwrap();
            bytes[100] ^= 1;
            fs::write(oldest, bytes).unwrap();
        }
        let readable = ReadableState::read(&database, &[], &mut |_| {}).unwrap();
        let is_locked = readable.loses_users().unwrap();
        replace_state(dir.path(), Some(&readable)).unwrap();
        let store = open(dir.path());
        let policy = store.policy();
        assert_eq!(store.into_backup().unwrap().has_lost_users(), Ok(is_locked));
        let is_root = |who| policy.identify(&who).is_ok_and(tidemark_kv::auth::Holder::is_root);
        assert!(
            !is_root(Principal::anonymous()) && !is_root(Principal::named("former".into())),
            "{lost:b}"
        );
        assert!(is_root(Principal::operator()));
        assert_eq!(policy == *model.state.policy(), !is_locked, "{lost:b}");
        outcomes[usize::from(is_locked)] += 1;
    }
    assert!(outcomes.iter().all(|count| *count > 0), "{outcomes:?}");
}

#[test]
fn our_reader_of_tables_finds_the_same_records_as_rocksdb() {
    let (_, dir) = layered_state();
    let salvaged = SalvagedRecords::read(&live_database(dir.path())).unwrap();
    let all = |records: &dyn Records| -> Vec<_> {
        b"dkmps"
            .iter()
            .flat_map(|prefix| records.with_prefix(*prefix))
            .map(Result::unwrap)
            .collect()
    };
    let ours = all(&salvaged);
    assert_eq!(salvaged.gaps(), []);
    assert!(ours.len() > 1000 && ours == all(open(dir.path()).view().database().rocks.db()));
}

#[test]
fn a_flipped_bit_in_any_file_costs_only_what_is_named() {
    let ((model, dir), mut rng) = (layered_state(), Rng::with_seed(2));
    let mut has_cost_rows = false;
    for (name, len) in essential_files(dir.path()) {
        let is_table = name.extension().is_some_and(|it| it == "sst");
        let mut offsets = vec![0, len - 1, rng.u64(..len), rng.u64(..len)];
        if is_table {
            // The last of these is in the footer's context, without which no block can be verified.
            offsets.extend((1..10).map(|tenth| len * tenth / 10).chain([len - 44]));
        }
        for offset in offsets {
            let cost = rescue(&model, dir.path(), &name, |file| flip(file, offset));
            has_cost_rows |= cost.wrong_rows > 0;
            match name.extension().and_then(|it| it.to_str()) {
                // No block has more rows, and the blocks of rows come first.
                Some("sst") if offset <= len / 2 => assert!(cost.wrong_rows < 300, "{cost:?}"),
                Some("sst") => {}
                Some("values") => {
                    assert!(cost.lost_values <= 1 && cost.wrong_rows == 0, "{cost:?}");
                }
                // A slot is believed only if it lies between its neighbours.
                Some("slots") => assert!(cost.lost_values <= 2 && cost.wrong_rows == 0, "{cost:?}"),
                _ => assert_eq!(cost, Cost::default(), "{name:?}"),
            }
        }
    }
    assert!(has_cost_rows);
}

#[test]
fn a_missing_or_short_file_costs_only_what_is_named() {
    let (model, dir) = layered_state();
    for (name, len) in essential_files(dir.path()) {
        let cut = |file: &Path| fs::File::options().write(true).open(file)?.set_len(len / 2);
        let costs = [
            rescue(&model, dir.path(), &name, |file| fs::remove_file(file).unwrap()),
            rescue(&model, dir.path(), &name, |file| cut(file).unwrap()),
        ];
        assert!(
            name.extension().is_some() || costs == [Cost::default(), Cost::default()],
            "{name:?}"
        );
    }
}

/// Otherwise the members of the new cluster would disagree with the operator's list of lost keys.
#[test]
fn no_bytes_pass_for_a_value_that_a_rescue_has_named_as_lost() {
    for byte in [0, 1, 2] {
        let (dir, mut model) = (tempfile::tempdir().unwrap(), Serial::default());
        let store = open(dir.path());
        model.run(&put(key(0), vec![byte; 200])).unwrap();
        store.apply(&model.log).unwrap();
        store.snapshot_and_wait().unwrap();
        drop(store);
        let flip_value = |state: &Path| flip(&files_named(&live_database(state), ".values")[0], 0);
        flip_value(dir.path());
        let readable = ReadableState::read(&live_database(dir.path()), &[], &mut |_| {}).unwrap();
        assert_eq!(readable.lost_values().len(), 1);
        replace_state(dir.path(), Some(&readable)).unwrap();
        flip_value(&dir.path().join("aside"));

        let other = tempfile::tempdir().unwrap();
        let other = open(other.path());
        other.install(fetch(&open(dir.path()), &other)).unwrap();
        assert_eq!(other.damage().lost_values, 1, "a value whose bytes are {byte}");
    }
}

#[test]
fn a_span_is_named_by_the_keys_around_the_bad_block() {
    let (_, dir) = layered_state();
    let bottom = files_named(&live_database(dir.path()), ".sst").remove(0);
    flip(&bottom, bottom.metadata().unwrap().len() / 2);
    let readable = ReadableState::read(&live_database(dir.path()), &[], &mut |_| {}).unwrap();
    let [span @ KeySpan { last: Some(_), .. }] = &readable.missing_spans()[..] else { panic!() };
    assert!((10..400).contains(&(0..KEYS).filter(|it| span.contains(&key(*it))).count()), "{span}");
}

/// A value whose row is gone has no tombstone, so the collector would keep it for ever.
#[test]
fn a_rescued_state_frees_all_of_its_values_once_its_keys_are_deleted() {
    let (_, dir) = layered_state();
    let bottom = files_named(&live_database(dir.path()), ".sst").remove(0);
    flip(&bottom, bottom.metadata().unwrap().len() / 2);
    let readable = ReadableState::read(&live_database(dir.path()), &[], &mut |_| {}).unwrap();
    replace_state(dir.path(), Some(&readable)).unwrap();

    let store = open(dir.path());
    let rows = contents(&store.view()).unwrap();
    let database = store.view().database().clone();
    let tombstones = database.rocks.blob_tombstones(Index(0), Index(u64::MAX - 1)).unwrap();
    let live = rows.iter().filter(|row| row.value.len() == 200).count();
    let held = database.blobs.with_list(|list| {
        list.files().filter(|it| it.name.ends_with(".values")).map(|it| it.size).sum::<u64>()
    }) / 200;
    assert!(
        (live + tombstones.len()) as u64 >= held,
        "{live} rows and {} tombstones for {held} values",
        tombstones.len()
    );
}

#[test]
fn a_seed_remembers_its_first_lost_revision_until_its_cluster_begins() {
    let (dir, mut model) = (tempfile::tempdir().unwrap(), Serial::default());
    let store = open(dir.path());
    store.note_first_lost(Index(5), Index(u64::MAX)).unwrap();
    store.apply(&model.fill(&mut Rng::with_seed(3), 10)).unwrap();
    store.snapshot_and_wait().unwrap();
    drop(store);
    let store = open(dir.path());
    assert_eq!(store.first_lost(), Ok(Some(Index(5))));
    store.skip_to(Position { term: Term(9), index: Index(900) }, "members".into()).unwrap();
    assert_eq!(store.first_lost(), Ok(None));
}

fn log_of(model: &Serial) -> (FaultDisk, Reader) {
    let disk = FaultDisk::new(1);
    let mut config = Config::new("/log", "/run");
    config.segment_size = 256 << 10;
    let found = Log::examine(Arc::new(disk.clone()), config).unwrap();
    let meta = found.meta.clone();
    let mut log = found.accept_stepped(meta).unwrap();
    log.submit(Op::Append(model.log.clone())).unwrap();
    log.run_until_idle();
    (disk, log.reader())
}

/// Puts `count` keys in descending order, with long values of this `byte`.
fn sales(count: u32, byte: u8) -> Serial {
    let mut model = Serial::default();
    for number in 0..count {
        model.run(&put(key(KEYS - number), vec![byte; 200])).unwrap();
    }
    model
}

/// How many values a rescue with this `log` loses, if the state of `model` has none of them.
fn values_lost_beside(model: &Serial, log: Reader) -> usize {
    let dir = tempfile::tempdir().unwrap();
    let store = open(dir.path());
    store.apply(&model.log).unwrap();
    store.snapshot_and_wait().unwrap();
    drop(store);
    files_named(dir.path(), ".values").iter().try_for_each(fs::remove_file).unwrap();
    ReadableState::read(&live_database(dir.path()), &[log], &mut drop).unwrap().lost_values().len()
}

/// The disk gives only enough reads for the values behind that segment.
#[test]
fn a_rescue_searches_a_damaged_segment_only_once_for_all_its_values() {
    let segment = log_of(&sales(2000, 1)).1.sealed_segment(Index(1)).unwrap();
    let (in_first, zeroes) = (segment.last().0, vec![0; segment.bytes() as usize]);
    let model = sales(in_first as u32 + 10, 1);
    let (disk, log) = log_of(&model);
    let names = disk.list("/log".as_ref()).unwrap();
    let first = names.iter().filter(|name| name.contains(".seg")).min().unwrap();
    disk.overwrite(&Path::new("/log").join(first), 0, &zeroes).unwrap();
    disk.fail_for_a_while(Fault::Read, 100, u64::MAX / 2);
    assert_eq!(values_lost_beside(&model, log) as u64, in_first);
}

#[test]
fn a_log_that_has_lost_its_end_gives_the_values_that_match_their_rows() {
    let model = sales(100, 1);
    assert_eq!(values_lost_beside(&model, log_of(&sales(90, 1)).1), 10);
    assert_eq!(values_lost_beside(&model, log_of(&sales(90, 2)).1), 100);
}

/// The state has no row by which the other log could be told from its own.
#[test]
fn a_state_that_has_deleted_its_keys_lacks_the_last_change_of_another_log() {
    let (dir, mut model) = (tempfile::tempdir().unwrap(), sales(1, 1));
    model.write_row(tidemark_kv::Table::Keys, key(KEYS), None);
    model.append(kind::EMPTY, Bytes::new());
    let store = open(dir.path());
    store.apply(&model.log).unwrap();
    store.snapshot_and_wait().unwrap();
    drop(store);
    let state = ReadableState::read(&live_database(dir.path()), &[], &mut drop).unwrap();
    let other = log_of(&sales(5, 1)).1;
    assert_eq!(state.is_contradicted_by(&other, Index(1)..=Index(3)), Ok(false));
    assert_eq!(state.lacks_last_change_of(&other), Ok(true));
    assert_eq!(state.lacks_last_change_of(&log_of(&model).1), Ok(false));
}

/// The log has every row and value that the state has lost, and one of its reads fails.
#[test]
fn one_read_error_in_the_log_costs_a_rescue_nothing() {
    let (model, dir) = layered_state();
    let table = files_named(dir.path(), ".sst").pop().unwrap();
    flip(&table, fs::metadata(&table).unwrap().len() / 2);
    flip(&files_named(dir.path(), ".values").pop().unwrap(), 10_000);
    let (disk, log) = log_of(&model);

    for successes in 0..40 {
        let rescued = tempfile::tempdir().unwrap();
        // The log itself tries once more, a block at a time.
        disk.fail_for_a_while(Fault::Read, successes, 2);
        let state = ReadableState::read(
            &live_database(dir.path()),
            std::slice::from_ref(&log),
            &mut |_| {},
        );
        replace_state(rescued.path(), Some(&state.unwrap())).unwrap();
        let keys = contents(&open(rescued.path()).view());
        assert!(keys == contents(&model.state), "read {successes} has cost a key");
    }
}

#[test]
fn a_rescue_without_a_manifest_passes_over_no_table_that_it_cannot_examine() {
    let (_, dir) = layered_state();
    flip(&files_named(dir.path(), "MANIFEST")[0], 60);
    let _undo = make_unreachable(&files_named(dir.path(), ".sst")[0]);
    assert!(ReadableState::read(&live_database(dir.path()), &[], &mut |_| {}).is_err());
}

/// A crash leaves a blob file that goes on beyond the rows' snapshot. The replay begins the next one there.
#[test]
fn a_lost_list_costs_no_value_of_blob_files_that_overlap() {
    for has_hashes in [true, false] {
        let (dir, mut model) = (tempfile::tempdir().unwrap(), Serial::default());
        for number in 0..30 {
            model.run(&put(key(number), vec![number as u8; 200])).unwrap();
        }
        let store = open(dir.path());
        store.apply(&model.log[..10]).unwrap();
        store.snapshot_and_wait().unwrap();
        drop(store);
        // These rows stand for a snapshot that began at entry 10, and whose blobs were flushed at entry 20.
        let (ahead, database) = (tempfile::tempdir().unwrap(), live_database(dir.path()));
        let store = open(ahead.path());
        store.apply(&model.log[..20]).unwrap();
        store.snapshot_and_wait().unwrap();
        drop(store);
        for file in [".values", ".slots", "VALUES"].map(|it| files_named(ahead.path(), it)).concat()
        {
            fs::copy(&file, database.join(file.file_name().unwrap())).unwrap();
        }
        let store = open(dir.path());
        store.apply(&model.log[10..]).unwrap();
        store.snapshot_and_wait().unwrap();
        if !has_hashes {
            remove_hashes_from_rows(&store);
        }
        drop(store);
        let slots = files_named(&database, ".slots")
            .into_iter()
            .map(|it| it.metadata().unwrap().len() / 28);
        assert_eq!(slots.collect::<Vec<_>>(), [20, 20], "they do not overlap");

        let cost = rescue(&model, dir.path(), "VALUES".as_ref(), |list| flip(list, 3));
        assert_eq!(cost, Cost::default());
    }
}

/// In tests, a node's own repairs record at most 8,192 missing values.
#[test]
fn a_seed_can_be_copied_however_many_values_it_has_lost() {
    let (dir, mut model) = (tempfile::tempdir().unwrap(), Serial::default());
    for number in 0..9000 {
        model.run(&put(key(number), vec![1; 200])).unwrap();
    }
    let store = open(dir.path());
    store.apply(&model.log).unwrap();
    store.snapshot_and_wait().unwrap();
    drop(store);
    for file in files_named(dir.path(), ".values") {
        fs::remove_file(file).unwrap();
    }
    let readable = ReadableState::read(&live_database(dir.path()), &[], &mut |_| {}).unwrap();
    replace_state(dir.path(), Some(&readable)).unwrap();

    let (seed, other) = (open(dir.path()), tempfile::tempdir().unwrap());
    let other = open(other.path());
    other.install(fetch(&seed, &other)).unwrap();
    assert_eq!(other.damage().lost_values, 9000);
    assert_eq!(back_up(&other).0.damage().lost_values, 9000);
}

/// The bit is in the offset or in the length of a slot, which then seems to overlap the next one.
#[test]
fn a_flipped_bit_in_a_slot_costs_no_other_value() {
    for place in [14, 17] {
        let (dir, mut model) = (tempfile::tempdir().unwrap(), Serial::default());
        for number in 0..100 {
            model.run(&put(key(number), vec![number as u8; 1000])).unwrap();
        }
        let store = open(dir.path());
        store.apply(&model.log).unwrap();
        store.snapshot_and_wait().unwrap();
        drop(store);
        let slots = &files_named(dir.path(), ".slots")[0];
        let name = slots.file_name().unwrap().as_ref();
        let cost = rescue(&model, dir.path(), name, |slots| flip(slots, 50 * 28 + place));
        assert_eq!(cost, Cost { lost_values: 1, wrong_rows: 0 });
    }
}

/// A row that has a tombstone is an old one, which a bad block has brought back.
#[test]
fn a_rescue_gives_no_value_to_a_row_that_is_known_to_be_replaced() {
    let (dir, mut model) = (tempfile::tempdir().unwrap(), Serial::default());
    model.run(&put(key(0), vec![1; 200])).unwrap();
    let store = open(dir.path());
    store.apply(&model.log).unwrap();
    store.snapshot_and_wait().unwrap();
    let mut batch = Batch::default();
    batch.blob_tombstone(ValueId { index: Index(1), ordinal: 0 }, Index(2));
    batch.progress(store.progress());
    store.view().database().rocks.write(&batch, Index(1)).unwrap();
    store.snapshot_and_wait().unwrap();
    drop(store);
    flip(&live_database(dir.path()).join("VALUES"), 3);
    let mut readable = ReadableState::read(&live_database(dir.path()), &[], &mut |_| {}).unwrap();
    assert_eq!(readable.lost_values().len(), 1);
    assert_eq!(readable.supply_from(&[live_database(dir.path())]), Ok(false), "nor from a base");
}
