//! The file that says which shelves there are. It is replaced whole, by a rename.
//!
//! ```text
//! list   = through collected next_number record* crc32c
//! record = number first last value_bytes dead_bytes (size crc){2}
//! ```
//!
//! Numbers are LEB128, except the last: four little-endian bytes over all that comes before.

use std::fs;
use std::path::Path;

use prost::encoding::encode_varint;
use tidemark_log::Index;

use crate::checksum::crc32c;
use crate::error::At;
use crate::rocks::layout::numbers;
use crate::{FileInfo, StoreError, directory};

pub(crate) const LIST_FILE: &str = "VALUES";
pub(super) const VALUES: &str = "values";
pub(super) const SLOTS: &str = "slots";

#[derive(Debug, Default)]
pub(crate) struct BlobList {
    /// It serves rows up to this index.
    pub(super) through: Index,
    /// It serves no rows before this index: values that were replaced up to there may be gone.
    pub(super) collected: Index,
    pub(super) next_number: u64,
    pub(super) records: Vec<BlobRecord>,
}

/// One shelf: the values of a range of entries that were not yet dropped.
#[derive(Clone, Copy, Debug)]
pub(super) struct BlobRecord {
    pub number: u64,
    pub first: Index,
    pub last: Index,
    pub value_bytes: u64,
    /// How many of those are replaced. Only an estimate: replay counts some twice.
    pub dead_bytes: u64,
    pub values: FileSum,
    pub slots: FileSum,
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

/// The shelf that a file belongs to.
pub(super) fn number_of(path: &Path) -> Option<u64> {
    path.extension().filter(|it| *it == VALUES || *it == SLOTS)?;
    path.file_stem()?.to_str()?.parse().ok()
}

impl BlobRecord {
    pub fn live_bytes(&self) -> u64 {
        self.value_bytes.saturating_sub(self.dead_bytes)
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
    /// The list in `directory` as far as rows at `flushed` need it, all of whose files are there.
    pub fn load(directory: &Path, flushed: Index) -> Result<Self, StoreError> {
        let path = directory.join(LIST_FILE);
        let list = Self::decode(&fs::read(&path).at(&path)?);
        let mut list = list.ok_or_else(|| StoreError::damaged(&path, "it fails its checksum"))?;
        if !(list.collected..=list.through).contains(&flushed) {
            return Err(StoreError::damaged(&path, format!("it is not for index {flushed}")));
        }
        // Later values will be applied again.
        list.through = flushed;
        list.records.retain(|record| record.first <= flushed);
        if let Some(record) = list.records.last_mut().filter(|record| record.last > flushed) {
            let entries = |from: Index| (record.last.0 - from.0) as f64;
            let share = entries(flushed) / entries(record.first);
            record.dead_bytes += (record.value_bytes as f64 * share) as u64;
            record.last = flushed;
        }
        for FileInfo { name, size, .. } in list.files() {
            let path = directory.join(name);
            let found = fs::metadata(&path).at(&path)?.len();
            if found < size {
                return Err(StoreError::damaged(&path, format!("{found} of {size} bytes")));
            }
        }
        Ok(list)
    }

    /// Its files must be durable, but for their names.
    pub fn save(&self, directory: &Path) -> Result<(), StoreError> {
        let next = directory.join(format!("{LIST_FILE}.next"));
        directory::write(&next, &self.encode())?;
        directory::sync(directory)?;
        directory::rename(&next, &directory.join(LIST_FILE))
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
        }
        out.extend_from_slice(&crc32c(&out).to_le_bytes());
        out
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let (mut bytes, crc) = bytes.split_last_chunk()?;
        if crc32c(bytes) != u32::from_le_bytes(*crc) {
            return None;
        }
        let [through, collected, next_number] = numbers(&mut bytes)?;
        let mut records = Vec::new();
        while !bytes.is_empty() {
            let [number, first, last, value_bytes, dead_bytes] = numbers(&mut bytes)?;
            let mut sum =
                || numbers(&mut bytes).map(|[size, crc]| FileSum { size, crc: crc as u32 });
            let (first, last, values, slots) = (Index(first), Index(last), sum()?, sum()?);
            records.push(BlobRecord {
                number,
                first,
                last,
                value_bytes,
                dead_bytes,
                values,
                slots,
            });
        }
        Some(Self { through: Index(through), collected: Index(collected), next_number, records })
    }
}
