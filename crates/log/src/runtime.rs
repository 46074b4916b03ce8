//! The copy of the mark in the runtime directory.
//!
//! It is raised before every notice on which the host may acknowledge, so it is exact. It is never
//! synced: it lives exactly as long as the page cache does, and that is what it proves.
//!
//! ```text
//! "TDMKrunt": log id u64 | nonce u64 | boot id u64 | meta saves u64 | mark 16 | list epoch u64
//!             | uptime in ms u64
//! ```

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use bytes::BufMut;
use tidemark_disk::{Disk, File, OpenMode};

use crate::error::Context;
use crate::format::frame;
use crate::{Position, Result};

const MAGIC: frame::Magic = b"TDMKrunt";

/// Why the runtime directory does not vouch for a log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub enum Unvouched {
    /// It is not on tmpfs or ramfs, so it may have been rolled back together with the log.
    NotInMemory,
    /// The machine's boot id cannot be read.
    UnknownBoot,
    /// It has no file for this log. The machine has rebooted, or the directory was emptied.
    NoFile,
    /// Its file is from another boot, or from another open of the log than the last.
    Stale,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct RuntimeCopy {
    pub log_id: u64,
    pub nonce: u64,
    /// Detects a stale runtime directory that has survived a reboot.
    pub boot_id: u64,
    /// The meta record has been saved at least this often.
    pub meta_saves: u64,
    pub mark: Position,
    /// A list of segments with this epoch has been durable. Every suffix truncation and reset
    /// raises the epoch.
    pub list_epoch: u64,
    /// The machine's uptime when the log's process was last known to run.
    pub ran_at: Duration,
}

fn path(dir: &Path, log_id: u64) -> PathBuf {
    dir.join(format!("tidemark-{log_id:016x}.mark"))
}

impl RuntimeCopy {
    /// This log's copy. Having none is always safe, so errors count as that.
    pub fn read(disk: &dyn Disk, dir: &Path, log_id: u64) -> Option<Self> {
        let mut bytes = [0; 128];
        disk.open(&path(dir, log_id), OpenMode::Read).ok()?.read_at(0, &mut bytes).ok()?;
        let mut fields = frame::decode(MAGIC, &bytes).ok()?;
        Some(Self {
            log_id: fields.u64().filter(|&id| id == log_id)?,
            nonce: fields.u64()?,
            boot_id: fields.u64()?,
            meta_saves: fields.counter()?,
            mark: fields.position()?,
            // Earlier versions did not write these fields.
            list_epoch: fields.counter().unwrap_or(0),
            ran_at: Duration::from_millis(fields.u64().unwrap_or(0)),
        })
    }

    /// How long ago the log's process last ran, at most. A time in the future comes from another
    /// clock, and proves nothing.
    pub fn age(&self, disk: &dyn Disk) -> Duration {
        disk.uptime().checked_sub(self.ran_at).unwrap_or(Duration::MAX)
    }
}

/// Why no file in `dir` can vouch for a log, if that is so.
///
/// C's log and its runtime directory are on one disk. C acknowledges entry 10, and that disk is rolled
/// back to entry 9 without a reboot. The old runtime file would vouch for the old log.
pub(crate) fn flaw(disk: &dyn Disk, dir: &Path) -> Option<Unvouched> {
    if disk.is_in_memory(dir) {
        (disk.boot_id() == 0).then_some(Unvouched::UnknownBoot)
    } else {
        Some(Unvouched::NotInMemory)
    }
}

/// Removes this log's file from every directory beside `own`.
///
/// C is copied to another path, where it acknowledges entry 10. The original is then started again.
/// If its own runtime directory still vouched for it, it would count in full without entry 10.
///
/// A copy that is running goes on writing to a file without a name. Call this once `own` has its
/// file, so that of two copies which open together at most one keeps a file.
pub(crate) fn supersede_copies(disk: &dyn Disk, own: &Path, log_id: u64) -> Result<()> {
    let Some(parent) = own.parent() else { return Ok(()) };
    let dirs = disk.list(parent).context("list", parent)?.into_iter().map(|name| parent.join(name));
    let files = dirs.filter(|dir| dir != own).map(|dir| path(&dir, log_id));
    // A directory that we cannot look into belongs to another user.
    for file in files.filter(|file| disk.stat(file).is_ok()) {
        match disk.remove_file(&file) {
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            removed => removed.context("remove", &file)?,
        }
    }
    Ok(())
}

#[derive(Debug)]
pub(crate) struct RuntimeFile {
    path: PathBuf,
    file: Arc<dyn File>,
    copy: RuntimeCopy,
}

impl RuntimeFile {
    pub fn create(disk: &dyn Disk, dir: &Path, copy: RuntimeCopy) -> Result<Self> {
        disk.create_dir_all(dir).context("create the runtime directory", dir)?;
        let path = path(dir, copy.log_id);
        let file = disk.open(&path, OpenMode::Create).context("create", &path)?;
        let runtime = Self { path, file, copy };
        runtime.write()?;
        Ok(runtime)
    }

    pub fn set_mark(&mut self, mark: Position) -> Result<()> {
        if std::mem::replace(&mut self.copy.mark, mark) == mark { Ok(()) } else { self.write() }
    }

    /// Records that a list with this epoch is durable, and that the log now ends at `mark`.
    pub fn set_epoch(&mut self, list_epoch: u64, mark: Position) -> Result<()> {
        self.copy.list_epoch = list_epoch;
        self.copy.mark = mark;
        self.write()
    }

    pub fn set_meta_saves(&mut self, saves: u64) -> Result<()> {
        self.copy.meta_saves = saves;
        self.write()
    }

    pub fn set_ran_at(&mut self, now: Duration) -> Result<()> {
        if std::mem::replace(&mut self.copy.ran_at, now) == now { Ok(()) } else { self.write() }
    }

    /// One write within one page, which the death of a process cannot tear.
    fn write(&self) -> Result<()> {
        let RuntimeCopy { log_id, nonce, boot_id, meta_saves, mark, list_epoch, ran_at } =
            self.copy;
        let bytes = frame::encode(MAGIC, |body| {
            for field in [log_id, nonce, boot_id, meta_saves] {
                body.put_u64_le(field);
            }
            frame::put_position(body, mark);
            body.put_u64_le(list_epoch);
            body.put_u64_le(ran_at.as_millis() as u64);
        });
        self.file.write_at(0, &bytes).context("write", &self.path)
    }
}
