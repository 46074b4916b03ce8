//! On a follower: reads that wait for the leader's commit index, and for a majority to confirm that
//! the leader still leads. Both are asked for at once, so that they take one round trip together.
//! If the voters' answers show that some follower may have committed more, the reads wait for that too.
//!
//! One request serves a batch of reads. A read never joins a request that has already been sent,
//! because the response could be older than the read.

use std::collections::BTreeMap;

use tidemark_log::Index;
use tidemark_replica::{
    ELECTION_TICKS, Name, ReadBounds, Sample, TermCheck, TermCheckStatus, is_worth_a_round,
};

use crate::call::Call;

/// How much longer than the leader the other voters may take to answer, and the read index to commit. Every
/// voter is asked again at the first of these ticks.
const VOTERS_TICKS_MAX: u64 = 3;
const REQUEST_TICKS_MAX: u64 = 8 * ELECTION_TICKS;

pub(crate) struct ReadIndexRequests {
    /// The reads that the next request will be for.
    unsent: Vec<Call>,
    /// The requests that are not resolved yet, by id.
    sent: BTreeMap<u64, Request>,
    /// The highest commit that has been told of before its entry arrived. So
    /// the entry can be applied on arrival, without waiting for the next heartbeat.
    pending_commit: Option<Sample>,
}

struct Request {
    to: Name,
    sent_at: u64,
    check: TermCheck,
    /// Once the check is confirmed: the most that a follower can have counted before it began.
    counted: Option<Index>,
    response: Option<Response>,
    reads: Vec<Call>,
}

#[derive(Clone, Copy)]
struct Response {
    read_index: Option<ReadBounds>,
    received_at: u64,
}

/// How a request has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Resolution {
    /// Its reads may be served from a state that has applied this committed entry.
    ReadIndex(Index),
    /// This node could not get a confirmed read index, so the leader should serve the reads.
    Failed,
}

impl Request {
    fn resolution(
        &mut self,
        now: u64,
        committed: Index,
        status_of: impl Fn(TermCheck) -> TermCheckStatus,
    ) -> Option<Resolution> {
        match status_of(self.check) {
            // The answers to later checks serve this one too, but show more.
            TermCheckStatus::Confirmed(counted) => {
                self.counted = Some(self.counted.map_or(counted, |it| it.min(counted)));
            }
            TermCheckStatus::Obsolete => return self.response.map(|_| Resolution::Failed),
            TermCheckStatus::Pending => {}
        }
        let Response { read_index, received_at } = self.response?;
        let Some(ReadBounds { committed: leaders, last }) = read_index else {
            return Some(Resolution::Failed);
        };
        // An entry that has not committed may be overwritten, and its index may then never be reached.
        let index = self.counted.map(|it| it.min(last).max(leaders.position.index));
        let index = index.filter(|index| *index <= committed.max(leaders.position.index));
        let is_late = now >= received_at + VOTERS_TICKS_MAX;
        index.map(Resolution::ReadIndex).or(is_late.then_some(Resolution::Failed))
    }
}

impl ReadIndexRequests {
    pub fn new() -> Self {
        Self { unsent: Vec::new(), sent: BTreeMap::new(), pending_commit: None }
    }

    pub fn push(&mut self, read: Call) {
        self.unsent.push(read);
    }

    /// Whether to send a request now. One from an earlier tick may have been lost, so it holds up
    /// no other.
    pub fn is_request_due(&self, now: u64) -> bool {
        let recent = self.sent.values().filter(|request| request.sent_at == now);
        is_worth_a_round(self.unsent.len(), recent.map(|request| request.reads.len()).sum())
    }

    pub fn take_unsent(&mut self) -> Vec<Call> {
        std::mem::take(&mut self.unsent)
    }

    /// Records that a request is being sent, and `check` has just begun, for every read that has no
    /// request yet.
    pub fn mark_sent(&mut self, id: u64, to: Name, check: TermCheck, now: u64) {
        let reads = self.take_unsent();
        self.sent
            .insert(id, Request { to, sent_at: now, check, counted: None, response: None, reads });
    }

    /// Only the node that was asked can respond. Otherwise any other could release a stale read.
    /// Returns whether the response was awaited.
    pub fn note_response(
        &mut self,
        from: &Name,
        id: u64,
        read_index: Option<ReadBounds>,
        now: u64,
    ) -> bool {
        let request = self.sent.get_mut(&id).filter(|request| request.to == *from);
        request.map(|it| it.response = Some(Response { read_index, received_at: now })).is_some()
    }

    /// Removes a request that has ended, and returns its reads.
    pub fn pop_resolved(
        &mut self,
        now: u64,
        committed: Index,
        status_of: impl Fn(TermCheck) -> TermCheckStatus,
    ) -> Option<(Resolution, Vec<Call>)> {
        let (id, resolution) = (self.sent.iter_mut()).find_map(|(id, request)| {
            Some((*id, request.resolution(now, committed, &status_of)?))
        })?;
        self.sent.remove(&id).map(|request| (resolution, request.reads))
    }

    /// Whether some request has gone unanswered for so long that it must have been lost. A broken
    /// connection and a change of leader are noticed sooner. A shorter time would give up every request
    /// of a follower that is far from its leader.
    pub fn is_overdue(&self, now: u64) -> bool {
        self.sent.values().any(|request| request.sent_at + REQUEST_TICKS_MAX <= now)
    }

    /// Forgets every request that has been sent, and returns their reads.
    pub fn take_sent(&mut self) -> impl Iterator<Item = Call> + use<> {
        std::mem::take(&mut self.sent).into_values().flat_map(|request| request.reads)
    }

    pub fn remember_commit(&mut self, entry: Sample) {
        self.pending_commit = self.pending_commit.max(Some(entry));
    }

    /// Offers the remembered commit, and forgets it if `accept` returns true.
    pub fn offer_commit(&mut self, accept: impl FnOnce(Sample) -> bool) {
        self.pending_commit.take_if(|entry| accept(*entry));
    }
}

#[cfg(test)]
mod tests {
    use tidemark_replica::TermCheckStatus::{Confirmed, Obsolete, Pending};

    use super::*;
    use crate::testing::{at, clients, read};

    fn entry(term: u64, index: u64) -> ReadBounds {
        ReadBounds {
            committed: Sample { position: at(term, index), hash: None },
            last: Index(index),
        }
    }

    /// Request 7 was sent to `n1` at tick 0, for the reads of clients 1 and 2.
    fn with_one_request() -> ReadIndexRequests {
        let mut requests = ReadIndexRequests::new();
        requests.push(read(1));
        requests.push(read(2));
        requests.mark_sent(7, "n1".into(), TermCheck::default(), 0);
        requests
    }

    #[test]
    fn a_response_releases_only_the_reads_that_arrived_before_its_request() {
        let mut requests = with_one_request();
        requests.push(read(3));
        requests.note_response(&"n2".into(), 7, Some(entry(1, 5)), 0);
        assert!(requests.pop_resolved(0, Index(0), |_| Confirmed(Index(0))).is_none());
        requests.note_response(&"n1".into(), 7, Some(entry(1, 5)), 0);
        let (resolution, reads) =
            requests.pop_resolved(0, Index(0), |_| Confirmed(Index(0))).unwrap();
        assert_eq!(resolution, Resolution::ReadIndex(Index(5)));
        assert_eq!((clients(reads), clients(requests.take_unsent())), (vec![1, 2], vec![3]));
    }

    #[test]
    fn a_read_index_that_the_voters_do_not_confirm_is_never_used() {
        for (now, status, expected) in [
            (VOTERS_TICKS_MAX - 1, Pending, None),
            (VOTERS_TICKS_MAX, Pending, Some(Resolution::Failed)),
            (0, Obsolete, Some(Resolution::Failed)),
        ] {
            let mut requests = with_one_request();
            requests.note_response(&"n1".into(), 7, Some(entry(1, 5)), 0);
            assert_eq!(requests.pop_resolved(now, Index(0), |_| status).map(|it| it.0), expected);
        }
    }

    #[test]
    fn what_a_follower_may_have_counted_must_commit_here_first() {
        let served = |index| Some(Resolution::ReadIndex(Index(index)));
        for (now, committed, counted, expected) in [
            (0, 7, 8, None),
            (0, 8, 8, served(8)),
            (0, 9, u64::MAX, served(9)),
            (VOTERS_TICKS_MAX, 7, 8, Some(Resolution::Failed)),
        ] {
            let mut requests = with_one_request();
            let bounds = ReadBounds { last: Index(9), ..entry(1, 5) };
            requests.note_response(&"n1".into(), 7, Some(bounds), 0);
            let resolved =
                requests.pop_resolved(now, Index(committed), |_| Confirmed(Index(counted)));
            assert_eq!(resolved.map(|it| it.0), expected);
        }
    }

    #[test]
    fn a_late_response_to_an_abandoned_request_releases_nothing() {
        let mut requests = with_one_request();
        assert!(!requests.is_overdue(REQUEST_TICKS_MAX - 1));
        assert!(requests.is_overdue(REQUEST_TICKS_MAX));
        assert_eq!(clients(requests.take_sent()), [1, 2]);
        requests.note_response(&"n1".into(), 7, Some(entry(1, 5)), 0);
        assert!(requests.pop_resolved(0, Index(0), |_| Confirmed(Index(0))).is_none());
    }

    #[test]
    fn a_read_waits_for_a_batch_no_longer_than_until_the_next_tick() {
        let mut requests = ReadIndexRequests::new();
        (0..100).for_each(|client| requests.push(read(client)));
        requests.mark_sent(7, "n1".into(), TermCheck::default(), 0);
        requests.push(read(100));
        assert!(!requests.is_request_due(0) && requests.is_request_due(1));
    }
}
