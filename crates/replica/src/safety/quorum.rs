//! Decides which voters are enough to elect a leader, commit an entry or confirm a read.
//!
//! A disk that was restored from a block-level snapshot, or that lied about an fsync, looks exactly
//! like an honest one after a reboot. So we do not try to tell the two apart. A voter is
//! *unconfirmed* from a start at which nothing in its runtime directory vouches for its log, until
//! it [has caught up](has_heard_quorum_in_term) with a leader. No quorum rests on the word of one
//! such voter, and so no single disk can lose an acknowledged write.
//!
//! Two voters are a quorum even then, because there is no other to ask. But a quorum of two and a quorum
//! of three may share only the disk that forgot. So while the log changes two voters into three, or
//! three into two, whatever needs a quorum needs one of the old voters and one of the new.

use tidemark_log::Index;
use tidemark_mutant::mutant;

use crate::node::context::Context;
use crate::protocol::status::PeerStatus;
use crate::safety::fork;
use crate::saved::membership::{Member, Membership};

/// How one voter counts towards a quorum.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Voice {
    /// It agrees, and its disk has forgotten nothing unnoticed.
    Confirmed,
    /// It agrees, but its disk may have gone back in time.
    Unconfirmed,
    /// It disagrees, or has not been heard.
    Absent,
}

impl Voice {
    /// The voice of a voter that agrees.
    pub fn of(is_confirmed: bool) -> Self {
        if is_confirmed { Self::Confirmed } else { Self::Unconfirmed }
    }
}

/// A majority that needs an unconfirmed voter needs one voter more, unless there is no other to ask.
/// There is one voice for each voter.
///
/// A, B and C commit entry 10. The power fails, and C boots on a snapshot from before that entry. If
/// C, D and E were enough, they would elect a leader without it. Any fourth voter has the entry.
///
/// A disk that is known to have forgotten is no such voter, be it empty, a copy or in doubt. A and B commit
/// entry 10. A is damaged or restored from a backup, and B is rolled back. B and C must then not be enough.
pub(crate) fn is_quorum(voices: impl IntoIterator<Item = Voice>) -> bool {
    let mut counts = [0; 3];
    voices.into_iter().for_each(|voice| counts[voice as usize] += 1);
    let [confirmed, unconfirmed, absent] = counts;
    let (agreed, majority) = (confirmed + unconfirmed, counts.iter().sum::<usize>() / 2 + 1);
    confirmed >= majority || agreed > majority || (agreed == majority && absent == 0)
}

/// The highest value that a quorum has reached. `reached` gives a voter's value, if it has one, and
/// whether that voter is confirmed.
pub(crate) fn reached<T: Copy + Ord>(
    membership: &Membership,
    reached: impl FnMut(&Member) -> Option<(T, bool)>,
) -> Option<T> {
    let values: Vec<Option<(T, bool)>> = membership.voters().map(reached).collect();
    let has_quorum = |wanted: &T| {
        let enough = values.iter().map(|value| value.filter(|(value, _)| value >= wanted));
        is_quorum(enough.map(|it| it.map_or(Voice::Absent, |(_, confirmed)| Voice::of(confirmed))))
    };
    values.iter().flatten().map(|(value, _)| *value).filter(has_quorum).max()
}

/// The highest index that a quorum has acknowledged. `acknowledged` gives a voter's index, and whether
/// that voter is confirmed. The leader and its followers both count with this.
///
/// A leads B, and both are cut off while C, D and E elect D. C then boots on a snapshot from A's
/// term. If its acknowledgement completed a majority, A would overwrite what D has committed.
pub(crate) fn committable(
    cx: &Context,
    acknowledged: impl Fn(&Member) -> Option<(Index, bool)>,
) -> Index {
    let index = reached(cx.membership(), &acknowledged).unwrap_or_default();
    cx.pending_joint().map_or(index, |next| index.min(limit_under(next, acknowledged)))
}

/// A change between two voters and three, and whatever follows it, commit only on a quorum of the new
/// voters as well.
///
/// A and B commit entry 10, and then B's removal. A boots on a snapshot from before both. A and C are
/// now all the voters, and neither has entry 10.
///
/// Or A leads B, and has yet to learn that C's promotion has committed. C elects B, and they commit
/// entry 10. B boots on a snapshot. As all the voters that they know, A and B commit another.
fn limit_under(
    next: &Membership,
    acknowledged: impl FnMut(&Member) -> Option<(Index, bool)>,
) -> Index {
    mutant!(CommitWithOldVotersAlone => if next.voters().count() == 2 { return Index(u64::MAX) });
    mutant!(CommitWithoutThird => if next.voters().count() == 3 { return Index(u64::MAX) });
    reached(next, acknowledged).unwrap_or_default().max(next.position.index - 1)
}

/// To catch up with a leader confirms a voter only if a quorum has said, since that voter started,
/// that it has seen no later term.
///
/// A leads B, and both are cut off. C, D and E elect D, and sell a slot. C then boots on a snapshot
/// from A's term. If catching up with A confirmed it, A, B and C would sell that slot again.
pub(crate) fn has_heard_quorum_in_term(cx: &mut Context) -> bool {
    mutant!(ConfirmByAnyLeader => return true);
    let quorums: Vec<Membership> = deciders(cx).cloned().collect();
    quorums.iter().all(|voters| knows_no_later_term(cx, voters))
}

/// The memberships that each need a quorum.
fn deciders(cx: &Context) -> impl Iterator<Item = &Membership> {
    let next = cx.pending_joint();
    mutant!(ConfirmWithoutThird => return None.into_iter().chain([cx.membership()]));
    next.into_iter().chain([cx.membership()])
}

fn knows_no_later_term(cx: &mut Context, membership: &Membership) -> bool {
    is_quorum(membership.voters().map(|voter| {
        match cx
            .peers
            .latest(voter)
            .filter(|status| is_witness(status))
            .map(|status| (status.term, status.is_confirmed))
        {
            _ if voter.disk == cx.disk() => Voice::Unconfirmed,
            _ if cx.heard_starts.superseded_by(voter.disk).is_some() => Voice::Absent,
            Some((term, _)) if term > cx.raft.term() => Voice::Absent,
            Some((_, is_confirmed)) if fork::has_caught_up_with(cx, voter) => {
                Voice::of(is_confirmed)
            }
            _ => Voice::Absent,
        }
    }))
}

/// Only a voter that has saved this node's start helps to confirm it.
///
/// C's volume moves to another machine while B's log hangs, and A and C sell a slot. C then starts on its
/// first machine, from a snapshot that the runtime directory there still vouches for. Only B can tell.
fn is_witness(status: &PeerStatus) -> bool {
    mutant!(ConfirmByUnsavedWitness => return true);
    status.has_saved_start
}

/// The member that an election among two voters must wait for, if one of them is unconfirmed. Their
/// log promotes it, and it has not said that it holds no more than this node.
///
/// A and B promote C, but B never learns that this has committed. A and C commit entry 10, and A then
/// boots on a snapshot. As all the voters that they know, A and B would elect a leader without it.
pub(crate) fn awaited_third(cx: &Context) -> Option<&Member> {
    mutant!(IgnoreThirdVoter => return None);
    let holds_no_more = |it: &Member| {
        it.disk == cx.disk() || cx.status_of(it).is_some_and(|status| status.last <= cx.last())
    };
    thirds(cx).find(|it| !holds_no_more(it))
}

/// The learners that this log promotes, if there are two voters.
fn thirds(cx: &Context) -> impl Iterator<Item = &Member> {
    let ours = cx.membership();
    let pending = cx.identity.pending.iter().filter(|it| cx.log().holds(it.position));
    let promoted = pending.flat_map(Membership::voters).filter(|it| !ours.is_voter(it.disk));
    promoted.filter(|_| ours.voters().count() == 2)
}

/// The members whose longer logs keep this voter from being elected with these voices. A candidate that needs
/// unconfirmed voters waits for every voter that answers with a longer log.
///
/// A, B and C commit entry 10. The power fails, and B and C both boot on older snapshots. That is one more
/// than a quorum allows for. If the others gave up on A because its disk hangs, they would lose entry 10.
pub(crate) fn awaited_logs<'a>(
    cx: &'a Context,
    voices: &[Voice],
) -> Vec<(&'a Member, &'a PeerStatus)> {
    mutant!(IgnoreLongerVoter => return Vec::new());
    let ours = cx.membership();
    let confirmed = voices.iter().filter(|it| **it == Voice::Confirmed).count();
    if !cx.is_voter() || confirmed >= ours.majority() {
        return Vec::new();
    }
    let answering = ours.members.iter().filter_map(|it| Some((it, cx.status_of(it)?)));
    let longer = answering.filter(|(_, status)| status.last > cx.last());
    longer.filter(|(it, status)| ours.is_voter(it.disk) || awaits_learner(cx, status)).collect()
}

/// A learner cannot be elected. So it is awaited only where no other voter could have its entries, and only if
/// it can pass them on.
///
/// A is the only voter, and sells a slot, which its learner B stores too. A then boots on a snapshot, before B
/// has saved how far A had come. If A led at once, it would overwrite the last copy.
fn awaits_learner(cx: &Context, status: &PeerStatus) -> bool {
    mutant!(IgnoreLongerLearner => return false);
    mutant!(IgnoreThirdVoter => return false);
    let is_needed =
        cx.membership().voters().count() == 1 || thirds(cx).any(|it| it.disk == status.stamp.disk);
    is_needed && !cx.identity.doubt.reaches_beyond(cx.last())
}

/// The [expected voice](expected_voice) of each voter.
pub(crate) fn expected_voices(cx: &Context) -> Vec<Voice> {
    cx.membership().voters().map(|voter| expected_voice(cx, voter)).collect()
}

/// How a voter would count if it were asked now, going by its status.
pub(crate) fn expected_voice(cx: &Context, voter: &Member) -> Voice {
    match cx.status_of(voter) {
        _ if voter.disk == cx.disk() => Voice::of(cx.identity.doubt.is_confirmed()),
        Some(status) if status.is_log_stuck => Voice::Absent,
        Some(status) => Voice::of(status.is_confirmed),
        None => Voice::Absent,
    }
}

/// Whether the voters that answer would be a quorum, but for the reboots of some.
pub(crate) fn needs_one_more(cx: &Context) -> bool {
    deciders(cx).any(|membership| {
        let voices = || membership.voters().map(|voter| expected_voice(cx, voter));
        let answering = voices().filter(|it| matches!(it, Voice::Confirmed | Voice::Unconfirmed));
        answering.count() >= membership.majority() && !is_quorum(voices())
    })
}

#[cfg(test)]
mod tests {
    use tidemark_log::{Mode, Term};

    use super::*;
    use crate::testing::{context, disk, hear, voice};

    #[test]
    fn a_majority_that_needs_an_unconfirmed_voter_needs_one_more_or_all() {
        for voices in ["C", "U", "UU", "CC-", "UUU", "CCC--", "CCCU-", "UUUU-"] {
            assert!(is_quorum(voices.chars().map(voice)), "{voices}");
        }
        for voices in ["C-", "CU-", "UU-", "CCU-", "CCU--", "UUU--", "CC---"] {
            assert!(!is_quorum(voices.chars().map(voice)), "{voices}");
        }
    }

    #[test]
    fn a_value_is_reached_by_three_confirmed_voters_or_by_any_four() {
        let cx = context(Mode::Strict, 5);
        let reached = |confirmed: [bool; 5]| {
            let mut values = [9, 8, 7, 6, 5].into_iter().zip(confirmed);
            reached(cx.membership(), |_| values.next())
        };
        assert_eq!(reached([true, true, true, false, false]), Some(7));
        assert_eq!(reached([true, true, false, true, true]), Some(6));
        assert_eq!(reached([false; 5]), Some(6));
    }

    #[test]
    fn a_voter_in_a_later_term_does_not_help_to_confirm_this_one() {
        let mut cx = context(Mode::Strict, 5);
        (1..=2).for_each(|node| hear(&mut cx, node, |_| {}));
        hear(&mut cx, 3, |status| status.term = Term(2));
        assert!(!has_heard_quorum_in_term(&mut cx));
        hear(&mut cx, 4, |status| status.is_confirmed = false);
        assert!(has_heard_quorum_in_term(&mut cx));
    }

    #[test]
    fn neither_a_copy_nor_an_empty_disk_stands_in_for_its_voter() {
        for adoptable_as in [Some(disk(2)), None] {
            let mut cx = context(Mode::Strict, 3);
            hear(&mut cx, 1, |_| {});
            hear(&mut cx, 2, |status| {
                status.stamp.disk = disk(9);
                status.adoptable_as = adoptable_as;
            });
            assert_eq!(expected_voice(&cx, &cx.membership().members[2]), Voice::Absent);
            assert!(!has_heard_quorum_in_term(&mut cx));
            hear(&mut cx, 2, |_| {});
            assert!(has_heard_quorum_in_term(&mut cx));
        }
    }
}
