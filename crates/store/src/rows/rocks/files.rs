//! Finds out what a database has on disk: the files and the position of its last snapshot.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::Read;
use std::path::{Path, PathBuf};

use rust_rocksdb::{DB, FileType, LiveFilesStorageInfoOptions, ReadOptions, ReadTier};
use tidemark_kv::Progress;

use super::{layout, manifest};
use crate::error::{At, StoreError};
use crate::files::checksum::FileInfo;

/// RocksDB's files, as of its last flush.
pub(crate) struct TableFiles {
    pub tables: Vec<FileInfo>,
    pub manifest_name: String,
}

impl TableFiles {
    /// Lists the files. The caller keeps RocksDB from deleting any meanwhile.
    ///
    /// This may wait for a flush to end, so the caller must hold no lock that a flush needs.
    pub fn read(db: &DB, directory: &Path) -> Result<Self, StoreError> {
        let mut options = LiveFilesStorageInfoOptions::new();
        // This keeps it from causing a flush.
        options.set_wal_size_for_flush(u64::MAX);
        let files = db.get_livefiles_storage_info(&options).at(directory)?;
        let bad_manifest = || StoreError::damaged(directory, "the MANIFEST is unreadable");
        let descriptor = files.iter().find(|file| file.file_type() == FileType::DescriptorFile);
        let descriptor = descriptor.ok_or_else(bad_manifest)?;
        let manifest_name = descriptor.relative_filename_lossy().into_owned();
        let path = directory.join(&manifest_name);
        let mut manifest = vec![0; descriptor.size() as usize];
        File::open(&path).and_then(|mut file| file.read_exact(&mut manifest)).at(&path)?;

        let checksums = manifest::file_checksums(&manifest).ok_or_else(bad_manifest)?;
        let mut tables = Vec::new();
        for file in &files {
            if file.file_type() == FileType::TableFile {
                let crc = *checksums.get(&file.file_number()).ok_or_else(bad_manifest)?;
                let name = file.relative_filename_lossy().into_owned();
                tables.push(FileInfo { name, size: file.size(), crc });
            }
        }
        Ok(Self { tables, manifest_name })
    }
}

/// Lists the present tables, and checks the MANIFEST. The tables may be deleted at any moment.
///
/// [`TableFiles::read`] makes RocksDB list its directory, blob files and all, under the mutex that
/// applying needs. This does not.
pub(crate) fn table_checksums(db: &DB, directory: &Path) -> Result<Vec<FileInfo>, StoreError> {
    read_live_files(db, directory, |LiveFiles { tables, manifest }| {
        let bad_manifest = || StoreError::damaged(directory, "the MANIFEST is unreadable");
        let manifest = fs::read(manifest).at(manifest)?;
        let checksums = manifest::file_checksums(&manifest).ok_or_else(bad_manifest)?;
        let with_checksum = |(name, size): &(String, u64)| {
            let crc = *checksums.get(&name.strip_suffix(".sst")?.parse().ok()?)?;
            Some(FileInfo { name: name.clone(), size: *size, crc })
        };
        tables.iter().map(|table| with_checksum(table).ok_or_else(bad_manifest)).collect()
    })
}

/// Checks that every table exists and has its full size. With a limit on open files, RocksDB would
/// notice a missing table only when a read needs it.
pub(crate) fn check_tables(db: &DB, directory: &Path) -> Result<(), StoreError> {
    read_live_files(db, directory, |files| {
        for (name, expected) in &files.tables {
            let path = directory.join(name);
            let found = fs::metadata(&path).at(&path)?.len();
            if found != *expected {
                return Err(StoreError::damaged(&path, format!("{found} of {expected} bytes")));
            }
        }
        Ok(())
    })
}

/// What a database consists of at one moment.
struct LiveFiles {
    /// The name and the size of each table.
    tables: BTreeSet<(String, u64)>,
    manifest: PathBuf,
}

impl LiveFiles {
    fn list(db: &DB, directory: &Path) -> Result<Self, StoreError> {
        let tables = db.live_files().at(directory)?.into_iter();
        let tables = tables.map(|it| (it.name.trim_start_matches('/').to_owned(), it.size as u64));
        let current = directory.join("CURRENT");
        let current = fs::read(&current).at(&current)?;
        let manifest = directory.join(String::from_utf8_lossy(&current).trim_end());
        Ok(Self { tables: tables.collect(), manifest })
    }
}

/// Runs `read` on the live files. If it fails and one of them has been replaced, it is run again.
///
/// A compaction may delete a table, or RocksDB may start a new MANIFEST, between the listing and
/// the read. That must not be taken for damage, which would cost the node its state.
fn read_live_files<T>(
    db: &DB,
    directory: &Path,
    read: impl Fn(&LiveFiles) -> Result<T, StoreError>,
) -> Result<T, StoreError> {
    let mut files = LiveFiles::list(db, directory)?;
    loop {
        let error = match read(&files) {
            Ok(result) => return Ok(result),
            Err(error) => error,
        };
        let now = LiveFiles::list(db, directory)?;
        if files.tables.is_subset(&now.tables) && files.manifest == now.manifest {
            return Err(error);
        }
        files = now;
    }
}

/// The progress that would survive a crash now.
pub(crate) fn snapshot_progress(db: &DB, path: &Path) -> Result<Progress, StoreError> {
    let mut options = ReadOptions::default();
    options.set_read_tier(ReadTier::Persisted);
    match db.get_pinned_opt(layout::PROGRESS_KEY, &options).at(path)? {
        Some(bytes) => layout::decode_progress(&bytes)
            .ok_or_else(|| StoreError::damaged(path, "the applied position is unreadable")),
        None if db.live_files().at(path)?.is_empty() => Ok(Progress::default()),
        None => Err(StoreError::damaged(path, "there are keys but no applied position")),
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use rust_rocksdb::{BottommostLevelCompaction, CompactOptions};

    use super::*;

    #[test]
    fn a_table_that_a_compaction_has_just_deleted_is_no_damage_but_a_lost_one_is() {
        let dir = tempfile::tempdir().unwrap();
        let db = DB::open_default(dir.path()).unwrap();
        for value in ["old", "new"] {
            // Tables of a single key do not overlap, so a compaction would only move them.
            db.put("first", value).unwrap();
            db.put("last", value).and_then(|()| db.flush()).unwrap();
        }
        let reads = Cell::new(0);
        let compact_then_read = |files: &LiveFiles| {
            let paths: Vec<_> =
                files.tables.iter().map(|(name, _)| dir.path().join(name)).collect();
            if reads.replace(reads.get() + 1) == 0 {
                let mut options = CompactOptions::default();
                options.set_bottommost_level_compaction(BottommostLevelCompaction::Force);
                db.compact_range_opt(None::<&[u8]>, None::<&[u8]>, &options);
                // RocksDB may put this off until its next job.
                let _ = fs::remove_file(&paths[0]);
            }
            paths.into_iter().map(|path| fs::metadata(&path).at(&path).map(|_| path)).collect()
        };
        let tables: Vec<_> = read_live_files(&db, dir.path(), compact_then_read).unwrap();
        assert_eq!((reads.get(), tables.len()), (2, 1));

        fs::remove_file(&tables[0]).unwrap();
        assert!(check_tables(&db, dir.path()).unwrap_err().is_damage());
    }
}
