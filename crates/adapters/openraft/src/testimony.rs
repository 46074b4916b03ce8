//! Works out, from what other members say, the most that a rebooted member can have forgotten. It does no I/O.

use std::collections::{BTreeMap, BTreeSet};

use openraft::RaftTypeConfig;
use openraft::membership::QuorumSet;
use openraft::membership::RaftMembership;
use openraft::type_config::alias::{LogIdOf, StoredMembershipOf};
use openraft::vote::RaftLeaderId;
use serde::{Deserialize, Serialize};
use tidemark_log_member::Claim;

use crate::term::{EntryTerm, term_of_leader};

/// What one [`Gate`](crate::Gate) asks of another. The host carries it there.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Question {
    /// The term that the asker needs every voter to reach.
    pub(crate) term_min: u64,
    #[serde(default)]
    pub(crate) wants_history: bool,
    /// The asker has accepted a loss. These are its term, and the last of its old cluster.
    #[serde(default)]
    pub(crate) succession: Option<[u64; 2]>,
}

impl Question {
    pub(crate) fn about(claim: Claim) -> Self {
        Self { succession: Some([claim.term, claim.old_term]), ..Self::default() }
    }

    pub(crate) fn claim(&self) -> Option<Claim> {
        self.succession.map(|[term, old_term]| Claim { has_writes: false, term, old_term })
    }
}

/// How far along a member is. The host carries it from one [`Gate`](crate::Gate) to another.
// A field that earlier builds do not send needs a default.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct Testimony<C: RaftTypeConfig> {
    pub(crate) vote: Option<C::LeaderId>,
    #[serde(default)]
    pub(crate) durable_term: u64,
    pub(crate) reached: Option<LogIdOf<C>>,
    #[serde(default)]
    pub(crate) committed: Option<LogIdOf<C>>,
    pub(crate) members: StoredMembershipOf<C>,
    /// In doubt: no entry that the member has lost lies beyond this.
    #[serde(default)]
    pub(crate) floor: Option<LogIdOf<C>>,
    #[serde(default)]
    pub(crate) leads: bool,
    /// The [ends](tidemark_log_member::History::ends) of its history, if they were asked for.
    #[serde(default)]
    pub(crate) history: Vec<(EntryTerm<C>, u64)>,
    /// It has accepted a loss, and has yet to lead.
    #[serde(default)]
    pub(crate) is_succeeding: bool,
    /// It will never serve beside the asker's new cluster. No other field then means anything.
    #[serde(default)]
    pub(crate) gives_way: bool,
}

impl<C: RaftTypeConfig> Testimony<C> {
    pub(crate) fn empty() -> Self {
        Self {
            vote: None,
            durable_term: 0,
            reached: None,
            committed: None,
            members: StoredMembershipOf::<C>::default(),
            floor: None,
            leads: false,
            history: Vec::new(),
            is_succeeding: false,
            gives_way: false,
        }
    }

    pub(crate) fn term(&self) -> u64 {
        term_of_leader::<C>(self.vote.as_ref())
    }
}

/// What the members have said since this process started. The first to speak is this one.
pub(crate) struct Testimonies<C: RaftTypeConfig> {
    me: Option<C::NodeId>,
    /// Each member's first testimony that counts, or else its latest.
    by_id: BTreeMap<C::NodeId, Testimony<C>>,
    /// The vote in each other member's first testimony.
    first_votes: BTreeMap<C::NodeId, Option<C::LeaderId>>,
    /// A voter's testimony counts only from this term on.
    term_min: u64,
}

/// No acknowledgement or vote that this member has forgotten, and that can still count, lies beyond this.
pub(crate) struct Bound<C: RaftTypeConfig> {
    pub reached: Option<LogIdOf<C>>,
    /// Two votes of one term may have no order, so all are kept.
    votes: Vec<C::LeaderId>,
}

impl<C: RaftTypeConfig> Testimonies<C> {
    pub fn new() -> Self {
        Self { me: None, by_id: BTreeMap::new(), first_votes: BTreeMap::new(), term_min: 0 }
    }

    pub fn add(&mut self, id: C::NodeId, testimony: Testimony<C>)
    where
        C::Term: TryFrom<u64>,
    {
        if *self.me.get_or_insert_with(|| id.clone()) != id {
            self.first_votes.entry(id.clone()).or_insert_with(|| testimony.vote.clone());
        }
        if !self.has_heard(&id) {
            self.by_id.insert(id, testimony);
        }
        // This member must not wait for a term that it cannot take itself.
        let needed = self.term_beyond_hidden_leaders().filter(|it| C::Term::try_from(*it).is_ok());
        self.term_min = self.term_min.max(needed.unwrap_or(0));
    }

    pub fn term_min(&self) -> u64 {
        self.term_min
    }

    /// A learner's term decides nothing.
    fn has_heard(&self, id: &C::NodeId) -> bool {
        self.by_id
            .get(id)
            .is_some_and(|it| it.durable_term >= self.term_min || !self.voters().contains(id))
    }

    /// The term that the voters must reach if there may be a leader that is no voter, and so is not asked.
    ///
    /// A removes itself, and B acknowledges its entry 10. B boots on a snapshot from before that, and no voter has the
    /// entry. If C took it afterwards, A would commit it on B's forgotten word. A's other electors may have voted again
    /// since, so only a vote that all share, or that has elected a voter, rules A out.
    ///
    /// A leader that is elected later has no forgotten word of B's. So only first testimonies count, or B would depose
    /// one such leader after another.
    fn term_beyond_hidden_leaders(&self) -> Option<u64> {
        let voters = self.voters();
        let votes = || voters.iter().filter_map(|id| self.first_votes.get(id)).map(Option::as_ref);
        let rules_out = |top: &C::LeaderId| {
            let has_led = |it: &Testimony<C>| {
                it.reached.as_ref().is_some_and(|id| id.leader_id == top.to_committed())
            };
            voters.contains(top.node_id())
                && votes().all(|it| it <= Some(top))
                && (votes().all(|it| it == Some(top)) || self.by_id.values().any(has_led))
        };
        let term = votes().flatten().map(|it| term_of_leader::<C>(Some(it))).max()?;
        (!votes().flatten().any(rules_out)).then_some(term.saturating_add(1))
    }

    /// Whether this member is the only voter that anybody knows of.
    pub fn show_a_sole_voter(&self) -> bool {
        self.me.as_ref().is_some_and(|me| self.voters() == [me.clone()].into())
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
    pub fn unheard(&self, caller: Option<C::NodeId>) -> BTreeMap<C::NodeId, Option<C::Node>> {
        let newest = self.newest().membership();
        let ids = self.voters().into_iter().chain(caller).filter(|id| !self.has_heard(id));
        ids.map(|id| (id.clone(), newest.get_node(&id).map(|it| it.node.clone()))).collect()
    }

    /// Once every voter has testified, one of them has each entry and each vote that a quorum can rest on.
    ///
    /// A and B commit entry 10, and B boots on a snapshot from before it. If C's word were enough, B and C would
    /// elect a leader without that entry. A disk that knows no other voter cannot tell whom it lacks.
    ///
    /// Only the voters' logs count. A learner may have entries that never committed, and it could not be elected.
    /// But what anybody knows to be committed counts, even if every voter has forgotten it.
    ///
    /// What a voter in doubt may have lost counts too, since A may be that voter. But a leader that nobody has deposed
    /// has every committed entry, however much the doubt allows for.
    pub fn bound_by_all(&self) -> Option<Bound<C>> {
        if self.newest().log_id().is_none()
            || self.show_a_sole_voter()
            || !self.unheard(None).is_empty()
        {
            return None;
        }
        let all = || self.by_id.values();
        let has_leader = all().any(|leader| leader.leads && all().all(|it| it.vote <= leader.vote));
        let voters = self.voters();
        let voters = || voters.iter().map(|id| &self.by_id[id]);
        let floors = voters().filter(|_| !has_leader).map(|it| &it.floor);
        let ends =
            voters().map(|it| &it.reached).chain(floors).chain(all().map(|it| &it.committed));
        Some(Bound {
            reached: ends.flatten().max().cloned(),
            votes: all().filter_map(|it| it.vote.clone()).collect(),
        })
    }

    /// A leader that has committed an entry of its own beyond its testimony has found a quorum without this member,
    /// after this member started. That quorum refuses whatever a forgotten vote could still elect.
    pub fn bound_by_commit(
        &self,
        leader: &C::LeaderId,
        commit: Option<&LogIdOf<C>>,
    ) -> Option<Bound<C>> {
        let testimony = self.by_id.get(leader.node_id())?;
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

#[cfg(test)]
mod tests {
    use openraft::testing::log_id;
    use openraft::{Membership, StoredMembership};

    use super::*;

    openraft::declare_raft_types!(Types: D = u64, R = u64);

    /// That of a member which has voted for `(term, id)`. It knows 1, 2 and 3 as the voters, since leader 9 has left.
    fn voted_for((term, id): (u64, u64)) -> Testimony<Types> {
        let reached = Some(log_id::<Types>(5, 9, 10));
        let members = StoredMembership::new(
            reached,
            Membership::new_with_defaults(vec![[1, 2, 3].into()], []),
        );
        let vote = Some(RaftLeaderId::new(term, id));
        Testimony { vote, durable_term: term, reached, members, ..Testimony::empty() }
    }

    /// Member 1 has heard these votes of members 2 and 3.
    fn heard(votes: [(u64, u64); 2]) -> Testimonies<Types> {
        let mut heard = Testimonies::new();
        for (id, vote) in (1..).zip([(4, 9)].into_iter().chain(votes)) {
            heard.add(id, voted_for(vote));
        }
        heard
    }

    #[test]
    fn voters_must_leave_every_term_that_a_member_which_is_not_asked_may_lead() {
        for (votes, term_min) in
            [([(5, 9), (5, 9)], 6), ([(4, 2), (6, 3)], 7), ([(6, 3), (6, 3)], 0)]
        {
            let heard = heard(votes);
            assert_eq!(
                (heard.term_min(), heard.bound_by_all().is_some()),
                (term_min, term_min == 0)
            );
        }
    }

    #[test]
    fn leader_that_is_elected_after_the_first_answers_is_not_deposed() {
        let mut heard = heard([(5, 9), (5, 9)]);
        heard.add(1, voted_for((6, 1)));
        for id in [2, 3] {
            heard.add(id, voted_for((7, 9)));
        }
        assert_eq!((heard.term_min(), heard.bound_by_all().is_some()), (6, true));
    }
}
