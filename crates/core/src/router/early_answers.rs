//! Gives a write that changed nothing, such as a lost claim, the same three hops as one that has an entry.
//!
//! The leader sends such answers along with an entry that it proposes afterwards, in the same batch or the next. The follower holds it until
//! that entry has committed, which it can count for itself. The leader still answers as usual once it has
//! confirmed the answer, so an early one may be dropped at any time.

use std::collections::VecDeque;

use tidemark_log::{Index, Position};
use tidemark_mutant::mutant;
use tidemark_replica::{ClusterVersion, Name, Replica, Sample};

use super::Router;
use crate::call::Origin;
use crate::message::PeerMessage;
use crate::replies::Replies;
use crate::writes::{Batch, Unchanged};

#[derive(Default)]
pub(super) struct EarlyAnswers {
    /// On the leader: each waits for its term to get an entry at that index.
    unsent: VecDeque<(Position, Early)>,
    /// On a follower: each waits for that entry to commit.
    held: VecDeque<(Sample, Early)>,
}

struct Early {
    peer: Name,
    replies: Replies,
    /// The tick at which it began to wait.
    since: u64,
}

impl EarlyAnswers {
    /// By now the usual answer has come, or will come no later than the commit.
    pub fn drop_old(&mut self, now: u64) {
        let is_old = |early: &Early| early.since + 1 < now;
        while self.unsent.pop_front_if(|(_, early)| is_old(early)).is_some() {}
        while self.held.pop_front_if(|(_, early)| is_old(early)).is_some() {}
    }
}

impl Router {
    /// Takes the answers to writes that have just been evaluated, and have changed nothing.
    ///
    /// Only short replies are sent early. The second copy of a long one would wait among the appends, where no reservation
    /// counts it.
    pub(super) fn answer_early(&mut self, replica: &Replica, writes: &Unchanged, first_new: Index) {
        let Some(replies) = writes.replies.as_ref().filter(|_| self.should_followers_count())
        else {
            return;
        };
        let once =
            Position { term: replica.term(), index: confirming_entry(writes.saw, first_new) };
        let mut send = |peer, replies| {
            self.early_answers.unsent.push_back((once, Early { peer, replies, since: self.now }));
        };
        match &*writes.writes.batch {
            Batch::Forwarded(it)
                if replica.identity().membership.version >= ClusterVersion::THIRD =>
            {
                send(it.sender.clone(), replies.clone());
            }
            batch => {
                for (id, reply) in replies.iter() {
                    if let Origin::Peer(peer, id) = batch.origin(batch.number_of(id)) {
                        send(peer, Replies::of_one(id, reply));
                    }
                }
            }
        }
    }

    pub(super) fn hold_early_answers(&mut self, from: &Name, replies: Replies, once: Sample) {
        if replies.iter().any(|(id, _)| self.forwards.is_open(id)) {
            let early = Early { peer: from.clone(), replies, since: self.now };
            self.early_answers.held.push_back((once, early));
        }
    }

    pub(super) fn poll_early_answers(&mut self, replica: &Replica) {
        while let Some(&(position, _)) = self.early_answers.unsent.front()
            && let Some(hash) = replica.hash_at(position.index)
            && let Some((_, Early { peer, replies, .. })) = self.early_answers.unsent.pop_front()
        {
            let once = Sample { position, hash: Some(hash) };
            self.outbox.send(peer, PeerMessage::EarlyAnswers { replies, once });
        }
        let committed = replica.committed().index;
        while let Some((once, Early { peer, replies, .. })) =
            self.early_answers.held.pop_front_if(|(once, _)| is_due(*once, committed))
        {
            if is_confirmed(replica, once) {
                for (id, reply) in replies.iter() {
                    self.take_answer(&peer, id, Ok(reply.to_encoded().into()));
                }
            }
        }
    }
}

/// The entry that an early answer waits for is no earlier than what it `saw`, and was proposed after its call had arrived.
///
/// A has committed the sale of a slot, and is cut off with B. The others elect C, which frees the slot. If A's word that the
/// slot is taken waited only for the sale, B would pass it on at once.
fn confirming_entry(saw: Index, first_new: Index) -> Index {
    mutant!(AnswerEarlyWithoutNewEntry => return saw);
    saw.max(first_new)
}

fn is_due(once: Sample, committed: Index) -> bool {
    mutant!(ReleaseEarlyAnswer => return true);
    once.position.index <= committed
}

/// An early answer is true once the very entry that its leader has named has committed. All that the
/// answer saw has then committed, and a quorum was in that term after the call had begun.
///
/// A proposes a sale, refuses a second claim on the slot, and is deposed. The sale is lost. No order of
/// writes would explain the refusal.
fn is_confirmed(replica: &Replica, once: Sample) -> bool {
    mutant!(ReleaseEarlyAnswer => return true);
    replica.has_committed(once) && replica.may_answer()
}
