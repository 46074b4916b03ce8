//! An open-loop load that checks every answer.
//!
//! *Open loop* means that requests are sent on a fixed schedule, whether or not earlier ones have
//! been answered. [`traffic`] draws each [`request`], with its [`key`] and [`value`]. The
//! [`session`] sends it by a [`transport`] when it is due, the [`checker`] and the [`capacity`] check the answer, and [`stats`] records
//! how long it took.

mod backend;
mod capacity;
mod checker;
mod key;
mod mix;
mod plan;
mod request;
mod session;
mod stats;
mod traffic;
mod transport;
mod value;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use tokio::task::JoinHandle;

pub use self::backend::{Answer, Backend, Call, Operation};
pub use self::key::ComputedKeys;
use self::key::{Class, Key};
pub use self::mix::Mix;
pub use self::plan::Plan;
use self::request::Request;
use self::session::Session;
use self::stats::Stats;
pub use self::traffic::Traffic;
use crate::report::{Event, Point, Report};
use crate::senders::SenderPool;

const COLLECT_PERIOD: Duration = Duration::from_millis(50);

/// A load that is running. Its methods block, so they are for use outside any async runtime.
pub struct Load {
    pool: SenderPool,
    session: Arc<Session>,
    senders: Vec<JoinHandle<Result<()>>>,
    stats: Arc<Mutex<Stats>>,
    start: Instant,
    cpu_at_start: Duration,
    events: Mutex<Vec<Event>>,
}

impl Load {
    /// Connects, preloads and warms up. Returns when the measurement begins.
    pub fn start(plan: &Plan) -> Result<Self> {
        plan.validate()?;
        let pool = if plan.stream {
            SenderPool::connect_streams(&plan.stream_config()?, plan.streams, plan.sender_threads())
                .context("no endpoint serves the stream; check --endpoints")?
        } else {
            SenderPool::connect(&plan.clients()?, plan.sender_threads(), plan.health_check)
                .context("no endpoint answers; check --endpoints")?
        };
        Self::start_in(pool, None, plan)
    }

    /// Like [`Self::start`], but with another system's client in place of the plan's connections.
    pub fn start_on(backend: Arc<dyn Backend>, plan: &Plan) -> Result<Self> {
        plan.validate()?;
        Self::start_in(SenderPool::start(&[], plan.sender_threads(), false)?, Some(backend), plan)
    }

    fn start_in(pool: SenderPool, backend: Option<Arc<dyn Backend>>, plan: &Plan) -> Result<Self> {
        let session = Arc::new(Session::new(plan.clone(), pool.len(), backend));
        preload(&pool, &session).context("preloading")?;

        let mut generators: Vec<_> = (0..pool.len()).map(|_| session.generator()).collect();
        let first_due = Instant::now();
        let senders = pool.spawn(|thread, balancer| {
            let generator = generators.pop().expect("one for each thread");
            Arc::clone(&session).offer(thread, balancer, generator, first_due)
        });
        let start = first_due + Duration::from_secs(plan.warm_up);
        let end = start + Duration::from_secs(plan.seconds);
        let stats = Arc::new(Mutex::new(Stats::new(start, end, plan.timeout())));
        let (collected, counted) = (Arc::clone(&session), Arc::downgrade(&stats));
        std::thread::Builder::new().name("stats".into()).spawn(move || {
            while let Some(()) = counted.upgrade().map(|stats| collect(&collected, &stats)) {
                std::thread::sleep(COLLECT_PERIOD);
            }
        })?;
        std::thread::sleep(start - Instant::now());
        let (cpu_at_start, events) = (cpu_time(), Mutex::default());
        Ok(Self { pool, session, senders, stats, start, cpu_at_start, events })
    }

    /// Time since the measurement began.
    pub fn elapsed(&self) -> Duration {
        self.start.elapsed()
    }

    /// Notes that something happened just now, to be shown in the plot.
    pub fn annotate(&self, label: impl Into<String>) {
        self.events.lock().push(Event { at_s: self.elapsed().as_secs_f64(), label: label.into() });
    }

    /// The last whole second, as far as its requests have ended.
    pub fn last_second(&self) -> Option<Point> {
        self.stats.lock().last_second()
    }

    /// Sends nothing more, even if the plan's time is not up.
    pub fn stop(&self) {
        self.session.stopped.store(true, Relaxed);
        self.stats.lock().end_by(Instant::now());
    }

    /// Waits for the load to end, and reads back what was written.
    pub fn finish(self) -> Result<Report> {
        let Self { pool, session, senders, stats, start, cpu_at_start, events } = self;
        pool.wait(senders)?.into_iter().collect::<Result<()>>()?;
        let sender_cores =
            cpu_time().saturating_sub(cpu_at_start).div_duration_f64(start.elapsed());
        collect(&session, &stats);
        let timing = stats.lock().report();
        let (read_back, read_back_error) = match read_back(&pool, &session) {
            Ok(keys) => (keys, None),
            Err(error) => (0, Some(format!("{error:#}"))),
        };
        let (wrong_answers, wrong_examples) = session.wrong.lock().clone();
        Ok(Report {
            workload: session.plan.traffic.workload,
            rate: session.plan.rate,
            wrong_answers,
            wrong_examples,
            lost_claims: session.lost_claims.load(Relaxed),
            read_back,
            read_back_error,
            sender_cores,
            events: events.into_inner(),
            ..timing
        })
    }
}

fn collect(session: &Session, stats: &Mutex<Stats>) {
    let mut stats = stats.lock();
    // Take them all before copying any, so that the threads' lists end at the same moment.
    let lists: Vec<_> = session.outcomes.iter().map(|it| std::mem::take(&mut *it.lock())).collect();
    stats.add(lists.into_iter().flatten().collect());
}

fn preload(pool: &SenderPool, session: &Arc<Session>) -> Result<u64> {
    let cold_keys = session.plan.traffic.cold_keys;
    let numbers = Arc::new(Mutex::new(cold_keys - session.plan.preload..cold_keys));
    let writers = pool.spawn(|_, balancer| {
        let mut generator = session.generator();
        let put = move |number| Request::Put(Key { class: Class::Cold, number }, generator.write());
        Arc::clone(session).complete(balancer, Arc::clone(&numbers), put)
    });
    pool.wait(writers)?.into_iter().sum()
}

/// Reads a sample of the keys that should exist or be gone, and returns how many it read.
fn read_back(pool: &SenderPool, session: &Arc<Session>) -> Result<u64> {
    if session.plan.read_back == 0 {
        return Ok(0);
    }
    if session.plan.traffic.mix.sales > 0.0 {
        let checks = pool.spawn(|_, balancer| Arc::clone(session).check_capacity(balancer));
        pool.wait(checks)?.into_iter().collect::<Result<()>>()?;
    }
    let counts = Class::ALL.map(|class| (class, session.keys.count(class)));
    let step = counts.iter().map(|(_, count)| count).sum::<u64>().div_ceil(session.plan.read_back);
    let sample = counts.into_iter().flat_map(move |(class, count)| {
        (0..count).step_by(step as usize).map(move |number| Key { class, number })
    });
    let known = Arc::clone(session);
    let live = sample.filter(move |&key| {
        known.checker.is_deleted(key)
            || (known.checker.exists(key) && !known.keys.may_be_released(key))
    });
    let live = Arc::new(Mutex::new(live));
    let readers = pool.spawn(|_, balancer| {
        Arc::clone(session).complete(balancer, Arc::clone(&live), Request::Get)
    });
    pool.wait(readers)?.into_iter().sum()
}

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("CPU time is not negative")
}
