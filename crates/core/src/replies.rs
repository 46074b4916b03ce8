//! Keeps large replies from filling a node's memory or a link between nodes.
//!
//! A reply's memory is reserved while its request can still be refused. A large reply for another
//! node goes there in parts, each of which that node asks for. So it never delays a heartbeat by
//! more than one part, and neither node's consensus thread handles more than a part at a time.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use tidemark_kv::{EncodedResponse, Response};
use tidemark_replica::Name;

use super::{PeerMessage, Reply};

/// A reply up to this size needs no reservation: the bounds on open calls cover it.
pub const SMALL_REPLY_BYTES_MAX: usize = 4 << 10;
/// A reply up to this size travels in one message, and a larger one in parts of this size.
pub const PART_BYTES_MAX: usize = 128 << 10;

/// The memory for replies that have been made and have not yet left. Clones share it.
///
/// Replies of one part and replies of many are counted apart, so that a client who asks for huge
/// ones takes nothing from the others.
#[derive(Clone, Debug)]
pub struct ReplyMemory {
    /// What each of the two kinds may hold. The reply that crosses the limit is still accepted.
    limit_bytes: usize,
    one_part: Arc<AtomicUsize>,
    many_parts: Arc<AtomicUsize>,
}

impl ReplyMemory {
    pub(super) fn new(limit_bytes: usize) -> Self {
        Self { limit_bytes, one_part: Arc::default(), many_parts: Arc::default() }
    }

    /// Whether a reply of this size may be made now.
    pub fn has_room_for(&self, bytes: usize) -> bool {
        bytes <= SMALL_REPLY_BYTES_MAX || self.held(bytes).load(Relaxed) < self.limit_bytes
    }

    /// Encodes a reply, and counts its memory until it is dropped.
    pub fn encode(&self, response: &Response) -> Reply {
        let encoded = EncodedResponse::new(response);
        let reservation = self.reserve(encoded.body_len());
        Reply::Encoded(encoded, reservation)
    }

    pub(super) fn reserve(&self, bytes: usize) -> Reservation {
        if bytes <= SMALL_REPLY_BYTES_MAX {
            return Reservation::default();
        }
        let held = Arc::clone(self.held(bytes));
        held.fetch_add(bytes, Relaxed);
        Reservation { _share: Some(Arc::new(Share { held, bytes })) }
    }

    fn held(&self, bytes: usize) -> &Arc<AtomicUsize> {
        if bytes <= PART_BYTES_MAX { &self.one_part } else { &self.many_parts }
    }
}

/// One reply's share of the [`ReplyMemory`], given back when the last clone is dropped.
#[derive(Clone, Debug, Default)]
pub struct Reservation {
    _share: Option<Arc<Share>>,
}

#[derive(Debug)]
struct Share {
    held: Arc<AtomicUsize>,
    bytes: usize,
}

impl Drop for Share {
    fn drop(&mut self) {
        self.held.fetch_sub(self.bytes, Relaxed);
    }
}

/// What is left to send of each large reply, by the node that asked and its number for the call.
#[derive(Default)]
pub(super) struct UnsentReplies(BTreeMap<(Name, u64), Unsent>);

struct Unsent {
    rest: EncodedResponse,
    reservation: Reservation,
    /// The tick at which it is dropped, if the next part has not been asked for.
    expires: u64,
}

impl UnsentReplies {
    /// The first message of a reply, which is all of it unless it is large.
    pub fn begin(
        &mut self,
        call: (&Name, u64),
        mut reply: EncodedResponse,
        reservation: Reservation,
        expires: u64,
    ) -> PeerMessage {
        let (to, id) = call;
        match &mut reply.body[..] {
            [body] if body.len() > PART_BYTES_MAX => {
                let bytes = body.split_to(PART_BYTES_MAX);
                self.0.insert((to.clone(), id), Unsent { rest: reply, reservation, expires });
                PeerMessage::Part { id, bytes }
            }
            _ => PeerMessage::Answer { id, answer: Ok(Reply::Encoded(reply, reservation)) },
        }
    }

    /// The next message of a reply, unless it has been dropped.
    pub fn next(&mut self, call: (&Name, u64), expires: u64) -> Option<PeerMessage> {
        let Unsent { rest, reservation, .. } = self.0.remove(&(call.0.clone(), call.1))?;
        Some(self.begin(call, rest, reservation, expires))
    }

    pub fn cancel(&mut self, to: &Name, id: u64) {
        self.0.remove(&(to.clone(), id));
    }

    pub fn cancel_all_to(&mut self, name: &Name) {
        self.0.retain(|(to, _), _| to != name);
    }

    pub fn drop_expired(&mut self, now: u64) {
        self.0.retain(|_, unsent| unsent.expires > now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn huge_replies_leave_room_for_modest_ones() {
        let memory = ReplyMemory::new(1 << 20);
        let huge = memory.reserve(15 << 20);
        assert!(!memory.has_room_for(15 << 20) && memory.has_room_for(64 << 10));
        drop(huge);
        assert!(memory.has_room_for(15 << 20));
    }

    #[test]
    fn a_large_reply_goes_part_by_part_and_holds_its_memory_until_the_last() {
        let (memory, mut unsent) = (ReplyMemory::new(1), UnsentReplies::default());
        let body: Vec<u8> = (0..3 * PART_BYTES_MAX + 7).map(|at| (at % 251) as u8).collect();
        let reply = EncodedResponse { revision: 9, body: vec![body.clone().into()] };
        let (call, mut received) = ((&"n2".into(), 5), Vec::new());
        let mut message = unsent.begin(call, reply, memory.reserve(body.len()), 10);
        while let PeerMessage::Part { bytes, .. } = message {
            assert!(!memory.has_room_for(body.len()));
            received.extend(bytes);
            message = unsent.next(call, 10).unwrap();
        }
        let PeerMessage::Answer { answer: Ok(Reply::Encoded(last, reservation)), .. } = message
        else {
            panic!("{message:?}")
        };
        drop(reservation);
        received.extend(last.body.concat());
        assert!(received == body && last.revision == 9 && memory.has_room_for(body.len()));
    }

    #[test]
    fn a_reply_that_nobody_fetches_gives_its_memory_back() {
        let (memory, mut unsent) = (ReplyMemory::new(1), UnsentReplies::default());
        let reply = EncodedResponse { revision: 9, body: vec![vec![0; 1 << 20].into()] };
        unsent.begin((&"n2".into(), 5), reply, memory.reserve(1 << 20), 10);
        unsent.drop_expired(9);
        assert!(!memory.has_room_for(1 << 20));
        unsent.drop_expired(10);
        assert!(memory.has_room_for(1 << 20));
    }
}
