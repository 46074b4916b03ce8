//! A seed meets a cluster that does not need it. The cluster sells slots throughout, and must keep
//! every sale.

use std::time::Duration;

use crate::cluster::Cluster;
use crate::members::{add_member, await_voters};
use crate::node::Node;
use crate::program::{assert_says, copy, etcdctl, eventually, init, tidemark};
use crate::sales::{Sales, assert_none_set_its_data_aside, assert_serves_nothing};
use crate::tools::contents;

/// This is several election timeouts, so a wrong decision has time to show.
const TIME_TO_DECIDE: Duration = Duration::from_secs(6);

async fn recover(node: &Node, flag: &str) {
    node.recover(flag).await.unwrap();
}

async fn assert_init_is_refused(through: &Node, words: &str) {
    assert_says(&init(&through.client, "").await.unwrap_err(), words);
}

/// A cluster of five, and a plan for another on other ports whose `n1` has a copy of the first's.
async fn production_and_copy() -> (Cluster, Cluster) {
    let mut production = Cluster::start(5, "").await;
    production.write(10, 100).await;
    production.assert_nothing_is_lost().await;
    let mut rehearsal = Cluster::plan(5, "127.0.0.1", "");
    rehearsal.acknowledged = production.acknowledged.clone();
    production.nodes[0].stop().await;
    copy(&production.nodes[0].data_dir, &rehearsal.nodes[0].data_dir).await;
    production.start_all().await;
    (production, rehearsal)
}

/// Serves the copy on its own ports but with production's list of members, while `n1` leads
/// production and again while `n1` is down.
async fn serve_copy_beside(production: &mut Cluster, copy: &mut Node) {
    let n1 = production.nodes[0].status().await.member_id;
    let endpoints = production.endpoints();
    eventually("n1 to lead", async || etcdctl(&endpoints, &format!("move-leader {n1:x}")).await)
        .await;
    let mut sales = Sales::through(&production.nodes[1..]).await;
    let term = production.nodes[0].status().await.term;

    copy.flags.clone_from(&production.nodes[0].flags);
    copy.start();
    tokio::time::sleep(TIME_TO_DECIDE).await;
    assert_none_set_its_data_aside(&production.nodes);
    for node in &production.nodes[1..] {
        node.await_message("another process answers as n1").await;
    }
    copy.kill();
    sales.await_more().await;
    assert_eq!(production.nodes[1].status().await.term, term, "the copy caused an election");

    production.nodes[0].stop().await;
    copy.start();
    tokio::time::sleep(TIME_TO_DECIDE).await;
    production.start_all().await;
    sales.await_more().await;
    sales.stop().await;
    assert_none_set_its_data_aside(&production.nodes);
    sales.assert_kept_by(&production.nodes).await;
    assert_eq!(production.nodes[0].status().await.member_id, n1);
    assert!(!copy.status().await.ready);
}

#[tokio::test]
async fn a_recovered_copy_on_other_ports_does_not_disturb_the_cluster() {
    let (mut production, mut rehearsal) = production_and_copy().await;
    recover(&rehearsal.nodes[0], "--accept-loss").await;
    serve_copy_beside(&mut production, &mut rehearsal.nodes[0]).await;
}

#[tokio::test]
async fn a_plain_copy_on_other_ports_does_not_disturb_the_cluster() {
    let (mut production, mut rehearsal) = production_and_copy().await;
    serve_copy_beside(&mut production, &mut rehearsal.nodes[0]).await;
}

#[tokio::test]
async fn a_rehearsal_with_its_own_empty_peers_is_a_cluster_of_its_own() {
    let (production, mut rehearsal) = production_and_copy().await;
    let mut sales = Sales::through(&production.nodes).await;
    recover(&rehearsal.nodes[0], "--accept-loss").await;
    rehearsal.start_new("").await;
    rehearsal.write(5, 100).await;
    rehearsal.assert_nothing_is_lost().await;

    // With production's list of members, it dials them as a successor of their cluster.
    rehearsal.nodes[0].kill();
    rehearsal.nodes[0].flags.clone_from(&production.nodes[0].flags);
    rehearsal.nodes[0].start();
    for node in &production.nodes[1..] {
        node.await_message("another process answers as n1").await;
    }

    sales.await_more().await;
    sales.stop().await;
    assert_none_set_its_data_aside(&production.nodes);
    sales.assert_kept_by(&production.nodes).await;
    let rehearsed = production.nodes[1].connect().await.get("key/000010", None).await.unwrap();
    assert_eq!(rehearsed.count(), 0);
}

/// Three adopted copies would be a fork of the cluster, but give up their ids at other addresses.
/// The fork's list of members still has production's addresses for `n4` and `n5`.
#[tokio::test]
async fn a_fork_is_not_believed_while_a_member_that_it_copies_is_down() {
    let mut production = Cluster::start(5, "").await;
    production.write(5, 100).await;
    production.assert_nothing_is_lost().await;
    production.nodes.iter_mut().for_each(Node::kill);
    let mut fork = Cluster::plan(3, "127.0.0.1", "");
    for (original, clone) in production.nodes.iter().zip(&mut fork.nodes) {
        copy(&original.data_dir, &clone.data_dir).await;
        recover(clone, "--adopt").await;
    }
    fork.nodes.iter_mut().for_each(Node::start);
    for clone in &fork.nodes {
        clone.await_reason("keeps its id only at its own peer address").await;
    }
    assert_serves_nothing(&fork.nodes[0]).await;
    fork.nodes.iter_mut().for_each(Node::kill);

    production.nodes[1..].iter_mut().for_each(Node::start);
    let mut sales = Sales::through(&production.nodes[1..]).await;
    fork.nodes.iter_mut().for_each(Node::start);
    tokio::time::sleep(TIME_TO_DECIDE).await;
    for node in &production.nodes[1..] {
        assert_eq!(node.status().await.members.len(), 5, "{} believed the fork", node.name);
    }
    production.start_all().await;
    sales.await_more().await;
    sales.stop().await;
    sales.assert_kept_by(&production.nodes).await;
    assert_none_set_its_data_aside(&production.nodes);
}

#[tokio::test]
async fn sales_made_after_an_outage_outlast_a_recovery_made_during_it() {
    let mut cluster = Cluster::start(5, "").await;
    cluster.write(5, 100).await;
    cluster.nodes.iter_mut().for_each(Node::kill);
    recover(&cluster.nodes[0], "--accept-loss").await;
    cluster.nodes[1..].iter_mut().for_each(Node::start);
    let mut sales = Sales::through(&cluster.nodes[1..]).await;

    cluster.nodes[0].start();
    tokio::time::sleep(TIME_TO_DECIDE).await;
    assert_none_set_its_data_aside(&cluster.nodes[1..]);
    cluster.nodes[0].await_reason("--rejoin").await;
    assert_serves_nothing(&cluster.nodes[0]).await;
    assert_init_is_refused(&cluster.nodes[0], "is alive").await;
    let status = tidemark(&format!("status --endpoints {}", cluster.nodes[1].client)).await;
    assert_says(&status.unwrap(), "n1: this disk is a seed");

    // An empty disk hears both, and joins the cluster.
    cluster.nodes[1].kill();
    cluster.nodes[1].wipe();
    cluster.nodes[1].start();
    cluster.nodes[1].await_status("ready", |it| it.ready).await;

    // Without a leader, and without a majority, the others still keep their data.
    cluster.nodes[1..].iter_mut().for_each(Node::kill);
    cluster.nodes[1..3].iter_mut().for_each(Node::start);
    tokio::time::sleep(TIME_TO_DECIDE).await;
    assert_init_is_refused(&cluster.nodes[0], "holds its log up to").await;
    assert_none_set_its_data_aside(&cluster.nodes[1..]);

    // The operator does what the seed has said.
    cluster.nodes[0].stop().await;
    recover(&cluster.nodes[0], "--rejoin").await;
    cluster.start_all().await;
    sales.await_more().await;
    sales.stop().await;
    sales.assert_kept_by(&cluster.nodes).await;
    cluster.assert_nothing_is_lost().await;
}

#[tokio::test]
async fn sales_of_the_same_term_outlast_a_forgotten_recovery_when_two_disks_mount_late() {
    let mut cluster = Cluster::start(5, "").await;
    cluster.write(5, 100).await;
    let leader = cluster.leader().await;
    cluster.nodes.rotate_left((leader + 1) % 5);
    cluster.nodes[0].stop().await;
    recover(&cluster.nodes[0], "--accept-loss").await;
    let mut sales = Sales::through(&cluster.nodes[1..]).await;
    sales.stop().await;

    cluster.nodes.iter_mut().for_each(Node::kill);
    cluster.nodes[1..3].iter().for_each(Node::unmount);
    cluster.nodes.iter_mut().for_each(Node::start);
    cluster.nodes[0].await_reason("is a seed").await;
    tokio::time::sleep(TIME_TO_DECIDE).await;
    assert_init_is_refused(&cluster.nodes[0], "holds its log up to").await;
    assert_serves_nothing(&cluster.nodes[0]).await;
    assert_none_set_its_data_aside(&cluster.nodes[1..]);

    for node in &mut cluster.nodes[1..3] {
        node.mount();
        node.start();
    }
    for node in &cluster.nodes[1..] {
        node.await_status("ready", |it| it.ready).await;
    }
    sales.assert_kept_by(&cluster.nodes[1..]).await;
}

#[tokio::test]
async fn a_recovered_copy_of_the_sole_founder_does_not_serve_beside_the_grown_cluster() {
    let mut cluster = Cluster::start(1, "").await;
    let (dir, old) =
        (cluster.nodes[0].data_dir.clone(), cluster.nodes[0].data_dir.with_extension("old"));
    cluster.nodes[0].stop().await;
    copy(&dir, &old).await;
    cluster.start_all().await;
    for voters in 2..=3 {
        add_member(&mut cluster, "").await;
        cluster.start_all().await;
        await_voters(&cluster, voters).await;
    }
    cluster.write(5, 100).await;

    cluster.nodes[0].stop().await;
    cluster.nodes[0].wipe();
    std::fs::rename(&old, &dir).unwrap();
    recover(&cluster.nodes[0], "--accept-loss").await;
    cluster.nodes[0].start();
    // As a hurried operator would, with no pause.
    assert_init_is_refused(&cluster.nodes[0], "is alive").await;
    cluster.nodes[0].await_reason("--rejoin").await;
    assert_serves_nothing(&cluster.nodes[0]).await;
    assert_none_set_its_data_aside(&cluster.nodes[1..]);
}

#[tokio::test]
async fn a_node_that_is_behind_a_seed_keeps_its_data_and_returns_to_its_cluster() {
    let mut cluster = Cluster::start(5, "").await;
    cluster.write(5, 100).await;
    cluster.nodes[1].kill();
    cluster.write(5, 100).await;
    cluster.assert_nothing_is_lost().await;
    cluster.nodes.iter_mut().for_each(Node::kill);
    recover(&cluster.nodes[0], "--accept-loss").await;
    cluster.nodes[..2].iter_mut().for_each(Node::start);
    assert_init_is_refused(&cluster.nodes[0], "n2 already belongs").await;

    cluster.nodes[2..].iter_mut().for_each(Node::start);
    let mut sales = Sales::through(&cluster.nodes[2..]).await;
    cluster.nodes[1].await_status("ready", |it| it.ready).await;
    sales.stop().await;
    sales.assert_kept_by(&cluster.nodes[1..]).await;
    assert_none_set_its_data_aside(&cluster.nodes[1..]);
}

#[tokio::test]
async fn no_cluster_is_made_from_a_seed_that_has_lost_its_state() {
    let mut cluster = Cluster::start(3, "").await;
    cluster.write(5, 100).await;
    cluster.assert_nothing_is_lost().await;
    cluster.nodes.iter_mut().for_each(Node::kill);
    cluster.nodes[2].wipe();
    recover(&cluster.nodes[0], "--accept-loss").await;
    std::fs::remove_dir_all(cluster.nodes[0].data_dir.join("state")).unwrap();
    cluster.nodes.iter_mut().for_each(Node::start);
    cluster.nodes[0].await_reason("is damaged").await;
    assert_none_set_its_data_aside(&cluster.nodes[1..]);

    // Even alone, it makes no cluster.
    cluster.nodes.iter_mut().for_each(Node::kill);
    Cluster::list_as_members(&mut cluster.nodes[..1], "");
    cluster.nodes[0].start();
    assert_init_is_refused(&cluster.nodes[0], "incomplete").await;

    cluster.nodes[0].kill();
    Cluster::list_as_members(&mut cluster.nodes, "");
    recover(&cluster.nodes[0], "--rejoin").await;
    recover(&cluster.nodes[1], "--accept-loss").await;
    cluster.start_new("").await;
    cluster.assert_nothing_is_lost().await;
}

#[tokio::test]
async fn a_node_that_is_recovered_twice_does_not_outrank_sales_that_it_lacks() {
    let mut cluster = Cluster::start(3, "").await;
    cluster.nodes[0].stop().await;
    let mut sales = Sales::through(&cluster.nodes[1..]).await;
    sales.stop().await;
    cluster.nodes.iter_mut().for_each(Node::kill);
    for _ in 0..2 {
        recover(&cluster.nodes[0], "--accept-loss").await;
        cluster.nodes[0].start();
        cluster.nodes[0].await_reason("is a seed").await;
        cluster.nodes[0].stop().await;
    }

    cluster.nodes[..2].iter_mut().for_each(Node::start);
    assert_init_is_refused(&cluster.nodes[0], "n2 already belongs").await;
    tokio::time::sleep(TIME_TO_DECIDE).await;
    assert_none_set_its_data_aside(&cluster.nodes[1..]);
    cluster.nodes[1].await_reason("n3").await;
    cluster.nodes[2].start();
    sales.assert_kept_by(&cluster.nodes[1..]).await;
}

#[tokio::test]
async fn the_recovered_disk_of_a_removed_member_does_not_disturb_the_cluster() {
    let mut cluster = Cluster::start(4, "").await;
    let mut sales = Sales::through(&cluster.nodes[1..]).await;
    let remove = format!("member remove {:x}", cluster.nodes[0].status().await.member_id);
    cluster.nodes[0].stop().await;
    let endpoints = cluster.endpoints();
    eventually("a removal", async || etcdctl(&endpoints, &remove).await).await;
    recover(&cluster.nodes[0], "--accept-loss").await;

    cluster.nodes[0].start();
    assert_init_is_refused(&cluster.nodes[0], "refused").await;
    tokio::time::sleep(TIME_TO_DECIDE).await;
    sales.await_more().await;
    sales.stop().await;
    assert_none_set_its_data_aside(&cluster.nodes[1..]);
    sales.assert_kept_by(&cluster.nodes[1..]).await;
    assert!(!cluster.nodes[0].status().await.ready);
}

/// `n2` is made to rejoin for a seed that lacks some sales, and later for another.
#[tokio::test]
async fn what_a_node_gives_up_outlasts_a_second_wipe_and_can_be_served_again() {
    let mut cluster = Cluster::start(3, "").await;
    cluster.nodes[0].stop().await;
    let mut sales = Sales::through(&cluster.nodes[1..]).await;
    sales.stop().await;
    cluster.nodes[1].stop().await;
    cluster.nodes[2].kill();
    cluster.nodes[2].wipe();
    recover(&cluster.nodes[0], "--accept-loss").await;
    recover(&cluster.nodes[1], "--rejoin").await;
    cluster.start_new("").await;
    cluster.write(3, 100).await;
    cluster.assert_nothing_is_lost().await;
    let dir = cluster.nodes[1].data_dir.clone();
    let set_aside = || ["log/aside", "state/aside"].map(|it| contents(&dir.join(it)));
    let first = set_aside();
    assert!(dir.join("state/aside/FORMAT").exists(), "the state was set aside without its version");

    cluster.nodes.iter_mut().for_each(Node::kill);
    cluster.nodes[2].wipe();
    recover(&cluster.nodes[0], "--accept-loss").await;
    recover(&cluster.nodes[1], "--rejoin").await;
    cluster.start_new("").await;
    cluster.assert_nothing_is_lost().await;
    assert!(first == set_aside(), "the second wipe changed what the first set aside");
    let status = tidemark(&format!("status --endpoints {}", cluster.nodes[1].client)).await;
    assert_says(&status.unwrap(), &dir.join("state/aside.2").display().to_string());

    // As the runbook says: the two directories make a data directory, which can be recovered.
    let mut salvage = Cluster::plan(3, "127.0.0.1", "");
    std::fs::create_dir(&salvage.nodes[1].data_dir).unwrap();
    for part in ["log", "state"] {
        copy(&dir.join(part).join("aside"), &salvage.nodes[1].data_dir.join(part)).await;
    }
    recover(&salvage.nodes[1], "--accept-loss").await;
    salvage.start_new("").await;
    sales.assert_kept_by(&salvage.nodes).await;
}
