//! Holds slots under leases at a steady rate until millions exist, and then watches them all lapse.
//!
//! A hold is *late* by the time from its grant being sent, plus its TTL, to a watcher's sight of its deletion.

use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, ensure};
use bytes::Buf;
use futures_util::{StreamExt, TryStreamExt, stream};
use tidemark_cluster::{Cluster, ClusterSpec, System};
use tidemark_etcd::pb::watch_create_request::FilterType;
use tidemark_etcd::pb::watch_request::RequestUnion;
use tidemark_etcd::{Answers, CallError, Client, method, pb};
use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep, sleep_until};

use crate::probing::{PAUSE, find_leader, insist, peak_memory, summary, time_a_put};

const CONNECTIONS_PER_NODE: usize = 4;
const HOLDS_OPEN_MAX: usize = 2048;
const TTL_MIN: Duration = Duration::from_secs(2);
const STALL: Duration = Duration::from_millis(tidemark_kv::lease::GRACE_MILLIS);

/// Measures how many leases a cluster holds, and how fast and how late they expire.
#[derive(clap::Args)]
pub struct Args {
    /// The `tidemark` program.
    #[arg(long, default_value = "target/release/tidemark")]
    binary: PathBuf,
    /// The nodes' data goes into a temporary directory under this one.
    #[arg(long, default_value = "target")]
    dir: PathBuf,
    #[arg(long, default_value_t = 5)]
    nodes: usize,
    /// How many leases exist at once. Each has one key.
    #[arg(long, default_value_t = 3_000_000)]
    leases: u32,
    /// How many expire in a second. They are granted as fast, if the cluster can.
    #[arg(long, default_value_t = 20_000, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    /// The time until the first one expires, by which all should have been granted.
    #[arg(long, default_value_t = 160)]
    fill_seconds: u64,
    /// Kills the leader once all have been granted.
    #[arg(long)]
    kill_leader: bool,
}

/// When each hold's TTL has passed since its grant was first sent.
type Deadlines = Arc<[OnceLock<Instant>]>;

pub fn run(args: &Args) -> anyhow::Result<()> {
    let dir = tempfile::tempdir_in(&args.dir)?;
    let spec = ClusterSpec::new(System::Tidemark, dir.path());
    let mut cluster =
        Cluster::new(ClusterSpec { binary: args.binary.clone(), nodes: args.nodes, ..spec })?;
    cluster.start_new()?;
    tokio::runtime::Builder::new_multi_thread()
        .worker_threads(4)
        .enable_all()
        .build()?
        .block_on(measure(args, &mut cluster))
}

async fn measure(args: &Args, cluster: &mut Cluster) -> anyhow::Result<()> {
    let endpoints = cluster.endpoints();
    let leader = find_leader(&endpoints).await?;
    let survivor = Client::new(&endpoints[(leader + 1) % args.nodes]);
    let fill = Duration::from_secs(args.fill_seconds);
    let deadlines: Deadlines = (0..args.leases).map(|_| OnceLock::new()).collect();
    let watch = pb::WatchCreateRequest {
        key: "h".into(),
        range_end: "i".into(),
        filters: vec![FilterType::Noput.into()],
        ..Default::default()
    };
    let watch = pb::WatchRequest { request_union: Some(RequestUnion::CreateRequest(watch)) };
    let deletions = survivor.with_timeout(2 * fill).stream(method::WATCH, &watch).await?;
    let lapses = tokio::spawn(await_lapses(deletions, Arc::clone(&deadlines)));
    let puts = tokio::spawn(time_puts(survivor.clone(), lapses.abort_handle()));

    let began = Instant::now();
    hold_all(&endpoints, &deadlines, args.rate, fill).await?;
    let at_once =
        deadlines.iter().filter(|it| it.get().is_some_and(|it| *it > Instant::now())).count();
    let rate = f64::from(args.leases) / began.elapsed().as_secs_f64();
    println!("{at_once} leases at once, granted at {rate:.0} a second");
    if args.kill_leader {
        cluster.kill(find_leader(&endpoints).await?);
    }

    let (lateness, lasted) = lapses.await??;
    println!("{:.0} expiries a second", f64::from(args.leases) / lasted.as_secs_f64());
    println!("late by {}", summary(lateness));
    let puts = puts.await??;
    let stalled: Duration = puts.iter().filter(|it| **it > STALL).sum();
    println!("puts meanwhile took {}", summary(puts));
    println!("they stalled for {stalled:.1?} in all, which may have stopped the leases' clock");
    for (node, pid) in (0..args.nodes).filter_map(|node| Some((node, cluster.pid(node)?))) {
        println!("peak memory of {}: {}", cluster.nodes()[node].name, peak_memory(pid));
    }
    Ok(())
}

async fn hold_all(
    endpoints: &[String],
    deadlines: &Deadlines,
    rate: u32,
    fill: Duration,
) -> anyhow::Result<()> {
    let connections = endpoints.iter().cycle().take(CONNECTIONS_PER_NODE * endpoints.len());
    let clients: Vec<_> = connections.map(|endpoint| Client::new(endpoint)).collect();
    let began = Instant::now();
    let holds = (0..deadlines.len() as u32).map(|number| {
        let (client, deadlines) =
            (clients[number as usize % clients.len()].clone(), Arc::clone(deadlines));
        tokio::spawn(async move {
            let turn = began + Duration::from_secs(number.into()) / rate;
            sleep_until(turn).await;
            let ttl =
                fill.saturating_sub(Duration::from_secs(turn.elapsed().as_secs())).max(TTL_MIN);
            deadlines[number as usize].get_or_init(|| Instant::now() + ttl);
            let grant = pb::LeaseGrantRequest { ttl: ttl.as_secs().cast_signed(), id: 0 };
            let pb::LeaseGrantResponse { id, .. } =
                insist(|| client.call(method::LEASE_GRANT, &grant)).await?;
            let key = [&b"hold/"[..], &number.to_be_bytes()].concat().into();
            let put = pb::PutRequest { key, value: "held".into(), lease: id, ..Default::default() };
            insist(|| client.put(&put)).await.map(drop)
        })
    });
    stream::iter(holds)
        .buffer_unordered(HOLDS_OPEN_MAX)
        .map(|held| anyhow::Ok(held??))
        .try_collect()
        .await
}

/// Returns how late each hold lapsed, and the time from the first lapse to the last.
async fn await_lapses(
    mut deletions: Answers,
    deadlines: Deadlines,
) -> anyhow::Result<(Vec<Duration>, Duration)> {
    let (mut lateness, mut first) = (Vec::with_capacity(deadlines.len()), None);
    while lateness.len() < deadlines.len() {
        let reply: pb::WatchResponse = deletions.next().await?.context("the watch has ended")?;
        ensure!(!reply.canceled, "the watch was cancelled");
        for kv in reply.events.into_iter().filter_map(|event| event.kv) {
            let number = kv.key.slice(kv.key.len() - 4..).get_u32();
            let due = *deadlines[number as usize].get().context("a key was never put")?;
            lateness.push(
                Instant::now().checked_duration_since(due).context("a lease has ended early")?,
            );
            first.get_or_insert_with(Instant::now);
        }
    }
    Ok((lateness, first.context("there were no leases")?.elapsed()))
}

async fn time_puts(client: Client, lapses: AbortHandle) -> Result<Vec<Duration>, CallError> {
    let mut times = Vec::new();
    while !lapses.is_finished() {
        times.push(time_a_put(&client).await?);
        sleep(PAUSE).await;
    }
    Ok(times)
}
