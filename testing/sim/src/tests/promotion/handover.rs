//! A cluster hands over to its standbys, or is lost. The checks of every run then judge both clusters as one ledger.
//!
//! A standby is a spare machine whose disk is given the committed entries just before it takes its seat.

use std::sync::Arc;

use tidemark_core::archive::Claim;
use tidemark_core::{Input, Operation};
use tidemark_log::{Log, Mode, Op, Position};
use tidemark_mutant::Mutant;
use tidemark_replica::{Candidate, Change, DiskId, Handover, Membership, Successor};

use crate::agenda::TICK;
use crate::clients::RequestKind;
use crate::disks::{DiskFault, log_config};
use crate::faults::{Fault, Stop};
use crate::host::state::State;
use crate::machine::{MachineSet, address_of, name_of, number_of};
use crate::plan::Plan;
use crate::random::pick;
use crate::tests::recovery::switch_off;
use crate::tests::scenario::{A_WHILE, Scenario, breaks, heals, is_append};
use crate::violation::{Checked, Promise, crash, require};
use crate::world::World;

const OLD: [usize; 3] = [0, 1, 2];
const NEW: [usize; 3] = [3, 4, 5];

fn plans() -> [Plan; 2] {
    [Mode::Strict, Mode::Relaxed].map(|mode| Plan { spares: 4, ..Plan::plain(mode, 3) })
}

fn holds(scenario: Scenario) {
    for plan in plans() {
        heals(&plan, scenario);
    }
}

fn holds_but_for(mutant: Mutant, promise: Promise, scenario: Scenario) {
    holds(scenario);
    breaks(promise, mutant, &plans()[0], scenario);
}

impl World {
    fn successor_on(&mut self, machines: &[usize]) -> Successor {
        let candidate = |machine: &usize| Candidate {
            disk: DiskId::random(&mut self.rng),
            name: name_of(*machine),
            peer_address: address_of(*machine),
            client_address: String::new(),
        };
        let voters = machines.iter().map(candidate).collect();
        Successor {
            cluster_id: self.rng.u64(1..),
            ballot: self.history.highest_index_or_term().0 + 200,
            voters,
        }
    }

    fn ask_to_hand_over(&mut self, machine: usize, successor: &Successor) {
        let serving = self.history.membership().and_then(Membership::cluster_id);
        self.ask_to_end(serving.expect("there is a cluster"), machine, successor.clone());
    }

    fn ask_to_end(&mut self, predecessor: u64, machine: usize, successor: Successor) {
        let predecessor = Some(predecessor);
        self.call(machine, Operation::Change(Change::HandOver { predecessor, successor }));
    }

    /// The last entry, once a standby could have it.
    fn last_entry(&self) -> Option<Handover> {
        Handover::of_last_entry(self.history.membership()?)
    }

    fn membership_at(&self, last: Position) -> Checked<Membership> {
        let entry = self.history.state_at(last)?.membership().expect("the cluster has served");
        Membership::decode(&entry.payload).map_err(crash)
    }

    /// Gives a machine that is off the disk of a standby that has applied all that it should, and starts it as a voter.
    fn take_seat(&mut self, handover: &Handover, machine: usize, is_first_time: bool) -> Checked {
        let (last, mut entries) = (handover.last, Vec::new());
        let mut at = last;
        while at != Position::default() {
            let record = self.history.record(at)?;
            entries.insert(0, record.entry.clone());
            at = record.parent;
        }
        let (old, voters) = (self.membership_at(last)?, &handover.successor.voters);
        let own = voters.iter().find(|it| it.name == name_of(machine)).expect("it is named");
        let meta = handover.first_meta(own, (last, &old), is_first_time).expect("it is level");
        if !handover.is_forced {
            self.history
                .note_handover(handover.first_membership(&old).expect("there is a cluster"));
        }

        let disk = &mut self.disks[machine];
        disk.set_aside(&self.plan).map_err(crash)?;
        let found =
            Log::examine(Arc::new(disk.files().clone()), log_config(&self.plan)).map_err(crash)?;
        let log = found.accept_stepped(meta.clone()).map_err(crash)?;
        log.submit(Op::Append(entries)).map_err(crash)?;
        log.close().map_err(crash)?;
        disk.note_identity_saved(meta.host);
        disk.snapshot = State { memory: self.history.state_at(last)?, ..State::default() };
        let machines: Vec<usize> = voters.iter().map(|it| number_of(&it.name)).collect();
        self.operator.configure_new_cluster(&machines);
        self.boot(machine)
    }

    fn take_seats(&mut self, handover: &Handover, machines: &[usize]) -> Checked {
        machines.iter().try_for_each(|machine| self.take_seat(handover, *machine, true))
    }

    /// For one tick, clients write and read at these machines.
    fn offer_calls(&mut self, machines: &[usize]) -> Checked {
        for _ in 0..3 {
            let machine = machines[self.rng.usize(..machines.len())];
            let kind =
                pick(&mut self.rng, [RequestKind::Put, RequestKind::Claim, RequestKind::Read]);
            self.request(machine, kind);
        }
        self.run_for(TICK)
    }

    fn offer_calls_for_a_while(&mut self, machines: &[usize]) -> Checked {
        (0..A_WHILE / TICK).try_for_each(|_| self.offer_calls(machines))
    }

    fn strike_at_times(&mut self, machines: &[usize]) -> Checked {
        let machine = machines[self.rng.usize(..machines.len())];
        match self.rng.u8(..40) {
            0 | 1 => self.stop_and_restart(machine, Stop::Kill),
            2 | 3 => self.stop_and_restart(machine, Stop::PowerLoss),
            4 => machines.iter().try_for_each(|it| self.stop_and_restart(*it, Stop::PowerLoss)),
            5..8 => {
                self.network.isolate(MachineSet::of([machine]), self.now() + 30 * TICK);
                Ok(())
            }
            _ => Ok(()),
        }
    }

    fn hand_over_to(&mut self, machines: &[usize]) -> Checked<Handover> {
        let (leader, successor) = (self.leader().expect("it serves"), self.successor_on(machines));
        self.ask_to_hand_over(leader, &successor);
        self.until("the last entry commits", |it| it.last_entry().is_some())?;
        Ok(self.last_entry().expect("awaited"))
    }

    fn await_successor(&mut self, machine: usize) -> Checked {
        self.until("the successor serves", |it| {
            it.replica(machine).is_some_and(|it| it.waiting().is_none())
        })
    }
}

#[test]
fn one_of_two_rivals_takes_over_under_load_and_faults_and_nothing_is_lost() {
    holds(|world| {
        let rivals = [world.successor_on(&NEW), world.successor_on(&[6])];
        let (calm_at, deadline) = (world.now() + 5 * A_WHILE, world.now() + 10 * A_WHILE);
        (0..world.rng.u8(..20)).try_for_each(|_| world.offer_calls(&OLD))?;
        let handover = loop {
            let (machine, rival) = (world.rng.usize(..3), world.rng.usize(..2));
            if world.now() < calm_at {
                world.strike_at_times(&OLD)?;
            }
            world.ask_to_hand_over(machine, &rivals[rival]);
            world.offer_calls(&OLD)?;
            require!(
                world.now() < deadline,
                Liveness,
                "no last entry{}",
                world.cluster().describe()
            );
            if let Some(handover) = world.last_entry() {
                break handover;
            }
        };
        let mut running = OLD.to_vec();
        for voter in &handover.successor.voters {
            running.push(number_of(&voter.name));
            world.take_seat(&handover, number_of(&voter.name), true)?;
            for _ in 0..world.rng.u8(..60) {
                world.strike_at_times(&running)?;
                world.ask_to_hand_over(OLD[0], &rivals[1]);
                world.offer_calls(&running)?;
            }
        }
        world.offer_calls_for_a_while(&running)
    });
}

#[test]
pub fn a_leader_that_has_not_heard_of_the_commit_serves_nothing() {
    holds_but_for(Mutant::ServeUntilLastEntryCommits, Promise::OneHistory, |world| {
        let [leader, follower, _] = world.leader_first();
        // Followers that have clients count commits themselves.
        world.write(follower, 3)?;
        world.run_for(10 * TICK)?;
        let successor = world.successor_on(&NEW);
        world.network.drop_if(move |_, to, _| to == leader);
        world.ask_to_hand_over(leader, &successor);
        (0..5).try_for_each(|_| world.offer_calls(&[leader]))?;
        world.until("the last entry commits", |it| it.last_entry().is_some())?;
        world.take_seats(&world.last_entry().expect("awaited"), &NEW)?;
        world.offer_calls_for_a_while(&[leader, NEW[0]])
    });
}

#[test]
pub fn the_old_cluster_stays_closed_through_elections_and_power_cuts() {
    holds_but_for(Mutant::ApplyBeyondLastEntry, Promise::OneHistory, |world| {
        world.write(0, 3)?;
        let handover = world.hand_over_to(&NEW)?;
        world.restart(&OLD, Stop::PowerLoss, &[])?;
        world.take_seats(&handover, &NEW[..2])?;
        world.offer_calls_for_a_while(&[0, 1, 2, 3, 4])?;
        world.take_seat(&handover, NEW[2], false)?;
        for machine in OLD {
            let limit =
                world.node(machine).watch_limit().map(tidemark_replica::WatchLimit::position);
            require!(limit == Ok(handover.last), OneHistory, "n{machine} feeds up to {limit:?}");
        }
        Ok(())
    });
}

/// A standby that lacks the last entry, and has the winner as its source, passes that order on.
#[test]
pub fn the_winner_refuses_the_late_order_of_a_loser() {
    holds_but_for(Mutant::HandOverForAnyPredecessor, Promise::Liveness, |world| {
        world.write(0, 3)?;
        let old = world.node(0).identity().membership.cluster_id().expect("it serves");
        let (loser, handover) = (world.successor_on(&[6]), world.hand_over_to(&NEW)?);
        world.take_seats(&handover, &NEW)?;
        world.await_successor(NEW[0])?;
        for machine in NEW {
            world.offer_calls_for_a_while(&NEW)?;
            // A follower's feed checks the predecessor, and forwards only the successor.
            let is_leader = world.node(machine).is_leader();
            let successor = if is_leader { &loser } else { &handover.successor };
            world.ask_to_end(old, machine, successor.clone());
        }
        world.run_for(A_WHILE)?;
        require!(world.last_entry().is_none(), Liveness, "the loser has replaced the winner");
        world.write(NEW[0], 3)
    });
}

#[test]
fn a_last_entry_that_is_overwritten_stops_nothing() {
    holds(|world| {
        let [leader, other, _] = world.leader_first();
        let successor = world.successor_on(&NEW);
        world.network.drop_if(move |from, _, message| from == leader && is_append(message));
        world.ask_to_hand_over(leader, &successor);
        world.run_for(TICK)?;
        world.isolate(&[leader]);
        world.until("another leads", |it| it.leader() != Some(leader))?;
        world.write(other, 3)
    });
}

#[test]
fn one_standby_alone_serves_nothing_and_an_empty_disk_takes_the_seat_of_another() {
    holds(|world| {
        world.write(0, 3)?;
        let handover = world.hand_over_to(&NEW)?;
        world.take_seats(&handover, &NEW[..1])?;
        world.offer_calls_for_a_while(&NEW[..1])?;
        require!(world.history.last_committed() == handover.last, Majority, "one of three commits");
        world.take_seats(&handover, &NEW[1..])?;
        world.await_successor(NEW[2])?;
        world.write(NEW[0], 3)?;
        world.restart(&NEW[2..], Stop::Kill, &[DiskFault::Emptied])
    });
}

#[test]
fn the_region_moves_and_moves_back() {
    holds(|world| {
        for (from, to) in [(OLD, NEW), (NEW, OLD), (OLD, NEW)] {
            world.write(from[1], 3)?;
            let handover = world.hand_over_to(&to)?;
            world.take_seats(&handover, &to)?;
            world.offer_calls_for_a_while(&[from[0], to[0], to[1]])?;
            world.await_successor(to[1])?;
            switch_off(world, &from)?;
        }
        Ok(())
    });
}

#[test]
pub fn a_forced_successor_names_its_loss_and_stops_the_region_that_returns() {
    holds_but_for(Mutant::IgnorePromotedSuccessor, Promise::OneHistory, |world| {
        world.write(0, 3)?;
        world.run_for(A_WHILE)?;
        let last = world.history.last_committed();
        world.write(0, 3)?;
        for machine in OLD {
            world.inject(Fault::Stop { machine, how: Stop::PowerLoss, down: 1 })?;
        }
        switch_off(world, &OLD)?;
        let handover = Handover { successor: world.successor_on(&NEW), last, is_forced: true };
        world.take_seats(&handover, &NEW)?;
        world.await_successor(NEW[0])?;
        world.write(NEW[0], 3)?;

        let claim = Claim::of(&world.node(NEW[0]).identity().membership).expect("it was promoted");
        for machine in OLD {
            world.boot(machine)?;
            let process = world.machines[machine].process.as_mut().expect("it runs");
            process.core.handle(Input::Promoted(claim.clone()));
        }
        world.offer_calls_for_a_while(&OLD)?;
        world.restart(&OLD, Stop::Kill, &[])?;
        world.offer_calls_for_a_while(&OLD)
    });
}

/// The others may yet join a planned successor that has its address too, and would halt when they dialled it.
#[test]
pub fn a_forced_successor_stops_nobody_until_it_has_had_a_leader() {
    holds_but_for(Mutant::AnnounceUnservedSuccessor, Promise::Liveness, |world| {
        world.write(0, 3)?;
        world.run_for(A_WHILE)?;
        let last = world.history.last_committed();
        switch_off(world, &OLD)?;
        let handover = Handover { successor: world.successor_on(&NEW), last, is_forced: true };
        let stops_others = |world: &World| world.node(NEW[0]).announced_lineage().is_some();
        world.take_seats(&handover, &NEW[..1])?;
        world.run_for(A_WHILE)?;
        require!(!stops_others(world), Liveness, "one voter of three stops other clusters");
        world.take_seats(&handover, &NEW[1..])?;
        world.await_successor(NEW[0])?;
        world.write(NEW[0], 3)?;
        world.restart(&NEW, Stop::Kill, &[])?;
        require!(stops_others(world), OneHistory, "a successor that has served stops nobody");
        Ok(())
    });
}
