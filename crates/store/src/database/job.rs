//! Runs one kind of job on the live database, in the background, whenever it is asked to.

use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_task::{BackgroundTask, TaskQueue};

use crate::database::Database;
use crate::error::StoreError;

/// The thread of a job that runs on demand ends after this long without a request.
const IDLE_MAX: Duration = Duration::from_secs(5);

pub(crate) struct DatabaseJob {
    name: &'static str,
    job: Job,
    idle_max: Duration,
    task: Mutex<Option<BackgroundTask<Weak<Database>>>>,
    /// Whether the thread will look at its queue again. It is held while a request is sent.
    is_listening: Arc<Mutex<bool>>,
}

/// If it fails or panics, that counts as a failure of its database.
type Job = fn(&Arc<Database>) -> Result<(), StoreError>;

impl DatabaseJob {
    /// Starts the thread at once, and keeps it.
    pub fn start(name: &'static str, job: Job) -> io::Result<Self> {
        let started = Self { idle_max: Duration::MAX, ..Self::on_demand(name, job) };
        started.spawn(&mut started.is_listening.lock())?;
        Ok(started)
    }

    /// Has a thread only while there are requests. A request for which the system refuses one is dropped, so
    /// this suits a job that is asked for again and again while it is due.
    pub fn on_demand(name: &'static str, job: Job) -> Self {
        let (task, is_listening) = (Mutex::default(), Arc::default());
        Self { name, job, idle_max: IDLE_MAX, task, is_listening }
    }

    fn spawn(&self, is_listening: &mut bool) -> io::Result<()> {
        let (job, idle_max, listening) = (self.job, self.idle_max, self.is_listening.clone());
        let task = BackgroundTask::<Weak<Database>>::spawn(self.name, move |requests| {
            while let Some(database) = next_request(&requests, idle_max, &listening) {
                let Some(database) = database.upgrade() else { continue };
                let done = catch_unwind(AssertUnwindSafe(|| job(&database))).unwrap_or_else(|_| {
                    Err(StoreError::io(database.path(), &io::Error::other("a thread panicked")))
                });
                if let Err(error) = done {
                    database.rocks.fail_read(error);
                }
            }
        })?;
        *self.task.lock() = Some(task);
        *is_listening = true;
        Ok(())
    }

    /// Asks for a run of the job, without waiting. Requests during a run add up to one more run. Returns whether
    /// there is a thread to do it.
    pub fn request(&self, database: &Arc<Database>) -> bool {
        let mut is_listening = self.is_listening.lock();
        if !*is_listening && self.spawn(&mut is_listening).is_err() {
            return false;
        }
        self.task.lock().iter().for_each(|task| task.send_unless_queued(Arc::downgrade(database)));
        true
    }
}

fn next_request<M>(
    requests: &TaskQueue<M>,
    idle_max: Duration,
    is_listening: &Mutex<bool>,
) -> Option<M> {
    requests.recv_timeout(idle_max).ok()?.or_else(|| {
        let mut is_listening = is_listening.lock();
        let late = requests.recv_timeout(Duration::ZERO).ok().flatten();
        *is_listening = late.is_some();
        late
    })
}
