//! Checks that a watch shows every write once and in order. The replay checks the contents of its
//! events.

use std::collections::HashSet;
use std::ops::Range;

use super::{Promise, Violations};
use crate::history::{Operation, Request};

/// `watched` are the revisions that the watch went through, without being told of a gap.
pub(super) fn check(operations: &[Operation], watched: &[Range<i64>], out: &mut Violations) {
    let events = operations.iter().filter_map(|operation| match operation.request {
        Request::Watch(key) => Some(((operation.answer()?.revision, key), operation)),
        _ => None,
    });
    let mut events: Vec<_> = events.collect();
    events.sort_unstable_by_key(|(_, event)| event.id);
    for pair in events.windows(2).filter(|pair| pair[0].0 >= pair[1].0) {
        let what = "an event came twice or out of order";
        out.add_with_evidence(Promise::WholeWatch, pair[1].0.1, what, &[pair[0].1, pair[1].1]);
    }
    let shown: HashSet<_> = events.into_iter().map(|(place, _)| place).collect();
    for write in operations {
        let Some(revision) = write.written_at() else { continue };
        if watched.iter().any(|span| span.contains(&revision))
            && let Some(key) = write.request.keys().find(|&key| !shown.contains(&(revision, key)))
        {
            out.add_with_evidence(
                Promise::WholeWatch,
                key,
                "the watch passed over a write",
                &[write],
            );
        }
    }
}
