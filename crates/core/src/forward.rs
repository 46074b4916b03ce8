//! On a follower: calls passed to the leader.
//!
//! Once a write has been sent, only the leader can say that it did not happen. Without its word
//! the client is told that the outcome is unknown, and the write is never sent again.

use std::collections::BTreeMap;

use bytes::Bytes;
use tidemark_replica::{DiskId, ELECTION_TICKS, Name};

use super::{Answer, Call, Core, Origin, Output, PeerMessage, Reply};
use crate::failure::Failure;

pub(super) struct Sent<T> {
    pub to: Name,
    /// The last tick at which that node was still the leader.
    led_at: u64,
    call: Call<T>,
    /// The parts of a large reply that have arrived.
    parts: Vec<Bytes>,
}

pub(super) struct Forwards<T> {
    /// It starts at random, so that an answer meant for an earlier process matches nothing.
    last_id: u64,
    sent: BTreeMap<u64, Sent<T>>,
    /// The tick of the last message from each name that calls have been passed to.
    heard_at: BTreeMap<Name, u64>,
}

impl<T> Forwards<T> {
    pub fn new(seed: u64) -> Self {
        let last_id = fastrand::Rng::with_seed(seed).u64(..u64::MAX / 2);
        Self { last_id, sent: BTreeMap::new(), heard_at: BTreeMap::new() }
    }

    pub fn note_message(&mut self, from: &Name, now: u64) {
        if let Some(heard_at) = self.heard_at.get_mut(from) {
            *heard_at = now;
        }
    }

    pub fn next_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }
}

impl<T> Core<T> {
    /// The leader, if it is another node and a message would reach it.
    pub(super) fn reachable_leader(&self) -> Option<(Name, DiskId)> {
        let leader = self.replica.leader().filter(|_| !self.replica.is_leader())?;
        self.links.contains(&leader.name).then(|| (leader.name.clone(), leader.disk))
    }

    pub(super) fn forward(&mut self, call: Call<T>) {
        let (Origin::Client(_), Some((name, to))) = (&call.origin, self.reachable_leader()) else {
            return self.put_off(call);
        };
        let (id, operation, allowance) =
            (self.forwards.next_id(), call.operation.clone(), call.allowance);
        self.outputs.push(Output::Send(
            name.clone(),
            PeerMessage::Forward { id, to, operation, allowance },
        ));
        self.forwards.heard_at.entry(name.clone()).or_insert(self.now);
        self.forwards.sent.insert(id, Sent { to: name, led_at: self.now, call, parts: Vec::new() });
    }

    /// Takes a part of a large reply, and asks for the next. Only one is ever on its way, so a lost
    /// part stops the reply and cannot leave a gap in it.
    pub(super) fn handle_part(&mut self, from: &Name, id: u64, bytes: Bytes) {
        let message = match self.forwards.sent.get_mut(&id).filter(|sent| sent.to == *from) {
            Some(sent) => {
                sent.parts.push(bytes);
                sent.call.deadline = sent.call.deadline.max(self.now + ELECTION_TICKS);
                PeerMessage::NextPart { id }
            }
            None => PeerMessage::Cancel { id },
        };
        self.outputs.push(Output::Send(from.clone(), message));
    }

    /// Takes the answer to a call, or `None` if it was sent back untouched.
    ///
    /// Only the node that was asked can answer, or another could acknowledge a write that never
    /// happened. It need not still be a member: a leader that removes itself has to say so.
    pub(super) fn handle_forward_ended(&mut self, from: &Name, id: u64, answer: Option<Answer>) {
        if self.forwards.sent.get(&id).is_none_or(|sent| sent.to != *from) {
            return;
        }
        let Some(Sent { to, call, mut parts, .. }) = self.forwards.sent.remove(&id) else { return };
        match answer {
            Some(Ok(Reply::Encoded(mut reply, reservation))) if !parts.is_empty() => {
                parts.append(&mut reply.body);
                reply.body = parts;
                self.answer(call.origin, Ok(Reply::Encoded(reply, reservation)));
            }
            Some(answer) => self.answer(call.origin, answer),
            None if self.replica.leader().is_some_and(|it| it.name != to) => self.route(call),
            None => self.put_off(call),
        }
    }

    pub(super) fn give_up_forwards(&mut self, why: &str, lost: impl Fn(&Sent<T>) -> bool) {
        let lost: Vec<_> = self.forwards.sent.extract_if(.., |_, sent| lost(sent)).collect();
        for (id, Sent { to, call, .. }) in lost {
            if call.allowance.costly {
                self.outputs.push(Output::Send(to, PeerMessage::Cancel { id }));
            }
            if call.operation.is_read() {
                self.route(call);
            } else {
                self.answer(call.origin, Err(Failure::OutcomeUnknown(why.to_owned())));
            }
        }
    }

    /// A leader that was replaced for its silence is not waited for. Under load, the writes that
    /// went to it fill the door, and would keep every new one from its successor.
    pub(super) fn give_up_on_silent_leaders(&mut self) {
        let Some(successor) = self.replica.leader() else { return };
        let silent: Vec<Name> = (self.forwards.heard_at)
            .extract_if(.., |name, at| *name != successor.name && *at + ELECTION_TICKS <= self.now)
            .map(|(name, _)| name)
            .collect();
        for name in silent {
            self.give_up_forwards("the leader fell silent", |sent| sent.to == name);
        }
    }

    /// A leader that was deposed but is alive soon learns what became of its entries, and says.
    pub(super) fn tick_forwards(&mut self) {
        self.give_up_on_silent_leaders();
        let now = self.now;
        if let Some(leader) = self.replica.leader() {
            for sent in self.forwards.sent.values_mut().filter(|sent| sent.to == leader.name) {
                sent.led_at = now;
            }
        }
        // An ordinary call is waited for, so that cancelling is no way round a connection's share.
        self.give_up_forwards("the call was cancelled", |sent| {
            sent.call.allowance.costly && sent.call.cancellation.is_cancelled()
        });
        self.give_up_forwards("the leader did not answer in time", |sent| {
            let patience = if sent.call.operation.is_read() { 1 } else { ELECTION_TICKS };
            sent.call.deadline <= now || sent.led_at + patience <= now
        });
    }
}
