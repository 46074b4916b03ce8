//! Tells whether a stream may be that of etcd's gRPC proxy.
//!
//! The proxy passes on no error of a watch but "compacted". After any other, its clients wait for events for ever.
//! Its streams are those of a Go client that sets `prev_kv` and `progress_notify`, and requires no leader.
//! A direct client that does the same counts as the proxy: an error with the wrong cause does less harm than none.

use tidemark_etcd::pb::WatchCreateRequest;

/// What one stream has shown of its client.
pub(super) struct ProxySigns {
    pub is_go: bool,
    differs_from_proxy: bool,
}

impl ProxySigns {
    pub fn new(is_go: bool, needs_leader: bool) -> Self {
        Self { is_go, differs_from_proxy: needs_leader }
    }

    pub fn note(&mut self, request: &WatchCreateRequest) {
        self.differs_from_proxy |= !(request.prev_kv && request.progress_notify);
    }

    pub fn may_be_proxy(&self) -> bool {
        self.is_go && !self.differs_from_proxy
    }
}
