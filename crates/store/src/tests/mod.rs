//! Tests of the store as a whole, against the serial model of `tidemark-kv`.

mod backfill;
mod backup;
mod bad_memory;
mod blobs;
mod checkpoint;
mod compare;
mod corruption;
mod costs;
mod counts;
mod dropped;
mod full_disk;
mod growth;
mod history;
mod leases;
mod mend;
mod merge;
mod missing_spans;
mod page_cache;
mod races;
mod range_tombstones;
mod readable;
mod reconciliation;
mod replay;
mod rescued_tail;
mod resident;
mod store;
mod stored;
mod tables;
mod transfer;
mod trim;
mod unswept;
mod unwaiting;
mod views;

use std::path::{Path, PathBuf};
use std::sync::Arc;

use tidemark_kv::testing::{Requests, Serial, contents, everything, put};
use tidemark_kv::{MemoryState, View};
use tidemark_log::Entry;

use crate::rows::rocks::layout::{Batch, ROW};
use crate::rows::rocks::{Purpose, Record};
use crate::{Store, StoreConfig};

/// What the store's tests need from the serial model.
trait History {
    /// Puts `count` keys, of a thousand, with values on both sides of the inline limit.
    fn fill(&mut self, rng: &mut fastrand::Rng, count: usize) -> Vec<Entry> {
        self.fill_below(3000, rng, count)
    }

    /// Like [`Self::fill`], with values shorter than `len`.
    fn fill_below(&mut self, len: usize, rng: &mut fastrand::Rng, count: usize) -> Vec<Entry>;

    /// Panics unless `store` is exactly this history up to some index, which it returns.
    fn assert_prefix(&self, store: &Store) -> u64;
}

impl History for Serial {
    fn fill_below(&mut self, len: usize, rng: &mut fastrand::Rng, count: usize) -> Vec<Entry> {
        for _ in 0..count {
            let mut value = vec![0; rng.usize(..len)];
            rng.fill(&mut value);
            self.run(&put(format!("key{}", rng.u32(..1000)), value)).unwrap();
        }
        self.log[self.log.len() - count..].to_vec()
    }

    fn assert_prefix(&self, store: &Store) -> u64 {
        let (view, mut expected) = (store.view(), MemoryState::default());
        expected.apply(&self.log[..view.applied().index.0 as usize]).unwrap();
        assert_eq!(view.progress(), expected.progress());
        assert_eq!(view.membership().unwrap(), expected.membership());
        assert!(contents(&view).unwrap() == contents(&expected).unwrap(), "the keys differ");
        view.applied().index.0
    }
}

fn open(path: &Path) -> Store {
    Store::open(path, StoreConfig::small(), Arc::new(|_| true)).unwrap()
}

/// The records whose keys begin with `prefix`, in memory and in the tables.
fn records_of(store: &Store, prefix: u8) -> Vec<Record> {
    let (view, mut records) = (store.view().database().rocks.view(), Vec::new());
    let mut cursor = view.cursor(&[prefix], &[prefix + 1], Purpose::Background);
    while let Some((key, value)) = cursor.next().unwrap() {
        records.push((key.into(), value.into()));
    }
    records
}

/// Saves the rows, which must all have blobs, as version 3 of the state wrote them. They stay so until a restart.
fn remove_hashes_from_rows(store: &Store) {
    let (view, mut batch) = (store.view(), Batch::default());
    view.database().stop_backfill();
    let rocks = &view.database().rocks;
    for (key, row) in records_of(store, ROW) {
        batch.record(&key, &row[..row.len() - 8]);
    }
    batch.progress(view.progress());
    rocks.write(&batch, view.progress().position.index).unwrap();
    store.snapshot_and_wait().unwrap();
}

/// Every file below `path`.
fn files(path: &Path) -> Vec<PathBuf> {
    let paths = std::fs::read_dir(path).into_iter().flatten().flatten().map(|entry| entry.path());
    let mut files: Vec<_> =
        paths.flat_map(|path| if path.is_dir() { files(&path) } else { vec![path] }).collect();
    files.sort();
    files
}

fn files_named(path: &Path, part: &str) -> Vec<PathBuf> {
    let named = |path: &PathBuf| path.file_name().unwrap().to_str().unwrap().contains(part);
    files(path).into_iter().filter(named).collect()
}

/// Copies a stopped state.
fn copy(from: &Path, to: &Path) {
    for file in files(from) {
        let target = to.join(file.strip_prefix(from).unwrap());
        std::fs::create_dir_all(target.parent().unwrap()).unwrap();
        std::fs::copy(file, target).unwrap();
    }
}

/// Flips a bit in place, so that every link to the file has it.
fn flip(path: &Path, offset: u64) {
    use std::os::unix::fs::FileExt;
    let file = std::fs::File::options().read(true).write(true).open(path).unwrap();
    let mut byte = [0];
    file.read_exact_at(&mut byte, offset).unwrap();
    file.write_all_at(&[byte[0] ^ 4], offset).unwrap();
}

/// Makes each call on `path` fail with an error that says nothing of its data. Returns what undoes that.
fn make_unreachable(path: &Path) -> impl FnOnce() + use<> {
    let (path, hidden) = (path.to_owned(), path.with_added_extension("hidden"));
    let _ = std::fs::rename(&path, &hidden);
    std::os::unix::fs::symlink(&path, &path).unwrap();
    move || std::fs::rename(hidden, path).unwrap()
}

/// The deadline only turns a hang into a failure.
fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let start = std::time::Instant::now();
    while !holds() {
        assert!(start.elapsed().as_secs() < 120, "never happened: {what}");
        std::thread::sleep(std::time::Duration::from_millis(2));
    }
}
