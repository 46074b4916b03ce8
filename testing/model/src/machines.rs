//! A model of what a founder's machine records outside its disk. The founder's settings name nobody else.
//!
//! Only that machine has a memory, a disk and a record here, each of which may lag behind the one before. The rest of
//! the cluster is its latest membership. A test cluster on copies of the disks calls whenever it likes.

use stateright::{Model, Property, Representative};

use crate::search::{Search, Searchable};

const CHANGES_MAX: u8 = 6;

/// A member beside the founder: a name, and the address at which it answers.
type Member = (char, u8);

const REAL: [Member; 3] = [('B', 1), ('C', 2), ('D', 3)];
/// The members that the test cluster has added. One has the name of a real member.
const STAGED: [Member; 2] = [('S', 4), ('B', 5)];

/// One wrong rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutant {
    /// A rebooted sole voter serves although its machine has recorded a later membership.
    SoleVoterIgnoresRecord,
    /// It does so if that membership has no other member.
    RecordOfOneIsIgnored,
    /// A machine records the membership of a disk that may be an old copy.
    RecordUnconfirmed,
    /// A machine records a membership before its disk has saved it.
    RecordUnsaved,
    /// An empty disk joins any caller while the nodes that it knows of are down.
    JoinUnopposedCaller,
    /// It believes a caller for its name alone.
    RecordOnlyNames,
    /// It believes no member that only the record names.
    EmptyDiskIgnoresRecord,
}

/// A broken promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Violation {
    /// The founder serves alone from an old disk, after its machine has recorded a later membership.
    SoldTwice,
    /// An empty disk joins the test cluster, on a machine that has a record.
    Captured,
    /// The only voter waits on its latest disk, or a new disk is kept out while a member on record is up.
    NeedsOperator,
}

/// One thing that happens.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Step {
    /// The cluster adds or removes the real member with this number.
    Change(usize),
    /// The founder learns the latest membership.
    Learn,
    /// Its disk saves what it has learnt.
    Save,
    /// Its machine records that.
    Record,
    /// It catches up with a leader, which it is itself if it takes itself for the only voter.
    Confirm,
    /// It loses power.
    Reboot,
    /// Its disk is copied.
    Snapshot,
    /// It reboots on that copy.
    RollBack,
    /// It reboots on an empty disk.
    Empty,
    /// It reboots on an empty disk, and without a record.
    NewMachine,
    /// This caller admits the empty disk, while the real members whose bits are set answer.
    Call(Member, u8),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Membership {
    index: u8,
    /// A bit for each of [`REAL`].
    others: u8,
}

impl Membership {
    fn members(self) -> impl Iterator<Item = Member> {
        REAL.into_iter().zip(0..).filter(move |(_, at)| self.others & 1 << at != 0).map(|it| it.0)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    latest: Membership,
    memory: Option<Membership>,
    disk: Option<Membership>,
    record: Option<Membership>,
    snapshot: Option<Membership>,
    is_confirmed: bool,
    /// No rule reads this or the next field. It is the latest membership that this machine has ever recorded.
    latest_recorded: Membership,
    is_old_copy: bool,
    has_rejoined: bool,
    violation: Option<Violation>,
}

impl State {
    fn boot_on(&mut self, disk: Option<Membership>) {
        (self.memory, self.disk) = (disk, disk);
        self.is_confirmed = disk.is_none();
    }
}

impl Representative for State {
    fn representative(&self) -> Self {
        *self
    }
}

/// Visits every state, with at most one rule broken.
pub fn search(mutant: Option<Mutant>) -> Search<Violation, Step> {
    Founder(mutant).search()
}

#[derive(Clone, Copy)]
struct Founder(Option<Mutant>);

impl Founder {
    fn has(self, mutant: Mutant) -> bool {
        self.0 == Some(mutant)
    }

    fn waits_for_forgotten(self, state: &State, ours: Membership) -> bool {
        let counts = |it: Membership| it.others != 0 || !self.has(Mutant::RecordOfOneIsIgnored);
        let is_later = |it: Membership| it.index > ours.index && counts(it);
        !state.is_confirmed
            && state.record.is_some_and(is_later)
            && !self.has(Mutant::SoleVoterIgnoresRecord)
    }

    fn may_record(self, state: &State) -> bool {
        (state.is_confirmed || self.has(Mutant::RecordUnconfirmed))
            && (state.memory == state.disk || self.has(Mutant::RecordUnsaved))
    }

    fn may_admit(self, state: &State, caller: Member, up: u8) -> bool {
        let Some(record) = state.record else { return true };
        let is_same =
            |it: Member| it == caller || (it.0 == caller.0 && self.has(Mutant::RecordOnlyNames));
        let is_any_up = record.others & state.latest.others & up != 0;
        let is_sponsored = is_any_up && state.latest.members().any(is_same);
        let is_known = record.members().any(is_same) || is_sponsored;
        let is_unopposed = is_sponsored || !is_any_up;
        is_unopposed
            && (is_known || self.has(Mutant::JoinUnopposedCaller))
            && !self.has(Mutant::EmptyDiskIgnoresRecord)
    }

    fn confirm(self, state: &mut State) -> Option<()> {
        let ours = state.memory.filter(|_| state.disk == state.memory)?;
        if ours.others != 0 {
            (ours == state.latest).then_some(())?;
        } else if self.waits_for_forgotten(state, ours) {
            return None;
        } else if ours != state.latest {
            // No rule can help a machine that has recorded no later membership.
            (state.latest_recorded.index > ours.index).then_some(())?;
            state.violation = Some(Violation::SoldTwice);
        }
        state.is_confirmed = true;
        state.is_old_copy = false;
        Some(())
    }

    fn call(self, state: &mut State, caller: Member, up: u8) -> Option<()> {
        (state.memory.is_none() && self.may_admit(state, caller, up)).then_some(())?;
        if STAGED.contains(&caller) {
            // Nor can any help a machine that knows of nobody.
            state.violation = state.record.map(|_| Violation::Captured);
        } else if state.latest.members().any(|it| it == caller) {
            state.memory = Some(state.latest);
            state.has_rejoined = true;
        }
        Some(())
    }

    fn needs_operator(self, state: &State) -> bool {
        let Some(ours) = state.memory else {
            let is_remembered = state.record.is_none_or(|it| it.others & state.latest.others != 0);
            let is_refused = |caller| !self.may_admit(state, caller, u8::MAX);
            return is_remembered && state.latest.members().any(is_refused);
        };
        ours.others == 0 && !state.is_old_copy && self.waits_for_forgotten(state, ours)
    }
}

impl Searchable for Founder {
    type Violation = Violation;

    fn violation(&self, state: &State) -> Option<Violation> {
        state.violation.or_else(|| self.needs_operator(state).then_some(Violation::NeedsOperator))
    }
}

impl Model for Founder {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let alone = Some(Membership::default());
        vec![State { memory: alone, disk: alone, is_confirmed: true, ..State::default() }]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        use Step::{Confirm, Empty, Learn, NewMachine, Reboot, Record, RollBack, Save, Snapshot};
        steps.extend([Learn, Save, Record, Confirm, Reboot, Snapshot, RollBack, Empty, NewMachine]);
        steps.extend((0..REAL.len()).map(Step::Change));
        for caller in REAL.into_iter().chain(STAGED) {
            steps.extend((0..1 << REAL.len()).map(|up| Step::Call(caller, up)));
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = *before;
        match step {
            Step::Change(member) => {
                let Membership { index, others } = state.latest;
                let has_leader = others != 0 || state.memory == Some(state.latest);
                (has_leader && index < CHANGES_MAX).then_some(())?;
                state.latest = Membership { index: index + 1, others: others ^ 1 << member };
            }
            Step::Learn => state.memory = state.memory.map(|_| state.latest),
            Step::Save => state.disk = state.memory,
            Step::Record => {
                let ours = state.memory.filter(|_| self.may_record(&state))?;
                state.record = Some(ours);
                if ours.index >= state.latest_recorded.index {
                    state.latest_recorded = ours;
                }
            }
            Step::Confirm => self.confirm(&mut state)?,
            Step::Reboot => state.boot_on(state.disk),
            Step::Snapshot => state.snapshot = Some(state.disk?),
            Step::RollBack => {
                state.boot_on(Some(state.snapshot?));
                state.is_old_copy = true;
            }
            Step::Empty => state.boot_on(None),
            Step::NewMachine => {
                state.boot_on(None);
                state.record = None;
                state.latest_recorded = Membership::default();
            }
            Step::Call(caller, up) => self.call(&mut state, caller, up)?,
        }
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Self::promises(),
            Property::sometimes("a new disk joins", |_, state: &State| state.has_rejoined),
            Property::sometimes("an old disk waits", |model: &Self, state: &State| {
                state
                    .memory
                    .is_some_and(|it| it.others == 0 && model.waits_for_forgotten(state, it))
            }),
        ]
    }
}
