//! Peer addresses: how they are spelt, and how members get new ones.

use crate::cluster::Cluster;
use crate::members::await_voters;
use crate::node::Node;
use crate::program::{assert_says, etcdctl, eventually};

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
    assert_says(&add(&own).await.unwrap_err(), "exists already");
}
