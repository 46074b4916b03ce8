//! The batched stream, message by message. `buyers` tests it through the client.

use std::collections::BTreeMap;

use bytes::Bytes;
use prost::Message;
use rustix::process::Signal;
use tidemark_etcd::batch::reply::Reply;
use tidemark_etcd::batch::request::Request as Op;
use tidemark_etcd::batch::{BatchRequest, BatchResponse, Request};
use tidemark_etcd::{Answers, CallError, Client, Code, Requests, Status, grpc, method, pb};

use crate::cluster::Cluster;
use crate::costly::{peak_bytes, raw_connection};
use crate::node::Node;
use crate::program::{TIME_LIMIT, assert_says, command, eventually, repository, run, within_limit};

struct Stream {
    requests: Requests,
    answers: Answers,
    replies: BTreeMap<u64, Reply>,
    refused_from: Option<u64>,
}

impl Stream {
    async fn open(node: &Node) -> Self {
        let (requests, answers, BatchResponse { .. }) =
            connect(node).converse(method::BATCH).await.unwrap();
        Self { requests, answers, replies: BTreeMap::new(), refused_from: None }
    }

    fn send(&mut self, ops: impl IntoIterator<Item = Op>) {
        self.requests.send(message(ops));
    }

    /// Takes one message. Returns whether there was one.
    async fn receive(&mut self) -> Result<bool, CallError> {
        let next = within_limit("a message", self.answers.next::<BatchResponse>()).await?;
        let Some(response) = next else { return Ok(false) };
        self.refused_from = response.refused_from.or(self.refused_from);
        for reply in response.replies {
            assert!(self.replies.insert(reply.number, reply.reply.unwrap()).is_none());
        }
        Ok(true)
    }

    async fn reply(&mut self, number: u64) -> Reply {
        while !self.replies.contains_key(&number) {
            assert!(self.receive().await.unwrap());
        }
        self.replies[&number].clone()
    }

    async fn end(&mut self) -> Result<(), CallError> {
        while self.receive().await? {}
        Ok(())
    }
}

fn connect(node: &Node) -> Client {
    Client::new(&node.client).with_timeout(TIME_LIMIT)
}

fn message(ops: impl IntoIterator<Item = Op>) -> Bytes {
    let requests = ops.into_iter().map(|op| Request { request: Some(op), ..Request::default() });
    grpc::encode(&BatchRequest { requests: requests.collect() })
}

fn put(key: impl Into<Bytes>, value: impl Into<Bytes>) -> Op {
    Op::Put(pb::PutRequest { key: key.into(), value: value.into(), ..Default::default() })
}

fn range(key: &'static str, range_end: &'static str) -> pb::RangeRequest {
    pb::RangeRequest { key: key.into(), range_end: range_end.into(), ..Default::default() }
}

fn error(status: Status) -> Reply {
    Reply::Error(tidemark_etcd::batch::Error { code: status.code as u32, message: status.message })
}

async fn alone(client: &Client, op: &Op) -> Reply {
    let outcome = match op {
        Op::Range(it) => client.range(it).await.map(Reply::Range),
        Op::Put(it) => client.put(it).await.map(Reply::Put),
        Op::DeleteRange(it) => client.delete_range(it).await.map(Reply::DeleteRange),
        Op::Txn(it) => client.txn(it).await.map(Reply::Txn),
        Op::Add(it) => client.add(it).await.map(Reply::Add),
    };
    outcome.unwrap_or_else(|why| {
        if let CallError::Status(it) = why { error(it) } else { panic!("{why}") }
    })
}

#[tokio::test]
async fn each_request_of_a_message_gets_the_reply_or_the_error_of_its_single_call() {
    let cluster = Cluster::start(3, "").await;
    let node = &cluster.nodes[cluster.follower().await];
    let (client, mut stream) = (connect(node), Stream::open(node).await);
    stream.send([
        put("hold", "5"),
        put("large/1", vec![1; 1 << 20]),
        put("large/2", vec![2; 1 << 20]),
    ]);
    for number in 0..3 {
        assert!(matches!(stream.reply(number).await, Reply::Put(_)));
    }
    let add = |key: &'static str, delta| {
        Op::Add(pb::AddRequest { key: key.into(), delta, ..Default::default() })
    };
    // None of these writes, so all see one revision.
    let ops = [
        Op::Range(range("hold", "")),
        put("too large", vec![0; 5 << 20]),
        Op::Range(range("large/", "large0")),
        put("just too large", vec![0; (3 << 19) - 10]),
        put("", "no key"),
        Op::Put(pb::PutRequest { key: "k".into(), lease: 7, ..Default::default() }),
        Op::Range(pb::RangeRequest { revision: 1 << 40, ..range("hold", "") }),
        Op::DeleteRange(pb::DeleteRangeRequest { key: "absent".into(), ..Default::default() }),
        Op::Txn(pb::TxnRequest {
            success: vec![pb::RequestOp::default(); 200],
            ..Default::default()
        }),
        add("hold", -6),
        add("hold", 0),
        add("large/1", 1),
        add("absent", 1),
    ];
    stream.send(ops.clone());
    for (number, op) in (3..).zip(&ops) {
        assert!(stream.reply(number).await == alone(&client, op).await, "request {number}");
    }

    let first = 3 + ops.len() as u64;
    stream.requests.send(grpc::encode(&BatchRequest { requests: vec![Request::default()] }));
    stream.send([add("hold", -5)]);
    stream.requests.finish();
    stream.end().await.unwrap();
    assert!(
        matches!(&stream.replies[&first], Reply::Error(it) if it.code == Code::InvalidArgument as u32)
    );
    assert!(matches!(&stream.replies[&(first + 1)], Reply::Add(it) if it.value == 0));
}

#[tokio::test]
async fn a_request_that_waits_holds_up_no_other_and_has_its_own_deadline() {
    let cluster = Cluster::start(3, "").await;
    let leader = &cluster.nodes[cluster.leader().await];
    let followers = cluster.nodes.iter().filter(|node| node.name != leader.name);
    let mut stream = Stream::open(leader).await;
    followers.clone().for_each(Node::freeze);
    let request = |op, timeout_ms| Request { request: Some(op), timeout_ms, skip_count: false };
    let requests = vec![
        request(put("patient", ""), 0),
        request(put("hurried", ""), 50),
        request(Op::Range(pb::RangeRequest { serializable: true, ..range("other", "") }), 0),
    ];
    stream.requests.send(grpc::encode(&BatchRequest { requests }));
    assert!(matches!(stream.reply(2).await, Reply::Range(_)));
    assert!(matches!(stream.reply(1).await, Reply::Error(_)));
    assert!(!stream.replies.contains_key(&0));
    followers.for_each(Node::thaw);
    stream.reply(0).await;
}

#[tokio::test]
async fn a_stream_that_ends_has_answered_each_request_or_has_said_that_it_is_not_applied() {
    let mut cluster = Cluster::start(3, "").await;
    let (leader, follower) = (cluster.leader().await, cluster.follower().await);
    let mut garbled = Stream::open(&cluster.nodes[leader]).await;
    garbled.requests.send(
        [message([put("before", "")]), grpc::encode(&7_u32), message([put("a/after", "")])]
            .concat()
            .into(),
    );
    assert_says(
        &garbled.end().await.unwrap_err().to_string(),
        "no BatchRequest; a write without a reply",
    );
    assert!(garbled.refused_from == Some(1) && matches!(garbled.replies[&0], Reply::Put(_)));

    let (mut stream, mut sent) = (Stream::open(&cluster.nodes[follower]).await, 0);
    let ended = loop {
        stream.send((sent..sent + 20).map(|number| put(format!("a/{number:08}"), "")));
        sent += 20;
        if sent == 200 {
            cluster.nodes[follower].signal(Signal::TERM);
        }
        match stream.receive().await {
            Ok(has_more) => assert!(has_more),
            Err(why) => break why,
        }
    };
    assert_says(&ended.to_string(), "Unavailable");
    assert!(!ended.certainly_not_applied(), "{ended}");
    assert!(stream.replies.keys().copied().eq(0..stream.refused_from.unwrap()));
    assert!(cluster.nodes[follower].exit().await.success());
    let client = connect(&cluster.nodes[leader]);
    let stored = eventually("the keys", async || client.range(&range("a/", "a0")).await).await.kvs;
    let acknowledged = stream.replies.iter().filter_map(|(number, reply)| match reply {
        Reply::Put(it) => Some((format!("a/{number:08}").into(), it.header.unwrap().revision)),
        _ => None,
    });
    assert_eq!(
        stored.into_iter().map(|it| (it.key, it.mod_revision)).collect::<Vec<(Bytes, _)>>(),
        acknowledged.collect::<Vec<_>>()
    );
}

/// Two bytes make a request, and its refusal takes forty times as many.
#[tokio::test]
async fn a_client_that_reads_no_replies_is_cut_off_and_the_node_stays_within_its_memory() {
    let cluster =
        Cluster::start(1, "--durability relaxed --memory-limit 256MiB --buffer-memory 256MiB")
            .await;
    let (node, client) = (&cluster.nodes[0], connect(&cluster.nodes[0]));
    alone(&client, &put("large", vec![0; 60_000])).await;
    for request in [None, Some(Op::Range(range("large", "")))] {
        let mut connection = raw_connection(node).await;
        let head = http::Request::post(format!("http://node{}", method::BATCH));
        let head = head.header("content-type", grpc::CONTENT_TYPE).body(()).unwrap();
        let (response, mut body) = connection.send_request(head, false).unwrap();
        let one = BatchRequest { requests: vec![Request { request, ..Request::default() }] }
            .encode_to_vec();
        let mut flood = Vec::new();
        grpc::encode_into(&mut flood, &(), &one.repeat(16_000_000 / one.len()));
        for piece in flood.chunks(1 << 20) {
            body.send_data(Bytes::copy_from_slice(piece), false).unwrap();
        }
        // A node that takes no more leaves the window shut. This then waits until it closes the connection.
        body.reserve_capacity(1);
        within_limit("the flood", std::future::poll_fn(|cx| body.poll_capacity(cx))).await;
        assert!(matches!(alone(&client, &put("slot", "ada")).await, Reply::Put(_)));
        assert!(peak_bytes(node) < 256 << 20, "it took {} MiB", peak_bytes(node) >> 20);
        drop(response);
    }
}

#[tokio::test]
async fn the_python_example_sells_a_capacity_out_once() {
    let cluster = Cluster::start(3, "").await;
    let mut python = command("/usr/bin/python3", "");
    python
        .arg(repository("examples/sales.py"))
        .arg(&cluster.nodes[cluster.follower().await].client);
    let said = run(&mut python, "").await.unwrap();
    assert_eq!(said, "333 sold, 167 sold out\n333 sold before, 167 sold out\ntonnes left: 1\n");
}
