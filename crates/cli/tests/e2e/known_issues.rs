//! The bugs that are still open. Each test requires a promise, and is expected to fail.

use etcd_client::GetOptions;
use tokio::task::JoinSet;

use crate::cluster::Cluster;
use crate::node::Node;
use crate::program::eventually;

/// A client that compares `mod_revision` could otherwise take one write for the other.
#[tokio::test]
#[should_panic(expected = "names two writes")]
async fn a_recovery_gives_no_uncommitted_write_the_revision_of_an_acknowledged_one() {
    const UNCOMMITTED: u64 = 30;
    let mut cluster = Cluster::start(3, "--election-timeout 5s").await;
    cluster.write(3, 10).await;
    let mut deposed = cluster.nodes.remove(cluster.leader().await);
    let (client, before) = (deposed.connect().await, cluster.acknowledged["key/000002"].0);
    cluster.nodes.iter_mut().for_each(Node::kill);
    let mut puts = JoinSet::new();
    for number in 0..UNCOMMITTED {
        let mut client = client.kv_client();
        puts.spawn(async move { client.put(format!("stale/{number}"), "", None).await });
    }
    let last = before.cast_unsigned() + UNCOMMITTED;
    deposed.await_status("the puts in its log", |it| it.durable_index >= last).await;
    deposed.kill();
    drop(puts);

    cluster.start_all().await;
    cluster.write(1, 10).await;
    let acknowledged = cluster.acknowledged["key/000003"].0;
    cluster.nodes.clear();

    deposed.recover("--accept-loss").await.unwrap();
    cluster.nodes.push(deposed);
    Cluster::list_as_members(&mut cluster.nodes, "");
    cluster.start_new("--from-seed").await;
    let mut client = cluster.nodes[0].connect().await;
    let all = Some(GetOptions::new().with_prefix());
    let kept = eventually("a range", async || client.get("stale/", all.clone()).await).await;
    let is_reused = kept.kvs().iter().any(|kv| kv.mod_revision() == acknowledged);
    assert!(!is_reused, "revision {acknowledged} names two writes");
}
