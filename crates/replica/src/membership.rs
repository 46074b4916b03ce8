//! The members of a cluster, and the history that they belong to.
//!
//! - A membership is a whole value, not a change, and it takes effect when it is committed. A
//!   committed one is a fact, so a node may take it from any peer, or from its state.
//! - Two successive memberships differ by at most one voter, so their majorities overlap.
//! - A node's membership is at most one change behind the latest in its log.
//! - A seat has at most one voter and one member that is not a voter.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidemark_log::{Mode, Position};

use crate::{DiskId, Name};

/// What is fixed when a cluster is created.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterConfig {
    /// Random, so that two clusters never take each other's messages.
    pub cluster_id: u64,
    /// When a node may acknowledge an entry.
    #[serde(rename = "tier")]
    pub mode: Mode,
    /// The *ack window*: in relaxed mode, how many entries a node may acknowledge past its durable log.
    pub window: u64,
}

/// A stretch of the cluster's history. Accepting a loss, or restoring a backup, starts a new one
/// from a single disk. Every other disk must set its data aside to join it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RecoveryEpoch {
    /// Zero for a cluster as it was created.
    pub number: u64,
    /// What that disk held, and its id. If two disks start the same epoch, the fuller one wins.
    pub origin: Option<(Position, DiskId)>,
    /// The [id](Self::id) of the epoch that the origin's position belongs to.
    #[serde(default)]
    pub parent: Option<DiskId>,
}

impl RecoveryEpoch {
    /// Tells this epoch from a rival with the same number. `None` for a cluster as it was created.
    pub fn id(&self) -> Option<DiskId> {
        self.origin.map(|(_, disk)| disk)
    }

    /// The last entry of the parent epoch that this epoch took over.
    pub fn held(&self) -> Position {
        self.origin.map(|(held, _)| held).unwrap_or_default()
    }
}

/// What a member does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// It votes, and counts towards a majority.
    Voter,
    /// It follows the log.
    Learner,
    /// A seat that waits for a disk to answer at its address.
    Vacant,
}

/// One disk in one seat.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// The disk's id, or a made-up one for a vacant seat.
    pub disk: DiskId,
    /// The id that the operator was given when adding the seat, before its disk was known.
    pub alias: Option<DiskId>,
    /// Empty for a vacant seat whose name is not known yet.
    pub name: Name,
    /// Where peers reach it.
    pub peer_address: String,
    /// Where clients reach it.
    pub client_address: String,
    /// What it does now.
    pub role: Role,
    /// Whether it becomes a voter, unasked, once it has caught up.
    pub promote: bool,
}

impl Member {
    /// A seat that waits for a disk.
    pub fn vacant(id: DiskId, name: Name, peer_address: String, promote: bool) -> Self {
        let (client_address, role) = (String::new(), Role::Vacant);
        Self { disk: id, alias: None, name, peer_address, client_address, role, promote }
    }

    /// The id that clients and operators see.
    pub fn public_id(&self) -> DiskId {
        self.alias.unwrap_or(self.disk)
    }

    /// Whether this is the seat of a node with that name and address.
    pub(crate) fn is_seat_of(&self, name: &str, peer_address: &str) -> bool {
        if self.name.is_empty() { self.peer_address == peer_address } else { *self.name == *name }
    }
}

/// The members, as of one position in the log.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    /// `None` until there is a cluster.
    #[serde(rename = "charter")]
    pub cluster: Option<ClusterConfig>,
    /// The history that `position` belongs to.
    #[serde(rename = "era")]
    pub epoch: RecoveryEpoch,
    /// Where this membership is in the log; zero for the first one.
    pub position: Position,
    /// A new epoch takes no writes until it has this many voters, and then this is zero.
    pub voters_min: usize,
    /// The voters, the learners and the vacant seats.
    pub members: Vec<Member>,
}

impl Membership {
    /// The member with this disk.
    pub fn member(&self, disk: DiskId) -> Option<&Member> {
        self.members.iter().find(|member| member.disk == disk)
    }

    /// The members that vote.
    pub fn voters(&self) -> impl Iterator<Item = &Member> {
        self.members.iter().filter(|member| member.role == Role::Voter)
    }

    /// Whether this disk votes.
    pub fn is_voter(&self, disk: DiskId) -> bool {
        self.voters().any(|member| member.disk == disk)
    }

    /// Whether a seat has this name.
    pub(crate) fn has_name(&self, name: &str) -> bool {
        !name.is_empty() && self.members.iter().any(|member| *member.name == *name)
    }

    /// How many voters make a majority.
    pub fn majority(&self) -> usize {
        self.voters().count() / 2 + 1
    }

    /// The highest value that a majority of the voters has reached, if so many have one at all.
    pub(crate) fn majority_reached<T: Ord>(
        &self,
        value: impl FnMut(&Member) -> Option<T>,
    ) -> Option<T> {
        let mut values: Vec<T> = self.voters().filter_map(value).collect();
        values.sort_unstable();
        values.into_iter().nth_back(self.majority() - 1)
    }

    /// Whether there is a cluster, and both are of it and of one epoch.
    pub(crate) fn shares_history_with(&self, other: &Self) -> bool {
        self.cluster.is_some() && (self.cluster, self.epoch) == (other.cluster, other.epoch)
    }

    /// Whether this one is later than another of the same cluster. An epoch that has taken writes
    /// is never displaced by a rival that has not.
    pub(crate) fn supersedes(&self, other: &Self) -> bool {
        if self.epoch == other.epoch {
            return self.position.index > other.position.index;
        }
        self.rank() > other.rank()
    }

    /// Whether this is of a recovery that asks the nodes of `other` to join it.
    pub(crate) fn replaces(&self, other: &Self) -> bool {
        self.cluster == other.cluster && self.epoch != other.epoch && self.supersedes(other)
    }

    /// Orders the epochs of one cluster.
    pub(crate) fn rank(&self) -> impl Ord + use<> {
        (self.epoch.number, self.is_established(), self.epoch.origin)
    }

    /// Whether this epoch may serve. A recovered one may once a majority of its seats has joined it.
    pub fn is_established(&self) -> bool {
        self.voters_min == 0
    }

    /// The payload of a membership entry.
    pub fn encode(&self) -> Bytes {
        serde_json::to_vec(self).expect("a membership has no value that JSON lacks").into()
    }

    /// The reverse of [`Membership::encode`].
    pub fn decode(bytes: &[u8]) -> Result<Self, serde_json::Error> {
        serde_json::from_slice(bytes)
    }
}
