//! How an archive passes to the cluster that a promotion has made.
//!
//! The claim is one more manifest, so the conditional create decides between two that race. The old cluster's members find
//! it at their next look, and halt. A restored or recovered cluster has no claim, so a rehearsal never takes an archive.

use serde::{Deserialize, Serialize};
use tidemark_mutant::mutant;
use tidemark_replica::{DiskId, Lineage, Membership};

/// Why a cluster may write to an archive that another has begun.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    /// That cluster.
    pub cluster_id: u64,
    /// Where it began.
    pub lineage: Lineage,
    /// The clusters that it has replaced, the latest first.
    pub predecessors: Vec<u64>,
    /// Its voters.
    pub voters: Vec<DiskId>,
    /// Whether its log goes on where the last cluster's ended.
    pub is_planned: bool,
}

impl Claim {
    /// That of a cluster with this membership, if a promotion has made it.
    pub fn of(membership: &Membership) -> Option<Self> {
        let predecessors = &membership.succession.predecessors;
        Some(Self {
            cluster_id: membership.cluster_id().filter(|_| !predecessors.is_empty())?,
            lineage: membership.seeded?,
            predecessors: predecessors.clone(),
            voters: membership.voters().map(|it| it.disk).collect(),
            is_planned: membership.continues().is_some(),
        })
    }

    /// The cluster whose log it goes on with.
    pub fn continues(&self) -> Option<u64> {
        self.predecessors.first().copied().filter(|_| self.is_planned)
    }

    /// Whether `earlier` is that of an interrupted promotion, which can no longer get a majority.
    ///
    /// Two operators promote the standbys of two regions. No standby is asked by both, so only the archive can refuse one.
    pub(super) fn outbids(&self, earlier: &Self) -> bool {
        mutant!(ClaimFromRival => return true);
        let left = earlier.voters.iter().filter(|it| !self.voters.contains(it)).count();
        self.predecessors.first() == earlier.predecessors.first()
            && self.lineage.succeeds(earlier.lineage)
            && 2 * left <= earlier.voters.len()
    }
}
