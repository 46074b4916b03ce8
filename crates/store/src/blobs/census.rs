//! Compares the blobs that a database's rows refer to with those that its blob files hold.
//!
//! Checksums show that each file is as it was written. They cannot show that the files belong together:
//! a list of values that lost some on its way to a backup leaves sound files, and rows without values.
//!
//! One pass [adds up](Tally), for each blob file, the blobs that the rows refer to. Only the files whose own
//! sum differs are compared blob by blob, in further passes.

use std::cell::RefCell;
use std::path::Path;
use std::sync::Arc;

use tidemark_disk::Disk;
use tidemark_kv::ValueId;
use tidemark_log::Index;

use super::file::BlobFile;
use super::list::{BlobList, BlobRecord};
use super::tally::{Replaced, Sum, Tally, unreplaced_slots};
use crate::error::StoreError;
use crate::pass::Pass;
use crate::slot::{NO_CHECK, Slot};

/// One further pass compares files that the rows refer to about this often.
const REFERENCES_PER_PASS: u64 = if cfg!(test) { 64 } else { 4 << 20 };

/// The directory of a database, and the disk on which its blob files can be read.
type Place<'a> = (&'a Arc<dyn Disk>, &'a Path);

/// A blob's id and length.
pub(crate) type Reference = (ValueId, u32);

/// Items that are read from a disk one after the other.
pub(crate) type Stream<'a, T> = Box<dyn Iterator<Item = Result<T, StoreError>> + 'a>;

/// The rows of a database that nobody is writing.
pub(crate) trait Rows {
    /// The blob of each row that has one, in any order.
    fn references(&self) -> Stream<'_, Reference>;

    /// The blobs that have tombstones, in order.
    fn replaced(&self) -> Stream<'_, ValueId>;

    /// Adds the blobs of all rows to an `empty` tally. It also runs `meanwhile`, unless it fails first.
    fn tally(&self, empty: &Tally, meanwhile: &mut dyn FnMut()) -> Result<Tally, StoreError> {
        tally_in_turn(self.references(), empty).inspect(|_| meanwhile())
    }
}

/// Adds `references` to an `empty` tally, on this thread.
pub(crate) fn tally_in_turn(
    references: Stream<'_, Reference>,
    empty: &Tally,
) -> Result<Tally, StoreError> {
    let mut tally = empty.clone();
    for reference in references {
        tally.extend([unchecked(reference?)]);
    }
    Ok(tally)
}

fn unchecked((id, len): Reference) -> Slot {
    Slot::with_check(id, 0, len, NO_CHECK)
}

/// A blob on which the rows and the blob files disagree.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Difference {
    /// A row refers to it, but no file holds it, or it has a tombstone.
    Lacking(Reference),
    /// A file holds it, but it has neither a row nor a tombstone.
    Orphan(ValueId),
}

/// Whether the blob files of `list`, which are in `path`, have a slot for the blob of each row, and a tombstone for
/// every other. `tally_rows` adds the rows to an empty tally. This reads the slots on several threads.
pub(crate) fn files_add_up_to(
    tally_rows: impl FnOnce(&Tally) -> Result<Tally, StoreError>,
    replaced: Replaced<'_>,
    (list, (disk, path)): (&BlobList, Place<'_>),
    pass: &Pass<'_>,
) -> Result<bool, StoreError> {
    let rows = tally_rows(&Tally::new(list.records.iter().map(|record| record.last)))?;
    let compare = |all_agree: &mut bool, record: &BlobRecord| {
        let file = BlobFile::new(disk.clone(), path, *record);
        let held = Sum::of(unreplaced_slots(&file, record.last, replaced)?);
        *all_agree &= held.has_ids_of(rows.sums()[rows.place_of(record.last)]);
        Ok(())
    };
    let agreements =
        pass.run(list.records.iter().map(|it| (it.slots.size, it)), || true, compare)?;
    Ok(!agreements.contains(&false) && rows.sums()[list.records.len()].count == 0)
}

/// Fails unless the blob files of `list` have a slot for the blob of each row. It
/// reads no value.
pub(crate) fn check_rows_have_values(
    rows: &dyn Rows,
    list: &BlobList,
    place: Place<'_>,
) -> Result<(), StoreError> {
    compare_with_slots(rows, list, place, &Err).map(drop)
}

/// Returns the blobs that have neither a row nor a tombstone, and fails if a row has no slot. It passes
/// over a file whose slots are damaged, which a node can repair later.
pub(crate) fn find_orphans(
    rows: &dyn Rows,
    list: &BlobList,
    place: Place<'_>,
) -> Result<Vec<ValueId>, StoreError> {
    compare_with_slots(rows, list, place, &|error| error.into_fault().map(drop))
}

/// Returns the orphans. A file whose slots cannot be read is passed over if `on_bad_slots` allows it.
fn compare_with_slots(
    rows: &dyn Rows,
    list: &BlobList,
    (disk, path): Place<'_>,
    on_bad_slots: &dyn Fn(StoreError) -> Result<(), StoreError>,
) -> Result<Vec<ValueId>, StoreError> {
    let ends: Vec<_> = list.records.iter().map(|record| record.last).collect();
    let (passed_over, mut orphans) = (RefCell::new(Vec::new()), Vec::new());
    let mut held = |place: usize| {
        let file = BlobFile::new(disk.clone(), path, list.records[place]);
        let slots = file.slots().or_else(|error| {
            passed_over.borrow_mut().push(file.ids());
            on_bad_slots(error).map(|()| Vec::new())
        })?;
        let slots = slots.into_iter().filter(|slot| file.ids().contains(&slot.id));
        Ok(slots.map(|slot| (slot.id, slot.len)).collect())
    };
    compare(rows, &ends, &mut held, &mut |difference| {
        match difference {
            Difference::Orphan(id) => orphans.push(id),
            Difference::Lacking((id, _)) => {
                if !passed_over.borrow().iter().any(|ids| ids.contains(&id)) {
                    let detail = format!("a row of revision {} has no value", id.index);
                    return Err(StoreError::damaged(path, detail));
                }
            }
        }
        Ok(())
    })?;
    Ok(orphans)
}

/// Passes each difference to `note`. `ends` has the last entry of each blob file, and `held` lists, in
/// order, the blobs in the file at a place of `ends`.
pub(super) fn compare(
    rows: &dyn Rows,
    ends: &[Index],
    held: &mut dyn FnMut(usize) -> Result<Vec<Reference>, StoreError>,
    note: &mut dyn FnMut(Difference) -> Result<(), StoreError>,
) -> Result<(), StoreError> {
    // The place after the last file stands for the entries beyond it, and holds nothing.
    let mut held = |place| if place < ends.len() { held(place) } else { Ok(Vec::new()) };
    let (mut tombstones, mut live_sums) = (Tombstones::of(rows)?, Ok(Vec::new()));
    let tally = rows.tally(&Tally::new(ends.iter().copied()), &mut || {
        let sum = |place| {
            let live = tombstones.without_replaced(held(place)?)?;
            Ok(Sum::of(live.into_iter().map(unchecked)))
        };
        live_sums = (0..=ends.len()).map(sum).collect::<Result<_, StoreError>>();
    })?;
    let (sums, place_of) = (tally.sums(), |(id, _): Reference| tally.place_of(id.index));
    let live_sums = live_sums?;
    let differing: Vec<_> =
        (0..sums.len()).filter(|place| !live_sums[*place].has_ids_of(sums[*place])).collect();

    let (mut tombstones, mut differing) = (Tombstones::of(rows)?, &differing[..]);
    while !differing.is_empty() {
        let mut count = 0;
        let has_room = |place: &&usize| {
            let before = count;
            count += sums[**place].count;
            before < REFERENCES_PER_PASS
        };
        let places;
        (places, differing) = differing.split_at(differing.iter().take_while(has_room).count());
        let mut referenced = vec![Vec::new(); places.len()];
        for reference in rows.references() {
            let reference = reference?;
            if let Ok(at) = places.binary_search(&place_of(reference)) {
                referenced[at].push(reference);
            }
        }
        for (place, mut referenced) in places.iter().zip(referenced) {
            referenced.sort_unstable();
            let live = tombstones.without_replaced(held(*place)?)?;
            let mut lacking = referenced.iter().filter(|it| live.binary_search(it).is_err());
            lacking.try_for_each(|blob| note(Difference::Lacking(*blob)))?;
            let has_row = |id| referenced.binary_search_by_key(id, |(id, _)| *id).is_ok();
            let mut orphans = live.iter().filter(|(id, _)| !has_row(id));
            orphans.try_for_each(|(id, _)| note(Difference::Orphan(*id)))?;
        }
    }
    Ok(())
}

/// One pass over the tombstones.
struct Tombstones<'a> {
    next: Option<ValueId>,
    rest: Stream<'a, ValueId>,
}

impl<'a> Tombstones<'a> {
    fn of(rows: &'a dyn Rows) -> Result<Self, StoreError> {
        let mut rest = rows.replaced();
        Ok(Self { next: rest.next().transpose()?, rest })
    }

    /// Those of `blobs` that have no tombstone. They are in order, and follow those of the last call.
    fn without_replaced(&mut self, blobs: Vec<Reference>) -> Result<Vec<Reference>, StoreError> {
        let mut live = Vec::new();
        for (id, len) in blobs {
            while self.next.is_some_and(|next| next < id) {
                self.next = self.rest.next().transpose()?;
            }
            if self.next != Some(id) {
                live.push((id, len));
            }
        }
        Ok(live)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    struct Listed(Vec<Reference>, Vec<ValueId>);

    impl Rows for Listed {
        fn references(&self) -> Stream<'_, Reference> {
            Box::new(self.0.iter().copied().map(Ok))
        }

        fn replaced(&self) -> Stream<'_, ValueId> {
            Box::new(self.1.iter().copied().map(Ok))
        }
    }

    #[test]
    fn exactly_the_blobs_on_which_rows_files_and_tombstones_disagree_are_noted() {
        for seed in 0..200 {
            let mut rng = fastrand::Rng::with_seed(seed);
            let (mut rows, mut files) = (Listed(Vec::new(), Vec::new()), vec![Vec::new(); 10]);
            let mut expected = Vec::new();
            for index in 1..550 {
                let id = ValueId { index: Index(index), ordinal: 0 };
                let mut has_row = index <= 500 && rng.bool();
                let (mut is_held, mut is_replaced) = (has_row || rng.bool(), !has_row);
                if rng.u32(..100) == 0 {
                    (has_row, is_held, is_replaced) = (rng.bool(), rng.bool(), rng.bool());
                }
                is_held &= index <= 500;
                rows.0.extend(has_row.then_some((id, 200)));
                rows.1.extend(is_replaced.then_some(id));
                if is_held {
                    files[(index as usize - 1) / 50].push((id, 200));
                }
                match (has_row, is_held && !is_replaced) {
                    (true, false) => expected.push(Difference::Lacking((id, 200))),
                    (false, true) => expected.push(Difference::Orphan(id)),
                    _ => {}
                }
            }
            rng.shuffle(&mut rows.0);
            let ends: Vec<_> = (1..=10).map(|file| Index(50 * file)).collect();
            let mut noted = Vec::new();
            let mut note = |difference| {
                noted.push(difference);
                Ok(())
            };
            compare(&rows, &ends, &mut |place| Ok(files[place].clone()), &mut note).unwrap();
            assert_eq!(noted.len(), expected.len());
            assert!(expected.iter().all(|it| noted.contains(it)));
        }
    }
}
