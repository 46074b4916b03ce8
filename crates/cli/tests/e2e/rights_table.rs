//! Every method, called by each kind of client that lacks its right, at a node in each state.

use std::time::Duration;

use bytes::{BufMut, BytesMut};
use tidemark_etcd::{Client, method, pb};
use tokio::task::JoinSet;

use self::Needs::{Key, Nothing, Root, User};
use crate::cluster::Cluster;
use crate::node::Node;
use crate::program::{TIME_LIMIT, etcdctl, eventually};

#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Needs {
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
    (Key, b"\x12\x05\x0a\x03\x0a\x01k", "Txn"),
    (Key, b"\x0a\x05\x0a\x01k\x18\x01", "Watch/Watch"),
    (Key, b"\x0a\x0c\x0a\x01k\x12\x03k/7\x18\x01\x20\x07", "Proclaim Resign"),
    (Root, b"\x08\x02", "Compact MemberRemove MemberPromote MoveLeader"),
    (Root, b"\x0a\x12http://127.0.0.1:1\x10\x01", "MemberAdd"),
    (Root, b"\x08\x01\x22\x02\x05\x00", "Backup"),
    (Root, b"", "HashKV Defragment Vouch Finish AuthEnable AuthDisable UserList RoleList"),
    (Root, b"", "ReleaseSpans"),
    (Root, NAMED, "UserGet UserDelete RoleAdd RoleGet RoleDelete RoleGrantPermission"),
    (Root, b"\x0a\x01k\x12\x01k", "UserAdd UserChangePassword RoleRevokePermission"),
    (Root, b"\x0a\x01k\x12\x01k", "UserGrantRole UserRevokeRole"),
];

const DENIALS: [&str; 3] = ["user name is empty", "invalid auth token", "permission denied"];

/// Every path that the sources declare, with its row.
fn methods() -> impl Iterator<Item = (&'static str, Needs, &'static [u8])> {
    let sources = [
        include_str!("../../../etcd/src/method.rs"),
        include_str!("../../../server/src/api/own.rs"),
    ];
    let paths = sources
        .into_iter()
        .flat_map(|it| it.split('"'))
        .filter(|it| it.starts_with('/') && !it.contains(' '));
    paths.map(|path| {
        let is_named =
            |name: &str| path.strip_suffix(name).is_some_and(|it| it.ends_with(['/', '.']));
        let row = ROWS.iter().find(|(.., names)| names.split(' ').any(is_named));
        let &(needs, request, _) = row.unwrap_or_else(|| panic!("{path} has no row"));
        (path, needs, request)
    })
}

/// Why a call was not served, or `None` if it was.
async fn refusal(client: &Client, path: &'static str, request: &[u8]) -> Option<String> {
    let mut frame = BytesMut::zeroed(1);
    frame.put_u32(request.len() as u32);
    frame.put(request);
    let answer = async {
        let mut answers = client.stream_framed(path, frame.freeze()).await?;
        if path != method::WATCH {
            return answers.next::<()>().await.map(|_| None);
        }
        let first = answers.next::<pb::WatchResponse>().await?;
        Ok(first.filter(|it| it.canceled).map(|it| it.cancel_reason))
    };
    answer.await.unwrap_or_else(|why| Some(why.to_string()))
}

type Metadata = &'static [(&'static str, &'static str)];

/// A node that `serves` must name the missing right. Any other may also fail in another way, or not answer.
async fn assert_all_refused(node: &Node, state: &'static str, serves: bool, user: Metadata) {
    let timeout = if serves { TIME_LIMIT } else { Duration::from_secs(2) };
    node.status().await;
    let mut calls = JoinSet::new();
    for (has, metadata) in [(Nothing, &[][..]), (Nothing, &[("token", "made-up")]), (User, user)] {
        for (path, _, request) in methods().filter(|(_, needs, _)| *needs > has) {
            let client = Client::new(&node.client).with_timeout(timeout).with_metadata(metadata);
            calls.spawn(async move {
                let why = refusal(&client, path, request).await;
                let is_right = |why: &String| !serves || DENIALS.iter().any(|it| why.contains(it));
                assert!(
                    why.as_ref().is_some_and(is_right),
                    "{state}: {path} with {metadata:?}: {why:?}"
                );
            });
        }
    }
    calls.join_all().await;
}

async fn await_mark(node: &Node) {
    eventually("the mark", async || node.data_dir.join("USERS").metadata()).await;
}

#[tokio::test]
async fn no_node_that_has_heard_of_users_serves_a_call_without_its_right() {
    let mut cluster = Cluster::start(3, "").await;
    let at = cluster.nodes[0].client.clone();
    let client = Client::new(&at).with_timeout(TIME_LIMIT);
    client
        .call::<()>(method::LEASE_GRANT, &pb::LeaseGrantRequest { id: 7, ttl: 3600 })
        .await
        .unwrap();
    for arguments in
        ["put k v --lease 7", "user add root:secret", "user add idle:secret", "auth enable"]
    {
        etcdctl(&at, arguments).await.unwrap();
    }
    let token = client.with_login("idle:secret".parse().ok()).token().await.unwrap().unwrap();
    let user: Metadata = vec![("token", &*token.to_str().unwrap().to_owned().leak())].leak();
    await_mark(&cluster.nodes[2]).await;
    assert_all_refused(&cluster.nodes[2], "serving", true, user).await;

    cluster.nodes[..2].iter_mut().for_each(Node::kill);
    assert_all_refused(&cluster.nodes[2], "cut off", false, user).await;
    cluster.nodes[2].kill();
    cluster.nodes[2].start();
    assert_all_refused(&cluster.nodes[2], "restarted alone", false, user).await;
    cluster.nodes[2].kill();
    std::fs::remove_dir_all(cluster.nodes[2].data_dir.join("state")).unwrap();
    cluster.nodes[2].start();
    assert_all_refused(&cluster.nodes[2], "without a state", false, user).await;
    cluster.nodes[..2].iter_mut().for_each(Node::start);
    assert_all_refused(&cluster.nodes[2], "catching up", false, user).await;
    cluster.leader().await;

    cluster.nodes[2].kill();
    cluster.nodes[2].wipe();
    cluster.nodes[2].start();
    await_mark(&cluster.nodes[2]).await;
    assert_all_refused(&cluster.nodes[2], "on a new disk", false, user).await;
    cluster.leader().await;

    let removal =
        format!("--user root:secret member remove {:x}", cluster.nodes[2].status().await.member_id);
    eventually("the removal", async || match etcdctl(&at, &removal).await {
        Err(why) if !why.contains("member not found") => Err(why),
        _ => Ok(()),
    })
    .await;
    assert_all_refused(&cluster.nodes[2], "removed", false, user).await;
    let read = async || etcdctl(&at, "--user root:secret get k --prefix").await;
    assert_eq!(eventually("a read", read).await, "k\nv\n");
}
