//! Disks that fill up, by puts or by another program, and file descriptors that run out.
//!
//! Each node has a small tmpfs of its own, so these tests need the right to mount one.

use std::fs::{self, File};
use std::io::Write;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use etcd_client::{DeleteOptions, GetOptions, Txn, TxnOp};
use futures_util::future::join_all;
use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};

use crate::cluster::Cluster;
use crate::node::Node;
use crate::program::{assert_says, etcdctl, eventually, within_limit};

const NO_SPACE: &str = "etcdserver: mvcc: database space exceeded";

struct SmallDisk {
    path: PathBuf,
}

impl SmallDisk {
    fn mount(path: PathBuf, mebibytes: u64) -> Option<Self> {
        fs::create_dir(&path).unwrap();
        let mut mount = Command::new("mount");
        mount.args(["-t", "tmpfs", "-o", &format!("size={mebibytes}m"), "tidemark-test"]);
        mount.arg(&path).output().ok()?.status.success().then(|| Self { path })
    }

    /// Takes every byte that is free now, as another program would.
    fn fill(&self) {
        let file = File::options().create(true).append(true).open(self.path.join("filler"));
        let mut file = file.unwrap();
        for piece in [vec![1; 1 << 20], vec![1; 512]] {
            while file.write_all(&piece).is_ok() {}
        }
    }

    fn make_room(&self) {
        fs::remove_file(self.path.join("filler")).unwrap();
    }
}

impl Drop for SmallDisk {
    fn drop(&mut self) {
        let _ = Command::new("umount").arg("--lazy").arg(&self.path).status();
    }
}

/// The disks come first, so that they are unmounted before the cluster's directory is removed.
struct Rig {
    disks: Vec<SmallDisk>,
    cluster: Cluster,
}

impl Rig {
    /// Returns `None` if nothing can be mounted here. The test is then listed as not run.
    async fn start(size: u16, mebibytes: u64) -> Option<Self> {
        let cluster = Cluster::plan(size, "127.0.0.1", "");
        let mount = |node: &Node| SmallDisk::mount(node.data_dir.clone(), mebibytes);
        let Some(disks) = cluster.nodes.iter().map(mount).collect() else {
            let line = "NOT RUN: full disks: a tmpfs cannot be mounted here\n";
            let _ = write!(std::io::stderr(), "\n{line}");
            if let Some(path) = std::env::var_os("TIDEMARK_NOT_RUN") {
                let list = File::options().create(true).append(true).open(path);
                list.unwrap().write_all(line.as_bytes()).unwrap();
            }
            return None;
        };
        let mut rig = Self { disks, cluster };
        rig.cluster.start_new("").await;
        rig.cluster.write(20, 1000).await;
        Some(rig)
    }
}

fn random_value(bytes: usize) -> Vec<u8> {
    let mut value = vec![0; bytes];
    fastrand::fill(&mut value);
    value
}

/// Puts batches of keys under `bulk/` from several clients until each is told that there is no room.
/// Returns how many bytes were acknowledged.
async fn put_until_refused(cluster: &Cluster, keys_per_batch: usize, value_bytes: usize) -> usize {
    let writer = async |writer: usize| {
        let mut client = cluster.nodes[writer % cluster.nodes.len()].connect().await;
        let mut written_bytes = 0;
        for batch in 0.. {
            let key = |number| format!("bulk/{writer}/{batch:06}/{number:03}");
            let put = |number| TxnOp::put(key(number), random_value(value_bytes), None);
            let puts: Vec<_> = (0..keys_per_batch).map(put).collect();
            match client.txn(Txn::new().and_then(puts)).await {
                Ok(_) => written_bytes += keys_per_batch * value_bytes,
                Err(error) if error.to_string().contains(NO_SPACE) => break,
                Err(_) => tokio::time::sleep(Duration::from_millis(50)).await,
            }
        }
        written_bytes
    };
    within_limit("NOSPACE", join_all((0..6).map(writer))).await.into_iter().sum()
}

/// Deletes all of `bulk/`, in pieces that each fit an entry.
async fn delete_bulk(node: &Node) {
    let client = node.connect().await;
    loop {
        let first = GetOptions::new().with_prefix().with_keys_only().with_limit(2000);
        let get = async || client.kv_client().get("bulk/", Some(first.clone())).await;
        let found = eventually("a read", get).await;
        let Some(last) = found.kvs().last() else { return };
        let range = DeleteOptions::new().with_range([last.key(), b"\0"].concat());
        let delete = async || client.kv_client().delete("bulk/", Some(range.clone())).await;
        eventually("a delete", delete).await;
    }
}

async fn await_alarms(node: &Node, count: usize) {
    eventually(&format!("{count} alarms"), async || {
        let listed = etcdctl(&node.client, "alarm list").await?;
        if listed.matches("alarm:NOSPACE").count() == count { Ok(()) } else { Err(listed) }
    })
    .await;
}

async fn await_refusal(node: &Node) {
    eventually("NOSPACE", async || match etcdctl(&node.client, "put probe x").await {
        Err(said) if said.contains(NO_SPACE) => Ok(()),
        other => Err(other),
    })
    .await;
}

/// The process is the same, and has not even restarted in place.
fn assert_opened_once(node: &Node) {
    assert_eq!(node.messages().matches(" opened ").count(), 1, "{}", node.name);
}

async fn puts_fill_the_disks_and_deletes_empty_them(
    keys_per_batch: usize,
    value_bytes: usize,
    mebibytes: u64,
) {
    let Some(mut rig) = Rig::start(3, mebibytes).await else { return };
    let cluster = &mut rig.cluster;
    let mut first_bytes = 0;
    // A refusal may pass, while the retained log is still being dropped.
    loop {
        first_bytes += put_until_refused(cluster, keys_per_batch, value_bytes).await;
        tokio::time::sleep(Duration::from_secs(2)).await;
        if cluster.nodes[0].status().await.puts_refused {
            break;
        }
    }
    let at = &cluster.nodes[0].client;
    assert_says(&etcdctl(at, "alarm list").await.unwrap(), "alarm:NOSPACE");
    assert_says(&etcdctl(at, "endpoint status").await.unwrap(), "alarm:NOSPACE");
    etcdctl(at, "alarm disarm").await.unwrap();
    assert_says(&cluster.nodes[0].get("/metrics").await.unwrap().1, "tidemark_puts_refused 1");
    cluster.assert_nothing_is_lost().await;

    delete_bulk(&cluster.nodes[1]).await;
    await_alarms(&cluster.nodes[0], 0).await;
    for node in &cluster.nodes {
        let is_emptied = |free_bytes| free_bytes > (mebibytes << 20) / 3;
        node.await_status("space given back", |it| is_emptied(it.disk_free_bytes)).await;
        assert_opened_once(node);
    }
    cluster.write(20, 1000).await;
    cluster.assert_nothing_is_lost().await;
    assert!(first_bytes as u64 > (mebibytes << 20) / 6, "only {first_bytes} bytes fitted");
}

#[tokio::test]
async fn large_values_fill_the_disks_and_deletes_give_the_space_back() {
    puts_fill_the_disks_and_deletes_empty_them(4, 16 << 10, 128).await;
}

/// These values are in RocksDB's own rows, so it takes a compaction to free their space.
#[tokio::test]
async fn small_values_fill_the_disks_and_deletes_give_the_space_back() {
    puts_fill_the_disks_and_deletes_empty_them(100, 120, 96).await;
}

#[tokio::test]
async fn a_full_leader_hands_over_and_a_majority_with_room_goes_on() {
    let Some(Rig { disks, cluster }) = &mut Rig::start(3, 256).await else { return };
    let full = cluster.leader().await;
    disks[full].fill();
    // Write more than its ballast could hold, and more than the log that the others retain.
    cluster.write(800, 64 << 10).await;
    let status = cluster.nodes[full].await_status("its alarm", |it| it.nospace_alarm).await;
    assert_ne!(status.leader, Some(status.member_id));
    assert!(!status.puts_refused);
    await_alarms(&cluster.nodes[(full + 1) % 3], 1).await;

    disks[full].make_room();
    cluster.leader().await;
    await_alarms(&cluster.nodes[full], 0).await;
    cluster.assert_nothing_is_lost().await;
}

#[tokio::test]
async fn five_disks_filled_under_load_serve_reads_and_deletes_also_after_a_restart() {
    let Some(Rig { disks, cluster }) = &mut Rig::start(5, 256).await else { return };
    let fill = async {
        cluster.nodes[0].await_status("load", |it| it.applied_index > 300).await;
        disks.iter().for_each(SmallDisk::fill);
    };
    tokio::join!(put_until_refused(cluster, 4, 4 << 10), fill);
    cluster.assert_nothing_is_lost().await;
    let delete = async |cluster: &mut Cluster| {
        let (key, _) = cluster.acknowledged.pop_last().unwrap();
        let at = &cluster.nodes[0].client;
        eventually("a delete", async || etcdctl(at, &format!("del {key}")).await).await;
        assert_eq!(etcdctl(at, &format!("get {key}")).await.as_deref(), Ok(""));
    };
    delete(cluster).await;

    cluster.nodes.iter_mut().for_each(Node::kill);
    disks.iter().for_each(SmallDisk::fill);
    cluster.start_all().await;
    cluster.assert_nothing_is_lost().await;
    await_refusal(&cluster.nodes[1]).await;
    delete(cluster).await;

    disks.iter().for_each(SmallDisk::make_room);
    await_alarms(&cluster.nodes[0], 0).await;
    cluster.write(20, 1000).await;
    cluster.assert_nothing_is_lost().await;
}

#[tokio::test]
async fn a_node_fetches_no_state_that_would_not_fit_until_there_is_room() {
    let Some(Rig { disks, cluster }) = &mut Rig::start(3, 256).await else { return };
    let behind = cluster.follower().await;
    cluster.nodes[behind].kill();
    cluster.write(1200, 64 << 10).await;
    // This leaves more than its reserve, and less than the 75 MiB that the others now hold.
    let gap = disks[behind].path.join("gap");
    fs::write(&gap, vec![1; 56 << 20]).unwrap();
    disks[behind].fill();
    fs::remove_file(gap).unwrap();
    cluster.nodes[behind].start();
    cluster.nodes[behind].await_message("bytes still to come").await;

    disks[behind].make_room();
    cluster.leader().await;
    cluster.assert_nothing_is_lost().await;
}

/// The other program also takes whatever the nodes release, for as long as they have anything.
#[tokio::test]
async fn nodes_outlast_a_program_that_keeps_their_disks_full() {
    let Some(Rig { disks, cluster }) = &mut Rig::start(3, 128).await else { return };
    let fill = async {
        cluster.nodes[0].await_status("load", |it| it.applied_index > 300).await;
        for _ in 0..1500 {
            disks.iter().for_each(SmallDisk::fill);
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    };
    let load = async {
        loop {
            put_until_refused(cluster, 4, 4 << 10).await;
        }
    };
    tokio::select! { () = fill => {}, () = load => {} }
    cluster.nodes[0].kill();
    fs::remove_file(disks[0].path.join("ballast")).unwrap();
    disks[0].fill();
    cluster.nodes[0].start();
    cluster.nodes[0].await_message("will start once there is room").await;

    disks.iter().for_each(SmallDisk::make_room);
    cluster.leader().await;
    cluster.write(20, 1000).await;
    cluster.assert_nothing_is_lost().await;
}

#[tokio::test]
async fn a_node_outlasts_a_lack_of_file_descriptors() {
    let mut cluster = Cluster::start(1, "--log-retain 4MiB").await;
    cluster.write(20, 1000).await;
    let (node, usual) = (&cluster.nodes[0], getrlimit(Resource::Nofile));
    let mut client = node.connect().await;
    client.put("bulk", "", None).await.unwrap();
    let pid = Pid::from_raw(node.pid().cast_signed());
    prlimit(pid, Resource::Nofile, Rlimit { current: Some(0), ..usual }).unwrap();
    // Write enough for a snapshot, which needs new files. The log may run out of segments first.
    let load = async {
        for _ in 0..200 {
            let _ = client.put("bulk", random_value(64 << 10), None).await;
        }
    };
    let _ = tokio::time::timeout(Duration::from_secs(2), load).await;
    prlimit(pid, Resource::Nofile, usual).unwrap();

    cluster.write(200, 64 << 10).await;
    let applied = cluster.nodes[0].status().await.applied_index;
    let is_recent = |snapshot| snapshot + 200 > applied;
    cluster.nodes[0].await_status("a snapshot", |it| is_recent(it.state_flushed_index)).await;
    cluster.assert_nothing_is_lost().await;
}

/// Puts `count` values of 1 MiB under `bulk/`, over the same keys each time.
async fn put_bulk(node: &Node, count: usize) {
    let client = node.connect().await;
    for key in (0..count).map(|number| format!("bulk/{number:03}")) {
        let put = async || client.kv_client().put(key.as_str(), random_value(1 << 20), None).await;
        eventually("a put", put).await;
    }
}

#[tokio::test]
async fn a_follower_that_was_too_full_to_take_the_deletes_gets_its_space_back() {
    let Some(Rig { disks, cluster }) = &mut Rig::start(3, 256).await else { return };
    let (leader, full) = (cluster.leader().await, cluster.follower().await);
    fs::write(disks[full].path.join("filler"), vec![1; 120 << 20]).unwrap();
    put_bulk(&cluster.nodes[leader], 135).await;
    cluster.nodes[full].await_message("takes no new entries").await;

    delete_bulk(&cluster.nodes[leader]).await;
    cluster.nodes[full].await_status("space given back", |it| it.disk_free_bytes > 64 << 20).await;
    cluster.leader().await;
    cluster.assert_nothing_is_lost().await;
}

#[tokio::test]
async fn an_old_state_makes_way_for_a_new_one_but_only_while_a_majority_has_that() {
    let Some(Rig { disks, cluster }) = &mut Rig::start(3, 384).await else { return };
    let (leader, behind) = (cluster.leader().await, cluster.follower().await);
    let other = 3 - leader - behind;
    put_bulk(&cluster.nodes[leader], 120).await;
    let applied = cluster.nodes[leader].status().await.applied_index;
    cluster.nodes[behind].await_status("the puts", |it| it.applied_index >= applied).await;
    cluster.nodes[behind].kill();
    cluster.write(800, 64 << 10).await;
    cluster.nodes[leader].await_status("a trimmed log", |it| it.first_index > applied + 9).await;
    // This leaves room for one state of 170 MiB, but not beside the old one of 120 MiB.
    fs::write(disks[behind].path.join("filler"), vec![1; 70 << 20]).unwrap();

    cluster.nodes[other].kill();
    cluster.nodes[behind].start();
    let refusals = || cluster.nodes[behind].messages().matches("bytes still to come").count();
    eventually("two tries", async || if refusals() >= 2 { Ok(()) } else { Err(refusals()) }).await;
    assert!(!cluster.nodes[behind].messages().contains("giving up this node's state"));

    cluster.nodes[other].start();
    cluster.nodes[behind].await_message("installed a checkpoint").await;
    cluster.leader().await;
    cluster.assert_nothing_is_lost().await;
}
