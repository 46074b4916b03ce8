//! Begins a recovery epoch on one disk. This is the last step of accepting a loss, and of a restore.

use std::collections::BTreeMap;
use std::time::SystemTime;

use tidemark_log::{Found, Index, Meta, Position, Reader, Term};
use tidemark_replica::{
    ClusterConfig, DiskId, Identity, Loss, Member, Membership, Name, RecoveryEpoch, Rejoin, Role,
};
use tidemark_store::{Store, StoreError};

use super::{APPLY_BYTES_MAX, refused};
use crate::error::NodeError;

/// The upper half of a term is its epoch, so every term of an epoch is above all earlier terms.
const EPOCH_SHIFT: u32 = 32;

/// The peer addresses of the voters of a new epoch: this node's own, and the others' by name.
pub(super) struct Seats {
    own: String,
    others: BTreeMap<Name, String>,
}

impl Seats {
    pub fn around(name: &Name, mut others: BTreeMap<Name, String>) -> Result<Self, NodeError> {
        let none = || refused("this node has no seat in the cluster: recover one that has");
        Ok(Self { own: others.remove(name).ok_or_else(none)?, others })
    }
}

/// Applies the log up to `held`, makes this disk the sole voter of a new epoch, and returns the
/// first revision of that epoch. Every node will report the revisions from `first_lost` up to that
/// one as lost.
pub(super) fn begin_epoch(
    found: Found,
    store: &Store,
    mut old: Identity,
    cluster: ClusterConfig,
    seats: Seats,
    held: Position,
    first_lost: Option<Index>,
) -> Result<Index, NodeError> {
    let mut rng = fastrand::Rng::new();
    let (name, disk) = (old.name.clone(), DiskId::random(&mut rng));
    let origin = origin_of(&old, store)?.unwrap_or(held);
    let old_term = found.meta.term.max(origin.term);
    let (parent, origin) = lineage(&old, origin);
    let epoch = RecoveryEpoch {
        number: (old_term.0 >> EPOCH_SHIFT) + 1,
        origin: Some((origin, disk)),
        parent,
    };
    let position =
        Position { term: Term(epoch.number << EPOCH_SHIFT), index: unused_index(held.index) };
    let loss =
        first_lost.map(|from| Loss { term: position.term, from, through: position.index - 1 });

    // Entries that may never have been committed are about to be applied. From here on the node
    // must not start as it was.
    old.rejoin = Some(Rejoin::Recovering);
    old.loss = loss;
    let meta = Meta { host: old.encode(), ..found.meta.clone() };
    let log = found.accept(meta, drop)?;
    apply_through(&log.reader().bulk(), store, held.index)?;

    let mut members =
        vec![Member { role: Role::Voter, ..Member::vacant(disk, name.clone(), seats.own, false) }];
    for (name, address) in seats.others {
        members.push(Member::vacant(DiskId::random(&mut rng), name, address, true));
    }
    let voters_min = if members.len() > 1 { members.len() / 2 + 1 } else { 0 };
    let membership = Membership { cluster: Some(cluster), epoch, position, voters_min, members };
    store.skip_to(position, membership.encode())?;

    let mut identity = Identity::blank(name, disk, true);
    identity.membership = membership;
    identity.has_joined = true;
    identity.loss = loss;
    log.reset(position)?;
    log.save(Meta { term: position.term, vote: None, host: identity.encode() })?;
    log.close()?;
    Ok(position.index)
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

/// What the disk held before an interrupted recovery moved its state on, if one did. Going on from
/// that epoch instead would outrank, and so discard, a cluster recovered from another disk meanwhile.
pub(super) fn origin_of(old: &Identity, store: &Store) -> Result<Option<Position>, StoreError> {
    let moved_on = old.rejoin == Some(Rejoin::Recovering)
        && old.loss.is_some_and(|loss| loss.term == store.progress().position.term);
    let membership = store.membership()?.filter(|_| moved_on);
    let origin = membership.and_then(|it| Membership::decode(&it.payload).ok()?.epoch.origin);
    Ok(origin.map(|(held, _)| held))
}

fn apply_through(log: &Reader, store: &Store, last: Index) -> Result<(), NodeError> {
    while store.progress().position.index < last {
        store.apply(&log.entries(store.progress().position.index + 1, last, APPLY_BYTES_MAX)?)?;
    }
    Ok(())
}

/// Returns an index that no earlier history has used, so that no revision ever names two writes.
///
/// No cluster takes a write every microsecond, so none has reached the current time in
/// microseconds. That holds for the cluster that this disk was part of, and for any that was
/// restored earlier from the same backup. The margin above `held` is for a clock that is wrong.
fn unused_index(held: Index) -> Index {
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    Index(now.as_micros() as u64).max(held + (1 << 32))
}
