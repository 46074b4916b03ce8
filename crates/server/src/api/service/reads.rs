//! Runs the core's [`SharedReads`] on each client thread.

use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tidemark_core::{Answer, BarrierId, NewCall, Outcome, SharedReads};
use tokio::sync::{Notify, oneshot};
use tokio::time::sleep_until;

use crate::api::backend::Backend;
use crate::api::call::caller::{Caller, Terms};
use crate::api::call::shutting_down;
use crate::api::placement::{Placement, THREADS_MAX};
use crate::observe::metrics::Metrics;
use crate::workers::pool::abort_on_panic;

/// The reads of all client threads.
pub(in crate::api) struct Reads {
    of_threads: Vec<Arc<OfThread>>,
    placement: Placement,
}

struct OfThread {
    /// Only the calls that came as JSON are given to it by another thread.
    reads: Mutex<SharedReads<Caller>>,
    arrived: Notify,
    /// The zero of its clock.
    started: Instant,
    backend: Arc<Backend>,
    metrics: Arc<Metrics>,
}

impl Reads {
    pub fn start(
        placement: &Placement,
        tick: Duration,
        backend: &Arc<Backend>,
        metrics: &Arc<Metrics>,
    ) -> Self {
        let start = |thread| {
            let reads = Arc::new(OfThread {
                reads: Mutex::new(SharedReads::new(tick)),
                arrived: Notify::new(),
                started: Instant::now(),
                backend: Arc::clone(backend),
                metrics: Arc::clone(metrics),
            });
            placement.clone().spawn(thread, Box::pin(Arc::clone(&reads).serve(tick)));
            reads
        };
        Self {
            of_threads: (0..THREADS_MAX as u64).map(start).collect(),
            placement: placement.clone(),
        }
    }

    /// Begins a call that [`SharedReads::takes`].
    pub fn receive(&self, call: NewCall<Caller>) {
        let thread = &self.of_threads[self.placement.thread_of(call.connection).unwrap_or(0)];
        let now = call.client.began_at().unwrap_or_else(Instant::now);
        let is_late = call.client.is_late();
        let refused = thread.reads.lock().receive(call, is_late, now - thread.started);
        match refused {
            Some(refused) => thread.carry_out(refused, now),
            None => thread.arrived.notify_one(),
        }
    }
}

impl OfThread {
    /// It runs after the connections that were ready with the one that woke it, so all their reads share a barrier.
    async fn serve(self: Arc<Self>, tick: Duration) {
        let (mut barriers, mut outcomes) = (FuturesUnordered::new(), Vec::new());
        let (gates, mut times_full) = (&self.backend.status.gates, 0);
        let (mut has_work, mut has_unsent) = (false, false);
        let mut next_hurry = Instant::now();
        let mut timer = pin!(sleep_until(next_hurry.into()));
        loop {
            let mut answered = None;
            if has_work {
                // The connections write their replies, and their writes go to the driver.
                tokio::task::yield_now().await;
            } else {
                tokio::select! {
                    biased;
                    Some(barrier) = barriers.next() => answered = Some(barrier),
                    () = self.arrived.notified() => {}
                    () = &mut timer, if has_unsent => {}
                }
            }
            let (mut reads, now) = (self.reads.lock(), self.started.elapsed());
            let others = std::iter::from_fn(|| barriers.next().now_or_never().flatten());
            for (id, answer) in answered.into_iter().chain(others) {
                reads.finish_barrier(id, answer, now, &mut outcomes);
            }
            if gates.was_full_since(&mut times_full) {
                reads.note_host_full();
            }
            if has_unsent && next_hurry <= self.started + now {
                reads.hurry();
                next_hurry = self.started + now + tick;
                timer.as_mut().reset(next_hurry.into());
            }
            while let Some(barrier) = reads.next_barrier(|id| {
                let (answer, answered) = oneshot::channel();
                barriers.push(answer_to(id, answered));
                Caller::Task(answer, Terms::default())
            }) {
                self.backend.calls.post(barrier);
            }
            if reads.has_work() {
                abort_on_panic(|| reads.take_turn(&self.backend.store.view(), now, &mut outcomes));
            }
            (has_work, has_unsent) = (reads.has_work(), reads.has_unsent());
            drop(reads);
            let now = Instant::now();
            for outcome in outcomes.drain(..) {
                self.carry_out(outcome, now);
            }
        }
    }

    fn carry_out(&self, outcome: Outcome<Caller>, now: Instant) {
        match outcome {
            Outcome::Answer(caller, answer) => {
                caller.answer(answer, &self.backend.status, &self.metrics, now);
            }
            Outcome::Call(call) => self.backend.calls.post(call),
        }
    }
}

async fn answer_to(id: BarrierId, answered: oneshot::Receiver<Answer>) -> (BarrierId, Answer) {
    (id, answered.await.unwrap_or_else(|_| Err(shutting_down())))
}
