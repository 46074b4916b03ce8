//! Decides which standbys become the voters of a new cluster, and after which entry.
//!
//! `tidemark promote` runs a [`Promotion`], which sends [`Order`]s to the standbys and reads their [`Report`]s. Each standby
//! keeps a [`Candidacy`] on its disk. As in Paxos, a run has a *ballot*, and first asks every standby that it names for a *pledge*
//! to obey no earlier run. Only with all pledges does it choose a successor. If one has begun already, it chooses that.
//!
//! | | Planned | Forced |
//! |---|---|---|
//! | A pledged standby | Goes on following | Takes no further entry |
//! | The successor begins after | The old cluster's [last entry](tidemark_replica::Handover) | The furthest standby's last entry |
//! | A standby takes its seat | As it applies that entry | When it is told, once all have applied that entry |
//! | Rivals that share no standby are decided by | The old cluster | The archive's [claim](crate::archive::Claim), if there is one |
//!
//! The command stores nothing, so it may be killed at any step and run again. `testing/model/src/promotions.rs` has the same rules.

mod candidacy;
mod command;

use serde::{Deserialize, Serialize};
use tidemark_log::{Index, Position};
use tidemark_replica::{Candidate, ClusterVersion, Handover, Successor};

pub use self::candidacy::Candidacy;
pub use self::command::{Promotion, Step};

/// What the command asks of a standby. Each is safe to repeat.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Order {
    /// Only report.
    Look,
    /// Obey no earlier ballot from now on.
    Pledge(Pledge),
    /// Take entries again, from the other pledged standbys too.
    Follow {
        /// That of the pledge.
        ballot: u64,
        /// The last entry to take, if there is a limit.
        until: Option<Index>,
        /// Whether this run has found no successor to finish, and goes on to force one of its own.
        starts_afresh: bool,
    },
    /// Ask the predecessor in this pledge to commit a last entry that names its successor.
    HandOver(Pledge),
    /// Claim the archive for this forced successor.
    Claim(Handover),
    /// Become a voter of this forced successor.
    Begin {
        /// That of the pledge, which is later than the successor's if the command has been run again.
        ballot: u64,
        /// The successor.
        handover: Handover,
    },
}

/// A standby's word to one run of the command.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pledge {
    /// What that run would make. Its voters are the standbys that it asks.
    pub successor: Successor,
    /// The cluster that it would replace.
    pub predecessor: u64,
    /// Whether the operator has said that this cluster is stopped.
    pub is_forced: bool,
    /// Whether that run has found a successor to finish. Its voters may then be unable to answer a standby.
    pub is_resumed: bool,
}

/// How a node stands, after it has carried out an order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    /// The node.
    pub candidate: Candidate,
    /// The highest ballot that it has pledged itself to.
    pub ballot: u64,
    /// Its clock, in microseconds since 1970.
    pub time_of_day: u64,
    /// The successor that it has joined, or that a last entry in its state names.
    pub found: Option<Handover>,
    /// What it is now.
    pub stage: Stage,
    /// In plain words: what has failed without stopping the promotion.
    pub warning: Option<String>,
}

/// What a node is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stage {
    /// It is a standby.
    Standby(Following),
    /// It is about to restart as a voter of the successor that it has found, or has done so.
    Voter {
        /// Whether it serves.
        is_ready: bool,
    },
}

/// How far a standby has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Following {
    /// The cluster that its state is of.
    pub cluster_id: u64,
    /// That cluster's version.
    pub version: ClusterVersion,
    /// The ballot of the latest run that has told it that it [starts afresh](Order::Follow) from that cluster, or zero.
    pub fresh_start: u64,
    /// The last entry that it has applied.
    pub applied: Position,
    /// The running hash of its state there.
    pub hash: u64,
    /// Whether it has applied and synced every entry that it has taken.
    pub is_settled: bool,
    /// Whether it hears from a member that has a leader, directly or through other standbys.
    pub has_leader: bool,
    /// Whether it lacks so little that the writes would pause only briefly.
    pub is_close: bool,
}
