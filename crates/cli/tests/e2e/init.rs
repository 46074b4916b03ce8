//! Only `tidemark init` creates a cluster, and an empty disk never starts a second one.

use rustix::process::Signal;

use crate::cluster::Cluster;
use crate::identity::assert_stays_out;
use crate::members::{add_member, await_voters};
use crate::node::Node;
use crate::program::{assert_says, init, tidemark};

/// A cluster that was created on `founders` nodes, whose command lines name no others, and then
/// grew to five.
async fn grown_from(founders: u16) -> Cluster {
    let mut cluster = Cluster::start(founders, "").await;
    for voters in usize::from(founders) + 1..=5 {
        add_member(&mut cluster, "").await;
        if voters == 5 {
            // An operator may forget it.
            cluster.nodes[4].flags = cluster.nodes[4].flags.replace("--join", "");
        }
        cluster.start_all().await;
        await_voters(&cluster, voters).await;
    }
    cluster.write(5, 10).await;
    cluster
}

fn replace_disks(nodes: &mut [Node]) {
    nodes.iter_mut().for_each(Node::kill);
    nodes.iter().for_each(Node::wipe);
    nodes.iter_mut().for_each(Node::start);
}

#[tokio::test]
async fn a_sole_founder_with_a_replaced_disk_rejoins_the_grown_cluster() {
    let mut cluster = grown_from(1).await;
    let cluster_id = cluster.nodes[1].status().await.cluster_id;
    replace_disks(&mut cluster.nodes[..1]);
    // As a start-up script would, with no pause.
    assert_says(&init(&cluster.nodes[0].client, "").await.unwrap_err(), "already belongs");
    cluster.leader().await;
    assert_eq!(cluster.nodes[0].status().await.cluster_id, cluster_id);
    cluster.write(5, 10).await;
    cluster.assert_nothing_is_lost().await;
}

/// Copying onto the files that are there keeps their inodes, as the rollback of a volume does.
#[tokio::test]
async fn a_sole_founder_that_is_rolled_back_to_when_it_was_alone_rejoins_the_grown_cluster() {
    let mut cluster = Cluster::start(1, "").await;
    let dir = cluster.nodes[0].data_dir.display().to_string();
    let shell = |script: String| {
        let status = std::process::Command::new("sh").args(["-ec", &script]).status().unwrap();
        assert!(status.success(), "{script}");
    };
    cluster.nodes[0].kill();
    shell(format!("cp -r {dir} {dir}.copy"));
    cluster.start_all().await;
    for voters in 2..=3 {
        add_member(&mut cluster, "").await;
        cluster.start_all().await;
        await_voters(&cluster, voters).await;
    }
    cluster.write(5, 10).await;

    cluster.nodes[0].kill();
    std::fs::remove_dir_all(cluster.nodes[0].runtime_dir()).unwrap();
    shell(format!("rm -r {dir}/state; cp -r {dir}.copy/. {dir}"));
    cluster.nodes[0].start();
    cluster.nodes[0].await_status("the others", |it| it.members.len() >= 3).await;
    await_voters(&cluster, 3).await;
    cluster.write(5, 10).await;
    cluster.assert_nothing_is_lost().await;
}

#[tokio::test]
async fn three_founders_with_replaced_disks_start_no_second_cluster() {
    let mut cluster = grown_from(3).await;
    replace_disks(&mut cluster.nodes[..3]);
    assert_says(&init(&cluster.nodes[1].client, "").await.unwrap_err(), "refused");
    for node in &cluster.nodes[..3] {
        assert_eq!(node.await_reason("has a seat for it, but no leader").await.cluster_id, 0);
    }
    for node in &cluster.nodes[3..] {
        node.await_reason("After a disaster").await;
    }
    assert_stays_out(&cluster.nodes[0]).await;
}

#[tokio::test]
async fn a_member_that_was_added_later_is_a_seed_once_it_drops_join_and_both_list_each_other() {
    let mut cluster = Cluster::start(1, "").await;
    add_member(&mut cluster, "").await;
    cluster.start_all().await;
    await_voters(&cluster, 2).await;
    cluster.write(5, 10).await;
    cluster.nodes.iter_mut().for_each(Node::kill);
    cluster.nodes[0].wipe();
    cluster.nodes[1].recover("--accept-loss").await.unwrap();
    cluster.nodes.iter_mut().for_each(Node::start);
    assert_says(&init(&cluster.nodes[1].client, "").await.unwrap_err(), "--join");
    assert_stays_out(&cluster.nodes[0]).await;

    cluster.nodes.iter_mut().for_each(Node::kill);
    Cluster::list_as_members(&mut cluster.nodes, "");
    cluster.start_new("").await;
    cluster.write(5, 10).await;
    cluster.assert_nothing_is_lost().await;
}

#[tokio::test]
async fn five_disks_that_failed_to_mount_wait_and_serve_the_ledger_once_they_are_back() {
    let mut cluster = Cluster::start(5, "").await;
    cluster.write(5, 10).await;
    let unmounted = |node: &Node| node.data_dir.with_extension("unmounted");
    cluster.nodes.iter_mut().for_each(Node::kill);
    for node in &mut cluster.nodes {
        std::fs::rename(&node.data_dir, unmounted(node)).unwrap();
        node.start();
    }
    let first = &cluster.nodes[0];
    assert_stays_out(first).await;
    let (code, why) = first.get("/readyz").await.unwrap();
    assert_eq!(code, 503);
    assert_says(&why, "tidemark init");
    let status = tidemark(&format!("status --endpoints {}", first.client)).await.unwrap_err();
    assert_says(&status, "tidemark init");
    first.await_message("tidemark init").await;

    cluster.nodes.iter_mut().for_each(Node::kill);
    for node in &cluster.nodes {
        std::fs::remove_dir_all(&node.data_dir).unwrap();
        std::fs::rename(unmounted(node), &node.data_dir).unwrap();
    }
    cluster.start_all().await;
    cluster.assert_nothing_is_lost().await;
}

#[tokio::test]
async fn concurrent_inits_through_different_members_create_one_cluster() {
    let mut cluster = Cluster::plan(3, "127.0.0.1", "");
    let [second, third] = [1, 2].map(|node| cluster.nodes[node].client.clone());
    let start_late = async {
        tokio::time::sleep(std::time::Duration::from_millis(300)).await;
        cluster.nodes.iter_mut().for_each(Node::start);
    };
    let (one, other, ()) = tokio::join!(init(&second, ""), init(&third, ""), start_late);
    let ((Ok(created), Err(refusal)) | (Err(refusal), Ok(created))) = (&one, &other) else {
        panic!("exactly one must succeed: {one:?}, {other:?}");
    };
    cluster.write(3, 10).await;
    for node in &cluster.nodes {
        let cluster_id = format!("{:x}", node.status().await.cluster_id);
        assert_says(created, &cluster_id);
        assert_says(refusal, &cluster_id);
        assert_says(&init(&node.client, "").await.unwrap_err(), "already belongs");
    }
}

#[tokio::test]
async fn an_init_that_is_refused_after_it_has_created_its_cluster_says_so() {
    let mut clusters = [(); 2].map(|()| Cluster::plan(1, "127.0.0.1", ""));
    let [ours, other] = clusters.each_mut().map(|cluster| &mut cluster.nodes[0]);
    ours.start();
    other.start();
    let endpoints = format!("{},{}", ours.client, other.client);
    let claim_the_other = async {
        ours.await_status("its cluster", |it| it.cluster_id != 0).await;
        init(&other.client, "").await.unwrap();
    };
    let (outcome, ()) = tokio::join!(init(&endpoints, ""), claim_the_other);
    let refusal = outcome.unwrap_err();
    assert_says(&refusal, "already belongs");
    assert_says(&refusal, "may have created the cluster");
}

#[tokio::test]
async fn an_init_that_gave_up_names_the_missing_member_and_never_fires_later() {
    let mut cluster = Cluster::plan(3, "127.0.0.1", "");
    cluster.nodes.iter_mut().for_each(Node::start);
    let all_answer = |why: &String| !why.contains("No answer");
    for node in &cluster.nodes {
        node.await_status("its peers", |it| it.waiting.iter().any(all_answer)).await;
    }
    tokio::time::sleep(std::time::Duration::from_secs(2)).await;
    // n2 does not know yet that n1 is paused, so its requests wait in n1's socket.
    cluster.nodes[0].signal(Signal::STOP);
    crate::program::assert_init_gives_up(&cluster.nodes[1].client, 4, "n1").await;
    cluster.nodes[0].signal(Signal::CONT);
    assert_stays_out(&cluster.nodes[0]).await;
    assert_eq!(cluster.nodes[0].status().await.cluster_id, 0);
    cluster.start_new("").await;
}

#[tokio::test]
async fn an_empty_disk_does_not_join_a_copy_that_dials_it_from_another_address() {
    let mut cluster = Cluster::start(1, "").await;
    add_member(&mut cluster, "").await;
    cluster.start_all().await;
    await_voters(&cluster, 2).await;
    cluster.nodes[1].kill();
    replace_disks(&mut cluster.nodes[..1]);

    let mut copy = Node::new("copy", cluster.dir.path(), "127.0.0.1", cluster.ports.base + 50);
    copy.spec.name = "n2".into();
    copy.flags = format!("--initial-cluster n1={},n2={}", cluster.nodes[0].peer, copy.peer);
    let paths = format!("-a {} {}", cluster.nodes[1].data_dir.display(), copy.data_dir.display());
    crate::program::run(&mut crate::program::command("cp", &paths), "").await.unwrap();
    copy.start();
    assert_stays_out(&cluster.nodes[0]).await;
    assert_eq!(cluster.nodes[0].status().await.cluster_id, 0);

    copy.kill();
    cluster.nodes[1].start();
    cluster.nodes[0].await_reason("n2's cluster has a seat for it").await;
    cluster.nodes[1].await_reason("the disks of n1 are empty").await;
}
