//! The bytes of a run.
//!
//! ```text
//! run = (term kind length payload)*      8, 1 and 4 bytes, little-endian
//! ```

use bytes::{Buf, BufMut, Bytes};
use tidemark_kv::{MarkTime, link};
use tidemark_log::{Entry, Index, Term};

use super::manifest::{Anchor, ObjectId, Span, Times};

const ENTRY_HEAD_BYTES: usize = 13;

/// A run's bytes. The payloads are as the log has them.
pub fn encode_run(entries: &[Entry]) -> Bytes {
    let mut out =
        Vec::with_capacity(entries.iter().map(|it| ENTRY_HEAD_BYTES + it.payload.len()).sum());
    put_entries(entries, &mut out);
    out.into()
}

pub(crate) fn put_entries(entries: &[Entry], out: &mut impl BufMut) {
    for entry in entries {
        out.put_u64_le(entry.term.0);
        out.put_u8(entry.kind);
        out.put_u32_le(entry.payload.len() as u32);
        out.put_slice(&entry.payload);
    }
}

/// The entries of the run that `span` names, unless the bytes are of any others. They share the memory of `bytes`.
pub fn decode_run(bytes: Bytes, span: &Span) -> Option<Vec<Entry>> {
    let entries = decode_entries(bytes, span.first)?;
    (describe_run(&entries, span.object).as_ref() == Some(span)).then_some(entries)
}

/// The entries in the bytes of a run that begins at `first`. Nothing is checked.
pub fn decode_entries(mut bytes: Bytes, first: Index) -> Option<Vec<Entry>> {
    let mut entries = Vec::new();
    while bytes.has_remaining() {
        let (term, kind) = (Term(bytes.try_get_u64_le().ok()?), bytes.try_get_u8().ok()?);
        let len = Some(bytes.try_get_u32_le().ok()? as usize).filter(|len| *len <= bytes.len())?;
        let index = Index(first.0.checked_add(entries.len() as u64)?);
        entries.push(Entry { index, term, kind, payload: bytes.split_to(len) });
    }
    Some(entries)
}

/// What a manifest says of a run of these entries, unless one does not link to the one before it.
pub fn describe_run(entries: &[Entry], object: ObjectId) -> Option<Span> {
    let (first, last) = (entries.first()?, entries.last()?);
    let follows = |one: &Entry, next: &Entry| {
        next.index.0.checked_sub(1) == Some(one.index.0)
            && link::split(&next.payload).0.is_none_or(|link| link == link::hash_of(one))
    };
    entries.is_sorted_by(follows).then(|| Span {
        first: first.index,
        link: link::split(&first.payload).0,
        last: Anchor { index: last.index, hash: link::hash_of(last) },
        times: entries
            .iter()
            .filter_map(MarkTime::of)
            .map(|it| Times::of(it.millis))
            .reduce(Times::then),
        bytes: entries.iter().map(|it| (ENTRY_HEAD_BYTES + it.payload.len()) as u64).sum(),
        depth: 0,
        object,
    })
}
