//! Watches for a rival history of this cluster, which an operator's recovery has made, and acts on
//! what [`crate::succession`] decides about it.

use super::Replica;
use super::persist::Unsaved;
use crate::config::ELECTION_TICKS;
use crate::report::Report;
use crate::succession::{
    Decision, Refusal, Stake, Survey, decide, empty_disk_may_join, has_voters_seat, should_return,
};
use crate::{Dispute, Membership, Name, RecoveryEpoch, Rejoin};

/// How long a node listens before it joins a recovery, and how long a leader counts as recent. A
/// cluster that can elect a leader does so well within this time.
const LISTEN_TICKS: u64 = 3 * ELECTION_TICKS;
/// A leader that has lost its majority is forgotten within this time. So a node that still has one
/// this long after it first heard a recovery has had a working cluster since that recovery.
const OUTLIVE_TICKS: u64 = 4 * ELECTION_TICKS;

#[derive(Default)]
pub(super) struct Rivals {
    /// The epoch that asks this node to join it, and the tick since which it has been heard.
    heard: Option<(RecoveryEpoch, u64)>,
    /// The last tick at which this node had a leader that could take writes.
    had_leader_at: Option<u64>,
    /// The node whose recovery this node refuses now, and why.
    refused: Option<(Name, Refusal)>,
}

impl Rivals {
    /// Notes that `epoch` is heard now, and returns for how many ticks it has been.
    fn hear(&mut self, epoch: RecoveryEpoch, now: u64) -> u64 {
        self.heard.take_if(|(heard, _)| *heard != epoch);
        let (_, since) = *self.heard.get_or_insert((epoch, now));
        now - since
    }

    pub fn refusal(&self) -> Option<Refusal> {
        self.refused.as_ref().map(|(_, refusal)| *refusal)
    }
}

impl Replica {
    /// The disagreement about a recovery that this node is part of, on either side, if any.
    pub fn dispute(&self) -> Option<Dispute> {
        if let Some((recovered, why)) = self.rivals.refused.clone() {
            return Some(Dispute::Refusing { recovered, why });
        }
        let ours = self.membership();
        self.peers.occupants(self.now).find_map(|(name, report)| {
            let why = report.refusal.filter(|_| ours.replaces(&report.membership))?;
            let names = report.membership.voters().map(|voter| &voter.name);
            let silent = names.filter(|name| !self.answers(name)).cloned().collect();
            Some(Dispute::Refused { by: name.clone(), why, silent })
        })
    }

    pub(super) fn stake(&self) -> Stake {
        Stake {
            last: self.last(),
            era_took_writes: self.identity.epoch_may_have_taken_writes(),
            has_leader: self.has_working_leader()
                || self.rivals.had_leader_at.is_some_and(|at| self.now < at + LISTEN_TICKS),
            outlived: self.identity.outlived,
        }
    }

    pub(super) fn tick_rivals(&mut self) {
        if self.has_working_leader() {
            self.rivals.had_leader_at = Some(self.now);
        }
        if let Some(working) = self.history_to_return_to() {
            self.change_history(
                working,
                "the cluster works without the recovery that this node joined",
            );
        }
        let refused_before = self.rivals.refused.take();
        let Some((speaker, recovered)) = self.strongest_rival() else {
            self.rivals.heard = None;
            return;
        };
        let heard_for = self.rivals.hear(recovered.epoch, self.now);

        if self.membership().cluster.is_none() {
            let has_listened = heard_for >= LISTEN_TICKS;
            if empty_disk_may_join(&recovered, self.all_answer(&recovered), has_listened) {
                self.join_first_history(&recovered);
            }
            return;
        }
        if heard_for >= OUTLIVE_TICKS && self.has_working_leader() {
            self.note_outlived(recovered.epoch);
        }
        match decide(&self.survey(recovered.epoch, heard_for), &speaker, &recovered) {
            Decision::Join => {
                self.change_history(
                    recovered,
                    "the cluster was recovered from another node's disk",
                );
            }
            Decision::Listen => {}
            Decision::Refuse(why) => {
                self.rivals.refused = Some((speaker.clone(), why));
                if self.rivals.refused != refused_before {
                    tracing::error!("{}", Dispute::Refusing { recovered: speaker, why });
                }
            }
        }
    }

    /// The best history that would replace ours, with the name of a node that has it. Only a node
    /// that answers at the address that we have for its name is heard: a copy elsewhere is not.
    fn strongest_rival(&self) -> Option<(Name, Membership)> {
        if self.identity.rejoin.is_some() {
            return None;
        }
        let ours = self.membership();
        let is_rival = |report: &Report| match ours.cluster {
            Some(_) => report.membership.replaces(ours),
            None => report.membership.cluster.is_some(),
        };
        self.peers
            .occupants(self.now)
            .filter(|(_, report)| is_rival(report))
            .max_by_key(|(name, report)| (has_voters_seat(ours, name), report.membership.rank()))
            .map(|(name, report)| (name.clone(), report.membership.clone()))
    }

    /// The working history that this node's recovery would replace, if the node should go back.
    fn history_to_return_to(&self) -> Option<Membership> {
        if self.membership().is_established() || self.identity.rejoin.is_some() {
            return None;
        }
        let ours = self.survey(self.membership().epoch, 0);
        let (_, report) = self.peers.occupants(self.now).find(|(name, report)| {
            ours.membership.replaces(&report.membership)
                && should_return(&ours, self.identity.disk, name, report.stake)
        })?;
        Some(report.membership.clone())
    }

    fn survey(&self, recovery: RecoveryEpoch, heard_for: u64) -> Survey<'_> {
        let membership = self.membership();
        let reports = self.peers.occupants(self.now).map(|(_, report)| report);
        let ours = reports.filter(|report| membership.shares_history_with(&report.membership));
        Survey {
            membership,
            stakes: ours.map(|report| report.stake).chain([self.stake()]).collect(),
            holds_nothing: self.holds_nothing(),
            is_stuck: self.no_election_can_be_won(),
            all_answer: self.all_answer(membership),
            has_listened: heard_for >= LISTEN_TICKS,
            recovery_is_intact: self.peers.occupants(self.now).any(|(_, report)| {
                let is_voter = report.membership.is_voter(report.stamp.disk);
                report.membership.epoch == recovery
                    && is_voter
                    && report.whole
                    && report.doubt.is_none()
            }),
        }
    }

    fn change_history(&mut self, history: Membership, why: &str) {
        if self.holds_nothing() {
            // A wipe would leave a blank disk, which could take up the old history again from
            // another node that has yet to give it up.
            tracing::info!("{why}; this disk holds nothing to set aside");
            self.gossip.vetted = false;
            self.adopt(history);
        } else {
            self.renew(Rejoin::Wipe, why);
        }
    }

    fn note_outlived(&mut self, recovered: RecoveryEpoch) {
        if self.identity.outlived != recovered.id() {
            self.identity.outlived = recovered.id();
            self.note_unsaved(Unsaved::Prompt);
        }
    }

    fn has_working_leader(&self) -> bool {
        self.leader().is_some() && self.membership().is_established() && self.has_complete_state()
    }

    fn holds_nothing(&self) -> bool {
        let was_member = self.identity.has_joined || self.identity.former.is_some();
        !was_member && self.last().index.0 == 0 && self.state.applied.0 == 0
    }

    /// Whether every address that we know answers, and every seat of `membership`.
    fn all_answer(&self, membership: &Membership) -> bool {
        let seats = membership.members.iter().map(|member| &member.name);
        self.addresses().keys().chain(seats).all(|name| self.answers(name))
    }

    fn answers(&self, name: &Name) -> bool {
        *name == self.config.name || self.peers.occupant(name, self.now).is_some()
    }
}
