//! Reads what can be read of a blob file that may be damaged. It takes no bad byte for an error.

use std::io;
use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use tidemark_disk::{BLOCK, File, OpenMode};
use tidemark_kv::ValueId;

use super::buffer::is_blob;
use super::catalog::BlobCatalog;
use super::damage::Fate;
use super::file::BlobFile;
use super::logged::logged_value;
use super::peers::Holding;
use crate::error::{StoreError, is_unreadable, twice, unless_bad};
use crate::files::checksum::crc32c;
use crate::files::durable::read_exact;
use crate::slot::{Slot, id_after, id_before};

/// What this node has of one value.
pub(super) enum OwnCopy {
    Intact(Bytes),
    /// These bytes are in its place, and fail its checksum.
    Corrupt(Bytes),
    /// The file is missing or short, or has no slot for it.
    Absent,
    /// The disk does not give its bytes or its slot. They may be intact all the same.
    Unreadable,
}

/// The slots of a file, as far as they can be relied on.
pub(super) struct SalvagedSlots {
    pub slots: Vec<Slot>,
    /// The file may also hold blobs with any of these ids.
    pub gaps: Vec<RangeInclusive<ValueId>>,
    /// Slots within the gaps that match their values, in order. Any of them may be all that is left of others.
    pub strays: Vec<Slot>,
    /// Whether the disk did not give some bytes, so that the gaps may close again.
    pub has_unreadable_part: bool,
}

/// One blob file, opened for salvage. Whatever is wrong with it is noted as damage.
pub(super) struct Salvage<'a> {
    catalog: &'a BlobCatalog,
    file: &'a BlobFile,
    values: Result<Arc<dyn File>, Bad>,
}

/// Why a file did not give some bytes.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Bad {
    Absent,
    Unreadable,
}

/// The contents of a `.slots` file, with zeroes for what is unreadable.
pub(super) struct SlotTable {
    slots: Vec<Slot>,
    /// Whether it matches its checksum. If not, any slot may be wrong.
    pub is_sound: bool,
    /// Whether the disk did not give some of it.
    pub has_unreadable_part: bool,
}

impl SlotTable {
    pub fn read(file: &BlobFile) -> Result<Self, StoreError> {
        let (path, sum) = (file.slots_path(), file.record().slots);
        let mut bytes = vec![0; sum.size as usize];
        let opened = or_bad(|| file.disk().open(path, OpenMode::Read), path)?;
        let mut has_unreadable_part = matches!(opened, Err(Bad::Unreadable));
        if let Ok(slots) = opened
            && or_bad(|| slots.read_at(0, &mut bytes), path)?.is_err()
        {
            for (offset, block) in (0..).step_by(BLOCK).zip(bytes.chunks_mut(BLOCK)) {
                if or_bad(|| slots.read_at(offset, block), path)?.is_err() {
                    has_unreadable_part = true;
                    block.fill(0);
                }
            }
        }
        let (slots, translated) = file.decode_slots(&bytes);
        has_unreadable_part |= translated.as_ref().is_err_and(is_unreadable);
        let has_checks = unless_bad(translated, file.values_path())?.is_some();
        Ok(Self { slots, is_sound: has_checks && crc32c(&bytes) == sum.crc, has_unreadable_part })
    }

    /// All of its slots, whether they are right or not, in the order of their ids.
    pub fn into_sorted(mut self) -> Vec<Slot> {
        self.slots.sort_by_key(|slot| slot.id);
        self.slots
    }

    pub fn find(&self, id: ValueId) -> Option<Slot> {
        if self.is_sound {
            let at = self.slots.binary_search_by_key(&id, |slot| slot.id).ok()?;
            return Some(self.slots[at]);
        }
        let is_it = |at: &usize| self.slots[*at].id == id && self.is_in_place(*at);
        (0..self.slots.len()).find(is_it).map(|at| self.slots[at])
    }

    fn is_in_place(&self, at: usize) -> bool {
        let neighbour = |at: usize| self.slots.get(at).copied().unwrap_or(Slot::NONE);
        let slot = self.slots[at];
        is_blob(slot.len as usize)
            && slot.lies_between(neighbour(at.wrapping_sub(1)), neighbour(at + 1))
    }
}

impl<'a> Salvage<'a> {
    pub fn open(catalog: &'a BlobCatalog, file: &'a BlobFile) -> Result<Self, StoreError> {
        let path = file.values_path();
        let values = or_bad(|| catalog.context().disk().open(path, OpenMode::Read), path)?;
        Ok(Self { catalog, file, values })
    }

    pub fn note_damaged(&self) {
        self.catalog.damage().note_damaged(self.file.record().number, self.file.values_path());
    }

    pub fn slot_table(&self) -> Result<SlotTable, StoreError> {
        let table = SlotTable::read(self.file)?;
        if !table.is_sound {
            self.note_damaged();
        }
        Ok(table)
    }

    /// A slot of an unsound table is relied on only if its value matches it. Its check covers its id,
    /// so the blobs of the other slots have ids between those of their nearest reliable neighbours.
    pub fn slots(&self) -> Result<SalvagedSlots, StoreError> {
        let table = self.slot_table()?;
        let all_ids = self.file.ids();
        let (mut slots, mut gaps) = (Vec::<Slot>::new(), Vec::new());
        let mut unlisted = *all_ids.start();
        let (mut is_in_gap, mut has_unreadable_part) = (false, table.has_unreadable_part);
        for (at, slot) in table.slots.iter().copied().enumerate() {
            if !table.is_sound {
                // A slot that matches by its hash is right, although a damaged neighbour may overlap it.
                let copy = if all_ids.contains(&slot.id) || table.is_in_place(at) {
                    self.read(slot)?
                } else {
                    OwnCopy::Absent
                };
                has_unreadable_part |= matches!(copy, OwnCopy::Unreadable);
                if !matches!(copy, OwnCopy::Intact(_)) {
                    is_in_gap = true;
                    continue;
                }
            }
            // A slot that is out of place shows where the damage is, even if it has found an equal value.
            // It is kept, but does not vouch that no blob lies on either side of it.
            let is_displaced = !table.is_sound && !table.is_in_place(at);
            if is_in_gap || is_displaced {
                gaps.push(unlisted..=id_before(slot.id));
            }
            is_in_gap = is_displaced;
            unlisted = id_after(slot.id);
            slots.push(slot);
        }
        if is_in_gap {
            gaps.push(unlisted..=*all_ids.end());
        }
        // Slots that match their values can still have been written over others.
        if !table.is_sound && (gaps.is_empty() || !slots.is_sorted_by(|a, b| a.id < b.id)) {
            slots.sort_by_key(|slot| slot.id);
            return Ok(SalvagedSlots {
                strays: slots,
                slots: Vec::new(),
                gaps: vec![all_ids],
                has_unreadable_part,
            });
        }
        // After a crash, a file may go on beyond its last entry.
        slots.retain(|slot| all_ids.contains(&slot.id));
        let clip = |gap: RangeInclusive<ValueId>| *gap.start()..=*gap.end().min(all_ids.end());
        let gaps = gaps.into_iter().map(clip).filter(|gap| !gap.is_empty()).collect();
        Ok(SalvagedSlots { slots, gaps, strays: Vec::new(), has_unreadable_part })
    }

    /// The slots whose values match them, in order. Unlike [`Self::slots`], it does not say what is missing.
    pub fn intact_slots(&self) -> Result<Vec<Slot>, StoreError> {
        let (table, mut intact) = (self.slot_table()?, Vec::new());
        for (at, slot) in table.slots.iter().enumerate() {
            if self.file.ids().contains(&slot.id) && self.is_reliable(&table, at)? {
                intact.push(*slot);
            }
        }
        intact.sort_by_key(|slot| slot.id);
        intact.dedup_by_key(|slot| slot.id);
        Ok(intact)
    }

    /// The value of `slot` in this file, if it matches.
    pub fn intact_value(&self, slot: Slot) -> Result<Option<Bytes>, StoreError> {
        Ok(if let OwnCopy::Intact(value) = self.read(slot)? { Some(value) } else { None })
    }

    /// A slot that a damaged neighbour seems to overlap, if its hash identifies the bytes that it points at.
    pub fn displaced_slot(
        &self,
        table: &SlotTable,
        id: ValueId,
    ) -> Result<Option<Slot>, StoreError> {
        for &slot in table.slots.iter().filter(|slot| slot.id == id) {
            if self.intact_value(slot)?.is_some() {
                return Ok(Some(slot));
            }
        }
        Ok(None)
    }

    /// Whether what is left of our own slot vouches for a peer's `value`: it has that hash, or points at those bytes.
    /// Zeroes show nothing, since they also stand in for a missing value.
    pub fn confirms(&self, table: &SlotTable, id: ValueId, value: &[u8]) -> bool {
        let check = id.check_of(value);
        let points_at_it = |slot: &Slot| {
            (slot.id, slot.len as usize) == (id, value.len())
                && value.iter().any(|byte| *byte != 0)
                && matches!(self.read(*slot), Ok(OwnCopy::Corrupt(own)) if own == value)
        };
        table.slots.iter().any(|slot| slot.check() == check || points_at_it(slot))
    }

    fn is_reliable(&self, table: &SlotTable, at: usize) -> Result<bool, StoreError> {
        Ok(table.is_in_place(at) && matches!(self.read(table.slots[at])?, OwnCopy::Intact(_)))
    }

    /// Reads a value from this file, or else from the log.
    pub fn own_copy(&self, slot: Slot) -> Result<OwnCopy, StoreError> {
        let mut copy = self.read(slot)?;
        // The bytes on the disk may be better than those in the page cache.
        if let (OwnCopy::Corrupt(_), Ok(values)) = (&copy, &self.values) {
            let _ = values.evict();
            copy = self.read(slot)?;
        }
        match copy {
            OwnCopy::Intact(_) => return Ok(copy),
            // A sound file may hold a lost value.
            OwnCopy::Corrupt(_) if self.catalog.damage().fate(slot.id) == Some(Fate::Lost) => {}
            _ => self.note_damaged(),
        }
        // The log has a copy of its own if it still holds the entry, and does not share that segment.
        Ok(match logged_value(self.catalog.context(), slot.id, slot.len) {
            Holding::Intact(value) | Holding::Unconfirmed(value) if slot.matches(&value) => {
                self.note_damaged();
                OwnCopy::Intact(value)
            }
            Holding::Unreadable => OwnCopy::Unreadable,
            _ => copy,
        })
    }

    /// Like [`Self::own_copy`], for a value whose slot is gone, or may be wrong.
    ///
    /// A committed entry needs no slot to vouch for it. Otherwise one flipped bit in a slot would make a node
    /// give up a value that is in its log.
    pub fn own_copy_of(
        &self,
        slot: Option<Slot>,
        id: ValueId,
        len: u32,
    ) -> Result<OwnCopy, StoreError> {
        let copy = slot.map_or(Ok(OwnCopy::Absent), |slot| self.own_copy(slot))?;
        if let OwnCopy::Intact(_) = copy {
            return Ok(copy);
        }
        Ok(match logged_value(self.catalog.context(), id, len) {
            Holding::Intact(value) => {
                self.note_damaged();
                OwnCopy::Intact(value)
            }
            // The entry will soon be committed, or replaced.
            Holding::Unconfirmed(_) | Holding::Unreadable => OwnCopy::Unreadable,
            _ => copy,
        })
    }

    fn read(&self, slot: Slot) -> Result<OwnCopy, StoreError> {
        if !self.file.reaches(&slot) {
            return Ok(OwnCopy::Absent);
        }
        let mut bytes = vec![0; slot.len as usize];
        let read = match &self.values {
            Ok(values) => {
                let read = || read_exact(&**values, slot.offset.into(), &mut bytes);
                or_bad(read, self.file.values_path())?
            }
            Err(bad) => Err(*bad),
        };
        Ok(match read {
            Ok(()) if slot.matches(&bytes) => OwnCopy::Intact(bytes.into()),
            Ok(()) => OwnCopy::Corrupt(bytes.into()),
            Err(Bad::Absent) => OwnCopy::Absent,
            Err(Bad::Unreadable) => OwnCopy::Unreadable,
        })
    }
}

/// Like [`unless_bad`], but tries [`twice`], and says what was wrong.
fn or_bad<T>(
    read: impl FnMut() -> io::Result<T>,
    path: &Path,
) -> Result<Result<T, Bad>, StoreError> {
    let outcome = twice(read);
    let bad =
        if outcome.as_ref().is_err_and(is_unreadable) { Bad::Unreadable } else { Bad::Absent };
    Ok(unless_bad(outcome, path)?.ok_or(bad))
}
