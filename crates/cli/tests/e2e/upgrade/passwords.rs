//! The hashes of passwords in the files and backups of version 0.1 admit nobody.

use std::sync::Arc;

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use futures_util::future::join_all;
use tidemark_etcd::{Client, pb};
use tidemark_kv::auth::{Policy, Token, verifier};
use tidemark_kv::users::Login;
use tidemark_kv::writes_of;
use tidemark_log::{Log, RealDisk};

use super::comparison::start_without_the_last;
use super::features::archive;
use super::unpack;
use crate::cluster::Cluster;
use crate::node::Node;
use crate::program::{TIME_LIMIT, etcdctl, eventually, tidemark};

/// The tokens for root that follow from a stopped node's log: one for the hash, and one for its verifier.
fn forge_tokens(node: &Node) -> [&'static str; 2] {
    let log = Log::inspect(Arc::new(RealDisk), &node.data_dir.join("log")).unwrap();
    let mut policy = Policy::default();
    for entry in log.entries().map(Result::unwrap) {
        writes_of(&entry).for_each(|write| write.unwrap().apply_to(&mut policy));
    }
    let Login { hash, epoch, .. } = Login::under(&policy, "root").unwrap();
    [hash.clone(), verifier::of(&hash)].map(|stored| {
        let token = Token::issue_for("root", &stored, &hash, epoch, u32::MAX.into()).unwrap();
        &*BASE64_URL_SAFE_NO_PAD.encode(token).leak()
    })
}

async fn admits_any(node: &Node, tokens: [&'static str; 2]) -> bool {
    // Only an empty range is served at version 10.
    let read = pb::RangeRequest { key: "a".into(), range_end: "a".into(), ..Default::default() };
    let admits = async |token| {
        let client = Client::new(&node.client).with_timeout(TIME_LIMIT);
        let client = client.with_metadata(vec![("token", token)].leak());
        let verdict = async || match client.range(&read).await {
            Err(why) if why.to_string().contains("invalid auth token") => Ok(false),
            outcome => outcome.map(|_| true),
        };
        eventually("a verdict", verdict).await
    };
    join_all(tokens.map(admits)).await.contains(&true)
}

#[tokio::test]
async fn after_the_upgrade_an_old_hash_makes_no_token_and_its_password_still_logs_in() {
    let (_lock, mut cluster) = unpack(&archive("cluster-5")).await;
    let forged = forge_tokens(&cluster.nodes[0]);
    start_without_the_last(&mut cluster).await;
    assert!(admits_any(&cluster.nodes[0], forged).await, "the tokens are not well made");
    cluster.start_all().await;
    for node in &cluster.nodes {
        assert!(!admits_any(node, forged).await, "it served before the hashes were barred");
    }

    // These logins race to give the password a new salt. None may end another's token.
    let log_in = async |number: usize| {
        let client = Client::new(&cluster.nodes[number % 3].client).with_timeout(TIME_LIMIT);
        let user = client.with_login("sales:secret".parse().ok());
        let token = eventually("a login", async || user.token().await).await.unwrap();
        client.with_metadata(vec![("token", &*token.to_str().unwrap().to_owned().leak())].leak())
    };
    for client in join_all((0..9).map(log_in)).await {
        client.range(&pb::RangeRequest { key: "fare".into(), ..Default::default() }).await.unwrap();
    }

    // Root's password can get no new salt without a majority, and must serve for what is done then.
    cluster.nodes[1..].iter_mut().for_each(Node::kill);
    let (at, to) = (cluster.nodes[0].client.clone(), cluster.dir.path().join("local"));
    tidemark(&format!("backup --local --user root:secret --endpoints {at} {}", to.display()))
        .await
        .unwrap();
    cluster.start_all().await;
    eventually("root's read", async || etcdctl(&at, "--user root:secret get hold").await).await;
    assert!(!admits_any(&cluster.nodes[0], forged).await);
}

#[tokio::test]
async fn a_cluster_that_is_restored_from_an_old_backup_never_admits_its_hashes() {
    let (_lock, cluster) = unpack(&archive("cluster-5")).await;
    let forged = forge_tokens(&cluster.nodes[0]);
    let mut restored = Cluster::plan(1, "127.0.0.1", "");
    restored.nodes[0].restore(&cluster.dir.path().join("backup")).await.unwrap();
    restored.start_new("").await;
    let node = &restored.nodes[0];
    assert!(!admits_any(node, forged).await);
    etcdctl(&node.client, "--user root:secret get hold").await.unwrap();
    assert!(!admits_any(node, forged).await);
    assert!(!node.messages().contains("BarExposed"), "it served before the hashes were barred");
}
