//! Bad input gets a clear error, and the node goes on.

use std::time::Duration;

use bytes::Bytes;
use etcd_client::{GetOptions, SortOrder, SortTarget, Txn, TxnOp};
use fastrand::Rng;
use prost::Message;
use tidemark_cluster::NodeSpec;
use tidemark_etcd::pb::request_op::Request as Op;
use tidemark_etcd::{CallError, Client, Code, grpc, method, pb};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::cluster::Cluster;
use crate::node::Node;
use crate::program::{TIME_LIMIT, assert_says, eventually, tidemark};

fn seeded() -> Rng {
    let seed = std::env::var("SEED").map_or_else(|_| fastrand::u64(..), |it| it.parse().unwrap());
    println!("SEED={seed}");
    Rng::with_seed(seed)
}

fn noise(rng: &mut Rng, bytes: usize) -> Vec<u8> {
    std::iter::repeat_with(|| rng.u8(..)).take(bytes).collect()
}

pub const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0";

pub fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    let length = (payload.len() as u32).to_be_bytes();
    [&length[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
}

/// POST, http, a literal path and gRPC's content type, in HPACK.
pub fn headers(path: &str) -> Vec<u8> {
    [&[0x83, 0x86, 4, path.len() as u8], path.as_bytes(), b"\x0f\x10\x10application/grpc"].concat()
}

fn assert_within_memory_limit(node: &Node) {
    let status = std::fs::read_to_string(format!("/proc/{}/status", node.pid())).unwrap();
    let peak = status.split("VmHWM:").nth(1).unwrap().split_whitespace().next().unwrap();
    assert!(peak.parse::<u64>().unwrap() < 128 << 10, "{peak} KiB is over --buffer-memory");
}

async fn assert_goes_on(cluster: &mut Cluster) {
    cluster.write(3, 10).await;
    cluster.assert_nothing_is_lost().await;
    for node in &cluster.nodes {
        assert!(!node.messages().contains("panicked"), "{}", node.messages());
    }
}

#[tokio::test]
async fn a_request_may_have_one_and_a_half_mebibytes_and_no_more() {
    let mut cluster = Cluster::start(3, "--segment-size 2MiB").await;
    cluster.write(3, (3 << 19) - 20).await;
    let mut client = cluster.nodes[cluster.follower().await].connect().await;
    for value_bytes in [3 << 19, 20 << 20] {
        let error = client.put("large", vec![0; value_bytes], None).await.unwrap_err();
        assert_says(&error.to_string(), "request is too large");
    }
    let many: Vec<_> = (0..129).map(|key| TxnOp::put(key.to_string(), "", None)).collect();
    let error = client.txn(Txn::new().and_then(many)).await.unwrap_err();
    assert_says(&error.to_string(), "too many operations");
    assert_goes_on(&mut cluster).await;
}

#[tokio::test]
async fn a_range_too_large_to_sort_says_to_set_a_limit() {
    let mut cluster = Cluster::start(1, "").await;
    cluster.write(tidemark_kv::RESPONSE_BYTES_MAX / (1 << 20) + 1, 1 << 20).await;
    let mut client = cluster.nodes[0].connect().await;
    let all = GetOptions::new().with_prefix().with_sort(SortTarget::Mod, SortOrder::Descend);
    let error = client.get("key/", Some(all.clone())).await.unwrap_err();
    assert_says(&error.to_string(), "Set a limit");
    assert!(client.get("key/", Some(all.with_limit(2))).await.unwrap().more());
}

#[tokio::test]
async fn garbage_on_any_port_is_harmless() {
    let (mut cluster, mut rng) = (Cluster::start(3, "").await, seeded());
    let openings: [&[u8]; 5] = [b"", b"GET / HTTP/1.1\r\n", PREFACE, b"\x16\x03\x01", &[0xff; 64]];
    let mut left_open = Vec::new();
    for Node { spec: NodeSpec { client, peer, http, .. }, .. } in &cluster.nodes {
        for (address, opening) in
            [client, peer, http].into_iter().flat_map(|it| openings.map(|op| (it, op)))
        {
            for bytes in [0, 3, 100, 100_000] {
                let mut socket = TcpStream::connect(address).await.unwrap();
                let _ = socket.write_all(&[opening, &noise(&mut rng, bytes)].concat()).await;
                if rng.bool() {
                    left_open.push(socket);
                }
            }
        }
    }
    assert_goes_on(&mut cluster).await;
}

/// Well-formed HTTP/2 frames in no sensible order get past the parser, to the state behind it.
#[tokio::test]
async fn fuzzed_frames_are_harmless() {
    let (mut cluster, mut rng) = (Cluster::start(1, "").await, seeded());
    for _ in 0..500 {
        let mut wire = PREFACE.to_vec();
        for _ in 0..rng.u32(1..20) {
            let path = rng.choice([method::PUT, method::WATCH, method::TXN, "/"]).unwrap();
            let (kind, flags, payload) = match rng.u32(..8) {
                0..3 => (1, 4 | rng.u8(..2), headers(path)),
                3..6 => (0, rng.u8(..2), mutated_request(&mut rng).1.into()),
                6 => (rng.choice([3, 8]).unwrap(), 0, rng.u32(..9).to_be_bytes().into()),
                _ => (rng.u8(..12), rng.u8(..), noise(&mut rng, 8)),
            };
            wire.extend(frame(kind, flags, 1 + 2 * rng.u32(..3), &payload));
        }
        let mut socket = TcpStream::connect(&cluster.nodes[0].client).await.unwrap();
        let _ = socket.write_all(&wire).await;
        let _ = socket.read(&mut [0; 64]).await;
    }
    assert_goes_on(&mut cluster).await;
}

/// A valid request, framed, with a few bytes changed, dropped or repeated.
fn mutated_request(rng: &mut Rng) -> (&'static str, Bytes) {
    let (key, range_end) = (Bytes::from("fuzz/a"), Bytes::from("fuzz/z"));
    let put =
        pb::PutRequest { key: key.clone(), value: "v".into(), prev_kv: true, ..Default::default() };
    let range = pb::RangeRequest {
        key: key.clone(),
        range_end: range_end.clone(),
        limit: rng.choice([i64::MIN, -1, 1, i64::MAX]).unwrap(),
        sort_order: 2,
        sort_target: 3,
        min_mod_revision: rng.i64(..),
        ..Default::default()
    };
    let delete = pb::DeleteRangeRequest { key: key.clone(), range_end, prev_kv: true };
    let mut txn = pb::TxnRequest::default();
    for _ in 0..rng.choice([1, 2, 3, 60]).unwrap() {
        let op = |op| pb::RequestOp { request: Some(op) };
        txn = pb::TxnRequest {
            compare: vec![pb::Compare { key: key.clone(), result: 1, ..Default::default() }],
            success: vec![op(Op::RequestTxn(txn)), op(Op::RequestRange(range.clone()))],
            failure: vec![op(Op::RequestPut(put.clone()))],
        };
    }
    let create = pb::WatchCreateRequest {
        key,
        start_revision: rng.i64(..),
        watch_id: rng.i64(..),
        ..Default::default()
    };
    let request_union = Some(pb::watch_request::RequestUnion::CreateRequest(create));
    let (path, mut bytes) = match rng.u32(..7) {
        0 => (method::PUT, put.encode_to_vec()),
        1 => (method::RANGE, range.encode_to_vec()),
        2 => (method::DELETE_RANGE, delete.encode_to_vec()),
        3 => (method::MEMBER_PROMOTE, pb::WatchRequest { request_union }.encode_to_vec()),
        _ => (method::TXN, txn.encode_to_vec()),
    };
    for _ in 0..rng.u32(..4) {
        let at = rng.usize(..bytes.len());
        match rng.u32(..4) {
            0 => bytes[at] = rng.u8(..),
            1 => bytes[at] ^= 1 << rng.u8(..8),
            2 => bytes.truncate(at + 1),
            _ => bytes.extend_from_within(at..),
        }
    }
    let claimed =
        if rng.u32(..20) == 0 { rng.u32(..) >> rng.u32(..32) } else { bytes.len() as u32 };
    let compressed = u8::from(rng.u32(..50) == 0);
    (path, [&[compressed][..], &claimed.to_be_bytes(), &bytes].concat().into())
}

#[tokio::test]
async fn every_fuzzed_request_is_served_or_clearly_refused() {
    let (mut cluster, mut rng) = (Cluster::start(1, "--durability relaxed").await, seeded());
    let client = Client::new(&cluster.nodes[0].client).with_timeout(TIME_LIMIT);
    let (mut served, mut refused) = (0, 0);
    for _ in 0..20_000 {
        let (path, frame) = mutated_request(&mut rng);
        match client.call_framed(path, frame.clone()).await {
            Ok(_) => served += 1,
            Err(CallError::Status(status)) if status.code != Code::Unknown => refused += 1,
            Err(other) => panic!("{path} {frame:?}: {other}"),
        }
    }
    assert!(served > 2000 && refused > 2000, "{served} served, {refused} refused");
    assert_goes_on(&mut cluster).await;
}

#[tokio::test]
async fn a_client_that_never_reads_fills_neither_memory_nor_the_admission_limit() {
    let mut cluster = Cluster::start(1, "").await;
    cluster.write(1, 1 << 20).await;
    let node = &cluster.nodes[0];
    let socket = TcpStream::connect(&node.client).await.unwrap();
    let (mut streams, connection) = h2::client::handshake(socket).await.unwrap();
    tokio::spawn(connection);
    let get = grpc::encode(&pb::RangeRequest { key: "key/000000".into(), ..Default::default() });
    let (mut unread, mut refused) = (Vec::new(), 0);
    for _ in 0..1000 {
        let head = http::Request::post(format!("http://node{}", method::RANGE))
            .header("content-type", grpc::CONTENT_TYPE)
            .body(())
            .unwrap();
        let (response, mut body) = streams.send_request(head, false).unwrap();
        let _ = body.send_data(get.clone(), true);
        let response = response.await.unwrap();
        match response.headers().get("grpc-status") {
            Some(code) => refused += usize::from(code == "8"),
            None => unread.push(response),
        }
    }
    assert!(unread.len() < 32 && unread.len() + refused == 1000, "{} are held", unread.len());
    assert_within_memory_limit(node);

    let mut modest = node.connect().await;
    modest.put("small", "is served meanwhile", None).await.unwrap();
    node.await_message("memory is short").await;
    eventually("a large read", async || modest.get("key/000000", None).await).await;
}

/// Each small frame of data is followed by one that HTTP/2 ignores, and that fills the read buffer.
async fn send_padded(node: &Node, opening: Vec<u8>, frames: impl Iterator<Item = Vec<u8>>) {
    let socket = TcpStream::connect(&node.client).await.unwrap();
    let (mut reader, mut writer) = socket.into_split();
    tokio::spawn(async move { tokio::io::copy(&mut reader, &mut tokio::io::sink()).await });
    let padding = frame(0x55, 0, 0, &[0; 16_000]);
    let padded = frames.map(|frame| [frame, padding.clone()].concat());
    // The node's wide window holds only once its settings are acknowledged.
    let acknowledgement = frame(4, 1, 0, &[]);
    for bytes in [PREFACE.to_vec(), acknowledgement, opening].into_iter().chain(padded) {
        if writer.write_all(&bytes).await.is_err() {
            return;
        }
    }
}

/// The node has no majority, so the stream's first request keeps it from serving any other.
#[tokio::test]
async fn watch_requests_that_wait_for_their_turn_stay_within_the_memory_limit() {
    let mut cluster = Cluster::start(3, "").await;
    cluster.write(3, 10).await;
    cluster.nodes[1].kill();
    cluster.nodes[2].kill();
    let create = pb::WatchCreateRequest { key: "a".into(), ..Default::default() };
    let request_union = Some(pb::watch_request::RequestUnion::CreateRequest(create));
    // h2 itself closes a connection that sends many frames of under 256 bytes.
    let request = frame(0, 0, 1, &grpc::encode(&pb::WatchRequest { request_union }).repeat(26));
    let (node, opening) = (&cluster.nodes[0], frame(1, 4, 1, &headers(method::WATCH)));
    let flood = |_| send_padded(node, opening.clone(), std::iter::repeat_n(request.clone(), 8000));
    futures_util::future::join_all((0..4).map(flood)).await;
    assert_within_memory_limit(node);
}

/// Each stream begins at another value, so each waits for a read of the log.
#[tokio::test]
async fn many_watch_streams_that_nobody_reads_stay_within_the_memory_limit() {
    let mut cluster = Cluster::start(1, "--log-retain 64MiB").await;
    cluster.write(12, 1 << 20).await;
    let mut wire = PREFACE.to_vec();
    let revisions = cluster.acknowledged.values().map(|(revision, _)| *revision).cycle();
    for (stream, start_revision) in (1..800).step_by(2).zip(revisions) {
        let (key, range_end) = ("a".into(), "z".into());
        let create =
            pb::WatchCreateRequest { key, range_end, start_revision, ..Default::default() };
        let request_union = Some(pb::watch_request::RequestUnion::CreateRequest(create));
        wire.extend(frame(1, 4, stream, &headers(method::WATCH)));
        wire.extend(frame(0, 0, stream, &grpc::encode(&pb::WatchRequest { request_union })));
    }
    let node = &cluster.nodes[0];
    let mut deaf = TcpStream::connect(&node.client).await.unwrap();
    deaf.write_all(&wire).await.unwrap();
    node.await_message("memory is short").await;
    assert_within_memory_limit(node);
}

#[tokio::test]
async fn refusals_that_nobody_reads_do_not_pile_up() {
    let mut cluster = Cluster::start(1, "").await;
    let calls = (0..60_000).flat_map(|call| frame(1, 5, 1 + 2 * call, &headers("/")));
    let flood = [PREFACE, &calls.collect::<Vec<_>>()].concat();
    let mut deaf = Vec::new();
    for _ in 0..24 {
        let socket = tokio::net::TcpSocket::new_v4().unwrap();
        socket.set_recv_buffer_size(4096).unwrap();
        let mut socket = socket.connect(cluster.nodes[0].client.parse().unwrap()).await.unwrap();
        let _ = tokio::time::timeout(Duration::from_millis(200), socket.write_all(&flood)).await;
        deaf.push(socket);
    }
    tokio::time::sleep(Duration::from_secs(3)).await;
    assert_goes_on(&mut cluster).await;
    assert_within_memory_limit(&cluster.nodes[0]);
}

#[tokio::test]
async fn a_call_that_its_client_cancels_is_not_counted_as_malformed() {
    let cluster = Cluster::start(1, "").await;
    let node = &cluster.nodes[0];
    let mut socket = TcpStream::connect(&node.client).await.unwrap();
    let (call, cancel) = (frame(1, 4, 1, &headers(method::PUT)), frame(3, 0, 1, &[0, 0, 0, 8]));
    socket.write_all(&[PREFACE, &call, &cancel].concat()).await.unwrap();
    eventually("it is counted", async || {
        let (_, metrics) = node.get("/metrics").await.unwrap();
        metrics.contains("cause=\"abandoned\"} 1").then_some(()).ok_or(metrics)
    })
    .await;
}

#[tokio::test]
async fn a_mistake_on_the_command_line_is_one_line_that_says_what_to_change() {
    let mut cluster = Cluster::start(1, "").await;
    let running = &cluster.nodes[0];
    let [free, other, third] =
        [50, 51, 52].map(|port| format!("127.0.0.1:{}", cluster.ports.base + port));
    let elsewhere = format!("--listen-client {free} --listen-peer {other} --listen-http {third}");
    for (flags, words) in [
        (format!("{elsewhere} --listen-client {}", running.client), "--listen-client"),
        (format!("{elsewhere} --listen-peer {}", running.peer), "--listen-peer"),
        (format!("{elsewhere} --listen-http {}", running.http), "--listen-http"),
        (format!("{elsewhere} --listen-client 192.0.2.1:1"), "address of this machine"),
        (format!("{elsewhere} --listen-http {free}"), "give each its own"),
        (format!("{elsewhere} --name stranger"), "not in --initial-cluster"),
        (format!("{elsewhere} --cert-file /nowhere --key-file /nowhere"), "/nowhere"),
        (elsewhere.clone(), "another process"),
    ] {
        let said = tidemark(&format!("{} {flags} --log-level error", running.arguments())).await;
        let said = said.unwrap_err();
        assert!(said.contains(words) && said.lines().count() == 1, "{flags}: {said}");
    }
    assert_goes_on(&mut cluster).await;
}
