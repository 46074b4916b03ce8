//! A leader that leaves all its peers' sockets to other threads, as it does at the highest rates.

use std::fs;

use crate::cluster::Cluster;
use crate::program::eventually;
use crate::sales::Sales;
use crate::tls::Certificates;

async fn leader_with_receiver(cluster: &Cluster) -> usize {
    let find = async || {
        let leader = cluster.leader().await;
        let threads = fs::read_dir(format!("/proc/{}/task", cluster.nodes[leader].pid())).unwrap();
        let mut names =
            threads.flatten().filter_map(|it| fs::read_to_string(it.path().join("comm")).ok());
        names.any(|name| name == "receiver\n").then_some(leader).ok_or("it has none")
    };
    eventually("the leader's receiver thread", find).await
}

#[tokio::test]
async fn no_sale_is_lost_while_leaders_with_a_receiver_lose_a_follower_stop_and_die() {
    let certificates = Certificates::new();
    let flags = format!("--receiver-rate 1 {}", certificates.as_peer("member"));
    let mut cluster = Cluster::start(3, &flags).await;
    let mut sales = Sales::through(&cluster.nodes).await;
    for (after_leader, is_killed) in [(1, true), (0, false), (0, true)] {
        let leader = leader_with_receiver(&cluster).await;
        sales.await_more().await;
        let node = &mut cluster.nodes[(leader + after_leader) % 3];
        if is_killed {
            node.kill();
        } else {
            node.stop().await;
        }
        sales.await_more().await;
        cluster.start_all().await;
    }
    sales.stop().await;
    sales.assert_kept_by(&cluster.nodes).await;
}
