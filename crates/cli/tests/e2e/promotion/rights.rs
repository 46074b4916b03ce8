//! Who may promote, and what certificates and admissions allow afterwards.

use std::fs;

use rcgen::{CertificateParams, DnType, KeyPair};
use tidemark_core::promotion::Order;

use super::{await_applied, lose, promote, run_until, standbys};
use crate::cluster::Cluster;
use crate::node::Node;
use crate::program::{assert_says, etcdctl, tidemark};
use crate::sales::sell;
use crate::standby::{peers, ready, start};
use crate::tls::{Certificates, authority};
use crate::users::{ROOT, as_root, with_users};

#[tokio::test]
async fn a_standby_that_its_cluster_refuses_is_not_forced_and_nor_is_one_that_it_feeds() {
    let cluster = Cluster::start(1, "").await;
    let (second, member): ([Node; 1], _) = (standbys(&cluster, "").await, &cluster.nodes[0]);
    let chained = [start(&cluster, 2, &peers(&second), "")];
    ready(&chained[0]).await;
    for arguments in ["user add root:r00t-secret", "auth enable"] {
        etcdctl(&member.client, arguments).await.unwrap();
    }
    second[0].await_reason("is not admitted").await;
    assert_says(&promote(&second, "--accept-loss").await.unwrap_err(), "and refuses s1");
    assert_says(&promote(&chained, "--accept-loss").await.unwrap_err(), "and refuses s2");
    as_root(member, "put slot ada").await;
}

#[tokio::test]
async fn a_standby_that_a_move_has_left_out_heeds_the_refusals_of_its_former_fellows() {
    let cluster = Cluster::start(1, "").await;
    let mut second: [Node; 2] = standbys(&cluster, "").await;
    run_until(&second, false, |it| matches!(it, Order::HandOver(_))).await;
    promote(&second[..1], "").await.unwrap();
    await_applied(&second[1], sell(&second[0], "slot", "ada").await).await;
    second[1].stop().await;
    for arguments in ["user add root:r00t-secret", "auth enable"] {
        etcdctl(&second[0].client, arguments).await.unwrap();
    }
    second[1].start();
    assert_says(&promote(&second[1..], "--accept-loss").await.unwrap_err(), "and refuses s2");
}

#[tokio::test]
async fn a_standby_that_distrusts_a_live_member_is_not_forced() {
    let certificates = Certificates::new();
    let cluster = Cluster::start(1, &certificates.as_peer("member")).await;
    let (file, at) = (certificates.file_of("member"), &cluster.nodes[0].client);
    let add =
        format!("standby add s1 --endpoints {at} --peer-cert {} --shared-key", file.display());
    tidemark(&add).await.unwrap();
    let mut second: [Node; 1] = standbys(&cluster, &certificates.as_peer("member")).await;
    second[0].stop().await;
    let others = Certificates::new();
    second[0].flags =
        format!("--standby-of {} {}", peers(&cluster.nodes), others.as_peer("member"));
    second[0].start();
    assert_says(&promote(&second, "--accept-loss").await.unwrap_err(), "the old cluster is alive");
}

#[tokio::test]
async fn a_user_with_the_role_root_is_told_of_the_cluster_that_it_has_forced() {
    let mut cluster = with_users(1).await;
    let member = &cluster.nodes[0];
    for arguments in ["user add ops:ops-secret", "user grant-role ops root"] {
        as_root(member, arguments).await;
    }
    tidemark(&format!("standby add s1 --endpoints {} {ROOT}", member.client)).await.unwrap();
    let second: [Node; 1] = standbys(&cluster, "").await;
    lose(&mut cluster, &second).await;
    let said = promote(&second, "--accept-loss --user ops:ops-secret").await.unwrap();
    assert_says(&said, "may be lost");
}

#[tokio::test]
async fn a_voter_that_is_removed_is_no_longer_admitted_as_a_standby() {
    let cluster = with_users(1).await;
    for name in ["s1", "s2"] {
        let at = &cluster.nodes[0].client;
        tidemark(&format!("standby add {name} --endpoints {at} {ROOT}")).await.unwrap();
    }
    let mut second: [Node; 2] = standbys(&cluster, "").await;
    promote(&second, ROOT).await.unwrap();
    let [stays, goes] = [second[0].status().await.member_id, second[1].status().await.member_id];
    as_root(&second[0], &format!("member remove {goes:x}")).await;
    // A removal that is refused ends no admission.
    etcdctl(&second[0].client, &format!("{ROOT} member remove {stays:x}")).await.unwrap_err();
    let list = tidemark(&format!("standby list --endpoints {} {ROOT}", second[0].client)).await;
    let list = list.unwrap();
    assert!(list.contains("s1") && !list.contains("s2"), "{list}");

    second[1].kill();
    second[1].wipe();
    second[1].flags = format!("--standby-of {}", second[0].peer);
    second[1].start();
    second[1].await_reason("s2 is not admitted").await;
}

#[tokio::test]
async fn standbys_whose_certificates_have_an_old_members_name_stop_nothing() {
    let folder = tempfile::tempdir().unwrap();
    let (ca, dir) = (authority(folder.path(), "ca"), folder.path().display());
    let issue = |file: &str, common_name: &str| {
        let mut params = CertificateParams::new(["127.0.0.1".to_owned()]).unwrap();
        params.distinguished_name.push(DnType::CommonName, common_name);
        let key = KeyPair::generate().unwrap();
        fs::write(format!("{dir}/{file}.pem"), params.signed_by(&key, &ca).unwrap().pem()).unwrap();
        fs::write(format!("{dir}/{file}.key"), key.serialize_pem()).unwrap();
        format!(
            "--peer-ca-file {dir}/ca.pem --peer-cert-file {dir}/{file}.pem --peer-key-file {dir}/{file}.key"
        )
    };
    let cluster = Cluster::start(1, &issue("member", "anybody")).await;
    let (member, mut second) = (&cluster.nodes[0], Vec::new());
    for number in [1, 2] {
        let (name, at) = (format!("s{number}"), &member.client);
        let flags = issue(&name, &member.name);
        let add = format!("standby add {name} --endpoints {at} --peer-cert {dir}/{name}.pem");
        tidemark(&add).await.unwrap();
        second.push(start(&cluster, number, &peers([member]), &flags));
    }
    for standby in &second {
        ready(standby).await;
    }
    let refusal = promote(&second, "").await.unwrap_err();
    assert_says(&refusal, &format!("it was issued to {}", member.name));
    assert_says(&refusal, "This command has stopped nothing");
    sell(member, "slot", "ada").await;
}
