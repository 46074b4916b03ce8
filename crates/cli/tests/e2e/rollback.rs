//! Three nodes of five are rolled back together, and sell a slot again. The other two are the
//! *witnesses*: only they hold the first sale.
//!
//! A test cannot revert a process with its memory. What such a revert adds to that of a disk is that
//! the witnesses may fail to recognise the three as old copies. These tests get the same by rolling the
//! disks back in place, and letting the three pass everything that the witnesses remember of them.

use std::ops::Range;
use std::path::Path;

use futures_util::future::join_all;
use serde_json::Value;
use tidemark_core::status::Status;

use crate::cluster::Cluster;
use crate::node::Node;
use crate::program::{assert_says, command, copy, etcdctl, eventually, run, tidemark};
use crate::sales::{assert_none_set_its_data_aside, await_halt, owner, sell, try_to_sell};

const STARTS_REMEMBERED: usize = 32;

async fn shell(script: &str, dir: &Path) {
    run(command("sh", "-ec").arg(script).env("DIR", dir), "").await.unwrap();
}

/// Takes a snapshot of each node's volume. Those that run are frozen meanwhile.
async fn take_snapshots(nodes: &[Node]) {
    let running = || nodes.iter().filter(|node| node.is_started());
    running().for_each(Node::freeze);
    for node in nodes {
        shell(r#"cp -r "$DIR" "$DIR.snapshot""#, &node.data_dir).await;
    }
    running().for_each(Node::thaw);
}

/// Makes the first sale, and returns its revision.
async fn sell_once(cluster: &mut Cluster) -> u64 {
    let revision = sell(&cluster.nodes[3], "seat", "ada").await;
    cluster.write(5, 100).await;
    cluster.assert_nothing_is_lost().await;
    revision
}

/// Waits until a witness has recorded that each of these nodes holds the sale as committed.
async fn await_record_of_sale(witness: &Node, nodes: &[Node], revision: u64) {
    let inspect = format!("inspect {} --json", witness.data_dir.display());
    for node in nodes {
        let disk = node.status().await.member_id.to_string();
        eventually("the witness's record", async || {
            let summary: Value = serde_json::from_str(&tidemark(&inspect).await?).unwrap();
            let seen = summary["identity"]["witnessed"][&disk]["settled"].as_u64();
            (seen >= Some(revision)).then_some(()).ok_or(summary.to_string())
        })
        .await;
    }
}

/// Rolls the first three nodes back, and sells the slot again while the witnesses are frozen. Copying
/// onto the files that are there keeps their inodes, as the rollback of a volume does. Three rebooted
/// nodes would wait, so the operator makes the mistake of vouching for them.
async fn sell_again(cluster: &mut Cluster) {
    cluster.nodes[3..].iter().for_each(Node::freeze);
    cluster.nodes[..3].iter_mut().for_each(Node::kill);
    for node in &mut cluster.nodes[..3] {
        std::fs::remove_dir_all(node.runtime_dir()).unwrap();
        shell(r#"rm -r "$DIR/state"; cp -r "$DIR.snapshot/." "$DIR""#, &node.data_dir).await;
        node.recover("--adopt").await.unwrap();
    }
    cluster.nodes[..3].iter_mut().for_each(Node::start);
    sell(&cluster.nodes[0], "seat", "bob").await;
}

/// Takes the three past the witnesses' memory of their commits, and restarts each of them.
async fn go_on_and_restart(cluster: &mut Cluster) {
    for slot in 0..30 {
        sell(&cluster.nodes[0], &format!("more/{slot}"), "bob").await;
    }
    for node in 0..3 {
        cluster.nodes[node].stop().await;
        cluster.nodes[node].start();
        cluster.nodes[node].await_status("ready", |it| it.ready).await;
    }
}

/// Also takes the three past their own memory of their starts, so that nothing shows the rollback.
async fn overtake_the_witnesses(cluster: &mut Cluster) {
    go_on_and_restart(cluster).await;
    let restart = async |node: &mut Node| {
        for _ in 0..STARTS_REMEMBERED {
            node.kill();
            node.start();
            node.await_status("a start", |_| true).await;
        }
        node.await_status("ready", |it| it.ready).await;
    };
    join_all(cluster.nodes[..3].iter_mut().map(restart)).await;
}

/// Waits until a witness would still know after a crash that the sale is committed.
pub async fn await_record_of_commit(witness: &Node, revision: u64) {
    let inspect = format!("inspect {} --json", witness.data_dir.display());
    eventually("the record of the commit", async || {
        let summary: Value = serde_json::from_str(&tidemark(&inspect).await?).unwrap();
        let committed = summary["identity"]["committed"]["index"].as_u64();
        (committed >= Some(revision)).then_some(()).ok_or(summary.to_string())
    })
    .await;
}

/// The witnesses must halt, for good, and the first sale must still be on their disks.
async fn assert_witnesses_halt(mut cluster: Cluster) {
    let reason = "\"A node has halted\"";
    cluster.nodes[3..].iter().for_each(Node::thaw);
    join_all(cluster.nodes[3..].iter().map(|node| await_halt(node, reason))).await;
    // That node restarts if a witness has told it that its disk is an old copy.
    let line = format!("status --endpoints {}", cluster.nodes[0].client);
    assert_says(
        &eventually("a status", async || tidemark(&line).await).await,
        "n5: this node has stopped serving",
    );
    cluster.nodes[3].kill();
    cluster.nodes[3].start();
    await_halt(&cluster.nodes[3], reason).await;
    assert_none_set_its_data_aside(&cluster.nodes);

    for witness in &mut cluster.nodes[3..] {
        witness.stop().await;
        let mut salvage = Cluster::plan(1, "127.0.0.1", "");
        copy(&witness.data_dir, &salvage.nodes[0].data_dir).await;
        salvage.nodes[0].flags =
            format!("--initial-cluster {}={}", witness.name, salvage.nodes[0].peer);
        salvage.nodes[0].spec.name.clone_from(&witness.name);
        salvage.nodes[0].recover("--accept-loss").await.unwrap();
        salvage.start_new("").await;
        assert_eq!(owner(&salvage.nodes[0], "seat").await.unwrap().0, "ada");
        salvage.acknowledged.clone_from(&cluster.acknowledged);
        salvage.assert_nothing_is_lost().await;
    }
}

/// The second sale has the index of the first, in a later term.
#[tokio::test]
async fn the_witnesses_of_a_majority_that_was_rolled_back_while_it_ran_halt_and_keep_their_data() {
    let mut cluster = Cluster::start(5, "").await;
    take_snapshots(&cluster.nodes[..3]).await;
    sell_once(&mut cluster).await;
    sell_again(&mut cluster).await;
    overtake_the_witnesses(&mut cluster).await;
    assert_witnesses_halt(cluster).await;
}

/// Both sales follow the first election after the snapshots, so they usually have the same term too.
/// Only the hashes of the states differ then.
#[tokio::test]
async fn the_witnesses_of_a_majority_that_repeats_a_term_halt_and_keep_their_data() {
    let mut cluster = Cluster::start(5, "").await;
    cluster.nodes.iter_mut().for_each(Node::kill);
    take_snapshots(&cluster.nodes[..3]).await;
    cluster.start_all().await;
    sell_once(&mut cluster).await;
    sell_again(&mut cluster).await;
    overtake_the_witnesses(&mut cluster).await;
    assert_witnesses_halt(cluster).await;
}

#[tokio::test]
async fn witnesses_that_have_crashed_halt_and_keep_their_data() {
    let mut cluster = Cluster::start(5, "").await;
    take_snapshots(&cluster.nodes[..3]).await;
    let revision = sell_once(&mut cluster).await;
    join_all(cluster.nodes[3..].iter().map(|it| await_record_of_commit(it, revision))).await;
    sell_again(&mut cluster).await;
    cluster.nodes[3..].iter_mut().for_each(Node::kill);
    overtake_the_witnesses(&mut cluster).await;
    cluster.nodes[3..].iter_mut().for_each(Node::start);
    assert_witnesses_halt(cluster).await;
}

/// Makes both sales, and has the three trim their logs beyond the witnesses', which are still frozen.
async fn sell_twice_and_trim(mut cluster: Cluster) -> Cluster {
    sell_once(&mut cluster).await;
    let last = cluster.nodes[3].status().await.written_index;
    sell_again(&mut cluster).await;
    let value = "x".repeat(512 << 10);
    for slot in 0..100 {
        sell(&cluster.nodes[0], &format!("large/{slot}"), &value).await;
    }
    overtake_the_witnesses(&mut cluster).await;
    for node in &cluster.nodes[..3] {
        node.await_status("a trim", |it| it.first_index > last + 10).await;
    }
    cluster
}

#[tokio::test]
async fn witnesses_that_are_behind_the_leaders_log_halt_and_keep_their_data() {
    let cluster = Cluster::start(5, "").await;
    take_snapshots(&cluster.nodes[..3]).await;
    assert_witnesses_halt(sell_twice_and_trim(cluster).await).await;
}

/// A witness leads, and usually keeps its term through the snapshots. Only the state that it fetches then shows the rollback.
/// The snapshots are of stopped nodes, or the three would be in doubt, and wait for the witnesses.
#[tokio::test]
async fn relaxed_witnesses_that_are_behind_the_leaders_log_set_their_data_aside() {
    let mut cluster = Cluster::start(5, "--durability relaxed").await;
    let line = format!("move-leader {:x}", cluster.nodes[3].status().await.member_id);
    eventually("a move", async || etcdctl(&cluster.endpoints(), &line).await).await;
    cluster.write(3, 10).await;
    cluster.assert_nothing_is_lost().await;
    join_all(cluster.nodes[..3].iter_mut().map(Node::stop)).await;
    take_snapshots(&cluster.nodes[..3]).await;
    cluster.start_all().await;
    let cluster = sell_twice_and_trim(cluster).await;
    cluster.nodes[3..].iter().for_each(Node::thaw);
    for witness in &cluster.nodes[3..] {
        witness.await_message("setting the log and state aside").await;
        witness.await_status("ready", |it| it.ready).await;
        assert!(witness.data_dir.join("state/aside").exists());
        assert_eq!(owner(witness, "seat").await.unwrap().0, "bob");
    }
}

/// The witnesses return while they still remember the `recognised` nodes further along. Those take
/// new ids, so the witnesses either halt or find that no majority is left.
async fn assert_witnesses_call_the_operator(cluster: Cluster, recognised: Range<usize>) {
    cluster.nodes[3..].iter().for_each(Node::thaw);
    // If an election followed the snapshots, the three have repeated its term. Their leader may see that first.
    let names_a_fork = |why: &String| why.contains("as it would if this machine had been restored");
    let mut halted = 0;
    for node in &cluster.nodes[recognised] {
        let is_out =
            |it: &Status| it.unseated || (it.halted && it.waiting.iter().any(names_a_fork));
        halted += usize::from(!node.await_status("a new id", is_out).await.unseated);
    }
    assert!(halted <= 1, "{halted} have kept their ids");
    await_alarms(&cluster.nodes[3..]).await;
    let sales = join_all(cluster.nodes.iter().map(|node| try_to_sell(node, "other", "cy"))).await;
    assert!(sales.iter().all(Option::is_none), "{sales:?}");
    assert_last_witness_has_the_sale(cluster).await;
}

async fn await_alarms(witnesses: &[Node]) {
    for node in witnesses {
        let needs_operator = |why: &String| why.contains("in the runbook");
        node.await_status("an alarm", |it| it.waiting.iter().any(needs_operator)).await;
    }
}

async fn assert_last_witness_has_the_sale(mut cluster: Cluster) {
    assert_none_set_its_data_aside(&cluster.nodes);
    cluster.nodes.iter_mut().for_each(Node::kill);
    cluster.nodes[4].recover("--accept-loss").await.unwrap();
    for node in &cluster.nodes[..4] {
        node.recover("--rejoin").await.unwrap();
    }
    cluster.start_new("").await;
    assert_eq!(owner(&cluster.nodes[0], "seat").await.unwrap().0, "ada");
    cluster.assert_nothing_is_lost().await;
}

#[tokio::test]
async fn the_witnesses_of_a_rollback_that_they_recognise_stop_serving_and_keep_their_data() {
    let mut cluster = Cluster::start(5, "").await;
    take_snapshots(&cluster.nodes[..3]).await;
    let revision = sell_once(&mut cluster).await;
    await_record_of_sale(&cluster.nodes[3], &cluster.nodes[..3], revision).await;
    sell_again(&mut cluster).await;
    assert_witnesses_call_the_operator(cluster, 0..3).await;
}

/// The witnesses are frozen at the moment of the sale, so they may recognise any number of the three, or none.
async fn witnesses_return_with_whatever_they_have_heard(goes_on: bool) {
    let mut cluster = Cluster::start(5, "").await;
    take_snapshots(&cluster.nodes[..3]).await;
    sell_once(&mut cluster).await;
    sell_again(&mut cluster).await;
    if goes_on {
        go_on_and_restart(&mut cluster).await;
    }
    cluster.nodes[3..].iter().for_each(Node::thaw);
    await_alarms(&cluster.nodes[3..]).await;
    let sales = join_all(cluster.nodes[3..].iter().map(|it| try_to_sell(it, "other", "cy"))).await;
    assert!(sales.iter().all(Option::is_none), "{sales:?}");
    assert_last_witness_has_the_sale(cluster).await;
}

#[tokio::test]
async fn witnesses_raise_an_alarm_and_keep_their_data_whether_or_not_they_have_a_record() {
    witnesses_return_with_whatever_they_have_heard(false).await;
}

#[tokio::test]
async fn witnesses_raise_an_alarm_after_the_three_have_restarted_whether_or_not_they_have_a_record()
{
    witnesses_return_with_whatever_they_have_heard(true).await;
}

#[tokio::test]
async fn the_witnesses_recognise_a_rollback_after_the_three_have_gone_on_and_restarted() {
    let mut cluster = Cluster::start(5, "").await;
    take_snapshots(&cluster.nodes[..3]).await;
    let revision = sell_once(&mut cluster).await;
    await_record_of_sale(&cluster.nodes[3], &cluster.nodes[..3], revision).await;
    sell_again(&mut cluster).await;
    go_on_and_restart(&mut cluster).await;
    assert_witnesses_call_the_operator(cluster, 0..3).await;
}

/// `n1` is down during the first sale, so nobody remembers it further along. Its log then has the
/// latest term, and is too short to reach what the witnesses have committed.
#[tokio::test]
async fn the_witnesses_do_not_follow_for_ever_the_one_node_that_they_cannot_recognise() {
    let mut cluster = Cluster::start(5, "").await;
    cluster.nodes[0].kill();
    cluster.leader().await;
    take_snapshots(&cluster.nodes[..3]).await;
    let revision = sell_once(&mut cluster).await;
    await_record_of_sale(&cluster.nodes[3], &cluster.nodes[1..3], revision).await;
    sell_again(&mut cluster).await;
    assert_witnesses_call_the_operator(cluster, 1..3).await;
}
