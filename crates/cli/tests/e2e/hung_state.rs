//! A read of the state that never returns. The fault runner hangs whole disks, under load.

use std::fs;

use rustix::fs::{CWD, FileType, Mode, mknodat};

use crate::catch_up::{SHORT_LOG, trim_past};
use crate::cluster::Cluster;
use crate::node::Node;
use crate::program::{assert_says, etcdctl, eventually};
use crate::repair::state_files;

/// Opening a named pipe waits for a writer, and none comes.
fn hang_reads_of_values(node: &Node) {
    let pipe = node.data_dir.join("pipe");
    for file in state_files(node, "values") {
        mknodat(CWD, &pipe, FileType::Fifo, Mode::RUSR, 0).unwrap();
        fs::rename(&pipe, file).unwrap();
    }
}

#[tokio::test]
async fn a_call_whose_read_hangs_is_told_why_and_the_node_goes_on_with_what_it_can_do() {
    let mut cluster = Cluster::start(1, "--election-timeout 100ms --scrub-rate 0").await;
    cluster.write(3, 1000).await;
    cluster.nodes[0].stop().await;
    cluster.start_all().await;

    hang_reads_of_values(&cluster.nodes[0]);
    let node = &cluster.nodes[0];
    let refusal = node.connect().await.get("key/000000", None).await.unwrap_err();
    assert_says(&refusal.to_string(), "the state has stalled");
    let (code, why) = node.get("/readyz").await.unwrap();
    assert_eq!(code, 503);
    assert_says(&why, "a read of it hangs");
    eventually("a put", async || etcdctl(&node.client, "put other x").await).await;
}

/// The leader gives no values, so it takes four nodes to have a second donor.
#[tokio::test]
async fn a_transfer_goes_on_without_a_further_donor_whose_reads_hang() {
    let mut cluster = Cluster::start(4, &format!("{SHORT_LOG} --scrub-rate 0")).await;
    let (leader, behind) = (cluster.leader().await, cluster.follower().await);
    cluster.nodes[behind].kill();
    trim_past(&mut cluster, 20).await;
    cluster.write(40, 512 << 10).await;
    cluster.nodes[behind].flags += " --background-rate 8MiB";
    cluster.nodes[behind].start();
    cluster.nodes[behind].await_message("fetching the state from").await;

    let messages = cluster.nodes[behind].messages();
    let is_first = |node: &Node| messages.contains(&format!("the state from {}", node.name));
    let mut others = (0..4).filter(|node| ![leader, behind].contains(node));
    let Some(hung) = others.find(|node| !is_first(&cluster.nodes[*node])) else { return };
    hang_reads_of_values(&cluster.nodes[hung]);
    cluster.nodes[behind].await_message("installed a checkpoint").await;
    cluster.nodes[hung].kill();
    cluster.assert_nothing_is_lost().await;
}

/// Only the follower is asked at first, since the leader has the least capacity to spare.
#[tokio::test]
async fn a_transfer_turns_from_a_first_donor_whose_reads_hang_to_the_leader() {
    let flags = format!("{SHORT_LOG} --scrub-rate 0 --election-timeout 2s");
    let mut cluster = Cluster::start(3, &flags).await;
    let behind = cluster.follower().await;
    cluster.nodes[behind].kill();
    cluster.write(40, 512 << 10).await;
    trim_past(&mut cluster, 40).await;
    let hung = 3 - behind - cluster.leader().await;
    hang_reads_of_values(&cluster.nodes[hung]);
    cluster.nodes[behind].start();
    cluster.nodes[behind].await_message("installed a checkpoint").await;
    cluster.nodes[hung].kill();
    cluster.assert_nothing_is_lost().await;
}
