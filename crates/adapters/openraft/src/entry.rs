//! An entry of openraft in the log. The payload is the whole entry, and the kind is its encoding.

use std::io;

use openraft::RaftTypeConfig;
use openraft::entry::RaftEntry;
use tidemark_log::{Entry, Position};

use crate::codec::{self, Encoding};
use crate::record::place;
use crate::{Error, Result};

const POSITIONAL: u8 = 0;
const NAMED: u8 = 1;

pub(crate) fn encode<C: RaftTypeConfig>(entry: &C::Entry) -> io::Result<Entry> {
    let Position { term, index } = place(entry.index());
    Ok(Entry { index, term, kind: NAMED, payload: codec::encode(entry)?.into() })
}

pub(crate) fn decode<C: RaftTypeConfig>(entry: &Entry) -> Result<C::Entry> {
    let undecodable =
        |cause: String| Error::Undecodable { what: format!("entry {} ({cause})", entry.index - 1) };
    let encoding = match entry.kind {
        POSITIONAL => Encoding::Positional,
        NAMED => Encoding::Named,
        kind => return Err(undecodable(format!("its kind is {kind}"))),
    };
    codec::decode(&entry.payload, encoding).map_err(|cause| undecodable(cause.to_string()))
}
