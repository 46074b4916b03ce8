//! Empty disks that could be taken for a new cluster.

use std::fs::{self, File};
use std::io;
use std::path::Path;

use anyhow::Result;

use super::operator::expect_silence;
use crate::check::Promise;
use crate::runner::damage::{Backup, Damage};
use crate::runner::stage::{ALL, Stage};
use tidemark_cluster::{node_name, remove_dir_if_present};

/// Every node starts before its disk is mounted, and must not serve. Then the disks are back.
pub(super) fn no_disk_mounted(stage: &mut Stage) -> Result<()> {
    stage.kill(&ALL)?;
    let away = |stage: &Stage, node| stage.data_dir(node).with_extension("unmounted");
    for node in ALL {
        stage.inspect_ballot(node)?;
        rename(stage.data_dir(node), &away(stage, node))?;
        stage.absolve(node);
    }
    stage.record("disk not mounted", &ALL, "");
    expect_silence(stage, &ALL)?;
    stage.kill(&ALL)?;
    for node in ALL {
        remove_dir_if_present(stage.data_dir(node))?;
        rename(&away(stage, node), stage.data_dir(node))?;
    }
    Ok(())
}

/// A node's disk is replaced, and its command line names only itself, as that of a sole founder
/// does. Somebody runs `init` on it at once. That must be refused, and the node must rejoin.
pub(super) fn sole_founder_replaced(stage: &mut Stage) -> Result<()> {
    let [node, ..] = stage.cast();
    stage.strike(&[node])?;
    stage.damage(node, Damage::EmptyDisk, &Backup::default())?;
    let seat = stage.machines.cluster.nodes()[node].clone();
    stage.start_with(&[node], &[format!("--initial-cluster={}={}", seat.name, seat.peer)])?;
    let outcome = stage.machines.cluster.init_through(node)?.finish();
    if !outcome.as_ref().is_err_and(|error| error.to_string().contains("already belongs")) {
        let story = format!("init on the empty disk of {} gave {outcome:?}", node_name(node));
        return Err(stage.convict(Promise::NoAnswerAlone, &story));
    }
    stage.heal()?;
    // Only on its usual command line does it dial through the links that later stories cut.
    stage.terminate(node)
}

/// Durably, so that no later power cut undoes it.
fn rename(from: &Path, to: &Path) -> io::Result<()> {
    fs::rename(from, to)?;
    to.parent().map_or(Ok(()), |parent| File::open(parent)?.sync_all())
}
