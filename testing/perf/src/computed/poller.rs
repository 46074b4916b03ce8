//! Answers the short reads of one FUSE mount when they are due, on the thread that receives them and without sleeping.
//!
//! A real disk costs its reader no wake-up to start a read, and needs none to end it. A thread for each read costs
//! three, and on a virtual machine each may take as long as the read should.

use std::collections::VecDeque;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::sync::mpsc::{Sender, channel};
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};

/// After its last answer, the thread looks for a request for this long before it sleeps.
const LINGER_TIME: Duration = Duration::from_micros(100);
/// A rare kind of request leaves the thread asleep with answers pending. Another thread looks for those this often.
const BACKSTOP_PAUSE: Duration = Duration::from_millis(5);
const HELPERS: usize = 8;

type Job = Box<dyn FnOnce() + Send>;
type Pending = Mutex<VecDeque<(Instant, Job)>>;

pub(super) struct Poller {
    fuse: OwnedFd,
    pending: Arc<Pending>,
    long_jobs: Sender<Job>,
}

impl Poller {
    /// One thread must receive all requests from `fuse`.
    pub fn start(fuse: OwnedFd) -> Self {
        let ((long_jobs, jobs), pending) = (channel::<Job>(), Arc::<Pending>::default());
        for jobs in std::iter::repeat_n(Arc::new(Mutex::new(jobs)), HELPERS) {
            thread::spawn(move || {
                std::iter::from_fn(|| jobs.lock().recv().ok()).for_each(|it| it())
            });
        }
        let overdue = pending.clone();
        thread::spawn(move || {
            loop {
                thread::sleep(BACKSTOP_PAUSE);
                answer_those_due(&overdue, Instant::now());
            }
        });
        Self { fuse, pending, long_jobs }
    }

    /// No answer may be due before an earlier one.
    pub fn answer_at(&self, due: Instant, answer: impl FnOnce() + Send + 'static) {
        self.pending.lock().push_back((due, Box::new(answer)));
    }

    /// Runs a job that would hold up the short reads on another thread.
    pub fn hand_over(&self, job: impl FnOnce() + Send + 'static) {
        self.long_jobs.send(Box::new(job)).expect("the helpers live as long as this");
    }

    /// Call this at the end of each request. It returns once there is another, or nothing to do.
    pub fn await_request(&self) {
        let mut busy_at = Instant::now();
        loop {
            let now = Instant::now();
            if answer_those_due(&self.pending, now) {
                busy_at = now;
            }
            let mut requests = [PollFd::new(&self.fuse, PollFlags::IN)];
            if poll(&mut requests, Some(&Timespec::default())) != Ok(0)
                || now > busy_at + LINGER_TIME
            {
                return;
            }
            // The kernel may have woken a reader on this core.
            thread::yield_now();
        }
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
