//! Runs work that may wait for a disk or a name server on a thread of its own.
//!
//! Tokio's pool for such work panics if the system refuses it a thread, and the task that asked then ends
//! for good. Here a refusal is an error, which costs only that piece of work.

use std::io;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};

use tidemark_task::BackgroundTask;
use tokio::sync::oneshot;

/// Runs `work`, and returns its result. The work goes on if this future is dropped.
pub(crate) async fn run<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> io::Result<T> {
    let (sender, result) = oneshot::channel();
    BackgroundTask::<()>::spawn("background", move |_| drop(sender.send(work())))?.detach();
    result.await.map_err(|_| io::Error::other("a background thread panicked"))
}

/// The addresses of `host`. One that is an address already needs no thread.
pub(crate) async fn resolve(host: &str, port: u16) -> io::Result<Vec<SocketAddr>> {
    if let Ok(address) = host.parse::<IpAddr>() {
        return Ok(vec![(address, port).into()]);
    }
    let name = (host.to_owned(), port);
    run(move || name.to_socket_addrs().map(Vec::from_iter)).await?
}
