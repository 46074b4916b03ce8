//! Closes replaced databases and empties the trash, off everyone else's threads.
//!
//! Where the file system tells the disk about freed blocks, deleting one 64 MiB file stalls the
//! log's flushes for over 10 ms. So files are shaved away a piece at a time. RocksDB deletes its
//! own in one go, so we hold a second link to each: its unlink then frees nothing, and we do the rest.
//!
//! Nothing here is needed for safety: what is left over goes after the next open.

use std::collections::BTreeSet;
use std::fs;
use std::num::NonZeroU64;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use rustix::fs::{Advice, fadvise};

use crate::StoreError;
use crate::database::Database;
use crate::directory::{StateDirectory, list};
use crate::error::At;
use crate::space::FreeSpace;

/// How often to look whether the last view of a replaced database is gone.
const RETIRED_POLL: Duration = Duration::from_millis(20);

/// A flush that arrives behind one piece hardly notices it.
const PIECE_BYTES: u64 = 512 << 10;
/// A file up to this size may as well go at once.
const HELD_BYTES_MIN: u64 = 2 << 20;
/// The trash is emptied over about this many seconds, within these bounds on the rate.
const SPREAD_SECS: u64 = 4;
const BYTES_PER_SEC_MIN: u64 = 32 << 20;
const BYTES_PER_SEC_MAX: u64 = 384 << 20;

/// Enough for the log to live on between two collections.
const SPENT_FILES_MAX: usize = 8;
const EVICTION_PAUSE: Duration = Duration::from_micros(200);

enum Chore {
    /// The files of the live database, which is here, have changed.
    Hold(PathBuf),
    Retire(Arc<Database>),
    Evict(PathBuf),
    EmptyTrash,
    Stop,
}

pub(crate) struct FileDeleter {
    chores: Sender<Chore>,
    thread: Option<JoinHandle<()>>,
}

impl FileDeleter {
    pub fn start(directory: StateDirectory, room: Arc<FreeSpace>) -> Result<Self, StoreError> {
        let (chores, inbox) = mpsc::channel();
        let root = directory.0.clone();
        let worker = Worker { directory, room, inbox, retired: Vec::new() };
        let thread = thread::Builder::new().name("state-janitor".into()).spawn(|| worker.run());
        Ok(Self { chores, thread: Some(thread.at(&root)?) })
    }

    /// Deletes `database` once its last view is dropped.
    pub fn retire(&self, database: Arc<Database>) {
        database.values.close();
        database.db.cancel_all_background_work(false);
        let _ = self.chores.send(Chore::Retire(database));
    }

    /// Links the new files of `database`, and deletes those that it has let go of.
    pub fn hold(&self, database: &Database) {
        let _ = self.chores.send(Chore::Hold(database.path.clone()));
    }

    /// Drops a file from the page cache.
    pub fn evict(&self, path: PathBuf) {
        let _ = self.chores.send(Chore::Evict(path));
    }

    pub fn empty_trash(&self) {
        let _ = self.chores.send(Chore::EmptyTrash);
    }
}

impl Drop for FileDeleter {
    fn drop(&mut self) {
        let _ = self.chores.send(Chore::Stop);
        let _ = self.thread.take().map(JoinHandle::join);
    }
}

struct Worker {
    directory: StateDirectory,
    room: Arc<FreeSpace>,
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
            if self.room.is_short() {
                self.delete_spent();
            }
            // Whatever arrives during a sweep is found by the next; the last one removes nothing.
            let Ok(removed) = self.sweep(&self.directory.trash(), BYTES_PER_SEC_MIN) else {
                return;
            };
            idle = !removed;
        }
    }

    fn wait(&mut self, timeout: Duration) -> Result<(), Stopped> {
        match self.inbox.recv_timeout(timeout) {
            Ok(Chore::Hold(database)) => self.hold(&database),
            Ok(Chore::Retire(database)) => self.retired.push(database),
            Ok(Chore::Evict(path)) => drop(evict(&path)),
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

    /// The log may take one of these at any moment, so they are unlinked and never shortened.
    fn delete_spent(&self) {
        for path in list(&self.directory.spent()).unwrap_or_default() {
            let _ = fs::remove_file(path);
        }
    }

    /// A failure here only means that some file will be deleted abruptly.
    fn hold(&self, database: &Path) {
        let (held, trash) = (self.directory.held(), self.directory.trash());
        let name =
            |path: &Path| path.file_name().unwrap_or_default().to_string_lossy().into_owned();
        let Ok(files) = list(database) else { return };
        let mut let_go: BTreeSet<PathBuf> = list(&held).unwrap_or_default().into_iter().collect();
        for file in files {
            let link = held.join(format!("{}-{}", name(database), name(&file)));
            if !let_go.remove(&link)
                && file.extension().is_some_and(|it| it == "sst")
                && fs::metadata(&file).is_ok_and(|it| it.len() > HELD_BYTES_MIN)
            {
                let _ = fs::hard_link(&file, &link);
            }
        }
        for link in let_go {
            let _ = fs::rename(&link, trash.join(name(&link)));
        }
    }

    /// Empties `directory` no slower than that, and says whether anything was removed.
    fn sweep(&mut self, directory: &Path, bytes_per_sec_min: u64) -> Result<bool, Stopped> {
        let paths = list(directory).unwrap_or_default();
        let bytes: u64 =
            paths.iter().filter_map(|it| Some(fs::symlink_metadata(it).ok()?.len())).sum();
        let bytes_per_sec = (bytes / SPREAD_SECS).max(bytes_per_sec_min).min(BYTES_PER_SEC_MAX);
        let mut removed = false;
        for path in paths {
            let Ok(metadata) = fs::symlink_metadata(&path) else { continue };
            if metadata.is_dir() {
                removed |= self.sweep(&path, bytes_per_sec)? | fs::remove_dir(&path).is_ok();
                continue;
            }
            // With another name it is somebody's still, the log's or a checkpoint's, and must not change.
            let is_ours = metadata.is_file() && metadata.nlink() == 1;
            if is_ours && !self.room.is_short() && !self.spend(&path, metadata.len()) {
                self.shave(&path, metadata.len(), bytes_per_sec)?;
            }
            removed |= fs::remove_file(&path).is_ok();
        }
        Ok(removed)
    }

    /// Leaves a file of values for the log, whose flushes are cheaper in blocks that were written
    /// before. Says whether it did.
    fn spend(&self, path: &Path, len: u64) -> bool {
        let spent = self.directory.spent();
        len > HELD_BYTES_MIN
            && path.extension().is_some_and(|it| it == "values")
            && list(&spent).is_ok_and(|files| files.len() < SPENT_FILES_MAX)
            && fs::rename(path, spent.join(format!("{:016x}", fastrand::u64(..)))).is_ok()
    }

    fn shave(&mut self, path: &Path, mut len: u64, bytes_per_sec: u64) -> Result<(), Stopped> {
        let Ok(file) = fs::OpenOptions::new().write(true).open(path) else { return Ok(()) };
        while len > PIECE_BYTES && file.set_len(len - PIECE_BYTES).is_ok() {
            len -= PIECE_BYTES;
            self.wait(Duration::from_secs_f64(PIECE_BYTES as f64 / bytes_per_sec as f64))?;
        }
        Ok(())
    }
}

/// Drops a file from the page cache in pieces, since the kernel does not yield while it does so.
fn evict(path: &Path) -> std::io::Result<()> {
    let file = fs::File::open(path)?;
    for offset in (0..file.metadata()?.len()).step_by(PIECE_BYTES as usize) {
        fadvise(&file, offset, NonZeroU64::new(PIECE_BYTES), Advice::DontNeed)?;
        thread::sleep(EVICTION_PAUSE);
    }
    Ok(())
}
