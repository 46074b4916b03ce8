//! An ordered index of the committed entries that the store has yet to apply, for reads of ranges.
//!
//! The thread that commits entries only keeps them among the recent rows. When a read needs them, they are cut into
//! *runs* of consecutive entries. A run never changes, so reads share it, and the first one to look
//! into it sorts its rows, on that read's own thread. While nobody reads a range, nothing is sorted.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use tidemark_log::Index;
use tidemark_mutant::mutant;

use crate::changed_rows::{ChangedRows, Held};
use crate::layer::Latest;
use crate::{Effect, Effects, Span, Table};

/// This many runs of one level are joined into one of the next. So a read looks into few runs, and
/// a row is sorted only a few times.
const RUNS_PER_LEVEL: usize = 8;

/// The entries that reads have needed so far.
#[derive(Debug, Default)]
pub(crate) struct Unstored {
    /// The first may begin with entries that the store has.
    runs: VecDeque<Arc<Run>>,
    stored: Index,
}

impl Unstored {
    pub fn note_stored(&mut self, stored: Index) {
        self.stored = stored;
        while self.runs.pop_front_if(|run| run.last() <= stored).is_some() {}
    }

    /// All the entries of `rows` that the store lacks, in a form that can go to another thread.
    ///
    /// Entry 10 sells a slot. A range at revision 10 that got only the runs of earlier reads would
    /// show the slot as free.
    pub fn share(&mut self, rows: &ChangedRows) -> Runs {
        mutant!(RangeMissesNewestRows => return Runs(self.runs.iter().rev().cloned().collect()));
        let newest = rows.entries_after(self.runs.back().map_or(self.stored, |run| run.last()));
        let (mut entries, mut level): (Vec<_>, _) = (newest.cloned().collect(), 0);
        if !entries.is_empty() {
            while let Some(first) = self.runs.len().checked_sub(RUNS_PER_LEVEL - 1)
                && self.runs[first].level == level
            {
                let earlier = self.runs.range(first..).flat_map(|run| &run.entries);
                let earlier = earlier.filter(|entry| entry.index > self.stored);
                entries = earlier.cloned().chain(entries).collect();
                self.runs.truncate(first);
                level += 1;
            }
            self.runs.push_back(Arc::new(Run { entries, level, rows: OnceLock::new() }));
        }
        Runs(self.runs.iter().rev().cloned().collect())
    }
}

#[derive(Debug)]
struct Run {
    entries: Vec<Held>,
    /// How often its oldest entries have been joined with others. No later run has a higher level.
    level: u8,
    rows: OnceLock<Vec<Change>>,
}

#[derive(Debug)]
struct Change {
    table: Table,
    key: Bytes,
    latest: Latest,
}

impl Change {
    fn row(&self) -> (Table, &[u8]) {
        (self.table, &self.key)
    }
}

impl Run {
    fn last(&self) -> Index {
        self.entries.last().expect("a run is never empty").index
    }

    /// The latest change to each row within `span`, in the order of their keys.
    fn within(&self, table: Table, span: Span<'_>) -> &[Change] {
        let rows = self.rows.get_or_init(|| self.sorted_rows());
        let rows = &rows[rows.partition_point(|it| it.row() < (table, span.start()))..];
        let is_within = |it: &Change| it.table == table && span.contains(&it.key);
        // Most runs have nothing in a short range, and need no second search.
        if rows.first().is_some_and(is_within) {
            &rows[..rows.partition_point(is_within)]
        } else {
            &[]
        }
    }

    fn sorted_rows(&self) -> Vec<Change> {
        let mut rows = Vec::with_capacity(self.entries.len());
        for entry in &self.entries {
            for effect in Effects::new(entry.index, entry.payload.clone()) {
                let Effect { table, key, content, .. } = effect.expect("it was decoded before");
                rows.push(Change { table, key, latest: Latest { index: entry.index, content } });
            }
        }
        // The sort is stable, so the latest change to a row comes first, and stays.
        rows.reverse();
        rows.sort_by(|a, b| a.row().cmp(&b.row()));
        rows.dedup_by(|a, b| a.row() == b.row());
        rows
    }
}

/// The runs that one read sees, with the newest first.
#[derive(Debug, Default)]
pub(crate) struct Runs(Vec<Arc<Run>>);

impl Runs {
    pub fn latest(&self, table: Table, key: &[u8]) -> Option<&Latest> {
        self.0.iter().find_map(|run| run.within(table, Span::Key(key)).first()).map(|it| &it.latest)
    }

    /// The latest change to each row within `span`, in the order of their keys. They are merged one
    /// at a time, so a page pays only for those that it reaches.
    pub fn within(&self, table: Table, span: Span<'_>) -> impl Iterator<Item = (&Bytes, &Latest)> {
        let rests = self.0.iter().map(|run| run.within(table, span));
        let mut rests: Vec<_> = rests.filter(|rest| !rest.is_empty()).collect();
        std::iter::from_fn(move || {
            // Of equal keys this takes the first, which is the newest.
            let next = rests.iter().filter_map(|rest| rest.first()).min_by_key(|it| &it.key)?;
            for rest in &mut rests {
                if rest.first().is_some_and(|it| it.key == next.key) {
                    *rest = &rest[1..];
                }
            }
            Some((&next.key, &next.latest))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::changed_rows::changes_in;
    use crate::testing::{Serial, put};

    #[test]
    fn runs_stay_few_are_sorted_only_by_reads_and_go_once_they_are_stored() {
        let (mut serial, mut unstored) = (Serial::default(), Unstored::default());
        let mut rows = ChangedRows::new();
        for _ in 0..1000 {
            serial.run(&put("key", "value")).unwrap();
            let entry = serial.log.last().unwrap();
            rows.add().push(
                entry.index,
                entry.payload.clone(),
                &changes_in(&entry.payload).collect::<Vec<_>>(),
            );
            assert!(unstored.share(&rows).0.len() < 3 * RUNS_PER_LEVEL);
        }
        assert!(unstored.runs.iter().all(|run| run.rows.get().is_none()));
        assert_eq!(unstored.share(&rows).latest(Table::Keys, b"key").unwrap().index, Index(1000));
        unstored.note_stored(Index(1000));
        assert!(unstored.share(&rows).0.is_empty());
    }
}
