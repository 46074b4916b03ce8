//! The messages with which nodes measure each other.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidemark_replica::FollowerMeasurement;

/// The padding of a [`PingKind::Burst`].
pub(crate) const BURST_BYTES: usize = 512 << 10;

/// What a ping measures.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum PingKind {
    /// The round trip on the control connection.
    Direct,
    /// The round trip behind the entries on the bulk connection.
    Queued,
    /// The bandwidth of the bulk connection.
    Burst,
}

/// A message that only measures. Every time in it is on the clock of the node that asks.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the variants describe their fields")]
pub enum PingMessage {
    /// Asks for a `Pong`. `trials` is the sender's count of changes of leader that have not helped.
    Ping { kind: PingKind, sent: Duration, trials: u32 },
    /// Answers a `Ping`.
    Pong { kind: PingKind, sent: Duration },
    /// The leader asks a follower to measure itself against the other followers.
    Survey { began: Duration, with_burst: bool },
    /// The follower's answer.
    Measured { began: Duration, measurement: FollowerMeasurement },
    /// The leader is about to give way, and has counted that in `trials`.
    GivingWay { trials: u32 },
}

impl PingMessage {
    pub(crate) fn is_bulk(&self) -> bool {
        matches!(self, Self::Ping { kind: PingKind::Queued | PingKind::Burst, .. })
    }

    /// How many zeroes follow it on the wire.
    pub(crate) fn padding(&self) -> usize {
        if matches!(self, Self::Ping { kind: PingKind::Burst, .. }) { BURST_BYTES } else { 0 }
    }
}
