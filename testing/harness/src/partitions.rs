//! Network partitions, made by a TCP proxy on every link that can hold bytes in either direction.
//!
//! A cut link is silent, as a real partition is: nothing is refused, and bytes wait. They are
//! delivered late when the link is restored, unless its connections were reset first.
//!
//! Once [`Partitions::cut`] returns, no byte that is read afterwards crosses in that direction. The
//! history checker relies on this to say that a request sent later cannot have reached a majority.
//!
//! These proxies are async tasks, so that a thousand nodes can run on one machine. The emulated
//! network of `tidemark-cluster` keeps precise time instead, and needs two threads a connection.

use std::net::SocketAddr;
use std::sync::Arc;

use tidemark_cluster::{Cluster, Route};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;

use crate::runtime::network_runtime;

/// The faults that are in force. Every proxy watches this.
#[derive(Default)]
struct LinkState {
    /// `(from, to)` pairs whose bytes are held.
    cut: Vec<(usize, usize)>,
    /// For each node, how many times its connections have been reset.
    resets: Vec<u64>,
}

/// Tells a proxy which node dialled it.
#[derive(Clone)]
enum Dialler {
    /// Only this node knows the proxy's address.
    Known(usize),
    /// etcd's members all dial one address, and name their own in the request's headers.
    NamedInHeader(Arc<[String]>),
}

/// The proxies of one cluster. Dropping it closes them.
pub struct Partitions {
    state: watch::Sender<LinkState>,
    proxies: JoinSet<()>,
}

impl Partitions {
    /// Starts a proxy on each route of a proxied cluster. No link is cut.
    pub fn new(cluster: &Cluster) -> std::io::Result<Self> {
        let state = LinkState { cut: Vec::new(), resets: vec![0; cluster.nodes().len()] };
        let mut partitions = Self { state: watch::Sender::new(state), proxies: JoinSet::new() };
        for &Route { from, to, listen, target } in cluster.routes() {
            let named = || Dialler::NamedInHeader(cluster.nodes()[to].members.clone().into());
            partitions.add_proxy(listen, from.map_or_else(named, Dialler::Known), to, target)?;
        }
        Ok(partitions)
    }

    /// Forwards connections made to `listen` on to node `to`, at `target`.
    fn add_proxy(
        &mut self,
        listen: SocketAddr,
        from: Dialler,
        to: usize,
        target: SocketAddr,
    ) -> std::io::Result<()> {
        let listener = std::net::TcpListener::bind(listen)?;
        listener.set_nonblocking(true)?;
        let _entered = network_runtime().enter();
        let listener = TcpListener::from_std(listener)?;
        let state = self.state.subscribe();
        self.proxies.spawn(async move {
            let mut connections = JoinSet::new();
            loop {
                if let Ok((stream, _)) = listener.accept().await {
                    connections.spawn(carry(stream, from.clone(), to, target, state.clone()));
                }
                while connections.try_join_next().is_some() {}
            }
        });
        Ok(())
    }

    /// Holds everything that `from` sends to `to`. The other direction is not affected.
    pub fn cut(&self, from: usize, to: usize) {
        self.state.send_modify(|state| state.cut.push((from, to)));
    }

    /// Whether what `from` sends to `to` is held.
    pub fn is_cut(&self, from: usize, to: usize) -> bool {
        self.state.borrow().cut.contains(&(from, to))
    }

    /// Restores every link.
    pub fn restore_all(&self) {
        self.state.send_modify(|state| state.cut.clear());
    }

    /// Breaks every connection of `node`, losing whatever was held in them.
    pub fn reset(&self, node: usize) {
        self.state.send_modify(|state| state.resets[node] += 1);
    }
}

async fn carry(
    inbound: TcpStream,
    from: Dialler,
    to: usize,
    target: SocketAddr,
    mut state: watch::Receiver<LinkState>,
) -> Option<()> {
    let from = match from {
        Dialler::Known(node) => node,
        // A request that names nobody is a health probe, which carries nothing of consensus.
        Dialler::NamedInHeader(addresses) => named_in(&inbound, &addresses).await.unwrap_or(to),
    };
    let resets = |state: &LinkState| state.resets[from] + state.resets[to];
    let resets_at_start = resets(&state.borrow());
    let (forth, back) = (state.clone(), state.clone());
    let both_ways = async {
        wait_until_open(&mut forth.clone(), from, to).await?;
        let outbound = TcpStream::connect(target).await.ok()?;
        inbound.set_nodelay(true).ok()?;
        outbound.set_nodelay(true).ok()?;
        let (inbound, outbound) = (inbound.into_split(), outbound.into_split());
        tokio::select! {
            ended = pump(inbound.0, outbound.1, from, to, forth) => ended,
            ended = pump(outbound.0, inbound.1, to, from, back) => ended,
        }
    };
    tokio::select! {
        ended = both_ways => ended,
        _ = state.wait_for(|state| resets(state) != resets_at_start) => None,
    }
}

async fn pump(
    mut source: OwnedReadHalf,
    mut sink: OwnedWriteHalf,
    from: usize,
    to: usize,
    mut state: watch::Receiver<LinkState>,
) -> Option<()> {
    let mut buffer = Vec::with_capacity(64 << 10);
    loop {
        let read = source.read_buf(&mut buffer).await.unwrap_or(0);
        // The end of a connection is information too, and does not cross a cut link either.
        wait_until_open(&mut state, from, to).await?;
        if read == 0 {
            return None;
        }
        sink.write_all(&buffer).await.ok()?;
        buffer.clear();
    }
}

async fn wait_until_open(
    state: &mut watch::Receiver<LinkState>,
    from: usize,
    to: usize,
) -> Option<()> {
    state.wait_for(|state| !state.cut.contains(&(from, to))).await.ok().map(drop)
}

async fn named_in(stream: &TcpStream, addresses: &[String]) -> Option<usize> {
    let mut head = [0; 1024];
    let length = stream.peek(&mut head).await.ok()?;
    let head = String::from_utf8_lossy(&head[..length]).to_lowercase();
    let header = head.lines().find(|line| line.starts_with("x-peerurls:"))?;
    addresses.iter().position(|address| header.contains(address.as_str()))
}
