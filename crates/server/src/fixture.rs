//! Fixtures for the tests of applying, state transfer and scrubbing: entries, a log and a state.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use tempfile::TempDir;
use tidemark_etcd::pb::{PutRequest, RangeRequest};
use tidemark_kv::{MemoryState, Outcome, Request, Sequencer, View, kind, prefetch, read};
use tidemark_log::{Config, Entry, Index, Log, RealDisk, Term};
use tidemark_store::{Store, StoreConfig};

/// A timeout that only turns a hang into a failure. No test depends on its length.
pub const PATIENCE: Duration = Duration::from_mins(2);

/// `count` puts of incompressible values, about 2 KB each, on `keys` keys.
pub fn history(count: u64, keys: u32) -> Vec<Entry> {
    history_below(4000, count, keys)
}

/// The same, with values of less than `value_bytes`.
pub fn history_below(value_bytes: usize, count: u64, keys: u32) -> Vec<Entry> {
    let (mut state, mut rng) = (MemoryState::default(), fastrand::Rng::with_seed(count));
    let mut entry = |index| {
        let mut value = vec![0; rng.usize(..value_bytes)];
        rng.fill(&mut value);
        let (key, value) = (rng.u32(..keys).to_string().into(), value.into());
        let put = Request::Put(PutRequest { key, value, ..PutRequest::default() });
        let mut sequencer = Sequencer::new(index - 1, usize::MAX);
        let ticket = sequencer.begin();
        let Outcome::Write { effects: payload, .. } =
            sequencer.evaluate(ticket, &put, prefetch(&state, &put), index)
        else {
            unreachable!("a put writes")
        };
        let entry = Entry { index, term: Term(1), kind: kind::EFFECTS, payload };
        state.apply(std::slice::from_ref(&entry)).unwrap();
        entry
    };
    (1..=count).map(Index).map(&mut entry).collect()
}

/// Panics unless `store` has applied exactly `entries`.
pub fn assert_applied(store: &Store, entries: &[Entry]) {
    let mut expected = MemoryState::default();
    expected.apply(entries).unwrap();
    let all = RangeRequest { key: "\0".into(), range_end: "\0".into(), ..RangeRequest::default() };
    let (view, all) = (store.view(), Request::Range(all));
    assert_eq!((view.applied(), view.progress()), (expected.applied(), expected.progress()));
    assert!(read(&view, &all).unwrap() == read(&expected, &all).unwrap(), "the keys differ");
}

/// A node's directory.
pub struct Home(TempDir);

impl Home {
    pub fn new() -> Self {
        Self(tempfile::tempdir().unwrap())
    }

    pub fn store(&self) -> Arc<Store> {
        let path = self.0.path().join("state");
        Arc::new(Store::open(&path, StoreConfig::small(), Arc::new(|_| true)).unwrap())
    }

    /// A log of 256 KiB segments.
    pub fn log(&self) -> Log {
        let mut config = Config::new(self.0.path().join("log"), self.0.path().join("run"));
        config.segment_size = 256 << 10;
        let found = Log::examine(Arc::new(RealDisk), config).unwrap();
        let meta = found.meta.clone();
        found.accept(meta, |_| {}).unwrap()
    }

    /// The files whose path within this directory contains every one of `parts`, in order of name.
    pub fn files(&self, parts: &[&str]) -> Vec<PathBuf> {
        let (mut found, mut unread) = (Vec::new(), vec![self.0.path().to_owned()]);
        while let Some(path) = unread.pop() {
            let within = path.strip_prefix(self.0.path()).unwrap().to_str().unwrap();
            match fs::read_dir(&path) {
                Ok(children) => unread.extend(children.flatten().map(|child| child.path())),
                Err(_) if parts.iter().all(|part| within.contains(part)) => found.push(path),
                Err(_) => {}
            }
        }
        found.sort();
        found
    }

    /// Corrupts an entry's payload, in whichever file of the log holds it.
    pub fn corrupt_entry(&self, entry: &Entry) {
        let offset = |path: &Path| {
            let bytes = fs::read(path).unwrap();
            bytes.windows(entry.payload.len()).position(|window| window == entry.payload)
        };
        let files = self.files(&["log/"]);
        let (path, offset) = files.iter().find_map(|path| Some((path, offset(path)?))).unwrap();
        flip(path, offset as u64 + 1);
    }
}

/// Appends `entries` and waits until they are written.
pub fn append(log: &Log, entries: &[Entry]) {
    log.append(entries.to_vec()).unwrap();
    eventually("the append", || log.reader().term(entries.last().unwrap().index).is_some());
}

/// Flips a bit in place, so that every link to the file has it.
pub fn flip(path: &Path, offset: u64) {
    let (file, mut byte) = (File::options().read(true).write(true).open(path).unwrap(), [0]);
    file.read_exact_at(&mut byte, offset).unwrap();
    file.write_all_at(&[byte[0] ^ 1], offset).unwrap();
}

pub fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let start = Instant::now();
    while !holds() {
        assert!(start.elapsed() < PATIENCE, "never happened: {what}");
        std::thread::sleep(Duration::from_millis(2));
    }
}
