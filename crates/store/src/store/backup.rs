//! Makes backups, and makes a backup the state. Each is a [fetch](crate::transfer) like a member's.

use std::path::Path;
use std::sync::Arc;

use tidemark_disk::{Disk, RealDisk};

use super::Store;
use super::open::start_factory;
use crate::blobs::{BlobStore, ReadBack};
use crate::config::StoreConfig;
use crate::database::{DatabaseFactory, ReadOnlyDatabase};
use crate::error::{At, StoreError};
use crate::files::directory::StateDirectory;
use crate::files::objects::{ObjectDisk, Sink};
use crate::rows::rocks::options::block_cache;
use crate::transfer::{
    Backup, BackupDonor, Donors, FetchPlan, Fetcher, Held, Listing, StateReceiver, StoredBackup,
    database_in, fetch, unlisted_checkpoint,
};

/// A backup asks for so many checkpoints, if its donor cannot list their values.
const BACKUP_TRIES_MAX: usize = 3;

impl Store {
    /// Makes a backup of the state of `donors` somewhere under `work`, from where the caller moves it.
    ///
    /// It fetches no value that `base` has, which must be of the same cluster. After an error or a
    /// crash, a call with the same `work` keeps what has arrived.
    pub fn back_up(
        donors: &dyn Donors,
        plan: FetchPlan,
        base: Option<&Backup>,
        work: &Path,
    ) -> Result<Backup, StoreError> {
        let (receiver, factory) = open_work(StateDirectory::new(work), StoreConfig::for_tool())?;
        let open = |base: &Backup| BlobStore::of_backup(base.path(), factory.context.clone());
        let values = base.map(open).transpose()?;
        let held = Held { values: values.as_ref(), rows: None, backup: base };
        let (staged, read_back) = with_a_listed_checkpoint(|| {
            let (read_back, staged) = ReadBack::during(|written| {
                fetch(&receiver, (donors, Fetcher::Backup(written)), plan, held, &factory)
            });
            Ok((staged?, read_back))
        })?;
        Ok(Backup::of_database(&staged.files, staged.listing)?.having(read_back))
    }

    /// Like [`Self::back_up`], but the values go straight to `sink`, and `work` holds only the tables. Those take no
    /// room either if the first donor has them [on the same file system](Donors::local_checkpoint).
    ///
    /// The result shares with `base` its unchanged tables, and each blob file that is still half live. Nothing checks
    /// that the sink still has those, or what earlier calls with this `work` have sent.
    #[expect(clippy::needless_pass_by_value, reason = "only then does a caller's own type coerce")]
    pub fn back_up_to(
        donors: &dyn Donors,
        plan: FetchPlan,
        sink: Arc<dyn Sink>,
        base: Option<&StoredBackup>,
        work: &Path,
        config: StoreConfig,
    ) -> Result<StoredBackup, StoreError> {
        let (directory, path) =
            (StateDirectory::on(ObjectDisk::writing(sink.clone()), work), work.join("base"));
        let (receiver, factory) = open_work(directory, config)?;
        let open = |base: &StoredBackup| {
            RealDisk.remove_all(&path).at(&path)?;
            base.lay_out_values(&*sink, &path)?;
            BlobStore::of_backup(&path, factory.context.clone())
        };
        let values = base.map(open).transpose()?;
        let held = Held { values: values.as_ref(), rows: None, backup: None };
        let fetch = || fetch(&receiver, (donors, Fetcher::Sink), plan, held, &factory);
        let stored = with_a_listed_checkpoint(fetch).and_then(|staged| {
            let losses = Backup::on(None, staged.files.clone(), staged.listing.clone()).losses();
            let send = |losses| {
                donors.note_losses(losses);
                let database = (&*staged.files, staged.listing);
                StoredBackup::of_database(database, base, &*sink, receiver.deleter())
            };
            losses.and_then(send).inspect_err(|_| _ = receiver.deleter().delete(&staged.files))
        });
        // Links that wait there would keep the tables which the donor goes on to replace.
        drop(receiver);
        let trash = factory.context.directory.trash();
        RealDisk.remove_all(&trash).at(&trash).and(stored)
    }

    /// Deletes the tables that an interrupted [`Self::back_up_to`] has left under `work`, and keeps what stands for its values.
    pub fn drop_tables_of_backup(work: &Path) -> Result<(), StoreError> {
        let directory = StateDirectory::new(work);
        let paths = [database_in(&directory), directory.trash()];
        paths.iter().try_for_each(|path| RealDisk.remove_all(path).at(path))
    }

    /// Takes a snapshot, closes the state, and turns its database into a backup, from where the caller moves it.
    pub fn into_backup(self) -> Result<Backup, StoreError> {
        self.snapshot_and_wait()?;
        let (path, source) = (self.database().path().to_owned(), self.source());
        let (cluster_version, disk) =
            (self.database().cluster_version(), self.directory.disk().clone());
        drop(self);
        let config = StoreConfig::small();
        let database = ReadOnlyDatabase::open((disk, &path), &config, &block_cache(&config))?;
        let (id, progress, files) = (fastrand::u64(1..), database.progress, database.all_files()?);
        drop(database);
        Backup::of_database(&path, Listing { id, source, cluster_version, progress, files })
    }

    /// The [memory](StoreConfig::memory_bytes) that it was opened with. Whatever feeds it should keep in proportion.
    pub fn memory_bytes(&self) -> usize {
        self.factory.context.config.memory_bytes
    }

    /// Replaces an empty state by the rows and the live values of `backup`, and keeps what an interrupted try with that
    /// backup has copied. `on_bytes` is told sizes that add up to the backup's.
    pub fn restore(
        &self,
        backup: &Backup,
        on_bytes: &mut (dyn FnMut(usize) + Send),
    ) -> Result<(), StoreError> {
        self.check_rows_agree()?;
        let listing = backup.listing();
        let mut left_bytes = listing.bytes() as usize;
        if self.progress().position.index < listing.progress.position.index {
            let mut on_bytes = |bytes: usize| {
                let bytes = bytes.min(left_bytes);
                left_bytes -= bytes;
                on_bytes(bytes);
            };
            let donor = BackupDonor::open(backup, &mut on_bytes)?;
            let plan = FetchPlan { history: listing.id, ..FetchPlan::default() };
            // The state must share no file with a backup that somebody keeps.
            let held =
                Held { values: None, rows: None, backup: backup.is_scratch().then_some(backup) };
            let staged = fetch(
                &self.receiver,
                (&donor, Fetcher::Node(self, &|| {})),
                plan,
                held,
                &self.factory,
            );
            if !self.install(staged.map_err(|error| donor.into_failure().unwrap_or(error))?)? {
                let refusal = "it takes no other state while it has a file DIFFERENCES";
                return Err(StoreError::io(self.directory.root(), &std::io::Error::other(refusal)));
            }
        }
        on_bytes(left_bytes);
        Ok(())
    }
}

/// Prepares a directory that only receives. A try that was killed may have removed half of it.
fn open_work(
    directory: StateDirectory,
    config: StoreConfig,
) -> Result<(StateReceiver, DatabaseFactory), StoreError> {
    directory.create()?;
    let (factory, deleter) = start_factory(&directory, config, Arc::new(|_| true))?;
    Ok((StateReceiver::new(directory, deleter), factory))
}

fn with_a_listed_checkpoint<T>(fetch: impl Fn() -> Result<T, StoreError>) -> Result<T, StoreError> {
    let mut tries = std::iter::repeat_with(fetch).take(BACKUP_TRIES_MAX);
    let ended = tries.find(|it| it.as_ref().err() != Some(&unlisted_checkpoint()));
    ended.unwrap_or_else(|| Err(unlisted_checkpoint()))
}
