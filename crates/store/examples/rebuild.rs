//! How fast a state is built from entries, sent to objects, and restored from those or from a directory.
//!
//! ```text
//! cargo run --release -p tidemark-store --example rebuild -- DIR ENTRIES VALUE_BYTES [STREAM_MB_PER_S]
//! ```
//!
//! Seven in ten entries put a new random key, and the rest replace an old one. The objects are in memory. With a
//! rate, each request takes 30 ms and the time of its bytes. `DIR` must not exist, and is deleted at the end.

use std::error::Error;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use bytes::Bytes;
use parking_lot::Mutex;
use tidemark_kv::testing::{Serial, put};
use tidemark_kv::{Progress, writes_of};
use tidemark_log::Entry;
use tidemark_store::{FetchPlan, ObjectId, Objects, Run, Sink, Store, StoreConfig};

const RUN_ENTRIES: usize = 4096;

struct Bucket {
    objects: Mutex<Vec<Bytes>>,
    stream_mb_per_s: Option<f64>,
}

impl Bucket {
    fn wait_for(&self, bytes: &[u8]) {
        let seconds =
            self.stream_mb_per_s.map_or(0.0, |rate| 0.03 + bytes.len() as f64 / 1e6 / rate);
        thread::sleep(Duration::from_secs_f64(seconds));
    }
}

impl Objects for Bucket {
    fn get(&self, id: &ObjectId) -> Result<Bytes, String> {
        let bytes = self.objects.lock()[usize::from_le_bytes(id.as_chunks().0[0])].clone();
        self.wait_for(&bytes);
        Ok(bytes)
    }
}

impl Sink for Bucket {
    fn put(&self, bytes: Bytes) -> Result<ObjectId, String> {
        self.wait_for(&bytes);
        let (mut objects, mut id) = (self.objects.lock(), ObjectId::default());
        id.as_chunks_mut().0[0] = objects.len().to_le_bytes();
        objects.push(bytes);
        Ok(id)
    }
}

fn runs(count: u64, value_bytes: usize) -> Vec<Run> {
    let (mut model, mut rng) = (Serial::default(), fastrand::Rng::with_seed(1));
    let noise: Bytes = std::iter::repeat_with(|| rng.u8(..)).take(16 << 20).collect();
    for number in 0..count {
        let key = if rng.u8(..10) < 7 { number } else { rng.u64(..=number) };
        let start = rng.usize(..noise.len() - value_bytes);
        let key = format!("slot/{:016x}", key.wrapping_mul(0x9e37_79b9_7f4a_7c15));
        model.run(&put(key, noise.slice(start..start + value_bytes))).expect("a put succeeds");
    }
    let mut progress = Progress::default();
    let run = |entries: &[Entry]| {
        for entry in entries {
            progress.advance(writes_of(entry));
        }
        Run { entries: entries.to_vec(), hash: Some(progress.hash) }
    };
    model.log.chunks(RUN_ENTRIES).map(run).collect()
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = env::args().skip(1).collect();
    let [dir, count, value_bytes, rate @ ..] = &arguments[..] else {
        return Err("usage: rebuild DIR ENTRIES VALUE_BYTES [STREAM_MB_PER_S]".into());
    };
    let (dir, count, config) = (Path::new(dir), count.parse()?, StoreConfig::default);
    let stream_mb_per_s = rate.first().map(|rate| rate.parse()).transpose()?;
    let bucket = Arc::new(Bucket { objects: Mutex::default(), stream_mb_per_s });
    fs::create_dir(dir)?;
    let open = |name| Store::open(&dir.join(name), config(), Arc::new(|_| true));
    let report = |step: &str, bytes: u64, began: Instant| {
        let seconds = began.elapsed().as_secs_f64();
        println!("{step}: {} MB at {:.0} MB/s", bytes / 1_000_000, bytes as f64 / 1e6 / seconds);
    };

    let (store, runs, began) = (open("state")?, runs(count, value_bytes.parse()?), Instant::now());
    let progress = store.replay(runs.into_iter().map(Ok), tidemark_log::Index(count), &mut drop)?;
    println!("replay: {:.0} entries/s", count as f64 / began.elapsed().as_secs_f64());

    let (plan, began) = (FetchPlan::default(), Instant::now());
    let stored = Store::back_up_to(&store, plan, bucket.clone(), None, &dir.join("up"), config())?;
    report("backup to objects", stored.listing().bytes(), began);
    let began = Instant::now();
    let local = Store::back_up(&store, plan, None, &dir.join("backup"))?;
    report("backup to a directory", local.listing().bytes(), began);
    drop(store);
    fs::remove_dir_all(dir.join("state"))?;

    for (name, backup) in
        [("restore from a directory", Some(local)), ("restore from objects", None)]
    {
        let (store, began) = (open(name)?, Instant::now());
        let backup = backup.map_or_else(
            || stored.open((bucket.clone(), store.memory_bytes()), &dir.join("down"), &mut drop),
            Ok,
        )?;
        store.restore(&backup, &mut drop)?;
        report(name, backup.listing().bytes(), began);
        assert_eq!(store.progress(), progress);
    }
    Ok(fs::remove_dir_all(dir)?)
}
