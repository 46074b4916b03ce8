//! The state of one group, and how it is restored from its header after a loss. It does no I/O.

use std::time::Duration;

use tidemark_log::{Index, Loss, Meta, Position, Terms, Verdict};

use crate::codec::{Fields, Put};
use crate::places::{Extent, Places, Seq};

/// The extent of a loss that is not known.
pub(crate) const UNBOUNDED: u64 = u64::MAX;

/// When something was submitted. A sequence number alone would not do, since those of a lost tail are used again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Stamp {
    /// The number of the open, which only ever rises.
    pub session: u64,
    pub seq: Seq,
}

/// What a group must not forget, even if the stream loses its tail.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Header {
    /// When it last changed.
    pub stamp: Stamp,
    /// The last session in which the host has opened the group, and so has seen its verdict.
    pub opened_in: u64,
    /// The machine's uptime when the host closed the group, if it did so in that session.
    pub closed_at: Option<Duration>,
    /// After a loss that the host has yet to see: no lost entry lies beyond this index. It may be [`UNBOUNDED`].
    pub lost_through: Option<u64>,
    pub meta: Meta,
    pub base: Position,
    /// When entries were cut off, and from which index. Both rise. A creation or a reset cuts from 0.
    cuts: Vec<(Stamp, Index)>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct GroupState {
    pub header: Header,
    pub terms: Terms,
    pub places: Places,
    pub commit: Position,
}

impl Header {
    pub fn last_cut(&self) -> Option<Stamp> {
        self.cuts.last().map(|cut| cut.0)
    }

    fn note_cut(&mut self, stamp: Stamp, from: Index) {
        self.cuts.retain(|cut| cut.1 < from);
        self.cuts.push((stamp, from));
    }

    /// Its copy for the vote log, whose group ends at `last`. Unless it has a mark, that says how far the group had come.
    ///
    /// The vote log does not wait for the stream. A host submits entry 10, and saves that it has caught up. The stream loses its
    /// end before it has synced that entry. If the mark did not reach 10, the host would believe the save without the entry.
    pub fn copy_at(&self, last: Index) -> Self {
        Self { lost_through: self.lost_through.or(Some(last.0)), ..self.clone() }
    }

    /// Takes that index out of a copy. A true mark is stamped by a session in which the group has not been opened.
    pub fn take_reached(&mut self) -> u64 {
        self.lost_through.take_if(|_| self.opened_in == self.stamp.session).unwrap_or(0)
    }

    pub fn encode(&self, to: &mut Vec<u8>) {
        put_stamp(to, self.stamp);
        to.number(self.opened_in);
        to.option(self.closed_at.map(|it| it.as_millis() as u64));
        to.option(self.lost_through);
        to.meta(&self.meta);
        to.position(self.base);
        to.number(self.cuts.len() as u64);
        for &(stamp, from) in &self.cuts {
            put_stamp(to, stamp);
            to.number(from.0);
        }
    }

    pub fn decode(from: &mut Fields) -> Option<Self> {
        Some(Self {
            stamp: take_stamp(from)?,
            opened_in: from.counter()?,
            closed_at: from.option()?.map(Duration::from_millis),
            lost_through: from.option()?,
            meta: from.meta()?,
            base: from.position()?,
            cuts: from.list(|from| Some((take_stamp(from)?, from.index()?)))?,
        })
    }
}

impl GroupState {
    pub fn append(&mut self, last: Position, run: Extent) {
        self.terms.push(last);
        self.places.push(run);
    }

    pub fn truncate_suffix(&mut self, stamp: Stamp, from: Index) {
        self.terms.truncate_suffix(from);
        self.places.keep(Index(0)..from);
        self.header.note_cut(stamp, from);
        if from <= self.commit.index {
            self.commit = Position::default();
        }
    }

    pub fn reset(&mut self, stamp: Stamp, base: Position) {
        (self.terms, self.header.base) = (Terms::new(base), base);
        (self.places, self.commit) = Default::default();
        self.header.note_cut(stamp, Index(0));
    }

    pub fn truncate_prefix(&mut self, through: Index) {
        self.terms.truncate_prefix(through);
        self.header.base = self.terms.base();
        let first = self.header.base.index + 1;
        self.places.keep(first..Index(u64::MAX));
        // The last cut that leaves nothing above the base says all that the earlier ones do.
        let below = self.header.cuts.partition_point(|cut| cut.1 <= first);
        self.header.cuts.drain(..below.saturating_sub(1));
    }

    /// Takes over a later header, and keeps only the entries that the group still had at its time.
    ///
    /// A new leader replaces entry 10, and the host records that 10 is committed. The tail is lost. If only the record came
    /// back and not the cut, the host would apply the old leader's entry 10.
    pub fn restore(&mut self, later: Header) {
        if later.stamp <= self.header.stamp {
            return;
        }
        let missed = later.cuts.iter().find(|cut| cut.0 > self.header.stamp);
        let end = missed.map_or(Index(u64::MAX), |cut| cut.1).min(self.terms.last().index + 1);
        if self.terms.base().index <= later.base.index && later.base.index + 1 < end {
            self.truncate_suffix(later.stamp, end);
            self.truncate_prefix(later.base.index);
        } else {
            self.reset(later.stamp, later.base);
        }
        self.header = Header { base: self.terms.base(), ..later };
    }

    /// About how large its summary is.
    pub fn summary_bytes(&self) -> u64 {
        let parts = self.places.iter().len() + self.terms.ends().len() + self.header.cuts.len();
        (32 + self.header.meta.host.len() + 10 * parts) as u64
    }

    /// The pages that a truncation may have cut into. Their sizes are only estimates.
    pub fn cut_pages(&self) -> impl Iterator<Item = Extent> + use<> {
        let first = self.places.page_at(self.header.base.index + 1);
        let cut = self.header.cuts.last().and_then(|cut| cut.1.0.checked_sub(1));
        let before_cut = cut.and_then(|index| self.places.page_at(Index(index)));
        first.into_iter().chain(before_cut.filter(|it| Some(*it) != first))
    }

    pub fn verdict(&self) -> Option<Verdict> {
        self.header.lost_through.map(|index| {
            // A host saves a term before it appends in it.
            let term = self.header.meta.term.max(self.terms.last().term);
            possibly_lost((index != UNBOUNDED).then_some(Position { term, index: Index(index) }))
        })
    }

    /// The first entry that may lie at or before the stream's `base`, and so be gone.
    pub fn first_missing(&self, base: Seq) -> Option<Index> {
        self.places.oldest().filter(|&oldest| oldest <= base)?;
        self.places.iter().find(|it| it.oldest <= base).map(|it| it.first)
    }

    pub fn encode(&self, to: &mut Vec<u8>) {
        self.header.encode(to);
        to.position(self.commit);
        to.number(self.terms.ends().len() as u64);
        self.terms.ends().iter().for_each(|&end| to.position(end));
        self.places.encode(to);
    }

    /// Decodes a summary in the record `at`.
    pub fn decode(from: &mut Fields, at: Seq) -> Option<Self> {
        let (header, commit) = (Header::decode(from)?, from.position()?);
        let mut terms = Terms::new(header.base);
        for end in from.list(Fields::position)? {
            let before = terms.last();
            (end.index > before.index && end.term >= before.term).then(|| terms.push(end))?;
        }
        let (places, first) = (Places::decode(from, at)?, header.base.index + 1);
        let fits = places.iter().next().is_none_or(|it| it.first == first)
            && places.end().unwrap_or(first) == terms.last().index + 1;
        fits.then_some(Self { header, terms, places, commit })
    }
}

pub(crate) fn possibly_lost(exact_mark: Option<Position>) -> Verdict {
    let (reason, synced_mark) = (Loss::SharedLog, Position::default());
    Verdict::PossiblyLost { reason, exact_mark, synced_mark, ended_below_synced_mark: true }
}

fn put_stamp(to: &mut Vec<u8>, stamp: Stamp) {
    to.number(stamp.session);
    to.number(stamp.seq.0);
}

fn take_stamp(from: &mut Fields) -> Option<Stamp> {
    Some(Stamp { session: from.counter()?, seq: from.index()? })
}
