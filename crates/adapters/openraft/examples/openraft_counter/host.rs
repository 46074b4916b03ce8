//! Starting a member, and a network within the process. The host's duties are marked.

use std::collections::BTreeMap;
use std::error::Error;
use std::sync::Arc;
use std::time::Duration;

use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::{RPCOption, RaftNetworkFactory, v2::RaftNetworkV2};
use openraft::raft::{
    AppendEntriesRequest, AppendResult, SnapshotResponse, VoteRequest, VoteResponse,
};
use openraft::type_config::alias::{SnapshotOf, VoteOf};
use openraft::{BasicNode, ChangeMembers, Membership, SnapshotPolicy};
use parking_lot::Mutex;
use tidemark_log::Disk;
use tidemark_log_openraft::{Config, Doubt, Gate, LogStore, Opened, Question, Start, Testimony};

use crate::machine::{Machine, Types};

const RETRY_PAUSE: Duration = Duration::from_millis(20);

pub type Raft = openraft::Raft<Types, Machine>;

#[derive(Clone)]
pub struct Member {
    pub raft: Raft,
    pub gate: Gate<Types>,
    pub doubt: Option<Doubt<Types>>,
}

#[derive(Clone, Default)]
pub struct Cluster(Arc<Mutex<BTreeMap<u64, Member>>>);

impl Cluster {
    pub async fn start(
        &self,
        id: u64,
        (disk, config): (Arc<dyn Disk>, Config),
        start: Start,
    ) -> Result<Member, Box<dyn Error>> {
        let mut machine = Machine::default();
        let opened = if start == Start::AcceptLoss {
            let alone = Membership::new_with_defaults(vec![[id].into()], []);
            Opened::Sound(LogStore::accept_loss(id, disk, config, alone, &mut machine).await?)
        } else {
            LogStore::open_as(id, disk, config, start)?
        };
        let (store, doubt) = match opened {
            Opened::Sound(store) => (store, None),
            Opened::InDoubt(store, doubt) => (store, Some(doubt)),
        };
        // Duty 1: leave it to the gate when to campaign.
        let gate = store.gate();
        let settings =
            openraft::Config { snapshot_policy: SnapshotPolicy::Never, ..Default::default() };
        let raft =
            Raft::new(id, Arc::new(gate.settings(settings)), self.clone(), store, machine).await?;
        let cluster = self.clone();
        tokio::spawn(
            gate.clone().run(raft.clone(), move |id, _, question| {
                Link(cluster.clone(), id).testify(question)
            }),
        );
        let member = Member { raft, gate, doubt };
        member.doubt.as_ref().inspect(|doubt| eprintln!("member {id}: {doubt}"));
        // Duty 4: tell the operator what the member waits for.
        member.gate.awaited().inspect(|awaited| eprintln!("member {id}: {awaited}"));
        self.0.lock().insert(id, member.clone());
        Ok(member)
    }

    pub async fn stop(&self, id: u64) -> Result<(), Box<dyn Error>> {
        let member = self.0.lock().remove(&id).ok_or("no such member")?;
        Ok(member.raft.shutdown().await?)
    }

    /// Waits until some member believes that it leads.
    pub async fn leader(&self) -> Raft {
        loop {
            let leader = self.0.lock().values().find(|member| member.raft.is_leader()).cloned();
            match leader {
                Some(member) => return member.raft,
                None => tokio::time::sleep(RETRY_PAUSE).await,
            }
        }
    }

    /// Changes the membership, and tries again if leadership moves in the middle.
    pub async fn change(&self, change: ChangeMembers<u64, BasicNode>) {
        while self.leader().await.change_membership(change.clone(), false).await.is_err() {
            tokio::time::sleep(RETRY_PAUSE).await;
        }
    }

    /// Replaces a member whose disk is lost by one that has been started under a new id.
    pub async fn replace(&self, lost: u64, new: u64) {
        self.change(ChangeMembers::RemoveVoters([lost].into())).await;
        self.change(ChangeMembers::AddNodes([(new, BasicNode::default())].into())).await;
        self.change(ChangeMembers::AddVoterIds([new].into())).await;
    }

    /// Adds `number` through whichever member leads, and returns the sum. If leadership moves in
    /// the middle, it may be added twice: a real client would send a request id.
    pub async fn add(&self, number: u64) -> u64 {
        loop {
            let members: Vec<Member> = self.0.lock().values().cloned().collect();
            for member in members {
                if let Ok(response) = member.raft.client_write(number).await {
                    return response.data;
                }
            }
            tokio::time::sleep(RETRY_PAUSE).await;
        }
    }
}

pub struct Link(Cluster, u64);

impl Link {
    /// Duty 2: let the gates ask each other.
    async fn testify(self, question: Question) -> Option<Testimony<Types>> {
        let Member { raft, gate, .. } = self.member(|_| true).ok()?;
        gate.testify(&raft, question).await.ok()
    }

    /// Duty 3: pass on only what the recipient's gate `admits`. That goes for `pre_vote` and `transfer_leader` too.
    fn member(
        &self,
        admits: impl FnOnce(&Gate<Types>) -> bool,
    ) -> Result<Member, Unreachable<Types>> {
        let member = self.0.0.lock().get(&self.1).cloned();
        member.filter(|it| admits(&it.gate)).ok_or_else(|| Unreachable::from_string("unavailable"))
    }
}

impl RaftNetworkFactory<Types> for Cluster {
    type Network = Link;

    async fn new_client(&mut self, target: u64, _: &BasicNode) -> Link {
        Link(self.clone(), target)
    }
}

impl RaftNetworkV2<Types> for Link {
    type SnapshotData = u64;

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        let raft = self.member(|gate| gate.admits_candidate(&request))?.raft;
        Ok(raft.vote(request).await.map_err(Unreachable::from_string)?)
    }

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        let raft = self.member(|gate| gate.admits_append(&request))?.raft;
        Ok(raft.append_entries(request).await.map_err(Unreachable::from_string)?)
    }

    async fn full_snapshot(
        &mut self,
        vote: VoteOf<Types>,
        snapshot: SnapshotOf<Types, u64>,
        _: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        let gate = self.member(|_| true)?.gate;
        let ask = |id, _, question| Link(self.0.clone(), id).testify(question);
        let is_admitted = gate.admits_snapshot(&vote, &snapshot.meta, ask).await;
        let raft = self.member(|_| is_admitted)?.raft;
        let installed = raft.install_full_snapshot(vote, snapshot).await;
        Ok(installed.map_err(Unreachable::from_string)?)
    }
}
