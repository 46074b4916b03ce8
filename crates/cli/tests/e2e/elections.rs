//! The `Lock` and `Election` services.

use etcd_client::{Client, GetOptions, LockOptions, LockResponse};
use futures_util::future::join_all;
use serde_json::json;
use tokio::task::JoinHandle;

use crate::cluster::Cluster;
use crate::gateway::{Curl, assert_same_as_etcd, base64};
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
        await_versions(&client, 2 + i64::from(is_given_up_first)).await;
        let given_up = early.unwrap_or_else(ask);
        await_versions(&client, 3).await;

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
