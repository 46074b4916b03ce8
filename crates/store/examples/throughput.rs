//! What each stage of a write costs, without a log or a network.
//!
//! ```text
//! cargo run --release -p tidemark-store --example throughput -- DIR harbor|small SECONDS [RATE]
//! ```
//!
//! One thread reads and sequences, timing the two apart, and another applies. The traffic is 40%
//! claims, 30% puts of new keys and 30% puts on skewed keys, and every answer is checked. Without
//! a rate it runs flat out. `DIR` must not exist, and is deleted at the end.

use std::collections::HashMap;
use std::error::Error;
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use bytes::Bytes;
use fastrand::Rng;
use tidemark_etcd::pb::compare::CompareTarget;
use tidemark_etcd::pb::request_op::Request as Op;
use tidemark_etcd::pb::{Compare, PutRequest, RequestOp, TxnRequest};
use tidemark_kv::{Effects, Outcome, Request, Sequencer, kind, prefetch};
use tidemark_log::{Entry, Index, Term};
use tidemark_store::{Store, StoreConfig, StoreError};

const BATCH: usize = 40;
const SKEWED_KEYS: f64 = 200_000.0;

struct Traffic {
    rng: Rng,
    harbor: bool,
    noise: Bytes,
    versions: HashMap<u64, i64>,
    last_slot: Option<Bytes>,
}

impl Traffic {
    fn log_uniform(&mut self, low: f64, high: f64) -> usize {
        (low * (high / low).powf(self.rng.f64())) as usize
    }

    fn put(&mut self, key: Bytes) -> PutRequest {
        let len = match self.rng.u32(..1000) {
            _ if !self.harbor => self.log_uniform(200.0, 300.0),
            0..800 => self.log_uniform(200.0, 1024.0),
            800..975 => self.log_uniform(1024.0, 8192.0),
            _ => self.log_uniform(8192.0, 65536.0),
        };
        let start = self.rng.usize(..self.noise.len() - len);
        PutRequest { key, value: self.noise.slice(start..start + len), ..PutRequest::default() }
    }

    fn claim(&mut self, key: Bytes) -> Request {
        let target = CompareTarget::Create.into();
        let compare = vec![Compare { key: key.clone(), target, ..Compare::default() }];
        let success = vec![RequestOp { request: Some(Op::RequestPut(self.put(key))) }];
        Request::Txn(TxnRequest { compare, success, failure: Vec::new() })
    }

    /// A request, and the version that it must write, if any.
    fn next(&mut self) -> (Request, Option<i64>) {
        let fresh = self.rng.u64(..);
        match (self.rng.u32(..100), self.last_slot.clone()) {
            (0..4, Some(taken)) => (self.claim(taken), None),
            (0..40, _) => {
                let slot = self.last_slot.insert(format!("slot/{fresh:016x}").into()).clone();
                (self.claim(slot), Some(1))
            }
            (40..70, _) => (Request::Put(self.put(format!("new/{fresh:016x}").into())), Some(1)),
            _ => {
                let rank = self.log_uniform(1.0, SKEWED_KEYS) as u64;
                let version = *self.versions.entry(rank).and_modify(|old| *old += 1).or_insert(1);
                let key = format!("hot/{:016x}", rank.wrapping_mul(0x9e37_79b9_7f4a_7c15));
                (Request::Put(self.put(key.into())), Some(version))
            }
        }
    }
}

/// Returns the time that each batch took, and the highest pressure.
fn apply(
    store: &Store,
    batches: mpsc::Receiver<Vec<Entry>>,
) -> Result<(Vec<Duration>, f32), StoreError> {
    let (mut times, mut pressure) = (Vec::new(), 0.0_f32);
    for batch in batches {
        let started = Instant::now();
        store.apply(&batch)?;
        if times.len() % 16 == 0 {
            pressure = pressure.max(store.poll()?.pressure);
        }
        times.push(started.elapsed());
    }
    Ok((times, pressure))
}

fn proc_field(file: &str, name: &str) -> Option<f64> {
    let text = fs::read_to_string(format!("/proc/self/{file}")).ok()?;
    text.lines().find_map(|line| line.strip_prefix(name)?.split_whitespace().next()?.parse().ok())
}

fn report(name: &str, mut batches: Vec<Duration>) {
    batches.sort();
    let mean = batches.iter().sum::<Duration>() / (batches.len() * BATCH) as u32;
    let (p99, max) = (batches[batches.len() * 99 / 100], batches[batches.len() - 1]);
    println!("  {name:9}{mean:8.2?} a request; a batch of {BATCH}: p99 {p99:.2?}, max {max:.2?}");
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = env::args().skip(1).collect();
    let [dir, workload, seconds, rate @ ..] = &arguments[..] else {
        return Err("usage: throughput DIR harbor|small SECONDS [RATE]".into());
    };
    let rate: f64 = rate.first().map_or(Ok(f64::INFINITY), |rate| rate.parse())?;
    let duration = Duration::from_secs(seconds.parse()?);
    fs::create_dir(dir)?;
    let store = Arc::new(Store::open(Path::new(dir), StoreConfig::default(), Arc::new(|_| true))?);
    let (committed, batches) = mpsc::sync_channel(64);
    let applier = store.clone();
    let applier = thread::spawn(move || apply(&applier, batches));

    let mut rng = Rng::new();
    let noise = std::iter::repeat_with(|| rng.u8(..)).take(16 << 20).collect();
    let harbor = workload == "harbor";
    let mut traffic = Traffic { rng, harbor, noise, versions: HashMap::new(), last_slot: None };
    let (mut sequencer, mut index) = (Sequencer::new(Index(0), 2 << 20), Index(0));
    let (mut reading, mut sequencing, mut log_bytes) = (Vec::new(), Vec::new(), 0);
    let began = Instant::now();
    while began.elapsed() < duration {
        let due = Duration::from_secs_f64((reading.len() * BATCH) as f64 / rate);
        thread::sleep(due.saturating_sub(began.elapsed()));
        let requests: Vec<_> = (0..BATCH).map(|_| (traffic.next(), sequencer.begin())).collect();

        let started = Instant::now();
        let read: Vec<_> =
            requests.iter().map(|((request, _), _)| prefetch(&store.view(), request)).collect();
        reading.push(started.elapsed());

        let (started, mut entries) = (Instant::now(), Vec::with_capacity(BATCH));
        sequencer.applied(store.progress().position.index);
        for (((request, version), ticket), rows) in requests.into_iter().zip(read) {
            match sequencer.evaluate(ticket, &request, rows, index + 1) {
                Outcome::Write { effects: payload, .. } => {
                    (index, log_bytes) = (index + 1, log_bytes + payload.len());
                    let entry = Entry { index, term: Term(1), kind: kind::EFFECTS, payload };
                    let written = Effects::of(&entry).next().ok_or("no effect")??.content;
                    assert_eq!(written.map(|(meta, _)| meta.version), version);
                    entries.push(entry);
                }
                Outcome::Read { .. } => assert_eq!(version, None),
                Outcome::Refused { refusal, .. } => return Err(refusal.into()),
                Outcome::ReplyTooLarge { .. } => unreachable!("no limit was set"),
            }
        }
        sequencing.push(started.elapsed());
        committed.send(entries)?;
    }
    drop(committed);
    let (applying, pressure) = applier.join().map_err(|_| "the applier panicked")??;
    let per_sec = index.0 as f64 / began.elapsed().as_secs_f64();
    store.snapshot_and_wait()?;

    let of_log = |bytes: f64| bytes / log_bytes as f64;
    println!(
        "{workload}: {per_sec:.0} writes/s, {} MB of log, written {:.2}x, read {:.2}x, stored {:.2}x, \
         pressure {pressure:.2}, peak {:.0} MiB",
        log_bytes / 1_000_000,
        of_log(proc_field("io", "wchar:").unwrap_or(f64::NAN)),
        of_log(proc_field("io", "rchar:").unwrap_or(f64::NAN)),
        of_log(store.stats().disk_bytes as f64),
        proc_field("status", "VmHWM:").unwrap_or(f64::NAN) / 1024.0,
    );
    report("read", reading);
    report("sequence", sequencing);
    report("apply", applying);
    drop(store);
    Ok(fs::remove_dir_all(dir)?)
}
