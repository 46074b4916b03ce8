//! Values that a node has outside its state, and offers to its peers since they may be the last copies.
//!
//! | Where they are | How the last copy gets there |
//! |---|---|
//! | An [emptied log](Reader::keep_emptied) | C has a value in its log alone, and falls behind. It empties that log to follow the leader's |
//! | `damaged/` | C's state does not open, but its blob files are sound |
//! | A state or a log that was set aside | C runs without its volume, and the empty disk gets its seat. When the volume returns, C joins again |
//!
//! Nobody knows whether their entries were committed, so a peer checks each value against its own hash.

use std::cell::OnceCell;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use tidemark_disk::{Disk, OpenMode};
use tidemark_kv::{Effects, ValueId};
use tidemark_log::{Entry, Index, Reader};

use super::context::BlobContext;
use super::file::{BlobFile, BlobRead};
use super::list::{BlobList, BlobRecord, FileSum, SLOTS, number_of};
use super::peers::Holding;
use super::slot::{SLOT_BYTES, Slot};
use crate::durable;
use crate::error::{At, StoreError};

/// What a node has kept, as of one request.
pub(super) struct KeptValues<'a> {
    context: &'a BlobContext,
    /// The emptied logs and `damaged/`, which the next installation deletes.
    until_installed: Vec<Place>,
    /// Whether some of those could not be listed for now.
    may_have_more: bool,
    /// Nothing deletes these, so one that cannot be read need not keep a value from being called lost.
    aside: OnceCell<Vec<Place>>,
}

enum Place {
    Log(Reader),
    File(Arc<BlobFile>),
}

impl<'a> KeptValues<'a> {
    pub fn open(context: &'a BlobContext) -> Self {
        let logs = context.log.get().map_or(Ok(Vec::new()), Reader::emptied);
        let mut may_have_more =
            !logs.as_ref().is_ok_and(|it| it.iter().all(|log| log.segments > 0));
        let logs = logs.into_iter().flatten();
        let mut until_installed: Vec<_> = logs.map(|log| Place::Log(log.reader)).collect();
        match files_of(context, &context.directory.damaged()) {
            Ok(files) => until_installed.extend(files),
            Err(error) => may_have_more |= may_pass(&error),
        }
        Self { context, until_installed, may_have_more, aside: OnceCell::new() }
    }

    /// Gives a value that passes the checksum with which it was kept.
    pub fn get(&self, id: ValueId, len: u32) -> Holding<Bytes> {
        let mut may_have_it = self.may_have_more;
        for place in &self.until_installed {
            match place.get(id, len) {
                holding @ Holding::Unconfirmed(_) => return holding,
                holding => may_have_it |= holding == Holding::Unreadable,
            }
        }
        if may_have_it {
            return Holding::Unreadable;
        }
        let mut aside = self.aside().iter().map(|place| place.get(id, len));
        aside.find(|it| matches!(it, Holding::Unconfirmed(_))).unwrap_or(Holding::Lacking)
    }

    /// Gives the value that has the hash in `slot`. Another history may have left others with its id.
    pub fn matching(&self, slot: Slot) -> Option<Bytes> {
        let is_it = |place: &Place| match place.get(slot.id, slot.len) {
            Holding::Unconfirmed(value) if slot.has_hash() && slot.matches(&value) => Some(value),
            _ => None,
        };
        self.until_installed.iter().chain(self.aside()).find_map(is_it)
    }

    fn aside(&self) -> &[Place] {
        self.aside.get_or_init(|| {
            let databases = self.context.directory.databases_aside();
            let files = databases.iter().flat_map(|path| files_of(self.context, path)).flatten();
            let logs = self.context.log.get().map(Reader::logs_aside).unwrap_or_default();
            files.chain(logs.into_iter().map(|log| Place::Log(log.reader))).collect()
        })
    }
}

impl Place {
    fn get(&self, id: ValueId, len: u32) -> Holding<Bytes> {
        match self {
            Self::Log(log) => value_in(log, id, len),
            Self::File(file) => value_in_file(file, id, len),
        }
    }
}

/// What `log` has of the value with this id and length. Its entry may not be committed.
pub(super) fn value_in(log: &Reader, id: ValueId, len: u32) -> Holding<Bytes> {
    let value_of =
        |entry: Entry| Some(Effects::of(&entry).nth(id.ordinal as usize)?.ok()?.content?.1);
    match log.entries(id.index, id.index, 0) {
        Ok(mut entries) => {
            let value = entries.pop().and_then(value_of).filter(|it| it.len() == len as usize);
            value.map_or(Holding::Lacking, Holding::Unconfirmed)
        }
        Err(error) if error.is_read_error() => Holding::Unreadable,
        Err(_) => Holding::Lacking,
    }
}

fn value_in_file(file: &BlobFile, id: ValueId, len: u32) -> Holding<Bytes> {
    if !file.ids().contains(&id) {
        return Holding::Lacking;
    }
    let mut value = Bytes::new();
    match file.read(&mut [BlobRead { id, len: len as usize, value: &mut value }]) {
        Ok(()) => Holding::Unconfirmed(value),
        Err(error) if may_pass(&error) => Holding::Unreadable,
        Err(_) => Holding::Lacking,
    }
}

/// The blob files of a database. Its list only saves time, since each value is checked against its slot.
fn files_of(context: &BlobContext, database: &Path) -> Result<Vec<Place>, StoreError> {
    let disk = context.disk();
    let listed = BlobList::read(&**disk, database).map(|list| list.records);
    let records = listed.or_else(|_| records_from_slots(&**disk, database))?.into_iter();
    Ok(records.map(|record| Place::File(BlobFile::new(disk.clone(), database, record))).collect())
}

/// Describes each blob file well enough to look up values in it. This reads only two slots of each.
fn records_from_slots(disk: &dyn Disk, database: &Path) -> Result<Vec<BlobRecord>, StoreError> {
    let mut records = Vec::new();
    for path in durable::list(disk, database)? {
        let is_slots = path.extension().is_some_and(|it| it == SLOTS);
        let Some(number) = number_of(&path).filter(|_| is_slots) else { continue };
        let size = disk.stat(&path).at(&path)?.len;
        let index_at = |place: u64| {
            let (file, mut slot) = (disk.open(&path, OpenMode::Read).ok()?, [0; SLOT_BYTES]);
            durable::read_exact(&*file, place * SLOT_BYTES as u64, &mut slot).ok()?;
            Some(Slot::decode(&slot).id.index)
        };
        let ends = index_at(0).zip(index_at((size / SLOT_BYTES as u64).saturating_sub(1)));
        let (first, last) =
            ends.filter(|(first, last)| first <= last).unwrap_or((Index(1), Index(u64::MAX)));
        records.push(BlobRecord {
            number,
            first,
            last,
            value_bytes: 0,
            dead_bytes: 0,
            values: FileSum { size: u64::MAX, crc: 0 },
            slots: FileSum { size, crc: 0 },
            slot_bytes: SLOT_BYTES,
        });
    }
    Ok(records)
}

/// Whether a read failed for another reason than bytes that are wrong or gone.
fn may_pass(error: &StoreError) -> bool {
    !matches!(error, StoreError::Damaged { .. })
}
