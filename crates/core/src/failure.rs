//! The errors that clients see.
//!
//! Each says whether a write certainly did not happen or may have happened. A write that may have
//! happened gets the gRPC code `UNKNOWN` and the words "outcome unknown", and no other error does,
//! apart from [those of locks](LockError) that have this code in etcd.
//!
//! Two other codes seem to fit better, but stock clients resend on both, which could apply a write
//! twice. gRPC's retry policies resend on `UNAVAILABLE`. etcd's Go client takes `DEADLINE_EXCEEDED`
//! or `CANCELLED` from a server for the timeout of one attempt, and resends even a write.

use serde::{Deserialize, Serialize};
use tidemark_etcd::Code;
use tidemark_kv::Refusal;

/// Why a request did not succeed. Its `Display` text is the gRPC message.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Failure {
    /// The key-value store refused the request.
    #[error(transparent)]
    Refused(#[from] Refusal),
    /// The request was not admitted, because a queue is full.
    #[error("tidemark: too many requests; not applied. Try again after a pause")]
    Overloaded,
    /// The reply would have this many bytes, which is more than was reserved for it. The client's
    /// node reserves that much and tries again, so a client sees this only if the reply keeps growing.
    #[error("tidemark: the reply outgrew the memory reserved for it; not applied. Try again")]
    ReplyTooLarge(usize),
    /// The request never reached a log, for the reason given: there is no leader, say. This is
    /// also the failure of a read that timed out.
    #[error("tidemark: {0}; not applied. Try again, or try another member")]
    Unavailable(String),
    /// The write may be in a log, and so may be committed now or later. The text says why we
    /// cannot tell.
    #[error("tidemark: {0}; outcome unknown. Resend it only if it is safe to repeat")]
    OutcomeUnknown(String),
    /// A change to the cluster that is unsafe or makes no sense, with the reason.
    #[error("tidemark: {0}; not applied")]
    Rejected(String),
    /// A change to the cluster was refused for a reason that etcd has too.
    #[error(transparent)]
    Member(#[from] MemberError),
    /// A call of the `Lock` or the `Election` service has failed for a reason that etcd has too.
    #[error(transparent)]
    Lock(#[from] LockError),
    /// A health check names a service that has no health of its own.
    #[error("unknown service")]
    NoSuchService,
    /// The request is not a gRPC call.
    #[error("tidemark: the content-type must be application/grpc; not applied")]
    NotGrpc,
    /// Refuses a call, or ends a watch, whose client requires a leader, in the words that it looks for.
    #[error("etcdserver: no leader")]
    NoLeader,
    /// The request cannot be decoded, or asks for the impossible.
    #[error("tidemark: {0}; not applied")]
    Invalid(String),
    /// The client cancelled the call, so nobody hears this.
    #[error("tidemark: the call was cancelled; not applied")]
    Abandoned,
    /// Ends the watch by which etcd's gRPC proxy looks for a leader. At this code, the proxy ends all its clients' watches.
    #[error("tidemark: etcd's gRPC proxy cannot watch while users are on; not applied")]
    ProxyDismissed,
    /// The request is over the limit of 1.5 MiB.
    #[error("etcdserver: request is too large")]
    TooLarge,
    /// A part of etcd's API that Tidemark does not have.
    #[error("tidemark: {0}; not applied")]
    NotServed(String),
}

impl Failure {
    /// The refusal that a leader has sent as this byte.
    pub(crate) fn of_refusal(byte: u8) -> Self {
        let unknown = || {
            Self::Rejected(format!(
                "the leader refused it for reason {byte}, which this version does not know"
            ))
        };
        Refusal::from_byte(byte).map_or_else(unknown, Self::Refused)
    }

    /// Why a call finds no room. Without a leader the node is full of calls that wait for one, and the
    /// client should try another member instead of slowing down.
    pub fn no_room(has_leader: bool) -> Self {
        if has_leader {
            Self::Overloaded
        } else {
            Self::Unavailable("this node has no leader, and no room for more calls to wait".into())
        }
    }

    /// Its gRPC status code.
    pub fn code(&self) -> Code {
        match self {
            Self::Refused(refusal) => Code::from_number(refusal.grpc_code().into()),
            Self::Overloaded | Self::ReplyTooLarge(_) => Code::ResourceExhausted,
            Self::Unavailable(_) | Self::NoLeader => Code::Unavailable,
            Self::Lock(LockError::DeadlineExceeded) => Code::DeadlineExceeded,
            Self::OutcomeUnknown(_) | Self::Lock(_) => Code::Unknown,
            Self::Rejected(_) => Code::FailedPrecondition,
            Self::Member(error) => error.code(),
            Self::NoSuchService => Code::NotFound,
            Self::ProxyDismissed => Code::Cancelled,
            Self::Invalid(_) | Self::NotGrpc | Self::Abandoned | Self::TooLarge => {
                Code::InvalidArgument
            }
            Self::NotServed(_) => Code::Unimplemented,
        }
    }
}

/// Why a change of the members or the leader was refused, in the exact words by which etcd's clients tell
/// these apart. A variant is sent between members as its place in this list, so new ones go last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum MemberError {
    /// No member has that id.
    #[error("etcdserver: member not found")]
    NotFound,
    /// A member has that peer address already.
    #[error("etcdserver: Peer URLs already exists")]
    PeerUrlExists,
    /// The new member has no peer URL, or a malformed one.
    #[error("etcdserver: given member URLs are invalid")]
    BadUrls,
    /// The member is a voter already.
    #[error("etcdserver: can only promote a learner member")]
    NotLearner,
    /// The learner has not caught up.
    #[error("etcdserver: can only promote a learner member which is in sync with leader")]
    LearnerNotReady,
    /// The voters that would be left and that answer are not a majority.
    #[error("etcdserver: unhealthy cluster")]
    Unhealthy,
    /// No voter would be left.
    #[error("etcdserver: re-configuration failed due to not enough started members")]
    NotEnoughStarted,
    /// The member that should lead is no voter.
    #[error("etcdserver: bad leader transferee")]
    BadTransferee,
}

impl MemberError {
    fn code(self) -> Code {
        match self {
            Self::NotFound => Code::NotFound,
            Self::BadUrls => Code::InvalidArgument,
            Self::Unhealthy => Code::Unavailable,
            Self::PeerUrlExists
            | Self::NotLearner
            | Self::LearnerNotReady
            | Self::NotEnoughStarted
            | Self::BadTransferee => Code::FailedPrecondition,
        }
    }
}

/// Why a call of the `Lock` or the `Election` service failed, in etcd's exact words. Members do not send these
/// to each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LockError {
    /// The caller's key was deleted while it waited, as happens when its lease ends.
    #[error("mutex: session is expired")]
    SessionExpired,
    /// The caller's deadline passed while it waited, and it has left the queue.
    #[error("context deadline exceeded")]
    DeadlineExceeded,
    /// The caller's key in an election has been deleted.
    #[error("election: not leader")]
    NotLeader,
    /// The election has no candidate.
    #[error("election: no leader")]
    NoLeader,
    /// The request does not say who makes it.
    #[error(r#""leader" field must be provided"#)]
    MissingLeaderKey,
}
