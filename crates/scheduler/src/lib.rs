//! Shares a node's disk among the [classes](Class) of its background work, so that the log's appends
//! never queue behind much of it, and no class starves.
//!
//! Work asks the [`Scheduler`] for a turn for each piece that it reads or writes. A read should have
//! at most 1 MiB and a write at most 128 KiB, since an append may have to wait for a whole piece.
//!
//! ```
//! use tidemark_scheduler::{Class, Scheduler};
//!
//! let scheduler = Scheduler::new(0);
//! scheduler.take(Class::Backup, 1 << 20); // Now read the megabyte.
//! ```
//!
//! While the log is busy, each class has a rate that follows the latency of its syncs and of commits (`paces`), and the members
//! take turns at the work that all of them have (`turns`). While it is quiet, only the operator's cap applies (`shares`).
//!
//! The scheduler only advises. If it is wrong, something is slower, and nothing is unsafe.

mod baseline;
mod class;
mod paces;
mod shares;
mod turns;

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};

pub use self::class::Class;
pub use self::paces::Observation;
use self::shares::Shares;
pub use self::turns::{Phase, has_turn};

/// How soon whoever is waiting notices that the rates have changed.
const NAP_MAX: Duration = Duration::from_millis(20);

/// One node's scheduler. Clones share it. The default one has no cap, and limits nothing until it
/// [observes](Self::observe) a busy log.
#[derive(Clone, Debug)]
pub struct Scheduler(Arc<Mutex<Shares>>);

impl Default for Scheduler {
    fn default() -> Self {
        Self::new(0)
    }
}

impl Scheduler {
    /// `cap` is the most bytes a second for members, backups, watchers and the scrub together, and 0
    /// means no limit. It is `--background-rate`.
    pub fn new(cap: u64) -> Self {
        let cap = if cap == 0 { f64::INFINITY } else { cap as f64 };
        Self(Arc::new(Shares::new(cap, Instant::now()).into()))
    }

    /// Blocks until a piece of `bytes` may be read or written.
    pub fn take(&self, class: Class, bytes: usize) {
        self.turn(class, bytes).for_each(std::thread::sleep);
    }

    /// Waits as [`Self::take`] does, with an async runtime's `sleep`.
    pub async fn take_async<S: Future>(
        &self,
        class: Class,
        bytes: usize,
        sleep: fn(Duration) -> S,
    ) {
        for nap in self.turn(class, bytes) {
            sleep(nap).await;
        }
    }

    /// Counts I/O that could not wait. The next piece of its class waits for it instead.
    pub fn charge(&self, class: Class, bytes: usize) {
        self.shares().add(class, bytes);
    }

    /// Queues a piece, for a caller that has other things to do while it waits.
    pub fn turn(&self, class: Class, bytes: usize) -> Turn {
        Turn { place: self.shares().add(class, bytes), class, scheduler: self.clone() }
    }

    /// Says how soon writes will have to wait for this class's work, from 0 to 1. Urgency raises its
    /// floor. At 1 writes are waiting, so it has no limit at all, and the cap does not apply.
    pub fn set_urgency(&self, class: Class, urgency: f32) {
        self.shares().paces.set_urgency(class, urgency);
    }

    /// Raises a class's floor to this rate until the next call, for work that has a deadline. The cap still applies.
    pub fn set_least_rate(&self, class: Class, bytes_per_sec: f64) {
        self.shares().paces.set_least_rate(class, bytes_per_sec);
    }

    /// Tells the scheduler how the log is doing. Call it several times in each 100 ms.
    pub fn observe(&self, log: Observation) {
        self.shares().observe(log);
    }

    fn shares(&self) -> MutexGuard<'_, Shares> {
        let mut shares = self.0.lock();
        shares.drain(Instant::now());
        shares
    }
}

/// A piece's place in its class's queue. It yields short naps, and ends when the piece may begin.
#[derive(Debug)]
#[must_use = "the piece may begin only once this has ended"]
pub struct Turn {
    scheduler: Scheduler,
    class: Class,
    place: f64,
}

impl Iterator for Turn {
    type Item = Duration;

    fn next(&mut self) -> Option<Duration> {
        let wait = self.scheduler.shares().wait(self.class, self.place);
        (!wait.is_zero()).then(|| wait.min(NAP_MAX))
    }
}
