//! Members are restarted or replaced, and their clients see no error.

use tidemark_bench::{Load, Plan};
use tidemark_core::status::Role;

use crate::catch_up::{SHORT_LOG, trim_past};
use crate::cluster::Cluster;
use crate::program::{assert_says, etcdctl, tidemark};

#[tokio::test]
async fn a_rolling_restart_fails_no_request() {
    let mut cluster = Cluster::start(3, "").await;
    let flags = format!("--endpoints {} --rate 500 --seconds 3600", cluster.endpoints());
    let plan = Plan::from_flags(&format!("{flags} --warm-up 0 --connections 9")).unwrap();
    let load = tokio::task::spawn_blocking(move || Load::start(&plan)).await.unwrap().unwrap();
    for node in 0..3 {
        let before = cluster.nodes[node].status().await.committed_index;
        cluster.nodes[node].await_status("load", |it| it.committed_index > before + 100).await;
        cluster.nodes[node].stop().await;
        cluster.start_all().await;
    }
    load.stop();
    let report = tokio::task::spawn_blocking(|| load.finish()).await.unwrap().unwrap();
    report.ensure_correct().unwrap();
    for requests in [report.writes, report.reads] {
        assert!(requests.offered > 0 && requests.answered == requests.offered, "{report}");
    }
}

/// At this rate the catch-up would take hours.
#[tokio::test]
async fn catch_up_is_not_throttled_while_commits_wait_for_it() {
    let mut cluster = Cluster::start(3, "--background-rate 1KiB --log-retain 1GiB").await;
    let follower = cluster.follower().await;
    let mut away = cluster.nodes.remove(follower);
    away.stop().await;
    // This is more than the leader keeps in memory.
    cluster.write(80, 512 << 10).await;
    away.start();
    away.await_reason("is behind").await;
    assert_eq!(away.get("/readyz").await.unwrap().0, 503);

    let other = cluster.follower().await;
    cluster.nodes[other].kill();
    cluster.write(1, 10).await;
}

#[tokio::test]
async fn a_new_disk_passes_calls_to_the_leader_while_it_fetches_the_state() {
    let mut cluster = Cluster::start(3, SHORT_LOG).await;
    trim_past(&mut cluster, 1).await;
    let follower = cluster.follower().await;
    let node = &mut cluster.nodes[follower];
    node.stop().await;
    node.wipe();
    node.flags += " --background-rate 1KiB";
    node.start();
    node.await_reason("is being fetched").await;
    for (arguments, output) in [
        ("put slot ada", "OK\n"),
        ("get slot --print-value-only", "ada\n"),
        ("get slot --consistency s --print-value-only", "ada\n"),
    ] {
        assert_eq!(etcdctl(&node.client, arguments).await.as_deref(), Ok(output), "{arguments}");
    }
    let health = etcdctl(&node.client, "--command-timeout 2s endpoint health").await;
    assert_says(&health.unwrap_err(), "unhealthy");
    let status = node.status().await;
    assert_eq!((status.role, status.ready), (Role::Joining, false));
}

#[tokio::test]
async fn the_go_client_avoids_a_new_disk_that_its_cluster_has_not_admitted() {
    let cluster = Cluster::start(1, "").await;
    // It reaches none of the members on its command line.
    let mut cut_off = Cluster::plan(3, "127.0.0.1", "");
    let node = &mut cut_off.nodes[0];
    node.start();
    node.await_reason("this disk is empty").await;
    let endpoints = format!("{},{}", node.client, cluster.endpoints());
    for _ in 0..20 {
        etcdctl(&endpoints, "put slot ada").await.unwrap();
    }
    let (Ok(status) | Err(status)) = tidemark(&format!("status --endpoints {}", node.client)).await;
    assert_says(&status, "this disk is empty");
}

/// It forgets its leader between two heartbeats, as it may while that setting is changed member by member.
#[tokio::test]
async fn a_follower_with_a_far_shorter_election_timeout_becomes_ready() {
    let mut cluster = Cluster::start(3, "--election-timeout 1s").await;
    let follower = cluster.follower().await;
    let node = &mut cluster.nodes[follower];
    node.flags = node.flags.replace("timeout 1s", "timeout 100ms");
    for _ in 0..6 {
        node.stop().await;
        node.start();
        node.await_status("readiness", |it| it.ready).await;
    }
}
