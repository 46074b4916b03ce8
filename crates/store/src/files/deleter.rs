//! Deletes files slowly, on a thread of its own, so that deleting never delays the log.
//!
//! If the file system tells the disk about freed blocks, deleting one 64 MiB file stalls the log's
//! fsyncs for over 10 ms. So a file in `trash/` is truncated a piece at a time. RocksDB deletes its
//! own tables in one call, so the deleter keeps a second link to each in `held/`. RocksDB's unlink
//! then frees nothing, and the deleter does the rest.
//!
//! Safety does not depend on any of this. Whatever is left over is deleted after the next open.

use std::collections::BTreeSet;
use std::fs;
use std::num::NonZeroU64;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use rustix::fs::{Advice, fadvise};
use tidemark_disk::RealDisk;
use tidemark_scheduler::{Class, Scheduler};
use tidemark_task::{BackgroundTask, Stopped, TaskQueue};

use crate::config::ramp;
use crate::error::{At, StoreError};
use crate::files::directory::StateDirectory;
use crate::files::durable;
use crate::files::space::FreeSpace;

/// How often to check whether the last view of a replaced database is gone, and whether RocksDB has
/// unlinked the tables that it has dropped.
const RETIRED_POLL: Duration = Duration::from_millis(20);

/// Freeing this much at a time hardly delays an fsync.
const PIECE_BYTES: u64 = 512 << 10;
/// A file up to this size is deleted in one call, and is not worth recycling.
const SMALL_FILE_BYTES_MAX: u64 = 2 << 20;
/// Deleting has no limit once this much waits, so it keeps up with any rate of overwrites.
const URGENT_BYTES: u64 = 1 << 30;
/// A directory in the trash may be a whole state, which must not keep the disk busy. This is a floor of 362 MiB/s.
const DIRECTORY_URGENCY_MAX: f32 = 0.75;

/// This many recycled files last the log from one garbage collection to the next.
const SPENT_FILES_MAX: usize = 8;
const EVICTION_PAUSE: Duration = Duration::from_micros(200);

enum Command {
    LinkTables { database: PathBuf, tables: Vec<String> },
    Retire(Retired),
    Evict(PathBuf),
    EmptyTrash,
}

/// A database that has been replaced, but that a view may still be reading.
struct Retired {
    path: PathBuf,
    database: Arc<dyn Send + Sync>,
}

/// The handle on the thread that deletes files.
pub(crate) struct FileDeleter {
    task: BackgroundTask<Command>,
    directory: StateDirectory,
}

impl FileDeleter {
    /// Starts the thread. It touches nothing before its first command.
    pub fn start(
        directory: &StateDirectory,
        free_space: Arc<FreeSpace>,
        scheduler: Scheduler,
    ) -> Result<Self, StoreError> {
        let its_directory = directory.clone();
        let task = BackgroundTask::spawn("state-deleter", |commands| {
            let (retired, dropped) = (Vec::new(), Vec::new());
            Worker { directory: its_directory, free_space, scheduler, commands, retired, dropped }
                .run();
        });
        Ok(Self { task: task.at(directory.root())?, directory: directory.clone() })
    }

    /// Moves `path` to the trash, if it exists, and starts to delete it.
    pub fn delete(&self, path: &Path) -> Result<(), StoreError> {
        if path.exists() {
            self.directory.throw_away(path)?;
            self.empty_trash();
        }
        Ok(())
    }

    /// Like [`Self::delete`] for a file. If it has another link, this frees no blocks and needs no sync.
    pub fn unlink(&self, path: &Path) -> Result<(), StoreError> {
        if fs::metadata(path).is_ok_and(|file| file.nlink() > 1) {
            return fs::remove_file(path).at(path);
        }
        self.delete(path)
    }

    /// Drops `database` once nobody else refers to it, and then deletes its directory, `path`.
    pub fn retire(&self, path: PathBuf, database: Arc<dyn Send + Sync>) {
        self.task.send(Command::Retire(Retired { path, database }));
    }

    /// Links the new tables of the live database in `path`, and deletes those that it has dropped.
    /// The caller names all its `tables`, because the directory may hold 100,000 blob files as well.
    pub fn link_tables(&self, path: &Path, tables: Vec<String>) {
        self.task.send(Command::LinkTables { database: path.to_owned(), tables });
    }

    /// Drops a file from the page cache.
    pub fn evict(&self, path: PathBuf) {
        self.task.send(Command::Evict(path));
    }

    pub fn empty_trash(&self) {
        self.task.send(Command::EmptyTrash);
    }
}

struct Worker {
    directory: StateDirectory,
    free_space: Arc<FreeSpace>,
    scheduler: Scheduler,
    commands: TaskQueue<Command>,
    retired: Vec<Retired>,
    /// The tables that RocksDB has dropped, each as its link in `held/` and RocksDB's own name.
    dropped: Vec<(PathBuf, PathBuf)>,
}

impl Worker {
    fn run(mut self) {
        let mut idle = true;
        loop {
            let timeout = match (idle, self.retired.is_empty() && self.dropped.is_empty()) {
                (false, _) => Duration::ZERO,
                (true, false) => RETIRED_POLL,
                (true, true) => Duration::MAX,
            };
            let Ok(()) = self.wait(timeout) else { return };
            self.close_retired();
            self.release_dropped();
            if self.free_space.is_short() {
                self.delete_spent();
            }
            // Files may arrive during a sweep, so sweep again until one removes nothing.
            let Ok(removed) = self.sweep(&self.directory.trash(), 0.0, 1.0) else {
                return;
            };
            idle = !removed;
        }
    }

    /// Waits for one command, and carries it out.
    fn wait(&mut self, timeout: Duration) -> Result<(), Stopped> {
        match self.commands.recv_timeout(timeout)? {
            Some(Command::LinkTables { database, tables }) => self.link_tables(&database, &tables),
            Some(Command::Retire(retired)) => self.retired.push(retired),
            Some(Command::Evict(path)) => drop(evict(&path)),
            Some(Command::EmptyTrash) | None => {}
        }
        Ok(())
    }

    fn close_retired(&mut self) {
        let is_unused = |retired: &mut Retired| Arc::strong_count(&retired.database) == 1;
        for Retired { path, database } in self.retired.extract_if(.., is_unused) {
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
    fn link_tables(&mut self, database: &Path, tables: &[String]) {
        let held = self.directory.held();
        let name =
            |path: &Path| path.file_name().unwrap_or_default().to_string_lossy().into_owned();
        let prefix = format!("{}-", name(database));
        let mut dropped: BTreeSet<PathBuf> = list(&held).unwrap_or_default().into_iter().collect();
        for file in tables.iter().map(|table| database.join(table)) {
            let link = held.join(format!("{prefix}{}", name(&file)));
            if !dropped.remove(&link)
                && fs::metadata(&file).is_ok_and(|it| it.len() > SMALL_FILE_BYTES_MAX)
            {
                let _ = fs::hard_link(&file, &link);
            }
        }
        let with_original = |link: PathBuf| {
            let original = database.join(name(&link).trim_start_matches(&prefix));
            (link, original)
        };
        self.dropped = dropped.into_iter().map(with_original).collect();
    }

    /// A dropped table goes to the trash only once RocksDB has unlinked it, which may be after a
    /// flush. If our link went first, RocksDB's unlink would free all of the table at once.
    fn release_dropped(&mut self) {
        for (link, _) in self.dropped.extract_if(.., |(_, original)| !original.exists()) {
            let name = link.file_name().unwrap_or_default();
            let _ = fs::rename(&link, self.directory.trash().join(name))
                .or_else(|_| fs::remove_file(&link));
        }
    }

    /// Empties `directory` with an urgency within these bounds. Returns whether anything was removed.
    fn sweep(
        &mut self,
        directory: &Path,
        urgency_min: f32,
        urgency_max: f32,
    ) -> Result<bool, Stopped> {
        let paths = list(directory).unwrap_or_default();
        let bytes: u64 =
            paths.iter().filter_map(|it| Some(fs::symlink_metadata(it).ok()?.len())).sum();
        let urgency = ramp(bytes, (0, URGENT_BYTES)).max(urgency_min).min(urgency_max);
        let mut removed = false;
        for path in paths {
            let Ok(metadata) = fs::symlink_metadata(&path) else { continue };
            if metadata.is_dir() {
                removed |= self.sweep(&path, urgency, DIRECTORY_URGENCY_MAX)?;
                removed |= fs::remove_dir(&path).is_ok();
                continue;
            }
            // A file with another link is still in use by the log or a checkpoint, and must not change.
            let is_ours = metadata.is_file() && metadata.nlink() == 1;
            if is_ours && !self.free_space.is_short() && !self.recycle(&path, metadata.len()) {
                self.scheduler.set_urgency(Class::Deletion, urgency);
                self.truncate_slowly(&path, metadata.len())?;
            }
            removed |= fs::remove_file(&path).is_ok();
        }
        Ok(removed)
    }

    /// Offers a blob file to the log as a segment, because an fsync is cheaper in blocks that have been
    /// written before. Returns whether it did.
    fn recycle(&self, path: &Path, len: u64) -> bool {
        let spent = self.directory.spent();
        len > SMALL_FILE_BYTES_MAX
            && path.extension().is_some_and(|it| it == "values")
            && list(&spent).is_ok_and(|files| files.len() < SPENT_FILES_MAX)
            && fs::rename(path, spent.join(format!("{:016x}", fastrand::u64(..)))).is_ok()
    }

    fn truncate_slowly(&mut self, path: &Path, mut len: u64) -> Result<(), Stopped> {
        let Ok(file) = fs::OpenOptions::new().write(true).open(path) else { return Ok(()) };
        while len > PIECE_BYTES && file.set_len(len - PIECE_BYTES).is_ok() {
            len -= PIECE_BYTES;
            let mut turn = self.scheduler.turn(Class::Deletion, PIECE_BYTES as usize);
            self.wait(Duration::ZERO)?;
            turn.try_for_each(|nap| self.wait(nap))?;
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

fn list(directory: &Path) -> Result<Vec<PathBuf>, StoreError> {
    durable::list(&RealDisk, directory)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_dropped_table_keeps_its_second_link_until_rocksdb_has_unlinked_it() {
        let dir = tempfile::tempdir().unwrap();
        let (directory, database) = (StateDirectory::new(dir.path()), dir.path().join("db-1-0"));
        directory.create().unwrap();
        fs::create_dir(&database).unwrap();
        let table = database.join("000007.sst");
        fs::File::create(&table).unwrap().set_len(SMALL_FILE_BYTES_MAX + 1).unwrap();
        let deleter = FileDeleter::start(&directory, Arc::default(), Scheduler::default()).unwrap();
        let wait_until_empty = |path: &Path| {
            while !list(path).unwrap().is_empty() {
                thread::sleep(RETIRED_POLL);
            }
        };

        deleter.link_tables(&database, vec!["000007.sst".into()]);
        deleter.link_tables(&database, Vec::new());
        // Commands are carried out in order, so both are done once this directory is gone.
        let marker = dir.path().join("marker");
        fs::create_dir_all(marker.join("db-0-0")).unwrap();
        deleter.retire(marker.join("db-0-0"), Arc::new(()));
        wait_until_empty(&marker);
        assert_eq!(list(&directory.held()).unwrap().len(), 1);

        fs::remove_file(table).unwrap();
        wait_until_empty(&directory.held());
    }

    #[test]
    fn a_file_is_deleted_beside_a_busy_log_although_the_turn_never_comes() {
        let dir = tempfile::tempdir().unwrap();
        let (directory, scheduler) = (StateDirectory::new(dir.path()), Scheduler::default());
        directory.create().unwrap();
        let deleter = FileDeleter::start(&directory, Arc::default(), scheduler.clone()).unwrap();
        let path = dir.path().join("000007.sst");
        let file = fs::File::create(&path).unwrap();
        file.set_len(8 * PIECE_BYTES).unwrap();

        let mut log = tidemark_scheduler::Observation::default();
        let mut sync = || {
            log.sync_time += RETIRED_POLL;
            scheduler.observe(log);
        };
        sync();
        deleter.delete(&path).unwrap();
        while file.metadata().unwrap().nlink() > 0 {
            sync();
            thread::sleep(RETIRED_POLL);
        }
        assert_eq!(file.metadata().unwrap().len(), PIECE_BYTES, "it went a piece at a time");
    }
}
