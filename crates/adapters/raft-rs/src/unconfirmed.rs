//! Lets no election, commit or read rest on the word of one disk that may have gone back in time.
//!
//! After a reboot, a disk that was rolled back looks exactly like an honest one, and an emptied one like
//! a new one. So such a member is [unconfirmed](tidemark_log_member::Confirmation) until it has caught up with
//! a leader. Its answers count only once [enough](Members::is_enough) other voters have agreed, so that one of
//! them would know whatever it has forgotten.
//!
//! This needs no messages of its own, and uses fields that raft-rs ignores:
//!
//! | Message | Field | Meaning |
//! |---|---|---|
//! | Any answer | `priority` | The *tag* of an unconfirmed sender, which is new at each start |
//! | A heartbeat and its answer | `context` | Asks whether the term has lasted until after a tag was seen |
//! | A heartbeat | `priority`, `log_term`, `index` | The member with this tag is confirmed at this entry |
//! | A request for a vote, and its answer | `context` | Whether it belongs to a [recount](Tally::count) |

use std::collections::{BTreeMap, BTreeSet};

use raft::eraftpb::Message;
use raft::eraftpb::MessageType::{
    MsgAppendResponse, MsgHeartbeat, MsgHeartbeatResponse, MsgRequestPreVote,
    MsgRequestPreVoteResponse, MsgRequestVote, MsgRequestVoteResponse,
};
use raft::{Raft, StateRole};

use crate::Store;
use crate::members::Members;
use crate::tally::{FIRST_ANSWER, RECOUNT, Tally};

/// Puts an unconfirmed member's tag on a message that others would count.
pub(crate) fn put_tag(message: &mut Message, tag: i64) {
    if matches!(
        message.get_msg_type(),
        MsgAppendResponse
            | MsgHeartbeatResponse
            | MsgRequestPreVoteResponse
            | MsgRequestVoteResponse
    ) {
        message.priority = tag;
    }
}

/// Holds back the answers that a candidate or a leader must not count yet.
#[derive(Debug, Default)]
pub(crate) struct Gate {
    /// The last term in which this member was asked whether its vote still stands.
    recounted_term: u64,
    /// The term and the role for which all the rest was gathered.
    term: u64,
    role: StateRole,
    tally: Tally,
    /// The ids and tags of the unconfirmed voters whose votes have counted.
    electors: Vec<(u64, i64)>,
    /// This leader's unconfirmed followers, by their ids and tags.
    suspects: BTreeMap<(u64, i64), Suspect>,
}

#[derive(Debug)]
enum Suspect {
    /// The leader may have been deposed with this member's forgotten vote.
    Waiting {
        /// Who has followed the leader since the tag was first seen.
        agreed: BTreeSet<u64>,
        /// Its latest answer of each type.
        held: Vec<Message>,
    },
    /// Its answers count, and it has forgotten nothing beyond this entry of the leader's.
    CatchingUp { index: u64 },
}

impl Gate {
    /// Takes a message in, and returns those that raft-rs may see now. `own_tag` is 0 once this member
    /// is confirmed.
    pub fn admit(
        &mut self,
        raft: &mut Raft<Store>,
        own_tag: i64,
        message: Message,
    ) -> Vec<Message> {
        self.follow(raft);
        let term = raft.term + u64::from(raft.state == StateRole::PreCandidate);
        match (raft.state, message.get_msg_type()) {
            (_, MsgRequestVote) if message.context == RECOUNT => {
                self.recounted_term = self.recounted_term.max(message.term);
                vec![message]
            }
            (_, MsgRequestPreVote) if message.term == raft.term => {
                refuse_second_campaign(raft, message.from);
                Vec::new()
            }
            // raft-rs counts a granted pre-vote of any later term.
            (StateRole::PreCandidate, MsgRequestPreVoteResponse)
                if !message.reject && message.term >= term =>
            {
                self.admit_vote(raft, own_tag, message)
            }
            _ if message.term != term => vec![message],
            (StateRole::Candidate, MsgRequestVoteResponse) if !message.reject => {
                self.admit_vote(raft, own_tag, message)
            }
            (StateRole::Leader, MsgAppendResponse | MsgHeartbeatResponse) => {
                self.admit_answer(raft, message)
            }
            _ => vec![message],
        }
    }

    /// Tells a candidate whether a vote is a first answer, and the recipient of a heartbeat at which entry it is confirmed.
    pub fn complete(&self, message: &mut Message) {
        if message.get_msg_type() == MsgRequestVoteResponse && message.term != self.recounted_term {
            message.context = FIRST_ANSWER.into();
        }
        if message.get_msg_type() != MsgHeartbeat || message.term != self.term {
            return;
        }
        let to = message.to;
        for (&(_, tag), suspect) in self.suspects.range((to, i64::MIN)..=(to, i64::MAX)) {
            if let Suspect::CatchingUp { index } = *suspect {
                message.priority = tag;
                message.log_term = self.term;
                message.index = index;
            }
        }
    }

    /// Forgets what belongs to an earlier term or role. An election is proof enough for its voters.
    pub fn follow(&mut self, raft: &Raft<Store>) {
        if (self.term, self.role) == (raft.term, raft.state) {
            return;
        }
        let (term, role, recounted_term) = (raft.term, raft.state, self.recounted_term);
        let before =
            std::mem::replace(self, Self { recounted_term, term, role, ..Self::default() });
        if raft.state == StateRole::Leader && before.term == raft.term {
            let index = raft.raft_log.last_index();
            let electors = before.electors.into_iter();
            self.suspects.extend(electors.map(|key| (key, Suspect::CatchingUp { index })));
        }
    }

    fn admit_vote(&mut self, raft: &mut Raft<Store>, own_tag: i64, vote: Message) -> Vec<Message> {
        let mut votes = self.tally.count(raft, own_tag, vote);
        votes.retain(|vote| raft.prs().get(vote.from).is_some());
        let tagged = votes.iter().filter(|vote| vote.priority != 0);
        self.electors.extend(tagged.map(|vote| (vote.from, vote.priority)));
        votes
    }

    /// A leads, and is cut off while B and C elect C and sell a slot. B then boots on a snapshot from A's
    /// term. If its answers counted at once, A would sell that slot again.
    fn admit_answer(&mut self, raft: &mut Raft<Store>, answer: Message) -> Vec<Message> {
        let key = (answer.from, answer.priority);
        if answer.priority != 0 && !self.suspects.contains_key(&key) {
            self.suspect(raft, key);
        }
        let mut admitted = Vec::new();
        let mut is_held = false;
        for (&(id, tag), suspect) in &mut self.suspects {
            let Suspect::Waiting { agreed, held } = suspect else { continue };
            let (question, members) = (question_about(tag), Members::of(raft));
            agreed.extend((answer.context == question).then_some(answer.from));
            if members.is_enough(agreed, id) {
                admitted.append(held);
                *suspect = Suspect::CatchingUp { index: raft.raft_log.last_index() };
            } else if (id, tag) == key {
                is_held = true;
                held.retain(|earlier| earlier.get_msg_type() != answer.get_msg_type());
                held.push(answer.clone());
                for &to in members.voters().difference(agreed) {
                    let (from, term, context) = (raft.id, raft.term, question.clone().into());
                    let mut heartbeat = Message { from, to, term, context, ..Message::default() };
                    heartbeat.set_msg_type(MsgHeartbeat);
                    raft.msgs.push(heartbeat);
                }
            }
        }
        admitted.extend((!is_held).then_some(answer));
        admitted
    }

    /// Stops believing what a member acknowledged before its latest start.
    fn suspect(&mut self, raft: &mut Raft<Store>, (id, tag): (u64, i64)) {
        let next = raft.raft_log.last_index() + 1;
        let Some(progress) = raft.mut_prs().get_mut(id) else { return };
        if progress.matched > 0 {
            progress.matched = 0;
            progress.become_probe();
            progress.next_idx = next;
        }
        self.suspects.retain(|&(earlier, _), _| earlier != id);
        let waiting = Suspect::Waiting { agreed: [raft.id, id].into(), held: Vec::new() };
        self.suspects.insert((id, tag), waiting);
    }
}

fn question_about(tag: i64) -> Vec<u8> {
    format!("tidemark: after {tag:x}").into_bytes()
}

/// Refuses a pre-vote for a term that has begun already.
///
/// A leads term 5, and only E gets its entries. A boots on a snapshot from before its election. Its voters
/// would elect it for term 5 again, and E would take its own entries for A's new ones.
fn refuse_second_campaign(raft: &mut Raft<Store>, to: u64) {
    let (from, term) = (raft.id, raft.term);
    let mut refusal = Message { from, to, term, reject: true, ..Message::default() };
    refusal.set_msg_type(MsgRequestPreVoteResponse);
    raft.msgs.push(refusal);
}

/// Copies one of these requests for a vote to each member that only the next membership makes a voter.
pub(crate) fn ask_future_voters(raft: &Raft<Store>, messages: &mut Vec<Message>) {
    let is_request = |it: &&Message| {
        matches!(it.get_msg_type(), MsgRequestVote | MsgRequestPreVote) && it.context != RECOUNT
    };
    if let Some(request) = messages.iter().rfind(is_request).cloned() {
        messages
            .extend(Members::of(raft).future_voters().map(|to| Message { to, ..request.clone() }));
    }
}
