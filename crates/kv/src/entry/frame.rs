//! Finds the parts of a payload by the tag that begins each, without decoding any effect.

use std::ops::Range;

use bytes::Bytes;
use prost::encoding::decode_varint;
use tidemark_formats::{ClusterVersion, ENTRY, made_up};

/// A receipt that has a reply. Lower tags begin the effects of versions 2 to 4.
pub(crate) const RECEIPT: u8 = 5;
/// A receipt whose reply was too large to keep.
pub(crate) const BARE_RECEIPT: u8 = 6;
/// A link. No membership begins with this either.
pub(crate) const LINK: u8 = 7;
/// The list of effects of version 5.
pub(crate) const LIST: u8 = 8;
/// The same list in the [made-up](made_up) version.
const MADE_UP_LIST: u8 = 0x7f;

/// How an entry's effects are encoded.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Version {
    /// As in versions 2 to 4, which have no body. A malformed payload counts as this too, and is
    /// reported when its effects are read.
    Old,
    Five,
}

/// Where the effects lie in a payload. The head ends with them, and the body is the rest.
pub(crate) struct Frame {
    pub version: Version,
    pub list: Range<usize>,
}

impl Frame {
    pub fn of(payload: &[u8]) -> Self {
        let effects = without_link_and_receipt(payload);
        if let [tag, rest @ ..] = effects
            && (*tag == LIST || (made_up::IS_BUILT && *tag == MADE_UP_LIST))
            && let Some((len, rest)) = rest.split_first_chunk()
            && let Some(body) = rest.get(u32::from_le_bytes(*len) as usize..)
        {
            let list = payload.len() - rest.len()..payload.len() - body.len();
            return Self { version: Version::Five, list };
        }
        Self { version: Version::Old, list: payload.len() - effects.len()..payload.len() }
    }
}

/// The payload of a write, as the leader of a cluster of that version proposes it.
#[inline]
pub fn written_at(cluster: ClusterVersion, payload: Bytes) -> Bytes {
    if !made_up::is_in(ENTRY, ENTRY.written_at(cluster)) {
        return payload;
    }
    let (start, list) = payload.split_at(payload.len() - without_link_and_receipt(&payload).len());
    match list {
        [LIST, rest @ ..] => [start, &[MADE_UP_LIST], rest].concat().into(),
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
