//! A model of recovery: seeds, `init`, the fence and the reported loss.
//!
//! It takes Raft for granted, so that it can afford several clusters and an operator who may run any
//! command on any machine at any moment. The modules have the same parts as those of
//! [`disks`](crate::disks).

mod promises;
mod rules;
mod scenario;
mod state;
mod steps;

use stateright::{Model, Property};

pub use self::promises::Violation;
use self::promises::{own_writes, successions};
pub use self::rules::Mutant;
use self::rules::Rules;
pub use self::scenario::{Budget, Scenario};
use self::state::{Cluster, Halt, Identity, Machine, Role, State};
pub use self::steps::{Init, Step};
use crate::search::{Search, Searchable};

/// Visits every state of `scenario`, with at most one rule broken.
pub fn search(scenario: Scenario, mutant: Option<Mutant>) -> Search<Violation, Step> {
    Site { scenario, rules: Rules { mutant } }.search()
}

/// Finds a shortest history of `scenario` that breaks a promise, with at most one rule broken.
pub fn counterexample(
    scenario: Scenario,
    mutant: Option<Mutant>,
) -> Option<(Violation, Vec<Step>)> {
    Site { scenario, rules: Rules { mutant } }.counterexample()
}

/// The machines, and every cluster that comes and goes on them.
#[derive(Clone, Copy)]
struct Site {
    scenario: Scenario,
    rules: Rules,
}

impl Searchable for Site {
    type Violation = Violation;

    fn violation(&self, state: &State) -> Option<Violation> {
        promises::violation(state)
    }
}

impl Model for Site {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let Scenario { machines, founders, budget, .. } = self.scenario;
        let mut founder = Machine::default();
        founder.disk.identity = Identity::Member(0);
        founder.name_disk(0, Role::Voter);
        let machine = |address| if address < founders { founder } else { Machine::default() };
        vec![State {
            machines: (0..machines).map(machine).collect(),
            clusters: [Cluster::default()].into_iter().collect(),
            backup: None,
            term: 0,
            budget,
            broken: None,
        }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        steps::possible(self.rules, state, steps);
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        steps::take(self.rules, state, step)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Self::promises(),
            Property::sometimes("a successor serves", |_, state: &State| {
                successions(state).any(|(_, later)| own_writes(later).next().is_some())
            }),
            Property::sometimes("a successor lacks a write", |_, state: &State| {
                successions(state)
                    .any(|(earlier, later)| !later.history.starts_with(&earlier.history))
            }),
            Property::sometimes("a kept write is not reported lost", |_, state: &State| {
                successions(state).any(|(earlier, later)| {
                    own_writes(earlier).any(|write| !later.losses.covers(write.revision))
                })
            }),
            Property::sometimes("an old cluster serves out of reach", |_, state: &State| {
                successions(state).any(|(earlier, later)| {
                    let began = later.history.iter().find(|it| it.revision == later.first_revision);
                    own_writes(earlier).any(|write| Some(write) > began)
                })
            }),
            Property::sometimes(
                "a successor does not descend from the last",
                |_, state: &State| {
                    successions(state).any(|(one, other)| one.parent == other.parent)
                },
            ),
            Property::sometimes("a node is fenced", |_, state: &State| {
                state.machines.iter().any(|it| it.disk.halt == Some(Halt::Replaced))
            }),
            Property::sometimes("a contradicted node halts", |_, state: &State| {
                state.machines.iter().any(|it| it.disk.halt == Some(Halt::Contradicted))
            }),
        ]
    }
}
