//! Whether this node may answer clients, and if it cannot serve, why not.

use tidemark_log::{Mode, Position, Term};

use super::Replica;
use crate::early_commit::{self, Testimony};
use crate::election::{Ballot, Outcome, end_of, judge};
use crate::{Member, Name, Role, Waiting};

/// How the voters would vote, going by their reports.
struct PaperElection {
    /// One ballot for each voter.
    ballots: Vec<Ballot>,
    /// The end of the longest log among the voters' own disks.
    longest: Position,
    /// The node that answers with the longest log, on whichever disk.
    best: Name,
    silent: Vec<Name>,
    /// The seats that have another disk now.
    gone: Vec<Name>,
}

impl Replica {
    /// Whether this node may answer clients at all. A disk that replaces another does not until
    /// it has been swapped in (rule 7), nor any node before it has been vetted (rule 8).
    pub fn may_answer(&self) -> bool {
        self.takes_part() && self.me().is_some_and(|me| me.role == Role::Voter || !me.promote)
    }

    /// What stands between this node and serving from its own state, if anything.
    pub fn waiting(&self) -> Option<Waiting> {
        let stranger = || self.gossip.stranger.clone().map(|(why, _)| Waiting::Stranger(why));
        if self.identity.rejoin.is_some() {
            return Some(Waiting::Rejoining);
        }
        if self.membership().cluster.is_none() {
            return stranger().or(Some(match (self.claimant(), self.founding_names()) {
                (Some(caller), _) => Waiting::Claimed { caller },
                (None, Some(_)) => Waiting::NeedsInit { missing: self.missing_initial_members() },
                (None, None) => Waiting::Orphaned,
            }));
        }
        if let Some(dispute) = self.dispute().filter(|_| !self.membership().is_established()) {
            return Some(Waiting::Disputed(dispute));
        }
        if !self.has_seat_in(self.membership()) {
            return Some(Waiting::Removed);
        }
        if let Some(stall) = self.stall() {
            return Some(Waiting::Stalled(stall));
        }
        if self.is_sitting_out() {
            return Some(Waiting::DiskFull);
        }
        if self.leader().is_none() {
            return Some(match self.why_no_leader() {
                waiting @ Waiting::NoMajority { .. } => stranger().unwrap_or(waiting),
                Waiting::Election if !self.may_answer() => Waiting::Joining,
                waiting => waiting,
            });
        }
        if !self.has_complete_state() {
            return Some(Waiting::Fetching { at_least: self.needed(), donor: self.donor() });
        }
        if !self.may_answer() {
            return Some(Waiting::Joining);
        }
        let voters_min = self.membership().voters_min;
        (voters_min > 0).then_some(Waiting::Regrowing { voters_min })
    }

    /// Whether an election would fail even if every silent voter returned with a complete log.
    pub(super) fn no_election_can_be_won(&self) -> bool {
        let PaperElection { ballots, longest, silent, .. } = self.paper_election();
        let returned = |ballot| if ballot == Ballot::Missing { Ballot::Sure } else { ballot };
        let ballots: Vec<Ballot> = ballots.into_iter().map(returned).collect();
        let longest = if silent.is_empty() { longest } else { end_of(Term(u64::MAX)) };
        judge(&self.config, longest, &ballots) == Outcome::NotWon
    }

    /// Rule 10 on paper, for a candidate whose log ends at `longest`.
    fn intents_need_others(&self, longest: Position) -> bool {
        let testimony = |voter: &Member| match self.peers.present(voter, self.now) {
            Some(report) => Testimony::of(report.doubt.max(report.intent), longest),
            None if voter.disk == self.identity.disk => {
                Testimony::of(self.identity.doubt.furthest_lost(), longest)
            }
            None => self.testimony_without_vote(voter, longest),
        };
        let testimonies: Vec<Testimony> = self.membership().voters().map(testimony).collect();
        self.config.tier == Mode::Strict && early_commit::must_wait(&testimonies)
    }

    /// Holds the election on paper, for the longest log, among the voters that answer.
    fn paper_election(&self) -> PaperElection {
        let mut best: (Position, Name) = (self.last(), self.config.name.clone());
        let mut longest = Position::default();
        let (mut ballots, mut silent, mut gone) = (Vec::new(), Vec::new(), Vec::new());
        for voter in self.membership().voters() {
            let answer = match self.peers.occupant(&voter.name, self.now) {
                Some(report) => Some((report.stamp.disk, report.last, report.doubt)),
                None => (voter.name == self.config.name)
                    .then(|| (self.identity.disk, self.last(), self.identity.doubt.ack_mark)),
            };
            let Some((disk, last, doubt)) = answer else {
                silent.push(voter.name.clone());
                ballots.push(Ballot::Missing);
                continue;
            };
            // A recovered disk's position is high only because the recovery skipped ahead.
            if !self.answers_from_another_era(&voter.name) {
                best = best.max((last, voter.name.clone()));
            }
            if disk == voter.disk {
                longest = longest.max(last);
                ballots.push(Ballot::granted(doubt));
            } else {
                gone.push(voter.name.clone());
                ballots.push(Ballot::Gone);
            }
        }
        PaperElection { ballots, longest, best: best.1, silent, gone }
    }

    fn answers_from_another_era(&self, name: &Name) -> bool {
        let report = self.peers.occupant(name, self.now);
        report.is_some_and(|report| report.membership.epoch != self.membership().epoch)
    }

    fn why_no_leader(&self) -> Waiting {
        let PaperElection { ballots, longest, best, silent, gone } = self.paper_election();
        let majority = self.membership().majority();
        if judge(&self.config, longest, &ballots) != Outcome::NotWon
            && !self.intents_need_others(longest)
        {
            Waiting::Election
        } else if ballots.len() - gone.len() < majority {
            Waiting::DisksGone { gone, best }
        } else if ballots.len() - gone.len() - silent.len() < majority {
            Waiting::NoMajority { silent }
        } else if silent.is_empty() {
            Waiting::PossibleLoss { best }
        } else {
            Waiting::DoubtNeedsOthers { silent, best }
        }
    }
}
