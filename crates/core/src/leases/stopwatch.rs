//! Measures how long a node has led, and errs on the short side.

use std::time::Duration;

use tidemark_kv::lease::GRACE_MILLIS;
use tidemark_mutant::mutant;

/// One part in this many is not counted. That is 500 ppm, the most by which NTP lets a clock be fast.
const DRIFT_PARTS: u32 = 2000;
/// The longest step between two readings that counts. Every lease has this much time to spare.
const STEP_MAX: Duration = Duration::from_millis(GRACE_MILLIS);
/// The host reads its clock at least this often, however long its ticks are. Otherwise no lease would end.
pub const CLOCK_INTERVAL_MAX: Duration = Duration::from_millis(GRACE_MILLIS / 4);

#[derive(Default)]
pub(crate) struct Stopwatch {
    reading: Duration,
    counted: Duration,
}

impl Stopwatch {
    pub fn set_clock(&mut self, reading: Duration) {
        let step = reading.saturating_sub(self.reading);
        self.reading = reading;
        if Self::is_credible(step) {
            self.counted += step;
        }
    }

    /// A long step does not count at all.
    ///
    /// Either the clock has jumped, and leases would end early by as much. Or the process stood still, and
    /// no lease could be renewed meanwhile.
    fn is_credible(step: Duration) -> bool {
        mutant!(CountClockJumps => return true);
        step <= STEP_MAX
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
        let mut stopwatch = Stopwatch::default();
        for start in [50_000, 900_000, 7] {
            for step in 0..=400 {
                stopwatch.set_clock(Duration::from_millis(start + 25 * step));
            }
        }
        assert_eq!(stopwatch.millis(), 29_985);
    }

    #[test]
    fn a_jump_beyond_the_grace_is_ignored_at_any_election_timeout() {
        let mut stopwatch = Stopwatch::default();
        stopwatch.set_clock(Duration::from_millis(GRACE_MILLIS + 1));
        assert_eq!(stopwatch.millis(), 0, "the jump was counted");
    }
}
