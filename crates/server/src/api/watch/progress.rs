//! Has a majority confirm the current revision before a stream reports its progress.
//!
//! The confirmation is a linearizable read that begins after the report fell due. A node without
//! a majority cannot complete one, and so its streams report nothing until the majority is back.

use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::BoxFuture;

use crate::api::service::Service;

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
#[derive(Default)]
pub(super) struct Confirmations {
    /// What the next read will confirm. A read that has already begun may be too old for it.
    waiting: Due,
    reading: Option<(Due, BoxFuture<'static, u64>)>,
}

impl Confirmations {
    pub fn add(&mut self, due: Due) {
        self.waiting.requested |= due.requested;
        self.waiting.periodic |= due.periodic;
    }

    pub fn start_if_due(&mut self, service: &Arc<Service>) {
        if self.reading.is_some() || self.waiting == Due::default() {
            return;
        }
        let service = Arc::clone(service);
        let read = async move {
            loop {
                match service.latest_revision().await {
                    Ok(revision) => return revision,
                    Err(_) => tokio::time::sleep(RETRY_PAUSE).await,
                }
            }
        };
        self.reading = Some((std::mem::take(&mut self.waiting), Box::pin(read)));
    }

    /// Waits for the read that is under way, and returns what it confirms and its revision.
    /// Cancelling this loses nothing.
    pub async fn next(&mut self) -> (Due, u64) {
        let Some((due, read)) = &mut self.reading else { return pending().await };
        let confirmed = (*due, read.await);
        self.reading = None;
        confirmed
    }
}
