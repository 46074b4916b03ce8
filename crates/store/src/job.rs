//! A thread that does one job on a database whenever it is asked to.

use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::mpsc::{self, SyncSender};
use std::sync::{Arc, Weak};
use std::thread::{self, JoinHandle};

use crate::StoreError;
use crate::database::Database;

pub(crate) struct DatabaseJob(Option<(SyncSender<Weak<Database>>, JoinHandle<()>)>);

impl DatabaseJob {
    /// A job that fails, fails its database.
    pub fn start(name: &str, job: fn(&Database) -> Result<(), StoreError>) -> io::Result<Self> {
        let (ask, asked) = mpsc::sync_channel::<Weak<Database>>(1);
        let thread = thread::Builder::new().name(name.to_owned()).spawn(move || {
            for database in asked.iter().filter_map(|database| database.upgrade()) {
                let done = catch_unwind(AssertUnwindSafe(|| job(&database))).unwrap_or_else(|_| {
                    Err(StoreError::io(&database.path, &io::Error::other("a thread panicked")))
                });
                if let Err(error) = done {
                    database.fail_read(error);
                }
            }
        })?;
        Ok(Self(Some((ask, thread))))
    }

    /// Never blocks. However often it is asked meanwhile, the job runs once more.
    pub fn ask(&self, database: &Arc<Database>) {
        if let Some((ask, _)) = &self.0 {
            let _ = ask.try_send(Arc::downgrade(database));
        }
    }
}

impl Drop for DatabaseJob {
    fn drop(&mut self) {
        if let Some((ask, thread)) = self.0.take() {
            drop(ask);
            let _ = thread.join();
        }
    }
}
