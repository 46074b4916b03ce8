//! `tidemark vouch`, for nodes that are running.

use std::fs;

use crate::cluster::Cluster;
use crate::node::Node;
use crate::program::{assert_says, tidemark};
use crate::sales::try_to_sell;

/// Two of three nodes are up.
async fn bare_majority() -> Cluster {
    let mut cluster = Cluster::start(3, "").await;
    cluster.nodes[2].kill();
    cluster.write(5, 100).await;
    cluster
}

fn reboot(node: &mut Node) {
    node.kill();
    fs::remove_dir_all(node.spec.runtime_dir.as_ref().unwrap()).unwrap();
    node.start();
}

/// The arguments of the command that the node's status asks for.
async fn advised_command(node: &Node) -> String {
    let why = node.await_reason("For this node").await.waiting.unwrap();
    why.split_once("For this node: `tidemark ").unwrap().1.split('`').next().unwrap().to_owned()
}

#[tokio::test]
async fn the_advised_command_confirms_that_process_and_no_later_one() {
    let mut cluster = bare_majority().await;
    reboot(&mut cluster.nodes[1]);
    let command = advised_command(&cluster.nodes[1]).await;
    let listed = tidemark(&format!("vouch --endpoints {}", cluster.endpoints())).await.unwrap_err();
    assert_says(&listed, &command[command.find("--process").unwrap()..]);
    assert!(try_to_sell(&cluster.nodes[0], "slot", "ada").await.is_none());
    // The request must not queue behind the writes that wait for it.
    let (client, mut waiting) = (cluster.nodes[1].connect().await, tokio::task::JoinSet::new());
    for _ in 0..2000 {
        let mut client = client.kv_client();
        waiting.spawn(async move { client.put("waiting", "x", None).await });
    }
    assert!(try_to_sell(&cluster.nodes[1], "slot", "ada").await.is_none());
    for _ in 0..2 {
        assert_says(&tidemark(&command).await.unwrap(), "n2 counts in full");
    }
    cluster.write(5, 100).await;
    cluster.assert_nothing_is_lost().await;

    reboot(&mut cluster.nodes[1]);
    assert_ne!(advised_command(&cluster.nodes[1]).await, command);
    assert_says(&tidemark(&command).await.unwrap_err(), "nothing has been changed");
    assert!(cluster.nodes[1].status().await.unconfirmed);
}

#[tokio::test]
async fn a_disk_that_another_runtime_directory_has_confirmed_waits_or_needs_one_more_voter() {
    let mut cluster = bare_majority().await;
    let node = &mut cluster.nodes[1];
    node.kill();
    node.spec.runtime_dir.as_mut().unwrap().push("another-machine");
    node.start();
    assert_says(&tidemark(&advised_command(node).await).await.unwrap(), "n2 will count in full in");
    node.await_reason("has been vouched for already").await;
    assert!(try_to_sell(&cluster.nodes[0], "slot", "ada").await.is_none());
    cluster.start_all().await;
    cluster.assert_nothing_is_lost().await;
}
