//! The one budget that all background I/O shares, so that appends come first.
//!
//! Catch-up reads, replay, state transfer and the scrub book each piece with [`Pace::reserve`].
//! Whoever sees a commit or a log flush finish calls [`Pace::observe`]. When more than one in a
//! hundred is slow, the budget is cut by a third; while they are not, it climbs back.
//!
//! It never falls below the rate at which the log grows, so a transfer piles up no more log than
//! it has state to send. A [`Work::Chase`] gets twice that, because one that is slower than the
//! writes never ends.
//!
//! Compaction cannot be made to wait here without slowing clients in turn. It has a fixed limit
//! of its own, and what it writes is [charged](Pace::charge): the others get what is left.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// How often the budget is adjusted.
const WINDOW: Duration = Duration::from_millis(100);
/// How long it takes to climb from nothing to the ceiling.
const RECOVERY: Duration = Duration::from_secs(2);
/// The log's growth is averaged over this long, and so is compaction, which is charged in lumps.
const SPREAD: Duration = Duration::from_secs(2);
/// Unused time that may be made up for. Timers fire up to this late, which must not cost rate.
const CREDIT_MAX: Duration = Duration::from_millis(2);

/// The bounds of the budget.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PaceConfig {
    /// What background work gets however slowly the log grows.
    pub floor_bytes_per_sec: u64,
    /// What it gets while nothing is slow.
    pub ceiling_bytes_per_sec: u64,
    /// A commit or a flush that takes longer than this is slow.
    pub latency_target: Duration,
}

impl Default for PaceConfig {
    fn default() -> Self {
        Self {
            floor_bytes_per_sec: 64 << 20,
            ceiling_bytes_per_sec: 512 << 20,
            latency_target: Duration::from_millis(3),
        }
    }
}

/// What a piece of I/O is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Work {
    /// It has a fixed amount to do: a transfer, or the scrub.
    Fixed,
    /// It has to gain on the log: a follower's catch-up, or a replay.
    Chase,
}

/// A node's budget for background I/O.
#[derive(Debug)]
pub struct Pace {
    latency_target: Duration,
    observed: AtomicU64,
    slow: AtomicU64,
    charged: AtomicU64,
    logged: AtomicU64,
    /// `None` if pacing is off.
    budget: Option<Mutex<Budget>>,
}

impl Pace {
    /// Starts at the ceiling.
    pub fn new(config: PaceConfig) -> Self {
        let budget = Some(Mutex::new(Budget::new(config, Instant::now())));
        Self { latency_target: config.latency_target, budget, ..Self::off() }
    }

    /// Never makes anyone wait: `--background-rate 0`.
    pub fn off() -> Self {
        let zero = || AtomicU64::new(0);
        Self {
            latency_target: Duration::MAX,
            observed: zero(),
            slow: zero(),
            charged: zero(),
            logged: zero(),
            budget: None,
        }
    }

    /// Reports how long a commit or a log flush took. It takes no lock.
    pub fn observe(&self, latency: Duration) {
        self.observed.fetch_add(1, Ordering::Relaxed);
        if latency > self.latency_target {
            self.slow.fetch_add(1, Ordering::Relaxed);
        }
    }

    /// Counts background I/O that has already happened and did not wait.
    pub fn charge(&self, bytes: u64) {
        self.charged.fetch_add(bytes, Ordering::Relaxed);
    }

    /// Counts what is appended to the log.
    pub fn note_logged(&self, bytes: usize) {
        self.logged.fetch_add(bytes as u64, Ordering::Relaxed);
    }

    /// Waits until it is the turn of `bytes` of a transfer.
    pub async fn take_async(&self, bytes: usize) {
        let wait = self.reserve(Work::Fixed, bytes);
        if !wait.is_zero() {
            tokio::time::sleep(wait).await;
        }
    }

    /// Books `bytes`, and says how long to wait before using them. Keep them to a megabyte or less.
    pub fn reserve(&self, work: Work, bytes: usize) -> Duration {
        let Some(budget) = &self.budget else { return Duration::ZERO };
        let (mut budget, now) = (budget.lock(), Instant::now());
        if now >= budget.adjusted + WINDOW {
            let [observed, slow, charged, logged] =
                [&self.observed, &self.slow, &self.charged, &self.logged]
                    .map(|counter| counter.swap(0, Ordering::Relaxed));
            budget.adjust(now, Window { observed, slow, charged, logged });
        }
        budget.reserve(now, work, bytes)
    }
}

/// What was counted since the budget was last adjusted.
#[derive(Clone, Copy, Default)]
struct Window {
    observed: u64,
    slow: u64,
    charged: u64,
    logged: u64,
}

/// The arithmetic, with time as an argument. Rates are in bytes a second.
#[derive(Debug)]
struct Budget {
    floor_min: f64,
    floor: f64,
    ceiling: f64,
    rate: f64,
    charged_rate: f64,
    logged_rate: f64,
    adjusted: Instant,
    /// When everything booked so far has had its time.
    free_at: Instant,
}

impl Budget {
    fn new(config: PaceConfig, now: Instant) -> Self {
        let floor = config.floor_bytes_per_sec.max(1) as f64;
        let ceiling = (config.ceiling_bytes_per_sec as f64).max(floor);
        Self {
            floor_min: floor,
            floor,
            ceiling,
            rate: ceiling,
            charged_rate: 0.0,
            logged_rate: 0.0,
            adjusted: now,
            free_at: now,
        }
    }

    fn adjust(&mut self, now: Instant, Window { observed, slow, charged, logged }: Window) {
        let elapsed = now - std::mem::replace(&mut self.adjusted, now);
        let weight = elapsed.div_duration_f64(SPREAD).min(1.0);
        for (rate, bytes) in [(&mut self.charged_rate, charged), (&mut self.logged_rate, logged)] {
            *rate += weight * (bytes as f64 / elapsed.as_secs_f64() - *rate);
        }
        // Where most are slow, the disk is, and yielding further would only put off the repair.
        let floor_min = if slow * 2 > observed { 2.0 * self.floor_min } else { self.floor_min };
        self.floor = floor_min.max(self.logged_rate).min(self.ceiling);
        self.rate = if slow * 100 > observed {
            self.rate * 2.0 / 3.0
        } else {
            self.rate + self.ceiling * elapsed.div_duration_f64(RECOVERY)
        }
        .clamp(self.floor, self.ceiling);
    }

    fn reserve(&mut self, now: Instant, work: Work, bytes: usize) -> Duration {
        let floor = if work == Work::Chase { 2.0 * self.floor } else { self.floor };
        let available = (self.rate - self.charged_rate).max(floor);
        let start = self.free_at.max(now.checked_sub(CREDIT_MAX).unwrap_or(now));
        self.free_at = start + Duration::from_secs_f64(bytes as f64 / available);
        start.saturating_duration_since(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    /// A tenth of a second in which `slow` of 1,000 commits are slow.
    fn slow(slow: u64) -> Window {
        Window { observed: 1000, slow, ..Window::default() }
    }

    /// The MiB that greedy `work` gets in each second, which is ten such windows.
    fn run(work: Work, seconds: &[Window]) -> Vec<u64> {
        let mut now = Instant::now();
        let mut budget = Budget::new(PaceConfig::default(), now);
        let second = |&window: &Window| {
            let (end, mut taken) = (now + Duration::from_secs(1), 0);
            while now < end {
                if now >= budget.adjusted + WINDOW {
                    budget.adjust(now, window);
                }
                now += budget.reserve(now, work, MIB as usize / 4);
                taken += MIB / 4;
            }
            taken / MIB
        };
        seconds.iter().map(second).collect()
    }

    fn settled(work: Work, window: Window) -> u64 {
        run(work, &[window; 12])[11]
    }

    #[test]
    fn yields_to_slow_commits_down_to_the_floor_and_recovers() {
        let mib = run(Work::Fixed, &[0, 50, 50, 0, 0, 0].map(slow));
        assert!(mib[0].abs_diff(512) <= 2, "{mib:?}");
        assert!(mib[1] < 256, "{mib:?}");
        assert!(mib[2].abs_diff(64) <= 2, "{mib:?}");
        assert!(mib[5].abs_diff(512) <= 2, "{mib:?}");
    }

    #[test]
    fn a_rare_slow_commit_costs_nothing() {
        assert!(settled(Work::Fixed, slow(10)).abs_diff(512) <= 2);
    }

    #[test]
    fn a_disk_that_is_always_slow_is_still_repaired_quickly() {
        assert!(settled(Work::Fixed, slow(600)).abs_diff(128) <= 2);
    }

    #[test]
    fn a_transfer_keeps_up_with_the_log_and_a_chase_gains_on_it() {
        let growing = Window { logged: 20 * MIB, ..slow(50) };
        assert!(settled(Work::Fixed, growing).abs_diff(200) <= 5);
        assert!(settled(Work::Chase, growing).abs_diff(400) <= 10);
        assert!(settled(Work::Chase, slow(50)).abs_diff(128) <= 2);
    }

    #[test]
    fn compaction_is_charged_but_cannot_starve_the_rest() {
        let compacting = |mib| Window { charged: mib * MIB / 10, ..slow(0) };
        assert!(settled(Work::Fixed, compacting(200)).abs_diff(312) <= 5);
        assert!(settled(Work::Fixed, compacting(2000)).abs_diff(64) <= 2);
    }

    #[test]
    fn switched_off_it_never_waits() {
        let pace = Pace::off();
        assert_eq!([(); 2].map(|()| pace.reserve(Work::Fixed, 1 << 40)), [Duration::ZERO; 2]);
    }
}
