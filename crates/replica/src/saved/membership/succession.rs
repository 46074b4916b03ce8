//! What a membership says of the promotions before and after its cluster.

use serde::{Deserialize, Serialize};

use super::Member;
use crate::{DiskId, Name};

/// A cluster's place in a line of [promotions](crate::cluster::promotion). It is empty in most clusters.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Succession {
    /// The ids of the clusters that promotions have replaced on the way to this one, the latest first. A recovery ends the line.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub predecessors: Vec<u64>,
    /// Present only in the cluster's *last entry*, after which it serves nothing.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub successor: Option<Successor>,
}

impl Succession {
    pub(crate) fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}

/// The cluster that one run of `tidemark promote` would make.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Successor {
    /// It is random.
    pub cluster_id: u64,
    /// The time of day in microseconds, and higher than that of any earlier run that its standbys know of.
    pub ballot: u64,
    /// The standbys that become its voters.
    pub voters: Vec<Candidate>,
}

impl Successor {
    /// Whether this disk is among its voters.
    pub fn has(&self, disk: DiskId) -> bool {
        self.voters.iter().any(|it| it.disk == disk)
    }

    /// Whether it could get a majority although none of the voters of `other` joins it.
    pub fn can_win_without(&self, other: &Self) -> bool {
        2 * self.voters.iter().filter(|it| !other.has(it.disk)).count() > self.voters.len()
    }

    /// The names of its voters, for a message.
    pub fn names(&self) -> String {
        self.voters.iter().map(|it| &*it.name).collect::<Vec<_>>().join(", ")
    }
}

/// A standby, as the member that it would become.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Candidate {
    /// The id that its disk will have.
    pub disk: DiskId,
    /// Its `--name`.
    pub name: Name,
    /// Where peers reach it.
    pub peer_address: String,
    /// Where clients reach it.
    pub client_address: String,
}

impl From<Candidate> for Member {
    fn from(Candidate { disk, name, peer_address, client_address }: Candidate) -> Self {
        Self { client_address, ..Self::voter(disk, name, peer_address) }
    }
}

impl From<Member> for Candidate {
    fn from(Member { disk, name, peer_address, client_address, .. }: Member) -> Self {
        Self { disk, name, peer_address, client_address }
    }
}
