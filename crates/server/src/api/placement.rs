//! Decides which thread serves the clients' connections.
//!
//! A follower serves them on the driver's thread, which saves two hand-offs for each call. A leader's
//! driver also evaluates every write of the cluster, and so limits its rate. So while a node leads,
//! its connections run on a thread of their own, which gets the answers of each round as one batch.

use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::Poll;
use std::time::Instant;

use futures_util::future::BoxFuture;
use tidemark_core::Answer;
use tokio::runtime::Handle;

use super::caller::Caller;
use crate::observe::metrics::Metrics;
use crate::observe::shared_status::SharedStatus;
use crate::runtime_thread::RuntimeThread;

/// The driver's side, which says where the connections belong and passes answers on to them.
pub(crate) struct Answers {
    thread: RuntimeThread,
    is_leader: Arc<AtomicBool>,
    sink: Arc<(Arc<SharedStatus>, Arc<Metrics>)>,
}

impl Answers {
    pub fn start(status: Arc<SharedStatus>, metrics: Arc<Metrics>) -> io::Result<Self> {
        let (thread, sink) = (RuntimeThread::start("clients")?, Arc::new((status, metrics)));
        Ok(Self { thread, is_leader: Arc::default(), sink })
    }

    /// Returns a function that makes the connections' side, given the driver's runtime.
    pub fn placement(&self) -> impl FnOnce(Handle) -> Placement + use<> {
        let (clients, is_leader) = (self.thread.handle().clone(), self.is_leader.clone());
        |driver| Placement { driver, clients, is_leader }
    }

    /// Queues the answers of one round on their connections.
    pub fn deliver(&self, is_leader: bool, answers: impl Iterator<Item = (Caller, Answer)>) {
        if self.is_leader.load(Relaxed) != is_leader {
            self.is_leader.store(is_leader, Relaxed);
        }
        if !is_leader {
            return answer_all(&self.sink, answers);
        }
        let batch: Vec<_> = answers.collect();
        if !batch.is_empty() {
            let sink = self.sink.clone();
            self.thread.handle().spawn(async move { answer_all(&sink, batch.into_iter()) });
        }
    }
}

fn answer_all(
    (status, metrics): &(Arc<SharedStatus>, Arc<Metrics>),
    answers: impl Iterator<Item = (Caller, Answer)>,
) {
    let now = Instant::now();
    answers.for_each(|(caller, answer)| caller.answer(answer, status, metrics, now));
}

/// The connections' side.
#[derive(Clone)]
pub(crate) struct Placement {
    driver: Handle,
    clients: Handle,
    is_leader: Arc<AtomicBool>,
}

impl Placement {
    /// Runs a connection until it ends. After a change of role, it moves when it is next woken.
    pub(super) fn spawn(self, mut connection: BoxFuture<'static, ()>) {
        let was_leader = self.is_leader.load(Relaxed);
        let runtime = if was_leader { self.clients.clone() } else { self.driver.clone() };
        runtime.spawn(async move {
            let must_move = poll_fn(|cx| {
                if self.is_leader.load(Relaxed) == was_leader {
                    connection.as_mut().poll(cx).map(|()| false)
                } else {
                    Poll::Ready(true)
                }
            });
            if must_move.await {
                self.spawn(connection);
            }
        });
    }
}
