//! Damage to a few values costs those values at most, and nothing if any member has a good copy.

use std::fs;
use std::path::{Path, PathBuf};

use tidemark_harness::mount::{Mount, can_mount};

use crate::catch_up::{SHORT_LOG, trim_past};
use crate::cluster::Cluster;
use crate::node::Node;
use crate::program::{assert_says, etcdctl, eventually, tidemark};
use crate::tools::flip_a_bit;

/// Marks the end of the set-up in a node's messages. Until then, a slow follower may fetch a state.
const FILLED: &str = "The test has written its values.\n";

/// The files of a node's live database that have this extension.
pub fn state_files(node: &Node, extension: &str) -> Vec<PathBuf> {
    let list = |dir: &Path| fs::read_dir(dir).into_iter().flatten().flatten().map(|it| it.path());
    let is_database = |path: &PathBuf| path.to_string_lossy().contains("/db-");
    let databases = list(&node.data_dir.join("state")).filter(is_database);
    let files = databases.flat_map(|database| list(&database).collect::<Vec<_>>());
    files.filter(|file| file.extension().is_some_and(|it| it == extension)).collect()
}

/// The blob file of a node that holds `value`, and its offset there, if exactly one file does.
fn locate(node: &Node, value: &[u8]) -> Option<(PathBuf, u64)> {
    let mut places = state_files(node, "values").into_iter().filter_map(|file| {
        let offset = fs::read(&file).ok()?.windows(value.len()).position(|it| it == value)?;
        Some((file, offset as u64))
    });
    places.next().filter(|_| places.next().is_none())
}

/// How many calls the node has passed to the leader, of those that were made one at a time.
async fn count_forwarded(node: &Node) -> u64 {
    let (_, metrics) = node.get("/metrics").await.unwrap();
    let name = "tidemark_stage_seconds_count{stage=\"forward\"} ";
    metrics.lines().find_map(|line| line.strip_prefix(name)).unwrap().parse().unwrap()
}

fn key(number: usize) -> String {
    format!("key/{number:06}")
}

impl Cluster {
    /// Writes ten small values, which no log holds by the end, and stops every node.
    pub async fn fill_and_stop(&mut self) {
        self.write(10, 1000).await;
        trim_past(self, self.acknowledged[&key(9)].0.cast_unsigned()).await;
        self.assert_nothing_is_lost().await;
        self.stop_all().await;
        for node in &self.nodes {
            fs::write(&node.log_path, node.messages() + FILLED).unwrap();
        }
    }

    pub async fn stop_all(&mut self) {
        for node in &mut self.nodes {
            node.stop().await;
        }
    }

    fn corrupt(&self, node: usize, key: &str) {
        let (file, offset) = locate(&self.nodes[node], &self.acknowledged[key].1).unwrap();
        flip_a_bit(&file, offset + 500);
    }

    fn corrupt_slot(&self, node: usize, key: &str) {
        let (revision, value) = &self.acknowledged[key];
        let slots = locate(&self.nodes[node], value).unwrap().0.with_extension("slots");
        // A slot has 28 bytes. It begins with its revision, and ends with its hash.
        let is_it = |slot: &[u8]| slot.starts_with(&revision.to_le_bytes());
        let number = fs::read(&slots).unwrap().chunks(28).position(is_it).unwrap();
        flip_a_bit(&slots, number as u64 * 28 + 21);
    }

    /// Waits until the node has the value in a blob file again, and knows of no damage.
    async fn await_repair(&self, node: usize, key: &str) {
        let (node, value) = (&self.nodes[node], &self.acknowledged[key].1);
        // Until the damaged file is gone, two files hold the beginning of the value.
        let is_repaired = async || locate(node, value).and(locate(node, &value[..400])).ok_or("no");
        eventually("the repair", is_repaired).await;
        node.await_status("no damage", |it| it.warnings.is_empty()).await;
    }

    /// Stops every node, and checks that none has fetched a state since it was filled, and that each is intact.
    async fn assert_repaired_in_place(&mut self) {
        self.stop_all().await;
        for node in &self.nodes {
            let messages = node.messages();
            let (_, since_filled) = messages.split_once(FILLED).unwrap();
            assert!(!since_filled.contains("installed a checkpoint"), "{messages}");
            tidemark(&format!("verify {}", node.data_dir.display())).await.unwrap();
        }
    }

    /// Reads a key from a node's own state, with one try.
    ///
    /// A follower that has just started, or is stalled, passes the read to the leader. That is no try of
    /// its own state, but a value that it gives must be right too.
    async fn get_once(&self, node: usize, key: &str) -> Result<Vec<u8>, String> {
        let node = &self.nodes[node];
        let options = etcd_client::GetOptions::new().with_serializable();
        let got = Box::pin(eventually("a read that is not forwarded", async || {
            let before = count_forwarded(node).await;
            let got = node.connect().await.get(key, Some(options.clone())).await;
            if let (Ok(got), Some((_, value))) = (&got, self.acknowledged.get(key)) {
                assert_eq!(got.kvs()[0].value(), value, "{key}");
            }
            if count_forwarded(node).await == before { Ok(got) } else { Err(got) }
        }));
        Ok(got.await.map_err(|error| error.to_string())?.kvs()[0].value().to_vec())
    }

    async fn await_value(&self, node: usize, key: &str) {
        let value =
            eventually("the value", async || Box::pin(self.get_once(node, key)).await).await;
        assert_eq!(value, self.acknowledged[key].1);
    }

    async fn assert_reads(&self, node: usize, key: &str) {
        assert_eq!(self.get_once(node, key).await.as_ref(), Ok(&self.acknowledged[key].1));
    }
}

async fn five_nodes_with_a_flipped_bit_each(flags: &str) -> Cluster {
    let mut cluster = Cluster::start(5, &format!("{SHORT_LOG} {flags}")).await;
    cluster.fill_and_stop().await;
    (0..5).for_each(|node| cluster.corrupt(node, &key(node)));
    cluster.start_all().await;
    cluster
}

#[tokio::test]
async fn a_flipped_bit_on_every_node_is_repaired_and_the_reads_that_meet_it_are_answered() {
    let mut cluster = five_nodes_with_a_flipped_bit_each("--scrub-rate 0").await;
    for node in 0..5 {
        cluster.assert_reads(node, &key(node)).await;
    }
    for node in 0..5 {
        cluster.await_repair(node, &key(node)).await;
        let is_counted = async || {
            let (_, metrics) = cluster.nodes[node].get("/metrics").await.unwrap();
            metrics.contains("tidemark_corruptions_total 1\n").then_some(()).ok_or(metrics)
        };
        eventually("the count of corruptions", is_counted).await;
    }
    cluster.write(5, 1000).await;
    cluster.assert_nothing_is_lost().await;
    cluster.assert_repaired_in_place().await;
}

#[tokio::test]
async fn a_flipped_bit_on_every_node_is_repaired_when_only_the_scrub_meets_it() {
    let mut cluster = five_nodes_with_a_flipped_bit_each("--scrub-rate 1GiB").await;
    for node in 0..5 {
        cluster.await_repair(node, &key(node)).await;
    }
    cluster.write(5, 1000).await;
    cluster.assert_nothing_is_lost().await;
    cluster.assert_repaired_in_place().await;
}

#[tokio::test]
async fn a_sector_of_values_that_cannot_be_read_is_repaired_and_the_node_stays_up() {
    if !can_mount("an unreadable sector") {
        return;
    }
    let mut cluster = Cluster::plan(3, "127.0.0.1", &format!("{SHORT_LOG} --scrub-rate 0"));
    let dir = cluster.nodes[0].data_dir.clone();
    fs::create_dir(&dir).unwrap();
    let mount = Mount::new(&dir, 1).unwrap();
    cluster.start_new("").await;
    cluster.fill_and_stop().await;
    let (file, offset) = locate(&cluster.nodes[0], &cluster.acknowledged[&key(3)].1).unwrap();
    mount.spoil_sector(&file, offset + 500).unwrap();

    cluster.start_all().await;
    cluster.assert_reads(0, &key(3)).await;
    cluster.await_repair(0, &key(3)).await;
    cluster.assert_nothing_is_lost().await;
    cluster.assert_repaired_in_place().await;
}

#[tokio::test]
async fn a_read_is_answered_although_the_slots_are_gone_and_one_peer_hangs() {
    let mut cluster = Cluster::start(3, &format!("{SHORT_LOG} --scrub-rate 0")).await;
    cluster.fill_and_stop().await;
    let (file, _) = locate(&cluster.nodes[0], &cluster.acknowledged[&key(3)].1).unwrap();
    fs::remove_file(file.with_extension("slots")).unwrap();
    cluster.nodes[0].start();
    cluster.nodes[0].await_status("the damage", |it| it.damaged_files == 1).await;
    cluster.nodes[0].kill();
    cluster.corrupt(1, &key(4));
    fs::rename(&file, file.with_extension("gone")).unwrap();

    cluster.start_all().await;
    cluster.assert_nothing_is_lost().await;
    cluster.await_repair(0, &key(4)).await;
    cluster.await_repair(1, &key(4)).await;
    let hung = cluster.follower().await;
    let reader = (hung + 1) % 3;
    cluster.nodes[hung].freeze();
    for number in 5..10 {
        cluster.corrupt(reader, &key(number));
        cluster.assert_reads(reader, &key(number)).await;
        cluster.await_repair(reader, &key(number)).await;
    }
    cluster.nodes[hung].thaw();
    cluster.assert_repaired_in_place().await;
}

#[tokio::test]
async fn known_damage_outlives_a_restart_and_is_repaired_when_the_good_copy_returns() {
    let mut cluster = Cluster::start(3, &format!("{SHORT_LOG} --scrub-rate 0")).await;
    cluster.fill_and_stop().await;
    for node in [0, 1] {
        cluster.corrupt(node, &key(3));
        cluster.nodes[node].start();
    }
    cluster.leader().await;
    assert_says(&cluster.get_once(0, &key(3)).await.unwrap_err(), "Try again");
    cluster.nodes[0].await_status("the damage", |it| it.missing_values == 1).await;

    cluster.nodes[0].kill();
    cluster.nodes[0].start();
    let status = cluster.nodes[0].status().await;
    assert_eq!((status.damaged_files, status.missing_values, status.lost_values), (1, 1, 0));
    let revision = cluster.acknowledged[&key(3)].0;
    assert_says(&status.warnings.concat(), &format!("revisions are {revision}."));
    let (_, metrics) = cluster.nodes[0].get("/metrics").await.unwrap();
    assert_says(&metrics, "tidemark_missing_values 1\n");

    cluster.start_all().await;
    cluster.await_repair(0, &key(3)).await;
    cluster.await_repair(1, &key(3)).await;
    cluster.assert_repaired_in_place().await;
}

#[tokio::test]
async fn a_key_without_a_good_copy_fails_alone_and_holds_up_no_backup_or_rebuild() {
    let mut cluster = Cluster::start(3, &format!("{SHORT_LOG} --scrub-rate 0")).await;
    cluster.fill_and_stop().await;
    for node in 0..3 {
        cluster.corrupt(node, &key(3));
        cluster.corrupt(node, &key(4));
        cluster.corrupt(node, &key(5 + node));
    }
    cluster.start_all().await;

    // The backup is the first to meet the damage.
    let backup = cluster.dir.path().join("backup").display().to_string();
    let said = tidemark(&format!("backup {backup} --endpoints {}", cluster.nodes[0].client)).await;
    let verdict = tidemark(&format!("verify {backup}")).await.unwrap_err();
    for said in [said.unwrap(), verdict] {
        for words in ["it lacks 2 damaged values", "key/000003", "key/000004"] {
            assert_says(&said, words);
        }
    }

    // So is the transfer, if it comes from node 1.
    cluster.nodes[2].kill();
    fs::remove_dir_all(cluster.nodes[2].data_dir.join("state")).unwrap();
    cluster.start_all().await;
    cluster.nodes[2].await_status("the loss", |it| it.lost_values == 2).await;
    for node in 0..3 {
        assert_says(&cluster.get_once(node, &key(3)).await.unwrap_err(), "damaged on every member");
    }
    let endpoints = cluster.endpoints();
    let refusal = etcdctl(&endpoints, &format!("put {} new --prev-kv", key(3))).await.unwrap_err();
    assert_says(&refusal, "DataLoss");
    let revision = cluster.acknowledged.remove(&key(3)).unwrap().0;
    cluster.acknowledged.remove(&key(4));
    cluster.assert_nothing_is_lost().await;

    // The runbook's way from a revision to its key.
    let options = etcd_client::GetOptions::new().with_all_keys().with_keys_only();
    let options = options.with_min_mod_revision(revision).with_max_mod_revision(revision);
    let found = cluster.nodes[0].connect().await.get("", Some(options)).await.unwrap();
    assert_eq!(found.kvs()[0].key(), key(3).as_bytes());

    etcdctl(&endpoints, &format!("put {} new", key(3))).await.unwrap();
    etcdctl(&endpoints, &format!("del {}", key(4))).await.unwrap();
    for node in 0..3 {
        cluster.nodes[node].await_status("no damage", |it| it.warnings.is_empty()).await;
        assert_eq!(cluster.get_once(node, &key(3)).await.unwrap(), b"new");
    }
    cluster.stop_all().await;
    for node in &cluster.nodes {
        tidemark(&format!("verify {}", node.data_dir.display())).await.unwrap();
    }
}

/// A stopped cluster with [ten values](Cluster::fill_and_stop), whose first node is on a fault disk.
async fn stopped_on_a_fault_disk(size: u16) -> (Mount, Cluster) {
    let mut cluster = Cluster::plan(size, "127.0.0.1", &format!("{SHORT_LOG} --scrub-rate 1GiB"));
    fs::create_dir(&cluster.nodes[0].data_dir).unwrap();
    let mount = Mount::new(&cluster.nodes[0].data_dir, 1).unwrap();
    cluster.start_new("").await;
    cluster.fill_and_stop().await;
    (mount, cluster)
}

fn in_database(node: &Node, name: &str) -> PathBuf {
    state_files(node, "sst")[0].with_file_name(name)
}

async fn await_one_more(node: &Node, words: &str, before: usize) {
    let has_come = async || (node.messages().matches(words).count() > before).then_some(());
    eventually(words, async || has_come().await.ok_or_else(|| node.messages())).await;
}

/// A cluster of one has no donor, and nor has one whose nodes share their storage.
#[tokio::test]
async fn a_state_that_could_not_be_read_for_a_while_is_served_again_unaided() {
    if !can_mount("an unreadable sector") {
        return;
    }
    let (mount, mut cluster) = stopped_on_a_fault_disk(1).await;
    for is_needed_to_open in [true, false] {
        let node = &mut cluster.nodes[0];
        let tables = state_files(node, "sst");
        let files = if is_needed_to_open { vec![in_database(node, "VALUES")] } else { tables };
        for file in files {
            mount.spoil_sector(&file, 0).unwrap();
        }
        let errors = node.messages().matches("Input/output error").count();
        node.start();
        await_one_more(node, "Input/output error", errors).await;
        mount.disk().mend_sectors();
        cluster.leader().await;
        cluster.assert_nothing_is_lost().await;
        cluster.nodes[0].stop().await;
    }
}

#[tokio::test]
async fn a_bad_sector_in_the_manifest_or_another_small_file_keeps_no_node_down() {
    if !can_mount("an unreadable sector") {
        return;
    }
    let (mount, mut cluster) = stopped_on_a_fault_disk(3).await;
    let files: [fn(&Node) -> PathBuf; 3] = [
        |node| in_database(node, fs::read_to_string(in_database(node, "CURRENT")).unwrap().trim()),
        |node| in_database(node, "CURRENT"),
        |node| node.data_dir.join("state/FORMAT"),
    ];
    for file in files {
        mount.spoil_sector(&file(&cluster.nodes[0]), 0).unwrap();
        cluster.start_all().await;
        cluster.assert_nothing_is_lost().await;
        cluster.stop_all().await;
    }
}

/// Returns a stopped node that has fallen behind, and has the only good copy of key 9 in its log. Nothing has
/// read the bad copies, so the others will let it skip that log.
async fn last_copy_in_a_log() -> (Cluster, usize) {
    let mut cluster = Cluster::start(3, &format!("{SHORT_LOG} --scrub-rate 0")).await;
    let away = cluster.follower().await;
    cluster.write(10, 1000).await;
    let index = cluster.acknowledged[&key(9)].0.cast_unsigned();
    cluster.nodes[away].await_status("the puts", |it| it.durable_index >= index).await;
    cluster.nodes[away].kill();
    trim_past(&mut cluster, index + 20).await;
    let others = [(away + 1) % 3, (away + 2) % 3];
    for node in others {
        cluster.nodes[node].stop().await;
    }
    for node in others {
        cluster.corrupt(node, &key(9));
        cluster.nodes[node].start();
    }
    cluster.leader().await;
    (cluster, away)
}

/// The returning node has the value in its snapshot, but has lost the slot. Its reset must wait for no reading, so
/// the old log has to outlast both the reset and the installation.
#[tokio::test]
async fn a_follower_that_resets_its_log_keeps_the_entries_whose_copies_it_has_not_read() {
    let mut cluster = Cluster::start(3, &format!("{SHORT_LOG} --scrub-rate 0")).await;
    let away = cluster.follower().await;
    cluster.write(10, 1000).await;
    cluster.assert_nothing_is_lost().await;
    let index = cluster.acknowledged[&key(9)].0.cast_unsigned();
    cluster.nodes[away].await_status("the puts", |it| it.applied_index >= index).await;
    cluster.nodes[away].stop().await;
    for file in ["slots", "values"].map(|it| state_files(&cluster.nodes[away], it)).concat() {
        // A new file, in case this one is a segment of the log too.
        let zeroes = vec![0; fs::metadata(&file).unwrap().len() as usize];
        fs::remove_file(&file).and_then(|()| fs::write(&file, zeroes)).unwrap();
    }
    trim_past(&mut cluster, index + 20).await;
    let others = [(away + 1) % 3, (away + 2) % 3];
    for node in others {
        cluster.nodes[node].stop().await;
    }
    for node in others {
        cluster.corrupt(node, &key(9));
        cluster.nodes[node].start();
    }
    cluster.leader().await;
    cluster.nodes[away].start();
    cluster.nodes[away].await_message("installed a checkpoint").await;
    await_no_emptied_log(&cluster.nodes[away]).await;
    for node in 0..3 {
        cluster.assert_reads(node, &key(9)).await;
    }
}

pub async fn await_no_emptied_log(node: &Node) {
    eventually("the end of the old log", async || {
        let left = node.data_dir.join("log/emptied").read_dir().map_or(0, Iterator::count);
        if left == 0 { Ok(()) } else { Err(left) }
    })
    .await;
}

#[tokio::test]
async fn a_value_whose_last_copy_is_in_the_log_of_a_node_that_falls_behind_is_not_lost() {
    let (mut cluster, away) = last_copy_in_a_log().await;
    cluster.nodes[away].start();
    cluster.nodes[away].await_message("installed a checkpoint").await;
    cluster.leader().await;
    for node in 0..3 {
        cluster.assert_reads(node, &key(9)).await;
    }
    await_no_emptied_log(&cluster.nodes[away]).await;
}

#[tokio::test]
async fn a_log_is_not_emptied_while_its_entries_cannot_be_kept() {
    let (mut cluster, away) = last_copy_in_a_log().await;
    let obstacle = cluster.nodes[away].data_dir.join("log/emptied");
    fs::write(&obstacle, "a file, where a directory is needed").unwrap();
    cluster.nodes[away].start();
    cluster.nodes[away].await_message("cannot keep the old log's").await;
    cluster.await_value((away + 1) % 3, &key(9)).await;

    fs::remove_file(obstacle).unwrap();
    cluster.leader().await;
    cluster.assert_nothing_is_lost().await;
}

/// Has the third node run on an empty disk, while the other two have key 3 damaged by `damage`.
async fn last_copy_on_an_unmounted_volume(damage: impl Fn(&Cluster, usize)) -> Cluster {
    let mut cluster = Cluster::start(3, &format!("{SHORT_LOG} --scrub-rate 0")).await;
    cluster.fill_and_stop().await;
    cluster.nodes[2].unmount();
    for node in [0, 1] {
        damage(&cluster, node);
        cluster.nodes[node].start();
    }
    let last = cluster.nodes[cluster.leader().await].status().await.written_index;
    trim_past(&mut cluster, last + 20).await;
    cluster.nodes[2].start();
    cluster
}

/// Brings that volume back, and waits until every node serves key 3.
async fn assert_the_volume_heals_all(cluster: &mut Cluster) {
    cluster.nodes[2].mount();
    cluster.nodes.iter_mut().filter(|node| !node.is_started()).for_each(Node::start);
    cluster.await_transfers().await;
    cluster.leader().await;
    for node in 0..3 {
        cluster.await_value(node, &key(3)).await;
    }
    cluster.assert_nothing_is_lost().await;
}

/// The others go on without the value and its hash. The volume must not take their state for the better one.
#[tokio::test]
async fn a_slot_is_not_given_up_while_its_last_copy_is_on_a_volume_that_is_not_mounted() {
    let mut cluster =
        last_copy_on_an_unmounted_volume(|cluster, node| cluster.corrupt_slot(node, &key(3))).await;
    let leader = cluster.leader().await;
    for node in &cluster.nodes {
        node.await_status("the loss", |it| it.lost_values == 1).await;
    }
    for node in 0..3 {
        cluster.get_once(node, &key(3)).await.unwrap_err();
    }
    let last = cluster.nodes[leader].status().await.written_index;
    trim_past(&mut cluster, last).await;
    assert_the_volume_heals_all(&mut cluster).await;
}

#[tokio::test]
async fn a_new_disk_joins_without_a_value_that_only_the_old_one_has_and_that_still_supplies_it() {
    let mut cluster =
        last_copy_on_an_unmounted_volume(|cluster, node| cluster.corrupt(node, &key(3))).await;
    cluster.await_transfers().await;
    cluster.leader().await;
    for node in &cluster.nodes {
        node.await_status("the loss", |it| it.lost_values == 1).await;
    }
    assert_the_volume_heals_all(&mut cluster).await;
}

#[tokio::test]
async fn a_disk_is_replaced_although_each_other_member_has_lost_a_different_slot() {
    let mut cluster = Cluster::start(3, &format!("{SHORT_LOG} --scrub-rate 0")).await;
    cluster.fill_and_stop().await;
    (0..2).for_each(|node| cluster.corrupt_slot(node, &key(2 + 5 * node)));
    cluster.nodes[2].wipe();
    cluster.start_all().await;
    cluster.assert_nothing_is_lost().await;
}

/// Each node has lost another block, so no node has a whole state to give.
#[tokio::test]
async fn a_flipped_bit_in_a_table_on_every_node_heals_unaided() {
    let mut cluster = Cluster::start(3, &format!("{SHORT_LOG} --scrub-rate 0")).await;
    cluster.write(400, 100).await;
    let last = cluster.acknowledged[&key(399)].0.cast_unsigned();
    trim_past(&mut cluster, last).await;
    cluster.assert_nothing_is_lost().await;
    cluster.stop_all().await;
    for (node, number) in cluster.nodes.iter().zip([70, 200, 330]) {
        let value = &cluster.acknowledged[&key(number)].1[40..60];
        for table in state_files(node, "sst") {
            let offset = fs::read(&table).unwrap().windows(20).position(|it| it == value);
            offset.inspect(|offset| flip_a_bit(&table, *offset as u64));
        }
    }
    cluster.start_all().await;
    // This finds each node's damage, by a read or by the checkpoint that another node fetches.
    cluster.assert_nothing_is_lost().await;
    cluster.write(5, 100).await;
    assert!(cluster.nodes.iter().any(|node| node.messages().contains("the state is mended")));
    cluster.stop_all().await;
    for node in &cluster.nodes {
        tidemark(&format!("verify {}", node.data_dir.display())).await.unwrap();
    }
}

#[tokio::test]
async fn a_removed_member_supplies_the_last_copy_of_a_value_once_it_is_added_again() {
    let mut cluster = Cluster::start(3, SHORT_LOG).await;
    cluster.fill_and_stop().await;
    (0..2).for_each(|node| cluster.corrupt(node, &key(3)));
    cluster.nodes[..2].iter_mut().for_each(Node::start);
    let mut client = cluster.nodes[cluster.leader().await].connect().await;
    let members = eventually("the members", async || client.member_list().await).await;
    let holder = members.members().iter().find(|it| it.name() == cluster.nodes[2].name).unwrap();
    eventually("the removal", async || client.member_remove(holder.id()).await).await;
    for node in 0..2 {
        cluster.get_once(node, &key(3)).await.unwrap_err();
        cluster.nodes[node].await_status("the loss", |it| it.lost_values == 1).await;
    }
    let urls = holder.peer_urls().to_vec();
    eventually("the addition", async || client.member_add(urls.clone(), None).await).await;
    cluster.nodes[2].start();
    for node in 0..3 {
        cluster.await_value(node, &key(3)).await;
    }
}

#[tokio::test]
async fn a_cluster_heals_although_no_state_opens() {
    let mut cluster = Cluster::start(3, SHORT_LOG).await;
    cluster.fill_and_stop().await;
    for node in &cluster.nodes {
        let table = state_files(node, "sst").into_iter().max().unwrap();
        flip_a_bit(&table, table.metadata().unwrap().len() - 1);
    }
    cluster.start_all().await;
    cluster.assert_nothing_is_lost().await;
    assert!(cluster.nodes.iter().any(|node| node.messages().contains("the state is mended")));
}
