//! A request that costs much harms only its sender, and ends when its sender has gone.

use std::time::Duration;

use etcd_client::KeyValue;
use futures_util::future::join_all;
use rustix::process::Signal;
use tidemark_bench::attack::{self, LARGE_VALUE_BYTES, LARGE_VALUES};
use tidemark_etcd::pb::response_op::Response;
use tidemark_etcd::{CallError, Client, Code, Status, grpc, method, pb};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use crate::cluster::Cluster;
use crate::node::Node;
use crate::program::{TIME_LIMIT, assert_says, within_limit};

pub fn connect(node: &Node) -> Client {
    Client::new(&node.client).with_timeout(TIME_LIMIT)
}

/// Returns a cluster of three, a client at a follower, and the current term.
async fn cluster(flags: &str) -> (Cluster, Client, u64) {
    let cluster = Cluster::start(3, &format!("--durability relaxed {flags}")).await;
    let follower = &cluster.nodes[cluster.follower().await];
    // A follower shows a term only once it has saved it, which the leader did before it led.
    let term = cluster.nodes[cluster.leader().await].status().await.term;
    let client = connect(follower);
    (cluster, client, term)
}

async fn assert_undisturbed(cluster: &mut Cluster, term: u64) {
    cluster.write(3, 10).await;
    cluster.assert_nothing_is_lost().await;
    for node in &cluster.nodes {
        assert_eq!(node.status().await.term, term, "there was an election");
        let messages = node.messages();
        assert!(!messages.contains("refused a peer") && !messages.contains("does not keep up"));
    }
}

pub fn peak_bytes(node: &Node) -> usize {
    let status = std::fs::read_to_string(format!("/proc/{}/status", node.pid())).unwrap();
    let peak = status.split("VmHWM:").nth(1).unwrap().split_whitespace().next().unwrap();
    peak.parse::<usize>().unwrap() << 10
}

#[tokio::test]
async fn a_write_that_sorts_large_values_deposes_nobody() {
    let (mut cluster, client, term) = cluster("").await;
    attack::put_large_values(&client).await.unwrap();
    let leader = connect(&cluster.nodes[cluster.leader().await]);
    let (leader, sort) =
        (leader.with_timeout(Duration::from_hours(1)), attack::sort_large_values(1500));
    assert!(cluster.within_limit_of_cpu("the sort", leader.txn(&sort)).await.unwrap().succeeded);
    assert_undisturbed(&mut cluster, term).await;
}

#[tokio::test]
async fn large_deletes_depose_nobody_and_only_one_of_them_finds_the_keys() {
    let (mut cluster, client, term) = cluster("--memory-limit 2GiB").await;
    attack::put_many_keys(&client, 100_000).await.unwrap();
    let delete = attack::delete_all_keys(1);
    let mut counts = Vec::new();
    for outcome in join_all((0..64).map(|_| client.txn(&delete))).await {
        let response = outcome.unwrap().responses.remove(0).response;
        let Some(Response::ResponseDeleteRange(reply)) = response else { panic!("{response:?}") };
        counts.extend((reply.deleted > 0).then_some(reply.deleted));
    }
    assert_eq!(counts, [100_000]);
    assert_eq!(attack::delete_many_keys(&client, 100_000).await.unwrap(), 0);
    attack::put_many_keys(&client, 100_000).await.unwrap();
    assert_eq!(attack::delete_many_keys(&client, 100_000).await.unwrap(), 100_000);
    assert_undisturbed(&mut cluster, term).await;
}

/// Scans of so many keys, repeated as often as one request may, read half a billion rows. That takes minutes.
const ENDLESS: (usize, usize) = (200_000, 2700);

/// Its range begins with tombstones. Keys follow them, since a compaction may drop the tombstones at any time.
#[tokio::test]
async fn a_scan_over_tombstones_holds_up_no_write_and_ends_with_its_caller() {
    let (mut cluster, client, _) = cluster("").await;
    attack::put_many_keys(&client, 40_000 + ENDLESS.0).await.unwrap();
    attack::delete_many_keys(&client, 40_000).await.unwrap();
    let term = cluster.nodes[cluster.leader().await].status().await.term;
    let scan = |times| attack::writing(attack::compare_all_keys(times));
    let (endless, other) = (scan(ENDLESS.1), connect(&cluster.nodes[0]));

    // This is twice what the leader's overlay holds.
    let others_write = async {
        sleep(Duration::from_millis(200)).await;
        for _ in 0..40 {
            other.txn(&attack::plain_put(100_000)).await.unwrap();
        }
    };
    tokio::select! {
        () = others_write => {}
        outcome = client.txn(&endless) => panic!("the other writes waited for {:?}", outcome.map(drop)),
    }

    // The leader has one thread for costly writes, which each cancelled call must give up.
    within_limit("costly writes after cancelled ones", async {
        for _ in 0..10 {
            timeout(Duration::from_millis(100), client.txn(&endless)).await.unwrap_err();
            other.txn(&scan(1)).await.unwrap();
        }
        // These may end early.
        drop(timeout(Duration::from_millis(100), client.txn(&attack::delete_all_keys(2700))).await);
        other.txn(&attack::delete_all_keys(1)).await.unwrap();
    })
    .await;
    assert_undisturbed(&mut cluster, term).await;
}

#[tokio::test]
async fn a_reply_that_a_follower_could_not_decode_breaks_no_link() {
    let (mut cluster, client, term) = cluster("").await;
    for _ in 0..20 {
        client.call_framed(method::TXN, grpc::encode(&attack::deeply_nested())).await.unwrap();
    }
    assert_undisturbed(&mut cluster, term).await;
}

#[tokio::test]
async fn small_writes_with_large_replies_stay_within_the_memory_limit() {
    let (mut cluster, client, term) = cluster("--memory-limit 512MiB").await;
    attack::put_large_values(&client).await.unwrap();
    let request = attack::return_large_values();

    let reply = client.txn(&request).await.unwrap();
    let Some(Response::ResponseRange(range)) = &reply.responses[0].response else { panic!() };
    assert_eq!(range.kvs.len(), LARGE_VALUES);
    assert!(range.kvs.iter().all(|kv| kv.value[..LARGE_VALUE_BYTES - 1].iter().all(|&it| it == 7)));

    // Nobody reads these replies. Each call is answered with the start of one, or is refused.
    for node in &cluster.nodes {
        let mut streams = raw_connection(node).await;
        let calls = (0..100).map(|_| raw_call(&mut streams, &request, None));
        let unread = within_limit("the answers", join_all(calls.collect::<Vec<_>>())).await;
        for status in
            unread.iter().filter_map(|it| Status::read_from(it.as_ref().unwrap().headers()))
        {
            assert_says(&status.message, "not applied");
        }
    }
    for node in &cluster.nodes {
        assert!(peak_bytes(node) < 512 << 20, "{} held {} bytes", node.name, peak_bytes(node));
    }
    assert_undisturbed(&mut cluster, term).await;
}

#[tokio::test]
async fn reads_end_when_their_caller_hangs_up_or_their_deadline_passes() {
    let cluster = Cluster::start(1, "--durability relaxed").await;
    let (node, client) = (&cluster.nodes[0], connect(&cluster.nodes[0]));
    attack::put_many_keys(&client, ENDLESS.0).await.unwrap();
    let endless = attack::compare_all_keys(ENDLESS.1);

    let impatient = connect(node).with_timeout(Duration::from_millis(500));
    for outcome in join_all((0..30).map(|_| impatient.txn(&endless))).await {
        assert!(matches!(outcome, Err(CallError::NoAnswer(_))), "{outcome:?}");
    }
    // These may end early.
    let counts = attack::count_all_keys(ENDLESS.1);
    drop(join_all((0..30).map(|_| impatient.txn(&counts))).await);
    // The node has one thread for long reads, so this is answered only after the others.
    client.txn(&attack::compare_all_keys(1)).await.unwrap();

    let mut streams = raw_connection(node).await;
    let calls: Vec<_> = (0..30).map(|_| raw_call(&mut streams, &endless, Some("200m"))).collect();
    for response in within_limit("the deadlines", join_all(calls)).await {
        let status = Status::read_from(response.unwrap().headers()).unwrap();
        assert_eq!(status.code, Code::Unavailable);
        assert_says(&status.message, "deadline");
    }
    client.txn(&attack::compare_all_keys(1)).await.unwrap();
}

#[tokio::test]
async fn a_connection_that_floods_a_node_leaves_room_for_another() {
    let (cluster, _, _) = cluster("--memory-limit 2GiB --election-timeout 5s").await;
    let leader = &cluster.nodes[cluster.leader().await];
    let (greedy, modest, put) = (connect(leader), connect(leader), attack::plain_put(1));
    // With the followers frozen no write ends, so the flood takes all the room that it is given.
    let followers = cluster.nodes.iter().filter(|node| node.name != leader.name);
    followers.clone().for_each(|node| node.signal(Signal::STOP));
    let flood = join_all((0..5000).map(|_| greedy.txn(&put)));
    let modest_write = async {
        sleep(Duration::from_secs(1)).await;
        modest.txn(&put).await
    };
    let thaw = async {
        sleep(Duration::from_millis(1500)).await;
        followers.for_each(|node| node.signal(Signal::CONT));
    };
    tokio::join!(flood, modest_write, thaw).1.unwrap();
}

pub async fn raw_connection(node: &Node) -> h2::client::SendRequest<bytes::Bytes> {
    let socket = TcpStream::connect(&node.client).await.unwrap();
    // Otherwise h2 hangs up once many small replies are unread.
    let handshake = h2::client::Builder::new().data_frame_budget(usize::MAX).handshake(socket);
    let (streams, connection) = handshake.await.unwrap();
    tokio::spawn(connection);
    streams
}

/// Sends a transaction. Unlike a client library, this neither reads the reply nor gives up.
fn raw_call(
    streams: &mut h2::client::SendRequest<bytes::Bytes>,
    request: &pb::TxnRequest,
    grpc_timeout: Option<&str>,
) -> h2::client::ResponseFuture {
    let mut head = http::Request::post(format!("http://node{}", method::TXN))
        .header("content-type", grpc::CONTENT_TYPE);
    if let Some(grpc_timeout) = grpc_timeout {
        head = head.header("grpc-timeout", grpc_timeout);
    }
    let (response, mut body) = streams.send_request(head.body(()).unwrap(), false).unwrap();
    body.send_data(grpc::encode(request), true).unwrap();
    response
}

#[tokio::test]
async fn a_range_larger_than_the_memory_limit_is_sent_whole_at_one_revision_beside_writes() {
    const KEYS: usize = 300;
    let mut cluster = Cluster::start(1, "--durability relaxed --memory-limit 256MiB").await;
    let client = connect(&cluster.nodes[0]);
    // The small values make the node expect too little of the next piece.
    cluster.write(100, 10).await;
    cluster.write(KEYS - 100, 1400 << 10).await;
    let node = &cluster.nodes[0];
    let mut reader = node.connect().await.kv_client().max_decoding_message_size(usize::MAX);
    let newest = cluster.acknowledged.values().last().unwrap().0;
    let add_keys = async {
        for number in 0.. {
            let key = format!("key/new/{number}").into();
            client.put(&pb::PutRequest { key, ..Default::default() }).await.unwrap();
        }
    };
    let read = async {
        for (limit, revision) in [(0, 0), (150, 0), (1000, newest - 1)] {
            let options = etcd_client::GetOptions::new()
                .with_prefix()
                .with_limit(limit)
                .with_revision(revision);
            let whole = reader.get("key/", Some(options.clone())).await.unwrap();
            let shown = if revision > 0 { revision } else { whole.header().unwrap().revision() };
            let keys = reader
                .get("key/", Some(options.with_revision(shown).with_keys_only()))
                .await
                .unwrap();
            assert_eq!((whole.count(), whole.more()), (keys.count(), keys.more()));
            assert!(whole.kvs().iter().map(KeyValue::key).eq(keys.kvs().iter().map(KeyValue::key)));
            let values = cluster.acknowledged.values().map(|(_, value)| value);
            assert!(
                whole.kvs().len() >= 150
                    && whole.kvs().iter().zip(values).all(|(kv, value)| kv.value() == value)
            );
        }
    };
    tokio::select! {
        () = add_keys => {}
        () = read => {}
    }
    assert!(peak_bytes(node) < 256 << 20, "{} bytes", peak_bytes(node));
}

#[tokio::test]
async fn keys_of_16_kibibytes_stay_within_the_memory_limit() {
    const KEYS: usize = 24_000;
    let mut cluster = Cluster::start(1, "--durability relaxed --memory-limit 256MiB").await;
    let shared: Vec<u8> = std::iter::repeat_with(|| fastrand::u8(1..255)).take(16_376).collect();
    let key = |number: usize| [&shared[..], &(number * 7919 % KEYS).to_be_bytes()].concat();
    let mut client = cluster.nodes[0].connect().await;
    for first in (0..KEYS).step_by(20) {
        let puts = (first..first + 20).map(|it| etcd_client::TxnOp::put(key(it), "sold", None));
        client.txn(etcd_client::Txn::new().and_then(puts.collect::<Vec<_>>())).await.unwrap();
    }
    let before_restart = peak_bytes(&cluster.nodes[0]);
    cluster.nodes[0].kill();
    cluster.start_all().await;
    let mut client = cluster.nodes[0].connect().await;
    for number in (0..KEYS).step_by(97) {
        assert_eq!(client.get(key(number), None).await.unwrap().kvs()[0].value(), b"sold");
    }
    let all = etcd_client::DeleteOptions::new().with_prefix();
    assert_eq!(client.delete(shared.clone(), Some(all)).await.unwrap().deleted() as usize, KEYS);
    let peaks = [before_restart, peak_bytes(&cluster.nodes[0])].map(|bytes| bytes >> 20);
    println!("{peaks:?} MiB");
    assert!(peaks.iter().all(|peak| *peak <= 256), "{peaks:?} MiB");
}
