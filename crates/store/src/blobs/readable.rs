//! Finds which values of a stopped database can be read, and gives those to a new one.
//!
//! A value is readable if it matches its slot, whatever else is wrong with its file or with the list. Any
//! other value that a row refers to is *lacking*. The new database records it as lost, and has zeroes in
//! its place. So a read of it fails alone, and the database can still be copied to other members.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use tidemark_kv::ValueId;
use tidemark_log::Index;

use super::catalog::BlobCatalog;
use super::census::{self, Difference, Rows};
use super::context::BlobContext;
use super::damage::{Fate, KnownDamage};
use super::file::BlobFile;
use super::list::{BlobList, BlobRecord, SLOTS, VALUES, file_name};
use super::read_back::ReadBack;
use super::relist::list_from_files;
use super::salvage::Salvage;
use super::search::{Copies, SearchedFile};
use super::writer::BlobWriter;
use crate::error::StoreError;
use crate::files::durable;
use crate::parallel::fold_in_parallel;
use crate::slot::Slot;

/// One thread would wait for each of its reads in turn.
const FILES_READ_AT_ONCE: usize = 6;

/// What identifies a copy of a lacking value.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Trust {
    /// Only its hash does.
    Hash,
    /// If its hash is not known, its id and length do, since the database has applied these very values.
    OwnHistory,
}

/// What the blob files of a database have for its rows.
pub(crate) struct ReadableBlobs {
    catalog: BlobCatalog,
    /// The numbers of the files that fail their checksums.
    unsound: BTreeSet<u64>,
    /// The length of each value that a row refers to, and that the files cannot give.
    lacking: BTreeMap<ValueId, u32>,
    /// The hash of each of those that has been found elsewhere, and the place among `sources` that has it.
    supplied: BTreeMap<ValueId, (Slot, usize)>,
    sources: Vec<Copies>,
}

impl ReadableBlobs {
    /// Reads every value in `path` that has not just been `read_back`,
    /// for `rows` that have applied `index`. Adds to `faults` all that is
    /// wrong, apart from the values that are on record as missing.
    pub fn read(
        (path, context): (&Path, Arc<BlobContext>),
        read_back: &ReadBack,
        (rows, index): (&dyn Rows, Index),
        faults: &mut Vec<StoreError>,
        on_bytes: &mut dyn FnMut(usize),
    ) -> Result<Self, StoreError> {
        let disk = context.disk().clone();
        let list = BlobList::load(&*disk, path, index).or_else(|error| {
            faults.push(error.into_fault()?);
            let list = BlobList::read(&*disk, path).or_else(|_| list_from_files(path, &context));
            list.map(|list| list.cut_to(index))
        })?;
        let ends: Vec<_> = list.records.iter().map(|record| record.last).collect();
        let catalog = BlobCatalog::new(path, list, KnownDamage::default(), context);
        let (files, mut unsound) = (catalog.files(), BTreeSet::new());
        let (mut ahead, mut read_through) = (BTreeMap::new(), 0);
        let mut held = |place: usize| {
            if !ahead.contains_key(&place) {
                // A later pass comes back only to a few files.
                let count = if place < read_through { 1 } else { FILES_READ_AT_ONCE };
                let places: Vec<_> = (place..files.len()).take(count).collect();
                read_through = read_through.max(place + count);
                let read = |results: &mut Vec<_>, place: &usize| {
                    let file = &files[*place];
                    results.push((
                        *place,
                        if read_back.has(file) { file.slots() } else { file.read_whole() },
                    ));
                    Ok(())
                };
                ahead.extend(fold_in_parallel(&places, Vec::new, read)?.into_iter().flatten());
            }
            let file = &*files[place];
            on_bytes(file.record().disk_bytes() as usize);
            let slots = ahead.remove(&place).expect("it has been read").or_else(|error| {
                let fault = error.into_fault()?;
                faults.extend(unsound.insert(file.record().number).then_some(fault));
                Salvage::open(&catalog, file)?.intact_slots()
            })?;
            Ok(slots.iter().map(|slot| (slot.id, slot.len)).collect())
        };
        let mut lacking = BTreeMap::new();
        census::compare(rows, &ends, &mut held, &mut |difference| {
            if let Difference::Lacking((id, len)) = difference {
                lacking.insert(id, len);
            }
            Ok(())
        })?;

        let recorded = KnownDamage::load(&*disk, path).missing;
        if let Some(id) = lacking.keys().find(|id| !recorded.contains_key(id)) {
            let detail = format!("a row of revision {} has no intact value", id.index);
            faults.push(StoreError::damaged(path, detail));
        }
        Ok(Self { catalog, unsound, lacking, supplied: BTreeMap::new(), sources: Vec::new() })
    }

    /// What is known of each lacking value: the hash in its row, or else the check in its slot. `rows` has the
    /// checks of their rows.
    ///
    /// A slot of an unsound file may be wrong, so it counts only if it identifies one of the `copies`.
    pub fn checks(&self, rows: &[Slot], copies: &Copies) -> Vec<Slot> {
        let mut checks: BTreeMap<_, _> = rows.iter().map(|slot| (slot.id, *slot)).collect();
        for file in self.catalog.files().iter() {
            let searched = SearchedFile::new(file.clone());
            let unhashed = checks.range(file.ids()).filter(|(_, row)| !row.has_check());
            let own: Vec<_> =
                unhashed.flat_map(|(id, row)| searched.slots_of(*id, row.len)).collect();
            if own.is_empty() {
                continue;
            }
            let is_sound = file.slots().is_ok();
            for slot in own {
                if is_sound || copies.matching(slot).is_some() {
                    checks.insert(slot.id, slot);
                }
            }
        }
        checks.into_values().collect()
    }

    /// Seeks in `copies` each value that is still lacking, by its slot among `checks`, which are in order.
    pub fn supply_from(
        &mut self,
        copies: Copies,
        checks: impl IntoIterator<Item = Slot>,
        trust: Trust,
    ) {
        for slot in checks {
            let Entry::Vacant(unsupplied) = self.supplied.entry(slot.id) else { continue };
            let is_believed = trust == Trust::OwnHistory && !slot.has_check();
            let found =
                if is_believed { copies.any(slot.id, slot.len) } else { copies.matching(slot) };
            if let Some(value) = found {
                unsupplied.insert((Slot::new(slot.id, 0, &value), self.sources.len()));
            }
        }
        self.sources.push(copies);
    }

    /// Whether a row refers to this value, and neither the files nor any copies have it.
    pub fn is_lost(&self, id: ValueId) -> bool {
        self.lacking.contains_key(&id) && !self.supplied.contains_key(&id)
    }

    /// Whether no value is lost.
    pub fn has_all(&self) -> bool {
        self.supplied.len() == self.lacking.len()
    }

    pub fn has_supplied_values(&self) -> bool {
        !self.supplied.is_empty()
    }

    /// A lacking value, if it has been supplied. It was then not named as lost, so it must not become so now.
    fn copy_of(&self, id: ValueId) -> Result<Option<Bytes>, StoreError> {
        let changed = || {
            StoreError::damaged(
                self.catalog.path(),
                "a copy of a value does not read the same twice",
            )
        };
        let read = |&(slot, source): &(Slot, usize)| {
            self.sources[source].matching(slot).ok_or_else(changed)
        };
        self.supplied.get(&id).map(read).transpose()
    }

    /// The values that rows refer to, and that the files cannot give.
    pub fn lacking(&self) -> &BTreeMap<ValueId, u32> {
        &self.lacking
    }

    /// Begins the blob files of a new database in `target`.
    pub fn begin_copy<'a>(&'a self, target: &'a Path) -> NewBlobs<'a> {
        let (list, damage) = Default::default();
        NewBlobs { path: target, context: self.catalog.context(), list, damage }
    }

    /// Adds the values of the new database's `rows`, which have applied `index`, and saves their list.
    /// A file that needs no change is linked, so only the damaged ones take room.
    ///
    /// Returns the values that need a tombstone, or the collector would keep them for ever.
    pub fn finish_copy(
        &self,
        mut output: NewBlobs<'_>,
        (rows, index): (&dyn Rows, Index),
    ) -> Result<Vec<ValueId>, StoreError> {
        let mut still_lacking = BTreeMap::new();
        for reference in rows.references().take_while(|_| !self.lacking.is_empty()) {
            let (id, len) = reference?;
            if self.lacking.contains_key(&id) {
                still_lacking.insert(id, len);
            }
        }
        let mut lacking = still_lacking.iter().peekable();
        for file in self.catalog.files().iter().map(Some).chain([None]) {
            let mut values = BTreeMap::new();
            let end = file.map_or(Index(u64::MAX), |file| file.last());
            while let Some((&id, &len)) = lacking.next_if(|(id, _)| id.index <= end) {
                values.insert(id, self.copy_of(id)?.map_or(Value::Lost(len), Value::Intact));
            }
            if let Some(file) = file {
                if values.is_empty() && !self.unsound.contains(&file.record().number) {
                    output.link(file)?;
                    continue;
                }
                let salvage = Salvage::open(&self.catalog, file)?;
                for slot in salvage.intact_slots()? {
                    let value = salvage.intact_value(slot)?.ok_or_else(|| changed(file))?;
                    values.entry(slot.id).or_insert(Value::Intact(value));
                }
            }
            output.write(values)?;
        }
        output.finish(rows, index)
    }
}

fn changed(file: &BlobFile) -> StoreError {
    StoreError::damaged(file.values_path(), "it does not read the same twice")
}

enum Value {
    Intact(Bytes),
    /// It had this length.
    Lost(u32),
}

/// The blob files of the new database.
pub(crate) struct NewBlobs<'a> {
    path: &'a Path,
    context: &'a BlobContext,
    list: BlobList,
    damage: KnownDamage,
}

impl NewBlobs<'_> {
    /// Adds the values of entries that follow the old database, and those of the last call.
    pub fn add(&mut self, values: Vec<(ValueId, Bytes)>) -> Result<(), StoreError> {
        self.write(values.into_iter().map(|(id, value)| (id, Value::Intact(value))).collect())
    }

    fn take_number(&mut self) -> u64 {
        self.list.next_number += 1;
        self.list.next_number - 1
    }

    fn link(&mut self, file: &BlobFile) -> Result<(), StoreError> {
        let number = self.take_number();
        for (from, extension) in [(file.values_path(), VALUES), (file.slots_path(), SLOTS)] {
            let to = self.path.join(file_name(number, extension));
            durable::link_or_copy(&**self.context.disk(), from, &to)?;
        }
        self.list.records.push(BlobRecord { number, ..file.record() });
        Ok(())
    }

    /// Writes as many files as the `values` need. The values of one entry stay together.
    fn write(&mut self, values: BTreeMap<ValueId, Value>) -> Result<(), StoreError> {
        let (context, mut values) = (self.context, values.into_iter().peekable());
        while let Some(first) = values.peek().map(|(id, _)| id.index) {
            let number = self.take_number();
            let mut writer = BlobWriter::create(&**context.disk(), self.path, number, &drop)?;
            let mut last = first;
            while let Some((id, value)) = values.next_if(|(id, _)| {
                id.index == last || writer.value_bytes() < context.config.blob_file_bytes_max()
            }) {
                last = id.index;
                match value {
                    Value::Intact(bytes) => writer.copy(id, &bytes)?,
                    Value::Lost(len) => {
                        // The hash is of another length, so no bytes at all pass for the value.
                        let slot = Slot::with_check(id, 0, len, Slot::new(id, 0, &[]).check());
                        writer.copy_as(slot, &vec![0; len as usize])?;
                        self.damage.missing.insert(id, (len, Fate::Lost));
                    }
                }
            }
            self.list.records.push(writer.finish((first, last), None)?);
        }
        Ok(())
    }

    /// Counts as garbage all that `rows` do not refer to, and saves the list. Returns the garbage that has no tombstone.
    fn finish(mut self, rows: &dyn Rows, index: Index) -> Result<Vec<ValueId>, StoreError> {
        self.list.through = index;
        self.list.collected = index;
        let records = &mut self.list.records;
        records.sort_by_key(|record| record.first);
        for record in records.iter_mut() {
            record.dead_bytes = record.value_bytes;
        }
        for reference in rows.references() {
            let (id, len) = reference?;
            let at = records.partition_point(|record| record.last < id.index);
            if let Some(record) = records.get_mut(at) {
                record.dead_bytes = record.dead_bytes.saturating_sub(len.into());
            }
        }
        self.damage.save(&**self.context.disk(), self.path)?;
        self.list.save(&**self.context.disk(), self.path)?;
        census::find_orphans(rows, &self.list, (self.context.disk(), self.path))
    }
}
