//! Builds a *computed state* for benchmarks, which is far larger than the disk that holds it.
//!
//! Its rows, slots and checksums are real, and its values are all zeroes. Nothing is applied: tables are written
//! whole, by any number of threads. Blob files are only listed, and the caller provides their bytes.

use std::path::Path;

use bytes::Bytes;
use rust_rocksdb::{IngestExternalFileOptions, Options, SstFileWriter};
use tidemark_kv::{Content, Meta, Progress, Table, revision};

pub use crate::blobs::computed::{BlobFile, ZeroBlob};
use crate::blobs::computed::{describe, save_list};
use crate::config::StoreConfig;
use crate::database::create_empty;
use crate::error::{At, StoreError};
use crate::files::checksum::crc32c;
use crate::files::directory::StateDirectory;
use crate::format::write_format_file;
use crate::rows::rocks::layout::{BACKFILL_KEY, Batch, ROW, encode_row, put_row_key};
use crate::rows::rocks::options::{block_cache, write_options};
use crate::rows::rocks::{Rocks, filters};

/// A computed state that is being built.
pub struct ComputedState {
    rocks: Rocks,
    /// For the tables of the upper levels, and for those of the bottom one.
    options: [Options; 2],
    /// The checksum of every `.values` file.
    values_crc: u32,
}

/// A table's key and value. Its buffers are reused.
#[derive(Default)]
pub struct TableRecord {
    /// The key.
    pub key: Vec<u8>,
    /// The value.
    pub value: Vec<u8>,
}

impl TableRecord {
    /// Becomes the row of a key that was put once, with this blob.
    pub fn set_row(&mut self, key: &[u8], blob: ZeroBlob) {
        let (id, value) = (blob.id(), Bytes::from_static(blob.value()));
        let create_revision = revision(id.index);
        let meta = Meta { create_revision, version: 1, ..Meta::of_value(id, value.len()) };
        self.key.clear();
        self.value.clear();
        put_row_key(Table::Keys, key, &mut self.key);
        encode_row(&Content { meta, blob_check: Some(blob.check()), value }, &mut self.value);
    }
}

/// Writes a table with a node's options. Its records must come in order.
pub struct TableWriter<'a> {
    writer: SstFileWriter<'a>,
    path: &'a Path,
}

impl TableWriter<'_> {
    /// Adds a record.
    pub fn put(&mut self, record: &TableRecord) -> Result<(), StoreError> {
        self.writer.put(&record.key, &record.value).at(self.path)
    }

    /// Adds the tombstone of a blob that the next entry has replaced.
    pub fn put_tombstone(&mut self, blob: ZeroBlob) -> Result<(), StoreError> {
        let mut batch = Batch::default();
        batch.blob_tombstone(blob.id(), blob.index + 1);
        let record = batch.changes().versions().next().expect("there is one");
        self.writer.put(record.key, record.value().expect("it is a put")).at(self.path)
    }

    /// Completes the file.
    pub fn finish(mut self) -> Result<(), StoreError> {
        self.writer.finish().at(self.path)
    }
}

impl ComputedState {
    /// The size of each `.values` file, which is that of a segment of the log by default.
    pub const FILE_BYTES: u64 = 64 << 20;

    /// Creates an empty state in `path`, which stands for a node's `DIR/state`.
    pub fn create(path: &Path) -> Result<Self, StoreError> {
        let (directory, config) = (StateDirectory::new(path), StoreConfig::default());
        directory.create()?;
        write_format_file(path, tidemark_formats::ClusterVersion::OLDEST)?;
        let cache = block_cache(&config);
        let database = create_empty(&directory, &config, &cache)?.path;
        let options = || write_options(&config, &cache).at(path);
        let rocks = Rocks::open(&database, options()?, Box::new(|_| Ok(())))?;
        let mut options = [options()?, options()?];
        filters::add_to(&mut options[0], false);
        rocks.pause_compactions(true);
        Ok(Self { rocks, options, values_crc: crc32c(&vec![0; Self::FILE_BYTES as usize]) })
    }

    /// The folder of its tables, in which a node also expects the blob files.
    pub fn database(&self) -> &Path {
        self.rocks.path()
    }

    /// The most garbage that a node with the default settings keeps beside this many live bytes.
    pub fn garbage_bytes_max(live_bytes: u64) -> u64 {
        StoreConfig::default().garbage_bytes_max(live_bytes)
    }

    /// Begins a table at `path`, which is on the state's file system.
    pub fn table_writer<'a>(
        &'a self,
        path: &'a Path,
        is_at_bottom: bool,
    ) -> Result<TableWriter<'a>, StoreError> {
        let mut writer = SstFileWriter::create(&self.options[usize::from(is_at_bottom)]);
        writer.open(path).at(path)?;
        Ok(TableWriter { writer, path })
    }

    /// Moves a table into the lowest level in which it overlaps nothing. It keeps its inode.
    pub fn add_table(&self, path: &Path) -> Result<(), StoreError> {
        let mut options = IngestExternalFileOptions::default();
        options.set_move_files(true);
        self.rocks.db().ingest_external_file_opts(&options, vec![path]).at(path)
    }

    /// Describes the blob file with this number and these blobs, which are sorted.
    pub fn blob_file(&self, number: u64, blobs: &[ZeroBlob]) -> BlobFile {
        describe(number, blobs, (Self::FILE_BYTES, self.values_crc))
    }

    /// Makes it the state at `progress`, which is beyond every blob and every tombstone. `counts` has the first key
    /// of each run of keys, and how many it holds.
    ///
    /// So its keys are counted, and its backfill has finished. Otherwise a node would begin by reading all rows twice.
    pub fn finish(
        mut self,
        files: Vec<BlobFile>,
        counts: Vec<(Vec<u8>, u64)>,
        progress: Progress,
    ) -> Result<(), StoreError> {
        save_list(self.rocks.path(), files, progress.position.index)?;
        self.rocks.flush_and_wait()?;
        self.rocks.keep_counts(progress.position.index, || false);
        self.rocks.set_counts(counts);
        let mut batch = Batch::default();
        batch.record(BACKFILL_KEY, &[ROW + 1]);
        batch.progress(progress);
        self.rocks.write(&batch, progress.position.index)?;
        self.rocks.flush_and_wait()
    }
}
