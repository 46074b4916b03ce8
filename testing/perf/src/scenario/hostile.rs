//! Measures the usual load beside one client that sends the most expensive requests that it can.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Result;
use tidemark_bench::attack;
use tidemark_etcd::pb::TxnRequest;
use tidemark_etcd::{CallError, Client, grpc, method};
use tidemark_harness::runtime::runtime;
use tokio::task::JoinSet;

use super::harness::Harness;

const RETAIN_S: f64 = 5.0;
const LONG_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a caller pauses after an error, so that the attack does not starve the load generator
/// of CPU.
const PAUSE_AFTER_ERROR: Duration = Duration::from_millis(5);

/// What the cluster holds before an attack begins.
#[derive(Clone, Copy)]
enum Data {
    None,
    LargeValues,
    Keys(usize),
    Tombstones(usize),
}

/// Callers that share one connection to a follower, and each repeat one request.
struct Attack {
    label: &'static str,
    data: Data,
    request: fn() -> TxnRequest,
    callers: usize,
    /// A caller hangs up after this long.
    timeout: Duration,
}

const fn attack_of(
    label: &'static str,
    data: Data,
    request: fn() -> TxnRequest,
    callers: usize,
) -> Attack {
    Attack { label, data, request, callers, timeout: LONG_TIMEOUT }
}

const ATTACKS: [Attack; 9] = [
    attack_of("no attack", Data::None, TxnRequest::default, 0),
    attack_of("sorts", Data::LargeValues, || attack::sort_large_values(100), 4),
    attack_of("large deletes", Data::Keys(100_000), || attack::delete_all_keys(1), 64),
    attack_of("tombstones", Data::Tombstones(3_000_000), || attack::delete_all_keys(1), 4),
    attack_of("deep nesting", Data::None, attack::deeply_nested, 4),
    attack_of("large replies", Data::LargeValues, attack::return_large_values, 400),
    Attack {
        timeout: Duration::from_millis(100),
        ..attack_of("abandoned counts", Data::Keys(100_000), || attack::count_all_keys(100), 400)
    },
    attack_of("flood of small puts", Data::None, || attack::plain_put(200), 5000),
    attack_of("flood of large puts", Data::None, || attack::plain_put(1 << 20), 64),
];

pub(super) fn hostile(harness: &mut Harness) -> Result<()> {
    harness.floor()?;
    for attack in &ATTACKS {
        // The run without an attack is the yardstick of the others, so it is never left out.
        if attack.callers > 0 && !harness.selects(attack.label) {
            continue;
        }
        let mut nodes = harness.running_cluster(&harness.retaining(RETAIN_S))?;
        let [_, follower, ..] = nodes.leader_first()?;
        let client = Client::new(&nodes.cluster.endpoints()[follower]).with_timeout(LONG_TIMEOUT);
        runtime().block_on(prepare(&client, attack.data))?;

        let served = Arc::new(AtomicU64::new(0));
        let callers = start(attack, &client, &served);
        let report =
            harness.measure_without_faults(&mut nodes, attack.label, &harness.bounded_keys())?;
        drop(callers);

        let (writes, results) = (report.writes, &mut harness.results);
        results.at_most("main job's write p99, ms", writes.latency.p99_ms, 5.0);
        results.at_most("main job's failed writes", (writes.offered - writes.answered) as f64, 0.0);
        results.at_most("elections", report.elections() as f64, 0.0);
        results.note("attacker's calls served", served.load(Relaxed) as f64);
    }
    Ok(())
}

async fn prepare(client: &Client, data: Data) -> Result<(), CallError> {
    match data {
        Data::None => Ok(()),
        Data::LargeValues => attack::put_large_values(client).await,
        Data::Keys(count) => attack::put_many_keys(client, count).await,
        Data::Tombstones(count) => {
            attack::put_many_keys(client, count).await?;
            attack::delete_many_keys(client, count).await.map(drop)
        }
    }
}

/// The callers go on until the set is dropped.
fn start(attack: &Attack, client: &Client, served: &Arc<AtomicU64>) -> JoinSet<()> {
    let (mut callers, frame) = (JoinSet::new(), grpc::encode(&(attack.request)()));
    for _ in 0..attack.callers {
        let (client, frame) = (client.with_timeout(attack.timeout), frame.clone());
        let served = Arc::clone(served);
        let caller = async move {
            loop {
                if client.call_framed(method::TXN, frame.clone()).await.is_ok() {
                    served.fetch_add(1, Relaxed);
                } else {
                    tokio::time::sleep(PAUSE_AFTER_ERROR).await;
                }
            }
        };
        callers.spawn_on(caller, runtime().handle());
    }
    callers
}
