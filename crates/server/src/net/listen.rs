//! Binds listening sockets and accepts connections on them.

use std::io;
use std::net::{SocketAddr, TcpListener, ToSocketAddrs};
use std::time::Duration;

use rustix::net::{AddressFamily, SocketFlags, SocketType};
use tidemark_task::BackgroundTask;
use tokio::net::TcpStream;

use crate::config::{Address, Config, ConfigError, Port};
use crate::net::tls::TlsError;

/// Thousands of clients reconnect at once when another member dies. The standard library's
/// backlog of 128 would make most of them wait a second for TCP to try again.
const BACKLOG: i32 = 4096;

/// Why a node cannot listen. The message is one line that says what to change.
#[derive(Debug, thiserror::Error)]
pub enum ListenError {
    /// The address cannot be resolved or bound.
    #[error("cannot listen on {flag} {address}: {cause}. {}", advice(cause))]
    Bind {
        /// The flag that gave the address.
        flag: &'static str,
        /// The address as given.
        address: Address,
        /// What the system said.
        cause: io::Error,
    },
    /// A certificate or key cannot be used.
    #[error(transparent)]
    Tls(#[from] TlsError),
    /// The port would be open to other machines in plain text.
    #[error(transparent)]
    Exposed(#[from] ConfigError),
}

fn advice(cause: &io::Error) -> &'static str {
    match cause.kind() {
        io::ErrorKind::AddrInUse => "Stop what is using that port, or choose another",
        io::ErrorKind::PermissionDenied => "Choose a port above 1023",
        _ => "Give a name or an address of this machine, or 0.0.0.0",
    }
}

/// Binds `address`, which came from `flag`. The socket is non-blocking, as tokio needs.
pub fn listen(flag: &'static str, address: &Address) -> Result<TcpListener, ListenError> {
    bind_once_free(address).map_err(|cause| ListenError::Bind {
        flag,
        address: address.clone(),
        cause,
    })
}

/// Binds the client or the peer port, unless the settings forbid serving where that is.
pub(crate) fn listen_on(port: Port, config: &Config) -> Result<TcpListener, ListenError> {
    let flag = port.flag();
    let address = match port {
        Port::Client => &config.listen_client,
        Port::Peer => &config.listen_peer,
    };
    let listener = listen(flag, address)?;
    let unbound = |cause| ListenError::Bind { flag, address: address.clone(), cause };
    config.check_exposure(port, listener.local_addr().map_err(unbound)?)?;
    Ok(listener)
}

/// A node that was killed a moment ago may still hold the port, so a busy port is tried again.
fn bind_once_free(address: &Address) -> io::Result<TcpListener> {
    const TRIES: u32 = 20;
    const PAUSE: Duration = Duration::from_millis(100);
    let is_busy = |error: &io::Error| error.kind() == io::ErrorKind::AddrInUse;
    for _ in 1..TRIES {
        match bind(address) {
            Err(error) if is_busy(&error) => std::thread::sleep(PAUSE),
            bound => return bound,
        }
    }
    bind(address)
}

fn bind(address: &Address) -> io::Result<TcpListener> {
    // Trying a name's other addresses would hide a busy port, so there is one choice: IPv4 if any.
    let resolved = (address.host.as_str(), address.port).to_socket_addrs()?;
    let chosen = resolved.min_by_key(SocketAddr::is_ipv6).ok_or(io::ErrorKind::NotFound)?;
    let family = if chosen.is_ipv4() { AddressFamily::INET } else { AddressFamily::INET6 };
    let flags = SocketFlags::CLOEXEC | SocketFlags::NONBLOCK;
    let socket = rustix::net::socket_with(family, SocketType::STREAM, flags, None)?;
    rustix::net::sockopt::set_socket_reuseaddr(&socket, true)?;
    rustix::net::bind(&socket, &chosen)?;
    rustix::net::listen(&socket, BACKLOG)?;
    Ok(socket.into())
}

/// Warns if the peer port is `bound` to loopback although a member is on another machine. On Debian, a
/// machine's own name resolves to 127.0.1.1. The lookups may be slow, so they have a thread.
pub(crate) fn warn_if_out_of_reach(bound: SocketAddr, config: &Config) {
    if !bound.ip().to_canonical().is_loopback() {
        return;
    }
    let (given, members) = (config.listen_peer.clone(), config.initial_cluster.clone());
    let check = BackgroundTask::<()>::spawn("lookup", move |_| {
        let is_elsewhere = |address: &&Address| {
            let found = (address.host.as_str(), address.port).to_socket_addrs();
            found.is_ok_and(|mut each| each.all(|it| !it.ip().to_canonical().is_loopback()))
        };
        if let Some(other) = members.iter().map(|it| &it.peer_address).find(is_elsewhere) {
            tracing::warn!(
                "--listen-peer {given} is the loopback address {bound}, which no other machine can \
                 reach, and a member is at {other}. Unless a proxy on this machine passes \
                 connections on, give --listen-peer an address of this machine, or 0.0.0.0"
            );
        }
    });
    if let Ok(check) = check {
        check.detach();
    }
}

/// Accepts the next connection. An error means that file descriptors or memory are short for now,
/// so it is logged and the attempt is repeated.
pub(crate) async fn accept(listener: &tokio::net::TcpListener) -> (TcpStream, SocketAddr) {
    // Give the connection before this one its turn. Otherwise a full backlog would be accepted in
    // one go, and displace connections whose requests had arrived but were never read.
    tokio::task::yield_now().await;
    loop {
        match listener.accept().await {
            Ok(accepted) => return accepted,
            Err(why) => tracing::warn!(%why, "cannot accept a connection"),
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}
