//! What an operator hears about a runtime directory that cannot do its job.

use crate::cluster::Cluster;
use crate::program::tidemark;

#[tokio::test]
async fn a_node_that_waits_says_that_its_runtime_directory_was_emptied() {
    let mut cluster = Cluster::start(3, "").await;
    cluster.nodes[2].kill();
    let node = &mut cluster.nodes[1];
    node.stop().await;
    std::fs::remove_dir_all(node.runtime_dir()).unwrap();
    node.start();
    let words = "runtime directory was emptied";
    node.await_message(words).await;
    node.await_status(words, |it| it.waiting.iter().any(|why| why.contains(words))).await;
}

#[tokio::test]
async fn recover_refuses_a_runtime_directory_that_is_not_in_memory() {
    let dir = tempfile::tempdir().unwrap();
    let command = format!("recover {} --runtime-dir /proc/run", dir.path().display());
    let refusal = tidemark(&command).await.unwrap_err();
    assert!(refusal.contains("--runtime-dir /proc/run is not in memory"), "{refusal}");
}
