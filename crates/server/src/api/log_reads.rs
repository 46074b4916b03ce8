//! Reads the log for watchers, off the thread that runs their streams.
//!
//! One client starts a watch from an old revision just as the disk hangs. If that read held up the
//! streams' thread, no other watcher could be told to go elsewhere, and all would fall silent.

use std::sync::{Arc, mpsc};
use std::time::Duration;
use std::{io, thread};

use tidemark_core::Failure;
use tokio::sync::{Mutex, oneshot};
use tokio::time::timeout;

/// After waiting so long for a read, a stream ends, and its client resumes it on another member.
const WAIT_MAX: Duration = Duration::from_secs(15);

type Job = Box<dyn FnOnce() + Send>;

/// Runs one read at a time, which bounds the disk and the threads that watchers can take. Its thread
/// starts with the first read. Nobody waits for that thread to end, because it may hang.
#[derive(Default)]
pub(super) struct LogReads(Arc<Mutex<Option<mpsc::Sender<Job>>>>);

impl LogReads {
    /// Runs `read` on a thread that may block, unless `instead` has an answer when its turn comes.
    pub async fn run<T: Send + 'static>(
        &self,
        instead: impl FnOnce() -> Option<T>,
        read: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Failure> {
        let done = async {
            let mut turn = Arc::clone(&self.0).lock_owned().await;
            if let Some(answer) = instead() {
                return Some(answer);
            }
            let jobs = turn.take().map_or_else(start_thread, Ok).ok()?;
            let ((answer, answered), kept) = (oneshot::channel(), jobs.clone());
            let job = move || {
                drop(answer.send(read()));
                // If the read panics, the next one starts a new thread.
                *turn = Some(kept);
            };
            jobs.send(Box::new(job)).ok()?;
            answered.await.ok()
        };
        let done = timeout(WAIT_MAX, done).await.ok().flatten();
        done.ok_or_else(|| Failure::Unavailable("this node cannot read its log now".to_owned()))
    }
}

fn start_thread() -> io::Result<mpsc::Sender<Job>> {
    let (jobs, queue) = mpsc::channel::<Job>();
    let thread = thread::Builder::new().name("watch-reads".to_owned());
    thread.spawn(move || queue.into_iter().for_each(|job| job()))?;
    Ok(jobs)
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures_util::FutureExt;
    use futures_util::future::join;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_read_that_hangs_ends_the_streams_that_wait_for_it_and_takes_only_one_thread() {
        let (reads, (resume, hang)) = (LogReads::default(), std::sync::mpsc::channel::<()>());
        let hung = reads.run(|| None, move || hang.recv_timeout(4 * WAIT_MAX).is_ok());
        let behind = reads.run(|| None, || true);
        let mut both = pin!(join(hung, behind));
        assert!(both.as_mut().now_or_never().is_none());
        tokio::time::advance(2 * WAIT_MAX).await;
        assert!(matches!(both.await, (Err(Failure::Unavailable(_)), Err(Failure::Unavailable(_)))));

        resume.send(()).unwrap();
        tokio::time::resume();
        assert_eq!(reads.run(|| None, || 1).await, Ok(1));
    }
}
