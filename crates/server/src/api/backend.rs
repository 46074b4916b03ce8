//! What the client-facing front needs of the node behind it.

use std::sync::Arc;

use tidemark_core::status::{MemberStatus, Status};
use tidemark_core::{Allowance, Failure, Reply};
use tidemark_etcd::pb::ResponseHeader;
use tidemark_kv::{Cancellation, Request};
use tidemark_log::Reader;
use tidemark_replica::{WatchLimit, WatchRefusal};
use tidemark_store::Store;
use tokio::sync::{OwnedSemaphorePermit, watch};

use crate::config::Address;
use crate::workers::throttle::IoThrottle;

/// The node, as the front sees it.
///
/// The futures run on the front's threads, so they must not block, and are dropped when a client
/// goes away. Each ends in bounded time: timeouts and admission control are the backend's.
pub trait Backend: Send + Sync + 'static {
    /// Makes one attempt at a request that has passed [`Request::validate`].
    fn kv(
        &self,
        request: Arc<Request>,
        attempt: Attempt,
    ) -> impl Future<Output = Result<Reply, Failure>> + Send;

    /// The header of a reply from this node that shows `revision`.
    fn header(&self, revision: i64) -> ResponseHeader;

    /// Changes the cluster, and returns its members once the change has taken effect.
    fn admin(
        &self,
        admin: Admin,
    ) -> impl Future<Output = Result<Vec<MemberStatus>, Failure>> + Send;

    /// A recent view of this node. It waits for nothing, a majority least of all.
    fn status(&self) -> Status;

    /// The index that the state has applied. It says nothing about what the log holds there.
    fn applied(&self) -> watch::Receiver<u64>;

    /// How far watchers may read the log, or why they may not.
    fn watch_limit(&self) -> watch::Receiver<Result<WatchLimit, WatchRefusal>>;

    /// The log, which is the change feed.
    fn log(&self) -> &Reader;

    /// The state, for backups.
    fn store(&self) -> &Arc<Store>;

    /// The budget that backups, and watchers of old entries, share with other background work.
    fn throttle(&self) -> &IoThrottle;
}

/// The terms on which one attempt at a call is made. The default is for the node's own small reads.
#[derive(Debug, Default)]
pub struct Attempt {
    /// What the attempt may use.
    pub allowance: Allowance,
    /// Set once nobody waits for the call.
    pub cancellation: Cancellation,
    /// The call's part of its connection's share. The backend holds it until the work has ended.
    pub turn: Option<Arc<OwnedSemaphorePermit>>,
    /// How much of that share the connection's other calls hold. A small call is one unit.
    pub other_units: usize,
}

/// A change to the cluster itself.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Admin {
    /// Creates a cluster with this id. It has to be repeated while it fails as unavailable.
    Init(u64),
    /// Adds a member, which is then started with `--join`.
    AddMember {
        /// Where the others will dial it.
        peer_address: Address,
        /// It does not vote until it is promoted.
        learner: bool,
    },
    /// Gives a learner a vote.
    Promote(u64),
    /// Removes a member.
    Remove(u64),
    /// Makes a member the leader.
    MoveLeader(u64),
}
