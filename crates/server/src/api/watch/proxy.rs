//! Tells etcd's gRPC proxy from a direct client.
//!
//! The proxy passes on no error of a watch but "compacted". After any other, its clients wait for events for ever.
//! A direct client must be told the true cause. The proxy's streams are those of any Go client that sets `prev_kv` and
//! `progress_notify`, so only its connection gives it away, by the *probe*: the watch with which it notices the loss of
//! the leader. While users are on that is refused, and the proxy repeats it ten times a second, at each node in turn.

use std::time::Duration;

use tidemark_etcd::pb::WatchCreateRequest;
use tokio::time::sleep;

use crate::api::requester::Requester;

/// Where a probe starts. Its key depends on the proxy's namespace.
const PROBE_REVISION: i64 = i64::MAX - 2;
const PROBE_INTERVAL: Duration = Duration::from_millis(100);
/// How many intervals a stream waits for a probe, in all. Counting them lets no pause of this node use them up.
const INTERVALS_MAX: u8 = 50;

/// What one stream has shown of its client.
pub(super) struct ProxySigns {
    pub is_go: bool,
    lacks_options: bool,
    intervals_waited: u8,
}

impl ProxySigns {
    pub fn new(is_go: bool) -> Self {
        Self { is_go, lacks_options: false, intervals_waited: 0 }
    }

    pub fn note(&mut self, who: &Requester, request: &WatchCreateRequest) {
        self.lacks_options |= !(request.prev_kv && request.progress_notify);
        if request.start_revision == PROBE_REVISION {
            who.note_proxy();
        }
    }

    pub fn may_be_proxy(&self) -> bool {
        self.is_go && !self.lacks_options
    }

    /// On a new connection, the proxy may resume its watchers before its first probe.
    pub async fn await_probe(&mut self, who: &Requester) {
        while self.may_be_proxy() && !who.is_proxy() && self.intervals_waited < INTERVALS_MAX {
            self.intervals_waited += 1;
            Box::pin(sleep(PROBE_INTERVAL)).await;
        }
    }
}
