//! An ordered index of the committed entries that the store has yet to apply, for reads of ranges.
//!
//! The thread that commits entries only keeps them among the recent rows. When a read needs them, they are cut into
//! *runs* of consecutive entries. A run never changes, so reads share it, and the first one to look
//! into it sorts its rows, on that read's own thread. While nobody reads a range, nothing is sorted.
//!
//! A read holds its runs only while it runs. So reads that wait for a thread keep no entry in memory that the store has.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock, Weak};

use bytes::Bytes;
use tidemark_log::Index;
use tidemark_mutant::mutant;

use crate::entry::placed_effects;
use crate::state::changed_rows::{ChangedRows, Held};
use crate::state::layer::Latest;
use crate::{Effect, Span, Table};

/// This many runs of one level are joined into one of the next. So a read looks into few runs, and
/// a row is sorted only a few times.
const RUNS_PER_LEVEL: usize = 8;

/// The entries that reads have needed so far.
#[derive(Debug, Default)]
pub(crate) struct Unstored {
    /// The first may begin with entries that the store has.
    runs: VecDeque<Arc<Run>>,
    /// Those that have been joined into longer ones. A read that is waiting may still need them.
    joined: Vec<Arc<Run>>,
    stored: Index,
}

impl Unstored {
    pub fn note_stored(&mut self, stored: Index) {
        self.stored = stored;
        while self.runs.pop_front_if(|run| run.last() <= stored).is_some() {}
        self.joined.retain(|run| run.last() > stored);
    }

    /// All the entries of `rows` that the store lacks, in a form that can go to another thread.
    ///
    /// Entry 10 sells a slot. A range at revision 10 that got only the runs of earlier reads would
    /// show the slot as free.
    pub fn share(&mut self, rows: &ChangedRows) -> Runs {
        mutant!(RangeMissesNewestRows => return self.lend());
        let newest = rows.entries_after(self.runs.back().map_or(self.stored, |run| run.last()));
        let (mut entries, mut level): (Vec<_>, _) = (newest.cloned().collect(), 0);
        if !entries.is_empty() {
            while let Some(first) = self.runs.len().checked_sub(RUNS_PER_LEVEL - 1)
                && self.runs[first].level == level
            {
                let earlier = self.runs.range(first..).flat_map(|run| &run.entries);
                let earlier = earlier.filter(|entry| entry.index > self.stored);
                entries = earlier.cloned().chain(entries).collect();
                self.joined.extend(self.runs.drain(first..));
                level += 1;
            }
            self.runs.push_back(Arc::new(Run { entries, level, rows: OnceLock::new() }));
        }
        self.lend()
    }

    fn lend(&self) -> Runs {
        let lent = self.runs.iter().rev().map(|run| (Arc::downgrade(run), run.last())).collect();
        Runs { lent, held: OnceLock::new() }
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
            for placed in placed_effects(&entry.payload) {
                let (place, Effect { table, .. }) =
                    placed.expect("a row is corrupt in memory: start the node again");
                let (key, latest) = entry.found_at(place).shared();
                rows.push(Change { table, key, latest });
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
pub(crate) struct Runs {
    /// Each comes with its last entry.
    lent: Vec<(Weak<Run>, Index)>,
    /// It is `None` if one of them was needed and is gone.
    held: OnceLock<Option<Vec<Arc<Run>>>>,
}

impl Runs {
    /// Takes hold of the runs that a view of the store at `applied` lacks. Returns whether they are all still there.
    ///
    /// A read takes a view at 9. The store then applies entry 10, which sells a slot, and that run is dropped. If the
    /// read went on with the later runs, it would show the slot as free.
    pub fn hold_above(&self, applied: Index) -> bool {
        let needed = self.lent.iter().filter(|(_, last)| *last > applied);
        self.held.get_or_init(|| needed.map(|(run, _)| run.upgrade()).collect()).is_some()
    }

    fn held(&self) -> impl Iterator<Item = &Arc<Run>> {
        self.held.get().into_iter().flatten().flatten()
    }

    pub fn latest(&self, table: Table, key: &[u8]) -> Option<&Latest> {
        self.held().find_map(|run| run.within(table, Span::Key(key)).first()).map(|it| &it.latest)
    }

    /// The latest change to each row within `span`, in the order of their keys. They are merged one
    /// at a time, so a page pays only for those that it reaches.
    pub fn within(&self, table: Table, span: Span<'_>) -> impl Iterator<Item = (&Bytes, &Latest)> {
        let rests = self.held().map(|run| run.within(table, span));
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
    use crate::state::changed_rows::changes_in;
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
            assert!(unstored.share(&rows).lent.len() < 3 * RUNS_PER_LEVEL);
        }
        assert!(unstored.runs.iter().all(|run| run.rows.get().is_none()));
        let [running, late, waiting] = [(); 3].map(|()| unstored.share(&rows));
        assert!(running.hold_above(Index(0)));
        unstored.note_stored(Index(1000));
        assert_eq!(running.latest(Table::Keys, b"key").unwrap().index, Index(1000));
        drop(running);
        assert!(waiting.lent.iter().all(|(run, _)| run.strong_count() == 0));
        assert!(!late.hold_above(Index(999)) && waiting.hold_above(Index(1000)));
        assert!(unstored.share(&rows).lent.is_empty());
    }
}
