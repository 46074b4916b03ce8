//! A model of promotions: commands that race or are interrupted, the old cluster's last entry, and the archive's reservations.
//!
//! The old cluster is one committed log, and a leader that learns of a commit later than a standby may. Every step of a
//! command can come at any time or never, which covers late messages and a command that is killed. Any command may have
//! `--accept-loss`, and the old region may stop and return at any time. The standbys notice whether it has a leader.
//! A successor serves once a majority of its voters has joined it, and a forced one then halts the old cluster.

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
    /// A forced promotion reserves nothing in the archive.
    SkipForcedReservation,
    /// A planned one reserves nothing.
    SkipPlannedReservation,
    /// A forced promotion halts the old cluster through the archive before its successor serves.
    HaltBeforeServing,
    /// A command without `--accept-loss` finishes a forced successor that does not serve.
    FinishWithoutConsent,
    /// A standby joins a forced successor although the old cluster has a leader.
    BeginBesideLeader,
    /// No planned promotion is possible once a forced one has chosen its successor.
    KeepHoldsOfForcedRun,
}

/// A broken promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Violation {
    /// Two successors serve.
    TwoWinners,
    /// The old cluster has answered a client after its successor began to serve.
    OldClusterServes,
    /// A command that was killed has halted the old cluster, and no successor serves.
    HaltedForNothing,
    /// A forced successor has come to serve beside the old cluster's leader.
    ForcedBesideLeader,
    /// A planned successor lacks a write, or a command without `--accept-loss` has lost one.
    LostWrite,
    /// The voters of one successor began with different entries.
    TwoHistories,
    /// No command, run without faults, ends with all its standbys in one cluster.
    CannotFinish,
}

/// Which commands are run. Their ballots rise in this order, and their steps mix in every way.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Scenario {
    commands: usize,
    /// The sets of standbys that a command may name.
    sets: &'static [Set],
    /// Only an archive can decide between commands that share no standby, unless both are planned.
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
    /// That region returns.
    Return,
    /// A standby takes the next entry.
    Follow(usize),
    /// A standby is asked for its pledge.
    Pledge(usize, usize),
    /// A command that has every pledge chooses the successor.
    Decide(usize),
    /// A standby is told that choice.
    Tell(usize, usize),
    /// A command whose standbys have all been told, and are level if it is forced, reserves the archive.
    Reserve(usize),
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
    /// The commands that have told it of a successor of their own.
    fresh_starts: Set,
    /// Those that have told it of any, but for one that only finishes a forced successor.
    told_by: Set,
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
    /// The fresh starts that they have reported.
    fresh_starts: Set,
    chosen: Option<Successor>,
    told: Set,
    is_prepared: bool,
    has_failed: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    writes: u8,
    last: Option<LastEntry>,
    is_stopped: bool,
    /// The commands that have a reservation in the archive.
    reservations: Set,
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

/// The old cluster decides between two planned promotions.
fn is_rival(earlier: &Command, new: &Command) -> bool {
    (earlier.is_forced || new.is_forced) && is_majority(!new.standbys, earlier.standbys)
}

impl State {
    fn is_replaced(&self) -> bool {
        self.serving().any(|it| it != Successor::Planned)
    }

    fn is_running(&self) -> bool {
        !self.is_stopped && !self.is_replaced()
    }

    /// A cluster that has ended names no leader to its standbys.
    fn has_leader(&self) -> bool {
        self.is_running() && self.last.is_none_or(|it| it.stage == Stage::Proposed)
    }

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
        (state.is_running() && state.last.is_none_or(is_allowed)).then_some(())?;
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
            None if !state.is_running() => return None,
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
        let (commands, has_leader) = (state.commands, state.has_leader());
        let standby = &mut state.standbys[at];
        let command = &mut state.commands[number];
        let is_due = command.standbys & !command.answered & 1 << at != 0 && !command.has_failed;
        (is_due && !(has_leader && command.is_forced)).then_some(())?;
        // A command that has yet to tell this standby its choice gets no further, once that is pledged to another.
        let has_rival = members(standby.told_by).any(|it| is_rival(&commands[it], command));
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
        command.fresh_starts |= standby.fresh_starts;
        command.furthest = command.furthest.max(standby.entries);
        command.answered |= 1 << at;
        Some(())
    }

    fn decide(self, state: &mut State, number: usize) -> Option<()> {
        let command = state.commands[number];
        (command.answered == command.standbys && !command.has_failed).then_some(())?;
        command.chosen.is_none().then_some(())?;
        if let Some(Successor::Forced(maker, _)) = command.found
            && !state.is_replaced()
        {
            let has_consent = command.is_forced || self.has(Mutant::FinishWithoutConsent);
            let is_given_up = command.fresh_starts >> maker > 1;
            (has_consent && !is_given_up).then_some(())?;
        }
        let was_forced = members(command.fresh_starts).any(|it| state.commands[it].is_forced);
        let chosen = match command.found {
            Some(found) => (command.standbys & !state.voters(found) == 0).then_some(found)?,
            None if command.is_forced => Successor::Forced(number, command.furthest),
            None if was_forced && self.has(Mutant::KeepHoldsOfForcedRun) => return None,
            None => Successor::Planned,
        };
        state.commands[number].chosen = Some(chosen);
        Some(())
    }

    fn tell(self, state: &mut State, number: usize, at: usize) -> Option<()> {
        if state.standbys[at].joined.is_none() {
            state.standbys[at].hold = match self.order(state, number, at)? {
                Successor::Forced(_, it) if !self.has(Mutant::FollowWhilePledged) => Some(it),
                _ => None,
            };
            if !matches!(state.commands[number].found, Some(Successor::Forced(..))) {
                state.standbys[at].told_by |= 1 << number;
            }
            if state.commands[number].found.is_none() {
                state.standbys[at].fresh_starts |= 1 << number;
            }
        } else {
            (state.standbys[at].joined == state.commands[number].chosen).then_some(())?;
        }
        state.commands[number].told |= 1 << at;
        Some(())
    }

    fn reserve(self, state: &mut State, number: usize) -> Option<()> {
        let command = state.commands[number];
        (command.told == command.standbys).then_some(())?;
        if let Successor::Forced(_, entries) = command.chosen? {
            let is_level = |it: usize| state.standbys[it].entries == entries;
            (members(command.standbys).all(is_level) || self.has(Mutant::BeginAnywhere))
                .then_some(())?;
        }
        // All its standbys have started afresh, so no earlier forced successor that needs one of them is ever finished.
        let is_ended = |it: &usize| {
            let earlier = &state.commands[*it];
            let is_own_choice = command.found.is_none();
            is_own_choice && earlier.is_forced && !is_majority(!command.standbys, earlier.standbys)
        };
        let ended: Set = (0..number).filter(is_ended).map(|it| 1 << it).sum();
        for at in members(command.standbys) {
            state.standbys[at].told_by &= !ended;
        }
        let skip = [Mutant::SkipPlannedReservation, Mutant::SkipForcedReservation];
        let skips = self.has(skip[usize::from(command.is_forced)]);
        if self.scenario.has_archive && command.found.is_none() && !skips {
            let mut earlier = members(state.reservations).map(|it| &state.commands[it]);
            (!earlier.any(|it| is_rival(it, &command))).then_some(())?;
            state.reservations = state.reservations & !ended | 1 << number;
            if command.is_forced && state.has_leader() && self.has(Mutant::HaltBeforeServing) {
                state.violation = Some(Violation::HaltedForNothing);
            }
        }
        state.commands[number].is_prepared = true;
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
        let (before, command) = (*state, state.commands[number]);
        let is_level = state.standbys[at].entries == entries || self.has(Mutant::BeginAnywhere);
        let is_quiet = !state.has_leader() || self.has(Mutant::BeginBesideLeader);
        (command.is_prepared && is_level && is_quiet).then_some(())?;
        state.standbys[at].joined = Some(chosen);
        if state.is_replaced() && !before.is_replaced() {
            if !command.is_forced && entries < state.writes {
                state.violation = Some(Violation::LostWrite);
            } else if before.has_leader() {
                state.violation = Some(Violation::ForcedBesideLeader);
            }
        }
        Some(())
    }

    /// Whether one more command, after all others have been killed, makes a cluster of all its standbys. If the old cluster has no
    /// leader, it names the same ones, and has `--accept-loss`. Otherwise it may leave out those that have joined a successor.
    fn can_finish(self, state: &State, all: Set) -> bool {
        let again = COMMANDS_MAX;
        let finishes = |standbys: Set| {
            let (mut state, is_forced) = (*state, !state.has_leader());
            state.commands[again] = Command { standbys, is_forced, ..Command::default() };
            let each =
                |step: fn(usize, usize) -> Step| members(standbys).map(move |it| step(again, it));
            let follows = || (0..=WRITES_MAX).flat_map(|_| members(standbys).map(Step::Follow));
            let steps = each(Step::Pledge).chain([Step::Decide(again)]).chain(each(Step::Tell));
            let steps = steps.chain(follows()).chain([Step::Reserve(again), Step::Propose(again)]);
            let steps = steps.chain((!is_forced).then_some(Step::Advance)).chain(follows());
            for step in steps.chain(each(Step::Begin)) {
                state = self.next_state(&state, step).unwrap_or(state);
            }
            state.serving().any(|it| state.joiners(it) & standbys == standbys)
        };
        let is_free = |it: &usize| state.standbys[*it].joined.is_none();
        let free = members(all).filter(is_free).map(|it| 1 << it).sum();
        finishes(all) || state.has_leader() && finishes(free)
    }
}

impl Searchable for Promotions {
    type Violation = Violation;

    fn violation(&self, state: &State) -> Option<Violation> {
        let first = state.serving().next();
        let mut joined = state.standbys.iter().filter(|it| first.is_some() && it.joined == first);
        let entries = joined.next().map(|it| it.entries);
        let is_stuck = |standbys| !self.can_finish(state, standbys);
        if state.serving().any(|it| Some(it) != first) {
            Some(Violation::TwoWinners)
        } else if joined.any(|it| Some(it.entries) != entries) {
            Some(Violation::TwoHistories)
        } else if first == Some(Successor::Planned) && entries <= Some(state.writes) {
            Some(Violation::LostWrite)
        } else {
            let is_stuck = matches!(*self.scenario.sets, [only] if is_stuck(only));
            state.violation.or(is_stuck.then_some(Violation::CannotFinish))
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
                    let is_decided_elsewhere = has_archive || !(it.is_forced || is_forced);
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
        steps.extend([Step::Write, Step::Read, Step::Advance, Step::Undo]);
        steps.extend([Step::Stop, Step::Return]);
        steps.extend((0..STANDBYS).map(Step::Follow));
        for number in 0..self.scenario.commands {
            steps.extend([Step::Decide(number), Step::Reserve(number), Step::Propose(number)]);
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
                let last = state.last.as_mut().filter(|_| before.is_running())?;
                last.stage = if last.stage == Stage::Proposed {
                    Stage::Durable
                } else {
                    Stage::KnownToLeader
                };
            }
            Step::Undo => drop(state.last.take_if(|it| it.stage == Stage::Proposed)?),
            Step::Stop => state.is_stopped = true,
            Step::Return => state.is_stopped = false,
            Step::Follow(at) => self.follow(&mut state, at)?,
            Step::Pledge(number, at) => self.pledge(&mut state, number, at)?,
            Step::Decide(number) => self.decide(&mut state, number)?,
            Step::Tell(number, at) => self.tell(&mut state, number, at)?,
            Step::Reserve(number) => self.reserve(&mut state, number)?,
            Step::Propose(number) => {
                let Command { standbys, chosen, found, is_prepared, .. } = state.commands[number];
                let is_due = chosen == Some(Successor::Planned) && found.is_none() && is_prepared;
                (is_due && state.last.is_none() && state.is_running()).then_some(())?;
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
