//! `tidemark recover --accept-loss`, from a disk that lacks acknowledged writes.

use etcd_client::GetOptions;

use crate::cluster::Cluster;
use crate::node::Node;
use crate::program::{assert_says, eventually, tidemark};

/// The survivor `n1` misses ten writes. Then `n2` and `n3` lose their disks, while `n4` and `n5`,
/// which hold the ten, are down.
#[tokio::test]
async fn an_accepted_loss_is_announced_and_its_writes_and_revisions_never_return() {
    let mut cluster = Cluster::start(5, "").await;
    cluster.write(10, 100).await;
    cluster.assert_nothing_is_lost().await;
    cluster.nodes[0].stop().await;
    cluster.leader().await;
    let kept = cluster.acknowledged.clone();
    cluster.write(10, 100).await;
    cluster.assert_nothing_is_lost().await;
    let lost = std::mem::replace(&mut cluster.acknowledged, kept).split_off("key/000010");
    let (first_lost, last_lost) = (lost["key/000010"].0, lost["key/000019"].0);
    let cluster_id = cluster.nodes[1].status().await.cluster_id;

    cluster.nodes.iter_mut().for_each(Node::kill);
    cluster.nodes[1..3].iter().for_each(Node::wipe);
    cluster.nodes[..3].iter_mut().for_each(Node::start);
    let is_stuck = |why: &String| why.contains("n4, n5");
    cluster.nodes[0].await_status("why", |it| it.waiting.iter().any(is_stuck)).await;
    cluster.nodes[0].stop().await;

    let dir = cluster.nodes[0].data_dir.display();
    let recover = format!("recover {dir} --runtime-dir {dir}.run");
    let warning = tidemark(&recover).await.unwrap();
    assert_says(&warning, "Nothing has been changed");
    let held = number_after(&warning, "gives up every write after revision ");
    assert!((cluster.acknowledged["key/000009"].0..first_lost).contains(&held), "{warning}");
    let done = tidemark(&format!("{recover} --accept-loss")).await.unwrap();
    assert_eq!(number_after(&done, "gives up every write after revision "), held);
    let resumed = number_after(&done, "revisions go on from ");
    assert!(resumed > last_lost, "{done}");

    cluster.nodes[0].start();
    cluster.leader().await;
    cluster.write(5, 100).await;
    assert!(cluster.acknowledged["key/000010"].0 > resumed);

    // The two that hold the lost writes come back, and must not bring them along.
    cluster.start_all().await;
    cluster.assert_nothing_is_lost().await;
    for node in &cluster.nodes[3..] {
        node.await_message("recovered from another node's disk").await;
    }
    for node in &cluster.nodes {
        assert_eq!(node.status().await.cluster_id, cluster_id);
        let client = node.connect().await;
        for options in [GetOptions::new(), GetOptions::new().with_serializable()] {
            let all = Some(options.with_prefix());
            let get = async || client.kv_client().get("key/", all.clone()).await;
            assert_eq!(eventually("a get", get).await.kvs().len(), 15, "on {}", node.name);
        }
    }
}

fn number_after(text: &str, words: &str) -> i64 {
    assert_says(text, words);
    let rest = text.split_once(words).unwrap().1;
    rest.split(|it: char| !it.is_ascii_digit()).next().unwrap().parse().unwrap()
}
