//! Decides which thread reads the members' connections.
//!
//! The driver's thread normally does, which saves a hand-off. But reading, checking and decoding all that the
//! followers send takes up to a third of a leader's driver, which limits the cluster's rate. So near that limit
//! the connections move to the *receiver* thread. See journal/decisions/141-a-receiver-by-load.md.

use std::num::NonZeroU32;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::sync::{Arc, OnceLock};
use std::time::Instant;

use tidemark_log::Index;
use tokio::runtime::Handle;

use crate::moving::{Place, RecentPeak};
use crate::runtime_thread::RuntimeThread;

/// The receiver takes over at this many committed entries a second.
const ENTRIES_PER_SECOND_MIN: u32 = 80_000;
/// With fewer cores, the threads of such a leader already fill them all.
const CORES_MIN: usize = 6;

/// The driver's side. The thread starts when it is first needed, and ends with this.
pub(crate) struct Receiver {
    thread: Option<RuntimeThread>,
    threads: Arc<ReadingThreads>,
    /// The rate at which it takes over, if it ever does.
    rate_min: Option<u32>,
    entries: RecentPeak,
    /// The time and the commit index at which the present period of measurement began, if this node leads.
    since: Option<(Instant, Index)>,
}

impl Receiver {
    pub fn new(driver: Handle, chosen_rate: Option<NonZeroU32>) -> Self {
        let has_cores = std::thread::available_parallelism().is_ok_and(|it| it.get() >= CORES_MIN);
        let threads = ReadingThreads { driver, receiver: OnceLock::new(), is_in_use: false.into() };
        Self {
            thread: None,
            threads: Arc::new(threads),
            rate_min: chosen_rate.map(u32::from).or(has_cores.then_some(ENTRIES_PER_SECOND_MIN)),
            entries: RecentPeak::default(),
            since: None,
        }
    }

    /// Returns the connections' side.
    pub(super) fn threads(&self) -> Arc<ReadingThreads> {
        self.threads.clone()
    }

    /// Moves the connections, if the role or the rate has changed.
    pub fn tick(&mut self, is_leader: bool, committed: Index, now: Instant) {
        let (began, before) = *self.since.get_or_insert((now, committed));
        let period = now.saturating_duration_since(began);
        if period >= RecentPeak::PERIOD {
            self.entries.add(committed.0.saturating_sub(before.0) as f64, period);
            self.since = Some((now, committed));
        }
        if !is_leader {
            // A follower's commit index leaps when it catches up.
            self.entries = RecentPeak::default();
            self.since = None;
        }
        self.set_wanted(self.rate_min.is_some_and(|it| self.entries.per_second() >= it.into()));
    }

    /// Whether the driver is so near its limit that the connections belong on the receiver.
    pub fn is_in_use(&self) -> bool {
        self.threads.is_in_use.load(Acquire)
    }

    /// Each connection moves after its next read.
    pub(super) fn set_wanted(&mut self, is_wanted: bool) {
        // If the system refuses the thread, the driver goes on reading, and the next tick asks again.
        if is_wanted
            && self.thread.is_none()
            && let Ok(thread) = RuntimeThread::start_urgent("receiver")
        {
            self.threads.receiver.get_or_init(|| thread.handle().clone());
            self.thread = Some(thread);
        }
        self.threads.is_in_use.store(is_wanted && self.thread.is_some(), Release);
    }
}

/// The two threads that may read a member's connection, and which of them should.
pub(super) struct ReadingThreads {
    pub(super) driver: Handle,
    receiver: OnceLock<Handle>,
    is_in_use: AtomicBool,
}

/// Where one connection is read. It changes only between two reads, when the connection has no timer.
pub(super) struct Seat {
    threads: Arc<ReadingThreads>,
    is_on_receiver: AtomicBool,
}

impl Seat {
    pub fn on_driver(threads: Arc<ReadingThreads>) -> Arc<Self> {
        Arc::new(Self { threads, is_on_receiver: false.into() })
    }

    /// Completes on the thread where the connection now belongs. Only a member's ever leaves the driver's.
    pub async fn settle(&self, is_member: bool) {
        let belongs_on_receiver = is_member && self.threads.is_in_use.load(Acquire);
        if self.is_on_receiver.load(Acquire) != belongs_on_receiver {
            self.is_on_receiver.store(belongs_on_receiver, Release);
            tokio::task::yield_now().await;
        }
    }
}

impl Place for Arc<Seat> {
    fn runtime(&self) -> &Handle {
        let receiver = self.threads.receiver.get().filter(|_| self.is_on_receiver.load(Acquire));
        receiver.unwrap_or(&self.threads.driver)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[tokio::test]
    async fn only_a_busy_leader_has_a_receiver_and_it_gives_it_up_slowly() {
        let mut receiver =
            Receiver::new(Handle::current(), NonZeroU32::new(ENTRIES_PER_SECOND_MIN));
        let (mut now, mut committed) = (Instant::now(), Index(0));
        let mut commit = |per_second: u64, is_leader, periods| {
            for _ in 0..periods {
                now += Duration::from_millis(50);
                committed.0 += per_second / 20;
                receiver.tick(is_leader, committed, now);
            }
            (receiver.thread.is_some(), receiver.is_in_use())
        };
        assert_eq!([commit(900_000, false, 20), commit(40_000, true, 20)], [(false, false); 2]);
        assert_eq!([commit(160_000, true, 1), commit(40_000, true, 20)], [(true, true); 2]);
        assert_eq!(commit(40_000, true, 20), (true, false));
        assert_eq!([commit(160_000, true, 1).1, commit(160_000, false, 1).1], [true, false]);
    }
}
