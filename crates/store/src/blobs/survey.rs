//! Finds the blob files that the new rows vouch for, so that the donor need not list their values.
//!
//! A row has the id, the length and the check of its blob. So rows that are known to be the donor's say all
//! that its list would. A file is *vouched for* if its slots without tombstones [add up](Tally) to what those rows
//! refer to among its entries. Any other file is compared with the donor's list, as if there were no rows.
//!
//! An update may have [skipped](Skipped) old rows. Their files are the node's own, and are kept if their slots
//! match their checksums.

use std::ops::RangeInclusive;

use tidemark_log::Index;
use tidemark_mutant::mutant;
use tidemark_scheduler::Class;

use super::candidate::{Candidate, candidates};
use super::catalog::BlobCatalog;
use super::store::BlobStore;
use super::tally::{Replaced, Sum, Tally, unreplaced_slots};
use crate::error::StoreError;
use crate::parallel::fold_in_parallel;
use crate::slot::Slot;

/// The files that may serve for the rows at one index, and what those rows say of them.
pub(crate) struct Survey<'a> {
    pub(super) index: Index,
    pub(super) candidates: Vec<Candidate<'a>>,
    pub(super) rows: Option<KnownRows<'a>>,
    sound_through: Index,
}

/// The blobs of the rows that an update has compared.
pub(crate) struct RowSums {
    /// Those that the new rows refer to, and those that only the old rows did.
    pub referenced: Tally,
    pub replaced: Tally,
}

/// The rows that an update has not compared, and whose blobs are therefore in no sum.
#[derive(Clone, Copy)]
pub(crate) struct Skipped {
    /// No later entry has put any of them. It is 0 if there are none.
    pub through: Index,
    /// The old rows had applied this entry, and it is within [`Survey::sound_through`].
    pub sound_through: Index,
}

/// The rows of the new database, if they are here before its values.
pub(super) struct KnownRows<'a> {
    referenced: Tally,
    replaced: Replaced<'a>,
    /// The size of the live values in each file that is vouched for, by the place of its span.
    vouched_bytes: Vec<Option<u64>>,
    /// The live values in the other files that have been linked.
    listed: Tally,
    /// How many of the first spans may have values of rows that were skipped.
    uncovered_spans: usize,
}

impl<'a> Survey<'a> {
    pub(super) fn new(mirror: &'a BlobCatalog, held: Option<&'a BlobStore>, index: Index) -> Self {
        let flushed_through = held.map_or(Index(0), BlobStore::flushed_through);
        let files = held.map(|held| held.catalog().files()).unwrap_or_default();
        let candidates = candidates(mirror, held, index);
        let left_out = files.iter().find(|file| !file.record().is_converted());
        let doubtful = candidates.iter().find(|it| !(it.is_of_this_history && it.seems_sound()));
        let ends = left_out.into_iter().chain(doubtful.map(|it| &it.file)).map(|it| it.first() - 1);
        let sound_through = ends.fold(flushed_through, Index::min);
        Self { index, candidates, rows: None, sound_through }
    }

    /// The node's own files serve for all entries up to this one, and nothing is known to be wrong with them.
    pub fn sound_through(&self) -> Index {
        self.sound_through
    }

    /// What the new rows have applied.
    pub fn index(&self) -> Index {
        self.index
    }

    /// An empty tally with a span for each file, and for each gap between them.
    pub fn tally(&self) -> Tally {
        let ends = self.candidates.iter().flat_map(|it| [it.file.first() - 1, it.last]);
        let mut ends: Vec<_> = ends.chain([self.index]).filter(|end| *end > Index(0)).collect();
        ends.dedup();
        Tally::new(ends)
    }

    /// Takes the sums of the new rows, and their tombstones. It reads the slots of each file that those sums cover.
    pub fn compare_with_rows(
        &mut self,
        RowSums { referenced, replaced: newly_replaced }: RowSums,
        skipped: Skipped,
        replaced: Replaced<'a>,
    ) -> Result<(), StoreError> {
        let compare = |vouched: &mut Vec<_>, candidate: &Candidate<'_>| {
            let scheduler = &candidate.catalog.context().config.scheduler;
            scheduler.take(Class::Member, candidate.file.record().slots.size as usize);
            let (file, place) = (&candidate.file, referenced.place_of(candidate.last));
            if file.first() <= skipped.through {
                // Beyond the old rows, a value that has been replaced has no tombstone. Only a list shows that.
                if candidate.last <= skipped.sound_through && file.verified_slot_bytes().is_ok() {
                    let bytes = file.record().live_bytes();
                    vouched.push((place, bytes.saturating_sub(newly_replaced.sums()[place].bytes)));
                }
                return Ok(());
            }
            let live = unreplaced_slots(&candidate.file, candidate.last, replaced).ok();
            let live = live.filter(|it| is_vouched_for(candidate, it, referenced.sums()[place]));
            vouched.extend(live.map(|live| (place, live.iter().map(|it| u64::from(it.len)).sum())));
            Ok(())
        };
        let mut vouched_bytes = vec![None; referenced.sums().len()];
        let uncovered = || referenced.spans().take_while(|span| *span.start() <= skipped.through);
        // Between the node's own files there is no value of its rows.
        for (bytes, span) in vouched_bytes.iter_mut().zip(uncovered()) {
            *bytes = (*span.end() <= skipped.sound_through).then_some(0);
        }
        for candidate in &self.candidates {
            vouched_bytes[referenced.place_of(candidate.last)] = None;
        }
        for (place, bytes) in fold_in_parallel(&self.candidates, Vec::new, compare)?.concat() {
            vouched_bytes[place] = Some(bytes);
        }
        let (listed, uncovered_spans) = (referenced.emptied(), uncovered().count());
        self.rows =
            Some(KnownRows { referenced, replaced, vouched_bytes, listed, uncovered_spans });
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
        let is_settled = |place: usize| {
            let has_no_values =
                place >= self.uncovered_spans && self.referenced.sums()[place].count == 0;
            has_no_values || self.vouched_bytes[place].is_some()
        };
        let spans = self.referenced.spans().enumerate();
        spans.filter(|(place, _)| is_settled(*place)).map(|(_, span)| span).collect()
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

    /// Whether the value of every row has been vouched for or listed, in the spans that the sums cover.
    pub fn have_their_values(&self) -> bool {
        let sums = self.referenced.sums().iter().zip(self.listed.sums());
        sums.zip(&self.vouched_bytes).skip(self.uncovered_spans).all(
            |((referenced, listed), vouched)| vouched.is_some() || listed.has_ids_of(*referenced),
        )
    }
}
