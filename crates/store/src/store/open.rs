//! Opens a state, or discards a corrupt one, and sets a state aside.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use parking_lot::{Mutex, RwLock};
use tidemark_formats::ClusterVersion;
use tidemark_kv::View;
use tidemark_log::{Position, Reader};

use super::Store;
use crate::blobs::BlobContext;
use crate::config::StoreConfig;
use crate::database::differences::Differences;
use crate::database::job::DatabaseJob;
use crate::database::stats::StoreStats;
use crate::database::view::StoreView;
use crate::database::{DatabaseFactory, SnapshotGuard, create_empty};
use crate::error::{At, StoreError, read_from_disk};
use crate::files::deleter::FileDeleter;
use crate::files::directory::{Generation, StateDirectory};
use crate::files::space::FreeSpace;
use crate::format::{
    FormatFileStatus, check_state_format, cluster_version_in, format_like, raise_format_file,
    write_format_file,
};
use crate::rows::rocks::layout::cluster_version_of;
use crate::rows::rocks::options::block_cache;
use crate::transfer::{Checkpoints, StateReceiver, Unopened};

impl Store {
    /// Opens the state in `path`, a node's `DIR/state`. If there is none, it is empty at index 0.
    pub fn open(
        path: &Path,
        config: StoreConfig,
        guard: SnapshotGuard,
    ) -> Result<Self, StoreError> {
        let format_file = check_state_format(path)?;
        let directory = StateDirectory::new(path);
        directory.create()?;
        let mut generations = directory.generations()?;
        // A directory whose state was set aside may join a cluster of an earlier version.
        let is_raised_in_vain = generations.is_empty()
            && cluster_version_in(path) > ClusterVersion::OLDEST
            && !directory.has_damaged()?;
        if format_file != FormatFileStatus::Intact || is_raised_in_vain {
            write_format_file(path, ClusterVersion::OLDEST)?;
        }
        if generations.is_empty() && !directory.has_damaged()? {
            Differences::set_aside(path)?;
        }
        let (factory, deleter) = start_factory(&directory, config, guard)?;
        let create = || create_empty(&directory, &factory.context.config, &factory.cache);
        let live = generations.pop().map_or_else(create, Ok)?;
        let view = open_view(&factory, &live)?;
        raise_format_file(path, view.database().cluster_version())?;
        generations.iter().try_for_each(|replaced| directory.throw_away(&replaced.path))?;
        directory.throw_away(&directory.new_database())?;
        deleter.link_tables(&live.path, view.database().table_names()?);

        Ok(Self {
            blob_flusher: DatabaseJob::start("state-blobs", |database| database.blobs.flush_due())
                .at(path)?,
            table_flusher: DatabaseJob::on_demand("state-tables", |it| it.rocks.flush_due()),
            collector: DatabaseJob::start("state-collector", |it| it.collect_and_backfill())
                .at(path)?,
            compactor: DatabaseJob::on_demand("state-compactor", |it| it.compact()),
            counter: DatabaseJob::on_demand("state-counter", |database| {
                database.split_buckets();
                Ok(())
            }),
            resident_keeper: DatabaseJob::on_demand("state-resident", |database| {
                database.keep_resident();
                Ok(())
            }),
            warmer: DatabaseJob::on_demand("state-warmer", |database| {
                database.warm();
                Ok(())
            }),
            keeps_log_whole: std::sync::OnceLock::new(),
            rechecker: DatabaseJob::on_demand("state-recheck", super::trim::recheck),
            stats: Mutex::new(StoreStats { snapshot: view.applied(), ..StoreStats::default() }),
            found_at_open: (view.applied().index.0 > 0).then_some(live.source),
            is_own_membership: OnceLock::new(),
            view: RwLock::new(view),
            writer: Mutex::default(),
            swept: Mutex::default(),
            checkpoints: Checkpoints::new(directory.clone(), deleter.clone())?,
            receiver: StateReceiver::new(directory.clone(), deleter.clone()),
            directory,
            deleter,
            block_cache: crate::BlockCache::new(factory.cache.clone(), &factory.context.config),
            factory,
            unread_at_open: None,
            unopened: OnceLock::new(),
        })
    }

    /// Like [`Self::open`], but replaces a corrupt state by an empty one, and says what was wrong.
    ///
    /// The corrupt files stay in `damaged/` until the log or a peer has rebuilt the state. A
    /// [fetch](Self::fetch) keeps their values. If nothing can, they are all that an operator has left.
    ///
    /// Each call tries them again, and goes back to them if they are ahead of the state. Storage that five nodes
    /// share fails one read on each as they start. Otherwise none would ever have a state, although all are intact.
    pub fn open_or_discard(
        path: &Path,
        config: StoreConfig,
        guard: SnapshotGuard,
    ) -> Result<(Self, Option<StoreError>), StoreError> {
        let directory = StateDirectory::new(path);
        let open = move || Self::open(path, config.clone(), guard.clone());
        let (mut opened, mut unread) = (open(), None);
        if let Some(store) = opened.as_ref().ok().filter(|_| directory.damaged().exists()) {
            match open_view(&store.factory, &directory.damaged_generation()).map(|it| it.applied())
            {
                Ok(damaged) if damaged.index > store.progress().position.index => {
                    drop(opened);
                    directory.commit(&directory.damaged())?;
                    opened = open();
                }
                Ok(_) => {}
                Err(error) => {
                    tracing::warn!("{error}");
                    unread = error.unread_file_in(&directory.damaged());
                }
            }
        }
        let (mut store, damage) = match opened {
            Err(error) if error.is_damage() => {
                directory.keep_as_damaged(Unopened::is_as_far, format_like(path))?;
                unread = error.unread_file_in(&directory.damaged());
                (open()?, Some(error))
            }
            opened => (opened?, None),
        };
        store.unread_at_open = unread;
        Ok((store, damage))
    }

    /// Whether the state failed, or did not open, for a file that the disk would not read and now does.
    /// Opening the state again then brings it back. This reads all of that file.
    pub fn is_readable_again(&self) -> bool {
        if let Err(StoreError::Unreadable { path, .. }) = self.database().rocks.check() {
            // A compaction may have replaced it since.
            let is_gone = |error: io::Error| error.kind() == io::ErrorKind::NotFound;
            return read_from_disk(&path).map_or_else(is_gone, |()| true);
        }
        self.unread_at_open.as_ref().is_some_and(|file| read_from_disk(file).is_ok())
    }

    /// The directory in which the state in `path` leaves files for the log to recycle as segments.
    pub fn spent_dir(path: &Path) -> PathBuf {
        StateDirectory::new(path).spent()
    }

    /// Whether a store replaces or deletes what has this name in its directory.
    pub fn is_own_name(name: &str) -> bool {
        StateDirectory::is_own_name(name)
    }

    /// Whether the state in `path` may keep a database that failed to open, and has not been replaced yet.
    pub fn keeps_damaged_state(path: &Path) -> bool {
        StateDirectory::new(path).has_damaged() != Ok(false)
    }

    /// Lets the state link sealed segments of `log` as blob files, instead of copying their values.
    pub fn share_segments_of(&self, log: Reader) {
        // If the log has the last entry that was applied, its earlier ones are those that were applied too.
        let Position { term, index } = self.progress().position;
        if log.term(index) == Some(term) {
            self.note_committed(index);
        }
        self.factory.context.log.get_or_init(|| log);
    }

    /// Closes the state, and moves its last snapshot into a new directory under its own. Returns that
    /// directory. The next open finds an empty state. A crash leaves the state in one of the two places.
    pub fn set_aside(self) -> Result<Option<PathBuf>, StoreError> {
        let path = self.directory.root().to_owned();
        drop(self);
        Self::set_aside_unopened(&path)
    }

    /// Like [`Self::set_aside`], for a state in `path` that nobody has open. It may be corrupt.
    pub fn set_aside_unopened(path: &Path) -> Result<Option<PathBuf>, StoreError> {
        if !path.try_exists().at(path)? {
            return Ok(None);
        }
        // Another release may open that directory years later, so it records its own format.
        let aside = StateDirectory::new(path).set_aside(format_like(path))?;
        // What is left is empty, and the release before may restore a backup into it.
        if cluster_version_in(path) > ClusterVersion::OLDEST {
            write_format_file(path, ClusterVersion::OLDEST)?;
        }
        Ok(aside)
    }
}

/// Sets up what all databases under `directory` share.
pub(super) fn start_factory(
    directory: &StateDirectory,
    config: StoreConfig,
    guard: SnapshotGuard,
) -> Result<(DatabaseFactory, Arc<FileDeleter>), StoreError> {
    let (cache, free_space) = (block_cache(&config), Arc::new(FreeSpace::default()));
    let deleter =
        Arc::new(FileDeleter::start(directory, free_space.clone(), config.scheduler.clone())?);
    let context = Arc::new(BlobContext {
        config,
        directory: directory.clone(),
        free_space,
        deleter: Arc::downgrade(&deleter),
        log: OnceLock::new(),
        committed: 0.into(),
        peers: OnceLock::new(),
    });
    let differences = Arc::new(Differences::load(directory.root())?);
    Ok((DatabaseFactory { context, cache, guard, differences }, deleter))
}

/// Opens a database, and takes the first view of it.
pub(super) fn open_view(
    factory: &DatabaseFactory,
    generation: &Generation,
) -> Result<StoreView, StoreError> {
    let database = factory.open(generation)?;
    let progress = database.rocks.snapshot_progress()?;
    let database = Arc::new(database);
    // Every start needs these, so any damage is found now, while the caller can still discard the state.
    if let Some(membership) = StoreView::first(database.clone(), progress)?.membership()? {
        database.note_cluster_version(cluster_version_of(&membership.payload));
    }
    // Only this view is without the counts of a database that is not reconciled.
    let view = StoreView::first(database, progress)?;
    view.first_lost()?;
    Ok(view)
}
