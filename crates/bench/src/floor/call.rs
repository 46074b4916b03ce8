//! Measures an empty gRPC call, sent by the same threads and client as a real load.

use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use tidemark_etcd::method;
use tokio::sync::mpsc;

use crate::Percentiles;
use crate::latency::Latencies;
use crate::lean::Client;
use crate::schedule::{Bursts, pace, schedule};
use crate::senders::SenderPool;

const CONNECTIONS: usize = 100;
const TIMEOUT: Duration = Duration::from_secs(5);

pub(super) fn measure(peers: &[String], rate: u64, length: Duration) -> Result<Percentiles> {
    let clients: Vec<_> =
        peers.iter().cycle().take(CONNECTIONS).map(|it| Client::new(it, None, TIMEOUT)).collect();
    let pool = SenderPool::connect(&clients, SenderPool::threads_for(rate as f64), false)?;
    let (outcomes, mut ended) = mpsc::unbounded_channel();
    let start = Instant::now();
    let senders = pool.spawn(|_, balancer| {
        let outcomes = outcomes.clone();
        let fire = move |group: &[Instant]| {
            let connection = balancer.pick();
            for &due in group {
                let (balancer, outcomes) = (Arc::clone(&balancer), outcomes.clone());
                tokio::spawn(async move {
                    let answer = balancer.client(connection).call(method::PUT, &()).await;
                    outcomes.send(answer.map(|()| due.elapsed()))
                });
            }
            ControlFlow::Continue(())
        };
        let rate = rate as f64 / pool.len() as f64;
        let group_size = SenderPool::group_size(rate, pool.len());
        pace(start, schedule(rate, Bursts::NONE, length), move |_| group_size, fire)
    });
    drop(outcomes);

    // The channel is polled and not awaited, because waking this thread for each call would slow
    // the senders.
    let mut latencies = Latencies::default();
    while !(ended.is_closed() && ended.is_empty()) {
        std::thread::sleep(Duration::from_millis(50));
        while let Ok(outcome) = ended.try_recv() {
            latencies.record(outcome?);
        }
    }
    pool.wait(senders)?.into_iter().collect::<Result<(), _>>()?;
    Ok(latencies.percentiles())
}
