//! Bounds the memory of the calls that all standbys together pass on, so that a shortage refuses only the call at fault.

use std::time::Duration;

use tidemark_core::standby::Message;
use tidemark_core::{Operation, PART_BYTES_MAX};
use tidemark_kv::RESPONSE_BYTES_MAX;
use tokio::sync::{Semaphore, SemaphorePermit};

/// The memory that an open call takes besides its request.
const CALL_BYTES: usize = 1 << 10;
/// Nothing cancels a call that waits here, so it must not wait long.
const REPLY_WAIT_MAX: Duration = Duration::from_millis(500);

/// Each semaphore counts bytes.
pub(super) struct RelayedCalls {
    requests: Semaphore,
    /// For renewals of leases and questions for a read index, once the others have taken all of that.
    urgent_requests: Semaphore,
    large_replies: Semaphore,
}

/// The memory for a large reply, which must be kept until that has been sent.
pub(super) enum ReplyRoom<'a> {
    NotNeeded,
    Reserved(SemaphorePermit<'a>),
    Refused,
}

impl RelayedCalls {
    pub fn new(queue_bytes: usize) -> Self {
        Self {
            requests: Semaphore::new(2 * queue_bytes),
            urgent_requests: Semaphore::new(queue_bytes / 2),
            large_replies: Semaphore::new(queue_bytes.max(RESPONSE_BYTES_MAX)),
        }
    }

    /// Takes the memory for a call or a question, if there is any.
    pub fn admit(&self, message: &Message) -> Option<SemaphorePermit<'_>> {
        let (request_bytes, is_urgent) = match message {
            Message::Call { attempt: Some((operation @ Operation::Kv(request), _)), .. } => {
                (request.encoded_len(), operation.is_urgent())
            }
            Message::Call { .. } => (0, false),
            _ => (0, true),
        };
        let bytes = (CALL_BYTES + request_bytes) as u32;
        let urgent = || is_urgent.then(|| self.urgent_requests.try_acquire_many(bytes).ok())?;
        self.requests.try_acquire_many(bytes).ok().or_else(urgent)
    }

    /// Reserves room before a call runs that may have a reply of this size.
    ///
    /// Six clients of a standby each read 15 MB. If their replies piled up here, the link would be dropped, and every
    /// other client's open write would end as unknown.
    pub async fn reserve_reply(&self, bytes: usize) -> ReplyRoom<'_> {
        if bytes <= PART_BYTES_MAX {
            return ReplyRoom::NotNeeded;
        }
        let room = self.large_replies.acquire_many(bytes.min(RESPONSE_BYTES_MAX) as u32);
        match tokio::time::timeout(REPLY_WAIT_MAX, room).await {
            Ok(room) => ReplyRoom::Reserved(room.expect("it is never closed")),
            Err(_) => ReplyRoom::Refused,
        }
    }

    /// The same for a read, whose size is known only once it has run. Its reply exists, so it cannot wait.
    pub fn reserve_for_read(&self, bytes: usize) -> ReplyRoom<'_> {
        if bytes <= PART_BYTES_MAX {
            return ReplyRoom::NotNeeded;
        }
        let room = self.large_replies.try_acquire_many(bytes.min(RESPONSE_BYTES_MAX) as u32);
        room.map_or(ReplyRoom::Refused, ReplyRoom::Reserved)
    }
}

#[cfg(test)]
mod tests {
    use tidemark_core::standby::Signal;

    use super::*;

    #[test]
    fn a_flood_of_calls_leaves_room_for_urgent_ones() {
        let calls = RelayedCalls::new(2 << 20);
        let call = Message::Call { id: 1, addressee: None, attempt: None };
        let flood: Vec<_> = std::iter::from_fn(|| calls.admit(&call)).collect();
        assert_eq!(flood.len() * CALL_BYTES, 4 << 20);
        assert!(calls.admit(&Signal::Ask { id: 1, age_max: Duration::ZERO }.into()).is_some());
    }

    #[tokio::test]
    async fn only_a_large_reply_is_refused_for_the_large_replies_of_others() {
        let calls = RelayedCalls::new(2 << 20);
        let first = calls.reserve_reply(usize::MAX).await;
        assert!(matches!(first, ReplyRoom::Reserved(_)));
        assert!(matches!(calls.reserve_reply(1 << 20).await, ReplyRoom::Refused));
        assert!(matches!(calls.reserve_reply(PART_BYTES_MAX).await, ReplyRoom::NotNeeded));
        assert!(matches!(calls.reserve_for_read(1 << 20), ReplyRoom::Refused));
        drop(first);
        assert!(matches!(calls.reserve_reply(1 << 20).await, ReplyRoom::Reserved(_)));
    }
}
