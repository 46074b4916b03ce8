//! Lets one thread tell another that there is work.

use std::sync::Condvar;
use std::time::Instant;

use crate::mutex::Mutex;

/// Wakes one waiting thread. If the thread is not waiting, its next wait returns at once.
#[derive(Debug, Default)]
pub(crate) struct Notify {
    state: Mutex<NotifyState>,
    condvar: Condvar,
}

#[derive(Debug, Default)]
struct NotifyState {
    notified: bool,
    asleep: bool,
}

const UNPOISONED: &str = "nothing can panic under a wakeup's lock";

impl Notify {
    pub fn notify(&self) {
        let mut state = self.state.lock();
        state.notified = true;
        // Waking costs a system call, and under load nobody is asleep.
        if std::mem::take(&mut state.asleep) {
            drop(state);
            self.condvar.notify_one();
        }
    }

    pub fn wait(&self, deadline: Option<Instant>) {
        let mut state = self.state.lock();
        state.asleep = true;
        let silent = |state: &mut NotifyState| !state.notified;
        let mut state = match deadline.map(|at| at.saturating_duration_since(Instant::now())) {
            Some(time) => self.condvar.wait_timeout_while(state, time, silent).expect(UNPOISONED).0,
            None => self.condvar.wait_while(state, silent).expect(UNPOISONED),
        };
        *state = NotifyState::default();
    }
}
