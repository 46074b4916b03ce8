//! A member knows that a row differs between members.

use std::fs;

use crate::catch_up::SHORT_LOG;
use crate::cluster::Cluster;
use crate::node::Node;
use crate::program::{assert_says, etcdctl, tidemark};

/// With this flag no member tells the others of its list.
const UNSHARED: &str = "--scrub-rate 0";

/// Restarts a node with the key `b` on its list.
pub async fn raise_alarm(node: &mut Node) {
    node.stop().await;
    fs::write(node.data_dir.join("state/DIFFERENCES"), "a key\t6b62\t6b62\n").unwrap();
    node.start();
    node.await_status("service", |it| it.ready).await;
}

#[tokio::test]
async fn a_follower_passes_on_no_write_of_a_row_that_it_knows_to_differ() {
    let mut cluster = Cluster::start(3, UNSHARED).await;
    let follower = cluster.follower().await;
    raise_alarm(&mut cluster.nodes[follower]).await;
    for write in ["put b sold", "del b", "del a c"] {
        assert_says(&etcdctl(&cluster.nodes[follower].client, write).await.unwrap_err(), "differ");
    }
    cluster.write(6, 10).await;
}

#[tokio::test]
async fn a_follower_passes_on_no_revocation_of_a_lease_whose_key_it_knows_to_differ() {
    let mut cluster = Cluster::start(3, &format!("{UNSHARED} --election-timeout 2s")).await;
    let follower = cluster.follower().await;
    let mut client = cluster.nodes[follower].connect().await;
    let (node, mut leases) = (&mut cluster.nodes[follower], Vec::new());
    for key in ["a", "b"] {
        let lease = client.lease_grant(3600, None).await.unwrap().id();
        etcdctl(&node.client, &format!("put {key} held --lease {lease:x}")).await.unwrap();
        leases.push(format!("lease revoke {lease:x}"));
    }
    raise_alarm(node).await;
    etcdctl(&node.client, &leases[0]).await.unwrap();
    assert_says(&etcdctl(&node.client, &leases[1]).await.unwrap_err(), "differ");
}

#[tokio::test]
async fn a_node_takes_no_state_while_any_member_knows_of_a_difference_and_says_so() {
    let mut cluster = Cluster::start(3, &format!("{SHORT_LOG} {UNSHARED}")).await;
    cluster.fill_and_stop().await;
    cluster.start_all().await;
    raise_alarm(&mut cluster.nodes[0]).await;
    let empty = &mut cluster.nodes[2];
    empty.stop().await;
    empty.wipe();
    empty.start();
    empty.await_reason("gets none while the members' rows differ").await;
    empty.await_message("cannot fetch the state from anybody").await;
    assert!(!empty.messages().contains("fetching the state from"));
    fs::remove_file(cluster.nodes[0].data_dir.join("state/DIFFERENCES")).unwrap();
    cluster.nodes[2].await_status("service", |it| it.ready).await;
    cluster.assert_nothing_is_lost().await;
}

#[tokio::test]
async fn every_member_refuses_a_row_that_one_of_them_lists() {
    let mut cluster = Cluster::start(3, "").await;
    raise_alarm(&mut cluster.nodes[0]).await;
    for node in &cluster.nodes {
        node.await_status("the alarm", |it| it.differing_rows == 1).await;
        assert_says(&etcdctl(&node.client, "put b sold").await.unwrap_err(), "differ");
    }
}

#[tokio::test]
async fn no_command_calls_a_backup_whole_whose_rows_were_known_to_differ() {
    let mut cluster = Cluster::start(1, UNSHARED).await;
    cluster.write(3, 10).await;
    let backup = cluster.dir.path().join("backup");
    let node = &mut cluster.nodes[0];
    raise_alarm(node).await;
    node.await_status("the alarm", |it| it.differing_rows == 1).await;
    let line = format!("backup --local --endpoints {} {}", node.client, backup.display());
    assert_says(&tidemark(&line).await.unwrap(), "known to differ");
    let verdict = tidemark(&format!("verify {}", backup.display())).await;
    assert_says(&verdict.unwrap_err(), "known to differ");

    node.stop().await;
    node.wipe();
    assert_says(&node.restore(&backup).await.unwrap(), "known to differ");
    cluster.start_new("--from-seed").await;
    cluster.assert_nothing_is_lost().await;
}
