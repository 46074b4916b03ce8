//! The members of a cluster, and the history that they belong to.
//!
//! - A membership is a whole value, not a change, and it takes effect when it is committed. A
//!   committed one is a fact, so a node may take it from any peer, or from its state.
//! - Two successive memberships differ by at most one voter, so their majorities overlap.
//! - A node's membership is at most one change behind the latest in its log.
//! - A seat has at most one voter and one member that is not a voter.
//! - A seat that has never had a disk is a [`Vacancy`]. It is no member, so nobody can speak for it.

mod stored;
mod succession;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidemark_formats::ClusterVersion;
use tidemark_log::{Index, Mode, Position};

pub use self::succession::{Candidate, Succession, Successor};
use crate::address::is_same_address;
use crate::{DiskId, Losses, Name, Secret};

/// What is fixed when a cluster is created.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterConfig {
    /// It is random, and names one history. Only `init` makes one.
    pub cluster_id: u64,
    /// When a node may acknowledge an entry.
    #[serde(rename = "tier")]
    pub mode: Mode,
    /// The *ack window*: in relaxed mode, how many entries a node may acknowledge past its durable log.
    pub window: u64,
    /// The time, in microseconds since 1970, from which its successors count their first indexes. It is zero in
    /// a lineage from before cluster version 12.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub epoch: u64,
}

/// Where a cluster stands among those that were made from each other's [seeds](crate::Seed).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage {
    /// The id of the first of those clusters, which began empty.
    pub root: u64,
    /// The index at which this cluster began. It is higher for a cluster that began later in the same epoch.
    pub first_index: Index,
    /// The last entry of the seed that it began with.
    pub seed_last: Position,
    /// The [time](ClusterConfig::epoch) from which `first_index` was counted.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub epoch: u64,
}

#[expect(clippy::trivially_copy_pass_by_ref, reason = "serde passes a reference")]
pub(crate) fn is_zero(number: &u64) -> bool {
    *number == 0
}

impl Lineage {
    /// The root of a cluster whose seed no longer said where it came from. No cluster has this id. It
    /// stands for any root, or the old majority would serve beside such a successor.
    pub const UNKNOWN_ROOT: u64 = 0;

    /// Whether this cluster has the same root as the other, and began later.
    ///
    /// It need not descend from the other. A is recovered as B, and after a second disaster a backup
    /// of A is restored as C. B's nodes must stop for C just as A's must.
    pub fn succeeds(self, other: Self) -> bool {
        self.may_have_root(other.root) && self.began_at() > other.began_at()
    }

    pub(crate) fn may_have_root(self, root: u64) -> bool {
        self.root == root || [self.root, root].contains(&Self::UNKNOWN_ROOT)
    }

    /// A seed that has lost its root has lost its epoch too, so first indexes alone cannot be compared.
    fn began_at(self) -> u64 {
        self.epoch.saturating_add(self.first_index.0)
    }
}

/// What a member does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// It votes, and counts towards a majority.
    Voter,
    /// It follows the log.
    Learner,
}

/// One disk in one seat.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Member {
    /// The disk's id.
    pub disk: DiskId,
    /// The id that the operator was given when adding the seat, before its disk was known.
    pub alias: Option<DiskId>,
    /// The seat's name.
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
    /// A voter whose address for clients is not known.
    pub fn voter(disk: DiskId, name: Name, peer_address: String) -> Self {
        let (client_address, role) = (String::new(), Role::Voter);
        Self { disk, alias: None, name, peer_address, client_address, role, promote: false }
    }

    /// The id that clients and operators see.
    pub fn public_id(&self) -> DiskId {
        self.alias.unwrap_or(self.disk)
    }
}

/// A seat that the operator has added, and at whose address no disk has answered yet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Vacancy {
    /// The id that the operator was given. It becomes the [alias](Member::alias) of the first disk.
    pub id: DiskId,
    /// Where its node will answer.
    pub peer_address: String,
    /// Whether that node becomes a voter, unasked, once it has caught up.
    pub promote: bool,
}

/// The members, as of one position in the log.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "stored::StoredMembership", try_from = "stored::StoredMembership")]
pub struct Membership {
    /// `None` until there is a cluster.
    pub cluster: Option<ClusterConfig>,
    /// What the members may write and do, whatever their builds could.
    pub version: ClusterVersion,
    /// Where this membership is in the log. For the first one that is zero, unless the cluster was
    /// made from a seed or by a promotion.
    pub position: Position,
    /// Present if the cluster was made from a seed, or by a promotion.
    pub seeded: Option<Lineage>,
    /// What was lost before such a cluster began. It is kept here so that a backup has it too.
    pub losses: Losses,
    /// Such a cluster serves nothing until it has this many voters, and then this is zero.
    pub voters_min: usize,
    /// The voters and the learners.
    pub members: Vec<Member>,
    /// The seats that wait for their first disk.
    pub vacancies: Vec<Vacancy>,
    /// The names of former members, the latest first.
    pub former_names: Vec<Name>,
    /// The name and peer address of each seat that was removed, the latest first.
    pub former_seats: Vec<(Name, String)>,
    /// It is the same in every cluster that is made from this one's seeds.
    pub secret: Option<Secret>,
    /// The clusters that promotions have put before and after this one.
    pub succession: Succession,
}

/// The identity, which holds the membership more than once, must fit beside the vote.
pub(crate) const MEMBERS_MAX: usize = 16;

/// Every status carries the former names, so the oldest are dropped beyond this size.
const FORMER_NAMES_BYTES_MAX: usize = 8 << 10;
/// Likewise for the former seats.
const FORMER_SEATS_BYTES_MAX: usize = 2 << 10;

impl Membership {
    /// Records the seats that `previous` had, or had on record, and that this membership lacks.
    pub(crate) fn note_former_seats(&mut self, previous: &Self) {
        let (mut former, mut bytes) = (Vec::new(), 0);
        for seat in previous.addresses().chain(previous.former_seats.iter().cloned()) {
            let size = seat.0.len() + seat.1.len() + 2;
            let is_gone =
                !self.addresses().any(|it| it.0 == seat.0 && is_same_address(&it.1, &seat.1));
            if is_gone && !former.contains(&seat) && bytes + size <= FORMER_SEATS_BYTES_MAX {
                bytes += size;
                former.push(seat);
            }
        }
        self.former_seats = former;
    }

    /// Whether that name's seat at that address was removed, and the name or the address is in use
    /// again, or may be about to be. A vacancy at that very address is no reason to think so.
    pub(crate) fn may_have_moved(&self, name: &str, peer_address: &str) -> bool {
        let is_there = |address: &str| is_same_address(address, peer_address);
        let is_reused = |it: &Member| *it.name == *name || is_there(&it.peer_address);
        let may_go_elsewhere = self.vacancies.iter().any(|it| !is_there(&it.peer_address));
        self.has_removed(name, peer_address)
            && (self.members.iter().any(is_reused) || may_go_elsewhere)
    }

    /// Whether that name's seat at that address was removed.
    pub(crate) fn has_removed(&self, name: &str, peer_address: &str) -> bool {
        self.former_seats.iter().any(|it| *it.0 == *name && is_same_address(&it.1, peer_address))
    }

    /// Records which of these names, the latest first, are no member's any more.
    ///
    /// C is removed, and D is added. C's certificate is valid for every host, and carries C's name. If D
    /// had never heard of that name, it would let C call as A, and give it the values that A may read.
    pub(crate) fn note_former_names(&mut self, names: impl Iterator<Item = Name>) {
        let (mut former, mut bytes) = (Vec::new(), 0);
        for name in names.filter(|name| !self.has_name(name)) {
            if !former.contains(&name) && bytes + name.len() < FORMER_NAMES_BYTES_MAX {
                bytes += name.len() + 1;
                former.push(name);
            }
        }
        self.former_names = former;
    }

    /// The former names of a cluster that is made from this one's seed.
    ///
    /// C was removed, and its certificate is valid for every host. If the successor did not know C's name,
    /// that certificate could speak for any member. The names are marked, so that they count for nothing else.
    pub(crate) fn names_for_successor(&self) -> Vec<Name> {
        let all = self.members.iter().map(|it| &it.name).chain(&self.former_names);
        let mut successor = Self::default();
        successor.note_former_names(all.map(Name::inherited));
        successor.former_names
    }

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

    /// The public id and the peer address of each member and each vacancy.
    pub fn seats(&self) -> impl Iterator<Item = (DiskId, &str)> {
        let members = self.members.iter().map(|it| (it.public_id(), it.peer_address.as_str()));
        members.chain(self.vacancies.iter().map(|it| (it.id, it.peer_address.as_str())))
    }

    /// The peer address of each member.
    pub(crate) fn addresses(&self) -> impl Iterator<Item = (Name, String)> {
        self.members.iter().map(|member| (member.name.clone(), member.peer_address.clone()))
    }

    /// The peer address of each vacancy.
    pub fn vacant_addresses(&self) -> Vec<String> {
        self.vacancies.iter().map(|vacancy| vacancy.peer_address.clone()).collect()
    }

    /// Whether a member has this name.
    pub(crate) fn has_name(&self, name: &str) -> bool {
        self.members.iter().any(|member| *member.name == *name)
    }

    /// Whether a member has this name and this address.
    pub(crate) fn has_member(&self, name: &str, peer_address: &str) -> bool {
        let is_there = |it: &Member| is_same_address(&it.peer_address, peer_address);
        self.members.iter().any(|member| *member.name == *name && is_there(member))
    }

    /// Whether there is a seat for a node with this name and address, whichever disk is in it.
    pub(crate) fn has_seat_for(&self, name: &str, peer_address: &str) -> bool {
        self.has_name(name)
            || self.vacancies.iter().any(|it| is_same_address(&it.peer_address, peer_address))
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

    /// The cluster's id, if there is a cluster.
    pub fn cluster_id(&self) -> Option<u64> {
        self.cluster.map(|cluster| cluster.cluster_id)
    }

    /// The cluster's lineage, if there is a cluster.
    pub fn lineage(&self) -> Option<Lineage> {
        self.seeded.or(self.cluster_id().map(|root| Lineage { root, ..Lineage::default() }))
    }

    /// Whether there is a cluster, and both are of it.
    pub(crate) fn shares_history_with(&self, other: &Self) -> bool {
        self.cluster.is_some() && self.cluster == other.cluster
    }

    /// The cluster that takes over after this entry, if it is the [last](crate::cluster::promotion).
    pub fn successor(&self) -> Option<&Successor> {
        self.succession.successor.as_ref()
    }

    /// The id of the cluster whose log this one goes on with, if a planned promotion has made it.
    pub fn continues(&self) -> Option<u64> {
        let has_no_jump = self.seeded.is_some_and(|it| it.first_index == it.seed_last.index + 1);
        self.succession.predecessors.first().copied().filter(|_| has_no_jump)
    }

    /// Whether this one is of the same cluster as the other, and later.
    pub fn supersedes(&self, other: &Self) -> bool {
        self.shares_history_with(other) && self.position.index > other.position.index
    }

    /// Whether the cluster may serve. One that was made from a seed may once a majority of its seats
    /// has copied the seed's state. Before that, the loss of one disk would lose every new write.
    ///
    /// Any other may once its membership is in the log, so that a state with a write names its cluster.
    pub fn is_established(&self) -> bool {
        self.voters_min == 0 && self.is_in_own_log()
    }

    /// The first membership of an empty cluster is not, and nor is that of a planned successor.
    pub(crate) fn is_in_own_log(&self) -> bool {
        self.position.index >= self.seeded.map_or(Index(1), |it| it.first_index)
    }

    /// The payload of a membership entry.
    pub fn encode(&self) -> Bytes {
        serde_json::to_vec(self).expect("a membership has no value that JSON lacks").into()
    }

    /// The reverse of [`Membership::encode`]. It skips the entry's link.
    pub fn decode(bytes: &[u8]) -> Result<Self, serde_json::Error> {
        serde_json::from_slice(tidemark_kv::link::split(bytes).1)
    }
}
