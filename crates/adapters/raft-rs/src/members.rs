//! Says who must agree, if one member's disk [may have gone back in time](crate::unconfirmed).

use std::collections::BTreeSet;

use raft::Raft;
use raft::eraftpb::{ConfChangeType, ConfState};

use crate::Store;

/// The membership that a node has applied, and the one that its log leads to.
pub(crate) struct Members {
    applied: ConfState,
    /// The voters after a change that is in the log and has not been applied. Without one, it is empty.
    next_voters: Vec<u64>,
}

impl Members {
    pub fn of(raft: &Raft<Store>) -> Self {
        let (applied, mut next_voters) = (raft.prs().conf().to_conf_state(), Vec::new());
        let (at, log) = (raft.store().record.last_change, &raft.raft_log);
        if at.index.0 > log.applied && log.match_term(at.index.0, at.term.0) {
            next_voters.clone_from(&applied.voters);
            for change in &raft.store().last_change.changes {
                next_voters.retain(|id| *id != change.node_id);
                let is_voter = change.get_change_type() == ConfChangeType::AddNode;
                next_voters.extend(is_voter.then_some(change.node_id));
            }
        }
        Self { applied, next_voters }
    }

    fn groups(&self) -> [&Vec<u64>; 3] {
        [&self.applied.voters, &self.applied.voters_outgoing, &self.next_voters]
    }

    /// Whoever votes in either membership.
    pub fn voters(&self) -> BTreeSet<u64> {
        self.groups().into_iter().flatten().copied().collect()
    }

    /// Those of them whom raft-rs does not ask for a vote.
    pub fn future_voters(&self) -> impl Iterator<Item = u64> {
        let [voters, outgoing, next] = self.groups();
        next.iter().copied().filter(|id| !voters.contains(id) && !outgoing.contains(id))
    }

    /// Whether raft-rs would let `id` elect itself.
    pub fn is_sole_voter(&self, id: u64) -> bool {
        self.applied.voters.contains(&id) && self.is_majority(&[id].into())
    }

    /// Whether an election may come to need a member that does not know itself as a voter.
    pub fn may_need_a_learner(&self) -> bool {
        !self.next_voters.is_empty()
    }

    /// Whether raft-rs would be content with the members that have `agreed`.
    pub fn is_majority(&self, agreed: &BTreeSet<u64>) -> bool {
        self.groups()[..2].iter().all(|voters| {
            voters.is_empty()
                || voters.iter().filter(|id| agreed.contains(id)).count() > voters.len() / 2
        })
    }

    /// Whether the members that have `agreed` share a voter other than `suspect` with every majority, or
    /// there is no other to ask. That takes three of three, three of four, or four of five.
    ///
    /// A and B commit entry 10, and B boots on a snapshot from before it. If B and C were enough, they
    /// would elect a leader without that entry. It is the same if C has yet to learn that A's promotion
    /// has committed, so the next membership counts too.
    pub fn is_enough(&self, agreed: &BTreeSet<u64>, suspect: u64) -> bool {
        self.groups().into_iter().all(|voters| {
            let absent = voters.iter().filter(|id| !agreed.contains(id)).count();
            absent == 0 || absent + usize::from(voters.contains(&suspect)) <= voters.len() / 2
        })
    }
}
