//! Makes a stopped node's directory count as empty.

use std::path::Path;

use tidemark_core::{LogDirectory, examine_log};
use tidemark_log::Meta;
use tidemark_replica::Identity;
use tidemark_server::seed::{StandbyRecord, forget_standby, identity_in, refused};
use tidemark_server::{NodeDirs, NodeError};
use tidemark_store::{Store, list_of_differences};

use crate::recovery::describe;
use crate::stopped::log_of_stopped_node;

/// Sets a directory's state and log aside, after which it counts as empty, also for `init`. It first
/// passes to `announce` what the directory holds. After a crash in here, run it again.
pub fn rejoin(
    dirs: impl Into<NodeDirs>,
    runtime_dir: &Path,
    announce: impl FnOnce(&str),
) -> Result<(), NodeError> {
    let dirs = dirs.into();
    let (data_dir, state_dir) = (&dirs.root, dirs.state.clone());
    if !data_dir.is_dir() {
        return Err(refused(&format!("{} is not a directory", data_dir.display())));
    }
    let mut log = log_of_stopped_node(&dirs, runtime_dir)?;
    let found = examine_log(&mut log)?;
    let identity = identity_in(&found)?;
    let is_in_use = |identity: &&Identity| identity.mode().is_some() || identity.seed.is_some();
    let identity = identity.as_ref().filter(is_in_use);
    announce(&match identity {
        Some(identity) => describe(identity, found.terms.last()),
        None => "This directory belongs to no cluster.".to_owned(),
    });

    let aside = Store::set_aside_unopened(&state_dir)?;
    // The list is about the rows that have just gone, and would keep any other state out.
    if let Some(list) = list_of_differences(&state_dir) {
        std::fs::rename(list, aside.as_ref().unwrap_or(&state_dir).join("DIFFERENCES.old"))?;
        std::fs::File::open(&state_dir)?.sync_all()?;
    }
    let found = if identity.is_some() || StandbyRecord::read(data_dir)?.is_some() {
        drop(found);
        log.set_aside()?;
        log.examine()?
    } else {
        found
    };
    forget_standby(data_dir)?;
    // A node takes a log without an identity for a new disk. It would take no log at all, beside one
    // that was set aside, for a disk that has lost its identity.
    Ok(found.overruling_vote().open(Meta::default())?.close()?)
}
