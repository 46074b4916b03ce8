use bytes::Bytes;
use raft::eraftpb::MessageType;
use tidemark_log::Mode;

use super::*;
use crate::node::consensus::Outgoing;
use crate::protocol::message::RaftMessage;
use crate::testing::{disk, entries, leader_context, message_from, store_new_entries};

const LAST: u64 = 3000;
static PAYLOAD: [u8; 1 << 20] = [0; 1 << 20];

/// A leader that has no entry in memory, and a follower that has acknowledged entry 11.
struct Rig {
    cx: Context,
    stream: LogStream,
    reads: VecDeque<(Index, Index, usize)>,
    sent: Vec<u64>,
    payload_bytes: fn(u64) -> usize,
}

impl Rig {
    fn new(payload_bytes: fn(u64) -> usize) -> Self {
        let mut cx = leader_context(Mode::Strict, 3);
        while cx.raft.append_as_leader(0, Bytes::new()).index.0 < LAST {}
        store_new_entries(&mut cx);
        cx.raft.evict(Index(LAST), 0);
        cx.raft.drain_messages(|_| {});
        let (stream, reads, sent) = Default::default();
        let mut rig = Self { cx, stream, reads, sent, payload_bytes };
        rig.acknowledge(11);
        rig
    }

    fn poll(&mut self) {
        self.stream.poll(&mut self.cx, disk(1), Index(0));
        assert!(self.stream.reads.len() + self.stream.ready.len() <= PIECES_MAX);
        for action in self.cx.actions.drain(..) {
            let Action::ReadLog { from, through, bytes_max } = action else { panic!() };
            assert!(from < through || from.0 == LAST, "it would escape the throttle");
            self.reads.push_back((from, through, bytes_max));
        }
        self.cx.raft.drain_messages(|outgoing| {
            if let Outgoing::Message(append, _) = outgoing {
                self.sent.extend(append.entries.iter().map(|entry| entry.index));
            }
        });
    }

    fn acknowledge(&mut self, index: u64) {
        let ack = message_from(1, MessageType::MsgAppendResponse, 2);
        self.cx.raft.step(RaftMessage { index, log_term: 2, ..ack });
        self.poll();
    }

    fn answer(&mut self, (from, through, bytes_max): (Index, Index, usize)) {
        let (mut read, mut bytes) = (entries(2, from.0..=through.0), 0);
        read.retain_mut(|entry| {
            entry.payload = Bytes::from_static(&PAYLOAD[..(self.payload_bytes)(entry.index.0)]);
            bytes += entry.payload.len();
            entry.index == from || bytes <= bytes_max
        });
        self.stream.handle_read(&self.cx.config, from, read);
        self.poll();
    }

    /// The latest read always ends first.
    fn answer_all(&mut self) {
        while let Some(read) = self.reads.pop_back() {
            self.answer(read);
        }
    }

    fn finish(&mut self) {
        for _ in 0..LAST {
            self.answer_all();
            self.acknowledge(*self.sent.last().unwrap());
        }
    }
}

#[test]
fn every_entry_is_sent_once_and_in_order_whatever_its_size_and_the_order_of_the_reads() {
    let sizes: [fn(u64) -> usize; 4] =
        [|_| 0, |_| 2000, |_| 1 << 20, |index| if index % 500 < 20 { 100_000 } else { 300 }];
    for payload_bytes in sizes {
        let mut rig = Rig::new(payload_bytes);
        assert_eq!(rig.reads.len(), PIECES_MAX);
        rig.finish();
        assert_eq!(rig.sent, (12..=LAST).collect::<Vec<_>>());
    }
}

#[test]
fn a_silent_follower_is_sent_one_window_and_then_one_append_for_each_stall() {
    let mut rig = Rig::new(|_| 2000);
    rig.stream.check_for_stall(Index(11));
    rig.answer_all();
    let piece = piece_bytes(&rig.cx.config);
    assert!((rig.sent.len() * 2000).abs_diff(WINDOW_PIECES * piece) <= piece);
    assert_eq!(rig.stream.ready.len(), PIECES_MAX, "the next pieces are at hand");

    let appends = rig.stream.unacknowledged.len();
    rig.stream.check_for_stall(Index(11));
    rig.poll();
    rig.answer_all();
    assert_eq!(rig.stream.unacknowledged.len(), appends + 1);
}

#[test]
fn lost_appends_are_read_again_although_later_pieces_take_all_the_room() {
    let mut rig = Rig::new(|_| 2000);
    rig.answer_all();
    rig.sent.clear();
    rig.cx.raft.probe_after_heartbeat(disk(1));
    rig.cx.raft.step(message_from(1, MessageType::MsgHeartbeatResponse, 2));
    rig.poll();
    assert_eq!(rig.reads.len(), 1, "nothing is read ahead of a probe");
    rig.finish();
    assert_eq!(rig.sent, (12..=LAST).collect::<Vec<_>>());
}

#[test]
fn a_piece_that_could_not_be_read_ahead_is_tried_again_only_in_its_turn() {
    let mut rig = Rig::new(|_| 2000);
    let (failed, ..) = rig.reads.remove(1).unwrap();
    rig.stream.handle_read(&rig.cx.config, failed, Vec::new());
    rig.poll();
    assert!(!rig.stream.is_reading(failed));
    rig.finish();
    assert_eq!(rig.sent, (12..=LAST).collect::<Vec<_>>());
}

#[test]
fn a_read_that_only_waits_for_the_throttle_does_not_hang() {
    let mut rig = Rig::new(|_| 0);
    for (from, ..) in rig.reads {
        assert_eq!(rig.stream.awaits_disk_since(), Some(rig.cx.now));
        rig.stream.handle_read_throttled(from);
    }
    assert_eq!(rig.stream.awaits_disk_since(), None);
}
