//! Keeps a copy of the ack mark outside the segment that it describes.
//!
//! Entries 1 to 20 are durable, and the tail's file goes back to when it had 10. That file brings its
//! old ack mark with it, so without this copy the log would open as clean after a reboot.
//!
//! The copy only ever raises the mark. If it is missing, the segment's own marks still stand. Its two blocks are written in
//! turn, so a power loss that tears one leaves the other, which covers all that was reported. Each has this frame:
//!
//! ```text
//! "TDMKackd": epoch of the list u64 | mark 16
//! ```

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::BufMut;
use tidemark_disk::{Disk, File, OpenMode};

use crate::error::{Context, unless_shortage};
use crate::format::{BLOCK, frame};
use crate::{Config, Position, Result, layout};

const MAGIC: frame::Magic = b"TDMKackd";

#[derive(Debug)]
pub(crate) struct MarkCopy {
    path: PathBuf,
    file: Arc<dyn File>,
    saves: AtomicU64,
}

impl MarkCopy {
    /// The mark, if it is readable and was written under the list of this epoch.
    pub fn read(disk: &dyn Disk, dir: &Path, epoch: u64) -> Option<Position> {
        let file = disk.open(&dir.join(layout::MARK_COPY), OpenMode::Read).ok()?;
        let read = |offset| {
            let mut bytes = [0; BLOCK as usize];
            file.read_at(offset, &mut bytes).ok()?;
            let mut fields = frame::decode(MAGIC, &bytes).ok()?;
            fields.u64().filter(|&written| written == epoch).and(fields.position())
        };
        [0, BLOCK].into_iter().filter_map(read).max_by_key(|mark| mark.index)
    }

    /// Opens the file of a log that wants one, unless it is missing and the disk has no room for it.
    pub fn open(disk: &dyn Disk, config: &Config) -> Result<Option<Self>> {
        if !(config.copies_ack_mark && config.waits_for_two_syncs()) {
            return Ok(None);
        }
        let path = config.dir.join(layout::MARK_COPY);
        let opened = disk.open(&path, OpenMode::Create).and_then(|file| {
            file.write_at(0, &[0; 2 * BLOCK as usize])?;
            Ok(file)
        });
        let Some(file) = unless_shortage(opened.context("create", &path))? else { return Ok(None) };
        file.sync().context("sync", &path)?;
        disk.sync_dir(&config.dir).context("sync", &config.dir)?;
        Ok(Some(Self { path, file, saves: AtomicU64::new(0) }))
    }

    /// Makes `mark` durable. It travels to the disk while `sync_segment` runs.
    pub fn save_during<T>(
        &self,
        epoch: u64,
        mark: Position,
        sync_segment: impl FnOnce() -> Result<T>,
    ) -> Result<T> {
        let mut block = frame::encode(MAGIC, |body| {
            body.put_u64_le(epoch);
            frame::put_position(body, mark);
        });
        block.resize(BLOCK as usize, 0);
        let offset = self.saves.fetch_add(1, Ordering::Relaxed) % 2 * BLOCK;
        self.file.write_at(offset, &block).context("write", &self.path)?;
        self.file.start_writeback(0);
        let synced = sync_segment()?;
        self.file.sync().context("sync", &self.path)?;
        Ok(synced)
    }
}
