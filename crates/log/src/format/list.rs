//! The list of segments, which alone says what is in the log. A file that it does not name is free.
//!
//! ```text
//! epoch u64 | relaxed u8 | closed u8 | mark 16 | base 16
//! count u32 | last position of each term 16 ...
//! count u32 | sealed segment (number u64 | salt u64 | last index u64 | end offset u32) ...
//! count u32 | open segment (number u64 | salt u64) ...
//! waits for the ack mark u8
//! count u32 | kept segment (number u64 | salt u64 | last index u64 | 3 flags u8) ...
//! after a repair of damage: mark before it 16 | is exact u8
//! ```

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use bytes::BufMut;

use super::frame::{self, Fields};
use super::{OFFSET_MAX, Salt, head};
use crate::layout::{self, SEGMENT_NUMBER_MAX};
use crate::{Index, Mode, Position, Terms};

pub(crate) const MAGIC: frame::Magic = b"TDMKlist";

/// One use of one file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct SegmentId {
    pub number: u64,
    pub salt: Salt,
}

/// A segment with at least one entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Segment {
    pub id: SegmentId,
    pub first: Index,
    pub last: Index,
    /// Its entries lie before this offset. After a suffix truncation, so do records that no longer
    /// count.
    pub end: u64,
}

/// A segment from which a repair has taken entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Kept {
    pub id: SegmentId,
    /// Its records beyond this had been truncated before the repair.
    pub last: Index,
    /// If not, the list was lost: the salt in `id` is only a name, and the true one is in the file.
    pub was_listed: bool,
    /// The file is not yet in `cut-off/`, so only this record keeps the log from reusing it.
    pub is_in_place: bool,
    /// The log has gone on without those entries, so a salvage must not bring them back.
    pub is_abandoned: bool,
}

impl Kept {
    pub fn new(id: SegmentId, last: Index) -> Self {
        Self { id, last, was_listed: true, is_in_place: true, is_abandoned: false }
    }

    /// Whether the list must go on naming it.
    pub fn is_needed(&self) -> bool {
        self.is_in_place || !self.is_abandoned
    }

    pub fn cut_off_path(&self, dir: &Path) -> PathBuf {
        dir.join(layout::CUT_OFF).join(layout::cut_off_name(self.id.number, self.id.salt.0))
    }
}

/// Notes that the log no longer needs the entries in the `kept` segments, and returns those that it did.
pub(crate) fn abandon(kept: &mut Vec<Kept>) -> Vec<SegmentId> {
    let abandoned = kept.iter().filter(|kept| kept.was_listed && !kept.is_abandoned);
    let abandoned = abandoned.map(|kept| kept.id).collect();
    for kept in kept.iter_mut() {
        kept.is_abandoned = true;
    }
    kept.retain(Kept::is_needed);
    abandoned
}

/// How far a log had reached before damage took its end. A repair lowers every mark, and a later
/// salvage would otherwise report the shortened log as whole.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct LostEnd {
    pub mark: Position,
    /// If not, the log may have gone further.
    pub is_exact: bool,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct List {
    /// Rises whenever the marks may fall: at every open, suffix truncation and reset.
    pub epoch: u64,
    /// The mode in which the log was last opened.
    pub mode: Mode,
    /// Whether it then reported entries as durable only once the ack mark covered them. A list from
    /// before this was recorded says no.
    pub waits_for_ack_mark: bool,
    /// The log was closed cleanly, so that `mark` is exact.
    pub closed: bool,
    /// The log was durable this far.
    pub mark: Position,
    /// The base, and the terms of the sealed segments.
    pub terms: Terms,
    /// Segments that are durable and will never grow.
    pub sealed: Vec<Segment>,
    /// The segments that follow, in order. Only a scan can tell how far they were used.
    pub open: Vec<SegmentId>,
    /// The segments with entries that repairs have cut off.
    pub kept: Vec<Kept>,
    /// It is kept until the log goes on with other entries.
    pub lost_end: Option<LostEnd>,
}

impl List {
    /// The most that a list with so many terms and segments can take when it is encoded.
    pub fn len_max(terms: usize, segments: usize) -> usize {
        76 + 16 * terms + 28 * segments
    }

    pub fn encode(&self) -> Vec<u8> {
        let put_id = |body: &mut Vec<u8>, id: SegmentId| {
            body.put_u64_le(id.number);
            body.put_u64_le(id.salt.0);
        };
        let mut body = Vec::new();
        body.put_u64_le(self.epoch);
        body.put_u8((self.mode == Mode::Relaxed).into());
        body.put_u8(self.closed.into());
        frame::put_position(&mut body, self.mark);
        frame::put_position(&mut body, self.terms.base());
        body.put_u32_le(self.terms.ends().len() as u32);
        for &end in self.terms.ends() {
            frame::put_position(&mut body, end);
        }
        body.put_u32_le(self.sealed.len() as u32);
        for segment in &self.sealed {
            put_id(&mut body, segment.id);
            body.put_u64_le(segment.last.0);
            body.put_u32_le(segment.end as u32);
        }
        body.put_u32_le(self.open.len() as u32);
        for &id in &self.open {
            put_id(&mut body, id);
        }
        body.put_u8(self.waits_for_ack_mark.into());
        body.put_u32_le(self.kept.len() as u32);
        for kept in &self.kept {
            put_id(&mut body, kept.id);
            body.put_u64_le(kept.last.0);
            body.extend([kept.was_listed, kept.is_in_place, kept.is_abandoned].map(u8::from));
        }
        if let Some(end) = self.lost_end {
            frame::put_position(&mut body, end.mark);
            body.put_u8(end.is_exact.into());
        }
        let segments = self.sealed.len() + self.open.len() + self.kept.len();
        assert!(body.len() <= Self::len_max(self.terms.ends().len(), segments));
        body
    }

    pub fn decode(mut fields: Fields<'_>) -> Option<Self> {
        let mut numbers = BTreeSet::new();
        let mut take_id = |fields: &mut Fields<'_>| {
            let id = SegmentId { number: fields.u64()?, salt: Salt(fields.u64()?) };
            (id.number <= SEGMENT_NUMBER_MAX && numbers.insert(id.number)).then_some(id)
        };
        let epoch = fields.counter()?;
        let mode = if fields.flag()? { Mode::Relaxed } else { Mode::Strict };
        let (closed, mark) = (fields.flag()?, fields.position()?);
        let mut terms = Terms::new(fields.position()?);
        for _ in 0..fields.u32()? {
            let last = terms.last();
            terms.push(fields.position().filter(|end| end.index > last.index && *end > last)?);
        }
        let (mut sealed, mut first) = (Vec::new(), terms.base().index + 1);
        for _ in 0..fields.u32()? {
            let id = take_id(&mut fields)?;
            let last = fields.counter().map(Index).filter(|&last| last >= first)?;
            let end =
                fields.u32().map(u64::from).filter(|e| (head::LEN..=OFFSET_MAX).contains(e))?;
            sealed.push(Segment { id, first, last, end });
            first = last + 1;
        }
        let open = (0..fields.u32()?).map(|_| take_id(&mut fields)).collect::<Option<_>>()?;
        let waits_for_ack_mark = fields.flag().unwrap_or(false);
        let take_kept = |fields: &mut Fields<'_>| {
            let number = fields.u64().filter(|&number| number <= SEGMENT_NUMBER_MAX)?;
            Some(Kept {
                id: SegmentId { number, salt: Salt(fields.u64()?) },
                last: Index(fields.u64()?),
                was_listed: fields.flag()?,
                is_in_place: fields.flag()?,
                is_abandoned: fields.flag()?,
            })
        };
        let kept_count = fields.u32().unwrap_or(0);
        let kept = (0..kept_count).map(|_| take_kept(&mut fields)).collect::<Option<_>>()?;
        let lost_end = fields.position().zip(fields.flag());
        let consistent = first == terms.last().index + 1 && mark.index >= terms.last().index;
        consistent.then_some(Self {
            epoch,
            mode,
            waits_for_ack_mark,
            closed,
            mark,
            terms,
            sealed,
            open,
            kept,
            lost_end: lost_end.map(|(mark, is_exact)| LostEnd { mark, is_exact }),
        })
    }

    /// Adds a loss of the log's end to those that earlier repairs have recorded.
    pub fn note_lost_end(&mut self, mark: Position, is_exact: bool) {
        let end = self.lost_end.get_or_insert(LostEnd { mark, is_exact });
        end.mark = end.mark.max(mark);
        end.is_exact &= is_exact;
    }

    /// Names a segment from which a repair takes entries.
    pub fn keep(&mut self, segment: Kept) {
        match self.kept.iter_mut().find(|kept| kept.id == segment.id) {
            // What an earlier repair took from it still continues the log.
            Some(earlier) if !earlier.is_abandoned => earlier.is_in_place = true,
            Some(earlier) => *earlier = segment,
            None => self.kept.push(segment),
        }
    }

    /// The files that must not be changed although they may hold no entry of the log.
    pub fn kept_in_place(&self) -> impl Iterator<Item = u64> {
        self.kept.iter().filter(|kept| kept.is_in_place).map(|kept| kept.id.number)
    }

    /// Every file that it names.
    pub fn numbers(&self) -> impl Iterator<Item = u64> {
        let ids = self.sealed.iter().map(|segment| &segment.id).chain(&self.open);
        ids.map(|id| id.number).chain(self.kept_in_place())
    }
}
