//! Everything that the API server needs from the rest of the node.

pub(crate) mod logged_policy;
pub(crate) mod snapshots;
pub(crate) mod users;

use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use prost::Message;
use tidemark_core::status::MemberStatus;
use tidemark_core::{Allowance, Answer, Failure, NewCall, Operation, Reply};
use tidemark_etcd::pb;
use tidemark_kv::auth::{Policy, Principal};
use tidemark_kv::users::GetStatus;
use tidemark_kv::{ChangeStandbys, Command, Refusal, Request};
use tidemark_log::Reader;
use tidemark_replica::{WatchLimit, WatchRefusal};
use tidemark_scheduler::Scheduler;
use tidemark_store::Store;
use tokio::sync::{oneshot, watch};

use crate::api::backend::logged_policy::LoggedPolicy;
use crate::api::backend::snapshots::Snapshots;
use crate::api::backend::users::{Users, UsersMark};
use crate::api::call::audit;
use crate::api::call::caller::{Caller, Terms, encoded, mismatched_reply};
use crate::api::call::requester::Requester;
use crate::mailbox::Mailbox;
use crate::observe::shared_status::SharedStatus;
use crate::peer::Handshake;
use crate::promotion::desk::Desk;

/// The node as the API server sees it.
///
/// Requests go to the driver as messages. Watches and backups read the log and the state directly.
/// The futures never block, and are dropped if the client leaves.
pub(crate) struct Backend {
    /// Takes calls to the driver.
    pub calls: Mailbox<NewCall<Caller>>,
    pub status: Arc<SharedStatus>,
    /// The index that the state has applied. It says nothing about what the log holds there.
    pub applied: watch::Receiver<u64>,
    /// How far watchers may read the log, or why they may not read it.
    pub watch_limit: watch::Receiver<Result<WatchLimit, WatchRefusal>>,
    pub log: Reader,
    pub handshake: Handshake,
    pub store: Arc<Store>,
    /// Limits backups, and watchers that read old entries.
    pub scheduler: Scheduler,
    pub snapshots: Snapshots,
    pub users_mark: UsersMark,
    pub logged_policy: LoggedPolicy,
    pub promotion: Desk,
}

impl Backend {
    /// Ask this, and not the store's policy, before serving anybody because users are off.
    pub fn users(&self) -> Users {
        let trails_leader = !self.status.has_replayed() && self.status.has_leader();
        Users::judge(&self.store.policy(), &self.users_mark, trails_leader)
    }

    /// Whether users are on, and this node does not know `principal` as one. It only advises.
    pub fn is_stranger(&self, principal: &Principal) -> bool {
        let policy = self.store.policy();
        if !policy.is_on() {
            return self.users_mark.is_set();
        }
        !policy.identify(principal).is_ok_and(|it| it.is_root() || it.is_user())
    }

    /// The latest policy that this node has known, also before a restart. It is for when no majority answers.
    pub async fn last_known_policy(&self) -> Result<Policy, Failure> {
        if self.status.has_replayed() {
            return Ok(self.store.policy());
        }
        self.logged_policy.read(&self.store, &self.log).await
    }

    pub async fn maintain_users_mark(self: Arc<Self>, data_dir: PathBuf) {
        self.users_mark.maintain(data_dir, || self.are_users_on()).await;
    }

    /// Only a node that has caught up may conclude from its own state that they are off.
    async fn are_users_on(&self) -> Option<bool> {
        let (is_ready, policy) = (self.status.is_ready(), self.store.policy());
        if policy.is_readable() && (policy.is_on() || is_ready) {
            return Some(policy.is_on());
        }
        let node = Self::itself().as_principal(Principal::operator().confirmed());
        let read =
            self.command::<pb::AuthStatusResponse>(&node, Command::GetAuthStatus(GetStatus {}));
        Some(self.status.has_leader().then_some(read)?.await.ok()?.0.enabled)
    }

    /// Changes the cluster, and returns its members once the change has taken effect.
    pub async fn admin(
        &self,
        who: &Requester,
        change: Operation,
    ) -> Result<Vec<MemberStatus>, Failure> {
        let Reply::Members(membership) = self.operate(who, change).await? else {
            return Err(mismatched_reply());
        };
        self.status.note_membership(&membership);
        Ok(MemberStatus::list(&membership))
    }

    /// Makes an operator's call, whose rights its handler has checked, and logs it.
    pub async fn operate(&self, who: &Requester, operation: Operation) -> Answer {
        let what = format!("{operation:?}");
        let answer =
            self.post_for(who, Self::itself().connection(), operation, Terms::default()).await;
        audit::note_change(who, what, &answer);
        answer
    }

    /// The node when it acts on its own behalf. It has every right, and all its calls count as one connection.
    pub fn itself() -> Requester {
        Requester::new(Principal::operator(), u64::MAX, None)
    }

    /// Runs a command as `requester`, and returns its answer with the revision of that.
    pub async fn command<A: Message + Default>(
        &self,
        requester: &Requester,
        command: Command,
    ) -> Result<(A, i64), Failure> {
        let reply = encoded(self.call_for(requester, Request::Command(command)).await?)?;
        Ok((reply.decode_body().ok_or_else(mismatched_reply)?, reply.revision))
    }

    /// Returns a revision that covers every write acknowledged so far, by making a linearizable
    /// read. Its range is empty, since a read of any key may be refused.
    pub async fn latest_revision(&self) -> Result<u64, Failure> {
        self.latest_revision_for(Self::itself().connection()).await
    }

    /// The same, within the share of that connection.
    pub async fn latest_revision_for(&self, connection: u64) -> Result<u64, Failure> {
        let [key, range_end] = [b"\x01"; 2].map(|it| Bytes::from_static(it));
        let read = pb::RangeRequest { key, range_end, count_only: true, ..Default::default() };
        let reply = self
            .call_for(
                &Requester::new(Principal::operator(), connection, None),
                Request::Range(read),
            )
            .await?;
        Ok(encoded(reply)?.revision.cast_unsigned())
    }

    /// Makes a request with the rights of `requester`, and within the share of its connection.
    pub async fn call_for(&self, requester: &Requester, request: Request) -> Answer {
        self.call_on(Terms::default(), requester, request).await
    }

    pub async fn call_on(&self, terms: Terms, requester: &Requester, request: Request) -> Answer {
        self.check(requester.principal(), &request)?;
        let operation = self.operation(requester.principal().clone(), request);
        self.post_for(requester, requester.connection(), operation, terms).await
    }

    /// Posts an operation. A write is dropped once `who` has given up its call, unless it has been sent by then.
    ///
    /// A read is not, or a caller could keep the node from asking a majority about its rights.
    async fn post_for(
        &self,
        who: &Requester,
        connection: u64,
        operation: Operation,
        terms: Terms,
    ) -> Answer {
        let Some(patience) = who.patience().filter(|_| !operation.is_read()) else {
            return self.post(connection, operation, terms).await;
        };
        let ticks = patience.ticks_left().ok_or(Refusal::Cancelled)?;
        let terms = Terms { given_up: Some(patience.given_up()), ..terms };
        self.post_within(ticks, connection, operation, terms).await
    }

    /// Makes one attempt at a call that a standby has passed on. That has found out who made it, and logs it.
    pub async fn relay(
        &self,
        connection: u64,
        operation: Operation,
        allowance: Allowance,
    ) -> Answer {
        let operation = match operation {
            Operation::Kv(request) => {
                self.check(request.principal(), &request)?;
                Operation::of(Arc::unwrap_or_clone(request))
            }
            operation => operation,
        };
        self.post(connection, operation, Terms { allowance, is_relayed: true, ..Terms::default() })
            .await
    }

    /// Makes the checks that are due before a request goes to the driver.
    pub fn check(&self, principal: &Principal, request: &Request) -> Result<(), Failure> {
        request.validate()?;
        request.check_version(|| self.status.version()).map_err(|refusal| {
            match self.status.membership().cluster {
                Some(_) => refusal.into(),
                None => Failure::Unavailable("this node has yet to find its cluster".to_owned()),
            }
        })?;
        if let Request::Command(Command::ChangeStandbys(change)) = request.body() {
            self.check_standby_keys(change)?;
        }
        if self.store.differing_rows() > 0 {
            let view = self.store.view();
            request
                .check_rows_agree((&self.store.policy(), principal), |it| view.differs_in(it))?;
        }
        Ok(())
    }

    /// A standby has no roster, and leaves this to the member that it passes the call to.
    fn check_standby_keys(&self, change: &ChangeStandbys) -> Result<(), Failure> {
        let Handshake { name, tls, roster, .. } = &self.handshake;
        let roster = roster.borrow().clone();
        if roster.would_shut_out_member(change, (name, tls.own_certificate())) {
            let why = "a member's certificate has that key or that name, and the others would refuse it. Give the standby \
                       a key and a name of its own, or add --shared-key";
            return Err(Failure::Rejected(why.to_owned()));
        }
        Ok(())
    }

    /// The form in which the driver takes a validated request of `principal`.
    pub fn operation(&self, mut principal: Principal, request: Request) -> Operation {
        if principal.is_application() && request.is_serializable() && self.users() != Users::Off {
            principal = principal.confirmed();
        }
        Operation::of(request.by(principal))
    }

    /// Hands an operation to the driver. It checks no right, and logs nothing.
    pub async fn post(&self, connection: u64, operation: Operation, terms: Terms) -> Answer {
        self.post_within(u64::MAX, connection, operation, terms).await
    }

    async fn post_within(
        &self,
        timeout_ticks: u64,
        connection: u64,
        operation: Operation,
        terms: Terms,
    ) -> Answer {
        // A write that the driver has received may commit even though it is never answered.
        let failure =
            if operation.is_read() { Failure::Unavailable } else { Failure::OutcomeUnknown };
        let (answer, answered) = oneshot::channel();
        self.calls.post(NewCall {
            allowance: terms.allowance,
            client: Caller::Task(answer, terms),
            connection,
            operation,
            timeout_ticks,
        });
        answered.await.unwrap_or_else(|_| Err(failure("this node is shutting down".to_owned())))
    }
}
