//! Has a majority confirm the current revision before a stream reports its progress.
//!
//! The confirmation is a linearizable read that begins after the report fell due. A node without
//! a majority cannot complete one, and so its streams report nothing until the majority is back.

use std::future::poll_fn;
use std::task::Poll;
use std::time::Duration;

use futures_util::future::BoxFuture;
use tokio::time::{Instant, Interval, MissedTickBehavior, interval_at, sleep};

use crate::api::watch_hub::WatchHub;

/// How often a quiet watcher that asked for it is told how far it has come.
const INTERVAL: Duration = Duration::from_secs(5);
/// The pause after a read that failed.
const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// The kinds of report that are due.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Due {
    /// The client has asked for one.
    pub requested: bool,
    /// The interval between reports has passed.
    pub periodic: bool,
}

/// One stream's reports that wait for a confirmation. One read at most is under way.
pub(super) struct Confirmations<'a> {
    hub: &'a WatchHub,
    /// A stream has a timer only while some watcher wants periodic reports.
    intervals: Option<Interval>,
    /// What the next read will confirm. A read that has already begun may be too old for it.
    waiting: Due,
    reading: Option<(Due, BoxFuture<'a, u64>)>,
}

impl<'a> Confirmations<'a> {
    pub fn new(hub: &'a WatchHub) -> Self {
        Self { hub, intervals: None, waiting: Due::default(), reading: None }
    }

    pub fn request(&mut self) {
        self.waiting.requested = true;
    }

    pub fn set_periodic(&mut self, is_wanted: bool) {
        let start = || {
            let mut intervals = interval_at(Instant::now() + INTERVAL, INTERVAL);
            intervals.set_missed_tick_behavior(MissedTickBehavior::Delay);
            intervals
        };
        self.intervals = is_wanted.then(|| self.intervals.take().unwrap_or_else(start));
    }

    /// Waits until a report is due and confirmed, and returns its kinds and the revision.
    /// Cancelling this loses nothing.
    pub async fn next(&mut self) -> (Due, u64) {
        poll_fn(|cx| {
            while self.intervals.as_mut().is_some_and(|it| it.poll_tick(cx).is_ready()) {
                self.waiting.periodic = true;
            }
            if self.reading.is_none() && self.waiting != Due::default() {
                self.reading =
                    Some((std::mem::take(&mut self.waiting), Box::pin(confirm(self.hub))));
            }
            let Some((due, read)) = &mut self.reading else { return Poll::Pending };
            let confirmed = (*due, std::task::ready!(read.as_mut().poll(cx)));
            self.reading = None;
            Poll::Ready(confirmed)
        })
        .await
    }
}

async fn confirm(hub: &WatchHub) -> u64 {
    loop {
        match hub.present_revision().await {
            Ok(revision) => return revision,
            Err(_) => sleep(RETRY_PAUSE).await,
        }
    }
}
