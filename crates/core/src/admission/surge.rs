//! What the limits on writes and on reads share: how a node tells a *surge* from a hold-up that may pass.
//!
//! In a surge it is offered more than the most that it has served lately, and has fallen far behind.

use std::time::Duration;

/// A limit is adjusted at the first tick after this long, if a call has been served meanwhile.
pub(super) const PERIOD: Duration = Duration::from_millis(45);
/// A node is behind if it serves less than this share of what arrives.
pub(super) const KEEPING_UP_SHARE: f64 = 0.95;
/// It sheds once it has been behind in so many periods in a row. That outlasts a burst of 100 ms.
const PERIODS_BEHIND: u32 = 4;
/// A surge has so many times the peak rate.
pub(super) const SURGE_FACTOR: f64 = 1.1;
const PEAK_MEMORY: Duration = Duration::from_mins(1);

/// The most calls a second that a node has served, which is forgotten slowly.
#[derive(Clone, Copy, Default)]
pub(super) struct PeakRate(f64);

impl PeakRate {
    /// Takes the rate at the end of a period of this length.
    pub fn add(&mut self, rate: f64, length: Duration) {
        self.0 = (self.0 * (-length.div_duration_f64(PEAK_MEMORY)).exp()).max(rate);
    }
}

/// The latest periods, in each of which the node was behind.
#[derive(Default)]
pub(super) struct Streak {
    periods: u32,
    length: Duration,
    arrived: usize,
    served: usize,
}

impl Streak {
    /// One without a period, whose sums also cover the one that has just ended, in which the node kept up.
    pub fn after(length: Duration, arrived: usize) -> Self {
        Self { periods: 0, length, arrived, served: arrived }
    }

    pub fn add(&mut self, length: Duration, arrived: usize, served: usize) {
        self.periods += 1;
        self.length += length;
        self.arrived += arrived;
        self.served += served;
    }

    pub fn has_lasted(&self) -> bool {
        self.periods >= PERIODS_BEHIND
    }

    /// Whether the node has fallen behind by so many calls, under `factor` times its peak rate.
    pub fn is_surge(&self, backlog_min: usize, factor: f64, peak: PeakRate) -> bool {
        self.arrived >= self.served + backlog_min
            && self.arrived as f64 > factor * peak.0 * self.length.as_secs_f64()
    }
}
