//! Gathers the [evidence](tidemark_kv::fork) by which the replica tells whether a checkpoint descends from this state.
//!
//! A state that is known to be damaged is no witness, and what any other cannot read is left out. So its damage
//! never fails a fetch, and never passes for a fork.

use std::ops::ControlFlow;

use rust_rocksdb::DB;
use tidemark_formats::ClusterVersion;
use tidemark_kv::Progress;
use tidemark_kv::fork::{Evidence, LatestRows, StoredRow};
use tidemark_log::Index;
use tidemark_scheduler::Class;

use super::Store;
use crate::blobs::NO_CHECK;
use crate::database::open_rows;
use crate::database::page::PAGE_BYTES;
use crate::database::view::StoreView;
use crate::error::StoreError;
use crate::parallel::fold_in_parallel;
use crate::rows::rocks::Purpose;
use crate::rows::rocks::layout::{
    LANDMARK, OTHER_ROW, ROW, decode_progress, decode_row_and_check, split_row_key,
};
use crate::rows::rocks::scan::{KeyRange, scan, split_at_tables};
use crate::transfer::StagedCheckpoint;

impl Store {
    /// Takes a snapshot before a fetch, and again before its update, if there is room. An update then compares every row, and no crash takes any away.
    ///
    /// E has the only copies of some sales, in its memtable and in a log that it has emptied. If it were killed
    /// during the fetch, it would open without them, and take the others' state.
    pub(super) fn save_evidence(&self) {
        let stats = self.stats();
        let has_room = !self.is_short_of_space() && self.has_space_for(stats.snapshot_space_bytes);
        if has_room && self.progress().position.index > stats.snapshot.index {
            // The next poll reports a failure, and the fetch does without those rows.
            let _ = self.database().rocks.flush_and_wait();
        }
    }

    pub(super) fn gather_evidence(
        &self,
        staged: &StagedCheckpoint,
    ) -> Result<Evidence, StoreError> {
        let own = self.view();
        let fetched = open_rows(&staged.files, &self.factory.context.config, &self.factory.cache)?;
        let (mut evidence, landmarks) = (Evidence::default(), vec![LANDMARK]..vec![LANDMARK + 1]);
        scan(&fetched, &landmarks, |_, value| {
            evidence.donors.extend(decode_progress(value));
            Ok(ControlFlow::Continue(()))
        })?;
        end_with(&mut evidence.donors, staged.progress());
        if self.is_damaged() {
            return Ok(evidence);
        }
        read_own(&own, &landmarks, |_, value| evidence.own.extend(decode_progress(value)));
        end_with(&mut evidence.own, own.progress());

        let is_earlier = own.progress().position.index <= staged.progress().position.index;
        // An update has shown that we have each row which the donor has kept from the entries in our snapshot.
        let is_compared = staged.updated_from == own.progress().position.index;
        if is_earlier && !is_compared && evidence.fork().is_none() {
            if staged.updated_from > Index(0) {
                tracing::warn!("reading all rows again, since our last entries are in no snapshot");
            }
            evidence.contradicted_entry = self.find_contradicted_entry(&own, &fetched)?;
        }
        Ok(evidence)
    }

    /// This reads all rows of both states, unless ours has none.
    fn find_contradicted_entry(
        &self,
        own: &StoreView,
        fetched: &DB,
    ) -> Result<Option<Index>, StoreError> {
        let rows = vec![ROW]..vec![OTHER_ROW + 1];
        let (mut latest, mut read_bytes) = (LatestRows::default(), 0);
        read_own(own, &rows, |key, value| {
            with_row(key, value, |row| latest.add(row));
            self.pace(&mut read_bytes, key.len() + value.len());
        });
        if latest.is_empty() {
            return Ok(None);
        }
        // Until the members have compared their rows for that version, version 0.1 may have left the donor without some.
        let has_all_rows = own.database().cluster_version() >= ClusterVersion::THIRD;
        let judge = |row: StoredRow<'_>| {
            latest.contradicted_by(&row).or_else(|| latest.missed_by(&row).filter(|_| has_all_rows))
        };
        let search = |found: &mut Option<Index>, keys: &KeyRange| {
            let mut read_bytes = 0;
            scan(fetched, keys, |key, value| {
                *found = found.or_else(|| with_row(key, value, judge).flatten());
                self.pace(&mut read_bytes, key.len() + value.len());
                Ok(if found.is_some() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
            })
            .map(drop)
        };
        let parts = split_at_tables(fetched, rows, Vec::new())?;
        Ok(fold_in_parallel(&parts, || None, search)?.into_iter().flatten().min())
    }

    /// Adds `bytes` to those that are `unpaid`, and waits for the scheduler once they fill a page.
    fn pace(&self, unpaid: &mut usize, bytes: usize) {
        *unpaid += bytes;
        if *unpaid >= PAGE_BYTES {
            self.factory.context.config.scheduler.take(Class::Proof, std::mem::take(unpaid));
        }
    }
}

/// A rescued state can have landmarks from beyond its progress, which say nothing of it.
fn end_with(landmarks: &mut Vec<Progress>, progress: Progress) {
    landmarks.retain(|it| it.position.index < progress.position.index);
    landmarks.push(progress);
}

/// Shows `visit` the records among `keys`, up to the first that cannot be read.
fn read_own(view: &StoreView, keys: &KeyRange, mut visit: impl FnMut(&[u8], &[u8])) {
    let mut records = view.records().cursor(&keys.start, &keys.end, Purpose::Background);
    while let Ok(Some((key, value))) = records.next() {
        visit(key, value);
        tidemark_task::give_way_sometimes();
    }
}

/// Passes a record to `take`, if it is a row.
fn with_row<T>(key: &[u8], value: &[u8], take: impl FnOnce(StoredRow<'_>) -> T) -> Option<T> {
    let ((table, key), (row, check)) = split_row_key(key).zip(decode_row_and_check(key, value))?;
    let hash = check.to_le_bytes();
    let value = row.value.or((check != NO_CHECK).then_some(&hash[..]));
    Some(take(StoredRow { table, key, id: row.meta.value_id(), value }))
}
