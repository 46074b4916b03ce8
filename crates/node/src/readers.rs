//! Reads of the state: for a write to be judged against, and for a client.
//!
//! Single keys get many threads, since they may all be waiting for the disk. Long ranges get few, so
//! that they can neither hold up the rest nor fill the memory. A client's range is first tried as a
//! short one, on many threads of their own.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tidemark_ledger::{Prefetched, Refusal, Store, View, prefetch, read, read_within};

use crate::clerk::{Clerk, Done, Evaluation, Origin, Read};
use crate::door::Caller;
use crate::event::{Event, Inbox};
use crate::pool::{Pool, Work};
use crate::watchdog::{LONG_WORK_TICKS, SHORT_WORK_TICKS, Watchdog};

/// While the state is stalled, a job that has waited this long for a thread is taken back.
const STALLED_WAIT_MAX: Duration = Duration::from_millis(500);
/// A range that has to look at more than this is long.
const SHORT_RANGE_BYTES_MAX: usize = 512 << 10;

pub(crate) struct Readers {
    /// Narrow, then wide.
    prefetchers: [Pool<Prefetcher>; 2],
    keys: Pool<Server>,
    short_ranges: Pool<Server>,
    long_ranges: Pool<Server>,
}

impl Readers {
    pub fn new(
        threads_max: [usize; 2],
        store: &Arc<Store>,
        inbox: &Inbox,
        watchdog: &Watchdog,
    ) -> Self {
        let prefetcher = || Prefetcher { store: store.clone(), inbox: inbox.clone() };
        let servers = |name, threads_max, bytes_max, ticks_max| {
            let server = Server { store: store.clone(), inbox: inbox.clone(), bytes_max };
            Pool::new(name, threads_max, server, watchdog, ticks_max)
        };
        let [many, few] = threads_max;
        Self {
            prefetchers: [(many, SHORT_WORK_TICKS), (few, LONG_WORK_TICKS)].map(
                |(threads, ticks_max)| {
                    Pool::new("prefetch", threads, prefetcher(), watchdog, ticks_max)
                },
            ),
            keys: servers("read", many, None, SHORT_WORK_TICKS),
            short_ranges: servers("read-short", many, Some(SHORT_RANGE_BYTES_MAX), LONG_WORK_TICKS),
            long_ranges: servers("read-long", few, None, LONG_WORK_TICKS),
        }
    }

    /// Even a row that is in memory is read on another thread. Any read may take RocksDB's mutex,
    /// which RocksDB sometimes holds across I/O, and the driver must never wait for the disk.
    pub fn prefetch(&mut self, evaluation: Evaluation<Caller>) {
        self.prefetchers[usize::from(evaluation.request().is_wide())].gather(evaluation);
    }

    pub fn serve(&mut self, read: Read<Caller>) {
        if read.request.is_wide() { &mut self.short_ranges } else { &mut self.keys }.gather(read);
    }

    /// Takes a read that came back as [`Event::LongRange`].
    pub fn serve_long(&mut self, read: Read<Caller>) {
        self.long_ranges.gather(read);
    }

    /// Gives the clerk back the jobs that are queued behind hung reads, to be served elsewhere.
    pub fn return_waiting(&mut self, clerk: &mut Clerk<Caller>, now: Instant) {
        let Some(time) = now.checked_sub(STALLED_WAIT_MAX) else { return };
        for pool in &mut self.prefetchers {
            pool.take_waiting_since(time)
                .into_iter()
                .for_each(|it| clerk.handle_not_prefetched(it));
        }
        for pool in [&mut self.keys, &mut self.short_ranges, &mut self.long_ranges] {
            pool.take_waiting_since(time).into_iter().for_each(|it| clerk.handle_not_read(it));
        }
    }

    /// Starts everything that has been given since the last call.
    pub fn submit(&mut self, now: Instant) {
        self.prefetchers.iter_mut().for_each(|pool| pool.submit(now));
        for pool in [&mut self.keys, &mut self.short_ranges, &mut self.long_ranges] {
            pool.submit(now);
        }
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
    /// A read that has to look at more is handed back.
    bytes_max: Option<usize>,
}

impl Work for Server {
    type Job = Read<Caller>;
    type Output = Event;

    fn run(&self, job: Self::Job) -> Option<Event> {
        let view = self.store.view();
        let response = match self.bytes_max {
            _ if view.applied().index < job.at_least => Some(Err(Refusal::StateUnreadable)),
            Some(bytes_max) => read_within(&view, &job.request, bytes_max),
            None => Some(read(&view, &job.request)),
        };
        let Some(response) = response else { return Some(Event::LongRange(job)) };
        let answer = response.map(Done::Kv).map_err(Into::into);
        match job.origin {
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
