//! The checks of a request that need no state. They refuse what etcd refuses, and long keys. If a request has
//! several faults, they report the same one as etcd.

use std::collections::BTreeSet;

use tidemark_etcd::pb::compare::{CompareResult, CompareTarget};
use tidemark_etcd::pb::range_request::{SortOrder, SortTarget};
use tidemark_etcd::pb::request_op::Request as Op;
use tidemark_etcd::pb::{
    AddRequest, DeleteRangeRequest, PutRequest, RangeRequest, RequestOp, TxnRequest,
};

use crate::ops::add::Add;
use crate::ops::op::Put;
use crate::ops::txn::ops;
use crate::refusal::KEY_BYTES_MAX;
use crate::rows::key_set::KeyRanges;
use crate::{Refusal, Span};

/// etcd's default `--max-txn-ops`.
const TXN_OPS_MAX: usize = 128;

pub(crate) fn key(key: &[u8]) -> Result<(), Refusal> {
    if key.is_empty() { Err(Refusal::EmptyKey) } else { Ok(()) }
}

pub(crate) fn range(range: &RangeRequest) -> Result<(), Refusal> {
    key(&range.key)?;
    SortOrder::try_from(range.sort_order).map_err(|_| Refusal::InvalidSort)?;
    SortTarget::try_from(range.sort_target).map_err(|_| Refusal::InvalidSort)?;
    Ok(())
}

pub(crate) fn put(put: &Put<'_>) -> Result<(), Refusal> {
    key(put.key)?;
    if put.ignore_value && !put.value.is_empty() {
        return Err(Refusal::ValueProvided);
    }
    if put.ignore_lease && put.lease != 0 {
        return Err(Refusal::LeaseProvided);
    }
    if put.key.len() > KEY_BYTES_MAX {
        return Err(Refusal::KeyTooLong);
    }
    Ok(())
}

/// A request whose `delta` was left out by mistake must not look like a sale.
pub(crate) fn add(add: &Add<'_>) -> Result<(), Refusal> {
    put(&Put { key: add.key, ..Put::default() })?;
    if add.delta == 0 { Err(Refusal::NothingToAdd) } else { Ok(()) }
}

pub(crate) fn txn(txn: &TxnRequest) -> Result<(), Refusal> {
    operations(txn, TXN_OPS_MAX)
}

pub(crate) fn no_duplicate_keys(txn: &TxnRequest) -> Result<(), Refusal> {
    for branch in [&txn.success, &txn.failure] {
        // A compare-and-swap has one operation in each branch, so nothing can collide.
        if branch.len() > 1 || ops(branch).any(|op| matches!(op, Op::RequestTxn(_))) {
            Writes::of(branch)?;
        }
    }
    Ok(())
}

/// Checks the operations of `txn`. No list in it may be longer than `allowance`, and its longest
/// list is subtracted from the allowance of the transactions that are nested in it.
fn operations(txn: &TxnRequest, allowance: usize) -> Result<(), Refusal> {
    let longest = txn.compare.len().max(txn.success.len()).max(txn.failure.len());
    let left = allowance.checked_sub(longest).ok_or(Refusal::TooManyOps)?;
    for compare in &txn.compare {
        key(&compare.key)?;
        // etcd lets a compare that it does not understand succeed, which could sell a slot twice.
        CompareResult::try_from(compare.result).map_err(|_| Refusal::Malformed)?;
        CompareTarget::try_from(compare.target).map_err(|_| Refusal::Malformed)?;
    }
    txn.success.iter().chain(&txn.failure).try_for_each(|op| match &op.request {
        Some(Op::RequestRange(inner)) => range(inner),
        Some(Op::RequestPut(inner)) => put(&Put::of(inner)),
        Some(Op::RequestDeleteRange(inner)) => key(&inner.key),
        Some(Op::RequestAdd(inner)) => add(&Add::of(inner)),
        Some(Op::RequestTxn(inner)) => operations(inner, left),
        None => Err(Refusal::KeyNotFound),
    })
}

/// What a branch may write. No key may be put twice, or both put and deleted. An `Add` counts as a put.
///
/// etcd's check has two gaps, and we keep them so that the same requests pass: it takes an
/// open-ended delete for an empty one, and does not hold a nested transaction's puts against the
/// deletes of a later one. Such operations simply run in order.
#[derive(Default)]
struct Writes<'a> {
    puts: BTreeSet<&'a [u8]>,
    deletes: Vec<&'a DeleteRangeRequest>,
    /// The keys that `deletes` cover.
    deleted: KeyRanges,
}

impl<'a> Writes<'a> {
    fn of(branch: &'a [RequestOp]) -> Result<Self, Refusal> {
        let mut writes = Self::default();
        for op in ops(branch) {
            if let Op::RequestDeleteRange(delete) = op {
                writes.delete(delete);
            }
        }
        for op in ops(branch) {
            if let Op::RequestTxn(inner) = op {
                let (success, failure) = (Self::of(&inner.success)?, Self::of(&inner.failure)?);
                // Only one of the two branches runs, so they may put the same key.
                success.puts.union(&failure.puts).try_for_each(|key| writes.put(key))?;
                for delete in success.deletes.into_iter().chain(failure.deletes) {
                    writes.delete(delete);
                }
            }
        }
        for op in ops(branch) {
            if let Op::RequestPut(PutRequest { key, .. }) | Op::RequestAdd(AddRequest { key, .. }) =
                op
            {
                writes.put(key)?;
            }
        }
        Ok(writes)
    }

    fn delete(&mut self, delete: &'a DeleteRangeRequest) {
        self.deletes.push(delete);
        match Span::new(&delete.key, &delete.range_end) {
            Span::From(_) => {}
            span => self.deleted.insert(span),
        }
    }

    fn put(&mut self, key: &'a [u8]) -> Result<(), Refusal> {
        let is_new = !self.deleted.contains(key) && self.puts.insert(key);
        if is_new { Ok(()) } else { Err(Refusal::DuplicateKey) }
    }
}
