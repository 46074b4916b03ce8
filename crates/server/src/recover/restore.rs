//! Restores a backup into an empty data directory, as the seed of a new cluster.
//!
//! A half-restored directory looks like an empty or a damaged disk, which a node would heal by
//! giving it up. So the file `DIR/RESTORING` is made durable before anything else is written, and
//! is removed last. While it exists, the node refuses to start, and everything in `DIR/log` and
//! `DIR/state` belongs to the restore. The file holds the listing of the backup, so running the
//! restore again with the same backup keeps the files that were already copied.

use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use tidemark_core::examine_log;
use tidemark_core::recovery::Seats;
use tidemark_log::Index;
use tidemark_replica::{ClusterConfig, DiskId, Identity, WINDOW_DEFAULT};
use tidemark_store::{Checkpoint, Store, StoreConfig, StoreError};

use super::epoch::{begin_epoch, no_seat};
use super::{LogFiles, open_store, refused};
use crate::config::Config;
use crate::error::NodeError;
use crate::formats::{self, Entries};

const MARKER: &str = "RESTORING";

/// Restores `backup`, or carries on with a restore that was interrupted. `on_bytes` is told of each
/// piece that is copied or was there already. Returns the new cluster's first revision.
pub fn restore(
    backup: &Checkpoint,
    config: &Config,
    on_bytes: impl FnMut(usize),
) -> Result<Index, NodeError> {
    formats::check_data_dir(&config.data_dir, Entries::Newest)?;
    let marker = Marker::place(config)?;
    let listing = backup.listing().encode();
    if marker.read()? != listing {
        marker.start_over(config, &listing)?;
    }
    // Only the state is worth keeping: the log holds nothing but the node's identity.
    marker.remove_directory(&config.log_dir())?;

    if let Err(error) = install(backup, &config.state_dir(), on_bytes) {
        if error.is_damage() {
            // The damage may be in our copy as well as in the backup.
            marker.start_over(config, &[])?;
        }
        return Err(error.into());
    }
    let first = reseed(config)?;
    marker.remove()?;
    Ok(first)
}

/// A directory whose restore has not finished must not be served or recovered.
///
/// It would be taken for an empty disk, or for a state that has lost its log, and be given up.
pub fn refuse_if_unfinished(data_dir: &Path) -> Result<(), NodeError> {
    if data_dir.join(MARKER).exists() {
        return Err(NodeError::Refused(format!(
            "a restore into {} has not finished: run `tidemark restore` again, or empty the \
             directory",
            data_dir.display()
        )));
    }
    Ok(())
}

/// Takes the backup in as if a peer had sent it, so every byte is checked on the way.
fn install(
    backup: &Checkpoint,
    state_dir: &Path,
    mut on_bytes: impl FnMut(usize),
) -> Result<(), StoreError> {
    let store = Store::open(state_dir, StoreConfig::default(), Arc::new(|_| true))?;
    let listing = backup.listing();
    if store.progress().position.index >= listing.progress.position.index {
        on_bytes(listing.bytes() as usize);
        return Ok(());
    }
    let incoming = store.receive(listing.clone())?;
    for (number, info) in listing.files.iter().enumerate() {
        if incoming.missing().binary_search(&number).is_err() {
            on_bytes(info.size as usize);
            continue;
        }
        let (mut from, mut to) = (backup.open(info)?, incoming.create(number)?);
        while let Some(piece) = from.next_piece()? {
            to.write(piece)?;
            on_bytes(piece.len());
        }
        to.finish()?;
    }
    store.install(store.stage(incoming)?).map(drop)
}

/// Makes a directory that holds only a state, such as a backup's, the seed of a new cluster with
/// the configured members. The others start empty. Returns the cluster's first revision.
fn reseed(config: &Config) -> Result<Index, NodeError> {
    let found = examine_log(&mut LogFiles(config.for_log()))?;
    let seeding = Identity::decode(&found.meta.host).is_ok_and(|it| it.mode().is_none());
    if !found.fresh && !seeding {
        return Err(refused("this directory holds a log: restore into an empty one"));
    }
    let replica = config.for_replica(0);
    let identity = Identity::blank(replica.name, DiskId(1), true);
    let cluster = ClusterConfig {
        cluster_id: fastrand::u64(1..),
        mode: replica.mode,
        window: WINDOW_DEFAULT,
    };
    let seats = Seats::around(&identity.name, replica.initial_cluster).ok_or_else(no_seat)?;
    let store = open_store(&config.state_dir())?;
    let held = store.progress().position;
    if held.index < found.terms.base().index {
        return Err(refused("this directory's state does not reach its log: restore it again"));
    }
    begin_epoch(found, &store, identity, cluster, seats, held, None)
}

/// The file that marks a restore as unfinished. It is locked, so that only one restore runs.
struct Marker {
    file: File,
    data_dir: PathBuf,
}

impl Marker {
    /// Marks an empty directory durably, or takes over the mark of an interrupted restore.
    fn place(config: &Config) -> Result<Self, NodeError> {
        let data_dir = std::path::absolute(&config.data_dir)?;
        let path = data_dir.join(MARKER);
        if !path.exists() && (config.state_dir().exists() || config.log_dir().exists()) {
            return Err(NodeError::Refused(format!(
                "{} is not empty. If an earlier restore into it has finished, start the node. \
                 Otherwise restore into a new directory, or empty this one",
                data_dir.display()
            )));
        }
        let place = || {
            let missing = data_dir.ancestors().take_while(|it| !it.exists()).count();
            fs::create_dir_all(&data_dir)?;
            let mut options = File::options();
            let file = options.read(true).write(true).create(true).truncate(false).open(&path)?;
            file.try_lock().map_err(|_| io::Error::other("another restore is running"))?;
            file.sync_all()?;
            data_dir.ancestors().take(missing + 1).try_for_each(sync_directory)?;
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
        self.remove_directory(&config.state_dir())?;
        self.step(|| self.file.write_all_at(listing, 0).and_then(|()| self.file.sync_all()))
    }

    fn remove_directory(&self, directory: &Path) -> Result<(), NodeError> {
        self.step(|| {
            if directory.exists() {
                fs::remove_dir_all(directory)?;
            }
            sync_directory(&self.data_dir)
        })
    }

    /// The commit point of the restore.
    fn remove(self) -> Result<(), NodeError> {
        self.step(|| {
            sync_directory(&self.data_dir)?;
            fs::remove_file(self.data_dir.join(MARKER))?;
            sync_directory(&self.data_dir)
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
