//! Turns a sealed segment of the log into a `.values` file, by giving it a second name.

use std::io;
use std::path::Path;

use tidemark_disk::{Disk, File, OpenMode};
use tidemark_log::{Reader, SealedSegment};

use super::buffer::Blob;
use super::list::FileSum;
use crate::checksum::{PIECE_BYTES, digest};
use crate::durable::read_exact;
use crate::error::{At, StoreError};
use crate::slot::Slot;

/// A segment that is linked into the state, verified and synced.
pub(super) struct SharedSegment {
    pub sum: FileSum,
    pub slots: Vec<Slot>,
}

/// Links `segment`, which holds `blobs`, to `path`.
///
/// Returns `None`, and leaves no file, if the segment cannot be shared. For example, it may be on
/// another file system, or corrupt. The caller then copies the blobs from memory.
pub(super) fn share(
    disk: &dyn Disk,
    log: &Reader,
    segment: SealedSegment,
    path: &Path,
    blobs: &[&Blob],
) -> Result<Option<SharedSegment>, StoreError> {
    let linked =
        log.link_segment(segment, path).map_err(io::Error::other).and_then(|payload_offsets| {
            let slot = |blob: &&Blob| {
                let payload_offset =
                    payload_offsets[(blob.id.index.0 - segment.first().0) as usize];
                let len = blob.bytes.len() as u32;
                Slot::with_check(blob.id, payload_offset + blob.offset, len, blob.check)
            };
            let slots: Vec<_> = blobs.iter().map(slot).collect();
            let file = disk.open(path, OpenMode::Read)?;
            let crc = verify(&*file, segment.bytes(), &slots, blobs)?;
            Ok((file, SharedSegment { sum: FileSum { size: segment.bytes(), crc }, slots }))
        });
    match linked {
        Ok((file, shared)) => {
            file.sync_all().at(path)?;
            Ok(Some(shared))
        }
        Err(error) => {
            tracing::debug!(%error, "copying the blobs of a segment that cannot be shared");
            match disk.remove_file(path) {
                Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error).at(path),
                _ => Ok(None),
            }
        }
    }
}

/// A segment is shared only if it has each blob, exactly as it was applied, at that blob's slot.
/// Returns the checksum of the first `size` bytes of `file`.
///
/// The log may hold other bytes at the same indexes, because its suffix was replaced or corrupted
/// after the entries were applied. The state must hold what was applied, whatever the log has.
fn verify(file: &dyn File, size: u64, slots: &[Slot], blobs: &[&Blob]) -> io::Result<u32> {
    let mut buffer = vec![0; PIECE_BYTES];
    let mut digest = digest();
    let mut expected = slots.iter().zip(blobs).peekable();
    for start in (0..size).step_by(PIECE_BYTES) {
        let end = size.min(start + PIECE_BYTES as u64);
        let piece = &mut buffer[..(end - start) as usize];
        read_exact(file, start, piece)?;
        digest.update(piece);
        while let Some((slot, blob)) =
            expected.peek().filter(|(slot, _)| u64::from(slot.offset) < end)
        {
            // Compare the part of the blob that lies within this piece.
            let offset = u64::from(slot.offset);
            let (from, to) = (offset.max(start), slot.end().min(end));
            let part = |base: u64| (from - base) as usize..(to - base) as usize;
            if piece[part(start)] != blob.bytes[part(offset)] {
                return Err(io::ErrorKind::InvalidData.into());
            }
            if slot.end() > end {
                break;
            }
            expected.next();
        }
    }
    if expected.peek().is_some() {
        return Err(io::ErrorKind::UnexpectedEof.into());
    }
    Ok(digest.finalize() as u32)
}
