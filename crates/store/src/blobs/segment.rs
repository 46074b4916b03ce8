//! Turns a sealed segment of the log into a `.values` file, by giving it a second name.

use std::io;
use std::path::Path;

use tidemark_disk::{Disk, OpenMode};
use tidemark_log::{Reader, SealedSegment, SegmentPart};

use super::buffer::Blob;
use super::list::FileSum;
use crate::error::{At, StoreError};
use crate::files::checksum::digest;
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
    let linked = link_and_verify(log, segment, path, blobs)
        .and_then(|shared| Ok((disk.open(path, OpenMode::Read)?, shared)));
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
///
/// The log may hold other bytes at the same indexes, because its suffix was replaced or corrupted
/// after the entries were applied. The state must hold what was applied, whatever the log has.
fn link_and_verify(
    log: &Reader,
    segment: SealedSegment,
    path: &Path,
    blobs: &[&Blob],
) -> io::Result<SharedSegment> {
    let mut digest = digest();
    let mut slots = Vec::with_capacity(blobs.len());
    let mut expected = blobs.iter().peekable();
    let verify = |part: SegmentPart<'_>| {
        let (SegmentPart::Framing(bytes) | SegmentPart::Payload { bytes, .. }) = part;
        digest.update(bytes);
        tidemark_task::give_way_sometimes();
        let SegmentPart::Payload { index, offset, .. } = part else { return Ok(()) };
        while let Some(blob) = expected.next_if(|blob| blob.id.index == index) {
            // The blob's own bytes have long left the processor's cache, and its hash identifies it as well.
            let (mut slot, start) = (blob.slot(), blob.offset as usize);
            if !bytes.get(start..start + blob.bytes.len()).is_some_and(|it| slot.matches(it)) {
                return Err(io::ErrorKind::InvalidData.into());
            }
            slot.offset = offset + blob.offset;
            slots.push(slot);
        }
        Ok(())
    };
    log.link_segment_with(segment, path, verify).map_err(io::Error::other)?;
    if expected.peek().is_some() {
        return Err(io::ErrorKind::UnexpectedEof.into());
    }
    let sum = FileSum { size: segment.bytes(), crc: digest.finalize() as u32 };
    Ok(SharedSegment { sum, slots })
}
