//! The two kinds of read of the state. Each has a pool, so a long scan never holds up a write.

use std::sync::Arc;
use std::time::Instant;

use tidemark_ledger::{Prefetched, Refusal, Store, View, prefetch, read};

use crate::clerk::{Done, Evaluation, Origin, Read};
use crate::door::Caller;
use crate::event::{Event, Inbox};
use crate::pool::Work;

/// Reads what a write will be judged against.
pub(crate) struct Prefetcher {
    pub store: Arc<Store>,
    pub inbox: Inbox,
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
pub(crate) struct Server {
    pub store: Arc<Store>,
    pub inbox: Inbox,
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
