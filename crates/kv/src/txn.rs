//! Walks the operations of a transaction.

use tidemark_etcd::pb::request_op::Request as Op;
use tidemark_etcd::pb::{RequestOp, TxnRequest};

/// The operations of one branch of a transaction.
pub(crate) fn ops(branch: &[RequestOp]) -> impl Iterator<Item = &Op> {
    branch.iter().filter_map(|op| op.request.as_ref())
}

/// The lowest revision from `from` on that any range in `txn` names.
pub(crate) fn lowest_named_revision(txn: &TxnRequest, from: i64) -> Option<i64> {
    let lowest = |op: &Op| match op {
        Op::RequestRange(range) => [
            range.revision,
            range.min_mod_revision,
            range.max_mod_revision,
            range.min_create_revision,
            range.max_create_revision,
        ]
        .into_iter()
        .filter(|&named| named != 0 && named >= from)
        .min(),
        Op::RequestTxn(inner) => lowest_named_revision(inner, from),
        Op::RequestPut(_) | Op::RequestDeleteRange(_) => None,
    };
    ops(&txn.success).chain(ops(&txn.failure)).filter_map(lowest).min()
}
