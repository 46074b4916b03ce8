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
//! In version 2 of the state, `check` was a CRC-32C of four bytes. A CRC is linear, so all values of one length
//! that end with their own CRC had the same one. Opening a state [replaces](super::upgrade) those checks. A
//! blob that is damaged at that time keeps its CRC until it is repaired, as a `check` below 2^32.
//!
//! So one member may have a blob's hash, another its CRC, and a third [no check](NO_CHECK). *Only a hash identifies a
//! blob. A CRC counts as no check, except that it [rules out](Slot::admits) the values that fail it.*

use std::iter::Peekable;
use std::vec;

use bytes::{Buf, BufMut};
use tidemark_kv::ValueId;
use tidemark_log::Index;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::checksum::crc32c;

pub(super) const SLOT_BYTES: usize = 28;
/// The size of a slot in version 2 of the state.
pub(super) const OLD_SLOT_BYTES: usize = 24;
/// The check of a blob whose slot no member had, and whose row has no hash. No value matches it.
pub(crate) const NO_CHECK: u64 = u64::MAX;
/// A read costs about as much as this many bytes more, so a shorter gap is read through.
pub(super) const GAP_BYTES_MAX: u64 = 16 << 10;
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

    /// Decodes a slot of [`SLOT_BYTES`] or of [`OLD_SLOT_BYTES`].
    pub fn decode(mut bytes: &[u8]) -> Self {
        let id = ValueId { index: Index(bytes.get_u64_le()), ordinal: bytes.get_u32_le() };
        let (offset, len) = (bytes.get_u32_le(), bytes.get_u32_le());
        Self { id, offset, len, check: bytes.get_uint_le(bytes.len()) }
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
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
        let check = if is_crc(self.check) { crc } else { hash };
        value.len() == self.len as usize && check(self.id, value) == self.check
    }

    /// Whether `value` is this slot's blob, wherever it was found. A CRC cannot show that.
    pub fn identifies(&self, value: &[u8]) -> bool {
        self.has_hash() && self.matches(value)
    }

    /// Whether nothing in this slot shows that `value` is another blob.
    pub fn admits(&self, value: &[u8]) -> bool {
        if self.has_check() { self.matches(value) } else { value.len() == self.len as usize }
    }

    /// Whether no other value can match it.
    pub fn has_hash(&self) -> bool {
        self.has_check() && !is_crc(self.check)
    }

    pub fn has_check(&self) -> bool {
        self.check != NO_CHECK
    }

    pub fn without_crc(&self) -> Self {
        if self.has_hash() { *self } else { Self { check: NO_CHECK, ..*self } }
    }

    /// This slot with a hash in place of its CRC, if it has a CRC and `value` matches that.
    pub fn upgraded(self, value: &[u8]) -> Self {
        let is_due = is_crc(self.check) && self.matches(value);
        if is_due { Self::new(self.id, self.offset, value) } else { self }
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

/// The stronger of two members' checks of one blob, unless they are of one kind and differ.
pub(super) fn stronger_check(one: u64, other: u64) -> Option<u64> {
    let strength = |check: &u64| (*check != NO_CHECK, !is_crc(*check));
    (one == other || strength(&one) != strength(&other))
        .then(|| std::cmp::max_by_key(one, other, strength))
}

fn is_crc(check: u64) -> bool {
    check >> 32 == 0
}

fn hash(id: ValueId, value: &[u8]) -> u64 {
    let hash = xxh3_64_with_seed(value, xxh3_64(&number_of(id).to_le_bytes()));
    if is_crc(hash) || hash == NO_CHECK { hash ^ 1 << 32 } else { hash }
}

pub(super) fn crc(id: ValueId, value: &[u8]) -> u64 {
    (crc32c(value) ^ crc32c(&number_of(id).to_le_bytes())).into()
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
    pub(super) fn new(slots: Vec<Slot>) -> Self {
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
