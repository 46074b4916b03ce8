//! A model of Raft on disks that tear, rot, are emptied and are rolled back.
//!
//! | Module | What it holds |
//! |---|---|
//! | `rules` | The rules under test, and their mutants |
//! | `steps` | Raft, the faults and the operator |
//! | `counts` | Followers that count commits themselves |
//! | `extensions` | Logs that grow without a leader |
//! | `promises` | What clients have been told |
//! | `scenario` | The bounds of each search |
//! | `state` | The nodes, and the symmetry between them |

mod counts;
mod extensions;
mod promises;
mod rules;
mod scenario;
mod state;
mod steps;

use stateright::{Model, Property};

pub use self::promises::Violation;
use self::rules::Rules;
pub use self::rules::{Mode, Mutant};
pub use self::scenario::{Budget, Scenario};
use self::state::{Membership, Node, State};
pub use self::steps::{Evidence, Reach, Step};
use crate::search::{Search, Searchable};

/// Visits every state of `scenario`, with at most one rule broken.
pub fn search(scenario: Scenario, mutant: Option<Mutant>) -> Search<Violation, Step> {
    Cluster::new(scenario, mutant).search()
}

/// Finds a shortest history of `scenario` that breaks a promise, with at most one rule broken.
pub fn counterexample(
    scenario: Scenario,
    mutant: Option<Mutant>,
) -> Option<(Violation, Vec<Step>)> {
    Cluster::new(scenario, mutant).counterexample()
}

/// Follows one history, and returns the promise that it breaks. The error is the first step that the
/// rules do not allow.
pub fn replay(
    scenario: Scenario,
    mutant: Option<Mutant>,
    history: &[Step],
) -> Result<Option<Violation>, Step> {
    let cluster = Cluster::new(scenario, mutant);
    let mut state = cluster.init_states().remove(0);
    for &step in history {
        let allowed = cluster.next_steps(&state).into_iter().find(|(it, _)| *it == step);
        (_, state) = allowed.ok_or(step)?;
    }
    Ok(cluster.violation(&state))
}

#[derive(Clone, Copy)]
struct Cluster {
    scenario: Scenario,
    rules: Rules,
}

impl Cluster {
    fn new(scenario: Scenario, mutant: Option<Mutant>) -> Self {
        let Scenario { mode, hides_rollbacks, budget, .. } = scenario;
        Self {
            scenario,
            rules: Rules { mode, hides_rollbacks, has_counters: budget.counters > 0, mutant },
        }
    }

    /// The latest membership of each history that some node belongs to.
    fn memberships(state: &State) -> impl Iterator<Item = Membership> {
        (0..state.histories).filter_map(|history| {
            let known = state.nodes.iter().filter_map(|node| node.membership);
            known.filter(|it| it.history == history).max_by_key(|it| it.index)
        })
    }

    fn has_two_clusters(&self, state: &State) -> bool {
        let serves = |it: &Membership| self.rules.can_work(state, it);
        state.histories > 1 && Self::memberships(state).filter(serves).count() > 1
    }

    /// Whether some leader could give a read an index that is below an acknowledged write, because
    /// enough voters have seen no later term.
    fn has_stale_read(&self, state: &State) -> bool {
        let is_stale = |leader: &Node| {
            let Some(leadership) = leader.leadership else { return false };
            counts::read_index(self.rules, state, leader).map_or(0, usize::from)
                < state.promises.acknowledged().len()
                && leader.position(leadership.committed).term == leader.term
                && self.rules.is_current(state, leader, Mutant::CountUnconfirmedAnswer)
        };
        self.rules.mode == Mode::Strict && state.nodes.iter().any(is_stale)
    }

    /// Any number of power cuts, with disk faults on fewer than half of the nodes, must heal. If a node has
    /// lost entries that no other log has, an unconfirmed disk may be one more of those faults. The cluster may
    /// then wait, but must heal once its disks are adopted.
    fn needs_operator(&self, state: &State) -> bool {
        let longest = state.nodes.iter().map(Node::last).max();
        let suspects_a_rollback = self.rules.mode == Mode::Strict
            && state.nodes.iter().any(|node| node.doubt > longest)
            && state.nodes.iter().any(|node| node.is_unconfirmed);
        let faults = state.promises.disk_faults();
        self.scenario.budget.changes == 0
            && Self::memberships(state).any(|membership| {
                let voters = membership.voter_count();
                let mut state = state.clone();
                if suspects_a_rollback && 2 * (faults + 1) >= voters {
                    state.nodes.iter_mut().for_each(|node| node.is_unconfirmed = false);
                }
                2 * faults < voters && !self.rules.can_work(&state, &membership)
            })
    }
}

impl Searchable for Cluster {
    type Violation = Violation;

    fn violation(&self, state: &State) -> Option<Violation> {
        let has_two_leaders = || {
            let leaders = || state.nodes.iter().filter(|node| node.leadership.is_some());
            let reign = |node: &Node| (node.history(), node.term);
            leaders().any(|one| leaders().filter(|other| reign(one) == reign(other)).count() > 1)
        };
        (state.promises.broken())
            .or_else(|| self.has_stale_read(state).then_some(Violation::StaleRead))
            .or_else(|| has_two_leaders().then_some(Violation::TwoLeaders))
            .or_else(|| self.has_two_clusters(state).then_some(Violation::TwoClusters))
            .or_else(|| self.needs_operator(state).then_some(Violation::NeedsOperator))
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
            Self::promises(),
            Property::sometimes("a second leader commits", |_, state: &State| {
                let acknowledged = state.promises.acknowledged();
                acknowledged.iter().any(|entry| entry.term != acknowledged[0].term)
            }),
            Property::sometimes("a node in doubt leads", |_, state: &State| {
                state.nodes.iter().any(|it| it.leadership.is_some() && it.doubt.is_some())
            }),
            Property::sometimes(
                "an unconfirmed node leads after a rollback",
                |model: &Self, state: &State| {
                    let mut leaders = state.nodes.iter().filter(|it| it.leadership.is_some());
                    model.scenario.budget.old_copies > 0
                        && state.promises.disk_faults() > 0
                        && leaders.any(|it| it.is_unconfirmed)
                },
            ),
            Property::sometimes("a follower commits before its leader", |_, state: &State| {
                let acknowledged = state.promises.acknowledged().len();
                let latest = state.nodes.iter().map(|it| it.term).max();
                let in_latest = state.nodes.iter().filter(|it| Some(it.term) == latest);
                let mut leaderships = in_latest.filter_map(|it| it.leadership);
                leaderships.any(|it| it.committed > 0 && usize::from(it.committed) < acknowledged)
            }),
            Property::sometimes("a replaced disk votes", |_, state: &State| {
                Self::memberships(state).any(|it| it.voters.contains(&Some(1)))
            }),
            Property::sometimes("a relaxed cluster loses a write", |_, state: &State| {
                state.promises.has_lost_writes()
            }),
        ]
    }
}
