//! The threads that read old entries.
//!
//! No read waits for another, since that one may hang on the disk or wait for the scheduler. The core
//! bounds their number. A thread stays for a while after its read, so that the driver need not start
//! one for each piece of a stream.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use tidemark_task::BackgroundTask;

const IDLE_MAX: Duration = Duration::from_millis(100);

type Job = Box<dyn FnOnce() + Send>;

#[derive(Default)]
pub(crate) struct ReadThreads {
    queue: Mutex<Queue>,
    changed: Condvar,
}

#[derive(Default)]
struct Queue {
    /// There are never more of these than idle threads.
    jobs: VecDeque<Job>,
    idle_threads: usize,
}

impl ReadThreads {
    /// Starts `job` at once. It fails if that takes a new thread, which the system refuses.
    pub fn run(self: &Arc<Self>, job: impl FnOnce() + Send + 'static) -> io::Result<()> {
        let mut queue = self.queue.lock();
        if queue.jobs.len() < queue.idle_threads {
            queue.jobs.push_back(Box::new(job));
            self.changed.notify_one();
            return Ok(());
        }
        drop(queue);
        let this = self.clone();
        let thread = BackgroundTask::<()>::spawn("background", move |_| {
            job();
            while let Some(job) = this.next_job() {
                job();
            }
        });
        thread.map(BackgroundTask::detach)
    }

    fn next_job(&self) -> Option<Job> {
        let mut queue = self.queue.lock();
        queue.idle_threads += 1;
        self.changed.wait_while_for(&mut queue, |queue| queue.jobs.is_empty(), IDLE_MAX);
        queue.idle_threads -= 1;
        queue.jobs.pop_front()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use super::*;

    #[test]
    fn no_job_waits_for_another_whether_threads_are_idle_or_not() {
        let threads = Arc::<ReadThreads>::default();
        for jobs in 1..8 {
            let all_run = Arc::new(Barrier::new(jobs + 1));
            for all_run in std::iter::repeat_n(all_run.clone(), jobs) {
                threads.run(move || _ = all_run.wait()).unwrap();
            }
            all_run.wait();
        }
    }
}
