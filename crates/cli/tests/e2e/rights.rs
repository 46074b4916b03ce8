//! Rights at the moments when a node's own policy is old, empty, or about to change.

use std::time::Duration;

use bytes::Bytes;
use tidemark_etcd::{Client, grpc, method, pb};
use tidemark_server::api::own;

use crate::cluster::Cluster;
use crate::costly::raw_connection;
use crate::node::Node;
use crate::program::{assert_says, etcdctl, eventually, tidemark};
use crate::tls::Certificates;

fn learner() -> pb::MemberAddRequest {
    pb::MemberAddRequest { peer_urls: vec!["http://127.0.0.1:1".to_owned()], is_learner: true }
}

async fn turn_users_on(node: &Node) {
    for arguments in ["user add root:secret", "auth enable"] {
        etcdctl(&node.client, arguments).await.unwrap();
    }
}

#[tokio::test]
async fn a_call_is_judged_once_its_request_has_arrived() {
    let cluster = Cluster::start(1, "").await;
    let node = &cluster.nodes[0];
    let head = http::Request::post(format!("http://node{}", method::MEMBER_ADD))
        .header("content-type", "application/grpc");
    let mut streams = raw_connection(node).await.ready().await.unwrap();
    let (response, mut body) = streams.send_request(head.body(()).unwrap(), false).unwrap();
    turn_users_on(node).await;
    let request: Bytes = grpc::encode(&learner());
    body.send_data(request, true).unwrap();
    assert_says(&format!("{:?}", response.await.unwrap().headers()), "empty");
    assert_eq!(node.status().await.members.len(), 1);
}

/// For all that it can tell, the others have elected another leader and turned users on.
#[tokio::test]
async fn a_leader_without_a_majority_proposes_no_change_for_a_client_without_a_login() {
    let mut cluster = Cluster::start(3, "--election-timeout 5s").await;
    let leader = cluster.leader().await;
    cluster.write(1, 1).await;
    cluster.nodes.swap(0, leader);
    cluster.nodes[1..].iter().for_each(Node::freeze);
    let client = Client::new(&cluster.nodes[0].client).with_timeout(Duration::from_secs(3));
    client.call::<()>(method::MEMBER_ADD, &learner()).await.unwrap_err();
    let status = cluster.nodes[0].status().await;
    assert_eq!(status.written_index, status.committed_index);
}

#[tokio::test]
async fn the_audit_log_has_one_init_and_each_backup_at_any_log_level() {
    let cluster = Cluster::start(1, "--log-level error").await;
    let node = &cluster.nodes[0];
    turn_users_on(node).await;
    let token = (node.status().await.cluster_id >> 32) as u32;
    let again = own::InitRequest { token, ..Default::default() };
    Client::new(&node.client).call::<()>(own::INIT, &again).await.unwrap();
    let (at, dir) = (&node.client, cluster.dir.path().display());
    tidemark(&format!("backup --user root:secret --endpoints {at} {dir}/b")).await.unwrap();
    node.await_message("what=Backup").await;
    assert_eq!(node.messages().matches("what=Init").count(), 1);
}

/// The first node is asked while the second is down, and `init` then goes on through the second alone.
#[tokio::test]
async fn the_audit_log_names_who_asked_for_the_cluster_and_nobody_who_repeats_that() {
    let mut cluster = Cluster::plan(2, "127.0.0.1", "--election-timeout 2s");
    let request = own::InitRequest { token: 7, ..Default::default() };
    let ask = async |node: &Node| {
        let reply = Client::new(&node.client).call::<own::InitReply>(own::INIT, &request).await;
        reply.map(|it| it.waiting).map_err(|why| why.to_string())
    };
    let create_through = async |node: &Node| {
        eventually("the cluster", async || ask(node).await?.map_or(Ok(()), Err)).await;
    };
    cluster.nodes[0].start();
    eventually("the first node", async || ask(&cluster.nodes[0]).await).await.unwrap();
    cluster.nodes[1].start();
    create_through(&cluster.nodes[1]).await;
    cluster.leader().await;
    let node = &cluster.nodes[0];
    let lines_up_to = async |role| {
        node.connect().await.role_add(role).await.unwrap();
        node.await_message(&format!("RoleAdd role {role:?}")).await;
        node.messages().matches("what=Init").count()
    };
    let before = lines_up_to("before").await;
    create_through(node).await;
    assert_eq!((before, lines_up_to("after").await), (1, 1));
}

#[tokio::test]
async fn the_audit_log_has_the_denials_of_a_certificate_without_a_user() {
    let (mut cluster, certificates) = (Cluster::start(1, "").await, Certificates::new());
    turn_users_on(&cluster.nodes[0]).await;
    cluster.nodes[0].kill();
    cluster.nodes[0].flags += &certificates.for_clients();
    cluster.start_all().await;
    let (node, flags) = (&cluster.nodes[0], certificates.as_client("reports"));
    etcdctl(&format!("https://{}", node.client), &format!("{flags} auth disable"))
        .await
        .unwrap_err();
    node.await_message("AuthDisable outcome=refused").await;
}

#[tokio::test]
async fn a_node_without_a_majority_goes_by_the_rights_in_its_log() {
    let mut cluster = Cluster::start(3, "").await;
    turn_users_on(&cluster.nodes[0]).await;
    let (at, dir) = (cluster.nodes[0].client.clone(), cluster.dir.path().to_owned());
    let as_root =
        async |arguments| etcdctl(&at, &format!("--user root:secret {arguments}")).await.unwrap();
    for arguments in ["user add admin:secret", "user grant-role admin root", "user list"] {
        as_root(arguments).await;
    }
    cluster.nodes[0].stop().await;
    // The state is later put back, as after a crash before its next snapshot.
    let (state, saved) = (cluster.nodes[0].data_dir.join("state"), dir.join("saved"));
    crate::program::run(crate::program::command("cp", "-a").args([&state, &saved]), "")
        .await
        .unwrap();
    cluster.start_all().await;
    as_root("user delete admin").await;
    let root = Client::new(&at).with_login("root:secret".parse().ok());
    let read = root.range(&pb::RangeRequest { key: "a".into(), ..Default::default() }).await;
    let deleted = read.unwrap().header.unwrap().revision.cast_unsigned();
    cluster.nodes[0].await_status("the deletion", |it| it.durable_index >= deleted).await;
    cluster.nodes.iter_mut().for_each(Node::kill);
    std::fs::remove_dir_all(&state).unwrap();
    std::fs::rename(saved, state).unwrap();
    cluster.nodes[0].start();
    let back_up = async |user| {
        let to = dir.join(user);
        tidemark(&format!("backup --local --user {user}:secret --endpoints {at} {}", to.display()))
            .await
    };
    cluster.nodes[0].status().await;
    assert_says(&back_up("admin").await.unwrap_err(), "authentication failed");
    back_up("root").await.unwrap();
}

#[tokio::test]
async fn connections_without_a_login_keep_no_user_out() {
    let mut cluster = Cluster::start(1, "").await;
    turn_users_on(&cluster.nodes[0]).await;
    cluster.nodes[0].kill();
    let limited = format!("--nofile=1024 {}", env!("CARGO_BIN_EXE_tidemark"));
    cluster.nodes[0].start_with(crate::program::command("prlimit", &limited).into_std());
    let at = &cluster.nodes[cluster.leader().await].client;
    let root = || Client::new(at).with_login("root:secret".parse().ok());
    let (early, read) = (root(), pb::RangeRequest { key: "a".into(), ..Default::default() });
    eventually("a read", async || early.range(&read).await).await;
    let strangers: Vec<_> = (0..800).map(|_| Client::new(at)).collect();
    for stranger in &strangers {
        let _ = stranger.status().await;
    }
    assert!(early.is_connected());
    eventually("a read", async || root().range(&read).await).await;
}

#[tokio::test]
async fn connections_from_before_users_were_on_keep_no_user_out() {
    let cluster = Cluster::start(3, "").await;
    let at = &cluster.nodes[0].client;
    let strangers: Vec<_> = (0..300).map(|_| Client::new(at)).collect();
    for stranger in &strangers {
        let _ = stranger.status().await;
    }
    assert!(Client::new(at).status().await.is_err(), "the port is not full");
    turn_users_on(&cluster.nodes[1]).await;
    let root = || Client::new(at).with_login("root:secret".parse().ok());
    let read = pb::RangeRequest { key: "a".into(), ..Default::default() };
    eventually("a read", async || root().range(&read).await).await;
}

#[tokio::test]
async fn no_file_holds_the_hash_of_a_password() {
    let cluster = Cluster::start(1, "").await;
    turn_users_on(&cluster.nodes[0]).await;
    cluster.nodes[0].freeze();
    let is_found = async |characters| {
        let pattern = format!("-rlaE [$]2b[$]10[$][./A-Za-z0-9]{{{characters}}}");
        let mut search = crate::program::command("grep", &pattern);
        crate::program::run(search.arg(&cluster.nodes[0].data_dir), "").await.is_ok()
    };
    assert!(is_found(22).await, "the salt");
    assert!(!is_found(53).await, "the whole hash");
}
