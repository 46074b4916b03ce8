//! Members that join, or replace one whose disk is lost, after the log has been purged.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use openraft::{BasicNode, ChangeMembers};
use tidemark_log::FaultDisk;
use tidemark_log_openraft::Start;

use crate::host::{Cluster, Raft};
use crate::{config, new_disk};

/// Only there to end a test that would hang.
const TIMEOUT: Option<Duration> = Some(Duration::from_secs(50));

async fn start(cluster: &Cluster, id: u64, disk: &FaultDisk, start: Start) -> Raft {
    cluster.start(id, (Arc::new(disk.clone()), config()), start).await.unwrap().raft
}

/// Three members that have purged all that they applied, and the index of their snapshots.
async fn purged_cluster() -> (Cluster, u64) {
    let cluster = Cluster::default();
    let mut members = Vec::new();
    for id in [1, 2, 3] {
        members.push(start(&cluster, id, &new_disk(id), Start::New).await);
    }
    let founders = BTreeMap::from([1, 2, 3].map(|id| (id, BasicNode::default())));
    members[0].initialize(founders).await.unwrap();
    let index = loop {
        match cluster.leader().await.client_write(7).await {
            Ok(response) => break response.log_id.index,
            Err(_) => tokio::task::yield_now().await,
        }
    };
    for raft in members {
        let wait = raft.wait(TIMEOUT);
        wait.applied_index_at_least(Some(index), "applied").await.unwrap();
        raft.trigger().snapshot().await.unwrap();
        wait.metrics(|it| it.snapshot.is_some(), "snapshot").await.unwrap();
        raft.trigger().purge_log(index).await.unwrap();
        wait.metrics(|it| it.purged.is_some_and(|id| id.index >= index), "purge").await.unwrap();
    }
    (cluster, index)
}

#[tokio::test]
async fn member_added_after_a_purge_catches_up_by_snapshot() {
    let (cluster, index) = purged_cluster().await;
    let joiner = start(&cluster, 4, &new_disk(4), Start::New).await;
    cluster.change(ChangeMembers::AddNodes([(4, BasicNode::default())].into())).await;
    let wait = joiner.wait(TIMEOUT);
    let caught_up = wait.applied_index_at_least(Some(index + 1), "caught up").await.unwrap();
    assert!(caught_up.snapshot.is_some_and(|id| id.index >= index));
}

#[tokio::test]
async fn member_with_a_lost_disk_is_replaced_and_its_successor_counts_in_the_quorum() {
    let (cluster, _) = purged_cluster().await;
    let sum = cluster.add(0).await;
    cluster.stop(3).await.unwrap();
    start(&cluster, 4, &new_disk(4), Start::New).await;
    cluster.replace(3, 4).await;
    cluster.stop(1).await.unwrap();
    assert_eq!(cluster.add(0).await, sum);
}
