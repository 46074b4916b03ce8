//! Answers the short reads of one FUSE mount when they are due, on the threads that receive them and without sleeping.
//!
//! A real disk costs its reader no wake-up to start a read, and needs none to end it. A thread for each read costs
//! three, and on a virtual machine each may take as long as the read should. So one thread polls, and others join it only
//! while requests queue.

use std::cell::Cell;
use std::collections::VecDeque;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::mpsc::{Sender, channel};
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use rustix::event::{PollFd, PollFlags, Timespec, poll};

/// So many threads must receive the requests.
pub(super) const POLLING_THREADS: usize = 4;
/// After its last answer, the last thread looks for a request for this long before it sleeps.
const LINGER_TIME: Duration = Duration::from_micros(100);
/// A thread that has always found a request waiting for this long wakes another.
const BACKLOG_TIME: Duration = Duration::from_micros(150);
/// One of several rests after this long without such a backlog.
const CALM_TIME: Duration = Duration::from_millis(5);
/// A rare kind of request leaves a thread asleep with answers pending. Another thread looks for those this often.
const BACKSTOP_PAUSE: Duration = Duration::from_millis(5);
const HELPERS: usize = 8;

type Job = Box<dyn FnOnce() + Send>;
type Pending = Mutex<VecDeque<(Instant, Job)>>;

pub(super) struct Poller {
    fuse: OwnedFd,
    pending: Arc<Pending>,
    long_jobs: Sender<Job>,
    /// Whether a thread has gone to take a request. A second would sleep in the kernel, and be woken by the next reader.
    is_receiving: AtomicBool,
    crew: Mutex<Crew>,
    rest: Condvar,
}

struct Crew {
    awake: usize,
    changed_at: Instant,
}

impl Poller {
    pub fn start(fuse: OwnedFd) -> Self {
        let ((long_jobs, jobs), pending) = (channel::<Job>(), Arc::<Pending>::default());
        for jobs in std::iter::repeat_n(Arc::new(Mutex::new(jobs)), HELPERS) {
            thread::spawn(move || {
                std::iter::from_fn(|| jobs.lock().recv().ok()).for_each(|it| it());
            });
        }
        let overdue = pending.clone();
        thread::spawn(move || {
            loop {
                thread::sleep(BACKSTOP_PAUSE);
                answer_those_due(&overdue, Instant::now());
            }
        });
        let crew = Crew { awake: POLLING_THREADS, changed_at: Instant::now() }.into();
        Self { fuse, pending, long_jobs, is_receiving: false.into(), crew, rest: Condvar::new() }
    }

    /// Call this at the start of each request.
    pub fn note_received(&self) {
        self.is_receiving.store(false, SeqCst);
    }

    /// Answers must come about in the order in which they are due.
    pub fn answer_at(&self, due: Instant, answer: impl FnOnce() + Send + 'static) {
        self.pending.lock().push_back((due, Box::new(answer)));
    }

    /// Runs a job that would hold up the short reads on another thread.
    pub fn hand_over(&self, job: impl FnOnce() + Send + 'static) {
        self.long_jobs.send(Box::new(job)).expect("the helpers live as long as this");
    }

    /// Call this at the end of each request. It returns once this thread is to take the next.
    pub fn await_request(&self) {
        thread_local!(static CAUGHT_UP_AT: Cell<Option<Instant>> = const { Cell::new(None) });
        let mut busy_at = Instant::now();
        loop {
            let now = Instant::now();
            if answer_those_due(&self.pending, now) {
                busy_at = now;
            }
            let mut requests = [PollFd::new(&self.fuse, PollFlags::IN)];
            let has_request = poll(&mut requests, Some(&Timespec::default())) != Ok(0);
            let is_idle = !has_request && now > busy_at + LINGER_TIME;
            if has_request && CAUGHT_UP_AT.get().is_some_and(|it| it + BACKLOG_TIME < now) {
                CAUGHT_UP_AT.set(Some(now));
                self.wake_another(now);
            } else if !has_request && self.rest_if_spare(is_idle, now) {
                CAUGHT_UP_AT.set(Some(Instant::now()));
                continue;
            } else if !has_request {
                CAUGHT_UP_AT.set(Some(now).filter(|_| !is_idle));
            } else {
                CAUGHT_UP_AT.set(CAUGHT_UP_AT.get().or(Some(now)));
            }
            if (has_request || is_idle) && !self.is_receiving.swap(true, SeqCst) {
                return;
            }
            // The kernel may have woken a reader on this core.
            thread::yield_now();
        }
    }

    fn wake_another(&self, now: Instant) {
        let mut crew = self.crew.lock();
        crew.awake += usize::from(self.rest.notify_one());
        crew.changed_at = now;
    }

    /// Returns whether it has rested.
    fn rest_if_spare(&self, is_idle: bool, now: Instant) -> bool {
        let mut crew = self.crew.lock();
        let is_spare = crew.awake > 1 && (is_idle || crew.changed_at + CALM_TIME < now);
        if is_spare {
            *crew = Crew { awake: crew.awake - 1, changed_at: now };
            self.rest.wait(&mut crew);
        }
        is_spare
    }
}

/// Returns whether any were pending.
fn answer_those_due(pending: &Pending, now: Instant) -> bool {
    let were_pending = !pending.lock().is_empty();
    for (_, answer) in std::iter::from_fn(|| pending.lock().pop_front_if(|(due, _)| *due <= now)) {
        answer();
    }
    were_pending
}
