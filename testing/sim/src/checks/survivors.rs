//! Checks that a cluster which waits for an operator has kept what its sound disks held.
//!
//! Such a cluster commits nothing more, so no later entry shows a loss. The recovery that follows may lose
//! any write that it reports. Without this check, a sound node could drop the last copy of a write unseen.

use tidemark_log::{Index, Mode, Position};

use crate::cluster::Cluster;
use crate::host::process::Process;
use crate::trace::At;
use crate::violation::{Checked, require};

/// Each disk that no fault has damaged must still hold every committed entry that it has synced.
pub fn check_survivors(cluster: Cluster<'_>, mode: Mode) -> Checked {
    let history = cluster.history;
    for process in cluster.processes().filter(|it| !cluster.disks[it.machine].is_damaged()) {
        let Some(synced) = last_synced_commit(cluster, process) else { continue };
        let ends = [process.last, process.applier.state.position()];
        let is_held = ends.iter().any(|end| history.ancestor(*end, synced.index) == synced);
        // A leader may overwrite an entry that a later one commits. A relaxed one may also give up a commit.
        let may_be_overwritten = history.is_contested(synced)
            && (mode == Mode::Relaxed || !history.is_contested(history.last_committed()));
        let (machine, synced) = (process.machine, At(synced));
        require!(
            is_held || may_be_overwritten,
            Durability,
            "n{machine} is sound, and has dropped the committed {synced}{}",
            cluster.describe()
        );
    }
    Ok(())
}

fn last_synced_commit(cluster: Cluster<'_>, process: &Process) -> Option<Position> {
    let (history, disk) = (cluster.history, process.core.replica().identity().disk);
    let indexes = (1..=history.last_committed().index.0).rev().map(Index);
    let mut records = indexes.filter_map(|index| history.committed_at(index).next());
    records.find(|it| it.was_synced_on(disk)).map(|it| it.entry.position())
}
