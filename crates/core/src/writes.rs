//! On the leader: admission, evaluation, and the wait for a commit.
//!
//! A write waits in the *queue* until there is room in the *window*, which holds the writes that
//! are being prefetched or are not yet committed. A full queue refuses at once, which bounds the
//! latency of what is admitted. The window shrinks as compaction falls behind.

use std::collections::VecDeque;

use tidemark_kv::{
    Cost, Meter, Prefetched, ReadTicket, Refusal, Request, Sequencer, View, prefetch_within,
};
use tidemark_log::{Position, Term};
use tidemark_replica::CommitStatus;

use super::{
    Call, Core, Operation, Origin, Output, PART_BYTES_MAX, Reply, Rule, SMALL_REPLY_BYTES_MAX,
};
use crate::failure::Failure;

/// What the prefetch of an ordinary write may cost. It pins the overlay and holds a place in the
/// window meanwhile, so a write that needs more is drafted instead.
const PREFETCH_COST_MAX: Cost = Cost { rows: 768, bytes: 512 << 10 };

/// The bounds on a leader's work in hand.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Writes in the queue.
    pub queue_max: usize,
    /// Their size.
    pub queue_bytes_max: usize,
    /// Writes in the window.
    pub window_max: usize,
    /// Entries that are proposed and not yet applied here. Reads wait for them.
    pub unapplied_max: u64,
    /// The overlay, which holds those entries, and the requests that are being prefetched.
    pub overlay_bytes_max: usize,
    /// The effects of one write.
    pub entry_bytes_max: usize,
    /// Costly writes that are being evaluated at once.
    pub drafts_max: usize,
    /// Replies of one part that have not yet left, and apart from those the larger ones.
    pub reply_bytes_max: usize,
}

/// A write on its way through a prefetch.
#[derive(Debug)]
pub struct Evaluation<T> {
    call: Call<T>,
    ticket: ReadTicket,
    bytes: usize,
}

impl<T> Evaluation<T> {
    /// Reads what the write could need, unless that costs too much or the call is cancelled.
    pub fn prefetch(&self, view: &impl View) -> Prefetched {
        let meter = Meter::new(PREFETCH_COST_MAX).until(&self.call.cancellation);
        prefetch_within(view, self.request(), &meter)
    }

    /// The request to prefetch for.
    pub fn request(&self) -> &Request {
        match &self.call.operation {
            Operation::Kv(request) => request,
            Operation::Change(_) | Operation::MoveLeader(_) | Operation::Init(_) => {
                unreachable!("only KV writes are admitted")
            }
        }
    }
}

struct Proposed<T> {
    position: Position,
    origin: Origin<T>,
    done: Reply,
    deadline: u64,
}

pub(super) struct Writes<T> {
    limits: Limits,
    window: usize,
    /// The term that this node leads.
    term: Option<Term>,
    pub sequencer: Option<Sequencer>,
    queue: VecDeque<(Call<T>, usize)>,
    queue_bytes: usize,
    prefetching: usize,
    prefetching_bytes: usize,
    /// In the order of their positions. They outlive the term: the next leader may commit them.
    proposed: VecDeque<Proposed<T>>,
}

impl<T> Writes<T> {
    pub fn new(limits: Limits) -> Self {
        Self {
            limits,
            window: limits.window_max,
            term: None,
            sequencer: None,
            queue: VecDeque::new(),
            queue_bytes: 0,
            prefetching: 0,
            prefetching_bytes: 0,
            proposed: VecDeque::new(),
        }
    }
}

impl<T> Core<T> {
    /// Says how far compaction has fallen behind, from 0 to 1. The window shrinks by equal factors, so
    /// clients slow down gradually, and at the worst one write goes at a time.
    pub fn set_pressure(&mut self, pressure: f32) {
        let window = self.writes.limits.window_max as f32;
        self.writes.window = window.powf(1.0 - pressure.clamp(0.0, 1.0)).round() as usize;
    }

    /// Takes back a write with what was read for it, and judges it.
    pub fn handle_prefetched(&mut self, evaluation: Evaluation<T>, prefetched: Prefetched) {
        self.writes.prefetching -= 1;
        self.writes.prefetching_bytes -= evaluation.bytes;
        self.follow_term();
        let Evaluation { call, ticket, .. } = evaluation;
        let (Operation::Kv(request), Some(sequencer)) =
            (&call.operation, &mut self.writes.sequencer)
        else {
            return self.route(call);
        };
        if self.replica.is_handing_over() || !self.replica.is_leader() {
            sequencer.abandon(ticket);
            return self.route(call);
        }
        let has_room = self.replies.has_room_for(PART_BYTES_MAX);
        let room = if has_room { PART_BYTES_MAX } else { SMALL_REPLY_BYTES_MAX };
        let (index, room) = (self.replica.next_index(), room.min(call.allowance.reply_bytes));
        let outcome = sequencer.evaluate_within(ticket, request, prefetched, index, room);
        self.conclude(call, outcome, |response, memory| {
            let is_small = response.encoded_len() <= SMALL_REPLY_BYTES_MAX;
            if is_small { Reply::Kv(response) } else { memory.encode(&response) }
        });
    }

    /// Takes back a write for which nothing was read, because the state has stalled.
    pub fn handle_not_prefetched(&mut self, evaluation: Evaluation<T>) {
        self.writes.prefetching -= 1;
        self.writes.prefetching_bytes -= evaluation.bytes;
        if let Some(sequencer) = &mut self.writes.sequencer {
            sequencer.abandon(evaluation.ticket);
        }
        self.put_off(evaluation.call);
    }

    pub(super) fn admit(&mut self, call: Call<T>) {
        let Operation::Kv(request) = &call.operation else {
            unreachable!("only KV writes are admitted")
        };
        if self.refuses_puts && request.may_put() {
            return self.answer(call.origin, Err(Refusal::NoSpace.into()));
        }
        let (writes, bytes) = (&mut self.writes, request.encoded_len());
        if call.allowance.costly {
            return self.admit_costly(call, bytes);
        }
        if writes.queue.len() >= writes.limits.queue_max
            || writes.queue_bytes >= writes.limits.queue_bytes_max
        {
            return self.answer(call.origin, Err(Failure::Overloaded));
        }
        writes.queue_bytes += bytes;
        writes.queue.push_back((call, bytes));
    }

    pub(super) fn await_commit(&mut self, position: Position, call: Call<T>, done: Reply) {
        let Call { origin, deadline, .. } = call;
        self.writes.proposed.push_back(Proposed { position, origin, done, deadline });
    }

    /// Lets go of everything that rests on leading a term, once this node no longer does.
    pub(super) fn follow_term(&mut self) {
        let term = self.replica.is_leader().then(|| self.replica.term());
        if std::mem::replace(&mut self.writes.term, term) == term {
            return;
        }
        if self.keeps(Rule::OverlayDiesWithTerm) {
            self.writes.sequencer = None;
        }
        self.give_up_confirmations();
        self.reroute_costly(|_| true);
        self.writes.queue_bytes = 0;
        for (call, _) in std::mem::take(&mut self.writes.queue) {
            self.route(call);
        }
    }

    pub(super) fn poll_writes(&mut self) {
        self.answer_committed();
        let hasty = self.replica.is_leader() && !self.keeps(Rule::ApplyFirstEntry);
        if !self.replica.may_evaluate() && !hasty {
            return;
        }
        let (writes, applied) = (&mut self.writes, self.replica.applied());
        let limits = writes.limits;
        let sequencer =
            writes.sequencer.get_or_insert_with(|| Sequencer::new(applied, limits.entry_bytes_max));
        sequencer.applied(applied);

        let unapplied = self.replica.next_index().0.saturating_sub(applied.0);
        if !self.replica.has_room() || unapplied > limits.unapplied_max {
            return;
        }
        while writes.prefetching + writes.proposed.len() < writes.window
            && sequencer.bytes() + writes.prefetching_bytes < limits.overlay_bytes_max
            && let Some((call, bytes)) = writes.queue.pop_front()
        {
            writes.queue_bytes -= bytes;
            writes.prefetching += 1;
            writes.prefetching_bytes += bytes;
            let evaluation = Evaluation { call, ticket: sequencer.begin(), bytes };
            self.outputs.push(Output::Prefetch(evaluation));
        }
        self.start_drafts();
    }

    fn answer_committed(&mut self) {
        let committed = self.replica.committed().index;
        while let Some(Proposed { position, .. }) = self.writes.proposed.front() {
            let passed = position.index <= committed;
            let fate = match self.replica.commit_status(*position) {
                _ if passed && !self.keeps(Rule::MatchTerm) => CommitStatus::Committed,
                CommitStatus::Unknown if !passed => return,
                fate => fate,
            };
            let Some(Proposed { origin, done, .. }) = self.writes.proposed.pop_front() else {
                return;
            };
            let answer = match fate {
                CommitStatus::Committed => Ok(done),
                CommitStatus::Overwritten => {
                    Err(Failure::Unavailable("the leader changed".to_owned()))
                }
                CommitStatus::Unknown => {
                    Err(Failure::OutcomeUnknown("the leader changed".to_owned()))
                }
            };
            self.answer(origin, answer);
        }
    }

    pub(super) fn tick_writes(&mut self) {
        let now = self.now;
        while let Some((call, bytes)) = self.writes.queue.pop_front_if(|it| it.0.deadline <= now) {
            self.writes.queue_bytes -= bytes;
            self.route(call);
        }
        while let Some(late) = self.writes.proposed.pop_front_if(|it| it.deadline <= now) {
            let why = "no majority acknowledged the write in time".to_owned();
            self.answer(late.origin, Err(Failure::OutcomeUnknown(why)));
        }
    }
}
