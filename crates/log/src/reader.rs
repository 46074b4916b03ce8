//! Reads entries, from any thread.
//!
//! A reader holds the catalog's lock only to find its segment, so it never delays an append. The
//! segment may then be truncated away, and its file reused, in the middle of the read. The new salt
//! makes that look like damage, so a reader that finds damage checks the catalog again.

use std::collections::{HashMap, VecDeque};
use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;

use tidemark_disk::{AlignedBuf, Disk, File, OpenMode};

use crate::bad_blocks::BadBlocks;
use crate::catalog::Catalog;
use crate::format::head::{self, Point, Points};
use crate::format::list::{Segment, SegmentId};
use crate::format::{BLOCK, record};
use crate::mutex::Mutex;
use crate::scanner::Scanner;
use crate::{Entry, Error, Index, ReadAhead, Result, Term, Terms, layout};

/// How many segment indexes are cached. Each takes 4 to 8 KiB.
const INDEXES_CACHED_MAX: usize = 16;

/// Reads what is written. Clones are cheap.
#[derive(Clone, Debug)]
pub struct Reader {
    pub(crate) source: Arc<Source>,
    /// How many of the newest sealed segments it reads through the page cache.
    cached_segments: usize,
    ahead: Option<Arc<ReadAhead>>,
}

#[derive(Debug)]
pub(crate) struct Source {
    pub disk: Arc<dyn Disk>,
    pub dir: std::path::PathBuf,
    pub catalog: Arc<Mutex<Catalog>>,
    cached_segments_max: usize,
    /// The cached indexes of sealed segments, with the most recently used last.
    indexes: Mutex<VecDeque<(SegmentId, Arc<Points>)>>,
    /// The entries in each kept segment that has been salvaged, by its path and length. Those never change.
    pub kept_extents: Mutex<HashMap<(std::path::PathBuf, u64), RangeInclusive<Index>>>,
}

/// A read in progress.
struct Request<'a> {
    next: Index,
    /// Those that are wanted after `next`, unless all are.
    later: Option<&'a [Index]>,
    through: Index,
    bytes_left: usize,
    entries: Vec<Entry>,
    /// The offset that was reached, for the error.
    offset: u64,
    /// The first intact entry behind the damage, if the segment has one.
    intact_from: Option<Index>,
}

impl<'a> Request<'a> {
    fn new(next: Index, later: Option<&'a [Index]>, through: Index, bytes_left: usize) -> Self {
        Self { next, later, through, bytes_left, entries: Vec::new(), offset: 0, intact_from: None }
    }

    fn push(&mut self, entry: Entry) {
        self.entries.push(entry);
        let chosen = self.later.as_mut().and_then(|later| later.split_off_first());
        self.next = chosen.copied().unwrap_or(self.next + 1);
    }

    fn is_done(&self) -> bool {
        self.next > self.through || (self.bytes_left == 0 && !self.entries.is_empty())
    }
}

impl Reader {
    pub(crate) fn new(
        disk: Arc<dyn Disk>,
        dir: std::path::PathBuf,
        cached_segments_max: usize,
        catalog: Arc<Mutex<Catalog>>,
    ) -> Self {
        let source = Source {
            disk,
            dir,
            catalog,
            cached_segments_max,
            indexes: Mutex::default(),
            kept_extents: Mutex::default(),
        };
        Self { source: Arc::new(source), cached_segments: usize::MAX, ahead: None }
    }

    /// Returns a reader for long scans, such as a follower's catch-up. It reads old segments with
    /// direct I/O, so it evicts nothing from the page cache. The caller must limit its rate.
    #[must_use]
    pub fn bulk(&self) -> Self {
        self.caching(self.source.cached_segments_max)
    }

    // Off by default, because it starts threads and reads more than it is asked for, which a host that paces
    // its own I/O cannot allow. The adapters turn it on. See journal/decisions/492-catch-up-reads.md for the gain.
    /// Returns a reader that notices when it, or a clone, is asked for entries in order, and then reads the next
    /// 3 MiB on other threads. Call it last, after [`bulk`](Self::bulk).
    #[must_use]
    pub fn reading_ahead(&self) -> Self {
        Self { ahead: Some(Arc::default()), ..self.clone() }
    }

    /// Whether a [bulk](Self::bulk) reader would read this entry from the disk, and not from the page cache.
    pub fn is_old(&self, index: Index) -> bool {
        is_before_newest(&self.source.catalog.lock(), self.source.cached_segments_max, index)
    }

    fn caching(&self, cached_segments: usize) -> Self {
        Self { source: self.source.clone(), cached_segments, ahead: None }
    }

    /// The extent and terms of what is written.
    pub fn terms(&self) -> Terms {
        self.source.catalog.lock().terms.clone()
    }

    /// The entry after which the log would begin, if it were [truncated](crate::Op::TruncatePrefix) with these
    /// arguments now. It reads no file.
    pub fn base_after_truncation(&self, through: Index, retain_bytes: u64) -> Index {
        let catalog = self.source.catalog.lock();
        let last_removed = catalog.removable_by((through, retain_bytes)).checked_sub(1);
        last_removed.map_or(catalog.terms.base().index, |at| catalog.sealed[at].last)
    }

    /// The entry after which the log must begin, so that its sealed segments have at most `bytes_max`. It reads no file.
    pub fn base_within(&self, bytes_max: u64) -> Index {
        let (catalog, mut bytes) = (self.source.catalog.lock(), 0);
        let mut newest_first = catalog.sealed.iter().rev();
        let first_beyond = newest_first.find(|segment| {
            bytes += segment.end;
            bytes > bytes_max
        });
        first_beyond.map_or(catalog.terms.base().index, |segment| segment.last)
    }

    /// The term at `index`, from the base to the last written entry. It reads no file.
    pub fn term(&self, index: Index) -> Option<Term> {
        self.source.catalog.lock().terms.term(index)
    }

    /// Entries from `from` to at most `through`, each checked against its checksum.
    ///
    /// It returns the first whatever its size, and stops before their payloads add up to more than
    /// `bytes_max`, at the last written entry, and before damage. If it cannot return the first, it
    /// fails with [`Error::PrefixTruncated`], [`Error::NotThere`] or [`Error::Damaged`].
    pub fn entries(&self, from: Index, through: Index, bytes_max: usize) -> Result<Vec<Entry>> {
        if let Some(ahead) = &self.ahead {
            let catalog = self.source.catalog.lock();
            let (epoch, base, last) = (catalog.epoch, catalog.terms.base(), catalog.terms.last());
            drop(catalog);
            if base.index < from && from <= through.min(last.index) {
                let plain = self.caching(self.cached_segments);
                let read = move |from, through, bytes_max| plain.entries(from, through, bytes_max);
                let entries =
                    ahead.entries(((0, epoch), last.index), (from, through), bytes_max, &read);
                if self.source.catalog.lock().epoch == epoch {
                    return entries;
                }
            }
        }
        self.serve(Request::new(from, None, through, bytes_max))
    }

    /// As [`entries`](Self::entries), for only those with these `indexes`. It reads all bytes from the first to the
    /// last, so they should lie close together.
    ///
    /// # Panics
    /// Unless the indexes rise.
    pub fn entries_at(&self, indexes: &[Index]) -> Result<Vec<Entry>> {
        assert!(indexes.is_sorted_by(|a, b| a < b), "the indexes rise");
        let Some((&first, later)) = indexes.split_first() else { return Ok(Vec::new()) };
        self.serve(Request::new(first, Some(later), *later.last().unwrap_or(&first), usize::MAX))
    }

    fn serve(&self, mut request: Request) -> Result<Vec<Entry>> {
        let through = request.through;
        let mut first_epoch = None;
        while !request.is_done() {
            let catalog = self.source.catalog.lock();
            let (epoch, located) = (catalog.epoch, catalog.locate(request.next, through));
            let is_old = is_before_newest(&catalog, self.cached_segments, request.next);
            drop(catalog);
            let started = !request.entries.is_empty();
            // Never join entries from before a suffix truncation to entries from after it.
            if started && (located.is_err() || first_epoch != Some(epoch)) {
                break;
            }
            first_epoch = Some(epoch);
            let (segment, span) = located?;
            let mode = if is_old { OpenMode::ReadDirect } else { OpenMode::Read };
            match self.read(segment, span, mode, &mut request) {
                Ok(()) => {}
                Err(_) if !request.entries.is_empty() => break,
                Err(cause) => self.explain(segment, &request, cause)?,
            }
        }
        Ok(request.entries)
    }

    /// Checks about `bytes_max` of sealed segments against the disk, from `from` or the first entry
    /// on. It returns where to go on, or `None` once a pass is complete. After [`Error::Damaged`],
    /// go on behind the range that it names.
    pub fn scrub(&self, from: Index, bytes_max: usize) -> Result<Option<Index>> {
        let catalog = self.source.catalog.lock();
        let (Some(first), Some(last)) = (catalog.sealed.front(), catalog.sealed.back()) else {
            return Ok(None);
        };
        let (from, through) = (from.max(first.first), last.last);
        drop(catalog);
        // Empty entries count for nothing towards `bytes_max`, so bound their number too.
        let through =
            through.min(Index(from.0.saturating_add((bytes_max / record::HEADER) as u64)));
        match self.caching(0).entries(from, through, bytes_max) {
            Ok(entries) => Ok(entries.last().map(|entry| entry.index + 1)),
            Err(Error::PrefixTruncated { base, .. }) => Ok(Some(base.index + 1)),
            Err(Error::NotThere { .. }) => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// Turns a failed read into an error. It returns `Ok` if the segment was replaced during the
    /// read, in which case the caller tries again.
    fn explain(&self, segment: Segment, request: &Request, cause: io::Error) -> Result<()> {
        let (now, _) = self.source.catalog.lock().locate(request.next, request.through)?;
        if now.id != segment.id {
            return Ok(());
        }
        let path = layout::segment_path(&self.source.dir, segment.id.number);
        // Out of descriptors or memory, say: the segment itself may be fine.
        if matches!(cause.raw_os_error(), Some(12 | 23 | 24)) {
            return Err(Error::Io { action: "read", path, cause: Arc::new(cause) });
        }
        let (from, offset) = (request.next, request.offset);
        let through = request.intact_from.map_or(now.last, |intact| now.last.min(intact - 1));
        Err(Error::Damaged { from, through, path, offset, cause: cause.to_string() })
    }

    fn read(
        &self,
        segment: Segment,
        open_span: Option<(Point, Option<u64>)>,
        mode: OpenMode,
        request: &mut Request,
    ) -> io::Result<()> {
        let path = layout::segment_path(&self.source.dir, segment.id.number);
        (request.offset, request.intact_from) = (0, None);
        let file = self.source.disk.open(&path, mode)?;
        let (start, end) = match open_span {
            Some(span) => span,
            None => self.index(segment, &file)?.span(request.next, request.through),
        };
        let mut scanner = Scanner::new(file, segment.id.salt, start, segment.end);
        scanner.expect_end(end.unwrap_or(segment.end));
        let bad_record = || io::Error::other("the record is missing or fails its checksum");
        while request.next <= segment.last && !request.is_done() {
            let mut reached = scanner.skip_to(request.next)?;
            request.offset = scanner.position().offset;
            let mut record = if reached { scanner.next()? } else { None };
            // Damage costs only the records that it has hit. If each member has one bad entry in a segment,
            // and gave up the rest of it, none could supply what another lacks.
            if record.is_none() && request.entries.is_empty() {
                let intact = scanner.search(start.offset, request.next..=segment.last)?;
                reached = intact == Some(request.next);
                request.intact_from = intact.filter(|_| !reached);
                record = if reached { scanner.next()? } else { None };
            }
            let record =
                record.ok_or_else(|| scanner.bad_blocks.cause.take().unwrap_or_else(bad_record))?;
            let len = record.header.len - record::HEADER;
            if len <= request.bytes_left || request.entries.is_empty() {
                request.push(scanner.entry(record));
            }
            request.bytes_left = request.bytes_left.saturating_sub(len);
        }
        Ok(())
    }

    /// The index of a sealed segment: cached, read, or else rebuilt.
    fn index(&self, segment: Segment, file: &Arc<dyn File>) -> io::Result<Arc<Points>> {
        let mut indexes = self.source.indexes.lock();
        if let Some(at) = indexes.iter().position(|(id, _)| *id == segment.id) {
            indexes.make_contiguous()[at..].rotate_left(1);
            return Ok(indexes[indexes.len() - 1].1.clone());
        }
        drop(indexes);
        let mut block = AlignedBuf::zeroed(BLOCK as usize);
        BadBlocks::default().read(&**file, head::INDEX_OFFSET, &mut block)?;
        let points = Arc::new(match Points::decode(&block, segment.id.salt, segment.first) {
            Some(points) => points,
            None => rebuild_index(segment, file.clone())?,
        });
        let mut indexes = self.source.indexes.lock();
        if indexes.len() == INDEXES_CACHED_MAX {
            indexes.pop_front();
        }
        indexes.push_back((segment.id, points.clone()));
        Ok(points)
    }
}

/// Whether `index` comes before the open segment and so many sealed ones.
fn is_before_newest(catalog: &Catalog, segments: usize, index: Index) -> bool {
    catalog.sealed.iter().nth_back(segments).is_some_and(|newest_old| index <= newest_old.last)
}

fn rebuild_index(segment: Segment, file: Arc<dyn File>) -> io::Result<Points> {
    let start = Point { index: segment.first, offset: head::LEN };
    let mut scanner = Scanner::new(file, segment.id.salt, start, segment.end);
    let mut points = Points::new(segment.first);
    while let Some(record) = scanner.next()? {
        points.offer(record.point(), segment.end);
    }
    Ok(points)
}
