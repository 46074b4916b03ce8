//! Merges what can be read of a damaged database's tables, and notes the keys for which that may be wrong.
//!
//! A key can have a version in each table, and the latest counts. If a block of one table is skipped,
//! then a key that it put is missing or has an older value, and a key that it deleted is back. Nothing says
//! which keys those are. But they lie between the last key before the block and the first one after it, in
//! that table. That is a *gap*. Every key that lies in no gap is exactly as RocksDB would have had it.
//!
//! | What is unreadable | The gap |
//! |---|---|
//! | A block of records, or a partition of an index | Between its neighbours |
//! | A table's top index or footer, or all of it | The table's keys and [contents](super::contents), which the MANIFEST has |
//! | The MANIFEST | All keys. Every table is merged, but one may be gone, or left over from a compaction |
//! | A filter, a table's properties or `CURRENT` | None |
//!
//! A gap leaves out the range tombstones if the table's [copy](super::label) of those can be read. That copy has the lists of
//! missing spans too. Without it, a lost list puts all keys in doubt just as a lost range tombstone does, and counts as one.

use std::cell::{Cell, RefCell};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};

use tidemark_disk::RealDisk;
use tidemark_mutant::mutant;

use super::block::Version;
use super::contents::Contents;
use super::layout::{
    Gap, PROGRESS_KEY, may_hold, parts_around_range_tombstones, range_tombstone_keys,
    span_list_keys,
};
use super::manifest::{self, ListedTable};
use super::records::{Record, Records};
use super::table::{Piece, Table};
use crate::blobs::Stream;
use crate::error::{StoreError, twice, unless_bad};
use crate::files::durable;

/// No key of a record is as high.
const BEYOND_ALL_KEYS: &[u8] = &[u8::MAX];

/// The readable records of a database.
pub(crate) struct SalvagedRecords {
    path: PathBuf,
    tables: Vec<ListedTable>,
    gaps: RefCell<BTreeSet<Gap>>,
    /// See [`Self::lacks_a_first_key`].
    lacks_a_first_key: Cell<bool>,
    /// The gaps whose far-reaching records have no copy.
    uncopied_gaps: RefCell<BTreeSet<Gap>>,
    /// The highest sequence number of a record of the progress: one that can be read, and one that may be in a gap.
    read_progress: Option<u64>,
    lost_progress: Cell<Option<u64>>,
    /// The [labels](super::label) of the tables, as far as they can be read.
    labels: BTreeSet<Vec<u8>>,
    /// The latest versions of some keys, from elsewhere. They take the place of those in the tables.
    pub known: BTreeMap<Box<[u8]>, Option<Box<[u8]>>>,
    /// Whether their source may have lacked later ones.
    pub may_know_older: bool,
}

impl SalvagedRecords {
    /// Finds the tables in `path`, and reads them through for their gaps.
    pub fn read(path: &Path) -> Result<Self, StoreError> {
        let files = durable::list(&RealDisk, path)?;
        let listed = listed_tables(path, &files)?;
        let gaps = listed.is_none().then(|| (Box::default(), BEYOND_ALL_KEYS.into()));
        let lost_progress = listed.is_none().then_some(u64::MAX).into();
        let tables = listed.map_or_else(|| unlisted_tables(&files), Ok)?;
        let gaps = RefCell::new(gaps.into_iter().collect());
        let label = |table: &ListedTable| open_table(path, table)?.label();
        let labels = tables.iter().filter_map(|it| label(it).transpose());
        let labels = labels.collect::<Result<_, _>>()?;
        let salvaged = Self {
            path: path.to_owned(),
            tables,
            uncopied_gaps: RefCell::clone(&gaps),
            gaps,
            lacks_a_first_key: false.into(),
            read_progress: None,
            lost_progress,
            labels,
            known: BTreeMap::new(),
            may_know_older: false,
        };
        let mut read_progress = None;
        for table in &salvaged.tables {
            let mut cursor = Cursor::new(&salvaged, table, &[]);
            while let Some(Version { key, sequence, .. }) = cursor.next_version()? {
                read_progress = read_progress.max((*key == *PROGRESS_KEY).then_some(sequence));
            }
        }
        Ok(Self { read_progress, ..salvaged })
    }

    /// Whether no gap can hold a later record of the progress than the one that can be read.
    pub fn has_latest_progress(&self) -> bool {
        self.read_progress > self.lost_progress.get()
    }

    /// Whether some table's first key can be read neither there nor in the MANIFEST.
    pub fn lacks_a_first_key(&self) -> bool {
        self.lacks_a_first_key.get()
    }

    /// Whether the latest far-reaching record with this `key` may be lost together with its copy.
    pub fn may_lack(&self, key: &[u8]) -> bool {
        self.uncopied_gaps.borrow().iter().any(|gap| may_hold(gap, key))
    }

    pub fn table_bytes(&self) -> u64 {
        self.tables.iter().map(|table| table.size).sum()
    }

    pub fn labels(&self) -> impl Iterator<Item = &[u8]> {
        self.labels.iter().map(Vec::as_slice)
    }

    /// The gaps that any read has met so far, in order. Those that overlap are joined.
    pub fn gaps(&self) -> Vec<Gap> {
        let mut joined = Vec::<Gap>::new();
        for (first, last) in self.gaps.borrow().iter().cloned() {
            match joined.last_mut() {
                Some((_, end)) if first <= *end => *end = last.max(end.clone()),
                _ => joined.push((first, last)),
            }
        }
        joined
    }
}

/// The live tables by the MANIFEST that `CURRENT` names, or else by the newest one.
fn listed_tables(path: &Path, files: &[PathBuf]) -> Result<Option<Vec<ListedTable>>, StoreError> {
    let read = |file: &Path| unless_bad(twice(|| fs::read(file)), file);
    let current = read(&path.join("CURRENT"))?.unwrap_or_default();
    let rank = |file: &PathBuf| {
        let name = file.file_name()?.to_str()?;
        let number: u64 = name.strip_prefix("MANIFEST-")?.parse().ok()?;
        Some((current.trim_ascii() == name.as_bytes(), number, file.clone()))
    };
    let Some((.., file)) = files.iter().filter_map(rank).max() else { return Ok(None) };
    let tables = read(&file)?.as_deref().and_then(manifest::live_tables);
    Ok(tables.filter(|tables| !tables.is_empty()))
}

fn unlisted_tables(files: &[PathBuf]) -> Result<Vec<ListedTable>, StoreError> {
    let number = |file: &Path| file.file_name()?.to_str()?.strip_suffix(".sst")?.parse().ok();
    let mut tables = Vec::new();
    for file in files {
        if let Some(number) = number(file)
            && let Some(stat) = unless_bad(twice(|| fs::metadata(file)), file)?
        {
            let (first, last) = (Box::default(), BEYOND_ALL_KEYS.into());
            tables.push(ListedTable { number, size: stat.len(), first, last, sequences: [0; 2] });
        }
    }
    Ok(tables)
}

fn open_table(database: &Path, table: &ListedTable) -> Result<Table, StoreError> {
    Table::open(&database.join(format!("{:06}.sst", table.number)), table.size)
}

/// Goes through the readable versions in one table, which it opens at its first step.
struct Cursor<'a> {
    records: &'a SalvagedRecords,
    listed: &'a ListedTable,
    /// It may leave out the versions before this key.
    from: Box<[u8]>,
    table: Option<Table>,
    block: std::vec::IntoIter<Version>,
    /// The last key of the last block that could be read.
    reached: Box<[u8]>,
    has_ended: bool,
}

impl<'a> Cursor<'a> {
    fn new(records: &'a SalvagedRecords, listed: &'a ListedTable, from: &[u8]) -> Self {
        let reached = listed.first.clone();
        Self {
            records,
            listed,
            from: from.into(),
            table: None,
            block: Vec::new().into_iter(),
            reached,
            has_ended: false,
        }
    }

    fn open(&self) -> Result<Table, StoreError> {
        let mut table = open_table(&self.records.path, self.listed)?;
        if self.listed.first < self.from {
            table.seek(&self.from)?;
        }
        Ok(table)
    }

    fn next_version(&mut self) -> Result<Option<Version>, StoreError> {
        let next = self.block.next();
        if next.is_some() || self.has_ended {
            return Ok(next);
        }
        let opened = self.table.take().map_or_else(|| self.open(), Ok);
        let (mut table, mut has_skipped) = (opened?, false);
        let mut versions = loop {
            match table.next_piece()? {
                Some(Piece::Unreadable) => has_skipped = true,
                Some(Piece::Block(versions)) => break versions,
                None => break Vec::new(),
            }
        };
        mutant!(RescueHidesGap => has_skipped &= false);
        let resumed = versions.first().map_or(&self.listed.last, |version| &version.key);
        let copies = if has_skipped { self.skip_to(resumed, &mut table)? } else { Vec::new() };
        self.has_ended = versions.is_empty();
        // A table that has ended is closed, since there can be more tables than descriptors.
        if let Some(last) = versions.last() {
            self.reached.clone_from(&last.key);
            self.table = Some(table);
        }
        versions.splice(..0, copies);
        self.block = versions.into_iter();
        Ok(self.block.next())
    }

    /// Notes the gap before the key `resumed`, and returns the versions in it of which `table` has copies.
    fn skip_to(&self, resumed: &[u8], table: &mut Table) -> Result<Vec<Version>, StoreError> {
        if self.reached.is_empty() {
            self.records.lacks_a_first_key.set(true);
        }
        let (gap, mut gaps) =
            ((self.reached.clone(), resumed.into()), self.records.gaps.borrow_mut());
        if may_hold(&gap, PROGRESS_KEY) {
            self.records.lost_progress.update(|it| it.max(Some(self.listed.sequences[1])));
        }
        let contents = Contents::of_table(&self.listed.last, self.listed.sequences);
        let copies = table.far_reaching_versions()?;
        if copies.is_none() || !table.has_wide_copy()? {
            self.records.uncopied_gaps.borrow_mut().extend(contents.parts_of(&gap));
        }
        let Some(mut copies) = copies.or((contents < Contents::Anything).then(Vec::new)) else {
            if span_list_keys().iter().any(|key| may_hold(&gap, key)) {
                gaps.insert((range_tombstone_keys().start, range_tombstone_keys().end));
            }
            gaps.insert(gap);
            return Ok(Vec::new());
        };
        gaps.extend(contents.parts_of(&gap).iter().flat_map(parts_around_range_tombstones));
        copies.retain(|copy| (&gap.0..=&gap.1).contains(&&copy.key));
        Ok(copies)
    }
}

/// The next version from one source, ordered by key, and then the latest first.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Head {
    key: Box<[u8]>,
    sequence: Reverse<u64>,
    source: usize,
    kind: HeadKind,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum HeadKind {
    /// The source begins at this key, and has not been read yet.
    Start,
    Put(Box<[u8]>),
    Delete,
}

/// The latest version of each key, from several sources that are each in order.
struct Merge<'a> {
    sources: Vec<Stream<'a, Version>>,
    heads: BinaryHeap<Reverse<Head>>,
    passed: Option<Box<[u8]>>,
}

impl Merge<'_> {
    fn next_within(&mut self, keys: &Range<Box<[u8]>>) -> Result<Option<Record>, StoreError> {
        while let Some(Reverse(Head { key, source, kind, .. })) = self.heads.pop() {
            if key >= keys.end {
                break;
            }
            if let Some(Version { key, sequence, value }) =
                self.sources[source].next().transpose()?
            {
                let kind = value.map_or(HeadKind::Delete, HeadKind::Put);
                self.heads.push(Reverse(Head { key, sequence: Reverse(sequence), source, kind }));
            }
            if kind == HeadKind::Start || self.passed.as_ref() == Some(&key) {
                continue;
            }
            self.passed = Some(key.clone());
            if let HeadKind::Put(value) = kind
                && key >= keys.start
            {
                return Ok(Some((key, value)));
            }
        }
        Ok(None)
    }
}

impl SalvagedRecords {
    /// The records with these `keys`, in order.
    pub fn within(&self, keys: Range<Box<[u8]>>) -> Stream<'_, Record> {
        let mut merge = Merge { sources: Vec::new(), heads: BinaryHeap::new(), passed: None };
        let mut add = |key, versions| {
            let (sequence, source) = (Reverse(u64::MAX), merge.sources.len());
            merge.heads.push(Reverse(Head { key, sequence, source, kind: HeadKind::Start }));
            merge.sources.push(versions);
        };
        let known = self.known.iter().map(|(key, value)| {
            Ok(Version { key: key.clone(), sequence: u64::MAX - 1, value: value.clone() })
        });
        add(Box::default(), Box::new(known) as Stream<'_, Version>);
        for table in self.tables.iter().filter(|table| table.last >= keys.start) {
            let mut cursor = Cursor::new(self, table, &keys.start);
            let versions = std::iter::from_fn(move || cursor.next_version().transpose());
            add(table.first.clone(), Box::new(versions));
        }
        Box::new(std::iter::from_fn(move || merge.next_within(&keys).transpose()))
    }
}

impl Records for SalvagedRecords {
    fn with_prefixes(&self, prefixes: Range<u8>) -> Stream<'_, Record> {
        self.within([prefixes.start].into()..[prefixes.end].into())
    }

    fn path(&self) -> &Path {
        &self.path
    }
}
