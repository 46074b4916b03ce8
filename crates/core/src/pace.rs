//! Measures how well a node keeps up, and compares one node with another.

use std::collections::VecDeque;
use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidemark_mutant::mutant;

/// A node is judged over at least this long, and at least one tick.
pub(crate) const WINDOW: Duration = Duration::from_millis(600);
/// A change of leader must promise to shorten the round trip by at least this much.
const ROUND_TRIP_GAIN_MIN: Duration = Duration::from_millis(5);

/// What the thread that runs the core has used since it started.
#[derive(Clone, Copy, Debug, Default)]
pub struct CpuTime {
    /// It was on a core.
    pub running: Duration,
    /// It had work to do, and was given no core.
    pub waiting: Duration,
    /// How often it has polled the core.
    pub rounds: u64,
}

/// How that thread spent some period, in thousandths of the period.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CpuShares {
    /// It was on a core.
    pub running: u16,
    /// It had work to do, and was given no core.
    pub waiting: u16,
    /// How often it took all the work that had arrived, and sent what came of it.
    pub rounds_per_second: u32,
}

impl CpuShares {
    fn is_starved(self) -> bool {
        self.waiting >= 400 && self.waiting >= self.running
    }

    /// A thread that batches is nearly always busy long before it is saturated. What shows that
    /// work is piling up is that its rounds get long.
    fn is_saturated(self) -> bool {
        self.running.saturating_add(self.waiting) >= 800 && self.rounds_per_second < 2000
    }

    /// Whether this thread gets its core far sooner than the `other`.
    pub(crate) fn waits_far_less_than(self, other: Self) -> bool {
        self.running > 0 && self.contention() <= other.contention() / 4.0
    }

    /// The time waited for each unit of time run. Unlike the shares, it compares a busy thread
    /// with one that has little to do.
    fn contention(self) -> f64 {
        f64::from(self.waiting) / f64::from(self.running.max(1))
    }
}

/// How well a node has kept up during the last window.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Pace {
    /// The *shortest* time in which a majority answered a ping, so that a passing delay does not
    /// count. It is `Duration::MAX` if no ping of the window was answered.
    pub(crate) round_trip: Duration,
    pub(crate) sent_bytes_per_second: u64,
    pub(crate) cpu: CpuShares,
    /// Whether some write has waited on this node for several election timeouts.
    pub(crate) has_overdue_write: bool,
}

impl Pace {
    /// An entry that is sent where no ping gets through will time out too.
    pub(crate) fn writes_time_out(&self) -> bool {
        self.has_overdue_write || self.round_trip == Duration::MAX
    }

    /// Whether it lacks CPU, which also delays its messages, and is not cut off.
    pub(crate) fn is_only_starved(&self) -> bool {
        self.cpu.is_starved() && self.round_trip < Duration::MAX
    }

    /// Whether a faultless node would outdo this one.
    pub(crate) fn is_slow(&self) -> bool {
        mutant!(IgnoreSlowLeader => return false);
        let ample = CpuShares { running: 1, waiting: 0, ..self.cpu };
        self.is_outdone_by(Duration::ZERO, ample)
    }

    /// Whether a node with this round trip and CPU is far better in one respect, and no worse in
    /// the other.
    pub(crate) fn is_outdone_by(&self, round_trip: Duration, cpu: CpuShares) -> bool {
        let is_far_quicker = !self.is_overloaded()
            && self.round_trip.saturating_sub(round_trip.saturating_mul(2)) >= ROUND_TRIP_GAIN_MIN;
        let is_as_quick = round_trip < self.round_trip.saturating_add(ROUND_TRIP_GAIN_MIN);
        let has_far_more_cpu =
            self.cpu.is_starved() && cpu.waits_far_less_than(self.cpu) && cpu.contention() <= 0.5;
        let has_as_much_cpu = self.cpu.is_starved() || !cpu.is_starved();
        (is_far_quicker && has_as_much_cpu) || (has_far_more_cpu && is_as_quick)
    }

    /// Whether the node's own work explains its round trip.
    ///
    /// Under overload every message waits in the leader's queues, while the followers answer each
    /// other at once. Each of them would look quicker until it led.
    fn is_overloaded(&self) -> bool {
        mutant!(OverloadIsSlowness => return false);
        self.cpu.is_saturated() && self.round_trip < Duration::MAX
    }
}

impl fmt::Display for Pace {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.round_trip {
            Duration::MAX => write!(out, "no majority answers its pings")?,
            round_trip => write!(out, "a majority answers in {round_trip:.1?}")?,
        }
        let megabytes = self.sent_bytes_per_second as f64 / 1e6;
        let waiting = self.cpu.waiting / 10;
        write!(
            out,
            ", it sends {megabytes:.1} MB/s, and it waits for a core {waiting}% of the time"
        )
    }
}

/// What this node had used by some moment.
#[derive(Clone, Copy, Default)]
pub(crate) struct Usage {
    pub at: Duration,
    pub cpu: CpuTime,
    pub sent_bytes: usize,
}

/// The usage at one moment, and what has come of the ping that a leader sends at that moment.
struct Sample {
    usage: Usage,
    answers: usize,
    round_trip: Duration,
}

/// The samples of the last window.
#[derive(Default)]
pub(crate) struct Samples(VecDeque<Sample>);

impl Samples {
    pub fn last_at(&self) -> Option<Duration> {
        self.0.back().map(|sample| sample.usage.at)
    }

    pub fn push(&mut self, usage: Usage) {
        self.0.push_back(Sample { usage, answers: 0, round_trip: Duration::MAX });
        while self.0.get(1).is_some_and(|second| second.usage.at + WINDOW <= usage.at) {
            self.0.pop_front();
        }
    }

    /// Counts an answer to the ping that left at `sent`, of which `needed` make a majority.
    pub fn note_pong(&mut self, sent: Duration, now: Duration, needed: usize) {
        let Some(sample) = self.0.iter_mut().find(|it| it.usage.at == sent) else { return };
        sample.answers += 1;
        if sample.answers == needed {
            sample.round_trip = now.saturating_sub(sent);
        }
    }

    /// Returns `None` until the samples span a window.
    pub fn pace(&self, has_overdue_write: bool) -> Option<Pace> {
        let (first, last) = (self.0.front()?.usage, self.0.back()?.usage);
        let period = last.at.checked_sub(first.at).filter(|it| *it >= WINDOW)?.as_micros();
        let per_second = |count: u64| (u128::from(count) * 1_000_000 / period) as u64;
        let share = |time: Duration| (time.as_micros() * 1000).div_ceil(period).min(1000) as u16;
        let rounds = last.cpu.rounds.saturating_sub(first.cpu.rounds);
        let sent_bytes = last.sent_bytes.wrapping_sub(first.sent_bytes);
        Some(Pace {
            round_trip: self.0.iter().map(|sample| sample.round_trip).min()?,
            sent_bytes_per_second: per_second(sent_bytes as u64),
            cpu: CpuShares {
                running: share(last.cpu.running.saturating_sub(first.cpu.running)),
                waiting: share(last.cpu.waiting.saturating_sub(first.cpu.waiting)),
                rounds_per_second: per_second(rounds) as u32,
            },
            has_overdue_write,
        })
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    pub const fn ms(count: u64) -> Duration {
        Duration::from_millis(count)
    }

    const fn cpu(running: u16, waiting: u16) -> CpuShares {
        CpuShares { running, waiting, rounds_per_second: 1000 }
    }

    pub const WELL: Pace = Pace {
        round_trip: ms(1),
        sent_bytes_per_second: 40_000_000,
        cpu: cpu(400, 20),
        has_overdue_write: false,
    };
    pub const DISTANT: Pace = Pace { round_trip: ms(21), ..WELL };
    pub const STARVED: Pace = Pace { cpu: cpu(200, 700), ..WELL };
    const OVERLOADED: Pace = Pace { cpu: cpu(700, 250), ..DISTANT };

    #[test]
    fn overload_is_not_slowness_unless_no_ping_gets_through() {
        let cut_off = Pace { round_trip: Duration::MAX, ..OVERLOADED };
        let is_slow = [WELL, OVERLOADED, DISTANT, STARVED, cut_off].map(|pace| pace.is_slow());
        assert_eq!(is_slow, [false, false, true, true, true]);
    }

    #[test]
    fn a_node_must_be_far_better_in_one_respect_and_no_worse_in_the_other() {
        for (leader, round_trip, cpu, outdoes) in [
            (DISTANT, ms(8), WELL.cpu, true),
            (DISTANT, ms(9), WELL.cpu, false),
            (DISTANT, ms(1), STARVED.cpu, false),
            (STARVED, ms(1), WELL.cpu, true),
            (STARVED, ms(1), cpu(50, 40), false),
            (STARVED, ms(1), cpu(0, 0), false),
            (STARVED, ms(20), WELL.cpu, false),
        ] {
            assert_eq!(leader.is_outdone_by(round_trip, cpu), outdoes, "{round_trip:?} {cpu:?}");
        }
    }

    /// With a long election timeout, the answers to the last ping are a whole tick old.
    #[test]
    fn the_round_trip_is_a_majoritys_even_if_a_tick_is_longer_than_the_window() {
        let mut samples = Samples::default();
        samples.push(Usage::default());
        for at in [1, 2, 50] {
            samples.note_pong(ms(0), ms(at), 2);
        }
        assert!(samples.pace(false).is_none());
        samples.push(Usage { at: 5 * WINDOW, ..Usage::default() });
        assert_eq!(samples.pace(false).unwrap().round_trip, ms(2));
        samples.push(Usage { at: 10 * WINDOW, ..Usage::default() });
        assert!(samples.pace(false).unwrap().writes_time_out());
    }
}
