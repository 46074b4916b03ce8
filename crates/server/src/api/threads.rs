//! Runs clients' connections on as few threads as keep up with them.
//!
//! Much of the cost of a call is in waking a thread and warming its caches. One thread that is 60%
//! busy therefore does the work of two that are 39% busy each. So all connections share one thread
//! until that is saturated. They then spread over twice as many, and gather again when the load has
//! fallen. A connection and all its calls are on one thread at any moment.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::runtime::Handle;

/// The time over which one thread's load is measured. It is short enough to notice a burst, and
/// long enough to overlook the batch of replies that follows one slow fsync.
const SAMPLE_PERIOD: Duration = Duration::from_millis(24);
/// A shorter gap between two polls was spent in the runtime and not asleep, so it counts as busy.
const BUSY_GAP_MAX: Duration = Duration::from_micros(5);
/// A thread that is busy for this share of a sample is saturated.
const SATURATED_LOAD: f64 = 0.9;
/// Connections gather on half as many threads if each of those would have less load than this.
const GATHERED_LOAD_MAX: f64 = 0.75;
/// The least and the most time over which the load is averaged before connections gather.
const HOLD_MIN: Duration = Duration::from_millis(1100);
const HOLD_MAX: Duration = Duration::from_secs(10);

type Connection = Pin<Box<dyn Future<Output = ()> + Send>>;

/// The threads that serve clients' connections.
pub(super) struct ConnectionThreads {
    threads: Vec<Thread>,
    /// A copy of the policy's number of threads, which every poll of a connection reads.
    in_use: AtomicUsize,
    policy: Mutex<ThreadPolicy>,
}

struct Thread {
    runtime: Handle,
    meter: Mutex<LoadMeter>,
}

impl ConnectionThreads {
    /// Takes the single-threaded runtimes that may be used. The first is always in use.
    pub fn new(runtimes: impl Iterator<Item = Handle>) -> Arc<Self> {
        let now = Instant::now();
        let thread = |runtime| Thread { runtime, meter: Mutex::new(LoadMeter::new(now)) };
        let threads: Vec<_> = runtimes.map(thread).collect();
        let policy = Mutex::new(ThreadPolicy::new(threads.len(), now));
        Arc::new(Self { threads, in_use: AtomicUsize::new(1), policy })
    }

    /// Runs a connection until it ends. Consecutive numbers go to different threads.
    pub fn spawn(self: Arc<Self>, number: usize, connection: Connection) {
        let place = self.place_of(number);
        let runtime = self.threads[place].runtime.clone();
        runtime.spawn(self.run_on(place, number, connection));
    }

    fn place_of(&self, number: usize) -> usize {
        number % self.in_use.load(Relaxed)
    }

    /// Polls a connection until it ends or belongs on another thread. An idle connection moves only
    /// when it is next woken.
    async fn run_on(self: Arc<Self>, place: usize, number: usize, mut connection: Connection) {
        let must_move = poll_fn(|cx| {
            if self.place_of(number) != place {
                return Poll::Ready(true);
            }
            let began = Instant::now();
            let polled = connection.as_mut().poll(cx);
            self.note_busy(place, began, Instant::now());
            polled.map(|()| false)
        });
        if must_move.await {
            self.spawn(number, connection);
        }
    }

    fn note_busy(&self, place: usize, from: Instant, until: Instant) {
        let Some(sample) = self.threads[place].meter.lock().add(from, until) else { return };
        let mut policy = self.policy.lock();
        policy.observe(sample);
        self.in_use.store(policy.in_use, Relaxed);
    }
}

/// How long one thread was busy between two moments.
#[derive(Clone, Copy, Debug)]
struct Sample {
    began: Instant,
    ended: Instant,
    busy: Duration,
}

/// Adds up the time for which one thread is busy. It needs no timer, so an idle thread sleeps.
struct LoadMeter {
    began: Instant,
    busy_until: Instant,
    busy: Duration,
}

impl LoadMeter {
    fn new(now: Instant) -> Self {
        Self { began: now, busy_until: now, busy: Duration::ZERO }
    }

    /// Adds a stretch of work, and returns a sample if that completes one.
    fn add(&mut self, from: Instant, until: Instant) -> Option<Sample> {
        let from = if from - self.busy_until < BUSY_GAP_MAX { self.busy_until } else { from };
        self.busy += until - from;
        self.busy_until = until;
        if until - self.began < SAMPLE_PERIOD {
            return None;
        }
        let Self { began, busy, .. } = std::mem::replace(self, Self::new(until));
        Some(Sample { began, ended: until, busy })
    }
}

/// Decides how many threads are in use, from their samples.
struct ThreadPolicy {
    threads_max: usize,
    in_use: usize,
    changed_at: Instant,
    /// Whether the last change was to fewer threads.
    has_gathered: bool,
    /// The time over which the load is averaged. It doubles when gathering proves to be a mistake,
    /// so that regular bursts do not each meet a single thread.
    hold: Duration,
    averaged_since: Instant,
    /// The busy time of all threads since then.
    busy: Duration,
}

impl ThreadPolicy {
    fn new(threads_max: usize, now: Instant) -> Self {
        Self {
            threads_max,
            in_use: 1,
            changed_at: now,
            has_gathered: false,
            hold: HOLD_MIN,
            averaged_since: now,
            busy: Duration::ZERO,
        }
    }

    fn observe(&mut self, Sample { began, ended: now, busy }: Sample) {
        self.busy += busy;
        let is_saturated = busy.div_duration_f64(now - began) >= SATURATED_LOAD;
        // A sample from before the last change says nothing about the present number of threads.
        if is_saturated && began >= self.changed_at && self.in_use < self.threads_max {
            self.spread(now);
        } else if now - self.averaged_since >= self.hold {
            self.gather_if_light(now);
        }
    }

    fn spread(&mut self, now: Instant) {
        if self.has_gathered {
            let was_mistake = now - self.changed_at < HOLD_MIN;
            self.hold = if was_mistake { HOLD_MAX.min(2 * self.hold) } else { HOLD_MIN };
        }
        self.change_to(self.threads_max.min(2 * self.in_use), now);
    }

    fn gather_if_light(&mut self, now: Instant) {
        let fewer = self.in_use.div_ceil(2);
        let load = self.busy.div_duration_f64(now - self.averaged_since) / fewer as f64;
        if fewer < self.in_use && load < GATHERED_LOAD_MAX {
            self.change_to(fewer, now);
        }
        self.restart_average(now);
    }

    fn change_to(&mut self, in_use: usize, now: Instant) {
        self.has_gathered = in_use < self.in_use;
        self.in_use = in_use;
        self.changed_at = now;
        self.restart_average(now);
    }

    fn restart_average(&mut self, now: Instant) {
        self.averaged_since = now;
        self.busy = Duration::ZERO;
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::mpsc;

    use super::*;
    use crate::runtime_thread::RuntimeThread;

    /// A policy for four threads, and a clock.
    struct Node(ThreadPolicy, Instant);

    impl Node {
        fn new() -> Self {
            let now = Instant::now();
            Self(ThreadPolicy::new(4, now), now)
        }

        /// Offers work for this many cores, and returns the number of threads in use afterwards.
        fn offer(&mut self, cores: f64, millis: u32) -> usize {
            for _ in 0..millis / SAMPLE_PERIOD.as_millis() as u32 {
                let (began, in_use) = (self.1, self.0.in_use);
                self.1 += SAMPLE_PERIOD;
                let busy = SAMPLE_PERIOD.mul_f64((cores / in_use as f64).min(1.0));
                (0..in_use).for_each(|_| self.0.observe(Sample { began, ended: self.1, busy }));
            }
            self.0.in_use
        }
    }

    #[test]
    fn a_short_gap_counts_as_busy_and_a_long_one_does_not() {
        let start = Instant::now();
        let at = |micros| start + Duration::from_micros(micros);
        let mut meter = LoadMeter::new(start);
        assert!(meter.add(at(1000), at(2000)).is_none() && meter.add(at(2002), at(3000)).is_none());
        assert_eq!(meter.add(at(24_000), at(25_000)).unwrap().busy, Duration::from_millis(3));
    }

    #[test]
    fn threads_are_added_at_once_and_only_as_needed() {
        let mut node = Node::new();
        assert_eq!(node.offer(0.8, 5000), 1);
        assert_eq!(node.offer(1.5, 24), 2);
        assert_eq!(node.offer(1.5, 5000), 2);
        assert_eq!(node.offer(9.0, 24), 4);
        assert_eq!(node.offer(9.0, 5000), 4);
    }

    #[test]
    fn connections_gather_only_once_fewer_threads_would_have_time_to_spare() {
        let mut node = Node::new();
        assert_eq!(node.offer(9.0, 48), 4);
        assert_eq!(node.offer(0.8, 500), 4);
        assert_eq!(node.offer(0.8, 5000), 2);
        assert_eq!(node.offer(0.6, 2500), 1);
    }

    #[test]
    fn few_of_a_series_of_bursts_meet_a_single_thread() {
        let mut node = Node::new();
        let mut second = |_: &u32| {
            node.offer(1.5, 100);
            node.offer(0.5, 900) == 1
        };
        let met = (0..60).filter(&mut second).count();
        assert!(met <= 9, "{met} of 60");
    }

    #[test]
    fn a_waiting_connection_goes_on_wherever_it_belongs_when_it_is_woken() {
        let runtimes = ["first", "second"].map(|name| RuntimeThread::start(name).unwrap());
        let threads = ConnectionThreads::new(runtimes.iter().map(|it| it.handle().clone()));
        let (ask, mut asked) = mpsc::unbounded_channel();
        let (tell, told) = std::sync::mpsc::channel();
        let connection = async move {
            while asked.recv().await.is_some() {
                tell.send(std::thread::current().name().unwrap().to_owned()).unwrap();
            }
        };
        // No sample is ever completed, so only the test changes the number of threads.
        let far_future = Instant::now() + Duration::from_hours(1);
        threads.threads.iter().for_each(|it| *it.meter.lock() = LoadMeter::new(far_future));
        threads.clone().spawn(1, Box::pin(connection));
        for (in_use, expected) in [(1, "first"), (2, "second"), (1, "first")] {
            threads.in_use.store(in_use, Relaxed);
            // A poll that is under way may still take a question, so it is asked until it has moved.
            let mut answers = (0..1000).map(|_| {
                std::thread::sleep(Duration::from_millis(1));
                ask.send(()).unwrap();
                told.recv_timeout(crate::fixture::PATIENCE).unwrap()
            });
            assert!(answers.any(|name| name == expected));
        }
    }
}
