//! A *spare* is a segment that is in the list but has no entries yet.
//!
//! Its file is given its full length and its space before it is listed, so that no append to it can
//! meet a full disk. Only a disk that is nearly full, or has no `fallocate`, gets a file that grows.
//!
//! An fsync is about twice as fast on blocks that have been written before, because the file system
//! has no metadata to record. So a new file is filled with zeroes, and a recycled one is reused as
//! it is. The writer may take a spare before the filling has finished, which is slower but still
//! correct.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use tidemark_disk::{Disk, File, OpenMode};

use crate::error::{Context, unless_shortage};
use crate::format::list::SegmentId;
use crate::format::{BLOCK, Salt, head};
use crate::mutex::Mutex;
use crate::{Config, Result, layout};

/// An open segment's file.
#[derive(Debug)]
pub(crate) struct SegmentFile {
    pub id: SegmentId,
    pub path: PathBuf,
    pub handle: Arc<dyn File>,
}

impl SegmentFile {
    pub fn write(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        self.handle.write_at(offset, bytes).context("write", &self.path)
    }

    #[track_caller]
    pub fn sync(&self) -> Result<()> {
        self.handle.sync().context("sync", &self.path)
    }

    /// Makes the two blocks of the ack mark durable, without waiting for any entries.
    #[track_caller]
    pub fn sync_marks(&self) -> Result<()> {
        self.handle.sync_prefix(head::INDEX_OFFSET as usize).context("sync", &self.path)
    }

    /// Sends all that is written to the disk, and waits for that. It makes nothing durable.
    pub fn write_back(&self) -> Result<()> {
        self.handle.start_writeback(0);
        self.handle.await_writeback().context("sync", &self.path)
    }

    /// Extends the file to `file_len` and reserves its space, unless that would leave less than
    /// another `file_len` free. Returns whether it did. If not, the file keeps its length.
    ///
    /// The last free space must stay free. The host needs it to write the snapshot that lets it
    /// truncate the log, and could otherwise never get out of a full disk.
    fn reserve(&self, file_len: u64) -> Result<bool> {
        let len = self.handle.stat().context("examine", &self.path)?.len;
        let missing = file_len.saturating_sub(len);
        if missing > 0 && self.handle.free_bytes().is_some_and(|free| free < missing + file_len) {
            return Ok(false);
        }
        let allocated = match self.handle.allocate(file_len) {
            Err(error) if error.kind() == io::ErrorKind::Unsupported => return Ok(false),
            allocated => unless_shortage(allocated.context("allocate", &self.path))?,
        };
        if allocated.is_none() {
            self.handle.set_len(len).context("shorten", &self.path)?;
        }
        Ok(allocated.is_some())
    }
}

#[derive(Debug)]
pub(crate) struct Spare {
    pub file: Arc<SegmentFile>,
    prepared: AtomicU64,
    is_reserved: AtomicBool,
    /// Whether most of the file had been written in an earlier use.
    pub is_recycled: bool,
    /// The handle through which zeroes are written. It is dropped when the writer takes the file,
    /// so that zeroes can never overwrite an entry.
    filler: Mutex<Option<Arc<dyn File>>>,
}

impl Spare {
    /// Begins a new use of a file, which no list may name. It is durable on return, with both
    /// marks valid: a listed segment without an ack mark has been damaged.
    pub fn create(disk: &dyn Disk, config: &Config, number: u64, reserve: bool) -> Result<Self> {
        let path = layout::segment_path(&config.dir, number);
        let is_new = disk.stat(&path).is_err();
        let handle = disk.open(&path, OpenMode::Create).context("create", &path)?;
        let filler = disk.open(&path, OpenMode::WriteDirect).context("open", &path)?;
        let len = handle.stat().context("examine", &path)?.len;
        if len > config.file_len() {
            handle.set_len(config.file_len()).context("shorten", &path)?;
        }
        let written_len = handle.written_len().context("examine", &path)?;
        let file = SegmentFile { id: SegmentId { number, salt: Salt(disk.nonce()) }, path, handle };
        let is_reserved = reserve && file.reserve(config.file_len())?;
        // The third block is there so that writing the index will need no space.
        for offset in head::MARK_OFFSETS.into_iter().chain([head::INDEX_OFFSET]) {
            file.write(offset, &head::MarkBlock::default().encode(file.id.salt))?;
        }
        file.sync()?;
        if is_new {
            disk.sync_dir(&config.dir).context("sync", &config.dir)?;
        }
        let prepared = (written_len / BLOCK * BLOCK).clamp(head::LEN, config.file_len());
        Ok(Self {
            file: Arc::new(file),
            prepared: prepared.into(),
            is_reserved: is_reserved.into(),
            is_recycled: written_len > config.file_len() / 2,
            filler: Mutex::new(Some(filler)),
        })
    }

    /// Whether the file has its full length, and the space for it.
    pub fn is_reserved(&self) -> bool {
        self.is_reserved.load(Ordering::Relaxed)
    }

    /// Reserves the space that a shortage had denied the file, unless the writer has taken it.
    pub fn reserve(&self, file_len: u64) -> Result<()> {
        let filler = self.filler.lock();
        if filler.is_some() && !self.is_reserved() {
            self.is_reserved.store(self.file.reserve(file_len)?, Ordering::Relaxed);
        }
        Ok(())
    }

    /// How much of the file has been written.
    pub fn prepared(&self) -> u64 {
        self.prepared.load(Ordering::Relaxed)
    }

    /// Writes the next piece.
    pub fn prepare(&self, zeroes: &[u8], file_len: u64) -> Result<()> {
        let filler = self.filler.lock();
        let Some(file) = &*filler else { return Ok(()) };
        let (offset, path) = (self.prepared(), &self.file.path);
        let end = file_len.min(offset + zeroes.len() as u64);
        file.write_at(offset, &zeroes[..(end - offset) as usize]).context("prepare", path)?;
        if end == file_len {
            // For speed alone: otherwise the first append would pay for recording that the blocks are written.
            file.sync().context("sync", path)?;
        }
        self.prepared.store(end, Ordering::Relaxed);
        Ok(())
    }

    /// Gives back all of the file but its first blocks, unless the writer has taken it. Returns
    /// whether that freed any space.
    pub fn shrink(&self) -> Result<bool> {
        let (filler, path) = (self.filler.lock(), &self.file.path);
        let Some(file) = &*filler else { return Ok(false) };
        if file.stat().context("examine", path)?.len <= head::LEN {
            return Ok(false);
        }
        file.set_len(head::LEN).context("shorten", path)?;
        self.prepared.store(head::LEN, Ordering::Relaxed);
        self.is_reserved.store(false, Ordering::Relaxed);
        Ok(true)
    }

    /// Ends the preparation, after the piece in progress, and says how far it got.
    pub fn take(&self) -> u64 {
        self.filler.lock().take();
        self.prepared()
    }
}
