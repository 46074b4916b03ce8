//! A background thread that runs asynchronous tasks.

use std::io;

use tidemark_task::BackgroundTask;
use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;

/// A [`BackgroundTask`] with a single-threaded Tokio runtime of its own. Dropping it cancels the
/// runtime's tasks and waits for the thread.
pub(crate) struct RuntimeThread {
    handle: Handle,
    // Fields are dropped in order. Dropping this one ends the thread, and the next one joins it.
    _keep_running: oneshot::Sender<()>,
    _thread: BackgroundTask,
}

impl RuntimeThread {
    pub fn start(name: &str) -> io::Result<Self> {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let handle = runtime.handle().clone();
        let (keep_running, dropped) = oneshot::channel();
        let thread = BackgroundTask::spawn(name, move |_| {
            let _ = runtime.block_on(dropped);
            // A blocking task may be stuck on a hung disk, so those are not waited for.
            runtime.shutdown_background();
        })?;
        Ok(Self { handle, _keep_running: keep_running, _thread: thread })
    }

    /// Like [`Self::start`], for a thread that every write passes through.
    pub fn start_urgent(name: &str) -> io::Result<Self> {
        let thread = Self::start(name)?;
        thread.handle.spawn(async { tidemark_task::prefer_short_time_slices() });
        Ok(thread)
    }

    /// Returns the handle with which tasks are spawned on this thread.
    pub fn handle(&self) -> &Handle {
        &self.handle
    }

    /// Registers a listening socket with this thread's runtime, and runs `serve` on it there.
    pub fn serve<F: Future<Output = ()> + Send + 'static>(
        &self,
        listener: std::net::TcpListener,
        serve: impl FnOnce(tokio::net::TcpListener) -> F,
    ) -> io::Result<()> {
        let _entered = self.handle.enter();
        self.handle.spawn(serve(tokio::net::TcpListener::from_std(listener)?));
        Ok(())
    }
}
