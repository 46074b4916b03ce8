//! Closes replaced databases and empties the trash, off everyone else's threads.
//!
//! Freeing many gigabytes at once stalls the file system, and the log with it, so files go one at
//! a time. Nothing here is needed for safety: what is left over goes after the next open.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use super::StoreError;
use super::database::Database;
use super::directory::{Directory, list};
use super::error::At;

/// How often to look whether the last view of a replaced database is gone.
const RETIRED_POLL: Duration = Duration::from_millis(20);

enum Chore {
    Retire(Arc<Database>),
    EmptyTrash,
    Stop,
}

pub(super) struct Janitor {
    chores: Sender<Chore>,
    thread: Option<JoinHandle<()>>,
}

impl Janitor {
    pub fn start(directory: Directory, bytes_per_sec: u64) -> Result<Self, StoreError> {
        let (chores, inbox) = mpsc::channel();
        let root = directory.0.clone();
        let worker = Worker { directory, bytes_per_sec, inbox, retired: Vec::new() };
        let thread = thread::Builder::new().name("state-janitor".into()).spawn(|| worker.run());
        Ok(Self { chores, thread: Some(thread.at(&root)?) })
    }

    /// Deletes `database` once its last view is dropped.
    pub fn retire(&self, database: Arc<Database>) {
        database.db.cancel_all_background_work(false);
        let _ = self.chores.send(Chore::Retire(database));
    }

    pub fn empty_trash(&self) {
        let _ = self.chores.send(Chore::EmptyTrash);
    }
}

impl Drop for Janitor {
    fn drop(&mut self) {
        let _ = self.chores.send(Chore::Stop);
        let _ = self.thread.take().map(JoinHandle::join);
    }
}

struct Worker {
    directory: Directory,
    bytes_per_sec: u64,
    inbox: Receiver<Chore>,
    retired: Vec<Arc<Database>>,
}

struct Stopped;

impl Worker {
    fn run(mut self) {
        let mut idle = true;
        loop {
            let timeout = match (idle, self.retired.is_empty()) {
                (false, _) => Duration::ZERO,
                (true, false) => RETIRED_POLL,
                (true, true) => Duration::MAX,
            };
            let Ok(()) = self.wait(timeout) else { return };
            self.close_retired();
            // Whatever arrives during a sweep is found by the next; the last one removes nothing.
            let Ok(removed) = self.sweep(&self.directory.trash()) else { return };
            idle = !removed;
        }
    }

    fn wait(&mut self, timeout: Duration) -> Result<(), Stopped> {
        match self.inbox.recv_timeout(timeout) {
            Ok(Chore::Retire(database)) => self.retired.push(database),
            Ok(Chore::EmptyTrash) | Err(RecvTimeoutError::Timeout) => {}
            Ok(Chore::Stop) | Err(RecvTimeoutError::Disconnected) => return Err(Stopped),
        }
        Ok(())
    }

    fn close_retired(&mut self) {
        for database in self.retired.extract_if(.., |database| Arc::strong_count(database) == 1) {
            let path = database.path.clone();
            drop(database);
            if let Err(error) = self.directory.throw_away(&path) {
                tracing::warn!(%error, "a replaced state stays on disk until the next start");
            }
        }
    }

    /// Empties `directory`, and says whether anything was removed.
    fn sweep(&mut self, directory: &Path) -> Result<bool, Stopped> {
        let mut removed = false;
        for path in list(directory).unwrap_or_default() {
            let Ok(metadata) = fs::symlink_metadata(&path) else { continue };
            if metadata.is_dir() {
                removed |= self.sweep(&path)? | fs::remove_dir(&path).is_ok();
            } else {
                removed |= fs::remove_file(&path).is_ok();
                let freed = if metadata.nlink() > 1 { 0 } else { metadata.len() };
                self.wait(Duration::from_secs_f64(freed as f64 / self.bytes_per_sec as f64))?;
            }
        }
        Ok(removed)
    }
}
