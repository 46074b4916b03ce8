//! Users and roles, through etcdctl, our own commands and plain calls.

use serde_json::json;
use tidemark_etcd::pb::watch_request::RequestUnion;
use tidemark_etcd::{Answers, CallError, Client, grpc, method, pb};

use crate::cluster::Cluster;
use crate::gateway::{Curl, base64};
use crate::node::Node;
use crate::program::{TIME_LIMIT, assert_says, etcdctl, eventually, tidemark};
use crate::tls::Certificates;

pub const ROOT: &str = "--user root:r00t-secret";
pub const SALES: &str = "sales:sales-secret";
const DENIED: &str = "etcdserver: permission denied";
const NO_USER: &str = "etcdserver: user name is empty";

/// A cluster in which `sales` may use the keys under `slot/`, and read `fare`.
pub async fn with_users(size: u16) -> Cluster {
    let cluster = Cluster::start(size, "").await;
    for arguments in [
        "user add root:r00t-secret",
        "user add sales:sales-secret",
        "role add seller",
        "role grant-permission seller readwrite slot/ --prefix",
        "role grant-permission seller read fare",
        "user grant-role sales seller",
        "auth enable",
    ] {
        etcdctl(&cluster.nodes[0].client, arguments).await.unwrap();
    }
    cluster
}

pub async fn as_root(node: &Node, arguments: &str) -> String {
    eventually(arguments, async || etcdctl(&node.client, &format!("{ROOT} {arguments}")).await)
        .await
}

fn sales(node: &Node) -> Client {
    Client::new(&node.client).with_timeout(TIME_LIMIT).with_login(SALES.parse().ok())
}

fn put(key: &str) -> pb::PutRequest {
    pb::PutRequest { key: key.to_owned().into(), ..pb::PutRequest::default() }
}

pub async fn watch(client: &Client, keys: &[&'static str], start_revision: i64) -> Answers {
    let create = |key: &&'static str| {
        let create =
            pb::WatchCreateRequest { key: (*key).into(), start_revision, ..Default::default() };
        grpc::encode(&pb::WatchRequest { request_union: Some(RequestUnion::CreateRequest(create)) })
    };
    client.stream_framed(method::WATCH, keys.iter().flat_map(create).collect()).await.unwrap()
}

pub async fn next(stream: &mut Answers) -> Result<pb::WatchResponse, CallError> {
    stream.next().await.map(Option::unwrap)
}

#[tokio::test]
async fn a_user_can_do_only_what_its_roles_allow_and_the_log_says_who_did_what() {
    let cluster = with_users(3).await;
    let (node, id) = (&cluster.nodes[0], cluster.nodes[1].status().await.member_id);
    let as_sales =
        async |arguments: &str| etcdctl(&node.client, &format!("--user {SALES} {arguments}")).await;
    let lease = as_root(node, "lease grant 600").await.split(' ').nth(1).unwrap().to_owned();
    as_root(node, &format!("put hold x --lease {lease}")).await;
    for allowed in [
        "put slot/1 ada",
        "get slot/ --prefix --consistency s",
        "get fare",
        "user get sales",
        "role get seller",
        "lease grant 9",
        "member list",
        "lock slot/lock true",
    ] {
        as_sales(allowed).await.unwrap();
    }
    for denied in [
        "put fare 1",
        "get slot --prefix",
        "del slot/ --from-key",
        "compaction 2",
        "user list",
        "user add eve:x",
        "user grant-role sales root",
        "auth disable",
        "defrag",
        "endpoint hashkv",
        &format!("member remove {id:x}"),
        &format!("lease revoke {lease}"),
        &format!("lease keep-alive --once {lease}"),
        &format!("lease timetolive {lease} --keys"),
        &format!("put slot/2 x --lease {lease}"),
    ] {
        assert_says(&as_sales(denied).await.unwrap_err(), DENIED);
        assert_says(&etcdctl(&node.client, denied).await.unwrap_err(), NO_USER);
    }
    for login in ["sales:wrong-secret", "typed-secret:x"] {
        assert_says(
            &etcdctl(&node.client, &format!("--user {login} get fare")).await.unwrap_err(),
            "authentication failed",
        );
    }
    assert_eq!(as_root(node, "user list").await, "root\nsales\n");
    as_root(node, "endpoint hashkv").await;

    let client = sales(node);
    for batch in 0..10 {
        let op = |number| pb::RequestOp {
            request: Some(pb::request_op::Request::RequestPut(put(&format!(
                "slot/\n{batch}/{number}"
            )))),
        };
        client
            .txn(&pb::TxnRequest { success: (0..100).map(op).collect(), ..Default::default() })
            .await
            .unwrap();
    }
    let all = pb::DeleteRangeRequest {
        key: "slot/\n".into(),
        range_end: "slot/0".into(),
        prev_kv: false,
    };
    client.delete_range(&all).await.unwrap();
    as_root(node, "member add n4 --learner --peer-urls http://127.0.0.1:1").await;
    for words in [
        r#"what=UserGrantRole user "sales" role "seller" outcome=done"#,
        r#"what=DeleteRange from "slot/\n" before "slot/0" outcome=changed 1000 keys"#,
        r#"what=Authenticate as "sales" outcome=refused"#,
        r#"who="sales" by token at 127.0.0.1:"#,
        "Put outcome=refused: etcdserver: permission denied",
        "what=Change(Add",
    ] {
        node.await_message(words).await;
    }
    assert!(
        cluster
            .nodes
            .iter()
            .all(|node| !node.messages().contains("-secret") && !node.messages().contains("$2b$"))
    );
    let mut search = crate::program::command("grep", "-rl -e -secret");
    assert_eq!(crate::program::run(search.arg(&node.data_dir), "").await.ok(), None);
}

#[tokio::test]
async fn a_revocation_binds_at_every_node_as_soon_as_it_is_acknowledged() {
    let cluster = with_users(3).await;
    let (leader, lagging) =
        (&cluster.nodes[cluster.leader().await], &cluster.nodes[cluster.follower().await]);
    let (clients, mut streams) = (cluster.nodes.iter().map(sales).collect::<Vec<_>>(), Vec::new());
    for client in &clients {
        for keys in [&["fare"][..], &["fare", "slot/1"]] {
            let mut stream = watch(client, keys, 0).await;
            for _ in keys {
                assert!(!next(&mut stream).await.unwrap().canceled);
            }
            streams.push((stream, if keys.len() == 1 { DENIED } else { "has lost its right" }));
        }
    }
    lagging.freeze();
    as_root(leader, "role revoke-permission seller fare").await;
    as_root(leader, "put fare 9").await;
    lagging.thaw();
    let get = pb::RangeRequest { key: "fare".into(), serializable: true, ..Default::default() };
    for client in &clients {
        assert_says(&client.range(&get).await.unwrap_err().to_string(), DENIED);
        let refusal = next(&mut watch(client, &["fare"], 1).await).await.unwrap();
        assert_eq!(
            refusal.cancel_reason,
            format!("rpc error: code = PermissionDenied desc = {DENIED}")
        );
    }
    for (mut stream, words) in streams {
        assert_says(&next(&mut stream).await.unwrap_err().to_string(), words);
    }

    // The client's token ends with the password, and its next login fails.
    clients[0].put(&put("slot/1")).await.unwrap();
    let change = pb::AuthUserChangePasswordRequest {
        name: "sales".into(),
        password: "new".into(),
        ..Default::default()
    };
    let root = sales(leader).with_login("root:r00t-secret".parse().ok());
    lagging.freeze();
    root.call::<()>(method::USER_CHANGE_PASSWORD, &change).await.unwrap();
    let token = root.with_login("sales:new".parse().ok()).token().await.unwrap().unwrap();
    let metadata = vec![("token", &*token.to_str().unwrap().to_owned().leak())].leak();
    lagging.thaw();
    let slot = pb::RangeRequest { key: "slot/1".into(), ..get };
    sales(lagging).with_login(None).with_metadata(metadata).range(&slot).await.unwrap();
    assert_says(
        &clients[0].put(&put("slot/1")).await.unwrap_err().to_string(),
        "authentication failed",
    );
}

#[tokio::test]
async fn a_watch_whose_token_has_ended_is_told_to_resume() {
    let cluster = with_users(1).await;
    let client = sales(&cluster.nodes[0]);
    let mut stream = watch(&client, &["fare"], 0).await;
    next(&mut stream).await.unwrap();
    as_root(&cluster.nodes[0], "user delete sales").await;
    assert_says(&next(&mut stream).await.unwrap_err().to_string(), "log in again");
}

const GO: (&str, &str) = ("user-agent", "grpc-go/1.33.3");
/// etcd's Go client sends this too, and its proxy does not.
const GO_CLIENT: (&str, &str) = ("client-api-version", "3.4");
const NOT_PROXIED: &str = "cannot watch while users are on";

/// A client without a login that names Go's gRPC library.
pub fn like_go(node: &Node) -> Client {
    sales(node).with_login(None).with_metadata(&[GO])
}

/// Watches `fare` with the options of etcd's gRPC proxy.
async fn watch_like_proxy(client: &Client, start_revision: i64) -> Answers {
    let create = pb::WatchCreateRequest {
        key: "fare".into(),
        start_revision,
        prev_kv: true,
        progress_notify: true,
        ..Default::default()
    };
    let request = pb::WatchRequest { request_union: Some(RequestUnion::CreateRequest(create)) };
    client.stream_framed(method::WATCH, grpc::encode(&request)).await.unwrap()
}

#[tokio::test]
async fn the_probe_of_a_proxy_is_cancelled_while_users_are_on() {
    let cluster = with_users(1).await;
    let probe = async || {
        let mut stream = watch(&like_go(&cluster.nodes[0]), &["__lostleader"], i64::MAX - 2).await;
        next(&mut stream).await
    };
    assert_says(&format!("{:?}", probe().await.unwrap_err()), "Cancelled");
    as_root(&cluster.nodes[0], "auth disable").await;
    assert!(!probe().await.unwrap().canceled);
}

#[tokio::test]
async fn a_direct_watch_that_looks_like_a_proxys_is_served_if_it_has_the_right() {
    let cluster = with_users(1).await;
    let mut stream = watch_like_proxy(&sales(&cluster.nodes[0]).with_metadata(&[GO]), 0).await;
    assert!(!next(&mut stream).await.unwrap().canceled);
    as_root(&cluster.nodes[0], "role add unrelated").await;
    as_root(&cluster.nodes[0], "put fare 9").await;
    assert_eq!(next(&mut stream).await.unwrap().events.len(), 1);
}

#[tokio::test]
async fn a_proxys_watch_ends_when_users_are_turned_on_and_is_told_to_resume() {
    let cluster = with_users(1).await;
    as_root(&cluster.nodes[0], "auth disable").await;
    let mut stream = watch_like_proxy(&like_go(&cluster.nodes[0]), 0).await;
    assert!(!next(&mut stream).await.unwrap().canceled);
    etcdctl(&cluster.nodes[0].client, "auth enable").await.unwrap();
    as_root(&cluster.nodes[0], "put fare 9").await;
    assert_says(&format!("{:?}", next(&mut stream).await.unwrap_err()), "Unavailable");
}

#[tokio::test]
async fn of_all_counts_only_the_one_that_precedes_a_proxys_watch_is_refused() {
    let cluster = with_users(1).await;
    let (client, key) = (sales(&cluster.nodes[0]), "fare".into());
    let check = pb::RangeRequest {
        key,
        serializable: true,
        count_only: true,
        limit: 1,
        ..Default::default()
    };
    let proxy = client.with_metadata(&[GO]);
    assert_says(&proxy.range(&check).await.unwrap_err().to_string(), NOT_PROXIED);
    for direct in [client.with_metadata(&[GO, GO_CLIENT]), client] {
        direct.range(&check).await.unwrap();
    }
    for other in [
        pb::RangeRequest { serializable: false, ..check.clone() },
        pb::RangeRequest { count_only: false, ..check.clone() },
        pb::RangeRequest { keys_only: true, ..check.clone() },
        pb::RangeRequest { limit: 0, ..check.clone() },
    ] {
        proxy.range(&other).await.unwrap();
    }
}

#[tokio::test]
async fn a_proxys_watch_on_a_removed_member_is_told_to_resume() {
    let cluster = Cluster::start(3, "").await;
    let node = &cluster.nodes[cluster.follower().await];
    let mut stream = watch_like_proxy(&like_go(node), 0).await;
    next(&mut stream).await.unwrap();
    let remove = format!("member remove {:x}", node.status().await.member_id);
    let leader = &cluster.nodes[cluster.leader().await].client;
    eventually("a removal", async || etcdctl(leader, &remove).await).await;
    let end = loop {
        if let Err(why) = next(&mut stream).await {
            break format!("{why:?}");
        }
    };
    assert_says(&end, "Unavailable");
}

#[tokio::test]
async fn a_direct_watch_with_the_proxys_options_is_told_that_it_lacks_the_right() {
    let cluster = with_users(1).await;
    as_root(&cluster.nodes[0], "role revoke-permission seller fare").await;
    let client = sales(&cluster.nodes[0]);
    let needs_leader = client.with_metadata(&[GO, ("hasleader", "true")]);
    let like_proxy = client.with_metadata(&[GO]);
    for client in [client.with_metadata(&[GO, GO_CLIENT]), needs_leader, like_proxy, client] {
        let refusal = next(&mut watch_like_proxy(&client, 2).await).await.unwrap();
        assert!(refusal.canceled && refusal.compact_revision == 0, "{refusal:?}");
        assert_says(&refusal.cancel_reason, DENIED);
    }
}

#[tokio::test]
async fn nodes_client_is_made_to_open_another_stream_after_a_resumed_watch_is_denied() {
    let cluster = with_users(1).await;
    as_root(&cluster.nodes[0], "role revoke-permission seller fare").await;
    let client = sales(&cluster.nodes[0]).with_metadata(&[("user-agent", "grpc-node-js/1.7.3")]);
    let mut stream = watch_like_proxy(&client, 2).await;
    let denial = next(&mut stream).await.unwrap();
    assert!(denial.created && denial.canceled, "{denial:?}");
    assert_says(&denial.cancel_reason, DENIED);
    assert_eq!(stream.next::<pb::WatchResponse>().await.unwrap(), None);
}

#[tokio::test]
async fn a_role_is_deleted_although_the_rows_of_its_users_exceed_an_entry() {
    let cluster = Cluster::start(1, "").await;
    let mut client = cluster.nodes[0].connect().await;
    let users: Vec<_> = (0..2200).map(|number| format!("{number:01000}")).collect();
    client.role_add("agent").await.unwrap();
    for user in &users {
        let options = etcd_client::UserAddOptions::new().with_no_pwd();
        client.user_add(user, "", Some(options)).await.unwrap();
        client.user_grant_role(user, "agent").await.unwrap();
    }
    client.role_delete("agent").await.unwrap();
    client.role_add("agent").await.unwrap();
    for user in &users {
        assert!(client.user_get(user).await.unwrap().roles().is_empty());
    }
}

#[tokio::test]
async fn rights_survive_a_new_disk_a_lost_majority_a_recovery_and_a_restore() {
    let mut cluster = with_users(3).await;
    let assert_rights = async |node: &Node| {
        eventually("a put", async || sales(node).put(&put("slot/1")).await).await;
        assert_says(
            &etcdctl(&node.client, &format!("--user {SALES} get other")).await.unwrap_err(),
            DENIED,
        );
        assert_says(
            &etcdctl(&node.client, "get slot/1 --consistency s").await.unwrap_err(),
            NO_USER,
        );
    };
    cluster.nodes[2].kill();
    cluster.nodes[2].wipe();
    cluster.start_all().await;
    assert_rights(&cluster.nodes[2]).await;
    let at = cluster.endpoints();
    tidemark(&format!("status --endpoints {at}")).await.unwrap();
    tidemark(&format!("bench --endpoints {at} {ROOT} --rate 20 --seconds 1 --connections 3"))
        .await
        .unwrap();

    let dir = cluster.dir.path().to_owned();
    let back_up = async |node: &Node, flags: &str| {
        tidemark(&format!("backup --endpoints {} {}/{flags}", node.client, dir.display())).await
    };
    back_up(&cluster.nodes[0], &format!("whole {ROOT}")).await.unwrap();
    cluster.nodes.iter_mut().for_each(Node::kill);
    cluster.nodes[0].start();
    cluster.nodes[0].status().await;
    assert_says(&back_up(&cluster.nodes[0], "a --local").await.unwrap_err(), NO_USER);
    assert_says(
        &back_up(&cluster.nodes[0], &format!("b --local --user {SALES}")).await.unwrap_err(),
        DENIED,
    );
    back_up(&cluster.nodes[0], &format!("local --local {ROOT}")).await.unwrap();

    // A node that can rebuild none of its state must not take users to be off.
    for part in ["state", "log"] {
        std::fs::remove_dir_all(cluster.nodes[1].data_dir.join(part)).unwrap();
    }
    cluster.nodes[0].kill();
    cluster.nodes[1].start();
    cluster.nodes[1].status().await;
    assert_says(&back_up(&cluster.nodes[1], "c --local").await.unwrap_err(), "users are on");

    for is_restored in [false, true] {
        cluster.nodes.iter_mut().for_each(Node::kill);
        cluster.nodes[usize::from(!is_restored)..].iter().for_each(Node::wipe);
        if is_restored {
            cluster.nodes[0].restore(&dir.join("whole")).await.unwrap();
        } else {
            cluster.nodes[0].recover("--accept-loss").await.unwrap();
        }
        cluster.start_new("--from-seed").await;
        let release = format!("release-spans --confirm --endpoints {} {ROOT}", cluster.endpoints());
        eventually("a release", async || tidemark(&release).await).await;
        for node in &cluster.nodes {
            assert_rights(node).await;
        }
    }
}

#[tokio::test]
async fn a_certificate_names_its_user_and_the_operators_replaces_a_lost_root_password() {
    let (mut cluster, certificates) = (with_users(1).await, Certificates::new());
    cluster.nodes[0].kill();
    cluster.nodes[0].flags += &certificates.for_clients();
    cluster.start_all().await;
    let at = format!("https://{}", cluster.nodes[0].client);
    let run = async |name, arguments: &str, input| {
        let mut command = crate::program::etcdctl_command(
            &at,
            &format!("{} {arguments}", certificates.as_client(name)),
        );
        crate::program::run(&mut command, input).await
    };
    assert_says(&run("reports", "get fare", "").await.unwrap_err(), DENIED);
    run("operator", "user passwd root --interactive=false", "found\n").await.unwrap();
    run("client", "--user root:found user add reports --no-password", "").await.unwrap();
    run("operator", "user grant-role reports seller", "").await.unwrap();
    run("reports", "get fare --consistency s", "").await.unwrap();
    assert_says(&run("reports", "del fare", "").await.unwrap_err(), DENIED);
    assert_says(
        &run("client", "--user reports:x get fare", "").await.unwrap_err(),
        "authentication failed",
    );

    run("operator", "auth disable", "").await.unwrap();
    run("client", "del fare", "").await.unwrap();
    assert_says(
        &run("client", "user grant-role reports root", "").await.unwrap_err(),
        "tidemark-operator",
    );
}

#[tokio::test]
async fn root_with_an_applications_certificate_makes_no_cluster_of_a_seed() {
    let (mut cluster, certificates) = (with_users(1).await, Certificates::new());
    let node = &mut cluster.nodes[0];
    node.stop().await;
    node.recover("--accept-loss").await.unwrap();
    node.flags += &certificates.for_clients();
    node.start();
    let init = async |flags: String| {
        let line = format!("init --from-seed --endpoints https://{} {flags}", node.client);
        crate::program::tidemark(&line).await
    };
    let as_root = format!("{} {ROOT}", certificates.as_client("client"));
    assert_says(&init(as_root).await.unwrap_err(), "tidemark-operator");
    assert_says(&init(certificates.as_client("operator")).await.unwrap(), "from the seed");
}

#[tokio::test]
async fn a_user_has_the_same_rights_in_json_and_in_locks_and_elections() {
    let cluster = with_users(1).await;
    let at = &cluster.nodes[0].client;
    let anybody = Curl::new(at, "");
    let log_in = async |name, password| {
        let reply =
            anybody.call("auth/authenticate", json!({"name": name, "password": password})).await;
        Curl::new(at, &format!("-H Authorization:{}", reply["token"].as_str().unwrap()))
    };
    let (sales, root) =
        (log_in("sales", "sales-secret").await, log_in("root", "r00t-secret").await);
    for (path, field, key) in [
        ("kv/put", "key", "a"),
        ("kv/range", "key", "a"),
        ("lock/lock", "name", "b"),
        ("lock/unlock", "key", "b/1"),
        ("election/campaign", "name", "c"),
        ("election/leader", "name", "c"),
    ] {
        let under = |prefix| json!({field: base64(format!("{prefix}/{key}"))});
        assert_eq!(anybody.post(path, &under("slot")).await.1["error"], NO_USER, "{path}");
        assert_eq!(sales.post(path, &under("pay")).await.1["error"], DENIED, "{path}");
        sales.call(path, under("slot")).await;
    }
    let observed = sales.post("election/observe", &json!({"name": base64("pay")})).await;
    assert_eq!(observed.1["error"]["message"], DENIED);
    assert_eq!(sales.post("maintenance/hashkv", &"").await.0, 403);
    root.call("maintenance/hashkv", json!({})).await;
    let role = root.call("auth/role/get", json!({"role": "seller"})).await;
    assert_eq!(role["perm"][1]["permType"], "READWRITE");
}
