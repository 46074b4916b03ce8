//! The power fails right after a write is acknowledged, and that write is damaged on one disk.

use std::fs::{self, OpenOptions};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;

use tidemark_harness::mount::{Mount, can_mount};
use tidemark_log::{Log, RealDisk, Tail};

use crate::cluster::Cluster;
use crate::node::Node;

#[derive(Clone, Copy)]
enum Damage {
    Flipped,
    Zeroed,
    Truncated,
    Unreadable,
    /// The whole write is missing, so that no trace of it is left.
    Dropped,
    Garbled,
}

fn damage_last_entry(node: &Node, mount: Option<&Mount>, damage: Damage) {
    let log = Log::inspect(Arc::new(RealDisk), &node.data_dir.join("log")).unwrap();
    let Tail { path, end_offset } = log.tail.unwrap();
    let file = OpenOptions::new().read(true).write(true).open(&path).unwrap();
    let (mut bytes, offset) = ([0; 16], end_offset - 16);
    // A write begins a block, and this one is shorter than that.
    let block = offset / 4096 * 4096;
    match damage {
        Damage::Flipped => {
            file.read_exact_at(&mut bytes, offset).unwrap();
            bytes[0] ^= 1;
            file.write_all_at(&bytes, offset).unwrap();
        }
        Damage::Zeroed => file.write_all_at(&bytes, offset).unwrap(),
        Damage::Truncated => file.set_len(offset).unwrap(),
        Damage::Dropped => file.write_all_at(&[0; 4096], block).unwrap(),
        Damage::Garbled => file.write_all_at(&[0xA5; 4096], block).unwrap(),
        Damage::Unreadable => mount.unwrap().spoil_sector(&path, offset).unwrap(),
    }
}

/// Three nodes acknowledge a write that two never see. One of the three loses it and meets those two.
async fn damaged_node_meets_two_behind(damage: Damage) {
    let mut cluster = Cluster::plan(5, "127.0.0.1", "");
    let mount = |node: &Node| {
        fs::create_dir(&node.data_dir).unwrap();
        Mount::new(&node.data_dir, 1).unwrap()
    };
    let needs_mounts = matches!(damage, Damage::Unreadable);
    let mounts: Vec<_> = cluster.nodes.iter().filter(|_| needs_mounts).map(mount).collect();
    cluster.start_new("").await;
    cluster.write(5, 100).await;
    cluster.assert_nothing_is_lost().await;
    let leader = cluster.leader().await;
    let [damaged, third, behind @ ..] = [1, 2, 3, 4].map(|k| (leader + k) % 5);
    for node in behind {
        cluster.nodes[node].kill();
    }
    cluster.write(1, 100).await;
    // A kill that takes the runtime directory with it leaves what a power cut would.
    for node in [damaged, leader, third] {
        cluster.nodes[node].kill();
        fs::remove_dir_all(cluster.nodes[node].runtime_dir()).unwrap();
    }
    damage_last_entry(&cluster.nodes[damaged], mounts.get(damaged), damage);

    for node in [damaged, behind[0], behind[1]] {
        cluster.nodes[node].start();
    }
    cluster.nodes[behind[0]].await_message("no leader can be elected without hearing more").await;
    cluster.nodes[third].start();
    cluster.leader().await;
    cluster.assert_nothing_is_lost().await;
    // A disk cannot be unmounted while its node runs.
    cluster.nodes.clear();
}

#[tokio::test]
async fn a_last_write_with_a_flipped_bit_survives_a_power_cut() {
    damaged_node_meets_two_behind(Damage::Flipped).await;
}

#[tokio::test]
async fn a_zeroed_last_write_survives_a_power_cut() {
    damaged_node_meets_two_behind(Damage::Zeroed).await;
}

#[tokio::test]
async fn a_last_write_that_the_disk_drops_whole_survives_a_power_cut() {
    damaged_node_meets_two_behind(Damage::Dropped).await;
}

#[tokio::test]
async fn a_last_write_that_is_garbled_whole_survives_a_power_cut() {
    damaged_node_meets_two_behind(Damage::Garbled).await;
}

#[tokio::test]
async fn a_truncated_last_write_survives_a_power_cut() {
    damaged_node_meets_two_behind(Damage::Truncated).await;
}

#[tokio::test]
async fn a_last_write_in_a_sector_that_cannot_be_read_survives_a_power_cut() {
    if can_mount("an unreadable sector in the log") {
        damaged_node_meets_two_behind(Damage::Unreadable).await;
    }
}

/// An fsync of one file system orders nothing on the other, and the state cannot link the log's segments.
#[tokio::test]
async fn power_cuts_lose_nothing_with_the_log_and_the_state_on_different_file_systems() {
    if !can_mount("power cuts under two file systems") {
        return;
    }
    let mut cluster = Cluster::plan(3, "127.0.0.1", "--segment-size 2MiB --log-retain 2MiB");
    let parts =
        cluster.nodes.iter().flat_map(|it| ["log", "state"].map(|dir| it.data_dir.join(dir)));
    let mount = |(seed, path): (u64, PathBuf)| {
        fs::create_dir_all(&path).unwrap();
        Mount::new(&path, seed).unwrap()
    };
    let mut mounts: Vec<_> = (0..).zip(parts).map(mount).collect();
    cluster.start_new("").await;
    for round in 0..8 {
        // The rounds differ in length, so that the cuts meet snapshots and trims at different stages.
        cluster.write(30 + 7 * round, 64 << 10).await;
        for node in &mut cluster.nodes {
            node.kill();
            fs::remove_dir_all(node.runtime_dir()).unwrap();
        }
        for (at, mount) in mounts.iter_mut().enumerate() {
            // Each file system in turn loses all that it has not synced, and the other a random part.
            mount.disk().set_forgetting((at + round) % 2 == 0);
            mount.disk().set_garbling(true);
            mount.power_cycle().unwrap();
        }
        cluster.start_all().await;
        cluster.assert_nothing_is_lost().await;
    }
    for node in &cluster.nodes {
        assert!(node.status().await.first_index > 1, "the log was never trimmed");
        assert!(!node.messages().contains("is damaged"), "{}", node.messages());
    }
    cluster.nodes.clear();
}
