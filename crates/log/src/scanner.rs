//! Walks the records of one segment, for readers and for recovery alike.
//!
//! A record counts only if it has the next index, the segment's salt and a good checksum. Since an
//! index is written at most once under one salt, whatever passes is the entry that was appended.

use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use tidemark_disk::{AlignedBuf, File};

use crate::bad_blocks::BadBlocks;
use crate::format::head::Point;
use crate::format::record::{self, Header};
use crate::format::{BLOCK, OFFSET_MAX, Salt};
use crate::{Entry, Index};

/// Larger reads would be no faster, and would keep a sync waiting for longer.
const READ_BYTES_MAX: u64 = 256 << 10;
/// A search gives up after this many bad blocks, since a failing disk may take long over each.
const SEARCHED_BAD_BLOCKS_MAX: usize = 256;

pub(crate) struct Scanner {
    file: Arc<dyn File>,
    salt: Salt,
    /// The next record's index, and the end of the record before it.
    next: Point,
    limit: u64,
    /// Reading ahead stops here, for as long as the records do.
    horizon: u64,
    /// The window keeps the bytes from here on when it moves.
    kept_from: u64,
    window: AlignedBuf,
    window_start: u64,
    window_end: u64,
    pub bad_blocks: BadBlocks,
}

/// A record that the scanner has just passed.
#[derive(Clone, Copy)]
pub(crate) struct Record {
    pub header: Header,
    pub offset: u64,
}

impl Record {
    pub fn point(&self) -> Point {
        Point { index: self.header.position.index, offset: self.offset }
    }
}

impl Scanner {
    /// Scans from `start`, and accepts no record that reaches beyond `limit`.
    pub fn new(file: Arc<dyn File>, salt: Salt, start: Point, limit: u64) -> Self {
        let (limit, window) = (limit.min(OFFSET_MAX), AlignedBuf::zeroed(0));
        Self {
            file,
            salt,
            next: start,
            limit,
            horizon: limit,
            kept_from: u64::MAX,
            window,
            window_start: 0,
            window_end: 0,
            bad_blocks: BadBlocks::default(),
        }
    }

    /// Says that the caller will probably stop by this offset.
    pub fn expect_end(&mut self, offset: u64) {
        self.horizon = offset;
    }

    /// The index of the next record, and the first byte past the last one.
    pub fn position(&self) -> Point {
        self.next
    }

    /// The next record, if it is there and intact.
    pub fn next(&mut self) -> io::Result<Option<Record>> {
        self.advance(true)
    }

    /// Like [`next`](Self::next), and also returns all bytes from `from` to the record's end.
    pub fn next_with_bytes(&mut self, from: u64) -> io::Result<Option<(Record, &[u8])>> {
        self.kept_from = from;
        let Some(record) = self.next()? else { return Ok(None) };
        Ok(Some((record, self.exact_bytes(from, self.next.offset)?)))
    }

    /// The bytes between two offsets. It fails if any is missing, or if any read has met a bad block.
    pub fn exact_bytes(&mut self, from: u64, to: u64) -> io::Result<&[u8]> {
        let len = (to - from) as usize;
        if self.bytes(from, len)?.len() < len || !self.bad_blocks.offsets.is_empty() {
            return Err(io::ErrorKind::InvalidData.into());
        }
        self.bytes(from, len)
    }

    /// Moves on to `index` by the headers alone, so that damage to one payload hides no other.
    pub fn skip_to(&mut self, index: Index) -> io::Result<bool> {
        while self.next.index < index && self.advance(false)?.is_some() {}
        Ok(self.next.index == index)
    }

    /// Moves to the first intact record from `start` on that has one of these `indexes`, and returns its index.
    /// It tries every offset, so it also gets past a damaged header.
    pub fn search(
        &mut self,
        start: u64,
        indexes: RangeInclusive<Index>,
    ) -> io::Result<Option<Index>> {
        let salt = self.salt;
        for offset in start..self.limit {
            let bytes = self.bytes(offset, record::HEADER)?;
            let (header, has_ended) = (Header::decode(bytes, salt), bytes.len() < record::HEADER);
            if has_ended || self.bad_blocks.offsets.len() > SEARCHED_BAD_BLOCKS_MAX {
                break;
            }
            let Some(Header { position, len, .. }) = header else { continue };
            if indexes.contains(&position.index) && offset + len as u64 <= self.limit {
                let bytes = self.bytes(offset, len)?;
                if bytes.len() == len && record::is_intact(bytes, salt) {
                    self.next = Point { index: position.index, offset };
                    return Ok(Some(position.index));
                }
            }
        }
        Ok(None)
    }

    /// The entry in the record that [`next`](Self::next) has just returned.
    pub fn entry(&self, Record { header, offset }: Record) -> Entry {
        let bytes = &self.window[(offset - self.window_start) as usize..][..header.len];
        let payload = Bytes::copy_from_slice(&bytes[record::HEADER..]);
        Entry {
            index: header.position.index,
            term: header.position.term,
            kind: header.kind,
            payload,
        }
    }

    /// Whether a record was begun where the next one belongs.
    pub fn sees_fragment(&mut self) -> io::Result<bool> {
        let salt = self.salt;
        for offset in self.candidates() {
            if record::is_stamped(self.bytes(offset, record::HEADER)?, salt) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn candidates(&self) -> impl Iterator<Item = u64> + use<> {
        let (here, padded) = (self.next.offset, self.next.offset.next_multiple_of(BLOCK));
        std::iter::once(here).chain((padded != here).then_some(padded))
    }

    fn advance(&mut self, check: bool) -> io::Result<Option<Record>> {
        let (salt, index) = (self.salt, self.next.index);
        for offset in self.candidates() {
            let Some(header) = Header::decode(self.bytes(offset, record::HEADER)?, salt) else {
                continue;
            };
            let end = offset + header.len as u64;
            // A few bytes of padding and the record after them can look like a header. Only the
            // checksum can tell then.
            let check = check || offset / BLOCK != (offset + 7) / BLOCK;
            if header.position.index != index || end > self.limit {
                continue;
            }
            if check {
                let bytes = self.bytes(offset, header.len)?;
                if bytes.len() < header.len || !record::is_intact(bytes, salt) {
                    continue;
                }
            }
            self.next = Point { index: index + 1, offset: end };
            return Ok(Some(Record { header, offset }));
        }
        Ok(None)
    }

    /// Up to `len` bytes: fewer at the end of the file. Reads are aligned, as direct I/O needs.
    fn bytes(&mut self, offset: u64, len: usize) -> io::Result<&[u8]> {
        let end = (offset + len as u64).min(self.limit);
        if end <= offset {
            return Ok(&[]);
        }
        if offset < self.window_start || end > self.window_end {
            let start = offset.min(self.kept_from) / BLOCK * BLOCK;
            let horizon = if end > self.horizon { self.limit } else { self.horizon };
            let ahead = (start + READ_BYTES_MAX).min(horizon).min(self.limit);
            let len = (end.max(ahead).next_multiple_of(BLOCK) - start) as usize;
            if self.window.len() < len {
                self.window = AlignedBuf::zeroed(len);
            }
            (self.window_start, self.window_end) = (start, start);
            self.window_end +=
                self.bad_blocks.read(&*self.file, start, &mut self.window[..len])? as u64;
        }
        let at = |offset: u64| (offset.min(self.window_end) - self.window_start) as usize;
        Ok(&self.window[at(offset)..at(end)])
    }
}
