//! Past revisions and previous values, on every member and with the answers that etcd gives.

use std::fmt::Debug;

use bytes::Bytes;
use tidemark_cluster::{ClusterSpec, System};
use tidemark_etcd::pb::watch_create_request::FilterType;
use tidemark_etcd::pb::watch_request::RequestUnion;
use tidemark_etcd::{Answers, Client, grpc, method, pb};

use crate::catch_up::{SHORT_LOG, trim_past};
use crate::cluster::Cluster;
use crate::node::Node;
use crate::program::{TIME_LIMIT, assert_says, etcdctl, eventually, within_limit};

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
    renumber(events.iter_mut().flat_map(rows_of).chain(lists.iter_mut().flatten()), &revisions);
    (events, lists)
}

fn rows_of(event: &mut pb::Event) -> impl Iterator<Item = &mut pb::KeyValue> {
    event.kv.iter_mut().chain(&mut event.prev_kv)
}

fn renumber<'a>(rows: impl Iterator<Item = &'a mut pb::KeyValue>, revisions: &[i64]) {
    for kv in rows {
        for revision in [&mut kv.create_revision, &mut kv.mod_revision] {
            *revision = revisions.binary_search(revision).map_or(-1, |at| at.try_into().unwrap());
        }
    }
}

/// Requires that a story goes the same way on a real etcd, and on one of three members.
async fn assert_as_in_etcd<T: PartialEq + Debug>(story: impl AsyncFn(Client) -> T) {
    let dir = tempfile::tempdir().unwrap();
    let spec = ClusterSpec { nodes: 1, ..ClusterSpec::new(System::Etcd, dir.path()) };
    let mut etcd = tidemark_cluster::Cluster::new(spec).unwrap();
    etcd.start_new().unwrap();
    let expected = story(client_of(&etcd.nodes()[0].client)).await;
    let cluster = Cluster::start(3, "").await;
    assert_eq!(story(client_of(&cluster.nodes[1].client)).await, expected);
}

#[tokio::test]
async fn past_lists_and_previous_values_are_those_that_etcd_gives() {
    assert_as_in_etcd(story).await;
}

/// The events of each of many watchers on one stream, which start in the past or now, and are sent in fragments.
async fn story_of_many_watchers(client: Client) -> Vec<Vec<pb::Event>> {
    const WATCHERS: usize = 300;
    const LAST: &[u8] = b"last";
    let (mut revisions, _) = sell(&client, 4).await;
    let (mut rng, mut frames) = (fastrand::Rng::with_seed(5), Vec::new());
    for _ in 0..WATCHERS {
        let (first, beyond) = (rng.u8(..9), rng.u8(1..6));
        let ends = [String::new(), format!("seat/{}", (first + beyond).min(9)), "\0".to_owned()];
        let create = pb::WatchCreateRequest {
            key: format!("seat/{first}").into(),
            range_end: rng.choice(ends).unwrap().into(),
            start_revision: if rng.bool() { 0 } else { *rng.choice(&revisions).unwrap() },
            filters: rng.bool().then_some(FilterType::Nodelete.into()).into_iter().collect(),
            prev_kv: rng.bool(),
            fragment: true,
            ..Default::default()
        };
        let request = pb::WatchRequest { request_union: Some(RequestUnion::CreateRequest(create)) };
        grpc::encode_into(&mut frames, &request, &[]);
    }
    let mut watch = client.stream_framed(method::WATCH, frames.into()).await.unwrap();
    let (mut events, mut created) = (vec![Vec::new(); WATCHERS], 0);
    while created < WATCHERS {
        let response = next(&mut watch).await;
        created += usize::from(response.created);
        events[response.watch_id as usize].extend(response.events);
    }
    revisions.extend(sell(&client, 6).await.0);
    let has_ended = |events: &Vec<pb::Event>| {
        events.last().is_some_and(|it| it.kv.as_ref().unwrap().value == LAST)
    };
    let put_last = |seat| {
        let put = pb::PutRequest {
            key: format!("seat/{seat}").into(),
            value: LAST.into(),
            ..Default::default()
        };
        pb::RequestOp { request: Some(pb::request_op::Request::RequestPut(put)) }
    };
    client
        .txn(&pb::TxnRequest { success: (0..10).map(put_last).collect(), ..Default::default() })
        .await
        .unwrap();
    while !events.iter().all(has_ended) {
        let response = next(&mut watch).await;
        assert!(!response.canceled, "{response:?}");
        events[response.watch_id as usize].extend(response.events);
    }
    renumber(events.iter_mut().flatten().flat_map(rows_of), &revisions);
    events
}

#[tokio::test]
async fn many_watchers_of_one_stream_get_the_events_that_etcd_gives() {
    assert_as_in_etcd(story_of_many_watchers).await;
}

#[tokio::test]
async fn a_large_revision_is_sent_in_fragments_as_in_etcd() {
    assert_as_in_etcd(async |client| {
        for seat in 0..5 {
            put(&client, &format!("seat/{seat}"), vec![seat; 1 << 20]).await;
        }
        let (key, range_end) = (Bytes::from("seat/"), Bytes::from("seat0"));
        let delete = pb::DeleteRangeRequest {
            key: key.clone(),
            range_end: range_end.clone(),
            prev_kv: false,
        };
        let start_revision = client.delete_range(&delete).await.unwrap().header.unwrap().revision;
        let create = pb::WatchCreateRequest {
            key,
            range_end,
            start_revision,
            prev_kv: true,
            fragment: true,
            ..Default::default()
        };
        let request = pb::WatchRequest { request_union: Some(RequestUnion::CreateRequest(create)) };
        let mut watch = client.stream(method::WATCH, &request).await.unwrap();
        assert!(next(&mut watch).await.created);
        let mut fragments = Vec::new();
        while fragments.last().is_none_or(|(is_fragment, _)| *is_fragment) {
            let response = next(&mut watch).await;
            let rows = response.events.into_iter().filter_map(|it| it.prev_kv);
            fragments.push((
                response.fragment,
                rows.map(|it| (it.key, it.value.len())).collect::<Vec<_>>(),
            ));
        }
        fragments
    })
    .await;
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

/// Returns a revision from before the nodes 1 and 2 fetched their states.
async fn cluster_with_one_history() -> (Cluster, i64) {
    let mut cluster = Cluster::start(3, SHORT_LOG).await;
    let then = put(&client_of(&cluster.nodes[0].client), "seat/a", vec![1]).await;
    for node in [1, 2] {
        let last = put(&client_of(&cluster.nodes[0].client), "seat/a", vec![2]).await;
        cluster.nodes[node].stop().await;
        trim_past(&mut cluster, last.cast_unsigned() + 10).await;
        cluster.start_all().await;
        cluster.assert_nothing_is_lost().await;
    }
    (cluster, then)
}

#[tokio::test]
async fn a_recent_revision_is_not_called_compacted_while_the_member_that_has_it_is_down() {
    let (mut cluster, then) = cluster_with_one_history().await;
    cluster.nodes[0].stop().await;
    let client = client_of(&cluster.nodes[cluster.leader().await].client);
    let get = pb::RangeRequest { key: "seat/a".into(), revision: then, ..Default::default() };
    let read: Result<pb::RangeResponse, _> = client.call(method::RANGE, &get).await;
    let why = read.unwrap_err().to_string();
    assert!(!why.contains("compacted"), "{why}");
    cluster.start_all().await;
    assert_eq!(list(&[client], then).await[0].value, [1][..]);
}

#[tokio::test]
async fn a_watch_may_start_at_the_revision_of_a_fetched_state() {
    let (mut cluster, _) = cluster_with_one_history().await;
    let fetched = (cluster.nodes[2].status().await.first_index - 1).cast_signed();
    cluster.write(1, 1).await;
    let mut firsts = Vec::new();
    for node in [0, 2] {
        let options = etcd_client::WatchOptions::new().with_all_keys().with_start_revision(fetched);
        let mut watch = cluster.nodes[node].connect().await.watch("", Some(options)).await.unwrap();
        watch.message().await.unwrap();
        let reply = within_limit("an event", watch.message()).await.unwrap().unwrap();
        assert!(!reply.canceled(), "{reply:?}");
        let first = reply.events()[0].kv().unwrap();
        firsts.push((first.key().to_vec(), first.mod_revision()));
    }
    assert_eq!(firsts[0], firsts[1]);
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
