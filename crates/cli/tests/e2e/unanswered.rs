//! Every way in which a write's call can end before the write is decided, with etcdctl as the client.
//!
//! etcd's Go client sends a write again after some errors, and then reports only the last outcome.
//! So each test stands a [`Tap`] before the node, and counts how often the write was sent.

use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use rustix::process::{Pid, Resource, Rlimit, Signal, prlimit};
use tidemark_core::status::{Role, Status};
use tidemark_etcd::method;
use tokio::io::{self, AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::broadcast;
use tokio::task::{JoinHandle, JoinSet};

use crate::bad_input::{frame, headers};
use crate::cluster::Cluster;
use crate::node::Node;
use crate::program::{TIDEMARK, assert_says, etcdctl, eventually, within_limit};
use crate::tls::Certificates;

const DATA: u8 = 0;
const HEADERS: u8 = 1;
const END_HEADERS: u8 = 4;
const PREFACE_BYTES: usize = 24;
/// The calls that a node with the tests' `--buffer-memory` lets one connection have open.
const STREAMS_MAX: u32 = 1024;
/// The word by which a tap recognises the write in a request.
const MARK: &str = "only-once";

/// An HTTP/2 proxy, which can add frames of its own to what its client sends.
struct Tap {
    address: String,
    /// How many requests with [`MARK`] have reached it.
    sent: Arc<AtomicUsize>,
    injections: broadcast::Sender<Vec<u8>>,
    _tasks: JoinSet<()>,
}

impl Tap {
    /// On each connection it first opens `held` calls, whose requests never come.
    async fn before(node: &str, held: u32) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let (sent, injections) = (Arc::<AtomicUsize>::default(), broadcast::Sender::new(1));
        let (target, counter, source) = (node.to_owned(), sent.clone(), injections.clone());
        let mut tasks = JoinSet::new();
        tasks.spawn(async move {
            let mut connections = JoinSet::new();
            while let Ok((client, _)) = listener.accept().await {
                let injections = source.subscribe();
                connections.spawn(relay(client, target.clone(), held, counter.clone(), injections));
            }
        });
        Self { address, sent, injections, _tasks: tasks }
    }

    fn etcdctl(&self, arguments: String) -> JoinHandle<Result<String, String>> {
        let address = self.address.clone();
        tokio::spawn(async move { etcdctl(&address, &arguments).await })
    }

    fn put(&self) -> JoinHandle<Result<String, String>> {
        self.etcdctl(format!("put {MARK} x"))
    }

    /// Waits for etcdctl to fail, checks that it sent its write once, and returns its last line.
    async fn failure(&self, mut call: JoinHandle<Result<String, String>>) -> String {
        let said = within_limit("etcdctl's end", &mut call).await.unwrap().unwrap_err();
        assert_eq!(self.sent.load(SeqCst), 1, "{said}");
        said.lines().last().unwrap().to_owned()
    }
}

async fn relay(
    mut client: TcpStream,
    target: String,
    held: u32,
    sent: Arc<AtomicUsize>,
    mut injections: broadcast::Receiver<Vec<u8>>,
) -> io::Result<()> {
    let mut node = TcpStream::connect(target).await?;
    let ((mut from_client, mut to_client), (mut from_node, to_node)) =
        (client.split(), node.split());
    let to_node = tokio::sync::Mutex::new(to_node);
    // The client's streams are renumbered, so that they come after those that are held.
    let shift = 2 * held;
    let requests = async {
        let mut opening = vec![0; PREFACE_BYTES];
        from_client.read_exact(&mut opening).await?;
        let (kind, flags, _, settings) = read_frame(&mut from_client).await?;
        opening.extend(frame(kind, flags, 0, &settings));
        opening.extend((0..held).flat_map(|call| open_call(1 + 2 * call)));
        to_node.lock().await.write_all(&opening).await?;
        loop {
            let (kind, flags, stream, payload) = read_frame(&mut from_client).await?;
            if kind == DATA && payload.windows(MARK.len()).any(|it| it == MARK.as_bytes()) {
                sent.fetch_add(1, SeqCst);
            }
            let stream = if stream == 0 { 0 } else { stream + shift };
            // The node may have hung up, and what it said before that must still be passed on.
            let _ = to_node.lock().await.write_all(&frame(kind, flags, stream, &payload)).await;
        }
    };
    let injected = async {
        while let Ok(bytes) = injections.recv().await {
            let _ = to_node.lock().await.write_all(&bytes).await;
        }
        Ok(())
    };
    let replies = async {
        loop {
            let (kind, flags, stream, payload) = read_frame(&mut from_node).await?;
            if stream == 0 || stream > shift {
                let stream = stream.saturating_sub(shift);
                to_client.write_all(&frame(kind, flags, stream, &payload)).await?;
            }
        }
    };
    tokio::select! {
        ended = requests => ended,
        ended = injected => ended,
        ended = replies => ended,
    }
}

/// Returns a frame's kind, flags, stream and payload.
pub async fn read_frame(from: &mut (impl AsyncRead + Unpin)) -> io::Result<(u8, u8, u32, Vec<u8>)> {
    let [length @ .., kind] = from.read_u32().await?.to_be_bytes();
    let (flags, stream) = (from.read_u8().await?, from.read_u32().await?);
    let mut payload = vec![0; u32::from_be_bytes([0, length[0], length[1], length[2]]) as usize];
    from.read_exact(&mut payload).await?;
    Ok((kind, flags, stream, payload))
}

fn open_call(stream: u32) -> Vec<u8> {
    frame(HEADERS, END_HEADERS, stream, &headers(method::PUT))
}

/// A leader whose followers are frozen, so that it can decide nothing. It waits for them for 85 s.
struct Undecided {
    cluster: Cluster,
    leader: usize,
    tap: Tap,
    written_before: u64,
}

impl Undecided {
    async fn start() -> Self {
        let mut cluster = Cluster::plan(3, "127.0.0.1", "--election-timeout 5s");
        for node in &mut cluster.nodes {
            // A write beyond the limit on a file's size then fails, and does not kill the process.
            let mut command = Command::new("env");
            command.args(["--ignore-signal=XFSZ", TIDEMARK]);
            node.start_with(command);
        }
        cluster.start_new("").await;
        cluster.write(3, 10).await;
        let leader = cluster.leader().await;
        let last = cluster.acknowledged["key/000002"].0.cast_unsigned();
        let node = &cluster.nodes[leader];
        let status = node.await_status("the writes", |it| it.written_index >= last).await;
        let tap = Tap::before(&node.client, 0).await;
        let it = Self { cluster, leader, tap, written_before: status.written_index };
        it.signal_followers(Signal::STOP);
        it
    }

    fn signal_followers(&self, signal: Signal) {
        for offset in [1, 2] {
            self.cluster.nodes[(self.leader + offset) % 3].signal(signal);
        }
    }

    fn node(&mut self) -> &mut Node {
        &mut self.cluster.nodes[self.leader]
    }

    async fn await_proposal(&mut self) {
        let before = self.written_before;
        self.node().await_status("the proposal", |it| it.written_index > before).await;
    }

    /// Has etcdctl put a key, and waits until that is in the leader's log.
    async fn put(&mut self) -> JoinHandle<Result<String, String>> {
        let put = self.tap.put();
        self.await_proposal().await;
        put
    }

    /// Lets the cluster decide, and returns how often the put was applied.
    async fn times_applied(&mut self) -> i64 {
        self.signal_followers(Signal::CONT);
        self.cluster.start_all().await;
        let mut client = self.node().connect().await;
        let got = eventually("a get", async || client.get(MARK, None).await).await;
        got.kvs().first().map_or(0, etcd_client::KeyValue::version)
    }
}

#[tokio::test]
async fn a_put_on_a_node_that_is_told_to_stop_has_an_unknown_outcome() {
    let mut it = Undecided::start().await;
    let put = it.put().await;
    it.node().stop().await;
    assert_says(&it.tap.failure(put).await, "shutting down; outcome unknown");
    assert!(it.times_applied().await <= 1);
}

/// An address at which clients in plain text reach this node with the operator's certificate.
async fn as_operator(node: &Node, certificates: &Certificates) -> String {
    let (tls, target) = (certificates.dialler("operator"), node.client.clone());
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        while let Ok((mut client, _)) = listener.accept().await {
            let relay = async {
                let mut node = tls.connect("127.0.0.1", TcpStream::connect(&target).await?).await?;
                let (mut from_node, mut to_node) = tokio::io::split(&mut node);
                let (mut from_client, mut to_client) = client.split();
                // What the node has said before it hung up must still be passed on.
                tokio::select! {
                    ended = tokio::io::copy(&mut from_node, &mut to_client) => ended,
                    Ok(bytes) = tokio::io::copy(&mut from_client, &mut to_node) => Ok(bytes),
                }
            };
            let _ = relay.await;
        }
    });
    address
}

/// Without a majority, a leader proposes a change only for the operator's certificate.
#[tokio::test]
async fn a_change_of_members_on_a_node_that_is_told_to_stop_has_an_unknown_outcome() {
    let certificates = Certificates::new();
    let flags = certificates.for_clients() + "--election-timeout 5s";
    let mut cluster = Cluster::plan(3, "127.0.0.1", &flags);
    cluster.start_new(&certificates.as_client("operator")).await;
    let leader = cluster.leader().await;
    let node = &cluster.nodes[leader];
    let is_settled = |it: &Status| {
        it.members.iter().all(|member| !member.client_address.is_empty())
            && it.committed_index > 0
            && it.committed_index == it.written_index
    };
    let status = node.await_status("its own first entries", is_settled).await;
    let tap = Tap::before(&as_operator(node, &certificates).await, 0).await;
    let written_before = status.written_index.max(status.committed_index);
    let mut it = Undecided { cluster, leader, tap, written_before };
    it.signal_followers(Signal::STOP);
    let add = it.tap.etcdctl(format!("member add n4 --peer-urls http://{MARK}.invalid:1"));
    it.await_proposal().await;
    it.node().stop().await;
    assert_says(&it.tap.failure(add).await, "shutting down; outcome unknown");
}

/// The driver ends by itself here, as it also does to restart in place.
#[tokio::test]
async fn a_put_on_a_node_whose_log_fails_has_an_unknown_outcome() {
    let mut it = Undecided::start().await;
    let (mut client, put) = (it.node().connect().await, it.put().await);
    let node = it.node();
    // From now on, the node's every write to a file fails.
    let nothing = Rlimit { current: Some(0), maximum: Some(0) };
    prlimit(Pid::from_raw(node.pid().cast_signed()), Resource::Fsize, nothing).unwrap();
    client.put("another", "x", None).await.unwrap_err();
    assert!(!node.exit().await.success());
    assert_says(&it.tap.failure(put).await, "shutting down; outcome unknown");
}

#[tokio::test]
async fn a_put_on_a_node_that_is_killed_is_not_sent_again() {
    let mut it = Undecided::start().await;
    let put = it.put().await;
    it.node().kill();
    it.node().start();
    assert!(!it.tap.failure(put).await.contains("not applied"));
    assert!(it.times_applied().await <= 1);
}

/// A leader's connections are served on other threads than a follower's.
#[tokio::test]
async fn a_put_whose_connection_moves_between_threads_is_answered() {
    let mut it = Undecided::start().await;
    let put = it.put().await;
    it.node().await_status("its stepping down", |it| it.role != Role::Leader).await;
    // This wakes the connection, which moves only then.
    let ping = frame(6, 0, 0, &[0; 8]);
    it.tap.injections.send(ping).unwrap();
    it.signal_followers(Signal::CONT);
    assert_eq!(put.await.unwrap().as_deref(), Ok("OK\n"));
    assert_eq!((it.tap.sent.load(SeqCst), it.times_applied().await), (1, 1));
}

/// A client sends the calls again that lie beyond the last one that a GOAWAY names.
#[tokio::test]
async fn a_put_whose_connection_is_sent_away_for_an_error_is_not_sent_again() {
    let mut it = Undecided::start().await;
    let put = it.put().await;
    it.tap.injections.send(frame(DATA, 0, 0, b"no stream has the number zero")).unwrap();
    assert!(!it.tap.failure(put).await.contains("not applied"));
    assert!(it.times_applied().await <= 1);
}

#[tokio::test]
async fn a_put_whose_connection_is_closed_for_being_greedy_is_not_sent_again() {
    let mut it = Undecided::start().await;
    let put = it.put().await;
    // Requests that never end take half of the memory for calls.
    let hoard = |first_stream: u32| -> Vec<u8> {
        let call = |number: u32| {
            let stream = first_stream + 2 * number;
            let piece = [&[0, 0, 16, 0, 0][..], &[0; 16_000]].concat();
            [open_call(stream), frame(DATA, 0, stream, &piece)].concat()
        };
        (0..600).flat_map(call).collect()
    };
    it.tap.injections.send(hoard(101)).unwrap();
    it.node().await_message("memory is short").await;
    assert!(!it.tap.failure(put).await.contains("not applied"));
    assert!(it.times_applied().await <= 1);
}

/// A client may send such a put again, and that is safe because the node has not begun it.
#[tokio::test]
async fn a_put_whose_stream_is_refused_is_not_applied() {
    let cluster = Cluster::start(1, "").await;
    let tap = Tap::before(&cluster.nodes[0].client, STREAMS_MAX).await;
    assert_says(&tap.put().await.unwrap().unwrap_err(), "REFUSED_STREAM");
    assert_eq!(etcdctl(&cluster.endpoints(), &format!("get {MARK}")).await.as_deref(), Ok(""));
}
