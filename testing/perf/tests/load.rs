//! The benchmark's checks, against real servers that we did not write: they pass a cluster that is
//! right, and fail one that is wrong.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use tempfile::TempDir;
use tidemark_bench::{Load, Plan};
use tidemark_cluster::{Cluster, ClusterSpec, System};
use tidemark_etcd::{Client, pb};
use tidemark_harness::runtime::runtime;

fn etcd(nodes: usize) -> (Cluster, TempDir) {
    let dir = TempDir::new().unwrap();
    let mut cluster =
        Cluster::new(ClusterSpec { nodes, ..ClusterSpec::new(System::Etcd, dir.path()) }).unwrap();
    cluster.start_all().unwrap();
    let (began, read) =
        (Instant::now(), pb::RangeRequest { key: "k".into(), ..Default::default() });
    for client in cluster.endpoints().iter().map(|endpoint| Client::new(endpoint)) {
        while let Err(error) = runtime().block_on(client.range(&read)) {
            assert!(began.elapsed() < Duration::from_mins(1), "{error}");
            std::thread::sleep(Duration::from_millis(50));
        }
    }
    (cluster, dir)
}

/// The load lasts until it is stopped. One of fixed length can pass while etcd waits for a busy disk.
fn start(endpoints: &[String], flags: &str) -> Load {
    let flags = format!("--endpoints {} --rate 500 --seconds 300 {flags}", endpoints.join(","));
    Load::start(&Plan::from_flags(&flags).unwrap()).unwrap()
}

/// Waits until so many more writes have been acknowledged.
fn await_writes(load: &Load, count: u32) {
    let (began, mut by_second) = (load.elapsed(), BTreeMap::new());
    while by_second.values().sum::<f64>() < count.into() {
        assert!(load.elapsed() < began + Duration::from_mins(2), "too few writes: {by_second:?}");
        std::thread::sleep(Duration::from_millis(50));
        if let Some(second) = load.last_second().filter(|it| it.at_s >= began.as_secs_f64()) {
            by_second.insert(second.at_s as u64, second.acknowledged_per_second);
        }
    }
}

#[test]
fn every_kind_of_traffic_passes_on_a_cluster_that_loses_a_node() {
    let (mut cluster, _dir) = etcd(3);
    let load = start(
        &cluster.endpoints(),
        "--scans 0.2 --contention 0.5 --big 0.01 --burst 3 --cold-keys 200 --preload 200",
    );
    await_writes(&load, 500);
    cluster.kill(0);
    await_writes(&load, 500);
    load.stop();
    let report = load.finish().unwrap();
    report.ensure_correct().unwrap();
    assert!(report.read_back > 200, "{report}");
}

#[test]
fn split_brain_is_caught() {
    let halves = [etcd(1), etcd(1)];
    let endpoints = halves.each_ref().map(|(half, _)| half.endpoints().remove(0));
    let load = start(&endpoints, "--read-back 0");
    await_writes(&load, 1000);
    load.stop();
    let report = load.finish().unwrap();
    assert!(report.wrong_answers > 0, "{report}");
}

#[test]
fn keys_lost_after_their_acknowledgement_are_caught_by_the_read_back() {
    let (cluster, _dir) = etcd(1);
    let endpoints = cluster.endpoints();
    let load = start(&endpoints, "--reads 0 --contention 0");
    await_writes(&load, 1000);
    load.stop();
    let a_sixteenth = pb::DeleteRangeRequest {
        key: "bench/0".into(),
        range_end: "bench/1".into(),
        prev_kv: false,
    };
    runtime().block_on(Client::new(&endpoints[0]).delete_range(&a_sixteenth)).unwrap();
    let error = load.finish().unwrap().ensure_correct().unwrap_err().to_string();
    assert!(error.contains("KeyLost"), "{error}");
}
