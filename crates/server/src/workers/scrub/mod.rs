//! Reads the sealed log and the state, slowly and for ever, to find rot while peers still have
//! good copies.
//!
//! Each has a rate of its own, so that neither a pass over terabytes of state nor one over a log that
//! keeps growing puts off the other. Rot in the log goes to the callback. Rot in the state is recorded by the store, and comes
//! out of the applier as `Damaged`, just as if a read had found it.

#[cfg(test)]
mod tests;

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tidemark_log::{Error, Index, Reader};
use tidemark_store::{PIECE_BYTES, Scrub, Store};
use tidemark_task::{BackgroundTask, TaskQueue};

use crate::workers::throttle::IoThrottle;

/// What opening a file counts as.
const STEP_BYTES_MIN: usize = 4 << 10;
/// A step that had to wait, for the other's or for the disk, makes up for this much.
const CREDIT_MAX: Duration = Duration::from_millis(100);

/// How hard the scrub works.
#[derive(Clone, Copy, Debug)]
pub struct ScrubConfig {
    /// The state's rate, if the shared budget allows it. A server's is `--scrub-rate`. The log, which
    /// is small and soon trimmed, is read beside it at half of that.
    pub bytes_per_sec: u64,
    /// The rest before the first pass, and after each.
    pub rest: Duration,
}

impl Default for ScrubConfig {
    fn default() -> Self {
        Self { bytes_per_sec: 16 << 20, rest: Duration::from_secs(30) }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Part {
    Log,
    State,
}

/// When each part's next step is due. Time is an argument.
struct Schedule {
    config: ScrubConfig,
    due: [Instant; 2],
}

impl Schedule {
    fn new(config: ScrubConfig, now: Instant) -> Self {
        Self { config, due: [now + config.rest; 2] }
    }

    fn next(&self) -> (Part, Instant) {
        let [log, state] = self.due;
        if log <= state { (Part::Log, log) } else { (Part::State, state) }
    }

    /// A step has `read` so much, or has ended its pass.
    fn advance(&mut self, part: Part, read: Option<usize>, now: Instant) {
        let rate = self.config.bytes_per_sec.max(1) as f64;
        let rate = if part == Part::Log { rate / 2.0 } else { rate };
        let due = &mut self.due[part as usize];
        *due = read.map_or(now + self.config.rest, |bytes| {
            let start = now.checked_sub(CREDIT_MAX).unwrap_or(now).max(*due);
            start + Duration::from_secs_f64(bytes as f64 / rate)
        });
    }
}

/// The handle on the scrub's thread. Dropping it stops the thread, and waits for it.
pub struct Scrubber {
    _thread: BackgroundTask,
}

impl Scrubber {
    /// Starts the thread. It calls `on_log_corruption` with the last index of each unreadable stretch of
    /// the log, in every pass until that stretch is trimmed.
    pub fn start(
        store: Arc<Store>,
        log: Reader,
        throttle: Arc<IoThrottle>,
        config: ScrubConfig,
        on_log_corruption: impl FnMut(Index) + Send + 'static,
    ) -> io::Result<Self> {
        let mut passes = Passes { store, log, on_log_corruption, log_next: Index(0), state: None };
        let thread =
            BackgroundTask::spawn("scrub", move |queue| passes.run(&throttle, config, &queue))?;
        Ok(Self { _thread: thread })
    }
}

struct Passes<F> {
    store: Arc<Store>,
    log: Reader,
    on_log_corruption: F,
    log_next: Index,
    state: Option<Scrub>,
}

impl<F: FnMut(Index)> Passes<F> {
    fn run(&mut self, throttle: &IoThrottle, config: ScrubConfig, queue: &TaskQueue) {
        let (mut schedule, mut pause) = (Schedule::new(config, Instant::now()), config.rest);
        while queue.recv_timeout(pause).is_ok() {
            let (part, _) = schedule.next();
            let read = if part == Part::Log { self.log_step() } else { self.state_step() };
            let (read, now) = (read.map(|bytes| bytes.max(STEP_BYTES_MIN)), Instant::now());
            schedule.advance(part, read, now);
            let (_, due) = schedule.next();
            pause = due.saturating_duration_since(now).max(throttle.reserve(read.unwrap_or(0)));
        }
    }

    /// Returns about how much it read, or `None` at the end of the pass.
    fn log_step(&mut self) -> Option<usize> {
        let next = self.log.scrub(self.log_next, PIECE_BYTES).unwrap_or_else(|error| {
            tracing::error!(%error, "the scrub cannot read the log");
            let Error::Damaged { through, .. } = error else { return None };
            (self.on_log_corruption)(through);
            Some(through + 1)
        });
        self.log_next = next.unwrap_or_default();
        next.map(|_| PIECE_BYTES)
    }

    /// Returns how much it read, or `None` at the end of the pass.
    fn state_step(&mut self) -> Option<usize> {
        let pass = self.state.take().map_or_else(|| self.store.scrub(), Ok);
        let stepped = pass.and_then(|mut pass| Ok(pass.step()?.map(|bytes| (pass, bytes))));
        let failed = |error: &_| tracing::error!(%error, "the scrub cannot read the state");
        let (pass, bytes) = stepped.inspect_err(failed).ok()??;
        self.state = Some(pass);
        Some(bytes)
    }
}
