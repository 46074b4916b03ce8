//! What a node knows of itself and its cluster at one moment, majority or not.
//!
//! The same value feeds `/status`, `/readyz`, the gauges of `/metrics`, etcd's `Status` and
//! `MemberList`, and `tidemark status`. Scripts read its JSON, so fields are added, never renamed.

use std::fmt;

use serde::{Deserialize, Serialize};
use tidemark_log::Mode;
use tidemark_replica::{Member, Role as Seat};

/// One node's view.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
#[expect(clippy::struct_excessive_bools, reason = "independent facts, which scripts read by name")]
pub struct Status {
    /// Its `--name`.
    pub name: String,
    /// Its member id; 0 until it has one.
    pub member_id: u64,
    /// Its cluster's id; 0 until it has founded or found one.
    pub cluster_id: u64,
    /// The cluster's tier.
    pub tier: Mode,
    /// What it does in the cluster.
    pub role: Role,
    /// The member that it takes for the leader.
    pub leader: Option<u64>,
    /// The highest term that it has flushed.
    pub term: u64,
    /// The oldest entry still in its log.
    pub first_index: u64,
    /// The last entry in the page cache.
    pub written_index: u64,
    /// The last entry flushed on this node.
    pub durable_index: u64,
    /// The last entry that it knows to be committed.
    pub committed_index: u64,
    /// The last entry in its state.
    pub applied_index: u64,
    /// The last committed entry that it knows to be durable on a majority.
    pub tidemark_index: u64,
    /// The last entry in its flushed state: its snapshot.
    pub state_flushed_index: u64,
    /// How long that snapshot took.
    pub state_flush_ms: u64,
    /// The size of its state on disk.
    pub state_bytes: u64,
    /// The members of the latest configuration that it knows to be committed.
    pub members: Vec<MemberStatus>,
    /// Its log may have lost acknowledged entries, and it has not caught up since.
    pub doubt: bool,
    /// A state transfer that it is receiving.
    pub transfer: Option<TransferStatus>,
    /// Acknowledged writes that the cluster may have lost.
    pub possible_loss: Option<PossibleLoss>,
    /// It refuses to join a recovery, or belongs to one that another node refuses.
    pub recovery_disputed: bool,
    /// The size of the logs and states that it has set aside.
    pub set_aside_bytes: u64,
    /// In plain words: what needs an operator's attention, but does not keep it from serving.
    pub warnings: Vec<String>,
    /// The free space on its disk, not counting its ballast.
    pub disk_free_bytes: u64,
    /// With less free space than this, it raises the `NOSPACE` alarm.
    pub disk_reserve_bytes: u64,
    /// It has raised the `NOSPACE` alarm.
    pub nospace_alarm: bool,
    /// No majority has room, so puts are refused. Reads and deletes are served.
    pub puts_refused: bool,
    /// Work on its state has stopped making progress. `waiting` says which.
    pub state_stalled: bool,
    /// A request sent to it now should be served.
    pub ready: bool,
    /// In plain words: what it is waiting for, and what an operator can do.
    pub waiting: Option<String>,
}

impl Status {
    /// One line of JSON.
    pub fn to_json(&self) -> String {
        serde_json::to_string(self).expect("every field has a JSON form") + "\n"
    }
}

/// What a node does in its cluster.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// Not yet a member that may vote or answer.
    #[default]
    Joining,
    /// Receives the log, but does not vote.
    Learner,
    /// Receives the log and votes.
    Follower,
    /// Is asking for votes.
    Candidate,
    /// Orders the writes.
    Leader,
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Joining => "joining",
            Self::Learner => "learner",
            Self::Follower => "follower",
            Self::Candidate => "candidate",
            Self::Leader => "leader",
        })
    }
}

/// One member, as another sees it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct MemberStatus {
    /// Its member id.
    pub id: u64,
    /// Empty for a member that was added and has not started.
    pub name: String,
    /// `HOST:PORT` for members.
    pub peer_address: String,
    /// `HOST:PORT` for clients; empty if not known.
    pub client_address: String,
    /// It does not vote.
    pub learner: bool,
    /// How many entries it is behind. Only the leader knows.
    pub lag_entries: Option<u64>,
    /// It answers, and has raised the `NOSPACE` alarm.
    pub nospace_alarm: bool,
}

impl MemberStatus {
    /// Describes a member that has raised no alarm.
    pub fn of(member: &Member, lag_entries: Option<u64>) -> Self {
        Self {
            id: member.public_id().0,
            name: member.name.to_string(),
            peer_address: member.peer_address.clone(),
            client_address: member.client_address.clone(),
            learner: member.role != Seat::Voter,
            lag_entries,
            nospace_alarm: false,
        }
    }
}

/// How far a state transfer has come.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct TransferStatus {
    /// The sending member.
    pub from: u64,
    /// Received and checked.
    pub bytes_done: u64,
    /// The size of the checkpoint being received.
    pub bytes_total: u64,
}

/// Revisions that may have been acknowledged and are now void.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PossibleLoss {
    /// The first that may be gone.
    pub first_index: u64,
    /// The last that may be gone.
    pub last_index: u64,
}
