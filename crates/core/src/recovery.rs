//! Decides what a disk becomes when an operator recovers the cluster from it, or restores a backup.
//!
//! The disk takes a new id, and is the sole voter of a new *epoch* in which every other seat is
//! vacant. The caller does the I/O: it applies the log, moves the state on to the membership's
//! position, restarts the log there, and saves the identity.

use std::collections::BTreeMap;

use fastrand::Rng;
use tidemark_log::{Index, Position, Term};
use tidemark_replica::{
    ClusterConfig, DiskId, Identity, Loss, Member, Membership, Name, RecoveryEpoch, Role,
};

/// The upper half of a term is its epoch, so every term of an epoch is above all earlier terms.
const EPOCH_SHIFT: u32 = 32;

/// The peer addresses of the voters of a new epoch: this node's own, and the others' by name.
pub struct Seats {
    own: String,
    others: BTreeMap<Name, String>,
}

impl Seats {
    /// Returns `None` if `name`, which is this node's, is not among the seats.
    pub fn around(name: &Name, mut seats: BTreeMap<Name, String>) -> Option<Self> {
        Some(Self { own: seats.remove(name)?, others: seats })
    }

    /// The seats of the voters, and of the voters to be, in the membership that this disk has.
    pub fn of_voters(identity: &Identity) -> Option<Self> {
        let members = identity.membership.members.iter().filter(|it| !it.name.is_empty());
        let voters = members.filter(|it| it.role == Role::Voter || it.promote);
        let seats = voters.map(|it| (it.name.clone(), it.peer_address.clone()));
        Self::around(&identity.name, seats.collect())
    }
}

/// Everything that a new epoch is made from.
pub struct NewEpoch<'a> {
    /// What the disk has been until now.
    pub old: &'a Identity,
    /// The highest term that the disk has saved.
    pub old_term: Term,
    /// The last entry that the epoch keeps.
    pub held: Position,
    /// The cluster that goes on.
    pub cluster: ClusterConfig,
    /// Where its voters are.
    pub seats: Seats,
    /// The epoch's first index, which no earlier history may have used.
    pub first_index: Index,
    /// Every node will report the revisions from this one up to `first_index` as lost.
    pub first_lost: Option<Index>,
}

impl NewEpoch<'_> {
    /// The identity with which the disk starts the epoch.
    pub fn identity(self, rng: &mut Rng) -> Identity {
        let (name, disk) = (self.old.name.clone(), DiskId::random(rng));
        let (parent, origin) = lineage(self.old, self.held);
        let number = (self.old_term.max(self.held.term).0 >> EPOCH_SHIFT) + 1;
        let epoch = RecoveryEpoch { number, origin: Some((origin, disk)), parent };
        let position = Position { term: Term(number << EPOCH_SHIFT), index: self.first_index };

        let own = Member::vacant(disk, name.clone(), self.seats.own, false);
        let mut members = vec![Member { role: Role::Voter, ..own }];
        for (name, address) in self.seats.others {
            members.push(Member::vacant(DiskId::random(rng), name, address, true));
        }
        let voters_min = if members.len() > 1 { members.len() / 2 + 1 } else { 0 };

        let mut identity = Identity::blank(name, disk, true);
        identity.membership =
            Membership { cluster: Some(self.cluster), epoch, position, voters_min, members };
        identity.has_joined = true;
        identity.loss = self.first_lost.map(|from| Loss {
            term: position.term,
            from,
            through: position.index - 1,
        });
        identity
    }
}

/// The epoch that a disk's last writes belong to, and the position in it that the disk has reached.
///
/// An epoch that took no writes adds nothing to the one before it. If its high position counted, a
/// stale disk that is recovered twice would claim to hold writes that it lacks.
fn lineage(old: &Identity, held: Position) -> (Option<DiskId>, Position) {
    let epoch = old.membership.epoch;
    if old.epoch_may_have_taken_writes() {
        (epoch.id(), held)
    } else {
        (epoch.parent, epoch.held())
    }
}
