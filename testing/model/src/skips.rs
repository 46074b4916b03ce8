//! A model of followers that give up their logs, because they are behind the leader's or too full for it.
//!
//! Raft is one step: a majority commits an entry. Any follower may skip at any time, which covers every reason that
//! one has. The leader goes by statuses of any age, and its directive can arrive at any later time. Any node may lead.

use stateright::{Model, Property, Representative};

use crate::search::{Search, Searchable};

/// One wrong rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutant {
    /// A follower may skip to the commit index.
    SkipToCommit,
    /// A voter counts as holding the entries although it has skipped some, and has no state yet.
    CountIncomplete,
}

/// Without some minority of the disks, the others could not build the latest state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TooFewCopies;

/// One thing that happens.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Step {
    /// The nodes whose bits are set commit an entry.
    Commit(u8),
    /// This node takes its next entry from a log that has it.
    Append(usize),
    /// It applies its log, takes a snapshot, and trims the log as far as that.
    Trim(usize),
    /// Its status reaches the leader.
    Report(usize),
    /// The leader tells it where it may restart its log.
    Direct(usize),
    /// That directive arrives.
    Skip(usize),
    /// The first fetches the state of the second.
    Fetch(usize, usize),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord)]
struct Node {
    applied: u8,
    /// Its log has the entries after `base`, up to `last`.
    base: u8,
    last: u8,
    /// How far the leader takes it to have both state and log.
    reported: u8,
    directive: u8,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    nodes: Vec<Node>,
    committed: u8,
}

impl State {
    fn chosen(&self, bits: u8) -> impl Iterator<Item = &Node> + Clone {
        self.nodes.iter().enumerate().filter(move |(at, _)| bits & 1 << at != 0).map(|it| it.1)
    }

    /// How far those nodes can take a state, by applying their logs and passing it to each other.
    fn reach(&self, bits: u8) -> u8 {
        let mut reach = self.chosen(bits).map(|it| it.applied).max().unwrap_or(0);
        while let Some(next) = self.chosen(bits).find(|it| (it.base..it.last).contains(&reach)) {
            reach = next.last;
        }
        reach
    }
}

impl Representative for State {
    fn representative(&self) -> Self {
        let mut nodes = self.nodes.clone();
        nodes.sort_unstable();
        Self { nodes, ..*self }
    }
}

/// So many voters commit so many entries.
#[derive(Clone, Copy, Debug)]
pub struct Scenario {
    voters: usize,
    entries: u8,
}

impl Scenario {
    /// The search that the tests run.
    pub const QUICK: Self = Self { voters: 3, entries: 3 };
    /// Those of `make model`.
    pub const LONG: [Self; 2] = [Self { voters: 3, entries: 6 }, Self { voters: 5, entries: 3 }];

    fn majorities(self) -> impl Iterator<Item = u8> {
        (0..1 << self.voters)
            .filter(move |bits: &u8| bits.count_ones() as usize == self.voters / 2 + 1)
    }
}

/// Visits every state of `scenario`, with at most one rule broken.
pub fn search(scenario: Scenario, mutant: Option<Mutant>) -> Search<TooFewCopies, Step> {
    Cluster { scenario, mutant }.search()
}

#[derive(Clone, Copy)]
struct Cluster {
    scenario: Scenario,
    mutant: Option<Mutant>,
}

impl Cluster {
    fn safe_to_skip(self, state: &State) -> u8 {
        if self.mutant == Some(Mutant::SkipToCommit) {
            return state.committed;
        }
        let held = |bits| state.chosen(bits).map(|it| it.reported).min();
        self.scenario.majorities().filter_map(held).max().unwrap_or(0)
    }
}

impl Searchable for Cluster {
    type Violation = TooFewCopies;

    fn violation(&self, state: &State) -> Option<TooFewCopies> {
        self.scenario
            .majorities()
            .any(|it| state.reach(it) < state.committed)
            .then_some(TooFewCopies)
    }
}

impl Model for Cluster {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State { nodes: vec![Node::default(); self.scenario.voters], committed: 0 }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        if state.committed < self.scenario.entries {
            steps.extend(self.scenario.majorities().map(Step::Commit));
        }
        for at in 0..state.nodes.len() {
            let each = [Step::Append, Step::Trim, Step::Report, Step::Direct, Step::Skip];
            steps.extend(each.map(|step| step(at)));
            steps.extend((0..state.nodes.len()).map(|donor| Step::Fetch(at, donor)));
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = before.clone();
        let nodes = &mut state.nodes;
        match step {
            Step::Commit(bits) => {
                before.chosen(bits).all(|it| it.last == before.committed).then_some(())?;
                state.committed += 1;
                (0..nodes.len()).for_each(|at| nodes[at].last += bits >> at & 1);
            }
            Step::Append(at) => {
                before.nodes.iter().find(|it| (it.base..it.last).contains(&nodes[at].last))?;
                nodes[at].last += 1;
            }
            Step::Trim(at) => {
                let node = Some(&mut nodes[at]).filter(|it| it.applied >= it.base)?;
                node.applied = node.last;
                node.base = node.last;
            }
            Step::Report(at) => {
                let node = &mut nodes[at];
                let counts =
                    node.applied >= node.base || self.mutant == Some(Mutant::CountIncomplete);
                node.reported = counts.then_some(node.last)?;
            }
            Step::Direct(at) => nodes[at].directive = self.safe_to_skip(before),
            Step::Skip(at) => {
                let node = Some(&mut nodes[at]).filter(|it| it.directive > it.last)?;
                node.base = node.directive;
                node.last = node.directive;
            }
            Step::Fetch(at, donor) => {
                let node = &mut nodes[at];
                node.applied = node.applied.max(before.nodes[donor].applied);
                if node.applied > node.last {
                    node.base = node.applied;
                    node.last = node.applied;
                }
            }
        }
        for node in nodes.iter_mut().filter(|it| it.directive <= it.last) {
            node.directive = 0;
        }
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Self::promises(),
            Property::sometimes("a node without a state has a needed entry", |_, state: &State| {
                let is_whole = |it: &&Node| it.applied >= it.base && it.last == state.committed;
                2 * state.nodes.iter().filter(is_whole).count() < state.nodes.len()
            }),
        ]
    }
}
