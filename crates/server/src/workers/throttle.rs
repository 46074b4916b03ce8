//! Throttles background I/O, so that appends to the log come first.
//!
//! Catch-up reads, state transfers, backups and the scrubber share one budget of bytes a second,
//! and ask [`IoThrottle`] before each piece. `LatencyFeedback` tells it how long appends and
//! commits take. While more than one in a hundred is slow, the budget is cut by a third every 100
//! ms. Otherwise it climbs back. It never falls below a floor, because a catch-up that is slower
//! than the writes never ends.
//!
//! Compaction cannot be made to wait here without slowing clients in turn. It has a fixed limit of
//! its own, and what it writes is [charged](IoThrottle::charge) to the budget afterwards.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidemark_log::{Index, Ticket};

use crate::pending::Pending;

/// How often the budget is adjusted.
const WINDOW: Duration = Duration::from_millis(100);
/// How long it takes to climb from nothing to the ceiling.
const RECOVERY: Duration = Duration::from_secs(2);
/// Compaction is charged in lumps, as each job ends, and averaged over this long.
const CHARGE_SPREAD: Duration = Duration::from_secs(2);
/// Unused time that may be made up for. Timers fire up to this late, which must not cost rate.
const CREDIT_MAX: Duration = Duration::from_millis(2);

/// The bounds of the budget.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ThrottleConfig {
    /// What background work always gets. Keep it well above the rate at which the log grows.
    pub floor_bytes_per_sec: u64,
    /// What it gets while nothing is slow.
    pub ceiling_bytes_per_sec: u64,
    /// A commit or an append that takes longer than this is slow.
    pub latency_target: Duration,
}

impl Default for ThrottleConfig {
    fn default() -> Self {
        Self {
            floor_bytes_per_sec: 128 << 20,
            ceiling_bytes_per_sec: 512 << 20,
            latency_target: Duration::from_millis(3),
        }
    }
}

/// A node's budget for background I/O.
#[derive(Debug)]
pub struct IoThrottle {
    latency_target: Duration,
    /// The latencies observed, the slow ones among them, and the bytes charged in this window.
    observed: AtomicU64,
    slow: AtomicU64,
    charged: AtomicU64,
    suspended: AtomicBool,
    /// This is `None` if throttling is off.
    budget: Option<Mutex<Budget>>,
}

impl IoThrottle {
    /// Creates a throttle whose budget starts at the ceiling.
    pub fn new(config: ThrottleConfig) -> Self {
        let budget = Some(Mutex::new(Budget::new(config, Instant::now())));
        Self { latency_target: config.latency_target, budget, ..Self::off() }
    }

    /// Creates a throttle that never makes anyone wait, for `--background-rate 0`.
    pub fn off() -> Self {
        let zero = || AtomicU64::new(0);
        Self {
            latency_target: Duration::MAX,
            observed: zero(),
            slow: zero(),
            charged: zero(),
            suspended: AtomicBool::new(false),
            budget: None,
        }
    }

    /// Turns throttling off for a while. A recovered cluster takes no writes until a majority has
    /// copied the state from one node. Until then there is nobody to yield to, and every wait
    /// lengthens the outage.
    pub fn set_suspended(&self, suspended: bool) {
        self.suspended.store(suspended, Ordering::Relaxed);
    }

    /// Notes how long a commit or an append took. It takes no lock.
    fn observe(&self, latency: Duration) {
        self.observed.fetch_add(1, Ordering::Relaxed);
        if latency > self.latency_target {
            self.slow.fetch_add(1, Ordering::Relaxed);
        }
    }

    /// Counts background I/O that has already happened and did not wait.
    pub fn charge(&self, bytes: u64) {
        self.charged.fetch_add(bytes, Ordering::Relaxed);
    }

    /// Blocks until `bytes` may be read or written. Pieces should be a megabyte or less.
    pub fn take(&self, bytes: usize) {
        std::thread::sleep(self.reserve(bytes));
    }

    /// Waits as [`Self::take`] does, without blocking the thread.
    pub async fn take_async(&self, bytes: usize) {
        let wait = self.reserve(bytes);
        if !wait.is_zero() {
            tokio::time::sleep(wait).await;
        }
    }

    /// Reserves `bytes` of the budget, and returns how long to wait before using them.
    pub fn reserve(&self, bytes: usize) -> Duration {
        let budget = self.budget.as_ref().filter(|_| !self.suspended.load(Ordering::Relaxed));
        let Some(budget) = budget else { return Duration::ZERO };
        let (mut budget, now) = (budget.lock(), Instant::now());
        if now >= budget.adjusted + WINDOW {
            let drain = |counter: &AtomicU64| counter.swap(0, Ordering::Relaxed);
            budget.adjust(now, drain(&self.observed), drain(&self.slow), drain(&self.charged));
        }
        budget.reserve(now, bytes)
    }
}

/// The throttle's input: it measures how long appends and commits take, on the driver's thread.
pub(crate) struct LatencyFeedback {
    throttle: Arc<IoThrottle>,
    appends: Pending<Ticket>,
    proposals: Pending<Index>,
}

impl LatencyFeedback {
    pub fn new(throttle: Arc<IoThrottle>) -> Self {
        Self { throttle, appends: Pending::default(), proposals: Pending::default() }
    }

    /// Entries were submitted to the log. On the leader, `proposed` is the index of the last one.
    pub fn appending(&mut self, ticket: Ticket, proposed: Option<Index>, now: Instant) {
        self.appends.start(ticket, now);
        match proposed {
            Some(index) => self.proposals.start(index, now),
            None => self.proposals.clear(),
        }
    }

    /// The log has stored the entries up to `ticket` as the durability mode requires.
    pub fn appended(&mut self, ticket: Ticket, now: Instant) {
        self.appends.complete(ticket, now, |took| self.throttle.observe(took));
    }

    pub fn committed(&mut self, index: Index, now: Instant) {
        self.proposals.complete(index, now, |took| self.throttle.observe(took));
    }
}

/// The throttle's arithmetic. It takes the time as an argument, so that tests need no clock. Rates
/// are in bytes a second.
#[derive(Debug)]
struct Budget {
    floor: f64,
    ceiling: f64,
    rate: f64,
    charged_rate: f64,
    adjusted: Instant,
    /// The time at which all reservations so far will have been used up.
    free_at: Instant,
}

impl Budget {
    fn new(config: ThrottleConfig, now: Instant) -> Self {
        let floor = config.floor_bytes_per_sec.max(1) as f64;
        let ceiling = (config.ceiling_bytes_per_sec as f64).max(floor);
        Self { floor, ceiling, rate: ceiling, charged_rate: 0.0, adjusted: now, free_at: now }
    }

    fn adjust(&mut self, now: Instant, observed: u64, slow: u64, charged: u64) {
        let elapsed = now - self.adjusted;
        self.adjusted = now;
        self.rate = if slow * 100 > observed {
            self.rate * 2.0 / 3.0
        } else {
            self.rate + self.ceiling * elapsed.div_duration_f64(RECOVERY)
        }
        .clamp(self.floor, self.ceiling);
        let weight = elapsed.div_duration_f64(CHARGE_SPREAD).min(1.0);
        self.charged_rate += weight * (charged as f64 / elapsed.as_secs_f64() - self.charged_rate);
    }

    fn available(&self) -> f64 {
        (self.rate - self.charged_rate).max(self.floor)
    }

    fn reserve(&mut self, now: Instant, bytes: usize) -> Duration {
        let start = self.free_at.max(now.checked_sub(CREDIT_MAX).unwrap_or(now));
        self.free_at = start + Duration::from_secs_f64(bytes as f64 / self.available());
        start.saturating_duration_since(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    /// The MiB that a greedy reader gets in each second, while `slow` of 1,000 commits a window
    /// are slow and compaction writes `charged_mib` a second.
    fn run(phases: &[(u64, u64)]) -> Vec<u64> {
        let mut now = Instant::now();
        let mut budget = Budget::new(ThrottleConfig::default(), now);
        let mut second = |&(slow, charged_mib): &(u64, u64)| {
            let (end, mut taken) = (now + Duration::from_secs(1), 0);
            while now < end {
                if now >= budget.adjusted + WINDOW {
                    budget.adjust(now, 1000, slow, charged_mib * MIB / 10);
                }
                now += budget.reserve(now, MIB as usize / 4);
                taken += MIB / 4;
            }
            taken / MIB
        };
        phases.iter().map(&mut second).collect()
    }

    #[test]
    fn yields_to_slow_commits_down_to_the_floor_and_recovers() {
        let mib = run(&[(0, 0), (50, 0), (50, 0), (0, 0), (0, 0), (0, 0)]);
        assert!(mib[0].abs_diff(512) <= 2, "{mib:?}");
        assert!(mib[1] < 256, "{mib:?}");
        assert!(mib[2].abs_diff(128) <= 2, "{mib:?}");
        assert!(mib[5].abs_diff(512) <= 2, "{mib:?}");
    }

    #[test]
    fn a_rare_slow_commit_costs_nothing() {
        assert!(run(&[(10, 0); 3])[2].abs_diff(512) <= 2);
    }

    #[test]
    fn compaction_is_charged_but_cannot_starve_the_rest() {
        assert!(run(&[(0, 200); 12])[11].abs_diff(312) <= 5);
        assert!(run(&[(0, 2000); 12])[11].abs_diff(128) <= 2);
    }

    #[test]
    fn what_is_sent_while_it_is_suspended_neither_waits_nor_is_charged_later() {
        let throttle = IoThrottle::new(ThrottleConfig::default());
        throttle.set_suspended(true);
        assert_eq!([throttle.reserve(1 << 40), throttle.reserve(1 << 40)], [Duration::ZERO; 2]);
        throttle.set_suspended(false);
        assert_eq!(throttle.reserve(1 << 40), Duration::ZERO);
        assert!(throttle.reserve(1) > Duration::from_mins(1));
    }

    #[test]
    fn feedback_counts_each_append_and_commit_but_not_the_proposals_of_a_deposed_leader() {
        let throttle = Arc::new(IoThrottle::new(ThrottleConfig::default()));
        let mut feedback = LatencyFeedback::new(throttle.clone());
        let start = Instant::now();
        let late = start + Duration::from_secs(1);
        feedback.appending(Ticket(1), Some(Index(1)), start);
        feedback.appending(Ticket(2), Some(Index(2)), start);
        feedback.appended(Ticket(2), start);
        feedback.committed(Index(1), late);
        feedback.appending(Ticket(3), None, late);
        feedback.committed(Index(2), late);
        let counts = [&throttle.observed, &throttle.slow].map(|it| it.load(Ordering::Relaxed));
        assert_eq!(counts, [3, 1]);
    }

    #[test]
    fn switched_off_it_never_waits() {
        let throttle = IoThrottle::off();
        assert_eq!([throttle.reserve(1 << 40), throttle.reserve(1 << 40)], [Duration::ZERO; 2]);
    }
}
