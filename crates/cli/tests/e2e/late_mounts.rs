//! A volume that takes the place of a node's directory. A rename stands for the mount, since that needs no root.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use rustix::fs::{CWD, RenameFlags, renameat_with};
use tidemark_offline::{Recovery, rejoin};
use tidemark_server::NodeDirs;

use crate::cluster::Cluster;

fn swap(one: &Path, other: &Path) {
    renameat_with(CWD, one, CWD, other, RenameFlags::EXCHANGE).unwrap();
}

fn contents(dir: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = fs::read_dir(dir).unwrap().map(|it| it.unwrap().path());
    let of = |path: PathBuf| {
        if path.is_dir() {
            contents(&path)
        } else {
            [(path.clone(), fs::read(path).unwrap())].into()
        }
    };
    paths.flat_map(of).collect()
}

#[tokio::test]
async fn a_node_that_began_on_its_empty_mount_point_goes_on_with_its_volume() {
    let mut cluster = Cluster::start(1, "").await;
    cluster.write(20, 100).await;
    let node = &mut cluster.nodes[0];
    node.stop().await;
    let volume = node.data_dir.with_extension("volume");
    fs::rename(&node.data_dir, &volume).unwrap();
    node.start();
    node.await_status("the empty node answers", |it| it.cluster_id == 0).await;
    swap(&node.data_dir, &volume);
    node.await_message("was mounted, unmounted or replaced").await;
    cluster.leader().await;
    cluster.assert_nothing_is_lost().await;
    let messages = cluster.nodes[0].messages();
    assert!(!messages.contains("/proc/self"), "{messages}");
}

#[tokio::test]
async fn a_restore_that_is_run_again_refuses_the_volumes_that_have_been_mounted_since() {
    let mut cluster = Cluster::start(1, "").await;
    let backup = cluster.dir.path().join("backup");
    crate::backup::back_up(&cluster, &backup).await.unwrap();
    cluster.write(20, 100).await;
    let node = &mut cluster.nodes[0];
    node.stop().await;
    // The first run has left this in the data directory, and all else under the mount points.
    fs::write(node.data_dir.join("RESTORING"), "").unwrap();
    let before = contents(&node.data_dir);
    let refusal = node.restore(&backup).await.unwrap_err();
    assert!(refusal.contains("has not put there"), "{refusal}");
    assert!(contents(&node.data_dir) == before);
}

#[tokio::test]
async fn a_command_changes_nothing_on_a_volume_that_comes_after_its_first_look() {
    let mut cluster = Cluster::start(2, "--segment-size 2MiB").await;
    cluster.write(20, 100).await;
    for node in &mut cluster.nodes {
        node.stop().await;
    }
    let [node, other] = &cluster.nodes[..] else { unreachable!() };
    for (name, rejoins) in
        [("", false), ("log", false), ("state", false), ("log", true), ("", true)]
    {
        let (place, volume) = (node.data_dir.join(name), other.data_dir.join(name));
        let (dirs, before) = (NodeDirs::anchored(&node.data_dir), contents(&volume));
        if rejoins {
            rejoin(dirs.clone(), &node.runtime_dir(), |_| swap(&place, &volume)).unwrap();
        } else {
            let recovery = Recovery::open(dirs.clone(), &node.runtime_dir()).unwrap();
            let preview = recovery.preview(|_| {}).unwrap();
            let consent = preview.consent_needed();
            swap(&place, &volume);
            preview.accept_loss(consent).unwrap();
        }
        assert!(dirs.check_in_place().unwrap_err().to_string().contains("run it again"));
        swap(&place, &volume);
        assert!(contents(&volume) == before, "{name:?}");
    }
}
