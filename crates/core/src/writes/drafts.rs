//! Writes that cost too much to evaluate on the core's thread.
//!
//! They have a queue of their own and take no place in the window, so other writes never wait for
//! them. A few at a time are evaluated on other threads. The result is a [`Draft`], which the
//! sequencer adopts unless a conflicting write has come in between.

use std::collections::VecDeque;

use tidemark_kv::{
    Cost, Draft, DraftReply, DraftTicket, EncodedResponse, Meter, Request, Sequencer, View,
};
use tidemark_log::Index;

use super::Limits;
use super::queue::WriteQueue;
use crate::call::{Answer, Call, Origin, Reply};
use crate::reply_memory::{ReplyMemory, Reservation};
use crate::round::Round;

/// No draft begins while this many bulk entries wait to be applied, because reads wait for those.
const BULK_ENTRIES_MAX: usize = 1;

/// A costly write on its way through a worker thread.
#[derive(Debug)]
pub struct Drafting {
    call: Call,
    ticket: DraftTicket,
    entry_bytes_max: usize,
    /// The tick at which it went to the worker.
    left_at: u64,
}

impl Drafting {
    /// Evaluates the write. This takes long, unless the call is cancelled. See
    /// [`Meter::reporting`] for `on_progress`.
    pub fn run(&self, view: &impl View, on_progress: &dyn Fn(usize)) -> Draft {
        let meter =
            Meter::new(Cost::UNLIMITED).until(&self.call.cancellation).reporting(on_progress);
        Draft::new(view, self.call.request(), self.ticket.context(), self.entry_bytes_max, &meter)
    }

    /// Whether the leader makes this write for itself.
    pub fn is_background_task(&self) -> bool {
        matches!(self.call.origin, Origin::Leader(_))
    }

    pub(crate) fn call(&self) -> &Call {
        &self.call
    }
}

/// The reply to a costly write, which would take too long to encode on the core's thread.
#[derive(Debug)]
pub struct Encoding {
    origin: Origin,
    reply: Box<DraftReply>,
    reservation: Reservation,
}

impl Encoding {
    pub(crate) fn new(origin: Origin, reply: Box<DraftReply>, reservation: Reservation) -> Self {
        Self { origin, reply, reservation }
    }

    /// Encodes the reply, and returns it with whoever waits for it.
    pub fn run(self) -> (Origin, Answer) {
        let encoded = EncodedResponse::new(&self.reply.finish());
        (self.origin, Ok(Reply::Encoded(encoded, self.reservation)))
    }
}

/// Writes of one kind never take the last place from those of the other.
#[derive(Clone, Copy)]
enum Kind {
    /// It names a few keys, or is a command such as the end of a lease. It is costly for its values or its reply.
    Bounded,
    /// It may scan any number of keys.
    Unbounded,
}

impl Kind {
    fn of(call: &Call) -> Self {
        let is_command = matches!(call.request().body(), Request::Command(_));
        if is_command || !call.operation.is_wide() { Self::Bounded } else { Self::Unbounded }
    }
}

/// The writes of one kind.
struct Lane {
    queue: WriteQueue,
    /// How many have a ticket.
    begun: usize,
}

pub(super) struct Drafts {
    limits: Limits,
    ticks: u64,
    lanes: [Lane; 2],
    /// The writes whose turn has come, until the state has applied what their tickets require.
    awaiting_state: VecDeque<Drafting>,
    /// How many are with a worker thread.
    running: usize,
}

impl Drafts {
    pub fn new(limits: Limits) -> Self {
        let lane = || Lane {
            queue: WriteQueue::new(limits.window_old_max, limits.queue_bytes_max),
            begun: 0,
        };
        Self {
            limits,
            ticks: 0,
            lanes: [lane(), lane()],
            awaiting_state: VecDeque::new(),
            running: 0,
        }
    }

    pub fn has_room_for(&self, call: &Call) -> bool {
        self.lanes[Kind::of(call) as usize].queue.has_room_for(1)
    }

    pub fn awaits_store(&self) -> bool {
        !self.awaiting_state.is_empty()
    }

    pub fn push(&mut self, call: Call) {
        self.lanes[Kind::of(&call) as usize].queue.push_call(call);
    }

    /// A write's time stands still while it waits behind others that are being evaluated, unless those hang.
    pub fn tick(&mut self, has_stalled: bool) {
        self.ticks += 1;
        if self.running > 0 && !has_stalled {
            self.lanes.iter_mut().for_each(|lane| lane.queue.postpone_deadlines());
        }
    }

    /// Returns a write that a worker thread may now evaluate. It must come back to [`Self::finish`].
    pub fn start_next(
        &mut self,
        sequencer: &mut Sequencer,
        applied: Index,
        memory: &ReplyMemory,
        round: &mut Round,
    ) -> Option<Drafting> {
        while round.has_room()
            && sequencer.bulk_entries() < BULK_ENTRIES_MAX
            && let Some(call) = self.take_turn(memory)
        {
            let ticket = sequencer.begin_draft(call.request());
            round.spend(sequencer.take_spent());
            let (entry_bytes_max, left_at) = (self.limits.entry_bytes_max, self.ticks);
            self.awaiting_state.push_back(Drafting { call, ticket, entry_bytes_max, left_at });
        }
        let drafting = self.awaiting_state.pop_front_if(|it| it.ticket.after() <= applied)?;
        self.running += 1;
        Some(Drafting { left_at: self.ticks, ..drafting })
    }

    /// Removes the next write for which there is a place. A kind that has none gets one beyond the limit.
    fn take_turn(&mut self, memory: &ReplyMemory) -> Option<Call> {
        let begun: usize = self.lanes.iter().map(|lane| lane.begun).sum();
        let has_place = |lane: &&mut Lane| lane.begun == 0 || begun < self.limits.drafts_max;
        self.lanes.iter_mut().filter(has_place).find_map(|lane| {
            let call =
                lane.queue.pop_call_if(|it| memory.has_room_for(it.allowance.reply_bytes))?;
            lane.begun += 1;
            Some(call)
        })
    }

    /// The time that a write has spent with a worker does not count. Otherwise a long one would expire as it is proposed.
    pub fn finish(
        &mut self,
        Drafting { mut call, ticket, left_at, .. }: Drafting,
    ) -> (Call, DraftTicket) {
        self.running -= 1;
        self.lanes[Kind::of(&call) as usize].begun -= 1;
        call.deadline += self.ticks - left_at;
        (call, ticket)
    }

    /// Like [`Self::finish`], for a write that no worker has begun.
    pub fn take_back(&mut self, drafting: Drafting) -> (Call, DraftTicket) {
        self.finish(Drafting { left_at: self.ticks, ..drafting })
    }

    /// Removes the waiting calls that are wanted. None of them has been written.
    pub fn take_if(
        &mut self,
        mut sequencer: Option<&mut Sequencer>,
        wanted: impl Fn(&Call) -> bool,
    ) -> Vec<Call> {
        let mut taken: Vec<_> =
            self.lanes.iter_mut().flat_map(|lane| lane.queue.take_if(&wanted)).collect();
        while let Some(drafting) = self.awaiting_state.pop_front_if(|it| wanted(&it.call)) {
            if let Some(sequencer) = &mut sequencer {
                sequencer.abandon_draft(drafting.ticket);
            }
            self.lanes[Kind::of(&drafting.call) as usize].begun -= 1;
            taken.push(drafting.call);
        }
        taken
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{LIMITS, clients, costly_write, round};

    #[test]
    fn a_costly_write_waits_for_a_free_thread_and_for_memory_for_its_reply() {
        let (mut drafts, memory) = (Drafts::new(LIMITS), ReplyMemory::new(1));
        let mut sequencer = Sequencer::new(Index(0), 1 << 20);
        drafts.push(costly_write(1));
        drafts.push(costly_write(2));
        let first = drafts.start_next(&mut sequencer, Index(0), &memory, &mut round()).unwrap();
        assert!(drafts.start_next(&mut sequencer, Index(0), &memory, &mut round()).is_none());

        let (_, ticket) = drafts.finish(first);
        sequencer.abandon_draft(ticket);
        let reservation = memory.reserve(64 << 10);
        assert!(drafts.start_next(&mut sequencer, Index(0), &memory, &mut round()).is_none());
        drop(reservation);
        let second = drafts.start_next(&mut sequencer, Index(0), &memory, &mut round()).unwrap();
        assert_eq!(clients([second.call]), [2]);
    }
}
