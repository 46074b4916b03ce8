//! Converts between the log's entries and those in Raft's messages.

use bytes::Bytes;
use raft::eraftpb;
use tidemark_log::{Entry, Index, Position, Term};

/// Every value of a byte, so that an entry's kind can ride in a `Bytes` without an allocation.
static KINDS: [u8; 256] = {
    let mut kinds = [0; 256];
    let mut kind = 0;
    while kind < 256 {
        kinds[kind] = kind as u8;
        kind += 1;
    }
    kinds
};

/// An entry in raft-rs's form, which carries the kind as its context.
pub(crate) fn raft_entry(position: Position, kind: u8, payload: Bytes) -> eraftpb::Entry {
    eraftpb::Entry {
        term: position.term.0,
        index: position.index.0,
        data: payload,
        context: Bytes::from_static(std::slice::from_ref(&KINDS[usize::from(kind)])),
        ..Default::default()
    }
}

pub(crate) fn kind_of(entry: &eraftpb::Entry) -> u8 {
    entry.context.first().copied().unwrap_or_default()
}

/// The reverse of [`raft_entry`]. It leaves `entry` without its payload.
pub(crate) fn take_log_entry(entry: &mut eraftpb::Entry) -> Entry {
    Entry {
        index: Index(entry.index),
        term: Term(entry.term),
        kind: kind_of(entry),
        payload: std::mem::take(&mut entry.data),
    }
}
