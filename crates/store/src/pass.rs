//! One reading of all rows and all slots of a state, which takes minutes at 2 TB. It is shared among threads, and
//! says how far it has come.

use parking_lot::Mutex;
use tidemark_scheduler::{Class, Scheduler};

use crate::config::StoreConfig;
use crate::error::StoreError;
use crate::parallel::{THREADS_MAX, fold_on_threads};

/// A thread holds up to 4 MiB of rows, 3 MiB of sums and a file's slots.
const MEMORY_BYTES_PER_THREAD: usize = 64 << 20;
/// So many read faster than the default `--background-rate` allows.
const WIDE_THREADS_MAX: usize = 16;

/// How far the check of a fetched state has come, in bytes of its tables and slots.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Checked {
    /// What has been read.
    pub done_bytes: u64,
    /// All that is to be read.
    pub total_bytes: u64,
}

pub(crate) struct Pass<'a> {
    threads: usize,
    /// Gives each job its turn, unless the jobs ask for their own.
    scheduler: Option<&'a Scheduler>,
    state: Mutex<State>,
    report: &'a (dyn Fn(Checked) + Sync),
}

#[derive(Default)]
struct State {
    checked: Checked,
    table_bytes: u64,
}

impl<'a> Pass<'a> {
    /// It has a thread for each core. In a return those wait for the donor half of the time, and so keep at most half
    /// of the cores of a like machine busy.
    pub fn new(config: &'a StoreConfig, report: &'a (dyn Fn(Checked) + Sync)) -> Self {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let threads = cores.min(config.memory_bytes / MEMORY_BYTES_PER_THREAD);
        let threads = threads.clamp(THREADS_MAX, WIDE_THREADS_MAX);
        Self { threads, report, ..Self::unwatched() }
    }

    /// One for a backup, which may be made beside a node that serves.
    pub fn of_backup(config: &'a StoreConfig, report: &'a (dyn Fn(Checked) + Sync)) -> Self {
        Self { scheduler: Some(&config.scheduler), report, ..Self::unwatched() }
    }

    /// One on a few threads, which nobody watches.
    pub fn unwatched() -> Self {
        Self { threads: THREADS_MAX, scheduler: None, state: Mutex::default(), report: &drop }
    }

    /// Begins with nothing read.
    pub fn expect(&self, table_bytes: u64, slot_bytes: u64) {
        let checked = Checked { done_bytes: 0, total_bytes: table_bytes + slot_bytes };
        *self.state.lock() = State { checked, table_bytes };
        (self.report)(checked);
    }

    /// Runs `work` on `parts` of about equal size, which have all rows. Each thread has its own `start` value.
    pub fn over_rows<J: Sync, T: Send>(
        &self,
        parts: &[J],
        start: impl Fn() -> T + Sync,
        work: impl Fn(&mut T, &J) -> Result<(), StoreError> + Sync,
    ) -> Result<Vec<T>, StoreError> {
        let (table_bytes, count) = (self.state.lock().table_bytes, parts.len() as u64);
        let share = |place| table_bytes / count + u64::from((place as u64) < table_bytes % count);
        self.run((0..parts.len()).map(share).zip(parts), start, work)
    }

    /// Runs `work` on `jobs`, each of which comes with the bytes that it reads.
    pub fn run<J, T: Send>(
        &self,
        jobs: impl ExactSizeIterator<Item = (u64, J)> + Send,
        start: impl Fn() -> T + Sync,
        work: impl Fn(&mut T, J) -> Result<(), StoreError> + Sync,
    ) -> Result<Vec<T>, StoreError> {
        self.run_on(self.threads, jobs, start, work)
    }

    /// The same while the rows are being read too. Those take longer, so this has half as many threads.
    pub fn run_beside<J, T: Send>(
        &self,
        jobs: impl ExactSizeIterator<Item = (u64, J)> + Send,
        start: impl Fn() -> T + Sync,
        work: impl Fn(&mut T, J) -> Result<(), StoreError> + Sync,
    ) -> Result<Vec<T>, StoreError> {
        self.run_on(self.threads / 2, jobs, start, work)
    }

    fn run_on<J, T: Send>(
        &self,
        threads: usize,
        jobs: impl ExactSizeIterator<Item = (u64, J)> + Send,
        start: impl Fn() -> T + Sync,
        work: impl Fn(&mut T, J) -> Result<(), StoreError> + Sync,
    ) -> Result<Vec<T>, StoreError> {
        fold_on_threads(threads.min(jobs.len()), jobs, start, |own, (bytes, job)| {
            if let Some(scheduler) = self.scheduler {
                scheduler.take(Class::Backup, bytes as usize);
            }
            work(own, job)?;
            // The lock keeps the reports in order.
            let mut state = self.state.lock();
            state.checked.done_bytes += bytes;
            (self.report)(state.checked);
            Ok(())
        })
    }
}
