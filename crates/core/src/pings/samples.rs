//! Keeps the most recent measurements, and reduces them to the figures that are compared.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tidemark_replica::{CpuShares, DiskId};

use crate::ping_message::{BURST_BYTES, PingKind};

/// The time that the host's thread has spent on a core, and waiting for one, since it started.
#[derive(Clone, Copy, Debug, Default)]
pub struct CpuTime {
    /// It was on a core.
    pub running: Duration,
    /// It had work to do, and was given no core.
    pub waiting: Duration,
    /// How often it has polled the core.
    pub rounds: u64,
}

struct Pong {
    from: DiskId,
    kind: PingKind,
    received: Duration,
    round_trip: Duration,
}

/// The answers to this node's recent pings. `peers` is always how many must answer for a majority.
#[derive(Default)]
pub(super) struct RoundTrips {
    pongs: VecDeque<Pong>,
}

impl RoundTrips {
    pub fn note(&mut self, from: DiskId, kind: PingKind, sent: Duration, now: Duration) {
        let round_trip = now.saturating_sub(sent);
        self.pongs.push_back(Pong { from, kind, received: now, round_trip });
    }

    pub fn forget_before(&mut self, start: Duration) {
        while self.pongs.pop_front_if(|pong| pong.received < start).is_some() {}
    }

    /// The shortest round trip to a majority, or `Duration::MAX` if too few have answered.
    pub fn shortest(&self, kind: PingKind, peers: usize) -> Duration {
        nth_shortest(&self.of_each_peer(kind, 0), peers)
    }

    /// The median round trip to a majority, when each peer was sent this many pings.
    pub fn median(&self, pings: usize, peers: usize) -> Duration {
        nth_shortest(&self.of_each_peer(PingKind::Direct, pings / 2), peers)
    }

    /// The bytes a second at which the bursts arrived, or zero if they reached no majority.
    pub fn burst_rate(&self, peers: usize) -> u64 {
        let times = self.of_each_peer(PingKind::Burst, 0);
        match times.last() {
            Some(longest) if times.len() >= peers => rate(times.len() * BURST_BYTES, *longest),
            _ => 0,
        }
    }

    /// The round trip of this rank for each peer that has answered often enough, shortest first.
    fn of_each_peer(&self, kind: PingKind, rank: usize) -> Vec<Duration> {
        let mut by_peer = BTreeMap::<DiskId, Vec<Duration>>::new();
        for pong in self.pongs.iter().filter(|pong| pong.kind == kind) {
            by_peer.entry(pong.from).or_default().push(pong.round_trip);
        }
        let ranked = |mut times: Vec<Duration>| {
            times.sort_unstable();
            times.get(rank).copied()
        };
        let mut times: Vec<Duration> = by_peer.into_values().filter_map(ranked).collect();
        times.sort_unstable();
        times
    }
}

fn nth_shortest(sorted: &[Duration], count: usize) -> Duration {
    count.checked_sub(1).map_or(Duration::ZERO, |at| *sorted.get(at).unwrap_or(&Duration::MAX))
}

fn rate(bytes: usize, time: Duration) -> u64 {
    (bytes as u128 * 1_000_000 / time.as_micros().max(1)) as u64
}

/// What this node had used by some moment.
#[derive(Clone, Copy, Default)]
pub(super) struct Usage {
    pub at: Duration,
    pub cpu: CpuTime,
    pub sent_bytes: usize,
}

impl Usage {
    pub fn cpu_since(&self, earlier: &Self) -> CpuShares {
        let period = self.at.saturating_sub(earlier.at).as_micros().max(1);
        let share = |now: Duration, then| {
            (now.saturating_sub(then).as_micros() * 1000).div_ceil(period).min(1000) as u16
        };
        let rounds = self.cpu.rounds.saturating_sub(earlier.cpu.rounds);
        CpuShares {
            running: share(self.cpu.running, earlier.cpu.running),
            waiting: share(self.cpu.waiting, earlier.cpu.waiting),
            rounds_per_second: (u128::from(rounds) * 1_000_000 / period) as u32,
        }
    }

    pub fn send_rate_since(&self, earlier: &Self) -> u64 {
        rate(self.sent_bytes.wrapping_sub(earlier.sent_bytes), self.at.saturating_sub(earlier.at))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    fn round_trips(kind: PingKind, pongs: &[(u64, u32)]) -> RoundTrips {
        let mut round_trips = RoundTrips::default();
        for &(peer, ms) in pongs {
            round_trips.note(DiskId(peer), kind, Duration::ZERO, ms * MS);
        }
        round_trips
    }

    #[test]
    fn a_slow_minority_does_not_count_and_a_silent_majority_is_infinitely_slow() {
        let mut pongs = round_trips(PingKind::Direct, &[(1, 1), (2, 2), (2, 9), (3, 50)]);
        assert_eq!(pongs.shortest(PingKind::Direct, 2), 2 * MS);
        assert_eq!(pongs.shortest(PingKind::Queued, 2), Duration::MAX);
        pongs.forget_before(3 * MS);
        assert_eq!(pongs.shortest(PingKind::Direct, 2), 50 * MS);
    }

    #[test]
    fn pings_without_an_answer_count_against_the_median() {
        let pongs = round_trips(PingKind::Direct, &[(1, 1), (2, 1), (1, 3)]);
        assert_eq!([1, 2].map(|peers| pongs.median(3, peers)), [3 * MS, Duration::MAX]);
    }

    #[test]
    fn bursts_are_timed_together_and_must_reach_a_majority() {
        let pongs = round_trips(PingKind::Burst, &[(1, 10), (2, 20)]);
        assert_eq!([2, 3].map(|peers| pongs.burst_rate(peers)), [100 * BURST_BYTES as u64, 0]);
    }
}
