//! The file `VALUES`, which lists the blob files of a database. It is replaced whole, by a rename.
//!
//! ```text
//! list   = through collected next_number record* !crc32c
//! record = number first last value_bytes dead_bytes (size crc){2} slot_bytes
//! ```
//!
//! Numbers are LEB128, except the last: four little-endian bytes that cover all that comes before.

use std::path::Path;

use prost::encoding::encode_varint;
use tidemark_disk::Disk;
use tidemark_log::Index;
use tidemark_mutant::mutant;

use crate::error::{At, is_bad_data};
use crate::files::checksum::crc32c;
use crate::files::durable;
use crate::migration::{is_slot_size, translate_list};
use crate::parallel::fold_on_threads;
use crate::slot::SLOT_BYTES;
use crate::varint::numbers;
use crate::{FileInfo, StoreError};

pub(crate) const LIST_FILE: &str = "VALUES";
pub(super) const VALUES: &str = "values";
pub(super) const SLOTS: &str = "slots";

/// A node checks the size of every file before it votes. At 2 TB, one thread takes a second for that.
const CHECKING_THREADS_MAX: usize = 8;
const CHECKED_RECORDS_MIN: usize = 1024;

/// The blob files of a database, and the range of snapshots that they are complete for.
#[derive(Debug, Default)]
pub(crate) struct BlobList {
    /// The files hold every blob of the entries up to this index.
    pub(super) through: Index,
    /// Blobs that were replaced up to this index may be gone. Older rows could refer to them.
    pub(super) collected: Index,
    /// No blob file has this number or a higher one.
    pub(super) next_number: u64,
    pub(super) records: Vec<BlobRecord>,
}

/// Describes one blob file. It holds those blobs of the entries from `first` to `last` that have not
/// been collected.
#[derive(Clone, Copy, Debug)]
pub(super) struct BlobRecord {
    pub number: u64,
    pub first: Index,
    pub last: Index,
    /// The total size of its blobs.
    pub value_bytes: u64,
    /// How much of that has been replaced. It is an estimate, because a replay counts some blobs twice. The collector
    /// corrects one that is too high, but may never look at a file whose estimate is too low.
    pub dead_bytes: u64,
    pub values: FileSum,
    pub slots: FileSum,
    /// The size of one of its slots, which depends on the version that wrote it.
    pub slot_bytes: usize,
}

/// The length of a file, and its CRC-32C.
#[derive(Clone, Copy, Debug)]
pub(super) struct FileSum {
    pub size: u64,
    pub crc: u32,
}

pub(super) fn file_name(number: u64, extension: &str) -> String {
    format!("{number:06}.{extension}")
}

/// The number of the blob file that `path` is a part of, if it is one.
pub(super) fn number_of(path: &Path) -> Option<u64> {
    path.extension().filter(|it| *it == VALUES || *it == SLOTS)?;
    path.file_stem()?.to_str()?.parse().ok()
}

impl BlobRecord {
    pub fn live_bytes(&self) -> u64 {
        self.value_bytes.saturating_sub(self.dead_bytes)
    }

    pub fn slot_count(&self) -> u64 {
        self.slots.size / self.slot_bytes as u64
    }

    /// Whether its slots are stored as this version writes them.
    pub fn is_converted(&self) -> bool {
        self.slot_bytes == SLOT_BYTES
    }

    pub fn disk_bytes(&self) -> u64 {
        self.values.size + self.slots.size
    }

    pub fn files(&self) -> [FileInfo; 2] {
        [(VALUES, self.values), (SLOTS, self.slots)].map(|(extension, FileSum { size, crc })| {
            FileInfo { name: file_name(self.number, extension), size, crc }
        })
    }
}

impl BlobList {
    /// The size of all `.slots` files.
    pub fn slot_bytes(&self) -> u64 {
        self.records.iter().map(|it| it.slots.size).sum()
    }

    /// Reads the list in `directory` as it is.
    pub fn read(disk: &dyn Disk, directory: &Path) -> Result<Self, StoreError> {
        let path = directory.join(LIST_FILE);
        let bytes = disk.read(&path).map_err(|error| StoreError::unread(&path, &error))?;
        let list = Self::decode(&bytes).or_else(|| Self::decode(&translate_list(&bytes)?));
        list.ok_or_else(|| StoreError::damaged(&path, "it fails its checksum"))
    }

    /// Loads the list in `directory`, and cuts it back to the rows of `snapshot`.
    pub fn load(disk: &dyn Disk, directory: &Path, snapshot: Index) -> Result<Self, StoreError> {
        let list = Self::read(disk, directory)?;
        mutant!(OpenWithStaleList => return Ok(list.cut_to(snapshot)));
        if snapshot > list.through || snapshot < list.collected {
            let path = directory.join(LIST_FILE);
            return Err(StoreError::damaged(&path, format!("it is not for index {snapshot}")));
        }
        Ok(list.cut_to(snapshot))
    }

    /// The entries after the snapshot will be applied again, and so will their blobs.
    pub(super) fn cut_to(mut self, snapshot: Index) -> Self {
        self.through = snapshot;
        self.records.retain(|record| record.first <= snapshot);
        if let Some(record) = self.records.last_mut().filter(|record| record.last > snapshot) {
            // Only its slots say how much is cut off. The collector reads them, since the file now seems empty.
            record.dead_bytes = record.value_bytes;
            record.last = snapshot;
        }
        self
    }

    /// Adds a file in its place, unless another has some of its entries. Returns whether it did.
    pub(super) fn insert(&mut self, record: BlobRecord) -> bool {
        let at = self.records.partition_point(|other| other.last < record.first);
        let fits = self.records.get(at).is_none_or(|next| record.last < next.first);
        if fits {
            self.records.insert(at, record);
        }
        fits
    }

    /// The files hold every blob of the entries up to this index.
    pub fn through(&self) -> Index {
        self.through
    }

    /// The numbers of the blob files of which a part is missing or short, each with what is wrong.
    pub fn incomplete_files(
        &self,
        disk: &dyn Disk,
        directory: &Path,
    ) -> Result<Vec<(u64, StoreError)>, StoreError> {
        let shares = self.records.chunks(CHECKED_RECORDS_MIN);
        let check = |incomplete: &mut Vec<_>, records| {
            incomplete_among(records, disk, directory).map(|found| incomplete.extend(found))
        };
        let threads = shares.len().min(CHECKING_THREADS_MAX);
        Ok(fold_on_threads(threads, shares, Vec::new, check)?.concat())
    }

    /// Replaces the list on disk. The contents of its blob files must be durable already.
    ///
    /// The directory is synced before the rename as well as after it. Otherwise a power cut could
    /// keep the new list and lose the name of a file that it needs.
    pub fn save(&self, disk: &dyn Disk, directory: &Path) -> Result<(), StoreError> {
        let next = directory.join(format!("{LIST_FILE}.next"));
        durable::write_in_pieces(disk, &next, &self.encode(), durable::WRITE_PIECE_BYTES)?;
        durable::sync_dir(disk, directory)?;
        durable::rename(disk, &next, &directory.join(LIST_FILE))
    }

    pub fn files(&self) -> impl Iterator<Item = FileInfo> {
        self.records.iter().flat_map(BlobRecord::files)
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut out = Vec::new();
        let mut put = |numbers: &[u64]| numbers.iter().for_each(|it| encode_varint(*it, &mut out));
        put(&[self.through.0, self.collected.0, self.next_number]);
        for it in &self.records {
            put(&[it.number, it.first.0, it.last.0, it.value_bytes, it.dead_bytes]);
            put(&[it.values.size, it.values.crc.into(), it.slots.size, it.slots.crc.into()]);
            put(&[it.slot_bytes as u64]);
        }
        out.extend_from_slice(&(!crc32c(&out)).to_le_bytes());
        out
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let (mut bytes, crc) = bytes.split_last_chunk()?;
        if crc32c(bytes) != !u32::from_le_bytes(*crc) {
            return None;
        }
        let [through, collected, next_number] = numbers(&mut bytes)?;
        let mut records = Vec::new();
        while !bytes.is_empty() {
            let [number, first, last, value_bytes, dead_bytes] = numbers(&mut bytes)?;
            let mut sum =
                || numbers(&mut bytes).map(|[size, crc]| FileSum { size, crc: crc as u32 });
            let (first, last, values, slots) = (Index(first), Index(last), sum()?, sum()?);
            let slot_bytes = numbers::<1>(&mut bytes)?[0] as usize;
            if !is_slot_size(slot_bytes) {
                return None;
            }
            records.push(BlobRecord {
                number,
                first,
                last,
                value_bytes,
                dead_bytes,
                values,
                slots,
                slot_bytes,
            });
        }
        Some(Self { through: Index(through), collected: Index(collected), next_number, records })
    }
}

fn incomplete_among(
    records: &[BlobRecord],
    disk: &dyn Disk,
    directory: &Path,
) -> Result<Vec<(u64, StoreError)>, StoreError> {
    let mut incomplete = Vec::new();
    for record in records {
        for FileInfo { name, size, .. } in record.files() {
            let path = directory.join(name);
            let detail = match disk.stat(&path) {
                Ok(found) if found.len >= size => continue,
                Ok(found) => format!("{} of {size} bytes", found.len),
                Err(error) if is_bad_data(&error) => error.to_string(),
                Err(error) => return Err(error).at(&path),
            };
            incomplete.push((record.number, StoreError::damaged(&path, detail)));
        }
    }
    Ok(incomplete)
}
