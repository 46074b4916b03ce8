//! Keeps the other threads of a write's path on their cores, on a busy node that has many.
//!
//! These *workers* are the client threads, the sender, one prefetching thread and the log's writer. On a
//! virtual machine, waking one can cost the driver 14 µs and the write 40 µs or more, several times over. So each
//! polls for a moment after its own last work. See journal/decisions/137-no-thread-of-a-write-sleeps.md.

use std::cell::Cell;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use crate::moving::RecentPeak;

/// How long after its last work a worker polls.
const POLL_TIME: Duration = Duration::from_micros(500);
/// Workers poll while the driver gets this many calls and committed entries a second.
const BUSY_PER_SECOND: f64 = 20_000.0;
/// A leader then keeps five cores busy, and its background work needs some more.
const CORES_MIN: usize = 8;
/// The machine is crowded if other threads have had the workers' cores for this share of their polling time.
/// It was 0.04 to 0.08 where polling gained, and about 0.3 where it lost.
const CROWDED_SHARE: f64 = 0.2;
/// One crowded period may be a burst of background work, so it takes this many in a row.
const CROWDED_PERIODS: u32 = 3;
/// How long they do not poll after that. It doubles for as long as each try finds the machine crowded.
const PAUSE_MIN: Duration = Duration::from_secs(2);
const PAUSE_MAX: Duration = Duration::from_secs(64);
/// A yield that takes longer than this has let another thread run.
const YIELD_TIME_MAX: Duration = Duration::from_micros(5);

// The cores belong to the process, so this state does too. It only ever affects timing.
static IS_ON: AtomicBool = AtomicBool::new(false);
/// For how long workers have polled in the present period, and for how much of that others ran instead.
static POLLED_NANOS: AtomicU64 = AtomicU64::new(0);
static YIELDED_NANOS: AtomicU64 = AtomicU64::new(0);

/// For how long a worker should poll after its work, if at all.
pub(crate) fn poll_time() -> Option<Duration> {
    IS_ON.load(Relaxed).then_some(POLL_TIME)
}

/// Keeps the calling thread's runtime from sleeping for a moment, if workers poll.
pub(crate) fn stay_awake() {
    if let Some(time) = poll_time() {
        stay_awake_for(time);
    }
}

fn stay_awake_for(time: Duration) {
    thread_local!(static ENDS: Cell<Option<Instant>> = const { Cell::new(None) });
    if ENDS.replace(Some(Instant::now() + time)).is_some() {
        return;
    }
    tokio::spawn(async {
        let mut tally = Tally::new();
        while ENDS.get() > Some(tally.yield_core()) {
            // The runtime runs its other tasks, and looks at the sockets without waiting.
            tokio::task::yield_now().await;
        }
        ENDS.set(None);
    });
}

/// Polls until the calling thread `has_work`, for at most `time`.
pub(crate) fn poll_for(time: Duration, has_work: impl Fn() -> bool) {
    let (mut tally, ends) = (Tally::new(), Instant::now() + time);
    while !has_work() && tally.yield_core() < ends {}
}

/// Offers the core to a thread that the kernel may have queued on it. Returns for how long one took it.
pub(super) fn yield_core() -> Duration {
    time_lost_by(std::thread::yield_now)
}

/// For how long other threads keep the core when `offer` offers it to them.
pub(super) fn time_lost_by(offer: fn()) -> Duration {
    let began = Instant::now();
    offer();
    Some(began.elapsed()).filter(|time| *time > YIELD_TIME_MAX).unwrap_or_default()
}

/// One thread's polling, which it adds to the totals now and then.
struct Tally {
    since: Instant,
    yielded: Duration,
}

impl Tally {
    const REPORT_GAP: Duration = Duration::from_millis(5);

    fn new() -> Self {
        Self { since: Instant::now(), yielded: Duration::ZERO }
    }

    /// Returns the time afterwards.
    fn yield_core(&mut self) -> Instant {
        // This leaves the core to its other hardware thread for about a microsecond.
        (0..32).for_each(|_| std::hint::spin_loop());
        self.yielded += yield_core();
        let now = Instant::now();
        if now - self.since > Self::REPORT_GAP {
            *self = Self::new();
        }
        now
    }
}

impl Drop for Tally {
    fn drop(&mut self) {
        POLLED_NANOS.fetch_add(self.since.elapsed().as_nanos() as u64, Relaxed);
        YIELDED_NANOS.fetch_add(self.yielded.as_nanos() as u64, Relaxed);
    }
}

/// Decides whether workers poll.
pub(super) struct Policy {
    has_cores: bool,
    is_on: bool,
    work: RecentPeak,
    /// The crowded periods in a row.
    crowded: u32,
    pause: Duration,
    paused_until: Instant,
}

impl Policy {
    pub fn new(cores: usize, now: Instant) -> Self {
        let (has_cores, work) = (cores >= CORES_MIN, RecentPeak::default());
        Self { has_cores, is_on: false, work, crowded: 0, pause: Duration::ZERO, paused_until: now }
    }

    pub fn is_on(&self) -> bool {
        self.is_on
    }

    /// A node that sheds has a standing queue, so a quicker hand-off gains nothing, and it may need every core.
    /// See journal/decisions/144-no-polling-while-shedding.md. The same holds in a [rush](crate::api::placement).
    pub fn note_heavy_load(&mut self, now: Instant) {
        self.paused_until = self.paused_until.max(now + PAUSE_MIN);
    }

    /// Takes the driver's `work` in the period that has just ended, and tells the workers.
    pub fn tick(&mut self, work: u64, period: Duration, now: Instant) {
        let [yielded, polled] = [&YIELDED_NANOS, &POLLED_NANOS].map(|it| it.swap(0, Relaxed));
        let yielded_share = yielded as f64 / polled.max(1) as f64;
        self.is_on = self.should_poll(work, yielded_share, period, now);
        IS_ON.store(self.is_on, Relaxed);
    }

    fn should_poll(&mut self, work: u64, yielded: f64, period: Duration, now: Instant) -> bool {
        self.work.add(work as f64, period);
        self.crowded = if yielded > CROWDED_SHARE { self.crowded + 1 } else { 0 };
        if self.crowded == CROWDED_PERIODS {
            let has_just_paused = now < self.paused_until + PAUSE_MIN;
            self.pause = if has_just_paused { 2 * self.pause } else { Duration::ZERO };
            self.pause = self.pause.clamp(PAUSE_MIN, PAUSE_MAX);
            self.paused_until = now + self.pause;
            self.crowded = 0;
        }
        self.has_cores && self.work.per_second() >= BUSY_PER_SECOND && now >= self.paused_until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PERIOD: Duration = Duration::from_millis(100);

    /// The periods after which workers poll, of so many that each have this work and this crowding.
    fn polls(cores: usize, work: u64, crowding: f64, periods: u32) -> Vec<u32> {
        let (start, mut is_on) = (Instant::now(), false);
        let mut policy = Policy::new(cores, start);
        let polls = |period: &u32| {
            let yielded = if is_on { crowding } else { 0.0 };
            is_on = policy.should_poll(work, yielded, PERIOD, start + PERIOD * *period);
            is_on
        };
        (0..periods).filter(polls).collect()
    }

    #[test]
    fn only_the_workers_of_a_busy_node_with_many_cores_poll() {
        assert_eq!(polls(8, 4000, 0.1, 50).len(), 50);
        assert!(polls(8, 1500, 0.0, 50).is_empty());
        assert!(polls(6, 4000, 0.0, 50).is_empty());
    }

    #[test]
    fn on_a_crowded_machine_they_try_ever_more_seldom() {
        assert_eq!(polls(8, 4000, 0.3, 100), [0, 1, 2, 23, 24, 25, 66, 67, 68]);
    }

    #[test]
    fn they_pause_while_the_node_sheds_and_resume_afterwards() {
        let start = Instant::now();
        let mut policy = Policy::new(8, start);
        let polls = |period: &u32| {
            let now = start + PERIOD * *period;
            if (2..=40).contains(period) {
                policy.note_heavy_load(now);
            }
            policy.should_poll(4000, 0.0, PERIOD, now)
        };
        assert_eq!((0..62).filter(polls).collect::<Vec<_>>(), [0, 1, 60, 61]);
    }

    #[tokio::test]
    async fn one_task_keeps_a_runtime_awake_and_ends_by_itself() {
        let metrics = tokio::runtime::Handle::current().metrics();
        (0..3).for_each(|_| stay_awake_for(POLL_TIME));
        assert_eq!(metrics.num_alive_tasks(), 1);
        let ended = async {
            while metrics.num_alive_tasks() > 0 {
                tokio::time::sleep(POLL_TIME).await;
            }
        };
        tokio::time::timeout(crate::fixture::PATIENCE, ended).await.unwrap();
    }
}
