//! The envelope of everything but entries. It will be the same in every version.
//!
//! ```text
//! magic 8 | version u32 | body length u32 | body | CRC-32C of all that, u32
//! ```

use bytes::{Buf, BufMut};

use crate::{Index, Position, Term};

const VERSION: u32 = 1;
const HEADER: usize = 16;
/// The bytes that a frame adds to its body.
pub(crate) const OVERHEAD: usize = HEADER + 4;

pub(crate) type Magic = &'static [u8; 8];

pub(crate) enum Unreadable {
    Damaged,
    Newer(u32),
}

pub(crate) fn encode(magic: Magic, fill: impl FnOnce(&mut Vec<u8>)) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(128);
    bytes.put_slice(magic);
    bytes.put_u32_le(VERSION);
    bytes.put_u32_le(0);
    fill(&mut bytes);
    let len = u32::try_from(bytes.len() - HEADER).expect("a body is far below 4 GiB");
    bytes[HEADER - 4..HEADER].copy_from_slice(&len.to_le_bytes());
    bytes.put_u32_le(crc_fast::crc32_iscsi(&bytes));
    bytes
}

/// The body of the frame at the start of `bytes`.
pub(crate) fn decode(magic: Magic, bytes: &[u8]) -> Result<Fields<'_>, Unreadable> {
    let intact = || {
        let mut fields = Fields(bytes.strip_prefix(magic)?);
        let (version, len) = (fields.u32()?, fields.u32()? as usize);
        let body = fields.take(len)?;
        (fields.u32()? == crc_fast::crc32_iscsi(&bytes[..HEADER + len])).then_some((version, body))
    };
    match intact() {
        Some((VERSION, body)) => Ok(Fields(body)),
        Some((version, _)) if version > VERSION => Err(Unreadable::Newer(version)),
        _ => Err(Unreadable::Damaged),
    }
}

pub(crate) fn put_position(bytes: &mut Vec<u8>, position: Position) {
    bytes.put_u64_le(position.term.0);
    bytes.put_u64_le(position.index.0);
}

/// Bytes that are read from the front.
pub(crate) struct Fields<'a>(pub &'a [u8]);

impl<'a> Fields<'a> {
    pub fn take(&mut self, len: usize) -> Option<&'a [u8]> {
        self.0.split_off(..len)
    }

    pub fn flag(&mut self) -> Option<bool> {
        self.0.try_get_u8().ok().filter(|&byte| byte <= 1).map(|byte| byte == 1)
    }

    pub fn u32(&mut self) -> Option<u32> {
        self.0.try_get_u32_le().ok()
    }

    pub fn u64(&mut self) -> Option<u64> {
        self.0.try_get_u64_le().ok()
    }

    /// A number that can be counted on from without overflow.
    pub fn counter(&mut self) -> Option<u64> {
        self.u64().filter(|&count| count < 1 << 63)
    }

    pub fn position(&mut self) -> Option<Position> {
        Some(Position { term: Term(self.u64()?), index: Index(self.counter()?) })
    }
}
