//! Walks the operations of a transaction.

use tidemark_etcd::pb::RequestOp;
use tidemark_etcd::pb::request_op::Request as Op;

/// The operations of one branch of a transaction.
pub(crate) fn ops(branch: &[RequestOp]) -> impl Iterator<Item = &Op> {
    branch.iter().filter_map(|op| op.request.as_ref())
}
