//! What members tell each other of the starts of disks, so that [one copy of each](crate::safety::supersession) counts.

use crate::ids::DiskId;
use crate::saved::progress::DurableProgress;

/// The part of a status that says which starts its sender knows of.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct KnownStarts {
    /// How many starts the sending process has learnt of.
    pub count: u64,
    /// The `count` that it has last taken from the addressee.
    pub echoed_count: u64,
    /// The latest starts of the other members, each with how far it was seen to get.
    pub latest: Vec<(DiskId, DurableProgress)>,
}

/// Names the status that the addressee of any other message must have taken first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct StartsMark {
    /// The sending process.
    pub process: u64,
    /// Its [count](KnownStarts::count) when it sent the message.
    pub count: u64,
}
