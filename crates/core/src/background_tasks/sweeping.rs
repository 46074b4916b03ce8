//! The background task that [sweeps](tidemark_kv::sweep) the rows which large deletes have hidden.
//!
//! It keeps nothing that a new leader would need. While no range tombstone is open it makes no request until one begins.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use tidemark_kv::sweep::{FindHidden, Hidden, NoteSwept, Sweep};
use tidemark_kv::{Command, Refusal, Request};
use tidemark_log::{Index, Term};
use tidemark_mutant::mutant;

use super::schedule::{BackgroundTask, Moment, body};
use crate::call::{Answer, Reply};
use crate::failure::Failure;

/// A batch holds up the writes behind it for as long as the sequencer takes for its keys.
const BATCH_KEYS_MAX: usize = 128;
const BATCH_BYTES_MAX: usize = 32 << 10;
/// So many batches are under way for each open range tombstone, up to a bound. A sweep that slow commits have set back so speeds up.
const BATCHES_PER_RANGE_TOMBSTONE: usize = 4;
const BATCHES_OPEN_MAX: usize = 16;
/// This is over twice the peak rate of new keys, and leaves room for the clients' writes.
const KEYS_PER_SECOND_MAX: f64 = 100_000.0;
/// A key counts once more for each so many of its bytes. Its deletion takes as much room as it did, until a compaction
/// removes both, so a faster sweep of long keys could fill a disk that it was to free.
const KEY_UNIT_BYTES: usize = 256;
const ROUND_KEYS_MAX: u32 = 4096;

/// The background task that removes hidden rows.
pub struct Sweeping {
    keys_per_tick: usize,
    round_keys_max: u32,
    keys_left_in_tick: usize,
    /// The term that this node leads.
    term: Option<Term>,
    /// How many requests have not been answered.
    open: usize,
    /// How many range tombstones the last round has found open.
    range_tombstones: usize,
    /// A revision of this term at which no range tombstone was open, if the last round found none.
    none_at: Option<Index>,
    wants_round: bool,
    /// The keys that this round has yet to send.
    waiting: VecDeque<Bytes>,
    /// What it ends with, unless something has failed.
    note: Option<NoteSwept>,
    /// Whether a search has needed more than an ordinary read may, since there were last no range tombstones.
    is_finding_costly: bool,
    /// Whether a batch has, which only the long keys of an earlier release can.
    is_sweeping_costly: bool,
}

impl Sweeping {
    /// `tick` is the interval of the host's ticks.
    pub fn new(tick: Duration) -> Self {
        Self::at_pace((tick.as_secs_f64() * KEYS_PER_SECOND_MAX).ceil() as usize, ROUND_KEYS_MAX)
    }

    /// One that sweeps at most so many keys in a tick and in a round.
    pub fn at_pace(keys_per_tick: usize, round_keys_max: u32) -> Self {
        Self {
            keys_per_tick,
            round_keys_max,
            keys_left_in_tick: 0,
            term: None,
            open: 0,
            range_tombstones: 0,
            none_at: None,
            wants_round: false,
            waiting: VecDeque::new(),
            note: None,
            is_finding_costly: false,
            is_sweeping_costly: false,
        }
    }

    fn next_command(&mut self) -> Option<Command> {
        if !self.waiting.is_empty() {
            return self.next_batch().map(Command::Sweep);
        }
        if self.open > 0 {
            return None;
        }
        let find = Command::FindHidden(FindHidden { keys_max: self.round_keys_max });
        let note = self.note.take().map(Command::NoteSwept);
        note.or_else(|| std::mem::take(&mut self.wants_round).then_some(find))
    }

    fn next_batch(&mut self) -> Option<Sweep> {
        let (mut keys, mut bytes) = (Vec::new(), 0);
        while keys.len() < BATCH_KEYS_MAX
            && self.keys_left_in_tick > 0
            && bytes < BATCH_BYTES_MAX
            && let Some(key) = self.waiting.pop_front()
        {
            bytes += key.len();
            self.keys_left_in_tick =
                self.keys_left_in_tick.saturating_sub(1 + key.len() / KEY_UNIT_BYTES);
            keys.push(key);
        }
        (!keys.is_empty()).then_some(Sweep { keys })
    }

    fn begin_round(&mut self, hidden: Hidden, revision: Option<Index>) {
        self.wants_round = hidden.note.is_some();
        self.none_at = revision.filter(|_| !self.wants_round);
        self.is_finding_costly &= self.wants_round;
        self.is_sweeping_costly &= self.wants_round;
        self.range_tombstones = hidden.range_tombstones as usize;
        self.waiting = hidden.keys.into();
        self.note = hidden.note;
    }

    /// A round in which a request has failed is not noted. The next tick begins it again.
    ///
    /// The leader's queue is full, and refuses a batch. If the range tombstone ended all the same, those bookings would be back.
    fn give_up_round(&mut self) {
        self.waiting.clear();
        self.wants_round = false;
        mutant!(NoteFailedSweep => return);
        self.note = None;
    }
}

impl BackgroundTask for Sweeping {
    /// A term's work begins only once all requests of earlier terms have been answered.
    fn observe(&mut self, moment: Moment) {
        if self.term != moment.leading.map(|it| it.term) {
            self.give_up_round();
            self.none_at = None;
            self.term = moment.leading.map(|it| it.term).filter(|_| self.open == 0);
        }
        if let Some(leading) = moment.leading.filter(|_| self.term.is_some()) {
            self.keys_left_in_tick = self.keys_per_tick;
            self.wants_round |=
                self.none_at.is_none_or(|index| index < leading.last_range_tombstone);
        }
    }

    fn requests_max(&self) -> usize {
        (BATCHES_PER_RANGE_TOMBSTONE * self.range_tombstones).clamp(1, BATCHES_OPEN_MAX)
    }

    fn poll(&mut self) -> Option<Request> {
        self.next_command().map(Request::Command).inspect(|_| self.open += 1)
    }

    fn is_costly(&self, request: &Request) -> bool {
        match request {
            Request::Command(Command::FindHidden(_)) => self.is_finding_costly,
            _ => self.is_sweeping_costly,
        }
    }

    fn handle_answer(&mut self, request: &Request, answer: Answer) {
        self.open -= 1;
        let is_search = matches!(request, Request::Command(Command::FindHidden(_)));
        if let Err(Failure::Refused(Refusal::TooCostly) | Failure::ReplyTooLarge(_)) = answer {
            self.is_finding_costly |= is_search;
            self.is_sweeping_costly |= !is_search;
        }
        if answer.is_err() || self.term.is_none() {
            self.give_up_round();
        } else if let Some(hidden) = body(&answer).filter(|_| is_search) {
            self.begin_round(hidden, answer.as_ref().ok().and_then(Reply::revision));
        }
    }
}
