//! Finds out what a database has on disk: the files and the position of its last snapshot.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io::Read;
use std::path::Path;

use rust_rocksdb::{
    DB, FileType, LiveFilesStorageInfo, LiveFilesStorageInfoOptions, ReadOptions, ReadTier,
};
use tidemark_kv::Progress;

use super::{layout, manifest};
use crate::checksum::FileInfo;
use crate::error::{At, StoreError};

/// RocksDB's files, as of its last flush.
pub(crate) struct TableFiles {
    pub tables: Vec<FileInfo>,
    pub manifest_name: String,
    /// The MANIFEST, as far as it describes `tables`.
    pub manifest: Vec<u8>,
}

impl TableFiles {
    /// Lists the files. Unless the caller keeps RocksDB from deleting any, some may be gone already.
    ///
    /// This may wait for a flush to end, so the caller must hold no lock that a flush needs.
    pub fn read(db: &DB, directory: &Path) -> Result<Self, StoreError> {
        read_live_files(db, directory, |files| Self::of(files, directory))
    }

    fn of(files: &LiveFilesStorageInfo, directory: &Path) -> Result<Self, StoreError> {
        let bad_manifest = || StoreError::damaged(directory, "the MANIFEST is unreadable");
        let descriptor = files.iter().find(|file| file.file_type() == FileType::DescriptorFile);
        let descriptor = descriptor.ok_or_else(bad_manifest)?;
        let manifest_name = descriptor.relative_filename_lossy().into_owned();
        let path = directory.join(&manifest_name);
        let mut manifest = vec![0; descriptor.size() as usize];
        File::open(&path).and_then(|mut file| file.read_exact(&mut manifest)).at(&path)?;

        let checksums = manifest::file_checksums(&manifest).ok_or_else(bad_manifest)?;
        let mut tables = Vec::new();
        for file in files {
            if file.file_type() == FileType::TableFile {
                let crc = *checksums.get(&file.file_number()).ok_or_else(bad_manifest)?;
                let name = file.relative_filename_lossy().into_owned();
                tables.push(FileInfo { name, size: file.size(), crc });
            }
        }
        Ok(Self { tables, manifest_name, manifest })
    }
}

/// Lists the live files, without causing a flush.
fn live_files(db: &DB, path: &Path) -> Result<LiveFilesStorageInfo, StoreError> {
    let mut options = LiveFilesStorageInfoOptions::new();
    options.set_wal_size_for_flush(u64::MAX);
    db.get_livefiles_storage_info(&options).at(path)
}

/// Runs `read` on the live files. If it fails and one of them has been replaced, it is run again.
///
/// A compaction may delete a table, or RocksDB may start a new MANIFEST, between the listing and
/// the read. That must not be taken for damage, which would cost the node its state.
fn read_live_files<T>(
    db: &DB,
    path: &Path,
    read: impl Fn(&LiveFilesStorageInfo) -> Result<T, StoreError>,
) -> Result<T, StoreError> {
    let names = |files: &LiveFilesStorageInfo| -> HashSet<_> {
        files.iter().map(|file| file.relative_filename_lossy().into_owned()).collect()
    };
    loop {
        let files = live_files(db, path)?;
        let result = read(&files);
        if result.is_ok() || names(&files).is_subset(&names(&live_files(db, path)?)) {
            return result;
        }
    }
}

/// Checks that every table exists and has its full size. With a limit on open files, RocksDB would
/// notice a missing table only when a read needs it.
pub(crate) fn check_tables(db: &DB, path: &Path) -> Result<(), StoreError> {
    read_live_files(db, path, |files| {
        for file in files.iter().filter(|file| file.file_type() == FileType::TableFile) {
            let path = path.join(&*file.relative_filename_lossy());
            let (found, expected) = (fs::metadata(&path).at(&path)?.len(), file.size());
            if found != expected {
                return Err(StoreError::damaged(&path, format!("{found} of {expected} bytes")));
            }
        }
        Ok(())
    })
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

    use super::*;

    #[test]
    fn a_table_that_a_compaction_has_just_deleted_is_no_damage_but_a_lost_one_is() {
        let dir = tempfile::tempdir().unwrap();
        let db = DB::open_default(dir.path()).unwrap();
        for value in ["old", "new"] {
            db.put("key", value).and_then(|()| db.flush()).unwrap();
        }
        let reads = Cell::new(0);
        let compact_then_read = |files: &LiveFilesStorageInfo| {
            let tables = files.iter().filter(|file| file.file_type() == FileType::TableFile);
            let paths: Vec<_> =
                tables.map(|file| dir.path().join(&*file.relative_filename_lossy())).collect();
            if reads.replace(reads.get() + 1) == 0 {
                db.compact_range(None::<&[u8]>, None::<&[u8]>);
                while paths[0].exists() {
                    std::thread::yield_now();
                }
            }
            paths.into_iter().map(|path| fs::metadata(&path).at(&path).map(|_| path)).collect()
        };
        let tables: Vec<_> = read_live_files(&db, dir.path(), compact_then_read).unwrap();
        assert_eq!((reads.get(), tables.len()), (2, 1));

        fs::remove_file(&tables[0]).unwrap();
        assert!(check_tables(&db, dir.path()).unwrap_err().is_damage());
    }
}
