//! A model of a rolling upgrade of three voters, which swap their programs at any time and any number of times.
//!
//! An election is one step, and so is an append with its answer. A deposed leader goes on until it meets a later
//! term. The leader's check of its members may be as stale as can be, so it raises the version whatever they run.

use stateright::{Model, Property, Representative};

use crate::search::{Search, Searchable};

const NODES: usize = 3;

/// One wrong rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutant {
    /// A leader writes what its program could, and not what its cluster's version allows.
    WriteOwnVersion,
    /// The old program stores a raise.
    StoreRaise,
    /// It installs a checkpoint from after one.
    InstallLaterState,
    /// It takes the directive to skip ahead from a leader whose membership it cannot adopt.
    SkipPastRaise,
    /// It refuses a disk only once that knows its raise to be committed.
    OpenWithPendingRaise,
    /// A seed has the version of its committed membership, whatever follows that in its log.
    SeedWithoutPendingRaise,
}

/// A broken promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Violation {
    /// The old program holds a write in the new format.
    Unreadable,
    /// A disk would make a seed of the old version with such a write in it.
    MislabelledSeed,
    /// The latest leader lacks a committed entry.
    LostWrite,
}

/// One thing that happens. Of two nodes, the first acts on the second.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Step {
    /// It restarts with the other program, unless that refuses the disk.
    Swap(usize),
    /// It restarts with the same.
    Restart(usize),
    /// It is elected with the other's vote.
    Elect(usize, usize),
    /// A leader proposes a write.
    Write(usize),
    /// A leader proposes the raise.
    Raise(usize),
    /// A leader sends the next entry and its commit index, and counts the answer.
    Append(usize, usize),
    /// A status passes on the committed membership.
    Tell(usize, usize),
    /// A checkpoint passes on the committed entries.
    Transfer(usize, usize),
    /// A leader's status has a follower restart its log at the commit index.
    Skip(usize, usize),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
enum Kind {
    Old,
    Raise,
    New,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord)]
struct Node {
    runs_new_program: bool,
    term: u8,
    leads: bool,
    /// The term and the kind of each entry from the first on.
    log: Vec<(u8, Kind)>,
    /// So many of those were skipped, and are not on this disk.
    skipped: usize,
    committed: usize,
    /// Whether its committed membership has the new version.
    has_adopted: bool,
}

impl Node {
    fn holds(&self, kind: Kind) -> bool {
        has(&self.log[self.skipped..], kind)
    }

    fn commit(&mut self, through: usize) {
        self.committed = self.committed.max(through);
        self.has_adopted |= has(&self.log[self.skipped..self.committed], Kind::Raise);
    }

    fn restart(&mut self) {
        self.leads = false;
        self.committed = self.skipped;
    }

    fn follow(&mut self, leader: &Self) -> Option<()> {
        (leader.leads && leader.term >= self.term).then_some(())?;
        self.term = leader.term;
        self.leads = false;
        Some(())
    }

    /// Goes on from the other's commit index, without the entries before it.
    fn jump_to_commit_of(&mut self, other: &Self) {
        if !self.log.starts_with(&other.log[..other.committed]) {
            self.log = other.log[..other.committed].to_vec();
            self.term = self.term.max(self.log[other.committed - 1].0);
            self.leads = false;
        }
        self.committed = self.committed.max(other.committed);
    }
}

fn has(entries: &[(u8, Kind)], kind: Kind) -> bool {
    entries.iter().any(|entry| entry.1 == kind)
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    nodes: [Node; NODES],
    committed: Vec<(u8, Kind)>,
    term: u8,
    proposals: u8,
}

impl Representative for State {
    fn representative(&self) -> Self {
        let mut sorted = self.clone();
        sorted.nodes.sort();
        sorted
    }
}

/// How much happens in a search.
#[derive(Clone, Copy, Debug)]
pub struct Scenario {
    terms: u8,
    /// Writes and raises.
    proposals: u8,
}

impl Scenario {
    /// The search that the tests run.
    pub const QUICK: Self = Self { terms: 2, proposals: 3 };
    /// That of `make model`.
    pub const LONG: Self = Self { terms: 3, proposals: 3 };
}

/// Visits every state of `scenario`, with at most one rule broken.
pub fn search(scenario: Scenario, mutant: Option<Mutant>) -> Search<Violation, Step> {
    Cluster { scenario, mutant }.search()
}

#[derive(Clone, Copy)]
struct Cluster {
    scenario: Scenario,
    mutant: Option<Mutant>,
}

impl Cluster {
    /// The one rule: the old program refuses whatever has the raise in it.
    fn accept(self, node: &Node, has_raise: bool, unless: Mutant) -> Option<()> {
        (node.runs_new_program || !has_raise || self.mutant == Some(unless)).then_some(())
    }

    fn propose(self, state: &mut State, at: usize, kind: Kind) -> Option<()> {
        let leader = &mut state.nodes[at];
        (leader.leads && state.proposals < self.scenario.proposals).then_some(())?;
        leader.log.push((leader.term, kind));
        state.proposals += 1;
        Some(())
    }

    fn elect(self, state: &mut State, at: usize, voter: usize) -> Option<()> {
        let [candidate, voter] = state.nodes.get_disjoint_mut([at, voter]).ok()?;
        let end = |node: &Node| (node.log.last().map(|entry| entry.0), node.log.len());
        (state.term < self.scenario.terms && end(candidate) >= end(voter)).then_some(())?;
        state.term += 1;
        candidate.term = state.term;
        candidate.leads = true;
        candidate.log.push((state.term, Kind::Old));
        voter.follow(candidate)
    }

    fn append(self, state: &mut State, from: usize, to: usize) -> Option<()> {
        let [leader, node] = state.nodes.get_disjoint_mut([from, to]).ok()?;
        node.follow(leader)?;
        let mut matched = leader.log.iter().zip(&node.log).take_while(|(a, b)| a == b).count();
        if let Some(&entry) = leader.log.get(matched).filter(|_| matched >= leader.skipped) {
            self.accept(node, entry.1 == Kind::Raise, Mutant::StoreRaise)?;
            node.log.truncate(matched);
            node.log.push(entry);
            matched += 1;
        }
        node.commit(leader.committed.min(matched));
        if leader.log[..matched].last().is_some_and(|entry| entry.0 == leader.term) {
            leader.commit(matched);
            state.committed.extend(leader.log[..matched].iter().skip(state.committed.len()));
        }
        Some(())
    }
}

impl Searchable for Cluster {
    type Violation = Violation;

    fn violation(&self, state: &State) -> Option<Violation> {
        let counts_pending = self.mutant != Some(Mutant::SeedWithoutPendingRaise);
        state.nodes.iter().find_map(|node| {
            let is_new_seed = node.has_adopted || (counts_pending && node.holds(Kind::Raise));
            let is_latest_leader = node.leads && node.term == state.term;
            if node.holds(Kind::New) && !node.runs_new_program {
                Some(Violation::Unreadable)
            } else if node.holds(Kind::New) && !is_new_seed {
                Some(Violation::MislabelledSeed)
            } else {
                (is_latest_leader && !node.log.starts_with(&state.committed))
                    .then_some(Violation::LostWrite)
            }
        })
    }
}

impl Model for Cluster {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        for at in 0..NODES {
            steps
                .extend([Step::Swap, Step::Restart, Step::Write, Step::Raise].map(|step| step(at)));
            for other in (0..NODES).filter(|other| *other != at) {
                let each = [Step::Elect, Step::Append, Step::Tell, Step::Transfer, Step::Skip];
                steps.extend(each.map(|step| step(at, other)));
            }
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = before.clone();
        match step {
            Step::Swap(at) => {
                let node = &mut state.nodes[at];
                node.runs_new_program = !node.runs_new_program;
                node.restart();
                (node.runs_new_program || !node.has_adopted).then_some(())?;
                self.accept(node, node.holds(Kind::Raise), Mutant::OpenWithPendingRaise)?;
            }
            Step::Restart(at) => state.nodes[at].restart(),
            Step::Elect(at, voter) => self.elect(&mut state, at, voter)?,
            Step::Write(at) => {
                let Node { runs_new_program, has_adopted, .. } = before.nodes[at];
                let may = has_adopted || self.mutant == Some(Mutant::WriteOwnVersion);
                self.propose(
                    &mut state,
                    at,
                    if runs_new_program && may { Kind::New } else { Kind::Old },
                )?;
            }
            Step::Raise(at) => {
                let leader = &before.nodes[at];
                (leader.runs_new_program && !has(&leader.log, Kind::Raise)).then_some(())?;
                self.propose(&mut state, at, Kind::Raise)?;
            }
            Step::Append(from, to) => self.append(&mut state, from, to)?,
            Step::Tell(from, to) => {
                let node = &mut state.nodes[to];
                node.has_adopted |= node.runs_new_program && before.nodes[from].has_adopted;
            }
            Step::Transfer(from, to) => {
                let (donor, node) = (&before.nodes[from], &mut state.nodes[to]);
                (donor.skipped == 0 && donor.committed >= node.skipped).then_some(())?;
                let has_raise = has(&donor.log[..donor.committed], Kind::Raise);
                self.accept(node, has_raise, Mutant::InstallLaterState)?;
                node.jump_to_commit_of(donor);
                node.skipped = 0;
                node.commit(0);
            }
            Step::Skip(from, to) => {
                let (leader, node) = (&before.nodes[from], &mut state.nodes[to]);
                node.follow(leader)?;
                (!node.log.starts_with(&leader.log[..leader.committed])).then_some(())?;
                self.accept(node, leader.has_adopted, Mutant::SkipPastRaise)?;
                node.has_adopted |= node.runs_new_program && leader.has_adopted;
                node.jump_to_commit_of(leader);
                node.skipped = leader.committed;
            }
        }
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Self::promises(),
            Property::sometimes(
                "a member runs the old program after a new write",
                |_, state: &State| {
                    has(&state.committed, Kind::New)
                        && state.nodes.iter().any(|it| !it.runs_new_program)
                },
            ),
            Property::sometimes("a raise can no longer commit", |_, state: &State| {
                let differs = |node: &Node| {
                    node.log.iter().zip(&state.committed).any(|(a, b)| a.1 == Kind::Raise && a != b)
                };
                state.nodes.iter().any(differs)
            }),
        ]
    }
}
