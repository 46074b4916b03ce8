//! Tests of who may join a cluster. A node of another cluster or another durability mode may not,
//! and empty disks never create a cluster by themselves.

use std::fs;
use std::time::Duration;

use etcd_client::GetOptions;
use futures_util::future::join_all;
use tidemark_core::status::Status;
use tidemark_server::config::default_runtime_dir;

use crate::cluster::Cluster;
use crate::node::Node;
use crate::program::{assert_says, copy, tidemark};

/// Watches for a few election timeouts that a node never claims to be ready, and that it refuses
/// both kinds of read.
pub async fn assert_stays_out(node: &Node) {
    // It opens its ports together, and not at once.
    assert!(!node.status().await.ready, "{} got in", node.name);
    let never_ready = async {
        for _ in 0..30 {
            assert!(!node.status().await.ready, "{} got in", node.name);
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    let refuses = async |options| {
        let answer = node.connect().await.get("key/000000", options).await;
        assert_says(&answer.expect_err("it answered").to_string(), "not applied");
    };
    let reads = [None, Some(GetOptions::new().with_serializable())];
    tokio::join!(never_ready, join_all(reads.map(refuses)));
}

#[tokio::test]
async fn a_disk_refuses_to_start_in_the_other_mode() {
    let mut cluster = Cluster::start(1, "").await;
    cluster.write(3, 10).await;
    let node = &mut cluster.nodes[0];
    node.stop().await;
    node.flags += " --durability relaxed";
    node.start();
    assert!(!node.exit().await.success());
    assert_says(node.messages().lines().last().unwrap(), "strict");
    node.flags += " --durability strict";
    cluster.start_all().await;
    cluster.assert_nothing_is_lost().await;
}

#[tokio::test]
async fn an_empty_disk_of_the_other_mode_is_refused_with_the_reason() {
    let mut cluster = Cluster::start(3, "").await;
    cluster.write(3, 10).await;
    let node = &mut cluster.nodes[2];
    node.kill();
    node.wipe();
    node.flags += " --durability relaxed";
    node.start();
    node.await_message("--durability").await;
    node.kill();
    cluster.write(3, 10).await;
    cluster.assert_nothing_is_lost().await;
    let members = cluster.nodes[0].status().await.members;
    assert!(members.len() == 3 && members.iter().all(|it| !it.learner), "{members:?}");
}

#[tokio::test]
async fn a_disk_of_another_cluster_is_refused_and_keeps_its_data() {
    let (mut ours, mut theirs) = tokio::join!(Cluster::start(3, ""), Cluster::start(3, ""));
    ours.write(5, 10).await;
    theirs.write(20, 10).await;
    ours.nodes[2].stop().await;
    theirs.nodes[2].stop().await;
    ours.nodes[2].swap_disks(&mut theirs.nodes[2]);
    ours.nodes[2].start();
    let says_why = |why: &String| why.contains("cluster");
    ours.nodes[2].await_status("why", |it| it.waiting.iter().any(says_why)).await;
    assert_stays_out(&ours.nodes[2]).await;
    ours.nodes[2].stop().await;

    ours.nodes[2].swap_disks(&mut theirs.nodes[2]);
    for cluster in [&mut ours, &mut theirs] {
        cluster.start_all().await;
        cluster.assert_nothing_is_lost().await;
    }
}

#[tokio::test]
async fn a_cluster_forms_only_when_every_founder_is_present() {
    let mut cluster = Cluster::plan(3, "127.0.0.1", "");
    cluster.nodes[..2].iter_mut().for_each(Node::start);
    let names_the_absent = |why: &String| why.contains("n3");
    cluster.nodes[0].await_status("why", |it| it.waiting.iter().any(names_the_absent)).await;
    assert_stays_out(&cluster.nodes[0]).await;
    cluster.start_new("").await;
}

#[tokio::test]
async fn a_wiped_majority_does_not_found_an_empty_cluster() {
    let mut cluster = Cluster::start(3, "").await;
    cluster.write(3, 10).await;
    cluster.nodes.iter_mut().for_each(Node::kill);
    for node in &mut cluster.nodes[1..] {
        node.wipe();
        node.start();
    }
    assert_stays_out(&cluster.nodes[1]).await;
    cluster.nodes[0].start();
    let offers_a_way = |why: &String| why.contains("tidemark recover");
    cluster.nodes[0].await_status("why", |it| it.waiting.iter().any(offers_a_way)).await;
    assert_stays_out(&cluster.nodes[1]).await;
}

/// `n3` is moved to another path on its machine, and the copy is served or only adopted. `n2` is
/// down meanwhile, so it is no witness.
#[tokio::test]
async fn an_original_counts_as_rebooted_once_its_copy_has_run_on_the_same_machine() {
    for is_served in [true, false] {
        let mut cluster = Cluster::plan(3, "127.0.0.1", "");
        cluster.nodes[2].spec.runtime_dir = None;
        cluster.start_new("").await;
        cluster.write(5, 100).await;
        cluster.assert_nothing_is_lost().await;
        cluster.nodes.iter_mut().for_each(Node::kill);
        let [_, behind, moved] = &mut cluster.nodes[..] else { unreachable!() };
        let paths = [moved.data_dir.clone(), moved.data_dir.with_extension("moved")];
        copy(&paths[0], &paths[1]).await;
        if is_served {
            moved.spec.data_dir.clone_from(&paths[1]);
            moved.start();
            moved.await_message(&format!("opened {}", paths[1].display())).await;
            moved.kill();
            moved.spec.data_dir.clone_from(&paths[0]);
        } else {
            tidemark(&format!("recover {} --adopt", paths[1].display())).await.unwrap();
        }

        behind.start();
        moved.start();
        let waits = |it: &Status| it.waiting.iter().any(|why| why.contains("rebooted"));
        let status = moved.await_status("a decision", |it| it.ready || waits(it)).await;
        moved.kill();
        for path in &paths {
            fs::remove_dir_all(default_runtime_dir(path).unwrap()).unwrap();
        }
        assert!(!status.ready, "the original makes a quorum with a node that is behind");
    }
}

#[tokio::test]
async fn a_member_that_is_made_from_a_copy_of_another_leaves_its_runtime_file_alone() {
    let mut cluster = Cluster::plan(3, "127.0.0.1", "");
    cluster.nodes.iter_mut().for_each(|node| node.spec.runtime_dir = None);
    cluster.start_new("").await;
    cluster.nodes.iter_mut().for_each(Node::kill);
    let [original, _, other] = &mut cluster.nodes[..] else { unreachable!() };
    fs::remove_dir_all(&other.data_dir).unwrap();
    fs::remove_dir_all(default_runtime_dir(&other.data_dir).unwrap()).unwrap();
    copy(&original.data_dir, &other.data_dir).await;
    for node in [other, original] {
        node.start();
        node.status().await;
        node.kill();
    }

    let take_files = |node: &Node| {
        let dir = default_runtime_dir(&node.data_dir).unwrap();
        let is_logs = |it: &fs::DirEntry| !it.file_name().to_string_lossy().starts_with("volume-");
        let files = fs::read_dir(&dir).unwrap().flatten().filter(is_logs).count();
        fs::remove_dir_all(dir).unwrap();
        files
    };
    assert_eq!(cluster.nodes.iter().map(take_files).collect::<Vec<_>>(), [1, 1, 1]);
}
