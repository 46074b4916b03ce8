//! Transfers between the real stores of a small cluster, checked against the serial model.
//!
//! This file has the cluster and the wire. `stories` and `updates` count what single transfers cost, `faults` and `crashes`
//! break them in one way each, and `model` mixes all of that at random. `safety` adds the rest of a store's life, and its mutants.

mod crashes;
mod faults;
mod forks;
mod model;
mod returns;
mod safety;
mod stories;
mod updates;

use std::collections::HashMap;
use std::fs;
use std::ops::{ControlFlow, Range};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Weak};
use std::thread;
use std::time::{Duration, Instant};

use bytes::Bytes;
use fastrand::Rng;
use parking_lot::{MappedRwLockReadGuard, Mutex, RwLock, RwLockReadGuard};
use tempfile::TempDir;
use tidemark_etcd::pb::{DeleteRangeRequest, KeyValue, RangeRequest};
use tidemark_kv::{MemoryState, Refusal, Request, Response, View, read};
use tidemark_log::Index;

use super::{History, Serial, contents, eventually, files, files_named, flip, put};
use crate::files::checksum::crc32c;
use crate::{
    Answered, Donors, FetchPlan, Holding, Peers, StagedCheckpoint, StateReply, StateRequest, Store,
    StoreConfig, StoreError, ValueReply, ValueRequest, Waiter,
};

const NODES: usize = 4;
/// The size of a full blob file, with [`config`].
const FILE_BYTES: u64 = 256 << 10;
/// The length of the values that [`Cluster::put`] writes.
const VALUE_BYTES: u64 = 4000;

fn config() -> StoreConfig {
    StoreConfig { garbage_bytes_min: 0, ..StoreConfig::with_memory(4 << 20) }
}

/// It lies in `TMPDIR` instead, if that is in memory too or there is no `/dev/shm`.
fn directory_in_memory() -> TempDir {
    let temporary = Some(std::env::temp_dir()).filter(|it| it.starts_with("/dev/shm"));
    let parent = temporary.unwrap_or_else(|| "/dev/shm".into());
    TempDir::with_prefix_in("transfer-", parent).or_else(|_| tempfile::tempdir()).unwrap()
}

/// A random value that ends with its own CRC-32C. All such values have the same CRC-32C.
fn self_checked(rng: &mut Rng, len: usize) -> Vec<u8> {
    let mut value = vec![0; len - 4];
    rng.fill(&mut value);
    value.extend(crc32c(&value).to_le_bytes());
    value
}

fn key(number: usize) -> String {
    format!("key{number:05}")
}

fn get(view: &impl View, key: &Bytes) -> Result<Option<KeyValue>, Refusal> {
    let request = Request::Range(RangeRequest { key: key.clone(), ..RangeRequest::default() });
    let Response::Range(mut range) = read(view, &request)? else { unreachable!() };
    Ok(range.kvs.pop())
}

struct Node {
    store: RwLock<Option<Store>>,
    /// Whether it is kept from repairing its values, so that a read shows what is on its own disk.
    is_cut_off: AtomicBool,
    /// Whether it has a new disk, while its old one is still the member.
    is_replaced: AtomicBool,
    /// Whether it changes the first value that it gives to a repair.
    is_lying: AtomicBool,
    /// Whether its log can no longer be synced.
    has_log_failed: Arc<AtomicBool>,
    /// The size of its disk and of its reserve, while those are limited.
    disk: Mutex<Option<(u64, u64)>>,
    dir: TempDir,
}

impl Node {
    fn store(&self) -> MappedRwLockReadGuard<'_, Store> {
        RwLockReadGuard::map(self.store.read_recursive(), |store| store.as_ref().unwrap())
    }

    fn applied(&self) -> usize {
        self.store().progress().position.index.0 as usize
    }

    /// The files with this part in their names, in the directories with that one.
    fn files(&self, directory: &str, name: &str) -> Vec<PathBuf> {
        let is_there = |path: &PathBuf| path.to_str().unwrap().contains(directory);
        files_named(self.dir.path(), name).into_iter().filter(is_there).collect()
    }

    /// What its files take. Links to one file count once.
    fn used_bytes(&self) -> u64 {
        let found = files(self.dir.path()).into_iter().filter_map(|path| path.metadata().ok());
        found.map(|file| (file.ino(), file.len())).collect::<HashMap<_, _>>().values().sum()
    }

    /// Flips a bit of this value wherever it is in a blob file.
    fn corrupt(&self, value: &[u8]) {
        for path in self.files("/db-", ".values") {
            let bytes = fs::read(&path).unwrap_or_default();
            if let Some(at) = bytes.windows(32).position(|bytes| bytes == &value[..32]) {
                try_flip(&path, at as u64 + 40);
            }
        }
    }

    /// Reads all of its files. Returns whether the rows are sound.
    fn scrub(&self) -> bool {
        let pass = self.store().scrub().and_then(|mut scrub| {
            while scrub.step()?.is_some() {}
            Ok(())
        });
        pass.is_ok()
    }

    /// The wire calls this too, so a starved thread cannot let a fetch overrun its disk.
    fn measure(&self) {
        if let Some((capacity, reserve_bytes)) = *self.disk.lock() {
            let free_bytes = capacity.saturating_sub(self.used_bytes());
            self.store().set_free_space(free_bytes, free_bytes < reserve_bytes);
        }
    }

    /// Runs `task` while the store is told how much of a disk of `capacity` bytes is free.
    fn on_disk_of<T>(&self, capacity: u64, reserve_bytes: u64, task: impl FnOnce() -> T) -> T {
        *self.disk.lock() = Some((capacity, reserve_bytes));
        self.measure();
        let (running, ended) = std::sync::mpsc::channel::<()>();
        let outcome = thread::scope(|scope| {
            let _dropped_at_the_end = running;
            scope.spawn(move || {
                let timed_out = Err(std::sync::mpsc::RecvTimeoutError::Timeout);
                while ended.recv_timeout(Duration::from_millis(1)) == timed_out {
                    self.measure();
                }
            });
            task()
        });
        *self.disk.lock() = None;
        self.store().set_free_space(u64::MAX, false);
        outcome
    }
}

/// Like [`flip`], for a file that a background thread may delete at any moment.
fn try_flip(path: &Path, offset: u64) {
    use std::os::unix::fs::FileExt;
    let mut byte = [0];
    if let Ok(file) = fs::File::options().read(true).write(true).open(path)
        && file.read_exact_at(&mut byte, offset).is_ok()
    {
        file.write_all_at(&[byte[0] ^ 4], offset).unwrap();
    }
}

/// The other nodes, as one of them asks them for a value that it cannot read.
struct Others {
    own: usize,
    nodes: Weak<[Node; NODES]>,
}

impl Peers for Others {
    fn ask(
        &self,
        request: &ValueRequest,
        _: Waiter,
        take: &mut dyn FnMut(ValueReply) -> ControlFlow<()>,
    ) -> Answered {
        let nodes = self.nodes.upgrade().filter(|nodes| !nodes[self.own].is_cut_off.load(SeqCst));
        let Some(nodes) = nodes else { return Answered::NotByAll };
        let (request, mut answered) = (StateRequest::Values(0, request.clone()), Answered::ByAll);
        for node in (0..NODES).filter(|node| *node != self.own) {
            if nodes[node].is_replaced.load(SeqCst) {
                if answered == Answered::ByAll {
                    answered = Answered::ByAllButReplaced;
                }
                continue;
            }
            let reply = nodes[node].store.read_recursive().as_ref().map(|it| it.answer(&request));
            let mut encoded = reply.map(|reply| reply.encode()).unwrap_or_default();
            if nodes[node].is_lying.load(SeqCst) {
                falsify_a_value(&mut encoded);
            }
            let Some(StateReply::Values(reply)) = StateReply::decode(&encoded) else {
                answered = Answered::NotByAll;
                continue;
            };
            if take(reply).is_break() {
                return Answered::NotByAll;
            }
        }
        answered
    }
}

/// The committed entries, and nodes that each apply them when they are told to.
struct Cluster {
    history: Duration,
    ledger: Mutex<Serial>,
    rng: Mutex<Rng>,
    nodes: Arc<[Node; NODES]>,
}

impl Drop for Cluster {
    /// A store's own thread must not be the last to refer to it.
    fn drop(&mut self) {
        (0..NODES).for_each(|node| self.stop(node));
    }
}

impl Cluster {
    fn new(seed: u64) -> Self {
        Self::with_history(seed, Duration::ZERO)
    }

    fn with_history(seed: u64, history: Duration) -> Self {
        let node = |()| Node {
            store: RwLock::default(),
            is_cut_off: false.into(),
            is_replaced: false.into(),
            is_lying: false.into(),
            has_log_failed: Arc::default(),
            disk: Mutex::default(),
            dir: directory_in_memory(),
        };
        let (nodes, rng) = (Arc::new([(); NODES].map(node)), Rng::with_seed(seed).into());
        let cluster = Self { ledger: Mutex::default(), rng, nodes, history };
        (0..NODES).for_each(|node| assert!(cluster.start(node)));
        cluster
    }

    /// A cluster whose `nodes` have a snapshot of this many keys.
    fn with_keys(count: usize, nodes: Range<usize>) -> Self {
        let cluster = Self::new(1);
        cluster.put(0..count, nodes);
        cluster
    }

    fn stop(&self, node: usize) {
        let store = self.nodes[node].store.write().take();
        drop(store);
    }

    /// Returns whether its state opened.
    fn start(&self, own: usize) -> bool {
        let node = &self.nodes[own];
        let has_log_failed = node.has_log_failed.clone();
        let guard = Arc::new(move |_| !has_log_failed.load(SeqCst));
        let config = StoreConfig { history: self.history, ..config() };
        let (store, damage) = Store::open_or_discard(node.dir.path(), config, guard).unwrap();
        store.repair_from(Arc::new(Others { own, nodes: Arc::downgrade(&self.nodes) }));
        *node.store.write() = Some(store);
        damage.is_none()
    }

    /// To a store, this is a crash.
    fn restart(&self, node: usize) -> bool {
        self.stop(node);
        self.start(node)
    }

    fn last(&self) -> usize {
        self.ledger.lock().log.len()
    }

    /// Gives these keys new values. The `nodes` apply that, take a snapshot and collect their garbage.
    fn put(&self, keys: impl IntoIterator<Item = usize>, nodes: Range<usize>) {
        for number in keys {
            let value = self_checked(&mut self.rng.lock(), VALUE_BYTES as usize);
            self.ledger.lock().run(&put(key(number), value)).unwrap();
        }
        nodes.for_each(|node| self.settle(node).unwrap());
    }

    fn value_of(&self, number: usize) -> Bytes {
        get(&self.ledger.lock().state, &key(number).into()).unwrap().unwrap().value
    }

    fn apply(&self, node: usize, through: usize) -> Result<(), StoreError> {
        let node = &self.nodes[node];
        let entries = self.ledger.lock().log.get(node.applied()..through).unwrap_or(&[]).to_vec();
        entries.chunks(100).try_for_each(|batch| node.store().apply(batch).map(drop))
    }

    /// Has a node apply every entry, take a snapshot and collect its garbage.
    fn settle(&self, node: usize) -> Result<(), StoreError> {
        self.apply(node, self.last())?;
        let store = self.nodes[node].store();
        store.snapshot_and_wait()?;
        store.collect_garbage_now()
    }

    fn wire(&self, donors: &[usize]) -> Wire<'_> {
        Wire {
            cluster: self,
            donors: donors.to_vec(),
            before: Box::new(|_, _, _| Ok(())),
            bend: Box::new(|_, _| {}),
            traffic: Mutex::default(),
        }
    }

    fn fetch(&self, node: usize, wire: &Wire<'_>) -> Result<StagedCheckpoint, StoreError> {
        self.nodes[node].store().fetch(wire, FetchPlan::default())
    }

    /// Fetches a state and installs it. It must be whole without any help from a peer.
    fn install(&self, node: usize, wire: &Wire<'_>) -> Traffic {
        self.install_over_fork(node, wire, false)
    }

    /// Likewise, for a node that may have applied another history.
    fn install_over_fork(&self, node: usize, wire: &Wire<'_>, is_forked: bool) -> Traffic {
        let staged = self.fetch(node, wire).unwrap();
        let fork = staged.evidence().fork();
        assert!(is_forked || fork.is_none(), "neither damage nor an absence is a fork: {fork:?}");
        assert_eq!(self.nodes[node].store().install(staged), Ok(true));
        assert_eq!(self.unreadable(node), []);
        wire.traffic.lock().clone()
    }

    /// The keys that a node cannot read from its own disk, as they were at its index. Panics if it gives
    /// a wrong answer.
    fn unreadable(&self, node: usize) -> Vec<KeyValue> {
        let node = &self.nodes[node];
        let was_cut_off = node.is_cut_off.swap(true, SeqCst);
        let (view, mut expected) = (node.store().view(), MemoryState::default());
        expected.apply(&self.ledger.lock().log[..view.applied().index.0 as usize]).unwrap();
        assert_eq!(view.progress(), expected.progress());
        let keys = Request::Range(RangeRequest { keys_only: true, ..super::everything() });
        assert!(read(&view, &keys) == read(&expected, &keys), "the keys differ");
        let mut unreadable = contents(&expected).unwrap();
        unreadable.retain(|kv| {
            let found = get(&view, &kv.key).map(|found| found.as_ref() == Some(kv));
            assert!(found != Ok(false), "{:?} has a wrong value", kv.key);
            found.is_err()
        });
        node.is_cut_off.store(was_cut_off, SeqCst);
        node.store().poll().expect("a value that cannot be read fails nothing else");
        let without_value = |kv| KeyValue { value: Bytes::new(), ..kv };
        unreadable.into_iter().map(without_value).collect()
    }

    /// Deletes every key. A blob file that outlasts this has garbage that the collector cannot see.
    fn assert_nothing_leaks(&self, nodes: Range<usize>) {
        let (key, range_end) = (Bytes::from("\0"), Bytes::from("\0"));
        let all = DeleteRangeRequest { key, range_end, prev_kv: false };
        self.ledger.lock().run(&Request::DeleteRange(all)).unwrap();
        for node in nodes {
            self.settle(node).unwrap();
            let node = &self.nodes[node];
            eventually("the repairs end", || {
                node.store().collect_garbage_now().unwrap();
                node.store().damage().damaged_files == 0
            });
            let database = node.store().view().database().clone();
            let (blobs, rows) = (&database.blobs, &database.rocks);
            assert_eq!(
                blobs.disk_bytes(),
                0,
                "garbage has leaked: {} has the tombstones {:?} at {}",
                blobs.with_list(|list| format!("{list:?}")),
                rows.blob_tombstones(Index(0), Index(self.last() as u64)),
                self.last(),
            );
            drop(database);
            eventually("its files go", || {
                node.store().poll().unwrap();
                node.files("", ".values").is_empty()
            });
        }
    }
}

/// What a receiver has been sent.
#[derive(Clone, Debug, Default)]
struct Traffic {
    bytes: u64,
    table_bytes: u64,
    /// How many values the lists have named.
    listed_values: usize,
    /// The size of the values from each node.
    value_bytes_from: [u64; NODES],
    lost_values: usize,
    /// Each time that it said whether it gains on the writes.
    is_gaining: Vec<bool>,
    /// The `bytes` that it had when it began its check.
    checked_bytes: Option<u64>,
    checks: Vec<crate::Checked>,
}

impl Traffic {
    fn value_bytes(&self) -> u64 {
        self.value_bytes_from.iter().sum()
    }

    fn add(&mut self, node: usize, reply: &StateReply, bytes: usize) {
        self.bytes += bytes as u64;
        match reply {
            StateReply::Piece(piece) => self.table_bytes += piece.len() as u64,
            StateReply::Values(ValueReply::Slots(Holding::Intact(list))) => {
                self.listed_values += list.slots.len();
            }
            StateReply::Values(ValueReply::Values(values)) => {
                for value in values {
                    match value {
                        Holding::Intact(value) => self.value_bytes_from[node] += value.len() as u64,
                        Holding::Lost => self.lost_values += 1,
                        _ => {}
                    }
                }
            }
            _ => {}
        }
    }
}

type Before<'a> = dyn Fn(usize, &StateRequest, &Traffic) -> Result<(), String> + Sync + 'a;
type Bend<'a> = dyn Fn(usize, &mut Vec<u8>) + Sync + 'a;

/// Carries the calls to some nodes of a cluster, encoded as on the network, and one at a time.
struct Wire<'a> {
    cluster: &'a Cluster,
    donors: Vec<usize>,
    before: Box<Before<'a>>,
    bend: Box<Bend<'a>>,
    traffic: Mutex<Traffic>,
}

impl<'a> Wire<'a> {
    /// Runs `before` ahead of each request to a node. If it fails, that node has gone silent.
    fn before(
        self,
        before: impl Fn(usize, &StateRequest, &Traffic) -> Result<(), String> + Sync + 'a,
    ) -> Self {
        Self { before: Box::new(before), ..self }
    }

    /// Lets `bend` change each encoded reply of a node.
    fn bending(self, bend: impl Fn(usize, &mut Vec<u8>) + Sync + 'a) -> Self {
        Self { bend: Box::new(bend), ..self }
    }

    /// Goes silent once it has carried this much.
    fn breaking_after(self, bytes: u64) -> Self {
        self.before(move |_, _, sent| if sent.bytes < bytes { Ok(()) } else { Err(silence()) })
    }

    fn traffic(&self) -> Traffic {
        self.traffic.lock().clone()
    }
}

fn silence() -> String {
    "it is silent".to_owned()
}

impl Donors for Wire<'_> {
    fn count(&self) -> usize {
        self.donors.len()
    }

    fn note_gaining(&self, is_gaining: bool) {
        self.traffic.lock().is_gaining.push(is_gaining);
    }

    fn note_checking(&self, checked: crate::Checked) {
        let mut traffic = self.traffic.lock();
        traffic.checks.push(checked);
        traffic.checked_bytes = Some(traffic.bytes);
    }

    fn ask(&self, donor: usize, request: &StateRequest) -> Result<StateReply, String> {
        let (node, mut traffic) = (self.donors[donor], self.traffic.lock());
        let encoded = request.encode();
        assert!(encoded.len() <= StateRequest::BYTES_MAX);
        let request = StateRequest::decode(&encoded).unwrap();
        (self.before)(node, &request, &traffic)?;
        let store = self.cluster.nodes[node].store();
        let mut encoded = store.answer(&request).encode();
        // A server polls all the time, and that starts the repair of whatever the request has met.
        let _ = store.poll();
        (self.bend)(node, &mut encoded);
        let reply = StateReply::decode(&encoded).ok_or("its reply is malformed")?;
        traffic.add(node, &reply, encoded.len());
        self.cluster.nodes.iter().for_each(Node::measure);
        Ok(reply)
    }
}

/// Changes the first value in an encoded reply, if it has any.
fn falsify_a_value(encoded: &mut Vec<u8>) {
    if let Some(StateReply::Values(ValueReply::Values(mut values))) = StateReply::decode(encoded)
        && let Some(Holding::Intact(value)) = values.first_mut()
    {
        *value = [&[!value[0]], &value[1..]].concat().into();
        *encoded = StateReply::Values(ValueReply::Values(values)).encode();
    }
}

fn is_a_donor(store: &Store) -> bool {
    let requests = [
        StateRequest::Summary { after: Index(0), at_least: None },
        StateRequest::Checkpoint(1, Index(0)),
    ];
    let gives = requests.map(|request| !matches!(store.answer(&request), StateReply::Declined(_)));
    store.answer(&StateRequest::Release(1, None));
    gives.contains(&true)
}
