//! On a follower: reads that wait for the leader to send a read index.
//!
//! One request serves all the reads that arrived since the last poll. A read never joins a request
//! that has already been sent, because the response could be older than the read.

use std::collections::BTreeMap;

use tidemark_log::Position;
use tidemark_replica::{ELECTION_TICKS, Name};

use crate::call::Call;

pub(crate) struct ReadIndexRequests<T> {
    /// The reads that the next request will be for.
    unsent: Vec<Call<T>>,
    /// The requests that have not been answered, by id.
    sent: BTreeMap<u64, Request<T>>,
    /// The highest read index that has arrived before its entry did. It is known to be committed,
    /// so the entry can be applied on arrival, without waiting for the next heartbeat.
    pending_commit: Option<Position>,
}

struct Request<T> {
    to: Name,
    sent_at: u64,
    reads: Vec<Call<T>>,
}

impl<T> ReadIndexRequests<T> {
    pub fn new() -> Self {
        Self { unsent: Vec::new(), sent: BTreeMap::new(), pending_commit: None }
    }

    pub fn push(&mut self, read: Call<T>) {
        self.unsent.push(read);
    }

    pub fn has_unsent(&self) -> bool {
        !self.unsent.is_empty()
    }

    pub fn take_unsent(&mut self) -> Vec<Call<T>> {
        std::mem::take(&mut self.unsent)
    }

    /// Records that a request is being sent for every read that has none yet.
    pub fn mark_sent(&mut self, id: u64, to: Name, now: u64) {
        let reads = self.take_unsent();
        self.sent.insert(id, Request { to, sent_at: now, reads });
    }

    /// Returns the reads that a response is for.
    ///
    /// Only the node that was asked can respond. Otherwise any other could release a stale read.
    pub fn finish(&mut self, from: &Name, id: u64) -> Option<Vec<Call<T>>> {
        self.sent.get(&id).filter(|request| request.to == *from)?;
        self.sent.remove(&id).map(|request| request.reads)
    }

    /// Whether some request has gone unanswered for an election timeout.
    pub fn is_overdue(&self, now: u64) -> bool {
        self.sent.values().any(|request| request.sent_at + ELECTION_TICKS <= now)
    }

    /// Forgets every request that has been sent, and returns their reads.
    pub fn take_sent(&mut self) -> impl Iterator<Item = Call<T>> + use<T> {
        std::mem::take(&mut self.sent).into_values().flat_map(|request| request.reads)
    }

    pub fn remember_commit(&mut self, position: Position) {
        self.pending_commit = self.pending_commit.max(Some(position));
    }

    /// Offers the remembered commit, and forgets it if `accept` returns true.
    pub fn offer_commit(&mut self, accept: impl FnOnce(Position) -> bool) {
        self.pending_commit.take_if(|position| accept(*position));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{clients, read};

    #[test]
    fn a_response_releases_only_the_reads_that_arrived_before_its_request() {
        let mut requests = ReadIndexRequests::new();
        requests.push(read(1));
        requests.push(read(2));
        requests.mark_sent(7, "n1".into(), 0);
        requests.push(read(3));
        assert!(requests.finish(&"n2".into(), 7).is_none());
        assert_eq!(clients(requests.finish(&"n1".into(), 7).unwrap()), [1, 2]);
        assert_eq!(clients(requests.take_unsent()), [3]);
    }

    #[test]
    fn a_late_response_to_an_abandoned_request_releases_nothing() {
        let mut requests = ReadIndexRequests::new();
        requests.push(read(1));
        requests.mark_sent(7, "n1".into(), 0);
        assert!(!requests.is_overdue(ELECTION_TICKS - 1) && requests.is_overdue(ELECTION_TICKS));
        assert_eq!(clients(requests.take_sent()), [1]);
        assert!(requests.finish(&"n1".into(), 7).is_none());
    }
}
