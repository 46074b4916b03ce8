//! Recognises the watches of etcd's gRPC proxy, which are not served while users are on.
//!
//! The proxy puts all its clients' watches on one stream, with the token of the first. So a node could not end one user's
//! watch when that user loses the right. The proxy also passes on no error of a watch but "compacted". After any other, its
//! clients wait for events for ever.
//!
//! It is known by [its library](Library::BareGo), and by the form of its requests. A direct client that has both counts as
//! the proxy, and is told which metadata sets it apart.

use tidemark_core::Failure;
use tidemark_etcd::pb::{RangeRequest, WatchCreateRequest};

use super::library::Library;

/// Why the proxy's watches are refused.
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
