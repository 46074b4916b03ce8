//! Spreads RocksDB's background writes over time, so that the disk has room for the log's fsyncs.
//!
//! A flush begins at the resting rate. As long as RocksDB uses the whole rate, that rises. So this
//! smooths bursts without capping the throughput.

use std::time::{Duration, Instant};

/// The rate is set anew this often.
const PERIOD: Duration = Duration::from_millis(100);
/// The most by which the rate rises in a period.
const GROWTH: f64 = 1.05;
/// The rate is at most this multiple of what was written in the last period.
const HEADROOM: f64 = 1.5;
/// The highest rate, as a multiple of the resting one.
pub(super) const CEILING: u64 = 20;
/// Unused time that may be made up for. A sleep ends this late, which must not cost rate.
const CREDIT_MAX: Duration = Duration::from_millis(1);

/// Rates are in bytes a second.
pub(super) struct Pace {
    resting_rate: f64,
    rate: f64,
    period_began: Instant,
    period_bytes: u64,
    /// The time at which all reservations so far will have been used up.
    free_at: Instant,
}

impl Pace {
    pub fn new(resting_rate: u64, now: Instant) -> Self {
        let rate = resting_rate as f64;
        Self { resting_rate: rate, rate, period_began: now, period_bytes: 0, free_at: now }
    }

    /// Returns how long to wait before writing `bytes`.
    pub fn reserve(&mut self, bytes: u64, now: Instant) -> Duration {
        self.adjust_rate(now);
        self.period_bytes += bytes;
        let start = self.free_at.max(now.checked_sub(CREDIT_MAX).unwrap_or(now));
        self.free_at = start + Duration::from_secs_f64(bytes as f64 / self.rate);
        start.saturating_duration_since(now)
    }

    fn adjust_rate(&mut self, now: Instant) {
        let elapsed = now.saturating_duration_since(self.period_began);
        if elapsed < PERIOD {
            return;
        }
        let used_rate = self.period_bytes as f64 / elapsed.as_secs_f64();
        let rate = (self.rate * GROWTH).min(used_rate * HEADROOM);
        self.rate = rate.clamp(self.resting_rate, self.resting_rate * CEILING as f64);
        self.period_began = now;
        self.period_bytes = 0;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RESTING_RATE: u64 = 10_000_000;

    /// Writes as fast as `pace` allows for `span`, and returns the rate as a multiple of the resting one.
    fn write_for(pace: &mut Pace, now: &mut Instant, span: Duration) -> f64 {
        let (end, mut bytes) = (*now + span, 0_u64);
        while *now < end {
            *now += pace.reserve(4096, *now);
            bytes += 4096;
        }
        bytes as f64 / span.as_secs_f64() / RESTING_RATE as f64
    }

    #[test]
    fn a_burst_is_smoothed_a_lasting_load_reaches_the_ceiling_and_a_rest_undoes_that() {
        let mut now = Instant::now();
        let mut pace = Pace::new(RESTING_RATE, now);
        assert!((0.95..1.05).contains(&write_for(&mut pace, &mut now, PERIOD)));
        write_for(&mut pace, &mut now, Duration::from_secs(7));
        assert!((19.5..20.5).contains(&write_for(&mut pace, &mut now, PERIOD)));
        now += Duration::from_secs(5);
        assert!((0.95..1.05).contains(&write_for(&mut pace, &mut now, PERIOD)));
    }
}
