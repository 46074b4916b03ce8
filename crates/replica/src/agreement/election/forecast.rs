//! Predicts an election from the voters' statuses, to tell the operator why there is no leader.

use tidemark_log::{Index, Mode, Position};
use tidemark_mutant::mutant;

use super::stand_in;
use super::tally::{Ballot, Outcome, judge};
use crate::ids::Name;
use crate::node::context::Context;
use crate::safety::quorum::{self, Voice};
use crate::serving::waiting::Waiting;

/// How the voters that answer would vote for the one among them with the longest log.
pub(crate) struct Forecast {
    /// One ballot for each voter.
    ballots: Vec<Ballot>,
    /// The end of the longest log among the voters' own disks.
    longest: Position,
    silent: Vec<Name>,
    /// The seats that have another disk now.
    gone: Vec<Name>,
    /// The wait for one of those, if it has what a relaxed cluster would give up.
    longer_disk: Option<Waiting>,
}

impl Forecast {
    pub fn new(cx: &Context) -> Self {
        Self::with_own_log(cx, cx.last(), cx.identity.doubt.ack_mark())
    }

    /// The forecast if this node had lost its entries from `from` on.
    pub fn without_entries(cx: &Context, from: Index) -> Self {
        let kept = cx.log().position(from - 1).unwrap_or_default();
        Self::with_own_log(cx, kept, cx.identity.doubt.ack_mark().max(Some(cx.last())))
    }

    /// Whether another voter that answers may have this node's entry at `index`.
    pub fn another_may_hold(cx: &Context, index: Index) -> bool {
        mutant!(CutOnlyCopies => return false);
        mutant!(CutOnAnothersWord => return false);
        Some(Self::without_entries(cx, index).longest) >= cx.log().position(index)
    }

    /// Whether a leader could be elected without those entries. If no other voter has them, they have then
    /// never committed. An election in doubt does not show that.
    pub fn can_spare_entries(cx: &Context, from: Index) -> bool {
        mutant!(CutOnlyCopies => return true);
        let Self { ballots, longest, .. } = Self::without_entries(cx, from);
        let voices: Vec<Voice> =
            cx.membership().voters().map(|voter| quorum::expected_voice(cx, voter)).collect();
        let outcome = judge(cx.mode(), longest, &ballots, &voices);
        mutant!(CutForElectionInDoubt => return outcome != Outcome::NotWon);
        outcome == Outcome::Won
    }

    fn with_own_log(cx: &Context, own_last: Position, own_ack_mark: Option<Position>) -> Self {
        let mut longest = Position::default();
        let (mut ballots, mut silent, mut gone) = (Vec::new(), Vec::new(), Vec::new());
        for voter in cx.membership().voters() {
            let status = cx.occupant(&voter.name).filter(|status| !status.has_halted);
            let (disk, last, ack_mark) = match status {
                Some(status) => (status.stamp.disk, status.last, status.ack_mark),
                None if voter.name == cx.config.name => (cx.disk(), own_last, own_ack_mark),
                None => {
                    silent.push(voter.name.clone());
                    ballots.push(Ballot::Missing);
                    continue;
                }
            };
            if disk == voter.disk {
                longest = longest.max(last);
                ballots.push(Ballot::granted(ack_mark));
            } else {
                gone.push(voter.name.clone());
                ballots.push(Ballot::Gone);
            }
        }
        let mut longer_disk = None;
        for (voter, ballot) in cx.membership().voters().zip(&mut ballots) {
            let holds_more = stand_in::holds_more(cx, voter, longest);
            if holds_more.is_some() && cx.mode() == Mode::Relaxed {
                *ballot = Ballot::Missing;
                longer_disk = holds_more;
            }
        }
        Self { ballots, longest, silent, gone, longer_disk }
    }

    pub fn why_no_leader(self, cx: &Context) -> Waiting {
        let Self { ballots, longest, silent, gone, longer_disk } = self;
        let majority = cx.membership().majority();
        let disks_left = ballots.len() - gone.len();
        let wins =
            |voices: &[Voice]| judge(cx.mode(), longest, &ballots, voices) != Outcome::NotWon;
        let voices: Vec<Voice> =
            cx.membership().voters().map(|voter| quorum::expected_voice(cx, voter)).collect();
        if wins(&vec![Voice::Confirmed; ballots.len()]) {
            let needs_more = !wins(&voices) || quorum::awaited_third(cx).is_some();
            let is_for_reboots = needs_more && voices.contains(&Voice::Unconfirmed);
            let voters = cx.membership().voters().zip(&ballots);
            let in_doubt =
                voters.filter(|(_, it)| matches!(it, Ballot::InDoubt(mark) if *mark > longest));
            let in_doubt = in_doubt.map(|(voter, _)| voter.name.clone()).collect();
            if is_for_reboots { awaiting_more_voters(cx, in_doubt) } else { Waiting::Election }
        } else if disks_left < majority {
            Waiting::DisksGone { gone }
        } else if disks_left - silent.len() < majority {
            Waiting::NoMajority { silent }
        } else if let Some(waiting) = longer_disk.filter(|_| silent.is_empty()) {
            waiting
        } else if silent.is_empty() {
            Waiting::PossibleLoss
        } else {
            Waiting::DoubtNeedsOthers { silent }
        }
    }
}

/// Names the voters that have rebooted, and those that could make a quorum with them. The voters that are
/// `in_doubt` have lost entries which no other log has.
pub(crate) fn awaiting_more_voters(cx: &Context, in_doubt: Vec<Name>) -> Waiting {
    let with_voice = |voice| -> Vec<Name> {
        let voters = cx.membership().voters().filter(|it| quorum::expected_voice(cx, it) == voice);
        voters.map(|voter| voter.name.clone()).collect()
    };
    let mut awaited = with_voice(Voice::Absent);
    awaited.extend(quorum::awaited_third(cx).map(|it| it.name.clone()));
    Waiting::Unconfirmed { rebooted: with_voice(Voice::Unconfirmed), awaited, in_doubt }
}

#[cfg(test)]
mod tests {
    use tidemark_log::Mode;

    use super::*;
    use crate::testing::{at, context, hear, name};

    #[test]
    fn a_bare_majority_with_a_rebooted_voter_names_the_voters_that_it_awaits() {
        let mut cx = context(Mode::Strict, 5);
        hear(&mut cx, 1, |_| {});
        hear(&mut cx, 2, |status| status.is_confirmed = false);
        let (rebooted, awaited) = (vec![name(2)], vec![name(3), name(4)]);
        assert_eq!(
            Forecast::new(&cx).why_no_leader(&cx),
            Waiting::Unconfirmed { rebooted, awaited, in_doubt: Vec::new() }
        );
        hear(&mut cx, 3, |status| status.is_confirmed = false);
        assert_eq!(Forecast::new(&cx).why_no_leader(&cx), Waiting::Election);
    }

    #[test]
    fn the_reason_changes_as_voters_in_doubt_return() {
        let mut cx = context(Mode::Strict, 3);
        let forecast = |cx: &Context| Forecast::new(cx).why_no_leader(cx);
        assert_eq!(forecast(&cx), Waiting::NoMajority { silent: vec![name(1), name(2)] });
        hear(&mut cx, 1, |status| status.ack_mark = Some(at(1, 11)));
        assert_eq!(forecast(&cx), Waiting::DoubtNeedsOthers { silent: vec![name(2)] });
        hear(&mut cx, 2, |status| status.ack_mark = Some(at(1, 11)));
        assert_eq!(forecast(&cx), Waiting::PossibleLoss);
        hear(&mut cx, 2, |status| status.last = at(1, 11));
        assert_eq!(forecast(&cx), Waiting::Election);
    }
}
