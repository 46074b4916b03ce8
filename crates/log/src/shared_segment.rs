//! Shares sealed segments with the host, whose state machine can then keep their payloads without
//! copying them.
//!
//! A segment is shared through a hard link. The log never changes, shortens or reuses a file that
//! has a second name. When it no longer needs such a file, it only removes its own name.

use std::io;
use std::path::Path;

use tidemark_disk::OpenMode;

use crate::error::Context;
use crate::format::head::{self, Point};
use crate::format::list::Segment;
use crate::format::record;
use crate::scanner::Scanner;
use crate::{Error, Index, Reader, Result, layout};

/// A segment that is durable and takes no more entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SealedSegment(Segment);

impl SealedSegment {
    /// Its first entry.
    pub fn first(&self) -> Index {
        self.0.first
    }

    /// Its last entry.
    pub fn last(&self) -> Index {
        self.0.last
    }

    /// How much of its file is in use.
    pub fn bytes(&self) -> u64 {
        self.0.end
    }
}

/// Some consecutive bytes of a sealed segment's file.
#[derive(Clone, Copy, Debug)]
pub enum SegmentPart<'a> {
    /// The log's own bytes: the file's head, padding, or a record's header.
    Framing(&'a [u8]),
    /// The payload of a record that has passed its checksum.
    Payload {
        /// Its entry.
        index: Index,
        /// Where it starts in the file.
        offset: u32,
        /// All of it.
        bytes: &'a [u8],
    },
}

impl Reader {
    /// The sealed segment that holds `index`, unless the log ends with it: a repair may cut that
    /// one.
    pub fn sealed_segment(&self, index: Index) -> Option<SealedSegment> {
        let catalog = self.source.catalog.lock();
        let segment = catalog.sealed.get(catalog.sealed.partition_point(|it| it.last < index))?;
        (segment.first <= index && segment.last < catalog.durable.index)
            .then_some(SealedSegment(*segment))
    }

    /// Creates the hard link `to` for a segment's file, on the same file system, and returns the
    /// offset of each entry's payload in it. The first [`SealedSegment::bytes`] never change while
    /// the link exists.
    ///
    /// The caller syncs the file and the directory, and removes the link when it is done, also
    /// after a failure. It must not change the file while the log still has its own name for it.
    pub fn link_segment(&self, segment: SealedSegment, to: &Path) -> Result<Vec<u32>> {
        let mut offsets = Vec::new();
        self.link_segment_with(segment, to, |part| {
            if let SegmentPart::Payload { offset, .. } = part {
                offsets.push(offset);
            }
            Ok(())
        })?;
        Ok(offsets)
    }

    /// Like [`Self::link_segment`], but shows `visit` the file as it is read, so that a host with
    /// checks of its own need not read it again.
    ///
    /// The parts come in order, and make up exactly the first [`SealedSegment::bytes`] of the file.
    /// An error from `visit` fails the call.
    pub fn link_segment_with(
        &self,
        SealedSegment(segment): SealedSegment,
        to: &Path,
        mut visit: impl FnMut(SegmentPart<'_>) -> io::Result<()>,
    ) -> Result<()> {
        let (disk, from) = (&self.source.disk, segment.id.number);
        let from = layout::segment_path(&self.source.dir, from);
        disk.hard_link(&from, to).context("link", &from)?;
        // The allocator checks for links only after it has dropped a segment from the catalog. If
        // the catalog still has this segment, the allocator will see our link.
        let (now, _) = self.source.catalog.lock().locate(segment.last, segment.last)?;
        if now != segment {
            return Err(Error::NotThere { index: segment.last, last: now.last });
        }

        let mut scan = || {
            let start = Point { index: segment.first, offset: head::LEN };
            let mut scanner =
                Scanner::new(disk.open(to, OpenMode::Read)?, segment.id.salt, start, segment.end);
            let mut shown = 0;
            while scanner.position().index <= segment.last {
                let (record, bytes) =
                    scanner.next_with_bytes(shown)?.ok_or(io::ErrorKind::InvalidData)?;
                let index = record.header.position.index;
                let offset = record.offset + record::HEADER as u64;
                let (framing, bytes) = bytes.split_at((offset - shown) as usize);
                visit(SegmentPart::Framing(framing))?;
                visit(SegmentPart::Payload { index, offset: offset as u32, bytes })?;
                shown = scanner.position().offset;
            }
            visit(SegmentPart::Framing(scanner.exact_bytes(shown, segment.end)?))
        };
        scan().context("read", &from)
    }
}
