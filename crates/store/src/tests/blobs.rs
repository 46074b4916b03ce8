//! Values that live in the log's segments, and the collection of those that were replaced.

use std::fs;
use std::ops::ControlFlow;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use fastrand::Rng;
use tidemark_etcd::pb::DeleteRangeRequest;
use tidemark_kv::Request;
use tidemark_log::{Config, Entry, Log, RealDisk};

use super::{History, Serial, contents, copy, eventually, files_named, flip, open, put};
use crate::{Answered, Peers, Store, StoreConfig, ValueReply, ValueRequest, Waiter, verify_state};

pub(super) fn open_log(dir: &Path) -> Log {
    let mut config = Config::new(dir.join("log"), dir.join("run"));
    config.segment_size = 256 << 10;
    let found = Log::examine(Arc::new(RealDisk), config).unwrap();
    let meta = found.meta.clone();
    found.accept(meta, |_| {}).unwrap()
}

/// A log with `logged`, and a state that shares its segments and has a snapshot of `applied`.
fn node(dir: &Path, logged: &[Entry], applied: &[Entry]) -> (Log, Store) {
    let (log, store) = (open_log(dir), open(&dir.join("state")));
    store.share_segments_of(log.reader());
    log.append(logged.to_vec()).unwrap();
    let late = logged[logged.len() - 400].index;
    eventually("sealing", || log.reader().sealed_segment(late).is_some());
    for batch in applied.chunks(50) {
        store.apply(batch).unwrap();
    }
    store.snapshot_and_wait().unwrap();
    (log, store)
}

fn blob_files(state: &Path) -> Vec<PathBuf> {
    let in_use = |path: &PathBuf| path.to_str().unwrap().contains("/db-");
    files_named(state, ".values").into_iter().filter(in_use).collect()
}

fn bytes(files: &[PathBuf], links: u64) -> u64 {
    let files = files.iter().filter_map(|path| path.metadata().ok());
    files.filter(|file| file.nlink() == links).map(|file| file.len()).sum()
}

#[test]
fn the_values_of_sealed_segments_are_not_written_again_and_outlive_the_log() {
    let (dir, mut model) = (tempfile::tempdir().unwrap(), Serial::default());
    model.fill(&mut Rng::with_seed(1), 1500);
    let (log, store) = node(dir.path(), &model.log, &model.log);
    let files = blob_files(dir.path());
    assert!(bytes(&files, 2) > 2 * bytes(&files, 1), "{files:?}");
    assert!(!store.stats().copies_values);
    assert_eq!(model.assert_prefix(&store), 1500);

    drop((log, store));
    fs::remove_dir_all(dir.path().join("log")).unwrap();
    assert_eq!(verify_state(&dir.path().join("state"), |_| {}), Ok(model.state.progress()));
    assert_eq!(model.assert_prefix(&open(&dir.path().join("state"))), 1500);
}

#[test]
fn a_range_reads_values_that_were_written_together_together() {
    let reads = || -> usize {
        let counts = fs::read_to_string("/proc/thread-self/io").unwrap();
        counts.lines().find_map(|line| line.strip_prefix("syscr: ")).unwrap().parse().unwrap()
    };
    let (dir, mut model) = (tempfile::tempdir().unwrap(), Serial::default());
    model.fill(&mut Rng::with_seed(9), 1500);
    let (_log, store) = node(dir.path(), &model.log, &model.log);
    let before = reads();
    let keys = contents(&store.view()).unwrap().len();
    let reads = reads() - before;
    assert!(reads < keys / 5, "{reads} reads for {keys} keys");
}

#[test]
fn a_segment_that_differs_from_what_was_applied_is_not_shared() {
    let (dir, mut model) = (tempfile::tempdir().unwrap(), Serial::default());
    model.fill(&mut Rng::with_seed(2), 1500);
    let other = |entry: &Entry| Entry { payload: vec![7; entry.payload.len()].into(), ..*entry };
    let logged: Vec<_> = model.log.iter().map(other).collect();
    let (_log, store) = node(dir.path(), &logged, &model.log);
    assert_eq!((bytes(&blob_files(dir.path()), 2), model.assert_prefix(&store)), (0, 1500));
}

#[test]
fn the_values_of_a_log_on_another_file_system_are_copied() {
    let (dir, mut model) = (tempfile::tempdir().unwrap(), Serial::default());
    let elsewhere = tempfile::tempdir_in("/dev/shm").unwrap();
    std::os::unix::fs::symlink(elsewhere.path(), dir.path().join("state")).unwrap();
    model.fill(&mut Rng::with_seed(8), 1500);
    let (log, store) = node(dir.path(), &model.log, &model.log);
    assert!(store.stats().copies_values, "the disk's account must know");
    drop((log, store));
    assert_eq!(verify_state(elsewhere.path(), |_| {}), Ok(model.state.progress()));
    assert_eq!(model.assert_prefix(&open(elsewhere.path())), 1500);
}

#[test]
fn corruption_in_a_shared_segment_is_damage_to_the_state() {
    let (dir, mut model) = (tempfile::tempdir().unwrap(), Serial::default());
    model.fill(&mut Rng::with_seed(3), 1000);
    drop(node(dir.path(), &model.log, &model.log));
    let mut segments = files_named(&dir.path().join("log"), ".seg").into_iter();
    flip(&segments.find(|it| it.metadata().unwrap().nlink() == 2).unwrap(), 100_000);
    assert!(verify_state(&dir.path().join("state"), |_| {}).unwrap_err().is_damage());
}

/// A thousand keys hold 1.5 MB.
#[test]
fn space_and_files_level_off_and_all_is_given_back() {
    let dir = tempfile::tempdir().unwrap();
    let config = StoreConfig { garbage_bytes_min: 0, ..StoreConfig::small() };
    let store = Store::open(dir.path(), config, Arc::new(|_| true)).unwrap();
    let (mut model, mut rng) = (Serial::default(), Rng::with_seed(4));
    for round in 0..200 {
        store.apply(&model.fill(&mut rng, if round % 4 == 0 { 400 } else { 5 })).unwrap();
        store.snapshot_and_wait().unwrap();
    }
    eventually("collection", || {
        let files = blob_files(dir.path());
        files.len() < 24 && bytes(&files, 1) < 3_300_000
    });
    model.assert_prefix(&store);

    let all = DeleteRangeRequest { key: "\0".into(), range_end: "\0".into(), prev_kv: false };
    model.run(&Request::DeleteRange(all)).unwrap();
    store.apply(&model.log[model.log.len() - 1..]).unwrap();
    store.snapshot_and_wait().unwrap();
    eventually("the last file", || blob_files(dir.path()).is_empty());
}

/// Once it is asked for a value, it keeps the asker waiting until `is_holding` is cleared.
struct SlowPeer {
    store: Store,
    is_holding: AtomicBool,
}

impl Peers for SlowPeer {
    fn ask(
        &self,
        request: &ValueRequest,
        _: Waiter,
        take: &mut dyn FnMut(ValueReply) -> ControlFlow<()>,
    ) -> Answered {
        self.is_holding.store(true, SeqCst);
        eventually("the release", || !self.is_holding.load(SeqCst));
        let crate::StateReply::Values(reply) =
            self.store.answer(&crate::StateRequest::Values(0, request.clone()))
        else {
            panic!("it has declined")
        };
        let _ = take(reply);
        Answered::ByAll
    }
}

/// The collector is held in the middle of a rewrite, by a value that it must fetch from a peer.
#[test]
fn the_collectors_debt_is_back_pressure() {
    let (dir, peer_dir) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let config = StoreConfig {
        garbage_bytes_min: 0,
        lenient_garbage_bytes: 0,
        collection_debt_bytes_max: 2,
        ..StoreConfig::small()
    };
    let store = Store::open(dir.path(), config, Arc::new(|_| true)).unwrap();
    let peer = Arc::new(SlowPeer { store: open(peer_dir.path()), is_holding: false.into() });
    store.repair_from(peer.clone());
    let mut model = Serial::default();
    let mut flush = |keys: std::ops::Range<usize>| {
        let logged = model.log.len();
        keys.for_each(|key| drop(model.run(&put(key.to_string(), vec![7; 2000])).unwrap()));
        peer.store.apply(&model.log[logged..]).unwrap();
        store.apply(&model.log[logged..]).unwrap();
        store.snapshot_and_wait().unwrap();
    };
    let debt_and_pressure = || store.poll().map(|it| (it.collection_debt_bytes, it.pressure));

    flush(0..90);
    flip(&blob_files(dir.path())[0], 1000);
    flush(30..90);
    eventually("a rewrite", || peer.is_holding.load(SeqCst));
    assert_eq!(debt_and_pressure(), Ok((0, 0.0)));
    flush(90..100);
    assert_eq!(debt_and_pressure(), Ok((30_000, 1.0)));

    peer.is_holding.store(false, SeqCst);
    eventually("relief", || debt_and_pressure() == Ok((0, 0.0)));
    assert_eq!(model.assert_prefix(&store), 160);
}

#[test]
fn a_value_stays_while_a_view_or_the_last_snapshot_refers_to_it() {
    let dir = tempfile::tempdir().unwrap();
    let (mut model, mut rng, store) = (Serial::default(), Rng::with_seed(5), open(dir.path()));
    store.apply(&model.fill(&mut rng, 300)).unwrap();
    store.snapshot_and_wait().unwrap();
    let (view, expected, first) = (store.view(), contents(&model.state), blob_files(dir.path()));
    for _ in 0..10 {
        store.apply(&model.fill(&mut rng, 1000)).unwrap();
        store.snapshot_and_wait().unwrap();
    }
    assert!(contents(&view) == expected);

    // Collection now runs while the snapshot's values are replaced in memory only.
    drop(view);
    store.apply(&model.fill(&mut rng, 1)).unwrap();
    store.start_snapshot().unwrap();
    store.apply(&model.fill(&mut rng, 4500)).unwrap();
    let has_snapshot = || store.poll().unwrap().snapshot.index.0 >= 10_301;
    eventually("collection", || has_snapshot() && !first[0].exists());
    drop(store);
    assert!(model.assert_prefix(&open(dir.path())) >= 10_301);
}

#[test]
fn garbage_that_a_view_or_a_restart_postponed_goes_without_another_snapshot() {
    for restart in [false, true] {
        let (dir, mut model) = (tempfile::tempdir().unwrap(), Serial::default());
        let mut store = open(dir.path());
        store.apply(&model.fill(&mut Rng::with_seed(7), 300)).unwrap();
        let view = store.view();
        let all = DeleteRangeRequest { key: "\0".into(), range_end: "\0".into(), prev_kv: false };
        model.run(&Request::DeleteRange(all)).unwrap();
        store.apply(&model.log[300..]).unwrap();
        store.snapshot_and_wait().unwrap();
        // Long enough for the collector to find that it may take nothing.
        std::thread::sleep(std::time::Duration::from_millis(100));
        store.poll().unwrap();
        assert!(!blob_files(dir.path()).is_empty());
        if restart {
            drop((store, view));
            store = open(dir.path());
        } else {
            drop(view);
        }
        eventually("collection", || store.poll().is_ok() && blob_files(dir.path()).is_empty());
    }
}

#[test]
fn rows_and_values_of_different_ages_are_damage() {
    let [old, new] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let (mut model, mut rng, store) = (Serial::default(), Rng::with_seed(6), open(new.path()));
    store.apply(&model.fill(&mut rng, 10)).unwrap();
    store.snapshot_and_wait().unwrap();
    copy(new.path(), old.path());
    let first = blob_files(new.path());
    store.apply(&model.fill(&mut rng, 8000)).unwrap();
    store.snapshot_and_wait().unwrap();
    eventually("collection", || !first[0].exists());
    drop(store);

    for (rows, values) in [(&old, &new), (&new, &old)] {
        let mixed = tempfile::tempdir().unwrap();
        copy(rows.path(), mixed.path());
        let database = files_named(mixed.path(), "CURRENT")[0].with_file_name("");
        for file in
            ["VALUES", ".values", ".slots"].map(|it| files_named(values.path(), it)).concat()
        {
            fs::copy(&file, database.join(file.file_name().unwrap())).unwrap();
        }
        let opened = Store::open(mixed.path(), StoreConfig::small(), Arc::new(|_| true));
        assert!(opened.is_err_and(|error| error.is_damage()));
    }
}
