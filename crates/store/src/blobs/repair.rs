//! Gets the values that a damaged blob file cannot give, for a client's read or for a rewrite.
//!
//! Rows name their values by id, and applying reads none. So a bad value fails nothing else: it is
//! fetched from a peer, and the collector then rewrites its file. What a rewrite does with a value
//! depends on what this node has of it, and on what the peers answer:
//!
//! | Our copy | A peer has it | Every member lacks it | Some member is silent, cannot read it, or has collected it |
//! |---|---|---|---|
//! | Corrupt | Copies the peer's | Copies ours, which stays corrupt, and records the value as lost | Stops, and is tried again |
//! | Absent | Copies the peer's | Stops, and records the value as lost | Stops, and is tried again |
//! | Unreadable | Copies the peer's | Stops, and is tried again | Stops, and is tried again |
//!
//! A value that has been replaced up to the horizon is garbage, and no rewrite reads it. So
//! overwriting or deleting its key ends every case.

use std::collections::btree_map::Entry;
use std::ops::ControlFlow::{Break, Continue};
use std::ops::RangeInclusive;

use bytes::Bytes;
use tidemark_kv::ValueId;
use tidemark_log::Index;

use super::catalog::{BlobCatalog, Location};
use super::damage::Fate;
use super::file::{BlobFile, BlobRead};
use super::peers::{Answered, Holding, SlotList, ValueReply, ValueRequest, Waiter, fitting};
use super::salvage::{OwnCopy, Salvage, SalvagedSlots, SlotTable};
use super::slot::{Slot, id_after};
use super::tombstones::BlobTombstones;
use crate::error::StoreError;

/// A value to get.
#[derive(Clone, Copy)]
struct Wanted {
    id: ValueId,
    len: u32,
    slot: Option<Slot>,
    /// Whether `slot` is known to be right.
    is_slot_sound: bool,
    /// Whether the disk did not give all slots.
    may_have_slot: bool,
}

impl Wanted {
    fn in_table(table: &SlotTable, id: ValueId, len: u32) -> Self {
        let slot = table.find(id).filter(|slot| slot.len == len);
        Self {
            id,
            len,
            slot,
            is_slot_sound: table.is_sound,
            may_have_slot: table.has_unreadable_part,
        }
    }

    /// Whether the file certainly does not hold it.
    fn is_absent(&self) -> bool {
        self.is_slot_sound && self.slot.is_none()
    }

    fn has_sound_hash(&self) -> bool {
        self.is_slot_sound && self.slot.is_some_and(|slot| slot.has_hash())
    }

    /// Whether `value` is certainly the one that we applied, even if its slot is in a damaged file.
    fn hash_matches(&self, value: &[u8]) -> bool {
        self.slot.is_some_and(|slot| slot.has_hash() && slot.matches(value))
    }

    /// A peer's value must match the checksum that we took when we applied it. Only if that is
    /// damaged too do we rely on the peer, which has verified the value against its own.
    ///
    /// B's memory is bad, or B has applied another entry at that index. Without this rule, what B
    /// sends would be given to a client as the key's value.
    fn accepts(&self, value: &[u8]) -> bool {
        match self.slot.filter(|_| self.is_slot_sound) {
            Some(slot) => slot.matches(value),
            None => value.len() == self.len as usize,
        }
    }
}

/// A value that nobody could supply.
struct Missing {
    fate: Fate,
    /// What is in its place in our file, if that can be read.
    corrupt: Option<Bytes>,
}

impl Missing {
    /// A rewrite gives up a value only if it is lost, and keeps every byte that we have of it.
    ///
    /// Every disk gives `EIO` for a minute, so every member answers that it lacks a value. If each
    /// rewrote its file without it, five intact copies would be deleted. And if a rewrite went ahead
    /// while B was down, the next backup would lack a value that B still has.
    fn bytes_to_carry(self) -> Option<Bytes> {
        self.corrupt.filter(|_| self.fate == Fate::Lost)
    }
}

/// Gets values from wherever an intact copy is.
pub(super) struct Repair<'a> {
    pub catalog: &'a BlobCatalog,
}

/// For any thread.
impl Repair<'_> {
    /// Reads the `wanted` blobs of `file`, after an ordinary read of them has failed.
    pub fn read(&self, file: &BlobFile, wanted: &mut [BlobRead<'_>]) -> Result<(), StoreError> {
        let damage = self.catalog.damage();
        let refusal = |id: ValueId, fate| match fate {
            Fate::Lost => StoreError::ValueLost { revision: id.index.0 },
            Fate::Pending => unrepaired(file),
        };
        let missing = wanted.iter().find_map(|it| Some((it.id, damage.fate(it.id)?)));
        let _retrying = missing
            .map(|(id, fate)| damage.try_retry().ok_or_else(|| refusal(id, fate)))
            .transpose()?;

        let salvage = Salvage::open(self.catalog, file)?;
        let table = salvage.slot_table()?;
        let values: Vec<_> =
            wanted.iter().map(|it| Wanted::in_table(&table, it.id, it.len as u32)).collect();
        if let Some(Wanted { id, .. }) = values.iter().find(|it| it.is_absent()) {
            // The rows and the blob files do not belong together, which no single value can mend.
            return Err(StoreError::damaged(file.slots_path(), format!("{id:?} has no slot")));
        }
        for (got, wanted) in self.get(&salvage, &values, Waiter::Client)?.into_iter().zip(wanted) {
            *wanted.value = got.map_err(|missing| refusal(wanted.id, missing.fate))?;
        }
        Ok(())
    }

    /// Gets each value from this node if it can, and otherwise from a peer. Notes what is missing.
    fn get(
        &self,
        salvage: &Salvage<'_>,
        wanted: &[Wanted],
        waiter: Waiter,
    ) -> Result<Vec<Result<Bytes, Missing>>, StoreError> {
        let mut values = Vec::new();
        for it in wanted {
            let missing = |fate, corrupt| Err(Missing { fate, corrupt });
            values.push(match it.slot.map(|slot| salvage.own_copy(slot)).transpose()? {
                Some(OwnCopy::Intact(value)) => Ok(value),
                Some(OwnCopy::Unreadable) => missing(Fate::Pending, None),
                _ if it.may_have_slot => missing(Fate::Pending, None),
                Some(OwnCopy::Corrupt(bytes)) => missing(Fate::Lost, Some(bytes)),
                Some(OwnCopy::Absent) | None => missing(Fate::Lost, None),
            });
        }
        let bad: Vec<_> = (0..wanted.len()).filter(|at| values[*at].is_err()).collect();
        let mut unasked = &bad[..];
        while !unasked.is_empty() {
            let places;
            (places, unasked) = unasked.split_at(fitting(unasked.iter().map(|at| wanted[*at].len)));
            let batch: Vec<_> = places.iter().map(|at| wanted[*at]).collect();
            for (&at, fetched) in places.iter().zip(self.fetch(&batch, waiter)) {
                match (fetched, &mut values[at]) {
                    (Ok(value), place) => {
                        salvage.note_damaged();
                        *place = Ok(value);
                    }
                    (Err(fate), Err(missing)) => {
                        let Wanted { id, len, .. } = wanted[at];
                        // It is lost only if our own copy is, and also those of the peers.
                        let fate = fate.min(missing.fate);
                        missing.fate = self.catalog.damage().note_missing(id, len, fate);
                    }
                    (Err(_), Ok(_)) => unreachable!("only a bad value is asked for"),
                }
            }
        }
        Ok(values)
    }

    /// Asks the peers for values that fit in one request, until each has arrived.
    fn fetch(&self, wanted: &[Wanted], waiter: Waiter) -> Vec<Result<Bytes, Fate>> {
        let request = ValueRequest::Values(wanted.iter().map(|it| (it.id, it.len)).collect());
        let mut values = vec![Err(Fate::Lost); wanted.len()];
        let answered = self.catalog.context().ask_peers(&request, waiter, &mut |reply| {
            let holdings = match reply {
                ValueReply::Values(holdings) if holdings.len() == wanted.len() => holdings,
                // A reply that does not fit its request does not show that the peer lacks anything.
                _ => vec![Holding::Collected; wanted.len()],
            };
            for ((holding, wanted), value) in holdings.into_iter().zip(wanted).zip(&mut values) {
                match holding {
                    Holding::Intact(bytes) if wanted.accepts(&bytes) => *value = Ok(bytes),
                    Holding::Unconfirmed(bytes) if wanted.hash_matches(&bytes) => {
                        *value = Ok(bytes);
                    }
                    Holding::Unconfirmed(_) if wanted.has_sound_hash() => {}
                    Holding::Collected | Holding::Unconfirmed(_) | Holding::Unreadable
                        if value.is_err() =>
                    {
                        *value = Err(Fate::Pending);
                    }
                    _ => {}
                }
            }
            if values.iter().all(Result::is_ok) { Break(()) } else { Continue(()) }
        });
        let fate = |fate| if answered == Answered::ByAll { fate } else { Fate::Pending };
        values.into_iter().map(|value| value.map_err(fate)).collect()
    }
}

/// For the collector's thread only, since these forget missing values. If a reader did that while a
/// rewrite was carrying the value over, nothing would record that the new file lacks it.
impl Repair<'_> {
    /// Looks again for each missing value, and forgets those that are garbage or can be had. Returns
    /// the numbers of the files that a rewrite could not get through.
    pub fn retry_missing(
        &self,
        horizon: Index,
        tombstones: &impl BlobTombstones,
    ) -> Result<Vec<u64>, StoreError> {
        let damage = self.catalog.damage();
        let missing: Vec<_> = damage.known().missing.into_iter().collect();
        let mut unchecked = &missing[..];
        let mut stuck = Vec::new();
        while let Some(&(first, _)) = unchecked.first() {
            let Some(Location::InFile(file)) = self.catalog.locate(first) else {
                damage.forget_value(first);
                unchecked = &unchecked[1..];
                continue;
            };
            let in_file;
            (in_file, unchecked) =
                unchecked.split_at(unchecked.partition_point(|(id, _)| id.index <= file.last()));
            let salvage = Salvage::open(self.catalog, &file)?;
            let table = salvage.slot_table()?;
            let mut wanted = Vec::new();
            for &(id, (len, _)) in in_file {
                let value = Wanted::in_table(&table, id, len);
                if value.is_absent() || is_garbage(id, horizon, tombstones)? {
                    damage.forget_value(id);
                } else {
                    wanted.push(value);
                }
            }
            if self.get_for_rewrite(&salvage, &wanted)?.is_none() {
                stuck.push(file.record().number);
            }
        }
        Ok(stuck)
    }

    /// The bytes that a rewrite copies for these `slots`, after an ordinary read of them has failed.
    pub fn bytes_to_copy(&self, file: &BlobFile, slots: &[Slot]) -> Result<Vec<Bytes>, StoreError> {
        let wanted = |slot: &Slot| Wanted {
            id: slot.id,
            len: slot.len,
            slot: Some(*slot),
            is_slot_sound: true,
            may_have_slot: false,
        };
        let wanted: Vec<_> = slots.iter().map(wanted).collect();
        let salvage = Salvage::open(self.catalog, file)?;
        let Some(values) = self.get_for_rewrite(&salvage, &wanted)? else {
            salvage.note_damaged();
            return Err(unrepaired(file));
        };
        // A lost value is on record before any list names a sound file that holds it.
        self.catalog.save_damage()?;
        Ok(values)
    }

    fn get_for_rewrite(
        &self,
        salvage: &Salvage<'_>,
        wanted: &[Wanted],
    ) -> Result<Option<Vec<Bytes>>, StoreError> {
        let values = self.get(salvage, wanted, Waiter::Background)?;
        for (_, wanted) in values.iter().zip(wanted).filter(|(value, _)| value.is_ok()) {
            self.catalog.damage().forget_value(wanted.id);
        }
        let to_copy = |value: Result<_, Missing>| value.map_or_else(Missing::bytes_to_carry, Some);
        Ok(values.into_iter().map(to_copy).collect())
    }

    /// The slots of a file whose `.slots` could not be read, for a rewrite at `horizon`.
    ///
    /// Under load the peers have always collected beyond our horizon, and so cannot list what is live
    /// there. They then list what is live in our newest rows, and that list waits for the next snapshot.
    pub fn slots(
        &self,
        file: &BlobFile,
        horizon: Index,
        tombstones: &impl BlobTombstones,
    ) -> Result<Vec<Slot>, StoreError> {
        let (mut relisted, number) = (self.catalog.damage().relisted.lock(), file.record().number);
        if let Entry::Vacant(place) = relisted.entry(number) {
            let salvaged = Salvage::open(self.catalog, file)?.slots()?;
            let newest = self.catalog.buffered_through();
            let complete = |index| Some((index, self.complete(file, &salvaged, index)?));
            place.insert(
                complete(horizon).or_else(|| complete(newest)).ok_or_else(|| unrepaired(file))?,
            );
        }
        let (index, slots) = &relisted[&number];
        if *index > horizon {
            tombstones.request_snapshot();
            return Err(unrepaired(file));
        }
        Ok(slots.clone())
    }

    /// Where our slots cannot be relied on, a peer lists the blobs that are live at `index` or later.
    /// Those get places beyond the end of the file, so that a rewrite fetches them.
    fn complete(
        &self,
        file: &BlobFile,
        salvaged: &SalvagedSlots,
        index: Index,
    ) -> Option<Vec<Slot>> {
        let (mut slots, mut offset) = (salvaged.slots.clone(), file.record().values.size);
        for mut gap in salvaged.gaps.iter().cloned() {
            while !gap.is_empty() {
                let list = self.list(&gap, index)?;
                for (id, len, check) in list.slots {
                    let place = offset.try_into().unwrap_or(u32::MAX);
                    slots.push(Slot::with_check(id, place, len, check));
                    offset += u64::from(len);
                }
                gap = id_after(list.through)..=*gap.end();
            }
        }
        slots.sort_by_key(|slot| slot.id);
        Some(slots)
    }

    fn list(&self, ids: &RangeInclusive<ValueId>, horizon: Index) -> Option<SlotList> {
        let (request, mut list) = (ValueRequest::Slots { ids: ids.clone(), horizon }, None);
        self.catalog.context().ask_peers(&request, Waiter::Background, &mut |reply| match reply {
            ValueReply::Slots(Holding::Intact(it)) if it.fits(ids) => {
                list = Some(it);
                Break(())
            }
            _ => Continue(()),
        });
        list
    }
}

/// Whether the value has been replaced up to the horizon. If it was replaced later, this asks for the
/// snapshot that will move the horizon, since a quiet cluster might take none for days.
fn is_garbage(
    id: ValueId,
    horizon: Index,
    tombstones: &impl BlobTombstones,
) -> Result<bool, StoreError> {
    let tombstone = tombstones.scan(id.index, id.index)?.into_iter().find(|(it, _)| *it == id);
    let Some((_, replaced_by)) = tombstone else { return Ok(false) };
    if replaced_by > horizon {
        tombstones.request_snapshot();
    }
    Ok(replaced_by <= horizon)
}

fn unrepaired(file: &BlobFile) -> StoreError {
    StoreError::Unrepaired { path: file.values_path().to_owned() }
}
