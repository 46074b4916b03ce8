//! Deletes of more keys than one entry can list, through a stock client, and what they survive while they are swept.

use etcd_client::{
    Client, Compare, CompareOp, DeleteOptions, EventType, GetOptions, LeaseTimeToLiveOptions,
    PutOptions, Txn, TxnOp, TxnOpResponse, WatchOptions,
};

use crate::backup::back_up;
use crate::cluster::Cluster;
use crate::node::Node;
use crate::program::{assert_says, eventually, within_limit};

fn key(number: usize) -> String {
    format!("voyage/7/slot-{number:07}")
}

async fn book(client: &mut Client, keys: usize, value: &str, lease: i64) {
    let put = |at| TxnOp::put(key(at), value, Some(PutOptions::new().with_lease(lease)));
    for first in (0..keys).step_by(125) {
        let puts: Vec<_> = (first..keys.min(first + 125)).map(put).collect();
        client.txn(Txn::new().and_then(puts)).await.unwrap();
    }
}

async fn count(node: &Node, revision: i64) -> usize {
    let options = GetOptions::new().with_prefix().with_limit(1).with_revision(revision);
    let mut client = node.connect().await;
    let get = async || client.get("voyage/", Some(options.clone())).await;
    eventually("a count", get).await.count() as usize
}

#[tokio::test]
async fn a_transaction_compares_and_deletes_any_number_of_keys_at_one_revision() {
    const KEYS: usize = 150_000;
    let cluster = Cluster::start(3, "--election-timeout 2s").await;
    let node = &cluster.nodes[cluster.follower().await];
    let (mut client, value) = (node.connect().await, "booked".repeat(25));
    let lease = client.lease_grant(600, None).await.unwrap().id();
    book(&mut client, KEYS, &value, lease).await;
    let mut watcher = client.watch_client().max_decoding_message_size(usize::MAX);
    let all = WatchOptions::new().with_prefix().with_prev_key();
    let mut all = watcher.watch("voyage/", Some(all)).await.unwrap();
    let mut one = watcher.watch(key(77), None).await.unwrap();
    for watch in [&mut all, &mut one] {
        assert!(watch.message().await.unwrap().unwrap().created());
    }

    let is_new = Compare::version("voyage/7/", CompareOp::Equal, 1).with_prefix();
    let delete = TxnOp::delete("voyage/7/", Some(DeleteOptions::new().with_prefix()));
    let txn = Txn::new().when([is_new]).and_then([delete, TxnOp::put("voyage/8", "open", None)]);
    let reply = client.txn(txn).await.unwrap();
    let TxnOpResponse::Delete(deleted) = &reply.op_responses()[0] else { panic!("{reply:?}") };
    assert_eq!(deleted.deleted() as usize, KEYS);
    let revision = reply.header().unwrap().revision();
    let again = client.put(key(KEYS - 1), "again", Some(PutOptions::new().with_prev_key())).await;
    assert!(again.unwrap().prev_key().is_none());
    let attached =
        client.lease_time_to_live(lease, Some(LeaseTimeToLiveOptions::new().with_keys()));
    assert!(attached.await.unwrap().keys().is_empty());
    client.lease_revoke(lease).await.unwrap();
    for (at, keys) in [(revision - 1, KEYS), (revision, 1), (0, 2)] {
        assert_eq!(count(node, at).await, keys);
    }

    client.put(key(77), "last", None).await.unwrap();
    for (mut watch, numbers, puts) in [(all, 0..KEYS, 3), (one, 77..78, 1)] {
        let mut next = async || within_limit("events", watch.message()).await.unwrap().unwrap();
        let mut events = next().await.events().to_vec();
        for (event, number) in events.drain(..numbers.len()).zip(numbers) {
            let (kv, previous) = (event.kv().unwrap(), event.prev_kv());
            assert_eq!((event.event_type(), kv.mod_revision()), (EventType::Delete, revision));
            assert_eq!(kv.key_str().unwrap(), key(number));
            assert_eq!(previous.map(|it| it.value_str().unwrap()), (puts > 1).then_some(&*value));
        }
        while events.len() < puts {
            events.extend_from_slice(next().await.events());
        }
        assert!(events.iter().all(|it| it.kv().unwrap().version() == 1 && it.prev_kv().is_none()));
    }
}

/// The sweep of each delete takes over a second, and the next fault follows at once.
#[tokio::test]
async fn a_large_delete_survives_a_backup_a_lost_leader_a_transfer_and_a_recovery() {
    const PART: usize = 120_000;
    async fn delete_part(node: &Node, part: usize) {
        let options = DeleteOptions::new().with_range(key((part + 1) * PART));
        let reply = node.connect().await.delete(key(0), Some(options)).await.unwrap();
        assert_eq!(reply.deleted() as usize, PART);
    }
    let mut old = Cluster::start(3, "--election-timeout 1s").await;
    book(&mut old.nodes[0].connect().await, 3 * PART + 5, "booked", 0).await;

    delete_part(&old.nodes[0], 0).await;
    let backup = old.dir.path().join("backup");
    back_up(&old, &backup).await.unwrap();
    let mut new = Cluster::plan(1, "127.0.0.1", "");
    new.nodes[0].restore(&backup).await.unwrap();
    new.start_new("").await;
    assert_eq!(count(&new.nodes[0], 0).await, 2 * PART + 5);

    let leader = old.leader().await;
    delete_part(&old.nodes[leader], 1).await;
    old.nodes[leader].kill();
    old.nodes[leader].wipe();
    old.nodes[leader].start();
    old.write(1, 10).await;
    old.assert_nothing_is_lost().await;
    assert_eq!(count(&old.nodes[leader], 0).await, PART + 5);

    delete_part(&old.nodes[leader], 2).await;
    assert_eq!(count(&old.nodes[leader], 0).await, 5);
    old.nodes.iter_mut().for_each(Node::kill);
    (0..3).filter(|it| *it != leader).for_each(|it| old.nodes[it].wipe());
    old.nodes[leader].recover("--accept-loss").await.unwrap();
    old.start_new("").await;
    for node in &old.nodes {
        assert_eq!(count(node, 0).await, 5);
    }
    assert_eq!(count(&new.nodes[0], 0).await, 2 * PART + 5);
}

/// One transaction opens them all at once, and lists the keys before any sweep. The crash follows at once.
#[tokio::test]
async fn the_most_unswept_deletes_survive_a_crash_and_a_transfer_and_one_more_deletes_nothing() {
    const OPEN_MAX: usize = 256;
    const PART: usize = 100;
    let mut cluster = Cluster::start(3, "--election-timeout 2s").await;
    let mut client = cluster.nodes[0].connect().await;
    let keys = (OPEN_MAX + 1) * PART;
    book(&mut client, keys, "booked", 0).await;
    // Each part keeps its last key.
    let deletes = |parts| {
        let delete = |part| {
            let range = DeleteOptions::new().with_range(key((part + 1) * PART - 1));
            TxnOp::delete(key(part * PART), Some(range))
        };
        let all: Vec<_> = (0..parts).map(delete).collect();
        let nested = all.chunks(16).map(|some| TxnOp::txn(Txn::new().and_then(some)));
        let list = TxnOp::get("voyage/", Some(GetOptions::new().with_prefix()));
        Txn::new().and_then(nested.chain([list]).collect::<Vec<_>>())
    };
    assert_says(
        &client.txn(deletes(OPEN_MAX + 1)).await.map(drop).unwrap_err().to_string(),
        "changes too much",
    );
    assert_eq!(count(&cluster.nodes[0], 0).await, keys);

    let reply = client.txn(deletes(OPEN_MAX)).await.unwrap();
    let Some(TxnOpResponse::Get(left)) = reply.op_responses().pop() else { panic!("no list") };
    assert_eq!(left.kvs().len(), OPEN_MAX + PART);
    let again = (OPEN_MAX - 1) * PART;
    client.put(key(again), "again", None).await.unwrap();
    cluster.nodes.iter_mut().for_each(Node::kill);
    cluster.nodes[2].wipe();
    cluster.start_all().await;
    for node in &cluster.nodes {
        assert_eq!(count(node, 0).await, OPEN_MAX + PART + 1);
        let mut client = node.connect().await;
        let list = async || client.get("voyage/", Some(GetOptions::new().with_prefix())).await;
        let listed = eventually("the keys", list).await;
        let kept =
            (0..keys).filter(|&it| it % PART == PART - 1 || it == again || it / PART == OPEN_MAX);
        assert!(
            listed.kvs().iter().map(|it| it.key_str().unwrap()).eq(kept.map(key)),
            "on {}",
            node.name
        );
    }
}
