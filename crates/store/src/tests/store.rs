//! The state on RocksDB, and each way in which RocksDB without a WAL could let us down.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};
use std::sync::{Arc, mpsc};

use fastrand::Rng;
use parking_lot::Mutex;
use tidemark_kv::{HASH_INTERVAL, Keys, Span, Table, View, kind, read, revision};
use tidemark_log::{Index, Position, Term};

use super::Requests;
use super::{History, Serial, contents, eventually, files_named, open};
use crate::{Store, StoreConfig, StoreError};

#[test]
fn rocksdb_and_memory_give_the_same_answers_across_snapshots_and_restarts() {
    let dir = tempfile::tempdir().unwrap();
    let open = super::history::open;
    let (mut model, mut requests, mut store) =
        (Serial::default(), Requests::new(4), open(dir.path()));
    let mut milestones = Vec::new();
    for round in 0..30_000 {
        let request = requests.next(revision(model.state.applied().index));
        let answer = model.run(&request);
        if round % 1000 == 0 {
            model.append(kind::MEMBERSHIP, format!("members {round}").into());
            model.append(kind::VOID, "".into());
            model.append(kind::EMPTY, "a payload that means nothing".into());
        }
        let applied = store.progress().position.index.0 as usize;
        milestones.extend(store.apply(&model.log[applied..]).unwrap());
        if round % 1000 != 0 && request.validate().is_ok() && request.is_read_only() {
            assert_eq!(read(&store.view(), &request), answer);
        }
        if round % 1500 == 1499 {
            store.snapshot_and_wait().unwrap();
        }
        if round % 4000 == 3999 {
            drop(store);
            store = open(dir.path());
            model.assert_prefix(&store);
        }
    }
    model.assert_prefix(&store);
    assert!(store.opening().unwrap().is_some_and(|it| Some(it) == model.state.opening()));
    assert!(store.snapshot_position().index > Index(0), "no snapshot was ever taken");
    assert!(milestones.len() >= 2);
    for milestone in milestones {
        assert_eq!(milestone.position.index.0 % HASH_INTERVAL, 0);
        let mut then = tidemark_kv::MemoryState::default();
        then.apply(&model.log[..milestone.position.index.0 as usize]).unwrap();
        assert_eq!(milestone, then.progress());
    }
}

#[test]
fn an_entry_of_an_unknown_kind_is_neither_skipped_nor_taken_for_damage() {
    let dir = tempfile::tempdir().unwrap();
    let (mut model, store) = (Serial::default(), open(dir.path()));
    let mut log = model.fill(&mut Rng::with_seed(1), 3);
    log[1].kind = 200;
    let unreadable = tidemark_kv::UnreadableEffects(Index(2));
    assert_eq!(store.apply(&log), Err(crate::StoreError::Effects(unreadable)));
    assert_eq!(model.assert_prefix(&store), 0);
    assert_eq!(tidemark_kv::MemoryState::default().apply(&log), Err(unreadable));
}

#[test]
fn the_hash_tells_any_difference_in_what_was_applied() {
    let mut model = Serial::default();
    model.append(kind::EMPTY, "".into());
    let log = [vec![model.log[0].clone()], model.fill(&mut Rng::with_seed(1), 3)].concat();
    let changes: [fn(&mut tidemark_log::Entry); 3] = [
        |first| first.term.0 += 1,
        |first| first.kind = kind::VOID,
        |first| first.payload = "x".into(),
    ];
    for change in changes {
        let (mut log, mut other) = (log.clone(), tidemark_kv::MemoryState::default());
        change(&mut log[0]);
        other.apply(&log).unwrap();
        assert_ne!(other.progress().hash, model.state.progress().hash);
    }
}

/// Runs itself as a child, which applies the history from wherever its state is and prints what
/// it believes durable.
#[test]
fn a_killed_process_leaves_a_consistent_state_no_older_than_it_said() {
    const CHILD: &str = "TIDEMARK_TEST_STATE";
    let mut model = Serial::default();
    model.fill(&mut Rng::with_seed(5), 40_000);
    if let Some(path) = std::env::var_os(CHILD) {
        let store = open(path.as_ref());
        for batch in model.log[store.progress().position.index.0 as usize..].chunks(20) {
            store.apply(batch).unwrap();
            // Rows alone would seldom fill a memtable.
            if batch[0].index.0 % 700 < 20 {
                store.start_snapshot().unwrap();
            }
            println!("durable {}", store.poll().unwrap().snapshot.index.0);
        }
        return;
    }

    let (dir, mut rng) = (tempfile::tempdir().unwrap(), Rng::with_seed(6));
    let name = std::thread::current().name().unwrap().to_owned();
    let mut reached = 0;
    for _ in 0..20 {
        let mut child = Command::new(std::env::current_exe().unwrap());
        child.args(["--exact", &name, "--nocapture"]).env(CHILD, dir.path()).stdout(Stdio::piped());
        let mut child = child.spawn().unwrap();
        let lines = BufReader::new(child.stdout.take().unwrap()).lines().map(Result::unwrap);
        let mut said = lines.filter_map(|line| line.strip_prefix("durable ")?.parse::<u64>().ok());
        let durable = said.nth(rng.usize(..200)).unwrap_or(0);
        child.kill().and_then(|()| child.wait()).unwrap();
        reached = model.assert_prefix(&open(dir.path()));
        assert!(reached >= durable, "{durable} was durable, and {reached} came back");
    }
    assert!(reached > 0, "the child never took a snapshot");
}

#[test]
fn a_snapshot_that_rocksdb_starts_by_itself_has_its_values() {
    let dir = tempfile::tempdir().unwrap();
    let (mut model, mut rng, store) = (Serial::default(), Rng::with_seed(11), open(dir.path()));
    eventually("a full memtable", || {
        store.apply(&model.fill(&mut rng, 100)).unwrap();
        store.poll().unwrap().snapshot.index > Index(0)
    });
    drop(store);
    assert!(model.assert_prefix(&open(dir.path())) > 0);
}

#[test]
fn the_guard_holds_a_snapshot_while_applying_goes_on() {
    let dir = tempfile::tempdir().unwrap();
    let ((ask, asked), (answer, answers)) = (mpsc::channel(), mpsc::channel());
    let answers = Mutex::new(answers);
    let guard = move |index| ask.send(index).is_ok() && answers.lock().recv().unwrap_or(false);
    let store = Store::open(dir.path(), StoreConfig::small(), Arc::new(guard)).unwrap();
    let (mut model, mut rng) = (Serial::default(), Rng::with_seed(7));

    store.apply(&model.fill(&mut rng, 10)).unwrap();
    store.start_snapshot().unwrap();
    assert_eq!(asked.recv(), Ok(Index(10)));
    store.apply(&model.fill(&mut rng, 10)).unwrap();
    assert_eq!(store.poll().unwrap().snapshot.index, Index(0));
    assert!(files_named(dir.path(), ".sst").is_empty());

    // Sealed while the guard blocks, this memtable must not slip through with the first.
    store.start_snapshot().unwrap();
    answer.send(true).unwrap();
    assert_eq!(asked.recv(), Ok(Index(20)));
    eventually("the first snapshot", || store.poll().unwrap().snapshot.index == Index(10));

    answer.send(false).unwrap();
    eventually("the refusal", || store.poll().is_err());
    assert!(store.apply(&model.fill(&mut rng, 1)).is_err());
    drop(store);
    assert_eq!(model.assert_prefix(&open(dir.path())), 10);
}

/// RocksDB lists its files only once it has purged old ones, on the thread that flushes.
#[test]
fn listing_the_files_never_keeps_a_snapshot_from_its_values() {
    let dir = tempfile::tempdir().unwrap();
    let ((ask, asked), (answer, answers)) = (mpsc::channel(), mpsc::channel());
    let answers = Mutex::new(answers);
    let guard = move |index| ask.send(index).is_ok() && answers.lock().recv().unwrap_or(false);
    let store = Store::open(dir.path(), StoreConfig::small(), Arc::new(guard)).unwrap();
    store.apply(&Serial::default().fill(&mut Rng::with_seed(12), 1)).unwrap();
    // A scan that outlives its memtable leaves a purge, which waits behind the flush.
    let scanned = store.view().scan(Table::Keys, Span::From(b"\0"), &mut |_| {
        store.start_snapshot().unwrap();
        asked.recv().unwrap();
        Ok(())
    });
    scanned.unwrap();

    let lister = std::thread::spawn(move || store.scrub().map(drop));
    std::thread::sleep(std::time::Duration::from_millis(200));
    answer.send(true).unwrap();
    eventually("the listing", || lister.is_finished());
    assert_eq!(lister.join().unwrap(), Ok(()));
}

#[test]
fn pressure_rises_in_steps_and_before_applying_blocks() {
    let dir = tempfile::tempdir().unwrap();
    let hold = Arc::new(Mutex::new(()));
    let guard = hold.clone();
    let guard = move |_| {
        drop(guard.lock());
        true
    };
    let store = Store::open(dir.path(), StoreConfig::small(), Arc::new(guard)).unwrap();
    let (mut model, mut rng, mut pressure) = (Serial::default(), Rng::with_seed(8), 0.0);

    let blocked = hold.lock();
    while pressure < 0.9 {
        // Values that stay in their rows, since the guard holds back nothing else.
        store.apply(&model.fill_below(128, &mut rng, 100)).unwrap();
        let before = std::mem::replace(&mut pressure, store.poll().unwrap().pressure);
        assert!((0.0..0.2).contains(&(pressure - before)), "from {before} to {pressure}");
    }
    drop(blocked);
    eventually("relief", || store.poll().unwrap().pressure == 0.0);
}

#[test]
fn a_view_stays_the_same_while_the_state_moves_on_or_is_discarded() {
    let dir = tempfile::tempdir().unwrap();
    let (mut model, mut rng, store) = (Serial::default(), Rng::with_seed(9), open(dir.path()));
    store.apply(&model.fill(&mut rng, 500)).unwrap();
    let (view, expected) = (store.view(), contents(&model.state));
    store.apply(&model.fill(&mut rng, 5000)).unwrap();
    store.snapshot_and_wait().unwrap();
    store.discard().unwrap();

    assert_eq!((model.assert_prefix(&store), store.snapshot_position().index), (0, Index(0)));
    assert!(contents(&view) == expected);
    drop(view);
    eventually("the old files go", || files_named(dir.path(), ".sst").is_empty());
    drop(store);
    assert_eq!(model.assert_prefix(&open(dir.path())), 0);
}

#[test]
fn skipping_ahead_keeps_the_keys_and_survives_a_crash() {
    let dir = tempfile::tempdir().unwrap();
    let (mut model, store) = (Serial::default(), open(dir.path()));
    store.apply(&model.fill(&mut Rng::with_seed(10), 50)).unwrap();
    let position = Position { term: Term(3), index: Index(1 << 40) };
    store.skip_to(position, "new members".into()).unwrap();
    drop(store);

    let view = open(dir.path()).view();
    assert_eq!(
        (view.applied(), view.membership().unwrap().unwrap().index),
        (position, position.index)
    );
    assert!(contents(&view) == contents(&model.state));
}

/// The values keep their ids, so that they can be read, and are collected once they are replaced.
#[test]
fn contested_writes_get_new_revisions_which_a_restart_and_a_rescue_keep() {
    let dir = tempfile::tempdir().unwrap();
    let (mut model, store) = (Serial::default(), open(dir.path()));
    store.apply(&model.fill(&mut Rng::with_seed(10), 50)).unwrap();
    store.note_first_lost(Index(31), Index(31)).unwrap();
    store.skip_to(Position { term: Term(3), index: Index(1051) }, "new members".into()).unwrap();
    let mut expected = contents(&model.state).unwrap();
    for kv in &mut expected {
        for revision in [&mut kv.create_revision, &mut kv.mod_revision] {
            *revision += if *revision > 30 { 1000 } else { 0 };
        }
    }
    assert!(contents(&store.view()).unwrap() == expected);
    drop(store);
    assert!(contents(&open(dir.path()).view()).unwrap() == expected);

    let [live, _] = crate::ReadableState::databases_in(dir.path()).unwrap();
    let readable = crate::ReadableState::read(&live.unwrap(), &[], &mut |_| {}).unwrap();
    crate::replace_state(dir.path(), Some(&readable)).unwrap();
    assert!(contents(&open(dir.path()).view()).unwrap() == expected);

    let [live, _] = crate::ReadableState::databases_in(dir.path()).unwrap();
    let live = live.unwrap();
    for file in super::files_named(&live, ".values") {
        std::fs::remove_file(file).unwrap();
    }
    let readable = crate::ReadableState::read(&live, &[], &mut |_| {}).unwrap();
    let lost: Vec<_> =
        readable.lost_values().iter().map(|it| it.revision.0.cast_signed()).collect();
    expected.retain(|kv| kv.value.len() > 128);
    assert_eq!(lost, expected.iter().map(|kv| kv.mod_revision).collect::<Vec<_>>());
}

#[test]
fn a_second_opener_is_turned_away_and_discards_nothing() {
    let dir = tempfile::tempdir().unwrap();
    let _first = open(dir.path());
    let second = Store::open_or_discard(dir.path(), StoreConfig::small(), Arc::new(|_| true));
    assert!(matches!(second, Err(StoreError::Busy { .. })));
}

/// A start asks whether the state is a seed's, and could only exit if that read failed afterwards.
#[test]
fn a_state_whose_record_of_a_seed_is_corrupt_is_discarded_when_it_is_opened() {
    let dir = tempfile::tempdir().unwrap();
    let (mut model, store) = (Serial::default(), open(dir.path()));
    store.note_first_lost(Index(1), Index(1)).unwrap();
    store.snapshot_and_wait().unwrap();
    let table = files_named(dir.path(), ".sst").remove(0);
    model.append(kind::MEMBERSHIP, "members".into());
    store.apply(&model.log).unwrap();
    store.snapshot_and_wait().unwrap();
    drop(store);
    let mut bytes = std::fs::read(&table).unwrap();
    bytes[4] ^= 1;
    std::fs::write(&table, bytes).unwrap();

    let opened = Store::open_or_discard(dir.path(), StoreConfig::small(), Arc::new(|_| true));
    let (store, damage) = opened.unwrap();
    assert_eq!((damage.is_some(), store.first_lost()), (true, Ok(None)));
}

/// A donor and the collector ask for snapshots too, however many are waiting for the log.
#[test]
fn a_snapshot_that_is_asked_for_while_every_memtable_waits_fails_nothing() {
    let (dir, gate) = (tempfile::tempdir().unwrap(), Arc::new(parking_lot::RwLock::new(())));
    let (closed, its_gate) = (gate.write(), gate.clone());
    let guard = move |_| {
        drop(its_gate.read());
        true
    };
    let store = Store::open(dir.path(), StoreConfig::small(), Arc::new(guard)).unwrap();
    let (mut model, mut rng) = (Serial::default(), fastrand::Rng::with_seed(1));
    for _ in 0..crate::config::MEMTABLES_MAX {
        store.apply(&model.fill(&mut rng, 1)).unwrap();
        store.start_snapshot().unwrap();
    }
    std::thread::scope(|scope| {
        let asking = scope.spawn(|| store.start_snapshot());
        std::thread::sleep(std::time::Duration::from_millis(200));
        drop(closed);
        asking.join().unwrap().unwrap();
    });
    assert_eq!(store.snapshot_and_wait().unwrap().index, model.next_index() - 1);
}

/// The table of the new cluster's first snapshot is bad, so the latest record that can be read is the plan.
#[test]
fn a_rescue_moves_no_revision_back_although_the_record_of_the_shift_is_bad() {
    for has_later_table in [false, true] {
        let dir = tempfile::tempdir().unwrap();
        let (mut model, store) = (Serial::default(), open(dir.path()));
        store.apply(&model.fill(&mut Rng::with_seed(10), 50)).unwrap();
        store.note_first_lost(Index(31), Index(31)).unwrap();
        store.snapshot_and_wait().unwrap();
        let (term, index) = (Term(3), Index(1051));
        store.skip_to(Position { term, index }, "new members".into()).unwrap();
        let expected = contents(&store.view()).unwrap();
        let [live, _] = crate::ReadableState::databases_in(dir.path()).unwrap();
        let live = live.unwrap();
        let table = super::files_named(&live, ".sst").pop().unwrap();
        if has_later_table {
            let kind = tidemark_kv::kind::MEMBERSHIP;
            let entry =
                tidemark_log::Entry { index: index + 1, term, kind, payload: "more".into() };
            store.apply(&[entry]).unwrap();
            store.snapshot_and_wait().unwrap();
        }
        drop(store);
        super::flip(&table, 5);

        let mut readable = crate::ReadableState::read(&live, &[], &mut |_| {}).unwrap();
        if !has_later_table {
            readable.note_seed(Index(1), Index(50), index);
        }
        crate::replace_state(dir.path(), Some(&readable)).unwrap();
        assert!(contents(&open(dir.path()).view()).unwrap() == expected, "{has_later_table}");
    }
}

/// Two recoveries have moved revisions, and every table with a record of the first is gone.
#[test]
fn no_write_gets_its_contested_revision_back_although_an_earlier_shift_is_lost() {
    let dir = tempfile::tempdir().unwrap();
    let (mut model, store) = (Serial::default(), open(dir.path()));
    store.apply(&model.fill(&mut Rng::with_seed(10), 50)).unwrap();
    store.snapshot_and_wait().unwrap();
    for (first_lost, next) in [(31, 1051), (1052, 3000)] {
        store.note_first_lost(Index(first_lost), Index(first_lost)).unwrap();
        store.skip_to(Position { term: Term(next), index: Index(next) }, "members".into()).unwrap();
    }
    drop(store);
    let [live, _] = crate::ReadableState::databases_in(dir.path()).unwrap();
    let live = live.unwrap();
    super::files_named(&live, ".sst")[1..].iter().try_for_each(std::fs::remove_file).unwrap();

    for knows_losses in [false, true] {
        let mut readable = crate::ReadableState::read(&live, &[], &mut |_| {}).unwrap();
        if knows_losses {
            readable.note_earlier_losses(&[Index(31)..=Index(1050), Index(1052)..=Index(2999)]);
        }
        readable.note_seed(Index(1052), Index(1051), Index(3000));
        let rescued = tempfile::tempdir().unwrap();
        crate::replace_state(rescued.path(), Some(&readable)).unwrap();
        let rows = contents(&open(rescued.path()).view()).unwrap();
        assert_eq!(rows.iter().any(|it| (31..=50).contains(&it.mod_revision)), !knows_losses);
    }
}
