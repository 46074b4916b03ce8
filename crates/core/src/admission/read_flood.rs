//! Decides when a node refuses reads for lack of capacity, and how many it has under way meanwhile.
//!
//! The core has one such limit, and so has each thread that serves [shared reads](crate::SharedReads).
//! Reads share those threads with writes, and the memory for calls, so a queue of reads harms every call.
//! As with [writes](super::overload), a long queue alone is no overload: a client that keeps thousands of reads
//! open sends the next only when one is answered. A node sheds only if it goes on falling behind.
//!
//! It then admits as many as it serves in a short *target* time. The fastest read says nothing of the
//! others' queue, since it may need neither the leader nor the disk. So this goes by rates and means.
//!
//! This is policy. If it is wrong, reads are refused or slow, and no answer is wrong.

use std::time::Duration;

use super::overload::{GRACE, Room};
use super::surge::{KEEPING_UP_SHARE, PERIOD, PeakRate, SURGE_FACTOR, Streak};

/// A node does not shed before it has fallen behind by this many reads.
const BACKLOG_MIN: usize = 4096;
/// The target is this much more than twice the usual latency.
const ALLOWANCE: Duration = Duration::from_millis(6);
/// The usual latency is the mean of the last period in which no more than so many units were under way.
const QUIET_UNITS: usize = 256;
/// The lowest limit. Its periods are quiet, so a target that has become too short corrects itself.
const UNITS_MIN: usize = QUIET_UNITS / 2;
/// A limit is lifted once it has not been reached for this long.
const UNREACHED_MAX: Duration = Duration::from_secs(1);

/// What has happened since the limit was last adjusted.
#[derive(Default)]
struct Period {
    began: Duration,
    arrived: usize,
    served: usize,
    served_units: usize,
    /// The sum of the served reads' latencies.
    latency: Duration,
    open_units_max: usize,
    /// Whether calls were refused for lack of memory, while many reads were open.
    was_full: bool,
}

#[derive(Clone, Copy)]
struct Limit {
    units: usize,
    reached_at: Duration,
}

#[derive(Default)]
pub(crate) struct ReadLimit {
    limit: Option<Limit>,
    /// The units of the ordinary reads that the router has.
    open_units: usize,
    usual: Duration,
    /// When the last period ended that was not quiet.
    quiet_since: Duration,
    period: Period,
    streak: Streak,
    peak_rate: PeakRate,
    grace_ends: Duration,
}

impl ReadLimit {
    /// The room for more reads, if the node sheds them.
    pub fn room(&self) -> Option<Room> {
        self.limit.map(|limit| Room::under(limit.units, self.open_units))
    }

    /// A read has arrived, whether or not it will be admitted.
    pub fn note_arrival(&mut self) {
        self.period.arrived += 1;
    }

    /// A read is given to the router.
    pub fn note_start(&mut self, units: usize) {
        self.open_units += units;
        self.period.open_units_max = self.period.open_units_max.max(self.open_units);
    }

    /// Such a read has ended, so long after its arrival.
    pub fn note_end(&mut self, units: usize, latency: Duration) {
        self.open_units -= units;
        self.period.served += 1;
        self.period.served_units += units;
        self.period.latency += latency;
    }

    /// Calls have been refused for lack of memory, beside so many open reads. Their backlog then stops
    /// growing, but not for the better.
    pub fn note_full(&mut self, reads: usize) {
        self.period.was_full |= reads >= BACKLOG_MIN;
    }

    /// Reads now wait for a leader or a hung disk. That is no overload, so it ends the refusals.
    pub fn note_held_up(&mut self, now: Duration) {
        self.limit = None;
        self.grace_ends = now + GRACE;
    }

    pub fn tick(&mut self, now: Duration) {
        let length = now.saturating_sub(self.period.began);
        if length < PERIOD || (self.period.served == 0 && self.open_units > QUIET_UNITS) {
            return;
        }
        let next = Period { began: now, open_units_max: self.open_units, ..Period::default() };
        let period = std::mem::replace(&mut self.period, next);
        if period.open_units_max > QUIET_UNITS {
            self.quiet_since = now;
        }
        // The last reads of a backlog end in a quiet period too.
        let is_of_quiet_time = |mean: &Duration| self.quiet_since + *mean <= period.began;
        let mean = period.latency.checked_div(period.served as u32);
        self.usual = mean.filter(is_of_quiet_time).unwrap_or(self.usual);
        let is_flooded = self.follow_backlog(&period, length);
        let target = 2 * self.usual + ALLOWANCE;
        let units = (period.served_units as f64 * target.div_duration_f64(length)) as usize;
        let units = units.max(UNITS_MIN);
        // Calls that are on their way to the core take some of the room, so a flood never quite fills it.
        let mean_open_units =
            period.served_units as f64 * mean.unwrap_or_default().div_duration_f64(length);
        self.limit = match self.limit {
            Some(limit) if 2.0 * mean_open_units >= limit.units as f64 => {
                Some(Limit { units: units.midpoint(limit.units), reached_at: now })
            }
            Some(limit) => Some(limit).filter(|it| now < it.reached_at + UNREACHED_MAX),
            None => {
                (is_flooded && now >= self.grace_ends).then_some(Limit { units, reached_at: now })
            }
        };
    }

    /// Returns whether the node goes on falling behind, under more reads than it has ever served lately.
    /// A lesser load is held up by something that may pass, and may queue for as long as there is memory.
    fn follow_backlog(&mut self, period: &Period, length: Duration) -> bool {
        self.peak_rate.add(period.served as f64 / length.as_secs_f64(), length);
        if period.served as f64 >= KEEPING_UP_SHARE * period.arrived as f64 && !period.was_full {
            self.streak = Streak::default();
            return false;
        }
        self.streak.add(length, period.arrived, period.served);
        let is_surge = self.streak.is_surge(BACKLOG_MIN, SURGE_FACTOR, self.peak_rate);
        self.streak.has_lasted() && (is_surge || period.was_full)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// A node that serves reads in turn, 100 in each millisecond, and has memory for 40,000.
    #[derive(Default)]
    struct Node {
        limit: ReadLimit,
        millis: u64,
        /// The least that a read takes.
        least_millis: u64,
        awaits_leader: bool,
        open: VecDeque<u64>,
    }

    #[derive(Debug, Default)]
    struct Counts {
        served: usize,
        refused: usize,
        slowest_millis: u64,
    }

    impl Node {
        /// `arriving` is told how many are open, and says how many arrive in this millisecond.
        fn run(&mut self, millis: u64, arriving: impl Fn(usize) -> usize) -> Counts {
            let mut counts = Counts::default();
            for _ in 0..millis {
                self.millis += 1;
                let is_due = |at: &mut u64| *at + self.least_millis <= self.millis;
                for at in std::iter::from_fn(|| self.open.pop_front_if(is_due)).take(100) {
                    self.limit.note_end(1, Duration::from_millis(self.millis - at));
                    counts.served += 1;
                    counts.slowest_millis = counts.slowest_millis.max(self.millis - at);
                }
                for _ in 0..arriving(self.open.len()).min(40_000 - self.open.len()) {
                    if self.limit.room().is_some_and(|room| !room.admits(0)) {
                        counts.refused += 1;
                        continue;
                    }
                    self.limit.note_arrival();
                    self.limit.note_start(1);
                    self.open.push_back(self.millis);
                }
                if self.millis.is_multiple_of(25) {
                    let now = Duration::from_millis(self.millis);
                    if self.open.len() == 40_000 {
                        self.limit.note_full(40_000);
                    }
                    if self.awaits_leader {
                        self.limit.note_held_up(now);
                    }
                    self.limit.tick(now);
                }
            }
            counts
        }
    }

    #[test]
    fn a_flood_is_shed_at_full_capacity_with_a_short_queue_and_the_refusals_end_with_it() {
        for offered in [120, 300, 3000] {
            let mut node = Node::default();
            node.run(1000, |_| 20);
            node.run(1500, |_| offered);
            let flood = node.run(3000, |_| offered);
            assert!(flood.served >= 290_000 && flood.slowest_millis <= 15, "{flood:?}");
            node.run(50, |_| 50);
            assert_eq!(node.run(1500, |_| 50).refused, 0);
            assert_eq!(node.limit.room(), None);
        }
    }

    #[test]
    fn no_burst_pause_or_client_with_many_open_reads_is_shed() {
        let mut node = Node::default();
        assert_eq!(node.run(100, |_| 300).refused + node.run(1000, |_| 20).refused, 0);
        assert_eq!(node.run(5000, |open| 20_000 - open).refused, 0);
        node.run(1000, |_| 20);
        node.least_millis = 1000;
        assert_eq!(node.run(3000, |_| 20).refused, 0);
    }

    #[test]
    fn reads_that_become_slow_during_a_flood_are_still_served_at_full_capacity() {
        let mut node = Node::default();
        node.run(2000, |_| 300);
        node.least_millis = 70;
        node.run(5000, |_| 300);
        let flood = node.run(2000, |_| 300);
        assert!(flood.served >= 180_000 && flood.slowest_millis <= 250, "{flood:?}");
    }

    #[test]
    fn the_loss_of_the_leader_ends_the_refusals() {
        let mut node = Node::default();
        node.run(2000, |_| 300);
        node.awaits_leader = true;
        node.least_millis = 1000;
        node.run(25, |_| 0);
        assert_eq!(node.run(900, |_| 40).refused, 0);
        node.awaits_leader = false;
        node.least_millis = 0;
        assert_eq!(node.run(5000, |_| 40).refused, 0);
    }
}
