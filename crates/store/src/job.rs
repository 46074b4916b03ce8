//! Runs one kind of job on the live database, in the background, whenever it is asked to.

use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, OnceLock, Weak};

use tidemark_task::BackgroundTask;

use crate::database::Database;
use crate::error::StoreError;

pub(crate) struct DatabaseJob {
    name: &'static str,
    job: Job,
    task: OnceLock<BackgroundTask<Weak<Database>>>,
}

/// If it fails or panics, that counts as a failure of its database.
type Job = fn(&Database) -> Result<(), StoreError>;

impl DatabaseJob {
    /// Starts the thread at once.
    pub fn start(name: &'static str, job: Job) -> io::Result<Self> {
        Ok(Self { name, job, task: Self::spawn(name, job)?.into() })
    }

    /// Starts the thread at the first request. A request for which the system refuses it is dropped, so
    /// this suits a job that is rare, and is asked for again and again while it is due.
    pub fn on_demand(name: &'static str, job: Job) -> Self {
        Self { name, job, task: OnceLock::new() }
    }

    fn spawn(name: &str, job: Job) -> io::Result<BackgroundTask<Weak<Database>>> {
        BackgroundTask::<Weak<Database>>::spawn(name, move |requests| {
            while let Ok(database) = requests.recv() {
                let Some(database) = database.upgrade() else { continue };
                let done = catch_unwind(AssertUnwindSafe(|| job(&database))).unwrap_or_else(|_| {
                    Err(StoreError::io(database.path(), &io::Error::other("a thread panicked")))
                });
                if let Err(error) = done {
                    database.rocks.fail_read(error);
                }
            }
        })
    }

    /// Asks for a run of the job, without waiting. Requests during a run add up to one more run.
    pub fn request(&self, database: &Arc<Database>) {
        if self.task.get().is_none() {
            let Ok(task) = Self::spawn(self.name, self.job) else { return };
            drop(self.task.set(task));
        }
        self.task.get().inspect(|task| task.send_unless_queued(Arc::downgrade(database)));
    }
}
