//! Decides which thread serves each client's connection.
//!
//! A follower normally serves them on the driver's thread, which saves two hand-offs for each call. A
//! leader's driver also evaluates every write of the cluster, and so limits its rate. And no one thread
//! can serve a node that gets most of a cluster's calls. So the connections of a leader, and those of
//! a busy follower, run on *client threads*, which get the answers of each round in batches.
//!
//! A follower is busy if it answers many calls, or if its connections take much time for any other
//! reason. A few hundred connections that send costly requests, or only pings, would otherwise make
//! each round of the driver last for seconds.
//!
//! While [client threads poll](crate::polling::workers), a hand-off costs next to nothing. A follower then uses
//! one too, so that its driver answers the other members without waiting for its clients' turns.
//!
//! A node that has had a *rush* of calls keeps two threads for a while, ready for the next. It then needs its cores
//! for work, so its workers do not poll. See journal/decisions/178-a-rush-of-calls.md.

use std::cell::Cell;
use std::future::poll_fn;
use std::io;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use futures_util::future::BoxFuture;
use parking_lot::Mutex;
use tidemark_core::Answer;
use tokio::runtime::Handle;

use crate::api::call::caller::Caller;
use crate::gate::Gates;
use crate::moving::{self, Place, RecentPeak};
use crate::observe::metrics::Metrics;
use crate::observe::shared_status::SharedStatus;
use crate::polling;
use crate::runtime_thread::RuntimeThread;

pub(in crate::api) const THREADS_MAX: usize = 8;
/// Each further thread makes every call dearer, so a node has more than these only if they are nearly saturated.
const EAGER_THREADS_MAX: usize = 4;
const SATURATED_SHARE: f64 = 0.75;
/// This is less than half of what a thread can serve, so that a saturated one always exceeds it.
const CALLS_PER_SECOND_PER_THREAD: f64 = 16_000.0;
/// A call beyond those counts for this much. Each further thread makes the batches smaller, and is one more for
/// the driver to wake in each round. Threads that are saturated get help by their time, as below.
const FURTHER_CALL_WEIGHT: f64 = 0.4;
/// A client thread that polls stays awake at this many calls a second.
const AWAKE_CALLS_PER_SECOND: f64 = 3_000.0;
/// Connections that take this share of a thread's time count as that many calls.
const BUSY_SHARE_PER_THREAD: f64 = 0.6;
/// So many calls a second are a rush, which is remembered for so long.
const RUSH_CALLS_PER_SECOND: f64 = 22_000.0;
const RUSH_MEMORY: Duration = Duration::from_millis(1500);
/// See [`nap`]. The kernel adds up to 50 µs.
const NAP: Duration = Duration::from_micros(80);
/// A thread naps only while its calls take this long anyway. It would slow quicker ones by too large a share.
const NAP_LATENCY_MIN: Duration = Duration::from_micros(600);

thread_local!(static NAPS: Cell<bool> = const { Cell::new(false) });

/// Lets work gather before a client thread waits for more. Otherwise each request and each batch of answers
/// would wake it, at the waker's cost, and often on the waker's core.
fn nap() {
    if NAPS.get() {
        std::thread::sleep(NAP);
    }
}

/// A sole thread polls or has little to do, and three or more have no time to spare.
fn should_nap(threads: usize, latency: Option<Duration>) -> bool {
    threads == 2 && latency >= Some(NAP_LATENCY_MIN)
}

/// What the driver and the connections both need to know.
struct Shared {
    /// How many client threads are in use. With none, the driver's thread serves the clients.
    in_use: AtomicUsize,
    /// When the present period of measurement began, and how long connections have run in it.
    since: Mutex<Instant>,
    busy_nanos: AtomicU64,
    /// The client threads that have been started, in order. Those in use are among them.
    threads: [OnceLock<Handle>; THREADS_MAX],
}

impl Shared {
    fn new(now: Instant) -> Arc<Self> {
        let threads = Default::default();
        Arc::new(Self { in_use: 0.into(), since: now.into(), busy_nanos: 0.into(), threads })
    }

    fn thread(&self, number: usize) -> &Handle {
        self.threads[number].get().expect("a thread is started before it is put to use")
    }

    /// Connections that keep the driver's thread busy leave it by themselves, since the driver's next
    /// tick may have to wait for every one of them.
    fn note_busy(&self, began: Instant, now: Instant) {
        let nanos = (now - began).as_nanos() as u64;
        let busy = Duration::from_nanos(self.busy_nanos.fetch_add(nanos, Relaxed) + nanos);
        let exceeds = |period: Duration| busy > period.mul_f64(BUSY_SHARE_PER_THREAD);
        if self.in_use.load(Relaxed) == 0
            && exceeds(RecentPeak::PERIOD)
            && exceeds(now - *self.since.lock())
        {
            self.in_use.fetch_max(1, Relaxed);
        }
    }
}

/// Follows a rising demand at once, and a falling one slowly.
struct Demand {
    shared: Arc<Shared>,
    calls: usize,
    peak: RecentPeak,
    /// The time that connections have taken, in cores.
    busy: RecentPeak,
    rush_ends: Instant,
}

impl Demand {
    fn new(now: Instant) -> Self {
        let (peak, busy) = Default::default();
        Self { shared: Shared::new(now), calls: 0, peak, busy, rush_ends: now }
    }

    /// Clients get half of the cores. But a saturated thread is never left alone, since it could do little but refuse calls.
    fn threads_max(&self, cores: usize) -> usize {
        let is_saturated = self.busy.per_second() >= SATURATED_SHARE;
        (cores / 2).clamp(if is_saturated { cores.min(2) } else { 1 }, THREADS_MAX)
    }

    /// How many client threads should be in use.
    fn threads(&mut self, is_leader: bool, now: Instant) -> usize {
        let mut since = self.shared.since.lock();
        let elapsed = now.saturating_duration_since(*since);
        if elapsed >= RecentPeak::PERIOD {
            let busy = Duration::from_nanos(self.shared.busy_nanos.swap(0, Relaxed));
            let as_calls = busy.as_secs_f64() / BUSY_SHARE_PER_THREAD * CALLS_PER_SECOND_PER_THREAD;
            let calls = std::mem::take(&mut self.calls) as f64;
            if calls >= RUSH_CALLS_PER_SECOND * elapsed.as_secs_f64() {
                self.rush_ends = now + RUSH_MEMORY;
            }
            let first = calls.min(CALLS_PER_SECOND_PER_THREAD * elapsed.as_secs_f64());
            self.peak.add(as_calls.max(first + FURTHER_CALL_WEIGHT * (calls - first)), elapsed);
            self.busy.add(busy.as_secs_f64(), elapsed);
            *since = now;
        }
        let spare = (self.peak.per_second() / CALLS_PER_SECOND_PER_THREAD) as usize;
        let saturated = (self.busy.per_second() / SATURATED_SHARE) as usize;
        let spare =
            spare.clamp((now < self.rush_ends).into(), EAGER_THREADS_MAX - 1).max(saturated);
        if spare == 0 && !is_leader { 0 } else { spare + 1 }
    }
}

/// Owns the client threads, which must outlive the driver, because they send the answers to the calls that it
/// leaves behind. They end with the last clone of this.
#[derive(Clone, Default)]
pub(crate) struct ClientThreads(Arc<Mutex<Vec<RuntimeThread>>>);

/// The driver's side, which says where the connections belong and passes answers on to them.
pub(crate) struct Answers {
    threads: ClientThreads,
    cores: usize,
    demand: Demand,
    sink: Arc<(Arc<SharedStatus>, Arc<Metrics>)>,
    times_full: u64,
}

impl Answers {
    /// Starts the first client thread, to which connections can move by themselves. Also returns the
    /// connections' side.
    pub fn start(
        driver: &Handle,
        status: Arc<SharedStatus>,
        metrics: Arc<Metrics>,
    ) -> io::Result<(Self, Placement, ClientThreads)> {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let threads = ClientThreads::default();
        let (demand, sink) = (Demand::new(Instant::now()), Arc::new((status, metrics)));
        let placement = Placement { driver: driver.clone(), shared: demand.shared.clone() };
        let answers = Self { threads: threads.clone(), cores, demand, sink, times_full: 0 };
        answers.start_threads(1)?;
        Ok((answers, placement, threads))
    }

    /// Moves the connections, if the role or the rate of calls has changed.
    pub fn tick(&mut self, is_leader: bool, now: Instant) {
        let is_hand_off_cheap = polling::workers::poll_time().is_some()
            && self.demand.peak.per_second() >= AWAKE_CALLS_PER_SECOND;
        let wanted = self
            .demand
            .threads(is_leader, now)
            .clamp(is_hand_off_cheap.into(), self.demand.threads_max(self.cores));
        // If the system refuses a thread, the others do its work, and the next tick asks again.
        let _ = self.start_threads(wanted);
        self.demand.shared.in_use.store(wanted.min(self.threads.0.lock().len()), Release);
    }

    /// Starts client threads until there are `count`.
    fn start_threads(&self, count: usize) -> io::Result<()> {
        let mut started = self.threads.0.lock();
        for number in started.len()..count {
            let thread = RuntimeThread::start_urgent_with(&format!("clients-{number}"), nap)?;
            self.demand.shared.threads[number].get_or_init(|| thread.handle().clone());
            started.push(thread);
        }
        Ok(())
    }

    pub fn is_in_rush(&self, now: Instant) -> bool {
        now < self.demand.rush_ends
    }

    pub fn gates(&self) -> &Gates {
        &self.sink.0.gates
    }

    /// Whether calls have been refused for lack of memory since this was last asked.
    pub fn take_full(&mut self) -> bool {
        self.sink.0.gates.was_full_since(&mut self.times_full)
    }

    /// Queues the answers of one round on their connections.
    pub fn deliver(&mut self, answers: impl Iterator<Item = (Caller, Answer)>) {
        let answers = answers.inspect(|_| self.demand.calls += 1);
        let in_use = self.demand.shared.in_use.load(Relaxed);
        if in_use == 0 {
            return answer_all(&self.sink, answers);
        }
        let mut batches: [Vec<_>; THREADS_MAX] = Default::default();
        for (caller, answer) in answers {
            match caller {
                Caller::Task(task, _) => drop(task.send(answer)),
                Caller::Stream(_) => {
                    batches[caller.connection() as usize % in_use].push((caller, answer));
                }
            }
        }
        for (number, batch) in batches.into_iter().enumerate().filter(|it| !it.1.is_empty()) {
            let (thread, sink) = (self.demand.shared.thread(number), self.sink.clone());
            thread.spawn(async move {
                NAPS.set(should_nap(in_use, batch[0].0.began_at().map(|began| began.elapsed())));
                answer_all(&sink, batch.into_iter());
            });
        }
    }
}

fn answer_all(
    (status, metrics): &(Arc<SharedStatus>, Arc<Metrics>),
    answers: impl Iterator<Item = (Caller, Answer)>,
) {
    let now = Instant::now();
    answers.for_each(|(caller, answer)| caller.answer(answer, status, metrics, now));
}

/// The connections' side.
#[derive(Clone)]
pub(crate) struct Placement {
    driver: Handle,
    shared: Arc<Shared>,
}

impl Placement {
    /// Runs a connection until it ends. If it comes to belong elsewhere, it moves when it is next woken.
    pub(in crate::api) fn spawn(self, number: u64, mut connection: BoxFuture<'static, ()>) {
        let shared = self.shared.clone();
        let timed = poll_fn(move |cx| {
            let began = Instant::now();
            let polled = connection.as_mut().poll(cx);
            shared.note_busy(began, Instant::now());
            // Several that polled would hold their cores all through the lull between two bursts.
            if shared.in_use.load(Relaxed) == 1 {
                polling::workers::stay_awake();
            }
            polled
        });
        moving::spawn((self, number), Box::pin(timed));
    }

    pub(in crate::api) fn thread_of(&self, number: u64) -> Option<usize> {
        (number as usize).checked_rem(self.shared.in_use.load(Acquire))
    }
}

/// The place of the connection that has this number.
impl Place for (Placement, u64) {
    fn runtime(&self) -> &Handle {
        let (placement, number) = self;
        placement.thread_of(*number).map_or(&placement.driver, |at| placement.shared.thread(at))
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::mpsc;

    use super::*;

    #[test]
    fn a_small_machine_gets_a_second_thread_only_once_the_first_is_saturated() {
        let mut demand = Demand::new(Instant::now());
        let most = |demand: &Demand| [1, 2, 3, 8, 64].map(|cores| demand.threads_max(cores));
        assert_eq!(most(&demand), [1, 1, 1, 4, 8]);
        (0..100).for_each(|_| demand.busy.add(0.9, Duration::from_secs(1)));
        assert_eq!(most(&demand), [1, 2, 2, 4, 8]);
    }

    #[test]
    fn threads_are_added_at_once_and_given_up_slowly() {
        let mut now = Instant::now();
        let mut demand = Demand::new(now);
        let mut offer = |per_second: usize, is_leader, periods| {
            let period = |_| {
                now += Duration::from_millis(50);
                demand.calls += per_second / 20;
                demand.threads(is_leader, now)
            };
            (0..periods).map(period).collect::<Vec<_>>().pop().unwrap()
        };
        assert_eq!([offer(10_000, false, 20), offer(10_000, true, 20)], [0, 1]);
        assert_eq!(offer(50_000, false, 1), 2);
        assert_eq!([offer(10_000, false, 20), offer(10_000, false, 20)], [2, 0]);
    }

    #[test]
    fn only_threads_that_are_nearly_saturated_become_more_than_four() {
        let threads = |calls, busy_millis: u64| {
            let start = Instant::now();
            let mut demand = Demand::new(start);
            demand.calls = calls;
            demand.shared.busy_nanos.store(busy_millis * 1_000_000, Relaxed);
            demand.threads(true, start + Duration::from_secs(1))
        };
        assert_eq!([threads(500_000, 0), threads(0, 2800), threads(0, 3900)], [4, 4, 6]);
    }

    #[test]
    fn a_burst_in_each_second_finds_two_threads_ready() {
        let start = Instant::now();
        let mut demand = Demand::new(start);
        for period in 1..100 {
            demand.calls = if period % 20 == 1 { 1500 } else { 500 };
            assert_eq!(demand.threads(false, start + period * Duration::from_millis(50)), 2);
        }
    }

    #[test]
    fn connections_that_take_much_time_leave_the_driver_without_waiting_for_its_tick() {
        let start = Instant::now();
        let (mut demand, at) = (Demand::new(start), |millis| start + Duration::from_millis(millis));
        let shared = demand.shared.clone();
        let in_use_after = |from, to| {
            shared.note_busy(at(from), at(to));
            shared.in_use.load(Relaxed)
        };
        assert_eq!(
            [in_use_after(0, 20), in_use_after(100, 130), in_use_after(130, 300)],
            [0, 0, 1]
        );
        assert_eq!([demand.threads(false, at(300)), demand.threads(false, at(9000))], [2, 0]);
    }

    #[test]
    fn further_threads_are_started_when_the_calls_need_them() {
        let driver = RuntimeThread::start("driver").unwrap();
        let metrics = Arc::new(Metrics::new(std::sync::Weak::new(), Duration::ZERO));
        let (mut answers, placement, threads) =
            Answers::start(driver.handle(), Arc::default(), metrics).unwrap();
        answers.cores = 2 * THREADS_MAX;
        let start = *answers.demand.shared.since.lock();
        let mut offer = |calls, second| {
            answers.demand.calls = calls;
            answers.tick(true, start + Duration::from_secs(second));
            (threads.0.lock().len(), placement.thread_of(2))
        };
        assert_eq!([offer(0, 1), offer(60_000, 2)], [(1, Some(0)), (3, Some(2))]);
    }

    #[test]
    fn a_waiting_connection_goes_on_wherever_it_belongs_when_it_is_woken() {
        let names = ["driver", "first", "second"];
        let runtimes = names.map(|name| RuntimeThread::start(name).unwrap());
        let [driver, threads @ ..] = runtimes.each_ref().map(|it| it.handle().clone());
        let placement = Placement { driver, shared: Shared::new(Instant::now()) };
        for (place, thread) in placement.shared.threads.iter().zip(threads) {
            place.set(thread).unwrap();
        }
        let (ask, mut asked) = mpsc::unbounded_channel();
        let (tell, told) = std::sync::mpsc::channel();
        let connection = async move {
            while asked.recv().await.is_some() {
                tell.send(std::thread::current().name().unwrap().to_owned()).unwrap();
            }
        };
        placement.clone().spawn(1, Box::pin(connection));
        for in_use in [0, 1, 2, 0] {
            placement.shared.in_use.store(in_use, Relaxed);
            // A poll that is under way may still take a question, so it is asked until it has moved.
            let mut answers = (0..1000).map(|_| {
                std::thread::sleep(Duration::from_millis(1));
                ask.send(()).unwrap();
                told.recv_timeout(crate::fixture::PATIENCE).unwrap()
            });
            assert!(answers.any(|name| name == names[in_use]));
        }
    }
}
