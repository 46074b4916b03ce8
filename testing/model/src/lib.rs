//! A small model of Tidemark's rules for damaged disks, bootstrap and recovery.
//!
//! The simulator runs the real code on random histories. This model does the opposite: it states the
//! rules again in a few hundred lines, and Stateright visits every state that a small cluster can
//! reach under them. It checks the design, and cannot show that the server follows the design.
//! `docs/model.md` lists what it assumes.
//!
//! | Module | What it holds |
//! |---|---|
//! | `rules` | The rules under test, and their mutants |
//! | `steps` | Raft, the faults and the operator |
//! | `promises` | What clients have been told |
//! | `scenario` | The bounds of each search |
//! | `state` | The nodes, and the symmetry between them |

mod promises;
mod rules;
mod scenario;
mod state;
mod steps;

use stateright::{Checker, HasDiscoveries, Model, Path, Property};

pub use self::promises::Violation;
use self::rules::Rules;
pub use self::rules::{Mode, Mutant};
pub use self::scenario::{Budget, Scenario};
use self::state::{Membership, Node, State};
pub use self::steps::{Evidence, Reach, Step};

const PROMISES: &str = "every promise is kept";

/// What an exhaustive search found.
#[derive(Debug)]
pub struct Search {
    /// How many different states it visited.
    pub states: usize,
    /// The first broken promise that it met, and a history that leads there. It ends the search.
    pub violation: Option<(Violation, Vec<Step>)>,
    /// The rare situations that it reached, which show that the bounds are wide enough to matter.
    pub reached: Vec<&'static str>,
}

/// Visits every state of `scenario`, with at most one rule broken.
pub fn search(scenario: Scenario, mutant: Option<Mutant>) -> Search {
    let cluster = Cluster::new(scenario, mutant);
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    let checker = cluster.checker().finish_when(HasDiscoveries::AnyFailures).threads(threads);
    let checker = checker.symmetry().spawn_dfs().join();
    let mut found = checker.discoveries();
    let violation = found.remove(PROMISES).and_then(|path| cluster.explain(path));
    let mut reached: Vec<&str> = found.into_keys().collect();
    reached.sort_unstable();
    Search { states: checker.unique_state_count(), violation, reached }
}

/// Finds a shortest history of `scenario` that breaks a promise, with at most one rule broken.
pub fn counterexample(
    scenario: Scenario,
    mutant: Option<Mutant>,
) -> Option<(Violation, Vec<Step>)> {
    let cluster = Cluster::new(scenario, mutant);
    let checker = cluster.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    cluster.explain(checker.discovery(PROMISES)?)
}

#[derive(Clone, Copy)]
struct Cluster {
    scenario: Scenario,
    rules: Rules,
}

impl Cluster {
    fn new(scenario: Scenario, mutant: Option<Mutant>) -> Self {
        Self { scenario, rules: Rules { mode: scenario.mode, mutant } }
    }

    fn explain(&self, path: Path<State, Step>) -> Option<(Violation, Vec<Step>)> {
        Some((self.violation(path.last_state())?, path.into_actions()))
    }

    fn violation(&self, state: &State) -> Option<Violation> {
        let has_two_leaders = || {
            let leaders = || state.nodes.iter().filter(|node| node.leadership.is_some());
            let reign = |node: &Node| (node.history(), node.term);
            leaders().any(|one| leaders().filter(|other| reign(one) == reign(other)).count() > 1)
        };
        (state.promises.broken())
            .or_else(|| has_two_leaders().then_some(Violation::TwoLeaders))
            .or_else(|| self.has_two_clusters(state).then_some(Violation::TwoClusters))
            .or_else(|| self.needs_operator(state).then_some(Violation::NeedsOperator))
    }

    /// The latest membership of each history that some node belongs to.
    fn memberships(state: &State) -> impl Iterator<Item = Membership> {
        (0..state.histories).filter_map(|history| {
            let known = state.nodes.iter().filter_map(|node| node.membership);
            known.filter(|it| it.history == history).max_by_key(|it| it.index)
        })
    }

    fn has_two_clusters(&self, state: &State) -> bool {
        let serves = |it: &Membership| self.rules.may_serve(it) && self.rules.can_work(state, it);
        state.histories > 1 && Self::memberships(state).filter(serves).count() > 1
    }

    /// Any number of power cuts, with disk faults on fewer than half of the nodes, must heal.
    fn needs_operator(&self, state: &State) -> bool {
        let Budget { changes, recoveries, .. } = self.scenario.budget;
        (changes, recoveries) == (0, 0)
            && Self::memberships(state).any(|membership| {
                state.promises.disk_faults() < membership.majority()
                    && !self.rules.can_work(state, &membership)
            })
    }
}

impl Model for Cluster {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let Scenario { seats, founders, budget, .. } = self.scenario;
        let node = |seat| Node { is_founder: seat < founders, ..Node::default() };
        vec![State {
            nodes: (0..seats).map(node).collect(),
            histories: 0,
            recovery: None,
            copy: None,
            budget,
            promises: promises::Promises::default(),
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
            Property::always(PROMISES, |cluster: &Self, state| cluster.violation(state).is_none()),
            Property::sometimes("a second leader commits", |_, state: &State| {
                let acknowledged = state.promises.acknowledged();
                acknowledged.iter().any(|entry| entry.term != acknowledged[0].term)
            }),
            Property::sometimes("a node in doubt leads", |_, state: &State| {
                state.nodes.iter().any(|it| it.leadership.is_some() && it.doubt.is_some())
            }),
            Property::sometimes("a node with a bad last write leads", |_, state: &State| {
                state.nodes.iter().any(|it| it.leadership.is_some() && it.intent.is_some())
            }),
            Property::sometimes("a replaced disk votes", |_, state: &State| {
                state.recovery.is_none()
                    && Self::memberships(state).any(|it| it.voters.contains(&Some(1)))
            }),
            Property::sometimes("a recovered cluster serves", |_, state: &State| {
                state.recovery.is_some_and(|it| state.promises.history() == Some(it.new_history))
            }),
            Property::sometimes("a relaxed cluster loses a write", |_, state: &State| {
                state.promises.has_lost_writes()
            }),
        ]
    }
}
