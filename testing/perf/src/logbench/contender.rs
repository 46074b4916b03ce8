//! Puts every contender behind one interface, which takes entries and reports when they are
//! durable.

use std::collections::VecDeque;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::Result;
use parking_lot::Mutex;
use tidemark_log::{Config, Entry, Index, Log, Meta, Mode, Notice, Op, RealDisk, Ticket};

use super::adapters::{AckAfter, open_raft, raft_rs};
use super::traffic::payload_bytes;
use super::{bare, peers};

pub const BATCH_BYTES_MAX: u64 = 4 << 20;
/// A log that is trimmed keeps this much. That is enough for its segments to leave the page cache,
/// as a node's do.
pub const RETAIN_BYTES: u64 = 256 << 20;
const LINGER: Duration = Duration::from_micros(100);

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Contender {
    /// Our log in strict mode. It is trimmed as it goes, so it soon runs on recycled segments.
    Tidemark,
    /// As `tidemark`, but it does not wait for the ack mark, so an append waits for one fsync.
    TidemarkOneSync,
    /// Our log without trimming, as at the start of a node's life. Every segment is pre-written.
    TidemarkFresh,
    /// Our log without trimming, and without pre-written segments.
    TidemarkGrowing,
    /// Our log in relaxed mode, timed until an entry is written.
    TidemarkRelaxed,
    /// A buffered write and `fdatasync` on a pre-written file.
    Bare,
    BareGrowing,
    BareFallocated,
    BareDirect,
    /// As `bare`, but the file is not in the page cache, like a recycled segment.
    BareUncached,
    /// A bare file that waits 100 µs for more entries before each write.
    BareLinger,
    /// A bare file that also writes an ack mark at its start.
    BareMarkWithin,
    /// A bare file that also writes and syncs an ack mark in a second file.
    BareMarkApart,
    RaftEngine,
    Okaywal,
    /// A sole voter of raft-rs on our adapter. This and all below are timed until an entry is
    /// applied.
    RaftRsTidemark,
    RaftRsTidemarkOneSync,
    RaftRsRaftEngine,
    OpenraftTidemark,
    OpenraftTidemarkOneSync,
    OpenraftRocksdb,
}

/// Writes a batch and syncs it.
pub type Commit = Box<dyn FnMut(&[Entry]) -> Result<()> + Send>;

/// What has been acknowledged, and when.
#[derive(Default)]
pub struct Progress {
    last: AtomicU64,
    pub steps: Mutex<Vec<(u64, Instant)>>,
    failure: Mutex<Option<String>>,
}

impl Progress {
    pub fn last(&self) -> Result<u64> {
        match &*self.failure.lock() {
            Some(failure) => anyhow::bail!("{failure}"),
            None => Ok(self.last.load(Ordering::Acquire)),
        }
    }

    fn reach(&self, index: u64) {
        self.steps.lock().push((index, Instant::now()));
        self.last.store(index, Ordering::Release);
    }
}

pub struct Running {
    pub progress: Arc<Progress>,
    /// The last index that was submitted.
    pub last: u64,
    sink: Sink,
}

enum Sink {
    Tidemark(Tidemark),
    Thread(mpsc::Sender<Vec<Entry>>, JoinHandle<()>),
}

struct Tidemark {
    log: Log,
    tickets: u64,
    /// The last index of each append that is not acknowledged yet.
    appends: Arc<Mutex<VecDeque<(Ticket, u64)>>>,
    /// When to trim next, as a host does a hundred times a second.
    trim_at: Option<Instant>,
}

pub fn config(dir: &Path) -> Config {
    // The runtime copy belongs on tmpfs. The directory's name is unique to the run.
    let runtime_dir = Path::new("/dev/shm").join(dir.file_name().unwrap_or_default());
    Config::new(dir.join("log"), runtime_dir)
}

impl Contender {
    pub fn recycles(self) -> bool {
        let ours = matches!(self, Self::Tidemark | Self::TidemarkOneSync | Self::TidemarkRelaxed);
        let under_raft = matches!(
            self,
            Self::RaftRsTidemark
                | Self::RaftRsTidemarkOneSync
                | Self::OpenraftTidemarkOneSync
                | Self::RaftRsRaftEngine
                | Self::OpenraftTidemark
                | Self::OpenraftRocksdb
        );
        ours || under_raft || matches!(self, Self::RaftEngine | Self::Okaywal)
    }

    pub fn start(self, dir: &Path) -> Result<Running> {
        let mut config = config(dir);
        let commit = match self {
            Self::Tidemark => return Running::tidemark(config, true),
            Self::TidemarkOneSync => {
                config.wait_for_ack_mark = false;
                return Running::tidemark(config, true);
            }
            Self::TidemarkFresh => return Running::tidemark(config, false),
            Self::TidemarkGrowing => {
                config.prepare_bytes_per_second = 0;
                return Running::tidemark(config, false);
            }
            Self::TidemarkRelaxed => {
                config.mode = Mode::Relaxed;
                return Running::tidemark(config, true);
            }
            Self::RaftEngine => peers::raft_engine(peers::open_raft_engine(dir, true)?),
            Self::Okaywal => peers::okaywal(dir)?,
            Self::RaftRsTidemark => raft_rs::on_tidemark(dir, AckAfter::Mark)?,
            Self::RaftRsTidemarkOneSync => raft_rs::on_tidemark(dir, AckAfter::FirstSync)?,
            Self::RaftRsRaftEngine => raft_rs::on_raft_engine(dir)?,
            Self::OpenraftTidemark => open_raft::on_tidemark(dir, AckAfter::Mark)?,
            Self::OpenraftTidemarkOneSync => open_raft::on_tidemark(dir, AckAfter::FirstSync)?,
            Self::OpenraftRocksdb => open_raft::on_rocksdb(dir)?,
            variant => bare::open(dir, variant)?,
        };
        Ok(Running::thread(commit, 0, self == Self::BareLinger))
    }
}

impl Running {
    fn tidemark(config: Config, trim: bool) -> Result<Self> {
        let relaxed = config.mode == Mode::Relaxed;
        let found = Log::examine(Arc::new(RealDisk), config)?;
        let last = found.terms.last().index.0;
        let progress = Arc::new(Progress { last: last.into(), ..Progress::default() });
        let appends = Arc::new(Mutex::new(VecDeque::<(Ticket, u64)>::new()));
        let (waiting, report) = (appends.clone(), progress.clone());
        let log = found.accept(Meta::default(), move |notice| match (notice, relaxed) {
            (Notice::Written { ticket }, true) | (Notice::Durable { ticket }, false) => {
                let mut waiting = waiting.lock();
                let done = waiting.partition_point(|append| append.0 <= ticket);
                if let Some((_, index)) = waiting.drain(..done).next_back() {
                    report.reach(index);
                }
            }
            (Notice::Failed(error), _) => *report.failure.lock() = Some(error.to_string()),
            _ => {}
        })?;
        let tidemark = Tidemark { log, tickets: 0, appends, trim_at: trim.then(Instant::now) };
        Ok(Self { progress, last, sink: Sink::Tidemark(tidemark) })
    }

    /// Runs a log whose calls block on a thread of its own, with group commit.
    pub fn thread(mut commit: Commit, last: u64, linger: bool) -> Self {
        let progress = Arc::new(Progress { last: last.into(), ..Progress::default() });
        let ((sender, queue), report) = (mpsc::channel::<Vec<Entry>>(), progress.clone());
        let thread = thread::spawn(move || {
            for mut batch in &queue {
                let until = Instant::now() + LINGER;
                while linger && Instant::now() < until {
                    std::hint::spin_loop();
                }
                let mut bytes = payload_bytes(&batch);
                while bytes < BATCH_BYTES_MAX
                    && let Ok(more) = queue.try_recv()
                {
                    bytes += payload_bytes(&more);
                    batch.extend(more);
                }
                match commit(&batch) {
                    Ok(()) => report.reach(batch[batch.len() - 1].index.0),
                    Err(error) => return *report.failure.lock() = Some(error.to_string()),
                }
            }
        });
        Self { progress, last, sink: Sink::Thread(sender, thread) }
    }

    pub fn submit(&mut self, entries: Vec<Entry>) -> Result<()> {
        self.last += entries.len() as u64;
        match &mut self.sink {
            Sink::Thread(sender, _) => sender.send(entries)?,
            Sink::Tidemark(tidemark) => {
                tidemark.appends.lock().push_back((Ticket(tidemark.tickets + 1), self.last));
                tidemark.tickets = tidemark.log.append(entries)?.0;
                if let Some(at) = tidemark.trim_at.filter(|at| *at <= Instant::now()) {
                    tidemark.trim_at = Some(at + Duration::from_millis(10));
                    self.trim(self.last, RETAIN_BYTES)?;
                }
            }
        }
        Ok(())
    }

    pub fn trim(&mut self, through: u64, retain_bytes: u64) -> Result<()> {
        if let Sink::Tidemark(tidemark) = &mut self.sink {
            tidemark.tickets = tidemark
                .log
                .submit(Op::TruncatePrefix { through: Index(through), retain_bytes })?
                .0;
        }
        Ok(())
    }

    pub fn log(&self) -> Option<&Log> {
        match &self.sink {
            Sink::Tidemark(tidemark) => Some(&tidemark.log),
            Sink::Thread(..) => None,
        }
    }

    /// Returns the number of fsyncs so far, including those of the ack mark alone.
    pub fn syncs(&self) -> u64 {
        match self.log().map(|log| log.stats()) {
            Some(stats) => stats.sync_entries.count + stats.mark_syncs,
            None => self.progress.steps.lock().len() as u64,
        }
    }

    pub fn stop(self) -> Result<()> {
        match self.sink {
            Sink::Tidemark(Tidemark { log, .. }) => {
                let runtime_dir = log.config().runtime_dir.clone();
                log.close()?;
                std::fs::remove_dir_all(runtime_dir)?;
            }
            Sink::Thread(sender, thread) => {
                drop(sender);
                thread.join().map_err(|_| anyhow::anyhow!("the contender panicked"))?;
            }
        }
        Ok(())
    }
}
