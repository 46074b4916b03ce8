//! A node whose state or log hangs, or whose disk is nearly full, leaves the work to the others.

use tidemark_core::{Failure, Operation};
use tidemark_kv::Refusal;
use tidemark_log::Mode::{Relaxed, Strict};
use tidemark_mutant::Mutant;
use tidemark_replica::{Change, ELECTION_TICKS, Space, Waiting};

use super::scenario::{A_WHILE, LONG, Scenario, breaks, heals};
use crate::agenda::TICK;
use crate::clients::RequestKind;
use crate::disks::DiskFault;
use crate::faults::{Fault, Stop};
use crate::machine::Io;
use crate::plan::Plan;
use crate::violation::{Checked, Promise, require};
use crate::world::World;

fn hang(world: &mut World, machine: usize) -> Checked {
    world.inject(Fault::HungStateDisk { machine, lasts: LONG })
}

fn expect_read(world: &mut World, machine: usize) -> Checked {
    let call = world.request(machine, RequestKind::Read);
    let answer = world.answer_to(call)?;
    require!(answer.is_ok(), Liveness, "a read failed: {answer:?}");
    Ok(())
}

#[test]
pub fn a_leader_whose_state_hangs_hands_over_and_its_clients_are_served() {
    let scenario: Scenario = |world| {
        let [leader, follower, ..] = world.leader_first::<5>();
        hang(world, leader)?;
        world.write(leader, 3)?;
        world.write(follower, 3)?;
        expect_read(world, leader)?;
        let waiting = world.node(leader).waiting();
        require!(matches!(waiting, Some(Waiting::Stalled(_))), Liveness, "it says {waiting:?}");
        Ok(())
    };
    let plan = Plan::plain(Strict, 5);
    heals(&plan, scenario);
    heals(&Plan { costly_every: Some(1), ..Plan::plain(Strict, 5) }, scenario);
    breaks(Promise::Liveness, Mutant::IgnoreStall, &plan, scenario);
}

#[test]
fn a_node_whose_state_hangs_is_not_elected_while_another_can_be() {
    heals(&Plan::plain(Strict, 5), |world| {
        let [leader, first, second, third, well] = world.leader_first::<5>();
        [first, second, third].into_iter().try_for_each(|machine| hang(world, machine))?;
        world.write(leader, 3)?;
        world.run_for(A_WHILE)?;
        world.inject(Fault::Stop { machine: leader, how: Stop::Kill, down: 3 * A_WHILE })?;
        world.until("another leads", |it| it.leader().is_some_and(|it| it != leader))?;
        require!(world.leader() == Some(well), Liveness, "a stalled node was elected");
        world.write(first, 3)
    });
}

/// Whoever leads stalls for a while, and recovers. Each node may be tried once.
#[test]
fn leadership_comes_to_rest_when_every_leader_stalls() {
    heals(&Plan::plain(Strict, 5), |world| {
        let first_term = world.node(0).term().0;
        for _ in 0..20 {
            world.until("there is a leader", |it| it.leader().is_some())?;
            let leader = world.leader().expect("awaited");
            world.inject(Fault::HungStateDisk { machine: leader, lasts: 60 * TICK })?;
            world.request(leader, RequestKind::Put);
            world.run_for(80 * TICK)?;
        }
        let changes = world.node(0).term().0 - first_term;
        require!((1..=4).contains(&changes), Liveness, "the leader changed {changes} times");
        Ok(())
    });
}

#[test]
fn puts_are_refused_only_while_no_majority_has_room() {
    heals(&Plan::plain(Strict, 5), |world| {
        let [first, second, third, ..] = world.leader_first::<5>();
        world.machines[first].space = Space::Critical;
        world.machines[second].space = Space::Critical;
        world.run_for(A_WHILE)?;
        let end = world.last(first);
        world.write(first, 3)?;
        require!(world.last(first) == end, Liveness, "a full node took entries");
        expect_read(world, first)?;

        world.machines[third].space = Space::Low;
        world.calls.set_seems_full_until(Some(u64::MAX));
        world.run_for(A_WHILE)?;
        let call = world.request(first, RequestKind::Put);
        let answer = world.answer_to(call)?;
        let is_refused = matches!(answer, Err(Failure::Refused(Refusal::NoSpace)));
        require!(is_refused, Liveness, "a put was answered with {answer:?}");
        expect_read(world, second)?;

        world.machines[third].space = Space::Tight;
        world.run_for(10 * TICK)?;
        world.calls.set_seems_full_until(None);
        world.write(third, 3)
    });
}

/// The backlog is several times the leader's window, and a window arrives within one tick.
#[test]
pub fn a_node_that_rations_its_backlog_is_not_left_waiting_for_the_rest() {
    let scenario: Scenario = |world| {
        let [leader, short, _] = world.leader_first();
        fill(world, short)?;
        world.until("it sits out", |it| it.node(short).is_sitting_out())?;
        world.write(leader, 80)?;
        world.latency.network.usual_max = TICK / 200;
        world.latency.read.usual_max = TICK / 200;
        world.latency.disk.usual_max = TICK / 200;
        world.inject(Fault::Room { machine: short, space: Space::Low })?;
        while world.last(short) < world.last(leader) {
            let before = world.last(short);
            world.run_for(ELECTION_TICKS * TICK)?;
            require!(world.last(short) > before, Liveness, "it got nothing after {before}");
        }
        Ok(())
    };
    let mut plan = Plan {
        segment_size: 128 << 10,
        value_bytes_max: 100 << 10,
        recent_bytes_max: 64 << 10,
        ..Plan::plain(Strict, 3)
    };
    plan.limits.entry_bytes_max = 110 << 10;
    heals(&plan, scenario);
    breaks(Promise::Liveness, Mutant::DropAppendsSilently, &plan, scenario);
}

/// The disks raise no alarm, because each of the clients' writes has a put, which would then be refused.
#[test]
fn entries_wait_outside_logs_without_room_while_their_nodes_still_vote() {
    heals(&Plan::plain(Strict, 3), |world| {
        let [leader, first, second] = world.leader_first();
        world.write(leader, 3)?;
        world.catch_up()?;
        world.machines.iter_mut().for_each(|it| it.log_room_bytes = Some(0));
        world.run_for(2 * TICK)?;
        let end = world.last(leader);
        let call = world.request(leader, RequestKind::Put);
        world.run_for(2 * ELECTION_TICKS * TICK)?;
        require!(world.last(leader) == end, Liveness, "a leader without room took an entry");

        world.machines[leader].log_room_bytes = None;
        let is_overdue = |it: &World, machine| it.node(machine).overdue_append_bytes().is_some();
        world.until("the others ask", |it| is_overdue(it, first) && is_overdue(it, second))?;
        let is_answered = matches!(world.calls[call].answer, Some(Ok(_)));
        let have_waited = world.last(first) == end && world.last(second) == end;
        require!(have_waited && !is_answered, Liveness, "a follower without room took an entry");

        world.inject(Fault::Stop { machine: leader, how: Stop::Kill, down: LONG })?;
        world.until("another leads", |it| it.leader().is_some_and(|it| it != leader))?;
        world.machines.iter_mut().for_each(|it| it.log_room_bytes = None);
        world.run_for(A_WHILE)?;
        world.write(first, 3)
    });
}

fn fill(world: &mut World, machine: usize) -> Checked {
    world.inject(Fault::Room { machine, space: Space::Critical })
}

fn removal_of(world: &World, machine: usize) -> Operation {
    Operation::Change(Change::Remove(world.node(machine).identity().disk))
}

fn voters(world: &World, machine: usize) -> usize {
    world.node(machine).identity().membership.voters().count()
}

/// The last machine's disk is full, and the second is to go. The rest would need the full one.
fn refuses_removal<const N: usize>(world: &mut World, down: usize) -> Checked {
    let machines = world.leader_first::<N>();
    let (leader, leaving, full) = (machines[0], machines[1], machines[N - 1]);
    for &machine in &machines[2..2 + down] {
        world.inject(Fault::Stop { machine, how: Stop::Kill, down: LONG })?;
    }
    fill(world, full)?;
    world.run_for(A_WHILE)?;
    let call = world.call(leader, removal_of(world, leaving));
    let answer = world.answer_to(call)?;
    require!(answer.is_err() && voters(world, leader) == N, Liveness, "it got {answer:?}");
    world.write(leader, 3)?;
    world.call(leader, removal_of(world, full));
    world.until("the full member is removed", |it| voters(it, leader) == N - 1)?;
    world.write(leader, 3)
}

#[test]
fn a_removal_is_refused_if_the_rest_would_need_a_full_disk() {
    heals(&Plan::plain(Strict, 3), |world| refuses_removal::<3>(world, 0));
    heals(&Plan::plain(Strict, 5), |world| refuses_removal::<5>(world, 1));
}

#[test]
pub fn a_removal_commits_although_a_disk_that_it_needs_has_just_filled() {
    let scenario: Scenario = |world| {
        let [leader, leaving, full] = world.leader_first();
        world.run_for(A_WHILE)?;
        fill(world, full)?;
        world.until("it sits out", |it| it.node(full).is_sitting_out())?;
        world.call(leader, removal_of(world, leaving));
        world.run_for(A_WHILE)?;
        let is_decided = world.node(leader).committed() == world.last(leader);
        require!(is_decided, Liveness, "the removal is neither refused nor committed");
        Ok(())
    };
    for mode in [Strict, Relaxed] {
        heals(&Plan::plain(mode, 3), scenario);
    }
    breaks(Promise::Liveness, Mutant::SitOutWhileNeeded, &Plan::plain(Strict, 3), scenario);
}

#[test]
fn a_disk_is_replaced_beside_a_full_one() {
    heals(&Plan::plain(Strict, 3), |world| {
        let [leader, replaced, full] = world.leader_first();
        fill(world, full)?;
        world.run_for(A_WHILE)?;
        world.write(leader, 3)?;
        world.restart(&[replaced], Stop::Kill, &[DiskFault::Emptied])?;
        world.until("the new disk votes", |it| {
            let disk = it.replica(replaced).map(|node| node.identity().disk);
            disk.is_some_and(|disk| it.node(leader).identity().membership.is_voter(disk))
        })?;
        world.run_for(A_WHILE)?;
        world.write(leader, 3)
    });
}

/// Deletes could not commit otherwise. Puts are refused, because they would use up its last room.
#[test]
pub fn a_full_node_stands_in_for_one_whose_log_hangs() {
    let scenario: Scenario = |world| {
        let [leader, hung, full] = world.leader_first();
        fill(world, full)?;
        world.run_for(A_WHILE)?;
        world.hang_syncs(&[hung], LONG)?;
        world.write(leader, 1)?;
        world.run_for(A_WHILE)?;
        require!(!world.node(full).is_sitting_out(), Liveness, "the full node sits out");
        require!(world.node(leader).refuses_puts(), Liveness, "puts are taken");
        Ok(())
    };
    let plan = Plan::plain(Strict, 3);
    heals(&plan, scenario);
    breaks(Promise::Liveness, Mutant::CountRoomOfHungLog, &plan, scenario);
}

/// The first `lagging` followers miss some entries, the next `down` stop, and the leader's disk hangs.
fn hang_beside_lag<const N: usize>(
    world: &mut World,
    (lagging, down): (usize, usize),
    hung: &[Io],
) -> Checked {
    let machines = world.leader_first::<N>();
    let (leader, sound) = (machines[0], machines[N - 1]);
    world.isolate(&machines[1..=lagging]);
    world.write(leader, 30)?;
    world.run_for(A_WHILE)?;
    for &machine in &machines[1 + lagging..][..down] {
        world.inject(Fault::Stop { machine, how: Stop::Kill, down: LONG })?;
    }
    for &io in hung {
        world.machines[leader].io.hang(io, LONG);
    }
    world.network.end_partitions();
    world.request(sound, RequestKind::Put);
    world.until("another leads", |it| it.leader().is_some_and(|it| it != leader))?;
    world.write(sound, 3)
}

#[test]
fn a_follower_catches_up_although_the_leaders_reads_hang_while_the_others_commit() {
    let scenario: Scenario = |world| {
        hang_beside_lag::<3>(world, (1, 0), &[Io::LogRead])?;
        world.catch_up()
    };
    for mode in [Strict, Relaxed] {
        let plan = Plan { recent_bytes_max: 2 << 10, ..Plan::plain(mode, 3) };
        heals(&plan, scenario);
        breaks(Promise::Liveness, Mutant::LeadWithHungLog, &plan, scenario);
    }
}

/// The voter has nobody to hand over to, so it sends its state in place of the entries.
#[test]
fn a_learner_catches_up_although_the_reads_of_the_only_voter_hang() {
    heals(&Plan { recent_bytes_max: 2 << 10, ..Plan::plain(Strict, 1) }, |world| {
        let [voter] = world.come_to_rest()?;
        let learner = world.add_learner()?;
        world.isolate(&[learner]);
        world.write(voter, 30)?;
        world.run_for(A_WHILE)?;
        world.machines[voter].io.hang(Io::LogRead, LONG);
        world.network.end_partitions();
        world.catch_up()
    });
}

#[test]
pub fn a_leader_whose_disk_hangs_gives_way_while_a_follower_needs_old_entries() {
    const DISK: &[Io] = &[Io::Log, Io::LogRead];
    let plan = |mode, voters| Plan { recent_bytes_max: 2 << 10, ..Plan::plain(mode, voters) };
    let of_three: Scenario = |world| hang_beside_lag::<3>(world, (1, 0), DISK);
    let of_five: Scenario = |world| hang_beside_lag::<5>(world, (2, 0), DISK);
    let reads_alone: Scenario = |world| hang_beside_lag::<5>(world, (1, 2), &[Io::LogRead]);
    for (voters, scenario) in [(3, of_three), (5, of_five), (5, reads_alone)] {
        heals(&plan(Strict, voters), scenario);
        heals(&plan(Relaxed, voters), scenario);
        breaks(Promise::Liveness, Mutant::LeadWithHungLog, &plan(Strict, voters), scenario);
    }
}
