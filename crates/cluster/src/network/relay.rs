//! Carries one direction of one TCP connection over a link, on a thread of its own.
//!
//! The relay must not add its own two wake-ups to the delay, since on a virtual machine they take
//! as long as a short link does. So the delay runs from the kernel's timestamp of the arrival, and
//! the timer is set early by as much as timers have recently been late.

use std::collections::VecDeque;
use std::io::{self, IoSliceMut, Write};
use std::net::{Shutdown, TcpStream};
use std::num::NonZeroU64;
use std::os::fd::AsRawFd;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant, SystemTime};

use nix::sys::socket::{ControlMessageOwned, MsgFlags, recvmsg, setsockopt, sockopt};
use nix::sys::time::TimeSpec;
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use super::Links;
use super::link::PACKET_BYTES;

pub(super) const CHUNK_BYTES_MAX: usize = 256 << 10;
/// Stands for TCP's window. It is enough for 2 Gbit/s over a delay of 60 ms.
const IN_FLIGHT_BYTES_MAX: usize = 16 << 20;
/// Linux would let the buffer grow to tens of megabytes, and hide a slow link from the sender.
const RECEIVE_BUFFER_BYTES: usize = 512 << 10;
/// A relay queues no more than this much transmission time. The rest waits in the sender's socket,
/// so that a busy connection does not starve the others that share its bandwidth.
const TRANSMIT_QUEUE_MAX: Duration = Duration::from_millis(1);
/// How often a relay with nothing to do looks for a change of conditions.
const IDLE_PERIOD: Duration = Duration::from_millis(100);

/// Sets the options that a relay needs on both of its sockets.
pub(super) fn prepare(socket: &TcpStream) -> io::Result<()> {
    socket.set_nodelay(true)?;
    socket.set_nonblocking(true)?;
    setsockopt(socket, sockopt::RcvBuf, &RECEIVE_BUFFER_BYTES)?;
    Ok(setsockopt(socket, sockopt::ReceiveTimestampns, &true)?)
}

/// A running estimate of the median time by which a sleeping thread wakes late.
#[derive(Default)]
pub(super) struct TimerLag {
    microseconds: AtomicU64,
}

impl TimerLag {
    /// On a machine that is slower than this, links are late rather than erratic.
    const MICROSECONDS_MAX: u64 = 100;

    fn get(&self) -> Duration {
        Duration::from_micros(self.microseconds.load(Relaxed))
    }

    /// Moves the estimate one step towards this observation.
    fn observe(&self, lag: Duration) {
        let old = self.microseconds.load(Relaxed);
        let new = if lag > self.get() { old + 1 } else { old.saturating_sub(1) };
        self.microseconds.store(new.min(Self::MICROSECONDS_MAX), Relaxed);
    }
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

pub(super) struct Relay<'a> {
    links: &'a Links,
    from: usize,
    to: usize,
    source: &'a TcpStream,
    sink: &'a TcpStream,
    source_has_ended: bool,
    in_flight: VecDeque<Chunk>,
    in_flight_bytes: usize,
    /// When the last chunk that was read will have left the sending node.
    transmitted: Instant,
    buffer: Vec<u8>,
    rng: fastrand::Rng,
}

impl<'a> Relay<'a> {
    pub(super) fn new(
        links: &'a Links,
        (from, source): (usize, &'a TcpStream),
        (to, sink): (usize, &'a TcpStream),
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
            buffer: vec![0; CHUNK_BYTES_MAX],
            rng: fastrand::Rng::new(),
        }
    }

    /// Relays until the source has ended, the sink has failed or the network is dropped.
    pub(super) fn run(mut self) {
        // By default Linux may fire a timer 50 us late, in order to save wake-ups.
        let _ = rustix::thread::set_current_timer_slack(NonZeroU64::new(1));
        while !self.links.is_closed() {
            let Ok(waiting) = self.deliver() else { break };
            if self.sleep(&waiting) {
                self.read_chunk();
            }
        }
        let _ = self.sink.shutdown(Shutdown::Write);
    }

    /// Writes out every chunk that has arrived. An error means that the connection is over.
    fn deliver(&mut self) -> io::Result<Waiting> {
        while let Some(chunk) = self.in_flight.front_mut() {
            let wake_at = chunk.arrives.checked_sub(self.links.timer_lag.get());
            if let Some(wake_at) = wake_at.filter(|wake_at| *wake_at > Instant::now()) {
                return Ok(Waiting::Until(wake_at));
            }
            if chunk.bytes.is_empty() {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            if chunk.bytes.len() >= PACKET_BYTES
                && self.links.drops_large_packets(self.from, self.to)
            {
                return Ok(Waiting::Until(Instant::now() + IDLE_PERIOD));
            }
            match self.sink.write(&chunk.bytes[chunk.delivered..]) {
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

    /// Sleeps until there may be something to do, and returns whether to read the source.
    fn sleep(&self, waiting: &Waiting) -> bool {
        let now = Instant::now();
        let mut wake_at = now + IDLE_PERIOD;
        if let Waiting::Until(time) = waiting {
            wake_at = wake_at.min(*time);
        }
        let queued = self.transmitted.saturating_duration_since(now);
        let is_queue_full = queued > TRANSMIT_QUEUE_MAX;
        if is_queue_full {
            wake_at = wake_at.min(now + queued.saturating_sub(TRANSMIT_QUEUE_MAX / 2));
        }
        let has_room = !is_queue_full && self.in_flight_bytes < IN_FLIGHT_BYTES_MAX;
        let (mut sockets, reads) = match waiting {
            Waiting::ForReceiver => (Some(PollFd::new(self.sink, PollFlags::OUT)), false),
            _ if self.source_has_ended || !has_room => (None, false),
            _ => (Some(PollFd::new(self.source, PollFlags::IN)), true),
        };
        let timeout = Timespec::try_from(wake_at - now).expect("it is at most the idle period");
        let ready = poll(sockets.as_mut_slice(), Some(&timeout));
        if ready == Ok(0) && wake_at > now && wake_at < now + IDLE_PERIOD {
            self.links.timer_lag.observe(wake_at.elapsed());
        }
        reads && ready == Ok(1)
    }

    fn read_chunk(&mut self) {
        let limit = self.links.chunk_bytes(self.from, self.to);
        let (length, sent) = match receive(self.source, &mut self.buffer[..limit]) {
            Ok(received) => received,
            Err(nix::Error::EAGAIN | nix::Error::EINTR) => return,
            Err(_) => (0, Instant::now()),
        };
        let passage = self.links.send(self.from, self.to, sent, length, &mut self.rng);
        self.source_has_ended = length == 0;
        self.transmitted = passage.transmitted;
        self.in_flight_bytes += length;
        let bytes = self.buffer[..length].to_vec();
        self.in_flight.push_back(Chunk { sent, arrives: passage.arrives, bytes, delivered: 0 });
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
