//! Standbys on real processes: how they start, what they serve, whom they follow, and when they halt.

mod history;

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use etcd_client::{GetOptions, WatchOptions};
use tidemark_cluster::network::{Network, NetworkSettings};
use tidemark_core::status::{Role, Status};

use self::history::History;
use crate::catch_up::{SHORT_LOG, trim_past};
use crate::cluster::Cluster;
use crate::node::Node;
use crate::program::{assert_says, copy, etcdctl, eventually, init, tidemark};
use crate::sales::{await_halt, owner, sell};
use crate::tls::Certificates;
use crate::users::{ROOT, SALES, as_root, with_users};
use crate::watch::{assert_sees, watch};

/// Lays out the standby `s{number}` beside a cluster of at most three, and does not start it.
pub fn plan(cluster: &Cluster, number: u16) -> Node {
    let port = cluster.ports.base + 10 * (2 + number);
    Node::new(&format!("s{number}"), cluster.dir.path(), "127.0.0.1", port)
}

pub fn peers<'a>(nodes: impl IntoIterator<Item = &'a Node>) -> String {
    nodes.into_iter().map(|it| it.peer.as_str()).collect::<Vec<_>>().join(",")
}

pub fn start(cluster: &Cluster, number: u16, sources: &str, flags: &str) -> Node {
    let mut standby = plan(cluster, number);
    standby.flags = format!("--standby-of {sources} {flags}");
    standby.start();
    standby
}

pub async fn ready(standby: &Node) -> Status {
    standby.await_status("ready", |it| it.ready && it.leader.is_some()).await
}

/// Checks that it shows every acknowledged write of the cluster.
async fn assert_has_all(standby: &Node, cluster: &Cluster) {
    let client = standby.connect().await;
    for (key, (revision, value)) in &cluster.acknowledged {
        let got =
            eventually("a get", async || client.kv_client().get(key.as_str(), None).await).await;
        let found = got.kvs().first().map(|it| (it.mod_revision(), it.value()));
        assert!(found == Some((*revision, value)), "{key} is wrong on {}", standby.name);
    }
}

async fn histories_hold_through_faults(durability: &str) {
    let mut cluster = Cluster::start(3, &format!("--durability {durability}")).await;
    let planned = [1, 2, 3].map(|number| plan(&cluster, number));
    let sources = peers(planned.iter().chain(&cluster.nodes));
    let mut standbys = [1, 2, 3].map(|it| start(&cluster, it, &sources, "--max-staleness 1s"));
    let history = History::record(standbys.iter());
    history.await_service_at(&[0, 1, 2]).await;
    for round in 0..4 {
        // They come to share one feed, from a follower.
        let (member, first) = eventually("one feed", async || {
            let mut fed = Vec::new();
            for (at, node) in cluster.nodes.iter().enumerate() {
                let status = node.status().await;
                fed.extend(status.feeds.into_iter().map(|name| (at, status.role, name)));
            }
            match &fed[..] {
                [(at, Role::Follower, name)] => {
                    Ok((*at, standbys.iter().position(|it| it.name == *name).unwrap()))
                }
                _ => Err(fed),
            }
        })
        .await;
        let (others, leader) = ([(first + 1) % 3, (first + 2) % 3], cluster.leader().await);
        match round {
            0 => standbys[first].kill(),
            1 => standbys[first].freeze(),
            2 => cluster.nodes[member].freeze(),
            _ => cluster.nodes[leader].kill(),
        }
        history.await_service_at(&others).await;
        match round {
            0 => standbys[first].start(),
            1 => standbys[first].thaw(),
            2 => cluster.nodes[member].thaw(),
            _ => cluster.nodes[leader].start(),
        }
        history.await_service_at(&[0, 1, 2]).await;
    }
    history.check(&cluster.nodes[0]).await;
}

#[tokio::test]
async fn the_histories_of_a_strict_clusters_standbys_hold_through_kills_and_pauses() {
    histories_hold_through_faults("strict").await;
}

#[tokio::test]
async fn the_histories_of_a_relaxed_clusters_standbys_hold_through_kills_and_pauses() {
    histories_hold_through_faults("relaxed").await;
}

#[tokio::test]
async fn the_histories_of_a_distant_region_hold_while_it_is_cut_off() {
    let cluster = Cluster::start(1, "").await;
    let (member, mut network) = (&cluster.nodes[0], Network::new(2, &NetworkSettings::default()));
    let any_port = "127.0.0.1:0".parse().unwrap();
    let far = network.add_proxy(any_port, 0, 1, member.peer.parse().unwrap()).unwrap();
    let set_delay = |from, millis| {
        network.change_link(from, 1 - from, |link| link.delay = Duration::from_millis(millis));
    };
    (0..2).for_each(|from| set_delay(from, 30));
    let first = start(&cluster, 1, &far.to_string(), "--max-staleness 1s");
    let second = start(&cluster, 2, &first.peer, "--max-staleness 1s");
    let history = History::record([member, &first, &second].into_iter());
    for from in 0..2 {
        history.await_service_at(&[0, 1, 2]).await;
        set_delay(from, 3_600_000);
        second.await_status("the end of its readiness", |it| !it.ready).await;
        history.await_service_at(&[0]).await;
        set_delay(from, 30);
    }
    history.await_service_at(&[0, 1, 2]).await;
    history.check(member).await;
}

/// Overwrites the middle of each file under `dir` that has this extension. Returns their number.
fn spoil(dir: &Path, extension: &str) -> usize {
    let spoil_one = |path: PathBuf| {
        if path.is_dir() {
            return spoil(&path, extension);
        }
        let is_chosen = path.extension().is_some_and(|it| it == extension);
        if is_chosen {
            let file = File::options().write(true).open(&path).unwrap();
            file.write_all_at(&[0x55; 64], file.metadata().unwrap().len() / 2).unwrap();
        }
        usize::from(is_chosen)
    };
    fs::read_dir(dir).unwrap().map(|it| spoil_one(it.unwrap().path())).sum()
}

#[tokio::test]
async fn a_standby_heals_from_its_source_whatever_its_disk_has_lost() {
    let mut cluster = Cluster::start(1, "").await;
    cluster.write(50, 20_000).await;
    let mut standby = start(&cluster, 1, &peers(&cluster.nodes), "");
    for fault in ["values", "sst", "seg", "log", "state"] {
        cluster.write(5, 20_000).await;
        assert_has_all(&standby, &cluster).await;
        standby.stop().await;
        match fault {
            "log" | "state" => fs::remove_dir_all(standby.data_dir.join(fault)).unwrap(),
            extension => assert!(spoil(&standby.data_dir, extension) > 0, "{extension}"),
        }
        fs::remove_dir_all(standby.runtime_dir()).unwrap();
        standby.start();
    }
    assert_has_all(&standby, &cluster).await;
}

#[tokio::test]
async fn a_chain_serves_stock_clients_and_a_standby_that_is_cut_off_ends_its_local_reads() {
    let mut cluster = Cluster::start(1, "").await;
    cluster.write(20, 2000).await;
    let mut first = start(&cluster, 1, &peers(&cluster.nodes), "");
    let second = start(&cluster, 2, &first.peer, "--max-staleness 500ms");
    assert_eq!(ready(&second).await.standby.unwrap().route, ["n1", "s1"]);
    assert_has_all(&second, &cluster).await;

    let at = &second.client;
    let lease = etcdctl(at, "lease grant 600").await.unwrap().split(' ').nth(1).unwrap().to_owned();
    etcdctl(at, &format!("put hold ada --lease {lease}")).await.unwrap();
    assert_eq!(etcdctl(at, "get hold --consistency s").await.unwrap(), "hold\nada\n");
    assert_says(&etcdctl(at, &format!("lease timetolive {lease} --keys")).await.unwrap(), "hold");
    etcdctl(at, &format!("lease keep-alive {lease} --once")).await.unwrap();
    etcdctl(at, &format!("lease revoke {lease}")).await.unwrap();
    etcdctl(at, "lock door true").await.unwrap();
    assert_eq!(etcdctl(at, "get hold").await.unwrap(), "");
    assert_says(&etcdctl(at, "member list").await.unwrap(), "n1");
    // This revision is older than the standbys' states.
    let past = cluster.acknowledged["key/000001"].0;
    let old = etcdctl(at, &format!("get key/ --prefix --keys-only --rev {past}")).await.unwrap();
    assert_eq!(old.split_whitespace().count(), 2);
    assert_says(
        &tidemark(&format!("status --endpoints {at}")).await.unwrap(),
        "s2: is fed by n1 > s1",
    );
    assert_says(&second.get("/metrics").await.unwrap().1, "tidemark_standby_lag_seconds ");

    first.stop().await;
    let is_stale =
        |it: &Status| it.standby.as_ref().unwrap().lag > Some(Duration::from_millis(500));
    second.await_status("a stale state", is_stale).await;
    let local = Some(GetOptions::new().with_serializable());
    let refusal = second.connect().await.get("hold", local).await.unwrap_err();
    assert_says(&refusal.to_string(), "this standby has no source");
    cluster.write(20, 2000).await;
    first.start();
    assert_has_all(&second, &cluster).await;
    assert_eq!(first.status().await.fetched_bytes, 0);
}

#[tokio::test]
async fn a_stalled_standby_holds_no_log_back_and_another_keeps_what_the_members_drop() {
    let mut cluster = Cluster::start(1, SHORT_LOG).await;
    let stalled = start(&cluster, 1, &peers(&cluster.nodes), "");
    // It is given the state before the member's log begins to move.
    let keeper = start(&cluster, 2, &peers(&cluster.nodes), "--log-retain 1GiB");
    let (before, _) = (ready(&stalled).await, ready(&keeper).await);
    stalled.freeze();
    for _ in 0..60 {
        cluster.write(1, 512 << 10).await;
        owner(&keeper, "any").await;
    }
    let last = cluster.acknowledged["key/000030"].0.cast_unsigned();
    cluster.nodes[0].await_status("a trimmed log", |it| it.first_index > last).await;
    let from = cluster.acknowledged["key/000000"].0;
    let options = WatchOptions::new().with_prefix().with_start_revision(from);
    assert_sees(&mut watch(&keeper, "key/", options).await, &cluster, from).await;

    trim_past(&mut cluster, last + 30).await;
    stalled.thaw();
    assert_has_all(&stalled, &cluster).await;
    stalled.await_status("a second fetch", |it| it.fetched_bytes > before.fetched_bytes).await;
}

#[tokio::test]
async fn with_users_a_standby_needs_root_and_enforces_rights() {
    let cluster = with_users(1).await;
    let member = &cluster.nodes[0];
    let standby = start(&cluster, 1, &member.peer, "");
    standby.await_reason("s1 is not admitted: run `tidemark standby add s1`").await;
    let change = async |words, user| {
        tidemark(&format!("standby {words} --endpoints {} {user}", member.client)).await
    };
    let sales = format!("--user {SALES}");
    assert_says(&change("add s1", &*sales).await.unwrap_err(), "permission denied");
    change("add s1", ROOT).await.unwrap();
    assert_eq!(change("list", ROOT).await.unwrap(), "s1\n");
    ready(&standby).await;

    let as_sales = async |words| etcdctl(&standby.client, &format!("{sales} {words}")).await;
    as_sales("put slot/1 ada").await.unwrap();
    assert_eq!(as_sales("get slot/1 --consistency s").await.unwrap(), "slot/1\nada\n");
    for words in ["put fare 1", "get secret", "get secret --consistency s"] {
        assert_says(&as_sales(words).await.unwrap_err(), "permission denied");
    }
    assert_says(&etcdctl(&standby.client, "get slot/1").await.unwrap_err(), "user name is empty");
    as_root(member, "user revoke-role sales seller").await;
    assert_says(&as_sales("get slot/1 --consistency s").await.unwrap_err(), "permission denied");

    let before = member.status().await.committed_index.max(standby.status().await.committed_index);
    change("remove s1", ROOT).await.unwrap();
    assert_says(&change("remove s1", ROOT).await.unwrap_err(), "s1 was not admitted");
    as_root(member, "put slot/2 ben").await;
    assert!(standby.await_reason("s1 is not admitted").await.committed_index <= before + 1);
}

#[tokio::test]
async fn with_tls_a_standby_needs_the_very_certificate_that_was_admitted() {
    let certificates = Certificates::new();
    let cluster = Cluster::start(1, &certificates.as_peer("member")).await;
    let member = &cluster.nodes[0];
    let mut standby = start(&cluster, 1, &member.peer, "");
    standby.await_reason("use the peers' TLS on both or on neither").await;
    standby.kill();
    standby.flags += &certificates.as_peer("elsewhere");
    standby.start();
    standby.await_reason("s1 is not admitted: run").await;
    let add = async |name, flags| {
        let file = certificates.file_of(name);
        let at = &member.client;
        tidemark(&format!("standby add s1 --endpoints {at} --peer-cert {} {flags}", file.display()))
            .await
    };
    assert_says(&add("absent", "").await.unwrap_err(), "absent.pem");
    add("member", "--shared-key").await.unwrap();
    standby.await_reason("s1 is not admitted with this certificate").await;
    add("elsewhere", "").await.unwrap();
    let revision = sell(&standby, "slot", "ada").await;
    assert_eq!(owner(member, "slot").await, Some(("ada".to_owned(), revision)));
}

#[tokio::test]
async fn a_standby_halts_at_another_cluster_or_another_history_and_keeps_its_data() {
    let (mut cluster, other) = (Cluster::start(1, "").await, Cluster::start(1, "").await);
    let mut standby = start(&cluster, 1, &peers(&cluster.nodes), "");
    ready(&standby).await;
    let (member, old) = (&mut cluster.nodes[0], cluster.dir.path().join("old"));
    member.stop().await;
    copy(&member.data_dir, &old).await;
    member.start();
    let revision = sell(&standby, "slot", "ada").await;

    standby.stop().await;
    let flags = standby.flags.clone();
    standby.flags = format!("--standby-of {}", other.nodes[0].peer);
    standby.start();
    await_halt(&standby, "belongs to another cluster").await;
    standby.stop().await;
    standby.flags = flags;
    standby.start();
    assert_eq!(owner(&standby, "slot").await, Some(("ada".to_owned(), revision)));

    // The member's machine is rolled back, and its operator says that all is well.
    member.kill();
    member.wipe();
    copy(&old, &member.data_dir).await;
    member.recover("--adopt").await.unwrap();
    member.start();
    sell(member, "slot", "ben").await;
    sell(member, "other", "ben").await;
    await_halt(&standby, "has another history").await;

    standby.stop().await;
    standby.recover("--accept-loss").await.unwrap();
    Cluster::list_as_members(std::slice::from_mut(&mut standby), "");
    standby.start();
    init(&standby.client, "--from-seed").await.unwrap();
    assert_eq!(owner(&standby, "slot").await.unwrap().0, "ada");
}

#[tokio::test]
async fn a_standby_that_has_lost_its_log_or_its_state_still_takes_no_other_history() {
    let (mut cluster, other) = (Cluster::start(1, "").await, Cluster::start(1, "").await);
    let mut standby = start(&cluster, 1, &peers(&cluster.nodes), "");
    ready(&standby).await;
    let (member, old) = (&mut cluster.nodes[0], cluster.dir.path().join("old"));
    member.stop().await;
    copy(&member.data_dir, &old).await;
    member.start();
    sell(member, "slot", "ada").await;
    assert_eq!(owner(&standby, "slot").await.unwrap().0, "ada");
    standby.stop().await;
    fs::remove_dir_all(standby.data_dir.join("log")).unwrap();

    // The second sale has the term and the revision of the first.
    member.kill();
    member.wipe();
    copy(&old, &member.data_dir).await;
    member.recover("--adopt").await.unwrap();
    member.start();
    sell(member, "slot", "ben").await;
    sell(member, "other", "ben").await;
    standby.start();
    await_halt(&standby, "has another history").await;

    standby.stop().await;
    fs::remove_dir_all(standby.data_dir.join("state")).unwrap();
    standby.flags = format!("--standby-of {}", other.nodes[0].peer);
    standby.start();
    await_halt(&standby, "belongs to another cluster").await;
}

#[tokio::test]
async fn a_backup_that_is_restored_on_an_empty_standby_serves_and_holds_its_admissions_back() {
    let mut cluster = Cluster::start(1, "").await;
    tidemark(&format!("standby add s2 --endpoints {}", cluster.endpoints())).await.unwrap();
    let backup = cluster.dir.path().join("backup");
    tidemark(&format!("backup --endpoints {} {}", cluster.endpoints(), backup.display()))
        .await
        .unwrap();
    cluster.nodes[0].kill();
    let mut seed = start(&cluster, 1, &peers(&cluster.nodes), "");
    seed.status().await;
    seed.stop().await;

    Cluster::list_as_members(std::slice::from_mut(&mut seed), "");
    assert_says(&seed.restore(&backup).await.unwrap(), "refuses the admitted standbys");
    seed.start();
    init(&seed.client, "--from-seed").await.unwrap();
    let listing = format!("release-spans --endpoints {}", seed.client);
    eventually("the quarantine", async || match tidemark(&listing).await {
        Err(said) if said.contains("the admitted standbys") => Ok(()),
        other => Err(other),
    })
    .await;
}

#[tokio::test]
async fn a_new_standby_serves_a_watch_from_the_revision_of_its_state() {
    let mut cluster = Cluster::start(1, "").await;
    cluster.write(1, 10).await;
    let standby = start(&cluster, 1, &peers(&cluster.nodes), "");
    ready(&standby).await;
    let from = cluster.acknowledged["key/000000"].0;
    let options = WatchOptions::new().with_prefix().with_start_revision(from);
    assert_sees(&mut watch(&standby, "key/", options).await, &cluster, from).await;
}

#[tokio::test]
async fn a_new_standby_starts_from_the_archive_or_else_from_its_source() {
    let place = tempfile::tempdir().unwrap();
    let archive = place.path().join("archive").display().to_string();
    let mut cluster = Cluster::start(1, &format!("--archive {archive}")).await;
    cluster.write(30, 20_000).await;
    let last = cluster.acknowledged["key/000029"].0.cast_unsigned();
    let has_all = |it: &Status| it.archive.as_ref().is_some_and(|it| it.archived_index >= last);
    cluster.nodes[0].await_status("the archive", has_all).await;
    for (number, archive) in [(1, archive.clone()), (2, archive + "-absent")] {
        let standby =
            start(&cluster, number, &peers(&cluster.nodes), &format!("--archive {archive}"));
        cluster.write(5, 20_000).await;
        assert_has_all(&standby, &cluster).await;
        assert_eq!(ready(&standby).await.fetched_bytes == 0, number == 1);
    }
}

#[tokio::test]
async fn a_members_directory_and_a_standbys_are_not_taken_for_each_other() {
    let mut cluster = Cluster::start(1, "").await;
    cluster.write(3, 10).await;
    let mut standby = start(&cluster, 1, &peers(&cluster.nodes), "");
    ready(&standby).await;
    standby.stop().await;
    let member = &mut cluster.nodes[0];
    member.stop().await;
    standby.swap_disks(member);
    for (node, words) in [(&mut standby, "is a member's or a seed"), (member, "is a standby's")] {
        node.start();
        assert!(!node.exit().await.success());
        assert_says(&node.messages(), words);
    }
    standby.swap_disks(&mut cluster.nodes[0]);
    standby.start();
    standby.await_reason("this standby has no source").await;
    cluster.start_all().await;
    assert_has_all(&standby, &cluster).await;

    for (flags, words) in [
        ("--standby-of ,", "takes 1 to 256 peer addresses"),
        ("--standby-of 0.0.0.0:1", "nobody can dial"),
        ("--standby-of a:1 --initial-cluster s1=a:2", "a standby is no member"),
        ("--initial-cluster s1=a:2 --max-staleness 1s", "needs --standby-of"),
    ] {
        let refusal = tidemark(&format!("serve --name s1 --data-dir unused {flags}")).await;
        assert_says(&refusal.unwrap_err(), words);
    }
}
