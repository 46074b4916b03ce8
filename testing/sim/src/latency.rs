//! How long the network, the disks and a node's worker threads take.

use fastrand::Rng;

use crate::agenda::{TICK, Time};
use crate::random::pick;

/// A distribution of delays: usually up to `usual_max`, and in a rare stall up to `stall_max`.
#[derive(Clone, Copy, Debug)]
pub struct Latency {
    pub usual_max: Time,
    pub stalls_per_mille: u32,
    pub stall_max: Time,
}

impl Latency {
    pub const QUICK: Self = Self { usual_max: TICK / 10, stalls_per_mille: 0, stall_max: 0 };

    /// One delay. It is never zero.
    pub fn draw(&self, rng: &mut Rng) -> Time {
        let stalls = rng.u32(..1000) < self.stalls_per_mille;
        rng.u64(1..=if stalls { self.stall_max } else { self.usual_max })
    }
}

/// The latencies of one run, and how often its network loses or repeats a message.
#[derive(Clone, Copy, Debug)]
pub struct LatencyProfile {
    pub network: Latency,
    pub lost_per_mille: u32,
    pub repeated_per_mille: u32,
    /// How much longer than other messages an acknowledgement may take to the leader.
    pub late_ack_max: Option<Time>,
    /// One write or fsync of the log.
    pub disk: Latency,
    /// In relaxed mode, how long written entries wait for the periodic fsync.
    pub unsynced_max: Time,
    /// Applying a batch of entries, or saving a snapshot of the state.
    pub apply: Latency,
    /// Reading the state or the log on a worker thread.
    pub read: Latency,
    /// How much longer than other reads a costly write takes.
    pub draft_min: Time,
    /// Transferring a checkpoint from another node.
    pub fetch: Latency,
}

impl LatencyProfile {
    /// Everything is quick, and no message is lost.
    pub const HEALTHY: Self = Self {
        network: Latency::QUICK,
        lost_per_mille: 0,
        repeated_per_mille: 0,
        late_ack_max: None,
        disk: Latency::QUICK,
        unsynced_max: 2 * TICK,
        apply: Latency::QUICK,
        read: Latency::QUICK,
        draft_min: 0,
        fetch: Latency { usual_max: 2 * TICK, ..Latency::QUICK },
    };

    pub fn draw(rng: &mut Rng) -> Self {
        let mut latency = |usual: [Time; 4], stalls: [u32; 4]| Latency {
            usual_max: pick(rng, usual),
            stalls_per_mille: pick(rng, stalls),
            stall_max: pick(rng, [5, 20, 60]) * TICK,
        };
        Self {
            network: latency([50, 100, 400, 1500], [0, 0, 5, 40]),
            disk: latency([50, 100, 400, 1000], [0, 0, 0, 5]),
            apply: latency([50, 200, 1000, 6000], [0, 0, 10, 80]),
            read: latency([50, 200, 1000, 3000], [0, 0, 10, 80]),
            draft_min: 0,
            fetch: latency([500, 2000, 8000, 30_000], [0; 4]),
            lost_per_mille: pick(rng, [0, 0, 0, 10, 80]),
            repeated_per_mille: pick(rng, [0, 10, 100]),
            unsynced_max: pick(rng, [2, 8, 40]) * TICK,
            late_ack_max: None,
        }
    }
}
