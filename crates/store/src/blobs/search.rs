//! Looks for values in blob files and logs that belong to no open state, or that may be damaged in any way.
//!
//! A running node, a fetch and a rescue all search through [`Copies`]. In a file, a value is found if its slot and its
//! bytes are intact. Neither a list nor any other slot is relied on.

use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use tidemark_disk::{Disk, OpenMode};
use tidemark_kv::ValueId;
use tidemark_log::{Index, KeptLog, Reader};

use super::file::BlobFile;
use super::list::{BlobList, BlobRecord, FileSum, SLOTS, number_of};
use super::logged::{IsWanted, SearchedLog, value_among};
use super::peers::Holding;
use super::salvage::SlotTable;
use crate::error::{At, StoreError, twice};
use crate::files::directory::StateDirectory;
use crate::files::durable;
use crate::migration::guess_slot_bytes;
use crate::slot::Slot;

/// Places that may have a copy of a value. They may be of another history, so only a hash identifies it.
#[derive(Default)]
pub(crate) struct Copies(Vec<Place>);

enum Place {
    File(SearchedFile),
    Log(SearchedLog),
    KeptLog(Box<KeptLog>),
    Memory(BTreeMap<ValueId, Bytes>),
}

impl Copies {
    pub(super) fn in_files(files: impl IntoIterator<Item = Arc<BlobFile>>) -> Self {
        Self(files.into_iter().map(|file| Place::File(SearchedFile::new(file))).collect())
    }

    /// The blob files in those of the `directories` that can be listed.
    pub fn in_directories(disk: &Arc<dyn Disk>, directories: &[PathBuf]) -> Self {
        Self::in_files(directories.iter().flat_map(|path| files_in(disk, path)).flatten())
    }

    pub fn in_log(log: &Reader) -> Self {
        Self(vec![Place::Log(SearchedLog::new(log.clone()))])
    }

    pub fn in_kept_logs(logs: impl IntoIterator<Item = KeptLog>) -> Self {
        Self(logs.into_iter().map(|log| Place::KeptLog(log.into())).collect())
    }

    /// All that a node has set aside in its state's `directory` and beside its `log`. Only an operator deletes that.
    pub fn set_aside(directory: &StateDirectory, log: Option<&Reader>) -> Self {
        let files = Self::in_directories(directory.disk(), &directory.databases_aside());
        files.and(Self::in_kept_logs(log.map(Reader::logs_aside).unwrap_or_default()))
    }

    pub fn and(mut self, later: Self) -> Self {
        self.0.extend(later.0);
        self
    }

    /// Reads the `wanted` values into memory, because their files are about to move.
    pub fn load(&self, wanted: impl Iterator<Item = Slot>) -> Self {
        Self(vec![Place::Memory(
            wanted.filter_map(|it| Some((it.id, self.matching(it)?))).collect(),
        )])
    }

    /// The first intact value with this id and length that `is_wanted`. It is unconfirmed. Without one, this says
    /// whether a place that cannot be read for now may have it.
    pub(super) fn find(&self, id: ValueId, len: u32, is_wanted: IsWanted<'_>) -> Holding<Bytes> {
        let mut none = Holding::Lacking;
        for place in &self.0 {
            let holding = match place {
                Place::File(file) => file.get(id, len),
                Place::Log(log) => value_among(log.entries_at(id.index), (id, len), is_wanted),
                Place::KeptLog(log) => value_among(log.entries_at(id.index), (id, len), is_wanted),
                Place::Memory(values) => {
                    values.get(&id).cloned().map_or(Holding::Lacking, Holding::Unconfirmed)
                }
            };
            match holding {
                Holding::Unconfirmed(ref value) if is_wanted(value) => return holding,
                Holding::Unreadable => none = holding,
                _ => {}
            }
        }
        none
    }

    /// An intact value with this id and length, which may be of any history.
    pub(super) fn any(&self, id: ValueId, len: u32) -> Option<Bytes> {
        self.find(id, len, &|_| true).unconfirmed()
    }

    /// Whether a place that may have this value cannot be read for now.
    pub(super) fn may_have(&self, slot: Slot) -> bool {
        self.find(slot.id, slot.len, &|_| false) == Holding::Unreadable
    }

    /// The value that has the hash in `slot`.
    pub(super) fn matching(&self, slot: Slot) -> Option<Bytes> {
        self.find(slot.id, slot.len, &|value| slot.matches(value)).unconfirmed()
    }
}

impl Holding<Bytes> {
    fn unconfirmed(self) -> Option<Bytes> {
        if let Self::Unconfirmed(value) = self { Some(value) } else { None }
    }
}

/// One blob file. All of its slots are read when it is first asked for one of its ids.
pub(super) struct SearchedFile {
    file: Arc<BlobFile>,
    /// The slots in the order of their ids, and whether the disk gave all of them.
    slots: OnceCell<(Vec<Slot>, bool)>,
}

impl SearchedFile {
    pub fn new(file: Arc<BlobFile>) -> Self {
        Self { file, slots: OnceCell::new() }
    }

    /// The slots that claim to be those of this value.
    pub fn slots_of(&self, id: ValueId, len: u32) -> impl Iterator<Item = Slot> {
        let slots = if self.file.ids().contains(&id) { &self.table().0[..] } else { &[] };
        let from_id = slots[slots.partition_point(|slot| slot.id < id)..].iter().copied();
        from_id.take_while(move |slot| slot.id == id).filter(move |slot| slot.len == len)
    }

    /// Gives a value that matches the slot with which it was kept.
    pub fn get(&self, id: ValueId, len: u32) -> Holding<Bytes> {
        let mut may_have_it = self.file.ids().contains(&id) && !self.table().1;
        for slot in self.slots_of(id, len) {
            match read(&self.file, slot) {
                Ok(value) => return Holding::Unconfirmed(value),
                Err(error) => may_have_it |= may_pass(&error),
            }
        }
        if may_have_it { Holding::Unreadable } else { Holding::Lacking }
    }

    fn table(&self) -> &(Vec<Slot>, bool) {
        self.slots.get_or_init(|| {
            let Ok(table) = SlotTable::read(&self.file) else { return (Vec::new(), false) };
            let is_whole = !table.has_unreadable_part;
            (table.into_sorted(), is_whole)
        })
    }
}

fn read(file: &BlobFile, slot: Slot) -> Result<Bytes, StoreError> {
    twice(|| {
        let (values, slots) = (file.open_values()?, [slot]);
        Ok(file.read_run(&*values, &slots)?.next().expect("each slot gives a value"))
    })
}

/// The blob files in a directory. Its list only saves time, since each value is checked against its slot.
pub(super) fn files_in(
    disk: &Arc<dyn Disk>,
    directory: &Path,
) -> Result<Vec<Arc<BlobFile>>, StoreError> {
    if let Ok(list) = BlobList::read(&**disk, directory) {
        let file = |record| BlobFile::new(disk.clone(), directory, record);
        return Ok(list.records.into_iter().map(file).collect());
    }
    let mut files = Vec::new();
    for path in durable::list(&**disk, directory)? {
        let is_slots = path.extension().is_some_and(|it| it == SLOTS);
        let Some(number) = number_of(&path).filter(|_| is_slots) else { continue };
        let size = disk.stat(&path).at(&path)?.len;
        let slot_bytes = guess_slot_bytes(&**disk, &path, size);
        let file = |(first, last)| {
            let record = BlobRecord {
                number,
                first,
                last,
                value_bytes: 0,
                dead_bytes: 0,
                values: FileSum { size: u32::MAX.into(), crc: 0 },
                slots: FileSum { size, crc: 0 },
                slot_bytes,
            };
            BlobFile::new(disk.clone(), directory, record)
        };
        let unbounded = file((Index(1), Index(u64::MAX)));
        files.push(entries_of(&unbounded).map_or(unbounded, file));
    }
    Ok(files)
}

/// The entries of a file's first and last slots, if both match their values. A check covers its id.
fn entries_of(file: &BlobFile) -> Option<(Index, Index)> {
    let (record, slots) =
        (file.record(), file.disk().open(file.slots_path(), OpenMode::Read).ok()?);
    let values_len = file.open_values().ok()?.stat().ok()?.len;
    let index_at = |place: u64| {
        let mut bytes = vec![0; record.slot_bytes];
        durable::read_exact(&*slots, place * record.slot_bytes as u64, &mut bytes).ok()?;
        let slot = file.decode_slots(&bytes).0.pop().filter(|slot| slot.end() <= values_len)?;
        read(file, slot).ok().map(|_| slot.id.index)
    };
    index_at(0).zip(index_at(record.slot_count().checked_sub(1)?))
}

/// Whether a read failed for another reason than bytes that are wrong or gone.
pub(super) fn may_pass(error: &StoreError) -> bool {
    !matches!(error, StoreError::Damaged { .. })
}
