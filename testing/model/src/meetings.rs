//! A model of what a leader tells one member about their last meeting, while either crashes and statuses overtake each other.
//!
//! The leader may be restored once, with its memory or only its disk, while the member is away. Its own progress is then
//! made up for, so no other evidence is left.

use stateright::{Model, Property, Representative};

use crate::search::{Search, Searchable};

const COMMITS_MAX: u8 = 2;
const STATUSES_MAX: u8 = 3;

/// One wrong rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutant {
    /// The leader tells of a meeting that it has yet to save.
    TellUnsaved,
    /// The member judges a status that a later one has overtaken.
    JudgeOutdated,
    /// The leader counts a meeting with a member that is behind its log.
    MeetWhileBehind,
}

/// A broken promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Violation {
    /// The member takes the leader's state, although it has been told of a meeting that came after the copy.
    ErasedOnlyCopy,
    /// It halts, although nobody was restored.
    FalseAlarm,
}

/// One thing that happens.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Step {
    /// The member commits an entry.
    Commit,
    /// The leader trims all that the member has, or the member catches up.
    ToggleBehind,
    /// The leader hears the member's commit.
    See,
    /// The leader saves its identity.
    Save,
    /// The leader is killed, and starts again.
    Restart,
    /// The leader sends a status.
    Send,
    /// The status with this number arrives.
    Receive(u8),
    /// The leader is copied.
    Copy,
    /// It is restored from that copy, and trims its log.
    Restore,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Leader {
    seen: u8,
    saved: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Status {
    met_at: u8,
    is_behind: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    leader: Leader,
    copy: Option<Leader>,
    is_restored: bool,
    commit: u8,
    is_behind: bool,
    /// By their numbers, which stand for processes and ticks.
    statuses: [Option<Status>; STATUSES_MAX as usize],
    sent: u8,
    /// The most that the member has been told, and the number of that status.
    told: (u8, u8),
    has_halted: bool,
    violation: Option<Violation>,
}

impl Representative for State {
    fn representative(&self) -> Self {
        *self
    }
}

/// Visits every state, with at most one rule broken.
pub fn search(mutant: Option<Mutant>) -> Search<Violation, Step> {
    Pair(mutant).search()
}

#[derive(Clone, Copy)]
struct Pair(Option<Mutant>);

impl Pair {
    fn has(self, mutant: Mutant) -> bool {
        self.0 == Some(mutant)
    }

    fn receive(self, state: &mut State, number: u8) -> Option<()> {
        let Status { met_at, is_behind } = state.statuses[usize::from(number)].take()?;
        if met_at > state.told.0 {
            state.told = (met_at, number);
        }
        let is_outdated = number < state.told.1 && !self.has(Mutant::JudgeOutdated);
        if !is_behind || (met_at < state.told.0 && is_outdated) {
            return Some(());
        }
        state.has_halted = met_at < state.told.0;
        let is_forgotten = state.is_restored && state.copy.is_some_and(|it| it.seen < state.told.0);
        if state.has_halted && !state.is_restored {
            state.violation = Some(Violation::FalseAlarm);
        } else if !state.has_halted && is_forgotten {
            state.violation = Some(Violation::ErasedOnlyCopy);
        }
        Some(())
    }
}

impl Searchable for Pair {
    type Violation = Violation;

    fn violation(&self, state: &State) -> Option<Violation> {
        state.violation
    }
}

impl Model for Pair {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        if state.has_halted {
            return;
        }
        steps.extend([Step::See, Step::Save, Step::Restart, Step::Send]);
        steps.extend((0..state.sent).map(Step::Receive));
        if !state.is_restored {
            steps.extend([Step::Commit, Step::ToggleBehind, Step::Copy, Step::Restore]);
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = *before;
        let Leader { seen, saved } = state.leader;
        match step {
            Step::Commit => state.commit = COMMITS_MAX.min(state.commit + 1),
            Step::ToggleBehind => state.is_behind ^= true,
            Step::See if state.is_behind && !self.has(Mutant::MeetWhileBehind) => {}
            Step::See => state.leader.seen = seen.max(state.commit),
            Step::Save => state.leader.saved = seen,
            Step::Restart => state.leader.seen = saved,
            Step::Send => {
                let met_at = if self.has(Mutant::TellUnsaved) { seen } else { saved };
                let status = Status { met_at, is_behind: state.is_behind };
                *state.statuses.get_mut(usize::from(state.sent))? = Some(status);
                state.sent += 1;
            }
            Step::Receive(number) => self.receive(&mut state, number)?,
            Step::Copy => state.copy = Some(state.leader),
            Step::Restore => {
                (state.leader, state.is_restored, state.is_behind) = (state.copy?, true, true);
                state.statuses = Default::default();
            }
        }
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let halts = |_: &Self, state: &State| state.has_halted;
        vec![Self::promises(), Property::sometimes("the member halts", halts)]
    }
}
