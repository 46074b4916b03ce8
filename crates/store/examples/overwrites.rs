//! Whether garbage collection keeps up with overwrites, on a scale model of a large state.
//!
//! ```text
//! cargo run --release -p tidemark-store --example overwrites -- DIR uniform|skewed SECONDS [RATE] [KEYS]
//! ```
//!
//! It puts every key once, and then overwrites them at `RATE` a second (40,000) with values of
//! `harbor`'s sizes. The 2 million keys of the default hold 3.4 GB. The skewed keys follow a Zipf
//! distribution. As in a node, the state shares the segments of a log, and its back-pressure
//! shrinks a window of writes.
//!
//! As in a state of 2 TB, garbage may take only a third of the live values. Files, snapshots and
//! memory are a quarter of their default size, so that they are small beside this state too. The
//! sizes that it prints come from the file system, and not from the store's own accounts. `DIR`
//! must not exist, and is deleted at the end.

use std::error::Error;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{env, fs, result, thread};

use bytes::Bytes;
use fastrand::Rng;
use tidemark_etcd::pb::PutRequest;
use tidemark_kv::auth::Policy;
use tidemark_kv::{
    Effects, Keys, Meta, Outcome, Refusal, Request, Row, Sequencer, Span, Table, View, Visitor,
    kind, prefetch,
};
use tidemark_log::{Config, Entry, Index, Log, Position, RealDisk, Term};
use tidemark_store::{Store, StoreConfig};

type Result<T> = result::Result<T, Box<dyn Error>>;

const MIB: u64 = 1 << 20;
const SEGMENT_BYTES: u64 = 16 * MIB;
const SNAPSHOT_AFTER_BYTES: u64 = 64 * MIB;
/// A leader admits this many writes at a time, and each stays for about two ticks.
const WINDOW_MAX: f32 = 2048.0;
const TICK: Duration = Duration::from_millis(1);
const REPORT_EVERY: Duration = Duration::from_secs(10);

/// The row of one key. Reading it from memory spares this program a pool of reader threads.
struct OneRow<'a> {
    key: &'a [u8],
    meta: Meta,
    applied: Position,
}

impl Keys for OneRow<'_> {
    fn scan(&self, _: Table, _: Span<'_>, visit: &mut Visitor<'_>) -> result::Result<(), Refusal> {
        let row = Row { key: self.key, meta: self.meta, value: None };
        if row.meta.version == 0 { Ok(()) } else { visit(row) }
    }

    fn range_tombstones(&self) -> &tidemark_kv::RangeTombstones {
        tidemark_kv::RangeTombstones::NONE
    }

    fn value(&self, _: &[u8], _: Meta) -> result::Result<Bytes, Refusal> {
        unreachable!("a put reads no value")
    }
}

impl View for OneRow<'_> {
    fn policy(&self) -> &Policy {
        static OFF: std::sync::LazyLock<Policy> = std::sync::LazyLock::new(Policy::default);
        &OFF
    }

    fn applied(&self) -> Position {
        self.applied
    }
}

struct Node {
    log: Log,
    store: Store,
    sequencer: Sequencer,
    rng: Rng,
    noise: Bytes,
    rows: Vec<Meta>,
    bytes_since_snapshot: u64,
}

impl Node {
    fn create(dir: &Path, keys: usize) -> Result<Self> {
        let mut config = Config::new(dir.join("log"), dir.join("run"));
        config.segment_size = SEGMENT_BYTES;
        config.spent_dir = Some(Store::spent_dir(&dir.join("state")));
        let found = Log::examine(Arc::new(RealDisk), config)?;
        let meta = found.meta.clone();
        let log = found.accept(meta, |_| {})?;

        let config = StoreConfig {
            garbage_bytes_min: 0,
            lenient_garbage_bytes: 0,
            ..StoreConfig::with_memory(256 << 20)
        };
        let store = Store::open(&dir.join("state"), config, Arc::new(|_| true))?;
        store.share_segments_of(log.reader());
        let mut rng = Rng::new();
        let noise = std::iter::repeat_with(|| rng.u8(..)).take(16 << 20).collect();
        let (sequencer, rows) = (Sequencer::new(Index(0), 2 << 20), vec![Meta::default(); keys]);
        Ok(Self { log, store, sequencer, rng, noise, rows, bytes_since_snapshot: 0 })
    }

    fn log_uniform(&mut self, low: f64, high: f64) -> usize {
        (low * (high / low).powf(self.rng.f64())) as usize
    }

    fn entry(&mut self, number: usize, index: Index) -> Entry {
        let len = match self.rng.u32(..1000) {
            0..800 => self.log_uniform(200.0, 1024.0),
            800..975 => self.log_uniform(1024.0, 8192.0),
            _ => self.log_uniform(8192.0, 65536.0),
        };
        let start = self.rng.usize(..self.noise.len() - len);
        let value = self.noise.slice(start..start + len);
        let key = format!("key/{:016x}", (number as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15));
        let put =
            Request::Put(PutRequest { key: key.clone().into(), value, ..PutRequest::default() });
        let applied = self.store.progress().position;
        let row = OneRow { key: key.as_bytes(), meta: self.rows[number], applied };
        let (ticket, rows) = (self.sequencer.begin(), prefetch(&row, &put));
        let Outcome::Write { effects, .. } = self.sequencer.evaluate(ticket, &put, rows, index)
        else {
            unreachable!("a put writes")
        };
        let entry = Entry { index, term: Term(1), kind: kind::EFFECTS, payload: effects };
        let written = Effects::of(&entry).find_map(|effect| effect.ok()?.content);
        self.rows[number] = written.expect("a put has a value").0;
        entry
    }

    /// Puts `keys`, and takes a snapshot and trims the log if it is time. Returns the pressure.
    fn put(&mut self, keys: &[usize]) -> Result<f32> {
        let applied = self.store.progress().position.index;
        self.sequencer.applied(applied);
        let entries: Vec<_> =
            (1..).zip(keys).map(|(count, key)| self.entry(*key, applied + count)).collect();
        self.log.room().wait()?;
        self.log.append(entries.clone())?;
        self.store.apply(&entries)?;
        self.bytes_since_snapshot += entries.iter().map(|it| it.payload.len() as u64).sum::<u64>();

        let (before, stats) = (self.store.stats(), self.store.poll()?);
        if stats.snapshot != before.snapshot {
            self.log.truncate_prefix(stats.snapshot.index, 0)?;
        }
        let is_cheap = stats.buffered_blob_bytes <= SNAPSHOT_AFTER_BYTES / 32;
        let limit = if is_cheap { SNAPSHOT_AFTER_BYTES } else { SNAPSHOT_AFTER_BYTES * 3 / 2 };
        if self.bytes_since_snapshot >= limit {
            self.store.start_snapshot()?;
            self.bytes_since_snapshot = 0;
        }
        Ok(stats.pressure)
    }
}

/// Every file below `path` whose name ends in `.values`, with its size.
fn values_files(path: &Path) -> Vec<(PathBuf, u64)> {
    let mut files = Vec::new();
    for entry in fs::read_dir(path).into_iter().flatten().flatten() {
        let (path, Ok(metadata)) = (entry.path(), entry.metadata()) else { continue };
        if metadata.is_dir() {
            files.extend(values_files(&path));
        } else if path.extension().is_some_and(|it| it == "values") {
            files.push((path, metadata.len()));
        }
    }
    files
}

fn report(node: &Node, dir: &Path, second: u64, writes: usize, copied_bytes: u64, pressure: f32) {
    let (trash, files): (Vec<_>, Vec<_>) =
        values_files(dir).into_iter().partition(|(path, _)| path.iter().any(|it| it == "trash"));
    let megabytes =
        |files: &[(PathBuf, u64)]| files.iter().map(|it| it.1 as f64 / 1e6).sum::<f64>();
    let live = node.rows.iter().map(|row| row.value_len as f64 / 1e6).sum::<f64>();
    println!(
        "{second:6} {:9} {:12.2} {:6} {:9.0} {:15} {:8} {pressure:9.2}",
        writes as u64 / REPORT_EVERY.as_secs(),
        megabytes(&files) / live - 1.0,
        files.len(),
        megabytes(&trash).abs(),
        copied_bytes / 1_000_000 / REPORT_EVERY.as_secs(),
        node.store.stats().collection_debt_bytes / 1_000_000,
    );
}

fn main() -> Result<()> {
    let arguments: Vec<String> = env::args().skip(1).collect();
    let [dir, distribution, seconds, optional @ ..] = &arguments[..] else {
        return Err("usage: overwrites DIR uniform|skewed SECONDS [RATE] [KEYS]".into());
    };
    let number = |at: usize, default| optional.get(at).map_or(Ok(default), |it| it.parse());
    let (rate, keys): (usize, usize) = (number(0, 40_000)?, number(1, 2_000_000)?);
    let (dir, seconds) = (Path::new(dir), seconds.parse::<u64>()?);
    fs::create_dir(dir)?;
    let mut node = Node::create(dir, keys)?;
    for batch in (0..keys).collect::<Vec<_>>().chunks(100) {
        node.put(batch)?;
    }

    println!("second  writes/s garbage/live  files  trash MB  rewritten MB/s  debt MB  pressure");
    let (began, mut offered, mut pressure) = (Instant::now(), 0, 0.0_f32);
    for second in (1..).map(|count| count * REPORT_EVERY.as_secs()).take_while(|it| *it <= seconds)
    {
        let (mut writes, mut pressure_max) = (0, 0.0_f32);
        let compacted_before = node.store.stats().compacted_bytes;
        while began.elapsed().as_secs() < second {
            let tick = Instant::now();
            // Writes that the window has no room for are refused.
            let due = (began.elapsed().as_secs_f64() * rate as f64) as usize - offered;
            offered += due;
            let admitted = due.min((WINDOW_MAX.powf(1.0 - pressure) / 2.0).ceil() as usize);
            let draw = |_| match distribution.as_str() {
                "skewed" => node.log_uniform(1.0, keys as f64),
                _ => node.rng.usize(..keys),
            };
            let batch: Vec<_> = (0..admitted.max(1)).map(draw).collect();
            pressure = node.put(&batch)?;
            pressure_max = pressure_max.max(pressure);
            writes += batch.len();
            thread::sleep(TICK.saturating_sub(tick.elapsed()));
        }
        let copied_bytes = node.store.stats().compacted_bytes - compacted_before;
        report(&node, dir, second, writes, copied_bytes, pressure_max);
    }
    drop(node);
    Ok(fs::remove_dir_all(dir)?)
}
