//! Two commands never write one directory at once.

use std::fs;

use tidemark_server::DirectoryLock;

use crate::backup::{assert_restores, back_up};
use crate::cluster::Cluster;
use crate::program::{assert_says, tidemark};

const IN_USE: &str = "in use by another process";

/// The test's lock stands for a first run that is verifying, and so has no state open.
#[tokio::test]
async fn a_backup_leaves_the_directory_of_another_run_alone() {
    let mut cluster = Cluster::start(1, "").await;
    cluster.write(5, 1000).await;
    let backup = cluster.dir.path().join("monday");
    let line = format!("backup --resume --endpoints {} {}", cluster.endpoints(), backup.display());
    let partial = backup.with_extension("partial");
    let first_run = DirectoryLock::take(&partial).unwrap();
    assert_says(&tidemark(&line).await.unwrap_err(), IN_USE);
    assert_eq!(fs::read_dir(&partial).unwrap().count(), 0);

    drop(first_run);
    tidemark(&line).await.unwrap();
    assert_restores(&backup, &cluster).await;
}

#[tokio::test]
async fn no_command_writes_a_data_directory_that_another_holds_even_if_it_has_no_log() {
    let old = Cluster::start(1, "").await;
    let backup = old.dir.path().join("backup");
    back_up(&old, &backup).await.unwrap();
    assert!(DirectoryLock::take(&old.nodes[0].data_dir).is_err(), "a node holds its directory");

    let new = Cluster::plan(1, "127.0.0.1", "");
    let node = &new.nodes[0];
    let _other_command = DirectoryLock::take(&node.data_dir).unwrap();
    let dev = format!("dev --base-port {} --data-dir {}", new.ports.base, node.data_dir.display());
    assert_says(&node.restore(&backup).await.unwrap_err(), IN_USE);
    assert_says(&tidemark(&node.arguments()).await.unwrap_err(), IN_USE);
    assert_says(&tidemark(&dev).await.unwrap_err(), IN_USE);
    for flag in ["", "--accept-loss", "--rejoin", "--adopt"] {
        assert_says(&node.recover(flag).await.unwrap_err(), IN_USE);
    }
    assert_eq!(fs::read_dir(&node.data_dir).unwrap().count(), 0);
}
