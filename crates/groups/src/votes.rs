//! Writes and reads the vote log, which has a second copy of each group's header.
//!
//! It is read only after the stream has lost records. Each open, and each doubling of its size, writes all headers anew.
//! The term of a record is the sequence number at which the last complete copy begins.
//!
//! ```text
//! a record: (group id | exists | header, if it exists) ...
//! ```

use std::collections::BTreeMap;

use tidemark_log::{Entry, Handle, Index, Reader, Result, Term, Ticket};

use crate::GroupId;
use crate::change::States;
use crate::codec::{Fields, Put};
use crate::group::Header;
use crate::places::Seq;

const RECORD_BYTES: usize = 1 << 20;
/// Each record may be padded by this much.
const PADDING_BYTES: u64 = 4096;

#[derive(Debug)]
pub(crate) struct Votes {
    log: Handle,
    last: Seq,
    copy_from: Seq,
    /// The size of the last complete copy, and of what has followed it.
    copy_bytes: u64,
    later_bytes: u64,
    /// The latest append.
    pub ticket: Ticket,
}

impl Votes {
    pub fn new(log: Handle) -> Self {
        let last = log.reader().terms().last();
        let (last, copy_from) = (last.index, Index(last.term.0));
        Self { log, last, copy_from, copy_bytes: 0, later_bytes: 0, ticket: Ticket(0) }
    }

    /// Records the present headers of these groups, or that they are gone.
    pub fn copy(&mut self, ids: impl IntoIterator<Item = GroupId>, states: &States) -> Result<()> {
        if self.later_bytes > self.copy_bytes.max(self.log.config().segment_size) {
            return self.copy_all(states);
        }
        self.later_bytes += PADDING_BYTES + self.write(ids, states, self.copy_from)?;
        Ok(())
    }

    /// Records every header, and lets all earlier records go.
    pub fn copy_all(&mut self, states: &States) -> Result<()> {
        let first = self.last + 1;
        self.copy_bytes = self.write(states.keys().copied(), states, first)?;
        self.later_bytes = 0;
        self.log.truncate_prefix(first - 1, 0).map(drop)
    }

    /// Only the last record says that a reader may begin at `copy_from`.
    fn write(
        &mut self,
        ids: impl IntoIterator<Item = GroupId>,
        states: &States,
        copy_from: Seq,
    ) -> Result<u64> {
        let (mut record, mut bytes) = (Vec::new(), 0);
        for id in ids {
            if record.len() >= RECORD_BYTES {
                bytes += self.append(std::mem::take(&mut record))?;
            }
            let state = states.get(&id);
            record.number(id);
            record.number(state.is_some().into());
            state.inspect(|state| {
                state.header.copy_at(state.terms.last().index).encode(&mut record);
            });
        }
        self.copy_from = copy_from;
        Ok(bytes + self.append(record)?)
    }

    fn append(&mut self, record: Vec<u8>) -> Result<u64> {
        self.last = self.last + 1;
        let (index, term, bytes) = (self.last, Term(self.copy_from.0), record.len() as u64);
        self.ticket =
            self.log.append(vec![Entry { index, term, kind: 0, payload: record.into() }])?;
        Ok(bytes)
    }
}

/// The headers of all groups, or `None` if a record makes no sense.
pub(crate) fn read(reader: &Reader) -> Result<Option<BTreeMap<GroupId, Header>>> {
    let last = reader.terms().last();
    let (mut headers, mut next) = (BTreeMap::new(), Index(last.term.0.max(1)));
    while next <= last.index {
        for record in reader.entries(next, last.index, RECORD_BYTES)? {
            next = record.index + 1;
            if decode_into(&mut headers, &mut Fields(&record.payload)).is_none() {
                return Ok(None);
            }
        }
    }
    Ok(Some(headers))
}

fn decode_into(headers: &mut BTreeMap<GroupId, Header>, from: &mut Fields) -> Option<()> {
    while !from.0.is_empty() {
        let id = from.number()?;
        if from.flag()? {
            headers.insert(id, Header::decode(from)?);
        } else {
            headers.remove(&id);
        }
    }
    Some(())
}
