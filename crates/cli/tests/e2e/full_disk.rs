//! Disks that fill up, by puts or by another program, and file descriptors that run out.
//!
//! Each node has a small tmpfs of its own, so these tests need the right to mount one.

use std::fs::{self, File};
use std::io::Write;
use std::ops::ControlFlow;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use etcd_client::{DeleteOptions, GetOptions, Txn, TxnOp};
use futures_util::future::join_all;
use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};
use tidemark_core::status::Status;

use crate::cluster::Cluster;
use crate::last_copy::files_with;
use crate::node::Node;
use crate::program::{assert_says, etcdctl, eventually, note_not_run, tidemark, within_limit};
use crate::repair::{await_no_emptied_log, state_files};
use crate::tools::flip_a_bit;

const NO_SPACE: &str = "etcdserver: mvcc: database space exceeded";

pub struct SmallDisk {
    path: PathBuf,
}

impl SmallDisk {
    pub fn mount(path: PathBuf, mebibytes: u64) -> Option<Self> {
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

    /// Frees this many bytes, and no more.
    fn give_back(&self, bytes: u64) {
        let filler = File::options().write(true).open(self.path.join("filler")).unwrap();
        let left_bytes = filler.metadata().unwrap().len().checked_sub(bytes);
        filler.set_len(left_bytes.expect("the node asks for too much")).unwrap();
    }

    pub fn resize(&self, bytes: u64) {
        let mut mount = Command::new("mount");
        mount.args(["-o", &format!("remount,size={bytes}")]).arg(&self.path);
        assert!(mount.status().unwrap().success());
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

/// A node that outlived its disk would report its files as damaged.
impl Drop for Rig {
    fn drop(&mut self) {
        self.cluster.nodes.iter_mut().for_each(Node::kill);
    }
}

impl Rig {
    /// Returns `None` if nothing can be mounted here. The test is then listed as not run.
    async fn start(size: u16, mebibytes: u64) -> Option<Self> {
        Self::start_with(size, mebibytes, "").await
    }

    async fn start_with(size: u16, mebibytes: u64, flags: &str) -> Option<Self> {
        let cluster = Cluster::plan(size, "127.0.0.1", flags);
        let mount = |node: &Node| SmallDisk::mount(node.data_dir.clone(), mebibytes);
        let Some(disks) = cluster.nodes.iter().map(mount).collect() else {
            note_not_run("full disks: a tmpfs cannot be mounted here");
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

/// Puts batches of new keys under `bulk/` from several clients until each is told that there is no room.
/// Returns how many bytes were acknowledged.
async fn put_until_refused(cluster: &Cluster, keys_per_batch: usize, value_bytes: usize) -> usize {
    // A call that overwrote the keys of the last would make only garbage, and fill no disk for good.
    let call = fastrand::u64(..);
    let writer = async |writer: usize| {
        let mut client = cluster.nodes[writer % cluster.nodes.len()].connect().await;
        let mut written_bytes = 0;
        for batch in 0.. {
            let key = |number| format!("bulk/{call:016x}/{writer}/{batch:06}/{number:03}");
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
    // A refusal may pass, while the retained log is still being dropped or tables are being compacted.
    let mut passed_while_read = 0;
    let (listed, status, metrics) = loop {
        first_bytes += put_until_refused(cluster, keys_per_batch, value_bytes).await;
        tokio::time::sleep(Duration::from_secs(2)).await;
        let node = &cluster.nodes[0];
        if !node.status().await.puts_refused {
            continue;
        }
        let listed = etcdctl(&node.client, "alarm list").await.unwrap();
        let status = etcdctl(&node.client, "endpoint status").await.unwrap();
        etcdctl(&node.client, "alarm disarm").await.unwrap();
        let (_, metrics) = node.get("/metrics").await.unwrap();
        if node.status().await.puts_refused {
            break (listed, status, metrics);
        }
        passed_while_read += 1;
        assert!(passed_while_read < 3, "`alarm disarm` ends the refusal");
    };
    assert_says(&listed, "alarm:NOSPACE");
    assert_says(&status, "alarm:NOSPACE");
    assert_says(&metrics, "tidemark_puts_refused 1");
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

/// Nothing here can free enough space to end the alarm, so no attempt is repeated.
#[tokio::test]
async fn no_disarm_ends_the_refusal_of_puts_on_disks_that_stay_full() {
    let Some(Rig { disks, cluster }) = &mut Rig::start(3, 256).await else { return };
    for disk in &*disks {
        disk.fill();
    }
    for node in &cluster.nodes {
        await_alarms(node, 3).await;
        await_refusal(node).await;
    }
    for node in cluster.nodes.iter().cycle().take(30) {
        etcdctl(&node.client, "alarm disarm").await.unwrap();
        assert!(node.status().await.puts_refused, "`alarm disarm` has ended the refusal");
        etcdctl(&node.client, "put probe x").await.unwrap_err();
    }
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
    // Otherwise the node would catch up from the log, and never ask for the state.
    for node in cluster.nodes.iter().filter(|node| node.is_started()) {
        node.await_status("a trimmed log", |it| it.first_index > 100).await;
    }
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

/// Puts `count` values of 1 MiB under `bulk/`, over the same keys each time. Returns the last revision.
async fn put_bulk(node: &Node, count: usize) -> u64 {
    let (client, mut revision) = (node.connect().await, 0);
    for key in (0..count).map(|number| format!("bulk/{number:03}")) {
        let put = async || client.kv_client().put(key.as_str(), random_value(1 << 20), None).await;
        revision = eventually("a put", put).await.header().unwrap().revision();
    }
    revision.cast_unsigned()
}

/// Waits for the node to say, in `/readyz`, its status and its log, that it needs at most `bytes_max`
/// more. Returns how many it asks for.
pub async fn await_room_asked(node: &Node, bytes_max: u64) -> u64 {
    node.await_message("more bytes").await;
    eventually("a request for room", async || match room_asked(node).await {
        Some(bytes) if bytes <= bytes_max && node.status().await.room_needed_bytes > 0 => Ok(bytes),
        other => Err(other),
    })
    .await
}

async fn room_asked(node: &Node) -> Option<u64> {
    let (code, said) = node.get("/readyz").await.ok()?;
    let bytes = said.split_once(" more bytes")?.0.rsplit(' ').next()?.parse().ok()?;
    assert!(code == 503 && !said.contains("no action"), "{code}: {said}");
    Some(bytes)
}

/// The follower heals without help if it has fallen behind the log and the emptied state fits.
/// Otherwise it needs little more than its reserve of 32 MiB, and gets what it asks for once.
async fn a_follower_is_too_full_to_take_the_deletes(others_mebibytes: u64) {
    let Some(Rig { disks, cluster }) = &mut Rig::start(3, 256).await else { return };
    let (leader, full) = (cluster.leader().await, cluster.follower().await);
    for other in [leader, 3 - leader - full] {
        disks[other].resize(others_mebibytes << 20);
    }
    fs::write(disks[full].path.join("filler"), vec![1; 120 << 20]).unwrap();
    put_bulk(&cluster.nodes[leader], 135).await;
    let node = &cluster.nodes[full];
    await_room_asked(node, u64::MAX).await;
    let applied = node.status().await.applied_index;

    delete_bulk(&cluster.nodes[leader]).await;
    let is_healed = async |given_bytes: u64| {
        let status = node.status().await;
        assert!(status.applied_index >= applied, "it has dropped its state");
        status.disk_free_bytes > given_bytes + (64 << 20)
    };
    let asked_bytes = eventually("a modest request", async || match room_asked(node).await {
        Some(bytes) if bytes <= 72 << 20 => Ok(bytes),
        other => is_healed(0).await.then_some(0).ok_or(other),
    })
    .await;
    disks[full].give_back(asked_bytes);
    eventually("space given back", async || is_healed(asked_bytes).await.then_some(()).ok_or(()))
        .await;
    cluster.leader().await;
    cluster.assert_nothing_is_lost().await;
}

#[tokio::test]
async fn a_follower_that_missed_the_deletes_gets_its_space_back_from_peers_with_room() {
    a_follower_is_too_full_to_take_the_deletes(1024).await;
}

/// The puts cannot fit, and the deletes come behind them in a log that is never trimmed.
#[tokio::test]
async fn a_follower_that_missed_the_deletes_gets_its_space_back_unaided() {
    let rig = &mut Rig::start_with(3, 1024, "--log-retain 1GiB").await;
    let Some(Rig { disks, cluster }) = rig else { return };
    let (leader, full) = (cluster.leader().await, cluster.follower().await);
    disks[full].resize(136 << 20);
    put_bulk(&cluster.nodes[leader], 160).await;
    await_room_asked(&cluster.nodes[full], u64::MAX).await;

    delete_bulk(&cluster.nodes[leader]).await;
    let is_healed = |it: &Status| it.ready && it.disk_free_bytes > 64 << 20;
    let healed = cluster.nodes[full].await_status("space given back", is_healed);
    tokio::time::timeout(Duration::from_secs(10), healed).await.expect("it still waits for room");
}

#[tokio::test]
async fn a_follower_that_missed_the_deletes_gets_its_space_back_from_peers_that_are_short() {
    a_follower_is_too_full_to_take_the_deletes(256).await;
}

/// Stops a follower with `stop`, and lets it fall behind the others' logs. It has 120 MiB of values, and
/// misses 50 MiB of new keys and the overwrites of `overwritten` MiB. Its disk then has `free` MiB left.
/// Returns it, and an index that it had applied.
async fn leave_behind(
    rig: &mut Rig,
    (overwritten, free): (usize, u64),
    stop: impl AsyncFnOnce(&mut Node),
) -> (usize, u64) {
    let Rig { disks, cluster } = rig;
    let (leader, behind) = (cluster.leader().await, cluster.follower().await);
    let applied = put_bulk(&cluster.nodes[leader], 120).await;
    cluster.nodes[behind].await_status("the puts", |it| it.applied_index >= applied).await;
    stop(&mut cluster.nodes[behind]).await;
    put_bulk(&cluster.nodes[leader], overwritten).await;
    cluster.write(800, 64 << 10).await;
    for node in cluster.nodes.iter().filter(|node| node.is_started()) {
        node.await_status("a trimmed log", |it| it.first_index > applied + 9).await;
    }
    disks[behind].fill();
    disks[behind].give_back(free << 20);
    (behind, applied)
}

async fn await_three_refusals_or_a_restart(node: &Node) {
    let count = |words| node.messages().matches(words).count();
    let (starts, refusals) = (count(" opened "), count("bytes still to come"));
    eventually("three tries", async || {
        (count("bytes still to come") >= refusals + 3 || count(" opened ") > starts + 1)
            .then_some(())
            .ok_or_else(|| node.messages())
    })
    .await;
}

/// Corrupts the same value on every node that it is called for, so that none can repair another.
fn flip_the_oldest_value(node: &Node) {
    // A slot begins with an index of 8 bytes, an ordinal of 4, and the value's offset.
    let first_slot = |path: PathBuf| {
        let slots = fs::read(&path).ok().filter(|slots| slots.len() >= 16)?;
        let index = u64::from_le_bytes(*slots.first_chunk().unwrap());
        Some((index, u32::from_le_bytes(*slots[12..].first_chunk().unwrap()), path))
    };
    let (_, offset, slots) =
        state_files(node, "slots").into_iter().filter_map(first_slot).min().unwrap();
    flip_a_bit(&slots.with_extension("values"), offset.into());
}

#[tokio::test]
async fn a_node_with_room_only_for_what_it_missed_heals_and_supplies_what_both_donors_lack() {
    let Some(rig) = &mut Rig::start_with(3, 384, "--scrub-rate 0").await else { return };
    let (behind, _) = leave_behind(rig, (0, 110), Node::stop).await;
    for donor in rig.cluster.nodes.iter().filter(|node| node.is_started()) {
        flip_the_oldest_value(donor);
    }
    rig.cluster.nodes[behind].start();
    rig.cluster.nodes[behind].await_message("installed a checkpoint").await;
    rig.cluster.assert_nothing_is_lost().await;
}

/// Its disk is tight, and no donor has rows to give.
#[tokio::test]
async fn a_full_node_keeps_the_only_sound_state() {
    let Some(rig) = &mut Rig::start_with(3, 512, "--scrub-rate 0").await else { return };
    let (behind, applied) = leave_behind(rig, (100, 110), Node::stop).await;
    rig.cluster.nodes[behind].start();
    let asked_bytes = await_room_asked(&rig.cluster.nodes[behind], u64::MAX).await;
    // Its first request made a donor flush, and perhaps compact. That would have found an earlier flip.
    for donor in [1, 2].map(|step| &rig.cluster.nodes[(behind + step) % 3]) {
        for table in state_files(donor, "sst") {
            flip_a_bit(&table, 60);
        }
    }

    let backup = rig.cluster.dir.path().join("backup");
    let donor = rig.cluster.nodes[(behind + 1) % 3].client.clone();
    let node = &mut rig.cluster.nodes[behind];

    // Nothing has read the donors' damage yet. The runbook's check stops an operator who would remove that state.
    let refusal = tidemark(&format!("backup --endpoints {donor} {}", backup.display())).await;
    assert_says(&refusal.unwrap_err(), "checksum");

    rig.disks[behind].resize((512 << 20) + asked_bytes);
    let has_no_donor =
        |it: &Status| it.waiting.as_ref().is_some_and(|why| why.contains("looking for a voter"));
    node.await_status("both donors' damage to be found", has_no_donor).await;
    node.stop().await;
    let state = node.data_dir.join("state");
    let kept = tidemark_store::verify_state(&state, |_| {}).unwrap();
    assert!(kept.position.index.0 >= applied, "its state is at {}", kept.position);
    assert_eq!(tidemark_store::damage_in_state(&state).warning(), None);
}

#[tokio::test]
async fn a_node_with_no_room_for_what_it_missed_keeps_its_state_until_it_gets_what_it_asks_for() {
    let Some(rig) = &mut Rig::start_with(3, 384, "--log-retain 4MiB").await else { return };
    let mut flushed = 0;
    let crash = async |node: &mut Node| {
        // Its values and its ballast take 136 MiB. It will need 92 MiB and have 16, so it must not be
        // able to free 76 MiB of log or trash.
        let has_little_to_free = |it: &Status| it.disk_free_bytes > (384 - 136 - 72) << 20;
        node.await_status("a trimmed log", has_little_to_free).await;
        let status = node.await_status("a snapshot", |it| it.state_flushed_index > 0).await;
        flushed = status.state_flushed_index;
        node.kill();
    };
    let (behind, _) = leave_behind(rig, (30, 16), crash).await;
    let Rig { disks, cluster } = rig;

    // At first it is part of a bare majority, in which only the leader has the present state.
    let other = 3 - cluster.leader().await - behind;
    cluster.nodes[other].kill();
    cluster.nodes[behind].start();
    await_three_refusals_or_a_restart(&cluster.nodes[behind]).await;
    assert!(cluster.nodes[behind].status().await.applied_index >= flushed);

    cluster.nodes[other].start();
    cluster.nodes[other].await_status("ready", |it| it.ready).await;
    let node = &cluster.nodes[behind];
    await_three_refusals_or_a_restart(node).await;
    let asked_bytes = await_room_asked(node, 170 << 20).await;
    assert!(node.status().await.applied_index >= flushed);

    disks[behind].resize((384 << 20) + asked_bytes);
    node.await_message("installed a checkpoint").await;
    cluster.leader().await;
    await_alarms(node, 0).await;
    cluster.assert_nothing_is_lost().await;
}

/// Nothing commits without it, so it takes the leader's entries until its disk has no byte left.
#[tokio::test]
async fn a_node_that_fills_its_disk_for_a_bare_majority_heals_with_the_room_that_it_asks_for() {
    let rig = &mut Rig::start_with(3, 384, "--log-retain 1GiB").await;
    let Some(Rig { disks, cluster }) = rig else { return };
    let (leader, behind) = (cluster.leader().await, cluster.follower().await);
    cluster.nodes[behind].kill();
    cluster.write(2000, 64 << 10).await;
    disks[behind].fill();
    disks[behind].give_back(16 << 20);
    cluster.nodes[3 - leader - behind].kill();
    cluster.nodes[behind].start();

    let asked_bytes = await_room_asked(&cluster.nodes[behind], u64::MAX).await;
    disks[behind].resize((384 << 20) + asked_bytes);
    cluster.write(20, 1000).await;
    cluster.assert_nothing_is_lost().await;
}

/// The keys never take more than 8 MiB, but the log of their writes is larger than a disk.
#[tokio::test]
async fn a_full_node_that_cannot_catch_up_keeps_the_room_to_vote() {
    let rig = &mut Rig::start_with(3, 512, "--log-retain 1GiB").await;
    let Some(Rig { disks, cluster }) = rig else { return };
    let (leader, full) = (cluster.leader().await, cluster.follower().await);
    let other = 3 - leader - full;
    disks[full].fill();
    cluster.nodes[full].await_reason("takes no new entries").await;
    cluster.write(1500, 64 << 10).await;
    await_room_asked(&cluster.nodes[full], u64::MAX).await;

    // A rolling reboot. While each is down, the full node is needed, and can commit nothing.
    for (rebooted, up) in [(other, leader), (leader, other)] {
        let at = cluster.nodes[up].client.clone();
        eventually("a put", async || etcdctl(&at, "put spare 1").await).await;
        cluster.nodes[rebooted].stop().await;
        cluster.nodes[full].await_status("the loss of room", |it| it.puts_refused).await;
        etcdctl(&at, "--command-timeout 2s del spare").await.unwrap_err();
        fs::remove_dir_all(cluster.nodes[rebooted].runtime_dir()).unwrap();
        cluster.nodes[rebooted].start();
        cluster.nodes[rebooted].await_status("its return", |it| it.ready).await;
    }
    cluster.nodes[full].await_reason("takes no new entries").await;
    disks[full].make_room();
    cluster.assert_nothing_is_lost().await;
}

#[tokio::test]
async fn a_full_follower_does_not_fill_the_leaders_disk_with_log() {
    let rig = &mut Rig::start_with(3, 128, "--log-retain 1GiB").await;
    let Some(Rig { disks, cluster }) = rig else { return };
    let (leader, full) = (cluster.leader().await, cluster.follower().await);
    disks[full].fill();
    for _ in 0..25 {
        put_bulk(&cluster.nodes[leader], 8).await;
    }
    delete_bulk(&cluster.nodes[leader]).await;
    await_alarms(&cluster.nodes[leader], 1).await;
    cluster.write(20, 1000).await;

    disks[full].make_room();
    cluster.leader().await;
    cluster.assert_nothing_is_lost().await;
}

#[tokio::test]
async fn a_state_with_a_disk_of_its_own_is_fetched_though_it_is_larger_than_the_logs_disk() {
    let mut cluster = Cluster::plan(3, "127.0.0.1", "");
    fs::create_dir(&cluster.nodes[2].data_dir).unwrap();
    let Some(_log_disk) = SmallDisk::mount(cluster.nodes[2].data_dir.join("log"), 64) else {
        return note_not_run("full disks: a tmpfs cannot be mounted here");
    };
    cluster.start_new("").await;
    cluster.nodes[2].kill();
    cluster.write(1600, 64 << 10).await;
    cluster.nodes[2].start();
    cluster.nodes[2].await_message("installed a checkpoint").await;
    cluster.leader().await;
    cluster.assert_nothing_is_lost().await;
}

/// They are less than a segment and no snapshot is due, so the state has yet to write any of them.
#[tokio::test]
async fn values_that_the_state_holds_in_memory_count_against_a_disk_of_its_own() {
    let flags = "--segment-size 64MiB --log-retain 4GiB --memory-limit 2GiB";
    let mut cluster = Cluster::plan(1, "127.0.0.1", flags);
    fs::create_dir(&cluster.nodes[0].data_dir).unwrap();
    let Some(_state_disk) = SmallDisk::mount(cluster.nodes[0].data_dir.join("state"), 500) else {
        return note_not_run("full disks: a tmpfs cannot be mounted here");
    };
    cluster.start_new("").await;
    put_bulk(&cluster.nodes[0], 40).await;
    cluster.nodes[0].await_status("less space", |it| it.disk_free_bytes <= 460 << 20).await;
}

/// The other program also takes the ballast, so no log can begin another segment.
#[tokio::test]
async fn no_node_is_ready_once_full_disks_have_stopped_even_the_deletes() {
    const KEYS: usize = 20_000;
    let flags = "--segment-size 2MiB --election-timeout 500ms";
    let Some(Rig { disks, cluster }) = &mut Rig::start_with(3, 256, flags).await else { return };
    let client = cluster.nodes[0].connect().await;
    let key = |number: usize| format!("bulk/{number:01000}");
    for first in (0..KEYS).step_by(100) {
        let puts: Vec<_> = (first..first + 100).map(|it| TxnOp::put(key(it), "", None)).collect();
        let txn = Txn::new().and_then(puts);
        eventually("a write", async || client.kv_client().txn(txn.clone()).await).await;
    }
    let keep_full = async {
        loop {
            disks.iter().for_each(SmallDisk::fill);
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    };
    let mut clients = Vec::new();
    for node in &cluster.nodes {
        clients.push(node.connect().await);
    }
    let ready_node = async || {
        for (number, node) in cluster.nodes.iter().enumerate() {
            if let Ok((200, _)) = node.get("/readyz").await {
                return Some(number);
            }
        }
        None
    };
    let delete_or_find_nobody_ready = async |first: usize| {
        let deletes: Vec<_> = (first..first + 100).map(|it| TxnOp::delete(key(it), None)).collect();
        let mut client = clients[ready_node().await.unwrap_or(0)].kv_client();
        let delete = client.txn(Txn::new().and_then(deletes));
        match tokio::time::timeout(Duration::from_secs(3), delete).await {
            Ok(Ok(_)) => Ok(ControlFlow::Continue(())),
            failed => ready_node().await.map_or(Ok(ControlFlow::Break(())), |it| Err((it, failed))),
        }
    };
    let delete_all = async {
        for first in (0..KEYS).step_by(100) {
            let attempt = async || delete_or_find_nobody_ready(first).await;
            if eventually("a delete, or no ready node", attempt).await.is_break() {
                return;
            }
        }
    };
    tokio::select! { () = keep_full => {}, () = delete_all => {} }
}

/// A sole node has lost the slots of its values, and its disk is tight when it starts. Its log is trimmed at once, or
/// is reset because a bad record has cut it off behind the state. That log has the only other copies.
#[tokio::test]
async fn a_tight_disk_drops_no_entry_whose_value_is_damaged_in_the_state() {
    for is_log_cut in [false, true] {
        let Some(mut rig) = Rig::start_with(1, 256, "--segment-size 2MiB --log-retain 1GiB").await
        else {
            return;
        };
        let cluster = &mut rig.cluster;
        cluster.write(30, 256 << 10).await;
        cluster.write(10, 100).await;
        cluster.nodes[0].stop().await;
        for slots in state_files(&cluster.nodes[0], "slots") {
            fs::write(&slots, vec![0; fs::metadata(&slots).unwrap().len() as usize]).unwrap();
        }
        if is_log_cut {
            let (_, value) = &cluster.acknowledged["key/000055"];
            let (file, offset) =
                files_with(&cluster.nodes[0].data_dir.join("log"), value).remove(0);
            (0..64).for_each(|byte| flip_a_bit(&file, offset + byte));
        }
        rig.disks[0].fill();
        rig.disks[0].give_back(30 << 20);
        cluster.start_all().await;
        let node = &cluster.nodes[0];
        let is_tight = |it: &Status| it.warnings.iter().any(|it| it.contains("its reserve is"));
        node.await_status("a tight disk", is_tight).await;
        node.await_status("a shorter log", |it| it.first_index > 20).await;
        await_no_emptied_log(node).await;
        cluster.assert_nothing_is_lost().await;
    }
}

/// The log waits for the repair of the first file, and the room for that repair would come only from a trim.
#[tokio::test]
async fn a_full_disk_finds_room_to_repair_the_file_that_holds_its_log() {
    let Some(mut rig) = Rig::start_with(1, 512, "--segment-size 16MiB --log-retain 1GiB").await
    else {
        return;
    };
    let cluster = &mut rig.cluster;
    cluster.write(100, 256 << 10).await;
    cluster.nodes[0].stop().await;
    for slots in state_files(&cluster.nodes[0], "slots") {
        fs::write(&slots, vec![0; fs::metadata(&slots).unwrap().len() as usize]).unwrap();
    }
    rig.disks[0].fill();
    rig.disks[0].give_back(2 << 20);
    cluster.start_all().await;
    cluster.nodes[0].await_status("a shorter log", |it| it.first_index > 60).await;
    cluster.assert_nothing_is_lost().await;
}
