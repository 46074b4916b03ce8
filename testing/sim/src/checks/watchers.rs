//! Checks that a watcher gets exactly the committed events. Every process has one, which watches
//! all keys through the server's own feed.
//!
//! The watcher's thread may run between any two steps of its process. It has its own random
//! numbers and no events on the agenda, so watching changes nothing else about a run.

use std::fmt;

use fastrand::Rng;
use prost::Message;
use tidemark_core::watch::{Feed, Watchers};
use tidemark_etcd::grpc::Deframer;
use tidemark_etcd::pb::{Event, RangeRequest, ResponseHeader, WatchCreateRequest, WatchResponse};
use tidemark_kv::{Effects, History as _, MemoryState, Request, Response, read};
use tidemark_log::{Index, Reader, SteppedLog};
use tidemark_replica::{WatchLimit, WatchRefusal};

use super::history::{History, Record};
use crate::coverage::{Coverage, CoverageMark};
use crate::trace::detail;
use crate::violation::{Checked, crash, require};

/// Small enough that the feed forgets reads, and large enough that it keeps some.
const FEED_BYTES: usize = 4 << 10;

/// One client's watch on one process. Like a stock client, it resumes at once after an error.
pub struct Watcher {
    feed: Feed,
    /// The limit that the driver published last.
    limit: Result<WatchLimit, WatchRefusal>,
    stream: Option<Watchers<()>>,
    /// The first revision that the client has not had yet.
    next: Index,
    pub prev_kv: bool,
    rng: Rng,
}

impl Watcher {
    /// A client that wants every event that the log still has.
    pub fn new(seed: u64) -> Self {
        Self {
            feed: Feed::new(FEED_BYTES),
            limit: Err(WatchRefusal::Joining),
            stream: None,
            next: Index(1),
            prev_kv: false,
            rng: Rng::with_seed(seed),
        }
    }

    /// Takes what the driver publishes at the end of a round.
    pub fn publish(&mut self, limit: Result<WatchLimit, WatchRefusal>) {
        self.limit = limit;
    }

    pub fn has_received(&self, revision: Index) -> bool {
        self.next > revision
    }

    /// Half of the time, lets the watcher's thread run, and checks what its client receives.
    pub fn run(
        &mut self,
        machine: usize,
        log: &SteppedLog,
        state: &MemoryState,
        history: &History,
        coverage: &mut Coverage,
    ) -> Checked {
        if self.rng.bool() {
            return Ok(());
        }
        let log = log.reader();
        for response in self.take_turn(&log, state)? {
            if response.canceled {
                let first = Index(response.compact_revision.cast_unsigned());
                let is_at_floor = self.prev_kv && first == state.floor() + 1;
                let is_trimmed =
                    self.next < first && (is_at_floor || first == log.terms().base().index + 1);
                require!(is_trimmed, Watch, "n{machine}'s watcher was wrongly sent on to {first}");
                self.stream = None;
                self.next = first;
                coverage.add(CoverageMark::WatchCompacted);
            } else {
                self.receive(machine, &response, history)?;
                detail!("has shown its watcher everything before {}", self.next);
                coverage.add(CoverageMark::WatchAnswered);
            }
        }
        Ok(())
    }

    /// Lets the stream take one turn, and returns what the client receives.
    fn take_turn(&mut self, log: &Reader, state: &MemoryState) -> Checked<Vec<WatchResponse>> {
        let Ok(limit) = self.limit else {
            self.stream = None;
            return Ok(Vec::new());
        };
        let stream = self.stream.get_or_insert_with(|| open_stream(self.next, self.prev_kv));
        let (through, mut frames) = (limit.position().index.0, Vec::new());
        if stream.wanted_index() > through {
            return Ok(Vec::new());
        }
        let read = |wanted| self.feed.read(log, || state, &wanted, limit, &mut 0);
        if stream.advance(through, ResponseHeader::default(), read, &mut frames).is_err() {
            // The log is corrupt here. The entry will be dropped once the scrub has found it.
            self.stream = None;
            return Ok(Vec::new());
        }
        let (mut deframer, mut responses) = (Deframer::new(usize::MAX), Vec::new());
        deframer.push(frames.into());
        while let Some(message) = deframer.pop().map_err(|why| crash(format!("{why:?}")))? {
            responses.push(WatchResponse::decode(message).map_err(crash)?);
        }
        Ok(responses)
    }

    /// Checks that a response holds exactly the committed events from `next` up to its revision.
    fn receive(&mut self, machine: usize, response: &WatchResponse, history: &History) -> Checked {
        let last = Index(response.header.unwrap_or_default().revision.cast_unsigned());
        require!(last >= self.next, Watch, "n{machine}'s watcher went back to {last}");
        let mut events = &response.events[..];
        for index in (self.next.0..=last.0).map(Index) {
            let count = events.iter().take_while(|event| revision_of(event) == index).count();
            let shown = events.split_off(..count).expect("counted just now");
            // In relaxed mode an index can have been committed twice: as a write, then void.
            let committed = history
                .committed_at(index)
                .any(|record| events_of(record, self.prev_kv, history) == shown);
            require!(
                committed,
                Watch,
                "n{machine}'s watcher got {count} events at {index}, which are not the committed ones"
            );
        }
        require!(events.is_empty(), Watch, "n{machine}'s watcher got events out of order");
        self.next = last + 1;
        Ok(())
    }
}

fn open_stream(from: Index, prev_kv: bool) -> Watchers<()> {
    let every_key = WatchCreateRequest {
        key: vec![0].into(),
        range_end: vec![0].into(),
        start_revision: from.0.cast_signed(),
        prev_kv,
        ..WatchCreateRequest::default()
    };
    let mut stream = Watchers::default();
    let created =
        stream.create(&every_key, ResponseHeader::default(), |_| Ok(())).expect("it is served");
    assert!(!created.canceled, "{}", created.cancel_reason);
    stream
}

fn revision_of(event: &Event) -> Index {
    Index(event.kv.as_ref().map_or(0, |kv| kv.mod_revision.cast_unsigned()))
}

/// The previous rows are taken from the state before the entry, and not from the entry.
fn events_of(record: &Record, prev_kv: bool, history: &History) -> Vec<Event> {
    let previous = |event: &Event| {
        let before = &history.record(record.parent).ok().filter(|_| prev_kv)?.state;
        let get = RangeRequest { key: event.kv.as_ref()?.key.clone(), ..RangeRequest::default() };
        let Ok(Response::Range(mut found)) = read(before, &Request::Range(get)) else {
            return None;
        };
        found.kvs.pop()
    };
    let events = Effects::of(&record.entry).events().flatten();
    events.map(|event| Event { prev_kv: previous(&event), ..event }).collect()
}

impl fmt::Display for Watcher {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "revision {}, with the limit {:?}", self.next, self.limit)
    }
}
