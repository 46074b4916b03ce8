//! Describes blob files that nobody writes, because their bytes are computed when they are read.

use std::path::Path;

use tidemark_disk::RealDisk;
use tidemark_kv::ValueId;
use tidemark_log::Index;

use super::list::{BlobList, BlobRecord, FileSum};
use super::zero_hash::check_of_zeroes;
use crate::error::StoreError;
use crate::files::checksum::crc32c;
use crate::slot::{SLOT_BYTES, Slot};

static ZEROES: [u8; 64 << 10] = [0; 64 << 10];

/// A blob of up to 64 KiB of zeroes.
#[derive(Clone, Copy, Debug)]
pub struct ZeroBlob {
    /// The entry that put it.
    pub index: Index,
    /// Where it begins in its `.values` file.
    pub offset: u32,
    /// Its length.
    pub len: u32,
    /// Whether it has been replaced. It then needs a tombstone.
    pub is_dead: bool,
}

impl ZeroBlob {
    /// The size of its part of a `.slots` file.
    pub const SLOT_BYTES: usize = SLOT_BYTES;

    pub(crate) fn id(self) -> ValueId {
        ValueId { index: self.index, ordinal: 0 }
    }

    pub(crate) fn value(self) -> &'static [u8] {
        &ZEROES[..self.len as usize]
    }

    pub(crate) fn check(self) -> u64 {
        check_of_zeroes(self.id(), self.value())
    }

    /// Appends its part of a `.slots` file.
    pub fn put_slot(self, out: &mut Vec<u8>) {
        Slot::with_check(self.id(), self.offset, self.len, self.check()).encode(out);
    }
}

/// A blob file that has yet to be listed.
pub struct BlobFile(BlobRecord);

/// Describes a file of `blobs`, which are sorted. The rest of its `values` is padding, which counts as garbage.
pub(crate) fn describe(number: u64, blobs: &[ZeroBlob], values: (u64, u32)) -> BlobFile {
    let mut slots = Vec::with_capacity(blobs.len() * SLOT_BYTES);
    for blob in blobs {
        blob.put_slot(&mut slots);
    }
    let len = |blob: &ZeroBlob| u64::from(blob.len);
    BlobFile(BlobRecord {
        number,
        first: blobs[0].index,
        last: blobs[blobs.len() - 1].index,
        value_bytes: blobs.iter().map(len).sum(),
        dead_bytes: blobs.iter().filter(|blob| blob.is_dead).map(len).sum(),
        values: FileSum { size: values.0, crc: values.1 },
        slots: FileSum { size: slots.len() as u64, crc: crc32c(&slots) },
        slot_bytes: SLOT_BYTES,
    })
}

/// Makes `files` the blob files of the entries up to `through`.
pub(crate) fn save_list(
    directory: &Path,
    files: Vec<BlobFile>,
    through: Index,
) -> Result<(), StoreError> {
    let mut records: Vec<_> = files.into_iter().map(|file| file.0).collect();
    records.sort_by_key(|record| record.first);
    let next_number = records.iter().map(|record| record.number + 1).max().unwrap_or(0);
    BlobList { through, next_number, records, ..BlobList::default() }.save(&RealDisk, directory)
}
