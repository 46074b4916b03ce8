//! What an archive knows keeps `init` and `restore` from undoing it unnoticed.

use std::fs;

use super::{Place, last_write};
use crate::cluster::Cluster;
use crate::program::{assert_says, etcdctl, init};

#[tokio::test]
async fn init_makes_no_empty_cluster_beside_the_archive_of_another() {
    let dir = tempfile::tempdir().unwrap();
    let place = Place::in_directory(dir.path());
    let mut old = place.start_cluster(1, "").await;
    old.write(3, 10).await;
    place.await_revision(last_write(&old)).await;
    old.nodes[0].kill();

    let mut new = Cluster::plan(1, "127.0.0.1", &format!("--archive {}", place.url));
    new.nodes[0].start();
    assert_says(&init(&new.endpoints(), "").await.unwrap_err(), "its archive has the writes");
    assert_eq!(new.nodes[0].status().await.cluster_id, 0);

    let mut restored = Cluster::plan(1, "127.0.0.1", &format!("--archive {}", place.url));
    place.restore(&restored.nodes[0], "").await.unwrap();
    restored.start_new("").await;

    fs::remove_dir_all(&place.url).unwrap();
    new.start_new("").await;
}

#[tokio::test]
async fn a_restore_undoes_neither_auth_enable_nor_roots_new_password_without_consent() {
    let dir = tempfile::tempdir().unwrap();
    let place = Place::in_directory(dir.path());
    let old = place.start_cluster(1, "").await;
    let at = old.endpoints();
    let mark = async |login: &str| {
        let reply = etcdctl(&at, &format!("{login} put key x -w json")).await.unwrap();
        let reply: serde_json::Value = serde_json::from_str(&reply).unwrap();
        let revision = reply["header"]["revision"].as_u64().unwrap();
        place.await_revision(revision).await;
        format!("--until {revision}")
    };
    let restore = async |flags: &str| {
        let new = Cluster::plan(1, "127.0.0.1", "");
        let outcome = place.restore(&new.nodes[0], flags).await;
        if let Err(refusal) = &outcome {
            assert_says(refusal, "--earlier-logins");
            place.restore(&new.nodes[0], &format!("{flags} --earlier-logins")).await.unwrap();
        }
        outcome.is_ok()
    };
    let open = mark("").await;
    for step in ["user add root:first", "user grant-role root root"] {
        etcdctl(&at, step).await.unwrap();
    }
    mark("").await;
    assert!(restore(&open).await, "users are still off");

    etcdctl(&at, "auth enable").await.unwrap();
    let closed = mark("--user root:first").await;
    etcdctl(&at, "--user root:first user add ada:secret").await.unwrap();
    mark("--user root:first").await;
    assert!(!restore(&open).await);
    assert!(restore(&closed).await, "the quarantine covers other users");

    let mut change = crate::program::etcdctl_command(
        &at,
        "--user root:first user passwd root --interactive=false",
    );
    crate::program::run(&mut change, "second\n").await.unwrap();
    mark("--user root:second").await;
    assert!(!restore(&closed).await);
}
