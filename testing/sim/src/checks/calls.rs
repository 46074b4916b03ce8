//! Checks that every answer to a client is linearizable.
//!
//! Every write carries its call's number, and every answer names a revision. So no search for a
//! linearization is needed. The order is that of the committed entries, each answer must be what a
//! serial evaluation gives at its revision, and no answer may be older than one that was given
//! before its call began. For a serializable read, only the answers of the same node count.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use bytes::Buf;
use tidemark_core::{Answer, Failure, Operation, PeerMessage, Reply};
use tidemark_kv::auth::Principal;
use tidemark_kv::{
    Command, Effects, Keys, MemoryState, Outcome, Receipt, Refusal, Request, Response, Sequencer,
    Table, View, prefetch, read,
};
use tidemark_log::{Index, Position};
use tidemark_replica::{Identity, Membership, Role};

use super::deletes;
use super::history::{History, Record};
use super::leases::{LeaseChecker, changes_leases};
use super::past::check_past_read;
use super::rights::{is_allowed, is_limited};
use crate::agenda::Time;
use crate::clients::{CallId, Cancellation, writer_of};
use crate::coverage::CoverageMark;
use crate::trace::{At, detail};
use crate::violation::{Checked, broken, require};

/// The key of the row that `Compact` sets.
const COMPACTED: &[u8] = b"compacted";

/// One request to one node, and what has become of it.
pub struct Call {
    pub operation: Operation,
    pub began: Time,
    /// Set once the client has stopped waiting. The answer is checked all the same.
    pub cancellation: Rc<Cancellation>,
    /// Whether it has reached a leader in a form that the leader could not decode.
    was_unreadable: bool,
    /// The id under which its node last forwarded it.
    forwarded_as: Option<u64>,
    /// The latest write that any answer had shown when the call began.
    floor: Index,
    /// The machine that was called, and the highest revision in its answers when the call began.
    machine: usize,
    local_floor: Index,
    /// The entry that it became, and the answer that goes with that.
    committed: Option<(Position, Response)>,
    /// Whether the client has been told that the call wrote nothing.
    denied: bool,
    pub answer: Option<Answer>,
}

impl Call {
    /// Decodes the response in an answer, as the client would.
    pub fn response_in(&self, answer: &Answer) -> Option<Response> {
        let (Ok(Reply::Encoded(reply, _)), Operation::Kv(request)) = (answer, &self.operation)
        else {
            return None;
        };
        Some(reply.decode(request).expect("a client can read the reply"))
    }

    /// Whether only a majority can answer it.
    pub fn is_linearizable(&self) -> bool {
        matches!(&self.operation, Operation::Kv(request) if !request.is_serializable())
    }
}

/// Every call that was made, indexed by its number.
#[derive(Default)]
pub struct CallChecker {
    all: Vec<Call>,
    /// The latest write that any linearizable answer has shown.
    floor: Index,
    /// For each machine, the highest revision in any answer of any of its processes.
    local_floors: BTreeMap<usize, Index>,
    /// For each machine, when the latest linearizable call began that it has answered.
    served_at: BTreeMap<usize, Time>,
    /// For each forwarded call that a leader has served, by that id, the revision of its answer.
    served_by_leader: BTreeMap<u64, Option<Index>>,
    /// Until when a node may believe that some disk is full.
    seems_full_until: Option<Time>,
    pub leases: LeaseChecker,
    /// No node has given up any history from this revision on.
    history_kept_from: Index,
}

impl std::ops::Index<CallId> for CallChecker {
    type Output = Call;

    fn index(&self, id: CallId) -> &Call {
        &self.all[id]
    }
}

impl CallChecker {
    /// Forgets which revisions have been shown, for a scenario that goes on after a loss.
    #[cfg(test)]
    pub fn forget_revisions(&mut self) {
        self.floor = Index(0);
        self.local_floors.clear();
    }

    pub fn next_id(&self) -> CallId {
        self.all.len()
    }

    pub fn begin(&mut self, machine: usize, operation: Operation, now: Time) -> CallId {
        if let Operation::Kv(request) = &operation
            && let Request::Command(command) = request.body()
        {
            self.leases.note_call(command);
        }
        let floor = self.floor;
        let local_floor = self.local_floors.get(&machine).copied().unwrap_or_default();
        self.all.push(Call {
            operation,
            began: now,
            cancellation: Rc::default(),
            was_unreadable: false,
            forwarded_as: None,
            floor,
            machine,
            local_floor,
            committed: None,
            denied: false,
            answer: None,
        });
        self.all.len() - 1
    }

    /// Says until when so many disks may seem full or silent that no majority has room. A put that
    /// begins later must not be refused for lack of space.
    pub fn set_seems_full_until(&mut self, until: Option<Time>) {
        self.seems_full_until = until;
    }

    /// A fault keeps the news that there is room again from some node, from `now` on for `lasts`.
    pub fn delay_news_of_room(&mut self, now: Time, lasts: Time) {
        if let Some(until) = self.seems_full_until.as_mut().filter(|until| now <= **until) {
            *until = until.saturating_add(lasts);
        }
    }

    pub fn note_history_given_up(&mut self, before: Index) {
        self.history_kept_from = self.history_kept_from.max(before);
    }

    /// The first call that `operation` forwards may be refused as malformed.
    pub fn note_unreadable(&mut self, machine: usize, operation: &Operation) {
        if let Some(call) = self.call_in(machine, operation, 0) {
            call.was_unreadable = true;
        }
    }

    /// Follows the calls that are forwarded, and their answers.
    pub fn note_sent(&mut self, machine: usize, message: &PeerMessage) {
        match message {
            PeerMessage::Forward { id, operation, .. } => {
                let count = if let Operation::Records(it) = operation { it.count() } else { 1 };
                for number in 0..count {
                    if let Some(call) = self.call_in(machine, operation, number) {
                        call.forwarded_as = Some(id + number as u64);
                    }
                }
            }
            PeerMessage::Answer { id, answer: Ok(reply), .. } => {
                self.served_by_leader.insert(*id, reply.revision());
            }
            PeerMessage::Written { replies, .. } => {
                let served = replies.iter().map(|(id, it)| (id, Some(Index(it.revision as u64))));
                self.served_by_leader.extend(served);
            }
            _ => {}
        }
    }

    /// The open call at that machine whose request is at `number` in a forwarded `operation`. A write is
    /// forwarded as a copy, but its value names its call, so no other is equal to it.
    fn call_in(
        &mut self,
        machine: usize,
        operation: &Operation,
        number: usize,
    ) -> Option<&mut Call> {
        let sent = match operation {
            Operation::Kv(request) => Some(request.clone()),
            Operation::Records(all) => {
                all.from(number).next().and_then(|it| it.decode().ok()).map(Arc::new)
            }
            _ => None,
        };
        self.all.iter_mut().rfind(|call| {
            let (Operation::Kv(made), Some(sent)) = (&call.operation, &sent) else { return false };
            let may_be_copy = call.machine == machine && call.answer.is_none();
            Arc::ptr_eq(made, sent) || (may_be_copy && made.is_plain_write() && made == sent)
        })
    }

    /// Whether that machine has answered a linearizable call that began after `time`.
    pub fn has_served_since(&self, machine: usize, time: Time) -> bool {
        self.served_at.get(&machine).is_some_and(|began| *began > time)
    }

    /// Checks that a node may answer this call with success. Until a disk that replaces another has
    /// taken its seat, it may only pass on a leader's reply, and only if a committed membership names it.
    /// A linearizable answer needs a majority among the `heard` machines.
    pub fn check_right_to_answer(
        &mut self,
        (id, reply): (CallId, &Reply),
        machine: usize,
        identity: &Identity,
        heard: usize,
        history: &History,
    ) -> Checked {
        let (call, Identity { disk, membership, .. }) = (&self.all[id], identity);
        if matches!(call.operation, Operation::Kv(_)) {
            let is_initial_member = membership.position.index.0 == 0 && membership.is_voter(*disk);
            let has_seat = is_initial_member
                || history.ever_had(*disk, |it| it.role == Role::Voter || !it.promote);
            let served = call.forwarded_as.and_then(|id| self.served_by_leader.get(&id));
            let passes_on = served == Some(&reply.revision()) && history.ever_had(*disk, |_| true);
            require!(
                has_seat || passes_on,
                OldDisk,
                "n{machine} answered call {id} before it had its seat"
            );
        }
        if call.is_linearizable() {
            let needed = history.memberships().iter().map(Membership::majority).min();
            require!(Some(heard) >= needed, Majority, "n{machine} answered call {id} on its own");
            let served_at = self.served_at.entry(machine).or_default();
            *served_at = call.began.max(*served_at);
        }
        Ok(())
    }

    /// Whether a write that began at `time` or later has been acknowledged.
    pub fn has_written_since(&self, time: Time) -> bool {
        let mut recent = self.all.iter().rev().take_while(|call| call.began >= time);
        recent.any(|call| call.committed.is_some() && matches!(call.answer, Some(Ok(_))))
    }

    /// The call that has asked for a compaction at this revision, if one has.
    pub fn compaction_at(&self, revision: i64) -> Option<CallId> {
        self.all.iter().rposition(|call| {
            let Operation::Kv(request) = &call.operation else { return false };
            matches!(request.body(), Request::Command(Command::Compact(it)) if it.revision == revision)
        })
    }

    /// Checks a newly committed entry. It must be what its call makes of the state before it, and
    /// that call must not have been refused or written already.
    pub fn check_commit(&mut self, record: &Record, history: &History) -> Checked {
        self.leases.check_commit(record, history)?;
        let (position, before) = (record.entry.position(), &history.record(record.parent)?.state);
        deletes::check_commit(record, before)?;
        let last_put =
            Effects::of(&record.entry).on_keys().flatten().filter_map(|it| it.content).last();
        let id = match last_put {
            Some((_, value)) => Some(writer_of(value)),
            None => check_compaction(record, history)?.and_then(|it| self.compaction_at(it)),
        };
        let Some(id) = id else { return Ok(()) };
        let call = &mut self.all[id];
        let Operation::Kv(request) = &call.operation else {
            unreachable!("only KV calls write values")
        };
        require!(!call.denied, NotApplied, "call {id} was refused, and is now {}", At(position));
        require!(call.committed.is_none(), Linearizability, "call {id} was written twice");
        require!(
            is_allowed(request, before),
            Rights,
            "call {id} has no right to be {}",
            At(position)
        );
        // A serial evaluation lists every key that it deletes.
        let is_entry = |payload: bytes::Bytes| {
            if !deletes::begins_range_tombstone(&record.entry) {
                return payload == Receipt::strip(record.entry.payload.clone());
            }
            let listing = tidemark_log::Entry { payload, ..record.entry };
            deletes::events_of(&listing, before) == deletes::events_of(&record.entry, before)
        };
        match serially(request, before) {
            Outcome::Write { effects, response } if is_entry(effects.clone()) => {
                call.committed = Some((position, response));
                Ok(())
            }
            _ => broken!(Linearizability, "call {id} became {} on a stale view", At(position)),
        }
    }

    /// Checks the answer to a call, and returns the coverage mark for its kind.
    pub fn check_answer(
        &mut self,
        id: CallId,
        answer: Answer,
        history: &History,
    ) -> Checked<CoverageMark> {
        let call = &mut self.all[id];
        let response = call.response_in(&answer);
        match (&answer, &response) {
            (_, Some(it)) => detail!("answers call {id} at {}", it.revision()),
            (Ok(_), None) => detail!("answers call {id}"),
            (Err(failure), None) => detail!("answers call {id}: {failure}"),
        }
        require!(call.answer.is_none(), Liveness, "call {id} was answered twice");
        let mark = match (&call.operation, &answer) {
            (_, Err(Failure::OutcomeUnknown(_))) => CoverageMark::OutcomeUnknown,
            (Operation::Kv(request), _) if let Some(response) = &response => {
                check_rights(id, call, request, response, history)?;
                let shown = check_response(id, call, request, response, history, &mut self.leases)?;
                check_past_read(id, request, response, history)?;
                if call.is_linearizable() {
                    self.floor = self.floor.max(shown);
                }
                let local_floor = self.local_floors.entry(call.machine).or_default();
                *local_floor = Index(response.revision() as u64).max(*local_floor);
                call.denied = call.committed.is_none();
                match call.committed {
                    Some(_) => CoverageMark::WriteAnswered,
                    None if request.is_read_only() => CoverageMark::ReadAnswered,
                    None => CoverageMark::ClaimRefused,
                }
            }
            (Operation::Kv(request), Err(failure)) => {
                if let Some((at, _)) =
                    call.committed.as_ref().filter(|it| history.is_committed(it.0))
                {
                    return broken!(
                        NotApplied,
                        "call {id} is {}, and was told: {failure}",
                        At(*at)
                    );
                }
                if *failure == Failure::Refused(Refusal::NoSpace) {
                    let justified = Some(call.began) <= self.seems_full_until && request.may_put();
                    require!(justified, Liveness, "call {id} was refused for lack of room");
                } else if *failure == Failure::Refused(Refusal::BelowFloor) {
                    let justified =
                        request.highest_revision() < self.history_kept_from.0.cast_signed();
                    require!(justified, Liveness, "call {id} was refused above every floor");
                } else if let Failure::Refused(refusal) = failure {
                    check_refusal(id, call, request, *refusal, history)?;
                }
                call.denied = true;
                CoverageMark::NotApplied
            }
            (Operation::Change(_), Ok(Reply::Members(members))) => {
                let committed = history.memberships().contains(members);
                require!(committed, Durability, "call {id} was shown a membership that never was");
                CoverageMark::MembershipChanged
            }
            (Operation::Init(request), Ok(Reply::Members(members))) => {
                let is_ours = members.cluster_id().is_some_and(|id| request.token.created(id));
                require!(is_ours, OneHistory, "call {id} was shown another request's cluster");
                CoverageMark::Created
            }
            (Operation::MoveLeader(_), Ok(_)) => CoverageMark::LeaderMoved,
            (Operation::Vouch(_), Ok(_)) => CoverageMark::Adopted,
            (_, Err(_)) => CoverageMark::NotApplied,
            (_, Ok(_)) => return broken!(Linearizability, "call {id} got another call's answer"),
        };
        // A client that has its reply holds none of the node's memory.
        call.answer = Some(answer.map(|reply| match reply {
            Reply::Encoded(reply, _reservation) => reply.into(),
            other => other,
        }));
        Ok(mark)
    }
}

/// The revision of the last compaction in a state, read from its row.
pub fn compacted(state: &MemoryState) -> Option<i64> {
    let row = state.find_value(Table::Settings, COMPACTED).expect("memory can be read");
    row.map(|mut value| value.get_i64())
}

/// Returns the revision at which an entry compacts, if it does. That only rises, and has been reached.
fn check_compaction(record: &Record, history: &History) -> Checked<Option<i64>> {
    let mut effects = Effects::of(&record.entry).flatten();
    if !effects.any(|it| it.table == Table::Settings && it.key == COMPACTED) {
        return Ok(None);
    }
    let (before, after) =
        (compacted(&history.record(record.parent)?.state), compacted(&record.state));
    let is_right = before < after && after < Some(record.entry.index.0.cast_signed());
    let at = At(record.entry.position());
    require!(is_right, Linearizability, "{at} compacts at {after:?}, after {before:?}");
    Ok(after)
}

/// Checks that a call which has succeeded was allowed, by a policy that no acknowledged change had replaced.
fn check_rights(
    id: CallId,
    call: &Call,
    request: &Request,
    response: &Response,
    history: &History,
) -> Checked {
    let revision = Index(response.revision() as u64);
    let allows = |state: &MemoryState| {
        is_allowed(request, state) && (revision >= call.floor || !is_limited(request, state))
    };
    let mut verdicts = history
        .committed_at(revision)
        .map(|record| {
            let before = history.record(record.parent).ok().filter(|_| !request.is_read_only());
            allows(&record.state) || before.is_some_and(|it| allows(&it.state))
        })
        .peekable();
    let is_right = verdicts.peek().is_none() || verdicts.any(|it| it);
    require!(is_right, Rights, "call {id} succeeded at {revision} without the right to");
    Ok(())
}

/// Checks that a response is fresh and true. Returns the latest write that it shows.
fn check_response(
    id: CallId,
    call: &Call,
    request: &Arc<Request>,
    response: &Response,
    history: &History,
    leases: &mut LeaseChecker,
) -> Checked<Index> {
    let revision = Index(response.revision() as u64);
    let floor = if call.is_linearizable() { call.floor } else { call.local_floor };
    let fresh = revision >= floor;
    require!(fresh, Linearizability, "call {id} saw revision {revision} after {floor} was shown");
    if let (Request::Command(command), Response::Command(reply)) = (request.body(), response)
        && changes_leases(command)
    {
        leases.check_answer(command, call.began, reply, history)?;
        return Ok(history
            .committed_at(revision)
            .map(|it| it.last_write)
            .min()
            .unwrap_or_default());
    }
    if let Some((position, expected)) = &call.committed {
        let right = response == expected;
        require!(right, Linearizability, "call {id} is {}, and was told otherwise", At(*position));
        return Ok(revision);
    }
    let gives = |record: &&Record| {
        if matches!(request.body(), Request::Command(Command::TimeToLive(_))) {
            let machine = call.forwarded_as.is_none().then_some(call.machine);
            return leases.is_time_to_live((request, response), record, machine, call.began);
        }
        if request.is_read_only() {
            return read(&record.state, request).is_ok_and(|it| it == *response);
        }
        let outcome = serially(request, &record.state);
        matches!(outcome, Outcome::Read { response: it, .. } if it == *response)
            || is_its_change(request, record, history)
    };
    match history.committed_at(revision).find(gives) {
        Some(record) => Ok(record.last_write),
        None => {
            broken!(Linearizability, "no committed state gives call {id}'s answer at {revision}")
        }
    }
}

/// Whether an entry is what this change of users makes of the state before it. It has no value that names its call.
fn is_its_change(request: &Request, record: &Record, history: &History) -> bool {
    let (Request::Command(Command::ChangeUsers(_)), Ok(parent)) =
        (request.body(), history.record(record.parent))
    else {
        return false;
    };
    let payload = Receipt::strip(record.entry.payload.clone());
    matches!(serially(request, &parent.state), Outcome::Write { effects, .. } if effects == payload)
}

/// A refusal names no revision, so any that was current during the call will do.
fn check_refusal(
    id: CallId,
    call: &Call,
    request: &Request,
    refusal: Refusal,
    history: &History,
) -> Checked {
    let any_since = |floor: Index, holds: &dyn Fn(&MemoryState) -> bool| {
        let candidates = (floor.0..).map(Index).map_while(|index| {
            let mut records = history.committed_at(index).peekable();
            records.peek().is_some().then_some(records)
        });
        candidates.flatten().any(|record| holds(&record.state))
    };
    let gives = |request: &Request, state: &MemoryState| {
        let outcome = serially(request, state);
        matches!(outcome, Outcome::Refused { refusal: it, .. } if it == refusal)
    };
    // A node may not have heard yet that users were turned on or off, and its serializable reads go by that.
    let policy_floor = if call.is_linearizable() { call.floor } else { call.local_floor };
    let justified = if refusal.is_denial() {
        any_since(policy_floor, &|state| !is_allowed(request, state))
    } else if refusal == Refusal::UsersJustEnabled {
        any_since(policy_floor, &|state| is_limited(request, state))
    } else {
        // Only the right to ask may be that old. The refusal itself must be current.
        let unlimited = request.clone().by(Principal::operator());
        refusal.is_transient()
            || (refusal == Refusal::Malformed && call.was_unreadable)
            || any_since(call.floor, &|state| gives(request, state))
            || (!call.is_linearizable()
                && any_since(policy_floor, &|state| !is_limited(request, state))
                && any_since(call.floor, &|state| gives(&unlimited, state)))
    };
    require!(justified || refusal != Refusal::PermissionDenied, Rights, "call {id} had the right");
    require!(justified, Linearizability, "no state during call {id} gives: {refusal}");
    Ok(())
}

/// What a request does when nothing else is under way: no overlay is involved.
fn serially(request: &Request, state: &MemoryState) -> Outcome {
    let applied = state.applied().index;
    let mut sequencer = Sequencer::new(applied, usize::MAX);
    let ticket = sequencer.begin();
    sequencer.evaluate(ticket, request, prefetch(state, request), applied + 1)
}

#[cfg(test)]
mod tests;
