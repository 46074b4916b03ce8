//! A backup: a directory with the files of a database, and their [`Listing`].

use std::collections::HashSet;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rust_rocksdb::DB;
use tidemark_disk::{Disk, RealDisk};
use tidemark_kv::auth::locked_row;
use tidemark_kv::{Membership, Table};

use super::incoming::{files_in, mirrors_in};
use super::listing::{LISTING, Listing, is_table};
use crate::blobs::{DamageReport, Mirror, ReadBack, recorded_damage};
use crate::config::StoreConfig;
use crate::database::{ReadOnlyDatabase, open_rows};
use crate::error::{At, StoreError};
use crate::files::checksum::FileInfo;
use crate::files::directory::StateDirectory;
use crate::files::durable;
use crate::files::objects::is_blob_file;
use crate::repair::loss::{KeySpan, Losses, LostValue, recorded_gaps, unreleased_spans};
use crate::repair::readable::ReadableState;
use crate::rows::rocks::layout::row_key;
use crate::rows::rocks::options::block_cache;
use crate::rows::rocks::{ManifestRepair, Records};

/// A copy of a state that no longer changes.
#[derive(Debug)]
pub struct Backup {
    path: PathBuf,
    listing: Listing,
    /// The disk for its blob files, if `path` has only their stubs.
    objects: Option<Arc<dyn Disk>>,
    /// What was verified while this process made it.
    read_back: ReadBack,
}

impl Backup {
    /// The name of the file that holds the encoded [`Listing`].
    pub const LISTING: &str = LISTING;

    /// Opens a backup's directory. Its files are checked as they are read.
    pub fn load(path: &Path) -> Result<Self, StoreError> {
        let file = path.join(LISTING);
        let listing = Listing::decode(&fs::read(&file).at(&file)?, &file)?;
        Ok(Self::on(None, path.to_owned(), listing))
    }

    /// Makes a backup of the database in `path`, by writing its listing. Other files there are removed.
    pub(crate) fn of_database(path: &Path, listing: Listing) -> Result<Self, StoreError> {
        let listed: HashSet<_> = listing.files.iter().map(|file| path.join(&file.name)).collect();
        for unlisted in durable::list(&RealDisk, path)?.iter().filter(|it| !listed.contains(*it)) {
            fs::remove_file(unlisted).at(unlisted)?;
        }
        durable::write(&RealDisk, &path.join(LISTING), &listing.encode())?;
        durable::sync_dir(&RealDisk, path)?;
        Ok(Self::on(None, path.to_owned(), listing))
    }

    pub(crate) fn on(objects: Option<Arc<dyn Disk>>, path: PathBuf, listing: Listing) -> Self {
        Self { path, listing, objects, read_back: ReadBack::default() }
    }

    pub(crate) fn having(self, read_back: ReadBack) -> Self {
        Self { read_back, ..self }
    }

    /// The directories with the values that tries to [make one](crate::Store::back_up) under `work` have fetched.
    pub fn values_under(work: &Path) -> Vec<PathBuf> {
        let mirrors = mirrors_in(&StateDirectory::new(work));
        mirrors.iter().flat_map(|mirror| Mirror::directories(mirror)).collect()
    }

    /// Keeps the next try under `work` from linking the `damaged` file again. Its intact values are still used.
    pub fn give_up_file(work: &Path, damaged: &Path) -> Result<(), StoreError> {
        let inode_of = |path: &Path| fs::metadata(path).map(|file| file.ino()).ok();
        let (directory, inode) = (StateDirectory::new(work), inode_of(damaged));
        let is_it = |path: &PathBuf| inode.is_some() && inode_of(path) == inode;
        for table in files_in(&directory).into_iter().filter(is_it) {
            fs::remove_file(&table).at(&table)?;
        }
        for mirror in mirrors_in(&directory) {
            for part in durable::list(&RealDisk, &mirror)?.into_iter().filter(is_it) {
                Mirror::give_up_file(&RealDisk, &part)?;
            }
        }
        Ok(())
    }

    /// Its directory.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Its position and its files.
    pub fn listing(&self) -> &Listing {
        &self.listing
    }

    /// Whether its directory is a scratch copy that [`StoredBackup::open`](super::StoredBackup::open) has made.
    pub(crate) fn is_scratch(&self) -> bool {
        self.objects.is_some()
    }

    /// The disk on which its blob files can be read.
    pub(super) fn disk(&self) -> Arc<dyn Disk> {
        self.objects.clone().unwrap_or_else(|| Arc::new(RealDisk))
    }

    /// Reads every byte, checks that its files are the database that it lists, and that each row has its
    /// value. Returns the values that it records as missing. It changes nothing.
    pub fn verify(&self, on_bytes: &mut dyn FnMut(usize)) -> Result<Vec<LostValue>, StoreError> {
        self.verify_beyond(&ReadBack::default(), on_bytes)
    }

    /// Like [`Self::verify`], for a backup that has just been [made](crate::Store::back_up). It leaves out the values
    /// that were read back from the disk during the copy.
    pub fn finish_verifying(
        &self,
        on_bytes: &mut dyn FnMut(usize),
    ) -> Result<Vec<LostValue>, StoreError> {
        self.verify_beyond(&self.read_back, on_bytes)
    }

    fn verify_beyond(
        &self,
        read_back: &ReadBack,
        on_bytes: &mut dyn FnMut(usize),
    ) -> Result<Vec<LostValue>, StoreError> {
        self.verify_small_files()?;
        let tables = self.listing.files.iter().filter(|info| is_table(&info.name));
        let read = self.read_database(read_back, on_bytes);
        // The listing may have a table that the database lacks. After a failure, a bad table is the cause to name.
        let is_read = |table| read.as_ref().is_ok_and(|(_, files)| files.contains(table));
        let mut unread = tables.filter(|table| !is_read(*table));
        unread.try_for_each(|table| table.read_through(&self.path))?;
        read.map(|(lost_values, _)| lost_values)
    }

    /// Checks the files that are neither tables nor blob files.
    pub(super) fn verify_small_files(&self) -> Result<(), StoreError> {
        let is_small = |info: &&FileInfo| !is_blob_file(&info.name) && !is_table(&info.name);
        self.listing.files.iter().filter(is_small).try_for_each(|it| it.read_through(&self.path))
    }

    /// Returns the values that are recorded as missing, and the files that it has read.
    fn read_database(
        &self,
        read_back: &ReadBack,
        on_bytes: &mut dyn FnMut(usize),
    ) -> Result<(Vec<LostValue>, HashSet<FileInfo>), StoreError> {
        let state =
            ReadableState::read_beyond(read_back, (self.disk(), &self.path), &[], on_bytes)?;
        state.faults().first().cloned().map_or(Ok(()), Err)?;
        let database = self.database()?;
        database.check_progress(self.listing.progress)?;
        let (files, listed) =
            (database.data_files()?, HashSet::<_>::from_iter(&self.listing.files));
        if let Some(file) = files.iter().find(|file| !listed.contains(file)) {
            return Err(StoreError::damaged(&self.path.join(&file.name), "it is not as listed"));
        }
        Ok((state.lost_values().to_vec(), files.into_iter().collect()))
    }

    fn database(&self) -> Result<ReadOnlyDatabase<'_>, StoreError> {
        let (config, path) = (StoreConfig::small(), self.with_sound_manifest()?);
        ReadOnlyDatabase::open((self.disk(), path), &config, &block_cache(&config))
    }

    /// The latest membership entry that it has applied.
    pub fn membership(&self) -> Result<Option<Membership>, StoreError> {
        self.database()?.membership()
    }

    /// The spans of keys in which rows could not be read when it was made, or before.
    pub fn missing_spans(&self) -> Result<Vec<KeySpan>, StoreError> {
        let rows = self.rows()?;
        Ok([KeySpan::all_of(&recorded_gaps(&rows)?), unreleased_spans(&rows)?].concat())
    }

    /// Whether it comes from a rescue that has [dropped all users and roles](ReadableState::loses_users).
    pub fn has_lost_users(&self) -> Result<bool, StoreError> {
        let (rows, (key, locked)) = (self.rows()?, locked_row());
        let settings = Box::from(row_key(Table::Auth, key));
        let Some(bytes) = rows.get(&settings).at(&self.path)? else { return Ok(false) };
        Ok(rows.row(&(settings, bytes.into()))?.value == Some(&locked))
    }

    pub(super) fn rows(&self) -> Result<DB, StoreError> {
        let config = StoreConfig::small();
        open_rows(self.with_sound_manifest()?, &config, &block_cache(&config))
    }

    /// The path to give RocksDB, which spins for ever on some damaged MANIFESTs.
    fn with_sound_manifest(&self) -> Result<&Path, StoreError> {
        ManifestRepair::needed(&self.path).map(|_| self.path())
    }

    /// All that it is known to lack.
    pub fn losses(&self) -> Result<Losses, StoreError> {
        let (spans, has_lost_users) = (self.missing_spans()?, self.has_lost_users()?);
        Ok(Losses { damage: self.damage(), spans, has_lost_users })
    }

    /// The values in it that were lost when it was made.
    pub fn damage(&self) -> DamageReport {
        recorded_damage(&self.path)
    }
}
