//! A recovered or restored cluster refuses what its seed could not know, until `tidemark release-spans`.

use std::fs;
use std::io::Read;

use etcd_client::{Client, LeaseGrantOptions, PutOptions};
use tidemark_etcd::{CallError, Code, grpc, method, pb};

use crate::backup::back_up;
use crate::cluster::Cluster;
use crate::last_copy::{release_spans, survivor};
use crate::node::Node;
use crate::program::{TIME_LIMIT, assert_says, etcdctl, eventually, tidemark};
use crate::users::{ROOT, SALES, as_root, with_users};

const TTL: i64 = 600;
const RELEASE: &str = "tidemark release-spans --confirm";

async fn hold(client: &mut Client, key: &str, id: i64) {
    client.lease_grant(TTL, Some(LeaseGrantOptions::new().with_id(id))).await.unwrap();
    client.put(key, "held", Some(PutOptions::new().with_lease(id))).await.unwrap();
}

/// Renews these leases on one stream, and returns the first answer's lease and TTL.
async fn renew(node: &Node, ids: &[i64]) -> Result<(i64, i64), Code> {
    let client = tidemark_etcd::Client::new(&node.client).with_timeout(TIME_LIMIT);
    let requests = ids.iter().flat_map(|&id| grpc::encode(&pb::LeaseKeepAliveRequest { id }));
    let answer = async {
        let mut answers =
            client.stream_framed(method::LEASE_KEEP_ALIVE, requests.collect()).await?;
        answers.next::<pb::LeaseKeepAliveResponse>().await
    };
    match answer.await {
        Ok(Some(answer)) => Ok((answer.id, answer.ttl)),
        Err(CallError::Status(refusal)) => Err(refusal.code),
        other => panic!("{other:?}"),
    }
}

/// How often the start of its log has this key.
fn mentions(node: &Node, key: &str) -> usize {
    let files = fs::read_dir(node.data_dir.join("log")).unwrap().map(|it| it.unwrap().path());
    let segment = files.filter(|it| it.extension().is_some_and(|it| it == "seg")).min().unwrap();
    let mut start = Vec::new();
    fs::File::open(segment).unwrap().take(1 << 20).read_to_end(&mut start).unwrap();
    start.windows(key.len()).filter(|it| *it == key.as_bytes()).count()
}

/// Only the leader's log has the ends of two leases. Its disk cannot tell whether the others went on to commit them, or
/// to acknowledge a renewal, as they do here.
#[tokio::test]
async fn a_lease_whose_end_may_not_have_committed_is_neither_held_nor_free() {
    let mut cluster = Cluster::start(3, "--election-timeout 2s").await;
    let mut seed = cluster.nodes.remove(cluster.leader().await);
    let mut client = seed.connect().await;
    for (key, id) in [("lock/alice", 1), ("lock/bob", 2), ("seat/carol", 3)] {
        hold(&mut client, key, id).await;
    }
    cluster.nodes.iter_mut().for_each(Node::kill);
    for (key, id) in [("lock/alice", 1), ("lock/bob", 2)] {
        let (before, mut client) = (mentions(&seed, key), client.lease_client());
        tokio::spawn(async move { client.revoke(id).await });
        eventually("an entry", async || (mentions(&seed, key) > before).then_some(()).ok_or(key))
            .await;
    }
    seed.kill();
    cluster.start_all().await;
    assert_eq!(renew(&cluster.nodes[0], &[1]).await, Ok((1, TTL)));
    cluster.nodes.iter_mut().for_each(Node::kill);
    cluster.nodes.iter().for_each(Node::wipe);

    assert_says(&seed.recover("--accept-loss").await.unwrap(), "lock/alice");
    // By now it has applied those entries.
    assert_says(&seed.recover("--accept-loss").await.unwrap(), RELEASE);
    cluster.nodes.push(seed);
    cluster.start_new("--from-seed").await;
    for node in &cluster.nodes {
        let warns = |words: &String| words.contains(RELEASE) && words.contains("2 leases");
        node.await_status("a warning", |it| it.warnings.iter().any(warns)).await;
        assert_says(&etcdctl(&node.client, "get lock/ --prefix").await.unwrap_err(), RELEASE);
        assert_says(&etcdctl(&node.client, "get seat/carol").await.unwrap(), "held");
        assert_eq!(renew(node, &[1]).await, Err(Code::DataLoss));
        assert_eq!(renew(node, &[1, 3]).await, Ok((3, TTL)));
        assert_eq!(renew(node, &[4]).await, Ok((4, 0)));
    }
    let listed = tidemark(&format!("release-spans --endpoints {}", cluster.endpoints())).await;
    assert_says(&listed.unwrap_err(), "to renew 2 leases");

    let node = &cluster.nodes[0];
    hold(&mut node.connect().await, "lock/alice", 1).await;
    release_spans(&cluster).await;
    assert_eq!(etcdctl(&node.client, "get lock/ --prefix").await.unwrap(), "lock/alice\nheld\n");
    assert_eq!([renew(node, &[1]).await, renew(node, &[2]).await], [Ok((1, TTL)), Ok((2, 0))]);
    node.await_status("no warning", |it| !it.warnings.concat().contains(RELEASE)).await;

    // Its last snapshot has the quarantine, and only its log has the release.
    cluster.nodes.iter_mut().for_each(Node::kill);
    let said = cluster.nodes[0].recover("--accept-loss").await.unwrap();
    assert!(!said.contains("release-spans"), "{said}");
}

#[tokio::test]
async fn a_restore_gives_no_user_back_a_right_that_was_revoked_after_the_backup() {
    let mut cluster = with_users(1).await;
    let (at, backup) = (cluster.endpoints(), cluster.dir.path().join("backup"));
    as_root(&cluster.nodes[0], "user grant-role sales root").await;
    tidemark(&format!("backup --endpoints {at} {ROOT} {}", backup.display())).await.unwrap();
    as_root(&cluster.nodes[0], "user revoke-role sales root").await;
    cluster.nodes[0].kill();
    cluster.nodes[0].wipe();

    let said = cluster.nodes[0].restore(&backup).await.unwrap();
    cluster.start_new("--from-seed").await;
    for words in [said, cluster.nodes[0].status().await.warnings.concat()] {
        assert_says(&words, "every user but root");
        assert_says(&words, RELEASE);
    }
    let as_sales = async |arguments| etcdctl(&at, &format!("--user {SALES} {arguments}")).await;
    for arguments in ["put fare 0", "get fare", "lease grant 9", "auth disable", "watch fare"] {
        assert_says(&as_sales(arguments).await.unwrap_err(), RELEASE);
    }
    let release = async |user: &str| {
        tidemark(&format!("release-spans --confirm --endpoints {at} {user}")).await
    };
    assert_says(&release(&format!("--user {SALES}")).await.unwrap_err(), "only root is admitted");

    as_root(&cluster.nodes[0], "user revoke-role sales root").await;
    release(ROOT).await.unwrap();
    as_sales("get fare").await.unwrap();
    assert_says(&as_sales("put fare 0").await.unwrap_err(), "permission denied");
}

/// Root's lease is as long and begins later, so its end shows that the user's time has passed.
#[tokio::test]
async fn a_users_lease_does_not_expire_while_that_user_is_locked_out() {
    let mut cluster = with_users(1).await;
    let (at, node) = (cluster.endpoints(), &mut cluster.nodes[0]);
    let hold = async |node: &Node, key| {
        let lease = as_root(node, "lease grant 10").await.split(' ').nth(1).unwrap().to_owned();
        as_root(node, &format!("put {key} held --lease {lease}")).await;
    };
    let await_end = async |node: &Node, key| {
        let is_gone = async || as_root(node, &format!("get {key}")).await.is_empty();
        eventually("an expiry", async || is_gone().await.then_some(()).ok_or(key)).await;
    };
    hold(node, "slot/1").await;
    node.kill();
    node.recover("--accept-loss").await.unwrap();
    cluster.start_new("--from-seed").await;

    let node = &cluster.nodes[0];
    hold(node, "roots").await;
    await_end(node, "roots").await;
    assert_eq!(as_root(node, "get slot/1").await, "slot/1\nheld\n");
    tidemark(&format!("release-spans --confirm --endpoints {at} {ROOT}")).await.unwrap();
    await_end(node, "slot/1").await;
}

/// It has a lease, a lease that has ended, and no user but root.
#[tokio::test]
async fn a_seed_that_knows_all_needs_no_release() {
    let mut cluster = Cluster::start(3, "").await;
    let mut client = cluster.nodes[0].connect().await;
    hold(&mut client, "ended", 1).await;
    client.lease_revoke(1).await.unwrap();
    hold(&mut client, "held", 2).await;
    let backup = cluster.dir.path().join("backup");
    back_up(&cluster, &backup).await.unwrap();
    for arguments in ["user add root:r00t-secret", "auth enable"] {
        etcdctl(&cluster.nodes[0].client, arguments).await.unwrap();
    }
    cluster.nodes[0].stop().await;
    for is_restored in [false, true] {
        cluster.nodes.iter_mut().for_each(Node::kill);
        cluster.nodes[usize::from(!is_restored)..].iter().for_each(Node::wipe);
        let seed = &cluster.nodes[0];
        let said = if is_restored {
            seed.restore(&backup).await
        } else {
            seed.recover("--accept-loss").await
        };
        cluster.start_new("--from-seed").await;
        let words = said.unwrap() + &cluster.nodes[0].status().await.warnings.concat();
        assert!(!words.contains("release-spans"), "{words}");
    }
    assert_eq!(renew(&cluster.nodes[1], &[1]).await, Ok((1, 0)));
}

/// Its newest table has only a lease, and is emptied. The rescue fails just after the disk has become a seed.
#[tokio::test]
async fn an_interrupted_rescue_asks_for_no_more_than_its_preview() {
    let mut cluster = survivor().await;
    cluster.start_all().await;
    cluster.nodes[0].stop().await;
    cluster.start_all().await;
    cluster.nodes[0].connect().await.lease_grant(TTL, None).await.unwrap();
    let node = &mut cluster.nodes[0];
    node.stop().await;
    let tables = crate::tools::contents(&node.data_dir.join("state")).into_iter().map(|it| it.0);
    let is_table = |it: &std::path::PathBuf| it.extension().is_some_and(|it| it == "sst");
    let live = tables.filter(is_table).filter(|it| it.to_str().unwrap().contains("/db-"));
    fs::write(live.max().unwrap(), "").unwrap();
    assert_says(&node.recover("").await.unwrap(), "with --accept-loss.");

    let obstacle = node.data_dir.join("state/aside");
    fs::write(&obstacle, "").unwrap();
    node.recover("--accept-loss").await.unwrap_err();
    assert_says(&node.recover("").await.unwrap(), "is a seed already");
    fs::remove_file(obstacle).unwrap();
    assert_says(&node.recover("--accept-loss").await.unwrap(), "to call any lease expired");
    cluster.start_new("--from-seed").await;
    cluster.assert_nothing_is_lost().await;
    assert_eq!(renew(&cluster.nodes[0], &[1]).await, Err(Code::DataLoss));
}
