//! Implements the methods that have one request and one reply, independently of HTTP/2.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidemark_core::status::{MemberStatus, Role, Status};
use tidemark_core::watch::Feed;
use tidemark_core::{Allowance, CALL_TICKS_MAX, Failure, NewCall, Operation};
use tidemark_etcd::pb;
use tidemark_etcd::pb::alarm_request::AlarmAction;
use tidemark_kv::Request;
use tidemark_replica::{Change, DiskId};
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, watch};

use super::call::Call;
use super::caller::{Caller, encoded};
use super::log_reads::LogReads;
use super::own;
use super::watch_relay::Relay;
use crate::api::backend::Backend;
use crate::config::{Config, RangeCount};
use crate::observe::metrics::Metrics;

/// Clients choose what to send by the server's version, so we give that of the API that we follow.
const API_VERSION: &str = "3.5.0";

/// The state that all connections share.
pub(super) struct Service {
    pub(super) backend: Arc<Backend>,
    pub(super) metrics: Arc<Metrics>,
    /// The recent changes, decoded once for all watchers.
    pub(super) feed: Arc<Feed>,
    /// Watchers that catch up read the log apart from those that follow its end, and cannot hold them up.
    pub(super) old_reads: LogReads,
    pub(super) recent_reads: LogReads,
    pub(super) relay: Relay,
    /// The calls of two backups are served at a time. Each reply takes up to about 3 MiB.
    pub(super) backups: Arc<Semaphore>,
    /// The thread for watches and backups. They read files on threads that it starts for that.
    pub(super) readers: Handle,
    /// Each connection and stream holds a receiver until it ends.
    pub(super) stopping: watch::Sender<bool>,
    /// The deadline of a call that names none.
    call_timeout: Duration,
    tick: Duration,
    /// The thread for every method that need not be quick, which keeps those off the driver's.
    pub(super) aside: Handle,
    /// What a `Range` does about `count` if its caller does not say.
    pub(super) range_count: RangeCount,
    unreserved_reply_bytes: usize,
    client_scheme: &'static str,
    peer_scheme: &'static str,
}

impl Service {
    pub(super) fn new(
        config: &Config,
        backend: Arc<Backend>,
        metrics: Arc<Metrics>,
        readers: Handle,
        aside: Handle,
    ) -> Self {
        let scheme = |tls: bool| if tls { "https" } else { "http" };
        Self {
            backend,
            metrics,
            feed: Arc::new(Feed::new(config.memory_limit_bytes as usize / 128)),
            old_reads: LogReads::default(),
            recent_reads: LogReads::default(),
            relay: Relay::default(),
            backups: Arc::new(Semaphore::new(2 * tidemark_store::REQUESTS_MAX)),
            readers,
            stopping: watch::Sender::new(false),
            call_timeout: config.call_timeout(),
            tick: config.tick(),
            aside,
            range_count: config.range_count,
            unreserved_reply_bytes: config.unreserved_reply_bytes(),
            client_scheme: scheme(config.client_tls.is_some()),
            peer_scheme: scheme(config.peer_tls.is_some()),
        }
    }

    /// Passes a range, a put, a delete or a transaction to the driver, which answers it.
    pub(super) fn submit(
        &self,
        call: Call,
        request: Request,
        connection: u64,
        timeout: Option<Duration>,
    ) {
        if let Err(why) = request.validate() {
            return call.fail(&why.into(), &self.metrics);
        }
        let timeout_ticks = timeout.unwrap_or(self.call_timeout).div_duration_f64(self.tick) as u64;
        self.backend.calls.post(NewCall {
            client: Caller::of(call, connection, !request.is_read_only()),
            connection,
            operation: Operation::Kv(Arc::new(request)),
            allowance: Allowance { costly: false, reply_bytes: self.unreserved_reply_bytes },
            timeout_ticks: timeout_ticks.saturating_add(1),
        });
    }

    /// Returns a revision that covers every write acknowledged so far, by making a linearizable
    /// read.
    pub(super) async fn latest_revision(&self) -> Result<u64, Failure> {
        let key = Bytes::from_static(b"\0");
        let read = pb::RangeRequest { key, count_only: true, ..Default::default() };
        let reply = self.backend.call(Operation::Kv(Arc::new(Request::Range(read)))).await?;
        Ok(encoded(reply)?.revision.cast_unsigned())
    }

    pub(super) fn status(&self) -> pb::StatusResponse {
        let status = self.backend.status.latest();
        // These are etcd's words, which scripts look for.
        let alarms = alarmed(&status).map(|id| format!("memberID:{id} alarm:NOSPACE "));
        let errors = status.waiting.iter().cloned().chain(alarms).collect();
        pb::StatusResponse {
            header: Some(header(&status)),
            version: API_VERSION.to_owned(),
            db_size: (status.state_bytes + status.state_unwritten_bytes).cast_signed(),
            db_size_in_use: (status.state_bytes + status.state_unwritten_bytes).cast_signed(),
            leader: status.leader.unwrap_or(0),
            raft_index: status.committed_index,
            raft_term: status.term,
            raft_applied_index: status.applied_index,
            is_learner: matches!(status.role, Role::Learner | Role::Joining),
            errors,
        }
    }

    pub(super) fn own_status(&self) -> own::StatusReply {
        own::StatusReply { json: self.backend.status.latest().to_json().into() }
    }

    pub(super) async fn init(&self, request: own::InitRequest) -> Result<own::InitReply, Failure> {
        if request.token == 0 {
            return Err(Failure::Invalid("the token of an init cannot be zero".to_owned()));
        }
        let now = std::time::UNIX_EPOCH.elapsed().unwrap_or_default();
        let unused_index = tidemark_log::Index(now.as_micros() as u64);
        let token = tidemark_replica::InitToken(request.token);
        let request =
            tidemark_replica::InitRequest { token, unused_index, from_seed: request.from_seed };
        match self.backend.admin(Operation::Init(request)).await {
            Ok(_) => Ok(own::InitReply { waiting: None }),
            Err(Failure::Unavailable(why)) => Ok(own::InitReply { waiting: Some(why) }),
            Err(failure) => Err(failure),
        }
    }

    /// Lists the members whose disks are nearly full. An alarm ends by itself once there is room,
    /// and not before, so a request to disarm succeeds and disarms nothing.
    pub(super) fn alarm(&self, request: pb::AlarmRequest) -> Result<pb::AlarmResponse, Failure> {
        let status = self.backend.status.latest();
        let alarm = |member_id| pb::AlarmMember { member_id, alarm: pb::AlarmType::Nospace.into() };
        let alarms = match request.action() {
            AlarmAction::Get if request.alarm() != pb::AlarmType::Corrupt => {
                alarmed(&status).map(alarm).collect()
            }
            AlarmAction::Get | AlarmAction::Deactivate => Vec::new(),
            AlarmAction::Activate => {
                return Err(Failure::NotServed("alarms cannot be raised".to_owned()));
            }
        };
        Ok(pb::AlarmResponse { header: Some(header(&status)), alarms })
    }

    pub(super) async fn move_leader(
        &self,
        request: pb::MoveLeaderRequest,
    ) -> Result<pb::MoveLeaderResponse, Failure> {
        self.backend.admin(Operation::MoveLeader(DiskId(request.target_id))).await?;
        Ok(pb::MoveLeaderResponse { header: Some(self.header()) })
    }

    pub(super) async fn member_list(
        &self,
        request: pb::MemberListRequest,
    ) -> Result<pb::MemberListResponse, Failure> {
        if request.linearizable || !self.backend.status.has_replayed() {
            let revision = self.latest_revision().await?;
            self.await_status_at(revision).await?;
        }
        let members = self.members(&MemberStatus::list(&self.backend.status.membership()));
        if members.is_empty() {
            return Err(Failure::Unavailable("this node has not joined a cluster yet".to_owned()));
        }
        Ok(pb::MemberListResponse { header: Some(self.header()), members })
    }

    /// Waits until the published status covers `revision`. The status is published once a tick, and
    /// the leader may have served the read that returned that revision.
    async fn await_status_at(&self, revision: u64) -> Result<(), Failure> {
        for _ in 0..CALL_TICKS_MAX {
            if self.backend.status.latest().applied_index >= revision {
                return Ok(());
            }
            tokio::time::sleep(self.tick).await;
        }
        Err(Failure::Unavailable("this node has not caught up yet".to_owned()))
    }

    pub(super) async fn member_add(
        &self,
        request: pb::MemberAddRequest,
    ) -> Result<pb::MemberAddResponse, Failure> {
        let [url] = request.peer_urls.as_slice() else {
            return Err(Failure::Invalid("give exactly one peer URL".to_owned()));
        };
        let peer_address: crate::config::Address = url.parse().map_err(Failure::Invalid)?;
        if peer_address.is_unspecified() || peer_address.port == 0 {
            return Err(Failure::Invalid(format!("nobody can dial {peer_address}")));
        }
        let address = peer_address.to_string();
        let add = Change::Add { peer_address: address.clone(), learner: request.is_learner };
        let members = self.backend.admin(Operation::Change(add)).await?;
        let added =
            members.iter().find(|member| member.peer_address == address).ok_or_else(|| {
                Failure::OutcomeUnknown("the new member is not in this node's list".to_owned())
            })?;
        Ok(pb::MemberAddResponse {
            header: Some(self.header()),
            member: Some(self.member(added)),
            members: self.members(&members),
        })
    }

    pub(super) async fn member_promote(
        &self,
        request: pb::MemberPromoteRequest,
    ) -> Result<pb::MemberPromoteResponse, Failure> {
        let promote = Operation::Change(Change::Promote(DiskId(request.id)));
        let members = self.members(&self.backend.admin(promote).await?);
        Ok(pb::MemberPromoteResponse { header: Some(self.header()), members })
    }

    pub(super) async fn member_remove(
        &self,
        request: pb::MemberRemoveRequest,
    ) -> Result<pb::MemberRemoveResponse, Failure> {
        let remove = Operation::Change(Change::Remove(DiskId(request.id)));
        let members = self.members(&self.backend.admin(remove).await?);
        Ok(pb::MemberRemoveResponse { header: Some(self.header()), members })
    }

    fn header(&self) -> pb::ResponseHeader {
        header(&self.backend.status.latest())
    }

    fn members(&self, members: &[MemberStatus]) -> Vec<pb::Member> {
        members.iter().map(|member| self.member(member)).collect()
    }

    fn member(&self, member: &MemberStatus) -> pb::Member {
        let urls = |scheme, address: &str| {
            (!address.is_empty()).then(|| format!("{scheme}://{address}")).into_iter().collect()
        };
        pb::Member {
            id: member.id,
            name: member.name.clone(),
            peer_urls: urls(self.peer_scheme, &member.peer_address),
            client_urls: urls(self.client_scheme, &member.client_address),
            is_learner: member.learner,
        }
    }
}

/// The ids of the members that have raised the `NOSPACE` alarm.
fn alarmed(status: &Status) -> impl Iterator<Item = u64> {
    status.members.iter().filter(|member| member.nospace_alarm).map(|member| member.id)
}

/// The header of a reply that shows this node's applied state.
pub(super) fn header(status: &Status) -> pb::ResponseHeader {
    pb::ResponseHeader {
        cluster_id: status.cluster_id,
        member_id: status.member_id,
        revision: status.applied_index.cast_signed(),
        raft_term: status.term,
    }
}

/// The error for a method that Tidemark does not have, with what to use instead.
pub(super) fn not_served(path: &str) -> Failure {
    let (service, method) = path.rsplit_once('/').unwrap_or_default();
    let why = match (service.trim_start_matches("/etcdserverpb."), method) {
        ("Lease", _) => "leases are not served",
        ("Auth", _) => "users and roles are not served: use client certificates",
        ("KV", "Compact") => "Compact is not served: only the current revision is kept anyway",
        ("Cluster", "MemberUpdate") => "MemberUpdate is not served: remove the member and add it",
        ("Maintenance", "Snapshot") => "Snapshot is not served: use `tidemark backup`",
        ("Maintenance", "Defragment") => "Defragment is not served: space is reclaimed unasked",
        ("Maintenance", "Hash" | "HashKV") => {
            "hashes are not served: members compare theirs unasked"
        }
        (service, _) if service.starts_with("/v3") => {
            "locks and elections need leases, which are not served"
        }
        _ => "this method is not served: see docs/etcd-api.md",
    };
    Failure::NotServed(why.to_owned())
}
