//! The network between nodes: a TCP proxy on every link, which can hold bytes in either direction.
//!
//! A cut link is silent, as a real partition is: nothing is refused, and bytes wait. They are
//! delivered late when the link is mended, unless its connections were reset first.
//!
//! Invariant: once [`Links::cut`] returns, no byte read afterwards crosses that way. The checker
//! relies on this to say that a request sent later cannot have reached a majority.

use std::net::SocketAddr;
use std::sync::Arc;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;

use crate::runtime::runtime;

/// What the proxies obey.
#[derive(Default)]
struct Weather {
    /// `(from, to)` pairs whose bytes are held.
    cut: Vec<(usize, usize)>,
    /// For each node, how many times its connections have been reset.
    resets: Vec<u64>,
}

/// Tells a proxy which node dialled it.
#[derive(Clone)]
pub(super) enum Dialler {
    /// Only this node knows the proxy's address.
    Known(usize),
    /// etcd's members all dial one address, and name their own in the request's headers.
    NamedInHeader(Arc<[String]>),
}

/// The proxies of one cluster. Dropping it closes them.
pub struct Links {
    weather: watch::Sender<Weather>,
    proxies: JoinSet<()>,
}

impl Links {
    pub(super) fn new(nodes: usize) -> Self {
        let weather = watch::Sender::new(Weather { cut: Vec::new(), resets: vec![0; nodes] });
        Self { weather, proxies: JoinSet::new() }
    }

    /// Forwards connections made to `listen` on to node `to`, at `target`.
    pub(super) fn add_proxy(
        &mut self,
        listen: SocketAddr,
        from: Dialler,
        to: usize,
        target: SocketAddr,
    ) -> std::io::Result<()> {
        let listener = std::net::TcpListener::bind(listen)?;
        listener.set_nonblocking(true)?;
        let _entered = runtime().enter();
        let listener = TcpListener::from_std(listener)?;
        let weather = self.weather.subscribe();
        self.proxies.spawn(async move {
            let mut connections = JoinSet::new();
            loop {
                if let Ok((stream, _)) = listener.accept().await {
                    connections.spawn(carry(stream, from.clone(), to, target, weather.clone()));
                }
                while connections.try_join_next().is_some() {}
            }
        });
        Ok(())
    }

    /// Holds everything that `from` sends to `to`. The other direction is not affected.
    pub fn cut(&self, from: usize, to: usize) {
        self.weather.send_modify(|weather| weather.cut.push((from, to)));
    }

    /// Whether what `from` sends to `to` is held.
    pub fn is_cut(&self, from: usize, to: usize) -> bool {
        self.weather.borrow().cut.contains(&(from, to))
    }

    /// Mends every link.
    pub fn mend_all(&self) {
        self.weather.send_modify(|weather| weather.cut.clear());
    }

    /// Breaks every connection of `node`, losing whatever was held in them.
    pub fn reset(&self, node: usize) {
        self.weather.send_modify(|weather| weather.resets[node] += 1);
    }
}

async fn carry(
    inbound: TcpStream,
    from: Dialler,
    to: usize,
    target: SocketAddr,
    mut weather: watch::Receiver<Weather>,
) -> Option<()> {
    let from = match from {
        Dialler::Known(node) => node,
        // A request that names nobody is a health probe, which carries nothing of consensus.
        Dialler::NamedInHeader(addresses) => named_in(&inbound, &addresses).await.unwrap_or(to),
    };
    let resets = |weather: &Weather| weather.resets[from] + weather.resets[to];
    let resets_at_start = resets(&weather.borrow());
    let (forth, back) = (weather.clone(), weather.clone());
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
        _ = weather.wait_for(|weather| resets(weather) != resets_at_start) => None,
    }
}

async fn pump(
    mut source: OwnedReadHalf,
    mut sink: OwnedWriteHalf,
    from: usize,
    to: usize,
    mut weather: watch::Receiver<Weather>,
) -> Option<()> {
    let mut buffer = Vec::with_capacity(64 << 10);
    loop {
        let read = source.read_buf(&mut buffer).await.unwrap_or(0);
        // The end of a connection is news too, and does not cross a cut link either.
        wait_until_open(&mut weather, from, to).await?;
        if read == 0 {
            return None;
        }
        sink.write_all(&buffer).await.ok()?;
        buffer.clear();
    }
}

async fn wait_until_open(
    weather: &mut watch::Receiver<Weather>,
    from: usize,
    to: usize,
) -> Option<()> {
    weather.wait_for(|weather| !weather.cut.contains(&(from, to))).await.ok().map(drop)
}

async fn named_in(stream: &TcpStream, addresses: &[String]) -> Option<usize> {
    let mut head = [0; 1024];
    let length = stream.peek(&mut head).await.ok()?;
    let head = String::from_utf8_lossy(&head[..length]).to_lowercase();
    let header = head.lines().find(|line| line.starts_with("x-peerurls:"))?;
    addresses.iter().position(|address| header.contains(address.as_str()))
}
