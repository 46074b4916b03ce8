//! Reads the slots that have a CRC-32C in place of a hash.
//!
//! A CRC is linear, so all values of one length that end with their own CRC have the same one. It shows that
//! bytes are undamaged, and not whose they are. So there is one rule: *a CRC is compared only with the bytes
//! that it was written beside, and never leaves this module.*

use std::io;
use std::path::Path;

use tidemark_disk::{Disk, File, OpenMode};
use tidemark_kv::ValueId;
use tidemark_mutant::mutant;

use crate::error::{is_bad_data, is_unreadable, twice};
use crate::files::checksum::crc32c;
use crate::files::durable::read_exact;
use crate::slot::{NO_CHECK, SLOT_BYTES, Slot, number_of, runs};

/// The size of a slot in version 2, whose check had four bytes.
pub(crate) const OLD_SLOT_BYTES: usize = 24;
/// About a page, and a whole number of slots of either size.
const SAMPLE_BYTES: usize = 6 * OLD_SLOT_BYTES * SLOT_BYTES;

/// Whether some version has written slots of this size.
pub(crate) fn is_slot_size(bytes: usize) -> bool {
    [OLD_SLOT_BYTES, SLOT_BYTES].contains(&bytes)
}

/// The size of the slots in a file of `file_bytes` that no list describes. It is the one that puts more slots
/// in order, at the file's two ends. A wrong guess finds no value, and never a wrong one.
pub(crate) fn guess_slot_bytes(disk: &dyn Disk, slots: &Path, file_bytes: u64) -> usize {
    let last = (file_bytes / SAMPLE_BYTES as u64).saturating_sub(1) * SAMPLE_BYTES as u64;
    let mut samples = [[0; 2 * SAMPLE_BYTES]; 2];
    for (offset, sample) in [0, last].into_iter().zip(&mut samples) {
        // What cannot be read stays zero, and counts for neither size.
        let _ = twice(|| disk.open(slots, OpenMode::Read)?.read_at(offset, sample));
    }
    let is_in_order = |[one, next]: &&[Slot; 2]| {
        one.len > 0 && one.id < next.id && one.end() <= next.offset.into()
    };
    let fit = |&slot_bytes: &usize| {
        let slots: Vec<_> =
            samples.as_flattened().chunks_exact(slot_bytes).map(Slot::decode).collect();
        let ordered = slots.array_windows().filter(is_in_order).count();
        (ordered, file_bytes.is_multiple_of(slot_bytes as u64))
    };
    std::cmp::max_by_key(OLD_SLOT_BYTES, SLOT_BYTES, fit)
}

/// Gives each of these neighbouring `slots` that has a CRC the hash of its value in the file `values`, or
/// [`NO_CHECK`] if that fails the CRC. It reads nothing unless there is such a slot.
///
/// No CRC is left after an error either. But a value that could not be read may be intact, so the slots must
/// then not replace those on the disk.
pub(crate) fn translate_slots(
    slots: &mut [Slot],
    disk: &dyn Disk,
    values: &Path,
) -> io::Result<()> {
    let (places, old) = take_crcs(slots);
    if old.is_empty() {
        return Ok(());
    }
    let file = twice(|| disk.open(values, OpenMode::Read))?;
    let (mut places, mut errors) = (places.into_iter(), Vec::new());
    for near in runs(&old) {
        let mut together = hash_run(&*file, near).unwrap_or_default().into_iter();
        for (&slot, at) in near.iter().zip(&mut places) {
            let hashed = together.next().flatten();
            match hashed.map_or_else(|| hash_from_disk(&*file, slot), |it| Ok(Some(it))) {
                Ok(hashed) => slots[at] = hashed.unwrap_or(slots[at]),
                Err(error) => errors.push(error),
            }
        }
    }
    // An error that may pass must not be hidden by one which says that bytes are gone.
    errors.into_iter().min_by_key(|it| is_bad_data(it) && !is_unreadable(it)).map_or(Ok(()), Err)
}

/// Replaces each CRC by [`NO_CHECK`]. Returns the places and the former contents of those slots whose values lie
/// between their neighbours'.
///
/// A bit flips in the offset of Bob's record, which then points at Alice's. Both end with their own CRC, so only
/// the overlap shows it.
fn take_crcs(slots: &mut [Slot]) -> (Vec<usize>, Vec<Slot>) {
    let mut taken = (Vec::new(), Vec::new());
    for at in 0..slots.len() {
        let slot = slots[at];
        if slot.check() > u32::MAX.into() || slot.len == 0 {
            continue;
        }
        let neighbour = |at: usize| slots.get(at).copied().unwrap_or(Slot::NONE);
        if slot.lies_between(neighbour(at.wrapping_sub(1)), neighbour(at + 1)) {
            taken.extend([(at, slot)]);
        }
        slots[at] = Slot::with_check(slot.id, slot.offset, slot.len, NO_CHECK);
    }
    taken
}

/// Reads one of the [`runs`], and hashes each value that has its CRC.
fn hash_run(file: &dyn File, near: &[Slot]) -> io::Result<Vec<Option<Slot>>> {
    let start = near[0].offset;
    let mut bytes = vec![0; (near[near.len() - 1].end() - u64::from(start)) as usize];
    read_exact(file, start.into(), &mut bytes)?;
    let hashed = |slot: &Slot| {
        let value = &bytes[(slot.offset - start) as usize..][..slot.len as usize];
        mutant!(HashDamagedOldValue => return Some(Slot::new(slot.id, slot.offset, value)));
        (crc(slot.id, value) == slot.check()).then(|| Slot::new(slot.id, slot.offset, value))
    };
    Ok(near.iter().map(hashed).collect())
}

/// The bytes on the disk may be better than those in the page cache.
fn hash_from_disk(file: &dyn File, slot: Slot) -> io::Result<Option<Slot>> {
    let _ = file.evict();
    Ok(twice(|| hash_run(file, &[slot]))?[0])
}

pub(crate) fn crc(id: ValueId, value: &[u8]) -> u64 {
    (crc32c(value) ^ crc32c(&number_of(id).to_le_bytes())).into()
}

#[cfg(test)]
mod tests {
    use tidemark_disk::FaultDisk;
    use tidemark_log::Index;

    use super::*;
    use crate::files::durable;

    const LEN: u32 = 4096;

    fn id(number: u32) -> ValueId {
        ValueId { index: Index(u64::from(number) + 1), ordinal: 0 }
    }

    /// All of these have the same CRC.
    fn record(number: u32) -> Vec<u8> {
        let mut value = vec![number as u8; LEN as usize - 4];
        value.extend(crc32c(&value).to_le_bytes());
        value
    }

    #[test]
    fn only_a_value_that_is_intact_and_in_its_own_place_gets_a_hash() {
        let (disk, path) = (FaultDisk::new(1), Path::new("/values"));
        durable::write(&disk, path, &(0..8).flat_map(record).collect::<Vec<_>>()).unwrap();
        let old = |at| Slot::with_check(id(at), at * LEN, LEN, crc(id(at), &record(at)));
        let mut slots: Vec<_> = (0..8).map(old).collect();
        disk.flip_bit(path, u64::from(LEN) + 9).unwrap();
        disk.spoil_sector(path, 3 * u64::from(LEN)).unwrap();
        slots[7].offset = 0;

        assert!(is_unreadable(&translate_slots(&mut slots, &disk, path).unwrap_err()));
        for (at, slot) in (0..).zip(slots) {
            let is_intact = [0, 2, 4, 5].contains(&at);
            assert_eq!([slot.has_check(), slot.matches(&record(at))], [is_intact; 2], "{at}");
        }
    }

    #[test]
    fn the_size_of_a_slot_is_found_although_its_file_is_short_or_has_lost_its_head() {
        let (disk, path) = (FaultDisk::new(1), Path::new("/slots"));
        for slot_bytes in [OLD_SLOT_BYTES, SLOT_BYTES] {
            for (count, cut, zeroed) in [(1, 0, 0), (6, 0, 0), (7, 0, 0), (7, 4, 0), (900, 0, 9000)]
            {
                let mut bytes = Vec::new();
                for at in 0..count {
                    Slot::new(id(at), at * LEN, &record(at)).encode(&mut bytes);
                    bytes.truncate(bytes.len() - SLOT_BYTES + slot_bytes);
                }
                bytes.truncate(bytes.len() - cut);
                bytes[..zeroed].fill(0);
                durable::write(&disk, path, &bytes).unwrap();
                let guess = guess_slot_bytes(&disk, path, bytes.len() as u64);
                assert_eq!(guess, slot_bytes, "{count} slots");
            }
        }
    }
}
