//! Generates a [sparse state](tidemark_store::sparse) that holds the load's cold keys.
//!
//! It is shaped like a state that has taken overwrites for a long time:
//!
//! - Its garbage is at the collector's bound, so any more sets the collector to work.
//! - Most of that garbage is padding, which needs no slots and no tombstones. The first few blob
//!   files also hold replaced values. They are the emptiest, so the collector takes them first.
//! - Its tables form levels, each a twelfth of the one below, with the newest keys on top.

use std::fmt;
use std::fs::{self, File};
use std::io::Write;
use std::ops::Range;
use std::os::unix::fs::symlink;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::Result;
use tidemark_bench::{ColdKey, SizeDistribution};
use tidemark_kv::{Progress, ValueId};
use tidemark_log::{Index, Position, Term};
use tidemark_store::sparse::{SparseBlob, SparseState};

/// At most this many blob files hold replaced values. In those, every fourth value is replaced.
const EMPTIEST_FILES_MAX: u64 = 64;
/// This many rows fill a table of about the 64 MiB that a node writes.
const TABLE_ROWS: u64 = 2_000_000;
/// One thread sorts this many tables' keys at a time, in 16 bytes each.
const TABLES_PER_SORT: u64 = 8;
const LEVEL_RATIO: u64 = 12;
/// A level with fewer rows is below RocksDB's smallest level of 256 MiB, and has none above it.
const LEVEL_ROWS_MIN: u64 = 9_000_000;
const THREADS_MAX: usize = 10;

/// The dimensions of a sparse state. Its values are numbered from 0, in the order of the log.
#[derive(Clone, Copy, Debug)]
pub(super) struct Shape {
    /// The size of its live values.
    pub bytes: u64,
    pub rows: u64,
    /// Each value is so much longer than one of `harbor`.
    extra_len: usize,
    values_per_file: u64,
    emptiest_files: u64,
}

impl Shape {
    /// A state of `harbor`'s values. If that takes more than `rows_max`, they are made longer.
    pub(super) fn new(bytes: u64, rows_max: u64) -> Self {
        let unstretched_rows = bytes as f64 / SizeDistribution::HARBOR.mean_bytes();
        let rows = rows_max.min(unstretched_rows as u64);
        let files = (bytes + SparseState::garbage_bytes_max(bytes)) / SparseState::FILE_BYTES;
        let emptiest_files = EMPTIEST_FILES_MAX.min(files / 4);
        let values_per_file = (4 * rows).div_ceil(4 * files - emptiest_files).next_multiple_of(4);
        let extra_len =
            (bytes as f64 / rows as f64 - SizeDistribution::HARBOR.mean_bytes()) as usize;
        Self { bytes, rows, extra_len, values_per_file, emptiest_files }
    }

    fn replaced_values(self) -> u64 {
        self.emptiest_files * self.values_per_file / 4
    }

    fn values(self) -> u64 {
        self.rows + self.replaced_values()
    }

    fn files(self) -> u64 {
        self.values().div_ceil(self.values_per_file)
    }

    /// Value `number` was put by the entry after that number.
    fn blob(self, number: u64) -> SparseBlob {
        let len = SizeDistribution::HARBOR.draw(&mut fastrand::Rng::with_seed(number));
        SparseBlob {
            id: ValueId { index: Index(number + 1), ordinal: 0 },
            len: len + self.extra_len,
            is_dead: number % 4 == 3 && number / 4 < self.replaced_values(),
        }
    }

    /// The keys have the values that are not replaced, in order.
    fn blob_of(self, ColdKey(key): ColdKey) -> SparseBlob {
        self.blob(key + (key / 3).min(self.replaced_values()))
    }

    /// Writes the state into the new directory `path`.
    pub(super) fn generate(self, path: &Path) -> Result<()> {
        let state = SparseState::create(path)?;
        let mut first_key = 0;
        while first_key < self.rows {
            let rest = self.rows - first_key;
            let rows_above = if rest < LEVEL_ROWS_MIN { 0 } else { rest / LEVEL_RATIO };
            self.add_level(&state, first_key..self.rows - rows_above)?;
            first_key = self.rows - rows_above;
        }
        let files = in_parallel(self.files(), |file| {
            let first = file * self.values_per_file;
            let numbers = first..self.values().min(first + self.values_per_file);
            let blobs: Vec<_> = numbers.map(|number| self.blob(number)).collect();
            Ok(state.write_blob_file(file, &blobs)?)
        })?;
        let position = Position { term: Term(1), index: Index(self.values() + 1) };
        Ok(state.finish(files, Progress { position, hash: 0 })?)
    }

    /// Keys are in the order of their hashes. So each sort draws all `keys`, and keeps its share.
    fn add_level(self, state: &SparseState, keys: Range<u64>) -> Result<()> {
        let tables = (keys.end - keys.start).div_ceil(TABLE_ROWS);
        let table_of = |place: u32| (u64::from(place) * tables) >> 32;
        let written = in_parallel(tables.div_ceil(TABLES_PER_SORT), |sort| {
            let placed = keys.clone().map(ColdKey).map(|key| (key.place(), key));
            let mut share: Vec<_> =
                placed.filter(|(place, _)| table_of(*place) / TABLES_PER_SORT == sort).collect();
            share.sort_unstable_by(|one, other| {
                one.0.cmp(&other.0).then_with(|| one.1.name().cmp(&other.1.name()))
            });
            let write = |table: &[(u32, ColdKey)]| {
                state.write_table(table.iter().map(|(_, key)| (key.name(), self.blob_of(*key))))
            };
            let tables = share.chunk_by(|one, next| table_of(one.0) == table_of(next.0));
            Ok(tables.map(write).collect::<Result<Vec<_>, _>>()?)
        })?;
        Ok(state.add_level(written.into_iter().flatten().collect())?)
    }

    /// Gives the emptiest files of a [linked](link_state) state blocks of their own, so that the
    /// collector reads them from the disk, and the disk has to free them.
    pub(super) fn fill_emptiest_files(self, state: &Path) -> Result<()> {
        let zeroes = vec![0; SparseState::FILE_BYTES as usize];
        for entry in fs::read_dir(state)? {
            let database = entry?.path();
            for file in 0..self.emptiest_files {
                let path = database.join(format!("{file:06}.values"));
                if fs::remove_file(&path).is_ok() {
                    let mut file = File::create_new(path)?;
                    file.write_all(&zeroes)?;
                    file.sync_all()?;
                }
            }
        }
        Ok(())
    }
}

impl fmt::Display for Shape {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (rows, mean_bytes) = (self.rows as f64 / 1e6, self.bytes / self.rows);
        write!(f, "{rows:.1} million rows, values of {mean_bytes} B, {} blob files", self.files())
    }
}

/// Copies the state in `from` to the new directory `to`. Files that never change are shared. If `to` is on
/// another disk, they are symbolic links, so that a node reads its old rows from the real disk.
pub(super) fn link_state(from: &Path, to: &Path) -> Result<()> {
    fs::create_dir(to)?;
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        let (from, to) = (entry.path(), to.join(entry.file_name()));
        if entry.file_type()?.is_dir() {
            link_state(&from, &to)?;
        } else if from.extension().is_some_and(|it| it == "sst" || it == "values" || it == "slots")
        {
            fs::hard_link(&from, &to).or_else(|_| symlink(std::path::absolute(from)?, to))?;
        } else {
            fs::copy(from, to)?;
        }
    }
    Ok(())
}

/// Runs `task` for each number below `count`. The results are in no order.
pub(super) fn in_parallel<T: Send>(
    count: u64,
    task: impl Fn(u64) -> Result<T> + Sync,
) -> Result<Vec<T>> {
    let next = AtomicU64::new(0);
    let numbers = || std::iter::repeat_with(|| next.fetch_add(1, Relaxed));
    let work = || numbers().take_while(|number| *number < count).map(&task).collect::<Vec<_>>();
    let threads = std::thread::available_parallelism()?.get().min(THREADS_MAX);
    std::thread::scope(|scope| {
        let threads: Vec<_> = (0..threads).map(|_| scope.spawn(work)).collect();
        threads.into_iter().flat_map(|thread| thread.join().expect("no task panics")).collect()
    })
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tidemark_kv::{Keys, Span, Table};
    use tidemark_store::{Store, StoreConfig, verify_state};

    use super::*;

    #[test]
    fn every_checksum_holds_and_every_key_has_its_value() {
        let dir = tempfile::tempdir().unwrap();
        let (path, shape) = (dir.path().join("state"), Shape::new(100_000_000, 30_000));
        assert!(shape.replaced_values() > 0);
        shape.generate(&path).unwrap();
        verify_state(&path, |_| {}).unwrap();

        let store = Store::open(&path, StoreConfig::small(), Arc::new(|_| true)).unwrap();
        let (view, mut rows, mut bytes) = (store.view(), 0, 0);
        view.scan(Table::Keys, Span::From(b""), &mut |row| {
            rows += 1;
            bytes += view.value(row.key, row.meta)?.len() as u64;
            Ok(())
        })
        .unwrap();
        assert_eq!(rows, shape.rows);
        assert!(bytes.abs_diff(shape.bytes) < shape.bytes / 10, "{bytes} bytes");
    }
}
