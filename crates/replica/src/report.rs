//! What every member keeps telling every other, whoever leads and whether or not it has a seat.

use serde::{Deserialize, Serialize};
use tidemark_log::{Index, Mode, Position, Term};

use crate::health::Health;
use crate::succession::{Refusal, Stake};
use crate::{DiskId, Loss, Membership, Name};

/// Names one report of one process. A report that echoes a stamp of ours was made after that
/// stamp, by a process that receives at the address that we send to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Stamp {
    pub disk: DiskId,
    pub boot: u64,
    pub tick: u64,
}

/// How far along a disk is, in terms that are durable and never fall (rule 8).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Standing {
    /// The process that said so.
    pub boot: u64,
    pub opens: u64,
    /// The flushed term, and whether there is a flushed vote in it.
    pub ballot: (Term, bool),
    /// The highest index that is both committed and durable on that disk.
    pub settled: Index,
}

impl Standing {
    pub fn covers(&self, other: &Self) -> bool {
        self.opens >= other.opens && self.ballot >= other.ballot && self.settled >= other.settled
    }
}

/// What a node on a new disk offers to a request to init.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Founding {
    /// The names that it would create a cluster with.
    pub names: Vec<Name>,
    /// Whether it has been up for long enough to have been called by a cluster that counts on it.
    pub has_listened: bool,
}

/// One member's account of itself, made for one other.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Report {
    pub stamp: Stamp,
    /// The last stamp heard from the addressee.
    pub echo: Option<Stamp>,
    /// How far along the sender has seen the disk of `echo`.
    pub remembered: Option<Standing>,

    pub tier: Mode,
    pub peer_address: String,
    pub client_address: String,
    /// Present if the sender is new.
    pub founding: Option<Founding>,
    /// The cluster id in a request to init that the sender has just been given.
    pub init_request: Option<u64>,
    /// Whether the sender's id has yet to join.
    pub seeking: bool,
    pub membership: Membership,

    pub standing: Standing,
    /// The furthest that its disk can have been before this process.
    pub at_start: Standing,
    pub vetted: bool,
    pub term: Term,
    /// Its log starts after this, which is committed.
    pub base: Position,
    pub last: Position,
    pub doubt: Option<Position>,
    pub intent: Option<Position>,
    /// Zero if its state is damaged.
    pub applied: Index,
    /// Whether the sender's log takes up where its state ends.
    pub whole: bool,
    pub health: Health,
    pub hashes: Vec<(Index, u64)>,
    pub loss: Option<Loss>,
    /// Only from the leader of `term`.
    pub orders: Option<Orders>,
    /// What the sender would lose by joining a recovery.
    pub stake: Stake,
    /// Why it refuses the recovery that it hears, if it does.
    pub refusal: Option<Refusal>,
}

/// What the leader tells one open of one follower's disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Orders {
    pub opens: u64,
    /// The end of the leader's log when it heard of that open: where a doubt ends (rule 2).
    pub target: Position,
    /// The follower needs entries that the leader no longer has. Its log takes up after this.
    pub behind: Option<Position>,
    /// The follower may restart its log here at once, and fetch its state meanwhile.
    pub skip_to: Option<Position>,
    /// What the follower holds as committed is not in the leader's log (rule 6).
    pub diverged: bool,
}
