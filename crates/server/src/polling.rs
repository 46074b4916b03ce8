//! Keeps a busy driver's thread on its core between rounds.
//!
//! A driver under load would sleep for some tens of microseconds, thousands of times a second. Each time, a
//! virtual machine's core halts, and the host may take a millisecond to run it again. Or the kernel wakes the
//! driver behind another thread. A write passes through a driver several times, so these waits add up.
//!
//! So a busy driver *polls*: it looks at its sockets and its inbox for a moment before it sleeps. A quiet
//! one does not, nor one whose core is wanted by other threads. See journal/decisions/105-a-busy-driver-polls.md.

pub(crate) mod workers;

use std::future::pending;
use std::time::{Duration, Instant};

/// How long after a round the driver polls.
const POLL_TIME: Duration = Duration::from_micros(300);
/// It polls while it gets this many calls and committed entries a second. It is then awake for most of the
/// time anyway.
const BUSY_PER_SECOND: f64 = 10_000.0;
/// With fewer cores, or a smaller CPU quota, the other threads need the time.
const CORES_MIN: usize = 4;
/// How often the rate and the crowding are judged.
const PERIOD: Duration = Duration::from_millis(100);
/// The machine is crowded if other threads keep the core for this share of a period when it is offered to them.
/// A thread that sleeps then gets its core back sooner than one that yields.
const CROWDED_SHARE: f64 = 0.4;
/// How long the driver does not poll after that.
const CROWDED_PAUSE: Duration = Duration::from_secs(1);

/// Decides whether the driver polls, and does so.
pub(crate) struct Polling {
    has_cores: bool,
    is_behind: bool,
    workers: workers::Policy,
    is_on: bool,
    /// When the present period began.
    since: Instant,
    /// The calls and the committed entries in it.
    work: u64,
    /// The time for which the driver has yielded its core in it.
    yielded: Duration,
    paused_until: Instant,
    /// When a round is due although nothing has arrived.
    alarm: Option<Instant>,
}

impl Polling {
    pub fn for_this_machine() -> Self {
        Self::new(std::thread::available_parallelism().map_or(1, usize::from), Instant::now())
    }

    fn new(cores: usize, now: Instant) -> Self {
        Self {
            has_cores: cores >= CORES_MIN,
            workers: workers::Policy::new(cores, now),
            is_behind: false,
            is_on: false,
            since: now,
            work: 0,
            yielded: Duration::ZERO,
            paused_until: now,
            alarm: None,
        }
    }

    /// Counts calls that have arrived, or entries that have committed.
    pub fn count(&mut self, work: u64) {
        self.work += work;
    }

    /// Has the workers pause, since the node sheds writes or has a rush of calls.
    pub fn note_heavy_load(&mut self, now: Instant) {
        self.workers.note_heavy_load(now);
    }

    /// No commit waits for a quick answer from a follower that is far behind, so none of its threads polls.
    pub fn set_behind(&mut self, is_behind: bool) {
        self.is_behind = is_behind;
    }

    /// A driver that catches up may go from round to round for a second, like any background work.
    ///
    /// As it does not poll, only its calls of `give_way` can show that the machine is crowded.
    pub fn end_round(&mut self, give_way: fn()) {
        if self.is_behind {
            self.yielded += workers::time_lost_by(give_way);
        }
    }

    pub fn tick(&mut self, now: Instant) {
        let period = now.saturating_duration_since(self.since);
        if period < PERIOD {
            return;
        }
        // The workers give way first. A driver that slept among them would often be woken behind one.
        if self.yielded > period.mul_f64(CROWDED_SHARE) && !self.workers.is_on() {
            self.paused_until = now + CROWDED_PAUSE;
        }
        self.workers.tick(if self.is_behind { 0 } else { self.work }, period, now);
        let is_busy = self.work as f64 >= BUSY_PER_SECOND * period.as_secs_f64();
        let has_cores_to_spare = self.has_cores && now >= self.paused_until;
        tidemark_task::set_giving_way(is_busy && has_cores_to_spare);
        self.is_on = is_busy && has_cores_to_spare && !self.is_behind;
        (self.since, self.work, self.yielded) = (now, 0, Duration::ZERO);
    }

    pub fn is_on(&self) -> bool {
        self.is_on
    }

    /// Asks for a round at a time that is too near for the runtime's timers. Only a driver that polls may.
    pub fn wake_at(&mut self, alarm: Option<Instant>) {
        assert!(self.is_on || alarm.is_none(), "a driver that sleeps would miss that time");
        self.alarm = alarm;
    }

    /// Keeps the runtime from sleeping for a moment, if that is worth it. Completes only at the alarm.
    pub async fn keep_awake(&mut self) {
        if self.is_on {
            let ends = Instant::now() + POLL_TIME;
            loop {
                // The runtime runs its other tasks, and looks at the sockets without waiting.
                tokio::task::yield_now().await;
                let now = Instant::now();
                if self.alarm.is_some_and(|alarm| alarm <= now) {
                    return;
                }
                if now >= ends && self.alarm.is_none() {
                    break;
                }
                // The kernel may have queued a thread on this core that the driver has just woken.
                self.yielded += workers::yield_core();
            }
        }
        pending::<()>().await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether it polls after each period, given that period's work and the milliseconds yielded in it.
    fn polls(cores: usize, periods: &[(u64, u64)]) -> Vec<bool> {
        let mut now = Instant::now();
        let mut polling = Polling::new(cores, now);
        let period = |&(work, yielded)| {
            polling.count(work);
            polling.yielded = Duration::from_millis(yielded);
            now += PERIOD;
            polling.tick(now);
            polling.is_on
        };
        periods.iter().map(period).collect()
    }

    #[test]
    fn only_a_busy_driver_with_cores_to_spare_polls() {
        let periods = [(0, 0), (900, 0), (4000, 0), (4000, 10), (10, 0)];
        assert_eq!(polls(8, &periods), [false, false, true, true, false]);
        assert_eq!(polls(2, &periods), [false; 5]);
    }

    #[test]
    fn it_pauses_when_other_threads_want_its_core() {
        let mut periods = [(4000, 0); 12];
        periods[1].1 = 50;
        assert_eq!(polls(8, &periods), [true; 12], "not while its workers poll");
        let polls = polls(6, &periods);
        assert!(polls[0] && !polls[1..11].contains(&true) && polls[11]);
    }

    #[test]
    fn a_follower_polls_again_once_it_has_caught_up() {
        let mut now = Instant::now();
        let mut polling = Polling::new(CORES_MIN, now);
        for is_behind in [false, true, false] {
            polling.set_behind(is_behind);
            polling.count(4000);
            now += PERIOD;
            polling.tick(now);
            assert_eq!(polling.is_on(), !is_behind);
        }
    }

    #[test]
    fn a_follower_that_is_behind_stops_giving_way_on_a_crowded_machine() {
        let now = Instant::now();
        let mut polling = Polling::new(CORES_MIN, now);
        polling.set_behind(true);
        polling.end_round(|| std::thread::sleep(PERIOD / 2));
        polling.tick(now + PERIOD);
        assert_eq!(polling.paused_until, now + PERIOD + CROWDED_PAUSE);
    }

    #[tokio::test]
    async fn polling_ends_when_nothing_arrives() {
        let mut polling = Polling::new(8, Instant::now());
        polling.is_on = true;
        let (mut awake, mut wakes) = (std::pin::pin!(polling.keep_awake()), 0);
        let counted = std::future::poll_fn(|cx| {
            wakes += 1;
            awake.as_mut().poll(cx)
        });
        let _ = tokio::time::timeout(Duration::from_millis(200), counted).await;
        // Each look takes two system calls, so 300 µs have no room for this many.
        assert!((2..3000).contains(&wakes), "{wakes}");
    }
}
