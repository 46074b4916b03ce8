//! What Tidemark cannot detect. Each test requires that it does, and is expected to fail.
//!
//! Its comment gives a correct run in which the nodes that act see exactly the same.

use bytes::BytesMut;
use tidemark_core::Operation;
use tidemark_log::Mode::Strict;
use tidemark_log::{Entry, Index};
use tidemark_replica::{InitRequest, InitToken};

use super::doubt::lazy;
use super::machines::grow_from_one;
use super::restores::restore_leader_and_write;
use super::scenario::{A_WHILE, heals};
use crate::agenda::{TICK, Time};
use crate::clients::RequestKind;
use crate::disks::DiskFault;
use crate::faults::{Fault, Stop};
use crate::operator::FIRST_SEEDED_TOKEN;
use crate::plan::Plan;
use crate::recovery::{accept_loss, adopt};
use crate::violation::{Checked, require};
use crate::world::World;

impl World {
    pub fn back_up(&mut self, machines: &[usize]) -> Checked {
        machines.iter().try_for_each(|&machine| self.inject(Fault::Backup { machine }))
    }

    /// The simulator otherwise empties a rolled-back disk when the cluster has more faults than it promises to survive.
    pub fn roll_back_unspared(&mut self, machines: &[usize]) -> Checked {
        self.roll_back(machines)?;
        for &machine in machines {
            self.disks[machine].end_rollback();
        }
        Ok(())
    }

    /// Makes that machine's disk a cluster of one, at a time of day that gives this first revision.
    fn recover_alone(&mut self, machine: usize, unused_index: Index) -> Checked {
        let earlier = self.history.recoveries();
        self.operator.configure_new_cluster(&[machine]);
        accept_loss(self, machine)?;
        self.boot(machine)?;
        let token = InitToken(FIRST_SEEDED_TOKEN + earlier as u32);
        while self.history.recoveries() == earlier {
            self.call(
                machine,
                Operation::Init(InitRequest { token, unused_index, from_seed: true }),
            );
            self.run_for(TICK)?;
        }
        self.run_for(A_WHILE)?;
        self.write(machine, 3)
    }
}

/// The four see the same after a power cut that came before the writes, and that the fifth did not survive.
#[test]
#[should_panic(expected = "loses the committed entries")]
fn two_rolled_back_disks_lose_no_write_while_its_third_holder_is_away() {
    heals(&Plan::plain(Strict, 5), |world| {
        let [leader, first, second, behind @ ..] = world.come_to_rest::<5>()?;
        world.isolate(&behind);
        world.back_up(&[first, second])?;
        world.write(leader, 3)?;
        world.switch_off(&[leader])?;
        world.roll_back_unspared(&[first, second])?;
        world.isolate_only(&[]);
        world.run_for(2 * A_WHILE)
    });
}

/// Two of three are rolled back and adopted, go on for so many terms, and trim their logs. The third then returns.
/// It has had this much `rest` in which to save what it knew of the writes.
pub fn witness_returns_after(rest: Time, terms: usize, seed: u64) -> Checked {
    witness_returns(rest, terms, seed, |world, witness| {
        world.restart(&[witness], Stop::PowerLoss, &[])
    })
}

/// The same, and `bring_back` starts the witness.
pub fn witness_returns(
    rest: Time,
    terms: usize,
    seed: u64,
    bring_back: fn(&mut World, usize) -> Checked,
) -> Checked {
    witness_of_writes_returns(3, rest, terms, seed, bring_back)
}

fn witness_of_writes_returns(
    writes: usize,
    rest: Time,
    terms: usize,
    seed: u64,
    bring_back: fn(&mut World, usize) -> Checked,
) -> Checked {
    let plan = Plan { seed, retain_bytes: 0, snapshot_entries: 8, ..Plan::plain(Strict, 3) };
    // The record of terms must do by itself.
    let world = &mut World::new(Plan { keeps_landmarks: false, ..plan });
    world.clients.stop();
    world.until("the cluster is created", |it| it.cluster().has_caught_up(Index(2)))?;
    let [old @ .., witness] = world.come_to_rest::<3>()?;
    world.back_up(&old)?;
    let snapshot = world.history.last_committed();
    world.write(old[0], writes)?;
    world.run_for(rest)?;
    world.switch_off(&[witness, old[0], old[1]])?;
    // A status that is still on its way would expose one of the two to the other.
    world.run_for(2 * TICK)?;
    world.roll_back_unspared(&old)?;
    world.history.give_up_after(snapshot);
    old.iter().try_for_each(|&machine| adopt(world, machine))?;
    for _ in 0..terms {
        let term = world.history.last_committed().term;
        world.restart(&old, Stop::Kill, &[])?;
        world.until("a later term commits", |it| it.history.last_committed().term > term)?;
        world.run_for(A_WHILE)?;
    }
    // The checks accept a halt on such a machine.
    world.machines[witness].was_restored = true;
    bring_back(world, witness)?;
    world.run_for(2 * A_WHILE)?;
    let has_halted = world.node(witness).identity().halt.is_some();
    require!(has_halted, Durability, "the witness gives up the only copy in silence");
    Ok(())
}

/// It sees the same if its last entries never committed, and a new leader rightly replaces them.
#[test]
#[should_panic(expected = "gives up the only copy in silence")]
fn a_witness_halts_although_it_crashed_before_it_had_saved_the_commit() {
    let reboot = |world: &mut World, witness| world.restart(&[witness], Stop::PowerLoss, &[]);
    (0..4).try_for_each(|seed| witness_of_writes_returns(1, 0, 2, seed, reboot)).unwrap();
}

/// Its settings still name nobody else, and its machine's record has gone back too. It sees the same if the cluster has never grown.
#[test]
#[should_panic(expected = "has two leaders")]
fn a_machine_that_is_rolled_back_to_when_it_was_alone_waits_for_members_that_it_cannot_hear() {
    heals(&Plan::plain(Strict, 1), |world| {
        world.write(0, 3)?;
        let record = world.machines[0].record.clone();
        grow_from_one(world)?;
        world.isolate(&[0]);
        world.switch_off(&[0])?;
        world.machines[0].record = record;
        world.roll_back_unspared(&[0])?;
        world.run_for(2 * A_WHILE)
    });
}

/// The three see the same if the other two are merely down.
#[test]
#[should_panic(expected = "a second cluster has committed")]
fn an_old_majority_stops_for_a_successor_that_it_cannot_reach() {
    heals(&Plan::plain(Strict, 5), |world| {
        let [leader, _, _, seed, other] = world.come_to_rest::<5>()?;
        world.switch_off(&[seed, other])?;
        world.isolate(&[seed, other]);
        world.recover_alone(seed, Index(1000))?;
        world.write(leader, 1)
    });
}

/// The second seed sees the same if its clock is right, and there has been no other recovery.
#[test]
#[should_panic(expected = "and does not report it")]
fn a_recovery_on_a_slow_clock_reports_the_writes_of_another_that_it_never_met() {
    heals(&Plan::plain(Strict, 3), |world| {
        let all @ [first, second, _] = world.come_to_rest()?;
        world.switch_off(&all)?;
        world.recover_alone(first, Index(2000))?;
        world.switch_off(&[first])?;
        world.recover_alone(second, Index(1000))
    });
}

/// They see the same on the first day.
#[test]
#[should_panic(expected = "has two leaders")]
fn init_refuses_empty_disks_that_stand_in_for_all_of_a_cluster() {
    heals(&Plan::plain(Strict, 3), |world| {
        let all = world.come_to_rest::<3>()?;
        world.restart(&all, Stop::PowerLoss, &[DiskFault::Unmounted])?;
        world.init_through(0)
    });
}

/// The node sees the same if a client has written that value. A bit could also flip after any check
/// that it made, so only a client that asked several nodes could tell.
#[test]
#[should_panic(expected = "no committed state gives")]
fn a_node_with_bad_memory_gives_no_wrong_answer() {
    heals(&Plan::plain(Strict, 3), |world| {
        let [_, faulty, _] = world.come_to_rest()?;
        let record = world.history.record(world.history.last_committed())?;
        // The entry has passed every check, and the bit flips as its row is stored.
        let mut effects = tidemark_kv::Effects::of(&record.entry).on_keys().flatten();
        let (_, value) = effects.find_map(|it| it.content).expect("it is a put");
        let mut payload = BytesMut::from(&record.entry.payload[..]);
        payload[value.as_ptr().addr() - record.entry.payload.as_ptr().addr()] ^= 4;
        let mut memory = world.history.state_at(record.parent)?;
        memory.apply(&[Entry { payload: payload.freeze(), ..record.entry.clone() }]).unwrap();
        let state = &mut world.machines[faulty].process.as_mut().expect("it runs").applier.state;
        (state.memory, state.has_diverged) = (memory, true);
        let read = world.request(faulty, RequestKind::Read);
        world.answer_to(read).map(drop)
    });
}

/// The three see the same if the machine was only paused, and nothing was written.
#[test]
#[should_panic(expected = "loses the committed entries")]
fn a_restore_that_looks_exactly_like_a_pause_loses_no_write() {
    let run = |seed| -> Checked {
        // The second world goes the same way as the first, and stops at the moment of the snapshot.
        let [mut world, mut then] =
            [(); 2].map(|()| World::new(Plan { seed, ..Plan::plain(Strict, 5) }));
        let settle = |world: &mut World| {
            world.clients.stop();
            world.until("the cluster is created", |it| it.cluster().has_caught_up(Index(2)))?;
            world.come_to_rest::<5>()
        };
        let [leader, holder, restored, behind @ ..] = settle(&mut world)?;
        settle(&mut then)?;
        world.isolate(&behind);
        world.write(leader, 3)?;
        world.switch_off(&[leader, holder])?;
        world.take_machines(&mut then, &[restored]);
        world.machines[restored].process.as_mut().unwrap().has_stood_still = true;
        world.isolate_only(&[]);
        world.run_for(3 * A_WHILE)
    };
    (0..12).try_for_each(run).unwrap();
}

/// All see the same if the leader was only paused, and one follower has lost power. Then nothing may be reported as lost.
#[test]
#[should_panic(expected = "have committed")]
fn a_restored_relaxed_leader_reuses_no_revision_beside_a_follower_that_was_stopped() {
    heals(&lazy(3), |world| {
        world.may_fork_spread = true;
        let ([leader, holder, away], mut images) = world.rest_and_take_images::<3>()?;
        world.stop(away, Stop::Clean)?;
        world.machines[away].boot_at = None;
        world.write(leader, 1)?;
        world.switch_off(&[leader, holder])?;
        restore_leader_and_write(world, leader, &mut images)?;
        world.restart(&[holder, away], Stop::PowerLoss, &[])?;
        world.run_for(2 * A_WHILE)
    });
}
