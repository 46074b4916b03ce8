//! Answers another member's request for values. Whatever is sent has been verified here.

use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use tidemark_kv::ValueId;
use tidemark_log::Index;

use super::catalog::{BlobCatalog, Location};
use super::file::BlobFile;
use super::peers::{Holding, SLOTS_MAX, SlotList, ValueReply, ValueRequest};
use super::salvage::{OwnCopy, Salvage, SalvagedSlots};
use super::slot::Slot;
use super::tombstones::BlobTombstones;
use crate::error::StoreError;

/// The blobs of a database that has `applied` at least this far, as a peer may ask for them.
pub(super) struct Donor<'a, T> {
    pub catalog: &'a BlobCatalog,
    pub tombstones: &'a T,
    pub applied: Index,
}

impl<T: BlobTombstones> Donor<'_, T> {
    pub fn answer(&self, request: &ValueRequest) -> Result<ValueReply, StoreError> {
        match request {
            ValueRequest::Values(wanted) => self.values(wanted).map(ValueReply::Values),
            ValueRequest::Slots { ids, horizon } => {
                self.slots(ids, *horizon).map(ValueReply::Slots)
            }
        }
    }

    /// It reads no rows, so a node whose tables are damaged still gives its values.
    fn values(&self, mut wanted: &[(ValueId, u32)]) -> Result<Vec<Holding<Bytes>>, StoreError> {
        let mut values = Vec::new();
        while let Some(&(id, _)) = wanted.first() {
            match self.catalog.locate(id) {
                Some(Location::Buffered(value)) if value.len() == wanted[0].1 as usize => {
                    values.push(Holding::Intact(value));
                }
                Some(Location::InFile(file)) => {
                    let count = wanted.iter().take_while(|(id, _)| file.ids().contains(id)).count();
                    values.extend(self.values_in(&file, &wanted[..count])?);
                    wanted = &wanted[count..];
                    continue;
                }
                None if id.index <= self.applied => values.push(Holding::Collected),
                Some(Location::Buffered(_)) | None => values.push(Holding::Lacking),
            }
            wanted = &wanted[1..];
        }
        Ok(values)
    }

    fn values_in(
        &self,
        file: &BlobFile,
        wanted: &[(ValueId, u32)],
    ) -> Result<Vec<Holding<Bytes>>, StoreError> {
        let salvage = Salvage::open(self.catalog, file)?;
        let table = salvage.slot_table()?;
        let holding = |&(id, len): &(ValueId, u32)| match table.find(id) {
            Some(slot) if slot.len == len => Ok(match salvage.own_copy(slot)? {
                OwnCopy::Intact(value) => Holding::Intact(value),
                OwnCopy::Corrupt(_) | OwnCopy::Unreadable => Holding::Lacking,
            }),
            None if table.is_sound => Ok(Holding::Collected),
            _ => Ok(Holding::Lacking),
        };
        wanted.iter().map(holding).collect()
    }

    /// A list is given only by a node that has applied all of `ids`, and has collected nothing that
    /// was replaced after the asking node's `horizon`.
    ///
    /// Entry 10 replaces a value, and B has collected it. A's last snapshot is at entry 8. If A rebuilt
    /// its slots from B's, a crash would bring back a row whose value A no longer has.
    fn slots(
        &self,
        ids: &RangeInclusive<ValueId>,
        horizon: Index,
    ) -> Result<Holding<SlotList>, StoreError> {
        if self.applied < horizon.max(ids.end().index) {
            return Ok(Holding::Lacking);
        }
        // A blob moves from a buffer to a file, and its tombstone outlasts it. Reading them in this
        // order therefore misses neither.
        let tombstones = self.tombstones.scan(ids.start().index, ids.end().index)?;
        let buffers = self.catalog.buffers();
        let files = self.catalog.files();
        if self.catalog.collected() > horizon {
            return Ok(Holding::Collected);
        }

        let is_wanted = |slot: &Slot| {
            let tombstone = tombstones.binary_search_by_key(&slot.id, |(id, _)| *id);
            ids.contains(&slot.id) && !tombstone.is_ok_and(|at| tombstones[at].1 <= horizon)
        };
        let mut wanted = Vec::new();
        let holds_some = |file: &&Arc<BlobFile>| overlap(&file.ids(), ids);
        for file in files.iter().filter(holds_some) {
            let SalvagedSlots { slots, gaps } = Salvage::open(self.catalog, file)?.slots()?;
            if gaps.iter().any(|gap| overlap(gap, ids)) {
                return Ok(Holding::Lacking);
            }
            wanted.extend(slots.into_iter().filter(is_wanted));
            if wanted.len() > SLOTS_MAX {
                break;
            }
        }
        let flushed = files.last().map(|file| file.last());
        let buffered = buffers.iter().flat_map(|buffer| &buffer.blobs);
        let buffered =
            buffered.filter(|blob| Some(blob.id.index) > flushed && ids.contains(&blob.id));
        wanted.extend(buffered.map(|blob| Slot::new(blob.id, 0, &blob.bytes)).filter(is_wanted));

        let through = if wanted.len() > SLOTS_MAX { wanted[SLOTS_MAX - 1].id } else { *ids.end() };
        let slots = wanted.iter().take(SLOTS_MAX).map(|slot| (slot.id, slot.len, slot.check()));
        Ok(Holding::Intact(SlotList { through, slots: slots.collect() }))
    }
}

fn overlap(one: &RangeInclusive<ValueId>, other: &RangeInclusive<ValueId>) -> bool {
    one.start() <= other.end() && other.start() <= one.end()
}
