//! An entry of raft-rs in the log.
//!
//! The kind is the entry's type. The payload is its data, uncopied, unless it has a context: then
//! the kind's top bit is set, and the payload is `context length u32 | context | data`.

use bytes::{Buf, Bytes};
use raft::eraftpb::{self, EntryType};
use tidemark_log::{Entry, Index, Term};

use crate::{Error, Result};

const HAS_CONTEXT: u8 = 0x80;
const ENTRY_TYPES: [EntryType; 3] =
    [EntryType::EntryNormal, EntryType::EntryConfChange, EntryType::EntryConfChangeV2];

pub(crate) fn encode(entry: &eraftpb::Entry) -> Entry {
    let mut kind = entry.get_entry_type() as u8;
    let payload = if entry.context.is_empty() {
        entry.data.clone().into()
    } else {
        kind |= HAS_CONTEXT;
        let len = (entry.context.len() as u32).to_le_bytes();
        [&len[..], &entry.context, &entry.data].concat().into()
    };
    Entry { index: Index(entry.index), term: Term(entry.term), kind, payload }
}

pub(crate) fn decode(entry: Entry) -> Result<eraftpb::Entry> {
    let Entry { index: Index(index), term: Term(term), kind, payload: mut data } = entry;
    let undecodable = || Error::Undecodable { what: format!("entry {index}") };
    let entry_type = ENTRY_TYPES.into_iter().find(|&it| it as u8 == kind & !HAS_CONTEXT);
    let mut context = Bytes::new();
    if kind & HAS_CONTEXT != 0 {
        let len = data.try_get_u32_le().ok().filter(|&len| len as usize <= data.len());
        context = data.split_to(len.ok_or_else(undecodable)? as usize);
    }
    let (data, context) = (data.into(), context.into());
    let mut entry = eraftpb::Entry { term, index, data, context, ..Default::default() };
    entry.set_entry_type(entry_type.ok_or_else(undecodable)?);
    Ok(entry)
}

/// The change of membership in an entry, if it is one.
pub(crate) fn change_in(entry: &eraftpb::Entry) -> Result<Option<eraftpb::ConfChangeV2>> {
    use protobuf::Message;
    let undecodable = |_| Error::Undecodable { what: format!("entry {}", entry.index) };
    let mut change = eraftpb::ConfChangeV2::default();
    match entry.get_entry_type() {
        EntryType::EntryNormal => return Ok(None),
        EntryType::EntryConfChangeV2 => {
            change.merge_from_bytes(&entry.data).map_err(undecodable)?;
        }
        EntryType::EntryConfChange => {
            let mut old = eraftpb::ConfChange::default();
            old.merge_from_bytes(&entry.data).map_err(undecodable)?;
            let mut single =
                eraftpb::ConfChangeSingle { node_id: old.node_id, ..Default::default() };
            single.set_change_type(old.get_change_type());
            change.changes.push(single);
        }
    }
    Ok(Some(change))
}
