//! A stored cluster and its backup with users, leases, history, a compaction, and a large delete that is not swept.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;

use etcd_client::{
    Client, ConnectOptions, DeleteOptions, EventType, GetOptions, LeaseGrantOptions,
    LeaseTimeToLiveOptions, PutOptions, Txn, TxnOp, WatchOptions,
};
use tidemark_kv::Effects;
use tidemark_log::{Log, RealDisk};

use super::{plan_at_stored_addresses, store, unpack};
use crate::cluster::Cluster;
use crate::node::Node;
use crate::program::{assert_says, command, etcdctl, eventually, repository, run, within_limit};

const LEASE: i64 = 77;
const TTL_SECONDS: i64 = 1_000_000;
/// One entry cannot list so many such keys.
const DELETED: usize = 3000;

fn deleted_key(number: usize) -> String {
    format!("voyage/{number:04}/{}", "x".repeat(1000))
}

pub fn archive(name: &str) -> PathBuf {
    repository(&format!("crates/cli/tests/stored/{name}-features.tar.gz"))
}

async fn as_root(node: &Node) -> Client {
    let options = || Some(ConnectOptions::new().with_user("root", "secret"));
    eventually("a login", async || Client::connect([&node.client], options()).await).await
}

/// Has `program` write the sample. Its `record` has the revisions of the three fares, and of the delete.
pub async fn write_sample(program: &Path, name: &str) {
    let (_lock, mut cluster) = plan_at_stored_addresses();
    cluster.nodes.iter_mut().for_each(|node| node.start_with(Command::new(program)));
    cluster.start_new("").await;
    let leader = cluster.leader().await;
    cluster.nodes.swap(0, leader);
    let leader = &cluster.nodes[0];
    for arguments in [
        "user add root:secret",
        "user add sales:secret",
        "role add reader",
        "role grant-permission reader read fare",
        "user grant-role sales reader",
        "auth enable",
    ] {
        etcdctl(&leader.client, arguments).await.unwrap();
    }
    let (mut client, mut record) = (as_root(leader).await, Vec::new());
    client.lease_grant(TTL_SECONDS, Some(LeaseGrantOptions::new().with_id(LEASE))).await.unwrap();
    client.put("hold", "ada", Some(PutOptions::new().with_lease(LEASE))).await.unwrap();
    for fare in ["1", "2", "3"] {
        let put = client.put("fare", fare.repeat(200), None).await.unwrap();
        record.push(put.header().unwrap().revision());
    }
    client.compact(record[1], None).await.unwrap();
    for first in (0..DELETED).step_by(100) {
        let puts = (first..first + 100).map(|it| TxnOp::put(deleted_key(it), "booked", None));
        client.txn(Txn::new().and_then(puts.collect::<Vec<_>>())).await.unwrap();
    }
    let delete = client.delete("voyage/", Some(DeleteOptions::new().with_prefix())).await.unwrap();
    record.push(delete.header().unwrap().revision());

    // Without a majority the sweep stands still. The leader's state has the delete, and the others only their logs.
    cluster.nodes[1..].iter_mut().for_each(Node::kill);
    let leader = &mut cluster.nodes[0];
    let arguments =
        format!("backup --local --user root:secret --endpoints {} backup", leader.client);
    run(command(program, &arguments).current_dir(&cluster.dir), "").await.unwrap();
    leader.stop().await;
    fs::write(cluster.dir.path().join("record"), serde_json::to_vec(&record).unwrap()).unwrap();
    assert_is_unswept(&cluster, record[3]);
    store(&cluster, &archive(name)).await;
}

fn assert_is_unswept(cluster: &Cluster, deleted_at: i64) {
    for node in &cluster.nodes {
        let log = Log::inspect(Arc::new(RealDisk), &node.data_dir.join("log")).unwrap();
        let later = log.entries().flatten().filter(|it| it.index.0 >= deleted_at.cast_unsigned());
        let swept = later.flat_map(|entry| Effects::of(&entry).on_keys()).count();
        assert!(swept < DELETED / 2, "{} has swept {swept} keys", node.name);
    }
}

async fn count_at(client: &mut Client, revision: i64) -> usize {
    let options = GetOptions::new().with_prefix().with_count_only().with_revision(revision);
    let get = async || client.get("voyage/", Some(options.clone())).await;
    eventually("a count", get).await.count() as usize
}

async fn assert_has_the_present(node: &Node) {
    let as_sales =
        async |key| etcdctl(&node.client, &format!("--user sales:secret get {key}")).await;
    assert_says(&eventually("the fare", async || as_sales("fare").await).await, &"3".repeat(200));
    assert_says(&as_sales("hold").await.unwrap_err(), "permission denied");

    let mut client = as_root(node).await;
    assert_eq!(count_at(&mut client, 0).await, 0);
    let with_keys = || Some(LeaseTimeToLiveOptions::new().with_keys());
    let lease =
        eventually("the lease", async || client.lease_time_to_live(LEASE, with_keys()).await).await;
    assert_eq!((lease.granted_ttl(), lease.keys()), (TTL_SECONDS, &[b"hold".to_vec()][..]));
    assert!((TTL_SECONDS / 2..=TTL_SECONDS).contains(&lease.ttl()), "{lease:?}");
    client.lease_revoke(LEASE).await.unwrap();
    assert_eq!(client.get("hold", None).await.unwrap().count(), 0);
}

#[tokio::test]
async fn stored_users_leases_history_and_an_unswept_delete_serve_and_restore() {
    for name in ["cluster-5", "cluster-6", "cluster-7"] {
        Box::pin(assert_serves_and_restores(name)).await;
    }
}

async fn assert_serves_and_restores(name: &str) {
    let (_lock, mut cluster) = unpack(&archive(name)).await;
    let record = fs::read(cluster.dir.path().join("record")).unwrap();
    let [compacted, kept, _, deleted_at]: [i64; 4] = serde_json::from_slice(&record).unwrap();
    assert_is_unswept(&cluster, deleted_at);
    cluster.start_all().await;
    for node in &cluster.nodes {
        let mut client = as_root(node).await;
        assert_eq!(count_at(&mut client, deleted_at - 1).await, DELETED);
        assert_eq!(count_at(&mut client, deleted_at).await, 0);
        let at = |revision| Some(GetOptions::new().with_revision(revision));
        let fare = eventually("an old fare", async || client.get("fare", at(kept)).await).await;
        assert_eq!(fare.kvs()[0].value(), "2".repeat(200).as_bytes());
        assert_says(&client.get("fare", at(compacted)).await.unwrap_err().to_string(), "compacted");

        let options = WatchOptions::new().with_start_revision(deleted_at).with_prev_key();
        let mut watch = client.watch(deleted_key(DELETED - 1), Some(options)).await.unwrap();
        let mut next = async || within_limit("an event", watch.message()).await.unwrap().unwrap();
        assert!(next().await.created());
        let event = next().await.events()[0].clone();
        assert_eq!(event.event_type(), EventType::Delete);
        assert_eq!(event.kv().unwrap().mod_revision(), deleted_at);
        assert_eq!(event.prev_kv().unwrap().value(), b"booked");
    }
    assert_has_the_present(&cluster.nodes[0]).await;

    let mut restored = Cluster::plan(1, "127.0.0.1", "");
    restored.nodes[0].restore(&cluster.dir.path().join("backup")).await.unwrap();
    restored.start_new("").await;
    let release =
        format!("release-spans --confirm --user root:secret --endpoints {}", restored.endpoints());
    eventually("the release", async || crate::program::tidemark(&release).await).await;
    assert_has_the_present(&restored.nodes[0]).await;
}
