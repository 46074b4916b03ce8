//! Runs scenarios, and gives them the steps in which they are written.

use std::cell::{Cell, RefCell};

use tidemark_core::{Answer, PeerMessage};
use tidemark_log::{Index, Position};
use tidemark_mutant::Mutant;
use tidemark_replica::{Pledge, Replica};

use crate::agenda::{TICK, Time};
use crate::checks::healing::heal;
use crate::clients::{CallId, RequestKind};
use crate::coverage::CoverageMark;
use crate::disks::{Damage, DiskFault};
use crate::faults::{Fault, Stop, corrupt_log};
use crate::host::process::Work;
use crate::machine::MachineSet;
use crate::operator::MISTAKEN_TOKEN;
use crate::plan::Plan;
use crate::run::{guarded, summarize};
use crate::trace;
use crate::violation::{Checked, Promise, require};
use crate::world::{Event, World};

/// Until the scenario says otherwise, or the cluster is healed.
pub const LONG: Time = 1_000_000 * TICK;
/// Enough for several elections.
pub const A_WHILE: Time = 100 * TICK;

/// What a power loss keeps, and who wins an election, is up to the seed. So a scenario runs with many.
const SEEDS: u64 = 24;

thread_local! {
    /// The mutants that [`breaks`] has caught on this thread.
    pub static CAUGHT: RefCell<Vec<Mutant>> = const { RefCell::new(Vec::new()) };
    /// The mutant whose test is calling a scenario's test on this thread. Only the runs with that
    /// mutant are then repeated.
    pub static SOUGHT: Cell<Option<Mutant>> = const { Cell::new(None) };
}

/// A script, which starts once the cluster has been created and has no other clients.
pub type Scenario = fn(&mut World) -> Checked;

fn run(plan: Plan, scenario: Scenario) -> Checked<CoverageMark> {
    let _activation = tidemark_mutant::activate(plan.mutant);
    let mut world = World::new(plan);
    world.clients.stop();
    guarded(|| {
        world.until("the cluster is created", |it| it.cluster().has_caught_up(Index(2)))?;
        scenario(&mut world)?;
        heal(&mut world)
    })
}

/// Requires that every seed keeps every promise, and ends in this way.
pub fn ends_in(end: CoverageMark, plan: &Plan, scenario: Scenario) {
    ends_in_any(&[end], plan, scenario);
}

/// The checks let a run wait for an operator only if its disks leave no safe way on.
pub fn heals_or_awaits_operator(plan: &Plan, scenario: Scenario) {
    ends_in_any(&[CoverageMark::Healed, CoverageMark::AwaitsOperator], plan, scenario);
}

fn ends_in_any(ends: &[CoverageMark], plan: &Plan, scenario: Scenario) {
    if SOUGHT.get().is_some() {
        return;
    }
    for seed in 0..SEEDS {
        let plan = Plan { seed, ..plan.clone() };
        if !run(plan.clone(), scenario).is_ok_and(|end| ends.contains(&end)) {
            let (outcome, lines) = trace::record(|| run(plan, scenario));
            panic!("{}\nseed {seed} ended in {outcome:?}", summarize(&lines));
        }
    }
}

pub fn heals(plan: &Plan, scenario: Scenario) {
    ends_in(CoverageMark::Healed, plan, scenario);
}

/// Requires that some seed breaks that promise with the mutant. This needs the `mutants` feature,
/// with which `make test` runs the scenarios.
pub fn breaks(promise: Promise, mutant: Mutant, plan: &Plan, scenario: Scenario) {
    if !tidemark_mutant::ENABLED || SOUGHT.get().is_some_and(|sought| sought != mutant) {
        return;
    }
    let mut outcomes = Vec::new();
    let broke = (0..SEEDS)
        .map(|seed| run(Plan { seed, mutant: Some(mutant), ..plan.clone() }, scenario))
        .inspect(|outcome| outcomes.push(format!("{outcome:#?}")))
        .any(|outcome| outcome.is_err_and(|it| it.promise == promise));
    assert!(broke, "with {mutant:?}: {}", outcomes.join("\n"));
    CAUGHT.with_borrow_mut(|caught| caught.push(mutant));
}

/// The fields of a status, by their names on the wire.
pub fn status_fields(status: &tidemark_replica::Message) -> serde_json::Value {
    let mut header = serde_json::to_value(status.header_in(10)).unwrap();
    let plain = header["Status"].take();
    if plain.is_null() { header["StatusAfterMeeting"][0].take() } else { plain }
}

pub fn pledge(message: &PeerMessage) -> Pledge {
    if let PeerMessage::Replica(message) = message { message.pledge() } else { Pledge::Part }
}

pub fn is_append(message: &PeerMessage) -> bool {
    matches!(message, PeerMessage::Replica(message) if message.is_bulk())
}

/// These exist only in tests. They let a scenario read as a list of steps.
impl World {
    /// Runs until `done`. It is a violation if that takes too long.
    pub fn until(&mut self, what: &str, done: impl Fn(&Self) -> bool) -> Checked {
        let deadline = self.now() + 6 * A_WHILE;
        while !done(self) {
            require!(
                self.now() < deadline,
                Liveness,
                "it never happens that {what}{}",
                self.cluster().describe()
            );
            self.step()?;
        }
        Ok(())
    }

    pub fn node(&self, machine: usize) -> &Replica {
        self.replica(machine).expect("the scenario has left it running")
    }

    /// The end of that machine's log.
    pub fn last(&self, machine: usize) -> Position {
        self.machines[machine].process.as_ref().map(|it| it.last).unwrap_or_default()
    }

    /// The leader, and then the other initial members.
    pub fn leader_first<const N: usize>(&self) -> [usize; N] {
        let leader = self.leader().expect("the scenario has a leader here");
        std::array::from_fn(|at| (leader + at) % N)
    }

    pub fn answer_to(&mut self, id: CallId) -> Checked<Answer> {
        self.until("the call is answered", |it| it.calls[id].answer.is_some())?;
        Ok(self.calls[id].answer.clone().expect("awaited"))
    }

    /// Writes one after another, and returns at the moment when the last is acknowledged.
    pub fn write(&mut self, machine: usize, count: usize) -> Checked {
        for _ in 0..count {
            let id = self.request(machine, RequestKind::Put);
            let answer = self.answer_to(id)?;
            require!(answer.is_ok(), Liveness, "a write failed: {answer:?}");
        }
        Ok(())
    }

    pub fn catch_up(&mut self) -> Checked {
        self.until("everyone catches up", |it| {
            it.cluster().has_caught_up(it.history.last_committed().index)
        })
    }

    pub fn isolate(&mut self, side: &[usize]) {
        let side = MachineSet::of(side.iter().copied());
        self.network.isolate(side, LONG);
    }

    /// Ends every partition, except that these are cut off.
    pub fn isolate_only(&mut self, side: &[usize]) {
        self.network.end_partitions();
        self.isolate(side);
    }

    /// Tells a node that its connection from `peer` has broken, and that its redial is slow.
    pub fn break_connection(&mut self, machine: usize, peer: usize) {
        self.schedule(machine, 0, Work::InboundClosed(peer));
        self.schedule(machine, 0, Work::SlowRedial(peer));
    }

    pub fn hang_syncs(&mut self, machines: &[usize], lasts: Time) -> Checked {
        machines.iter().try_for_each(|&machine| self.inject(Fault::HungSync { machine, lasts }))
    }

    pub fn hang_states(&mut self, machines: &[usize], lasts: Time) -> Checked {
        machines.iter().try_for_each(|&machine| self.inject(Fault::HungState { machine, lasts }))
    }

    /// Stops them all at once, damages their disks, and starts them again.
    pub fn restart(&mut self, machines: &[usize], how: Stop, faults: &[DiskFault]) -> Checked {
        for &machine in machines {
            self.inject(Fault::Stop { machine, how, down: 1 })?;
            faults.iter().try_for_each(|&fault| self.inject(Fault::Disk { machine, fault }))?;
        }
        self.until("they start", |it| machines.iter().all(|at| it.replica(*at).is_some()))
    }

    /// Loses the last entry, once the mark on disk covers it.
    pub fn damage_last_write(&mut self, machines: &[usize], how: Stop) -> Checked {
        self.run_for(4 * TICK)?;
        self.restart(machines, how, &[DiskFault::Tail(Damage::Flipped, 1)])
    }

    /// Repeats a request to init through this machine for a while, as the command does.
    pub fn init_through(&mut self, machine: usize) -> Checked {
        for _ in 0..A_WHILE / TICK {
            self.request_init(machine, MISTAKEN_TOKEN);
            self.run_for(TICK)?;
        }
        Ok(())
    }

    /// Replaces these machines, with their disks and their memory, by those of another world.
    pub fn take_machines(&mut self, other: &mut Self, machines: &[usize]) {
        for &machine in machines {
            std::mem::swap(&mut self.disks[machine], &mut other.disks[machine]);
            self.disks[machine].mark_damaged();
            self.machines[machine].process = other.machines[machine].process.take();
            self.machines[machine].incarnation += 1;
            self.machines[machine].boot_at = None;
        }
        let then = other.now();
        while let Some(event) = other.agenda.pop() {
            if let Event::Work { machine, work, .. } = event
                && machines.contains(&machine)
            {
                self.schedule(machine, other.now() - then, work);
            }
        }
    }

    /// Adds a spare, and returns once it has caught up.
    pub fn add_learner(&mut self) -> Checked<usize> {
        let machine = self.plan.initial_members;
        self.inject(Fault::Add { machine, learner: true })?;
        self.until("it joins", |it| it.replica(machine).is_some_and(Replica::may_answer))?;
        self.catch_up()?;
        self.run_for(10 * TICK)?;
        Ok(machine)
    }

    /// Corrupts the entry at this index, whose segment must be sealed.
    pub fn corrupt_entry(&mut self, machine: usize, index: Index) -> Checked {
        let reader = self.machines[machine].process.as_ref().expect("it runs").log.reader();
        // Each try picks a segment at random, and there can be hundreds.
        for _ in 0..10_000 {
            corrupt_log(self, machine, Some(index));
            if reader.entries(index, index, 0).is_err() {
                return Ok(());
            }
        }
        crate::violation::broken!(Liveness, "entry {index} cannot be corrupted")
    }
}
