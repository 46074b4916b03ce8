//! The log on its three threads, which sleep when there is nothing to do.
//!
//! In the strict tier the writer's thread flushes too, which saves a hand-off on every batch: what
//! arrives during one flush is the next batch. The flusher's thread takes over when writes must go
//! on beside a flush, which is in the relaxed tier and under a backlog.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use tidemark_disk::{Disk, Lock};

use crate::bell::Bell;
use crate::engine::{Engine, Pace, Writer};
use crate::error::Context;
use crate::mutex::Mutex;
use crate::{
    Config, Entry, Error, Found, Index, Inspection, Meta, Op, Position, Reader, Result, Stats,
    Ticket, Tier,
};

/// How long the mark waits for a flush to ride on. It is to be durable within 10 ms.
const MARK_DELAY: Duration = Duration::from_millis(5);
/// With this much queued, writing it beside the flush saves more than the hand-off costs.
const BACKLOG_BYTES: u64 = 256 << 10;

/// How soon background work is tried again after a shortage of space or file descriptors.
const POSTPONED_WORK_PAUSE: Duration = Duration::from_millis(100);

/// An open log. See the [crate's documentation](crate) for an example.
///
/// Dropping it closes it, and waits for that.
#[derive(Debug)]
pub struct Log {
    shared: Arc<Shared>,
    threads: Vec<JoinHandle<()>>,
    _lock: Box<dyn Lock>,
}

#[derive(Debug)]
struct Shared {
    engine: Engine,
    closing: AtomicBool,
    flusher_has_work: AtomicBool,
    /// When the mark gets a flush of its own. It changes only under the flusher's lock.
    mark_at: Mutex<Option<Instant>>,
    writer_bell: Bell,
    flusher_bell: Bell,
    keeper_bell: Bell,
}

impl Log {
    /// The first half of opening: locks the directory, and finds out what it holds.
    ///
    /// It changes nothing, except that it creates a missing directory and flushes what a killed
    /// process left. Of all damage, only [`Error::MetaLost`] makes it fail.
    pub fn examine(disk: Arc<dyn Disk>, config: Config) -> Result<Found> {
        Found::examine(disk, config)
    }

    /// Describes the log in `dir` without locking or changing it, however damaged it is.
    pub fn inspect(disk: Arc<dyn Disk>, dir: &Path) -> Result<Inspection> {
        Inspection::take(disk, dir)
    }

    /// Moves everything in the log's directory into `aside` within it, or into `aside.2`, `aside.3`
    /// and so on if earlier calls left those. The log never deletes them.
    ///
    /// The next [`examine`](Self::examine) finds a fresh log that had a predecessor.
    #[expect(clippy::needless_pass_by_value, reason = "it takes what `examine` does")]
    pub fn set_aside(disk: Arc<dyn Disk>, config: Config) -> Result<()> {
        crate::open::set_aside(&*disk, &config)
    }

    /// Queues an operation, or refuses it and changes nothing. It never waits for the disk.
    pub fn submit(&self, op: Op) -> Result<Ticket> {
        let ticket = self.shared.engine.submit(op)?;
        self.shared.writer_bell.ring();
        Ok(ticket)
    }

    /// Submits [`Op::Append`].
    pub fn append(&self, entries: Vec<Entry>) -> Result<Ticket> {
        self.submit(Op::Append(entries))
    }

    /// Submits [`Op::Cut`].
    pub fn cut(&self, from: Index) -> Result<Ticket> {
        self.submit(Op::Cut { from })
    }

    /// Submits [`Op::Reset`].
    pub fn reset(&self, base: Position) -> Result<Ticket> {
        self.submit(Op::Reset(base))
    }

    /// Submits [`Op::Trim`].
    pub fn trim(&self, through: Index, retain_bytes: u64) -> Result<Ticket> {
        self.submit(Op::Trim { through, retain_bytes })
    }

    /// Submits [`Op::Save`].
    pub fn save(&self, meta: Meta) -> Result<Ticket> {
        self.submit(Op::Save(meta))
    }

    /// Submits [`Op::Flush`].
    pub fn flush(&self) -> Result<Ticket> {
        self.submit(Op::Flush)
    }

    /// A reader for any thread. It does not keep the log open.
    pub fn reader(&self) -> Reader {
        self.shared.engine.reader.clone()
    }

    /// The settings that it was opened with.
    pub fn config(&self) -> &Config {
        &self.shared.engine.config
    }

    /// Bytes that are submitted and not yet written. It is cheap enough to ask before every append.
    pub fn queued_bytes(&self) -> u64 {
        self.shared.engine.queued_bytes()
    }

    /// Tells the log whether its disk is nearly full. While it is, the log deletes trimmed segments
    /// at once instead of keeping them for reuse, and does not fill new ones with zeroes.
    pub fn set_short_of_space(&self, short: bool) {
        self.shared.engine.shortage.set_host_needs_space(short);
        self.shared.keeper_bell.ring();
    }

    /// Figures for metrics.
    pub fn stats(&self) -> Stats {
        self.shared.engine.stats()
    }

    /// Makes everything submitted durable, and records that the log was closed cleanly.
    pub fn close(mut self) -> Result<()> {
        self.stop();
        self.shared.engine.check_running()
    }

    pub(crate) fn start(engine: Engine, mut writer: Writer, lock: Box<dyn Lock>) -> Result<Self> {
        engine.shortage.set_writer_may_wait(true);
        let shared = Arc::new(Shared {
            engine,
            closing: AtomicBool::new(false),
            flusher_has_work: AtomicBool::new(false),
            mark_at: Mutex::new(None),
            writer_bell: Bell::default(),
            flusher_bell: Bell::default(),
            keeper_bell: Bell::default(),
        });
        let mut log = Self { shared, threads: Vec::new(), _lock: lock };
        log.spawn("log-keeper", Shared::run_keeper)?;
        log.spawn("log-flusher", Shared::run_flusher)?;
        log.spawn("log-writer", move |shared| shared.run_writer(&mut writer))?;
        Ok(log)
    }

    fn spawn(
        &mut self,
        name: &'static str,
        run: impl FnOnce(&Shared) -> Result<()> + Send + 'static,
    ) -> Result<()> {
        let shared = self.shared.clone();
        let spawned = thread::Builder::new().name(name.into()).spawn(move || {
            let outcome = catch_unwind(AssertUnwindSafe(|| run(&shared)));
            if let Err(error) = outcome.unwrap_or(Err(Error::Panicked { thread: name })) {
                shared.engine.fail(error);
                shared.ring_all();
            }
        });
        self.threads.push(spawned.context("start a thread for", &self.config().dir)?);
        Ok(())
    }

    fn stop(&mut self) {
        self.shared.closing.store(true, Ordering::SeqCst);
        self.shared.engine.shortage.set_writer_may_wait(false);
        self.shared.ring_all();
        for thread in self.threads.drain(..) {
            // A panic has been reported as a failure already.
            let _ = thread.join();
        }
    }
}

impl Drop for Log {
    fn drop(&mut self) {
        self.stop();
    }
}

impl Shared {
    fn ring_all(&self) {
        for bell in [&self.writer_bell, &self.flusher_bell, &self.keeper_bell] {
            bell.ring();
        }
    }

    fn is_closing(&self) -> Result<bool> {
        self.engine.check_running()?;
        Ok(self.closing.load(Ordering::SeqCst))
    }

    fn run_writer(&self, writer: &mut Writer) -> Result<()> {
        let (engine, config) = (&self.engine, &self.engine.config);
        let strict = config.tier == Tier::Strict;
        let mut flush_at = None;
        loop {
            let closing = self.is_closing()?;
            if engine.has_queued() {
                writer.step(engine)?;
            } else if closing {
                return writer.close(engine);
            } else {
                self.writer_bell.wait(flush_at);
            }

            if flush_at.is_some_and(|at| at <= Instant::now()) {
                writer.hand_over(engine);
            }
            let due = || flush_at.unwrap_or_else(|| Instant::now() + config.unflushed_time_max / 2);
            flush_at = writer.has_unflushed().then(due);

            if engine.has_handed_over() {
                if closing || (strict && engine.queued_bytes() < BACKLOG_BYTES) {
                    self.flush()?;
                } else {
                    self.flusher_has_work.store(true, Ordering::SeqCst);
                    self.flusher_bell.ring();
                }
            }
            writer.release();
            self.call_keeper();
            // One batch may wait behind the flush in progress. More would only hide the backlog.
            while strict
                && engine.handed_over_bytes() >= config.batch_bytes_max
                && !self.is_closing()?
            {
                self.writer_bell.wait(None);
            }
        }
    }

    fn run_flusher(&self) -> Result<()> {
        while !self.is_closing()? {
            let mark_at = *self.mark_at.lock();
            if self.flusher_has_work.swap(false, Ordering::SeqCst) {
                self.flush()?;
                self.call_keeper();
            } else if mark_at.is_some_and(|at| at <= Instant::now()) {
                let mut flusher = self.engine.flusher.lock();
                // A flush that held the lock meanwhile has carried the mark.
                if *self.mark_at.lock() == mark_at {
                    flusher.flush_mark(&self.engine)?;
                    *self.mark_at.lock() = flusher.owes_mark().then(|| Instant::now() + MARK_DELAY);
                }
            } else {
                self.flusher_bell.wait(mark_at);
            }
        }
        Ok(())
    }

    fn run_keeper(&self) -> Result<()> {
        while !self.is_closing()? {
            let pace = self.engine.keeper.lock().step(&self.engine)?;
            self.keeper_bell.wait(match pace {
                Pace::Idle => None,
                Pace::Postponed => Some(Instant::now() + POSTPONED_WORK_PAUSE),
                Pace::After(pause) => Some(Instant::now() + pause),
            });
        }
        Ok(())
    }

    fn flush(&self) -> Result<()> {
        let mut flusher = self.engine.flusher.lock();
        let Some(batch) = flusher.take(&self.engine) else { return Ok(()) };
        self.writer_bell.ring();
        let started = Instant::now();
        if flusher.flush_batch(&self.engine, &batch)? {
            let now = Instant::now();
            self.engine.stats.lock().flush_micros.record((now - started).as_micros() as u64);
            if self.mark_at.lock().replace(now + MARK_DELAY).is_none() {
                self.flusher_bell.ring();
            }
        }
        Ok(())
    }

    fn call_keeper(&self) {
        if self.engine.take_keeper_call() {
            self.keeper_bell.ring();
        }
    }
}
