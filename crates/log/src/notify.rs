//! Lets one thread tell another that there is work.

use std::sync::Condvar;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use crate::mutex::Mutex;

/// Wakes one waiting thread. If the thread is not waiting, its next wait returns at once.
#[derive(Debug, Default)]
pub(crate) struct Notify {
    /// This changes only under the lock below. A thread that polls reads it without.
    notified: AtomicBool,
    asleep: Mutex<bool>,
    condvar: Condvar,
}

const UNPOISONED: &str = "nothing can panic under a wakeup's lock";

impl Notify {
    pub fn notify(&self) {
        let mut asleep = self.asleep.lock();
        self.notified.store(true, Relaxed);
        // Waking costs a system call, and under load nobody is asleep.
        if std::mem::take(&mut *asleep) {
            drop(asleep);
            self.condvar.notify_one();
        }
    }

    pub fn wait(&self, deadline: Option<Instant>) {
        let mut asleep = self.asleep.lock();
        *asleep = true;
        let silent = |_: &mut bool| !self.notified.load(Relaxed);
        let mut asleep = match deadline.map(|at| at.saturating_duration_since(Instant::now())) {
            Some(time) => {
                self.condvar.wait_timeout_while(asleep, time, silent).expect(UNPOISONED).0
            }
            None => self.condvar.wait_while(asleep, silent).expect(UNPOISONED),
        };
        *asleep = false;
        self.notified.store(false, Relaxed);
    }

    /// Like [`Self::wait`], but does not sleep during the first `poll_time`.
    pub fn poll_and_wait(&self, poll_time: Duration, deadline: Option<Instant>) {
        let began = Instant::now();
        let time =
            deadline.map_or(poll_time, |at| poll_time.min(at.saturating_duration_since(began)));
        while !self.notified.load(Relaxed) && began.elapsed() < time {
            (0..32).for_each(|_| std::hint::spin_loop());
            std::thread::yield_now();
        }
        self.wait(deadline);
    }
}

#[test]
fn polling_ends_at_a_notice_or_at_the_deadline() {
    let notify = Notify::default();
    notify.poll_and_wait(Duration::MAX, Some(Instant::now() + Duration::from_millis(1)));
    std::thread::scope(|scope| {
        scope.spawn(|| notify.notify());
        notify.poll_and_wait(Duration::MAX, None);
    });
    assert!(!notify.notified.load(Relaxed), "the wait has taken the notice");
}
