//! Deletes the hidden rows that a sweep has passed over, because its leader lacks them.
//!
//! The leader sweeps the rows that it finds in its own state, and then narrows or ends the [`RangeTombstone`]. Version 0.1 could
//! leave members with different rows. So each state keeps this rule for itself:
//!
//! > no entry brings back a row that a range tombstone has hidden.
//!
//! A has missed a booking, and leads while its voyage is deleted. On B, that booking would be back once the range tombstone ended.
//!
//! Where the members' rows agree, nothing is found. A long value of such a row is not marked as garbage, because no
//! entry has marked it on the other members.

use std::collections::BTreeMap;
use std::ops::Range;

use tidemark_kv::{
    Effect, RangeTombstone, RangeTombstones, Row, Table, Undo, Write, attachment_key, remove_key,
};
use tidemark_log::Index;

use crate::database::differences::name_of;
use crate::database::view::StoreView;
use crate::error::StoreError;
use crate::rows::holes::Holes;
use crate::rows::rocks::layout::{Batch, decode_row_and_check, row_key, row_keys, table_end};
use crate::rows::rocks::{Purpose, Step};

/// Applying waits for the search, so that gives up after this many rows and deletions. A round has about 20,000.
const STEPS_MAX: usize = 1 << 20;
/// One entry deletes at most so many bytes of rows. They all go into one memtable.
const FOUND_BYTES_MAX: usize = if cfg!(test) { 8 << 10 } else { 4 << 20 };

/// Why a search has ended early.
enum Unfinished {
    TooManyRows,
    TooManySteps,
    Unreadable(StoreError),
}

/// The state just before an entry changes its range tombstones: a `view`, with a `batch` that has yet to be written.
pub(crate) struct Unswept<'a> {
    pub view: &'a StoreView,
    pub batch: &'a mut Batch,
    pub holes: &'a Holes,
}

impl Unswept<'_> {
    /// Adds to the batch the deletion of each row that the entry at `index` would otherwise bring back.
    ///
    /// A block that cannot be read fails nothing, so that a damaged state can still apply its log.
    pub fn delete(
        &mut self,
        index: Index,
        [before, after]: [&RangeTombstones; 2],
    ) -> Result<(), StoreError> {
        for (name, range_tombstone) in before.iter() {
            let rest = after.iter().find(|it| it.0 == name).map(|(_, rest)| rest.unswept());
            let start = range_tombstone.unswept().start();
            let end = rest.map_or(range_tombstone.unswept().end(), |rest| Some(rest.start()));
            if end.is_some_and(|end| end <= start) {
                continue;
            }
            let mut effects = Vec::new();
            match self.find(range_tombstone, (start, end), &mut effects) {
                Ok(()) | Err(Unfinished::TooManySteps) => {}
                Err(Unfinished::TooManyRows) => self.refuse(records_of_keys(start, end))?,
                Err(Unfinished::Unreadable(error)) => {
                    tracing::warn!("cannot check that a sweep has left no rows: {error}");
                }
            }
            if !effects.is_empty() {
                tracing::warn!(%index, "a large delete has removed rows that the leader lacked");
            }
            for Effect { table, key, previous, .. } in effects {
                self.batch.write(index, &Write::Row(table, key.clone(), None));
                if let Some(previous) = previous {
                    let replaced_at = Index(range_tombstone.hidden_at());
                    self.batch.write(index, &Write::Undo(Undo { key, replaced_at, previous }));
                }
            }
        }
        Ok(())
    }

    /// Lists these records as differing.
    fn refuse(&self, Range { start, end }: Range<Vec<u8>>) -> Result<(), StoreError> {
        let description = format!("some from {} on, here after a large delete", name_of(&start));
        self.view.database().differences.extend([([start, end], description)].into_iter())
    }

    /// Collects the effects that delete the rows which `range_tombstone` hides from `start` on, and before `end`.
    fn find(
        &self,
        range_tombstone: &RangeTombstone,
        (start, end): (&[u8], Option<&[u8]>),
        effects: &mut Vec<Effect>,
    ) -> Result<(), Unfinished> {
        let (hidden_at, mut found_bytes) = (Index(range_tombstone.hidden_at()), 0);
        let mut take = |row: Row<'_>| {
            if range_tombstone.deletes(row.key, row.meta.lease) {
                found_bytes += row.key.len() + row.value.map_or(0, <[u8]>::len);
                let shown = Row { meta: self.view.renumbering().show(row.meta), ..row };
                effects.extend(remove_key(shown, Some(hidden_at)));
            }
            if found_bytes > FOUND_BYTES_MAX { Err(Unfinished::TooManyRows) } else { Ok(()) }
        };
        let Some(lease) = range_tombstone.ended_lease() else {
            return self.visit_older(&records_of_keys(start, end), hidden_at, &mut take);
        };
        // An attachment is as old as its row.
        self.visit_older(&records_of_attachments(lease, start, end), hidden_at, &mut |attachment| {
            let key = &attachment.key[size_of::<i64>()..];
            let only_key = records_of_keys(key, Some(&[key, &[0]].concat()));
            self.visit_older(&only_key, hidden_at, &mut take)
        })
    }

    /// Visits the rows among `records` that were put before the entry at `index`, in no order.
    fn visit_older(
        &self,
        records: &Range<Vec<u8>>,
        index: Index,
        visit: &mut dyn FnMut(Row<'_>) -> Result<(), Unfinished>,
    ) -> Result<(), Unfinished> {
        let mut visit = |key: &[u8], value: &[u8]| match decode_row_and_check(key, value) {
            Some((row, _)) if row.meta.value_id().index < index => visit(row),
            _ => Ok(()),
        };
        let versions = self.batch.changes().versions();
        let versions =
            versions.filter(|it| (&records.start[..]..&records.end[..]).contains(&it.key));
        let unwritten: BTreeMap<_, _> = versions.map(|it| (it.key, it.value())).collect();
        for (key, value) in &unwritten {
            value.map_or(Ok(()), |value| visit(key, value))?;
        }

        let holes =
            self.holes.swept(self.view.database().holes_compacted_through(), Index(u64::MAX));
        let written =
            self.view.records().cursor(&records.start, &records.end, Purpose::MeteredRequest);
        let (mut written, mut steps) = (written.around(holes.map(row_keys)), 0);
        while steps < STEPS_MAX {
            steps += match written.step().map_err(Unfinished::Unreadable)? {
                Step::Record => 1,
                Step::Skipping(skips) => skips,
                Step::End => return Ok(()),
            };
            if let Some((key, value)) = written.record().filter(|it| !unwritten.contains_key(it.0))
            {
                visit(key, value)?;
            }
        }
        Err(Unfinished::TooManySteps)
    }
}

fn records_of_keys(start: &[u8], end: Option<&[u8]>) -> Range<Vec<u8>> {
    let record = |key| row_key(Table::Keys, key);
    record(start)..end.map_or_else(|| table_end(Table::Keys), record)
}

fn records_of_attachments(lease: i64, start: &[u8], end: Option<&[u8]>) -> Range<Vec<u8>> {
    let record = |lease, key| row_key(Table::Attachments, &attachment_key(lease, key));
    let end = match (end, lease.cast_unsigned().checked_add(1)) {
        (Some(end), _) => record(lease, end),
        (None, Some(next)) => record(next.cast_signed(), &[]),
        (None, None) => table_end(Table::Attachments),
    };
    record(lease, start)..end
}
