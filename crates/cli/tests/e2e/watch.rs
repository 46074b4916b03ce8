//! Tests that a watch delivers events in order and without gaps, from any retained revision.

use std::time::Duration;

use etcd_client::{
    Compare, CompareOp, EventType, Txn, TxnOp, WatchFilterType, WatchOptions, WatchResponse,
    WatchStream,
};
use rustix::process::Signal;
use tokio::io::{AsyncBufReadExt, BufReader};

use crate::catch_up::{SHORT_LOG, trim_past};
use crate::cluster::Cluster;
use crate::node::Node;
use crate::program::{
    TIME_LIMIT, assert_says, command, etcdctl, etcdctl_command, eventually, run, within_limit,
};

async fn next(stream: &mut WatchStream) -> WatchResponse {
    within_limit("a watch response", stream.message()).await.unwrap().unwrap()
}

pub async fn watch(node: &Node, key: &str, options: WatchOptions) -> WatchStream {
    let mut stream = node.connect().await.watch(key, Some(options)).await.unwrap();
    let created = next(&mut stream).await;
    assert!(created.created() && !created.canceled(), "{created:?}");
    stream
}

/// Checks that each acknowledged write from revision `from` on comes next, in order.
pub async fn assert_sees(stream: &mut WatchStream, cluster: &Cluster, from: i64) {
    let mut expected = cluster.acknowledged.iter().filter(|(_, (at, _))| *at >= from).peekable();
    let mut last = from - 1;
    while expected.peek().is_some() {
        let response = next(stream).await;
        assert!(!response.canceled(), "{response:?}");
        for kv in response.events().iter().map(|event| event.kv().unwrap()) {
            assert!(kv.mod_revision() > last, "{} came after {last}", kv.mod_revision());
            last = kv.mod_revision();
            // A put that had to be tried twice may show twice.
            let (key, (revision, value)) = *expected.peek().unwrap();
            assert_eq!((kv.key_str().unwrap(), kv.value() == value), (key.as_str(), true));
            expected.next_if(|_| last == *revision);
        }
    }
}

/// etcd's gRPC proxy puts all its clients' watches on one stream, and would not tell them of its end.
#[tokio::test]
async fn a_watch_with_bounds_as_long_as_etcd_takes_is_served_beside_the_others_of_its_stream() {
    let cluster = Cluster::start(1, "").await;
    let mut stream = watch(&cluster.nodes[0], "slot", WatchOptions::new()).await;
    let [start, end] = ["a", "z"].map(|letter| letter.repeat((1 << 20) - 100));
    stream.watch(start, Some(WatchOptions::new().with_range(end))).await.unwrap();
    let created = next(&mut stream).await;
    assert!(created.created() && !created.canceled(), "{created:?}");
    cluster.nodes[0].connect().await.put("slot", "sold", None).await.unwrap();
    let [first, second] = [next(&mut stream).await, next(&mut stream).await];
    assert_ne!(first.watch_id(), second.watch_id());
    assert_eq!((first.events().len(), second.events().len()), (1, 1));
}

#[tokio::test]
async fn a_watch_replays_the_past_and_follows_the_present_across_an_election() {
    let mut cluster = Cluster::start(3, "").await;
    cluster.write(50, 20_000).await;
    let (leader, follower) = (cluster.leader().await, cluster.follower().await);
    let middle = cluster.acknowledged["key/000025"].0;
    let prefix = WatchOptions::new().with_prefix();
    let node = &cluster.nodes[follower];
    let mut from_start = watch(node, "key/", prefix.clone().with_start_revision(1)).await;
    let mut from_middle = watch(node, "key/", prefix.clone().with_start_revision(middle)).await;
    let mut from_now = Vec::new();
    for _ in 0..50 {
        from_now.push(watch(node, "key/", prefix.clone()).await);
    }
    let now = cluster.acknowledged["key/000049"].0 + 1;

    cluster.write(20, 300).await;
    cluster.nodes[leader].kill();
    cluster.write(20, 300).await;
    assert_sees(&mut from_start, &cluster, 1).await;
    assert_sees(&mut from_middle, &cluster, middle).await;
    for stream in &mut from_now {
        assert_sees(stream, &cluster, now).await;
    }
}

#[tokio::test]
async fn a_watcher_that_stops_reading_holds_nothing_up_and_is_told_what_it_missed() {
    let mut cluster = Cluster::start(1, SHORT_LOG).await;
    let mut asleep = watch(&cluster.nodes[0], "key/", WatchOptions::new().with_prefix()).await;
    // Write more than the sockets and the client can buffer.
    cluster.write(40, 512 << 10).await;
    let written = cluster.nodes[0].status().await.written_index;
    trim_past(&mut cluster, written).await;

    let mut keys = cluster.acknowledged.keys();
    let end = loop {
        let response = next(&mut asleep).await;
        for event in response.events() {
            assert_eq!(event.kv().unwrap().key_str().unwrap(), keys.next().unwrap(), "a gap");
        }
        if response.canceled() {
            break response;
        }
    };
    // The revision that it names is one to go on from, unless more has been trimmed since.
    let mut from = end.compact_revision();
    assert!(from > written.cast_signed(), "{end:?}");
    cluster.nodes[0].stop().await;
    cluster.nodes[0].flags += " --log-retain 1GiB";
    cluster.start_all().await;
    from = from.max(cluster.nodes[0].status().await.first_index.cast_signed());
    let again = WatchOptions::new().with_prefix().with_start_revision(from);
    assert_sees(&mut watch(&cluster.nodes[0], "key/", again).await, &cluster, from).await;
    let error = etcdctl(&cluster.endpoints(), "watch key/ --prefix --rev 1").await.unwrap_err();
    assert_says(&error, "required revision has been compacted");
}

/// Three lots would not fit together, so this also shows that a cancelled watch gives back its memory.
#[tokio::test]
async fn one_stream_can_have_a_hundred_thousand_watches_and_replace_them_all() {
    use tidemark_etcd::pb::watch_request::RequestUnion::{CancelRequest, CreateRequest};
    use tidemark_etcd::{Client, grpc, method, pb};
    const WATCHES: i64 = 100_000;

    let (cluster, mut frames) = (Cluster::start(1, "--memory-limit 2GiB").await, Vec::new());
    for watch_id in 1..=3 * WATCHES {
        let key = format!("slot/{}", watch_id % WATCHES).into();
        let create = CreateRequest(pb::WatchCreateRequest { key, watch_id, ..Default::default() });
        let cancel = CancelRequest(pb::WatchCancelRequest { watch_id: watch_id - WATCHES });
        for request in [cancel, create] {
            grpc::encode_into(&mut frames, &pb::WatchRequest { request_union: Some(request) }, &[]);
        }
    }
    let client = Client::new(&cluster.nodes[0].client).with_timeout(TIME_LIMIT);
    let mut answers = client.stream_framed(method::WATCH, frames.into()).await.unwrap();
    let mut next = async || answers.next::<pb::WatchResponse>().await.unwrap().unwrap();
    while next().await.watch_id < 3 * WATCHES {}
    client.put(&pb::PutRequest { key: "slot/77".into(), ..Default::default() }).await.unwrap();
    let response = next().await;
    assert_eq!((response.watch_id, response.events.len()), (2 * WATCHES + 77, 1));
}

#[tokio::test]
async fn one_stream_carries_filters_cancellation_progress_and_refusals() {
    let cluster = Cluster::start(1, "").await;
    let mut client = cluster.nodes[0].connect().await;
    let deletes = WatchOptions::new().with_filters([WatchFilterType::NoPut]).with_watch_id(7);
    let mut stream = watch(&cluster.nodes[0], "a", deletes.clone()).await;
    stream.watch("a", Some(deletes)).await.unwrap();
    assert_says(next(&mut stream).await.cancel_reason(), "duplicate");
    client.put("a", "1", None).await.unwrap();
    client.put("ab", "1", None).await.unwrap();
    client.delete("ab", None).await.unwrap();
    let deleted = client.delete("a", None).await.unwrap().header().unwrap().revision();
    let response = next(&mut stream).await;
    let [event] = response.events() else { panic!("{response:?}") };
    assert_eq!((response.watch_id(), event.event_type()), (7, EventType::Delete));
    assert_eq!(event.kv().unwrap().mod_revision(), deleted);

    stream.request_progress().await.unwrap();
    let progress = next(&mut stream).await;
    assert!(progress.events().is_empty() && progress.header().unwrap().revision() >= deleted);
    stream.cancel(7).await.unwrap();
    let cancelled = next(&mut stream).await;
    assert!(cancelled.canceled() && cancelled.header().unwrap().revision() >= deleted);
    stream.watch("quiet", Some(WatchOptions::new().with_progress_notify())).await.unwrap();
    let id = next(&mut stream).await.watch_id();
    client.put("a", "2", None).await.unwrap();
    client.delete("a", None).await.unwrap();
    let report = next(&mut stream).await;
    assert_eq!((report.watch_id(), report.events().len()), (id, 0));
}

#[tokio::test]
async fn etcdctl_is_told_when_the_node_that_it_watches_is_cut_off() {
    let mut cluster = Cluster::start(3, "").await;
    cluster.nodes[1..].iter_mut().for_each(Node::kill);
    assert_says(&etcdctl(&cluster.endpoints(), "watch slot").await.unwrap_err(), "no leader");
}

#[tokio::test]
async fn etcdctl_keeps_watching_when_its_node_restarts() {
    let mut cluster = Cluster::start(1, "").await;
    let at = cluster.endpoints();
    etcdctl(&at, "put slot/1 ada").await.unwrap();
    let mut watcher = etcdctl_command(&at, "watch slot/ --prefix --rev 1").spawn().unwrap();
    let mut lines = BufReader::new(watcher.stdout.take().unwrap()).lines();
    let mut expect = async |event: [&str; 3]| {
        for line in event {
            assert_eq!(within_limit(line, lines.next_line()).await.unwrap().as_deref(), Some(line));
        }
    };
    expect(["PUT", "slot/1", "ada"]).await;
    cluster.nodes[0].stop().await;
    cluster.start_all().await;
    etcdctl(&at, "del slot/1").await.unwrap();
    expect(["DELETE", "slot/1", ""]).await;
}

fn claim(slot: &str, buyer: &str) -> Txn {
    let is_free = Compare::create_revision(slot, CompareOp::Equal, 0);
    Txn::new().when([is_free]).and_then([TxnOp::put(slot, buyer, None)])
}

/// Watches `slot` from revision `from`, resuming at once after each error, as stock clients do.
/// Returns the first buyer that it is shown, or `None` if it is told that `from` is compacted.
async fn first_buyer(mut client: etcd_client::Client, slot: &str, from: i64) -> Option<String> {
    loop {
        let options = WatchOptions::new().with_start_revision(from);
        let Ok(mut stream) = client.watch(slot, Some(options)).await else { continue };
        while let Ok(Some(response)) = stream.message().await {
            if let Some(event) = response.events().first() {
                return Some(event.kv().unwrap().value_str().unwrap().to_owned());
            }
            if response.compact_revision() > 0 {
                return None;
            }
        }
    }
}

/// With two members down, the old leader keeps its log until it has installed the checkpoint.
#[tokio::test]
async fn a_deposed_leader_that_installs_a_checkpoint_never_shows_its_uncommitted_claim() {
    let mut cluster = Cluster::start(5, SHORT_LOG).await;
    cluster.write(5, 300).await;
    let leader = cluster.leader().await;
    let mut old = cluster.nodes.remove(leader);
    let mut client = old.connect().await;
    let before = old.status().await.written_index;
    let watcher = tokio::spawn(first_buyer(client.clone(), "slot", before.cast_signed() + 1));

    cluster.nodes.iter_mut().for_each(Node::kill);
    tokio::spawn(async move { client.txn(claim("slot", "never committed")).await });
    let stale = old.await_status("the claim in its log", |it| it.written_index > before).await;
    old.signal(Signal::STOP);

    cluster.start_all().await;
    let mut client = cluster.nodes[0].connect().await;
    assert!(client.txn(claim("slot", "the buyer")).await.unwrap().succeeded());
    trim_past(&mut cluster, stale.written_index + 10).await;
    let leader = cluster.leader().await;
    cluster.nodes[(leader + 1) % 4].kill();
    cluster.nodes[(leader + 2) % 4].kill();
    // A member counts as present until it has been silent for two election timeouts or so.
    tokio::time::sleep(Duration::from_secs(3)).await;
    for node in cluster.nodes.iter().filter(|it| it.is_started()) {
        node.await_silent_members(3).await;
    }
    old.signal(Signal::CONT);

    assert_eq!(within_limit("the watch's end", watcher).await.unwrap(), None);
    old.await_message("installed a checkpoint").await;
    old.kill();
}

#[tokio::test]
async fn watches_on_a_removed_member_end_with_the_reason() {
    let cluster = Cluster::start(3, "").await;
    let node = &cluster.nodes[cluster.follower().await];
    let mut plain = watch(node, "slot", WatchOptions::new().with_progress_notify()).await;
    // etcdctl requires a leader, and would resume the watch after most errors.
    let mut watcher = etcdctl_command(&node.client, "watch slot --rev 1").spawn().unwrap();
    etcdctl(&node.client, "put slot ada").await.unwrap();
    let mut lines = BufReader::new(watcher.stdout.take().unwrap()).lines();
    within_limit("etcdctl's first event", lines.next_line()).await.unwrap();

    let remove = format!("member remove {:x}", node.status().await.member_id);
    let leader = &cluster.nodes[cluster.leader().await].client;
    eventually("a removal", async || etcdctl(leader, &remove).await).await;

    let ended = async {
        loop {
            if let Err(error) = plain.message().await {
                return error.to_string();
            }
        }
    };
    assert_says(&within_limit("the watch's end", ended).await, "not a member of the cluster");
    let output = within_limit("etcdctl's end", watcher.wait_with_output()).await.unwrap();
    assert_says(&String::from_utf8_lossy(&output.stderr), "not a member of the cluster");
    let refused = node.connect().await.watch("slot", None).await.unwrap_err();
    assert_says(&refused.to_string(), "not a member of the cluster");
}

#[tokio::test]
async fn a_watch_on_a_stopping_node_ends_with_the_reason() {
    let mut cluster = Cluster::start(1, "").await;
    let mut stream = watch(&cluster.nodes[0], "slot", WatchOptions::new()).await;
    let (ended, ()) = tokio::join!(stream.message(), cluster.nodes[0].stop());
    assert_says(&ended.unwrap_err().to_string(), "shutting down");
}

#[tokio::test]
async fn a_node_without_a_majority_reports_no_progress_until_it_has_one_again() {
    let mut cluster = Cluster::start(3, "").await;
    let mut stream =
        watch(&cluster.nodes[0], "a", WatchOptions::new().with_progress_notify()).await;
    cluster.nodes[1..].iter_mut().for_each(Node::kill);
    stream.request_progress().await.unwrap();
    // Wait longer than the interval between periodic progress reports.
    let report = tokio::time::timeout(Duration::from_secs(7), stream.message()).await;
    assert!(report.is_err(), "{report:?}");

    cluster.start_all().await;
    let mut ids = [next(&mut stream).await.watch_id(), next(&mut stream).await.watch_id()];
    ids.sort_unstable();
    assert_eq!(ids, [-1, 0], "the requested report and the periodic one");
}

#[tokio::test]
async fn a_watch_from_now_is_refused_while_no_majority_can_say_when_now_is() {
    let mut cluster = Cluster::start(3, "").await;
    let mut client = cluster.nodes[0].connect().await;
    cluster.nodes[1..].iter_mut().for_each(Node::kill);
    let first = async { client.watch("slot", None).await?.message().await };
    let refusal = within_limit("the refusal", first).await.unwrap_err();
    let etcd_client::Error::GRpcStatus(status) = refusal else { panic!("{refusal}") };
    assert_eq!(status.code() as i32, tidemark_etcd::Code::Unavailable as i32, "{status}");
}

#[tokio::test]
async fn a_watch_that_is_not_served_is_an_error_in_every_stock_client() {
    let cluster = Cluster::start(1, "").await;
    let node = &cluster.nodes[0];
    assert_says(&etcdctl(&node.client, "watch slot --rev=-1").await.unwrap_err(), "compacted");

    // Debian's Python, which is the one that has Debian's client.
    let (host, port) = node.client.split_once(':').unwrap();
    let script = format!(
        "import etcd3; next(etcd3.client('{host}', {port}).watch('slot', start_revision=-1)[0])"
    );
    assert_says(
        &run(&mut command("/usr/bin/python3", "-"), &script).await.unwrap_err(),
        "RevisionCompacted",
    );

    let mut stream = watch(node, "slot", WatchOptions::new()).await;
    stream.watch("slot", Some(WatchOptions::new().with_start_revision(-1))).await.unwrap();
    assert!(stream.message().await.unwrap().unwrap().created());
    assert_eq!(stream.message().await.unwrap().unwrap().compact_revision(), 1);
    node.connect().await.put("slot", "sold", None).await.unwrap();
    assert_eq!(stream.message().await.unwrap().unwrap().events().len(), 1);
}

#[tokio::test]
async fn previous_values_of_any_size_are_sent_and_are_those_of_the_revision_before() {
    use etcd_client::{DeleteOptions, Txn, TxnOp};
    let cluster = Cluster::start(1, "").await;
    let mut client = cluster.nodes[0].connect().await;
    let value = |number| vec![number; 1 << 20];
    for number in 0..34 {
        client.put([b'a', number], value(number), None).await.unwrap();
    }
    let options = WatchOptions::new().with_prefix().with_prev_key();
    let mut watches = client.watch_client().max_decoding_message_size(64 << 20);
    let mut stream = watches.watch("a", Some(options)).await.unwrap();
    stream.message().await.unwrap();
    let delete = TxnOp::delete("a", Some(DeleteOptions::new().with_from_key()));
    client.txn(Txn::new().and_then([TxnOp::put([b'a', 0], "brief", None), delete])).await.unwrap();

    let response = within_limit("the events", stream.message()).await.unwrap().unwrap();
    let previous = response.events().iter().map(|event| event.prev_kv().unwrap().value());
    assert!(previous.eq([0].into_iter().chain(0..34).map(value)));
}
