//! Whose votes count (rules 3 and 4).
//!
//! raft-rs counts every grant alike, the candidate's own included. So grants are held back from it
//! until this module says that they win.

use tidemark_log::{Index, Mode, Position, Term};

use crate::{Config, Mutant};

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
        Mode::Strict if sure + in_doubt - above >= majority => Outcome::Won,
        Mode::Relaxed if sure >= majority => Outcome::Won,
        // A committed entry may now be on a single disk, so all that exist must be asked. And if
        // a majority may have flushed more than the winner has, then this is not the loss of
        // unflushed writes that the tier allows.
        Mode::Relaxed
            if sure + in_doubt >= majority
                && (sure + in_doubt + gone == ballots.len()
                    || !crate::lacks(Mutant::NoUnanimity))
                && (above + gone < fewest_holders(ballots.len())
                    || !crate::lacks(Mutant::IgnoreMarksAbove)) =>
        {
            Outcome::WonInDoubt
        }
        Mode::Strict | Mode::Relaxed => Outcome::NotWon,
    }
}

/// The fewest of these voters that can hold an entry which a majority has synced.
///
/// For an even number that is half, and not a majority. A and B of three voters sync an entry, and B
/// is then removed. If A loses the entry, its mark is the only sign of that among the two who are left.
fn fewest_holders(voters: usize) -> usize {
    voters.div_ceil(2)
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    pub fn config(tier: Mode) -> Config {
        Config {
            name: "n0".into(),
            initial_cluster: [].into(),
            client_address: String::new(),
            tier,
            join: false,
            listen_ticks: 0,
            window: 0,
            retain_bytes: 0,
            pin_bytes_max: 0,
            recent_bytes_max: 0,
            backlog_bytes_max: 0,
            lag_entries_max: 0,
            seed: 0,
        }
    }

    /// One letter for each voter: `S`ure, `G`one, `-` for missing, and in doubt with a mark
    /// `b`elow, `a`t or `o`ver the candidate's log, or with `i`nfinity in its term.
    fn outcome(tier: Mode, ballots: &str) -> Outcome {
        let at = |index| Position { term: Term(3), index: Index(index) };
        let ballot = |letter| match letter {
            'S' => Ballot::Sure,
            'G' => Ballot::Gone,
            'b' => Ballot::InDoubt(end_of(Term(2))),
            'a' => Ballot::InDoubt(at(10)),
            'o' => Ballot::InDoubt(at(11)),
            'i' => Ballot::InDoubt(end_of(Term(3))),
            _ => Ballot::Missing,
        };
        judge(&config(tier), at(10), &ballots.chars().map(ballot).collect::<Vec<_>>())
    }

    fn assert_all(tier: Mode, expected: Outcome, elections: &[&str]) {
        for ballots in elections {
            assert_eq!(outcome(tier, ballots), expected, "{tier}: {ballots}");
        }
    }

    #[test]
    fn a_sure_majority_wins_in_either_tier() {
        for tier in [Mode::Strict, Mode::Relaxed] {
            assert_all(tier, Outcome::Won, &["S", "SS-", "SSG", "SSS--", "SSSii"]);
            assert_all(tier, Outcome::NotWon, &["S-", "S--", "SGG", "SS--", "SSGGG"]);
        }
    }

    #[test]
    fn a_strict_vote_in_doubt_counts_only_for_a_log_that_reaches_its_mark() {
        assert_all(Mode::Strict, Outcome::Won, &["a", "Sa-", "ab-", "SSa--", "SSaoo"]);
        assert_all(Mode::Strict, Outcome::NotWon, &["o", "So-", "Sio", "SSo--", "SSiio"]);
    }

    #[test]
    fn a_relaxed_vote_in_doubt_counts_only_if_every_disk_that_exists_grants() {
        assert_all(Mode::Relaxed, Outcome::WonInDoubt, &["a", "Saa", "SaG", "bbbbb", "SaaGG"]);
        assert_all(Mode::Relaxed, Outcome::NotWon, &["Sa-", "SSaa-", "SaaG-", "aGG"]);
    }

    #[test]
    fn nobody_wins_a_relaxed_election_if_a_majority_may_have_flushed_more() {
        assert_all(Mode::Relaxed, Outcome::WonInDoubt, &["Sao", "aaaoi", "aaaoG"]);
        assert_all(Mode::Relaxed, Outcome::NotWon, &["o", "Soi", "SoG", "SSooG", "SaiGG"]);
    }

    #[test]
    fn half_of_an_even_number_of_voters_may_be_all_that_is_left_of_a_majority() {
        assert_all(Mode::Relaxed, Outcome::WonInDoubt, &["Sa", "Saao", "SaaG"]);
        assert_all(Mode::Relaxed, Outcome::NotWon, &["So", "SSoo", "SaoG"]);
    }
}
