//! Sets the rate of each class from the latency of the log. It reads no clock.
//!
//! The *baseline* is the log's mean sync while no class is above its floor. Each period in which the
//! log is much slower than that cuts the rates of the classes that worked. Each other period raises
//! the rates of those that wanted more. So no setting has to say how fast the disk is.
//! If the baseline gets old, every class is held to its floor for one period, which is a *probe*.
//! See journal/decisions/125-one-scheduler-for-the-disk.md.

use std::time::{Duration, Instant};

use crate::class::{CLASSES, Class};

/// This stands for no limit.
const RATE_MAX: f64 = (8_u64 << 30) as f64;
const PERIOD: Duration = Duration::from_millis(100);
/// After this long without a sync there is nothing to yield to.
const BUSY_TIME: Duration = Duration::from_secs(2);
/// The log is slow if its mean sync takes this multiple of the baseline, plus these seconds.
const SLOW: (f64, f64) = (1.3, 200e-6);
/// The weight of one period in the baseline. A probe has more, because probes are rare.
const BASELINE_WEIGHT: f64 = 0.125;
const PROBE_WEIGHT: f64 = 0.5;
const BASELINE_AGE_MAX: Duration = Duration::from_secs(3);
/// A class wants more once it uses this share of its rate.
const USED_SHARE: f64 = 0.7;
/// A class may have begun late in a period. So its rate is cut from no less than this share.
const USED_SHARE_MIN: f64 = 0.25;
/// In each idle period, a class's rate returns to its resting one by this share of their ratio.
const RETURN_SHARE: f64 = 0.02;
/// As its urgency nears 1, a class's floor rises to this multiple.
const URGENT_FLOOR: f64 = 64.0;
/// A catch-up that is slower than the writes never ends. So its floor is this multiple of their rate.
const CATCH_UP_FLOOR: f64 = 1.5;

/// What the log has done since it was opened, and where this member stands.
#[derive(Clone, Copy, Debug, Default)]
pub struct Observation {
    /// How many syncs of entries have ended.
    pub syncs: u64,
    /// The time that they took, and that the one in progress has taken so far.
    pub sync_time: Duration,
    /// The bytes that they made durable.
    pub synced_bytes: u64,
    /// Whether this member is catching up, so that no commit waits for its log.
    pub is_behind: bool,
    /// Whether it is [this member's turn](crate::has_turn).
    pub has_turn: bool,
}

#[derive(Debug)]
pub(crate) struct Paces {
    rates: [f64; CLASSES],
    urgencies: [f32; CLASSES],
    /// In seconds.
    baseline: Option<f64>,
    baseline_at: Instant,
    log_bytes_per_sec: f64,
    latest: Observation,
    busy_until: Instant,
    period: PeriodStart,
}

#[derive(Clone, Copy, Debug)]
struct PeriodStart {
    at: Instant,
    log: Observation,
    served: [f64; CLASSES],
}

impl Paces {
    pub fn new(now: Instant) -> Self {
        let latest = Observation::default();
        Self {
            rates: Class::ALL.map(|class| class.terms().resting),
            urgencies: [0.0; CLASSES],
            baseline: None,
            baseline_at: now,
            log_bytes_per_sec: 0.0,
            latest,
            busy_until: now,
            period: PeriodStart { at: now, log: latest, served: [0.0; CLASSES] },
        }
    }

    pub fn set_urgency(&mut self, class: Class, urgency: f32) {
        self.urgencies[class as usize] = urgency;
    }

    pub fn is_exempt(&self, class: Class) -> bool {
        self.urgencies[class as usize] >= 1.0
    }

    /// The bytes a second that a class may have now.
    pub fn limit(&self, class: Class, now: Instant) -> f64 {
        let Observation { is_behind, has_turn, .. } = self.latest;
        let is_quiet = now >= self.busy_until;
        if is_quiet || self.is_exempt(class) || (is_behind && class.serves_catching_up()) {
            RATE_MAX
        } else if is_behind || self.is_probe(&self.period) || (class.takes_turns() && !has_turn) {
            self.floor(class)
        } else {
            self.floor(class).max(self.rates[class as usize])
        }
    }

    fn is_probe(&self, period: &PeriodStart) -> bool {
        period.at > self.baseline_at + BASELINE_AGE_MAX
    }

    fn floor(&self, class: Class) -> f64 {
        let floor = class.terms().floor * URGENT_FLOOR.powf(self.urgencies[class as usize].into());
        if class == Class::Member {
            floor.max(CATCH_UP_FLOOR * self.log_bytes_per_sec)
        } else {
            floor
        }
    }

    /// `served` has the bytes that each class has been allowed so far.
    pub fn observe(&mut self, log: Observation, served: [f64; CLASSES], now: Instant) {
        if log.sync_time > self.latest.sync_time {
            self.busy_until = now + BUSY_TIME;
        }
        let before = std::mem::replace(&mut self.latest, log);
        let (start, next) = (self.period, PeriodStart { at: now, log, served });
        let length = now.saturating_duration_since(start.at);
        // A period is judged only if the same rules held all through it.
        let is_changed = (log.is_behind, log.has_turn) != (before.is_behind, before.has_turn);
        if length < PERIOD && !is_changed {
            return;
        }
        self.period = next;
        if length >= PERIOD / 2 && !start.log.is_behind {
            self.judge(&start, &next, length.as_secs_f64());
        }
    }

    fn judge(&mut self, start: &PeriodStart, end: &PeriodStart, seconds: f64) {
        let used =
            |class: Class| (end.served[class as usize] - start.served[class as usize]) / seconds;
        self.log_bytes_per_sec = (end.log.synced_bytes - start.log.synced_bytes) as f64 / seconds;
        let sync_time = end.log.sync_time.saturating_sub(start.log.sync_time);
        let mean = sync_time.as_secs_f64() / (end.log.syncs - start.log.syncs).max(1) as f64;
        let is_slow = self.baseline.is_some_and(|baseline| mean > baseline * SLOW.0 + SLOW.1);

        let is_at_floor = |class: Class| used(class) * USED_SHARE <= self.floor(class);
        if self.is_probe(start) {
            return self.update_baseline(mean, PROBE_WEIGHT, end.at);
        } else if self.baseline.is_none() || Class::ALL.into_iter().all(is_at_floor) {
            self.update_baseline(mean, BASELINE_WEIGHT, end.at);
        }

        for class in Class::ALL {
            let (terms, used, rate) = (class.terms(), used(class), &mut self.rates[class as usize]);
            if used == 0.0 {
                *rate *= (terms.resting / *rate).powf(RETURN_SHARE);
            } else if class.takes_turns() && !start.log.has_turn {
                continue;
            } else if is_slow {
                *rate = used.clamp(*rate * USED_SHARE_MIN, *rate) * terms.cut;
            } else if used >= *rate * USED_SHARE {
                *rate *= terms.growth;
            }
            *rate = rate.clamp(terms.floor, RATE_MAX);
        }
    }

    /// `mean` is zero if the period had no sync.
    fn update_baseline(&mut self, mean: f64, weight: f64, now: Instant) {
        self.baseline_at = now;
        if mean > 0.0 {
            let baseline = self.baseline.get_or_insert(mean);
            // One stall must not make a slow log look normal for long.
            *baseline += (mean.min(*baseline * 4.0) - *baseline) * weight;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MB: f64 = 1e6;
    const TICK: Duration = Duration::from_millis(25);

    /// A disk whose syncs take longer as its bandwidth is used up, under a log of 70 MB/s.
    struct Run {
        paces: Paces,
        log: Observation,
        served: [f64; CLASSES],
        now: Instant,
        disk_mb: f64,
        idle_sync_seconds: f64,
    }

    /// The MB/s of each class, and the log's mean sync as a multiple of an undisturbed one.
    type Outcome = ([f64; CLASSES], f64);

    impl Run {
        fn on_disk_of(disk_mb: f64) -> Self {
            let (now, log) = (Instant::now(), Observation { has_turn: true, ..Default::default() });
            let (paces, served) = (Paces::new(now), [0.0; CLASSES]);
            let mut run = Self { paces, log, served, now, disk_mb, idle_sync_seconds: 0.7e-3 };
            run.greedy(&[], 1);
            run
        }

        fn sync_seconds(&self, background_mb: f64) -> f64 {
            self.idle_sync_seconds / (1.0 - (70.0 + background_mb) / self.disk_mb).max(0.05)
        }

        fn greedy(&mut self, classes: &[Class], seconds: u32) -> Outcome {
            let (served, log) = (self.served, self.log);
            for _ in 0..seconds * 40 {
                let wanted: f64 = classes.iter().map(|it| self.paces.limit(*it, self.now)).sum();
                let got = wanted.min((self.disk_mb - 70.0) * MB);
                for class in classes {
                    let rate = self.paces.limit(*class, self.now) * got / wanted;
                    self.served[*class as usize] += rate * TICK.as_secs_f64();
                }
                let sync = Duration::from_secs_f64(self.sync_seconds(got / MB));
                self.log.syncs += 10;
                self.log.sync_time += 10 * sync;
                self.log.synced_bytes += (70.0 * MB * TICK.as_secs_f64()) as u64;
                self.now += TICK;
                self.paces.observe(self.log, self.served, self.now);
            }
            let rate = |at: usize| (self.served[at] - served[at]) / f64::from(seconds) / MB;
            let time = self.log.sync_time.saturating_sub(log.sync_time).as_secs_f64();
            let mean = time / (self.log.syncs - log.syncs) as f64;
            (std::array::from_fn(rate), mean / self.sync_seconds(0.0))
        }

        fn is_at_floor(&self, class: Class) -> bool {
            self.paces.limit(class, self.now) <= class.terms().floor
        }

        fn is_unlimited(&self, class: Class) -> bool {
            self.paces.limit(class, self.now) >= RATE_MAX
        }
    }

    #[test]
    fn a_backup_gets_what_the_disk_has_to_spare_and_slows_the_log_little() {
        for (disk_mb, backup_mb_min) in [(2000.0, 560.0), (400.0, 70.0), (125.0, 16.0)] {
            let mut run = Run::on_disk_of(disk_mb);
            run.greedy(&[Class::Backup], 2);
            let (rates, slowdown) = run.greedy(&[Class::Backup], 5);
            assert!(rates[Class::Backup as usize] > backup_mb_min, "{disk_mb}: {rates:?}");
            assert!(slowdown < 2.5, "{disk_mb}: {slowdown}");
        }
    }

    #[test]
    fn the_others_yield_to_a_member_but_keep_their_floors() {
        let (mut run, classes) = (Run::on_disk_of(2000.0), Class::ALL);
        run.greedy(&classes, 10);
        let (rates, _) = run.greedy(&classes, 10);
        assert!(rates[Class::Member as usize] > 350.0, "{rates:?}");
        assert!(classes.iter().all(|it| rates[*it as usize] * MB > it.terms().floor * 0.99));
    }

    #[test]
    fn a_catch_up_gains_on_the_writes_however_much_that_slows_the_log() {
        let (rates, _) = Run::on_disk_of(200.0).greedy(&[Class::Member], 10);
        assert!(rates[Class::Member as usize] > 100.0, "{rates:?}");
    }

    #[test]
    fn a_disk_that_has_become_slower_for_good_is_used_again() {
        let mut run = Run::on_disk_of(2000.0);
        run.idle_sync_seconds *= 5.0;
        run.greedy(&[Class::Backup], 10);
        assert!(run.greedy(&[Class::Backup], 1).0[Class::Backup as usize] > 200.0);
    }

    #[test]
    fn out_of_turn_a_collector_keeps_to_its_floor_until_it_is_urgent() {
        let mut run = Run::on_disk_of(2000.0);
        run.log.has_turn = false;
        run.greedy(&[Class::Collection], 1);
        assert!(run.is_at_floor(Class::Collection) && !run.is_at_floor(Class::Backup));
        run.paces.set_urgency(Class::Collection, 0.5);
        assert!(!run.is_at_floor(Class::Collection) && !run.is_unlimited(Class::Collection));
        run.paces.set_urgency(Class::Collection, 1.0);
        assert!(run.is_unlimited(Class::Collection));
    }

    #[test]
    fn a_member_that_is_behind_spends_its_disk_on_catching_up_and_a_quiet_one_limits_nothing() {
        let mut run = Run::on_disk_of(125.0);
        run.log.is_behind = true;
        run.greedy(&Class::ALL, 1);
        assert!(run.is_unlimited(Class::Member) && run.is_unlimited(Class::State));
        assert!(run.is_at_floor(Class::Collection) && run.is_at_floor(Class::Backup));
        run.now += BUSY_TIME;
        assert!(Class::ALL.into_iter().all(|class| run.is_unlimited(class)));
    }
}
