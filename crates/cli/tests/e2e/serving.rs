//! Tests of booking slots, with the `etcd-client` crate.

use std::cell::Cell;
use std::collections::BTreeMap;

use etcd_client::{
    Client, Compare, CompareOp, ConnectOptions, GetOptions, Txn, TxnOp, TxnOpResponse, WatchOptions,
};
use futures_util::future::join_all;
use rustix::process::{Pid, Signal, kill_process};
use tidemark_cluster::PortRange;
use tidemark_core::status::Role;

use crate::cluster::Cluster;
use crate::node::Node;
use crate::program::{
    TIDEMARK, assert_says, command, etcdctl, eventually, repository, run, within_limit,
};

/// Takes the slot if it is free, and returns its owner.
async fn claim(client: &Client, slot: &str, buyer: &str) -> String {
    let txn = Txn::new()
        .when([Compare::create_revision(slot, CompareOp::Equal, 0)])
        .and_then([TxnOp::put(slot, buyer, None)])
        .or_else([TxnOp::get(slot, None)]);
    let reply = eventually("a claim", async || client.kv_client().txn(txn.clone()).await).await;
    match &reply.op_responses()[0] {
        TxnOpResponse::Get(got) => got.kvs()[0].value_str().unwrap().to_owned(),
        _ => buyer.to_owned(),
    }
}

async fn sells_each_slot_once_and_survives_a_crash_of_all(size: u16, mode: &str) {
    let mut cluster = Cluster::start(size, &format!("--durability {mode}")).await;
    let race = async |buyer: usize| {
        let client = cluster.nodes[buyer % cluster.nodes.len()].connect().await;
        let mut owners = BTreeMap::new();
        for slot in (0..30).map(|slot| format!("slot/{slot}")) {
            owners.insert(slot.clone(), claim(&client, &slot, &format!("buyer {buyer}")).await);
        }
        owners
    };
    let seen = join_all((0..6).map(race)).await;
    assert!(seen.iter().all(|owners| *owners == seen[0]), "buyers disagree: {seen:?}");
    cluster.write(30, 300).await;

    cluster.nodes.iter_mut().for_each(Node::kill);
    cluster.start_all().await;
    cluster.write(5, 300).await;
    cluster.assert_nothing_is_lost().await;
    assert_eq!(cluster.nodes[0].status().await.tier.to_string(), mode);
    let client = cluster.nodes[0].connect().await;
    for (slot, owner) in &seen[0] {
        assert_eq!(&claim(&client, slot, "latecomer").await, owner);
    }
}

macro_rules! every_shape {
    ($($name:ident: $size:literal $mode:literal,)*) => {$(
        #[tokio::test]
        async fn $name() {
            sells_each_slot_once_and_survives_a_crash_of_all($size, $mode).await;
        }
    )*};
}

every_shape! {
    one_strict_node_sells_each_slot_once: 1 "strict",
    three_strict_nodes_sell_each_slot_once: 3 "strict",
    five_strict_nodes_sell_each_slot_once: 5 "strict",
    one_relaxed_node_sells_each_slot_once: 1 "relaxed",
    three_relaxed_nodes_sell_each_slot_once: 3 "relaxed",
    five_relaxed_nodes_sell_each_slot_once: 5 "relaxed",
}

#[tokio::test]
async fn members_can_be_known_by_host_name() {
    let mut cluster = Cluster::plan(3, "localhost", "");
    cluster.start_new("").await;
    cluster.write(6, 10).await;
    cluster.assert_nothing_is_lost().await;
    let members = etcdctl(&cluster.endpoints(), "member list").await.unwrap();
    assert_says(&members, &format!("http://{}", cluster.nodes[2].peer));
}

#[tokio::test]
async fn five_nodes_go_on_after_losing_two_leaders() {
    let mut cluster = Cluster::start(5, "").await;
    for _ in 0..2 {
        cluster.write(20, 300).await;
        let leader = cluster.leader().await;
        cluster.nodes[leader].kill();
    }
    cluster.write(20, 300).await;
    cluster.start_all().await;
    cluster.assert_nothing_is_lost().await;
}

#[tokio::test]
async fn a_minority_refuses_and_says_why_but_still_gives_status_and_local_reads() {
    let mut cluster = Cluster::start(3, "").await;
    cluster.write(3, 10).await;
    cluster.assert_nothing_is_lost().await;
    cluster.nodes[1..].iter_mut().for_each(Node::kill);
    let node = &cluster.nodes[0];
    let names_the_others = |why: &String| why.contains("n2") && why.contains("n3");
    let status = node.await_status("why", |it| it.waiting.iter().any(names_the_others)).await;
    assert!(!status.ready);
    assert_eq!(node.get("/readyz").await.unwrap().0, 503);
    assert_eq!(node.get("/livez").await.unwrap().0, 200);

    let mut client = node.connect().await;
    let mut reader = client.clone();
    let (put, get) = tokio::join!(client.put("refused", "", None), reader.get("key/000000", None));
    assert_says(&put.unwrap_err().to_string(), "not applied");
    get.unwrap_err();
    let local = client.get("key/000000", Some(GetOptions::new().with_serializable())).await;
    assert_eq!(local.unwrap().count(), 1);
    let seen = client.status().await.unwrap();
    assert_eq!(seen.header().unwrap().member_id(), status.member_id);
    assert_eq!((seen.leader(), seen.raft_applied_index()), (0, status.applied_index));

    cluster.start_all().await;
    let got = eventually("a get", async || client.get("refused", None).await).await;
    assert_eq!(got.count(), 0, "a write that was `not applied` happened");
}

#[tokio::test]
async fn a_call_that_requires_a_leader_is_refused_by_a_node_that_has_none() {
    let mut cluster = Cluster::start(3, "").await;
    cluster.write(3, 10).await;
    cluster.assert_nothing_is_lost().await;
    let options = ConnectOptions::new().with_require_leader(true);
    let client = Client::connect([&cluster.nodes[0].client], Some(options)).await.unwrap();
    let local = Some(GetOptions::new().with_serializable());
    let read = async || client.kv_client().get("key/000000", local.clone()).await;
    eventually("a read while there is a leader", read).await;

    cluster.nodes[1..].iter_mut().for_each(Node::kill);
    cluster.nodes[0].await_status("no leader", |it| it.leader.is_none()).await;
    let from_start = Some(WatchOptions::new().with_prefix().with_start_revision(1));
    let watch = async { client.watch_client().watch("key/", from_start).await?.message().await };
    let refusals = [
        watch.await.unwrap_err(),
        read().await.unwrap_err(),
        client.kv_client().put("refused", "", None).await.unwrap_err(),
        client.cluster_client().member_list().await.unwrap_err(),
    ];
    for refusal in refusals {
        assert_says(&refusal.to_string(), "etcdserver: no leader");
    }
}

#[tokio::test]
async fn sigterm_hands_over_leadership() {
    let mut cluster = Cluster::start(3, "").await;
    cluster.write(3, 10).await;
    let leader = cluster.leader().await;
    // With the followers' timeout out of reach, only a handover can give them a new leader.
    for follower in [(leader + 1) % 3, (leader + 2) % 3] {
        cluster.nodes[follower].stop().await;
        cluster.nodes[follower].flags += " --election-timeout 60s";
        cluster.start_all().await;
    }
    assert_eq!(cluster.leader().await, leader);
    let began = std::time::Instant::now();
    cluster.nodes[leader].stop().await;
    cluster.leader().await;
    assert!(began.elapsed().as_secs() < 55, "the followers had to time out");
    cluster.write(3, 10).await;
    cluster.assert_nothing_is_lost().await;
}

#[tokio::test]
async fn a_rolling_restart_under_load_loses_nothing_and_repeats_nothing() {
    let mut cluster = Cluster::start(3, "").await;
    let endpoints: Vec<_> = cluster.nodes.iter().map(|node| node.client.clone()).collect();
    let rolling = Cell::new(true);
    let write = async |writer: usize| {
        let mut client = Client::connect([&endpoints[writer % 3]], None).await.unwrap();
        let mut outcomes = Vec::new();
        while rolling.get() {
            let key = format!("{writer}/{}", outcomes.len());
            let outcome = client.put(key.as_str(), "", None).await;
            outcomes.push((key, outcome.map(|put| put.header().unwrap().revision())));
            tokio::time::sleep(std::time::Duration::from_millis(5)).await;
        }
        outcomes
    };
    let roll = async {
        for node in 0..3 {
            cluster.write(5, 10).await;
            cluster.nodes[node].stop().await;
            cluster.start_all().await;
            assert!(!cluster.nodes[node].status().await.doubt);
        }
        rolling.set(false);
    };
    let (outcomes, ()) = tokio::join!(join_all((0..6).map(write)), roll);

    let mut client = cluster.nodes[0].connect().await;
    let everything = Some(GetOptions::new().with_all_keys());
    let all = eventually("a scan", async || client.get("", everything.clone()).await).await;
    let stored: BTreeMap<_, _> = all.kvs().iter().map(|kv| (kv.key_str().unwrap(), kv)).collect();
    assert!(outcomes.iter().all(|writer| writer.iter().any(|(_, outcome)| outcome.is_ok())));
    for (key, outcome) in outcomes.iter().flatten() {
        let found = stored.get(key.as_str()).map(|kv| (kv.mod_revision(), kv.version()));
        match outcome {
            Ok(revision) => assert_eq!(found, Some((*revision, 1)), "{key}"),
            Err(why) if why.to_string().contains("not applied") => assert_eq!(found, None, "{key}"),
            Err(_) => assert!(found.is_none_or(|(_, version)| version == 1), "{key}"),
        }
    }
}

#[tokio::test]
async fn etcdctl_does_not_resend_a_write_whose_outcome_is_unknown() {
    let cluster = Cluster::start(3, "--election-timeout 1500ms").await;
    let leader = cluster.leader().await;
    let followers = [1, 2].map(|offset| &cluster.nodes[(leader + offset) % 3]);
    for follower in followers {
        follower.signal(Signal::STOP);
    }
    // The leader proposes it, and gives up at the call's deadline. By then it no longer leads, so a
    // second try would end in another error.
    let error = etcdctl(&cluster.nodes[leader].client, "put once x").await.unwrap_err();
    assert_says(error.lines().last().unwrap(), "in time; outcome unknown");
    for follower in followers {
        follower.signal(Signal::CONT);
    }
    let mut client = cluster.nodes[leader].connect().await;
    let got = eventually("a get", async || client.get("once", None).await).await;
    assert!(got.kvs().iter().all(|kv| kv.version() == 1));
}

#[tokio::test]
async fn the_python_example_retries_a_timed_out_claim_safely() {
    use tokio::io::{AsyncBufReadExt, BufReader};

    let cluster = Cluster::start(3, "--election-timeout 5s").await;
    let leader = &cluster.nodes[cluster.leader().await];
    // With both followers frozen, the claim stays in the leader's log, uncommitted.
    let followers = cluster.nodes.iter().filter(|node| node.name != leader.name);
    followers.clone().for_each(|node| node.signal(Signal::STOP));
    let unused = PortRange::claim().unwrap();
    let book = |buyer: &str| {
        // Debian's Python, which is the one that has Debian's client.
        let mut python = command("/usr/bin/python3", "");
        let endpoints = format!("{},127.0.0.1:{}", leader.client, unused.base);
        python.arg(repository("examples/booking.py")).args([&endpoints, "berth/7", buyer]);
        python
    };
    let mut ada = book("ada").spawn().unwrap();
    let mut complaints = BufReader::new(ada.stderr.take().unwrap()).lines();
    assert_says(&complaints.next_line().await.unwrap().unwrap(), "trying again");
    followers.for_each(|node| node.signal(Signal::CONT));
    assert_says(
        &String::from_utf8(ada.wait_with_output().await.unwrap().stdout).unwrap(),
        "booked",
    );

    leader.await_status("ready", |it| it.ready && it.role != Role::Candidate).await;
    assert_says(&run(&mut book("ben"), "").await.unwrap_err(), "taken by ada");
    let mut client = leader.connect().await;
    let got = eventually("a get", async || client.get("berth/7", None).await).await;
    assert_eq!(got.kvs()[0].version(), 1);
}

/// The state is then ahead of the log for good, so its last snapshot must not wait for the log.
#[tokio::test]
async fn a_node_whose_log_fails_exits_and_says_why() {
    let mut cluster = Cluster::start(3, "--durability relaxed").await;
    let (leader, follower) = (cluster.leader().await, cluster.follower().await);
    let client = cluster.nodes[leader].connect().await;
    let node = &mut cluster.nodes[follower];
    // No further segment can be made, since directories have their names.
    (1..100)
        .for_each(|n| drop(std::fs::create_dir(node.data_dir.join(format!("log/{n:010}.seg")))));
    // Write enough to need another segment.
    let puts = (0..16).map(|_| client.kv_client()).map(async |mut client| {
        for _ in 0..200 {
            drop(client.put("key", vec![7; 4 << 10], None).await);
        }
    });
    join_all(puts).await;
    assert!(!node.exit().await.success());
    let log_dir = node.data_dir.join("log");
    assert_says(node.messages().lines().last().unwrap(), log_dir.to_str().unwrap());
    assert_says(node.messages().lines().last().unwrap(), "check that path and its disk");
}

/// A thread that closed the state while RocksDB's statics were destroyed once aborted a shutdown.
/// That race is rare, so this asks glibc's loader whether any destructor ran at all.
#[tokio::test]
async fn a_stopping_node_destroys_nothing_that_its_threads_may_still_use() {
    let mut cluster = Cluster::start(1, "").await;
    let node = &mut cluster.nodes[0];
    node.stop().await;
    let process = command(TIDEMARK, &node.arguments()).env("LD_DEBUG", "files").spawn().unwrap();
    node.await_status("ready", |it| it.ready).await;
    let pid = Pid::from_raw(process.id().unwrap().cast_signed()).unwrap();
    kill_process(pid, Signal::TERM).unwrap();
    let output = within_limit("its end", process.wait_with_output()).await.unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert_says(&said, "calling init");
    assert!(output.status.success() && !said.contains("calling fini"), "{said}");
}

/// These connections begin on the leader's thread for clients, and move to the driver's when it hands
/// over. They ignore the request to leave, so they are still there when both threads end.
#[tokio::test]
async fn a_leader_stops_without_a_panic_although_its_clients_do_not_leave() {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    let mut cluster = Cluster::start(3, "").await;
    let leader = cluster.leader().await;
    let mut sockets = Vec::new();
    for _ in 0..20 {
        let mut socket =
            tokio::net::TcpStream::connect(&cluster.nodes[leader].client).await.unwrap();
        socket.write_all(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0").await.unwrap();
        socket.read_u8().await.unwrap();
        sockets.push(socket);
    }
    cluster.nodes[leader].stop().await;
    let messages = cluster.nodes[leader].messages();
    assert!(!messages.contains("panicked"), "{messages}");
}

/// A pipe without a writer holds up the start for good, as the conversion of a large state does for long.
#[tokio::test]
async fn a_node_is_live_but_not_ready_while_it_opens_its_data_directory() {
    let mut cluster = Cluster::start(1, "").await;
    let node = &mut cluster.nodes[0];
    node.stop().await;
    let files = crate::tools::contents(&node.data_dir);
    // The second is the first file that a start reads, before it has looked at `log/`.
    for name in ["VALUES", "FORMAT"] {
        let (file, _) = files.iter().find(|(path, _)| path.ends_with(name)).unwrap();
        std::fs::remove_file(file).unwrap();
        rustix::fs::mkfifoat(rustix::fs::CWD, file, rustix::fs::Mode::RUSR).unwrap();
        node.start();
        for (path, code) in [("/livez", 200), ("/readyz", 503), ("/status", 503)] {
            assert_eq!(eventually(path, async || node.get(path).await).await.0, code);
        }
        node.kill();
    }
}
