//! The logic of an open log, without threads or a clock.
//!
//! The **writer** writes queued operations to segment files. The **syncer** makes them durable and
//! maintains the ack mark. The **allocator** does the work that an append should not wait for: it
//! creates, seals, reuses and deletes segments. Each takes one bounded step at a time.
//!
//! Locks are taken in the order of [`Engine`]'s fields. The locks of the queue, the catalog and the
//! statistics are never held across I/O or a notice.

mod allocator;
mod filling;
mod flush_cost;
mod order;
mod queue;
mod shortage;
mod syncer;
mod tail;
mod writer;

use std::fmt;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use tidemark_disk::{AlignedBuf, BLOCK, Disk, OpenMode};

pub(crate) use allocator::{NextStep, SegmentAllocator, is_oversized, shorten};
pub(crate) use syncer::Syncer;
pub(crate) use writer::Writer;

use crate::catalog::Catalog;
use crate::lease::{DiskWait, Lease};
use crate::mark_copy::MarkCopy;
use crate::mutex::Mutex;
use crate::op::Ballot;
use crate::runtime::RuntimeFile;
use crate::{Config, Error, Notice, Op, Reader, Result, Stats, Ticket, Turn, layout};

/// The error of a disk that has failed. It has this number on every Unix.
const EIO: i32 = 5;

pub(crate) type Listener = Box<dyn FnMut(Notice) + Send>;

pub(crate) struct Engine {
    pub disk: Arc<dyn Disk>,
    pub config: Config,
    mark_copy: Option<MarkCopy>,
    pub syncer: Mutex<Syncer>,
    pub allocator: Mutex<SegmentAllocator>,
    runtime: Mutex<RuntimeFile>,
    listener: Mutex<Listener>,
    notice_order: Mutex<order::NoticeOrder>,
    /// What the writer has handed over and the syncer has not yet taken.
    handed_over: Mutex<Option<syncer::Batch>>,
    queue: Mutex<queue::Queue>,
    catalog: Arc<Mutex<Catalog>>,
    pub stats: Mutex<Stats>,
    pub turn: Mutex<Turn>,
    pub advice: Mutex<syncer::Advice>,
    pub lease: Mutex<Lease>,
    pub disk_wait: Arc<Mutex<DiskWait>>,
    failure: OnceLock<Error>,
    pub shortage: shortage::ShortagePolicy,
    pub reader: Reader,
}

impl Engine {
    pub fn new(
        disk: Arc<dyn Disk>,
        config: Config,
        (catalog, ballot): (Catalog, Ballot),
        allocator: SegmentAllocator,
        (runtime, mut lease): (RuntimeFile, Lease),
        mark_copy: Option<MarkCopy>,
        listener: Listener,
    ) -> Self {
        let queue = queue::Queue::new(catalog.terms.clone(), ballot);
        let catalog = Arc::new(Mutex::new(catalog));
        let disk_wait = Arc::<Mutex<DiskWait>>::default();
        lease.depend_on(disk_wait.clone());
        Self {
            reader: Reader::new(
                disk.clone(),
                config.dir.clone(),
                config.cached_segments_max,
                catalog.clone(),
            ),
            disk,
            config,
            mark_copy,
            syncer: Mutex::default(),
            allocator: Mutex::new(allocator),
            runtime: Mutex::new(runtime),
            listener: Mutex::new(listener),
            notice_order: Mutex::default(),
            handed_over: Mutex::default(),
            queue: Mutex::new(queue),
            catalog,
            stats: Mutex::default(),
            turn: Mutex::default(),
            advice: Mutex::default(),
            lease: Mutex::new(lease),
            disk_wait,
            failure: OnceLock::new(),
            shortage: shortage::ShortagePolicy::default(),
        }
    }

    pub fn submit(&self, op: Op) -> Result<Ticket> {
        self.check_running()?;
        let ticket = self.queue.lock().push(op, &self.config)?;
        self.disk_wait.lock().note_submitted(ticket, || self.disk.uptime());
        Ok(ticket)
    }

    pub fn has_queued(&self) -> bool {
        !self.queue.lock().is_empty()
    }

    pub fn queued_bytes(&self) -> u64 {
        self.queue.lock().bytes
    }

    pub fn has_handed_over(&self) -> bool {
        self.handed_over.lock().is_some()
    }

    pub fn handed_over_bytes(&self) -> u64 {
        self.handed_over.lock().as_ref().map_or(0, |batch| batch.bytes)
    }

    /// Whether the allocator has been given something to look at since this was last asked.
    pub fn take_allocator_work(&self) -> bool {
        std::mem::take(&mut self.catalog.lock().allocator_has_work)
    }

    /// Renews the lease, and records that in the runtime directory.
    pub fn note_running(&self) -> Result<()> {
        let mut runtime = self.runtime.lock();
        runtime.set_ran_at(self.renew_lease()?)
    }

    /// Whether the disk answers. An idle log with a lease reads a block to find out, and so waits here while that hangs.
    pub fn probe_disk(&self) -> bool {
        let is_due = self.lease.lock().wants_probe(self.disk.uptime());
        if !is_due || self.disk_wait.lock().is_waiting() {
            return true;
        }
        let read = |name| {
            let file = self.disk.open(&self.config.dir.join(name), OpenMode::ReadDirect)?;
            file.read_at(0, &mut AlignedBuf::zeroed(BLOCK))
        };
        // A few bad sectors are no failed disk, and nor is a lack of descriptors.
        let has_failed = |name| read(name).is_err_and(|it| it.raw_os_error() == Some(EIO));
        !layout::META.into_iter().chain(layout::LIST).all(has_failed)
    }

    /// Returns the uptime until which this process and its disk are known to have run.
    pub fn renew_lease(&self) -> Result<Duration> {
        let mut lease = self.lease.lock();
        lease.renew(self.disk.uptime())?;
        Ok(lease.ran_at)
    }

    /// Has the log hold a lease of at most this length.
    pub fn hold_lease(&self, length: Duration) {
        self.lease.lock().hold(length, self.disk.uptime());
    }

    pub fn check_lease(&self) -> Result<()> {
        let lease = self.lease.lock();
        lease.length.map_or(Ok(()), |_| lease.check(self.disk.uptime()))
    }

    pub fn stats(&self) -> Stats {
        let mut stats = self.stats.lock().clone();
        stats.queued_bytes = self.queued_bytes();
        self.catalog.lock().measure(&mut stats, self.config.file_len());
        stats
    }

    /// Runs one step of a worker, unless the log has stopped, and stops the log if it fails.
    #[cfg(feature = "test-util")]
    pub fn attempt<T>(&self, step: impl FnOnce() -> Result<T>) -> Option<T> {
        self.check_running().and_then(|()| step()).map_err(|error| self.fail(error)).ok()
    }

    pub fn fail(&self, error: Error) {
        self.disk_wait.lock().note_stopped(self.disk.uptime());
        let mut listener = self.listener.lock();
        if self.failure.set(error.clone()).is_ok() {
            listener(Notice::Failed(error));
        }
    }

    pub fn check_running(&self) -> Result<()> {
        self.failure.get().map_or(Ok(()), |error| Err(Error::Stopped(Box::new(error.clone()))))
    }

    /// Runs part of a step under a worker's lock. A failure is recorded before the lock is
    /// released, so that no other thread can carry on from what it left and report success.
    fn guarded<T>(&self, work: impl FnOnce() -> Result<T>) -> Result<T> {
        self.check_running()?;
        work().inspect_err(|error| self.fail(error.clone()))
    }

    /// Replaces the receiver of notices.
    pub fn set_listener(&self, listener: Listener) {
        let old = std::mem::replace(&mut *self.listener.lock(), listener);
        // It may own anything, so it is dropped outside the lock.
        drop(old);
    }

    pub fn notify(&self, notice: Notice) {
        if let Err(lapse) = self.check_lease() {
            return self.fail(lapse);
        }
        if let Notice::Durable { ticket } = notice {
            self.disk_wait.lock().note_durable(ticket, self.disk.uptime());
            if let Err(lapse) = self.renew_lease() {
                return self.fail(lapse);
            }
        }
        let mut listener = self.listener.lock();
        if self.failure.get().is_none() {
            self.notice_order.lock().check(&notice);
            listener(notice);
        }
    }
}

impl fmt::Debug for Engine {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Engine").field("dir", &self.config.dir).finish_non_exhaustive()
    }
}
