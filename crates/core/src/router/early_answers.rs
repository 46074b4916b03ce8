//! Gives a write that changed nothing, such as a lost claim, the same three hops as one that has an entry.
//!
//! The leader sends such an answer along with the next entry that it proposes. The follower holds it until
//! that entry has committed, which it can count for itself. The leader still answers as usual once it has
//! confirmed the answer, so an early one may be dropped at any time.

use std::collections::VecDeque;

use tidemark_kv::EncodedResponse;
use tidemark_log::{Index, Position};
use tidemark_mutant::mutant;
use tidemark_replica::{Name, Replica, Sample};

use super::Router;
use crate::call::{Answer, Call, Origin, Reply};
use crate::message::PeerMessage;
use crate::reply_memory::SMALL_REPLY_BYTES_MAX;

#[derive(Default)]
pub(super) struct EarlyAnswers {
    /// On the leader: each waits for its term to get an entry at that index.
    unsent: VecDeque<(Position, Early)>,
    /// On a follower: each waits for that entry to commit.
    held: VecDeque<(Sample, Early)>,
}

struct Early {
    peer: Name,
    id: u64,
    reply: EncodedResponse,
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
    /// Takes the answer to a write that has just been evaluated, and has changed nothing.
    ///
    /// A large one is not sent early. Its second copy would wait among the appends, where no reservation counts it.
    pub(super) fn answer_early(&mut self, replica: &Replica, call: &Call, answer: &Answer) {
        let (Origin::Peer(peer, id), true) = (&call.origin, self.should_followers_count()) else {
            return;
        };
        let reply = match answer {
            Ok(Reply::Encoded(it, _)) if it.body_len() <= SMALL_REPLY_BYTES_MAX => it.clone(),
            _ => return,
        };
        let next = Position { term: replica.term(), index: replica.next_index() };
        let early = Early { peer: peer.clone(), id: *id, reply, since: self.now };
        self.early_answers.unsent.push_back((next, early));
    }

    pub(super) fn hold_early_answer(
        &mut self,
        from: &Name,
        id: u64,
        reply: EncodedResponse,
        once: Sample,
    ) {
        if self.forwards.is_open(id) {
            let early = Early { peer: from.clone(), id, reply, since: self.now };
            self.early_answers.held.push_back((once, early));
        }
    }

    pub(super) fn poll_early_answers(&mut self, replica: &Replica) {
        while let Some(&(position, _)) = self.early_answers.unsent.front()
            && let Some(hash) = replica.hash_at(position.index)
            && let Some((_, Early { peer, id, reply, .. })) = self.early_answers.unsent.pop_front()
        {
            let once = Sample { position, hash: Some(hash) };
            self.outbox.send(peer, PeerMessage::EarlyAnswer { id, reply, once });
        }
        let committed = replica.committed().index;
        while let Some((once, Early { peer, id, reply, .. })) =
            self.early_answers.held.pop_front_if(|(once, _)| is_due(*once, committed))
        {
            if is_confirmed(replica, once) {
                self.take_answer(&peer, id, Ok(reply.into()));
            }
        }
    }
}

fn is_due(once: Sample, committed: Index) -> bool {
    mutant!(ReleaseEarlyAnswer => return true);
    once.position.index <= committed
}

/// An early answer is true once the very entry that its leader proposed next has committed. All that the
/// answer saw has then committed, and a quorum was in that term after the call had begun.
///
/// A proposes a sale, refuses a second claim on the slot, and is deposed. The sale is lost. No order of
/// writes would explain the refusal.
fn is_confirmed(replica: &Replica, once: Sample) -> bool {
    mutant!(ReleaseEarlyAnswer => return true);
    replica.has_committed(once) && replica.may_answer()
}
