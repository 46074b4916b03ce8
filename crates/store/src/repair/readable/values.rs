//! Looks for the values that a stopped state lacks, in its own files, in logs and in other copies, and names those that stay lost.

use super::{ReadableState, range_tombstones_in};
use crate::blobs::{Copies, NO_CHECK, Rows, Slot, Trust};
use crate::error::StoreError;
use crate::files::directory::StateDirectory;
use crate::repair::loss::LostValue;
use crate::rows::rocks::layout::ROW;
use bytes::Bytes;
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use tidemark_disk::Disk;
use tidemark_log::Reader;

impl ReadableState {
    /// Takes lost values, by their hashes, from the blob files in these `directories`. Returns whether it has
    /// found any.
    pub fn supply_from(&mut self, directories: &[PathBuf]) -> Result<bool, StoreError> {
        self.supply_from_copies(|disk| Copies::in_directories(disk, directories))
    }

    /// Likewise from all that a node with the state in `path` would give its peers if it ran: its other database, and
    /// what it has set aside there or beside its `log`.
    pub fn supply_from_kept(
        &mut self,
        path: &Path,
        log: Option<&Reader>,
    ) -> Result<bool, StoreError> {
        let databases = Self::databases_in(path)?.into_iter().flatten();
        let others: Vec<_> = databases.filter(|it| it != self.context.directory.root()).collect();
        self.supply_from_copies(|disk| {
            Copies::in_directories(disk, &others)
                .and(Copies::set_aside(&StateDirectory::new(path), log))
        })
    }

    fn supply_from_copies(
        &mut self,
        copies: impl FnOnce(&Arc<dyn Disk>) -> Copies,
    ) -> Result<bool, StoreError> {
        let lost_before = self.lost_values.len();
        if !self.blobs.has_all() {
            let copies = copies(self.context.disk());
            let checks = self.blobs.checks(&self.unreplaced(self.checks_in_rows()?)?, &copies);
            self.blobs.supply_from(copies, checks, Trust::Hash);
            self.find_lost_values()?;
        }
        Ok(self.lost_values.len() < lost_before)
    }

    /// Finds the lacking values, whose rows have these `checks`, in the logs. Any log but the one that holds the entry
    /// which was applied last may be of another history, so its value must match the hash.
    pub(super) fn search_logs(&mut self, checks: &[Slot], logs: &[Reader], own_log: Option<usize>) {
        let (blobs, checks) = (&mut self.blobs, checks.iter().copied());
        for (at, log) in logs.iter().enumerate() {
            if Some(at) == own_log {
                let unhashed =
                    checks.clone().map(|it| Slot::with_check(it.id, 0, it.len, NO_CHECK));
                blobs.supply_from(Copies::in_log(log), unhashed, Trust::OwnHistory);
            } else {
                blobs.supply_from(Copies::in_log(log), checks.clone(), Trust::Hash);
            }
        }
        // These may lie behind a bad record that has ended a log. Its repair moves those segments.
        for log in logs {
            if blobs.has_all() {
                return;
            }
            let [own, beside] = log.logs_cut_off().map(|log| Copies::in_kept_logs([log]));
            let (last, lost) =
                (log.terms().last().index, checks.clone().filter(|it| blobs.is_lost(it.id)));
            let cut_off =
                own.load(lost.clone().filter(|it| it.id.index > last)).and(beside.load(lost));
            blobs.supply_from(cut_off, checks.clone(), Trust::Hash);
        }
    }

    /// Takes each lacking value that matches a hash anywhere in the database's own files.
    ///
    /// A crash leaves a file with the entries 1 to 20 beside rows of entry 10, and the replay writes 11 to 30. Only
    /// the list said that the first ends at 10, and one that is made from the files has no room for both. Or a slot
    /// is intact, but its damaged neighbour seems to overlap it.
    pub(super) fn search_own_files(&mut self, checks: Vec<Slot>) -> Result<(), StoreError> {
        if !self.blobs.has_all() {
            let own = Copies::in_directories(
                self.context.disk(),
                &[self.context.directory.root().into()],
            );
            self.blobs.supply_from(own, self.unreplaced(checks)?, Trust::OwnHistory);
        }
        Ok(())
    }

    /// Leaves out the values that have tombstones. Their rows are old ones, and must not be served as the latest.
    fn unreplaced(&self, checks: Vec<Slot>) -> Result<Vec<Slot>, StoreError> {
        let mut checks: BTreeMap<_, _> = checks.into_iter().map(|slot| (slot.id, slot)).collect();
        for replaced in self.records().replaced() {
            checks.remove(&replaced?);
        }
        Ok(checks.into_values().collect())
    }

    /// The checks that the rows have of the lacking values, in the order of the log.
    pub(super) fn checks_in_rows(&self) -> Result<Vec<Slot>, StoreError> {
        let (records, lacking, mut checks) = (self.records(), self.blobs.lacking(), Vec::new());
        for record in records.with_prefix(ROW).take_while(|_| !lacking.is_empty()) {
            let record = record?;
            let (row, check) = records.row_and_check(&record)?;
            let id = row.meta.value_id();
            checks.extend(lacking.get(&id).map(|len| Slot::with_check(id, 0, *len, check)));
        }
        checks.sort_by_key(|slot| slot.id);
        Ok(checks)
    }

    /// A key that a large delete hides is not named. The operator would put it again, and so undo its deletion.
    pub(super) fn find_lost_values(&mut self) -> Result<(), StoreError> {
        if self.blobs.lacking().is_empty() {
            return Ok(());
        }
        let records = self.records();
        let (range_tombstones, mut lost) = (range_tombstones_in(records)?, Vec::new());
        for record in records.with_prefix(ROW) {
            let record = record?;
            let row = records.row(&record)?;
            let id = row.meta.value_id();
            if self.blobs.is_lost(id) && row.hidden_at(&range_tombstones).is_none() {
                let key = Bytes::copy_from_slice(row.key);
                lost.push(LostValue { key, revision: self.renumbering.revision_of(id.index) });
            }
        }
        self.lost_values = lost;
        Ok(())
    }
}
