//! Works out, from what other members say, the most that a rebooted member can have forgotten. It does no I/O.

use std::collections::{BTreeMap, BTreeSet};

use openraft::RaftTypeConfig;
use openraft::membership::QuorumSet;
use openraft::membership::RaftMembership;
use openraft::type_config::alias::{LogIdOf, StoredMembershipOf};
use openraft::vote::RaftLeaderId;
use serde::{Deserialize, Serialize};

use crate::term::term_of_leader;

/// What one [`Gate`](crate::Gate) asks of another. The host carries it there.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Question {
    /// The term that the asker needs every voter to reach.
    pub(crate) term_min: u64,
}

/// How far along a member is. The host carries it from one [`Gate`](crate::Gate) to another.
// A field that earlier builds do not send needs a default that can only make the hearer wait longer.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct Testimony<C: RaftTypeConfig> {
    pub(crate) vote: Option<C::LeaderId>,
    #[serde(default)]
    pub(crate) durable_term: u64,
    pub(crate) reached: Option<LogIdOf<C>>,
    #[serde(default)]
    pub(crate) committed: Option<LogIdOf<C>>,
    #[serde(default)]
    pub(crate) is_in_doubt: bool,
    pub(crate) members: StoredMembershipOf<C>,
}

impl<C: RaftTypeConfig> Testimony<C> {
    pub(crate) fn term(&self) -> u64 {
        term_of_leader::<C>(self.vote.as_ref())
    }
}

/// What the members have said since this process started, including this one.
pub(crate) struct Testimonies<C: RaftTypeConfig> {
    /// Each member's first testimony that counts, or else its latest.
    by_id: BTreeMap<C::NodeId, Testimony<C>>,
    /// A voter's testimony counts only from this term on.
    pub term_min: u64,
}

/// No acknowledgement or vote that this member has forgotten, and that can still count, lies beyond this.
pub(crate) struct Bound<C: RaftTypeConfig> {
    pub reached: Option<LogIdOf<C>>,
    /// Two votes of one term may have no order, so all are kept.
    votes: Vec<C::LeaderId>,
}

impl<C: RaftTypeConfig> Testimonies<C> {
    pub fn new(term_min: u64) -> Self {
        Self { by_id: BTreeMap::new(), term_min }
    }

    pub fn add(&mut self, id: C::NodeId, testimony: Testimony<C>) {
        if !self.has_heard(&id) {
            self.by_id.insert(id, testimony);
        }
    }

    /// A learner's term decides nothing, and a member in doubt cannot raise its own.
    fn has_heard(&self, id: &C::NodeId) -> bool {
        self.by_id.get(id).is_some_and(|it| {
            it.durable_term >= self.term_min || it.is_in_doubt || !self.voters().contains(id)
        })
    }

    /// Makes the voters leave the term of a leader that is no voter, and so is not asked.
    ///
    /// A removes itself, and B acknowledges its entry 10. B boots on a snapshot from before that, and no voter has the
    /// entry. If C took it afterwards, A would commit it on B's forgotten word.
    pub fn outlast_leaving_leaders(&mut self) {
        let voters = self.voters();
        for testimony in voters.iter().filter_map(|id| self.by_id.get(id)) {
            if testimony.vote.as_ref().is_some_and(|it| !voters.contains(it.node_id())) {
                self.term_min = self.term_min.max(testimony.term().saturating_add(1));
            }
        }
    }

    /// Whether a majority has testified. One of them would show a [move](tidemark_log_member::moves) of this member.
    pub fn include_a_majority(&self) -> bool {
        let newest = self.newest();
        let is_majority = newest.membership().read_quorum_set().is_quorum(self.by_id.keys());
        is_majority || newest.log_id().is_none()
    }

    fn newest(&self) -> &StoredMembershipOf<C> {
        let all = self.by_id.values().map(|it| &it.members);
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
        ids.retain(|id| !self.has_heard(id));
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
    /// But what anybody knows to be committed counts, even if every voter has forgotten it.
    pub fn bound_by_all(&self) -> Option<Bound<C>> {
        (self.newest().log_id().is_some() && self.unheard(None).is_empty()).then(|| Bound {
            reached: (self.voters().iter().filter_map(|id| self.by_id[id].reached.clone()))
                .chain(self.by_id.values().filter_map(|it| it.committed.clone()))
                .max(),
            votes: self.by_id.values().filter_map(|it| it.vote.clone()).collect(),
        })
    }

    /// A leader that has committed an entry of its own beyond its testimony has found a quorum without this member,
    /// after this member started. That quorum refuses whatever a forgotten vote could still elect.
    pub fn bound_by_commit(
        &self,
        leader: &C::LeaderId,
        commit: Option<&LogIdOf<C>>,
    ) -> Option<Bound<C>> {
        let testimony =
            self.by_id.get(leader.node_id()).filter(|it| it.durable_term >= self.term_min)?;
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
