//! Lets the voters agree on one candidate when they all lose their leader at the same moment.
//!
//! Raft avoids split votes by random timeouts, which costs the time that the first of them takes to
//! run out. In the *first round* after a leader is lost, every voter instead begins its pre-vote as
//! early as it may, and gives way to a better one. If that round fails, timeouts are random again.
//!
//! This only ever delays or drops a pre-vote, which the network may do too. So it cannot harm safety.

use tidemark_log::Position;

use crate::ids::DiskId;
use crate::protocol::message::RaftMessage;

/// A request that was held for longer than this belongs to an earlier attempt.
const HELD_TICKS_MAX: u64 = 1;

/// The higher rank is the better candidate: first by the end of its log, and then by its id.
pub(super) type Rank = (Position, DiskId);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Stage {
    /// This node has had a leader, and has neither campaigned nor given way since.
    Ahead,
    /// This node's first pre-vote is under way, and counts as such before this tick.
    Contending { until: u64 },
    #[default]
    Over,
}

/// What to do with a request for a pre-vote that this node would grant.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Response {
    Grant,
    /// Grant it, and leave that candidate time to win.
    GiveWay,
    /// Drop it, because its sender will give way to this node.
    Ignore,
}

#[derive(Default)]
pub(super) struct FirstRound {
    stage: Stage,
    /// The requests that arrived while this node still believed in its leader, with their ticks.
    held: Vec<(RaftMessage, u64)>,
}

impl FirstRound {
    pub fn note_leader(&mut self) {
        self.stage = Stage::Ahead;
    }

    /// Whether this node's next campaign would be in the first round.
    pub fn is_ahead(&self) -> bool {
        self.stage == Stage::Ahead
    }

    /// This node has begun a pre-vote, which it means to repeat at the tick `until`.
    pub fn note_campaign(&mut self, until: u64) {
        self.stage = if self.is_ahead() { Stage::Contending { until } } else { Stage::Over };
    }

    /// A node gives way only once. A candidate that can never win repeats its request, and must not
    /// keep the others from campaigning. Nor does a node ignore others for long, since it may itself
    /// become unable to campaign.
    pub fn respond(&mut self, own: Rank, candidate: Rank, now: u64) -> Response {
        match self.stage {
            Stage::Over => Response::Grant,
            Stage::Contending { until } if until <= now => Response::Grant,
            Stage::Contending { .. } if candidate < own => Response::Ignore,
            Stage::Ahead | Stage::Contending { .. } => {
                self.stage = Stage::Over;
                Response::GiveWay
            }
        }
    }

    /// Keeps a request whose sender may just have noticed the leader's loss a moment sooner.
    pub fn hold(&mut self, request: RaftMessage, now: u64) {
        self.held.retain(|(held, _)| held.from != request.from);
        self.held.push((request, now));
    }

    /// Removes the held requests, and returns those that are recent.
    pub fn take_held(&mut self, now: u64) -> Vec<RaftMessage> {
        let recent = self.held.drain(..).filter(|(_, at)| now <= at + HELD_TICKS_MAX);
        recent.map(|(request, _)| request).collect()
    }
}

#[cfg(test)]
mod tests {
    use raft::eraftpb::MessageType;

    use super::*;
    use crate::testing::{at, message_from};

    fn rank(disk: u64) -> Rank {
        (at(1, 10), DiskId(disk))
    }

    #[test]
    fn a_contender_ignores_a_worse_one_and_gives_way_to_a_better_one_once() {
        let mut round = FirstRound::default();
        round.note_leader();
        round.note_campaign(3);
        let responses = [1, 3, 4, 1].map(|disk| round.respond(rank(2), rank(disk), 0));
        assert_eq!(
            responses,
            [Response::Ignore, Response::GiveWay, Response::Grant, Response::Grant]
        );
    }

    #[test]
    fn a_node_that_has_not_campaigned_gives_way_to_anyone_that_it_would_vote_for() {
        let mut round = FirstRound::default();
        round.note_leader();
        assert_eq!(round.respond(rank(2), rank(1), 0), Response::GiveWay);
    }

    #[test]
    fn time_or_a_second_campaign_ends_the_first_round() {
        let mut round = FirstRound::default();
        round.note_leader();
        round.note_campaign(3);
        assert_eq!(round.respond(rank(2), rank(1), 3), Response::Grant);
        round.note_campaign(3);
        assert_eq!(round.respond(rank(2), rank(1), 0), Response::Grant);
    }

    #[test]
    fn only_the_latest_request_of_each_node_is_held_and_not_for_long() {
        let mut round = FirstRound::default();
        for (node, tick) in [(1, 3), (2, 4), (2, 5)] {
            round.hold(message_from(node, MessageType::MsgRequestPreVote, 2), tick);
        }
        assert_eq!(round.take_held(5).len(), 1);
        assert!(round.take_held(5).is_empty());
    }
}
