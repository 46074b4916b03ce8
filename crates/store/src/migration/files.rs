//! Recognises the files of earlier versions.

use std::fs;
use std::path::Path;

use tidemark_disk::{Disk, RealDisk};

use super::slots::OLD_SLOT_BYTES;
use crate::error::{At, StoreError};
use crate::files::checksum::{FileInfo, crc32c};
use crate::files::durable;
use crate::varint::{numbers, put};

/// The name of the blob list in version 2. Version 1 had none.
const LIST_FILE: &str = "VALUES";
/// Version 2 dropped values to make room for a transfer, and marked such a state and every copy of it with
/// this file. Its rows may or may not still refer to those values.
pub(crate) const PRUNED_FILE: &str = "PRUNED";

/// Version 1 kept its values in RocksDB's own blob files, as the options that RocksDB saves show.
/// The lack of a blob list would not be enough: a state that lost its list must be rebuilt.
pub(crate) fn is_version_1(database: &Path) -> bool {
    let is_options = |file: &Path| {
        file.file_name().is_some_and(|name| name.as_encoded_bytes().starts_with(b"OPTIONS-"))
    };
    let uses_blob_files = |file: &Path| {
        let options = fs::read(file).unwrap_or_default();
        String::from_utf8_lossy(&options).contains("enable_blob_files=true")
    };
    if database.join(LIST_FILE).exists() {
        return false;
    }
    let files = durable::list(&RealDisk, database).unwrap_or_default();
    files.iter().any(|file| is_options(file) && uses_blob_files(file))
}

/// The version of the state in a backup of version 1, which did not record that.
pub(crate) fn version_of_unversioned_backup(files: &[FileInfo]) -> u32 {
    if files.iter().any(|file| file.name == LIST_FILE) { 2 } else { 1 }
}

/// Version 2 appended to its MANIFEST, so a crash could leave half a record there. RocksDB ignores that.
pub(crate) fn may_have_torn_manifest(database: &Path) -> bool {
    translate_list(&fs::read(database.join(LIST_FILE)).unwrap_or_default()).is_some()
}

/// The present form of a blob list, if it is an intact one of version 2. That had no size of a slot in its
/// records, and did not invert its checksum.
pub(crate) fn translate_list(bytes: &[u8]) -> Option<Vec<u8>> {
    let (mut old, crc) = bytes.split_last_chunk()?;
    if crc32c(old) != u32::from_le_bytes(*crc) {
        return None;
    }
    let mut new = Vec::new();
    put(&mut new, &numbers::<3>(&mut old)?);
    while !old.is_empty() {
        put(&mut new, &numbers::<9>(&mut old)?);
        put(&mut new, &[OLD_SLOT_BYTES as u64]);
    }
    new.extend_from_slice(&(!crc32c(&new)).to_le_bytes());
    Some(new)
}

/// If `database` has the mark [`PRUNED_FILE`], checks that its rows have their values, and removes the mark.
pub(crate) fn settle_pruning(
    disk: &dyn Disk,
    database: &Path,
    check_rows_have_values: impl FnOnce() -> Result<(), StoreError>,
) -> Result<(), StoreError> {
    let mark = database.join(PRUNED_FILE);
    if mark.try_exists().at(&mark)? {
        check_rows_have_values()?;
        disk.remove_file(&mark).at(&mark)?;
    }
    Ok(())
}
