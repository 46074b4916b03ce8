//! Leases through stock clients, and what they survive. The simulator checks when exactly they end.

use std::time::{Duration, Instant};

use etcd_client::{
    Client, EventType, GetOptions, LeaseTimeToLiveOptions, PutOptions, Txn, TxnOp, WatchOptions,
};
use futures_util::future::join_all;
use tokio::io::{AsyncBufReadExt, BufReader};

use crate::backup::back_up;
use crate::cluster::Cluster;
use crate::program::{
    assert_says, command, etcdctl, etcdctl_command, eventually, run, within_limit,
};

/// Grants a lease, and puts so many keys under `prefix` with it.
async fn hold(client: &mut Client, ttl: i64, prefix: &str, keys: usize) -> i64 {
    let id = client.lease_grant(ttl, None).await.unwrap().id();
    let (mut keeper, _answers) = client.lease_keep_alive(id).await.unwrap();
    let put =
        |at| TxnOp::put(format!("{prefix}{at}"), "held", Some(PutOptions::new().with_lease(id)));
    for first in (0..keys).step_by(100) {
        let puts: Vec<_> = (first..keys.min(first + 100)).map(put).collect();
        client.txn(Txn::new().and_then(puts)).await.unwrap();
        keeper.keep_alive().await.unwrap();
    }
    id
}

async fn count(client: &mut Client, prefix: &str) -> i64 {
    let options = GetOptions::new().with_prefix().with_count_only();
    eventually("a count", async || client.get(prefix, Some(options.clone())).await).await.count()
}

async fn await_end(client: &mut Client, id: i64) {
    eventually("the lease to end", async || match client.lease_time_to_live(id, None).await {
        Ok(reply) if reply.ttl() == -1 => Ok(()),
        other => Err(format!("{other:?}")),
    })
    .await;
}

#[tokio::test]
async fn a_hold_lasts_while_it_is_renewed_and_then_lapses_at_one_revision_under_a_new_leader() {
    let mut cluster = Cluster::start(3, "").await;
    let (leader, follower) = (cluster.leader().await, cluster.follower().await);
    let mut client = cluster.nodes[follower].connect().await;
    let mut watch = client.watch("slot/", Some(WatchOptions::new().with_prefix())).await.unwrap();
    watch.message().await.unwrap();
    let id = hold(&mut client, 3, "slot/", 3).await;
    client.put("slot/0", "sold", None).await.unwrap();

    let (mut keeper, mut answers) = client.lease_keep_alive(id).await.unwrap();
    let mut last_sent = Instant::now();
    for _ in 0..20 {
        tokio::time::sleep(Duration::from_millis(250)).await;
        last_sent = Instant::now();
        keeper.keep_alive().await.unwrap();
        assert_eq!(answers.message().await.unwrap().unwrap().ttl(), 3);
    }
    cluster.nodes[leader].kill();

    let mut events = Vec::new();
    while events.len() < 6 {
        let reply = within_limit("an event", watch.message()).await.unwrap().unwrap();
        events.extend(reply.events().iter().map(|it| (it.event_type(), it.kv().unwrap().clone())));
    }
    assert!(last_sent.elapsed() >= Duration::from_secs(3));
    let shown: Vec<_> = events.iter().map(|(kind, kv)| (*kind, kv.key()[5], kv.lease())).collect();
    let (put, delete) = (EventType::Put, EventType::Delete);
    assert_eq!(shown[..4], [(put, b'0', id), (put, b'1', id), (put, b'2', id), (put, b'0', 0)]);
    assert_eq!(shown[4..], [(delete, b'1', 0), (delete, b'2', 0)]);
    assert_eq!(events[4].1.mod_revision(), events[5].1.mod_revision());
    keeper.keep_alive().await.unwrap();
    assert_eq!(answers.message().await.unwrap().unwrap().ttl(), 0);
    assert_eq!(count(&mut client, "slot/").await, 1);
}

#[tokio::test]
async fn leases_of_any_number_of_keys_are_revoked_and_expire() {
    let cluster = Cluster::start(3, "--election-timeout 2s").await;
    let mut client = cluster.nodes[cluster.follower().await].connect().await;
    for (prefix, keys) in
        [("few/".to_owned(), 30), ("many/".to_owned(), 1000), ("long/".repeat(200), 2500)]
    {
        let id = hold(&mut client, 600, &prefix, keys).await;
        client.lease_revoke(id).await.unwrap();
        assert_eq!(count(&mut client, &prefix).await, 0);
        for copy in 0..3 {
            hold(&mut client, 4, &format!("{prefix}{copy}/"), keys).await;
        }
    }
    for lease in client.leases().await.unwrap().leases() {
        await_end(&mut client, lease.id()).await;
    }
    assert_eq!(count(&mut client, "").await, 0);
}

#[tokio::test]
async fn a_watcher_gets_the_end_of_a_large_lease_as_one_revision_with_previous_values() {
    let cluster = Cluster::start(3, "--election-timeout 2s").await;
    let mut client = cluster.nodes[cluster.follower().await].connect().await;
    let prefix = "long/".repeat(200);
    let id = hold(&mut client, 600, &prefix, 1500).await;
    let sold = client.put(format!("{prefix}5"), "sold", None).await.unwrap();
    let end = client.lease_revoke(id).await.unwrap().header().unwrap().revision();
    let options = WatchOptions::new().with_prefix().with_prev_key();
    let options = options.with_start_revision(sold.header().unwrap().revision() + 1);
    let mut watch = client.watch("long/", Some(options)).await.unwrap();
    watch.message().await.unwrap();
    let reply = within_limit("the events", watch.message()).await.unwrap().unwrap();
    assert_eq!(reply.events().len(), 1499);
    for event in reply.events() {
        assert_eq!(event.kv().unwrap().mod_revision(), end);
        assert_eq!(event.prev_kv().unwrap().value(), b"held");
    }
    assert_eq!(count(&mut client, "long/").await, 1);
}

#[tokio::test]
async fn leases_survive_a_transfer_a_restart_a_backup_and_a_recovery() {
    async fn assert_holds(cluster: &Cluster, node: usize, id: i64) {
        let options = LeaseTimeToLiveOptions::new().with_keys();
        let mut client = cluster.nodes[node].connect().await;
        let ask = async || client.lease_time_to_live(id, Some(options.clone())).await;
        let reply = eventually("a time to live", ask).await;
        assert_eq!((reply.granted_ttl(), reply.keys()), (600, &[b"long/0".to_vec()][..]));
    }
    let mut old = Cluster::start(3, "").await;
    let mut client = old.nodes[0].connect().await;
    let long = hold(&mut client, 600, "long/", 1).await;
    let (short, backup) = eventually("a backup in the second half of a lease", async || {
        let short = hold(&mut client, 12, "short/", 1).await;
        tokio::time::sleep(Duration::from_secs(6)).await;
        let backup = old.dir.path().join(format!("backup-{short}"));
        back_up(&old, &backup).await.unwrap();
        let is_held = client.lease_time_to_live(short, None).await.unwrap().ttl() > 0;
        if !is_held {
            await_end(&mut client, short).await;
        }
        is_held.then_some((short, backup)).ok_or("the lease had ended")
    })
    .await;

    // The short lease may have been renewed at any time before the restore.
    let mut new = Cluster::plan(1, "127.0.0.1", "");
    new.nodes[0].restore(&backup).await.unwrap();
    let restored_at = Instant::now();
    new.start_new("").await;
    let mut restored = new.nodes[0].connect().await;
    await_end(&mut restored, short).await;
    assert!(restored_at.elapsed() >= Duration::from_secs(12));
    assert_eq!(count(&mut restored, "short/").await, 0);
    assert_holds(&new, 0, long).await;

    old.write(200, 100_000).await;
    old.nodes[2].kill();
    old.nodes[2].wipe();
    old.nodes[2].start();
    old.assert_nothing_is_lost().await;
    old.nodes.iter_mut().for_each(crate::node::Node::kill);
    old.start_all().await;
    assert_holds(&old, 2, long).await;

    old.nodes.iter_mut().for_each(crate::node::Node::kill);
    old.nodes[..2].iter().for_each(crate::node::Node::wipe);
    old.nodes[2].recover("--accept-loss").await.unwrap();
    old.start_new("").await;
    assert_holds(&old, 0, long).await;
    let mut client = old.nodes[1].connect().await;
    client.lease_revoke(long).await.unwrap();
    assert_eq!(count(&mut client, "long/").await, 0);
}

#[tokio::test]
async fn etcdctl_keeps_leases_and_its_lock_and_election_have_one_holder() {
    let cluster = Cluster::start(3, "--election-timeout 2s").await;
    let at = &cluster.endpoints();
    let granted = etcdctl(at, "lease grant 600").await.unwrap();
    let id = granted.split(' ').nth(1).unwrap();
    for (arguments, words) in [
        (format!("put slot held --lease {id}"), "OK"),
        (format!("lease keep-alive --once {id}"), "keepalived with TTL(600)"),
        (format!("lease timetolive --keys {id}"), "attached keys([slot])"),
        ("lease list".to_owned(), id),
        (format!("lease revoke {id}"), "revoked"),
        (format!("lease timetolive {id}"), "already expired"),
    ] {
        assert_says(&etcdctl(at, &arguments).await.unwrap(), words);
    }

    let lockers = cluster.nodes.iter().cycle().take(6).map(async |node| {
        let mut lock = etcdctl_command(&node.client, "lock berth -- sh -c");
        run(
            lock.arg("mkdir inside && sleep 0.1 && rmdir inside").current_dir(cluster.dir.path()),
            "",
        )
        .await
    });
    futures_util::future::try_join_all(lockers).await.unwrap();

    let mut first = etcdctl_command(at, "elect master ada").spawn().unwrap();
    let mut said = BufReader::new(first.stdout.take().unwrap()).lines();
    within_limit("a winner", said.next_line()).await.unwrap();
    let mut second = etcdctl_command(at, "elect master ben").spawn().unwrap();
    let mut heir = BufReader::new(second.stdout.take().unwrap()).lines();
    tokio::time::timeout(Duration::from_secs(1), heir.next_line()).await.unwrap_err();
    run(&mut command("kill", &format!("-INT {}", first.id().unwrap())), "").await.unwrap();
    assert_says(&within_limit("an heir", heir.next_line()).await.unwrap().unwrap(), "master/");
}

/// The lock cannot wait by itself, against any server: Debian's `tenacity` is too new for its `etcd3`.
#[tokio::test]
async fn pythons_lock_has_one_holder_until_it_is_released_or_expires() {
    let cluster = Cluster::start(1, "").await;
    let (host, port) = cluster.nodes[0].client.rsplit_once(':').unwrap();
    let script = format!(
        "import etcd3, time
client = etcd3.client('{host}', {port})
ada, ben, cy = (client.lock('berth', ttl=5) for _ in range(3))
assert ada.acquire() and ada.refresh()[0].TTL == 5
assert not ben.acquire(timeout=0) and ada.is_acquired()
assert ada.release() and ben.acquire()
while not cy.acquire(timeout=0):
    time.sleep(0.2)
assert not ben.is_acquired()"
    );
    run(&mut command("/usr/bin/python3", ""), &script).await.unwrap();
}

#[tokio::test]
async fn a_second_revocation_is_answered_only_once_the_keys_are_gone() {
    let cluster = Cluster::start(1, "").await;
    let mut client = cluster.nodes[0].connect().await;
    let id = hold(&mut client, 600, &"long/".repeat(2000), 3000).await;
    let (mut keeper, mut renewals) = client.lease_keep_alive(id).await.unwrap();
    let mut first = client.lease_client();
    let second = async {
        loop {
            keeper.keep_alive().await.unwrap();
            if renewals.message().await.unwrap().unwrap().ttl() == 0 {
                break;
            }
        }
        match client.lease_revoke(id).await {
            Err(why) if why.to_string().contains("outcome unknown") => {}
            _ => assert_eq!(count(&mut client, "long/").await, 0),
        }
    };
    _ = tokio::join!(first.revoke(id), within_limit("the revocation", second));
}

/// The puts spoil the revocations' drafts, so that they close the lease first.
#[tokio::test]
async fn of_racing_revocations_of_a_busy_lease_only_one_succeeds() {
    let cluster = Cluster::start(1, "").await;
    let mut client = cluster.nodes[0].connect().await;
    for _ in 0..3 {
        let id = hold(&mut client, 600, "hold/", 30_000).await;
        let put = async |_| loop {
            _ = client.kv_client().put("hold/0", "", Some(PutOptions::new().with_lease(id))).await;
        };
        let revoke = async |_| client.lease_client().revoke(id).await;
        let outcomes = tokio::select! {
            _ = join_all((0..8).map(put)) => unreachable!(),
            outcomes = within_limit("the revocations", join_all((0..8).map(revoke))) => outcomes,
        };
        assert!(outcomes.iter().flatten().count() <= 1, "{outcomes:?}");
        let failures = outcomes.iter().filter_map(|it| it.as_ref().err());
        assert!(failures.filter(|it| it.to_string().contains("not found")).count() < 8);
    }
}

#[tokio::test]
async fn a_denied_renewal_does_not_end_the_stream_of_other_leases() {
    let cluster = Cluster::start(1, "").await;
    let at = &cluster.nodes[0].client;
    let mut client = cluster.nodes[0].connect().await;
    let (denied, own) =
        (hold(&mut client, 600, "pay/", 1).await, hold(&mut client, 600, "", 0).await);
    for line in ["user add root:secret", "user add ada:secret", "auth enable"] {
        etcdctl(at, line).await.unwrap();
    }
    let (host, port) = at.rsplit_once(':').unwrap();
    let script = format!(
        "import etcd3, queue
client, asked = etcd3.client('{host}', {port}, user='ada', password='secret'), queue.Queue()
for lease in ({own}, {denied}, {own}):
    asked.put(etcd3.etcdrpc.LeaseKeepAliveRequest(ID=lease))
answers = client.leasestub.LeaseKeepAlive(iter(asked.get, None), metadata=client.metadata)
assert [next(answers).ID for _ in range(2)] == [{own}, {own}]
asked.put(None)
assert 'permission denied' in answers.exception().details()"
    );
    run(&mut command("/usr/bin/python3", ""), &script).await.unwrap();
}

/// The node cannot know how many keys go, so it logs the call whatever the lease has.
#[tokio::test]
async fn a_revocation_whose_deadline_passes_after_it_has_begun_is_audited() {
    let cluster = Cluster::start(3, "--election-timeout 6s").await;
    let leader = cluster.leader().await;
    let node = &cluster.nodes[leader];
    let id = hold(&mut node.connect().await, 600, "held/", 1).await;
    (1..3).for_each(|offset| cluster.nodes[(leader + offset) % 3].freeze());
    let client = tidemark_etcd::Client::new(&node.client).with_metadata(&[("grpc-timeout", "1S")]);
    let revoke = tidemark_etcd::pb::LeaseRevokeRequest { id };
    client.call::<()>(tidemark_etcd::method::LEASE_REVOKE, &revoke).await.unwrap_err();
    node.await_message(&format!("LeaseRevoke {id:x} outcome=unknown")).await;
}
