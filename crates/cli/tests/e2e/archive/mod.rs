//! Clusters write archives, to a directory and to S3, and other clusters are restored from them.

mod bad_input;
mod evidence;
mod s3;

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::time::{Duration, SystemTime};

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use serde_json::Value;
use tidemark_core::archive::Report;

use self::s3::{BUCKET, Proxy, Server, Weather};
use crate::cluster::Cluster;
use crate::node::Node;
use crate::program::{
    TIDEMARK, assert_says, command, etcdctl, eventually, repository, run, tidemark,
};
use crate::sales::{owner, sell};

/// An archive, and how a command reaches it.
#[derive(Clone)]
struct Place {
    url: String,
    /// That of its key, if it has one.
    flags: String,
    variables: Vec<(&'static str, String)>,
}

impl Place {
    fn in_directory(dir: &Path) -> Self {
        Self {
            url: dir.join("archive").display().to_string(),
            flags: String::new(),
            variables: Vec::new(),
        }
    }

    fn in_bucket(address: &str) -> Self {
        Self {
            url: format!("{BUCKET}/eu/prod"),
            flags: String::new(),
            variables: s3::variables(address),
        }
    }

    async fn with_key(self, file: &Path) -> Self {
        fs::write(file, tidemark("archive new-key").await.unwrap()).unwrap();
        Self { flags: format!("--archive-key-file {}", file.display()), ..self }
    }

    async fn run(&self, verb: &str, flags: &str) -> Result<String, String> {
        let mut command = command(TIDEMARK, &format!("{verb} {} {} {flags}", self.url, self.flags));
        run(command.envs(self.variables.clone()), "").await
    }

    fn start(&self, node: &mut Node) {
        let mut command = std::process::Command::new(TIDEMARK);
        command.envs(self.variables.clone());
        node.start_with(command);
    }

    async fn start_cluster(&self, size: u16, flags: &str) -> Cluster {
        let mut cluster = Cluster::plan(
            size,
            "127.0.0.1",
            &format!("--archive {} {} {flags}", self.url, self.flags),
        );
        cluster.nodes.iter_mut().for_each(|node| self.start(node));
        cluster.start_new("").await;
        cluster
    }

    async fn await_status(&self, what: &str, wanted: impl Fn(&Value) -> bool) -> Value {
        eventually(what, async || {
            let status: Value =
                serde_json::from_str(&self.run("archive status", "--json").await?).unwrap();
            if wanted(&status) { Ok(status) } else { Err(status.to_string()) }
        })
        .await
    }

    async fn await_revision(&self, revision: u64) -> Value {
        self.await_status("the last write", |it| it["last_revision"].as_u64() >= Some(revision))
            .await
    }

    async fn restore(&self, node: &Node, flags: &str) -> Result<String, String> {
        let settings = node.arguments().replace("serve --die-with-parent", "");
        self.run("restore", &format!("{settings} {flags}")).await
    }

    /// Restores a new cluster, which must have exactly the writes of `old` up to `revision`.
    async fn assert_restores(&self, flags: &str, old: &Cluster, revision: u64) {
        let mut new = Cluster::plan(1, "127.0.0.1", "");
        self.restore(&new.nodes[0], flags).await.unwrap();
        new.start_new("--from-seed").await;
        new.acknowledged = written_by(old, revision);
        new.assert_nothing_is_lost().await;
        let keys = etcdctl(&new.endpoints(), "get key/ --prefix --keys-only").await.unwrap();
        assert_eq!(keys.split_whitespace().count(), new.acknowledged.len());
    }

    /// The revision and the value of each key under `key/`.
    async fn export(&self, flags: &str) -> Result<BTreeMap<String, (i64, Vec<u8>)>, String> {
        let row = |line| {
            let row: Value = serde_json::from_str(line).unwrap();
            let [key, value] =
                ["key", "value"].map(|it| STANDARD.decode(row[it].as_str().unwrap()).unwrap());
            (String::from_utf8(key).unwrap(), (row["mod_revision"].as_i64().unwrap(), value))
        };
        Ok(self.run("export", &format!("--prefix key/ {flags}")).await?.lines().map(row).collect())
    }
}

fn last_write(cluster: &Cluster) -> u64 {
    cluster.acknowledged.values().map(|it| it.0.cast_unsigned()).max().unwrap()
}

fn written_by(cluster: &Cluster, revision: u64) -> BTreeMap<String, (i64, Vec<u8>)> {
    cluster
        .acknowledged
        .clone()
        .into_iter()
        .filter(|(_, it)| it.0.cast_unsigned() <= revision)
        .collect()
}

async fn await_report(node: &Node, what: &str, wanted: impl Fn(&Report) -> bool) -> Report {
    node.await_status(what, |it| it.archive.as_ref().is_some_and(&wanted)).await.archive.unwrap()
}

async fn await_alarm(node: &Node, words: &str) {
    await_report(node, words, |it| it.alarm.iter().any(|alarm| alarm.contains(words))).await;
}

/// The only started member that says it is the writer.
async fn writer(cluster: &Cluster) -> usize {
    eventually("one writer", async || {
        let mut writers = Vec::new();
        for (at, node) in cluster.nodes.iter().enumerate().filter(|(_, it)| it.is_started()) {
            writers.extend(node.status().await.archive.filter(|it| it.is_writer).map(|_| at));
        }
        <[usize; 1]>::try_from(writers)
    })
    .await[0]
}

/// A time after every write so far has been marked, and before the next.
async fn quiet_moment(place: &Place, cluster: &Cluster) -> String {
    let last = last_write(cluster);
    eventually("a mark of the last write", async || {
        let status = place.await_revision(last).await;
        let marked =
            place.export(&format!("--until {}", status["last_time"].as_str().unwrap())).await?;
        if marked == cluster.acknowledged { Ok(()) } else { Err(status.to_string()) }
    })
    .await;
    let now = humantime::format_rfc3339_millis(SystemTime::now()).to_string();
    tokio::time::sleep(Duration::from_millis(5)).await;
    now
}

#[tokio::test]
async fn any_revision_or_time_is_restored_after_the_writer_and_the_leader_were_killed() {
    for durability in ["strict", "relaxed"] {
        let dir = tempfile::tempdir().unwrap();
        let place = Place::in_directory(dir.path());
        let mut cluster = place.start_cluster(3, &format!("--durability {durability}")).await;
        cluster.write(1, 10).await;
        let first = last_write(&cluster);
        cluster.write(40, 3000).await;
        let (time, marked) = (quiet_moment(&place, &cluster).await, last_write(&cluster));
        for victim in [writer(&cluster).await, cluster.leader().await] {
            cluster.nodes[victim].kill();
            cluster.write(20, 3000).await;
            place.await_revision(last_write(&cluster)).await;
            cluster.start_all().await;
        }
        let last = last_write(&cluster);
        cluster.nodes.iter_mut().for_each(Node::kill);

        assert_eq!(place.await_revision(last).await["gaps"], Value::Array(Vec::new()));
        assert_says(&place.run("archive verify", "").await.unwrap(), "is whole");
        place.assert_restores("", &cluster, last).await;
        place.assert_restores(&format!("--until {time}"), &cluster, marked).await;
        for revision in [first, marked - 7, last - 3] {
            assert_eq!(
                place.export(&format!("--until {revision}")).await.unwrap(),
                written_by(&cluster, revision)
            );
        }
    }
}

#[tokio::test]
async fn an_encrypted_archive_in_s3_outlasts_a_store_that_fails_delays_and_repeats() {
    let Some(server) = Server::start().await else { return };
    let (proxy, dir) = (Proxy::before(&server).await, tempfile::tempdir().unwrap());
    let place = Place::in_bucket(&proxy.address).with_key(&dir.path().join("key")).await;
    let direct = Place { variables: s3::variables(&server.address), ..place.clone() };
    proxy.set(Weather::Stormy);
    let mut cluster = place.start_cluster(3, "").await;
    while proxy.harmed() < 40 {
        cluster.write(5, 2000).await;
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    direct.await_revision(last_write(&cluster)).await;
    let before_backup = last_write(&cluster);
    proxy.set(Weather::Fine);
    place.run("backup", &format!("--endpoints {}", cluster.endpoints())).await.unwrap();
    proxy.set(Weather::Stormy);
    cluster.write(30, 2000).await;
    let last = last_write(&cluster);
    let status = direct.await_revision(last).await;
    assert_eq!(
        (status["gaps"].to_string(), status["bases"].as_array().unwrap().len()),
        ("[]".to_owned(), 2)
    );
    cluster.nodes.iter_mut().for_each(Node::kill);

    // A new proxy sees only the readers.
    let proxy = Proxy::before(&server).await;
    let place = Place { variables: s3::variables(&proxy.address), ..place };
    proxy.set(Weather::Stormy);
    place.assert_restores("", &cluster, last).await;
    assert_eq!(
        place.export(&format!("--until {before_backup}")).await.unwrap(),
        written_by(&cluster, before_backup)
    );
    assert_says(&place.run("archive verify", "").await.unwrap(), "is whole");
    assert!(proxy.writes() == 0 && proxy.harmed() > 0);
}

#[tokio::test]
async fn a_store_that_is_down_holds_up_no_write_and_leaves_a_named_gap_and_a_new_base() {
    let Some(server) = Server::start().await else { return };
    let proxy = Proxy::before(&server).await;
    let (place, direct) = (Place::in_bucket(&proxy.address), Place::in_bucket(&server.address));
    let mut cluster = place.start_cluster(3, "--log-retain 4MiB").await;
    cluster.write(10, 1000).await;
    let before = last_write(&cluster);
    direct.await_revision(before).await;

    proxy.set(Weather::Silent);
    cluster.write(10, 1000).await;
    tokio::time::sleep(Duration::from_millis(500)).await;
    cluster.write(10, 1000).await;
    let missed = last_write(&cluster);
    let filler = cluster.nodes[0].connect().await;
    for node in &cluster.nodes {
        eventually("the log to drop the entries", async || {
            filler
                .kv_client()
                .put("filler", vec![7; 1 << 20], None)
                .await
                .map_err(|why| why.to_string())?;
            if node.status().await.first_index > missed { Ok(()) } else { Err(String::new()) }
        })
        .await;
        await_alarm(node, "cannot").await;
    }
    assert_says(&cluster.nodes[0].get("/metrics").await.unwrap().1, "tidemark_archive_alarm 1");

    proxy.set(Weather::Fine);
    let status = direct
        .await_status("a base after the gap", |it| it["gaps"][0]["last_revision"].is_u64())
        .await;
    let [first, last] =
        ["first_revision", "last_revision"].map(|it| status["gaps"][0][it].as_u64().unwrap());
    assert!(before < first && (first..=last).contains(&missed), "{status}");
    cluster.write(10, 1000).await;
    direct.await_revision(last_write(&cluster)).await;
    await_report(&cluster.nodes[0], "the end of the alarm", |it| {
        it.alarm.is_none() && it.gaps.len() == 1
    })
    .await;

    assert_says(
        &direct.run("archive status", "").await.unwrap(),
        &format!("GAP: it lacks revisions {first} to {last}"),
    );
    assert_says(
        &direct.export(&format!("--until {missed}")).await.unwrap_err(),
        "does not cover revision",
    );
    assert_eq!(
        direct.export(&format!("--until {before}")).await.unwrap(),
        written_by(&cluster, before)
    );
    direct.assert_restores("", &cluster, last_write(&cluster)).await;
}

fn count_files(dir: &Path) -> usize {
    walkdir::WalkDir::new(dir).into_iter().flatten().filter(|it| it.file_type().is_file()).count()
}

#[tokio::test]
async fn what_is_older_than_its_time_is_pruned_and_the_rest_still_restores() {
    let dir = tempfile::tempdir().unwrap();
    let place = Place::in_directory(dir.path());
    let mut cluster = place.start_cluster(1, "--archive-keep 2s").await;
    cluster.write(20, 3000).await;
    let old = last_write(&cluster);
    place.await_revision(old).await;
    let runs = walkdir::WalkDir::new(dir.path().join("archive/runs")).into_iter().flatten();
    let old_runs: Vec<_> =
        runs.filter(|it| it.file_type().is_file()).map(walkdir::DirEntry::into_path).collect();
    let first_manifest = dir.path().join(format!("archive/manifests/{}", u64::MAX - 1));
    while old_runs.iter().any(|it| it.exists()) || first_manifest.exists() {
        assert!(cluster.acknowledged.len() < 1500, "old objects are never deleted");
        cluster.write(1, 3000).await;
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    let last = last_write(&cluster);
    place.await_revision(last).await;
    cluster.nodes[0].stop().await;

    let first = place.await_revision(last).await["first_revision"].as_u64().unwrap();
    assert!(first >= old && count_files(&dir.path().join("archive/manifests")) <= 100);
    assert_says(
        &place.export(&format!("--until {}", first - 1)).await.unwrap_err(),
        "does not cover",
    );
    assert_eq!(
        place.export(&format!("--until {first}")).await.unwrap(),
        written_by(&cluster, first)
    );
    assert_says(&place.run("archive verify", "").await.unwrap(), "is whole");
    place.assert_restores("", &cluster, last).await;
}

#[tokio::test]
async fn a_backup_to_s3_sends_only_what_is_new_and_needs_only_its_own_role() {
    let Some(server) = Server::start().await else { return };
    let (place, mut cluster) = (Place::in_bucket(&server.address), Cluster::start(3, "").await);
    cluster.write(200, 100_000).await;
    let endpoints = format!("--endpoints {}", cluster.endpoints());
    let new_bytes = |said: String| crate::recover::number_after(&said, "of which ");
    assert!(new_bytes(place.run("backup", &endpoints).await.unwrap()) > 20_000_000);
    let first = place.await_revision(last_write(&cluster)).await["last_revision"].as_u64().unwrap();

    cluster.write(10, 100_000).await;
    for arguments in [
        "user add root:secret",
        "user add nightly:secret",
        "user add reader:secret",
        "role add tidemark-backup",
        "user grant-role nightly tidemark-backup",
        "role add all",
        "role grant-permission all readwrite key --from-key",
        "user grant-role reader all",
        "auth enable",
    ] {
        etcdctl(&cluster.nodes[0].client, arguments).await.unwrap();
    }
    assert_says(
        &place.run("backup", &format!("{endpoints} --user reader:secret")).await.unwrap_err(),
        "permission denied",
    );
    let sent = new_bytes(
        place.run("backup", &format!("{endpoints} --user nightly:secret")).await.unwrap(),
    );
    assert!((1_000_000..2_000_000).contains(&sent), "{sent}");
    let mut reported = 0;
    for node in &cluster.nodes {
        let metrics = node.get("/metrics").await.unwrap().1;
        reported = reported.max(crate::recover::number_after(
            &metrics,
            "\ntidemark_last_backup_timestamp_seconds ",
        ));
    }
    assert!(reported > 1_700_000_000);
    for forbidden in ["get key/000000", "user add eve:secret", "move-leader 1"] {
        etcdctl(&cluster.endpoints(), &format!("--user nightly:secret {forbidden}"))
            .await
            .unwrap_err();
    }
    assert_eq!(place.export("").await.unwrap(), cluster.acknowledged);
    place.assert_restores(&format!("--until {first}"), &cluster, first).await;
}

/// The commands come from the document itself.
#[tokio::test]
async fn the_runbook_puts_a_deleted_prefix_back_and_names_a_slot_that_was_sold_meanwhile() {
    let dir = tempfile::tempdir().unwrap();
    let place = Place::in_directory(dir.path()).with_key(&dir.path().join("key")).await;
    let mut cluster = place.start_cluster(3, "").await;
    sell(&cluster.nodes[0], "key/seat", "ada").await;
    let granted = etcdctl(&cluster.endpoints(), "lease grant 600").await.unwrap();
    let lease = granted.split_whitespace().nth(1).unwrap();
    etcdctl(&cluster.endpoints(), &format!("put key/hold ada --lease {lease}")).await.unwrap();
    cluster.write(300, 500).await;
    let last = last_write(&cluster);
    let time = eventually("a mark of the last write", async || {
        let time = place.await_revision(last).await["last_time"].as_str().unwrap().to_owned();
        let marked = place.export(&format!("--until {time}")).await?;
        if marked.len() == 302 { Ok(time) } else { Err(time) }
    })
    .await;
    etcdctl(&cluster.endpoints(), "del key/ --prefix").await.unwrap();
    sell(&cluster.nodes[0], "key/seat", "ben").await;

    let runbook = fs::read_to_string(repository("docs/runbook.md")).unwrap();
    let (_, section) = runbook.split_once("\n## Keys were deleted by mistake\n").unwrap();
    let script = section.split("```").nth(1).unwrap().strip_prefix("sh\n").unwrap();
    let programs = Path::new(TIDEMARK).parent().unwrap().display();
    let mut shell = command("sh", "-euc");
    shell
        .arg(script)
        .current_dir(dir.path())
        .env("PATH", format!("{programs}:{}", std::env::var("PATH").unwrap()));
    shell.envs([
        ("ARCHIVE", &*place.url),
        ("PREFIX", "key/"),
        ("TIME", &time),
        ("ENDPOINTS", &cluster.endpoints()),
    ]);
    shell.env("TIDEMARK_ARCHIVE_KEY_FILE", dir.path().join("key"));
    for summary in
        ["300 keys have been put back, and 0 were", "0 keys have been put back, and 300 were"]
    {
        let said = run(&mut shell, "").await.unwrap_err();
        for words in [summary, "- key/seat\n", "1 keys had leases", "have other values now"] {
            assert_says(&said, words);
        }
    }
    assert_eq!(owner(&cluster.nodes[1], "key/seat").await.unwrap().0, "ben");
    assert_eq!(owner(&cluster.nodes[1], "key/hold").await, None);
    let mut client = cluster.nodes[2].connect().await;
    for (key, (_, value)) in &cluster.acknowledged {
        assert_eq!(client.get(key.as_str(), None).await.unwrap().kvs()[0].value(), value);
    }
}
