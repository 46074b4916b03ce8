//! Why a call failed, and what that says about a write.

use crate::{NOT_APPLIED, OUTCOME_UNKNOWN, Status};

/// etcd's refusals that come before it proposes a write. It has no common wording for them.
const ETCD_REFUSALS: [&str; 15] = [
    "etcdserver: permission denied",
    "etcdserver: user name is empty",
    "etcdserver: invalid auth token",
    "etcdserver: too many requests",
    "etcdserver: request is too large",
    "etcdserver: no leader",
    "etcdserver: mvcc: database space exceeded",
    "etcdserver: member not found",
    "etcdserver: Peer URLs already exists",
    "etcdserver: given member URLs are invalid",
    "etcdserver: can only promote a learner member",
    "etcdserver: can only promote a learner member which is in sync with leader",
    "etcdserver: unhealthy cluster",
    "etcdserver: re-configuration failed due to not enough started members",
    "etcdserver: bad leader transferee",
];

/// A call that did not return an answer.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CallError {
    /// The request never left this process, or the server's GOAWAY says that it was discarded unread.
    #[error("not sent: {0}")]
    NotSent(String),
    /// The request may have arrived, but the connection failed or the deadline passed.
    #[error("no answer: {0}")]
    NoAnswer(String),
    /// The server answered with an error.
    #[error(transparent)]
    Status(#[from] Status),
}

impl CallError {
    /// Whether a write that failed like this certainly did not happen. If not, it may have, and
    /// may yet.
    pub fn certainly_not_applied(&self) -> bool {
        match self {
            Self::NotSent(_) => true,
            Self::NoAnswer(_) => false,
            Self::Status(Status { message, .. }) => {
                ETCD_REFUSALS.contains(&message.as_str())
                    || (message.contains(NOT_APPLIED) && !message.contains(OUTCOME_UNKNOWN))
            }
        }
    }
}
