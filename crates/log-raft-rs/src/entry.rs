//! An entry of raft-rs in the log.
//!
//! The kind is the entry's type. The payload is its data, uncopied, unless it has a context: then
//! the kind's top bit is set, and the payload is `context length u32 | context | data`.

use bytes::{Buf, Bytes};
use protobuf::ProtobufEnum;
use raft::eraftpb::{self, EntryType};
use tidemark_log::{Entry, Index, Term};

use crate::{Error, Result};

const HAS_CONTEXT: u8 = 0x80;

pub(crate) fn encode(entry: &eraftpb::Entry) -> Entry {
    let (mut kind, mut payload) = (entry.entry_type as u8, entry.data.clone());
    if !entry.context.is_empty() {
        let len = (entry.context.len() as u32).to_le_bytes();
        kind |= HAS_CONTEXT;
        payload = [&len[..], &entry.context, &entry.data].concat().into();
    }
    Entry { index: Index(entry.index), term: Term(entry.term), kind, payload }
}

pub(crate) fn decode(entry: Entry) -> Result<eraftpb::Entry> {
    let Entry { index: Index(index), term: Term(term), kind, payload: mut data } = entry;
    let undecodable = || Error::Undecodable { what: format!("entry {index}") };
    let entry_type = EntryType::from_i32((kind & !HAS_CONTEXT).into()).ok_or_else(undecodable)?;
    let mut context = Bytes::new();
    if kind & HAS_CONTEXT != 0 {
        let len = data.try_get_u32_le().ok().filter(|&len| len as usize <= data.len());
        context = data.split_to(len.ok_or_else(undecodable)? as usize);
    }
    Ok(eraftpb::Entry { entry_type, term, index, data, context, ..Default::default() })
}
