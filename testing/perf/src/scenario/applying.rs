//! Times how long background work holds up applying, in a store with no server around it.
//!
//! Applying never waits for the disk, so these figures show the locks that it shares with that
//! work, and depend little on what else the machine is doing.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytes::Bytes;
use tidemark_kv::kind;
use tidemark_log::{Entry, Index, Position};
use tidemark_store::{StateReply, StateRequest, Store, StoreConfig};

const ROUNDS: usize = 7;
const STEP_PAUSE: Duration = Duration::from_micros(200);

/// The longest step of applying and polling beside each kind of work, in ms. Each is a median over
/// several rounds.
#[derive(Clone, Copy, Default)]
pub(super) struct HoldUps {
    pub snapshot: f64,
    pub scrub_begins: f64,
    pub checkpoint: f64,
}

impl HoldUps {
    /// Measures the state in `path`, which nobody has open. Its collector works meanwhile.
    pub(super) fn measure(path: &Path) -> Result<Self> {
        let store = Store::open(path, StoreConfig::default(), Arc::new(|_| true))?;
        let beside = |work: fn(&Store) -> Result<()>| {
            let rounds = (0..ROUNDS).map(|_| longest_step_beside(&store, work));
            anyhow::Ok(median(rounds.collect::<Result<_>>()?))
        };
        Ok(Self {
            snapshot: beside(|store| Ok(store.snapshot_and_wait().map(drop)?))?,
            scrub_begins: beside(|store| Ok(store.scrub().map(drop)?))?,
            checkpoint: beside(make_checkpoint)?,
        })
    }
}

pub(super) fn median(mut values: Vec<f64>) -> f64 {
    values.sort_by(f64::total_cmp);
    values[values.len() / 2]
}

fn make_checkpoint(store: &Store) -> Result<()> {
    let id = fastrand::u64(1..);
    let reply = store.answer(&StateRequest::Checkpoint(id, Index(0)));
    ensure!(matches!(reply, StateReply::Checkpoint(_)), "no checkpoint was made: {reply:?}");
    store.answer(&StateRequest::Release(id, None));
    Ok(())
}

fn longest_step_beside(store: &Store, work: fn(&Store) -> Result<()>) -> Result<f64> {
    let step = || {
        let (Position { term, index }, began) = (store.progress().position, Instant::now());
        store.apply(&[Entry {
            index: index + 1,
            term,
            kind: kind::EFFECTS,
            payload: Bytes::new(),
        }])?;
        store.poll()?;
        anyhow::Ok(began.elapsed())
    };
    // This gives a snapshot something to save.
    step()?;
    std::thread::scope(|scope| {
        let worker = scope.spawn(|| work(store));
        let mut longest = step()?;
        while !worker.is_finished() {
            std::thread::sleep(STEP_PAUSE);
            longest = longest.max(step()?);
        }
        worker.join().expect("the store does not panic")?;
        Ok(longest.as_secs_f64() * 1000.0)
    })
}
