//! The log and the threads that work on the state: how they are opened, and in what order they close.

use std::sync::{Arc, mpsc};
use std::time::Duration;

use tidemark_core::watchdog::Watchdog;
use tidemark_log::Log;
use tidemark_scheduler::Scheduler;
use tidemark_store::{SnapshotGuard, Store};
use tidemark_task::BackgroundTask;

use crate::config::Config;
use crate::error::{Exit, NodeError};
use crate::event::{Event, Inbox};
use crate::open::Opened;
use crate::runtime_thread::RuntimeThread;
use crate::workers::apply::Applier;
use crate::workers::scrub::Scrubber;
use crate::workers::snapshot_barrier::SnapshotBarrier;

/// How long a node that restarts or has failed waits for its disk. After that it goes on as if it had been killed.
const CLOSE_TIME_MAX: Duration = Duration::from_secs(10);
/// The same for a node that was told to stop. That takes a dozen syncs, and nothing is gained by giving up on
/// them much before the service manager does, which is after 60 s in `deploy/tidemark.service`.
const STOP_TIME_MAX: Duration = Duration::from_secs(45);

/// The parts of a running node that write or scan its files.
pub(crate) struct Storage {
    /// This is dropped first, so that a start which fails halfway does not wait for a last snapshot.
    _shut_on_drop: ShutOnDrop,
    pub log: Arc<Log>,
    pub applier: Arc<Applier>,
    pub barrier: Arc<SnapshotBarrier>,
    /// How often the log or the state was found damaged as it was opened.
    pub corruptions: u64,
    /// This is `None` with `--scrub-rate 0`.
    scrubber: Option<Scrubber>,
}

struct ShutOnDrop(Arc<SnapshotBarrier>);

impl Drop for ShutOnDrop {
    fn drop(&mut self) {
        self.0.shut();
    }
}

impl Storage {
    /// Recovers the log and the state, and starts the threads that apply and scrub.
    pub fn open<T>(
        config: &Config,
        inbox: &Inbox,
        scheduler: &Scheduler,
        watchdog: &Watchdog,
        open: impl FnOnce(&SnapshotGuard) -> Result<Opened<T>, NodeError>,
    ) -> Result<(Self, Arc<Store>, T), NodeError> {
        let barrier = Arc::new(SnapshotBarrier::new(inbox.mailbox(|()| Event::SyncWanted)));
        let guard: SnapshotGuard = {
            let barrier = barrier.clone();
            Arc::new(move |index| barrier.wait_until_durable(index))
        };
        let missing_volume = crate::state_volume::warning_if_missing(&config.dirs());
        let Opened { log, store, core, corruptions } = open(&guard)?;
        if let Some(warning) = missing_volume {
            tracing::warn!("{warning}");
            store.keep_log_whole(warning);
        }

        let reports = inbox.mailbox(Event::State);
        let applier = Applier::start(
            store.clone(),
            &log.reader(),
            scheduler.clone(),
            config.for_applier(),
            watchdog,
            move |report| reports.post(report),
        )?;
        let start_scrubber = |scrub| {
            let corruptions = inbox.mailbox(Event::LogCorrupted);
            let report = move |through| corruptions.post(through);
            Scrubber::start(store.clone(), log.reader(), scheduler.clone(), scrub, report)
        };
        let scrubber = config.for_scrub().map(start_scrubber).transpose()?;
        let storage = Self {
            _shut_on_drop: ShutOnDrop(barrier.clone()),
            log: Arc::new(log),
            applier: Arc::new(applier),
            barrier,
            corruptions,
            scrubber,
        };
        Ok((storage, store, core))
    }

    /// Closes everything once the driver has ended with `outcome`, and returns the node's outcome.
    /// The thread of the API server's `readers` is ended first.
    ///
    /// This is needed after a failure too, because the state's last snapshot would otherwise wait
    /// at the barrier for ever. It uses another thread, so that a hung disk cannot prevent the exit.
    pub fn close(
        self,
        outcome: Result<Exit, NodeError>,
        readers: RuntimeThread,
    ) -> Result<Exit, NodeError> {
        let allow_snapshot = matches!(outcome, Ok(Exit::Stopped));
        let (report, closed) = mpsc::channel();
        let close = move |_| {
            drop(readers);
            drop(report.send(self.close_in_order(allow_snapshot)));
        };
        BackgroundTask::<()>::spawn("close", close)?.detach();
        let closed =
            closed.recv_timeout(if allow_snapshot { STOP_TIME_MAX } else { CLOSE_TIME_MAX });
        match (outcome?, closed) {
            // The next start recovers from this as it would from a crash.
            (exit, Ok(Err(error))) if error.is_shortage() => Ok(exit),
            (exit, Ok(closed)) => closed.map(|()| exit),
            // A slow disk is no reason to stay down.
            (Exit::Restart, Err(_)) => Ok(Exit::Restart),
            (Exit::Stopped, Err(_)) => Err(NodeError::Refused(
                "the disk does not answer; stopping without a last sync".into(),
            )),
        }
    }

    /// Closes the log first, so that everything in the state's last snapshot is durable in the log.
    fn close_in_order(self, allow_snapshot: bool) -> Result<(), NodeError> {
        drop(self.scrubber);
        let reader = self.log.reader();
        // The metrics and the space monitor borrow the log for a moment. If one still has it, the
        // log closes later, and what it holds may not be durable yet.
        let log = Arc::into_inner(self.log);
        let is_closed_here = log.is_some();
        let closed = log.map_or(Ok(()), Log::close);
        if is_closed_here && closed.is_ok() && allow_snapshot {
            self.barrier.open_through(reader.terms().last().index);
        }
        self.barrier.shut();
        drop(self.applier);
        Ok(closed?)
    }
}
