//! Measures how long a node has led, and errs on the short side. Leases count only a part of that time:
//!
//! > The leases' time is never more than [`LEAD_MILLIS_MAX`] past that of the last advance of their clock that has committed.

use std::collections::VecDeque;
use std::time::Duration;

use tidemark_kv::lease::{GRACE_MILLIS, LEAD_MILLIS_MAX};
use tidemark_log::Index;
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
    /// The last result of [`Self::read_for_leases`], and how much it has left out.
    lease_millis: u64,
    stopped_millis: u64,
    /// The leases' time at the last advance that has committed, and at each one that has not.
    committed_millis: u64,
    advances: VecDeque<(Index, u64)>,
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
        *self = Self { reading: self.reading, ..Self::default() };
    }

    pub fn millis(&self) -> u64 {
        self.counted.saturating_sub(self.counted / DRIFT_PARTS).as_millis() as u64
    }

    /// The time at which the next commands are evaluated. It stops while no advance commits.
    ///
    /// The disks hang for a minute, and the leader proposes one advance after another. A read sees none of them, and tells
    /// a holder that it has 9 s left. If each had moved the clock, the lease would end as soon as the disks returned.
    pub fn read_for_leases(&mut self, committed: Index) -> u64 {
        mutant!(CountTimeWithoutCommits => return self.millis());
        let running = self.millis() - self.stopped_millis;
        self.lease_millis = running.min(self.committed_millis + LEAD_MILLIS_MAX);
        self.stopped_millis += running - self.lease_millis;
        while let Some((_, millis)) = self.advances.pop_front_if(|(index, _)| *index <= committed) {
            self.committed_millis = millis;
        }
        self.lease_millis
    }

    /// Notes that the entry at `index` stores the last result of [`Self::read_for_leases`].
    pub fn note_advance(&mut self, index: Index) {
        self.advances.push_back((index, self.lease_millis));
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
    fn the_leases_time_stops_a_second_after_the_last_committed_advance_and_never_catches_up() {
        let mut stopwatch = Stopwatch::default();
        let mut readings = Vec::new();
        for (step, committed) in (1..).zip([0, 1, 1, 1, 1, 1, 1, 1, 8, 9]) {
            stopwatch.set_clock(Duration::from_micros(200_101 * step));
            readings.push(stopwatch.read_for_leases(Index(committed)));
            stopwatch.note_advance(Index(step));
        }
        assert_eq!(readings, [200, 400, 600, 800, 1000, 1200, 1200, 1200, 1200, 1400]);
    }

    #[test]
    fn a_jump_beyond_the_grace_is_ignored_at_any_election_timeout() {
        let mut stopwatch = Stopwatch::default();
        stopwatch.set_clock(Duration::from_millis(GRACE_MILLIS + 1));
        assert_eq!(stopwatch.millis(), 0, "the jump was counted");
    }
}
