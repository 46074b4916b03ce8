//! Tells the disk's scheduler how the log is doing, and where this member stands.

use std::time::SystemTime;

use tidemark_log::{Log, SyncTotals};
use tidemark_replica::Replica;
use tidemark_scheduler::{Class, Observation, Scheduler, has_turn};

/// The driver calls this once a tick.
pub(crate) fn inform(scheduler: &Scheduler, log: &Log, replica: &Replica) {
    let (identity, SyncTotals { syncs, time, bytes, .. }) = (replica.identity(), log.sync_totals());
    let voters = || identity.membership.voters();
    let place = voters().position(|voter| voter.disk == identity.disk);
    scheduler.observe(Observation {
        syncs,
        sync_time: time,
        synced_bytes: bytes,
        is_behind: replica.is_far_behind(),
        has_turn: has_turn(place, voters().count(), SystemTime::now()),
    });
    scheduler.set_urgency(Class::Member, replica.do_writes_await_catch_up().into());
}
