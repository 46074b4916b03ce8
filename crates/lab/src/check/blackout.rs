//! What a relaxed cluster may lose when a majority loses power: a suffix, above the tidemark.
//!
//! The newest write that anybody saw afterwards marks where the suffix begins. Only what lies
//! beyond both that and the tidemark is forgiven, so a hole further down is still a lost write.

use crate::history::{Blackout, Operation, Outcome};

/// The history as it stood at the blackout.
pub(super) fn before(operations: &[Operation], blackout: Blackout) -> Vec<Operation> {
    let mut earlier: Vec<_> =
        operations.iter().filter(|operation| operation.sent < blackout.at).cloned().collect();
    for operation in earlier.iter_mut().filter(|operation| operation.returned >= blackout.at) {
        operation.outcome = Outcome::Unknown;
    }
    earlier
}

/// Takes back the answers that the blackout may have undone, and counts the writes among them.
pub(super) fn forgive(operations: &mut [Operation], blackout: Blackout) -> usize {
    let ended = |operation: &Operation| operation.returned < blackout.at;
    let answered = operations.iter().filter(|op| ended(op)).filter_map(Operation::answer);
    let newest = answered.map(|answer| answer.revision).max().unwrap_or(0);
    let seen_later =
        operations.iter().filter(|op| op.sent > blackout.at).filter_map(Operation::answer);
    let survivors = seen_later.flat_map(|answer| &answer.found).map(|found| found.revision);
    let kept = survivors.filter(|&revision| revision <= newest).fold(blackout.tidemark, i64::max);

    let mut lost = 0;
    for operation in operations.iter_mut().filter(|operation| ended(operation)) {
        if let Some(answer) = operation.answer().filter(|answer| answer.revision > kept) {
            lost += usize::from(answer.wrote);
            operation.outcome = Outcome::Unknown;
        }
    }
    lost
}
