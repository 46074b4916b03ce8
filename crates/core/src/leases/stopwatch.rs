//! Measures how long a node has led, and errs on the short side.

use std::time::Duration;

use tidemark_kv::lease::GRACE_MILLIS;
use tidemark_mutant::mutant;

/// One part in this many is not counted. That is 500 ppm, the most by which NTP lets a clock be fast.
const DRIFT_PARTS: u32 = 2000;

#[derive(Default)]
pub(crate) struct Stopwatch {
    /// The longest step between two readings that counts.
    step_max: Duration,
    reading: Duration,
    counted: Duration,
}

impl Stopwatch {
    /// The host reads its clock at least once in every `tick`.
    pub fn new(tick: Duration) -> Self {
        Self { step_max: Duration::from_millis(GRACE_MILLIS).max(2 * tick), ..Self::default() }
    }

    pub fn set_clock(&mut self, reading: Duration) {
        let step = reading.saturating_sub(self.reading);
        self.reading = reading;
        if self.is_credible(step) {
            self.counted += step;
        }
    }

    /// A long step does not count at all.
    ///
    /// Either the clock has jumped, and leases would end early by as much. Or the process stood still, and
    /// no lease could be renewed meanwhile.
    fn is_credible(&self, step: Duration) -> bool {
        mutant!(CountClockJumps => return true);
        step <= self.step_max
    }

    pub fn restart(&mut self) {
        self.counted = Duration::ZERO;
    }

    pub fn millis(&self) -> u64 {
        self.counted.saturating_sub(self.counted / DRIFT_PARTS).as_millis() as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_runs_a_little_slow_and_ignores_jumps_in_either_direction() {
        let mut stopwatch = Stopwatch::new(Duration::from_millis(25));
        for start in [50_000, 900_000, 7] {
            for step in 0..=400 {
                stopwatch.set_clock(Duration::from_millis(start + 25 * step));
            }
        }
        assert_eq!(stopwatch.millis(), 29_985);
    }

    /// A known issue. With long ticks, a jump cannot be told from a tick that is late.
    #[test]
    #[should_panic(expected = "the jump was counted")]
    fn a_jump_beyond_the_grace_is_ignored_at_any_election_timeout() {
        let mut stopwatch = Stopwatch::new(Duration::from_millis(500));
        stopwatch.set_clock(Duration::from_millis(900));
        assert!(stopwatch.millis() <= 500 + GRACE_MILLIS, "the jump was counted");
    }
}
