//! The watchers of one client stream: which of them need a turn, and when their progress may be reported.
//!
//! The events of one revision are never split between responses, except as fragments. No header of any response
//! [runs ahead](not_beyond) of what its watcher has been sent.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::task::Waker;

use tidemark_etcd::pb::ResponseHeader;
use tidemark_mutant::mutant;

use super::cleared::Options;
use super::passes::Passes;
use super::taking::{HEADER_BYTES, Taking};
use super::turn::{Need, Turn, compacted, response_at};
use crate::failure::Failure;

/// Stands for no watcher in a refusal, and for all of them in a report of progress.
pub(super) const NO_ID: i64 = -1;

/// The header for a watcher that has been sent everything up to revision `sent`, and no more.
///
/// A client watches from revision 10, and is told `created` at the present revision, 90. Its node stops.
/// Node's and Java's clients resume after the last header that they saw, and would skip 10 to 90.
pub(super) fn not_beyond(header: ResponseHeader, sent: u64) -> u64 {
    header.revision.cast_unsigned().min(sent)
}

/// The owner of a cursor.
pub(super) struct Watcher {
    pub stream: usize,
    pub id: i64,
    pub options: Options,
    /// The revision before its first. No report of progress may name a lower one, or a client
    /// that resumes from the report would get events that it did not ask for.
    pub floor: u64,
    pub phase: Phase,
    pub progress: Progress,
    pub is_queued: bool,
    /// The memory that it takes.
    pub bytes: usize,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Phase {
    Running,
    /// Its client has yet to be told that nothing before this revision can be watched.
    Compacted {
        first: u64,
    },
}

/// Where a watcher stands with the periodic reports of progress.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Progress {
    /// It has not asked for them.
    Unwanted,
    /// It has been sent events in this interval.
    Busy,
    /// It has been sent nothing in this interval.
    Quiet,
    /// It was quiet for a whole interval, and a report is due.
    Due,
}

/// One call of `Watch`.
#[derive(Default)]
pub(super) struct Stream {
    /// Each watcher's cursor, by the watcher's id.
    pub cursors: BTreeMap<i64, usize>,
    next_id: i64,
    /// The watchers that need a turn. It may also have some that have been cancelled.
    ready: VecDeque<i64>,
    /// Every watcher that is not level is in here or in `ready`.
    lagging: BTreeSet<i64>,
    /// Each watcher's floor and id.
    floors: BTreeSet<(u64, i64)>,
    /// How many watchers have asked for periodic reports.
    pub periodic: usize,
    /// The memory that its watchers take.
    pub bytes: usize,
    /// Those whose report is due.
    due: Vec<i64>,
    /// Whether the client waits for a report of progress on the whole stream.
    is_progress_due: bool,
    /// The latest revision that a majority has confirmed for a report of progress.
    confirmed: u64,
    /// The revision at which the hub has been asked to wake it.
    pub alarm: Option<u64>,
    pub failure: Option<Failure>,
    pub waker: Option<Waker>,
}

impl Stream {
    pub fn wake(&mut self) {
        if let Some(waker) = self.waker.take() {
            waker.wake();
        }
    }

    pub fn fail(&mut self, why: &Failure) {
        self.failure.get_or_insert_with(|| why.clone());
        self.wake();
    }

    pub fn unused_id(&mut self) -> i64 {
        while self.cursors.contains_key(&self.next_id) {
            self.next_id += 1;
        }
        self.next_id += 1;
        self.next_id - 1
    }

    pub fn add(&mut self, cursor: usize, passes: &Passes<Watcher>) {
        let Watcher { id, floor, progress, bytes, .. } = passes.cursors[cursor].owner;
        self.cursors.insert(id, cursor);
        self.bytes += bytes;
        self.lagging.extend((!passes.is_level(cursor)).then_some(id));
        self.floors.insert((floor, id));
        self.periodic += usize::from(progress != Progress::Unwanted);
    }

    /// A revision up to which every watcher has been sent all its events.
    pub fn sent_to_all(&self, passes: &Passes<Watcher>) -> u64 {
        let cursors = self.ready.iter().chain(&self.lagging).filter_map(|id| self.cursors.get(id));
        let level = if self.cursors.is_empty() { u64::MAX } else { passes.reached() };
        cursors.map(|cursor| passes.given_through(*cursor)).fold(level, u64::min)
    }

    /// The latest floor of the watchers that can have had an event up to `reached`.
    pub fn latest_floor(&self, reached: u64) -> u64 {
        self.floors.range(..(reached, i64::MIN)).next_back().map_or(0, |(floor, _)| *floor)
    }

    pub fn enqueue(&mut self, watcher: &mut Watcher) {
        if !std::mem::replace(&mut watcher.is_queued, true) {
            self.ready.push_back(watcher.id);
        }
        self.wake();
    }

    /// Whether every watcher has been sent all its events up to the live pass.
    fn is_level(&self) -> bool {
        mutant!(ReportPastLaggard => return self.ready.is_empty());
        self.ready.is_empty() && self.lagging.is_empty()
    }

    pub fn remove(&mut self, id: i64, passes: &mut Passes<Watcher>) {
        let Some(cursor) = self.cursors.remove(&id) else { return };
        let watcher = passes.remove(cursor);
        self.lagging.remove(&id);
        self.bytes -= watcher.bytes;
        self.floors.remove(&(watcher.floor, id));
        self.periodic -= usize::from(watcher.progress != Progress::Unwanted);
    }

    pub fn schedule_progress(&mut self, confirmed: u64) {
        self.confirmed = self.confirmed.max(confirmed);
        self.is_progress_due = true;
    }

    pub fn schedule_periodic_progress(&mut self, confirmed: u64, passes: &mut Passes<Watcher>) {
        self.confirmed = self.confirmed.max(confirmed);
        self.due.clear();
        for (&id, &cursor) in self.cursors.iter().rev() {
            let progress = &mut passes.cursors[cursor].owner.progress;
            *progress = match progress {
                Progress::Unwanted => Progress::Unwanted,
                Progress::Busy => Progress::Quiet,
                Progress::Quiet | Progress::Due => Progress::Due,
            };
            self.due.extend((*progress == Progress::Due).then_some(id));
        }
    }

    /// The revision that the live pass must reach before the requested report can be sent.
    ///
    /// A report of progress tells a client that it is up to date, so it is sent only once the node
    /// has reached a revision that a majority confirmed after the report fell due.
    /// Otherwise a node that is cut off would keep telling a client that a slot is still free,
    /// long after the others have sold it.
    fn requested_report_from(&self) -> Option<u64> {
        let floor = self.floors.last().map_or(0, |(floor, _)| *floor);
        (self.is_progress_due && self.is_level()).then(|| self.confirmed.max(floor))
    }

    /// The revision that the live pass must reach before a turn has anything to do.
    pub fn wanted_revision(&self) -> Option<u64> {
        let ready = (!self.ready.is_empty()).then_some(0);
        let periodic = (!self.due.is_empty()).then_some(self.confirmed);
        ready.or(periodic).or_else(|| self.requested_report_from())
    }

    /// Takes the next responses, within a bound on their size and on the work.
    pub fn take_turn(
        &mut self,
        header: ResponseHeader,
        passes: &mut Passes<Watcher>,
        reserve: &mut dyn FnMut(Need) -> bool,
    ) -> Turn {
        let mut taking = Taking::new(header, reserve);
        while taking.has_room()
            && let Some(id) = self.ready.pop_front()
        {
            taking.work += 1;
            self.serve(id, passes, &mut taking);
        }
        let reached = passes.reached();
        while reached >= self.confirmed
            && taking.has_room()
            && let Some(id) = self.due.pop()
        {
            taking.work += 1;
            let cursor = self.cursors.get(&id).copied().filter(|it| passes.is_level(*it));
            let Some(watcher) = cursor.map(|it| &mut passes.cursors[it].owner) else { continue };
            if watcher.progress == Progress::Due && watcher.floor <= reached {
                if !taking.grow(HEADER_BYTES) {
                    self.due.push(id);
                    break;
                }
                watcher.progress = Progress::Quiet;
                taking.turn.reports.push(response_at(header, id, reached));
            }
        }
        if self.requested_report_from().is_some_and(|from| from <= reached)
            && taking.grow(HEADER_BYTES)
        {
            self.is_progress_due = false;
            taking.turn.reports.push(response_at(header, NO_ID, reached));
        }
        taking.turn
    }

    fn serve(&mut self, id: i64, passes: &mut Passes<Watcher>, taking: &mut Taking) {
        let Some(&cursor) = self.cursors.get(&id) else { return };
        if let Phase::Compacted { first } = passes.cursors[cursor].owner.phase {
            if taking.grow(HEADER_BYTES) {
                let sent = response_at(taking.turn.header, id, passes.given_through(cursor));
                taking.turn.reports.push(compacted(sent, first));
                return self.remove(id, passes);
            }
        } else {
            let has_events =
                taking.gather(cursor, (id, passes.cursors[cursor].owner.options), passes);
            let progress = &mut passes.cursors[cursor].owner.progress;
            if has_events && *progress != Progress::Unwanted {
                *progress = Progress::Busy;
            }
        }
        if taking.is_cut_short && taking.turn.is_empty() {
            // Otherwise other watchers would use up the memory that the stream now waits for.
            return self.ready.push_front(id);
        }
        let watcher = &mut passes.cursors[cursor].owner;
        watcher.is_queued = false;
        let is_compacted = matches!(watcher.phase, Phase::Compacted { .. });
        if is_compacted || passes.is_owed(cursor) {
            self.enqueue(&mut passes.cursors[cursor].owner);
        } else if passes.is_level(cursor) {
            self.lagging.remove(&id);
        } else {
            self.lagging.insert(id);
        }
    }
}
