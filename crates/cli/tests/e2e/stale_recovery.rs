//! A recovered directory meets a cluster that does not need it. The cluster sells slots throughout,
//! and must keep every sale.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use etcd_client::{Compare, CompareOp, GetOptions, Txn, TxnOp, WatchOptions};
use tidemark_core::status::MemberStatus;
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::cluster::Cluster;
use crate::members::{add_member, await_voters};
use crate::node::Node;
use crate::program::{assert_says, command, etcdctl, eventually, run, tidemark};
use crate::tools::contents;

/// This is longer than a node listens before it joins a recovery, so a wrong decision has time to
/// show.
const TIME_TO_DECIDE: Duration = Duration::from_secs(6);

/// Clients that keep claiming new slots, and the revision of each claim that was acknowledged.
#[derive(Default)]
struct Sales {
    clients: JoinSet<()>,
    sold: Arc<Mutex<BTreeMap<String, i64>>>,
}

impl Sales {
    async fn through(nodes: &[Node]) -> Self {
        let mut sales = Self::default();
        for node in nodes.iter().flat_map(|node| [node; 2]) {
            let mut client = node.connect().await.kv_client();
            let sold = sales.sold.clone();
            sales.clients.spawn(async move {
                loop {
                    let slot = format!("slot/{:016x}", fastrand::u64(..));
                    let is_free = Compare::create_revision(slot.as_str(), CompareOp::Equal, 0);
                    let claim = TxnOp::put(slot.as_str(), "sold", None);
                    if let Ok(reply) =
                        client.txn(Txn::new().when([is_free]).and_then([claim])).await
                    {
                        assert!(reply.succeeded(), "{slot} was free");
                        sold.lock().unwrap().insert(slot, reply.header().unwrap().revision());
                    }
                    tokio::time::sleep(Duration::from_millis(5)).await;
                }
            });
        }
        sales.await_more().await;
        sales
    }

    async fn await_more(&self) {
        let count = || self.sold.lock().unwrap().len();
        let wanted = count() + 20;
        eventually("more sales", async || (count() >= wanted).then_some(()).ok_or(count())).await;
    }

    async fn stop(&mut self) {
        self.clients.abort_all();
        while let Some(ended) = self.clients.join_next().await {
            assert!(ended.unwrap_err().is_cancelled(), "a client failed");
        }
    }

    async fn assert_kept_by(&self, nodes: &[Node]) {
        let sold = self.sold.lock().unwrap().clone();
        for node in nodes {
            let client = node.connect().await;
            let all = Some(GetOptions::new().with_prefix().with_keys_only());
            let get = async || client.kv_client().get("slot/", all.clone()).await;
            let got = eventually("the slots", get).await;
            let held: BTreeMap<&str, i64> =
                got.kvs().iter().map(|kv| (kv.key_str().unwrap(), kv.mod_revision())).collect();
            let lost = sold.iter().filter(|(slot, at)| held.get(slot.as_str()) != Some(at)).count();
            assert_eq!(lost, 0, "{} has lost some of {} sales", node.name, sold.len());
        }
    }
}

async fn recover(node: &Node, flag: &str) -> String {
    let dir = node.data_dir.display();
    tidemark(&format!("recover {dir} --runtime-dir {dir}.run {flag}")).await.unwrap()
}

async fn copy(from: &Path, to: &Path) {
    let arguments = format!("-a {} {}", from.display(), to.display());
    run(&mut command("cp", &arguments), "").await.unwrap();
}

fn assert_none_discarded_its_data(nodes: &[Node]) {
    for node in nodes {
        assert!(!node.data_dir.join("log/aside").exists(), "{} discarded its data", node.name);
    }
}

async fn await_reason(node: &Node, words: &str) {
    node.await_status(words, |it| it.waiting.iter().any(|why| why.contains(words))).await;
}

/// The node must not even serve a local read or a watch, which would show revisions that the
/// cluster never reaches.
async fn assert_serves_nothing(node: &Node) {
    let (mut reader, mut watcher) = (node.connect().await, node.connect().await);
    let read = reader.get("key/000000", Some(GetOptions::new().with_serializable()));
    let watch = async {
        let from_the_start = Some(WatchOptions::new().with_start_revision(1));
        let mut stream = watcher.watch("key/000000", from_the_start).await?;
        stream.message().await
    };
    let limit = Duration::from_secs(1);
    let (read, watch) = tokio::join!(timeout(limit, read), timeout(limit, watch));
    assert!(!matches!(read, Ok(Ok(_))), "{read:?}");
    assert!(!matches!(watch, Ok(Ok(_))), "{watch:?}");
}

/// A cluster of five, and a plan for another on other ports whose `n1` has a copy of the first's.
async fn production_and_copy() -> (Cluster, Cluster) {
    let mut production = Cluster::start(5, "").await;
    production.write(10, 100).await;
    production.assert_nothing_is_lost().await;
    let mut rehearsal = Cluster::plan(5, "127.0.0.1", "");
    rehearsal.acknowledged = production.acknowledged.clone();
    production.nodes[0].stop().await;
    copy(&production.nodes[0].data_dir, &rehearsal.nodes[0].data_dir).await;
    production.start_all().await;
    (production, rehearsal)
}

/// Serves the copy on its own ports but with production's list of members, while `n1` leads
/// production and again while `n1` is down.
async fn serve_copy_beside(production: &mut Cluster, copy: &mut Node) {
    let n1 = production.nodes[0].status().await.member_id;
    let endpoints = production.endpoints();
    eventually("n1 to lead", async || etcdctl(&endpoints, &format!("move-leader {n1:x}")).await)
        .await;
    let mut sales = Sales::through(&production.nodes[1..]).await;
    let term = production.nodes[0].status().await.term;

    copy.flags.clone_from(&production.nodes[0].flags);
    copy.start();
    tokio::time::sleep(TIME_TO_DECIDE).await;
    assert_none_discarded_its_data(&production.nodes);
    for node in &production.nodes[1..] {
        node.await_message("another process answers as n1").await;
    }
    copy.kill();
    sales.await_more().await;
    assert_eq!(production.nodes[1].status().await.term, term, "the copy caused an election");

    production.nodes[0].stop().await;
    copy.start();
    tokio::time::sleep(TIME_TO_DECIDE).await;
    production.start_all().await;
    sales.await_more().await;
    sales.stop().await;
    assert_none_discarded_its_data(&production.nodes);
    sales.assert_kept_by(&production.nodes).await;
    assert_eq!(production.nodes[0].status().await.member_id, n1);
    assert!(!copy.status().await.ready);
}

#[tokio::test]
async fn a_recovered_copy_on_other_ports_does_not_disturb_the_cluster() {
    let (mut production, mut rehearsal) = production_and_copy().await;
    recover(&rehearsal.nodes[0], "--accept-loss").await;
    serve_copy_beside(&mut production, &mut rehearsal.nodes[0]).await;
}

#[tokio::test]
async fn a_plain_copy_on_other_ports_does_not_disturb_the_cluster() {
    let (mut production, mut rehearsal) = production_and_copy().await;
    serve_copy_beside(&mut production, &mut rehearsal.nodes[0]).await;
}

#[tokio::test]
async fn a_rehearsal_with_its_own_empty_peers_is_a_cluster_of_its_own() {
    let (production, mut rehearsal) = production_and_copy().await;
    let mut sales = Sales::through(&production.nodes).await;
    recover(&rehearsal.nodes[0], "--accept-loss").await;
    rehearsal.start_all().await;
    rehearsal.write(5, 100).await;
    rehearsal.assert_nothing_is_lost().await;

    sales.await_more().await;
    sales.stop().await;
    assert_none_discarded_its_data(&production.nodes);
    sales.assert_kept_by(&production.nodes).await;
    let rehearsed = production.nodes[1].connect().await.get("key/000010", None).await.unwrap();
    assert_eq!(rehearsed.count(), 0);
}

/// Adopted copies keep their ids, as clones of volumes do, so three of them are a fork of the cluster.
/// The fork's list of members still has production's addresses for `n4` and `n5`.
#[tokio::test]
async fn a_fork_is_not_believed_while_a_member_that_it_copies_is_down() {
    let mut production = Cluster::start(5, "").await;
    production.write(5, 100).await;
    production.assert_nothing_is_lost().await;
    let n5 = production.nodes[4].status().await.member_id;
    production.nodes.iter_mut().for_each(Node::kill);
    let mut fork = Cluster::plan(3, "127.0.0.1", "");
    for (original, clone) in production.nodes.iter().zip(&mut fork.nodes) {
        copy(&original.data_dir, &clone.data_dir).await;
        recover(clone, "--adopt").await;
    }
    fork.start_all().await;
    let (endpoints, remove) = (fork.endpoints(), format!("member remove {n5:x}"));
    eventually("a removal", async || etcdctl(&endpoints, &remove).await).await;
    fork.nodes.iter_mut().for_each(Node::kill);

    production.nodes[1..].iter_mut().for_each(Node::start);
    let mut sales = Sales::through(&production.nodes[1..]).await;
    fork.nodes.iter_mut().for_each(Node::start);
    tokio::time::sleep(TIME_TO_DECIDE).await;
    for node in &production.nodes[1..] {
        assert_eq!(node.status().await.members.len(), 5, "{} believed the fork", node.name);
    }
    production.start_all().await;
    sales.await_more().await;
    sales.stop().await;
    sales.assert_kept_by(&production.nodes).await;
    assert_none_discarded_its_data(&production.nodes);
}

#[tokio::test]
async fn sales_made_after_an_outage_outlast_a_recovery_made_during_it() {
    let mut cluster = Cluster::start(5, "").await;
    cluster.write(5, 100).await;
    cluster.nodes.iter_mut().for_each(Node::kill);
    recover(&cluster.nodes[0], "--accept-loss").await;
    cluster.nodes[1..].iter_mut().for_each(Node::start);
    let mut sales = Sales::through(&cluster.nodes[1..]).await;

    cluster.nodes[0].start();
    tokio::time::sleep(TIME_TO_DECIDE).await;
    assert_none_discarded_its_data(&cluster.nodes[1..]);
    await_reason(&cluster.nodes[0], "--rejoin").await;
    assert_serves_nothing(&cluster.nodes[0]).await;
    let status = tidemark(&format!("status --endpoints {}", cluster.nodes[1].client)).await;
    assert_says(&status.unwrap(), "n1 was recovered");

    // An empty disk hears both histories, and joins the one that works.
    cluster.nodes[1].kill();
    cluster.nodes[1].wipe();
    cluster.nodes[1].start();
    cluster.nodes[1].await_status("ready", |it| it.ready).await;

    // Without a leader, and without a majority, the others still know better.
    cluster.nodes[1..].iter_mut().for_each(Node::kill);
    cluster.nodes[1..3].iter_mut().for_each(Node::start);
    tokio::time::sleep(TIME_TO_DECIDE).await;
    assert_none_discarded_its_data(&cluster.nodes[1..]);

    // The operator does what the recovered node says.
    cluster.nodes[0].stop().await;
    recover(&cluster.nodes[0], "--rejoin").await;
    cluster.start_all().await;
    sales.await_more().await;
    sales.stop().await;
    sales.assert_kept_by(&cluster.nodes).await;
    cluster.assert_nothing_is_lost().await;
}

#[tokio::test]
async fn sales_of_the_same_term_outlast_a_forgotten_recovery_when_two_disks_mount_late() {
    let mut cluster = Cluster::start(5, "").await;
    cluster.write(5, 100).await;
    let leader = cluster.leader().await;
    cluster.nodes.rotate_left((leader + 1) % 5);
    cluster.nodes[0].stop().await;
    recover(&cluster.nodes[0], "--accept-loss").await;
    let mut sales = Sales::through(&cluster.nodes[1..]).await;
    // A node saves the time of its latest write within seven election timeouts.
    tokio::time::sleep(Duration::from_secs(9)).await;
    sales.stop().await;

    cluster.nodes.iter_mut().for_each(Node::kill);
    let unmounted = |node: &Node| node.data_dir.with_extension("unmounted");
    for node in &cluster.nodes[1..3] {
        std::fs::rename(&node.data_dir, unmounted(node)).unwrap();
    }
    cluster.nodes.iter_mut().for_each(Node::start);
    await_reason(&cluster.nodes[0], "--rejoin").await;
    tokio::time::sleep(TIME_TO_DECIDE).await;
    assert_none_discarded_its_data(&cluster.nodes[1..]);

    for node in &mut cluster.nodes[1..3] {
        node.kill();
        node.wipe();
        std::fs::rename(unmounted(node), &node.data_dir).unwrap();
        node.start();
    }
    for node in &cluster.nodes[1..] {
        node.await_status("ready", |it| it.ready).await;
    }
    sales.assert_kept_by(&cluster.nodes[1..]).await;
}

#[tokio::test]
async fn a_recovered_copy_of_the_sole_founder_does_not_serve_beside_the_grown_cluster() {
    let mut cluster = Cluster::start(1, "").await;
    let (dir, old) =
        (cluster.nodes[0].data_dir.clone(), cluster.nodes[0].data_dir.with_extension("old"));
    cluster.nodes[0].stop().await;
    copy(&dir, &old).await;
    cluster.start_all().await;
    for voters in 2..=3 {
        add_member(&mut cluster, "").await;
        cluster.start_all().await;
        await_voters(&cluster, voters).await;
    }
    cluster.write(5, 100).await;

    cluster.nodes[0].stop().await;
    cluster.nodes[0].wipe();
    std::fs::rename(&old, &dir).unwrap();
    recover(&cluster.nodes[0], "--accept-loss").await;
    cluster.nodes[0].start();
    await_reason(&cluster.nodes[0], "--rejoin").await;
    assert_serves_nothing(&cluster.nodes[0]).await;
    assert_none_discarded_its_data(&cluster.nodes[1..]);
}

#[tokio::test]
async fn a_node_that_joined_a_stale_recovery_returns_once_the_cluster_works() {
    let mut cluster = Cluster::start(5, "").await;
    cluster.write(5, 100).await;
    cluster.nodes[1].kill();
    cluster.write(5, 100).await;
    cluster.assert_nothing_is_lost().await;
    cluster.nodes.iter_mut().for_each(Node::kill);
    recover(&cluster.nodes[0], "--accept-loss").await;
    cluster.nodes[..2].iter_mut().for_each(Node::start);
    let is_a_voter = |it: &MemberStatus| it.name == "n2" && !it.learner;
    cluster.nodes[0].await_status("n2 to join", |it| it.members.iter().any(is_a_voter)).await;

    cluster.nodes[2..].iter_mut().for_each(Node::start);
    let mut sales = Sales::through(&cluster.nodes[2..]).await;
    cluster.nodes[1].await_status("ready", |it| it.ready).await;
    sales.stop().await;
    sales.assert_kept_by(&cluster.nodes[1..]).await;
    assert_none_discarded_its_data(&cluster.nodes[2..]);
}

#[tokio::test]
async fn no_node_gives_up_its_data_for_a_recovery_that_has_lost_its_own() {
    let mut cluster = Cluster::start(3, "").await;
    cluster.write(5, 100).await;
    cluster.assert_nothing_is_lost().await;
    cluster.nodes.iter_mut().for_each(Node::kill);
    cluster.nodes[2].wipe();
    recover(&cluster.nodes[0], "--accept-loss").await;
    std::fs::remove_dir_all(cluster.nodes[0].data_dir.join("state")).unwrap();
    cluster.nodes.iter_mut().for_each(Node::start);
    await_reason(&cluster.nodes[0], "is damaged").await;
    assert_none_discarded_its_data(&cluster.nodes[1..]);

    cluster.nodes.iter_mut().for_each(Node::kill);
    recover(&cluster.nodes[0], "--rejoin").await;
    recover(&cluster.nodes[1], "--accept-loss").await;
    cluster.start_all().await;
    cluster.assert_nothing_is_lost().await;
}

/// Each recovery gives the node a higher term, which must not make it look further along.
#[tokio::test]
async fn a_node_that_is_recovered_twice_does_not_outrank_sales_that_it_lacks() {
    let mut cluster = Cluster::start(3, "").await;
    cluster.nodes[0].stop().await;
    let mut sales = Sales::through(&cluster.nodes[1..]).await;
    sales.stop().await;
    cluster.nodes.iter_mut().for_each(Node::kill);
    for _ in 0..2 {
        recover(&cluster.nodes[0], "--accept-loss").await;
        cluster.nodes[0].start();
        cluster.nodes[0].await_status("a term of its own", |it| it.leader.is_some()).await;
        cluster.nodes[0].stop().await;
    }

    cluster.nodes[..2].iter_mut().for_each(Node::start);
    tokio::time::sleep(TIME_TO_DECIDE).await;
    assert_none_discarded_its_data(&cluster.nodes[1..]);
    await_reason(&cluster.nodes[0], "start n3").await;
    cluster.nodes[2].start();
    sales.assert_kept_by(&cluster.nodes[1..]).await;
}

#[tokio::test]
async fn the_recovered_disk_of_a_removed_member_does_not_disturb_the_cluster() {
    let mut cluster = Cluster::start(4, "").await;
    let mut sales = Sales::through(&cluster.nodes[1..]).await;
    let remove = format!("member remove {:x}", cluster.nodes[0].status().await.member_id);
    cluster.nodes[0].stop().await;
    let endpoints = cluster.endpoints();
    eventually("a removal", async || etcdctl(&endpoints, &remove).await).await;
    recover(&cluster.nodes[0], "--accept-loss").await;

    cluster.nodes[0].start();
    tokio::time::sleep(TIME_TO_DECIDE).await;
    sales.await_more().await;
    sales.stop().await;
    assert_none_discarded_its_data(&cluster.nodes[1..]);
    sales.assert_kept_by(&cluster.nodes[1..]).await;
    assert!(!cluster.nodes[0].status().await.ready);
}

/// `n2` gives way to a recovery of `n1` that lacks some sales, and later to another.
#[tokio::test]
async fn what_a_node_gives_up_outlasts_a_second_wipe_and_can_be_served_again() {
    let mut cluster = Cluster::start(3, "").await;
    cluster.nodes[0].stop().await;
    let mut sales = Sales::through(&cluster.nodes[1..]).await;
    sales.stop().await;
    cluster.nodes[1].stop().await;
    cluster.nodes[2].kill();
    cluster.nodes[2].wipe();
    recover(&cluster.nodes[0], "--accept-loss").await;
    recover(&cluster.nodes[1], "--rejoin").await;
    cluster.start_all().await;
    cluster.write(3, 100).await;
    cluster.assert_nothing_is_lost().await;
    let dir = cluster.nodes[1].data_dir.clone();
    let set_aside = || ["log/aside", "state/aside"].map(|it| contents(&dir.join(it)));
    let first = set_aside();
    assert!(dir.join("state/aside/FORMAT").exists(), "the state was set aside without its version");

    cluster.nodes.iter_mut().for_each(Node::kill);
    cluster.nodes[2].wipe();
    recover(&cluster.nodes[0], "--accept-loss").await;
    cluster.start_all().await;
    cluster.assert_nothing_is_lost().await;
    assert!(first == set_aside(), "the second wipe changed what the first set aside");
    let status = tidemark(&format!("status --endpoints {}", cluster.nodes[1].client)).await;
    assert_says(&status.unwrap(), &dir.join("state/aside.2").display().to_string());

    // As the runbook says: the two directories make a data directory, which can be recovered.
    let mut salvage = Cluster::plan(3, "127.0.0.1", "");
    std::fs::create_dir(&salvage.nodes[1].data_dir).unwrap();
    for part in ["log", "state"] {
        copy(&dir.join(part).join("aside"), &salvage.nodes[1].data_dir.join(part)).await;
    }
    recover(&salvage.nodes[1], "--accept-loss").await;
    salvage.start_all().await;
    sales.assert_kept_by(&salvage.nodes).await;
}
