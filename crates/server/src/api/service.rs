//! What the gRPC services share: the way to the driver, and the state of watches and backups.

pub(in crate::api) mod long_range;
mod reads;
pub(in crate::api) mod renewals;

use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::time::Duration;

use tidemark_core::{Allowance, NewCall, Operation, SharedReads};
use tidemark_etcd::pb;
use tidemark_kv::auth::Principal;
use tidemark_kv::{Record, Request};
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, watch};

use super::budget::{Budget, Pool};
use super::call::Responder;
use super::watch_hub::WatchHub;
use crate::api::archive_owner::ArchiveOwner;
use crate::api::backend::Backend;
use crate::api::call::audit;
use crate::api::call::caller::Caller;
use crate::api::login::passwords::Passwords;
use crate::api::placement::Placement;
use crate::api::service::long_range::LongRanges;
use crate::api::service::reads::Reads;
use crate::api::service::renewals::Renewals;
use crate::config::Config;
use crate::observe::metrics::Metrics;
use crate::observe::slow_log::Subject;
use crate::observe::state_gauges::StateGauges;

/// The calls of two slow backups are served at a time, if there is memory for them.
const BACKUP_CALLS_MAX: usize = 2 * tidemark_store::REQUESTS_MAX;
/// About the most that one reply to a backup takes. Most take a third of it.
const BACKUP_REPLY_BYTES_MAX: usize = 3 << 20;

/// The state that all connections share.
pub(super) struct Service {
    pub(super) backend: Arc<Backend>,
    pub(super) metrics: Arc<Metrics>,
    pub(super) budget: Arc<Budget>,
    state_gauges: StateGauges,
    pub(super) archive_owner: ArchiveOwner,
    pub(super) watches: Arc<WatchHub>,
    reads: Reads,
    long_ranges: Arc<LongRanges>,
    pub(super) renewals: Renewals,
    pub(super) passwords: Passwords,
    /// The token of the last `Init` that found this node without a cluster, or zero.
    pub(super) logged_init_token: AtomicU32,
    /// The turns of backups' calls. Their replies cannot be refused, so all of them must fit the budget.
    pub(super) backups: Arc<Semaphore>,
    /// One `HashKV` reads the state at a time.
    pub(super) hashing: Semaphore,
    /// The thread for watches and backups. They read files on threads that it starts for that.
    pub(super) readers: Handle,
    /// Each connection and stream holds a receiver until it ends.
    pub(super) stopping: watch::Sender<bool>,
    /// Each call that may have a key in the queue of a lock holds a receiver.
    pub(super) contenders: watch::Sender<()>,
    /// A connection that has been told to end holds a receiver for as long as it has calls to finish.
    pub(super) finishing: watch::Sender<()>,
    /// The deadline of a call that names none.
    pub(super) call_timeout: Duration,
    pub(super) tick: Duration,
    /// The thread for every method that need not be quick, which keeps those off the driver's.
    pub(super) aside: Handle,
    unreserved_reply_bytes: usize,
    pub(super) client_scheme: &'static str,
    pub(super) peer_scheme: &'static str,
}

impl Service {
    pub(super) fn new(
        config: &Config,
        backend: Arc<Backend>,
        metrics: Arc<Metrics>,
        placement: &Placement,
        (readers, aside): (Handle, Handle),
    ) -> Self {
        let scheme = |tls: bool| if tls { "https" } else { "http" };
        let budget = Budget::new(config.memory_limit_bytes as usize);
        aside.spawn(Arc::clone(&budget).evict_the_stalled());
        let backup_calls =
            (budget.limit_bytes(Pool::Calls) / BACKUP_REPLY_BYTES_MAX).min(BACKUP_CALLS_MAX);
        aside.spawn(crate::api::login::verifiers::replace_hashes(Arc::clone(&backend)));
        aside.spawn(Arc::clone(&backend).maintain_users_mark(config.data_dir.clone()));
        Self {
            budget,
            state_gauges: StateGauges::default(),
            archive_owner: ArchiveOwner::new(config),
            logged_init_token: 0.into(),
            passwords: Passwords::start(&aside),
            renewals: Renewals::start(Arc::clone(&backend), &aside),
            watches: WatchHub::start(
                Arc::clone(&backend),
                config.memory_limit_bytes as usize / 64,
                &readers,
            ),
            reads: Reads::start(placement, config.tick(), &backend, &metrics),
            long_ranges: LongRanges::new(Arc::clone(&backend), readers.clone()),
            backend,
            metrics,
            backups: Arc::new(Semaphore::new(backup_calls)),
            hashing: Semaphore::new(1),
            readers,
            stopping: watch::Sender::new(false),
            contenders: watch::Sender::new(()),
            finishing: watch::Sender::new(()),
            call_timeout: config.call_timeout(),
            tick: config.tick(),
            aside,
            unreserved_reply_bytes: config.unreserved_reply_bytes(),
            client_scheme: scheme(config.client_tls.is_some()),
            peer_scheme: scheme(config.peer_tls.is_some()),
        }
    }

    /// Has a range, a put, a delete or a transaction answered.
    pub(super) fn submit(&self, call: Responder, request: Request, timeout: Option<Duration>) {
        let principal = call.requester.principal().clone();
        self.submit_as(call, principal, request, timeout);
    }

    pub(super) fn submit_as(
        &self,
        call: Responder,
        principal: Principal,
        request: Request,
        timeout: Option<Duration>,
    ) {
        if let Err(why) = self.backend.check(&principal, &request) {
            return call.fail(&why, &self.metrics);
        }
        let fallback =
            self.long_ranges.fallback(&request, &call.requester).filter(|_| !call.is_in_batch());
        let witness = audit::witness(&call.requester, &request, &self.aside);
        let connection = call.requester.connection();
        let about = (Subject::of(&request), !request.is_read_only());
        let client = Caller::of(call, connection, about, fallback, witness);
        self.post(client, self.backend.operation(principal, request), timeout);
    }

    /// Like [`Self::submit`], for a plain write that has not been decoded.
    pub(super) fn submit_record(
        &self,
        call: Responder,
        record: Record,
        first_key: &[u8],
        timeout: Option<Duration>,
    ) {
        let (connection, about) =
            (call.requester.connection(), (Subject::new(first_key, &[]), true));
        self.post(
            Caller::of(call, connection, about, None, None),
            Operation::Record(record),
            timeout,
        );
    }

    fn post(&self, client: Caller, operation: Operation, timeout: Option<Duration>) {
        let timeout_ticks = timeout.unwrap_or(self.call_timeout).div_duration_f64(self.tick) as u64;
        let call = NewCall {
            connection: client.connection(),
            client,
            operation,
            allowance: Allowance { costly: false, reply_bytes: self.unreserved_reply_bytes },
            timeout_ticks: timeout_ticks.saturating_add(1),
        };
        if SharedReads::takes(&call) {
            self.reads.receive(call);
        } else {
            self.backend.calls.post(call);
        }
    }

    /// Whether requests should be sent to this node, or the reason why not.
    pub(super) fn readiness(&self) -> Result<(), String> {
        if *self.stopping.borrow() {
            return Err("this node is shutting down".to_owned());
        }
        if self.backend.status.is_stale() {
            return Err("this node has stood still, and may be behind".to_owned());
        }
        if self.backend.status.is_ready() {
            return Ok(());
        }
        Err(self.backend.status.latest().waiting.unwrap_or_else(|| "starting".to_owned()))
    }

    /// All of the node's metrics, as text.
    pub(super) fn render_metrics(&self) -> String {
        let watches = self.watches.with(|hub| hub.census());
        let mut gauges = vec![
            (
                "client_connections",
                "Open connections of clients",
                self.budget.open_accounts().len() as u64,
            ),
            (
                "client_memory_bytes",
                "Held by requests, replies and watchers",
                self.budget.held_bytes() as u64,
            ),
            (
                "watch_streams",
                "Open watch streams, and calls that wait for a lock",
                watches.streams as u64,
            ),
            ("watchers", "Watchers on those streams", watches.watchers as u64),
            (
                "watch_lag_entries",
                "How far the slowest watcher is behind the log",
                watches.lag_entries,
            ),
        ];
        gauges.extend(self.state_gauges.latest(&self.backend.store));
        self.metrics.render(self.backend.status.latest(), &gauges)
    }

    pub(super) fn header(&self) -> pb::ResponseHeader {
        self.backend.status.present_header(&self.backend.status.latest())
    }
}
