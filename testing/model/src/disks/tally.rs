//! Followers that count early commits themselves, and the reads that must allow for that.
//!
//! Neither takes a step of its own. A follower acknowledges as soon as the announcements ever made
//! allow it, which promises clients the most. A read is checked in every state, as if it began and got
//! all of its answers there: an answer that comes later only knows of more announcements.

use super::rules::{Mutant, Rules};
use super::state::{Kind, Membership, Node, Position, SEATS_MAX, Seat, State};

/// A voter tells the followers how much of its own term it has synced.
pub(super) fn announce(rules: Rules, state: &mut State, seat: Seat) {
    let node = &mut state.nodes[seat];
    let last = node.position(rules.limit(node).min(node.durable));
    if last.term == node.term || rules.has(Mutant::CountEarlierTerms) {
        let made = &mut state.announcements[usize::from(node.term)][seat];
        *made = last.index.max(*made);
        let last = Position { term: node.term, ..last };
        node.announced_at_most = node.announced_at_most.map(|bound| bound.max(last));
    }
}

/// Every follower acknowledges what it can count. Announcements that nobody can count any more are
/// forgotten, which spares the search many states.
pub(super) fn count(rules: Rules, state: &mut State) {
    for node in state.nodes.iter().filter(|node| node.leadership.is_none()) {
        let counted = counted_by(rules, node, state.announcements[usize::from(node.term)]);
        if !state.promises.acknowledged().starts_with(&node.log[..counted.into()]) {
            state.promises.note_commit(&node.log[..counted.into()]);
        }
    }
    let members = state.nodes.iter().filter(|node| node.membership.is_some());
    let oldest = members.map(|node| node.term).min().unwrap_or(0);
    state.announcements[..oldest.into()].fill([0; SEATS_MAX]);
}

fn counted_by(rules: Rules, node: &Node, announced: [u8; SEATS_MAX]) -> u8 {
    let Some(membership) = node.membership.filter(|it| knows_the_voters(rules, node, it)) else {
        return 0;
    };
    let quorum = membership.majority() + usize::from(!rules.has(Mutant::CountMajority));
    let index = reached_by(quorum, &membership, |seat| announced[seat]).min(rules.limit(node));
    let is_of_term = node.position(index).term == node.term;
    if is_of_term || rules.has(Mutant::CountEarlierTerms) { index } else { 0 }
}

/// A follower counts only under a membership whose entry is in its own log.
fn knows_the_voters(rules: Rules, node: &Node, membership: &Membership) -> bool {
    let Some(at) = usize::from(membership.index).checked_sub(1) else { return true };
    node.log.get(at).is_some_and(|entry| entry.kind == Kind::Membership(membership.voters))
        || rules.has(Mutant::CountWithLaterVoters)
}

/// The highest index that `count` voters have reached.
fn reached_by(count: usize, membership: &Membership, index: impl Fn(Seat) -> u8) -> u8 {
    let mut indexes: Vec<u8> = membership.voter_seats().map(index).collect();
    indexes.sort_unstable();
    indexes.into_iter().nth_back(count - 1).unwrap_or(0)
}

/// Whether some leader, with the answers of some majority, gives a read an index that is below an
/// acknowledged write. A follower's read is covered too. It uses the same commit index and voters, and
/// lacks only the leader's own announcement, without which the ceiling can only be higher.
pub(super) fn has_stale_read(rules: Rules, state: &State) -> bool {
    let acknowledged = state.promises.acknowledged().len() as u8;
    state.nodes.iter().enumerate().any(|(seat, leader)| {
        let (Some(leadership), Some(membership)) = (leader.leadership, leader.membership) else {
            return false;
        };
        let committed = leadership.committed;
        if committed >= acknowledged || leader.position(committed).term != leader.term {
            return false;
        }
        let willing = state.present_voters(&membership);
        let willing = willing.filter(|it| state.nodes[*it].term <= leader.term);
        let willing = willing.fold(0u8, |bits, it| bits | 1 << it);
        (1..=willing)
            .filter(|heard| heard & !willing == 0 && heard & 1 << seat != 0)
            .filter(|heard| heard.count_ones() as usize >= membership.majority())
            .any(|heard| ceiling(rules, state, leader.term, &membership, heard) < acknowledged)
    })
}

/// The most that a follower can have counted, by the answers of the seats whose bits are set in `heard`.
fn ceiling(rules: Rules, state: &State, term: u8, membership: &Membership, heard: u8) -> u8 {
    if rules.has(Mutant::ReadAtLeadersCommit) {
        return 0;
    }
    let unknown = if rules.has(Mutant::SilenceIsNoAnnouncement) { 0 } else { u8::MAX };
    reached_by(membership.majority() + 1, membership, |seat| {
        let node = &state.nodes[seat];
        let answer = if rules.has(Mutant::AnswerWithWhatIsHeld) {
            Some(node.position(node.durable))
        } else {
            node.announced_at_most
        };
        let answer = answer.filter(|_| heard & 1 << seat != 0);
        answer.map_or(unknown, |last| if last.term == term { last.index } else { 0 })
    })
}
