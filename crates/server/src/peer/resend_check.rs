//! Notices that this node keeps sending an entry which its memory has corrupted.
//!
//! A follower closes the connection at such an entry, and so the next connection begins with it. Checking only the first
//! entries of each connection therefore finds it, and costs a healthy leader nothing afterwards.

use std::io;

use tidemark_core::PeerMessage;
use tidemark_kv::has_corrupt_effects;

/// This is several of the largest appends.
const CHECKED_BYTES_MAX: usize = 8 << 20;

/// The check of one connection.
#[derive(Default)]
pub(super) struct ResendCheck {
    checked_bytes: usize,
}

#[derive(Debug, thiserror::Error)]
#[error("an entry that it needs is corrupt in this node's memory")]
pub(super) struct CorruptEntry;

impl ResendCheck {
    /// Fails with [`CorruptEntry`] if the peer would refuse the connection's next `message`.
    pub fn check(&mut self, message: &PeerMessage) -> io::Result<()> {
        let mut is_corrupt = false;
        if let PeerMessage::Replica(message) = message
            && self.checked_bytes < CHECKED_BYTES_MAX
        {
            message.for_each_entry(|_, kind, payload| {
                self.checked_bytes += payload.len();
                is_corrupt |= has_corrupt_effects(kind, payload);
            });
        }
        if is_corrupt { Err(io::Error::other(CorruptEntry)) } else { Ok(()) }
    }
}
