//! A transfer or a backup copies only the values that its receiver lacks.

use std::fs;
use std::path::Path;
use std::time::Duration;

use etcd_client::GetOptions;
use futures_util::future::join_all;
use tidemark_harness::mount::{Mount, can_mount};
use tokio::io::{AsyncReadExt, copy};
use tokio::net::{TcpListener, TcpStream};

use crate::backup::{assert_restores, bytes_sent};
use crate::catch_up::{SHORT_LOG, trim_past};
use crate::cluster::Cluster;
use crate::full_disk::{SmallDisk, await_room_asked};
use crate::node::Node;
use crate::program::{eventually, note_not_run, tidemark};
use crate::repair::state_files;
use crate::tools::flip_a_bit;

const VALUE_BYTES: u64 = 64 << 10;

fn key(number: u64) -> String {
    format!("bulk/{number:06}")
}

fn value(number: u64, version: u64) -> Vec<u8> {
    let mut value = vec![0; VALUE_BYTES as usize];
    fastrand::Rng::with_seed(number << 32 | version).fill(&mut value);
    value
}

/// Gives these keys that version of their values, through several clients.
async fn put_all(node: &Node, keys: impl Iterator<Item = u64> + Clone, version: u64) {
    let writer = async |first: usize| {
        let client = node.connect().await;
        for number in keys.clone().skip(first).step_by(8) {
            let put =
                async || client.kv_client().put(key(number), value(number, version), None).await;
            eventually("a put", put).await;
        }
    };
    join_all((0..8).map(writer)).await;
}

/// Checks that the node's own state has each key at that version.
async fn assert_holds(node: &Node, versions: impl Iterator<Item = (u64, u64)>) {
    let mut client = node.connect().await;
    eventually("the latest writes", async || client.kv_client().get("any", None).await).await;
    for (number, version) in versions {
        let got = client.get(key(number), Some(GetOptions::new().with_serializable())).await;
        assert!(got.unwrap().kvs()[0].value() == value(number, version), "{}", key(number));
    }
    let status = node.status().await;
    assert_eq!((status.damaged_files, status.missing_values), (0, 0));
}

fn count(node: &Node, words: &str) -> usize {
    node.messages().matches(words).count()
}

#[tokio::test]
async fn a_lagging_node_whose_disk_is_85_percent_full_asks_once_for_room_for_what_it_missed() {
    const DISK_MEBIBYTES: u64 = 640;
    const KEYS: u64 = (DISK_MEBIBYTES << 20) * 85 / 100 / VALUE_BYTES;
    let mut cluster = Cluster::plan(3, "127.0.0.1", SHORT_LOG);
    let mount = |node: &Node| SmallDisk::mount(node.data_dir.clone(), DISK_MEBIBYTES);
    let Some(disks) = cluster.nodes.iter().map(mount).collect::<Option<Vec<_>>>() else {
        return note_not_run("full disks: a tmpfs cannot be mounted here");
    };
    cluster.start_new("").await;
    let (leader, away) = (cluster.leader().await, cluster.follower().await);
    put_all(&cluster.nodes[leader], 0..KEYS, 1).await;
    let client = cluster.nodes[leader].connect().await;
    let last = eventually("a get", async || client.kv_client().get("any", None).await).await;
    let applied = last.header().unwrap().revision().cast_unsigned();
    // The other follower may have fallen behind too, and would then have no room for the overwrites either.
    for node in &cluster.nodes {
        node.await_status("the puts", |it| it.applied_index >= applied).await;
    }
    cluster.nodes[away].stop().await;
    // Each of its files loses half of its values, so none can simply be deleted.
    put_all(&cluster.nodes[leader], (0..KEYS).step_by(2), 2).await;

    cluster.nodes[away].start();
    let (node, missed_bytes) = (&cluster.nodes[away], KEYS / 2 * VALUE_BYTES);
    let asked_bytes = await_room_asked(node, missed_bytes * 5 / 4).await;
    assert!(node.status().await.applied_index >= applied);
    disks[away].resize((DISK_MEBIBYTES << 20) + asked_bytes);
    cluster.leader().await;
    assert_holds(node, (0..KEYS).map(|number| (number, 2 - number % 2))).await;
    let fetched_bytes = node.status().await.fetched_bytes;
    assert!(fetched_bytes <= missed_bytes * 5 / 4, "{fetched_bytes} for {missed_bytes}");
    assert_eq!(count(node, " opened "), 2);
    println!("fetched {fetched_bytes} bytes for {missed_bytes} that it missed");
}

/// Spoils the largest table of the first node: in its first block, which only a read or the scrub meets,
/// and then in its footer, without which the state does not open.
async fn a_bad_table_costs_no_values(mut cluster: Cluster, spoil: impl Fn(&Path, u64)) {
    cluster.start_new("").await;
    for is_in_footer in [false, true] {
        cluster.write(200, 100).await;
        let written = cluster.nodes[0].status().await.written_index;
        trim_past(&mut cluster, written).await;
        cluster.assert_nothing_is_lost().await;
        let node = &mut cluster.nodes[0];
        node.stop().await;
        let tables = state_files(node, "sst").into_iter();
        let (len, table) = tables.map(|it| (it.metadata().unwrap().len(), it)).max().unwrap();
        spoil(&table, if is_in_footer { len - 2 } else { 30 });

        let (starts, installs) = (count(node, " opened "), count(node, "installed a checkpoint"));
        node.start();
        let has_installed =
            async || (count(node, "installed a checkpoint") > installs).then_some(());
        eventually("a checkpoint", async || has_installed().await.ok_or(())).await;
        cluster.assert_nothing_is_lost().await;
        let (node, status) = (&cluster.nodes[0], cluster.nodes[0].status().await);
        // The state is mostly values of 512 KiB.
        assert!(status.fetched_bytes < 256 << 10 && status.state_bytes > 20 << 20, "{status:?}");
        assert_eq!(count(node, " opened "), starts + 1);
    }
}

fn scrubbing() -> Cluster {
    Cluster::plan(3, "127.0.0.1", &format!("{SHORT_LOG} --scrub-rate 1GiB"))
}

#[tokio::test]
async fn a_flipped_bit_in_a_table_costs_no_values() {
    a_bad_table_costs_no_values(scrubbing(), flip_a_bit).await;
}

#[tokio::test]
async fn a_sector_of_a_table_that_cannot_be_read_costs_no_values_and_the_node_stays_up() {
    if !can_mount("an unreadable sector") {
        return;
    }
    let cluster = scrubbing();
    fs::create_dir(&cluster.nodes[0].data_dir).unwrap();
    let mount = Mount::new(&cluster.nodes[0].data_dir, 1).unwrap();
    a_bad_table_costs_no_values(cluster, |table, at| mount.spoil_sector(table, at).unwrap()).await;
}

#[tokio::test]
async fn a_rebuild_under_overwrites_drops_log_as_it_goes_and_outlives_its_first_donor() {
    const KEYS: u64 = 1600;
    const HOT_KEYS: u64 = 16;
    let mut cluster = Cluster::start(5, SHORT_LOG).await;
    let (leader, follower) = (cluster.leader().await, cluster.follower().await);
    put_all(&cluster.nodes[leader], 0..KEYS, 0).await;
    let mut rebuilt = cluster.nodes.remove(follower);
    let leader = cluster.nodes.remove(leader - usize::from(follower < leader));
    rebuilt.kill();
    rebuilt.wipe();
    rebuilt.flags += " --background-rate 8MiB";
    rebuilt.start();

    let mut version = 0;
    let mut overwrite = async || {
        version += 1;
        put_all(&leader, 0..HOT_KEYS, version).await;
        tokio::time::sleep(Duration::from_millis(100)).await;
        rebuilt.status().await
    };
    let mut await_status = async |what, wanted: &dyn Fn(&_) -> bool| {
        eventually(what, async || Some(overwrite().await).filter(wanted).ok_or(())).await
    };
    let begun = await_status("a transfer", &|it| it.transfer.is_some()).await;
    let trimmed = await_status("less log", &|it| it.first_index > begun.written_index + 1).await;
    assert_eq!(trimmed.applied_index, 0, "it has kept its log until the end");

    let first = trimmed.transfer.unwrap().from;
    for node in &mut cluster.nodes {
        if node.status().await.member_id == first {
            node.kill();
        }
    }
    let other = await_status("another donor", &|it| {
        it.transfer.as_ref().is_some_and(|it| it.from != first)
            && it.first_index > trimmed.written_index
    })
    .await;
    assert_eq!(other.applied_index, 0, "it has kept its log until the end");
    let done = await_status("the end", &|it| it.ready).await;
    assert!(done.fetched_bytes < KEYS * VALUE_BYTES * 5 / 4, "{}", done.fetched_bytes);
    assert_holds(&rebuilt, (0..KEYS).map(|it| (it, if it < HOT_KEYS { version } else { 0 }))).await;
}

/// Listens for connections to `address`, and breaks each after it has carried `bytes_max` back.
async fn flaky_way_to(address: String, bytes_max: u64) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let own = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        while let Ok((mut near, _)) = listener.accept().await {
            let Ok(mut far) = TcpStream::connect(&address).await else { continue };
            tokio::spawn(async move {
                let ((mut requests, mut back), (replies, mut on)) = (near.split(), far.split());
                let mut replies = replies.take(bytes_max);
                tokio::select! {
                    _ = copy(&mut requests, &mut on) => {}
                    _ = copy(&mut replies, &mut back) => {}
                }
            });
        }
    });
    own
}

#[tokio::test]
async fn a_transfer_ends_although_no_connection_carries_a_whole_file() {
    let mut cluster = Cluster::start(3, SHORT_LOG).await;
    trim_past(&mut cluster, 10).await;
    cluster.nodes[0].kill();
    fs::remove_dir_all(cluster.nodes[0].data_dir.join("state")).unwrap();
    for peer in [1, 2].map(|node| cluster.nodes[node].peer.clone()) {
        let flaky = flaky_way_to(peer.clone(), 2 << 20).await;
        cluster.nodes[0].flags = cluster.nodes[0].flags.replace(&peer, &flaky);
    }
    cluster.start_all().await;
    cluster.assert_nothing_is_lost().await;
    let status = cluster.nodes[0].status().await;
    assert!((15 << 20..status.state_bytes * 5 / 4).contains(&status.fetched_bytes), "{status:?}");
    assert_eq!(count(&cluster.nodes[0], "the connection failed"), 0);
}

#[tokio::test]
async fn what_a_transfer_has_left_goes_once_the_node_needs_none() {
    let cluster = Cluster::start(1, "").await;
    let incoming = cluster.nodes[0].data_dir.join("state/incoming");
    fs::create_dir_all(incoming.join("files")).unwrap();
    eventually("its deletion", async || (!incoming.exists()).then_some(()).ok_or(())).await;
}

async fn back_up(node: &Node, to: &Path) {
    tidemark(&format!("backup --endpoints {} {}", node.client, to.display())).await.unwrap();
}

#[tokio::test]
async fn a_backup_from_another_node_than_its_bases_copies_only_new_values() {
    let mut cluster = Cluster::start(3, "").await;
    let [base, backup] = ["1", "2"].map(|name| cluster.dir.path().join(name));
    cluster.write(100, 50_000).await;
    back_up(&cluster.nodes[0], &base).await;
    cluster.nodes[0].kill();
    cluster.write(10, 50_000).await;
    let sent = bytes_sent(&cluster, &backup, &format!("--base {}", base.display())).await;
    assert!((500_000..600_000).contains(&sent), "{sent} bytes were sent");
    fs::remove_dir_all(&base).unwrap();
    assert_restores(&backup, &cluster).await;
}

/// Values that end with their own CRC-32C all have the same one.
fn self_checked_value() -> Vec<u8> {
    let mut value = vec![0; 1000];
    fastrand::fill(&mut value);
    let step = |crc: u32, _| crc >> 1 ^ 0x82f6_3b78 & (crc & 1).wrapping_neg();
    let crc = value.iter().fold(!0, |crc, byte| (0..8).fold(crc ^ u32::from(*byte), step));
    value.extend((!crc).to_le_bytes());
    value
}

#[tokio::test]
async fn a_base_from_another_cluster_is_not_used_although_its_values_have_the_same_checksums() {
    let (mut ours, mut theirs) = (Cluster::start(1, "").await, Cluster::start(1, "").await);
    for cluster in [&mut ours, &mut theirs] {
        let mut client = cluster.nodes[0].connect().await;
        for (key, value) in (0..20).map(|number| (key(number), self_checked_value())) {
            let put = client.put(key.as_str(), value.clone(), None).await.unwrap();
            cluster.acknowledged.insert(key, (put.header().unwrap().revision(), value));
        }
    }
    let revisions =
        |cluster: &Cluster| cluster.acknowledged.values().map(|it| it.0).collect::<Vec<_>>();
    assert_eq!(revisions(&ours), revisions(&theirs));

    let [base, backup] = ["1", "2"].map(|name| ours.dir.path().join(name));
    back_up(&theirs.nodes[0], &base).await;
    let sent = bytes_sent(&ours, &backup, &format!("--base {}", base.display())).await;
    assert_restores(&backup, &ours).await;
    assert!(sent > 20_000, "{sent} bytes were sent");
}
