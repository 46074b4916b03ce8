//! Tracks how far each watcher of one client stream has come, and builds its responses.
//!
//! A *turn* is one call of [`Watchers::advance`]. It does a bounded amount of work, so that the
//! streams which share a thread take turns.
//!
//! Invariant: a watcher has been sent every matching event below its `next`, in order, and none
//! from there on. The events of one revision are never split between responses. A turn sends nothing
//! beyond its limit, which is the revision that its reports of progress name.
//!
//! No header of any response [runs ahead](not_beyond) of what its watcher has been sent.

use std::collections::BTreeMap;

use bytes::Bytes;
use tidemark_etcd::grpc;
use tidemark_etcd::pb::watch_create_request::FilterType;
use tidemark_etcd::pb::{ResponseHeader, WatchCreateRequest, WatchResponse};
use tidemark_kv::Span;
use tidemark_mutant::mutant;

use super::events::{EncodedEvent, Scope};
use super::feed::{Changes, Read, Wanted};
use super::reading::BATCH_BYTES;
use crate::failure::Failure;

/// A turn also ends after this many events, in case its watchers match almost none of them.
const TURN_EVENTS_MAX: usize = 20_000;
const WATCHER_BYTES: usize = 256;
/// Stands for no watcher in a refusal, and for all of them in a report of progress.
const NO_ID: i64 = -1;

/// The header for a watcher that has been sent everything up to revision `sent`, and no more.
///
/// A client watches from revision 10, and is told `created` at the present revision, 90. Its node stops.
/// Node's and Java's clients resume after the last header that they saw, and would skip 10 to 90.
fn not_beyond(header: ResponseHeader, sent: u64) -> ResponseHeader {
    ResponseHeader { revision: header.revision.min(sent.cast_signed()), ..header }
}

struct Watcher<Charge> {
    scope: Scope,
    prev_kv: bool,
    /// Whether its next events are known to replace rows, which it wants and the shared read lacks.
    needs_own_read: bool,
    /// The first revision that it has not been sent.
    next: u64,
    /// The revision before its first. No report of progress may name a lower one, or a client
    /// that resumes from the report would get events that it did not ask for.
    floor: u64,
    progress: Progress,
    _charge: Charge,
}

/// Where a watcher stands with the periodic reports of progress.
#[derive(Clone, Copy, PartialEq)]
enum Progress {
    /// It has not asked for them.
    Unwanted,
    /// It has been sent events in this interval.
    Busy,
    /// It has been sent nothing in this interval.
    Quiet,
    /// It was quiet for a whole interval, and a report is due.
    Due,
}

impl<Charge> Watcher<Charge> {
    fn wants(&self, event: &EncodedEvent<'_>, last: u64) -> bool {
        (self.next..=last).contains(&event.revision) && self.scope.has(event.key, event.is_put)
    }

    /// Reads its next changes. It shares that read with all other watchers, unless it needs previous rows.
    fn read_next(
        &mut self,
        read: &mut impl FnMut(Wanted) -> Result<Read, Failure>,
    ) -> Result<Read, Failure> {
        if !self.needs_own_read {
            let shared = read(Wanted { from: self.next, previous_in: None })?;
            let is_incomplete =
                |it: EncodedEvent<'_>| it.lacks_previous && self.wants(&it, u64::MAX);
            match &shared {
                Read::Changes(changes)
                    if self.prev_kv && changes.events.iter().any(is_incomplete) => {}
                _ => return Ok(shared),
            }
            mutant!(OmitPreviousRow => return Ok(shared));
        }
        let own = read(Wanted { from: self.next, previous_in: Some(self.scope.clone()) })?;
        self.needs_own_read = matches!(own, Read::Uncached);
        Ok(own)
    }

    /// Moves through `changes` as far as `limit`, and returns the encoded events that it wants.
    ///
    /// Another stream, with a later limit, has read up to revision 12. If a turn with the limit 11
    /// sent event 12, its report of progress would take the client back to 11.
    fn pass(&mut self, changes: &Changes, limit: u64) -> Vec<u8> {
        let last = changes.last.min(limit);
        let mut events = Vec::new();
        for event in changes.events.iter().filter(|it| self.wants(it, last)) {
            events.extend_from_slice(event.encoded);
        }
        self.next = last + 1;
        if !events.is_empty() && self.progress != Progress::Unwanted {
            self.progress = Progress::Busy;
        }
        events
    }
}

/// The watchers of one stream. Each holds a `Charge` for its memory until it is removed.
pub struct Watchers<Charge> {
    by_id: BTreeMap<i64, Watcher<Charge>>,
    next_id: i64,
    /// Where the next turn begins, so that one far behind does not starve the others.
    turn_id: i64,
    /// Whether the client waits for a report of progress on the whole stream.
    is_progress_due: bool,
    /// The latest revision that a majority has confirmed for a report of progress.
    confirmed: u64,
}

impl<Charge> Default for Watchers<Charge> {
    fn default() -> Self {
        Self {
            by_id: BTreeMap::new(),
            next_id: 0,
            turn_id: 0,
            is_progress_due: false,
            confirmed: 0,
        }
    }
}

impl<Charge> Watchers<Charge> {
    /// Answers a request for a watcher. The header's revision is the present one. `charge` is
    /// given the watcher's size in bytes, and may refuse it.
    ///
    /// A failure must end the stream. Python's client takes a response that is both `created` and
    /// `canceled` for a success, and then waits for ever. So only etcd's own two refusals have that form.
    pub fn create(
        &mut self,
        request: &WatchCreateRequest,
        header: ResponseHeader,
        charge: impl FnOnce(usize) -> Result<Charge, Failure>,
    ) -> Result<WatchResponse, Failure> {
        if request.start_revision < 0 || request.watch_id < 0 {
            return Err(Failure::Invalid("a watch's revision and id cannot be negative".into()));
        }
        let floor = match request.start_revision {
            0 => header.revision.cast_unsigned(),
            start => start.cast_unsigned() - 1,
        };
        // etcd takes an empty key for the lowest one.
        let key = if request.key.is_empty() { &[0][..] } else { &request.key };
        if matches!(Span::new(key, &request.range_end), Span::Between(start, end) if start == end) {
            return Ok(self.refusal(header, floor, "mvcc: watcher range is empty"));
        }
        let id = match request.watch_id {
            0 => {
                while self.by_id.contains_key(&self.next_id) {
                    self.next_id += 1;
                }
                self.next_id += 1;
                self.next_id - 1
            }
            id if self.by_id.contains_key(&id) => {
                return Ok(self.refusal(
                    header,
                    floor,
                    "mvcc: duplicate watch ID provided on the WatchStream",
                ));
            }
            id => id,
        };
        let charge = charge(WATCHER_BYTES + key.len() + request.range_end.len())?;
        let scope = Scope {
            // Copied, or each would keep a whole read buffer alive.
            key: Bytes::copy_from_slice(key),
            range_end: Bytes::copy_from_slice(&request.range_end),
            no_put: request.filters().any(|filter| filter == FilterType::Noput),
            no_delete: request.filters().any(|filter| filter == FilterType::Nodelete),
        };
        let watcher = Watcher {
            scope,
            prev_kv: request.prev_kv,
            needs_own_read: false,
            next: floor + 1,
            floor,
            progress: if request.progress_notify { Progress::Quiet } else { Progress::Unwanted },
            _charge: charge,
        };
        self.by_id.insert(id, watcher);
        let header = Some(not_beyond(header, floor));
        Ok(WatchResponse { header, watch_id: id, created: true, ..Default::default() })
    }

    /// Refuses a watcher that was to start after `floor`. A refusal has the id of a report on the whole
    /// stream, so its header is ahead of no other watcher either.
    fn refusal(&self, header: ResponseHeader, floor: u64, reason: &str) -> WatchResponse {
        let sent_to_all = self.by_id.values().map(|it| it.next - 1).fold(floor, u64::min);
        WatchResponse {
            header: Some(not_beyond(header, sent_to_all)),
            watch_id: NO_ID,
            created: true,
            canceled: true,
            cancel_reason: reason.to_owned(),
            ..Default::default()
        }
    }

    /// Ends a watcher that has just been created, if it starts before the revision of the last `Compact`.
    ///
    /// A later `Compact` ends no watcher. One that follows the log's end is always a little behind, and
    /// would otherwise be cancelled by a compaction at the present revision, which in etcd it is not.
    pub fn cancel_if_compacted(
        &mut self,
        watch_id: i64,
        compact_revision: i64,
        header: ResponseHeader,
    ) -> Option<WatchResponse> {
        self.by_id.get(&watch_id).filter(|it| it.next.cast_signed() < compact_revision)?;
        Some(WatchResponse { compact_revision, ..self.cancel(watch_id, header)? })
    }

    /// As in etcd, an id that we do not know gets no answer.
    pub fn cancel(&mut self, watch_id: i64, header: ResponseHeader) -> Option<WatchResponse> {
        let watcher = self.by_id.remove(&watch_id)?;
        let header = Some(not_beyond(header, watcher.next - 1));
        Some(WatchResponse { header, watch_id, canceled: true, ..Default::default() })
    }

    /// The client asked how far the stream has come, and a linearizable read has since returned
    /// `confirmed`. The client is told once every watcher is level with that.
    pub fn schedule_progress(&mut self, confirmed: u64) {
        self.confirmed = self.confirmed.max(confirmed);
        self.is_progress_due = true;
    }

    /// Whether any watcher has asked for reports of progress at intervals.
    pub fn wants_periodic_progress(&self) -> bool {
        self.by_id.values().any(|watcher| watcher.progress != Progress::Unwanted)
    }

    /// An interval has passed, and a linearizable read has since returned `confirmed`. Watchers
    /// that asked, and were sent no events in the interval, will get a report.
    pub fn schedule_periodic_progress(&mut self, confirmed: u64) {
        self.confirmed = self.confirmed.max(confirmed);
        for watcher in self.by_id.values_mut() {
            watcher.progress = match watcher.progress {
                Progress::Unwanted => Progress::Unwanted,
                Progress::Busy => Progress::Quiet,
                Progress::Quiet | Progress::Due => Progress::Due,
            };
        }
    }

    /// A report of progress tells a client that it is up to date, so it is sent only once the node
    /// has reached a revision that a majority confirmed after the report fell due.
    ///
    /// Otherwise a node that is cut off would keep telling a client that a slot is still free,
    /// long after the others have sold it.
    fn may_report_progress(&self, limit: u64) -> bool {
        limit >= self.confirmed
    }

    /// The lowest watch limit at which a turn would have something to do.
    pub fn wanted_index(&self) -> u64 {
        let each = self.by_id.values().map(|watcher| match watcher.progress {
            Progress::Due => watcher.next.min(self.confirmed.max(watcher.next - 1)),
            _ => watcher.next,
        });
        let floors = self.by_id.values().map(|watcher| watcher.floor);
        let all = self.is_progress_due.then(|| floors.fold(self.confirmed, u64::max));
        each.chain(all).min().unwrap_or(u64::MAX)
    }

    /// Takes one turn: moves watchers towards the index `limit`, and appends their framed
    /// responses to `frames`. At a read that is not cached the turn ends, and the next begins with that read.
    pub fn advance(
        &mut self,
        limit: u64,
        header: ResponseHeader,
        mut read: impl FnMut(Wanted) -> Result<Read, Failure>,
        frames: &mut Vec<u8>,
    ) -> Result<(), Failure> {
        let at = |watch_id, revision: u64| WatchResponse {
            header: Some(ResponseHeader { revision: revision.cast_signed(), ..header }),
            watch_id,
            ..Default::default()
        };
        let (later, earlier) = (self.by_id.range(self.turn_id..), self.by_id.range(..self.turn_id));
        let ids: Vec<i64> = later.chain(earlier).map(|(id, _)| *id).collect();
        let may_report = self.may_report_progress(limit);
        let mut events_seen = 0;
        for id in ids {
            self.turn_id = id;
            if frames.len() >= BATCH_BYTES || events_seen >= TURN_EVENTS_MAX {
                break;
            }
            let watcher = self.by_id.get_mut(&id).expect("listed just now");
            if watcher.next <= limit {
                match watcher.read_next(&mut read)? {
                    Read::Changes(changes) => {
                        events_seen += changes.events.len();
                        let events = watcher.pass(&changes, limit);
                        if !events.is_empty() {
                            grpc::encode_into(frames, &at(id, watcher.next - 1), &events);
                        }
                    }
                    Read::Uncached => break,
                    Read::Compacted { first } => {
                        let sent = watcher.next - 1;
                        self.by_id.remove(&id);
                        let compact_revision = first.cast_signed();
                        let end =
                            WatchResponse { canceled: true, compact_revision, ..at(id, sent) };
                        frames.extend_from_slice(&grpc::encode(&end));
                    }
                }
            }
            // Under a steady load a watcher is level only here, just after its read.
            if let Some(watcher) = self.by_id.get_mut(&id)
                && may_report
                && watcher.progress == Progress::Due
                && watcher.next == limit + 1
            {
                watcher.progress = Progress::Quiet;
                frames.extend_from_slice(&grpc::encode(&at(id, limit)));
            }
        }
        if self.is_progress_due
            && may_report
            && self.by_id.values().all(|it| it.floor <= limit && limit < it.next)
        {
            self.is_progress_due = false;
            frames.extend_from_slice(&grpc::encode(&at(NO_ID, limit)));
        }
        Ok(())
    }
}
