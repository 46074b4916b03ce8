//! Predicts an election from the voters' statuses, to tell the operator why there is no leader.

use tidemark_log::Position;

use super::tally::{Ballot, Outcome, judge};
use crate::context::Context;
use crate::ids::Name;
use crate::waiting::Waiting;

/// How the voters that answer would vote for the one among them with the longest log.
pub(crate) struct Forecast {
    /// One ballot for each voter.
    ballots: Vec<Ballot>,
    /// The end of the longest log among the voters' own disks.
    longest: Position,
    silent: Vec<Name>,
    /// The seats that have another disk now.
    gone: Vec<Name>,
}

impl Forecast {
    pub fn new(cx: &Context) -> Self {
        let mut longest = Position::default();
        let (mut ballots, mut silent, mut gone) = (Vec::new(), Vec::new(), Vec::new());
        for voter in cx.membership().voters() {
            let status = cx.occupant(&voter.name).filter(|status| !status.has_halted);
            let (disk, last, ack_mark) = match status {
                Some(status) => (status.stamp.disk, status.last, status.ack_mark),
                None if voter.name == cx.config.name => {
                    (cx.disk(), cx.last(), cx.identity.doubt.ack_mark())
                }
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
        Self { ballots, longest, silent, gone }
    }

    pub fn why_no_leader(self, cx: &Context) -> Waiting {
        let Self { ballots, longest, silent, gone } = self;
        let majority = cx.membership().majority();
        let disks_left = ballots.len() - gone.len();
        if judge(cx.mode(), longest, &ballots) != Outcome::NotWon {
            Waiting::Election
        } else if disks_left < majority {
            Waiting::DisksGone { gone }
        } else if disks_left - silent.len() < majority {
            Waiting::NoMajority { silent }
        } else if silent.is_empty() {
            Waiting::PossibleLoss
        } else {
            Waiting::DoubtNeedsOthers { silent }
        }
    }
}

#[cfg(test)]
mod tests {
    use tidemark_log::Mode;

    use super::*;
    use crate::testing::{at, context, hear, name};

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
