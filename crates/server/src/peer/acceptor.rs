//! Keeps the peer port, and the [lifelines](super::lifeline) of other members, where they close as soon as
//! this process is killed.
//!
//! Linux closes the files of a killed process only after its last thread has freed all its memory, which takes
//! about 60 ms for each GiB. A thread with a table of files of its own closes those at once, unless it happens
//! to be that last thread. The *acceptor* is such a thread. It passes each connection to the rest of the
//! process through a Unix socket, and is passed the lifelines back.
//!
//! A kernel before 5.9 gives it no such table. All then works alike, but its files close with the others.

use std::collections::VecDeque;
use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::net::{SocketAddr, TcpListener};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd, OwnedFd, RawFd};
use std::time::Duration;

use nix::sys::signal::SigSet;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::Errno;
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, SocketFlags, accept_with, recvmsg, sendmsg,
};
use tidemark_task::BackgroundTask;
use tokio::io::Interest;
use tokio::net::{TcpStream, UnixStream};

use crate::net::listen::accept;

/// The oldest lifeline makes room for one more than this. Its member dials again.
const LIFELINES_MAX: usize = 64;
/// The pause while descriptors or memory are short.
const SHORTAGE_PAUSE: Duration = Duration::from_millis(100);

/// The peer port. Only a node that is given a lifeline needs the thread, and then keeps it.
pub(super) enum Port {
    Plain(tokio::net::TcpListener),
    Apart(Acceptor),
}

impl Port {
    pub async fn accept(&self) -> (TcpStream, SocketAddr) {
        match self {
            Self::Plain(listener) => accept(listener).await,
            Self::Apart(acceptor) => acceptor.accept().await,
        }
    }

    /// Keeps this connection open until its other end closes it. If that fails, its member dials again.
    pub fn hold(&mut self, lifeline: &impl AsFd) {
        if let Self::Plain(listener) = self
            && let Ok(copy) = listener.as_fd().try_clone_to_owned()
            && let Ok(acceptor) = Acceptor::start(copy.into())
        {
            *self = Self::Apart(acceptor);
        }
        if let Self::Apart(acceptor) = self {
            let _ = pass(acceptor.channel.as_fd(), lifeline.as_fd());
        }
    }
}

/// The handle on that thread. Dropping it closes the port.
pub(super) struct Acceptor {
    // Fields are dropped in order. Dropping this one ends the thread, and the next one joins it.
    channel: UnixStream,
    _thread: BackgroundTask,
}

impl Acceptor {
    /// Call this within the runtime that will take the connections.
    #[expect(unsafe_code, reason = "a descriptor in two tables has an owner in each")]
    fn start(listener: TcpListener) -> io::Result<Self> {
        let (ours, theirs) = std::os::unix::net::UnixStream::pair()?;
        ours.set_nonblocking(true)?;
        let channel = UnixStream::from_std(ours)?;
        let numbers = [listener.as_raw_fd(), theirs.as_raw_fd()];
        let (report, has_own_table) = std::sync::mpsc::channel();
        let thread = BackgroundTask::spawn("peer-acceptor", move |_| {
            // A signal's handler writes to a socket, which this thread's table will lack.
            let takes_no_signal = SigSet::all().thread_block().is_ok();
            // SAFETY: Only `serve` runs here. It uses these two descriptors, and those that it opens.
            let _ = report.send(takes_no_signal && unsafe { keep_in_own_table(numbers) });
            serve(listener.as_fd(), theirs.as_fd());
        })?;
        if has_own_table.recv() == Ok(true) {
            // SAFETY: Their owners have moved to the other table, and left these copies to nobody.
            drop(numbers.map(|number| unsafe { OwnedFd::from_raw_fd(number) }));
        }
        Ok(Self { channel, _thread: thread })
    }

    /// The next connection.
    async fn accept(&self) -> (TcpStream, SocketAddr) {
        // Give the connection before this one its turn, or a flood would displace it before it was read.
        tokio::task::yield_now().await;
        loop {
            let next = || Ok(receive(self.channel.as_fd())?);
            match self.channel.async_io(Interest::READABLE, next).await {
                Ok(socket) => {
                    if let Ok(socket) = TcpStream::from_std(socket.into())
                        && let Ok(from) = socket.peer_addr()
                    {
                        return (socket, from);
                    }
                }
                Err(why) => {
                    tracing::warn!(%why, "cannot accept a connection");
                    tokio::time::sleep(SHORTAGE_PAUSE).await;
                }
            }
        }
    }
}

/// Gives this thread a table of files of its own, with only these and the standard streams. Returns whether it did.
///
/// # Safety
///
/// The thread must never use any other descriptor that is open now, or that another thread opens later.
#[expect(unsafe_code, reason = "rustix does not wrap this system call")]
unsafe fn keep_in_own_table(kept: [RawFd; 2]) -> bool {
    // SAFETY: The first call makes the table this thread's own, so each closes only copies.
    let close = |first: RawFd, last: RawFd| unsafe {
        libc::syscall(libc::SYS_close_range, first, last, libc::CLOSE_RANGE_UNSHARE) == 0
    };
    let (low, high) = (kept[0].min(kept[1]), kept[0].max(kept[1]));
    let is_own = close(high + 1, RawFd::MAX);
    for (first, last) in [(libc::STDERR_FILENO + 1, low - 1), (low + 1, high - 1)] {
        if is_own && first <= last {
            close(first, last);
        }
    }
    is_own
}

/// The thread's loop, which ends when the other end of the channel is closed.
fn serve(listener: BorrowedFd<'_>, channel: BorrowedFd<'_>) {
    let mut lifelines = VecDeque::<OwnedFd>::new();
    loop {
        let watched = [listener, channel].into_iter().chain(lifelines.iter().map(AsFd::as_fd));
        let mut watched: Vec<_> =
            watched.map(|it| PollFd::from_borrowed_fd(it, PollFlags::IN)).collect();
        let has_failed = poll(&mut watched, None).is_err();
        let is_ready: Vec<bool> = watched.iter().map(|it| !it.revents().is_empty()).collect();
        if has_failed {
            std::thread::sleep(SHORTAGE_PAUSE);
        }
        // Nothing is sent on a lifeline, so one that can be read has ended.
        let mut has_ended = is_ready[2..].iter();
        lifelines.retain(|_| has_ended.next() == Some(&false));
        match receive(channel) {
            Ok(lifeline) => lifelines.push_front(lifeline),
            Err(Errno::PIPE | Errno::CONNRESET) => return,
            Err(_) => {}
        }
        lifelines.truncate(LIFELINES_MAX);
        match accept_with(listener, SocketFlags::CLOEXEC | SocketFlags::NONBLOCK) {
            Ok(socket) => _ = pass(channel, socket.as_fd()),
            Err(Errno::AGAIN) => {}
            Err(_) => std::thread::sleep(SHORTAGE_PAUSE),
        }
    }
}

fn pass(channel: BorrowedFd<'_>, socket: BorrowedFd<'_>) -> Result<(), Errno> {
    let (sockets, mut space) =
        ([socket], [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))]);
    let mut rights = SendAncillaryBuffer::new(&mut space);
    assert!(rights.push(SendAncillaryMessage::ScmRights(&sockets)), "it has room for one");
    sendmsg(channel, &[IoSlice::new(&[0])], &mut rights, SendFlags::NOSIGNAL).map(drop)
}

fn receive(channel: BorrowedFd<'_>) -> Result<OwnedFd, Errno> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
    let mut rights = RecvAncillaryBuffer::new(&mut space);
    let flags = RecvFlags::DONTWAIT | RecvFlags::CMSG_CLOEXEC;
    if recvmsg(channel, &mut [IoSliceMut::new(&mut [0])], &mut rights, flags)?.bytes == 0 {
        return Err(Errno::PIPE);
    }
    let socket = rights.drain().find_map(|message| match message {
        RecvAncillaryMessage::ScmRights(mut sockets) => sockets.next(),
        _ => None,
    });
    // The kernel closes a descriptor for which the receiver's table has no room.
    socket.ok_or(Errno::MFILE)
}

#[cfg(test)]
mod tests {
    use rustix::process::{Pid, Signal, kill_process};
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::signal::unix::{SignalKind, signal};

    use super::*;
    use crate::net::listen::listen;

    fn start() -> (Port, SocketAddr) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        listener.set_nonblocking(true).unwrap();
        let address = listener.local_addr().unwrap();
        (Port::Plain(listener.try_into().unwrap()), address)
    }

    #[tokio::test]
    async fn a_lifeline_and_the_port_last_exactly_as_long_as_the_acceptor() {
        let (mut acceptor, address) = start();
        let mut lifeline = TcpStream::connect(address).await.unwrap();
        let (held, _) = acceptor.accept().await;
        acceptor.hold(&held);
        drop(held);

        let mut other = TcpStream::connect(address).await.unwrap();
        let (mut accepted, from) = acceptor.accept().await;
        assert_eq!(from, other.local_addr().unwrap());
        accepted.write_u8(7).await.unwrap();
        drop(accepted);
        let mut received = Vec::new();
        other.read_to_end(&mut received).await.unwrap();
        assert_eq!(received, [7]);
        assert_eq!(lifeline.try_read(&mut [0]).unwrap_err().kind(), io::ErrorKind::WouldBlock);

        drop(acceptor);
        assert_eq!(lifeline.read(&mut [0]).await.unwrap(), 0);
        listen("--listen-peer", &address.to_string().parse().unwrap()).unwrap();
    }

    /// A signal that is sent to a thread's id goes to its process, and the kernel offers it to that thread first.
    #[tokio::test]
    async fn it_swallows_no_signal() {
        let mut signals = signal(SignalKind::user_defined2()).unwrap();
        let (mut port, _) = start();
        port.hold(&UnixStream::pair().unwrap().0);
        let mut sent = 0;
        for thread in std::fs::read_dir("/proc/self/task").unwrap().map(Result::unwrap) {
            let id = Pid::from_raw(thread.file_name().to_str().unwrap().parse().unwrap()).unwrap();
            if std::fs::read(thread.path().join("comm")).is_ok_and(|it| it == b"peer-acceptor\n")
                && kill_process(id, Signal::USR2).is_ok()
            {
                let arrival = tokio::time::timeout(Duration::from_secs(10), signals.recv());
                arrival.await.expect("the signal is lost");
                sent += 1;
            }
        }
        assert!(sent > 0);
    }

    #[tokio::test]
    async fn it_keeps_no_other_file_of_the_process_open() {
        let (closed, mut other_end) = UnixStream::pair().unwrap();
        let (mut port, _) = start();
        port.hold(&UnixStream::pair().unwrap().0);
        assert!(matches!(port, Port::Apart(_)));
        drop(closed);
        assert_eq!(other_end.read(&mut [0]).await.unwrap(), 0);
    }
}
