//! openraft on our adapter, and on RocksDB.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::{fmt, io};

use anyhow::{Result, bail};
use futures_util::{Stream, TryStreamExt};
use openraft::errors::{RPCError, ReplicationClosed, StreamingError};
use openraft::network::{RPCOption, RaftNetworkFactory, v2::RaftNetworkV2};
use openraft::raft::{
    AppendEntriesRequest, AppendResult, SnapshotResponse, VoteRequest, VoteResponse,
};
use openraft::storage::{EntryResponder, RaftLogStorage, RaftStateMachine, Snapshot, SnapshotMeta};
use openraft::type_config::alias::{
    LogIdOf, SnapshotMetaOf, SnapshotOf, StoredMembershipOf, VoteOf,
};
use openraft::{
    BasicNode, EntryPayload, Raft, RaftSnapshotBuilder, ServerState, SnapshotPolicy,
    StoredMembership,
};
use parking_lot::Mutex;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tidemark_log::{Bytes, Entry, RealDisk};
use tidemark_log_openraft::{LogStore, Opened, Start};
use tokio::runtime::Runtime;

use super::super::contender::Commit;
use super::rocks_store::RocksStore;

/// Both logs are purged after this many entries.
const ENTRIES_PER_SNAPSHOT: u64 = 20_000;

openraft::declare_raft_types!(pub Types: D = Payload, R = ());

pub fn on_tidemark(dir: &Path, ack_after: super::AckAfter) -> Result<Commit> {
    let (config, runtime_dir) = super::tidemark_config(dir, ack_after)?;
    let Opened::Sound(store) = LogStore::open(Arc::new(RealDisk), config, Start::New)? else {
        bail!("a new store is in doubt");
    };
    // The gate of a new sole voter is open, and has no requests to refuse.
    let settings = store.gate().settings(settings());
    let voter = SoleVoter::start(store, settings)?;
    Ok(Box::new(move |entries| {
        let _owned_until_the_end = &runtime_dir;
        voter.commit(entries)
    }))
}

pub fn on_rocksdb(dir: &Path) -> Result<Commit> {
    let voter = SoleVoter::start(RocksStore::create(dir)?, settings())?;
    Ok(Box::new(move |entries| voter.commit(entries)))
}

fn settings() -> openraft::Config {
    let snapshot_policy = SnapshotPolicy::LogsSinceLast(ENTRIES_PER_SNAPSHOT);
    openraft::Config { snapshot_policy, ..Default::default() }
}

struct SoleVoter {
    raft: Raft<Types, Machine>,
    runtime: Runtime,
}

impl SoleVoter {
    fn start(store: impl RaftLogStorage<Types>, settings: openraft::Config) -> Result<Self> {
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
        let raft = runtime.block_on(async {
            let raft =
                Raft::new(1, Arc::new(settings), NoNetwork, store, Machine::default()).await?;
            raft.initialize(BTreeMap::from([(1, BasicNode::default())])).await?;
            raft.wait(None).state(ServerState::Leader, "a sole voter leads").await?;
            anyhow::Ok(raft)
        })?;
        Ok(Self { raft, runtime })
    }

    fn commit(&self, entries: &[Entry]) -> Result<()> {
        let write = |entry: &Entry| self.raft.client_write(Payload(entry.payload.clone()));
        self.runtime.block_on(futures_util::future::try_join_all(entries.iter().map(write)))?;
        Ok(())
    }
}

impl Drop for SoleVoter {
    fn drop(&mut self) {
        // The measurement is over, so an error here changes nothing.
        let _ = self.runtime.block_on(self.raft.shutdown());
    }
}

/// Bytes that serde treats as one value, and not as a sequence of numbers.
#[derive(Clone, Debug)]
pub struct Payload(Bytes);

impl fmt::Display for Payload {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} bytes", self.0.len())
    }
}

impl Serialize for Payload {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.0)
    }
}

impl<'de> Deserialize<'de> for Payload {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        <&[u8]>::deserialize(deserializer).map(|bytes| Self(Bytes::copy_from_slice(bytes)))
    }
}

/// A state machine that keeps nothing but its position.
#[derive(Clone, Default)]
struct Machine {
    applied: Option<LogIdOf<Types>>,
    members: StoredMembershipOf<Types>,
    snapshot: Arc<Mutex<Option<SnapshotOf<Types, ()>>>>,
}

impl RaftSnapshotBuilder<Types> for Machine {
    type SnapshotData = ();

    async fn build_snapshot(&mut self) -> io::Result<SnapshotOf<Types, ()>> {
        let meta =
            SnapshotMeta { last_log_id: self.applied, last_membership: self.members.clone() };
        Ok(self.snapshot.lock().insert(Snapshot { meta, snapshot: () }).clone())
    }
}

impl RaftStateMachine<Types> for Machine {
    type SnapshotData = ();
    type SnapshotBuilder = Self;

    async fn applied_state(
        &mut self,
    ) -> io::Result<(Option<LogIdOf<Types>>, StoredMembershipOf<Types>)> {
        Ok((self.applied, self.members.clone()))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        while let Some((entry, responder)) = entries.try_next().await? {
            self.applied = Some(entry.log_id);
            if let EntryPayload::Membership(members) = entry.payload {
                self.members = StoredMembership::new(self.applied, members);
            }
            if let Some(responder) = responder {
                responder.send(());
            }
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        self.clone()
    }

    async fn install_snapshot(&mut self, _: &SnapshotMetaOf<Types>, (): ()) -> io::Result<()> {
        unreachable!("a sole voter receives no snapshot")
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<SnapshotOf<Types, ()>>> {
        Ok(self.snapshot.lock().clone())
    }
}

struct NoNetwork;

impl RaftNetworkFactory<Types> for NoNetwork {
    type Network = Self;

    async fn new_client(&mut self, _: u64, _: &BasicNode) -> Self {
        Self
    }
}

impl RaftNetworkV2<Types> for NoNetwork {
    type SnapshotData = ();

    async fn vote(
        &mut self,
        _: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        unreachable!("a sole voter has no peers")
    }

    async fn append_entries(
        &mut self,
        _: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        unreachable!("a sole voter has no peers")
    }

    async fn full_snapshot(
        &mut self,
        _: VoteOf<Types>,
        _: SnapshotOf<Types, ()>,
        _: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        unreachable!("a sole voter has no peers")
    }
}
