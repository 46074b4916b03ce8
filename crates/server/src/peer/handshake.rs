//! How a connection between members begins.
//!
//! The dialler sends a magic number, and one byte for the purpose. Then comes TLS, if it is on, and
//! then a hello each way. Each side checks that it can read the formats which the other announces.
//! Whether the two belong to one cluster is for their replicas to find out.
//! A connection for a [challenge](super::challenge) has neither TLS nor hellos.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use socket2::{SockRef, TcpKeepalive};
use tidemark_core::archive::Claim;
use tidemark_dial::Dialler;
use tidemark_formats::Announcement;
use tidemark_replica::{
    DiskId, Identity, Invitation, Lineage, Name, RefusedCaller, SeededNode, is_same_address,
};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

use super::challenge::{self, Challenge};
use super::frame::{self, Frames, invalid};
use super::occupants::{Occupants, ProcessId};
use super::protocol::Protocol;
use super::roster::{Peer, SharedRoster};
use crate::config::{Address, Config};
use crate::net::tls::{PeerCertificate, PeerTls, Stream};

/// A promoted cluster repeats its announcement this often to a process that has had it.
const ANNOUNCEMENT_HOLD: Duration = Duration::from_secs(5);
/// This does not change with the protocol's version, which the hello carries.
const MAGIC: [u8; 8] = *b"TIDEMK\x00\x02";
/// Sent by builds of protocol version 1, whose hello announced no versions.
const MAGIC_OF_VERSION_1: [u8; 8] = *b"TIDEMK\x00\x01";
const HELLO_BYTES_MAX: usize = 16 << 10;

/// What a connection is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Purpose {
    /// Heartbeats, votes and other small messages.
    Control,
    /// Entries and forwarded calls.
    Bulk,
    /// The requests of a state transfer, and their replies.
    Transfer,
    /// The same for a repair, which is not throttled.
    Values,
    /// Nothing is sent, and its end is [the news](super::lifeline).
    Lifeline,
    /// One [challenge](super::challenge), and its response if there is one.
    Challenge,
    /// The [messages](super::standby_link) of a standby and its source.
    Standby,
    /// The requests of a standby's fetch or repair.
    StandbyState,
    /// One [announcement](super::challenge) of a promoted cluster.
    Announcement,
}

impl Purpose {
    fn preface(self) -> Vec<u8> {
        [&MAGIC[..], &[self as u8]].concat()
    }
}

/// The first message each way. It is a JSON object, so that any two builds can read each other's:
/// a field that the receiver does not know is ignored. Give a new field `#[serde(default)]`.
#[derive(Serialize, Deserialize)]
pub(crate) struct Hello {
    pub name: Name,
    pub disk: DiskId,
    #[serde(default)]
    pub process: ProcessId,
    formats: Announcement,
    /// The lineage of the sender's cluster, if that was made from a seed. A node of the cluster that
    /// it replaced must learn this even if it is refused.
    #[serde(default)]
    seeded: Option<Lineage>,
    /// The peer address that the sender's cluster has on record for it.
    #[serde(default)]
    seat: Option<String>,
    /// The id of the sender's cluster, if that has a leader.
    #[serde(default)]
    live_cluster: Option<u64>,
    /// The seats that the sender's cluster has removed.
    #[serde(default)]
    former_seats: Vec<(Name, String)>,
    /// Why the sender takes its caller for a copy, and is about to close the connection.
    #[serde(default)]
    refusal: Option<String>,
    /// Why the caller's certificate may not use the caller's name, which also closes the connection.
    #[serde(default)]
    distrust: Option<String>,
}

impl Hello {
    pub fn protocol(&self) -> Protocol {
        Protocol(self.formats.common_protocol())
    }
}

/// A caller whose cluster has a leader, or may have one since the caller is of another release.
pub(crate) struct LiveCaller {
    pub name: Name,
    /// What the replica is told if the handshake fails.
    pub refused: RefusedCaller,
    pub invitation: Option<Invitation>,
}

/// The peer has refused this node, because another process answers at the address of its name.
#[derive(Debug, thiserror::Error)]
#[error("it refuses this node: {0}")]
pub(crate) struct TakenForCopy(String);

/// This node's side of every handshake.
#[derive(Clone)]
pub(crate) struct Handshake {
    pub name: Name,
    pub disk: DiskId,
    pub occupants: Occupants,
    pub dialler: Dialler,
    pub tls: PeerTls,
    pub roster: SharedRoster,
    /// How long to wait for a peer's reply or for its TCP acknowledgement.
    pub timeout: Duration,
}

impl Handshake {
    pub fn new(config: &Config, identity: &Identity, tls: PeerTls, roster: SharedRoster) -> Self {
        Self::of(config, (identity.name.clone(), identity.disk), tls, roster)
    }

    /// That of a standby, which has no disk id and dials no member as such.
    pub fn of_standby(config: &Config, tls: PeerTls) -> Self {
        let name = config.name.parse().expect("the settings have been checked");
        Self::of(config, (name, DiskId(0)), tls, tokio::sync::watch::channel(Arc::default()).1)
    }

    fn of(
        config: &Config,
        (name, disk): (Name, DiskId),
        tls: PeerTls,
        roster: SharedRoster,
    ) -> Self {
        Self {
            name,
            disk,
            occupants: Occupants::new(),
            dialler: Dialler::default(),
            tls,
            roster,
            timeout: (4 * config.election_timeout).max(Duration::from_secs(1)),
        }
    }

    /// A process that is well answers a dial within this time. It is a third of the election timeout, and
    /// so at least three round trips.
    pub fn prompt_answer_time(&self) -> Duration {
        self.timeout / 12
    }

    /// Connects to `name` at `address`, and returns the hello of whoever answers there. If that
    /// node's cluster was made from a seed, `found` is set, even if this then fails.
    pub async fn dial(
        &self,
        name: &Name,
        address: &str,
        purpose: Purpose,
        found: &mut Option<SeededNode>,
    ) -> io::Result<(Stream, Hello)> {
        let Address { host, port } = &address.parse().map_err(invalid)?;
        let (seeded, lacks_hello) = (Mutex::new(None), AtomicBool::new(false));
        let greet = async |socket| {
            let greeted = self.greet(socket, host, purpose).await;
            let (stream, hello) = greeted.inspect_err(|_| lacks_hello.store(true, Relaxed))?;
            if hello.seeded.is_some() {
                *seeded.lock() = hello.seeded;
            }
            self.check_answer(name, stream, hello)
        };
        let dialled = self.dialler.dial((host, *port), self.timeout, greet).await;
        let mut seeded = seeded.into_inner();
        if purpose == Purpose::Control && dialled.is_err() && lacks_hello.into_inner() {
            seeded = seeded.or(Box::pin(self.challenge(address, (host, *port))).await);
        }
        *found = seeded.map(|lineage| SeededNode { lineage });
        dialled
    }

    /// Says what a new connection is for, and begins TLS if that is on.
    pub(super) async fn connect(
        &self,
        mut socket: TcpStream,
        host: &str,
        purpose: Purpose,
    ) -> io::Result<Stream> {
        self.configure_socket(&socket, purpose)?;
        socket.write_all(&purpose.preface()).await?;
        self.tls.connect(host, socket).await
    }

    /// The dialler's side of the handshake, at one of the host's addresses.
    async fn greet(
        &self,
        socket: TcpStream,
        host: &str,
        purpose: Purpose,
    ) -> io::Result<(Stream, Hello)> {
        let mut stream = self.connect(socket, host, purpose).await?;
        let exchange = async {
            send_hello(&mut stream, &self.hello()).await?;
            receive_hello(&mut stream).await
        };
        let hello = exchange.await.map_err(|error| self.tls.explain_hang_up(error))?;
        Ok((stream, hello))
    }

    /// The lineage that whoever answers at `address` can prove, if this cluster has a secret to ask about.
    async fn challenge(&self, address: &str, place: (&str, u16)) -> Option<Lineage> {
        let secret = self.roster.borrow().secret?;
        let ask = |mut socket: TcpStream| async move {
            let challenge = Challenge::new(secret, super::unpredictable(), address);
            socket.write_all(&Purpose::Challenge.preface()).await?;
            send(&mut socket, challenge.bytes()).await?;
            let response = receive(&mut socket, challenge::BYTES_MAX).await?;
            challenge.check(&response).ok_or_else(|| invalid("it proves nothing"))
        };
        self.dialler.dial(place, self.timeout, ask).await.ok()
    }

    /// Responds to the challenge on an accepted connection, if this node's cluster was made from a seed.
    pub async fn respond(&self, mut socket: TcpStream) -> io::Result<()> {
        let roster = self.roster.borrow().clone();
        let Some(successor) = roster.secret.zip(roster.seeded) else { return Ok(()) };
        let own = [roster.seat.as_deref(), roster.address_of(&self.name)];
        let is_own = |address: &str| own.iter().flatten().any(|it| is_same_address(it, address));
        self.with_timeout(async {
            let received = receive(&mut socket, challenge::BYTES_MAX).await?;
            match challenge::respond(successor, is_own, &received) {
                Some(response) => send(&mut socket, &response).await,
                None => Ok(()),
            }
        })
        .await
    }

    /// Tells whoever answers at `address` of this promoted cluster. A member keeps the connection for as long as its process
    /// lives, up to [`ANNOUNCEMENT_HOLD`], and nobody else is called again before then.
    pub async fn announce(&self, address: &str, claim: &Claim) {
        let secret = self.roster.borrow().secret;
        let (Ok(Address { host, port }), Some(secret)) = (address.parse(), secret) else { return };
        let bytes = challenge::announcement(
            secret,
            &serde_json::to_vec(claim).expect("it has a JSON form"),
        );
        let tell = async |mut socket: TcpStream| {
            socket.write_all(&Purpose::Announcement.preface()).await?;
            send(&mut socket, &bytes).await.map(|()| socket)
        };
        let Ok(mut socket) = self.dialler.dial((&host, port), self.timeout, tell).await else {
            return;
        };
        let held = async {
            if socket.read_u8().await.is_err() {
                std::future::pending::<()>().await;
            }
            socket.read_u8().await
        };
        drop(timeout(ANNOUNCEMENT_HOLD, held).await);
    }

    /// Passes the claim in the announcement on an accepted connection to `heed`, if it proves itself, and then holds the connection.
    pub async fn hear(&self, mut socket: TcpStream, heed: impl FnOnce(Claim)) -> io::Result<()> {
        let received = self.with_timeout(receive(&mut socket, challenge::BYTES_MAX)).await?;
        let secret = self.roster.borrow().secret;
        let json = secret.and_then(|secret| challenge::check_announcement(secret, &received));
        let Some(claim) = json.and_then(|it| serde_json::from_slice(it).ok()) else {
            return Ok(());
        };
        heed(claim);
        socket.write_u8(0).await?;
        drop(timeout(ANNOUNCEMENT_HOLD, socket.read_u8()).await);
        Ok(())
    }

    /// Fails unless the `hello` that a dial has got is that of `name`, and the two nodes accept each other.
    fn check_answer(
        &self,
        name: &Name,
        stream: Stream,
        hello: Hello,
    ) -> io::Result<(Stream, Hello)> {
        hello.formats.check_compatible().map_err(invalid)?;
        if let Some(refusal) = hello.refusal {
            return Err(io::Error::new(io::ErrorKind::InvalidData, TakenForCopy(refusal)));
        }
        if hello.name != *name {
            let found = hello.name;
            return Err(invalid(format!("{found} answers there: check --initial-cluster")));
        }
        if let Some(why) = hello.distrust {
            return Err(invalid(format!("it refuses this node with the words \"{why}\"")));
        }
        self.identify(&stream, &hello)?;
        Ok((stream, hello))
    }

    /// Reads what an accepted connection is for. It is still a plain socket, so it can be moved
    /// to the runtime that will serve it.
    pub async fn read_purpose(&self, socket: &mut TcpStream) -> io::Result<Purpose> {
        let mut preface = [0; MAGIC.len() + 1];
        self.with_timeout(socket.read_exact(&mut preface)).await?;
        if preface.starts_with(&MAGIC_OF_VERSION_1) {
            return Err(invalid(
                "it has version 1 of the peer protocol, which is too old for this build: \
                 run the same release of Tidemark on every member",
            ));
        }
        let purposes = [
            Purpose::Control,
            Purpose::Bulk,
            Purpose::Transfer,
            Purpose::Values,
            Purpose::Lifeline,
            Purpose::Challenge,
            Purpose::Standby,
            Purpose::StandbyState,
            Purpose::Announcement,
        ];
        let purpose = purposes.into_iter().find(|it| *it as u8 == preface[MAGIC.len()]);
        let purpose = purpose.filter(|_| preface.starts_with(&MAGIC)).ok_or_else(|| {
            invalid("it does not speak Tidemark's peer protocol; is it a client?")
        })?;
        self.configure_socket(socket, purpose)?;
        Ok(purpose)
    }

    /// Finishes the handshake of an accepted connection. `live` is set even if this then fails.
    pub async fn accept(
        &self,
        socket: TcpStream,
        live: &mut Option<LiveCaller>,
    ) -> io::Result<(Stream, Peer)> {
        self.with_timeout(async {
            let mut stream = self.tls.accept(socket).await?;
            let hello = receive_hello(&mut stream).await?;
            let other_release =
                hello.formats.check_compatible().err().map(RefusedCaller::OtherRelease);
            let caller = other_release.or(hello.live_cluster.map(RefusedCaller::Live));
            *live = caller.map(|refused| LiveCaller {
                name: hello.name.clone(),
                refused,
                invitation: self.invitation_in(&stream, &hello),
            });
            let admitted = self.occupants.admit(&hello.name, hello.process);
            let peer = self.identify(&stream, &hello);
            // Even a peer that we refuse gets our hello, so that it too can say what is wrong.
            let refusal = admitted.as_ref().err().map(ToString::to_string);
            let distrust = peer.as_ref().err().map(ToString::to_string);
            send_hello(&mut stream, &Hello { refusal, distrust, ..self.hello() }).await?;
            admitted?;
            hello.formats.check_compatible().map_err(invalid)?;
            Ok((stream, peer?))
        })
        .await
    }

    /// Accepts the name in a hello only if the certificate on that connection may use it.
    fn identify(&self, stream: &Stream, hello: &Hello) -> io::Result<Peer> {
        let peer = self.peer_of(stream, hello);
        self.roster.borrow().check_name(&peer)?;
        Ok(peer)
    }

    fn peer_of(&self, stream: &Stream, hello: &Hello) -> Peer {
        let certificate = PeerCertificate::of(stream);
        let mut peer = Peer::new(hello.name.clone(), hello.disk, hello.process, certificate);
        peer.protocol = hello.protocol();
        peer.expects_name = self.tls.carries_name(&self.name);
        peer
    }

    /// An invitation counts only at an address, and under a name, that the caller's certificate allows.
    fn invitation_in(&self, stream: &Stream, hello: &Hello) -> Option<Invitation> {
        let (roster, peer) = (self.roster.borrow(), self.peer_of(stream, hello));
        let address =
            hello.seat.clone().filter(|_| hello.live_cluster.is_some() && !roster.has_cluster())?;
        roster.check_name_at(&peer, Some(&address)).ok()?;
        Some(Invitation { address, former_seats: hello.former_seats.clone() })
    }

    /// Completes, with the reason, once a peer may no longer use the name that it gave.
    pub async fn distrusted(&self, peer: &Peer) -> io::Error {
        let mut roster = self.roster.clone();
        let name_is_refused = async {
            loop {
                if let Err(refusal) = roster.borrow_and_update().check_name(peer) {
                    return refusal;
                }
                if roster.changed().await.is_err() {
                    // The driver has stopped.
                    return io::ErrorKind::BrokenPipe.into();
                }
            }
        };
        tokio::select! {
            refusal = name_is_refused => refusal,
            refusal = self.tls.distrusted(peer.certificate.as_ref()) => refusal,
        }
    }

    /// Completes once this node's hello is no longer one that says `seeded`.
    pub async fn hello_outdated(&self, seeded: Option<Lineage>) {
        let _ = self.roster.clone().wait_for(|roster| roster.seeded != seeded).await;
    }

    fn hello(&self) -> Hello {
        let roster = self.roster.borrow().clone();
        Hello {
            name: self.name.clone(),
            disk: self.disk,
            process: self.occupants.own(),
            formats: Announcement::ours(),
            seeded: roster.seeded,
            seat: roster.seat.clone(),
            live_cluster: roster.live_cluster,
            former_seats: roster.former_seats.clone(),
            refusal: None,
            distrust: None,
        }
    }

    async fn with_timeout<T>(&self, step: impl Future<Output = io::Result<T>>) -> io::Result<T> {
        timeout(self.timeout, step).await?
    }

    fn configure_socket(&self, socket: &TcpStream, purpose: Purpose) -> io::Result<()> {
        socket.set_nodelay(true)?;
        if matches!(purpose, Purpose::Transfer | Purpose::StandbyState) {
            return Ok(());
        }
        // Across a partition TCP backs off for minutes. A new connection heals at once.
        let probe = self.timeout.max(Duration::from_secs(5));
        SockRef::from(socket).set_tcp_user_timeout(Some(self.timeout))?;
        SockRef::from(socket)
            .set_tcp_keepalive(&TcpKeepalive::new().with_time(probe).with_interval(probe))
    }
}

async fn send_hello(stream: &mut Stream, hello: &Hello) -> io::Result<()> {
    send(stream, &serde_json::to_vec(hello).expect("a hello has no value that JSON lacks")).await
}

async fn receive_hello(stream: &mut Stream) -> io::Result<Hello> {
    serde_json::from_slice(&receive(stream, HELLO_BYTES_MAX).await?).map_err(invalid)
}

async fn send(stream: &mut (impl AsyncWrite + Unpin), body: &[u8]) -> io::Result<()> {
    let mut bytes = BytesMut::new();
    frame::put(&mut bytes, |out| out.extend_from_slice(body));
    stream.write_all(&bytes).await?;
    stream.flush().await
}

/// Each side sends nothing more until it has the other's frame, so no later byte is swallowed.
async fn receive(stream: &mut (impl AsyncRead + Unpin), bytes_max: usize) -> io::Result<Bytes> {
    let mut frames = Frames::new(bytes_max);
    loop {
        if let Some(body) = frames.take()? {
            return Ok(body);
        }
        frames.fill(stream).await?;
    }
}
