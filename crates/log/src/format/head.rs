//! The three blocks before a segment's records, each a frame.
//!
//! ```text
//! blocks 0 and 1, in turn   "TDMKmark": salt u64 | mark 16 | intent 16 | commit 16
//! block 2, once sealed      "TDMKindx": salt u64 | (entries before u32 | offset u32) ...
//! ```
//!
//! The first releases wrote no intent, or no commit. They ignore those, and their blocks are still read.

use bytes::BufMut;
use tidemark_disk::AlignedBuf;

use super::{BLOCK, OFFSET_MAX, Salt, frame};
use crate::{Index, Position};

/// Where the records begin.
pub(crate) const LEN: u64 = 3 * BLOCK;
pub(crate) const MARK_OFFSETS: [u64; 2] = [0, BLOCK];
pub(crate) const INDEX_OFFSET: u64 = 2 * BLOCK;

const MARK: frame::Magic = b"TDMKmark";
const INDEX: frame::Magic = b"TDMKindx";
const POINTS_MAX: usize = (BLOCK as usize - frame::OVERHEAD - 8) / 8;

fn block(frame: &[u8]) -> AlignedBuf {
    let mut block = AlignedBuf::zeroed(BLOCK as usize);
    block[..frame.len()].copy_from_slice(frame);
    block
}

fn salted(magic: frame::Magic, block: &[u8], salt: Salt) -> Option<frame::Fields<'_>> {
    let mut fields = frame::decode(magic, block).ok()?;
    (fields.u64()? == salt.0).then_some(fields)
}

/// What one of a segment's first two blocks says about the fsync that wrote it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct MarkBlock {
    /// The log had been synced this far before that fsync began.
    pub mark: Position,
    /// The last entry that the fsync was to cover.
    pub intent: Position,
    /// The last entry that the host had [called committed](crate::Handle::set_commit).
    pub commit: Position,
}

impl MarkBlock {
    pub fn encode(self, salt: Salt) -> AlignedBuf {
        block(&frame::encode(MARK, |body| {
            body.put_u64_le(salt.0);
            frame::put_position(body, self.mark);
            frame::put_position(body, self.intent);
            if self.commit != Position::default() {
                frame::put_position(body, self.commit);
            }
        }))
    }
}

/// What a segment's first two blocks say together.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Marks {
    /// The log had been synced at least this far.
    pub mark: Position,
    /// No fsync of this segment went beyond this entry. It is unknown if a block is unreadable, or
    /// was written by a release that recorded no intent.
    pub intent: Option<Position>,
    /// One of the two blocks is unreadable.
    pub lacks_a_block: bool,
}

/// The marks in a segment's first bytes, unless more happened to them than one torn write.
pub(crate) fn decode_marks(head: &[u8], salt: Salt) -> Option<Marks> {
    let (first, second) = head.get(..INDEX_OFFSET as usize)?.split_at(BLOCK as usize);
    let decode = |block| {
        let mut fields = salted(MARK, block, salt)?;
        Some(Marks { mark: fields.position()?, intent: fields.position(), lacks_a_block: false })
    };
    let further = |a, b| std::cmp::max_by_key(a, b, |position: &Position| position.index);
    match (decode(first), decode(second)) {
        (Some(a), Some(b)) => Some(Marks {
            mark: further(a.mark, b.mark),
            intent: a.intent.zip(b.intent).map(|(a, b)| further(a, b)),
            lacks_a_block: false,
        }),
        // A block is written only after the other's fsync has returned. So the unreadable one may
        // have marked everything that the readable one intended, and all of that was synced.
        (Some(only), None) | (None, Some(only)) => Some(Marks {
            mark: only.intent.unwrap_or(only.mark),
            intent: None,
            lacks_a_block: true,
        }),
        (None, None) => None,
    }
}

/// The latest commit in a segment's first bytes.
pub(crate) fn decode_commit(head: &[u8], salt: Salt) -> Option<Position> {
    let decode = |block| {
        let mut fields = salted(MARK, block, salt)?;
        std::iter::from_fn(|| fields.position()).nth(2)
    };
    head.chunks(BLOCK as usize).filter_map(decode).max()
}

/// The salt that any readable block of a segment's head names, for when the list is lost.
pub(crate) fn decode_salt(head: &[u8]) -> Option<Salt> {
    let mut blocks = head.chunks(BLOCK as usize);
    let frame =
        |block| [MARK, INDEX].into_iter().find_map(|magic| frame::decode(magic, block).ok());
    blocks.find_map(frame)?.u64().map(Salt)
}

/// Where one record is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Point {
    pub index: Index,
    pub offset: u64,
}

/// A segment's index: evenly spread points, few enough for one block. The first record is always
/// one of them. It only saves time, and a scan can rebuild it.
#[derive(Clone, Debug)]
pub(crate) struct Points(Vec<Point>);

impl Points {
    pub fn new(first: Index) -> Self {
        Self(vec![Point { index: first, offset: LEN }])
    }

    /// Considers the next record of a file of `file_len` bytes.
    pub fn offer(&mut self, point: Point, file_len: u64) {
        let stride = (file_len / (POINTS_MAX as u64 - 1)).max(BLOCK);
        if self.0.len() < POINTS_MAX && point.offset >= self.0[self.0.len() - 1].offset + stride {
            self.0.push(point);
        }
    }

    /// Takes over the points that `longer`, a later state of the same index, has gained.
    pub fn catch_up(&mut self, longer: &Self) {
        self.0.extend_from_slice(&longer.0[self.0.len()..]);
    }

    /// Where to start for `from`, and an offset by which `through` has ended, if one is known.
    pub fn span(&self, from: Index, through: Index) -> (Point, Option<u64>) {
        let after = |index| self.0.partition_point(|point| point.index <= index);
        (self.0[after(from) - 1], self.0.get(after(through)).map(|point| point.offset))
    }

    pub fn encode(&self, salt: Salt) -> AlignedBuf {
        block(&frame::encode(INDEX, |body| {
            body.put_u64_le(salt.0);
            for point in &self.0[1..] {
                body.put_u32_le((point.index.0 - self.0[0].index.0) as u32);
                body.put_u32_le(point.offset as u32);
            }
        }))
    }

    pub fn decode(block: &[u8], salt: Salt, first: Index) -> Option<Self> {
        let mut fields = salted(INDEX, block, salt)?;
        let mut points = Self::new(first);
        while !fields.0.is_empty() {
            let point = Point { index: first + fields.u32()?.into(), offset: fields.u32()?.into() };
            let last = points.0.last()?;
            if point.index <= last.index || !(last.offset + 1..OFFSET_MAX).contains(&point.offset) {
                return None;
            }
            points.0.push(point);
        }
        Some(points)
    }
}
