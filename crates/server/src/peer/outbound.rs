//! The connections that this node dials, and the bounded queue in front of each.
//!
//! A connection is normally written from the driver's thread, which saves a hand-off between
//! threads. While a bulk connection carries much data it moves to the sender thread. Copying every
//! entry to four followers would otherwise take half of the time of a leader's driver.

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
const PLACEMENT: Placement =
    Placement { period: Duration::from_millis(10), light: 0.0..24e6, heavy: 12e6..f64::INFINITY };

/// Decides which thread writes a connection. The rates are in bytes a second. The two ranges
/// overlap, so that a connection does not keep moving back and forth.
struct Placement {
    /// The time over which the rate is measured.
    period: Duration,
    /// At these rates a connection stays on the driver's thread.
    light: Range<f64>,
    /// At these rates a connection stays on the sender thread.
    heavy: Range<f64>,
}

/// The connections to every other member.
pub(crate) struct Links {
    handshake: Handshake,
    events: Mailbox<PeerEvent>,
    queue_bytes_max: usize,
    /// The sender thread. A node with little memory or one core has none.
    sender: Option<RuntimeThread>,
    placement: &'static Placement,
    by_name: BTreeMap<Name, Link>,
}

/// The two connections to one peer, and the task that keeps them up.
struct Link {
    address: String,
    lanes: Lanes,
    task: AbortHandle,
}

#[derive(Clone, Default)]
struct Lanes {
    control: Arc<Lane>,
    bulk: Arc<Lane>,
}

/// The queue of messages for one connection. It outlives the connection.
#[derive(Default)]
struct Lane {
    /// This is `None` while there is no connection, and after the queue has overflowed.
    queue: Mutex<Option<Queue>>,
    wake: Notify,
}

#[derive(Default)]
struct Queue {
    /// Numbers the lane's connections, so that the writer of an old one takes nothing meant for the
    /// next.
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
            placement: &PLACEMENT,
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
                let lanes = Lanes::default();
                let dialler = Dialler {
                    handshake: self.handshake.clone(),
                    events: self.events.clone(),
                    occupancy: self.handshake.occupants.start_dialling(&name),
                    name,
                    address: address.clone(),
                    lanes: lanes.clone(),
                    sender: self.sender.as_ref().map(|it| (it.handle().clone(), self.placement)),
                };
                Link { address, lanes, task: tokio::spawn(dialler.run()).abort_handle() }
            });
        }
    }

    /// Cuts short the pause before the next attempt to connect to this name.
    pub fn hurry(&self, name: &Name) {
        if let Some(link) = self.by_name.get(name) {
            link.lanes.control.wake.notify_one();
        }
    }

    /// Queues a message. If the queue is full, the connection is closed. Dropping just this message
    /// would let a later one arrive without the core learning that an earlier one was lost.
    pub fn send(&self, to: &Name, message: PeerMessage) {
        let Some(link) = self.by_name.get(to) else { return };
        let lane = if message.is_bulk() { &link.lanes.bulk } else { &link.lanes.control };
        let mut queue = lane.queue.lock();
        let Some(Queue { messages, bytes, .. }) = queue.as_mut() else { return };
        let was_empty = messages.is_empty();
        if *bytes > self.queue_bytes_max {
            *queue = None;
        } else {
            *bytes += message.weight();
            messages.push(message);
        }
        let should_wake = was_empty || queue.is_none();
        drop(queue);
        if should_wake {
            lane.wake.notify_one();
        }
    }
}

/// Keeps the two connections to one peer open, and dials again whenever either fails.
struct Dialler {
    handshake: Handshake,
    events: Mailbox<PeerEvent>,
    name: Name,
    address: String,
    occupancy: Occupancy,
    lanes: Lanes,
    /// The sender thread, if there is one, and the rule for moving the bulk connection to it.
    sender: Option<(Handle, &'static Placement)>,
}

impl Dialler {
    async fn run(self) {
        let Self { name, address, .. } = &self;
        let mut pause = REDIAL_MIN;
        let mut last_error = String::new();
        for connection in 0.. {
            let error = match self.dial().await {
                Err(error) => error,
                Ok((control, bulk)) => {
                    tracing::info!("connected to {name} at {address}");
                    pause = REDIAL_MIN;
                    last_error.clear();
                    self.write_until_broken(connection, control, bulk).await
                }
            };
            self.occupancy.set(None);
            if last_error != error.to_string() {
                last_error = error.to_string();
                tracing::info!("no connection to {name} at {address}: {last_error}");
            }
            drop(tokio::time::timeout(pause, self.lanes.control.wake.notified()).await);
            pause = REDIAL_MAX.min(2 * pause);
        }
    }

    /// Opens the control connection, and then the bulk connection.
    async fn dial(&self) -> io::Result<(Stream, Stream)> {
        let Self { handshake, name, address, .. } = self;
        let mut found = None;
        let dialled = handshake.dial(name, address, Purpose::Control, &mut found).await;
        self.events.post(PeerEvent::Dialled(name.clone(), found));
        let (control, hello) = dialled?;
        self.occupancy.set(Some(hello.process));
        let (bulk, _) = handshake.dial(name, address, Purpose::Bulk, &mut None).await?;
        Ok((control, bulk))
    }

    /// Writes both queues to their connections until either fails, and returns that failure.
    async fn write_until_broken(
        &self,
        connection: u64,
        control: Stream,
        bulk: Stream,
    ) -> io::Error {
        let lanes = [&self.lanes.control, &self.lanes.bulk];
        for lane in lanes {
            *lane.queue.lock() = Some(Queue { connection, ..Queue::default() });
        }
        self.events.post(PeerEvent::Up(self.name.clone()));
        let writer =
            |lane: &Arc<Lane>, stream| ConnectionWriter { lane: lane.clone(), connection, stream };
        let Err(error) = tokio::try_join!(
            writer(&self.lanes.control, control).run(None),
            writer(&self.lanes.bulk, bulk).run(self.sender.as_ref())
        );
        for lane in lanes {
            *lane.queue.lock() = None;
        }
        self.events.post(PeerEvent::Down(self.name.clone()));
        error
    }
}

/// Writes one lane's queue to one connection.
struct ConnectionWriter {
    lane: Arc<Lane>,
    connection: u64,
    stream: Stream,
}

impl ConnectionWriter {
    /// Ends only when the connection fails.
    async fn run(mut self, sender: Option<&(Handle, &Placement)>) -> io::Result<Infallible> {
        loop {
            let Some((sender, Placement { period, light, heavy })) = sender else {
                self = self.run_while(0.0..f64::INFINITY, Duration::MAX).await?;
                continue;
            };
            self = self.run_while(light.clone(), *period).await?;
            // The task is put in a set, because dropping a set cancels its tasks.
            let mut away = JoinSet::new();
            away.spawn_on(self.run_while(heavy.clone(), *period), sender);
            self = away.join_next().await.expect("there is one")??;
        }
    }

    /// Writes until the rate over one `period` leaves the range `bytes_per_sec`.
    async fn run_while(mut self, bytes_per_sec: Range<f64>, period: Duration) -> io::Result<Self> {
        let (mut messages, mut sending) = (Vec::new(), BytesMut::new());
        let (mut since, mut sent_bytes) = (Instant::now(), 0);
        loop {
            match self.lane.queue.lock().as_mut() {
                Some(queue) if queue.connection != self.connection => {
                    // This writer outlived its connection on the sender thread, and has consumed a
                    // wake-up that was meant for its successor.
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
                    since += elapsed;
                    sent_bytes = 0;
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
