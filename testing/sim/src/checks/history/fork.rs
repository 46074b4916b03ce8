//! Follows both sides of a fork, for the scenarios in which one may reach other logs.
//!
//! A position then names two entries, and which one is meant depends on the machine. So the history
//! shows one side at a time, and keeps the records of the other aside. It requires that no log mixes
//! the two, and that only one of them ever commits.

use std::collections::BTreeMap;

use tidemark_log::{Entry, Index, Position};

use super::{History, Record};
use crate::agenda::Time;
use crate::trace::{At, note};
use crate::violation::{Checked, require};

#[derive(Clone, Copy, PartialEq, Eq)]
enum Side {
    /// What the leader proposed before it was restored.
    First,
    Second,
}

pub(super) struct Fork {
    /// The first position that has two entries.
    at: Position,
    shown: Side,
    hidden: BTreeMap<Position, Record>,
    /// The side that is shown for no machine in particular. It is the one that commits.
    usual: Side,
    /// The side of each log that has changed at the fork since it was made, or `None` if it was cut
    /// off there. Any other log can hold only the first side.
    logs: BTreeMap<usize, Option<Side>>,
}

impl History {
    /// Runs `action` on the side of the fork that this machine's log holds.
    pub fn for_machine<T>(&mut self, machine: usize, action: impl FnOnce(&mut Self) -> T) -> T {
        let Some(fork) = &self.fork else { return action(self) };
        self.show(fork.logs.get(&machine).map_or(Side::First, |it| it.unwrap_or(fork.usual)));
        let result = action(self);
        self.show(self.fork.as_ref().expect("a fork stays").usual);
        result
    }

    fn show(&mut self, side: Side) {
        let Some(mut fork) = self.fork.take_if(|it| it.shown != side) else { return };
        let mut shown = BTreeMap::new();
        // A parent comes before its children.
        for (position, record) in self.records.split_off(&fork.at) {
            let is_on_side = position == fork.at || shown.contains_key(&record.parent);
            if is_on_side { &mut shown } else { &mut self.records }.insert(position, record);
        }
        self.records.append(&mut fork.hidden);
        self.fork = Some(Fork { shown: side, hidden: shown, ..fork });
    }

    /// Like [`Self::note_entry`]. Only a leader that `may_fork` can make a second entry at a position.
    pub fn note_entry_of(
        &mut self,
        (machine, may_fork): (usize, bool),
        parent: Position,
        entry: &Entry,
        now: Time,
    ) -> Checked {
        let at = entry.position();
        let differs = self.records.get(&at).is_some_and(|it| it.entry != *entry);
        if self.fork.is_none() && may_fork && differs {
            note!("forks the log at {}", At(at));
            let (hidden, logs) = Default::default();
            self.fork = Some(Fork { at, shown: Side::First, hidden, usual: Side::First, logs });
        }
        if let Some(fork) = self.fork.as_mut().filter(|it| it.at == at) {
            let other = if fork.shown == Side::First { Side::Second } else { Side::First };
            fork.logs.insert(machine, Some(if differs { other } else { fork.shown }));
        }
        self.for_machine(machine, |it| {
            let is_hidden = it.fork.as_ref().is_some_and(|fork| fork.hidden.contains_key(&at));
            let mixes = is_hidden && !may_fork && !it.records.contains_key(&at);
            require!(!mixes, OneHistory, "n{machine} mixes the sides of a fork at {}", At(at));
            it.note_entry(parent, entry, now)?;
            it.records.entry(at).and_modify(|record| _ = record.author.get_or_insert(machine));
            Ok(())
        })
    }

    pub fn has_second_side(&self, machine: usize) -> bool {
        self.fork.as_ref().is_some_and(|it| it.logs.get(&machine) == Some(&Some(Side::Second)))
    }

    /// Whether that machine's log, which ends at `last`, holds a side of the fork that has not committed.
    pub fn holds_fork(&mut self, machine: usize, last: Position) -> bool {
        let holds = |it: &&Fork| it.logs.get(&machine) != Some(&None) && last.index >= it.at.index;
        let at = self.fork.as_ref().filter(holds).map(|it| it.at);
        at.is_some_and(|at| self.for_machine(machine, |it| !it.records[&at].ever_committed))
    }

    /// How many of these machines, each with the end of its log, hold the side that fewer of them do.
    pub fn smaller_side(&self, logs: impl Iterator<Item = (usize, Position)>) -> usize {
        let Some(fork) = &self.fork else { return 0 };
        let mut counts = [0; 2];
        for (machine, _) in logs.filter(|(_, last)| last.index >= fork.at.index) {
            if let Some(side) = fork.logs.get(&machine).copied().unwrap_or(Some(Side::First)) {
                counts[side as usize] += 1;
            }
        }
        counts[0].min(counts[1])
    }

    /// That machine's log loses its entries from `from` on.
    pub fn note_cut(&mut self, machine: usize, from: Index) {
        if let Some(fork) = self.fork.as_mut().filter(|it| from <= it.at.index) {
            fork.logs.insert(machine, None);
        }
    }

    /// The log that ends at `last` is about to be committed.
    pub(super) fn commit_side(&mut self, last: Position) -> Checked {
        let at = self.fork.as_ref().map(|it| it.at);
        let is_on_side = at.is_some_and(|at| self.ancestor(last, at.index) == at);
        let Some(fork) = self.fork.as_mut().filter(|_| is_on_side) else { return Ok(()) };
        let has_both = fork.hidden[&fork.at].ever_committed;
        require!(!has_both, OneHistory, "both entries at {} have committed", At(fork.at));
        fork.usual = fork.shown;
        Ok(())
    }
}
