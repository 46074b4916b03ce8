//! What a starting node shares with the tools in `tidemark-offline`, which make a stopped node's directory a seed.

pub mod clock;
mod from_archive;
mod standby_record;

use std::path::Path;
use std::sync::Arc;

use tidemark_core::LogDirectory;
use tidemark_log::{Found, Log, RealDisk};
use tidemark_replica::{BootError, ClusterVersion, Identity, Name};

pub use self::from_archive::{CheckBase, Step, fill_state};
pub use self::standby_record::StandbyRecord;
use crate::error::NodeError;

/// The name of a seed whose disk had lost its log, and its name with that. No `--initial-cluster` can list it.
pub const UNNAMED: &str = "this disk, which has no name,";

/// The file that a data directory has while a restore into it is unfinished.
pub const MARKER: &str = "RESTORING";

/// A directory whose restore has not finished must not be served or recovered.
///
/// It would be taken for an empty disk, or for a state that has lost its log, and be given up.
pub fn refuse_if_unfinished(data_dir: &Path) -> Result<(), NodeError> {
    if data_dir.join(MARKER).try_exists()? {
        return Err(NodeError::Refused(format!(
            "a restore into {} has not finished: run `tidemark restore` again, or empty the \
             directory. But if the node's own volumes have since been mounted on its `log` and `state`, delete only the \
             file {MARKER}",
            data_dir.display()
        )));
    }
    Ok(())
}

/// A seed that has no name takes the one that it is first started with. It has promised nothing.
pub(crate) fn name_unnamed_seed(found: &mut Found, name: Name) {
    let identity = identity_in(found).ok().flatten();
    if let Some(mut identity) = identity.filter(|it| *it.name == *UNNAMED) {
        identity.name = name;
        found.meta.host = identity.encode();
    }
}

/// As its node starts, a seed takes the operator's word on its revisions. One that an earlier program has made gets
/// the version of this one's seeds.
pub(crate) fn complete_seed(found: &mut Found, counts_from_1970: bool) {
    if let Ok(Some(mut identity)) = identity_in(found)
        && identity.mode().is_none()
        && let Some(seed) = &mut identity.seed
        && (seed.version < ClusterVersion::NEWEST || counts_from_1970)
    {
        seed.version = seed.version.max(ClusterVersion::NEWEST);
        if counts_from_1970 {
            seed.count_from_1970();
        }
        found.meta.host = identity.encode();
    }
}

/// The identity that a log has, if it has one.
pub fn identity_in(found: &Found) -> Result<Option<Identity>, BootError> {
    let host = &found.meta.host;
    Ok((!host.is_empty()).then(|| Identity::decode(host)).transpose()?)
}

/// The log that this configuration names, on the real disk.
pub struct LogFiles(pub tidemark_log::Config);

impl LogDirectory for LogFiles {
    fn examine(&mut self) -> Result<Found, tidemark_log::Error> {
        Log::examine(Arc::new(RealDisk), self.0.clone())
    }

    fn set_aside(&mut self) -> Result<(), tidemark_log::Error> {
        Log::set_aside(Arc::new(RealDisk), self.0.clone())
    }
}

/// The error of a command or a start that is refused for this reason.
pub fn refused(why: &str) -> NodeError {
    NodeError::Refused(why.to_owned())
}

/// The file that a standby has from its first pledge to a promotion on.
pub(crate) const PROMOTION: &str = "PROMOTION";

/// Removes every sign that a directory is or has been a standby's.
pub fn forget_standby(data_dir: &Path) -> std::io::Result<()> {
    remove_durably(data_dir, PROMOTION).and_then(|()| StandbyRecord::remove(data_dir))
}

/// Removes a file of the data directory, if it is there.
pub(crate) fn remove_durably(data_dir: &Path, name: &str) -> std::io::Result<()> {
    match std::fs::remove_file(data_dir.join(name)) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(()),
        removed => removed.and_then(|()| std::fs::File::open(data_dir)?.sync_all()),
    }
}
