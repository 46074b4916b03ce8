//! Reads the sealed log and the state, slowly and for ever, to find rot while peers still have
//! good copies.
//!
//! The two take turns piece by piece, so that a pass over terabytes of state does not put off the
//! log's. Rot in the log goes to the callback. Rot in the state is recorded by the store, and comes
//! out of the applier as `Damaged`, just as if a read had found it.

#[cfg(test)]
mod tests;

use std::io;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use tidemark_ledger::{PIECE_BYTES, Scrub, Store};
use tidemark_log::{Error, Index, Reader};

use crate::pace::Pace;

/// How hard the scrub works.
#[derive(Clone, Copy, Debug)]
pub struct ScrubConfig {
    /// Its own cap, beneath the shared budget. A server's is `--scrub-rate`.
    pub bytes_per_sec: u64,
    /// The rest before the first pass, and after each.
    pub rest: Duration,
}

impl Default for ScrubConfig {
    fn default() -> Self {
        Self { bytes_per_sec: 16 << 20, rest: Duration::from_secs(30) }
    }
}

/// The handle on the scrub's thread. Dropping it stops the thread, and waits for it.
pub struct Scrubber {
    stop: Sender<()>,
    thread: Option<JoinHandle<()>>,
}

impl Scrubber {
    /// Starts the thread. It calls `log_rot` with the last index of each unreadable stretch of
    /// the log, in every pass until that stretch is trimmed.
    pub fn start(
        store: Arc<Store>,
        log: Reader,
        pace: Arc<Pace>,
        config: ScrubConfig,
        log_rot: impl FnMut(Index) + Send + 'static,
    ) -> io::Result<Self> {
        let (stop, stopped) = mpsc::channel();
        let mut passes = Passes { store, log, log_rot, log_next: Index(0), state: None };
        let run = move || passes.run(&pace, config, &stopped);
        Ok(Self { stop, thread: Some(thread::Builder::new().name("scrub".into()).spawn(run)?) })
    }
}

impl Drop for Scrubber {
    fn drop(&mut self) {
        let _ = self.stop.send(());
        let _ = self.thread.take().map(JoinHandle::join);
    }
}

struct Passes<F> {
    store: Arc<Store>,
    log: Reader,
    log_rot: F,
    log_next: Index,
    state: Option<Scrub>,
}

impl<F: FnMut(Index)> Passes<F> {
    fn run(&mut self, pace: &Pace, config: ScrubConfig, stopped: &Receiver<()>) {
        let piece =
            Duration::from_secs_f64(PIECE_BYTES as f64 / config.bytes_per_sec.max(1) as f64);
        let [mut log_at, mut state_at] = [Instant::now() + config.rest; 2];
        let mut pause = config.rest;
        while stopped.recv_timeout(pause) == Err(RecvTimeoutError::Timeout) {
            let (more, at) = if log_at <= state_at {
                (self.log_step(), &mut log_at)
            } else {
                (self.state_step(), &mut state_at)
            };
            let now = Instant::now();
            *at = if more { now } else { now + config.rest };
            let until_due = log_at.min(state_at).saturating_duration_since(now);
            pause = piece.max(pace.reserve(PIECE_BYTES)).max(until_due);
        }
    }

    /// Returns whether the pass goes on.
    fn log_step(&mut self) -> bool {
        let next = self.log.scrub(self.log_next, PIECE_BYTES).unwrap_or_else(|error| {
            tracing::error!(%error, "the scrub cannot read the log");
            let Error::Damaged { through, .. } = error else { return None };
            (self.log_rot)(through);
            Some(through + 1)
        });
        self.log_next = next.unwrap_or_default();
        next.is_some()
    }

    /// Returns whether the pass goes on.
    fn state_step(&mut self) -> bool {
        let pass = self.state.take().map_or_else(|| self.store.scrub(), Ok);
        match pass.and_then(|mut pass| Ok(pass.step()?.map(|_| pass))) {
            Ok(rest) => self.state = rest,
            Err(error) => tracing::error!(%error, "the scrub cannot read the state"),
        }
        self.state.is_some()
    }
}
