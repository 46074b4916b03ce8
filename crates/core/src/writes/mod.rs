//! On the leader: takes each write from its arrival to the decision whether to propose it.
//!
//! Writes move in [batches](Batch). A write waits in the *queue* until there is room in the [window].
//! A full queue refuses at once, which bounds the
//! latency of the writes that are admitted.
//! [Urgent](tidemark_kv::Request::is_urgent) writes have a queue of their own, and need no room in the window.
//!
//! To *prefetch* is to read the rows that a write needs, on another thread. The sequencer then
//! evaluates the write against those rows and its *overlay*, which holds the effects of the writes
//! that have been proposed and not yet applied. A prefetched batch is *ready*, and waits if this
//! [round](crate::round) has no room for it.

mod batch;
mod drafts;
mod evaluation;
mod fences;
mod loans;
mod ordering;
mod proposals;
mod queue;
#[cfg(test)]
mod tests;
mod unchanged;
mod window;

use std::collections::VecDeque;

use bytes::Bytes;
use tidemark_kv::{
    Context, Cost, Draft, DraftTicket, Heading, Outcome, Prefetched, Refusal, ResponseRef,
    Sequencer, Turn,
};
use tidemark_log::{Index, Term};
use tidemark_mutant::mutant;
use tidemark_replica::Replica;

use self::batch::WRITES_MAX;
pub(crate) use self::batch::{Batch, Forwarded, Numbers, Part, fit_one_batch};
use self::drafts::Drafts;
pub use self::drafts::{Drafting, Encoding};
pub use self::evaluation::Evaluation;
use self::evaluation::PrefetchMemory;
pub(crate) use self::fences::Fences;
use self::loans::{Hold, Loans};
pub(crate) use self::ordering::Ordering;
pub(crate) use self::proposals::{Decided, Owners, Proposals};
use self::queue::WriteQueue;
pub(crate) use self::unchanged::Unchanged;
use self::window::Window;
use crate::call::{Call, Reply};
use crate::failure::Failure;
use crate::reply_memory::{PART_BYTES_MAX, ReplyMemory, SMALL_REPLY_BYTES_MAX};
use crate::round::Round;

/// The memory of this many prefetched batches is kept for the next ones.
const SPENT_MAX: usize = 128;

/// The bounds on the work that a node has in hand.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// The units that one connection has for reads. It has as many again for writes.
    pub share_units: usize,
    /// The number of its clients' writes that a node has under way. Further ones wait.
    pub open_writes_max: usize,
    /// The memory that its clients' open calls take.
    pub open_bytes_max: usize,
    /// The size of their requests. All of them may have to be sent to a new leader at once.
    pub open_request_bytes_max: usize,
    /// The number of writes in the queue.
    pub queue_max: usize,
    /// The size of the writes in the queue.
    pub queue_bytes_max: usize,
    /// The number of writes in the window.
    pub window_max: usize,
    /// The number of those that have been there for over a tick, at which no more enter.
    pub window_old_max: usize,
    /// The number of entries that are proposed and not yet applied here. Reads wait for them.
    pub unapplied_max: u64,
    /// The size of the overlay together with the requests that are being prefetched. What those have read may
    /// take as much again.
    pub overlay_bytes_max: usize,
    /// The size of the effects of one write.
    pub entry_bytes_max: usize,
    /// The number of costly writes that are being evaluated at once. One more may be, so that long scans never take every place.
    pub drafts_max: usize,
    /// The size of the unsent replies. It applies once to replies of one part, and once to larger ones.
    pub reply_bytes_max: usize,
    /// The work between two polls. It applies once each to ordering writes, beginning drafts and serving reads.
    pub round_max: Cost,
}

/// What to do with a write that has come back from another thread.
#[derive(Debug)]
pub(crate) enum Decision<R = Reply> {
    /// Propose these effects at once, and give this reply when they commit.
    Propose(Bytes, R),
    /// It changes nothing. Give this answer once leadership is confirmed and this index committed.
    Confirm(Index, Result<R, Failure>),
    /// Give this failure at once, since it says nothing about the state.
    Fail(Failure),
    /// It failed for a passing reason, and another attempt may do better.
    RetryLater,
    /// It was not evaluated, because this node may not propose it.
    Reroute,
}

impl<R> Decision<R> {
    fn of(outcome: Outcome<R>) -> Self {
        match outcome {
            Outcome::Write { effects, response } => Self::Propose(effects, response),
            Outcome::Read { response, saw } => Self::Confirm(saw, Ok(response)),
            // The client's node decides whether to try these again, and with what allowance.
            Outcome::ReplyTooLarge { bytes } => Self::Fail(Failure::ReplyTooLarge(bytes)),
            Outcome::Refused {
                refusal: refusal @ (Refusal::TooCostly | Refusal::Contended),
                ..
            } => Self::Fail(refusal.into()),
            Outcome::Refused { refusal, .. } if refusal.is_transient() => Self::RetryLater,
            Outcome::Refused { refusal, saw } => Self::Confirm(saw, Err(refusal.into())),
        }
    }

    fn map(self, reply: impl FnOnce(R) -> Reply) -> Decision {
        match self {
            Self::Propose(effects, response) => Decision::Propose(effects, reply(response)),
            Self::Confirm(saw, answer) => Decision::Confirm(saw, answer.map(reply)),
            Self::Fail(failure) => Decision::Fail(failure),
            Self::RetryLater => Decision::RetryLater,
            Self::Reroute => Decision::Reroute,
        }
    }
}

impl Decision<ResponseRef<'_>> {
    /// Copies the response, and counts it against `memory` until it is dropped.
    pub fn into_owned(self, memory: &ReplyMemory) -> Decision {
        self.map(|it| Reply::Encoded(it.to_encoded(), memory.reserve(it.body.len())))
    }
}

/// A new leader evaluates nothing until it has applied the first entry of its own term.
///
/// Before that, its log may hold a sale from an earlier term that is neither in its state nor in
/// its overlay. It would find the slot free, and sell it again.
pub(crate) fn may_evaluate(replica: &Replica) -> bool {
    mutant!(EvaluateBeforeFirstEntry => if replica.is_leader() { return true });
    replica.may_evaluate()
}

/// The writes that have been admitted and not yet proposed.
pub(crate) struct Writes {
    limits: Limits,
    /// The term that this node leads.
    term: Option<Term>,
    /// It exists from the moment at which the leader may evaluate writes to the end of its term.
    sequencer: Option<Sequencer>,
    /// The applied index that the sequencer was last told.
    applied: Index,
    queue: WriteQueue,
    urgent: WriteQueue,
    window: Window,
    loans: Loans,
    ready: VecDeque<Ordering>,
    /// The writes that are being prefetched or are ready, and the size of their requests.
    prefetching: usize,
    prefetching_bytes: usize,
    /// Each write that comes back for lack of memory lowers this, and each that is prefetched raises it. Otherwise
    /// a whole window would go back and forth for every few writes that fit.
    prefetching_max: usize,
    prefetch_memory: PrefetchMemory,
    /// The results of earlier prefetches, which are kept for their memory.
    #[expect(clippy::vec_box, reason = "each travels between threads in its box")]
    spent: Vec<Box<Prefetched>>,
    /// So many of those have lain unused since the last tick.
    spent_unused: usize,
    drafts: Drafts,
    reply_memory: ReplyMemory,
}

impl Writes {
    pub fn new(limits: Limits) -> Self {
        Self {
            limits,
            term: None,
            sequencer: None,
            applied: Index(0),
            queue: WriteQueue::new(limits.queue_max, limits.queue_bytes_max),
            urgent: WriteQueue::new(limits.queue_max, limits.queue_bytes_max),
            window: Window::new(limits),
            loans: Loans::default(),
            ready: VecDeque::new(),
            prefetching: 0,
            prefetching_bytes: 0,
            prefetching_max: limits.window_max,
            prefetch_memory: PrefetchMemory::new(limits.overlay_bytes_max),
            spent: Vec::new(),
            spent_unused: 0,
            drafts: Drafts::new(limits),
            reply_memory: ReplyMemory::new(limits.reply_bytes_max),
        }
    }

    pub fn reply_memory(&self) -> &ReplyMemory {
        &self.reply_memory
    }

    pub fn set_compaction_pressure(&mut self, pressure: f32) {
        mutant!(IgnoreCompactionPressure => return);
        self.window.set_pressure(pressure);
    }

    /// Takes the term that this node leads, if any, and returns whether that has changed.
    pub fn enter_term(&mut self, term: Option<Term>) -> bool {
        if self.term == term {
            return false;
        }
        self.term = term;
        self.discard_overlay();
        true
    }

    /// The overlay does not outlive its term.
    ///
    /// Another leader may overwrite the entries in it. If this node then led again, it would judge
    /// writes against sales that never happened.
    fn discard_overlay(&mut self) {
        mutant!(KeepOverlayAcrossTerms => return);
        self.sequencer = None;
    }

    pub fn has_room_for(&self, write: &Call) -> bool {
        mutant!(UnboundedQueue => return true);
        if write.allowance.costly {
            self.drafts.has_room_for(write)
        } else if write.operation.is_urgent() {
            self.urgent.has_room_for(1)
        } else {
            self.queue.has_room_for(1)
        }
    }

    pub fn admit(&mut self, write: Call) {
        if write.allowance.costly {
            self.drafts.push(write);
        } else if write.operation.is_urgent() {
            self.urgent.push_call(write);
        } else {
            self.queue.push_call(write);
        }
    }

    pub fn has_room_for_all(&self, writes: &Forwarded) -> bool {
        mutant!(UnboundedQueue => return true);
        self.queue.has_room_for(writes.records.count())
    }

    pub fn admit_all(&mut self, writes: Forwarded) {
        self.queue.push(Batch::Forwarded(writes));
    }

    /// Takes back writes that have not been ordered because a read hangs or memory is short. They are
    /// next, and each is a batch of its own, so that none waits for another.
    pub fn readmit_singly(&mut self, writes: Part) {
        let queue = if writes.batch.is_urgent() { &mut self.urgent } else { &mut self.queue };
        for call in writes.into_calls().into_iter().rev() {
            queue.push_front(Batch::of(call));
        }
    }

    /// Takes the state's progress. The first call in a term begins evaluation, so it must wait
    /// until [`may_evaluate`] holds.
    pub fn note_applied(&mut self, applied: Index) {
        self.applied = applied;
        let new_sequencer = || Sequencer::new(applied, self.limits.entry_bytes_max);
        self.sequencer.get_or_insert_with(new_sequencer).applied(applied);
    }

    /// The last entry of this term that hides rows, or zero.
    pub fn last_range_tombstone(&self) -> Index {
        self.sequencer.as_ref().map_or(Index(0), Sequencer::last_range_tombstone)
    }

    pub fn set_context(&mut self, context: Context) {
        if let Some(sequencer) = &mut self.sequencer {
            sequencer.set_context(context);
        }
    }

    /// Whether so many entries wait to be applied that no further write should begin.
    pub fn is_too_far_ahead(&self, next_index: Index) -> bool {
        next_index.0.saturating_sub(self.applied.0) > self.limits.unapplied_max
    }

    /// Moves the oldest batch into the window, or as much of it as has room beside the `proposed` writes
    /// that wait for their commit.
    pub fn next_to_prefetch(&mut self, proposed: usize) -> Option<Evaluation> {
        let sequencer = self.sequencer.as_mut()?;
        if sequencer.bytes() + self.prefetching_bytes >= self.limits.overlay_bytes_max {
            return None;
        }
        let prefetching_max =
            if self.prefetch_memory.has_room() { self.prefetching_max } else { 0 };
        let room = (prefetching_max.saturating_sub(self.prefetching))
            .min(self.window.room(proposed + self.prefetching));
        let batch = self.urgent.pop(WRITES_MAX).or_else(|| self.queue.pop(room.min(WRITES_MAX)))?;
        self.window.note_entered(batch.count());
        self.prefetching += batch.count();
        self.prefetching_bytes += batch.bytes();
        let memory = (!batch.is_urgent()).then(|| self.prefetch_memory.clone());
        let (writes, spent) = (self.loans.lend(batch, sequencer.begin()), self.spent.pop());
        self.spent_unused = self.spent_unused.min(self.spent.len());
        Some(Evaluation::new(writes, memory, spent))
    }

    /// Frees what has been kept for the next batches for a whole tick.
    pub fn drop_spent(&mut self) {
        self.spent.drain(..self.spent_unused);
        self.spent_unused = self.spent.len();
    }

    /// Whether a costly write waits for the store to apply the writes before it.
    pub fn awaits_store(&self) -> bool {
        self.drafts.awaits_store()
    }

    pub fn next_to_draft(&mut self, round: &mut Round) -> Option<Drafting> {
        self.drafts.start_next(self.sequencer.as_mut()?, self.applied, &self.reply_memory, round)
    }

    /// Makes writes ready, unless they have been [recalled](Self::recall_overdue). Returns those
    /// that were not prefetched, which leave the window.
    pub fn take_prefetched(&mut self, writes: Evaluation, rows: Box<Prefetched>) -> Option<Part> {
        self.prefetching_max = if writes.lacked_memory {
            self.prefetching_max.saturating_sub(writes.count()).max(WRITES_MAX)
        } else {
            self.limits.window_max.min(self.prefetching_max + rows.count())
        };
        let Evaluation { writes: mut left, prefetched, reservation, .. } = writes;
        assert_eq!(prefetched.len(), rows.count(), "these are the rows of other writes");
        let hold = self.loans.take_back(&left, self.sequencer.as_mut())?;
        let mut skipped = left.numbers.clone();
        skipped.remove(&prefetched);
        let skipped = (!skipped.is_empty()).then(|| left.split_off(skipped));
        self.prefetching -= skipped.as_ref().map_or(0, Part::count);
        let place = if left.batch.is_urgent() { 0 } else { self.ready.len() };
        self.ready.insert(place, Ordering { left, rows, hold, _reservation: reservation });
        skipped
    }

    /// Removes the next part that is ready. It must come back to [`Self::keep_ready`] or [`Self::end_ordering`].
    pub fn pop_ready(&mut self) -> Option<Ordering> {
        self.ready.pop_front()
    }

    /// Keeps the rest of a part for the next round.
    pub fn keep_ready(&mut self, ordering: Ordering) {
        self.ready.push_front(ordering);
    }

    /// Whether the overlay has outgrown its limit, because short requests have become long entries.
    pub fn is_overfull(&self) -> bool {
        let Limits { overlay_bytes_max, entry_bytes_max, .. } = self.limits;
        let slack = (overlay_bytes_max / 4).max(entry_bytes_max / 2);
        self.sequencer.as_ref().is_some_and(|it| it.bytes() > overlay_bytes_max + slack)
    }

    /// Counts a tick, and takes the writes out of the window among which some read seems to hang.
    pub fn recall_overdue(&mut self, has_stalled: bool) -> Vec<Part> {
        self.window.tick();
        self.drafts.tick(has_stalled);
        let recalled = self.loans.tick(has_stalled);
        mutant!(OrderRecalledBatch => return recalled.into_iter().map(|it| it.0).collect());
        recalled.into_iter().map(|(writes, hold)| self.leave_window(writes, hold)).collect()
    }

    /// Whether the sequencer can decide these writes. It cannot if this node has ceased to lead since they left.
    pub fn can_order(&self, ordering: &Ordering) -> bool {
        self.sequencer.is_some() && ordering.hold.ticket.is_some()
    }

    /// Decides the next write of a part that it [can order](Self::can_order). Its entry would have this index and this link.
    pub fn order(
        &mut self,
        Ordering { left, rows, hold, .. }: &mut Ordering,
        (index, link): (Index, Option<u64>),
    ) -> (Decision<ResponseRef<'_>>, &ReplyMemory) {
        let (sequencer, ticket) =
            self.sequencer.as_mut().zip(hold.ticket.as_ref()).expect("it can order them");
        let place = rows.count() - left.count();
        let number = left.numbers.next().expect("a write is left");
        self.prefetching -= 1;
        let (memory, (forwarded_as, allowance)) = (&self.reply_memory, left.batch.terms_of(number));
        let has_room = memory.has_room_for(PART_BYTES_MAX);
        let room = if has_room { PART_BYTES_MAX } else { SMALL_REPLY_BYTES_MAX };
        let heading = Heading { link, forwarded_as };
        let turn = Turn { index, heading, reply_bytes_max: allowance.reply_bytes.min(room) };
        let source = |start| left.batch.source(number, start);
        (Decision::of(sequencer.order(ticket, rows, place, source, turn)), memory)
    }

    /// The sequencer's work since the last call.
    pub fn take_spent(&mut self) -> Cost {
        self.sequencer.as_mut().map(Sequencer::take_spent).unwrap_or_default()
    }

    /// Takes a part out of the window, and returns the writes that have not been ordered.
    pub fn end_ordering(&mut self, Ordering { left, rows, hold, .. }: Ordering) -> Part {
        if self.spent.len() < SPENT_MAX && rows.is_worth_reusing() {
            self.spent.push(rows);
        }
        self.leave_window(left, hold)
    }

    /// Decides a costly write from its draft, given the index that it would take if this node may propose.
    pub fn adopt(
        &mut self,
        write: Drafting,
        draft: &mut Draft,
        index: Option<Index>,
    ) -> (Call, Decision) {
        let (Some(sequencer), Some(index)) = (&mut self.sequencer, index) else {
            let (call, ticket) = self.drafts.finish(write);
            self.return_draft_ticket(ticket);
            return (call, Decision::Reroute);
        };
        let (call, ticket) = self.drafts.finish(write);
        let mut outcome =
            sequencer.adopt(ticket, call.request(), draft, index, call.allowance.reply_bytes);
        if let (Outcome::Write { effects, response }, Some(id)) =
            (&mut outcome, call.origin.forwarded_as())
        {
            *effects = response.receipt(id).followed_by(effects);
        }
        let decision = Decision::of(outcome).map(|reply| {
            let reservation = self.reply_memory.reserve(reply.encoded_len());
            Reply::Drafted(Box::new(reply), reservation)
        });
        (call, decision)
    }

    /// Takes back writes without evaluating them.
    pub fn abandon(&mut self, Evaluation { writes, .. }: Evaluation) -> Vec<Call> {
        let hold = self.loans.take_back(&writes, self.sequencer.as_mut());
        hold.map(|hold| self.leave_window(writes, hold).into_calls()).unwrap_or_default()
    }

    /// Takes back a costly write without evaluating it.
    pub fn abandon_draft(&mut self, write: Drafting) -> Call {
        let (call, ticket) = self.drafts.take_back(write);
        self.return_draft_ticket(ticket);
        call
    }

    fn return_draft_ticket(&mut self, ticket: DraftTicket) {
        if let Some(sequencer) = &mut self.sequencer {
            sequencer.abandon_draft(ticket);
        }
    }

    /// The deadline of the oldest ordinary write in the queue.
    pub fn first_deadline(&self) -> Option<u64> {
        self.queue.first_deadline()
    }

    pub fn has_queued(&self) -> bool {
        self.queue.first_deadline().or(self.urgent.first_deadline()).is_some()
    }

    /// Removes the oldest ordinary write from the queue if its time is up.
    pub fn pop_expired(&mut self, now: u64) -> Option<Call> {
        let is_expired = |call: &Call| call.is_expired(now);
        self.urgent.pop_call_if(is_expired).or_else(|| self.queue.pop_call_if(is_expired))
    }

    /// Removes every ordinary write from the queue.
    pub fn take_queued(&mut self) -> Vec<Call> {
        let mut calls = self.urgent.take_if(|_| true);
        calls.append(&mut self.queue.take_if(|_| true));
        calls
    }

    /// Removes the costly writes that are wanted and have not reached a worker thread.
    pub fn take_costly(&mut self, wanted: impl Fn(&Call) -> bool) -> Vec<Call> {
        self.drafts.take_if(self.sequencer.as_mut(), wanted)
    }

    fn leave_window(&mut self, writes: Part, Hold { ticket, request_bytes }: Hold) -> Part {
        self.prefetching -= writes.count();
        self.prefetching_bytes -= request_bytes;
        if let Some((sequencer, ticket)) = self.sequencer.as_mut().zip(ticket) {
            sequencer.abandon(ticket);
        }
        writes
    }
}
