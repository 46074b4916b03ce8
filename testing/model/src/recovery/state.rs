//! The state of the model: a few machines, their disks, and the clusters that have been created.

use stateright::Representative;
use tinyvec::ArrayVec;

use super::promises::Violation;
use super::scenario::Budget;

pub(super) const MACHINES_MAX: usize = 5;
pub(super) const CLUSTERS_MAX: usize = 4;
const ENTRIES_MAX: usize = 6;

/// A machine's peer address, which is also its name.
pub(super) type Address = usize;
/// Numbers the clusters in the order of their creation. No node knows this order.
pub(super) type ClusterNumber = u8;
pub(super) type ClusterId = u8;
pub(super) type Revision = u8;
pub(super) type Log = ArrayVec<[Entry; ENTRIES_MAX]>;

/// A write, or the first membership of a cluster that was made from a seed. Each entry has a term of
/// its own, so entries are ordered as Raft orders the ends of logs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Entry {
    pub term: u8,
    pub revision: Revision,
}

/// A set of revisions that are reported as possibly lost.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Losses(u64);

impl Losses {
    pub fn with(self, revisions: std::ops::Range<Revision>) -> Self {
        Self(revisions.fold(self.0, |bits, revision| bits | 1 << revision))
    }

    pub fn covers(self, revision: Revision) -> bool {
        self.0 & 1 << revision != 0
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Cluster {
    pub id: ClusterId,
    /// The id of the cluster that its seed came from.
    pub parent: Option<ClusterId>,
    /// The id of its first ancestor, which began empty.
    pub root: ClusterId,
    /// Its own writes have higher revisions than this.
    pub first_revision: Revision,
    pub losses: Losses,
    /// Every entry that it has committed, including those of its seed. No rule reads this.
    pub history: Log,
}

/// What a seed knows about the state that it holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Seed {
    pub cluster_id: ClusterId,
    pub root: ClusterId,
    pub last: Revision,
    pub first_lost: Revision,
    pub earlier_losses: Losses,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Identity {
    #[default]
    Empty,
    Seed(Seed),
    Member(ClusterNumber),
}

/// Why a node has stopped for good.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Halt {
    Replaced,
    Contradicted,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Role {
    Learner,
    Voter,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Disk {
    pub identity: Identity,
    pub log: Log,
    /// How many entries the node has applied. A member applies those that it knows to be committed.
    pub applied: u8,
    pub halt: Option<Halt>,
    /// The role for which each cluster's committed membership names this disk's id.
    pub named_as: [Option<Role>; CLUSTERS_MAX],
    /// Whether the node has had a successor within reach, so that it must not serve. No rule reads
    /// this.
    pub has_met_successor: bool,
}

impl Disk {
    pub fn cluster(&self) -> Option<ClusterNumber> {
        if let Identity::Member(cluster) = self.identity { Some(cluster) } else { None }
    }

    pub fn seed(&self) -> Option<Seed> {
        if let Identity::Seed(seed) = self.identity { Some(seed) } else { None }
    }

    pub fn role_in(&self, cluster: ClusterNumber) -> Option<Role> {
        self.named_as[usize::from(cluster)]
    }

    pub fn takes_part_in(&self, cluster: ClusterNumber) -> bool {
        self.cluster() == Some(cluster) && self.halt.is_none()
    }

    /// The entries that have been applied.
    pub fn state(&self) -> &[Entry] {
        &self.log[..self.applied.into()]
    }

    pub fn truncate(&mut self, kept: usize) {
        self.log.truncate(kept);
        self.applied = self.applied.min(kept as u8);
    }
}

pub(super) fn last_revision(entries: &[Entry]) -> Revision {
    entries.last().map_or(0, |entry| entry.revision)
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Machine {
    /// The disk that the node runs on.
    pub disk: Disk,
    /// A volume that failed to mount. It is as good as lost unless it is mounted again.
    pub unmounted: Option<Disk>,
    /// The seat that each cluster has at this address. A voter's seat counts whatever disk is there.
    pub seats: [Option<Role>; CLUSTERS_MAX],
}

impl Machine {
    pub fn has_seat_in(&self, cluster: ClusterNumber) -> bool {
        self.seats[usize::from(cluster)].is_some()
    }

    /// Commits a membership that gives this seat to the mounted disk. A learner stands beside the
    /// seat's old voter, and a voter replaces it.
    pub fn name_disk(&mut self, cluster: ClusterNumber, role: Role) {
        let at = usize::from(cluster);
        if let Some(unmounted) = &mut self.unmounted {
            unmounted.named_as[at].take_if(|old| *old <= role);
        }
        self.disk.named_as[at] = Some(role);
        self.seats[at] = self.seats[at].max(Some(role));
    }
}

/// Everything that exists at one moment.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct State {
    pub machines: ArrayVec<[Machine; MACHINES_MAX]>,
    pub clusters: ArrayVec<[Cluster; CLUSTERS_MAX]>,
    /// The seed that restoring the backup makes.
    pub backup: Option<Disk>,
    /// The term of the latest entry anywhere.
    pub term: u8,
    /// What may still happen.
    pub budget: Budget,
    /// The promise that the last step broke.
    pub broken: Option<Violation>,
}

impl State {
    pub fn cluster(&self, number: ClusterNumber) -> &Cluster {
        &self.clusters[usize::from(number)]
    }

    pub fn disk(&self, address: Address) -> &Disk {
        &self.machines[address].disk
    }

    /// The addresses whose bits are set in `bits`.
    pub fn addresses(&self, bits: u8) -> impl Iterator<Item = Address> + Clone + use<> {
        (0..self.machines.len()).filter(move |address| bits & 1 << address != 0)
    }

    /// A majority of the cluster's seats that have at least this role.
    pub fn majority(&self, cluster: ClusterNumber, role: Role) -> usize {
        let counts = |machine: &&Machine| machine.seats[usize::from(cluster)] >= Some(role);
        self.machines.iter().filter(counts).count() / 2 + 1
    }

    /// The voters that would elect the node at this address, as bits. It is one of them, or there are
    /// none.
    pub fn supporters(&self, candidate: Address) -> u8 {
        let ours = self.disk(candidate);
        let Some(cluster) = ours.cluster() else { return 0 };
        let supports = |disk: &Disk| {
            disk.takes_part_in(cluster)
                && disk.role_in(cluster) == Some(Role::Voter)
                && disk.log.last() <= ours.log.last()
        };
        let supporters = (0..self.machines.len()).filter(|it| supports(self.disk(*it)));
        if supports(ours) { supporters.fold(0, |bits, it| bits | 1 << it) } else { 0 }
    }

    /// The cluster that the node at this address can lead now.
    pub fn led_by(&self, candidate: Address) -> Option<ClusterNumber> {
        let votes = self.supporters(candidate).count_ones() as usize;
        self.disk(candidate).cluster().filter(|it| votes >= self.majority(*it, Role::Voter))
    }
}

/// Nothing refers to a machine by its address, so states that differ in the order of their machines
/// are checked once.
impl Representative for State {
    fn representative(&self) -> Self {
        let mut state = self.clone();
        state.machines.sort_unstable();
        state
    }
}
