//! Sets aside what a relaxed cluster may lose when a majority loses power, which is a suffix of its
//! writes above the tidemark.
//!
//! The newest write that anybody saw afterwards shows where the suffix begins. Only what lies
//! beyond both that and the tidemark is excused, so a hole further down is still a lost write.

use std::collections::{HashMap, HashSet};

use crate::history::{Blackout, Key, Operation, Outcome, Request};

/// The history as it stood at the blackout.
pub(super) fn before(operations: &[Operation], blackout: Blackout) -> Vec<Operation> {
    let mut earlier: Vec<_> =
        operations.iter().filter(|operation| operation.sent < blackout.at).cloned().collect();
    for operation in earlier.iter_mut().filter(|operation| operation.returned >= blackout.at) {
        operation.outcome = Outcome::Unknown;
    }
    earlier
}

/// Takes back the answers that the blackout may have undone. Returns the revisions of the writes
/// among them that are certainly gone: the first claim of a slot, and all after it.
pub(super) fn withdraw_lost_answers(operations: &mut [Operation], blackout: Blackout) -> Vec<i64> {
    let ended = |operation: &Operation| operation.returned < blackout.at;
    let answered = operations.iter().filter(|op| ended(op)).filter_map(Operation::answer);
    let newest = answered.map(|answer| answer.revision).max().unwrap_or(0);
    let later = operations.iter().filter(|op| op.sent > blackout.at).filter_map(Operation::answer);
    // A swap that nobody heard back from may be seen later, and vouches for the write that it named.
    let named: HashMap<u32, i64> = (operations.iter())
        .filter_map(|operation| match operation.request {
            Request::Swap(_, expected) => Some((operation.id, expected)),
            _ => None,
        })
        .collect();
    let survivors = later.flat_map(|answer| &answer.found).flat_map(|found| {
        [found.revision].into_iter().chain(found.writer.and_then(|id| named.get(&id)).copied())
    });
    let kept = survivors.filter(|&revision| revision <= newest).fold(blackout.tidemark, i64::max);

    let mut doubtful = Vec::new();
    for operation in operations.iter_mut().filter(|operation| ended(operation)) {
        if operation.answer().is_some_and(|answer| answer.revision > kept) {
            doubtful.extend(operation.written_at().map(|at| (at, operation.request.clone())));
            operation.outcome = Outcome::Unknown;
        }
    }
    // A write that was overwritten unseen may have survived. One whose key nothing else can
    // change would have been seen.
    let overwritten: HashSet<Key> = (operations.iter().map(|operation| &operation.request))
        .filter(|request| request.may_write() && !matches!(request, Request::Swap(_, 0)))
        .flat_map(Request::keys)
        .collect();
    doubtful.sort_by_key(|&(revision, _)| revision);
    let gone =
        doubtful.iter().skip_while(|(_, request)| overwritten.contains(&request.keys().start));
    gone.map(|&(revision, _)| revision).collect()
}
