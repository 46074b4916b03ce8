//! A *slot* says where one blob is in its `.values` file. A `.slots` file is an array of slots,
//! sorted by the blobs' ids. Numbers are little-endian.
//!
//! ```text
//! index u64 | ordinal u32 | offset u32 | length u32 | check u64
//! ```
//!
//! `check` is the blob's XXH3, seeded with its id. So it identifies the blob: neither a corrupt slot nor a
//! misdirected write can lead to another one, and two copies with the same check have the same bytes.
//!
//! *Any bytes with that hash are the blob, and no others are.* The slot of a missing blob may have [no check](NO_CHECK).

use std::iter::Peekable;
use std::vec;

use bytes::{Buf, BufMut};
use tidemark_kv::ValueId;
use tidemark_log::Index;

pub(crate) const SLOT_BYTES: usize = 28;
/// The check of a blob whose hash is not known. No value matches it, so only a member that has applied or
/// committed its entry can supply that blob.
pub(crate) const NO_CHECK: u64 = u64::MAX;
/// A read costs about as much as this many bytes more, so a shorter gap is read through.
pub(crate) const GAP_BYTES_MAX: u64 = 16 << 10;
/// The most that one read of several blobs may span.
const RUN_BYTES_MAX: u64 = 128 << 10;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Slot {
    pub id: ValueId,
    pub offset: u32,
    pub len: u32,
    check: u64,
}

impl Slot {
    /// Stands for the neighbour of a first or a last slot.
    pub const NONE: Self = Self::with_check(ValueId { index: Index(0), ordinal: 0 }, 0, 0, 0);

    pub const fn with_check(id: ValueId, offset: u32, len: u32, check: u64) -> Self {
        Self { id, offset, len, check }
    }

    pub fn check(&self) -> u64 {
        self.check
    }

    pub fn new(id: ValueId, offset: u32, value: &[u8]) -> Self {
        Self { id, offset, len: value.len() as u32, check: hash(id, value) }
    }

    /// Decodes one slot, whose check takes all bytes after its length.
    pub fn decode(mut bytes: &[u8]) -> Self {
        let id = ValueId { index: Index(bytes.get_u64_le()), ordinal: bytes.get_u32_le() };
        let (offset, len) = (bytes.get_u32_le(), bytes.get_u32_le());
        Self { id, offset, len, check: bytes.get_uint_le(bytes.len()) }
    }

    pub fn encode(&self, out: &mut impl BufMut) {
        out.put_u64_le(self.id.index.0);
        for number in [self.id.ordinal, self.offset, self.len] {
            out.put_u32_le(number);
        }
        out.put_u64_le(self.check);
    }

    pub fn end(&self) -> u64 {
        u64::from(self.offset) + u64::from(self.len)
    }

    /// Whether its blob lies between those of its neighbours. A slot of zeroes stands for none.
    pub fn lies_between(&self, before: Self, after: Self) -> bool {
        before.end() <= self.offset.into() && (after.len == 0 || self.end() <= after.offset.into())
    }

    /// Whether `value` is the blob that this slot was made for.
    pub fn matches(&self, value: &[u8]) -> bool {
        value.len() == self.len as usize && hash(self.id, value) == self.check
    }

    pub fn has_check(&self) -> bool {
        self.check != NO_CHECK
    }
}

/// Splits `slots` into runs whose blobs follow each other closely enough to be read together.
pub(crate) fn runs(slots: &[Slot]) -> impl Iterator<Item = &[Slot]> {
    runs_within(slots, RUN_BYTES_MAX)
}

/// The same, for reads that may span `bytes_max`.
pub(crate) fn runs_within(mut slots: &[Slot], bytes_max: u64) -> impl Iterator<Item = &[Slot]> {
    std::iter::from_fn(move || {
        let start = u64::from(slots.first()?.offset);
        let is_near = |[one, next]: &&[Slot; 2]| {
            (one.end()..=one.end() + GAP_BYTES_MAX).contains(&next.offset.into())
                && next.end() <= start + bytes_max
        };
        slots.split_off(..=slots.array_windows().take_while(is_near).count())
    })
}

/// The next id after `id`, unless there is none.
pub(crate) fn id_after(id: ValueId) -> ValueId {
    id_of(number_of(id).saturating_add(1).min(u128::MAX >> 32))
}

/// The last id before `id`, unless there is none.
pub(crate) fn id_before(id: ValueId) -> ValueId {
    id_of(number_of(id).saturating_sub(1))
}

pub(crate) fn number_of(id: ValueId) -> u128 {
    u128::from(id.index.0) << 32 | u128::from(id.ordinal)
}

fn id_of(number: u128) -> ValueId {
    ValueId { index: Index((number >> 32) as u64), ordinal: number as u32 }
}

/// It is never [`NO_CHECK`], or below 2^32. Those checks are reserved.
fn hash(id: ValueId, value: &[u8]) -> u64 {
    id.check_of(value)
}

/// Checks the blobs of a `.values` file against their slots, while the file is read from start to end.
pub(crate) struct SlotChecker {
    slots: Peekable<vec::IntoIter<Slot>>,
    /// How much of the file has been read.
    offset: u64,
    /// What has been read of the next slot's blob.
    blob: Vec<u8>,
}

impl SlotChecker {
    pub(crate) fn new(slots: Vec<Slot>) -> Self {
        Self { slots: slots.into_iter().peekable(), offset: 0, blob: Vec::new() }
    }

    /// Takes the next piece of the file. Returns whether each blob that ends in it matches its slot.
    pub fn accepts(&mut self, piece: &[u8]) -> bool {
        let (start, end) = (self.offset, self.offset + piece.len() as u64);
        self.offset = end;
        while let Some(slot) = self.slots.peek() {
            let [from, to] =
                [slot.offset.into(), slot.end()].map(|at| (at.clamp(start, end) - start) as usize);
            self.blob.extend_from_slice(&piece[from..to]);
            if slot.end() > end {
                break;
            }
            if !slot.matches(&self.blob) {
                return false;
            }
            self.blob.clear();
            self.slots.next();
        }
        true
    }
}
