//! Decides which standbys become the voters of a new cluster, and after which entry.
//!
//! `tidemark promote` runs a [`Promotion`], which sends [`Order`]s to the standbys and reads their [`Report`]s. Each standby
//! keeps a [`Candidacy`] on its disk. As in Paxos, a run has a *ballot*, and first asks every standby that it names for a *pledge*
//! to obey no earlier run. Only with all pledges does it choose a successor. If one has begun already, it chooses that.
//!
//! | | Planned | Forced |
//! |---|---|---|
//! | A pledged standby | Goes on following | Is *held*: it takes no further entry |
//! | The successor begins after | The old cluster's [last entry](tidemark_replica::Handover) | The last entry of the furthest standby, or of the archive |
//! | A standby takes its seat | As it applies that entry | When it is told, unless it has a recent [`Sign`] of the old cluster |
//!
//! Runs that share no standby are decided by the old cluster if both are planned, and otherwise by the [archive](Inquiry).
//! **Nothing that a forced run does stops the old cluster before its successor serves.** So a later run can undo all of it.
//!
//! | Module | Its job |
//! |---|---|
//! | `command` | The phases of one run |
//! | `reports` | What one round of reports allows |
//! | `candidacy` | The states of one standby |
//! | `inquiry` | What a standby does in the archive |
//!
//! The command stores nothing, so it may be killed at any step and run again. `testing/model/src/promotions.rs` has the same rules.

mod candidacy;
mod command;
mod inquiry;
mod reports;

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidemark_log::{Entry, Index, Position};
use tidemark_mutant::mutant;
use tidemark_replica::{Candidate, Change, ClusterVersion, Handover, Membership, Successor};

pub use self::candidacy::Candidacy;
pub use self::command::{Promotion, Step};
pub use self::inquiry::{ArchiveAccess, Inquiry};

/// What the command asks of a standby. Each is safe to repeat, and to deliver late.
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
        /// Whether this run gives up every forced successor that has been chosen before it.
        starts_afresh: bool,
    },
    /// Check all that this planned successor will need, and reserve the archive for it.
    Prepare(Successor),
    /// Ask the cluster that the pledge would replace to commit a last entry that names this successor.
    HandOver(Successor),
    /// Reserve the archive for this forced successor, and take any later entries that it has.
    Claim(Handover),
    /// Become a voter of this forced successor.
    Begin {
        /// That of the pledge, which is later than the successor's if the command has been run again.
        ballot: u64,
        /// The successor.
        handover: Handover,
    },
}

/// What a standby's host must do for an order, before the standby obeys it. If one fails, so does the order.
#[derive(Debug)]
pub enum Duty {
    /// Shake hands with the other voters in this first membership, under the rules that they will have as members.
    Reach(Box<Membership>),
    /// Make this call through the standby, with a majority's word on the caller's rights.
    HandOver(Change),
    /// Make this inquiry, if the standby has an archive.
    Inquire(Box<Inquiry>),
}

/// What the duties of an order have brought.
#[derive(Debug, Default)]
pub struct Findings {
    /// Entries that the archive has beyond the standby's.
    pub entries: Vec<Entry>,
    /// In plain words: what has failed without stopping the promotion.
    pub warning: Option<String>,
}

/// A standby's word to one run of the command.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pledge {
    /// What that run would make. Its voters are the standbys that it asks.
    pub successor: Successor,
    /// The cluster that it would replace.
    pub predecessor: u64,
    /// Whether that run goes on without this cluster.
    pub is_forced: bool,
    /// Whether it takes over from an earlier run, whose voters and held standbys may be unable to answer a standby.
    pub is_resumed: bool,
}

impl Pledge {
    /// A new promotion must take so many standbys from each earlier one that this has no majority left. The old cluster decides
    /// between two planned ones.
    ///
    /// A to E are promoted, and the command is killed once A, B and C serve. If D and E could then be forced by themselves, both
    /// clusters would sell the same slots.
    fn is_rival_of(&self, new: &Self) -> bool {
        mutant!(PledgeBesideRival => return false);
        (self.is_forced || new.is_forced) && self.successor.can_win_without(&new.successor)
    }

    /// Whether an `earlier` promotion can never win, now that all the standbys of this one have started afresh. A majority of a
    /// forced one would need one of those, which reports that it is given up. A planned one may yet get its last entry.
    fn has_ended(&self, earlier: &Self) -> bool {
        let (ours, theirs) = (&self.successor, &earlier.successor);
        earlier.is_forced && theirs.ballot < ours.ballot && !theirs.can_win_without(ours)
    }

    /// Whether this pledge can take the place of the `other` in every later check for rivals.
    fn stands_in_for(&self, other: &Self) -> bool {
        let (ours, theirs) = (&self.successor, &other.successor.voters);
        let is_same =
            ours.voters.len() == theirs.len() && theirs.iter().all(|it| ours.has(it.disk));
        is_same && (self.is_forced || !other.is_forced)
    }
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
    /// The latest version that its program has. One before 13 reports no hold and no sign, and knows no [`Order::Prepare`].
    #[serde(default)]
    pub program_version: u32,
    /// The ballot of the latest run that has told it that it [starts afresh](Order::Follow) from that cluster, or zero.
    pub fresh_start: u64,
    /// The last entry that it may take, if it is held.
    #[serde(default)]
    pub hold: Option<Index>,
    /// The last entry that it has applied.
    pub applied: Position,
    /// The running hash of its state there.
    pub hash: u64,
    /// Whether it has applied and synced every entry that it has taken.
    pub is_settled: bool,
    /// Whether it follows a member that has a leader, directly or through other standbys.
    pub has_leader: bool,
    /// Why that cluster may be alive, whether or not the standby can follow it.
    #[serde(default)]
    pub sign: Option<Sign>,
    /// Whether it lacks so little that the writes would pause only briefly.
    pub is_close: bool,
}

/// A recent reason to think that a standby's cluster is alive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sign {
    /// What the standby has heard.
    pub heard: Heard,
    /// How long ago.
    pub age: Duration,
}

/// The kinds of [`Sign`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Heard {
    /// Nothing, but it has only just begun to ask its sources.
    NothingYet,
    /// A source of that cluster has named a leader.
    Leader,
    /// A source has refused to admit it.
    Refusal,
}

impl Heard {
    /// Says why the standby of this name is not forced.
    pub(crate) fn explain(self, name: &str) -> String {
        match self {
            Self::NothingYet => format!("{name} has yet to try all its sources"),
            Self::Leader => format!("the old cluster is alive: {name} hears from it"),
            Self::Refusal => {
                format!("the old cluster is alive, and refuses {name}: see `tidemark status`")
            }
        }
    }
}
