//! Decides how many writes a node may have open, which bounds how long an admitted write takes.
//!
//! The fixed limit is high, so that a burst, a slow fsync or a change of leader refuses nothing. It
//! cannot also bound the latency, because the rate that the cluster can serve depends on its links, its
//! disks and the size of the writes. So a node whose writes keep queuing is *overloaded*, and has a
//! second, lower limit.
//!
//! **Only a present backlog keeps that limit down.** There is a *backlog* when even the fastest write
//! of a period took longer than [it should](WriteLimit::target). The limit falls in a period with a
//! backlog, rises in every other, and is lifted once it is far above what is open. So its own
//! refusals cannot sustain it. A limit that was derived from the throughput did that: after an outage
//! it let little through, measured little, and stayed low for good.
//!
//! Writes that wait for a leader are no backlog. A slow leader does cause one, and is better
//! [replaced](crate::slow_leader) than spared. So a node is overloaded only after the followers have had
//! time to try out the leader's work, and later still if they do that work better.
//!
//! This is policy. If it is wrong, writes are refused or slow, and no answer is wrong.

use std::time::Duration;

use tidemark_log::{Index, Term};
use tidemark_replica::ELECTION_TICKS;

/// How long a write may wait in queues under overload. Less would leave the cluster idle at times.
const QUEUE_TIME: Duration = Duration::from_millis(10);
/// How long it may wait while the node keeps up with its load, so that the queues do not grow.
const STEADY_QUEUE_TIME: Duration = Duration::from_secs(1);
/// Writes time out soon after this, and must count as a backlog before they do.
const NEARLY_TIMEOUT_TICKS: u64 = 12 * ELECTION_TICKS;
/// A node keeps up while at least this share of the writes that arrive succeed.
const STEADY_SHARE: f64 = 0.97;
const PERIOD_TICKS: u64 = 4;
/// For so many periods in a row there must be a backlog before the node is overloaded.
const PERIODS_TO_BEGIN: u64 = 12;
/// It takes so many around a change of leader. A successor that is no better gives way only once its
/// writes are overdue, which a lower limit would prevent.
const PERIODS_TO_BEGIN_IN_FAILOVER: u64 = 36;
/// The limit is lifted once it is this many times the units that are open.
const HEADROOM_TO_END: f64 = 4.0;
/// The lowest limit.
const UNITS_MIN: f64 = 8.0;
/// A write with fewer units than this beside it is *undisturbed*. The lowest limit admits no other.
const UNDISTURBED_UNITS: usize = 10;
/// By how much one period can raise an [`Estimate`], and how far. Even an undisturbed write may have
/// waited behind other nodes' writes. If that wait were believed, the limit would sustain it.
const ESTIMATE_GROWTH_MAX: f64 = 1.25;
const ESTIMATE_MAX: Duration = Duration::from_millis(400);
/// With a [`Floor`] above this, a limit that rose by a quarter in each round trip would take minutes.
const LONG_ROUND_TRIP: Duration = Duration::from_secs(1);
/// A write that takes no more than this many times the [`Floor`] has met no queue.
const FLOOR_TOLERANCE: f64 = 1.3;
/// After so long at the lowest limit, a node takes the latency that it has seen on trial as its [`Floor`].
const TIME_TO_TRIAL: Duration = Duration::from_secs(15);
/// The units that a whole cluster commits in a generation while every node's limit is at its lowest.
const QUIET_UNITS: usize = 8 * UNDISTURBED_UNITS;
/// The share of the load that is served is taken over at least this many writes.
const SAMPLE_WRITES_MIN: f64 = 32.0;
/// For how long the fixed limit stays doubled once there is a leader again, while that leader works off
/// the writes that have gathered.
const FAILOVER_DRAIN_TICKS: u64 = 4 * ELECTION_TICKS;

/// The writes that have succeeded within a few ticks.
#[derive(Default)]
struct Period {
    began: Duration,
    ticks: u64,
    writes: u32,
    units: usize,
    fastest: Option<Duration>,
    total_latency: Duration,
    /// The most units that were open in it, or once one of those writes had been admitted.
    open_units: usize,
    has_undisturbed: bool,
}

/// A latency that falls to the mean of a period at once, but rises only step by step. It goes by the
/// mean, because a refused claim can take a small part of the time of a sale.
#[derive(Default)]
struct Estimate(Option<Duration>);

impl Estimate {
    fn follow(&mut self, period: &Period, may_rise: bool) {
        let bound = match self.0 {
            Some(it) if may_rise => it.max(QUEUE_TIME / 10).mul_f64(ESTIMATE_GROWTH_MAX),
            Some(it) => it,
            None => ESTIMATE_MAX,
        };
        self.0 = Some((period.total_latency / period.writes).min(bound).min(ESTIMATE_MAX));
    }
}

/// A *generation* lasts until all writes that were open at its start have ended. A mere period may have
/// seen only a refused claim, which waits for no disk.
#[derive(Default)]
struct Generation {
    began: Duration,
    /// The commit index at that time.
    committed: Index,
    writes: u32,
    units: usize,
    total_latency: Duration,
    had_lowest_limit: bool,
}

/// The latest generations, in each of which the limit was at its lowest.
struct Run {
    began: Duration,
    /// The least of their mean latencies.
    least: Duration,
    /// Whether the whole cluster committed next to nothing in the last of them.
    was_quiet: bool,
}

/// The latency that shedding does not remove, if an [`Estimate`] cannot reach it.
///
/// Every fsync takes 350 ms, so every write takes over a second, however few there are. By its latency
/// alone that is a queue, and the node would refuse most of a light load for good. But a queue drains
/// at the lowest limit, and this latency stays.
///
/// It may also be other nodes' queue. If that were believed, the nodes would outbid each other until
/// their writes timed out. So it is sure only if the whole cluster has committed next to nothing meanwhile.
/// Otherwise the node waits much longer, and then takes it *on trial* until its next backlog.
#[derive(Default)]
struct Floor {
    latency: Duration,
    is_on_trial: bool,
    run: Option<Run>,
    generation: Generation,
}

impl Floor {
    fn get(&self) -> Option<Duration> {
        Some(self.latency).filter(|it| *it > ESTIMATE_MAX)
    }

    /// A sure floor has more room, since a write waits for more fsyncs once the disks are busy.
    fn target(&self, nearly_timeout: Duration) -> Duration {
        let floor = self.get().unwrap_or_default();
        let factor = if self.is_on_trial { 1.5 } else { 2.0 };
        nearly_timeout.clamp(floor.mul_f64(1.5), floor.mul_f64(factor))
    }

    fn add(&mut self, period: &Period, is_limit_lowest: bool) {
        self.generation.writes += period.writes;
        self.generation.units += period.units;
        self.generation.total_latency += period.total_latency;
        self.generation.had_lowest_limit |= is_limit_lowest;
    }

    fn end_generation(&mut self, clock: Duration, committed: Index) {
        let next = Generation { began: clock, committed, ..Generation::default() };
        let ended = std::mem::replace(&mut self.generation, next);
        let Some(mean) = ended.total_latency.checked_div(ended.writes) else { return };
        // A write waits for three to five fsyncs by chance, so a small fall says nothing of the disks.
        if mean.mul_f64(1.5) < self.latency {
            self.latency = mean;
        }
        let earlier = self.run.take();
        if !ended.had_lowest_limit {
            return;
        }
        let entries = committed.0.saturating_sub(ended.committed.0) as usize;
        let is_quiet = entries * ended.units / ended.writes as usize <= QUIET_UNITS;
        // The first generation was admitted before the limit fell, and the first quiet one may
        // have waited for the end of a queue.
        let Some(run) = earlier else {
            self.run = Some(Run { began: clock, least: Duration::MAX, was_quiet: false });
            return;
        };
        let least = run.least.min(mean);
        let is_sure = run.was_quiet && is_quiet;
        if is_sure || clock >= run.began + TIME_TO_TRIAL {
            self.latency = if is_sure { mean } else { least };
            self.is_on_trial = !is_sure;
        } else {
            self.run = Some(Run { least, was_quiet: is_quiet, ..run });
        }
    }

    fn note_backlog(&mut self) {
        if self.is_on_trial {
            self.latency = Duration::ZERO;
        }
    }
}

pub(super) struct WriteLimit {
    writes_max: usize,
    /// The limit in units that also holds while the node is overloaded.
    overloaded: Option<f64>,
    /// How long a write takes when it is undisturbed.
    undisturbed: Estimate,
    /// How long a write took when the node last kept up. A cluster needs larger batches to serve more,
    /// so it may serve all of a load at 30 ms and only 90% of it at 10 ms. If only undisturbed writes
    /// counted, it would refuse the rest for good after an outage.
    steady: Estimate,
    floor: Floor,
    committed: Index,
    /// How many writes have lately arrived, and how many have succeeded.
    arrived: f64,
    served: f64,
    /// The `open_units` of the last period in which a write succeeded.
    open_units: usize,
    /// How many periods in a row have had a backlog.
    backlog_periods: u64,
    /// The term of the leader, if this node knows of one.
    leader: Option<Term>,
    /// The ticks since a new leader was last awaited.
    settled_ticks: u64,
    /// The ticks for which that leader has led.
    tenure_ticks: u64,
    period: Period,
    /// How long the last period took.
    period_time: Duration,
}

impl WriteLimit {
    pub fn new(writes_max: usize) -> Self {
        Self {
            writes_max,
            overloaded: None,
            undisturbed: Estimate::default(),
            steady: Estimate::default(),
            floor: Floor::default(),
            committed: Index(0),
            arrived: 0.0,
            served: 0.0,
            open_units: 0,
            backlog_periods: 0,
            leader: Some(Term(0)),
            settled_ticks: u64::MAX,
            tenure_ticks: u64::MAX,
            period: Period::default(),
            period_time: Duration::ZERO,
        }
    }

    /// A backlog ends with the leader that had it, unless that leader `is_giving_way` to escape it.
    ///
    /// If every link is too narrow for the load, the successor is no better. Were the limit lifted for
    /// it, its link would jam, it would give way too, and so on for as long as the load lasted.
    pub fn set_leader(&mut self, leader: Option<Term>, is_giving_way: bool) {
        let former = std::mem::replace(&mut self.leader, leader);
        if (leader.is_none() || leader != former) && !is_giving_way {
            self.overloaded = None;
            self.backlog_periods = 0;
            self.settled_ticks = 0;
            self.tenure_ticks = 0;
            self.arrived = 0.0;
            self.served = 0.0;
        }
    }

    pub fn has_leader(&self) -> bool {
        self.leader.is_some()
    }

    /// Whether the fixed limit has room beside `open` writes, of which this write's connection has `own`.
    pub fn has_room(&self, open: usize, own: usize) -> bool {
        let factor = if self.settled_ticks < FAILOVER_DRAIN_TICKS { 2 } else { 1 };
        open + own < factor * self.writes_max
    }

    /// Whether a new write should wait for room under the fixed limit, instead of being refused.
    ///
    /// An election takes 3 s, and fills the limit with writes that wait for its winner. That is no
    /// overload, and nor is the time in which the winner works them off.
    pub fn defers(&mut self, open: usize, own: usize) -> bool {
        let is_in_failover = self.settled_ticks == 0
            || self.tenure_ticks / PERIOD_TICKS < PERIODS_TO_BEGIN_IN_FAILOVER;
        let defers = is_in_failover && self.overloaded.is_none() && !self.has_room(open, own);
        // A node that makes writes wait does not keep up.
        self.arrived += f64::from(defers);
        defers
    }

    /// Whether to admit a new write beside `open` others, which take so many `units`, of which its own
    /// connection has `own`.
    pub fn admits(&mut self, open: usize, units: usize, own: usize) -> bool {
        self.arrived += 1.0;
        self.period.open_units = self.period.open_units.max(units);
        // A connection with nothing open gets a little more room, so that busy ones cannot starve it.
        let is_below = |limit: f64| (units as f64) < if own == 0 { 1.25 * limit } else { limit };
        self.has_room(open, own) && self.overloaded.is_none_or(is_below)
    }

    /// A write of so many units has succeeded, which was admitted beside so many more.
    pub fn note_success(&mut self, latency: Duration, units: usize, beside: usize) {
        self.served += 1.0;
        let period = &mut self.period;
        period.writes += 1;
        period.units += units;
        period.fastest = Some(period.fastest.map_or(latency, |it| it.min(latency)));
        period.total_latency += latency;
        period.open_units = period.open_units.max(beside + units);
        period.has_undisturbed |= beside < UNDISTURBED_UNITS;
    }

    /// A write has been turned down on its merits, which says nothing of the load.
    pub fn note_declined(&mut self) {
        self.arrived = (self.arrived - 1.0).max(0.0);
    }

    /// Call it before each tick, with the commit index.
    pub fn note_committed(&mut self, index: Index) {
        self.committed = index;
    }

    /// `oldest` is the age of the oldest open write. `awaits_leader` says that there is no leader, that
    /// a better one is in sight, or that one has just taken over.
    pub fn tick(&mut self, clock: Duration, oldest: Duration, awaits_leader: bool) {
        self.settled_ticks = if awaits_leader { 0 } else { self.settled_ticks.saturating_add(1) };
        self.tenure_ticks = self.tenure_ticks.saturating_add(1);
        self.period.ticks += 1;
        if self.period.ticks < PERIOD_TICKS {
            return;
        }
        let ended =
            std::mem::replace(&mut self.period, Period { began: clock, ..Period::default() });
        self.period_time = clock.saturating_sub(ended.began);
        self.floor.add(&ended, self.overloaded.is_some_and(|limit| limit <= UNITS_MIN));
        if self.floor.generation.began + oldest <= clock {
            self.floor.end_generation(clock, self.committed);
        }
        match ended.fastest {
            Some(fastest) => self.follow_latency(&ended, fastest),
            // Once a backlog has outgrown the deadline, no write succeeds that could tell of it.
            None if oldest > self.target().min(self.nearly_timeout()) => self.note_backlog(),
            // No write has stayed for the whole period, so none waits.
            None if oldest < self.period_time => {
                self.note_no_backlog(f64::INFINITY);
            }
            None => {}
        }
        if self.arrived >= 2.0 * SAMPLE_WRITES_MIN {
            self.arrived /= 2.0;
            self.served /= 2.0;
        }
    }

    /// Whether the node has admitted and served nearly all the writes that have lately arrived.
    fn keeps_up(&self) -> bool {
        self.overloaded.is_none() && self.served >= STEADY_SHARE * self.arrived
    }

    /// The longest that the fastest write of a period should take.
    fn target(&self) -> Duration {
        let queue_time = if self.keeps_up() { STEADY_QUEUE_TIME } else { QUEUE_TIME };
        let usual = self.undisturbed.0.max(self.steady.0).unwrap_or_default().mul_f64(1.5);
        usual.max(self.floor.target(self.nearly_timeout())) + queue_time
    }

    fn nearly_timeout(&self) -> Duration {
        self.period_time * (NEARLY_TIMEOUT_TICKS / PERIOD_TICKS) as u32
    }

    /// Each round trip moves the limit half way towards the one at which the fastest write would just
    /// meet the target, as in FAST TCP. A long one that meets no queue doubles the limit.
    fn follow_latency(&mut self, period: &Period, fastest: Duration) {
        let is_too_low = fastest.mul_f64(ESTIMATE_GROWTH_MAX) > self.target();
        self.undisturbed.follow(period, period.has_undisturbed && is_too_low);
        if self.keeps_up() {
            self.steady.follow(period, true);
        }
        self.open_units = period.open_units;

        let ratio = self.target().div_duration_f64(fastest).min(3.0);
        let finished = self.overloaded.unwrap_or_default().min(period.units as f64);
        let floor = self.floor.get().filter(|it| *it > LONG_ROUND_TRIP);
        let met_no_queue = floor.is_some_and(|it| fastest <= it.mul_f64(FLOOR_TOLERANCE));
        let step = if met_no_queue { finished } else { finished * (ratio - 1.0) / 2.0 };
        match &mut self.overloaded {
            _ if ratio >= 1.0 => self.note_no_backlog(step),
            Some(limit) => {
                *limit = (*limit + step).max(UNITS_MIN);
                self.backlog_periods = 0;
                self.floor.note_backlog();
            }
            None => self.note_backlog(),
        }
    }

    /// Once a backlog has lasted, admits next to nothing until it has been worked off.
    fn note_backlog(&mut self) {
        let is_settled = self.settled_ticks / PERIOD_TICKS >= PERIODS_TO_BEGIN_IN_FAILOVER;
        let needed = if is_settled { PERIODS_TO_BEGIN } else { PERIODS_TO_BEGIN_IN_FAILOVER };
        self.backlog_periods += 1;
        // Slow disks let a whole round trip pass without a success now and then.
        let round_trip = self.floor.get().map_or(0.0, |it| it.div_duration_f64(self.period_time));
        if self.backlog_periods.saturating_sub(round_trip as u64) >= needed {
            self.overloaded = Some(UNITS_MIN);
            self.floor.note_backlog();
        }
    }

    /// Raises the limit by `step`, or doubles it if that is less.
    fn note_no_backlog(&mut self, step: f64) {
        self.backlog_periods = 0;
        let raised = self.overloaded.map(|limit| limit + step.min(limit));
        self.overloaded = raised.filter(|limit| *limit <= HEADROOM_TO_END * self.open_units as f64);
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
                    self.limit.note_committed(self.limit.committed + 1);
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

    /// Some nodes in front of one leader, which serves their writes in batches. It counts milliseconds.
    struct Cluster {
        limits: Vec<WriteLimit>,
        /// The units that each node has open.
        open_units: Vec<usize>,
        now: u64,
        tick: u64,
        rng: fastrand::Rng,
        /// The units of each write.
        units: usize,
        /// A batch takes this long, and so much more for each write.
        batch_time: f64,
        write_time: f64,
        batch_writes_max: usize,
        /// The leader stands still for the first so many milliseconds of every so many.
        pause: (u64, u64),
        /// This share of the writes is answered at once, like a claim of a slot that is taken.
        quick_share: f64,
        /// Each write's node, when it was admitted, and beside how many units.
        queue: VecDeque<(usize, u64, usize)>,
        /// How many writes at the front of the queue are in the batch, and how long that still takes.
        batch: (usize, f64),
    }

    impl Cluster {
        fn new(nodes: usize, batch_time: f64, write_time: f64) -> Self {
            Self {
                limits: (0..nodes).map(|_| WriteLimit::new(WRITES_MAX)).collect(),
                open_units: vec![0; nodes],
                now: 0,
                tick: 25,
                rng: fastrand::Rng::with_seed(1),
                units: 1,
                batch_time,
                write_time,
                batch_writes_max: usize::MAX,
                pause: (0, 1),
                quick_share: 0.0,
                queue: VecDeque::new(),
                batch: (0, 0.0),
            }
        }

        fn offer(&mut self, per_second: u64, milliseconds: u64) -> Outcome {
            let mut outcome = Outcome::default();
            for _ in 0..milliseconds {
                self.now += 1;
                if self.now % self.pause.1 >= self.pause.0 {
                    self.serve(&mut outcome);
                }
                for _ in (self.now - 1) * per_second / 1000..self.now * per_second / 1000 {
                    outcome.refused += usize::from(!self.arrive());
                }
                if self.now.is_multiple_of(self.tick) {
                    for (node, limit) in self.limits.iter_mut().enumerate() {
                        let oldest = self.queue.iter().find(|write| write.0 == node);
                        let age = Duration::from_millis(oldest.map_or(0, |it| self.now - it.1));
                        limit.tick(Duration::from_millis(self.now), age, false);
                    }
                }
            }
            outcome
        }

        fn serve(&mut self, outcome: &mut Outcome) {
            self.batch.1 -= 1.0;
            if self.batch.1 > 0.0 {
                return;
            }
            for (node, at, beside) in self.queue.drain(..self.batch.0) {
                let latency = self.now - at;
                self.limits[node].note_success(Duration::from_millis(latency), self.units, beside);
                self.limits.iter_mut().for_each(|limit| limit.note_committed(limit.committed + 1));
                self.open_units[node] -= self.units;
                outcome.served += 1;
                outcome.slowest = outcome.slowest.max(latency);
            }
            let writes = self.queue.len().min(self.batch_writes_max);
            let time = self.batch_time + self.write_time * writes as f64;
            self.batch = (writes, if writes == 0 { 0.0 } else { time });
        }

        fn arrive(&mut self) -> bool {
            let node = self.rng.usize(..self.limits.len());
            let open = self.open_units[node];
            if !self.limits[node].admits(open / self.units, open, 0) {
                return false;
            }
            if self.rng.f64() < self.quick_share {
                self.limits[node].note_success(Duration::ZERO, self.units, open);
            } else {
                self.queue.push_back((node, self.now, open));
                self.open_units[node] += self.units;
            }
            true
        }

        /// A load that is served before a stall of 6 s must be served again soon after it.
        fn assert_recovers(mut self, per_second: u64) {
            assert_eq!(self.offer(per_second, 10_000).refused, 0, "the load is too much");
            let pause = std::mem::replace(&mut self.pause, (1, 1));
            let quick_share = std::mem::take(&mut self.quick_share);
            assert!(self.offer(per_second, 6000).refused > 0);
            (self.pause, self.quick_share) = (pause, quick_share);
            self.offer(per_second, 6000);
            assert_eq!(self.offer(per_second, 10_000).refused, 0, "at {per_second} writes/s");
            assert!(self.limits.iter().all(|limit| limit.overloaded.is_none()));
        }
    }

    #[test]
    fn an_overload_ends_although_the_leader_often_stands_still() {
        for pause in [(40, 100), (90, 100), (150, 200), (200, 700)] {
            Cluster { pause, ..Cluster::new(3, 1.0, 0.01) }.assert_recovers(3000);
        }
    }

    #[test]
    fn an_overload_ends_on_slow_disks_although_some_writes_take_no_time() {
        for quick_share in [0.0, 0.001, 0.01, 0.3] {
            let mut cluster = Cluster { quick_share, ..Cluster::new(1, 40.0, 0.01) };
            cluster.limits[0].note_success(Duration::ZERO, 1, 0);
            cluster.offer(0, 100);
            cluster.assert_recovers(500);
        }
    }

    #[test]
    fn an_overload_ends_although_the_load_needs_batches_that_take_long() {
        for (batch_time, write_time, per_second) in [(2.0, 0.1, 9000), (20.0, 0.5, 1600)] {
            let mut cluster = Cluster::new(3, batch_time, write_time);
            cluster.offer(30, 2000);
            cluster.assert_recovers(per_second);
        }
    }

    #[test]
    fn an_overload_ends_although_the_disks_have_become_slower_meanwhile() {
        for batch_time in [10.0, 50.0, 150.0] {
            let mut cluster = Cluster::new(3, 2.0, 0.001);
            cluster.offer(6000, 2000);
            cluster.pause = (1, 1);
            assert!(cluster.offer(6000, 6000).refused > 0);
            (cluster.pause, cluster.batch_time) = ((0, 1), batch_time);
            cluster.offer(6000, 10_000);
            assert_eq!(cluster.offer(6000, 10_000).refused, 0, "at {batch_time} ms");
        }
    }

    /// A write waits for the batch before its own too, so it takes up to twice `batch_time`.
    #[test]
    fn an_overload_ends_although_every_write_takes_a_second() {
        for batch_time in [400.0, 700.0, 1200.0] {
            for per_second in [60, 600] {
                let mut cluster = Cluster::new(3, 2.0, 0.001);
                cluster.offer(per_second, 2000);
                cluster.pause = (1, 1);
                assert!(cluster.offer(per_second, 6000).refused > 0);
                (cluster.pause, cluster.batch_time) = ((0, 1), batch_time);
                cluster.offer(per_second, 50_000);
                let refused = cluster.offer(per_second, 20_000).refused;
                assert_eq!(refused, 0, "{per_second} writes/s at {batch_time} ms");
            }
        }
    }

    #[test]
    fn an_overload_ends_within_a_minute_although_every_fsync_takes_a_second() {
        let mut cluster = Cluster::new(3, 2.0, 0.001);
        cluster.offer(600, 2000);
        cluster.batch_time = 2000.0;
        cluster.offer(600, 60_000);
        assert_eq!(cluster.offer(600, 10_000).refused, 0, "still refused after a minute");
    }

    #[test]
    fn an_overload_ends_although_the_disks_become_very_slow_while_it_lasts() {
        for nodes in [1, 3, 5] {
            let mut cluster = Cluster { units: 3, ..Cluster::new(nodes, 2.0, 5.0) };
            assert!(cluster.offer(400, 15_000).refused > 0);
            (cluster.batch_time, cluster.write_time) = (700.0, 0.001);
            cluster.offer(400, 60_000);
            assert_eq!(cluster.offer(400, 10_000).refused, 0, "{nodes} nodes");
        }
    }

    /// The others go on with their whole load, so the cluster is never quiet.
    #[test]
    fn an_overload_of_one_node_ends_although_every_write_takes_a_second() {
        let mut cluster = Cluster::new(3, 700.0, 0.001);
        cluster.offer(600, 60_000);
        cluster.limits[0] = WriteLimit::new(WRITES_MAX);
        (0..PERIODS_TO_BEGIN).for_each(|_| cluster.limits[0].note_backlog());
        assert!(cluster.offer(600, 40_000).refused > 0);
        assert_eq!(cluster.offer(600, 10_000).refused, 0);
    }

    /// Such a disk syncs its whole queue at once, so the commit index moves in steps there too.
    #[test]
    fn an_overload_of_a_disk_with_little_bandwidth_is_shed() {
        for per_second in [260, 400] {
            let mut cluster = Cluster { units: 3, ..Cluster::new(3, 2.0, 5.0) };
            cluster.offer(per_second, 15_000);
            let outcome = cluster.offer(per_second, 120_000);
            assert!(outcome.slowest < 2000 && outcome.served > 20_000, "{outcome:?}");
        }
    }

    #[test]
    fn one_stall_in_an_overload_does_not_pass_for_a_slow_disk() {
        let mut node = Node::new(8.0, 2.0);
        node.offer(16, 4000);
        node.busy_until += 2500.0;
        node.offer(16, 5000);
        let outcome = node.offer(16, 5000);
        assert!(outcome.slowest < 50, "{outcome:?}");
    }

    #[test]
    fn an_overload_ends_with_large_writes() {
        for units in [17, 257] {
            Cluster { units, ..Cluster::new(3, 40.0, 1.0) }.assert_recovers(300);
        }
    }

    /// Each node takes the others' writes for a part of its round trip. They must not outbid each other
    /// until the writes time out.
    #[test]
    fn nodes_that_share_a_narrow_link_keep_it_busy_and_their_writes_within_three_seconds() {
        for (units, write_time, tick) in
            [(2, 8.0, 25), (2, 8.0, 83), (17, 130.0, 25), (17, 130.0, 83)]
        {
            let cluster = Cluster::new(3, 0.0, write_time);
            let mut cluster = Cluster { units, tick, batch_writes_max: 1, ..cluster };
            let capacity = (1000.0 / write_time) as u64;
            cluster.offer(3 * capacity, 20_000);
            let outcome = cluster.offer(3 * capacity, 120_000);
            assert!(
                outcome.slowest < 3000 && outcome.served as u64 > 110 * capacity,
                "{outcome:?}"
            );
        }
    }

    #[test]
    fn an_overloaded_node_refuses_nothing_through_a_change_of_leader() {
        for leaders in [[None, Some(Term(1))], [Some(Term(1)); 2]] {
            let mut node = Node::new(1.0, 2.0);
            assert!(node.offer(2, 4000).refused > 0);
            node.busy_until += 1000.0;
            for leader in leaders {
                node.limit.set_leader(leader, false);
                assert_eq!(node.offer(1, 1000).refused, 0, "{leaders:?}");
            }
        }
    }

    #[test]
    fn an_overload_outlasts_a_leader_that_gives_way_to_escape_it() {
        let mut node = Node::new(1.0, 2.0);
        node.offer(2, 4000);
        node.limit.set_leader(None, true);
        node.limit.set_leader(Some(Term(1)), true);
        assert!(node.offer(2, 4000).slowest < 25);
    }
}
