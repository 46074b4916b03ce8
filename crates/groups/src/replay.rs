//! Rebuilds the groups from the end of the stream.
//!
//! It begins where the last record says. A group's changes are passed over until its summary or creation has been seen.

use std::collections::BTreeSet;

use tidemark_log::{Entry, Error, Index, Meta, Reader, Result, Terms};

use crate::GroupId;
use crate::batch::record_bytes;
use crate::change::{Change, States};
use crate::codec::Fields;
use crate::group::Stamp;
use crate::places::Seq;
use crate::stream::CONTROL;

const READ_BYTES: usize = 1 << 20;

#[derive(Default)]
pub(crate) struct Replay {
    pub states: States,
    /// Whether a change may be missing. Each group then has an earlier state of its own, or none.
    pub has_gap: bool,
    pub bytes: u64,
    /// How many records at the end lack their control record.
    pub orphans: u64,
    /// The groups that have missed no change since their summary.
    current: BTreeSet<GroupId>,
    /// The first record that could not be read since the last control record.
    unreadable: Option<Seq>,
}

impl Replay {
    pub fn of(reader: &Reader) -> Result<Self> {
        let terms = reader.terms();
        let (base, last) = (terms.base().index, terms.last());
        let from = Index(last.term.0.max(1));
        let mut replay = Self { has_gap: from <= base || from > last.index + 1, ..Self::default() };
        let mut next = from.max(base + 1);
        while next <= last.index {
            // An error that comes and goes must not put every group in doubt.
            let read = || reader.entries(next, last.index, READ_BYTES);
            match read().or_else(|_| read()) {
                Ok(records) => {
                    next = next + records.len() as u64;
                    for record in &records {
                        replay.take(record);
                    }
                }
                Err(Error::Damaged { through, .. }) => {
                    replay.unreadable.get_or_insert(next);
                    next = through.max(next) + 1;
                }
                Err(error) => return Err(error),
            }
        }
        replay.has_gap |= replay.unreadable.is_some();
        Ok(replay)
    }

    fn take(&mut self, record: &Entry) {
        self.bytes += record_bytes(record);
        self.orphans = if record.kind == CONTROL { 0 } else { self.orphans + 1 };
        if record.kind == CONTROL && self.apply(record).is_none() {
            self.note_gap();
        }
    }

    fn note_gap(&mut self) {
        self.has_gap = true;
        self.current.clear();
    }

    fn apply(&mut self, record: &Entry) -> Option<()> {
        let (mut fields, seq) = (Fields(&record.payload), record.index);
        let stamp = Stamp { session: fields.counter()?, seq };
        let mut next = Index(seq.0.checked_sub(fields.counter()?).filter(|&first| first > 0)?);
        // Damage to a payload costs only the group that reads it.
        if self.unreadable.take().is_some_and(|unreadable| unreadable < next) {
            self.note_gap();
        }
        while !fields.0.is_empty() {
            let (id, change) = Change::decode(&mut fields, seq)?;
            let records = if let Change::Append { count, .. } = change { count.into() } else { 0 };
            if next + records > seq {
                return None;
            }
            match change {
                Change::Summary(_) | Change::Create(_) => {
                    change.check(&Terms::default(), &Meta::default()).ok()?;
                    self.current.insert(id);
                }
                Change::Remove => drop(self.current.remove(&id)),
                _ if self.current.contains(&id) => {
                    let state = &self.states[&id];
                    change.check(&state.terms, &state.header.meta).ok()?;
                }
                _ => {
                    next = next + records;
                    continue;
                }
            }
            change.apply(id, &mut self.states, stamp, &mut next);
        }
        Some(())
    }
}
