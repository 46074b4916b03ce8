//! Looks up entries in the logs that are kept beside a running one, however damaged those are.
//!
//! A host asks for them when every other copy of something in an entry is gone. A kept log that is whole is
//! read through its list. Otherwise its segments are salvaged. Each is read once to learn which entries it
//! has, and later only for those.

use std::cell::RefCell;
use std::collections::HashMap;
use std::io;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

use super::{entries_of, read_noting_bad_blocks};
use crate::error::Context;
use crate::format::head;
use crate::{
    Entry, Error, Index, Inspection, Log, Reader, Result, Verdict, emptied, layout, record_search,
};

/// A directory with segments that are no longer a part of the log. Nothing says whether their entries were
/// ever committed.
#[derive(Debug)]
pub struct KeptLog {
    beside: Reader,
    dir: PathBuf,
    /// What its list says, unless that cannot be read.
    listed: Option<Inspection>,
    /// The segments that this has salvaged, even in part.
    salvaged: RefCell<HashMap<PathBuf, Salvaged>>,
}

#[derive(Debug)]
struct Salvaged {
    extent: RangeInclusive<Index>,
    /// These are kept until an entry outside the extent is asked for.
    entries: Option<Vec<Entry>>,
    /// Why the disk did not give all of it. The rest may have any entry.
    read_error: Option<Error>,
}

impl Reader {
    /// The [emptied logs](Self::keep_emptied) beside this one, with the most up to date first.
    pub fn logs_emptied(&self) -> Result<Vec<KeptLog>> {
        self.logs_emptied_in(&self.source.dir)
    }

    /// What only an operator deletes: the segments that repairs have cut off, and the logs that were
    /// [set aside](Log::set_aside), the latest first. Each of those is followed by what it had kept itself.
    pub fn logs_aside(&self) -> Vec<KeptLog> {
        let (disk, dir) = (&self.source.disk, &self.source.dir);
        let names = disk.list(dir).unwrap_or_default();
        let mut numbers: Vec<_> = names.iter().filter_map(|it| layout::aside_number(it)).collect();
        numbers.sort_unstable();
        let mut logs = vec![self.kept(dir.join(layout::CUT_OFF), None)];
        for aside in numbers.into_iter().rev().map(|it| dir.join(layout::aside_name(it))) {
            logs.push(self.inspected(aside.clone()));
            logs.extend(self.logs_emptied_in(&aside).unwrap_or_default());
            logs.push(self.kept(aside.join(layout::CUT_OFF), None));
        }
        logs
    }

    /// Where the entries lie that damage has cut off this log: in its own segments until that is repaired, and then beside them.
    pub fn logs_cut_off(&self) -> [KeptLog; 2] {
        let dir = &self.source.dir;
        [self.inspected(dir.clone()), self.kept(dir.join(layout::CUT_OFF), None)]
    }

    fn logs_emptied_in(&self, dir: &Path) -> Result<Vec<KeptLog>> {
        let logs = emptied::find(&*self.source.disk, dir)?;
        Ok(logs.into_iter().map(|log| self.inspected(log.path)).collect())
    }

    fn inspected(&self, dir: PathBuf) -> KeptLog {
        let listed = Log::inspect(self.source.disk.clone(), &dir).ok();
        self.kept(dir, listed.filter(|log| log.segments > 0))
    }

    fn kept(&self, dir: PathBuf, listed: Option<Inspection>) -> KeptLog {
        KeptLog { beside: self.clone(), dir, listed, salvaged: RefCell::default() }
    }
}

impl KeptLog {
    /// Whether a list says which entries it has. If not, it may have one that cannot be found for now.
    pub fn has_list(&self) -> bool {
        self.listed.is_some()
    }

    /// Its entries with this index. A salvage may find several, of different terms. It fails only if it has
    /// found none, and the disk did not give bytes that may hold one.
    pub fn entries_at(&self, index: Index) -> Result<Vec<Entry>> {
        let mut read_error = None;
        if let Some(log) = &self.listed {
            let is_listed = log.terms.base().index < index && index <= log.terms.last().index;
            let may_be_behind_damage = index > log.terms.last().index
                && (log.verdict != Verdict::Clean || log.is_being_cut);
            if is_listed {
                match log.reader.entries(index, index, 0) {
                    Ok(entries) => return Ok(entries),
                    Err(error) => read_error = Some(error).filter(Error::is_read_error),
                }
            } else if !may_be_behind_damage {
                return Ok(Vec::new());
            }
        }
        let names = unless_gone(self.beside.source.disk.list(&self.dir), &self.dir)?;
        let mut found = Vec::new();
        for name in names.iter().flatten().filter(|name| name.contains(".seg")) {
            match self.salvage(&self.dir.join(name), index) {
                Ok(entry) => found.extend(entry),
                Err(error) => read_error = Some(error),
            }
        }
        read_error.filter(|_| found.is_empty()).map_or(Ok(found), Err)
    }

    /// The entry at `index`, if the segment at `path` has it.
    fn salvage(&self, path: &Path, index: Index) -> Result<Option<Entry>> {
        let mut salvaged = self.salvaged.borrow_mut();
        let is_unread = |it: &Salvaged| it.entries.is_none() && it.extent.contains(&index);
        if salvaged.get(path).is_none_or(is_unread) {
            let Some(read) = self.read(path, index)? else { return Ok(None) };
            salvaged.insert(path.to_owned(), read);
        }
        let Salvaged { extent, entries, read_error } = salvaged.get_mut(path).expect("it was read");
        entries.take_if(|_| !extent.contains(&index));
        let entry = entries.iter().flatten().find(|entry| entry.index == index).cloned();
        read_error.clone().filter(|_| entry.is_none()).map_or(Ok(entry), Err)
    }

    /// Reads a segment, unless it is gone or known not to have `index`. What the disk does not give is tried
    /// again by the next [`KeptLog`].
    fn read(&self, path: &Path, index: Index) -> Result<Option<Salvaged>> {
        let (disk, extents) = (&*self.beside.source.disk, &self.beside.source.kept_extents);
        let Some(stat) = unless_gone(disk.stat(path), path)? else { return Ok(None) };
        let key = (path.to_owned(), stat.len);
        if let Some(extent) = extents.lock().get(&key).filter(|it| !it.contains(&index)) {
            return Ok(Some(Salvaged { extent: extent.clone(), entries: None, read_error: None }));
        }
        let (bytes, cause) = match read_noting_bad_blocks(disk, path) {
            Ok((bytes, true)) => (bytes, Ok(())),
            Ok((bytes, false)) => {
                (bytes, Err(io::Error::other("some of its blocks are unreadable")))
            }
            Err(cause) => (Vec::new(), Err(cause)),
        };
        let read_error = cause.context("read", path).err();
        let entries = entries_in(bytes);
        let indexes = entries.iter().map(|entry| entry.index);
        let (first, last) = indexes.clone().min().zip(indexes.max()).unwrap_or_default();
        if read_error.is_none() {
            extents.lock().insert(key, first..=last);
        }
        Ok(Some(Salvaged { extent: first..=last, entries: Some(entries), read_error }))
    }
}

fn unless_gone<T>(outcome: io::Result<T>, path: &Path) -> Result<Option<T>> {
    match outcome {
        Err(cause) if cause.kind() == io::ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some).context("read", path),
    }
}

/// The entries in the bytes of a whole segment.
fn entries_in(mut bytes: Vec<u8>) -> Vec<Entry> {
    let mut records = bytes.split_off(bytes.len().min(head::LEN as usize));
    let Some(salt) = head::decode_salt(&bytes) else { return Vec::new() };
    let found = record_search::find_all(&mut records, head::LEN, salt);
    entries_of(records, found)
}
