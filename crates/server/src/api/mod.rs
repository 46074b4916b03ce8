//! The API server: everything that a client or an operator can connect to.
//!
//! Clients' connections are served on the driver's thread, unless the node leads or is very busy: see
//! `placement`. Each connection has a budget of time for each turn. Whatever may take longer runs
//! elsewhere: handshakes, watches, backups, probes and the rarer methods.
//!
//! A request passes through these modules in order: `doorway`, `socket`, `connection`, `call`, `route`, `decode`
//! and `services`. Its answer comes back through `caller`, and its memory is counted in `budget`. A call
//! that is served on another thread reads its bytes from an `inbox`. The
//! change feed is served by `watch` and `watch_hub`, a range of over 32 MiB by `long_range`, backups by `backup`,
//! and the HTTP port by `probes`. [`own`] defines the methods that etcd does not have.

mod authority;
pub(crate) mod backend;
mod backup;
mod budget;
mod call;
pub(crate) mod caller;
mod connection;
mod decode;
mod doorway;
mod handler;
mod inbox;
mod log_reads;
mod long_range;
pub mod own;
pub(crate) mod placement;
pub(crate) mod probes;
mod renewals;
mod route;
mod service;
mod services;
mod shared_read;
mod socket;
pub mod watch;
mod watch_hub;

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use budget::Budget;
use connection::Connection;
use placement::Placement;
use probes::Probes;
use rustix::net::sockopt;
use rustix::process::{Resource, getrlimit};
use service::Service;
use tokio::net::{TcpListener, TcpStream};

use crate::api::backend::Backend;
use crate::config::{Config, Port};
use crate::net::connection_pool::{ConnectionPool, Slot};
use crate::net::listen::{ListenError, accept, listen_on};
use crate::net::tls::{ClientTls, Stream};
use crate::observe::metrics::Metrics;
use crate::runtime_thread::RuntimeThread;

/// etcd's default `--max-request-bytes`.
pub const REQUEST_BYTES_MAX: usize = 3 << 19;

/// How long clients are given to hang up when the server stops. An idle one may never do so.
const DRAIN_TIME_MAX: Duration = Duration::from_millis(500);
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
    readers: RuntimeThread,
    _other_threads: (RuntimeThread, Arc<Probes>),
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
        let handles = (readers.handle().clone(), aside.handle().clone());
        let service = Arc::new(Service::new(config, backend, metrics, handles.0, handles.1));
        let stopping = service.stopping.clone();
        let acceptor = Acceptor {
            service: Arc::clone(&service),
            tls: listener.tls,
            placement,
            connections_max: connections_max(config),
            budget: Budget::new(config.memory_limit_bytes as usize / 8),
        };
        probes.report_on(service);
        aside.serve(listener.client, |listener| acceptor.run(listener))?;
        Ok(Self { stopping, readers, _other_threads: (aside, probes) })
    }

    /// Tells clients to go elsewhere, and blocks until they all have their answers and have left, or for
    /// half a second. It can be called again, to wait for answers that have been given since.
    pub fn drain(&self) {
        self.stopping.send_replace(true);
        let started = Instant::now();
        while !self.stopping.is_closed() && started.elapsed() < DRAIN_TIME_MAX {
            std::thread::sleep(Duration::from_millis(2));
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
    connections_max: usize,
    budget: Arc<Budget>,
}

impl Acceptor {
    async fn run(self, listener: TcpListener) {
        let mut stopping = self.service.stopping.subscribe();
        // A connection can be displaced by a newer one until it makes its first call.
        let pool = ConnectionPool::new(self.connections_max);
        for number in 0.. {
            let (socket, from) = tokio::select! {
                accepted = accept(&listener) => accepted,
                _ = stopping.wait_for(|stopping| *stopping) => return,
            };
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
            let connection = Connection {
                number,
                service: Arc::clone(&self.service),
                account: self.budget.open_account(),
                stopping: self.service.stopping.subscribe(),
            };
            let client = AcceptedClient { from, slot, connection };
            tokio::spawn(client.hand_over(socket, self.tls.clone(), self.placement.clone()));
        }
    }
}

/// A client's connection on its way to the thread that will serve it.
struct AcceptedClient {
    from: SocketAddr,
    slot: Slot<IpAddr>,
    connection: Connection,
}

impl AcceptedClient {
    async fn hand_over(self, socket: TcpStream, tls: ClientTls, placement: Placement) {
        match self.slot.hold(Box::pin(tls.accept(socket))).await {
            Some(Ok(mut stream)) => {
                let admit = doorway::admit(&mut stream, &self.connection.service.backend.status);
                let Some(Some(unread)) = self.slot.hold(Box::pin(admit)).await else { return };
                let is_operator = tls.is_operator(&stream);
                placement.spawn(
                    self.connection.number,
                    Box::pin(self.serve((stream, unread), is_operator)),
                );
            }
            // Load balancers connect and hang up all day.
            Some(Err(why)) if why.kind() == io::ErrorKind::UnexpectedEof => {}
            Some(Err(why)) => log_refusal(self.from, why),
            None => log_refusal(self.from, DISPLACED),
        }
    }

    /// Serves the connection until it ends, or is displaced before its first call.
    async fn serve(self, stream: (Stream, Vec<u8>), is_operator: bool) {
        let Self { from, slot, connection } = self;
        let served =
            slot.hold(Box::pin(connection.serve(stream, is_operator, || slot.pin()))).await;
        served.unwrap_or(Err(DISPLACED)).unwrap_or_else(|why| log_refusal(from, why));
    }
}

fn configure_socket(socket: &TcpStream) -> io::Result<()> {
    socket.set_nodelay(true)?;
    sockopt::set_socket_keepalive(socket, true)?;
    Ok(sockopt::set_tcp_keepidle(socket, KEEPALIVE_IDLE)?)
}

/// Logs a refused connection, but not so often that a stranger could fill the disk.
fn log_refusal(from: SocketAddr, why: impl std::fmt::Display) {
    const WARNINGS_PER_MINUTE_MAX: u32 = 30;
    static MINUTE: parking_lot::Mutex<Option<(Instant, u32)>> = parking_lot::Mutex::new(None);
    let mut minute = MINUTE.lock();
    minute.take_if(|(began, _)| began.elapsed() > Duration::from_mins(1));
    let (_, warnings) = minute.get_or_insert_with(|| (Instant::now(), 0));
    if *warnings < WARNINGS_PER_MINUTE_MAX {
        *warnings += 1;
        tracing::warn!(%from, %why, "refused a client");
    }
}
