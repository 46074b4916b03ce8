//! A leader whose link is slow gives way. `tidemark-perf scenario slow-leader` measures how soon.

use std::time::{Duration, Instant};

use tidemark_cluster::network::{BitRate, LinkConditions};
use tidemark_core::status::Role;

use crate::cluster::Cluster;
use crate::program::eventually;

const DELAY: Duration = Duration::from_millis(150);
/// It leaves room for heartbeats, but a large write takes four seconds to reach both followers.
const CAP: BitRate = BitRate::megabits(4.0);

async fn await_successor(cluster: &Cluster, slow: usize) {
    let has_changed = async || {
        let leader = cluster.leader().await;
        if leader == slow { Err("the slow node still leads") } else { Ok(()) }
    };
    eventually("another leader", has_changed).await;
}

/// Writes values of 1 MiB through this node, until `done` has ended.
async fn write_large_values_until(cluster: &Cluster, through: usize, done: impl Future) {
    let client = cluster.nodes[through].connect().await;
    let load = async {
        loop {
            let _may_time_out = client.kv_client().put("large", vec![0; 1 << 20], None).await;
        }
    };
    tokio::select! {
        () = load => {}
        _ = done => {}
    }
}

#[tokio::test]
async fn a_leader_whose_messages_are_delayed_gives_way() {
    let (mut cluster, network) = Cluster::start_on_links("").await;
    let slow = cluster.leader().await;
    let delay = |link: &mut LinkConditions| link.delay = Duration::from_millis(150);
    network.change_links_from(slow, delay);
    cluster.write(3, 100).await;
    await_successor(&cluster, slow).await;
    cluster.write(3, 100).await;
    cluster.assert_nothing_is_lost().await;
}

/// Among equal logs, an abdication prefers the highest id. That follower's link is capped here.
#[tokio::test]
async fn a_leader_whose_entries_reach_nobody_is_replaced_by_the_follower_without_a_cap() {
    let (mut cluster, network) = Cluster::start_on_links("").await;
    let slow = cluster.leader().await;
    let mut followers = Vec::new();
    for node in (0..3).filter(|node| *node != slow) {
        followers.push((cluster.nodes[node].try_status().await.unwrap().member_id, node));
    }
    followers.sort_unstable();
    let (sound, capped) = (followers[0].1, followers[1].1);
    network.set_outgoing_rate(capped, Some(CAP));
    network.change_links_from(slow, |link| link.drops_large_packets = true);
    let sound_node_leads = async || {
        let role = cluster.nodes[sound].try_status().await.unwrap().role;
        if role == Role::Leader { Ok(()) } else { Err(role) }
    };
    write_large_values_until(&cluster, sound, eventually("a sound leader", sound_node_leads)).await;
    network.change_links_from(slow, |link| link.drops_large_packets = false);
    cluster.write(3, 100).await;
    cluster.assert_nothing_is_lost().await;
}

/// The cap comes just after the change of leader, which has therefore not helped.
#[tokio::test]
async fn a_successor_whose_link_is_capped_is_replaced_in_its_turn() {
    let (mut cluster, network) = Cluster::start_on_links("").await;
    let slow = cluster.leader().await;
    network.change_links_from(slow, |link| link.delay = DELAY);
    await_successor(&cluster, slow).await;
    let capped = cluster.leader().await;
    network.set_outgoing_rate(capped, Some(CAP));
    network.change_links_from(slow, |link| link.delay = Duration::ZERO);
    write_large_values_until(&cluster, slow, Box::pin(await_successor(&cluster, capped))).await;
    cluster.write(3, 100).await;
    cluster.assert_nothing_is_lost().await;
}

/// Whoever leads is delayed, as if by its own traffic. Without the back-off, the successor would
/// give way within a few seconds.
#[tokio::test]
async fn a_successor_that_is_just_as_distant_stays() {
    let (mut cluster, network) = Cluster::start_on_links("").await;
    let slow = cluster.leader().await;
    network.change_links_from(slow, |link| link.delay = DELAY);
    await_successor(&cluster, slow).await;
    let successor = cluster.leader().await;
    network.change_links_from(successor, |link| link.delay = DELAY);
    network.change_links_from(slow, |link| link.delay = Duration::ZERO);
    let began = Instant::now();
    while began.elapsed() < Duration::from_secs(15) {
        cluster.write(1, 100).await;
        assert_eq!(cluster.leader().await, successor, "after {:?}", began.elapsed());
    }
    network.change_links_from(successor, |link| link.delay = Duration::ZERO);
    cluster.assert_nothing_is_lost().await;
}
