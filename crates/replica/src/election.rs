//! Whose votes count (rules 3 and 4).
//!
//! raft-rs counts every grant alike, the candidate's own included. So grants are held back from it
//! until this module says that they win.

use tidemark_log::{Index, Position, Term, Tier};

use crate::{Config, Rule};

/// The mark of a node that may have acknowledged anything in `term`.
pub(crate) fn end_of(term: Term) -> Position {
    Position { term, index: Index(u64::MAX) }
}

/// What a candidate knows of one voter, itself included.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Ballot {
    /// It granted, and has forgotten nothing.
    Sure,
    /// It granted while in doubt, with this mark.
    InDoubt(Position),
    /// Its address answers with another disk's id.
    Gone,
    /// It refused, or has not been heard.
    Missing,
}

impl Ballot {
    pub fn granted(doubt: Option<Position>) -> Self {
        doubt.map_or(Self::Sure, Self::InDoubt)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Outcome {
    /// The candidate holds every committed entry.
    Won,
    /// Relaxed only: it holds every committed entry that still exists.
    WonInDoubt,
    NotWon,
}

/// Judges an election for a candidate whose log ends at `last`, from one ballot for each voter.
pub(crate) fn judge(config: &Config, last: Position, ballots: &[Ballot]) -> Outcome {
    let majority = ballots.len() / 2 + 1;
    let count = |test: &dyn Fn(Ballot) -> bool| ballots.iter().filter(|it| test(**it)).count();
    let sure = count(&|ballot| ballot == Ballot::Sure);
    let in_doubt = count(&|ballot| matches!(ballot, Ballot::InDoubt(_)));
    let above = count(&|ballot| matches!(ballot, Ballot::InDoubt(mark) if mark > last));
    let gone = count(&|ballot| ballot == Ballot::Gone);

    match config.tier {
        // A strict mark covers everything that its node acknowledged, so a vote for a log that
        // reaches the mark is as good as any.
        Tier::Strict if sure + in_doubt - above >= majority => Outcome::Won,
        Tier::Relaxed if sure >= majority => Outcome::Won,
        // A committed entry may now be on a single disk, so all that exist must be asked. And if
        // a majority may have flushed more than the winner has, then this is not the loss of
        // unflushed writes that the tier allows.
        Tier::Relaxed
            if sure + in_doubt >= majority
                && (sure + in_doubt + gone == ballots.len() || !config.keeps(Rule::Unanimity))
                && (above + gone < majority || !config.keeps(Rule::MajorityOfMarks)) =>
        {
            Outcome::WonInDoubt
        }
        Tier::Strict | Tier::Relaxed => Outcome::NotWon,
    }
}
