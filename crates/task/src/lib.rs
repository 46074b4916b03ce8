//! The one way in which a Tidemark server runs a background thread.
//!
//! A [`BackgroundTask`] owns a named thread and a queue of messages for it. Dropping the task asks
//! the thread to stop and waits until it has. So no thread outlives the files that it works on,
//! which matters because a node can close its data directory and open it again in one process.
//!
//! ```
//! use tidemark_task::BackgroundTask;
//!
//! let task = BackgroundTask::spawn("printer", |queue| {
//!     while let Ok(line) = queue.recv() {
//!         println!("{line}");
//!     }
//! })?;
//! task.send("hello");
//! drop(task); // Returns once the line has been printed.
//! # std::io::Result::Ok(())
//! ```

mod affinity;
mod cgroup;
mod giving_way;
mod limit;
pub mod messages;
pub mod output;
mod sleeps;
mod time_slice;

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

pub use self::affinity::keep_off_disk_interrupts;
pub use self::cgroup::cgroup_bytes;
pub use self::giving_way::{give_way, give_way_sometimes, set_giving_way};
pub use self::limit::{exit_if_it_aborts, is_refusal, refusal, require_threads};
pub use self::sleeps::Sleeps;
pub use self::time_slice::prefer_short_time_slices;

/// The owner's handle on a background thread that takes messages of type `M`.
///
/// Dropping the handle stops the thread and waits for it. The thread first receives the messages
/// that are still queued.
#[must_use = "dropping the task stops its thread"]
pub struct BackgroundTask<M = ()> {
    shared: Arc<Shared<M>>,
    /// This is `None` once the thread has been joined or detached.
    thread: Option<JoinHandle<()>>,
}

/// The thread's end of a [`BackgroundTask`].
pub struct TaskQueue<M = ()>(Arc<Shared<M>>);

/// The task's owner has dropped it, so the thread should return.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stopped;

struct Shared<M> {
    state: Mutex<State<M>>,
    changed: Condvar,
}

struct State<M> {
    messages: VecDeque<M>,
    is_stopped: bool,
}

impl<M: Send + 'static> BackgroundTask<M> {
    /// Runs `body` on a new thread called `name`. Linux shows the first 15 bytes of the name.
    pub fn spawn(name: &str, body: impl FnOnce(TaskQueue<M>) + Send + 'static) -> io::Result<Self> {
        let state = Mutex::new(State { messages: VecDeque::new(), is_stopped: false });
        let shared = Arc::new(Shared { state, changed: Condvar::new() });
        let queue = TaskQueue(shared.clone());
        let thread = thread::Builder::new().name(name.to_owned()).spawn(move || body(queue));
        let thread = thread.map_err(|error| refusal(&error))?;
        Ok(Self { shared, thread: Some(thread) })
    }
}

impl<M> BackgroundTask<M> {
    /// Queues a message. The queue has no limit, so this never waits for the thread.
    pub fn send(&self, message: M) {
        self.shared.state.lock().messages.push_back(message);
        self.shared.changed.notify_one();
    }

    /// Queues a message unless one is waiting already. However often this is called while the
    /// thread is busy, the thread then does its job once more.
    pub fn send_unless_queued(&self, message: M) {
        let mut state = self.shared.state.lock();
        if state.messages.is_empty() {
            state.messages.push_back(message);
            self.shared.changed.notify_one();
        }
    }

    /// Lets the thread go without waiting for it. It is still asked to stop. This is for a thread
    /// that may be stuck in a call to a hung disk, which must not hold up its owner.
    pub fn detach(mut self) {
        self.thread = None;
    }
}

impl<M> Drop for BackgroundTask<M> {
    fn drop(&mut self) {
        self.shared.state.lock().is_stopped = true;
        self.shared.changed.notify_all();
        // A thread may hold the last reference to its own handle, and cannot wait for itself.
        let is_other = |thread: &JoinHandle<()>| thread.thread().id() != thread::current().id();
        if let Some(thread) = self.thread.take().filter(is_other) {
            // If the thread panicked, the panic hook has reported that already.
            let _ = thread.join();
        }
    }
}

impl<M> TaskQueue<M> {
    /// Waits for the next message.
    pub fn recv(&self) -> Result<M, Stopped> {
        loop {
            if let Some(message) = self.recv_timeout(Duration::MAX)? {
                return Ok(message);
            }
        }
    }

    /// Waits for the next message, and returns `None` if `timeout` passes first. A thread that
    /// takes no messages uses this to sleep until its next turn.
    pub fn recv_timeout(&self, timeout: Duration) -> Result<Option<M>, Stopped> {
        let deadline = Instant::now().checked_add(timeout);
        let mut state = self.0.state.lock();
        loop {
            if let Some(message) = state.messages.pop_front() {
                return Ok(Some(message));
            }
            if state.is_stopped {
                return Err(Stopped);
            }
            match deadline {
                None => self.0.changed.wait(&mut state),
                Some(deadline) if deadline <= Instant::now() => return Ok(None),
                Some(deadline) => _ = self.0.changed.wait_until(&mut state, deadline),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    /// Starts a task that echoes its messages, once something is sent to the returned sender.
    fn paused_echo() -> (BackgroundTask<u32>, mpsc::Sender<()>, mpsc::Receiver<u32>) {
        let (resume, resumed) = mpsc::channel();
        let (echo, echoed) = mpsc::channel();
        let task = BackgroundTask::spawn("echo", move |queue| {
            resumed.recv().unwrap();
            while let Ok(message) = queue.recv() {
                echo.send(message).unwrap();
            }
        });
        (task.unwrap(), resume, echoed)
    }

    #[test]
    fn dropping_a_task_waits_until_its_queue_is_empty() {
        let (task, resume, echoed) = paused_echo();
        (1..=3).for_each(|number| task.send(number));
        resume.send(()).unwrap();
        drop(task);
        assert_eq!(echoed.try_iter().collect::<Vec<_>>(), [1, 2, 3]);
    }

    #[test]
    fn requests_to_a_busy_thread_are_merged() {
        let (task, resume, echoed) = paused_echo();
        (1..=3).for_each(|number| task.send_unless_queued(number));
        resume.send(()).unwrap();
        drop(task);
        assert_eq!(echoed.try_iter().collect::<Vec<_>>(), [1]);
    }

    #[test]
    fn detaching_does_not_wait_for_a_stuck_thread_but_still_stops_it() {
        let (task, resume, echoed) = paused_echo();
        task.detach();
        resume.send(()).unwrap();
        assert!(echoed.recv().is_err());
    }

    #[test]
    fn a_wait_ends_at_its_timeout_or_when_the_task_is_dropped() {
        let (report, reported) = mpsc::channel();
        let task = BackgroundTask::<()>::spawn("sleeper", move |queue| {
            report.send(queue.recv_timeout(Duration::from_millis(1))).unwrap();
            report.send(queue.recv_timeout(Duration::from_hours(1))).unwrap();
        });
        assert_eq!(reported.recv(), Ok(Ok(None)));
        drop(task);
        assert_eq!(reported.recv(), Ok(Err(Stopped)));
    }
}
