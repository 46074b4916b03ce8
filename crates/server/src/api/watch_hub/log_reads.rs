//! Reads files for watchers, off the thread that runs their streams.
//!
//! One client starts a watch from an old revision just as the disk hangs. If that read held up the
//! streams' thread, no other watcher could be told to go elsewhere, and all would fall silent.

use std::sync::mpsc;
use std::time::Duration;
use std::{io, thread};

use parking_lot::Mutex;
use tidemark_core::Failure;
use tokio::sync::{Notify, oneshot};
use tokio::time::timeout;

/// After waiting so long for a read, a stream ends, and its client resumes it on another member.
const WAIT_MAX: Duration = Duration::from_secs(15);

type Job = Box<dyn FnOnce() + Send>;

/// Runs one read at a time, which bounds the disk and the threads that watchers can take. Its thread
/// starts with the first read. Nobody waits for that thread to end, because it may hang.
#[derive(Default)]
pub(in crate::api) struct LogReads {
    jobs: Mutex<Option<mpsc::Sender<Job>>>,
    failed: Notify,
}

impl LogReads {
    /// Runs `read` on a thread that may block, unless nobody waits for it any more when its turn comes.
    pub async fn run<T: Send + 'static>(
        &self,
        read: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Failure> {
        let (answer, answered) = oneshot::channel();
        self.send(Box::new(move || {
            if !answer.is_closed() {
                drop(answer.send(read()));
            }
        }));
        let done = timeout(WAIT_MAX, answered).await.ok().and_then(Result::ok);
        done.ok_or_else(unreadable).inspect_err(|_| self.failed.notify_waiters())
    }

    /// Those who wait to make a read fail with one that hangs, or each would take as long to fail in its turn.
    pub async fn until_one_fails(&self) -> Failure {
        self.failed.notified().await;
        unreadable()
    }

    /// Starts a thread if there is none, or if a read has panicked. If that fails, the job is dropped.
    fn send(&self, mut job: Job) {
        let mut jobs = self.jobs.lock();
        if let Some(jobs) = &*jobs {
            let Err(mpsc::SendError(unsent)) = jobs.send(job) else { return };
            job = unsent;
        }
        *jobs = start_thread().ok().filter(|jobs| jobs.send(job).is_ok());
    }
}

fn unreadable() -> Failure {
    Failure::Unavailable("this node cannot read its log now".to_owned())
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
        let (begin, begun) = std::sync::mpsc::channel();
        let hung = reads.run(move || begin.send(()).is_ok() && hang.recv().is_ok());
        let behind = reads.run(|| true);
        let mut both = pin!(join(hung, behind));
        assert!(both.as_mut().now_or_never().is_none());
        begun.recv().unwrap();
        tokio::time::advance(2 * WAIT_MAX).await;
        assert!(matches!(both.await, (Err(Failure::Unavailable(_)), Err(Failure::Unavailable(_)))));

        resume.send(()).unwrap();
        tokio::time::resume();
        assert_eq!(reads.run(|| 1).await, Ok(1));
    }
}
