//! Strict mode: lets every member count early commits itself, so that a write takes three hops.
//!
//! Each voter *announces* to the followers how far it has synced the entries of the current term. A
//! follower that has forwarded a write then learns of its commit as soon as the leader does, and
//! answers its client from the entry's receipt.
//!
//! The price is that a follower may acknowledge a write before the leader knows that it has
//! committed. The leader's commit index is therefore not enough for a read, which must also wait for
//! the [`ceiling`] of what anybody can have counted.

use std::collections::BTreeMap;

use tidemark_log::{Index, Mode, Position, Term};
use tidemark_mutant::mutant;

use crate::context::Context;
use crate::early_commit;
use crate::ids::DiskId;
use crate::message::Content;

/// What this node and the other voters have announced.
#[derive(Default)]
pub(crate) struct Tally {
    own: Position,
    others: BTreeMap<DiskId, Position>,
    /// The saved term with which this process started. No earlier process has announced anything in a
    /// later one, because a term is saved before its entries.
    first_term: Term,
    /// No earlier process on this disk has announced more than this. It is unknown until a leader has
    /// named a [catch-up target](crate::doubt::CatchUpTarget).
    before_restart: Option<Position>,
    /// Whether anything has been announced since the last count.
    has_news: bool,
}

impl Tally {
    pub fn new(first_term: Term) -> Self {
        Self { first_term, ..Self::default() }
    }

    pub fn note_target(&mut self, target: Position) {
        self.before_restart.get_or_insert(target);
    }

    pub fn note_announcement(&mut self, from: DiskId, last: Position) {
        let known = self.others.entry(from).or_default();
        *known = last.max(*known);
        self.has_news = true;
    }

    /// The most that this disk can ever have announced in `term`, if that is known.
    ///
    /// C announces entry 10, and B counts it and acknowledges the write. C then restarts without the
    /// entry. If it said that it had announced nothing, a read could miss that write.
    pub fn announced_in(&self, term: Term) -> Option<Index> {
        let own = index_in(term, self.own);
        mutant!(ForgetAnnouncements => return Some(own));
        if term > self.first_term {
            return Some(own);
        }
        Some(own.max(index_in(term, self.before_restart?)))
    }

    /// Announces what has been synced since the last poll, and commits what enough voters have.
    pub fn poll(&mut self, cx: &mut Context) {
        if cx.mode() != Mode::Strict {
            return;
        }
        self.announce(cx);
        if std::mem::take(&mut self.has_news) && cx.raft.leader() != Some(cx.disk()) {
            self.count(cx);
        }
    }

    /// The leader hears of a follower's progress [through its outbox](crate::outbox) instead.
    fn announce(&mut self, cx: &mut Context) {
        let index = cx.durability.synced().index().min(early_commit::limit(cx));
        let term = cx.raft.term();
        let is_news = |last: &Position| last.term == term && *last > self.own;
        let Some(last) = cx.log().position(index).filter(is_news) else { return };
        if !may_announce(cx) {
            return;
        }
        self.own = last;
        self.has_news = true;
        let is_follower = |disk: &DiskId| *disk != cx.disk() && Some(*disk) != cx.raft.leader();
        let members = cx.membership().members.iter().filter(|it| cx.is_up(it)).map(|it| it.disk);
        for follower in members.filter(is_follower).collect::<Vec<_>>() {
            cx.send(follower, Content::Synced { term, last });
        }
    }

    /// As always in Raft, only an entry of the current term commits by being counted. Whoever holds
    /// such an entry has the leader's log up to there.
    fn count(&self, cx: &mut Context) {
        let term = cx.raft.term();
        let announced = |disk| {
            let last = if disk == cx.disk() { Some(&self.own) } else { self.others.get(&disk) };
            last.map_or(Index(0), |last| index_in(term, *last))
        };
        let synced = cx.membership().voters().map(|voter| announced(voter.disk)).collect();
        if let Some(index) = early_commit::synced_by_quorum(synced)
            && knows_the_voters(cx)
        {
            cx.raft.commit_if_held(Position { term, index: index.min(last_countable(cx)) });
        }
    }
}

/// A voter announces nothing while a membership that it has adopted is on its way to the disk.
///
/// Four voters shrink to A, B and C, which all sync entry 11 and announce it. B and C lose power, and
/// with it that entry and the new membership. Counting four voters again, they would conclude with D
/// that three copies cannot have committed it.
fn may_announce(cx: &Context) -> bool {
    mutant!(AnnounceBeforeSave => return cx.is_voter());
    cx.is_voter() && !cx.durability.is_saving()
}

/// An announcement says nothing about any other term.
///
/// A and B announce entry 10, which never commits. The next leader puts another entry there, and C
/// and D sync that. If the old announcements counted for it, two copies would commit it.
fn index_in(term: Term, last: Position) -> Index {
    mutant!(CountEarlierTerms => return last.index);
    if last.term == term { last.index } else { Index(0) }
}

/// A follower counts nothing from a membership on until it has adopted that membership.
///
/// A, B and C make D a voter at entry 10, and then announce entry 11. D holds both in memory, and has
/// not heard of the commit. If it counted three of three, entry 11 would commit with three copies of
/// four, which two intents are not enough to protect.
fn last_countable(cx: &Context) -> Index {
    mutant!(CountPastMembership => return cx.last().index);
    early_commit::limit(cx)
}

/// A follower counts only under a membership that its own log has committed.
///
/// Three of seven voters announce entry 10, which never commits. A later leader overwrites it, and
/// removes the other four. B is still in the old term when a status tells it of that membership. If
/// it counted the old announcements with the new voters, it would commit entry 10.
fn knows_the_voters(cx: &Context) -> bool {
    mutant!(CountWithLaterVoters => return true);
    cx.membership().position.index <= cx.raft.commit_index()
}

/// The highest index that any follower can have counted as committed, given the most that each voter
/// has announced. A voter that has not said may have announced anything, and if too many have not,
/// there is no ceiling.
///
/// A leads, and B, C, D and E sync entry 10. B counts that and acknowledges the write, while the
/// messages to A are delayed. A read that went by A's commit index would find the slot free.
pub(crate) fn ceiling(cx: &Context, announced: impl Fn(DiskId) -> Option<Index>) -> Option<Index> {
    const ANYTHING: Index = Index(u64::MAX);
    mutant!(ReadAtLeadersCommit => return Some(Index(0)));
    if cx.mode() != Mode::Strict {
        return Some(Index(0));
    }
    let most = cx.membership().voters().map(|voter| announced(voter.disk).unwrap_or(ANYTHING));
    let index = early_commit::synced_by_quorum(most.collect()).unwrap_or_default();
    (index != ANYTHING).then_some(index)
}

#[cfg(test)]
mod tests {
    use raft::eraftpb::MessageType;

    use super::*;
    use crate::context::Urgency;
    use crate::log_writer::{LogWriter, NewEntries};
    use crate::testing::{at, context, disk, hear, message_from, name};
    use crate::{Action, Membership, Name};

    /// A follower of `n1` that hears every voter, and has synced its log up to entry 10 of term 1.
    fn follower(mode: Mode, voters: u64) -> Context {
        let mut cx = context(mode, voters);
        cx.raft.step(message_from(1, MessageType::MsgHeartbeat, 1));
        (1..voters).for_each(|node| hear(&mut cx, node, |_| {}));
        cx.raft.commit_if_held(cx.membership().position);
        cx
    }

    /// The commit index once `n1`, `n2` and so on have announced these positions.
    fn commit_after(cx: &mut Context, announcements: &[Position]) -> u64 {
        let mut tally = Tally::default();
        for (node, last) in (1..).zip(announcements) {
            tally.note_announcement(disk(node), *last);
        }
        tally.poll(cx);
        cx.raft.commit_index().0
    }

    fn told(tally: &mut Tally, cx: &mut Context) -> Vec<Name> {
        tally.poll(cx);
        let recipient = |it| if let Action::Send(name, _) = it { Some(name) } else { None };
        cx.actions.drain(..).filter_map(recipient).collect()
    }

    #[test]
    fn a_follower_commits_what_one_voter_more_than_a_majority_has_announced() {
        let commit = |voters, heard: &[_]| commit_after(&mut follower(Mode::Strict, voters), heard);
        assert_eq!(commit(5, &[at(1, 9), at(1, 8)]), 1);
        assert_eq!(commit(5, &[at(1, 9), at(1, 8), at(1, 7), at(1, 6)]), 7);
        assert_eq!(commit(3, &[at(1, 9), at(1, 8)]), 8);
        assert_eq!(commit(2, &[at(1, 9)]), 1, "two voters never commit early");
        assert_eq!(commit(5, &[at(1, 12); 4]), 10, "the follower holds no more");
    }

    #[test]
    fn a_relaxed_follower_counts_nothing() {
        assert_eq!(commit_after(&mut follower(Mode::Relaxed, 3), &[at(1, 10); 2]), 1);
    }

    #[test]
    fn announcements_end_with_their_term() {
        let mut cx = follower(Mode::Strict, 5);
        cx.raft.step(message_from(2, MessageType::MsgHeartbeat, 2));
        assert_eq!(commit_after(&mut cx, &[at(1, 10); 4]), 1);
        assert!(cx.actions.is_empty(), "an entry of an earlier term is not announced either");
    }

    #[test]
    fn a_count_stops_short_of_a_membership_that_is_not_adopted() {
        let mut cx = follower(Mode::Strict, 5);
        cx.identity.pending.push(Membership { position: at(1, 7), ..Membership::default() });
        assert_eq!(commit_after(&mut cx, &[at(1, 10); 4]), 6);
    }

    #[test]
    fn nothing_is_counted_under_a_membership_that_the_log_has_not_committed() {
        let mut cx = follower(Mode::Strict, 3);
        cx.identity.membership.position = at(2, 15);
        assert_eq!(commit_after(&mut cx, &[at(1, 10); 2]), 1);
    }

    #[test]
    fn an_entry_is_announced_once_to_the_other_followers_and_not_during_a_save() {
        let (mut cx, mut tally) = (follower(Mode::Strict, 4), Tally::default());
        cx.request_save(Urgency::Binding);
        let entries = NewEntries::take(&mut cx);
        LogWriter::new(&cx).write(&mut cx, entries);
        assert_eq!(told(&mut tally, &mut cx), []);
        cx.durability.handle_durable(tidemark_log::Ticket(1));
        assert_eq!(told(&mut tally, &mut cx), [name(2), name(3)]);
        assert_eq!(told(&mut tally, &mut cx), []);
    }

    #[test]
    fn a_restarted_voter_may_have_announced_all_up_to_its_first_target() {
        let (mut cx, mut tally) = (follower(Mode::Strict, 3), Tally::new(Term(1)));
        tally.poll(&mut cx);
        assert_eq!(tally.announced_in(Term(1)), None);
        assert_eq!(tally.announced_in(Term(2)), Some(Index(0)), "a later term needs no target");
        tally.note_target(at(1, 12));
        tally.note_target(at(1, 20));
        assert_eq!(tally.announced_in(Term(1)), Some(Index(12)));
    }

    #[test]
    fn the_ceiling_takes_a_silent_voter_to_have_announced_anything() {
        let ceiling_of = |mode, voters, said: &[u64]| {
            let announced = |voter: DiskId| said.get((voter.0 - disk(0).0) as usize).copied();
            ceiling(&context(mode, voters), |voter| announced(voter).map(Index)).map(|it| it.0)
        };
        assert_eq!(ceiling_of(Mode::Strict, 5, &[9]), None);
        assert_eq!(ceiling_of(Mode::Strict, 5, &[9, 7]), Some(9));
        assert_eq!(ceiling_of(Mode::Strict, 5, &[9, 7, 8]), Some(8));
        assert_eq!(ceiling_of(Mode::Strict, 5, &[9, 7, 8, 6, 5]), Some(6));
        assert_eq!(ceiling_of(Mode::Strict, 3, &[9]), Some(9));
        assert_eq!(ceiling_of(Mode::Strict, 2, &[9]), Some(0));
        assert_eq!(ceiling_of(Mode::Relaxed, 5, &[]), Some(0));
    }
}
