//! A program that speaks the peer protocol and says whatever a test tells it to.

use std::io;
use std::sync::Arc;

use bytes::BytesMut;
use tidemark_cluster::PortRange;
use tidemark_core::{Allowance, Operation, PeerMessage};
use tidemark_etcd::Tls;
use tidemark_etcd::pb::PutRequest;
use tidemark_kv::{Request, ValueId};
use tidemark_replica::DiskId;
use tidemark_store::{StateRequest, ValueRequest};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::node::Node;
use crate::program::within_limit;

/// The magic number and the purpose, which precede TLS.
const PREFACE_BYTES: usize = 9;
const TRANSFER_PURPOSE: u8 = 2;
const VALUES_PURPOSE: u8 = 3;
pub const CHALLENGE_PURPOSE: u8 = 5;
const FRAME_HEADER_BYTES: usize = 12;

/// The bytes with which a node opens a connection to a peer.
#[derive(Clone)]
pub struct Opening {
    pub preface: [u8; PREFACE_BYTES],
    pub hello: Vec<u8>,
}

impl Opening {
    /// Records them from a real node with that name, so that they follow the protocol as it changes.
    pub async fn record(name: &str) -> Self {
        let (dir, ports) = (tempfile::tempdir().unwrap(), PortRange::claim().unwrap());
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut node = Node::new(name, dir.path(), "127.0.0.1", ports.base);
        let recorder = listener.local_addr().unwrap();
        node.flags = format!("--initial-cluster {name}={},recorder={recorder}", node.peer);
        node.start();
        let (mut socket, _) = within_limit("a connection", listener.accept()).await.unwrap();
        let mut preface = [0; PREFACE_BYTES];
        socket.read_exact(&mut preface).await.unwrap();
        Self { preface, hello: frame(&read_frame(&mut socket).await.unwrap()) }
    }

    /// The opening of a running node, which gives its hello to whoever greets it. With that, an
    /// intruder cannot be told from the node by anything but a certificate.
    pub async fn steal(node: &Node, tls: Option<&Tls>) -> Self {
        let stranger = Self::record("stranger").await;
        let (_, hello) = Intruder::greet(node, &stranger, tls).await.unwrap();
        Self { hello, ..stranger }
    }

    /// The same opening, but with this name and disk in its hello.
    pub fn posing_as(mut self, name: &str, disk: u64) -> Self {
        let mut hello: serde_json::Value =
            serde_json::from_slice(&self.hello[FRAME_HEADER_BYTES..]).unwrap();
        (hello["name"], hello["disk"]) = (name.into(), disk.into());
        self.hello = frame(hello.to_string().as_bytes());
        self
    }

    /// The same opening, for a connection that asks for a copy of the state.
    pub fn for_transfer(mut self) -> Self {
        self.preface[PREFACE_BYTES - 1] = TRANSFER_PURPOSE;
        self
    }

    /// The same opening, for a connection that asks for single values.
    pub fn for_values(mut self) -> Self {
        self.preface[PREFACE_BYTES - 1] = VALUES_PURPOSE;
        self
    }
}

trait Connection: AsyncRead + AsyncWrite + Unpin {}
impl<T: AsyncRead + AsyncWrite + Unpin> Connection for T {}

/// One connection to a node's peer port.
pub struct Intruder(Box<dyn Connection>);

impl Intruder {
    /// Fails if the node hangs up before it has sent its own hello.
    pub async fn connect(node: &Node, opening: &Opening, tls: Option<&Tls>) -> io::Result<Self> {
        Ok(Self::greet(node, opening, tls).await?.0)
    }

    /// Also returns the node's hello.
    pub async fn greet(
        node: &Node,
        opening: &Opening,
        tls: Option<&Tls>,
    ) -> io::Result<(Self, Vec<u8>)> {
        let mut socket = TcpStream::connect(&node.peer).await?;
        socket.write_all(&opening.preface).await?;
        let (host, _) = node.peer.rsplit_once(':').unwrap();
        let mut intruder = Self(match tls {
            Some(tls) => Box::new(tls.connect(host, socket).await?),
            None => Box::new(socket),
        });
        intruder.0.write_all(&opening.hello).await?;
        intruder.0.flush().await?;
        let hello = frame(&read_frame(&mut intruder.0).await?);
        Ok((intruder, hello))
    }

    /// Forwards a put to the leader, as a follower does for its clients.
    pub async fn forward_put(&mut self, leader: &Node, key: &'static str) {
        let status = leader.status().await;
        let put = PutRequest { key: key.into(), value: "intruder".into(), ..PutRequest::default() };
        let operation = Operation::Kv(Arc::new(Request::Put(put)));
        let mut body = BytesMut::new();
        PeerMessage::Forward {
            id: 1,
            to: DiskId(status.member_id),
            term: tidemark_log::Term(status.term),
            operation,
            allowance: Allowance::default(),
        }
        .encode(&mut body);
        self.send(&body).await;
    }

    /// Sends a Raft heartbeat as the disk `from`. A node that believes it moves to `term`.
    pub async fn send_heartbeat(&mut self, cluster_id: u64, from: u64, to: u64, term: u64) {
        let (replica_message, addressed, opens, raft, heartbeat) = (0_u8, 1_u8, 1_u64, 0_u8, 2_u8);
        let header =
            (replica_message, addressed, cluster_id, from, opens, to, raft, heartbeat, term);
        let unused_fields = [0_u8; 14];
        let body = postcard::to_stdvec(&(header, unused_fields)).unwrap();
        PeerMessage::decode(body.clone().into()).expect("this is how a heartbeat is encoded");
        self.send(&body).await;
    }

    /// Asks for the value of this length that was put at `revision`, and returns the encoded reply.
    pub async fn fetch_value(&mut self, revision: i64, len: usize) -> io::Result<Vec<u8>> {
        let id = ValueId { index: tidemark_log::Index(revision.cast_unsigned()), ordinal: 0 };
        let request = ValueRequest::Values(vec![(id, len as u32)]);
        self.send(&StateRequest::Values(0, request).encode()).await;
        within_limit("a value", read_frame(&mut self.0)).await
    }

    /// Makes the first request of a state transfer, and waits for the reply.
    pub async fn begin_transfer(&mut self) -> io::Result<Vec<u8>> {
        let first = tidemark_log::Index(0);
        self.send(&StateRequest::Summary { after: first, at_least: Some(first) }.encode()).await;
        within_limit("a summary", read_frame(&mut self.0)).await
    }

    /// Ends the connection. When this returns, the node has read all that it was going to.
    pub async fn hang_up(mut self) {
        let _ = self.0.shutdown().await;
        self.await_close().await;
    }

    /// Waits for the node to close the connection.
    pub async fn await_close(mut self) {
        let _ = within_limit("the node to hang up", self.0.read_to_end(&mut Vec::new())).await;
    }

    /// The node may have hung up, which is one way to refuse.
    async fn send(&mut self, body: &[u8]) {
        let _ = self.0.write_all(&frame(body)).await;
        let _ = self.0.flush().await;
    }
}

fn frame(body: &[u8]) -> Vec<u8> {
    let length = body.len() as u32;
    let header = [length, !length, crc_fast::crc32_iscsi(body)].map(u32::to_le_bytes);
    [header.as_flattened(), body].concat()
}

async fn read_frame(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<Vec<u8>> {
    let mut header = [0; FRAME_HEADER_BYTES];
    stream.read_exact(&mut header).await?;
    let mut body = vec![0; u32::from_le_bytes(*header.first_chunk().unwrap()) as usize];
    stream.read_exact(&mut body).await?;
    Ok(body)
}
