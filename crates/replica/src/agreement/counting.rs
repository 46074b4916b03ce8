//! Lets a follower count commits itself, so that a write which arrives there crosses the network three
//! times and not four: to the leader, to the followers, and between those.
//!
//! While their leader asks them to, the voters *share* their acknowledgements with each other. Each commits
//! what [a quorum](quorum::committable) has acknowledged. That is a count which the leader would have made of
//! the same messages. A follower that lacks some of them learns of the commit from the leader as usual.
//!
//! So a client may be told of a write that the leader does not yet know to be committed. Each voter that
//! [confirms a read](crate::agreement::term_check) therefore says how far it has shared, and the read waits for
//! the most that any follower can have counted.

use std::collections::BTreeMap;

use tidemark_log::{Index, Position, Term};
use tidemark_mutant::mutant;

use crate::ids::DiskId;
use crate::node::context::Context;
use crate::protocol::message::Content;
use crate::safety::{fork, quorum};
use crate::saved::doubt::Doubt;
use crate::saved::hashes::Sample;

/// What a voter may have shared, if nothing is known of that.
pub(crate) const ANYTHING: Index = Index(u64::MAX);

/// The acknowledgements that this node has shared, and those that it has been given.
pub(crate) struct Count {
    /// The last entry that this disk may have shared, in any process.
    shared: Position,
    /// The term of the acknowledgements below.
    term: Term,
    /// The last entry that each follower has acknowledged, and whether it was confirmed then.
    acks: BTreeMap<DiskId, (Index, bool)>,
    /// Later acknowledgements, which have yet to be compared with this log. One may overtake its entry.
    arrived: BTreeMap<DiskId, (Sample, bool)>,
}

impl Count {
    pub fn new(cx: &Context) -> Self {
        let (acks, arrived) = Default::default();
        Self { shared: shared_before_start(cx), term: cx.raft.term(), acks, arrived }
    }

    /// How far this disk may have shared its acknowledgements in `term`. If it may have lost entries, or
    /// have been rolled back, it cannot tell.
    ///
    /// B and C share entry 10, and B tells its client of that sale. C's copy is then damaged. If C went by
    /// its log, it would confirm a read with their leader A, which has yet to hear from either.
    pub fn most_shared(&self, cx: &Context, term: Term) -> Index {
        mutant!(ForgetSharesInDoubt => if cx.identity.doubt != Doubt::default() { return Index(0) });
        match self.shared {
            _ if cx.identity.doubt != Doubt::default() => ANYTHING,
            shared if shared.term == term => shared.index,
            _ => Index(0),
        }
    }

    /// Takes the acknowledgement that another follower has made in the term of that entry.
    pub fn handle_shared(&mut self, cx: &Context, from: DiskId, entry: Sample, doubt: Doubt) {
        self.follow_term(cx);
        if entry.position.term == self.term {
            self.arrived.insert(from, (entry, doubt.is_confirmed()));
        }
    }

    /// That follower's acknowledgements no longer count.
    pub fn forget(&mut self, follower: DiskId) {
        self.acks.remove(&follower);
        self.arrived.remove(&follower);
    }

    /// Shares an acknowledgement that has just left for the leader, if that can lead to a commit.
    pub fn share(&mut self, cx: &mut Context, entry: Position, doubt: Doubt) {
        self.follow_term(cx);
        let Some(leader) = cx.leader() else { return };
        let is_asked = cx.peers.latest(leader).is_some_and(|status| status.asks_for_shares);
        if !is_asked || entry.term != self.term || !cx.is_voter() {
            return;
        }
        let others =
            cx.membership().voters().filter(|it| ![leader.disk, cx.disk()].contains(&it.disk));
        let others: Vec<DiskId> = others.filter(|it| cx.is_up(it)).map(|it| it.disk).collect();
        if others.len() + 1 < cx.membership().majority() {
            return;
        }
        self.shared = self.shared.max(entry);
        self.acks.insert(cx.disk(), (entry.index, doubt.is_confirmed()));
        mutant!(CountLeadersCopy => self.acks.insert(leader.disk, (entry.index, true)));
        for follower in others {
            cx.send(follower, Content::Shared { entry, doubt });
        }
    }

    /// Commits what the followers have acknowledged. The leader is never among them.
    ///
    /// B counts a sale with its leader A, which is then suspended and removes all that it has not
    /// committed. If B were rolled back, no voter of the three would have that sale.
    pub fn poll(&mut self, cx: &mut Context) {
        self.follow_term(cx);
        if cx.identity.doubt != Doubt::default() {
            self.shared = self.shared.max(shared_before_start(cx));
        }
        for (from, (entry, is_confirmed)) in self.arrived.extract_if(.., |_, it| is_ours(cx, it.0))
        {
            let ack = self.acks.entry(from).or_default();
            *ack = (entry.position.index, is_confirmed).max(*ack);
        }
        let ahead = self.acks.values().filter(|(index, _)| *index > cx.raft.commit_index());
        if ahead.count() >= cx.membership().majority() {
            let index = quorum::committable(cx, |voter| self.acks.get(&voter.disk).copied());
            cx.raft.commit_if_held(Position { term: self.term, index: index.min(limit(cx)) });
        }
    }

    fn follow_term(&mut self, cx: &Context) {
        if self.term != cx.raft.term() {
            self.term = cx.raft.term();
            self.acks.clear();
            self.arrived.clear();
        }
    }
}

/// An earlier process may have shared whatever the log holds, once that has lost nothing or has caught up.
fn shared_before_start(cx: &Context) -> Position {
    mutant!(ForgetSharesAtRestart => return Position::default());
    cx.last()
}

/// A follower counts an entry only with the voters that its leader had there.
///
/// B, C and D share the removal of D, and a sale after it. Their leader A commits the removal. If B counted
/// the sale, E's word that it has shared nothing would show A that three of its four voters cannot have.
///
/// Or A gives entry 10 to B and C alone, and four other voters replace it. They then shrink to A, B and C.
/// If B counted those voters, the two old acknowledgements would commit the old entry 10.
fn limit(cx: &Context) -> Index {
    let next = cx.pending_memberships().min();
    mutant!(CountPastMembership => if next.is_some() { return ANYTHING });
    mutant!(CountWithLaterVoters => if next.is_none() { return ANYTHING });
    if cx.membership().position.term > cx.raft.term() {
        return Index(0);
    }
    next.map_or(ANYTHING, |next| next.index - 1)
}

/// An acknowledgement counts only once this log is known to have that very entry.
///
/// C and D acknowledge entry 10, which B has yet to get. Their leader is restored, and sends B another entry
/// 10. If B went by the position, it would commit that one.
fn is_ours(cx: &Context, entry: Sample) -> bool {
    mutant!(CountForkedAck => return true);
    fork::is_same(cx, entry)
}

#[cfg(test)]
mod tests {
    use tidemark_log::Mode;

    use super::*;
    use crate::testing::{at, context, disk};

    /// The commit index of one voter of five, once these others have shared its last entry.
    fn counted(shares: &[(u64, Doubt)], alter: fn(&mut Sample)) -> u64 {
        let mut cx = context(Mode::Strict, 5);
        let mut count = Count::new(&cx);
        let mut entry = cx.sample(at(1, 10)).unwrap();
        alter(&mut entry);
        for &(node, doubt) in shares {
            count.handle_shared(&cx, disk(node), entry, doubt);
        }
        count.poll(&mut cx);
        cx.raft.commit_index().0
    }

    #[test]
    fn a_follower_needs_the_same_quorum_as_its_leader() {
        let (sure, rebooted) = (Doubt::default(), Doubt::of_peer(None, true));
        assert_eq!(counted(&[(2, sure), (3, sure), (3, sure), (9, sure)], |_| {}), 0);
        assert_eq!(counted(&[(2, sure), (3, sure), (4, rebooted)], |_| {}), 0);
        assert_eq!(counted(&[(2, sure), (3, sure), (4, sure)], |_| {}), 10);
    }

    #[test]
    fn a_follower_counts_only_the_very_entry_that_it_holds() {
        let shares = [2, 3, 4].map(|node| (node, Doubt::default()));
        assert_eq!(counted(&shares, |it| it.hash = Some(7)), 0);
        assert_eq!(counted(&shares, |it| it.hash = None), 0);
        assert_eq!(counted(&shares, |it| it.position = at(1, 11)), 0);
    }

    #[test]
    fn a_follower_counts_no_entry_of_an_earlier_term() {
        let mut cx = context(Mode::Strict, 3);
        let (mut count, entry) = (Count::new(&cx), cx.sample(at(1, 10)).unwrap());
        count.handle_shared(&cx, disk(1), entry, Doubt::default());
        cx.raft.become_follower(Term(2));
        (1..=2).for_each(|node| count.handle_shared(&cx, disk(node), entry, Doubt::default()));
        count.poll(&mut cx);
        assert_eq!(cx.raft.commit_index(), Index(0));
    }
}
