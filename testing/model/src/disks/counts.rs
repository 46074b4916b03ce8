//! Followers that count commits themselves, and what a read must therefore wait for.
//!
//! A follower keeps what it has been told for as long as it stays in that term. So it may count long
//! after the leader has died, or after a voter has forgotten what it acknowledged.

use super::rules::{Mutant, Rules};
use super::state::{Count, Kind, Node, Seat, State, common_prefix};
use super::steps::Step;

pub(super) fn possible(state: &State, steps: &mut Vec<Step>) {
    for (seat, node) in state.nodes.iter().enumerate() {
        let Some(membership) = &node.membership else { continue };
        let in_term = state.present_voters(membership);
        let in_term = in_term.filter(|it| state.nodes[*it].term == node.term);
        if node.leadership.is_some() {
            let followers = in_term.filter(|it| *it != seat && state.budget.counters > 0);
            steps.extend(followers.map(|follower| Step::BeginCount { leader: seat, follower }));
            steps.extend((state.budget.lost_times > 0).then_some(Step::LoseTime { leader: seat }));
        } else if node.count.is_some() {
            steps.extend(in_term.map(|from| Step::Share { from, to: seat }));
        }
    }
}

pub(super) fn begin(state: &mut State, leader: Seat, follower: Seat) {
    state.budget.counters -= 1;
    state.nodes[follower].count = Some(Count { leader, ..Count::default() });
}

/// A voter, which may be the follower itself, tells a follower what it acknowledges. That one then counts,
/// but not its leader's copy, and not as far as a change of membership.
pub(super) fn share(rules: Rules, state: &mut State, from: Seat, to: Seat) -> Option<()> {
    let voter = state.nodes[from];
    let node = &mut state.nodes[to];
    let (membership, count) = (node.membership?, node.count.as_mut()?);
    let ack = rules.ack(&voter, common_prefix(&voter.log, &node.log));
    let may_count = from != count.leader || rules.has(Mutant::CountLeadersCopy);
    (may_count && ack > count.tally.acks[from] && voter.position(ack).term == voter.term)
        .then_some(())?;
    count.tally.acks[from] = ack;
    count.tally.unconfirmed[from] = voter.is_unconfirmed;
    let stops_count =
        |kind| matches!(kind, Kind::Membership(_)) && !rules.has(Mutant::CountPastMembership);
    let since_membership = node.log.iter().skip(membership.index.into());
    let limit =
        membership.index + since_membership.take_while(|it| !stops_count(it.kind)).count() as u8;
    let reached = rules.commit_index(&membership, &node.log, &count.tally).min(limit);
    if node.position(reached).term == node.term {
        state.promises.note_commit(&node.log[..reached.into()]);
    }
    state.nodes[from].shared = voter.shared.max(ack);
    Some(())
}

/// A process does not know what an earlier one has shared. It goes by its log: at its start, and again
/// until it has caught up.
pub(super) fn recall_shares(rules: Rules, node: &mut Node) {
    if rules.has_counters && node.last().term == node.term && !rules.has(Mutant::ForgetShares) {
        node.shared = node.len();
    }
}

/// The lowest index that this leader could give to a read. More answers only lower it.
pub(super) fn read_index(rules: Rules, state: &State, leader: &Node) -> Option<u8> {
    let (membership, committed) = (leader.membership?, leader.leadership?.committed);
    if !rules.has_counters || rules.has(Mutant::ReadAtLeadersCommit) {
        return Some(committed);
    }
    let may_have_shared = |index: u8, seat: Seat| {
        let voter = &state.nodes[seat];
        let is_unsure = voter.doubt.is_some() || voter.is_unconfirmed;
        let is_silent = !state.is_present(&membership, seat) || voter.term > leader.term;
        let is_leader = voter.leadership.is_some() && voter.term == leader.term;
        let has_shared = voter.term == leader.term && voter.shared >= index;
        let cannot_tell = is_unsure && !rules.has(Mutant::TrustSharesInDoubt);
        (!is_leader || rules.has(Mutant::CountLeadersCopy))
            && (is_silent || cannot_tell || has_shared)
    };
    let may_be_counted = |index: &u8| {
        let sharers = membership.voter_seats().filter(|seat| may_have_shared(*index, *seat));
        sharers.count() >= membership.majority()
    };
    (committed..=leader.len()).filter(may_be_counted).max().or(Some(committed))
}

/// A leader that was suspended removes the entries that it has proposed and not committed.
pub(super) fn lose_time(state: &mut State, leader: Seat) -> Option<()> {
    state.budget.lost_times -= 1;
    let node = &mut state.nodes[leader];
    let opening = (1..=node.len()).find(|at| node.position(*at).term == node.term)?;
    node.truncate(opening.max(node.leadership?.committed));
    node.forget_memory();
    node.is_unconfirmed = true;
    Some(())
}
