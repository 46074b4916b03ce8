//! Decides from the voters' ballots whether a candidate has won, when some of them are in doubt.

use tidemark_log::{Mode, Position};
use tidemark_mutant::mutant;

use crate::safety::quorum::{Voice, is_quorum};

/// What a candidate knows of one voter, itself included.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Ballot {
    /// It granted its vote, and has lost nothing.
    Sure,
    /// It granted its vote while in doubt, with this ack mark.
    InDoubt(Position),
    /// Its address answers with another disk's id.
    Gone,
    /// It refused, or has not been heard.
    Missing,
}

impl Ballot {
    pub fn granted(ack_mark: Option<Position>) -> Self {
        ack_mark.map_or(Self::Sure, Self::InDoubt)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Outcome {
    /// The candidate holds every committed entry.
    Won,
    /// In relaxed mode only: it holds every committed entry that still exists.
    WonInDoubt,
    NotWon,
}

/// Judges an election for a candidate whose log ends at `last`, from one ballot for each voter.
/// `voices` says how each of them counts towards a [quorum](crate::safety::quorum).
pub(crate) fn judge(mode: Mode, last: Position, ballots: &[Ballot], voices: &[Voice]) -> Outcome {
    assert_eq!(ballots.len(), voices.len());
    // `in_doubt` says what becomes of a vote with that ack mark and that voice.
    let has_quorum = |in_doubt: &dyn Fn(Position, Voice) -> Voice| {
        is_quorum(ballots.iter().zip(voices).map(|(ballot, voice)| match (*ballot, *voice) {
            (Ballot::InDoubt(ack_mark), voice) => in_doubt(ack_mark, voice),
            (Ballot::Sure, voice) => voice,
            (Ballot::Gone | Ballot::Missing, _) => Voice::Absent,
        }))
    };
    // A strict ack mark covers everything that its node acknowledged, so a vote for a log that
    // reaches the mark is as good as any.
    let if_reached = |ack_mark, voice| if ack_mark <= last { voice } else { Voice::Absent };
    match mode {
        Mode::Strict if has_quorum(&if_reached) => Outcome::Won,
        Mode::Relaxed if has_quorum(&|_, _| Voice::Absent) => Outcome::Won,
        Mode::Relaxed
            if has_quorum(&|_, voice| voice)
                && every_disk_has_granted(ballots)
                && loses_only_unsynced_entries(last, ballots) =>
        {
            Outcome::WonInDoubt
        }
        Mode::Strict | Mode::Relaxed => Outcome::NotWon,
    }
}

/// In relaxed mode, votes in doubt count only if every voter whose disk still exists has granted.
///
/// A, B and C commit entry 10, and B and C lose it in a power cut. It is now on A alone, so an
/// election without A would lose an entry that could have been kept.
fn every_disk_has_granted(ballots: &[Ballot]) -> bool {
    mutant!(NoUnanimity => return true);
    !ballots.contains(&Ballot::Missing)
}

/// Relaxed mode may lose entries that were not synced, but none that a majority had synced.
///
/// If as many voters as could hold such an entry have an ack mark beyond the winner's log, or are
/// gone, the cluster waits for the operator. For an even number of voters that is half, and not a
/// majority: A and B of three voters sync an entry, and B is then removed. If A loses the entry,
/// its ack mark is the only sign of that among the two who are left.
fn loses_only_unsynced_entries(last: Position, ballots: &[Ballot]) -> bool {
    mutant!(IgnoreMarksAbove => return true);
    let gone = count(ballots, |ballot| ballot == Ballot::Gone);
    marks_above(last, ballots) + gone < ballots.len().div_ceil(2)
}

fn marks_above(last: Position, ballots: &[Ballot]) -> usize {
    count(ballots, |ballot| matches!(ballot, Ballot::InDoubt(ack_mark) if ack_mark > last))
}

fn count(ballots: &[Ballot], test: impl Fn(Ballot) -> bool) -> usize {
    ballots.iter().filter(|ballot| test(**ballot)).count()
}

#[cfg(test)]
mod tests {
    use tidemark_log::{Index, Term};

    use super::*;
    use crate::saved::doubt::end_of;

    /// One letter for each voter: `S`ure, `G`one, `-` for missing, and in doubt with a mark
    /// `b`elow, `a`t or `o`ver the candidate's log, or with `i`nfinity in its term.
    fn outcome(mode: Mode, ballots: &str, voice: Voice) -> Outcome {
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
        judge(
            mode,
            at(10),
            &ballots.chars().map(ballot).collect::<Vec<_>>(),
            &vec![voice; ballots.len()],
        )
    }

    fn assert_all(mode: Mode, expected: Outcome, elections: &[&str]) {
        for ballots in elections {
            assert_eq!(outcome(mode, ballots, Voice::Confirmed), expected, "{mode}: {ballots}");
        }
    }

    #[test]
    fn a_sure_majority_wins_in_either_mode() {
        for mode in [Mode::Strict, Mode::Relaxed] {
            assert_all(mode, Outcome::Won, &["S", "SS-", "SSG", "SSS--", "SSSii"]);
            assert_all(mode, Outcome::NotWon, &["S-", "S--", "SGG", "SS--", "SSGGG"]);
        }
    }

    #[test]
    fn unconfirmed_voters_need_one_more_even_if_the_rest_have_lost_entries() {
        let wins = |mode, ballots| outcome(mode, ballots, Voice::Unconfirmed) != Outcome::NotWon;
        for ballots in ["S", "SSS", "SSa", "SSSa-", "SSSSi"] {
            assert!(wins(Mode::Strict, ballots), "{ballots}");
        }
        assert!(wins(Mode::Relaxed, "aaaaG"));
        for ballots in ["SS-", "SSG", "SSS--", "SSSi-", "SSSGG", "aaaGG"] {
            assert!(!wins(Mode::Strict, ballots) && !wins(Mode::Relaxed, ballots), "{ballots}");
        }
        assert!(!wins(Mode::Strict, "SSi") && !wins(Mode::Strict, "SSSii"));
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
    fn nobody_wins_a_relaxed_election_if_a_majority_may_have_synced_more() {
        assert_all(Mode::Relaxed, Outcome::WonInDoubt, &["Sao", "aaaoi", "aaaoG"]);
        assert_all(Mode::Relaxed, Outcome::NotWon, &["o", "Soi", "SoG", "SSooG", "SaiGG"]);
    }

    #[test]
    fn half_of_an_even_number_of_voters_may_be_all_that_is_left_of_a_majority() {
        assert_all(Mode::Relaxed, Outcome::WonInDoubt, &["Sa", "Saao", "SaaG"]);
        assert_all(Mode::Relaxed, Outcome::NotWon, &["So", "SSoo", "SaoG"]);
    }
}
