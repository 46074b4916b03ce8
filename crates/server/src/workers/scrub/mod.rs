//! Rereads the sealed log and the state, slowly and for ever, to find corruption while other
//! members still have good copies.
//!
//! The log and the state each have a rate of their own, so that a long pass over one never delays
//! the other. Corruption in the log is reported to a callback. Corruption in the state is recorded
//! by the store, just as if a client's read had found it.

#[cfg(test)]
mod tests;

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tidemark_log::{Error, Index, Reader};
use tidemark_scheduler::{Class, Scheduler};
use tidemark_store::{PIECE_BYTES, Scrub, Store};
use tidemark_task::{BackgroundTask, TaskQueue};

/// Every step counts as at least this many bytes, which covers the cost of opening a file.
const STEP_BYTES_MIN: usize = 4 << 10;
/// The steps may make up for this much of a delay, such as the wait for this member's turn.
const CREDIT_MAX: Duration = Duration::from_secs(10);
/// A delay of more than this is no mere wait for a turn, so the scrub stops yielding to the writes.
const DELAY_MAX: Duration = Duration::from_millis(2500);

/// How hard the scrub works.
#[derive(Clone, Copy, Debug)]
pub struct ScrubConfig {
    /// The rate at which the state is read. This is `--scrub-rate`. The
    /// log, which is small and soon truncated, is read at half of that rate.
    pub bytes_per_sec: u64,
    /// A state that would take longer than this at that rate is read faster.
    pub pass_time_max: Duration,
    /// The pause before the first pass, and after each.
    pub rest: Duration,
}

impl Default for ScrubConfig {
    fn default() -> Self {
        Self {
            bytes_per_sec: 8 << 20,
            pass_time_max: Duration::from_hours(12),
            rest: Duration::from_secs(30),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Part {
    Log,
    State,
}

/// Decides when the next step over each part is due. It takes the time as an argument.
struct Schedule {
    config: ScrubConfig,
    due: [Instant; 2],
    state_bytes: u64,
}

impl Schedule {
    fn new(config: ScrubConfig, now: Instant) -> Self {
        Self { config, due: [now + config.rest; 2], state_bytes: 0 }
    }

    fn next(&self) -> (Part, Instant) {
        let [log, state] = self.due;
        if log <= state { (Part::Log, log) } else { (Part::State, state) }
    }

    fn rate(&self, part: Part) -> f64 {
        let rate = self.config.bytes_per_sec.max(1) as f64;
        match part {
            Part::Log => rate / 2.0,
            Part::State => {
                rate.max(self.state_bytes as f64 / self.config.pass_time_max.as_secs_f64())
            }
        }
    }

    /// The rate that the scheduler must allow, however slow the writes are. Half of it makes up for the delay, and
    /// serves the comparison of rows, which has the same class.
    ///
    /// Under lasting load, a pass over 2 TB would otherwise take twelve days, in which every copy of a value may rot.
    fn least_rate(&self, now: Instant) -> f64 {
        let is_late = now > self.next().1 + DELAY_MAX;
        if is_late { 2.0 * (self.rate(Part::Log) + self.rate(Part::State)) } else { 0.0 }
    }

    /// Schedules a part's next step, after one that has `read` so many bytes or has ended its pass.
    fn advance(&mut self, part: Part, read: Option<usize>, now: Instant) {
        let rate = self.rate(part);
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
    /// Starts the thread. It calls `on_log_corruption` with the last index of each unreadable range
    /// of the log, in every pass until that range is truncated.
    pub fn start(
        store: Arc<Store>,
        log: Reader,
        scheduler: Scheduler,
        config: ScrubConfig,
        on_log_corruption: impl FnMut(Index) + Send + 'static,
    ) -> io::Result<Self> {
        let mut passes = Passes { store, log, on_log_corruption, log_next: Index(0), state: None };
        let thread =
            BackgroundTask::spawn("scrub", move |queue| passes.run(&scheduler, config, &queue))?;
        Ok(Self { _thread: thread })
    }
}

/// The positions of the current passes over the log and over the state.
struct Passes<F> {
    store: Arc<Store>,
    log: Reader,
    on_log_corruption: F,
    log_next: Index,
    state: Option<Scrub>,
}

impl<F: FnMut(Index)> Passes<F> {
    fn run(&mut self, scheduler: &Scheduler, config: ScrubConfig, queue: &TaskQueue) {
        let (mut schedule, mut pause) = (Schedule::new(config, Instant::now()), config.rest);
        while queue.recv_timeout(pause).is_ok() {
            let (part, _) = schedule.next();
            let read = if part == Part::Log { self.log_step() } else { self.state_step() };
            let (read, now) = (read.map(|bytes| bytes.max(STEP_BYTES_MIN)), Instant::now());
            schedule.state_bytes = self.store.stats().disk_bytes;
            schedule.advance(part, read, now);
            scheduler.set_least_rate(Class::Scrub, schedule.least_rate(now));
            let mut turn = scheduler.turn(Class::Scrub, read.unwrap_or(0));
            if turn.any(|nap| queue.recv_timeout(nap).is_err()) {
                return;
            }
            pause = schedule.next().1.saturating_duration_since(Instant::now());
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
