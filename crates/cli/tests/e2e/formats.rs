//! Data that earlier builds wrote is read, and data in an unknown version is refused untouched.
//!
//! `../stored/make-archive` made the archives, and says what they hold.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use serde_json::Value;
use tidemark_log::{Config, Entry, Log, Meta, Op, RealDisk};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::cluster::Cluster;
use crate::node::Node;
use crate::program::{assert_says, command, repository, run, tidemark, within_limit};
use crate::tools::{contents, flip_a_bit};

const READABLE: &str = "state-2-unversioned";
const TOO_OLD: &str = "state-1";

/// A stopped node with a stored data directory, and the path of the backup that came with it.
async fn unpack(archive: &str) -> (Cluster, PathBuf) {
    let cluster = Cluster::plan(1, "127.0.0.1", "");
    let dir = cluster.dir.path();
    let mut tar = command("tar", "--extract --no-same-owner --preserve-permissions --file");
    tar.arg(repository(&format!("crates/cli/tests/stored/{archive}.tar.gz"))).current_dir(dir);
    run(&mut tar, "").await.unwrap();
    fs::rename(dir.join("data"), &cluster.nodes[0].data_dir).unwrap();
    let backup = dir.join("backup");
    (cluster, backup)
}

async fn assert_serves_slots(cluster: &mut Cluster, last: usize) {
    cluster.start_all().await;
    let mut client = cluster.nodes[0].connect().await.kv_client();
    for slot in 1..=last + 1 {
        let found = client.get(format!("slot/{slot}"), None).await.unwrap();
        let expected =
            (slot != 2 && slot <= last).then(|| slot.to_string().repeat(slot * slot * 10));
        assert!(
            found.kvs().first().map(|kv| kv.value_str().unwrap()) == expected.as_deref(),
            "{slot}"
        );
    }
    cluster.write(3, 300).await;
    cluster.assert_nothing_is_lost().await;
}

/// Every command must refuse the stopped node's directory with these words, and change no byte.
async fn assert_refused(cluster: &Cluster, words: &str) {
    let node = &cluster.nodes[0];
    let (dir, before) = (node.data_dir.display(), contents(&node.data_dir));
    let permissions = || fs::metadata(node.data_dir.join("log")).unwrap().permissions();
    let permissions_before = permissions();
    for arguments in [
        node.arguments(),
        format!("verify {dir}"),
        format!("recover {dir}"),
        format!("recover {dir} --adopt"),
        format!("recover {dir} --accept-loss"),
        format!("recover {dir} --rejoin"),
    ] {
        let error = tidemark(&arguments).await.expect_err(&arguments);
        assert_says(&error, words);
        assert!(!error.contains("is damaged"), "{error}");
    }
    let summary = tidemark(&format!("inspect {dir} --json")).await.unwrap();
    let summary: Value = serde_json::from_str(&summary).unwrap();
    assert_says(summary["unknown_format"].as_str().unwrap(), words);
    tidemark(&format!("inspect {dir} --entries")).await.unwrap();
    assert!(contents(&node.data_dir) == before, "the directory was changed");
    assert_eq!(permissions(), permissions_before);
}

async fn assert_backup_refused(backup: &Path, words: &str) {
    let cluster = Cluster::plan(1, "127.0.0.1", "");
    assert_says(&tidemark(&format!("verify {}", backup.display())).await.unwrap_err(), words);
    let error = cluster.nodes[0].restore(backup).await.unwrap_err();
    assert_says(&error, words);
    assert!(!error.contains("not a whole backup"), "{error}");
    assert!(!cluster.nodes[0].data_dir.exists());
}

async fn stopped_node() -> Cluster {
    let mut cluster = Cluster::start(1, "").await;
    cluster.write(5, 300).await;
    cluster.nodes[0].stop().await;
    cluster
}

/// Writes to a stopped node's log as another release would, with valid checksums.
pub fn write_log(
    cluster: &Cluster,
    edit_identity: impl FnOnce(&mut Value),
    entry: Option<(u8, &[u8])>,
) {
    let dir = &cluster.nodes[0].data_dir;
    let mut config = Config::new(dir.join("log"), cluster.nodes[0].runtime_dir());
    config.segment_size = 4 << 20;
    let found = Log::examine(Arc::new(RealDisk), config).unwrap();
    let mut identity: Value = serde_json::from_slice(&found.meta.host).unwrap();
    edit_identity(&mut identity);
    let meta = Meta { host: identity.to_string().into(), ..found.meta.clone() };
    let last = found.terms.last();
    let log = found.accept(meta, drop).unwrap();
    if let Some((kind, payload)) = entry {
        let payload = payload.to_vec().into();
        let entry = Entry { index: last.index + 1, term: last.term, kind, payload };
        log.submit(Op::Append(vec![entry])).unwrap();
    }
    log.close().unwrap();
}

#[tokio::test]
async fn a_stored_data_directory_and_backup_are_still_read() {
    let versioned = ["state-2-identity-1", "state-2", "state-3", "state-4", "state-6", "state-7"];
    for archive in [READABLE].into_iter().chain(versioned) {
        assert_is_read(archive).await;
    }
}

async fn assert_is_read(archive: &str) {
    let (mut cluster, backup) = unpack(archive).await;
    // Since version 0.1, a disk keeps its id only at its own address.
    let is_past_version_10 = ["state-6", "state-7"].contains(&archive);
    let _lock = is_past_version_10.then(|| {
        cluster.nodes[0] = Node::new("n1", cluster.dir.path(), "127.0.0.1", 22979);
        Cluster::list_as_members(&mut cluster.nodes, "");
        crate::upgrade::lock_addresses("node")
    });
    let dir = cluster.nodes[0].data_dir.display().to_string();
    tidemark(&format!("verify {dir}")).await.unwrap();
    // Unpacking has made a copy of the directory, and a copy does not vote until it is adopted.
    cluster.nodes[0].recover("--adopt").await.unwrap();
    assert_serves_slots(&mut cluster, 45).await;
    assert!(!cluster.nodes[0].messages().contains("damaged"), "the state was rebuilt, not read");
    let converted = cluster.nodes[0].messages().contains("converting the state");
    assert_eq!(converted, archive.starts_with("state-2"));
    let marker = fs::read_to_string(Path::new(&dir).join("state/FORMAT")).unwrap();
    // Only a cluster of version 10 raises its version by itself.
    let format = if is_past_version_10 { archive.replace('-', " ") } else { "state 8".into() };
    assert_says(&marker, &format!("{format} "));

    tidemark(&format!("verify {}", backup.display())).await.unwrap();
    let mut restored = Cluster::plan(1, "127.0.0.1", "");
    restored.nodes[0].restore(&backup).await.unwrap();
    restored.start_new("").await;
    assert_serves_slots(&mut restored, 40).await;
}

/// That build appended to its MANIFEST, so a crash could leave a part of a record at the end.
#[tokio::test]
async fn a_stored_state_whose_manifest_ends_in_half_a_record_is_still_read() {
    let (mut cluster, _) = unpack("state-2").await;
    let dir = cluster.nodes[0].data_dir.clone();
    let is_manifest = |path: &Path| path.to_str().unwrap().contains("MANIFEST");
    let (path, bytes) = contents(&dir).into_iter().find(|(path, _)| is_manifest(path)).unwrap();
    fs::write(path, [&bytes[..], &bytes[..20]].concat()).unwrap();
    cluster.nodes[0].recover("--adopt").await.unwrap();
    assert_serves_slots(&mut cluster, 45).await;
    assert!(!cluster.nodes[0].messages().contains("damaged"), "the state was rebuilt, not read");
}

#[tokio::test]
async fn a_stored_data_directory_makes_a_seed() {
    let (mut cluster, _) = unpack(READABLE).await;
    cluster.nodes[0].recover("--accept-loss").await.unwrap();
    cluster.start_new("").await;
    assert_serves_slots(&mut cluster, 45).await;
}

#[tokio::test]
async fn an_older_state_or_log_or_backup_is_refused_and_not_taken_for_damage() {
    let (cluster, backup) = unpack(TOO_OLD).await;
    assert_refused(&cluster, "version 1 of the state format").await;
    let (_readable, readable_backup) = unpack(READABLE).await;
    assert_says(
        &cluster.nodes[0].restore(&readable_backup).await.unwrap_err(),
        "version 1 of the state",
    );
    assert_backup_refused(&backup, "version 1 of the state format").await;

    fs::remove_dir_all(cluster.nodes[0].data_dir.join("state")).unwrap();
    assert_refused(&cluster, "not in this build's entry format").await;
}

#[tokio::test]
async fn a_stored_state_that_lost_its_list_of_values_is_rebuilt_and_not_taken_for_an_older_one() {
    let (mut cluster, _) = unpack(READABLE).await;
    let dir = cluster.nodes[0].data_dir.clone();
    let list = contents(&dir).into_iter().find(|(path, _)| path.ends_with("VALUES")).unwrap().0;
    fs::remove_file(list).unwrap();
    cluster.nodes[0].recover("--adopt").await.unwrap();
    assert_serves_slots(&mut cluster, 45).await;
}

#[tokio::test]
async fn a_newer_state_is_refused_and_a_damaged_marker_heals() {
    let mut cluster = stopped_node().await;
    let dir = cluster.nodes[0].data_dir.clone();
    let (marker, text) = (dir.join("state/FORMAT"), "tidemark state 99");
    let good = fs::read(&marker).unwrap();
    fs::write(&marker, format!("{text} crc32c {:08x}\n", crc_fast::crc32_iscsi(text.as_bytes())))
        .unwrap();
    assert_refused(&cluster, "version 99 of the state format").await;

    let harms: [fn(&Path); 3] = [
        |marker| flip_a_bit(marker, "tidemark state ".len() as u64),
        |marker| fs::write(marker, "tidemark state 2").unwrap(),
        |marker| fs::remove_file(marker).unwrap(),
    ];
    for harm in harms {
        fs::write(&marker, &good).unwrap();
        harm(&marker);
        let verified = tidemark(&format!("verify {}", dir.display())).await;
        assert_eq!(verified.is_err(), marker.exists(), "{verified:?}");
        cluster.start_all().await;
        cluster.assert_nothing_is_lost().await;
        cluster.nodes[0].stop().await;
        assert_eq!(fs::read(&marker).unwrap(), good);
    }
    assert!(!cluster.nodes[0].messages().contains("damaged"), "the state was rebuilt");
}

#[tokio::test]
async fn a_newer_identity_record_is_refused() {
    for (field, format) in [("version", "identity"), ("entry_version", "entry")] {
        let cluster = stopped_node().await;
        let raise = |identity: &mut Value| {
            assert!(identity[field].is_u64(), "{identity}");
            identity[field] = 99.into();
        };
        write_log(&cluster, raise, None);
        assert_refused(&cluster, &format!("version 99 of the {format} format")).await;
    }
}

#[tokio::test]
async fn an_entry_of_an_unknown_kind_or_encoding_is_refused() {
    let unknown_kind = (200, &b"a lease, say"[..]);
    let unknown_effect = (1, &b"\x09\x01k\x00"[..]);
    let unknown_membership = (2, &b"not JSON"[..]);
    for entry in [unknown_kind, unknown_effect, unknown_membership] {
        let cluster = stopped_node().await;
        write_log(&cluster, |_| {}, Some(entry));
        assert_refused(&cluster, "not in this build's entry format").await;
    }
}

#[tokio::test]
async fn a_newer_log_is_refused() {
    let cluster = stopped_node().await;
    // One copy is enough: an upgrade may have been interrupted between the two.
    let path = cluster.nodes[0].data_dir.join("log/meta.a");
    let mut frame = fs::read(&path).unwrap();
    frame[8] = 99;
    let end = 16 + u32::from_le_bytes(frame[12..16].try_into().unwrap()) as usize;
    let checksum = crc_fast::crc32_iscsi(&frame[..end]);
    frame[end..end + 4].copy_from_slice(&checksum.to_le_bytes());
    fs::write(&path, frame).unwrap();
    assert_refused(&cluster, "has format 99").await;
}

#[tokio::test]
async fn a_newer_backup_is_refused() {
    let cluster = Cluster::start(1, "").await;
    let backup = cluster.dir.path().join("backup");
    let back_up = format!("backup --endpoints {} {}", cluster.endpoints(), backup.display());
    tidemark(&back_up).await.unwrap();
    let good = fs::read(backup.join("LISTING")).unwrap();
    for (offset, format) in [(8, "backup"), (9, "state")] {
        let mut listing = good[..good.len() - 4].to_vec();
        listing[offset] = 99;
        listing.extend(crc_fast::crc32_iscsi(&listing).to_le_bytes());
        fs::write(backup.join("LISTING"), listing).unwrap();
        assert_backup_refused(&backup, &format!("version 99 of the {format} format")).await;
    }
}

fn call_of_newer_release(name: &str) -> Vec<u8> {
    let formats = r#"{"peer protocol":{"oldest":98,"newest":99}}"#;
    let hello = format!(r#"{{"name":"{name}","disk":9,"formats":{formats}}}"#).into_bytes();
    let length = hello.len() as u32;
    let header = [length, !length, crc_fast::crc32_iscsi(&hello)].map(u32::to_le_bytes).concat();
    [b"TIDEMK\x00\x02\x00", &header[..], &hello].concat()
}

/// Runs `check` while a node of another release keeps calling `node`.
async fn while_called_by(name: &str, node: &Node, check: impl Future<Output = ()>) {
    let call = async {
        loop {
            if let Ok(mut socket) = tokio::net::TcpStream::connect(&node.peer).await {
                socket.write_all(&call_of_newer_release(name)).await.unwrap();
                socket.read_to_end(&mut Vec::new()).await.unwrap();
            }
            tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        }
    };
    tokio::select! {
        () = check => {}
        () = call => {}
    }
}

#[tokio::test]
async fn init_is_refused_while_another_release_calls() {
    let mut cluster = Cluster::plan(1, "127.0.0.1", "");
    cluster.nodes[0].start();
    let node = &cluster.nodes[0];
    let check = async {
        node.await_message("versions 98 to 99").await;
        crate::program::assert_init_gives_up(&node.client, 5, "run the same release").await;
    };
    while_called_by("n9", node, check).await;
}

#[tokio::test]
async fn a_member_that_was_upgraded_alone_names_the_releases_and_not_a_disaster() {
    let mut cluster = Cluster::start(3, "").await;
    cluster.nodes[1..].iter_mut().for_each(Node::kill);
    let node = &cluster.nodes[0];
    let check = async { drop(node.await_reason("run the same release").await) };
    while_called_by("n2", node, check).await;
}

#[tokio::test]
async fn a_peer_with_no_version_in_common_is_refused_with_the_reason() {
    let newer = call_of_newer_release("n9");
    let older = b"TIDEMK\x00\x01\x00".to_vec();
    for (bytes, words) in
        [(newer, "versions 98 to 99 of the peer"), (older, "version 1 of the peer")]
    {
        let cluster = Cluster::start(1, "").await;
        let mut socket = tokio::net::TcpStream::connect(&cluster.nodes[0].peer).await.unwrap();
        socket.write_all(&bytes).await.unwrap();
        within_limit("the connection's end", socket.read_to_end(&mut Vec::new())).await.unwrap();
        cluster.nodes[0].await_message(words).await;
    }
}
