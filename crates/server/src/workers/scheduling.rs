//! Tells the disk's scheduler how the log is doing, and where this member stands.

use std::time::SystemTime;

use tidemark_log::{Log, SyncTotals, Turn};
use tidemark_replica::Replica;
use tidemark_scheduler::{Class, Observation, Scheduler, has_turn};

/// The work that follows the end of a smaller segment is too short to be worth staggering.
const OFFSET_SEGMENT_BYTES_MIN: u64 = 16 << 20;

/// The driver calls this once a tick.
pub(crate) fn inform(scheduler: &Scheduler, log: &Log, replica: &Replica) {
    let (identity, SyncTotals { syncs, time, bytes, .. }) = (replica.identity(), log.sync_totals());
    let voters = || identity.membership.voters();
    let place = voters().position(|voter| voter.disk == identity.disk);
    let has_turn = has_turn(place, voters().count(), SystemTime::now());
    let place = place.filter(|_| log.config().segment_size >= OFFSET_SEGMENT_BYTES_MIN);
    let offset = place.map_or(0.0, |place| place as f64 / voters().count() as f64);
    log.set_turn(Turn { offset, is_now: has_turn });
    scheduler.observe(Observation {
        syncs,
        sync_time: time,
        synced_bytes: bytes,
        is_behind: replica.is_far_behind(),
        has_turn,
    });
    scheduler.set_urgency(Class::Member, replica.do_writes_await_catch_up().into());
}
