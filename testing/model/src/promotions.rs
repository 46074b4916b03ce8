//! A model of promotions: commands that race or are interrupted, the old cluster's last entry, and the archive's claim.
//!
//! The old cluster is one committed log, and a leader that learns of a commit later than a standby may. Every step of a
//! command can come at any time or never, which covers late messages and a command that is killed. The operator's word
//! that the old cluster is stopped is true. A successor serves once a majority of its voters has joined it.

use stateright::{Model, Property, Representative};

use crate::search::{Search, Searchable};

const STANDBYS: usize = 4;
const COMMANDS_MAX: usize = 3;
const WRITES_MAX: u8 = 1;

/// A bit for each standby, or for each command.
type Set = u8;

/// One wrong rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutant {
    /// The leader takes writes until it knows that its last entry has committed.
    WriteBehindLastEntry,
    /// It serves reads until then.
    ReadBehindLastEntry,
    /// A standby takes a last entry that a power cut can still undo.
    TakeUndurableLastEntry,
    /// A standby obeys a command although it has pledged itself to a later one.
    ObeyEarlierBallot,
    /// A standby pledges itself although an earlier promotion could win without the standbys of the new one.
    PledgeBesideRival,
    /// A standby that is pledged to a forced promotion goes on taking entries.
    FollowWhilePledged,
    /// A standby begins a forced successor from wherever its log ends.
    BeginAnywhere,
    /// A forced promotion does not claim the archive.
    SkipClaim,
}

/// A broken promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Violation {
    /// Two successors serve.
    TwoWinners,
    /// The old cluster has answered a client after its successor began to serve.
    OldClusterServes,
    /// A planned successor lacks a write.
    LostWrite,
    /// The voters of one successor began with different entries.
    TwoHistories,
    /// The same command, run again without faults, does not end with all its standbys in one cluster.
    CannotFinish,
}

/// Which commands are run. Their ballots rise in this order, and their steps mix in every way.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Scenario {
    commands: usize,
    /// The sets of standbys that a command may name.
    sets: &'static [Set],
    /// Only an archive can decide between commands that share no standby, and only if both are forced.
    has_archive: bool,
}

impl Scenario {
    /// The searches of `make test`.
    pub const QUICK: [Self; 3] = [
        Self { commands: 2, sets: &[0b0111], has_archive: true },
        Self { commands: 2, sets: &[0b0111, 0b1110, 0b1100], has_archive: false },
        Self { commands: 2, sets: &[0b0111, 0b0011, 0b1100], has_archive: true },
    ];
    /// The search of `make model`.
    pub const LONG: Self =
        Self { commands: 3, sets: &[0b0111, 0b1110, 0b1100], has_archive: false };
}

/// One thing that happens. The numbers are those of a command and of a standby.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Step {
    /// The old cluster commits a write.
    Write,
    /// It answers a read.
    Read,
    /// Its last entry gets one stage further.
    Advance,
    /// An election or a power cut undoes a last entry that is not durable.
    Undo,
    /// Its region is stopped.
    Stop,
    /// A standby takes the next entry.
    Follow(usize),
    /// A standby is asked for its pledge.
    Pledge(usize, usize),
    /// A command that has every pledge chooses the successor, and claims the archive for a forced one.
    Decide(usize),
    /// A standby is told that choice.
    Tell(usize, usize),
    /// The old leader proposes the last entry of a planned promotion.
    Propose(usize),
    /// A standby is told to begin a forced successor.
    Begin(usize, usize),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Successor {
    /// Whichever the last entry names.
    Planned,
    /// That of this command, which begins after so many entries.
    Forced(usize, u8),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
enum Stage {
    Proposed,
    Durable,
    KnownToLeader,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct LastEntry {
    voters: Set,
    index: u8,
    stage: Stage,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Standby {
    entries: u8,
    /// The voters in the last entry, if it has taken one.
    named: Option<Set>,
    /// The commands that have had its pledge. It obeys the highest.
    pledges: Set,
    /// It takes no more entries than this.
    hold: Option<u8>,
    joined: Option<Successor>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Command {
    standbys: Set,
    is_forced: bool,
    answered: Set,
    furthest: u8,
    /// A successor that one of its standbys has joined, or has found in a last entry.
    found: Option<Successor>,
    chosen: Option<Successor>,
    has_failed: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    writes: u8,
    last: Option<LastEntry>,
    is_stopped: bool,
    /// The command that has claimed the archive.
    claim: Option<usize>,
    standbys: [Standby; STANDBYS],
    /// One more is kept for running a command again.
    commands: [Command; COMMANDS_MAX + 1],
    violation: Option<Violation>,
}

impl Representative for State {
    fn representative(&self) -> Self {
        *self
    }
}

fn members(set: Set) -> impl Iterator<Item = usize> {
    (0..STANDBYS).filter(move |it| set & 1 << it != 0)
}

fn is_majority(some: Set, of: Set) -> bool {
    2 * (some & of).count_ones() > of.count_ones()
}

impl State {
    fn joiners(&self, successor: Successor) -> Set {
        let has_joined = |it: &usize| self.standbys[*it].joined == Some(successor);
        (0..STANDBYS).filter(has_joined).map(|it| 1 << it).sum()
    }

    fn voters(&self, successor: Successor) -> Set {
        match successor {
            Successor::Planned => self.standbys.iter().find_map(|it| it.named).unwrap_or(0),
            Successor::Forced(command, _) => self.commands[command].standbys,
        }
    }

    fn serving(&self) -> impl Iterator<Item = Successor> {
        let joined = self.standbys.iter().filter_map(|it| it.joined);
        joined.filter(|it| is_majority(self.joiners(*it), self.voters(*it)))
    }
}

/// Visits every state, with at most one rule broken.
pub fn search(scenario: Scenario, mutant: Option<Mutant>) -> Search<Violation, Step> {
    Promotions { scenario, mutant }.search()
}

#[derive(Clone, Copy)]
struct Promotions {
    scenario: Scenario,
    mutant: Option<Mutant>,
}

impl Promotions {
    fn has(self, mutant: Mutant) -> bool {
        self.mutant == Some(mutant)
    }

    /// The old cluster answers a client, unless its leader has a last entry in its log.
    fn serve(self, state: &mut State, exception: Mutant) -> Option<()> {
        let is_allowed = |it: LastEntry| self.has(exception) && it.stage < Stage::KnownToLeader;
        (!state.is_stopped && state.last.is_none_or(is_allowed)).then_some(())?;
        if state.serving().next().is_some() {
            state.violation = Some(Violation::OldClusterServes);
        }
        Some(())
    }

    fn follow(self, state: &mut State, at: usize) -> Option<()> {
        let standby = state.standbys[at];
        let next = standby.entries + 1;
        let is_free = standby.hold.is_none_or(|hold| next <= hold);
        (is_free && standby.named.is_none() && standby.joined.is_none()).then_some(())?;
        // A forced successor's log begins anew, so it feeds no entry of the old cluster.
        let feeds = |it: &&Standby| !matches!(it.joined, Some(Successor::Forced(..)));
        let fellow = state.standbys.iter().filter(feeds).find(|it| it.entries >= next);
        let is_fed =
            |it: &LastEntry| it.stage > Stage::Proposed || self.has(Mutant::TakeUndurableLastEntry);
        let named = match fellow {
            Some(fellow) => fellow.named.filter(|_| fellow.entries == next),
            None if state.is_stopped => return None,
            None => match state.last.filter(|it| it.index == next) {
                Some(last) => Some(Some(last).filter(is_fed)?.voters),
                None => (next <= state.writes).then_some(None)?,
            },
        };
        let joined = named.filter(|it| it & 1 << at != 0).map(|_| Successor::Planned);
        state.standbys[at] = Standby { entries: next, named, joined, ..standby };
        Some(())
    }

    fn pledge(self, state: &mut State, number: usize, at: usize) -> Option<()> {
        let (commands, standby) = (state.commands, &mut state.standbys[at]);
        let command = &mut state.commands[number];
        let is_due = command.standbys & !command.answered & 1 << at != 0 && !command.has_failed;
        (is_due && (state.is_stopped || !command.is_forced)).then_some(())?;
        // The old cluster decides between two planned promotions.
        let is_rival = |other: &Command| {
            (other.is_forced || command.is_forced) && is_majority(!command.standbys, other.standbys)
        };
        let has_rival = members(standby.pledges).any(|it| is_rival(&commands[it]));
        if standby.joined.is_none() {
            if standby.pledges >> number != 0 || (has_rival && !self.has(Mutant::PledgeBesideRival))
            {
                command.has_failed = true;
                return Some(());
            }
            standby.pledges |= 1 << number;
            if command.is_forced && !self.has(Mutant::FollowWhilePledged) {
                standby.hold = Some(standby.entries);
            }
        }
        let found = standby.joined.or(standby.named.map(|_| Successor::Planned));
        command.has_failed |= found.zip(command.found).is_some_and(|(one, other)| one != other);
        command.found = command.found.or(found);
        command.furthest = command.furthest.max(standby.entries);
        command.answered |= 1 << at;
        Some(())
    }

    fn decide(self, state: &mut State, number: usize) -> Option<()> {
        let command = state.commands[number];
        (command.answered == command.standbys && !command.has_failed).then_some(())?;
        command.chosen.is_none().then_some(())?;
        let chosen = match command.found {
            Some(found) => (command.standbys & !state.voters(found) == 0).then_some(found)?,
            None if command.is_forced => Successor::Forced(number, command.furthest),
            None => Successor::Planned,
        };
        let claims = self.scenario.has_archive && !self.has(Mutant::SkipClaim);
        if claims && command.is_forced && command.found.is_none() {
            let yields = |it: usize| {
                it < number && !is_majority(!command.standbys, state.commands[it].standbys)
            };
            state.claim.is_none_or(yields).then_some(())?;
            state.claim = Some(number);
        }
        state.commands[number].chosen = Some(chosen);
        Some(())
    }

    /// That command's choice, if this standby obeys it.
    fn order(self, state: &State, number: usize, at: usize) -> Option<Successor> {
        let standby = state.standbys[at];
        let later = standby.pledges >> number;
        let obeys = later == 1 || (later & 1 == 1 && self.has(Mutant::ObeyEarlierBallot));
        state.commands[number].chosen.filter(|_| obeys && standby.joined.is_none())
    }

    fn begin(self, state: &mut State, number: usize, at: usize) -> Option<()> {
        let chosen = self.order(state, number, at)?;
        let Successor::Forced(_, entries) = chosen else { return None };
        let is_level = |it: usize| state.standbys[it].entries == entries;
        (members(state.commands[number].standbys).all(is_level) || self.has(Mutant::BeginAnywhere))
            .then_some(())?;
        state.standbys[at].joined = Some(chosen);
        Some(())
    }

    /// Whether a forced command for the same standbys, after all others have been killed, gets all of them into one cluster.
    fn can_finish(self, mut state: State, standbys: Set) -> bool {
        let again = COMMANDS_MAX;
        state.commands[again] = Command { standbys, is_forced: true, ..Command::default() };
        let each =
            |step: fn(usize, usize) -> Step| members(standbys).map(move |it| step(again, it));
        let follows = (0..=WRITES_MAX).flat_map(|_| members(standbys).map(Step::Follow));
        let steps = each(Step::Pledge).chain([Step::Decide(again)]).chain(each(Step::Tell));
        for step in steps.chain(follows).chain(each(Step::Begin)) {
            state = self.next_state(&state, step).unwrap_or(state);
        }
        state.serving().any(|it| state.joiners(it) == standbys)
    }
}

impl Searchable for Promotions {
    type Violation = Violation;

    fn violation(&self, state: &State) -> Option<Violation> {
        let first = state.serving().next();
        let mut joined = state.standbys.iter().filter(|it| first.is_some() && it.joined == first);
        let entries = joined.next().map(|it| it.entries);
        let is_stuck = |standbys| state.is_stopped && !self.can_finish(*state, standbys);
        if state.serving().any(|it| Some(it) != first) {
            Some(Violation::TwoWinners)
        } else if joined.any(|it| Some(it.entries) != entries) {
            Some(Violation::TwoHistories)
        } else if first == Some(Successor::Planned) && entries <= Some(state.writes) {
            Some(Violation::LostWrite)
        } else if matches!(*self.scenario.sets, [only] if is_stuck(only)) {
            Some(Violation::CannotFinish)
        } else {
            state.violation
        }
    }
}

impl Model for Promotions {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let Scenario { commands, sets, has_archive } = self.scenario;
        let mut states = vec![State::default()];
        for number in 0..commands {
            let kinds = sets.iter().flat_map(|set| [(*set, false), (*set, true)]);
            let with = |mut state: State, (standbys, is_forced): (Set, bool)| {
                let meets = |it: &Command| {
                    let is_decided_elsewhere =
                        it.is_forced == is_forced && (has_archive || !is_forced);
                    it.standbys & standbys != 0 || is_decided_elsewhere
                };
                state.commands[number] = Command { standbys, is_forced, ..Command::default() };
                state.commands[..number].iter().all(meets).then_some(state)
            };
            let next =
                states.iter().flat_map(|it| kinds.clone().filter_map(|kind| with(*it, kind)));
            states = next.collect();
        }
        states
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        steps.extend([Step::Write, Step::Read, Step::Advance, Step::Undo, Step::Stop]);
        steps.extend((0..STANDBYS).map(Step::Follow));
        for number in 0..self.scenario.commands {
            steps.extend([Step::Decide(number), Step::Propose(number)]);
            for step in [Step::Pledge, Step::Tell, Step::Begin] {
                steps.extend((0..STANDBYS).map(|at| step(number, at)));
            }
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = *before;
        match step {
            Step::Write => {
                self.serve(&mut state, Mutant::WriteBehindLastEntry)?;
                state.writes = Some(state.writes + 1).filter(|it| *it <= WRITES_MAX)?;
            }
            Step::Read => self.serve(&mut state, Mutant::ReadBehindLastEntry)?,
            Step::Advance => {
                let last = state.last.as_mut().filter(|_| !before.is_stopped)?;
                last.stage = if last.stage == Stage::Proposed {
                    Stage::Durable
                } else {
                    Stage::KnownToLeader
                };
            }
            Step::Undo => drop(state.last.take_if(|it| it.stage == Stage::Proposed)?),
            Step::Stop => state.is_stopped = true,
            Step::Follow(at) => self.follow(&mut state, at)?,
            Step::Pledge(number, at) => self.pledge(&mut state, number, at)?,
            Step::Decide(number) => self.decide(&mut state, number)?,
            Step::Tell(number, at) => {
                state.standbys[at].hold = match self.order(&state, number, at)? {
                    Successor::Planned => None,
                    Successor::Forced(_, entries) => Some(entries),
                };
            }
            Step::Propose(number) => {
                let Command { standbys, chosen, found, .. } = state.commands[number];
                let is_due = chosen == Some(Successor::Planned) && found.is_none();
                (is_due && state.last.is_none() && !state.is_stopped).then_some(())?;
                let index = state.writes + 1;
                state.last = Some(LastEntry { voters: standbys, index, stage: Stage::Proposed });
            }
            Step::Begin(number, at) => self.begin(&mut state, number, at)?,
        }
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Self::promises(),
            Property::sometimes("a forced successor serves", |_: &Self, state: &State| {
                state.serving().any(|it| it != Successor::Planned)
            }),
            Property::sometimes(
                "a second command finishes the first",
                |_: &Self, state: &State| {
                    let found = state.commands[1].chosen.and(state.commands[1].found);
                    state.serving().any(|it| Some(it) == found)
                },
            ),
        ]
    }
}
