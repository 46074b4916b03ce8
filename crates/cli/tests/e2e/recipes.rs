//! The guide's commands and the examples, while an attempt that has timed out is still on its way.

use std::fs;

use tokio::io::{AsyncWriteExt, copy};
use tokio::net::tcp::OwnedWriteHalf;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;

use crate::cluster::Cluster;
use crate::elections::read_frame;
use crate::node::Node;
use crate::program::{assert_says, command, etcdctl, repository, run, within_limit};

/// The guide's blocks of commands, for this node.
fn blocks(node: &Node) -> Vec<String> {
    let guide = fs::read_to_string(repository("docs/applications.md")).unwrap();
    let blocks = guide.split("```sh\n").skip(1).map(|it| it.split_once("```").unwrap().0);
    let blocks = blocks.filter(|it| !it.starts_with("examples/"));
    let watch = "! timeout 1 etcdctl watch";
    blocks
        .map(|it| it.replace("localhost:2379", &node.client).replace("etcdctl watch", watch))
        .collect()
}

async fn paste(node: &Node, script: &str) -> String {
    let mut shell = command("bash", "-ec");
    shell.arg(script).env("ETCDCTL_ENDPOINTS", &node.client);
    shell.env("ETCDCTL_DIAL_TIMEOUT", "60s").env("ETCDCTL_COMMAND_TIMEOUT", "60s");
    run(&mut shell, "").await.unwrap()
}

async fn value_of(node: &Node, key: &str) -> String {
    etcdctl(&node.client, &format!("get --print-value-only {key}")).await.unwrap().trim().to_owned()
}

#[tokio::test]
async fn the_guides_commands_work_in_their_order() {
    let cluster = Cluster::start(1, "").await;
    let node = &cluster.nodes[0];
    let said = paste(node, &blocks(node).concat()).await;
    let verdicts: Vec<_> = said.lines().filter(|it| ["SUCCESS", "FAILURE"].contains(it)).collect();
    assert_eq!(verdicts.len(), 6, "{said}");
    assert_says(&said, r#""value":"70""#);
    for order in 41..=43 {
        assert_eq!(value_of(node, &format!("order/{order}")).await, "booked");
    }
}

/// Each recipe is pasted once more at the end, as its first attempt would arrive.
#[tokio::test]
async fn by_the_guide_a_buyer_who_was_told_no_is_never_booked() {
    let cluster = Cluster::start(1, "").await;
    let node = &cluster.nodes[0];
    let blocks = blocks(node);
    let block = |words: &str| blocks.iter().find(|it| it.contains(words)).unwrap();
    let recipes = [
        ("order/41", "put order/41 booked", "put voyage/7/leg-2 ben", "del voyage/7/leg-2"),
        ("order/42", "request_add", "put voyage/7/tonnes 10", "put voyage/7/tonnes 100"),
        ("order/43", "put order/43 held", "put voyage/7/leg-3 ben", "del voyage/7/leg-3"),
    ];
    for (order, words, take, give_back) in recipes {
        etcdctl(&node.client, take).await.unwrap();
        let said = paste(node, block(words)).await;
        assert!(said.contains("FAILURE") || said.contains("out of bounds"), "{said}");
        assert_says(&paste(node, &block("refused").replace("order/41", order)).await, "SUCCESS");

        etcdctl(&node.client, give_back).await.unwrap();
        let before = etcdctl(&node.client, "get --from-key a").await;
        paste(node, block(words)).await;
        assert_eq!(etcdctl(&node.client, "get --from-key a").await, before);
    }
}

/// A link to a node that holds back the first request which names an order, and loses its cancellation.
struct SlowLink {
    address: String,
    held: mpsc::Receiver<HeldRequest>,
}

struct HeldRequest {
    frames: Vec<u8>,
    far: OwnedWriteHalf,
    /// It gets a message for each call that the node has ended.
    ends: mpsc::UnboundedReceiver<()>,
}

impl SlowLink {
    async fn to(node: &Node) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (address, target) = (listener.local_addr().unwrap().to_string(), node.client.clone());
        let (sender, held) = mpsc::channel(1);
        tokio::spawn(async move {
            let near = listener.accept().await.unwrap().0;
            let request = Self::carry(near, TcpStream::connect(target).await.unwrap()).await;
            sender.send(request).await.ok();
        });
        Self { address, held }
    }

    async fn carry(near: TcpStream, far: TcpStream) -> HeldRequest {
        const PREFACE_BYTES: u64 = 24;
        const DATA: u8 = 0;
        const TRAILERS: [u8; 2] = [1, 5];
        let ((mut from_client, mut to_client), (mut from_node, mut far)) =
            (near.into_split(), far.into_split());
        let (ended, mut ends) = mpsc::unbounded_channel();
        tokio::spawn(async move {
            while from_node.peek(&mut [0]).await.is_ok_and(|count| count > 0) {
                let frame = read_frame(&mut from_node).await;
                if frame[3..5] == TRAILERS {
                    _ = ended.send(());
                }
                _ = to_client.write_all(&frame).await;
            }
        });
        copy(&mut tokio::io::AsyncReadExt::take(&mut from_client, PREFACE_BYTES), &mut far)
            .await
            .unwrap();
        let mut frames = Vec::new();
        loop {
            let frame = read_frame(&mut from_client).await;
            let names_order = frame.windows(5).any(|it| it == b"order");
            if frame[3] != DATA || (frames.is_empty() && !names_order) {
                far.write_all(&frame).await.unwrap();
                continue;
            }
            frames.extend(&frame);
            if frame[4] & 1 == 1 {
                while ends.try_recv().is_ok() {}
                // The client must see a silent link, and not a broken one.
                tokio::spawn(async move { copy(&mut from_client, &mut tokio::io::sink()).await });
                return HeldRequest { frames, far, ends };
            }
        }
    }

    /// Delivers the request, and waits until the node has answered it.
    async fn deliver(mut self) {
        let mut held = within_limit("the request", self.held.recv()).await.unwrap();
        held.far.write_all(&held.frames).await.unwrap();
        within_limit("its answer", held.ends.recv()).await.unwrap();
    }
}

async fn example(name: &str, endpoints: &str, arguments: &str) -> Result<String, String> {
    // Debian's Python, which is the one that has Debian's clients.
    let mut python = command("/usr/bin/python3", "");
    python.arg(repository(name)).arg(endpoints).args(arguments.split_whitespace());
    run(&mut python, "").await
}

#[tokio::test]
async fn the_booking_example_never_books_a_buyer_whom_it_has_refused() {
    let cluster = Cluster::start(1, "").await;
    let (node, link) = (&cluster.nodes[0], SlowLink::to(&cluster.nodes[0]).await);
    example("examples/booking.py", &node.client, "berth/7 cy").await.unwrap();
    let endpoints = format!("{},{}", link.address, node.client);
    let told = example("examples/booking.py", &endpoints, "berth/7 ada").await.unwrap_err();
    assert_says(&told, "taken by cy");
    etcdctl(&node.client, "del berth/7").await.unwrap();
    link.deliver().await;
    assert_eq!(value_of(node, "berth/7").await, "");
}

#[tokio::test]
async fn the_sales_example_never_sells_to_a_buyer_whom_it_has_refused() {
    let cluster = Cluster::start(1, "").await;
    let (node, link) = (&cluster.nodes[0], SlowLink::to(&cluster.nodes[0]).await);
    let endpoints = format!("{},{}", link.address, node.client);
    assert_says(&example("examples/sales.py", &endpoints, "").await.unwrap(), "167 sold out");
    let keys = etcdctl(&node.client, "get --keys-only --prefix voyage/").await.unwrap();
    let capacity = keys.lines().find(|key| key.ends_with("tonnes")).unwrap();
    etcdctl(&node.client, &format!("put {capacity} 300")).await.unwrap();
    link.deliver().await;
    assert_eq!(value_of(node, capacity).await, "300");
}
