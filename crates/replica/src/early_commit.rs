//! Strict tier: committing after one fsync instead of two, without losing a damaged last write.
//!
//! An entry is *synced* on a node after its own fsync, and *durable* after the next one, which puts
//! the mark on disk past it. A node that loses a durable entry knows so, and is in doubt. A node
//! that loses a synced entry finds only an *intent*, and so does a node whose power failed in the
//! middle of an fsync. That is common, so one intent must not be enough to hold up an election.
//!
//! An entry therefore commits when it is durable on a majority, which raft-rs counts, or *early*,
//! when it is synced on one voter more than a majority. The extra copy is what lets an election
//! overrule one intent. Both halves of that bargain are in this module.

use tidemark_log::{Index, Position};

use crate::Mutant;

/// How many voters must have synced an entry for it to commit early. With one or two voters there
/// are never that many, and every entry waits for the mark.
pub(crate) fn quorum(voters: usize) -> usize {
    let majority = voters / 2 + 1;
    if crate::lacks(Mutant::EarlyCommitByMajority) { majority + 1 } else { majority }
}

/// The highest index that enough voters have synced, given the index that each has.
pub(crate) fn synced_by_quorum(mut synced: Vec<Index>) -> Option<Index> {
    let quorum = quorum(synced.len());
    synced.sort_unstable();
    synced.into_iter().nth_back(quorum - 1)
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
    /// `forgotten` is the furthest that the voter may have synced and lost.
    pub fn of(forgotten: Option<Position>, last: Position) -> Self {
        if forgotten > Some(last) { Self::MayHaveLost } else { Self::NeverSynced }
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
    let count = |wanted| testimonies.iter().filter(|it| **it == wanted).count();
    let (lost, unheard) = (count(Testimony::MayHaveLost), count(Testimony::MayHold));
    let majority = testimonies.len() / 2 + 1;
    let may_have_committed = lost + unheard > majority;
    may_have_committed
        && (unheard > 0 || !crate::lacks(Mutant::AwaitTornWrite))
        && crate::lacks(Mutant::IgnoreEarlyCommit)
}

#[cfg(test)]
mod tests {
    use super::*;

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
}
