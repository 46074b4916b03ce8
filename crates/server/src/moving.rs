//! Moves connections between threads as the load changes.
//!
//! Clients' and members' connections both run on the driver's thread until it is too busy for them. This is
//! what the two share: the measure of a load, a task that changes its thread, and a socket that follows it.

use std::future::poll_fn;
use std::io;
use std::os::fd::AsFd;
use std::task::Poll;
use std::thread::{self, ThreadId};
use std::time::Duration;

use futures_util::future::BoxFuture;
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio_util::either::Either;

use crate::net::tls::Stream;

/// A rate that rises at once and falls slowly, so that a series of bursts does not move connections.
#[derive(Default)]
pub(crate) struct RecentPeak {
    per_second: f64,
}

impl RecentPeak {
    /// The least time over which a rate should be measured. A shorter burst moves nothing.
    pub const PERIOD: Duration = Duration::from_millis(45);
    /// About how long a high rate is remembered.
    const MEMORY: Duration = Duration::from_secs(2);

    /// Takes the count of the period that has just ended.
    pub fn add(&mut self, count: f64, period: Duration) {
        let remembered = self.per_second * (-period.div_duration_f64(Self::MEMORY)).exp();
        self.per_second = remembered.max(count / period.as_secs_f64());
    }

    pub fn per_second(&self) -> f64 {
        self.per_second
    }
}

/// Says where a task belongs at present.
pub(crate) trait Place: Send + Sync + 'static {
    fn runtime(&self) -> &Handle;
}

/// Runs a task until it ends. If it comes to belong elsewhere, it moves when it is next woken.
///
/// It must not keep a timer across a move: Tokio panics if a timer is polled after its runtime has ended.
pub(crate) fn spawn(place: impl Place, mut task: BoxFuture<'static, ()>) {
    let runtime = place.runtime().clone();
    let here = runtime.id();
    runtime.spawn(async move {
        let must_move = poll_fn(|cx| {
            if place.runtime().id() == here {
                task.as_mut().poll(cx).map(|()| false)
            } else {
                Poll::Ready(true)
            }
        });
        if must_move.await {
            spawn(place, task);
        }
    });
}

/// Keeps a socket registered with the runtime of the thread that uses it.
#[derive(Default)]
pub(crate) struct Registration(Option<ThreadId>);

impl Registration {
    /// For a socket that this thread's runtime already watches.
    pub fn here() -> Self {
        Self(Some(thread::current().id()))
    }

    /// Has this thread's runtime watch the socket, if the task has moved since the last call.
    pub fn follow(&mut self, stream: &mut Stream) {
        let current = thread::current().id();
        if self.0.replace(current) != Some(current) {
            // If this fails, the other thread goes on waking the task, which is only slower.
            drop(register_with_current_runtime(stream));
        }
    }
}

/// Tokio cannot move a socket from under TLS, so the socket is replaced by a duplicate.
pub(crate) fn register_with_current_runtime(stream: &mut Stream) -> io::Result<()> {
    let socket = tcp_of(stream);
    *socket = TcpStream::from_std(socket.as_fd().try_clone_to_owned()?.into())?;
    Ok(())
}

/// The socket beneath any TLS.
pub(crate) fn tcp_of(stream: &mut Stream) -> &mut TcpStream {
    match stream {
        Either::Left(socket) => socket,
        Either::Right(tls) => tls.get_mut().0,
    }
}
