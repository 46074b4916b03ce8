//! Reads a group's entries, from any thread.
//!
//! The lock is held only to look them up. A record never changes, so the answer is the group as it was then. If a record
//! is gone by the time that it is read, it has been trimmed or carried forward, and the read begins again.

use std::io;
use std::sync::Arc;

use tidemark_log::{Entry, Error, Index, Result};

use crate::GroupId;
use crate::codec::Fields;
use crate::places::{Extent, Places, RECORD_OVERHEAD, Seq};
use crate::state::Shared;
use crate::stream;

/// Records that are at most so far apart are read in one pass.
const GAP_MAX: u64 = 128;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Source {
    Memory,
    Anywhere,
}

impl Shared {
    /// As [`entries`](Self::entries) from anywhere, and it reads ahead.
    pub fn old_entries(
        self: &Arc<Self>,
        id: GroupId,
        (from, through): (Index, Index),
        bytes_max: usize,
    ) -> Result<Vec<Entry>> {
        let shared = self.clone();
        let read = move |from, through, bytes_max| {
            let entries = shared.entries(id, (from, through), bytes_max, Source::Anywhere)?;
            Ok(entries.expect("every record is in memory or written"))
        };
        // The group's last cut, and its extent.
        let look = || {
            let state = self.state.lock();
            let group = state.groups.get(&id)?;
            Some((group.header.last_cut()?, group.terms.base().index, group.terms.last().index))
        };
        if let Some((cut, _, last)) = look().filter(|&(_, base, _)| base < from) {
            let entries =
                self.ahead.entries(((id, cut.seq.0), last), (from, through), bytes_max, &read);
            if look().is_some_and(|now| now.0 == cut) {
                return entries;
            }
        }
        read(from, through, bytes_max)
    }

    /// The part of that range that the group has, as far as `bytes_max` allows, or `None` if `source` lacks some of it.
    ///
    /// It never ends at an entry that cannot be read. A host would take that for the end of the range, and skip the rest.
    pub fn entries(
        &self,
        id: GroupId,
        (from, through): (Index, Index),
        bytes_max: usize,
        source: Source,
    ) -> Result<Option<Vec<Entry>>> {
        loop {
            let state = self.state.lock();
            let Some(group) = state.groups.get(&id) else { return Ok(Some(Vec::new())) };
            let end = through.min(group.terms.last().index) + 1;
            let range = from..end;
            let (extents, terms) =
                (about(group.places.within(range), bytes_max), group.terms.clone());
            let is_cached =
                |it: &Extent| state.stream.cached(it.page().unwrap_or(it.oldest)).is_some();
            if source == Source::Memory && !extents.iter().all(is_cached) {
                return Ok(None);
            }
            drop(state);

            let runs = self.runs_of(&extents, source);
            let error = runs.iter().find_map(|runs| runs.as_ref()?.as_ref().err()).cloned();
            let readable = runs.iter().map_while(|runs| runs.as_ref()?.as_ref().ok());
            let readable = about(readable.flatten().copied(), bytes_max);
            let records = self.records(&seqs_of(&readable).collect::<Vec<_>>(), source);
            if runs.iter().any(Option::is_none) || records.iter().any(Option::is_none) {
                return Ok(None);
            }

            let Some(&Extent { first, .. }) = extents.first() else { return Ok(Some(Vec::new())) };
            let (mut entries, mut bytes) = (Vec::with_capacity(records.len()), 0);
            let mut outcomes = records.into_iter().flatten().chain(error.map(Err));
            let error = loop {
                let (kind, payload) = match outcomes.next() {
                    Some(Ok(record)) => stream::from_record(record),
                    outcome => break outcome.and_then(Result::err),
                };
                bytes += payload.len();
                if bytes > bytes_max && !entries.is_empty() {
                    break None;
                }
                let index = first + entries.len() as u64;
                let term = terms.term(index).expect("the group has this entry");
                entries.push(Entry { index, term, kind, payload });
            };
            match error {
                Some(Error::PrefixTruncated { .. }) => {}
                Some(Error::Damaged { path, offset, cause, .. }) => {
                    let bad = first + entries.len() as u64;
                    return Err(Error::Damaged { from: bad, through: bad, path, offset, cause });
                }
                Some(error) => return Err(error),
                None => {
                    let is_whole = first + entries.len() as u64 == end;
                    assert!(is_whole || bytes_max < usize::MAX, "only its limit ends a read early");
                    return Ok(Some(entries));
                }
            }
        }
    }

    /// The runs of each extent.
    pub fn runs_of(&self, extents: &[Extent], source: Source) -> Vec<Option<Result<Vec<Extent>>>> {
        let pages: Vec<_> = extents.iter().filter_map(Extent::page).collect();
        let mut pages = self.records(&pages, source).into_iter();
        let runs = |extent: &Extent| match extent.page() {
            Some(_) => Some(pages.next()??.and_then(|page| self.runs_in(&page, extent))),
            None => Some(Ok(vec![*extent])),
        };
        extents.iter().map(runs).collect()
    }

    fn runs_in(&self, page: &Entry, extent: &Extent) -> Result<Vec<Extent>> {
        let places = Places::decode(&mut Fields(&page.payload), page.index).unwrap_or_default();
        let runs: Vec<_> = places.within(extent.first..extent.end()).collect();
        let is_sound = |run: &Extent| run.page().is_none() && run.oldest >= extent.oldest;
        if runs.iter().all(is_sound)
            && runs.iter().map(|run| run.count).sum::<u32>() == extent.count
        {
            return Ok(runs);
        }
        let cause = Arc::new(io::Error::other(format!("record {} is no page", page.index)));
        Err(Error::Io { action: "read", path: self.stream.config().dir.clone(), cause })
    }

    /// The records with these numbers, in the same order. Each part of the disk is read once.
    pub fn records(&self, seqs: &[Seq], source: Source) -> Vec<Option<Result<Entry>>> {
        if seqs.is_empty() {
            return Vec::new();
        }
        let state = self.state.lock();
        let mut records: Vec<_> =
            seqs.iter().map(|&seq| state.stream.cached(seq).map(Ok)).collect();
        drop(state);
        if source == Source::Memory {
            return records;
        }
        let mut wanted: Vec<_> = (0..seqs.len()).filter(|&at| records[at].is_none()).collect();
        wanted.sort_by_key(|&at| seqs[at]);
        // A page that a move has split is wanted twice.
        let are_close = |&a: &usize, &b: &usize| (1..=GAP_MAX).contains(&(seqs[b].0 - seqs[a].0));
        for places in wanted.chunk_by(are_close) {
            let close: Vec<_> = places.iter().map(|&at| seqs[at]).collect();
            let mut done = 0;
            while done < close.len() {
                let outcomes = match self.reader.entries_at(&close[done..]) {
                    Ok(read) => read.into_iter().map(Ok).collect(),
                    Err(error) => vec![Err(error)],
                };
                for outcome in outcomes {
                    records[places[done]] = Some(outcome);
                    done += 1;
                }
            }
        }
        records
    }
}

pub(crate) fn seqs_of(runs: &[Extent]) -> impl Iterator<Item = Seq> {
    runs.iter().flat_map(|run| (0..run.count).map(|number| run.oldest + number.into()))
}

/// The first entries of `extents`: those that should fit into `bytes_max`, and one more.
fn about(extents: impl Iterator<Item = Extent>, bytes_max: usize) -> Vec<Extent> {
    let (mut chosen, mut left) = (Vec::new(), bytes_max as u64);
    for extent in extents {
        let count = u64::from(extent.count);
        // Empty entries count for a byte, so that their number has a limit too.
        let size = (u64::from(extent.bytes) / count).saturating_sub(RECORD_OVERHEAD).max(1);
        if left / size < count {
            chosen.extend(extent.within(&(extent.first..extent.first + (left / size + 1))));
            break;
        }
        left -= size * count;
        chosen.push(extent);
    }
    chosen
}
