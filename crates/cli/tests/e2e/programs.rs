//! Whole programs that use etcd: the example, `etcdctl`'s longer commands, and the recipes of the Go client.

use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::Child;

use crate::cluster::Cluster;
use crate::program::{
    assert_says, command, etcdctl, etcdctl_command, eventually, note_not_run, repository, run,
    tidemark, within_limit,
};

#[tokio::test]
async fn the_example_holds_lapses_confirms_books_several_legs_and_pages_a_manifest() {
    let cluster = Cluster::start(3, "").await;
    // Debian's Python, which is the one that has Debian's client.
    let mut python = command("/usr/bin/python3", "");
    python.arg(repository("examples/booking.py")).arg(cluster.endpoints());
    let said = run(&mut python, "").await.unwrap();
    let endings = [
        "ada holds leg 1: True",
        "ada confirms it: True",
        "ben holds leg 2: True",
        "after his hold has lapsed: False",
        "leg-4 is booked for cy",
        "leg-5 is taken by cy",
        "leg-5 is booked for eve",
        "page 1: leg-1 ada, leg-2 cy",
        "page 2: leg-3 cy, leg-4 cy",
        "page 3: leg-5 eve",
    ];
    assert_eq!(said.lines().count(), endings.len(), "{said}");
    assert!(said.lines().zip(endings).all(|(line, ending)| line.ends_with(ending)), "{said}");
}

#[tokio::test]
async fn etcdctl_mirrors_a_prefix_and_then_follows_it_through_a_change_of_leader() {
    let (mut source, target) = (Cluster::start(3, "").await, Cluster::start(1, "").await);
    // More than its page of 1,000 keys.
    source.write(1100, 10).await;
    let (from, to) = (source.endpoints(), target.endpoints());
    etcdctl(&from, "put other ada").await.unwrap();
    let _mirror =
        etcdctl_command(&from, &format!("make-mirror --prefix key/ --dest-prefix key/ {to}"))
            .spawn()
            .unwrap();
    let await_copy = async || {
        eventually("an exact copy", async || {
            let (original, copy) = (
                etcdctl(&from, "get --hex --prefix key/").await?,
                etcdctl(&to, "get --hex --from-key a").await?,
            );
            if original == copy {
                Ok(())
            } else {
                Err(format!("{} of {} bytes", copy.len(), original.len()))
            }
        })
        .await;
    };
    await_copy().await;

    let leader = source.leader().await;
    source.nodes[leader].kill();
    source.write(20, 300).await;
    eventually("a delete", async || etcdctl(&from, "del --prefix key/0001").await).await;
    await_copy().await;
}

/// It takes a minute, whatever the server. Its verdict on the speed is left to the benchmarks.
#[tokio::test]
async fn etcdctl_checks_the_performance_without_an_error_and_cleans_up() {
    let cluster = Cluster::start(3, "").await;
    let at = cluster.endpoints();
    let said = run(&mut etcdctl_command(&at, "check perf --auto-compact --auto-defrag"), "").await;
    let said = said.unwrap_or_else(|said| said);
    for words in ["Compacted with revision", "Defragmented", "Throughput", "Stddev"] {
        assert_says(&said, words);
    }
    assert!(!said.contains("too many errors") && !said.contains("Error"), "{said}");
    assert_eq!(etcdctl(&at, "get --prefix /etcdctl-check-perf/").await.unwrap(), "");
}

#[tokio::test]
async fn the_go_clients_stm_and_mutex_lose_no_update() {
    const LIBRARIES: &str = "/usr/share/gocode";
    if !Path::new(LIBRARIES).join("src/go.etcd.io/etcd/clientv3").exists() {
        return note_not_run(
            "Go's STM and mutex, which need Debian's golang-go and golang-etcd-server-dev",
        );
    }
    let built = Path::new(env!("CARGO_TARGET_TMPDIR"));
    let mut go = command("go", "build -o");
    go.arg(built.join("concurrency")).arg(repository("crates/cli/tests/e2e/concurrency.go"));
    go.env("GO111MODULE", "off").env("GOPATH", LIBRARIES).env("GOCACHE", built.join("go-cache"));
    // The first build may take longer than any wait for the server should.
    let compiled = go.output().await.unwrap();
    assert!(compiled.status.success(), "{}", String::from_utf8_lossy(&compiled.stderr));

    let cluster = Cluster::start(3, "").await;
    let mut program = command(built.join("concurrency"), &cluster.endpoints().replace(',', " "));
    assert_eq!(run(&mut program, "").await.unwrap(), "150 transfers and 150 counts\n");
}

/// Starts `etcd grpc-proxy`, which is one Go client that takes turns among the nodes. Also returns its address.
async fn start_proxy(cluster: &Cluster) -> (Child, String) {
    let at = format!("127.0.0.1:{}", cluster.ports.base + 35);
    let arguments = format!(
        "grpc-proxy start --endpoints {} --listen-addr {at} --advertise-client-url {at}",
        cluster.endpoints()
    );
    let proxy = command("etcd", &arguments)
        .current_dir(cluster.dir.path())
        .stderr(Stdio::null())
        .spawn()
        .unwrap();
    eventually("the proxy", async || etcdctl(&at, "put slot ada").await).await;
    (proxy, at)
}

#[tokio::test]
async fn a_watch_through_etcds_proxy_gets_its_events() {
    let cluster = Cluster::start(1, "").await;
    let (_proxy, at) = start_proxy(&cluster).await;
    let mut watcher = etcdctl_command(&at, "watch slot --rev 1").spawn().unwrap();
    let mut lines = BufReader::new(watcher.stdout.take().unwrap()).lines();
    for value in ["ada", "ben"] {
        for expected in ["PUT", "slot", value] {
            assert_eq!(
                within_limit("an event", lines.next_line()).await.unwrap().unwrap(),
                expected
            );
        }
        etcdctl(&at, "put slot ben").await.unwrap();
    }
}

#[tokio::test]
async fn once_users_are_on_etcds_proxy_ends_its_watches_and_refuses_new_ones() {
    let cluster = Cluster::start(1, "").await;
    let (_proxy, at) = start_proxy(&cluster).await;
    let mut watcher = etcdctl_command(&at, "watch slot --rev 1").spawn().unwrap();
    let mut lines = BufReader::new(watcher.stdout.take().unwrap()).lines();
    while within_limit("an event", lines.next_line()).await.unwrap().unwrap() != "ada" {}
    for arguments in ["user add root:secret", "auth enable", "--user root:secret put slot ben"] {
        etcdctl(&cluster.endpoints(), arguments).await.unwrap();
    }
    while let Some(line) = within_limit("the watch's end", lines.next_line()).await.unwrap() {
        assert_ne!(line, "ben");
    }
    let refusal = etcdctl(&at, "--user root:secret watch slot").await.unwrap_err();
    assert_says(&refusal, "the client connection is closing");
    assert_says(&etcdctl(&at, "--user root:secret get slot").await.unwrap(), "ben");
}

#[tokio::test]
async fn at_the_limit_on_watchers_etcds_proxy_keeps_its_watches_and_a_new_one_waits_for_room() {
    let cluster = Cluster::start(1, "--memory-limit 256MiB --buffer-memory 256MiB").await;
    let (_proxy, at) = start_proxy(&cluster).await;
    let (node, proxied) =
        (&cluster.nodes[0], etcd_client::Client::connect([at], None).await.unwrap());
    let watch = async |key: String| {
        let mut stream = proxied.watch_client().watch(key, None).await.unwrap();
        assert!(stream.message().await.unwrap().unwrap().created());
        stream
    };
    let mut feed = within_limit("the feed", watch("slot".to_owned())).await;
    let (mut large, mut keys) =
        (Vec::new(), ('a'..='z').map(|it| it.to_string().repeat(1_000_000)));
    let waiting = loop {
        let mut next = Box::pin(watch(keys.next().expect("the limit was never reached")));
        match tokio::time::timeout(Duration::from_secs(3), &mut next).await {
            Ok(stream) => large.push(stream),
            Err(_) => break next,
        }
    };
    node.connect().await.put("slot", "ben", None).await.unwrap();
    let sale = within_limit("the sale", feed.message()).await.unwrap().unwrap();
    assert_eq!(sale.events()[0].kv().unwrap().value(), b"ben");
    drop(large);
    within_limit("the watch that waited", waiting).await;
}

#[tokio::test]
async fn the_go_client_stops_writing_to_a_member_that_was_removed() {
    // An election would fail a write.
    let cluster = Cluster::start(3, "--election-timeout 2s").await;
    let (_proxy, at) = start_proxy(&cluster).await;
    let (leader, removed) =
        (&cluster.nodes[cluster.leader().await], &cluster.nodes[cluster.follower().await]);
    let remove = format!("member remove {:x}", removed.status().await.member_id);
    eventually("a removal", async || etcdctl(&leader.client, &remove).await).await;
    removed.await_reason("not a member").await;
    let (Ok(shown) | Err(shown)) =
        tidemark(&format!("status --endpoints {}", removed.client)).await;
    assert_says(&shown, "not a member");
    for _ in 0..12 {
        etcdctl(&at, "put slot ben").await.unwrap();
        etcdctl(&cluster.endpoints(), "put slot cy").await.unwrap();
    }
}
