//! The state that the sending threads share, and their two ways of sending. A timed request is sent
//! once, on schedule. An untimed request is retried until it is answered.

use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use tidemark_etcd::CallError;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::checker::OnlineChecker;
use super::key::KeySpace;
use super::request::Request;
use super::stats::Outcome;
use super::traffic::Generator;
use super::{Backend, Plan};
use crate::schedule::{pace, schedule};
use crate::senders::{Balancer, SenderPool};

/// This bounds memory when the cluster stops answering. Further requests fail without being sent.
const IN_FLIGHT_MAX: u32 = 200_000;
/// Late requests share a connection, which saves waking a server's thread for each and lets the
/// sender catch up. It eases the server's work too, so a sender that is on time never does it.
const LATE: Duration = Duration::from_micros(500);
const LATE_SHARING_MAX: u32 = 8;
const UNTIMED_IN_FLIGHT_PER_THREAD: usize = 128;
/// How long an untimed request is tried again, so that a cluster has time to recover.
const UNTIMED_RETRY_TIME: Duration = Duration::from_secs(30);
const WRONG_EXAMPLES_MAX: usize = 10;

pub(super) struct Session {
    pub plan: Plan,
    pub keys: Arc<KeySpace>,
    pub checker: OnlineChecker,
    /// How many answers were wrong, and the first of them.
    pub wrong: Mutex<(u64, Vec<String>)>,
    /// For each thread, the outcomes that have not been counted yet.
    pub outcomes: Vec<Mutex<Vec<Outcome>>>,
    pub lost_claims: AtomicU64,
    pub stopped: AtomicBool,
    /// If there is one, requests go to it and not to the threads' connections.
    backend: Option<Arc<dyn Backend>>,
}

impl Session {
    pub(super) fn new(plan: Plan, threads: usize, backend: Option<Arc<dyn Backend>>) -> Self {
        let traffic = &plan.traffic;
        let keys = Arc::new(traffic.key_space());
        let writes = plan.rate.saturating_mul(plan.warm_up + plan.seconds);
        let writes = writes.saturating_mul(plan.traffic.txn_keys.into());
        let writes = (writes as f64 * traffic.burst_factor()) as u64;
        Self {
            checker: OnlineChecker::new(Arc::clone(&keys), writes),
            backend,
            plan,
            keys,
            wrong: Mutex::default(),
            outcomes: (0..threads).map(|_| Mutex::default()).collect(),
            lost_claims: 0.into(),
            stopped: AtomicBool::new(false),
        }
    }

    pub(super) fn generator(&self) -> Generator {
        Generator::new(self.plan.traffic.clone(), Arc::clone(&self.keys))
    }

    /// Offers one thread's share of the load, and returns when all of it has ended.
    pub(super) async fn offer(
        self: Arc<Self>,
        thread: usize,
        balancer: Arc<Balancer>,
        mut generator: Generator,
        start: Instant,
    ) -> Result<()> {
        let (plan, threads) = (&self.plan, self.outcomes.len());
        let length = Duration::from_secs(plan.warm_up + plan.seconds);
        let rate = plan.request_rate() / threads as f64;
        let bursts = plan.traffic.bursts();
        let schedule = schedule(rate, bursts, length);
        // A lasting burst is sent as a steady load of its rate would be.
        let group_size = |due: Duration| {
            let factor = bursts.factor_at(due.as_secs_f64()).min(bursts.lasting_factor());
            SenderPool::group_size(rate * factor, threads)
        };
        let places = IN_FLIGHT_MAX / threads as u32;
        let in_flight = Arc::new(Semaphore::new(places as usize));
        let (mut connection, mut sharing) = (0, 0);
        let sender = Arc::new((Arc::clone(&self), balancer));
        let fire = |group: &[Instant]| {
            if self.stopped.load(Relaxed) {
                return ControlFlow::Break(());
            }
            sharing += 1;
            let is_late = group[0].elapsed() > LATE && sharing < LATE_SHARING_MAX;
            if !(is_late || generator.is_behind_big()) {
                connection = sender.1.pick();
                sharing = 0;
            }
            for &due in group {
                let request = generator.request();
                let place = Arc::clone(&in_flight).try_acquire_owned();
                let sender = Arc::clone(&sender);
                tokio::spawn(async move {
                    let ((session, balancer), sent) = (&*sender, Instant::now());
                    let term = match &place {
                        Ok(_) => session.call(balancer, connection, request).await,
                        Err(_) => {
                            Err(CallError::NotSent("too many requests are unanswered".into()))
                        }
                    };
                    let (is_write, ended) = (request.is_write(), Instant::now());
                    let outcome = Outcome { is_write, due, sent, ended, term };
                    session.outcomes[thread].lock().push(outcome);
                });
            }
            ControlFlow::Continue(())
        };
        pace(start, schedule, group_size, fire).await?;
        drop(in_flight.acquire_many(places).await?);
        Ok(())
    }

    /// Sends requests, untimed, until each has been answered. `request` makes one anew for each
    /// try, since a write is never sent twice.
    pub(super) async fn complete<T: Copy + Send + 'static>(
        self: Arc<Self>,
        balancer: Arc<Balancer>,
        items: Arc<Mutex<impl Iterator<Item = T> + Send + 'static>>,
        request: impl FnMut(T) -> Request + Send + 'static,
    ) -> Result<u64> {
        let shared = Arc::new((self, balancer, items, Mutex::new(request)));
        let caller = |_| {
            let shared = Arc::clone(&shared);
            async move {
                let (session, balancer, items, request) = &*shared;
                let (next, request) = (|| items.lock().next(), |item| request.lock()(item));
                let mut answered = 0;
                while let Some(item) = next() {
                    let began = Instant::now();
                    while let Err(error) =
                        session.call(balancer, balancer.pick(), request(item)).await
                    {
                        if began.elapsed() > UNTIMED_RETRY_TIME {
                            return Err(error).context("the cluster does not answer");
                        }
                        tokio::time::sleep(Duration::from_millis(20)).await;
                    }
                    answered += 1;
                }
                Ok(answered)
            }
        };
        let callers: JoinSet<_> = (0..UNTIMED_IN_FLIGHT_PER_THREAD).map(caller).collect();
        callers.join_all().await.into_iter().sum()
    }

    /// Sends a request once and checks the answer. Returns the term in which it was answered.
    ///
    /// A request that its node has certainly not received goes to the next connection, as it does in gRPC's
    /// own clients. One that a node has refused does not.
    async fn call(
        &self,
        balancer: &Balancer,
        first: usize,
        request: Request,
    ) -> Result<u64, CallError> {
        let known = self.checker.known(request.key());
        let (answer, node) = if let Some(backend) = &self.backend {
            let call = timeout(self.plan.timeout(), backend.call(request.operation(&self.keys)));
            // Boxed, so that the timer does not enlarge every other call's future.
            let call = Box::pin(call);
            let timed_out = |_| Err(CallError::NoAnswer("timed out".into()));
            (call.await.unwrap_or_else(timed_out), "the backend")
        } else {
            let (mut client, mut others) = (balancer.client(first), balancer.others(first));
            loop {
                let answer = request.send(client, &self.keys).await;
                if matches!(answer, Err(CallError::NotSent(_)))
                    && let Some(other) = others.next()
                {
                    client = other;
                } else {
                    break (answer, client.address());
                }
            }
        };
        let answer = answer.inspect_err(|error| {
            if let Some(write) = request.write().filter(|_| error.certainly_not_applied()) {
                self.checker.refused(write);
            }
        })?;
        if matches!(request, Request::Claim(..)) && answer.found.is_some() {
            self.lost_claims.fetch_add(1, Relaxed);
        }
        if let Err(why) = self.checker.check(request, known, &answer) {
            let (count, examples) = &mut *self.wrong.lock();
            *count += 1;
            if examples.len() < WRONG_EXAMPLES_MAX {
                let name = self.keys.name(request.key());
                examples.push(format!(
                    "{why:?}: {request:?} of {name:?}, sent to {node} with {known:?}, got {answer}"
                ));
            }
        }
        Ok(answer.header.raft_term)
    }
}
