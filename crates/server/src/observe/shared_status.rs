//! The latest [`Status`], which the driver publishes and any thread may read.

use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64};
use std::sync::{Arc, Weak};
use std::time::Instant;

use parking_lot::Mutex;
use tidemark_core::Client;
use tidemark_core::standby::Standby;
use tidemark_core::status::Status;
use tidemark_etcd::pb::ResponseHeader;
use tidemark_formats::ClusterVersion;
use tidemark_log::{Index, Mode};
use tidemark_replica::{Membership, Replica, Waiting};
use tokio::sync::Notify;

use crate::gate::Gates;

/// Holds the latest status. Reading it waits neither for the driver nor for other nodes.
#[derive(Default)]
pub(crate) struct SharedStatus {
    pub gates: Gates,
    status: Mutex<Status>,
    // Every reply carries these three fields of the status, so they can be read without the lock.
    cluster_id: AtomicU64,
    member_id: AtomicU64,
    term: AtomicU64,
    /// The highest revision in any header so far.
    shown: AtomicI64,
    has_leader: AtomicBool,
    is_leader: AtomicBool,
    has_replayed: AtomicBool,
    deters_clients: AtomicBool,
    /// Whether the node has halted or has been removed, or its cluster has handed over.
    is_out: AtomicBool,
    has_handed_over: AtomicBool,
    may_be_given_up: AtomicBool,
    dropped_out: Notify,
    membership: Mutex<Membership>,
    published: Notify,
    /// The names of the standbys that this node feeds. Each lasts as long as its feed.
    fed: Mutex<Vec<Weak<str>>>,
    published_at: Mutex<Option<Instant>>,
    /// From when on the status is too old to show that the node is ready.
    stale_at: Mutex<Option<Instant>>,
}

impl SharedStatus {
    pub fn publish(&self, mut status: Status) {
        self.fed
            .lock()
            .retain(|name| name.upgrade().map(|it| status.feeds.push(it.to_string())).is_some());
        let archive_alarm = status.archive.iter_mut().flat_map(|it| &mut it.alarm);
        for text in status.warnings.iter_mut().chain(&mut status.waiting).chain(archive_alarm) {
            *text = tidemark_disk::with_names(text).into_owned();
        }
        self.cluster_id.store(status.cluster_id, Relaxed);
        self.member_id.store(status.member_id, Relaxed);
        self.term.store(status.term, Relaxed);
        *self.status.lock() = status;
        *self.published_at.lock() = Some(Instant::now());
        self.published.notify_waiters();
    }

    /// Says by when the driver will have published again, unless it stands still.
    pub fn set_stale_at(&self, time: Instant) {
        *self.stale_at.lock() = Some(time);
    }

    /// Whether the driver has stood still since it published the status, as in a paused process.
    pub fn is_stale(&self) -> bool {
        self.stale_at.lock().is_some_and(|time| time <= Instant::now())
    }

    /// Completes once the status has been published again, which the driver does at each tick.
    pub async fn renewed(&self) {
        self.published.notified().await;
    }

    /// Notes what the API server needs of the replica beyond its [`Status`].
    pub fn note_replica(&self, replica: &Replica) {
        self.note_membership(&replica.identity().membership);
        self.has_leader.store(replica.has_leader(), Relaxed);
        self.is_leader.store(replica.is_leader(), Relaxed);
        self.has_replayed.store(replica.has_replayed(), Release);
        let identity = replica.identity();
        let is_removed = identity.has_joined
            && !replica.may_forward()
            && matches!(replica.waiting(), Some(Waiting::NoSeat { .. }));
        self.has_handed_over.store(identity.last_entry().is_some(), Relaxed);
        let is_silent =
            identity.membership.seeded.is_some() && replica.announced_lineage().is_none();
        self.may_be_given_up.store(is_silent, Relaxed);
        let is_out = identity.halt.is_some() || is_removed || identity.last_entry().is_some();
        self.note_out(is_out, replica.should_deter_clients());
    }

    /// The same for a standby, which has this status.
    pub fn note_standby(&self, standby: &Standby<impl Client>, status: &Status) {
        self.note_membership(standby.membership());
        self.has_leader.store(status.leader.is_some(), Relaxed);
        self.has_replayed.store(standby.has_caught_up(), Release);
        self.note_out(status.halted, standby.should_deter_clients());
    }

    /// Lists a standby in the status, until the result is dropped.
    pub fn list_as_fed(&self, name: &str) -> Arc<str> {
        let name = Arc::from(name);
        self.fed.lock().push(Arc::downgrade(&name));
        name
    }

    /// The tidemark, and the cluster's durability. There are none without a cluster.
    pub fn tidemark(&self) -> Option<(Index, Mode)> {
        let mode = self.membership.lock().cluster?.mode;
        let status = self.status.lock();
        // All that a standby has is below it, and its status may be a tick old.
        Some((Index(if status.standby.is_some() { u64::MAX } else { status.tidemark_index }), mode))
    }

    /// Whether this member's cluster has ended with a planned promotion.
    pub fn has_handed_over(&self) -> bool {
        self.has_handed_over.load(Relaxed)
    }

    /// Whether this is a voter of a forced successor that has [never had a leader](Replica::announced_lineage).
    pub fn may_be_given_up(&self) -> bool {
        self.may_be_given_up.load(Relaxed)
    }

    /// The old cluster's last entry, while this node has applied it, and its successor has yet to commit a membership of its own.
    pub fn handed_over_through(&self) -> Option<Index> {
        let membership = self.membership.lock();
        let last = membership.continues().and(membership.seeded)?.seed_last;
        let is_applied = self.status.lock().applied_index >= last.index.0;
        (membership.position == last && is_applied).then_some(last.index)
    }

    fn note_out(&self, is_out: bool, deters_clients: bool) {
        self.deters_clients.store(is_out || deters_clients, Relaxed);
        let was_out = self.is_out.swap(is_out, Relaxed);
        if is_out && !was_out {
            self.dropped_out.notify_waiters();
        }
    }

    /// Completes when the node next halts or is removed.
    pub async fn dropped_out(&self) {
        self.dropped_out.notified().await;
    }

    /// Whether this node can do nothing for a client, while others may be serving. That is so once it has halted or
    /// been removed, and [on a new disk](Replica::should_deter_clients).
    pub fn deters_clients(&self) -> bool {
        self.deters_clients.load(Relaxed)
    }

    /// See [`Replica::has_replayed`]. Until then, an earlier process may have shown a later membership.
    pub fn has_replayed(&self) -> bool {
        self.has_replayed.load(Acquire)
    }

    /// Whether the node leads, or has heard back from its leader lately.
    pub fn has_leader(&self) -> bool {
        self.has_leader.load(Relaxed)
    }

    /// Whether it has a leader that serves its clients. A cluster that has handed over still elects one.
    pub fn has_serving_leader(&self) -> bool {
        self.has_leader() && !self.is_out.load(Relaxed)
    }

    /// Whether the node leads a cluster that serves, and its term. This only advises clients.
    pub fn leadership(&self) -> (bool, u64) {
        (self.is_leader.load(Relaxed) && !self.is_out.load(Relaxed), self.term.load(Relaxed))
    }

    /// Notes a committed membership, which is the replica's own or one that a client is about to be shown.
    pub fn note_membership(&self, membership: &Membership) {
        let mut latest = self.membership.lock();
        if !latest.supersedes(membership) {
            latest.clone_from(membership);
        }
    }

    /// The latest membership that has been noted.
    ///
    /// The leader can acknowledge a change through a follower that has yet to adopt it. If that follower
    /// listed its own membership, it would show an older one than it has just acknowledged.
    pub fn membership(&self) -> Membership {
        self.membership.lock().clone()
    }

    /// The cluster's id in that.
    pub fn latest_cluster(&self) -> Option<u64> {
        self.membership.lock().cluster_id()
    }

    /// The cluster's version in that.
    pub fn version(&self) -> ClusterVersion {
        self.membership.lock().version
    }

    /// Whether that is of a cluster which [serves nothing](tidemark_core::first_version).
    pub fn serves_nothing(&self) -> bool {
        tidemark_core::first_version::serves_nothing(&self.membership.lock())
    }

    /// A standby's lag includes the age of the status, which grows while it is paused or restarts in place.
    pub fn latest(&self) -> Status {
        let published_at = *self.published_at.lock();
        let mut status = self.status.lock().clone();
        let lag = status.standby.as_mut().and_then(|it| it.lag.as_mut());
        if let Some((lag, published_at)) = lag.zip(published_at) {
            *lag += published_at.elapsed();
        }
        status
    }

    pub fn is_ready(&self) -> bool {
        self.status.lock().ready
    }

    /// Returns the header for a reply that shows no keys. The status is up to a tick old, and a node
    /// acknowledges a write before it applies it, so earlier headers count too.
    pub fn present_header(&self, status: &Status) -> ResponseHeader {
        self.header(status.applied_index.cast_signed().max(self.shown.load(Relaxed)))
    }

    /// Returns the header for a reply that shows the ledger as of `revision`, which must have committed.
    pub fn header(&self, revision: i64) -> ResponseHeader {
        // Most replies show nothing new, and must not take this cache line from the other threads.
        if self.shown.load(Relaxed) < revision {
            self.shown.fetch_max(revision, Relaxed);
        }
        ResponseHeader {
            cluster_id: self.cluster_id.load(Relaxed),
            member_id: self.member_id.load(Relaxed),
            raft_term: self.term.load(Relaxed),
            revision,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_that_is_out_offers_clients_no_leader() {
        let shared =
            SharedStatus { has_leader: true.into(), is_leader: true.into(), ..Default::default() };
        assert!(shared.has_serving_leader() && shared.leadership().0);
        shared.note_out(true, false);
        assert!(!shared.has_serving_leader() && !shared.leadership().0);
    }

    #[test]
    fn a_standbys_lag_grows_while_its_status_is_not_renewed() {
        use std::time::Duration;
        let (shared, lag) = (SharedStatus::default(), Duration::from_millis(80));
        let standby = tidemark_core::status::StandbyStatus { lag: Some(lag), ..Default::default() };
        shared.publish(Status { standby: Some(standby), ..Status::default() });
        std::thread::sleep(lag);
        assert!(shared.latest().standby.unwrap().lag >= Some(2 * lag));
    }

    #[test]
    fn the_present_revision_is_below_no_earlier_header() {
        let shared = SharedStatus::default();
        let applied = |applied_index| Status { applied_index, ..Status::default() };
        shared.header(7);
        shared.header(6);
        assert_eq!(shared.present_header(&applied(5)).revision, 7);
        assert_eq!(shared.present_header(&applied(9)).revision, 9);
    }
}
