//! The one form in which requests are judged, prefetched and evaluated.
//!
//! It owns nothing. Keys and values stay where they are, in a [record](crate::Record) or in a [`Request`]. Its lists, and all
//! that its evaluation makes, are in an *arena*: memory that is used again for the next request.

use std::borrow::Cow;

use bumpalo::Bump;
use bumpalo::collections::Vec as ArenaVec;
use tidemark_etcd::pb;
use tidemark_etcd::pb::compare::{CompareResult, CompareTarget, TargetUnion};
use tidemark_etcd::pb::range_request::{SortOrder, SortTarget};
use tidemark_etcd::pb::request_op::Request as OwnedOp;

use crate::auth::Principal;
use crate::txn::ops;
use crate::{Command, RecordRef, Refusal, Request, Span};

/// An arena that a wide request has made larger than this is freed.
const ARENA_BYTES_MAX: usize = 16 << 10;

/// Empties an arena for the next request.
pub(crate) fn recycled(mut arena: Bump) -> Bump {
    arena.reset();
    if arena.allocated_bytes() <= ARENA_BYTES_MAX { arena } else { Bump::new() }
}

/// Where a request lies.
#[derive(Clone, Copy, Debug)]
pub enum Source<'a> {
    /// It has been decoded and validated.
    Request(&'a Request),
    /// It is a plain write, and is read in place.
    Record(RecordRef<'a>),
}

impl<'a> Source<'a> {
    pub(crate) fn read(self, arena: &'a Bump) -> Result<RequestRef<'a>, Refusal> {
        match self {
            Self::Request(request) => Ok(RequestRef::of(request, arena)),
            Self::Record(record) => record.read(arena),
        }
    }
}

/// A valid request.
pub(crate) struct RequestRef<'a> {
    pub arena: &'a Bump,
    pub principal: Cow<'a, Principal>,
    pub body: Body<'a>,
    /// These two are as in [`Request`].
    pub is_plain_write: bool,
    pub is_serializable: bool,
}

#[derive(Debug, PartialEq)]
pub(crate) enum Body<'a> {
    Op(Op<'a>),
    Page(Range<&'a [u8]>),
    Command(&'a Command),
}

impl<'a> RequestRef<'a> {
    pub fn of(request: &'a Request, arena: &'a Bump) -> Self {
        Self {
            arena,
            principal: Cow::Borrowed(request.principal()),
            body: Body::of(request, arena),
            is_plain_write: request.is_plain_write(),
            is_serializable: request.is_serializable(),
        }
    }

    pub fn follows_attachments(&self) -> bool {
        matches!(self.body, Body::Command(command) if command.follows_attachments())
    }

    /// Shows `visit` each of its ranges, in either branch.
    pub fn each_range(&self, visit: &mut impl FnMut(&Range<&'a [u8]>)) {
        match &self.body {
            Body::Op(op) => op.each_range(visit),
            Body::Page(range) => visit(range),
            Body::Command(_) => {}
        }
    }

    /// The lowest revision from `from` on that it names in a range or a command.
    pub fn lowest_named_revision(&self, from: i64) -> Option<i64> {
        if let Body::Command(command) = self.body {
            return command.named_revision().filter(|&named| named >= from);
        }
        let mut lowest = None;
        self.each_range(&mut |Range { options, .. }| {
            let named = options.filters().into_iter().chain([options.revision]);
            lowest = named.filter(|&it| it != 0 && it >= from).chain(lowest).min();
        });
        lowest
    }
}

impl<'a> Body<'a> {
    fn of(request: &'a Request, arena: &'a Bump) -> Self {
        match request {
            Request::By(_, request) => Self::of(request, arena),
            Request::Range(range) => Self::Op(Op::Range(Range::of(range))),
            Request::Page(range) => Self::Page(Range::of(range)),
            Request::Put(put) => Self::Op(Op::Put(Put::of(put))),
            Request::DeleteRange(delete) => Self::Op(Op::Delete(Delete::of(delete))),
            Request::Txn(txn) => Self::Op(Op::Txn(Txn::of(txn, arena))),
            Request::Command(command) => Self::Command(command),
        }
    }
}

/// An operation on the clients' keys, alone or in a transaction. Its fields are etcd's.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Op<'a> {
    Range(Range<&'a [u8]>),
    Put(Put<'a>),
    Delete(Delete<'a>),
    Txn(Txn<'a>),
}

impl<'a> Op<'a> {
    fn each_range(&self, visit: &mut impl FnMut(&Range<&'a [u8]>)) {
        match self {
            Self::Range(range) => visit(range),
            Self::Txn(txn) => txn.ops().for_each(|op| op.each_range(visit)),
            Self::Put(_) | Self::Delete(_) => {}
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Put<'a> {
    pub key: &'a [u8],
    pub value: &'a [u8],
    pub lease: i64,
    pub prev_kv: bool,
    pub ignore_value: bool,
    pub ignore_lease: bool,
}

impl<'a> Put<'a> {
    pub fn of(put: &'a pb::PutRequest) -> Self {
        let pb::PutRequest { ref key, ref value, lease, prev_kv, ignore_value, ignore_lease } =
            *put;
        Self { key, value, lease, prev_kv, ignore_value, ignore_lease }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Delete<'a> {
    pub key: &'a [u8],
    pub range_end: &'a [u8],
    pub prev_kv: bool,
}

impl<'a> Delete<'a> {
    fn of(delete: &'a pb::DeleteRangeRequest) -> Self {
        Self { key: &delete.key, range_end: &delete.range_end, prev_kv: delete.prev_kv }
    }

    pub fn span(&self) -> Span<'a> {
        Span::new(self.key, self.range_end)
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Txn<'a> {
    pub compare: &'a [Compare<&'a [u8]>],
    pub success: &'a [Op<'a>],
    pub failure: &'a [Op<'a>],
}

impl<'a> Txn<'a> {
    fn of(txn: &'a pb::TxnRequest, arena: &'a Bump) -> Self {
        let op = |op: &'a OwnedOp| match op {
            OwnedOp::RequestRange(range) => Op::Range(Range::of(range)),
            OwnedOp::RequestPut(put) => Op::Put(Put::of(put)),
            OwnedOp::RequestDeleteRange(delete) => Op::Delete(Delete::of(delete)),
            OwnedOp::RequestTxn(inner) => Op::Txn(Self::of(inner, arena)),
        };
        let [success, failure] = [&txn.success, &txn.failure]
            .map(|branch| ArenaVec::from_iter_in(ops(branch).map(op), arena).into_bump_slice());
        Self {
            compare: arena.alloc_slice_fill_iter(txn.compare.iter().map(Compare::of)),
            success,
            failure,
        }
    }

    /// The operations of both branches.
    pub fn ops(&self) -> impl Iterator<Item = &'a Op<'a>> + use<'a> {
        self.success.iter().chain(self.failure)
    }

    pub fn branch(&self, succeeded: bool) -> &'a [Op<'a>] {
        if succeeded { self.success } else { self.failure }
    }
}

/// `B` is how it holds bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Range<B> {
    pub key: B,
    pub end: B,
    pub options: RangeOptions,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct RangeOptions {
    pub limit: i64,
    pub revision: i64,
    pub sort_order: SortOrder,
    pub sort_target: SortTarget,
    pub keys_only: bool,
    pub count_only: bool,
    pub min_mod_revision: i64,
    pub max_mod_revision: i64,
    pub min_create_revision: i64,
    pub max_create_revision: i64,
}

impl RangeOptions {
    pub fn filters(&self) -> [i64; 4] {
        [
            self.min_mod_revision,
            self.max_mod_revision,
            self.min_create_revision,
            self.max_create_revision,
        ]
    }
}

impl<'a> Range<&'a [u8]> {
    fn of(range: &'a pb::RangeRequest) -> Self {
        let options = RangeOptions {
            limit: range.limit,
            revision: range.revision,
            sort_order: range.sort_order(),
            sort_target: range.sort_target(),
            keys_only: range.keys_only,
            count_only: range.count_only,
            min_mod_revision: range.min_mod_revision,
            max_mod_revision: range.max_mod_revision,
            min_create_revision: range.min_create_revision,
            max_create_revision: range.max_create_revision,
        };
        Self { key: &range.key, end: &range.range_end, options }
    }

    pub fn span(&self) -> Span<'a> {
        Span::new(self.key, self.end)
    }
}

impl<B> Range<B> {
    pub fn map<'a, C>(&'a self, hold: impl Fn(&'a B) -> C) -> Range<C> {
        Range { key: hold(&self.key), end: hold(&self.end), options: self.options }
    }
}

/// `B` is how it holds bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Compare<B> {
    pub key: B,
    pub range_end: B,
    pub target: CompareTarget,
    pub result: CompareResult,
    /// The operand is one of these two, and was meant for this target.
    pub number: i64,
    pub value: B,
    pub meant_for: CompareTarget,
}

impl<'a> Compare<&'a [u8]> {
    fn of(compare: &'a pb::Compare) -> Self {
        let (meant_for, number, value): (_, _, &[u8]) = match compare.target_union {
            None => (CompareTarget::default(), 0, &[]),
            Some(TargetUnion::Version(number)) => (CompareTarget::Version, number, &[]),
            Some(TargetUnion::CreateRevision(number)) => (CompareTarget::Create, number, &[]),
            Some(TargetUnion::ModRevision(number)) => (CompareTarget::Mod, number, &[]),
            Some(TargetUnion::Value(ref value)) => (CompareTarget::Value, 0, value),
            Some(TargetUnion::Lease(number)) => (CompareTarget::Lease, number, &[]),
        };
        let (target, result) = (compare.target(), compare.result());
        Self {
            key: &compare.key,
            range_end: &compare.range_end,
            target,
            result,
            number,
            value,
            meant_for,
        }
    }

    pub fn span(&self) -> Span<'a> {
        Span::new(self.key, self.range_end)
    }
}

impl<B> Compare<B> {
    pub fn map<'a, C>(&'a self, hold: impl Fn(&'a B) -> C) -> Compare<C> {
        let Self { target, result, number, meant_for, .. } = *self;
        let [key, range_end, value] = [&self.key, &self.range_end, &self.value].map(hold);
        Compare { key, range_end, target, result, number, value, meant_for }
    }
}
