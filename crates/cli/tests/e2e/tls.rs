//! TLS for clients, and mutual TLS between members.

use std::fs;
use std::path::Path;

use rcgen::ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DnType, ExtendedKeyUsagePurpose, IsCa,
    KeyPair,
};
use tempfile::TempDir;
use tidemark_etcd::Tls;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::bad_input::PREFACE;
use crate::cluster::Cluster;
use crate::program::{assert_says, etcdctl, eventually, init, tidemark};

/// A folder of certificates. One authority signs for members and clients alike, as it should not:
/// that is the harder case.
pub struct Certificates(TempDir);

impl Certificates {
    pub fn new() -> Self {
        let dir = tempfile::tempdir().unwrap();
        let (ca, other) = (authority(dir.path(), "ca"), authority(dir.path(), "other-ca"));
        let issue = |name: &str, by, hosts: &[&str], uses: &[ExtendedKeyUsagePurpose], until| {
            let hosts: Vec<_> = hosts.iter().map(ToString::to_string).collect();
            let mut params = CertificateParams::new(hosts).unwrap();
            if name == "reports" {
                params.distinguished_name.push(DnType::CommonName, name);
            }
            params.extended_key_usages = uses.to_vec();
            params.not_after = rcgen::date_time_ymd(until, 1, 1);
            let key = KeyPair::generate().unwrap();
            let path = dir.path().join(name);
            fs::write(path.with_extension("pem"), params.signed_by(&key, by).unwrap().pem())
                .unwrap();
            fs::write(path.with_extension("key"), key.serialize_pem()).unwrap();
        };
        let (here, both) = (&["127.0.0.1"], &[ServerAuth, ClientAuth]);
        issue("member", &ca, here, both, 2999);
        issue("client", &ca, here, &[ClientAuth], 2999);
        issue("reports", &ca, &[], &[ClientAuth], 2999);
        issue("operator", &ca, &["tidemark-operator"], &[ClientAuth], 2999);
        issue("unmarked-client", &ca, &[], &[], 2999);
        issue("server", &ca, here, &[ServerAuth], 2999);
        issue("elsewhere", &ca, &["127.0.0.99"], both, 2999);
        issue("expired", &ca, here, both, 2001);
        issue("untrusted", &other, here, both, 2999);
        Self(dir)
    }

    /// The flags that name the authority, and the certificate and key of `name`.
    fn flags(&self, [ca, cert, key]: [&str; 3], name: &str) -> String {
        let dir = self.0.path().display();
        format!(" --{ca} {dir}/ca.pem --{cert} {dir}/{name}.pem --{key} {dir}/{name}.key ")
    }

    pub fn file_of(&self, name: &str) -> std::path::PathBuf {
        self.0.path().join(name).with_extension("pem")
    }

    pub fn for_clients(&self) -> String {
        self.flags(["client-ca-file", "cert-file", "key-file"], "member")
    }

    pub fn as_peer(&self, name: &str) -> String {
        self.flags(["peer-ca-file", "peer-cert-file", "peer-key-file"], name)
    }

    pub fn as_client(&self, name: &str) -> String {
        self.flags(["cacert", "cert", "key"], name)
    }

    pub fn dialler(&self, name: &str) -> Tls {
        let file = |name: &str, kind| self.0.path().join(name).with_extension(kind);
        Tls::from_pem_files(&file("ca", "pem"), Some((&file(name, "pem"), &file(name, "key"))))
            .unwrap()
    }

    pub fn anonymous_dialler(&self) -> Tls {
        Tls::from_pem_files(&self.0.path().join("ca.pem"), None).unwrap()
    }

    pub fn as_anybody(&self) -> String {
        format!(" --cacert {}/ca.pem ", self.0.path().display())
    }
}

pub fn authority(dir: &Path, name: &str) -> CertifiedIssuer<'static, KeyPair> {
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, name);
    params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    let issuer = CertifiedIssuer::self_signed(params, KeyPair::generate().unwrap()).unwrap();
    fs::write(dir.join(name).with_extension("pem"), issuer.pem()).unwrap();
    issuer
}

#[tokio::test]
async fn a_cluster_serves_etcdctl_over_tls_and_refuses_bad_certificates_with_the_reason() {
    let certificates = Certificates::new();
    let flags = certificates.for_clients() + &certificates.as_peer("member");
    let mut cluster = Cluster::plan(3, "127.0.0.1", &flags);
    cluster.start_new(&certificates.as_client("operator")).await;
    let node = &cluster.nodes[cluster.follower().await];
    let (at, good) = (format!("https://{}", node.client), certificates.as_client("client"));
    eventually("a put", async || etcdctl(&at, &format!("{good} put slot ada")).await).await;
    assert_eq!(etcdctl(&at, &format!("{good} get slot")).await.unwrap(), "slot\nada\n");
    assert_says(&etcdctl(&at, &format!("{good} member list")).await.unwrap(), &at);
    assert_says(&tidemark(&format!("status --endpoints {at} {good}")).await.unwrap(), "follower");

    for (flags, reason) in [
        (certificates.as_client("expired"), "expired"),
        (certificates.as_client("untrusted"), "UnknownIssuer"),
        (certificates.as_anybody(), "no certificates"),
        (String::new(), "corrupt message"),
    ] {
        tidemark(&format!("status --endpoints {} {flags}", node.client)).await.unwrap_err();
        node.await_message(reason).await;
    }
}

#[tokio::test]
async fn only_an_operators_certificate_changes_the_cluster_or_takes_a_backup() {
    const REFUSAL: &str = "needs a client certificate for `tidemark-operator`";
    let certificates = Certificates::new();
    let [application, operator] = ["client", "operator"].map(|it| certificates.as_client(it));
    let mut cluster = Cluster::plan(1, "127.0.0.1", &certificates.for_clients());
    cluster.nodes[0].start();
    let at = format!("https://{}", cluster.nodes[0].client);
    let refusal = init(&at, &application).await.unwrap_err();
    assert_says(&refusal, &format!("refused: this {REFUSAL}"));
    cluster.start_new(&operator).await;

    let add = "member add n2 --learner --peer-urls http://n2.invalid:1";
    for command in [add, "member promote 1", "member remove 1", "move-leader 1"] {
        let refusal = etcdctl(&at, &format!("{application} {command}")).await.unwrap_err();
        assert_says(&refusal, "PermissionDenied");
        assert_says(&refusal, REFUSAL);
    }
    let backup = format!("backup --endpoints {at} {}/backup", cluster.dir.path().display());
    assert_says(&tidemark(&format!("{backup} {application}")).await.unwrap_err(), REFUSAL);
    let vouch =
        format!("vouch --endpoints {at} --process {}", cluster.nodes[0].status().await.process);
    assert_says(&tidemark(&format!("{vouch} {application}")).await.unwrap_err(), REFUSAL);

    tidemark(&format!("{vouch} {operator}")).await.unwrap();
    tidemark(&format!("{backup} {operator}")).await.unwrap();
    etcdctl(&at, &format!("{operator} {add}")).await.unwrap();
}

#[tokio::test]
async fn clients_need_no_certificate_unless_one_is_required() {
    let certificates = Certificates::new();
    let flags = certificates.for_clients();
    let mut cluster = Cluster::plan(1, "127.0.0.1", &flags[flags.find("--cert-file").unwrap()..]);
    cluster.start_new(&certificates.as_anybody()).await;
    let at = format!("https://{}", cluster.nodes[0].client);
    etcdctl(&at, &format!("{} put slot ada", certificates.as_anybody())).await.unwrap();
}

#[tokio::test]
async fn only_a_members_certificate_can_act_as_a_peer() {
    let certificates = Certificates::new();
    let mut cluster = Cluster::start(3, &certificates.as_peer("member")).await;
    for (name, reason) in [
        ("client", "a client's, not a member's"),
        ("unmarked-client", "names no host"),
        ("expired", "expired"),
        ("untrusted", "UnknownIssuer"),
        ("server", "for client authentication"),
        ("elsewhere", "not valid for the host"),
    ] {
        cluster.nodes[2].kill();
        cluster.write(2, 10).await;
        cluster.nodes[2].flags += &certificates.as_peer(name);
        cluster.nodes[2].start();
        cluster.nodes[0].await_message(reason).await;
        cluster.nodes[2].await_message(&format!("/{name}.pem is likely to be refused")).await;
        let impostor = cluster.nodes[2].await_reason("certificate").await;
        let last = cluster.acknowledged.values().next_back().unwrap().0;
        assert!(!impostor.ready && impostor.written_index < last.cast_unsigned(), "{impostor:?}");
    }
    cluster.nodes[2].kill();
    cluster.nodes[2].flags += &certificates.as_peer("member");
    cluster.start_all().await;
    cluster.assert_nothing_is_lost().await;
}

#[tokio::test]
async fn the_status_says_why_each_silent_member_cannot_be_reached() {
    let mut cluster = Cluster::start(3, "").await;
    let leader = cluster.leader().await;
    let [first, second] = [1, 2].map(|step| (leader + step) % 3);
    let words = |it: usize| format!("o connection to n{}: Connection refused", it + 1);
    cluster.nodes[first].kill();
    let status = format!("status --endpoints {}", cluster.nodes[leader].client);
    eventually("the cause", async || {
        let shown = tidemark(&status).await?;
        if shown.contains(&words(first)) { Ok(()) } else { Err(shown) }
    })
    .await;
    cluster.nodes[second].kill();
    for silent in [first, second] {
        cluster.nodes[leader].await_reason(&words(silent)).await;
    }
}

#[tokio::test]
async fn plain_text_beyond_loopback_is_refused_until_it_is_allowed_and_then_warned_of() {
    let mut cluster = Cluster::start(1, "").await;
    let base = cluster.ports.base;
    let node = &mut cluster.nodes[0];
    node.stop().await;
    assert!(!node.messages().contains("INSECURE"));
    let exposed = format!(" --listen-client 0.0.0.0:{base} --listen-peer 0.0.0.0:{}", base + 1);
    for (flag, port) in [("--listen-client", base), ("--listen-peer", base + 1)] {
        let open = format!("{flag} 0.0.0.0:{port}");
        let refusal = tidemark(&format!("{} {open}", node.arguments())).await.unwrap_err();
        assert!(refusal.contains(&open) && refusal.contains("--insecure"), "{refusal}");
    }
    node.flags += &exposed;
    let mut allowed = std::process::Command::new(crate::program::TIDEMARK);
    allowed.env("TIDEMARK_INSECURE", "true");
    node.start_with(allowed);
    node.await_message("INSECURE: --listen-client").await;
    node.await_message("INSECURE: --listen-peer").await;
}

#[tokio::test]
async fn tls_beyond_loopback_that_asks_for_no_certificate_is_warned_of() {
    let certificates = Certificates::new();
    let flags = certificates.for_clients();
    let mut cluster = Cluster::plan(1, "127.0.0.1", &flags[flags.find("--cert-file").unwrap()..]);
    let node = &mut cluster.nodes[0];
    let exposed = format!(" --listen-client 0.0.0.0:{}", cluster.ports.base);
    node.flags += &exposed;
    node.start();
    node.await_message("asks for no certificate").await;
}

#[tokio::test]
async fn no_session_is_resumed_so_every_connection_shows_its_certificate() {
    let certificates = Certificates::new();
    let mut cluster = Cluster::plan(1, "127.0.0.1", &certificates.for_clients());
    cluster.start_new(&certificates.as_client("operator")).await;
    let [ca, cert, key] =
        ["ca.pem", "client.pem", "client.key"].map(|it| certificates.0.path().join(it));
    let tls = Tls::from_pem_files(&ca, Some((&cert, &key))).unwrap();
    for _ in 0..2 {
        let socket = TcpStream::connect(&cluster.nodes[0].client).await.unwrap();
        let mut stream = tls.connect("127.0.0.1", socket).await.unwrap();
        // A ticket for the next connection would come before the node's first byte.
        stream.write_all(PREFACE).await.unwrap();
        stream.read_u8().await.unwrap();
        assert_eq!(format!("{:?}", stream.get_ref().1.handshake_kind()), "Some(Full)");
    }
}

#[tokio::test]
async fn a_node_stops_sending_to_a_member_whose_authority_it_has_dropped() {
    let certificates = Certificates::new();
    let replace = |ca: &str, own: &str| {
        let file = |name: &str, kind| certificates.0.path().join(name).with_extension(kind);
        for (from, to, kind) in [(ca, "own-ca", "pem"), (own, "own", "pem"), (own, "own", "key")] {
            fs::copy(file(from, kind), file(to, kind)).unwrap();
        }
    };
    replace("ca", "member");
    let mut cluster = Cluster::plan(3, "127.0.0.1", &certificates.as_peer("member"));
    cluster.nodes[0].flags =
        cluster.nodes[0].flags.replace("/ca.pem", "/own-ca.pem").replace("/member.", "/own.");
    cluster.start_new("").await;
    cluster.write(3, 1).await;
    replace("other-ca", "untrusted");
    let is_closed =
        |line: &str| line.contains("no connection to") && line.contains("no longer trusted");
    let closed =
        async || cluster.nodes[0].messages().lines().any(is_closed).then_some(()).ok_or("open");
    eventually("the end of a connection that it dialled", closed).await;
}

#[tokio::test]
async fn members_in_plain_text_refuse_a_new_one_with_an_https_url() {
    let cluster = Cluster::start(1, "").await;
    let add = "member add n2 --learner --peer-urls https://127.0.0.1:1";
    assert_says(&etcdctl(&cluster.nodes[0].client, add).await.unwrap_err(), "do not use TLS");
}
