//! Decides how many writes a node may have open, which bounds how long an admitted write takes.
//!
//! The limit is normally high, so that a burst, a slow fsync or a change of leader refuses nothing. A
//! fixed limit cannot also bound the latency, because the rate that the cluster can serve depends on
//! its links, its disks and the size of the writes. So once a backlog has kept growing, the node is
//! *overloaded*. It then admits only what it has lately finished in the time that an undisturbed write
//! takes, plus [`QUEUE_TIME`]. By Little's law, that is how long the admitted writes then take.
//!
//! A slow leader also causes a backlog, and is better [replaced](crate::slow_leader) than spared. So
//! the limit falls only after the followers have had time to try out its work, and not while they do
//! that work better.
//!
//! This is policy. If it is wrong, writes are refused or slow, and no answer is wrong.

use std::time::Duration;

use tidemark_replica::ELECTION_TICKS;

/// How long a write should wait in queues under overload. Less would leave the cluster idle at times,
/// and would hide a slow leader.
const QUEUE_TIME: Duration = Duration::from_millis(10);
/// If even the fastest write of a period has waited this long, there is a standing backlog.
const BACKLOG_TIME: Duration = Duration::from_millis(25);
/// A backlog of this length is overload even if it does not grow.
const LONG_BACKLOG_TIME: Duration = Duration::from_millis(300);
const PERIOD_TICKS: u64 = 4;
/// For so many periods in a row a backlog must grow before the node is overloaded.
const PERIODS_TO_BEGIN: u8 = 12;
/// For so many periods in a row nothing must be refused before it no longer is.
const PERIODS_TO_END: u8 = 10;
/// So many writes are always admitted. One with fewer beside it counts as undisturbed.
const WRITES_MIN: usize = 8;
/// For how long the limit stays doubled once there is a leader again, while that leader works off
/// the writes that have gathered.
const FAILOVER_DRAIN_TICKS: u64 = 4 * ELECTION_TICKS;

#[derive(Default)]
struct Period {
    began: Duration,
    ticks: u64,
    successes: usize,
    fastest: Option<Duration>,
    fastest_undisturbed: Option<Duration>,
    has_refused: bool,
}

pub(super) struct WriteLimit {
    writes_max: usize,
    /// The lower limit that holds while the node is overloaded.
    overloaded: Option<usize>,
    /// How long a write takes when it waits behind no others of this node.
    base: Option<Duration>,
    /// How long the fastest write of the last period had waited beyond that.
    backlog: Duration,
    /// How many periods in a row have called for the other state.
    streak: u8,
    failover_ticks: u64,
    period: Period,
}

impl WriteLimit {
    pub fn new(writes_max: usize) -> Self {
        Self {
            writes_max,
            overloaded: None,
            base: None,
            backlog: Duration::ZERO,
            streak: 0,
            failover_ticks: 0,
            period: Period::default(),
        }
    }

    /// Whether to admit a write beside `open` others, of which its own connection has `own` units.
    pub fn admits(&mut self, open: usize, own: usize) -> bool {
        let writes_max =
            if self.failover_ticks > 0 { 2 * self.writes_max } else { self.writes_max };
        // A connection with nothing open gets a little more room, so that busy ones cannot starve it.
        let is_below = |limit: usize| open < if own == 0 { limit + limit / 4 } else { limit };
        let admits = open + own < writes_max && self.overloaded.is_none_or(is_below);
        self.period.has_refused |= !admits;
        admits
    }

    /// A write has succeeded that was admitted beside so many others.
    pub fn note_success(&mut self, latency: Duration, beside: usize) {
        let lower =
            |known: &mut Option<Duration>| *known = Some(latency.min(known.unwrap_or(latency)));
        self.period.successes += 1;
        lower(&mut self.period.fastest);
        if beside < WRITES_MIN {
            lower(&mut self.period.fastest_undisturbed);
        }
    }

    /// `awaits_leader` says that there is no leader, or that a better one is in sight.
    pub fn tick(&mut self, clock: Duration, awaits_leader: bool) {
        let left = self.failover_ticks.saturating_sub(1);
        self.failover_ticks = if awaits_leader { FAILOVER_DRAIN_TICKS } else { left };
        if awaits_leader {
            self.overloaded = None;
            self.streak = 0;
        }
        self.period.ticks += 1;
        if self.period.ticks == PERIOD_TICKS {
            let ended =
                std::mem::replace(&mut self.period, Period { began: clock, ..Period::default() });
            self.end_period(&ended, clock.saturating_sub(ended.began));
        }
    }

    fn end_period(&mut self, period: &Period, length: Duration) {
        let calls_for_change = if self.overloaded.is_some() {
            self.note_latency(period);
            !period.has_refused
        } else {
            // A period in which nothing finished says nothing about the backlog.
            let earlier = self.backlog;
            let Some(backlog) = self.note_latency(period) else { return };
            let grows = backlog > earlier.mul_f64(1.1) || period.has_refused;
            let is_failover = self.failover_ticks > 0;
            !is_failover && backlog > if grows { BACKLOG_TIME } else { LONG_BACKLOG_TIME }
        };
        self.streak = if calls_for_change { self.streak + 1 } else { 0 };
        let needed = if self.overloaded.is_some() { PERIODS_TO_END } else { PERIODS_TO_BEGIN };
        let changes = self.streak == needed;
        if changes {
            self.streak = 0;
        }
        let share = (self.base.unwrap_or_default() + QUEUE_TIME).div_duration_f64(length);
        let limit = ((period.successes as f64 * share) as usize).clamp(WRITES_MIN, usize::MAX / 2);
        self.overloaded = (self.overloaded.is_some() != changes).then_some(limit);
    }

    /// Updates the base, and returns the backlog if any write has finished.
    fn note_latency(&mut self, period: &Period) -> Option<Duration> {
        let fastest = period.fastest?;
        let base = period.fastest_undisturbed.or(self.base).unwrap_or(fastest).min(fastest);
        self.base = Some(base);
        self.backlog = fastest.saturating_sub(base);
        Some(self.backlog)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const WRITES_MAX: usize = 3072;

    /// A node whose writes are served in turn, and then travel for a fixed time. It counts milliseconds.
    struct Node {
        limit: WriteLimit,
        now: u64,
        /// When each open write was admitted, beside how many others, and when it will finish.
        open: VecDeque<(u64, usize, f64)>,
        busy_until: f64,
        per_millisecond: f64,
        travel: f64,
    }

    #[derive(Debug, Default)]
    struct Outcome {
        served: usize,
        refused: usize,
        slowest: u64,
    }

    impl Node {
        /// It can serve so many writes in a millisecond, and has been idle but for one write.
        fn new(per_millisecond: f64, travel: f64) -> Self {
            let (limit, open) = (WriteLimit::new(WRITES_MAX), VecDeque::new());
            let mut node = Self { limit, now: 0, open, busy_until: 0.0, per_millisecond, travel };
            node.offer(1, 1);
            node.offer(0, 999);
            node
        }

        fn offer(&mut self, per_millisecond: usize, milliseconds: u64) -> Outcome {
            let mut outcome = Outcome::default();
            for _ in 0..milliseconds {
                self.now += 1;
                let now = self.now;
                while let Some((at, beside, _)) = self.open.pop_front_if(|it| it.2 <= now as f64) {
                    self.limit.note_success(Duration::from_millis(now - at), beside);
                    outcome.served += 1;
                    outcome.slowest = outcome.slowest.max(now - at);
                }
                for _ in 0..per_millisecond {
                    if self.limit.admits(self.open.len(), 1) {
                        self.busy_until =
                            self.busy_until.max(now as f64) + 1.0 / self.per_millisecond;
                        self.open.push_back((now, self.open.len(), self.busy_until + self.travel));
                    } else {
                        outcome.refused += 1;
                    }
                }
                if now.is_multiple_of(25) {
                    self.limit.tick(Duration::from_millis(now), false);
                }
            }
            outcome
        }
    }

    #[test]
    fn at_twice_the_capacity_writes_stay_quick_and_the_throughput_holds() {
        for capacity in [1, 8, 40] {
            let mut node = Node::new(capacity as f64, 2.0);
            node.offer(2 * capacity, 4000);
            let outcome = node.offer(2 * capacity, 10_000);
            assert!(outcome.slowest < 25 && outcome.served > capacity * 9500, "{outcome:?}");
            node.offer(capacity / 2, 2000);
            assert_eq!(node.limit.overloaded, None);
        }
    }

    #[test]
    fn bursts_stalls_and_a_slower_disk_refuse_nothing() {
        let mut node = Node::new(16.0, 2.0);
        for _ in 0..5 {
            assert_eq!(node.offer(24, 100).refused + node.offer(8, 900).refused, 0);
        }
        node.busy_until += 200.0;
        assert_eq!(node.offer(8, 2000).refused, 0);
        node.travel = 100.0;
        assert_eq!(node.offer(8, 5000).refused, 0);
    }

    #[test]
    fn a_much_longer_round_trip_is_learnt_and_then_refuses_nothing() {
        let mut node = Node::new(16.0, 2.0);
        node.travel = 400.0;
        node.offer(1, 30_000);
        assert_eq!(node.offer(1, 5000).refused, 0);
    }

    #[test]
    fn twice_as_many_writes_are_admitted_during_a_change_of_leader_and_for_a_while_after_it() {
        let mut limit = WriteLimit::new(WRITES_MAX);
        limit.tick(Duration::ZERO, true);
        for _ in 0..FAILOVER_DRAIN_TICKS {
            assert!(limit.admits(2 * WRITES_MAX - 1, 0) && !limit.admits(2 * WRITES_MAX, 0));
            limit.tick(Duration::ZERO, false);
        }
        assert!(limit.admits(WRITES_MAX - 1, 0) && !limit.admits(WRITES_MAX - 1, 1));
    }
}
