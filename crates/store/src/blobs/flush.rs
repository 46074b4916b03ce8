//! Moves values from memory to a shelf: by borrowing the log's segment, or else by copying them.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Read};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use tidemark_log::{Index, SealedSegment};

use super::buffer::{Blob, BlobBuffer};
use super::file::BlobFile;
use super::list::{BlobRecord, FileSum, VALUES, file_name};
use super::slot::Slot;
use super::writer::BlobWriter;
use super::{BlobStore, shelf_of};
use crate::checksum::digest;
use crate::error::At;
use crate::{PIECE_BYTES, StoreError};

/// A segment is borrowed only if values are this much of it. A quiet log is mostly padding.
const DENSITY_MIN: f64 = 0.6;

/// The next entries to shelve, up to `last`.
pub(super) struct Due {
    last: Index,
    segment: Option<SealedSegment>,
}

impl BlobStore {
    /// Shelves the values of sealed segments, and the rest too if they take too much memory.
    pub fn shelve(&self) -> Result<(), StoreError> {
        self.shelve_while(Self::due)
    }

    pub(super) fn shelve_all(&self) -> Result<(), StoreError> {
        self.shelve_while(|this, last| this.due(last).or(Some(Due { last, segment: None })))
    }

    /// What there is to shelve among the entries up to `limit`.
    pub(super) fn due(&self, limit: Index) -> Option<Due> {
        let next = self.contents.read().through + 1;
        let segment = self.setting.log.get().and_then(|log| log.sealed_segment(next));
        match segment.filter(|segment| segment.last() <= limit) {
            Some(sealed) => Some(Due { last: sealed.last(), segment }),
            None => self.is_crowded().then_some(Due { last: limit, segment: None }),
        }
    }

    fn is_crowded(&self) -> bool {
        self.contents.read().held_bytes >= self.setting.config.blob_buffer_bytes_max()
    }

    fn shelve_while(&self, due: fn(&Self, Index) -> Option<Due>) -> Result<(), StoreError> {
        let mut cached = self.shelving.lock();
        // Fixed, so that a flush gets its turn however fast entries come.
        let limit = self.contents.read().held_through;
        loop {
            let first = self.contents.read().through + 1;
            let Some(Due { last, segment }) = due(self, limit).filter(|_| first <= limit) else {
                return Ok(());
            };
            let held: Vec<_> = self.contents.read().held.iter().cloned().collect();
            let values = held.iter().flat_map(|held| &held.values);
            let values: Vec<_> =
                values.filter(|it| (first..=last).contains(&it.id.index)).collect();
            let records = match self.borrow_shelf((first, last), &values, segment)? {
                Some(record) => vec![record],
                None => self.copy_shelves(&values)?,
            };
            let shelves: Vec<_> =
                records.into_iter().map(|it| BlobFile::new(&self.path, it)).collect();
            cached
                .extend(shelves.iter().map(|it| (it.values_path.clone(), it.record().values.size)));
            self.evict(&mut cached);
            self.install(shelves, last, &held[..held.partition_point(|held| held.last <= last)]);
        }
    }

    fn is_hurried(&self) -> bool {
        self.is_crowded() || self.closed.load(Relaxed)
    }

    fn borrow_shelf(
        &self,
        entries: (Index, Index),
        values: &[&Blob],
        segment: Option<SealedSegment>,
    ) -> Result<Option<BlobRecord>, StoreError> {
        let bytes: usize = values.iter().map(|value| value.bytes.len()).sum();
        let is_dense = |segment: &SealedSegment| bytes as f64 >= DENSITY_MIN * segment.bytes() as f64;
        let Some(segment) = segment.filter(is_dense) else { return Ok(None) };
        let (number, hurry) = (self.next_number.fetch_add(1, Relaxed), || self.is_hurried());
        let path = self.path.join(file_name(number, VALUES));
        let Some((sum, slots)) = self.borrow(segment, &path, values)? else { return Ok(None) };
        let mut writer = BlobWriter::create(&self.path, number, &hurry)?;
        slots.into_iter().try_for_each(|slot| writer.point_at(slot))?;
        writer.finish(entries, Some(sum)).map(Some)
    }

    /// No shelf is much over the limit, since a transfer that is cut short loses the file it was in.
    fn copy_shelves(&self, values: &[&Blob]) -> Result<Vec<BlobRecord>, StoreError> {
        let (hurry, mut records) = (|| self.is_hurried(), Vec::new());
        let mut entries = values.chunk_by(|one, next| one.id.index == next.id.index).peekable();
        while let Some(first) = entries.peek().map(|entry| entry[0].id.index) {
            let number = self.next_number.fetch_add(1, Relaxed);
            let (mut writer, mut last) = (BlobWriter::create(&self.path, number, &hurry)?, first);
            while writer.value_bytes() < self.setting.config.blob_file_bytes_max()
                && let Some(entry) = entries.next()
            {
                entry.iter().try_for_each(|value| writer.copy(value.id, &value.bytes))?;
                last = entry[0].id.index;
            }
            records.push(writer.finish((first, last), None)?);
        }
        Ok(records)
    }

    /// Gives `None`, and leaves no file, if the log cannot lend this segment: it is on another file
    /// system, say, or rotten.
    fn borrow(
        &self,
        segment: SealedSegment,
        path: &Path,
        values: &[&Blob],
    ) -> Result<Option<(FileSum, Vec<Slot>)>, StoreError> {
        let log = self.setting.log.get().expect("the segment came from it");
        let borrowed = log.link_segment(segment, path).map_err(io::Error::other).and_then(|payloads| {
            let slot = |value: &&Blob| {
                let payload = payloads[(value.id.index.0 - segment.first().0) as usize];
                Slot::new(value.id, payload + value.offset, &value.bytes)
            };
            let (file, slots) = (File::open(path)?, values.iter().map(slot).collect::<Vec<_>>());
            let crc = compare(&file, segment.bytes(), &slots, values)?;
            Ok((file, FileSum { size: segment.bytes(), crc }, slots))
        });
        match borrowed {
            Ok((file, sum, slots)) => file.sync_all().at(path).map(|()| Some((sum, slots))),
            Err(error) => {
                tracing::debug!(%error, "copying the values of a segment that cannot be borrowed");
                match fs::remove_file(path) {
                    Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error).at(path),
                    _ => Ok(None),
                }
            }
        }
    }

    /// Makes `new` take the place of what was held through `last`. `done` is the oldest of that.
    fn install(&self, new: Vec<Arc<BlobFile>>, last: Index, done: &[Arc<BlobBuffer>]) {
        let _listing = self.listing.lock();
        let shelves: Arc<[_]> = self.shelves().iter().cloned().chain(new).collect();
        for (index, len) in done.iter().flat_map(|held| &held.replaced) {
            shelf_of(&shelves, *index).map(|shelf| shelf.dead_bytes.fetch_add(*len, Relaxed));
        }
        let bytes: usize = done.iter().map(|held| held.bytes).sum();
        let mut contents = self.contents.write();
        let before = std::mem::replace(&mut contents.shelves, shelves);
        contents.through = last;
        // The caller has these too, so nothing is freed under the lock.
        contents.held.drain(..done.len());
        contents.held_bytes -= bytes;
        drop((contents, before));
    }

    /// Left in the page cache, values would push out the rows, which every write reads. And a cache
    /// that grows makes the sockets use fresh memory, which a virtual machine may wait for.
    fn evict(&self, cached: &mut VecDeque<(PathBuf, u64)>) {
        let mut bytes: u64 = cached.iter().map(|(_, size)| size).sum();
        while bytes > self.setting.config.cached_value_bytes
            && let Some((path, size)) = cached.pop_front()
        {
            bytes -= size;
            self.janitor().inspect(|janitor| janitor.evict(path));
        }
    }
}

/// The checksum of the first `size` bytes of `file`, which must have each value at its slot. So the
/// state holds what was applied, whatever the log has.
fn compare(file: &File, size: u64, slots: &[Slot], values: &[&Blob]) -> io::Result<u32> {
    let (mut reader, mut digest) =
        (BufReader::with_capacity(PIECE_BYTES, file.take(size)), digest());
    let (mut start, mut expected) = (0, slots.iter().zip(values).peekable());
    loop {
        let piece = reader.fill_buf()?;
        let end = start + piece.len() as u64;
        if piece.is_empty() {
            let whole = end == size && expected.peek().is_none();
            return if whole {
                Ok(digest.finalize() as u32)
            } else {
                Err(io::ErrorKind::UnexpectedEof.into())
            };
        }
        digest.update(piece);
        while let Some((slot, value)) = expected.peek().filter(|(it, _)| u64::from(it.offset) < end)
        {
            let offset = u64::from(slot.offset);
            let (from, to) = (offset.max(start), slot.end().min(end));
            let part = |base: u64| (from - base) as usize..(to - base) as usize;
            if piece[part(start)] != value.bytes[part(offset)] {
                return Err(io::ErrorKind::InvalidData.into());
            }
            if slot.end() > end {
                break;
            }
            expected.next();
        }
        reader.consume((end - start) as usize);
        start = end;
    }
}
