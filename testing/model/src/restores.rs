//! A model of the machines that go back in time: forks, late votes, and two old disks at once.
//!
//! The model of [disks](crate::disks) elects a leader in one step, and takes two entries with one position
//! for the same. This one does neither. In return it has no damage, no relaxed mode and fixed members.
//! Two hashes are taken to be equal just if the two logs are, up to there.

use stateright::{Model, Property, Representative};

use crate::Search;
use crate::search::Searchable;

/// A rule that is left out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "the simulator has mutants of the same names")]
pub enum Mutant {
    NoLinks,
    AppendToFork,
    CountForkedVote,
    CountForkedAck,
    ConfirmBesideFork,
    NoRecount,
    IgnoreLongerVoter,
}

/// How a machine may go back in time, once in a search.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// The first leader is restored with its memory. The others reboot, so no clock shows that.
    Restore,
    /// One follower boots on an old copy of its disk.
    Rollback,
    /// The power fails, and two followers boot on old copies. Every node answers from then on.
    TwoRollbacks,
}

/// The bounds of one search.
#[derive(Clone, Copy, Debug)]
#[expect(missing_docs, reason = "they are counts")]
pub struct Scenario {
    pub name: &'static str,
    pub nodes: usize,
    pub fault: Fault,
    pub writes: u8,
    /// There is one campaign, by one of this many nodes at the end of the list.
    pub candidates: usize,
}

#[expect(missing_docs, reason = "each has a name")]
impl Scenario {
    pub const FORK: Self =
        Self { name: "fork", nodes: 3, fault: Fault::Restore, writes: 3, candidates: 3 };
    pub const LATE_VOTE: Self =
        Self { name: "late vote", nodes: 5, fault: Fault::Rollback, writes: 1, candidates: 1 };
    pub const TWO_OLD_DISKS: Self =
        Self { name: "two old disks", fault: Fault::TwoRollbacks, ..Self::LATE_VOTE };
    pub const LONG_FORK: Self = Self { name: "long fork", writes: 4, ..Self::FORK };
    pub const QUICK: [Self; 3] = [Self::FORK, Self::LATE_VOTE, Self::TWO_OLD_DISKS];
    pub const LONG: [Self; 3] = [
        Self::LONG_FORK,
        Self { name: "late vote for anyone", candidates: 5, ..Self::LATE_VOTE },
        Self { name: "two old disks and any candidate", candidates: 5, ..Self::TWO_OLD_DISKS },
    ];
}

/// A broken promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Violation {
    /// A leader was elected without a committed entry, or has committed another in its place.
    LostWrite,
    /// A follower has applied another entry than its leader.
    Diverged,
}

/// One event. Of two nodes, the first sends and the second receives.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "they are Raft's")]
pub enum Step {
    /// A write of one of two values, so that two histories can end in the same one.
    Propose(usize, u8),
    Append(usize, usize),
    Acknowledge(usize, usize),
    AcknowledgeLate,
    Campaign(usize),
    Grant(usize, usize),
    BeginRecount(usize),
    AnswerRecount(usize, usize),
    Win(usize),
    Confirm(usize),
    /// The scenario's fault. Each machine goes back to where the search began.
    GoBack,
}

/// A term and a value.
type Entry = (u8, u8);

/// What a candidate or a leader has had from one voter.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Word {
    /// For a leader, how many entries it has acknowledged. For a candidate, how far its vote has got.
    count: u8,
    is_confirmed: bool,
}

const GRANTED: u8 = 1;
const ASKED: u8 = 2;
const RECOUNTED: u8 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Role {
    Follower,
    Candidate,
    Leader,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Node {
    term: u8,
    vote: Option<usize>,
    log: Vec<Entry>,
    role: Role,
    is_confirmed: bool,
    /// How many entries it has taken from the leader of this term, since it last started.
    taken: Option<u8>,
    committed: usize,
    words: Vec<Word>,
}

impl Node {
    fn last(&self) -> (u8, usize) {
        (self.log.last().map_or(1, |entry| entry.0), self.log.len())
    }

    fn enter(&mut self, term: u8, role: Role) {
        if term > self.term {
            (self.term, self.vote, self.taken) = (term, None, None);
        }
        self.role = role;
        self.words.fill(Word::default());
    }

    fn reboot(&mut self) {
        self.enter(self.term, Role::Follower);
        (self.is_confirmed, self.taken) = (false, None);
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct State {
    nodes: Vec<Node>,
    committed: Vec<Entry>,
    writes: u8,
    has_campaigned: bool,
    has_gone_back: bool,
    /// Node 1 as it was just before a restore. Its last acknowledgement may still arrive.
    late_sender: Option<Node>,
    violation: Option<Violation>,
}

impl Representative for State {
    fn representative(&self) -> Self {
        self.clone()
    }
}

#[derive(Clone, Copy)]
struct Restores {
    scenario: Scenario,
    mutant: Option<Mutant>,
}

impl Restores {
    fn lacks(self, rule: Mutant) -> bool {
        self.mutant == Some(rule)
    }

    /// Node 0 leads term 1.
    fn first(self, node: usize) -> Node {
        Node {
            term: 1,
            vote: Some(0),
            log: Vec::new(),
            role: if node == 0 { Role::Leader } else { Role::Follower },
            is_confirmed: true,
            taken: None,
            committed: 0,
            words: vec![Word::default(); self.scenario.nodes],
        }
    }

    /// Whether both logs hold one position at this length, with different hashes.
    fn differ(self, a: &Node, b: &Node, length: usize) -> bool {
        let (Some(a), Some(b)) = (a.log.get(..length), b.log.get(..length)) else { return false };
        let is_one_position = a.last().map(|it| it.0) == b.last().map(|it| it.0);
        is_one_position && if self.lacks(Mutant::NoLinks) { a.last() != b.last() } else { a != b }
    }

    /// Whether a node would ignore a message that names the end of the sender's log.
    fn has_forked(self, receiver: &Node, sender: &Node, term: u8) -> bool {
        self.differ(receiver, sender, sender.log.len())
            || (sender.last().0 == term && sender.last() > receiver.last())
    }

    /// `voices` says of each voter that agrees whether it is confirmed.
    fn is_quorum(self, voices: &[bool]) -> bool {
        let (confirmed, majority) = (voices.iter().filter(|it| **it).count(), self.majority());
        confirmed >= majority || voices.len() > majority
    }

    fn majority(self) -> usize {
        self.scenario.nodes / 2 + 1
    }

    fn append(self, state: &mut State, from: usize, to: usize) -> Option<()> {
        let (leader, follower) = (state.nodes[from].clone(), &mut state.nodes[to]);
        require(leader.role == Role::Leader && follower.term <= leader.term)?;
        let shared = leader.log.iter().zip(&follower.log).take_while(|(a, b)| a.0 == b.0).count();
        require(!self.differ(&leader, follower, shared) || self.lacks(Mutant::AppendToFork))?;
        follower.enter(leader.term, Role::Follower);
        if shared < leader.log.len() {
            follower.log.truncate(shared);
            follower.log.extend(&leader.log[shared..]);
        }
        follower.taken = Some(leader.log.len() as u8);
        if follower.log[..leader.committed] != leader.log[..leader.committed] {
            state.violation = Some(Violation::Diverged);
        }
        Some(())
    }

    fn acknowledge(
        self,
        state: &mut State,
        (from, follower): (usize, &Node),
        to: usize,
    ) -> Option<()> {
        let leader = &mut state.nodes[to];
        require(leader.role == Role::Leader && follower.term == leader.term)?;
        let has_forked = self.has_forked(leader, follower, leader.term);
        require(!has_forked || self.lacks(Mutant::CountForkedAck))?;
        leader.words[from] = Word { count: follower.taken?, is_confirmed: follower.is_confirmed };
        let has_quorum = |length: &usize| {
            let holders = leader.words.iter().filter(|it| usize::from(it.count) >= *length);
            let voices: Vec<bool> = holders.map(|it| it.is_confirmed).chain([true]).collect();
            leader.log[length - 1].0 == leader.term && self.is_quorum(&voices)
        };
        if let Some(length) = (leader.committed + 1..=leader.log.len()).rfind(has_quorum) {
            leader.committed = length;
            if leader.log[..length].starts_with(&state.committed) {
                state.committed = leader.log[..length].to_vec();
            } else if !state.committed.starts_with(&leader.log[..length]) {
                state.violation = Some(Violation::LostWrite);
            }
        }
        Some(())
    }

    fn grant(self, state: &mut State, from: usize, to: usize) -> Option<()> {
        let (candidate, voter) = (state.nodes[to].clone(), &mut state.nodes[from]);
        let is_free =
            voter.term < candidate.term || (voter.term == candidate.term && voter.vote.is_none());
        require(candidate.role == Role::Candidate && is_free && candidate.last() >= voter.last())?;
        voter.enter(candidate.term, Role::Follower);
        voter.vote = Some(to);
        let word = Word { count: GRANTED, is_confirmed: voter.is_confirmed };
        let counts =
            !self.differ(&candidate, voter, voter.log.len()) || self.lacks(Mutant::CountForkedVote);
        if counts && candidate.words[from].count == 0 {
            state.nodes[to].words[from] = word;
        }
        Some(())
    }

    /// The voices of a candidate and of the votes that have got so far.
    fn voices(candidate: &Node, stage: u8) -> Vec<bool> {
        let votes = candidate.words.iter().filter(|it| it.count >= stage);
        votes.map(|it| it.is_confirmed).chain([candidate.is_confirmed]).collect()
    }

    fn win(self, state: &mut State, node: usize) -> Option<()> {
        let candidate = &state.nodes[node];
        let is_single = Self::voices(candidate, GRANTED).len() == 2;
        let stage = if is_single || self.lacks(Mutant::NoRecount) { GRANTED } else { RECOUNTED };
        let voices = Self::voices(candidate, stage);
        let hears_longer_log = self.scenario.fault == Fault::TwoRollbacks
            && voices.iter().filter(|it| **it).count() < self.majority()
            && state.nodes.iter().any(|it| it.last() > candidate.last());
        require(candidate.role == Role::Candidate && self.is_quorum(&voices))?;
        require(!hears_longer_log || self.lacks(Mutant::IgnoreLongerVoter))?;
        let leader = &mut state.nodes[node];
        if !leader.log.starts_with(&state.committed) {
            state.violation = Some(Violation::LostWrite);
        }
        leader.enter(leader.term, Role::Leader);
        leader.log.push((leader.term, 0));
        Some(())
    }

    /// A node that has caught up hears the others, who need not have heard each other.
    fn confirm(self, state: &mut State, node: usize) -> Option<()> {
        let own = &state.nodes[node];
        require(!own.is_confirmed && (own.taken.is_some() || own.role == Role::Leader))?;
        let agrees = |it: &&Node| {
            let has_more = it.last().0 == own.term && self.has_forked(own, it, own.term);
            it.term <= own.term && (!has_more || self.lacks(Mutant::ConfirmBesideFork))
        };
        let voices: Vec<bool> =
            state.nodes.iter().filter(agrees).map(|it| it.is_confirmed).collect();
        require(self.is_quorum(&voices))?;
        state.nodes[node].is_confirmed = true;
        Some(())
    }

    fn go_back(self, state: &mut State) -> Option<()> {
        require(!std::mem::replace(&mut state.has_gone_back, true))?;
        let (old, rebooted) = match self.scenario.fault {
            Fault::Restore => (0..1, 1..self.scenario.nodes),
            Fault::Rollback => (1..2, 1..2),
            Fault::TwoRollbacks => (1..3, 0..self.scenario.nodes),
        };
        old.for_each(|node| state.nodes[node] = self.first(node));
        if self.scenario.fault == Fault::Restore {
            state.late_sender = Some(state.nodes[1].clone());
        }
        for node in rebooted {
            state.nodes[node].reboot();
        }
        if self.scenario.fault == Fault::Rollback {
            // The leader has heard the new process, or it would send it nothing.
            let leaders = state.nodes.iter_mut().filter(|it| it.role == Role::Leader);
            leaders.for_each(|leader| leader.words[1] = Word::default());
        }
        Some(())
    }
}

fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}

impl Model for Restores {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            nodes: (0..self.scenario.nodes).map(|node| self.first(node)).collect(),
            committed: Vec::new(),
            writes: self.scenario.writes,
            has_campaigned: false,
            has_gone_back: false,
            late_sender: None,
            violation: None,
        }]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        use Step::{
            Acknowledge, AnswerRecount, Append, BeginRecount, Campaign, Confirm, Grant, Propose,
            Win,
        };
        steps.extend([Step::GoBack, Step::AcknowledgeLate]);
        for a in 0..self.scenario.nodes {
            steps.extend([Propose(a, 1), Campaign(a), BeginRecount(a), Win(a), Confirm(a)]);
            steps.extend((self.scenario.fault == Fault::Restore).then_some(Propose(a, 2)));
            for b in (0..self.scenario.nodes).filter(|b| *b != a) {
                steps.extend([Append(a, b), Acknowledge(a, b), Grant(a, b), AnswerRecount(a, b)]);
            }
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = before.clone();
        match step {
            Step::Propose(node, value) => {
                let leader = &mut state.nodes[node];
                require(leader.role == Role::Leader)?;
                state.writes = state.writes.checked_sub(1)?;
                leader.log.push((leader.term, value));
            }
            Step::Append(from, to) => self.append(&mut state, from, to)?,
            Step::Acknowledge(from, to) => {
                self.acknowledge(&mut state, (from, &before.nodes[from]), to)?;
            }
            Step::AcknowledgeLate => {
                let sender = state.late_sender.take()?;
                self.acknowledge(&mut state, (1, &sender), 0)?;
            }
            Step::Campaign(node) => {
                require(node + self.scenario.candidates >= self.scenario.nodes)?;
                require(!std::mem::replace(&mut state.has_campaigned, true))?;
                let candidate = &mut state.nodes[node];
                candidate.enter(candidate.term + 1, Role::Candidate);
                candidate.vote = Some(node);
            }
            Step::Grant(from, to) => self.grant(&mut state, from, to)?,
            Step::BeginRecount(node) => {
                let candidate = &mut state.nodes[node];
                let has_votes = self.is_quorum(&Self::voices(candidate, GRANTED));
                require(candidate.role == Role::Candidate && has_votes)?;
                candidate
                    .words
                    .iter_mut()
                    .filter(|it| it.count > 0)
                    .for_each(|it| it.count = ASKED);
            }
            Step::AnswerRecount(from, to) => {
                let (voter, candidate) = (&before.nodes[from], &mut state.nodes[to]);
                require(candidate.role == Role::Candidate && candidate.words[from].count == ASKED)?;
                require((voter.term, voter.vote) == (candidate.term, Some(to)))?;
                candidate.words[from].count = RECOUNTED;
            }
            Step::Win(node) => self.win(&mut state, node)?,
            Step::Confirm(node) => self.confirm(&mut state, node)?,
            Step::GoBack => self.go_back(&mut state)?,
        }
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let goes_on = |_: &Self, state: &State| {
            state.has_gone_back
                && state.committed.len() > 1
                && state.committed.iter().any(|it| it.0 > 1)
        };
        vec![Self::promises(), Property::sometimes("a second leader commits", goes_on)]
    }
}

impl Searchable for Restores {
    type Violation = Violation;

    fn violation(&self, state: &State) -> Option<Violation> {
        state.violation
    }
}

/// Visits every state of the scenario, or stops at the first that breaks a promise.
pub fn search(scenario: Scenario, mutant: Option<Mutant>) -> Search<Violation, Step> {
    Restores { scenario, mutant }.search()
}
