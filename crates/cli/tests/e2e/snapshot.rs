//! `etcdctl snapshot save`, and a restore of its file.

use std::fs;

use tidemark_etcd::{method, pb};

use crate::backup::assert_restores;
use crate::cluster::Cluster;
use crate::program::{assert_says, etcdctl, eventually, tidemark};
use crate::tools::flip_a_bit;

#[tokio::test]
async fn a_saved_snapshot_has_every_acknowledged_write_and_restores_only_while_it_is_whole() {
    let mut cluster = Cluster::start(3, "").await;
    let (file, follower) = (cluster.dir.path().join("snapshot.db"), cluster.follower().await);
    let (at, save) =
        (cluster.nodes[follower].client.clone(), format!("snapshot save {}", file.display()));
    let verify = format!("verify {}", file.display());
    eventually("an empty snapshot", async || etcdctl(&at, &save).await).await;
    assert_says(&tidemark(&verify).await.unwrap(), "is whole");

    cluster.write(200, 50_000).await;
    cluster.write(50, 10).await;
    eventually("a snapshot", async || etcdctl(&at, &save).await).await;
    assert_says(&tidemark(&verify).await.unwrap(), "is whole");
    assert_restores(&file, &cluster).await;

    let (whole, new) = (fs::read(&file).unwrap(), Cluster::plan(1, "127.0.0.1", ""));
    flip_a_bit(&file, 1000);
    assert_says(&new.nodes[0].restore(&file).await.unwrap_err(), "fails its hash");
    for (bytes, words) in
        [(&whole[..whole.len() - 512], "fails its hash"), (&whole[512..], "not a snapshot")]
    {
        fs::write(&file, bytes).unwrap();
        assert_says(&new.nodes[0].restore(&file).await.unwrap_err(), words);
        assert_says(&tidemark(&verify).await.unwrap_err(), words);
    }
}

#[tokio::test]
async fn a_snapshot_that_is_given_up_leaves_nothing_and_holds_up_no_other() {
    let mut cluster = Cluster::start(1, "").await;
    cluster.write(400, 50_000).await;
    let (node, file) = (&cluster.nodes[0], cluster.dir.path().join("snapshot.db"));
    let client = tidemark_etcd::Client::new(&node.client);
    let request = tidemark_etcd::grpc::encode(&pb::SnapshotRequest {});
    let mut answers = client.stream_framed(method::SNAPSHOT, request).await.unwrap();
    answers.next::<pb::SnapshotResponse>().await.unwrap().unwrap();
    drop((answers, client));

    let save = format!("snapshot save {}", file.display());
    eventually("a snapshot", async || etcdctl(&node.client, &save).await).await;
    assert!(!node.data_dir.join("state/snapshot.tmp").exists());
    assert_restores(&file, &cluster).await;
}
