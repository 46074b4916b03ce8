//! Replays each key's writes in order of revision, and compares every answer with the result.
//!
//! A write with an unknown outcome is placed at the revision at which somebody saw its value. If
//! nobody did, it stays *unplaced*, and can have left only two traces: a put that was overwritten
//! raises the version, and a delete leaves the key absent. Each unplaced write excuses one such
//! trace.

use std::collections::HashMap;

use super::order::Frontier;
use super::{Promise, Violations};
use crate::history::{Answer, Found, Key, Operation, Outcome, Request};

/// What happened to a key at a revision. Writes sort before the observations that show them.
#[derive(Clone, Copy)]
enum Step<'a> {
    /// An unknown outcome that nobody saw. These sort first, at no revision.
    Unplaced,
    Write,
    Observation(Option<&'a Found>),
}

struct Event<'a> {
    key: Key,
    revision: i64,
    step: Step<'a>,
    operation: &'a Operation,
}

pub(super) fn check(operations: &[Operation], violations: &mut Violations) {
    let frontier = Frontier::of(operations);
    let placed = place_writes(operations, &frontier, violations);
    let mut events = Vec::new();
    for operation in operations.iter().filter(|operation| operation.request.may_write()) {
        let (revision, step) = match (placed.get(&operation.id), &operation.outcome) {
            (Some(&revision), _) => (revision, Step::Write),
            (None, Outcome::Unknown) => (i64::MIN, Step::Unplaced),
            (None, _) => continue,
        };
        events.extend(operation.request.keys().map(|key| Event { key, revision, step, operation }));
    }
    let mut written: Vec<Key> = events.iter().map(|event| event.key).collect();
    written.sort_unstable();
    written.dedup();
    for operation in operations {
        if let Some(answer) = operation.answer() {
            check_shape(operation, answer, violations);
            add_observations(operation, answer, &written, &mut events);
        }
    }
    events.sort_unstable_by_key(|event| {
        (
            event.key,
            event.revision,
            matches!(event.step, Step::Observation(_)),
            event.operation.returned,
        )
    });
    for events in events.chunk_by(|a, b| a.key == b.key) {
        let mut replay = Replay::default();
        // After one contradiction the key's state is unknown, so its replay stops.
        let _ = events.iter().all(|event| replay.step(event, &frontier, violations));
    }
}

/// The revision of every write that was acknowledged or seen, by the id of its operation.
fn place_writes(
    operations: &[Operation],
    frontier: &Frontier<'_>,
    violations: &mut Violations,
) -> HashMap<u32, i64> {
    let by_id: HashMap<u32, &Operation> = operations.iter().map(|op| (op.id, op)).collect();
    let mut placed: HashMap<u32, i64> =
        operations.iter().filter_map(|op| Some((op.id, op.written_at()?))).collect();
    let mut owners: HashMap<i64, u32> = placed.iter().map(|(&id, &at)| (at, id)).collect();
    for reader in operations {
        for found in reader.answer().map_or(&[][..], |answer| &answer.found) {
            let writer = found.writer.and_then(|id| by_id.get(&id)).filter(|writer| {
                writer.request.may_write()
                    && writer.request.keys().contains(&found.key)
                    && writer.sent <= reader.returned
            });
            let Some(&writer) = writer else {
                let what = format!("nobody had sent {found}");
                violations.add_with_evidence(Promise::OneOrder, found.key, &what, &[reader]);
                continue;
            };
            let mut report = |promise, what: &str| {
                let what = format!("{what}: {found}");
                violations.add_with_evidence(promise, found.key, &what, &[writer, reader]);
            };
            match (placed.get(&writer.id), &writer.outcome) {
                (Some(&revision), _) if revision == found.revision => {}
                (Some(_), _) => report(Promise::OneOrder, "one write shows at two revisions"),
                (None, Outcome::NotApplied) => {
                    report(Promise::HonestErrors, "a write that was \"not applied\" was");
                }
                (None, Outcome::Answered(_)) => report(Promise::OneOrder, "a refused write shows"),
                (None, Outcome::Unknown) => {
                    let known = frontier.before(writer.sent).map_or(0, |(revision, _)| revision);
                    if found.revision <= known {
                        report(Promise::OneOrder, "a write was placed before it was sent");
                    }
                    if owners.insert(found.revision, writer.id).is_some() {
                        report(Promise::OneOrder, "a write has another's revision");
                    }
                    placed.insert(writer.id, found.revision);
                }
            }
        }
    }
    placed
}

/// Checks what can be told from one answer alone.
fn check_shape(operation: &Operation, answer: &Answer, violations: &mut Violations) {
    let keys = operation.request.keys();
    let held = answer.found.first().map_or(0, |found| found.revision);
    let should_write = match operation.request {
        Request::Swap(_, expected) => held == expected,
        Request::Delete(_) => !answer.found.is_empty(),
        ref request => request.may_write(),
    };
    let what = if answer.wrote != should_write {
        "the decision contradicts what was found"
    } else if !answer.found.is_sorted_by(|a, b| a.key < b.key)
        || !answer.found.iter().all(|found| keys.contains(&found.key))
    {
        "the answer holds keys out of order, or that were not asked for"
    } else {
        return;
    };
    violations.add_with_evidence(Promise::OneOrder, keys.start, what, &[operation]);
}

/// An answer is an observation of every key that it covers, including those that it leaves out.
fn add_observations<'a>(
    operation: &'a Operation,
    answer: &'a Answer,
    written: &[Key],
    events: &mut Vec<Event<'a>>,
) {
    if matches!(operation.request, Request::BlindPut(_)) {
        return;
    }
    let revision = answer.revision - i64::from(answer.wrote);
    let keys = operation.request.keys();
    let from = written.partition_point(|&key| key < keys.start);
    for &key in written[from..].iter().take_while(|&&key| key < keys.end) {
        let found = answer.found.binary_search_by_key(&key, |found| found.key).ok();
        let step = Step::Observation(found.map(|position| &answer.found[position]));
        events.push(Event { key, revision, step, operation });
    }
}

/// One key's state so far.
#[derive(Default)]
struct Replay<'a> {
    /// The write that it holds, and that write's revision.
    holds: Option<(&'a Operation, i64)>,
    last_write: Option<&'a Operation>,
    version: i64,
    unplaced_puts: i64,
    unplaced_deletes: Vec<&'a Operation>,
}

impl<'a> Replay<'a> {
    /// Applies an event, and returns whether it is consistent with the earlier ones.
    fn step(&mut self, event: &Event<'a>, frontier: &Frontier<'_>, out: &mut Violations) -> bool {
        let &Event { key, revision, step, operation } = event;
        let deletes = matches!(operation.request, Request::Delete(_));
        let last_write = self.last_write;
        let mut report = |promise, what: &str| {
            let evidence: Vec<_> = last_write.into_iter().chain([operation]).collect();
            out.add_with_evidence(promise, key, what, &evidence);
            false
        };
        match step {
            Step::Unplaced if deletes => self.unplaced_deletes.push(operation),
            Step::Unplaced => self.unplaced_puts += 1,
            Step::Write => {
                if let Request::Swap(_, expected) = operation.request
                    && self.holds.map_or(0, |(_, at)| at) != expected
                    && !(expected == 0 && self.excuse_absence(revision, frontier))
                {
                    return report(Promise::OneOrder, "a swap went through although it was beaten");
                }
                self.holds = (!deletes).then_some((operation, revision));
                self.version = if deletes { 0 } else { self.version + 1 };
                self.last_write = Some(operation);
            }
            Step::Observation(None) => {
                if self.holds.is_some() && !self.excuse_absence(revision, frontier) {
                    let what = format!("k{key:08x} is missing at revision {revision}");
                    return report(Promise::WritesStay, &what);
                }
            }
            Step::Observation(Some(found)) => {
                if found.revision > revision {
                    let what = format!("{found} is newer than the answer's revision");
                    return report(Promise::OneOrder, &what);
                }
                if self.holds.map(|(write, _)| write.id) != found.writer {
                    let what = format!("{found} had been replaced by revision {revision}");
                    return report(Promise::WritesStay, &what);
                }
                let unseen = found.version - self.version;
                if unseen > self.unplaced_puts || unseen < 0 && self.unplaced_deletes.is_empty() {
                    let what = format!("{found} should be at version {}", self.version);
                    return report(Promise::OneOrder, &what);
                }
                self.unplaced_puts -= unseen.max(0);
                self.version = found.version;
            }
        }
        true
    }

    /// Uses up an unplaced delete that can have happened by `revision`, if there is one.
    fn excuse_absence(&mut self, revision: i64, frontier: &Frontier<'_>) -> bool {
        let in_time = self.unplaced_deletes.iter().position(|delete| {
            frontier.before(delete.sent).is_none_or(|(known, _)| known < revision)
        });
        let Some(position) = in_time else { return false };
        self.last_write = Some(self.unplaced_deletes.swap_remove(position));
        self.holds = None;
        self.version = 0;
        true
    }
}
