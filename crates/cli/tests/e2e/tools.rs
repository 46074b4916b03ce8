//! `dev`, `status`, `inspect`, `verify`, `bench`, the configuration file and the demonstration.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tidemark_cluster::{NodeSpec, PortRange};
use tidemark_core::status::Status;
use tokio::io::{AsyncBufReadExt, BufReader};

use crate::cluster::Cluster;
use crate::node::Node;
use crate::program::{
    TIDEMARK, assert_says, command, etcdctl, eventually, repository, run, tidemark, within_limit,
};

async fn json(arguments: &str) -> Value {
    serde_json::from_str(&tidemark(arguments).await.unwrap()).unwrap()
}

/// Every file under `dir`, with its bytes.
pub fn contents(dir: &Path) -> Vec<(PathBuf, Vec<u8>)> {
    let mut paths: Vec<_> = fs::read_dir(dir).unwrap().map(|it| it.unwrap().path()).collect();
    paths.sort();
    let read = |path: PathBuf| match fs::read(&path) {
        Ok(bytes) => vec![(path, bytes)],
        Err(_) => contents(&path),
    };
    paths.into_iter().flat_map(read).collect()
}

pub fn flip_a_bit(path: &Path, offset: u64) {
    let file = fs::OpenOptions::new().read(true).write(true).open(path).unwrap();
    let mut byte = [0];
    file.read_exact_at(&mut byte, offset).unwrap();
    file.write_all_at(&[byte[0] ^ 4], offset).unwrap();
}

#[tokio::test]
async fn dev_runs_a_process_a_node_and_ctrl_c_stops_them_all() {
    let (ports, dir) = (PortRange::claim().unwrap(), tempfile::tempdir().unwrap());
    let arguments = format!(
        "dev --nodes 3 --base-port {} --durability relaxed --segment-size 4MiB --data-dir",
        ports.base
    );
    let mut dev = command(TIDEMARK, &arguments).arg(dir.path()).spawn().unwrap();
    let mut lines = BufReader::new(dev.stdout.take().unwrap()).lines();
    while !within_limit("dev", lines.next_line()).await.unwrap().unwrap().contains("is ready") {}
    let [first, third] = [0, 20].map(|offset| format!("127.0.0.1:{}", ports.base + offset));
    eventually("a put", async || etcdctl(&third, "put slot ada").await).await;
    assert_eq!(json(&format!("status --endpoints {first} --json")).await[0]["tier"], "relaxed");
    let second = tidemark(&format!("dev --nodes 1 --base-port {}", ports.base)).await.unwrap_err();
    assert_says(&second, "--base-port");

    kill_process(Pid::from_raw(dev.id().unwrap().cast_signed()).unwrap(), Signal::INT).unwrap();
    assert!(within_limit("its end", dev.wait()).await.unwrap().success());
    for name in ["n1", "n2", "n3"] {
        let pid = fs::read_to_string(dir.path().join(name).with_extension("pid")).unwrap();
        assert!(!Path::new("/proc").join(pid.trim()).exists(), "{name} lives on");
        let runtime_dir = tidemark_server::config::default_runtime_dir(&dir.path().join(name));
        assert!(!runtime_dir.unwrap().exists(), "{name} did not stop cleanly");
    }
}

#[tokio::test]
async fn dev_refuses_to_give_its_cluster_other_ports() {
    let (ports, dir) = (PortRange::claim().unwrap(), tempfile::tempdir().unwrap());
    let on = |port| {
        let dir = dir.path().display();
        format!("dev --nodes 2 --base-port {port} --segment-size 4MiB --data-dir {dir}")
    };
    let run_until_ready = async || {
        let mut dev = command(TIDEMARK, &on(ports.base)).spawn().unwrap();
        let mut lines = BufReader::new(dev.stdout.take().unwrap()).lines();
        let mut next = async || within_limit("dev", lines.next_line()).await.unwrap().unwrap();
        while !next().await.contains("is ready") {}
        kill_process(Pid::from_raw(dev.id().unwrap().cast_signed()).unwrap(), Signal::INT).unwrap();
        assert!(within_limit("its end", dev.wait()).await.unwrap().success());
    };
    run_until_ready().await;
    let refusal = tidemark(&on(ports.base + 20)).await.unwrap_err();
    assert_says(&refusal, &format!("give --base-port {}", ports.base));
    run_until_ready().await;
}

#[tokio::test]
async fn dev_leaves_to_the_variables_what_it_was_not_given() {
    let ports = PortRange::claim().unwrap();
    for variable in ["TIDEMARK_SEGMENT_SIZE", "TIDEMARK_LOG_RETAIN", "TIDEMARK_DURABILITY"] {
        let dir = tempfile::tempdir().unwrap();
        let arguments = format!("dev --nodes 1 --base-port {} --data-dir", ports.base);
        let mut dev = command(TIDEMARK, &arguments);
        run(dev.arg(dir.path()).env(variable, "nonsense"), "").await.unwrap_err();
        assert_says(&fs::read_to_string(dir.path().join("n1.log")).unwrap(), "nonsense");
    }
}

#[tokio::test]
async fn the_demonstration_sells_each_slot_once() {
    let (ports, dir) = (PortRange::claim().unwrap(), tempfile::tempdir().unwrap());
    let demo = async |arguments| {
        let mut demo = command(repository("scripts/demo"), arguments);
        demo.env("TIDEMARK", TIDEMARK).env("DEMO_DIR", dir.path().join("demo"));
        run(demo.env("DEMO_PORT", ports.base.to_string()), "").await
    };
    let shown = demo("").await;
    let left_running = etcdctl(&format!("127.0.0.1:{}", ports.base), "get slot/01").await;
    demo("stop").await.unwrap();
    assert_says(&shown.unwrap(), "Nothing was lost");
    assert_says(&left_running.unwrap(), "slot/01");
}

#[tokio::test]
async fn status_shows_members_that_were_not_listed_and_fails_without_a_leader() {
    let mut cluster = Cluster::start(3, "").await;
    let leader = cluster.leader().await;
    let (asked, dead) = ((leader + 1) % 3, (leader + 2) % 3);
    cluster.nodes[dead].kill();
    let status = format!("status --endpoints {}", cluster.nodes[asked].client);
    let rows = json(&format!("{status} --json")).await;
    let row = |node: usize| {
        let is_its = |row: &&Value| row["name"] == cluster.nodes[node].name;
        rows.as_array().unwrap().iter().find(is_its).unwrap_or_else(|| panic!("{rows}"))
    };
    assert_eq!(&rows[0], row(asked));
    assert_eq!(row(leader)["role"], "leader");
    assert_eq!(row(dead)["endpoint"], cluster.nodes[dead].client);
    assert!(row(dead)["error"].is_string());
    let table = tidemark(&status).await.unwrap();
    let is_dead = |line: &str| line.contains(&cluster.nodes[dead].name) && line.contains("silent");
    assert!(table.lines().any(is_dead), "{table}");

    cluster.nodes[leader].kill();
    cluster.nodes[asked].await_status("no leader", |it| it.leader.is_none()).await;
    let table = tidemark(&status).await.unwrap_err();
    assert_says(&table, "ENDPOINT");
    assert_says(&table, "there is no leader");
    let output = tidemark(&format!("{status} --json")).await.unwrap_err();
    let rows: Value = serde_json::from_str(output.lines().next().unwrap()).unwrap();
    assert_eq!(rows.as_array().unwrap().len(), 3);
}

#[tokio::test]
async fn status_shows_every_node_and_names_the_silent() {
    let mut cluster = Cluster::start(3, "").await;
    let status = format!("status --endpoints {}", cluster.endpoints());
    let (leader, dead) = (cluster.leader().await, cluster.follower().await);
    cluster.nodes[dead].kill();
    let rows = json(&format!("{status} --json")).await;
    assert_eq!(rows[leader]["role"], "leader");
    assert_eq!(rows[leader]["members"].as_array().unwrap().len(), 3);
    assert_eq!(rows[dead]["endpoint"], cluster.nodes[dead].client);
    assert!(rows[dead]["error"].is_string());
    let table = tidemark(&status).await.unwrap();
    assert_says(&table, &format!("{} leads strict cluster", cluster.nodes[leader].name));
    assert_says(&table, "silent");

    let mut watching = command(TIDEMARK, &format!("{status} --watch --json")).spawn().unwrap();
    let mut lines = BufReader::new(watching.stdout.take().unwrap()).lines();
    cluster.nodes[dead].start();
    while within_limit("a line", lines.next_line()).await.unwrap().unwrap().contains("\"error\"") {}
    cluster.nodes.iter_mut().for_each(Node::kill);
    assert_says(&tidemark(&status).await.unwrap_err(), "no node answered");
}

#[tokio::test]
async fn inspect_shows_the_same_entries_on_every_node_and_changes_nothing() {
    let mut cluster = Cluster::start(3, "").await;
    cluster.write(30, 300).await;
    cluster.assert_nothing_is_lost().await;
    let (leader, last) = (cluster.leader().await, cluster.acknowledged["key/000029"].0);
    let level = |status: &Status| status.written_index >= last.cast_unsigned();
    let before = cluster.nodes[leader].await_status("a fresh status", level).await;
    cluster.nodes.iter_mut().for_each(Node::kill);

    let mut logs = Vec::new();
    for node in &cluster.nodes {
        let lines = tidemark(&format!("inspect {} --entries", node.data_dir.display())).await;
        let entries = lines.unwrap().lines().map(|it| it.parse().unwrap()).collect::<Vec<Value>>();
        logs.push(entries.into_iter().filter(|it| it["index"].as_i64() <= Some(last)).collect());
    }
    let log: &Vec<Value> = &logs[0];
    assert!(logs.iter().all(|other| other == log));
    assert!(log.windows(2).all(|pair| pair[0]["checksum"] != pair[1]["checksum"]));
    assert_eq!(log.last().unwrap()["index"], last);

    let dir = &cluster.nodes[leader].data_dir;
    let inspect = format!("inspect {} --json", dir.display());
    let whole = json(&inspect).await;
    assert_eq!(whole["first_index"], before.first_index);
    // Between the status and the kill, the leader may have recorded a member's client address.
    let lines = tidemark(&format!("inspect {} --entries", dir.display())).await.unwrap();
    let all: Vec<Value> = lines.lines().map(|line| line.parse().unwrap()).collect();
    assert_eq!(whole["last_index"], all.len());
    let later = &all[before.written_index as usize..];
    assert!(later.iter().all(|it| it["kind"] == tidemark_kv::kind::MEMBERSHIP), "{later:?}");
    assert_eq!((&whole["term"], &whole["vote"]), (&before.term.into(), &before.member_id.into()));

    let tail = Path::new(whole["tail"]["path"].as_str().unwrap());
    let end = whole["tail"]["end_offset"].as_u64().unwrap();
    flip_a_bit(tail, end - 1);
    let files = contents(dir);
    let damaged = json(&inspect).await;
    assert!(damaged["last_index"].as_u64() < whole["last_index"].as_u64(), "{damaged}");
    assert!(damaged["tail"]["end_offset"].as_u64() < Some(end), "{damaged}");
    tidemark(&format!("inspect {} --entries", dir.display())).await.unwrap();
    tidemark(&format!("verify {}", dir.display())).await.unwrap_err();
    assert!(contents(dir) == files, "a file was changed");

    for (path, bytes) in &files {
        fs::write(path, vec![0xa5; bytes.len() / 2]).unwrap();
    }
    assert!(json(&inspect).await["vote"].is_null());
    cluster.start_all().await;
    cluster.assert_nothing_is_lost().await;
}

#[tokio::test]
async fn verify_finds_one_flipped_bit_in_an_old_segment_or_in_the_state() {
    let mut cluster = Cluster::start(1, "--log-retain 1GiB").await;
    cluster.write(100, 100_000).await;
    cluster.nodes[0].stop().await;
    let dir = &cluster.nodes[0].data_dir;
    let verify = format!("verify {}", dir.display());
    tidemark(&verify).await.unwrap();
    let needle = &cluster.acknowledged["key/000003"].1[5000..5016];
    for part in ["log", "state"] {
        let mut files = contents(&dir.join(part)).into_iter();
        let find = |(path, bytes): (_, Vec<u8>)| {
            Some((path, bytes.windows(needle.len()).position(|window| window == needle)?))
        };
        let (path, offset): (PathBuf, _) = files.find_map(find).expect(part);
        flip_a_bit(&path, offset as u64);
        let name = path.file_name().unwrap().to_str().unwrap();
        assert_says(&tidemark(&verify).await.unwrap_err(), name);
        flip_a_bit(&path, offset as u64);
    }
    tidemark(&verify).await.unwrap();
}

#[tokio::test]
async fn bench_checks_its_answers_and_draws_a_plot() {
    let cluster = Cluster::start(3, "").await;
    let (at, plot) = (cluster.endpoints(), cluster.dir.path().join("latency.svg"));
    for workload in ["harbor", "small"] {
        let bench = format!("bench --endpoints {at} --workload {workload} --rate 200 --seconds 2");
        assert!(json(&format!("{bench} --json --plot {}", plot.display())).await.is_object());
        assert_says(&fs::read_to_string(&plot).unwrap(), "<svg");
    }
}

#[tokio::test]
async fn flags_override_variables_and_variables_the_file() {
    let cluster = Cluster::plan(1, "127.0.0.1", "");
    let node @ Node { spec: NodeSpec { client, peer, http, .. }, .. } = &cluster.nodes[0];
    let (dir, file) = (node.data_dir.display(), cluster.dir.path().join("tidemark.toml"));
    let settings = format!(
        "name = 'file'\ndata-dir = '{dir}'\nruntime-dir = '{}'\ndurability = 'strict'\n\
         listen-client = '{client}'\nlisten-http = '{http}'\ninitial-cluster = ['flag={peer}']\n\
         segment-size = '4MiB'",
        node.runtime_dir().display()
    );
    fs::write(&file, settings).unwrap();
    let mut serve = command(TIDEMARK, "serve --name flag");
    serve.env("TIDEMARK_CONFIG", &file).env("TIDEMARK_NAME", "variable");
    let _running = serve.env("TIDEMARK_DURABILITY", "relaxed").spawn().unwrap();
    crate::program::init(client, "").await.unwrap();
    let status = node.await_status("ready", |status| status.ready).await;
    assert_eq!((status.name.as_str(), status.tier.to_string().as_str()), ("flag", "relaxed"));
}

#[tokio::test]
async fn verify_calls_neither_an_unfinished_fetch_nor_an_unfinished_restore_damage() {
    let mut cluster = Cluster::start(1, "--segment-size 2MiB --log-retain 2MiB").await;
    cluster.write(30, 256 << 10).await;
    cluster.nodes[0].stop().await;
    cluster.start_all().await;
    cluster.nodes[0].await_status("a trimmed log", |it| it.first_index > 1).await;
    cluster.nodes[0].stop().await;
    let dir = &cluster.nodes[0].data_dir;
    let verify = async || tidemark(&format!("verify {}", dir.display())).await.unwrap_err();
    std::fs::remove_dir_all(dir.join("state")).unwrap();
    assert_says(&verify().await, "is damaged");
    std::fs::create_dir_all(dir.join("state/incoming/files")).unwrap();
    assert_says(&verify().await, "intact, but incomplete");
    std::fs::write(dir.join("RESTORING"), "").unwrap();
    assert_says(&verify().await, "run `tidemark restore` again");
}

/// The others know of a row that differs, so the node follows the leader's log and is given no state.
#[tokio::test]
async fn verify_calls_no_node_damaged_whose_fetch_has_yet_to_begin() {
    let mut cluster = Cluster::start(3, crate::catch_up::SHORT_LOG).await;
    cluster.write(1, 10).await;
    cluster.assert_nothing_is_lost().await;
    let away = cluster.follower().await;
    cluster.nodes.rotate_left(away);
    let last = cluster.nodes[0].status().await.durable_index;
    cluster.nodes[0].stop().await;
    crate::catch_up::trim_past(&mut cluster, last + 5).await;
    for node in &mut cluster.nodes[1..] {
        node.stop().await;
        fs::write(node.data_dir.join("state/DIFFERENCES"), "a key\t6b62\t6b62\n").unwrap();
    }
    cluster.nodes.iter_mut().for_each(crate::node::Node::start);
    let node = &mut cluster.nodes[0];
    node.await_status("the leader's log", |it| it.durable_index > last + 5).await;
    node.stop().await;
    let said = tidemark(&format!("verify {}", node.data_dir.display())).await.unwrap_err();
    assert_says(&said, "intact, but incomplete");
}
