//! What every method does when its client has given up, and at a node that has no part in a serving cluster.

use std::time::Duration;

use futures_util::future::{join, join_all};
use prost::Message;
use tidemark_cluster::network::NetworkSettings;
use tidemark_etcd::election::{CampaignRequest, CampaignResponse, ProclaimRequest, ResignRequest};
use tidemark_etcd::lock::UnlockRequest;
use tidemark_etcd::pb::request_op::Request as Op;
use tidemark_etcd::{Client, batch, method, pb};
use tidemark_server::api::own;

use crate::cluster::Cluster;
use crate::node::Node;
use crate::program::{TIME_LIMIT, etcdctl, eventually, tidemark};
use crate::rights_table::{methods, refusal};
use crate::standby;

/// The methods that write nothing to the ledger. A late renewal only extends a lease, and the last three have no effect in this test's cluster.
const HARMLESS: &str = "Range Watch LeaseTimeToLive LeaseLeases MemberList Alarm Status HashKV Snapshot Defragment Authenticate \
    Login UserGet UserList RoleGet RoleList AuthStatus Check Leader Observe Backup Init Vouch Order LeaseKeepAlive \
    AuthDisable Finish ReleaseSpans";

fn name_of(path: &str) -> &str {
    path.rsplit('/').next().unwrap()
}

fn is_among(names: &str, path: &str) -> bool {
    names.split(' ').any(|name| name == name_of(path))
}

/// Gives the cluster something for each method to change, and returns a request that would do so.
async fn writes(cluster: &Cluster, leader: &Node, follower: &Node) -> Vec<(&'static str, Vec<u8>)> {
    let client = Client::new(&leader.client).with_timeout(TIME_LIMIT);
    let lines = [
        "put slot 100",
        "user add root:secret",
        "user grant-role root root",
        "user add ada:secret",
        "user add ben:secret",
        "role add agent",
        "role add spare",
        "user grant-role ada agent",
        "role grant-permission agent read slot",
    ];
    for line in lines {
        etcdctl(&leader.client, line).await.unwrap();
    }
    for id in [7, 8] {
        let grant = pb::LeaseGrantRequest { ttl: 600, id };
        client.call::<()>(method::LEASE_GRANT, &grant).await.unwrap();
    }
    let campaign =
        |name: &'static str| CampaignRequest { name: name.into(), lease: 7, value: "ada".into() };
    let won: CampaignResponse = client.call(method::CAMPAIGN, &campaign("held")).await.unwrap();
    let place = won.leader.unwrap();
    let (revision, id) = (place.rev, follower.status().await.member_id);
    let spare = vec![format!("http://127.0.0.1:{}", cluster.ports.base + 45)];

    let put = pb::PutRequest { key: "slot".into(), value: "0".into(), ..Default::default() };
    let txn = pb::TxnRequest {
        success: vec![pb::RequestOp { request: Some(Op::RequestPut(put.clone())) }],
        ..Default::default()
    };
    let batched = batch::Request {
        request: Some(batch::request::Request::Put(put.clone())),
        timeout_ms: 2000,
        ..Default::default()
    };
    let permission = pb::Permission { perm_type: 2, key: "other".into(), ..Default::default() };
    // Each of these messages has just one or two strings.
    let pair = |name: &str, role: &str| {
        pb::AuthUserRevokeRoleRequest { name: name.into(), role: role.into() }.encode_to_vec()
    };
    let standby = tidemark_kv::auth::Admitted { name: "late".into(), ..Default::default() };
    vec![
        (method::PUT, put.encode_to_vec()),
        (method::DELETE_RANGE, pair("slot", "")),
        (method::TXN, txn.encode_to_vec()),
        (
            method::ADD,
            pb::AddRequest { key: "slot".into(), delta: -1, ..Default::default() }.encode_to_vec(),
        ),
        (method::BATCH, batch::BatchRequest { requests: vec![batched] }.encode_to_vec()),
        (method::COMPACT, pb::CompactionRequest { revision, physical: false }.encode_to_vec()),
        (method::LEASE_GRANT, pb::LeaseGrantRequest { ttl: 600, id: 9 }.encode_to_vec()),
        (method::LEASE_REVOKE, pb::LeaseRevokeRequest { id: 8 }.encode_to_vec()),
        (
            method::MEMBER_ADD,
            pb::MemberAddRequest { peer_urls: spare.clone(), is_learner: true }.encode_to_vec(),
        ),
        (method::MEMBER_REMOVE, pb::MemberRemoveRequest { id }.encode_to_vec()),
        (method::MEMBER_UPDATE, pb::MemberUpdateRequest { id, peer_urls: spare }.encode_to_vec()),
        (method::MEMBER_PROMOTE, pb::MemberPromoteRequest { id }.encode_to_vec()),
        (method::MOVE_LEADER, pb::MoveLeaderRequest { target_id: id }.encode_to_vec()),
        (method::AUTH_ENABLE, Vec::new()),
        (method::USER_ADD, pair("cy", "secret")),
        (method::USER_DELETE, pair("ben", "")),
        (method::USER_CHANGE_PASSWORD, pair("ada", "late")),
        (method::USER_GRANT_ROLE, pair("ada", "root")),
        (method::USER_REVOKE_ROLE, pair("ada", "agent")),
        (method::ROLE_ADD, pair("late", "")),
        (method::ROLE_DELETE, pair("spare", "")),
        (
            method::ROLE_GRANT_PERMISSION,
            pb::AuthRoleGrantPermissionRequest { name: "agent".into(), perm: Some(permission) }
                .encode_to_vec(),
        ),
        (method::ROLE_REVOKE_PERMISSION, pair("agent", "slot")),
        (method::LOCK, campaign("free").encode_to_vec()),
        (method::UNLOCK, UnlockRequest { key: place.key.clone() }.encode_to_vec()),
        (method::CAMPAIGN, campaign("open").encode_to_vec()),
        (
            method::PROCLAIM,
            ProclaimRequest { leader: Some(place.clone()), value: "late".into() }.encode_to_vec(),
        ),
        (method::RESIGN, ResignRequest { leader: Some(place) }.encode_to_vec()),
        (
            own::CHANGE_STANDBYS,
            tidemark_kv::ChangeStandbys { standby: Some(standby), ..Default::default() }
                .encode_to_vec(),
        ),
    ]
}

/// All that those requests could change.
async fn contents(node: &Node, revision: u64) -> Vec<Result<String, String>> {
    let past = format!("get slot --rev {revision}");
    let lines = [
        "get --from-key a",
        &past,
        "lease list",
        "member list",
        "user list",
        "user get ada",
        "role list",
        "role get agent",
        "--user ada:secret get slot",
    ];
    let mut contents = join_all(lines.map(|line| etcdctl(&node.client, line))).await;
    contents.push(tidemark(&format!("standby list --endpoints {}", node.client)).await);
    contents
}

#[tokio::test]
async fn no_write_lands_that_was_given_up_at_a_member_or_a_standby_that_is_cut_off() {
    let (cluster, network) = Cluster::start_on_links("").await;
    let (leader, cut) = (&cluster.nodes[cluster.leader().await], cluster.follower().await);
    let follower = &cluster.nodes[cut];
    let standby = standby::start(&cluster, 1, &follower.peer, "");
    standby::ready(&standby).await;
    let revision = leader.status().await.applied_index;
    let writes = writes(&cluster, leader, follower).await;
    for (path, ..) in methods().filter(|(path, ..)| !is_among(HARMLESS, path)) {
        assert!(writes.iter().any(|(listed, _)| *listed == path), "{path} has no request");
    }
    let before = contents(leader, revision).await;
    assert!(before.iter().all(Result::is_ok), "{before:?}");

    network.change_links_from(cut, |link| link.is_cut = true);
    network.change_links_to(cut, |link| link.is_cut = true);
    let give_up = async |node: &Node| {
        node.await_status("no leader", |it| it.leader.is_none()).await;
        let client = Client::new(&node.client);
        eventually("a connection", async || client.connect().await).await;
        // The first calls are cancelled. The node answers the others at their deadline, and has had that time to notice.
        let cancelling = client.with_timeout(Duration::from_millis(500));
        let waiting =
            client.with_timeout(Duration::from_secs(10)).with_metadata(&[("grpc-timeout", "2S")]);
        for client in [cancelling, waiting] {
            let calls = writes.iter().map(|(path, request)| refusal(&client, path, request));
            for (refusal, (path, _)) in join_all(calls).await.iter().zip(&writes) {
                assert!(refusal.is_some(), "{} has served {path}", node.name);
            }
        }
    };
    join(give_up(follower), give_up(&standby)).await;
    let (_, again) = writes.iter().find(|(path, _)| *path == method::PROCLAIM).unwrap();
    let retry =
        ProclaimRequest { value: "ada".into(), ..ProclaimRequest::decode(&again[..]).unwrap() };
    let client = Client::new(&leader.client).with_timeout(TIME_LIMIT);
    eventually("a call elsewhere", async || client.call::<()>(method::PROCLAIM, &retry).await)
        .await;

    network.reset(&NetworkSettings::default());
    for node in [follower, &standby] {
        eventually("a later write", async || etcdctl(&node.client, "put 0 after").await).await;
    }
    assert_eq!(contents(leader, revision).await, before);
    assert_ne!(cluster.leader().await, cut);
}

/// These describe the node itself, or are how an operator changes what it is.
const ALWAYS_ANSWERED: &str = "Status Alarm Defragment Check Init Vouch Order Backup";

/// Requires that the node sends every other call elsewhere, but for the `exceptions`, which it answers as it last knew or refuses for good.
async fn assert_knows_that_it_cannot_serve(node: &Node, exceptions: &str) {
    let client = Client::new(&node.client).with_timeout(TIME_LIMIT);
    eventually("a connection", async || client.connect().await).await;
    let is_due = |path: &str| {
        !is_among(ALWAYS_ANSWERED, path)
            && !is_among(exceptions, path)
            && path != method::HEALTH_WATCH
    };
    let call = async |(path, _, request)| (path, refusal(&client, path, request).await);
    let mut answers = join_all(methods().filter(|(path, ..)| is_due(path)).map(call)).await;
    answers.retain(|(_, why)| !why.as_ref().is_some_and(|it| it.contains("try another member")));
    assert!(answers.is_empty(), "{}: {answers:#?}", node.name);
}

#[tokio::test]
async fn an_empty_node_sends_every_call_elsewhere() {
    let mut cluster = Cluster::plan(3, "127.0.0.1", "");
    cluster.nodes[0].flags += " --election-timeout 100ms";
    cluster.nodes[0].start();
    assert_knows_that_it_cannot_serve(&cluster.nodes[0], "").await;
}

#[tokio::test]
async fn a_standby_without_a_state_sends_every_call_elsewhere() {
    let cluster = Cluster::plan(1, "127.0.0.1", "");
    let standby = standby::start(&cluster, 1, &cluster.nodes[0].peer, "--election-timeout 100ms");
    assert_knows_that_it_cannot_serve(&standby, "").await;
}

#[tokio::test]
async fn a_removed_node_sends_every_call_elsewhere() {
    let cluster = Cluster::start(3, "").await;
    let (leader, removed) = (cluster.leader().await, &cluster.nodes[cluster.follower().await]);
    let remove = format!("member remove {:x}", removed.status().await.member_id);
    eventually("its removal", async || etcdctl(&cluster.nodes[leader].client, &remove).await).await;
    removed.await_reason("not a member").await;
    assert_knows_that_it_cannot_serve(removed, "Login MemberList Watch HashKV").await;
}

#[tokio::test]
async fn a_node_whose_cluster_has_ended_sends_every_call_elsewhere() {
    let cluster = Cluster::start(1, "").await;
    let standby = standby::start(&cluster, 1, &cluster.nodes[0].peer, "");
    standby::ready(&standby).await;
    tidemark(&format!("promote --endpoints {} --timeout 80", standby.client)).await.unwrap();
    cluster.nodes[0].await_reason("has handed over").await;
    assert_knows_that_it_cannot_serve(&cluster.nodes[0], "Login MemberList").await;
    let asking = Client::new(&cluster.nodes[0].client).with_metadata(&[("hasleader", "true")]);
    let why = refusal(&asking.with_timeout(TIME_LIMIT), method::BATCH, b"").await;
    assert!(why.as_ref().is_some_and(|it| it.contains("no leader")), "{why:?}");
}
