//! The status that every node sends to every other about ten times a second, whoever leads and
//! whether or not the node is a member. [`crate::status_exchange`] decides whose status counts.
//!
//! The order of the fields is the wire format.

use serde::{Deserialize, Serialize};
use tidemark_log::{Index, Mode, Position, Term};

use crate::health::Health;
use crate::identity::Loss;
use crate::ids::{DiskId, Name};
use crate::membership::Membership;
use crate::progress::DurableProgress;
use crate::succession::{Refusal, Stake};

/// Identifies one status of one process. A status that *echoes* a stamp of ours was made after
/// that stamp, by a process that receives what we send to its address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Stamp {
    pub disk: DiskId,
    /// A random number that the process drew when it started.
    pub process: u64,
    pub tick: u64,
}

/// What a node on a new disk offers to a request to create a cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct BootstrapOffer {
    /// The names that it would create a cluster with.
    pub names: Vec<Name>,
    /// Whether it has been up for long enough to have been called by a cluster that counts on it.
    pub has_listened: bool,
}

/// One node's account of itself, made for one other.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PeerStatus {
    pub stamp: Stamp,
    /// The last stamp that the sender has heard from the addressee.
    pub echo: Option<Stamp>,
    /// How far along the sender has seen the disk of `echo`.
    pub witnessed: Option<DurableProgress>,

    pub mode: Mode,
    pub peer_address: String,
    pub client_address: String,
    /// Present if the sender's disk is new.
    pub bootstrap: Option<BootstrapOffer>,
    /// The cluster id in a request to init that the sender has just been given.
    pub init_request: Option<u64>,
    /// Whether the sender's id has never been a member.
    pub wants_to_join: bool,
    pub membership: Membership,

    pub progress: DurableProgress,
    /// The furthest that its disk can have been before this process started.
    pub at_start: DurableProgress,
    /// Whether it has heard a majority, none of which takes it for an old copy.
    pub is_verified: bool,
    pub term: Term,
    /// Its log starts after this, which is committed.
    pub base: Position,
    pub last: Position,
    pub ack_mark: Option<Position>,
    pub intent: Option<Position>,
    /// Zero if its state is damaged.
    pub applied: Index,
    /// Whether its log takes up where its state ends.
    pub has_complete_state: bool,
    pub health: Health,
    /// The running hash of its state at some recent indexes.
    pub hashes: Vec<(Index, u64)>,
    pub loss: Option<Loss>,
    /// Only from the leader of `term`.
    pub directive: Option<LeaderDirective>,
    /// What it would lose by joining a recovery.
    pub stake: Stake,
    /// Why it refuses the recovery that it hears, if it does.
    pub refusal: Option<Refusal>,
}

impl PeerStatus {
    /// Whether the sender has a complete state, and a log that is not in doubt.
    pub fn is_intact(&self) -> bool {
        self.has_complete_state && self.ack_mark.is_none()
    }

    #[cfg(test)]
    pub fn blank(disk: DiskId, mode: Mode) -> Self {
        Self {
            stamp: Stamp { disk, process: 0, tick: 0 },
            echo: None,
            witnessed: None,
            mode,
            peer_address: String::new(),
            client_address: String::new(),
            bootstrap: None,
            init_request: None,
            wants_to_join: false,
            membership: Membership::default(),
            progress: DurableProgress::default(),
            at_start: DurableProgress::default(),
            is_verified: false,
            term: Term(0),
            base: Position::default(),
            last: Position::default(),
            ack_mark: None,
            intent: None,
            applied: Index(0),
            has_complete_state: false,
            health: Health::default(),
            hashes: Vec::new(),
            loss: None,
            directive: None,
            stake: Stake::default(),
            refusal: None,
        }
    }
}

/// What the leader tells one follower.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LeaderDirective {
    /// The open of the follower's disk that this is meant for. A later process must ignore it.
    pub opens: u64,
    /// The follower's [catch-up target](crate::doubt::CatchUpTarget).
    pub target: Position,
    /// Where the leader's log starts, if the follower needs entries from before that.
    pub behind: Option<Position>,
    /// The follower may restart its log here at once, and fetch its state meanwhile.
    pub skip_to: Option<Position>,
    /// What the follower holds as committed contradicts the leader's log.
    pub diverged: bool,
}
