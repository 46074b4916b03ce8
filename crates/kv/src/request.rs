//! A client's request. Between nodes it is encoded as a tag byte followed by etcd's protobuf message.

pub(crate) mod answer;
pub(crate) mod authorise;
pub(crate) mod differing_rows;
pub(crate) mod heading;
pub(crate) mod receipt;
pub(crate) mod record;
pub(crate) mod request_ref;
pub(crate) mod response;
pub(crate) mod source;

use bytes::{Buf, BufMut, Bytes};
use prost::Message;
use tidemark_etcd::pb::request_op::Request as Op;
use tidemark_etcd::pb::{AddRequest, DeleteRangeRequest, PutRequest, RangeRequest, TxnRequest};
use tidemark_formats::ClusterVersion;
use tidemark_mutant::mutant;

use crate::auth::Principal;
use crate::commands::{Access, Command};
use crate::ops::add::{self, Add};
use crate::ops::op::Put;
use crate::ops::txn::ops;
use crate::ops::validate;
use crate::{Refusal, Span};

pub(crate) const TAG_RANGE: u8 = 1;
pub(crate) const TAG_PUT: u8 = 2;
pub(crate) const TAG_DELETE_RANGE: u8 = 3;
pub(crate) const TAG_TXN: u8 = 4;
const TAG_PAGE: u8 = 5;
pub(crate) const TAG_ADD: u8 = 14;
/// A principal follows, and then any other request.
pub(crate) const TAG_BY: u8 = 15;

/// A transaction with more compares and operations than this is [wide](Request::is_wide).
pub(crate) const NARROW_KEYS_MAX: usize = 8;

/// One call of etcd's `KV` service.
#[derive(Clone, Debug, PartialEq)]
#[expect(missing_docs, reason = "the variants are etcd's methods")]
pub enum Request {
    Range(RangeRequest),
    Put(PutRequest),
    DeleteRange(DeleteRangeRequest),
    Txn(TxnRequest),
    Add(AddRequest),
    /// A `Range` whose caller does not need `count`. If it has a limit and is in key order, the scan
    /// ends at the first match beyond the limit, and `count` is then [`NOT_COUNTED`](crate::NOT_COUNTED).
    Page(RangeRequest),
    /// A request of any other kind.
    Command(Command),
    /// Any other request, with who made it. Without this a request is anonymous. See [`Self::body`].
    By(Principal, Box<Request>),
}

impl Request {
    /// The same request as made by `principal`.
    #[must_use]
    pub fn by(self, principal: Principal) -> Self {
        match self {
            Self::By(_, request) => request.by(principal),
            request if principal == Principal::anonymous() => request,
            request => Self::By(principal, Box::new(request)),
        }
    }

    /// Who made it.
    pub fn principal(&self) -> &Principal {
        static ANONYMOUS: Principal = Principal::anonymous();
        if let Self::By(principal, _) = self { principal } else { &ANONYMOUS }
    }

    /// What it asks for, whoever made it. Match on this, which is never [`Self::By`].
    pub fn body(&self) -> &Self {
        if let Self::By(_, request) = self { request } else { self }
    }

    /// Makes every check that needs no state. Call it where a request enters the cluster.
    pub fn validate(&self) -> Result<(), Refusal> {
        self.validate_parts()?;
        if let Self::Txn(txn) = self.body() { validate::no_duplicate_keys(txn) } else { Ok(()) }
    }

    /// Makes the checks that evaluation relies on, in one pass. That is enough for a request
    /// which another member has validated.
    pub fn validate_parts(&self) -> Result<(), Refusal> {
        match self {
            Self::By(_, request) => request.validate_parts(),
            Self::Range(range) | Self::Page(range) => validate::range(range),
            Self::Put(put) => validate::put(&Put::of(put)),
            Self::DeleteRange(delete) => validate::key(&delete.key),
            Self::Add(add) => validate::add(&Add::of(add)),
            Self::Txn(txn) => validate::txn(txn),
            Self::Command(command) => command.validate(),
        }
    }

    /// Refuses an operation that some member may not know. Call it where a request enters the cluster.
    ///
    /// A leader of the release before would call an `Add` malformed, or say that its key was not found.
    pub fn check_version(&self, version: impl FnOnce() -> ClusterVersion) -> Result<(), Refusal> {
        let adds = match self.body() {
            Self::Txn(txn) => has_op(txn, |op| matches!(op, Op::RequestAdd(_))),
            body => matches!(body, Self::Add(_)),
        };
        if adds && version() < add::SINCE { Err(Refusal::UpgradeUnfinished) } else { Ok(()) }
    }

    /// Whether no branch of it writes, so that any node can answer it with `read`.
    pub fn is_read_only(&self) -> bool {
        match self {
            Self::By(_, request) => request.is_read_only(),
            Self::Range(_) | Self::Page(_) => true,
            Self::Put(_) | Self::DeleteRange(_) | Self::Add(_) => false,
            Self::Txn(txn) => only_reads(txn, |_| true),
            Self::Command(command) => matches!(command.access(), Access::LocalRead | Access::Read),
        }
    }

    /// Whether it is a put, a delete or a transaction that may write, and names only a few single keys.
    pub fn is_plain_write(&self) -> bool {
        !matches!(self.body(), Self::Command(_)) && !self.is_read_only() && !self.is_wide()
    }

    /// Whether some branch of it puts a key, and so needs space on the disk.
    pub fn may_put(&self) -> bool {
        match self {
            Self::By(_, request) => request.may_put(),
            Self::Range(_) | Self::Page(_) | Self::DeleteRange(_) => false,
            Self::Command(command) => command.access() == Access::Put,
            Self::Put(_) | Self::Add(_) => true,
            Self::Txn(txn) => has_op(txn, |op| matches!(op, Op::RequestPut(_) | Op::RequestAdd(_))),
        }
    }

    /// Whether it must be served however busy the cluster is, as the renewal of a lease must.
    pub fn is_urgent(&self) -> bool {
        mutant!(RenewalsWaitTheirTurn => return false);
        matches!(self.body(), Self::Command(command) if command.access() == Access::UrgentWrite)
    }

    /// Whether the client accepts an answer from this node's state, however old.
    ///
    /// A transaction of compares alone has nowhere to say so, and stays linearizable.
    pub fn is_serializable(&self) -> bool {
        match self {
            Self::By(principal, request) => !principal.is_confirmed() && request.is_serializable(),
            Self::Range(range) | Self::Page(range) => range.serializable,
            Self::Command(command) => command.access() == Access::LocalRead,
            Self::Put(_) | Self::DeleteRange(_) | Self::Add(_) => false,
            Self::Txn(txn) => {
                only_reads(txn, |range| range.serializable) && !only_reads(txn, |_| false)
            }
        }
    }

    /// Whether it names a range, a revision, or many keys. Only such a request can read for long, or
    /// hold more than a few values in memory.
    pub fn is_wide(&self) -> bool {
        match self {
            Self::By(_, request) => request.is_wide(),
            Self::Range(range) | Self::Page(range) => is_wide_range(range),
            Self::Put(_) | Self::Add(_) => false,
            Self::Command(command) => {
                let needs = command.needs();
                needs.len() + command.leases().len() > NARROW_KEYS_MAX
                    || command.follows_attachments()
                    || needs.iter().any(|(_, span)| !matches!(span, Span::Key(_)))
            }
            Self::DeleteRange(delete) => !delete.range_end.is_empty(),
            Self::Txn(txn) => {
                let is_wide = |op: &Op| match op {
                    Op::RequestRange(range) => is_wide_range(range),
                    Op::RequestPut(_) | Op::RequestAdd(_) => false,
                    Op::RequestDeleteRange(delete) => !delete.range_end.is_empty(),
                    Op::RequestTxn(_) => true,
                };
                txn.compare.len() + txn.success.len() + txn.failure.len() > NARROW_KEYS_MAX
                    || txn.compare.iter().any(|compare| !compare.range_end.is_empty())
                    || ops(&txn.success).chain(ops(&txn.failure)).any(is_wide)
            }
        }
    }

    /// The number of bytes that [`Self::encode`] writes.
    pub fn encoded_len(&self) -> usize {
        1 + match self {
            Self::By(principal, request) => principal.encoded_len() + request.encoded_len(),
            Self::Range(range) | Self::Page(range) => range.encoded_len(),
            Self::Put(put) => put.encoded_len(),
            Self::DeleteRange(delete) => delete.encoded_len(),
            Self::Txn(txn) => txn.encoded_len(),
            Self::Add(add) => add.encoded_len(),
            Self::Command(command) => command.encoded_len(),
        }
    }

    /// Appends the request to a growable buffer.
    pub fn encode(&self, out: &mut impl BufMut) {
        match self {
            Self::By(principal, request) => {
                out.put_u8(TAG_BY);
                principal.encode(out);
                request.encode(out);
            }
            Self::Range(range) => encode_tagged(TAG_RANGE, range, out),
            Self::Page(range) => encode_tagged(TAG_PAGE, range, out),
            Self::Put(put) => encode_tagged(TAG_PUT, put, out),
            Self::DeleteRange(delete) => encode_tagged(TAG_DELETE_RANGE, delete, out),
            Self::Txn(txn) => encode_tagged(TAG_TXN, txn, out),
            Self::Add(add) => encode_tagged(TAG_ADD, add, out),
            Self::Command(command) => command.encode(out),
        }
    }

    /// Reads all of `bytes` as one request. Keys and values share its memory.
    pub fn decode(mut bytes: Bytes) -> Result<Self, Refusal> {
        if bytes.first() != Some(&TAG_BY) {
            return Self::decode_body(bytes);
        }
        bytes.advance(1);
        let principal = Principal::decode(&mut bytes).ok_or(Refusal::Malformed)?;
        Ok(Self::By(principal, Box::new(Self::decode_body(bytes)?)))
    }

    fn decode_body(mut bytes: Bytes) -> Result<Self, Refusal> {
        match bytes.try_get_u8() {
            Ok(TAG_RANGE) => Message::decode(bytes).map(Self::Range),
            Ok(TAG_PAGE) => Message::decode(bytes).map(Self::Page),
            Ok(TAG_PUT) => Message::decode(bytes).map(Self::Put),
            Ok(TAG_DELETE_RANGE) => Message::decode(bytes).map(Self::DeleteRange),
            Ok(TAG_TXN) => Message::decode(bytes).map(Self::Txn),
            Ok(TAG_ADD) => Message::decode(bytes).map(Self::Add),
            Ok(tag) => {
                return Command::decode(tag, bytes).map(Self::Command).ok_or(Refusal::Malformed);
            }
            Err(_) => return Err(Refusal::Malformed),
        }
        .map_err(|_| Refusal::Malformed)
    }
}

pub(crate) fn encode_tagged(tag: u8, message: &impl Message, out: &mut impl BufMut) {
    out.put_u8(tag);
    message.encode(out).expect("the buffer grows");
}

fn is_wide_range(range: &RangeRequest) -> bool {
    !range.range_end.is_empty() || range.revision > 0
}

/// Whether any branch, at any depth, has an operation that `is_wanted`.
fn has_op(txn: &TxnRequest, is_wanted: fn(&Op) -> bool) -> bool {
    ops(&txn.success).chain(ops(&txn.failure)).any(|op| match op {
        Op::RequestTxn(inner) => has_op(inner, is_wanted),
        op => is_wanted(op),
    })
}

/// Whether both branches, at every depth, hold nothing but ranges that `accept` accepts.
fn only_reads(txn: &TxnRequest, accept: fn(&RangeRequest) -> bool) -> bool {
    ops(&txn.success).chain(ops(&txn.failure)).all(|op| match op {
        Op::RequestRange(range) => accept(range),
        Op::RequestTxn(inner) => only_reads(inner, accept),
        Op::RequestPut(_) | Op::RequestDeleteRange(_) | Op::RequestAdd(_) => false,
    })
}
