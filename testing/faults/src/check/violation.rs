//! A broken promise, and the evidence for it.

use std::fmt;

use crate::history::{Key, Operation, Time};

/// One lost batch breaks a promise thousands of times, and the first few are evidence enough.
const KEPT_PER_PROMISE: usize = 4;

/// What the documents promise. `docs/guarantees.md` has the full wording.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Promise {
    /// An acknowledged write stays, and every later answer shows it.
    WritesStay,
    /// All clients see one order of writes, each applied once, and only writes that were sent.
    OneOrder,
    /// Reads are linearizable.
    FreshReads,
    /// Without a majority there are no answers.
    NoAnswerAlone,
    /// A node with an old or empty disk catches up before it answers.
    CatchUpFirst,
    /// An error says whether the write may have happened, and is right.
    HonestErrors,
    /// A watch shows every write, once and in order.
    WholeWatch,
    /// No two nodes hold different committed entries at an index.
    SameEntries,
    /// No node forgets a term or a vote.
    VotesStay,
    /// A cluster with a healthy majority serves, and every node recovers unaided.
    Heals,
    /// A node exits only when it cannot go on safely, and never panics.
    StaysUp,
    /// A relaxed cluster says when it may have lost writes.
    LossIsReported,
    /// A node that cannot serve says why.
    SaysWhy,
    /// An archive catches up unaided, is whole, and restores what the cluster has.
    ArchiveRestores,
    /// The run itself did too little, or could not be decided, to prove anything.
    Conclusive,
}

impl fmt::Display for Promise {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::WritesStay => "acknowledged writes stay",
            Self::OneOrder => "one order of writes",
            Self::FreshReads => "reads are linearizable",
            Self::NoAnswerAlone => "no answers without a majority",
            Self::CatchUpFirst => "an old or empty disk catches up before it answers",
            Self::HonestErrors => "errors say what happened",
            Self::WholeWatch => "a watch shows every write in order",
            Self::SameEntries => "the same entry at the same index",
            Self::VotesStay => "terms and votes are never forgotten",
            Self::Heals => "the cluster serves and heals unaided",
            Self::StaysUp => "a node stays up",
            Self::LossIsReported => "a loss is reported",
            Self::SaysWhy => "a node that waits says why",
            Self::ArchiveRestores => "the archive restores the ledger",
            Self::Conclusive => "the run is conclusive",
        })
    }
}

/// One broken promise.
#[derive(Clone, Debug)]
pub struct Violation {
    /// The promise that was broken.
    pub promise: Promise,
    /// When it showed.
    pub at: Time,
    /// The key that it showed on, if any.
    pub key: Option<Key>,
    /// What happened, with the operations involved on lines of their own.
    pub description: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "BROKEN at {}, \"{}\": {}", self.at, self.promise, self.description)
    }
}

/// Counts all violations, and keeps the earliest few of each promise.
#[derive(Clone, Debug, Default)]
pub struct Violations {
    kept: Vec<Violation>,
    count: usize,
}

impl Violations {
    /// Adds a violation that no single operation shows.
    pub fn add(&mut self, promise: Promise, at: Time, description: impl Into<String>) {
        self.insert(Violation { promise, at, key: None, description: description.into() });
    }

    /// Adds a violation on `key` that the last operation of `evidence` showed.
    pub(super) fn add_with_evidence(
        &mut self,
        promise: Promise,
        key: Key,
        what: &str,
        evidence: &[&Operation],
    ) {
        let lines = evidence.iter().map(|operation| format!("\n      {operation}"));
        let description = std::iter::once(what.to_owned()).chain(lines).collect();
        let at = evidence.last().map_or(Time(0), |operation| operation.returned);
        self.insert(Violation { promise, at, key: Some(key), description });
    }

    /// Takes over all of `other`.
    pub fn merge(&mut self, other: Self) {
        self.count += other.count - other.kept.len();
        other.kept.into_iter().for_each(|violation| self.insert(violation));
    }

    /// The violations that were kept, earliest first.
    pub fn kept(&self) -> &[Violation] {
        &self.kept
    }

    /// The number of violations in all.
    pub fn count(&self) -> usize {
        self.count
    }

    fn insert(&mut self, violation: Violation) {
        if self.kept.iter().any(|kept| kept.description == violation.description) {
            return;
        }
        self.count += 1;
        let promise = violation.promise;
        let place = self.kept.partition_point(|kept| kept.at <= violation.at);
        self.kept.insert(place, violation);
        let mut alike = 0;
        self.kept.retain(|kept| {
            alike += usize::from(kept.promise == promise);
            kept.promise != promise || alike <= KEPT_PER_PROMISE
        });
    }
}
