//! The operations and compares of a request, with their keys and values borrowed. Their fields are etcd's.

use bumpalo::Bump;
use bumpalo::collections::Vec as ArenaVec;
use tidemark_etcd::pb;
use tidemark_etcd::pb::compare::{CompareResult, CompareTarget, TargetUnion};
use tidemark_etcd::pb::range_request::{SortOrder, SortTarget};
use tidemark_etcd::pb::request_op::Request as OwnedOp;

use crate::Span;
use crate::ops::add::Add;
use crate::ops::txn::ops;

/// An operation on the clients' keys, alone or in a transaction.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Op<'a> {
    Range(Range<&'a [u8]>),
    Put(Put<'a>),
    Delete(Delete<'a>),
    Add(Add<'a>),
    Txn(Txn<'a>),
}

impl<'a> Op<'a> {
    pub fn each_range(&self, visit: &mut impl FnMut(&Range<&'a [u8]>)) {
        match self {
            Self::Range(range) => visit(range),
            Self::Txn(txn) => txn.ops().for_each(|op| op.each_range(visit)),
            Self::Put(_) | Self::Delete(_) | Self::Add(_) => {}
        }
    }

    /// Adds the lease of each of its puts that has one, in either branch.
    pub fn add_leases_to(&self, leases: &mut Vec<i64>) {
        match self {
            Self::Put(put) if put.lease != 0 => leases.push(put.lease),
            Self::Txn(txn) => txn.ops().for_each(|op| op.add_leases_to(leases)),
            Self::Put(_) | Self::Range(_) | Self::Delete(_) | Self::Add(_) => {}
        }
    }

    /// Whether it names a span that `is_wanted`, in either branch.
    pub fn names(&self, is_wanted: &impl Fn(Span<'_>) -> bool) -> bool {
        match self {
            Self::Range(range) => is_wanted(range.span()),
            Self::Put(Put { key, .. }) | Self::Add(Add { key, .. }) => is_wanted(Span::Key(key)),
            Self::Delete(delete) => is_wanted(delete.span()),
            Self::Txn(txn) => {
                txn.compare.iter().any(|it| is_wanted(it.span()))
                    || txn.ops().any(|op| op.names(is_wanted))
            }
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
    pub fn of(delete: &'a pb::DeleteRangeRequest) -> Self {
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
    pub fn of(txn: &'a pb::TxnRequest, arena: &'a Bump) -> Self {
        let op = |op: &'a OwnedOp| match op {
            OwnedOp::RequestRange(range) => Op::Range(Range::of(range)),
            OwnedOp::RequestPut(put) => Op::Put(Put::of(put)),
            OwnedOp::RequestDeleteRange(delete) => Op::Delete(Delete::of(delete)),
            OwnedOp::RequestAdd(add) => Op::Add(Add::of(add)),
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
    pub fn of(range: &'a pb::RangeRequest) -> Self {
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
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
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
