//! A membership as it is sent, and an operator's change to one.

use serde::{Deserialize, Serialize};
use tidemark_formats::ClusterVersion;
use tidemark_log::{Index, Position};

use super::carry::{Carries, wire_enum, wire_struct};
use crate::{DiskId, Losses, Name, Secret};

/// A [membership](crate::Membership) on the wire.
///
/// Its secret travels as one more former seat, whose address has no port. A field of its own would keep an
/// earlier program from reading the version, and so from saying why it must stop. Its succession, if it has one, follows
/// that in the same way, as JSON.
#[derive(Serialize, Deserialize)]
#[serde(transparent)]
pub struct Membership(Fields);

impl Carries<crate::Membership> for Membership {
    fn pack(membership: &crate::Membership) -> Self {
        let mut fields = Fields::pack(membership);
        fields.former_seats.extend(membership.secret.map(|it| ("secret".into(), it.into())));
        if !membership.succession.is_empty() {
            let json = serde_json::to_string(&membership.succession).expect("it has a JSON form");
            fields.former_seats.push(("succession".into(), json));
        }
        Self(fields)
    }

    fn unpack(mut self) -> crate::Membership {
        let last = self.0.former_seats.last();
        let succession = last.and_then(|(_, address)| serde_json::from_str(address).ok());
        self.0.former_seats.pop_if(|_| succession.is_some());
        let last = self.0.former_seats.last();
        let secret = last.and_then(|(_, address)| Secret::try_from(address.clone()).ok());
        self.0.former_seats.pop_if(|_| secret.is_some());
        crate::Membership { secret, succession: succession.unwrap_or_default(), ..self.0.unpack() }
    }
}

wire_struct! {
    Fields carries crate::Membership {
        cluster: Dated<ClusterConfig>,
        position: Position,
        seeded: Dated<Lineage>,
        losses: Losses,
        voters_min: usize,
        members: Vec<Member>,
        vacancies: Vec<Vacancy>,
        former_names: Vec<Name>,
        former_seats: Vec<(Name, String)>,
        version: ClusterVersion,
    } without secret, succession
}

wire_struct!(ClusterConfig carries crate::ClusterConfig { cluster_id: u64, mode: Mode, window: u64 } without epoch);

wire_enum!(pub(super) Mode carries tidemark_log::Mode { Strict, Relaxed });

wire_struct!(Lineage carries crate::Lineage { root: u64, first_index: Index, seed_last: Position } without epoch);

/// An optional value with an epoch. Without one, which it has only from cluster version 12, it travels as an `Option`.
#[derive(Serialize, Deserialize)]
enum Dated<T> {
    None,
    Some(T),
    Since(T, u64),
}

macro_rules! carry_with_epoch {
    ($($name:ident),*) => {$(
        impl Carries<Option<crate::$name>> for Dated<$name> {
            fn pack(value: &Option<crate::$name>) -> Self {
                match value {
                    None => Self::None,
                    Some(it) if it.epoch == 0 => Self::Some($name::pack(it)),
                    Some(it) => Self::Since($name::pack(it), it.epoch),
                }
            }

            fn unpack(self) -> Option<crate::$name> {
                match self {
                    Self::None => None,
                    Self::Some(it) => Some(it.unpack()),
                    Self::Since(it, epoch) => Some(crate::$name { epoch, ..it.unpack() }),
                }
            }
        }
    )*};
}

carry_with_epoch!(ClusterConfig, Lineage);

wire_struct!(Member carries crate::Member {
    disk: DiskId,
    alias: Option<DiskId>,
    name: Name,
    peer_address: String,
    client_address: String,
    role: Role,
    promote: bool,
});

wire_enum!(Role carries crate::Role { Voter, Learner });

wire_struct!(Vacancy carries crate::Vacancy { id: DiskId, peer_address: String, promote: bool });

/// A [change](crate::Change) on its way to the leader.
#[derive(Serialize, Deserialize)]
#[expect(missing_docs, reason = "the type that it carries describes them")]
pub enum Change {
    Add { peer_address: String, learner: bool },
    Promote(DiskId),
    Remove(DiskId),
    FinishUpgrade,
    Move { id: DiskId, peer_address: String },
    HandOver(crate::Successor),
}

impl Carries<crate::Change> for Change {
    fn pack(change: &crate::Change) -> Self {
        match change.clone() {
            crate::Change::Add { peer_address, learner } => Self::Add { peer_address, learner },
            crate::Change::Promote(id) => Self::Promote(id),
            crate::Change::Remove(id) => Self::Remove(id),
            crate::Change::FinishUpgrade => Self::FinishUpgrade,
            crate::Change::Move { id, peer_address } => Self::Move { id, peer_address },
            crate::Change::HandOver { successor, .. } => Self::HandOver(successor),
        }
    }

    fn unpack(self) -> crate::Change {
        match self {
            Self::Add { peer_address, learner } => crate::Change::Add { peer_address, learner },
            Self::Promote(id) => crate::Change::Promote(id),
            Self::Remove(id) => crate::Change::Remove(id),
            Self::FinishUpgrade => crate::Change::FinishUpgrade,
            Self::Move { id, peer_address } => crate::Change::Move { id, peer_address },
            Self::HandOver(successor) => crate::Change::HandOver { predecessor: None, successor },
        }
    }
}
