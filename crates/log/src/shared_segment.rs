//! Lends sealed segments to the host, whose state can then keep their payloads without a copy.
//!
//! A loan is a hard link. The log never changes, shortens or uses again a file that has another
//! name: when it is done with one, it only removes its own.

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

impl Reader {
    /// The sealed segment that holds `index`, unless the log ends with it: a repair may cut that one.
    pub fn sealed_segment(&self, index: Index) -> Option<SealedSegment> {
        let catalog = self.source.catalog.lock();
        let segment = catalog.sealed.get(catalog.sealed.partition_point(|it| it.last < index))?;
        (segment.first <= index && segment.last < catalog.durable.index)
            .then_some(SealedSegment(*segment))
    }

    /// Gives a segment's file the further name `to`, on the same file system, and returns the offset
    /// in it of each entry's payload. Its first [`SealedSegment::bytes`] never change while it has that name.
    ///
    /// The caller syncs the file and the directory, and removes the name when it is done, also
    /// after a failure. It must not change the file while the log's own name for it is left.
    pub fn link_segment(
        &self,
        SealedSegment(segment): SealedSegment,
        to: &Path,
    ) -> Result<Vec<u32>> {
        let (disk, from) = (&self.source.disk, segment.id.number);
        let from = layout::segment_path(&self.source.dir, from);
        disk.hard_link(&from, to).context("link", &from)?;
        // The allocator looks for other names only after it has dropped a segment. If it still has this
        // one, it will see ours.
        let (now, _) = self.source.catalog.lock().locate(segment.last, segment.last)?;
        if now != segment {
            return Err(Error::NotThere { index: segment.last, last: now.last });
        }

        let scan = || {
            let start = Point { index: segment.first, offset: head::LEN };
            let mut scanner =
                Scanner::new(disk.open(to, OpenMode::Read)?, segment.id.salt, start, segment.end);
            let mut offsets = Vec::new();
            while scanner.position().index <= segment.last {
                let record = scanner.next()?.ok_or(io::ErrorKind::InvalidData)?;
                offsets.push(record.offset as u32 + record::HEADER as u32);
            }
            io::Result::Ok(offsets)
        };
        scan().context("read", &from)
    }
}
