//! Times background work, and how long it holds up applying, in a store with no server around it.
//!
//! Applying never waits for the disk, so these figures show the locks that it shares with that
//! work, and depend little on what else the machine is doing.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use tidemark_kv::{ValueId, kind};
use tidemark_log::{Entry, Index, Position};
use tidemark_store::{StateReply, StateRequest, Store, StoreConfig, ValueRequest};

const ROUNDS: usize = 7;
const STEP_PAUSE: Duration = Duration::from_micros(200);

/// What one kind of work costs, in ms. Each figure is a median over several rounds.
pub(super) struct Timing {
    pub name: &'static str,
    pub duration_ms: f64,
    /// The longest step of applying and polling beside it.
    pub hold_up_ms: f64,
}

type Work = fn(&Store) -> Result<()>;

const WORK: [(&str, Work); 4] = [
    ("snapshot", |store| Ok(store.snapshot_and_wait().map(drop)?)),
    ("scrub's start", |store| Ok(store.scrub().map(drop)?)),
    ("checkpoint", make_checkpoint),
    ("transfer's start", begin_transfer),
];

/// Measures the state in `path`, which nobody has open. Its collector works meanwhile. Also returns how many ms
/// it took to open.
pub(super) fn time_work(path: &Path) -> Result<(f64, Vec<Timing>)> {
    let began = Instant::now();
    let store = Store::open(path, StoreConfig::default(), Arc::new(|_| true))?;
    let open_ms = millis(began.elapsed());
    let time = |(name, work)| {
        let rounds = (0..ROUNDS).map(|_| time_beside_applying(&store, work));
        let (durations, hold_ups) = rounds.collect::<Result<_>>()?;
        Ok(Timing { name, duration_ms: median(durations), hold_up_ms: median(hold_ups) })
    };
    Ok((open_ms, WORK.into_iter().map(time).collect::<Result<_>>()?))
}

fn millis(time: Duration) -> f64 {
    time.as_secs_f64() * 1000.0
}

/// The requests that a node or a backup makes before it fetches its first value.
fn begin_transfer(store: &Store) -> Result<()> {
    let reply = store.answer(&StateRequest::Summary { after: Index(0), at_least: Some(Index(0)) });
    let StateReply::Summary(summary) = reply else { bail!("there is no summary: {reply:?}") };
    let [first, last] = [Index(1), summary.snapshot].map(|index| ValueId { index, ordinal: 0 });
    let list = ValueRequest::Slots { ids: first..=last, horizon: summary.snapshot };
    let reply = store.answer(&StateRequest::Values(0, list));
    ensure!(matches!(reply, StateReply::Values(_)), "there is no list: {reply:?}");
    Ok(())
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

/// Returns the ms that `work` took, and those of the longest step of applying meanwhile.
fn time_beside_applying(store: &Store, work: Work) -> Result<(f64, f64)> {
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
        let began = Instant::now();
        let worker = scope.spawn(move || work(store).map(|()| began.elapsed()));
        let mut longest = step()?;
        while !worker.is_finished() {
            std::thread::sleep(STEP_PAUSE);
            longest = longest.max(step()?);
        }
        let duration = worker.join().expect("the store does not panic")?;
        Ok((millis(duration), millis(longest)))
    })
}
