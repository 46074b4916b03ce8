//! The catalog says which segment holds which entries. It is the in-memory form of the segment
//! list, and may be ahead of the list on disk.
//!
//! A segment moves from `spares` to `open` to `sealed`. The list on disk does not distinguish the
//! first two, so the writer can switch to a new segment without any I/O.

use std::collections::VecDeque;
use std::sync::Arc;

use crate::format::head::{Point, Points};
use crate::format::list::{self, Kept, List, LostEnd, Segment, SegmentId};
use crate::spare::{SegmentFile, Spare};
use crate::{Config, Error, Index, Position, Result, Stats, Terms};

#[derive(Debug)]
pub(crate) struct Catalog {
    pub epoch: u64,
    /// The extent and terms of the entries that are written.
    pub terms: Terms,
    pub durable: Position,
    pub sealed: VecDeque<Segment>,
    /// Segments with written entries, the last of which may still grow.
    pub open: VecDeque<OpenSegment>,
    /// Listed on disk, and still empty.
    pub spares: VecDeque<Arc<Spare>>,
    /// The segments with entries that repairs have cut off.
    pub kept: Vec<Kept>,
    /// Those of them that continued the log when it was opened. Only a truncation takes them out of here.
    pub cut_at_open: Vec<Kept>,
    pub lost_end: Option<LostEnd>,
    /// The latest request to truncate the prefix: through which entry, and how many bytes to
    /// retain.
    pub prefix_truncation: Option<(Index, u64)>,
    /// The latest such request before which everything is synced. No more is removed than it allows
    /// too: the host may have appended an entry that replaces the older ones.
    pub synced_prefix_truncation: (Index, u64),
    /// The size of the files that are in no list.
    pub free_bytes: u64,
    pub allocator_has_work: bool,
}

#[derive(Clone, Debug)]
pub(crate) struct OpenSegment {
    pub segment: Segment,
    pub points: Points,
    pub file: Arc<SegmentFile>,
    /// How much of the file had been written before it was taken into use.
    pub prepared: u64,
    /// Whether the file has its full length, and the space for it.
    pub is_reserved: bool,
}

/// A segment and, if it is open, where in it to read.
type Location = (Segment, Option<(Point, Option<u64>)>);

impl Catalog {
    /// The sealed segments of `list`.
    pub fn new(list: List) -> Self {
        Self {
            epoch: list.epoch,
            durable: list.terms.last(),
            terms: list.terms,
            sealed: list.sealed.into(),
            open: VecDeque::new(),
            spares: VecDeque::new(),
            cut_at_open: list
                .kept
                .iter()
                .filter(|it| it.was_listed && !it.is_abandoned)
                .copied()
                .collect(),
            kept: list.kept,
            lost_end: list.lost_end,
            prefix_truncation: None,
            synced_prefix_truncation: (Index(0), 0),
            free_bytes: 0,
            allocator_has_work: false,
        }
    }

    pub fn locate(&self, index: Index, through: Index) -> Result<Location> {
        let base = self.terms.base();
        if index <= base.index {
            return Err(Error::PrefixTruncated { index, base });
        }
        if let Some(&sealed) = self.sealed.get(self.sealed.partition_point(|s| s.last < index)) {
            return Ok((sealed, None));
        }
        match self.open.iter().find(|open| index <= open.segment.last) {
            Some(open) => Ok((open.segment, Some(open.points.span(index, through)))),
            None => Err(Error::NotThere { index, last: self.terms.last().index }),
        }
    }

    pub fn to_list(&self, config: &Config) -> List {
        let mut terms = self.terms.clone();
        terms.truncate_suffix(
            self.sealed.back().map_or(terms.base().index, |segment| segment.last) + 1,
        );
        let open = self.open.iter().map(|open| open.segment.id);
        List {
            epoch: self.epoch,
            mode: config.mode,
            waits_for_ack_mark: config.wait_for_ack_mark,
            closed: false,
            mark: self.durable,
            terms,
            sealed: self.sealed.iter().copied().collect(),
            open: open.chain(self.spares.iter().map(|spare| spare.file.id)).collect(),
            kept: self.kept.clone(),
            lost_end: self.lost_end,
        }
    }

    /// Whether the entries that a repair cut off still continue the log.
    pub fn has_salvageable_suffix(&self) -> bool {
        self.kept.iter().any(|kept| !kept.is_abandoned)
    }

    /// Notes that the log goes on without the entries that repairs have cut off. Returns their segments.
    pub fn abandon_kept(&mut self) -> Vec<SegmentId> {
        self.lost_end = None;
        list::abandon(&mut self.kept)
    }

    /// The length of the list if every segment were sealed, and one more and `new_terms` were added.
    pub fn list_len_max(&self, new_terms: usize) -> usize {
        let segments = self.sealed.len() + self.open.len() + self.spares.len() + 1;
        List::len_max(self.terms.ends().len() + new_terms, segments + self.kept.len())
    }

    /// How many open segments can be sealed. A later entry must be durable, and not only their
    /// own: then the syncer has moved its mark on, and will never touch these files again.
    pub fn sealable(&self) -> usize {
        self.open.iter().take_while(|open| open.segment.last < self.durable.index).count()
    }

    /// Lets this request to truncate the prefix take effect.
    pub fn allow_removal(&mut self, request: (Index, u64)) {
        self.synced_prefix_truncation = request;
        self.allocator_has_work |= self.removable_segments() > 0;
    }

    /// How many sealed segments both the latest request and the latest synced one allow to be removed.
    pub fn removable_segments(&self) -> usize {
        let Some(latest) = self.prefix_truncation else { return 0 };
        self.removable_by(latest).min(self.removable_by(self.synced_prefix_truncation))
    }

    pub fn removable_by(&self, (through, retain_bytes): (Index, u64)) -> usize {
        let mut count = self.sealed.partition_point(|segment| segment.last <= through);
        let mut retained = 0;
        while count > 0 && retained < retain_bytes {
            count -= 1;
            retained += self.sealed[count].end - crate::format::head::LEN;
        }
        count
    }

    pub fn measure(&self, stats: &mut Stats, file_len: u64) {
        let sealed_bytes: u64 = self.sealed.iter().map(|segment| segment.end).sum();
        let open_bytes: u64 = self.open.iter().map(|open| open.segment.end).sum();
        let unsealed = (self.open.len() + self.spares.len()) as u64;
        stats.segments = (self.sealed.len() + self.open.len()) as u64;
        stats.log_bytes = sealed_bytes + open_bytes;
        stats.disk_bytes = sealed_bytes + unsealed * file_len + self.free_bytes;
        stats.recycled_bytes = self.free_bytes;
        let tail = self.open.back().filter(|tail| tail.is_reserved);
        let spares = self.spares.iter().filter(|spare| spare.is_reserved()).count() as u64;
        stats.reserved_bytes = tail.map_or(0, |tail| file_len.saturating_sub(tail.segment.end))
            + spares * (file_len - crate::format::head::LEN);
    }
}
