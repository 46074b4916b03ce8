//! Works out, from what other members say, the most that a rebooted member can have forgotten. It does no I/O.

use std::collections::{BTreeMap, BTreeSet};

use openraft::RaftTypeConfig;
use openraft::membership::QuorumSet;
use openraft::membership::RaftMembership;
use openraft::type_config::alias::{LogIdOf, StoredMembershipOf};
use openraft::vote::RaftLeaderId;
use serde::{Deserialize, Serialize};

/// How far along a member is. The host carries it from one [`Gate`](crate::Gate) to another.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct Testimony<C: RaftTypeConfig> {
    pub(crate) vote: Option<C::LeaderId>,
    pub(crate) reached: Option<LogIdOf<C>>,
    pub(crate) members: StoredMembershipOf<C>,
}

/// The first testimony of each member since this process started, including its own.
pub(crate) struct Testimonies<C: RaftTypeConfig>(pub BTreeMap<C::NodeId, Testimony<C>>);

/// No acknowledgement or vote that this member has forgotten, and that can still count, lies beyond this.
pub(crate) struct Bound<C: RaftTypeConfig> {
    pub reached: Option<LogIdOf<C>>,
    /// Two votes of one term may have no order, so all are kept.
    votes: Vec<C::LeaderId>,
}

impl<C: RaftTypeConfig> Testimonies<C> {
    fn newest(&self) -> &StoredMembershipOf<C> {
        let all = self.0.values().map(|it| &it.members);
        all.max_by_key(|it| it.log_id()).expect("a member hears itself first")
    }

    fn voters(&self) -> BTreeSet<C::NodeId> {
        let newest = self.newest().membership();
        newest.read_quorum_set().ids().chain(newest.write_quorum_set().ids()).collect()
    }

    /// The `caller`, and the voters of the newest membership that anybody knows, as far as they have not testified.
    ///
    /// A sole voter may have promoted its learners since, so those are asked too.
    pub fn unheard(&self, caller: Option<C::NodeId>) -> Vec<(C::NodeId, Option<C::Node>)> {
        let newest = self.newest().membership();
        let mut ids = self.voters();
        if ids.len() == 1 {
            ids.extend(newest.node_ids());
        }
        ids.extend(caller);
        ids.retain(|id| !self.0.contains_key(id));
        ids.into_iter()
            .map(|id| (id.clone(), newest.get_node(&id).map(|it| it.node.clone())))
            .collect()
    }

    /// Once every voter has testified, one of them has each entry and each vote that a quorum can rest on.
    ///
    /// A and B commit entry 10, and B boots on a snapshot from before it. If C's word were enough, B and C would
    /// elect a leader without that entry. A disk that knows no membership cannot tell whom it lacks.
    ///
    /// Only the voters' logs count. A learner may have entries that never committed, and it could not be elected.
    pub fn bound_by_all(&self) -> Option<Bound<C>> {
        (self.newest().log_id().is_some() && self.unheard(None).is_empty()).then(|| Bound {
            reached: self.voters().iter().filter_map(|id| self.0[id].reached.clone()).max(),
            votes: self.0.values().filter_map(|it| it.vote.clone()).collect(),
        })
    }

    /// A leader that has committed an entry of its own beyond its testimony has found a quorum without this member,
    /// after this member started. That quorum refuses whatever a forgotten vote could still elect.
    pub fn bound_by_commit(
        &self,
        leader: &C::LeaderId,
        commit: Option<&LogIdOf<C>>,
    ) -> Option<Bound<C>> {
        let testimony = self.0.get(leader.node_id())?;
        let is_new =
            commit?.leader_id == leader.to_committed() && commit > testimony.reached.as_ref();
        is_new.then(|| Bound { reached: commit.cloned(), votes: vec![leader.clone()] })
    }
}

impl<C: RaftTypeConfig> Bound<C> {
    pub fn allows_vote(&self, candidate: &C::LeaderId, last: Option<&LogIdOf<C>>) -> bool {
        last >= self.reached.as_ref() && self.votes.iter().all(|vote| candidate > vote)
    }

    /// A vote that supersedes this one, if there is any.
    pub fn later_than(&self, vote: Option<&C::LeaderId>) -> Option<&C::LeaderId> {
        self.votes.iter().find(|it| Some(*it) > vote)
    }
}
