//! Gives new revisions to the writes that a recovery kept without knowing that they had committed.
//!
//! A leads, is cut off, and puts a seat for Alice at index 10. The others elect B, which sells that seat to
//! Bob at index 10. The cluster is then recovered from A. If Alice's write kept revision 10, Bob could compare
//! `mod_revision` with 10, succeed, and cancel a booking that is not his.
//!
//! Nothing on A's disk tells whether its entry was committed, so each such write gets a revision that no
//! client has seen. They keep their order, and end just before the new cluster's first revision. Rows and blob
//! files stay as they are: the state records the shift, and adds it to each row that it shows.

use std::ops::RangeInclusive;

use prost::encoding::encode_varint;
use tidemark_kv::{Meta, revision};
use tidemark_log::Index;

use crate::varint::numbers;

/// The shifts of all recoveries that a state has been through, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Renumbering(Vec<Shift>);

/// The revisions from `first` through `last` are shown `by` higher.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Shift {
    first: Index,
    last: Index,
    /// It is 0 in a seed, whose cluster has no first revision yet. `last` then means nothing.
    by: u64,
}

impl Renumbering {
    /// Plans to renumber the writes from `first` on. A seed that is recovered again keeps its first plan,
    /// since it has applied those writes by then, and no longer knows which they are.
    pub fn plan(&mut self, first: Index) {
        if self.0.last().is_none_or(|shift| shift.by > 0) {
            self.0.push(Shift { first, last: first, by: 0 });
        }
    }

    /// Carries out the plan, if there is one, for a seed that ends at `last` and whose cluster begins at `next`.
    pub fn begin_cluster(&mut self, last: Index, next: Index) {
        let planned = self.0.pop_if(|shift| shift.by == 0);
        let shift = planned.map(|planned| Shift { last, by: next.0 - 1 - last.0, ..planned });
        self.0.extend(shift.filter(|shift| shift.by > 0 && shift.first <= last));
    }

    /// Makes up for a record that may be older than the cluster which began at `next`, from a seed that ended
    /// at `last`. Without that seed's plan, it takes every write from `first` on to have been moved.
    pub fn catch_up(&mut self, first: Index, last: Index, next: Index) {
        if !self.0.iter().any(|shift| shift.by > 0 && shift.last >= last) {
            self.plan(first);
            self.begin_cluster(last, next);
        }
    }

    /// Plans to move the writes from the first of these `losses` on that no known shift accounts for. A recovery may
    /// have moved them, and back at their old revisions they would pass for the writes that it lost.
    pub fn plan_beyond_known(&mut self, losses: &[RangeInclusive<Index>]) {
        let is_known = |loss: &RangeInclusive<Index>| {
            self.0.iter().any(|it| it.by > 0 && it.last + it.by >= *loss.end())
        };
        if let Some(loss) = losses.iter().find(|loss| !is_known(loss)) {
            self.plan(*loss.start());
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// A stored row as clients see it. A later put has copied the `create_revision` that was shown to it.
    pub fn show(&self, mut meta: Meta) -> Meta {
        for &Shift { first, last, by } in &self.0 {
            let (shifted, by) = (revision(first)..=revision(last), by.cast_signed());
            if shifted.contains(&meta.mod_revision) {
                meta.create_revision +=
                    if shifted.contains(&meta.create_revision) { by } else { 0 };
                meta.mod_revision += by;
                meta.renumbered_by += by;
            }
        }
        meta
    }

    /// The revision at which clients see the write of the entry at `index`.
    pub fn revision_of(&self, index: Index) -> Index {
        let meta = Meta { mod_revision: revision(index), ..Meta::default() };
        Index(self.show(meta).mod_revision.cast_unsigned())
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        for number in self.0.iter().flat_map(|shift| [shift.first.0, shift.last.0, shift.by]) {
            encode_varint(number, &mut bytes);
        }
        bytes
    }

    pub fn decode(mut bytes: &[u8]) -> Option<Self> {
        let mut shifts = Vec::new();
        while !bytes.is_empty() {
            let [first, last, by] = numbers(&mut bytes)?;
            shifts.push(Shift { first: Index(first), last: Index(last), by });
        }
        Some(Self(shifts))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_planned_writes_move_and_a_second_recovery_moves_them_again() {
        let mut renumbering = Renumbering::default();
        let shown = |renumbering: &Renumbering, create_revision, mod_revision| {
            let stored = Meta { create_revision, mod_revision, ..Meta::default() };
            let meta = Renumbering::decode(&renumbering.encode()).unwrap().show(stored);
            assert_eq!(meta.value_id(), stored.value_id());
            (meta.create_revision, meta.mod_revision)
        };
        renumbering.plan(Index(8));
        renumbering.plan(Index(1));
        assert_eq!(shown(&renumbering, 8, 8), (8, 8));
        renumbering.begin_cluster(Index(10), Index(100));
        assert_eq!(shown(&renumbering, 3, 7), (3, 7));
        assert_eq!(shown(&renumbering, 3, 8), (3, 97));
        assert_eq!(shown(&renumbering, 9, 10), (98, 99));
        assert_eq!(shown(&renumbering, 98, 101), (98, 101));

        renumbering.begin_cluster(Index(110), Index(200));
        assert_eq!(shown(&renumbering, 98, 101), (98, 101));
        renumbering.plan(Index(1));
        renumbering.begin_cluster(Index(210), Index(1001));
        assert_eq!(shown(&renumbering, 9, 10), (888, 889));
    }
}
