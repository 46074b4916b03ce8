//! A temporary five-node cluster of Tidemark or of etcd, with default settings.

use std::fs::{self, File};
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use tempfile::TempDir;
use tidemark_cluster::{Cluster, ClusterSpec, Mode, NodeSpec, System};
use tidemark_etcd::{Client, pb};

const START_TIMEOUT: Duration = Duration::from_secs(30);

/// Dropping it kills the nodes, and then removes their files.
pub(super) struct TemporaryCluster {
    cluster: Cluster,
    _dir: TempDir,
}

impl TemporaryCluster {
    /// Starts the nodes under `parent`, and returns once each serves a linearizable read.
    pub(super) fn start(system: System, mode: Mode, binary: &Path, parent: &Path) -> Result<Self> {
        let dir = TempDir::with_prefix_in("sweep-", parent)?;
        // No system should pay for what the one before it left to write.
        rustix::fs::syncfs(File::open(parent)?)?;
        let spec =
            ClusterSpec { mode, binary: binary.into(), ..ClusterSpec::new(system, dir.path()) };
        let mut cluster = Cluster::new(spec)?;
        cluster.start_new()?;
        cluster.nodes().iter().try_for_each(wait_until_serving)?;
        Ok(Self { cluster, _dir: dir })
    }

    pub(super) fn endpoints(&self) -> Vec<String> {
        self.cluster.endpoints()
    }
}

#[tokio::main(flavor = "current_thread")]
async fn wait_until_serving(node: &NodeSpec) -> Result<()> {
    let began = Instant::now();
    let read = pb::RangeRequest { key: "bench/".into(), ..Default::default() };
    let client = Client::new(&node.client).with_timeout(Duration::from_secs(1));
    while let Err(error) = client.range(&read).await {
        if began.elapsed() > START_TIMEOUT {
            let log = fs::read_to_string(&node.log_path)?;
            let last_line = log.lines().last().unwrap_or_default();
            bail!("{} does not serve ({error}). Its log ends with: {last_line}", node.name);
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    Ok(())
}
