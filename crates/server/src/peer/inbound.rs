//! Connections that other nodes dialled.
//!
//! Anybody can connect, so connections are accepted and their handshakes are computed on a thread
//! of their own, where a flood takes no time from consensus. Each then moves to the thread that
//! serves it. There is a [`ConnectionPool`] for each stage, so connections that stop at one stage
//! cannot displace those that have passed it.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidemark_core::PeerMessage;
use tidemark_replica::{Lineage, Name};
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, mpsc};

use super::acceptor::Port;
use super::frame::{Frames, HEADER_BYTES, MESSAGE_BYTES_MAX, invalid};
use super::handshake::LiveCaller;
use super::receiver::{ReadingThreads, Receiver, Seat};
use super::{Handshake, Peer, PeerEvent, Purpose, StandbyCaller, invitations, lifeline};
use crate::mailbox::Mailbox;
use crate::moving::{self, Registration};
use crate::net::connection_pool::ConnectionPool;
use crate::net::tls::Stream;
use crate::peer::catch_up::CatchUp;

/// The size of each pool. The largest cluster needs 30 connections, and 6 for each transfer.
const CONNECTIONS_MAX: usize = 256;
/// Of what a name that is no member sends, only its status counts, which is smaller than this.
const OUTSIDER_BYTES_MAX: usize = 64 << 10;
/// All such names together have about this much decoded in a millisecond.
const OUTSIDER_BYTES_PER_MILLI: usize = 8 << 10;
/// A read of up to this size takes no turn, so that a flood does not delay a new member's statuses.
const SMALL_READ_BYTES_MAX: usize = 16 << 10;
/// Instead, each connection has about this much of such reads decoded in a millisecond.
const SMALL_READ_BYTES_PER_MILLI: usize = 256;
/// How many of a connection's reads may wait for the driver. After that the peer's own queue fills.
const READS_AHEAD_MAX: usize = 16;
const WARNING_INTERVAL: Duration = Duration::from_secs(5);

/// Accepts the connections of peers, and serves them for as long as they are trusted.
pub(crate) struct PeerListener {
    handshake: Handshake,
    events: Mailbox<PeerEvent>,
    standbys: Mailbox<StandbyCaller>,
    threads: Arc<ReadingThreads>,
    catch_up: CatchUp,
    /// Connections that have sent nothing yet.
    silent: ConnectionPool<IpAddr>,
    /// Connections that have begun the handshake.
    handshaking: ConnectionPool<IpAddr>,
    /// Connections from the names that the roster lists.
    listed: ConnectionPool<Name>,
    /// Connections from other names, such as that of a member that is being added.
    unlisted: ConnectionPool<Name>,
    /// Names that are no members take turns. A message can take many times its size in memory, and
    /// they could otherwise send more than the driver has time to drop.
    outsiders_turn: tokio::sync::Mutex<()>,
    last_warning: Mutex<Option<Instant>>,
}

impl PeerListener {
    /// Messages are read where `receiver` says, and `catch_up` serves transfers and values.
    pub fn new(
        receiver: &Receiver,
        events: Mailbox<PeerEvent>,
        standbys: Mailbox<StandbyCaller>,
        catch_up: CatchUp,
    ) -> Self {
        Self {
            handshake: catch_up.handshake.clone(),
            events,
            standbys,
            threads: receiver.threads(),
            catch_up,
            silent: ConnectionPool::small(CONNECTIONS_MAX),
            handshaking: ConnectionPool::small(CONNECTIONS_MAX),
            listed: ConnectionPool::new(CONNECTIONS_MAX / 4),
            unlisted: ConnectionPool::small(CONNECTIONS_MAX / 4),
            outsiders_turn: tokio::sync::Mutex::new(()),
            last_warning: Mutex::new(None),
        }
    }

    /// Accepts connections, keeps a lifeline to the leader and sends invitations, while that runtime lasts.
    pub fn start(self, listener: std::net::TcpListener, runtime: &Handle) -> io::Result<()> {
        let _entered = runtime.enter();
        runtime.spawn(invitations::send(self.handshake.clone()));
        runtime.spawn(lifeline::keep(self.handshake.clone(), self.events.clone()));
        runtime.spawn(self.run(Port::Plain(listener.try_into()?)));
        Ok(())
    }

    async fn run(self, mut port: Port) {
        let (lifelines, mut arrived) = mpsc::unbounded_channel();
        let this = Arc::new(self);
        loop {
            let (socket, from) = tokio::select! {
                accepted = port.accept() => accepted,
                Some(lifeline) = arrived.recv() => {
                    port.hold(&lifeline);
                    continue;
                }
            };
            let (this, lifelines) = (this.clone(), lifelines.clone());
            tokio::spawn(async move {
                if let Err(error) = this.admit(socket, from, &lifelines).await {
                    this.log_refusal(from, &error);
                }
            });
        }
    }

    /// Completes the handshake of a new connection, and moves it to the runtime that will serve it.
    async fn admit(
        self: &Arc<Self>,
        mut socket: TcpStream,
        from: SocketAddr,
        lifelines: &mpsc::UnboundedSender<OwnedFd>,
    ) -> io::Result<()> {
        let purpose = self.silent.hold(from.ip(), self.handshake.read_purpose(&mut socket)).await?;
        let runtime = match purpose {
            Purpose::Control | Purpose::Bulk => &self.threads.driver,
            Purpose::Transfer | Purpose::Values => &self.catch_up.runtime,
            Purpose::Standby | Purpose::StandbyState => {
                self.standbys.post((socket.into_std()?, from, purpose));
                return Ok(());
            }
            Purpose::Challenge => {
                return self.handshaking.hold(from.ip(), self.handshake.respond(socket)).await;
            }
            Purpose::Announcement => {
                let heed = |claim| self.events.post(PeerEvent::Announced(claim));
                return self.handshaking.hold(from.ip(), self.handshake.hear(socket, heed)).await;
            }
            Purpose::Lifeline => {
                let lifeline = socket.as_fd().try_clone_to_owned()?;
                let (_, peer) = self.greet(socket, from).await?;
                if self.handshake.roster.borrow().is_member(&peer.name) {
                    let _ = lifelines.send(lifeline);
                }
                return Ok(());
            }
        };
        // A socket belongs to the runtime that registered it, and cannot be moved from under TLS.
        let socket = {
            let _entered = runtime.enter();
            TcpStream::from_std(socket.into_std()?)?
        };
        let seeded = self.handshake.roster.borrow().seeded;
        let (stream, peer) = self.greet(socket, from).await?;
        let (this, seat) = (self.clone(), Seat::on_driver(self.threads.clone()));
        let place = seat.clone();
        let serve = Box::pin(async move {
            if let Err(error) = this.serve(stream, Arc::new(peer), purpose, seeded, &seat).await {
                this.log_refusal(from, &error);
            }
        });
        match purpose {
            Purpose::Control | Purpose::Bulk => moving::spawn(place, serve),
            _ => drop(runtime.spawn(serve)),
        }
        Ok(())
    }

    /// Exchanges hellos, and tells the core what the caller's shows of a live cluster.
    async fn greet(&self, socket: TcpStream, from: SocketAddr) -> io::Result<(Stream, Peer)> {
        let mut live = None;
        let handshake = Box::pin(self.handshake.accept(socket, &mut live));
        let accepted = self.handshaking.hold(from.ip(), handshake).await;
        if let Some(LiveCaller { name, refused, invitation }) = live {
            if let Some(invitation) = invitation {
                self.events.post(PeerEvent::Invited(name.clone(), invitation));
            }
            if accepted.is_err() {
                self.events.post(PeerEvent::Refused(name, refused));
            }
        }
        accepted
    }

    async fn serve(
        &self,
        stream: Stream,
        peer: Arc<Peer>,
        purpose: Purpose,
        seeded: Option<Lineage>,
        seat: &Seat,
    ) -> io::Result<()> {
        if matches!(purpose, Purpose::Transfer | Purpose::Values) {
            let served = self.catch_up.state_server.serve(stream, &peer, purpose);
            return self.while_trusted(&peer, served).await;
        }
        self.events.post(PeerEvent::InboundOpened(peer.name.clone()));
        let mut was_used = false;
        let ended = tokio::select! {
            ended = self.while_trusted(&peer, self.read_messages(stream, &peer, seat, &mut was_used)) => ended,
            // The peer dials again, and stops if this node's new cluster has replaced its own.
            () = self.handshake.hello_outdated(seeded) => Ok(()),
        };
        // A peer that meant to reach another node hangs up after our hello, and tries again several times
        // a second. If that peer leads, this node would each time take it for lost.
        if was_used {
            self.events.post(PeerEvent::InboundClosed(peer.name.clone()));
        }
        ended
    }

    /// Runs `work` until the membership or the trusted authorities change in a way that would have
    /// made the peer's handshake fail.
    async fn while_trusted(
        &self,
        peer: &Peer,
        work: impl Future<Output = io::Result<()>>,
    ) -> io::Result<()> {
        let is_listed = self.handshake.roster.borrow().lists(&peer.name);
        let pool = if is_listed { &self.listed } else { &self.unlisted };
        tokio::select! {
            biased;
            ended = pool.hold(peer.name.clone(), work) => ended,
            refusal = self.handshake.distrusted(peer) => Err(refusal),
        }
    }

    /// Sets `was_used` once anything has arrived.
    async fn read_messages(
        &self,
        mut stream: Stream,
        peer: &Arc<Peer>,
        seat: &Seat,
        was_used: &mut bool,
    ) -> io::Result<()> {
        let mut caller = self.handshake.occupants.check(&peer.name, peer.process);
        let mut frames = Frames::new(MESSAGE_BYTES_MAX);
        let reads_ahead = Arc::new(Semaphore::new(READS_AHEAD_MAX));
        let mut registration = Registration::here();
        loop {
            let permit = reads_ahead.clone().acquire_owned().await.expect("it is never closed");
            frames.fill(&mut stream).await?;
            *was_used = true;
            let admission = caller.admit(self.handshake.timeout).await?;
            let is_member = || self.handshake.roster.borrow().is_member(&peer.name);
            let takes_turn = !is_member() && frames.buffered_bytes() > SMALL_READ_BYTES_MAX;
            let _turn = if takes_turn { Some(self.outsiders_turn.lock().await) } else { None };
            let is_member = is_member();
            let (mut messages, mut bytes) = (Vec::new(), 0);
            let bytes_max = if is_member { MESSAGE_BYTES_MAX } else { OUTSIDER_BYTES_MAX };
            let decode =
                if is_member { PeerMessage::decode } else { PeerMessage::decode_from_outsider };
            while let Some(body) = frames.take_at_most(bytes_max)? {
                bytes += HEADER_BYTES + body.len();
                if body.is_empty() {
                    continue;
                }
                let message = decode(peer.protocol.message_in(body)?).map_err(invalid)?;
                if let PeerMessage::Replica(message) = &message
                    && let Some(address) = message.claimed_address()
                {
                    self.handshake.roster.borrow().check_claimed_address(peer, address)?;
                }
                messages.push(message);
            }
            if !messages.is_empty() {
                self.events.post(PeerEvent::Messages(peer.clone(), admission, messages, permit));
            }
            if !is_member && bytes > 0 {
                let rate =
                    if takes_turn { OUTSIDER_BYTES_PER_MILLI } else { SMALL_READ_BYTES_PER_MILLI };
                tokio::time::sleep(Duration::from_millis(bytes.div_ceil(rate) as u64)).await;
            }
            seat.settle(is_member).await;
            registration.follow(&mut stream);
        }
    }

    /// Logs why a connection was refused, at most once in a while. A peer that merely stops is not
    /// logged.
    fn log_refusal(&self, from: SocketAddr, error: &io::Error) {
        use io::ErrorKind::{BrokenPipe, ConnectionReset, TimedOut, UnexpectedEof};
        let mut last_warning = self.last_warning.lock();
        if !matches!(error.kind(), BrokenPipe | ConnectionReset | TimedOut | UnexpectedEof)
            && last_warning.is_none_or(|at| at.elapsed() > WARNING_INTERVAL)
        {
            *last_warning = Some(Instant::now());
            tracing::warn!("refused a peer connection from {from}: {error}");
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;
    use std::thread::{self, ThreadId};

    use bytes::BytesMut;
    use tidemark_replica::DiskId;
    use tidemark_scheduler::Scheduler;
    use tokio::io::AsyncWriteExt;
    use tokio::net::TcpListener;
    use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};
    use tokio::sync::watch;
    use tokio::time::timeout;

    use super::*;
    use crate::config::{Config, Settings};
    use crate::fixture::{Home, PATIENCE};
    use crate::net::tls::PeerTls;
    use crate::peer::frame::put;
    use crate::peer::occupants::Occupants;
    use crate::peer::roster::Roster;

    /// A node's listener, and a leader that dials it.
    struct Pair {
        listener: Arc<PeerListener>,
        socket: TcpListener,
        events: UnboundedReceiver<(PeerEvent, ThreadId)>,
        leader: Handshake,
        receiver: Receiver,
        _kept: (watch::Sender<Arc<Roster>>, Home),
    }

    impl Pair {
        async fn new(roster: Roster) -> Self {
            let (publisher, roster) = watch::channel(Arc::new(roster));
            let handshake = |name: &'static str| Handshake {
                name: name.into(),
                disk: DiskId(1),
                tls: PeerTls::default(),
                roster: roster.clone(),
                dialler: tidemark_dial::Dialler::default(),
                occupants: Occupants::new(),
                timeout: PATIENCE,
            };
            let (leader, newcomer) = (handshake("n1"), handshake("n4"));
            let settings = Settings {
                name: Some("n4".into()),
                data_dir: Some("/unused".into()),
                initial_cluster: Some("n4=127.0.0.1:1".into()),
                ..Settings::default()
            };
            let (home, runtime) = (Home::new(), Handle::current());
            let (log, store) = (home.log(), home.store());
            let catch_up = CatchUp::start(
                &Config::new(settings).unwrap(),
                &newcomer,
                (&log.reader(), &store),
                &Scheduler::default(),
                Mailbox::new(drop),
                &runtime,
            );
            let ((sender, events), receiver) = (unbounded_channel(), Receiver::new(runtime, None));
            let mailbox =
                Mailbox::new(move |event| drop(sender.send((event, thread::current().id()))));
            let listener =
                Arc::new(PeerListener::new(&receiver, mailbox, Mailbox::new(drop), catch_up));
            let socket = TcpListener::bind("127.0.0.1:0").await.unwrap();
            Self { listener, socket, events, leader, receiver, _kept: (publisher, home) }
        }

        async fn dial(&self, name: &'static str) -> io::Result<Stream> {
            let address = self.socket.local_addr().unwrap().to_string();
            Ok(self.leader.dial(&name.into(), &address, Purpose::Control, &mut None).await?.0)
        }

        /// Accepts one connection, and serves it until it ends.
        async fn serve(&self) {
            let (mut accepted, _) = self.socket.accept().await.unwrap();
            let handshake = &self.listener.handshake;
            let purpose = handshake.read_purpose(&mut accepted).await.unwrap();
            let (stream, peer) = handshake.accept(accepted, &mut None).await.unwrap();
            let seat = Seat::on_driver(self.receiver.threads());
            self.listener.serve(stream, Arc::new(peer), purpose, None, &seat).await.unwrap_err();
        }

        async fn connect(&mut self) -> Stream {
            let accept = async {
                let (accepted, from) = self.socket.accept().await.unwrap();
                self.listener.admit(accepted, from, &unbounded_channel().0).await.unwrap();
            };
            let (stream, ()) = tokio::join!(self.dial("n4"), accept);
            assert!(matches!(self.next_event().await.0, PeerEvent::InboundOpened(_)));
            stream.unwrap()
        }

        async fn next_event(&mut self) -> (PeerEvent, ThreadId) {
            timeout(PATIENCE, self.events.recv()).await.unwrap().unwrap()
        }
    }

    fn numbered(id: u64) -> BytesMut {
        let mut bytes = BytesMut::new();
        put(&mut bytes, |out| PeerMessage::NotLeader { id }.encode(out));
        bytes
    }

    #[tokio::test]
    async fn only_the_end_of_a_connection_that_was_used_counts_as_a_loss() {
        let mut pair = Pair::new(Roster::default()).await;
        let mut reports_loss = async |dialled: &'static str| {
            let dial = async {
                if let Ok(mut stream) = pair.dial(dialled).await {
                    stream.write_all(&[0]).await.unwrap();
                }
            };
            tokio::join!(dial, pair.serve());
            let mut events = std::iter::from_fn(|| pair.events.try_recv().ok());
            events.any(|(event, _)| matches!(event, PeerEvent::InboundClosed(_)))
        };
        assert!(!reports_loss("n3").await, "the leader only looked for a former member here");
        assert!(reports_loss("n4").await);
    }

    /// Each write ends within a frame, so half of a message moves with the connection.
    #[tokio::test]
    async fn a_members_messages_stay_in_order_while_its_connection_moves_and_an_outsiders_stay_put()
    {
        for (roster, threads_expected) in [(Roster::of_one_member("n1"), 2), (Roster::default(), 1)]
        {
            let mut pair = Pair::new(roster).await;
            let (mut stream, mut threads) = (pair.connect().await, HashSet::new());
            stream.write_all(&numbered(0)[..5]).await.unwrap();
            for sent in 0..30 {
                pair.receiver.set_wanted(sent % 6 >= 3);
                let bytes = [&numbered(sent)[5..], &numbered(sent + 1)[..5]].concat();
                stream.write_all(&bytes).await.unwrap();
                let (PeerEvent::Messages(_, _, messages, _), thread) = pair.next_event().await
                else {
                    panic!("a move is no loss");
                };
                assert!(matches!(messages[..], [PeerMessage::NotLeader { id }] if id == sent));
                threads.insert(thread);
            }
            assert_eq!(threads.len(), threads_expected);
            drop(stream);
            assert!(matches!(pair.next_event().await.0, PeerEvent::InboundClosed(_)));
        }
    }

    #[tokio::test]
    async fn a_connection_is_read_only_a_little_ahead_of_the_driver() {
        let mut pair = Pair::new(Roster::of_one_member("n1")).await;
        pair.receiver.set_wanted(true);
        let (mut stream, mut unhandled) = (pair.connect().await, Vec::new());
        for id in 0..READS_AHEAD_MAX as u64 {
            stream.write_all(&numbered(id)).await.unwrap();
            unhandled.push(pair.next_event().await);
        }
        stream.write_all(&numbered(99)).await.unwrap();
        assert!(timeout(Duration::from_millis(50), pair.events.recv()).await.is_err());
        unhandled.pop();
        assert!(matches!(pair.next_event().await.0, PeerEvent::Messages(..)));
    }
}
