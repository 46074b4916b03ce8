//! Collects the core's outputs until the next poll, and turns each answer into the right output.
//!
//! A large reply for another node goes there in parts, each of which that node asks for. So it
//! never delays a heartbeat by more than one part, and neither node's core handles more than one
//! part at a time. The parts for a distant node grow, or a reply would move at 128 KiB for each round trip. Those go on
//! the bulk connection.

use std::collections::BTreeMap;

use tidemark_kv::EncodedResponse;
use tidemark_log::Index;
use tidemark_replica::{ELECTION_TICKS, Name};

use crate::call::{Answer, BackgroundTaskId, CALL_TICKS_MAX, CallHandle, Origin, Reply};
use crate::message::PeerMessage;
use crate::output::Output;
use crate::reply_memory::{PART_BYTES_MAX, Reservation};
use crate::writes::Encoding;

/// A piece of a long range fits.
const GROWN_PART_BYTES_MAX: usize = 10 * PART_BYTES_MAX;
/// Parts grow while one takes at most this long. The other node waits an election timeout for each.
const GROWING_TICKS_MAX: u64 = ELECTION_TICKS / 3;

pub(crate) struct Outbox {
    outputs: Vec<Output>,
    /// The answers to this node's own clients.
    answers: Vec<(CallHandle, Answer)>,
    background_task_answers: Vec<(BackgroundTaskId, Answer)>,
    /// What is left to send of each large reply, by the node that asked and its id for the call.
    unsent: BTreeMap<(Name, u64), Unsent>,
    /// The size of the next part for each node that has asked for one.
    part_bytes: BTreeMap<Name, usize>,
    part_bytes_max: usize,
    /// The tick by which the latest part has probably left this node.
    flushed_at: u64,
}

struct Unsent {
    rest: EncodedResponse,
    reservation: Reservation,
    /// The tick at which its last part was sent.
    sent_at: u64,
}

impl Outbox {
    /// `reply_bytes_max` is the replies' share of a connection's queue.
    pub fn new(reply_bytes_max: usize) -> Self {
        Self {
            outputs: Vec::new(),
            answers: Vec::new(),
            background_task_answers: Vec::new(),
            unsent: BTreeMap::new(),
            part_bytes: BTreeMap::new(),
            part_bytes_max: (reply_bytes_max / 2).clamp(PART_BYTES_MAX, GROWN_PART_BYTES_MAX),
            flushed_at: 0,
        }
    }

    pub fn push(&mut self, output: Output) {
        self.outputs.push(output);
    }

    pub fn send(&mut self, to: Name, message: PeerMessage) {
        self.push(Output::Send(to, message));
    }

    /// Gives each answer to a peer the hash of the entry at its revision.
    pub fn add_hashes(&mut self, hash_at: impl Fn(Index) -> Option<u64>) {
        for output in &mut self.outputs {
            if let Output::Send(_, PeerMessage::Answer { answer: Ok(reply), hash, .. }) = output {
                *hash = reply.revision().and_then(&hash_at);
            }
        }
    }

    pub fn drain_into(&mut self, outputs: &mut Vec<Output>) {
        outputs.append(&mut self.outputs);
    }

    pub fn drain_answers(&mut self) -> impl Iterator<Item = (CallHandle, Answer)> {
        self.answers.drain(..)
    }

    pub fn has_background_task_answers(&self) -> bool {
        !self.background_task_answers.is_empty()
    }

    pub fn drain_background_task_answers(
        &mut self,
    ) -> impl Iterator<Item = (BackgroundTaskId, Answer)> {
        self.background_task_answers.drain(..)
    }

    /// Gives the one answer to a call.
    pub fn answer(&mut self, origin: Origin, answer: Answer, now: u64) {
        match (origin, answer) {
            (origin, Ok(Reply::Drafted(reply, reservation))) => {
                self.push(Output::Encode(Encoding::new(origin, reply, reservation)));
            }
            (Origin::Client(client), answer) => self.answers.push((client, answer)),
            (Origin::Leader(background_task), answer) => {
                self.background_task_answers.push((background_task, answer));
            }
            (Origin::Peer(to, id), Ok(Reply::Encoded(reply, reservation))) => {
                self.send_part(to, id, reply, reservation, now);
            }
            (Origin::Peer(to, id), answer) => {
                self.send(to, PeerMessage::Answer { id, answer, hash: None });
            }
        }
    }

    /// Sends the next part of a reply, unless the reply has been dropped.
    pub fn send_next_part(&mut self, to: &Name, id: u64, now: u64) {
        if let Some(Unsent { rest, reservation, sent_at }) = self.unsent.remove(&(to.clone(), id)) {
            let bytes = self.part_bytes.entry(to.clone()).or_insert(PART_BYTES_MAX);
            let is_distant = (1..=GROWING_TICKS_MAX).contains(&(now - sent_at));
            *bytes = if is_distant { 2 * *bytes } else { *bytes / 2 }
                .clamp(PART_BYTES_MAX, self.part_bytes_max);
            self.send_part(to.clone(), id, rest, reservation, now);
            self.flushed_at = now + ELECTION_TICKS;
        }
    }

    /// Whether some large reply has yet to leave in full.
    pub fn is_sending_parts(&self, now: u64) -> bool {
        !self.unsent.is_empty() || now < self.flushed_at
    }

    pub fn drop_reply(&mut self, to: &Name, id: u64) {
        self.unsent.remove(&(to.clone(), id));
        self.part_bytes.remove(to);
    }

    pub fn drop_replies_to(&mut self, name: &Name) {
        self.unsent.retain(|(to, _), _| to != name);
        self.part_bytes.remove(name);
    }

    pub fn drop_expired_replies(&mut self, now: u64) {
        self.unsent.retain(|_, unsent| unsent.sent_at + CALL_TICKS_MAX > now);
    }

    /// Sends the first part of `reply`, which is all of it unless it is large.
    fn send_part(
        &mut self,
        to: Name,
        id: u64,
        mut reply: EncodedResponse,
        reservation: Reservation,
        now: u64,
    ) {
        let part_bytes = self.part_bytes.get(&to).copied().unwrap_or(PART_BYTES_MAX);
        let message = match &mut reply.body[..] {
            [body] if body.len() > part_bytes => {
                let bytes = body.split_to(part_bytes);
                let unsent = Unsent { rest: reply, reservation, sent_at: now };
                self.unsent.insert((to.clone(), id), unsent);
                PeerMessage::Part { id, bytes }
            }
            _ => PeerMessage::Answer {
                id,
                answer: Ok(Reply::Encoded(reply, reservation)),
                hash: None,
            },
        };
        self.send(to, message);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ReplyMemory;

    /// An outbox that has begun to send `body` to `n2` at tick 0, as the answer to its call 5.
    fn sending(body: Vec<u8>, memory: &ReplyMemory) -> Outbox {
        let (mut outbox, reservation) = (Outbox::new(usize::MAX), memory.reserve(body.len()));
        let reply = EncodedResponse { revision: 9, body: vec![body.into()] };
        outbox.answer(Origin::Peer("n2".into(), 5), Ok(Reply::Encoded(reply, reservation)), 0);
        outbox
    }

    #[test]
    fn a_large_reply_goes_part_by_part_and_holds_its_memory_until_the_last() {
        let body: Vec<u8> = (0..3 * PART_BYTES_MAX + 7).map(|at| (at % 251) as u8).collect();
        let (memory, mut received) = (ReplyMemory::new(1), Vec::new());
        let mut outbox = sending(body.clone(), &memory);
        let last = loop {
            assert!(!memory.has_room_for(body.len()));
            assert_eq!(outbox.outputs.len(), 1);
            match outbox.outputs.remove(0) {
                Output::Send(_, PeerMessage::Part { bytes, .. }) => received.extend(bytes),
                Output::Send(
                    _,
                    PeerMessage::Answer { answer: Ok(Reply::Encoded(last, _)), .. },
                ) => {
                    break last;
                }
                other => panic!("{other:?}"),
            }
            outbox.send_next_part(&"n2".into(), 5, 0);
        };
        received.extend(last.body.concat());
        assert!(received == body && last.revision == 9 && memory.has_room_for(body.len()));
    }

    #[test]
    fn parts_grow_for_a_distant_node_and_shrink_for_a_near_or_a_slow_one() {
        let (mut outbox, mut now) = (sending(vec![0; 16 << 20], &ReplyMemory::new(1)), 0);
        let slow = GROWING_TICKS_MAX + 1;
        for (ticks, units) in [(0, 1), (2, 2), (2, 4), (2, 8), (2, 10), (slow, 5), (1, 10), (0, 5)]
        {
            now += ticks;
            outbox.send_next_part(&"n2".into(), 5, now);
            let Some(Output::Send(_, message)) = outbox.outputs.pop() else { panic!() };
            assert_eq!(message.is_bulk(), units > 1);
            let PeerMessage::Part { bytes, .. } = message else { panic!() };
            assert_eq!(bytes.len(), units * PART_BYTES_MAX);
        }
    }

    #[test]
    fn a_reply_that_nobody_fetches_gives_its_memory_back() {
        let memory = ReplyMemory::new(1);
        let mut outbox = sending(vec![0; 1 << 20], &memory);
        outbox.drop_expired_replies(CALL_TICKS_MAX - 1);
        assert!(!memory.has_room_for(1 << 20));
        outbox.drop_expired_replies(CALL_TICKS_MAX);
        assert!(memory.has_room_for(1 << 20));
    }
}
