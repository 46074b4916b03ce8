//! What stock tools expect beside the `KV` calls: health checks, etcd's exact errors, and gRPC's refusals.

use bytes::Bytes;
use tidemark_etcd::{CallError, Client, Code, Status, grpc, method, pb};
use tokio::net::TcpStream;

use crate::cluster::Cluster;
use crate::node::Node;
use crate::program::{TIME_LIMIT, assert_says, etcdctl, eventually, within_limit};

const SERVING: u32 = 1;
const NOT_SERVING: u32 = 2;

fn client_of(node: &Node) -> Client {
    Client::new(&node.client).with_timeout(TIME_LIMIT)
}

async fn refusal(client: &Client, path: &'static str, request: impl prost::Message) -> Status {
    match client.call::<()>(path, &request).await {
        Err(CallError::Status(status)) => status,
        other => panic!("{path} was not refused: {other:?}"),
    }
}

/// The messages of the health service have one field each, so prost's wrappers stand for them.
#[tokio::test]
async fn every_health_check_says_what_readyz_says() {
    let mut cluster = Cluster::start(3, "").await;
    let client = client_of(&cluster.nodes[0]);
    let check = async || client.call::<u32>(method::HEALTH_CHECK, &String::new()).await.unwrap();
    let mut changes = client.stream(method::HEALTH_WATCH, &String::new()).await.unwrap();
    let mut next_change = async || within_limit("a change", changes.next::<u32>()).await;
    assert_eq!((check().await, next_change().await.unwrap()), (SERVING, Some(SERVING)));
    let healthy = (200, r#"{"health":"true","reason":""}"#.to_owned());
    assert_eq!(cluster.nodes[0].get("/health").await.unwrap(), healthy);
    assert_eq!(
        refusal(&client, method::HEALTH_CHECK, "other".to_owned()).await.code,
        Code::NotFound
    );

    // The second must not elect a leader while the first dies.
    cluster.nodes[1..].iter().for_each(Node::freeze);
    cluster.nodes[1..].iter_mut().for_each(Node::kill);
    assert_eq!((next_change().await.unwrap(), check().await), (Some(NOT_SERVING), NOT_SERVING));
    let (code, body) = cluster.nodes[0].get("/health").await.unwrap();
    assert!(code == 503 && body.starts_with(r#"{"health":"false""#), "{code} {body}");
    let liveness = cluster.nodes[0].get("/health?exclude=NOSPACE&serializable=true").await;
    assert_eq!(liveness.unwrap(), healthy);

    cluster.start_all().await;
    assert_eq!(next_change().await.unwrap(), Some(SERVING));
    cluster.nodes[0].stop().await;
    assert_eq!(next_change().await.unwrap(), Some(NOT_SERVING));
}

#[tokio::test]
async fn routine_calls_succeed_although_they_have_nothing_to_do() {
    let cluster = Cluster::start(1, "").await;
    let (node, at) = (&cluster.nodes[0], &cluster.endpoints());
    assert_says(&etcdctl(at, "defrag").await.unwrap(), "Finished defragmenting");
    assert_eq!(etcdctl(at, "--user ada:secret put key value").await.unwrap(), "OK\n");
    let auth: pb::AuthStatusResponse =
        client_of(node).call(method::AUTH_STATUS, &()).await.unwrap();
    assert!(!auth.enabled);
    assert_says(&node.get("/version").await.unwrap().1, r#""etcdserver":"3.5.24""#);
}

#[tokio::test]
async fn a_refused_change_of_the_cluster_has_etcds_code_and_words() {
    let cluster = Cluster::start(3, "").await;
    let follower = &cluster.nodes[cluster.follower().await];
    let (client, voter) = (client_of(follower), follower.status().await.member_id);
    let add = |url: &str| pb::MemberAddRequest { peer_urls: vec![url.into()], is_learner: true };
    let spare = add(&format!("http://127.0.0.1:{}", cluster.ports.base + 31));
    let added: pb::MemberAddResponse =
        eventually("an addition", async || client.call(method::MEMBER_ADD, &spare).await).await;
    let learner = added.member.unwrap().id;
    let promote = |id| refusal(&client, method::MEMBER_PROMOTE, pb::MemberPromoteRequest { id });
    let move_to =
        |target_id| refusal(&client, method::MOVE_LEADER, pb::MoveLeaderRequest { target_id });
    let unmet = Code::FailedPrecondition;
    for (status, code, words) in [
        (refusal(&client, method::MEMBER_ADD, spare).await, unmet, "Peer URLs already exists"),
        (
            refusal(&client, method::MEMBER_ADD, add("nonsense")).await,
            Code::InvalidArgument,
            "given member URLs are invalid",
        ),
        (promote(1234).await, Code::NotFound, "member not found"),
        (promote(voter).await, unmet, "can only promote a learner member"),
        (
            promote(learner).await,
            unmet,
            "can only promote a learner member which is in sync with leader",
        ),
        (move_to(1234).await, unmet, "bad leader transferee"),
        (move_to(learner).await, unmet, "bad leader transferee"),
    ] {
        assert_eq!(status, Status::new(code, format!("etcdserver: {words}")));
        assert!(CallError::Status(status).certainly_not_applied(), "{words}");
    }
}

/// Sends a put of `key` as a bare HTTP/2 request, and returns the head of the response.
async fn bare_put(
    node: &Node,
    verb: &str,
    content_type: &str,
    is_compressed: bool,
) -> http::response::Parts {
    let socket = TcpStream::connect(&node.client).await.unwrap();
    let (mut client, connection) = h2::client::handshake(socket).await.unwrap();
    tokio::spawn(connection);
    let mut head =
        http::Request::builder().method(verb).uri(format!("http://{}{}", node.client, method::PUT));
    if !content_type.is_empty() {
        head = head.header("content-type", content_type);
    }
    let mut message =
        grpc::encode(&pb::PutRequest { key: "key".into(), ..Default::default() }).to_vec();
    message[0] = is_compressed.into();
    let (response, mut body) = client.send_request(head.body(()).unwrap(), false).unwrap();
    body.send_data(Bytes::from(message), true).unwrap();
    within_limit("a response", response).await.unwrap().into_parts().0
}

#[tokio::test]
async fn what_is_not_plain_grpc_is_refused_and_not_applied() {
    let cluster = Cluster::start(1, "").await;
    let (node, at) = (&cluster.nodes[0], &cluster.endpoints());
    for content_type in ["", "text/plain", "application/grpc-web", "application/grpc+json"] {
        assert_eq!(bare_put(node, "POST", content_type, false).await.status, 415, "{content_type}");
    }
    assert_eq!(bare_put(node, "GET", grpc::CONTENT_TYPE, false).await.headers["grpc-status"], "3");
    let compressed = bare_put(node, "POST", grpc::CONTENT_TYPE, true).await.headers;
    assert_eq!(compressed["grpc-status"], "12");
    assert_eq!(compressed["grpc-accept-encoding"], "identity");
    assert_eq!(etcdctl(at, "get key").await.unwrap(), "");

    assert_eq!(bare_put(node, "POST", "Application/gRPC+proto; a=b", false).await.status, 200);
    assert_says(&etcdctl(at, "get key").await.unwrap(), "key");
}
