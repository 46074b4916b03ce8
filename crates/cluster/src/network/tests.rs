//! These tests assert only lower bounds on time, which hold on a busy machine too. The example
//! `link_accuracy` measures how close to those bounds the links come.

use std::io::{Read, Write};
use std::net::Shutdown;

use super::*;

const MS: Duration = Duration::from_millis(1);

/// Returns both ends of a connection from node 0 to node `to`.
fn connect(network: &mut Network, to: usize) -> (TcpStream, TcpStream) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (any_port, target) = ("127.0.0.1:0".parse().unwrap(), listener.local_addr().unwrap());
    let caller = TcpStream::connect(network.add_proxy(any_port, 0, to, target).unwrap()).unwrap();
    (caller, listener.accept().unwrap().0)
}

fn time_to_cross(mut from: &TcpStream, mut to: &TcpStream) -> Duration {
    let start = Instant::now();
    from.write_all(b"x").unwrap();
    to.read_exact(&mut [0]).unwrap();
    start.elapsed()
}

#[test]
fn bytes_arrive_in_order_and_are_counted_despite_jitter_and_loss() {
    let settings =
        NetworkSettings { round_trip: MS, jitter: 4 * MS, loss_percent: 1.0, ..Default::default() };
    let mut network = Network::new(2, &settings);
    let (mut caller, mut callee) = connect(&mut network, 1);
    let (mut sent, mut received) = (vec![0; 20 << 20], Vec::new());
    fastrand::fill(&mut sent);
    thread::scope(|scope| {
        scope.spawn(|| callee.read_to_end(&mut received).unwrap());
        sent.chunks(10_000).for_each(|piece| caller.write_all(piece).unwrap());
        caller.shutdown(Shutdown::Write).unwrap();
    });
    assert!(sent == received);
    assert_eq!(network.bytes_sent(), [[0, 20 << 20], [0, 0]]);
}

#[test]
fn a_delay_applies_to_a_connection_that_is_already_open() {
    let mut network =
        Network::new(2, &NetworkSettings { round_trip: 20 * MS, ..Default::default() });
    let (caller, callee) = connect(&mut network, 1);
    assert!(time_to_cross(&caller, &callee) > 9 * MS);
    network.change_links_to(0, |link| link.delay = 100 * MS);
    assert!(time_to_cross(&callee, &caller) > 99 * MS);
}

#[test]
fn the_links_of_a_node_share_its_outgoing_rate() {
    let ten_kilobytes_a_ms = Some(BitRate::megabits(80.0));
    let settings = NetworkSettings { link_rate: ten_kilobytes_a_ms, ..Default::default() };
    let mut network = Network::new(3, &settings);
    let connections = [1, 2].map(|to| connect(&mut network, to));
    let start = Instant::now();
    thread::scope(|scope| {
        for (mut caller, mut callee) in connections {
            scope.spawn(move || caller.write_all(&vec![0; 1_000_000]).unwrap());
            scope.spawn(move || callee.read_exact(&mut vec![0; 1_000_000]).unwrap());
        }
    });
    assert!(start.elapsed() > 199 * MS);
}

#[test]
fn large_packets_are_held_until_the_link_is_repaired() {
    let mut network = Network::new(2, &NetworkSettings::default());
    let (mut caller, mut callee) = connect(&mut network, 1);
    network.change_link(0, 1, |link| link.drops_large_packets = true);
    time_to_cross(&caller, &callee);
    caller.write_all(&[0; 5000]).unwrap();
    callee.set_read_timeout(Some(200 * MS)).unwrap();
    callee.read(&mut [0]).unwrap_err();
    network.reset(&NetworkSettings::default());
    callee.set_read_timeout(None).unwrap();
    callee.read_exact(&mut [0; 5000]).unwrap();
}

#[test]
fn dropping_the_network_ends_its_connections() {
    let mut network = Network::new(2, &NetworkSettings::default());
    let (mut caller, _callee) = connect(&mut network, 1);
    drop(network);
    assert_eq!(caller.read(&mut [0]).unwrap_or(0), 0);
}
