//! Where a load is sent, how fast and for how long.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::{Parser, value_parser};
use serde::Serialize;
use tidemark_etcd::{CallError, Login, Tls};

use super::{ComputedKeys, Traffic};
use crate::lean::Client;
use crate::schedule::Bursts;
use crate::senders::SenderPool;

/// Everything that defines a load.
#[derive(Clone, Debug, Serialize, Parser)]
pub struct Plan {
    /// The nodes' client addresses.
    #[arg(long, value_delimiter = ',', default_value = "127.0.0.1:2379", value_name = "A,B,...")]
    #[arg(env = "TIDEMARK_ENDPOINTS", action = clap::ArgAction::Set)]
    pub endpoints: Vec<String>,
    /// Writes a second. Reads come on top.
    #[arg(long, default_value_t = 40_000, value_name = "N", value_parser = value_parser!(u64).range(1..))]
    pub rate: u64,
    /// How long to measure.
    #[arg(long, default_value_t = 10, value_name = "N", value_parser = value_parser!(u64).range(1..))]
    pub seconds: u64,
    // Off by default, so that every request counts. It leaves a cold start out of the figures, such
    // as the 0.2 s in which the tables of 2 TB are opened. That gain was not measured by itself.
    // Turn it on to measure a steady state. See journal/runs/sparse-state.md.
    /// Seconds of load before the measurement. Their answers are checked but not timed.
    #[arg(long, default_value_t = 0, value_name = "N")]
    pub warm_up: u64,
    /// Connections, spread evenly over the nodes.
    #[arg(long, default_value_t = 100, value_name = "N")]
    pub connections: usize,
    // Off by default, because stock clients make single calls, and etcd has no such stream. It saves the nodes the work for
    // each call. Turn it on to measure Tidemark's own client. See journal/decisions/441-the-batched-stream.md.
    /// Send through Tidemark's batched stream, with its own client.
    #[arg(long, conflicts_with = "health_check")]
    pub stream: bool,
    /// The number of those streams, which take the place of --connections, and go round the nodes. Each sending thread has one at least.
    #[arg(long, default_value_t = 10, value_name = "N", requires = "stream")]
    pub streams: usize,
    // Off by default, because the leader's driver then limits the rate: it served 150,000 small writes/s in place of
    // 199,000. It saved an eighth of the CPU time at 100,000/s. Turn it on to measure the client's own default. See
    // journal/decisions/441-the-batched-stream.md.
    /// Send every stream to the leader.
    #[arg(long, requires = "stream")]
    pub follow_leader: bool,
    // Off by default, because a stock client does not do it. It avoids a node on a new disk, at
    // which 11% of all writes failed in one run without it. Turn it on to measure clients behind a
    // load balancer. See journal/decisions/016-bench-sender.md.
    /// Use a new connection only once it has served a read, as a balancer with health checks would.
    #[arg(long)]
    pub health_check: bool,
    /// Sending threads [default: by the rate, up to half of the cores].
    #[arg(long, value_name = "N")]
    pub threads: Option<usize>,
    /// Give a request up after this long. Any request that fails is counted as this slow.
    #[arg(long, default_value_t = 2000, value_name = "MS")]
    pub timeout_ms: u64,
    // Off by default, because it takes time and disk space. It gives --cold-keys a large state to
    // work on, and gains no speed. Turn it on for the first such run on a cluster. See
    // journal/runs/scale-runs.md.
    /// First write the last N of the cold keys. Later runs find them in place.
    #[arg(long, default_value_t = 0, value_name = "N")]
    pub preload: u64,
    /// At the end read back at most about this many keys, spread evenly over the run.
    #[arg(long, default_value_t = 100_000, value_name = "N")]
    pub read_back: u64,
    // Off by default, as the nodes' TLS is. It gains nothing but a measurement of TLS, which took
    // about 8% more CPU in an early build. Turn it on if the nodes have --cert-file. See
    // journal/runs/benchmark-runs.md.
    /// Use TLS, and trust the authorities in this file.
    #[arg(long, env = "TIDEMARK_CACERT", value_name = "FILE")]
    pub cacert: Option<PathBuf>,
    /// The client's certificate.
    #[arg(long, env = "TIDEMARK_CERT", value_name = "FILE", requires_all = ["cacert", "key"])]
    pub cert: Option<PathBuf>,
    /// The key of the client's certificate.
    #[arg(long, env = "TIDEMARK_KEY", value_name = "FILE", requires = "cert")]
    pub key: Option<PathBuf>,
    /// The user to log in as, if the cluster has users on.
    #[arg(long, env = "TIDEMARK_USER", hide_env_values = true, value_name = "NAME:PASSWORD")]
    #[serde(skip)]
    pub user: Option<Login>,
    /// The mix of requests.
    #[command(flatten)]
    #[serde(flatten)]
    pub traffic: Traffic,
}

impl Plan {
    /// The plan that these flags of `tidemark bench`, separated by spaces, describe.
    pub fn from_flags(flags: &str) -> Result<Self> {
        let command = <Self as clap::CommandFactory>::command().args_override_self(true);
        let flags = command.no_binary_name(true).try_get_matches_from(flags.split_whitespace())?;
        Ok(clap::FromArgMatches::from_arg_matches(&flags)?)
    }

    pub(super) fn validate(&self) -> Result<()> {
        let Traffic { reads, scans, contention, big, burst, zipf, cold_keys, .. } = self.traffic;
        for (flag, value, allowed) in [
            ("--reads", reads, 0.0..=1000.0),
            ("--scans", scans, 0.0..=1000.0),
            ("--contention", contention, 0.0..=0.999),
            ("--big", big, 0.0..=1.0),
            ("--burst", burst, 1.0..=10_000.0),
            ("--zipf", zipf, 0.0..=100.0),
        ] {
            let (least, most) = (allowed.start(), allowed.end());
            ensure!(allowed.contains(&value), "{flag} must be between {least} and {most}");
        }
        let Bursts { length, period, .. } = self.traffic.bursts();
        ensure!(length <= period, "--burst-ms needs a --burst-period-ms of at least as much");
        ensure!(self.connections > 0, "--connections must be at least 1");
        ensure!(self.preload <= cold_keys, "--preload needs --cold-keys of at least as many");
        let keys_max = ComputedKeys::COUNT_MAX;
        ensure!(
            !self.traffic.computed || cold_keys <= keys_max,
            "a computed state has at most {keys_max} keys"
        );
        Ok(())
    }

    pub(super) fn timeout(&self) -> Duration {
        Duration::from_millis(self.timeout_ms)
    }

    pub(super) fn sender_threads(&self) -> usize {
        let rate = self.request_rate() * self.traffic.bursts().lasting_factor();
        self.threads.unwrap_or_else(|| SenderPool::threads_for(rate)).max(1)
    }

    pub(super) fn request_rate(&self) -> f64 {
        self.rate as f64 * self.traffic.requests_per_write()
    }

    fn tls(&self) -> Result<Option<Tls>> {
        let identity = self.cert.as_deref().zip(self.key.as_deref());
        let tls = self.cacert.as_ref().map(|ca| Tls::from_pem_files(ca, identity)).transpose()?;
        let secure = self.endpoints.iter().any(|endpoint| endpoint.starts_with("https://"));
        ensure!(tls.is_some() || !secure, "an https endpoint needs --cacert");
        Ok(tls)
    }

    /// No request is retried, as none is of the single calls.
    pub(super) fn stream_config(&self) -> Result<tidemark_client::Config> {
        let mut config = tidemark_client::Config::new(&self.endpoints);
        (config.tls, config.login) = (self.tls()?, self.user.clone());
        (config.timeout, config.retries) = (self.timeout(), false);
        config.follows_leader = self.follow_leader;
        Ok(config)
    }

    /// A client for each connection, going round the endpoints.
    pub(super) fn clients(&self) -> Result<Vec<Client>> {
        let tls = self.tls()?;
        let endpoints = self.endpoints.iter().cycle().take(self.connections);
        let token = self.log_in(tls.as_ref())?;
        let client = |endpoint: &String| {
            Client::with_token(endpoint, tls.clone(), self.timeout(), token.clone())
        };
        Ok(endpoints.map(client).collect())
    }

    /// Gets a token from the first endpoint that gives one. Every node accepts it.
    fn log_in(&self, tls: Option<&Tls>) -> Result<Option<String>> {
        if self.user.is_none() {
            return Ok(None);
        }
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let mut token = Err(CallError::NotSent("there is no endpoint".to_owned()));
        for endpoint in &self.endpoints {
            let client = tidemark_etcd::Client::with_tls(endpoint, tls.cloned())
                .with_login(self.user.clone());
            token = token.or_else(|_| runtime.block_on(client.token()));
        }
        let token = token.context("cannot log in")?;
        Ok(token.map(|it| String::from_utf8_lossy(it.as_bytes()).into_owned()))
    }
}
