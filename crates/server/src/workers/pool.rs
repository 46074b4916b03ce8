//! A pool of threads for reads of the state, which may have to wait for the disk.
//!
//! While reads hit the cache, one thread does them all, because waking another costs more than a
//! read. A job that has slept wakes more threads, so that reads from the disk run in parallel. Jobs that only
//! compute get a quarter of the cores at most: more threads would take turns with those that a write needs.
//!
//! A thread that has long been idle ends. A pool that has no thread, and is refused one, has its jobs done by the [`Standby`].

use std::collections::VecDeque;
use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};
use tidemark_core::watchdog::Watchdog;
use tidemark_replica::Stall;
use tidemark_task::{BackgroundTask, Sleeps, messages};

use crate::polling;

/// A job that takes longer than this may have gone to the disk, and one that waits for longer is worth another thread.
const SLOW: Duration = Duration::from_micros(100);
/// If no job has been taken for this long, the threads are held up, whatever their last jobs did.
const HELD_UP: Duration = Duration::from_millis(2);
/// A [fed](Feeder) job waits in line behind others for this long at most, and then gets a thread of its own.
const IN_LINE_MAX: Duration = Duration::from_micros(400);
/// After a job has slept, others are expected to for this long.
const SLEEPS_MEMORY: Duration = Duration::from_millis(20);
/// A thread ends after it has had no job for this long.
const IDLE_MAX: Duration = Duration::from_secs(5);
/// More waiting jobs than this are a backlog, for which a second thread is woken.
const BATCH_MAX: usize = 32;
/// The most jobs that the [`Standby`] does between two steps of a long one.
const PASSING_MAX: usize = 8;

/// The work that the threads of one pool do.
pub(crate) trait Work: Send + Sync + 'static {
    type Job: Send;
    type Output;
    /// The most results that a thread collects before it delivers them.
    const OUTPUTS_MAX: usize = BATCH_MAX;
    /// Whether one of the threads [polls](polling::workers) on a busy node.
    const POLLS: bool = false;

    /// Does one job, and returns its result unless it has delivered that itself. A long job reports
    /// its `progress`, with the rows of its next step.
    fn run(&self, job: Self::Job, progress: &dyn Fn(usize)) -> Option<Self::Output>;

    /// Whether a client can make a job take as long as it likes.
    fn is_unbounded(&self) -> bool {
        false
    }

    /// Whether these results take so much memory that no more may be collected.
    fn are_large(_outputs: &[Self::Output]) -> bool {
        false
    }

    /// Delivers the results of several jobs, the first of which was submitted at `since`.
    fn deliver(&self, since: Instant, outputs: Vec<Self::Output>);
}

/// The thread that all pools share for when the system refuses them their first. It does one job of each in turn.
///
/// An [unbounded](Work::is_unbounded) job lets bounded ones pass after each of its steps. Otherwise one
/// client's long scan would hold up every write.
#[derive(Clone)]
pub(crate) struct Standby {
    turns: Arc<Mutex<VecDeque<Turn>>>,
    wake: mpsc::SyncSender<()>,
}

struct Turn {
    is_unbounded: bool,
    take: Box<dyn FnOnce() + Send>,
}

impl Standby {
    pub fn start() -> io::Result<Self> {
        let (wake, woken) = mpsc::sync_channel(1);
        let standby = Self { turns: Arc::default(), wake };
        let turns = standby.turns.clone();
        let serve = move || {
            for () in woken {
                for turn in std::iter::from_fn(|| turns.lock().pop_front()) {
                    (turn.take)();
                }
            }
        };
        // Like the pools' own threads, it may hang on the disk. It ends with the last pool.
        BackgroundTask::<()>::spawn("read-standby", move |_| abort_on_panic(serve))?.detach();
        Ok(standby)
    }

    fn ask(&self, turn: Turn) {
        self.turns.lock().push_back(turn);
        let _ = self.wake.try_send(());
    }

    fn let_bounded_jobs_pass(&self) {
        let next = || {
            let mut turns = self.turns.lock();
            let first = turns.iter().position(|turn| !turn.is_unbounded)?;
            turns.remove(first)
        };
        for turn in std::iter::from_fn(next).take(PASSING_MAX) {
            (turn.take)();
        }
    }
}

/// The driver's handle on a pool. Dropping it discards the waiting jobs and ends the threads.
pub(crate) struct Pool<W: Work> {
    shared: Arc<Shared<W>>,
    unsubmitted: Vec<W::Job>,
}

/// Gives a pool jobs from any thread. The disk has begun their reads, so those end about in order, and one thread can take them
/// all. Waking another for each would cost more than the job, and find its reads no sooner.
pub(crate) struct Feeder<W: Work>(Arc<Shared<W>>);

impl<W: Work> Feeder<W> {
    pub fn submit(&self, job: W::Job) {
        let (mut state, now) = (self.0.state.lock(), Instant::now());
        if !state.closed {
            state.jobs.push_back((now, job));
        }
        self.0.wake_unless_in_line(state, now);
    }
}

struct Shared<W: Work> {
    name: &'static str,
    work: W,
    threads_max: usize,
    /// So many threads work at once on jobs that do not sleep.
    computing_max: usize,
    watchdog: Watchdog,
    job_ticks_max: u64,
    standby: Standby,
    state: Mutex<State<W::Job>>,
    /// Whether a thread is polling. Whoever clears this can count on that thread to look for a job.
    has_poller: AtomicBool,
    is_fed: AtomicBool,
    /// Whether a fed job may be waiting in line.
    has_line: AtomicBool,
}

struct State<J> {
    /// The waiting jobs, each with the time at which it was submitted.
    jobs: VecDeque<(Instant, J)>,
    /// The parked threads. The last to park is the first to be woken, because its caches are warm.
    idle: Vec<Thread>,
    threads: usize,
    /// Whether the standby is doing one of the jobs, or has been asked to.
    has_standby: bool,
    /// When a job was last taken, or a thread woken to take one.
    last_activity: Instant,
    /// Until when jobs are expected to sleep.
    sleeps_until: Instant,
    /// When a thread was last woken for a fed job that was late.
    helped_at: Instant,
    closed: bool,
}

impl<J> State<J> {
    fn working(&self) -> usize {
        self.threads - self.idle.len()
    }
}

impl<W: Work> Pool<W> {
    /// Creates a pool that has no threads yet. The `watchdog` reports a stall if a job makes no
    /// progress for `job_ticks_max` ticks.
    pub fn new(
        name: &'static str,
        threads_max: usize,
        work: W,
        (watchdog, standby): (&Watchdog, &Standby),
        job_ticks_max: u64,
    ) -> Self {
        let state = State {
            jobs: VecDeque::new(),
            idle: Vec::new(),
            threads: 0,
            has_standby: false,
            last_activity: Instant::now(),
            sleeps_until: Instant::now(),
            helped_at: Instant::now(),
            closed: false,
        };
        let shared = Arc::new(Shared {
            name,
            work,
            threads_max,
            computing_max: (thread::available_parallelism().map_or(1, usize::from) / 4).max(2),
            watchdog: watchdog.clone(),
            job_ticks_max,
            standby: standby.clone(),
            state: Mutex::new(state),
            has_poller: AtomicBool::new(false),
            is_fed: AtomicBool::new(false),
            has_line: AtomicBool::new(false),
        });
        Self { shared, unsubmitted: Vec::new() }
    }

    /// Its owner must go on calling [`Self::submit`], which helps the jobs that are in line behind a slow one.
    pub fn feeder(&self) -> Feeder<W> {
        self.shared.is_fed.store(true, Relaxed);
        Feeder(self.shared.clone())
    }

    /// Keeps a job for the next `submit`. The caller bounds how many it has outstanding.
    pub fn push(&mut self, job: W::Job) {
        self.unsubmitted.push(job);
    }

    /// Takes back the jobs that were submitted before `time` and that no thread has started.
    pub fn take_waiting_since(&mut self, time: Instant) -> Vec<W::Job> {
        let mut state = self.shared.state.lock();
        let count = state.jobs.partition_point(|(submitted, _)| *submitted < time);
        state.jobs.drain(..count).map(|(_, job)| job).collect()
    }

    /// Hands the pushed jobs to the threads, with one lock and at most one wake-up.
    pub fn submit(&mut self, now: Instant) {
        if self.shared.has_line.load(Relaxed) {
            self.shared.wake_unless_in_line(self.shared.state.lock(), now);
        }
        if self.unsubmitted.is_empty() {
            return;
        }
        let mut state = self.shared.state.lock();
        state.jobs.extend(self.unsubmitted.drain(..).map(|job| (now, job)));
        let has_room = state.working() < self.shared.computing_max || now < state.sleeps_until;
        let is_being_served = state.working() > 0
            && state.last_activity + if has_room { SLOW } else { HELD_UP } > now
            && !self.shared.has_poller.load(Relaxed);
        drop(state);
        if !is_being_served {
            self.shared.wake_one();
        }
    }
}

impl<W: Work> Drop for Pool<W> {
    fn drop(&mut self) {
        let mut state = self.shared.state.lock();
        state.closed = true;
        state.jobs.clear();
        state.idle.drain(..).for_each(|thread| thread.unpark());
    }
}

impl<W: Work> Shared<W> {
    /// If a job is waiting, wakes an idle thread for it, or starts one if the limit allows.
    fn wake_one(self: &Arc<Self>) {
        let mut state = self.state.lock();
        if state.jobs.is_empty() {
            return;
        }
        state.last_activity = Instant::now();
        if self.has_poller.swap(false, Relaxed) {
            return;
        }
        if let Some(thread) = state.idle.pop() {
            drop(state);
            return thread.unpark();
        }
        if state.threads < self.threads_max {
            // If this is refused, a thread that is busy now takes the job later.
            let _ = self.add_thread(&mut state);
        }
        if state.threads == 0 && !std::mem::replace(&mut state.has_standby, true) {
            let shared = self.clone();
            let take = Box::new(move || shared.serve_one());
            self.standby.ask(Turn { is_unbounded: self.work.is_unbounded(), take });
        }
    }

    /// Wakes a thread for the fed jobs, unless one that is working will take them soon enough.
    fn wake_unless_in_line(
        self: &Arc<Self>,
        mut state: MutexGuard<'_, State<W::Job>>,
        now: Instant,
    ) {
        let first = state.jobs.front().map(|(since, _)| (*since).max(state.helped_at));
        self.has_line.store(first.is_some(), Relaxed);
        let is_late = first.is_some_and(|since| since + IN_LINE_MAX <= now);
        if is_late {
            state.helped_at = now;
        }
        if is_late || state.working() == 0 || self.has_poller.load(Relaxed) {
            drop(state);
            self.wake_one();
        }
    }

    /// A job that `has_slept` wakes two more threads, so their number grows quickly.
    fn follow_slow_job(self: &Arc<Self>, has_slept: bool, now: Instant) {
        let mut state = self.state.lock();
        let wanted = if self.is_fed.load(Relaxed) {
            2 * usize::from(
                state.jobs.front().is_some_and(|(since, _)| *since + IN_LINE_MAX <= now),
            )
        } else if has_slept {
            state.sleeps_until = now + SLEEPS_MEMORY;
            2
        } else {
            // This thread takes the first job itself.
            let has_backlog = state.jobs.get(1).is_some_and(|(since, _)| *since + SLOW < now);
            usize::from(has_backlog && state.working() < self.computing_max)
        };
        drop(state);
        (0..wanted).for_each(|_| self.wake_one());
    }

    /// The standby's turn at this pool.
    fn serve_one(self: &Arc<Self>) {
        let job = self.state.lock().jobs.pop_front();
        if let Some((since, job)) = job {
            let lane = self.watchdog.lane(Stall::Reading, self.job_ticks_max);
            let progress = |rows| {
                if self.work.is_unbounded() {
                    lane.set_busy(false);
                    self.standby.let_bounded_jobs_pass();
                }
                lane.note_progress(rows);
            };
            if let Some(output) = lane.watch(|| self.work.run(job, &progress)) {
                self.work.deliver(since, vec![output]);
            }
        }
        self.state.lock().has_standby = false;
        self.wake_one();
    }

    fn add_thread(self: &Arc<Self>, state: &mut State<W::Job>) -> io::Result<()> {
        let shared = self.clone();
        // The thread is detached, because a read may hang on the disk. It ends with the pool.
        BackgroundTask::<()>::spawn(self.name, move |_| abort_on_panic(|| shared.serve()))?
            .detach();
        state.threads += 1;
        Ok(())
    }

    fn serve(self: Arc<Self>) {
        let (me, mut outputs, mut oldest) = (thread::current(), Vec::new(), None);
        let lane = self.watchdog.lane(Stall::Reading, self.job_ticks_max);
        // Until it has slept once, it cannot tell that the kernel counts its sleeps.
        thread::sleep(Duration::from_micros(1));
        let mut now = Instant::now();
        let (mut idle_since, mut may_poll) = (now, false);
        loop {
            let mut state = self.state.lock();
            let job = state.jobs.pop_front();
            if job.is_none() && outputs.is_empty() {
                if state.closed {
                    return;
                }
                if std::mem::take(&mut may_poll)
                    && let Some(time) = polling::workers::poll_time()
                    && !self.has_poller.swap(true, Relaxed)
                {
                    drop(state);
                    polling::workers::poll_for(time, || !self.has_poller.load(Relaxed));
                    self.has_poller.store(false, Relaxed);
                    now = Instant::now();
                    continue;
                }
                match state.idle.iter().position(|idle| idle.id() == me.id()) {
                    None => {
                        state.idle.push(me.clone());
                        idle_since = now;
                    }
                    // Nobody counts on it, since it is taken from that list before it is woken.
                    Some(at) if now - idle_since >= IDLE_MAX => {
                        state.idle.remove(at);
                        state.threads -= 1;
                        return;
                    }
                    Some(_) => {}
                }
                drop(state);
                thread::park_timeout(IDLE_MAX);
                now = Instant::now();
                continue;
            }
            // A thread that has woken by itself is still listed.
            state.idle.retain(|idle| idle.id() != me.id());
            let has_backlog = state.jobs.len() > BATCH_MAX && state.working() < 2;
            state.last_activity = now;
            may_poll = W::POLLS;
            drop(state);
            // The next job must not wait for the end of one that may take minutes.
            if has_backlog || self.work.is_unbounded() {
                self.wake_one();
            }

            let is_batch_due = job.is_none_or(|(since, job)| {
                let (progress, sleeps) = (|rows| lane.note_progress(rows), Sleeps::so_far());
                if let Some(output) = lane.watch(|| self.work.run(job, &progress)) {
                    outputs.push(output);
                    oldest.get_or_insert(since);
                }
                let began = now;
                now = Instant::now();
                let slow = now - began > SLOW;
                if slow {
                    self.follow_slow_job(sleeps.may_have_grown(), now);
                }
                slow || outputs.len() >= W::OUTPUTS_MAX || W::are_large(&outputs)
            });
            if let Some(since) = oldest.take_if(|_| is_batch_due) {
                self.work.deliver(since, std::mem::take(&mut outputs));
            }
        }
    }
}

/// Aborts the process if a job panics. The lost job would keep its place in the core's window
/// for ever, and its client would never be answered.
pub(crate) fn abort_on_panic(serve: impl FnOnce()) {
    if catch_unwind(AssertUnwindSafe(serve)).is_err() {
        messages::say("tidemark: a thread that reads the state panicked: start the node again");
        std::process::abort();
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::process::ExitStatusExt;
    use std::process::Command;

    use rustix::process::{Resource, Rlimit, Signal, setrlimit};

    use super::*;

    struct Faulty;

    impl Work for Faulty {
        type Job = ();
        type Output = ();

        fn run(&self, (): (), _: &dyn Fn(usize)) -> Option<()> {
            panic!("a bug");
        }

        fn deliver(&self, _: Instant, _: Vec<()>) {}
    }

    type Job = Box<dyn FnOnce(&dyn Fn(usize)) + Send>;

    struct Calls {
        is_unbounded: bool,
    }

    impl Work for Calls {
        type Job = Job;
        type Output = ();

        fn run(&self, job: Job, progress: &dyn Fn(usize)) -> Option<()> {
            job(progress);
            None
        }

        fn is_unbounded(&self) -> bool {
            self.is_unbounded
        }

        fn deliver(&self, _: Instant, _: Vec<()>) {}
    }

    #[test]
    fn two_long_jobs_of_one_round_run_side_by_side() {
        let helpers = (&Watchdog::default(), &Standby::start().unwrap());
        let mut scans = Pool::new("scan", 2, Calls { is_unbounded: true }, helpers, 1);
        let ((_resume, resumed), (report, reported)) = (mpsc::channel::<()>(), mpsc::channel());
        scans.push(Box::new(move |_| _ = resumed.recv()));
        scans.push(Box::new(move |_| _ = report.send(())));
        scans.submit(Instant::now());
        reported.recv_timeout(crate::fixture::PATIENCE).unwrap();
    }

    /// Runs 400 jobs of one round, and returns how many threads that has started, and how many may compute.
    fn threads_for(job: fn()) -> (usize, usize) {
        let helpers = (&Watchdog::default(), &Standby::start().unwrap());
        let mut pool = Pool::new("jobs", 1000, Calls { is_unbounded: false }, helpers, u64::MAX);
        let ended = Arc::new(std::sync::atomic::AtomicUsize::new(0));
        for ended in std::iter::repeat_n(ended.clone(), 400) {
            pool.push(Box::new(move |_| {
                job();
                ended.fetch_add(1, Relaxed);
            }));
        }
        pool.submit(Instant::now());
        while ended.load(Relaxed) < 400 {
            thread::sleep(Duration::from_millis(1));
        }
        let threads = pool.shared.state.lock().threads;
        (threads, pool.shared.computing_max)
    }

    /// No job ends, and the test says what the pool's threads would. So every count is exact.
    #[test]
    fn only_jobs_that_sleep_get_many_threads() {
        let helpers = (&Watchdog::default(), &Standby::start().unwrap());
        let mut pool = Pool::new("jobs", 1000, Calls { is_unbounded: false }, helpers, u64::MAX);
        Arc::get_mut(&mut pool.shared).unwrap().computing_max = 3;
        let (shared, (report, reported), mut resumes) =
            (pool.shared.clone(), mpsc::channel(), Vec::new());
        let mut submit = |count, now| {
            for _ in 0..count {
                let ((resume, resumed), report) = (mpsc::channel::<()>(), report.clone());
                resumes.push(resume);
                pool.push(Box::new(move |_| {
                    _ = report.send(());
                    _ = resumed.recv();
                }));
            }
            pool.submit(now);
        };
        let expect_threads = |new, all| {
            (0..new).for_each(|_| reported.recv_timeout(crate::fixture::PATIENCE).unwrap());
            let state = shared.state.lock();
            assert_eq!(state.threads, all);
            state.last_activity
        };

        submit(20, Instant::now());
        (0..10).for_each(|_| shared.follow_slow_job(false, Instant::now() + 2 * SLOW));
        let last_activity = expect_threads(3, 3);
        submit(1, last_activity + 2 * SLOW);
        expect_threads(0, 3);

        shared.follow_slow_job(true, Instant::now() + Duration::from_hours(1));
        let last_activity = expect_threads(2, 5);
        submit(1, last_activity + 2 * SLOW);
        expect_threads(1, 6);
    }

    #[test]
    fn the_threads_tell_a_job_that_sleeps_from_one_that_computes() {
        let (sleeping, max) = threads_for(|| thread::sleep(Duration::from_millis(50)));
        assert!(sleeping > max, "{sleeping}");
        let compute = || {
            let ends = Instant::now() + 3 * SLOW;
            while Instant::now() < ends {}
        };
        // Several threads may find room for one more at once, and a page fault may sleep.
        assert!((0..20).map(|_| threads_for(compute)).any(|(threads, max)| threads < 2 * max));
    }

    #[test]
    fn a_fed_job_behind_one_that_hangs_gets_a_thread_of_its_own() {
        let helpers = (&Watchdog::default(), &Standby::start().unwrap());
        let mut pool = Pool::new("fed", 8, Calls { is_unbounded: false }, helpers, u64::MAX);
        let (feeder, (report, reported), mut resumes) =
            (pool.feeder(), mpsc::channel(), Vec::new());
        for _ in 0..8 {
            let ((resume, resumed), report) = (mpsc::channel::<()>(), report.clone());
            resumes.push(resume);
            feeder.submit(Box::new(move |_| {
                report.send(()).unwrap();
                _ = resumed.recv();
            }));
        }
        let (ends, mut begun) = (Instant::now() + crate::fixture::PATIENCE, 0);
        while begun < 8 {
            assert!(Instant::now() < ends, "only {begun} jobs have begun");
            pool.submit(Instant::now());
            begun += usize::from(reported.recv_timeout(IN_LINE_MAX).is_ok());
        }
    }

    /// None of the pools may have a thread.
    #[test]
    fn a_long_scan_on_the_standby_lets_writes_pass_and_other_scans_wait() {
        let helpers = (&Watchdog::default(), &Standby::start().unwrap());
        let [mut scans, mut drafts, mut writes] = [true, true, false]
            .map(|is_unbounded| Pool::new("none", 0, Calls { is_unbounded }, helpers, 1));
        let ((resume, resumed), (report, reported)) = (mpsc::channel(), mpsc::channel());
        let reports = |name| {
            let report = report.clone();
            move |_: &dyn Fn(usize)| report.send(name).unwrap()
        };
        let end_scan = reports("scan");
        scans.push(Box::new(move |progress| {
            resumed.recv().unwrap();
            progress(1);
            end_scan(progress);
        }));
        scans.submit(Instant::now());
        drafts.push(Box::new(reports("draft")));
        drafts.submit(Instant::now());
        writes.push(Box::new(reports("write")));
        writes.push(Box::new(reports("write")));
        writes.submit(Instant::now());
        resume.send(()).unwrap();
        let order: Vec<_> = reported.iter().take(4).collect();
        assert_eq!(order, ["write", "write", "scan", "draft"]);
    }

    /// The test runs itself again as a child process, which is the one that must abort.
    #[test]
    fn a_job_that_panics_ends_the_process() {
        const DOOMED: &str = "TIDEMARK_TEST_DOOMED";
        if std::env::var_os(DOOMED).is_some() {
            setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) }).unwrap();
            let helpers = (&Watchdog::default(), &Standby::start().unwrap());
            let mut pool = Pool::new("faulty", 1, Faulty, helpers, 1);
            pool.push(());
            pool.submit(Instant::now());
            return thread::sleep(crate::fixture::PATIENCE);
        }
        let mut doomed = Command::new(std::env::current_exe().unwrap());
        let ended = doomed.arg("a_job_that_panics").env(DOOMED, "").output().unwrap();
        assert_eq!(ended.status.signal(), Some(Signal::ABORT.as_raw()), "{ended:?}");
    }
}
