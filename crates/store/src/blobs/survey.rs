//! Finds the blob files that the new rows vouch for, so that the donor need not list their values.
//!
//! A row has the id, the length and the check of its blob. So rows that are known to be the donor's say all
//! that its list would. A file is *vouched for* if its slots without tombstones [add up](Tally) to what those rows
//! refer to among its entries. Any other file is compared with the donor's list, as if there were no rows.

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

    /// The size of the slots that [`Self::compare_with_rows`] reads.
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

    /// Takes the [`Self::tally`] of the new rows, and their tombstones. It reads all slots.
    pub fn compare_with_rows(
        &mut self,
        referenced: Tally,
        replaced: Replaced<'a>,
        pass: &Pass<'_>,
    ) -> Result<(), StoreError> {
        let compare = |vouched: &mut Vec<_>, candidate: &Candidate<'_>| {
            let scheduler = &candidate.catalog.context().config.scheduler;
            scheduler.take(Class::Proof, candidate.file.record().slots.size as usize);
            let place = referenced.place_of(candidate.last);
            let live = unreplaced_slots(&candidate.file, candidate.last, replaced).ok();
            let live = live.filter(|it| is_vouched_for(candidate, it, referenced.sums()[place]));
            vouched.extend(live.map(|live| (place, live.iter().map(|it| u64::from(it.len)).sum())));
            Ok(())
        };
        let mut vouched_bytes = vec![None; referenced.sums().len()];
        let files = self.candidates.iter().map(|it| (it.file.record().slots.size, it));
        for (place, bytes) in pass.run(files, Vec::new, compare)?.concat() {
            vouched_bytes[place] = Some(bytes);
        }
        let listed = referenced.emptied();
        self.rows = Some(KnownRows { referenced, replaced, vouched_bytes, listed });
        Ok(())
    }
}

/// The rows vouch only for a sound file whose `live` slots are exactly the blobs that they refer to.
///
/// A fetch that failed has left Alice's record from a cluster that was since rolled back. Bob's has the same id
/// and length. If only those were compared, his row would be installed over her bytes.
fn is_vouched_for(candidate: &Candidate<'_>, live: &[Slot], referenced: Sum) -> bool {
    let sum = Sum::of(live.iter().copied());
    mutant!(VouchWithoutChecks => return sum.has_ids_of(referenced));
    sum == referenced && live.iter().all(Slot::has_check) && candidate.seems_sound()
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
