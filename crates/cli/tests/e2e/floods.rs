//! Connections that say nothing, or stop halfway, on each of a node's ports.
//!
//! Nothing here is timed. A node that makes newcomers queue behind idle connections fails, because
//! each idle connection that it closes is replaced at once, and the queue never gets shorter.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::task::JoinSet;

use crate::cluster::Cluster;
use crate::intruder::Opening;
use crate::program::{etcdctl, eventually, within_limit};

/// This is more than a test's node allows on any port.
const CONNECTIONS: usize = 1200;

/// Keeps [`CONNECTIONS`] open to an address until it is dropped.
struct Flood {
    _tasks: JoinSet<()>,
}

impl Flood {
    /// Each connection sends one of `openings`, and then nothing more.
    async fn start(address: &str, openings: &[Vec<u8>]) -> Self {
        let maximum = getrlimit(Resource::Nofile).maximum;
        setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
        let (mut tasks, opened) = (JoinSet::new(), Arc::new(AtomicUsize::new(0)));
        for opening in openings.iter().cycle().take(CONNECTIONS) {
            let (address, opening, opened) = (address.to_owned(), opening.clone(), opened.clone());
            tasks.spawn(async move {
                loop {
                    if let Ok(mut socket) = TcpStream::connect(&address).await {
                        opened.fetch_add(1, Relaxed);
                        let _ = socket.write_all(&opening).await;
                        let _ = socket.read_to_end(&mut Vec::new()).await;
                    }
                    // About 2,000 connections a second in all, which leaves ports for other tests.
                    tokio::time::sleep(Duration::from_millis(fastrand::u64(..1000))).await;
                }
            });
        }
        let is_up = async || (opened.load(Relaxed) >= CONNECTIONS).then_some(()).ok_or("opening");
        eventually("the flood", is_up).await;
        Self { _tasks: tasks }
    }
}

#[tokio::test]
async fn a_probe_does_not_wait_for_idle_connections_to_time_out() {
    let cluster = Cluster::start(1, "").await;
    let node = &cluster.nodes[0];
    let _flood = Flood::start(&node.http, &[vec![], b"GET /li".to_vec()]).await;
    // Were connections served in turn, these would take twenty times 40 seconds.
    let probes = async {
        for _ in 0..20 {
            assert_eq!(eventually("/livez", async || node.get("/livez").await).await.0, 200);
        }
    };
    within_limit("twenty probes", probes).await;
}

#[tokio::test]
async fn a_flood_on_the_peer_ports_does_not_keep_a_restarted_member_out() {
    let mut cluster = Cluster::start(3, "").await;
    let Opening { preface, hello } = Opening::record("stranger").await;
    let openings = [vec![], preface.to_vec(), [&preface[..], &hello].concat()];
    cluster.nodes[2].kill();
    let _floods = [
        Flood::start(&cluster.nodes[0].peer, &openings).await,
        Flood::start(&cluster.nodes[1].peer, &openings).await,
    ];
    cluster.start_all().await;
    cluster.write(6, 10).await;
    cluster.assert_nothing_is_lost().await;
}

#[tokio::test]
async fn idle_connections_keep_no_client_out_and_displace_none_that_has_made_a_call() {
    let cluster = Cluster::start(1, "").await;
    let node = &cluster.nodes[0];
    let mut client = node.connect().await;
    let mut watch = client.watch("slot", None).await.unwrap();
    let http2_preface = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0".to_vec();
    let _flood = Flood::start(&node.client, &[http2_preface]).await;
    etcdctl(&node.client, "put slot ada").await.unwrap();
    while watch.message().await.unwrap().unwrap().events().is_empty() {}
}
