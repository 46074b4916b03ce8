//! What a promotion takes from the archive, and leaves there.

use tempfile::TempDir;
use tidemark_core::promotion::Order;
use tidemark_core::status::Status;

use super::{give, lose, promote, run_until, standbys};
use crate::cluster::Cluster;
use crate::node::Node;
use crate::program::assert_says;
use crate::sales::{owner, sell};
use crate::standby::ready;

/// A cluster with an archive that has its first sale, and its standbys.
async fn archived<const N: usize>() -> (Cluster, [Node; N], TempDir) {
    let place = tempfile::tempdir().unwrap();
    let flags = format!("--archive {}/archive", place.path().display());
    let cluster = Cluster::start(1, &flags).await;
    let standbys = standbys(&cluster, &flags).await;
    sell_and_archive(&cluster.nodes[0], "first").await;
    (cluster, standbys, place)
}

pub(super) async fn sell_and_archive(member: &Node, slot: &str) -> u64 {
    let revision = sell(member, slot, "ada").await;
    let has_it = |it: &Status| it.archive.as_ref().is_some_and(|it| it.archived_index >= revision);
    member.await_status("the archive", has_it).await;
    revision
}

#[tokio::test]
async fn a_forced_promotion_keeps_the_writes_that_only_the_archive_has() {
    let (mut cluster, mut second, _place) = archived::<2>().await;
    for standby in &mut second {
        standby.stop().await;
    }
    // That is more than one order reads.
    cluster.write(20, 512 << 10).await;
    let revision = sell_and_archive(&cluster.nodes[0], "last").await;
    lose(&mut cluster, &[]).await;
    second.iter_mut().for_each(Node::start);
    promote(&second, "--accept-loss").await.unwrap();
    assert_eq!(owner(&second[1], "last").await, Some(("ada".to_owned(), revision)));
    cluster.nodes = second.into();
    cluster.assert_nothing_is_lost().await;
}

#[tokio::test]
async fn the_claim_of_a_forced_run_that_was_killed_halts_nobody() {
    let (mut cluster, second, _place) = archived::<1>().await;
    lose(&mut cluster, &second).await;
    let claim = run_until(&second, true, |it| matches!(it, Order::Claim(_))).await;
    assert_eq!(give(&second[0], &claim).await.unwrap().warning, None);
    cluster.nodes[0].start();
    let revision = sell_and_archive(&cluster.nodes[0], "later").await;
    assert_says(&promote(&second, "").await.unwrap(), "Nothing is lost");
    assert_eq!(owner(&second[0], "later").await, Some(("ada".to_owned(), revision)));
    sell_and_archive(&second[0], "last").await;
}

#[tokio::test]
async fn a_planned_run_keeps_a_forced_one_of_other_standbys_out() {
    let (mut cluster, regions, _place) = archived::<2>().await;
    run_until(&regions[..1], false, |it| matches!(it, Order::HandOver(_))).await;
    lose(&mut cluster, &regions).await;
    let refusal = promote(&regions[1..], "--accept-loss").await.unwrap_err();
    assert_says(&refusal, "another promotion has claimed the archive for s1");
    promote(&regions[..1], "--accept-loss").await.unwrap();
}

#[tokio::test]
async fn another_clusters_archive_stops_no_cluster_and_an_empty_one_rules_out_no_rival() {
    let (other, [], foreign) = archived::<0>().await;
    let (mut cluster, mut second, place) = archived::<1>().await;
    let own = place.path().display().to_string();
    second[0].stop().await;
    second[0].flags = second[0].flags.replace(&own, &foreign.path().display().to_string());
    second[0].start();
    ready(&second[0]).await;
    let prepare = run_until(&second, false, |it| matches!(it, Order::Prepare(_))).await;
    assert_says(&give(&second[0], &prepare).await.unwrap_err(), "could not use the archive");
    sell(&cluster.nodes[0], "slot", "ada").await;

    lose(&mut cluster, &second).await;
    drop(other);
    let mount_point = foreign.path().join("archive");
    std::fs::rename(&mount_point, foreign.path().join("unmounted")).unwrap();
    std::fs::create_dir(&mount_point).unwrap();
    let claim = run_until(&second, true, |it| matches!(it, Order::Claim(_))).await;
    let warning = give(&second[0], &claim).await.unwrap().warning.unwrap();
    assert_says(&warning, "no rival has been ruled out");
    assert_eq!(std::fs::read_dir(mount_point).unwrap().count(), 0);
}

#[tokio::test]
async fn a_standbys_restore_that_was_interrupted_before_a_move_goes_on() {
    let (_cluster, [moved, mut restoring], _place) = archived::<2>().await;
    restoring.stop().await;
    std::fs::write(restoring.data_dir.join("STANDBY"), r#"{"is_restoring":true}"#).unwrap();
    let second = [moved];
    promote(&second, "").await.unwrap();
    let revision = sell_and_archive(&second[0], "later").await;
    restoring.start();
    assert_eq!(owner(&restoring, "later").await, Some(("ada".to_owned(), revision)));
    assert!(!restoring.messages().contains("from which this restore began"));
}
