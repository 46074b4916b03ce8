//! Turns `--until` into a base and a last entry.

use std::ops::Range;

use tidemark_core::archive::{Base, Manifest, Span, Stretch};
use tidemark_kv::{Effects, MarkTime};
use tidemark_log::Index;

use crate::archive::Archive;
use crate::error::ArchiveError;
use crate::until::{Until, time_of};

/// The clocks of a leader and of the taker of a base may differ by this much.
const CLOCK_ERROR_MILLIS: u64 = 60_000;
/// A time may lack the writes of so long before it.
const GRAIN_MILLIS: u64 = 100;
/// A mark that is further ahead of its successors than this is plainly wrong, and makes no time ambiguous.
const OVERLAP_MILLIS_MAX: u64 = 24 * 60 * 60 * 1000;
/// An error names so many of the stretches that can be restored.
const NAMED_STRETCHES_MAX: usize = 4;

/// A state that an archive can give.
#[derive(Clone, Debug)]
pub struct Target {
    /// Where it begins.
    pub base: Base,
    /// The last entry that it has applied.
    pub index: Index,
    /// A time by which its base had been taken, in milliseconds since 1970. One fast clock does not put it into the future.
    pub millis: u64,
    /// What its base lacks, if [`Archive::build`] has found no whole one.
    pub lack_of_values: Option<String>,
    /// The spans that follow the base.
    pub(crate) spans: Vec<Span>,
}

impl Target {
    /// The best way to that entry, if the manifest has any.
    pub(crate) fn of(manifest: &Manifest, index: Index) -> Option<Self> {
        let base = *manifest.base_for(index).filter(|_| index.0 > 0)?;
        let before = manifest.bases.iter().take_while(|it| **it != base).last();
        let other_clock = manifest.last_mark().max(before.map(|it| it.millis));
        let millis = other_clock.map_or(base.millis, |it| it.min(base.millis));
        let spans = manifest.spans_after(&base).to_vec();
        Some(Self { base, index, millis, lack_of_values: None, spans })
    }
}

impl Archive {
    /// How to get the state as of `until`, or else the last that there is.
    pub fn target(
        &self,
        manifest: &Manifest,
        until: Option<Until>,
    ) -> Result<Target, ArchiveError> {
        let stretches = manifest.stretches();
        let index = match until {
            None => stretches.last().map(|it| it.last),
            Some(Until::Revision(revision)) => Some(Index(revision)),
            Some(Until::Time(millis)) => {
                let stretch = stretches
                    .iter()
                    .rfind(|it| (it.first_millis..=it.last_millis).contains(&millis));
                stretch.map(|it| self.index_at(manifest, it, millis)).transpose()?
            }
        };
        index.and_then(|it| Target::of(manifest, it)).ok_or_else(|| not_covered(until, &stretches))
    }

    /// The last entry that is known to have been committed by the time `millis`.
    fn index_at(
        &self,
        manifest: &Manifest,
        stretch: &Stretch,
        millis: u64,
    ) -> Result<Index, ArchiveError> {
        let mut mark = None;
        self.find_mark(&manifest.spans, stretch, millis, &mut mark)?;
        // Before the first right mark, the nearest may be one of a wrong clock.
        mark.take_if(|it| it.millis.saturating_add(CLOCK_ERROR_MILLIS) < stretch.first_millis);
        let bases = manifest.bases.iter().map(|it| (it.index, it.millis));
        let bases = bases.filter(|it| it.0 == stretch.first || !manifest.has_entry(it.0));
        let dates = bases.chain(mark.map(|it| (Index(it.through), it.millis)));
        let dates: Vec<_> =
            dates.filter(|it| (stretch.first..=stretch.last).contains(&it.0)).collect();
        let known = dates.iter().filter(|it| it.1 <= millis).map(|it| it.0).max();
        let entries = stretch.first..known.unwrap_or(stretch.first);
        if let Some(MarkTime { through, .. }) =
            self.mark_beyond(&manifest.spans, &entries, millis)?
        {
            return Err(ArchiveError::Refused(format!(
                "the leaders' clocks disagree about {}: revision {through} is dated after it, and the later revision \
                 {} before it. Give a revision",
                time_of(millis),
                entries.end.0
            )));
        }
        let is_dated = |known| {
            // Two backups have one sale between them, and nothing says when that was made.
            let was_last = dates.iter().any(|it| it.0 == known && millis <= it.1 + GRAIN_MILLIS);
            Ok(was_last || self.is_followed_by_marks(&manifest.spans, known, stretch.last)?)
        };
        let dated = known.map(|it| is_dated(it).map(|is| is.then_some(it)));
        dated.transpose().map(Option::flatten).and_then(|dated: Option<Index>| {
            dated.ok_or_else(|| {
                ArchiveError::Refused(format!(
                    "the archive does not cover {}: no leader with --archive was marking the writes then. Give a revision",
                    time_of(millis)
                ))
            })
        })
    }

    /// A mark that dates one of these `entries` after the time `millis`.
    ///
    /// Keys are deleted at noon, and then a member leads whose clock is a minute slow. Its marks would bring that delete into 11:59:30.
    fn mark_beyond(
        &self,
        spans: &[Span],
        entries: &Range<Index>,
        millis: u64,
    ) -> Result<Option<MarkTime>, ArchiveError> {
        let later = millis + 1..millis.saturating_add(OVERLAP_MILLIS_MAX);
        let may_have = |span: &&Span| {
            let is_later =
                span.times.is_some_and(|it| it.latest >= later.start && it.earliest < later.end);
            is_later && span.last.index > entries.start && span.first <= entries.end
        };
        for span in spans.iter().filter(may_have) {
            let found = if span.depth > 0 {
                self.mark_beyond(&self.page(span)?, entries, millis)?
            } else {
                let is_it = |it: &MarkTime| {
                    later.contains(&it.millis) && entries.contains(&Index(it.through))
                };
                self.run(span)?.iter().filter_map(MarkTime::of).find(is_it)
            };
            if found.is_some() {
                return Ok(found);
            }
        }
        Ok(None)
    }

    /// Whether the runs lead from `known` to a later mark, and each leader that wrote in between has recorded times.
    ///
    /// One without `--archive` leads for an hour. A time within that hour would give the ledger from before it.
    fn is_followed_by_marks(
        &self,
        spans: &[Span],
        known: Index,
        last: Index,
    ) -> Result<bool, ArchiveError> {
        let (mut marked_term, mut unmarked_term) = (None, None);
        let mut next = known + 1;
        for run in self.walk(spans, known + 1..=last) {
            for entry in self.run(&run?)?.iter().filter(|it| it.index > known) {
                if entry.index != next || unmarked_term.is_some_and(|it| it != entry.term) {
                    return Ok(false);
                }
                next = entry.index + 1;
                if let Some(mark) = MarkTime::of(entry) {
                    if mark.through > known.0 {
                        return Ok(true);
                    }
                    (marked_term, unmarked_term) = (Some(entry.term), None);
                } else if marked_term != Some(entry.term)
                    && Effects::of(entry).on_keys().next().is_some()
                {
                    unmarked_term = Some(entry.term);
                }
            }
        }
        Ok(false)
    }

    /// Finds the mark whose time is nearest below `millis`.
    ///
    /// That is not the last mark below it, since one leader's clock may have been wrong. The marks of a leader that took
    /// the year for 1970 would bring in writes of any age.
    fn find_mark(
        &self,
        spans: &[Span],
        stretch: &Stretch,
        millis: u64,
        best: &mut Option<MarkTime>,
    ) -> Result<(), ArchiveError> {
        let is_within = |it: &&Span| it.last.index > stretch.first && it.first <= stretch.last;
        let bound = |span: &Span| {
            let times = span.times.filter(|it| it.earliest <= millis)?;
            Some((times.latest.min(millis), span.last.index.0))
        };
        let mut spans: Vec<_> =
            spans.iter().filter(is_within).filter_map(|it| Some((bound(it)?, it))).collect();
        spans.sort_by_key(|(bound, _)| *bound);
        let rank = |mark: &MarkTime| (mark.millis, mark.through);
        for (bound, span) in spans.into_iter().rev() {
            if best.as_ref().is_some_and(|it| rank(it) >= bound) {
                break;
            }
            if span.depth > 0 {
                self.find_mark(&self.page(span)?, stretch, millis, best)?;
            } else {
                let entries = self.run(span)?;
                let marks =
                    entries.iter().filter_map(MarkTime::of).filter(|it| it.millis <= millis);
                *best = marks.chain(best.take()).max_by_key(rank);
            }
        }
        Ok(())
    }
}

fn not_covered(until: Option<Until>, stretches: &[Stretch]) -> ArchiveError {
    let Some(until) = until.filter(|_| !stretches.is_empty()) else {
        return ArchiveError::Refused(
            "the archive has nothing to restore yet, since its first base is not whole".to_owned(),
        );
    };
    let is_earlier = |it: &Stretch| match until {
        Until::Revision(revision) => it.last.0 < revision,
        Until::Time(millis) => it.last_millis < millis,
    };
    let near = stretches.partition_point(is_earlier).saturating_sub(NAMED_STRETCHES_MAX / 2);
    let describe = |it: &Stretch| {
        let times = [it.first_millis, it.last_millis].map(time_of);
        format!("revisions {} to {}, from {} to {}", it.first.0, it.last.0, times[0], times[1])
    };
    let named: Vec<_> = stretches[near..].iter().take(NAMED_STRETCHES_MAX).map(describe).collect();
    let advice = if stretches.iter().all(is_earlier) {
        ". For all that it has, leave out --until"
    } else {
        ""
    };
    ArchiveError::Refused(format!(
        "the archive does not cover {until}. It has {}{advice}",
        named.join(", and ")
    ))
}
