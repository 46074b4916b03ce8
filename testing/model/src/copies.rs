//! A model of disks that are copied to other machines and addresses, and of who may vouch for them.
//!
//! Raft is one step here: a quorum of three voters elects its longest log, and commits a write on all of its disks.
//! Time is one step too, in which the lease of every stopped process runs out. The operator vouches only for
//! the latest copy of a disk, but starts any copy at any time, and a request can arrive late or twice.

use stateright::{Model, Property, Representative};

use crate::search::{Search, Searchable};

const SEATS: usize = 3;

/// One wrong rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutant {
    /// A disk keeps its id at another address.
    KeepIdElsewhere,
    /// A runtime directory confirms a disk however long ago its process ran.
    ConfirmForEver,
    /// The operator's word takes effect at once on any machine.
    VouchAtOnce,
    /// It does so wherever the disk has started before.
    StartEndsLease,
    /// It holds for any later process.
    VouchForAnyProcess,
    /// It also covers the members that a node first meets after it has committed.
    VouchCoversLateMembers,
    /// It covers every member until the node has committed, although it has met a majority.
    VouchLastsUntilLeader,
}

/// What is done with the disks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scenario {
    /// One disk is copied to another machine, which has the same address whenever the first is off.
    Move,
    /// Two disks are copied to machines with other addresses.
    Staging,
    /// One disk is rolled back to a snapshot, in a reboot.
    Rollback,
    /// One machine, for which the operator may have vouched, is restored with its memory.
    Restore,
}

impl Scenario {
    /// Every scenario.
    pub const ALL: [Self; 4] = [Self::Move, Self::Staging, Self::Rollback, Self::Restore];

    /// With a third write, five machines have 14 million states.
    fn writes_max(self) -> u8 {
        if self == Self::Staging { 2 } else { 3 }
    }
}

/// A leader lacks an acknowledged write.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LostWrite;

/// One thing that happens. Machines 0 to 2 have the originals, and machine `3 + n` may have a copy from `n`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Step {
    /// The machines whose bits are set commit a write.
    Commit(u8),
    /// A process starts on this machine.
    Start(usize),
    /// It stops.
    Stop(usize),
    /// This stopped machine loses its runtime directory.
    Reboot(usize),
    /// Five minutes pass.
    Wait,
    /// This stopped machine's disk is copied.
    Copy(usize),
    /// Machine 0 reboots on that copy.
    RollBack,
    /// Machine 0 is copied with its memory.
    TakeImage,
    /// It goes on from that image.
    Restore,
    /// It hears the machines whose bits are set, and compares their clocks with its own.
    Meet(u8),
    /// The operator sends a request to vouch for the process on this machine.
    Ask(usize),
    /// That request arrives, perhaps again.
    Vouch,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Process {
    has_run_for_lease: bool,
    is_named_in_request: bool,
    is_vouched_for: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[expect(clippy::struct_excessive_bools, reason = "they are independent facts")]
struct Machine {
    process: Option<Process>,
    writes: u8,
    /// False once it has taken a new id, or every other voter could expose it.
    is_voter: bool,
    is_confirmed: bool,
    was_confirmed_here: bool,
    has_lease: bool,
    /// What only the operator knows: no other copy has started since the two parted.
    is_latest: bool,
    /// Only machine 0 of a restore has this.
    clocks: Option<Clocks>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Clocks {
    /// A bit for each machine that it has met in this boot.
    met: u8,
    /// Present if the operator has confirmed it. It says whether it has met a majority.
    has_used_vouch: Option<bool>,
    /// Those of them that it last met before it was restored, and whose clocks show that.
    witnesses: u8,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    machines: [Option<Machine>; 2 * SEATS],
    snapshot: Option<Machine>,
    /// The machine to which the operator has sent a request.
    request: Option<usize>,
    acknowledged: u8,
    has_lost_write: bool,
    has_used_vouched_disk: bool,
}

impl Representative for State {
    fn representative(&self) -> Self {
        self.clone()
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

    fn start(self, state: &mut State, at: usize) -> Option<()> {
        if let Some(twin) = &mut state.machines[twin_of(at)]
            && self.scenario == Scenario::Move
        {
            twin.process.is_none().then_some(())?;
            twin.is_latest = false;
        }
        let machine = stopped(state, at)?;
        machine.process = Some(Process::default());
        machine.is_confirmed &= machine.has_lease;
        machine.has_lease = true;
        machine.was_confirmed_here |= self.has(Mutant::StartEndsLease);
        Some(())
    }

    fn copy(self, state: &mut State, at: usize) -> Option<()> {
        let copy = Machine { has_lease: false, ..*stopped(state, at)? };
        let is_voter = self.scenario == Scenario::Move || self.has(Mutant::KeepIdElsewhere);
        let earlier = if self.scenario == Scenario::Rollback {
            state.snapshot.replace(Machine { is_latest: false, ..copy })
        } else {
            state.machines[twin_of(at)].replace(Machine {
                is_voter,
                was_confirmed_here: false,
                ..copy
            })
        };
        earlier.is_none().then_some(())
    }

    /// A machine that has lost time, or meets only new clocks after it has used a vouch, starts again unconfirmed.
    fn meet(self, state: &mut State, bits: u8) -> Option<()> {
        let machine = state.machines[0].as_mut().filter(|it| it.process.is_some())?;
        let clocks = machine.clocks.as_mut()?;
        let may_have_lost_time = if bits & clocks.met == 0 {
            clocks.has_used_vouch == Some(true) && !self.has(Mutant::VouchCoversLateMembers)
        } else {
            bits & clocks.witnesses != 0
        };
        clocks.met |= bits;
        clocks.has_used_vouch = clocks.has_used_vouch.map(|it| it || self.uses_vouch(*clocks));
        if may_have_lost_time {
            *clocks = Clocks::default();
            machine.process = Some(Process::default());
            machine.is_confirmed = false;
        }
        Some(())
    }

    /// Of three, any other machine makes a majority.
    fn uses_vouch(self, clocks: Clocks) -> bool {
        clocks.met != 0 && !self.has(Mutant::VouchLastsUntilLeader)
    }

    /// An image of a machine that was vouched for and has met nobody is beyond any rule. It sees the same if the vouch came later.
    fn take_image(state: &mut State) -> Option<()> {
        let image = state.machines[0].filter(|it| it.process.is_some() && it.is_confirmed)?;
        let clocks = image.clocks.filter(|it| it.has_used_vouch.is_none() || it.met != 0)?;
        let clocks = Some(Clocks { witnesses: clocks.met, ..clocks });
        state
            .snapshot
            .replace(Machine { is_latest: false, clocks, ..image })
            .is_none()
            .then_some(())
    }

    fn commit(self, state: &mut State, bits: u8) -> Option<()> {
        if self.scenario == Scenario::Restore && bits & 1 != 0 {
            self.meet(state, bits & !1)?;
        }
        let chosen: Vec<usize> = (0..2 * SEATS).filter(|at| bits & 1 << at != 0).collect();
        let voter = |&at: &usize| {
            let takes_part = |it: &Machine| it.is_voter && it.process.is_some();
            state.machines[at].filter(|it| takes_part(it) && !chosen.contains(&twin_of(at)))
        };
        let voters: Vec<Machine> = chosen.iter().map(voter).collect::<Option<_>>()?;
        let are_all = voters.len() == SEATS;
        let confirmed = voters.iter().filter(|it| it.is_confirmed).count();
        (are_all || 2 * confirmed > SEATS).then_some(())?;
        state.has_lost_write |= voters.iter().all(|it| it.writes < state.acknowledged);
        state.has_used_vouched_disk |=
            !are_all && voters.iter().filter_map(|it| it.process).any(|it| it.is_vouched_for);
        state.acknowledged += 1;
        for at in chosen {
            let machine = state.machines[at].as_mut()?;
            machine.writes = state.acknowledged;
            if let Some(clocks) = &mut machine.clocks {
                clocks.has_used_vouch =
                    clocks.has_used_vouch.and(machine.is_confirmed.then_some(true));
            }
            if !machine.is_confirmed {
                confirm(machine);
                // Both of the others have saved this start.
                let twin = state.machines[twin_of(at)].as_mut();
                if let Some(twin) = twin.filter(|_| self.scenario == Scenario::Move) {
                    twin.is_voter = false;
                }
            }
        }
        Some(())
    }
}

fn twin_of(at: usize) -> usize {
    (at + SEATS) % (2 * SEATS)
}

fn stopped(state: &mut State, at: usize) -> Option<&mut Machine> {
    state.machines[at].as_mut().filter(|it| it.process.is_none())
}

fn confirm(machine: &mut Machine) {
    machine.is_confirmed = true;
    machine.was_confirmed_here = true;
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
        let original = Machine {
            process: Some(Process::default()),
            writes: 0,
            is_voter: true,
            is_confirmed: true,
            was_confirmed_here: true,
            has_lease: true,
            is_latest: true,
            clocks: None,
        };
        let mut machines = std::array::from_fn(|at| (at < SEATS).then_some(original));
        if self.scenario == Scenario::Restore {
            let clocks = Some(Clocks { met: 0b110, ..Clocks::default() });
            machines[0] = Some(Machine { clocks, ..original });
        }
        vec![State {
            machines,
            snapshot: None,
            request: None,
            acknowledged: 0,
            has_lost_write: false,
            has_used_vouched_disk: false,
        }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        if state.acknowledged == self.scenario.writes_max() {
            return;
        }
        steps.extend((0..1 << (2 * SEATS)).map(Step::Commit));
        for at in 0..2 * SEATS {
            steps.extend([Step::Start(at), Step::Stop(at), Step::Reboot(at), Step::Ask(at)]);
        }
        steps.extend([Step::Wait, Step::Vouch]);
        if self.scenario == Scenario::Restore {
            steps.retain(|step| !matches!(step, Step::Ask(1..)));
            steps.extend([Step::TakeImage, Step::Restore]);
            return steps.extend([0b010, 0b100, 0b110].map(Step::Meet));
        }
        steps.extend([Step::RollBack, Step::Copy(0)]);
        steps.extend((self.scenario == Scenario::Staging).then_some(Step::Copy(1)));
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = before.clone();
        match step {
            Step::Commit(bits) => self.commit(&mut state, bits)?,
            Step::Start(at) => self.start(&mut state, at)?,
            Step::Stop(at) => state.machines[at].as_mut()?.process = None,
            Step::Reboot(at) => {
                let machine = stopped(&mut state, at)?;
                machine.has_lease = false;
                machine.clocks = machine.clocks.map(|_| Clocks::default());
            }
            Step::TakeImage => Self::take_image(&mut state)?,
            Step::Restore => state.machines[0] = Some(before.snapshot?),
            Step::Meet(bits) => self.meet(&mut state, bits)?,
            Step::Wait => {
                for machine in state.machines.iter_mut().flatten() {
                    match &mut machine.process {
                        Some(process) => process.has_run_for_lease = true,
                        None => machine.has_lease &= self.has(Mutant::ConfirmForEver),
                    }
                }
            }
            Step::Copy(at) => self.copy(&mut state, at)?,
            Step::RollBack => *stopped(&mut state, 0)? = before.snapshot?,
            Step::Ask(at) => {
                state.request.replace(at).is_none().then_some(())?;
                let machine =
                    state.machines[at].as_mut().filter(|it| it.is_latest && !it.is_confirmed)?;
                machine.process.as_mut()?.is_named_in_request = true;
            }
            Step::Vouch => {
                let process = state.machines[state.request?].as_mut()?.process.as_mut()?;
                process.is_vouched_for |=
                    process.is_named_in_request || self.has(Mutant::VouchForAnyProcess);
            }
        }
        for machine in state.machines.iter_mut().flatten() {
            let needs_no_wait = machine.was_confirmed_here || self.has(Mutant::VouchAtOnce);
            let is_due = |it: Process| it.is_vouched_for && (needs_no_wait || it.has_run_for_lease);
            if machine.process.is_some_and(is_due) {
                if let Some(clocks) = machine.clocks.as_mut().filter(|_| !machine.is_confirmed) {
                    clocks.has_used_vouch = Some(self.uses_vouch(*clocks));
                }
                confirm(machine);
            }
        }
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Self::promises(),
            Property::sometimes("the operator's word completes a majority", |_, state: &State| {
                state.has_used_vouched_disk
            }),
        ]
    }
}
