//! Disasters in which a recovery could sell a slot twice, or lose more than it reports.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown, lchown, symlink};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};

use futures_util::future::join_all;
use tidemark_core::status::Status;

use crate::cluster::Cluster;
use crate::last_copy::{files_with, make_seed, release_spans};
use crate::members::{add_member, await_voters};
use crate::node::Node;
use crate::program::{
    TIDEMARK, assert_says, copy, etcdctl, init, note_not_run, tidemark, within_limit,
};
use crate::sales::{
    Sales, assert_none_set_its_data_aside, assert_serves_nothing, await_halt, owner, sell,
    try_to_sell,
};
use crate::tools::{contents, flip_a_bit};

const REPLACED: &str = "its cluster has been replaced";

/// Makes the first of these stopped nodes a seed and the others empty, and a cluster of them all.
async fn recover_from_first(nodes: &mut [Node]) {
    nodes[0].recover("--accept-loss").await.unwrap();
    for node in nodes[1..].iter().filter(|node| node.data_dir.exists()) {
        node.recover("--rejoin").await.unwrap();
    }
    create_cluster(nodes).await;
}

async fn create_cluster(nodes: &mut [Node]) {
    Cluster::list_as_members(nodes, "");
    nodes.iter_mut().for_each(Node::start);
    init(&nodes[0].client, "").await.unwrap();
    for node in nodes.iter() {
        let has_all = |it: &Status| it.ready && it.members.iter().all(|it| !it.learner);
        node.await_status("every voter", has_all).await;
    }
}

async fn back_up(node: &Node, name: &str) -> PathBuf {
    let backup = node.data_dir.with_file_name(name);
    tidemark(&format!("backup --endpoints {} {}", node.client, backup.display())).await.unwrap();
    backup
}

async fn reports_as_lost(node: &Node, revision: u64) -> bool {
    let loss = node.status().await.possible_loss.expect("it reports no loss");
    loss.ranges.iter().any(|&(first, last)| (first..=last).contains(&revision))
}

async fn sell_fifty(node: &Node) {
    for slot in 0..50 {
        sell(node, &format!("seat/{slot}"), "ada").await;
    }
}

/// Each node is offered sold slots from the moment it listens, and must halt without selling one.
async fn assert_halt_before_selling(old: &[Node]) {
    let try_node = async |node: &Node| {
        for slot in (0..50).cycle() {
            let sale = try_to_sell(node, &format!("seat/{slot}"), "bob").await;
            assert!(sale.is_none(), "{} answered {sale:?}", node.name);
            if node.status().await.halted {
                return await_halt(node, REPLACED).await;
            }
        }
    };
    within_limit("a halt", join_all(old.iter().map(try_node))).await;
}

#[tokio::test]
async fn three_volumes_that_mount_after_a_recovery_halt_and_sell_nothing_again() {
    let mut cluster = Cluster::start(5, "").await;
    cluster.write(5, 100).await;
    cluster.assert_nothing_is_lost().await;
    cluster.nodes.iter_mut().for_each(Node::kill);
    cluster.nodes[2..].iter().for_each(Node::unmount);
    cluster.nodes.iter_mut().for_each(Node::start);
    cluster.nodes[0].await_reason("First check that their volumes are mounted").await;

    // The operator does not check.
    cluster.nodes.iter_mut().for_each(Node::kill);
    recover_from_first(&mut cluster.nodes).await;
    sell_fifty(&cluster.nodes[0]).await;

    cluster.nodes[2..].iter_mut().for_each(Node::mount);
    cluster.nodes[2..].iter_mut().for_each(Node::start);
    assert_halt_before_selling(&cluster.nodes[2..]).await;

    // They stay halted when they restart, although no node of the new cluster answers then.
    cluster.nodes.iter_mut().for_each(Node::kill);
    cluster.nodes[2..].iter_mut().for_each(Node::start);
    assert_halt_before_selling(&cluster.nodes[2..]).await;
    assert_none_set_its_data_aside(&cluster.nodes[2..]);

    // The new cluster has lost three disks of five, so this is a second disaster.
    cluster.nodes.iter_mut().for_each(Node::kill);
    recover_from_first(&mut cluster.nodes).await;
    cluster.assert_nothing_is_lost().await;
    for slot in 0..50 {
        assert_eq!(owner(&cluster.nodes[4], &format!("seat/{slot}")).await.unwrap().0, "ada");
    }
}

/// The old nodes reach the new cluster, which cannot say whose successor it is.
#[tokio::test]
async fn an_old_majority_halts_for_a_seed_that_has_lost_its_log_and_its_membership() {
    let mut cluster = Cluster::start(5, "").await;
    cluster.write(300, 100).await;
    cluster.assert_nothing_is_lost().await;
    cluster.nodes[0].stop().await;
    cluster.nodes.iter_mut().for_each(Node::kill);
    let mut old = cluster.nodes.split_off(1);
    let seed = &cluster.nodes[0];
    fs::remove_dir_all(seed.data_dir.join("log")).unwrap();
    for (table, offset) in files_with(&seed.data_dir, seed.peer.as_bytes()) {
        flip_a_bit(&table, offset);
    }
    make_seed(seed).await;
    create_cluster(&mut cluster.nodes).await;
    release_spans(&cluster).await;
    sell_fifty(&cluster.nodes[0]).await;

    old.iter_mut().for_each(Node::start);
    assert_halt_before_selling(&old).await;
}

/// Three nodes go dark with the leader among them, and the operator goes on with the other two.
/// Returns the new cluster and the three.
async fn go_on_without_a_site(darken: fn(&mut Node)) -> (Cluster, Vec<Node>) {
    let mut cluster = Cluster::start(5, "").await;
    cluster.write(5, 100).await;
    cluster.assert_nothing_is_lost().await;
    let leader = cluster.leader().await;
    cluster.nodes.rotate_left((leader + 1) % 5);
    let old_id = cluster.nodes[4].status().await.cluster_id;
    let mut dark = cluster.nodes.split_off(2);
    dark.iter_mut().for_each(darken);

    cluster.nodes.iter_mut().for_each(Node::kill);
    recover_from_first(&mut cluster.nodes).await;
    assert_ne!(cluster.nodes[0].status().await.cluster_id, old_id);
    sell_fifty(&cluster.nodes[0]).await;
    (cluster, dark)
}

/// They wake up as a working majority, so they can answer in the moment before their next dial. That
/// is why the runbook has the operator power them off.
#[tokio::test]
async fn a_site_that_was_only_frozen_halts_when_it_wakes_and_never_answers_under_the_new_id() {
    let (cluster, frozen) = go_on_without_a_site(|node| node.freeze()).await;
    let new_id = cluster.nodes[0].status().await.cluster_id;
    frozen.iter().for_each(Node::thaw);
    let sales = join_all(frozen.iter().map(|node| try_to_sell(node, "seat/0", "bob"))).await;
    join_all(frozen.iter().map(|node| await_halt(node, REPLACED))).await;
    assert_none_set_its_data_aside(&frozen);
    for sale in sales.iter().flatten() {
        let header = sale.header().unwrap();
        assert_ne!(header.cluster_id(), new_id);
        assert!(reports_as_lost(&cluster.nodes[0], header.revision().cast_unsigned()).await);
    }
    assert_eq!(owner(&cluster.nodes[0], "seat/0").await.unwrap().0, "ada");
}

/// The three find each other at once. The new cluster answers later, but within the time of one dial.
#[tokio::test]
async fn a_dark_site_that_starts_waits_for_a_successor_that_is_slow_to_answer() {
    let (cluster, mut dark) = go_on_without_a_site(Node::kill).await;
    cluster.nodes.iter().for_each(Node::freeze);
    // It waits for four election timeouts, and could elect a leader within two.
    for node in &mut *dark {
        node.flags += " --election-timeout 3s";
    }
    dark.iter_mut().for_each(Node::start);
    let answer_late = async {
        tokio::time::sleep(std::time::Duration::from_secs(5)).await;
        cluster.nodes.iter().for_each(Node::thaw);
    };
    tokio::join!(assert_halt_before_selling(&dark), answer_late);
}

#[tokio::test]
async fn a_dark_site_that_gets_its_power_back_halts_and_sells_nothing_again() {
    let (mut cluster, mut dark) = go_on_without_a_site(Node::kill).await;
    let mut sales = Sales::through(&cluster.nodes).await;
    dark.iter_mut().for_each(Node::start);
    assert_halt_before_selling(&dark).await;
    assert_none_set_its_data_aside(&dark);
    let status = format!("status --endpoints {},{}", cluster.endpoints(), dark[0].client);
    assert_says(&tidemark(&status).await.unwrap(), "do not all belong to one cluster");

    dark[0].stop().await;
    dark[0].recover("--rejoin").await.unwrap();
    let add = format!("member add {} --peer-urls http://{}", dark[0].name, dark[0].peer);
    etcdctl(&cluster.endpoints(), &add).await.unwrap();
    cluster.nodes.push(dark.remove(0));
    cluster.start_all().await;
    await_voters(&cluster, 3).await;
    sales.stop().await;
    sales.assert_kept_by(&cluster.nodes).await;
    cluster.assert_nothing_is_lost().await;
}

/// The new cluster stands for a rehearsal that was run on the machines of two members.
#[tokio::test]
async fn a_halt_is_lifted_by_the_operator_and_returns_while_the_successor_answers() {
    let (mut rehearsal, mut halted) = go_on_without_a_site(Node::kill).await;
    let resume = async |nodes: &mut [Node]| {
        for node in nodes.iter_mut() {
            node.stop().await;
            node.recover("--resume").await.unwrap();
        }
        nodes.iter_mut().for_each(Node::start);
    };
    halted.iter_mut().for_each(Node::start);
    assert_halt_before_selling(&halted).await;
    resume(&mut halted).await;
    assert_halt_before_selling(&halted).await;

    rehearsal.nodes.iter_mut().for_each(Node::kill);
    resume(&mut halted).await;
    join_all(halted.iter().map(|node| node.await_status("its return", |it| it.ready))).await;
    sell(&halted[0], "seat/0", "bob").await;
    assert_none_set_its_data_aside(&halted);
}

/// Three nodes are not fenced, and go on selling while a new cluster is made from the fourth elsewhere.
#[tokio::test]
async fn an_old_cluster_that_is_still_running_halts_when_its_successor_takes_a_members_address() {
    let mut cluster = Cluster::start(4, "").await;
    cluster.write(5, 100).await;
    cluster.assert_nothing_is_lost().await;
    cluster.nodes[0].stop().await;
    let mut elsewhere = Cluster::plan(1, "127.0.0.1", "");
    copy(&cluster.nodes[0].data_dir, &elsewhere.nodes[0].data_dir).await;
    recover_from_first(&mut elsewhere.nodes).await;
    sell(&cluster.nodes[1], "seat/0", "ada").await;
    elsewhere.nodes[0].stop().await;

    cluster.nodes[0].swap_disks(&mut elsewhere.nodes[0]);
    Cluster::list_as_members(&mut cluster.nodes[..1], "");
    cluster.nodes[0].start();
    join_all(cluster.nodes[1..].iter().map(|node| await_halt(node, REPLACED))).await;
    cluster.nodes[1].stop().await;
    assert_says(&cluster.nodes[1].recover("").await.unwrap(), "HOLDS WRITES THAT THE SEED LACKS");
}

/// `n1` has an old image, `n2` and `n3` have empty disks, and `n4` and `n5` have every write.
#[tokio::test]
async fn an_old_image_or_an_empty_disk_is_not_advised_and_costs_the_survivors_nothing() {
    let mut cluster = Cluster::start(5, "").await;
    cluster.write(5, 100).await;
    let image = cluster.dir.path().join("image");
    cluster.nodes[0].stop().await;
    copy(&cluster.nodes[0].data_dir, &image).await;
    cluster.start_all().await;
    cluster.write(10, 100).await;
    cluster.assert_nothing_is_lost().await;
    cluster.nodes.iter_mut().for_each(Node::kill);
    cluster.nodes[..3].iter().for_each(Node::wipe);
    fs::rename(&image, &cluster.nodes[0].data_dir).unwrap();

    let status = format!("status --endpoints {}", cluster.nodes[0].client);
    cluster.nodes[..3].iter_mut().for_each(Node::start);
    cluster.nodes[0].await_reason("After a disaster").await;
    let advice = tidemark(&status).await.unwrap_err();
    assert!(!advice.contains("longest log"), "{advice}");
    cluster.nodes[3..].iter_mut().for_each(Node::start);
    for node in &cluster.nodes[3..] {
        node.await_reason("no majority is left").await;
    }
    let advice = tidemark(&status).await.unwrap_err();
    let names = |name| advice.contains(&format!("{name} has the longest log"));
    assert!(names("n4") || names("n5"), "{advice}");

    cluster.nodes[..2].iter_mut().for_each(Node::kill);
    assert_says(&cluster.nodes[1].recover("--accept-loss").await.unwrap_err(), "holds no data");
    assert_says(&cluster.nodes[0].recover("--accept-loss").await.unwrap(), "may be an old one");
    cluster.nodes[..2].iter_mut().for_each(Node::start);
    for endpoints in [cluster.endpoints(), cluster.nodes[1].client.clone()] {
        assert_says(&init(&endpoints, "").await.unwrap_err(), "n4 already belongs");
    }
    assert_serves_nothing(&cluster.nodes[0]).await;
    assert_none_set_its_data_aside(&cluster.nodes);

    cluster.nodes.iter_mut().for_each(Node::kill);
    assert_says(&cluster.nodes[3].recover("").await.unwrap(), "HOLDS WRITES THAT THE SEED LACKS");
    cluster.nodes.rotate_left(3);
    recover_from_first(&mut cluster.nodes).await;
    cluster.assert_nothing_is_lost().await;
}

/// The empty disks meet the old node first, and the seed comes later.
#[tokio::test]
async fn one_surviving_old_node_does_not_capture_the_empty_disks_of_a_restore() {
    let mut cluster = Cluster::start(5, "").await;
    cluster.write(5, 100).await;
    let backup = back_up(&cluster.nodes[0], "backup").await;
    sell(&cluster.nodes[4], "seat/0", "ada").await;
    cluster.nodes[..4].iter_mut().for_each(Node::kill);
    cluster.nodes[..4].iter().for_each(Node::wipe);
    cluster.nodes[4].await_reason("no majority").await;
    cluster.nodes[..4].iter_mut().for_each(Node::start);
    for node in &cluster.nodes[..4] {
        assert_eq!(node.await_reason("has a seat for it, but no leader").await.cluster_id, 0);
    }

    cluster.nodes[0].stop().await;
    cluster.nodes[0].restore(&backup).await.unwrap();
    cluster.nodes[0].start();
    // Until it hears the seed, n2 refuses for another reason.
    cluster.nodes[0].status().await;
    let is_connected = |why: &String| !why.contains("No connection");
    cluster.nodes[1].await_status("the seed", |it| it.waiting.iter().all(is_connected)).await;
    assert_says(&init(&cluster.nodes[1].client, "").await.unwrap_err(), "n5 already belongs");

    // The operator leaves it out, and forgets to stop it.
    let old = cluster.nodes.pop().unwrap();
    cluster.nodes.iter_mut().for_each(Node::kill);
    create_cluster(&mut cluster.nodes).await;
    await_halt(&old, REPLACED).await;
    assert_none_set_its_data_aside(&[old]);
    cluster.write(4, 100).await;
    cluster.assert_nothing_is_lost().await;
}

#[tokio::test]
async fn a_restore_onto_a_sole_founder_does_not_serve_beside_the_live_cluster() {
    let mut cluster = Cluster::start(1, "").await;
    cluster.write(5, 100).await;
    let backup = back_up(&cluster.nodes[0], "backup").await;
    for voters in 2..=3 {
        add_member(&mut cluster, "").await;
        cluster.start_all().await;
        await_voters(&cluster, voters).await;
    }
    cluster.nodes[0].kill();
    cluster.nodes[0].wipe();
    cluster.nodes[0].restore(&backup).await.unwrap();
    cluster.nodes[0].start();
    assert_says(&init(&cluster.nodes[0].client, "").await.unwrap_err(), "is alive");
    let mut sales = Sales::through(&cluster.nodes[1..]).await;
    assert_serves_nothing(&cluster.nodes[0]).await;

    cluster.nodes[0].stop().await;
    cluster.nodes[0].recover("--rejoin").await.unwrap();
    cluster.start_all().await;
    sales.stop().await;
    sales.assert_kept_by(&cluster.nodes).await;
    assert_none_set_its_data_aside(&cluster.nodes[1..]);
}

/// No clock decides which side is right, so it does not matter how recently the revisions jumped.
#[tokio::test]
async fn sales_outlast_a_forgotten_seed_that_was_made_just_after_a_restore() {
    let mut cluster = Cluster::start(5, "").await;
    cluster.write(5, 100).await;
    let backup = back_up(&cluster.nodes[0], "backup").await;
    cluster.nodes.iter_mut().for_each(Node::kill);
    cluster.nodes.iter().for_each(Node::wipe);
    cluster.nodes[4].restore(&backup).await.unwrap();
    create_cluster(&mut cluster.nodes).await;
    cluster.nodes[0].stop().await;
    cluster.nodes[0].recover("--accept-loss").await.unwrap();
    sell(&cluster.nodes[4], "seat/0", "ada").await;

    cluster.nodes.iter_mut().for_each(Node::kill);
    cluster.nodes[1..3].iter().for_each(Node::unmount);
    cluster.nodes.iter_mut().for_each(Node::start);
    assert_says(&init(&cluster.nodes[0].client, "").await.unwrap_err(), "--rejoin");
    join_all(cluster.nodes[..3].iter().map(assert_serves_nothing)).await;

    cluster.nodes[1..3].iter_mut().for_each(Node::mount);
    cluster.nodes[1..3].iter_mut().for_each(Node::start);
    assert_eq!(owner(&cluster.nodes[1], "seat/0").await.unwrap().0, "ada");
    assert_none_set_its_data_aside(&cluster.nodes);
}

/// The first cluster is recovered, and moments later its backup is restored.
#[tokio::test]
async fn a_restore_just_after_a_recovery_uses_none_of_its_revisions_and_halts_its_nodes() {
    let mut cluster = Cluster::start(3, "").await;
    cluster.write(5, 100).await;
    let backup = back_up(&cluster.nodes[0], "backup").await;
    cluster.nodes.iter_mut().for_each(Node::kill);
    recover_from_first(&mut cluster.nodes).await;
    let lost = sell(&cluster.nodes[0], "seat/lost", "ada").await;

    cluster.nodes.iter_mut().for_each(Node::kill);
    cluster.nodes[0].wipe();
    cluster.nodes[0].restore(&backup).await.unwrap();
    create_cluster(&mut cluster.nodes[..1]).await;
    assert!(sell(&cluster.nodes[0], "seat/0", "ada").await > lost);
    assert!(reports_as_lost(&cluster.nodes[0], lost).await);
    cluster.nodes[1..].iter_mut().for_each(Node::start);
    assert_halt_before_selling(&cluster.nodes[1..]).await;
}

/// Sells a slot while the first node is down, and then recovers from that node.
async fn lose_a_sale(cluster: &mut Cluster, slot: &str) -> u64 {
    cluster.nodes[0].stop().await;
    let lost = sell(&cluster.nodes[1], slot, "ada").await;
    cluster.nodes.iter_mut().for_each(Node::kill);
    // An operator may run it twice.
    cluster.nodes[0].recover("--accept-loss").await.unwrap();
    recover_from_first(&mut cluster.nodes).await;
    assert_eq!(owner(&cluster.nodes[0], slot).await, None);
    lost
}

#[tokio::test]
async fn every_accepted_loss_is_still_reported_after_a_second_recovery_and_a_restore() {
    let mut cluster = Cluster::start(3, "").await;
    cluster.write(3, 100).await;
    cluster.assert_nothing_is_lost().await;
    let first = lose_a_sale(&mut cluster, "seat/1").await;
    cluster.nodes.rotate_left(1);
    let kept = sell(&cluster.nodes[0], "seat/kept", "ada").await;
    let second = lose_a_sale(&mut cluster, "seat/2").await;
    let backup = back_up(&cluster.nodes[2], "backup").await;
    let third = sell(&cluster.nodes[0], "seat/3", "ada").await;
    let mut restored = Cluster::plan(1, "127.0.0.1", "");
    restored.nodes[0].restore(&backup).await.unwrap();
    restored.start_new("").await;

    cluster.nodes[1].kill();
    cluster.nodes[1].wipe();
    cluster.start_all().await;
    for node in cluster.nodes.iter().chain(&restored.nodes) {
        assert!(reports_as_lost(node, first).await && reports_as_lost(node, second).await);
        assert!(!reports_as_lost(node, kept).await);
        let loss = node.status().await.possible_loss.unwrap();
        assert!(loss.first_index <= first && second <= loss.last_index, "{loss:?}");
        let (_, metrics) = node.get("/metrics").await.unwrap();
        assert_eq!(metrics.matches("\ntidemark_possible_loss_info{").count(), loss.ranges.len());
    }
    assert!(reports_as_lost(&restored.nodes[0], third).await);
}

/// The leader appends claims that nobody else gets. Its successor sells a slot at one of their
/// indexes, and then only the old leader's disk is left.
#[tokio::test]
async fn the_loss_of_a_deposed_leader_covers_the_sales_that_its_uncommitted_entries_hide() {
    let mut cluster = Cluster::start(3, "").await;
    cluster.write(3, 100).await;
    cluster.assert_nothing_is_lost().await;
    let leader = cluster.leader().await;
    cluster.nodes.rotate_left(leader);
    let committed = cluster.nodes[0].status().await.committed_index;
    let claim = async |node: &Node, slot| try_to_sell(node, &format!("late/{slot}"), "bob").await;
    cluster.nodes[1..].iter_mut().for_each(Node::kill);
    let answers = join_all((0..20).map(|slot| claim(&cluster.nodes[0], slot))).await;
    assert!(answers.iter().all(Option::is_none));
    cluster.nodes[0].await_status("its claims", |it| it.written_index > committed + 10).await;
    cluster.nodes[0].kill();

    cluster.nodes[1..].iter_mut().for_each(Node::start);
    let lost = sell(&cluster.nodes[1], "seat/0", "ada").await;
    assert!(lost < committed + 10);
    cluster.nodes.iter_mut().for_each(Node::kill);
    cluster.nodes[1..].iter().for_each(Node::wipe);
    assert_says(&cluster.nodes[0].recover("").await.unwrap(), "not known to have committed");
    recover_from_first(&mut cluster.nodes).await;
    cluster.assert_nothing_is_lost().await;
    assert_eq!(owner(&cluster.nodes[1], "seat/0").await, None);
    for node in &cluster.nodes {
        assert!(reports_as_lost(node, lost).await, "{:?}", node.status().await.possible_loss);
    }
    // As the runbook warns, a claim that was never acknowledged has taken effect.
    let late = join_all(
        (0..20)
            .map(|slot| format!("late/{slot}"))
            .map(async |slot| owner(&cluster.nodes[1], &slot).await),
    );
    assert!(late.await.iter().any(Option::is_some));
}

const NOBODY: u32 = 65534;

/// The users who own `path` and all that is under it.
fn owners(path: &Path) -> BTreeSet<u32> {
    let children = fs::read_dir(path).into_iter().flatten().map(|it| it.unwrap().path());
    let own = fs::metadata(path).map(|it| it.uid());
    children.flat_map(|child| owners(&child)).chain(own).collect()
}

#[tokio::test]
async fn commands_that_root_runs_leave_nothing_that_the_nodes_own_user_cannot_open() {
    if !rustix::process::geteuid().is_root() {
        return note_not_run("commands under sudo: the tests do not run as root");
    }
    let mut cluster = Cluster::plan(1, "127.0.0.1", "");
    let dir = cluster.dir.path().to_owned();
    // The build directory may be closed to other users.
    let program = dir.join("tidemark");
    fs::hard_link(TIDEMARK, &program).or_else(|_| fs::copy(TIDEMARK, &program).map(drop)).unwrap();
    fs::set_permissions(&program, fs::Permissions::from_mode(0o755)).unwrap();
    chown(&dir, Some(NOBODY), Some(NOBODY)).unwrap();
    let (data_dir, runtime_dir) = (dir.join("n1"), cluster.nodes[0].runtime_dir());
    let start = |node: &mut Node| {
        assert!(owners(&data_dir).union(&owners(&runtime_dir)).all(|user| *user == NOBODY));
        let mut command = std::process::Command::new(&program);
        command.uid(NOBODY).gid(NOBODY);
        node.start_with(command);
    };
    start(&mut cluster.nodes[0]);
    cluster.start_new("").await;
    cluster.write(5, 100_000).await;
    let backup = back_up(&cluster.nodes[0], "backup").await;

    // After a reboot, the runtime directory is gone.
    cluster.nodes[0].kill();
    fs::remove_dir_all(&runtime_dir).unwrap();
    let before = contents(&data_dir);
    assert_says(&cluster.nodes[0].recover("").await.unwrap(), "Nothing has been changed");
    for command in ["recover", "verify", "inspect"] {
        tidemark(&format!("{command} {}", data_dir.display())).await.unwrap();
    }
    assert!(contents(&data_dir) == before, "a command that only reads has changed the directory");
    start(&mut cluster.nodes[0]);
    cluster.leader().await;
    cluster.assert_nothing_is_lost().await;

    cluster.nodes[0].kill();
    cluster.nodes[0].recover("--accept-loss").await.unwrap();
    start(&mut cluster.nodes[0]);
    cluster.start_new("").await;
    cluster.assert_nothing_is_lost().await;

    // Root has made the backup, so only root can read it.
    cluster.nodes[0].kill();
    cluster.nodes[0].recover("--rejoin").await.unwrap();
    cluster.nodes[0].restore(&backup).await.unwrap();
    start(&mut cluster.nodes[0]);
    cluster.start_new("").await;
    cluster.assert_nothing_is_lost().await;
}

#[tokio::test]
async fn a_restore_that_root_runs_follows_no_link_that_the_nodes_user_has_planted() {
    if !rustix::process::geteuid().is_root() {
        return note_not_run("commands under sudo: the tests do not run as root");
    }
    let mut old = Cluster::start(1, "").await;
    old.write(1, 100).await;
    let backup = back_up(&old.nodes[0], "backup").await;
    for planted in ["n1", "n1/log", "n1/state", "n1/RESTORING"] {
        let new = Cluster::plan(1, "127.0.0.1", "");
        let (roots, link) = (new.dir.path().join("etc"), new.dir.path().join(planted));
        fs::create_dir(&roots).unwrap();
        fs::write(roots.join(".passwd"), "root's").unwrap();
        if planted != "n1" {
            fs::create_dir(&new.nodes[0].data_dir).unwrap();
            chown(&new.nodes[0].data_dir, Some(NOBODY), Some(NOBODY)).unwrap();
        }
        let is_file = planted.ends_with("RESTORING");
        symlink(if is_file { roots.join(".passwd") } else { roots.clone() }, &link).unwrap();
        lchown(&link, Some(NOBODY), Some(NOBODY)).unwrap();

        let before = contents(&roots);
        let said = new.nodes[0].restore(&backup).await;
        assert!(contents(&roots) == before, "through {planted}: {said:?}");
    }
}

/// The operator has emptied the seed along with the others.
#[tokio::test]
async fn init_makes_no_empty_cluster_in_the_middle_of_a_recovery() {
    let mut cluster = Cluster::start(3, "").await;
    cluster.write(3, 10).await;
    cluster.nodes.iter_mut().for_each(Node::kill);
    for node in &mut cluster.nodes {
        node.recover("--rejoin").await.unwrap();
        node.start();
    }
    for (flags, why) in [("--from-seed", "no member is a seed. Check"), ("", "has set data aside")]
    {
        let line = format!("init --endpoints {} {flags}", cluster.endpoints());
        assert_says(&crate::program::tidemark(&line).await.unwrap_err(), why);
    }
}

/// The second seed ends far beyond `n3`'s log, and yet lacks the sale that the first one lacked.
#[tokio::test]
async fn recover_does_not_assure_the_operator_that_a_later_seed_has_every_write() {
    let mut cluster = Cluster::start(3, "").await;
    cluster.write(3, 10).await;
    cluster.assert_nothing_is_lost().await;
    cluster.nodes[0].stop().await;
    sell(&cluster.nodes[2], "seat", "bob").await;
    cluster.nodes.iter_mut().for_each(Node::kill);
    let mut old = cluster.nodes.split_off(1);
    Cluster::list_as_members(&mut cluster.nodes, "");
    for _ in 0..2 {
        cluster.nodes[0].kill();
        cluster.nodes[0].recover("--accept-loss").await.unwrap();
        cluster.start_new("--from-seed").await;
    }
    old[1].start();
    await_halt(&old[1], "replaced").await;
    old[1].stop().await;
    assert_says(&old[1].recover("").await.unwrap(), "may still exist only here");
}
