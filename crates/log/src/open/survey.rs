//! Finds the longest correct prefix of a log, reading its list and its tail only.
//!
//! The tail is the open segments. If they hold no entry it is the last sealed one, so that the last
//! entry of a log has always just been read.

use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use tidemark_disk::{Disk, File};

use super::verdict::{Loss, Tail, Verdict, higher};
use crate::bad_blocks::BadBlocks;
use crate::error::Context;
use crate::format::head::{self, Marks, Point, Points};
use crate::format::list::{self, Kept, List, Segment, SegmentId};
use crate::format::meta::MetaRecord;
use crate::mark_copy::MarkCopy;
use crate::mirrored::{Access, MirroredFile};
use crate::scanner::Scanner;
use crate::{Index, Mode, Position, Result, Term, layout};

#[derive(Debug)]
pub(super) struct Survey {
    pub list_files: MirroredFile,
    /// The prefix, all of it sealed, with the highest mark that was found on disk.
    pub list: List,
    /// The indexes of the segments that were scanned.
    pub indexes: Vec<(SegmentId, Points)>,
    /// The segments that were scanned, each with the last entry that the list allowed it.
    scanned: Vec<(SegmentId, Index)>,
    /// Why the ack mark on disk may have been higher.
    pub unreadable: Option<Loss>,
    pub tear: Option<Tail>,
    /// The latest commit that the open segments record.
    pub commit: Option<Position>,
    /// The file and the offset of each block of a segment that could not be read.
    pub bad_blocks: BTreeSet<(PathBuf, u64)>,
    /// The last entry that any fsync is known to have been meant to cover.
    intent: Position,
    /// Whether every block that records an intent was readable.
    knows_every_intent: bool,
    /// Whether no fsync can have gone beyond `intent`, and no mark beyond the one that was found.
    marks_are_complete: bool,
}

struct Surveyor<'a> {
    disk: &'a dyn Disk,
    dir: &'a Path,
    access: Access,
    survey: Survey,
    /// Whether a segment that has been visited has one unreadable mark block.
    has_met_unreadable_block: bool,
}

impl Survey {
    /// A survey to recover from. Bad blocks count as damage only if a second survey, which begins
    /// by reading the list from the disk again, finds the very same ones.
    ///
    /// The storage that all five nodes share gives `EIO` for a minute, while they start. If each
    /// took that for damage, each would cut off entries that are intact, and all would be in doubt.
    pub fn take_for_recovery(disk: &Arc<dyn Disk>, dir: &Path, meta: &MetaRecord) -> Result<Self> {
        let take = || Self::take(disk, dir, Some(meta), Access::Recover);
        let first = take()?;
        if first.bad_blocks.is_empty() {
            return Ok(first);
        }
        let second = take()?;
        if second.bad_blocks != first.bad_blocks {
            return Err(io::Error::other("I/O errors come and go")).context("read", dir);
        }
        Ok(second)
    }

    /// Reads the segment list and scans the tail. Without a meta record, the list's epoch is not
    /// checked.
    pub fn take(
        disk: &Arc<dyn Disk>,
        dir: &Path,
        meta: Option<&MetaRecord>,
        access: Access,
    ) -> Result<Self> {
        let names = (layout::LIST, list::MAGIC);
        let (list_files, list) = MirroredFile::read(disk, dir, names, access, List::decode)?;
        let mut survey = Self::empty(list_files);
        let epoch = meta.map(|meta| meta.epoch);
        match list {
            // The first open never returned, so nothing was ever appended.
            _ if epoch == Some(0) => {}
            // An older list than the meta record has seen could bring back entries that were cut.
            Some(list) if Some(list.epoch) >= epoch => survey.list = list,
            _ => {
                survey.list.epoch = epoch.unwrap_or(0);
                survey.unreadable = Some(Loss::ListLost);
                return Ok(survey);
            }
        }
        if let Some(meta) = meta.filter(|meta| meta.epoch == survey.list.epoch) {
            survey.list.mark = higher(meta.mark, survey.list.mark);
        }
        if let Some(mark) = MarkCopy::read(&**disk, dir, survey.list.epoch) {
            survey.list.mark = higher(mark, survey.list.mark);
        }
        survey.intent = survey.list.terms.last();
        let mut surveyor =
            Surveyor { disk: &**disk, dir, access, survey, has_met_unreadable_block: false };
        for id in std::mem::take(&mut surveyor.survey.list.open) {
            surveyor.visit_open(id)?;
        }
        if !surveyor.survey.indexes.is_empty() {
            surveyor.survey.list.lost_end = None;
        }
        // An ack mark beyond every intent shows that a segment is an old copy, with old blocks.
        let Self { intent, list, knows_every_intent, .. } = &surveyor.survey;
        surveyor.survey.marks_are_complete = *knows_every_intent && list.mark.index <= intent.index;
        while surveyor.survey.indexes.is_empty() {
            let Some(segment) = surveyor.survey.list.sealed.pop() else { break };
            surveyor.visit_sealed(segment)?;
        }
        Ok(surveyor.survey)
    }

    pub fn empty(list_files: MirroredFile) -> Self {
        let (list, indexes, scanned) = Default::default();
        Self {
            list_files,
            list,
            indexes,
            scanned,
            unreadable: None,
            tear: None,
            commit: None,
            bad_blocks: BTreeSet::new(),
            intent: Position::default(),
            knows_every_intent: true,
            marks_are_complete: false,
        }
    }

    /// The position beyond which nothing was reported durable, if the disk alone shows it.
    ///
    /// That is so after a clean close. It is also so in the strict mode, which reports an entry as
    /// durable only once the ack mark on disk covers it, provided that no mark has been lost.
    pub fn exact_mark(&self) -> Option<Position> {
        let is_exact =
            self.list.closed || (self.list.mode == Mode::Strict && self.marks_are_complete);
        is_exact.then_some(self.list.mark)
    }

    /// The end of a strict log's last fsync, if the prefix may not reach it. `term` is the saved one.
    ///
    /// One fsync writes entry 10 and the block that records its intent, and both are then damaged.
    /// The other block ends at 9. If that were taken for the last fsync, the host would testify that
    /// it never synced entry 10.
    pub fn unmet_intent(&self, term: Term) -> Option<Position> {
        let last = self.list.terms.last();
        let unbounded = Position { term: term.max(last.term), index: Index(u64::MAX) };
        let intent = if self.knows_every_intent { self.intent } else { unbounded };
        (last.index < intent.index && self.list.mode == Mode::Strict).then_some(intent)
    }

    /// Records in the list how far the log had reached, if `verdict` says that damage has taken its end.
    pub fn note_verdict(&mut self, verdict: &Verdict, meta: Option<&MetaRecord>) {
        let Verdict::PossiblyLost { reason, exact_mark, synced_mark, .. } = verdict else { return };
        let known = match reason {
            Loss::CacheLost => return,
            Loss::ListLost => meta.map_or(*synced_mark, |meta| meta.mark),
            _ => *synced_mark,
        };
        self.list.note_lost_end(exact_mark.unwrap_or(known), exact_mark.is_some());
    }

    fn note_bad_blocks(&mut self, path: &Path, found: &BadBlocks) {
        self.bad_blocks.extend(found.offsets.iter().map(|offset| (path.to_owned(), *offset)));
    }

    /// The segments that may hold entries beyond the prefix.
    pub fn segments_beyond_the_prefix(&self) -> Vec<Kept> {
        let (end, sealed) = (self.list.terms.last().index, &self.list.sealed);
        let earlier = &sealed[..sealed.len().saturating_sub(1)];
        let is_earlier = |id| earlier.iter().any(|segment| segment.id == id);
        let beyond = self.scanned.iter().filter(|&&(id, last)| last > end && !is_earlier(id));
        beyond.map(|&(id, last)| Kept::new(id, last)).collect()
    }

    pub fn tail(&self, dir: &Path) -> Option<Tail> {
        let last = self.list.sealed.last()?;
        Some(Tail { path: layout::segment_path(dir, last.id.number), end_offset: last.end })
    }
}

impl Surveyor<'_> {
    fn visit_open(&mut self, id: SegmentId) -> Result<()> {
        let path = layout::segment_path(self.dir, id.number);
        let file = self.access.open(self.disk, &path)?;
        let mut bytes = vec![0; head::INDEX_OFFSET as usize];
        let mut bad_blocks = BadBlocks::default();
        let len = match &file {
            Some(file) => self.access.read(bad_blocks.read(&**file, 0, &mut bytes), &path)?,
            None => 0,
        };
        self.survey.note_bad_blocks(&path, &bad_blocks);
        self.survey.commit = self.survey.commit.max(head::decode_commit(&bytes[..len], id.salt));
        self.note_marks(head::decode_marks(&bytes[..len], id.salt), path);
        self.scan(id, file, Index(u64::MAX))
    }

    /// Takes in the marks of the next open segment.
    ///
    /// An unreadable block may have marked all that the fsync before it intended, and that fsync
    /// can be an earlier segment's. Entry 10 ends segment A, and the first block of segment B marks
    /// it. If both are damaged, B's unused block says nothing, and entry 10 would pass for torn.
    ///
    /// That intent may itself be lost if a second block is unreadable. A power loss tears only one.
    fn note_marks(&mut self, marks: Option<Marks>, path: PathBuf) {
        let survey = &mut self.survey;
        let Some(Marks { mark, intent, lacks_a_block }) = marks else {
            survey.knows_every_intent = false;
            survey.unreadable.get_or_insert(Loss::MarkUnreadable { path });
            return;
        };
        survey.list.mark = higher(mark, survey.list.mark);
        if lacks_a_block {
            survey.list.mark = higher(survey.intent, survey.list.mark);
            if self.has_met_unreadable_block {
                survey.unreadable.get_or_insert(Loss::MarkUnreadable { path });
            }
            self.has_met_unreadable_block = true;
        }
        survey.knows_every_intent &= intent.is_some();
        survey.intent = higher(intent.unwrap_or_default(), survey.intent);
    }

    fn visit_sealed(&mut self, segment: Segment) -> Result<()> {
        let path = layout::segment_path(self.dir, segment.id.number);
        let file = self.access.open(self.disk, &path)?;
        self.survey.list.terms.truncate_suffix(segment.first);
        self.scan(segment.id, file, segment.last)
    }

    /// Extends the prefix by the entries that this segment has for it, up to `through`.
    fn scan(&mut self, id: SegmentId, file: Option<Arc<dyn File>>, through: Index) -> Result<()> {
        let (access, survey) = (self.access, &mut self.survey);
        let Some(file) = file else { return Ok(()) };
        survey.scanned.push((id, through));
        let path = layout::segment_path(self.dir, id.number);
        let terms = &mut survey.list.terms;
        let first = terms.last().index + 1;
        let len = access.read(file.stat().map(|stat| stat.len), &path)?;
        let mut scanner =
            Scanner::new(file, id.salt, Point { index: first, offset: head::LEN }, len);
        let (mut points, mut end) = (Points::new(first), head::LEN);
        while terms.last().index < through {
            let record = access.read(scanner.next(), &path)?;
            let Some(record) = record.filter(|r| r.header.position.term >= terms.last().term)
            else {
                if survey.tear.is_none() && access.read(scanner.sees_fragment(), &path)? {
                    survey.tear = Some(Tail { path: path.clone(), end_offset: end });
                }
                break;
            };
            terms.push(record.header.position);
            points.offer(record.point(), len);
            end = scanner.position().offset;
        }
        let last = terms.last().index;
        survey.note_bad_blocks(&path, &scanner.bad_blocks);
        if last >= first {
            survey.list.sealed.push(Segment { id, first, last, end });
            survey.indexes.push((id, points));
        }
        Ok(())
    }
}
