//! Answers another member's request for values. Whatever is sent has been verified here.

use std::cell::LazyCell;
use std::ops::{Deref, RangeInclusive};
use std::sync::Arc;

use bytes::Bytes;
use tidemark_kv::ValueId;
use tidemark_log::Index;

use super::buffer::Blob;
use super::catalog::{BlobCatalog, Location};
use super::damage::Fate;
use super::file::{BlobFile, BlobRead};
use super::kept::KeptValues;
use super::logged::logged_value;
use super::peers::{Holding, SLOTS_MAX, SlotList, ValueReply, ValueRequest};
use super::salvage::{OwnCopy, Salvage, SalvagedSlots};
use super::tombstones::BlobTombstones;
use crate::error::StoreError;
use crate::slot::Slot;

/// A request for this many bytes of one file is a transfer's, which must not fill the page cache.
const UNCACHED_BYTES_MIN: usize = 64 << 10;
/// One list covers at most this many files.
pub(super) const LISTED_FILES_MAX: usize = 256;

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
        let (mut values, kept) =
            (Vec::new(), LazyCell::new(|| KeptValues::open(self.catalog.context())));
        while let Some(&(id, _)) = wanted.first() {
            match self.catalog.locate(id) {
                Some(Location::Buffered(blob)) if blob.bytes.len() == wanted[0].1 as usize => {
                    let value = blob.verified(self.catalog.context());
                    values.push(value.map_or(Holding::Unreadable, Holding::Intact));
                }
                Some(Location::InFile(file)) => {
                    let count = wanted.iter().take_while(|(id, _)| file.ids().contains(id)).count();
                    values.extend(self.values_in(&file, &wanted[..count], &kept)?);
                    wanted = &wanted[count..];
                    continue;
                }
                None if id.index <= self.applied => values.push(Holding::Collected),
                None => values.push(self.unapplied_value(wanted[0], &kept)),
                Some(Location::Buffered(_)) => values.push(Holding::Lacking),
            }
            wanted = &wanted[1..];
        }
        Ok(values)
    }

    /// A node that has not applied a value does not say that it lacks it while its log may have it, or
    /// what it has [kept](KeptValues).
    ///
    /// A and B have a value corrupt. C waits for their state, and has the only good copy in its log. If A
    /// took the value for lost, C would install A's state without it, and then drop its log.
    fn unapplied_value(&self, (id, len): (ValueId, u32), kept: &KeptValues<'_>) -> Holding<Bytes> {
        match logged_value(self.catalog.context(), id, len) {
            Holding::Lacking => kept.get(id, len),
            holding => holding,
        }
    }

    fn values_in<'k>(
        &self,
        file: &BlobFile,
        wanted: &[(ValueId, u32)],
        kept: &impl Deref<Target = KeptValues<'k>>,
    ) -> Result<Vec<Holding<Bytes>>, StoreError> {
        let mut values = vec![Bytes::new(); wanted.len()];
        let mut reads = Vec::new();
        for (&(id, len), value) in wanted.iter().zip(&mut values) {
            reads.push(BlobRead { id, len: len as usize, value });
        }
        let is_large = reads.iter().map(|read| read.len).sum::<usize>() >= UNCACHED_BYTES_MIN;
        if (is_large && file.read_uncached(&mut reads).is_ok()) || file.read(&mut reads).is_ok() {
            return Ok(values.into_iter().map(Holding::Intact).collect());
        }

        let salvage = Salvage::open(self.catalog, file)?;
        let table = salvage.slot_table()?;
        let holding = |&(id, len): &(ValueId, u32)| {
            let slot = table.find(id).filter(|slot| slot.len == len);
            let own = match slot {
                None if table.is_sound && table.find(id).is_none() => {
                    return Ok(Holding::Collected);
                }
                Some(slot) if table.is_sound && slot.has_check() => salvage.own_copy(slot)?,
                _ => salvage.own_copy_of(slot, id, len)?,
            };
            let may_have_it = match own {
                OwnCopy::Intact(value) => return Ok(Holding::Intact(value)),
                OwnCopy::Unreadable => true,
                OwnCopy::Corrupt(_) | OwnCopy::Absent => {
                    slot.is_none() && table.has_unreadable_part
                }
            };
            Ok(match slot.map_or(Holding::Lacking, |slot| kept.matching(slot)) {
                Holding::Lacking if may_have_it => Holding::Unreadable,
                Holding::Lacking => self.lacking(id),
                holding => holding,
            })
        };
        wanted.iter().map(holding).collect()
    }

    /// The collector finds out whether any member has the value, so that a receiver need not.
    fn lacking(&self, id: ValueId) -> Holding<Bytes> {
        let is_lost = self.catalog.damage().fate(id) == Some(Fate::Lost);
        if is_lost { Holding::Lost } else { Holding::Lacking }
    }

    /// The start of `ids` that has about as many values as one list may have.
    fn clip(&self, ids: &RangeInclusive<ValueId>) -> RangeInclusive<ValueId> {
        let (files, first) = (self.catalog.files(), ids.start().index);
        let mut room = SLOTS_MAX as f64;
        for (count, file) in (1..).zip(&files[files.partition_point(|file| file.last() < first)..])
        {
            let entries = |from: Index| (file.last().0 - from.0 + 1) as f64;
            let per_entry = file.record().slot_count() as f64 / entries(file.first());
            let from = file.first().max(first);
            if per_entry * entries(from) > room || count == LISTED_FILES_MAX {
                let index = from + (room / per_entry).min(entries(from) - 1.0) as u64;
                return *ids.start()..=ValueId { index, ordinal: u32::MAX }.min(*ids.end());
            }
            room -= per_entry * entries(from);
        }
        ids.clone()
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
            // One that waits for a state may be waiting for this very list.
            let log = self.catalog.context().log.get();
            let awaits_state = self.applied == Index(0)
                || self.tombstones.has_failed()
                || log.is_some_and(|log| log.term(self.applied).is_none());
            return Ok(if awaits_state { Holding::Lacking } else { Holding::Unreadable });
        }
        let ids = &self.clip(ids);
        // A blob moves from a buffer to a file, and its tombstone outlasts it. Reading them in this
        // order therefore misses neither.
        let tombstones = match self.tombstones.scan(ids.start().index, ids.end().index) {
            // This node too waits for a state.
            Err(_) if self.tombstones.has_failed() => return Ok(Holding::Lacking),
            scanned => scanned?,
        };
        let buffers = self.catalog.buffers();
        let files = self.catalog.files();
        if self.catalog.collected() > horizon {
            return Ok(Holding::Collected);
        }

        let is_wanted = |slot: &Slot| {
            tidemark_task::give_way_sometimes();
            let tombstone = tombstones.binary_search_by_key(&slot.id, |(id, _)| *id);
            ids.contains(&slot.id) && !tombstone.is_ok_and(|at| tombstones[at].1 <= horizon)
        };
        let mut wanted = Vec::new();
        let holds_some = |file: &&Arc<BlobFile>| overlap(&file.ids(), ids);
        for file in files.iter().filter(holds_some) {
            let own_ids = *ids.start().max(file.ids().start())..=*ids.end();
            if let Ok(slots) = file.slots_among(&own_ids) {
                wanted.extend(slots.into_iter().filter(is_wanted));
                continue;
            }
            let SalvagedSlots { slots, gaps, has_unreadable_part, .. } =
                Salvage::open(self.catalog, file)?.slots()?;
            if gaps.iter().any(|gap| overlap(gap, ids)) {
                return Ok(if has_unreadable_part {
                    Holding::Unreadable
                } else {
                    Holding::Lacking
                });
            }
            wanted.extend(slots.into_iter().filter(is_wanted));
        }
        let flushed = files.last().map(|file| file.last());
        let buffered = buffers.iter().flat_map(|buffer| &buffer.blobs);
        let buffered =
            buffered.filter(|blob| Some(blob.id.index) > flushed && ids.contains(&blob.id));
        wanted.extend(buffered.map(Blob::slot).filter(is_wanted));

        let through = if wanted.len() > SLOTS_MAX { wanted[SLOTS_MAX - 1].id } else { *ids.end() };
        let slots = wanted.iter().take(SLOTS_MAX).map(|slot| (slot.id, slot.len, slot.check()));
        Ok(Holding::Intact(SlotList { through, slots: slots.collect() }))
    }
}

fn overlap(one: &RangeInclusive<ValueId>, other: &RangeInclusive<ValueId>) -> bool {
    one.start() <= other.end() && other.start() <= one.end()
}
