//! Begins a recovery epoch on one disk. This is the last step of accepting a loss, and of a restore.

use std::time::SystemTime;

use tidemark_core::recovery::{NewEpoch, Seats};
use tidemark_log::{Found, Index, Meta, Position, Reader};
use tidemark_replica::{ClusterConfig, Identity, Membership, Rejoin};
use tidemark_store::{Store, StoreError};

use super::{APPLY_BYTES_MAX, refused};
use crate::error::NodeError;

/// The error for a node that cannot begin an epoch, because it is not among the voters.
pub(super) fn no_seat() -> NodeError {
    refused("this node has no seat in the cluster: recover one that has")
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
    let epoch = NewEpoch {
        old: &old,
        old_term: found.meta.term,
        held: origin_of(&old, store)?.unwrap_or(held),
        cluster,
        seats,
        first_index: unused_index(held.index),
        first_lost,
    };
    let identity = epoch.identity(&mut fastrand::Rng::new());
    let position = identity.membership.position;

    // Entries that may never have been committed are about to be applied. From here on the node
    // must not start as it was.
    old.rejoin = Some(Rejoin::Recovering);
    old.loss = identity.loss;
    let meta = Meta { host: old.encode(), ..found.meta.clone() };
    let log = found.accept(meta, drop)?;
    apply_through(&log.reader().bulk(), store, held.index)?;

    store.skip_to(position, identity.membership.encode())?;
    log.reset(position)?;
    log.save(Meta { term: position.term, vote: None, host: identity.encode() })?;
    log.close()?;
    Ok(position.index)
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
