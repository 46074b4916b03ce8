//! What must hold, whatever the operator does. No rule reads any of this.

use super::state::{Cluster, ClusterNumber, Entry, State};
use super::steps::Step;

/// A promise that has been broken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Violation {
    /// Two logs were committed under one id, and neither continues the other.
    TwoHistories,
    /// A disk lost applied entries, without a fault or a command on its own machine.
    GaveUpData,
    /// A successor lacks an acknowledged write, and its reported loss does not cover that revision.
    UnreportedLoss,
    /// A write got a revision that a related cluster has used, or that is reported as lost.
    ReusedRevision,
    /// A node served after it had started, dialled or been heard within reach of a successor.
    ServedBesideSuccessor,
    /// A node stopped for a cluster that is not a successor at a member's address.
    HaltedWithoutCause,
    /// A new cluster has a seat for a machine whose data nobody has given up.
    InitIgnoredData,
    /// An empty disk joined a cluster that has no leader to admit it, so `init` cannot use it.
    CapturedEmptyDisk,
    /// A write was acknowledged by one disk alone, in a cluster that has several seats.
    SingleCopy,
}

/// Whether `later` has taken the place of `earlier`. This goes by the true order of events.
pub(super) fn is_successor(state: &State, later: ClusterNumber, earlier: ClusterNumber) -> bool {
    later > earlier && state.cluster(later).root == state.cluster(earlier).root
}

/// The writes that a cluster has committed itself.
pub(super) fn own_writes(cluster: &Cluster) -> impl Iterator<Item = &Entry> {
    cluster.history.iter().filter(|entry| entry.revision > cluster.first_revision)
}

/// Each cluster with each of its successors.
pub(super) fn successions(state: &State) -> impl Iterator<Item = (&Cluster, &Cluster)> {
    pairs(state).filter(|(earlier, later)| earlier.root == later.root)
}

fn pairs(state: &State) -> impl Iterator<Item = (&Cluster, &Cluster)> {
    let clusters = &state.clusters;
    (clusters.iter().enumerate())
        .flat_map(|(at, later)| clusters[..at].iter().map(move |earlier| (earlier, later)))
}

/// Compares the histories. A write counts even if it was acknowledged after its cluster was replaced.
pub(super) fn violation(state: &State) -> Option<Violation> {
    let forks = |(one, other): (&Cluster, &Cluster)| {
        one.id == other.id && one.history.iter().zip(&other.history).any(|(a, b)| a != b)
    };
    let hides_loss = |(earlier, later): (&Cluster, &Cluster)| {
        own_writes(earlier)
            .any(|write| !later.history.contains(write) && !later.losses.covers(write.revision))
    };
    let reuses_revision = |(earlier, later): (&Cluster, &Cluster)| {
        own_writes(later).any(|write| {
            later.losses.covers(write.revision)
                || own_writes(earlier).any(|it| it.revision == write.revision)
        })
    };
    (state.broken)
        .or_else(|| pairs(state).any(forks).then_some(Violation::TwoHistories))
        .or_else(|| successions(state).any(hides_loss).then_some(Violation::UnreportedLoss))
        .or_else(|| successions(state).any(reuses_revision).then_some(Violation::ReusedRevision))
}

/// Whether a step has cost a disk any of its state, unless the step is a fault of that disk or the
/// command that sets its data aside.
pub(super) fn gives_up_data(before: &State, step: Step, after: &State) -> bool {
    let may_lose = match step {
        Step::Rejoin { at }
        | Step::SwapVolume { at }
        | Step::LoseLog { at }
        | Step::DamageSeed { at }
        | Step::RollBack { at } => Some(at),
        _ => None,
    };
    (0..before.machines.len())
        .any(|at| may_lose != Some(at) && !after.disk(at).log.starts_with(before.disk(at).state()))
}
