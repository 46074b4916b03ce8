//! The power fails just after a write is acknowledged, and that write is damaged as well.

use tidemark_log::Index;
use tidemark_log::Mode::Strict;
use tidemark_mutant::Mutant;

use super::doubt::catches;
use super::scenario::{A_WHILE, LONG, Scenario, heals, is_append};
use crate::agenda::TICK;
use crate::clients::RequestKind;
use crate::coverage::CoverageMark;
use crate::disks::{Damage, DiskFault};
use crate::faults::{Fault, Stop};
use crate::plan::Plan;
use crate::violation::{Checked, Promise};
use crate::world::World;

fn five() -> Plan {
    Plan { segment_size: 64 << 10, ..Plan::plain(Strict, 5) }
}

impl World {
    /// Cuts the power of these machines until the cluster is healed.
    pub fn switch_off(&mut self, machines: &[usize]) -> Checked {
        let stop = |&machine| Fault::Stop { machine, how: Stop::PowerLoss, down: LONG };
        machines.iter().map(stop).try_for_each(|fault| self.inject(fault))
    }

    pub fn damage_last_writes(&mut self, machines: &[usize]) -> Checked {
        self.restart(machines, Stop::PowerLoss, &[DiskFault::Tail(Damage::Flipped, 1)])
    }

    /// Returns once there is a leader that has nothing left to do.
    pub fn come_to_rest<const N: usize>(&mut self) -> Checked<[usize; N]> {
        self.write(0, 3)?;
        self.catch_up()?;
        self.run_for(10 * TICK)?;
        Ok(self.leader_first())
    }
}

/// Three nodes acknowledge a write. One of them loses it, and meets the two that never had it.
fn one_damaged_node_meets_two_behind(world: &mut World, damage: Damage, depth: u64) -> Checked {
    let [leader, holder, damaged, behind @ ..] = world.come_to_rest::<5>()?;
    world.isolate(&behind);
    world.write(leader, 1)?;
    world.switch_off(&[leader, holder])?;
    world.restart(&[damaged], Stop::PowerLoss, &[DiskFault::Tail(damage, depth)])?;
    world.isolate_only(&[]);
    world.run_for(A_WHILE)
}

#[test]
pub fn a_write_that_only_a_bare_majority_holds_is_marked_before_it_is_acknowledged() {
    let scenarios: [Scenario; 4] = [
        |world| one_damaged_node_meets_two_behind(world, Damage::Flipped, 1),
        |world| one_damaged_node_meets_two_behind(world, Damage::Zeroed, 16),
        |world| one_damaged_node_meets_two_behind(world, Damage::Truncated, 1),
        // This reaches the write before it too.
        |world| one_damaged_node_meets_two_behind(world, Damage::Zeroed, 4800),
    ];
    for scenario in scenarios {
        catches(Mutant::EarlyCommitByMajority, Promise::Durability, &five(), scenario);
    }
}

/// Four nodes commit a write early. Two of them lose it, and meet the one that never had it.
fn two_damaged_nodes_meet_one_behind(world: &mut World, restart_again: bool) -> Checked {
    let [leader, holder, damaged @ .., behind] = world.come_to_rest::<5>()?;
    world.isolate(&[behind]);
    world.write(leader, 1)?;
    world.switch_off(&[leader, holder])?;
    world.damage_last_writes(&damaged)?;
    if restart_again {
        world.restart(&damaged, Stop::Kill, &[])?;
    }
    world.isolate_only(&[]);
    world.run_for(A_WHILE)
}

#[test]
pub fn two_intents_in_a_bare_majority_make_it_wait() {
    let scenario: Scenario = |world| two_damaged_nodes_meet_one_behind(world, false);
    catches(Mutant::IgnoreEarlyCommit, Promise::Durability, &five(), scenario);
}

#[test]
pub fn an_intent_outlives_the_repair_of_the_log() {
    let scenario: Scenario = |world| two_damaged_nodes_meet_one_behind(world, true);
    catches(Mutant::ForgetIntent, Promise::Durability, &five(), scenario);
}

#[test]
pub fn an_intent_outlives_damage_to_the_block_that_recorded_it() {
    catches(Mutant::IgnoreUnreadableMark, Promise::Durability, &five(), |world| {
        let [leader, holder, with_mark, damaged, behind] = world.come_to_rest::<5>()?;
        world.isolate(&[behind]);
        world.write(leader, 1)?;
        world.switch_off(&[leader, holder])?;
        world.damage_last_writes(&[damaged])?;
        let both = DiskFault::Tail(Damage::FlippedWithMark, 1);
        world.restart(&[with_mark], Stop::PowerLoss, &[both])?;
        world.isolate_only(&[]);
        world.run_for(A_WHILE)
    });
}

#[test]
fn disks_that_are_not_mounted_may_still_hold_an_early_commit() {
    heals(&five(), |world| {
        let [leader, holder, damaged @ .., behind] = world.come_to_rest::<5>()?;
        world.isolate(&[behind]);
        world.write(leader, 1)?;
        world.switch_off(&[leader, holder])?;
        world.damage_last_writes(&damaged)?;
        world.restart(&[leader, holder], Stop::PowerLoss, &[DiskFault::Unmounted])?;
        world.isolate_only(&[]);
        world.run_for(A_WHILE)?;
        assert_eq!(world.leader(), None);
        world.restart(&[leader, holder], Stop::PowerLoss, &[DiskFault::Remounted])
    });
}

/// Only these machines sync a write, and none of them tells the leader. Returns before any marks it.
fn sync_without_committing(world: &mut World, leader: usize, machines: &[usize]) -> Checked {
    let reached = machines.to_vec();
    world
        .network
        .drop_if(move |from, to, _| to == leader || (from == leader && !reached.contains(&to)));
    let before = world.last(leader);
    world.request(leader, RequestKind::Put);
    world.until("they have synced it", |it| {
        let entry = it.history.record(it.last(leader));
        let has_synced = |&machine: &usize| {
            entry
                .as_ref()
                .is_ok_and(|entry| entry.synced.contains(&it.node(machine).identity().disk))
        };
        it.last(leader) > before && machines.iter().all(has_synced)
    })?;
    world.network.remove_filter();
    Ok(())
}

#[test]
fn one_intent_does_not_hold_up_a_bare_majority() {
    heals(&five(), |world| {
        let [leader, absent, torn, ..] = world.come_to_rest::<5>()?;
        sync_without_committing(world, leader, &[torn])?;
        world.switch_off(&[leader, absent])?;
        world.damage_last_writes(&[torn])?;
        assert!(world.node(torn).identity().doubt.intent() > Some(world.last(torn)));
        world.until("the three elect a leader", |it| it.leader().is_some())
    });
}

#[test]
pub fn a_write_that_was_torn_on_every_node_needs_no_operator() {
    catches(Mutant::AwaitTornWrite, Promise::Liveness, &five(), |world| {
        let all = world.come_to_rest::<5>()?;
        sync_without_committing(world, all[0], &all)?;
        world.damage_last_writes(&all)?;
        world.until("they elect a leader", |it| it.leader().is_some())
    });
}

/// The limit of early commit: on the disks, this is the same as the scenario above.
#[test]
fn an_early_commit_is_lost_if_every_copy_is_damaged_before_it_is_marked() {
    let mut world = World::new(five());
    world.clients.stop();
    world.until("the cluster is created", |it| it.cluster().has_caught_up(Index(2))).unwrap();
    let [four @ .., behind] = world.come_to_rest::<5>().unwrap();
    world.isolate(&[behind]);
    world.write(four[0], 1).unwrap();
    world.damage_last_writes(&four).unwrap();
    world.run_for(A_WHILE).unwrap();
    assert_eq!(world.leader(), None, "the fifth node might hold the write");
    world.isolate_only(&[]);
    assert_eq!(world.run_for(A_WHILE).unwrap_err().promise, Promise::Durability);
    assert_eq!(world.coverage.count(CoverageMark::EveryCopyDestroyed), 1);
}

/// The mark on disk is exact, so each damaged node can vote for a log that reaches it.
#[test]
fn three_damaged_last_writes_need_no_operator_while_a_fourth_node_has_the_write() {
    heals(&five(), |world| {
        let [first, second, damaged @ ..] = world.come_to_rest::<5>()?;
        world.restart(&[first, second], Stop::PowerLoss, &[])?;
        world.damage_last_writes(&damaged)?;
        world.until("they elect a leader", |it| it.leader().is_some())
    });
}

/// Had the removal committed early, two of its four copies would be among the four voters that are
/// left, and one absent: too few for those voters to suspect an early commit.
#[test]
pub fn a_membership_commits_only_once_it_is_marked() {
    catches(Mutant::EarlyCommitPastMembership, Promise::Durability, &five(), |world| {
        let [leader, removed, damaged @ .., behind] = world.come_to_rest::<5>()?;
        // `behind` hears of the new membership without its entry, and the others the reverse.
        world.network.drop_if(move |from, to, message| {
            if to == behind {
                is_append(message)
            } else {
                to != leader && (from != leader || !is_append(message))
            }
        });
        world.inject(Fault::Remove { machine: removed })?;
        world.run_for(TICK / 10)?;
        let has_adopted = |it: &World| it.node(behind).identity().membership.members.len() == 4;
        while !has_adopted(world) && world.leader() == Some(leader) {
            world.step()?;
        }
        world.switch_off(&[leader, removed])?;
        world.damage_last_writes(&damaged)?;
        world.network.remove_filter();
        world.run_for(A_WHILE)
    });
}

/// Whether three of five nodes fail to elect a leader after all five lose power under load.
/// `in_unison` waits for a moment at which all five are in the middle of an fsync.
fn bare_majority_waits(seed: u64, tears: bool, in_unison: bool) -> Checked<bool> {
    let mut world = World::new(Plan { seed, value_bytes_max: 3000, spares: 0, ..five() });
    world.clients.stop();
    world.until("the cluster is created", |it| it.history.last_committed().index.0 >= 2)?;
    let is_syncing = |world: &World, machine: usize| {
        world.machines[machine].process.as_ref().is_some_and(|it| it.log.sync_is_due())
    };
    let (leader, loaded_until) = (world.leader_first::<5>()[0], world.now() + TICK / 2);
    let mut next_write = world.now();
    while world.now() < loaded_until || (in_unison && !(0..5).all(|it| is_syncing(&world, it))) {
        while next_write <= world.now() {
            world.request(leader, RequestKind::Put);
            next_write += 5;
        }
        world.step()?;
    }
    for disk in world.disks.iter() {
        disk.files().set_forgetting(!tears);
    }
    let mut machines = [0, 1, 2, 3, 4];
    world.rng.shuffle(&mut machines);
    world.switch_off(&machines[3..])?;
    world.restart(&machines[..3], Stop::PowerLoss, &[])?;
    let deadline = world.now() + A_WHILE;
    while world.leader().is_none() && world.now() < deadline {
        world.step()?;
    }
    Ok(world.leader().is_none())
}

#[test]
#[ignore = "a measurement: run it with `make sim-power-cuts`"]
fn how_often_a_bare_majority_waits_after_a_power_cut() {
    const TRIALS: u64 = 3000;
    for (tears, in_unison) in [(false, false), (false, true), (true, false), (true, true)] {
        let waits =
            (0..TRIALS).filter(|&seed| bare_majority_waits(seed, tears, in_unison).unwrap());
        println!(
            "unsynced blocks {}, {}: {} of {TRIALS} wait",
            if tears { "torn" } else { "dropped" },
            if in_unison { "all five in an fsync" } else { "at any moment" },
            waits.count()
        );
    }
}
