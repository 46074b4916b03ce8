//! The connections that this node dials, and the bounded queue in front of each.
//!
//! Each peer has two. The *bulk* connection carries entries and forwarded requests, and the *control*
//! connection carries everything that must not wait behind those.
//!
//! The *sender* thread dials, and notices when a connection breaks or has room again. The driver
//! writes the messages of a round itself, which saves a hand-off, unless they are large. Copying every
//! entry to four followers would otherwise take a quarter of the time of a leader's driver.

use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::error::Error;
use std::future::{pending, poll_fn};
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};
use std::time::{Duration, Instant};

use bytes::{Buf, BytesMut};
use parking_lot::Mutex;
use tidemark_core::PeerMessage;
use tidemark_replica::{Name, RefusedCaller};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::Notify;
use tokio::task::AbortHandle;
use tokio::time::{sleep, timeout};

use super::handshake::TakenForCopy;
use super::occupants::{Occupancy, ProcessId};
use super::piggyback::Piggybacked;
use super::protocol::Protocol;
use super::redial::{LASTING, Redial};
use super::resend_check::{CorruptEntry, ResendCheck};
use super::{Handshake, PeerEvent, Purpose, frame};
use crate::mailbox::Mailbox;
use crate::net::tls::{PeerCertificate, Stream};
use crate::polling;
use crate::runtime_thread::RuntimeThread;

/// Proxies close a connection that carries nothing, and TCP's keepalive does not pass them. So each
/// connection carries an empty frame this often.
const KEEPALIVE_GAP: Duration = Duration::from_secs(1);
/// A copy that keeps calling costs one look at its original's address in this time.
const RECHECK_GAP: Duration = Duration::from_secs(1);
/// A buffer that a burst made larger than this is given back.
const KEPT_BYTES_MAX: usize = 2 << 20;
/// The sender thread writes the messages of a round that are larger than this in all.
const INLINE_BYTES_MAX: usize = 16 << 10;
/// One write takes no more messages than make up this size, so that every peer gets its turn.
const WRITE_BYTES_MAX: usize = 128 << 10;

/// The connections to every other member.
pub(crate) struct Links {
    handshake: Handshake,
    events: Mailbox<PeerEvent>,
    queue_bytes_max: usize,
    by_name: BTreeMap<Name, Link>,
    sender: RuntimeThread,
    /// Whether the driver leaves even small rounds to the sender thread.
    spares_driver: bool,
}

/// The queues for one peer, and the task that keeps its connections up.
struct Link {
    address: String,
    shared: Arc<Shared>,
    task: AbortHandle,
    /// The messages of the present round.
    unflushed: Vec<PeerMessage>,
    piggybacked: Piggybacked,
}

#[derive(Default)]
struct Shared {
    /// Whoever holds this lock writes. It is taken before the lock of the queues.
    connections: Mutex<Option<Connections>>,
    /// This is `None` while there are no connections, and after a queue has overflowed.
    queues: Mutex<Option<Queues>>,
    /// Cuts short the pause before the task dials again.
    hurry: Notify,
}

struct Queues {
    control: Queue,
    bulk: Queue,
    /// Wakes the task, on the sender thread.
    task: Waker,
}

#[derive(Default)]
struct Queue {
    /// Each message with its weight.
    messages: VecDeque<(PeerMessage, usize)>,
    bytes: usize,
}

impl Queue {
    /// Moves the oldest messages to `batch`, for as long as they fit in one write.
    fn take_into(&mut self, batch: &mut Vec<PeerMessage>) {
        let floor = self.bytes.saturating_sub(WRITE_BYTES_MAX);
        while let Some((message, weight)) = self.messages.pop_front_if(|_| self.bytes > floor) {
            self.bytes -= weight;
            batch.push(message);
        }
    }
}

impl Links {
    pub fn new(
        handshake: Handshake,
        events: Mailbox<PeerEvent>,
        queue_bytes_max: usize,
    ) -> io::Result<Self> {
        let sender = RuntimeThread::start_urgent("sender")?;
        Ok(Self {
            handshake,
            events,
            queue_bytes_max,
            by_name: BTreeMap::new(),
            sender,
            spares_driver: false,
        })
    }

    /// Keeps connections to exactly these names.
    pub fn connect_to(&mut self, addresses: BTreeMap<Name, String>) {
        let stale = |name: &Name, link: &mut Link| addresses.get(name) != Some(&link.address);
        for (name, link) in self.by_name.extract_if(.., stale) {
            link.task.abort();
            self.events.post(PeerEvent::Down(name));
        }
        for (name, address) in addresses {
            self.by_name.entry(name.clone()).or_insert_with(|| {
                let shared = Arc::<Shared>::default();
                let keeper = Keeper {
                    handshake: self.handshake.clone(),
                    events: self.events.clone(),
                    occupancy: self.handshake.occupants.start_dialling(&name, &address),
                    name,
                    address: address.clone(),
                    shared: shared.clone(),
                };
                Link {
                    address,
                    shared,
                    task: self.sender.handle().spawn(keeper.run()).abort_handle(),
                    unflushed: Vec::new(),
                    piggybacked: Piggybacked::default(),
                }
            });
        }
    }

    /// Cuts short the pause before the next attempt to connect to this name.
    pub fn hurry(&self, name: &Name) {
        if let Some(link) = self.by_name.get(name) {
            link.shared.hurry.notify_one();
        }
    }

    /// While the driver limits the cluster's rate, a hand-off costs less than its time for the writes.
    pub fn spare_driver(&mut self, is_near_its_limit: bool) {
        self.spares_driver = is_near_its_limit;
    }

    /// Keeps a message for the next [`Self::flush`].
    pub fn send(&mut self, to: &Name, message: PeerMessage) {
        if let Some(link) = self.by_name.get_mut(to) {
            link.unflushed.extend(link.piggybacked.offer(message, Instant::now()));
        }
    }

    /// When [`Self::flush`] must be called again, for messages that it has kept.
    pub fn piggybacked_due(&self) -> Option<Instant> {
        self.by_name.values().filter_map(|link| link.piggybacked.due()).min()
    }

    /// Writes the messages of a round, or has the sender thread do so. Messages [piggyback](super::piggyback) on
    /// others only if the node `is_busy`, and so can flush again in time.
    pub fn flush(&mut self, is_busy: bool) {
        let now = Instant::now();
        let is_due = |due: Instant| due <= now || !is_busy;
        let has_mail = |link: &&mut Link| {
            !link.unflushed.is_empty() || link.piggybacked.due().is_some_and(is_due)
        };
        let mut bytes = 0;
        let mut due = Vec::new();
        for link in self.by_name.values_mut().filter(has_mail) {
            if let Some((task, queued_bytes)) = link.enqueue(self.queue_bytes_max, is_busy) {
                if queued_bytes > INLINE_BYTES_MAX {
                    // It may be catching up. The others' messages need not wait behind its own.
                    task.wake();
                } else {
                    bytes += queued_bytes;
                    due.push((&link.shared, task));
                }
            }
        }
        for (shared, task) in due {
            let mut connections = if bytes <= INLINE_BYTES_MAX && !self.spares_driver {
                shared.connections.try_lock()
            } else {
                None
            };
            match connections.as_deref_mut() {
                Some(Some(connections)) => connections.write(shared, &task),
                _ => task.wake(),
            }
        }
    }
}

impl Link {
    /// Moves the round's messages to the queues. Returns the task's waker, and the size of the queues.
    ///
    /// If a queue is full, the connections are closed. Dropping just one message would let a later one
    /// arrive without the core learning that an earlier one was lost.
    fn enqueue(&mut self, queue_bytes_max: usize, is_busy: bool) -> Option<(Waker, usize)> {
        let mut guard = self.shared.queues.lock();
        let carriers = if is_busy { &self.unflushed[..] } else { &[] };
        let piggybacked =
            self.piggybacked.take(carriers, guard.as_ref().map_or(0, |it| it.bulk.bytes));
        for (is_bulk, message) in
            self.unflushed.drain(..).map(|it| (it.is_bulk(), it)).chain(piggybacked)
        {
            let Queues { control, bulk, .. } = guard.as_mut()?;
            let queue = if is_bulk { bulk } else { control };
            if queue.bytes > queue_bytes_max {
                guard.take()?.task.wake();
                return None;
            }
            let weight = message.weight();
            queue.bytes += weight;
            queue.messages.push_back((message, weight));
        }
        guard.as_ref().map(|queues| (queues.task.clone(), queues.control.bytes + queues.bulk.bytes))
    }
}

/// Keeps the two connections to one peer open, and dials again whenever either fails.
struct Keeper {
    handshake: Handshake,
    events: Mailbox<PeerEvent>,
    name: Name,
    address: String,
    occupancy: Occupancy,
    shared: Arc<Shared>,
}

impl Keeper {
    async fn run(self) {
        let Self { name, address, .. } = &self;
        let (mut redial, mut pause) = (Redial::default(), Duration::ZERO);
        // The process whose connections have just ended.
        let mut previous = None;
        loop {
            let error = match self.dial(pause, previous.take()).await {
                Err(error) => {
                    self.report_unreachable(cause_of(&error));
                    pause = redial.pause_after_failure();
                    error
                }
                Ok((control, bulk, occupant)) => {
                    let certificate = PeerCertificate::of(&control.stream);
                    let error = tokio::select! {
                        biased;
                        error = self.handshake.tls.distrusted(certificate.as_ref()) => error,
                        error = self.write_until_broken(control, bulk, occupant) => error,
                        never = self.log_connection(&mut redial) => match never {},
                    };
                    previous = Some(occupant);
                    pause = redial.pause_after_connection();
                    error
                }
            };
            self.occupancy.set(None);
            let cause = cause_of(&error);
            if redial.note_failure(&cause) {
                tracing::info!("no connection to {name} at {address}: {cause}");
            }
        }
    }

    /// Tells `redial` of a new connection, and again once that has lasted.
    async fn log_connection(&self, redial: &mut Redial) -> Infallible {
        let log = || tracing::info!("connected to {} at {}", self.name, self.address);
        redial.note_connected().then(log);
        sleep(LASTING).await;
        redial.note_lasted().then(log);
        pending().await
    }

    fn report_unreachable(&self, cause: impl Into<String>) {
        self.events.post(PeerEvent::Unreachable(self.name.clone(), cause.into()));
    }

    /// After the pause, opens the control connection, and then the bulk connection.
    ///
    /// The `previous` process is reported unless it answers at once. A proxy may hold a connection for
    /// seconds while it tries to reach a dead process, and a failover must not wait for that.
    async fn dial(
        &self,
        pause: Duration,
        previous: Option<ProcessId>,
    ) -> io::Result<(Connection, Connection, ProcessId)> {
        let Self { handshake, name, address, .. } = self;
        let mut dialling = Box::pin(self.dial_control(pause));
        let (control, occupant) = tokio::select! {
            biased;
            dialled = &mut dialling => dialled?,
            () = sleep(handshake.prompt_answer_time()), if previous.is_some() => {
                self.report_unreachable("its connection ended, and it has yet to answer again");
                dialling.await?
            }
        };
        if previous.is_some_and(|it| it != occupant) {
            self.report_unreachable("it has restarted");
        }
        self.occupancy.set(Some(occupant));
        let (bulk, hello) = handshake.dial(name, address, Purpose::Bulk, &mut None).await?;
        Ok((control, Connection::new(bulk, hello.protocol()), occupant))
    }

    async fn dial_control(&self, pause: Duration) -> io::Result<(Connection, ProcessId)> {
        let Self { handshake, name, address, .. } = self;
        if !pause.is_zero() {
            drop(timeout(pause, self.shared.hurry.notified()).await);
        }
        let (mut found, began) = (None, std::time::Instant::now());
        let dialled = handshake.dial(name, address, Purpose::Control, &mut found).await;
        self.events.post(PeerEvent::Dialled(name.clone(), address.clone(), found));
        let (control, hello) = dialled.inspect_err(|error| {
            if error.kind() == io::ErrorKind::ConnectionRefused {
                self.events.post(PeerEvent::Closed(address.clone(), began));
            }
            if error.get_ref().is_some_and(<dyn Error + Send + Sync>::is::<TakenForCopy>) {
                self.events.post(PeerEvent::Refused(name.clone(), RefusedCaller::ThisNode));
            }
        })?;
        Ok((Connection::new(control, hello.protocol()), hello.process))
    }

    /// Completes once another process than `occupant` answers at the address. It looks whenever a caller
    /// has been refused as a copy.
    ///
    /// A member freezes, and its host name is given to a new machine. The old machine's kernel keeps our
    /// connections open, so its successor would be refused for ever.
    async fn superseded(&self, occupant: ProcessId) -> io::Error {
        let Self { handshake, name, address, .. } = self;
        loop {
            self.occupancy.challenged().await;
            // The end of a connection with this purpose does not look like our failure.
            let answer = handshake.dial(name, address, Purpose::Values, &mut None).await;
            if answer.is_ok_and(|(_, hello)| hello.process != occupant) {
                return io::Error::other("another process answers there now");
            }
            sleep(RECHECK_GAP).await;
        }
    }

    /// Writes both queues to their connections until either fails, and returns that failure.
    async fn write_until_broken(
        &self,
        control: Connection,
        bulk: Connection,
        occupant: ProcessId,
    ) -> io::Error {
        let task = poll_fn(|cx| Poll::Ready(cx.waker().clone())).await;
        *self.shared.connections.lock() = Some(Connections { control, bulk, failure: None });
        *self.shared.queues.lock() =
            Some(Queues { control: Queue::default(), bulk: Queue::default(), task });
        self.events.post(PeerEvent::Up(self.name.clone()));
        let broken = poll_fn(|cx| {
            let mut guard = self.shared.connections.lock();
            let connections = guard.as_mut().expect("only this task closes them");
            connections.write(&self.shared, cx.waker());
            polling::workers::stay_awake();
            let closed =
                || connections.control.check_open(cx).and(connections.bulk.check_open(cx)).err();
            connections.failure.take().or_else(closed).map_or(Poll::Pending, Poll::Ready)
        });
        let error = tokio::select! {
            error = broken => error,
            error = Box::pin(self.superseded(occupant)) => error,
            never = self.keep_alive() => match never {},
        };
        *self.shared.queues.lock() = None;
        *self.shared.connections.lock() = None;
        self.events.post(PeerEvent::Down(self.name.clone()));
        if error.get_ref().is_some_and(<dyn Error + Send + Sync>::is::<CorruptEntry>) {
            self.events.post(PeerEvent::CorruptEntry);
        }
        error
    }

    async fn keep_alive(&self) -> Infallible {
        let task = poll_fn(|cx| Poll::Ready(cx.waker().clone())).await;
        loop {
            sleep(KEEPALIVE_GAP).await;
            let mut guard = self.shared.connections.lock();
            let Connections { control, bulk, .. } =
                guard.as_mut().expect("only this task closes them");
            for idle in [control, bulk].into_iter().filter(|it| it.unsent.is_empty()) {
                frame::put(&mut idle.unsent, |_| {});
            }
            task.wake_by_ref();
        }
    }
}

/// Why a connection has failed, in words for the operator.
fn cause_of(error: &io::Error) -> String {
    match error.kind() {
        io::ErrorKind::UnexpectedEof => "it closed the connection".to_owned(),
        _ => error.to_string(),
    }
}

struct Connections {
    control: Connection,
    bulk: Connection,
    /// Why they must be closed, once that is so.
    failure: Option<io::Error>,
}

impl Connections {
    /// Makes at most one write to each connection, without waiting. `task` is woken if more is to be
    /// done, at once or when a connection has room again.
    fn write(&mut self, shared: &Shared, task: &Waker) {
        if self.failure.is_none()
            && let Err(error) = self.try_write(shared, task)
        {
            self.failure = Some(error);
            task.wake_by_ref();
        }
    }

    fn try_write(&mut self, shared: &Shared, task: &Waker) -> io::Result<()> {
        let Self { control, bulk, .. } = self;
        let mut guard = shared.queues.lock();
        let queues = guard
            .as_mut()
            .ok_or_else(|| io::Error::other("it does not keep up with what is sent"))?;
        for (connection, queue) in
            [(&mut *control, &mut queues.control), (&mut *bulk, &mut queues.bulk)]
        {
            if connection.unsent.is_empty() {
                queue.take_into(&mut connection.batch);
            }
        }
        let has_more = [&queues.control, &queues.bulk].map(|queue| !queue.messages.is_empty());
        drop(guard);
        for (connection, has_more) in [control, bulk].into_iter().zip(has_more) {
            if connection.poll_send(&mut Context::from_waker(task))?.is_ready() && has_more {
                task.wake_by_ref();
            }
        }
        Ok(())
    }
}

/// One connection, and the bytes that are on their way into it.
struct Connection {
    stream: Stream,
    protocol: Protocol,
    /// Empty between writes, and kept for its memory.
    batch: Vec<PeerMessage>,
    unsent: BytesMut,
    /// Whether TLS may still hold bytes that it has accepted.
    needs_flush: bool,
    resend_check: ResendCheck,
}

impl Connection {
    fn new(stream: Stream, protocol: Protocol) -> Self {
        Self {
            stream,
            protocol,
            batch: Vec::new(),
            unsent: BytesMut::new(),
            needs_flush: false,
            resend_check: ResendCheck::default(),
        }
    }

    /// The peer never writes here, so a read ends only when the connection does.
    fn check_open(&mut self, cx: &mut Context<'_>) -> io::Result<()> {
        let mut byte = [0];
        let mut read = ReadBuf::new(&mut byte);
        match Pin::new(&mut self.stream).poll_read(cx, &mut read)? {
            Poll::Pending => Ok(()),
            Poll::Ready(()) if read.filled().is_empty() => Err(io::ErrorKind::UnexpectedEof.into()),
            Poll::Ready(()) => Err(io::ErrorKind::InvalidData.into()),
        }
    }

    fn poll_send(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        for message in self.batch.drain(..) {
            self.resend_check.check(&message)?;
            frame::put(&mut self.unsent, |out| self.protocol.encode(&message, out));
        }
        while !self.unsent.is_empty() {
            self.needs_flush = true;
            match ready!(Pin::new(&mut self.stream).poll_write(cx, &self.unsent))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                sent if sent < self.unsent.len() => self.unsent.advance(sent),
                _ if self.unsent.capacity() > KEPT_BYTES_MAX => self.unsent = BytesMut::new(),
                _ => self.unsent.clear(),
            }
        }
        if self.needs_flush {
            ready!(Pin::new(&mut self.stream).poll_flush(cx))?;
            self.needs_flush = false;
        }
        Poll::Ready(Ok(()))
    }
}

#[cfg(test)]
mod tests;
