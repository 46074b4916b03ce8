//! The rows that are known to differ from another member's. They are not served until an operator has decided.
//!
//! Nothing here says who is right. Wrong rows spread to new disks, so even a majority may be wrong.
//!
//! The file `DIFFERENCES` keeps them, and the operator's decision is to delete it. It has one line for each range of
//! records, with tabs between a description, the first key and the last key. The keys are in hexadecimal.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::io::ErrorKind::NotFound;
use std::ops::Bound::{Included, Unbounded};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use parking_lot::{Mutex, RwLock};
use tidemark_disk::RealDisk;
use tidemark_kv::Table;

use crate::error::{At, StoreError};
use crate::files::durable;
use crate::rows::rocks::layout::{LIST, ROW, split_row_key};

const FILE: &str = "DIFFERENCES";
/// Ends the description of a row whose difference this node has not seen for itself.
const ADOPTED: &str = ": another member lists it";
/// Beyond this size, neighbouring ranges are joined. The rows between them are then refused too.
const BYTES_MAX: usize = if cfg!(test) { 16 << 10 } else { 8 << 20 };

/// The file in which the state in `root` lists rows that differ from another member's, if it has one.
pub fn list_of_differences(root: &Path) -> Option<PathBuf> {
    Some(root.join(FILE)).filter(|file| file.exists())
}

/// The first and the last key of some records, and how they differ.
pub(crate) type Described = ([Vec<u8>; 2], String);

#[derive(Default)]
pub(crate) struct Differences {
    path: PathBuf,
    ranges: RwLock<Ranges>,
    /// How many ranges there are. Every read looks at this.
    count: AtomicU64,
    /// Whether the file has been given all of them. Whoever changes either holds this lock.
    is_saved: Mutex<bool>,
}

impl Differences {
    /// Reads those of the state in `root`.
    pub fn load(root: &Path) -> Result<Self, StoreError> {
        let path = root.join(FILE);
        let bytes = match std::fs::read(&path) {
            Err(error) if error.kind() == NotFound => Vec::new(),
            read => read.at(&path)?,
        };
        let mut ranges = Ranges::default();
        for line in String::from_utf8_lossy(&bytes).lines().filter(|it| !it.trim().is_empty()) {
            let all = || (vec![ROW], vec![LIST], "any row, since a line was damaged".to_owned());
            let (first, last, description) = parse(line).unwrap_or_else(all);
            ranges.add(first, last, description);
        }
        let count = (ranges.0.len() as u64).into();
        Ok(Self { path, ranges: ranges.into(), count, is_saved: true.into() })
    }

    /// Renames the file in `root`, whose state has been given up.
    pub fn set_aside(root: &Path) -> Result<(), StoreError> {
        let path = root.join(FILE);
        if durable::exists(&RealDisk, &path)? {
            durable::rename(&RealDisk, &path, &path.with_extension("aside"))?;
        }
        Ok(())
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn count(&self) -> u64 {
        self.count.load(SeqCst)
    }

    /// The first key of a record, from `start` on, that must not be served.
    pub fn first_from(&self, start: &[u8]) -> Option<Vec<u8>> {
        self.ranges.read().reaching(start).map(|(first, _)| first.max(start).to_vec())
    }

    /// Adds the keys of records, each with what we have and what `member` has. They are refused even if this fails.
    pub fn add(
        &self,
        member: &str,
        found: BTreeMap<Vec<u8>, [String; 2]>,
    ) -> Result<(), StoreError> {
        self.extend(found.into_iter().map(|(key, [ours, theirs])| {
            let description = format!("{}: {ours} here, and {theirs} on {member}", name_of(&key));
            ([key.clone(), key], description)
        }))
    }

    /// The first and the last key of each range.
    pub fn all(&self) -> Vec<[Vec<u8>; 2]> {
        self.ranges
            .read()
            .0
            .iter()
            .map(|(last, (first, _))| [first.clone(), last.clone()])
            .collect()
    }

    /// Adds ranges of another member's list.
    pub fn adopt(&self, ranges: &[[Vec<u8>; 2]]) -> Result<(), StoreError> {
        self.extend(ranges.iter().map(|it| (it.clone(), format!("{}{ADOPTED}", name_of(&it[0])))))
    }

    pub fn extend(&self, new: impl Iterator<Item = Described>) -> Result<(), StoreError> {
        let mut is_saved = self.is_saved.lock();
        let mut ranges = self.ranges.write();
        for ([first, last], description) in new {
            let is_new = ranges.reaching(&last).is_none_or(|(start, _)| *start > *first);
            let says_more = ranges.0.get(&last).is_some_and(|(start, known)| {
                *start == first && known.ends_with(ADOPTED) && !description.ends_with(ADOPTED)
            });
            if is_new || says_more {
                ranges.add(first, last, description);
                *is_saved = false;
            }
        }
        ranges.shrink();
        self.count.store(ranges.0.len() as u64, SeqCst);
        drop(ranges);
        self.save(&mut is_saved)
    }

    /// Saves what is unsaved, or else forgets all differences if the file has been deleted. Returns whether it forgot any.
    pub fn follow_file(&self) -> Result<bool, StoreError> {
        if self.count() == 0 {
            return Ok(false);
        }
        let mut is_saved = self.is_saved.lock();
        self.save(&mut is_saved)?;
        if durable::exists(&RealDisk, &self.path)? {
            return Ok(false);
        }
        self.ranges.write().0.clear();
        self.count.store(0, SeqCst);
        Ok(true)
    }

    fn save(&self, is_saved: &mut bool) -> Result<(), StoreError> {
        if *is_saved {
            return Ok(());
        }
        let mut text = String::new();
        for (last, (first, description)) in &self.ranges.read().0 {
            let _ = writeln!(text, "{description}\t{}\t{}", hex::encode(first), hex::encode(last));
        }
        let next = self.path.with_extension("next");
        durable::write(&RealDisk, &next, text.as_bytes())?;
        durable::rename(&RealDisk, &next, &self.path)?;
        *is_saved = true;
        Ok(())
    }
}

fn parse(line: &str) -> Option<(Vec<u8>, Vec<u8>, String)> {
    let (description, keys) = line.split_once('\t')?;
    let (first, last) = keys.split_once('\t')?;
    let (first, last) = (hex::decode(first).ok()?, hex::decode(last).ok()?);
    (first <= last).then(|| (first, last, description.to_owned()))
}

pub(crate) fn name_of(record_key: &[u8]) -> String {
    match split_row_key(record_key) {
        Some((Table::Keys, key)) => format!("key \"{}\"", key.escape_ascii()),
        Some((table, key)) => format!("row \"{}\" of {table:?}", key.escape_ascii()),
        None => "the last row".to_owned(),
    }
}

/// Ranges that do not overlap, by their last keys. Each has its first key and its description.
#[derive(Default)]
struct Ranges(BTreeMap<Vec<u8>, (Vec<u8>, String)>);

impl Ranges {
    /// The first and last keys of the first range that does not end before `key`.
    fn reaching(&self, key: &[u8]) -> Option<(&[u8], &[u8])> {
        let (last, (first, _)) = self.0.range::<[u8], _>((Included(key), Unbounded)).next()?;
        Some((first, last))
    }

    fn add(&mut self, mut first: Vec<u8>, mut last: Vec<u8>, description: String) {
        while let Some((start, end)) = self.reaching(&first).filter(|(start, _)| **start <= *last) {
            let (start, end) = (start.to_vec(), end.to_vec());
            self.0.remove(&end);
            (first, last) = (first.min(start), last.max(end));
        }
        self.0.insert(last, (first, description));
    }

    /// Joins the ranges in pairs until they are small enough.
    fn shrink(&mut self) {
        let bytes = |ranges: &Self| -> usize {
            ranges.0.iter().map(|(last, (first, text))| last.len() + first.len() + text.len()).sum()
        };
        while self.0.len() > 1 && bytes(self) > BYTES_MAX {
            let mut ranges = std::mem::take(&mut self.0).into_iter();
            while let Some((last, (first, _))) = ranges.next() {
                let last = ranges.next().map_or(last, |(last, _)| last);
                let description = format!("some from {} to {}", name_of(&first), name_of(&last));
                self.0.insert(last, (first, description));
            }
        }
    }
}
