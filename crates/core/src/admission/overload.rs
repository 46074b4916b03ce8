//! Decides how many writes a node may have open, which bounds how long an admitted write takes.
//!
//! The limit is normally high, so that a burst, a slow fsync or a change of leader refuses nothing. A
//! fixed limit cannot also bound the latency, because the rate that the cluster can serve depends on
//! its links, its disks and the size of the writes. So once a backlog has kept growing, the node is
//! *overloaded*. It then admits only what it has lately finished in about the time that an undisturbed
//! write takes, plus [`QUEUE_TIME`]. By Little's law, that is how long the admitted writes then take.
//!
//! A slow leader also causes a backlog, and is better [replaced](crate::slow_leader) than spared. So
//! the limit falls only after the followers have had time to try out its work, and later still if they
//! do that work better.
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
/// It takes so many around a change of leader. A successor that is no better gives way only once its
/// writes are overdue, which a lower limit would prevent.
const PERIODS_TO_BEGIN_IN_FAILOVER: u8 = 36;
/// For so many periods in a row little must be refused before it no longer is.
const PERIODS_TO_END: u8 = 10;
/// That is at most one write for this many units served. The low limit refuses a few writes at each slow
/// fsync, so a node that waited for none to be refused could stay overloaded for good.
const SERVED_PER_REFUSAL: usize = 10;
/// A write with fewer units than this beside it is always admitted, and counts as undisturbed.
const UNITS_MIN: usize = 8;
/// By how much a period with an undisturbed write can raise the estimate of such a write's latency. It
/// may have waited behind other nodes' writes. If that wait were believed, the limit would sustain it.
const BASE_GROWTH_MAX: f64 = 1.25;
/// For how long the limit stays doubled once there is a leader again, while that leader works off
/// the writes that have gathered.
const FAILOVER_DRAIN_TICKS: u64 = 4 * ELECTION_TICKS;

#[derive(Default)]
struct Period {
    began: Duration,
    ticks: u64,
    /// The units of the writes that have succeeded.
    served: usize,
    fastest: Option<Duration>,
    has_undisturbed: bool,
    refused: usize,
}

pub(super) struct WriteLimit {
    writes_max: usize,
    /// The limit in units that also holds while the node is overloaded.
    overloaded: Option<usize>,
    /// How long a write takes when it waits behind no others of this node.
    base: Option<Duration>,
    /// How long the fastest write of the last period had waited beyond that.
    backlog: Duration,
    /// How many units have lately succeeded in a second.
    rate: f64,
    /// How many periods in a row have called for the other state.
    streak: u8,
    /// The ticks since a new leader was last awaited.
    settled_ticks: u64,
    period: Period,
}

impl WriteLimit {
    pub fn new(writes_max: usize) -> Self {
        Self {
            writes_max,
            overloaded: None,
            base: None,
            backlog: Duration::ZERO,
            rate: 0.0,
            streak: 0,
            settled_ticks: u64::MAX,
            period: Period::default(),
        }
    }

    /// Whether to admit a write beside `open` others, which take so many `units`, of which its own
    /// connection has `own`.
    pub fn admits(&mut self, open: usize, units: usize, own: usize) -> bool {
        let writes_max = if self.settled_ticks < FAILOVER_DRAIN_TICKS {
            2 * self.writes_max
        } else {
            self.writes_max
        };
        // A connection with nothing open gets a little more room, so that busy ones cannot starve it.
        let is_below = |limit: usize| units < if own == 0 { limit + limit / 4 } else { limit };
        let admits = open + own < writes_max && self.overloaded.is_none_or(is_below);
        self.period.refused += usize::from(!admits);
        admits
    }

    /// A write of so many units has succeeded, which was admitted beside so many more.
    pub fn note_success(&mut self, latency: Duration, units: usize, beside: usize) {
        self.period.served += units;
        self.period.fastest = Some(self.period.fastest.map_or(latency, |it| it.min(latency)));
        self.period.has_undisturbed |= beside < UNITS_MIN;
    }

    /// `oldest` is the age of the oldest open write. `awaits_leader` says that there is no leader, that
    /// a better one is in sight, or that one has just taken over.
    pub fn tick(&mut self, clock: Duration, oldest: Duration, awaits_leader: bool) {
        self.settled_ticks = if awaits_leader { 0 } else { self.settled_ticks.saturating_add(1) };
        self.period.ticks += 1;
        if self.period.ticks == PERIOD_TICKS {
            let ended =
                std::mem::replace(&mut self.period, Period { began: clock, ..Period::default() });
            let length = clock.saturating_sub(ended.began).max(Duration::from_micros(1));
            self.end_period(&ended, length, oldest);
        }
    }

    fn end_period(&mut self, period: &Period, length: Duration, oldest: Duration) {
        if let Some(fastest) = period.fastest {
            let growth = if period.has_undisturbed { BASE_GROWTH_MAX } else { 1.0 };
            self.base = Some(self.base.map_or(fastest, |it| it.mul_f64(growth).min(fastest)));
        }
        // Once a backlog has outgrown the deadline, no write succeeds that could tell of it.
        let backlog =
            period.fastest.unwrap_or(oldest).saturating_sub(self.base.unwrap_or_default());
        let earlier = std::mem::replace(&mut self.backlog, backlog);
        let calls_for_change = if self.overloaded.is_some() {
            period.refused * SERVED_PER_REFUSAL <= period.served
        } else {
            let grows = backlog > earlier.mul_f64(1.1) || period.refused > 0;
            backlog > if grows { BACKLOG_TIME } else { LONG_BACKLOG_TIME }
        };
        self.streak = if calls_for_change { self.streak + 1 } else { 0 };
        let needed = match self.overloaded {
            Some(_) => PERIODS_TO_END,
            None if self.settled_ticks / PERIOD_TICKS < PERIODS_TO_BEGIN_IN_FAILOVER.into() => {
                PERIODS_TO_BEGIN_IN_FAILOVER
            }
            None => PERIODS_TO_BEGIN,
        };
        let changes = self.streak >= needed;
        if changes {
            self.streak = 0;
        }
        // The average reaches back over one write's time, and the extra half lets the limit grow again.
        let (base, rate) =
            (self.base.unwrap_or_default(), period.served as f64 / length.as_secs_f64());
        self.rate += (rate - self.rate) * length.div_duration_f64(length + base);
        let limit = self.rate * (base.mul_f64(1.5) + QUEUE_TIME).as_secs_f64();
        let limit = (limit as usize).clamp(UNITS_MIN, usize::MAX / 2);
        self.overloaded = (self.overloaded.is_some() != changes).then_some(limit);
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
                    self.limit.note_success(Duration::from_millis(now - at), 1, beside);
                    outcome.served += 1;
                    outcome.slowest = outcome.slowest.max(now - at);
                }
                for _ in 0..per_millisecond {
                    if self.limit.admits(self.open.len(), self.open.len(), 1) {
                        self.busy_until =
                            self.busy_until.max(now as f64) + 1.0 / self.per_millisecond;
                        self.open.push_back((now, self.open.len(), self.busy_until + self.travel));
                    } else {
                        outcome.refused += 1;
                    }
                }
                if now.is_multiple_of(25) {
                    let oldest =
                        Duration::from_millis(self.open.front().map_or(0, |it| now - it.0));
                    self.limit.tick(Duration::from_millis(now), oldest, false);
                }
            }
            outcome
        }
    }

    #[test]
    fn at_twice_the_capacity_writes_stay_quick_and_the_throughput_holds() {
        for capacity in [1, 8, 40] {
            let mut node = Node::new(capacity as f64, 2.0);
            node.offer(2 * capacity, 3000);
            let outcome = node.offer(2 * capacity, 10_000);
            assert!(outcome.slowest < 25 && outcome.served > capacity * 9500, "{outcome:?}");
            node.offer(capacity / 2, 1000);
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
    fn an_overload_ends_although_the_disk_stalls_for_a_moment_now_and_then() {
        let mut node = Node::new(16.0, 2.0);
        node.offer(32, 4000);
        let mut refused = 0;
        for _ in 0..10 {
            node.busy_until += 15.0;
            refused = node.offer(8, 500).refused;
        }
        assert_eq!((refused, node.limit.overloaded), (0, None));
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
        limit.tick(Duration::ZERO, Duration::ZERO, true);
        for _ in 0..FAILOVER_DRAIN_TICKS {
            assert!(limit.admits(2 * WRITES_MAX - 1, 0, 0) && !limit.admits(2 * WRITES_MAX, 0, 0));
            limit.tick(Duration::ZERO, Duration::ZERO, false);
        }
        assert!(limit.admits(WRITES_MAX - 1, 0, 0) && !limit.admits(WRITES_MAX - 1, 0, 1));
    }
}
