//! A *spare* is a segment that is in the list but has no entries yet.
//!
//! An fsync is about twice as fast on blocks that have been written before, because the file system
//! has no metadata to record. So a new file is filled with zeroes, and a recycled one is reused as
//! it is. The writer may take a spare before the filling has finished, which is slower but still
//! correct.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use tidemark_disk::{Disk, File, OpenMode};

use crate::error::Context;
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
}

#[derive(Debug)]
pub(crate) struct Spare {
    pub file: Arc<SegmentFile>,
    prepared: AtomicU64,
    /// The handle through which zeroes are written. It is dropped when the writer takes the file,
    /// so that zeroes can never overwrite an entry.
    filler: Mutex<Option<Arc<dyn File>>>,
}

impl Spare {
    /// Begins a new use of a file, which no list may name. It is durable on return, with both
    /// marks valid: a listed segment without an ack mark has been damaged.
    pub fn create(disk: &dyn Disk, config: &Config, number: u64) -> Result<Self> {
        let path = layout::segment_path(&config.dir, number);
        let is_new = disk.stat(&path).is_err();
        let handle = disk.open(&path, OpenMode::Create).context("create", &path)?;
        let filler = disk.open(&path, OpenMode::WriteDirect).context("open", &path)?;
        let len = handle.stat().context("examine", &path)?.len;
        if len > config.file_len() {
            handle.set_len(config.file_len()).context("shorten", &path)?;
        }
        let file = SegmentFile { id: SegmentId { number, salt: Salt(disk.nonce()) }, path, handle };
        // The third block is there so that writing the index will need no space.
        for offset in head::MARK_OFFSETS.into_iter().chain([head::INDEX_OFFSET]) {
            file.write(offset, &head::MarkBlock::default().encode(file.id.salt))?;
        }
        file.sync()?;
        if is_new {
            disk.sync_dir(&config.dir).context("sync", &config.dir)?;
        }
        let prepared = (len / BLOCK * BLOCK).clamp(head::LEN, config.file_len());
        let filler = Mutex::new(Some(filler));
        Ok(Self { file: Arc::new(file), prepared: prepared.into(), filler })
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
            // For speed alone: otherwise the first append would pay for recording the length.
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
        Ok(true)
    }

    /// Ends the preparation, after the piece in progress, and says how far it got.
    pub fn take(&self) -> u64 {
        self.filler.lock().take();
        self.prepared()
    }
}
