//! Checks a [`History`] against the promises. It knows nothing of how a server works.
//!
//! Every answer names a revision, so the server itself proposes the order of operations. Checking
//! that one order takes a sort, and not a search.
//!
//! - `order` checks that revisions agree with real time, and that no node answers without a
//!   majority.
//! - `replay` checks that every answer shows exactly what the writes up to its revision left.
//! - `sales` checks that an `Add` counts exactly when the claim beside it does.
//! - `watch` checks that a watch misses no write, and repeats none.
//! - `blackout` first sets aside what a relaxed cluster is allowed to lose, and nothing else.
//! - `registers` has the porcupine library search for a linearizable order on some keys, ignoring
//!   revisions. It is a second opinion that shares no code with the first.

mod blackout;
mod order;
mod registers;
mod replay;
mod sales;
#[cfg(test)]
mod tests;
mod violation;
mod watch;

use std::ops::Range;

pub use self::violation::{Promise, Violation, Violations};
use crate::history::{History, Key, Operation};

/// What a check found.
#[derive(Debug)]
pub struct Findings {
    /// The violations. There are none if every promise was kept.
    pub violations: Violations,
    /// For each blackout, the revisions of the acknowledged writes that it took, in order.
    pub writes_lost: Vec<Vec<i64>>,
    /// How many operations porcupine put in order.
    pub searched: usize,
}

/// Checks everything. `registers` are keys that are never deleted, for porcupine.
pub fn check(history: &History, registers: Range<Key>) -> Findings {
    let mut violations = Violations::default();
    // These hold across a blackout too: a revision that was lost is never handed out again.
    order::check_writes(&history.operations, &mut violations);
    order::check_isolations(history, &mut violations);

    let mut check_all = |operations: &[Operation]| {
        order::check_reads(operations, &history.disk_changes, &mut violations);
        replay::check(operations, &mut violations);
        registers::check(operations, registers.clone(), &mut violations)
    };
    let mut operations = history.operations.clone();
    let mut writes_lost = Vec::new();
    for &blackout in &history.blackouts {
        // Answers that are about to be withdrawn still had to be right when they were given.
        check_all(&blackout::before(&operations, blackout));
        writes_lost.push(blackout::withdraw_lost_answers(&mut operations, blackout));
    }
    let searched = check_all(&operations);
    sales::check(&operations, &history.sums, &mut violations);
    watch::check(&operations, &history.watched, &mut violations);
    Findings { violations, writes_lost, searched }
}
