//! A background thread that runs asynchronous tasks.

use std::io;

use tidemark_task::BackgroundTask;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::oneshot;

/// A [`BackgroundTask`] with a single-threaded Tokio runtime of its own. Dropping it cancels the
/// runtime's tasks and waits for the thread.
pub(crate) struct RuntimeThread {
    handle: Handle,
    // Fields are dropped in order. Dropping this one ends the thread, and the next one joins it.
    _keep_running: oneshot::Sender<()>,
    _thread: BackgroundTask<Runtime>,
}

impl RuntimeThread {
    pub fn start(name: &str) -> io::Result<Self> {
        Self::start_with(name, Builder::new_current_thread())
    }

    fn start_with(name: &str, mut builder: Builder) -> io::Result<Self> {
        let (keep_running, dropped) = oneshot::channel();
        // The thread comes first. Were it refused, the caller would drop the runtime, which panics in a task.
        let thread = BackgroundTask::<Runtime>::spawn(name, move |queue| {
            let Ok(runtime) = queue.recv() else { return };
            let _ = runtime.block_on(dropped);
            // A blocking task may be stuck on a hung disk, so those are not waited for.
            runtime.shutdown_background();
        })?;
        // By default, a task that another thread wakes waits for up to 31 turns of a busy one. On the sender,
        // new entries would then wait behind megabytes of old log.
        let runtime = builder.global_queue_interval(2).enable_all().build()?;
        let handle = runtime.handle().clone();
        thread.send(runtime);
        Ok(Self { handle, _keep_running: keep_running, _thread: thread })
    }

    /// Like [`Self::start`], for a thread that every write passes through.
    pub fn start_urgent(name: &str) -> io::Result<Self> {
        Self::start_urgent_with(name, || ())
    }

    /// Likewise, and it runs `when_idle` each time that it is about to wait for events.
    pub fn start_urgent_with(name: &str, when_idle: fn()) -> io::Result<Self> {
        let mut builder = Builder::new_current_thread();
        builder.on_thread_park(when_idle);
        let thread = Self::start_with(name, builder)?;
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

#[cfg(test)]
mod tests {
    use std::task::Poll;

    use super::*;

    #[test]
    fn a_task_that_another_thread_wakes_waits_for_at_most_one_more_turn_of_a_busy_one() {
        let thread = RuntimeThread::start("busy").unwrap();
        let (busy, turns) = std::sync::mpsc::sync_channel(0);
        let woken = busy.clone();
        thread.handle().spawn(std::future::poll_fn(move |cx| {
            cx.waker().wake_by_ref();
            if busy.send("busy").is_ok() { Poll::Pending } else { Poll::Ready(()) }
        }));
        turns.recv().unwrap();
        thread.handle().spawn(async move { woken.send("woken") });
        assert!(turns.into_iter().take(3).any(|turn| turn == "woken"));
    }

    /// The test runs itself again as a child process, in which no thread can get its stack.
    #[tokio::test]
    async fn a_task_that_is_refused_a_thread_gets_an_error() {
        const STACK_BYTES: &str = "1000000000000000000";
        if std::env::var("RUST_MIN_STACK").is_ok_and(|it| it == STACK_BYTES) {
            return assert!(RuntimeThread::start("refused").is_err());
        }
        let mut child = std::process::Command::new(std::env::current_exe().unwrap());
        child.args(["a_task_that_is_refused_a_thread", "--test-threads=1"]);
        let ended = child.env("RUST_MIN_STACK", STACK_BYTES).output().unwrap();
        assert!(ended.status.success(), "{ended:?}");
    }
}
