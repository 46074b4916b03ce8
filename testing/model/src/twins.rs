//! A model of two copies of one disk that run at once.
//!
//! Raft is one step here: a leader hears a quorum, takes its longest log, and commits a write on all of its disks. Any
//! machine may hear either copy at any time, and a copy that is superseded is never told. The operator may vouch for the
//! second copy while it is the latest, if the first stays out of every quorum until that has taken effect.
//! The operator does not vouch for a copy that has had to drop starts. No witness could tell that from the original's successor.

use stateright::{Model, Property, Representative};

use crate::search::{Search, Searchable};

const OTHERS_MAX: usize = 4;
const WRITES_MAX: u8 = 4;
/// A disk keeps its latest start, and at most so many if no majority has saved one of them.
const STARTS_MAX: u8 = 3;

/// One wrong rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutant {
    /// A leader goes only by the starts that it has witnessed itself.
    IgnoreReportedStarts,
    /// It ignores the report of a start that began with less than it has itself seen of the other copy.
    IgnoreStaleCopy,
    /// A disk drops its old starts although no majority has saved a later one.
    RestartsAcquit,
    /// A disk that has had to drop such a start stays confirmed.
    ManyRestartsAcquit,
    /// A disk stays confirmed while its log hangs.
    HungLogRenewsLease,
    /// It stays confirmed while it hears no majority.
    SilenceRenewsLease,
    /// A process whose lease has lapsed becomes unconfirmed, but does not start again.
    LapseKeepsStart,
}

/// The bounds of a search.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Scenario {
    /// The number of voters.
    pub seats: usize,
    /// How often each copy may have started.
    pub opens_max: u8,
}

impl Scenario {
    /// Three voters, and copies that restart until they drop starts.
    pub const THREE: Self = Self { seats: 3, opens_max: 5 };
    /// Five voters, of which one may never meet the second copy.
    pub const FIVE: Self = Self { seats: 5, opens_max: 1 };
    /// Every scenario.
    pub const ALL: [Self; 3] = [Self::THREE, Self { seats: 4, opens_max: 2 }, Self::FIVE];
}

/// A leader lacks an acknowledged write.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LostWrite;

/// What keeps the original out while the operator's word for its copy takes effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[expect(missing_docs, reason = "the names say it")]
pub enum Absence {
    HungLog,
    CutOff,
}

/// One thing that happens. Twin 0 is the original, and twin 1 the copy. The other voters are numbered from 0 too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[expect(missing_docs, reason = "the fields are described with their steps")]
pub enum Step {
    /// The copy starts on another machine, from a snapshot of the disk as it was at first.
    Copy,
    /// That twin's process restarts on its machine.
    Restart(usize),
    /// A voter hears a twin, and saves its start unless it remembers the disk further along.
    Hear { other: usize, twin: usize },
    /// The voters whose bits are set commit a write, perhaps with a twin. That leads if none of them does.
    Commit { others: u8, twin: Option<usize>, leader: Option<usize> },
    /// The operator vouches for the copy, and five minutes pass.
    Vouch(Absence),
}

/// One start of a twin, and the writes that it was seen to have. Open 0 is from before the snapshot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Start {
    twin: usize,
    opens: u8,
    writes: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Other {
    writes: u8,
    witnessed: Start,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Twin {
    latest: Start,
    is_confirmed: bool,
    /// The first of the opens that it remembers, and the last that a majority has saved.
    oldest_open: u8,
    witnessed_open: u8,
}

impl Twin {
    fn is_superseded_by(self, start: Start) -> bool {
        if start.twin == self.latest.twin {
            false
        } else if start.opens == 0 {
            start.writes > 0
        } else {
            start.opens >= self.oldest_open || start.writes > self.latest.writes
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    twins: [Option<Twin>; 2],
    others: [Other; OTHERS_MAX],
    seats: usize,
    acknowledged: u8,
    has_lost_write: bool,
    /// Whether the copy has completed a bare majority.
    has_copy_counted: bool,
}

impl Representative for State {
    fn representative(&self) -> Self {
        let mut state = self.clone();
        state.others[..self.seats - 1].sort_unstable();
        state
    }
}

/// Visits every state of `scenario`, with at most one rule broken.
pub fn search(scenario: Scenario, mutant: Option<Mutant>) -> Search<LostWrite, Step> {
    Cluster { scenario, mutant }.search()
}

#[derive(Clone, Copy)]
struct Cluster {
    scenario: Scenario,
    mutant: Option<Mutant>,
}

impl Cluster {
    fn has(self, mutant: Mutant) -> bool {
        self.mutant == Some(mutant)
    }

    fn majority(self) -> usize {
        self.scenario.seats / 2 + 1
    }

    fn restart(self, twin: &mut Twin) -> Option<()> {
        (twin.latest.opens < self.scenario.opens_max).then_some(())?;
        twin.latest.opens += 1;
        let opens = twin.latest.opens;
        let covered = if self.has(Mutant::RestartsAcquit) { opens } else { twin.witnessed_open };
        twin.oldest_open = twin.oldest_open.max(covered);
        if opens - twin.oldest_open >= STARTS_MAX {
            twin.oldest_open += 1;
            twin.is_confirmed &= self.has(Mutant::ManyRestartsAcquit);
        }
        Some(())
    }

    fn hear(self, state: &mut State, other: usize, twin: usize) -> Option<()> {
        let (twin, witnessed) = (state.twins[twin].as_mut()?, state.others[other].witnessed);
        (!twin.is_superseded_by(witnessed)).then_some(())?;
        state.others[other].witnessed = twin.latest;
        let others = state.others[..self.scenario.seats - 1].iter();
        if others.filter(|it| has_saved(it, twin)).count() + 1 >= self.majority() {
            twin.witnessed_open = twin.latest.opens;
        }
        Some(())
    }

    /// Whether a leader that has heard the twin believes what one of its quorum has witnessed against that.
    fn believes(self, twin: Twin, report: Start) -> bool {
        // The start that is reported has begun with the snapshot, whatever it has caught up with since.
        let is_stale = twin.latest.writes > 0 && self.has(Mutant::IgnoreStaleCopy);
        twin.is_superseded_by(report) && !is_stale && !self.has(Mutant::IgnoreReportedStarts)
    }

    fn commit(
        self,
        state: &mut State,
        others: &[usize],
        twin: Option<usize>,
        leader: Option<usize>,
    ) -> Option<()> {
        let mut longest = others.iter().map(|it| state.others[*it].writes).max()?;
        if let Some(at) = twin {
            let hearers = others.iter().filter(|it| leader.is_none_or(|leader| leader == **it));
            hearers.copied().try_for_each(|other| self.hear(state, other, at))?;
            let twin = state.twins[at].as_mut()?;
            let voters = || others.iter().map(|it| state.others[*it]);
            (!voters().any(|it| self.believes(*twin, it.witnessed))).then_some(())?;
            (others.len() + usize::from(twin.is_confirmed) >= self.majority()).then_some(())?;
            state.has_copy_counted |= at == 1 && others.len() < self.majority();
            twin.is_confirmed |=
                voters().filter(|it| has_saved(it, twin)).count() >= self.majority();
            longest = longest.max(twin.latest.writes);
            twin.latest.writes = state.acknowledged + 1;
        } else {
            (others.len() >= self.majority()).then_some(())?;
        }
        state.has_lost_write |= longest < state.acknowledged;
        state.acknowledged += 1;
        for other in others {
            state.others[*other].writes = state.acknowledged;
        }
        Some(())
    }

    fn vouch(self, state: &mut State, absence: Absence) -> Option<()> {
        let [Some(original), Some(copy)] = &mut state.twins else { return None };
        let is_latest = original.latest == Start::default();
        (is_latest && !copy.is_confirmed && copy.oldest_open <= copy.witnessed_open)
            .then_some(())?;
        copy.is_confirmed = true;
        original.is_confirmed &= self.has(match absence {
            Absence::HungLog => Mutant::HungLogRenewsLease,
            Absence::CutOff => Mutant::SilenceRenewsLease,
        });
        if original.is_confirmed || self.has(Mutant::LapseKeepsStart) {
            return Some(());
        }
        self.restart(original)
    }
}

fn has_saved(other: &Other, twin: &Twin) -> bool {
    (other.witnessed.twin, other.witnessed.opens) == (twin.latest.twin, twin.latest.opens)
}

impl Searchable for Cluster {
    type Violation = LostWrite;

    fn violation(&self, state: &State) -> Option<LostWrite> {
        state.has_lost_write.then_some(LostWrite)
    }
}

impl Model for Cluster {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let twins = [Some(Twin { is_confirmed: true, ..Twin::default() }), None];
        vec![State { twins, seats: self.scenario.seats, ..State::default() }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        if state.acknowledged == WRITES_MAX {
            return;
        }
        let count = self.scenario.seats - 1;
        steps.extend([Step::Copy, Step::Vouch(Absence::HungLog), Step::Vouch(Absence::CutOff)]);
        for twin in 0..2 {
            steps.push(Step::Restart(twin));
            steps.extend((0..count).map(|other| Step::Hear { other, twin }));
        }
        for others in 1..1u8 << count {
            steps.push(Step::Commit { others, twin: None, leader: None });
            for leader in (0..count).filter(|it| others & 1 << it != 0).map(Some).chain([None]) {
                steps.extend([Some(0), Some(1)].map(|twin| Step::Commit { others, twin, leader }));
            }
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = before.clone();
        match step {
            Step::Copy => {
                let latest = Start { twin: 1, opens: 1, writes: 0 };
                state.twins[1].get_or_insert(Twin { latest, ..Twin::default() });
            }
            Step::Restart(twin) => self.restart(state.twins[twin].as_mut()?)?,
            Step::Hear { other, twin } => self.hear(&mut state, other, twin)?,
            Step::Commit { others, twin, leader } => {
                let others: Vec<usize> =
                    (0..OTHERS_MAX).filter(|it| others & 1 << it != 0).collect();
                self.commit(&mut state, &others, twin, leader)?;
            }
            Step::Vouch(absence) => self.vouch(&mut state, absence)?,
        }
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let has_counted = |_: &Self, state: &State| state.has_copy_counted;
        vec![Self::promises(), Property::sometimes("the copy completes a majority", has_counted)]
    }
}
