//! Tests of which peers a node trusts. It trusts each member under its own name, and nobody who was
//! removed.

use std::fs;
use std::path::PathBuf;

use rcgen::{CertificateParams, CertifiedIssuer, KeyPair};
use rustix::process::Signal;
use tempfile::TempDir;
use tidemark_core::status::Status;
use tidemark_etcd::Tls;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::cluster::Cluster;
use crate::intruder::{CHALLENGE_PURPOSE, Intruder, Opening};
use crate::members::{add_member, await_voters};
use crate::node::Node;
use crate::program::{
    assert_says, command, etcdctl, eventually, init, run, tidemark, within_limit,
};
use crate::sales::await_halt;
use crate::tls::authority;

/// A certificate authority, and a folder of what it has signed.
struct Authority {
    dir: TempDir,
    issuer: CertifiedIssuer<'static, KeyPair>,
}

impl Authority {
    fn new() -> Self {
        let dir = tempfile::tempdir().unwrap();
        Self { issuer: authority(dir.path(), "ca"), dir }
    }

    fn path(&self, file: &str) -> PathBuf {
        self.dir.path().join(file)
    }

    /// Writes `NAME.pem` and `NAME.key`. The certificate ends as the year `until` begins.
    fn issue(&self, name: &str, valid_for: &[&str], until: i32) {
        let valid_for: Vec<_> = valid_for.iter().map(ToString::to_string).collect();
        let mut params = CertificateParams::new(valid_for).unwrap();
        params.not_after = rcgen::date_time_ymd(until, 1, 1);
        let key = KeyPair::generate().unwrap();
        let certificate = params.signed_by(&key, &self.issuer).unwrap();
        fs::write(self.path(&format!("{name}.pem")), certificate.pem()).unwrap();
        fs::write(self.path(&format!("{name}.key")), key.serialize_pem()).unwrap();
    }

    fn peer_flags(&self, name: &str) -> String {
        let dir = self.dir.path().display();
        format!(
            " --peer-ca-file {dir}/ca.pem --peer-cert-file {dir}/{name}.pem \
             --peer-key-file {dir}/{name}.key"
        )
    }

    fn dialler(&self, name: &str) -> Tls {
        let [cert, key] = ["pem", "key"].map(|kind| self.path(&format!("{name}.{kind}")));
        Tls::from_pem_files(&self.path("ca.pem"), Some((&cert, &key))).unwrap()
    }

    /// Three members on one host, each with a certificate for that host and for its own name.
    async fn start_cluster(&self, flags: &str) -> Cluster {
        let mut cluster = Cluster::plan(3, "127.0.0.1", flags);
        for node in &mut cluster.nodes {
            self.issue(&node.name, &["127.0.0.1", &node.name], 2999);
            node.flags += &self.peer_flags(&node.name);
        }
        cluster.start_new("").await;
        cluster
    }
}

/// Whether `key` exists, after a write that is ordered behind all that the leader has received.
async fn exists(leader: &Node, key: &str) -> bool {
    eventually("a put", async || etcdctl(&leader.client, "put barrier 1").await).await;
    !etcdctl(&leader.client, &format!("get {key}")).await.unwrap().is_empty()
}

async fn await_key(leader: &Node, key: &str) {
    eventually(key, async || exists(leader, key).await.then_some(()).ok_or("absent")).await;
}

/// Whether the leader takes a write from a connection with this opening and certificate.
async fn can_write(leader: &Node, opening: &Opening, tls: Option<&Tls>) -> bool {
    etcdctl(&leader.client, "del stolen").await.unwrap();
    if let Ok(mut intruder) = Intruder::connect(leader, opening, tls).await {
        intruder.forward_put(leader, "stolen").await;
        intruder.hang_up().await;
    }
    exists(leader, "stolen").await
}

async fn remove(cluster: &Cluster, through: usize, member_id: u64) {
    let remove = format!("member remove {member_id:x}");
    eventually("a removal", async || etcdctl(&cluster.nodes[through].client, &remove).await).await;
}

async fn a_removed_member_loses_its_open_connection(cluster: Cluster, ca: Option<&Authority>) {
    let (leader, removed) = (cluster.leader().await, cluster.follower().await);
    let (target, name) = (&cluster.nodes[leader], &cluster.nodes[removed].name);
    let tls = ca.map(|ca| ca.dialler(name));
    let opening = Opening::steal(&cluster.nodes[removed], tls.as_ref()).await;
    let mut intruder = Intruder::connect(target, &opening, tls.as_ref()).await.unwrap();
    intruder.forward_put(target, "before").await;
    await_key(target, "before").await;

    remove(&cluster, leader, cluster.nodes[removed].status().await.member_id).await;
    intruder.forward_put(target, "after").await;
    intruder.hang_up().await;
    assert!(!exists(target, "after").await, "it wrote on the connection that it had");
    assert!(!can_write(target, &opening, tls.as_ref()).await, "it wrote on a new connection");
    let unknown = Opening::record("nobody").await;
    assert!(!can_write(target, &unknown, tls.as_ref()).await, "it wrote under an unknown name");
    let knows = |why: &String| why.contains("not a member");
    cluster.nodes[removed].await_status("its removal", |it| it.waiting.iter().any(knows)).await;
}

#[tokio::test]
async fn a_removed_member_cannot_write_in_plain_text() {
    a_removed_member_loses_its_open_connection(Cluster::start(3, "").await, None).await;
}

#[tokio::test]
async fn a_removed_member_cannot_write_with_its_certificate() {
    let ca = Authority::new();
    a_removed_member_loses_its_open_connection(ca.start_cluster("").await, Some(&ca)).await;
}

#[tokio::test]
async fn a_removal_ends_a_state_transfer_and_allows_no_other() {
    let cluster = Cluster::start(3, "").await;
    let leader = cluster.leader().await;
    let (donor, removed) = (&cluster.nodes[leader], &cluster.nodes[(leader + 1) % 3]);
    let opening = Opening::steal(removed, None).await.for_transfer();
    let mut transfer = Intruder::connect(donor, &opening, None).await.unwrap();
    transfer.begin_transfer().await.unwrap();
    donor.await_message("sending the state to").await;

    remove(&cluster, leader, removed.status().await.member_id).await;
    // A donor sends nothing unasked, so a transfer ends with its next request.
    transfer.begin_transfer().await.unwrap_err();
    donor.await_message(&format!(": {} is not a member that", removed.name)).await;
    Intruder::connect(donor, &opening, None).await.unwrap().begin_transfer().await.unwrap_err();
    assert_eq!(donor.messages().matches("sending the state to").count(), 1);
}

#[tokio::test]
async fn only_a_member_is_given_values_by_their_ids() {
    let mut cluster = Cluster::start(3, "").await;
    cluster.write(1, 1000).await;
    let leader = cluster.leader().await;
    let (donor, removed) = (&cluster.nodes[leader], &cluster.nodes[(leader + 1) % 3]);
    let (revision, value) = &cluster.acknowledged["key/000000"];
    donor.await_status("the put", |it| it.applied_index >= revision.cast_unsigned()).await;
    let opening = Opening::steal(removed, None).await.for_values();
    let mut intruder = Intruder::connect(donor, &opening, None).await.unwrap();
    let fetch = async || {
        intruder
            .fetch_value(*revision, value.len())
            .await
            .unwrap()
            .ends_with(value)
            .then_some(())
            .ok_or(())
    };
    eventually("the value", fetch).await;

    remove(&cluster, leader, removed.status().await.member_id).await;
    intruder.fetch_value(*revision, value.len()).await.unwrap_err();
    for opening in [opening, Opening::record("nobody").await.for_values()] {
        let mut intruder = Intruder::connect(donor, &opening, None).await.unwrap();
        intruder.fetch_value(*revision, value.len()).await.unwrap_err();
    }
}

#[tokio::test]
async fn a_node_that_knows_none_of_the_present_members_believes_them_when_they_call() {
    let mut cluster = Cluster::start(3, "").await;
    cluster.write(3, 10).await;
    cluster.assert_nothing_is_lost().await;
    cluster.nodes[2].stop().await;
    for replaced in 0..2 {
        add_member(&mut cluster, "").await;
        cluster.nodes[3 + replaced].start();
        let leader = cluster.leader().await;
        remove(&cluster, leader, cluster.nodes[replaced].status().await.member_id).await;
        cluster.nodes[3 + replaced].await_status("the removal", |it| it.members.len() == 3).await;
        cluster.nodes[replaced].kill();
    }
    cluster.leader().await;
    cluster.write(3, 10).await;

    cluster.nodes[2].start();
    cluster.leader().await;
    cluster.assert_nothing_is_lost().await;
}

/// `n3` has known both names as those of members that were removed.
#[tokio::test]
async fn a_node_that_missed_the_addition_of_names_on_its_command_line_makes_a_majority_with_them() {
    let mut cluster = Cluster::start(5, "").await;
    for voters in [4, 3] {
        remove(&cluster, 0, cluster.nodes[voters].status().await.member_id).await;
        cluster.nodes[voters].kill();
        cluster.nodes.pop().unwrap().wipe();
        await_voters(&cluster, voters).await;
    }
    cluster.write(3, 10).await;
    cluster.nodes[2].stop().await;
    for voters in [4, 5] {
        add_member(&mut cluster, "").await;
        cluster.nodes[voters - 1].start();
        await_voters(&cluster, voters).await;
    }
    cluster.write(4, 10).await;

    cluster.nodes[..2].iter_mut().for_each(Node::kill);
    cluster.nodes[2].start();
    cluster.leader().await;
    cluster.write(3, 10).await;
    cluster.assert_nothing_is_lost().await;
}

#[tokio::test]
async fn a_certificate_speaks_only_for_its_own_member() {
    let ca = Authority::new();
    let cluster = ca.start_cluster("").await;
    let leader = cluster.leader().await;
    let [target, victim, other] = [0, 1, 2].map(|offset| &cluster.nodes[(leader + offset) % 3]);
    let opening = Opening::steal(victim, Some(&ca.dialler(&other.name))).await;
    ca.issue("elsewhere", &["192.0.2.1"], 2999);
    ca.issue("host-only", &["127.0.0.1"], 2999);
    for (certificate, is_accepted) in [
        ("elsewhere", false),
        (other.name.as_str(), false),
        (victim.name.as_str(), true),
        ("host-only", true),
    ] {
        let wrote = can_write(target, &opening, Some(&ca.dialler(certificate))).await;
        assert_eq!(wrote, is_accepted, "the certificate {certificate}, as {}", victim.name);
    }
    target.await_message("its certificate is not valid for").await;
}

#[tokio::test]
async fn a_member_cannot_send_raft_messages_as_another_members_disk() {
    const TERM: u64 = 1000;
    let cluster = Cluster::start(3, "").await;
    let [target, sender, other] = [0, 1, 2].map(|number| &cluster.nodes[number]);
    let opening = Opening::steal(sender, None).await;
    let heartbeat_from = async |node: &Node, term| {
        let (from, to) = (node.status().await.member_id, target.status().await.member_id);
        let mut intruder = Intruder::connect(target, &opening, None).await.unwrap();
        intruder.send_heartbeat(target.status().await.cluster_id, from, to, term).await;
        intruder.hang_up().await;
    };
    heartbeat_from(other, 2 * TERM).await;
    heartbeat_from(sender, TERM).await;
    let status = target.await_status("the sender's term", |it| it.term >= TERM).await;
    assert!(status.term < 2 * TERM, "it believed a heartbeat in another member's name");
}

#[tokio::test]
async fn nobody_speaks_for_a_member_that_was_added_and_has_not_started() {
    const TERM: u64 = 1000;
    let mut cluster = Cluster::start(3, "").await;
    cluster.write(1, 1000).await;
    let seat = u64::from_str_radix(&add_member(&mut cluster, "").await, 16).unwrap();
    let [target, member] = [0, 1].map(|number| &cluster.nodes[number]);
    let (revision, value) = &cluster.acknowledged["key/000000"];
    let is_current = |it: &Status| it.members.len() == 4 && it.applied_index >= *revision as u64;
    let Status { cluster_id, member_id, .. } = target.await_status("the seat", is_current).await;

    let stranger = Opening::record("stranger").await;
    for name in ["", "stranger"] {
        let opening = stranger.clone().posing_as(name, seat);
        if let Ok(mut intruder) = Intruder::connect(target, &opening, None).await {
            intruder.send_heartbeat(cluster_id, seat, member_id, 2 * TERM).await;
            intruder.hang_up().await;
        }
        if let Ok(mut intruder) = Intruder::connect(target, &opening.for_values(), None).await {
            intruder.fetch_value(*revision, value.len()).await.unwrap_err();
        }
    }
    // Once a later heartbeat has had its effect, so would those have had.
    let opening = Opening::steal(member, None).await;
    let mut intruder = Intruder::connect(target, &opening, None).await.unwrap();
    intruder.send_heartbeat(cluster_id, member.status().await.member_id, member_id, TERM).await;
    let status = target.await_status("the member's term", |it| it.term >= TERM).await;
    assert!(status.term < 2 * TERM, "it believed a heartbeat from a vacant seat");
}

/// Its seed becomes a cluster of one, which is a successor of theirs and answers at its old address.
#[tokio::test]
async fn a_removed_member_cannot_take_the_cluster_over_by_recovering_its_disk() {
    let mut cluster = Cluster::start(3, "").await;
    cluster.write(3, 10).await;
    cluster.assert_nothing_is_lost().await;
    let removed_id = cluster.nodes[2].status().await.member_id;
    cluster.nodes[2].stop().await;
    remove(&cluster, cluster.leader().await, removed_id).await;
    for node in &cluster.nodes[..2] {
        node.await_status("the removal", |it| it.members.len() == 2).await;
    }
    cluster.write(3, 10).await;
    // They must not forget whom they removed, though it is still in --initial-cluster.
    cluster.nodes[..2].iter_mut().for_each(Node::kill);
    cluster.nodes[..2].iter_mut().for_each(Node::start);
    cluster.leader().await;

    cluster.nodes[2].recover("--accept-loss").await.unwrap();
    cluster.nodes[2].start();
    for node in &cluster.nodes[..2] {
        node.await_message("n3 is not a member").await;
    }
    assert_says(&init(&cluster.nodes[2].client, "").await.unwrap_err(), "refused");

    // It waits for a moment at which nobody can tell it that the cluster is alive.
    cluster.nodes.iter_mut().for_each(Node::kill);
    Cluster::list_as_members(&mut cluster.nodes[2..], "");
    cluster.nodes[2].start();
    init(&cluster.nodes[2].client, "").await.unwrap();
    cluster.nodes[..2].iter_mut().for_each(Node::start);
    cluster.nodes[2].await_message("refusing n").await;
    for node in &cluster.nodes[..2] {
        let status = node.await_status("a decision", |it| it.ready || it.halted).await;
        assert!(status.ready, "{} obeyed it", node.name);
    }
    cluster.nodes[2].kill();
    cluster.assert_nothing_is_lost().await;
}

/// With certificates that name each member: an added one joins and fetches the state, a wiped one
/// rejoins, and one that was removed while it was down is told so.
#[tokio::test]
async fn members_still_come_and_go_under_tls() {
    let ca = Authority::new();
    let mut cluster = ca.start_cluster("").await;
    cluster.write(60, 1 << 20).await;
    let first = &cluster.nodes[cluster.leader().await];
    first.await_status("a trimmed log", |it| it.first_index > 1).await;

    add_member(&mut cluster, "").await;
    ca.issue("n4", &["127.0.0.1", "n4"], 2999);
    cluster.nodes[3].flags += &ca.peer_flags("n4");
    cluster.start_all().await;
    cluster.nodes[3].await_message("fetching the state from").await;

    cluster.nodes[0].kill();
    cluster.nodes[0].wipe();
    cluster.start_all().await;
    cluster.assert_nothing_is_lost().await;

    let removed_id = cluster.nodes[3].status().await.member_id;
    cluster.nodes[3].kill();
    remove(&cluster, cluster.leader().await, removed_id).await;
    cluster.nodes[3].start();
    let knows = |why: &String| why.contains("not a member");
    cluster.nodes[3].await_status("its removal", |it| it.waiting.iter().any(knows)).await;
}

/// All certificates are valid for the one host, and nothing has told the empty disk of `n9`.
#[tokio::test]
async fn an_empty_disk_takes_no_former_members_certificate_for_a_present_members() {
    let ca = Authority::new();
    let mut cluster = Cluster::plan(2, "127.0.0.1", "--join");
    for name in ["n1", "n2", "n9"] {
        ca.issue(name, &["127.0.0.1", name], 2999);
    }
    let empty = &mut cluster.nodes[1];
    empty.flags += &ca.peer_flags("n2");
    empty.start();
    empty.await_status("a start", |_| true).await;
    let opening = Opening::record("n1").await;
    for (holder, is_refused) in [("n1", false), ("n9", true)] {
        let (_, hello) = Intruder::greet(empty, &opening, Some(&ca.dialler(holder))).await.unwrap();
        let hello = String::from_utf8_lossy(&hello);
        assert_eq!(hello.contains("also covers the host of n2"), is_refused, "{hello}");
    }
}

/// The new cluster does not know the old node's name, and must still show it that it is replaced.
#[tokio::test]
async fn under_tls_a_seed_makes_a_cluster_and_a_member_that_was_left_out_halts() {
    let ca = Authority::new();
    let mut cluster = ca.start_cluster("").await;
    cluster.write(3, 10).await;
    cluster.assert_nothing_is_lost().await;
    cluster.nodes.iter_mut().for_each(Node::kill);
    let mut old = cluster.nodes.pop().unwrap();
    cluster.nodes[0].recover("--rejoin").await.unwrap();
    cluster.nodes[1].recover("--accept-loss").await.unwrap();
    Cluster::list_as_members(&mut cluster.nodes, "");
    for node in &mut cluster.nodes {
        node.flags += &ca.peer_flags(&node.name);
    }
    cluster.start_new("").await;
    old.start();
    await_halt(&old, "has been replaced").await;
    cluster.assert_nothing_is_lost().await;
}

/// The old nodes are a majority, and cannot shake hands with the new cluster in either case.
#[tokio::test]
async fn a_successor_under_a_new_authority_or_without_tls_halts_the_old_majority() {
    for has_tls in [true, false] {
        let (old_ca, new_ca) = (Authority::new(), Authority::new());
        let mut cluster = old_ca.start_cluster("").await;
        cluster.write(3, 10).await;
        let backup = cluster.dir.path().join("backup");
        let line = format!("backup {} --endpoints {}", backup.display(), cluster.endpoints());
        tidemark(&line).await.unwrap();
        cluster.nodes.iter_mut().for_each(Node::kill);
        let mut old = cluster.nodes.split_off(1);
        cluster.nodes[0].wipe();
        cluster.nodes[0].restore(&backup).await.unwrap();
        new_ca.issue("n1", &["127.0.0.1", "n1"], 2999);
        let flags = if has_tls { new_ca.peer_flags("n1") } else { String::new() };
        Cluster::list_as_members(&mut cluster.nodes, &flags);
        cluster.start_new("").await;

        let elections = |nodes: &[Node]| -> usize {
            nodes.iter().map(|node| node.messages().matches("elected leader").count()).sum()
        };
        let earlier = elections(&old);
        old.iter_mut().for_each(Node::start);
        for node in &old {
            await_halt(node, "has been replaced").await;
        }
        assert!(elections(&old) <= earlier, "they served before they halted");
        cluster.assert_nothing_is_lost().await;
        let line = format!("inspect {} --json", old[0].data_dir.display());
        assert!(!tidemark(&line).await.unwrap().contains("secret"));
    }
}

/// Anybody can listen at the address of a member that is down, and knows where a rehearsal runs.
#[tokio::test]
async fn a_stranger_that_relays_a_members_address_to_a_rehearsal_halts_nobody() {
    let ca = Authority::new();
    let mut cluster = ca.start_cluster("").await;
    cluster.write(3, 10).await;
    cluster.assert_nothing_is_lost().await;
    cluster.nodes[2].stop().await;
    let mut rehearsal = Cluster::plan(1, "127.0.0.1", "");
    let backup = cluster.dir.path().join("backup");
    let line = format!("backup {} --endpoints {}", backup.display(), cluster.endpoints());
    eventually("a backup", async || tidemark(&line).await).await;
    rehearsal.nodes[0].restore(&backup).await.unwrap();
    rehearsal.start_new("").await;

    let stranger = TcpListener::bind(&cluster.nodes[2].peer).await.unwrap();
    let mut challenges = 0;
    while challenges < 6 {
        let (mut caller, _) = within_limit("a call", stranger.accept()).await.unwrap();
        let mut callee = TcpStream::connect(&rehearsal.nodes[0].peer).await.unwrap();
        let mut preface = [0; 9];
        if caller.read_exact(&mut preface).await.is_ok() {
            callee.write_all(&preface).await.unwrap();
            challenges += usize::from(preface[8] == CHALLENGE_PURPOSE);
            let _ = tokio::io::copy_bidirectional(&mut caller, &mut callee).await;
        }
    }
    cluster.write(3, 10).await;
    cluster.assert_nothing_is_lost().await;
}

/// Waits for the metrics to say that the file with this label expires in that year.
async fn await_expiry(node: &Node, label: &str, year: i32) {
    let series = format!("tidemark_certificate_expiry_timestamp_seconds{{file=\"{label}\"}}");
    let line = format!("{series} {}\n", rcgen::date_time_ymd(year, 1, 1).unix_timestamp());
    eventually(&line, async || {
        let (_, metrics) = node.get("/metrics").await.map_err(|why| why.to_string())?;
        if metrics.contains(&line) { Ok(()) } else { Err(metrics) }
    })
    .await;
}

#[tokio::test]
async fn the_certificate_for_clients_is_replaced_without_a_restart_unless_the_new_one_is_bad() {
    let (old, new) = (Authority::new(), Authority::new());
    old.issue("server", &["127.0.0.1"], 2998);
    new.issue("server", &["127.0.0.1"], 2999);
    let dir = old.dir.path().display();
    let flags = format!("--cert-file {dir}/server.pem --key-file {dir}/server.key");
    let mut cluster = Cluster::plan(1, "127.0.0.1", &flags);
    cluster.start_new(&format!("--cacert {dir}/ca.pem")).await;
    let node = &cluster.nodes[0];
    let is_signed_by = async |ca: &Authority| {
        let ca = ca.path("ca.pem");
        tidemark(&format!("status --endpoints {} --cacert {}", node.client, ca.display())).await
    };
    node.signal(Signal::HUP);
    node.await_message("SIGHUP").await;
    await_expiry(node, "cert-file", 2998).await;

    fs::copy(new.path("server.pem"), old.path("server.pem")).unwrap();
    node.await_message("keeping the certificates that are in use").await;
    is_signed_by(&old).await.unwrap();
    let (_, metrics) = node.get("/metrics").await.unwrap();
    assert_says(&metrics, "tidemark_certificate_reload_failed 1\n");
    run(&mut command("promtool", "check metrics"), &metrics).await.unwrap();

    fs::copy(new.path("server.key"), old.path("server.key")).unwrap();
    await_expiry(node, "cert-file", 2999).await;
    is_signed_by(&new).await.unwrap();
    is_signed_by(&old).await.unwrap_err();

    old.issue("server", &["127.0.0.1"], 2001);
    node.await_message("expired on 2001-01-01").await;
    is_signed_by(&new).await.unwrap();
}

#[tokio::test]
async fn the_members_authority_is_replaced_without_a_restart() {
    let (old, new) = (Authority::new(), Authority::new());
    let mut cluster = old.start_cluster("").await;
    let tls = old.dialler("n2");
    let opening = Opening::steal(&cluster.nodes[1], Some(&tls)).await;
    let open_before = Intruder::connect(&cluster.nodes[0], &opening, Some(&tls)).await.unwrap();

    fs::write(old.path("ca.pem"), old.issuer.pem() + &new.issuer.pem()).unwrap();
    for node in &cluster.nodes {
        node.await_message("reloaded the certificates").await;
    }
    for node in &cluster.nodes {
        new.issue(&node.name, &["127.0.0.1", &node.name], 2998);
        for file in ["pem", "key"].map(|kind| format!("{}.{kind}", node.name)) {
            fs::copy(new.path(&file), old.path(&file)).unwrap();
        }
        node.signal(Signal::HUP);
        await_expiry(node, "peer-cert-file", 2998).await;
    }
    fs::write(old.path("ca.pem"), new.issuer.pem()).unwrap();
    open_before.await_close().await;
    cluster.write(3, 10).await;

    // A restart makes new connections each way.
    cluster.nodes[2].kill();
    cluster.start_all().await;
    cluster.write(3, 10).await;
    cluster.assert_nothing_is_lost().await;
}

#[tokio::test]
async fn a_certificate_that_is_about_to_expire_is_warned_of() {
    let ca = Authority::new();
    let mut params = CertificateParams::new(["127.0.0.1".to_owned()]).unwrap();
    let in_a_day = std::time::SystemTime::now() + std::time::Duration::from_hours(24);
    params.not_after = in_a_day.into();
    let key = KeyPair::generate().unwrap();
    fs::write(ca.path("n1.pem"), params.signed_by(&key, &ca.issuer).unwrap().pem()).unwrap();
    fs::write(ca.path("n1.key"), key.serialize_pem()).unwrap();
    let cluster = Cluster::start(1, &ca.peer_flags("n1")).await;
    cluster.nodes[0].await_message("n1.pem expires on").await;
}
