//! An open log: it owns the worker threads and the lock on the directory.

use std::ops::Deref;
use std::sync::Arc;
use std::thread::{self, JoinHandle};

use tidemark_disk::Lock;

use crate::engine::{Engine, Writer};
use crate::error::Context;
use crate::workers::Shared;
use crate::{Error, Handle, Notice, Result};

/// An open log. It dereferences to a [`Handle`], which has the methods for submitting and waiting.
/// See the [crate's documentation](crate) for an example.
///
/// Dropping it closes it, and waits for that. If it is dropped in one of its own callbacks, it
/// closes in the background.
#[derive(Debug)]
pub struct Log {
    handle: Handle,
    threads: Vec<JoinHandle<()>>,
    guard: Option<Arc<DirectoryGuard>>,
}

impl Log {
    /// A handle that can be cloned and sent to other threads. It does not keep the log open.
    pub fn handle(&self) -> Handle {
        self.handle.clone()
    }

    /// Makes everything submitted durable, and records that the log was closed cleanly.
    ///
    /// In one of the log's own callbacks it cannot wait for that. It then only begins to close, and
    /// returns [`Error::WouldDeadlock`].
    pub fn close(mut self) -> Result<()> {
        self.stop();
        if self.shared.is_own_thread() {
            return Err(Error::WouldDeadlock);
        }
        self.shared.engine.check_running()
    }

    pub(crate) fn start(
        engine: Engine,
        mut writer: Writer,
        lock: Box<dyn Lock>,
        on_notice: impl FnMut(Notice) + Send + 'static,
    ) -> Result<Self> {
        let shared = Arc::new(Shared::new(engine, on_notice));
        let guard = Arc::new(DirectoryGuard { lock: Some(lock), shared: shared.clone() });
        let handle = Handle { shared };
        let mut log = Self { handle, threads: Vec::new(), guard: Some(guard) };
        log.spawn("log-watchdog", Shared::run_watchdog)?;
        log.spawn("log-allocator", Shared::run_allocator)?;
        log.spawn("log-syncer", Shared::run_syncer)?;
        log.spawn("log-writer", move |shared| shared.run_writer(&mut writer))?;
        Ok(log)
    }

    fn spawn(
        &mut self,
        name: &'static str,
        run: impl FnOnce(&Shared) -> Result<()> + Send + 'static,
    ) -> Result<()> {
        let guard = self.guard.clone().expect("the log has not been stopped");
        let work = move || guard.shared.run_thread(name, run);
        let spawned = thread::Builder::new().name(name.into()).spawn(work);
        self.threads.push(spawned.context("start a thread for", &self.config().dir)?);
        Ok(())
    }

    fn stop(&mut self) {
        self.shared.begin_closing();
        // A thread cannot wait for itself, and the others may be waiting for its callback to end.
        if !self.shared.is_own_thread() {
            for thread in self.threads.drain(..) {
                // A panic has been reported as a failure already.
                let _ = thread.join();
            }
        }
        self.guard = None;
    }
}

impl Deref for Log {
    type Target = Handle;

    fn deref(&self) -> &Handle {
        &self.handle
    }
}

impl Drop for Log {
    fn drop(&mut self) {
        self.stop();
    }
}

/// Held by the [`Log`] and by each of its threads. The directory stays locked until the last of
/// them has gone, so that no new open can race with a thread that is still writing.
#[derive(Debug)]
struct DirectoryGuard {
    lock: Option<Box<dyn Lock>>,
    shared: Arc<Shared>,
}

impl Drop for DirectoryGuard {
    fn drop(&mut self) {
        // A waiter who hears that the log has closed may open it again at once.
        self.lock = None;
        self.shared.progress.end(&Error::Closed);
        // The host's callback may own a handle, which would keep both alive for ever.
        self.shared.engine.set_listener(Box::new(drop));
    }
}
