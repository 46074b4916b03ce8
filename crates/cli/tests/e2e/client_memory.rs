//! A client that holds much of a node's memory is the only one to suffer, and the node stays within its limit.

use std::time::Duration;

use bytes::Bytes;
use etcd_client::ProclaimOptions;
use futures_util::future::join_all;
use h2::client::{ResponseFuture, SendRequest};
use h2::{RecvStream, SendStream};
use prost::Message;
use rustix::process::Signal;
use tidemark_bench::attack;
use tidemark_etcd::election::LeaderRequest;
use tidemark_etcd::{Code, Status, grpc, method, pb};

use crate::cluster::Cluster;
use crate::costly::{connect, peak_bytes, raw_connection};
use crate::node::Node;
use crate::program::{eventually, within_limit};

const SMALLEST: &str = "--durability relaxed --memory-limit 256MiB --buffer-memory 256MiB";

fn assert_within_limit(node: &Node) {
    assert!(peak_bytes(node) < 256 << 20, "it took {} MiB", peak_bytes(node) >> 20);
}

/// Begins a call. Of its replies, only the first 64 KiB on its connection are ever read.
fn begin(
    connection: &mut SendRequest<Bytes>,
    path: &str,
    request: &impl Message,
) -> (ResponseFuture, SendStream<Bytes>) {
    let head = http::Request::post(format!("http://node{path}"));
    let head = head.header("content-type", grpc::CONTENT_TYPE).body(()).unwrap();
    let (response, mut body) = connection.send_request(head, false).unwrap();
    let _ = body.send_data(grpc::encode(request), true);
    (response, body)
}

/// Makes many such calls at once, and waits until each has been refused or has begun its answer.
async fn burst(
    connection: &mut SendRequest<Bytes>,
    calls: usize,
    path: &str,
    request: &impl Message,
) -> Vec<http::Response<RecvStream>> {
    let responses: Vec<_> = (0..calls).map(|_| begin(connection, path, request).0).collect();
    within_limit("the answers", join_all(responses)).await.into_iter().flatten().collect()
}

fn watch_of(key: &'static str, range_end: &'static str) -> pb::WatchRequest {
    let (key, range_end) = (key.into(), range_end.into());
    let create = pb::WatchCreateRequest { key, range_end, ..Default::default() };
    pb::WatchRequest { request_union: Some(pb::watch_request::RequestUnion::CreateRequest(create)) }
}

async fn await_gauge(node: &Node, name: &str, wanted: impl Fn(usize) -> bool) {
    let read = async || {
        let (_, metrics) = node.get("/metrics").await.unwrap();
        let value = metrics.lines().find_map(|it| it.strip_prefix(&format!("tidemark_{name} ")));
        let value = value.unwrap().parse().unwrap();
        wanted(value).then_some(()).ok_or(value)
    };
    eventually(name, read).await;
}

/// Pauses the followers until the leader has so many of the calls that `load` makes.
async fn gathered<T>(
    cluster: &Cluster,
    leader: &Node,
    calls: usize,
    load: impl Future<Output = T>,
) -> T {
    let followers = cluster.nodes.iter().filter(|node| node.name != leader.name);
    followers.clone().for_each(|node| node.signal(Signal::STOP));
    let thaw = async {
        let all = await_gauge(leader, "client_memory_bytes", |bytes| bytes >= calls * (4 << 10));
        // It may refuse some instead.
        _ = tokio::time::timeout(Duration::from_secs(2), all).await;
        followers.for_each(|node| node.signal(Signal::CONT));
    };
    tokio::join!(load, thaw).0
}

#[tokio::test]
async fn a_stalled_watcher_is_closed_and_nobody_else_notices() {
    let cluster = Cluster::start(1, SMALLEST).await;
    let node = &cluster.nodes[0];
    let (mut holder, mut waiter) = (node.connect().await, node.connect().await);
    let held = holder.lock("berth", None).await.unwrap();
    let mut watch = waiter.watch("small", None).await.unwrap();
    let waiting = tokio::spawn(async move { waiter.lock("berth", None).await });
    let mut stalled = raw_connection(node).await;
    let _unread = burst(&mut stalled, 400, method::WATCH, &watch_of("large", "")).await;
    await_gauge(node, "watchers", |count| count == 402).await;

    for _ in 0..5 {
        holder.put("large", vec![0; 1 << 20], None).await.unwrap();
    }
    await_gauge(node, "watchers", |count| count <= 2).await;
    holder.put("small", "", None).await.unwrap();
    while watch.message().await.unwrap().unwrap().events().is_empty() {}
    holder.unlock(held.key()).await.unwrap();
    waiting.await.unwrap().unwrap();
}

/// With a copy for each, this would take 30 evictions.
#[tokio::test]
async fn a_prompt_watcher_does_not_wait_for_paused_ones_of_the_same_event() {
    let cluster = Cluster::start(1, SMALLEST).await;
    let (node, mut paused, mut prompt) = (&cluster.nodes[0], Vec::new(), Vec::new());
    for number in 0..=250 {
        let mut connection = raw_connection(node).await;
        paused.extend(burst(&mut connection, 1, method::WATCH, &watch_of("large", "")).await);
        if number % 50 == 0 {
            prompt.push(node.connect().await.watch("large", None).await.unwrap());
        }
    }
    await_gauge(node, "watchers", |count| count == paused.len() + prompt.len()).await;
    let mut value = vec![0; 1 << 20];
    for _ in 0..2 {
        fastrand::fill(&mut value);
        node.connect().await.put("large", value.clone(), None).await.unwrap();
        for watch in &mut prompt {
            let event = async {
                loop {
                    if let [event] = watch.message().await.unwrap().unwrap().events() {
                        break event.clone();
                    }
                }
            };
            assert!(within_limit("the event", event).await.kv().unwrap().value() == value);
        }
    }
}

#[tokio::test]
async fn watches_beyond_the_limit_are_refused_and_take_no_room_from_calls() {
    let cluster = Cluster::start(1, SMALLEST).await;
    let (node, mut streams) = (&cluster.nodes[0], Vec::new());
    for _ in 0..40 {
        let mut connection = raw_connection(node).await;
        streams.extend(burst(&mut connection, 100, method::WATCH, &watch_of("idle", "")).await);
    }
    let refusals: Vec<_> =
        streams.iter().filter_map(|it| Status::read_from(it.headers())).collect();
    assert!((1..3000).contains(&refusals.len()), "{} were refused", refusals.len());
    assert!(refusals.iter().all(|it| it.code == Code::ResourceExhausted));
    node.connect().await.put("large", vec![0; 1 << 20], None).await.unwrap();
}

#[tokio::test]
async fn the_watchers_of_a_large_delete_refuse_no_put_and_leave_nothing_behind() {
    let cluster = Cluster::start(1, SMALLEST).await;
    let (node, client) = (&cluster.nodes[0], connect(&cluster.nodes[0]));
    attack::put_many_keys(&client, 100_000).await.unwrap();
    let mut streams = Vec::new();
    for _ in 0..100 {
        let mut connection = raw_connection(node).await;
        streams.extend(burst(&mut connection, 10, method::WATCH, &watch_of("\x01", "\0")).await);
    }
    await_gauge(node, "watchers", |count| count == 1000).await;
    attack::delete_many_keys(&client, 100_000).await.unwrap();
    let first_eviction = node.await_message("memory is short");
    let put = async {
        loop {
            let put = pb::PutRequest {
                key: "\0".into(),
                value: vec![0; 100_000].into(),
                ..Default::default()
            };
            client.put(&put).await.unwrap();
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    };
    tokio::select! {
        () = first_eviction => {}
        () = put => {}
    }
    drop(streams);
    await_gauge(node, "watchers", |count| count == 0).await;
    await_gauge(node, "client_memory_bytes", |bytes| bytes < 64 << 10).await;
}

#[tokio::test]
async fn the_value_of_a_leader_is_sent_to_no_more_callers_than_there_is_memory_for() {
    let cluster = Cluster::start(1, SMALLEST).await;
    let (node, request) = (&cluster.nodes[0], LeaderRequest { name: "e".into() });
    let mut client = node.connect().await;
    let mut won = client.campaign("e", "small", 0).await.unwrap();
    let _observers = burst(&mut raw_connection(node).await, 500, method::OBSERVE, &request).await;
    let mut reading = client.observe("e").await.unwrap();
    await_gauge(node, "watchers", |count| count == 501).await;
    let options = ProclaimOptions::new().with_leader(won.take_leader().unwrap());
    client.proclaim(vec![7; 1 << 20], Some(options)).await.unwrap();
    let _callers = burst(&mut raw_connection(node).await, 500, method::LEADER, &request).await;

    while reading.message().await.unwrap().unwrap().kv().unwrap().value().len() < 1 << 20 {}
    node.await_message("memory is short").await;
    assert_within_limit(node);
}

#[tokio::test]
async fn small_writes_whose_replies_nobody_reads_stay_within_the_memory_limit() {
    let cluster = Cluster::start(3, "--buffer-memory 2GiB --election-timeout 5s").await;
    let node = &cluster.nodes[cluster.leader().await];
    let put = |key: &'static str, bytes| pb::PutRequest {
        key: key.into(),
        value: vec![0; bytes].into(),
        ..Default::default()
    };
    connect(node).put(&put("manifest", 28_000)).await.unwrap();
    let get = pb::RangeRequest { key: "manifest".into(), ..Default::default() };
    let ops = [
        pb::request_op::Request::RequestPut(put("seen", 1)),
        pb::request_op::Request::RequestRange(get),
    ];
    let success = ops.map(|op| pb::RequestOp { request: Some(op) }).into();
    let txn = pb::TxnRequest { success, ..Default::default() };
    let mut connection = raw_connection(node).await;
    let writes = burst(&mut connection, 12_000, method::TXN, &txn);
    let unread = gathered(&cluster, node, 12_000, writes).await;
    let answered = unread.iter().filter(|it| Status::read_from(it.headers()).is_none()).count();
    assert!(answered * 28_000 < 256 << 20, "{answered} replies are more than an eighth");
}

#[tokio::test]
async fn a_burst_of_reads_of_a_recent_value_stays_within_the_memory_limit() {
    let cluster = Cluster::start(3, &format!("{SMALLEST} --election-timeout 5s")).await;
    let leader = &cluster.nodes[cluster.leader().await];
    leader.connect().await.put("manifest", vec![0; 120_000], None).await.unwrap();
    let get = pb::RangeRequest { key: "manifest".into(), ..Default::default() };
    let read = async |_| burst(&mut raw_connection(leader).await, 400, method::RANGE, &get).await;
    gathered(&cluster, leader, 4000, join_all((0..10).map(read))).await;
    assert_within_limit(leader);
}

#[tokio::test]
async fn the_scans_of_an_election_end_when_their_callers_hang_up() {
    assert_abandoned_scans_end(method::LEADER).await;
}

#[tokio::test]
async fn the_scans_of_a_lock_end_when_their_callers_hang_up() {
    assert_abandoned_scans_end(method::LOCK).await;
}

/// The requests of both methods begin with the name.
async fn assert_abandoned_scans_end(path: &'static str) {
    let cluster = Cluster::start(1, SMALLEST).await;
    let (node, mut client) = (&cluster.nodes[0], cluster.nodes[0].connect().await);
    for first in (0..300_000).step_by(125) {
        let puts =
            (first..first + 125).map(|it| etcd_client::TxnOp::put(format!("e/{it}"), "", None));
        client.txn(etcd_client::Txn::new().and_then(puts.collect::<Vec<_>>())).await.unwrap();
    }
    let impatient = connect(node).with_timeout(Duration::from_secs(1));
    let request = grpc::encode(&LeaderRequest { name: "e".into() });
    join_all((0..2000).map(|_| impatient.call_framed(path, request.clone()))).await;
    drop(impatient);
    // All those scans would take minutes.
    await_gauge(node, "client_memory_bytes", |bytes| bytes < 64 << 10).await;
}
