//! The rules under test. Each is a named function, and each can be replaced by a [`Mutant`].

use super::state::{
    Address, Cluster, ClusterNumber, Disk, Halt, Identity, Losses, Revision, Role, Seed, State,
    last_revision,
};

/// How far the revisions jump if the clock is behind the seed. No cluster takes so many writes.
const JUMP_WITHOUT_CLOCK: Revision = 8;

/// One wrong rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutant {
    /// A cluster that is made from a seed keeps the old id. Tidemark once had this rule.
    RecoveryKeepsId,
    /// A cluster's id depends only on the run of `init`, and not on the disk that creates it.
    IdIgnoresCreator,
    /// A majority of the initial members is enough for `init`.
    InitWithMajority,
    /// `init` empties an initial member that holds another cluster's data.
    InitOverData,
    /// `init` takes the first of two seeds, and empties the other.
    InitWithTwoSeeds,
    /// `init` uses a seed whose state ends before the seed says.
    InitFromPartialSeed,
    /// `init` goes ahead although a new member hears a cluster that has a leader.
    InitBesideLiveCluster,
    /// The empty members of a new cluster vote before they have the seed's state.
    EmptyMembersVote,
    /// A new cluster serves before a majority of its seats has the seed's state.
    ServeFromSeedAlone,
    /// An empty disk joins any cluster that has a seat at its address.
    JoinUnadmitted,
    /// A leader admits a seed as if it were an empty disk.
    AdmitSeed,
    /// A disk that has lost its log, and not its state, belongs to no cluster.
    ForgetClusterWithLog,
    /// A node takes no notice of a successor.
    NoFence,
    /// A starting node takes part before it has dialled the members.
    ServeBeforeDialling,
    /// A disk that joins a cluster takes no notice of a successor that it dialled before.
    ForgetEarlierHellos,
    /// A restart ends a halt.
    ForgetHalt,
    /// A node stops only for a cluster that was made directly from its own.
    FenceOnlyByChild,
    /// A node stops for any other cluster with the same root, even an earlier one.
    FenceByPredecessor,
    /// A node stops for a successor that calls it from any address.
    FenceByCaller,
    /// A node that finds a successor discards its data. Tidemark once had this rule.
    WipeWhenFenced,
    /// A node whose committed entries are contradicted takes the leader's. Tidemark once had this rule.
    WipeWhenContradicted,
    /// The reported loss starts after the end of the seed's log. Tidemark once had this rule.
    ReportLossFromLogEnd,
    /// A seed that is recovered again takes all that it has applied for committed.
    SeedTrustsItsState,
    /// A contradicted node's seed reports a loss only after what it holds as committed.
    TrustContradictedDisk,
    /// A recovery reports only its own loss. Tidemark once had this rule.
    ForgetEarlierLosses,
    /// The reported loss reaches into the new cluster's own revisions.
    LossEndsTooLate,
    /// A new cluster's revisions go on from the seed's.
    NoRevisionJump,
    /// A new cluster's revisions jump by a fixed amount, and not to the time of day.
    FixedRevisionJump,
}

/// The rules, with at most one of them broken.
#[derive(Clone, Copy, Debug)]
pub(super) struct Rules {
    pub mutant: Option<Mutant>,
}

impl Rules {
    pub fn has(self, mutant: Mutant) -> bool {
        self.mutant == Some(mutant)
    }

    /// The seed that a disk makes, if it holds any data. The loss starts after the last entry that is
    /// known to have committed, and the earlier losses are kept.
    pub fn seed_of(self, state: &State, disk: &Disk) -> Option<Seed> {
        let last = disk.log.last()?.revision;
        let after_applied = last_revision(disk.state()) + 1;
        match disk.identity {
            Identity::Empty => None,
            Identity::Seed(seed) if self.has(Mutant::SeedTrustsItsState) => {
                Some(Seed { last, first_lost: after_applied, ..seed })
            }
            Identity::Seed(seed) => {
                Some(Seed { last, first_lost: seed.first_lost.min(last + 1), ..seed })
            }
            Identity::Member(number) => {
                let Cluster { id, root, losses, .. } = *state.cluster(number);
                let is_contradicted = disk.halt == Some(Halt::Contradicted);
                let first_lost = if is_contradicted && !self.has(Mutant::TrustContradictedDisk) {
                    1
                } else if self.has(Mutant::ReportLossFromLogEnd) {
                    last + 1
                } else {
                    after_applied
                };
                Some(Seed { cluster_id: id, root, last, first_lost, earlier_losses: losses })
            }
        }
    }

    /// The member that creates a cluster of `members`, if `init` accepts their disks. Each must
    /// answer, and be empty or the one whole seed. Those in `silent` do not answer.
    pub fn creator(self, state: &State, members: u8, silent: u8) -> Option<Address> {
        let may_miss = self.has(Mutant::InitWithMajority);
        if silent != 0 && !(may_miss && 2 * silent.count_ones() < members.count_ones()) {
            return None;
        }
        let present = state.addresses(members & !silent);
        let seed_at = present.clone().find(|it| state.disk(*it).seed().is_some());
        let is_usable = |address: Address| {
            let disk = state.disk(address);
            match disk.identity {
                Identity::Empty => disk.log.is_empty(),
                Identity::Seed(_) if Some(address) != seed_at => self.has(Mutant::InitWithTwoSeeds),
                Identity::Seed(seed) => {
                    seed.last == last_revision(disk.state())
                        || self.has(Mutant::InitFromPartialSeed)
                }
                Identity::Member(_) => self.has(Mutant::InitOverData),
            }
        };
        seed_at.or(present.clone().next()).filter(|_| present.clone().all(is_usable))
    }

    /// The cluster that `seed` makes, under a new id and with revisions that start at the time of day.
    pub fn cluster_from(self, seed: Seed, new_id: u8, time_of_day: Revision) -> Cluster {
        let first_revision = if self.has(Mutant::NoRevisionJump) {
            seed.last + 1
        } else if time_of_day <= seed.last || self.has(Mutant::FixedRevisionJump) {
            seed.last + JUMP_WITHOUT_CLOCK
        } else {
            time_of_day
        };
        let end_of_loss = first_revision + if self.has(Mutant::LossEndsTooLate) { 2 } else { 0 };
        let forgets = self.has(Mutant::ForgetEarlierLosses);
        let earlier_losses = if forgets { Losses::default() } else { seed.earlier_losses };
        Cluster {
            id: if self.has(Mutant::RecoveryKeepsId) { seed.cluster_id } else { new_id },
            parent: Some(seed.cluster_id),
            root: seed.root,
            first_revision,
            losses: earlier_losses.with(seed.first_lost..end_of_loss),
            ..Cluster::default()
        }
    }

    /// The first role of an initial member. Beside a seed, an empty disk is only a learner.
    pub fn first_role(self, disk: &Disk, has_seed: bool) -> Role {
        let lacks_state = has_seed && disk.seed().is_none();
        if lacks_state && !self.has(Mutant::EmptyMembersVote) { Role::Learner } else { Role::Voter }
    }

    /// A cluster serves once enough of its seats have voters to make a majority of them all.
    pub fn may_serve(self, state: &State, cluster: ClusterNumber) -> bool {
        let seats = state.machines.iter().map(|machine| machine.seats[usize::from(cluster)]);
        let voters = seats.filter(|seat| *seat == Some(Role::Voter)).count();
        voters >= state.majority(cluster, Role::Learner) || self.has(Mutant::ServeFromSeedAlone)
    }

    /// Whether the leader of `cluster` may name this disk as a learner.
    pub fn wants_to_join(self, disk: &Disk, cluster: ClusterNumber) -> bool {
        match disk.identity {
            Identity::Empty => true,
            Identity::Seed(_) => self.has(Mutant::AdmitSeed),
            Identity::Member(_) => disk.takes_part_in(cluster),
        }
    }

    /// A disk joins only a membership that names it.
    pub fn may_join(self, disk: &Disk, cluster: ClusterNumber) -> bool {
        let is_named = disk.role_in(cluster).is_some();
        match disk.identity {
            Identity::Empty => is_named || self.has(Mutant::JoinUnadmitted),
            Identity::Seed(_) => is_named && self.has(Mutant::AdmitSeed),
            Identity::Member(_) => false,
        }
    }

    /// A disk that has lost its log stays in the cluster that its state came from, under a new id.
    pub fn identity_without_log(self, cluster_of_state: ClusterNumber) -> Identity {
        if self.has(Mutant::ForgetClusterWithLog) {
            Identity::Empty
        } else {
            Identity::Member(cluster_of_state)
        }
    }

    /// A node stops if a cluster with the same root and a higher first revision answers at the
    /// address of one of its members.
    pub fn is_replaced_by(self, ours: &Cluster, found: &Cluster, is_members_address: bool) -> bool {
        let succeeds = match self.mutant {
            Some(Mutant::NoFence) => false,
            Some(Mutant::FenceOnlyByChild) => found.parent == Some(ours.id),
            Some(Mutant::FenceByPredecessor) => found.root == ours.root && found.id != ours.id,
            _ => found.root == ours.root && found.first_revision > ours.first_revision,
        };
        succeeds && (is_members_address || self.has(Mutant::FenceByCaller))
    }
}
