//! Finds the parts of a payload by the tag that begins each, without decoding any effect.

use std::ops::Range;

use bytes::{Buf, Bytes};
use prost::encoding::decode_varint;
use tidemark_formats::{ClusterVersion, ENTRY, made_up};

/// The largest response that a receipt holds. Every node stores it, so that a put which returns its
/// previous value would otherwise take twice its size in the log.
pub const RECEIPT_REPLY_BYTES_MAX: usize = 4 << 10;

/// A receipt that has a reply. Lower tags begin the effects of versions 2 to 4.
pub(crate) const RECEIPT: u8 = 5;
/// A receipt whose reply was too large to keep.
pub(crate) const BARE_RECEIPT: u8 = 6;
/// A link. No membership begins with this either.
pub(crate) const LINK: u8 = 7;
/// The list of effects of version 5.
const UNHASHED_LIST: u8 = 8;
/// The list of version 6, with its hash. No flipped bit makes another tag of this, and so turns the hash off.
pub(crate) const LIST: u8 = 0x30;
/// The same list in the [made-up](made_up) version.
const MADE_UP_LIST: u8 = 0x7f;

/// The first version of the format whose lists have a hash.
const FIRST_HASHED_VERSION: u32 = 6;

/// How an entry's effects are encoded.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Version {
    /// As in versions 2 to 4, which have no body. A malformed payload counts as this too, and is
    /// reported when its effects are read.
    Old,
    Five,
    /// As in version 5, with this hash of the list.
    Six(u64),
}

/// Where the effects lie in a payload. The head ends with them, and the body is the rest.
pub(crate) struct Frame {
    pub version: Version,
    pub list: Range<usize>,
}

impl Frame {
    pub fn of(payload: &[u8]) -> Self {
        let effects = without_link_and_receipt(payload);
        let Some((version, len, rest)) = split_prefix(effects) else {
            let list = payload.len() - effects.len()..payload.len();
            return Self { version: Version::Old, list };
        };
        let start = payload.len() - rest.len();
        Self { version, list: start..start + len }
    }
}

/// Splits bytes that begin with a whole list into its version, its length, and all that follows those.
#[inline]
fn split_prefix(bytes: &[u8]) -> Option<(Version, usize, &[u8])> {
    let (&tag, mut rest) = bytes.split_first()?;
    let len = rest.try_get_u32_le().ok()? as usize;
    let version = if tag == LIST || (made_up::IS_BUILT && tag == MADE_UP_LIST) {
        Version::Six(rest.try_get_u64_le().ok()?)
    } else {
        (tag == UNHASHED_LIST).then_some(Version::Five)?
    };
    (len <= rest.len()).then_some((version, len, rest))
}

/// Each list of version 6 that could begin where a link and a receipt may end, with the hash that it should have.
pub(crate) fn possible_lists(payload: &[u8]) -> impl Iterator<Item = (u64, &[u8])> {
    // A link and a receipt have under 32 bytes besides the reply.
    let starts = 0..payload.len().min(RECEIPT_REPLY_BYTES_MAX + 32);
    starts.filter_map(|start| match split_prefix(&payload[start..])? {
        (Version::Six(hash), len, rest) => Some((hash, &rest[..len])),
        _ => None,
    })
}

/// The payload of a write, as the leader of a cluster of that version proposes it.
///
/// Every write is encoded in the newest version, so no worker needs to know the cluster's. Until an upgrade is
/// finished, that costs one copy here.
#[inline]
pub fn written_at(cluster: ClusterVersion, payload: Bytes) -> Bytes {
    let version = ENTRY.written_at(cluster);
    if version >= FIRST_HASHED_VERSION && !made_up::is_in(ENTRY, version) {
        return payload;
    }
    let (start, effects) =
        payload.split_at(payload.len() - without_link_and_receipt(&payload).len());
    match split_prefix(effects) {
        Some((Version::Six(_), ..)) if made_up::is_in(ENTRY, version) => {
            [start, &[MADE_UP_LIST], &effects[1..]].concat().into()
        }
        Some((Version::Six(_), len, rest)) => {
            [start, &[UNHASHED_LIST], &(len as u32).to_le_bytes(), rest].concat().into()
        }
        _ => payload,
    }
}

/// The part of a payload that its hash covers. That is all of it, unless it has a body.
pub(crate) fn head_of(kind: u8, payload: &[u8]) -> &[u8] {
    if kind == crate::entry::kind::EFFECTS {
        &payload[..Frame::of(payload).list.end]
    } else {
        payload
    }
}

/// Splits a payload into its link, if it has one, and the rest.
pub fn split_link(payload: &[u8]) -> (Option<u64>, &[u8]) {
    if let [LINK, rest @ ..] = payload
        && let Some((link, rest)) = rest.split_first_chunk()
    {
        return (Some(u64::from_le_bytes(*link)), rest);
    }
    (None, payload)
}

/// Splits bytes that begin with a receipt into that receipt's reply and the rest.
pub(crate) fn split_receipt(bytes: &[u8]) -> Option<(Option<&[u8]>, &[u8])> {
    let (tag, rest) = bytes.split_first()?;
    let mut rest = rest.get(size_of::<u64>()..)?;
    match *tag {
        BARE_RECEIPT => Some((None, rest)),
        RECEIPT => Some((Some(take_sized(&mut rest)?), rest)),
        _ => None,
    }
}

/// A malformed receipt is left in place, so that it is reported as an unreadable effect.
pub(crate) fn without_link_and_receipt(payload: &[u8]) -> &[u8] {
    let rest = split_link(payload).1;
    split_receipt(rest).map_or(rest, |(_, effects)| effects)
}

/// Takes a LEB128 number from the front of `bytes`.
#[inline]
pub(crate) fn take_number<T: TryFrom<u64>>(bytes: &mut &[u8]) -> Option<T> {
    // Every node decodes every entry three times, and most numbers in it are small.
    if let [small @ ..0x80, rest @ ..] = *bytes {
        *bytes = rest;
        return u64::from(*small).try_into().ok();
    }
    decode_varint(bytes).ok()?.try_into().ok()
}

/// Takes a length, and then so many bytes.
pub(crate) fn take_sized<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let len = take_number(bytes)?;
    bytes.split_off(..len)
}
