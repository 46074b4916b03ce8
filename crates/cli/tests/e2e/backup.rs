//! Backup from a live cluster, and restore into a new one.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use futures_util::future::join_all;

use crate::cluster::Cluster;
use crate::formats::write_log;
use crate::last_copy::files_with;
use crate::node::Node;
use crate::program::{TIDEMARK, assert_says, command, eventually, run, tidemark};
use crate::tools::{contents, flip_a_bit};

pub async fn back_up(cluster: &Cluster, to: &Path) -> Result<String, String> {
    tidemark(&format!("backup --endpoints {} {}", cluster.endpoints(), to.display())).await
}

#[tokio::test]
async fn a_restored_cluster_has_the_data_a_new_identity_and_only_new_revisions() {
    let mut old = Cluster::start(3, "").await;
    old.write(60, 50_000).await;
    let backup = old.dir.path().join("backup");
    back_up(&old, &backup).await.unwrap();
    let backed_up = old.acknowledged.clone();
    old.write(30, 10).await;
    let highest = old.acknowledged.values().next_back().unwrap().0;
    assert_says(&back_up(&old, &backup).await.unwrap_err(), "exists");
    tidemark(&format!("verify {}", backup.display())).await.unwrap();

    let mut new = Cluster::plan(3, "127.0.0.1", "");
    new.nodes[0].restore(&backup).await.unwrap();
    assert_says(&new.nodes[0].restore(&backup).await.unwrap_err(), "not empty");
    new.start_new("").await;
    new.acknowledged = backed_up;
    new.assert_nothing_is_lost().await;
    assert_eq!(new.nodes[2].connect().await.get("key/000060", None).await.unwrap().count(), 0);
    assert_ne!(new.nodes[1].status().await.cluster_id, old.nodes[1].status().await.cluster_id);
    let first_lost = old.acknowledged["key/000060"].0.cast_unsigned();
    let loss = new.nodes[1].status().await.possible_loss.unwrap();
    assert!(loss.first_index <= first_lost && highest.cast_unsigned() <= loss.last_index);
    new.write(3, 10).await;
    assert!(new.acknowledged["key/000060"].0 > highest, "a revision was used again");

    new.nodes[0].kill();
    new.write(3, 10).await;
    new.assert_nothing_is_lost().await;
}

/// Takes a backup with these flags, and returns how many bytes the node sent.
pub async fn bytes_sent(cluster: &Cluster, to: &Path, flags: &str) -> usize {
    let said = back_up(cluster, Path::new(&format!("{} {flags}", to.display()))).await.unwrap();
    said.split_once("The node sent ").unwrap().1.split(' ').next().unwrap().parse().unwrap()
}

pub async fn assert_restores(backup: &Path, old: &Cluster) {
    let mut new = Cluster::plan(1, "127.0.0.1", "");
    new.nodes[0].restore(backup).await.unwrap();
    new.start_new("").await;
    new.acknowledged = old.acknowledged.clone();
    new.assert_nothing_is_lost().await;
}

#[tokio::test]
async fn a_backup_copies_only_what_its_base_lacks_and_then_does_without_it() {
    let mut cluster = Cluster::start(3, "").await;
    let [first, second, third] = ["1", "2", "3"].map(|name| cluster.dir.path().join(name));
    cluster.write(100, 50_000).await;
    back_up(&cluster, &first).await.unwrap();
    cluster.write(10, 50_000).await;
    let sent = bytes_sent(&cluster, &second, &format!("--base {}", first.display())).await;
    assert!((500_000..1_000_000).contains(&sent), "{sent} bytes were sent");
    fs::remove_dir_all(&first).unwrap();
    assert_restores(&second, &cluster).await;

    let (file, _) = contents(&second).into_iter().max_by_key(|(_, it)| it.len()).unwrap();
    flip_a_bit(&file, 1000);
    let flags = format!("{} --base {}", third.display(), second.display());
    assert_says(&back_up(&cluster, Path::new(&flags)).await.unwrap_err(), "may be damaged");
    assert!(!third.exists());
}

#[tokio::test]
async fn a_backup_whose_node_is_killed_resumes_with_the_files_that_it_has() {
    let mut cluster = Cluster::start(1, "--background-rate 4MiB").await;
    cluster.write(40, 500_000).await;
    let backup = cluster.dir.path().join("backup");
    let partial = backup.with_extension("partial");
    let line = format!("backup --endpoints {} --resume {}", cluster.endpoints(), backup.display());
    let kill = async {
        // The list of the values that have arrived is saved after each file.
        let mirrors = || fs::read_dir(partial.join("incoming")).into_iter().flatten().flatten();
        let has_a_file = || mirrors().any(|it| it.path().join("VALUES").exists());
        eventually("a file", async || has_a_file().then_some(()).ok_or(())).await;
        cluster.nodes[0].kill();
    };
    tokio::join!(tidemark(&line), kill).0.unwrap_err();
    assert!(!backup.exists());
    tidemark(&format!("verify {}", partial.display())).await.unwrap_err();

    cluster.start_all().await;
    let sent = bytes_sent(&cluster, &backup, "--resume").await;
    let total: usize = contents(&backup).into_iter().map(|(_, bytes)| bytes.len()).sum();
    assert!(sent + 1_000_000 < total, "{sent} of {total} bytes were sent");
    assert!(!partial.exists());
    assert_restores(&backup, &cluster).await;
}

/// Short values leave the blob list at the same length, though it is for another index each time.
#[tokio::test]
async fn a_backup_of_short_values_restores_whatever_its_base() {
    let mut cluster = Cluster::start(1, "").await;
    let [first, second] = ["1", "2"].map(|name| cluster.dir.path().join(name));
    cluster.write(10, 10).await;
    back_up(&cluster, &first).await.unwrap();
    cluster.write(10, 10).await;
    bytes_sent(&cluster, &second, &format!("--base {}", first.display())).await;
    assert_restores(&second, &cluster).await;
}

/// The new term's first entry is all that has changed.
#[tokio::test]
async fn a_backup_restores_if_its_base_is_from_before_a_restart_of_the_leader() {
    let mut cluster = Cluster::start(1, "").await;
    let [first, second] = ["1", "2"].map(|name| cluster.dir.path().join(name));
    cluster.write(10, 50_000).await;
    back_up(&cluster, &first).await.unwrap();
    cluster.nodes[0].stop().await;
    cluster.start_all().await;
    bytes_sent(&cluster, &second, &format!("--base {}", first.display())).await;
    assert_restores(&second, &cluster).await;
}

#[tokio::test]
async fn a_backup_that_was_interrupted_before_its_last_step_restores_once_it_is_resumed() {
    let mut cluster = Cluster::start(1, "").await;
    let backup = cluster.dir.path().join("backup");
    cluster.write(10, 10).await;
    back_up(&cluster, &backup.with_extension("partial")).await.unwrap();
    cluster.write(10, 10).await;
    bytes_sent(&cluster, &backup, "--resume").await;
    assert_restores(&backup, &cluster).await;
}

/// A try is killed while it removes its working directory, which has an empty database of its own.
#[tokio::test]
async fn a_backup_resumes_in_a_directory_that_was_half_removed() {
    let mut cluster = Cluster::start(1, "").await;
    let backup = cluster.dir.path().join("backup");
    let partial = backup.with_extension("partial");
    cluster.write(10, 10).await;
    let config = tidemark_store::StoreConfig::default();
    drop(tidemark_store::Store::open(&partial, config, std::sync::Arc::new(|_| true)).unwrap());
    for (path, _) in contents(&partial) {
        if path.file_name().unwrap().as_encoded_bytes().starts_with(b"MANIFEST") {
            fs::remove_file(path).unwrap();
        }
    }
    bytes_sent(&cluster, &backup, "--resume").await;
    assert!(!partial.exists());
    assert_restores(&backup, &cluster).await;
}

/// Every blob list has the same CRC, since it ends with its own.
#[tokio::test]
async fn verify_opens_a_backup_and_changes_nothing() {
    let mut cluster = Cluster::start(1, "").await;
    let [first, second] = ["1", "2"].map(|name| cluster.dir.path().join(name));
    for backup in [&first, &second] {
        cluster.write(10, 10).await;
        back_up(&cluster, backup).await.unwrap();
    }
    let (before, verify) = (contents(&second), format!("verify {}", second.display()));
    let listed = tidemark_store::Backup::load(&second).unwrap().listing().files.len();
    assert_eq!(before.len(), listed + 1, "a backup holds its files and their listing");
    tidemark(&verify).await.unwrap();
    assert!(contents(&second) == before);

    fs::copy(first.join("VALUES"), second.join("VALUES")).unwrap();
    assert_says(&tidemark(&verify).await.unwrap_err(), "VALUES");
}

#[tokio::test]
async fn without_a_majority_a_backup_must_be_asked_for_as_local() {
    let mut cluster = Cluster::start(3, "").await;
    cluster.write(5, 10).await;
    cluster.assert_nothing_is_lost().await;
    cluster.nodes[1..].iter_mut().for_each(Node::kill);
    cluster.nodes[0].await_status("not ready", |status| !status.ready).await;
    let backup = cluster.dir.path().join("backup");
    assert_says(&back_up(&cluster, &backup).await.unwrap_err(), "--local");
    assert!(!backup.exists());
    back_up(&cluster, Path::new(&format!("{} --local", backup.display()))).await.unwrap();

    let mut new = Cluster::plan(1, "127.0.0.1", "");
    new.nodes[0].restore(&backup).await.unwrap();
    new.start_new("").await;
    new.acknowledged = cluster.acknowledged;
    new.assert_nothing_is_lost().await;
}

#[tokio::test]
async fn a_node_that_was_restarted_without_a_majority_gives_a_local_backup() {
    let mut cluster = Cluster::start(3, "").await;
    cluster.write(5, 1000).await;
    cluster.assert_nothing_is_lost().await;
    cluster.nodes[1..].iter_mut().for_each(Node::kill);
    cluster.nodes[0].stop().await;
    cluster.nodes[0].start();
    cluster.nodes[0].status().await;
    let backup = cluster.dir.path().join("backup");
    back_up(&cluster, Path::new(&format!("{} --local", backup.display()))).await.unwrap();
    assert_restores(&backup, &cluster).await;
}

/// The others may have committed that entry, and this may be its last copy.
#[tokio::test]
async fn a_local_backup_says_that_it_lacks_an_entry_that_its_node_has_logged() {
    let mut cluster = Cluster::start(3, "--segment-size 4MiB").await;
    cluster.write(5, 1000).await;
    cluster.assert_nothing_is_lost().await;
    cluster.stop_all().await;
    write_log(&cluster, |_| {}, Some((tidemark_kv::kind::EMPTY, &[])));
    cluster.nodes[0].start();
    cluster.nodes[0].status().await;
    let local = format!("{} --local", cluster.dir.path().join("backup").display());
    assert_says(&back_up(&cluster, Path::new(&local)).await.unwrap(), "Keep its disk");
}

/// The state and the status follow the log once a tick, which is long here.
#[tokio::test]
async fn a_local_backup_has_the_write_that_was_just_acknowledged() {
    let mut cluster = Cluster::start(1, "--election-timeout 5s").await;
    for round in 0..3 {
        cluster.write(1, 1000).await;
        let (revision, _) = cluster.acknowledged.values().next_back().unwrap();
        let local = format!("{} --local", cluster.dir.path().join(format!("b{round}")).display());
        let said = back_up(&cluster, Path::new(&local)).await.unwrap();
        assert_says(&said, &format!("as of revision {revision},"));
    }
}

/// Two nodes have the same state, so the backup is from the second. The first has the longer log.
#[tokio::test]
async fn a_local_backup_says_to_keep_every_disk_and_singles_out_none() {
    let mut cluster = Cluster::start(5, "--segment-size 4MiB").await;
    cluster.write(5, 1000).await;
    cluster.assert_nothing_is_lost().await;
    let leader = cluster.leader().await;
    cluster.nodes.swap(leader, 4);
    for node in &mut cluster.nodes[..2] {
        node.stop().await;
    }
    cluster.nodes[2..].iter_mut().for_each(Node::kill);
    write_log(&cluster, |_| {}, Some((tidemark_kv::kind::EMPTY, &[])));
    for node in &mut cluster.nodes[..2] {
        node.start();
        node.status().await;
    }
    let local = format!("{} --local", cluster.dir.path().join("backup").display());
    let said = back_up(&cluster, Path::new(&local)).await.unwrap();
    assert!(cluster.nodes.iter().all(|node| !said.contains(&node.client)), "{said}");
    assert_says(&said, "Wipe no member's disk");
}

/// The start ends the log at the bad record, and sets the later entries aside.
#[tokio::test]
async fn a_local_backup_says_that_it_lacks_the_entries_behind_a_bad_record() {
    let mut cluster = Cluster::start(1, "--segment-size 4MiB").await;
    cluster.write(10, 100).await;
    back_up(&cluster, &cluster.dir.path().join("nightly")).await.unwrap();
    cluster.write(10, 100).await;
    cluster.nodes[0].kill();
    let log = cluster.nodes[0].data_dir.join("log");
    // The state has the first of these. With only that one bad, the node would soon mend its log.
    for key in ["key/000005", "key/000015"] {
        for (file, offset) in files_with(&log, &cluster.acknowledged[key].1[..32]) {
            flip_a_bit(&file, offset);
        }
    }
    cluster.nodes[0].start();
    cluster.nodes[0].status().await;
    let local = format!("{} --local", cluster.dir.path().join("backup").display());
    assert_says(&back_up(&cluster, Path::new(&local)).await.unwrap(), "Keep its disk");
}

#[tokio::test]
async fn a_restore_deletes_neither_its_backup_nor_any_other_file_in_the_states_directory() {
    let mut old = Cluster::start(1, "").await;
    old.write(5, 1000).await;
    let mut new = Cluster::plan(1, "127.0.0.1", "");
    let state = new.nodes[0].data_dir.join("state");
    let (backup, notes) = (state.join("monday"), state.join("notes.txt"));
    back_up(&old, &backup).await.unwrap();
    fs::write(&notes, "the operator's").unwrap();
    let before = contents(&backup);

    new.nodes[0].restore(&backup).await.unwrap();
    new.start_new("").await;
    new.acknowledged = old.acknowledged.clone();
    new.assert_nothing_is_lost().await;
    assert!(notes.exists() && contents(&backup) == before);

    // A restore fills these directories itself, and a node empties some of them.
    for place in ["state", "state/incoming", "state/trash/monday", "state/damaged", "log/monday"] {
        let new = Cluster::plan(1, "127.0.0.1", "");
        let backup = new.nodes[0].data_dir.join(place);
        back_up(&old, &backup).await.unwrap();
        let before = contents(&backup);
        assert_says(&new.nodes[0].restore(&backup).await.unwrap_err(), "Move it");
        assert!(contents(&backup) == before, "{place}");
    }
}

/// Each has six requests under way, and the node serves five at a time.
#[tokio::test]
async fn backups_beyond_the_nodes_limit_wait_for_their_turn_and_end_no_other() {
    let mut cluster = Cluster::start(1, "--background-rate 32MiB").await;
    cluster.write(24, 1 << 20).await;
    let backups = ["1", "2", "3", "4"].map(|name| cluster.dir.path().join(name));
    for outcome in join_all(backups.iter().map(|to| back_up(&cluster, to))).await {
        outcome.unwrap();
    }
}

#[tokio::test]
async fn backups_of_a_small_node_outlast_a_client_that_fills_its_memory() {
    let mut cluster = Cluster::start(1, "--buffer-memory 64MiB --background-rate 0").await;
    cluster.write(48, 1 << 20).await;
    let client = cluster.nodes[0].connect().await;
    let read_for_ever = async |_| {
        loop {
            let _ = client.kv_client().get("key/000000", None).await;
        }
    };
    let backups = ["1", "2", "3", "4"].map(|name| cluster.dir.path().join(name));
    let outcomes = tokio::select! {
        outcomes = join_all(backups.iter().map(|to| back_up(&cluster, to))) => outcomes,
        _ = join_all((0..32).map(read_for_ever)) => unreachable!(),
    };
    for outcome in outcomes {
        outcome.unwrap();
    }
}

#[tokio::test]
async fn a_damaged_backup_is_not_restored() {
    let mut old = Cluster::start(1, "").await;
    old.write(10, 50_000).await;
    let backup = old.dir.path().join("backup");
    back_up(&old, &backup).await.unwrap();
    let new = Cluster::plan(1, "127.0.0.1", "");
    for (path, bytes) in contents(&backup).iter().filter(|(_, bytes)| !bytes.is_empty()) {
        flip_a_bit(path, bytes.len() as u64 / 2);
        tidemark(&format!("verify {}", backup.display())).await.expect_err(path.to_str().unwrap());
        new.nodes[0].restore(&backup).await.expect_err(path.to_str().unwrap());
        flip_a_bit(path, bytes.len() as u64 / 2);
    }
    new.nodes[0].restore(&backup).await.unwrap();
}

/// A file of the backup is a pipe that nobody writes to, so the restore hangs there and is killed.
#[tokio::test]
async fn an_interrupted_restore_serves_nothing_and_carries_on_when_it_is_run_again() {
    let mut old = Cluster::start(1, "").await;
    old.write(10, 50_000).await;
    let backup = old.dir.path().join("backup");
    back_up(&old, &backup).await.unwrap();
    let (file, bytes) = contents(&backup).into_iter().max_by_key(|(_, it)| it.len()).unwrap();
    fs::remove_file(&file).unwrap();
    run(&mut command("mkfifo", file.to_str().unwrap()), "").await.unwrap();

    let mut new = Cluster::plan(3, "127.0.0.1", "");
    let incoming = new.nodes[0].data_dir.join("state/incoming");
    let mut restore = command(TIDEMARK, &new.nodes[0].restore_arguments(&backup)).spawn().unwrap();
    tokio::select! {
        ended = restore.wait() => panic!("the restore did not hang: {ended:?}"),
        () = eventually("a start", async || incoming.exists().then_some(()).ok_or(())) => {}
    }
    // This waits for its end. Until then it holds the directory's lock, and a node would say that instead.
    restore.kill().await.unwrap();
    new.nodes.iter_mut().for_each(Node::start);
    tokio::time::sleep(std::time::Duration::from_secs(3)).await;
    for node in &new.nodes[1..] {
        assert!(!node.status().await.ready, "{} serves an empty ledger", node.name);
    }
    crate::program::assert_init_gives_up(&new.nodes[1].client, 2, "n1").await;
    assert!(!new.nodes[0].exit().await.success());
    assert_says(&new.nodes[0].messages(), "run `tidemark restore` again");

    fs::remove_file(&file).unwrap();
    fs::write(&file, bytes).unwrap();
    new.nodes[0].restore(&backup).await.unwrap();
    new.start_new("").await;
    new.acknowledged = old.acknowledged;
    new.assert_nothing_is_lost().await;
}

#[track_caller]
fn assert_private(path: &Path) {
    // A running node deletes files of its own.
    let Ok(metadata) = fs::metadata(path) else { return };
    let mode = metadata.permissions().mode() & 0o777;
    assert_eq!(mode & 0o077, 0, "{} has mode {mode:o}", path.display());
    for entry in fs::read_dir(path).into_iter().flatten() {
        assert_private(&entry.unwrap().path());
    }
}

#[tokio::test]
async fn only_the_owner_can_read_data_backups_and_restored_data() {
    let mut cluster = Cluster::start(1, "").await;
    cluster.write(10, 1 << 20).await;
    let backup = cluster.dir.path().join("backup");
    back_up(&cluster, &backup).await.unwrap();
    let restored = Cluster::plan(1, "127.0.0.1", "");
    restored.nodes[0].restore(&backup).await.unwrap();
    let data_dir = cluster.nodes[0].data_dir.clone();
    for dir in [&data_dir, &cluster.nodes[0].runtime_dir(), &backup, &restored.nodes[0].data_dir] {
        assert!(dir.exists());
        assert_private(dir);
    }

    // An earlier release left its directories open to all.
    cluster.nodes[0].stop().await;
    for dir in ["log", "state"] {
        fs::set_permissions(data_dir.join(dir), fs::Permissions::from_mode(0o755)).unwrap();
    }
    cluster.start_all().await;
    assert_private(&data_dir);
}

#[tokio::test]
async fn no_command_takes_a_rehearsal_among_its_endpoints_for_the_cluster() {
    let mut production = Cluster::start(3, "").await;
    let [monday, tuesday] = ["1", "2"].map(|name| production.dir.path().join(name));
    back_up(&production, &monday).await.unwrap();
    production.write(3, 10).await;
    let mut rehearsal = Cluster::plan(1, "127.0.0.1", "");
    rehearsal.nodes[0].restore(&monday).await.unwrap();
    rehearsal.nodes[0].start();
    rehearsal.nodes[0].await_status("a seed", |it| it.seed).await;
    let both = format!("--endpoints {},{}", production.endpoints(), rehearsal.endpoints());
    let assert_refused = async |command: &str| {
        let refusal = tidemark(&format!("{command} {both}")).await.unwrap_err();
        assert_says(&refusal, "do not all belong to one cluster");
        refusal
    };
    let backup = format!("backup {}", tuesday.display());
    let local = format!("{backup} --local");
    assert_refused(&local).await;
    rehearsal.start_new("--from-seed").await;
    for command in [&*backup, &local, "upgrade finish", "vouch"] {
        assert_refused(command).await;
    }
    assert!(!tuesday.exists());

    production.nodes[..2].iter_mut().for_each(Node::kill);
    production.nodes[2].await_status("no leader", |it| it.leader.is_none()).await;
    assert_says(&assert_refused("status").await, "n3 has the longest log");
}

#[tokio::test]
async fn rows_that_are_known_to_differ_are_mentioned_and_keep_no_restore_out_after_a_rejoin() {
    let mut cluster = Cluster::start(1, "").await;
    cluster.write(3, 10).await;
    let backup = cluster.dir.path().join("backup");
    back_up(&cluster, &backup).await.unwrap();
    let node = &mut cluster.nodes[0];
    node.stop().await;
    fs::write(node.data_dir.join("state/DIFFERENCES"), "a key\t6b61\t6b61\n").unwrap();
    assert_says(
        &tidemark(&format!("verify {}", node.data_dir.display())).await.unwrap_err(),
        "differ",
    );
    assert_says(&node.recover("").await.unwrap(), "ROWS DIFFER");
    node.recover("--rejoin").await.unwrap();
    node.restore(&backup).await.unwrap();
    cluster.start_new("--from-seed").await;
    cluster.assert_nothing_is_lost().await;
}

/// The node does not answer, so the backup cannot end by itself.
#[tokio::test]
async fn a_backup_that_is_told_to_stop_leaves_no_files() {
    let dir = tempfile::tempdir().unwrap();
    for signal in ["TERM", "INT"] {
        let node = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let line = format!(
            "backup --endpoints {} {}/new",
            node.local_addr().unwrap(),
            dir.path().display()
        );
        let mut backup = command(TIDEMARK, &line).spawn().unwrap();
        let _call = node.accept().await.unwrap();
        run(&mut command("kill", &format!("-{signal} {}", backup.id().unwrap())), "")
            .await
            .unwrap();
        assert!(!backup.wait().await.unwrap().success());
        assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 0, "{signal}");
    }
}
