//! The state that the sending threads share, and their two ways of sending. A timed request is sent
//! once, on schedule. An untimed request is retried until it is answered.

use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use tidemark_etcd::batch::request::Request as Message;
use tidemark_etcd::{CallError, Code};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::capacity::Capacity;
use super::checker::{OnlineChecker, WrongAnswer};
use super::key::KeySpace;
use super::request::{Request, answer_in, get};
use super::stats::Outcome;
use super::traffic::Generator;
use super::transport::send;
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
    capacity: Capacity,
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
            capacity: Capacity::new(traffic.capacity, (writes as f64 * traffic.mix.sales) as u64),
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

    /// Checks what is left of the capacity, once the load has ended.
    pub(super) async fn check_capacity(self: Arc<Self>, balancer: Arc<Balancer>) -> Result<()> {
        let (read, began) = (Message::Range(get(self.keys.capacity().0)), Instant::now());
        let (answer, _) = loop {
            match send(&balancer, balancer.pick(), read.clone()).await.0 {
                Ok(reply) => break answer_in(reply),
                Err(error) if began.elapsed() > UNTIMED_RETRY_TIME => return Err(error.into()),
                Err(_) => tokio::time::sleep(Duration::from_millis(20)).await,
            }
        };
        let value = answer.found.iter().flatten().next().map(|it| &it.value[..]);
        self.note(self.capacity.check_end(value), || format!("the capacity ends at {value:?}"));
        Ok(())
    }

    /// Sends a request once and checks the answer. Returns the term in which it was answered, or 0 if that is not told.
    async fn call(
        &self,
        balancer: &Balancer,
        first: usize,
        request: Request,
    ) -> Result<u64, CallError> {
        let known = self.checker.known(request.key());
        let sale = request.amount().map(|amount| (amount, self.capacity.begin(amount)));
        let (outcome, node) = if let Some(backend) = &self.backend {
            let call = timeout(self.plan.timeout(), backend.call(request.operation(&self.keys)));
            // Boxed, so that the timer does not enlarge every other call's future.
            let call = Box::pin(call);
            let timed_out = |_| Err(CallError::NoAnswer("timed out".into()));
            (call.await.unwrap_or_else(timed_out).map(|it| (it, None)), "the backend")
        } else {
            let (reply, node) = send(balancer, first, request.message(&self.keys)).await;
            (reply.map(answer_in), node)
        };
        let asked = || {
            let name = self.keys.name(request.key());
            format!("{request:?} of {name:?}, sent to {node} with {known:?}")
        };
        let (answer, left) = match outcome {
            Ok(answered) => answered,
            Err(error) if !error.certainly_not_applied() => return Err(error),
            Err(error) => {
                request.write().into_iter().for_each(|write| self.checker.refused(write));
                let Some((amount, _)) = sale else { return Err(error) };
                let is_sold_out =
                    matches!(&error, CallError::Status(it) if it.code == Code::OutOfRange);
                if is_sold_out {
                    self.note(self.capacity.check_sold_out(), asked);
                    self.lost_claims.fetch_add(1, Relaxed);
                }
                self.capacity.withdraw(amount);
                return if is_sold_out { Ok(0) } else { Err(error) };
            }
        };
        if matches!(request, Request::Claim(..) | Request::Sale(..)) && answer.found.is_some() {
            self.lost_claims.fetch_add(1, Relaxed);
        }
        let describe = || format!("{}, got {answer}", asked());
        match sale {
            Some((amount, _)) if answer.found.is_some() => self.capacity.withdraw(amount),
            Some((amount, before)) => {
                let checked = self.capacity.check_sale(amount, before, left.unwrap_or(i64::MAX));
                self.note(checked, || {
                    format!("{}, leaving {left:?} of at most {before}", describe())
                });
            }
            None => {}
        }
        self.note(self.checker.check(request, known, &answer), describe);
        Ok(answer.header.raft_term)
    }

    fn note(&self, checked: Result<(), WrongAnswer>, describe: impl FnOnce() -> String) {
        let Err(why) = checked else { return };
        let (count, examples) = &mut *self.wrong.lock();
        *count += 1;
        if examples.len() < WRONG_EXAMPLES_MAX {
            examples.push(format!("{why:?}: {}", describe()));
        }
    }
}
