//! The only disk that is left is damaged too. All that can be read of it is served afterwards, and all
//! else is named.

use std::collections::BTreeSet;
use std::fs;
use std::ops::ControlFlow;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use etcd_client::{
    Compare, CompareOp, GetOptions, KeyValue, LeaseTimeToLiveOptions, PutOptions, Txn, TxnOp,
};
use futures_util::{StreamExt, stream};
use tidemark_log::{Log, Meta, RealDisk};
use tidemark_replica::{ClusterVersion, Identity};
use tidemark_store::{Answered, Peers, Store, StoreConfig, ValueReply, ValueRequest, Waiter};

use crate::backup::back_up;
use crate::catch_up::{SHORT_LOG, trim_past};
use crate::cluster::Cluster;
use crate::node::Node;
use crate::program::{assert_says, copy, eventually, tidemark};
use crate::recover::number_after;
use crate::repair::state_files;
use crate::sales::{owner, sell, try_to_sell};
use crate::tools::{contents, flip_a_bit};
use crate::users::{like_go, next, watch};

/// A stopped node whose log has been trimmed, so that some writes are in its state alone.
pub async fn survivor() -> Cluster {
    let mut cluster = Cluster::start(1, "--segment-size 2MiB --log-retain 2MiB").await;
    cluster.write(300, 100).await;
    cluster.write(30, 256 << 10).await;
    cluster.nodes[0].stop().await;
    cluster.start_all().await;
    cluster.nodes[0].await_status("a trimmed log", |it| it.first_index > 300).await;
    cluster.write(10, 1000).await;
    cluster.nodes[0].stop().await;
    cluster
}

/// Three machines for a new cluster, of which the first has a copy of the survivor's disk.
async fn with_copy_of(old: &Cluster) -> Cluster {
    let new = Cluster::plan(3, "127.0.0.1", "");
    copy(&old.nodes[0].data_dir, &new.nodes[0].data_dir).await;
    new
}

/// Steps 3 and 4 of the runbook. Returns the preview.
pub async fn make_seed(node: &Node) -> String {
    let preview = node.recover("").await.unwrap();
    let (_, flags) = preview.trim().split_once("run this again with ").unwrap();
    node.recover(flags.trim_end_matches('.')).await.unwrap();
    preview
}

/// Whether `preview` names `key`, by itself or in a span.
fn is_named(preview: &str, key: &str) -> bool {
    let covers = |span: &str| {
        let (first, last) = span.split_once(" through ").unwrap();
        let end = |text: &str| text.strip_prefix('"').map(|it| it.trim_end_matches('"').to_owned());
        end(first).is_none_or(|first| *first <= *key) && end(last).is_none_or(|last| *key <= *last)
    };
    preview.contains(&format!("- \"{key}\", of revision"))
        || preview.lines().filter_map(|line| line.strip_prefix("- from ")).any(covers)
}

/// Creates the new cluster, and returns the keys that it does not serve as `old` acknowledged them.
/// Each must have been named, or have come after the revision that was kept.
async fn unserved(new: &mut Cluster, old: &Cluster, preview: &str) -> Vec<String> {
    new.start_new("").await;
    release_spans(new).await;
    let (mut client, mut unserved) = (new.nodes[1].connect().await, Vec::new());
    let loss = new.nodes[1].status().await.possible_loss.unwrap();
    for (key, (revision, value)) in &old.acknowledged {
        let got = client.get(key.as_str(), None).await;
        if got.as_ref().is_ok_and(|it| it.kvs().first().is_some_and(|kv| kv.value() == value)) {
            continue;
        }
        let is_later = *revision > number_after(preview, "every write after revision ");
        assert!(is_later || is_named(preview, key), "{key} gives {got:?}: {preview}");
        assert!(got.is_err() || loss.first_index <= revision.cast_unsigned(), "{key}: {loss:?}");
        unserved.push(key.clone());
    }
    unserved
}

pub async fn release_spans(cluster: &Cluster) {
    let line = format!("release-spans --confirm --endpoints {}", cluster.endpoints());
    eventually("a release", async || tidemark(&line).await).await;
}

pub fn files_with(dir: &Path, bytes: &[u8]) -> Vec<(PathBuf, u64)> {
    let find = |(path, all): (PathBuf, Vec<u8>)| {
        Some((path, all.windows(bytes.len()).position(|window| window == bytes)? as u64))
    };
    contents(dir).into_iter().filter_map(find).collect()
}

#[tokio::test]
async fn with_any_one_file_damaged_all_else_is_served_and_what_is_lost_is_named() {
    let old = &survivor().await;
    let dir = &old.nodes[0].data_dir;
    let is_idle = |name: &str| ["spent", "trash", "held", "LOG"].iter().any(|it| name.contains(it));
    let mut cases = Vec::new();
    for (path, bytes) in contents(dir) {
        let name = path.strip_prefix(dir).unwrap().to_owned();
        let used = bytes.iter().rposition(|byte| *byte != 0);
        if let Some(used) = used.filter(|_| !is_idle(name.to_str().unwrap())) {
            cases.extend([(name.clone(), Some(used as u64 / 3)), (name, None)]);
        }
    }
    let run = async |(name, flipped): (PathBuf, Option<u64>)| {
        let mut new = with_copy_of(old).await;
        let file = new.nodes[0].data_dir.join(&name);
        flipped.map_or_else(|| fs::remove_file(&file).unwrap(), |offset| flip_a_bit(&file, offset));
        let preview = make_seed(&new.nodes[0]).await;
        let unserved = unserved(&mut new, old, &preview).await.len();
        let unserved_max = match (name.extension().and_then(|it| it.to_str()), flipped) {
            (Some("values" | "slots"), Some(_)) => 2,
            // A sealed segment is also a blob file.
            (Some("seg"), Some(_)) => 1,
            (Some("sst"), Some(_)) => 40,
            (Some("values" | "slots" | "sst"), None) => usize::MAX,
            _ => 0,
        };
        assert!(unserved <= unserved_max, "{name:?} at {flipped:?} has cost {unserved}: {preview}");
        name.extension().filter(|_| unserved > 0).map(ToOwned::to_owned)
    };
    let costly: BTreeSet<_> = stream::iter(cases).map(run).buffer_unordered(4).collect().await;
    assert!(costly.contains(&Some("sst".into())) && costly.contains(&Some("values".into())));
}

#[tokio::test]
async fn a_state_that_has_lost_its_log_or_the_logs_identity_makes_a_seed() {
    let old = survivor().await;
    for gone in [&["log"][..], &["log/meta.a", "log/meta.b"]] {
        let mut new = with_copy_of(&old).await;
        for path in gone.iter().map(|it| new.nodes[0].data_dir.join(it)) {
            fs::remove_file(&path).or_else(|_| fs::remove_dir_all(&path)).unwrap();
        }
        let preview = make_seed(&new.nodes[0]).await;
        assert_eq!(unserved(&mut new, &old, &preview).await, [""; 0]);
    }
}

/// A node whose log has skipped ahead for a state that never arrived looks like this.
#[tokio::test]
async fn a_state_that_lags_behind_a_gap_makes_a_seed_and_the_log_is_set_aside() {
    let mut old = survivor().await;
    let (state, early) = (old.nodes[0].data_dir.join("state"), old.dir.path().join("early"));
    copy(&state, &early).await;
    old.start_all().await;
    old.write(30, 256 << 10).await;
    old.nodes[0].stop().await;
    old.start_all().await;
    let first_later = old.acknowledged["key/000340"].0.cast_unsigned();
    old.nodes[0].await_status("a trimmed log", |it| it.first_index > first_later).await;
    old.write(1, 1000).await;
    old.nodes[0].stop().await;
    fs::remove_dir_all(&state).unwrap();
    fs::rename(&early, &state).unwrap();

    let mut new = with_copy_of(&old).await;
    assert_says(&new.nodes[0].recover("--accept-loss").await.unwrap_err(), "--after");
    let preview = make_seed(&new.nodes[0]).await;
    assert_eq!(unserved(&mut new, &old, &preview).await.len(), 31);
    new.write(30, 256 << 10).await;
    let aside = new.nodes[0].data_dir.join("log/aside");
    assert_eq!(files_with(&aside, &old.acknowledged["key/000370"].1).len(), 1);
}

/// The node cannot open its state, so it moves that to `damaged/` and waits for a peer's.
#[tokio::test]
async fn a_state_that_its_node_has_given_up_is_rescued_and_no_restore_deletes_it() {
    let mut old = survivor().await;
    let backup = old.dir.path().join("backup");
    old.start_all().await;
    back_up(&old, &backup).await.unwrap();
    old.nodes[0].stop().await;
    let state = old.nodes[0].data_dir.join("state");
    let (list, _) =
        contents(&state).into_iter().find(|(path, _)| path.ends_with("VALUES")).unwrap();
    flip_a_bit(&list, 3);
    old.nodes[0].start();
    old.nodes[0].status().await;
    old.nodes[0].kill();
    assert!(state.join("damaged").exists());

    let mut new = with_copy_of(&old).await;
    let preview = make_seed(&new.nodes[0]).await;
    assert_eq!(unserved(&mut new, &old, &preview).await, [""; 0]);
    fs::remove_dir_all(old.nodes[0].data_dir.join("log")).unwrap();
    assert_says(&old.nodes[0].restore(&backup).await.unwrap_err(), "not empty");
}

#[tokio::test]
async fn missing_rows_need_their_own_consent_and_a_sale_that_the_log_still_has_is_kept() {
    let mut old = survivor().await;
    old.start_all().await;
    sell(&old.nodes[0], "key/000150/seat", "ada").await;
    old.nodes[0].stop().await;
    let mut new = with_copy_of(&old).await;
    let state = new.nodes[0].data_dir.join("state");
    for bytes in [&b"/seat"[..], &old.acknowledged["key/000020"].1] {
        let is_table = |(path, _): &(PathBuf, u64)| path.extension().is_some_and(|it| it == "sst");
        let (table, offset) = files_with(&state, bytes).into_iter().find(is_table).unwrap();
        flip_a_bit(&table, offset);
    }

    let before = contents(&state);
    for flags in ["--accept-loss", "--accept-loss --missing-spans 9"] {
        let refusal = new.nodes[0].recover(flags).await.unwrap_err();
        assert_says(&refusal, "A SLOT THAT WAS SOLD MAY LOOK FREE");
        assert_says(&refusal, "nothing has been changed");
    }
    assert!(contents(&state) == before);
    let preview = make_seed(&new.nodes[0]).await;
    let spans = |preview: &str| {
        preview
            .split_once("EXCEPT")
            .unwrap()
            .1
            .split_once("\nAccepting")
            .unwrap()
            .0
            .lines()
            .filter(|it| it.starts_with("- "))
            .collect::<String>()
    };
    assert_eq!(
        spans(&make_seed(&new.nodes[0]).await),
        spans(&preview),
        "a second run names others"
    );
    assert!(unserved(&mut new, &old, &preview).await.contains(&"key/000020".to_owned()));
    assert_eq!(owner(&new.nodes[2], "key/000150/seat").await.unwrap().0, "ada");
}

/// The leader appends claims that nobody else gets, and is made a seed. That applies them.
#[tokio::test]
async fn a_seed_that_loses_its_log_still_reports_the_entries_that_may_never_have_committed() {
    let mut cluster = Cluster::start(3, "").await;
    cluster.write(3, 100).await;
    let leader = cluster.leader().await;
    cluster.nodes.rotate_left(leader);
    let committed = cluster.nodes[0].status().await.committed_index;
    cluster.nodes[1..].iter_mut().for_each(Node::kill);
    assert!(try_to_sell(&cluster.nodes[0], "late", "bob").await.is_none());
    cluster.nodes[0].await_status("its claim", |it| it.written_index > committed).await;
    cluster.nodes[0].kill();

    let reported = |preview: &str| number_after(preview, "a possible loss from revision ");
    let first = make_seed(&cluster.nodes[0]).await;
    assert!(reported(&first) <= number_after(&first, "every write after revision "), "{first}");
    fs::remove_dir_all(cluster.nodes[0].data_dir.join("log")).unwrap();
    cluster.nodes[0].start();
    cluster.nodes[0].await_message("was made into a seed").await;
    assert!(!cluster.nodes[0].exit().await.success());
    assert_eq!(reported(&make_seed(&cluster.nodes[0]).await), reported(&first));
}

/// The runbook's way to use a backup that `restore` refuses.
#[tokio::test]
async fn a_damaged_backup_is_rescued_like_a_damaged_state() {
    let mut old = survivor().await;
    old.start_all().await;
    let backup = old.dir.path().join("backup");
    back_up(&old, &backup).await.unwrap();
    let (file, offset) = files_with(&backup, &old.acknowledged["key/000305"].1[..32]).remove(0);
    flip_a_bit(&file, offset);

    let mut new = Cluster::plan(3, "127.0.0.1", "");
    fs::create_dir_all(new.nodes[0].data_dir.join("state")).unwrap();
    copy(&backup, &new.nodes[0].data_dir.join("state/damaged")).await;
    let preview = make_seed(&new.nodes[0]).await;
    assert_eq!(unserved(&mut new, &old, &preview).await, ["key/000305"]);
}

#[tokio::test]
async fn every_command_mentions_a_value_that_is_lost_and_verify_fails() {
    let mut cluster = survivor().await;
    let dir = cluster.nodes[0].data_dir.clone();
    for (file, offset) in files_with(&dir, &cluster.acknowledged["key/000301"].1[..32]) {
        flip_a_bit(&file, offset);
    }
    cluster.start_all().await;
    cluster.nodes[0].connect().await.get("key/000301", None).await.unwrap_err();
    cluster.nodes[0]
        .await_status("the loss", |it| it.lost_values == 1 && it.damaged_files == 0)
        .await;
    let backup = cluster.dir.path().join("backup");
    assert_says(&back_up(&cluster, &backup).await.unwrap(), "\"key/000301\"");
    cluster.nodes[0].stop().await;

    assert_says(&cluster.nodes[0].recover("").await.unwrap(), "\"key/000301\"");
    for dir in [&dir, &backup] {
        assert_says(
            &tidemark(&format!("verify {}", dir.display())).await.unwrap_err(),
            "\"key/000301\"",
        );
    }
    let new = Cluster::plan(1, "127.0.0.1", "");
    let revision = cluster.acknowledged["key/000301"].0;
    assert_says(
        &new.nodes[0].restore(&backup).await.unwrap(),
        &format!("revisions are {revision}."),
    );
}

#[tokio::test]
async fn verify_fails_on_a_flipped_bit_in_any_file_that_a_node_relies_on() {
    let cluster = survivor().await;
    let dir = &cluster.nodes[0].data_dir;
    let verify = format!("verify {}", dir.display());
    let relied_on = [
        "meta.", "list.", "cuts.", "FORMAT", "CURRENT", "MANIFEST", "VALUES", ".sst", ".values",
        ".slots",
    ];
    for (path, bytes) in contents(dir) {
        let name = path.strip_prefix(dir).unwrap().to_str().unwrap();
        if relied_on.iter().any(|it| name.contains(it)) && !name.contains("trash") {
            let offset = bytes.len().min(32) as u64 - 2;
            flip_a_bit(&path, offset);
            tidemark(&verify).await.expect_err(name);
            flip_a_bit(&path, offset);
        }
    }
    tidemark(&verify).await.unwrap();
}

#[tokio::test]
async fn verify_fails_on_damage_in_a_log_that_was_emptied() {
    let cluster = survivor().await;
    let dir = &cluster.nodes[0].data_dir;
    let log = Log::inspect(Arc::new(RealDisk), &dir.join("log")).unwrap();
    log.reader.keep_emptied(log.terms.base().index).unwrap();
    let verify = format!("verify {}", dir.display());
    let emptied = contents(&dir.join("log/emptied"));
    // Its segments get bytes of their own, as they have once the log has dropped them.
    for (path, bytes) in &emptied {
        fs::remove_file(path).unwrap();
        fs::write(path, bytes).unwrap();
    }
    tidemark(&verify).await.unwrap();

    let mut places = files_with(&dir.join("log/emptied"), &cluster.acknowledged["key/000335"].1);
    let lists = emptied.into_iter().filter(|(path, _)| path.file_stem().unwrap() == "list");
    places.extend(lists.map(|(path, _)| (path, 30)));
    assert_eq!(places.len(), 3);
    for (path, offset) in places {
        flip_a_bit(&path, offset);
        tidemark(&verify).await.expect_err(path.to_str().unwrap());
        flip_a_bit(&path, offset);
    }
}

/// A node that was killed with twenty writes in its state, and twenty more in its log alone.
async fn killed_survivor(value_bytes: usize) -> Cluster {
    let mut cluster = Cluster::start(1, "--segment-size 2MiB --log-retain 1GiB").await;
    cluster.write(20, value_bytes).await;
    back_up(&cluster, &cluster.dir.path().join("backup")).await.unwrap();
    cluster.write(20, value_bytes).await;
    cluster.nodes[0].kill();
    cluster
}

/// Spoils a write beyond any correction, in the files under `dir`.
fn spoil(dir: &Path, cluster: &Cluster, key: &str) {
    for (file, offset) in files_with(dir, &cluster.acknowledged[key].1[..32]) {
        (0..8).for_each(|byte| flip_a_bit(&file, offset + byte));
    }
}

/// Starts a node on a directory, as its service manager would, and kills it.
async fn start_once(node: &mut Node) {
    node.start();
    node.status().await;
    node.kill();
}

#[tokio::test]
async fn a_bad_entry_in_the_tail_that_the_state_has_applied_costs_no_later_one() {
    let old = killed_survivor(100).await;
    for (key, is_started_first) in
        [("key/000010", false), ("key/000010", true), ("key/000019", false)]
    {
        let mut new = with_copy_of(&old).await;
        spoil(&new.nodes[0].data_dir.join("log"), &old, key);
        if is_started_first {
            start_once(&mut new.nodes[0]).await;
        }
        let preview = make_seed(&new.nodes[0]).await;
        assert_eq!(unserved(&mut new, &old, &preview).await, [""; 0], "{preview}");
    }
}

#[tokio::test]
async fn a_log_that_was_set_aside_for_its_lost_identity_still_continues_the_state() {
    let old = killed_survivor(100).await;
    let mut new = with_copy_of(&old).await;
    for name in ["log/meta.a", "log/meta.b"] {
        fs::remove_file(new.nodes[0].data_dir.join(name)).unwrap();
    }
    start_once(&mut new.nodes[0]).await;
    let preview = make_seed(&new.nodes[0]).await;
    assert_eq!(unserved(&mut new, &old, &preview).await, [""; 0], "{preview}");
}

/// The first twenty rows are in a bad block, and one of their entries is bad too.
#[tokio::test]
async fn a_bad_entry_costs_a_missing_span_none_of_the_logs_other_writes() {
    let mut old = killed_survivor(256 << 10).await;
    old.start_all().await;
    // A node is ready before it has applied its log, and its last snapshot has only what it has applied.
    old.assert_nothing_is_lost().await;
    old.nodes[0].stop().await;
    let mut new = with_copy_of(&old).await;
    spoil(&new.nodes[0].data_dir.join("log"), &old, "key/000010");
    let mut tables = state_files(&new.nodes[0], "sst");
    tables.sort();
    flip_a_bit(&tables[0], 20);
    let preview = make_seed(&new.nodes[0]).await;
    let unserved = unserved(&mut new, &old, &preview).await;
    assert_eq!(unserved, ["key/000010"]);
}

/// Only the log has these writes, and the first of them are in a sealed segment.
#[tokio::test]
async fn a_flipped_bit_in_a_sealed_segment_costs_a_recovery_no_write() {
    let old = killed_survivor(256 << 10).await;
    let mut new = with_copy_of(&old).await;
    let dir = &new.nodes[0].data_dir;
    fs::remove_dir_all(dir.join("state")).unwrap();
    for (file, offset) in files_with(dir, &old.acknowledged["key/000005"].1[..32]) {
        flip_a_bit(&file, offset);
    }
    let preview = make_seed(&new.nodes[0]).await;
    assert_eq!(unserved(&mut new, &old, &preview).await, [""; 0], "{preview}");
}

/// The log's checksum cannot see its own polynomial.
const POLYNOMIAL: [u8; 5] = [0xf1, 0x76, 0xec, 0x05, 0x01];

/// Changes many bits of a write in the log of `node`, so that its checksum is that of one flipped bit.
fn mimic_one_flipped_bit(node: &Node, cluster: &Cluster, key: &str) {
    damage_value(node, cluster, key, &[&POLYNOMIAL[..], &[1]].concat());
}

/// Flips these bits at the start of a value in the log of `node`.
fn damage_value(node: &Node, cluster: &Cluster, key: &str, damage: &[u8]) {
    let value = &cluster.acknowledged[key].1;
    for (file, offset) in files_with(&node.data_dir.join("log"), &value[..32]) {
        let file = fs::File::options().write(true).open(file).unwrap();
        let damaged: Vec<u8> = value.iter().zip(damage).map(|(byte, bits)| byte ^ bits).collect();
        file.write_all_at(&damaged, offset).unwrap();
    }
}

#[tokio::test]
async fn a_recovery_does_not_take_heavier_damage_for_one_flipped_bit() {
    let old = killed_survivor(100).await;
    let mut new = with_copy_of(&old).await;
    mimic_one_flipped_bit(&new.nodes[0], &old, "key/000030");
    let preview = make_seed(&new.nodes[0]).await;
    assert_eq!(unserved(&mut new, &old, &preview).await.len(), 10, "{preview}");
}

/// The next entry's link covers only the head of the damaged one, and that is intact.
#[tokio::test]
async fn a_recovery_does_not_take_heavier_damage_to_a_long_value_for_one_flipped_bit() {
    let old = killed_survivor(1000).await;
    let mut new = with_copy_of(&old).await;
    mimic_one_flipped_bit(&new.nodes[0], &old, "key/000030");
    let preview = make_seed(&new.nodes[0]).await;
    assert_eq!(unserved(&mut new, &old, &preview).await.len(), 10, "{preview}");
}

/// The entry's head has the hash of that value.
#[tokio::test]
async fn a_recovery_corrects_a_bit_in_a_long_value_of_the_last_entry() {
    let old = killed_survivor(1000).await;
    let mut new = with_copy_of(&old).await;
    let log = new.nodes[0].data_dir.join("log");
    let (file, offset) = files_with(&log, &old.acknowledged["key/000039"].1[..32]).remove(0);
    flip_a_bit(&file, offset);
    let preview = make_seed(&new.nodes[0]).await;
    assert_eq!(unserved(&mut new, &old, &preview).await, [""; 0], "{preview}");
}

/// No later entry has the hash of this one, so its own must prove the correction.
#[tokio::test]
async fn a_recovery_corrects_a_bit_in_a_short_value_or_a_key_of_the_last_entry() {
    let old = killed_survivor(100).await;
    for bytes in [&old.acknowledged["key/000039"].1[..32], b"key/000039"] {
        let mut new = with_copy_of(&old).await;
        let (file, offset) = files_with(&new.nodes[0].data_dir.join("log"), bytes).remove(0);
        flip_a_bit(&file, offset);
        let preview = make_seed(&new.nodes[0]).await;
        assert_eq!(unserved(&mut new, &old, &preview).await, [""; 0], "{preview}");
    }
}

/// The checksum cannot see this damage, just as if the memory had done it before the entry was written.
#[tokio::test]
async fn a_recovery_takes_no_entry_that_fails_its_own_hash_under_a_sound_checksum() {
    for value_bytes in [100, 1000] {
        let old = killed_survivor(value_bytes).await;
        let mut new = with_copy_of(&old).await;
        damage_value(&new.nodes[0], &old, "key/000039", &POLYNOMIAL);
        let preview = make_seed(&new.nodes[0]).await;
        assert_eq!(unserved(&mut new, &old, &preview).await, ["key/000039"], "{preview}");
        assert_says(&preview, "--accept-loss --after ");
    }
}

/// The damaged entry is the log's last, or the one after it cannot be read.
#[tokio::test]
async fn a_recovery_believes_no_corrected_bit_that_no_later_entry_vouches_for() {
    let old = killed_survivor(100).await;
    for (key, spoiled, lost) in [("key/000039", None, 1), ("key/000030", Some("key/000031"), 10)] {
        let mut new = with_copy_of(&old).await;
        mimic_one_flipped_bit(&new.nodes[0], &old, key);
        if let Some(next) = spoiled {
            spoil(&new.nodes[0].data_dir.join("log"), &old, next);
        }
        let preview = make_seed(&new.nodes[0]).await;
        assert_eq!(unserved(&mut new, &old, &preview).await.len(), lost, "{preview}");
        assert_eq!(number_after(&preview, "--accept-loss --after "), old.acknowledged[key].0 - 1);
    }
}

#[tokio::test]
async fn a_state_that_has_lost_its_log_and_its_membership_makes_a_seed() {
    let mut old = Cluster::start(1, "").await;
    old.write(300, 100).await;
    old.nodes[0].stop().await;
    let mut new = with_copy_of(&old).await;
    fs::remove_dir_all(new.nodes[0].data_dir.join("log")).unwrap();
    for (table, offset) in files_with(&new.nodes[0].data_dir, old.nodes[0].peer.as_bytes()) {
        flip_a_bit(&table, offset);
    }
    let preview = make_seed(&new.nodes[0]).await;
    assert_says(&preview, "no longer says which cluster it was of");
    assert!(unserved(&mut new, &old, &preview).await.len() < 40);
}

/// One table has the recovered cluster's membership, and no rows. An older table has the old cluster's.
#[tokio::test]
async fn a_recovered_state_that_has_lost_its_latest_membership_is_not_taken_for_another_clusters() {
    let mut first = Cluster::start(1, "").await;
    first.write(20, 100).await;
    first.nodes[0].stop().await;
    let mut old = Cluster::plan(1, "127.0.0.1", "");
    copy(&first.nodes[0].data_dir, &old.nodes[0].data_dir).await;
    make_seed(&old.nodes[0]).await;
    old.start_new("").await;
    old.acknowledged = first.acknowledged.clone();
    old.assert_nothing_is_lost().await;
    old.nodes[0].stop().await;
    old.start_all().await;
    old.write(20, 100).await;
    old.nodes[0].stop().await;

    let mut new = with_copy_of(&old).await;
    let mut tables = files_with(&new.nodes[0].data_dir, old.nodes[0].peer.as_bytes());
    tables.retain(|(path, _)| path.extension().is_some_and(|it| it == "sst"));
    assert!(!tables.is_empty());
    for (table, offset) in tables {
        flip_a_bit(&table, offset);
    }
    let preview = make_seed(&new.nodes[0]).await;
    assert!(!preview.contains("MISSING SPANS"), "{preview}");
    // A second run reads the state that the first has written.
    let preview = make_seed(&new.nodes[0]).await;
    assert_eq!(unserved(&mut new, &old, &preview).await, [""; 0], "{preview}");
}

/// The log then ends at the entry before, and only its ack mark shows that there were more. A start
/// lowers that mark and leaves it in the node's doubt, or sets the log aside if it has lost its identity.
#[tokio::test]
async fn a_bad_entry_in_the_tail_that_the_state_lacks_is_given_up_only_with_after() {
    let old = killed_survivor(100).await;
    for (has_identity, is_started_first) in
        [(true, false), (true, true), (false, false), (false, true)]
    {
        let mut new = with_copy_of(&old).await;
        spoil(&new.nodes[0].data_dir.join("log"), &old, "key/000030");
        for name in ["log/meta.a", "log/meta.b"].iter().filter(|_| !has_identity) {
            fs::remove_file(new.nodes[0].data_dir.join(name)).unwrap();
        }
        if is_started_first {
            start_once(&mut new.nodes[0]).await;
        }
        let refusal = new.nodes[0].recover("--accept-loss").await.unwrap_err();
        let kept = old.acknowledged["key/000030"].0 - 1;
        assert_eq!(number_after(&refusal, "--accept-loss --after "), kept);
        let preview = make_seed(&new.nodes[0]).await;
        assert_eq!(unserved(&mut new, &old, &preview).await.len(), 10, "{preview}");
    }
}

/// At that rate, the returning node would need hours to fetch the others' state.
#[tokio::test]
async fn a_log_that_was_emptied_to_follow_the_leader_still_continues_the_state() {
    let mut old = Cluster::start(3, SHORT_LOG).await;
    // Each state gets a snapshot, which names the cluster.
    old.write(1, 20).await;
    old.assert_nothing_is_lost().await;
    old.stop_all().await;
    old.start_all().await;
    let away = old.follower().await;
    old.nodes.rotate_left(away);
    old.write(9, 20).await;
    old.write(10, 256 << 10).await;
    let held = old.acknowledged.clone();
    let last = held["key/000019"].0.cast_unsigned();
    old.nodes[0].await_status("the puts", |it| it.durable_index >= last).await;
    old.nodes[0].kill();
    trim_past(&mut old, last + 20).await;
    for node in &mut old.nodes[1..] {
        node.stop().await;
        node.flags += " --background-rate 1KiB";
    }
    old.nodes[1..].iter_mut().for_each(Node::start);
    old.leader().await;
    old.write(1, 20).await;
    let latest = old.acknowledged.values().next_back().unwrap().0.cast_unsigned();
    old.nodes[0].start();
    old.nodes[0].await_status("the leader's entries", |it| it.durable_index >= latest).await;
    old.nodes.iter_mut().for_each(Node::kill);
    old.acknowledged = held;

    for gone in ["nothing", "log/meta.", "/list."] {
        let mut new = Cluster::plan(3, "127.0.0.1", "");
        new.nodes.rotate_left(away);
        let dir = new.nodes[0].data_dir.clone();
        copy(&old.nodes[0].data_dir, &dir).await;
        for (path, _) in contents(&dir.join("log")) {
            if path.to_str().unwrap().contains(gone) {
                fs::remove_file(path).unwrap();
            }
        }
        fs::write(dir.join("log/emptied/9-9-9-9"), "").unwrap();
        let preview = make_seed(&new.nodes[0]).await;
        assert_eq!(unserved(&mut new, &old, &preview).await, [""; 0], "{preview}");
    }
    // One bit flips behind some readable entries: in an early segment, or in the last one.
    for key in ["key/000011", "key/000018"] {
        let mut new = Cluster::plan(3, "127.0.0.1", "");
        new.nodes.rotate_left(away);
        let dir = new.nodes[0].data_dir.clone();
        copy(&old.nodes[0].data_dir, &dir).await;
        let places = files_with(&dir.join("log/emptied"), &old.acknowledged[key].1[..32]);
        assert!(!places.is_empty());
        for (file, offset) in places {
            flip_a_bit(&file, offset);
        }
        let preview = make_seed(&new.nodes[0]).await;
        assert_eq!(unserved(&mut new, &old, &preview).await, [""; 0], "{key}: {preview}");
    }
}

/// A node does not even open a state whose `VALUES` is damaged, and keeps it in `damaged/`.
#[tokio::test]
async fn a_local_backup_of_a_damaged_node_has_all_that_can_be_read_and_names_the_rest() {
    let mut old = Cluster::start(3, SHORT_LOG).await;
    old.write(300, 100).await;
    old.write(20, 1000).await;
    let last = old.acknowledged["key/000319"].0.cast_unsigned();
    trim_past(&mut old, last).await;
    old.assert_nothing_is_lost().await;
    old.stop_all().await;
    let sound = old.dir.path().join("sound");
    copy(&old.nodes[0].data_dir, &sound).await;

    for (damaged, lacking) in [("sst", 1..40), ("slots", 1..2), ("VALUES", 0..1)] {
        let dir = old.nodes[0].data_dir.clone();
        let files = match damaged {
            "sst" => files_with(&dir, &old.acknowledged["key/000150"].1[40..60]),
            "slots" => files_with(&dir, &old.acknowledged["key/000305"].1[..32]),
            _ => contents(&dir).into_iter().map(|(path, _)| (path, 3)).collect(),
        };
        for (path, offset) in files {
            if damaged == "slots" && path.extension().is_some_and(|it| it == "values") {
                let slots = path.with_extension("slots");
                let _ = slots.exists().then(|| flip_a_bit(&slots, 20));
            } else if path.to_str().unwrap().ends_with(damaged) {
                flip_a_bit(&path, offset);
            }
        }
        old.nodes[0].start();
        old.nodes[0].status().await;
        let backup = old.dir.path().join(damaged);
        let local =
            format!("backup --local --resume --endpoints {} {}", old.endpoints(), backup.display());
        let said = tidemark(&local).await.unwrap();
        assert_eq!(backup.with_extension("partial").exists(), damaged != "VALUES", "{said}");
        old.nodes[0].kill();
        fs::remove_dir_all(&dir).unwrap();
        fs::remove_dir_all(old.nodes[0].runtime_dir()).unwrap();
        copy(&sound, &dir).await;

        let verified = tidemark(&format!("verify {}", backup.display())).await;
        assert_eq!(verified.is_ok(), damaged == "VALUES", "{verified:?}");
        let mut new = Cluster::plan(3, "127.0.0.1", "");
        let mut restore = new.nodes[0].restore_arguments(&backup);
        if said.contains("spans of keys above") {
            let consent = format!(" --missing-spans {}", number_after(&said, "--missing-spans "));
            assert_says(&tidemark(&restore).await.unwrap_err(), &consent);
            assert!(!new.nodes[0].data_dir.join("state").exists());
            restore += &consent;
        }
        let restored = tidemark(&restore).await.unwrap();
        assert_eq!(restored.contains("WARNING"), damaged != "VALUES", "{restored}");
        let held = number_after(&said, "as of revision ");
        assert!(old.acknowledged.values().all(|(revision, _)| *revision <= held), "{said}");
        let named = format!("{said}\nIt lacks every write after revision {held}.");
        let unserved = unserved(&mut new, &old, &named).await;
        assert!(lacking.contains(&unserved.len()), "{damaged} has cost {unserved:?}");
    }
}

/// A table is damaged too, so the node gives no checkpoint, and the backup is rescued from its files.
#[tokio::test]
async fn a_rescued_backup_takes_a_damaged_value_from_its_base_or_from_an_earlier_try() {
    let mut old = Cluster::start(3, SHORT_LOG).await;
    old.write(300, 100).await;
    old.write(20, 1000).await;
    let last = old.acknowledged["key/000319"].0.cast_unsigned();
    trim_past(&mut old, last).await;
    old.assert_nothing_is_lost().await;
    let [base, based, resumed] = ["base", "based", "resumed"].map(|it| old.dir.path().join(it));
    back_up(&old, &base).await.unwrap();
    // This is what a try leaves that is killed once it has all the values.
    let mirror = format!("incoming/values-{:016x}", old.nodes[0].status().await.cluster_id);
    let mirror = resumed.with_extension("partial").join(mirror);
    fs::create_dir_all(&mirror).unwrap();
    for (path, bytes) in contents(&base) {
        if path.to_str().unwrap().to_lowercase().ends_with("values")
            || path.extension().is_some_and(|it| it == "slots")
        {
            fs::write(mirror.join(path.file_name().unwrap()), bytes).unwrap();
        }
    }
    old.stop_all().await;

    let dir = old.nodes[0].data_dir.clone();
    let mut flipped = BTreeSet::new();
    for key in ["key/000150", "key/000305"] {
        for (path, offset) in files_with(&dir, &old.acknowledged[key].1[40..60]) {
            if flipped.insert(path.metadata().unwrap().ino()) {
                flip_a_bit(&path, offset);
            }
        }
    }
    old.nodes[0].start();
    old.nodes[0].status().await;
    let alone = old.dir.path().join("alone");
    let with_base = format!("--base {}", base.display());
    for (flags, backup) in [("", &alone), (&*with_base, &based), ("--resume", &resumed)] {
        let line =
            format!("backup --local {flags} --endpoints {} {}", old.endpoints(), backup.display());
        let said = tidemark(&line).await.unwrap();
        assert_says(&said, "spans of keys above");
        assert_eq!(
            said.contains("\"key/000305\", of revision"),
            flags.is_empty(),
            "{flags}: {said}"
        );
        let has_it = !files_with(backup, &old.acknowledged["key/000305"].1).is_empty();
        assert_eq!(has_it, !flags.is_empty(), "{flags}");
    }
}

/// A stopped node that has lost the slots of ten values, and has all of them in its log.
async fn survivor_without_slots() -> Cluster {
    let mut old = Cluster::start(1, "--segment-size 2MiB --log-retain 1GiB").await;
    old.write(20, 1000).await;
    old.nodes[0].stop().await;
    let slots = state_files(&old.nodes[0], "slots").remove(0);
    fs::File::options().write(true).open(slots).unwrap().set_len(10 * 28).unwrap();
    old
}

#[tokio::test]
async fn a_node_serves_the_values_whose_slots_it_has_lost_from_its_log() {
    let mut old = survivor_without_slots().await;
    old.start_all().await;
    old.nodes[0].await_message("has been rewritten").await;
    assert_eq!(old.nodes[0].status().await.lost_values, 0);
    old.assert_nothing_is_lost().await;
}

/// The node took a snapshot as it stopped, so its next start trims the log. That has the only other copy.
#[tokio::test]
async fn a_start_trims_no_entry_whose_value_is_damaged_in_the_state() {
    assert_trim_keeps_damaged_values("2MiB").await;
}

/// The trim of a log with a corrupt entry retains nothing either.
#[tokio::test]
async fn a_trim_that_retains_nothing_keeps_the_entries_whose_values_are_damaged() {
    assert_trim_keeps_damaged_values("0").await;
}

async fn assert_trim_keeps_damaged_values(retain: &str) {
    let mut old = Cluster::start(1, "--segment-size 2MiB --log-retain 1GiB").await;
    old.write(30, 256 << 10).await;
    old.nodes[0].stop().await;
    for slots in &state_files(&old.nodes[0], "slots") {
        flip_a_bit(slots, 22);
    }
    old.nodes[0].flags = old.nodes[0].flags.replace("1GiB", retain);
    old.start_all().await;
    old.nodes[0].await_status("a trimmed log", |it| it.first_index > 10).await;
    old.nodes[0].kill();

    let mut new = with_copy_of(&old).await;
    let preview = make_seed(&new.nodes[0]).await;
    assert_eq!(unserved(&mut new, &old, &preview).await, [""; 0], "{preview}");
}

/// A stopped node whose log ends at a bad record in its tail, behind its state. Its older values have lost their slots.
async fn survivor_with_a_cut_log() -> Cluster {
    survivor_with_a_log_cut_before(0).await
}

/// The same, with this many long values behind that record, which have lost their slots too.
async fn survivor_with_a_log_cut_before(count: usize) -> Cluster {
    let mut old = Cluster::start(1, "--segment-size 2MiB --log-retain 1GiB").await;
    old.write(30, 256 << 10).await;
    old.write(10, 100).await;
    old.write(count, 1000).await;
    old.nodes[0].stop().await;
    for slots in state_files(&old.nodes[0], "slots") {
        fs::write(&slots, vec![0; fs::metadata(&slots).unwrap().len() as usize]).unwrap();
    }
    let (_, (_, value)) = old.acknowledged.iter().nth(35).unwrap();
    let (segment, offset) = files_with(&old.nodes[0].data_dir.join("log"), value).remove(0);
    fs::File::options().write(true).open(segment).unwrap().write_all_at(&[0; 64], offset).unwrap();
    old
}

#[tokio::test]
async fn a_recovery_takes_values_from_behind_the_record_that_ends_its_log() {
    let old = survivor_with_a_log_cut_before(5).await;
    let mut new = with_copy_of(&old).await;
    let preview = make_seed(&new.nodes[0]).await;
    assert_eq!(unserved(&mut new, &old, &preview).await, [""; 0], "{preview}");
}

/// The node resets its log to go on from its state. That log has the only other copy.
#[tokio::test]
async fn a_node_repairs_its_values_from_a_log_that_ends_behind_its_state() {
    let mut old = survivor_with_a_cut_log().await;
    old.start_all().await;
    crate::repair::await_no_emptied_log(&old.nodes[0]).await;
    old.assert_nothing_is_lost().await;
}

#[tokio::test]
async fn a_recovery_has_the_values_of_a_log_that_a_start_has_reset() {
    let mut old = survivor_with_a_cut_log().await;
    old.start_all().await;
    old.nodes[0].await_status("a reset log", |it| it.first_index > 40).await;
    old.nodes[0].kill();

    let mut new = with_copy_of(&old).await;
    let preview = make_seed(&new.nodes[0]).await;
    assert_eq!(unserved(&mut new, &old, &preview).await, [""; 0], "{preview}");
}

struct NoPeers;

impl Peers for NoPeers {
    fn ask(
        &self,
        _: &ValueRequest,
        _: Waiter,
        _: &mut dyn FnMut(ValueReply) -> ControlFlow<()>,
    ) -> Answered {
        Answered::ByAll
    }
}

#[tokio::test]
async fn a_recovery_keeps_the_values_that_the_node_has_called_lost_and_its_log_has() {
    let old = survivor_without_slots().await;
    // Without its log, the state gives those values up, as earlier builds did.
    let state = old.nodes[0].data_dir.join("state");
    let store = Store::open(&state, StoreConfig::small(), Arc::new(|_| true)).unwrap();
    store.repair_from(Arc::new(NoPeers));
    eventually("the rewrite", async || {
        store.poll().unwrap();
        let damage = store.damage();
        if (damage.lost_values, damage.damaged_files) == (10, 0) { Ok(()) } else { Err(damage) }
    })
    .await;
    drop(store);

    let mut new = with_copy_of(&old).await;
    let preview = make_seed(&new.nodes[0]).await;
    assert_eq!(unserved(&mut new, &old, &preview).await, [""; 0]);
}

/// The two have the same terms at the same indexes, and the log no longer says which cluster it is of.
#[tokio::test]
async fn a_recovery_joins_no_state_to_the_log_of_another_cluster() {
    assert_ledgers_are_not_mixed(false).await;
}

#[tokio::test]
async fn a_recovery_joins_no_state_to_the_trimmed_log_of_another_cluster() {
    assert_ledgers_are_not_mixed(true).await;
}

async fn assert_ledgers_are_not_mixed(is_trimmed: bool) {
    let flags = if is_trimmed { "--segment-size 2MiB --log-retain 2MiB" } else { "" };
    let (mut other, mut old) = (Cluster::start(1, flags).await, Cluster::start(1, flags).await);
    for (cluster, count) in [(&mut other, 5), (&mut old, 10)] {
        if is_trimmed {
            cluster.write(30, 256 << 10).await;
            cluster.nodes[0].stop().await;
            cluster.start_all().await;
            cluster.nodes[0].await_status("a trimmed log", |it| it.first_index > 5).await;
        }
        cluster.write(count, 100).await;
        cluster.nodes[0].stop().await;
    }
    let mut new = with_copy_of(&old).await;
    let dir = new.nodes[0].data_dir.clone();
    fs::remove_dir_all(dir.join("state")).unwrap();
    copy(&other.nodes[0].data_dir.join("state"), &dir.join("state")).await;
    for name in ["log/meta.a", "log/meta.b"] {
        fs::remove_file(dir.join(name)).unwrap();
    }
    make_seed(&new.nodes[0]).await;
    new.start_new("").await;
    let mut client = new.nodes[0].connect().await.kv_client().max_decoding_message_size(usize::MAX);
    let got = client.get("key/", Some(GetOptions::new().with_prefix())).await.unwrap();
    let is_all_of = |it: &Cluster| {
        got.kvs().iter().map(KeyValue::value).eq(it.acknowledged.values().map(|it| &it.1[..]))
    };
    assert!(is_all_of(&old) || is_all_of(&other), "the ledgers are mixed");
}

/// Puts another cluster's state beside a complete log of `writes` keys. That state is further on, and its
/// membership is in a bad block. Returns whether the recovered cluster serves any of its rows.
async fn serves_a_foreign_state_beside_a_log_of(writes: usize) -> bool {
    let (mut other, mut old) = (Cluster::start(1, "").await, Cluster::start(1, "").await);
    other.nodes[0].stop().await;
    other.start_all().await;
    let mut client = other.nodes[0].connect().await;
    for number in 0..40 {
        eventually("a put", async || client.put(format!("other/{number}"), "", None).await).await;
    }
    other.nodes[0].stop().await;
    old.write(writes, 100).await;
    old.nodes[0].stop().await;

    let mut new = with_copy_of(&old).await;
    let state = new.nodes[0].data_dir.join("state");
    fs::remove_dir_all(&state).unwrap();
    copy(&other.nodes[0].data_dir.join("state"), &state).await;
    let mut tables = files_with(&state, other.nodes[0].peer.as_bytes());
    tables.retain(|(path, _)| path.extension().is_some_and(|it| it == "sst"));
    assert!(!tables.is_empty());
    for (table, offset) in tables {
        flip_a_bit(&table, offset);
    }
    assert_says(&make_seed(&new.nodes[0]).await, "has tables of another cluster");
    new.start_new("").await;
    let mut client = new.nodes[0].connect().await;
    client.get("other/", Some(GetOptions::new().with_prefix())).await.unwrap().count() > 0
}

#[tokio::test]
async fn a_recovery_takes_no_state_with_a_row_that_its_log_contradicts() {
    assert!(!Box::pin(serves_a_foreign_state_beside_a_log_of(20)).await);
}

/// The log has no committed entry at the revision of any row, so only the tables' labels can tell.
#[tokio::test]
async fn a_recovery_takes_no_foreign_state_whose_rows_are_all_beyond_its_log() {
    let is_served = Box::pin(serves_a_foreign_state_beside_a_log_of(0)).await;
    assert!(!is_served, "it serves another cluster's rows");
}

/// Reading a directory fails, as reading a bad sector does.
#[tokio::test]
async fn a_recovery_says_how_to_get_past_a_vote_that_cannot_be_read() {
    let old = survivor().await;
    let mut new = with_copy_of(&old).await;
    let [one, other] = ["log/meta.a", "log/meta.b"].map(|it| new.nodes[0].data_dir.join(it));
    flip_a_bit(&other, 20);
    fs::remove_file(&one).unwrap();
    fs::create_dir_all(one.join("so that it is not empty")).unwrap();
    assert_says(&new.nodes[0].recover("").await.unwrap_err(), "move that file out");
    fs::remove_dir_all(one).unwrap();
    let preview = make_seed(&new.nodes[0]).await;
    assert_eq!(unserved(&mut new, &old, &preview).await, [""; 0]);
}

#[tokio::test]
async fn a_whole_log_without_its_identity_makes_up_for_a_damaged_table() {
    let mut old = Cluster::start(1, "").await;
    old.write(100, 100).await;
    old.nodes[0].stop().await;
    let mut new = with_copy_of(&old).await;
    let dir = &new.nodes[0].data_dir;
    for copy in ["log/meta.a", "log/meta.b"] {
        flip_a_bit(&dir.join(copy), 100);
    }
    let (table, offset) =
        files_with(&dir.join("state"), &old.acknowledged["key/000050"].1[40..60]).remove(0);
    flip_a_bit(&table, offset);
    let preview = make_seed(&new.nodes[0]).await;
    assert!(!preview.contains("EXCEPT"), "{preview}");
    assert_eq!(unserved(&mut new, &old, &preview).await, [""; 0]);
}

const LOST: &str = "key/000150";

/// Machines of which the first is a seed that has [`LOST`] in a missing span.
async fn seeded_with_a_missing_span() -> Cluster {
    let old = survivor().await;
    let new = with_copy_of(&old).await;
    let state = new.nodes[0].data_dir.join("state");
    let is_table = |(path, _): &(PathBuf, u64)| path.extension().is_some_and(|it| it == "sst");
    let (table, offset) =
        files_with(&state, &old.acknowledged[LOST].1[40..60]).into_iter().find(is_table).unwrap();
    flip_a_bit(&table, offset);
    assert_says(&make_seed(&new.nodes[0]).await, "release-spans");
    new
}

/// That release made the same seed, but left its cluster's version as it was.
#[tokio::test]
async fn the_missing_spans_of_a_seed_from_version_0_1_are_refused() {
    let mut new = seeded_with_a_missing_span().await;
    let node = &new.nodes[0];
    let config = tidemark_log::Config::new(node.data_dir.join("log"), node.runtime_dir());
    let found = Log::examine(Arc::new(RealDisk), config).unwrap();
    let mut identity = Identity::decode(&found.meta.host).unwrap();
    identity.seed.as_mut().unwrap().version = ClusterVersion::OLDEST;
    let meta = Meta { host: identity.encode(), ..found.meta.clone() };
    found.open(meta).unwrap().close().unwrap();

    new.start_new("").await;
    let refusal = new.nodes[1].connect().await.get(LOST, None).await.unwrap_err();
    assert_says(&refusal.to_string(), "a rescue could not read");
}

#[tokio::test]
async fn nothing_is_read_or_sold_in_a_missing_span_until_the_operator_releases_it() {
    let mut new = seeded_with_a_missing_span().await;
    new.start_new("").await;
    new.nodes[1].stop().await;
    new.start_all().await;
    for node in &new.nodes {
        let mut client = node.connect().await;
        let is_free = Compare::version(LOST, CompareOp::Equal, 0);
        let claim = Txn::new().when([is_free]).and_then([TxnOp::put(LOST, "bob", None)]);
        let count = GetOptions::new().with_prefix().with_count_only().with_serializable();
        let with_keys = LeaseTimeToLiveOptions::new().with_keys();
        for refusal in [
            client.txn(claim).await.unwrap_err(),
            client.get(LOST, None).await.unwrap_err(),
            client.get("key/", Some(count)).await.unwrap_err(),
            client.delete(LOST, None).await.unwrap_err(),
            client.lease_time_to_live(1, Some(with_keys)).await.unwrap_err(),
        ] {
            assert_says(&refusal.to_string(), "a rescue could not read");
        }
        let watched = client.watch(LOST, None).await.unwrap().message().await.unwrap_err();
        assert_says(&watched.to_string(), "a rescue could not read");
        // Go's client notices a refused watcher, and would not resume the others of a stream that has ended.
        let mut shared = watch(&like_go(node), &[LOST, "key/000001"], 0).await;
        assert_says(&next(&mut shared).await.unwrap().cancel_reason, "a rescue could not read");
        assert!(!next(&mut shared).await.unwrap().canceled);
        assert_eq!(client.get("key/000001", None).await.unwrap().count(), 1);
        assert_says(&node.status().await.warnings.concat(), "1 missing spans");
    }
    let listed = tidemark(&format!("release-spans --endpoints {}", new.endpoints())).await;
    assert_says(&listed.unwrap_err(), "key/0001");

    let mut client = new.nodes[2].connect().await;
    client.put(LOST, "ada", None).await.unwrap();
    // This is how the runbook deletes a key there.
    let lease = client.lease_grant(600, None).await.unwrap().id();
    client.put("key/000151", "", Some(PutOptions::new().with_lease(lease))).await.unwrap();
    client.lease_revoke(lease).await.unwrap();
    release_spans(&new).await;
    assert_eq!(client.get("key/000151", None).await.unwrap().count(), 0);
    assert_eq!(client.get(LOST, None).await.unwrap().kvs()[0].value(), b"ada");
}

#[tokio::test]
async fn a_cluster_that_refuses_all_keys_still_gives_a_backup() {
    let mut new = with_copy_of(&survivor().await).await;
    for (path, _) in contents(&new.nodes[0].data_dir.join("state")) {
        if path.to_str().unwrap().contains("MANIFEST") {
            fs::remove_file(path).unwrap();
        }
    }
    assert_says(&make_seed(&new.nodes[0]).await, "from the first key through the last key");
    new.start_new("").await;
    back_up(&new, &new.dir.path().join("backup")).await.unwrap();
}
