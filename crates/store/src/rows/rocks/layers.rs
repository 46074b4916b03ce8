//! What the records of a database consist of: its tables, and the memtables that have yet to become tables.
//!
//! One memtable takes the writes. It is *sealed* when it is full or a snapshot is wanted, and then waits to be flushed.

use std::collections::VecDeque;
use std::sync::Arc;

use tidemark_log::Index;
use tidemark_mutant::mutant;

use super::counts::Counts;
use super::layout::is_looked_up;
use super::view::{RecordView, Tables};
use crate::config::MEMTABLES_MAX;
use crate::rows::memtable::{Changes, Memtable, MemtableView};

pub(super) struct Layers {
    tables: Arc<Tables>,
    /// The counts of the keys in those tables, if this database keeps them.
    pub counts: Option<Arc<Counts>>,
    /// Oldest first. Each comes with an index that none of its entries is later than.
    sealed: VecDeque<(MemtableView, Index)>,
    active: Option<Memtable>,
    /// An empty memtable that a flush has made, so that a write need not.
    pub spare: Option<Memtable>,
    written_through: Index,
    pub memtable_bytes: usize,
}

impl Layers {
    pub fn new(tables: Arc<Tables>, memtable_bytes: usize) -> Self {
        let (sealed, written_through) = (VecDeque::new(), Index(0));
        Self {
            tables,
            counts: None,
            sealed,
            active: None,
            spare: None,
            written_through,
            memtable_bytes,
        }
    }

    pub fn view(&self) -> RecordView {
        let sealed = self.sealed.iter().map(|(memtable, _)| memtable.clone());
        let memtables = sealed.chain(self.active.as_ref().map(Memtable::view));
        RecordView { tables: self.tables.clone(), memtables: memtables.collect() }
    }

    /// Whether `changes` can be written without a flush first.
    pub fn has_room_for(&self, changes: &Changes) -> bool {
        self.active.as_ref().is_some_and(|it| it.has_room_for(changes))
            || self.sealed.len() + usize::from(self.active.is_some()) < MEMTABLES_MAX.into()
    }

    /// Writes `changes`, which are of no later entry than `last`.
    ///
    /// They all go into one memtable. If an entry's rows were flushed without its progress, a crash would leave a
    /// state that claims an index at which it never had those rows.
    pub fn write(&mut self, changes: &Changes, last: Index) {
        if self.active.as_ref().is_some_and(|active| !active.has_room_for(changes)) {
            self.seal();
        }
        let new = || {
            let spare = self.spare.take_if(|spare| spare.has_room_for(changes));
            spare.unwrap_or_else(|| Memtable::with_room_for(changes, self.memtable_bytes))
        };
        self.active.get_or_insert_with(new).write(changes, is_looked_up);
        self.written_through = self.written_through.max(last);
    }

    /// Seals all that has been written.
    pub fn seal(&mut self) {
        self.sealed.extend(self.active.take().map(|active| (active.view(), self.written_through)));
    }

    pub fn sealed(&self) -> &VecDeque<(MemtableView, Index)> {
        &self.sealed
    }

    /// Replaces the oldest memtable by the `tables` that now have its records, in one step. Returns the
    /// old tables, which should be dropped outside any lock.
    ///
    /// Entry 10 sells a slot, and its memtable is flushed. A view with the old tables and without that memtable
    /// would show the slot as free.
    pub fn note_flushed(&mut self, tables: Arc<Tables>) -> Arc<Tables> {
        self.sealed.pop_front();
        mutant!(DropMemtableEarly => return tables);
        std::mem::replace(&mut self.tables, tables)
    }

    /// About the size of the tables that all memtables will become.
    pub fn unflushed_bytes(&self) -> u64 {
        let sealed = self.sealed.iter().map(|(memtable, _)| memtable.table_bytes);
        sealed.chain(self.active.as_ref().map(Memtable::table_bytes)).sum::<usize>() as u64
    }

    /// The memory of all memtables, and of the one that takes the writes.
    pub fn bytes(&self) -> (u64, u64) {
        let active = self.active.as_ref().map_or(0, Memtable::bytes);
        let sealed: usize = self.sealed.iter().map(|(memtable, _)| memtable.bytes()).sum();
        ((sealed + active) as u64, active as u64)
    }
}
