//! A *slot* says where one blob is in its `.values` file. A `.slots` file is an array of slots,
//! sorted by the blobs' ids. Numbers are little-endian.
//!
//! ```text
//! index u64 | ordinal u32 | offset u32 | length u32 | check u32
//! ```
//!
//! `check` covers the id as well as the blob, and blobs lie in the order of their slots. Together,
//! these keep a corrupt slot from leading to another blob.

use bytes::{Buf, BufMut};
use tidemark_kv::ValueId;
use tidemark_log::Index;

use crate::checksum::crc32c;

pub(super) const SLOT_BYTES: usize = 24;
/// A read costs about as much as this many bytes more, so a shorter gap is read through.
pub(super) const GAP_BYTES_MAX: u64 = 16 << 10;
/// The most that one read of several blobs may span.
const RUN_BYTES_MAX: u64 = 128 << 10;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Slot {
    pub id: ValueId,
    pub offset: u32,
    pub len: u32,
    check: u32,
}

impl Slot {
    /// Stands for the neighbour of a first or a last slot.
    pub const NONE: Self = Self::with_check(ValueId { index: Index(0), ordinal: 0 }, 0, 0, 0);

    pub const fn with_check(id: ValueId, offset: u32, len: u32, check: u32) -> Self {
        Self { id, offset, len, check }
    }

    pub fn check(&self) -> u32 {
        self.check
    }

    pub fn new(id: ValueId, offset: u32, value: &[u8]) -> Self {
        Self { id, offset, len: value.len() as u32, check: check(id, value) }
    }

    pub fn decode(bytes: &[u8; SLOT_BYTES]) -> Self {
        let mut bytes = &bytes[..];
        let id = ValueId { index: Index(bytes.get_u64_le()), ordinal: bytes.get_u32_le() };
        Self { id, offset: bytes.get_u32_le(), len: bytes.get_u32_le(), check: bytes.get_u32_le() }
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        out.put_u64_le(self.id.index.0);
        for number in [self.id.ordinal, self.offset, self.len, self.check] {
            out.put_u32_le(number);
        }
    }

    pub fn end(&self) -> u64 {
        u64::from(self.offset) + u64::from(self.len)
    }

    /// Whether its blob lies between those of its neighbours. A slot of zeroes stands for none.
    ///
    /// Values that end with their own CRC-32C all have the same one. If two of them lie 1,024 bytes
    /// apart, one flipped bit of an offset leads to the other, and `check` still matches.
    pub fn lies_between(&self, before: Self, after: Self) -> bool {
        before.end() <= self.offset.into() && (after.len == 0 || self.end() <= after.offset.into())
    }

    /// Whether `value` is the blob that this slot was made for.
    pub fn matches(&self, value: &[u8]) -> bool {
        value.len() == self.len as usize && check(self.id, value) == self.check
    }
}

/// Splits `slots` into runs whose blobs follow each other closely enough to be read together.
pub(super) fn runs(mut slots: &[Slot]) -> impl Iterator<Item = &[Slot]> {
    std::iter::from_fn(move || {
        let start = u64::from(slots.first()?.offset);
        let is_near = |[one, next]: &&[Slot; 2]| {
            (one.end()..=one.end() + GAP_BYTES_MAX).contains(&next.offset.into())
                && next.end() <= start + RUN_BYTES_MAX
        };
        slots.split_off(..=slots.array_windows().take_while(is_near).count())
    })
}

/// The next id after `id`, unless there is none.
pub(super) fn id_after(id: ValueId) -> ValueId {
    id_of(number_of(id).saturating_add(1).min(u128::MAX >> 32))
}

/// The last id before `id`, unless there is none.
pub(super) fn id_before(id: ValueId) -> ValueId {
    id_of(number_of(id).saturating_sub(1))
}

fn number_of(id: ValueId) -> u128 {
    u128::from(id.index.0) << 32 | u128::from(id.ordinal)
}

fn id_of(number: u128) -> ValueId {
    ValueId { index: Index((number >> 32) as u64), ordinal: number as u32 }
}

fn check(id: ValueId, value: &[u8]) -> u32 {
    crc32c(value) ^ crc32c(&number_of(id).to_le_bytes())
}
