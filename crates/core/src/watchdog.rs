//! Notices work on the state that has stopped making progress.
//!
//! Each thread that touches the state's files marks the start and the end of every operation on a
//! [`Lane`] of its own. The core's thread looks at the lanes once a tick, and so learns of a hung
//! disk without touching it. Time is counted in ticks, so a pause of the whole process is no stall.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use parking_lot::Mutex;
use tidemark_replica::{ELECTION_TICKS, Stall};

/// The limit for work that usually takes milliseconds: 0.9 s at the default election timeout.
pub const SHORT_WORK_TICKS: u64 = 3 * ELECTION_TICKS;
/// The limit for snapshots and scans, which may take seconds on a healthy disk: 9.6 s by default.
pub const LONG_WORK_TICKS: u64 = 32 * ELECTION_TICKS;

/// Watches any number of lanes. Its clones watch the same ones.
#[derive(Clone, Default)]
pub struct Watchdog {
    watched: Arc<Mutex<Vec<Watched>>>,
}

struct Watched {
    work: Arc<Work>,
    stall: Stall,
    limit_ticks: u64,
    steps_at_last_tick: u64,
    unchanged_ticks: u64,
}

/// One thread's record of its operations.
pub struct Lane {
    work: Arc<Work>,
}

#[derive(Default)]
struct Work {
    /// It is odd while an operation is under way.
    steps: AtomicU64,
    /// By how many times the lane's limit the present step may exceed it.
    extra_limits: AtomicU64,
    /// Whether the present operation [may wait for a snapshot](Lane::allow_wait_for_snapshot).
    may_await_snapshot: AtomicBool,
}

impl Watchdog {
    /// A new lane, on which an operation that lasts for `limit_ticks` is reported as `stall`.
    pub fn lane(&self, stall: Stall, limit_ticks: u64) -> Lane {
        let lane = Lane { work: Arc::default() };
        self.watched.lock().push(Watched {
            work: lane.work.clone(),
            stall,
            limit_ticks,
            steps_at_last_tick: 0,
            unchanged_ticks: 0,
        });
        lane
    }

    /// Marks the passing of one tick, and returns the work that is overdue, if any is.
    pub fn tick(&self) -> Option<Stall> {
        self.tick_as(true)
    }

    /// Like [`Self::tick`], but only a node that `follows` another may wait for a snapshot. A leader would
    /// stop the cluster meanwhile, and so would a candidate that won.
    pub fn tick_as(&self, follows: bool) -> Option<Stall> {
        let mut overdue = None;
        let mut lanes = self.watched.lock();
        lanes.retain(|lane| Arc::strong_count(&lane.work) > 1);
        for lane in lanes.iter_mut() {
            let steps = lane.work.steps.load(Relaxed);
            let is_same_operation = steps % 2 == 1 && steps == lane.steps_at_last_tick;
            lane.steps_at_last_tick = steps;
            lane.unchanged_ticks = if is_same_operation { lane.unchanged_ticks + 1 } else { 0 };
            let extra_limits = lane.work.extra_limits.load(Relaxed);
            let may_wait = follows && lane.work.may_await_snapshot.load(Relaxed);
            let limit_ticks = if may_wait { LONG_WORK_TICKS } else { lane.limit_ticks };
            if lane.unchanged_ticks >= limit_ticks.saturating_mul(1 + extra_limits) {
                overdue = overdue.or(Some(lane.stall));
            }
        }
        overdue
    }
}

impl Lane {
    /// Runs one operation under watch.
    pub fn watch<T>(&self, operation: impl FnOnce() -> T) -> T {
        self.set_busy(true);
        let result = operation();
        self.set_busy(false);
        self.work.extra_limits.store(0, Relaxed);
        result
    }

    /// Ends one step of a long operation and begins the next, which covers up to `rows` rows.
    ///
    /// A client chooses how long its scan is. If length alone counted as a stall, any client could
    /// make the leader step down. For the same reason a step over a huge run of tombstones, which
    /// cannot be divided, has time in proportion to its rows.
    pub fn note_progress(&self, rows: usize) {
        const ROWS_PER_LIMIT: usize = 250_000;
        self.set_busy(false);
        self.work.extra_limits.store((rows / ROWS_PER_LIMIT) as u64, Relaxed);
        self.set_busy(true);
    }

    /// Gives the present operation as long as a snapshot has, since it may have to wait for one.
    pub fn allow_wait_for_snapshot(&self) {
        self.work.may_await_snapshot.store(true, Relaxed);
    }

    /// Says whether an operation is under way. Saying the same again changes nothing.
    pub fn set_busy(&self, busy: bool) {
        let steps = self.work.steps.load(Relaxed);
        if (steps % 2 == 1) != busy {
            self.work.steps.store(steps + 1, Relaxed);
            self.work.may_await_snapshot.store(false, Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_operation_is_a_stall_only_once_it_stops_making_progress() {
        let watchdog = Watchdog::default();
        let lane = watchdog.lane(Stall::Reading, 2);
        lane.watch(|| {
            for _ in 0..10 {
                lane.note_progress(1);
                assert_eq!(watchdog.tick(), None);
            }
            assert_eq!([(); 2].map(|()| watchdog.tick()), [None, Some(Stall::Reading)]);
        });
    }

    #[test]
    fn a_step_over_very_many_rows_has_more_time_but_can_stall_too() {
        let watchdog = Watchdog::default();
        let lane = watchdog.lane(Stall::Reading, 2);
        let ticks_until_stall = || (0..100).position(|_| watchdog.tick().is_some());
        lane.watch(|| {
            lane.note_progress(1_000_000);
            assert_eq!(ticks_until_stall(), Some(10));
        });
        assert_eq!(lane.watch(ticks_until_stall), Some(2));
    }

    #[test]
    fn a_wait_for_a_snapshot_is_a_stall_as_soon_as_the_node_follows_nobody() {
        let watchdog = Watchdog::default();
        let lane = watchdog.lane(Stall::Applying, 2);
        lane.watch(|| {
            lane.allow_wait_for_snapshot();
            assert_eq!([true; 9].map(|it| watchdog.tick_as(it)), [None; 9]);
            assert_eq!(watchdog.tick_as(false), Some(Stall::Applying));
        });
        assert!(lane.watch(|| (0..3).any(|_| watchdog.tick().is_some())));
    }

    #[test]
    fn one_long_operation_is_a_stall_until_it_ends() {
        let watchdog = Watchdog::default();
        let lane = watchdog.lane(Stall::Reading, 2);
        lane.watch(|| {
            let seen = [(); 3].map(|()| watchdog.tick());
            assert_eq!(seen, [None, None, Some(Stall::Reading)]);
        });
        assert_eq!(watchdog.tick(), None);
    }

    #[test]
    fn neither_a_busy_thread_nor_an_idle_one_is_stalled() {
        let watchdog = Watchdog::default();
        let (busy, _idle) = (watchdog.lane(Stall::Applying, 1), watchdog.lane(Stall::Reading, 1));
        for _ in 0..10 {
            assert_eq!(busy.watch(|| watchdog.tick()), None);
        }
    }
}
