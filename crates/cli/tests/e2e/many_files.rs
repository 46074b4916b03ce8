//! A state of over 400,000 files is merged, while a backup fetches it as a member would. That
//! backup is then restored and transferred.
//!
//! The collector no longer leaves so many, so the test cuts a stopped node's blob files into one
//! for each value. `blobs/list.rs` and `blobs/slot.rs` in the store describe the formats.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use etcd_client::GetOptions;
use futures_util::{StreamExt, stream};
use prost::encoding::{decode_varint, encode_varint};

use crate::cluster::Cluster;
use crate::node::Node;
use crate::program::{TIDEMARK, command, eventually, init};

/// The collector merges some of their 500,000 files before the backup begins.
const KEYS: usize = 250_000;
const FILES_MIN: usize = 400_000;
/// This only turns a hang into a failure.
const STEP_TIME_MAX: Duration = Duration::from_mins(20);

fn key(number: usize) -> String {
    format!("key/{number:06}")
}

fn value(number: usize) -> String {
    key(number).repeat(20)
}

fn crc32c(bytes: &[u8]) -> u32 {
    crc_fast::checksum(crc_fast::CrcAlgorithm::Crc32Iscsi, bytes) as u32
}

fn database(node: &Node) -> PathBuf {
    let paths =
        fs::read_dir(node.spec.data_dir.join("state")).unwrap().map(|it| it.unwrap().path());
    paths.filter(|it| it.file_name().unwrap().to_str().unwrap().starts_with("db-")).max().unwrap()
}

fn split_blob_files(database: &Path) {
    let list = fs::read(database.join("VALUES")).unwrap();
    let mut bytes = &list[..list.len() - 4];
    let old: Vec<_> = std::iter::from_fn(|| decode_varint(&mut bytes).ok()).collect();
    let (&[through, collected, mut number], old_records) = old.split_first_chunk().unwrap();
    let mut records = Vec::new();
    for record in old_records.chunks(10) {
        let path = |number: u64, extension| database.join(format!("{number:06}.{extension}"));
        let [values, slots] = ["values", "slots"].map(|it| fs::read(path(record[0], it)).unwrap());
        for slot in slots.chunks(28) {
            let index = u64::from_le_bytes(slot[..8].try_into().unwrap());
            let field = |at: usize| u32::from_le_bytes(slot[at..at + 4].try_into().unwrap());
            let value = &values[field(12) as usize..][..field(16) as usize];
            let slot = [&slot[..12], &[0; 4], &slot[16..]].concat();
            records.extend([number, index, index, value.len() as u64, 0]);
            for (extension, bytes) in [("values", value), ("slots", &slot)] {
                fs::write(path(number, extension), bytes).unwrap();
                records.extend([bytes.len() as u64, crc32c(bytes).into()]);
            }
            records.push(slot.len() as u64);
            number += 1;
        }
    }
    let mut list = Vec::new();
    for number in [through, collected, number].into_iter().chain(records) {
        encode_varint(number, &mut list);
    }
    list.extend((!crc32c(&list)).to_le_bytes());
    fs::write(database.join("VALUES"), list).unwrap();
}

async fn run_slowly(arguments: &str) {
    let began = Instant::now();
    let output = tokio::time::timeout(STEP_TIME_MAX, command(TIDEMARK, arguments).output()).await;
    let output = output.unwrap().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    println!("{}: {:.0?}", arguments.split(' ').next().unwrap(), began.elapsed());
}

async fn wait_slowly<T>(what: &str, mut attempt: impl AsyncFnMut() -> Option<T>) -> T {
    let began = Instant::now();
    loop {
        if let Some(value) = attempt().await {
            println!("{what}: {:.0?}", began.elapsed());
            return value;
        }
        assert!(began.elapsed() < STEP_TIME_MAX, "gave up on {what}");
        tokio::time::sleep(Duration::from_millis(500)).await;
    }
}

async fn assert_holds_every_key(node: &Node) {
    let mut client = node.connect().await.kv_client();
    for first in (0..KEYS).step_by(1000) {
        let options = GetOptions::new().with_range(key(first + 1000)).with_serializable();
        let got =
            eventually("a range", async || client.get(key(first), Some(options.clone())).await);
        let values: Vec<_> =
            got.await.kvs().iter().map(|it| it.value_str().unwrap().to_owned()).collect();
        assert!(values.into_iter().eq((first..first + 1000).map(value)), "from key {first}");
    }
}

// Off by default for its time and memory. It shows that over 400,000 files pass through a backup
// and a transfer. Run it after a change to either. See journal/decisions/063-merging-blob-files.md.
#[tokio::test]
#[ignore = "it takes minutes and 8 GB: run it with `make many-files`"]
async fn a_state_of_400_000_files_is_backed_up_restored_transferred_and_merged() {
    let mut old = Cluster::start(1, "--history-retention 0").await;
    let client = old.nodes[0].connect().await.kv_client();
    let put = async |number| {
        eventually("a put", async || client.clone().put(key(number), value(number), None).await)
            .await;
    };
    stream::iter(0..KEYS).for_each_concurrent(200, put).await;
    old.nodes[0].stop().await;
    split_blob_files(&database(&old.nodes[0]));
    old.start_all().await;

    let mut new = Cluster::plan(2, "127.0.0.1", "");
    let backup = new.dir.path().join("backup");
    let files = fs::read_dir(database(&old.nodes[0])).unwrap().count();
    assert!(files >= FILES_MIN, "the state has only {files} files");
    run_slowly(&format!("backup --endpoints {} {}", old.endpoints(), backup.display())).await;
    let is_merged = || fs::read_dir(database(&old.nodes[0])).unwrap().count() < 100;
    wait_slowly("merging", async || is_merged().then_some(())).await;
    assert_holds_every_key(&old.nodes[0]).await;
    drop(old);

    let flags = new.nodes[0].arguments().replace("serve --die-with-parent", "");
    run_slowly(&format!("restore {} {flags}", backup.display())).await;
    fs::remove_dir_all(&backup).unwrap();
    new.nodes.iter_mut().for_each(Node::start);
    let (endpoints, receiver) = (new.endpoints(), &new.nodes[1]);
    init(&endpoints, "").await.unwrap();
    wait_slowly("the transfer", async || receiver.try_status().await.ok().filter(|it| it.ready))
        .await;
    for node in &new.nodes {
        assert_holds_every_key(node).await;
    }
}
