//! Admission control: bounds the number and the total size of the calls that a node has open.
//!
//! A call that would exceed a bound is refused at once, on the thread that received it. Overload
//! therefore costs the driver and the leader nothing, and no queue grows without limit.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::time::Instant;

use tidemark_core::{Allowance, Answer};
use tidemark_kv::Cancellation;
use tidemark_replica::ELECTION_TICKS;
use tokio::sync::{OwnedSemaphorePermit, oneshot};

/// The memory that an open call takes in addition to its request.
const CALL_OVERHEAD_BYTES: usize = 2 << 10;

/// The most writes that one node has open while it has a leader. This bounds their latency under
/// overload.
pub(crate) const WRITES_MAX: usize = 3072;

/// The most writes that one node has open during a change of leader, when none can complete. At
/// 10,000 writes/s through one node it lasts for 600 ms. The leader's queue holds five times as many,
/// so the writes of a five-node cluster always fit in it.
pub(crate) const FAILOVER_WRITES_MAX: usize = 2 * WRITES_MAX;

/// For how long the higher limit holds once there is a leader again, while that leader works off the
/// writes that have gathered.
const FAILOVER_DRAIN_TICKS: u64 = 4 * ELECTION_TICKS;

/// Counts the open calls of one node, and decides whether there is capacity for another. Clones
/// share their counts.
#[derive(Clone)]
pub(crate) struct Admission {
    usage: Arc<Usage>,
    bytes_max: usize,
}

#[derive(Debug, Default)]
struct Usage {
    bytes: AtomicUsize,
    writes: AtomicUsize,
    /// The ticks for which [`FAILOVER_WRITES_MAX`] still holds.
    failover_ticks: AtomicU64,
}

/// The capacity that one admitted call holds. Dropping the permit releases it.
#[derive(Debug)]
pub(crate) struct Permit {
    usage: Arc<Usage>,
    bytes: usize,
    writes: usize,
}

impl Admission {
    /// Allows the open calls to take `bytes_max` bytes of memory in all.
    pub fn new(bytes_max: usize) -> Self {
        Self { usage: Arc::default(), bytes_max }
    }

    /// Marks the passing of one tick. Only the driver calls this.
    pub fn tick(&self, misses_leader: bool) {
        let left = self.usage.failover_ticks.load(Relaxed).saturating_sub(1);
        let ticks = if misses_leader { FAILOVER_DRAIN_TICKS } else { left };
        self.usage.failover_ticks.store(ticks, Relaxed);
    }

    fn writes_max(&self) -> usize {
        if self.usage.failover_ticks.load(Relaxed) > 0 { FAILOVER_WRITES_MAX } else { WRITES_MAX }
    }

    /// Returns a permit for a call, or `None` if the node is overloaded.
    ///
    /// The other calls of the same connection, `other_units`, are counted twice. A connection with
    /// many open calls is therefore refused first, and the last capacity goes to those with few.
    pub fn admit(
        &self,
        request_bytes: usize,
        is_write: bool,
        other_units: usize,
    ) -> Option<Permit> {
        let bytes = request_bytes + CALL_OVERHEAD_BYTES;
        let writes = usize::from(is_write);
        let bytes_before = self.usage.bytes.fetch_add(bytes, Relaxed);
        let writes_before = self.usage.writes.fetch_add(writes, Relaxed);
        // If the call is refused, dropping the permit undoes the two additions.
        let permit = Permit { usage: Arc::clone(&self.usage), bytes, writes };

        let has_memory = bytes_before + other_units * CALL_OVERHEAD_BYTES <= self.bytes_max;
        let has_slot = !is_write || writes_before + other_units < self.writes_max();
        (has_memory && has_slot).then_some(permit)
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.usage.bytes.fetch_sub(self.bytes, Relaxed);
        self.usage.writes.fetch_sub(self.writes, Relaxed);
    }
}

/// The limits of one attempt at a call. A call that needs more than its allowance is attempted
/// again with a larger one. The default value suits the node's own small reads.
#[derive(Debug, Default)]
pub(crate) struct Attempt {
    /// How much work the attempt may do, and how large its reply may be.
    pub allowance: Allowance,
    /// Set once the client no longer waits for the call.
    pub cancellation: Cancellation,
    /// The call's part of its connection's share of the node. It is held until the work has ended.
    pub _share: Option<Arc<OwnedSemaphorePermit>>,
    /// How much of that share the connection's other calls hold. A small call is one unit.
    pub other_units: usize,
}

/// A client of this node that waits for an answer.
///
/// It keeps its permit until it is answered, even if the client disconnects. Otherwise a client
/// could queue any amount of work by cancelling each call as soon as it was admitted.
#[derive(Debug)]
pub(crate) struct Caller {
    answer: oneshot::Sender<Answer>,
    permit: Permit,
    admitted_at: Instant,
    pub attempt: Attempt,
}

impl Caller {
    /// Returns the caller, and the channel on which its answer will arrive.
    pub fn new(permit: Permit, attempt: Attempt) -> (Self, oneshot::Receiver<Answer>) {
        let (answer, answered) = oneshot::channel();
        (Self { answer, permit, admitted_at: Instant::now(), attempt }, answered)
    }

    /// When the call was admitted, if it is a write.
    pub fn write_admitted_at(&self) -> Option<Instant> {
        (self.permit.writes > 0).then_some(self.admitted_at)
    }

    /// Delivers the answer, if the client still waits, and releases the permit.
    pub fn answer(self, answer: Answer) {
        drop(self.answer.send(answer));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn writes_are_bounded_by_number_and_reads_still_pass() {
        let admission = Admission::new(usize::MAX);
        let mut open: Vec<_> = std::iter::from_fn(|| admission.admit(0, true, 0)).collect();
        assert_eq!(open.len(), WRITES_MAX);
        assert!(admission.admit(0, false, 0).is_some());
        open.pop();
        assert!(admission.admit(0, true, 0).is_some());
    }

    #[test]
    fn more_writes_are_admitted_during_a_change_of_leader_and_for_a_while_after_it() {
        let admission = Admission::new(usize::MAX);
        let capacity =
            || std::iter::from_fn(|| admission.admit(0, true, 0)).collect::<Vec<_>>().len();
        admission.tick(true);
        for _ in 0..FAILOVER_DRAIN_TICKS {
            assert_eq!(capacity(), FAILOVER_WRITES_MAX);
            admission.tick(false);
        }
        assert_eq!(capacity(), WRITES_MAX);
    }

    #[test]
    fn a_busy_connection_is_refused_before_a_quiet_one() {
        let admission = Admission::new(10 * CALL_OVERHEAD_BYTES);
        let _open = admission.admit(7 * CALL_OVERHEAD_BYTES, false, 0).unwrap();
        assert!(admission.admit(0, false, 3).is_none());
        assert!(admission.admit(0, false, 2).is_some());
    }
}
