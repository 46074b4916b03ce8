//! A node that fell behind, or lost something, comes back on its usual command line.

use std::fs;

use rustix::process::Signal;
use tidemark_core::status::{Role, Status};

use crate::cluster::Cluster;
use crate::last_copy::files_with;
use crate::node::Node;
use crate::program::eventually;
use crate::tools::flip_a_bit;

/// This many values of the next constant's size trim the log past a node that was away.
pub const FLOOD: (usize, usize) = (40, 512 << 10);
pub const SHORT_LOG: &str = "--segment-size 2MiB --log-retain 2MiB";

/// Writes until no started node's log reaches back to `index`.
pub async fn trim_past(cluster: &mut Cluster, index: u64) {
    for _ in 0..12 {
        cluster.write(FLOOD.0, FLOOD.1).await;
        let mut trimmed = true;
        for node in cluster.nodes.iter().filter(|node| node.is_started()) {
            trimmed &= node.status().await.first_index > index + 1;
        }
        if trimmed {
            return;
        }
    }
    panic!("the log is never trimmed");
}

/// Does the same with a single burst of writes, for a test that needs the state to stay small.
async fn outrun(cluster: &mut Cluster, index: u64) {
    cluster.write(FLOOD.0, FLOOD.1).await;
    for node in &cluster.nodes {
        node.await_status("a trimmed log", |it| it.first_index > index + 1).await;
    }
}

#[tokio::test]
async fn a_follower_catches_up_by_log() {
    let mut cluster = Cluster::start(3, "").await;
    cluster.write(10, 300).await;
    let away = cluster.follower().await;
    let before = cluster.nodes[away].status().await;
    cluster.nodes[away].kill();
    cluster.write(100, 20_000).await;
    cluster.start_all().await;
    cluster.assert_nothing_is_lost().await;
    let after = cluster.nodes[away].status().await;
    assert_eq!((after.member_id, after.first_index), (before.member_id, before.first_index));
}

#[tokio::test]
async fn a_follower_catches_up_by_snapshot_once_the_log_is_trimmed() {
    let mut cluster = Cluster::start(3, SHORT_LOG).await;
    cluster.write(10, 300).await;
    let away = cluster.follower().await;
    let before = cluster.nodes[away].status().await;
    cluster.nodes[away].kill();
    trim_past(&mut cluster, before.written_index + 10).await;
    cluster.start_all().await;
    cluster.assert_nothing_is_lost().await;
    assert_eq!(cluster.nodes[away].status().await.member_id, before.member_id);
}

#[tokio::test]
async fn a_transfer_that_the_log_has_overtaken_is_topped_up_and_not_repeated() {
    let mut cluster = Cluster::start(3, SHORT_LOG).await;
    let follower = cluster.follower().await;
    let mut away = cluster.nodes.remove(follower);
    let written = away.status().await.written_index;
    away.kill();
    outrun(&mut cluster, written + 10).await;

    away.flags += " --background-rate 4MiB";
    away.start();
    let begun = away.await_status("a transfer", |it| it.transfer.is_some()).await;
    away.signal(Signal::STOP);
    outrun(&mut cluster, begun.written_index + 10).await;
    away.signal(Signal::CONT);

    cluster.nodes.push(away);
    cluster.assert_nothing_is_lost().await;
    let messages = cluster.nodes[2].messages();
    assert_eq!(messages.matches("installed a checkpoint").count(), 1, "{messages}");
    let status = cluster.nodes[2].status().await;
    let (fetched, whole) = (status.fetched_bytes, status.state_bytes);
    assert!(fetched < whole + (2 << 20), "it has fetched {fetched} bytes for a state of {whole}");
}

#[tokio::test]
async fn an_empty_disk_fetches_the_state_only_once_that_is_far_smaller_than_the_log() {
    let flags = "--segment-size 2MiB --log-retain 1GiB --memory-limit 512MiB";
    let mut cluster = Cluster::start(3, flags).await;
    let fetched_by_empty_disk = async |cluster: &mut Cluster| {
        let wiped = cluster.follower().await;
        cluster.nodes[wiped].kill();
        cluster.nodes[wiped].wipe();
        cluster.start_all().await;
        cluster.assert_nothing_is_lost().await;
        let votes = |it: &Status| it.ready && it.role == Role::Follower;
        cluster.nodes[wiped].await_status("a vote", votes).await.fetched_bytes
    };
    cluster.write(FLOOD.0, FLOOD.1).await;
    assert_eq!(fetched_by_empty_disk(&mut cluster).await, 0);

    let client = cluster.nodes[0].connect().await;
    for _ in 0..5 * FLOOD.0 {
        let put = async || client.kv_client().put("hot", vec![7; FLOOD.1], None).await;
        eventually("a put", put).await;
    }
    // A stop takes a snapshot, in which the overwritten values are garbage.
    for node in &mut cluster.nodes {
        node.stop().await;
    }
    cluster.start_all().await;
    let fetched_bytes = fetched_by_empty_disk(&mut cluster).await;
    assert!((20 << 20..40 << 20).contains(&fetched_bytes), "{fetched_bytes}");
    assert_eq!(cluster.nodes[cluster.leader().await].status().await.first_index, 1);
}

#[tokio::test]
async fn a_lost_state_directory_costs_only_time() {
    let mut cluster = Cluster::start(3, "").await;
    cluster.write(30, 300).await;
    cluster.nodes[1].kill();
    fs::remove_dir_all(cluster.nodes[1].data_dir.join("state")).unwrap();
    cluster.start_all().await;
    cluster.assert_nothing_is_lost().await;
}

async fn replaces_every_disk_in_turn(mode: &str) {
    let mut cluster = Cluster::start(3, &format!("--durability {mode}")).await;
    for wiped in 0..3 {
        cluster.write(10, 300).await;
        let old_id = cluster.nodes[wiped].status().await.member_id;
        cluster.nodes[wiped].kill();
        cluster.nodes[wiped].wipe();
        cluster.start_all().await;
        for node in &cluster.nodes {
            node.await_status("three voters, without the old disk", |status| {
                let mut members = status.members.iter();
                members.len() == 3 && members.all(|it| !it.learner && it.id != old_id)
            })
            .await;
        }
    }
    cluster.assert_nothing_is_lost().await;
}

#[tokio::test]
async fn a_strict_cluster_outlives_all_its_disks() {
    replaces_every_disk_in_turn("strict").await;
}

#[tokio::test]
async fn a_relaxed_cluster_outlives_all_its_disks() {
    replaces_every_disk_in_turn("relaxed").await;
}

/// No snapshot is due within the 6 MB that the test writes, and the first segment is sealed.
const LONG_LOG: &str = "--segment-size 4MiB --log-retain 1GiB";

fn flip_in_log(cluster: &Cluster, node: usize, key: usize) {
    let value = &cluster.acknowledged[&format!("key/{key:06}")].1;
    let (path, offset) =
        files_with(&cluster.nodes[node].data_dir.join("log"), &value[..32]).remove(0);
    flip_a_bit(&path, offset);
}

#[tokio::test]
async fn a_cluster_heals_a_different_bad_entry_in_the_same_segment_of_each_log() {
    let mut cluster = Cluster::start(3, LONG_LOG).await;
    cluster.write(60, 100_000).await;
    cluster.assert_nothing_is_lost().await;
    cluster.nodes.iter_mut().for_each(Node::kill);
    (0..3).for_each(|node| flip_in_log(&cluster, node, 5 + 5 * node));
    cluster.start_all().await;
    cluster.assert_nothing_is_lost().await;
}

/// Opening a log cuts its last segment at the first bad record, so every node is in doubt.
async fn with_bad_last_segments(bad_keys: &[&[usize]]) -> Cluster {
    let mut cluster = Cluster::start(bad_keys.len() as u16, LONG_LOG).await;
    cluster.write(20, 1000).await;
    cluster.assert_nothing_is_lost().await;
    for node in &cluster.nodes {
        let last = cluster.acknowledged["key/000019"].0.cast_unsigned();
        node.await_status("the writes", |it| it.applied_index >= last).await;
    }
    cluster.nodes.iter_mut().for_each(Node::kill);
    for (node, keys) in bad_keys.iter().enumerate() {
        for key in *keys {
            flip_in_log(&cluster, node, *key);
        }
    }
    cluster
}

#[tokio::test]
async fn a_cluster_heals_a_different_bad_entry_in_the_last_segment_of_each_log() {
    let mut cluster = with_bad_last_segments(&[&[5], &[10], &[15]]).await;
    cluster.start_all().await;
    cluster.assert_nothing_is_lost().await;
}

#[tokio::test]
async fn a_cluster_heals_bad_entries_whose_only_good_copies_were_cut_off() {
    let mut cluster = with_bad_last_segments(&[&[2, 11, 12], &[4, 12, 13], &[6, 11, 13]]).await;
    cluster.start_all().await;
    cluster.assert_nothing_is_lost().await;
}

#[tokio::test]
async fn two_voters_heal_a_different_bad_entry_in_each_last_segment() {
    let mut cluster = with_bad_last_segments(&[&[5], &[10]]).await;
    cluster.start_all().await;
    cluster.assert_nothing_is_lost().await;
}
