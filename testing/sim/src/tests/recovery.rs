//! An operator makes a new cluster from a seed. No slot is sold twice, no node gives up data unasked,
//! and the reported loss covers every write that is gone.

use std::time::Duration;

use tidemark_core::Input;
use tidemark_log::Mode::Strict;
use tidemark_mutant::Mutant;
use tidemark_replica::{Halt, SeededNode, Waiting};

use super::doubt::{catches, lazy};
use super::scenario::{A_WHILE, LONG, ends_in, heals};
use crate::agenda::{TICK, Time};
use crate::clients::RequestKind;
use crate::coverage::CoverageMark;
use crate::disks::DiskFault;
use crate::faults::{Fault, Stop};
use crate::machine::{MachineSet, address_of, name_of};
use crate::plan::Plan;
use crate::recovery::{accept_loss, rejoin};
use crate::violation::{Checked, Promise, require};
use crate::world::World;

pub fn switch_off(world: &mut World, machines: &[usize]) -> Checked {
    for &machine in machines {
        world.stop(machine, Stop::Clean)?;
        world.machines[machine].boot_at = None;
    }
    Ok(())
}

/// Starts these machines as the members of a new cluster, with the seed on the first, and tries `init`.
fn try_new_cluster(world: &mut World, members: &[usize]) -> Checked {
    switch_off(world, members)?;
    world.operator.configure_new_cluster(members);
    accept_loss(world, members[0])?;
    members[1..].iter().try_for_each(|&machine| rejoin(world, machine))?;
    members.iter().try_for_each(|&machine| world.boot(machine))?;
    world.init_for(members[0], A_WHILE)
}

pub fn new_cluster(world: &mut World, members: &[usize]) -> Checked {
    let earlier = world.history.recoveries();
    try_new_cluster(world, members)?;
    world.until("the new cluster serves", |it| it.history.recoveries() > earlier)?;
    world.catch_up()?;
    world.write(members[0], 3)
}

/// Three of five are switched off, and the other two become a new cluster. Returns the three.
fn replace_a_dark_site(world: &mut World) -> Checked<[usize; 3]> {
    world.write(0, 3)?;
    switch_off(world, &[2, 3, 4])?;
    new_cluster(world, &[0, 1])?;
    Ok([2, 3, 4])
}

fn offer_writes(world: &mut World, machines: &[usize]) -> Checked {
    for &machine in machines.iter().cycle().take((A_WHILE / TICK) as usize) {
        world.request(machine, RequestKind::Put);
        world.run_for(TICK)?;
    }
    Ok(())
}

#[test]
pub fn an_old_majority_that_returns_finds_its_successor_and_sells_nothing() {
    catches(Mutant::NoFence, Promise::OneHistory, &Plan::plain(Strict, 5), |world| {
        let old = replace_a_dark_site(world)?;
        old.iter().try_for_each(|&machine| world.boot(machine))?;
        offer_writes(world, &old)?;
        // It stays halted when it can no longer reach the successor.
        world.isolate(&old);
        world.restart(&old, Stop::PowerLoss, &[])?;
        offer_writes(world, &old)
    });
}

/// The old majority meets its successor once, and is then restarted out of its reach.
fn meet_a_successor_once(world: &mut World) -> Checked {
    let old = replace_a_dark_site(world)?;
    let lineage = world.node(0).identity().membership.seeded.expect("it was made from a seed");
    let found = SeededNode { lineage };
    world.isolate(&old);
    for machine in old {
        world.boot(machine)?;
        let process = world.machines[machine].process.as_mut().expect("it runs");
        process.core.handle(Input::Dialled(&name_of(0), &address_of(0), Some(found.clone())));
    }
    world.run_for(10 * TICK)?;
    world.restart(&old, Stop::Kill, &[])?;
    offer_writes(world, &old)
}

#[test]
pub fn an_old_majority_stays_halted_for_a_successor_that_it_has_met_once() {
    catches(
        Mutant::RestartEndsHalt,
        Promise::OneHistory,
        &Plan::plain(Strict, 5),
        meet_a_successor_once,
    );
}

#[test]
pub fn an_old_majority_waits_for_a_successor_that_is_slow_to_answer() {
    catches(Mutant::ServeBeforeDialling, Promise::OneHistory, &Plan::plain(Strict, 5), |world| {
        let old = replace_a_dark_site(world)?;
        for machine in [0, 1] {
            world.inject(Fault::Pause { machine, lasts: 30 * TICK })?;
        }
        old.iter().try_for_each(|&machine| world.boot(machine))?;
        offer_writes(world, &old)
    });
}

/// Nothing from the new cluster waits for the frozen ones, and it takes that long to answer when they wake.
fn replace_while_frozen(
    world: &mut World,
    frozen: [usize; 3],
    successors: &[usize],
    delay: Time,
) -> Checked {
    let wakes_at = world.now() + 3 * A_WHILE;
    for machine in frozen {
        world.inject(Fault::Pause { machine, lasts: 3 * A_WHILE })?;
    }
    world.isolate(&frozen);
    new_cluster(world, successors)?;
    world.run_for(wakes_at - world.now() - 1)?;
    for &machine in successors {
        world.inject(Fault::Pause { machine, lasts: delay })?;
    }
    world.isolate_only(&[]);
    offer_writes(world, &frozen)
}

#[test]
pub fn an_old_majority_that_wakes_finds_its_successor_before_it_sells() {
    catches(Mutant::ServeOnWaking, Promise::OneHistory, &Plan::plain(Strict, 5), |world| {
        let [frozen @ .., seed, other] = world.come_to_rest::<5>()?;
        replace_while_frozen(world, frozen, &[seed, other], 4 * TICK)
    });
}

#[test]
pub fn an_old_majority_that_wakes_waits_for_its_successor_although_another_address_refuses() {
    let plan = Plan { spares: 0, ..Plan::plain(Strict, 5) };
    catches(Mutant::WakeAtAnyClosedAddress, Promise::OneHistory, &plan, |world| {
        let [frozen @ .., seed, off] = world.come_to_rest::<5>()?;
        switch_off(world, &[off])?;
        replace_while_frozen(world, frozen, &[seed], 4 * TICK)?;
        rejoin(world, off)
    });
}

#[test]
pub fn an_old_majority_that_wakes_finds_a_successor_at_an_address_that_has_refused_before() {
    let plan = Plan { spares: 0, ..Plan::plain(Strict, 5) };
    catches(Mutant::KeepClosedAddresses, Promise::OneHistory, &plan, |world| {
        let [frozen @ .., seed, other] = world.come_to_rest::<5>()?;
        switch_off(world, &[seed, other])?;
        for machine in frozen {
            world.inject(Fault::Pause { machine, lasts: 3 * A_WHILE })?;
        }
        world.run_for(4 * A_WHILE)?;
        replace_while_frozen(world, frozen, &[seed], 4 * TICK)?;
        rejoin(world, other)
    });
}

#[test]
pub fn no_cluster_is_made_from_a_seed_beside_a_live_one() {
    let plan = Plan::plain(Strict, 3);
    catches(Mutant::InitBesideLiveCluster, Promise::OneHistory, &plan, |world| {
        let [leader, recovered, _] = world.leader_first();
        world.write(leader, 3)?;
        try_new_cluster(world, &[recovered])?;
        let has_cluster = world.replica(recovered).is_none_or(|it| it.identity().mode().is_some());
        require!(!has_cluster, OneHistory, "a second cluster was made beside the first");
        world.write(leader, 3)?;
        switch_off(world, &[recovered])?;
        rejoin(world, recovered)?;
        world.boot(recovered)
    });
}

#[test]
pub fn no_cluster_is_made_from_a_seed_beside_a_live_one_whose_calls_it_refuses() {
    catches(Mutant::IgnoreRefusedCallers, Promise::OneHistory, &Plan::plain(Strict, 3), |world| {
        let [leader, recovered, _] = world.leader_first();
        world.write(leader, 3)?;
        world.network.cut(MachineSet::of([recovered]), MachineSet::ALL, LONG);
        world.network.drop_if(move |_, to, _| to == recovered);
        try_new_cluster(world, &[recovered])?;
        let has_cluster = world.replica(recovered).is_none_or(|it| it.identity().mode().is_some());
        require!(!has_cluster, OneHistory, "a second cluster was made beside the first");
        switch_off(world, &[recovered])?;
        rejoin(world, recovered)?;
        world.boot(recovered)
    });
}

#[test]
pub fn the_remains_of_a_dead_cluster_do_not_capture_the_empty_disks_of_a_new_one() {
    catches(Mutant::JoinUnadmitted, Promise::Liveness, &Plan::plain(Strict, 5), |world| {
        world.write(0, 3)?;
        new_cluster(world, &[0, 1, 2, 3])?;
        let is_replaced = matches!(world.node(4).identity().halt, Some(Halt::Replaced(_)));
        require!(is_replaced, OneHistory, "the node that was left out goes on");
        Ok(())
    });
}

#[test]
pub fn the_loss_that_a_deposed_leader_reports_covers_the_writes_that_took_the_place_of_its_own() {
    catches(Mutant::ReportLossFromLogEnd, Promise::Voids, &Plan::plain(Strict, 3), |world| {
        let [deposed, second, third] = world.leader_first();
        world.write(deposed, 3)?;
        world.isolate(&[deposed]);
        for _ in 0..8 {
            world.request(deposed, RequestKind::Put);
        }
        world.run_for(A_WHILE)?;
        world.write(second, 3)?;
        switch_off(world, &[deposed, second, third])?;
        world.isolate_only(&[]);
        new_cluster(world, &[deposed, second, third])
    });
}

/// Recovers from a follower that has missed some writes.
fn lose_some_writes(world: &mut World) -> Checked {
    let [leader, behind, other] = world.leader_first();
    world.write(leader, 3)?;
    switch_off(world, &[behind])?;
    world.write(leader, 6)?;
    new_cluster(world, &[behind, leader, other])
}

#[test]
pub fn a_second_recovery_reports_the_first_loss_too() {
    catches(Mutant::ForgetEarlierLosses, Promise::Voids, &Plan::plain(Strict, 3), |world| {
        lose_some_writes(world)?;
        lose_some_writes(world)
    });
}

#[test]
pub fn a_new_cluster_gives_no_write_the_revision_of_a_lost_one() {
    catches(Mutant::NoRevisionJump, Promise::Voids, &Plan::plain(Strict, 3), |world| {
        let [leader, behind, other] = world.leader_first();
        switch_off(world, &[behind])?;
        world.write(leader, 30)?;
        new_cluster(world, &[behind, leader, other])
    });
}

#[test]
pub fn no_empty_cluster_is_made_while_the_seeds_volume_is_not_mounted() {
    catches(Mutant::InitWithoutSeed, Promise::OneLeader, &Plan::plain(Strict, 3), |world| {
        world.write(0, 3)?;
        switch_off(world, &[0, 1, 2])?;
        accept_loss(world, 0)?;
        [1, 2].into_iter().try_for_each(|machine| rejoin(world, machine))?;
        world.disks[0].suffer_at_next_boot(DiskFault::Unmounted);
        (0..3).try_for_each(|machine| world.boot(machine))?;
        world.init_for(0, A_WHILE)?;
        world.restart(&[0], Stop::Kill, &[DiskFault::Remounted])?;
        world.init_for(0, A_WHILE)
    });
}

#[test]
pub fn no_cluster_is_made_from_a_seed_while_the_clocks_disagree() {
    catches(Mutant::IgnoreClocks, Promise::OneHistory, &Plan::plain(Strict, 3), |world| {
        world.write(0, 3)?;
        world.machines[1].time_of_day = Duration::from_hours(1);
        try_new_cluster(world, &[0, 1, 2])?;
        world.machines[1].time_of_day = Duration::ZERO;
        world.init_for(0, A_WHILE)
    });
}

#[test]
pub fn a_state_that_ends_with_void_entries_makes_a_seed_that_reports_them() {
    catches(Mutant::TrustLossesOfEarlierTerm, Promise::Voids, &lazy(1), |world| {
        world.write(0, 3)?;
        world.restart(&[0], Stop::PowerLoss, &[])?;
        world.until("it has applied the void entries", |it| it.node(0).may_evaluate())?;
        world.restart(&[0], Stop::Clean, &[DiskFault::MetaLost])?;
        new_cluster(world, &[0])
    });
}

#[test]
pub fn a_seed_that_has_lost_its_state_is_not_used() {
    catches(Mutant::InitFromPartialSeed, Promise::Durability, &Plan::plain(Strict, 1), |world| {
        world.write(0, 3)?;
        switch_off(world, &[0])?;
        accept_loss(world, 0)?;
        world.disks[0].suffer_at_next_boot(DiskFault::StateLost);
        world.boot(0)?;
        world.init_for(0, A_WHILE)?;
        let waiting = world.replica(0).and_then(tidemark_replica::Replica::waiting);
        require!(waiting == Some(Waiting::IncompleteSeed), Durability, "it says {waiting:?}");
        new_cluster(world, &[0])
    });
}

#[test]
pub fn a_strict_node_that_a_majority_contradicts_halts_and_keeps_its_data() {
    let plan = Plan::plain(Strict, 3);
    catches(Mutant::WipeWhenContradicted, Promise::NoFalseAlarm, &plan, |world| {
        let [leader, outvoted, _] = world.leader_first();
        world.inject(Fault::MisapplyEntry { machine: outvoted })?;
        world.write(leader, 3)?;
        world.run_for(A_WHILE)?;
        world.restart(&[outvoted], Stop::Clean, &[])?;
        world.run_for(A_WHILE)?;
        let node = world.node(outvoted);
        let has_halted = matches!(node.waiting(), Some(Waiting::Halted(Halt::Contradicted(_))));
        require!(has_halted && node.applied().0 > 0, NoFalseAlarm, "it gave way in silence");
        Ok(())
    });
}

/// Rolls so many followers of five machines back with their memory, and waits until they have noticed.
///
/// The same seed gives the same run, so a second world holds exact images of the first one's
/// processes as they once were.
fn roll_back_with_memory(world: &mut World, count: usize) -> Checked {
    let mut images = World::new(world.plan.clone());
    images.clients.stop();
    while images.steps() < world.steps() {
        images.step()?;
    }
    let all = world.leader_first::<5>();
    let (witnesses, rolled_back) = all.split_at(5 - count);
    let ids = all.map(|machine| world.node(machine).identity().disk);
    world.write(all[0], 3)?;
    world.run_for(A_WHILE)?;
    let applied = world.node(all[0]).applied();
    world.take_machines(&mut images, rolled_back);
    let has_new_id = |world: &World, machine: usize| {
        world.replica(machine).is_some_and(|it| !ids.contains(&it.identity().disk))
    };
    let deadline = world.now() + A_WHILE;
    while !rolled_back.iter().all(|it| has_new_id(world, *it)) {
        require!(world.now() < deadline, Liveness, "they go on{}", world.cluster().describe());
        // The checks would take them for sound, because they look so.
        for &machine in rolled_back {
            world.disks[machine].mark_damaged();
        }
        world.step()?;
    }
    let has_kept_data = witnesses.iter().all(|it| world.node(*it).applied() >= applied);
    require!(has_kept_data, NoFalseAlarm, "a witness gave up its data");
    Ok(())
}

#[test]
fn machines_that_are_rolled_back_with_their_memory_are_told_so_by_a_witness() {
    let plan = Plan::plain(Strict, 5);
    heals(&plan, |world| roll_back_with_memory(world, 2));
    ends_in(CoverageMark::AwaitsOperator, &plan, |world| roll_back_with_memory(world, 3));
}

pub fn repeat_until_voters(world: &mut World, change: Fault, count: usize) -> Checked {
    for _ in 0..20 {
        world.inject(change)?;
        world.run_for(A_WHILE / 4)?;
        if world.history.membership().is_some_and(|it| it.voters().count() == count) {
            return Ok(());
        }
    }
    panic!("{change:?} has no effect{}", world.cluster().describe());
}

#[test]
pub fn a_node_that_missed_the_return_of_two_names_on_its_command_line_believes_them() {
    catches(Mutant::IgnoreLaterMembers, Promise::Liveness, &Plan::plain(Strict, 5), |world| {
        for (machine, left) in [(4, 4), (3, 3)] {
            repeat_until_voters(world, Fault::Remove { machine }, left)?;
        }
        world.catch_up()?;
        world.run_for(A_WHILE / 4)?;
        switch_off(world, &[2])?;
        for (machine, count) in [(3, 4), (4, 5)] {
            world.restart(&[machine], Stop::Kill, &[DiskFault::Emptied])?;
            repeat_until_voters(world, Fault::Add { machine, learner: false }, count)?;
        }
        world.run_for(A_WHILE / 4)?;
        for machine in [0, 1] {
            world.inject(Fault::Stop { machine, how: Stop::Kill, down: LONG })?;
        }
        world.boot(2)?;
        world.until("the three serve", |it| {
            it.replica(2).is_some_and(|it| it.waiting().is_none())
        })?;
        world.write(2, 3)
    });
}

#[test]
pub fn a_cluster_comes_of_a_seed_although_its_first_copy_is_lost() {
    let plan = Plan::plain(Strict, 5);
    catches(Mutant::PromoteBeforeMajorityHasSeed, Promise::Liveness, &plan, |world| {
        let all @ [seed, first, slow @ ..] = world.come_to_rest::<5>()?;
        world
            .network
            .drop_if(move |_, to, it| slow.contains(&to) && super::scenario::is_append(it));
        try_new_cluster(world, &all)?;
        assert!(world.node(first).has_complete_state() && world.node(first).applied().0 > 0);
        world.restart(&[first], Stop::PowerLoss, &[DiskFault::Emptied])?;
        world.network.remove_filter();
        world.await_service(seed)
    });
}

#[test]
pub fn a_sole_voter_whose_older_copy_was_adopted_reboots_beside_a_removed_member() {
    let plan = Plan::plain(Strict, 2);
    catches(Mutant::ForgetOverruledTestimony, Promise::Liveness, &plan, |world| {
        world.come_to_rest::<2>()?;
        repeat_until_voters(world, Fault::Remove { machine: 1 }, 1)?;
        world.run_for(A_WHILE)?;
        world.back_up(&[0])?;
        // The removed member sees a start that the copy lacks.
        world.restart(&[0], Stop::PowerLoss, &[])?;
        world.run_for(8 * TICK)?;
        world.roll_back_unspared(&[0])?;
        crate::recovery::adopt(world, 0)?;
        world.await_service(0)?;
        world.run_for(A_WHILE)?;
        world.restart(&[0], Stop::PowerLoss, &[])?;
        world.await_service(0)
    });
}

/// The founder has been removed, and runs on an empty disk with its first settings, which name nobody else.
#[test]
pub fn a_rebooted_sole_voter_hears_a_removed_node_that_runs_on_an_empty_disk() {
    catches(
        Mutant::EmptyDiskIgnoresSoleVoter,
        Promise::Liveness,
        &Plan::plain(Strict, 1),
        |world| {
            repeat_until_voters(world, Fault::Add { machine: 1, learner: false }, 2)?;
            repeat_until_voters(world, Fault::Remove { machine: 0 }, 1)?;
            world.run_for(A_WHILE)?;
            world.restart(&[0], Stop::Kill, &[DiskFault::Emptied])?;
            world.restart(&[1], Stop::PowerLoss, &[])?;
            world.until("the rebooted voter leads", |it| it.leader() == Some(1))
        },
    );
}
