//! When to campaign, whom to refuse, and the grants that are held back until they win.
//!
//! raft-rs draws its election timeouts from the thread's generator. To stay deterministic we never
//! tick it as a follower: we count the ticks, and tell it when to campaign.
//!
//! The first voter campaigns after 13 to 18 ticks of silence, once the others' leases of 12 have
//! run out. A campaign that fails must not cost that long again, so two kinds are repeated early:
//! a pre-vote, which a voter whose lease still ran will have ignored, and a vote that was split.

use std::collections::BTreeMap;

use raft::StateRole;
use raft::eraftpb::{self, MessageType};
use tidemark_log::{Mode, Position};

use super::Replica;
use super::consensus::position;
use crate::config::ELECTION_TICKS;
use crate::early_commit::{self, Testimony};
use crate::election::{Ballot, Outcome, judge};
use crate::{DiskId, Member, Mutant};

/// On disks so slow that a vote outlasts the timeout, each failure doubles it, up to this often.
const BACKOFFS_MAX: u32 = 4;
/// When a campaign is repeated early. It is time for a round trip and a flush, after which a rival
/// that has won after all will have said so.
const RETRY_TICKS: u64 = 3;

pub(super) struct Voting {
    /// Ticks of silence after which this node campaigns.
    patience: u64,
    /// Candidacies that have timed out since a leader was last known.
    failures: u32,
    /// The campaign that `grants` belong to.
    campaign: (StateRole, u64),
    grants: BTreeMap<DiskId, (eraftpb::Message, Option<Position>)>,
    /// The best other candidate since this node last campaigned: its term, log and id.
    rival: Option<(u64, Position, DiskId)>,
    /// Whether the last election won needed votes in doubt.
    pub won_in_doubt: bool,
}

impl Voting {
    pub fn new(rng: &mut fastrand::Rng) -> Self {
        Self {
            // There is no leader to wait for yet, and a pre-vote cannot disturb one.
            patience: rng.u64(1..=ELECTION_TICKS / 2),
            failures: 0,
            campaign: (StateRole::Follower, 0),
            grants: BTreeMap::new(),
            rival: None,
            won_in_doubt: false,
        }
    }
}

impl Replica {
    pub(super) fn tick_voting(&mut self) {
        if self.raft.leader_id != raft::INVALID_ID
            && (self.voting.failures > 0 || self.voting.patience < ELECTION_TICKS)
        {
            self.voting.failures = 0;
            self.draw_patience();
        }
        // Time spent on our own disk is not the others' silence.
        if self.durability.is_saving() {
            return;
        }
        self.raft.election_elapsed += 1;
        let silence = self.raft.election_elapsed as u64;
        let early = self.raft.state == StateRole::PreCandidate || self.is_best_of_split_vote();
        let patience = if early { RETRY_TICKS } else { self.voting.patience };
        if silence < patience {
            return;
        }
        self.raft.leader_id = raft::INVALID_ID;
        let deference = if self.another_should_lead() { 2 * ELECTION_TICKS } else { 0 };
        if silence < patience + deference || !self.may_campaign() {
            return;
        }
        if self.raft.state == StateRole::Candidate {
            self.voting.failures = BACKOFFS_MAX.min(self.voting.failures + 1);
        }
        self.draw_patience();
        self.raft.election_elapsed = 0;
        self.voting.grants.clear();
        self.voting.rival = None;
        self.step(eraftpb::Message { msg_type: MessageType::MsgHup, ..Default::default() });
    }

    /// Of the candidates of one term only the best tries again early, or they would split again.
    /// It has the longest log, so the others can all vote for it.
    fn is_best_of_split_vote(&self) -> bool {
        let me = self.identity.disk;
        self.raft.leader_id == raft::INVALID_ID
            && self.raft.vote == me.0
            && self.voting.rival.is_some_and(|(term, last, disk)| {
                term == self.raft.term && (last, disk) < (self.last(), me)
            })
    }

    /// The leader is known to be gone. The voters campaign a tick apart, in the order of their
    /// ids, rather than wait out the timeout.
    pub(super) fn lose_leader(&mut self) {
        let leader = DiskId(std::mem::replace(&mut self.raft.leader_id, raft::INVALID_ID));
        let ahead = |voter: &&Member| voter.disk < self.identity.disk && voter.disk != leader;
        let turn = self.membership().voters().filter(ahead).count() as u64 + 1;
        self.raft.election_elapsed = self.voting.patience.saturating_sub(turn) as usize;
    }

    pub(super) fn step_down(&mut self) {
        let term = self.raft.term;
        self.raft.become_follower(term, raft::INVALID_ID);
        self.leading = None;
    }

    pub(super) fn handle_vote_message(
        &mut self,
        message: eraftpb::Message,
        doubt: Option<Position>,
    ) {
        match message.msg_type {
            MessageType::MsgRequestPreVote | MessageType::MsgRequestVote => {
                let last = position(message.log_term, message.index);
                if message.msg_type == MessageType::MsgRequestVote {
                    let rival = (message.term, last, DiskId(message.from));
                    self.voting.rival = self.voting.rival.max(Some(rival));
                }
                // Rule 3. This node acknowledged an entry and lost it; with two that never had
                // it, it would elect a leader that lacks a committed write.
                let below_mark = Some(last) < self.identity.doubt.ack_mark;
                if !(below_mark
                    && self.config.tier == Mode::Strict
                    && crate::lacks(Mutant::VoteBelowMark))
                {
                    self.step(message);
                }
            }
            MessageType::MsgTimeoutNow if self.may_campaign() => self.step(message),
            MessageType::MsgTimeoutNow => {}
            _ if message.reject => self.step(message),
            _ => self.hold_grant(message, doubt),
        }
    }

    fn hold_grant(&mut self, grant: eraftpb::Message, doubt: Option<Position>) {
        let campaign = (self.raft.state, self.raft.term);
        let expected = match self.raft.state {
            StateRole::PreCandidate => (MessageType::MsgRequestPreVoteResponse, campaign.1 + 1),
            StateRole::Candidate => (MessageType::MsgRequestVoteResponse, campaign.1),
            StateRole::Follower | StateRole::Leader => return,
        };
        if (grant.msg_type, grant.term) != expected {
            return;
        }
        if std::mem::replace(&mut self.voting.campaign, campaign) != campaign {
            self.voting.grants.clear();
        }
        self.voting.grants.insert(DiskId(grant.from), (grant, doubt));

        let outcome = self.tally();
        if outcome == Outcome::NotWon {
            return;
        }
        self.voting.won_in_doubt = outcome == Outcome::WonInDoubt;
        for (grant, _) in std::mem::take(&mut self.voting.grants).into_values() {
            if (self.raft.state, self.raft.term) == campaign {
                self.step(grant);
            }
        }
    }

    fn tally(&self) -> Outcome {
        let ballot = |voter: &Member| match self.voting.grants.get(&voter.disk) {
            // Its reports would tell of a membership that we have missed, and so of a voter that
            // may hold what this one lost.
            Some((_, Some(_))) if !self.has_heard_since_restart(voter) => Ballot::Missing,
            // The voter has held the log against its mark; ours is compared in `judge`.
            Some(_) if self.config.tier == Mode::Strict => Ballot::Sure,
            Some((_, doubt)) => Ballot::granted(*doubt),
            None if voter.disk != self.identity.disk => self.ballot_of_silent(voter),
            None if crate::lacks(Mutant::OwnVoteBelowMark) => {
                Ballot::granted(self.identity.doubt.ack_mark)
            }
            None => Ballot::Sure,
        };
        let ballots: Vec<Ballot> = self.membership().voters().map(ballot).collect();
        if self.config.tier == Mode::Strict && self.may_lack_early_commit() {
            return Outcome::NotWon;
        }
        judge(&self.config, self.last(), &ballots)
    }

    /// Rule 10: whether the votes so far leave open that a later entry was committed early.
    fn may_lack_early_commit(&self) -> bool {
        let last = self.last();
        let testimony = |voter: &Member| match self.voting.grants.get(&voter.disk) {
            Some((_, forgotten)) => Testimony::of(*forgotten, last),
            None if voter.disk == self.identity.disk => {
                Testimony::of(self.identity.doubt.furthest_lost(), last)
            }
            None => self.testimony_without_vote(voter, last),
        };
        let testimonies: Vec<Testimony> = self.membership().voters().map(testimony).collect();
        early_commit::must_wait(&testimonies)
    }

    fn has_heard_since_restart(&self, voter: &Member) -> bool {
        self.peers.latest(voter).map(|report| report.standing.opens)
            == self.outbox.opens(voter.disk)
    }

    fn ballot_of_silent(&self, voter: &Member) -> Ballot {
        let gone = self.peers.is_gone(voter, self.now)
            || (!crate::lacks(Mutant::SilenceIsGone)
                && self.peers.present(voter, self.now).is_none());
        if gone { Ballot::Gone } else { Ballot::Missing }
    }

    fn may_campaign(&mut self) -> bool {
        if !self.membership().is_voter(self.identity.disk)
            || self.saved.stuck_ticks >= ELECTION_TICKS
        {
            return false;
        }
        if self.membership().majority() > 1 {
            return true;
        }
        // A sole voter wins inside raft-rs at once, so it is judged beforehand.
        let outcome = self.tally();
        self.voting.won_in_doubt = outcome == Outcome::WonInDoubt;
        outcome != Outcome::NotWon && self.durability.acknowledgeable() == self.last().index
    }

    fn draw_patience(&mut self) {
        let ticks = self.rng.u64(ELECTION_TICKS + 1..=ELECTION_TICKS * 3 / 2);
        self.voting.patience = ticks << self.voting.failures;
    }

    /// Whether a voter that answers could serve much sooner than this node, or is in better health.
    ///
    /// This only delays a campaign. This node may have the only log that can win, and then it must
    /// lead for long enough to pass that log on.
    fn another_should_lead(&self) -> bool {
        self.membership().voters().any(|voter| self.is_far_ahead(voter) || self.is_healthier(voter))
    }
}
