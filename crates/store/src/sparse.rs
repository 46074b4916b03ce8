//! Builds a *sparse state* for benchmarks, which is far larger than the disk that holds it.
//!
//! Its rows, tombstones, slots and checksums are real. Its values are all zeroes, and take no space.
//! Nothing is applied: tables and blob files are written whole, by any number of threads.

use std::path::{Path, PathBuf};

use bytes::Bytes;
use rust_rocksdb::{IngestExternalFileOptions, Options, SstFileWriter};
use tidemark_kv::{Content, Meta, Progress, Table, Write, revision};
use tidemark_log::Index;

pub use crate::blobs::sparse::{SparseBlob, SparseFile};
use crate::blobs::sparse::{save_list, write_file};
use crate::config::StoreConfig;
use crate::database::create_empty;
use crate::error::{At, StoreError};
use crate::files::checksum::crc32c;
use crate::files::directory::StateDirectory;
use crate::format::write_format_file;
use crate::rows::rocks::Rocks;
use crate::rows::rocks::layout::{BACKFILL_KEY, Batch, ROW};
use crate::rows::rocks::options::{block_cache, write_options};

/// A sparse state that is being built.
pub struct SparseState {
    rocks: Rocks,
    options: Options,
    /// The contents of every `.values` file, and their checksum.
    zeroes: Bytes,
    crc: u32,
}

/// A table that has been written, and has yet to be added.
pub struct SparseTable(PathBuf);

impl SparseState {
    /// The size of each `.values` file, which is that of a segment of the log by default.
    pub const FILE_BYTES: u64 = 64 << 20;

    /// Creates an empty state in `path`, which stands for a node's `DIR/state`.
    pub fn create(path: &Path) -> Result<Self, StoreError> {
        let (directory, config) = (StateDirectory::new(path), StoreConfig::default());
        directory.create()?;
        write_format_file(path, tidemark_formats::ClusterVersion::OLDEST)?;
        let cache = block_cache(&config);
        let database = create_empty(&directory, &config, &cache)?.path;
        let options = write_options(&config, &cache).at(path)?;
        let rocks = Rocks::open(&database, options.clone(), Box::new(|_| Ok(())))?;
        rocks.pause_compactions(true);
        let zeroes = Bytes::from(vec![0; Self::FILE_BYTES as usize]);
        Ok(Self { rocks, options, crc: crc32c(&zeroes), zeroes })
    }

    /// The most garbage that a node with the default settings keeps beside this many live bytes.
    pub fn garbage_bytes_max(live_bytes: u64) -> u64 {
        StoreConfig::default().garbage_bytes_max(live_bytes)
    }

    /// Writes a blob file, and the tombstones of its dead blobs. The rest of the file is padding,
    /// which counts as garbage too. `blobs` are sorted by id.
    pub fn write_blob_file(
        &self,
        number: u64,
        blobs: &[SparseBlob],
    ) -> Result<SparseFile, StoreError> {
        let deletion =
            |&SparseBlob { id, len, .. }: &SparseBlob| (id.index + 1, Write::Garbage(id, len));
        let deletions: Vec<_> = blobs.iter().filter(|blob| blob.is_dead).map(deletion).collect();
        let mut batch = Batch::default();
        batch.writes(&deletions);
        self.rocks.write(&batch, Index(0))?;
        write_file(self.rocks.path(), number, blobs, (&self.zeroes, self.crc))
    }

    /// Writes a table of keys that were each put once, with these blobs. `rows` are sorted by key.
    pub fn write_table(
        &self,
        rows: impl Iterator<Item = (Bytes, SparseBlob)>,
    ) -> Result<SparseTable, StoreError> {
        let path = self.rocks.path().join(format!("{:016x}.table", fastrand::u64(..)));
        let mut writer = SstFileWriter::create(&self.options);
        writer.open(&path).at(&path)?;
        let mut batch = Batch::default();
        for (key, SparseBlob { id, len, .. }) in rows {
            let (create_revision, value) = (revision(id.index), self.zeroes.slice(..len));
            let meta = Meta { create_revision, version: 1, ..Meta::of_value(id, len) };
            let content = Content { meta, blob_check: Some(id.check_of(&value)), value };
            batch.clear();
            batch.write(id.index, &Write::Row(Table::Keys, key, Some(content)));
            for version in batch.changes().versions() {
                writer.put(version.key, version.value().expect("it is a put")).at(&path)?;
            }
        }
        writer.finish().at(&path)?;
        Ok(SparseTable(path))
    }

    /// Adds tables that do not overlap each other. They become a level above those added before.
    pub fn add_level(&self, tables: Vec<SparseTable>) -> Result<(), StoreError> {
        let mut options = IngestExternalFileOptions::default();
        options.set_move_files(true);
        let paths = tables.into_iter().map(|table| table.0).collect();
        self.rocks.db().ingest_external_file_opts(&options, paths).at(self.rocks.path())
    }

    /// Makes it the state at `progress`, which is beyond every blob and every tombstone.
    ///
    /// Its keys have been counted and its backfill has finished. Otherwise a node would begin by reading all rows twice.
    pub fn finish(mut self, files: Vec<SparseFile>, progress: Progress) -> Result<(), StoreError> {
        save_list(self.rocks.path(), files, progress.position.index)?;
        self.rocks.flush_and_wait()?;
        self.rocks.keep_counts(progress.position.index, || false);
        while self.rocks.is_split_due() {
            self.rocks.split_buckets()?;
        }
        let mut batch = Batch::default();
        batch.record(BACKFILL_KEY, &[ROW + 1]);
        batch.progress(progress);
        self.rocks.write(&batch, progress.position.index)?;
        self.rocks.flush_and_wait()
    }
}
