//! What clients have been told, and whether the cluster has gone back on it.
//!
//! No node can see this record, and no rule reads it.

use super::state::{Entry, History, Kind, Log, common_prefix};

/// A promise that has been broken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Violation {
    /// A leader lacks an acknowledged write, or has acknowledged another at the same index.
    LostWrite,
    /// In relaxed mode, the index of a lost write was given to another write.
    ReusedIndex,
    /// A read may be given an index that is below an acknowledged write.
    StaleRead,
    /// Two nodes lead in one term.
    TwoLeaders,
    /// Two histories can both take writes.
    TwoClusters,
    /// Every node is back and most disks are sound, and yet nobody can be elected.
    NeedsOperator,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Promises {
    /// The longest log that a node has committed.
    acknowledged: Log,
    /// How much of it a majority has synced. Relaxed mode may lose only the rest.
    synced: u8,
    /// How much of it a sole voter has committed, in a search with unseen rollbacks.
    alone: u8,
    /// The last index of a write that relaxed mode has lost.
    void_through: u8,
    /// How often a disk has been damaged, emptied or rolled back.
    disk_faults: u8,
    broken: Option<Violation>,
}

impl Promises {
    pub fn broken(&self) -> Option<Violation> {
        self.broken
    }

    pub fn report(&mut self, violation: Violation) {
        self.broken.get_or_insert(violation);
    }

    pub fn acknowledged(&self) -> &[Entry] {
        &self.acknowledged
    }

    pub fn acknowledged_mut(&mut self) -> &mut Log {
        &mut self.acknowledged
    }

    /// The history whose leader committed last.
    pub fn history(&self) -> Option<History> {
        self.acknowledged.last().map(|entry| entry.history)
    }

    /// How many of the acknowledged entries `log` holds.
    pub fn held_by(&self, log: &[Entry]) -> u8 {
        common_prefix(&self.acknowledged, log)
    }

    pub fn is_all_held_by(&self, log: &[Entry]) -> bool {
        log.starts_with(&self.acknowledged)
    }

    pub fn disk_faults(&self) -> usize {
        self.disk_faults.into()
    }

    pub fn has_lost_writes(&self) -> bool {
        self.void_through > 0
    }

    pub fn committed_alone(&self) -> &[Entry] {
        &self.acknowledged[..self.acknowledged.len().min(self.alone.into())]
    }

    pub fn note_committed_alone(&mut self, through: u8) {
        self.alone = self.alone.max(through);
    }

    pub fn note_disk_fault(&mut self) {
        self.disk_faults += 1;
    }

    pub fn note_synced_by_majority(&mut self, synced: u8) {
        self.synced = self.synced.max(synced);
    }

    /// A node has committed `log`, and has told its clients so.
    pub fn note_commit(&mut self, log: &[Entry]) {
        if self.acknowledged.starts_with(log) {
            return;
        }
        if !self.is_all_held_by(log) {
            return self.report(Violation::LostWrite);
        }
        let news = log.iter().zip(1..).skip(self.acknowledged.len());
        if news.take_while(|(_, at)| *at <= self.void_through).any(|(it, _)| it.kind == Kind::Write)
        {
            self.report(Violation::ReusedIndex);
        }
        self.acknowledged = log.iter().copied().collect();
    }

    /// A relaxed cluster goes on with only `kept` of the acknowledged entries. It may do so if no
    /// majority had synced the next one and no voter still has it.
    pub fn note_relaxed_loss(&mut self, kept: u8, is_still_on_a_disk: bool) {
        if kept < self.synced || is_still_on_a_disk {
            return self.report(Violation::LostWrite);
        }
        self.void_through = self.void_through.max(self.acknowledged.len() as u8);
        self.acknowledged.truncate(kept.into());
    }
}
