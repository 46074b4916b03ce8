//! Tells the clients' libraries apart, since each has its own way to miss the end of a watcher.

use http::header::USER_AGENT;
use http::{HeaderMap, HeaderName};
use tidemark_etcd::pb::WatchCreateRequest;

/// etcd's Go client sends this metadata with every call, from an interceptor.
const GO_CLIENT_KEY: &str = "client-api-version";

/// The gRPC library with which a call was made.
#[derive(Clone, Copy, PartialEq)]
pub(in crate::api) enum Library {
    /// etcd's Go client.
    Go,
    /// Go's gRPC library without that client's interceptors. etcd's gRPC proxy replaces them by its own.
    BareGo,
    Node,
    Other,
}

impl Library {
    pub fn of(headers: &HeaderMap) -> Self {
        match headers.get(USER_AGENT).and_then(|it| it.to_str().ok()) {
            Some(agent) if agent.contains("grpc-go") => {
                if headers.contains_key(const { HeaderName::from_static(GO_CLIENT_KEY) }) {
                    Self::Go
                } else {
                    Self::BareGo
                }
            }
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
