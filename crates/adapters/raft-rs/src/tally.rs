//! Keeps votes from raft-rs until they are enough, even if one disk [has gone back in time](crate::unconfirmed).

use std::collections::{BTreeMap, BTreeSet};

use raft::eraftpb::Message;
use raft::eraftpb::MessageType::MsgRequestVote;
use raft::{Raft, StateRole};

use crate::Store;
use crate::members::Members;

/// The context of a request that asks whether a vote still stands.
pub(crate) const RECOUNT: &[u8] = b"tidemark: recount";
/// The context of a vote whose sender has had no such request.
pub(crate) const FIRST_ANSWER: &[u8] = b"tidemark: first";

/// The votes, or the pre-votes, of one term.
#[derive(Debug, Default)]
pub(crate) struct Tally {
    /// Each voter's latest answer before the recount.
    granted: BTreeMap<u64, Message>,
    is_recounting: bool,
    granted_again: BTreeMap<u64, Message>,
}

impl Tally {
    /// Takes a granted vote, and returns all that count once they decide the election.
    ///
    /// B votes for A, and boots on a snapshot from before that vote. The old leader confirms it, and
    /// they commit a sale. D's late vote would elect A without that sale. So unless one vote is enough,
    /// the voters are asked again once there are enough, and only those answers count.
    ///
    /// They count only from the starts that gave the first ones. Otherwise B could help to elect a later
    /// leader, forget that, and complete a recount whose other answers are stale.
    pub fn count(&mut self, raft: &mut Raft<Store>, own_tag: i64, vote: Message) -> Vec<Message> {
        if self.is_recounting {
            let is_same_start =
                self.granted.get(&vote.from).is_some_and(|it| it.priority == vote.priority);
            if is_same_start && vote.context != FIRST_ANSWER {
                self.granted_again.insert(vote.from, vote);
            }
            return deciding_votes(raft, own_tag, &self.granted_again);
        }
        self.granted.insert(vote.from, vote);
        let deciding = deciding_votes(raft, own_tag, &self.granted);
        if raft.state != StateRole::Candidate || deciding.len() <= 1 {
            return deciding;
        }
        self.is_recounting = true;
        for &to in self.granted.keys() {
            raft.msgs.push(recount(raft, to));
        }
        Vec::new()
    }
}

/// Those of the `votes` that count, if they win the election.
///
/// The first election is no exception. A and B commit entry 10 before C has started, and B is emptied. B and C then
/// look like two founders, and would elect a leader without that entry.
fn deciding_votes(
    raft: &Raft<Store>,
    own_tag: i64,
    votes: &BTreeMap<u64, Message>,
) -> Vec<Message> {
    let tags = || votes.values().map(|it| (it.from, it.priority)).chain([(raft.id, own_tag)]);
    let (members, all) = (Members::of(raft), tags().map(|(id, _)| id).collect::<BTreeSet<_>>());
    let confirmed: BTreeSet<u64> = tags().filter(|(_, tag)| *tag == 0).map(|(id, _)| id).collect();
    let all_count = all.difference(&confirmed).all(|id| members.is_enough(&all, *id));
    let counted = if all_count { all } else { confirmed };
    let has_won = members.is_majority(&counted) && counted.contains(&raft.id);
    votes.values().filter(|it| has_won && counted.contains(&it.from)).cloned().collect()
}

/// Asks whether a vote for this candidate still stands.
fn recount(raft: &Raft<Store>, to: u64) -> Message {
    let (from, term, context) = (raft.id, raft.term, RECOUNT.into());
    let (index, log_term) = (raft.raft_log.last_index(), raft.raft_log.last_term());
    let mut request = Message { from, to, term, index, log_term, context, ..Message::default() };
    request.priority = raft.priority;
    request.set_msg_type(MsgRequestVote);
    request
}
