//! A call is one request of a client, from its arrival at the core to its answer.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidemark_kv::{
    Cancellation, DraftReply, EncodedResponse, Record, Records, Request, Response, Source,
};
use tidemark_log::{Index, Term};
use tidemark_replica::{Change, DiskId, ELECTION_TICKS, InitRequest, Membership, Name, ProcessTag};

use crate::barrier::{Barrier, Pass};
use crate::failure::Failure;
use crate::reply_memory::{PART_BYTES_MAX, ReplyMemory, Reservation};

/// How long a call may wait: five seconds at the default election timeout.
pub const CALL_TICKS_MAX: u64 = 17 * ELECTION_TICKS;

/// What a client asks for.
#[derive(Clone, Debug)]
pub enum Operation {
    /// A validated request of etcd's `KV` service.
    Kv(Arc<Request>),
    /// Such a request, if it is a plain write. See [`Self::of`].
    Record(Record),
    /// Plain writes that one message forwards under consecutive ids. No single call has this form.
    Records(Records),
    /// It waits in the place of many reads, and is never forwarded.
    Barrier(Barrier),
    /// One of those reads, if it could not be served where it waited. It need not wait again.
    PassedRead(Arc<Request>),
    /// A change of membership.
    Change(Change),
    /// A transfer of leadership to this member.
    MoveLeader(DiskId),
    /// The creation of a cluster. It is answered at once, and never forwarded.
    Init(InitRequest),
    /// The operator's word for the disk of this process. It too is answered at once, and never forwarded.
    Vouch(ProcessTag),
}

impl Operation {
    /// The form in which a host should give the core a validated request. It lays out a plain write as a
    /// record, which costs the core less, so call it on the thread that has decoded the request.
    pub fn of(request: Request) -> Self {
        Record::of(&request).map_or_else(|| Self::Kv(Arc::new(request)), Self::Record)
    }

    /// Whether it cannot change anything, so that it is safe to repeat.
    pub fn is_read(&self) -> bool {
        match self {
            Self::Kv(request) => request.is_read_only(),
            Self::Barrier(_) | Self::PassedRead(_) => true,
            _ => false,
        }
    }

    /// Where the request of a `Kv` operation or a `Record` lies.
    pub(crate) fn source(&self) -> Source<'_> {
        match self {
            Self::Kv(request) => Source::Request(request),
            Self::Record(record) => Source::Record(record.in_place()),
            _ => unreachable!("only KV calls are evaluated"),
        }
    }

    /// Whether it is a request of the `KV` service, or a command, in either form.
    pub(crate) fn is_kv(&self) -> bool {
        matches!(self, Self::Kv(_) | Self::Record(_))
    }

    pub(crate) fn is_wide(&self) -> bool {
        matches!(self, Self::Kv(request) if request.is_wide())
    }

    /// Whether an overload must not stop it.
    pub fn is_urgent(&self) -> bool {
        matches!(self, Self::Kv(request) if request.is_urgent())
    }

    pub(crate) fn may_put(&self) -> bool {
        match self {
            Self::Kv(request) => request.may_put(),
            Self::Record(record) => record.may_put(),
            _ => false,
        }
    }

    /// The size of its request, if it has one.
    pub(crate) fn request_bytes(&self) -> usize {
        match self {
            Self::Kv(request) => request.encoded_len(),
            Self::Record(record) => record.request_len(),
            Self::Records(records) => records.as_bytes().len(),
            _ => 0,
        }
    }
}

/// The resources that one attempt at a call may use. An attempt that needs more fails without
/// having written anything, and the client's node may try again with a larger allowance.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Allowance {
    /// A *costly* attempt may work for as long as its caller waits, on the few threads that are
    /// kept for that. An ordinary attempt may read only a bounded number of rows and bytes.
    pub costly: bool,
    /// The size of the reply that the client's node has room for.
    pub reply_bytes: usize,
}

impl Default for Allowance {
    fn default() -> Self {
        Self { costly: false, reply_bytes: PART_BYTES_MAX }
    }
}

/// The result of an operation that succeeded. It passes through several queues, so large variants are boxed.
#[derive(Clone, Debug)]
pub enum Reply {
    /// The response to a request of the `KV` service or a command, in its wire form.
    Encoded(EncodedResponse, Reservation),
    /// The unfinished response to a costly write. It leaves the core only as `Output::Encode`.
    Drafted(Box<DraftReply>, Reservation),
    /// The membership after any other operation.
    Members(Box<Membership>),
    /// The answer to a barrier.
    Passed(Arc<Pass>),
}

impl Reply {
    /// The revision of a finished response.
    pub fn revision(&self) -> Option<Index> {
        match self {
            Self::Encoded(response, _) => Some(Index(response.revision.cast_unsigned())),
            Self::Drafted(..) | Self::Members(_) | Self::Passed(_) => None,
        }
    }

    /// Encodes a response, and counts it against `memory` until it is dropped.
    pub(crate) fn encode(response: &Response, memory: &ReplyMemory) -> Self {
        let encoded = EncodedResponse::new(response);
        let reservation = memory.reserve(encoded.body_len());
        Self::Encoded(encoded, reservation)
    }
}

/// A response for which this node has reserved no memory.
impl From<EncodedResponse> for Reply {
    fn from(response: EncodedResponse) -> Self {
        Self::Encoded(response, Reservation::default())
    }
}

/// The one answer to a call.
pub type Answer = Result<Reply, Failure>;

/// Identifies a client's call while it is open on this node.
pub type CallHandle = usize;

/// Identifies a request of one of a node's background tasks while it is open.
pub type BackgroundTaskId = usize;

/// Who waits for an answer.
#[derive(Debug)]
pub enum Origin {
    /// A client of this node.
    Client(CallHandle),
    /// The node of this name, which forwarded the call under this id.
    Peer(Name, u64),
    /// One of the leader's own [background tasks](crate::BackgroundTask).
    Leader(BackgroundTaskId),
}

impl Origin {
    /// The id under which another node forwarded the call, if one did.
    pub(crate) fn forwarded_as(&self) -> Option<u64> {
        match self {
            Self::Client(_) | Self::Leader(_) => None,
            Self::Peer(_, id) => Some(*id),
        }
    }
}

/// A call that has not been answered. It cannot be cloned, so it is in one place at a time, and
/// answering it consumes its origin.
#[derive(Debug)]
pub(crate) struct Call {
    pub origin: Origin,
    pub operation: Operation,
    /// The tick at which it fails.
    pub deadline: u64,
    pub allowance: Allowance,
    pub cancellation: Cancellation,
    /// For a write that another node has forwarded: the only term in which it may be proposed.
    pub term: Option<Term>,
}

impl Call {
    /// The request of a call that is known to be an [`Operation::Kv`] or a barrier.
    pub fn request(&self) -> &Request {
        match &self.operation {
            Operation::Kv(request) => request,
            Operation::Barrier(barrier) => barrier.request(),
            _ => unreachable!("only KV calls are evaluated"),
        }
    }

    pub fn is_expired(&self, now: u64) -> bool {
        self.deadline <= now
    }
}
