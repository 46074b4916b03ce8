//! Checks that each disk stands by what it has told its peers.
//!
//! A [`Pledge`] is what a message commits its sender to: a term, a vote, or holding some entries.

use std::collections::BTreeMap;

use tidemark_log::{Meta, Term};
use tidemark_replica::{DiskId, Pledge};

use crate::checks::history::History;
use crate::trace::At;
use crate::violation::{Checked, require};

#[derive(Default)]
pub struct VoteChecker {
    /// The highest term that each disk has spoken in.
    terms: BTreeMap<DiskId, Term>,
    /// The candidate that each disk has voted for in each term.
    votes: BTreeMap<(DiskId, Term), DiskId>,
    /// The leader of each term, as its disk and the incarnation of its process.
    leaders: BTreeMap<Term, (DiskId, u64)>,
    /// A disk of which two copies run, so that neither knows what the other has said.
    excused: Option<DiskId>,
}

impl VoteChecker {
    /// The disk in that machine sends a message. It must not vote twice in a term, or acknowledge
    /// entries before it holds them.
    pub fn note_pledge(
        &mut self,
        (machine, disk): (usize, DiskId),
        pledge: Pledge,
        history: &History,
    ) -> Checked {
        let term = match pledge {
            Pledge::Nothing | Pledge::Part => return Ok(()),
            Pledge::Term(_) | Pledge::Vote(..) if self.excused == Some(disk) => return Ok(()),
            Pledge::Term(term) => term,
            Pledge::Vote(term, candidate) => {
                let first = *self.votes.entry((disk, term)).or_insert(candidate);
                require!(first == candidate, Votes, "n{machine} voted twice in term {term}");
                term
            }
            Pledge::Entries(term, last) => {
                let held = history.holders(history.record(last)?).contains(&disk);
                require!(held, Majority, "n{machine} acknowledged {} too early", At(last));
                term
            }
        };
        let highest = self.terms.entry(disk).or_default();
        *highest = term.max(*highest);
        Ok(())
    }

    /// A disk starts with this term and vote. It must not have forgotten any that it spoke of.
    pub fn check_boot(&self, (machine, disk): (usize, DiskId), meta: &Meta) -> Checked {
        if self.excused == Some(disk) {
            return Ok(());
        }
        let (found, spoken) = (meta.term, self.terms.get(&disk).copied().unwrap_or_default());
        require!(
            found >= spoken,
            Votes,
            "n{machine} spoke in term {spoken} and is back in {found}"
        );
        let kept = self.votes.get(&(disk, found)).is_none_or(|it| meta.vote == Some(it.0));
        require!(kept, Votes, "n{machine} has forgotten its vote in term {found}");
        Ok(())
    }

    /// Two copies of that disk run from now on. A term must still have only one leader.
    #[cfg(test)]
    pub fn excuse(&mut self, disk: DiskId) {
        self.excused = Some(disk);
    }

    /// That disk has gone back in time unnoticed, so it cannot know what it has said.
    pub fn forget(&mut self, disk: DiskId) {
        self.terms.remove(&disk);
        self.votes.retain(|(voter, _), _| *voter != disk);
    }

    /// A sole voter leads before its term is synced, and sends nothing until it is. So it may rightly
    /// forget a term that it led, and lead it again. Returns such terms, and forgets them here too.
    pub fn annul_terms(&mut self, disk: DiskId, found: Term) -> Vec<Term> {
        let annulled = self.leaders.extract_if(.., |term, it| *term > found && it.0 == disk);
        annulled.map(|(term, _)| term).collect()
    }

    /// That process of that disk leads. No other process may ever lead the same term.
    pub fn note_leader(&mut self, term: Term, leader: (DiskId, u64)) -> Checked {
        let earlier = self.leaders.insert(term, leader);
        require!(earlier.is_none_or(|it| it == leader), OneLeader, "term {term} has two leaders");
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use tidemark_log::Mode;

    use super::*;
    use crate::checks::fixtures::{append_empty, at, broken, history_of_three};
    use crate::violation::Promise;

    const NODE: (usize, DiskId) = (0, DiskId(0));

    fn having_voted_for_disk_1_in_term_5() -> VoteChecker {
        let mut votes = VoteChecker::default();
        votes
            .note_pledge(NODE, Pledge::Vote(Term(5), DiskId(1)), &History::new(Mode::Strict))
            .unwrap();
        votes
    }

    #[test]
    fn a_vote_may_be_repeated_but_not_changed() {
        let (mut votes, history) =
            (having_voted_for_disk_1_in_term_5(), History::new(Mode::Strict));
        let mut vote =
            |disk| broken(votes.note_pledge(NODE, Pledge::Vote(Term(5), DiskId(disk)), &history));
        assert_eq!([vote(1), vote(2)], [None, Some(Promise::Votes)]);
    }

    #[test]
    fn a_boot_must_remember_the_term_and_the_vote() {
        let votes = having_voted_for_disk_1_in_term_5();
        let boot = |term, vote| {
            broken(votes.check_boot(NODE, &Meta { term: Term(term), vote, ..Meta::default() }))
        };
        assert_eq!([boot(5, Some(1)), boot(6, None)], [None; 2]);
        assert_eq!([boot(4, Some(1)), boot(5, None)], [Some(Promise::Votes); 2]);
    }

    #[test]
    fn only_relaxed_mode_acknowledges_an_entry_that_is_merely_written() {
        for (mode, expected) in [(Mode::Strict, Some(Promise::Majority)), (Mode::Relaxed, None)] {
            let mut history = history_of_three(mode);
            append_empty(&mut history, at(0, 0), at(1, 1), &[]);
            history.note_written(NODE.1, at(1, 1));
            let ack = Pledge::Entries(Term(1), at(1, 1));
            assert_eq!(broken(VoteChecker::default().note_pledge(NODE, ack, &history)), expected);
        }
    }

    #[test]
    fn a_restarted_process_cannot_lead_the_same_term_again() {
        let mut votes = VoteChecker::default();
        votes.note_leader(Term(1), (NODE.1, 1)).unwrap();
        assert_eq!(broken(votes.note_leader(Term(1), (NODE.1, 3))), Some(Promise::OneLeader));
    }
}
