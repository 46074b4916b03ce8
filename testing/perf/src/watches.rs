//! Watches many keys at one node while the cluster takes a steady load, and times each event from when its put was sent.
//!
//! Every write changes one watched key, so the node sends as many events as the cluster takes writes.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, ensure};
use bytes::{Buf, Bytes};
use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tidemark_cluster::{Cluster, ClusterSpec, System};
use tidemark_etcd::pb::watch_request::RequestUnion;
use tidemark_etcd::{Answers, Client, grpc, method, pb};
use tokio::time::{Instant, interval, sleep};

use crate::probing::{find_leader, peak_memory, summary};

const WRITERS_PER_NODE: usize = 4;
const OPENED_AT_ONCE: usize = 256;
const SERIAL_CREATES: u32 = 500;
/// How long events are waited for after the load has ended.
const PATIENCE: Duration = Duration::from_secs(5);
const FOR_EVER: Duration = Duration::from_hours(1);

/// Measures how late events come to many watches at one node, and what those cost the writes.
#[derive(clap::Args)]
pub struct Args {
    #[arg(long, value_enum, default_value_t = System::Tidemark)]
    system: System,
    /// The server's program.
    #[arg(long, default_value = "target/release/tidemark")]
    binary: PathBuf,
    /// The nodes' data goes into a temporary directory under this one.
    #[arg(long, default_value = "target")]
    dir: PathBuf,
    #[arg(long, default_value_t = 5)]
    nodes: usize,
    /// Writes a second.
    #[arg(long, default_value_t = 40_000)]
    rate: u64,
    #[arg(long, default_value_t = 10)]
    seconds: u64,
    #[arg(long, default_value_t = 1700, value_parser = clap::value_parser!(u32).range(8..))]
    value_bytes: u32,
    /// How many keys the writes are spread over.
    #[arg(long, default_value_t = 100_000, value_parser = clap::value_parser!(u64).range(1..))]
    keys: u64,
    /// How many of those keys have a watch.
    #[arg(long, default_value_t = 100_000)]
    watches: u64,
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u64).range(1..))]
    streams: u64,
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u64).range(1..))]
    connections: u64,
    /// Watches each key as a prefix.
    #[arg(long)]
    prefixes: bool,
    /// Asks for previous values.
    #[arg(long)]
    prev_kv: bool,
    /// Creates the watches only after so many seconds of the load, from revisions that are spread over those seconds.
    #[arg(long)]
    resume_after: Option<u64>,
    /// Adds so many watches of all keys, whose clients never read.
    #[arg(long, default_value_t = 0)]
    stalled: usize,
    /// More flags for every node.
    #[arg(last = true)]
    arguments: Vec<String>,
}

/// What the writers and the watchers have seen.
struct Tally {
    began: Instant,
    /// Each acknowledged write's key, revision and latency.
    writes: Mutex<Vec<(u64, i64, Duration)>>,
    failed_writes: AtomicU64,
    /// When each event came, and how long after its put was sent.
    events: Mutex<Vec<(Duration, Duration)>>,
}

pub fn run(args: &Args) -> anyhow::Result<()> {
    ensure!(args.watches <= args.keys, "there are more --watches than --keys");
    let dir = tempfile::tempdir_in(&args.dir)?;
    let mut cluster = Cluster::new(ClusterSpec {
        binary: args.binary.clone(),
        nodes: args.nodes,
        arguments: args.arguments.clone(),
        ..ClusterSpec::new(args.system, dir.path())
    })?;
    cluster.start_new()?;
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build()?;
    runtime.block_on(measure(args, &cluster))
}

async fn measure(args: &Args, cluster: &Cluster) -> anyhow::Result<()> {
    let endpoints = cluster.endpoints();
    let node = (find_leader(&endpoints).await? + 1) % args.nodes;
    let (endpoint, pid) = (&endpoints[node], cluster.pid(node).context("the node has ended")?);
    let first = time_serial_creates(&Client::new(endpoint)).await?;
    let all = pb::WatchCreateRequest { range_end: "\0".into(), ..Default::default() };
    let stall = async |_| open(&Client::new(endpoint), [all.clone()]).await;
    let _stalled = try_join_all((0..args.stalled).map(stall)).await?;

    let tally = Arc::new(Tally {
        began: Instant::now(),
        writes: Mutex::default(),
        failed_writes: 0.into(),
        events: Mutex::default(),
    });
    let mut last_start = 0;
    let start_of = |watch: u64, last: i64| {
        if last == 0 {
            0
        } else {
            first + (last - first) * watch.cast_signed() / args.watches.cast_signed()
        }
    };
    let mut watch_all = async |last| {
        last_start = last;
        create_watches(args, endpoint, |watch| start_of(watch, last), &tally).await
    };
    let cpu_before;
    if let Some(seconds) = args.resume_after {
        cpu_before = watch_threads_cpu(pid);
        let resume = async {
            sleep(Duration::from_secs(seconds)).await;
            let (last, resumed) =
                (tally.writes.lock().last().map_or(first, |it| it.1), tally.began.elapsed());
            watch_all(last).await.map(|()| resumed)
        };
        let resumed = tokio::join!(write(args, &endpoints, &tally), resume).1?;
        let is_old = |(came, late): &&(Duration, Duration)| came.saturating_sub(*late) < resumed;
        let last_old = tally.events.lock().iter().rfind(is_old).map_or(resumed, |(came, _)| *came);
        println!(
            "the last of the missed events so far came after {:.2?}",
            last_old.saturating_sub(resumed)
        );
    } else {
        watch_all(0).await?;
        cpu_before = watch_threads_cpu(pid);
        write(args, &endpoints, &tally).await;
    }
    let cores = (watch_threads_cpu(pid) - cpu_before) / args.seconds as f64;

    let is_watched = |(key, revision, _): &&(u64, i64, _)| {
        *key < args.watches && *revision >= start_of(*key, last_start)
    };
    let expected = tally.writes.lock().iter().filter(is_watched).count();
    let ended = Instant::now();
    while tally.events.lock().len() < expected && ended.elapsed() < PATIENCE {
        sleep(Duration::from_millis(10)).await;
    }
    let (writes, events) = (tally.writes.lock(), tally.events.lock());
    println!(
        "{} of {expected} events took {}",
        events.len(),
        summary(events.iter().map(|it| it.1).collect())
    );
    println!("{} writes took {}", writes.len(), summary(writes.iter().map(|it| it.2).collect()));
    println!(
        "{} writes failed; the watches' threads used {cores:.2} cores; the node's peak memory was {}",
        tally.failed_writes.load(Relaxed),
        peak_memory(pid)
    );
    Ok(())
}

/// Opens a stream, and asks for these watches.
async fn open(
    client: &Client,
    watches: impl IntoIterator<Item = pb::WatchCreateRequest>,
) -> anyhow::Result<Answers> {
    let mut frames = Vec::new();
    for watch in watches {
        let request = pb::WatchRequest { request_union: Some(RequestUnion::CreateRequest(watch)) };
        grpc::encode_into(&mut frames, &request, &[]);
    }
    Ok(client.with_timeout(FOR_EVER).stream_framed(method::WATCH, frames.into()).await?)
}

async fn next(answers: &mut Answers) -> anyhow::Result<pb::WatchResponse> {
    let response: pb::WatchResponse = answers.next().await?.context("a stream has ended")?;
    ensure!(!response.canceled, "a watch was cancelled: {response:?}");
    Ok(response)
}

/// Times watches that are created one after another, as Go's client resumes them. Returns the next revision.
async fn time_serial_creates(client: &Client) -> anyhow::Result<i64> {
    let put = client.put(&pb::PutRequest { key: "probe".into(), ..Default::default() }).await?;
    let next_revision = put.header.unwrap_or_default().revision + 1;
    let mut each = Vec::new();
    for start_revision in [0, next_revision] {
        let began = Instant::now();
        for _ in 0..SERIAL_CREATES {
            let watch = pb::WatchCreateRequest {
                key: "probe".into(),
                start_revision,
                ..Default::default()
            };
            next(&mut open(client, [watch]).await?).await?;
        }
        each.push(began.elapsed() / SERIAL_CREATES);
    }
    println!(
        "a stream with one watch opens in {:.0?} from now, and in {:.0?} at a revision",
        each[0], each[1]
    );
    Ok(next_revision)
}

fn key(number: u64) -> String {
    format!("voyage/{}/slot/{number}/", number % 1000)
}

/// Waits until all watches exist. Their events are tallied from then on.
async fn create_watches(
    args: &Args,
    endpoint: &str,
    start_of: impl Fn(u64) -> i64,
    tally: &Arc<Tally>,
) -> anyhow::Result<()> {
    let clients: Vec<_> = (0..args.connections).map(|_| Client::new(endpoint)).collect();
    let request = |watch| pb::WatchCreateRequest {
        key: key(watch).into(),
        range_end: if args.prefixes {
            format!("{}0", key(watch).trim_end_matches('/')).into()
        } else {
            Bytes::new()
        },
        start_revision: start_of(watch),
        prev_kv: args.prev_kv,
        ..Default::default()
    };
    let began = Instant::now();
    let stream = async |number: u64| {
        let watches = (number..args.watches).step_by(args.streams as usize);
        let mut missing = watches.clone().count();
        let mut answers =
            open(&clients[(number % args.connections) as usize], watches.map(request)).await?;
        while missing > 0 {
            let response = next(&mut answers).await?;
            missing -= usize::from(response.created);
            tally.count_events(response);
        }
        let tally = Arc::clone(tally);
        tokio::spawn(async move {
            loop {
                match next(&mut answers).await {
                    Ok(response) => tally.count_events(response),
                    Err(why) => return eprintln!("{why:#}"),
                }
            }
        });
        anyhow::Ok(())
    };
    let streams = stream::iter(0..args.streams.min(args.watches)).map(Ok);
    streams.try_for_each_concurrent(OPENED_AT_ONCE, stream).await?;
    println!("{} watches were created in {:.2?}", args.watches, began.elapsed());
    Ok(())
}

impl Tally {
    fn count_events(&self, response: pb::WatchResponse) {
        let came = self.began.elapsed();
        let sent = response
            .events
            .into_iter()
            .filter_map(|it| Some(Duration::from_nanos(it.kv?.value.get_u64())));
        self.events.lock().extend(sent.map(|sent| (came, came.saturating_sub(sent))));
    }
}

/// Sends the load, whether or not it is answered in time, and waits for its answers.
async fn write(args: &Args, endpoints: &[String], tally: &Arc<Tally>) {
    let connections = endpoints.iter().cycle().take(WRITERS_PER_NODE * endpoints.len());
    let clients: Vec<_> = connections.map(|endpoint| Client::new(endpoint)).collect();
    let (mut ticks, began, mut sent) = (interval(Duration::from_millis(1)), Instant::now(), 0);
    let total = args.rate * args.seconds;
    while sent < total {
        ticks.tick().await;
        let due = total.min((began.elapsed().as_secs_f64() * args.rate as f64) as u64);
        for number in sent..due {
            let (client, tally) =
                (clients[number as usize % clients.len()].clone(), Arc::clone(tally));
            let (slot, mut value) =
                (fastrand::u64(..args.keys), vec![0; args.value_bytes as usize]);
            tokio::spawn(async move {
                let sent = tally.began.elapsed();
                value[..8].copy_from_slice(&(sent.as_nanos() as u64).to_be_bytes());
                let put = pb::PutRequest {
                    key: key(slot).into(),
                    value: value.into(),
                    ..Default::default()
                };
                match client.put(&put).await {
                    Ok(reply) => {
                        let took = tally.began.elapsed().saturating_sub(sent);
                        tally.writes.lock().push((
                            slot,
                            reply.header.unwrap_or_default().revision,
                            took,
                        ));
                    }
                    Err(_) => _ = tally.failed_writes.fetch_add(1, Relaxed),
                }
            });
        }
        sent = due;
    }
    while tally.writes.lock().len() as u64 + tally.failed_writes.load(Relaxed) < total {
        ticks.tick().await;
    }
}

/// The seconds for which a Tidemark node's threads that serve watches have run.
fn watch_threads_cpu(pid: u32) -> f64 {
    let threads = std::fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    let nanos = threads.filter_map(|thread| {
        let read = |file| std::fs::read_to_string(thread.path().join(file)).ok();
        read("comm").filter(|name| ["api-readers", "watch-reads"].contains(&name.trim()))?;
        read("schedstat")?.split(' ').next()?.parse::<f64>().ok()
    });
    nanos.sum::<f64>() / 1e9
}
