//! Charges a connection for h2's tables of streams, and of the frames that it has queued in either direction.
//!
//! Each table keeps the size that it had at its fullest, for as long as the connection lasts.

use std::sync::Arc;

use crate::api::budget::{Account, Charge, Pool};

/// How many streams h2 remembers after it has ended them first. Nothing is charged for those, and its default is thousands.
/// A late frame of a forgotten stream is answered with a reset.
pub(super) const REMEMBERED_STREAMS: usize = 10;
/// What a stream takes in h2's tables, with the frames of one reply.
const STREAM_BYTES: usize = 1536;
/// What each further frame takes, in a table that grows by doubling.
const FRAME_BYTES: usize = 512;
/// So many received frames are covered for each stream, and for a connection without any.
const FRAMES_OF_A_STREAM: usize = 3;
const FEW_FRAMES: usize = 16;
/// No connection is closed for tables of this size.
const MODEST_BYTES: usize = 5 * STREAM_BYTES + 5 * FRAME_BYTES;

/// The charges for one HTTP/2 connection's tables.
pub(super) struct StreamTables {
    charge: Charge,
    /// What their own pool had no room for. It takes from that of the calls, so its client must use it or leave.
    excess: Charge,
    streams: usize,
    received_frames: usize,
}

impl StreamTables {
    pub fn new(account: &Arc<Account>) -> Self {
        Self {
            charge: account.empty(Pool::Tables),
            excess: account.empty(Pool::Calls),
            streams: 0,
            received_frames: 0,
        }
    }

    /// Notes how many frames one turn has given h2. It queues each, or a reset with a stream of its own in answer to it.
    pub fn note_received(&mut self, frames: usize) {
        self.received_frames = self.received_frames.max(frames);
    }

    /// Charges for the tables' growth, and returns whether the connection may stay open. They have
    /// grown already, even for calls that were refused, so only closing it bounds them.
    pub fn note_open(&mut self, streams: usize) -> bool {
        self.streams = self.streams.max(streams);
        let further_frames = self.charge.account().frames_peak().saturating_sub(self.streams)
            + self.received_frames.saturating_sub(FEW_FRAMES + FRAMES_OF_A_STREAM * self.streams);
        let charged_bytes = self.charge.bytes() + self.excess.bytes();
        let needed_bytes = self.streams * STREAM_BYTES + further_frames * FRAME_BYTES;
        self.excess.await_client(streams * STREAM_BYTES <= needed_bytes / 4);
        let bytes = needed_bytes.saturating_sub(charged_bytes);
        if self.charge.grow(bytes).is_ok() {
            return true;
        }
        self.excess.correct_to(self.excess.bytes() + bytes);
        needed_bytes <= MODEST_BYTES || !self.excess.is_far_overdrawn()
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;
    use crate::api::budget::Budget;
    use crate::api::call::Outgoing;

    #[test]
    fn the_tables_of_a_past_burst_take_nothing_from_later_calls() {
        let account = Budget::new(2 << 30).open_account();
        let fitting = || {
            let calls = std::iter::from_fn(|| account.charge(Pool::Calls, 3 << 10).ok());
            calls.collect::<Vec<_>>().len()
        };
        let (before, mut tables) = (fitting(), StreamTables::new(&account));
        assert!(tables.note_open(account.streams_max()) && tables.note_open(0));
        assert_eq!(fitting(), before);
    }

    #[test]
    fn a_burst_of_frames_that_belong_to_no_call_is_charged() {
        let account = Budget::new(2 << 30).open_account();
        let mut tables = StreamTables::new(&account);
        for frames in [3600, 0] {
            tables.note_received(frames);
            assert!(tables.note_open(0));
        }
        assert!(tables.charge.bytes() > 3500 * FRAME_BYTES);
    }

    #[test]
    fn idle_connections_answer_for_the_frames_that_they_once_had_queued() {
        const LIMIT_BYTES: usize = 256 << 20;
        const FRAMES: usize = 12_000;
        let budget = Budget::new(LIMIT_BYTES);
        let after_a_burst = || {
            let account = budget.open_account();
            let frame = |_| Outgoing::new(Bytes::new(), account.empty(Pool::Calls), None);
            drop((0..FRAMES).map(frame).collect::<Vec<_>>());
            let mut tables = StreamTables::new(&account);
            tables.note_open(1).then_some(tables)
        };
        let open: Vec<_> = (0..100).filter_map(|_| after_a_burst()).collect();
        assert!(!open.is_empty() && open.len() * FRAMES * FRAME_BYTES < LIMIT_BYTES / 4);
    }
}
