//! Peer addresses: how they are spelt, and how members get new ones.

use crate::cluster::Cluster;
use crate::members::await_voters;
use crate::node::Node;
use crate::program::{assert_says, etcdctl, eventually};
use crate::sales::{Sales, assert_none_set_its_data_aside, assert_serves_nothing};

#[tokio::test]
async fn a_newcomer_without_a_seat_lists_the_vacant_ones_and_takes_its_own_however_it_is_spelt() {
    let mut cluster = Cluster::start(1, "").await;
    let (at, port) = (cluster.endpoints(), cluster.ports.base + 10);
    let add = async |address: &str| {
        etcdctl(&at, &format!("member add n2 --peer-urls http://{address}")).await
    };
    let mut node = Node::new("n2", cluster.dir.path(), "127.0.0.1", port);
    let (first, own) = (&cluster.nodes[0].peer, format!("localhost:{}", port + 1));
    node.flags = format!("--join --initial-cluster n1={first},n2={own}");
    node.start();
    node.await_reason(&format!("no seat is vacant: stop it, or add {own}")).await;

    let wrong = format!("localhost:{}", port + 5);
    let printed = eventually("an addition", async || add(&wrong).await).await;
    node.await_reason(&format!("its address, {own}. The vacant seats are at {wrong}")).await;
    let remove = format!("member remove {}", printed.split_whitespace().nth(1).unwrap());
    etcdctl(&at, &remove).await.unwrap();

    add(&own.to_uppercase()).await.unwrap();
    cluster.nodes.push(node);
    await_voters(&cluster, 2).await;
    assert_says(&add(&own).await.unwrap_err(), "already exists");
}

/// Gives a node the peer port that lies so far above its first one.
fn readdress(cluster: &mut Cluster, node: usize, offset: u16) {
    let port = cluster.ports.base + 10 * node as u16 + 1 + offset;
    cluster.nodes[node].spec.peer = format!("127.0.0.1:{port}");
}

#[tokio::test]
async fn members_move_one_at_a_time_with_their_disks_and_no_sale_is_lost() {
    let mut cluster = Cluster::start(3, "").await;
    let mut sales = Sales::through(&cluster.nodes).await;
    for moving in 0..3 {
        sales.await_more().await;
        let at = cluster.nodes[(moving + 1) % 3].client.clone();
        let remove = format!("member remove {:x}", cluster.nodes[moving].status().await.member_id);
        cluster.nodes[moving].stop().await;
        eventually("a removal", async || etcdctl(&at, &remove).await).await;
        readdress(&mut cluster, moving, 4);
        let node = &mut cluster.nodes[moving];
        let add = format!("member add {} --peer-urls http://{}", node.name, node.peer);
        let printed = eventually("an addition", async || etcdctl(&at, &add).await).await;
        let members = printed.split("ETCD_INITIAL_CLUSTER=\"").nth(1).unwrap().split('"').next();
        node.flags = format!("--initial-cluster {}", members.unwrap());
        cluster.start_all().await;
        await_voters(&cluster, 3).await;
        assert_eq!(cluster.nodes[moving].status().await.fetched_bytes, 0, "it has kept its data");
    }
    sales.await_more().await;
    sales.stop().await;
    sales.assert_kept_by(&cluster.nodes).await;
    assert_none_set_its_data_aside(&cluster.nodes);
}

async fn stop_and_readdress_all(cluster: &mut Cluster, offset: u16) {
    for node in 0..cluster.nodes.len() {
        cluster.nodes[node].stop().await;
        readdress(cluster, node, offset);
    }
    Cluster::list_as_members(&mut cluster.nodes, "");
}

/// A cluster with some writes, whose nodes have all been started at other addresses.
async fn cluster_at_other_addresses(size: u16) -> Cluster {
    let mut cluster = Cluster::start(size, "").await;
    cluster.write(10, 100).await;
    cluster.assert_nothing_is_lost().await;
    stop_and_readdress_all(&mut cluster, 4).await;
    cluster.nodes.iter_mut().for_each(Node::start);
    for node in &cluster.nodes {
        node.await_reason("keeps its id only at its own peer address").await;
    }
    assert_serves_nothing(&cluster.nodes[0]).await;
    cluster
}

#[tokio::test]
async fn a_whole_stopped_cluster_gets_new_addresses_only_through_a_seed() {
    let mut cluster = cluster_at_other_addresses(3).await;
    for (node, flag) in cluster.nodes.iter_mut().zip(["--accept-loss", "--rejoin", "--rejoin"]) {
        node.stop().await;
        assert_says(&node.recover("--adopt").await.unwrap_err(), "cannot be adopted");
        node.recover(flag).await.unwrap();
    }
    cluster.start_new("--from-seed").await;
    cluster.write(5, 100).await;
    cluster.assert_nothing_is_lost().await;
}

#[tokio::test]
async fn a_sole_voter_that_was_started_at_a_wrong_address_gets_its_id_back_at_its_own() {
    let mut cluster = cluster_at_other_addresses(1).await;
    stop_and_readdress_all(&mut cluster, 0).await;
    cluster.nodes[0].start();
    cluster.nodes[0].await_reason("recover --adopt").await;
    cluster.nodes[0].stop().await;
    cluster.nodes[0].recover("--adopt").await.unwrap();
    cluster.start_all().await;
    cluster.assert_nothing_is_lost().await;
}
