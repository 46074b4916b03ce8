//! The segment that is being appended to.
//!
//! Records are collected in a buffer that starts at a block boundary, and are written in whole
//! blocks. A partly filled block stays in the buffer and is written again with the next records,
//! until an fsync is due. It is then padded and never written again, so that no later torn write
//! can damage it.

use tidemark_disk::AlignedBuf;

use crate::catalog::OpenSegment;
use crate::format::head::{self, Point, Points};
use crate::format::list::Segment;
use crate::format::{BLOCK, record};
use crate::spare::Spare;
use crate::{Entry, Index, Result};

#[derive(Debug)]
pub(super) struct Tail {
    /// The segment, including the entries that are still in the buffer.
    pub open: OpenSegment,
    file_len: u64,
    buffer: AlignedBuf,
    /// The offset in the file of the buffer's first byte.
    start: u64,
    filled: usize,
    /// How much of `filled` is in the file already.
    written: usize,
}

impl Tail {
    /// Takes over a spare, and the buffer of the tail before it.
    pub fn new(spare: &Spare, first: Index, file_len: u64, before: Option<Self>) -> Self {
        let segment = Segment { id: spare.file.id, first, last: first - 1, end: head::LEN };
        let (points, file) = (Points::new(first), spare.file.clone());
        let prepared = spare.take();
        let open =
            OpenSegment { segment, points, file, prepared, is_reserved: spare.is_reserved() };
        let buffer = before.map_or_else(|| AlignedBuf::zeroed(0), |tail| tail.buffer);
        Self { open, file_len, buffer, start: head::LEN, filled: 0, written: 0 }
    }

    fn offset(&self) -> u64 {
        self.start + self.filled as u64
    }

    pub fn room(&self) -> u64 {
        self.file_len - self.offset()
    }

    /// An empty segment is stretched to take a record of any length. If it were left behind instead, the list would
    /// name a sealed segment without entries, and no open could read that list.
    pub fn can_take(&self, record_len: u64) -> bool {
        record_len <= self.room() || self.offset() == head::LEN
    }

    /// Whether the next write would go to blocks that were never written.
    pub fn is_in_unwritten_blocks(&self) -> bool {
        self.offset() >= self.open.prepared
    }

    pub fn unwritten_bytes(&self) -> usize {
        self.filled - self.written
    }

    /// Adds an entry that it [can take](Self::can_take).
    pub fn push(&mut self, entry: &Entry) {
        let end = self.filled + record::len(entry);
        self.file_len = self.file_len.max((self.start + end as u64).next_multiple_of(BLOCK));
        if end > self.buffer.len() {
            let mut larger = AlignedBuf::zeroed(end.next_power_of_two().max(BLOCK as usize));
            larger[..self.filled].copy_from_slice(&self.buffer[..self.filled]);
            self.buffer = larger;
        }
        record::encode(entry, self.open.segment.id.salt, &mut self.buffer[self.filled..end]);
        self.open.points.offer(Point { index: entry.index, offset: self.offset() }, self.file_len);
        self.filled = end;
        self.open.segment.last = entry.index;
        self.open.segment.end = self.offset();
    }

    pub fn write(&mut self) -> Result<()> {
        let padded = self.filled.next_multiple_of(BLOCK as usize);
        self.buffer[self.filled..padded].fill(0);
        self.open.file.write(self.start, &self.buffer[..padded])?;
        let whole = self.filled - self.filled % BLOCK as usize;
        self.buffer.copy_within(whole..self.filled, 0);
        self.start += whole as u64;
        self.filled -= whole;
        self.written = self.filled;
        Ok(())
    }

    /// Skips the rest of the last block. Everything in the buffer must have been written.
    pub fn pad(&mut self) {
        assert_eq!(self.unwritten_bytes(), 0);
        self.start = self.offset().next_multiple_of(BLOCK);
        (self.filled, self.written) = (0, 0);
    }
}
