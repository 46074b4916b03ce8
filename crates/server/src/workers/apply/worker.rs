//! The loop of the apply thread. Each step does the most urgent of four kinds of work: a command, a
//! poll of the store, entries from the queue, or entries that must be read from the log.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tidemark_core::watchdog::{LONG_WORK_TICKS, Lane, SHORT_WORK_TICKS, Watchdog};
use tidemark_kv::auth::Standbys;
use tidemark_kv::{Integrity, Membership, Progress, has_corrupt_effects, kind, link};
use tidemark_log::{Entry, Error, Index, Reader};
use tidemark_replica::Stall;
use tidemark_scheduler::{Class, Scheduler, Turn};
use tidemark_store::{StagedCheckpoint, Store, StoreError, StoreStats};

use super::backlog::{BATCH_BYTES_MAX, Backlog};
use super::{ApplyConfig, Command, Queue, Report, SharedQueue, memory_bytes};

/// How often the store is polled while it has work, and while it has none.
const POLL_BUSY: Duration = Duration::from_millis(10);
const POLL_IDLE: Duration = Duration::from_millis(250);
/// When to look again for an entry that is not written yet, and for one that is gone.
const RETRY_UNWRITTEN: Duration = Duration::from_millis(1);
const RETRY_BLOCKED: Duration = Duration::from_secs(1);
/// While disk space is short, snapshots are taken this often, because space is freed only after
/// one.
const LOW_SPACE_SNAPSHOT_INTERVAL: Duration = Duration::from_secs(1);
/// The smallest change of the store's write pressure that is reported.
const PRESSURE_STEP: f32 = 0.02;

enum Work {
    Command(Command),
    Entries(Vec<Entry>),
    Read { through: Index },
    Poll,
}

pub(super) struct Worker<R> {
    shared: Arc<SharedQueue>,
    store: Arc<Store>,
    log: Reader,
    backlog: Backlog,
    scheduler: Scheduler,
    config: ApplyConfig,
    report: R,
    /// These two let the watchdog notice a step, or a snapshot, that hangs.
    step_lane: Lane,
    snapshot_lane: Lane,
    applied: Index,
    /// The store's statistics as of the last poll, with the pressure that was last reported.
    stats: StoreStats,
    bytes_since_snapshot: usize,
    /// The changes of users and roles as of the last snapshot that this thread started.
    saved_policy_changes: u64,
    saved_standbys: Arc<Standbys>,
    /// The index that the last snapshot started by this thread will reach.
    snapshot_target: Index,
    snapshot_began: Instant,
    poll_at: Instant,
    read_at: Instant,
    /// The next read of the log also waits for this.
    read_turn: Option<Turn>,
    /// The store has failed, and that has been reported.
    halted: bool,
}

impl<R: FnMut(Report)> Worker<R> {
    pub fn new(
        shared: Arc<SharedQueue>,
        store: Arc<Store>,
        log: Reader,
        scheduler: Scheduler,
        config: ApplyConfig,
        watchdog: &Watchdog,
        report: R,
    ) -> Self {
        let (applied, stats, now) =
            (store.progress().position.index, store.stats(), Instant::now());
        Self {
            shared,
            store,
            backlog: Backlog::new(log.clone(), config.queue_bytes_max),
            log,
            scheduler,
            config,
            report,
            step_lane: watchdog.lane(Stall::Applying, SHORT_WORK_TICKS),
            snapshot_lane: watchdog.lane(Stall::Snapshotting, LONG_WORK_TICKS),
            applied,
            stats,
            bytes_since_snapshot: 0,
            saved_policy_changes: 0,
            saved_standbys: Arc::default(),
            snapshot_target: Index(0),
            snapshot_began: now,
            poll_at: now,
            read_at: now,
            read_turn: None,
            halted: false,
        }
    }

    pub fn run(mut self) {
        // A node that silently stopped applying would go on acknowledging, and serve nothing.
        if catch_unwind(AssertUnwindSafe(|| while self.step() {})).is_err() {
            let (path, detail) = (PathBuf::from("memory"), "the apply thread panicked".into());
            (self.report)(Report::Failed(StoreError::Io { path, detail }));
        }
    }

    /// Does one piece of work, and returns whether the thread should continue.
    fn step(&mut self) -> bool {
        let work = self.next_work();
        let stop = matches!(work, Work::Command(Command::Stop));
        // An install takes as long as the state is large, and the node does not serve meanwhile.
        self.step_lane.set_busy(!matches!(work, Work::Command(Command::Install(_))));
        let result = match work {
            Work::Entries(entries) => self.apply(&entries),
            Work::Read { through } => self.read(through),
            Work::Poll => self.poll(),
            Work::Command(Command::Install(staged)) => self.install(staged),
            Work::Command(Command::Snapshot | Command::Stop) if self.halted => Ok(()),
            Work::Command(Command::Snapshot) => self.start_snapshot(),
            Work::Command(Command::Stop) => self.finish(),
        };
        if let Err(error) = result {
            self.halted = true;
            let report = if error.is_damage() { Report::Damaged } else { Report::Failed };
            (self.report)(report(error));
        }
        self.step_lane.set_busy(false);
        tidemark_task::give_way();
        self.snapshot_lane.set_busy(self.is_snapshot_running() && !self.halted);
        !stop
    }

    /// Waits until there is work, and returns the most urgent.
    fn next_work(&mut self) -> Work {
        let mut queue = self.shared.queue.lock();
        loop {
            if let Some(command) = queue.commands.pop_front() {
                return Work::Command(command);
            }
            if self.halted {
                self.shared.changed.wait(&mut queue);
                continue;
            }
            let now = Instant::now();
            if now >= self.poll_at {
                return Work::Poll;
            }

            let batch = take_batch(&mut queue, self.applied);
            if !batch.is_empty() {
                return Work::Entries(batch);
            }

            let through = queue.entries.front().map_or(queue.through, |first| first.index - 1);
            let mut wake_at = self.poll_at;
            if through > self.applied {
                if let Some(nap) = self.read_turn.as_mut().and_then(Turn::next) {
                    self.read_at = self.read_at.max(now + nap);
                }
                if now >= self.read_at {
                    return Work::Read { through };
                }
                wake_at = wake_at.min(self.read_at);
            }
            self.shared.changed.wait_until(&mut queue, wake_at);
        }
    }

    /// Applies one more batch, and takes the last snapshot. A write is answered before it is applied, so
    /// even a node that keeps up has entries waiting. A longer backlog must not delay the stop.
    fn finish(&mut self) -> Result<(), StoreError> {
        let mut batch = take_batch(&mut self.shared.queue.lock(), self.applied);
        // The barrier would refuse a snapshot that goes beyond the log.
        let written = self.log.terms().last().index;
        batch.retain(|entry| entry.index <= written);
        if !batch.is_empty() && self.stats.pressure == 0.0 {
            self.apply(&batch)?;
        }
        self.store.snapshot_and_wait()?;
        self.poll()
    }

    /// Applies entries that are not in the queue, by reading them from the log.
    fn read(&mut self, through: Index) -> Result<(), StoreError> {
        let wait = match self.backlog.batch_after(self.applied, through) {
            Ok(entries) if was_logged_corrupt(&entries[0]) => {
                self.report_blocked(entries[0].index, true)
            }
            Ok(mut entries) => {
                entries.truncate(entries.iter().take_while(|it| !was_logged_corrupt(it)).count());
                // Only half counts: applying must gain on a log that arrives at the full budget.
                let bytes: usize = entries.iter().map(memory_bytes).sum();
                self.read_turn = Some(self.scheduler.turn(Class::OldLog, bytes / 2));
                // The store's pressure slows the clients, but a backlog goes on until the memtables are full.
                if self.stats.pressure > 0.0 {
                    self.step_lane.allow_wait_for_snapshot();
                }
                let milestones =
                    self.backlog.reading_on(&entries, through, || self.store.apply(&entries))?;
                self.note_applied(&entries, milestones);
                return Ok(());
            }
            Err(Error::NotThere { .. }) => RETRY_UNWRITTEN,
            Err(Error::PrefixTruncated { base, .. }) => self.report_blocked(base.index, false),
            Err(Error::Damaged { through, .. }) => self.report_blocked(through, true),
            Err(error) => {
                tracing::warn!(%error, "cannot read the log to apply it; trying again");
                RETRY_BLOCKED
            }
        };
        self.read_at = Instant::now() + wait;
        Ok(())
    }

    fn report_blocked(&mut self, need: Index, is_corrupted: bool) -> Duration {
        (self.report)(Report::Blocked { need, is_corrupted });
        RETRY_BLOCKED
    }

    /// Applies entries from the queue, up to any that the memory has corrupted. The rest is then read from the log.
    fn apply(&mut self, entries: &[Entry]) -> Result<(), StoreError> {
        let (entries, rest) = entries.split_at(count_intact(entries));
        if let Some(Entry { index, .. }) = rest.first() {
            tracing::error!("entry {index} is corrupt in memory; reading it from the log");
        }
        self.store.apply(entries).map(|milestones| self.note_applied(entries, milestones))
    }

    fn note_applied(&mut self, entries: &[Entry], milestones: Vec<Progress>) {
        for milestone in milestones {
            (self.report)(Report::Hash(milestone));
        }
        for Entry { index, payload, .. } in entries.iter().filter(|it| it.kind == kind::MEMBERSHIP)
        {
            (self.report)(Report::Membership(Membership {
                index: *index,
                payload: payload.clone(),
            }));
        }
        self.report_applied();
        self.poll_at = self.poll_at.min(Instant::now() + POLL_BUSY);

        self.bytes_since_snapshot += entries.iter().map(memory_bytes).sum::<usize>();
    }

    fn report_applied(&mut self) {
        let progress = self.store.progress();
        self.applied = progress.position.index;
        (self.report)(Report::Applied(progress, self.store.policy()));
    }

    fn is_snapshot_running(&self) -> bool {
        self.snapshot_target > self.stats.snapshot.index
    }

    /// A snapshot has to copy the values that are in no sealed segment yet, so it waits a little
    /// for a moment when those are few.
    fn is_snapshot_due(&self) -> bool {
        if self.store.is_short_of_space() {
            if !self.store.has_space_for(self.stats.snapshot_space_bytes) {
                return false;
            }
            if self.snapshot_began.elapsed() >= LOW_SPACE_SNAPSHOT_INTERVAL {
                return true;
            }
        }
        // A node that restarts without a majority judges operators' calls by its snapshot's policy.
        let policy = self.store.policy();
        if policy.is_on() && policy.changes() != self.saved_policy_changes {
            return true;
        }
        // It also judges its peers by that, and would give a removed standby the entries in its log.
        if self.saved_standbys != *policy.standbys() {
            return true;
        }
        let (stats, limit) = (&self.stats, self.config.snapshot_after_bytes as u64);
        let bytes = stats.replaced_bytes.max(self.bytes_since_snapshot as u64);
        let is_cheap = stats.buffered_blob_bytes <= limit / 32;
        (is_cheap && (bytes >= limit || stats.memtable_filling)) || bytes >= limit + limit / 2
    }

    fn start_snapshot(&mut self) -> Result<(), StoreError> {
        let policy = self.store.policy();
        self.saved_policy_changes = policy.changes();
        self.saved_standbys = policy.standbys().clone();
        if self.applied > self.snapshot_target.max(self.stats.snapshot.index) {
            self.store.start_snapshot()?;
            self.snapshot_began = Instant::now();
            self.snapshot_target = self.applied;
            self.bytes_since_snapshot = 0;
            self.poll_at = self.poll_at.min(Instant::now() + POLL_BUSY);
        }
        Ok(())
    }

    fn poll(&mut self) -> Result<(), StoreError> {
        let (before, mut stats) = (self.stats, self.store.poll()?);
        if stats.snapshot != before.snapshot {
            if !self.is_snapshot_running() {
                // RocksDB filled a memtable. Little has been applied since it sealed that one.
                self.bytes_since_snapshot = 0;
            }
            self.snapshot_lane.set_busy(false);
            (self.report)(Report::SnapshotSaved(stats.snapshot));
        }
        let relieved = before.pressure > 0.0 && stats.pressure == 0.0;
        if relieved || (stats.pressure - before.pressure).abs() >= PRESSURE_STEP {
            (self.report)(Report::Pressure(stats.pressure));
        } else {
            stats.pressure = before.pressure;
        }
        self.stats = stats;

        // Only one snapshot runs at a time. A slow disk is not helped by a queue of small ones.
        if self.is_snapshot_due() && !self.is_snapshot_running() {
            self.start_snapshot()?;
        }
        let busy = self.is_snapshot_running() || stats.pressure > 0.0;
        self.poll_at = Instant::now() + if busy { POLL_BUSY } else { POLL_IDLE };
        Ok(())
    }

    fn install(&mut self, staged: StagedCheckpoint) -> Result<(), StoreError> {
        let installed = self.store.install(staged);
        if !matches!(installed, Ok(true)) {
            // This is reported after a failure too, because no other fetch begins until this one
            // has ended.
            (self.report)(Report::NotInstalled);
            return installed.map(drop);
        }
        let (position, membership) = (self.store.snapshot_position(), self.store.membership()?);
        self.stats = StoreStats { pressure: self.stats.pressure, ..self.store.stats() };
        self.snapshot_target = Index(0);
        self.bytes_since_snapshot = 0;
        self.halted = false;
        self.read_at = Instant::now();
        (self.report)(Report::Installed { position, membership });
        self.report_applied();
        Ok(())
    }
}

/// Takes the queued entries that follow `applied` without a gap, as far as they fit in one batch.
fn take_batch(queue: &mut Queue, applied: Index) -> Vec<Entry> {
    while queue.pop_if(|entry| entry.index <= applied).is_some() {}
    let (mut batch, mut bytes, mut next) = (Vec::new(), 0, applied + 1);
    while bytes < BATCH_BYTES_MAX
        && let Some(entry) = queue.pop_if(|entry| entry.index == next)
    {
        bytes += memory_bytes(&entry);
        next = next + 1;
        batch.push(entry);
    }
    batch
}

/// How many of the first `entries` match their own hashes, and the links of their successors.
///
/// The store hashes the bytes that it is given. A bit that had flipped before would be served as a value for good.
fn count_intact(entries: &[Entry]) -> usize {
    let is_intact = |&(at, entry): &(usize, &Entry)| {
        let next_link = entries.get(at + 1).and_then(|next| link::split(&next.payload).0);
        next_link.is_none_or(|link| link == link::hash_of(entry))
            && !has_corrupt_effects(entry.kind, &entry.payload)
    };
    entries.iter().enumerate().take_while(is_intact).count()
}

/// Whether the memory had corrupted an entry before the log took its checksum. The store names an unknown encoding.
fn was_logged_corrupt(entry: &Entry) -> bool {
    Integrity::of(entry.kind, &entry.payload) == Integrity::Corrupt
}
