//! What all reads of the log for watchers have in common.

use crate::failure::Failure;

/// The size of one read of the log. A stream's turn also ends once it has produced this much, so
/// that other streams get theirs.
pub const BATCH_BYTES: usize = 256 << 10;

/// Clients resume such a watch on another member, from where it had come.
pub(super) fn unreadable(why: impl std::fmt::Display) -> Failure {
    Failure::Unavailable(format!("this node cannot read its log: {why}"))
}
