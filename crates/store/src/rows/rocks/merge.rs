//! Reads the latest records of a range of keys by merging the tables, at a fraction of the cost of RocksDB's iterator.
//!
//! It is a second definition of what a state holds, so **only the receiver of a return uses it,** and compares all that it
//! gives with what RocksDB has given the donor. If it lost rows here, that comparison would fail, and the tables would be
//! copied. If it lost them at a donor, they would pass for deleted. See journal/decisions/620-a-return-merges-its-tables.md.
//!
//! Every block is verified. A bad block, a key out of order, and anything but a put or a delete count as damage.

use std::cmp::Ordering;
use std::collections::{HashMap, VecDeque};
use std::ops::{ControlFlow, Range};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use rust_rocksdb::LiveFile;
use tidemark_disk::{AlignedBuf, BLOCK, Disk, File, OpenMode, RealDisk};

use super::Rocks;
use super::block::{Cursor, Handle, TRAILER_BYTES};
use super::options::is_read_directly;
use super::scan::KeyRange;
use super::table::Table;
use crate::error::{At, StoreError};
use crate::files::checksum::PIECE_BYTES;

/// The tables of one database. Its merges share their descriptors.
pub(crate) struct Tables<'a> {
    rocks: &'a Rocks,
    mode: OpenMode,
    open: Mutex<HashMap<PathBuf, Weak<dyn File>>>,
}

/// The records that a range of keys had in the last snapshot. Later flushes and compactions do not affect it.
pub(crate) struct Merge<'a> {
    path: &'a Path,
    keys: &'a KeyRange,
    /// Those that have not ended, by their present keys. Of two at the same key, the newer is first.
    #[expect(clippy::vec_box, reason = "they change places often")]
    runs: Vec<Box<Run>>,
    /// The key of the last version that was passed. Any further version of it is older.
    passed: Option<Vec<u8>>,
    /// The stored size of the blocks that have been passed since the caller last took it.
    read_bytes: usize,
}

/// One table of level 0, or the tables of a later level. Its versions are by key, and the later of two is first.
struct Run {
    /// The newest run has 0.
    age: usize,
    /// The first is being read.
    tables: VecDeque<Blocks>,
    cursor: Cursor,
}

/// The blocks of one table that are still to be read.
struct Blocks {
    path: PathBuf,
    file: Arc<dyn File>,
    context: u32,
    handles: VecDeque<Handle>,
    buffer: AlignedBuf,
    /// The part of the file that is in the buffer.
    buffered: Range<u64>,
}

impl<'a> Tables<'a> {
    pub fn of(rocks: &'a Rocks) -> Self {
        let is_direct = is_read_directly(&rocks.path().join("CURRENT"));
        let mode = if is_direct { OpenMode::ReadDirect } else { OpenMode::Read };
        Self { rocks, mode, open: Mutex::default() }
    }

    pub fn merge(&self, keys: &'a KeyRange) -> Result<Merge<'a>, StoreError> {
        let path = self.rocks.path();
        let tables = self.rocks.without_deletions(|| self.open_runs(keys))??;
        let (mut runs, mut read_bytes) = (Vec::new(), 0);
        for (age, tables) in tables.into_iter().enumerate() {
            let mut run = Box::new(Run { age, tables, cursor: Cursor::default() });
            let mut has_more = run.step(&mut read_bytes)?;
            while has_more && *run.cursor.key() < *keys.start {
                has_more = run.step(&mut read_bytes)?;
            }
            runs.extend(has_more.then_some(run));
        }
        runs.sort_by(|one, other| one.place().cmp(&other.place()));
        Ok(Merge { path, keys, runs, passed: None, read_bytes })
    }

    /// The tables of each run that may have some of the `keys`, from the newest run to the oldest.
    fn open_runs(&self, keys: &KeyRange) -> Result<Vec<VecDeque<Blocks>>, StoreError> {
        // RocksDB lists them in the order in which it searches them.
        let mut files = self.rocks.db().live_files().at(self.rocks.path())?;
        files.retain(|file| {
            let [first, last] = [&file.start_key, &file.end_key].map(Option::as_deref);
            first.unwrap_or_default() < &keys.end[..] && &keys.start[..] <= last.unwrap_or_default()
        });
        let runs = files.chunk_by(|one, next| one.level > 0 && one.level == next.level);
        runs.map(|run| run.iter().map(|file| self.open_table(file, keys)).collect()).collect()
    }

    fn open_table(&self, file: &LiveFile, keys: &KeyRange) -> Result<Blocks, StoreError> {
        let path = self.rocks.path().join(file.name.trim_start_matches('/'));
        let mut table = Table::without_index(&path, file.size as u64)?;
        let handles = table.blocks_between([&keys.start, &keys.end])?;
        let handles = handles.ok_or_else(|| unreadable(&path, "its index"))?.into();
        let mut open = self.open.lock();
        let file = match open.get(&path).and_then(Weak::upgrade) {
            Some(file) => file,
            None => RealDisk.open(&path, self.mode).at(&path)?,
        };
        open.insert(path.clone(), Arc::downgrade(&file));
        let (context, buffer) = (table.context(), AlignedBuf::zeroed(0));
        Ok(Blocks { path, file, context, handles, buffer, buffered: 0..0 })
    }
}

impl Merge<'_> {
    /// Shows `visit` the next records, until it breaks. Returns the key at which it did, which is the first of the next
    /// call, or else the end of the range.
    pub fn go_on(
        &mut self,
        mut visit: impl FnMut(&[u8], &[u8]) -> ControlFlow<()>,
    ) -> Result<Vec<u8>, StoreError> {
        while let Some(run) = self.runs.first().filter(|it| *it.cursor.key() < *self.keys.end) {
            let key = run.cursor.key();
            match self.passed.as_deref().map_or(Ordering::Greater, |passed| key.cmp(passed)) {
                Ordering::Greater => {
                    if run.cursor.value().is_some_and(|value| visit(key, value).is_break()) {
                        return Ok(key.to_vec());
                    }
                    key.clone_into(self.passed.get_or_insert_default());
                }
                Ordering::Equal => {}
                Ordering::Less => {
                    return Err(StoreError::damaged(self.path, "a table's keys are out of order"));
                }
            }
            self.step()?;
            tidemark_task::give_way_sometimes();
        }
        Ok(self.keys.end.clone())
    }

    /// How much of the tables it has read since the last call.
    pub fn take_read_bytes(&mut self) -> usize {
        std::mem::take(&mut self.read_bytes)
    }

    /// Passes the first version. Most are in the last level, so its run mostly stays the first.
    #[inline]
    fn step(&mut self) -> Result<(), StoreError> {
        if !self.runs[0].step(&mut self.read_bytes)? {
            self.runs.remove(0);
            return Ok(());
        }
        let mut at = 0;
        while self.runs.get(at + 1).is_some_and(|next| next.place() < self.runs[at].place()) {
            self.runs.swap(at, at + 1);
            at += 1;
        }
        Ok(())
    }
}

impl Run {
    #[inline]
    fn place(&self) -> (&[u8], usize) {
        (self.cursor.key(), self.age)
    }

    /// Moves to the next version, and says whether there is one.
    #[inline]
    fn step(&mut self, read_bytes: &mut usize) -> Result<bool, StoreError> {
        while !self.cursor.has_more() {
            let Some(table) = self.tables.front_mut() else { return Ok(false) };
            let Some(handle) = table.handles.pop_front() else {
                self.tables.pop_front();
                continue;
            };
            table.load(handle, &mut self.cursor)?;
            *read_bytes += handle.len as usize;
        }
        self.cursor
            .step()
            .map(|()| true)
            .ok_or_else(|| unreadable(&self.tables[0].path, "a record"))
    }
}

impl Blocks {
    fn load(&mut self, handle: Handle, cursor: &mut Cursor) -> Result<(), StoreError> {
        let stored = handle.offset..end_of(handle);
        if stored.start < self.buffered.start || stored.end > self.buffered.end {
            self.read_ahead(&stored)?;
        }
        let [start, end] = [stored.start, stored.end].map(|it| (it - self.buffered.start) as usize);
        let loaded = cursor.load(&self.buffer[start..end], handle.offset, self.context);
        loaded.ok_or_else(|| unreadable(&self.path, "a block"))
    }

    /// Reads the `needed` bytes, and as many of the next blocks as fit into one piece.
    fn read_ahead(&mut self, needed: &Range<u64>) -> Result<(), StoreError> {
        let start = needed.start - needed.start % BLOCK as u64;
        let wanted_end = self.handles.back().map_or(0, |last| end_of(*last));
        let end = wanted_end.min(start + PIECE_BYTES as u64).max(needed.end);
        let len = ((end - start) as usize).next_multiple_of(BLOCK);
        if self.buffer.len() < len {
            self.buffer = AlignedBuf::zeroed(len);
        }
        let read = self.file.read_at(start, &mut self.buffer[..len]).at(&self.path)?;
        self.buffered = start..start + read as u64;
        if needed.end <= self.buffered.end {
            Ok(())
        } else {
            Err(unreadable(&self.path, "its end"))
        }
    }
}

fn end_of(block: Handle) -> u64 {
    block.offset + block.len + TRAILER_BYTES
}

#[cold]
fn unreadable(table: &Path, part: &str) -> StoreError {
    StoreError::damaged(table, format!("{part} cannot be read"))
}
