//! Links that are narrow, long or suddenly offered a backlog make a cluster slower, but do not stop
//! it from serving.
//!
//! `tidemark-perf scenario overload --link-rate` measures how much slower.

use std::time::Duration;

use futures_util::future::join_all;
use tidemark_cluster::network::{BitRate, LinkConditions};
use tidemark_etcd::{CallError, Client, pb};
use tokio::sync::mpsc;
use tokio::time::Instant;

use crate::cluster::Cluster;
use crate::program::{TIME_LIMIT, eventually};

/// What became of some puts.
#[derive(Debug, Default)]
struct Outcomes {
    acknowledged: usize,
    refused: usize,
    unknown: usize,
}

impl Outcomes {
    fn count(&mut self, outcome: &Result<pb::PutResponse, CallError>) {
        match outcome {
            Ok(_) => self.acknowledged += 1,
            Err(error) if error.certainly_not_applied() => self.refused += 1,
            Err(_) => self.unknown += 1,
        }
    }
}

fn random_put(key: String, value_bytes: usize) -> pb::PutRequest {
    let mut value = vec![0; value_bytes];
    fastrand::fill(&mut value);
    pb::PutRequest { key: key.into(), value: value.into(), ..Default::default() }
}

/// The clients offer three times what the links can carry, whatever became of their earlier puts.
/// A node that queued all that fits in its memory would answer each put after its deadline.
///
/// The cluster may take its time to notice. The test waits for three seconds in which some puts
/// succeed, some are refused, and none runs into its deadline.
async fn overload_the_links(value_bytes: usize) {
    const OFFERED_BYTES_PER_SECOND: usize = 1600 << 10;
    const DEADLINE: Duration = Duration::from_secs(2);
    /// Until then, puts can succeed merely because the queues have not filled yet.
    const FILLING_TIME: Duration = Duration::from_secs(8);

    let puts_per_second = OFFERED_BYTES_PER_SECOND / value_bytes;
    let (mut cluster, network) = Cluster::start_on_links("").await;
    (0..3).for_each(|node| network.set_outgoing_rate(node, Some(BitRate::megabits(8.0))));
    let connect = |at: usize| Client::new(&cluster.nodes[at % 3].client).with_timeout(DEADLINE);
    let clients: Vec<_> = (0..12).map(connect).collect();

    let (started, mut puts) = mpsc::unbounded_channel();
    let load = async {
        let began = Instant::now();
        let mut schedule = tokio::time::interval(Duration::from_secs(1) / puts_per_second as u32);
        for (number, client) in clients.iter().cloned().cycle().enumerate() {
            let due = schedule.tick().await;
            let put = random_put(format!("load/{number}"), value_bytes);
            let put = tokio::spawn(async move { client.put(&put).await });
            if due > began + FILLING_TIME {
                started.send(put).unwrap();
            }
        }
    };
    let sheds_load = async || {
        let mut outcomes = Outcomes::default();
        for _ in 0..3 * puts_per_second {
            outcomes.count(&puts.recv().await.unwrap().await.unwrap());
        }
        let Outcomes { acknowledged, refused, unknown } = outcomes;
        if acknowledged > 0 && refused > 0 && unknown == 0 { Ok(()) } else { Err(outcomes) }
    };
    tokio::select! {
        () = load => unreachable!("the load has no end"),
        () = eventually("a cluster that refuses the excess and serves the rest", sheds_load) => {}
    }

    (0..3).for_each(|node| network.set_outgoing_rate(node, None));
    cluster.write(3, 100).await;
    cluster.assert_nothing_is_lost().await;
}

#[tokio::test]
async fn small_puts_go_on_succeeding_on_links_that_are_too_slow_for_the_load() {
    overload_the_links(4 << 10).await;
}

/// So few puts finish in a second that a node learns little from those, and a handful of open ones
/// already outlasts the deadline.
#[tokio::test]
async fn large_puts_go_on_succeeding_on_links_that_are_too_slow_for_the_load() {
    overload_the_links(64 << 10).await;
}

/// While the leader is frozen, each follower is offered eight times as many bytes as the queue of a
/// peer's connection holds. One of them will lead, and the other sends it all that it has admitted at once. If that
/// overflowed the queue, it would close the connection and try again, until the puts ended as unknown.
#[tokio::test]
async fn large_puts_that_gather_during_a_failover_are_all_applied_or_refused() {
    const PUTS: usize = 512;
    let cluster = Cluster::start(3, "").await;
    let leader = cluster.leader().await;
    let follower = |at: usize| &cluster.nodes[(leader + 1 + at % 2) % 3];
    let connect = |at| Client::new(&follower(at).client).with_timeout(TIME_LIMIT);
    let clients: Vec<_> = (0..32).map(connect).collect();
    let puts: Vec<_> = (0..PUTS).map(|at| random_put(format!("large/{at}"), 128 << 10)).collect();

    cluster.nodes[leader].freeze();
    let calls = puts.iter().zip(clients.iter().cycle()).map(|(put, client)| client.put(put));
    let answers = join_all(calls).await;

    let mut outcomes = Outcomes::default();
    for answer in &answers {
        outcomes.count(answer);
    }
    assert!(outcomes.acknowledged > 0 && outcomes.unknown == 0, "{outcomes:?}");
    for (put, answer) in puts.iter().zip(answers) {
        let get = pb::RangeRequest { key: put.key.clone(), ..Default::default() };
        let found = eventually("a get", async || clients[0].range(&get).await).await;
        let found = found.kvs.first().map(|kv| (kv.version, kv.value == put.value));
        assert_eq!(found, answer.is_ok().then_some((1, true)), "{:?}: {answer:?}", put.key);
    }
}

/// The round trip is longer than the election timeout, which has its default here. A follower that
/// gave up on the leader's answer after that time would ask again and again, and serve no read.
#[tokio::test]
async fn a_follower_320_ms_from_the_others_serves_linearizable_reads() {
    let (mut cluster, network) = Cluster::start_on_links("--election-timeout 300ms").await;
    let far = cluster.follower().await;
    let delay = |link: &mut LinkConditions| link.delay = Duration::from_millis(160);
    network.change_links_from(far, delay);
    network.change_links_to(far, delay);
    cluster.write(6, 100).await;
    // This reads each key through each node.
    cluster.assert_nothing_is_lost().await;
}
