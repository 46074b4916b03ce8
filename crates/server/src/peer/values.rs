//! Carries the call with which a store fetches single values from the other members. The store
//! decides what to ask and what to believe.
//!
//! A node dials a member when it first has a request for it, and keeps that connection. It carries
//! one request at a time, and each request and reply is one frame. Both ends run on the background
//! runtime, and the disk is read on its blocking threads.

use std::collections::BTreeMap;
use std::io;
use std::ops::ControlFlow;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use bytes::{Bytes, BytesMut};
use parking_lot::Mutex;
use tidemark_replica::{DiskId, Name};
use tidemark_store::{Answered, Peers, Store, ValueReply, ValueRequest, Waiter};
use tokio::io::AsyncWriteExt;
use tokio::runtime::Handle;
use tokio::time::timeout;

use super::frame::{self, Frames, MESSAGE_BYTES_MAX, invalid};
use super::handshake::{Handshake, Purpose};
use super::roster::Peer;
use crate::config::Config;
use crate::net::tls::Stream;
use crate::workers::throttle::IoThrottle;

/// If a member has not replied by then, the next one is asked as well.
const NEXT_MEMBER_AFTER: Duration = Duration::from_millis(20);
/// A call that takes longer than this is given up, with its connection.
const CALL_TIME_MAX: Duration = Duration::from_secs(10);

/// The asking end.
struct ValueClient {
    handshake: Handshake,
    runtime: Handle,
    /// How long a client's read waits. It is a third of the time after which a read counts as hung.
    read_wait_max: Duration,
    links: Mutex<BTreeMap<DiskId, Arc<Link>>>,
}

/// The way to one member.
struct Link {
    disk: DiskId,
    name: Name,
    address: String,
    connection: tokio::sync::Mutex<Option<Stream>>,
    /// It has failed to reply in time, and has not replied since. It is still asked, but last, and
    /// nobody waits long for it.
    is_silent: AtomicBool,
}

impl ValueClient {
    fn new(config: &Config, handshake: Handshake, runtime: &Handle) -> Self {
        let read_wait_max = config.election_timeout;
        Self { handshake, runtime: runtime.clone(), read_wait_max, links: Mutex::default() }
    }

    /// The links to the present members, in the order in which to ask them.
    fn links(&self) -> Option<Vec<Arc<Link>>> {
        let partners = self.handshake.roster.borrow().value_partners(self.handshake.disk)?;
        let mut links = self.links.lock();
        let mut former = std::mem::take(&mut *links);
        for (disk, name, address) in partners {
            let kept = former.remove(&disk).filter(|link| link.address == address);
            let (connection, is_silent) = Default::default();
            let new = || Arc::new(Link { disk, name, address, connection, is_silent });
            links.insert(disk, kept.unwrap_or_else(new));
        }
        let mut links: Vec<_> = links.values().cloned().collect();
        fastrand::shuffle(&mut links);
        links.sort_by_cached_key(|link| link.is_silent.load(Relaxed));
        Some(links)
    }

    /// Starts a call, whose outcome arrives in `outcomes` unless the node stops first.
    fn start(&self, link: &Arc<Link>, request: &Bytes, outcomes: &Outcomes) {
        let (link, request, outcomes) = (link.clone(), request.clone(), outcomes.clone());
        let handshake = self.handshake.clone();
        self.runtime.spawn(async move {
            let reply = timeout(CALL_TIME_MAX, link.call(&handshake, &request)).await;
            let reply = reply.unwrap_or_else(|elapsed| Err(elapsed.into()));
            if !link.is_silent.swap(reply.is_err(), Relaxed)
                && let Err(error) = &reply
            {
                tracing::warn!("cannot fetch values from {}: {error}", link.name);
            }
            let _ = outcomes.send((link.disk, reply.ok()));
        });
    }
}

type Outcomes = mpsc::Sender<(DiskId, Option<ValueReply>)>;

impl Peers for ValueClient {
    fn ask(
        &self,
        request: &ValueRequest,
        waiter: Waiter,
        take: &mut dyn FnMut(ValueReply) -> ControlFlow<()>,
    ) -> Answered {
        let Some(links) = self.links() else { return Answered::NotByAll };
        let wait_max = if waiter == Waiter::Client { self.read_wait_max } else { CALL_TIME_MAX };
        let (deadline, request) = (Instant::now() + wait_max, framed(&request.encode()));
        let (sender, outcomes) = mpsc::channel();
        let mut sender = Some(sender);
        let mut unasked = links.iter();
        let mut awaited = Vec::new();
        let mut replies = 0;
        loop {
            if let (Some(link), Some(sender)) = (unasked.next(), &sender) {
                self.start(link, &request, sender);
                awaited.push(link);
            }
            let is_all_asked = unasked.len() == 0;
            sender.take_if(|_| is_all_asked);
            let is_hopeful = awaited.iter().any(|link| !link.is_silent.load(Relaxed));
            let wait = if is_all_asked && is_hopeful {
                deadline.saturating_duration_since(Instant::now())
            } else {
                NEXT_MEMBER_AFTER
            };
            let Ok((disk, reply)) = outcomes.recv_timeout(wait) else {
                if is_all_asked {
                    break;
                }
                continue;
            };
            awaited.retain(|link| link.disk != disk);
            replies += usize::from(reply.is_some());
            if reply.is_some_and(|reply| take(reply).is_break()) {
                return Answered::NotByAll;
            }
        }
        for link in awaited {
            link.is_silent.store(true, Relaxed);
        }
        if replies == links.len() { Answered::ByAll } else { Answered::NotByAll }
    }
}

impl Link {
    /// The connection is put back only after a whole reply, so no call gets the reply to another.
    async fn call(&self, handshake: &Handshake, request: &[u8]) -> io::Result<ValueReply> {
        let mut connection = self.connection.lock().await;
        // A kept connection may have ended with the member's last process.
        if let Some(mut stream) = connection.take()
            && let Ok(reply) = exchange(&mut stream, request).await
        {
            *connection = Some(stream);
            return Ok(reply);
        }
        let (mut stream, found) =
            handshake.dial(&self.name, &self.address, Purpose::Values, &mut None).await?;
        if found.disk != self.disk {
            return Err(invalid("it has another disk now"));
        }
        let reply = exchange(&mut stream, request).await?;
        *connection = Some(stream);
        Ok(reply)
    }
}

async fn exchange(stream: &mut Stream, request: &[u8]) -> io::Result<ValueReply> {
    stream.write_all(request).await?;
    stream.flush().await?;
    let reply = receive(stream, MESSAGE_BYTES_MAX).await?;
    ValueReply::decode(&reply).ok_or_else(|| invalid("a reply with values is malformed"))
}

/// The answering end.
#[derive(Clone)]
pub(crate) struct ValueServer {
    handshake: Handshake,
    store: Arc<Store>,
    throttle: Arc<IoThrottle>,
}

impl ValueServer {
    /// Lets `store` fetch values from the other members, and returns the end that answers them.
    pub fn connect(
        config: &Config,
        handshake: &Handshake,
        store: &Arc<Store>,
        throttle: &Arc<IoThrottle>,
        background: &Handle,
    ) -> Self {
        store.repair_from(Arc::new(ValueClient::new(config, handshake.clone(), background)));
        Self { handshake: handshake.clone(), store: store.clone(), throttle: throttle.clone() }
    }

    /// Answers the requests on `stream`, for as long as `peer` is a member.
    pub async fn serve(&self, mut stream: Stream, peer: &Peer) -> io::Result<()> {
        loop {
            let request = receive(&mut stream, ValueRequest::BYTES_MAX).await?;
            let request = ValueRequest::decode(&request)
                .ok_or_else(|| invalid("a request for values is malformed"))?;
            self.check_partner(peer)?;
            let store = self.store.clone();
            let answer = move || store.answer(&request).map(|reply| framed(&reply.encode()));
            let reply = tokio::task::spawn_blocking(answer).await?.map_err(io::Error::other)?;
            // A client may be waiting, so it is other background work that yields.
            self.throttle.charge(reply.len() as u64);
            stream.write_all(&reply).await?;
            stream.flush().await?;
        }
    }

    /// Ids are easy to guess, so without this check a removed member could read every value.
    fn check_partner(&self, peer: &Peer) -> io::Result<()> {
        let partners = self.handshake.roster.borrow().value_partners(self.handshake.disk);
        let is_peer = |(disk, name, _): &_| *disk == peer.disk && *name == peer.name;
        if partners.iter().flatten().any(is_peer) {
            return Ok(());
        }
        let why = format!("{} is not a member that this node gives values to", peer.name);
        Err(io::Error::new(io::ErrorKind::PermissionDenied, why))
    }
}

fn framed(body: &[u8]) -> Bytes {
    let mut out = BytesMut::new();
    frame::put(&mut out, |out| out.extend_from_slice(body));
    out.freeze()
}

/// Each end sends nothing more until it has a reply or a request, so no later byte is swallowed.
async fn receive(stream: &mut Stream, body_bytes_max: usize) -> io::Result<Bytes> {
    let mut frames = Frames::new(body_bytes_max);
    loop {
        if let Some(body) = frames.take()? {
            return Ok(body);
        }
        frames.fill(stream).await?;
    }
}
