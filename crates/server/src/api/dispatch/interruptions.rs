//! The reasons for which the node ends a client's connection: it stops serving, or the budget evicts the connection.

use std::task::{Context, Poll};
use std::time::Duration;

use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use tokio::runtime::Handle;
use tokio::sync::{oneshot, watch};

use crate::api::dispatch::Dispatcher;

/// Time for a client that is alive to finish its calls and move to a new connection.
const EVICTION_NOTICE: Duration = Duration::from_secs(1);
pub(in crate::api) const EVICTED: &str = "memory is short, and it holds some that it does not use";

/// These seldom happen, so they are polled only when they have woken the connection's task.
pub(in crate::api) struct Interruptions<'a> {
    awaited: FuturesUnordered<BoxFuture<'a, Interruption>>,
    timers: &'a Handle,
}

enum Interruption {
    Stopping,
    Notice,
    Evicted,
}

impl<'a> Interruptions<'a> {
    pub fn new(dispatcher: &'a Dispatcher, stopping: &'a mut watch::Receiver<bool>) -> Self {
        let timers = &dispatcher.service.aside;
        let stop = stopping.wait_for(|stopping| *stopping).map(|_| Interruption::Stopping);
        let drop_out =
            dispatcher.service.backend.status.dropped_out().map(|()| Interruption::Stopping);
        let notice = dispatcher.account.until_evicted().map(|()| Interruption::Notice);
        Self {
            awaited: [stop.boxed(), drop_out.boxed(), notice.boxed()].into_iter().collect(),
            timers,
        }
    }

    /// Calls `send_away` if the client should finish its calls and leave. After an error, the connection must be
    /// closed at once.
    pub fn poll(
        &mut self,
        cx: &mut Context<'_>,
        mut send_away: impl FnMut(),
    ) -> Result<(), &'static str> {
        while let Poll::Ready(Some(interruption)) = self.awaited.poll_next_unpin(cx) {
            match interruption {
                Interruption::Stopping => {}
                Interruption::Notice => self.awaited.push(
                    sleep(self.timers, EVICTION_NOTICE).map(|()| Interruption::Evicted).boxed(),
                ),
                Interruption::Evicted => return Err(EVICTED),
            }
            send_away();
        }
        Ok(())
    }
}

/// Sleeps on a timer of another task, and for ever if that task's runtime ends.
///
/// A connection moves between runtimes, so a timer of its own could outlive the runtime that made it.
/// Tokio panics when such a timer is polled.
pub(in crate::api) async fn sleep(timers: &Handle, duration: Duration) {
    let (mut ring, rung) = oneshot::channel();
    timers.spawn(async move {
        if tokio::time::timeout(duration, ring.closed()).await.is_err() {
            let _ = ring.send(());
        }
    });
    if rung.await.is_err() {
        std::future::pending::<()>().await;
    }
}
