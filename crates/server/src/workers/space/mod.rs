//! Watches the free space on the node's disk, so that a full disk is an ordinary state.
//!
//! There are three lines of defence.
//! 1. The *reserve* ([`budget`]). Near it, the log and the state give back what they can. Below
//!    it, the node raises the `NOSPACE` alarm, and puts are refused if no majority has room.
//! 2. The *ballast* ([`ballast`]), for when another program takes the reserve. It is released
//!    piece by piece, so that elections, deletes and snapshots can still be written. One
//!    [`account`] says who gets the last room, and entries that would not fit wait.
//! 3. If the log or the state fails all the same, for lack of space or of file descriptors, the node
//!    is *exhausted*. It treats that part as hung, and restarts in place once it can write again.
//!
//! A refused write also shows a [`quota`] that `statvfs` hides.
//! While there is plenty of space, some of it is spent on a longer log ([`retention`]).
//!
//! The measuring has a thread of its own, because even `statvfs` can hang.

mod account;
mod ballast;
mod budget;
mod quota;
mod retention;

use std::io;
use std::path::Path;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidemark_log::Log;
use tidemark_replica::Space;
use tidemark_store::{Store, Summary};
use tidemark_task::BackgroundTask;

use self::account::{Account, Caution, Need, WORKING_BYTES};
pub(crate) use self::ballast::Ballast;
use self::budget::Budget;
use self::quota::Quota;
use crate::config::Config;
use crate::mailbox::Mailbox;

/// The disk is measured again before writes at this rate could reach the reserve, within limits.
const FILL_BYTES_PER_SEC: f64 = 2e9;
const PAUSE_MIN_WHILE_FILLING: Duration = Duration::from_millis(2);
const PAUSE_MIN: Duration = Duration::from_millis(20);
const PAUSE_MAX: Duration = Duration::from_millis(200);
/// A sweep goes on between two measurements, and writes less than this in a second.
const SWEEP_AHEAD_BYTES: u64 = 32 << 20;
/// How often the state is asked to give space back.
const RECLAIM_INTERVAL: Duration = Duration::from_secs(1);
/// Once space was short, it is given back for this much longer. Otherwise the work would stop as
/// soon as the reserve was out of sight, and most of what a large delete frees would stay taken.
const RECLAIM_AFTERWARDS: Duration = Duration::from_secs(30);
/// A quota is measured at most this often after refused writes, and at least this often during the alarm.
const TRIAL_PAUSE_MIN: Duration = Duration::from_millis(200);
const TRIAL_PAUSE_MAX: Duration = Duration::from_secs(5);
/// An exhausted node restarts no sooner than this after its last start.
const UPTIME_MIN: Duration = Duration::from_secs(2);

/// What the measuring thread reports to the driver.
pub(crate) enum SpaceEvent {
    /// The level of free space has changed, or the log's room has been measured. The driver must act on
    /// this at once, because a fast disk can fill a small reserve in less than one tick.
    Measured,
    /// The node was exhausted, and now has the space and the file descriptors to start again.
    RoomFound,
}

/// One measurement of the disk.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Reading {
    pub space: Space,
    pub free_bytes: u64,
    pub reserve_bytes: u64,
    /// The part of the reserve that a fetch heeds. The rest is for the very tables that it replaces.
    base_reserve_bytes: u64,
    /// The ballast, if the state's disk has it and a state that only a fetch can shrink. Otherwise 0.
    ballast_for_fetch_bytes: u64,
    /// Whether the [`account`] keeps the room for a fetch.
    has_room_for_fetch: bool,
    /// The free space that would refill the ballast and end the alarm.
    all_range_tombstone_bytes: u64,
    /// The free space that would refill the ballast and leave the reserve.
    no_alarm_bytes: u64,
    /// The free space that would refill the ballast and leave the disk ample.
    ample_bytes: u64,
    /// The free space where the state is. The log may be on another disk, with less.
    state_free_bytes: u64,
    /// The size of a copy of this node's state.
    copy_bytes: u64,
    /// The most that a fetch could bring, with half of the ballast.
    fetch_room_bytes: u64,
    /// The most missed log that could fit, with half of the ballast. It includes one segment, because the
    /// leader counts in whole ones.
    missed_log_bytes_max: u64,
    /// See [`Account::log_room_bytes_max`].
    log_room_bytes_max: u64,
    /// How much the log may take until the next measurement, if the node has raised the alarm.
    pub log_room_bytes: Option<u64>,
    /// How much log the disk can afford beyond `--log-retain`. It is 0 if that flag is set.
    pub extra_log_bytes: u64,
    /// See [`retention::log_outweighs_state`].
    pub log_outweighs_state: bool,
}

impl Reading {
    /// Returns how long to wait before the next measurement, given the one before this.
    ///
    /// Whatever is written during the pause can come out of the reserve. So a disk that is filling
    /// up is measured more and more often as it nears its reserve.
    fn pause_after(self, previous: Self) -> Duration {
        let is_filling = self.space.has_room_for_puts() && self.free_bytes < previous.free_bytes;
        let pause_min = if is_filling { PAUSE_MIN_WHILE_FILLING } else { PAUSE_MIN };
        let headroom = self.free_bytes.saturating_sub(self.reserve_bytes);
        Duration::from_secs_f64(headroom as f64 / FILL_BYTES_PER_SEC).clamp(pause_min, PAUSE_MAX)
    }

    /// Whether the log that this node has missed cannot fit, by the summary of the `leaders_state`.
    ///
    /// The leader counts its log in whole segments, so that test lets too much pass. The missed values that are still live
    /// are never more than the missed log. A node that spent its ballast on those could still help no commit.
    pub fn lacks_room_for_log(self, leaders_state: Summary) -> bool {
        leaders_state.log_bytes.is_some_and(|log_bytes| {
            log_bytes > self.missed_log_bytes_max
                || leaders_state.later_bytes > self.log_room_bytes_max
        })
    }

    /// The reserve of which a fetch must leave a quarter free.
    ///
    /// A damaged state can give up neither garbage nor history, so only a fetch frees that space. The ballast
    /// then counts towards the quarter. Enough is left that the fetch does not release any of it.
    /// If the account keeps the room for the fetch, no entry can take it meanwhile, so the least reserve will do.
    pub fn fetch_reserve_bytes(self) -> u64 {
        let uncovered = self.base_reserve_bytes.saturating_sub(4 * self.ballast_for_fetch_bytes);
        let uncovered = if self.has_room_for_fetch { 0 } else { uncovered };
        uncovered.max(8 * WORKING_BYTES).min(self.base_reserve_bytes)
    }

    /// How much more free space the node needs to end its alarm, if it has raised one, and to take the
    /// `missed_bytes` of the log or the `unfit_bytes` of a checkpoint and keep its reserve.
    ///
    /// Catching up holds some values twice for a moment, which can raise the alarm again. If that alarm
    /// `refuses_puts` for the whole cluster, the node asks for enough to end it once more.
    pub fn room_needed_bytes(
        self,
        missed_bytes: u64,
        unfit_bytes: Option<u64>,
        refuses_puts: bool,
    ) -> u64 {
        let has_alarm = !self.space.has_room_for_puts();
        let left_bytes =
            if refuses_puts && missed_bytes > 0 { self.ample_bytes } else { self.no_alarm_bytes };
        let wanted_bytes =
            self.all_range_tombstone_bytes.max(left_bytes.saturating_add(missed_bytes));
        let for_alarm = has_alarm.then(|| wanted_bytes.saturating_sub(self.free_bytes));
        let for_state = unfit_bytes.map(|bytes| {
            bytes
                .saturating_add(self.all_range_tombstone_bytes)
                .saturating_sub(self.state_free_bytes)
        });
        for_alarm.max(for_state).unwrap_or(0)
    }

    /// What the operator should know, if the disk is nearly full.
    pub fn warning(self) -> Option<String> {
        let (free, reserve) = (self.free_bytes >> 20, self.reserve_bytes >> 20);
        let consequence = match self.space {
            Space::Ample => return None,
            Space::Tight => "it keeps no log for lagging followers or watchers",
            Space::Low | Space::Critical => "it has raised the NOSPACE alarm",
        };
        Some(format!(
            "its disk has {free} MiB free and its reserve is {reserve} MiB, so {consequence}. \
             Delete keys or make room"
        ))
    }
}

/// The handle on the measuring thread, which ends when this is dropped. No method waits for the disk.
#[derive(Default)]
pub(crate) struct SpaceMonitor {
    latest: Mutex<Reading>,
    is_exhausted: AtomicBool,
    /// The size of the fetch for which this full disk makes room, if there is one.
    freeing_bytes: Mutex<Option<u64>>,
    overdue_append_bytes: Mutex<Option<u64>>,
}

impl SpaceMonitor {
    /// Measures once, and then starts the thread.
    pub fn start(
        config: &Config,
        log: &Arc<Log>,
        store: &Arc<Store>,
        events: Mailbox<SpaceEvent>,
    ) -> io::Result<Arc<Self>> {
        let monitor = Arc::new(Self::default());
        let mut worker = Worker {
            config: config.clone(),
            has_two_disks: !config.state_shares_the_log_disk(),
            ballast: Ballast::in_dir(&config.data_dir),
            caution: Caution::default(),
            quota: Quota::in_dir(&config.data_dir),
            tried_at: None,
            refused_writes: 0,
            log: Arc::downgrade(log),
            store: Arc::downgrade(store),
            events,
            started: Instant::now(),
            reclaim_at: Instant::now(),
            short_until: Instant::now(),
        };
        worker.measure(&monitor);
        worker.measure_quota_if_due(&monitor);
        let weak_monitor = Arc::downgrade(&monitor);
        let thread = BackgroundTask::<()>::spawn("disk-space", move |_| {
            while let Some(pause) = weak_monitor.upgrade().map(|monitor| worker.step(&monitor)) {
                thread::sleep(pause);
            }
        })?;
        // Nobody may wait for this thread, because it can hang on the disk.
        thread.detach();
        Ok(monitor)
    }

    pub fn latest(&self) -> Reading {
        *self.latest.lock()
    }

    /// Returns whether a fetch of the leader's state would fit, and would leave this full disk able to take entries
    /// again. That is so after deletes which come behind puts that cannot fit. The ballast then gives way to it.
    /// It also does if the fetch `is_needed`, because this node is behind the log in a cluster that takes only deletes.
    pub fn make_room_for(&self, leaders_state: Option<Summary>, is_needed: bool) -> bool {
        let disk = self.latest();
        let freeing_bytes = leaders_state.and_then(|it| {
            let (bytes, whole_bytes) =
                (it.later_bytes + it.table_bytes, it.value_bytes + it.table_bytes);
            let frees_enough = whole_bytes + disk.base_reserve_bytes / 2 <= disk.copy_bytes;
            ((frees_enough || is_needed) && bytes <= disk.fetch_room_bytes).then_some(bytes)
        });
        *self.freeing_bytes.lock() = freeing_bytes;
        freeing_bytes.is_some()
    }

    /// Notes that the log or the state has stopped for lack of space or of file descriptors.
    /// [`SpaceEvent::RoomFound`] follows once a restart would succeed.
    pub fn note_exhausted(&self) {
        self.is_exhausted.store(true, Relaxed);
    }

    /// Notes whether an append has waited too long for room. The ballast then gives way to it.
    pub fn note_overdue_append(&self, bytes: Option<u64>) {
        *self.overdue_append_bytes.lock() = bytes;
    }

    fn need(&self) -> Need {
        let overdue_bytes = *self.overdue_append_bytes.lock();
        if self.is_exhausted() {
            Need::Restart
        } else {
            overdue_bytes.map_or(Need::None, Need::Append)
        }
    }

    pub fn is_exhausted(&self) -> bool {
        self.is_exhausted.load(Relaxed)
    }

    /// Whether a lack of room may be keeping the node from taking or applying entries.
    pub fn is_full(&self) -> bool {
        let space = self.latest().space;
        space == Space::Critical || (self.is_exhausted() && !space.has_room_for_puts())
    }
}

struct Worker {
    config: Config,
    /// Whether the state is on another file system than the log, and so has to copy every value.
    has_two_disks: bool,
    ballast: Ballast,
    caution: Caution,
    quota: Quota,
    /// When the quota was last measured, and how many writes of the log had been refused by then.
    tried_at: Option<Instant>,
    refused_writes: u64,
    log: Weak<Log>,
    store: Weak<Store>,
    events: Mailbox<SpaceEvent>,
    started: Instant,
    reclaim_at: Instant,
    /// The store is told that space is short until this time.
    short_until: Instant,
}

impl Worker {
    /// Measures the disk, acts on the result, and returns how long to pause before the next step.
    fn step(&mut self, monitor: &SpaceMonitor) -> Duration {
        let previous = monitor.latest();
        self.measure(monitor);
        self.measure_quota_if_due(monitor);
        let reading = monitor.latest();
        if monitor.is_exhausted() && self.can_restart(reading) {
            self.events.post(SpaceEvent::RoomFound);
        }
        // Checkpoints are given up here, and a second's delay could cost the disk its reserve.
        let has_become_short = previous.space == Space::Ample && reading.space != Space::Ample;
        if has_become_short || Instant::now() >= self.reclaim_at {
            self.reclaim_at = Instant::now() + RECLAIM_INTERVAL;
            if let Some(Err(error)) = self.store.upgrade().map(|store| store.manage_space()) {
                tracing::debug!(%error, "cannot give space back yet");
            }
        }
        reading.pause_after(previous)
    }

    fn measure(&mut self, monitor: &SpaceMonitor) {
        let (Some(store), Some(log)) = (self.store.upgrade(), self.log.upgrade()) else { return };
        let (config, stats, log_stats) = (&self.config, store.stats(), log.stats());
        // The log is only borrowed, and measuring the disk can hang.
        drop(log);
        let state_disk =
            measure_disk(&config.state_dir()).map(|it| it.after(self.quota.hidden_bytes()));
        let log_disk =
            if self.has_two_disks { measure_disk(&config.log_dir()) } else { state_disk };
        let budget_of = |disk: Disk| {
            Budget::new(config.disk_reserve_bytes, config.segment_bytes, disk.size_bytes)
                .with_compaction(stats.compaction_space_bytes.max(stats.deletion_space_bytes))
        };
        // One disk may refuse links too, or be mounted twice.
        let copies_values = self.has_two_disks || stats.copies_values;
        let unwritten_bytes = if copies_values { stats.snapshot_space_bytes } else { 0 };
        let disks = log_disk.into_iter().chain(state_disk.map(|it| it.after(unwritten_bytes)));
        let Some(disk) = fullest(disks, budget_of) else { return };
        let (free_bytes, budget) = (disk.free_bytes, budget_of(disk));
        let state_free_bytes = state_disk.unwrap_or(disk).free_bytes;
        let freeing_bytes = monitor.freeing_bytes.lock().filter(|_| !self.has_two_disks);
        let awaits_fetch = !self.has_two_disks && Store::keeps_damaged_state(&config.state_dir());
        let fetch_bytes = freeing_bytes.map_or(0, |bytes| bytes + 2 * WORKING_BYTES);
        let spare_ballast_bytes = if self.has_two_disks { 0 } else { self.ballast.bytes() / 2 };

        let missing_bytes = self.ballast.missing_bytes(budget.ballast_bytes());
        let before = monitor.latest().space;
        let space = budget.classify(free_bytes.saturating_sub(missing_bytes), before);
        // During the alarm, the state may be counting on that room for a snapshot or a rewrite.
        if space.has_room_for_puts() && missing_bytes > 0 {
            self.ballast.fill(budget.ballast_bytes());
        }
        let needs_repair = space == Space::Critical && !self.has_two_disks;
        let account = Account {
            free_bytes,
            log_reserved_bytes: log_stats.reserved_bytes,
            ballast_bytes: self.ballast.bytes(),
            full_ballast_bytes: budget.ballast_bytes(),
            snapshot_bytes: stats.snapshot_space_bytes - unwritten_bytes,
            fetch_bytes,
            repair_bytes: if needs_repair { store.held_log_repair_bytes() } else { 0 },
        };
        let for_log = Account { free_bytes: log_disk.unwrap_or(disk).free_bytes, ..account };
        let need = monitor.need();
        if (space == Space::Critical || need != Need::None)
            && let Some(bytes) = self.caution.release(account, need, Instant::now())
        {
            self.ballast.release(bytes);
            // Under a quota, `statvfs` may not show what that has freed.
            self.tried_at = None;
        }
        // If the state copies what the log takes, its disk sets the pace. That stops no delete.
        let pace_bytes = if copies_values { free_bytes.max(2 * WORKING_BYTES) } else { u64::MAX };

        let was_short = Instant::now() < self.short_until;
        if space != Space::Ample {
            self.short_until = Instant::now() + RECLAIM_AFTERWARDS;
        }
        let trusted_bytes = self.caution.trusted_bytes(state_free_bytes, Instant::now());
        store.set_free_space(trusted_bytes, Instant::now() < self.short_until);
        let extra_log_bytes = self.extra_log_bytes(
            budget.spare_bytes(free_bytes),
            stats.disk_bytes,
            store.swept_log_bytes(),
        );
        let reading = Reading {
            space,
            free_bytes,
            reserve_bytes: budget.reserve_bytes(),
            base_reserve_bytes: budget.base_bytes(),
            all_range_tombstone_bytes: budget
                .all_range_tombstone_bytes()
                .saturating_add(missing_bytes),
            no_alarm_bytes: budget.reserve_bytes().saturating_add(missing_bytes),
            ample_bytes: budget.ample_bytes().saturating_add(missing_bytes),
            ballast_for_fetch_bytes: if awaits_fetch { self.ballast.bytes() } else { 0 },
            has_room_for_fetch: freeing_bytes.is_some(),
            state_free_bytes,
            copy_bytes: stats.copy_bytes,
            fetch_room_bytes: (state_free_bytes + spare_ballast_bytes)
                .saturating_sub(3 * WORKING_BYTES),
            missed_log_bytes_max: (for_log.free_bytes)
                .saturating_add(account.ballast_bytes / 2 + self.config.segment_bytes),
            log_room_bytes_max: for_log.log_room_bytes_max(),
            log_room_bytes: (!space.has_room_for_puts())
                .then(|| for_log.log_room_bytes().min(pace_bytes)),
            extra_log_bytes,
            log_outweighs_state: retention::log_outweighs_state(
                log_stats.log_bytes,
                stats.copy_bytes + stats.snapshot_space_bytes,
                config.segment_bytes,
            ),
        };
        *monitor.latest.lock() = reading;
        if let Some(log) = self.log.upgrade() {
            log.limit_segment_growth(for_log.segment_bytes_max());
            log.limit_reserved_segments(
                !copies_values && account.needs_sealed_segment(stats.buffered_blob_bytes),
            );
        }
        if space != before {
            self.log.upgrade().inspect(|log| log.set_short_of_space(space != Space::Ample));
            log_change(reading, before, was_short);
        }
        if space != before || reading.log_room_bytes.is_some() {
            self.events.post(SpaceEvent::Measured);
        }
    }

    /// Makes a trial after a refused write, and from time to time while a quota is the reason for the alarm.
    fn measure_quota_if_due(&mut self, monitor: &SpaceMonitor) {
        let reading = monitor.latest();
        let refused_writes = self.log.upgrade().map_or(0, |log| log.stats().refused_writes);
        let pause = if monitor.is_exhausted() || refused_writes > self.refused_writes {
            TRIAL_PAUSE_MIN
        } else if self.quota.is_suspected()
            && (self.tried_at.is_none() || !reading.space.has_room_for_puts())
        {
            TRIAL_PAUSE_MAX
        } else {
            return;
        };
        let dir = self.config.state_dir();
        if self.tried_at.is_none_or(|at| at.elapsed() >= pause)
            && let Some(shown_bytes) = free_bytes(&dir)
        {
            self.quota.measure(&dir, shown_bytes, reading.ample_bytes);
            (self.tried_at, self.refused_writes) = (Some(Instant::now()), refused_writes);
            self.measure(monitor);
        }
    }

    fn extra_log_bytes(&self, spare_bytes: u64, state_bytes: u64, swept_bytes: u64) -> u64 {
        let affordable = |useful_bytes| {
            retention::affordable_bytes(spare_bytes, useful_bytes, self.config.segment_bytes)
        };
        let for_sweeps =
            (swept_bytes + swept_bytes.min(SWEEP_AHEAD_BYTES)).min(affordable(u64::MAX));
        if !self.config.log_retain_follows_disk {
            return for_sweeps;
        }
        affordable(state_bytes).saturating_sub(self.config.log_retain_bytes).max(for_sweeps)
    }

    /// Whether an exhausted node could restart now. `statvfs` knows nothing of file descriptors, or of a quota on the
    /// log's own disk, so this also tries a write. The ballast gives way if that is refused.
    fn can_restart(&self, reading: Reading) -> bool {
        let is_writable = |dir: &Path| match quota::try_write(dir, WORKING_BYTES) {
            Ok(Some(_)) => {
                self.ballast.release_half();
                false
            }
            tried => tried.is_ok(),
        };
        reading.free_bytes >= WORKING_BYTES
            && self.started.elapsed() >= UPTIME_MIN
            && is_writable(&self.config.data_dir)
            && is_writable(&self.config.state_dir())
    }
}

/// One file system.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Disk {
    free_bytes: u64,
    size_bytes: u64,
}

impl Disk {
    /// The disk as it will be once the state has written what it holds in memory.
    ///
    /// A state that copies its values holds a segment of them or more, and then writes them all at once.
    /// If they counted only from then on, they could take the whole reserve before any put was refused.
    fn after(self, unwritten_bytes: u64) -> Self {
        Self { free_bytes: self.free_bytes.saturating_sub(unwritten_bytes), ..self }
    }
}

/// The disk that has the least free space for its reserve. A small one has a small reserve.
fn fullest(disks: impl Iterator<Item = Disk>, budget_of: impl Fn(Disk) -> Budget) -> Option<Disk> {
    let share =
        |disk: &Disk| disk.free_bytes as f64 / budget_of(*disk).reserve_bytes().max(1) as f64;
    disks.min_by(|one, other| share(one).total_cmp(&share(other)))
}

/// The free space of the file system that holds `dir`. Some report no size at all, which does not make them full.
pub(crate) fn free_bytes(dir: &Path) -> Option<u64> {
    measure_disk(dir).map(|disk| disk.free_bytes)
}

/// Measures the file system that holds `dir`.
fn measure_disk(dir: &Path) -> Option<Disk> {
    let disk = rustix::fs::statvfs(dir).ok().filter(|disk| disk.f_blocks > 0)?;
    Some(Disk {
        free_bytes: disk.f_bavail * disk.f_frsize,
        size_bytes: disk.f_blocks * disk.f_frsize,
    })
}

fn log_change(
    Reading { space, free_bytes, reserve_bytes, .. }: Reading,
    before: Space,
    was_short: bool,
) {
    match (before.has_room_for_puts(), space.has_room_for_puts()) {
        (true, false) => tracing::error!(
            free_bytes,
            reserve_bytes,
            "NOSPACE alarm: the disk is nearly full. Delete keys or make room"
        ),
        (false, true) => tracing::info!(free_bytes, "the NOSPACE alarm is over"),
        (true, true) if space == Space::Tight && !was_short => tracing::warn!(
            free_bytes,
            reserve_bytes,
            "the disk is near its reserve; dropping retained log and collecting garbage"
        ),
        _ => {}
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_asks_for_room_to_end_its_alarm_and_for_a_state_on_the_states_disk() {
        let disk = Reading {
            free_bytes: 10,
            state_free_bytes: 100,
            all_range_tombstone_bytes: 30,
            ..Reading::default()
        };
        let asked = |disk: Reading| {
            [None, Some(80), Some(200)].map(|it| disk.room_needed_bytes(0, it, false))
        };
        assert_eq!(asked(Reading { space: Space::Tight, ..disk }), [0, 10, 130]);
        assert_eq!(asked(Reading { space: Space::Low, ..disk }), [20, 20, 130]);
    }

    #[test]
    fn a_fetch_for_which_a_full_node_makes_room_is_not_refused_for_the_size_of_the_old_tables() {
        let disk = Reading {
            space: Space::Critical,
            state_free_bytes: 11 << 20,
            fetch_room_bytes: 16 << 20,
            base_reserve_bytes: 48 << 20,
            reserve_bytes: 273 << 20,
            has_room_for_fetch: true,
            copy_bytes: 75 << 20,
            ..Reading::default()
        };
        let (snapshot, table_bytes) = (tidemark_log::Index(1), 600 << 10);
        let state =
            Summary { snapshot, value_bytes: 0, later_bytes: 0, table_bytes, log_bytes: None };
        let monitor = SpaceMonitor { latest: disk.into(), ..SpaceMonitor::default() };
        assert!(monitor.make_room_for(Some(state), false));
        let plan = tidemark_store::FetchPlan {
            reserve_bytes: disk.fetch_reserve_bytes(),
            ..Default::default()
        };
        assert!(plan.room_for(table_bytes) <= disk.state_free_bytes);
    }

    #[test]
    fn a_fetch_that_frees_nothing_gets_room_only_if_it_is_needed_and_fits() {
        let disk = Reading { fetch_room_bytes: 10, copy_bytes: 10, ..Reading::default() };
        let monitor = SpaceMonitor { latest: disk.into(), ..SpaceMonitor::default() };
        let gets_room = |table_bytes, is_needed| {
            let snapshot = tidemark_log::Index(1);
            let state =
                Summary { snapshot, value_bytes: 5, later_bytes: 0, table_bytes, log_bytes: None };
            monitor.make_room_for(Some(state), is_needed)
        };
        assert!(gets_room(10, true) && !gets_room(10, false) && !gets_room(11, true));
    }

    #[test]
    fn a_full_node_asks_for_room_for_the_log_that_it_has_missed() {
        let disk = Reading {
            space: Space::Critical,
            free_bytes: 5,
            no_alarm_bytes: 20,
            all_range_tombstone_bytes: 30,
            ample_bytes: 40,
            ..Reading::default()
        };
        let asked =
            |refuses_puts| [0, 10, 100].map(|it| disk.room_needed_bytes(it, None, refuses_puts));
        assert_eq!(asked(false), [25, 25, 115]);
        assert_eq!(asked(true), [25, 45, 135]);
    }

    #[test]
    fn a_full_node_refuses_a_backlog_only_if_that_cannot_fit() {
        let lacks_room = |log_room_bytes_max, later_bytes| {
            let disk =
                Reading { missed_log_bytes_max: 67, log_room_bytes_max, ..Reading::default() };
            let (snapshot, log_bytes) = (tidemark_log::Index(1), Some(64));
            disk.lacks_room_for_log(Summary {
                snapshot,
                value_bytes: 200,
                later_bytes,
                table_bytes: 1,
                log_bytes,
            })
        };
        assert!(lacks_room(4, 60));
        assert!(!lacks_room(4, 3), "deletes go on");
        assert!(!lacks_room(60, 60));
    }

    #[test]
    fn a_small_disk_under_the_log_does_not_hide_that_the_states_is_in_its_reserve() {
        let log = Disk { free_bytes: 600 << 20, size_bytes: 1 << 30 };
        let state = Disk { free_bytes: 700 << 20, size_bytes: 4 << 40 };
        let budget_of = |disk: Disk| Budget::new(None, 64 << 20, disk.size_bytes);
        assert_eq!(fullest([log, state].into_iter(), budget_of), Some(state));
    }

    #[test]
    fn a_disk_near_its_reserve_is_measured_often_only_while_it_fills() {
        let with_free = |free_bytes| Reading {
            space: Space::Tight,
            free_bytes,
            reserve_bytes: 100,
            ..Reading::default()
        };
        assert_eq!(with_free(200).pause_after(with_free(300)), PAUSE_MIN_WHILE_FILLING);
        assert_eq!(with_free(200).pause_after(with_free(200)), PAUSE_MIN);
        assert_eq!(with_free(1 << 40).pause_after(with_free(2 << 40)), PAUSE_MAX);
    }
}
