//! Says which open calls a tick must look at, so that a call costs nothing while it only waits.
//!
//! The schedule is kept by handle, and a handle is reused as soon as its call has ended. Nothing is
//! ever taken back, so a handle may come up early, or for no call. A look at a call must therefore be
//! harmless at any time. In return, all the calls that use a handle between two ticks share one entry.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::task::{Wake, Waker};

use crate::call::CallHandle;

pub(super) struct Schedule {
    /// The tick for which each handle was last entered.
    entered_for: Vec<u64>,
    due: BTreeMap<u64, Vec<CallHandle>>,
    wake: Sender<CallHandle>,
    woken: Receiver<CallHandle>,
}

impl Schedule {
    pub fn new() -> Self {
        let (wake, woken) = channel();
        Self { entered_for: Vec::new(), due: BTreeMap::new(), wake, woken }
    }

    /// Makes a handle due at a tick that is still to come.
    pub fn enter(&mut self, handle: CallHandle, tick: u64) {
        if handle >= self.entered_for.len() {
            self.entered_for.resize(handle + 1, 0);
        }
        if std::mem::replace(&mut self.entered_for[handle], tick) != tick {
            self.due.entry(tick).or_default().push(handle);
        }
    }

    /// A waker with which any thread can make a handle due at the next tick.
    pub fn waker(&self, handle: CallHandle) -> Waker {
        Arc::new(CallWaker { handle, wake: self.wake.clone() }).into()
    }

    /// The handles that are due, in order and each once. Call it for every tick.
    pub fn take_due(&mut self, now: u64) -> Vec<CallHandle> {
        let mut due = self.due.remove(&now).unwrap_or_default();
        assert!(self.due.keys().next().is_none_or(|next| *next > now), "a tick was skipped");
        due.extend(self.woken.try_iter());
        due.sort_unstable();
        due.dedup();
        due
    }
}

struct CallWaker {
    handle: CallHandle,
    wake: Sender<CallHandle>,
}

impl Wake for CallWaker {
    fn wake(self: Arc<Self>) {
        // This fails only once the node has stopped.
        let _ = self.wake.send(self.handle);
    }
}
