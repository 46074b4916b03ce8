//! On the leader: the writes that cost too much to evaluate on the consensus thread.
//!
//! They have a queue of their own and take no place in the window, so other writes never wait for
//! them. A few at a time are evaluated on other threads, as [`Draft`]s, and the sequencer then
//! adopts each or refuses it.

use std::collections::VecDeque;
use std::sync::Arc;

use tidemark_kv::{Cost, Draft, DraftTicket, Meter, Outcome, Refusal, Request, View};

use super::{Call, Core, Limits, Operation, Output, Reply};
use crate::failure::Failure;

/// No draft begins while this many bulk entries wait to be applied. Reads wait for those.
const BULK_ENTRIES_MAX: usize = 1;

/// A costly write on its way through a worker thread.
#[derive(Debug)]
pub struct Drafting<T> {
    call: Call<T>,
    ticket: DraftTicket,
    entry_bytes_max: usize,
}

impl<T> Drafting<T> {
    /// Evaluates the write. This takes long, unless the call is cancelled. See
    /// [`Meter::reporting`] for `on_progress`.
    pub fn run(&self, view: &impl View, on_progress: &dyn Fn(usize)) -> Draft {
        let meter =
            Meter::new(Cost::UNLIMITED).until(&self.call.cancellation).reporting(on_progress);
        Draft::new(view, request_of(&self.call), self.entry_bytes_max, &meter)
    }
}

fn request_of<T>(call: &Call<T>) -> &Arc<Request> {
    let Operation::Kv(request) = &call.operation else {
        unreachable!("only KV writes are drafted")
    };
    request
}

pub(super) struct Drafts<T> {
    limits: Limits,
    /// Calls that wait for their turn, with their sizes.
    queue: VecDeque<(Call<T>, usize)>,
    queue_bytes: usize,
    /// Those whose turn has come, until the state has applied what their tickets name.
    awaiting_state: VecDeque<Drafting<T>>,
    /// How many are with a worker thread.
    running: usize,
}

impl<T> Drafts<T> {
    pub fn new(limits: Limits) -> Self {
        let (queue, awaiting_state) = Default::default();
        Self { limits, queue, queue_bytes: 0, awaiting_state, running: 0 }
    }
}

impl<T> Core<T> {
    pub(super) fn admit_costly(&mut self, call: Call<T>, bytes: usize) {
        let drafts = &mut self.drafts;
        if drafts.queue.len() >= drafts.limits.window_max
            || drafts.queue_bytes >= drafts.limits.queue_bytes_max
        {
            return self.answer(call.origin, Err(Failure::Overloaded));
        }
        drafts.queue_bytes += bytes;
        drafts.queue.push_back((call, bytes));
    }

    /// Call this only while the leader may evaluate writes and its log has room.
    pub(super) fn start_drafts(&mut self) {
        let (drafts, Some(sequencer)) = (&mut self.drafts, &mut self.writes.sequencer) else {
            return;
        };
        while drafts.running + drafts.awaiting_state.len() < drafts.limits.drafts_max
            && sequencer.bulk_entries() < BULK_ENTRIES_MAX
            && let Some((call, bytes)) = (drafts.queue)
                .pop_front_if(|(call, _)| self.replies.has_room_for(call.allowance.reply_bytes))
        {
            drafts.queue_bytes -= bytes;
            let ticket = sequencer.begin_draft(request_of(&call));
            let entry_bytes_max = drafts.limits.entry_bytes_max;
            drafts.awaiting_state.push_back(Drafting { call, ticket, entry_bytes_max });
        }
        let applied = self.replica.applied();
        while let Some(it) = drafts.awaiting_state.pop_front_if(|it| it.ticket.after() <= applied) {
            drafts.running += 1;
            self.outputs.push(Output::Draft(it));
        }
    }

    /// Takes back a costly write with its draft, and has the sequencer judge that.
    pub fn handle_drafted(&mut self, drafting: Drafting<T>, mut draft: Box<Draft>) {
        self.drafts.running -= 1;
        self.follow_term();
        self.adopt(drafting, &mut draft);
        self.outputs.push(Output::Discard(draft));
    }

    /// Takes back a costly write that was not evaluated, because the state has stalled.
    pub fn handle_not_drafted(&mut self, drafting: Drafting<T>) {
        self.drafts.running -= 1;
        if let Some(sequencer) = &mut self.writes.sequencer {
            sequencer.abandon_draft(drafting.ticket);
        }
        self.put_off(drafting.call);
    }

    fn adopt(&mut self, drafting: Drafting<T>, draft: &mut Draft) {
        let Drafting { call, ticket, .. } = drafting;
        let Some(sequencer) = &mut self.writes.sequencer else { return self.route(call) };
        if self.replica.is_handing_over() || !self.replica.is_leader() {
            sequencer.abandon_draft(ticket);
            return self.route(call);
        }
        let (index, reply_bytes_max) = (self.replica.next_index(), call.allowance.reply_bytes);
        let outcome = sequencer.adopt(ticket, request_of(&call), draft, index, reply_bytes_max);
        self.conclude(call, outcome, |reply, memory| {
            let reservation = memory.reserve(reply.encoded_len());
            Reply::Drafted(Box::new(reply), reservation)
        });
    }

    /// Acts on what the sequencer made of a write, whether it was drafted or not.
    pub(super) fn conclude<R>(
        &mut self,
        call: Call<T>,
        outcome: Outcome<R>,
        done: impl FnOnce(R, &super::ReplyMemory) -> Reply,
    ) {
        match outcome {
            Outcome::Write { effects, response } => {
                let position = self.replica.propose(effects);
                self.await_commit(position, call, done(response, &self.replies));
            }
            Outcome::Read { response, saw } => {
                self.await_truth(saw, call, Ok(done(response, &self.replies)));
            }
            // The client's node decides whether to try these again, and with what allowance.
            Outcome::ReplyTooLarge { bytes } => {
                self.answer(call.origin, Err(Failure::ReplyTooLarge(bytes)));
            }
            Outcome::Refused {
                refusal: refusal @ (Refusal::TooCostly | Refusal::Contended),
                ..
            } => {
                self.answer(call.origin, Err(refusal.into()));
            }
            // It says nothing about the state, and another attempt may do better.
            Outcome::Refused { refusal, .. } if refusal.is_transient() => self.put_off(call),
            Outcome::Refused { refusal, saw } => self.await_truth(saw, call, Err(refusal.into())),
        }
    }

    /// Routes again the waiting calls that `must_leave` picks. None of them has been written.
    pub(super) fn reroute_costly(&mut self, must_leave: impl Fn(&Call<T>) -> bool) {
        let mut leaving = Vec::new();
        for (call, bytes) in std::mem::take(&mut self.drafts.queue) {
            if must_leave(&call) {
                self.drafts.queue_bytes -= bytes;
                leaving.push(call);
            } else {
                self.drafts.queue.push_back((call, bytes));
            }
        }
        while let Some(it) = self.drafts.awaiting_state.pop_front_if(|it| must_leave(&it.call)) {
            if let Some(sequencer) = &mut self.writes.sequencer {
                sequencer.abandon_draft(it.ticket);
            }
            leaving.push(it.call);
        }
        for call in leaving {
            self.route(call);
        }
    }
}
