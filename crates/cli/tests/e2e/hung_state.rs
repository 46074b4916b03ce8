//! A read of the state that never returns. The fault runner hangs whole disks, under load.

use std::fs;

use rustix::fs::{CWD, FileType, Mode, mknodat};

use crate::cluster::Cluster;
use crate::program::{assert_says, etcdctl, eventually};

#[tokio::test]
async fn a_call_whose_read_hangs_is_told_why_and_the_node_goes_on_with_what_it_can_do() {
    let mut cluster = Cluster::start(1, "--election-timeout 100ms --scrub-rate 0").await;
    cluster.write(3, 1000).await;
    cluster.nodes[0].stop().await;
    cluster.start_all().await;

    // Opening a named pipe waits for a writer, and none comes.
    let list = |dir| fs::read_dir(dir).into_iter().flatten().map(|entry| entry.unwrap().path());
    for file in list(cluster.nodes[0].data_dir.join("state")).flat_map(list) {
        if file.extension().is_some_and(|extension| extension == "values") {
            fs::remove_file(&file).unwrap();
            mknodat(CWD, &file, FileType::Fifo, Mode::RUSR, 0).unwrap();
        }
    }
    let node = &cluster.nodes[0];
    let refusal = node.connect().await.get("key/000000", None).await.unwrap_err();
    assert_says(&refusal.to_string(), "the state has stalled");
    let (code, why) = node.get("/readyz").await.unwrap();
    assert_eq!(code, 503);
    assert_says(&why, "a read of it hangs");
    eventually("a put", async || etcdctl(&node.client, "put other x").await).await;
}
