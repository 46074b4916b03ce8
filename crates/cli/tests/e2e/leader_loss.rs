//! Losing the leader costs the other nodes' clients a pause and no error.

use std::cell::Cell;
use std::time::Duration;

use etcd_client::{Client, PutOptions};
use futures_util::future::join_all;
use rustix::process::Signal;

use crate::cluster::Cluster;
use crate::program::within_limit;

/// Overwrites one key until told to stop. Each reply must show the write before it, so a write that
/// was applied twice, or whose reply came from another write, is noticed at once.
async fn count_up(mut client: Client, key: String, progress: &Cell<u64>, is_done: &Cell<bool>) {
    let mut last = None;
    for version in 1_i64.. {
        let options = Some(PutOptions::new().with_prev_key());
        let put = client.put(key.as_str(), version.to_string(), options).await.unwrap();
        assert_eq!(put.prev_key().map(|kv| (kv.version(), kv.mod_revision())), last, "{key}");
        last = Some((version, put.header().unwrap().revision()));
        progress.set(progress.get() + 1);
        if is_done.get() {
            return;
        }
    }
}

async fn lose_the_leader_under_load(signal: Signal) {
    const WRITERS: usize = 64;
    let cluster = Cluster::start(5, "").await;
    let leader = cluster.leader().await;
    let (progress, is_done) = (Cell::new(0), Cell::new(false));
    let mut writers = Vec::new();
    for writer in 0..WRITERS {
        let client = cluster.nodes[(leader + 1 + writer % 4) % 5].connect().await;
        writers.push(count_up(client, format!("counter/{writer}"), &progress, &is_done));
    }
    let await_writes = async || {
        let goal = progress.get() + 10 * WRITERS as u64;
        while progress.get() < goal {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    let script = async {
        await_writes().await;
        cluster.nodes[leader].signal(signal);
        await_writes().await;
        is_done.set(true);
    };
    within_limit("the writes", async { tokio::join!(join_all(writers), script) }).await;
}

#[tokio::test]
async fn every_write_through_a_follower_succeeds_once_when_the_leader_is_killed() {
    lose_the_leader_under_load(Signal::KILL).await;
}

#[tokio::test]
async fn every_write_through_a_follower_succeeds_once_when_the_leader_is_frozen() {
    lose_the_leader_under_load(Signal::STOP).await;
}
