//! The benchmark's checks, against real servers that we did not write: they pass a cluster that is
//! right, and fail one that is wrong.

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

fn start(endpoints: &[String], flags: &str) -> Load {
    let flags = format!("--endpoints {} --rate 500 --seconds 2 {flags}", endpoints.join(","));
    Load::start(&Plan::from_flags(&flags).unwrap()).unwrap()
}

#[test]
fn every_kind_of_traffic_passes_on_a_cluster_that_loses_a_node() {
    let (mut cluster, _dir) = etcd(3);
    let load = start(
        &cluster.endpoints(),
        "--scans 0.2 --contention 0.5 --big 0.01 --burst 3 --cold-keys 200 --preload 200",
    );
    std::thread::sleep(Duration::from_secs(1));
    cluster.kill(0);
    let report = load.finish().unwrap();
    report.ensure_correct().unwrap();
    assert!(report.read_back > 200, "{report}");
}

#[test]
fn split_brain_is_caught() {
    let halves = [etcd(1), etcd(1)];
    let endpoints = halves.each_ref().map(|(half, _)| half.endpoints().remove(0));
    let report = start(&endpoints, "--read-back 0").finish().unwrap();
    assert!(report.wrong_answers > 0, "{report}");
}

#[test]
fn keys_lost_after_their_acknowledgement_are_caught_by_the_read_back() {
    let (cluster, _dir) = etcd(1);
    let endpoints = cluster.endpoints();
    let load = start(&endpoints, "--reads 0 --contention 0");
    std::thread::sleep(Duration::from_secs(2));
    let a_sixteenth = pb::DeleteRangeRequest {
        key: "bench/0".into(),
        range_end: "bench/1".into(),
        prev_kv: false,
    };
    runtime().block_on(Client::new(&endpoints[0]).delete_range(&a_sixteenth)).unwrap();
    let error = load.finish().unwrap().ensure_correct().unwrap_err().to_string();
    assert!(error.contains("KeyLost"), "{error}");
}
