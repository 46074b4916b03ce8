//! Linearizable reads, by Raft's ReadIndex protocol.
//!
//! A read is given a *read index*: the leader's commit index at some moment after the read arrived,
//! or the most that a follower may have counted as committed by then, if that is higher. The index
//! counts once a majority has confirmed that the leader still leads, and the read is served once this
//! node's state has applied it. There is one component for each of these waits.
//!
//! | Component | Where | What it waits for |
//! |---|---|---|
//! | [`Confirmations`] | The leader | A majority confirms its leadership |
//! | [`ReadIndexRequests`] | A follower | The leader sends its commit index, and a majority confirms its term |
//! | [`ApplyWaits`] | Either | The state applies the read index |
//!
//! Most reads never come here. They wait among the [`SharedReads`](crate::SharedReads) of their connection's thread, and one [`Barrier`](crate::Barrier)
//! goes through these waits for many.

mod apply_waits;
mod confirmations;
mod past_reads;
mod requests;
mod shown;

use std::sync::Arc;

use tidemark_kv::{
    Cancellation, Cost, EncodedResponse, History, Meter, Refusal, Request, View, revision,
};
use tidemark_log::Index;
use tidemark_mutant::mutant;
use tidemark_replica::Replica;

pub(crate) use self::apply_waits::{ApplyWaits, Overdue, is_worth_waiting_for};
pub(crate) use self::confirmations::{Confirmations, Waiter};
pub(crate) use self::past_reads::PastReads;
pub(crate) use self::past_reads::history_missing;
pub(crate) use self::requests::{ReadIndexRequests, Resolution};
pub(crate) use self::shown::ShownByPeers;
use crate::barrier::Pass;
use crate::call::{Allowance, Answer, Call, Operation, Origin, Reply};
use crate::failure::Failure;
use crate::reply_memory::{PART_BYTES_MAX, ReplyMemory, Reservation};
use crate::round::Round;

/// How a read gets its answer.
pub(crate) enum ReadPath {
    /// It is serializable, and this node serves it without asking any other, from a state at least this late.
    Local(Index),
    /// This node leads, and serves it after confirming that.
    ConfirmLeadership,
    /// This node follows, and serves it after asking the leader and the voters.
    AskLeader,
    /// This node cannot serve it soon, so the leader should.
    Forward,
}

pub(crate) fn choose_path(replica: &Replica, shown: &ShownByPeers, read: &Call) -> ReadPath {
    let is_following = replica.leader().is_some() && !replica.is_leader();
    let is_lagging = is_following && replica.is_far_behind();
    // Another member may have shown the client that revision, so only a majority can call it a future one.
    let named = read.request().highest_revision();
    let is_known = named <= revision(replica.committed().index);
    // A member that lacks a revision asks followers too.
    let is_ours = matches!(read.origin, Origin::Client(_)) || named > 0;
    if may_be_stale(read)
        && is_known
        && may_show_state(replica)
        && !is_lagging
        && let Some(bound) = shown.bound()
    {
        ReadPath::Local(local_read_index(replica, bound))
    } else if replica.is_leader() {
        ReadPath::ConfirmLeadership
    } else if is_following && !is_lagging && is_ours {
        ReadPath::AskLeader
    } else {
        ReadPath::Forward
    }
}

/// A node never shows an older state than it has shown or acknowledged. Every answer that it has
/// given came from its own committed entries or from the leader, so a serializable read waits for both.
///
/// A lagging follower passes a read to the leader, which shows a slot as sold at revision 50. The
/// follower's next read, served from its own state at 40, would show the slot as free again.
fn local_read_index(replica: &Replica, shown_by_peers: Index) -> Index {
    mutant!(ForgetLeadersAnswers => return replica.committed().index);
    mutant!(ReadStateAsItIs => return replica.applied());
    shown_by_peers.max(replica.committed().index)
}

/// A serializable read that another node has forwarded is served as a linearizable one.
///
/// B has shown revision 50, and then falls behind and forwards a read to A. A has been deposed, and
/// its state is at 40. Unless A asked a majority, B's client would see time go back.
fn may_be_stale(read: &Call) -> bool {
    mutant!(ForwardedReadMayBeStale => return read.request().is_serializable());
    read.request().is_serializable() && matches!(read.origin, Origin::Client(_))
}

/// A serializable read may be stale, but it is served only from a complete state that has replayed
/// its log, and not before a cluster that was made from a seed is established.
///
/// A seed has applied entries that never committed, and its cluster may yet be abandoned. A read
/// before then could show a sale that never happened.
pub(crate) fn may_show_state(replica: &Replica) -> bool {
    replica.has_complete_state()
        && replica.has_replayed()
        && replica.identity().membership.is_established()
}

/// A read that may now be served from this node's state.
#[derive(Debug)]
pub struct Read {
    /// Who waits for the answer.
    pub origin: Origin,
    /// What they asked for.
    pub request: Arc<Request>,
    /// The resources that it may use.
    pub allowance: Allowance,
    pass: Pass,
    cancellation: Cancellation,
}

impl Read {
    pub(crate) fn new(call: Call, pass: Pass) -> Self {
        let Call { origin, operation, allowance, cancellation, .. } = call;
        let Operation::Kv(request) = operation else { unreachable!("only KV calls are reads") };
        Self { origin, request, allowance, pass, cancellation }
    }

    /// Has it fail at its next step.
    pub fn stop(&self) {
        self.cancellation.cancel();
    }

    pub(crate) fn into_call(self, deadline: u64) -> Call {
        let Self { origin, request, allowance, cancellation, .. } = self;
        Call {
            origin,
            operation: Operation::Kv(request),
            deadline,
            allowance,
            cancellation,
            term: None,
        }
    }

    /// Serves the read from its recent rows, if it needs nothing else and is small.
    ///
    /// One confirmation releases 30,000 reads of a value of 120 KB. Their replies could be made faster than another
    /// thread charges or refuses them, so beyond a bound they are left to the host's workers, which can wait.
    pub(crate) fn run_in_memory(&self, memory: &ReplyMemory, round: &mut Round) -> Option<Answer> {
        round.spend(Cost::of_rows(1));
        let rows = self.pass.alone(PART_BYTES_MAX).filter(|_| memory.has_room_for_unclaimed())?;
        let meter = Meter::new(Cost::SEQUENCER_MAX).until(&self.cancellation);
        let mut answer = self.answer_from(&rows, memory, &meter);
        round.spend(meter.used());
        if let (Origin::Client(_), Ok(Reply::Encoded(reply, reservation))) =
            (&self.origin, &mut answer)
        {
            *reservation = memory.reserve_unclaimed(reply.body_len());
        }
        Some(answer)
    }

    /// Serves the read, which fails as too costly if it needs more than `cost_max`. See
    /// [`Meter::reporting`] for `on_progress`.
    pub fn run(
        &self,
        view: &impl View,
        cost_max: Cost,
        memory: &ReplyMemory,
        on_progress: &dyn Fn(usize),
    ) -> Answer {
        let meter = Meter::new(cost_max).until(&self.cancellation).reporting(on_progress);
        self.answer_from(&self.pass.over(view)?, memory, &meter)
    }

    fn answer_from(&self, view: &impl View, memory: &ReplyMemory, meter: &Meter<'_>) -> Answer {
        let is_retained =
            |it: &dyn History| revision(it.retained_from()) <= self.request.highest_revision();
        let response = match (self.pass.read(view, &self.request, meter), &self.origin) {
            (Err(Refusal::BelowFloor), Origin::Client(_))
                if view.history().is_some_and(is_retained) =>
            {
                return Err(history_missing());
            }
            (outcome, _) => outcome?,
        };
        match self.origin {
            // The API server reserves the memory, and refuses the read if it has none.
            Origin::Client(_) | Origin::Leader(_) => {
                Ok(Reply::Encoded(EncodedResponse::new(&response), Reservation::default()))
            }
            Origin::Peer(..) => match response.encoded_len() {
                bytes if bytes > self.allowance.reply_bytes => Err(Failure::ReplyTooLarge(bytes)),
                bytes if !memory.has_room_for(bytes) => Err(Failure::Overloaded),
                _ => Ok(Reply::encode(&response, memory)),
            },
        }
    }
}

/// Whether a read waits for the store, and does without the recent rows.
///
/// Only the store has the undo records that a past revision needs. A costly scan may queue and run
/// for seconds, and each would keep a whole batch of entries in memory for that long.
pub(crate) fn needs_store(read: &Call) -> bool {
    let request = read.request();
    request.is_wide() && (read.allowance.costly || request.highest_revision() > 0)
}

#[cfg(test)]
mod tests {
    use tidemark_kv::{Context, MemoryState, Patch};

    use super::*;
    use crate::PART_BYTES_MAX;
    use crate::testing::{read, state_with_long_value};

    #[test]
    fn a_forwarded_read_needs_room_for_its_reply_on_both_nodes() {
        let (state, memory) = (state_with_long_value(), ReplyMemory::new(1));
        let run = |reply_bytes| {
            let allowance = Allowance { costly: false, reply_bytes };
            let call = Call { origin: Origin::Peer("n1".into(), 1), allowance, ..read(1) };
            Read::new(call, Pass::new(Index(1), Patch::default(), Context::default())).run(
                &state,
                Cost::UNLIMITED,
                &memory,
                &|_| (),
            )
        };
        assert!(matches!(run(100), Err(Failure::ReplyTooLarge(_))));
        let _held = run(PART_BYTES_MAX).unwrap();
        assert_eq!(run(PART_BYTES_MAX).unwrap_err(), Failure::Overloaded);
    }

    #[test]
    fn a_read_is_refused_on_a_state_that_is_behind_its_read_index() {
        let (state, memory) = (MemoryState::default(), ReplyMemory::new(1));
        let run = |index| {
            Read::new(read(1), Pass::new(index, Patch::default(), Context::default())).run(
                &state,
                Cost::UNLIMITED,
                &memory,
                &|_| (),
            )
        };
        assert!(run(Index(0)).is_ok());
        assert_eq!(run(Index(1)).unwrap_err(), Refusal::StateUnreadable.into());
    }
}
