//! The bytes of [undo records](Undo). Numbers in their values are LEB128.
//!
//! ```text
//! key   = 'b' escaped_key 0x00 0x00 replaced_at      `replaced_at` in 8 big-endian bytes
//! value = index ordinal value_len (create_revision version renumbered_by lease short_value)?
//! ```
//!
//! Each zero byte of the key is followed by 0xff. So records sort by key and then by entry, even if one
//! key is a prefix of another.

use std::ops::Deref;

use bytes::Bytes;
use tidemark_kv::{Meta, Previous, Undo, ValueId, is_long, revision};
use tidemark_log::Index;

use crate::varint::{self, numbers};

pub(crate) const UNDO: u8 = b'b';

pub(super) fn put_key(key: &[u8], replaced_at: Index, out: &mut Vec<u8>) {
    out.push(UNDO);
    for part in key.split_inclusive(|byte| *byte == 0) {
        out.extend_from_slice(part);
        out.extend(part.ends_with(&[0]).then_some(0xff));
    }
    out.extend([0, 0]);
    out.extend(replaced_at.0.to_be_bytes());
}

pub(super) fn record_key(key: &[u8], replaced_at: Index) -> Vec<u8> {
    let mut out = Vec::with_capacity(key.len() + 16);
    put_key(key, replaced_at, &mut out);
    out
}

pub(super) fn put_value(previous: &Previous<impl Deref<Target = [u8]>>, out: &mut Vec<u8>) {
    let (id, len) = previous.value();
    varint::put(out, &[id.index.0, id.ordinal.into(), len as u64]);
    if let Previous::Whole { meta, short_value, .. } = previous {
        let rest = [meta.create_revision, meta.version, meta.renumbered_by, meta.lease];
        varint::put(out, &rest.map(i64::cast_unsigned));
        out.extend_from_slice(short_value);
    }
}

pub(super) fn decode(record_key: &[u8], mut bytes: &[u8]) -> Option<Undo> {
    let (escaped, replaced_at) = record_key.strip_prefix(&[UNDO])?.split_last_chunk()?;
    let (mut key, mut is_escape) = (escaped.strip_suffix(&[0, 0])?.to_vec(), false);
    key.retain(|byte| !std::mem::replace(&mut is_escape, *byte == 0));

    let [index, ordinal, len] = numbers(&mut bytes)?;
    let (id, len) =
        (ValueId { index: Index(index), ordinal: ordinal.try_into().ok()? }, len as usize);
    let previous = if bytes.is_empty() {
        Previous::Abridged(id, len)
    } else {
        let [create_revision, version, renumbered_by, lease] =
            numbers(&mut bytes)?.map(u64::cast_signed);
        let mod_revision = revision(id.index).checked_add(renumbered_by)?;
        let of_value = Meta::of_value(id, len);
        let meta =
            Meta { create_revision, mod_revision, version, renumbered_by, lease, ..of_value };
        let is_whole = bytes.len() == if is_long(len) { 0 } else { len };
        let short_value = is_whole.then(|| Bytes::copy_from_slice(bytes))?;
        Previous::Whole { meta, short_value, hidden_at: None }
    };
    Some(Undo { key: key.into(), replaced_at: Index(u64::from_be_bytes(*replaced_at)), previous })
}
