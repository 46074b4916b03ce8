//! A client's socket, as h2 sees it. It differs from the stream beneath it in five ways.
//!
//! - It is not read while it cannot be written. A refusal costs us memory until it is sent. Without
//!   this, a client that sends requests and never reads could pile refusals up beyond any budget.
//! - It can be *corked*, and then collects small writes. h2 flushes after every message of 256 bytes
//!   or more, so each such reply would take one system call, and its trailers another.
//! - It has a budget for each turn, so that no client can keep the driver's thread from the others.
//! - It follows its connection from [one thread to another](crate::api::placement).
//! - It rewrites [a malformed header](crate::api::connection::authority) that some clients send, and the frames of
//!   [late streams](crate::api::connection::late_streams).

use std::cell::Cell;
use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::os::fd::AsRawFd;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Instant;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use crate::api::connection::authority::AuthorityFilter;
use crate::api::connection::late_streams::LateStreams;
use crate::moving::{Registration, tcp_of};
use crate::net::tls::Stream;

/// The most that a corked socket collects. No account is charged for it, so it is small.
const UNSENT_BYTES_MAX: usize = 16 << 10;
/// A few small frames.
const FEW_FRAMES_BYTES: usize = 1 << 10;
/// The most that one read takes. h2 parses all of that before the budget is looked at again.
const READ_BYTES_MAX: usize = 32 << 10;

// A thread collects all its connections' writes in one buffer, which so stays in its cache. An idle connection has none.
thread_local!(static SPARE_BUFFER: Cell<Vec<u8>> = const { Cell::new(Vec::new()) });

/// A handle on the socket. h2 has one, and the connection's task keeps another to cork it.
#[derive(Clone)]
pub(in crate::api) struct Socket(Arc<Mutex<State>>);

struct State {
    stream: Stream,
    registration: Registration,
    turn: Turn,
    is_corked: bool,
    /// Whether a flush was put off by the cork, and has not been completed since.
    owes_flush: bool,
    /// What has been collected and not yet written. It goes before anything else.
    unsent: Vec<u8>,
    is_write_blocked: bool,
    authorities: AuthorityFilter,
    late_streams: LateStreams,
    /// What was read before h2 had the socket, and has yet to be given to it.
    unread: Bytes,
}

/// What a connection may still do before it has to let the others have the thread.
#[derive(Default)]
struct Turn {
    /// There is no end during the handshake.
    ends: Option<Instant>,
    reads: Allowed,
    /// These are the writes that are too large to be collected.
    writes: Allowed,
    /// Whether a read or a write has been put off until the next turn.
    has_more: bool,
    /// Whether a read has found nothing, and has left the task's waker. h2 tries again for each call that it yields.
    is_drained: bool,
}

#[derive(Clone, Copy, Default)]
enum Allowed {
    /// The first one of a turn is made however late it is, so that each turn makes progress.
    #[default]
    Once,
    UntilTheEnd,
    Never,
}

impl Turn {
    /// Uses up one of the reads or writes that `select` picks, and returns whether it may be made.
    fn allows(&mut self, select: fn(&mut Self) -> &mut Allowed) -> bool {
        let allows = match *select(self) {
            Allowed::Once => true,
            Allowed::UntilTheEnd => self.ends.is_none_or(|at| Instant::now() < at),
            Allowed::Never => false,
        };
        *select(self) = if allows { Allowed::UntilTheEnd } else { Allowed::Never };
        self.has_more |= !allows;
        allows
    }
}

impl Socket {
    pub(in crate::api) fn new(stream: Stream) -> Self {
        Self(Arc::new(Mutex::new(State {
            stream,
            registration: Registration::default(),
            turn: Turn::default(),
            is_corked: false,
            owes_flush: false,
            unsent: Vec::new(),
            is_write_blocked: false,
            authorities: AuthorityFilter::new(),
            late_streams: LateStreams::new(),
            unread: Bytes::new(),
        })))
    }

    /// Puts back the first bytes of the stream.
    pub(in crate::api) fn put_back(&self, unread: Vec<u8>) {
        self.0.lock().unread = unread.into();
    }

    /// Runs `work`, and then sends all that it wrote and flushed. What cannot be sent yet is kept,
    /// and the task is woken to call this again. `work` must poll all that waits for the socket.
    ///
    /// Reads and large writes are put off once `turn_ends` has passed, and all reads are unless
    /// `may_read` is set. See [`Self::has_more`].
    pub(in crate::api) fn corked<T>(
        &self,
        cx: &mut Context<'_>,
        turn_ends: Instant,
        may_read: bool,
        work: impl FnOnce(&mut Context<'_>) -> T,
    ) -> io::Result<T> {
        self.0.lock().cork(turn_ends, may_read);
        let outcome = work(cx);
        self.0.lock().uncork(cx)?;
        Ok(outcome)
    }

    /// Whether the last turn ended with work left. Nothing wakes the task for that.
    pub(in crate::api) fn has_more(&self) -> bool {
        self.0.lock().turn.has_more
    }

    /// How many frames the client has sent since the last call.
    pub(in crate::api) fn take_frame_count(&self) -> usize {
        std::mem::take(&mut self.0.lock().late_streams.frames)
    }

    /// Whether the kernel has yet to deliver more than a few small frames.
    pub(in crate::api) fn has_backlog(&self) -> bool {
        undelivered_bytes(tcp_of(&mut self.0.lock().stream)) > FEW_FRAMES_BYTES
    }

    /// Discards what the client sends, until it closes its end.
    ///
    /// A client updates its window as it reads a long reply. If the socket had been closed, the kernel would answer
    /// that with a reset, and would drop the rest of the reply.
    pub(in crate::api) async fn until_hung_up(&self) {
        poll_fn(|cx| {
            let State { stream, registration, .. } = &mut *self.0.lock();
            registration.follow(stream);
            let mut discarded = [0; 4096];
            loop {
                let mut buffer = ReadBuf::new(&mut discarded);
                let read = ready!(Pin::new(tcp_of(stream)).poll_read(cx, &mut buffer));
                if read.is_err() || buffer.filled().is_empty() {
                    return Poll::Ready(());
                }
            }
        })
        .await;
    }
}

/// The bytes that have been written to a socket, and that its peer has not acknowledged. It is 0 if the system cannot say.
#[expect(unsafe_code, reason = "rustix does not wrap this request")]
fn undelivered_bytes(socket: &TcpStream) -> usize {
    let mut bytes: libc::c_int = 0;
    // SAFETY: the descriptor is open, and this request writes one `int` or nothing.
    unsafe { libc::ioctl(socket.as_raw_fd(), libc::TIOCOUTQ, &raw mut bytes) };
    bytes.try_into().unwrap_or_default()
}

impl State {
    fn cork(&mut self, turn_ends: Instant, may_read: bool) {
        self.registration.follow(&mut self.stream);
        self.is_corked = true;
        let reads = if may_read { Allowed::Once } else { Allowed::Never };
        self.turn = Turn { ends: Some(turn_ends), reads, ..Turn::default() };
    }

    fn uncork(&mut self, cx: &mut Context<'_>) -> io::Result<()> {
        self.is_corked = false;
        self.turn.is_drained = false;
        if self.owes_flush {
            self.owes_flush = self.write(cx, AsyncWrite::poll_flush)?.is_pending();
        }
        self.unsent.shrink_to_fit();
        Ok(())
    }

    /// Sends what has been collected, and then makes `attempt`.
    fn write<T>(
        &mut self,
        cx: &mut Context<'_>,
        attempt: impl FnOnce(Pin<&mut Stream>, &mut Context<'_>) -> Poll<io::Result<T>>,
    ) -> Poll<io::Result<T>> {
        let outcome = match self.poll_send_collected(cx)? {
            Poll::Ready(()) => attempt(Pin::new(&mut self.stream), cx),
            Poll::Pending => Poll::Pending,
        };
        if self.is_write_blocked && outcome.is_ready() {
            // The read that we put off left no waker. Both halves belong to one task.
            cx.waker().wake_by_ref();
        }
        self.is_write_blocked = outcome.is_pending();
        outcome
    }

    fn poll_send_collected(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        while !self.unsent.is_empty() {
            match ready!(Pin::new(&mut self.stream).poll_write(cx, &self.unsent))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                sent if sent == self.unsent.len() => {
                    self.unsent.clear();
                    SPARE_BUFFER.set(std::mem::take(&mut self.unsent));
                }
                sent => drop(self.unsent.drain(..sent)),
            }
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let mut state = self.0.lock();
        if state.is_write_blocked
            || state.turn.is_drained
            || !state.turn.allows(|turn| &mut turn.reads)
        {
            return Poll::Pending;
        }
        let filled = buffer.filled().len();
        buffer.put_slice(&state.late_streams.take(buffer.remaining()));
        if buffer.filled().len() > filled {
            return Poll::Ready(Ok(()));
        }
        if state.unread.is_empty() {
            let mut stream = (&mut state.stream).take(READ_BYTES_MAX as u64);
            if Pin::new(&mut stream).poll_read(cx, buffer)?.is_pending() {
                state.turn.is_drained = state.is_corked;
                return Poll::Pending;
            }
        } else {
            let bytes = state.unread.len().min(buffer.remaining());
            buffer.put_slice(&state.unread.split_to(bytes));
        }
        let received = &mut buffer.filled_mut()[filled..];
        state.authorities.rewrite(received);
        let (has_ended, passed) = (received.is_empty(), state.late_streams.follow(received));
        buffer.set_filled(filled + passed);
        buffer.put_slice(&state.late_streams.take(buffer.remaining()));
        if buffer.filled().len() == filled && !has_ended {
            // Only a part of a header has come, and the read has left no waker.
            cx.waker().wake_by_ref();
            return Poll::Pending;
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let mut state = self.0.lock();
        let bytes: usize = slices.iter().map(|slice| slice.len()).sum();
        if state.is_corked && state.unsent.len() + bytes <= UNSENT_BYTES_MAX {
            if state.unsent.capacity() == 0 {
                state.unsent = SPARE_BUFFER.take();
            }
            for slice in slices {
                state.unsent.extend_from_slice(slice);
            }
            return Poll::Ready(Ok(bytes));
        }
        if !state.turn.allows(|turn| &mut turn.writes) {
            return Poll::Pending;
        }
        // If this has to wait, the writer will come back and flush again. A flush before then would
        // succeed, and let the socket be read although it cannot be written.
        state.owes_flush = false;
        state.write(cx, |stream, cx| stream.poll_write_vectored(cx, slices))
    }

    fn is_write_vectored(&self) -> bool {
        self.0.lock().stream.is_write_vectored()
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut state = self.0.lock();
        if state.is_corked {
            state.owes_flush = true;
            return Poll::Ready(Ok(()));
        }
        state.write(cx, AsyncWrite::poll_flush)
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut state = self.0.lock();
        state.owes_flush = false;
        ready!(state.write(cx, AsyncWrite::poll_flush))?;
        Pin::new(&mut state.stream).poll_shutdown(cx)
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::pin::pin;
    use std::time::Duration;

    use tokio::time::timeout;
    use tokio_util::either::Either;

    use super::*;
    use crate::fixture::PATIENCE;

    fn never() -> Instant {
        Instant::now() + Duration::from_hours(1)
    }

    /// Returns a socket on the current runtime, and its client's end.
    fn connect() -> (Socket, std::net::TcpStream) {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let client = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        client.set_read_timeout(Some(PATIENCE)).unwrap();
        let (server, _) = listener.accept().unwrap();
        server.set_nonblocking(true).unwrap();
        (Socket::new(Either::Left(TcpStream::from_std(server).unwrap())), client)
    }

    /// Writes as h2 does: a piece and then a flush, until nothing is left or the socket is full.
    fn write_pieces(socket: &Socket, cx: &mut Context<'_>, rest: &mut &[u8]) -> Poll<()> {
        let mut writer = socket.clone();
        while !rest.is_empty() {
            let size = if rest.len().is_multiple_of(16) { 40_001 } else { 301 };
            let piece = &rest[..rest.len().min(size)];
            *rest = &rest[ready!(Pin::new(&mut writer).poll_write(cx, piece)).unwrap()..];
            ready!(Pin::new(&mut writer).poll_flush(cx)).unwrap();
        }
        Poll::Ready(())
    }

    #[tokio::test]
    async fn small_writes_are_held_until_the_cork_is_pulled() {
        let (socket, mut client) = connect();
        let turn = poll_fn(|cx| {
            let work = |cx: &mut Context<'_>| {
                let written = write_pieces(&socket, cx, &mut &[7; 602][..]);
                assert_eq!(socket.0.lock().unsent.len(), 602);
                written
            };
            socket.corked(cx, never(), true, work).unwrap()
        });
        turn.await;
        // A new socket is known to be writable only once the runtime has looked.
        let drain = poll_fn(|cx| {
            socket.corked(cx, never(), true, |_| ()).unwrap();
            if socket.0.lock().unsent.is_empty() { Poll::Ready(()) } else { Poll::Pending }
        });
        drain.await;
        client.read_exact(&mut [0; 602]).unwrap();
    }

    #[tokio::test]
    async fn a_client_that_does_not_read_is_not_read_and_later_gets_every_byte_in_order() {
        let (socket, mut client) = connect();
        let bytes: Vec<u8> = (0..32 << 20).map(|at: u32| (at % 251) as u8).collect();
        let mut rest = &bytes[..];
        let mut write_all = pin!(poll_fn(|cx| {
            ready!(
                socket
                    .corked(cx, never(), true, |cx| write_pieces(&socket, cx, &mut rest))
                    .unwrap()
            );
            if socket.0.lock().unsent.is_empty() { Poll::Ready(()) } else { Poll::Pending }
        }));
        let pause = Duration::from_millis(100);
        assert!(timeout(pause, &mut write_all).await.is_err());
        client.write_all(b"?").unwrap();
        assert!(timeout(pause, socket.clone().read_u8()).await.is_err());

        let reader = std::thread::spawn(move || {
            let mut received = vec![0; 32 << 20];
            client.read_exact(&mut received).unwrap();
            received
        });
        write_all.await;
        assert_eq!(socket.clone().read_u8().await.unwrap(), b'?');
        assert!(reader.join().unwrap() == bytes);
    }

    #[tokio::test]
    async fn a_turn_that_is_over_still_reads_once_and_says_that_there_is_more() {
        let (socket, mut client) = connect();
        client.write_all(b"abc").unwrap();
        poll_fn(|cx| Poll::Ready(socket.corked(cx, never(), true, |_| ()))).await.unwrap();
        assert_eq!(socket.clone().read_u8().await.unwrap(), b'a');
        let mut cx = Context::from_waker(std::task::Waker::noop());
        let read =
            |cx: &mut Context<'_>| pin!(socket.clone().read_u8()).poll(cx).map(Result::unwrap);
        let reads =
            socket.corked(&mut cx, Instant::now(), true, |cx| [read(cx), read(cx)]).unwrap();
        assert_eq!((reads, socket.has_more()), ([Poll::Ready(b'b'), Poll::Pending], true));
    }

    #[test]
    fn a_socket_that_has_moved_no_longer_needs_its_first_runtime() {
        let runtime = || tokio::runtime::Builder::new_current_thread().enable_all().build();
        let (mut socket, mut client) = runtime().unwrap().block_on(async { connect() });
        client.write_all(b"?").unwrap();
        let moved = async move {
            poll_fn(|cx| Poll::Ready(socket.corked(cx, never(), true, |_| ()))).await.unwrap();
            socket.read_u8().await.unwrap()
        };
        let read = std::thread::spawn(move || runtime().unwrap().block_on(moved));
        assert_eq!(read.join().unwrap(), b'?');
    }
}
