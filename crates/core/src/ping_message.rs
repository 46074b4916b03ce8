//! The messages with which the nodes find out whether a follower would lead better.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::pace::Pace;

/// A message that only measures or advises. No node compares a time in it with its own clock,
/// unless it has put that time there itself.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the variants describe their fields")]
pub enum PingMessage {
    /// Asks for a `Pong`. It queues behind the entries, and `padding` zeroes follow it on the wire.
    /// A leader pads its own to ask for a large one in return.
    Ping { sent: Duration, padding: usize },
    /// Answers a `Ping`.
    Pong { sent: Duration },
    /// The leader has been slow since that time, and asks whether a follower can do better.
    Challenge { since: Duration, pace: Pace },
    /// The follower has shown that it can.
    Offer { since: Duration },
    /// The follower has this `--leader-priority`, and is ready to lead. Since cluster version 12.
    Bid { priority: u32 },
}

impl PingMessage {
    pub(crate) fn is_bulk(&self) -> bool {
        matches!(self, Self::Ping { .. })
    }

    pub(crate) fn padding(&self) -> usize {
        if let Self::Ping { padding, .. } = self { *padding } else { 0 }
    }
}
