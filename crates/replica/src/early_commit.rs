//! Strict mode: committing after one fsync instead of two, without losing a damaged last write.
//!
//! An entry is *synced* on a node after its own fsync, and *durable* after the next one, which puts
//! the ack mark on disk past it. A node that loses a durable entry knows so, and is in doubt. A node
//! that loses a synced entry finds only an *intent*, and so does a node whose power failed in the
//! middle of an fsync. That is common, so one intent must not be enough to hold up an election.
//!
//! An entry therefore commits when it is durable on a majority, which raft-rs counts, or *early*,
//! when it is synced on one voter more than a majority. The extra copy is what lets an election
//! overrule one intent. This module holds both the rule for commits and the one for elections.

use tidemark_log::{Index, Position};
use tidemark_mutant::mutant;

use crate::context::Context;
use crate::membership::Member;

/// How many voters must have synced an entry for it to commit early. With one or two voters there
/// are never that many, and every entry waits until it is durable.
///
/// If a bare majority were enough, then A, B and C could commit entry 10, and one intent on C would
/// be all that told C, D and E of it.
pub(crate) fn quorum(voters: usize) -> usize {
    let majority = voters / 2 + 1;
    mutant!(EarlyCommitByMajority => return majority);
    majority + 1
}

/// The highest index that enough voters have synced, given the index that each has.
pub(crate) fn synced_by_quorum(mut synced: Vec<Index>) -> Option<Index> {
    let quorum = quorum(synced.len());
    synced.sort_unstable();
    synced.into_iter().nth_back(quorum - 1)
}

/// The highest index that may count towards an early commit on this node's word.
///
/// It stops short of any membership that this node has not adopted. The early quorums of two
/// successive memberships overlap too little: if four of five voters sync entry 10 and one of the
/// four is removed, the rest would conclude that three copies cannot have committed it. So a
/// membership commits only once it is durable, which makes every entry before it durable too, and
/// whoever syncs a later entry can tell a candidate of the new membership.
pub(crate) fn limit(cx: &Context) -> Index {
    mutant!(EarlyCommitPastMembership => return cx.last().index);
    cx.pending_memberships().min().map_or(cx.last().index, |first| first.index - 1)
}

/// Whether new entries are likely to commit early. If not, they should be made durable at once.
pub(crate) fn is_likely(cx: &Context) -> bool {
    let voters = || cx.membership().voters();
    voters().filter(|voter| cx.is_up(voter)).count() >= quorum(voters().count())
        && limit(cx) == cx.last().index
}

/// What a candidate knows about one voter and the entries beyond the end of the candidate's log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Testimony {
    /// The voter never synced any of them.
    NeverSynced,
    /// It holds none of them now, but it may have synced and lost some.
    MayHaveLost,
    /// It may hold some: it has not been heard, or it has refused its vote.
    MayHold,
}

impl Testimony {
    /// The testimony of a voter whose log is no longer than the candidate's, which ends at `last`.
    /// `furthest_lost` is the furthest that the voter may have synced and lost.
    pub fn of(furthest_lost: Option<Position>, last: Position) -> Self {
        if furthest_lost > Some(last) { Self::MayHaveLost } else { Self::NeverSynced }
    }

    /// The testimony of a voter that does not vote for a log that ends at `last`.
    ///
    /// A voter that refuses only because it is in doubt has lost the later entries. A disk that is
    /// gone may still hold them: if two intact copies were merely unmounted and the other two
    /// damaged, taking the first two for lost would elect a leader without an acknowledged write.
    pub fn without_vote(cx: &Context, voter: &Member, last: Position) -> Self {
        let only_doubts = (cx.status_of(voter))
            .is_some_and(|status| status.last <= last && status.ack_mark > Some(last));
        if only_doubts { Self::MayHaveLost } else { Self::MayHold }
    }
}

/// Whether the candidate must wait, because its log may lack an entry that was committed early and
/// that another voter may still hold. There is one testimony for each voter.
///
/// A, B, C and D sync entry 10, which commits. The power fails, and the entry is damaged on C and
/// D. If C, D and E elected a leader while A and B are down, entry 10 would be lost. Had only D
/// found an intent, at most three voters could have synced the entry, so it had not committed early.
///
/// Once no voter may hold such an entry, there is nobody left to wait for. The intents are then
/// taken for torn writes, since otherwise every copy was damaged within one fsync of a power cut.
pub(crate) fn must_wait(testimonies: &[Testimony]) -> bool {
    mutant!(IgnoreEarlyCommit => return false);
    let count = |wanted| testimonies.iter().filter(|it| **it == wanted).count();
    let (lost, unheard) = (count(Testimony::MayHaveLost), count(Testimony::MayHold));
    let majority = testimonies.len() / 2 + 1;
    let may_have_committed = lost + unheard > majority;
    mutant!(AwaitTornWrite => return may_have_committed);
    may_have_committed && unheard > 0
}

#[cfg(test)]
mod tests {
    use tidemark_log::Mode;

    use super::*;
    use crate::Membership;
    use crate::testing::{at, context};

    /// One letter for each voter: `n`ever synced, may have `l`ost, and `-` for may hold.
    fn waits(testimonies: &str) -> bool {
        let testimony = |letter| match letter {
            'n' => Testimony::NeverSynced,
            'l' => Testimony::MayHaveLost,
            _ => Testimony::MayHold,
        };
        must_wait(&testimonies.chars().map(testimony).collect::<Vec<_>>())
    }

    #[test]
    fn an_entry_commits_early_with_one_voter_more_than_a_majority() {
        let reached =
            |synced: &[u64]| synced_by_quorum(synced.iter().copied().map(Index).collect());
        assert_eq!(reached(&[9, 5, 7, 8, 6]), Some(Index(6)));
        assert_eq!(reached(&[9, 5, 7, 8]), Some(Index(5)));
        assert_eq!(reached(&[9, 5, 7]), Some(Index(5)));
        assert_eq!((reached(&[9, 5]), reached(&[9])), (None, None));
    }

    #[test]
    fn a_bare_majority_overrules_one_intent_but_not_two() {
        for testimonies in ["nnn--", "nnl--", "nnll-", "nl-", "nll-"] {
            assert!(!waits(testimonies), "{testimonies}");
        }
        for testimonies in ["nll--", "lll--", "nlll-", "ll-", "lll-"] {
            assert!(waits(testimonies), "{testimonies}");
        }
    }

    #[test]
    fn nobody_waits_once_every_voter_has_been_heard() {
        for testimonies in ["l", "ll", "lll", "nllll", "lllll"] {
            assert!(!waits(testimonies), "{testimonies}");
        }
    }

    #[test]
    fn nothing_commits_early_from_a_membership_that_is_not_adopted() {
        let mut cx = context(Mode::Strict, 3);
        assert_eq!(limit(&cx), Index(10));
        cx.identity.pending.push(Membership { position: at(1, 7), ..Membership::default() });
        assert_eq!(limit(&cx), Index(6));
    }
}
