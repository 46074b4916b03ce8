//! Every watch stream of one node, and the passes over the log that their watchers share.
//!
//! The caller has three duties, none of which should wait for another:
//!
//! - Make the [live](Hub::wanted_live) reads, and the [old](Hub::choose_old_read) ones.
//! - [Step](Hub::step) the passes whenever they can go on from memory.
//! - Let each stream [take a turn](Hub::take_turn) when it has one due, and its client has room.

use std::collections::BTreeSet;
use std::task::{Context, Poll};

use bytes::Bytes;
use slab::Slab;
use tidemark_etcd::pb::watch_create_request::FilterType;
use tidemark_etcd::pb::{ResponseHeader, WatchCreateRequest, WatchResponse};
use tidemark_kv::Span;
use tidemark_replica::WatchLimit;

use super::cleared::Options;
use super::index::Scope;
use super::memory::Audience;
use super::passes::{Notice, Passes};
use super::reading::{Read, Wanted};
use super::stream::{NO_ID, Phase, Progress, Stream, Watcher, not_beyond};
use super::turn::{Need, Turn, response_at};
use crate::failure::Failure;

/// What a watcher takes beside its keys, with its places in the index and in its stream.
const WATCHER_BYTES: usize = 640;
/// How many watchers one call of [`Hub::close`] deals with.
const WATCHERS_AT_ONCE: usize = 512;

/// An open stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StreamId(usize);

/// What a hub serves, for the metrics.
pub struct Census {
    /// The open streams.
    pub streams: usize,
    /// The watchers on those.
    pub watchers: usize,
    /// How many entries that may be read have yet to be read for some watcher.
    pub lag_entries: u64,
}

/// The keys that a request asks to watch. etcd takes an empty key for the lowest one.
pub fn watched_by(request: &WatchCreateRequest) -> Span<'_> {
    Span::new(if request.key.is_empty() { &[0] } else { &request.key }, &request.range_end)
}

/// The memory that a watcher takes.
pub fn watcher_bytes(request: &WatchCreateRequest) -> usize {
    WATCHER_BYTES + request.key.len() + request.range_end.len()
}

/// The revision before a watcher's first. The header's revision is the present one.
fn floor_of(request: &WatchCreateRequest, header: ResponseHeader) -> u64 {
    match request.start_revision {
        0 => header.revision.cast_unsigned(),
        start => start.max(1).cast_unsigned() - 1,
    }
}

/// A node's streams and watchers.
pub struct Hub {
    passes: Passes<Watcher>,
    streams: Slab<Stream>,
    /// The streams that are to be woken when the live pass has reached a revision.
    alarms: BTreeSet<(u64, usize)>,
    /// No new watcher may start before this revision.
    compacted: u64,
    /// The last entry that has been read and that changes users or roles.
    policy_changed_at: u64,
}

impl Hub {
    /// A hub that remembers about this many bytes of what it has read.
    pub fn new(memory_bytes_max: usize) -> Self {
        Self {
            passes: Passes::new(memory_bytes_max),
            streams: Slab::new(),
            alarms: BTreeSet::new(),
            compacted: 0,
            policy_changed_at: 0,
        }
    }

    /// Says how far the log may be read.
    pub fn set_limit(&mut self, limit: WatchLimit) {
        self.set_last_readable(limit.position().index.0);
    }

    pub(super) fn set_last_readable(&mut self, index: u64) {
        self.passes.set_limit(index);
        self.tell_streams();
    }

    /// This node serves no watchers now, so every stream fails.
    pub fn refuse(&mut self, why: &Failure) {
        let cursors = self.passes.cursors.iter().map(|(cursor, _)| cursor).collect();
        self.stop(cursors, why);
        for (_, stream) in &mut self.streams {
            stream.fail(why);
        }
        self.passes.forget();
    }

    /// Takes cursors out of their passes, and fails their streams.
    fn stop(&mut self, cursors: Vec<usize>, why: &Failure) {
        for cursor in cursors {
            self.passes.leave(cursor);
            self.streams[self.passes.cursors[cursor].owner.stream].fail(why);
        }
    }

    /// The read that the watchers at the log's end wait for.
    pub fn wanted_live(&self) -> Option<Wanted> {
        self.passes.wanted_live()
    }

    /// Whether any watcher that is behind waits for a read.
    pub fn wants_old_read(&self) -> bool {
        self.passes.wants_old_read()
    }

    /// Chooses the next read for the watchers that are behind.
    pub fn choose_old_read(&mut self) -> Option<Wanted> {
        self.passes.choose_old_read()
    }

    /// Takes the outcome of a read. If it has failed, so do the streams that need it.
    pub fn handle_read(&mut self, wanted: Wanted, read: Result<Read, Failure>) {
        if let Ok(Read::Changes(changes)) = &read {
            self.policy_changed_at = self.policy_changed_at.max(changes.policy_changed_at);
        }
        match read {
            Ok(read) => self.passes.handle_read(wanted, read),
            Err(why) => self.stop(self.passes.waiting_for(wanted), &why),
        }
        self.tell_streams();
    }

    /// A read has not returned in time. The reads that wait behind it would each take as long to fail, so their
    /// streams fail with its own.
    pub fn handle_hung_read(&mut self, wanted: Wanted, why: Failure) {
        if wanted.audience == Audience::Behind {
            self.stop(self.passes.waiting_for_old_reads(), &why);
        }
        self.handle_read(wanted, Err(why));
    }

    /// Whether a [step](Self::step) has anything to do.
    pub fn can_step(&self) -> bool {
        self.passes.can_step()
    }

    /// Moves watchers on through what has already been read, for a bounded time.
    pub fn step(&mut self) {
        self.passes.step();
        self.tell_streams();
    }

    fn tell_streams(&mut self) {
        for (cursor, notice) in self.passes.notices.drain(..) {
            let watcher = &mut self.passes.cursors[cursor].owner;
            if let Notice::Compacted { first } = notice {
                watcher.phase = Phase::Compacted { first };
            }
            self.streams[watcher.stream].enqueue(watcher);
        }
        while let Some(&(revision, stream)) = self.alarms.first()
            && revision <= self.passes.reached()
        {
            self.set_alarm(stream, None);
            self.streams[stream].wake();
        }
    }

    fn set_alarm(&mut self, stream: usize, alarm: Option<u64>) {
        if let Some(former) = std::mem::replace(&mut self.streams[stream].alarm, alarm) {
            self.alarms.remove(&(former, stream));
        }
        self.alarms.extend(alarm.map(|revision| (revision, stream)));
    }

    /// Says the revision of the last `Compact`, for the watchers that are created next.
    ///
    /// It ends no open watcher. One that follows the log's end is always a little behind, and
    /// would otherwise be cancelled by a compaction at the present revision, which in etcd it is not.
    pub fn set_compacted(&mut self, revision: u64) {
        self.compacted = revision;
    }

    /// Counts what it serves, in constant time.
    pub fn census(&self) -> Census {
        Census {
            streams: self.streams.len(),
            watchers: self.passes.cursors.len(),
            lag_entries: self.passes.lag_entries(),
        }
    }

    /// Whether any stream is open.
    pub fn has_streams(&self) -> bool {
        !self.streams.is_empty()
    }

    /// Opens a stream, which must be [closed](Self::close).
    pub fn open(&mut self) -> StreamId {
        StreamId(self.streams.insert(Stream::default()))
    }

    /// The sizes of the stream's present watchers, as they were charged when they were [created](Self::create).
    pub fn watcher_bytes(&self, stream: StreamId) -> usize {
        self.streams[stream.0].bytes
    }

    /// Removes some of a stream's watchers. Returns whether none was left, in which case the stream is gone.
    pub fn close(&mut self, stream: StreamId) -> bool {
        for _ in 0..WATCHERS_AT_ONCE {
            let Some((&id, _)) = self.streams[stream.0].cursors.first_key_value() else {
                self.set_alarm(stream.0, None);
                self.streams.remove(stream.0);
                return true;
            };
            self.cancel(stream, id, ResponseHeader::default());
        }
        false
    }

    /// Answers a request for a watcher. The header's revision is the present one. `charge` is
    /// given the watcher's size in bytes, and may refuse it.
    ///
    /// A failure must end the stream. Python's client takes a response that is both `created` and
    /// `canceled` for a success, and then waits for ever. So only etcd's own two refusals have that form.
    pub fn create(
        &mut self,
        stream_id: StreamId,
        request: &WatchCreateRequest,
        header: ResponseHeader,
        charge: impl FnOnce(usize) -> Result<(), Failure>,
    ) -> Result<WatchResponse, Failure> {
        let floor = floor_of(request, header);
        let refuse = |hub: &Self, reason| Ok(hub.refusal(stream_id, header, floor, reason));
        let key = watched_by(request).start();
        if matches!(Span::new(key, &request.range_end), Span::Between(start, end) if start == end) {
            return refuse(self, "mvcc: watcher range is empty");
        }
        let stream = &mut self.streams[stream_id.0];
        let id = match request.watch_id {
            0 => stream.unused_id(),
            id if id == NO_ID || stream.cursors.contains_key(&id) => {
                return refuse(self, "mvcc: duplicate watch ID provided on the WatchStream");
            }
            id => id,
        };
        let bytes = watcher_bytes(request);
        charge(bytes)?;
        let has_filter = |wanted| request.filters().any(|filter| filter == wanted);
        let phase = match request.start_revision {
            ..0 => Phase::Compacted { first: 1 },
            1.. if floor + 1 < self.compacted => Phase::Compacted { first: self.compacted },
            0.. => Phase::Running,
        };
        let watcher = Watcher {
            stream: stream_id.0,
            id,
            options: Options {
                no_put: has_filter(FilterType::Noput),
                no_delete: has_filter(FilterType::Nodelete),
                prev_kv: request.prev_kv,
                fragment: request.fragment,
            },
            floor,
            phase,
            progress: if request.progress_notify { Progress::Quiet } else { Progress::Unwanted },
            is_queued: false,
            bytes,
        };
        // Copied, or each would keep a whole read buffer alive.
        let (key, range_end) =
            (Bytes::copy_from_slice(key), Bytes::copy_from_slice(&request.range_end));
        let cursor = self.passes.insert(Scope { key, range_end }, floor + 1, watcher);
        match phase {
            Phase::Running => self.passes.join(cursor),
            Phase::Compacted { .. } => stream.enqueue(&mut self.passes.cursors[cursor].owner),
        }
        stream.add(cursor, &self.passes);
        // Even in the future, or a client that resumes after this header would get events from before its start.
        Ok(WatchResponse { created: true, ..response_at(header, id, floor) })
    }

    /// Answers a request for a watcher that its client has no right to.
    pub fn deny(
        &self,
        stream: StreamId,
        request: &WatchCreateRequest,
        header: ResponseHeader,
        reason: &str,
    ) -> WatchResponse {
        self.refusal(stream, header, floor_of(request, header), reason)
    }

    /// The keys of each of the stream's watchers.
    pub fn watched(&self, stream: StreamId) -> impl Iterator<Item = Span<'_>> {
        self.streams[stream.0].cursors.values().map(|it| self.passes.cursors[*it].scope.span())
    }

    /// A policy from this revision on is no older than that at any event which the stream has taken.
    ///
    /// Every entry between a watcher's floor and its events has been read, so a change among those is known.
    pub fn policy_horizon(&self, stream: StreamId) -> u64 {
        self.streams[stream.0].latest_floor(self.passes.reached()).max(self.policy_changed_at)
    }

    /// Refuses a watcher that was to start after `floor`. A refusal has the id of a report on the whole
    /// stream, so its header is ahead of no other watcher either.
    fn refusal(
        &self,
        stream: StreamId,
        header: ResponseHeader,
        floor: u64,
        reason: &str,
    ) -> WatchResponse {
        let sent_to_all = self.streams[stream.0].sent_to_all(&self.passes).min(floor);
        WatchResponse {
            created: true,
            canceled: true,
            cancel_reason: reason.to_owned(),
            ..response_at(header, NO_ID, not_beyond(header, sent_to_all))
        }
    }

    /// As in etcd, an id that we do not know gets no answer.
    pub fn cancel(
        &mut self,
        stream: StreamId,
        id: i64,
        header: ResponseHeader,
    ) -> Option<WatchResponse> {
        let stream = &mut self.streams[stream.0];
        let cursor = *stream.cursors.get(&id)?;
        let sent = not_beyond(header, self.passes.given_through(cursor));
        stream.remove(id, &mut self.passes);
        self.tell_streams();
        Some(WatchResponse { canceled: true, ..response_at(header, id, sent) })
    }

    /// The client asked how far the stream has come, and a linearizable read has since returned
    /// `confirmed`. The client is told once every watcher is level with that.
    pub fn schedule_progress(&mut self, stream: StreamId, confirmed: u64) {
        self.streams[stream.0].schedule_progress(confirmed);
    }

    /// Whether any watcher of the stream has asked for reports of progress at intervals.
    pub fn wants_periodic_progress(&self, stream: StreamId) -> bool {
        self.streams[stream.0].periodic > 0
    }

    /// An interval has passed, and a linearizable read has since returned `confirmed`. Watchers
    /// that asked, and were sent no events in the interval, will get a report unless they are behind.
    pub fn schedule_periodic_progress(&mut self, stream: StreamId, confirmed: u64) {
        self.streams[stream.0].schedule_periodic_progress(confirmed, &mut self.passes);
    }

    /// Is ready once the stream must end. One task alone may poll a stream.
    pub fn poll_failure(&mut self, stream: StreamId, cx: &Context<'_>) -> Poll<Failure> {
        let stream = &mut self.streams[stream.0];
        stream.waker = Some(cx.waker().clone());
        stream.failure.clone().map_or(Poll::Pending, Poll::Ready)
    }

    /// Whether a turn of the stream would have something to do.
    pub fn has_turn_due(&self, stream: StreamId) -> bool {
        self.streams[stream.0].wanted_revision().is_some_and(|it| it <= self.passes.reached())
    }

    /// Is ready while the stream has a turn due. Poll it again after each other call that names the stream.
    pub fn poll_turn(&mut self, stream: StreamId, cx: &Context<'_>) -> Poll<()> {
        if self.has_turn_due(stream) {
            return Poll::Ready(());
        }
        self.streams[stream.0].waker = Some(cx.waker().clone());
        self.set_alarm(stream.0, self.streams[stream.0].wanted_revision());
        Poll::Pending
    }

    /// Takes what the stream is to be sent next. It does a bounded amount of work, so that streams can share a thread.
    ///
    /// Before the turn grows, `reserve` is given all that it will then need. If that refuses, the turn ends there, even
    /// if it is empty. The stream's next turn begins with what was refused.
    pub fn take_turn(
        &mut self,
        stream: StreamId,
        header: ResponseHeader,
        mut reserve: impl FnMut(Need) -> bool,
    ) -> Result<Turn, Failure> {
        let stream = &mut self.streams[stream.0];
        if let Some(why) = &stream.failure {
            return Err(why.clone());
        }
        let turn = stream.take_turn(header, &mut self.passes, &mut reserve);
        self.tell_streams();
        Ok(turn)
    }
}
