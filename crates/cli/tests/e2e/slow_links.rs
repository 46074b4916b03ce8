//! A link that is long, or is suddenly offered a backlog, does not stop a cluster from serving.

use std::time::Duration;

use futures_util::future::join_all;
use tidemark_cluster::network::LinkConditions;
use tidemark_etcd::{CallError, Client, pb};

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
