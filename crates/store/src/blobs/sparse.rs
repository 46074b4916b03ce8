//! Writes blob files whose blobs are all zeroes, and whose `.values` files are holes.

use std::fs::File;
use std::path::Path;

use tidemark_disk::RealDisk;
use tidemark_kv::ValueId;
use tidemark_log::Index;

use super::list::{BlobList, BlobRecord, FileSum, VALUES, file_name};
use super::writer::BlobWriter;
use crate::error::{At, StoreError};
use crate::slot::Slot;

/// A blob of zeroes.
#[derive(Clone, Copy, Debug)]
pub struct SparseBlob {
    /// The effect that put it.
    pub id: ValueId,
    /// Its length.
    pub len: usize,
    /// Whether it has been replaced. The caller writes its tombstone.
    pub is_dead: bool,
}

/// A blob file that has been written, and has yet to be listed.
pub struct SparseFile(BlobRecord);

/// Writes a blob file with the size and the checksum of `zeroes`, with `blobs` spread evenly in it.
pub(crate) fn write_file(
    directory: &Path,
    number: u64,
    blobs: &[SparseBlob],
    (zeroes, crc): (&[u8], u32),
) -> Result<SparseFile, StoreError> {
    let (size, path) = (zeroes.len() as u64, directory.join(file_name(number, VALUES)));
    File::create_new(&path).and_then(|file| file.set_len(size)).at(&path)?;

    let value_bytes: u64 = blobs.iter().map(|blob| blob.len as u64).sum();
    assert!(value_bytes <= size, "the blobs fit into their file");
    let mut writer = BlobWriter::create(&RealDisk, directory, number, &drop)?;
    for blob in blobs {
        let offset = writer.value_bytes() * size / value_bytes;
        writer.add_slot(Slot::new(blob.id, offset as u32, &zeroes[..blob.len]))?;
    }
    let entries = (blobs[0].id.index, blobs[blobs.len() - 1].id.index);
    let record = writer.finish(entries, Some(FileSum { size, crc }))?;
    let dead_bytes = blobs.iter().filter(|blob| blob.is_dead).map(|blob| blob.len as u64).sum();
    Ok(SparseFile(BlobRecord { dead_bytes, ..record }))
}

/// Makes `files` the blob files of the entries up to `through`.
pub(crate) fn save_list(
    directory: &Path,
    files: Vec<SparseFile>,
    through: Index,
) -> Result<(), StoreError> {
    let mut records: Vec<_> = files.into_iter().map(|file| file.0).collect();
    records.sort_by_key(|record| record.first);
    let next_number = records.iter().map(|record| record.number + 1).max().unwrap_or(0);
    BlobList { through, next_number, records, ..BlobList::default() }.save(&RealDisk, directory)
}
