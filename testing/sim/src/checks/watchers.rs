//! Checks that watchers get exactly the committed events. Every process has one stream through the server's own hub,
//! with a watcher of all keys and a few of some.
//!
//! The hub's tasks may run between any two steps of their process, in any order. They have their own random
//! numbers and no events on the agenda, so watching changes nothing else about a run.

use std::fmt;

use fastrand::Rng;
use prost::Message;
use tidemark_core::Failure;
use tidemark_core::watch::{Hub, PreviousValues, Read, StreamId, Turn, Wanted};
use tidemark_etcd::grpc::Deframer;
use tidemark_etcd::pb::{Event, RangeRequest, ResponseHeader, WatchCreateRequest, WatchResponse};
use tidemark_kv::{History as _, MemoryState, Request, Response, Span, read};
use tidemark_log::{Index, Reader, SteppedLog};
use tidemark_replica::{WatchLimit, WatchRefusal};

use super::deletes;
use super::history::{History, Record};
use crate::coverage::{Coverage, CoverageMark};
use crate::trace::detail;
use crate::violation::{Checked, crash, require};

/// Small enough that the hub forgets reads, and large enough that it keeps some.
const MEMORY_BYTES: usize = 6 << 10;
/// Each watcher's key and the end of its range. Its id is one more than its place here.
const SCOPES: [(&str, &str); 4] = [("\0", "\0"), ("a", ""), ("b", "d"), ("d", "")];

/// One client's watch on one process. Like a stock client, it resumes at once after an error.
pub struct Watcher {
    hub: Hub,
    /// The limit that the driver published last.
    limit: Result<WatchLimit, WatchRefusal>,
    stream: Option<StreamId>,
    /// For each watcher, the first revision that the client has not had yet.
    next: [Index; SCOPES.len()],
    /// The log's first entry, at each time that a read for this stream was before it.
    trimmed_to: Vec<Index>,
    pub prev_kv: bool,
    rng: Rng,
}

impl Watcher {
    /// A client that wants every event that the log still has.
    pub fn new(seed: u64) -> Self {
        Self {
            hub: Hub::new(MEMORY_BYTES),
            limit: Err(WatchRefusal::Joining),
            stream: None,
            next: [Index(1); SCOPES.len()],
            trimmed_to: Vec::new(),
            prev_kv: false,
            rng: Rng::with_seed(seed),
        }
    }

    /// Takes what the driver publishes at the end of a round.
    pub fn publish(&mut self, limit: Result<WatchLimit, WatchRefusal>) {
        self.limit = limit;
    }

    /// The client wants only later events, since the checks are about to forget these.
    #[cfg(test)]
    pub fn skip_through(&mut self, revision: Index) {
        self.close();
        self.next = [revision + 1; SCOPES.len()];
    }

    pub fn has_received(&self, revision: Index) -> bool {
        self.next.iter().all(|next| *next > revision)
    }

    /// Half of the time, lets the watchers' thread run, and checks what their client receives.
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
        let Ok(limit) = self.limit else {
            self.hub.refuse(&Failure::NoLeader);
            self.close();
            return Ok(());
        };
        self.hub.set_limit(limit);
        let (log, stream) = (log.reader(), self.stream.unwrap_or_else(|| self.open()));
        self.move_passes(&log);
        let mut has_ended = [false; SCOPES.len()];
        for response in self.take_turn(stream, &log, state)? {
            let Some(number) = usize::try_from(response.watch_id - 1).ok() else {
                for number in (0..SCOPES.len()).filter(|number| !has_ended[*number]) {
                    self.receive(machine, number, &response, history)?;
                }
                continue;
            };
            if response.canceled {
                let first = Index(response.compact_revision.cast_unsigned());
                let mut skipped =
                    (self.next[number].0..first.0).flat_map(|it| history.committed_at(Index(it)));
                let (key, range_end) = SCOPES[number];
                let watched = Span::new(key.as_bytes(), range_end.as_bytes());
                let needs_history =
                    self.prev_kv || skipped.any(|it| deletes::clears_part_of(&it.entry, watched));
                let is_at_floor = needs_history && first == state.floor() + 1;
                let is_trimmed =
                    self.next[number] < first && (is_at_floor || self.trimmed_to.contains(&first));
                require!(is_trimmed, Watch, "n{machine}'s watcher was wrongly sent on to {first}");
                self.next[number] = first;
                has_ended[number] = true;
                coverage.add(CoverageMark::WatchCompacted);
                continue;
            }
            self.receive(machine, number, &response, history)?;
            detail!("has shown watcher {number} everything before {}", self.next[number]);
            coverage.add(CoverageMark::WatchAnswered);
        }
        if has_ended.contains(&true) {
            self.close();
        }
        self.make_requests(limit.position().index);
        Ok(())
    }

    fn open(&mut self) -> StreamId {
        let stream = *self.stream.insert(self.hub.open());
        (0..SCOPES.len()).for_each(|number| self.create(stream, number));
        stream
    }

    fn close(&mut self) {
        self.trimmed_to.clear();
        if let Some(stream) = self.stream.take() {
            assert!(self.hub.close(stream), "it has few watchers");
        }
    }

    fn create(&mut self, stream: StreamId, number: usize) {
        let request = WatchCreateRequest {
            key: SCOPES[number].0.into(),
            range_end: SCOPES[number].1.into(),
            start_revision: self.next[number].0.cast_signed(),
            watch_id: id_of(number),
            prev_kv: self.prev_kv,
            ..WatchCreateRequest::default()
        };
        let created = self.hub.create(stream, &request, ResponseHeader::default(), |_| Ok(()));
        assert!(!created.expect("it is served").canceled);
    }

    /// The client asks how far its quiet watchers have come, and now and then has one of them go back.
    fn make_requests(&mut self, limit: Index) {
        let Some(stream) = self.stream.filter(|_| !self.has_received(limit)) else { return };
        self.hub.schedule_progress(stream, 0);
        if self.rng.u8(..32) == 0 {
            let number = self.rng.usize(1..SCOPES.len());
            self.hub.cancel(stream, id_of(number), ResponseHeader::default());
            self.next[number] =
                Index(self.next[number].0.saturating_sub(self.rng.u64(..20)).max(1));
            self.create(stream, number);
        }
    }

    /// Lets some of the hub's tasks run.
    fn move_passes(&mut self, log: &Reader) {
        if self.rng.u8(..4) > 0 {
            self.read(self.hub.wanted_live(), log);
        }
        self.hub.step();
        if self.rng.bool() {
            let wanted = self.hub.choose_old_read();
            self.read(wanted, log);
        }
    }

    fn read(&mut self, wanted: Option<Wanted>, log: &Reader) {
        let Some(wanted) = wanted.map(|it| it.at_most(1 << self.rng.u32(..10))) else { return };
        let read = wanted.read(log, &mut 0);
        if let Ok(Read::Compacted { .. }) = read {
            self.trimmed_to.push(log.terms().base().index + 1);
        }
        self.hub.handle_read(wanted, read);
    }

    /// Lets the stream take one turn if its client has room, and returns what the client receives.
    fn take_turn(
        &mut self,
        stream: StreamId,
        log: &Reader,
        state: &MemoryState,
    ) -> Checked<Vec<WatchResponse>> {
        if self.rng.bool() {
            return Ok(Vec::new());
        }
        let turn = self.hub.take_turn(stream, ResponseHeader::default(), |_| true);
        let encode = |turn| {
            let (mut frames, mut next) = (Vec::new(), Some(Box::new(turn)));
            while let Some(turn) = next {
                let batch = Turn::read_and_encode(*turn, &PreviousValues { log, state: &state })?;
                frames.extend(batch.frames);
                next = batch.rest;
            }
            Ok(frames)
        };
        let Ok(frames) = turn.and_then(encode) else {
            // The log is corrupt here. The entry will be dropped once the scrub has found it.
            self.close();
            return Ok(Vec::new());
        };
        let (mut deframer, mut responses) = (Deframer::new(usize::MAX), Vec::new());
        deframer.push(frames.into());
        while let Some(message) = deframer.pop().map_err(|why| crash(format!("{why:?}")))? {
            responses.push(WatchResponse::decode(message).map_err(crash)?);
        }
        Ok(responses)
    }

    /// Checks that a response holds exactly a watcher's committed events from its `next` up to its revision.
    fn receive(
        &mut self,
        machine: usize,
        number: usize,
        response: &WatchResponse,
        history: &History,
    ) -> Checked {
        let (next, last) = (
            self.next[number],
            Index(response.header.unwrap_or_default().revision.cast_unsigned()),
        );
        let is_report = response.watch_id < 0;
        require!(
            last + u64::from(is_report) >= next,
            Watch,
            "n{machine}'s watcher went back to {last}"
        );
        let span = Span::new(SCOPES[number].0.as_bytes(), SCOPES[number].1.as_bytes());
        let mut events = &response.events[..];
        for index in (next.0..=last.0).map(Index) {
            let count = events.iter().take_while(|event| revision_of(event) == index).count();
            let shown = events.split_off(..count).expect("counted just now");
            // In relaxed mode an index can have been committed twice: as a write, then void.
            let committed = history
                .committed_at(index)
                .any(|record| events_of(record, span, self.prev_kv, history) == shown);
            require!(
                committed,
                Watch,
                "n{machine}'s watcher got {count} events at {index}, which are not the committed ones"
            );
        }
        require!(events.is_empty(), Watch, "n{machine}'s watcher got events out of order");
        self.next[number] = last + 1;
        Ok(())
    }
}

fn id_of(number: usize) -> i64 {
    number.cast_signed() as i64 + 1
}

fn revision_of(event: &Event) -> Index {
    Index(event.kv.as_ref().map_or(0, |kv| kv.mod_revision.cast_unsigned()))
}

/// The previous rows are taken from the state before the entry, and not from the entry.
fn events_of(record: &Record, span: Span<'_>, prev_kv: bool, history: &History) -> Vec<Event> {
    let previous = |event: &Event| {
        let before = &history.record(record.parent).ok().filter(|_| prev_kv)?.state;
        let get = RangeRequest { key: event.kv.as_ref()?.key.clone(), ..RangeRequest::default() };
        let get = Request::Range(get).by(tidemark_kv::auth::Principal::operator());
        let Ok(Response::Range(mut found)) = read(before, &get) else {
            return None;
        };
        found.kvs.pop()
    };
    let before = history.record(record.parent).map_or(&record.state, |parent| &parent.state);
    let events = deletes::events_of(&record.entry, before).into_iter();
    let events = events.filter(|event| event.kv.as_ref().is_some_and(|kv| span.contains(&kv.key)));
    events.map(|event| Event { prev_kv: previous(&event), ..event }).collect()
}

impl fmt::Display for Watcher {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "the revisions {:?}, with the limit {:?}", self.next, self.limit)
    }
}
