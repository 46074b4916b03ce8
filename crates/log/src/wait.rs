//! Waiting for the log, from a task of any runtime or from a plain thread.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use crate::progress::{Stage, WaiterKey};
use crate::workers::Shared;
use crate::{Error, Result, Ticket};

/// Something that the log will reach. Await it on any runtime, or block on it with
/// [`wait`](Self::wait).
///
/// It fails if the log fails or closes first. Dropping it cancels only the waiting.
#[derive(Debug)]
#[must_use = "it does nothing until it is awaited or waited for"]
pub struct Wait {
    shared: Arc<Shared>,
    goal: Goal,
    /// The entry under which the latest poll left its waker.
    registered: Option<(Stage, WaiterKey)>,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Goal {
    Ticket(Stage, Ticket),
    Room,
}

impl Wait {
    pub(crate) fn new(shared: Arc<Shared>, goal: Goal) -> Self {
        Self { shared, goal, registered: None }
    }

    /// Blocks this thread until the outcome is known.
    ///
    /// In one of the log's own callbacks, it fails with [`Error::WouldDeadlock`] rather than block.
    pub fn wait(mut self) -> Result<()> {
        self.block(None).expect("only a deadline ends the wait early")
    }

    /// As [`wait`](Self::wait), but gives up and returns `None` after `timeout`.
    pub fn wait_timeout(&mut self, timeout: Duration) -> Option<Result<()>> {
        self.block(Instant::now().checked_add(timeout))
    }

    fn block(&mut self, deadline: Option<Instant>) -> Option<Result<()>> {
        let waker = Waker::from(Arc::new(Unparker(thread::current())));
        loop {
            if let Poll::Ready(outcome) = self.poll_with(&waker) {
                return Some(outcome);
            }
            if self.shared.is_own_thread() {
                return Some(Err(Error::WouldDeadlock));
            }
            match deadline {
                Some(at) => thread::park_timeout(at.checked_duration_since(Instant::now())?),
                None => thread::park(),
            }
        }
    }

    fn poll_with(&mut self, waker: &Waker) -> Poll<Result<()>> {
        self.unregister();
        let Shared { progress, engine, .. } = &*self.shared;
        let (stage, ticket) = match self.goal {
            Goal::Ticket(stage, ticket) => {
                if let Some(outcome) = progress.outcome(stage, ticket) {
                    return Poll::Ready(outcome);
                }
                (stage, ticket)
            }
            Goal::Room => {
                // The queue shrinks just before each `Written`. The ticket is read first, so that
                // a write between the two reads still wakes us.
                let next = Ticket(progress.reached(Stage::Written).0 + 1);
                progress.check_open()?;
                if engine.queued_bytes() < engine.config.queue_bytes_max {
                    return Poll::Ready(Ok(()));
                }
                (Stage::Written, next)
            }
        };
        let waker = waker.clone();
        let key = progress.add_waiter(stage, ticket, Box::new(move |_| waker.wake()));
        self.registered = key.map(|key| (stage, key));
        Poll::Pending
    }

    fn unregister(&mut self) {
        if let Some((stage, key)) = self.registered.take() {
            self.shared.progress.cancel(stage, key);
        }
    }
}

impl Future for Wait {
    type Output = Result<()>;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Result<()>> {
        self.get_mut().poll_with(context.waker())
    }
}

impl Drop for Wait {
    fn drop(&mut self) {
        self.unregister();
    }
}

struct Unparker(Thread);

impl Wake for Unparker {
    fn wake(self: Arc<Self>) {
        self.0.unpark();
    }
}
