//! Learns which entries are committed, and passes them on to the store.

use tidemark_kv::auth::Policy;
use tidemark_log::{Entry, Index};
use tidemark_replica::{ELECTION_TICKS, Replica, Sample};

use super::Router;

/// For about so long after the last forwarded call, the followers go on counting commits.
const COUNTING_TICKS: u64 = 8 * ELECTION_TICKS;

/// The heads have left the cache while their entries waited for the disks. In this one loop the misses overlap, and
/// otherwise each would be waited for in turn.
fn warm_heads(entries: &[Entry]) {
    let lines = entries.iter().flat_map(|entry| [0, 64, 128].map(|at| entry.payload.get(at)));
    std::hint::black_box(lines.flatten().fold(0, |seen, byte| seen ^ byte));
}

impl Router {
    /// Takes the entries that are newly committed up to `through`, as far as they are in memory.
    pub fn handle_committed(&mut self, replica: &Replica, through: Index, entries: Vec<Entry>) {
        warm_heads(&entries);
        // A new disk answers from its log no more than from its state.
        let searchable = if replica.may_answer() { &entries[..] } else { &[] };
        for (origin, reply) in self.forwards.search(through, searchable) {
            self.answer(origin, Ok(reply));
        }
        self.applying.commit(through, entries);
    }

    pub fn note_policy(&mut self, index: Index, policy: Policy) {
        self.applying.note_policy(index, policy);
    }

    /// The store has applied more entries, or has been replaced.
    pub fn handle_stored(&mut self, replica: &Replica) {
        self.applying.note_stored(replica.applied());
    }

    /// The node is about to stop, and should leave a state that holds all that it has acknowledged.
    pub fn stop_batching(&mut self) {
        self.applying.stop_batching();
    }

    /// Passes committed entries on to the store, if that is due.
    pub fn poll_applying(&mut self, replica: &mut Replica) {
        if !self.store_reads.is_empty() || self.writes.awaits_store() {
            self.applying.hurry();
        }
        if let Some(apply) = self.applying.take_due() {
            self.outbox.push(apply);
        }
        replica.handle_shown(self.applying.shown());
    }

    /// Whether followers should count commits themselves. That gains nothing unless they have clients.
    pub(super) fn should_followers_count(&self) -> bool {
        self.expects_forwards_until > 0 && self.now < self.expects_forwards_until + COUNTING_TICKS
    }

    /// Takes an entry that the leader has committed, perhaps before it has arrived.
    pub(super) fn learn_commit(&mut self, replica: &mut Replica, entry: Sample) {
        if !replica.handle_commit(entry) {
            self.read_index_requests.remember_commit(entry);
        }
    }
}
