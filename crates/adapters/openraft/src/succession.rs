//! What a member that has accepted a loss needs for its [claim](tidemark_log_member::Claim).

use std::collections::BTreeMap;

use openraft::membership::RaftMembership;
use openraft::storage::{RaftLogStorage, RaftStateMachine};
use openraft::vote::RaftLeaderId;
use openraft::{RaftTypeConfig, StorageHelper};
use serde::{Deserialize, Serialize};

use crate::term::term_of_leader;

/// What a member knew of its old cluster when it accepted a loss.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(bound = "")]
pub(crate) struct Succession<C: RaftTypeConfig> {
    old_leader: Option<C::LeaderId>,
    old_nodes: BTreeMap<C::NodeId, C::Node>,
}

impl<C: RaftTypeConfig> Succession<C> {
    /// A membership that cannot be read must not prevent a recovery, so `old_leader` may be the only member known.
    pub async fn read(
        store: &mut impl RaftLogStorage<C>,
        machine: &mut impl RaftStateMachine<C>,
        old_leader: Option<C::LeaderId>,
    ) -> Self {
        let mut old_nodes = BTreeMap::new();
        let state = StorageHelper::new(store, machine).get_membership().await.ok();
        // A machine in memory may not have loaded its snapshot yet.
        let snapshot = machine.get_current_snapshot().await.ok().flatten();
        let known = state.iter().map(|it| &**it.effective());
        let known = known.chain(snapshot.iter().map(|it| &it.meta.last_membership));
        if let Some(newest) = known.max_by_key(|it| it.log_id()) {
            let members = newest.membership();
            let node = |id: C::NodeId| members.get_node(&id).map(|it| (id, it.node.clone()));
            old_nodes.extend(members.node_ids().filter_map(node));
        }
        Self { old_leader, old_nodes }
    }

    pub fn old_members(&self) -> BTreeMap<C::NodeId, Option<C::Node>> {
        let leader = self.old_leader.iter().map(|it| (it.node_id().clone(), None));
        let nodes = self.old_nodes.iter().map(|(id, node)| (id.clone(), Some(node.clone())));
        leader.chain(nodes).collect()
    }

    pub fn old_term(&self) -> u64 {
        term_of_leader::<C>(self.old_leader.as_ref())
    }
}
