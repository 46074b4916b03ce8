//! Measures how closely the emulated network keeps to its settings. Run it on a quiet machine.

use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::thread;
use std::time::{Duration, Instant};

use tidemark_cluster::network::{BitRate, Network, NetworkSettings};

const PINGS: usize = 2000;
const FOLLOWERS: usize = 4;

fn main() -> io::Result<()> {
    let echo = serve(|mut socket| io::copy(&mut socket.try_clone()?, &mut socket))?;
    let [p50, p99] = ping(echo)?;
    println!("directly:           p50 {p50:.0} us, p99 {p99:.0} us");
    for round_trip in [250, 1000, 2000].map(Duration::from_micros) {
        let mut network = Network::new(2, &NetworkSettings { round_trip, ..Default::default() });
        let [p50, p99] = ping(network.add_proxy(any_port(), 0, 1, echo)?)?;
        println!("round trip {round_trip:>7?}: p50 {p50:.0} us, p99 {p99:.0} us");
    }
    for link_rate in [Some(300.0), Some(1500.0), None].map(|rate| rate.map(BitRate::megabits)) {
        let round_trip = Duration::from_millis(2);
        let settings = NetworkSettings { round_trip, link_rate, ..Default::default() };
        println!("{settings}: {:.0} Mbit/s", flood(&settings)?);
    }
    Ok(())
}

fn any_port() -> SocketAddr {
    ([127, 0, 0, 1], 0).into()
}

fn serve(handle: fn(TcpStream) -> io::Result<u64>) -> io::Result<SocketAddr> {
    let listener = TcpListener::bind(any_port())?;
    let address = listener.local_addr()?;
    thread::spawn(move || {
        for socket in listener.incoming().flatten() {
            thread::spawn(move || socket.set_nodelay(true).and_then(|()| handle(socket)));
        }
    });
    Ok(address)
}

/// Returns the median and the 99th percentile of the round trip, in microseconds.
fn ping(address: SocketAddr) -> io::Result<[f64; 2]> {
    let mut socket = TcpStream::connect(address)?;
    socket.set_nodelay(true)?;
    let mut times = Vec::new();
    for _ in 0..PINGS {
        let start = Instant::now();
        socket.write_all(&[0; 100])?;
        socket.read_exact(&mut [0; 100])?;
        times.push(start.elapsed());
    }
    times.sort();
    Ok([50, 99].map(|percent| times[PINGS * percent / 100].as_secs_f64() * 1e6))
}

/// Returns the megabits a second that one node gets through to four others.
fn flood(settings: &NetworkSettings) -> io::Result<f64> {
    let sink = serve(|socket| {
        io::copy(&mut io::BufReader::with_capacity(1 << 20, socket), &mut io::sink())
    })?;
    let mut network = Network::new(1 + FOLLOWERS, settings);
    for to in 1..=FOLLOWERS {
        let mut socket = TcpStream::connect(network.add_proxy(any_port(), 0, to, sink)?)?;
        let batch = vec![0; 64 << 10];
        thread::spawn(move || while socket.write_all(&batch).is_ok() {});
    }
    let start = Instant::now();
    thread::sleep(Duration::from_secs(2));
    let bytes: u64 = network.bytes_sent()[0].iter().sum();
    Ok(bytes as f64 * 8.0 / 1e6 / start.elapsed().as_secs_f64())
}
