//! `tidemark promote` on real processes: a move, the loss of a region, interruptions, rivals and mistakes.

mod archive;
mod moved;
mod rights;

use etcd_client::{PutOptions, WatchOptions};
use tidemark_core::promotion::{Order, Promotion, Report};
use tidemark_core::status::{Role, Status};
use tidemark_etcd::Client;
use tidemark_server::api::own::{PROMOTE, PromoteMessage};

use crate::cluster::Cluster;
use crate::node::Node;
use crate::program::{assert_says, etcdctl, eventually, tidemark, within_limit};
use crate::sales::{
    Sales, assert_none_set_its_data_aside, assert_serves_nothing, await_halt, owner, sell,
};
use crate::standby::{peers, plan, ready, start};
use crate::tls::Certificates;
use crate::users::{ROOT, SALES, with_users};
use crate::watch::{assert_sees, watch};

async fn standbys<const N: usize>(cluster: &Cluster, flags: &str) -> [Node; N] {
    let standbys =
        std::array::from_fn(|at| start(cluster, at as u16 + 1, &peers(&cluster.nodes), flags));
    for standby in &standbys {
        ready(standby).await;
    }
    standbys
}

async fn promote(nodes: &[Node], flags: &str) -> Result<String, String> {
    let endpoints: Vec<_> = nodes.iter().map(|it| it.client.as_str()).collect();
    tidemark(&format!("promote --endpoints {} --timeout 80 {flags}", endpoints.join(","))).await
}

async fn await_applied(standby: &Node, revision: u64) {
    standby.await_status("the last write", |it| it.applied_index >= revision).await;
}

/// Loses the region, and waits until its standbys have noticed.
async fn lose(cluster: &mut Cluster, standbys: &[Node]) {
    cluster.nodes.iter_mut().for_each(Node::kill);
    for standby in standbys.iter().filter(|it| it.is_started()) {
        standby.await_status("no leader", |it| it.leader.is_none()).await;
    }
}

async fn give(node: &Node, order: &Order) -> Result<Report, String> {
    let request = PromoteMessage { json: serde_json::to_vec(order).unwrap().into() };
    let reply = Client::new(&node.client).call::<PromoteMessage>(PROMOTE, &request).await;
    Ok(serde_json::from_slice(&reply.map_err(|why| why.to_string())?.json).unwrap())
}

/// Runs the command up to the first order that is `wanted`, and returns that one unsent.
async fn run_until(nodes: &[Node], is_forced: bool, wanted: fn(&Order) -> bool) -> Order {
    let mut promotion = Promotion::new(is_forced, fastrand::u64(1..));
    eventually("the order", async || {
        let orders: Vec<_> = (0..nodes.len()).map(|at| promotion.order(at, nodes.len())).collect();
        if let Some(order) = orders.iter().find(|it| wanted(it)) {
            return Ok(order.clone());
        }
        let mut answers = Vec::new();
        for (node, order) in nodes.iter().zip(&orders) {
            answers.push(give(node, order).await);
        }
        Err(promotion.step(&answers).unwrap())
    })
    .await
}

async fn a_region_moves_and_moves_back(durability: &str) {
    let place = tempfile::tempdir().unwrap();
    let archive = place.path().join("archive").display().to_string();
    let flags = format!("--archive {archive}");
    let mut cluster = Cluster::start(3, &format!("--durability {durability} {flags}")).await;
    let [s1, s2, s3, bystander] = standbys(&cluster, &flags).await;
    let mut second = vec![s1, s2, s3];
    let first_copy = ready(&bystander).await.fetched_bytes;
    cluster.write(5, 2000).await;
    let from = cluster.acknowledged["key/000000"].0;
    let since_the_start = || WatchOptions::new().with_prefix().with_start_revision(from);
    let mut old_watch = watch(&cluster.nodes[0], "key/", since_the_start()).await;
    assert_sees(&mut old_watch, &cluster, from).await;
    let mut client = cluster.nodes[0].connect().await;
    let lease = client.lease_grant(600, None).await.unwrap().id();
    client.put("hold", "ada", Some(PutOptions::new().with_lease(lease))).await.unwrap();
    let (mut first_sales, mut second_sales) =
        (Sales::through(&cluster.nodes).await, Sales::through(&second).await);

    // One member misses the move, and is told of it later.
    let away = cluster.follower().await;
    cluster.nodes[away].stop().await;
    assert_says(&promote(&second, "").await.unwrap(), "Nothing is lost");
    second_sales.await_more().await;
    let ended = within_limit("the watch's end", old_watch.message()).await;
    assert!(!matches!(ended, Ok(Some(_))), "{ended:?}");
    cluster.nodes[away].start();
    for node in &cluster.nodes {
        node.await_reason("has handed over to cluster").await;
        assert_serves_nothing(node).await;
    }
    assert_says(&promote(&second, "").await.unwrap(), "Nothing is lost");

    let sources = peers(&second);
    for node in &mut cluster.nodes {
        node.stop().await;
        node.flags = format!("--standby-of {sources} {flags}");
        node.start();
    }
    std::mem::swap(&mut cluster.nodes, &mut second);
    cluster.write(5, 2000).await;
    for (standby, fetched) in second.iter().map(|it| (it, 0)).chain([(&bystander, first_copy)]) {
        assert_eq!(ready(standby).await.fetched_bytes, fetched);
        assert_sees(&mut watch(standby, "key/", since_the_start()).await, &cluster, from).await;
    }

    promote(&second, "").await.unwrap();
    std::mem::swap(&mut cluster.nodes, &mut second);
    first_sales.await_more().await;
    // The region that has been left follows again by itself.
    let id = cluster.nodes[0].status().await.cluster_id;
    for (standby, fetched) in second.iter().map(|it| (it, 0)).chain([(&bystander, first_copy)]) {
        let follows = |it: &Status| it.role == Role::Standby && it.ready && it.cluster_id == id;
        assert_eq!(standby.await_status("following", follows).await.fetched_bytes, fetched);
    }
    for sales in [&mut first_sales, &mut second_sales] {
        sales.stop().await;
        sales.assert_kept_by(&cluster.nodes).await;
        sales.assert_kept_by(&second).await;
    }
    cluster.assert_nothing_is_lost().await;
    assert_none_set_its_data_aside(&cluster.nodes);
    assert_says(
        &etcdctl(&cluster.nodes[1].client, &format!("lease timetolive {lease:x} --keys"))
            .await
            .unwrap(),
        "hold",
    );

    let last = sell(&cluster.nodes[0], "last", "ben").await;
    let has_all = |it: &Status| it.archive.as_ref().is_some_and(|it| it.archived_index >= last);
    let status = cluster.nodes[0].await_status("the archive", has_all).await;
    assert!(status.possible_loss.is_none() && status.archive.unwrap().gaps.is_empty());
    let exported = tidemark(&format!("export {archive} --prefix last")).await.unwrap();
    assert_eq!(exported.lines().count(), 1, "{exported}");
}

#[tokio::test]
async fn a_strict_region_moves_and_moves_back_with_its_watches_leases_and_archive() {
    Box::pin(a_region_moves_and_moves_back("strict")).await;
}

#[tokio::test]
async fn a_relaxed_region_moves_and_moves_back_with_its_watches_leases_and_archive() {
    Box::pin(a_region_moves_and_moves_back("relaxed")).await;
}

#[tokio::test]
async fn a_forced_promotion_takes_the_furthest_standby_names_the_loss_and_halts_the_region_that_returns()
 {
    let mut cluster = Cluster::start(3, "").await;
    let [s1, s2, s3, mut behind, mut ahead] = standbys(&cluster, "").await;
    let mut second = [s1, s2, s3];
    await_applied(&behind, sell(&cluster.nodes[0], "everywhere", "ada").await).await;
    second[..2].iter_mut().chain([&mut behind]).for_each(Node::kill);
    let kept = sell(&cluster.nodes[0], "furthest", "ada").await;
    await_applied(&second[2], kept).await;
    second[2].stop().await;
    let lost = sell(&cluster.nodes[0], "lost", "ada").await;
    await_applied(&ahead, lost).await;
    ahead.stop().await;
    lose(&mut cluster, &[]).await;
    second.iter_mut().for_each(Node::start);

    assert_says(
        &promote(&second, "--timeout 3").await.unwrap_err(),
        "This command has stopped nothing",
    );
    assert_says(
        &promote(&second, "--accept-loss").await.unwrap(),
        &format!("from revision {lost} on may be lost"),
    );
    let resold = sell(&second[0], "lost", "ben").await;
    for node in &second {
        assert_eq!(owner(node, "furthest").await, Some(("ada".to_owned(), kept)));
        let status = node.status().await;
        let [(from, through)] = status.possible_loss.unwrap().ranges[..] else {
            panic!("one loss")
        };
        assert!(from == lost && lost < through && through < resold && status.fetched_bytes == 0);
    }

    cluster.nodes.iter_mut().for_each(Node::start);
    for node in &cluster.nodes {
        await_halt(node, "standbys have been promoted").await;
    }
    for standby in [&mut behind, &mut ahead] {
        standby.flags = format!("--standby-of {}", peers(&second));
        standby.start();
    }
    assert_eq!(owner(&behind, "lost").await, Some(("ben".to_owned(), resold)));
    // It has the only copy of a lost sale outside the old region.
    await_halt(&ahead, "belongs to another cluster").await;
    let old = &mut cluster.nodes[0];
    old.stop().await;
    old.flags.clone_from(&behind.flags);
    old.start();
    assert!(!old.exit().await.success());
    old.recover("--rejoin").await.unwrap();
    old.start();
    assert_eq!(owner(old, "lost").await, Some(("ben".to_owned(), resold)));
}

#[tokio::test]
async fn a_planned_promotion_ends_by_itself_if_one_standby_has_the_last_entry_and_the_region_is_lost()
 {
    let mut cluster = Cluster::start(3, "--durability relaxed").await;
    let mut second: [Node; 3] = standbys(&cluster, "").await;
    let order = run_until(&second, false, |it| matches!(it, Order::HandOver(_))).await;
    second[1..].iter_mut().for_each(Node::kill);
    cluster.write(5, 10).await;
    eventually("a voter", async || {
        let _ = give(&second[0], &order).await;
        let status = second[0].try_status().await.map_err(drop)?;
        (status.role != Role::Standby).then_some(()).ok_or(())
    })
    .await;
    lose(&mut cluster, &[]).await;
    second[1..].iter_mut().for_each(Node::start);
    cluster.nodes = second.into();
    cluster.leader().await;
    cluster.assert_nothing_is_lost().await;
    assert_says(&promote(&cluster.nodes, "--accept-loss").await.unwrap(), "Nothing is lost");
}

#[tokio::test]
async fn a_forced_promotion_that_was_interrupted_is_finished_by_the_next_and_excludes_a_rival() {
    let mut cluster = Cluster::start(1, "").await;
    let mut second: [Node; 3] = standbys(&cluster, "").await;
    let revision = sell(&cluster.nodes[0], "slot", "ada").await;
    await_applied(&second[1], revision).await;
    lose(&mut cluster, &second).await;
    let outbid = run_until(&second, true, |it| matches!(it, Order::Begin { .. })).await;
    let order = run_until(&second, true, |it| matches!(it, Order::Begin { .. })).await;
    assert_says(
        &give(&second[2], &outbid).await.unwrap_err(),
        "another `tidemark promote` has asked it since",
    );
    let _ = give(&second[0], &order).await;
    let id = second[0].await_status("a voter", |it| it.role != Role::Standby).await.cluster_id;
    for node in &mut second {
        node.kill();
        node.start();
    }
    assert_says(
        &promote(&second[2..], "--accept-loss").await.unwrap_err(),
        "may still win, or may have won",
    );
    assert_says(
        &promote(&second, "--accept-loss").await.unwrap(),
        &format!("Cluster {id:x} serves"),
    );

    // The command line may stay a standby's, or become a member's, with a new disk too.
    second.iter_mut().for_each(Node::kill);
    let as_standby = second[0].flags.clone();
    Cluster::list_as_members(&mut second, "");
    second[0].flags = as_standby;
    second[2].wipe();
    second.iter_mut().for_each(Node::start);
    for node in &second {
        node.await_status("ready", |it| it.ready).await;
        assert_eq!(owner(node, "slot").await, Some(("ada".to_owned(), revision)));
    }
}

#[tokio::test]
async fn a_forced_successor_of_one_voter_is_left_behind_if_the_region_returns() {
    let mut cluster = Cluster::start(1, "").await;
    let second: [Node; 3] = standbys(&cluster, "").await;
    lose(&mut cluster, &second).await;
    let order = run_until(&second, true, |it| matches!(it, Order::Begin { .. })).await;
    let _ = give(&second[0], &order).await;
    second[0].await_status("a voter", |it| it.role != Role::Standby).await;
    for standby in &second[1..] {
        standby.await_reason(&format!("{}: it is not serving", second[0].peer)).await;
    }
    cluster.nodes[0].start();
    cluster.leader().await;
    let revision = sell(&cluster.nodes[0], "slot", "ada").await;
    assert_says(&promote(&second, "").await.unwrap_err(), "leave out s1");
    assert_says(&promote(&second[1..], "").await.unwrap(), "Nothing is lost");
    assert_eq!(owner(&second[1], "slot").await, Some(("ada".to_owned(), revision)));
}

#[tokio::test]
async fn the_archive_decides_between_two_regions_and_halts_an_old_cluster_that_nobody_can_call() {
    let place = tempfile::tempdir().unwrap();
    let archive = place.path().join("archive").display().to_string();
    let flags = format!("--archive {archive}");
    let mut cluster = Cluster::start(1, &flags).await;
    let mut regions: [Node; 2] = standbys(&cluster, &flags).await;
    archive::sell_and_archive(&cluster.nodes[0], "slot").await;
    lose(&mut cluster, &regions).await;
    let (one, other) = tokio::join!(
        promote(&regions[..1], "--accept-loss"),
        promote(&regions[1..], "--accept-loss")
    );
    let winner = &mut regions[usize::from(other.is_ok())];
    assert!(one.is_ok() != other.is_ok(), "{one:?} and {other:?}");
    assert_says(&one.and(other).unwrap_err(), "another promotion has claimed the archive");

    let last = sell(winner, "later", "ben").await;
    let has_all = |it: &Status| {
        it.archive.as_ref().is_some_and(|it| it.archived_index >= last && it.alarm.is_none())
    };
    winner.await_status("the archive", has_all).await;
    // The first base may be of a later revision than that sale, which is then in the gap.
    let export = async || tidemark(&format!("export {archive} --prefix later")).await;
    assert_eq!(eventually("a new base", export).await.lines().count(), 1);
    winner.kill();
    cluster.nodes[0].start();
    await_halt(&cluster.nodes[0], "standbys have been promoted").await;
}

#[tokio::test]
async fn only_root_promotes_with_or_without_the_old_cluster() {
    for force in ["", "--accept-loss"] {
        let mut cluster = with_users(1).await;
        let member = cluster.nodes[0].client.clone();
        tidemark(&format!("standby add s1 --endpoints {member} {ROOT}")).await.unwrap();
        let second: [Node; 1] = standbys(&cluster, "").await;
        if !force.is_empty() {
            lose(&mut cluster, &second).await;
        }
        assert_says(&promote(&second, force).await.unwrap_err(), "user name is empty");
        assert_says(
            &promote(&second, &format!("{force} --user {SALES}")).await.unwrap_err(),
            "permission denied",
        );
        let said = promote(&second, &format!("{force} {ROOT}")).await.unwrap();
        let at = &second[0].client;
        if !force.is_empty() {
            // A right may have been revoked in the writes that are lost.
            assert_says(&said, "release-spans");
            tidemark(&format!("release-spans --endpoints {at} {ROOT} --confirm")).await.unwrap();
        }
        etcdctl(at, &format!("--user {SALES} put slot/1 ada")).await.unwrap();
        assert_says(&etcdctl(at, "get slot/1").await.unwrap_err(), "user name is empty");
    }
}

#[tokio::test]
async fn standbys_with_the_members_certificate_become_members() {
    let certificates = Certificates::new();
    let cluster = Cluster::start(1, &certificates.as_peer("member")).await;
    for name in ["s1", "s2"] {
        let (file, at) = (certificates.file_of("member"), &cluster.nodes[0].client);
        let add = format!("standby add {name} --endpoints {at} --peer-cert {}", file.display());
        assert_says(&tidemark(&add).await.unwrap_err(), "or add --shared-key");
        tidemark(&format!("{add} --shared-key")).await.unwrap();
    }
    let second: [Node; 2] = standbys(&cluster, &certificates.as_peer("member")).await;
    promote(&second, "").await.unwrap();
    sell(&second[1], "slot", "ada").await;
}

#[tokio::test]
async fn a_mistaken_promotion_stops_nothing() {
    let (cluster, other) = (Cluster::start(1, "").await, Cluster::start(1, "").await);
    let ([s1, mut s2], [foreign]) = (standbys(&cluster, "").await, standbys(&other, "").await);
    let (absent, member) = (plan(&cluster, 3), &cluster.nodes[0]);
    let refusal = async |nodes: &[&Node], flags: &str| {
        let endpoints: Vec<_> = nodes.iter().map(|it| it.client.as_str()).collect();
        let why = tidemark(&format!("promote --endpoints {} {flags}", endpoints.join(",")))
            .await
            .unwrap_err();
        assert_says(&why, "This command has stopped nothing");
        why
    };
    assert_says(&refusal(&[&s1, member], "").await, "it is no standby");
    assert_says(&refusal(&[&s1, &s1], "").await, "are one standby");
    assert_says(&refusal(&[&s1, &foreign], "").await, "follows cluster");
    assert_says(&refusal(&[&s1, &absent], "--timeout 1").await, "no answer from");
    assert_says(&refusal(&[&s1], "--accept-loss").await, "the old cluster is alive");

    // The command reaches s2, and s1 could not.
    s2.stop().await;
    s2.flags = format!("--standby-of {} --listen-peer 127.0.0.1:0", member.peer);
    s2.start();
    ready(&s2).await;
    assert_says(&refusal(&[&s1, &s2], "").await, "nobody can dial s2");
    assert_eq!(owner(&s2, "slot").await, None);
    sell(&s1, "slot", "ada").await;
}
