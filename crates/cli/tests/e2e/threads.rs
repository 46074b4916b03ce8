//! A system that refuses threads. A small library stands in for its limit, which does not bind root.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use crate::catch_up::{SHORT_LOG, trim_past};
use crate::cluster::Cluster;
use crate::node::Node;
use crate::program::{TIDEMARK, assert_says, command, eventually, run};

/// Refuses a thread while the process has as many as the file `THREADS_MAX` has bytes.
const LIBRARY: &str = r#"
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdlib.h>
#include <sys/stat.h>
int pthread_create(void *thread, void *attributes, void *body, void *argument) {
    struct stat limit, tasks;
    if (!stat(getenv("THREADS_MAX"), &limit) && !stat("/proc/self/task", &tasks) && tasks.st_nlink - 2 >= limit.st_size)
        return EAGAIN;
    return ((int (*)(void *, void *, void *, void *))dlsym(RTLD_NEXT, "pthread_create"))(thread, attributes, body, argument);
}
"#;

struct Limit {
    dir: PathBuf,
}

impl Limit {
    async fn build(dir: &Path) -> Self {
        let mut compiler = command("cc", "-shared -fPIC -x c - -ldl -o");
        run(compiler.arg(dir.join("limit.so")), LIBRARY).await.unwrap();
        Self { dir: dir.to_owned() }
    }

    fn start(&self, node: &mut Node) {
        let mut command = Command::new(TIDEMARK);
        command.env("LD_PRELOAD", self.dir.join("limit.so"));
        command.env("THREADS_MAX", self.dir.join("limit"));
        node.start_with(command);
    }

    fn set(&self, threads_max: usize) {
        fs::write(self.dir.join("limit"), vec![0; threads_max]).unwrap();
    }

    fn lift(&self) {
        fs::remove_file(self.dir.join("limit")).unwrap();
    }
}

#[tokio::test]
async fn a_node_that_is_refused_a_thread_as_it_starts_exits_with_advice() {
    let mut cluster = Cluster::start(1, "").await;
    cluster.write(3, 1000).await;
    let (limit, node) = (Limit::build(cluster.dir.path()).await, &mut cluster.nodes[0]);
    node.stop().await;
    // Every node needs more than these.
    for threads_max in 1..=20 {
        limit.set(threads_max);
        limit.start(node);
        assert_eq!(node.exit().await.code(), Some(1), "{threads_max}: {}", node.messages());
        assert_says(
            node.messages().lines().rfind(|line| line.starts_with("tidemark: ")).unwrap(),
            "thread",
        );
    }
    assert!(!node.messages().contains("panicked"), "{}", node.messages());
    cluster.start_all().await;
    cluster.assert_nothing_is_lost().await;
}

#[tokio::test]
async fn a_node_that_is_refused_threads_for_a_transfer_and_a_read_goes_on_once_it_gets_them() {
    let mut cluster = Cluster::start(3, SHORT_LOG).await;
    let (limit, behind) = (Limit::build(cluster.dir.path()).await, cluster.follower().await);
    cluster.nodes[behind].kill();
    trim_past(&mut cluster, 20).await;
    let others = [(behind + 1) % 3, (behind + 2) % 3];
    for node in others {
        cluster.nodes[node].kill();
    }
    limit.start(&mut cluster.nodes[behind]);
    cluster.nodes[behind].status().await;
    limit.set(0);
    for node in others {
        cluster.nodes[node].start();
    }
    cluster.nodes[behind].await_message("cannot fetch the state").await;
    limit.lift();
    cluster.nodes[behind].await_message("installed a checkpoint").await;
    cluster.leader().await;

    // It has yet to read its state, so it has no thread for that.
    limit.set(0);
    let node = &cluster.nodes[behind];
    let client = node.connect().await;
    let local = Some(etcd_client::GetOptions::new().with_serializable());
    let refusal = "refused a thread to read";
    // At first it may pass the read to the leader.
    let get = eventually("a get", async || {
        let got = client.kv_client().get("key/000000", local.clone()).await;
        if got.is_ok() && node.messages().contains(refusal) { Ok(()) } else { Err(got.err()) }
    });
    let lift = async {
        node.await_message(refusal).await;
        limit.lift();
    };
    tokio::join!(get, lift);
    assert!(!node.messages().contains("panicked"), "{}", node.messages());
    cluster.assert_nothing_is_lost().await;
}
