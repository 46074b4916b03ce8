//! Checks linearizability by search, with the porcupine library, one key at a time. The search is
//! not shown any revisions.
//!
//! A write with an unknown outcome is left out if nobody saw its value. These keys are never
//! deleted and every value is unique, so such a write could explain nothing.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::time::Duration;

use porcupine_rs::{CheckResult, Model, check_operations_timeout};

use super::{Promise, Violations};
use crate::history::{Key, Operation, Outcome, Request, Time};

const SEARCH_LIMIT: Duration = Duration::from_secs(30);

/// The model of one key. Its state is the id of the operation that last wrote it.
#[derive(Clone, Debug)]
struct Register;

#[derive(Clone, Debug)]
struct Access {
    saw: Saw,
    wrote: Option<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Saw {
    DidNotLook,
    Value(Option<u32>),
}

impl Model for Register {
    type State = Option<u32>;
    type Op = Access;
    type Metadata = ();

    fn init() -> Self::State {
        None
    }

    fn step(held: &Self::State, access: &Access) -> (bool, Self::State) {
        (access.saw == Saw::DidNotLook || access.saw == Saw::Value(*held), access.wrote.or(*held))
    }
}

/// Returns how many operations it ordered.
pub(super) fn check(operations: &[Operation], keys: Range<Key>, out: &mut Violations) -> usize {
    let mut by_key: BTreeMap<Key, Vec<&Operation>> = BTreeMap::new();
    for operation in operations.iter().filter(|operation| operation.request.is_linearizable()) {
        let touched = operation.request.keys();
        for key in touched.start.max(keys.start)..touched.end.min(keys.end) {
            by_key.entry(key).or_default().push(operation);
        }
    }
    let mut searched = 0;
    for (key, operations) in by_key {
        let accesses = accesses(key, &operations);
        let (promise, what) = match check_operations_timeout(&accesses, SEARCH_LIMIT) {
            CheckResult::Ok => {
                searched += accesses.len();
                continue;
            }
            CheckResult::Illegal => (Promise::FreshReads, "found no order"),
            CheckResult::Unknown => (Promise::Conclusive, "ran out of time"),
        };
        let end = operations.iter().map(|operation| operation.returned).max();
        let description =
            format!("porcupine {what} for the {} operations on k{key:08x}", accesses.len());
        out.add(promise, end.unwrap_or_default(), description);
        // A search that fails is slow, and one is evidence enough.
        break;
    }
    searched
}

fn accesses(key: Key, operations: &[&Operation]) -> Vec<porcupine_rs::Operation<Register>> {
    let value_seen = |operation: &Operation| {
        let found = operation.answer()?.found.iter().find(|found| found.key == key)?;
        Some(found.writer.unwrap_or(u32::MAX))
    };
    let mut first_seen: HashMap<u32, Time> = HashMap::new();
    for operation in operations {
        if let Some(writer) = value_seen(operation) {
            let first = first_seen.entry(writer).or_insert(operation.returned);
            *first = operation.returned.min(*first);
        }
    }
    let accesses = operations.iter().filter_map(|operation| {
        let (returned, saw, wrote) = match (&operation.outcome, &operation.request) {
            (Outcome::NotApplied, _) => return None,
            (Outcome::Unknown, _) => (*first_seen.get(&operation.id)?, Saw::DidNotLook, true),
            (Outcome::Answered(_), Request::BlindPut(_)) => {
                (operation.returned, Saw::DidNotLook, true)
            }
            (Outcome::Answered(answer), _) => {
                (operation.returned, Saw::Value(value_seen(operation)), answer.wrote)
            }
        };
        Some(porcupine_rs::Operation {
            client_id: None,
            call_time: operation.sent.0.cast_signed(),
            return_time: returned.max(operation.sent).0.cast_signed(),
            op: Access { saw, wrote: wrote.then_some(operation.id) },
            metadata: None,
        })
    });
    accesses.collect()
}
