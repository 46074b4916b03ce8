//! The latest [`Status`], which the driver publishes and any thread may read.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use tidemark_core::status::Status;
use tidemark_etcd::pb::ResponseHeader;

/// Holds the latest status. Reading it waits neither for the driver nor for other nodes.
#[derive(Default)]
pub(crate) struct SharedStatus {
    status: Mutex<Status>,
    // Every reply carries these three fields of the status, so they can be read without the lock.
    cluster_id: AtomicU64,
    member_id: AtomicU64,
    term: AtomicU64,
}

impl SharedStatus {
    pub fn publish(&self, status: Status) {
        self.cluster_id.store(status.cluster_id, Relaxed);
        self.member_id.store(status.member_id, Relaxed);
        self.term.store(status.term, Relaxed);
        *self.status.lock() = status;
    }

    pub fn latest(&self) -> Status {
        self.status.lock().clone()
    }

    pub fn is_ready(&self) -> bool {
        self.status.lock().ready
    }

    /// Returns the header for a reply that shows the ledger as of `revision`.
    pub fn header(&self, revision: i64) -> ResponseHeader {
        ResponseHeader {
            cluster_id: self.cluster_id.load(Relaxed),
            member_id: self.member_id.load(Relaxed),
            raft_term: self.term.load(Relaxed),
            revision,
        }
    }
}
