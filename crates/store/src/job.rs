//! Runs one kind of job on the live database, in the background, whenever it is asked to.

use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, Weak};

use tidemark_task::BackgroundTask;

use crate::database::Database;
use crate::error::StoreError;

pub(crate) struct DatabaseJob(BackgroundTask<Weak<Database>>);

impl DatabaseJob {
    /// Starts the thread. If `job` fails or panics, that counts as a failure of its database.
    pub fn start(name: &str, job: fn(&Database) -> Result<(), StoreError>) -> io::Result<Self> {
        let task = BackgroundTask::<Weak<Database>>::spawn(name, move |requests| {
            while let Ok(database) = requests.recv() {
                let Some(database) = database.upgrade() else { continue };
                let done = catch_unwind(AssertUnwindSafe(|| job(&database))).unwrap_or_else(|_| {
                    Err(StoreError::io(database.path(), &io::Error::other("a thread panicked")))
                });
                if let Err(error) = done {
                    database.rocks.fail_read(error);
                }
            }
        });
        task.map(Self)
    }

    /// Asks for a run of the job, without waiting. Requests during a run add up to one more run.
    pub fn request(&self, database: &Arc<Database>) {
        self.0.send_unless_queued(Arc::downgrade(database));
    }
}
