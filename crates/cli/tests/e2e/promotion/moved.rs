//! Faults soon after a move, while the states still name the old cluster, and standbys that miss a move.

use std::fs;

use tidemark_core::status::{Role, Status};
use tidemark_log::{Log, Mode, RealDisk};

use super::{await_applied, promote, standbys};
use crate::catch_up::SHORT_LOG;
use crate::cluster::Cluster;
use crate::node::Node;
use crate::program::{assert_says, eventually, tidemark};
use crate::sales::{owner, sell};
use crate::standby::{peers, ready, start};

/// A cluster that has been moved to so many standbys, and has sold a slot since. Also returns that sale's revision.
async fn moved<const N: usize>() -> (Cluster, u64) {
    let mut cluster = Cluster::start(1, "").await;
    let second: [Node; N] = standbys(&cluster, "").await;
    promote(&second, "").await.unwrap();
    cluster.nodes = second.into();
    let revision = sell(&cluster.nodes[0], "slot", "ada").await;
    (cluster, revision)
}

#[tokio::test]
async fn a_voter_that_is_killed_after_a_move_can_be_recovered() {
    let (mut cluster, revision) = moved::<1>().await;
    cluster.nodes[0].kill();
    cluster.nodes[0].recover("--accept-loss").await.unwrap();
    Cluster::list_as_members(&mut cluster.nodes, "");
    cluster.start_new("--from-seed").await;
    let (buyer, at) = owner(&cluster.nodes[0], "slot").await.unwrap();
    assert!(buyer == "ada" && at >= revision);
}

#[tokio::test]
async fn a_voter_that_loses_its_log_after_a_move_votes_again() {
    let (mut cluster, revision) = moved::<3>().await;
    let id = cluster.nodes[0].status().await.cluster_id;
    cluster.nodes[0].kill();
    fs::remove_dir_all(cluster.nodes[0].data_dir.join("log")).unwrap();
    cluster.nodes[0].start();
    let votes = |it: &Status| {
        let is_voter = it.members.iter().any(|member| member.id == it.member_id && !member.learner);
        it.cluster_id == id && it.ready && is_voter && it.role != Role::Standby
    };
    cluster.nodes[0].await_status("a voter", votes).await;
    assert_eq!(owner(&cluster.nodes[0], "slot").await, Some(("ada".to_owned(), revision)));
}

/// A strict voter whose log was last open in the relaxed mode could not tell, after a power cut, what it has lost.
#[tokio::test]
async fn a_standbys_log_gets_its_identity_in_its_clusters_mode() {
    let cluster = Cluster::start(1, "").await;
    let mut second: [Node; 1] = standbys(&cluster, "").await;
    // A restart runs the program by its path, so the node ends just after it has taken its seat.
    let place = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let (program, log) = (place.path().join("tidemark"), second[0].data_dir.join("log"));
    fs::hard_link(env!("CARGO_BIN_EXE_tidemark"), &program).unwrap();
    second[0].stop().await;
    second[0].start_with(std::process::Command::new(&program));
    ready(&second[0]).await;
    fs::remove_file(program).unwrap();
    let command = format!("promote --endpoints {}", second[0].client);
    tokio::select! {
        ended = tidemark(&command) => panic!("{ended:?}"),
        _ = second[0].exit() => {}
    }
    assert_eq!(Log::inspect(std::sync::Arc::new(RealDisk), &log).unwrap().mode, Mode::Strict);
    second[0].start();
    sell(&second[0], "slot", "ada").await;
}

#[tokio::test]
async fn a_standby_follows_although_it_loses_its_state_after_a_move_or_misses_two() {
    let mut cluster = Cluster::start(1, SHORT_LOG).await;
    let mut second: [Node; 1] = standbys(&cluster, SHORT_LOG).await;
    let both = peers(cluster.nodes.iter().chain(&second));
    let [mut damaged, mut away] = [2, 3].map(|number| start(&cluster, number, &both, ""));
    ready(&damaged).await;
    ready(&away).await;
    away.stop().await;

    promote(&second, "").await.unwrap();
    let revision = sell(&second[0], "slot", "ada").await;
    await_applied(&damaged, revision).await;
    let id = second[0].status().await.cluster_id.to_string();
    let record = async || {
        let text = fs::read_to_string(damaged.data_dir.join("STANDBY")).unwrap();
        text.contains(&id).then_some(()).ok_or(text)
    };
    eventually("the successor in STANDBY", record).await;
    damaged.stop().await;
    fs::remove_dir_all(damaged.data_dir.join("state")).unwrap();
    damaged.start();
    assert_eq!(owner(&damaged, "slot").await, Some(("ada".to_owned(), revision)));

    cluster.nodes[0].stop().await;
    cluster.nodes[0].flags = format!("--standby-of {} {SHORT_LOG}", peers(&second));
    cluster.nodes[0].start();
    ready(&cluster.nodes[0]).await;
    promote(&cluster.nodes, "").await.unwrap();
    second[0].kill();
    cluster.write(60, 512 << 10).await;
    cluster.nodes[0].await_status("a trimmed log", |it| it.first_index > revision).await;
    away.start();
    assert_eq!(owner(&away, "slot").await, Some(("ada".to_owned(), revision)));
}

#[tokio::test]
async fn a_damaged_record_of_promotions_is_named_and_not_taken_for_none() {
    let (mut cluster, _) = moved::<1>().await;
    let mut standby = start(&cluster, 2, &peers(&cluster.nodes), "");
    ready(&standby).await;
    for node in [&mut standby, &mut cluster.nodes[0]] {
        node.stop().await;
        fs::write(node.data_dir.join("PROMOTION"), "{").unwrap();
        node.start();
    }
    assert!(!cluster.nodes[0].exit().await.success());
    assert_says(&cluster.nodes[0].messages(), "PROMOTION in its data directory is damaged");
    let refusal = promote(&[standby], "--accept-loss").await.unwrap_err();
    assert_says(&refusal, "may have forgotten a pledge");
}
