//! Checks that revisions agree with real time, and that nodes answer only when they may.

use super::{Promise, Violations};
use crate::history::{DiskChange, History, Operation, Request, Time};

/// The highest revision that any client had been told of, at each moment.
pub(super) struct Frontier<'a> {
    /// The answers that raised it, in order of arrival.
    steps: Vec<(i64, &'a Operation)>,
}

impl<'a> Frontier<'a> {
    pub(super) fn of(operations: &'a [Operation]) -> Self {
        let answered = operations.iter().filter_map(|op| Some((op.answer()?.revision, op)));
        let mut steps: Vec<_> = answered.collect();
        steps.sort_by_key(|(_, operation)| operation.returned);
        let mut highest = i64::MIN;
        steps.retain(|&(revision, _)| {
            let raises = revision > highest;
            highest = highest.max(revision);
            raises
        });
        Self { steps }
    }

    /// The highest revision that was answered strictly before `time`, and the answer.
    pub(super) fn before(&self, time: Time) -> Option<(i64, &'a Operation)> {
        let known = self.steps.partition_point(|(_, operation)| operation.returned < time);
        self.steps[..known].last().copied()
    }
}

/// Each write has a revision of its own, above all that were known when it was sent.
pub(super) fn check_writes(operations: &[Operation], violations: &mut Violations) {
    let frontier = Frontier::of(operations);
    let mut writes: Vec<_> =
        operations.iter().filter_map(|op| Some((op.written_at()?, op))).collect();
    writes.sort_by_key(|&(revision, write)| (revision, write.returned));
    for pair in writes.windows(2).filter(|pair| pair[0].0 == pair[1].0) {
        let key = pair[1].1.request.keys().start;
        let what = "two writes got the same revision";
        violations.add_with_evidence(Promise::OneOrder, key, what, &[pair[0].1, pair[1].1]);
    }
    for (revision, write) in writes {
        if let Some((known, earlier)) = frontier.before(write.sent)
            && revision <= known
        {
            let what = "a write was placed before an answer that preceded it";
            let key = write.request.keys().start;
            violations.add_with_evidence(Promise::OneOrder, key, what, &[earlier, write]);
        }
    }
}

/// A linearizable read shows at least what was known when it was sent. A local one may be behind,
/// but not because its node forgot.
pub(super) fn check_reads(
    operations: &[Operation],
    disk_changes: &[DiskChange],
    violations: &mut Violations,
) {
    let frontier = Frontier::of(operations);
    for read in operations {
        let Some(answer) = read.answer().filter(|answer| !answer.wrote) else { continue };
        let (promise, since, what) = if read.request.is_linearizable() {
            (Promise::FreshReads, read.sent, "a read is older than an answer that preceded it")
        } else if matches!(read.request, Request::Watch(_)) {
            continue;
        } else {
            let earlier = disk_changes.iter().filter(|a| a.node == read.node && a.at < read.sent);
            let Some(at) = earlier.map(|change| change.at).max() else { continue };
            (Promise::CatchUpFirst, at, "a node answered from before its disk was changed")
        };
        if let Some((known, earlier)) = frontier.before(since)
            && answer.revision < known
        {
            violations.add_with_evidence(
                promise,
                read.request.keys().start,
                what,
                &[earlier, read],
            );
        }
    }
}

/// Nothing linearizable is both sent and answered while its node cannot reach a majority.
pub(super) fn check_isolations(history: &History, violations: &mut Violations) {
    let answered = history.operations.iter().filter(|operation| operation.answer().is_some());
    for operation in answered.filter(|operation| operation.request.is_linearizable()) {
        let isolation = history.isolations.iter().find(|isolation| {
            isolation.node == operation.node
                && isolation.during.start < operation.sent
                && operation.returned < isolation.during.end
        });
        if let Some(isolation) = isolation {
            let (start, end) = (isolation.during.start, isolation.during.end);
            let what = format!("this node could reach no majority from {start} to {end}");
            let key = operation.request.keys().start;
            violations.add_with_evidence(Promise::NoAnswerAlone, key, &what, &[operation]);
        }
    }
}
