//! `Compact` ends the history that watches can reach, with the answers that etcd gives.

use std::time::Duration;

use tidemark_cluster::{ClusterSpec, System};
use tidemark_etcd::pb::watch_request::RequestUnion;
use tidemark_etcd::{Answers, CallError, Client, method, pb};

use crate::cluster::Cluster;
use crate::node::Node;
use crate::program::{TIME_LIMIT, assert_says, command, etcdctl, eventually, run};

fn client_of(address: &str) -> Client {
    Client::new(address).with_timeout(TIME_LIMIT)
}

async fn put(client: &Client) -> i64 {
    let put = pb::PutRequest { key: "key".into(), ..Default::default() };
    eventually("a put", async || client.put(&put).await).await.header.unwrap().revision
}

async fn compact(client: &Client, revision: i64) -> Result<(), CallError> {
    client.call(method::COMPACT, &pb::CompactionRequest { revision, physical: true }).await
}

/// The next response, without its header.
async fn next(watch: &mut Answers) -> pb::WatchResponse {
    pb::WatchResponse { header: None, ..watch.next().await.unwrap().unwrap() }
}

async fn watch(client: &Client, start_revision: i64) -> Answers {
    let create = pb::WatchCreateRequest { key: "key".into(), start_revision, ..Default::default() };
    let request = pb::WatchRequest { request_union: Some(RequestUnion::CreateRequest(create)) };
    let mut watch = client.stream(method::WATCH, &request).await.unwrap();
    assert_eq!(next(&mut watch).await, pb::WatchResponse { created: true, ..Default::default() });
    watch
}

fn compacted(compact_revision: i64) -> pb::WatchResponse {
    pb::WatchResponse { canceled: true, compact_revision, ..Default::default() }
}

async fn next_revision(watch: &mut Answers) -> i64 {
    next(watch).await.events[0].kv.as_ref().unwrap().mod_revision
}

/// Returns the errors of a compaction that is repeated, one that is too old, and one that is too new.
async fn compact_under_a_watch(client: &Client) -> [CallError; 3] {
    let (first, second) = (put(client).await, put(client).await);
    compact(client, second).await.unwrap();
    assert_eq!(next(&mut watch(client, first).await).await, compacted(second));
    let mut open = watch(client, second).await;
    assert_eq!(next_revision(&mut open).await, second);
    for _ in 0..20 {
        let revision = put(client).await;
        compact(client, revision).await.unwrap();
        assert_eq!(next(&mut watch(client, revision - 1).await).await, compacted(revision));
        assert_eq!(next_revision(&mut open).await, revision);
    }
    let refusal = async |revision| compact(client, revision).await.unwrap_err();
    [refusal(second).await, refusal(first).await, refusal(i64::MAX).await]
}

#[tokio::test]
async fn compactions_and_watches_get_the_answers_that_etcd_gives() {
    let dir = tempfile::tempdir().unwrap();
    let spec = ClusterSpec { nodes: 1, ..ClusterSpec::new(System::Etcd, dir.path()) };
    let mut etcd = tidemark_cluster::Cluster::new(spec).unwrap();
    etcd.start_new().unwrap();
    let expected = compact_under_a_watch(&client_of(&etcd.nodes()[0].client)).await;
    let cluster = Cluster::start(3, "").await;
    for node in &cluster.nodes {
        assert_eq!(compact_under_a_watch(&client_of(&node.client)).await, expected);
    }
}

#[tokio::test]
async fn a_distant_node_serves_no_watch_from_before_an_acknowledged_compaction() {
    let (cluster, network) = Cluster::start_on_links("--election-timeout 5s").await;
    let distant = cluster.follower().await;
    let [near, far] =
        [cluster.leader().await, distant].map(|it| client_of(&cluster.nodes[it].client));
    let (first, second) = (put(&far).await, put(&far).await);
    network.change_links_to(distant, |link| link.delay = Duration::from_millis(500));
    compact(&near, second).await.unwrap();
    assert_eq!(next(&mut watch(&far, first).await).await, compacted(second));
}

async fn await_compaction(node: &Node, start: i64, at_least: i64) {
    let client = client_of(&node.client);
    eventually("a compaction", async || {
        let response = next(&mut watch(&client, start).await).await;
        if response.canceled && response.compact_revision >= at_least {
            Ok(())
        } else {
            Err(response)
        }
    })
    .await;
}

#[tokio::test]
async fn a_compaction_holds_on_every_member_after_a_restart_and_on_a_new_disk() {
    let mut cluster = Cluster::start(3, "").await;
    let client = client_of(&cluster.nodes[0].client);
    let (first, second) = (put(&client).await, put(&client).await);
    let said = etcdctl(&cluster.endpoints(), &format!("compaction {second}")).await.unwrap();
    assert_says(&said, "compacted revision");
    cluster.nodes.iter_mut().for_each(Node::kill);
    cluster.nodes[2].wipe();
    cluster.start_all().await;
    for node in &cluster.nodes {
        await_compaction(node, first, second).await;
    }
}

#[tokio::test]
async fn history_is_compacted_unasked_once_it_is_older_than_the_retention() {
    let cluster = Cluster::start(3, "--auto-compaction-retention 1s").await;
    let client = client_of(&cluster.nodes[0].client);
    let (first, second) = (put(&client).await, put(&client).await);
    for node in &cluster.nodes {
        await_compaction(node, first, second).await;
    }
}

/// The other tests of space shorten the history. This one leaves it at its default.
#[tokio::test]
async fn the_default_history_takes_no_more_than_was_written_and_a_compaction_gives_that_back() {
    const WRITTEN_MB: u64 = 400;
    const REST_MB: u64 = 200;
    let cluster = Cluster::start(1, "").await;
    let (node, mut revision) = (&cluster.nodes[0], 0);
    let client = client_of(&node.client);
    for number in 0..4 * WRITTEN_MB {
        let (key, value) =
            (format!("key/{}", number % 2).into(), vec![number as u8; 250_000].into());
        let put = pb::PutRequest { key, value, ..Default::default() };
        revision =
            eventually("a put", async || client.put(&put).await).await.header.unwrap().revision;
    }
    let uses_less_than = async |limit_mb: u64| {
        let said = run(command("du", "-s -B 1000000").arg(&node.data_dir), "").await?;
        let used_mb: u64 = said.split_whitespace().next().unwrap().parse().unwrap();
        if used_mb < limit_mb { Ok(()) } else { Err(said) }
    };
    eventually("a bounded history", async || uses_less_than(WRITTEN_MB + REST_MB).await).await;
    compact(&client, revision).await.unwrap();
    eventually("the space", async || uses_less_than(REST_MB).await).await;
}
