//! The attempts that have yet to be sent.

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::{Context, Waker};

use parking_lot::Mutex;
use tidemark_etcd::Status;
use tidemark_etcd::batch::reply::Reply;
use tidemark_etcd::batch::request::Request;
use tokio::sync::oneshot;
use tokio::time::Instant;

/// Why an attempt has no reply.
#[derive(Clone, Debug)]
pub(crate) enum Failed {
    /// No node has served it, and another stream may.
    Untaken(Status),
    /// A node has answered it with this error.
    Refused(Status),
    /// It was sent, and nothing is known of it since.
    Lost(String),
}

pub(crate) type Outcome = Result<Reply, Failed>;

/// One try of a call.
#[derive(Debug)]
pub(crate) struct Attempt {
    pub request: Arc<Request>,
    pub is_read: bool,
    pub deadline: Instant,
    pub outcome: oneshot::Sender<Outcome>,
    ticket: u64,
}

#[derive(Debug, Default)]
pub(crate) struct Queue(Mutex<State>);

#[derive(Debug, Default)]
struct State {
    /// They are in the order of their tickets.
    attempts: VecDeque<Attempt>,
    tickets: u64,
    /// The router, and the number of attempts that it waits for.
    waiting: Option<(Waker, usize)>,
    /// The node in use, or why there is none.
    route: Option<Result<String, String>>,
}

impl Queue {
    /// Adds an attempt, and returns its ticket.
    pub fn push(
        &self,
        request: Arc<Request>,
        is_read: bool,
        deadline: Instant,
    ) -> (u64, oneshot::Receiver<Outcome>) {
        let ((outcome, answered), mut state) = (oneshot::channel(), self.0.lock());
        state.tickets += 1;
        let ticket = state.tickets;
        state.attempts.push_back(Attempt { request, is_read, deadline, outcome, ticket });
        let len = state.attempts.len();
        let waiting = state.waiting.take_if(|(_, wanted)| *wanted <= len);
        drop(state);
        if let Some((router, _)) = waiting {
            router.wake();
        }
        (ticket, answered)
    }

    /// Removes an attempt, and returns whether it was still here, and so was never sent.
    pub fn withdraw(&self, ticket: u64) -> bool {
        let attempts = &mut self.0.lock().attempts;
        attempts
            .binary_search_by_key(&ticket, |it| it.ticket)
            .is_ok_and(|at| attempts.remove(at).is_some())
    }

    /// Whether it has so many attempts. If not, the task is woken once it has.
    pub fn has(&self, wanted: usize, cx: &mut Context<'_>) -> bool {
        let mut state = self.0.lock();
        state.waiting = (state.attempts.len() < wanted).then(|| (cx.waker().clone(), wanted));
        state.waiting.is_none()
    }

    pub fn take_all(&self) -> VecDeque<Attempt> {
        std::mem::take(&mut self.0.lock().attempts)
    }

    pub fn route(&self) -> Result<String, String> {
        self.0.lock().route.clone().unwrap_or_else(|| Err("no node has answered yet".to_owned()))
    }

    /// Also forgets the attempts whose callers have left, which would pile up while there is no node.
    pub fn set_route(&self, route: Result<String, String>) {
        let mut state = self.0.lock();
        state.route = Some(route);
        state.attempts.retain(|it| !it.outcome.is_closed());
    }
}
