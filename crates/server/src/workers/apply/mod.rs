//! The thread that applies committed entries to the state, and takes its snapshots.
//!
//! A *snapshot* makes the state durable up to the applied index, so that the log before it can be
//! truncated. A *checkpoint* is a snapshot whose files are being copied to another node.
//!
//! No method of [`Applier`] but [`stop`](Applier::stop) blocks, and its queue is bounded. When
//! applying lags, queued entries are dropped, and are read back from the log when their turn comes.
//! Replay after a restart takes that same path.
//!
//! The caller has two duties:
//! - It may pass an index to [`Applier::apply`] only when that is committed, and the log has
//!   carried out any truncation at or below it. Until then a read could return the entry that was
//!   replaced.
//! - It must open or shut the snapshot barrier before it stops the applier, which takes a last
//!   snapshot.

mod backlog;
#[cfg(test)]
mod tests;
mod worker;

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use parking_lot::{Condvar, Mutex};
use tidemark_core::watchdog::Watchdog;
use tidemark_kv::{Membership, Progress};
use tidemark_log::{Entry, Index, Position, Reader};
use tidemark_scheduler::Scheduler;
use tidemark_store::{StagedCheckpoint, Store, StoreError};
use tidemark_task::BackgroundTask;

use self::worker::Worker;

/// The applier's bounds.
#[derive(Clone, Copy, Debug)]
pub struct ApplyConfig {
    /// The most memory that entries may take while they wait to be applied.
    pub queue_bytes_max: usize,
    /// A snapshot starts once this much log has been applied since the last one, unless RocksDB has
    /// flushed a memtable by then.
    pub snapshot_after_bytes: usize,
}

impl Default for ApplyConfig {
    fn default() -> Self {
        Self { queue_bytes_max: 64 << 20, snapshot_after_bytes: 256 << 20 }
    }
}

/// What the applier reports. Reports are made on its thread, in the order in which things happened.
#[derive(Clone, Debug)]
pub enum Report {
    /// The state has reached this point, and every view taken from now on shows it.
    Applied(Progress, tidemark_kv::auth::Policy),
    /// The hash at a milestone, for replicas to compare. It comes before the `Applied` that
    /// covers it.
    Hash(Progress),
    /// A membership entry has been applied. This too comes before the `Applied` that covers it.
    Membership(Membership),
    /// The state is durable up to here.
    SnapshotSaved(Position),
    /// The store's write pressure, which rises as compaction falls behind, has changed noticeably
    /// or has returned to 0.
    Pressure(f32),
    /// The log cannot give the next entry. Applying goes on after an install, and until then
    /// this is repeated every second.
    Blocked {
        /// The index that a checkpoint must reach to get past the gap.
        need: Index,
        /// Whether the entries up to there are corrupted. If not, they have been truncated.
        is_corrupted: bool,
    },
    /// A peer's checkpoint has replaced the state, and is durable. `Applied` follows.
    Installed {
        /// The last entry that the checkpoint contains.
        position: Position,
        /// The latest membership entry that it contains.
        membership: Option<Membership>,
    },
    /// A checkpoint was dropped, because the state is already further on, or for the
    /// `Damaged` or `Failed` that follows.
    NotInstalled,
    /// The state has failed a checksum. Nothing is applied until it is replaced.
    Damaged(StoreError),
    /// The disk is full or failing. Nothing is applied any more.
    Failed(StoreError),
}

enum Command {
    Snapshot,
    Install(StagedCheckpoint),
    Stop,
}

#[derive(Default)]
struct Queue {
    /// The highest index that is known to be committed.
    through: Index,
    /// Committed entries in ascending order, perhaps with gaps.
    entries: VecDeque<Entry>,
    bytes: usize,
    commands: VecDeque<Command>,
}

impl Queue {
    fn pop_if(&mut self, wanted: impl FnOnce(&mut Entry) -> bool) -> Option<Entry> {
        self.entries.pop_front_if(wanted).inspect(|entry| self.bytes -= memory_bytes(entry))
    }
}

fn memory_bytes(entry: &Entry) -> usize {
    size_of::<Entry>() + entry.payload.len()
}

#[derive(Default)]
struct SharedQueue {
    queue: Mutex<Queue>,
    changed: Condvar,
}

/// The handle on the apply thread. Dropping it has the same effect as [`stop`](Self::stop).
pub struct Applier {
    shared: Arc<SharedQueue>,
    store: Arc<Store>,
    queue_bytes_max: usize,
    _thread: BackgroundTask,
}

impl Applier {
    /// Starts the thread. It applies nothing until it is told what is committed.
    pub fn start(
        store: Arc<Store>,
        log: &Reader,
        scheduler: Scheduler,
        config: ApplyConfig,
        watchdog: &Watchdog,
        report: impl FnMut(Report) + Send + 'static,
    ) -> io::Result<Self> {
        let shared = Arc::new(SharedQueue::default());
        let worker = Worker::new(
            shared.clone(),
            store.clone(),
            log.clone(),
            scheduler,
            config,
            watchdog,
            report,
        );
        let thread = BackgroundTask::spawn("apply", |_| worker.run())?;
        Ok(Self { shared, store, queue_bytes_max: config.queue_bytes_max, _thread: thread })
    }

    /// Applies the log up to `through`. `entries` is whatever part of the newly committed range
    /// is still in memory, in order. The rest is read from the log, once it is written there.
    pub fn apply(&self, through: Index, entries: Vec<Entry>) {
        self.store.note_committed(through);
        self.post(|queue| {
            queue.through = queue.through.max(through);
            queue.bytes += entries.iter().map(memory_bytes).sum::<usize>();
            queue.entries.extend(entries);
            // The oldest are dropped, since they are the most likely to be readable from the log.
            while queue.bytes > self.queue_bytes_max {
                queue.pop_if(|_| true);
            }
        });
    }

    /// Starts a snapshot. [`Report::SnapshotSaved`] follows if anything was applied since the last
    /// one.
    pub fn snapshot(&self) {
        self.post(|queue| {
            if !matches!(queue.commands.back(), Some(Command::Snapshot)) {
                queue.commands.push_back(Command::Snapshot);
            }
        });
    }

    /// See [`Store::limit_trim`].
    pub fn limit_trim(&self, op: tidemark_log::Op) -> tidemark_log::Op {
        self.store.limit_trim(op)
    }

    /// Makes a checkpoint the state, unless it is older. [`Report::Installed`] or
    /// [`Report::NotInstalled`] follows.
    pub fn install(&self, staged: StagedCheckpoint) {
        self.post(|queue| queue.commands.push_back(Command::Install(staged)));
    }

    /// Applies one more batch, takes a snapshot, leaves the rest to the next start, and waits for the
    /// thread.
    pub fn stop(self) {}

    fn post(&self, change: impl FnOnce(&mut Queue)) {
        change(&mut self.shared.queue.lock());
        self.shared.changed.notify_one();
    }
}

impl Drop for Applier {
    fn drop(&mut self) {
        self.post(|queue| queue.commands.push_back(Command::Stop));
    }
}
