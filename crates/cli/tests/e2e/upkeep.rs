//! Members are restarted or replaced, and their clients see no error.

use tidemark_bench::{Load, Plan};

use crate::cluster::Cluster;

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
