//! Calls that a follower has passed to the leader.
//!
//! Once a write has been sent, only the node that it was sent to can say that it did not happen.
//! Without that node's word the client is told that the outcome is unknown, and the write is never
//! sent again.

use std::collections::BTreeMap;

use bytes::Bytes;
use tidemark_kv::Cancellation;
use tidemark_replica::{ELECTION_TICKS, Name};

use crate::call::{Answer, Call, Origin, Reply};
use crate::failure::Failure;
use crate::message::PeerMessage;

/// Numbers the requests that this node sends to the leader. The numbers start at random, so that
/// an answer which was meant for an earlier process matches nothing.
pub(crate) struct RequestIds {
    last: u64,
}

impl RequestIds {
    pub fn new(seed: u64) -> Self {
        Self { last: fastrand::Rng::with_seed(seed).u64(..u64::MAX / 2) }
    }

    pub fn next(&mut self) -> u64 {
        self.last += 1;
        self.last
    }
}

/// On a follower: the forwarded calls that have not been answered, by id.
pub(crate) struct Forwards<T> {
    sent: BTreeMap<u64, Sent<T>>,
    /// The tick of the last message from each node that calls have been forwarded to.
    heard_at: BTreeMap<Name, u64>,
}

struct Sent<T> {
    to: Name,
    /// The last tick at which that node was still the leader.
    led_at: u64,
    call: Call<T>,
    /// The parts of a large reply that have arrived.
    parts: Vec<Bytes>,
}

impl<T> Forwards<T> {
    pub fn new() -> Self {
        Self { sent: BTreeMap::new(), heard_at: BTreeMap::new() }
    }

    pub fn insert(&mut self, id: u64, to: Name, call: Call<T>, now: u64) {
        self.heard_at.entry(to.clone()).or_insert(now);
        self.sent.insert(id, Sent { to, led_at: now, call, parts: Vec::new() });
    }

    pub fn note_heard_from(&mut self, from: &Name, now: u64) {
        if let Some(heard_at) = self.heard_at.get_mut(from) {
            *heard_at = now;
        }
    }

    pub fn note_still_leading(&mut self, leader: &Name, now: u64) {
        for sent in self.sent.values_mut().filter(|sent| sent.to == *leader) {
            sent.led_at = now;
        }
    }

    /// Takes a part of a large reply, and returns the message to send back. Only one part is ever
    /// on its way, so a lost part stops the reply and cannot leave a gap in it.
    pub fn add_part(&mut self, from: &Name, id: u64, bytes: Bytes, now: u64) -> PeerMessage {
        let Some(sent) = self.answerable_by(from, id) else { return PeerMessage::Cancel { id } };
        sent.parts.push(bytes);
        sent.call.deadline = sent.call.deadline.max(now + ELECTION_TICKS);
        PeerMessage::NextPart { id }
    }

    /// Takes the leader's answer, and returns the client's with any earlier parts joined to it.
    pub fn finish(
        &mut self,
        from: &Name,
        id: u64,
        mut answer: Answer,
    ) -> Option<(Origin<T>, Answer)> {
        self.answerable_by(from, id)?;
        let Sent { call, mut parts, .. } = self.sent.remove(&id)?;
        if let Ok(Reply::Encoded(reply, _)) = &mut answer
            && !parts.is_empty()
        {
            parts.append(&mut reply.body);
            reply.body = parts;
        }
        Some((call.origin, answer))
    }

    /// Returns a call that its recipient has sent back unwritten.
    pub fn take_back(&mut self, from: &Name, id: u64) -> Option<Call<T>> {
        self.answerable_by(from, id)?;
        self.sent.remove(&id).map(|sent| sent.call)
    }

    /// Only the node that a call was sent to can answer it.
    ///
    /// Otherwise another node could acknowledge a write that never happened. The node need not
    /// still be a member, because a leader that removes itself has to report its success.
    fn answerable_by(&mut self, from: &Name, id: u64) -> Option<&mut Sent<T>> {
        self.sent.get_mut(&id).filter(|sent| sent.to == *from)
    }

    pub fn take_sent_to(&mut self, name: &Name) -> Vec<LostForward<T>> {
        self.take_if(|sent| sent.to == *name)
    }

    /// Returns the former leaders that have been silent for an election timeout.
    ///
    /// Their calls are not waited for. Under load those calls fill this node's limit on open calls,
    /// and would keep every new one from reaching the new leader.
    pub fn take_silent_former_leaders(&mut self, leader: &Name, now: u64) -> Vec<Name> {
        let is_silent = |name: &Name, at: &mut u64| name != leader && *at + ELECTION_TICKS <= now;
        self.heard_at.extract_if(.., is_silent).map(|(name, _)| name).collect()
    }

    /// Removes the costly calls that nobody waits for. An ordinary call stays until it is answered,
    /// so that a client cannot exceed its connection's share by cancelling calls.
    pub fn take_cancelled(&mut self) -> Vec<LostForward<T>> {
        self.take_if(|sent| sent.call.allowance.costly && sent.call.cancellation.is_cancelled())
    }

    /// Removes the calls that have expired, or whose recipient has ceased to lead. A write waits an
    /// election timeout longer than a read, because a deposed leader that is alive soon learns what
    /// became of its entries, and says so.
    pub fn take_overdue(&mut self, now: u64) -> Vec<LostForward<T>> {
        self.take_if(|sent| {
            let grace_ticks = if sent.call.operation.is_read() { 1 } else { ELECTION_TICKS };
            sent.call.is_expired(now) || sent.led_at + grace_ticks <= now
        })
    }

    fn take_if(&mut self, is_lost: impl Fn(&Sent<T>) -> bool) -> Vec<LostForward<T>> {
        let lost = self.sent.extract_if(.., |_, sent| is_lost(sent));
        lost.map(|(id, Sent { to, call, .. })| LostForward { id, to, call }).collect()
    }
}

/// A forwarded call whose answer is no longer expected.
pub(crate) struct LostForward<T> {
    id: u64,
    to: Name,
    call: Call<T>,
}

impl<T> LostForward<T> {
    /// The message that stops the recipient's work on it, if that work is costly.
    pub fn cancel_message(&self) -> Option<(Name, PeerMessage)> {
        self.call.allowance.costly.then(|| (self.to.clone(), PeerMessage::Cancel { id: self.id }))
    }

    /// Returns the call, with the failure that ends it unless it may be routed again.
    ///
    /// Only a read may. A write may have committed although its answer was lost, and sending it
    /// again would apply it twice.
    pub fn retry_or_fail(self, why: &str) -> (Call<T>, Option<Failure>) {
        let may_have_written = !self.call.operation.is_read();
        (self.call, may_have_written.then(|| Failure::OutcomeUnknown(why.to_owned())))
    }
}

/// On the leader: the means to stop the costly calls that followers have forwarded.
#[derive(Default)]
pub(crate) struct CostlyPeerCalls {
    /// Each call's cancellation and deadline, by its sender and id.
    calls: BTreeMap<(Name, u64), (Cancellation, u64)>,
}

impl CostlyPeerCalls {
    pub fn insert(&mut self, from: &Name, id: u64, cancellation: Cancellation, deadline: u64) {
        self.calls.insert((from.clone(), id), (cancellation, deadline));
    }

    pub fn cancel(&mut self, from: &Name, id: u64) {
        if let Some((cancellation, _)) = self.calls.remove(&(from.clone(), id)) {
            cancellation.cancel();
        }
    }

    /// Work for another node ends at its deadline, even if that node can no longer cancel it.
    pub fn cancel_expired(&mut self, now: u64) {
        for (_, (cancellation, _)) in self.calls.extract_if(.., |_, (_, at)| *at <= now) {
            cancellation.cancel();
        }
    }
}

#[cfg(test)]
mod tests {
    use tidemark_kv::EncodedResponse;

    use super::*;
    use crate::Reservation;
    use crate::testing::{clients, costly_write, read, write};

    /// The calls are forwarded to `n1` at tick 0, under the ids 1, 2 and so on.
    fn forwarded<const N: usize>(calls: [Call<u32>; N]) -> Forwards<u32> {
        let mut forwards = Forwards::new();
        for (id, call) in (1..).zip(calls) {
            forwards.insert(id, "n1".into(), call, 0);
        }
        forwards
    }

    fn clients_of(lost: Vec<LostForward<u32>>) -> Vec<u32> {
        clients(lost.into_iter().map(|forward| forward.call))
    }

    #[test]
    fn only_the_recipient_can_answer_a_call_and_only_once() {
        let mut forwards = forwarded([write(1)]);
        assert!(forwards.finish(&"n2".into(), 1, Err(Failure::Overloaded)).is_none());
        assert!(forwards.take_back(&"n2".into(), 1).is_none());
        let response = forwards.add_part(&"n2".into(), 1, Bytes::new(), 0);
        assert!(matches!(response, PeerMessage::Cancel { id: 1 }));
        assert!(forwards.finish(&"n1".into(), 1, Err(Failure::Overloaded)).is_some());
        assert!(forwards.take_back(&"n1".into(), 1).is_none());
    }

    #[test]
    fn a_lost_read_is_retried_but_a_lost_write_has_an_unknown_outcome() {
        let lost = forwarded([read(1), write(2)]).take_sent_to(&"n1".into());
        let failures: Vec<_> = lost.into_iter().map(|it| it.retry_or_fail("lost").1).collect();
        assert_eq!(failures, [None, Some(Failure::OutcomeUnknown("lost".to_owned()))]);
    }

    #[test]
    fn a_deposed_leader_has_an_election_timeout_to_answer_a_write() {
        let mut forwards = forwarded([read(1), write(2)]);
        forwards.note_still_leading(&"n1".into(), 5);
        assert!(forwards.take_overdue(5).is_empty());
        assert_eq!(clients_of(forwards.take_overdue(4 + ELECTION_TICKS)), [1]);
        assert_eq!(clients_of(forwards.take_overdue(5 + ELECTION_TICKS)), [2]);
    }

    #[test]
    fn a_silent_leader_is_given_up_only_once_it_has_been_replaced() {
        let (mut forwards, now) = (forwarded([write(1)]), 3 + ELECTION_TICKS);
        forwards.note_heard_from(&"n1".into(), 3);
        assert!(forwards.take_silent_former_leaders(&"n2".into(), now - 1).is_empty());
        assert!(forwards.take_silent_former_leaders(&"n1".into(), now).is_empty());
        assert_eq!(forwards.take_silent_former_leaders(&"n2".into(), now), [Name::from("n1")]);
    }

    #[test]
    fn cancelling_ends_only_a_costly_call() {
        let calls = [write(1), costly_write(2)];
        for call in &calls {
            call.cancellation.cancel();
        }
        assert_eq!(clients_of(forwarded(calls).take_cancelled()), [2]);
    }

    #[test]
    fn the_parts_of_a_reply_are_joined_in_order() {
        let (mut forwards, leader) = (forwarded([read(1)]), Name::from("n1"));
        forwards.add_part(&leader, 1, "a".into(), 0);
        forwards.add_part(&leader, 1, "b".into(), 0);
        let last = EncodedResponse { revision: 9, body: vec!["c".into()] };
        let answer = forwards.finish(&leader, 1, Ok(Reply::Encoded(last, Reservation::default())));
        let Some((_, Ok(Reply::Encoded(reply, _)))) = answer else { panic!("{answer:?}") };
        assert_eq!(reply.body.concat(), b"abc");
    }

    #[test]
    fn costly_work_for_a_peer_stops_at_its_deadline() {
        let (mut calls, cancellation) = (CostlyPeerCalls::default(), Cancellation::default());
        calls.insert(&"n1".into(), 1, cancellation.clone(), 10);
        calls.cancel(&"n2".into(), 1);
        calls.cancel_expired(9);
        assert!(!cancellation.is_cancelled());
        calls.cancel_expired(10);
        assert!(cancellation.is_cancelled());
    }
}
