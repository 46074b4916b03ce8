//! The log without threads, for deterministic simulation.

use std::sync::mpsc::Receiver;

use tidemark_disk::Lock;

use crate::engine::{Engine, NextStep, Writer};
use crate::{Config, Notice, Op, Position, Reader, Result, Stats, Ticket};

/// One piece of work that a [`Log`](crate::Log) does on one of its threads. Any order is safe.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// Writes the next batch, or carries out the next suffix truncation, reset or save.
    Write,
    /// Syncs what is due or, if nothing is, all that is written. So it also stands for the
    /// relaxed mode's timer.
    Sync,
    /// Syncs the ack mark alone, as happens when no entries follow the last sync, or when it was sent ahead of them.
    Mark,
    /// Lists, seals, prefix truncations, prepares or deletes a segment.
    Background,
}

/// The same log as [`Log`](crate::Log), which works only when it is told to.
///
/// It takes its clock and its randomness from the disk. Dropping it is a crash. It cannot
/// wait, so it stops at once where a `Log` would wait for space or for a file descriptor.
#[derive(Debug)]
pub struct SteppedLog {
    engine: Engine,
    writer: Writer,
    notices: Receiver<Notice>,
    allocator_is_idle: bool,
    _lock: Box<dyn Lock>,
}

impl SteppedLog {
    pub(crate) fn new(
        engine: Engine,
        writer: Writer,
        lock: Box<dyn Lock>,
        notices: Receiver<Notice>,
    ) -> Self {
        Self { engine, writer, notices, allocator_is_idle: false, _lock: lock }
    }

    /// See [`Handle::submit`](crate::Handle::submit).
    pub fn submit(&self, op: Op) -> Result<Ticket> {
        self.engine.submit(op)
    }

    /// Whether this step may have something to do.
    pub fn wants(&self, step: Step) -> bool {
        self.engine.check_running().is_ok()
            && match step {
                Step::Write => self.engine.has_queued(),
                Step::Sync => self.sync_is_due() || self.writer.has_unsynced(),
                Step::Mark => self.engine.syncer.lock().mark_is_stale(),
                Step::Background => !self.allocator_is_idle,
            }
    }

    /// Whether a [`Log`](crate::Log) would begin a sync now, without waiting for its timer.
    pub fn sync_is_due(&self) -> bool {
        self.engine.has_handed_over()
    }

    /// Whether a [`Log`](crate::Log) would sync the ack mark now, without waiting for its timer.
    pub fn mark_is_due(&self) -> bool {
        self.engine.syncer.lock().mark_is_urgent()
    }

    /// Takes one step, and returns the notices that it gave.
    pub fn step(&mut self, step: Step) -> Vec<Notice> {
        let Self { engine, writer, allocator_is_idle, .. } = self;
        engine.attempt(|| match step {
            Step::Write => writer.step(engine).map(|()| writer.release()),
            Step::Sync => {
                if !engine.has_handed_over() {
                    writer.hand_over(engine);
                }
                engine.syncer.lock().sync(engine)
            }
            Step::Mark => engine.syncer.lock().sync_mark(engine),
            Step::Background => {
                let next_step = engine.allocator.lock().step(engine)?;
                *allocator_is_idle = matches!(next_step, NextStep::Idle | NextStep::Postponed);
                Ok(())
            }
        });
        *allocator_is_idle &= !engine.take_allocator_work();
        self.notices.try_iter().collect()
    }

    /// Takes steps until none is wanted.
    pub fn run_until_idle(&mut self) -> Vec<Notice> {
        let mut notices = Vec::new();
        let steps = [Step::Write, Step::Sync, Step::Mark, Step::Background];
        while let Some(step) = steps.into_iter().find(|&step| self.wants(step)) {
            notices.extend(self.step(step));
        }
        notices
    }

    /// Records the disk's uptime for [`Found::stopped_for`](crate::Found::stopped_for), as a
    /// [`Log`](crate::Log) does every second.
    pub fn note_running(&self) {
        self.engine.attempt(|| self.engine.note_running());
    }

    /// See [`Handle::hold_lease`](crate::Handle::hold_lease).
    pub fn hold_lease(&self, length: std::time::Duration) {
        self.note_running();
        self.engine.hold_lease(length);
    }

    /// See [`Handle::check_lease`](crate::Handle::check_lease).
    pub fn check_lease(&self) -> Result<()> {
        self.engine.check_lease()
    }

    /// See [`Handle::set_commit`](crate::Handle::set_commit).
    pub fn set_commit(&self, commit: Position) {
        self.engine.advice.lock().commit = commit;
    }

    /// See [`Handle::reader`](crate::Handle::reader).
    pub fn reader(&self) -> Reader {
        self.engine.reader.clone()
    }

    /// The settings that it was opened with.
    pub fn config(&self) -> &Config {
        &self.engine.config
    }

    /// See [`Handle::queued_bytes`](crate::Handle::queued_bytes).
    pub fn queued_bytes(&self) -> u64 {
        self.engine.queued_bytes()
    }

    /// See [`Handle::set_short_of_space`](crate::Handle::set_short_of_space).
    pub fn set_short_of_space(&mut self, short: bool) {
        self.engine.shortage.set_host_needs_space(short);
        self.allocator_is_idle = false;
    }

    /// See [`Handle::limit_segment_growth`](crate::Handle::limit_segment_growth).
    pub fn limit_segment_growth(&mut self, bytes: u64) {
        self.engine.shortage.limit_growth(bytes);
    }

    /// See [`Handle::stats`](crate::Handle::stats).
    pub fn stats(&self) -> Stats {
        self.engine.stats()
    }

    /// See [`Log::close`](crate::Log::close). On success, everything submitted is durable.
    pub fn close(mut self) -> Result<()> {
        while self.wants(Step::Write) {
            self.step(Step::Write);
        }
        self.engine.check_running()?;
        self.writer.close(&self.engine)
    }
}
