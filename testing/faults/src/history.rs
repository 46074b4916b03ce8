//! The record of a run: what clients sent and got, and what was done to the cluster meanwhile.
//!
//! Every write stores a value that no other write stores, and that carries the id of its operation.
//! So an answer says exactly which write it shows.

use std::collections::HashMap;
use std::fmt;
use std::ops::Range;
use std::time::{Duration, Instant};

use tidemark_cluster::node_name;

/// Microseconds since the run began.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Time(pub u64);

/// The one clock that times a run's requests and faults.
#[derive(Clone, Copy, Debug)]
pub struct Clock(Instant);

impl Clock {
    /// A clock that reads zero now.
    pub fn start() -> Self {
        Self(Instant::now())
    }

    /// The time since it started.
    pub fn now(self) -> Time {
        Time(self.0.elapsed().as_micros() as u64)
    }

    /// The time since `earlier`.
    pub fn since(self, earlier: Time) -> Duration {
        Duration::from_micros(self.now().0 - earlier.0)
    }
}

/// A key, as a number. The keys on the wire sort as these numbers do.
pub type Key = u32;

/// The first of the slots, each of which a few buyers claim at once. A slot is written only once,
/// so a lost write stays visible.
pub const SLOTS_START: Key = 2048;

/// The counter to which a claim of this key adds one, in a load that uses `Add`. Every other slot has one of four.
pub fn counter_of(key: Key) -> Option<Key> {
    (key >= SLOTS_START && key.is_multiple_of(2)).then_some(key / 2 % 4)
}

/// What a client asked.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Request {
    /// Writes a key, and returns what it held.
    Put(Key),
    /// Writes a key, and returns nothing.
    BlindPut(Key),
    /// Writes this key and the next in one transaction, and returns what they held.
    PutPair(Key),
    /// Writes the key if it was last written at this revision, and returns what it held either
    /// way. Revision zero stands for an absent key, which makes this a claim.
    Swap(Key, i64),
    /// Deletes a key, and returns what it held.
    Delete(Key),
    /// A linearizable read.
    Read(Range<Key>),
    /// A read of one node's own state, which may be behind.
    LocalRead(Range<Key>),
    /// An event of the watch. It is not a request, and is timed when it arrived.
    Watch(Key),
}

impl Request {
    /// The keys that it reads or writes.
    pub fn keys(&self) -> Range<Key> {
        match *self {
            Self::Put(key)
            | Self::BlindPut(key)
            | Self::Swap(key, _)
            | Self::Delete(key)
            | Self::Watch(key) => key..key + 1,
            Self::PutPair(key) => key..key + 2,
            Self::Read(ref keys) | Self::LocalRead(ref keys) => keys.clone(),
        }
    }

    /// Whether it can change anything.
    pub fn may_write(&self) -> bool {
        !matches!(self, Self::Read(_) | Self::LocalRead(_) | Self::Watch(_))
    }

    /// Whether it must take effect between being sent and being answered.
    pub fn is_linearizable(&self) -> bool {
        !matches!(self, Self::LocalRead(_) | Self::Watch(_))
    }
}

/// A key as an answer showed it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Found {
    /// The key.
    pub key: Key,
    /// The operation whose value it held, or `None` for bytes that nobody sent.
    pub writer: Option<u32>,
    /// Its `mod_revision`.
    pub revision: i64,
    /// How often it was written since it was last absent.
    pub version: i64,
}

/// A successful reply.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Answer {
    /// The header's revision.
    pub revision: i64,
    /// Whether anything was written. It is false for a read, a refused swap and a delete that found
    /// nothing.
    pub wrote: bool,
    /// The keys that were present, in order. For a write, that is just before it took effect.
    pub found: Box<[Found]>,
}

/// How a request ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// It was answered.
    Answered(Answer),
    /// It failed with an error which says that it did not happen and never will.
    NotApplied,
    /// It ended in any other way. It may have happened, or may yet happen.
    Unknown,
}

/// One request and its outcome.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Operation {
    /// An id that is unique in the run. It also identifies the value that the operation writes.
    pub id: u32,
    /// The node that it was sent to.
    pub node: usize,
    /// A time no later than that at which its first byte left.
    pub sent: Time,
    /// A time no earlier than that at which its outcome arrived.
    pub returned: Time,
    /// What was asked.
    pub request: Request,
    /// What came back.
    pub outcome: Outcome,
}

impl Operation {
    /// The reply, if there was one.
    pub fn answer(&self) -> Option<&Answer> {
        match &self.outcome {
            Outcome::Answered(answer) => Some(answer),
            Outcome::NotApplied | Outcome::Unknown => None,
        }
    }

    /// The revision of an acknowledged write.
    pub fn written_at(&self) -> Option<i64> {
        self.answer().filter(|answer| answer.wrote).map(|answer| answer.revision)
    }
}

/// A time during which a node had no way to reach a majority.
#[derive(Clone, Debug)]
pub struct Isolation {
    /// The node.
    pub node: usize,
    /// The period, which begins after the fault was in force and ends before it was lifted.
    pub during: Range<Time>,
}

/// A node was given an empty disk or an old copy of its own.
#[derive(Clone, Copy, Debug)]
pub struct DiskChange {
    /// The node.
    pub node: usize,
    /// A time during which the node was stopped for the change.
    pub at: Time,
}

/// A *blackout*: a majority of a relaxed cluster lost power, which may cost the newest writes.
#[derive(Clone, Copy, Debug)]
pub struct Blackout {
    /// A time after every request from before the cut had ended, and before a majority was back.
    pub at: Time,
    /// The highest tidemark that a node had reported. Nothing up to it may be lost.
    pub tidemark: i64,
}

/// Everything that the checker needs.
#[derive(Clone, Debug, Default)]
pub struct History {
    /// The requests and their outcomes, in any order.
    pub operations: Vec<Operation>,
    /// The periods in which a node could reach no majority, in any order.
    pub isolations: Vec<Isolation>,
    /// The replacements of disks, in any order.
    pub disk_changes: Vec<DiskChange>,
    /// The blackouts, in order of time.
    pub blackouts: Vec<Blackout>,
    /// The revisions that the watch went through. Between two spans it was told "compacted".
    pub watched: Vec<Range<i64>>,
    /// The sum that each acknowledged `Add` was told, by the id of its operation.
    pub sums: HashMap<u32, i64>,
}

impl fmt::Display for Time {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&format!("{:.4}s", self.0 as f64 / 1e6))
    }
}

impl fmt::Display for Request {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Range { start, end } = self.keys();
        match self {
            Self::Put(_) | Self::BlindPut(_) | Self::PutPair(_) => f.write_str("put")?,
            Self::Swap(_, 0) => f.write_str("claim")?,
            Self::Swap(_, expected) => write!(f, "if at revision {expected}, put")?,
            Self::Delete(_) => f.write_str("delete")?,
            Self::Read(_) => f.write_str("read")?,
            Self::LocalRead(_) => f.write_str("locally read")?,
            Self::Watch(_) => f.write_str("watch")?,
        }
        write!(f, " k{start:08x}")?;
        if end > start + 1 {
            write!(f, " to k{:08x}", end - 1)?;
        }
        Ok(())
    }
}

impl fmt::Display for Found {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { key, writer, revision, version } = self;
        let value = writer.map_or("bytes that nobody sent".to_owned(), |id| format!("#{id}"));
        write!(f, "k{key:08x} = {value} (revision {revision}, version {version})")
    }
}

impl fmt::Display for Operation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { id, node, sent, returned, request, outcome } = self;
        write!(f, "#{id} {sent} to {returned} on {}: {request} -> ", node_name(*node))?;
        let Answer { revision, wrote, found } = match outcome {
            Outcome::NotApplied => return f.write_str("not applied"),
            Outcome::Unknown => return f.write_str("outcome unknown"),
            Outcome::Answered(answer) => answer,
        };
        write!(f, "{} at revision {revision}", if *wrote { "wrote" } else { "read" })?;
        match &found[..] {
            [] if matches!(request, Request::BlindPut(_)) => Ok(()),
            [] => f.write_str(", found nothing"),
            [only] => write!(f, ", found {only}"),
            many => write!(f, ", found {} keys", many.len()),
        }
    }
}
