//! Takes what peers send to the router, and the news that a connection has come or gone.

use tidemark_kv::{Cancellation, Refusal};
use tidemark_log::Position;
use tidemark_mutant::mutant;
use tidemark_replica::{DiskId, Name, ReadBounds, Replica, Sample};

use super::{FORWARDS_EXPECTED_TICKS, Router};
use crate::call::{Answer, Call, Operation, Origin, Reply};
use crate::failure::Failure;
use crate::forwarding::FORWARDED_TICKS_MAX;
use crate::message::PeerMessage;
use crate::replies::Replies;
use crate::reply_memory::Reservation;
use crate::writes::{Batch, Forwarded};

impl Router {
    pub fn handle_message(&mut self, replica: &mut Replica, from: &Name, message: PeerMessage) {
        self.forwards.note_heard_from(from, self.now);
        match message {
            PeerMessage::Replica(message) => replica.handle_message(from, message),
            PeerMessage::Forward { id, to, term, operation, allowance } => {
                self.expects_forwards_until = self.now + FORWARDS_EXPECTED_TICKS;
                let deadline = self.now + FORWARDED_TICKS_MAX;
                if let Operation::Records(records) = operation {
                    let (sender, first_id) = (from.clone(), id);
                    let writes = Forwarded { sender, first_id, term, deadline, allowance, records };
                    if accepts_requests(replica, from, to) {
                        return self.route_forwarded(replica, writes);
                    }
                    return Batch::Forwarded(writes)
                        .into_calls()
                        .into_iter()
                        .for_each(|it| self.park(it));
                }
                let origin = Origin::Peer(from.clone(), id);
                let cancellation =
                    if allowance.costly { Cancellation::default() } else { Cancellation::NEVER };
                let call =
                    Call { origin, operation, deadline, allowance, cancellation, term: Some(term) };
                if !accepts_requests(replica, from, to) {
                    return self.park(call);
                }
                if allowance.costly {
                    self.costly_peer_calls.insert(from, id, call.cancellation.clone(), deadline);
                }
                self.route(replica, call);
            }
            PeerMessage::Ping(_) => unreachable!("the core keeps pings from the router"),
            PeerMessage::Unreadable { id } => {
                self.answer(Origin::Peer(from.clone(), id), Err(Refusal::Malformed.into()));
            }
            PeerMessage::StillWaiting { id } => {
                // Work that hangs on the disk is not worth waiting for.
                if replica.stall().is_none()
                    && self.costly_peer_calls.extend(from, id, self.now + FORWARDED_TICKS_MAX)
                {
                    self.outbox.send(from.clone(), PeerMessage::StillWorking { id });
                }
            }
            PeerMessage::StillWorking { id } => {
                self.forwards.note_still_working(from, id, self.now);
            }
            PeerMessage::Cancel { id } => {
                self.outbox.drop_reply(from, id);
                self.costly_peer_calls.cancel(from, id);
            }
            PeerMessage::Answer { id, answer, hash } => {
                if let Some(position) = self.take_answer(from, id, answer) {
                    self.learn_commit(replica, Sample { position, hash });
                }
            }
            PeerMessage::Written { replies, hash } => {
                self.take_written(replica, from, &replies, hash);
            }
            PeerMessage::Refused { refusals, committed } => {
                self.take_refusals(replica, from, &refusals, committed);
            }
            PeerMessage::EarlyAnswers { replies, once } => {
                self.hold_early_answers(from, replies, once);
            }
            PeerMessage::NotLeader { id } => match self.forwards.take_back(from, id) {
                Some(call) if replica.leader().is_some_and(|leader| leader.name != *from) => {
                    self.route(replica, call);
                }
                Some(call) => self.park(call),
                None => {}
            },
            PeerMessage::Fence { to, first, through } => {
                self.follow_term(replica);
                if replica.is_leader() && accepts_requests(replica, from, to) {
                    self.fences.insert(from, first..=through, replica.next_index() - 1);
                }
            }
            PeerMessage::Fenced { through, cutoff } => {
                if self.forwards.handle_fenced(from, through, cutoff.position) {
                    replica.handle_commit(cutoff);
                }
            }
            PeerMessage::Part { id, bytes } => {
                let response = self.forwards.add_part(from, id, bytes, self.now);
                self.outbox.send(from.clone(), response);
            }
            PeerMessage::NextPart { id } => self.outbox.send_next_part(from, id, self.now),
            PeerMessage::ReadIndexRequest { id, to, electorate } => {
                let is_accepted = accepts_requests(replica, from, to);
                let read_index =
                    is_accepted.then(|| replica.read_index_for(from, electorate)).flatten();
                self.outbox.send(from.clone(), PeerMessage::ReadIndexResponse { id, read_index });
            }
            PeerMessage::ReadIndexResponse { id, read_index } => {
                self.take_read_index(replica, from, id, read_index);
            }
        }
    }

    fn take_read_index(
        &mut self,
        replica: &mut Replica,
        from: &Name,
        id: u64,
        read_index: Option<ReadBounds>,
    ) {
        if let Some(bounds) = read_index
            && self.shown_by_peers.awaits(id)
            && replica.leader().is_some_and(|leader| leader.name == *from)
        {
            self.shown_by_peers.cover_refusals(bounds.committed.position.index);
            self.learn_commit(replica, bounds.committed);
        }
        if self.read_index_requests.note_response(from, id, read_index, self.now)
            && let Some(bounds) = read_index
        {
            self.learn_commit(replica, bounds.committed);
        }
    }

    /// Passes on the answer to a forwarded call. Returns the committed position that it shows, if any.
    pub(super) fn take_answer(&mut self, from: &Name, id: u64, answer: Answer) -> Option<Position> {
        let (origin, answer, committed) = self.forwards.finish(from, id, answer)?;
        self.shown_by_peers.note_answer(&answer);
        self.past_reads.note_answered_by(&origin, from);
        self.answer(origin, answer);
        committed
    }

    /// Most of these writes have been answered from their receipts, unless this node lags.
    fn take_written(
        &mut self,
        replica: &mut Replica,
        from: &Name,
        replies: &Replies,
        hash: Option<u64>,
    ) {
        for (id, reply) in replies.iter() {
            if self.forwards.is_open(id)
                && let reply = Reply::Encoded(reply.to_encoded(), Reservation::default())
                && let Some(position) = self.take_answer(from, id, Ok(reply))
                && position.index == replies.last()
            {
                self.learn_commit(replica, Sample { position, hash });
            }
        }
    }

    /// Passes on refusals, none of which shows a later state than that at `committed`.
    fn take_refusals(
        &mut self,
        replica: &mut Replica,
        from: &Name,
        refusals: &[(u64, u8)],
        committed: Sample,
    ) {
        let mut is_awaited = false;
        for &(id, reason) in refusals {
            if let Some((origin, answer, _)) =
                self.forwards.finish(from, id, Err(Failure::of_refusal(reason)))
            {
                self.answer(origin, answer);
                is_awaited = true;
            }
        }
        if is_awaited {
            self.shown_by_peers.note_refusals_within(committed.position.index);
            self.learn_commit(replica, committed);
        }
    }

    pub fn handle_connected(&mut self, replica: &mut Replica, peer: &Name) {
        self.connected.insert(peer.clone());
        self.route_parked(replica);
    }

    pub fn handle_disconnected(&mut self, replica: &mut Replica, peer: &Name) {
        self.connected.remove(peer);
        self.handle_messages_lost(replica, peer);
    }

    pub fn handle_messages_lost(&mut self, replica: &mut Replica, peer: &Name) {
        self.outbox.drop_replies_to(peer);
        let lost = self.forwards.note_lost(peer);
        self.end_forwards(replica, lost, "the connection to the leader broke");
        self.abandon_read_index_requests(replica);
    }
}

/// A forwarded call or a ReadIndex request is accepted only from a member, and only if it is meant
/// for this disk.
///
/// A forwarded call has passed no check of the client's certificate here. Without this rule, a
/// removed member could go on reading and writing the ledger, and could add itself again.
fn accepts_requests(replica: &Replica, from: &Name, to: DiskId) -> bool {
    mutant!(AcceptOutsidersRequests => return to == replica.identity().disk);
    to == replica.identity().disk && replica.is_member(from)
}
