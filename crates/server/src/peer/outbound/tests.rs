use tidemark_core::Operation;
use tidemark_etcd::pb::PutRequest;
use tidemark_kv::Request;
use tidemark_replica::DiskId;
use tokio::net::{TcpListener, TcpSocket};
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};

use super::*;
use crate::fixture::PATIENCE;
use crate::net::tls::PeerTls;
use crate::peer::frame::{Frames, MESSAGE_BYTES_MAX};
use crate::peer::occupants::Occupants;

const LARGE_BYTES: usize = 256 << 10;
/// So many large messages are more than the sockets hold, and so are written in parts.
const FLOOD: usize = 64;

fn handshake(name: &str) -> Handshake {
    let (_, roster) = tokio::sync::watch::channel(Arc::default());
    Handshake {
        name: name.parse().unwrap(),
        disk: DiskId(1),
        tls: PeerTls::default(),
        roster,
        dialler: tidemark_dial::Dialler::default(),
        occupants: Occupants::new(),
        timeout: 2 * PATIENCE,
    }
}

/// The request of message `id`, which no other message has.
fn put(id: u64, bytes: usize) -> Request {
    let mut value = vec![0; bytes];
    fastrand::Rng::with_seed(id).fill(&mut value);
    Request::Put(PutRequest { key: "k".into(), value: value.into(), ..PutRequest::default() })
}

async fn soon<T>(step: impl Future<Output = T>) -> T {
    timeout(PATIENCE, step).await.expect("it never happened")
}

async fn await_frame(stream: &mut Stream, is_awaited: fn(&[u8]) -> bool) {
    let mut frames = Frames::new(MESSAGE_BYTES_MAX);
    while !std::iter::from_fn(|| frames.take().unwrap()).any(|body| is_awaited(&body)) {
        frames.fill(stream).await.unwrap();
    }
}

/// A node's links, and the listener of their one peer.
struct Pair {
    links: Links,
    events: UnboundedReceiver<PeerEvent>,
    listener: TcpListener,
    /// The process that answers there.
    peer: Handshake,
    /// The size of each message that was sent. Its place here is its id.
    sent: Vec<usize>,
}

/// The peer's end of one connection.
struct Peer {
    control: Stream,
    bulk: Stream,
    frames: Frames,
    /// The message that must come next.
    next: usize,
}

impl Pair {
    fn new(queue_bytes_max: usize) -> Self {
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_recv_buffer_size(128 << 10).unwrap();
        socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
        let listener = socket.listen(8).unwrap();
        let (post, events) = unbounded_channel();
        let mailbox = Mailbox::new(move |event| drop(post.send(event)));
        let mut links = Links::new(handshake("us"), mailbox, queue_bytes_max).unwrap();
        links.connect_to([("peer".into(), listener.local_addr().unwrap().to_string())].into());
        Self { links, events, listener, peer: handshake("peer"), sent: Vec::new() }
    }

    async fn accept(&mut self) -> Peer {
        let accept = async |purpose| {
            let (peer, (mut socket, _)) = (&self.peer, self.listener.accept().await.unwrap());
            assert_eq!(peer.read_purpose(&mut socket).await.unwrap(), purpose);
            peer.accept(socket, &mut None).await.unwrap().0
        };
        let control = soon(accept(Purpose::Control)).await;
        let bulk = soon(accept(Purpose::Bulk)).await;
        assert!(matches!(soon(self.events.recv()).await, Some(PeerEvent::Dialled(_, _, None))));
        assert!(matches!(soon(self.events.recv()).await, Some(PeerEvent::Up(_))));
        Peer { control, bulk, frames: Frames::new(MESSAGE_BYTES_MAX), next: self.sent.len() }
    }

    async fn hear_down(&mut self) {
        assert!(matches!(soon(self.events.recv()).await, Some(PeerEvent::Down(_))));
    }

    async fn hear_unreachable(&mut self) -> String {
        loop {
            match soon(self.events.recv()).await.unwrap() {
                PeerEvent::Unreachable(_, cause) => return cause,
                event => assert!(
                    matches!(event, PeerEvent::Dialled(..) | PeerEvent::Closed(..)),
                    "{event:?}"
                ),
            }
        }
    }

    fn send(&mut self, count: usize, bytes: usize) {
        for _ in 0..count {
            let id = self.sent.len() as u64;
            let operation = Operation::Kv(Arc::new(put(id, bytes)));
            self.links.send(
                &"peer".into(),
                PeerMessage::Forward {
                    id,
                    to: DiskId(1),
                    term: tidemark_log::Term(1),
                    operation,
                    allowance: tidemark_core::Allowance::default(),
                },
            );
            self.sent.push(bytes);
        }
        self.links.flush(false);
    }

    fn queued(&self) -> usize {
        let queues = self.links.by_name["peer"].shared.queues.lock();
        queues.as_ref().map_or(0, |queues| queues.bulk.messages.len())
    }

    async fn until(&self, holds: impl Fn(&Self) -> bool) {
        soon(async {
            while !holds(self) {
                sleep(Duration::from_millis(1)).await;
            }
        })
        .await;
    }

    /// Leaves the writer in the middle of a write.
    async fn flood(&mut self) {
        self.send(FLOOD, LARGE_BYTES);
        self.until(|it| it.queued() < FLOOD).await;
    }
}

impl Peer {
    /// Reads until `count` messages in all have come, or the connection ends.
    async fn read(&mut self, sent: &[usize], count: usize) -> io::Result<()> {
        while self.next < count {
            let Some(body) = self.frames.take().unwrap() else {
                soon(self.frames.fill(&mut self.bulk)).await?;
                continue;
            };
            if body.is_empty() {
                continue;
            }
            let Ok(PeerMessage::Forward { id, operation, .. }) = PeerMessage::decode(body) else {
                panic!("message {} is not one that was sent", self.next)
            };
            assert_eq!(id, self.next as u64);
            assert!(
                matches!(operation, Operation::Kv(it) if *it == put(id, sent[self.next])),
                "message {id} was changed"
            );
            self.next += 1;
        }
        Ok(())
    }

    async fn read_all(&mut self, pair: &Pair) -> io::Result<()> {
        self.read(&pair.sent, pair.sent.len()).await
    }

    /// Panics unless the connection ends, with no gap before that.
    async fn read_to_end(&mut self, pair: &Pair) {
        self.read(&pair.sent, usize::MAX).await.unwrap_err();
    }
}

#[tokio::test]
async fn an_answer_does_not_wait_behind_a_request_of_the_same_round() {
    let mut pair = Pair::new(usize::MAX);
    let mut peer = pair.accept().await;
    pair.links.send(&"peer".into(), PeerMessage::ReadIndexResponse { id: 1, read_index: None });
    pair.send(1, 1);
    soon(await_frame(&mut peer.control, |body| !body.is_empty())).await;
    peer.read_all(&pair).await.unwrap();
}

#[tokio::test]
async fn messages_stay_whole_and_in_order_whichever_thread_writes_them() {
    let (mut pair, mut rng) = (Pair::new(usize::MAX), fastrand::Rng::with_seed(1));
    let mut peer = pair.accept().await;
    for round in 0..3000 {
        if round % 500 == 0 {
            pair.send(FLOOD, LARGE_BYTES);
        }
        pair.send(rng.usize(1..4), rng.usize(..INLINE_BYTES_MAX));
        // The peer is often behind, so messages are queued during writes.
        match rng.u8(..3) {
            0 => peer.read_all(&pair).await.unwrap(),
            1 => peer.read(&pair.sent, peer.next + 1).await.unwrap(),
            _ => tokio::task::yield_now().await,
        }
    }
    peer.read_all(&pair).await.unwrap();
    assert!(pair.events.is_empty());
}

#[tokio::test]
async fn a_peer_that_closes_either_lane_is_dialled_again_and_sent_nothing_old() {
    let mut pair = Pair::new(usize::MAX);
    let mut peer = pair.accept().await;
    for closes_bulk in [true, false].repeat(2) {
        pair.flood().await;
        pair.send(1, 1);
        let open = if closes_bulk {
            drop(peer.bulk);
            peer.control
        } else {
            drop(peer.control);
            peer.bulk
        };
        pair.hear_down().await;
        drop(open);

        pair.send(1, 1);
        peer = pair.accept().await;
        pair.send(1, 1);
        peer.read_all(&pair).await.unwrap();
    }
}

#[tokio::test]
async fn a_peer_that_lets_its_queue_fill_loses_the_connection_and_sees_no_gap() {
    let mut pair = Pair::new(2 * FLOOD * LARGE_BYTES);
    let mut peer = pair.accept().await;
    pair.flood().await;
    peer.read(&pair.sent, 1).await.unwrap();
    pair.send(4 * FLOOD, LARGE_BYTES);
    // Reading makes room in a queue that still exists, so one of these would arrive behind the gap.
    while peer.read(&pair.sent, peer.next + 1).await.is_ok() {
        pair.send(1, 1);
    }
    pair.hear_down().await;

    let mut peer = pair.accept().await;
    pair.send(1, 1);
    peer.read_all(&pair).await.unwrap();
}

#[tokio::test]
async fn a_removed_member_leaves_nothing_on_the_senders_thread() {
    let mut pair = Pair::new(usize::MAX);
    let mut peer = pair.accept().await;
    pair.flood().await;
    pair.links.connect_to(BTreeMap::new());
    pair.hear_down().await;
    pair.until(|it| it.links.sender.handle().metrics().num_alive_tasks() == 0).await;
    peer.read_to_end(&pair).await;
}

#[tokio::test]
async fn a_silent_occupant_is_given_up_once_a_refused_caller_answers_at_its_address() {
    let mut pair = Pair::new(usize::MAX);
    let _frozen = pair.accept().await;
    let successor = handshake("peer");
    pair.links.handshake.occupants.admit(&successor.name, successor.occupants.own()).unwrap_err();
    let (mut socket, _) = soon(pair.listener.accept()).await.unwrap();
    successor.read_purpose(&mut socket).await.unwrap();
    let _look = successor.accept(socket, &mut None).await.unwrap();
    pair.hear_down().await;
}

#[tokio::test]
async fn idle_connections_carry_empty_frames() {
    let mut pair = Pair::new(usize::MAX);
    let mut peer = pair.accept().await;
    for stream in [&mut peer.control, &mut peer.bulk] {
        soon(await_frame(stream, <[u8]>::is_empty)).await;
    }
}

#[tokio::test]
async fn a_dead_process_is_reported_whether_its_proxy_closes_or_waits_or_another_process_answers() {
    for cause in ["closed the connection", "yet to answer", "restarted"] {
        let mut pair = Pair::new(usize::MAX);
        drop(pair.accept().await);
        pair.hear_down().await;
        let (mut socket, _) = soon(pair.listener.accept()).await.unwrap();
        let _open = match cause {
            "restarted" => {
                pair.peer.read_purpose(&mut socket).await.unwrap();
                handshake("peer").accept(socket, &mut None).await.unwrap().0
            }
            "yet to answer" => Stream::Left(socket),
            _ => {
                tokio::io::AsyncWriteExt::shutdown(&mut socket).await.unwrap();
                Stream::Left(socket)
            }
        };
        assert!(pair.hear_unreachable().await.contains(cause), "{cause}");
    }
}

#[tokio::test]
async fn a_new_connection_reports_an_entry_that_the_memory_has_corrupted() {
    use tidemark_kv::testing::{Serial, flip_in_memory};
    /// An append in term 3 after index 4, and the term of its one entry.
    const HEADER: [u8; 31] = [
        0, 1, 8, 1, 9, 2, 0, 0, 3, 4, 3, 4, 3, 0, 0, 0, 0, 5, 6, 7, 3, 4, 0, 3, 0, 0, 0, 0, 0, 0, 0,
    ];
    let mut model = Serial::default();
    model.run(&put(0, 200)).unwrap();
    let tidemark_log::Entry { kind, payload, .. } = model.log.remove(0);
    let len = (payload.len() as u32).to_le_bytes();
    let bytes = bytes::Bytes::from([&HEADER[..], &[kind], &len, &payload].concat());
    let [sound, corrupt] = [(); 2].map(|()| PeerMessage::decode(bytes.clone()).unwrap());

    let mut pair = Pair::new(LARGE_BYTES);
    let mut peer = pair.accept().await;
    pair.links.send(&"peer".into(), sound);
    pair.links.flush(false);
    soon(await_frame(&mut peer.bulk, |body| !body.is_empty())).await;
    flip_in_memory(&bytes);
    pair.links.send(&"peer".into(), corrupt);
    pair.links.flush(false);
    pair.hear_down().await;
    assert!(matches!(soon(pair.events.recv()).await, Some(PeerEvent::CorruptEntry)));
}
