//! How an [unconfirmed](crate::unconfirmed) sole voter asks its *heirs*, who may have become voters since, whether it
//! has forgotten anything. The question is a request for a pre-vote.

use raft::Raft;
use raft::eraftpb::Message;
use tidemark_log_member::moves;

use crate::members::Members;
use crate::{Store, tally};

/// The context of that request. Its `reject_hint` is the last term whose entries prove nothing.
pub(crate) const QUESTION: &[u8] = b"tidemark: to an heir";

/// A sole voter sends only what it has synced, so an heir has no entry of its own that it lacks.
///
/// But A leads B, and makes itself a learner. It may keep entries that never committed, which must not hold B up.
pub(crate) fn question(raft: &Raft<Store>, to: u64) -> Message {
    let last_not_led = raft.term - u64::from(raft.vote == raft.id);
    // A move skips terms that this member may have led.
    let any_entry_counts =
        moves::is_announcing(raft.term) || Members::of(raft).voters().contains(&to);
    let reject_hint = if any_entry_counts { 0 } else { last_not_led };
    Message { context: QUESTION.into(), reject_hint, ..tally::request(raft, to) }
}

/// The request that raft-rs should answer, unless this heir has something that the sender has forgotten.
/// It then stays silent, because a refusal would raise the sender's term past the evidence.
pub(crate) fn consider(raft: &Raft<Store>, question: Message) -> Option<Message> {
    let (log, change) = (&raft.raft_log, raft.store().record.last_change);
    let (ours, theirs) = ((log.last_term(), log.last_index()), (question.log_term, question.index));
    let is_forgotten = log.last_term() > question.reject_hint
        || theirs < (change.term.0, change.index.0)
        || question.index < log.committed;
    let (log_term, index) = ours.max(theirs);
    (ours <= theirs || !is_forgotten).then_some(Message { log_term, index, ..question })
}

/// Makes a vote for itself mean that nobody else has led that term. The vote of a beaten candidate decides nothing.
pub(crate) fn concede(raft: &mut Raft<Store>) {
    if raft.vote == raft.id && raft.leader_id != raft::INVALID_ID {
        raft.vote = raft.leader_id;
    }
}
