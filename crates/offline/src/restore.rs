//! Restores a backup or an archive into an empty data directory, as the seed of a new cluster.
//!
//! A half-restored directory looks like an empty or a damaged disk, which a node would heal by
//! giving it up. So the file `DIR/RESTORING` is made durable before anything else is written, and
//! is removed last. While it exists, the node refuses to start, and the log and the state in `DIR`
//! belong to the restore. It deletes no other file, and nothing that was set aside. The file names
//! the backup or the base, so running the restore again with the same backup keeps the files
//! that were already copied.
//!
//! A volume may be mounted on `log` or `state` between two runs. So each of them gets a mark of its own, and one
//! without that mark must be empty.

use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use tidemark_archive::snapshot::Snapshot;
use tidemark_archive::{Archive, Location, Target};
use tidemark_core::LogDirectory;
use tidemark_kv::Quarantine;
use tidemark_kv::auth::Policy;
use tidemark_replica::{Membership, Seed};
use tidemark_server::config::{ARCHIVE_WORK, Config, SNAPSHOT_WORK};
use tidemark_server::formats::{self, Entries};
pub use tidemark_server::seed::{CheckBase, Step};
use tidemark_server::seed::{
    LogFiles, MARKER, clock, fill_state, forget_standby, identity_in, refused,
};
use tidemark_server::{DirectoryLock, NodeError};
use tidemark_store::{Backup, Store, StoreConfig, StoreError, verify_state};

use super::remains::unknown_membership;
use super::stopped::open_as_seed;

/// Marks the log's or the state's directory as the restore's. Both ignore a name with a dot.
const OWN_MARK: &str = ".restoring";

/// Restores `backup`, or carries on with a restore that was interrupted. `on_bytes` is told of each
/// piece that is copied or was there already. Returns what the new cluster will refuse.
pub fn restore(
    backup: &Backup,
    config: &Config,
    on_bytes: impl FnMut(usize) + Send,
) -> Result<Quarantine, NodeError> {
    clock::check_against_backup(backup.path(), std::time::SystemTime::now())?;
    refuse_if_in_the_way(backup.path(), config)?;
    make_seed(config, &backup.listing().encode(), |config, marker| {
        install_or_start_over(backup, (config, marker), on_bytes)
    })
}

/// Like [`restore`], for the `snapshot` in the file at `path`.
pub fn restore_snapshot(
    (snapshot, path): (&Snapshot, &Path),
    config: &Config,
    check: CheckBase<'_>,
    on_bytes: impl FnMut(usize) + Send,
) -> Result<Quarantine, NodeError> {
    clock::check_against_backup(path, std::time::SystemTime::now())?;
    refuse_if_in_the_way(path, config)?;
    make_seed(config, &snapshot.stored().listing().encode(), |config, marker| {
        let work = config.snapshot_work_dir();
        let backup = snapshot.unpack(store_config(config).memory_bytes, &work)?;
        check(&backup).map_err(|why| refused(&why))?;
        let store = install_or_start_over(&backup, (config, marker), on_bytes)?;
        fs::remove_dir_all(&work)?;
        Ok(store)
    })
}

fn install_or_start_over(
    backup: &Backup,
    (config, marker): (&Config, &Marker),
    on_bytes: impl FnMut(usize) + Send,
) -> Result<Store, NodeError> {
    install(backup, config, on_bytes).or_else(|error| {
        if error.is_damage() {
            // The damage may be in our copy as well as in the backup.
            marker.start_over(config, &[])?;
        }
        Err(error.into())
    })
}

/// Like [`restore`], for the `target` in the archive at `location`. It carries on with an interrupted restore from the same base,
/// unless that has gone beyond the target. If `check_users` refuses those of the target, the restore stays unfinished.
pub fn restore_archive(
    (archive, location, target): (&Archive, &Location, &Target),
    config: &Config,
    check: CheckBase<'_>,
    check_users: &dyn Fn(&Policy) -> Result<(), String>,
    on_step: &mut (dyn FnMut(Step) + Send),
) -> Result<Quarantine, NodeError> {
    if let Location::Directory(path) = location {
        refuse_if_in_the_way(path, config)?;
    }
    let origin = format!("{location} {:?}", target.base);
    make_seed(config, origin.as_bytes(), |config, marker| {
        let state_dir = config.state_dir();
        let applied = open_store(&state_dir, store_config(config)).map(|it| it.progress().position);
        if applied.map_or(true, |it| it.index > target.index) {
            marker.start_over(config, origin.as_bytes())?;
        }
        let store =
            build_state(archive, target, (&state_dir, store_config(config)), check, on_step)?;
        check_users(&store.policy()).map_err(|why| refused(&why))?;
        Ok(store)
    })
}

/// Takes the state in `state_dir` to `target`. It must be empty, or be what an earlier call with that base has left.
pub fn build_state(
    archive: &Archive,
    target: &Target,
    (state_dir, config): (&Path, StoreConfig),
    check: CheckBase<'_>,
    on_step: &mut (dyn FnMut(Step) + Send),
) -> Result<Store, NodeError> {
    let store = open_store(state_dir, config)?;
    fill_state(archive, target, (&store, state_dir), check, on_step)?;
    Ok(store)
}

/// Marks the directory, has `build` make its state from the source that `origin` names, and makes that a seed.
fn make_seed(
    config: &Config,
    origin: &[u8],
    build: impl FnOnce(&Config, &Marker) -> Result<Store, NodeError>,
) -> Result<Quarantine, NodeError> {
    let created = config.data_dir.ancestors().take_while(|it| !it.exists()).count();
    let config = &config.anchored();
    let _lock = DirectoryLock::take(&config.data_dir)?;
    formats::check_data_dir(&config.data_dir, Entries::Newest)?;
    let marker = Marker::place(config, created)?;
    if marker.read()? != origin {
        marker.start_over(config, origin)?;
    }
    // Only the state is worth keeping: the log holds nothing but the node's identity.
    marker.delete_from(&config.log_dir(), |name| !name.starts_with("aside") && name != OWN_MARK)?;

    let store = build(config, &marker)?;
    let membership = store.membership()?.and_then(|it| Membership::decode(&it.payload).ok());
    // A local backup may lack it, if it was in a bad block.
    let is_rescued = store.first_lost()?.is_some();
    let membership = membership.or_else(|| is_rescued.then(unknown_membership));
    let seed = membership.and_then(|it| Seed::of_state(&it, store.progress().position));
    let mut seed =
        seed.ok_or_else(|| refused("this backup does not say which cluster it is of"))?;
    // It may be a local backup of a seed, or lack rows.
    seed.first_lost = store.first_lost()?.map_or(seed.first_lost, |it| it.min(seed.first_lost));
    let quarantine = store.planned_quarantine()?;
    drop(store);
    let found = LogFiles(config.for_log()).examine()?;
    open_as_seed(found, config.for_replica(0).name, seed)?.close()?;
    forget_standby(&config.data_dir)?;
    marker.remove(config)?;
    config.dirs().check_in_place().map_err(|error| NodeError::Refused(error.to_string()))?;
    Ok(quarantine)
}

/// A backup must not lie among the files that the restore or the node replaces.
fn refuse_if_in_the_way(backup: &Path, config: &Config) -> Result<(), NodeError> {
    let path = fs::canonicalize(backup).map_err(|error| failed(&config.data_dir, &error))?;
    let within = |directory| path.strip_prefix(fs::canonicalize(directory).ok()?).ok();
    let is_the_states =
        |rest: &Path| rest.iter().next().is_none_or(|name| is_replaced(&name.to_string_lossy()));
    if within(config.log_dir()).is_some() || within(config.state_dir()).is_some_and(is_the_states) {
        let path = path.display();
        return Err(refused(&format!(
            "the node needs {path} for its own files. Move it elsewhere"
        )));
    }
    Ok(())
}

/// Takes the backup in as if a peer had sent it, so every byte is checked on the way.
fn install(
    backup: &Backup,
    config: &Config,
    mut on_bytes: impl FnMut(usize) + Send,
) -> Result<Store, StoreError> {
    let store = open_store(&config.state_dir(), store_config(config))?;
    store.restore(backup, &mut on_bytes)?;
    Ok(store)
}

/// A restore runs where the node will, so it keeps to the node's `--memory-limit`.
fn store_config(config: &Config) -> StoreConfig {
    StoreConfig::for_tool_within(config.resident_bytes_max)
}

fn open_store(state_dir: &Path, config: StoreConfig) -> Result<Store, StoreError> {
    Store::open(state_dir, config, Arc::new(|_| true))
}

/// Whether a restore replaces what has this name in the state's directory.
fn is_replaced(name: &str) -> bool {
    Store::is_own_name(name) || [ARCHIVE_WORK, SNAPSHOT_WORK].contains(&name)
}

/// The directory of the log or of the state, if that holds data and is not the restore's own. A node may have been started on
/// an empty one, or have rejoined.
fn directory_with_data(config: &Config, is_resumed: bool) -> Result<Option<PathBuf>, NodeError> {
    let (log, state) = (config.log_dir(), config.state_dir());
    let is_own = |dir: &Path| is_resumed && dir.join(OWN_MARK).exists();
    if !is_own(&log) && log.try_exists()? {
        let identity = identity_in(&LogFiles(config.for_log()).examine()?)?;
        if identity.is_some_and(|it| it.mode().is_some() || it.seed.is_some()) {
            return Ok(Some(log));
        }
    }
    let is_empty = || {
        verify_state(&state, |_| {}).is_ok_and(|it| it.position.index.0 == 0)
            && !Store::keeps_damaged_state(&state)
    };
    Ok((!is_own(&state) && !is_empty()).then_some(state))
}

/// The file that marks a restore as unfinished.
struct Marker {
    file: File,
    data_dir: PathBuf,
}

impl Marker {
    /// Marks an empty directory durably, or takes over the mark of an interrupted restore.
    /// The last `created` directories of its path are new.
    fn place(config: &Config, created: usize) -> Result<Self, NodeError> {
        let data_dir = std::path::absolute(&config.data_dir)?;
        let path = data_dir.join(MARKER);
        let is_resumed = path.exists();
        if let Some(dir) = directory_with_data(config, is_resumed)? {
            if is_resumed {
                return Err(NodeError::Refused(format!(
                    "{} holds data that the unfinished restore has not put there, so nothing has been changed. If the \
                     node's own volumes have been mounted since, delete only {} and start the node. If an earlier \
                     release began this restore, finish it with that release, or begin again in an empty directory",
                    dir.display(),
                    path.display()
                )));
            }
            return Err(NodeError::Refused(format!(
                "{} is not empty. If an earlier restore into it has finished, start the node. \
                 Otherwise restore into a new directory, or run `tidemark recover --rejoin` on this one",
                data_dir.display()
            )));
        }
        let place = || {
            let mut options = File::options();
            let file = options.read(true).write(true).create(true).truncate(false).open(&path)?;
            file.sync_all()?;
            tidemark_disk::name_of(&data_dir)
                .ancestors()
                .take(created + 1)
                .try_for_each(sync_directory)?;
            for dir in [config.log_dir(), config.state_dir()] {
                fs::create_dir_all(&dir)?;
                File::create(dir.join(OWN_MARK))?.sync_all()?;
                sync_directory(&dir)?;
            }
            Ok(file)
        };
        let file = place().map_err(|error| failed(&data_dir, &error))?;
        Ok(Self { file, data_dir })
    }

    fn read(&self) -> Result<Vec<u8>, NodeError> {
        let mut listing = Vec::new();
        self.step(|| (&self.file).read_to_end(&mut listing).map(drop))?;
        Ok(listing)
    }

    /// Deletes the state, and records the backup that the next one will come from. The marker names
    /// no backup in between, so a half-deleted state is never carried on with.
    fn start_over(&self, config: &Config, listing: &[u8]) -> Result<(), NodeError> {
        self.step(|| self.file.set_len(0).and_then(|()| self.file.sync_all()))?;
        self.delete_from(&config.state_dir(), is_replaced)?;
        self.step(|| self.file.write_all_at(listing, 0).and_then(|()| self.file.sync_all()))
    }

    fn delete_from(&self, directory: &Path, is_ours: fn(&str) -> bool) -> Result<(), NodeError> {
        self.step(|| {
            fs::create_dir_all(directory)?;
            for entry in fs::read_dir(directory)? {
                let entry = entry?;
                if !is_ours(&entry.file_name().to_string_lossy()) {
                    continue;
                }
                if entry.file_type()?.is_dir() {
                    fs::remove_dir_all(entry.path())?;
                } else {
                    fs::remove_file(entry.path())?;
                }
            }
            sync_directory(directory)?;
            sync_directory(&self.data_dir)
        })
    }

    /// The commit point of the restore.
    fn remove(self, config: &Config) -> Result<(), NodeError> {
        self.step(|| {
            sync_directory(&self.data_dir)?;
            fs::remove_file(self.data_dir.join(MARKER))?;
            sync_directory(&self.data_dir)?;
            for dir in [config.log_dir(), config.state_dir()] {
                fs::remove_file(dir.join(OWN_MARK))?;
                sync_directory(&dir)?;
            }
            Ok(())
        })
    }

    fn step(&self, step: impl FnOnce() -> io::Result<()>) -> Result<(), NodeError> {
        step().map_err(|error| failed(&self.data_dir, &error))
    }
}

fn sync_directory(directory: &Path) -> io::Result<()> {
    File::open(directory)?.sync_all()
}

fn failed(data_dir: &Path, error: &io::Error) -> NodeError {
    NodeError::Refused(format!("cannot restore into {}: {error}", data_dir.display()))
}
