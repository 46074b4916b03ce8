//! Measures bare replication. Each millisecond's bytes go to every peer, and count as committed
//! once a majority has synced them.

use std::collections::VecDeque;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::io::{self, AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::sync::Semaphore;

use super::peer::{BATCH_BYTES_MAX, QUORUM_TAG};
use crate::latency::Latencies;
use crate::schedule::pace;
use crate::{Percentiles, Workload};

const BATCHES_PER_SECOND_MAX: u64 = 1000;
const DRAIN_TIMEOUT: Duration = Duration::from_secs(5);

struct Progress {
    /// How many batches each peer has synced.
    durable: Vec<u64>,
    /// When each batch that has no majority yet was due.
    waiting: VecDeque<Instant>,
    committed: Latencies,
}

#[tokio::main(flavor = "current_thread")]
pub(super) async fn measure(
    peers: &[String],
    workload: Workload,
    rate: u64,
    length: Duration,
) -> Result<Percentiles> {
    let batches_per_second = rate.min(BATCHES_PER_SECOND_MAX);
    let batch_bytes = (rate as f64 * workload.mean_bytes()) as usize / batches_per_second as usize;
    ensure!(batch_bytes <= BATCH_BYTES_MAX, "{rate} writes a second are too many; lower --rate");
    let batch: Bytes = std::iter::repeat_with(|| fastrand::u8(..)).take(batch_bytes).collect();

    let progress = Arc::new(Mutex::new(Progress {
        durable: vec![0; peers.len()],
        waiting: VecDeque::new(),
        committed: Latencies::default(),
    }));
    let mut unsent = Vec::new();
    for (peer, address) in peers.iter().enumerate() {
        let socket = TcpStream::connect(address).await.with_context(|| {
            format!("cannot connect to {address}; start `tidemark floor --listen` there")
        })?;
        socket.set_nodelay(true)?;
        let (answers, batches) = socket.into_split();
        unsent.push(Arc::new(Semaphore::new(0)));
        tokio::spawn(send(batches, batch.clone(), Arc::clone(&unsent[peer])));
        tokio::spawn(count(answers, peer, Arc::clone(&progress)));
    }

    let period = Duration::from_secs(1) / batches_per_second as u32;
    let schedule = (1..).map(|number| period * number).take_while(|due| *due <= length);
    let fire = |due| {
        progress.lock().waiting.push_back(due);
        for batches in &unsent {
            batches.add_permits(1);
        }
        ControlFlow::Continue(())
    };
    pace(Instant::now(), schedule, fire).await?;

    let ended = Instant::now();
    while !progress.lock().waiting.is_empty() {
        ensure!(
            ended.elapsed() < DRAIN_TIMEOUT,
            "no majority of the peers keeps up with {rate} writes/s"
        );
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    Ok(progress.lock().committed.percentiles())
}

async fn send(mut socket: OwnedWriteHalf, batch: Bytes, unsent: Arc<Semaphore>) -> io::Result<()> {
    socket.write_u8(QUORUM_TAG).await?;
    socket.write_u32(batch.len() as u32).await?;
    while let Ok(due) = unsent.acquire().await {
        due.forget();
        socket.write_all(&batch).await?;
    }
    Ok(())
}

async fn count(
    mut socket: OwnedReadHalf,
    peer: usize,
    progress: Arc<Mutex<Progress>>,
) -> io::Result<()> {
    loop {
        let batches = socket.read_u64().await?;
        let Progress { durable, waiting, committed } = &mut *progress.lock();
        durable[peer] = batches;
        while durable.iter().filter(|it| **it > committed.len()).count() > durable.len() / 2
            && let Some(due) = waiting.pop_front()
        {
            committed.record(due.elapsed());
        }
    }
}
