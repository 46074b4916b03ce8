//! No cluster reaches version 12 before its members have compared their rows, and none serves at version 10.

use std::fs;

use tidemark_replica::ClusterVersion;

use super::load::Record;
use super::{Ending, unpack};
use crate::catch_up::trim_past;
use crate::cluster::Cluster;
use crate::members::add_member;
use crate::node::Node;
use crate::program::{assert_says, etcdctl, eventually, tidemark};

/// The samples that version 0.1 has written, and those of the program after it.
const AT_VERSION_10: &str = "cluster-5";
const AT_VERSION_11: &str = "cluster-6";

async fn assert_serves_nothing(node: &Node) {
    let mut client = node.connect().await;
    let serializable = etcd_client::GetOptions::new().with_serializable();
    for refusal in [
        client.get("filler/1", None).await.unwrap_err(),
        client.get("filler/1", Some(serializable)).await.unwrap_err(),
        client.put("slot", "sold", None).await.unwrap_err(),
        client.lease_grant(60, None).await.unwrap_err(),
        client.compact(5, None).await.unwrap_err(),
    ] {
        assert_says(&refusal.to_string(), "nothing is served");
    }
    let watch = async { client.watch("filler/1", None).await?.message().await };
    assert_says(&watch.await.unwrap_err().to_string(), "nothing is served");
    assert_eq!(node.status().await.cluster_version, 10);
}

async fn assert_is_upgraded_with_every_key(cluster: &Cluster) {
    cluster.leader().await;
    let mut record = Record::load(&cluster.dir.path().join("record"));
    record.settle(&cluster.nodes[0]).await;
    for node in cluster.nodes.iter().filter(|it| it.is_started()) {
        node.await_status("the raise", |it| it.cluster_version == ClusterVersion::NEWEST.0).await;
        record.assert_keys_on(node, i64::MAX).await;
    }
}

fn list_a_difference(node: &Node) -> std::path::PathBuf {
    let file = node.data_dir.join("state/DIFFERENCES");
    fs::write(&file, "a key\t6b62\t6b62\n").unwrap();
    file
}

/// Starts all but the last member of a sample. Its disks count as rebooted until all have met, which they first do while
/// a listed difference keeps them from comparing their rows.
pub async fn start_without_the_last(cluster: &mut Cluster) {
    let lists: Vec<_> = cluster.nodes.iter().map(list_a_difference).collect();
    cluster.nodes.iter_mut().for_each(Node::start);
    for node in &cluster.nodes {
        node.await_status("its confirmation", |it| !it.unconfirmed && !it.doubt).await;
    }
    super::stop(cluster.nodes.iter_mut()).await;
    for list in lists {
        fs::remove_file(list).unwrap();
    }
    cluster.nodes[..2].iter_mut().for_each(Node::start);
}

async fn finish(cluster: &Cluster, seconds: u32) -> Result<String, String> {
    tidemark(&format!("upgrade finish --timeout {seconds} --endpoints {}", cluster.endpoints()))
        .await
}

#[tokio::test]
async fn version_10_serves_nothing_until_its_last_member_has_started() {
    let (_lock, mut cluster) = unpack(&Ending::Killed.archive(AT_VERSION_10)).await;
    start_without_the_last(&mut cluster).await;
    for node in &cluster.nodes[..2] {
        node.await_reason("For now, n3 is not connected").await;
        assert_serves_nothing(node).await;
    }
    cluster.start_all().await;
    assert_is_upgraded_with_every_key(&cluster).await;
}

/// Nobody has compared the rows of that member, so it must not just catch up from the log.
#[tokio::test]
async fn a_member_that_is_down_can_be_removed_at_version_10_and_later_takes_the_others_state() {
    let (_lock, mut cluster) = unpack(&Ending::Stopped.archive(AT_VERSION_10)).await;
    start_without_the_last(&mut cluster).await;
    let status = cluster.nodes[0].await_reason("For now, n3 is not connected").await;
    let id = status.members.iter().find(|it| it.name == "n3").unwrap().id;
    let endpoints = cluster.endpoints();
    assert_says(&etcdctl(&endpoints, "member list").await.unwrap(), "n3");
    let remove = format!("member remove {id:x}");
    eventually("the removal", async || etcdctl(&endpoints, &remove).await).await;
    cluster.leader().await;

    let add = format!("member add n3 --peer-urls http://{}", cluster.nodes[2].peer);
    eventually("the addition", async || etcdctl(&endpoints, &add).await).await;
    cluster.nodes[2].start();
    let returned = cluster.nodes[2].await_status("its return", |it| it.ready).await;
    assert!(returned.fetched_bytes > 0, "it has kept its rows");
    cluster.nodes[2].await_message("so it is kept in").await;
    assert_is_upgraded_with_every_key(&cluster).await;
}

#[tokio::test]
async fn version_10_is_not_left_while_rows_differ() {
    let (_lock, mut cluster) = unpack(&Ending::Stopped.archive(AT_VERSION_10)).await;
    list_a_difference(&cluster.nodes[1]);
    cluster.nodes.iter_mut().for_each(Node::start);
    for node in &cluster.nodes {
        node.await_reason("the members' rows differ").await;
        assert_serves_nothing(node).await;
    }
    super::stop(cluster.nodes.iter_mut()).await;
    cluster.nodes.iter().for_each(|node| fs::remove_file(list_a_difference(node)).unwrap());
    cluster.start_all().await;
    assert_is_upgraded_with_every_key(&cluster).await;
}

/// The scrub of these nodes is off.
#[tokio::test]
async fn version_11_serves_and_says_that_it_has_yet_to_compare_its_rows() {
    let (_lock, mut cluster) = unpack(&Ending::Stopped.archive(AT_VERSION_11)).await;
    start_without_the_last(&mut cluster).await;
    cluster.leader().await;
    cluster.write(3, 10).await;
    let is_waiting = |it: &tidemark_core::status::Status| {
        it.upgrade_waits_for.as_deref() == Some("it is comparing its rows: 0% with n3")
    };
    cluster.nodes[0].await_status("the comparison with n2", is_waiting).await;
    let status = tidemark(&format!("status --endpoints {}", cluster.endpoints())).await.unwrap();
    assert_says(&status, "n1: the upgrade cannot be finished yet, since it is comparing");
    assert_says(&finish(&cluster, 60).await.unwrap_err(), "n3 is not connected");

    cluster.start_all().await;
    assert_says(&finish(&cluster, 60).await.unwrap(), "is now at version");
    for node in &cluster.nodes {
        assert_says(&node.messages(), "has the same rows as every other member");
    }
    assert_is_upgraded_with_every_key(&cluster).await;
}

/// No history accounts for the row of a lease that has ended, and no state is reconciled while n3 is down.
#[tokio::test]
async fn a_return_sets_nothing_aside_although_a_member_is_down_at_version_11() {
    let (_lock, mut cluster) = unpack(&Ending::Stopped.archive(AT_VERSION_11)).await;
    for node in &mut cluster.nodes {
        node.flags = node.flags.replace("--log-retain 1GiB", "--log-retain 2MiB");
    }
    start_without_the_last(&mut cluster).await;
    add_member(&mut cluster, "--learner").await;
    let mut client = cluster.nodes[0].connect().await;
    let grant = async || client.lease_client().grant(600, None).await;
    let lease = eventually("a grant", grant).await.id();
    cluster.nodes[3].start();
    cluster.nodes[3].await_status("its comparisons", |it| it.rows_compared_at.len() == 2).await;
    let saved = cluster.nodes[3].data_dir.join("state/COMPARED");
    let are_saved = async || match fs::read_to_string(&saved) {
        Ok(json)
            if json.matches("ended_at").count() - json.matches(r#""ended_at":null"#).count()
                == 2 =>
        {
            Ok(())
        }
        other => Err(other),
    };
    eventually("the record of them", are_saved).await;
    cluster.nodes[3].stop().await;

    let revoked_at = client.lease_revoke(lease).await.unwrap().header().unwrap().revision();
    trim_past(&mut cluster, revoked_at.cast_unsigned()).await;
    cluster.nodes[3].start();
    cluster.nodes[3].await_status("its return", |it| it.ready && it.fetched_bytes > 0).await;
    cluster.assert_nothing_is_lost().await;
    assert!(!cluster.nodes[3].data_dir.join("state/aside").exists());
}

#[tokio::test]
async fn an_upgrade_is_not_finished_while_a_member_knows_of_differing_rows() {
    let (_lock, mut cluster) = unpack(&Ending::Stopped.archive(AT_VERSION_11)).await;
    cluster.start_all().await;
    for node in &cluster.nodes {
        node.await_status("its comparison", |it| it.upgrade_waits_for.is_none()).await;
    }
    cluster.nodes[1].stop().await;
    let list = list_a_difference(&cluster.nodes[1]);
    cluster.start_all().await;
    let is_refused = async || {
        let why = finish(&cluster, 0).await.expect_err("the upgrade was finished");
        if why.contains("of the members' rows differ") { Ok(()) } else { Err(why) }
    };
    eventually("a refusal", is_refused).await;
    super::stop(cluster.nodes.iter_mut()).await;
    assert!(list.exists());
    cluster.nodes.iter().for_each(|node| fs::remove_file(list_a_difference(node)).unwrap());
    cluster.start_all().await;
    assert_says(&finish(&cluster, 60).await.unwrap(), "is now at version");
}
