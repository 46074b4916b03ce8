//! Gathers the [evidence](tidemark_kv::fork) of a fork from two states in memory, as the store does from two databases.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidemark_kv::fork::{Landmark, LatestRows, StoredRow, landmark_changes};
use tidemark_kv::{Keys, MemoryState, Progress, Row, Span, Table};
use tidemark_log::Index;

/// A state's landmarks.
#[derive(Clone, Debug, Default)]
pub struct Landmarks(Arc<BTreeMap<(Index, Landmark), Progress>>);

impl Landmarks {
    /// One entry has taken the state from `before` to `after`.
    pub fn follow(&mut self, before: Progress, after: Progress) {
        landmark_changes(before, after, |(index, kind, progress)| {
            let all = Arc::make_mut(&mut self.0);
            match progress {
                Some(progress) => all.insert((index, kind), progress),
                None => all.remove(&(index, kind)),
            };
        });
    }

    /// All of them, and then the state's `progress`.
    pub fn up_to(&self, progress: Progress) -> Vec<Progress> {
        self.0.values().copied().chain([progress]).collect()
    }
}

/// An entry of the `own` state that the rows of a `checkpoint` contradict.
pub fn contradicted_entry(own: &MemoryState, checkpoint: &MemoryState) -> Option<Index> {
    if checkpoint.progress().position.index < own.progress().position.index {
        return None;
    }
    let (mut latest, mut found) = (LatestRows::default(), None);
    for_each_row(own, |row| latest.add(row));
    for_each_row(checkpoint, |row| {
        found = found.or(latest.contradicted_by(&row)).or(latest.missed_by(&row));
    });
    found
}

fn for_each_row(state: &MemoryState, mut visit: impl FnMut(StoredRow<'_>)) {
    for table in Table::ALL {
        let mut show = |Row { key, meta, value }: Row<'_>| {
            let value =
                value.map_or_else(|| state.value(key, meta), |it| Ok(it.to_vec().into()))?;
            visit(StoredRow { table, key, id: meta.value_id(), value: Some(&value) });
            Ok(())
        };
        state.scan(table, Span::From(&[]), &mut show).expect("a state in memory can be read");
    }
}
