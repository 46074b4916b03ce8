//! A node that is told to stop says so, and does stop.

use std::fs;
use std::io::Write;
use std::path::PathBuf;
use std::time::Duration;

use etcd_client::WatchOptions;
use rustix::fs::{CWD, FileType, Mode, OFlags, mknodat};
use rustix::process::Signal;
use tidemark_etcd::pb::RangeRequest;
use tidemark_etcd::{grpc, method};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;

use crate::bad_input::{PREFACE, frame, headers};
use crate::cluster::Cluster;
use crate::node::Node;
use crate::program::{TIDEMARK, command, eventually, run, within_limit};
use crate::unanswered::read_frame;

/// A client that ignores the request to leave, so that its node waits for it before it stops.
struct Lingerer(TcpStream);

impl Lingerer {
    async fn connect(node: &Node) -> Self {
        let connect = async || TcpStream::connect(&node.client).await;
        let mut socket = eventually("a connection", connect).await;
        socket.write_all(PREFACE).await.unwrap();
        read_frame(&mut socket).await.unwrap();
        Self(socket)
    }

    async fn await_request_to_leave(&mut self) {
        const GOAWAY: u8 = 7;
        let asked = async { while read_frame(&mut self.0).await.is_ok_and(|it| it.0 != GOAWAY) {} };
        within_limit("a GOAWAY", asked).await;
    }
}

#[tokio::test]
async fn a_node_that_sends_its_clients_away_is_not_ready() {
    let mut cluster = Cluster::start(1, "").await;
    let node = &mut cluster.nodes[0];
    let mut client = Lingerer::connect(node).await;
    node.signal(Signal::TERM);
    client.await_request_to_leave().await;
    assert!(!matches!(node.get("/readyz").await, Ok((200, _))));
    assert!(node.exit().await.success());
}

/// The larger reply is read in pieces, for which the node needs its driver.
#[tokio::test]
async fn a_stopping_node_finishes_a_reply_that_its_client_is_slow_to_read() {
    let (data, head, window_update, end_stream, end_headers) = (0, 1, 8, 1, 4);
    for values in [2, 72] {
        let mut cluster = Cluster::start(1, "--election-timeout 2s").await;
        cluster.write(values, 512 << 10).await;
        let node = &mut cluster.nodes[0];
        let mut client = Lingerer::connect(node).await;
        let all = RangeRequest { key: "a".into(), range_end: "z".into(), ..Default::default() };
        let call = [
            frame(head, end_headers, 1, &headers(method::RANGE)),
            frame(data, end_stream, 1, &grpc::encode(&all)),
        ];
        client.0.write_all(&call.concat()).await.unwrap();
        while read_frame(&mut client.0).await.unwrap().0 != head {}
        node.signal(Signal::TERM);
        // A client without a call is waited for only for a second.
        tokio::time::sleep(Duration::from_secs(2)).await;

        let mut received = 0;
        loop {
            let (kind, _, _, payload) = read_frame(&mut client.0).await.unwrap();
            if kind == head {
                break;
            } else if kind == data {
                received += payload.len();
                let more = (payload.len() as u32).to_be_bytes();
                let updates = [0, 1].map(|stream| frame(window_update, 0, stream, &more));
                // The node may be gone once all of the reply has arrived.
                drop(client.0.write_all(&updates.concat()).await);
            }
        }
        assert!(received > values * (512 << 10), "only {received} bytes came");
        drop(client);
        assert!(node.exit().await.success());
    }
}

/// A seed restarts in place when `init` makes a cluster from it.
#[tokio::test]
async fn a_node_that_is_told_to_stop_while_it_restarts_in_place_stops() {
    let mut cluster = Cluster::start(1, "").await;
    cluster.write(1, 10).await;
    let node = &mut cluster.nodes[0];
    node.stop().await;
    node.recover("--accept-loss").await.unwrap();
    node.start();
    let mut client = Lingerer::connect(node).await;
    let _init = command(TIDEMARK, &format!("init --endpoints {}", node.client)).spawn().unwrap();
    client.await_request_to_leave().await;
    node.signal(Signal::TERM);
    node.exit().await;
}

#[tokio::test]
async fn a_node_stops_although_a_watch_hangs_on_its_log() {
    let mut cluster = Cluster::start(1, "--scrub-rate 0 --log-retain 1GiB").await;
    cluster.write(20, 512 << 10).await;
    cluster.nodes[0].stop().await;
    cluster.start_all().await;

    // Opening a named pipe waits for a writer, and none comes.
    let node = &mut cluster.nodes[0];
    let files = fs::read_dir(node.data_dir.join("log")).unwrap().map(|it| it.unwrap().path());
    let first = files.filter(|it| it.extension().is_some_and(|it| it == "seg")).min().unwrap();
    fs::remove_file(&first).unwrap();
    mknodat(CWD, &first, FileType::Fifo, Mode::RUSR, 0).unwrap();
    let from_start = WatchOptions::new().with_prefix().with_start_revision(1);
    let mut stream = node.connect().await.watch("key/", Some(from_start)).await.unwrap();
    assert!(stream.message().await.unwrap().unwrap().created());
    node.signal(Signal::TERM);
    node.exit().await;
}

/// Makes one sync take `SECONDS`, once the file `SLOW` exists.
const SLOW_SYNC: &str = r#"
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <unistd.h>
#define WRAP(name) int name(int fd) { \
    if (!unlink(getenv("SLOW"))) for (unsigned left = SECONDS; left; left = sleep(left)); \
    return ((int (*)(int))dlsym(RTLD_NEXT, #name))(fd); }
WRAP(fsync)
WRAP(fdatasync)
"#;

/// Starts a node whose next sync takes so long. Returns it with a file that exists until that sync.
async fn start_before_a_slow_sync(seconds: u32) -> (Cluster, PathBuf) {
    let mut cluster = Cluster::start(1, "").await;
    let [library, slow] = ["slow.so", "slow"].map(|name| cluster.dir.path().join(name));
    let flags = format!("-DSECONDS={seconds} -shared -fPIC -x c - -ldl -o");
    run(command("cc", &flags).arg(&library), SLOW_SYNC).await.unwrap();
    let mut serve = std::process::Command::new(TIDEMARK);
    serve.env("LD_PRELOAD", library).env("SLOW", &slow);
    cluster.nodes[0].kill();
    cluster.nodes[0].start_with(serve);
    cluster.write(3, 10).await;
    fs::write(&slow, "").unwrap();
    (cluster, slow)
}

#[tokio::test]
async fn a_node_stops_cleanly_although_its_disk_is_very_slow() {
    let (mut cluster, slow) = start_before_a_slow_sync(12).await;
    cluster.nodes[0].stop().await;
    assert!(!slow.exists());
}

#[tokio::test]
async fn a_stopping_node_finishes_a_slow_write() {
    let (mut cluster, _) = start_before_a_slow_sync(2).await;
    let node = &mut cluster.nodes[0];
    let last = cluster.acknowledged["key/000002"].0.cast_unsigned();
    let mut client = node.connect().await;
    let (put, ()) = tokio::join!(client.put("slow", "", None), async {
        node.await_status("the write", |it| it.written_index > last).await;
        node.stop().await;
    });
    put.unwrap();
}

/// Starts the node with its output on a pipe that is full, and that nobody reads.
fn start_with_blocked_output(node: &mut Node) -> fs::File {
    let path = node.log_path.with_extension("pipe");
    mknodat(CWD, &path, FileType::Fifo, Mode::RUSR | Mode::WUSR, 0).unwrap();
    let pipe = rustix::fs::open(&path, OFlags::RDWR | OFlags::NONBLOCK, Mode::empty());
    let mut pipe = fs::File::from(pipe.unwrap());
    while pipe.write(b"x").is_ok() {}
    let log_path = std::mem::replace(&mut node.spec.log_path, path);
    node.start();
    node.spec.log_path = log_path;
    pipe
}

#[tokio::test]
async fn a_node_that_cannot_go_on_exits_although_nobody_reads_its_messages() {
    let mut cluster = Cluster::start(1, "").await;
    let node = &mut cluster.nodes[0];
    node.stop().await;
    node.flags += " --durability relaxed";
    let _pipe = start_with_blocked_output(node);
    assert_eq!(node.exit().await.code(), Some(1));
}

#[tokio::test]
async fn a_node_serves_and_stops_although_nobody_reads_its_messages() {
    let mut cluster = Cluster::start(1, "").await;
    cluster.nodes[0].stop().await;
    let _pipe = start_with_blocked_output(&mut cluster.nodes[0]);
    cluster.write(3, 10).await;
    cluster.nodes[0].stop().await;
}
