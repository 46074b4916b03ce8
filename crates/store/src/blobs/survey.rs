//! Finds the blob files that the new rows vouch for, so that the donor need not list their values.
//!
//! A row has the id, the length and the check of its blob. So rows that are known to be the donor's say all
//! that its list would. A file is *vouched for* if its slots without old tombstones [add up](Tally) to what those rows
//! refer to among its entries, and what the update has replaced there. So the slots are read beside the rows. Any other file is compared with the donor's list, as if there were no rows.

use std::ops::RangeInclusive;

use tidemark_log::Index;
use tidemark_mutant::mutant;
use tidemark_scheduler::Class;

use super::candidate::Candidate;
use super::tally::{Replaced, Sum, Tally, unreplaced_slots};
use crate::error::StoreError;
use crate::pass::Pass;
use crate::slot::Slot;

/// The files that may serve for the rows at one index, and what those rows say of them.
pub(crate) struct Survey<'a> {
    pub(super) index: Index,
    pub(super) candidates: Vec<Candidate<'a>>,
    pub(super) rows: Option<KnownRows<'a>>,
}

/// For each file of a survey, the sum of the slots that had no tombstones before the update. It is `None` unless the
/// file seems sound, and all of those have checks.
#[derive(Clone)]
pub(crate) struct SlotSums(Vec<Option<Sum>>);

/// The blobs that an update of the rows has met.
pub(crate) struct UpdatedBlobs {
    /// Those of the new rows.
    pub referenced: Tally,
    /// Those of the old rows that it has replaced or deleted. These are its only new tombstones.
    pub replaced: Tally,
}

/// The rows of the new database, if they are here before its values.
pub(super) struct KnownRows<'a> {
    referenced: Tally,
    replaced: Replaced<'a>,
    /// The size of the live values in each file that is vouched for, by the place of its span.
    vouched_bytes: Vec<Option<u64>>,
    /// The live values in the other files that have been linked.
    listed: Tally,
}

impl<'a> Survey<'a> {
    /// What the new rows have applied.
    pub fn index(&self) -> Index {
        self.index
    }

    /// The size of the slots that [`Self::add_up_slots`] reads.
    pub fn slot_bytes(&self) -> u64 {
        self.candidates.iter().map(|it| it.file.record().slots.size).sum()
    }

    /// An empty tally with a span for each file, and for each gap between them.
    pub fn tally(&self) -> Tally {
        let ends = self.candidates.iter().flat_map(|it| [it.file.first() - 1, it.last]);
        let mut ends: Vec<_> = ends.chain([self.index]).filter(|end| *end > Index(0)).collect();
        ends.dedup();
        Tally::new(ends)
    }

    /// Reads all slots, while `is_wanted`. `replaced` has the tombstones from before the update.
    pub fn add_up_slots(
        &self,
        replaced: Replaced<'_>,
        pass: &Pass<'_>,
        is_wanted: &(dyn Fn() -> bool + Sync),
    ) -> Result<SlotSums, StoreError> {
        let add_up = |sums: &mut Vec<_>, (place, candidate): (usize, &Candidate<'_>)| {
            if !is_wanted() {
                return Err(StoreError::donor("the update of the rows has failed"));
            }
            let scheduler = &candidate.catalog.context().config.scheduler;
            scheduler.take(Class::Proof, candidate.file.record().slots.size as usize);
            let slots = unreplaced_slots(&candidate.file, candidate.last, replaced).ok();
            let slots =
                slots.filter(|it| it.iter().all(Slot::has_check) && candidate.seems_sound());
            sums.push((place, slots.map(Sum::of)));
            Ok(())
        };
        let files = self.candidates.iter().enumerate();
        let files = files.map(|it| (it.1.file.record().slots.size, it));
        let mut sums = vec![None; self.candidates.len()];
        for (place, sum) in pass.run_beside(files, Vec::new, add_up)?.concat() {
            sums[place] = sum;
        }
        Ok(SlotSums(sums))
    }

    /// Compares the `slots` with the `blobs` of the update, whose spans are those of [`Self::tally`]. `replaced` has
    /// the tombstones from after it.
    pub fn compare_with_rows(
        &mut self,
        slots: &SlotSums,
        blobs: UpdatedBlobs,
        replaced: Replaced<'a>,
    ) {
        assert_eq!(slots.0.len(), self.candidates.len(), "the sums are of this survey");
        let referenced = blobs.referenced;
        let mut vouched_bytes = vec![None; referenced.sums().len()];
        for (candidate, slots) in self.candidates.iter().zip(&slots.0) {
            let place = referenced.place_of(candidate.last);
            let live = referenced.sums()[place];
            if slots.is_some_and(|it| is_vouched_for(it, live, blobs.replaced.sums()[place])) {
                vouched_bytes[place] = Some(live.bytes);
            }
        }
        let listed = referenced.emptied();
        self.rows = Some(KnownRows { referenced, replaced, vouched_bytes, listed });
    }
}

/// The rows vouch only for a file each of whose `slots` is either `referenced` by them, or newly `replaced`. No two
/// slots have one id, so no blob is both, and those without tombstones are now exactly the rows' blobs.
///
/// A fetch that failed has left Alice's record from a cluster that was since rolled back. Bob's has the same id
/// and length. If only those were compared, his row would be installed over her bytes.
fn is_vouched_for(slots: Sum, referenced: Sum, replaced: Sum) -> bool {
    let expected = referenced.plus(replaced);
    mutant!(VouchWithoutChecks => return slots.has_ids_of(expected));
    slots == expected
}

impl KnownRows<'_> {
    /// The size of the live values in `candidate`, if it is vouched for.
    pub fn vouched_bytes(&self, candidate: &Candidate<'_>) -> Option<u64> {
        self.vouched_bytes[self.referenced.place_of(candidate.last)]
    }

    /// The entries of which no list is needed, in order.
    pub fn settled_entries(&self) -> Vec<RangeInclusive<Index>> {
        let known = self.referenced.sums().iter().zip(&self.vouched_bytes);
        let spans = self.referenced.spans().zip(known);
        let settled = spans.filter(|(_, (sum, vouched))| sum.count == 0 || vouched.is_some());
        settled.map(|(span, _)| span).collect()
    }

    /// Notes values that the donor has listed, and that have been linked. None may have a tombstone.
    pub fn note_listed(&mut self, live: &[Slot]) -> Result<(), StoreError> {
        let (Some(first), Some(last)) = (live.first(), live.last()) else { return Ok(()) };
        let is_live = |id| live.binary_search_by_key(id, |slot| slot.id).is_ok();
        if (self.replaced)(first.id.index, last.id.index)?.iter().any(is_live) {
            return Err(StoreError::damaged(
                "the old state".as_ref(),
                "it has replaced a live value",
            ));
        }
        self.listed.extend(live.iter().copied());
        Ok(())
    }

    /// Whether the value of every row has been vouched for or listed.
    pub fn have_their_values(&self) -> bool {
        let sums = self.referenced.sums().iter().zip(self.listed.sums());
        sums.zip(&self.vouched_bytes).all(|((referenced, listed), vouched)| {
            vouched.is_some() || listed.has_ids_of(*referenced)
        })
    }
}
