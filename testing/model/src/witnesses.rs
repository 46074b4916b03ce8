//! A model of the last holder of some writes in a relaxed cluster, whose other members are rolled back.
//!
//! They then open terms again, and trim their logs. So the holder can only compare who opened each term, and only
//! by what it has saved. Each term has an opening and one sale. The first cluster's openings are all different from the second's.

use stateright::{Model, Property, Representative};

use crate::search::{Search, Searchable};

const TERMS_MAX: u8 = 3;

/// One wrong rule. Tidemark once had each of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutant {
    /// A relaxed node records no openings.
    NoOpeningsIfRelaxed,
    /// A term's first commit waits for the next lazy save.
    SaveCommitTermLate,
    /// A start does not take the last opening from the state.
    ForgetOpeningOfState,
}

/// A broken promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Violation {
    /// The holder takes the others' state, although they have opened the term of its last sale again.
    ErasedOnlyCopy,
    /// It sets its data aside, although the others have every sale that it has.
    FalseAlarm,
}

/// One thing that happens.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Step {
    /// A leader opens the next term, and the holder syncs that entry.
    Open,
    /// The holder learns that this term's sale has committed. It has the opening from that entry, or from the leader's status.
    Commit,
    /// One tick passes.
    Tick,
    /// It makes a save that was not urgent.
    SaveLazily,
    /// Its state takes a snapshot.
    Snapshot,
    /// It crashes, and starts again with the present program.
    Restart,
    /// It returns to the others, who have gone back to the end of term `kept`. They have opened the later terms whose
    /// bits are set in `reopened`.
    #[expect(missing_docs, reason = "they are described above")]
    Return { kept: u8, reopened: u8 },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Record {
    /// A bit for each term whose opening it has noted.
    openings: u8,
    commit_term: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    term: u8,
    memory: Record,
    saved: Record,
    /// The last term that its state's snapshot has applied.
    applied_term: u8,
    /// Whether it still runs version 0.1, which notes no openings in relaxed mode.
    is_old_program: bool,
    /// The last term that it has stored under that version.
    last_old_term: u8,
    /// No rule reads this. It is the last term in which the holder has had a sale for a tick, or that version 0.1 has left in its state.
    owed_term: u8,
    has_set_aside: bool,
    violation: Option<Violation>,
}

impl Representative for State {
    fn representative(&self) -> Self {
        *self
    }
}

/// Visits every state, with at most one rule broken.
pub fn search(mutant: Option<Mutant>) -> Search<Violation, Step> {
    Holder(mutant).search()
}

#[derive(Clone, Copy)]
struct Holder(Option<Mutant>);

impl Holder {
    fn has(self, mutant: Mutant) -> bool {
        self.0 == Some(mutant)
    }

    fn tick(self, state: &mut State) {
        if state.is_old_program {
            return;
        }
        if state.memory.commit_term > state.saved.commit_term
            && !self.has(Mutant::SaveCommitTermLate)
        {
            state.saved = state.memory;
        }
        if state.memory.commit_term > state.last_old_term {
            state.owed_term = state.owed_term.max(state.memory.commit_term);
        }
    }

    fn restart(self, state: &mut State) {
        if std::mem::take(&mut state.is_old_program) {
            state.owed_term = state.applied_term;
        }
        let knows_later = state.saved.openings >> state.applied_term != 0;
        if state.applied_term > 0 && !knows_later && !self.has(Mutant::ForgetOpeningOfState) {
            state.saved.openings |= 1 << state.applied_term;
        }
        state.memory = state.saved;
        state.memory.commit_term = state.saved.commit_term.max(state.applied_term);
    }

    fn come_back(state: &mut State, kept: u8, reopened: u8) -> Option<()> {
        (!state.is_old_program && reopened.trailing_zeros() > kept.into()).then_some(())?;
        let Record { openings, commit_term } = state.memory;
        state.has_set_aside = (1..=commit_term).any(|term| openings & reopened & 1 << term != 0);
        if state.has_set_aside && commit_term <= kept {
            state.violation = Some(Violation::FalseAlarm);
        } else if !state.has_set_aside && reopened & 1 << state.owed_term != 0 {
            state.violation = Some(Violation::ErasedOnlyCopy);
        }
        Some(())
    }
}

impl Searchable for Holder {
    type Violation = Violation;

    fn violation(&self, state: &State) -> Option<Violation> {
        state.violation
    }
}

impl Model for Holder {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        [false, true].map(|is_old_program| State { is_old_program, ..State::default() }).into()
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        use Step::{Commit, Open, Restart, SaveLazily, Snapshot, Tick};
        if state.has_set_aside {
            return;
        }
        steps.extend([Open, Commit, Tick, SaveLazily, Snapshot, Restart]);
        for kept in 0..=state.term {
            steps.extend((0..2 << TERMS_MAX).map(|reopened| Step::Return { kept, reopened }));
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = *before;
        match step {
            Step::Open => {
                state.term = Some(state.term + 1).filter(|it| *it <= TERMS_MAX)?;
                if state.is_old_program {
                    state.last_old_term = state.term;
                }
            }
            Step::Commit => {
                state.memory.commit_term = state.term;
                if state.term > state.last_old_term && !self.has(Mutant::NoOpeningsIfRelaxed) {
                    state.memory.openings |= 1 << state.term;
                }
            }
            Step::Tick => self.tick(&mut state),
            Step::SaveLazily => state.saved = state.memory,
            Step::Snapshot => state.applied_term = state.memory.commit_term,
            Step::Restart => self.restart(&mut state),
            Step::Return { kept, reopened } => Self::come_back(&mut state, kept, reopened)?,
        }
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let sets_aside = |_: &Self, state: &State| state.has_set_aside;
        vec![Self::promises(), Property::sometimes("the holder keeps its data", sets_aside)]
    }
}
