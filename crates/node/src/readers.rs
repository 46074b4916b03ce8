//! Reads of the state: for a write to be judged against, and for a client.
//!
//! Each kind has two pools. Single keys get many threads, since they may all be waiting for the
//! disk. Ranges get few, so that long scans can neither hold up the rest nor fill the memory.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tidemark_ledger::{Prefetched, Refusal, Store, View, prefetch, read};

use crate::clerk::{Done, Evaluation, Origin, Read};
use crate::door::Caller;
use crate::event::{Event, Inbox};
use crate::pool::{Pool, Work};

/// A write that comes this long after the last finds the pool asleep, and the driver with time.
const QUIET: Duration = Duration::from_micros(300);

/// Narrow, then wide.
pub(crate) struct Readers {
    /// For the driver's own use.
    prefetcher: Prefetcher,
    last_prefetch: Instant,
    prefetchers: [Pool<Prefetcher>; 2],
    servers: [Pool<Server>; 2],
}

impl Readers {
    pub fn new(threads_max: [usize; 2], store: &Arc<Store>, inbox: &Inbox) -> Self {
        let prefetcher = || Prefetcher { store: store.clone(), inbox: inbox.clone() };
        let server = || Server { store: store.clone(), inbox: inbox.clone() };
        Self {
            prefetcher: prefetcher(),
            last_prefetch: Instant::now(),
            prefetchers: threads_max.map(|threads| Pool::new("prefetch", threads, prefetcher())),
            servers: threads_max.map(|threads| Pool::new("read", threads, server())),
        }
    }

    /// Waking a thread and being woken by it takes far longer than reading a row from memory, so a
    /// quiet node does that on the spot.
    pub fn prefetch(&mut self, evaluation: Evaluation<Caller>, now: Instant) {
        if now - std::mem::replace(&mut self.last_prefetch, now) >= QUIET
            && let Some(rows) = self.prefetcher.store.view().prefetch_cached(evaluation.request())
        {
            return self.prefetcher.deliver(now, vec![(evaluation, rows)]);
        }
        self.prefetchers[usize::from(evaluation.request().is_wide())].gather(evaluation);
    }

    pub fn serve(&mut self, read: Read<Caller>) {
        self.servers[usize::from(read.request.is_wide())].gather(read);
    }

    /// Starts everything that has been given since the last call.
    pub fn submit(&mut self, now: Instant) {
        self.prefetchers.iter_mut().for_each(|pool| pool.submit(now));
        self.servers.iter_mut().for_each(|pool| pool.submit(now));
    }
}

/// Reads what a write will be judged against.
struct Prefetcher {
    store: Arc<Store>,
    inbox: Inbox,
}

impl Work for Prefetcher {
    type Job = Evaluation<Caller>;
    type Output = (Evaluation<Caller>, Prefetched);

    fn run(&self, evaluation: Self::Job) -> Option<Self::Output> {
        let prefetched = prefetch(&self.store.view(), evaluation.request());
        Some((evaluation, prefetched))
    }

    fn deliver(&self, since: Instant, outputs: Vec<Self::Output>) {
        self.inbox.post(Event::Prefetched(since, outputs));
    }
}

/// Serves clients' reads.
struct Server {
    store: Arc<Store>,
    inbox: Inbox,
}

impl Work for Server {
    type Job = Read<Caller>;
    type Output = Event;

    fn run(&self, Read { origin, request, at_least }: Self::Job) -> Option<Event> {
        let view = self.store.view();
        let current = view.applied().index >= at_least;
        let response = if current { read(&view, &request) } else { Err(Refusal::StateUnreadable) };
        let answer = response.map(Done::Kv).map_err(Into::into);
        match origin {
            Origin::Client(caller) => {
                caller.answer(answer);
                None
            }
            origin @ Origin::Peer(..) => Some(Event::Served(origin, answer)),
        }
    }

    fn deliver(&self, _since: Instant, events: Vec<Event>) {
        for event in events {
            self.inbox.post(event);
        }
    }
}
