//! Past revisions and previous values, on every member and with the answers that etcd gives.

use bytes::Bytes;
use tidemark_cluster::{ClusterSpec, System};
use tidemark_etcd::pb::watch_request::RequestUnion;
use tidemark_etcd::{Answers, Client, method, pb};

use crate::catch_up::{SHORT_LOG, trim_past};
use crate::cluster::Cluster;
use crate::node::Node;
use crate::program::{TIME_LIMIT, assert_says, etcdctl, eventually};

fn client_of(address: &str) -> Client {
    Client::new(address).with_timeout(TIME_LIMIT)
}

async fn put(client: &Client, key: &str, value: Vec<u8>) -> i64 {
    let put =
        pb::PutRequest { key: key.to_owned().into(), value: value.into(), ..Default::default() };
    eventually("a put", async || client.put(&put).await).await.header.unwrap().revision
}

/// Puts short and long values on a few seats, and deletes some. Returns each write's revision, and the number of events.
async fn sell(client: &Client, seed: u64) -> (Vec<i64>, usize) {
    let (mut rng, mut revisions, mut events) = (fastrand::Rng::with_seed(seed), Vec::new(), 0);
    for number in 0..200 {
        let key = format!("seat/{}", rng.u8(..10));
        if rng.u8(..5) > 0 {
            revisions.push(put(client, &key, vec![number; rng.usize(..400)]).await);
            events += 1;
            continue;
        }
        let delete =
            pb::DeleteRangeRequest { key: key.into(), range_end: "seat0".into(), prev_kv: false };
        let reply: pb::DeleteRangeResponse =
            client.call(method::DELETE_RANGE, &delete).await.unwrap();
        revisions.extend((reply.deleted > 0).then(|| reply.header.unwrap().revision));
        events += reply.deleted as usize;
    }
    (revisions, events)
}

/// Lists the seats at `revision`, with each page from the next client.
async fn list(clients: &[Client], revision: i64) -> Vec<pb::KeyValue> {
    let (mut seats, mut key) = (Vec::new(), Bytes::from("seat/"));
    for client in clients.iter().cycle() {
        let page = pb::RangeRequest {
            key,
            range_end: "seat0".into(),
            limit: 1,
            revision,
            ..Default::default()
        };
        let reply: pb::RangeResponse =
            eventually("a page", async || client.call(method::RANGE, &page).await).await;
        seats.extend(reply.kvs);
        match seats.last().filter(|_| reply.more) {
            Some(last) => key = [&last.key[..], &[0]].concat().into(),
            None => break,
        }
    }
    seats
}

async fn watch(client: &Client, start_revision: i64) -> Answers {
    let (key, range_end) = ("seat/".into(), "seat0".into());
    let create = pb::WatchCreateRequest {
        key,
        range_end,
        start_revision,
        prev_kv: true,
        ..Default::default()
    };
    let request = pb::WatchRequest { request_union: Some(RequestUnion::CreateRequest(create)) };
    let mut watch = client.stream(method::WATCH, &request).await.unwrap();
    assert!(next(&mut watch).await.created);
    watch
}

async fn next(watch: &mut Answers) -> pb::WatchResponse {
    watch.next().await.unwrap().unwrap()
}

async fn take_events(mut watch: Answers, count: usize) -> Vec<pb::Event> {
    let mut events = Vec::new();
    while events.len() < count {
        let response = next(&mut watch).await;
        assert!(!response.canceled, "{response:?}");
        events.extend(response.events);
    }
    events
}

/// The events of some sales, and the seats after each. Each revision is replaced by its write's number.
async fn story(client: Client) -> (Vec<pb::Event>, Vec<Vec<pb::KeyValue>>) {
    put(&client, "ready", Vec::new()).await;
    let live = watch(&client, 0).await;
    let (revisions, count) = sell(&client, 1).await;
    let (mut events, mut lists) = (take_events(live, count).await, Vec::new());
    assert!(take_events(watch(&client, revisions[0]).await, count).await == events);
    for revision in &revisions {
        lists.push(list(std::slice::from_ref(&client), *revision).await);
    }
    let in_events = events.iter_mut().flat_map(|it| it.kv.iter_mut().chain(&mut it.prev_kv));
    for kv in in_events.chain(lists.iter_mut().flatten()) {
        for revision in [&mut kv.create_revision, &mut kv.mod_revision] {
            *revision = revisions.binary_search(revision).map_or(-1, |at| at.try_into().unwrap());
        }
    }
    (events, lists)
}

#[tokio::test]
async fn past_lists_and_previous_values_are_those_that_etcd_gives() {
    let dir = tempfile::tempdir().unwrap();
    let spec = ClusterSpec { nodes: 1, ..ClusterSpec::new(System::Etcd, dir.path()) };
    let mut etcd = tidemark_cluster::Cluster::new(spec).unwrap();
    etcd.start_new().unwrap();
    let expected = story(client_of(&etcd.nodes()[0].client)).await;
    let cluster = Cluster::start(3, "").await;
    assert_eq!(story(client_of(&cluster.nodes[1].client)).await, expected);
}

#[tokio::test]
async fn a_list_is_paged_through_every_member_after_a_crash_and_a_transfer_until_it_is_compacted() {
    let mut cluster = Cluster::start(3, SHORT_LOG).await;
    let clients: Vec<_> = cluster.nodes.iter().map(|node| client_of(&node.client)).collect();
    sell(&clients[0], 2).await;
    let mut then = 0;
    for seat in ["seat/a", "seat/b", "seat/c"] {
        then = put(&clients[0], seat, vec![1; 1000]).await;
    }
    let seats = list(&clients, 0).await;
    let (later, _) = sell(&clients[1], 3).await;
    trim_past(&mut cluster, later[later.len() - 1].cast_unsigned()).await;
    cluster.nodes.iter_mut().for_each(Node::kill);
    cluster.nodes[2].wipe();
    cluster.start_all().await;
    assert_eq!(list(&clients, then).await, seats);

    etcdctl(&cluster.endpoints(), &format!("compaction {then}")).await.unwrap();
    assert_eq!(list(&clients, then).await, seats);
    for node in &cluster.nodes {
        let refusal = etcdctl(&node.client, &format!("get seat/a --rev {}", then - 1)).await;
        assert_says(&refusal.unwrap_err(), "required revision has been compacted");
    }
}

#[tokio::test]
async fn a_watcher_is_told_compacted_instead_of_missing_a_previous_value() {
    let cluster = Cluster::start(1, "--history-retention 1s").await;
    let (address, client) = (&cluster.nodes[0].client, client_of(&cluster.nodes[0].client));
    let first = put(&client, "seat/1", vec![1; 1000]).await;
    let second = put(&client, "seat/1", vec![2; 1000]).await;
    let get = format!("get seat/1 --rev {first}");
    let refusal =
        eventually("its expiry", async || etcdctl(address, &get).await.err().ok_or("it is served"))
            .await;
    assert_says(&refusal, "required revision has been compacted");
    let mut watch = watch(&client, first).await;
    assert_eq!(next(&mut watch).await.events.len(), 1);
    let end = next(&mut watch).await;
    assert_eq!((end.canceled, end.compact_revision), (true, second + 1));
}
