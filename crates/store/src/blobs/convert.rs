//! Stores the slots of an earlier version as the [migration](crate::migration) reads them.
//!
//! The new blob file has a link to the old `.values` file, so only the slots are written. After a crash, the files
//! that are left are converted. A file that cannot be read whole stays as it is, until the collector repairs it.

use tidemark_disk::OpenMode;
use tidemark_log::Index;

use super::catalog::BlobCatalog;
use super::damage::Fate;
use super::file::BlobFile;
use super::list::{BlobRecord, VALUES, file_name};
use super::writer::BlobWriter;
use crate::error::{At, StoreError};
use crate::files::durable;
use crate::slot::Slot;

/// The list is saved, and the old slots are deleted, once those take this many bytes for each file in the
/// list. That is about as much as the list itself, so a full disk needs little room.
const UNSAVED_BYTES_PER_FILE: u64 = 64;

/// Converts the old files of `catalog`. No collector or flusher may be running.
pub(super) fn convert_all(catalog: &BlobCatalog) -> Result<(), StoreError> {
    let mut old: Vec<_> = catalog.files().iter().cloned().enumerate().collect();
    old.retain(|(_, file)| !file.record().is_converted());
    if !old.is_empty() {
        tracing::info!(files = old.len(), "converting the state to the present format");
    }
    let unsaved_bytes_max = UNSAVED_BYTES_PER_FILE * catalog.files().len() as u64;
    let (mut replaced, mut unsaved_bytes) = (Vec::new(), 0);
    for (at, file) in &old {
        if unsaved_bytes > unsaved_bytes_max {
            finish(catalog, &mut replaced)?;
            unsaved_bytes = 0;
        }
        if let Some(record) = convert(catalog, file)? {
            unsaved_bytes += record.slots.size;
            catalog.replace_files(*at..at + 1, Index(0), || Some(record));
            replaced.push(file.record().number);
        } else {
            catalog.damage().note_damaged(file.record().number, file.values_path());
        }
    }
    finish(catalog, &mut replaced)
}

/// Saves the list, and then deletes the `replaced` files. That frees only their slots.
fn finish(catalog: &BlobCatalog, replaced: &mut Vec<u64>) -> Result<(), StoreError> {
    if !replaced.is_empty() {
        catalog.save_damage()?;
        catalog.save_list()?;
    }
    replaced.drain(..).for_each(|number| catalog.remove_unlisted(number));
    Ok(())
}

/// Writes the blob file that replaces `file`, unless that cannot be opened.
fn convert(catalog: &BlobCatalog, file: &BlobFile) -> Result<Option<BlobRecord>, StoreError> {
    let Ok(slots) = file.slots() else { return Ok(None) };
    let _ = file.open_values().map(|values| values.evict());
    let number = catalog.take_number();
    let written = write(catalog, number, file, &slots);
    written.map(Some).inspect_err(|_| catalog.remove_unlisted(number))
}

fn write(
    catalog: &BlobCatalog,
    number: u64,
    file: &BlobFile,
    slots: &[Slot],
) -> Result<BlobRecord, StoreError> {
    let (disk, old) = (&**catalog.context().disk(), file.record());
    let path = catalog.path().join(file_name(number, VALUES));
    durable::link_or_copy(disk, file.values_path(), &path)?;
    disk.open(&path, OpenMode::Read).and_then(|link| link.sync_all()).at(&path)?;

    let mut writer = BlobWriter::create(disk, catalog.path(), number, &drop)?;
    let mut is_damaged = catalog.damage().is_damaged(old.number);
    for slot in slots {
        is_damaged |= !slot.has_check() && catalog.damage().fate(slot.id) != Some(Fate::Lost);
        writer.add_slot(*slot)?;
    }
    if is_damaged {
        catalog.damage().note_damaged(number, &path);
    }
    let new = writer.finish((old.first, old.last), Some(old.values))?;
    Ok(BlobRecord { value_bytes: old.value_bytes, dead_bytes: old.dead_bytes, ..new })
}
