//! Carries one direction of one TCP connection over a link, without ever waiting.
//!
//! The relay must not add its own lateness to the delay. So the delay runs from the kernel's timestamp
//! of the arrival.

use std::collections::VecDeque;
use std::io::{self, IoSliceMut, Write};
use std::net::{Shutdown, TcpStream};
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use nix::sys::socket::{ControlMessageOwned, MsgFlags, recvmsg, setsockopt, sockopt};
use nix::sys::time::TimeSpec;
use rustix::event::{PollFd, PollFlags};

use super::Links;

pub(super) const CHUNK_BYTES_MAX: usize = 256 << 10;
/// Stands for TCP's window. It is enough for 2 Gbit/s over a delay of 60 ms.
const IN_FLIGHT_BYTES_MAX: usize = 16 << 20;
/// Linux would let the buffer grow to tens of megabytes, and hide a slow link from the sender.
const RECEIVE_BUFFER_BYTES: usize = 512 << 10;
/// A relay queues no more than this much transmission time. The rest waits in the sender's socket,
/// so that a busy connection does not starve the others that share its bandwidth.
const TRANSMIT_QUEUE_MAX: Duration = Duration::from_millis(1);
/// How often a relay with nothing to do looks for a change of conditions.
pub(super) const IDLE_PERIOD: Duration = Duration::from_millis(100);

/// Sets the options that a relay needs on both of its sockets.
pub(super) fn prepare(socket: &TcpStream) -> io::Result<()> {
    socket.set_nodelay(true)?;
    socket.set_nonblocking(true)?;
    setsockopt(socket, sockopt::RcvBuf, &RECEIVE_BUFFER_BYTES)?;
    Ok(setsockopt(socket, sockopt::ReceiveTimestampns, &true)?)
}

/// Bytes that are crossing the link. An empty chunk is the end of the connection.
struct Chunk {
    sent: Instant,
    arrives: Instant,
    bytes: Vec<u8>,
    delivered: usize,
}

/// Why a relay cannot deliver more just now.
enum Waiting {
    ForSender,
    ForReceiver,
    Until(Instant),
}

pub(super) struct Relay {
    links: Arc<Links>,
    from: usize,
    to: usize,
    source: Arc<TcpStream>,
    sink: Arc<TcpStream>,
    source_has_ended: bool,
    in_flight: VecDeque<Chunk>,
    in_flight_bytes: usize,
    /// When the last chunk that was read will have left the sending node.
    transmitted: Instant,
    waiting: Waiting,
    rng: fastrand::Rng,
}

impl Relay {
    pub(super) fn new(
        links: Arc<Links>,
        (from, source): (usize, Arc<TcpStream>),
        (to, sink): (usize, Arc<TcpStream>),
    ) -> Self {
        Self {
            links,
            from,
            to,
            source,
            sink,
            source_has_ended: false,
            in_flight: VecDeque::new(),
            in_flight_bytes: 0,
            transmitted: Instant::now(),
            waiting: Waiting::ForSender,
            rng: fastrand::Rng::new(),
        }
    }

    /// Delivers what is due. Returns false once the source has ended or the sink has failed.
    pub(super) fn step(&mut self) -> bool {
        self.deliver().map(|waiting| self.waiting = waiting).is_ok()
    }

    /// Writes out every chunk that has arrived. An error means that the connection is over.
    fn deliver(&mut self) -> io::Result<Waiting> {
        while let Some(chunk) = self.in_flight.front_mut() {
            if chunk.arrives > Instant::now() {
                return Ok(Waiting::Until(chunk.arrives));
            }
            if chunk.bytes.is_empty() {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            if self.links.stalls_at(chunk.bytes.len(), self.from, self.to) {
                return Ok(Waiting::Until(Instant::now() + IDLE_PERIOD));
            }
            match (&*self.sink).write(&chunk.bytes[chunk.delivered..]) {
                Ok(written) => chunk.delivered += written,
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    return Ok(Waiting::ForReceiver);
                }
                Err(error) => return Err(error),
            }
            if chunk.delivered == chunk.bytes.len() {
                self.links.count_delivery(self.from, chunk.sent);
                self.in_flight_bytes -= chunk.delivered;
                self.in_flight.pop_front();
            }
        }
        Ok(Waiting::ForSender)
    }

    /// When to take the next step at the latest, and the socket to watch until then.
    pub(super) fn awaited(&self, now: Instant) -> (Instant, Option<PollFd<'_>>) {
        let mut wake_at = now + IDLE_PERIOD;
        if let Waiting::Until(time) = self.waiting {
            wake_at = wake_at.min(time);
        }
        let queued = self.transmitted.saturating_duration_since(now);
        let is_queue_full = queued > TRANSMIT_QUEUE_MAX;
        if is_queue_full {
            wake_at = wake_at.min(now + queued.saturating_sub(TRANSMIT_QUEUE_MAX / 2));
        }
        let has_room = !is_queue_full && self.in_flight_bytes < IN_FLIGHT_BYTES_MAX;
        let socket = match self.waiting {
            Waiting::ForReceiver => Some(PollFd::new(&self.sink, PollFlags::OUT)),
            _ if self.source_has_ended || !has_room => None,
            _ => Some(PollFd::new(&self.source, PollFlags::IN)),
        };
        (wake_at, socket)
    }

    /// The [awaited](Self::awaited) socket is ready. If that is the source, this reads one chunk.
    pub(super) fn handle_ready(&mut self, buffer: &mut [u8]) {
        if matches!(self.waiting, Waiting::ForReceiver) {
            return;
        }
        let limit = self.links.chunk_bytes(self.from, self.to);
        let (length, sent) = match receive(&self.source, &mut buffer[..limit]) {
            Ok(received) => received,
            Err(nix::Error::EAGAIN | nix::Error::EINTR) => return,
            Err(_) => (0, Instant::now()),
        };
        let passage = self.links.send(self.from, self.to, sent, length, &mut self.rng);
        self.source_has_ended = length == 0;
        self.transmitted = passage.transmitted;
        self.in_flight_bytes += length;
        let bytes = buffer[..length].to_vec();
        self.in_flight.push_back(Chunk { sent, arrives: passage.arrives, bytes, delivered: 0 });
    }
}

impl Drop for Relay {
    fn drop(&mut self) {
        let _ = self.sink.shutdown(Shutdown::Write);
    }
}

/// Reads from a socket. Returns the number of bytes, and when the kernel received the last of them.
fn receive(socket: &TcpStream, buffer: &mut [u8]) -> nix::Result<(usize, Instant)> {
    let (mut control, mut buffers) = (nix::cmsg_space!(TimeSpec), [IoSliceMut::new(buffer)]);
    let message =
        recvmsg::<()>(socket.as_raw_fd(), &mut buffers, Some(&mut control), MsgFlags::empty())?;
    let age = message.cmsgs()?.find_map(|control| match control {
        ControlMessageOwned::ScmTimestampns(time) => {
            (SystemTime::UNIX_EPOCH + Duration::from(time)).elapsed().ok()
        }
        _ => None,
    });
    let now = Instant::now();
    Ok((message.bytes, age.and_then(|age| now.checked_sub(age)).unwrap_or(now)))
}
