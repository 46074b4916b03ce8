//! `log-rivals LOG DIR GROUPS trim|keep STEP...` opens one log, runs the steps, and prints a line of JSON for each.
//!
//! | Step | What it does |
//! |---|---|
//! | `rate:BYTES:PER_SECOND:MS` | Appends single entries evenly, whatever the log does |
//! | `full:BYTES:ENTRIES:WINDOW:MS:MB` | Keeps so many appends of so many entries in flight, up to that time or size |
//! | `catch-up:MB_PER_SECOND:MS` | Reads the busiest group's old entries, beside 40,000 appends a second |
//! | `evict`, `idle:MS` | Empties the page cache of the log's files, or waits |
//!
//! Each append goes to a group that is drawn by Zipf 0.99. With `trim`, all groups together keep 64 to 128 MiB. What is read
//! is compared with what was written. The log is never closed, so the next open finds what a crash leaves.

mod machine;
mod stores;

use std::path::Path;
use std::sync::LazyLock;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::thread;
use std::time::{Duration, Instant};

use bytes::Bytes;
use machine::{evict, field, footprint, others_cpu, settle, stolen_ms};
use stores::Store;

const KEPT_BYTES: f64 = (64 << 20) as f64;
const READ_ENTRIES: u64 = 600;

static START: LazyLock<Instant> = LazyLock::new(Instant::now);
/// Random bytes, of which each payload is a slice that its group and index choose.
static POOL: LazyLock<&'static [u8]> = LazyLock::new(|| {
    let mut pool = vec![0; (32 << 20) + (64 << 10)];
    fastrand::Rng::with_seed(1).fill(&mut pool);
    pool.leak()
});

fn payload(group: usize, index: u64, size: usize) -> Bytes {
    let at = ((index ^ (group as u64) << 40).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 39) as usize;
    Bytes::from_static(&POOL[at..at + size])
}

fn now() -> u64 {
    START.elapsed().as_nanos() as u64
}

/// When each append of the present step was acknowledged.
pub struct Acks {
    at: Vec<AtomicU64>,
    count: AtomicUsize,
}

impl Acks {
    pub fn report(&self, ids: impl IntoIterator<Item = usize>) {
        let time = now();
        let count = ids.into_iter().map(|id| self.at[id].store(time, Relaxed)).count();
        self.count.fetch_add(count, Release);
    }
}

#[derive(Default)]
struct Group {
    share: f64,
    /// The sum of the shares up to and with this one.
    shares_through: f64,
    last: u64,
    last_size: usize,
    untrimmed: usize,
    next_trim: u64,
}

struct Run<'a> {
    store: &'a dyn Store,
    acks: &'static Acks,
    groups: Vec<Group>,
    trims: bool,
}

#[derive(Clone, Copy)]
enum Pace {
    Rate(u64),
    Window { entries: usize, appends: usize },
}

impl Run<'_> {
    /// Returns the time that this thread spent inside the log.
    fn submit(&mut self, size: usize, count: usize, id: usize) -> u64 {
        let draw = fastrand::f64();
        let number =
            self.groups.partition_point(|it| it.shares_through < draw).min(self.groups.len() - 1);
        let group = &mut self.groups[number];
        let payloads = (1..=count as u64).map(|n| payload(number, group.last + n, size)).collect();
        let before = now();
        self.store.append(number, group.last + 1, payloads, id);
        (group.last, group.last_size) = (group.last + count as u64, size);
        group.untrimmed += size * count;
        if self.trims && group.untrimmed as f64 > KEPT_BYTES * group.share {
            let through = std::mem::replace(&mut group.next_trim, group.last);
            group.untrimmed = 0;
            if through > 0 {
                self.store.trim(number, through);
            }
        }
        now() - before
    }

    fn load(&mut self, size: usize, pace: Pace, millis: u64, bytes_max: u64) -> String {
        self.acks.count.store(0, Release);
        let count = if let Pace::Window { entries, .. } = pace { entries } else { 1 };
        let counters = || [others_cpu(), field("io", "wchar:"), stolen_ms()];
        let (before, start, mut due, mut inside) = (counters(), now(), Vec::new(), 0);
        while ((due.len() * count * size) as u64) < bytes_max && due.len() < self.acks.at.len() {
            let at = match pace {
                Pace::Rate(rate) => start + due.len() as u64 * 1_000_000_000 / rate,
                Pace::Window { appends, .. } => {
                    while due.len() - self.acks.count.load(Acquire) >= appends {
                        std::hint::spin_loop();
                    }
                    now()
                }
            };
            // A log that blocks its caller gets twice the time, and the rest is then left unsent.
            if at - start >= millis * 1_000_000 || now() - start >= millis * 2_000_000 {
                break;
            }
            while now() < at {
                std::hint::spin_loop();
            }
            inside += self.submit(size, count, due.len());
            due.push(at);
        }
        while self.acks.count.load(Acquire) < due.len() {
            thread::sleep(Duration::from_micros(100));
        }
        let (seconds, after) = ((now() - start) as f64 / 1e9, counters());
        let [others, written, stolen] =
            std::array::from_fn(|n| after[n].saturating_sub(before[n]) as f64);
        let mut micros: Vec<u64> = due
            .iter()
            .zip(&self.acks.at)
            .map(|(due, at)| (at.load(Relaxed) - due) / 1000)
            .collect();
        micros.sort_unstable();
        let [p50, p99] =
            [0.5, 0.99].map(|share| micros[((micros.len() - 1) as f64 * share) as usize]);
        let entries = (due.len() * count) as f64;
        let (per_s, cpu_us) = (entries / seconds, (others + inside as f64) / 1e3 / entries);
        let (mb_s, amplification) = (per_s * size as f64 / 1e6, written / entries / size as f64);
        format!(r#""per_s":{per_s:.0},"mb_s":{mb_s:.0},"p50_us":{p50},"p99_us":{p99},"#)
            + &format!(r#""cpu_us":{cpu_us:.2},"written":{amplification:.2},"stolen_ms":{stolen}"#)
    }

    fn catch_up(&mut self, mb_s: u64, millis: u64) -> String {
        let (store, stop, end) = (self.store, AtomicBool::new(false), self.groups[0].last);
        thread::scope(|scope| {
            let reader = scope.spawn(|| {
                let (start, mut count) = (now(), 0);
                while !stop.load(Relaxed) && count + READ_ENTRIES < end {
                    for found in store.read(0, count + 1, READ_ENTRIES) {
                        count += 1;
                        assert!(found == payload(0, count, 1700), "entry {count} differs");
                    }
                    let due = start + count * 1700 * 1000 / mb_s;
                    thread::sleep(Duration::from_nanos(due.saturating_sub(now())));
                }
                count * 1700 * 1000 / (now() - start)
            });
            let appends = self.load(1700, Pace::Rate(40_000), millis, u64::MAX);
            stop.store(true, Relaxed);
            format!(r#"{appends},"read_mb_s":{}"#, reader.join().unwrap())
        })
    }

    fn check(&self) {
        for (number, group) in
            self.groups.iter().enumerate().filter(|(_, group)| group.last_size > 0)
        {
            assert_eq!(self.store.last(number), group.last);
            assert!(
                self.store.read(number, group.last, 1)
                    == [payload(number, group.last, group.last_size)]
            );
        }
    }
}

fn main() {
    let args: Vec<String> = std::env::args().skip(1).collect();
    let [name, dir, count, trims, steps @ ..] = &args[..] else {
        panic!("usage: log-rivals LOG DIR GROUPS trim|keep STEP...")
    };
    let (dir, count, trims) = (Path::new(dir), count.parse::<usize>().unwrap(), trims == "trim");
    std::fs::create_dir_all(dir).unwrap();
    let weights: Vec<f64> = (1..=count).map(|rank| (rank as f64).powf(-0.99)).collect();
    let total: f64 = weights.iter().sum();
    let shares: Vec<f64> = weights.iter().map(|weight| weight / total).collect();
    let acks = Box::leak(Box::new(Acks {
        at: (0..32 << 20).map(|_| AtomicU64::new(1)).collect(),
        count: 0.into(),
    }));
    LazyLock::force(&POOL);
    let print = |step: &str, figures: String| {
        println!(r#"{{"log":"{name}","groups":{count},"step":"{step}",{figures}}}"#)
    };

    evict(dir);
    let (rss, read, start) = (field("status", "RssAnon:"), field("io", "read_bytes:"), now());
    let store = stores::open(name, dir, &shares, trims, acks);
    let (ms, read) =
        ((now() - start) as f64 / 1e6, (field("io", "read_bytes:") - read) / 1_000_000);
    let grown = field("status", "RssAnon:").saturating_sub(rss) / 1000;
    print(
        "open",
        format!(r#""ms":{ms:.1},"read_mb":{read},"rss_grown_mb":{grown},{}"#, footprint(dir)),
    );

    settle(dir);
    let mut shares_through = 0.0;
    let groups = shares.iter().enumerate().map(|(number, &share)| {
        shares_through += share;
        Group { share, shares_through, last: store.last(number), ..Group::default() }
    });
    let mut run = Run { store: &*store, acks, groups: groups.collect(), trims };
    for step in steps {
        let words: Vec<&str> = step.split(':').collect();
        let n = |at: usize| words[at].parse::<u64>().unwrap();
        match words[0] {
            "rate" => print(step, run.load(n(1) as usize, Pace::Rate(n(2)), n(3), u64::MAX)),
            "full" => {
                let pace = Pace::Window { entries: n(2) as usize, appends: n(3) as usize };
                print(step, run.load(n(1) as usize, pace, n(4), n(5) * 1_000_000));
            }
            "catch-up" => print(step, run.catch_up(n(1), n(2))),
            "evict" => evict(dir),
            "idle" => {
                settle(dir);
                thread::sleep(Duration::from_millis(n(1)));
                print(step, footprint(dir));
            }
            other => panic!("unknown step {other}"),
        }
        run.check();
    }
    std::process::exit(0)
}
