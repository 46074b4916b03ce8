//! Every method and path on every port, called by each kind of client that lacks its right, at a node in each state.

use std::time::Duration;

use bytes::{BufMut, BytesMut};
use futures_util::future::join_all;
use prost_reflect::{DescriptorPool, DynamicMessage};
use tidemark_etcd::batch::BatchResponse;
use tidemark_etcd::batch::reply::Reply;
use tidemark_etcd::{Client, JSON_ROUTES, Tls, method, pb};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use self::Needs::{Connection, Key, Nothing, Root, User};
use crate::cluster::Cluster;
use crate::intruder::{Intruder, Opening};
use crate::node::Node;
use crate::program::{TIME_LIMIT, etcdctl, eventually, init};
use crate::tls::Certificates;

#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub enum Needs {
    /// No method needs as little: a caller that has only this lacks a valid certificate.
    Connection,
    Nothing,
    User,
    Key,
    Root,
}

/// A request whose first field is `k`.
const NAMED: &[u8] = b"\x0a\x01k";

/// What these methods need, with a valid request of theirs. Lease 7 has the key `k`.
const ROWS: &[(Needs, &[u8], &str)] = &[
    (Nothing, b"", "Status MemberList Alarm AuthStatus Authenticate Login Init"),
    (Nothing, b"", "Health/Check Health/Watch"),
    (User, b"\x08\x07", "LeaseGrant LeaseTimeToLive LeaseLeases"),
    (Key, b"\x08\x07", "LeaseRevoke LeaseKeepAlive"),
    (Key, NAMED, "Range Put DeleteRange Lock Unlock Campaign Leader Observe"),
    (Key, b"\x0a\x01k\x10\x01", "KV/Add"),
    (Key, b"\x0a\x05\x0a\x03\x0a\x01k", "Batch"),
    (Key, b"\x12\x05\x0a\x03\x0a\x01k", "Txn"),
    (Key, b"\x0a\x05\x0a\x01k\x18\x01", "Watch/Watch"),
    (Key, b"\x0a\x0c\x0a\x01k\x12\x03k/7\x18\x01\x20\x07", "Proclaim Resign"),
    (Root, b"\x08\x02", "Compact MemberRemove MemberPromote MoveLeader"),
    (Root, b"\x0a\x12http://127.0.0.1:1\x10\x01", "MemberAdd"),
    (Root, b"\x08\x02\x12\x12http://127.0.0.1:1", "MemberUpdate"),
    (Root, b"\x08\x01\x22\x02\x05\x00", "Backup"),
    (Root, b"", "HashKV Defragment Vouch Finish AuthEnable AuthDisable UserList RoleList"),
    (Root, b"", "ReleaseSpans Snapshot Standbys/Change Promotion/Order"),
    (Root, NAMED, "UserGet UserDelete RoleAdd RoleGet RoleDelete RoleGrantPermission"),
    (Root, b"\x0a\x01k\x12\x01k", "UserAdd UserChangePassword RoleRevokePermission"),
    (Root, b"\x0a\x01k\x12\x01k", "UserGrantRole UserRevokeRole"),
];

/// A certificate without a user is "not found". Every user that a request names exists.
const DENIALS: [&str; 4] =
    ["user name is empty", "user name not found", "invalid auth token", "permission denied"];

fn paths_in(source: &'static str) -> impl Iterator<Item = &'static str> {
    source.split('"').filter(|it| it.starts_with('/') && !it.contains(' '))
}

/// Every path that the sources declare, with its row.
pub fn methods() -> impl Iterator<Item = (&'static str, Needs, &'static [u8])> {
    let sources = [
        include_str!("../../../etcd/src/method.rs"),
        include_str!("../../../server/src/api/own.rs"),
    ];
    sources.into_iter().flat_map(paths_in).map(|path| {
        let is_named =
            |name: &str| path.strip_suffix(name).is_some_and(|it| it.ends_with(['/', '.']));
        let row = ROWS.iter().find(|(.., names)| names.split(' ').any(is_named));
        let &(needs, request, _) = row.unwrap_or_else(|| panic!("{path} has no row"));
        (path, needs, request)
    })
}

/// Why a call was not served, or `None` if it was.
pub async fn refusal(client: &Client, path: &'static str, request: &[u8]) -> Option<String> {
    let mut frame = BytesMut::zeroed(1);
    frame.put_u32(request.len() as u32);
    frame.put(request);
    let answer = async {
        let mut answers = client.stream_framed(path, frame.freeze()).await?;
        if path == method::BATCH {
            answers.next::<()>().await?;
            let reply =
                answers.next::<BatchResponse>().await?.and_then(|mut it| it.replies.pop()?.reply);
            return Ok(if let Some(Reply::Error(it)) = reply { Some(it.message) } else { None });
        }
        if path != method::WATCH {
            return answers.next::<()>().await.map(|_| None);
        }
        let first = answers.next::<pb::WatchResponse>().await?;
        Ok(first.filter(|it| it.canceled).map(|it| it.cancel_reason))
    };
    answer.await.unwrap_or_else(|why| Some(why.to_string()))
}

/// Each JSON path of those methods, with its request.
fn json_methods() -> Vec<(String, Needs, String)> {
    let pool = DescriptorPool::decode(tidemark_etcd::DESCRIPTORS).unwrap();
    let translate = |(json, grpc): &(&str, &str)| {
        let (_, needs, request) = methods().find(|(path, ..)| path == grpc)?;
        let (service, name) = grpc[1..].split_once('/').unwrap();
        let method =
            pool.get_service_by_name(service).unwrap().methods().find(|it| it.name() == name);
        let request = DynamicMessage::decode(method.unwrap().input(), request).unwrap();
        Some((format!("/v3/{json}"), needs, serde_json::to_string(&request).unwrap()))
    };
    JSON_ROUTES.iter().filter_map(translate).collect()
}

/// Whether an answer has a whole line that refuses a watcher. Its stream stays open.
fn is_cancelled(answer: &[u8]) -> bool {
    String::from_utf8_lossy(answer)
        .split_once("cancel_reason")
        .is_some_and(|(_, rest)| rest.contains('\n'))
}

/// One kind of client.
struct Caller {
    name: &'static str,
    has: Needs,
    metadata: &'static [(&'static str, &'static str)],
    tls: Option<Tls>,
}

impl Caller {
    /// What arrives of the answer to a request, which is a `POST` if it has a body. Only with TLS is that HTTP/2.
    async fn http(&self, address: &str, (path, body): (&str, &str), timeout: Duration) -> String {
        let verb = if body.is_empty() { "GET" } else { "POST" };
        let (header, value) =
            self.metadata.first().map_or(("Accept", "*/*"), |it| ("Authorization", it.1));
        let mut answer = Vec::new();
        let call = async {
            let mut socket = TcpStream::connect(address).await.unwrap();
            let Some(tls) = &self.tls else {
                let request = format!(
                    "{verb} {path} HTTP/1.1\r\nHost: node\r\nConnection: close\r\n{header}: {value}\r\nContent-Length: {}\r\n\r\n{body}",
                    body.len()
                );
                socket.write_all(request.as_bytes()).await.ok()?;
                while !is_cancelled(&answer) && socket.read_buf(&mut answer).await.ok()? > 0 {}
                return Some(());
            };
            let socket = tls.connect("127.0.0.1", socket).await.ok()?;
            let (mut client, connection) = h2::client::handshake(socket).await.ok()?;
            tokio::spawn(connection);
            let head = http::Request::builder().method(verb).uri(format!("https://node{path}"));
            let (response, mut stream) =
                client.send_request(head.header(header, value).body(()).unwrap(), false).ok()?;
            _ = stream.send_data(body.to_owned().into(), true);
            let (head, mut parts) = response.await.ok()?.into_parts();
            answer.extend(format!("HTTP/2.0 {}\n", head.status).bytes());
            while !is_cancelled(&answer)
                && let Some(Ok(part)) = parts.data().await
            {
                answer.extend(part);
            }
            Some(())
        };
        _ = tokio::time::timeout(timeout, call).await;
        String::from_utf8_lossy(&answer).into_owned()
    }

    /// A node that serves must name the missing right. Any other may also fail in another way, or not answer.
    async fn assert_refused_at(&self, address: &str, has: Needs, state: &str) {
        let must_deny = state == SERVING && has > Connection;
        let timeout = if must_deny { TIME_LIMIT } else { PATIENCE };
        let judge = |path: &str, why: Option<String>| {
            let is_right = |why: &String| !must_deny || DENIALS.iter().any(|it| why.contains(it));
            assert!(
                why.as_ref().is_some_and(is_right),
                "{state}: {path} by {}: {why:?}",
                self.name
            );
        };
        let client = Client::with_tls(address, self.tls.clone());
        let client = &client.with_timeout(timeout).with_metadata(self.metadata);
        let by_grpc =
            methods().filter(|(_, needs, _)| *needs > has).map(async |(path, _, request)| {
                judge(path, refusal(client, path, request).await);
            });
        let json = json_methods().into_iter().filter(|(_, needs, _)| *needs > has);
        let by_json = json.map(async |(path, _, request)| {
            let answer = self.http(address, (&path, &request), timeout).await;
            // A stream's status can come before its failure.
            let is_stream = ["watch", "keepalive", "observe"].iter().any(|it| path.ends_with(it));
            let is_served = if is_stream {
                answer.contains(r#"{"result":"#) && !answer.contains("cancel_reason")
            } else {
                answer.split(' ').nth(1) == Some("200")
            };
            judge(&path, (!is_served).then_some(answer));
        });
        tokio::join!(join_all(by_grpc), join_all(by_json));
    }

    async fn assert_pages_show_no_secret(&self, address: &str, state: &str) {
        for path in paths_in(include_str!("../../../server/src/api/probes.rs")) {
            let page = self.http(address, (path, ""), TIME_LIMIT).await;
            assert_eq!(page.starts_with("HTTP/"), self.has > Connection, "{state}: {path}: {page}");
            assert!(!page.contains("secret"), "{state}: {path} by {}: {page}", self.name);
        }
    }
}

const SERVING: &str = "serving";
/// How long a node that need not answer is given to answer wrongly.
const PATIENCE: Duration = Duration::from_secs(2);
const STRANGER: Caller = Caller { name: "a stranger", has: Nothing, metadata: &[], tls: None };

struct Table {
    callers: Vec<Caller>,
    /// A member's opening of each kind of connection. Without certificates, the peer port believes anybody.
    openings: Vec<Opening>,
}

impl Table {
    async fn assert_all_refused(&self, node: &Node, state: &str) {
        node.status().await;
        // One caller at a time, since a node drops the oldest of too many handshakes.
        let at_client_port = async {
            for caller in &self.callers {
                caller.assert_refused_at(&node.client, caller.has, state).await;
                caller.assert_pages_show_no_secret(&node.client, state).await;
            }
        };
        let at_others =
            [&node.http, &node.peer].map(|it| STRANGER.assert_refused_at(it, Connection, state));
        tokio::join!(at_client_port, join_all(at_others));
        STRANGER.assert_pages_show_no_secret(&node.http, state).await;
        for caller in &self.callers {
            for opening in &self.openings {
                let greeted = Intruder::connect(node, opening, caller.tls.as_ref()).await.is_ok();
                assert!(!greeted, "{state}: the peer port greets {}", caller.name);
            }
        }
    }
}

async fn await_mark(node: &Node) {
    eventually("the mark", async || node.data_dir.join("USERS").metadata()).await;
}

/// The user `reports` has no right. `flags` are those with which commands reach the node `at`.
async fn turn_users_on(client: &Client, at: &str, flags: &str) {
    let grant = pb::LeaseGrantRequest { id: 7, ttl: 3600 };
    client.with_timeout(TIME_LIMIT).call::<()>(method::LEASE_GRANT, &grant).await.unwrap();
    for arguments in [
        "put k v --lease 7",
        "put secret secret",
        "user add root:secret",
        "user add reports:secret",
        "user add k:secret",
        "auth enable",
    ] {
        etcdctl(at, &format!("{flags} {arguments}")).await.unwrap();
    }
}

/// `node_flags` are those of every node.
async fn check_each_state(mut cluster: Cluster, table: Table, [at, flags, node_flags]: [&str; 3]) {
    let as_root = async |arguments: &str| {
        etcdctl(at, &format!("{flags} --user root:secret {arguments}")).await
    };
    await_mark(&cluster.nodes[2]).await;
    table.assert_all_refused(&cluster.nodes[2], SERVING).await;

    cluster.nodes[..2].iter_mut().for_each(Node::kill);
    table.assert_all_refused(&cluster.nodes[2], "cut off").await;
    cluster.nodes[2].kill();
    cluster.nodes[2].start();
    table.assert_all_refused(&cluster.nodes[2], "restarted alone").await;
    cluster.nodes[2].kill();
    std::fs::remove_dir_all(cluster.nodes[2].data_dir.join("state")).unwrap();
    cluster.nodes[2].start();
    table.assert_all_refused(&cluster.nodes[2], "without a state").await;
    cluster.nodes[..2].iter_mut().for_each(Node::start);
    table.assert_all_refused(&cluster.nodes[2], "catching up").await;
    cluster.leader().await;

    cluster.nodes[2].kill();
    cluster.nodes[2].wipe();
    cluster.nodes[2].start();
    await_mark(&cluster.nodes[2]).await;
    table.assert_all_refused(&cluster.nodes[2], "on a new disk").await;
    cluster.leader().await;

    let removal = format!("member remove {:x}", cluster.nodes[2].status().await.member_id);
    eventually("the removal", async || match as_root(&removal).await {
        Err(why) if !why.contains("member not found") => Err(why),
        _ => Ok(()),
    })
    .await;
    table.assert_all_refused(&cluster.nodes[2], "removed").await;
    assert_eq!(eventually("a read", async || as_root("get k --prefix").await).await, "k\nv\n");

    cluster.nodes.iter_mut().for_each(Node::kill);
    cluster.nodes[0].recover("--accept-loss").await.unwrap();
    Cluster::list_as_members(&mut cluster.nodes[..1], node_flags);
    cluster.nodes[0].start();
    init(at, flags).await.unwrap();
    cluster.nodes[1].start();
    cluster.nodes[1].await_status("a halt", |it| it.halted).await;
    table.assert_all_refused(&cluster.nodes[1], "halted").await;
}

#[tokio::test]
async fn no_node_that_has_heard_of_users_serves_a_call_without_its_right() {
    let cluster = Cluster::start(3, "").await;
    let at = cluster.nodes[0].client.clone();
    let client = Client::new(&at).with_timeout(TIME_LIMIT);
    turn_users_on(&client, &at, "").await;
    let token = client.with_login("reports:secret".parse().ok()).token().await.unwrap().unwrap();
    let metadata = vec![("token", &*token.to_str().unwrap().to_owned().leak())].leak();
    let callers = vec![
        STRANGER,
        Caller { name: "a made-up token", metadata: &[("token", "made-up")], ..STRANGER },
        Caller { name: "a user's token", has: User, metadata, tls: None },
    ];
    check_each_state(cluster, Table { callers, openings: Vec::new() }, [&at, "", ""]).await;
}

#[tokio::test]
async fn no_node_serves_a_certificate_without_the_right_on_any_port() {
    let certificates = Certificates::new();
    let node_flags = certificates.for_clients() + &certificates.as_peer("member");
    let (mut cluster, flags) =
        (Cluster::plan(3, "127.0.0.1", &node_flags), certificates.as_client("operator"));
    cluster.start_new(&flags).await;
    let (at, with) =
        (format!("https://{}", cluster.nodes[0].client), |name| Some(certificates.dialler(name)));
    turn_users_on(&Client::with_tls(&at, with("operator")), &at, &flags).await;

    let holders = [
        ("reports", User),
        ("client", Nothing),
        ("expired", Connection),
        ("untrusted", Connection),
    ];
    let mut callers =
        Vec::from(holders.map(|(name, has)| Caller { name, has, metadata: &[], tls: with(name) }));
    callers.push(Caller { has: Connection, ..STRANGER });
    callers.push(Caller {
        has: Connection,
        tls: Some(certificates.anonymous_dialler()),
        ..STRANGER
    });
    let opening = Opening::steal(&cluster.nodes[0], with("member").as_ref()).await;
    let openings = vec![opening.clone().for_transfer(), opening.clone().for_values(), opening];
    check_each_state(cluster, Table { callers, openings }, [&at, &flags, &node_flags]).await;
}
