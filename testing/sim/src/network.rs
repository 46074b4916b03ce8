//! The network between the machines. It delays, reorders, repeats and loses messages, and can be
//! partitioned in any direction. Clients are not behind it: they reach every machine.

use std::hash::{DefaultHasher, Hash, Hasher};

use bytes::BytesMut;
use fastrand::Rng;
use tidemark_core::{Operation, PeerMessage};
use tidemark_kv::{Record, Records};
use tidemark_replica::MessageKind::{AppendResponse, Confirm, Confirmed, Shared};

use crate::agenda::{TICK, Time};
use crate::latency::LatencyProfile;
use crate::machine::{MachineSet, number_of};
use crate::violation::{Checked, crash};

/// A message on its way from one machine to another.
#[derive(Clone)]
pub struct Packet {
    pub from: usize,
    pub to: usize,
    pub sent_at: Time,
    pub message: PeerMessage,
}

/// Is given the sender, the receiver and the message, and returns whether to drop the message.
type MessageFilter = Box<dyn Fn(usize, usize, &PeerMessage) -> bool>;

/// Each pair of nodes has two connections, so that large messages do not hold up heartbeats.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Connection {
    Bulk,
    Control,
}

impl Connection {
    /// Some small messages take the bulk connection by chance, as the server's piggybacked ones do. No rule
    /// may depend on their order among the others.
    fn draw(message: &PeerMessage, rng: &mut Rng) -> Self {
        let may_stray = match message {
            PeerMessage::Replica(it) => {
                matches!(it.kind(), AppendResponse | Confirm | Confirmed | Shared)
            }
            PeerMessage::Answer { .. }
            | PeerMessage::Written { .. }
            | PeerMessage::Refused { .. }
            | PeerMessage::ReadIndexRequest { .. }
            | PeerMessage::ReadIndexResponse { .. } => true,
            _ => false,
        };
        let strays = may_stray && rng.u8(..4) == 0;
        if message.is_bulk() || strays { Self::Bulk } else { Self::Control }
    }
}

/// One of the two connections from every peer to some machines is cut.
struct ConnectionCut {
    to: MachineSet,
    connection: Connection,
    until: Time,
}

/// What slows down all that one machine sends.
#[derive(Clone, Copy, Debug, Default)]
pub struct Uplink {
    pub delay: Time,
    /// The bandwidth of its bulk connections together.
    pub bytes_per_tick: Option<u64>,
}

/// Two machines that run copies of one disk, under one name.
#[derive(Clone, Copy)]
pub struct Twins {
    pub original: usize,
    pub copy: usize,
    /// The machines for which that name leads to the copy.
    pub reach_copy: MachineSet,
}

pub struct Network {
    pub twins: Option<Twins>,
    /// When the last message on each bulk connection arrives, if those keep their order.
    bulk_arrivals: Option<std::collections::BTreeMap<(usize, usize), Time>>,
    /// For each machine, its uplink and when that will have sent all that is queued.
    uplinks: Vec<(Uplink, Time)>,
    /// By sender and then by receiver, the time until which messages are lost.
    cut_until: Vec<Vec<Time>>,
    /// By sender and then by receiver, the time before which a reset has lost what was sent.
    reset_at: Vec<Vec<Time>>,
    connection_cut: Option<ConnectionCut>,
    filter: Option<MessageFilter>,
    /// For each machine, when it sent the latest of its messages that any process has received.
    latest_received: Vec<Time>,
    encoded: DefaultHasher,
}

impl Network {
    pub fn new(machines: usize) -> Self {
        Self {
            twins: None,
            bulk_arrivals: None,
            uplinks: vec![Default::default(); machines],
            cut_until: vec![vec![0; machines]; machines],
            reset_at: vec![vec![0; machines]; machines],
            connection_cut: None,
            filter: None,
            latest_received: vec![0; machines],
            encoded: DefaultHasher::new(),
        }
    }

    /// The machine that `from` reaches under that name.
    pub fn resolve(&self, from: usize, name: &str) -> usize {
        let named = number_of(name);
        let twins = self.twins.filter(|it| it.original == named && it.reach_copy.has(from));
        twins.map_or(named, |it| it.copy)
    }

    /// Loses the messages in one direction. This replaces any earlier cut of the same links.
    pub fn cut(&mut self, from: MachineSet, to: MachineSet, until: Time) {
        for (sender, row) in self.cut_until.iter_mut().enumerate() {
            for (receiver, cut) in row.iter_mut().enumerate() {
                if from.has(sender) && to.has(receiver) {
                    *cut = until;
                }
            }
        }
    }

    /// Loses the messages between `side` and the other machines, in both directions.
    pub fn isolate(&mut self, side: MachineSet, until: Time) {
        self.cut(side, side.others(), until);
        self.cut(side.others(), side, until);
    }

    /// Cuts one connection of each pair. This replaces any earlier cut of a single connection.
    pub fn cut_connection(&mut self, to: MachineSet, connection: Connection, until: Time) {
        self.connection_cut = Some(ConnectionCut { to, connection, until });
    }

    /// Loses the messages in one direction that are on their way now.
    pub fn reset(&mut self, from: usize, to: usize, now: Time) {
        self.reset_at[from][to] = now;
    }

    pub fn was_reset(&self, packet: &Packet) -> bool {
        packet.sent_at < self.reset_at[packet.from][packet.to]
    }

    /// Drops every message for which `filter` is true, in place of any earlier filter.
    #[cfg(test)]
    pub fn drop_if(&mut self, filter: impl Fn(usize, usize, &PeerMessage) -> bool + 'static) {
        self.filter = Some(Box::new(filter));
    }

    pub fn set_uplink(&mut self, machine: usize, uplink: Uplink) {
        self.uplinks[machine].0 = uplink;
    }

    /// Queues a packet on its sender's uplink, and returns how long that holds it up.
    fn pass_uplink(&mut self, packet: &Packet, connection: Connection) -> Time {
        let (uplink, busy_until) = &mut self.uplinks[packet.from];
        let Some(rate) = uplink.bytes_per_tick.filter(|_| connection == Connection::Bulk) else {
            return uplink.delay;
        };
        let duration = packet.message.weight() as u64 * TICK / rate;
        *busy_until = packet.sent_at.max(*busy_until) + duration;
        uplink.delay + *busy_until - packet.sent_at
    }

    /// From now on no append overtakes another, as on a real connection.
    #[cfg(test)]
    pub fn keep_appends_in_order(&mut self) {
        self.bulk_arrivals.get_or_insert_default();
    }

    pub fn remove_filter(&mut self) {
        self.filter = None;
    }

    pub fn end_partitions(&mut self) {
        self.cut(MachineSet::ALL, MachineSet::ALL, 0);
    }

    /// Ends every fault of the network.
    pub fn heal(&mut self) {
        self.end_partitions();
        self.remove_filter();
        self.connection_cut = None;
        self.uplinks.fill(Default::default());
    }

    pub fn is_cut(&self, from: usize, to: usize, now: Time) -> bool {
        self.cut_until[from][to] > now
    }

    /// Calls `deliver` with a delay for each copy of the packet that arrives: none, one or two.
    pub fn send(
        &mut self,
        mut packet: Packet,
        profile: &LatencyProfile,
        rng: &mut Rng,
        mut deliver: impl FnMut(Time, Packet),
    ) -> Checked {
        let connection = Connection::draw(&packet.message, rng);
        if self.loses(&packet, connection, profile, rng) {
            return Ok(());
        }
        // To keep runs quick, only a sample of the messages goes through the codec.
        if rng.u8(..8) == 0 {
            let mut bytes = BytesMut::new();
            packet.message.encode(&mut bytes);
            bytes.hash(&mut self.encoded);
            packet.message = PeerMessage::decode(bytes.freeze()).map_err(crash)?;
        }
        // Raft must tolerate repetition. Forwarded requests rely on TCP, which never repeats.
        let may_repeat = matches!(packet.message, PeerMessage::Replica(_));
        if may_repeat && rng.u32(..1000) < profile.repeated_per_mille {
            deliver(rng.u64(..=profile.network.stall_max), packet.clone());
        }
        let is_ack =
            matches!(&packet.message, PeerMessage::Replica(it) if it.kind() == AppendResponse);
        let late = profile.late_ack_max.filter(|_| is_ack).map_or(0, |max| rng.u64(max / 2..=max));
        let mut delay = self.pass_uplink(&packet, connection) + profile.network.draw(rng) + late;
        if let Some(arrivals) =
            self.bulk_arrivals.as_mut().filter(|_| connection == Connection::Bulk)
        {
            let latest = arrivals.entry((packet.from, packet.to)).or_default();
            *latest = (packet.sent_at + delay).max(*latest + 1);
            delay = *latest - packet.sent_at;
        }
        deliver(delay, packet);
        Ok(())
    }

    fn loses(
        &self,
        packet: &Packet,
        connection: Connection,
        profile: &LatencyProfile,
        rng: &mut Rng,
    ) -> bool {
        let Packet { from, to, sent_at: now, ref message } = *packet;
        let is_on_cut_connection =
            |cut: &ConnectionCut| now < cut.until && cut.to.has(to) && cut.connection == connection;
        self.is_cut(from, to, now)
            || rng.u32(..1000) < profile.lost_per_mille
            || self.connection_cut.as_ref().is_some_and(is_on_cut_connection)
            || self.filter.as_ref().is_some_and(|filter| filter(from, to, message))
    }

    /// Records that a running process has received the packet.
    pub fn note_received(&mut self, packet: &Packet) {
        let latest = &mut self.latest_received[packet.from];
        *latest = packet.sent_at.max(*latest);
    }

    /// How many machines can have had a part in an answer that `machine` gives to a call that began
    /// at `since`: itself, and each that has sent a message since then which was received.
    pub fn count_heard_since(&self, machine: usize, since: Time) -> usize {
        let senders = self.latest_received.iter().enumerate();
        senders.filter(|(sender, sent_at)| *sender == machine || **sent_at >= since).count()
    }

    /// A hash of every message that was encoded.
    pub fn fingerprint(&self) -> u64 {
        self.encoded.finish()
    }
}

/// What arrives over a connection with peer protocol 10.
pub fn in_old_protocol(message: &PeerMessage) -> Checked<PeerMessage> {
    let mut bytes = BytesMut::new();
    message.encode_in(10, &mut bytes);
    PeerMessage::decode(bytes.freeze()).map_err(crash)
}

/// What the receiver makes of a message whose end it does not understand.
pub fn with_unknown_field(message: &PeerMessage) -> Checked<PeerMessage> {
    if let &PeerMessage::Forward {
        id,
        to,
        term,
        operation: Operation::Records(ref all),
        allowance,
    } = message
    {
        let mut records: Vec<_> = all.from(0).collect();
        let first = records[0].clone().decode().map_err(crash)?;
        records[0] = Record::new(first.encoded_len() + 1, first.may_put(), |out| {
            first.encode(out);
            out.push(0xff);
        });
        let operation = Operation::Records(Records::join(&records));
        return Ok(PeerMessage::Forward { id, to, term, operation, allowance });
    }
    let mut bytes = BytesMut::new();
    message.encode(&mut bytes);
    bytes.extend_from_slice(&[0xff]);
    PeerMessage::decode(bytes.freeze()).map_err(crash)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn packet(from: usize, to: usize, sent_at: Time) -> Packet {
        Packet { from, to, sent_at, message: PeerMessage::NotLeader { id: 1 } }
    }

    fn copies(network: &mut Network, packet: Packet, profile: &LatencyProfile) -> usize {
        let mut copies = 0;
        network.send(packet, profile, &mut Rng::with_seed(0), |_, _| copies += 1).unwrap();
        copies
    }

    fn arrives(network: &mut Network, from: usize, to: usize, sent_at: Time) -> bool {
        copies(network, packet(from, to, sent_at), &LatencyProfile::HEALTHY) == 1
    }

    #[test]
    fn a_cut_loses_one_direction_until_it_ends() {
        let network = &mut Network::new(3);
        network.cut(MachineSet::of([0]), MachineSet::of([1]), 10);
        assert!(!arrives(network, 0, 1, 9));
        assert!(arrives(network, 1, 0, 9) && arrives(network, 0, 2, 9));
        assert!(arrives(network, 0, 1, 10));
    }

    #[test]
    fn isolated_machines_reach_only_each_other() {
        let network = &mut Network::new(3);
        network.isolate(MachineSet::of([0, 1]), 10);
        assert!(arrives(network, 0, 1, 0));
        assert!(!arrives(network, 0, 2, 0) && !arrives(network, 2, 1, 0));
    }

    #[test]
    fn a_cut_of_one_connection_spares_the_other() {
        let network = &mut Network::new(2);
        network.cut_connection(MachineSet::ALL, Connection::Bulk, 10);
        assert!(arrives(network, 0, 1, 0));
        network.cut_connection(MachineSet::ALL, Connection::Control, 10);
        assert!(!arrives(network, 0, 1, 0));
    }

    #[test]
    fn a_small_message_takes_either_connection() {
        let message = PeerMessage::ReadIndexResponse { id: 1, read_index: None };
        let rng = &mut Rng::with_seed(0);
        let taken = [(); 100].map(|()| Connection::draw(&message, rng));
        assert!(taken.contains(&Connection::Bulk) && taken.contains(&Connection::Control));
    }

    #[test]
    fn healing_ends_every_kind_of_fault() {
        let network = &mut Network::new(2);
        network.drop_if(|_, _, _| true);
        assert!(!arrives(network, 0, 1, 0));
        network.isolate(MachineSet::of([0]), 10);
        network.cut_connection(MachineSet::ALL, Connection::Control, 10);
        network.heal();
        assert!(arrives(network, 0, 1, 0));
    }

    #[test]
    fn a_message_about_a_request_may_be_lost_but_is_never_repeated() {
        let network = &mut Network::new(2);
        let repeating = LatencyProfile { repeated_per_mille: 1000, ..LatencyProfile::HEALTHY };
        assert_eq!(copies(network, packet(0, 1, 0), &repeating), 1);
        let losing = LatencyProfile { lost_per_mille: 1000, ..LatencyProfile::HEALTHY };
        assert_eq!(copies(network, packet(0, 1, 0), &losing), 0);
    }

    #[test]
    fn a_message_that_was_sent_before_a_call_began_does_not_count_for_it() {
        let mut network = Network::new(3);
        network.note_received(&packet(1, 0, 4));
        network.note_received(&packet(2, 0, 5));
        network.note_received(&packet(2, 0, 1));
        assert_eq!(network.count_heard_since(0, 5), 2);
    }
}
