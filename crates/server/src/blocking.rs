//! Runs work that may wait for a disk on a thread of its own.
//!
//! Tokio's pool for such work panics if the system refuses it a thread, and the task that asked then ends
//! for good. Here a refusal is an error, which costs only that piece of work.

use std::io;

use tidemark_task::BackgroundTask;
use tokio::sync::oneshot;

/// Runs `work`, and returns its result. The work goes on if this future is dropped.
pub(crate) async fn run<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> io::Result<T> {
    let (sender, result) = oneshot::channel();
    BackgroundTask::<()>::spawn("background", move |_| drop(sender.send(work())))?.detach();
    result.await.map_err(|_| io::Error::other("a background thread panicked"))
}
