//! A cluster of nodes on ports that no other test is using, and the record of what it acknowledged.

use std::collections::BTreeMap;

use etcd_client::GetOptions;
use tempfile::TempDir;
use tidemark_cluster::PortRange;
use tidemark_cluster::network::{Network, NetworkSettings};
use tidemark_core::status::{Role, Status};

use crate::node::{Node, may_be_renumbered};
use crate::program::{eventually, init};

pub struct Cluster {
    pub nodes: Vec<Node>,
    /// Each key that [`Cluster::write`] was told is written, with its revision and value.
    pub acknowledged: BTreeMap<String, (i64, Vec<u8>)>,
    pub dir: TempDir,
    pub ports: PortRange,
}

impl Cluster {
    /// Lays out nodes `n1`, `n2` and so on at `host`, and starts none of them.
    pub fn plan(size: u16, host: &str, flags: &str) -> Self {
        let (dir, ports) = (tempfile::tempdir().unwrap(), PortRange::claim().unwrap());
        let node = |k| Node::new(&format!("n{}", k + 1), dir.path(), host, ports.base + 10 * k);
        let mut nodes: Vec<_> = (0..size).map(node).collect();
        Self::list_as_members(&mut nodes, flags);
        Self { nodes, acknowledged: BTreeMap::new(), dir, ports }
    }

    pub async fn start(size: u16, flags: &str) -> Self {
        let mut cluster = Self::plan(size, "127.0.0.1", flags);
        cluster.start_new("").await;
        cluster
    }

    /// Starts three nodes that reach each other through emulated links.
    pub async fn start_on_links(flags: &str) -> (Self, Network) {
        let mut cluster = Self::plan(3, "127.0.0.1", "");
        let mut network = Network::new(3, &NetworkSettings::default());
        for from in 0..3 {
            let member = |to: usize| {
                let node = &cluster.nodes[to];
                let mut address = node.peer.parse().unwrap();
                if to != from {
                    let any_port = "127.0.0.1:0".parse().unwrap();
                    address = network.add_proxy(any_port, from, to, address).unwrap();
                }
                format!("{}={address}", node.name)
            };
            let members: Vec<_> = (0..3).map(member).collect();
            cluster.nodes[from].flags = format!("--initial-cluster {} {flags}", members.join(","));
        }
        cluster.start_new("").await;
        (cluster, network)
    }

    /// Starts every node, and creates the cluster with `tidemark init` and these flags.
    pub async fn start_new(&mut self, init_flags: &str) {
        self.nodes.iter_mut().filter(|node| !node.is_started()).for_each(Node::start);
        init(&self.endpoints(), init_flags).await.unwrap();
        self.leader().await;
    }

    /// Starts every node of a cluster that exists already.
    pub async fn start_all(&mut self) {
        self.nodes.iter_mut().filter(|node| !node.is_started()).for_each(Node::start);
        self.leader().await;
    }

    /// Gives each of these nodes a command line that lists exactly them, without `--join`.
    pub fn list_as_members(nodes: &mut [Node], flags: &str) {
        let members: Vec<_> = nodes.iter().map(|it| format!("{}={}", it.name, it.peer)).collect();
        for node in nodes {
            node.flags = format!("--initial-cluster {} {flags}", members.join(","));
        }
    }

    fn started(&self) -> impl Iterator<Item = &Node> {
        self.nodes.iter().filter(|node| node.is_started())
    }

    pub fn endpoints(&self) -> String {
        self.started().map(|node| node.client.as_str()).collect::<Vec<_>>().join(",")
    }

    /// Waits until every started node is ready and follows the same one, and returns its number.
    /// They must also have saved its term, since etcd's `Status` names no leader until then.
    pub async fn leader(&self) -> usize {
        eventually("a leader", async || {
            let mut all: Vec<Status> = Vec::new();
            for node in self.started() {
                all.push(node.try_status().await.map_err(|why| format!("{}: {why}", node.name))?);
            }
            let leads = |leader: &&Status| {
                let led = (Some(leader.member_id), leader.term);
                leader.role == Role::Leader
                    && all.iter().all(|it| it.ready && (it.leader, it.term) == led)
            };
            let leader = all.iter().find(leads).ok_or_else(|| format!("{all:?}"))?;
            Ok::<_, String>(self.nodes.iter().position(|node| node.name == leader.name).unwrap())
        })
        .await
    }

    /// The first started node after the leader.
    pub async fn follower(&self) -> usize {
        let leader = self.leader().await;
        let mut next = (1..=self.nodes.len()).map(|offset| (leader + offset) % self.nodes.len());
        next.find(|&node| self.nodes[node].is_started()).unwrap()
    }

    /// Puts `count` new keys under `key/`, through each started node in turn.
    pub async fn write(&mut self, count: usize, value_bytes: usize) {
        let mut clients = Vec::new();
        for node in self.started() {
            clients.push(node.connect().await);
        }
        for client in clients.iter().cycle().take(count) {
            let key = format!("key/{:06}", self.acknowledged.len());
            let mut value = vec![0; value_bytes];
            fastrand::fill(&mut value);
            let put = async || client.kv_client().put(key.as_str(), value.clone(), None).await;
            let revision = eventually("a put", put).await.header().unwrap().revision();
            let highest = self.acknowledged.values().next_back().map_or(0, |(last, _)| *last);
            assert!(revision > highest, "revision {revision} came after {highest}");
            self.acknowledged.insert(key, (revision, value));
        }
    }

    /// Checks that each started node shows every acknowledged write, and comes to hold it itself.
    pub async fn assert_nothing_is_lost(&self) {
        let last = self.acknowledged.values().map(|(revision, _)| *revision).max().unwrap_or(0);
        for node in self.started() {
            self.assert_shows(node, GetOptions::new()).await;
            // A follower may apply a committed entry before its own log has it.
            let holds =
                |it: &Status| it.applied_index.min(it.durable_index) >= last.cast_unsigned();
            node.await_status("the last write", holds).await;
            self.assert_shows(node, GetOptions::new().with_serializable()).await;
        }
    }

    async fn assert_shows(&self, node: &Node, options: GetOptions) {
        let (client, mut revisions) = (node.connect().await, Vec::new());
        for (key, (revision, value)) in &self.acknowledged {
            let get = async || client.kv_client().get(key.as_str(), Some(options.clone())).await;
            let got = eventually("a get", get).await;
            let found = got.kvs().first().filter(|kv| kv.value() == value);
            let found = found.unwrap_or_else(|| panic!("{key} is lost on {}", node.name));
            revisions.push((*revision, found.mod_revision()));
        }
        assert_revisions(node, revisions).await;
    }
}

/// Each pair has the revision at which a write was acknowledged, and the one that `node` shows for it.
///
/// They must be equal, unless a seed's disk held the write without knowing that it had committed. One range of
/// `possible_loss` then has both, and the writes are still in their order.
pub async fn assert_revisions(node: &Node, mut revisions: Vec<(i64, i64)>) {
    revisions.sort_unstable();
    let is_in_order = revisions.is_sorted_by(|one, next| one.1 < next.1 || one == next);
    assert!(is_in_order, "{} has reordered {revisions:?}", node.name);
    revisions.retain(|(acknowledged, shown)| acknowledged != shown);
    if revisions.is_empty() {
        return;
    }
    let status = node.await_status("a reported loss", |it| it.possible_loss.is_some()).await;
    let ranges = status.possible_loss.unwrap().ranges;
    for (acknowledged, shown) in revisions {
        let (from, to) = (acknowledged.cast_unsigned(), shown.cast_unsigned());
        let is_reported = ranges.iter().any(|(first, last)| *first <= from && to <= *last);
        let is_allowed = from < to && is_reported && may_be_renumbered(from);
        assert!(is_allowed, "{} shows revision {from} as {to}", node.name);
    }
}
