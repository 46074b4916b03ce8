//! `tidemark recover --accept-loss`, from a disk that lacks acknowledged writes.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use etcd_client::{Compare, CompareOp, GetOptions, Txn, TxnOp};
use tidemark_core::status::PossibleLoss;
use tokio::task::JoinSet;

use crate::cluster::Cluster;
use crate::members::add_member;
use crate::node::Node;
use crate::program::{assert_says, eventually, init, tidemark};
use crate::rollback::await_record_of_commit;
use crate::sales::assert_none_set_its_data_aside;
use crate::tools::{contents, flip_a_bit};

/// The survivor `n1` misses ten writes. Then `n2` and `n3` lose their disks, while `n4` and `n5`,
/// which hold the ten, are down.
#[tokio::test]
async fn an_accepted_loss_is_announced_and_its_writes_and_revisions_never_return() {
    let mut cluster = Cluster::start(5, "").await;
    cluster.write(10, 100).await;
    cluster.assert_nothing_is_lost().await;
    cluster.nodes[0].stop().await;
    cluster.leader().await;
    let kept = cluster.acknowledged.clone();
    cluster.write(10, 100).await;
    cluster.assert_nothing_is_lost().await;
    let lost = std::mem::replace(&mut cluster.acknowledged, kept).split_off("key/000010");
    let (first_lost, last_lost) = (lost["key/000010"].0, lost["key/000019"].0);
    let cluster_id = cluster.nodes[1].status().await.cluster_id;

    cluster.nodes.iter_mut().for_each(Node::kill);
    cluster.nodes[1..3].iter().for_each(Node::wipe);
    cluster.nodes[..3].iter_mut().for_each(Node::start);
    let is_stuck = |why: &String| why.contains("n4, n5");
    cluster.nodes[0].await_status("why", |it| it.waiting.iter().any(is_stuck)).await;
    cluster.nodes[0].stop().await;

    let recover = cluster.nodes[0].recover_command();
    let warning = tidemark(&recover).await.unwrap();
    assert_says(&warning, "Nothing has been changed");
    let held = number_after(&warning, "gives up every write after revision ");
    assert!((cluster.acknowledged["key/000009"].0..first_lost).contains(&held), "{warning}");
    let done = tidemark(&format!("{recover} --accept-loss")).await.unwrap();
    assert_eq!(number_after(&done, "gives up every write after revision "), held);
    let reported = number_after(&done, "a possible loss from revision ");
    assert!((cluster.acknowledged["key/000009"].0 + 1..=held + 1).contains(&reported), "{done}");

    // The operator goes on without the two that are down.
    cluster.nodes.iter_mut().for_each(Node::kill);
    Cluster::list_as_members(&mut cluster.nodes[..3], "");
    cluster.nodes[..3].iter_mut().for_each(Node::start);
    init(&cluster.nodes[0].client, "").await.unwrap();
    cluster.leader().await;
    cluster.write(5, 100).await;
    let resumed = cluster.acknowledged["key/000010"].0;

    // They hold the lost writes, and must not bring them along when they come back.
    for mut node in cluster.nodes.split_off(3) {
        node.start();
        node.await_reason("has been replaced").await;
        node.stop().await;
        assert_says(&node.recover("--rejoin").await.unwrap(), "HOLDS WRITES THAT THE SEED LACKS");
        add_member(&mut cluster, "").await;
        cluster.start_all().await;
    }
    cluster.assert_nothing_is_lost().await;
    for node in &cluster.nodes {
        assert_ne!(node.status().await.cluster_id, cluster_id);
        let status = node.await_status("the loss", |it| it.possible_loss.is_some()).await;
        let PossibleLoss { first_index, last_index, ranges } = status.possible_loss.unwrap();
        assert_eq!(ranges, [(first_index, last_index)]);
        assert_eq!(first_index.cast_signed(), reported);
        assert!((last_lost..resumed).contains(&last_index.cast_signed()));
        let labels = format!("first_revision=\"{first_index}\",last_revision=\"{last_index}\"");
        let (_, metrics) = node.get("/metrics").await.unwrap();
        assert_says(&metrics, &format!("tidemark_possible_loss_info{{{labels}}} 1\n"));
        let client = node.connect().await;
        for options in [GetOptions::new(), GetOptions::new().with_serializable()] {
            let all = Some(options.with_prefix());
            let get = async || client.kv_client().get("key/", all.clone()).await;
            assert_eq!(eventually("a get", get).await.kvs().len(), 15, "on {}", node.name);
        }
    }
}

/// The test knows both ends of the range by itself: the seed's last write, and the first one of the new cluster.
#[tokio::test]
async fn a_killed_seed_that_had_saved_its_commit_keeps_every_revision_and_reports_none_of_them() {
    let mut cluster = Cluster::start(3, "").await;
    cluster.write(20, 100).await;
    let last = cluster.acknowledged["key/000019"].0.cast_unsigned();
    await_record_of_commit(&cluster.nodes[0], last).await;
    cluster.nodes[0].kill();
    let kept = cluster.acknowledged.clone();
    cluster.leader().await;
    cluster.write(5, 100).await;
    let lost = std::mem::replace(&mut cluster.acknowledged, kept).split_off("key/000020");

    cluster.nodes.iter_mut().for_each(Node::kill);
    cluster.nodes[1..].iter().for_each(Node::wipe);
    cluster.nodes[0].recover("--accept-loss").await.unwrap();
    cluster.start_new("--from-seed").await;
    cluster.write(1, 100).await;
    cluster.assert_nothing_is_lost().await;
    let revision = |(revision, _): &(i64, _)| revision.cast_unsigned();
    let (first_lost, last_lost) = (revision(&lost["key/000020"]), revision(&lost["key/000024"]));
    let resumed = revision(&cluster.acknowledged["key/000020"]);
    for node in &cluster.nodes {
        let ranges = node.status().await.possible_loss.unwrap().ranges;
        let [(from, through)] = ranges[..] else { panic!("{ranges:?}") };
        assert!((last + 1..=first_lost).contains(&from), "{ranges:?} after {last}");
        assert!((last_lost..resumed).contains(&through), "{ranges:?} before {resumed}");
    }
}

/// A client that compares `mod_revision` could otherwise take one write for the other.
#[tokio::test]
async fn a_recovery_gives_no_uncommitted_write_the_revision_of_an_acknowledged_one() {
    const UNCOMMITTED: u64 = 30;
    let mut cluster = Cluster::start(3, "--election-timeout 5s").await;
    cluster.write(3, 10).await;
    let mut deposed = cluster.nodes.remove(cluster.leader().await);
    let (client, before) = (deposed.connect().await, cluster.acknowledged["key/000002"].0);
    cluster.nodes.iter_mut().for_each(Node::kill);
    let mut puts = JoinSet::new();
    for number in 0..UNCOMMITTED {
        let mut client = client.kv_client();
        puts.spawn(async move { client.put(format!("stale/{number}"), "", None).await });
    }
    let last = before.cast_unsigned() + UNCOMMITTED;
    deposed.await_status("the puts in its log", |it| it.durable_index >= last).await;
    deposed.kill();
    drop(puts);

    cluster.start_all().await;
    cluster.write(1, 10).await;
    let acknowledged = cluster.acknowledged["key/000003"].0;
    cluster.nodes.clear();

    deposed.recover("--accept-loss").await.unwrap();
    cluster.nodes.push(deposed);
    Cluster::list_as_members(&mut cluster.nodes, "");
    cluster.start_new("--from-seed").await;
    let mut client = cluster.nodes[0].connect().await;
    let all = Some(GetOptions::new().with_prefix());
    let kept = eventually("a range", async || client.get("stale/", all.clone()).await).await;
    let is_reused = kept.kvs().iter().any(|kv| kv.mod_revision() == acknowledged);
    assert!(!is_reused, "revision {acknowledged} names two writes");

    // Every write is still there, and can be replaced under the revision that it shows.
    assert_eq!(kept.kvs().len() as u64, UNCOMMITTED);
    let (key, shown) = (kept.kvs()[0].key(), kept.kvs()[0].mod_revision());
    let unchanged = Compare::mod_revision(key, CompareOp::Equal, shown);
    let replace = Txn::new().when([unchanged]).and_then([TxnOp::put(key, "new", None)]);
    assert!(client.txn(replace).await.unwrap().succeeded());
}

/// At the survivor's throttled rate, a copy of its state would take over an hour.
#[tokio::test]
async fn a_recovered_cluster_is_throttled_only_once_it_takes_writes() {
    let mut cluster = Cluster::start(3, "").await;
    cluster.write(20, 256 << 10).await;
    cluster.assert_nothing_is_lost().await;
    cluster.nodes.iter_mut().for_each(Node::kill);
    cluster.nodes[1..].iter().for_each(Node::wipe);
    cluster.nodes[0].recover("--accept-loss").await.unwrap();

    cluster.nodes[0].flags += " --background-rate 1KiB";
    cluster.nodes.iter_mut().for_each(Node::start);
    init(&cluster.endpoints(), "").await.unwrap();
    // The third may have come too late to be spared the throttle.
    let members = cluster.nodes[0].await_status("ready", |it| it.ready).await.members;
    cluster.nodes.retain(|node| members.iter().any(|it| it.name == node.name && !it.learner));
    cluster.leader().await;
    cluster.write(2, 100).await;
    cluster.assert_nothing_is_lost().await;

    // A backup draws on the same budget. The node learns in its next tick that writes no longer wait, and its status is of a later one.
    tokio::time::sleep(Duration::from_secs(1)).await;
    cluster.write(1, 100).await;
    cluster.assert_nothing_is_lost().await;
    let back_up = async |node: &Node| {
        let to = node.data_dir.with_extension("backup");
        tidemark(&format!("backup --endpoints {} {}", node.client, to.display())).await
    };
    let unpaced = async {
        back_up(&cluster.nodes[1]).await.unwrap();
        tokio::time::sleep(Duration::from_secs(2)).await;
    };
    tokio::select! {
        ended = back_up(&cluster.nodes[0]) => panic!("the backup was not throttled: {ended:?}"),
        () = unpaced => {}
    }
}

/// The state is gone, so everything depends on the log, in which the sixth of twenty writes is then
/// corrupted.
#[tokio::test]
async fn corruption_in_the_log_is_lost_only_by_an_operator_who_has_been_shown_it() {
    let (mut cluster, recover) = stopped_after(20, "--log-retain 1GiB").await;
    let dir = cluster.nodes[0].data_dir.clone();
    fs::remove_dir_all(dir.join("state")).unwrap();
    let sound = number_after(&tidemark(&recover).await.unwrap(), "every write after revision ");
    assert!(sound >= cluster.acknowledged["key/000019"].0);
    let (corrupted, value) = cluster.acknowledged.split_off("key/000005").pop_first().unwrap().1;
    // One flipped bit would be corrected.
    corrupt(&dir.join("log"), &value);
    corrupt(&dir.join("log"), &value[32..]);

    let log = contents(&dir.join("log"));
    for consent in [String::new(), format!("--after {sound}")] {
        let refusal = tidemark(&format!("{recover} --accept-loss {consent}")).await.unwrap_err();
        assert_says(&refusal, "nothing has been changed");
    }
    let warning = tidemark(&recover).await.unwrap();
    assert_eq!(number_after(&warning, "every write after revision "), corrupted - 1);
    assert_eq!(number_after(&warning, "--accept-loss --after "), corrupted - 1);
    assert!(log == contents(&dir.join("log")));

    tidemark(&format!("{recover} --accept-loss --after {}", corrupted - 1)).await.unwrap();
    cluster.start_new("").await;
    cluster.assert_nothing_is_lost().await;
    let loss = cluster.nodes[0].status().await.possible_loss.unwrap();
    // Without its state, the node may not know that the writes before it were committed.
    assert_eq!(loss.first_index.cast_signed(), number_after(&warning, "loss from revision "));
    assert!(loss.first_index.cast_signed() <= corrupted);
}

#[tokio::test]
async fn a_corrupt_state_is_rebuilt_from_the_log_before_the_log_is_discarded() {
    let (mut cluster, recover) = stopped_after(20, "--log-retain 1GiB").await;
    let dir = cluster.nodes[0].data_dir.clone();
    corrupt(&dir.join("state"), &cluster.acknowledged["key/000005"].1);

    let done = tidemark(&format!("{recover} --accept-loss")).await.unwrap();
    tidemark(&format!("verify {}", dir.display())).await.unwrap();
    assert_says(&done, "rebuilt from its log");
    cluster.start_new("").await;
    cluster.assert_nothing_is_lost().await;
}

#[tokio::test]
async fn a_corrupt_value_that_the_log_cannot_supply_is_named_and_its_state_is_set_aside() {
    let (mut cluster, recover) = stopped_after(60, "--log-retain 2MiB").await;
    cluster.start_all().await;
    cluster.nodes[0].await_status("a trimmed log", |it| it.first_index > 1).await;
    cluster.nodes[0].stop().await;
    let dir = cluster.nodes[0].data_dir.clone();
    let mut corrupted = cluster.acknowledged["key/000005"].1.clone();
    corrupt(&dir.join("state"), &corrupted);

    let before = contents(&dir);
    assert_says(&tidemark(&recover).await.unwrap(), "\"key/000005\"");
    assert!(before == contents(&dir));
    tidemark(&format!("{recover} --accept-loss")).await.unwrap();

    // Flip the same bit back. Had the state been discarded, there would be nothing to repair.
    corrupted[0] ^= 4;
    let aside = cluster.dir.path().join("aside");
    fs::rename(dir.join("state/aside"), &aside).unwrap();
    corrupt(&aside, &corrupted);
    fs::remove_dir_all(dir.join("state")).unwrap();
    fs::rename(&aside, dir.join("state")).unwrap();
    tidemark(&format!("{recover} --accept-loss")).await.unwrap();
    cluster.start_new("").await;
    cluster.assert_nothing_is_lost().await;
}

#[tokio::test]
async fn no_command_touches_the_directory_of_a_node_that_is_running() {
    let mut cluster = Cluster::start(1, "").await;
    cluster.write(5, 100).await;
    let backup = cluster.dir.path().join("backup");
    tidemark(&format!("backup --endpoints {} {}", cluster.endpoints(), backup.display()))
        .await
        .unwrap();
    let mut empty = Cluster::plan(1, "127.0.0.1", "");
    empty.nodes[0].start();
    empty.nodes[0].await_reason("tidemark init").await;
    for node in [&cluster.nodes[0], &empty.nodes[0]] {
        for flag in ["", "--accept-loss", "--rejoin", "--adopt"] {
            node.recover(flag).await.expect_err(flag);
        }
        node.restore(&backup).await.unwrap_err();
        assert!(!node.data_dir.join("RESTORING").exists());
        assert_none_set_its_data_aside(std::slice::from_ref(node));
    }
    empty.start_new("").await;
    cluster.nodes[0].kill();
    cluster.start_all().await;
    cluster.assert_nothing_is_lost().await;
}

/// One node whose writes fill several segments, and the command that recovers it.
async fn stopped_after(writes: usize, flags: &str) -> (Cluster, String) {
    let mut cluster = Cluster::start(1, &format!("--segment-size 2MiB {flags}")).await;
    cluster.write(writes, 256 << 10).await;
    cluster.nodes[0].stop().await;
    let recover = cluster.nodes[0].recover_command();
    (cluster, recover)
}

/// Flips a bit in the first byte of `value` under `dir`, but not in a hard link elsewhere.
fn corrupt(dir: &Path, value: &[u8]) {
    let holds = |(path, bytes): (PathBuf, Vec<u8>)| {
        let offset = bytes.windows(32).position(|it| it == &value[..32])?;
        Some((path, bytes, offset))
    };
    let found: Vec<_> = contents(dir).into_iter().filter_map(holds).collect();
    assert!(!found.is_empty(), "the value is not in {}", dir.display());
    for (path, bytes, offset) in found {
        fs::remove_file(&path).unwrap();
        fs::write(&path, bytes).unwrap();
        flip_a_bit(&path, offset as u64);
    }
}

pub fn number_after(text: &str, words: &str) -> i64 {
    assert_says(text, words);
    let rest = text.split_once(words).unwrap().1;
    rest.split(|it: char| !it.is_ascii_digit()).next().unwrap().parse().unwrap()
}

/// Lua writes a number with 14 digits. The last seed is older than the first, and its cluster must still begin higher.
#[tokio::test]
async fn revisions_rise_from_seed_to_seed_and_keep_to_14_digits() {
    let mut cluster = Cluster::start(3, "").await;
    cluster.write(1, 10).await;
    let backup = cluster.dir.path().join("backup");
    crate::backup::back_up(&cluster, &backup).await.unwrap();
    let mut last = 1 << 32;
    for (seed, is_restored) in [(1, false), (2, false), (0, true)] {
        cluster.assert_nothing_is_lost().await;
        cluster.nodes.iter_mut().for_each(Node::kill);
        (0..3).filter(|at| is_restored || *at != seed).for_each(|at| cluster.nodes[at].wipe());
        let node = &cluster.nodes[seed];
        if is_restored { node.restore(&backup).await } else { node.recover("--accept-loss").await }
            .unwrap();
        cluster.start_new("--from-seed").await;
        let put = cluster.nodes[0].connect().await.put("route", "", None).await.unwrap();
        let revision = put.header().unwrap().revision();
        assert!(last < revision && revision < 10_i64.pow(14), "{revision} follows {last}");
        last = revision;
    }
}
