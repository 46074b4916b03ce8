//! A system that refuses threads. A small library stands in for its limit, which does not bind root.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use etcd_client::{DeleteOptions, GetOptions, Txn, TxnOp};

use crate::catch_up::{SHORT_LOG, trim_past};
use crate::cluster::Cluster;
use crate::node::Node;
use crate::program::{TIDEMARK, assert_says, command, eventually, run};

/// Refuses a thread while the process has as many as the file `THREADS_MAX` has bytes. With `ONLY_CPP`, it
/// refuses only C++ code, as if another process took the last threads just after each check.
const LIBRARY: &str = r#"
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
int pthread_create(void *thread, void *attributes, void *body, void *argument) {
    struct stat limit, tasks;
    Dl_info caller;
    int applies = !getenv("ONLY_CPP") || (dladdr(__builtin_return_address(0), &caller) && strstr(caller.dli_fname, "c++"));
    if (applies && !stat(getenv("THREADS_MAX"), &limit) && !stat("/proc/self/task", &tasks) && tasks.st_nlink - 2 >= limit.st_size)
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
        node.start_with(self.command());
    }

    fn command(&self) -> Command {
        let mut command = Command::new(TIDEMARK);
        command.env("LD_PRELOAD", self.dir.join("limit.so"));
        command.env("THREADS_MAX", self.dir.join("limit"));
        command
    }

    fn set(&self, threads_max: usize) {
        fs::write(self.dir.join("limit"), vec![0; threads_max]).unwrap();
    }

    fn lift(&self) {
        fs::remove_file(self.dir.join("limit")).unwrap();
    }
}

#[tokio::test]
async fn a_node_exits_with_advice_unless_it_gets_all_the_threads_that_it_needs_to_serve() {
    let mut cluster = Cluster::start(1, "").await;
    cluster.write(3, 1000).await;
    let (limit, node) = (Limit::build(cluster.dir.path()).await, &mut cluster.nodes[0]);
    node.stop().await;
    for threads_max in 1.. {
        limit.set(threads_max);
        let before = node.messages().len();
        limit.start(node);
        let last_words = eventually("its start or its end", async || {
            let said = node.messages().split_off(before);
            let last_words = said.lines().find(|line| line.starts_with("tidemark: "));
            let is_ready = node.try_status().await.is_ok_and(|it| it.ready);
            if is_ready || last_words.is_some() {
                Ok(last_words.map(str::to_owned))
            } else {
                Err(said)
            }
        });
        let Some(last_words) = last_words.await else { break };
        assert_eq!(node.exit().await.code(), Some(1), "{threads_max}: {last_words}");
        assert_says(&node.messages()[before..], "thread");
    }
    assert!(!node.messages().contains("panicked"), "{}", node.messages());
    limit.set(0);
    cluster.write(3, 1000).await;
    cluster.assert_nothing_is_lost().await;
}

#[tokio::test]
async fn a_node_exits_with_advice_if_rocksdb_is_refused_a_thread_after_the_check() {
    let mut cluster = Cluster::start(1, "").await;
    cluster.write(3, 1000).await;
    let (limit, node) = (Limit::build(cluster.dir.path()).await, &mut cluster.nodes[0]);
    node.kill();
    limit.set(0);
    let mut command = limit.command();
    command.env("ONLY_CPP", "");
    node.start_with(command);
    assert_eq!(node.exit().await.code(), Some(1), "{}", node.messages());
    assert_says(&node.messages(), "raise the limit on threads");
    cluster.start_all().await;
    cluster.assert_nothing_is_lost().await;
}

/// `make fleet` has 32,768 thread ids for 1,000 nodes, and for the 5 threads behind each node's disk.
#[tokio::test]
async fn a_small_idle_node_has_at_most_22_threads_beside_those_for_clients() {
    let mut cluster = Cluster::start(1, "").await;
    cluster.write(20, 1000).await;
    cluster.assert_nothing_is_lost().await;
    let node = &cluster.nodes[0];
    eventually("few threads", async || {
        let threads = fs::read_dir(format!("/proc/{}/task", node.pid())).unwrap().flatten();
        let names: Vec<_> =
            threads.flat_map(|it| fs::read_to_string(it.path().join("comm"))).collect();
        // These stay once a busy machine or a full disk has called for them.
        let is_usual =
            |name: &&String| !["clients-", "state-compactor"].iter().any(|it| name.starts_with(it));
        if names.iter().filter(is_usual).count() <= 22 { Ok(()) } else { Err(names) }
    })
    .await;
}

#[tokio::test]
async fn ranges_and_costly_writes_are_served_although_their_pools_are_refused_a_first_thread() {
    const KEYS: i64 = 10_000;
    let mut cluster = Cluster::start(1, "").await;
    let (limit, node) = (Limit::build(cluster.dir.path()).await, &mut cluster.nodes[0]);
    let client = node.connect().await;
    for first in (0..KEYS).step_by(100) {
        let puts: Vec<_> =
            (first..first + 100).map(|it| TxnOp::put(format!("k{it}"), "", None)).collect();
        let txn = Txn::new().and_then(puts);
        eventually("a write", async || client.kv_client().txn(txn.clone()).await).await;
    }
    node.stop().await;
    limit.start(node);
    node.await_status("readiness", |it| it.ready).await;
    limit.set(0);

    let client = node.connect().await;
    let count = async || {
        let all = async || client.kv_client().get("k", Some(GetOptions::new().with_prefix())).await;
        eventually("a range", all).await.count()
    };
    assert_eq!(count().await, KEYS);
    let all = DeleteOptions::new().with_prefix().with_prev_key();
    eventually("a delete", async || client.kv_client().delete("k", Some(all.clone())).await).await;
    assert_eq!(count().await, 0);
}

#[tokio::test]
async fn a_node_that_is_refused_threads_for_a_transfer_goes_on_once_it_gets_them() {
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
    assert!(!cluster.nodes[behind].messages().contains("panicked"));
    cluster.assert_nothing_is_lost().await;
}

#[tokio::test]
async fn a_backup_that_is_refused_a_thread_says_so() {
    let cluster = Cluster::start(1, "").await;
    let limit = Limit::build(cluster.dir.path()).await;
    limit.set(1);
    let to = limit.dir.join("backup");
    let mut backup =
        command(TIDEMARK, &format!("backup --endpoints {} {}", cluster.endpoints(), to.display()));
    backup
        .env("LD_PRELOAD", limit.dir.join("limit.so"))
        .env("THREADS_MAX", limit.dir.join("limit"));
    let refusal = run(&mut backup, "").await.unwrap_err();
    assert!(refusal.contains("thread") && !refusal.contains("panicked"), "{refusal}");
}
