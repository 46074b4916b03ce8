//! Scenarios in which empty disks could be mistaken for a new cluster.

use anyhow::Result;
use tidemark_cluster::{node_name, remove_dir_if_present};

use super::operator::{expect_no_service, rename};
use crate::check::Promise;
use crate::runner::damage::{Backup, Damage};
use crate::runner::harness::{ALL, Harness};

/// Every node starts before its disk is mounted, and must not serve. Then the disks are back.
pub(super) fn no_disk_mounted(harness: &mut Harness) -> Result<()> {
    harness.kill(&ALL)?;
    let away = |harness: &Harness, node| harness.data_dir(node).with_extension("unmounted");
    for node in ALL {
        harness.inspect_hard_state(node)?;
        rename(harness.data_dir(node), &away(harness, node))?;
        harness.forget_reports(node);
    }
    harness.record("disk not mounted", &ALL, "");
    expect_no_service(harness, &ALL)?;
    harness.kill(&ALL)?;
    for node in ALL {
        remove_dir_if_present(harness.data_dir(node))?;
        rename(&away(harness, node), harness.data_dir(node))?;
    }
    Ok(())
}

/// A node's disk is replaced, and its command line names only itself, as that of a sole founder
/// does. Somebody runs `init` on it at once. That must be refused, and the node must rejoin.
pub(super) fn sole_founder_replaced(harness: &mut Harness) -> Result<()> {
    let [node, ..] = harness.shuffled_nodes();
    harness.crash(&[node])?;
    harness.damage(node, Damage::EmptyDisk, &Backup::default())?;
    let spec = harness.machines.cluster.nodes()[node].clone();
    harness.start_with(&[node], &[format!("--initial-cluster={}={}", spec.name, spec.peer)])?;
    let outcome = harness.machines.cluster.init_through(node)?.finish();
    if !outcome.as_ref().is_err_and(|error| error.to_string().contains("already belongs")) {
        let description = format!("init on the empty disk of {} gave {outcome:?}", node_name(node));
        return Err(harness.report_violation(Promise::NoAnswerAlone, &description));
    }
    harness.heal()?;
    // Only on its usual command line does it dial through the links that later scenarios cut.
    harness.terminate(node)
}
