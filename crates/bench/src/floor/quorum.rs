//! Measures bare replication. Each write goes to every peer as soon as it is due, and counts as
//! committed once a majority has synced it. So its time includes the wait for an fsync in progress.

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
use tokio::sync::watch;

use super::peer::QUORUM_TAG;
use crate::latency::Latencies;
use crate::schedule::{Bursts, pace, schedule};
use crate::{Percentiles, Workload};

const NOISE_BYTES: usize = 1 << 20;
const DRAIN_TIMEOUT: Duration = Duration::from_secs(5);

struct Progress {
    /// How many bytes each peer has synced.
    durable: Vec<u64>,
    /// For each write that has no majority yet, when it was due and where in the stream it ends.
    waiting: VecDeque<(Instant, u64)>,
    committed: Latencies,
}

#[tokio::main(flavor = "current_thread")]
pub(super) async fn measure(
    peers: &[String],
    workload: Workload,
    rate: u64,
    length: Duration,
) -> Result<Percentiles> {
    let noise: Bytes = std::iter::repeat_with(|| fastrand::u8(..)).take(NOISE_BYTES).collect();
    let progress = Arc::new(Mutex::new(Progress {
        durable: vec![0; peers.len()],
        waiting: VecDeque::new(),
        committed: Latencies::default(),
    }));
    let bytes_due = watch::Sender::new(0);
    for (peer, address) in peers.iter().enumerate() {
        let socket = TcpStream::connect(address).await.with_context(|| {
            format!("cannot connect to {address}; start `tidemark floor --listen` there")
        })?;
        socket.set_nodelay(true)?;
        let (answers, writes) = socket.into_split();
        tokio::spawn(send(writes, noise.clone(), bytes_due.subscribe()));
        tokio::spawn(count(answers, peer, Arc::clone(&progress)));
    }

    let (mut rng, mut end) = (fastrand::Rng::new(), 0);
    let fire = |due: &[Instant]| {
        end += workload.sizes().draw(&mut rng) as u64;
        progress.lock().waiting.push_back((due[0], end));
        bytes_due.send_replace(end);
        ControlFlow::Continue(())
    };
    pace(Instant::now(), schedule(rate as f64, Bursts::NONE, length), |_| 1, fire).await?;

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

/// Sends all that is due at once.
async fn send(
    mut socket: OwnedWriteHalf,
    noise: Bytes,
    mut bytes_due: watch::Receiver<u64>,
) -> Result<()> {
    socket.write_u8(QUORUM_TAG).await?;
    let mut sent = 0;
    loop {
        let unsent = *bytes_due.wait_for(|due| *due > sent).await? - sent;
        let rest = &noise[sent as usize % NOISE_BYTES..];
        sent += socket.write(&rest[..rest.len().min(unsent as usize)]).await? as u64;
    }
}

async fn count(
    mut socket: OwnedReadHalf,
    peer: usize,
    progress: Arc<Mutex<Progress>>,
) -> io::Result<()> {
    loop {
        let synced = socket.read_u64().await?;
        let Progress { durable, waiting, committed } = &mut *progress.lock();
        durable[peer] = synced;
        let has_majority =
            |end| durable.iter().filter(|it| **it >= end).count() > durable.len() / 2;
        while let Some((due, _)) = waiting.pop_front_if(|(_, end)| has_majority(*end)) {
            committed.record(due.elapsed());
        }
    }
}
