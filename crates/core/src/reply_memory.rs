//! Keeps large replies from filling a node's memory.
//!
//! A reply's memory is reserved while its request can still be refused, and is given back when the
//! reply has been sent or dropped, on whichever thread that happens.

use std::fmt::Debug;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use crate::round::ROUND_COST_MAX;

/// A reply up to this size needs no reservation: the bounds on open calls cover it.
pub const SMALL_REPLY_BYTES_MAX: usize = 4 << 10;
/// A reply up to this size travels in one message, and a larger one in parts of this size.
pub const PART_BYTES_MAX: usize = 128 << 10;
/// The core can make one round's replies while the host takes those of the round before.
const UNCLAIMED_BYTES_MAX: usize = 2 * ROUND_COST_MAX.bytes;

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
    /// The replies that the core itself has made to its own clients' reads, until the host has charged or refused them.
    unclaimed: Arc<AtomicUsize>,
}

impl ReplyMemory {
    pub(crate) fn new(limit_bytes: usize) -> Self {
        Self {
            limit_bytes,
            one_part: Arc::default(),
            many_parts: Arc::default(),
            unclaimed: Arc::default(),
        }
    }

    /// Whether a reply of this size may be made now.
    pub fn has_room_for(&self, bytes: usize) -> bool {
        bytes <= SMALL_REPLY_BYTES_MAX || self.held(bytes).load(Relaxed) < self.limit_bytes
    }

    pub(crate) fn reserve(&self, bytes: usize) -> Reservation {
        Reservation::unless_small(bytes, self.held(bytes))
    }

    /// Whether the core may itself answer one more read of this node's clients.
    pub(crate) fn has_room_for_unclaimed(&self) -> bool {
        self.unclaimed.load(Relaxed) < UNCLAIMED_BYTES_MAX
    }

    pub(crate) fn reserve_unclaimed(&self, bytes: usize) -> Reservation {
        Reservation::unless_small(bytes, &self.unclaimed)
    }

    fn held(&self, bytes: usize) -> &Arc<AtomicUsize> {
        if bytes <= PART_BYTES_MAX { &self.one_part } else { &self.many_parts }
    }
}

/// One reply's share of the [`ReplyMemory`], given back when the last clone is dropped.
#[derive(Clone, Debug, Default)]
pub struct Reservation {
    _share: Option<Arc<dyn Debug + Send + Sync>>,
}

impl Reservation {
    fn unless_small(bytes: usize, held: &Arc<AtomicUsize>) -> Self {
        if bytes <= SMALL_REPLY_BYTES_MAX { Self::default() } else { Self::adding(bytes, held) }
    }

    /// Adds `bytes` to `held` until it ends.
    pub fn adding(bytes: usize, held: &Arc<AtomicUsize>) -> Self {
        held.fetch_add(bytes, Relaxed);
        Self::holding(Share { held: Arc::clone(held), bytes })
    }

    /// One that stands for some other bound on memory, and drops `guard` when it ends.
    pub fn holding(guard: impl Debug + Send + Sync + 'static) -> Self {
        Self { _share: Some(Arc::new(guard)) }
    }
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
}
