//! ReadIndex on the leader and on a follower, and the wait for the state.
//!
//! A linearizable read is given the leader's commit index from after it arrived, once the leader
//! has been confirmed, and is served when this node has applied that much. A follower asks once
//! for all the reads that arrived together, under a number that is never used again.

use std::collections::{BTreeMap, VecDeque};

use tidemark_log::{Index, Position};
use tidemark_replica::{DiskId, ELECTION_TICKS, Name, Round};

use super::{
    Answer, CALL_TICKS_MAX, Call, Core, Operation, Origin, Output, PeerMessage, Read, Rule,
};

/// A follower with more than this to apply first leaves the read to the leader.
const APPLY_WAIT_ENTRIES_MAX: u64 = 1024;
/// And so does one that has waited this long after all.
const APPLY_WAIT_TICKS_MAX: u64 = 2;

/// What waits for the leader to be confirmed.
enum Unconfirmed<T> {
    Read(Call<T>, Index),
    /// A follower's question, and its answer.
    Question(Name, u64, Position),
    /// A write that wrote nothing. What it saw must be committed too.
    Verdict(Call<T>, Index, Answer),
}

pub(super) struct Reads<T> {
    unconfirmed: VecDeque<(Round, Unconfirmed<T>)>,
    /// Reads that the next question will be for.
    unasked: Vec<Call<T>>,
    /// Open questions, with the tick at which each was asked, and of whom.
    asked: BTreeMap<u64, (u64, Name, Vec<Call<T>>)>,
    /// Reads that wait for an index to be applied, with the tick at which they began to.
    unapplied: VecDeque<(Index, u64, Call<T>)>,
    /// A commit that the leader has told of before its entry arrived.
    early_commit: Option<Position>,
}

impl<T> Default for Reads<T> {
    fn default() -> Self {
        Self {
            unconfirmed: VecDeque::new(),
            unasked: Vec::new(),
            asked: BTreeMap::new(),
            unapplied: VecDeque::new(),
            early_commit: None,
        }
    }
}

impl<T> Core<T> {
    pub(super) fn route_read(&mut self, call: Call<T>, serializable: bool) {
        let leads = self.replica.is_leader();
        let behind = self.replica.is_far_behind();
        let led = self.replica.leader().is_some() && !leads;
        // A recovery applies entries that never committed, and may yet be abandoned.
        let established = self.replica.identity().membership.is_established();
        let shows_enough =
            self.replica.has_complete_state() && self.replica.has_replayed() && established;
        if serializable && shows_enough && !(behind && led) {
            self.release(call);
        } else if leads {
            match self.replica.read_index().filter(|_| self.replica.has_complete_state()) {
                Some((position, round)) => {
                    let read = Unconfirmed::Read(call, position.index);
                    self.reads.unconfirmed.push_back((round, read));
                }
                None => self.put_off(call),
            }
        } else if behind || !led || matches!(call.origin, Origin::Peer(..)) {
            self.forward(call);
        } else {
            self.reads.unasked.push(call);
        }
    }

    /// Takes back a read that was not served, because the state has stalled. The leader is asked
    /// instead, if that is another node.
    pub fn handle_not_read(&mut self, read: Read<T>) {
        if self.reachable_leader().is_none() {
            let failure = self.unavailable();
            return self.answer(read.origin, Err(failure));
        }
        let deadline = self.now + CALL_TICKS_MAX;
        let Read { origin, request, allowance, cancellation, .. } = read;
        self.forward(Call {
            origin,
            operation: Operation::Kv(request),
            deadline,
            allowance,
            cancellation,
        });
    }

    /// Holds the answer to a write that wrote nothing until it is known to be true: its leader
    /// may have been deposed, or what it saw may never commit.
    pub(super) fn await_truth(&mut self, saw: Index, call: Call<T>, answer: Answer) {
        match self.replica.read_index() {
            Some((_, round)) => {
                self.reads.unconfirmed.push_back((round, Unconfirmed::Verdict(call, saw, answer)));
            }
            None => self.put_off(call),
        }
    }

    pub(super) fn handle_ask_index(&mut self, from: &Name, id: u64, to: DiskId) {
        self.follow_term();
        match self.replica.read_index().filter(|_| self.takes_calls(from, to)) {
            Some((position, round)) => {
                let question = Unconfirmed::Question(from.clone(), id, position);
                self.reads.unconfirmed.push_back((round, question));
            }
            None => {
                self.outputs.push(Output::Send(
                    from.clone(),
                    PeerMessage::ReadIndexResponse { id, position: None },
                ));
            }
        }
    }

    /// Only the node that was asked can answer, or another could release a stale read.
    pub(super) fn handle_read_index(&mut self, from: &Name, id: u64, position: Option<Position>) {
        if self.reads.asked.get(&id).is_none_or(|(_, asked, _)| asked != from) {
            return;
        }
        let Some((.., calls)) = self.reads.asked.remove(&id) else { return };
        let near = |it: &Position| it.index <= self.replica.applied() + APPLY_WAIT_ENTRIES_MAX;
        let Some(position) = position.filter(near) else {
            return calls.into_iter().for_each(|call| self.forward(call));
        };
        if !self.replica.handle_commit(position) {
            self.reads.early_commit = self.reads.early_commit.max(Some(position));
        }
        let now = self.now;
        self.reads.unapplied.extend(calls.into_iter().map(|call| (position.index, now, call)));
    }

    pub(super) fn poll_reads(&mut self) {
        self.release_confirmed();
        self.reads.early_commit.take_if(|position| self.replica.handle_commit(*position));
        let applied = self.replica.applied();
        while let Some((.., call)) = self.reads.unapplied.pop_front_if(|it| it.0 <= applied) {
            self.release(call);
        }
        if self.reads.unasked.is_empty() {
            return;
        }
        let calls = std::mem::take(&mut self.reads.unasked);
        let Some((name, to)) = self.reachable_leader() else {
            return calls.into_iter().for_each(|call| self.put_off(call));
        };
        let id = self.forwards.next_id();
        self.reads.asked.insert(id, (self.now, name.clone(), calls));
        self.outputs.push(Output::Send(name, PeerMessage::ReadIndexRequest { id, to }));
    }

    fn release_confirmed(&mut self) {
        let (confirmed, committed) = (self.replica.confirmed(), self.replica.committed().index);
        let (confirms, commits) =
            (self.keeps(Rule::ConfirmLeadership), self.keeps(Rule::SawCommitted));
        let ready = |(round, waiter): &mut (Round, Unconfirmed<T>)| {
            (*round <= confirmed || !confirms)
                && !(commits
                    && matches!(waiter, Unconfirmed::Verdict(_, saw, _) if *saw > committed))
        };
        while let Some((_, waiter)) = self.reads.unconfirmed.pop_front_if(ready) {
            match waiter {
                Unconfirmed::Read(call, index) => {
                    self.reads.unapplied.push_back((index, self.now, call));
                }
                Unconfirmed::Question(name, id, position) => {
                    let position = Some(position);
                    self.outputs
                        .push(Output::Send(name, PeerMessage::ReadIndexResponse { id, position }));
                }
                Unconfirmed::Verdict(call, _, answer) => self.answer(call.origin, answer),
            }
        }
    }

    fn release(&mut self, call: Call<T>) {
        let Operation::Kv(request) = call.operation else {
            unreachable!("only KV requests are read")
        };
        let at_least = self.replica.applied();
        let Call { origin, allowance, cancellation, .. } = call;
        self.outputs.push(Output::Read(Read {
            origin,
            request,
            at_least,
            allowance,
            cancellation,
        }));
    }

    /// The term is over, and its rounds with it.
    pub(super) fn give_up_confirmations(&mut self) {
        for (_, waiter) in std::mem::take(&mut self.reads.unconfirmed) {
            self.give_up(waiter);
        }
    }

    fn give_up(&mut self, waiter: Unconfirmed<T>) {
        match waiter {
            Unconfirmed::Read(call, _) | Unconfirmed::Verdict(call, ..) => self.route(call),
            Unconfirmed::Question(name, id, _) => {
                self.outputs.push(Output::Send(
                    name,
                    PeerMessage::ReadIndexResponse { id, position: None },
                ));
            }
        }
    }

    /// The leader has changed, or its answers may have been lost.
    pub(super) fn give_up_questions(&mut self) {
        let calls =
            std::mem::take(&mut self.reads.asked).into_values().flat_map(|(.., calls)| calls);
        calls.for_each(|call| self.route(call));
    }

    pub(super) fn tick_reads(&mut self) {
        let now = self.now;
        let overdue = |(_, waiter): &mut (Round, Unconfirmed<T>)| match waiter {
            Unconfirmed::Verdict(call, ..) => call.deadline <= now,
            Unconfirmed::Read(..) | Unconfirmed::Question(..) => false,
        };
        // Only a verdict can be held up for long. A round that fails ends the term.
        while let Some((_, waiter)) = self.reads.unconfirmed.pop_front_if(overdue) {
            self.give_up(waiter);
        }
        if self.reads.asked.values().any(|(asked, ..)| asked + ELECTION_TICKS <= now) {
            self.give_up_questions();
        }
        for (index, since, call) in std::mem::take(&mut self.reads.unapplied) {
            if call.deadline <= now {
                self.route(call);
            } else if since + APPLY_WAIT_TICKS_MAX <= now && !self.replica.is_leader() {
                self.forward(call);
            } else {
                self.reads.unapplied.push_back((index, since, call));
            }
        }
    }
}
