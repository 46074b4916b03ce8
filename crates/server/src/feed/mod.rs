//! Feeds standbys. A member and a standby do that alike, through the [`Backend`] that their clients use, so no driver knows of it.
//!
//! It runs on a thread of its own, which starts with the first standby. The rules are in [`tidemark_core::standby`].

mod rations;
mod relayed;
mod session;
mod source;

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidemark_core::standby::Signal;
use tidemark_store::StateRequest;
use tokio::net::TcpStream;

use self::rations::Rations;
use self::source::{Guest, Source};
use crate::api::backend::Backend;
use crate::config::Config;
use crate::mailbox::Mailbox;
use crate::net::connection_pool::ConnectionPool;
use crate::observe::log_limit::LogLimit;
use crate::peer::standby_link::StandbyLink;
use crate::peer::state_server::StateServer;
use crate::peer::{Purpose, StandbyCaller};
use crate::runtime_thread::RuntimeThread;

const HANDSHAKES_MAX: usize = 256;
/// A standby has one connection, and up to 41 while it fetches.
const CONNECTIONS_MAX: usize = 2048;
/// How long standbys are given to move elsewhere when this node stops.
const DRAIN_TIME_MAX: Duration = Duration::from_millis(500);

/// Takes the connections of standbys. They end when the last clone of this is dropped.
#[derive(Clone)]
pub(crate) struct Feeds {
    thread: Arc<Mutex<Option<RuntimeThread>>>,
    porter: Arc<Porter>,
}

struct Porter {
    source: Source,
    rations: Rations,
    /// Connections that have yet to be admitted cannot displace those that have been.
    handshaking: ConnectionPool<IpAddr>,
    admitted: ConnectionPool<String>,
}

impl Feeds {
    pub fn new(config: &Config, backend: Arc<Backend>) -> Self {
        let porter = Porter {
            source: Source::new(config, backend),
            rations: Rations::new(config.memory_limit_bytes as usize),
            handshaking: ConnectionPool::small(HANDSHAKES_MAX),
            admitted: ConnectionPool::small(CONNECTIONS_MAX),
        };
        Self { thread: Arc::default(), porter: Arc::new(porter) }
    }

    /// Where the peer port passes a connection, once it has read that a standby is calling.
    pub fn mailbox(&self) -> Mailbox<StandbyCaller> {
        let Self { thread, porter } = self.clone();
        Mailbox::new(move |(socket, from, purpose): StandbyCaller| {
            let (mut thread, porter) = (thread.lock(), porter.clone());
            // If the system refuses a thread, the standby dials again.
            *thread = thread.take().or_else(|| RuntimeThread::start("feeds").ok());
            let Some(thread) = &*thread else { return };
            thread.handle().spawn(async move {
                if let Err(error) = porter.serve(socket, from, purpose).await {
                    log_refusal(from, &error);
                }
            });
        })
    }

    /// Tells the standbys that this node is about to stop, and waits a moment for them to finish their calls and leave.
    pub async fn drain(&self) {
        let stopping = &self.porter.source.stopping;
        stopping.send_replace(true);
        let _ = tokio::time::timeout(DRAIN_TIME_MAX, stopping.closed()).await;
    }
}

impl Porter {
    async fn serve(
        &self,
        socket: std::net::TcpStream,
        from: SocketAddr,
        purpose: Purpose,
    ) -> io::Result<()> {
        let handshake = &self.source.backend.handshake;
        let greet = Box::pin(StandbyLink::accept(handshake, TcpStream::from_std(socket)?));
        let (mut link, hello, certificate) = self.handshaking.hold(from.ip(), greet).await?;
        let guest = Guest { hello, key: certificate.as_ref().map(|it| it.key_hash().to_vec()) };
        let standing = match self.source.offer_to(&guest) {
            Ok(offer) => self.source.standing(&guest, offer),
            Err(why) => {
                link.send(Signal::Refused(why.clone())).await?;
                return Err(io::Error::new(io::ErrorKind::PermissionDenied, why));
            }
        };
        link.send(Signal::Standing(standing.clone())).await?;
        let work = async {
            match purpose {
                Purpose::StandbyState => self.give_state(link, &guest).await,
                _ => session::run(&self.source, link, &guest, standing).await,
            }
        };
        tokio::select! {
            ended = self.admitted.hold(guest.hello.name.clone(), Box::pin(work)) => ended,
            refusal = handshake.tls.distrusted(certificate.as_ref()) => Err(refusal),
        }
    }

    async fn give_state(&self, link: StandbyLink, guest: &Guest) -> io::Result<()> {
        let Backend { handshake, store, scheduler, .. } = &*self.source.backend;
        let (handshake, store, scheduler) = (handshake.clone(), store.clone(), scheduler.clone());
        let check = |request: &StateRequest| {
            let denied = |why| io::Error::new(io::ErrorKind::PermissionDenied, why);
            self.source.offer_to(guest).map_err(denied)?;
            match request {
                StateRequest::Differences(_) => {
                    Err(denied("only a member may report differing rows".to_owned()))
                }
                _ => Ok(()),
            }
        };
        let server = StateServer { handshake, store, scheduler };
        let admit = |request: StateRequest| {
            let store = &server.store;
            async move { self.rations.take(&request, |id| store.has_checkpoint(id)).await }
        };
        link.give_state((&server, &guest.hello.name), check, admit).await
    }
}

/// A standby that merely leaves is not logged.
fn log_refusal(from: SocketAddr, error: &io::Error) {
    use io::ErrorKind::{BrokenPipe, ConnectionReset, TimedOut, UnexpectedEof};
    static LIMIT: LogLimit = LogLimit::new(10, Duration::from_secs(5));
    if !matches!(error.kind(), BrokenPipe | ConnectionReset | TimedOut | UnexpectedEof)
        && LIMIT.admit(Instant::now()).is_some()
    {
        tracing::warn!(%from, why = ?error.to_string(), "refused a standby");
    }
}
