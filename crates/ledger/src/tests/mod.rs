//! Tests of the ledger as a whole, and the serial model that they compare it with.

mod checkpoint;
mod damage;
mod drafts;
mod etcd;
mod limits;
mod overlay;
mod requests;
mod store;
mod values;

use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use tidemark_etcd::pb::{KeyValue, PutRequest, RangeRequest};
use tidemark_log::{Entry, Index, Term};

use crate::{
    Cost, Draft, MemoryState, Meter, Outcome, Refusal, Request, Response, Sequencer, Store,
    StoreConfig, View, kind, prefetch, read,
};

const ENTRY_BYTES_MAX: usize = 2 << 20;

/// Applies each write before it looks at the next request, so it never has an overlay.
#[derive(Default)]
struct Serial {
    state: MemoryState,
    log: Vec<Entry>,
}

impl Serial {
    fn next_index(&self) -> Index {
        Index(self.log.len() as u64 + 1)
    }

    fn append(&mut self, kind: u8, payload: Bytes) {
        let entry = Entry { index: self.next_index(), term: Term(1), kind, payload };
        self.state.apply(std::slice::from_ref(&entry)).unwrap();
        self.log.push(entry);
    }

    fn run(&mut self, request: &Request) -> Result<Response, Refusal> {
        request.validate()?;
        if request.is_read_only() {
            return read(&self.state, request);
        }
        let mut sequencer = Sequencer::new(self.state.applied().index, ENTRY_BYTES_MAX);
        let (ticket, prefetched) = (sequencer.begin(), prefetch(&self.state, request));
        match sequencer.evaluate(ticket, request, prefetched, self.next_index()) {
            Outcome::Write { effects, response } => {
                self.append(kind::EFFECTS, effects);
                Ok(response)
            }
            Outcome::Read { response, .. } => Ok(response),
            Outcome::Refused { refusal: Refusal::TooCostly, .. } => self.run_as_draft(request),
            Outcome::Refused { refusal, .. } => Err(refusal),
            Outcome::ReplyTooLarge { .. } => unreachable!("no limit was set"),
        }
    }

    fn run_as_draft(&mut self, request: &Request) -> Result<Response, Refusal> {
        let mut sequencer = Sequencer::new(self.state.applied().index, ENTRY_BYTES_MAX);
        let ticket = sequencer.begin_draft(request);
        let mut draft =
            Draft::new(&self.state, request, ENTRY_BYTES_MAX, &Meter::new(Cost::UNLIMITED));
        match sequencer.adopt(ticket, request, &mut draft, self.next_index(), usize::MAX) {
            Outcome::Write { effects, response } => {
                self.append(kind::EFFECTS, effects);
                Ok(response.finish())
            }
            Outcome::Read { response, .. } => Ok(response.finish()),
            Outcome::Refused { refusal, .. } => Err(refusal),
            Outcome::ReplyTooLarge { .. } => unreachable!("no limit was set"),
        }
    }

    /// Puts `count` keys, of a thousand, with values on both sides of the inline limit.
    fn fill(&mut self, rng: &mut fastrand::Rng, count: usize) -> Vec<Entry> {
        self.fill_below(3000, rng, count)
    }

    fn fill_below(&mut self, len: usize, rng: &mut fastrand::Rng, count: usize) -> Vec<Entry> {
        for _ in 0..count {
            let mut value = vec![0; rng.usize(..len)];
            rng.fill(&mut value);
            self.run(&put(format!("key{}", rng.u32(..1000)), value)).unwrap();
        }
        self.log[self.log.len() - count..].to_vec()
    }

    /// Panics unless `store` is exactly this history up to some index, which it returns.
    fn assert_prefix(&self, store: &Store) -> u64 {
        let (view, mut expected) = (store.view(), MemoryState::default());
        expected.apply(&self.log[..view.applied().index.0 as usize]).unwrap();
        assert_eq!(view.progress(), expected.progress());
        assert_eq!(view.membership().unwrap(), expected.membership());
        assert!(contents(&view).unwrap() == contents(&expected).unwrap(), "the keys differ");
        view.applied().index.0
    }
}

fn put(key: impl Into<Bytes>, value: impl Into<Bytes>) -> Request {
    Request::Put(PutRequest { key: key.into(), value: value.into(), ..PutRequest::default() })
}

fn everything() -> RangeRequest {
    RangeRequest { key: "\0".into(), range_end: "\0".into(), ..RangeRequest::default() }
}

fn contents(view: &impl View) -> Result<Vec<KeyValue>, Refusal> {
    let Response::Range(range) = read(view, &Request::Range(everything()))? else { unreachable!() };
    Ok(range.kvs)
}

fn open(path: &Path) -> Store {
    Store::open(path, StoreConfig::small(), Arc::new(|_| true)).unwrap()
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

/// The deadline only turns a hang into a failure.
fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let start = std::time::Instant::now();
    while !holds() {
        assert!(start.elapsed().as_secs() < 120, "never happened: {what}");
        std::thread::sleep(std::time::Duration::from_millis(2));
    }
}
