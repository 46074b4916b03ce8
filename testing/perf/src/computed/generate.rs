//! Writes what cannot be computed of a state: 2 GB for 2 TB.

use std::collections::HashMap;
use std::fs::{self, File};
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::{Result, ensure};
use rustix::fs::{FallocateFlags, fallocate};
use tidemark_kv::Progress;
use tidemark_log::{Position, Term};
use tidemark_store::computed::ComputedState;

use super::shape::Shape;
use super::table::Blocks;
use super::{BLOCKS, KEYS, STATE, in_parallel};

/// This many rows fill a table of about the 64 MiB that a node writes.
const TABLE_ROWS: usize = 1_750_000;
/// The tombstones of this many blob files share a table.
const FILES_PER_TABLE_OF_TOMBSTONES: usize = 200;
/// To add a table, RocksDB seeks its first key in those below. So much stays stored from each such block on.
const KEPT_FOR_A_SEEK: u64 = 128 << 10;

/// Where the blocks of a state's rows come from.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Rows {
    /// They take no space, and about 35 us of CPU time each.
    Computed,
    Stored,
}

/// Generates a state in the new folder `path`, whose file system must be able to punch holes.
pub fn generate(shape: &Shape, rows: Rows, path: &Path) -> Result<()> {
    fs::create_dir_all(path.join(BLOCKS))?;
    let state = ComputedState::create(&path.join(STATE))?;
    let generator = Generator::new(shape, &state, path);
    generator.add_tombstones()?;
    let mut blocks_by_inode = HashMap::new();
    for level in 0..shape.levels.len() {
        let tables = generator.tables_of(level);
        let add = |table| generator.add_table(level, tables[table as usize].clone(), rows);
        blocks_by_inode.extend(in_parallel(tables.len() as u64, add)?);
    }
    for file in fs::read_dir(state.database())? {
        let file = file?;
        if let Some(blocks) = blocks_by_inode.get(&file.metadata()?.ino()) {
            fs::write(path.join(BLOCKS).join(file.file_name()), rmp_serde::to_vec(blocks)?)?;
        }
    }
    let files = in_parallel(shape.files(), |file| {
        let blobs: Vec<_> = (0..shape.slots_in(file)).map(|slot| shape.slot(file, slot)).collect();
        Ok(state.blob_file(file, &blobs))
    })?;
    let counts = generator.into_counts();
    let position = Position { term: Term(1), index: shape.end() };
    state.finish(files, counts, Progress { position, hash: 0 })?;
    Ok(fs::write(path.join(KEYS), shape.keys().to_string())?)
}

struct Generator<'a> {
    shape: &'a Shape,
    state: &'a ComputedState,
    path: &'a Path,
    /// How many keys each run of places has. There are about as many runs as a node would make.
    counts: Vec<AtomicU64>,
    places_per_count: u32,
}

impl<'a> Generator<'a> {
    fn new(shape: &'a Shape, state: &'a ComputedState, path: &'a Path) -> Self {
        let runs = 1_u32 << (2 * shape.keys().isqrt()).ilog2();
        let counts = (0..runs).map(|_| AtomicU64::new(0)).collect();
        Self { shape, state, path, counts, places_per_count: shape.names.places().end / runs }
    }

    fn add_tombstones(&self) -> Result<()> {
        let shape = self.shape;
        let files: Vec<_> = (0..shape.files()).filter(|file| shape.has_tombstones(*file)).collect();
        let tables: Vec<_> = files.chunks(FILES_PER_TABLE_OF_TOMBSTONES).collect();
        in_parallel(tables.len() as u64, |table| {
            let path = self.path.join(format!("tombstones-{table}"));
            let mut writer = self.state.table_writer(&path, true)?;
            for &file in tables[table as usize] {
                let blobs = (0..shape.slots_in(file)).map(|slot| shape.slot(file, slot));
                blobs
                    .filter(|blob| blob.is_dead)
                    .try_for_each(|blob| writer.put_tombstone(blob))?;
            }
            writer.finish()?;
            Ok(self.state.add_table(&path)?)
        })?;
        Ok(())
    }

    /// The places that each table of a level covers.
    fn tables_of(&self, level: usize) -> Vec<Range<u32>> {
        let tables = self.shape.levels[level].len().div_ceil(TABLE_ROWS) as u64;
        let start = |table| (table * u64::from(self.shape.names.places().end) / tables) as u32;
        (0..tables).map(|table| start(table)..start(table + 1)).collect()
    }

    /// Writes a table, adds it to the state, and frees its computed blocks. Returns its inode too.
    fn add_table(&self, level: usize, places: Range<u32>, rows: Rows) -> Result<(u64, Blocks)> {
        let (shape, numbers) = (self.shape, self.shape.levels[level].clone());
        let path = self.path.join(format!("rows-{level}-{}", places.start));
        let (mut writer, mut written) = (self.state.table_writer(&path, level == 0)?, Ok(()));
        shape.rows(&numbers, places.clone(), |place, record| {
            if written.is_ok() {
                written = writer.put(record);
            }
            self.counts[(place / self.places_per_count) as usize].fetch_add(1, Relaxed);
        });
        written.and_then(|()| writer.finish())?;
        if rows == Rows::Stored {
            let inode = fs::metadata(&path)?.ino();
            self.state.add_table(&path)?;
            return Ok((inode, Blocks::none()));
        }
        let blocks = Blocks::of(shape, numbers, places.clone(), &fs::read(&path)?)?;
        let file = File::options().write(true).open(&path)?;
        let stored_bytes = file.metadata()?.len() - blocks.end();
        let is_lean = stored_bytes < TABLE_ROWS as u64 * 3 / 2;
        ensure!(
            level > 0 || is_lean,
            "the bottom level has larger filters than a node would give it"
        );
        self.state.add_table(&path)?;

        let above = (level + 1..shape.levels.len()).flat_map(|level| self.tables_of(level));
        let sought = above.map(|table| table.start).filter(|place| places.contains(place));
        let mut kept: Vec<_> = sought.map(|place| blocks.offset_of(place)).collect();
        kept.extend([0, blocks.end()]);
        kept.sort_unstable();
        for &[from, to] in kept.array_windows() {
            if let Some(len) = (to - from).checked_sub(KEPT_FOR_A_SEEK).filter(|len| *len > 0) {
                let mode = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
                fallocate(&file, mode, from + KEPT_FOR_A_SEEK, len)?;
            }
        }
        Ok((file.metadata()?.ino(), blocks))
    }

    /// The first key of each run, and how many keys it has.
    fn into_counts(self) -> Vec<(Vec<u8>, u64)> {
        let first = |run: u32| match run {
            0 => Vec::new(),
            _ => self.shape.names.name_before(run * self.places_per_count),
        };
        (0..).zip(&self.counts).map(|(run, count)| (first(run), count.load(Relaxed))).collect()
    }
}
