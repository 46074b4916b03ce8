//! Judges whether a state is of the cluster that its node's log is of.
//!
//! A sound state says so in its membership. In a damaged one, each table's label says so too, and the
//! latest of all that can be read counts.
//!
//! | The latest membership | The state is |
//! |---|---|
//! | Is of our cluster | Our own |
//! | May be of a cluster that ours was recovered from, and a later one may be unreadable | Unproven |
//! | Is of any other cluster, or is unrelated to another table's | Foreign |
//! | None can be read | Unproven |
//!
//! An unproven state is foreign if the log contradicts one of its rows.

use std::ops::RangeInclusive;

use tidemark_log::{Index, Reader};
use tidemark_replica::{Identity, Lineage, Membership};
use tidemark_store::{KeySpan, ReadableState, StoreError};

/// Whose a state is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Origin {
    Own,
    /// Nothing says that it is another cluster's. To refuse it could give up the only copy of a ledger.
    Unproven,
    /// Some or all of it is of the cluster with this id.
    Foreign(u64),
}

/// What a node knows of its cluster, apart from what its state says.
#[derive(Default)]
pub(super) struct OwnCluster {
    /// The cluster's id, and that of a seed which the state may not have moved on from.
    ids: Vec<u64>,
    /// How it began, if it may have begun with another cluster's tables.
    seeded: Option<Lineage>,
    /// Whether the node is a seed that reports a loss from the first revision, as one with missing spans does.
    is_seed_of_a_rescue: bool,
    /// The digest of the missing spans that it was made a seed with, if it says.
    accepted_spans: Option<u64>,
    /// Whether it is a standby whose log opens. That log has no identity, and has lost none.
    pub has_standbys_log: bool,
}

/// What one membership says of the state in which it was found.
#[derive(Clone, Copy)]
struct Claim {
    index: Index,
    cluster_id: u64,
    root: u64,
}

impl OwnCluster {
    pub fn of(identity: &Identity) -> Self {
        let seed = identity.seed.as_ref();
        let ids = [identity.membership.cluster_id(), seed.map(|seed| seed.cluster_id)];
        let first_index = Index(u64::MAX);
        let of_seed =
            seed.map(|it| Lineage { root: it.root, first_index, seed_last: it.last, epoch: 0 });
        Self {
            ids: ids.into_iter().flatten().collect(),
            seeded: identity.membership.seeded.or(of_seed),
            is_seed_of_a_rescue: seed.is_some_and(|it| it.first_lost == Index(1)),
            accepted_spans: seed.and_then(|it| it.spans_digest),
            has_standbys_log: false,
        }
    }

    /// For a node that tells only its cluster's id. No other cluster then passes for an earlier one of its own.
    pub fn with_id(id: Option<u64>) -> Self {
        Self { ids: id.into_iter().collect(), ..Self::default() }
    }

    /// Whether the log still says which cluster it is of. If not, any state is the node's own.
    pub fn is_known(&self) -> bool {
        !self.ids.is_empty()
    }

    /// Whether this may be a membership of the node's cluster.
    pub fn includes(&self, membership: &Membership) -> bool {
        !self.is_known() || membership.cluster_id().is_some_and(|id| self.ids.contains(&id))
    }

    /// Whether the log may make up for damage to the state. One that has lost its identity will be moved.
    pub fn has_log_in_place(&self) -> bool {
        self.is_known() || self.has_standbys_log
    }

    /// Whether an earlier rescue may have left missing spans besides those that the state now `shows`.
    pub fn may_have_other_spans(&self, shows: &[KeySpan]) -> bool {
        let are_all_shown =
            [&[], shows].map(KeySpan::digest).map(Some).contains(&self.accepted_spans);
        (self.is_seed_of_a_rescue && !are_all_shown) || !self.is_known()
    }

    pub fn judge(&self, state: &ReadableState) -> Result<Origin, StoreError> {
        let applied = state.progress().position.index;
        let claim = |stored: tidemark_kv::Membership| {
            let membership = self.in_force(Membership::decode(&stored.payload).ok()?, applied);
            let (cluster_id, root) = (membership.cluster_id()?, membership.lineage()?.root);
            Some(Claim { index: stored.index, cluster_id, root })
        };
        let claims: Vec<_> = state.all_memberships()?.into_iter().filter_map(claim).collect();
        let has_gap = state.may_have_lost_membership() || !state.missing_spans().is_empty();
        Ok(self.judge_claims(&claims, applied, has_gap))
    }

    /// A last entry stands for the successor that it names, if that is our cluster.
    fn in_force(&self, membership: Membership, applied: Index) -> Membership {
        let joined =
            membership.successor().map(|it| it.cluster_id).filter(|it| self.ids.contains(it));
        if joined.is_some() { membership.in_force(applied, joined) } else { membership }
    }

    fn judge_claims(&self, claims: &[Claim], applied: Index, has_gap: bool) -> Origin {
        if !self.is_known() || applied == Index(0) {
            return Origin::Own;
        }
        let Some(latest) = claims.iter().max_by_key(|claim| claim.index) else {
            return if has_gap { Origin::Unproven } else { Origin::Own };
        };
        let origin = if self.ids.contains(&latest.cluster_id) {
            Origin::Own
        } else if has_gap && self.may_descend_from(latest, applied) {
            Origin::Unproven
        } else {
            return Origin::Foreign(latest.cluster_id);
        };
        let stranger = claims.iter().find(|claim| !are_related(claim.root, latest.root));
        stranger.map_or(origin, |claim| Origin::Foreign(claim.cluster_id))
    }

    /// Whether our seed may have had this membership, in a state that has since reached `applied`.
    ///
    /// A is restored as B for a rehearsal, and goes on selling. Its state has B's root, but no state of B
    /// ends between the seed's last entry and B's first.
    fn may_descend_from(&self, claim: &Claim, applied: Index) -> bool {
        self.seeded.is_some_and(|Lineage { root, first_index, seed_last, .. }| {
            are_related(root, claim.root)
                && claim.index <= seed_last.index
                && (applied <= seed_last.index || first_index <= applied)
        })
    }
}

/// Whether a row names one of the `committed` entries of the log, which did not write it. One row is tried.
///
/// A's state, whose tables have no labels, lies beside B's complete log. It is further on, so it would be preferred.
///
/// Only a committed entry can tell. A follower that has just installed a leader's state may still have
/// entries in its log which that leader has replaced.
pub(super) fn has_row_of_another_history(
    state: &ReadableState,
    log: &Reader,
    committed: RangeInclusive<Index>,
) -> Result<bool, StoreError> {
    state.is_contradicted_by(log, committed)
}

fn are_related(root: u64, other: u64) -> bool {
    root == other || [root, other].contains(&Lineage::UNKNOWN_ROOT)
}

#[cfg(test)]
mod tests {
    use tidemark_log::{Position, Term};

    use super::Origin::{Foreign, Own, Unproven};
    use super::*;

    /// Cluster 2 began at 1000, from a seed of cluster 1 that ended at 50. Cluster 3 began from the same seed.
    #[test]
    fn only_its_own_tables_and_those_of_its_seed_pass_for_a_recovered_clusters() {
        let claim = |index, cluster_id, root| Claim { index: Index(index), cluster_id, root };
        let (first, own, sibling) = (claim(1, 1, 1), claim(1000, 2, 1), claim(2000, 3, 1));
        let stranger = claim(1, 9, 9);
        let seed_last = Position { term: Term(1), index: Index(50) };
        let seeded = Some(Lineage { root: 1, first_index: Index(1000), seed_last, epoch: 0 });
        let cluster = OwnCluster { ids: vec![2], seeded, ..OwnCluster::default() };
        for (row, (claims, applied, has_gap, expected)) in [
            (&[first, own][..], 1010, true, Own),
            (&[first], 1010, true, Unproven),
            (&[first], 50, true, Unproven),
            (&[], 1010, true, Unproven),
            (&[first], 50, false, Foreign(1)),
            (&[first], 51, true, Foreign(1)),
            (&[first, sibling], 2010, true, Foreign(3)),
            (&[stranger], 40, true, Foreign(9)),
            (&[own, stranger], 1010, true, Foreign(9)),
        ]
        .into_iter()
        .enumerate()
        {
            assert_eq!(cluster.judge_claims(claims, Index(applied), has_gap), expected, "{row}");
        }
        let unseeded = OwnCluster::with_id(Some(1));
        assert_eq!(unseeded.judge_claims(&[first, own], Index(1010), true), Foreign(2));
    }
}
