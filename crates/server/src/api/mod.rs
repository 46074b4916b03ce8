//! The API server: everything that a client or an operator can connect to.
//!
//! Clients' connections are served on the driver's thread, unless the node leads or is very busy: see
//! `placement`. Each connection has a budget of time for each turn. Whatever may take longer runs
//! elsewhere: handshakes, watches, backups, probes and the rarer methods.
//!
//! A request passes through `connection`, `dispatch` and `services`, as a `call` whose memory is counted in `budget`.
//! The services share a `service`, and reach the rest of the node through `backend`. `watch_hub` feeds the watches, `login`
//! checks passwords, `gateway` serves JSON, and `probes` the HTTP port. [`own`] defines the methods that etcd does not have.

mod archive_owner;
pub(crate) mod backend;
mod budget;
pub(crate) mod call;
pub(crate) mod connection;
mod dispatch;
mod gateway;
mod login;
pub mod own;
pub(crate) mod placement;
pub(crate) mod probes;
mod service;
mod services;
mod stream_tables;
mod watch_hub;

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use call::requester::{Credentials, Requester};
use connection::Connection;
use connection::protocol_detection::{self, Protocol};
use dispatch::Dispatcher;
use futures_util::future::BoxFuture;
use gateway::{Gateway, GatewayThread};
use placement::Placement;
use probes::Probes;
use rustix::net::sockopt;
use rustix::process::{Resource, getrlimit};
use service::Service;
use tidemark_kv::auth::Principal;
use tokio::net::{TcpListener, TcpStream};

use crate::api::backend::Backend;
use crate::config::{Config, Port};
use crate::net::connection_pool::{ConnectionPool, Slot};
use crate::net::listen::{ListenError, accept, listen_on};
use crate::net::tls::ClientTls;
use crate::observe::log_limit::LogLimit;
use crate::observe::metrics::Metrics;
use crate::runtime_thread::RuntimeThread;
pub use call::audit::AUDIT_TARGET;

/// etcd's default `--max-request-bytes`.
pub const REQUEST_BYTES_MAX: usize = 3 << 19;

/// How long clients are given to hang up when the server stops. An idle one may never do so.
const DRAIN_TIME_MAX: Duration = Duration::from_millis(500);
/// How long contenders are given to leave their queues. A key that stays holds up all others until its lease ends.
const WITHDRAWAL_TIME_MAX: Duration = Duration::from_secs(20);
/// TCP looks for a client that vanished once its connection has been idle for this long.
const KEEPALIVE_IDLE: Duration = Duration::from_mins(1);
const DISPLACED: &str = "there are too many connections, and this one has made no call";

/// The client port, which is bound before the API server starts.
pub(crate) struct ClientListener {
    client: std::net::TcpListener,
    tls: ClientTls,
}

impl ClientListener {
    /// Binds `--listen-client`, and reads its certificates.
    pub fn bind(config: &Config) -> Result<Self, ListenError> {
        let tls = ClientTls::load(config)?;
        let client = listen_on(Port::Client, config)?;
        Ok(Self { client, tls })
    }

    /// The credentials that the client port will use.
    pub fn tls(&self) -> &ClientTls {
        &self.tls
    }
}

/// The running API server. Its connections end with the threads that serve them.
pub(crate) struct ApiServer {
    /// Tells connections and streams to end. Each holds a receiver until it has ended.
    stopping: tokio::sync::watch::Sender<bool>,
    contenders: tokio::sync::watch::Sender<()>,
    finishing: tokio::sync::watch::Sender<()>,
    readers: RuntimeThread,
    _other_threads: (GatewayThread, RuntimeThread, Arc<Probes>),
}

impl ApiServer {
    /// Starts to serve.
    pub fn start(
        config: &Config,
        (listener, probes): (ClientListener, Arc<Probes>),
        placement: Placement,
        backend: Arc<Backend>,
        metrics: Arc<Metrics>,
    ) -> io::Result<Self> {
        listener.tls.warn_if_exposed(listener.client.local_addr()?);
        let readers = RuntimeThread::start("api-readers")?;
        let aside = RuntimeThread::start("api")?;
        aside.handle().spawn(services::upgrade::leave_first_version(Arc::clone(&backend)));
        aside.handle().spawn(services::standbys::settle_keys(Arc::clone(&backend)));
        let handles = (readers.handle().clone(), aside.handle().clone());
        let service = Arc::new(Service::new(config, backend, metrics, &placement, handles));
        let (stopping, contenders) = (service.stopping.clone(), service.contenders.clone());
        let finishing = service.finishing.clone();
        let (gateway, gateway_thread) = Gateway::new(aside.handle().clone());
        let acceptor = Acceptor {
            gateway,
            service: Arc::clone(&service),
            tls: listener.tls,
            placement,
            connections_max: connections_max(config),
        };
        probes.report_on(service);
        aside.serve(listener.client, |listener| Arc::new(acceptor).run(listener))?;
        let threads = (gateway_thread, aside, probes);
        Ok(Self { stopping, contenders, finishing, readers, _other_threads: threads })
    }

    /// Tells clients to go elsewhere, and blocks until they all have their answers and have left, or for
    /// half a second. Contenders get longer, and so do unfinished calls while the node `awaits_calls`.
    /// It can be called again, to wait for answers that have been given since.
    pub fn drain(&self, awaits_calls: impl Fn() -> bool) {
        self.stopping.send_replace(true);
        let (started, mut idle_since) = (Instant::now(), Instant::now());
        while (!self.stopping.is_closed() && idle_since.elapsed() < DRAIN_TIME_MAX)
            || (!self.contenders.is_closed() && started.elapsed() < WITHDRAWAL_TIME_MAX)
        {
            std::thread::sleep(Duration::from_millis(2));
            if !self.finishing.is_closed() && awaits_calls() {
                idle_since = Instant::now();
            }
        }
    }

    /// Stops serving. Returns the thread of the watches and backups, whose files may be slow to close.
    pub fn stop(self) -> RuntimeThread {
        self.readers
    }
}

/// Clients get no more than three quarters of the file descriptors: the log must never lack one.
fn connections_max(config: &Config) -> usize {
    let descriptors = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    config.connections_max().min((descriptors / 4 * 3) as usize)
}

/// Accepts clients, does their TLS handshakes, and hands them to the thread that will serve them.
struct Acceptor {
    service: Arc<Service>,
    tls: ClientTls,
    placement: Placement,
    gateway: Gateway,
    connections_max: usize,
}

impl Acceptor {
    async fn run(self: Arc<Self>, listener: TcpListener) {
        let mut stopping = self.service.stopping.subscribe();
        // A connection can be displaced by a newer one until it makes a call. While users are on, that must be as a present user.
        let pool = ConnectionPool::new(self.connections_max);
        let mut reviewed_changes = 0;
        for number in 0.. {
            let (socket, from) = tokio::select! {
                accepted = accept(&listener) => accepted,
                _ = stopping.wait_for(|stopping| *stopping) => return,
            };
            let changes = self.service.backend.store.policy().changes();
            if pool.is_full() && std::mem::replace(&mut reviewed_changes, changes) != changes {
                pool.review_pins();
            }
            let Some(slot) = pool.admit(from.ip()) else {
                log_refusal(
                    from,
                    "too many connections: raise --memory-limit and the open-file limit",
                );
                continue;
            };
            if configure_socket(&socket).is_err() {
                continue;
            }
            tokio::spawn(Arc::clone(&self).hand_over(number, (socket, from), slot));
        }
    }

    async fn hand_over(
        self: Arc<Self>,
        number: u64,
        (socket, from): (TcpStream, SocketAddr),
        slot: Slot<IpAddr>,
    ) {
        let stopping = self.service.stopping.subscribe();
        let mut stream = match slot.hold(Box::pin(self.tls.accept(socket))).await {
            Some(Ok(stream)) => stream,
            // Load balancers connect and hang up all day.
            Some(Err(why)) if why.kind() == io::ErrorKind::UnexpectedEof => return,
            Some(Err(why)) => return log_refusal(from, why),
            None => return log_refusal(from, DISPLACED),
        };
        let admit = protocol_detection::admit(&mut stream, &self.service.backend.status);
        let Some(admitted) = slot.hold(Box::pin(admit)).await else {
            return log_refusal(from, DISPLACED);
        };
        let Some((protocol, unread)) = admitted else { return };
        let (slot, principal) = (Arc::new(slot), self.tls.principal(&stream));
        let (held, backend) = (Arc::downgrade(&slot), Arc::clone(&self.service.backend));
        let pin_for = move |principal: &Principal| {
            if let Some(slot) = held.upgrade() {
                let (backend, principal) = (Arc::clone(&backend), principal.clone());
                slot.pin(move || !backend.is_stranger(&principal));
            }
        };
        let requester = Requester::new(principal.clone(), number, Some(from));
        let dispatcher = Arc::new(Dispatcher {
            credentials: Credentials::new(requester, pin_for.clone()),
            service: Arc::clone(&self.service),
            account: self.service.budget.open_account(),
        });
        let (gateway, stream) = (self.gateway.clone(), (stream, unread));
        // A connection is served until it ends, or is displaced.
        let serve = async move {
            let pin = || pin_for(&principal);
            let serve: BoxFuture<'_, _> = match protocol {
                Protocol::Http1 => {
                    Box::pin(gateway::serve_http1(dispatcher, stopping, stream, pin))
                }
                Protocol::Http2 => {
                    Box::pin(Connection { dispatcher, gateway, stopping }.serve(stream, pin))
                }
            };
            let served = slot.hold(serve).await;
            served.unwrap_or(Err(DISPLACED)).unwrap_or_else(|why| log_refusal(from, why));
        };
        match protocol {
            Protocol::Http1 => self.gateway.spawn(serve),
            Protocol::Http2 => self.placement.clone().spawn(number, Box::pin(serve)),
        }
    }
}

fn configure_socket(socket: &TcpStream) -> io::Result<()> {
    socket.set_nodelay(true)?;
    sockopt::set_socket_keepalive(socket, true)?;
    Ok(sockopt::set_tcp_keepidle(socket, KEEPALIVE_IDLE)?)
}

/// Logs a refused connection, but not so often that a stranger could fill the disk.
fn log_refusal(from: SocketAddr, why: impl std::fmt::Display) {
    static LIMIT: LogLimit = LogLimit::new(30, Duration::from_secs(2));
    if LIMIT.admit(Instant::now()).is_some() {
        tracing::warn!(%from, %why, "refused a client");
    }
}
