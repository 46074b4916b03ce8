//! Decides when a node refuses writes for lack of capacity, and how many it has under way meanwhile.
//!
//! **A node sheds only if it goes on falling behind.** Latency alone shows no overload: after a burst or a
//! stall the backlog shrinks, and on slow disks it is long but steady. Such writes wait, and are served.
//!
//! A node that sheds has a *limit* on the units of its writes that are under way. It keeps that limit where
//! its fastest write queues for a short [allowance](WriteLimit::allowance), wherever the queue is: at this
//! node, at the leader, on a link or at a disk. The limit rises whenever there is less of a queue, and is
//! lifted once it is no longer reached, so its own refusals cannot sustain it.
//!
//! A queue is what a write takes beyond the *usual* latency, which only a write that meets no other can
//! show. So the nodes that shed let their writes drain now and then, all at the same commit index. That is
//! a *probe*. Without it each would take the others' queue for the usual latency, and outbid them.
//!
//! This is policy. If it is wrong, writes are refused or slow, and no answer is wrong.

#[cfg(test)]
mod tests;

use std::time::Duration;

use tidemark_log::{Index, Term};
use tidemark_replica::ELECTION_TICKS;

use super::surge::{KEEPING_UP_SHARE, PERIOD, PeakRate, SURGE_FACTOR, Streak};

/// Once writes queue for this long, a node is behind unless it serves so many times what arrives.
const LONG_QUEUE: Duration = Duration::from_millis(500);
const CATCHING_UP_SHARE: f64 = 1.05;
/// Such a queue must also have grown by this factor. On very slow disks, writes take as long without one.
const GROWTH_FACTOR: f64 = 1.3;
/// It waits for such a queue unless a [surge](super::surge) has put it behind by so many writes.
const SURGE_WRITES_MIN: usize = 512;
/// A node also sheds while none of its writes has been served for so long, although it has a leader.
const STALL_TICKS: u64 = 8 * ELECTION_TICKS;

/// A node does not begin to shed so soon after it has awaited a leader, because a new one starts slowly,
/// and a slow one is better [replaced](crate::slow_leader) than spared.
pub(super) const GRACE: Duration = Duration::from_secs(2);
/// That holds only until its writes have queued for this long under one leader.
const GRACE_MAX: Duration = Duration::from_millis(3600);
/// Nor does it hold for a surge of this factor, which is more than the lost leader's clients can add.
const SURGE_FACTOR_IN_GRACE: f64 = 2.0;

/// With less of a queue than this, the cluster would be idle at times.
const ALLOWANCE_MIN: Duration = Duration::from_millis(3);
const ALLOWANCE_MAX: Duration = Duration::from_millis(400);
/// The lowest limit.
const UNITS_MIN: f64 = 8.0;
/// A write with fewer units than this beside it is *undisturbed*. The lowest limit admits no other.
const UNDISTURBED_UNITS: usize = 10;
/// The cluster is *quiet* if it commits no more during a write than six nodes at the lowest limit have open.
const QUIET_UNITS: usize = 6 * UNDISTURBED_UNITS;
/// For how long the usual latency stands without a quiet moment.
const USUAL_LIFE: Duration = Duration::from_secs(20);
/// Probes are at least this far apart, and so many round trips.
const INTERVAL: Duration = Duration::from_secs(1);
const INTERVAL_ROUND_TRIPS: u32 = 8;
/// A limit is lifted once it has not been reached for this share of that interval.
const UNREACHED_SHARE: f64 = 0.75;
/// A probe is given up after this, so that one slow write cannot keep out all others.
const PROBE_ROUND_TRIPS_MAX: u32 = 6;

/// How many more units of writes, or of reads, a node that sheds would admit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Room {
    /// The room for a connection that has nothing open.
    pub units: usize,
    /// A connection has less by what it has open, up to this much, so that busy ones cannot starve it.
    pub reserved_units: usize,
}

impl Room {
    /// What a limit leaves beside so many open units. Quiet connections may exceed it by a quarter.
    pub(super) fn under(limit: usize, open_units: usize) -> Self {
        let reserved_units = limit / 4;
        Self { units: (limit + reserved_units).saturating_sub(open_units), reserved_units }
    }

    /// Whether there is room for a call of a connection that has so many units open.
    pub fn admits(self, own_units: usize) -> bool {
        self.units > own_units.min(self.reserved_units)
    }
}

/// A write that has succeeded.
#[derive(Clone, Copy)]
pub(super) struct Success {
    pub arrived_at: Duration,
    pub start: Start,
    pub units: usize,
}

/// How things stood when a write was given to the router.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Start {
    at: Duration,
    committed: Index,
    /// The units of this node's other writes.
    beside_units: usize,
}

#[derive(Clone, Copy, Default)]
struct Mean {
    total: Duration,
    count: u32,
}

impl Mean {
    fn add(&mut self, time: Duration) {
        self.total += time;
        self.count += 1;
    }

    fn get(self) -> Option<Duration> {
        self.total.checked_div(self.count)
    }
}

/// What has happened since the limit was last adjusted.
#[derive(Default)]
struct Period {
    began: Duration,
    arrived: usize,
    served: usize,
    served_units: usize,
    /// The entries that the whole cluster has committed.
    entries: u64,
    open_units_max: usize,
    /// Whether a write was refused because no more could wait.
    was_full: bool,
    /// The least time from a write's arrival to its success.
    least_latency: Option<Duration>,
    /// The mean of that time. The next two begin when it is routed.
    latency: Mean,
    fastest: Option<Duration>,
    undisturbed: Mean,
    /// The part of those that had no other write beside them.
    alone: Mean,
}

/// Sums over the last few periods, of which the older count for less.
#[derive(Default)]
struct Recent {
    seconds: f64,
    writes: f64,
    units: f64,
    entries: f64,
    /// The most writes a second that those sums have shown.
    peak_rate: PeakRate,
    /// The latency of the last period's fastest write.
    round_trip: Duration,
}

impl Recent {
    /// Writes end in batches, so the sums cover at least two round trips.
    fn add(&mut self, period: &Period, length: Duration, round_trip: Duration) {
        self.round_trip = round_trip;
        let kept = (-length.div_duration_f64(2 * round_trip.max(PERIOD))).exp();
        self.seconds = kept * self.seconds + length.as_secs_f64();
        self.writes = kept * self.writes + period.served as f64;
        self.units = kept * self.units + period.served_units as f64;
        self.entries = kept * self.entries + period.entries as f64;
        self.peak_rate.add(self.writes / self.seconds, length);
    }
}

/// The latency of a write that meets no queue.
#[derive(Default)]
struct Usual {
    /// The mean latency of undisturbed writes, in the last periods that had any.
    samples: [Option<Duration>; 3],
    confirmed_at: Duration,
}

impl Usual {
    fn get(&self) -> Duration {
        self.samples.into_iter().flatten().min().unwrap_or_default()
    }

    fn add(&mut self, latency: Duration) {
        self.samples.rotate_right(1);
        self.samples[0] = Some(latency);
    }
}

/// How long writes take, from their arrival.
#[derive(Clone, Copy, Default)]
enum Wait {
    #[default]
    Short,
    /// It has just become long, and may not yet have settled.
    Long(Duration),
    /// It has stayed long, and this is about the least. One quick period does not set it.
    Lasting(Duration),
}

#[derive(Clone, Copy)]
struct Limit {
    units: f64,
    /// Whether a write that finds no room is refused. After a change of leader it waits instead.
    refuses: bool,
    reached_at: Duration,
    /// A probe begins whenever the commit index passes a multiple of this power of two.
    probe_stride: u64,
    is_probing: bool,
    /// When a probe last began or ended.
    probed_at: Duration,
}

impl Limit {
    fn new(units: f64, now: Duration) -> Self {
        Self {
            units,
            reached_at: now,
            refuses: true,
            probe_stride: u64::MAX,
            is_probing: false,
            probed_at: now,
        }
    }
}

#[derive(Default)]
pub(super) struct WriteLimit {
    clock: Duration,
    limit: Option<Limit>,
    usual: Usual,
    period: Period,
    recent: Recent,
    streak: Streak,
    wait: Wait,
    /// Since when even the fastest write of each period has queued for more than the allowance.
    queued_since: Option<Duration>,
    /// The same, counting the wait for a place at this node too. No limit on the places shortens that.
    waited_since: Option<Duration>,
    /// For how many ticks writes have been open, and none has been served.
    stalled_ticks: u64,
    committed: Index,
    /// The term of the leader, if this node knows of one, and since when that is so.
    leader: Option<Term>,
    leader_since: Duration,
    grace_ends: Duration,
}

impl WriteLimit {
    pub fn new() -> Self {
        Self { leader: Some(Term(0)), ..Self::default() }
    }

    pub fn set_clock(&mut self, clock: Duration) {
        self.clock = clock;
    }

    /// A change of leader ends the refusals, but not the limit. If every link is too narrow for the load,
    /// all the writes that have waited would otherwise jam the successor's, and it would give way too.
    ///
    /// Returns whether the leader has changed, or is missing.
    pub fn set_leader(&mut self, leader: Option<Term>) -> bool {
        if std::mem::replace(&mut self.leader, leader) == leader && leader.is_some() {
            return false;
        }
        self.limit =
            self.limit.map(|it| Limit { refuses: false, ..Limit::new(it.units, self.clock) });
        self.leader_since = self.clock;
        self.grace_ends = self.clock + GRACE;
        self.streak = Streak::default();
        self.queued_since = None;
        self.waited_since = None;
        self.stalled_ticks = 0;
        true
    }

    pub fn has_leader(&self) -> bool {
        self.leader.is_some()
    }

    pub fn set_committed(&mut self, index: Index) {
        let before = std::mem::replace(&mut self.committed, index);
        self.period.entries += index.0.saturating_sub(before.0);
        if let Some(limit) = self.limit.as_mut().filter(|it| it.refuses && !it.is_probing)
            && before.0 ^ index.0 >= limit.probe_stride
        {
            limit.is_probing = true;
            limit.probed_at = self.clock;
        }
    }

    /// Whether a write that finds no room is refused, instead of waiting for some.
    pub fn is_shedding(&self) -> bool {
        self.is_stalled() || self.limit.is_some_and(|limit| limit.refuses)
    }

    fn is_stalled(&self) -> bool {
        self.stalled_ticks > STALL_TICKS
    }

    /// The room beside so many open units, or `None` if there is no limit.
    pub fn room(&self, open_units: usize) -> Option<Room> {
        let limit = match self.limit {
            _ if self.is_stalled() => UNITS_MIN as usize,
            Some(Limit { is_probing: true, .. }) => 1,
            limit => limit?.units as usize,
        };
        Some(Room::under(limit, open_units))
    }

    /// A write has arrived, whether or not it will be admitted.
    pub fn note_arrival(&mut self) {
        self.period.arrived += 1;
    }

    /// A write has been refused because no more can wait. The queue then stops growing, but not for the better.
    pub fn note_full(&mut self) {
        self.period.was_full = true;
    }

    /// The fixed bound on the writes under way is nearly reached, which counts as reaching the limit.
    ///
    /// A leader's own writes are quick, so its limit rises beyond that bound. If it were then lifted for never being
    /// reached, a flood would queue there for most of a second.
    pub fn note_reached(&mut self) {
        if let Some(limit) = &mut self.limit {
            limit.reached_at = self.clock;
        }
    }

    /// A write is given to the router, beside so many units of others.
    pub fn start(&self, beside_units: usize) -> Start {
        Start { at: self.clock, committed: self.committed, beside_units }
    }

    /// A write has been turned down on its merits, so the node has done all that it needed.
    pub fn note_declined(&mut self) {
        self.period.served += 1;
        self.stalled_ticks = 0;
    }

    pub fn note_success(&mut self, write: Success) {
        self.note_declined();
        let period = &mut self.period;
        period.served_units += write.units;
        period.open_units_max = period.open_units_max.max(write.start.beside_units + write.units);
        // A write that has waited for a leader says nothing of that leader's queue.
        if write.start.at < self.leader_since {
            return;
        }
        let latency = self.clock.saturating_sub(write.start.at);
        let in_all = self.clock.saturating_sub(write.arrived_at);
        period.latency.add(in_all);
        period.least_latency = Some(period.least_latency.map_or(in_all, |it| it.min(in_all)));
        period.fastest = Some(period.fastest.map_or(latency, |it| it.min(latency)));
        let entries = self.committed.0.saturating_sub(write.start.committed.0) as usize;
        let is_quiet = entries * write.units.min(UNDISTURBED_UNITS) <= QUIET_UNITS;
        let samples = match write.start.beside_units {
            0 => &mut period.alone,
            1..UNDISTURBED_UNITS => &mut period.undisturbed,
            _ => return,
        };
        // It may have waited behind other nodes' writes. But if those nodes keep up, they never probe, so a
        // node that is left at the lowest limit has to accept their latency in the end.
        let is_left_out = self.clock > self.usual.confirmed_at + USUAL_LIFE
            && self.limit.is_some_and(|limit| limit.units <= UNITS_MIN);
        if is_quiet || latency < self.usual.get() {
            self.usual.confirmed_at = self.clock;
            samples.add(latency);
        } else if is_left_out {
            samples.add(latency);
        }
        let is_alone = write.start.beside_units == 0;
        if let Some(limit) = self.limit.as_mut().filter(|it| it.is_probing && is_alone) {
            limit.is_probing = false;
            limit.probed_at = self.clock;
        }
    }

    /// `awaits_leader` says that there is no leader, that a better one is in sight, or that one has just
    /// taken over.
    pub fn tick(&mut self, open_units: usize, awaits_leader: bool) {
        if awaits_leader {
            self.grace_ends = self.clock + GRACE;
        }
        let is_waiting = open_units > 0 && !awaits_leader;
        self.stalled_ticks = if is_waiting { self.stalled_ticks + 1 } else { 0 };
        let patience = PROBE_ROUND_TRIPS_MAX * self.round_trip();
        if let Some(limit) = self.limit.as_mut().filter(|it| self.clock > it.probed_at + patience) {
            limit.is_probing = false;
        }
        self.period.open_units_max = self.period.open_units_max.max(open_units);
        let length = self.clock.saturating_sub(self.period.began);
        if length < PERIOD || (self.period.served == 0 && open_units > 0) {
            return;
        }
        let next = Period { began: self.clock, ..Period::default() };
        let period = std::mem::replace(&mut self.period, next);
        if let Some(latency) = period.alone.get().or(period.undisturbed.get()) {
            self.usual.add(latency);
        }
        if let Some(fastest) = period.fastest {
            self.recent.add(&period, length, fastest);
            self.follow_backlog(&period, fastest);
            self.follow_queue(&period, fastest);
        } else if period.open_units_max == 0 {
            self.streak = Streak::default();
            self.queued_since = None;
            self.waited_since = None;
        }
        let unreached_max = self.interval().mul_f64(UNREACHED_SHARE);
        self.limit.take_if(|limit| self.clock > limit.reached_at + unreached_max);
    }

    /// For how long a write may queue while the node sheds.
    ///
    /// Slow disks need larger batches to reach their capacity, so it grows with the usual latency. It also
    /// grows as this node's part of the cluster's writes shrinks. Otherwise the node that took the usual
    /// latency to be longest would crowd out all others.
    fn allowance(&self) -> Duration {
        let cluster_to_own =
            (self.recent.entries / self.recent.writes.max(f64::EPSILON)).clamp(1.0, 25.0);
        let allowance = (ALLOWANCE_MIN + self.usual.get() * 3 / 2).mul_f64(cluster_to_own.sqrt());
        allowance.min(ALLOWANCE_MAX.max(self.usual.get() / 2))
    }

    /// How long a write should take while the node sheds.
    fn target(&self) -> Duration {
        self.usual.get() + self.allowance()
    }

    fn round_trip(&self) -> Duration {
        self.target().max(self.recent.round_trip)
    }

    fn interval(&self) -> Duration {
        INTERVAL.max(INTERVAL_ROUND_TRIPS * self.round_trip())
    }

    /// The units that are open if writes are served at the recent rate, and each takes as long as the target.
    fn units_for_target(&self) -> f64 {
        (self.recent.units / self.recent.seconds * self.target().as_secs_f64()).max(UNITS_MIN)
    }

    /// Begins to shed if the node goes on falling behind.
    fn follow_backlog(&mut self, period: &Period, fastest: Duration) {
        let has_queue = fastest > self.target();
        self.queued_since = has_queue.then(|| self.queued_since.unwrap_or(period.began));
        let has_waited = period.least_latency > Some(self.target());
        self.waited_since = has_waited.then(|| self.waited_since.unwrap_or(period.began));
        let latency = period.latency.get().unwrap_or_default();
        let is_long = latency > 2 * self.usual.get() + LONG_QUEUE;
        self.wait = match self.wait {
            _ if !is_long => Wait::Short,
            Wait::Short => Wait::Long(latency),
            Wait::Long(first) => Wait::Lasting(first.max(latency)),
            Wait::Lasting(least) => Wait::Lasting(least.min((3 * least + latency) / 4)),
        };
        let has_grown = period.was_full
            || matches!(self.wait, Wait::Lasting(it) if latency > it.mul_f64(GROWTH_FACTOR));
        // A period may have only a write or two, so chance gets one.
        let enough = match period.arrived as f64 {
            arrived @ 1.0.. if is_long || period.was_full => CATCHING_UP_SHARE * arrived + 1.0,
            arrived => KEEPING_UP_SHARE * arrived,
        };
        let length = self.clock.saturating_sub(period.began);
        if period.served as f64 >= enough {
            // If the process stood still in this period, its writes are still in the sockets.
            self.streak = Streak::after(length, period.arrived);
            return;
        }
        self.streak.add(length, period.arrived, period.served);

        let Some(waited_since) = self.waited_since else { return };
        let is_in_grace = self.clock < self.grace_ends.min(waited_since + GRACE_MAX);
        let factor = if is_in_grace { SURGE_FACTOR_IN_GRACE } else { SURGE_FACTOR };
        let is_surge = self.streak.is_surge(SURGE_WRITES_MIN, factor, self.recent.peak_rate);
        if self.streak.has_lasted()
            && (is_surge || (has_grown && !is_in_grace))
            && !self.is_shedding()
        {
            self.limit = Some(Limit::new(self.units_for_target(), self.clock));
        }
    }

    /// Lowers the limit if even the fastest write has queued for too long. Otherwise it rises, to as much as
    /// twice in a round trip.
    fn follow_queue(&mut self, period: &Period, fastest: Duration) {
        let Some(mut limit) = self.limit else { return };
        let used = fastest.saturating_sub(self.usual.get()).div_duration_f64(self.allowance());
        let is_reached = period.open_units_max as f64 >= 0.75 * limit.units;
        let is_refilled = !limit.is_probing && period.began > limit.probed_at + self.target();
        // One slow period may be the end of a pause.
        if self.queued_since.is_some_and(|since| since < period.began) {
            limit.units = limit.units.min(self.units_for_target());
        } else if used < 1.0 && is_refilled {
            limit.units += (1.0 - used).powi(2) * limit.units.min(period.served_units as f64);
        }
        if is_reached {
            limit.reached_at = self.clock;
        }
        let entries = self.recent.entries / self.recent.seconds * self.interval().as_secs_f64();
        // A node that sees little of a queue has nothing to learn from draining it. But one lucky write must
        // not excuse it, since the others learn nothing unless all drain.
        let mean = period.latency.get().unwrap_or_default();
        let has_queue = mean > self.usual.get() + self.allowance() / 4;
        let stride = (entries as u64).checked_next_power_of_two().filter(|_| has_queue);
        limit.probe_stride = stride.unwrap_or(u64::MAX);
        self.limit = Some(limit);
    }
}
