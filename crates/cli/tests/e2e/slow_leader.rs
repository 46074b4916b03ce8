//! A leader whose link is slow gives way. `tidemark-perf scenario slow-leader` measures how soon.

use std::time::Duration;

use tidemark_cluster::network::{LinkConditions, Network, NetworkSettings};

use crate::cluster::Cluster;
use crate::program::eventually;

/// Starts three nodes that reach each other through emulated links.
async fn start_on_links() -> (Cluster, Network) {
    let mut cluster = Cluster::plan(3, "127.0.0.1", "");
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
        cluster.nodes[from].flags =
            format!("--initial-cluster {} --election-timeout 1s", members.join(","));
    }
    cluster.start_new("").await;
    (cluster, network)
}

async fn await_successor(cluster: &Cluster, slow: usize) {
    let has_changed = async || {
        let leader = cluster.leader().await;
        if leader == slow { Err("the slow node still leads") } else { Ok(()) }
    };
    eventually("another leader", has_changed).await;
}

#[tokio::test]
async fn a_leader_whose_messages_are_delayed_gives_way() {
    let (mut cluster, network) = start_on_links().await;
    let slow = cluster.leader().await;
    let delay = |link: &mut LinkConditions| link.delay = Duration::from_millis(150);
    network.change_links_from(slow, delay);
    cluster.write(3, 100).await;
    await_successor(&cluster, slow).await;
    cluster.write(3, 100).await;
    cluster.assert_nothing_is_lost().await;
}
