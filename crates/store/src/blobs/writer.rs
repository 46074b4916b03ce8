//! Writes a shelf's files a piece at a time, so that the log's flush never waits behind much.

use std::fs::File;
use std::io::Write;
use std::num::NonZeroU64;
use std::path::{Path, PathBuf};
use std::time::Duration;

use crc_fast::Digest;
use rustix::fs::{Advice, fadvise};
use tidemark_kv::ValueId;
use tidemark_log::Index;

use super::list::{BlobRecord, FileSum, SLOTS, VALUES, file_name};
use super::slot::Slot;
use crate::StoreError;
use crate::checksum::digest;
use crate::error::At;

const PIECE_BYTES: usize = 128 << 10;
/// After each piece, unless there is a hurry: about 100 MB/s.
const PIECE_PAUSE: Duration = Duration::from_millis(1);

/// Says whether the work has fallen so far behind that it must not pause.
pub(super) type Hurry<'a> = &'a dyn Fn() -> bool;

pub(super) struct BlobWriter<'a> {
    number: u64,
    /// Made with the first value that is copied.
    values: Option<Output<'a>>,
    slots: Output<'a>,
    value_bytes: u64,
    /// Since the last pause for reading.
    read_bytes: usize,
}

impl<'a> BlobWriter<'a> {
    pub fn create(directory: &Path, number: u64, hurry: Hurry<'a>) -> Result<Self, StoreError> {
        let slots = Output::create(directory.join(file_name(number, SLOTS)), hurry)?;
        Ok(Self { number, values: None, slots, value_bytes: 0, read_bytes: 0 })
    }

    pub fn value_bytes(&self) -> u64 {
        self.value_bytes
    }

    /// Paces the reading of what is to be copied, as if it were written.
    pub fn note_read(&mut self, bytes: usize) {
        self.read_bytes += bytes;
        if self.read_bytes >= PIECE_BYTES {
            self.read_bytes = 0;
            pause(self.slots.hurry);
        }
    }

    /// Adds a value that is in the file of values already.
    pub fn point_at(&mut self, slot: Slot) -> Result<(), StoreError> {
        self.value_bytes += u64::from(slot.len);
        slot.encode(&mut self.slots.buffer);
        self.slots.write_pieces()
    }

    pub fn copy(&mut self, id: ValueId, value: &[u8]) -> Result<(), StoreError> {
        let values = if let Some(values) = &mut self.values {
            values
        } else {
            let path = self.slots.path.with_extension(VALUES);
            self.values.insert(Output::create(path, self.slots.hurry)?)
        };
        let offset = values.written + values.buffer.len() as u64;
        let slot = Slot::new(id, offset.try_into().expect("a shelf is far below 4 GiB"), value);
        values.buffer.extend_from_slice(value);
        values.write_pieces()?;
        self.point_at(slot)
    }

    /// Makes its files durable. `lent` is the file of values, unless they were copied.
    pub fn finish(
        self,
        (first, last): (Index, Index),
        lent: Option<FileSum>,
    ) -> Result<BlobRecord, StoreError> {
        let Self { number, value_bytes, .. } = self;
        let values = self.values.map(Output::finish).transpose()?.or(lent);
        let (values, slots) = (values.expect("no shelf is empty"), self.slots.finish()?);
        Ok(BlobRecord { number, first, last, value_bytes, dead_bytes: 0, values, slots })
    }
}

fn pause(hurry: Hurry<'_>) {
    if !hurry() {
        std::thread::sleep(PIECE_PAUSE);
    }
}

struct Output<'a> {
    path: PathBuf,
    file: File,
    buffer: Vec<u8>,
    written: u64,
    digest: Digest,
    hurry: Hurry<'a>,
}

impl<'a> Output<'a> {
    fn create(path: PathBuf, hurry: Hurry<'a>) -> Result<Self, StoreError> {
        // A file that is there already could be the log's.
        let file = File::create_new(&path).at(&path)?;
        Ok(Self { path, file, buffer: Vec::new(), written: 0, digest: digest(), hurry })
    }

    fn write_pieces(&mut self) -> Result<(), StoreError> {
        while self.buffer.len() >= PIECE_BYTES {
            let offset = self.written;
            self.write(PIECE_BYTES)?;
            // On dirty pages this starts their writing, and leaves them cached.
            let piece = NonZeroU64::new(PIECE_BYTES as u64);
            let _ = fadvise(&self.file, offset, piece, Advice::DontNeed);
            pause(self.hurry);
        }
        Ok(())
    }

    fn write(&mut self, len: usize) -> Result<(), StoreError> {
        self.file.write_all(&self.buffer[..len]).at(&self.path)?;
        self.digest.update(&self.buffer[..len]);
        self.buffer.drain(..len);
        self.written += len as u64;
        Ok(())
    }

    fn finish(mut self) -> Result<FileSum, StoreError> {
        self.write(self.buffer.len())?;
        self.file.sync_all().at(&self.path)?;
        Ok(FileSum { size: self.written, crc: self.digest.finalize() as u32 })
    }
}
