//! A throwaway five-node cluster on loopback, of Tidemark or of etcd, with default settings.

use std::fs::File;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use tempfile::TempDir;
use tidemark_etcd::{Client, pb};

use super::System;
use crate::child::Child;

const NODES: u8 = 5;
const START_PATIENCE: Duration = Duration::from_secs(30);

pub(super) struct Cluster {
    pub endpoints: Vec<String>,
    // Dropped in this order: the processes first, then their files.
    _nodes: Vec<Child>,
    _runtime_dir: TempDir,
    dir: TempDir,
}

impl Cluster {
    /// Returns once every node serves a linearizable read.
    pub(super) fn start(system: System, etcd: &Path, parent: &Path) -> Result<Self> {
        let dir = TempDir::with_prefix_in("sweep-", parent)?;
        // No system pays for what the one before it left to write.
        rustix::fs::syncfs(File::open(parent)?)?;
        let runtime_dir = TempDir::with_prefix_in("tidemark-sweep-", "/dev/shm")?;
        let subnet = format!("127.{}.{}", fastrand::u8(1..), fastrand::u8(..));
        let scheme = if system == System::Etcd { "http://" } else { "" };
        let address = |node, port: u16| format!("{scheme}{subnet}.{node}:{port}");
        let members: Vec<_> = (1..=NODES).map(|n| format!("n{n}={}", address(n, 12380))).collect();

        let start = |node| {
            let (name, client, peer) =
                (format!("n{node}"), address(node, 12379), address(node, 12380));
            let mut command;
            if system == System::Etcd {
                command = Command::new(etcd);
                command.args(["--listen-client-urls", &client, "--advertise-client-urls", &client]);
                command.args(["--listen-peer-urls", &peer, "--initial-advertise-peer-urls", &peer]);
                command.args(["--quota-backend-bytes", "8589934592"]);
            } else {
                command = Command::new(std::env::current_exe()?);
                command.args(["serve", "--listen-client", &client, "--listen-peer", &peer]);
                command.args(["--listen-http", &address(node, 12381)]);
                command.arg("--runtime-dir").arg(runtime_dir.path().join(&name));
                let tier = if system == System::Relaxed { "relaxed" } else { "strict" };
                command.args(["--durability", tier]);
            }
            command.args(["--name", &name, "--initial-cluster", &members.join(",")]);
            command.arg("--data-dir").arg(dir.path().join(&name));
            let log = File::create(dir.path().join(format!("{name}.log")))?;
            Child::spawn(command.stdout(log.try_clone()?).stderr(log))
        };
        let nodes = (1..=NODES).map(start).collect::<Result<_>>()?;
        let endpoints = (1..=NODES).map(|node| address(node, 12379)).collect();
        let cluster = Self { endpoints, _nodes: nodes, _runtime_dir: runtime_dir, dir };
        if system != System::Etcd {
            cluster.init()?;
        }
        cluster.wait_until_serving()?;
        Ok(cluster)
    }

    fn init(&self) -> Result<()> {
        let mut init = Command::new(std::env::current_exe()?);
        let output = init.args(["init", "--endpoints", &self.endpoints.join(",")]).output()?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr).trim());
        Ok(())
    }

    #[tokio::main(flavor = "current_thread")]
    async fn wait_until_serving(&self) -> Result<()> {
        let began = Instant::now();
        let read = pb::RangeRequest { key: "bench/".into(), ..Default::default() };
        for (node, endpoint) in (1..).zip(&self.endpoints) {
            let client = Client::new(endpoint).with_timeout(Duration::from_secs(1));
            while let Err(error) = client.range(&read).await {
                if began.elapsed() > START_PATIENCE {
                    let log =
                        std::fs::read_to_string(self.dir.path().join(format!("n{node}.log")))?;
                    let last_line = log.lines().last().unwrap_or_default();
                    bail!("n{node} does not serve ({error}). Its log ends with: {last_line}");
                }
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
        }
        Ok(())
    }
}
