//! The API server: everything that a client or an operator can connect to.
//!
//! It runs on threads of its own and reaches the rest of the node only through `Backend`. So
//! nothing that a client sends, or fails to read, can hold up consensus.
//!
//! A request passes through these modules in order: `socket`, `connection`, `call`, `route`,
//! `decode`, `service`, `session` and `backend`. Its memory is counted in `budget`, and `threads`
//! decides where its connection runs. The change feed is served by `watch`, backups by `backup`, and
//! the HTTP port by `probes`. [`own`] defines the methods that etcd does not have.

pub(crate) mod backend;
mod backup;
mod budget;
mod call;
mod connection;
mod decode;
pub mod own;
mod probes;
mod route;
mod service;
mod session;
mod socket;
mod threads;
pub mod watch;
mod watch_relay;

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use budget::{Account, Budget};
use rustix::net::sockopt;
use rustix::process::{Resource, getrlimit};
use service::Service;
use threads::ConnectionThreads;
use tokio::net::{TcpListener, TcpStream};

use crate::api::backend::Backend;
use crate::config::Config;
use crate::net::connection_pool::{ConnectionPool, Slot};
use crate::net::listen::{ListenError, accept, listen};
use crate::net::tls::{ClientTls, warn_if_exposed};
use crate::observe::metrics::Metrics;
use crate::runtime_thread::RuntimeThread;

/// etcd's default `--max-request-bytes`.
pub const REQUEST_BYTES_MAX: usize = 3 << 19;

/// The most threads for connections. All but one sleep until the load needs them.
const THREADS_MAX: usize = 4;
/// How much of the memory limit it takes to allow one more connection, which idles at about 22 KiB.
const MEMORY_BYTES_PER_CONNECTION: u64 = 128 << 10;
/// How long open calls may take to finish when the server stops.
const DRAIN_TIME_MAX: Duration = Duration::from_millis(500);
/// TCP looks for a client that vanished once its connection has been idle for this long.
const KEEPALIVE_IDLE: Duration = Duration::from_mins(1);

/// The API server's sockets, which are bound before it starts.
pub(crate) struct Listeners {
    client: std::net::TcpListener,
    http: std::net::TcpListener,
    tls: ClientTls,
}

impl Listeners {
    /// Binds `--listen-client` and `--listen-http`, and reads the certificates for the first.
    pub fn bind(config: &Config) -> Result<Self, ListenError> {
        let tls = ClientTls::load(config)?;
        let client = listen("--listen-client", &config.listen_client)?;
        let http = listen("--listen-http", &config.listen_http)?;
        Ok(Self { client, http, tls })
    }

    /// The credentials that the client port will use.
    pub fn tls(&self) -> &ClientTls {
        &self.tls
    }
}

/// The running API server. Dropping it closes every connection at once.
pub(crate) struct ApiServer {
    /// Tells connections and streams to end. Each holds a receiver until it has ended.
    stopping: tokio::sync::watch::Sender<bool>,
    _threads: Vec<RuntimeThread>,
}

impl ApiServer {
    /// Starts to serve.
    pub fn start(
        config: &Config,
        listeners: Listeners,
        backend: Arc<Backend>,
        metrics: Arc<Metrics>,
    ) -> io::Result<Self> {
        warn_if_exposed("--listen-client", listeners.client.local_addr()?, listeners.tls.is_on());
        let readers = RuntimeThread::start("api-readers")?;
        let service = Arc::new(Service::new(config, backend, metrics, readers.handle().clone()));
        let mut threads = (0..config.threads(THREADS_MAX))
            .map(|number| RuntimeThread::start(&format!("api-{number}")))
            .collect::<io::Result<Vec<_>>>()?;
        let stopping = service.stopping.clone();
        let acceptor = Acceptor {
            service: Arc::clone(&service),
            tls: listeners.tls,
            threads: ConnectionThreads::new(threads.iter().map(|thread| thread.handle().clone())),
            connections_max: connections_max(config),
            budget: Budget::new(config.memory_limit_bytes as usize / 8),
        };
        // A supervisor restarts a node whose probe is late, so probes share a thread with no client.
        let probes = RuntimeThread::start("probes")?;
        probes.serve(listeners.http, |listener| probes::serve(listener, service))?;
        threads[0].serve(listeners.client, |listener| acceptor.run(listener))?;
        threads.extend([readers, probes]);
        Ok(Self { stopping, _threads: threads })
    }

    /// Tells clients to go elsewhere, and blocks until the calls under way are answered, or for
    /// half a second. The backend should keep serving until this returns.
    pub fn stop(self) {
        self.stopping.send_replace(true);
        let started = Instant::now();
        while !self.stopping.is_closed() && started.elapsed() < DRAIN_TIME_MAX {
            std::thread::sleep(Duration::from_millis(2));
        }
    }
}

/// Clients get no more than three quarters of the file descriptors: the log must never lack one.
fn connections_max(config: &Config) -> usize {
    let descriptors = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    (config.memory_limit_bytes / MEMORY_BYTES_PER_CONNECTION).min(descriptors / 4 * 3) as usize
}

/// Accepts clients and hands them to the threads. A connection and all its calls are one task, so
/// they share no lock with another core, and the replies of one commit leave in one write.
struct Acceptor {
    service: Arc<Service>,
    tls: ClientTls,
    threads: Arc<ConnectionThreads>,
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
            // A socket belongs to the runtime that registered it, so it is moved unregistered.
            let Ok(socket) = socket.into_std() else { continue };
            let client = AcceptedClient {
                socket,
                from,
                slot,
                account: self.budget.open_account(),
                stopping: self.service.stopping.subscribe(),
            };
            let connection = client.serve(Arc::clone(&self.service), self.tls.clone());
            Arc::clone(&self.threads).spawn(number, Box::pin(connection));
        }
    }
}

/// A client's connection on its way to the thread that will serve it.
struct AcceptedClient {
    socket: std::net::TcpStream,
    from: SocketAddr,
    slot: Slot<IpAddr>,
    account: Arc<Account>,
    stopping: tokio::sync::watch::Receiver<bool>,
}

impl AcceptedClient {
    /// Serves the connection until it ends, or is displaced before its first call.
    async fn serve(self, service: Arc<Service>, tls: ClientTls) {
        let Self { socket, from, slot, account, stopping } = self;
        let handshake = async { tls.accept(configure_socket(socket)?).await };
        let serve = Box::pin(async {
            match handshake.await {
                Ok(stream) => {
                    let served =
                        connection::serve(stream, service, account, stopping, || slot.pin());
                    served.await.unwrap_or_else(|why| log_refusal(from, why));
                }
                // Load balancers connect and hang up all day.
                Err(why) if why.kind() == io::ErrorKind::UnexpectedEof => {}
                Err(why) => log_refusal(from, why),
            }
        });
        if slot.hold(serve).await.is_none() {
            log_refusal(from, "there are too many connections, and this one has made no call");
        }
    }
}

fn configure_socket(socket: std::net::TcpStream) -> io::Result<TcpStream> {
    socket.set_nodelay(true)?;
    sockopt::set_socket_keepalive(&socket, true)?;
    sockopt::set_tcp_keepidle(&socket, KEEPALIVE_IDLE)?;
    TcpStream::from_std(socket)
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
