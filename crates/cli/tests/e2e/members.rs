//! Changing the members with etcdctl.

use tidemark_etcd::{Client, method, pb};

use crate::cluster::Cluster;
use crate::node::Node;
use crate::program::{TIME_LIMIT, assert_says, etcdctl, eventually, tidemark};

/// Adds the next node as an operator would, from what etcdctl prints. It is not started.
pub async fn add_member(cluster: &mut Cluster, flags: &str) -> String {
    let count = cluster.nodes.len() as u16;
    let (name, port) = (format!("n{}", count + 1), cluster.ports.base + 10 * count);
    let mut node = Node::new(&name, cluster.dir.path(), "127.0.0.1", port);
    let add = format!("member add {name} --peer-urls http://{} {flags}", node.peer);
    let through = &cluster.nodes[cluster.follower().await].client;
    let printed = eventually("an addition", async || etcdctl(through, &add).await).await;
    let members = printed.split("ETCD_INITIAL_CLUSTER=\"").nth(1).unwrap().split('"').next();
    node.flags = format!("--join --initial-cluster {}", members.unwrap());
    cluster.nodes.push(node);
    printed.split_whitespace().nth(1).unwrap().to_owned()
}

pub async fn await_voters(cluster: &Cluster, voters: usize) {
    for node in cluster.nodes.iter().filter(|node| node.is_started()) {
        node.await_status("the voters", |status| {
            status.members.len() == voters && status.members.iter().all(|it| !it.learner)
        })
        .await;
    }
}

#[tokio::test]
async fn a_learner_is_added_and_promoted_and_the_leader_removed() {
    let mut cluster = Cluster::start(3, "").await;
    cluster.write(20, 300).await;
    let at = cluster.endpoints();
    let id = add_member(&mut cluster, "--learner").await;
    let promote = format!("member promote {id}");
    assert_says(&etcdctl(&at, &promote).await.unwrap_err(), "in sync with leader");
    cluster.nodes[3].start();
    eventually("a promotion", async || etcdctl(&at, &promote).await).await;
    await_voters(&cluster, 4).await;
    let fourth = format!("{id}, started, n4, http://{}", cluster.nodes[3].peer);
    eventually("n4 in the list", async || {
        etcdctl(&at, "member list").await.ok().filter(|list| list.contains(&fourth)).ok_or(())
    })
    .await;

    let leader = cluster.leader().await;
    let remove = format!("member remove {:x}", cluster.nodes[leader].status().await.member_id);
    eventually("a removal", async || etcdctl(&at, &remove).await).await;
    cluster.nodes[leader].await_status("its removal", |status| !status.ready).await;
    cluster.nodes[leader].kill();
    await_voters(&cluster, 3).await;

    // Two of the three are a majority only if the newcomer really votes.
    let founder = (0..3).find(|&node| node != leader).unwrap();
    cluster.nodes[founder].kill();
    cluster.write(10, 300).await;
    cluster.assert_nothing_is_lost().await;
}

#[tokio::test]
async fn a_member_added_as_a_voter_votes_once_it_has_caught_up() {
    let mut cluster = Cluster::start(3, "").await;
    cluster.write(5, 300).await;
    add_member(&mut cluster, "").await;
    cluster.start_all().await;
    await_voters(&cluster, 4).await;
    cluster.assert_nothing_is_lost().await;
}

#[tokio::test]
async fn a_new_node_that_names_only_a_removed_member_is_invited() {
    let mut cluster = Cluster::start(3, "").await;
    cluster.write(5, 300).await;
    let at = cluster.nodes[0].client.clone();
    let remove = format!("member remove {:x}", cluster.nodes[2].status().await.member_id);
    cluster.nodes[2].stop().await;
    eventually("a removal", async || etcdctl(&at, &remove).await).await;

    add_member(&mut cluster, "").await;
    let (removed, own) = (&cluster.nodes[2].peer, &cluster.nodes[3].peer);
    cluster.nodes[3].flags = format!("--join --initial-cluster n3={removed},n4={own}");
    cluster.nodes[3].start();
    await_voters(&cluster, 3).await;
    cluster.assert_nothing_is_lost().await;
}

/// The others keep their command lines, and the removed node is left running.
#[tokio::test]
async fn a_member_is_added_again_under_its_name_at_another_address() {
    let mut cluster = Cluster::start(3, "").await;
    cluster.write(5, 300).await;
    let at = cluster.nodes[0].client.clone();
    let remove = format!("member remove {:x}", cluster.nodes[2].status().await.member_id);
    eventually("a removal", async || etcdctl(&at, &remove).await).await;
    let removed = cluster.nodes.remove(2);
    removed.await_reason("not a member").await;

    let elsewhere = tempfile::tempdir_in(cluster.dir.path()).unwrap();
    let mut node = Node::new("n3", elsewhere.path(), "127.0.0.1", cluster.ports.base + 30);
    let add = format!("member add n3 --peer-urls http://{}", node.peer);
    eventually("an addition", async || etcdctl(&at, &add).await).await;
    let (first, second) = (&cluster.nodes[0].peer, &cluster.nodes[1].peer);
    node.flags = format!("--join --initial-cluster n1={first},n2={second},n3={}", node.peer);
    node.start();
    cluster.nodes.push(node);
    await_voters(&cluster, 3).await;

    // An empty disk has only its command line, and here only the member that has moved can admit it.
    let id = cluster.nodes[2].status().await.member_id;
    let (everyone, command) = (cluster.endpoints(), format!("move-leader {id:x}"));
    eventually("a move", async || etcdctl(&everyone, &command).await).await;
    cluster.nodes[0].kill();
    cluster.nodes[0].wipe();
    cluster.nodes[0].start();
    cluster.nodes[0].await_status("its return", |status| status.ready).await;
    cluster.assert_nothing_is_lost().await;
}

#[tokio::test]
async fn a_member_that_was_moved_while_it_was_down_is_told_when_it_returns() {
    let mut cluster = Cluster::start(3, "").await;
    let at = cluster.nodes[0].client.clone();
    let remove = format!("member remove {:x}", cluster.nodes[2].status().await.member_id);
    let mut removed = cluster.nodes.remove(2);
    removed.stop().await;
    eventually("a removal", async || etcdctl(&at, &remove).await).await;

    let elsewhere = tempfile::tempdir_in(cluster.dir.path()).unwrap();
    let mut node = Node::new("n3", elsewhere.path(), "127.0.0.1", cluster.ports.base + 30);
    let add = format!("member add n3 --peer-urls http://{}", node.peer);
    eventually("an addition", async || etcdctl(&at, &add).await).await;
    let (first, second) = (&cluster.nodes[0].peer, &cluster.nodes[1].peer);
    node.flags = format!("--join --initial-cluster n1={first},n2={second},n3={}", node.peer);
    node.start();
    cluster.nodes.push(node);
    await_voters(&cluster, 3).await;

    removed.start();
    removed.await_reason("not a member").await;
}

#[tokio::test]
async fn a_change_that_would_lose_the_majority_is_refused() {
    let mut cluster = Cluster::start(3, "").await;
    let leader = cluster.leader().await;
    let (dead, alive) = ((leader + 1) % 3, (leader + 2) % 3);
    let dead_id = cluster.nodes[dead].status().await.member_id;
    let alive_id = cluster.nodes[alive].status().await.member_id;
    cluster.nodes[dead].kill();
    // A member counts as alive until it has been silent for an election timeout.
    tokio::time::sleep(std::time::Duration::from_secs(3)).await;
    for node in [leader, alive] {
        cluster.nodes[node].await_silent_members(1).await;
    }

    let at = cluster.endpoints();
    assert_says(
        &etcdctl(&at, &format!("member remove {alive_id:x}")).await.unwrap_err(),
        "etcdserver: unhealthy cluster",
    );
    assert_says(&etcdctl(&at, "member remove 1234").await.unwrap_err(), "member not found");
    let twin = format!("member add twin --peer-urls http://{}", cluster.nodes[alive].peer);
    assert_says(&etcdctl(&at, &twin).await.unwrap_err(), "exists");
    etcdctl(&at, &format!("member remove {dead_id:x}")).await.unwrap();
    await_voters(&cluster, 2).await;
    cluster.write(4, 10).await;
}

#[tokio::test]
async fn a_list_shows_the_change_that_its_node_has_acknowledged_and_a_linearizable_one_any() {
    let cluster = Cluster::start(3, "").await;
    let client =
        |node: usize| Client::new(&cluster.nodes[node % 3].client).with_timeout(TIME_LIMIT);
    let lists = async |client: &Client, linearizable, id| {
        let request = pb::MemberListRequest { linearizable };
        let list =
            async || client.call::<pb::MemberListResponse>(method::MEMBER_LIST, &request).await;
        eventually("a list", list).await.members.iter().any(|member| member.id == id)
    };
    for round in 0..6 {
        let (same, other) = (client(round), client(round + 1));
        let peer_urls = vec![format!("http://spare-{round}.invalid:2380")];
        let add = pb::MemberAddRequest { peer_urls, is_learner: true };
        let added: pb::MemberAddResponse = same.call(method::MEMBER_ADD, &add).await.unwrap();
        let id = added.member.unwrap().id;
        assert!(lists(&same, false, id).await && lists(&other, true, id).await);

        let remove = pb::MemberRemoveRequest { id };
        let _: pb::MemberRemoveResponse = same.call(method::MEMBER_REMOVE, &remove).await.unwrap();
        assert!(!lists(&other, true, id).await && !lists(&same, false, id).await);
    }
}

/// Its last process may have acknowledged a change that never reached its disk.
#[tokio::test]
async fn a_restarted_node_lists_no_members_until_it_has_caught_up() {
    let mut cluster = Cluster::start(3, "").await;
    cluster.nodes.iter_mut().for_each(Node::kill);
    cluster.nodes[0].start();
    cluster.nodes[0].status().await;
    let mut client = cluster.nodes[0].connect().await;
    assert_says(&client.member_list().await.unwrap_err().to_string(), "not applied");
    cluster.start_all().await;
    assert_eq!(eventually("a list", async || client.member_list().await).await.members().len(), 3);
}

/// The others keep their command lines, and the member keeps its disk.
#[tokio::test]
async fn a_member_is_updated_to_another_address_and_keeps_its_id() {
    let mut cluster = Cluster::start(3, "").await;
    cluster.write(5, 300).await;
    let (at, id) = (cluster.nodes[0].client.clone(), cluster.nodes[2].status().await.member_id);
    let mut moved = Node::new("n3", cluster.dir.path(), "127.0.0.1", cluster.ports.base + 30);
    let update = format!("member update {id:x} --peer-urls http://{}", moved.peer);
    // A script may repeat it.
    for _ in 0..2 {
        eventually("an update", async || etcdctl(&at, &update).await).await;
    }
    let other = cluster.nodes[1].status().await.member_id;
    let another = format!("member update {other:x} --peer-urls http://127.0.0.1:1");
    eventually("a refusal", async || match etcdctl(&at, &another).await {
        Ok(said) => panic!("a second member moves: {said}"),
        Err(why) => why.contains("one at a time").then_some(()).ok_or(why),
    })
    .await;

    cluster.nodes.remove(2).stop().await;
    cluster.write(5, 300).await;
    let (first, second) = (&cluster.nodes[0].peer, &cluster.nodes[1].peer);
    moved.flags = format!("--join --initial-cluster n1={first},n2={second},n3={}", moved.peer);
    moved.start();
    cluster.nodes.push(moved);
    cluster.nodes[2].await_status("its seat", |it| it.ready && it.member_id == id).await;
    await_voters(&cluster, 3).await;
    cluster.nodes[0].kill();
    cluster.write(5, 300).await;
    cluster.assert_nothing_is_lost().await;
}

#[tokio::test]
async fn leadership_goes_to_the_preferred_member_and_the_status_warns_of_its_zone() {
    let mut cluster = Cluster::start(3, "--zone east").await;
    let preferred = cluster.follower().await;
    cluster.nodes[preferred].stop().await;
    cluster.nodes[preferred].flags += " --zone west --leader-priority 10";
    cluster.nodes[preferred].start();
    cluster.write(5, 300).await;
    cluster.nodes[preferred].await_status("its lead", |it| it.leader == Some(it.member_id)).await;
    cluster.write(5, 300).await;
    cluster.assert_nothing_is_lost().await;

    let status = format!("status --endpoints {}", cluster.endpoints());
    eventually("the warning", async || {
        let said = tidemark(&status).await?;
        let is_whole =
            ["zone east has 2 of the 3 voters", " in west", " has 10"].map(|it| said.contains(it));
        (is_whole == [true; 3]).then_some(()).ok_or(said)
    })
    .await;
}
