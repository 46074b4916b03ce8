//! Opens the log of a node that is not running.

use std::path::Path;
use std::sync::Arc;

use tidemark_log::{Found, Log, Meta, RealDisk};
use tidemark_replica::{ClusterVersion, DiskId, Identity, Name, Seed};
use tidemark_server::config::is_default_runtime_dir;
use tidemark_server::formats::{self, Entries};
use tidemark_server::seed::{LogFiles, refuse_if_unfinished};
use tidemark_server::{NodeDirs, NodeError};

/// A seed's cluster has the newest version, whatever its state had. All its members copy that one state, so their rows agree.
pub(crate) fn open_as_seed(found: Found, name: Name, mut seed: Seed) -> Result<Log, NodeError> {
    seed.version = ClusterVersion::NEWEST;
    let identity = Identity::of_seed(name, DiskId::random(&mut fastrand::Rng::new()), seed);
    let meta = Meta { term: found.meta.term, vote: None, host: identity.encode() };
    // The seed may be a copy, whose original goes on with the same runtime directory.
    Ok(found.under_new_id().overruling_vote().open(meta)?)
}

/// The log of a directory that a command may work on, in the mode in which it was last opened.
pub(crate) fn log_of_stopped_node(
    dirs: &NodeDirs,
    runtime_dir: &Path,
) -> Result<LogFiles, NodeError> {
    let data_dir = &dirs.root;
    refuse_if_unfinished(data_dir)?;
    formats::check_data_dir(data_dir, Entries::All)?;
    let mut config = tidemark_log::Config::new(&dirs.log, runtime_dir);
    config.supersedes_copies = is_default_runtime_dir(data_dir, runtime_dir);
    if let Ok(inspection) = Log::inspect(Arc::new(RealDisk), &config.dir) {
        config.mode = inspection.mode;
    }
    Ok(LogFiles(config))
}
