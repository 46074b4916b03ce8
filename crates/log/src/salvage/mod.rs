//! Recovers the entries behind damage, for a member that has no peer to ask.

mod cut_tail;
mod kept_log;
mod runs;

use std::io;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use tidemark_disk::{Disk, OpenMode};

use crate::bad_blocks::BadBlocks;
use crate::cuts::Cuts;
use crate::emptied::{self, Emptied};
use crate::error::Context;
use crate::format::list::{self, Kept, List};
use crate::format::meta::{self, MetaRecord};
use crate::format::{BLOCK, Salt, head, record};
use crate::mirrored::{Access, MirroredFile};
use crate::{
    Config, Entry, Error, Index, Inspection, Log, Meta, Position, Result, Terms, layout,
    record_search,
};
pub use cut_tail::Cut;
pub use kept_log::KeptLog;
use runs::Run;

/// How much is handed to the new log at a time.
const APPEND_ENTRIES: usize = 4096;

/// What could be read from a damaged log. The `tidemark-log-salvage` program is its command line.
///
/// An open keeps only the entries before the first damage in the tail, and leaves the rest to the
/// peers. A salvage reads every segment instead, and copies the intact entries that it finds into
/// a new log. It never changes the damaged one.
///
/// **It is for a sole voter.** The new log opens as clean whatever is missing from its end, so a
/// member with peers could vote for a leader that lacks a committed entry. Let such a member catch
/// up from its peers instead.
#[derive(Debug)]
pub struct Salvage {
    disk: Arc<dyn Disk>,
    meta: Meta,
    /// The base, if the list of segments still says.
    listed_base: Option<Position>,
    /// The terms of the sealed entries, if it does.
    listed_terms: Option<Terms>,
    synced_mark: Position,
    is_end_unknown: bool,
    sources: Vec<Source>,
    runs: Vec<Run>,
    correctable: Vec<Index>,
    corrected_payload_bits: Vec<(Position, usize)>,
    takes_corrections: bool,
    left_out: Vec<PathBuf>,
    payload_bytes_max: usize,
}

/// A segment file, or the piece of one that a repair cut off.
#[derive(Debug)]
struct Source {
    path: PathBuf,
    salt: Salt,
    /// The offset in the segment of the file's first byte.
    start: u64,
    /// Records outside this range are not part of the log.
    indexes: RangeInclusive<Index>,
}

impl Salvage {
    /// Reads all segments of the log in `dir`, which must not be running. That includes what
    /// repairs have cut off, unless the log has gone on since. It works without the list of segments.
    pub fn scan(disk: Arc<dyn Disk>, dir: &Path) -> Result<Self> {
        disk.list(dir).context("list", dir)?;
        let _lock = crate::open::lock(&*disk, dir)?;
        let (_, record) = read_meta(&disk, dir)?;
        Self::scan_through(disk, dir, record, Index(u64::MAX))
    }

    /// As [`scan`](Self::scan), for a log that has lost its term and vote. **What it writes has none,** so the new log is
    /// only for reading, or for a member with a new id.
    pub fn scan_without_meta(disk: Arc<dyn Disk>, dir: &Path) -> Result<Self> {
        Self::scan_through(disk, dir, MetaRecord::default(), Index(u64::MAX))
    }

    /// Reads all segments of each [emptied log](crate::Reader::keep_emptied) in `dir`, with the most up to date first.
    pub fn scan_emptied(disk: &Arc<dyn Disk>, dir: &Path) -> Result<Vec<Self>> {
        let scan = |Emptied { path, base, last }| {
            let salvage =
                Self::scan_through(disk.clone(), &path, MetaRecord::default(), last.index)?;
            Ok(Self { runs: runs::after(base, salvage.runs), listed_base: Some(base), ..salvage })
        };
        emptied::find(&**disk, dir)?.into_iter().map(scan).collect()
    }

    fn scan_through(
        disk: Arc<dyn Disk>,
        dir: &Path,
        record: MetaRecord,
        last: Index,
    ) -> Result<Self> {
        let list_files = (layout::LIST, list::MAGIC);
        let (_, list) = MirroredFile::read(&disk, dir, list_files, Access::Inspect, List::decode)?;
        let list = list.filter(|list| list.epoch >= record.epoch);

        let mut sources = find_sources(&*disk, dir, list.as_ref(), &Cuts::inspect(&disk, dir)?)?;
        for source in &mut sources {
            source.indexes = *source.indexes.start()..=last.min(*source.indexes.end());
        }
        let mut found = Vec::<Run>::new();
        let mut payload_bytes_max = 0;
        let mut corrected_payload_bits = Vec::new();
        for (number, source) in sources.iter().enumerate() {
            for record in source.read(&*disk)?.1 {
                let Position { term, index } = record.position;
                payload_bytes_max = payload_bytes_max.max(record.payload.len());
                corrected_payload_bits
                    .extend(record.corrected_payload_bit.map(|bit| (record.position, bit)));
                match found.last_mut() {
                    Some(run)
                        if (run.source, run.term, run.last + 1) == (number, term, index)
                            && run.is_corrected == record.corrected =>
                    {
                        run.last = index;
                    }
                    _ => found.push(Run {
                        first: index,
                        last: index,
                        term,
                        salt: source.salt,
                        source: number,
                        is_corrected: record.corrected,
                    }),
                }
            }
        }
        let Inspection { synced_mark, lost_end, verdict, .. } = Log::inspect(disk.clone(), dir)?;
        let lost_mark = lost_end.map(|end| end.mark).unwrap_or_default();
        let synced_mark = synced_mark.max(record.mark).max(lost_mark);
        let listed_terms = list.map(|list| list.terms);
        let listed_base = listed_terms.as_ref().map(Terms::base);
        let runs = runs::after(listed_base.unwrap_or_default(), runs::choose(found));
        let corrected = runs.iter().filter(|run| run.is_corrected);
        let correctable = corrected.flat_map(|run| run.first.0..=run.last.0).map(Index).collect();
        let cut_off = dir.join(layout::CUT_OFF);
        let names = disk.list(&cut_off).unwrap_or_default();
        let mut left_out: Vec<PathBuf> = names.iter().map(|name| cut_off.join(name)).collect();
        left_out.retain(|path| sources.iter().all(|source| source.path != *path));
        Ok(Self {
            disk,
            meta: record.meta,
            listed_base,
            listed_terms,
            synced_mark,
            is_end_unknown: lost_end.is_some_and(|end| !end.is_exact)
                || matches!(
                    verdict,
                    crate::Verdict::PossiblyLost { reason: crate::Loss::CacheLost, .. }
                ),
            sources,
            runs,
            correctable,
            corrected_payload_bits,
            takes_corrections: false,
            left_out,
            payload_bytes_max,
        })
    }

    // Off by default, because it can invent an entry. It saves one in which a single bit has flipped.
    // Turn it on if the host can check each such entry, by a hash or against other records. See
    // journal/bugs/the-salvage-invented-an-entry.md.
    /// Also takes the [correctable](Self::correctable) entries. **Each of them may be wrong:** noise
    /// in an entry of 256 KiB has the checksum of one flipped bit once in 2,000 times.
    #[must_use]
    pub fn with_corrections(self) -> Self {
        Self { takes_corrections: true, ..self }
    }

    fn taken_runs(&self) -> impl Iterator<Item = &Run> {
        self.runs.iter().filter(|run| self.takes_corrections || !run.is_corrected)
    }

    /// The entries that were found, as ranges with gaps between them.
    pub fn ranges(&self) -> Vec<RangeInclusive<Index>> {
        let runs: Vec<_> = self.taken_runs().collect();
        let joined = runs.chunk_by(|run, next| run.last + 1 == next.first);
        joined.map(|runs| runs[0].first..=runs[runs.len() - 1].last).collect()
    }

    /// The damaged entries whose checksum fits once one bit is flipped. They count as missing, except
    /// [with corrections](Self::with_corrections).
    pub fn correctable(&self) -> &[Index] {
        &self.correctable
    }

    /// The entries in which one bit was corrected.
    pub fn corrected(&self) -> &[Index] {
        if self.takes_corrections { &self.correctable } else { &[] }
    }

    /// Which bit in the payload of a correctable entry is flipped, counting the lowest bit of each byte first. It is
    /// `None` if that bit lies outside the payload.
    pub fn corrected_bit(&self, entry: Position) -> Option<usize> {
        self.corrected_payload_bits.iter().find(|(it, _)| *it == entry).map(|(_, bit)| *bit)
    }

    /// The files in `cut-off` that were not read, because the log has gone on without their entries
    /// or no list says that it has not.
    pub fn left_out(&self) -> &[PathBuf] {
        &self.left_out
    }

    /// Whether damage, or a relaxed log's crash, hides how far the log had reached. Its end may then be
    /// missing although the [synced mark](Self::synced_mark) is reached.
    pub fn is_end_unknown(&self) -> bool {
        self.is_end_unknown
    }

    /// The log had reached at least this far, before any repairs since its last entry.
    pub fn synced_mark(&self) -> Position {
        self.synced_mark
    }

    /// The smallest [`Config::segment_size`] that holds every entry that was found.
    pub fn segment_size_min(&self) -> u64 {
        (record::HEADER + self.payload_bytes_max) as u64
    }

    /// The position before the log's first entry, if that is known.
    pub fn base(&self) -> Option<Position> {
        let starts_at_one = self.runs.first().is_some_and(|run| run.first == Index(1));
        self.listed_base.or(starts_at_one.then(Position::default))
    }

    /// Writes the entries after `base` into a new log, with the old term, vote and host's record.
    /// Returns its last position.
    ///
    /// A log cannot have gaps. For each missing entry, `fill` supplies the kind and payload of a
    /// stand-in that the host takes as a no-op. If it returns `None`, the new log ends there.
    /// A stand-in has the missing entry's term if the list of segments says it, and otherwise the term
    /// of the entry before it, which may be too low.
    ///
    /// The term and vote are saved last. After a failure, delete the new directory and start again.
    pub fn write_to(
        &self,
        config: Config,
        base: Position,
        mut fill: impl FnMut(Index) -> Option<(u8, Bytes)>,
    ) -> Result<Position> {
        let dir = config.dir.clone();
        let found = Log::examine(self.disk.clone(), config)?;
        if !found.fresh {
            return Err(Error::Config("a salvage must be written to an empty directory"));
        }
        let log = found.open(Meta::default())?;
        log.reset(base)?;
        let mut last = base;
        let mut loaded: Option<(usize, Vec<Entry>)> = None;
        'copying: for run in self.taken_runs().filter(|run| run.last > base.index) {
            while last.index + 1 < run.first {
                let Some((kind, payload)) = fill(last.index + 1) else { break 'copying };
                last.index = last.index + 1;
                let listed = self.listed_terms.as_ref().and_then(|terms| terms.term(last.index));
                last.term = listed.filter(|term| *term > last.term).unwrap_or(last.term);
                log.room().wait()?;
                log.append(vec![Entry { index: last.index, term: last.term, kind, payload }])?;
            }
            let (_, entries) = match loaded.take_if(|(source, _)| *source == run.source) {
                Some(same) => loaded.insert(same),
                None => loaded.insert((run.source, self.sources[run.source].entries(&*self.disk)?)),
            };
            let wanted = |it: &&Entry| it.index > base.index && run.indexes().contains(&it.index);
            let entries: Vec<Entry> = entries.iter().filter(wanted).cloned().collect();
            for batch in entries.chunks(APPEND_ENTRIES) {
                log.room().wait()?;
                log.append(batch.to_vec())?;
                last = batch[batch.len() - 1].position();
            }
        }
        log.save(self.meta.clone())?;
        log.close()?;
        let (mut files, record) = read_meta(&self.disk, &dir)?;
        files.save(&MetaRecord { earlier_nonce: meta::SALVAGED, ..record }.encode())?;
        Ok(last)
    }
}

fn read_meta(disk: &Arc<dyn Disk>, dir: &Path) -> Result<(MirroredFile, MetaRecord)> {
    let names = (layout::META, meta::MAGIC);
    let (files, record) =
        MirroredFile::read(disk, dir, names, Access::Inspect, MetaRecord::decode)?;
    Ok((files, record.ok_or_else(|| Error::MetaLost { dir: dir.to_owned() })?))
}

impl Source {
    /// The file's bytes from its first record on, and the records in them.
    fn read(&self, disk: &dyn Disk) -> Result<(Vec<u8>, Vec<record_search::Record>)> {
        let mut bytes = read_around_bad_blocks(disk, &self.path).context("read", &self.path)?;
        let head_len = head::LEN.saturating_sub(self.start);
        bytes.drain(..bytes.len().min(head_len as usize));
        let mut found = record_search::find_all(&mut bytes, self.start + head_len, self.salt);
        found.retain(|record| self.indexes.contains(&record.position.index));
        Ok((bytes, found))
    }

    fn entries(&self, disk: &dyn Disk) -> Result<Vec<Entry>> {
        self.read(disk).map(|(bytes, found)| entries_of(bytes, found))
    }
}

fn entries_of(bytes: Vec<u8>, found: Vec<record_search::Record>) -> Vec<Entry> {
    let bytes = Bytes::from(bytes);
    let entry = |record: record_search::Record| Entry {
        index: record.position.index,
        term: record.position.term,
        kind: record.kind,
        payload: bytes.slice(record.payload),
    };
    found.into_iter().map(entry).collect()
}

/// A file's bytes, with noise in place of each block that the disk cannot read.
///
/// A whole disk that fails for a while must not pass for missing entries. So some block must be
/// readable, and a second read must meet the very same bad ones.
fn read_around_bad_blocks(disk: &dyn Disk, path: &Path) -> io::Result<Vec<u8>> {
    read_noting_bad_blocks(disk, path).map(|(bytes, _)| bytes)
}

/// The same, and whether every block was read.
fn read_noting_bad_blocks(disk: &dyn Disk, path: &Path) -> io::Result<(Vec<u8>, bool)> {
    let file = disk.open(path, OpenMode::Read)?;
    let mut bytes = vec![0; file.stat()?.len as usize];
    let (mut first, mut second) = (BadBlocks::default(), BadBlocks::default());
    let len = first.read(&*file, 0, &mut bytes)?;
    if let Some(cause) = first.cause {
        second.read(&*file, 0, &mut bytes)?;
        if second.offsets != first.offsets || first.offsets.len() as u64 * BLOCK >= len as u64 {
            return Err(cause);
        }
    }
    bytes.truncate(len);
    Ok((bytes, first.offsets.is_empty()))
}

/// The files that may hold entries. A list says which those are, and that keeps entries out that
/// were cut or truncated. Without one, every segment counts as far as the record of cuts allows.
fn find_sources(
    disk: &dyn Disk,
    dir: &Path,
    list: Option<&List>,
    cuts: &Cuts,
) -> Result<Vec<Source>> {
    let unsealed = list.map_or(Index(1), |list| list.terms.last().index + 1)..=Index(u64::MAX);
    let mut sources = Vec::new();
    let uncut = |salt: Option<Salt>| salt.map_or(Index(0), |salt| cuts.last_in(salt));
    let mut add = |path: PathBuf, salt: Option<Salt>, indexes| {
        let salt = salt.filter(|_| disk.stat(&path).is_ok());
        sources.extend(salt.map(|salt| Source { path, salt, start: 0, indexes }));
    };
    if let Some(list) = list {
        for segment in &list.sealed {
            let path = layout::segment_path(dir, segment.id.number);
            add(path, Some(segment.id.salt), segment.first..=segment.last);
        }
        for id in &list.open {
            add(layout::segment_path(dir, id.number), Some(id.salt), unsealed.clone());
        }
        for kept in list.kept.iter().filter(|kept| !kept.is_abandoned) {
            let path = path_of(kept, disk, dir);
            let salt = if kept.was_listed { Some(kept.id.salt) } else { read_salt(disk, &path)? };
            // Its copy of the log's last entry shows whether it continues this log.
            let last = if kept.was_listed { kept.last } else { uncut(salt) };
            add(path, salt, list.terms.last().index..=last);
        }
        let kept_earlier = kept_by_an_earlier_build(disk, dir, list, &sources)?;
        sources.extend(kept_earlier);
    } else {
        for name in disk.list(dir).context("list", dir)? {
            if layout::segment_number(&name).is_some() {
                let salt = read_salt(disk, &dir.join(&name))?;
                add(dir.join(&name), salt, Index(1)..=uncut(salt));
            }
        }
    }
    Ok(sources)
}

/// Where a kept segment's file is now.
fn path_of(kept: &Kept, disk: &dyn Disk, dir: &Path) -> PathBuf {
    let moved = kept.cut_off_path(dir);
    let is_in_place = kept.is_in_place && disk.stat(&moved).is_err();
    if is_in_place { layout::segment_path(dir, kept.id.number) } else { moved }
}

/// What the last repair by an earlier build left in `cut-off`, if the log still ends where that
/// repair cut it. No list names those files: whole segments under their own names, and the bytes
/// behind the last entry as a piece without a head.
fn kept_by_an_earlier_build(
    disk: &dyn Disk,
    dir: &Path,
    list: &List,
    listed: &[Source],
) -> Result<Vec<Source>> {
    let cut_off = dir.join(layout::CUT_OFF);
    let names = disk.list(&cut_off).unwrap_or_default();
    let indexes = list.terms.last().index + 1..=Index(u64::MAX);
    let mut sources = Vec::new();
    if let Some(last) = list.sealed.last() {
        let piece = format!("{}.from-{}", layout::segment_name(last.id.number), last.end);
        if !names.contains(&piece) {
            return Ok(Vec::new());
        }
        let (path, salt) = (cut_off.join(piece), last.id.salt);
        sources.push(Source { path, salt, start: last.end, indexes: indexes.clone() });
    }
    for name in names.iter().filter(|name| layout::segment_number(name).is_some()) {
        let (path, indexes) = (cut_off.join(name), indexes.clone());
        let salt = read_salt(disk, &path)?;
        sources.extend(salt.map(|salt| Source { path, salt, start: 0, indexes }));
    }
    if sources.is_empty() {
        return Ok(sources);
    }
    // A record in an open segment was appended since. One beyond the last entry, but before the
    // piece, was truncated since.
    let sealed_end = |source: &Source| {
        list.sealed.last().filter(|last| last.id.salt == source.salt).map(|last| last.end)
    };
    for source in listed.iter().filter(|source| *source.indexes.end() >= list.terms.last().index) {
        let end = sealed_end(source).unwrap_or(u64::MAX);
        let unbounded = Source { path: source.path.clone(), indexes: indexes.clone(), ..*source };
        if unbounded.read(disk)?.1.iter().any(|it| head::LEN + it.payload.end as u64 <= end) {
            return Ok(Vec::new());
        }
    }
    Ok(sources)
}

/// The salt that a segment's first blocks give, if the file is there and they are intact.
fn read_salt(disk: &dyn Disk, path: &Path) -> Result<Option<Salt>> {
    match read_around_bad_blocks(disk, path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        bytes => {
            let bytes = bytes.context("read", path)?;
            Ok(head::decode_salt(&bytes[..bytes.len().min(head::LEN as usize)]))
        }
    }
}
