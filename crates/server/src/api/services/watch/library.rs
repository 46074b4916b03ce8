//! Tells the clients' libraries apart, since each has its own way to miss the end of a watcher.

use http::HeaderMap;
use http::header::USER_AGENT;
use tidemark_etcd::pb::WatchCreateRequest;

/// The gRPC library with which a call was made.
#[derive(Clone, Copy, PartialEq)]
pub(in crate::api) enum Library {
    Go,
    Node,
    Other,
}

impl Library {
    pub fn of(headers: &HeaderMap) -> Self {
        match headers.get(USER_AGENT).and_then(|it| it.to_str().ok()) {
            Some(agent) if agent.contains("grpc-go") => Self::Go,
            Some(agent) if agent.contains("grpc-node-js") => Self::Node,
            _ => Self::Other,
        }
    }

    /// Whether the client needs a new stream after this watcher has been denied.
    ///
    /// Node's `etcd3` resumes its watchers one by one, always with `progress_notify`, and sends no more after a denial.
    /// The rest would wait for ever. Their stream must end as `OK`, since an error can overtake the denial in that library.
    pub fn stalls_after_denial_of(self, request: &WatchCreateRequest) -> bool {
        self == Self::Node && request.progress_notify && request.start_revision != 0
    }
}
