//! Makes a local backup of a running node whose state is too damaged to give an ordinary one.
//!
//! It copies the node's files as they are, and rescues the copy by the rule of a [recovery](super). The one
//! difference is that a backup takes only the entries that the node knows to be committed.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use tidemark_core::status::Status;
use tidemark_log::{Index, Log, RealDisk};
use tidemark_server::NodeError;
use tidemark_server::seed::refused;
use tidemark_store::{Backup, Donors, copy_raw_files};

use super::origin::OwnCluster;
use super::remains::{ReadableLog, Remains};

/// Makes a backup of all that can be read of `node`, somewhere under the new directory `work`. The node has
/// this `status`. A value that is damaged on the node is sought in the
/// directories `copies`, such as a base and what earlier tries have left.
pub fn rescue(
    node: &dyn Donors,
    status: &Status,
    copies: &[PathBuf],
    work: &Path,
) -> Result<Backup, NodeError> {
    let committed = copy_raw_files(node, work)?;
    let mut log = Log::inspect(Arc::new(RealDisk), &work.join("log"))?;
    let (state_dir, reader) = (work.join("state"), log.reader.bulk());
    log.terms.truncate_suffix(committed + 1);
    let readable = ReadableLog { terms: &log.terms, reader: &reader };
    let mut remains = Remains::find(
        &state_dir,
        Some(readable),
        (&[], None),
        &OwnCluster::with_id(Some(status.cluster_id).filter(|id| *id != 0)),
        committed,
        &mut |_| {},
    )?;
    remains.note_seed(None);
    if let Some(state) = &mut remains.state
        && state.supply_from(copies)?
    {
        remains.is_usable_as_it_is = false;
    }
    if remains.kept.index.0 == 0 {
        return Err(refused("it has no state, and no committed entries to make one from"));
    }
    let unsure = status.has_met_rival.then_some((Index(1), Index(1)));
    Ok(remains.into_store(&state_dir, &reader, unsure)?.into_backup()?)
}
