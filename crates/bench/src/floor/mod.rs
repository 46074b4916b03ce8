//! `tidemark floor` measures the least that a replicated, durable write can take on this hardware.
//!
//! The floor is the sum of two measurements, neither of which runs any of the server's code.
//! `quorum` sends the load's bytes to five processes and waits until three have synced them.
//! `call` makes empty gRPC calls at the load's rate. The same five `peer` processes answer
//! both.

mod call;
mod peer;
mod quorum;

use std::fmt;
use std::io::{BufRead, BufReader, Write, stdout};
use std::net::{SocketAddr, TcpListener};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::value_parser;
use rustix::process::{Signal, set_parent_process_death_signal};
use serde::Serialize;
use tidemark_cluster::Process;
use tidemark_cluster::network::{BitRate, Network, NetworkSettings};

use crate::{Percentiles, Workload};

const LOCAL_PEERS: usize = 5;
const LISTENING: &str = "listening on ";

/// Measure the least that a replicated, durable write can take on this hardware.
#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    /// The sizes of the writes.
    #[arg(long, value_enum, default_value_t)]
    pub workload: Workload,
    /// Writes a second.
    #[arg(long, default_value_t = 40_000, value_name = "N", value_parser = value_parser!(u64).range(1..))]
    pub rate: u64,
    /// How long to measure each of the two parts.
    #[arg(long, default_value_t = 5, value_name = "N", value_parser = value_parser!(u64).range(1..))]
    pub seconds: u64,
    /// A directory on the disk to measure. Nothing is left in it.
    #[arg(long, default_value = ".", value_name = "DIR")]
    pub data_dir: PathBuf,
    /// Be one peer of a measurement across machines, until stopped.
    #[arg(long, value_name = "HOST:PORT", conflicts_with = "peers")]
    pub listen: Option<String>,
    /// Measure against peers started with --listen, instead of five local processes.
    #[arg(long, value_delimiter = ',', value_name = "A,B,...")]
    pub peers: Vec<String>,
    /// End when the process that started this one does.
    #[arg(long, hide = true)]
    pub die_with_parent: bool,
    /// Print the result as JSON.
    #[arg(long)]
    pub json: bool,
    /// The emulated network between the five local processes.
    #[command(flatten)]
    pub network: NetworkSettings,
}

/// The floor at one load.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Floor {
    /// The sum of the two medians.
    pub p50_ms: f64,
    /// The sum of the two 99th percentiles.
    pub p99_ms: f64,
    /// The time from when a write is due until a majority has synced it.
    pub quorum: Percentiles,
    /// The time from when an empty call is due until it is answered.
    pub call: Percentiles,
    /// The emulated network over which the quorum was measured.
    pub network: NetworkSettings,
}

/// Runs the command.
pub fn run(args: &Args) -> Result<()> {
    if args.die_with_parent {
        set_parent_process_death_signal(Some(Signal::KILL))?;
    }
    std::fs::create_dir_all(&args.data_dir)
        .with_context(|| format!("cannot make {}", args.data_dir.display()))?;
    if let Some(address) = &args.listen {
        let listener =
            TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"))?;
        let file = peer::prewritten_file(&args.data_dir)
            .with_context(|| format!("cannot write a file in {}", args.data_dir.display()))?;
        writeln!(stdout(), "{LISTENING}{}", listener.local_addr()?)?;
        return Ok(peer::serve(&listener, &file)?);
    }
    let length = Duration::from_secs(args.seconds);
    let floor = if args.peers.is_empty() {
        Floor::measure_locally(
            [&args.data_dir; LOCAL_PEERS],
            args.workload,
            args.rate,
            length,
            args.network,
        )?
    } else {
        ensure!(args.network.is_plain_loopback(), "a network cannot be emulated towards --peers");
        Floor::measure(&args.peers, &args.peers, args.workload, args.rate, length)?
    };
    if args.json {
        writeln!(stdout(), "{}", serde_json::to_string(&floor)?)?;
    } else {
        writeln!(stdout(), "{} at {} writes/s\n{floor}", args.workload, args.rate)?;
    }
    Ok(())
}

impl Floor {
    /// Measures against five more processes of this program, which must offer [`run`] as its
    /// subcommand `floor`. Each has its file in one of `dirs`.
    ///
    /// The first stands for the leader's own disk, and is reached directly. The other four are
    /// reached over the emulated network. Calls stand for clients, and are not delayed.
    pub fn measure_locally(
        dirs: [&Path; LOCAL_PEERS],
        workload: Workload,
        rate: u64,
        length: Duration,
        network: NetworkSettings,
    ) -> Result<Self> {
        let peers = dirs.into_iter().map(start_peer);
        let (_processes, addresses): (Vec<_>, Vec<_>) = peers.collect::<Result<_>>()?;

        let network = without_saturated_caps(network, rate as f64 * workload.mean_bytes());
        let mut links = Network::new(LOCAL_PEERS, &network);
        let mut replicas = addresses.clone();
        if !network.is_plain_loopback() {
            let any_port = SocketAddr::from(([127, 0, 0, 1], 0));
            for (follower, address) in replicas.iter_mut().enumerate().skip(1) {
                *address = links.add_proxy(any_port, 0, follower, address.parse()?)?.to_string();
            }
        }
        Ok(Self { network, ..Self::measure(&replicas, &addresses, workload, rate, length)? })
    }

    fn measure(
        replicas: &[String],
        servers: &[String],
        workload: Workload,
        rate: u64,
        length: Duration,
    ) -> Result<Self> {
        let quorum = quorum::measure(replicas, workload, rate, length)?;
        let call = call::measure(servers, rate, length)?;
        let (p50_ms, p99_ms) = (quorum.p50_ms + call.p50_ms, quorum.p99_ms + call.p99_ms);
        Ok(Self { p50_ms, p99_ms, quorum, call, network: NetworkSettings::default() })
    }
}

/// Starts a peer on a free port, and returns its process and its address.
fn start_peer(dir: &Path) -> Result<(Process, String)> {
    let mut command = Command::new(std::env::current_exe()?);
    command.args(["floor", "--die-with-parent", "--listen", "127.0.0.1:0", "--data-dir"]).arg(dir);
    let (process, output) = Process::spawn_piped(command)?;
    let mut line = String::new();
    BufReader::new(output).read_line(&mut line)?;
    let address = line.trim().strip_prefix(LISTENING).context("a peer did not start")?;
    Ok((process, address.to_owned()))
}

/// The floor sends every byte from the leader to each follower. Under a cap that this would
/// saturate it has no latency at all, so it is measured without that cap, and says so.
fn without_saturated_caps(network: NetworkSettings, bytes_per_second: f64) -> NetworkSettings {
    const UTILISATION_MAX: f64 = 0.9;
    let carries = |copies: usize| {
        move |cap: &BitRate| {
            copies as f64 * bytes_per_second < UTILISATION_MAX * cap.bytes_per_second()
        }
    };
    NetworkSettings {
        link_rate: network.link_rate.filter(carries(LOCAL_PEERS - 1)),
        pair_rate: network.pair_rate.filter(carries(1)),
        ..network
    }
}

impl fmt::Display for Floor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "  floor               p50 {:.2}  p99 {:.2} ms", self.p50_ms, self.p99_ms)?;
        if !self.network.is_plain_loopback() {
            writeln!(f, "    measured with     {}", self.network)?;
        }
        writeln!(f, "    quorum of fsyncs  {}", self.quorum)?;
        write!(f, "    empty gRPC call   {}", self.call)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns five addresses, of which `working` are peers. The rest take bytes and never answer.
    fn peers(working: usize) -> Vec<String> {
        let peer = |number| {
            let listener = TcpListener::bind("127.0.0.1:0").unwrap();
            let address = listener.local_addr().unwrap().to_string();
            std::thread::spawn(move || {
                if number < working {
                    peer::serve(&listener, &tempfile::tempfile()?)
                } else {
                    std::io::copy(&mut listener.accept()?.0, &mut std::io::sink()).map(drop)
                }
            });
            address
        };
        (0..5).map(peer).collect()
    }

    const SHORT: Duration = Duration::from_millis(200);

    #[test]
    fn floor_has_both_parts() {
        let peers = peers(5);
        let floor = Floor::measure(&peers, &peers, Workload::Harbor, 2000, SHORT).unwrap();
        assert!(floor.quorum.p50_ms > 0.0 && floor.call.p50_ms > 0.0, "{floor}");
    }

    #[test]
    fn three_of_five_are_a_quorum_and_two_are_not() {
        quorum::measure(&peers(3), Workload::Small, 100, SHORT).unwrap();
        quorum::measure(&peers(2), Workload::Small, 100, SHORT).unwrap_err();
    }
}
