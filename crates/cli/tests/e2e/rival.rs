//! A restore of one of two histories reports the loss of the other.

use std::fs;

use crate::cluster::Cluster;
use crate::node::Node;
use crate::program::{copy, eventually, tidemark};

#[tokio::test]
async fn a_local_backup_of_a_node_that_has_met_another_history_reports_every_revision() {
    let mut old = Cluster::start(3, "").await;
    old.write(3, 10).await;
    old.assert_nothing_is_lost().await;
    for node in &mut old.nodes[..2] {
        node.stop().await;
        copy(&node.data_dir, &old.dir.path().join(format!("copy-{}", node.name))).await;
    }
    old.start_all().await;
    old.write(20, 10).await;
    old.assert_nothing_is_lost().await;
    old.nodes[2].stop().await;
    for node in &mut old.nodes[..2] {
        node.kill();
        node.wipe();
        fs::rename(old.dir.path().join(format!("copy-{}", node.name)), &node.data_dir).unwrap();
        node.recover("--adopt").await.unwrap();
        node.start();
    }
    old.leader().await;
    old.acknowledged.clear();
    // Any of the three may be the first to meet the other history, so both have the key that is read below.
    old.write(6, 10).await;
    old.assert_nothing_is_lost().await;

    old.nodes[2].start();
    let witness = eventually("a node that has met the other history", async || {
        for (number, node) in old.nodes.iter().enumerate() {
            if node.try_status().await.is_ok_and(|it| it.has_met_rival) {
                return Ok(number);
            }
        }
        Err(())
    });
    let witness = witness.await;
    let witness = &old.nodes[witness];
    let backup = old.dir.path().join("backup");
    // An old copy shows that status just before it restarts under a new id.
    eventually("a backup", async || {
        _ = fs::remove_dir_all(&backup);
        tidemark(&format!("backup --local --endpoints {} {}", witness.client, backup.display()))
            .await
    })
    .await;
    old.nodes.iter_mut().for_each(Node::kill);

    let mut new = Cluster::plan(1, "127.0.0.1", "");
    new.nodes[0].restore(&backup).await.unwrap();
    new.start_new("--from-seed").await;
    assert_eq!(new.nodes[0].status().await.possible_loss.unwrap().first_index, 1);
    let kept = new.nodes[0].connect().await.get("key/000005", None).await.unwrap();
    assert!(kept.kvs()[0].mod_revision() > 1000, "a revision names two writes");
}
