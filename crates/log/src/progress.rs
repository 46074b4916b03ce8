//! Tracks which tickets are written and durable, and wakes those who wait for them.

use std::collections::VecDeque;

use crate::mutex::Mutex;
use crate::{Error, Notice, Result, Ticket};

/// What an operation can be waited for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Stage {
    Written,
    Durable,
}

/// Is called once: with `Ok` when its ticket is reached, or with the error that ended the log.
pub(crate) type Callback = Box<dyn FnOnce(Result<()>) + Send>;

/// Orders waiters by ticket, and then by arrival. It also names one in order to cancel it.
pub(crate) type WaiterKey = (Ticket, u64);

#[derive(Default)]
pub(crate) struct Progress(Mutex<State>);

#[derive(Default)]
struct State {
    /// For each [`Stage`], the highest ticket that has reached it.
    reached: [Ticket; 2],
    /// In the order of their keys. Nearly all arrive in that order.
    waiters: [VecDeque<(WaiterKey, Callback)>; 2],
    arrivals: u64,
    stalled: bool,
    /// Why no further ticket will be reached.
    end: Option<Error>,
}

impl State {
    fn outcome(&self, stage: Stage, ticket: Ticket) -> Option<Result<()>> {
        if ticket <= self.reached[stage as usize] {
            Some(Ok(()))
        } else {
            self.end.clone().map(Err)
        }
    }
}

impl Progress {
    pub fn reached(&self, stage: Stage) -> Ticket {
        self.0.lock().reached[stage as usize]
    }

    pub fn is_stalled(&self) -> bool {
        self.0.lock().stalled
    }

    /// Fails once the log has failed or closed.
    pub fn check_open(&self) -> Result<()> {
        self.0.lock().end.clone().map_or(Ok(()), Err)
    }

    /// `None` while the ticket may still be reached.
    pub fn outcome(&self, stage: Stage, ticket: Ticket) -> Option<Result<()>> {
        self.0.lock().outcome(stage, ticket)
    }

    /// Keeps `callback` until the outcome is known. If it is known already, calls it at once.
    pub fn add_waiter(
        &self,
        stage: Stage,
        ticket: Ticket,
        callback: Callback,
    ) -> Option<WaiterKey> {
        let mut state = self.0.lock();
        if let Some(outcome) = state.outcome(stage, ticket) {
            drop(state);
            callback(outcome);
            return None;
        }
        state.arrivals += 1;
        let key = (ticket, state.arrivals);
        let waiters = &mut state.waiters[stage as usize];
        if waiters.back().is_none_or(|last| last.0 < key) {
            waiters.push_back((key, callback));
        } else {
            waiters.insert(waiters.partition_point(|it| it.0 < key), (key, callback));
        }
        Some(key)
    }

    pub fn cancel(&self, stage: Stage, key: WaiterKey) {
        let mut state = self.0.lock();
        let waiters = &mut state.waiters[stage as usize];
        let callback = waiters.binary_search_by_key(&key, |it| it.0).map(|at| waiters.remove(at));
        drop(state);
        // It may own anything, so it is dropped outside the lock.
        drop(callback);
    }

    /// Records a notice, and returns whether to pass it on to the host. A stall is not passed on if
    /// its operation has become durable since the watchdog checked.
    pub fn observe(&self, notice: &Notice) -> bool {
        match notice {
            Notice::Written { ticket } => self.advance(Stage::Written, *ticket),
            Notice::Durable { ticket } => self.advance(Stage::Durable, *ticket),
            Notice::Failed(error) => self.end(error),
            Notice::Stalled { ticket, .. } => {
                let mut state = self.0.lock();
                state.stalled = *ticket > state.reached[Stage::Durable as usize];
                return state.stalled;
            }
            _ => {}
        }
        true
    }

    /// Fails all who wait, now or later, for a ticket that has not been reached.
    pub fn end(&self, error: &Error) {
        let mut state = self.0.lock();
        state.end.get_or_insert_with(|| error.clone());
        let waiters = std::mem::take(&mut state.waiters);
        drop(state);
        for (_, callback) in waiters.into_iter().flatten() {
            callback(Err(error.clone()));
        }
    }

    fn advance(&self, stage: Stage, ticket: Ticket) {
        let mut state = self.0.lock();
        state.reached[stage as usize] = ticket;
        state.stalled &= stage != Stage::Durable;
        let waiters = &mut state.waiters[stage as usize];
        let due: Vec<_> = waiters.drain(..waiters.partition_point(|it| it.0.0 <= ticket)).collect();
        drop(state);
        for (_, callback) in due {
            callback(Ok(()));
        }
    }
}

impl std::fmt::Debug for Progress {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Progress").field("reached", &self.0.lock().reached).finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::time::Duration;

    use super::*;

    #[test]
    fn waiters_hear_once_in_the_order_of_their_tickets() {
        let (progress, (sender, heard)) = (Progress::default(), mpsc::channel());
        let wait_for = |ticket| {
            let sender = sender.clone();
            let callback =
                move |outcome: Result<()>| sender.send((ticket, outcome.is_ok())).unwrap();
            progress.add_waiter(Stage::Durable, Ticket(ticket), Box::new(callback))
        };
        let keys = [3, 1, 2, 4].map(wait_for);
        progress.cancel(Stage::Durable, keys[2].unwrap());
        progress.observe(&Notice::Written { ticket: Ticket(4) });
        progress.observe(&Notice::Durable { ticket: Ticket(3) });
        progress.end(&Error::Closed);
        assert_eq!([2, 5].map(wait_for), [None, None]);
        let expected = [(1, true), (3, true), (4, false), (2, true), (5, false)];
        assert_eq!(heard.try_iter().collect::<Vec<_>>(), expected);
    }

    #[test]
    fn a_stall_that_has_already_ended_is_not_reported() {
        let progress = Progress::default();
        let stall = Notice::Stalled { ticket: Ticket(1), waited: Duration::ZERO };
        assert!(progress.observe(&stall) && progress.is_stalled());
        progress.observe(&Notice::Durable { ticket: Ticket(1) });
        assert!(!progress.is_stalled() && !progress.observe(&stall));
    }
}
