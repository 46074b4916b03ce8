//! Writes a blob file a piece at a time, so that an fsync of the log never waits behind much.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use crc_fast::Digest;
use tidemark_disk::{AlignedBuf, Disk, File, OpenMode};
use tidemark_kv::ValueId;
use tidemark_log::Index;
use tidemark_mutant::mutant;

use super::list::{BlobRecord, FileSum, SLOTS, VALUES, file_name};
use crate::error::{At, StoreError};
use crate::files::checksum::digest;
use crate::files::durable::WRITE_PIECE_BYTES as PIECE_BYTES;
use crate::slot::{SLOT_BYTES, Slot};

/// Is told the size of each piece that has been read or written, and waits for the next one's turn.
pub(super) type Pace<'a> = &'a dyn Fn(usize);

/// A blob file that is being written. Blobs must be added in the order of their ids.
pub(super) struct BlobWriter<'a> {
    disk: &'a dyn Disk,
    number: u64,
    /// This is created when the first blob is copied.
    values: Option<Output<'a>>,
    slots: Output<'a>,
    value_bytes: u64,
    writes_slots_early: bool,
    is_uncached: bool,
}

impl<'a> BlobWriter<'a> {
    pub fn create(
        disk: &'a dyn Disk,
        directory: &Path,
        number: u64,
        pace: Pace<'a>,
    ) -> Result<Self, StoreError> {
        let slots = Output::create(disk, directory.join(file_name(number, SLOTS)), pace)?;
        Ok(Self {
            disk,
            number,
            values: None,
            slots,
            value_bytes: 0,
            writes_slots_early: false,
            is_uncached: false,
        })
    }

    /// Has each piece of values followed by its slots, so that a file that is never finished can be searched.
    pub fn write_slots_early(&mut self) {
        self.writes_slots_early = true;
    }

    /// Has the values written past the page cache. Old ones would only push out the rows, which every write reads.
    pub fn bypass_cache(&mut self) {
        self.is_uncached = true;
    }

    /// Has each piece reach the disk before the next is written. A disk that is slower than the pace would
    /// otherwise queue many of them.
    pub fn await_each_piece(&mut self) {
        self.slots.awaits_pieces = true;
    }

    pub fn value_bytes(&self) -> u64 {
        self.value_bytes
    }

    /// Adds a blob that is in the `.values` file already, because that is a segment of the log.
    pub fn add_slot(&mut self, slot: Slot) -> Result<(), StoreError> {
        tidemark_task::give_way_sometimes();
        self.value_bytes += u64::from(slot.len);
        let mut bytes = [0; SLOT_BYTES];
        slot.encode(&mut &mut bytes[..]);
        self.slots.append(&bytes)
    }

    /// Appends a blob to the `.values` file, and adds its slot.
    pub fn copy(&mut self, id: ValueId, value: &[u8]) -> Result<(), StoreError> {
        self.copy_as(Slot::new(id, 0, value), value)
    }

    /// Like [`Self::copy`], for the blob of a slot in another file. It keeps that slot's check.
    ///
    /// A rewrite may carry over the corrupt bytes of a lost value. If their check were computed
    /// afresh, they would pass for the value.
    pub fn copy_as(&mut self, mut slot: Slot, value: &[u8]) -> Result<(), StoreError> {
        assert_eq!(value.len(), slot.len as usize, "a slot has the length of its blob");
        mutant!(RehashLostValue => slot = Slot::new(slot.id, 0, value));
        let values = if let Some(values) = &mut self.values {
            values
        } else {
            let path = self.slots.path.with_extension(VALUES);
            let mut values = Output::create(self.disk, path, self.slots.pace)?;
            values.awaits_pieces = self.slots.awaits_pieces;
            if self.is_uncached {
                values.direct = self.disk.open(&values.path, OpenMode::WriteDirect).ok();
            }
            self.values.insert(values)
        };
        let offset = values.written + values.filled as u64;
        slot.offset = offset.try_into().expect("a blob file is far below 4 GiB");
        values.append(value)?;
        let are_earlier_values_written = values.written >= offset;
        if self.writes_slots_early && are_earlier_values_written && self.slots.filled > 0 {
            self.slots.write()?;
        }
        self.add_slot(slot)
    }

    /// Syncs its files. `segment` describes the `.values` file if no blob was copied.
    pub fn finish(
        self,
        (first, last): (Index, Index),
        segment: Option<FileSum>,
    ) -> Result<BlobRecord, StoreError> {
        let Self { number, value_bytes, .. } = self;
        let values = self.values.map(Output::finish).transpose()?.or(segment);
        let (values, slots) = (values.expect("no blob file is empty"), self.slots.finish()?);
        Ok(BlobRecord {
            number,
            first,
            last,
            value_bytes,
            dead_bytes: 0,
            values,
            slots,
            slot_bytes: SLOT_BYTES,
        })
    }
}

/// One file that is being written.
struct Output<'a> {
    path: PathBuf,
    file: Arc<dyn File>,
    /// The same file, if whole pieces are to bypass the page cache.
    direct: Option<Arc<dyn File>>,
    awaits_pieces: bool,
    /// The next piece, and how much of it has been filled.
    piece: AlignedBuf,
    filled: usize,
    written: u64,
    digest: Digest,
    pace: Pace<'a>,
}

impl<'a> Output<'a> {
    fn create(disk: &dyn Disk, path: PathBuf, pace: Pace<'a>) -> Result<Self, StoreError> {
        // A file that is there already could be a link to a segment of the log, which must not change.
        // The database's lock keeps other processes from creating one after this check.
        match disk.stat(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            Err(error) => return Err(error).at(&path),
            Ok(_) => return Err(StoreError::io(&path, &io::ErrorKind::AlreadyExists.into())),
        }
        let file = disk.open(&path, OpenMode::Create).at(&path)?;
        let piece = AlignedBuf::zeroed(PIECE_BYTES);
        Ok(Self {
            path,
            file,
            direct: None,
            awaits_pieces: false,
            piece,
            filled: 0,
            written: 0,
            digest: digest(),
            pace,
        })
    }

    fn append(&mut self, mut bytes: &[u8]) -> Result<(), StoreError> {
        while !bytes.is_empty() {
            let part;
            (part, bytes) = bytes.split_at(bytes.len().min(PIECE_BYTES - self.filled));
            self.piece[self.filled..][..part.len()].copy_from_slice(part);
            self.filled += part.len();
            if self.filled == PIECE_BYTES {
                let offset = self.written;
                self.write()?;
                self.file.start_writeback(offset);
                if self.awaits_pieces {
                    self.file.await_writeback().at(&self.path)?;
                }
                (self.pace)(PIECE_BYTES);
            }
        }
        Ok(())
    }

    fn write(&mut self) -> Result<(), StoreError> {
        let bytes = &self.piece[..std::mem::take(&mut self.filled)];
        let file = self.direct.as_ref().filter(|_| bytes.len() == PIECE_BYTES);
        file.unwrap_or(&self.file).write_at(self.written, bytes).at(&self.path)?;
        self.digest.update(bytes);
        self.written += bytes.len() as u64;
        Ok(())
    }

    fn finish(mut self) -> Result<FileSum, StoreError> {
        self.write()?;
        self.file.sync_all().at(&self.path)?;
        Ok(FileSum { size: self.written, crc: self.digest.finalize() as u32 })
    }
}

#[cfg(test)]
mod tests {
    use tidemark_disk::RealDisk;

    use super::*;
    use crate::blobs::search::Copies;

    #[test]
    fn the_written_values_of_an_unfinished_file_are_found_if_its_slots_are_written_early() {
        let directory = tempfile::tempdir().unwrap();
        let mut writer = BlobWriter::create(&RealDisk, directory.path(), 0, &drop).unwrap();
        writer.write_slots_early();
        let id = |number: u8| ValueId { index: Index(number.into()), ordinal: 0 };
        let value = |number: u8| vec![number; PIECE_BYTES / 10];
        for number in 1..=25 {
            writer.copy(id(number), &value(number)).unwrap();
        }
        drop(writer);

        let disk: Arc<dyn Disk> = Arc::new(RealDisk);
        let copies = Copies::in_directories(&disk, &[directory.path().into()]);
        let is_found = |n: &u8| copies.matching(Slot::new(id(*n), 0, &value(*n))).is_some();
        assert!((1..=25).filter(is_found).eq(1..=20), "two pieces have been written");
    }
}
