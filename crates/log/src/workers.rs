//! The loops of the log's four threads, and the state that they share.
//!
//! In strict mode the writer's thread also calls fsync, which saves a hand-off for every batch:
//! whatever arrives during one fsync forms the next batch. The syncer's thread sleeps, unless
//! writing must continue during an fsync, which is in relaxed mode, under a backlog and on a narrow
//! disk. It also records every second that the process is running. The allocator's thread manages
//! segment files, and the watchdog's thread reports stalls.
//!
//! A disk is *narrow* if the entries need much of its bandwidth. Each fsync then leaves it idle for
//! several round trips, which makes the next batch larger and slower. So the writer *writes ahead*: it
//! sends the next batch to the disk during the fsync. That makes nothing durable, and the kernel
//! could do it by itself at any time. See journal/decisions/126-what-a-disk-adds.md.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use crate::engine::{Engine, NextStep, Writer};
use crate::mutex::Mutex;
use crate::notify::Notify;
use crate::progress::{Progress, Stage};
use crate::stall::StallDetector;
use crate::sync_clock::SyncClock;
use crate::{Config, Error, Mode, Notice, Op, Result, Ticket};

/// How long the ack mark waits to share the next fsync of entries, when no notice depends on it.
const MARK_DELAY: Duration = Duration::from_millis(5);
/// With this much queued, writing it beside the sync saves more than the hand-off costs.
const BACKLOG_BYTES: u64 = 256 << 10;
/// The writer writes ahead in pieces of this size. Each costs a request and half a block of padding.
const WRITE_AHEAD_BYTES: u64 = 48 << 10;

/// How soon background work is tried again after a shortage of space or file descriptors.
const POSTPONED_WORK_PAUSE: Duration = Duration::from_millis(100);

/// How often the runtime directory is told that the process is running.
const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);

thread_local! {
    /// The log that this thread works for, if it is one of a log's own. It is only ever compared.
    static SERVED_LOG: Cell<*const Shared> = const { Cell::new(std::ptr::null()) };
}

#[derive(Debug)]
pub(crate) struct Shared {
    pub engine: Engine,
    pub progress: Arc<Progress>,
    pub sync_clock: Mutex<SyncClock>,
    /// How long the writer polls before it sleeps.
    pub poll_time: Mutex<Duration>,
    closing: AtomicBool,
    /// The highest ticket that has been given out.
    submitted: AtomicU64,
    watchdog_is_idle: AtomicBool,
    syncer_has_work: AtomicBool,
    /// Whether the syncer's thread has been asked for a sync that it has not finished.
    syncer_is_busy: AtomicBool,
    /// When the ack mark gets an fsync of its own. This changes only under the syncer's lock.
    mark_at: Mutex<Option<Instant>>,
    writer_wakeup: Notify,
    syncer_wakeup: Notify,
    allocator_wakeup: Notify,
    watchdog_wakeup: Notify,
}

impl Shared {
    pub fn new(engine: Engine, mut on_notice: impl FnMut(Notice) + Send + 'static) -> Self {
        let progress = Arc::new(Progress::default());
        let observer = progress.clone();
        engine.set_listener(Box::new(move |notice| {
            if observer.observe(&notice) {
                on_notice(notice);
            }
        }));
        engine.shortage.set_writer_may_wait(true);
        Self {
            engine,
            progress,
            sync_clock: Mutex::default(),
            poll_time: Mutex::default(),
            closing: AtomicBool::new(false),
            submitted: AtomicU64::new(0),
            watchdog_is_idle: AtomicBool::new(false),
            syncer_has_work: AtomicBool::new(false),
            syncer_is_busy: AtomicBool::new(false),
            mark_at: Mutex::new(None),
            writer_wakeup: Notify::default(),
            syncer_wakeup: Notify::default(),
            allocator_wakeup: Notify::default(),
            watchdog_wakeup: Notify::default(),
        }
    }

    /// Runs one worker on the current thread, and stops the log if the worker fails or panics.
    pub fn run_thread(&self, name: &'static str, run: impl FnOnce(&Self) -> Result<()>) {
        SERVED_LOG.set(self);
        let outcome = catch_unwind(AssertUnwindSafe(|| run(self)));
        if let Err(error) = outcome.unwrap_or(Err(Error::Panicked { thread: name })) {
            self.engine.fail(error);
            self.wake_all();
        }
    }

    /// Tells the workers to finish what is queued and then to end.
    pub fn begin_closing(&self) {
        self.closing.store(true, Ordering::SeqCst);
        self.engine.shortage.set_writer_may_wait(false);
        self.wake_all();
    }

    pub fn submit(&self, op: Op) -> Result<Ticket> {
        if self.is_closing()? {
            return Err(Error::Closed);
        }
        let ticket = self.engine.submit(op)?;
        self.writer_wakeup.notify();
        self.submitted.fetch_max(ticket.0, Ordering::SeqCst);
        if self.watchdog_is_idle.swap(false, Ordering::SeqCst) {
            self.watchdog_wakeup.notify();
        }
        Ok(ticket)
    }

    pub fn set_short_of_space(&self, short: bool) {
        self.engine.shortage.set_host_needs_space(short);
        self.allocator_wakeup.notify();
    }

    pub fn is_own_thread(&self) -> bool {
        std::ptr::eq(SERVED_LOG.get(), self)
    }

    /// Watches for stalls. It does no I/O, so it runs when the other threads hang.
    pub fn run_watchdog(&self) -> Result<()> {
        let config = &self.engine.config;
        let batching = match config.mode {
            Mode::Strict => Duration::ZERO,
            Mode::Relaxed => config.unsynced_time_max / 2,
        };
        let mut detector = StallDetector::new(config.stall_threshold.saturating_add(batching));
        let mut seen_before = Ticket(0);
        while !self.is_closing()? {
            // This is set before the look at `submitted`, so that no submission goes unnoticed.
            self.watchdog_is_idle.store(true, Ordering::SeqCst);
            let submitted = Ticket(self.submitted.load(Ordering::SeqCst));
            let durable = self.progress.reached(Stage::Durable);
            if let Some(stall) = detector.check(submitted, durable, Instant::now()) {
                self.engine.notify(stall);
            }
            // It sleeps for good only after a whole interval without work, so that a busy log does
            // not pay for waking it.
            if submitted == seen_before && submitted <= durable {
                self.watchdog_wakeup.wait(None);
            } else {
                self.watchdog_is_idle.store(false, Ordering::SeqCst);
                self.watchdog_wakeup.wait(Some(Instant::now() + detector.interval()));
            }
            seen_before = submitted;
        }
        Ok(())
    }

    fn wake_all(&self) {
        for wakeup in [
            &self.writer_wakeup,
            &self.syncer_wakeup,
            &self.allocator_wakeup,
            &self.watchdog_wakeup,
        ] {
            wakeup.notify();
        }
    }

    fn is_closing(&self) -> Result<bool> {
        self.engine.check_running()?;
        Ok(self.closing.load(Ordering::SeqCst))
    }

    pub fn run_writer(&self, writer: &mut Writer) -> Result<()> {
        let (engine, config) = (&self.engine, &self.engine.config);
        let strict = config.mode == Mode::Strict;
        let mut sync_at = None;
        loop {
            let closing = self.is_closing()?;
            let writes_ahead = !closing && self.writes_ahead();
            let syncer_is_busy = self.syncer_is_busy.load(Ordering::SeqCst);
            if writes_ahead && syncer_is_busy {
                self.write_ahead(writer)?;
                continue;
            }
            let has_written_ahead = strict && !syncer_is_busy && engine.has_handed_over();
            if engine.has_queued() {
                writer.step(engine)?;
            } else if closing {
                return writer.close(engine);
            } else if !has_written_ahead {
                let mark_at = self.mark_at.lock().filter(|_| self.writer_marks());
                if mark_at.is_some_and(|at| at <= Instant::now()) {
                    self.sync_mark(mark_at)?;
                } else {
                    let poll_time = *self.poll_time.lock();
                    self.writer_wakeup.poll_and_wait(poll_time, sync_at.or(mark_at));
                }
            }

            if sync_at.is_some_and(|at| at <= Instant::now()) {
                writer.hand_over(engine);
            }
            let due = || sync_at.unwrap_or_else(|| Instant::now() + config.unsynced_time_max / 2);
            sync_at = writer.has_unsynced().then(due);

            if engine.has_handed_over() {
                if closing || (strict && !writes_ahead && engine.queued_bytes() < BACKLOG_BYTES) {
                    self.sync()?;
                } else {
                    self.syncer_is_busy.store(true, Ordering::SeqCst);
                    self.syncer_has_work.store(true, Ordering::SeqCst);
                    self.syncer_wakeup.notify();
                }
            }
            writer.release();
            self.wake_allocator();
            // One batch may wait behind the sync in progress. More would only hide the backlog.
            while strict
                && engine.handed_over_bytes() >= config.batch_bytes_max
                && !self.is_closing()?
            {
                self.writer_wakeup.wait(None);
            }
        }
    }

    fn writes_ahead(&self) -> bool {
        self.engine.config.mode == Mode::Strict && self.sync_clock.lock().is_disk_narrow()
    }

    /// Sends one piece to the disk, or waits for more entries or for the end of the sync.
    fn write_ahead(&self, writer: &mut Writer) -> Result<()> {
        let engine = &self.engine;
        if engine.queued_bytes() < WRITE_AHEAD_BYTES
            || engine.handed_over_bytes() >= engine.config.batch_bytes_max
            || !self.sync_clock.lock().is_early_in_sync(Instant::now())
        {
            self.writer_wakeup.wait(None);
            return Ok(());
        }
        writer.step(engine)?;
        writer.start_writeback();
        engine.stats.lock().writes_ahead += 1;
        self.wake_allocator();
        Ok(())
    }

    pub fn run_syncer(&self) -> Result<()> {
        let mut heartbeat_at = Instant::now() + HEARTBEAT_INTERVAL;
        while !self.is_closing()? {
            if heartbeat_at <= Instant::now() {
                if self.engine.probe_disk() {
                    self.engine.note_running()?;
                }
                self.engine.check_lease()?;
                heartbeat_at = Instant::now() + HEARTBEAT_INTERVAL;
            }
            let mark_at = self.mark_at.lock().filter(|_| !self.writer_marks());
            if self.syncer_has_work.swap(false, Ordering::SeqCst) {
                self.sync()?;
                self.syncer_is_busy.store(false, Ordering::SeqCst);
                self.writer_wakeup.notify();
                self.wake_allocator();
            } else if mark_at.is_some_and(|at| at <= Instant::now()) {
                self.sync_mark(mark_at)?;
            } else {
                self.syncer_wakeup.wait(mark_at.into_iter().chain([heartbeat_at]).min());
            }
        }
        Ok(())
    }

    pub fn run_allocator(&self) -> Result<()> {
        while !self.is_closing()? {
            let next_step = self.engine.allocator.lock().step(&self.engine)?;
            self.allocator_wakeup.wait(match next_step {
                NextStep::Idle => None,
                NextStep::Postponed => Some(Instant::now() + POSTPONED_WORK_PAUSE),
                NextStep::After(pause) => Some(Instant::now() + pause),
            });
        }
        Ok(())
    }

    fn sync(&self) -> Result<()> {
        let mut syncer = self.engine.syncer.lock();
        let Some(batch) = syncer.take(&self.engine) else { return Ok(()) };
        self.writer_wakeup.notify();
        let Config { mode, mark_delay, .. } = &self.engine.config;
        if batch.entries > 0 {
            self.sync_clock.lock().begin(Instant::now());
        }
        syncer.sync_mark_ahead(&self.engine)?;
        syncer.sync_batch(&self.engine, &batch)?;
        if batch.entries > 0 {
            let now = Instant::now();
            let time = self.sync_clock.lock().end(batch.bytes, now);
            self.engine.stats.lock().sync_micros.record(time.as_micros() as u64);
            // If a notice waits for the ack mark and no delay is set, it is synced below instead.
            self.plan_mark(now + if mark_delay.is_zero() { MARK_DELAY } else { *mark_delay });
        }
        // If another batch is about to be synced, its fsync writes the ack mark at no extra cost.
        // In new blocks that fsync takes several trips to the disk, and the ack mark's own takes one,
        // unless entries have been written ahead.
        let sync_follows =
            self.engine.has_handed_over() || (*mode == Mode::Strict && self.engine.has_queued());
        let is_mark_cheaper_alone = batch.is_in_new_blocks && !self.writes_ahead();
        if syncer.mark_is_urgent() && (!sync_follows || is_mark_cheaper_alone) {
            syncer.sync_mark(&self.engine)?;
        }
        Ok(())
    }

    /// Whether the writer's thread keeps the ack mark's timer. In relaxed mode it must not wait for
    /// an fsync.
    fn writer_marks(&self) -> bool {
        self.engine.config.mode == Mode::Strict
    }

    /// Gives the ack mark an fsync of its own, unless a sync since it was `planned` has carried it.
    fn sync_mark(&self, planned: Option<Instant>) -> Result<()> {
        let mut syncer = self.engine.syncer.lock();
        if *self.mark_at.lock() == planned {
            syncer.sync_mark(&self.engine)?;
            *self.mark_at.lock() = None;
        }
        Ok(())
    }

    /// Sets the ack mark's timer. Its thread is woken only if it would sleep past it.
    fn plan_mark(&self, at: Instant) {
        if self.mark_at.lock().replace(at).is_none_or(|planned| planned > at) {
            let thread =
                if self.writer_marks() { &self.writer_wakeup } else { &self.syncer_wakeup };
            thread.notify();
        }
    }

    fn wake_allocator(&self) {
        if self.engine.take_allocator_work() {
            self.allocator_wakeup.notify();
        }
    }
}
