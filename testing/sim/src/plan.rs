//! Everything about a run that is fixed before it starts.
//!
//! Each seed gets a cluster of its own shape and speed. Limits are tiny, so that what takes a
//! server gigabytes takes a run a few dozen entries.

use fastrand::Rng;
use tidemark_core::Limits;
use tidemark_log::Mode;
use tidemark_mutant::Mutant;

use crate::agenda::{Latency, TICK, Time};

/// How long things take, and how the network misbehaves apart from partitions.
#[derive(Clone, Copy, Debug)]
pub struct LatencyProfile {
    pub network: Latency,
    pub lost_per_mille: u32,
    pub repeated_per_mille: u32,
    pub disk: Latency,
    /// The relaxed tier's timer.
    pub unsynced_max: Time,
    pub apply: Latency,
    pub read: Latency,
    pub fetch: Latency,
}

impl LatencyProfile {
    /// As it is once everything has healed.
    pub const HEALTHY: Self = Self {
        network: Latency::QUICK,
        lost_per_mille: 0,
        repeated_per_mille: 0,
        disk: Latency::QUICK,
        unsynced_max: 2 * TICK,
        apply: Latency::QUICK,
        read: Latency::QUICK,
        fetch: Latency { usual_max: 2 * TICK, ..Latency::QUICK },
    };

    fn draw(rng: &mut Rng) -> Self {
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
            fetch: latency([500, 2000, 8000, 30_000], [0; 4]),
            lost_per_mille: pick(rng, [0, 0, 0, 10, 80]),
            repeated_per_mille: pick(rng, [0, 10, 100]),
            unsynced_max: pick(rng, [2, 8, 40]) * TICK,
        }
    }
}

#[derive(Clone, Debug)]
pub struct Plan {
    pub seed: u64,
    pub mutant: Option<Mutant>,
    pub tier: Mode,
    /// The initial members. They are the first machines.
    pub initial_members: usize,
    /// Machines that stay off until an operator adds them.
    pub spares: usize,
    pub window: u64,
    /// A flush pads its block, so the smallest segment takes only one.
    pub segment_size: u64,
    pub retain_bytes: u64,
    pub pin_bytes_max: u64,
    pub recent_bytes_max: usize,
    pub backlog_bytes_max: usize,
    pub lag_entries_max: u64,
    pub limits: Limits,
    /// One call in this many is made as a costly one, so that drafts meet every fault and check.
    pub costly_every: Option<usize>,
    /// The state is flushed whenever it has applied this many entries.
    pub snapshot_entries: u64,
    /// A relaxed power loss is the worst of this many, since most keep what was written.
    pub power_losses_tried: usize,
    pub keys: u8,
    pub value_bytes_max: usize,
    /// The longest pause between two calls.
    pub call_gap_max: Time,
    pub latency: LatencyProfile,
}

impl Plan {
    /// A cluster in fair weather, for a story to start from.
    #[cfg(test)]
    pub fn plain(tier: Mode, initial_members: usize) -> Self {
        Self {
            tier,
            keys: 6,
            power_losses_tried: 8,
            pin_bytes_max: 0,
            call_gap_max: TICK,
            initial_members,
            spares: 2,
            window: 8,
            segment_size: 4 << 10,
            retain_bytes: 1 << 30,
            recent_bytes_max: 1 << 20,
            backlog_bytes_max: 1 << 20,
            lag_entries_max: 64,
            limits: Self::limits(64, 64),
            costly_every: None,
            snapshot_entries: 1 << 30,
            value_bytes_max: 300,
            latency: LatencyProfile::HEALTHY,
            ..Self::draw(0, None)
        }
    }

    pub fn draw(seed: u64, mutant: Option<Mutant>) -> Self {
        let rng = &mut Rng::with_seed(seed);
        Self {
            seed,
            mutant,
            tier: pick(rng, [Mode::Strict, Mode::Relaxed]),
            initial_members: pick(rng, [1, 3, 3, 3, 3, 3, 3, 5, 5, 5]),
            spares: pick(rng, [0, 0, 0, 1, 2]),
            window: pick(rng, [2, 4, 8, 32]),
            retain_bytes: pick(rng, [0, 0, 8 << 10, 1 << 30]),
            pin_bytes_max: pick(rng, [0, 8 << 10, 1 << 30]),
            recent_bytes_max: pick(rng, [0, 2 << 10, 1 << 20]),
            backlog_bytes_max: pick(rng, [2 << 10, 1 << 20, 1 << 20]),
            lag_entries_max: pick(rng, [4, 16, 64]),
            limits: Self::limits(pick(rng, [2, 8, 64]), pick(rng, [4, 64, 64])),
            costly_every: Some(7),
            snapshot_entries: pick(rng, [1, 8, 32, 1 << 30]),
            keys: pick(rng, [1, 3, 6]),
            value_bytes_max: pick(rng, [16, 600, 1500]),
            call_gap_max: pick(rng, [1, 2, 2, 4, 12]) * TICK,
            latency: LatencyProfile::draw(rng),
            segment_size: pick(rng, [4 << 10, 4 << 10, 12 << 10, 32 << 10]),
            power_losses_tried: pick(rng, [1, 4]),
        }
    }

    fn limits(window_max: usize, unapplied_max: u64) -> Limits {
        Limits {
            queue_max: 4 * window_max,
            queue_bytes_max: 1 << 20,
            window_max,
            unapplied_max,
            overlay_bytes_max: 1 << 20,
            entry_bytes_max: 4000,
            drafts_max: 2,
            reply_bytes_max: 1 << 20,
        }
    }

    pub fn machines(&self) -> usize {
        self.initial_members + self.spares
    }
}

pub fn pick<T: Copy, const N: usize>(rng: &mut Rng, choices: [T; N]) -> T {
    choices[rng.usize(..N)]
}
