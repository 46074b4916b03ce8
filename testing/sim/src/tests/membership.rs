//! Two changes of membership in a row must not leave two majorities that share no voter.

use tidemark_core::{Operation, PeerMessage};
use tidemark_disk::Restore;
use tidemark_log::Mode::{Relaxed, Strict};
use tidemark_mutant::Mutant;
use tidemark_replica::{Change, Pledge, Replica};

use super::doubt::catches;
use super::recovery::repeat_until_voters;
use super::scenario::{A_WHILE, LONG, Scenario, breaks, ends_in, heals, is_append, pledge};
use crate::agenda::TICK;
use crate::clients::RequestKind;
use crate::coverage::CoverageMark;
use crate::disks::DiskFault;
use crate::faults::{Fault, Stop};
use crate::plan::Plan;
use crate::violation::{Checked, Promise};
use crate::world::World;

/// When the operator asks for the second removal.
#[derive(Clone, Copy, PartialEq, Eq)]
enum SecondRemoval {
    BeforeTheRestart,
    AfterTheElection,
}

/// Five voters shrink to four and then to three, and the leader restarts in between, which makes it
/// forget its commit index. `late` stores both changes and hears that neither is committed.
///
/// If `late` then still counted five voters, it could lead the two that were removed, while the
/// leader and `loyal` commit writes as two of three.
fn shrink_twice(world: &mut World, second_removal: SecondRemoval) -> Checked {
    let [leader, loyal, late, first_out, second_out] = world.leader_first();
    // Reports would tell the others of the membership, so only these two exchange them.
    let is_lost_report = move |from: usize, to: usize, message: &PeerMessage| {
        pledge(message) == Pledge::Nothing
            && ![(leader, loyal), (loyal, leader)].contains(&(from, to))
    };
    let append_only_to = |world: &mut World, follower: usize| {
        world.network.drop_if(move |from, to, message| {
            is_lost_report(from, to, message) || (is_append(message) && to != follower)
        });
    };
    let remove = |world: &mut World, machine: usize| {
        let disk = world.node(machine).identity().disk;
        world.call(leader, Operation::Change(Change::Remove(disk)));
        world.run_for(2 * TICK)
    };

    world.isolate(&[late, first_out]);
    remove(world, first_out)?;
    world.until("the first removal is known", |it| {
        it.node(second_out).identity().membership.members.len() == 4
    })?;

    // The leader gets the longest log, so that it is elected again.
    world.network.drop_if(|_, _, message| is_append(message));
    world.request(leader, RequestKind::Put);
    world.run_for(2 * TICK)?;
    if second_removal == SecondRemoval::BeforeTheRestart {
        remove(world, second_out)?;
    }
    world.restart(&[leader], Stop::Kill, &[])?;
    world.until("it leads again", |it| it.node(leader).is_leader())?;
    if second_removal == SecondRemoval::AfterTheElection {
        remove(world, second_out)?;
    }

    append_only_to(world, late);
    world.isolate_only(&[first_out]);
    if world.plan.has_old_protocol {
        world.until("the late one has the whole log", |it| it.last(late) == it.last(leader))?;
    }
    world.run_for(2 * TICK)?;

    world.isolate_only(&[leader, loyal]);
    append_only_to(world, loyal);
    world.request(leader, RequestKind::Put);
    world.run_for(10 * TICK)?;
    world.network.drop_if(is_lost_report);
    world.run_for(A_WHILE)
}

/// In the present protocol, a leader that has restarted takes no acknowledgement from a follower whose statuses are lost.
fn without_statuses() -> Plan {
    Plan { has_old_protocol: true, ..Plan::plain(Strict, 5) }
}

#[test]
fn a_new_leader_changes_no_membership_before_it_has_committed_in_its_term() {
    let scenario: Scenario = |world| shrink_twice(world, SecondRemoval::AfterTheElection);
    heals(&Plan::plain(Strict, 5), scenario);
    let plan = without_statuses();
    heals(&plan, scenario);
    breaks(Promise::Majority, Mutant::ChangeBeforeCommit, &plan, scenario);
}

#[test]
pub fn a_voter_that_holds_two_changes_does_not_campaign_among_the_voters_from_before_both() {
    let scenario: Scenario = |world| shrink_twice(world, SecondRemoval::BeforeTheRestart);
    for plan in [Plan::plain(Strict, 5), Plan::plain(Relaxed, 5), without_statuses()] {
        heals(&plan, scenario);
    }
    // A strict leader recalls its commit index after the restart, and passes it on.
    let plan = Plan { mode: Relaxed, ..without_statuses() };
    heals(&plan, scenario);
    breaks(Promise::Durability, Mutant::IgnoreSupersededMembership, &plan, scenario);
}

/// The removal is synced by the leader and the removed node, so only one of the two voters that would
/// be left has it. That one then loses it.
#[test]
fn a_relaxed_cluster_that_is_shrinking_does_not_lose_a_synced_entry() {
    heals(&Plan::plain(Relaxed, 3), |world| {
        let [leader, removed, behind] = world.leader_first();
        let disk = world.node(removed).identity().disk;
        world.network.drop_if(move |_, to, message| is_append(message) && to == behind);
        world.call(leader, Operation::Change(Change::Remove(disk)));
        world.run_for(10 * TICK)?;
        assert_eq!(world.node(leader).identity().membership.members.len(), 3);
        world.damage_last_write(&[leader], Stop::PowerLoss)?;
        world.run_for(A_WHILE)
    });
}

/// The only other member that the copy remembers has left since, and the one that calls it is not on its
/// command line. `departed` says what becomes of the member that left.
fn an_old_copy_returns(world: &mut World, departed: fn(&mut World, usize) -> Checked) -> Checked {
    let [founder, returning, successor, other] = [0, 1, 2, 3];
    let is_voter = |world: &World, machine: usize| {
        let Some(node) = world.replica(machine) else { return false };
        node.identity().membership.is_voter(node.identity().disk)
    };
    world.inject(Fault::Add { machine: returning, learner: false })?;
    world.until("it joins", |it| is_voter(it, returning))?;
    world.run_for(10 * TICK)?;
    world.inject(Fault::Backup { machine: returning })?;
    world.inject(Fault::Backup { machine: founder })?;

    world.inject(Fault::Add { machine: successor, learner: false })?;
    world.until("the successor joins", |it| is_voter(it, successor))?;
    world.run_for(10 * TICK)?;
    world.inject(Fault::Add { machine: other, learner: false })?;
    world.until("another joins", |it| is_voter(it, other))?;
    world.run_for(10 * TICK)?;
    world.inject(Fault::Remove { machine: founder })?;
    world.until("the initial member has left", |it| !is_voter(it, founder))?;
    world.run_for(A_WHILE)?;

    departed(world, founder)?;
    world.restart(&[returning], Stop::PowerLoss, &[OLD_COPY])?;
    world.until("it joins again", |it| is_voter(it, returning))
}

const OLD_COPY: DiskFault = DiskFault::OldCopy { log: Some(Restore::NewFiles), state: true };

#[test]
fn an_old_copy_believes_members_that_it_has_never_known() {
    heals(&Plan { spares: 3, ..Plan::plain(Strict, 1) }, |world| {
        an_old_copy_returns(world, |world, departed| {
            world.isolate(&[departed]);
            Ok(())
        })
    });
}

#[test]
fn an_old_copy_does_not_wait_for_news_from_another_old_copy() {
    heals(&Plan { spares: 3, ..Plan::plain(Strict, 1) }, |world| {
        an_old_copy_returns(world, |world, departed| {
            world.restart(&[departed], Stop::PowerLoss, &[OLD_COPY])
        })
    });
}

#[test]
fn a_voter_that_was_away_makes_a_majority_with_two_that_were_added_meanwhile() {
    catches(Mutant::IgnoreLaterMembers, Promise::Liveness, &Plan::plain(Strict, 3), |world| {
        world.inject(Fault::Stop { machine: 2, how: Stop::Kill, down: LONG })?;
        for machine in [3, 4] {
            repeat_until_voters(world, Fault::Add { machine, learner: false }, machine + 1)?;
        }
        world.run_for(A_WHILE / 4)?;
        world.switch_off(&[0, 1])?;
        world.restart(&[2], Stop::Kill, &[])?;
        world
            .until("it learns of them", |it| it.node(2).identity().membership.members.len() == 5)?;
        world.run_for(A_WHILE)?;
        world.write(2, 3)
    });
}

/// The node exits with the reason, and the operator starts it again with the right flag.
#[test]
fn a_new_member_with_the_wrong_durability_is_told_so() {
    heals(&Plan::plain(Strict, 3), |world| {
        world.inject(Fault::Misconfigure { machine: world.plan.initial_members })?;
        world.add_learner().map(drop)
    });
}

#[test]
pub fn a_removal_that_was_acknowledged_outlasts_the_leader() {
    catches(Mutant::AnswerChangeAtCommit, Promise::Liveness, &Plan::plain(Strict, 4), |world| {
        let [leader, survivor, _, dead] = world.come_to_rest()?;
        let disk = world.node(dead).identity().disk;
        world.switch_off(&[dead])?;
        let call = world.call(leader, Operation::Change(Change::Remove(disk)));
        world.answer_to(call)?.expect("it is removed");
        world.switch_off(&[leader])?;
        for machine in 0..4 {
            let now = world.now();
            world.network.reset(leader, machine, now + 1);
        }
        world.run_for(A_WHILE)?;
        world.write(survivor, 1)
    });
}

fn cut_power_after_removal(world: &mut World, removes_leader: bool) -> crate::violation::Checked {
    let all @ [leader, other] = world.come_to_rest()?;
    let (removed, left) = if removes_leader { (leader, other) } else { (other, leader) };
    world.inject(Fault::SlowDisk { machine: left, step: TICK, lasts: A_WHILE })?;
    let disk = world.node(removed).identity().disk;
    let call = world.call(leader, Operation::Change(Change::Remove(disk)));
    world.answer_to(call)?.expect("it is removed");
    world.switch_off(&all)?;
    world.restart(&[left], Stop::PowerLoss, &[])?;
    let voters = world.node(left).identity().membership.voters().count();
    crate::violation::require!(voters == 1, Liveness, "it waits for the removed member's vote");
    Ok(())
}

#[test]
pub fn an_acknowledged_removal_outlasts_a_power_cut() {
    let plan = Plan::plain(Strict, 2);
    heals(&plan, |world| cut_power_after_removal(world, false));
    catches(Mutant::ShowUnsavedMembership, Promise::Liveness, &plan, |world| {
        cut_power_after_removal(world, true)
    });
}

/// The copy is from before the disk first joined, so it cannot know that its id has had a seat. The
/// witnesses forgot that id when it was removed.
#[test]
fn a_disk_that_is_rolled_back_to_a_removed_id_takes_a_seat_again() {
    heals(&Plan::plain(Strict, 3), |world| {
        let [leader, ..] = world.come_to_rest::<3>()?;
        let (machine, membership) = (3, world.history.membership().expect("it exists").clone());
        world.operator.configure_spare(machine, &membership, &mut world.rng);
        world.boot_after(machine, 1);
        world.run_for(A_WHILE)?;
        world.back_up(&[machine])?;
        let first_id = world.node(machine).identity().disk;
        repeat_until_voters(world, Fault::Add { machine, learner: false }, 4)?;
        world.run_for(A_WHILE)?;

        // The runtime directory exposes the first rollback. After the second, the disk is cut off
        // until the first id has been removed.
        let copy = DiskFault::OldCopy { log: Some(Restore::InPlace), state: true };
        world.restart(&[machine], Stop::Kill, &[copy])?;
        let has_seat = |it: &Replica| it.identity().membership.member(first_id).is_some();
        world.until("the first id is being removed", |it| {
            it.node(leader).identity().pending.iter().any(|it| it.member(first_id).is_none())
        })?;
        world.isolate(&[machine]);
        world.roll_back(&[machine])?;
        world.until("it is removed", |it| !has_seat(it.node(leader)))?;
        world.run_for(A_WHILE)?;
        world.isolate_only(&[]);
        world.until("it has a seat again", |it| has_seat(it.node(leader)))
    });
}

/// The former learner has a vacant seat, so it does not say that it was removed.
#[test]
fn a_sole_voter_without_its_disk_calls_for_the_operator_beside_a_learner_that_is_added_again() {
    ends_in(CoverageMark::AwaitsOperator, &Plan::plain(Strict, 1), |world| {
        let [voter] = world.come_to_rest()?;
        let learner = world.add_learner()?;
        let first_id = world.node(learner).identity().disk;
        world.inject(Fault::Remove { machine: learner })?;
        world.run_for(A_WHILE)?;
        world.inject(Fault::Add { machine: learner, learner: true })?;
        world.until("it takes a new id", |it| {
            it.replica(learner).is_some_and(|it| it.identity().disk != first_id)
        })?;
        world.restart(&[voter], Stop::Kill, &[DiskFault::Emptied])
    });
}

/// If the third had an entry that the rebooted leader had yet to sync, that would look like a rollback.
#[test]
fn two_voters_elect_a_leader_although_their_third_holds_more() {
    heals(&Plan::plain(Strict, 2), |world| {
        let [leader, other] = world.come_to_rest()?;
        let third = world.add_learner()?;
        world.network.drop_if(move |_, to, it| to == other && is_append(it));
        world.inject(Fault::Promote { machine: third })?;
        world.run_for(2 * TICK)?;
        world.hang_syncs(&[leader], 3 * TICK)?;
        world.request(leader, RequestKind::Put);
        world.run_for(2 * TICK)?;
        world.restart(&[leader], Stop::PowerLoss, &[])?;
        world.network.remove_filter();
        world.until("the three elect a leader", |it| it.leader().is_some())
    });
}

/// The removed member passes no call on, so only the leader's invitation reaches the new node.
#[test]
fn a_new_node_joins_although_its_command_line_names_only_a_removed_member() {
    heals(&Plan::plain(Strict, 1), |world| {
        let membership = world.history.membership().expect("there is a cluster").clone();
        world.operator.configure_spare(2, &membership, &mut world.rng);
        world.boot_after(2, 1);
        repeat_until_voters(world, Fault::Add { machine: 1, learner: false }, 2).unwrap();
        repeat_until_voters(world, Fault::Remove { machine: 0 }, 1).unwrap();
        world.inject(Fault::Add { machine: 2, learner: false })?;
        world.until("it joins", |it| it.replica(2).is_some_and(|it| it.identity().has_joined))
    });
}
