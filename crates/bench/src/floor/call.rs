//! An empty gRPC call, sent by the same threads and client as a real load.

use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use tidemark_etcd::{Client, method};
use tokio::sync::mpsc;

use crate::Percentiles;
use crate::crew::Crew;
use crate::latency::Latencies;
use crate::pace::{pace, schedule};

const CONNECTIONS: usize = 100;

pub(super) fn measure(peers: &[String], rate: u64, length: Duration) -> Result<Percentiles> {
    let clients: Vec<_> =
        peers.iter().cycle().take(CONNECTIONS).map(|it| Client::new(it)).collect();
    let crew = Crew::connect(&clients, Crew::threads_for(rate as f64), false)?;
    let (outcomes, mut ended) = mpsc::unbounded_channel();
    let start = Instant::now();
    let senders = crew.spawn(|_, balancer| {
        let outcomes = outcomes.clone();
        let fire = move |due: Instant| {
            let (balancer, outcomes) = (Arc::clone(&balancer), outcomes.clone());
            tokio::spawn(async move {
                let answer = balancer.client(balancer.pick()).call(method::PUT, &()).await;
                outcomes.send(answer.map(|()| due.elapsed()))
            });
            ControlFlow::Continue(())
        };
        pace(start, schedule(rate as f64 / crew.len() as f64, 1.0, length), fire)
    });
    drop(outcomes);

    // Polled rather than awaited: waking this thread for each call would slow the senders.
    let mut latencies = Latencies::default();
    while !(ended.is_closed() && ended.is_empty()) {
        std::thread::sleep(Duration::from_millis(50));
        while let Ok(outcome) = ended.try_recv() {
            latencies.record(outcome?);
        }
    }
    crew.wait(senders)?.into_iter().collect::<Result<(), _>>()?;
    Ok(latencies.percentiles())
}
