//! What each disk has told the others, and whether it stands by that.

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
    votes: BTreeMap<(DiskId, Term), DiskId>,
    leaders: BTreeMap<Term, (DiskId, u64)>,
}

impl VoteChecker {
    /// The disk in that machine sends a message.
    pub fn note_pledge(
        &mut self,
        (machine, disk): (usize, DiskId),
        pledge: Pledge,
        history: &History,
    ) -> Checked {
        let term = match pledge {
            Pledge::Nothing | Pledge::Part => return Ok(()),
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
            Pledge::Synced(term, last) => {
                let held = history.record(last)?.synced.contains(&disk);
                require!(held, Majority, "n{machine} called {} synced too early", At(last));
                term
            }
        };
        let highest = self.terms.entry(disk).or_default();
        *highest = term.max(*highest);
        Ok(())
    }

    /// A disk starts with this term and vote.
    pub fn check_boot(&self, (machine, disk): (usize, DiskId), meta: &Meta) -> Checked {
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

    /// A sole voter leads before its term is flushed, and lets nothing out until it is. So a term
    /// that a disk led, and has rightly forgotten, never was. Returns such terms.
    pub fn annul_terms(&mut self, disk: DiskId, found: Term) -> Vec<Term> {
        let annulled = self.leaders.extract_if(.., |term, it| *term > found && it.0 == disk);
        annulled.map(|(term, _)| term).collect()
    }

    /// That process of that disk leads.
    pub fn note_leader(&mut self, term: Term, leader: (DiskId, u64)) -> Checked {
        let earlier = self.leaders.insert(term, leader);
        require!(earlier.is_none_or(|it| it == leader), OneLeader, "term {term} has two leaders");
        Ok(())
    }
}
