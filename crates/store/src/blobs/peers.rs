//! The call with which a node fetches values from another member, and its encoding.
//!
//! A value has the same id, length and checksum on every member, so any of them can answer.
//!
//! ```text
//! request = 0 (id length)*                      | 1 first_id last_id horizon
//! reply   = 0 (0 | 1 | 2 length bytes | 3 | 4 length bytes | 5)*
//!         | 1 (0 | 1 | 2 through_id (id length check)* | 5)
//! id      = index ordinal
//! ```
//!
//! Numbers are LEB128. In a list, each index is given as its distance from the one before.

use std::ops::{ControlFlow, RangeInclusive};

use bytes::Bytes;
use tidemark_kv::ValueId;
use tidemark_log::Index;

use crate::slot::NO_CHECK;
use crate::varint::{numbers, put};

/// One request may ask for this many values.
pub(super) const VALUES_MAX: usize = 1024;
/// The values of one request, apart from its last, may add up to this size.
pub(super) const VALUE_BYTES_MAX: usize = 1 << 20;
/// One reply lists at most this many slots.
pub(super) const SLOTS_MAX: usize = 32 << 10;

/// The other members of the cluster, as the store sees them.
pub trait Peers: Send + Sync {
    /// Puts `request` to the other members, and passes each reply to `take` until that breaks. It
    /// blocks, for no longer than suits `waiter`.
    fn ask(
        &self,
        request: &ValueRequest,
        waiter: Waiter,
        take: &mut dyn FnMut(ValueReply) -> ControlFlow<()>,
    ) -> Answered;
}

/// Who waits for a reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Waiter {
    /// A client's read, which holds up others.
    Client,
    /// The collector, which can wait for a slow disk.
    Background,
}

/// Which members have replied to a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Answered {
    /// Every other member has.
    ByAll,
    /// So has each one that still has its disk, and the others' nodes answer with another. Such a disk may
    /// only be unmounted, so this is no proof that a value is lost.
    ByAllButReplaced,
    /// Some member was not asked, or has not replied.
    NotByAll,
}

/// What one member asks of another.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ValueRequest {
    /// The values with these ids and lengths.
    Values(Vec<(ValueId, u32)>),
    /// A list of the values among `ids` that no entry up to `horizon` has replaced.
    Slots {
        /// The span to list.
        ids: RangeInclusive<ValueId>,
        /// The index of the oldest rows that the asking node can still read.
        horizon: Index,
    },
}

/// The reply to a [`ValueRequest`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ValueReply {
    /// Each value that was asked for, in the same order.
    Values(Vec<Holding<Bytes>>),
    /// The beginning of the list, or all of it.
    Slots(Holding<SlotList>),
}

/// What a member holds of something that it is asked for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Holding<T> {
    /// It has this, and has verified it.
    Intact(T),
    /// It may have collected it as garbage, because of an entry that the asking node will apply too.
    Collected,
    /// Its copy is damaged, or it has none.
    Lacking,
    /// Its copy is damaged, and every other member has told it that it has none either.
    Lost,
    /// It has this in an entry that it does not know to be committed, so only its hash can vouch for it.
    Unconfirmed(T),
    /// It cannot read this now, because of an I/O error or because it has yet to apply it. That may pass.
    Unreadable,
}

/// The values of a span of ids.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SlotList {
    /// The list is complete up to this id.
    pub through: ValueId,
    /// The id, the length and the checksum of each value, in ascending order.
    pub slots: Vec<(ValueId, u32, u64)>,
}

impl SlotList {
    /// Leaves out whatever comes after `id`.
    pub(super) fn end_at(&mut self, id: ValueId) {
        self.through = self.through.min(id);
        self.slots.retain(|slot| slot.0 <= id);
    }

    /// One list with each check that either of them knows, unless the two contradict each other.
    pub(super) fn merge(mut self, other: Self) -> Option<Self> {
        if (self.through, self.slots.len()) != (other.through, other.slots.len()) {
            return None;
        }
        for (own, (id, len, check)) in self.slots.iter_mut().zip(other.slots) {
            if own.2 == NO_CHECK {
                own.2 = check;
            }
            if (own.0, own.1) != (id, len) || ![own.2, NO_CHECK].contains(&check) {
                return None;
            }
        }
        Some(self)
    }

    /// Replaces its checks by those that `others` have for the same values.
    pub(super) fn prefer_checks_of(&mut self, others: &[(ValueId, u32, u64)]) {
        for &(id, _, check) in others.iter().filter(|(.., check)| *check != NO_CHECK) {
            if let Ok(at) = self.slots.binary_search_by_key(&id, |(id, ..)| *id) {
                self.slots[at].2 = check;
            }
        }
    }

    /// Whether it is in order, and can be the answer to a request for `ids`.
    pub(super) fn fits(&self, ids: &RangeInclusive<ValueId>) -> bool {
        ids.contains(&self.through)
            && self.slots.is_sorted_by(|one, next| one.0 < next.0)
            && self.slots.iter().all(|(id, ..)| (*ids.start()..=self.through).contains(id))
    }
}

/// How many of the first values with these lengths fit in one request. That is at least one.
pub(crate) fn fitting(lengths: impl Iterator<Item = u32>) -> usize {
    let mut bytes = 0;
    let has_room = |len: &u32| {
        let before = bytes;
        bytes += *len as usize;
        before <= VALUE_BYTES_MAX
    };
    lengths.take(VALUES_MAX).take_while(has_room).count()
}

impl ValueRequest {
    /// No request is longer than this when it is encoded.
    pub const BYTES_MAX: usize = 1 + 20 * VALUES_MAX;

    /// Appends the request as it is sent.
    pub fn encode(&self, out: &mut Vec<u8>) {
        match self {
            Self::Values(values) => {
                put(out, &[0]);
                for (id, len) in values {
                    put_id(out, *id, &[(*len).into()]);
                }
            }
            Self::Slots { ids, horizon } => {
                put(out, &[1]);
                put_id(out, *ids.start(), &[]);
                put_id(out, *ids.end(), &[horizon.0]);
            }
        }
    }

    /// Decodes a request from an untrusted source. Returns `None` if it is malformed, or asks for
    /// more than one request may.
    pub fn decode(mut bytes: &[u8]) -> Option<Self> {
        let bytes = &mut bytes;
        match numbers(bytes)? {
            [0] => {
                let values = until_end(bytes, |bytes| Some((take_id(bytes)?, take_u32(bytes)?)))?;
                let fits = fitting(values.iter().map(|(_, len)| *len)) == values.len();
                fits.then_some(Self::Values(values))
            }
            [1] => {
                let ids = take_id(bytes)?..=take_id(bytes)?;
                let [horizon] = numbers(bytes)?;
                (bytes.is_empty() && !ids.is_empty())
                    .then_some(Self::Slots { ids, horizon: Index(horizon) })
            }
            _ => None,
        }
    }
}

impl ValueReply {
    /// Appends the reply as it is sent.
    pub fn encode(&self, out: &mut Vec<u8>) {
        match self {
            Self::Values(values) => {
                let len =
                    |value: &_| if let Holding::<Bytes>::Intact(it) = value { it.len() } else { 0 };
                out.reserve(values.iter().map(|value| len(value) + 4).sum::<usize>() + 1);
                put(out, &[0]);
                for value in values {
                    value.encode(out, |out, value| {
                        put(out, &[value.len() as u64]);
                        out.extend_from_slice(value);
                    });
                }
            }
            Self::Slots(list) => {
                put(out, &[1]);
                list.encode(out, |out, list| {
                    put_id(out, list.through, &[]);
                    let mut before = 0;
                    for &(id, len, check) in &list.slots {
                        let distance =
                            id.index.0.wrapping_sub(std::mem::replace(&mut before, id.index.0));
                        put(out, &[distance, id.ordinal.into(), len.into(), check]);
                    }
                });
            }
        }
    }

    /// Decodes a reply from an untrusted source.
    pub fn decode(mut bytes: &[u8]) -> Option<Self> {
        let value = |bytes: &mut &[u8]| {
            let len = take_u32(bytes)? as usize;
            bytes.split_off(..len).map(Bytes::copy_from_slice)
        };
        let slot =
            |bytes: &mut &[u8]| Some((take_id(bytes)?, take_u32(bytes)?, numbers::<1>(bytes)?[0]));
        let list = |bytes: &mut &[u8]| {
            let mut list = SlotList { through: take_id(bytes)?, slots: until_end(bytes, slot)? };
            let mut index = 0;
            for (id, ..) in &mut list.slots {
                index = id.index.0.wrapping_add(index);
                id.index = Index(index);
            }
            Some(list)
        };
        match numbers(&mut bytes)? {
            [0] => until_end(&mut bytes, |bytes| Holding::decode(bytes, value)).map(Self::Values),
            [1] => Holding::decode(&mut bytes, list).map(Self::Slots),
            _ => None,
        }
    }
}

impl<T> Holding<T> {
    fn encode(&self, out: &mut Vec<u8>, encode: impl FnOnce(&mut Vec<u8>, &T)) {
        match self {
            Self::Lacking => put(out, &[0]),
            Self::Collected => put(out, &[1]),
            Self::Lost => put(out, &[3]),
            Self::Unreadable => put(out, &[5]),
            Self::Intact(held) | Self::Unconfirmed(held) => {
                put(out, &[if matches!(self, Self::Intact(_)) { 2 } else { 4 }]);
                encode(out, held);
            }
        }
    }

    fn decode(bytes: &mut &[u8], decode: impl FnOnce(&mut &[u8]) -> Option<T>) -> Option<Self> {
        match numbers(bytes)? {
            [0] => Some(Self::Lacking),
            [1] => Some(Self::Collected),
            [2] => decode(bytes).map(Self::Intact),
            [3] => Some(Self::Lost),
            [4] => decode(bytes).map(Self::Unconfirmed),
            [5] => Some(Self::Unreadable),
            _ => None,
        }
    }
}

/// Appends an id, and then the `following` numbers.
pub(super) fn put_id(out: &mut Vec<u8>, id: ValueId, following: &[u64]) {
    put(out, &[id.index.0, id.ordinal.into()]);
    put(out, following);
}

pub(super) fn take_id(bytes: &mut &[u8]) -> Option<ValueId> {
    let [index] = numbers(bytes)?;
    Some(ValueId { index: Index(index), ordinal: take_u32(bytes)? })
}

pub(super) fn take_u32(bytes: &mut &[u8]) -> Option<u32> {
    let [number] = numbers(bytes)?;
    number.try_into().ok()
}

pub(super) fn until_end<T>(
    bytes: &mut &[u8],
    take: impl Fn(&mut &[u8]) -> Option<T>,
) -> Option<Vec<T>> {
    std::iter::from_fn(|| (!bytes.is_empty()).then(|| take(bytes))).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    const LAST: ValueId = ValueId { index: Index(u64::MAX), ordinal: u32::MAX };

    #[test]
    fn a_request_for_too_many_values_or_bytes_is_refused() {
        let survives = |count, len| {
            let request = ValueRequest::Values(vec![(LAST, len); count]);
            let mut bytes = Vec::new();
            request.encode(&mut bytes);
            ValueRequest::decode(&bytes) == Some(request) && bytes.len() <= ValueRequest::BYTES_MAX
        };
        assert!(survives(VALUES_MAX, 200) && !survives(VALUES_MAX + 1, 200));
        assert!(survives(1, 2 << 20) && !survives(2, 2 << 20));
    }
}
