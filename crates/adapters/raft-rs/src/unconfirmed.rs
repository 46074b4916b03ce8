//! Lets no election, commit or read rest on the word of one disk that may have gone back in time.
//!
//! After a reboot, a disk that was rolled back looks exactly like an honest one, and an emptied one like
//! a new one. So a member is *unconfirmed* from a start at which the runtime directory does not vouch for
//! its log, until it has caught up with a leader. Its answers count only once [enough](is_enough) other
//! voters have agreed, so that one of them would know whatever it has forgotten.
//!
//! This needs no messages of its own, and uses fields that raft-rs ignores:
//!
//! | Message | Field | Meaning |
//! |---|---|---|
//! | Any answer | `priority` | The *tag* of an unconfirmed sender, which is new at each start |
//! | A heartbeat and its answer | `context` | Asks whether the term has lasted until after a tag was seen |
//! | A heartbeat | `priority`, `log_term`, `index` | The member with this tag is confirmed at this entry |

use std::collections::{BTreeMap, BTreeSet};

use raft::eraftpb::MessageType::{
    MsgAppendResponse, MsgHeartbeat, MsgHeartbeatResponse, MsgRequestPreVoteResponse,
    MsgRequestVoteResponse,
};
use raft::eraftpb::{ConfState, Message};
use raft::{Raft, StateRole};

use crate::Store;

/// Whether the members that have `agreed` share a voter other than `suspect` with every majority, or
/// there is no other to ask. That takes three of three, three of four, or four of five.
///
/// A and B commit entry 10, and B boots on a snapshot from before it. If B and C were enough, they
/// would elect a leader without that entry.
fn is_enough(members: &ConfState, agreed: &BTreeSet<u64>, suspect: u64) -> bool {
    [&members.voters, &members.voters_outgoing].into_iter().all(|voters| {
        let absent = voters.iter().filter(|id| !agreed.contains(id)).count();
        absent == 0 || absent + usize::from(voters.contains(&suspect)) <= voters.len() / 2
    })
}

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
    /// The term and the role for which all the rest was gathered.
    term: u64,
    role: StateRole,
    /// Who has voted for this candidate, each with its tag or 0.
    votes: BTreeMap<u64, i64>,
    held_votes: Vec<Message>,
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

    /// Tells the recipient of a heartbeat at which entry it is confirmed, if that is known.
    pub fn put_confirmation(&self, message: &mut Message) {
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
        let before =
            std::mem::replace(self, Self { term: raft.term, role: raft.state, ..Self::default() });
        if raft.state == StateRole::Leader && before.term == raft.term {
            let index = raft.raft_log.last_index();
            let has_counted = |id| before.held_votes.iter().all(|vote| vote.from != id);
            let tagged = before.votes.into_iter().filter(|&(id, tag)| tag != 0 && has_counted(id));
            self.suspects.extend(tagged.map(|key| (key, Suspect::CatchingUp { index })));
        }
    }

    fn admit_vote(&mut self, raft: &Raft<Store>, own_tag: i64, vote: Message) -> Vec<Message> {
        self.votes.extend([(raft.id, own_tag), (vote.from, vote.priority)]);
        self.held_votes.push(vote);
        let (members, agreed) =
            (raft.prs().conf().to_conf_state(), self.votes.keys().copied().collect());
        // A founder cannot wait for more than a majority, since the others may never have started.
        let is_founding = raft.raft_log.last_index() == 0;
        let counts = |(&id, &tag): (&u64, &i64)| tag == 0 || is_enough(&members, &agreed, id);
        if is_founding || self.votes.iter().all(counts) {
            return std::mem::take(&mut self.held_votes);
        }
        self.held_votes.extract_if(.., |vote| own_tag == 0 && vote.priority == 0).collect()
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
            let (question, members) = (question_about(tag), raft.prs().conf().to_conf_state());
            agreed.extend((answer.context == question).then_some(answer.from));
            if is_enough(&members, agreed, id) {
                admitted.append(held);
                *suspect = Suspect::CatchingUp { index: raft.raft_log.last_index() };
            } else if (id, tag) == key {
                is_held = true;
                held.retain(|earlier| earlier.get_msg_type() != answer.get_msg_type());
                held.push(answer.clone());
                let voters = members.voters.iter().chain(&members.voters_outgoing);
                for &to in voters.filter(|voter| !agreed.contains(voter)) {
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
