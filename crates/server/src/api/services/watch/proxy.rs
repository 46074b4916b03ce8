//! Recognises etcd's gRPC proxy, which may not watch while users are on.
//!
//! The proxy puts all its clients' watches on one stream, with the token of the first. So a node could not end one user's
//! watch when that user loses the right. The proxy also drops a watch's denial, and its clients then wait for events for ever.
//!
//! Two refusals do reach them: that of [its probe](is_probe) ends the watches that it has, and that of
//! [its count](precedes_watch) fails a new one. A direct client can look like the proxy's stream, so the watchers there are
//! judged as any others are.

use tidemark_core::Failure;
use tidemark_etcd::pb::{RangeRequest, WatchCreateRequest};
use tidemark_kv::auth::Policy;

use super::library::Library;

/// Whether users are known to be on. A node that cannot read them must not dismiss a proxy that the others serve.
pub(in crate::api) fn is_barred_by(policy: &Policy) -> bool {
    policy.is_on() && policy.is_readable()
}

/// Whether this is the watch by which the proxy looks for a leader. It asks again whenever that ends.
pub(super) fn is_probe(request: &WatchCreateRequest) -> bool {
    request.key == "__lostleader" && request.start_revision == i64::MAX - 2
}

/// Why the proxy's count is refused.
pub(in crate::api) fn refusal() -> Failure {
    let why = "etcd's gRPC proxy shares watches among users, so it cannot watch while users are on: watch at the nodes. \
               A direct client gets this only if it lacks the metadata client-api-version";
    Failure::Rejected(why.to_owned())
}

/// Whether this is the count by which the proxy checks each new watcher's right. It passes on any error of that.
pub(in crate::api) fn precedes_watch(range: &RangeRequest) -> bool {
    let check = || RangeRequest {
        key: range.key.clone(),
        range_end: range.range_end.clone(),
        serializable: true,
        count_only: true,
        limit: 1,
        ..Default::default()
    };
    range.count_only && *range == check()
}

/// What one stream has shown of its client. The proxy's requires no leader, and sets two options on every watcher.
pub(in crate::api) struct ProxySigns {
    pub library: Library,
    differs_from_proxy: bool,
}

impl ProxySigns {
    pub fn new(library: Library, needs_leader: bool) -> Self {
        Self { library, differs_from_proxy: needs_leader }
    }

    pub fn note(&mut self, request: &WatchCreateRequest) {
        self.differs_from_proxy |= !(request.prev_kv && request.progress_notify);
    }

    pub fn may_be_proxy(&self) -> bool {
        self.library == Library::BareGo && !self.differs_from_proxy
    }

    /// The error that ends the stream. The proxy would drop that of a removed or a full node, so it is told to resume.
    pub fn ending(&self, why: Failure) -> Failure {
        match why {
            Failure::Rejected(_) | Failure::Overloaded if self.may_be_proxy() => {
                Failure::Unavailable(why.to_string())
            }
            why => why,
        }
    }
}
