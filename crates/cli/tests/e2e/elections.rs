//! The `Lock` and `Election` services.

use etcd_client::{
    Client, Compare, CompareOp, ConnectOptions, GetOptions, LockOptions, LockResponse,
    ProclaimOptions, PutOptions, Txn, TxnOp,
};
use futures_util::future::join_all;
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinHandle;

use crate::cluster::Cluster;
use crate::gateway::{Curl, assert_same_as_etcd, base64};
use crate::node::Node;
use crate::program::{assert_says, etcdctl_command, eventually, within_limit};

/// An election would fail a call.
const STEADY: &str = "--election-timeout 2s";

/// Asks for the lock `berth`. Aborting the task cancels the call.
fn lock(client: &Client, lease: i64) -> JoinHandle<Result<LockResponse, etcd_client::Error>> {
    let mut client = client.lock_client();
    tokio::spawn(async move {
        within_limit("the lock", client.lock("berth", Some(LockOptions::new().with_lease(lease))))
            .await
    })
}

async fn grant(client: &Client) -> i64 {
    client.lease_client().grant(600, None).await.unwrap().id()
}

/// Waits until the keys in the queue have been written so many times in all.
async fn await_versions(client: &Client, expected: i64) {
    eventually("the queue", async || {
        let queue = client.kv_client().get("berth/", Some(GetOptions::new().with_prefix())).await;
        let versions =
            queue.map(|it| it.kvs().iter().map(etcd_client::KeyValue::version).sum::<i64>());
        if versions.as_ref().is_ok_and(|it| *it == expected) {
            Ok(())
        } else {
            Err(format!("{versions:?}"))
        }
    })
    .await;
}

/// Waits until so many calls wait for their turn at `node`. Each has a stream of watches.
async fn await_waiters(node: &Node, expected: usize) {
    eventually("the waiters", async || {
        let (_, metrics) = node.get("/metrics").await.unwrap();
        let line = format!("\ntidemark_watch_streams {expected}\n");
        metrics.contains(&line).then_some(()).ok_or("their number differs")
    })
    .await;
}

/// The transaction with which the Go client's mutex joins the queue.
fn join_as_mutex(key: &str, lease: i64) -> Txn {
    Txn::new()
        .when([Compare::create_revision(key, CompareOp::Equal, 0)])
        .and_then([TxnOp::put(key, "", Some(PutOptions::new().with_lease(lease)))])
        .or_else([TxnOp::get(key, None)])
}

#[tokio::test]
async fn locks_and_elections_get_the_answers_that_etcd_gives() {
    assert_same_as_etcd(async |curl| {
        let (name, mut replies) = (base64("berth"), Vec::new());
        for id in [26, -27] {
            curl.call("lease/grant", json!({"ID": id, "TTL": 600})).await;
        }
        let mut post = async |path, request| replies.push(json!(curl.post(path, &request).await));
        post("lock/lock", json!({"name": name, "lease": 5})).await;
        post("lock/lock", json!({"name": name, "lease": -27})).await;
        post("lock/lock", json!({"name": name, "lease": -27})).await;
        post("lock/unlock", json!({"key": base64("berth/-1b")})).await;
        post("election/leader", json!({"name": name})).await;
        post("election/proclaim", json!({})).await;
        post("election/resign", json!({})).await;

        let campaign = |lease, value| {
            curl.call(
                "election/campaign",
                json!({"name": name, "lease": lease, "value": base64(value)}),
            )
        };
        let first = campaign(26, "ada").await;
        let mut observed = curl.stream("election/observe", &json!({"name": name}));
        let mut seen = vec![observed.next().await];
        let proclamation = json!({"leader": first["leader"], "value": base64("ben")});
        post("election/proclaim", proclamation.clone()).await;
        seen.push(observed.next().await);
        post("election/leader", json!({"name": name})).await;
        let resignation = post("election/resign", json!({"leader": first["leader"]}));
        let (second, ()) = tokio::join!(campaign(-27, "cy"), resignation);
        seen.push(observed.next().await);
        post("election/proclaim", proclamation).await;
        // Here alone, etcd gives an unknown lease the code `UNKNOWN`. Ours is that of a put.
        replies[0] = replies[0][1]["message"].take();
        [replies, seen, vec![first, second]].concat()
    })
    .await;
}

#[tokio::test]
async fn a_lock_has_one_holder_at_a_time_at_whichever_nodes_it_is_asked_for() {
    let cluster = Cluster::start(3, STEADY).await;
    let count = async |client: &mut Client| {
        let read = client.get("count", None).await.unwrap();
        read.kvs().first().map_or(0, |row| row.value()[0])
    };
    let contend = async |number: usize| {
        let mut client = cluster.nodes[number % 3].connect().await;
        let lease = grant(&client).await;
        for _ in 0..10 {
            let held = lock(&client, lease).await.unwrap().unwrap();
            let next = count(&mut client).await + 1;
            client.put("count", [next], None).await.unwrap();
            client.unlock(held.key()).await.unwrap();
        }
    };
    join_all((0..9).map(contend)).await;
    assert_eq!(count(&mut cluster.nodes[0].connect().await).await, 90);
}

#[tokio::test]
async fn a_waiter_outlasts_the_leader_and_those_before_it_who_leave() {
    let mut cluster = Cluster::start(3, STEADY).await;
    let (leader, follower) = (cluster.leader().await, cluster.follower().await);
    let (mut client, at) =
        (cluster.nodes[follower].connect().await, cluster.nodes[follower].client.clone());
    let _holder = etcdctl_command(&at, "lock --ttl 600 berth").spawn().unwrap();
    await_versions(&client, 1).await;
    let mut queue = Vec::new();
    for place in 2..=4 {
        let lease = grant(&client).await;
        queue.push((lock(&client, lease), lease));
        await_versions(&client, place).await;
    }
    let [(cancelled, _), (revoked, revoked_lease), (patient, _)] = queue.try_into().unwrap();
    cancelled.abort();
    client.lease_revoke(revoked_lease).await.unwrap();
    let hasty = Curl::new(&at, "-H Grpc-Timeout:100m")
        .post("lock/lock", &json!({"name": base64("berth")}))
        .await;
    assert_eq!(hasty.0, 504);
    await_versions(&client, 2).await;

    cluster.nodes[leader].kill();
    cluster.leader().await;
    assert!(!patient.is_finished());
    let held = client.leader("berth").await.unwrap();
    client.lease_revoke(held.kv().unwrap().lease()).await.unwrap();
    assert_says(&revoked.await.unwrap().unwrap_err().to_string(), "mutex: session is expired");
    patient.await.unwrap().unwrap();
}

/// The first call's node is frozen, so it learns that its client has left only after the second call has won.
#[tokio::test]
async fn a_call_that_was_given_up_does_not_release_the_lock_that_another_with_its_lease_has_won() {
    let mut cluster = Cluster::start(3, STEADY).await;
    for is_given_up_first in [true, false] {
        let (leader, follower) = (cluster.leader().await, cluster.follower().await);
        let mut client = cluster.nodes[leader].connect().await;
        let held = lock(&client, 0).await.unwrap().unwrap();
        let lease = grant(&client).await;
        let request = json!({"name": base64("berth"), "lease": lease});
        let ask = || Curl::new(&cluster.nodes[follower].client, "").stream("lock/lock", &request);
        let early = is_given_up_first.then(ask);
        await_versions(&client, 1 + i64::from(is_given_up_first)).await;
        let winner = lock(&client, lease);
        await_waiters(&cluster.nodes[leader], 1).await;
        let given_up = early.unwrap_or_else(ask);
        await_waiters(&cluster.nodes[follower], 1).await;

        cluster.nodes[follower].freeze();
        drop(given_up);
        client.unlock(held.key()).await.unwrap();
        let won = winner.await.unwrap().unwrap();
        cluster.nodes[follower].thaw();
        cluster.write(3, 1).await;
        cluster.nodes[follower].stop().await;
        assert_eq!(client.delete(won.key(), None).await.unwrap().deleted(), 1);
        cluster.start_all().await;
    }
}

#[tokio::test]
async fn a_call_that_outlasts_its_deadline_neither_takes_a_free_lock_nor_releases_a_held_one() {
    let cluster = Cluster::start(3, STEADY).await;
    let node = &cluster.nodes[cluster.follower().await];
    let mut client = node.connect().await;
    let lease = grant(&client).await;
    let request = json!({"name": base64("berth"), "lease": lease});
    // The first deadline passes before the write begins, and some of the others while it commits.
    for micros in (0..12).map(|power| 1 << power) {
        let hasty = Curl::new(&node.client, &format!("-H Grpc-Timeout:{micros}u"));
        let has_won = hasty.post("lock/lock", &request).await.0 == 200;
        assert!(!has_won || micros > 1);
        await_versions(&client, has_won.into()).await;

        let held = lock(&client, lease).await.unwrap().unwrap();
        hasty.post("election/campaign", &request).await;
        assert_eq!(client.delete(held.key(), None).await.unwrap().deleted(), 1);
    }
}

#[tokio::test]
async fn a_call_that_was_given_up_does_not_delete_the_key_that_a_mutex_has_adopted() {
    let mut cluster = Cluster::start(3, STEADY).await;
    let (leader, follower) = (cluster.leader().await, cluster.follower().await);
    let mut client = cluster.nodes[leader].connect().await;
    lock(&client, grant(&client).await).await.unwrap().unwrap();
    let lease = grant(&client).await;
    let given_up = lock(&cluster.nodes[follower].connect().await, lease);
    await_versions(&client, 2).await;

    let key = &format!("berth/{lease:x}")[..];
    assert!(!client.txn(join_as_mutex(key, lease)).await.unwrap().succeeded());
    cluster.nodes[follower].stop().await;
    given_up.await.unwrap().unwrap_err();
    assert_eq!(client.get(key, None).await.unwrap().count(), 1);
}

/// Go's election joins as its mutex does, and proclaims its value if the key has another. It too would win without its key.
#[tokio::test]
async fn a_campaign_that_was_given_up_does_not_delete_the_key_that_an_election_has_adopted() {
    for proclaims in [false, true] {
        let mut cluster = Cluster::start(3, STEADY).await;
        let (leader, follower) = (cluster.leader().await, cluster.follower().await);
        let mut client = cluster.nodes[leader].connect().await;
        lock(&client, grant(&client).await).await.unwrap().unwrap();
        let (lease, mut candidate) =
            (grant(&client).await, cluster.nodes[follower].connect().await);
        let given_up = tokio::spawn(async move { candidate.campaign("berth", "old", lease).await });
        await_waiters(&cluster.nodes[follower], 1).await;

        let key = &format!("berth/{lease:x}")[..];
        assert!(!client.txn(join_as_mutex(key, lease)).await.unwrap().succeeded());
        if proclaims {
            client.put(key, "new", Some(PutOptions::new().with_lease(lease))).await.unwrap();
        }
        cluster.nodes[follower].stop().await;
        given_up.await.unwrap().unwrap_err();
        assert_eq!(client.get(key, None).await.unwrap().count(), 1);
    }
}

/// The mutex of Go's client 3.4 would win without its key.
#[tokio::test]
async fn a_late_call_that_times_out_leaves_the_key_of_a_waiting_mutex() {
    let cluster = Cluster::start(1, "").await;
    let mut client = cluster.nodes[0].connect().await;
    lock(&client, grant(&client).await).await.unwrap().unwrap();
    let lease = grant(&client).await;
    let key = &format!("berth/{lease:x}")[..];
    assert!(client.txn(join_as_mutex(key, lease)).await.unwrap().succeeded());
    let late = Curl::new(&cluster.nodes[0].client, "-H Grpc-Timeout:500m");
    let (status, _) =
        late.post("lock/lock", &json!({"name": base64("berth"), "lease": lease})).await;
    assert_ne!(status, 200);
    assert_eq!(client.get(key, None).await.unwrap().count(), 1);
}

#[tokio::test]
async fn a_retry_joins_anew_when_the_first_call_leaves_and_can_then_leave_or_win() {
    let cluster = Cluster::start(1, "").await;
    let mut client = cluster.nodes[0].connect().await;
    let held = lock(&client, grant(&client).await).await.unwrap().unwrap();
    let lease = grant(&client).await;
    let mut call = lock(&client, lease);
    await_waiters(&cluster.nodes[0], 1).await;
    for _ in 0..2 {
        let retry = lock(&client, lease);
        await_waiters(&cluster.nodes[0], 2).await;
        let created_at = async || {
            let own = client.kv_client().get(format!("berth/{lease:x}"), None).await.unwrap();
            own.kvs().first().map(etcd_client::KeyValue::create_revision)
        };
        let before = created_at().await;
        std::mem::replace(&mut call, retry).abort();
        eventually("a new key", async || (created_at().await > before).then_some(()).ok_or("none"))
            .await;
    }
    assert!(!call.is_finished());
    client.unlock(held.key()).await.unwrap();
    call.await.unwrap().unwrap();
}

/// The second call stands for one whose cancellation was lost. The retry's node is frozen, so that call could join anew first.
#[tokio::test]
async fn a_retry_with_another_value_alone_joins_anew_and_can_then_leave() {
    let cluster = Cluster::start(3, STEADY).await;
    let follower = &cluster.nodes[cluster.follower().await];
    let leader = &cluster.nodes[cluster.leader().await];
    let mut client = leader.connect().await;
    lock(&client, grant(&client).await).await.unwrap().unwrap();
    let (lease, mut calls) = (grant(&client).await, Vec::new());
    for (node, value, waiters) in [(leader, "old", 1), (leader, "old", 2), (follower, "new", 1)] {
        let mut candidate = node.connect().await;
        calls.push(tokio::spawn(async move { candidate.campaign("berth", value, lease).await }));
        await_waiters(node, waiters).await;
    }
    let [creator, stale, retry] = calls.try_into().unwrap();
    follower.freeze();
    creator.abort();
    let failure = within_limit("the stale call", stale).await.unwrap().unwrap_err();
    assert_says(&failure.to_string(), "has left the queue");
    follower.thaw();
    await_versions(&client, 2).await;
    let own = client.get(format!("berth/{lease:x}"), None).await.unwrap();
    assert_eq!(own.kvs()[0].value(), b"new");
    retry.abort();
    await_versions(&client, 1).await;
}

/// The first call stands for one whose cancellation was lost. Each in turn is held back until the other has won.
#[tokio::test]
async fn of_two_campaigns_with_one_lease_the_later_value_stays_whichever_wins_last() {
    let cluster = Cluster::start(3, STEADY).await;
    let follower = &cluster.nodes[cluster.follower().await];
    let leader = &cluster.nodes[cluster.leader().await];
    let mut client = leader.connect().await;
    for is_old_held_back in [true, false] {
        let held = lock(&client, grant(&client).await).await.unwrap().unwrap();
        let (lease, mut calls) = (grant(&client).await, Vec::new());
        let nodes = if is_old_held_back { [follower, leader] } else { [leader, follower] };
        for (node, value) in nodes.into_iter().zip(["given up", "new"]) {
            let mut candidate = node.connect().await;
            calls
                .push(tokio::spawn(async move { candidate.campaign("berth", value, lease).await }));
            await_waiters(node, 1).await;
        }
        let prompt = calls.remove(is_old_held_back.into());
        follower.freeze();
        client.unlock(held.key()).await.unwrap();
        for call in [prompt, calls.remove(0)] {
            within_limit("the campaign", call).await.unwrap().unwrap();
            assert_eq!(client.leader("berth").await.unwrap().kv().unwrap().value(), b"new");
            follower.thaw();
        }
        client.lease_revoke(lease).await.unwrap();
    }
}

/// A client, and the test's two ends of its link to a node. The link carries only what the test passes on.
struct Link {
    client: Client,
    near: TcpStream,
    far: TcpStream,
}

impl Link {
    async fn to(node: &Node) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let client = Client::connect([listener.local_addr().unwrap().to_string()], None);
        let client = client.await.unwrap();
        let mut kv = client.kv_client();
        let mut first = tokio::spawn(async move { kv.get("nothing", None).await.unwrap() });
        let mut near = within_limit("the client", listener.accept()).await.unwrap().0;
        let mut far = TcpStream::connect(&node.client).await.unwrap();
        tokio::select! {
            _ = tokio::io::copy_bidirectional(&mut near, &mut far) => panic!("the link has closed"),
            _ = &mut first => {}
        }
        Self { client, near, far }
    }

    /// Takes what the client sends, up to the end of its next request.
    async fn hold_request(&mut self) -> Vec<u8> {
        const LAST_DATA: [u8; 2] = [0, 1];
        let mut held = Vec::new();
        loop {
            let frame = read_frame(&mut self.near).await;
            held.extend(&frame);
            if frame[3..5] == LAST_DATA {
                return held;
            }
        }
    }

    /// Delivers a request and nothing after it, and waits until the node has sent a ping or answered the call.
    async fn deliver(&mut self, request: &[u8]) {
        // The first headers of an answer come before the call has done anything.
        const TRAILERS: [u8; 2] = [1, 5];
        const PING: [u8; 2] = [6, 0];
        self.far.write_all(request).await.unwrap();
        loop {
            let frame = read_frame(&mut self.far).await;
            if frame[3..5] == TRAILERS || frame[3..5] == PING {
                return;
            }
        }
    }
}

/// One frame of HTTP/2. Its first three bytes are its length, and the next two its type and flags.
pub async fn read_frame(from: &mut (impl AsyncReadExt + Unpin)) -> Vec<u8> {
    let mut frame = vec![0; 9];
    within_limit("a frame", from.read_exact(&mut frame)).await.unwrap();
    frame.resize(9 + u32::from_be_bytes([0, frame[0], frame[1], frame[2]]) as usize, 0);
    from.read_exact(&mut frame[9..]).await.unwrap();
    frame
}

#[tokio::test]
async fn a_call_that_arrives_after_its_retry_and_whose_cancellation_is_lost_replaces_no_value() {
    let cluster = Cluster::start(1, "").await;
    let mut client = cluster.nodes[0].connect().await;
    for proclaims in [false, true] {
        let (lease, mut link) = (grant(&client).await, Link::to(&cluster.nodes[0]).await);
        let won = client.campaign("berth", "first", lease).await.unwrap();
        let options = ProclaimOptions::new().with_leader(won.leader().unwrap().clone());
        let call = async move |mut client: Client, value: &'static str| {
            if proclaims {
                client.proclaim(value, Some(options)).await.map(drop)
            } else {
                client.campaign("berth", value, lease).await.map(drop)
            }
        };
        let given_up = tokio::spawn(call.clone()(link.client.clone(), "given up"));
        let request = link.hold_request().await;
        given_up.abort();
        call(client.clone(), "new").await.unwrap();
        link.deliver(&request).await;
        client.put("later", "", None).await.unwrap();
        assert_eq!(client.leader("berth").await.unwrap().kv().unwrap().value(), b"new");
        client.lease_revoke(lease).await.unwrap();
    }
}

#[tokio::test]
async fn a_call_that_arrives_after_its_retry_has_won_and_left_does_not_stay_the_winner() {
    let cluster = Cluster::start(1, "").await;
    let mut client = cluster.nodes[0].connect().await;
    for campaigns in [false, true] {
        let (lease, mut link) = (grant(&client).await, Link::to(&cluster.nodes[0]).await);
        let call = move |mut client: Client| async move {
            if campaigns {
                client.campaign("berth", "old", lease).await.map(drop)
            } else {
                client.lock("berth", Some(LockOptions::new().with_lease(lease))).await.map(drop)
            }
        };
        let given_up = tokio::spawn(call(link.client.clone()));
        let request = link.hold_request().await;
        given_up.abort();
        call(client.clone()).await.unwrap();
        let key = &format!("berth/{lease:x}")[..];
        assert_eq!(client.delete(key, None).await.unwrap().deleted(), 1);

        link.deliver(&request).await;
        let is_absent = async || client.kv_client().get(key, None).await.unwrap().count() == 0;
        assert!(!campaigns || is_absent().await, "the election has published its value");
        drop(link);
        eventually("its withdrawal", async || is_absent().await.then_some(()).ok_or("it has won"))
            .await;
    }
}

#[tokio::test]
async fn a_campaign_over_json_replaces_no_other_value_of_its_lease() {
    let cluster = Cluster::start(1, "").await;
    let mut client = cluster.nodes[0].connect().await;
    let (lease, curl) = (grant(&client).await, Curl::new(&cluster.nodes[0].client, ""));
    let request = |value| json!({"name": base64("berth"), "lease": lease, "value": base64(value)});
    for _ in 0..2 {
        curl.call("election/campaign", request("ada")).await;
    }
    let (status, refusal) = curl.post("election/campaign", &request("ben")).await;
    assert_eq!((status, &refusal["code"]), (400, &json!(9)));
    assert_says(&refusal.to_string(), "give the same value");
    assert_eq!(client.leader("berth").await.unwrap().kv().unwrap().value(), b"ada");
}

/// The put stands for the write of an earlier call, which was held up after its client had answered the ping.
#[tokio::test]
async fn a_retry_that_found_its_value_does_not_win_with_another() {
    let cluster = Cluster::start(1, "").await;
    let mut client = cluster.nodes[0].connect().await;
    let held = lock(&client, grant(&client).await).await.unwrap().unwrap();
    let (lease, mut candidate) = (grant(&client).await, client.clone());
    let (key, options) = (format!("berth/{lease:x}"), PutOptions::new().with_lease(lease));
    client.put(&*key, "new", Some(options.clone())).await.unwrap();
    let retry = tokio::spawn(async move { candidate.campaign("berth", "new", lease).await });
    await_waiters(&cluster.nodes[0], 1).await;
    client.put(key, "given up", Some(options)).await.unwrap();
    client.unlock(held.key()).await.unwrap();
    let failure = within_limit("the retry", retry).await.unwrap().unwrap_err();
    assert_says(&failure.to_string(), "may stay in the queue");

    client.campaign("berth", "new", lease).await.unwrap();
    assert_eq!(client.leader("berth").await.unwrap().kv().unwrap().value(), b"new");
}

/// Each join reads the long queue, so most are still under way when the node is told to stop.
#[tokio::test]
async fn a_node_that_stops_during_many_joins_leaves_none_of_their_keys() {
    let mut cluster = Cluster::start(3, STEADY).await;
    let follower = cluster.follower().await;
    let client = cluster.nodes[cluster.leader().await].connect().await;
    for batch in 0..100 {
        let puts = (0..100).map(|number| TxnOp::put(format!("berth/-{batch}-{number}"), "", None));
        client.kv_client().txn(Txn::new().and_then(puts.collect::<Vec<_>>())).await.unwrap();
    }
    let joined = async || {
        let options = GetOptions::new().with_range("berth0").with_count_only();
        let count = async || client.kv_client().get("berth/0", Some(options.clone())).await;
        eventually("a count", count).await.count()
    };
    let leases = join_all((0..400).map(|_| grant(&client))).await;
    for leases in leases.chunks(10) {
        let contender = cluster.nodes[follower].connect().await;
        for lease in leases {
            lock(&contender, *lease);
        }
    }
    eventually("a join", async || (joined().await > 0).then_some(()).ok_or("there is none")).await;
    cluster.nodes[follower].stop().await;
    assert_eq!(joined().await, 0);
}

#[tokio::test]
async fn a_waiter_whose_password_is_changed_leaves_the_queue() {
    let cluster = Cluster::start(1, "").await;
    let at = &cluster.nodes[0].client;
    let mut client = cluster.nodes[0].connect().await;
    client.role_add("root").await.unwrap();
    for user in ["root", "ada"] {
        client.user_add(user, "secret", None).await.unwrap();
        client.user_grant_role(user, "root").await.unwrap();
    }
    client.auth_enable().await.unwrap();
    let log_in = async |user| {
        let options = ConnectOptions::new().with_user(user, "secret");
        Client::connect([at], Some(options)).await.unwrap()
    };
    let (mut root, ada) = (log_in("root").await, log_in("ada").await);
    let held = lock(&root, grant(&root).await).await.unwrap().unwrap();
    let waiter = lock(&ada, grant(&ada).await);
    await_versions(&root, 2).await;
    root.user_change_password("ada", "new").await.unwrap();
    root.unlock(held.key()).await.unwrap();
    waiter.await.unwrap().unwrap_err();
    await_versions(&root, 0).await;
}

/// The lease ends in about 40 entries. Only the last deletes the waiter's key.
#[tokio::test]
async fn a_waiter_does_not_win_while_its_lease_is_losing_its_keys() {
    let cluster = Cluster::start(1, "").await;
    let mut client = cluster.nodes[0].connect().await;
    let (lease, other) = (grant(&client).await, grant(&client).await);
    for number in 0..2200 {
        let key = format!("a/{number:016000}");
        client.put(key, "", Some(PutOptions::new().with_lease(lease))).await.unwrap();
    }
    let held = lock(&client, other).await.unwrap().unwrap();
    let waiter = lock(&client, lease);
    await_versions(&client, 2).await;
    let (mut keeper, mut renewals) = client.lease_keep_alive(lease).await.unwrap();
    let mut leases = client.lease_client();
    let unlock_after_the_end = async {
        loop {
            keeper.keep_alive().await.unwrap();
            if renewals.message().await.unwrap().unwrap().ttl() == 0 {
                break client.unlock(held.key()).await.unwrap();
            }
        }
    };
    _ = tokio::join!(leases.revoke(lease), within_limit("the end", unlock_after_the_end));
    assert_says(&waiter.await.unwrap().unwrap_err().to_string(), "mutex: session is expired");
}

/// A full disk would refuse the write. A busy machine may let so short a lease end, and the test then begins again.
#[tokio::test]
async fn a_waiter_wins_without_a_write_however_little_time_its_lease_has_left() {
    let cluster = Cluster::start(1, "").await;
    let mut client = cluster.nodes[0].connect().await;
    let version = eventually("a win in time", async || {
        let held = lock(&client, grant(&client).await).await.unwrap().unwrap();
        let lease = client.lease_grant(2, None).await.unwrap().id();
        let (waiter, key) = (lock(&client, lease), format!("berth/{lease:x}"));
        while !waiter.is_finished() && client.get(&*key, None).await.unwrap().count() == 0 {}
        while client.lease_time_to_live(lease, None).await.unwrap().ttl() > 0 {}
        client.unlock(held.key()).await.unwrap();
        waiter.await.unwrap().map_err(drop)?;
        client
            .get(key, None)
            .await
            .unwrap()
            .kvs()
            .first()
            .map(etcd_client::KeyValue::version)
            .ok_or(())
    });
    assert_eq!(version.await, 1);
}

/// The observer's node is frozen until all the changes have been made.
#[tokio::test]
async fn an_observer_skips_no_leader_after_a_large_delete() {
    let cluster = Cluster::start(3, STEADY).await;
    let follower = &cluster.nodes[cluster.follower().await];
    let mut client = cluster.nodes[cluster.leader().await].connect().await;
    for number in 0..140 {
        client.put(format!("b{number:016000}"), "", None).await.unwrap();
    }
    let lease = grant(&client).await;
    client.campaign("berth", "ada", lease).await.unwrap();
    let mut observed = follower.connect().await.observe("berth").await.unwrap();
    let mut next = async || {
        let reply = within_limit("a leader", observed.message()).await.unwrap().unwrap();
        reply.kv().unwrap().value_str().unwrap().to_owned()
    };
    assert_eq!(next().await, "ada");
    follower.freeze();
    client.delete("b", Some(etcd_client::DeleteOptions::new().with_prefix())).await.unwrap();
    for value in ["ben", "cy"] {
        client.campaign("berth", value, lease).await.unwrap();
    }
    follower.thaw();
    assert_eq!(next().await, "ben");
}

#[tokio::test]
async fn open_streams_that_require_a_leader_end_when_there_is_none() {
    let mut cluster = Cluster::start(3, STEADY).await;
    let options = ConnectOptions::new().with_require_leader(true);
    let mut client = Client::connect([&cluster.nodes[0].client], Some(options)).await.unwrap();
    let lease = eventually("a lease", async || client.lease_grant(600, None).await).await.id();
    let (_keeper, mut renewals) = client.lease_keep_alive(lease).await.unwrap();
    client.campaign("berth", "ada", lease).await.unwrap();
    let mut observed = client.observe("berth").await.unwrap();
    observed.message().await.unwrap();
    cluster.nodes[1..].iter_mut().for_each(Node::kill);
    let ends =
        async { [observed.message().await.unwrap_err(), renewals.message().await.unwrap_err()] };
    for why in within_limit("the streams' ends", ends).await {
        assert_says(&why.to_string(), "etcdserver: no leader");
    }
}

#[tokio::test]
async fn a_long_queue_that_keeps_changing_can_be_joined() {
    let cluster = Cluster::start(1, "").await;
    let client = cluster.nodes[0].connect().await;
    for batch in 0..100 {
        let puts = (0..100).map(|number| TxnOp::put(format!("berth/{batch}-{number}"), "", None));
        client.kv_client().txn(Txn::new().and_then(puts.collect::<Vec<_>>())).await.unwrap();
    }
    let lease = grant(&client).await;
    let change = async |_| loop {
        _ = client.kv_client().put("berth/0-0", "", None).await;
    };
    let joined = eventually("its key", async || {
        let own = client.kv_client().get(format!("berth/{lease:x}"), None).await;
        own.is_ok_and(|it| it.count() == 1).then_some(()).ok_or("there is none")
    });
    tokio::select! {
        _ = join_all((0..8).map(change)) => {}
        refusal = lock(&client, lease) => panic!("{refusal:?}"),
        () = joined => {}
    }
}

#[tokio::test]
async fn a_waiter_over_json_leaves_when_it_hangs_up_whatever_it_has_sent_behind_its_request() {
    let cluster = Cluster::start(1, "").await;
    let client = cluster.nodes[0].connect().await;
    lock(&client, grant(&client).await).await.unwrap().unwrap();
    for behind in ["\r\n", "GET /version HTTP/1.1\r\n\r\n"] {
        let body = json!({"name": base64("berth"), "lease": grant(&client).await}).to_string();
        let head = format!("POST /v3/lock/lock HTTP/1.1\r\nContent-Length: {}\r\n\r\n", body.len());
        let mut socket = TcpStream::connect(&cluster.nodes[0].client).await.unwrap();
        socket.write_all([&head, &body, behind].concat().as_bytes()).await.unwrap();
        await_versions(&client, 2).await;
        socket.write_all(behind.as_bytes()).await.unwrap();
        drop(socket);
        await_versions(&client, 1).await;
    }
}
