//! A machine remembers its cluster and its volume outside that volume.

use std::fs;
use std::path::Path;
use std::process::Command;

use crate::cluster::Cluster;
use crate::members::{add_member, await_voters};
use crate::node::Node;
use crate::program::{TIDEMARK, assert_says, command, eventually, init, note_not_run, run};
use crate::sales::{assert_serves_nothing, owner, sell};

/// Waits until the node's machine has recorded something with these words.
async fn await_record(node: &Node, words: &str) {
    eventually("the record", async || {
        let files = fs::read_dir(node.runtime_dir()).unwrap().flatten();
        let mut records = files.flat_map(|it| fs::read_to_string(it.path()));
        records.any(|it| it.contains(words)).then_some(()).ok_or("none")
    })
    .await;
}

/// Starts it with a lasting folder of its own.
fn start(node: &mut Node, mut command: Command) {
    command.env("CACHE_DIRECTORY", node.data_dir.with_extension("machine"));
    node.start_with(command);
}

/// Copying onto the files that are there keeps their inodes, as the rollback of a volume does.
#[tokio::test]
async fn a_founder_that_boots_first_on_its_first_snapshot_sells_nothing_again() {
    let mut cluster = Cluster::start(1, "").await;
    let dir = cluster.nodes[0].data_dir.clone();
    let shell = async |script| run(command("sh", "-ec").arg(script).env("DIR", &dir), "").await;
    cluster.nodes[0].kill();
    shell(r#"cp -r "$DIR" "$DIR.copy""#).await.unwrap();
    start(&mut cluster.nodes[0], Command::new(TIDEMARK));
    for voters in 2..=5 {
        add_member(&mut cluster, "").await;
        cluster.start_all().await;
        await_voters(&cluster, voters).await;
    }
    sell(&cluster.nodes[0], "seat", "ada").await;

    cluster.nodes.iter_mut().for_each(Node::kill);
    shell(r#"rm -r "$DIR/state"; cp -r "$DIR.copy/." "$DIR""#).await.unwrap();
    for _ in 0..2 {
        let founder = &mut cluster.nodes[0];
        founder.kill();
        fs::remove_dir_all(founder.runtime_dir()).unwrap();
        start(founder, Command::new(TIDEMARK));
        founder.await_reason("has since been in a cluster with n2").await;
        assert_serves_nothing(founder).await;
    }
    cluster.start_all().await;
    cluster.nodes[0].await_status("ready", |it| it.ready).await;
    assert_eq!(owner(&cluster.nodes[0], "seat").await.unwrap().0, "ada");
}

/// Runs `program` with `source` bound onto `dir`, in a mount namespace of its own, as a container does.
fn with_bind_mount(source: &Path, dir: &Path, program: &str) -> Command {
    let mut command = Command::new("unshare");
    command.args(["--map-root-user", "--mount", "sh", "-ec"]);
    command.arg(r#"mount --bind "$0" "$1"; shift; exec "$@""#).args([source, dir]).arg(program);
    command
}

#[tokio::test]
async fn init_refuses_an_empty_folder_from_elsewhere_but_not_an_emptied_volume() {
    let mut cluster = Cluster::plan(1, "127.0.0.1", "");
    let node = &mut cluster.nodes[0];
    let dir = node.data_dir.clone();
    let [volume, stand_in] = ["volume", "stand-in"].map(|it| dir.with_extension(it));
    for folder in [&dir, &volume, &stand_in] {
        fs::create_dir(folder).unwrap();
    }
    if !with_bind_mount(&volume, &dir, "true").status().is_ok_and(|it| it.success()) {
        return note_not_run("init on a folder from elsewhere, which needs a mount namespace");
    }
    let boot_and_init = async |node: &mut Node, source: &Path| {
        start(node, with_bind_mount(source, &dir, TIDEMARK));
        let outcome = init(&node.client, "").await;
        if outcome.is_ok() {
            await_record(node, &source.file_name().unwrap().to_string_lossy()).await;
        }
        node.stop().await;
        fs::remove_dir_all(node.runtime_dir()).unwrap();
        outcome
    };
    boot_and_init(node, &volume).await.unwrap();
    assert_says(&boot_and_init(node, &stand_in).await.unwrap_err(), "not mounted");
    assert_says(&node.messages(), "was on another volume");

    fs::remove_dir_all(&volume).unwrap();
    fs::create_dir(&volume).unwrap();
    boot_and_init(node, &volume).await.unwrap();

    fs::remove_dir_all(dir.with_extension("machine")).unwrap();
    boot_and_init(node, &stand_in).await.unwrap();
}
