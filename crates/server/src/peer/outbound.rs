//! Connections that this node dials, and the bounded queue in front of each.
//!
//! They are written from the driver's thread, which saves a quiet cluster a hand-off. One that
//! carries much moves to the sender's thread for as long as that lasts: copying every entry four
//! times would otherwise be half of a leader's driver.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::BytesMut;
use parking_lot::Mutex;
use tidemark_core::PeerMessage;
use tidemark_replica::Name;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::runtime::Handle;
use tokio::sync::Notify;
use tokio::task::{AbortHandle, JoinSet};

use super::occupants::Occupancy;
use super::{Handshake, PeerEvent, Purpose, frame};
use crate::mailbox::Mailbox;
use crate::net::tls::Stream;
use crate::runtime_thread::RuntimeThread;

const REDIAL_MIN: Duration = Duration::from_millis(10);
const REDIAL_MAX: Duration = Duration::from_millis(200);
/// A buffer that a burst made larger than this is given back.
const KEPT_BYTES_MAX: usize = 2 << 20;
const WEIGHING: Weighing =
    Weighing { period: Duration::from_millis(10), light: 0.0..24e6, heavy: 12e6..f64::INFINITY };

/// When a connection moves. The rates are in bytes a second, and overlap so that it does not flap.
struct Weighing {
    period: Duration,
    /// At these it stays on the driver's thread.
    light: Range<f64>,
    /// At these it stays on the sender's.
    heavy: Range<f64>,
}

/// The connections to every other member.
pub(crate) struct Links {
    handshake: Handshake,
    events: Mailbox<PeerEvent>,
    queue_bytes_max: usize,
    /// A node with little memory has none.
    sender: Option<RuntimeThread>,
    weighing: &'static Weighing,
    by_name: BTreeMap<Name, Link>,
}

struct Link {
    address: String,
    /// Control, then bulk.
    lanes: [Arc<Lane>; 2],
    task: AbortHandle,
}

#[derive(Default)]
struct Lane {
    /// `None` while there is no connection, or once it has overflowed.
    queue: Mutex<Option<Queue>>,
    wake: Notify,
}

#[derive(Default)]
struct Queue {
    /// Counts the lane's connections, so that the pump of an old one takes nothing from the next.
    connection: u64,
    messages: Vec<PeerMessage>,
    bytes: usize,
}

impl Links {
    pub fn new(
        handshake: Handshake,
        events: Mailbox<PeerEvent>,
        queue_bytes_max: usize,
        sender: Option<RuntimeThread>,
    ) -> Self {
        Self {
            handshake,
            events,
            queue_bytes_max,
            sender,
            weighing: &WEIGHING,
            by_name: BTreeMap::new(),
        }
    }

    /// Keeps connections to exactly these names, on the current runtime.
    pub fn connect_to(&mut self, addresses: BTreeMap<Name, String>) {
        let stale = |name: &Name, link: &mut Link| addresses.get(name) != Some(&link.address);
        for (name, link) in self.by_name.extract_if(.., stale) {
            link.task.abort();
            self.events.post(PeerEvent::Down(name));
        }
        for (name, address) in addresses {
            self.by_name.entry(name.clone()).or_insert_with(|| {
                let lanes = <[Arc<Lane>; 2]>::default();
                let (handshake, events) = (self.handshake.clone(), self.events.clone());
                let sender = self.sender.as_ref().map(|it| (it.handle().clone(), self.weighing));
                let occupancy = handshake.occupants.start_dialling(&name);
                let keep = keep_up(
                    handshake,
                    events,
                    name,
                    address.clone(),
                    occupancy,
                    lanes.clone(),
                    sender,
                );
                Link { address, lanes, task: tokio::spawn(keep).abort_handle() }
            });
        }
    }

    /// Cuts short the pause before the next attempt to connect to this name.
    pub fn hurry(&self, name: &Name) {
        if let Some(link) = self.by_name.get(name) {
            link.lanes[0].wake.notify_one();
        }
    }

    /// Queues a message. A peer that lets its queue fill loses the connection, since no later
    /// message may arrive without the core hearing that an earlier one did not.
    pub fn send(&self, to: &Name, message: PeerMessage) {
        let Some(link) = self.by_name.get(to) else { return };
        let lane = &link.lanes[usize::from(message.is_bulk())];
        let mut queue = lane.queue.lock();
        let Some(Queue { messages, bytes, .. }) = queue.as_mut() else { return };
        let was_empty = messages.is_empty();
        if *bytes > self.queue_bytes_max {
            *queue = None;
        } else {
            *bytes += message.weight();
            messages.push(message);
        }
        let is_news = was_empty || queue.is_none();
        drop(queue);
        if is_news {
            lane.wake.notify_one();
        }
    }
}

async fn keep_up(
    handshake: Handshake,
    events: Mailbox<PeerEvent>,
    name: Name,
    address: String,
    occupancy: Occupancy,
    lanes: [Arc<Lane>; 2],
    sender: Option<(Handle, &'static Weighing)>,
) {
    let (mut pause, mut told) = (REDIAL_MIN, String::new());
    for connection in 0.. {
        let dialled = async {
            let (control, hello) = handshake.dial(&name, &address, Purpose::Control).await?;
            occupancy.set(Some(hello.process));
            let (bulk, _) = handshake.dial(&name, &address, Purpose::Bulk).await?;
            io::Result::Ok((control, bulk))
        };
        let error = match dialled.await {
            Err(error) => error,
            Ok((control, bulk)) => {
                tracing::info!("connected to {name} at {address}");
                (pause, told) = (REDIAL_MIN, String::new());
                for lane in &lanes {
                    *lane.queue.lock() = Some(Queue { connection, ..Queue::default() });
                }
                events.post(PeerEvent::Up(name.clone()));
                let pump =
                    |lane: &Arc<Lane>, stream| Pump { lane: lane.clone(), connection, stream };
                let Err(error) = tokio::try_join!(
                    pump(&lanes[0], control).run(None),
                    pump(&lanes[1], bulk).run(sender.as_ref())
                );
                for lane in &lanes {
                    *lane.queue.lock() = None;
                }
                events.post(PeerEvent::Down(name.clone()));
                error
            }
        };
        occupancy.set(None);
        if told != error.to_string() {
            told = error.to_string();
            tracing::info!("no connection to {name} at {address}: {told}");
        }
        drop(tokio::time::timeout(pause, lanes[0].wake.notified()).await);
        pause = REDIAL_MAX.min(2 * pause);
    }
}

/// Writes one lane's queue to one connection.
struct Pump {
    lane: Arc<Lane>,
    connection: u64,
    stream: Stream,
}

impl Pump {
    /// Ends only when the connection fails.
    async fn run(mut self, sender: Option<&(Handle, &Weighing)>) -> io::Result<Infallible> {
        loop {
            let Some((sender, Weighing { period, light, heavy })) = sender else {
                self = self.run_while(0.0..f64::INFINITY, Duration::MAX).await?;
                continue;
            };
            self = self.run_while(light.clone(), *period).await?;
            // A set, because dropping one ends its task.
            let mut away = JoinSet::new();
            away.spawn_on(self.run_while(heavy.clone(), *period), sender);
            self = away.join_next().await.expect("there is one")??;
        }
    }

    async fn run_while(mut self, bytes_per_sec: Range<f64>, period: Duration) -> io::Result<Self> {
        let (mut messages, mut sending) = (Vec::new(), BytesMut::new());
        let (mut since, mut sent_bytes) = (Instant::now(), 0);
        loop {
            match self.lane.queue.lock().as_mut() {
                Some(queue) if queue.connection != self.connection => {
                    // It outlived its connection on the other thread, and took the next one's call.
                    self.lane.wake.notify_one();
                    return Err(io::Error::other("there is a newer connection"));
                }
                Some(queue) => {
                    std::mem::swap(&mut queue.messages, &mut messages);
                    queue.bytes = 0;
                }
                None => return Err(io::Error::other("it does not keep up with what is sent")),
            }
            for message in messages.drain(..) {
                frame::put(&mut sending, |out| message.encode(out));
            }
            if !sending.is_empty() {
                self.stream.write_all(&sending).await?;
                self.stream.flush().await?;
                sent_bytes += sending.len();
                sending.clear();
                if sending.capacity() > KEPT_BYTES_MAX {
                    sending = BytesMut::new();
                }
                let elapsed = since.elapsed();
                if elapsed > period {
                    if !bytes_per_sec.contains(&(sent_bytes as f64 / elapsed.as_secs_f64())) {
                        return Ok(self);
                    }
                    (since, sent_bytes) = (since + elapsed, 0);
                }
            }
            tokio::select! {
                biased;
                () = self.lane.wake.notified() => {}
                // The peer never writes here, so this ends only when the connection does.
                read = self.stream.read_u8() => return read.and(Err(io::ErrorKind::InvalidData.into())),
            }
        }
    }
}

#[cfg(test)]
mod tests;
