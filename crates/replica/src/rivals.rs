//! Watches for a *rival*: another history of this cluster, which an operator's recovery has made.
//! It gathers the facts from which [`crate::succession`] decides whether to join that history.

use tidemark_log::Position;

use crate::catch_up::StateTracker;
use crate::config::ELECTION_TICKS;
use crate::context::{Context, Urgency};
use crate::election::Forecast;
use crate::ids::Name;
use crate::membership::{Membership, RecoveryEpoch};
use crate::status::PeerStatus;
use crate::status_exchange::StatusExchange;
use crate::succession::{
    Decision, Refusal, Stake, Survey, decide, empty_disk_may_join, has_voters_seat, should_return,
};
use crate::waiting::Dispute;

/// How long a node listens before it joins a recovery, and how long a leader counts as recent. A
/// cluster that can elect a leader does so well within this time.
const LISTEN_TICKS: u64 = 3 * ELECTION_TICKS;
/// A leader that has lost its majority is forgotten within this time. So a node that still has one
/// this long after it first heard a recovery has had a working cluster since that recovery.
const OUTLIVE_TICKS: u64 = 4 * ELECTION_TICKS;

#[derive(Default)]
pub(crate) struct Rivals {
    /// The epoch that asks this node to join it, and the tick since which it has been heard.
    heard: Option<(RecoveryEpoch, u64)>,
    /// The last tick at which this node had a leader that could take writes.
    had_leader_at: Option<u64>,
    /// The node whose recovery this node refuses now, and why.
    refused: Option<(Name, Refusal)>,
    /// A node of the working cluster that this node was recovered from, if one has called.
    claimed_by: Option<Name>,
    /// The end of the log when the time was last noted.
    last_noted: Option<Position>,
}

impl Rivals {
    pub fn refusal(&self) -> Option<Refusal> {
        self.refused.as_ref().map(|(_, refusal)| *refusal)
    }

    /// The disagreement about a recovery that this node is part of, on either side, if any.
    pub fn dispute(&self, cx: &Context) -> Option<Dispute> {
        if let Some((recovered, why)) = self.refused.clone() {
            return Some(Dispute::Refusing { recovered, why });
        }
        if let Some(by) = self.claimed_by.clone() {
            return Some(Dispute::Refused { by, why: Refusal::Working, silent: Vec::new() });
        }
        cx.peers.occupants(cx.now).find_map(|(name, status)| {
            let why = status.refusal.filter(|_| cx.membership().replaces(&status.membership))?;
            let names = status.membership.voters().map(|voter| &voter.name);
            let silent = names.filter(|name| !answers(cx, name)).cloned().collect();
            Some(Dispute::Refused { by: name.clone(), why, silent })
        })
    }

    /// Takes the status of a node that answers us, whether or not it is a member.
    pub fn note_caller(&mut self, cx: &Context, caller: &Name, status: &PeerStatus) {
        if is_sole_recovered_member(cx)
            && cx.membership().replaces(&status.membership)
            && cx.has_seat_in(&status.membership)
            && status.stake.has_leader
        {
            self.claimed_by.get_or_insert_with(|| caller.clone());
        }
    }

    /// A recovery that has one seat is its own majority, so no other node can refuse it. It listens
    /// before it serves, and never serves once the cluster that it would replace has called it.
    ///
    /// A cluster is created on A and grows to five. A copy of A's disk from when it was alone is
    /// recovered, and started in A's place. It would sell slots beside the other four.
    pub fn lets_serve(&self, cx: &Context) -> bool {
        !is_sole_recovered_member(cx)
            || (cx.now >= cx.config.listen_ticks && self.claimed_by.is_none())
    }

    pub fn stake(&self, cx: &Context, state: &StateTracker) -> Stake {
        Stake {
            last: cx.last(),
            epoch_took_writes: cx.identity.epoch_may_have_taken_writes(),
            has_leader: has_working_leader(cx, state)
                || self.had_leader_at.is_some_and(|at| cx.now < at + LISTEN_TICKS),
            outlived: cx.identity.outlived,
            wrote_at: cx.identity.wrote_at,
        }
    }

    pub fn tick(&mut self, cx: &Context, state: &StateTracker) {
        if has_working_leader(cx, state) {
            self.had_leader_at = Some(cx.now);
        }
    }

    /// Records the time if a working leader has added to the log since the last call.
    pub fn note_time(&mut self, cx: &mut Context, state: &StateTracker, micros: u64) {
        let has_grown = self.last_noted.replace(cx.last()).is_some_and(|before| before < cx.last());
        if has_grown && has_working_leader(cx, state) {
            cx.identity.wrote_at = Some(micros);
            cx.request_save(Urgency::Lazy);
        }
    }

    /// The working history that this node's recovery would replace, if the node should go back.
    pub fn history_to_return_to(
        &self,
        cx: &Context,
        state: &StateTracker,
        exchange: &StatusExchange,
    ) -> Option<Membership> {
        if cx.membership().is_established() || cx.is_rejoining() {
            return None;
        }
        let ours = self.survey(cx, state, exchange, cx.membership().epoch, 0);
        let (_, status) = cx.peers.occupants(cx.now).find(|(name, status)| {
            ours.membership.replaces(&status.membership)
                && should_return(&ours, cx.disk(), name, status.stake)
        })?;
        Some(status.membership.clone())
    }

    /// Judges the strongest rival that is heard, and returns it if this node should join it now.
    pub fn history_to_join(
        &mut self,
        cx: &mut Context,
        state: &StateTracker,
        exchange: &StatusExchange,
    ) -> Option<Membership> {
        let refused_before = self.refused.take();
        let Some((speaker, rival)) = strongest_rival(cx) else {
            self.heard = None;
            return None;
        };
        let heard_for = self.hear(rival.epoch, cx.now);
        if !cx.has_cluster() {
            let all_answer = all_answer(cx, exchange, &rival);
            return empty_disk_may_join(&rival, all_answer, heard_for >= LISTEN_TICKS)
                .then_some(rival);
        }
        if heard_for >= OUTLIVE_TICKS
            && has_working_leader(cx, state)
            && cx.identity.outlived != rival.epoch.id()
        {
            cx.identity.outlived = rival.epoch.id();
            cx.request_save(Urgency::Prompt);
        }
        match decide(&self.survey(cx, state, exchange, rival.epoch, heard_for), &speaker, &rival) {
            Decision::Join => Some(rival),
            Decision::Listen => None,
            Decision::Refuse(why) => {
                self.refused = Some((speaker.clone(), why));
                if self.refused != refused_before {
                    tracing::error!("{}", Dispute::Refusing { recovered: speaker, why });
                }
                None
            }
        }
    }

    /// Notes that `epoch` is heard now, and returns for how many ticks it has been.
    fn hear(&mut self, epoch: RecoveryEpoch, now: u64) -> u64 {
        self.heard.take_if(|(heard, _)| *heard != epoch);
        let (_, since) = *self.heard.get_or_insert((epoch, now));
        now - since
    }

    fn survey<'a>(
        &self,
        cx: &'a Context,
        state: &StateTracker,
        exchange: &StatusExchange,
        recovery: RecoveryEpoch,
        heard_for: u64,
    ) -> Survey<'a> {
        let membership = cx.membership();
        let statuses = || cx.peers.occupants(cx.now).map(|(_, status)| status);
        let ours = statuses().filter(|status| membership.shares_history_with(&status.membership));
        Survey {
            membership,
            stakes: ours.map(|status| status.stake).chain([self.stake(cx, state)]).collect(),
            holds_nothing: holds_nothing(cx, state),
            is_stuck: Forecast::new(cx).is_hopeless(cx.mode()),
            all_answer: all_answer(cx, exchange, membership),
            has_listened: heard_for >= LISTEN_TICKS,
            recovery_is_intact: statuses().any(|status| {
                status.membership.epoch == recovery
                    && status.membership.is_voter(status.stamp.disk)
                    && status.is_intact()
            }),
        }
    }
}

/// Whether this node has never been a member, and has no data.
pub(crate) fn holds_nothing(cx: &Context, state: &StateTracker) -> bool {
    let was_member = cx.identity.has_joined || cx.identity.former.is_some();
    !was_member && cx.last().index.0 == 0 && state.applied().0 == 0
}

/// The best history that would replace ours, with the name of a node that has it. Only a node that
/// answers at the address that we have for its name is heard, so a copy elsewhere is not.
fn strongest_rival(cx: &Context) -> Option<(Name, Membership)> {
    if cx.is_rejoining() {
        return None;
    }
    let ours = cx.membership();
    let is_rival = |status: &PeerStatus| match ours.cluster {
        Some(_) => status.membership.replaces(ours),
        None => status.membership.cluster.is_some(),
    };
    (cx.peers.occupants(cx.now))
        .filter(|(_, status)| is_rival(status))
        .max_by_key(|(name, status)| (has_voters_seat(ours, name), status.membership.rank()))
        .map(|(name, status)| (name.clone(), status.membership.clone()))
}

fn is_sole_recovered_member(cx: &Context) -> bool {
    let ours = cx.membership();
    ours.members.len() == 1 && ours.epoch.id() == Some(cx.disk()) && cx.identity.loss.is_some()
}

/// A node that was removed hears nothing more from its last leader, and never times it out. If that
/// leader counted, the node would tell the others for ever that the cluster works.
fn has_working_leader(cx: &Context, state: &StateTracker) -> bool {
    cx.me().is_some()
        && cx.leader().is_some()
        && cx.membership().is_established()
        && state.is_complete(cx)
}

/// Whether every address that we know answers, and every seat of `membership`.
fn all_answer(cx: &Context, exchange: &StatusExchange, membership: &Membership) -> bool {
    let seats = membership.members.iter().map(|member| &member.name);
    exchange.addresses(cx).keys().chain(seats).all(|name| answers(cx, name))
}

fn answers(cx: &Context, name: &Name) -> bool {
    *name == cx.config.name || cx.occupant(name).is_some()
}

#[cfg(test)]
mod tests {
    use raft::eraftpb::MessageType;
    use tidemark_log::{Index, Mode, Position};

    use super::*;
    use crate::testing::{at, context, disk, hear, message_from, name};

    /// Hears a recovery of a disk that held this much, for long enough to decide.
    fn judge(held: Position) -> (bool, Option<Dispute>) {
        let (mut cx, mut rivals) = (context(Mode::Strict, 3), Rivals::default());
        let (state, exchange) = (StateTracker::new(Index(10)), StatusExchange::default());
        let epoch = RecoveryEpoch { number: 1, origin: Some((held, disk(1))), parent: None };
        let joins = [0, LISTEN_TICKS].map(|now| {
            cx.now = now;
            hear(&mut cx, 1, |status| status.membership.epoch = epoch);
            rivals.history_to_join(&mut cx, &state, &exchange).is_some()
        });
        assert!(!joins[0], "a node listens first");
        (joins[1], rivals.dispute(&cx))
    }

    #[test]
    fn the_last_leader_of_a_removed_node_does_not_count_as_working() {
        let (mut cx, state) = (context(Mode::Strict, 3), StateTracker::new(Index(10)));
        cx.raft.step(message_from(1, MessageType::MsgHeartbeat, 5));
        assert!(has_working_leader(&cx, &state));
        cx.identity.membership.members.remove(0);
        assert!(!has_working_leader(&cx, &state));
    }

    #[test]
    fn a_node_listens_and_then_joins_only_a_recovery_that_loses_nothing() {
        assert_eq!(judge(at(1, 10)), (true, None));
        let refusing = Dispute::Refusing { recovered: name(1), why: Refusal::CanGoOn };
        assert_eq!(judge(at(1, 9)), (false, Some(refusing)));
    }
}
