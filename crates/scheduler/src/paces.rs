//! Sets the rate of each class from the latency of the log's syncs, and of commits. It reads no clock.
//!
//! Each period in which either is much slower than its [`Baseline`] cuts the rates of the classes that
//! worked. Each other period raises the rates of those that wanted more. So no setting has to say how
//! fast the disk is. Commits also show when the work takes cores or a link that the writes need.
//!
//! The syncs' baseline is learnt while no class is above its floor. If it gets old, every class is held to
//! its floor for one period, which is a *probe*. The commits' baseline is learnt in [lulls](Phase). A lull
//! that is slow too shows that the work was not to blame, and undoes the cuts since the last one.
//! See journal/decisions/125-one-scheduler-for-the-disk.md and 150-what-upkeep-adds.md.

use std::time::{Duration, Instant};

use crate::baseline::Baseline;
use crate::class::{CLASSES, Class};
use crate::turns::Phase;

/// This stands for no limit.
const RATE_MAX: f64 = (8_u64 << 30) as f64;
const PERIOD: Duration = Duration::from_millis(100);
/// After this long without a sync there is nothing to yield to.
const BUSY_TIME: Duration = Duration::from_secs(2);
/// Syncs and commits are slow beyond these multiples of their baselines.
const SLOW_SYNC: f64 = 1.3;
const SLOW_COMMIT: f64 = 1.1;
/// A proof keeps only one follower busy, and would take nine minutes for 2 TB at its floor. So while commits can do
/// without that follower, it yields only to syncs that are slower by this many seconds more, as on a saturated disk.
const PROOF_MARGIN: f64 = 2e-3;
const BASELINE_AGE_MAX: Duration = Duration::from_secs(3);
/// A class wants more once it uses this share of its rate.
const USED_SHARE: f64 = 0.7;
/// A class may have begun late in a period. So its rate is cut from no less than this share.
const USED_SHARE_MIN: f64 = 0.25;
/// In each idle period, a class's rate returns to its resting one by this share of their ratio.
const RETURN_SHARE: f64 = 0.02;
/// A catch-up that is slower than the writes never ends, and such a recheck lets the log grow. So the floor of each is
/// this multiple of their rate.
const CATCH_UP_FLOOR: f64 = 1.5;
/// Neither does a large backup. So only a slow log, and no slow commit, holds one below this multiple of the writes' rate.
/// At the peak, 2 TB then take four to five hours. A leader sends four times that rate, so a member's link has the room.
const BACKUP_OVER_WRITES: f64 = 3.0;

/// What the log has done since it was opened, and where this member stands.
#[derive(Clone, Copy, Debug, Default)]
pub struct Observation {
    /// How many syncs of entries have ended.
    pub syncs: u64,
    /// The time that they took, and that the one in progress has taken so far.
    pub sync_time: Duration,
    /// The bytes that they made durable.
    pub synced_bytes: u64,
    /// In how many of the intervals between two observations an entry has committed.
    pub commit_intervals: u64,
    /// The sum, over those, of the longest time from an entry's arrival to its commit.
    pub commit_time: Duration,
    /// How many members share the sending of a state.
    pub donors: usize,
    /// Whether the voters that have a state make a majority without this member, which does not lead.
    pub is_spare: bool,
    /// The cluster's phase.
    pub phase: Phase,
    /// Whether this member is catching up, so that no commit waits for its log.
    pub is_behind: bool,
    /// Whether it is [this member's turn](crate::has_turn).
    pub has_turn: bool,
}

#[derive(Debug)]
pub(crate) struct Paces {
    rates: [f64; CLASSES],
    urgencies: [f32; CLASSES],
    least_rates: [f64; CLASSES],
    rates_at_lull: [f64; CLASSES],
    commits: Baseline,
    syncs: Baseline,
    /// When `syncs` last learnt.
    baseline_at: Instant,
    log_bytes_per_sec: f64,
    /// Whether transfers and old log have outrun the writes in the last period. Standbys then get what is left.
    is_member_catching_up: bool,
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
            least_rates: [0.0; CLASSES],
            rates_at_lull: [0.0; CLASSES],
            commits: Baseline::default(),
            syncs: Baseline::default(),
            baseline_at: now,
            log_bytes_per_sec: 0.0,
            is_member_catching_up: false,
            latest,
            busy_until: now,
            period: PeriodStart { at: now, log: latest, served: [0.0; CLASSES] },
        }
    }

    pub fn set_urgency(&mut self, class: Class, urgency: f32) {
        self.urgencies[class as usize] = urgency;
    }

    pub fn set_least_rate(&mut self, class: Class, bytes_per_sec: f64) {
        self.least_rates[class as usize] = bytes_per_sec;
    }

    pub fn is_exempt(&self, class: Class) -> bool {
        self.urgencies[class as usize] >= 1.0
    }

    /// The bytes a second that a class may have now.
    pub fn limit(&self, class: Class, now: Instant) -> f64 {
        let Observation { is_behind, has_turn, phase, .. } = self.latest;
        let is_held = (class.takes_turns() && !has_turn)
            || (class.yields_to_commits() && phase != Phase::Work);
        let is_quiet = now >= self.busy_until;
        if is_quiet || self.is_exempt(class) || (is_behind && class.serves_catching_up()) {
            RATE_MAX
        } else if is_behind || self.is_probe(&self.period) || is_held {
            self.floor(class)
        } else {
            self.floor(class).max(self.rates[class as usize])
        }
    }

    fn is_probe(&self, period: &PeriodStart) -> bool {
        period.at > self.baseline_at + BASELINE_AGE_MAX
    }

    fn floor(&self, class: Class) -> f64 {
        let urgency = self.urgencies[class as usize].into();
        let floor = class.terms().floor * class.urgent_floor().powf(urgency);
        let floor = floor.max(self.least_rates[class as usize]);
        let catch_up = CATCH_UP_FLOOR * self.log_bytes_per_sec;
        match class {
            Class::OldLog | Class::Recheck | Class::Proof => floor.max(catch_up),
            Class::Feed if !self.is_member_catching_up => floor.max(catch_up),
            Class::Member => floor.max(catch_up / self.latest.donors.max(1) as f64),
            _ => floor,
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
        let rules = |it: Observation| (it.is_behind, it.has_turn, it.phase);
        let is_changed = rules(log) != rules(before);
        if length < PERIOD && !is_changed {
            return;
        }
        self.period = next;
        if length >= PERIOD / 2 && !start.log.is_behind && start.log.phase != Phase::Settling {
            self.judge(&start, &next, length.as_secs_f64());
        }
    }

    fn judge(&mut self, start: &PeriodStart, end: &PeriodStart, seconds: f64) {
        let used =
            |class: Class| (end.served[class as usize] - start.served[class as usize]) / seconds;
        self.log_bytes_per_sec = (end.log.synced_bytes - start.log.synced_bytes) as f64 / seconds;
        self.is_member_catching_up =
            used(Class::OldLog) + used(Class::Member) > self.log_bytes_per_sec;
        let (from, to) = (start.log, end.log);
        let mean = |time: Duration, count: u64| time.as_secs_f64() / count.max(1) as f64;
        let sync = mean(to.sync_time.saturating_sub(from.sync_time), to.syncs - from.syncs);
        let commit = mean(
            to.commit_time.saturating_sub(from.commit_time),
            to.commit_intervals - from.commit_intervals,
        );
        let (is_log_slow, are_commits_slow) =
            (self.syncs.finds_slow(sync, SLOW_SYNC), self.commits.finds_slow(commit, SLOW_COMMIT));
        let is_disk_saturated = self.syncs.finds_slow(sync - PROOF_MARGIN, SLOW_SYNC);

        let (is_probe, is_lull) = (self.is_probe(start), from.phase == Phase::Lull);
        let is_at_floor = |class: Class| used(class) * USED_SHARE <= self.floor(class);
        if is_probe || !self.syncs.is_known() || Class::ALL.into_iter().all(is_at_floor) {
            self.syncs.learn(sync);
            self.baseline_at = end.at;
        }
        if is_lull {
            self.commits.learn(commit);
            self.end_lull(is_log_slow || are_commits_slow);
        }
        if is_probe || is_lull {
            return;
        }

        for class in Class::ALL {
            let (terms, used, rate) = (class.terms(), used(class), &mut self.rates[class as usize]);
            let is_outpaced =
                class == Class::Backup && *rate < BACKUP_OVER_WRITES * self.log_bytes_per_sec;
            let is_slowing = if class == Class::Proof && to.is_spare {
                is_disk_saturated
            } else {
                is_log_slow || (are_commits_slow && class.yields_to_commits() && !is_outpaced)
            };
            if used == 0.0 {
                *rate *= (terms.resting / *rate).powf(RETURN_SHARE);
            } else if class.takes_turns() && !start.log.has_turn {
                continue;
            } else if is_slowing {
                *rate = used.clamp(*rate * USED_SHARE_MIN, *rate) * terms.cut;
            } else if used >= *rate * USED_SHARE {
                *rate *= terms.growth;
            }
            *rate = rate.clamp(terms.floor, RATE_MAX);
        }
    }

    fn end_lull(&mut self, was_slow: bool) {
        for class in Class::ALL.into_iter().filter(|class| class.yields_to_commits()) {
            let at = class as usize;
            if was_slow {
                self.rates[at] = self.rates[at].max(self.rates_at_lull[at]);
            }
            self.rates_at_lull[at] = self.rates[at];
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
        /// The commits take twice as long beside this many MB/s of background work, which takes their cores.
        crowding_mb: f64,
        /// What a busy host multiplies all times by, in each successive period.
        noise: &'static [f64],
        ticks: u32,
    }

    /// The MB/s of each class, and the log's mean sync as a multiple of an undisturbed one.
    type Outcome = ([f64; CLASSES], f64);

    impl Run {
        fn on_disk_of(disk_mb: f64) -> Self {
            let (now, log) = (Instant::now(), Observation { has_turn: true, ..Default::default() });
            let (paces, served) = (Paces::new(now), [0.0; CLASSES]);
            let mut run = Self {
                paces,
                log,
                served,
                now,
                disk_mb,
                idle_sync_seconds: 0.7e-3,
                crowding_mb: f64::INFINITY,
                noise: &[1.0],
                ticks: 0,
            };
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
                let noise = self.noise[self.ticks as usize / 4 % self.noise.len()];
                let sync = Duration::from_secs_f64(self.sync_seconds(got / MB) * noise);
                self.log.commit_intervals += 1;
                self.log.commit_time +=
                    Duration::from_secs_f64(2e-3 * noise * (1.0 + got / MB / self.crowding_mb));
                self.ticks += 1;
                self.log.phase = Phase::at(std::time::UNIX_EPOCH + TICK * self.ticks);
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
        let mut classes = Class::ALL.to_vec();
        for first in [Class::OldLog, Class::Member] {
            let mut run = Run::on_disk_of(2000.0);
            run.greedy(&classes, 10);
            let (rates, _) = run.greedy(&classes, 10);
            assert!(rates[first as usize] > 350.0, "{rates:?}");
            assert!(classes.iter().all(|it| rates[*it as usize] * MB > it.terms().floor * 0.99));
            classes.retain(|class| *class != first);
        }
    }

    #[test]
    fn a_catch_up_gains_on_the_writes_however_much_that_slows_the_log() {
        for class in [Class::OldLog, Class::Member] {
            let (rates, _) = Run::on_disk_of(200.0).greedy(&[class], 10);
            assert!(rates[class as usize] > 100.0, "{rates:?}");
        }
    }

    #[test]
    fn a_recheck_lets_the_log_be_trimmed_faster_than_it_grows() {
        let (rates, _) = Run::on_disk_of(200.0).greedy(&[Class::Recheck], 10);
        assert!(rates[Class::Recheck as usize] > 100.0, "{rates:?}");
    }

    #[test]
    fn a_transfer_yields_to_slow_commits_beside_a_quick_log_and_old_log_does_not() {
        let rate = |class: Class| {
            let mut run = Run { crowding_mb: 300.0, ..Run::on_disk_of(4000.0) };
            run.log.donors = 3;
            run.greedy(&[class], 10);
            run.greedy(&[class], 10).0[class as usize]
        };
        assert!((70.0..150.0).contains(&rate(Class::Member)), "{}", rate(Class::Member));
        assert!(rate(Class::OldLog) > 560.0);
    }

    #[test]
    fn only_a_slow_log_keeps_a_backup_from_outrunning_the_writes() {
        let rate_on = |disk_mb| rate_beside_slow_commits(Class::Backup, disk_mb, false);
        assert!((160.0..240.0).contains(&rate_on(4000.0)), "{}", rate_on(4000.0));
        assert!(rate_on(300.0) < 150.0, "{}", rate_on(300.0));
    }

    #[test]
    fn a_proof_takes_most_of_a_spare_members_disk_and_little_of_any_other() {
        let rate = |disk_mb, is_spare| rate_beside_slow_commits(Class::Proof, disk_mb, is_spare);
        assert!((500.0..850.0).contains(&rate(1000.0, true)), "{}", rate(1000.0, true));
        assert!(rate(4000.0, false) < 150.0, "{}", rate(4000.0, false));
    }

    #[test]
    fn a_standby_that_is_behind_is_fed_faster_than_the_writes_however_slow_the_commits_are() {
        let rate = rate_beside_slow_commits(Class::Feed, 4000.0, false);
        assert!(rate > 100.0, "{rate}");
    }

    fn rate_beside_slow_commits(class: Class, disk_mb: f64, is_spare: bool) -> f64 {
        let mut run = Run { crowding_mb: 1.0, ..Run::on_disk_of(disk_mb) };
        run.log.is_spare = is_spare;
        run.greedy(&[], 10);
        run.greedy(&[class], 10);
        run.greedy(&[class], 10).0[class as usize]
    }

    #[test]
    fn the_donors_together_send_faster_than_the_writes_however_slow_the_commits_are() {
        for donors in 1..=4 {
            let mut run = Run { crowding_mb: 1.0, ..Run::on_disk_of(4000.0) };
            run.log.donors = donors;
            run.greedy(&[], 10);
            run.greedy(&[Class::Member], 2);
            let rate = run.greedy(&[Class::Member], 1).0[Class::Member as usize];
            assert!(rate * donors as f64 > 100.0, "{donors}: {rate}");
        }
    }

    #[test]
    fn a_host_that_steals_time_costs_a_backup_little() {
        let mut run = Run::on_disk_of(2000.0);
        run.noise = &[1.0, 2.2, 1.2, 3.0, 1.5, 1.1, 2.6, 1.8, 1.0, 3.5, 2.0, 1.3, 2.4];
        run.greedy(&[Class::Backup], 10);
        let rate = run.greedy(&[Class::Backup], 60).0[Class::Backup as usize];
        assert!(rate > 400.0, "{rate}");
    }

    #[test]
    fn a_lull_that_is_slow_too_undoes_the_cuts() {
        let mut run = Run::on_disk_of(2000.0);
        run.greedy(&[Class::Backup], 20);
        run.noise = &[4.0];
        run.greedy(&[Class::Backup], 2);
        assert!(run.paces.limit(Class::Backup, run.now) > 400.0 * MB);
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
    fn a_class_gets_its_least_rate_out_of_turn_and_on_a_slow_disk() {
        let mut run = Run::on_disk_of(125.0);
        run.log.has_turn = false;
        run.paces.set_least_rate(Class::Scrub, 40.0 * MB);
        assert_eq!(run.greedy(&[Class::Scrub], 5).0[Class::Scrub as usize].round() as u32, 40);
        run.paces.set_least_rate(Class::Scrub, 0.0);
        assert!(run.is_at_floor(Class::Scrub));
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
