//! An emulated network between the nodes of a cluster that runs on one machine.
//!
//! A node dials a proxy in place of its peer. The proxy holds the bytes for as long as a real link
//! would, and counts them. Unlike `tc netem`, this needs neither privileges nor a kernel module.
//!
//! A *link* is one direction between two nodes, and has its own [`LinkConditions`]. Each node may
//! also have a cap on all that it sends. Both can be changed while connections are open.
//!
//! The proxy ends TCP at both sides. So congestion control and the time of TCP's handshake are not
//! emulated, and a lost packet is only a stall.

mod link;
mod rate;
mod relay;
mod settings;
mod switch;

use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};
use std::{io, thread};

use parking_lot::{Mutex, MutexGuard};

pub use self::link::LinkConditions;
use self::link::{PACKET_BYTES, Transmitter};
pub use self::rate::BitRate;
use self::relay::{CHUNK_BYTES_MAX, Relay};
pub use self::settings::NetworkSettings;
use self::switch::Switch;
use crate::{Cluster, Route};

/// On a capped link, bytes cross in chunks that take about this long to transmit.
const CHUNK_TIME: Duration = Duration::from_micros(250);

/// The links between some nodes, which are numbered from zero. Dropping it closes them.
pub struct Network {
    links: Arc<Links>,
    listeners: Vec<Arc<TcpListener>>,
    /// It starts with the first proxy.
    switch: Option<Arc<Switch>>,
}

/// The state that the relay threads share.
struct Links {
    senders: Vec<Mutex<Sender>>,
    closed: AtomicBool,
}

/// The outgoing side of one node.
struct Sender {
    rate: Option<BitRate>,
    transmitter: Transmitter,
    /// Indexed by the receiving node.
    links: Vec<Link>,
    deliveries: Deliveries,
}

/// How long chunks of bytes have really taken from their senders to their receivers' sockets.
#[derive(Clone, Copy, Debug, Default)]
pub struct Deliveries {
    /// The number of chunks.
    pub count: u64,
    /// The sum of their times.
    pub total_time: Duration,
}

impl Deliveries {
    fn plus(self, other: Self) -> Self {
        Self { count: self.count + other.count, total_time: self.total_time + other.total_time }
    }
}

#[derive(Default)]
struct Link {
    conditions: LinkConditions,
    transmitter: Transmitter,
    bytes_sent: u64,
}

/// When some bytes have left their sender, and when they reach their receiver.
struct Passage {
    transmitted: Instant,
    arrives: Instant,
}

impl Network {
    /// Makes a network of this many nodes. It has no proxies yet.
    pub fn new(nodes: usize, settings: &NetworkSettings) -> Self {
        let sender = |_| {
            let links = (0..nodes).map(|_| Link::default()).collect();
            Mutex::new(Sender {
                rate: None,
                transmitter: Transmitter::default(),
                links,
                deliveries: Deliveries::default(),
            })
        };
        let links =
            Links { senders: (0..nodes).map(sender).collect(), closed: AtomicBool::new(false) };
        let network = Self { links: Arc::new(links), listeners: Vec::new(), switch: None };
        network.reset(settings);
        network
    }

    /// Makes the network of a proxied Tidemark cluster, with a proxy on each of its routes.
    pub fn for_cluster(cluster: &Cluster, settings: &NetworkSettings) -> io::Result<Self> {
        let mut network = Self::new(cluster.nodes().len(), settings);
        for &Route { from, to, listen, target } in cluster.routes() {
            let from = from.ok_or_else(|| io::Error::other("links cannot be emulated for etcd"))?;
            network.add_proxy(listen, from, to, target)?;
        }
        Ok(network)
    }

    /// Listens at `address` for the connections that node `from` makes to node `to`, and forwards
    /// them to `target`. Returns the address, which tells the port if that was given as zero.
    pub fn add_proxy(
        &mut self,
        address: SocketAddr,
        from: usize,
        to: usize,
        target: SocketAddr,
    ) -> io::Result<SocketAddr> {
        let listener = Arc::new(TcpListener::bind(address)?);
        let (address, links) = (listener.local_addr()?, Arc::clone(&self.links));
        let switch = match &self.switch {
            Some(switch) => switch.clone(),
            None => self.switch.insert(Arc::new(Switch::start(&links)?)).clone(),
        };
        self.listeners.push(Arc::clone(&listener));
        link_thread().spawn(move || {
            while !links.is_closed() {
                let Ok((caller, _)) = listener.accept() else { continue };
                let (links, switch) = (links.clone(), switch.clone());
                // If anything fails, the caller sees its connection close.
                let _ = link_thread().spawn(move || {
                    links.connect(caller, from, to, target).map(|relays| switch.add(relays))
                });
            }
        })?;
        Ok(address)
    }

    /// Gives every link and node these settings, which undoes all other changes.
    pub fn reset(&self, settings: &NetworkSettings) {
        for node in 0..self.nodes() {
            self.set_outgoing_rate(node, settings.link_rate);
            self.change_links_from(node, |link| *link = settings.one_direction());
        }
    }

    /// Changes the link that carries bytes from one node to another.
    pub fn change_link(&self, from: usize, to: usize, change: impl FnOnce(&mut LinkConditions)) {
        change(&mut self.links.sender(from).links[to].conditions);
    }

    /// Changes every link that leaves a node.
    pub fn change_links_from(&self, node: usize, change: impl Fn(&mut LinkConditions)) {
        (0..self.nodes()).for_each(|to| self.change_link(node, to, &change));
    }

    /// Changes every link that leads to a node.
    pub fn change_links_to(&self, node: usize, change: impl Fn(&mut LinkConditions)) {
        (0..self.nodes()).for_each(|from| self.change_link(from, node, &change));
    }

    /// Caps what a node sends over all of its links together, or lifts the cap.
    pub fn set_outgoing_rate(&self, node: usize, rate: Option<BitRate>) {
        self.links.sender(node).rate = rate;
    }

    /// The bytes that have been sent on each link, indexed by sender and then by receiver.
    pub fn bytes_sent(&self) -> Vec<Vec<u64>> {
        let sent_by = |node| self.links.sender(node).links.iter().map(|it| it.bytes_sent).collect();
        (0..self.nodes()).map(sent_by).collect()
    }

    /// What all links have delivered. It shows how closely they keep to their delay under load.
    pub fn deliveries(&self) -> Deliveries {
        let senders = self.links.senders.iter();
        senders.map(|sender| sender.lock().deliveries).fold(Deliveries::default(), Deliveries::plus)
    }

    fn nodes(&self) -> usize {
        self.links.senders.len()
    }
}

impl Drop for Network {
    fn drop(&mut self) {
        self.links.closed.store(true, Relaxed);
        for listener in &self.listeners {
            // This wakes the thread that waits in `accept`.
            let _ = rustix::net::shutdown(listener, rustix::net::Shutdown::Both);
        }
    }
}

impl Links {
    fn sender(&self, node: usize) -> MutexGuard<'_, Sender> {
        self.senders[node].lock()
    }

    fn is_closed(&self) -> bool {
        self.closed.load(Relaxed)
    }

    fn stalls_at(&self, bytes: usize, from: usize, to: usize) -> bool {
        let conditions = &self.sender(from).links[to].conditions;
        conditions.is_cut || (conditions.drops_large_packets && bytes >= PACKET_BYTES)
    }

    /// The most bytes that should cross a link as one piece.
    fn chunk_bytes(&self, from: usize, to: usize) -> usize {
        let sender = self.sender(from);
        let rates = [sender.rate, sender.links[to].conditions.rate].into_iter().flatten();
        let bytes = rates.map(|rate| (rate.bytes_per_second() * CHUNK_TIME.as_secs_f64()) as usize);
        bytes.fold(CHUNK_BYTES_MAX, usize::min).max(PACKET_BYTES)
    }

    /// Accounts for bytes that a node sent at the time `sent`.
    fn send(
        &self,
        from: usize,
        to: usize,
        sent: Instant,
        bytes: usize,
        rng: &mut fastrand::Rng,
    ) -> Passage {
        let Sender { rate, transmitter, links, .. } = &mut *self.sender(from);
        let link = &mut links[to];
        link.bytes_sent += bytes as u64;
        let left_node = transmitter.transmit(sent, bytes, *rate);
        let transmitted =
            link.transmitter.transmit(sent, bytes, link.conditions.rate).max(left_node);
        Passage {
            transmitted,
            arrives: transmitted + link.conditions.draw_transit_time(bytes, rng),
        }
    }

    fn count_delivery(&self, from: usize, sent: Instant) {
        let deliveries = &mut self.sender(from).deliveries;
        *deliveries = deliveries.plus(Deliveries { count: 1, total_time: sent.elapsed() });
    }

    /// Dials the target for a caller, and returns the relays for both directions.
    fn connect(
        self: Arc<Self>,
        caller: TcpStream,
        from: usize,
        to: usize,
        target: SocketAddr,
    ) -> io::Result<[Relay; 2]> {
        let callee = TcpStream::connect(target)?;
        relay::prepare(&caller)?;
        relay::prepare(&callee)?;
        let (caller, callee) = ((from, Arc::new(caller)), (to, Arc::new(callee)));
        let answers = Relay::new(self.clone(), callee.clone(), caller.clone());
        Ok([Relay::new(self, caller, callee), answers])
    }
}

fn link_thread() -> thread::Builder {
    thread::Builder::new().name("link".into())
}

#[cfg(test)]
mod tests;
