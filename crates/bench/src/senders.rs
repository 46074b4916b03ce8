//! The pool of threads that send requests. Each thread has connections of its own.
//!
//! A request is built, sent, received and checked on one thread, so that no hand-off between
//! threads is part of its measured latency.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::Result;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tidemark_etcd::{CallError, method, pb};
use tokio::runtime::Handle;
use tokio::sync::oneshot;
use tokio::task::{JoinHandle, JoinSet};

use crate::lean::Client;

const REDIAL_PERIOD: Duration = Duration::from_millis(100);
/// A thread can send several times as many, but its own queue would then show in the tail.
const REQUESTS_PER_THREAD: f64 = 10_000.0;
/// At twice this a thread is saturated, and falls behind for good.
const REQUESTS_PER_THREAD_MAX: f64 = 70_000.0;
/// A write to a socket costs several times what a request does, so a thread makes no more than this many a
/// second, and all of them together no more than the next.
const WRITES_PER_THREAD_MAX: f64 = 20_000.0;
const WRITES_MAX: f64 = 100_000.0;

pub(crate) struct SenderPool {
    threads: Vec<Thread>,
}

struct Thread {
    runtime: Handle,
    balancer: Arc<Balancer>,
    _ends_when_dropped: oneshot::Sender<()>,
}

/// Picks connections round robin among those that are up, as a stock client's load balancer does.
pub(crate) struct Balancer {
    clients: Vec<Client>,
    /// If it has any, they take the place of the clients.
    streams: OnceLock<Vec<tidemark_client::Client>>,
    turn: AtomicUsize,
    /// Whether a new connection must serve a read before it gets its turns.
    checks_health: bool,
    admitted: Vec<AtomicBool>,
}

impl SenderPool {
    /// Returns enough threads for this many requests a second. They take no more than a quarter of the
    /// cores, or half if they could not keep up otherwise.
    pub(crate) fn threads_for(request_rate: f64) -> usize {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let threads = |per_thread: f64| (request_rate / per_thread).ceil() as usize;
        let needed = threads(REQUESTS_PER_THREAD_MAX).min(cores / 2);
        threads(REQUESTS_PER_THREAD).min(cores / 4).max(needed).max(1)
    }

    /// How many requests in a row share a connection and a write, if each thread sends so many a second.
    pub(crate) fn group_size(request_rate: f64, threads: usize) -> usize {
        (request_rate / WRITES_PER_THREAD_MAX.min(WRITES_MAX / threads as f64)).ceil() as usize
    }

    /// Connects the clients, and keeps reconnecting them. Fails only if no endpoint answers.
    pub(crate) fn connect(clients: &[Client], threads: usize, checks_health: bool) -> Result<Self> {
        let files = getrlimit(Resource::Nofile);
        setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files })?;
        // A thread with one connection would have nowhere to turn when that node dies.
        let count = threads.min(clients.len() / 2).max(1);
        let pool = Self::start(clients, count, checks_health)?;
        let dialled = pool.wait(pool.spawn(|_, balancer| balancer.dial()))?;
        dialled.into_iter().reduce(Result::or).expect("there is a thread")?;
        pool.spawn(|_, balancer| async move {
            loop {
                tokio::time::sleep(REDIAL_PERIOD).await;
                // What is still down is tried again next time.
                let _ = Arc::clone(&balancer).dial().await;
            }
        });
        Ok(pool)
    }

    /// Opens about so many batched streams. Each has another endpoint first.
    pub(crate) fn connect_streams(
        config: &tidemark_client::Config,
        streams: usize,
        threads: usize,
    ) -> Result<Self> {
        let pool = Self::start(&[], threads, false)?;
        let opened = pool.spawn(|thread, balancer| {
            let config = config.clone();
            async move {
                let open = |number: usize| {
                    let mut own = config.clone();
                    own.endpoints.rotate_left(number % config.endpoints.len());
                    tidemark_client::Client::new(own)
                };
                let own = (thread..streams.max(threads)).step_by(threads).map(open).collect();
                for stream in balancer.streams.get_or_init(|| own) {
                    stream
                        .range(pb::RangeRequest { key: "bench/".into(), ..Default::default() })
                        .await?;
                }
                Ok(())
            }
        });
        pool.wait(opened)?.into_iter().collect::<Result<()>>()?;
        Ok(pool)
    }

    /// Starts `count` threads, and shares the clients out among them without connecting any.
    pub(crate) fn start(clients: &[Client], count: usize, checks_health: bool) -> Result<Self> {
        let mut threads = Vec::new();
        for thread in 0..count {
            let share = thread * clients.len() / count..(thread + 1) * clients.len() / count;
            let balancer = Balancer {
                admitted: share.clone().map(|_| false.into()).collect(),
                clients: clients[share].to_vec(),
                streams: OnceLock::new(),
                turn: thread.into(),
                checks_health,
            };
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            // As the nodes' threads do, or it would wait for a core behind them.
            runtime.spawn(async { tidemark_task::prefer_short_time_slices() });
            let (end, ended) = oneshot::channel();
            threads.push(Thread {
                runtime: runtime.handle().clone(),
                balancer: Arc::new(balancer),
                _ends_when_dropped: end,
            });
            std::thread::Builder::new()
                .name("load".into())
                .spawn(move || runtime.block_on(ended))?;
        }
        Ok(Self { threads })
    }

    pub(crate) fn len(&self) -> usize {
        self.threads.len()
    }

    /// Starts a task on each thread. `task` gets the thread's number and its connections.
    pub(crate) fn spawn<F>(
        &self,
        mut task: impl FnMut(usize, Arc<Balancer>) -> F,
    ) -> Vec<JoinHandle<F::Output>>
    where
        F: Future<Output: Send> + Send + 'static,
    {
        let threads = self.threads.iter().enumerate();
        threads.map(|(at, it)| it.runtime.spawn(task(at, Arc::clone(&it.balancer)))).collect()
    }

    pub(crate) fn wait<T>(&self, tasks: Vec<JoinHandle<T>>) -> Result<Vec<T>> {
        tasks.into_iter().map(|task| Ok(self.threads[0].runtime.block_on(task)?)).collect()
    }
}

impl Balancer {
    /// Returns the number of the next connection that is up, or of any connection if none is.
    pub(crate) fn pick(&self) -> usize {
        let mut turns = (0..self.clients.len()).map(|_| self.turn.fetch_add(1, Relaxed));
        let up = turns.find(|turn| self.is_up(*turn));
        up.unwrap_or_else(|| self.turn.fetch_add(1, Relaxed))
    }

    /// The stream for that number, if the load uses streams.
    pub(crate) fn stream(&self, number: usize) -> Option<&tidemark_client::Client> {
        self.streams.get().map(|all| &all[number % all.len()])
    }

    pub(crate) fn client(&self, number: usize) -> &Client {
        &self.clients[number % self.clients.len()]
    }

    /// Returns the connections after this one, as far as they are up when their turn comes.
    pub(crate) fn others(&self, number: usize) -> impl Iterator<Item = &Client> {
        let later = number + 1..number + self.clients.len();
        later.filter(|other| self.is_up(*other)).map(|other| self.client(other))
    }

    fn is_up(&self, number: usize) -> bool {
        self.admitted[number % self.clients.len()].load(Relaxed)
            && self.client(number).is_connected()
    }

    /// Dials every connection that is down. It is an error if all of those stay down.
    async fn dial(self: Arc<Self>) -> Result<(), CallError> {
        let down = (0..self.clients.len()).filter(|number| !self.is_up(*number));
        let dials: JoinSet<_> = down.map(|number| Arc::clone(&self).admit(number)).collect();
        dials.join_all().await.into_iter().reduce(Result::or).unwrap_or(Ok(()))
    }

    async fn admit(self: Arc<Self>, number: usize) -> Result<(), CallError> {
        let client = self.client(number);
        self.admitted[number].store(false, Relaxed);
        client.connect().await?;
        if self.checks_health {
            let read = pb::RangeRequest { key: "bench/".into(), ..Default::default() };
            client.call::<pb::RangeResponse>(method::RANGE, &read).await?;
        }
        self.admitted[number].store(true, Relaxed);
        Ok(())
    }
}
