//! The power fails just after a write is acknowledged, and that write is damaged as well.

use tidemark_log::Mode::Strict;
use tidemark_mutant::Mutant;

use super::scenario::{A_WHILE, LONG, Scenario, breaks, ends_in, heals, is_append};
use crate::agenda::TICK;
use crate::clients::RequestKind;
use crate::coverage::CoverageMark;
use crate::disks::{Damage, DiskFault};
use crate::faults::{Fault, Stop};
use crate::plan::Plan;
use crate::recovery::{adopt, adopt_waiting_nodes};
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

    /// Without this, their reboot alone would make them wait, whatever the rules of doubt did.
    fn adopt_all(&mut self, machines: &[usize]) -> Checked {
        machines.iter().try_for_each(|&machine| adopt(self, machine))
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
    world.adopt_all(&[damaged])?;
    world.isolate_only(&[]);
    world.run_for(A_WHILE)
}

#[test]
fn a_write_that_only_a_bare_majority_holds_is_marked_before_it_is_acknowledged() {
    let scenarios: [Scenario; 4] = [
        |world| one_damaged_node_meets_two_behind(world, Damage::Flipped, 1),
        |world| one_damaged_node_meets_two_behind(world, Damage::Zeroed, 16),
        |world| one_damaged_node_meets_two_behind(world, Damage::Truncated, 1),
        // This reaches the write before it too.
        |world| one_damaged_node_meets_two_behind(world, Damage::Zeroed, 4800),
    ];
    for scenario in scenarios {
        heals(&five(), scenario);
        breaks(Promise::Durability, Mutant::VoteBelowMark, &five(), scenario);
    }
}

/// Four nodes hold a write. Two of them lose it, and meet the one that never had it.
fn two_damaged_nodes_meet_one_behind(world: &mut World, restart_again: bool) -> Checked {
    let [leader, holder, damaged @ .., behind] = world.come_to_rest::<5>()?;
    world.isolate(&[behind]);
    world.write(leader, 1)?;
    world.switch_off(&[leader, holder])?;
    world.damage_last_writes(&damaged)?;
    world.adopt_all(&damaged)?;
    if restart_again {
        world.restart(&damaged, Stop::Kill, &[])?;
    }
    world.isolate_only(&[]);
    world.run_for(A_WHILE)
}

#[test]
fn two_damaged_nodes_and_one_behind_do_not_lose_a_write() {
    let scenario: Scenario = |world| two_damaged_nodes_meet_one_behind(world, false);
    heals(&five(), scenario);
    breaks(Promise::Durability, Mutant::VoteBelowMark, &five(), scenario);
}

#[test]
fn nor_do_they_after_their_logs_were_repaired() {
    let scenario: Scenario = |world| two_damaged_nodes_meet_one_behind(world, true);
    heals(&five(), scenario);
    breaks(Promise::Durability, Mutant::VoteBelowMark, &five(), scenario);
}

#[test]
fn a_write_outlives_damage_to_the_block_that_marked_it() {
    heals(&five(), |world| {
        let [leader, holder, with_mark, damaged, behind] = world.come_to_rest::<5>()?;
        world.isolate(&[behind]);
        world.write(leader, 1)?;
        world.switch_off(&[leader, holder])?;
        world.damage_last_writes(&[damaged])?;
        let both = DiskFault::Tail(Damage::FlippedWithMark, 1);
        world.restart(&[with_mark], Stop::PowerLoss, &[both])?;
        world.adopt_all(&[with_mark, damaged])?;
        world.isolate_only(&[]);
        world.run_for(A_WHILE)
    });
}

#[test]
fn disks_that_are_not_mounted_may_still_hold_a_write() {
    heals(&five(), |world| {
        let [leader, holder, damaged @ .., behind] = world.come_to_rest::<5>()?;
        world.isolate(&[behind]);
        world.write(leader, 1)?;
        world.run_for(TICK)?;
        world.switch_off(&[leader, holder])?;
        world.damage_last_writes(&damaged)?;
        world.restart(&[leader, holder], Stop::PowerLoss, &[DiskFault::Unmounted])?;
        world.isolate_only(&[]);
        world.run_for(A_WHILE)?;
        assert_eq!(world.leader(), None);
        world.restart(&[leader, holder], Stop::PowerLoss, &[DiskFault::Remounted])
    });
}

/// A write reaches only the leader and these machines, and is not acknowledged. Returns once it is in
/// their logs' files. No ack mark covers it, because their fsyncs hang.
fn begin_a_write(world: &mut World, leader: usize, machines: &[usize]) -> Checked {
    let reached = machines.to_vec();
    world.network.drop_if(move |from, to, _| from == leader && !reached.contains(&to));
    world.hang_syncs(machines, 2 * TICK)?;
    let before = world.last(leader).index;
    world.request(leader, RequestKind::Put);
    world.until("they have written it", |it| {
        machines.iter().all(|machine| it.node(*machine).progress().written > before)
    })?;
    world.network.remove_filter();
    Ok(())
}

#[test]
fn torn_writes_do_not_hold_up_a_bare_majority_that_is_adopted() {
    heals(&five(), |world| {
        let [leader, absent, torn @ .., _] = world.come_to_rest::<5>()?;
        begin_a_write(world, leader, &torn)?;
        world.switch_off(&[leader, absent])?;
        world.damage_last_writes(&torn)?;
        world.run_for(A_WHILE)?;
        adopt_waiting_nodes(world, &torn)?;
        world.until("the three elect a leader", |it| it.leader().is_some())
    });
}

#[test]
fn three_torn_writes_do_not_hold_up_four_nodes() {
    heals(&five(), |world| {
        let [torn @ .., sound, dead] = world.come_to_rest::<5>()?;
        begin_a_write(world, torn[0], &torn)?;
        world.switch_off(&[dead])?;
        world.damage_last_writes(&torn)?;
        world.restart(&[sound], Stop::PowerLoss, &[])?;
        world.until("the four elect a leader", |it| it.leader().is_some())
    });
}

#[test]
fn a_write_that_was_torn_on_every_node_needs_no_operator() {
    heals(&five(), |world| {
        let all = world.come_to_rest::<5>()?;
        let acknowledged = world.last(all[0]);
        begin_a_write(world, all[0], &all)?;
        for machine in all {
            world.inject(Fault::Stop { machine, how: Stop::PowerLoss, down: 1 })?;
        }
        // Where the power cut has taken the whole write, the flip hits the acknowledged entry before it.
        // If that is so on every disk, one is spared: to lose every copy of that entry needs an operator.
        let has_write = |machine: &usize| {
            world.disks[*machine].inspect_log().is_some_and(|it| it.terms.last() > acknowledged)
        };
        let spared = usize::from(!all.iter().any(has_write));
        for &machine in &all[spared..] {
            world.inject(Fault::Disk { machine, fault: DiskFault::Tail(Damage::Flipped, 1) })?;
        }
        world.until("they start", |it| all.iter().all(|at| it.replica(*at).is_some()))?;
        world.until("they elect a leader", |it| it.leader().is_some())
    });
}

#[test]
fn a_write_whose_every_copy_is_damaged_is_not_taken_for_a_torn_one() {
    ends_in(CoverageMark::AwaitsOperator, &five(), |world| {
        let [four @ .., behind] = world.come_to_rest::<5>()?;
        world.isolate(&[behind]);
        world.write(four[0], 1)?;
        world.damage_last_writes(&four)?;
        world.isolate_only(&[]);
        world.run_for(A_WHILE)
    });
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

#[test]
fn a_membership_commits_only_once_it_is_marked() {
    heals(&five(), |world| {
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
        world.adopt_all(&damaged)?;
        world.network.remove_filter();
        world.run_for(A_WHILE)
    });
}
