//! Describes blob files that no list names, by reading them.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;

use tidemark_disk::Disk;
use tidemark_log::Index;

use super::catalog::BlobCatalog;
use super::context::BlobContext;
use super::damage::KnownDamage;
use super::list::{BlobList, BlobRecord, FileSum, SLOTS, VALUES, file_name, number_of};
use super::salvage::Salvage;
use crate::error::{StoreError, twice, unless_bad};
use crate::files::checksum::crc32c;
use crate::files::durable;
use crate::migration::guess_slot_bytes;

/// A blob file, from its first intact value to its last.
pub(super) struct Described {
    pub record: BlobRecord,
    pub are_all_slots_intact: bool,
}

/// Makes a list of the blob files in `path`, in place of one that cannot be read.
///
/// After a crash, both the inputs and the output of a rewrite may be there. The inputs have the lower
/// numbers, and are complete, so they are preferred. A file that is left out may still have values that no
/// other has, so the caller must search those.
pub(super) fn list_from_files(
    path: &Path,
    context: &Arc<BlobContext>,
) -> Result<BlobList, StoreError> {
    let mut list = BlobList::default();
    for number in numbers_in(&**context.disk(), path)? {
        if let Some(file) = describe_file(path, number, context)? {
            list.insert(file.record);
        }
    }
    Ok(list)
}

/// The numbers of the blob files of which `path` has a part.
pub(super) fn numbers_in(disk: &dyn Disk, path: &Path) -> Result<BTreeSet<u64>, StoreError> {
    Ok(durable::list(disk, path)?.iter().filter_map(|file| number_of(file)).collect())
}

/// Describes a blob file in `path`, unless it has no intact value.
pub(super) fn describe_file(
    path: &Path,
    number: u64,
    context: &Arc<BlobContext>,
) -> Result<Option<Described>, StoreError> {
    let disk = &**context.disk();
    let sum = |extension, size_max: u64| {
        let file = path.join(file_name(number, extension));
        let bytes = unless_bad(twice(|| disk.read(&file)), &file)?.unwrap_or_default();
        // A file with a bad sector keeps its size, and so fails its checksum.
        let size =
            unless_bad(twice(|| disk.stat(&file)), &file)?.map_or(0, |it| it.len.min(size_max));
        let crc = crc32c(bytes.get(..size as usize).unwrap_or_default());
        Ok::<_, StoreError>(FileSum { size, crc })
    };
    let (slots, slots_path) = (sum(SLOTS, u64::MAX)?, path.join(file_name(number, SLOTS)));
    let mut record = BlobRecord {
        number,
        first: Index(1),
        last: Index(u64::MAX),
        value_bytes: 0,
        dead_bytes: 0,
        values: FileSum { size: u64::MAX, crc: 0 },
        slots,
        slot_bytes: guess_slot_bytes(disk, &slots_path, slots.size),
    };
    let catalog =
        BlobCatalog::new(path, BlobList::default(), KnownDamage::default(), context.clone());
    let slots = Salvage::open(&catalog, &catalog.file_for(record))?.intact_slots()?;
    let are_all_slots_intact = slots.len() as u64 == record.slot_count();
    // The checksum was taken just now, so it must not vouch for a slot that may be corrupt.
    if !are_all_slots_intact {
        record.slots.crc = !record.slots.crc;
    }
    let (Some(first), Some(last)) = (slots.first(), slots.last()) else { return Ok(None) };
    (record.first, record.last) = (first.id.index, last.id.index);
    record.value_bytes = slots.iter().map(|slot| u64::from(slot.len)).sum();
    record.values = sum(VALUES, last.end())?;
    Ok(Some(Described { record, are_all_slots_intact }))
}
