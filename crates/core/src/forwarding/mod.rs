//! Calls that a follower has passed to the leader.
//!
//! The leader normally answers each. A read whose answer is lost is simply sent again. A write must
//! take effect exactly once, so the follower first finds out what became of it:
//!
//! 1. A forwarded write names a term and has an id. The leader proposes it only in that term, in an
//!    entry that begins with a [`Receipt`]: the id and the reply.
//! 2. The follower searches every committed entry for its own receipts, and answers from them.
//! 3. When the leader changes or a connection breaks, the follower sends the present leader a *fence*
//!    over the ids that are still open. That leader proposes none of them from then on, and answers
//!    with a *cutoff*: a committed position after which none of them can have an entry.
//! 4. A write that has no receipt up to the cutoff has not happened and never will. The follower
//!    sends it again, under a new id.
//!
//! All this state is in memory. If the follower restarts, its clients have lost their connections.
//!
//! A write is *traceable* while step 4 holds for it. One that is not, like a change of membership
//! or any write through a new disk, is never sent again. If no answer comes, its client is told that
//! the outcome is unknown.

mod costly;
mod inquiry;
mod outgoing;

use std::collections::BTreeMap;

use bytes::Bytes;
use tidemark_kv::{EncodedResponse, Receipt, kind, revision};
use tidemark_log::{Entry, Index, Position, Term};
use tidemark_mutant::mutant;
use tidemark_replica::{Change, ELECTION_TICKS, Name};

pub(crate) use self::costly::CostlyPeerCalls;
use self::inquiry::Inquiry;
pub(crate) use self::outgoing::{Envelope, Outgoing};
use crate::call::{Answer, CALL_TICKS_MAX, Call, Operation, Origin, Reply};
use crate::failure::Failure;
use crate::message::PeerMessage;
use crate::reply_memory::Reservation;

/// How long the leader keeps a forwarded call. This is less than its sender waits, so that the
/// sender learns what is certain.
pub(crate) const FORWARDED_TICKS_MAX: u64 = CALL_TICKS_MAX - 2 * ELECTION_TICKS;

/// How often the sender of a [costly] call says that it is still waiting.
const REMINDER_TICKS: u64 = 4 * ELECTION_TICKS;

/// Numbers the requests that this node sends to the leader. The numbers start at random, so that
/// an answer which was meant for an earlier process matches nothing, and neither does a receipt
/// or a fence of any other process.
pub(crate) struct RequestIds {
    first: u64,
    last: u64,
}

impl RequestIds {
    pub fn new(seed: u64) -> Self {
        let last = fastrand::Rng::with_seed(seed).u64(..u64::MAX / 2);
        Self { first: last + 1, last }
    }

    /// The first id of this process.
    pub fn first(&self) -> u64 {
        self.first
    }

    pub fn next(&mut self) -> u64 {
        self.last += 1;
        self.last
    }
}

/// On a follower: the forwarded calls that have not been answered, by id.
pub(crate) struct Forwards {
    /// They are boxed, because the map moves its neighbours whenever one comes or goes.
    sent: BTreeMap<u64, Box<Sent>>,
    /// The tick of the last message from each node that calls have been forwarded to.
    heard_at: BTreeMap<Name, u64>,
    /// The last committed index that has been searched for receipts, or skipped.
    searched: Index,
    inquiry: Inquiry,
}

struct Sent {
    to: Name,
    /// The last tick at which that node was still the leader. A referral is awaited until then.
    led_at: u64,
    call: Call,
    /// The parts of a large reply that have arrived.
    parts: Vec<Bytes>,
    trace: Trace,
    /// Whether the answer may have been lost, with a connection or with the node that owes it.
    may_be_lost: bool,
    /// The tick at which it was sent.
    since: u64,
}

/// What the log can tell of a forwarded call.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Trace {
    /// It is a write that was sent, or was still being worked on, at this tick. If it has an entry, that is of this term, and lies
    /// after this index and after all that has been searched.
    Traceable { sent_at: u64, term: Term, after: Index },
    /// It is the entry at this index, but the reply was too large for the receipt.
    Written(Index),
    /// The lack of a receipt proves nothing.
    Untraceable,
}

impl Sent {
    fn is_traceable(&self) -> bool {
        matches!(self.trace, Trace::Traceable { .. })
    }
}

impl Forwards {
    pub fn new() -> Self {
        Self {
            sent: BTreeMap::new(),
            heard_at: BTreeMap::new(),
            searched: Index(0),
            inquiry: Inquiry::default(),
        }
    }

    /// Takes a call that was sent to the leader. A write is traceable if it has a `start`: that leader's
    /// term, and the commit index here.
    pub fn insert(
        &mut self,
        id: u64,
        to: Name,
        call: Call,
        start: Option<(Term, Index)>,
        now: u64,
    ) {
        let trace = match start {
            Some((term, after)) if call.operation.is_kv() && !call.operation.is_read() => {
                Trace::Traceable { sent_at: now, term, after }
            }
            _ => Trace::Untraceable,
        };
        self.heard_at.entry(to.clone()).or_insert(now);
        self.sent.insert(
            id,
            Box::new(Sent {
                to,
                led_at: now,
                call,
                parts: Vec::new(),
                trace,
                may_be_lost: false,
                since: now,
            }),
        );
    }

    /// Takes a read that was sent to a member for its history. That member need not lead.
    pub fn insert_referral(&mut self, id: u64, to: Name, call: Call, now: u64) {
        let patience_ticks =
            if call.allowance.costly { CALL_TICKS_MAX / 2 } else { ELECTION_TICKS };
        let (led_at, parts, trace) = (now + patience_ticks, Vec::new(), Trace::Untraceable);
        self.sent.insert(
            id,
            Box::new(Sent { to, led_at, call, parts, trace, may_be_lost: false, since: now }),
        );
    }

    pub fn note_heard_from(&mut self, from: &Name, now: u64) {
        if let Some(heard_at) = self.heard_at.get_mut(from) {
            *heard_at = now;
        }
    }

    pub fn note_still_leading(&mut self, leader: &Name, now: u64) {
        for sent in self.sent.values_mut().filter(|sent| sent.to == *leader) {
            sent.led_at = sent.led_at.max(now);
        }
    }

    /// A removal whose recipient is no longer a member is awaited until its deadline, or until its connection breaks.
    ///
    /// A leader that removes itself stops leading at the commit, but answers only once a majority has saved the new
    /// membership. On slow disks that takes longer than any other former leader is awaited.
    pub fn await_removed_leaders(&mut self, is_member: impl Fn(&Name) -> bool, now: u64) {
        for sent in self.sent.values_mut() {
            let is_removal = matches!(sent.call.operation, Operation::Change(Change::Remove(_)));
            if is_removal && !is_member(&sent.to) {
                sent.led_at = now;
                self.heard_at.insert(sent.to.clone(), now);
            }
        }
    }

    /// The messages that are due, and that keep the work on costly calls going.
    pub fn reminders(&self, now: u64) -> impl Iterator<Item = (Name, PeerMessage)> {
        let is_due = move |sent: &Sent| {
            let waited = now - sent.since;
            sent.call.allowance.costly && waited > 0 && waited.is_multiple_of(REMINDER_TICKS)
        };
        let due = self.sent.iter().filter(move |(_, sent)| is_due(sent));
        due.map(|(&id, sent)| (sent.to.clone(), PeerMessage::StillWaiting { id }))
    }

    /// A call that its recipient is still working on has its whole time again, from the next reminder on.
    pub fn note_still_working(&mut self, from: &Name, id: u64, now: u64) {
        let Some(sent) = self.answerable_by(from, id) else { return };
        let next_reminder = now + REMINDER_TICKS;
        sent.call.deadline = next_reminder + CALL_TICKS_MAX;
        match &mut sent.trace {
            Trace::Traceable { sent_at, .. } => *sent_at = now,
            // Only a referral is awaited beyond the present.
            _ if sent.led_at > now => sent.led_at = next_reminder + REMINDER_TICKS,
            _ => {}
        }
    }

    /// Takes a part of a large reply, and returns the message to send back. Only one part is ever
    /// on its way, so a lost part stops the reply and cannot leave a gap in it.
    pub fn add_part(&mut self, from: &Name, id: u64, bytes: Bytes, now: u64) -> PeerMessage {
        let Some(sent) = self.answerable_by(from, id) else { return PeerMessage::Cancel { id } };
        sent.parts.push(bytes);
        // A node that is still sending its reply is waited for, whether or not it leads.
        sent.led_at = sent.led_at.max(now + ELECTION_TICKS);
        sent.call.deadline = sent.call.deadline.max(now + ELECTION_TICKS);
        PeerMessage::NextPart { id }
    }

    /// Takes the leader's answer, and returns the client's with any earlier parts joined to it.
    ///
    /// The answer to a write also shows a committed position, because the write was evaluated in the
    /// term that it named.
    pub fn finish(
        &mut self,
        from: &Name,
        id: u64,
        mut answer: Answer,
    ) -> Option<(Origin, Answer, Option<Position>)> {
        self.answerable_by(from, id)?;
        let Sent { call, mut parts, trace, .. } = *self.sent.remove(&id)?;
        if let Ok(Reply::Encoded(reply, _)) = &mut answer
            && !parts.is_empty()
        {
            parts.append(&mut reply.body);
            reply.body = parts;
        }
        let committed = match (trace, answer.as_ref().ok().and_then(Reply::revision)) {
            (Trace::Traceable { term, .. }, Some(index)) => Some(Position { term, index }),
            _ => None,
        };
        Some((call.origin, answer, committed))
    }

    /// Whether the call with this id has yet to be answered.
    pub fn is_open(&self, id: u64) -> bool {
        self.sent.contains_key(&id)
    }

    /// Returns a call that its recipient has sent back unwritten.
    pub fn take_back(&mut self, from: &Name, id: u64) -> Option<Call> {
        self.answerable_by(from, id)?;
        self.sent.remove(&id).map(|sent| sent.call)
    }

    /// Only the node that a call was sent to can answer it.
    ///
    /// Otherwise another node could acknowledge a write that never happened. The node need not
    /// still be a member, because a leader that removes itself has to report its success.
    fn answerable_by(&mut self, from: &Name, id: u64) -> Option<&mut Sent> {
        self.sent.get_mut(&id).map(Box::as_mut).filter(|sent| sent.to == *from)
    }

    /// Notes that the answers from this node may have been lost. Begins an inquiry into the writes
    /// that are traceable, and removes the other calls.
    pub fn note_lost(&mut self, name: &Name) -> Vec<LostForward> {
        for (id, sent) in self.sent.iter_mut().filter(|(_, sent)| sent.to == *name) {
            sent.may_be_lost = true;
            if sent.is_traceable() {
                self.inquiry.want(*id);
            }
        }
        self.take_if(|sent| sent.to == *name && !sent.is_traceable())
    }

    /// Begins an inquiry into the writes that were sent before `current` began, or so long ago that
    /// the leader must have let go of them.
    pub fn inquire_after_overdue(&mut self, current: Term, now: u64) {
        let is_overdue = |sent: &Sent| match sent.trace {
            Trace::Traceable { sent_at, term, .. } => {
                term < current || (sent_at + FORWARDED_TICKS_MAX < now && sent.parts.is_empty())
            }
            Trace::Written(_) | Trace::Untraceable => false,
        };
        if let Some((id, _)) = self.sent.iter().rfind(|(_, sent)| is_overdue(sent)) {
            self.inquiry.want(*id);
        }
    }

    pub fn needs_cutoff(&self) -> bool {
        self.inquiry.wanted().is_some()
    }

    /// Returns the last id of the fence to send to `leader`, if one is due.
    pub fn fence_due(&mut self, leader: &Name, now: u64) -> Option<u64> {
        self.inquiry.fence_due(leader, now)
    }

    /// Takes the answer to a fence, and returns whether it was awaited.
    pub fn handle_fenced(&mut self, from: &Name, through: u64, cutoff: Position) -> bool {
        let is_awaited = self.inquiry.awaits(from, through);
        if is_awaited {
            self.set_cutoff(cutoff);
        }
        is_awaited
    }

    pub fn set_cutoff(&mut self, cutoff: Position) {
        self.inquiry.conclude(cutoff);
    }

    /// Searches the entries that are newly committed up to `through`, and returns the writes that
    /// their receipts answer. `entries` is the end of that range, and may lack its beginning.
    pub fn search(&mut self, through: Index, entries: &[Entry]) -> Vec<(Origin, Reply)> {
        let before_entries = entries.first().map_or(through, |entry| entry.index - 1);
        assert!(entries.last().is_none_or(|entry| entry.index == through));
        if before_entries > self.searched {
            self.note_skipped(before_entries);
        }
        self.searched = through;
        if self.sent.is_empty() {
            return Vec::new();
        }
        let answered = entries.iter().filter_map(|entry| self.take_receipt(entry)).collect();
        if let Some(void) = entries.iter().rfind(|entry| entry.kind == kind::VOID) {
            self.note_void_entry(void.term);
        }
        answered
    }

    /// Returns the answer to the write that this entry came from, if it is one of ours.
    ///
    /// A receipt without a reply still shows that the write has happened. The client must then wait
    /// for the leader's answer, because sending the write again would apply it twice.
    fn take_receipt(&mut self, entry: &Entry) -> Option<(Origin, Reply)> {
        let id = Receipt::id_in(entry)?;
        let sent = self.sent.get_mut(&id)?;
        let Some(body) = Receipt::of(entry).and_then(|receipt| receipt.reply) else {
            mutant!(ResendDespiteReceipt => return None);
            sent.trace = Trace::Written(entry.index);
            return None;
        };
        let reply = EncodedResponse { revision: revision(entry.index), body: vec![body] };
        Some((self.sent.remove(&id)?.call.origin, Reply::Encoded(reply, Reservation::default())))
    }

    /// A write is not traceable past entries that this node has not seen.
    ///
    /// A sale commits at index 10, and this node catches up from a checkpoint at index 20. It finds
    /// no receipt in the entries that follow, and would send the sale again.
    fn note_skipped(&mut self, through: Index) {
        mutant!(ResendPastSkippedEntries => return);
        self.stop_tracing_if(|_, after| after < through);
    }

    /// A write is not traceable past the void entries of a later term.
    ///
    /// In relaxed mode a sale commits and is seen by other clients, and a power cut then takes it.
    /// If it were sent again, those clients would see it happen a second time.
    fn note_void_entry(&mut self, void_term: Term) {
        mutant!(ResendPastVoidEntries => return);
        self.stop_tracing_if(|term, _| term < void_term);
    }

    /// This node takes no entries for now, so its writes should not wait for receipts.
    pub fn stop_tracing(&mut self) {
        self.stop_tracing_if(|_, _| true);
    }

    fn stop_tracing_if(&mut self, is_affected: impl Fn(Term, Index) -> bool) {
        for sent in self.sent.values_mut() {
            if matches!(sent.trace, Trace::Traceable { term, after, .. } if is_affected(term, after))
            {
                sent.trace = Trace::Untraceable;
            }
        }
    }

    /// Removes the writes that have no receipt up to their cutoff. They may be routed again.
    pub fn take_unwritten(&mut self) -> Vec<LostForward> {
        let Some(cutoff) = self.inquiry.take_reached(self.searched) else { return Vec::new() };
        let is_covered = |_: &u64, sent: &mut Box<Sent>| matches!(sent.trace, Trace::Traceable { term, .. } if term <= cutoff.position.term);
        self.sent.extract_if(..=cutoff.through, is_covered).map(LostForward::new).collect()
    }

    /// Returns the former leaders that have been silent for an election timeout.
    ///
    /// Their answers are not waited for. Under load the calls fill this node's limit on open calls,
    /// and would keep every new one from reaching the new leader.
    pub fn take_silent_former_leaders(&mut self, leader: &Name, now: u64) -> Vec<Name> {
        let is_silent = |name: &Name, at: &mut u64| name != leader && *at + ELECTION_TICKS <= now;
        self.heard_at.extract_if(.., is_silent).map(|(name, _)| name).collect()
    }

    /// Removes the costly calls that nobody waits for. An ordinary call stays until it is answered,
    /// so that a client cannot exceed its connection's share by cancelling calls.
    pub fn take_cancelled(&mut self) -> Vec<LostForward> {
        self.take_if(|sent| sent.call.allowance.costly && sent.call.cancellation.is_cancelled())
    }

    /// Removes the calls that have expired, and the untraceable ones whose answer may be lost or whose
    /// recipient has ceased to lead. A write waits an election timeout longer than a read, because a
    /// deposed leader that is alive soon learns what became of its entries, and says so.
    pub fn take_overdue(&mut self, now: u64) -> Vec<LostForward> {
        self.take_if(|sent| {
            let grace_ticks = if sent.call.operation.is_read() { 1 } else { ELECTION_TICKS };
            let is_hopeless = sent.may_be_lost || sent.led_at + grace_ticks <= now;
            sent.call.is_expired(now) || (is_hopeless && !sent.is_traceable())
        })
    }

    fn take_if(&mut self, is_lost: impl Fn(&Sent) -> bool) -> Vec<LostForward> {
        self.sent.extract_if(.., |_, sent| is_lost(sent)).map(LostForward::new).collect()
    }
}

/// A forwarded call whose answer is no longer expected.
pub(crate) struct LostForward {
    id: u64,
    to: Name,
    call: Call,
    trace: Trace,
}

impl LostForward {
    fn new((id, sent): (u64, Box<Sent>)) -> Self {
        let Sent { to, call, trace, .. } = *sent;
        Self { id, to, call, trace }
    }

    pub fn into_call(self) -> Call {
        self.call
    }

    /// The message that stops the recipient's work on it, if that work is costly.
    pub fn cancel_message(&self) -> Option<(Name, PeerMessage)> {
        self.call.allowance.costly.then(|| (self.to.clone(), PeerMessage::Cancel { id: self.id }))
    }

    /// Returns the call, with the failure that ends it unless it may be routed again.
    ///
    /// Only a read may. A write may have committed although its answer was lost, and sending it
    /// again would apply it twice.
    pub fn retry_or_fail(self, why: &str) -> (Call, Option<Failure>) {
        mutant!(ResendUntraceableWrite => return (self.call, None));
        let may_have_written = !self.call.operation.is_read();
        let why = match self.trace {
            Trace::Written(index) => format!("the reply to the write at revision {index} was lost"),
            Trace::Traceable { .. } | Trace::Untraceable => why.to_owned(),
        };
        (self.call, may_have_written.then_some(Failure::OutcomeUnknown(why)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{DEADLINE, at, clients, costly_write, read, write};

    /// The calls are forwarded to `n1` at tick 0 in term 1, under the ids 1, 2 and so on.
    fn forwarded<const N: usize>(calls: [Call; N]) -> Forwards {
        let mut forwards = Forwards::new();
        for (id, call) in (1..).zip(calls) {
            forwards.insert(id, "n1".into(), call, Some((Term(1), Index(0))), 0);
        }
        forwards
    }

    fn clients_of(lost: Vec<LostForward>) -> Vec<usize> {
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
    fn a_leader_that_has_removed_itself_is_awaited_until_the_deadline() {
        let operation = Operation::Change(Change::Remove(tidemark_replica::DiskId(1)));
        let mut forwards = forwarded([Call { operation, ..write(1) }, read(2)]);
        let mut ended = Vec::new();
        for now in 1..=DEADLINE {
            forwards.await_removed_leaders(|_| false, now);
            assert!(forwards.take_silent_former_leaders(&"n2".into(), now).is_empty());
            ended.extend(clients_of(forwards.take_overdue(now)).into_iter().map(|it| (it, now)));
        }
        assert_eq!(ended, [(2, 1), (1, DEADLINE)]);
    }

    #[test]
    fn a_reply_is_waited_for_while_its_parts_arrive() {
        let mut forwards = forwarded([read(1)]);
        forwards.add_part(&"n1".into(), 1, Bytes::new(), 1);
        assert!(forwards.take_overdue(ELECTION_TICKS).is_empty());
        assert_eq!(clients_of(forwards.take_overdue(ELECTION_TICKS + 2)), [1]);
    }

    #[test]
    fn a_lost_read_is_retried_but_a_lost_untraceable_write_has_an_unknown_outcome() {
        let mut forwards = forwarded([read(1), write(2)]);
        forwards.stop_tracing();
        let lost = forwards.note_lost(&"n1".into());
        let failures: Vec<_> = lost.into_iter().map(|it| it.retry_or_fail("lost").1).collect();
        assert_eq!(failures, [None, Some(Failure::OutcomeUnknown("lost".to_owned()))]);
    }

    /// An entry of term 1 with the receipt for this id.
    fn written(index: u64, id: u64, reply: Option<&'static str>) -> Entry {
        let payload = Receipt { id, reply: reply.map(Bytes::from) }.followed_by(&[]);
        Entry { index: Index(index), term: Term(1), kind: kind::EFFECTS, payload }
    }

    /// Loses the leader, searches these entries, and takes the last of them as the cutoff.
    /// Returns how many writes were answered, and the clients of those that may be sent again.
    fn inquire(forwards: &mut Forwards, entries: &[Entry]) -> (usize, Vec<usize>) {
        assert!(forwards.note_lost(&"n1".into()).is_empty());
        let last = entries.last().unwrap().index;
        forwards.set_cutoff(at(2, last.0));
        assert!(forwards.take_unwritten().is_empty());
        (forwards.search(last, entries).len(), clients_of(forwards.take_unwritten()))
    }

    #[test]
    fn a_lost_write_is_answered_from_its_receipt_or_sent_again() {
        let mut forwards = forwarded([write(1), write(2), write(3)]);
        let entries = [written(1, 1, Some("")), written(2, 99, Some("")), written(3, 3, None)];
        assert_eq!(inquire(&mut forwards, &entries), (1, vec![2]));
        let (_, failure) = forwards.take_overdue(0).remove(0).retry_or_fail("lost");
        assert!(failure.unwrap().to_string().contains("the write at revision 3"));
    }

    #[test]
    fn no_write_is_sent_again_past_skipped_or_void_entries() {
        let void = Entry { term: Term(2), kind: kind::VOID, ..written(1, 99, None) };
        for entry in [written(2, 99, None), void] {
            let mut forwards = forwarded([write(1)]);
            assert_eq!(inquire(&mut forwards, &[entry]), (0, vec![]));
            assert_eq!(clients_of(forwards.take_overdue(0)), [1]);
        }
    }

    /// The leader of term 3 may still propose it, whatever a deposed leader of term 2 says.
    #[test]
    fn a_cutoff_does_not_cover_a_write_of_a_later_term() {
        let mut forwards = forwarded([write(1)]);
        forwards.insert(2, "n1".into(), write(2), Some((Term(3), Index(0))), 0);
        assert_eq!(inquire(&mut forwards, &[written(1, 99, None)]), (0, vec![1]));
    }

    #[test]
    fn only_the_node_that_was_fenced_can_name_the_cutoff() {
        let (mut forwards, leader) = (forwarded([write(1)]), Name::from("n1"));
        forwards.note_lost(&leader);
        assert_eq!(forwards.fence_due(&leader, 0), Some(1));
        assert!(!forwards.handle_fenced(&"n2".into(), 1, at(1, 0)));
        assert!(forwards.take_unwritten().is_empty());
        assert!(forwards.handle_fenced(&leader, 1, at(1, 0)));
    }

    #[test]
    fn a_call_does_not_expire_while_the_parts_of_its_reply_arrive() {
        let (mut forwards, leader) = (forwarded([write(1)]), Name::from("n1"));
        forwards.add_part(&leader, 1, "a".into(), DEADLINE - 1);
        assert!(forwards.take_overdue(DEADLINE).is_empty());
        assert_eq!(clients_of(forwards.take_overdue(DEADLINE + ELECTION_TICKS)), [1]);
    }

    #[test]
    fn a_deposed_leader_has_an_election_timeout_to_answer_an_untraceable_write() {
        let mut forwards = forwarded([read(1), write(2)]);
        forwards.stop_tracing();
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
        let Some((_, Ok(Reply::Encoded(reply, _)), _)) = answer else { panic!("{answer:?}") };
        assert_eq!(reply.body.concat(), b"abc");
    }
}
