//! Each bug that the simulator has found, as a scenario. `journal/runs/sim-bugs-found.md` has the causes.

use tidemark_core::{Failure, Operation};
use tidemark_disk::Restore;
use tidemark_log::Index;
use tidemark_log::Mode::{Relaxed, Strict};
use tidemark_mutant::Mutant;
use tidemark_replica::{Change, Pledge, Waiting};

use super::doubt::lazy;
use super::scenario::{A_WHILE, LONG, Scenario, breaks, ends_in, heals, is_append, pledge};
use crate::agenda::TICK;
use crate::clients::RequestKind;
use crate::coverage::CoverageMark;
use crate::disks::DiskFault;
use crate::faults::{Fault, Stop};
use crate::latency::LatencyProfile;
use crate::machine::name_of;
use crate::plan::Plan;
use crate::recovery::adopt;
use crate::violation::{Checked, Promise, require};
use crate::world::World;

/// It snapshots its state at once, and keeps no log behind it.
pub fn trimming(initial_members: usize) -> Plan {
    Plan { snapshot_entries: 1, retain_bytes: 0, ..Plan::plain(Strict, initial_members) }
}

impl World {
    /// Writes until the log of that machine starts after `index`.
    pub fn write_until_trimmed(&mut self, leader: usize, index: Index) -> Checked {
        while self.node(leader).progress().trimmed <= index {
            self.write(leader, 1)?;
        }
        Ok(())
    }

    pub fn base(&self, machine: usize) -> Index {
        self.node(machine).progress().trimmed
    }
}

#[test]
fn a_follower_that_lost_many_appends_is_sent_them_again_from_the_disk() {
    heals(&Plan { recent_bytes_max: 0, ..Plan::plain(Strict, 3) }, |world| {
        let [leader, unlucky, _] = world.leader_first();
        world.write(leader, 1)?;
        world.network.drop_if(move |_, to, message| to == unlucky && is_append(message));
        // More than the leader keeps in flight, so that the next one is old when its turn comes.
        world.write(leader, 100)
    });
}

#[test]
fn a_leader_with_corruption_in_entries_that_it_alone_holds_gives_them_up() {
    heals(
        &Plan { recent_bytes_max: 0, value_bytes_max: 1500, ..Plan::plain(Strict, 3) },
        |world| {
            let [leader, ..] = world.leader_first::<3>();
            world.network.drop_if(|_, _, message| is_append(message));
            for _ in 0..30 {
                world.request(leader, RequestKind::Put);
                world.run_for(TICK)?;
            }
            world.corrupt_entry(leader, world.history.last_committed().index + 1)
        },
    );
}

/// The leader was one of two that held the writes, and the other's disk is lost.
#[test]
pub fn a_leader_keeps_the_only_copies_behind_an_entry_that_it_cannot_read() {
    let scenario: Scenario = |world| {
        let [holder, lost, behind] = world.come_to_rest::<3>()?;
        let first = world.last(holder).index + 1;
        world.switch_off(&[behind])?;
        world.write(holder, 30)?;
        let last = world.last(holder).index;
        world.corrupt_entry(holder, first)?;
        world.restart(&[lost], Stop::Kill, &[DiskFault::Emptied])?;
        world.restart(&[holder, behind], Stop::Kill, &[])?;
        adopt(world, behind)?;
        world.run_for(3 * A_WHILE)?;
        require!(world.last(holder).index >= last, Durability, "it has cut off the only copies");
        let waiting = if world.plan.marks_commits && world.plan.mode == Strict {
            Waiting::Fetching { at_least: first, donor: None }
        } else {
            Waiting::UnreadableEntry { index: first, absent: vec![name_of(lost)] }
        };
        assert_eq!(world.node(holder).waiting(), Some(waiting));
        Ok(())
    };
    for mode in [Strict, Relaxed] {
        let plan = Plan { value_bytes_max: 1500, ..Plan::plain(mode, 3) };
        ends_in(CoverageMark::AwaitsOperator, &plan, scenario);
        let plan = Plan { marks_commits: false, ..plan };
        ends_in(CoverageMark::AwaitsOperator, &plan, scenario);
        breaks(Promise::Durability, Mutant::CutOnlyCopies, &plan, scenario);
    }
}

/// The other two have lost power, and so may have acknowledged those entries.
#[test]
pub fn a_relaxed_leader_keeps_the_last_copies_that_a_power_cut_has_left() {
    let scenario: Scenario = |world| {
        let [holder, others @ ..] = world.come_to_rest::<3>()?;
        let first = world.last(holder).index + 1;
        world.network.drop_if(|_, _, message| is_append(message));
        for _ in 0..30 {
            world.request(holder, RequestKind::Put);
            world.run_for(TICK)?;
        }
        let last = world.last(holder).index;
        world.switch_off(&others)?;
        world.corrupt_entry(holder, first)?;
        world.restart(&[holder], Stop::Kill, &[])?;
        world.network.remove_filter();
        world.restart(&others, Stop::PowerLoss, &[])?;
        world.run_for(3 * A_WHILE)?;
        let waiting = Waiting::UnreadableEntry { index: first, absent: Vec::new() };
        let is_kept = world.node(holder).waiting() == Some(waiting);
        require!(
            is_kept && world.last(holder).index >= last,
            Durability,
            "it has cut off the last copies"
        );
        let advice = world.node(holder).explain_waiting().unwrap();
        assert!(!advice.contains("Bring back"), "every voter is up: {advice}");
        Ok(())
    };
    let plan = Plan { value_bytes_max: 1500, ..Plan::plain(Relaxed, 3) };
    ends_in(CoverageMark::AwaitsOperator, &plan, scenario);
    breaks(Promise::Durability, Mutant::CutForElectionInDoubt, &plan, scenario);
}

/// Nothing commits until both of the voters that were cut off have every entry, and neither holder can send all.
#[test]
pub fn two_logs_that_are_damaged_in_different_places_take_turns_to_lead() {
    let scenario: Scenario = |world| {
        let [one, other, away, behind @ ..] = world.come_to_rest::<5>()?;
        let first = world.last(one).index + 1;
        world.isolate(&behind);
        world.write(one, 60)?;
        let last = world.last(one).index;
        world.corrupt_entry(one, first)?;
        world.corrupt_entry(other, first + 30)?;
        world.switch_off(&[away])?;
        world.restart(&[one, other], Stop::Kill, &[])?;
        world.isolate_only(&[]);
        world.run_for(3 * A_WHILE)?;
        let has_all = |machine| world.last(machine).index >= last;
        require!(has_all(one) && has_all(other), Durability, "a holder has cut off good copies");
        world.await_service(behind[0])
    };
    for mode in [Strict, Relaxed] {
        let plan = Plan { value_bytes_max: 1500, ..Plan::plain(mode, 5) };
        heals(&plan, scenario);
        let plan = Plan { marks_commits: false, ..plan };
        super::doubt::catches(Mutant::CutOnAnothersWord, Promise::Durability, &plan, scenario);
    }
}

#[test]
fn a_relaxed_log_that_ends_below_its_exact_mark_is_not_taken_for_a_power_loss() {
    ends_in(CoverageMark::AwaitsOperator, &Plan::plain(Relaxed, 1), |world| {
        world.run_for(10 * TICK)?;
        world.inject(Fault::Backup { machine: 0 })?;
        world.write(0, 20)?;
        world.restart(
            &[0],
            Stop::Kill,
            &[DiskFault::OldCopy { log: Some(Restore::InPlace), state: true }],
        )
    });
}

#[test]
fn a_relaxed_log_keeps_what_no_majority_has_synced() {
    heals(
        &Plan {
            snapshot_entries: 1,
            retain_bytes: 0,
            window: 32,
            value_bytes_max: 1500,
            ..Plan::plain(Relaxed, 3)
        },
        |world| {
            let [leader, second, third] = world.leader_first();
            world.run_for(10 * TICK)?;
            world.hang_syncs(&[second, third], LONG)?;
            world.write(leader, 15)?;
            world.run_for(20 * TICK)?;
            world.isolate(&[leader]);

            world.restart(&[second, third], Stop::PowerLoss, &[])?;
            world.restart(&[leader], Stop::Kill, &[DiskFault::StateLost])
        },
    );
}

#[test]
fn a_disk_that_is_back_and_leads_dismisses_its_own_stand_in() {
    let scenario: Scenario = |world| {
        let [leader, seat, _] = world.leader_first();
        world.hang_states(&[seat], LONG)?;
        world.restart(&[seat], Stop::Kill, &[DiskFault::Unmounted])?;
        world.until("it is admitted", |it| {
            it.history.membership().is_some_and(|it| it.members.len() == 4)
        })?;
        // The leader brings the disk up to date without an answer that shows it to be back.
        world.network.drop_if(move |from, to, _| (from, to) == (leader, seat));
        world.run_for(TICK)?;
        world.restart(&[seat], Stop::Kill, &[DiskFault::Remounted])?;
        world.run_for(5 * TICK)?;
        world.network.drop_if(move |from, to, message| {
            (from, to) == (seat, leader) && pledge(message) == Pledge::Nothing
        });
        world.hang_states(&[seat], 0)?;
        // In the present protocol, the leader takes no acknowledgement from a process that has not answered it.
        if world.plan.has_old_protocol {
            world.until("it is up to date", |it| it.last(seat) == it.last(leader))?;
        }
        assert_eq!(world.node(leader).identity().membership.members.len(), 4);
        world.isolate(&[leader]);
        world.run_for(A_WHILE)
    };
    for has_old_protocol in [false, true] {
        heals(&Plan { has_old_protocol, ..Plan::plain(Strict, 3) }, scenario);
    }
}

#[test]
fn a_witness_remembers_an_old_copy_that_has_counted_its_way_back() {
    heals(&Plan::plain(Strict, 3), |world| {
        let [_, copy, _] = world.leader_first();
        world.inject(Fault::Backup { machine: copy })?;
        world.restart(&[copy], Stop::Kill, &[])?;
        world.run_for(2 * A_WHILE)?;
        // Its next open has the same number as the one that the others saw.
        world.restart(&[copy], Stop::Clean, &[])?;
        world.restart(
            &[copy],
            Stop::PowerLoss,
            &[DiskFault::OldCopy { log: Some(Restore::InPlace), state: false }],
        )?;
        world.until("it is found out", |it| it.coverage.count(CoverageMark::CopyWitnessed) > 0)
    });
}

#[test]
fn a_checkpoint_does_not_answer_for_the_hashes_of_the_state_that_it_replaced() {
    heals(&Plan { snapshot_entries: 1, ..Plan::plain(Strict, 3) }, |world| {
        let [leader, diverged, away] = world.leader_first();
        world.isolate(&[away]);
        world.inject(Fault::MisapplyEntry { machine: diverged })?;
        world.write(leader, 10)?;
        world.inject(Fault::CorruptState { machine: diverged })?;
        world.until("it has a sound state", |it| !it.disks[diverged].is_damaged())
    });
}

#[test]
fn hashes_of_lost_entries_outvote_nobody() {
    heals(&Plan { window: 32, ..lazy(3) }, |world| {
        let learner = world.add_learner()?;
        let [leader, ..] = world.leader_first::<3>();
        world.network.drop_if(move |_, to, message| to == learner && is_append(message));
        world.hang_syncs(&[0, 1, 2], 20 * TICK)?;
        world.write(leader, 9)?;
        world.run_for(10 * TICK)?;
        world.restart(&[0, 1, 2], Stop::PowerLoss, &[])?;
        // It applies the voids before it hears what the voters make of them.
        world
            .network
            .drop_if(move |_, to, message| to == learner && pledge(message) == Pledge::Nothing);
        world.run_for(A_WHILE)
    });
}

#[test]
fn a_disk_that_has_yet_to_record_its_cluster_installs_no_checkpoint() {
    heals(&trimming(3), |world| {
        let [leader, slow, _] = world.leader_first();
        world.write_until_trimmed(leader, Index(2))?;
        world.restart(&[slow], Stop::Kill, &[DiskFault::Emptied])?;
        world.inject(Fault::SlowDisk { machine: slow, step: LONG, lasts: 2 * A_WHILE })?;
        world.run_for(20 * TICK)?;
        world.write_until_trimmed(leader, world.last(leader).index + 1)?;
        world.run_for(A_WHILE)?;
        assert_eq!(world.coverage.count(CoverageMark::Installed), 0);
        world.restart(&[slow], Stop::Kill, &[])
    });
}

/// Leaves `skipper` with no state and a log that starts where only the log of `laggard` and the
/// state of the leader reach. Then the leader goes on without `laggard`, and loses its state.
fn strand_two_followers(world: &mut World, laggard_forgets_its_commit: bool) -> Checked {
    let [leader, skipper, laggard] = world.leader_first();
    world.isolate(&[skipper]);
    world.write_until_trimmed(leader, Index(10))?;
    world.run_for(10 * TICK)?;
    world.latency.fetch.usual_max = LONG;
    world.isolate_only(&[]);
    world.until("it skips", |it| it.base(skipper) > Index(2))?;
    world.run_for(10 * TICK)?;
    world.isolate(&[laggard]);
    world.write_until_trimmed(leader, world.last(laggard).index)?;
    if laggard_forgets_its_commit {
        world.restart(&[laggard], Stop::Kill, &[])?;
    }
    world.inject(Fault::CorruptState { machine: leader })?;
    world.until("the corruption is found", |it| !it.node(leader).has_complete_state())?;
    world.isolate_only(&[]);
    world.run_for(A_WHILE)?;
    world.latency = LatencyProfile::HEALTHY;
    world.restart(&[skipper], Stop::Kill, &[])
}

#[test]
fn a_node_that_waits_for_a_checkpoint_still_gives_its_own() {
    heals(&trimming(3), |world| strand_two_followers(world, false));
}

#[test]
fn a_node_applies_as_far_as_another_needs_although_no_leader_can_tell_it_to() {
    heals(&Plan { snapshot_entries: 25, ..trimming(3) }, |world| strand_two_followers(world, true));
}

#[test]
fn a_follower_does_not_wait_for_a_state_that_only_a_lost_leader_had() {
    heals(&trimming(3), |world| {
        let [first, second, behind] = world.leader_first();
        world.isolate(&[behind]);
        world.write_until_trimmed(first, Index(10))?;
        // `second` goes on acknowledging, and applies no more.
        world.hang_states(&[second], LONG)?;
        world.write_until_trimmed(first, world.last(first).index)?;
        // Without reports from `second`, the leader cannot let `behind` skip.
        world
            .network
            .drop_if(move |from, _, message| from == second && pledge(message) == Pledge::Nothing);
        world.run_for(30 * TICK)?;
        world.latency.fetch.usual_max = LONG;
        world.isolate_only(&[]);
        world.until("it needs a checkpoint", |it| !it.node(behind).has_complete_state())?;
        world.latency = LatencyProfile::HEALTHY;
        world.restart(&[first], Stop::Kill, &[DiskFault::Emptied])?;
        // It restarts without knowing what is committed, and cannot commit without `behind`.
        world.restart(&[second], Stop::Kill, &[])
    });
}

/// Promotes a third voter. `other` acknowledges that, late, and hears nothing after it. Returns the
/// leader, `other` and the new voter.
fn promote_behind_ones_back(world: &mut World) -> Checked<[usize; 3]> {
    let new = world.add_learner()?;
    let [leader, other] = world.leader_first();
    let identity = world.node(new).identity();
    let id = identity.membership.member(identity.disk).expect("it has joined").public_id();
    let before = world.last(leader);
    world.inject(Fault::Pause { machine: other, lasts: 6 * TICK })?;
    world.call(leader, Operation::Change(Change::Promote(id)));
    world.until("it is proposed", |it| it.last(leader) > before)?;
    world.run_for(TICK)?;
    world.network.drop_if(move |_, to, _| to == other);
    Ok([leader, other, new])
}

#[test]
fn a_write_that_commits_with_a_promotion_survives_one_power_loss() {
    heals(&lazy(2), |world| {
        let [leader, _, new] = promote_behind_ones_back(world)?;
        world.write(leader, 1)?;
        world.network.remove_filter();
        world.isolate(&[new]);
        world.restart(&[leader], Stop::PowerLoss, &[])?;
        world.run_for(A_WHILE)
    });
}

#[test]
fn a_candidate_that_missed_a_promotion_cannot_win_without_the_new_voter() {
    heals(&lazy(2), |world| {
        let [leader, other, new] = promote_behind_ones_back(world)?;
        world.run_for(8 * TICK)?;
        world.hang_syncs(&[leader], 4 * TICK)?;
        world.write(leader, 1)?;
        world.restart(&[leader], Stop::PowerLoss, &[])?;
        // `other` can only vote and be voted for, and `new` can only report.
        world.network.drop_if(move |from, to, message| match pledge(message) {
            Pledge::Nothing => to == other,
            _ => from == new || to == new,
        });
        world.run_for(A_WHILE)
    });
}

fn donor_of(world: &World, machine: usize) -> Option<tidemark_replica::Name> {
    match world.node(machine).waiting()? {
        Waiting::Fetching { donor, .. } => donor,
        _ => None,
    }
}

#[test]
fn a_node_whose_donor_has_lost_its_state_too_calls_for_the_operator() {
    ends_in(CoverageMark::AwaitsOperator, &trimming(2), |world| {
        let [leader, other] = world.leader_first();
        world.write_until_trimmed(leader, Index(10))?;
        world.latency.fetch.usual_max = LONG;
        world.restart(&[other], Stop::Kill, &[DiskFault::StateLost])?;
        world.until("it picks a donor", |it| donor_of(it, other).is_some())?;
        world.inject(Fault::CorruptState { machine: leader })?;
        world.until("the corruption is found", |it| !it.node(leader).has_complete_state())?;
        world.run_for(10 * TICK)?;
        let waiting = world.node(other).waiting();
        assert!(matches!(waiting, Some(Waiting::Fetching { donor: None, .. })), "{waiting:?}");
        Ok(())
    });
}

#[test]
fn nodes_that_fetch_at_once_take_different_followers() {
    heals(&trimming(5), |world| {
        let [leader, one, _, other, _] = world.leader_first();
        world.write_until_trimmed(leader, Index(20))?;
        world.catch_up()?;
        world.latency.fetch.usual_max = LONG;
        world.restart(&[one, other], Stop::Kill, &[DiskFault::StateLost])?;
        let donors = |it: &World| [one, other].map(|at| donor_of(it, at));
        world.until("both pick a donor", |it| donors(it).iter().all(Option::is_some))?;
        let (donors, leads) = (donors(world), Some(world.node(leader).identity().name.clone()));
        assert!(donors[0] != donors[1] && !donors.contains(&leads), "{donors:?}, led by {leads:?}");
        world.latency = LatencyProfile::HEALTHY;
        world.restart(&[one, other], Stop::Kill, &[])
    });
}

#[test]
fn the_only_voter_that_has_the_state_cannot_be_removed() {
    heals(&trimming(2), |world| {
        let [leader, other] = world.leader_first();
        world.write_until_trimmed(leader, Index(10))?;
        world.latency.fetch.usual_max = LONG;
        world.restart(&[other], Stop::Kill, &[DiskFault::StateLost])?;
        world.run_for(10 * TICK)?;
        let remove = Change::Remove(world.node(leader).identity().disk);
        let call = world.call(leader, Operation::Change(remove));
        assert!(matches!(world.answer_to(call)?, Err(Failure::Rejected(_))));
        world.latency = LatencyProfile::HEALTHY;
        world.restart(&[other], Stop::Kill, &[])
    });
}

/// The last report of `late` says that it is whole, but it has since restarted its log.
#[test]
fn a_leader_does_not_remove_itself_when_the_last_voter_will_need_its_state() {
    heals(&trimming(3), |world| {
        let [leader, late, other] = world.leader_first();
        world.isolate(&[late]);
        world.write_until_trimmed(leader, Index(10))?;
        world.latency.fetch.usual_max = LONG;
        // Reports get through first. Only an append shows the leader how far behind it is.
        world.network.drop_if(move |_, to, message| to == late && is_append(message));
        world.isolate_only(&[]);
        world.run_for(6 * TICK)?;
        world.network.remove_filter();
        world.until("it restarts its log", |it| !it.node(late).has_complete_state())?;
        world
            .network
            .drop_if(move |from, _, message| from == late && pledge(message) == Pledge::Nothing);
        for machine in [other, leader] {
            let remove = Change::Remove(world.node(machine).identity().disk);
            world.call(leader, Operation::Change(remove));
            world.run_for(TICK)?;
        }
        world.network.remove_filter();
        world.run_for(A_WHILE)?;
        world.latency = LatencyProfile::HEALTHY;
        world.restart(&[late], Stop::Kill, &[])
    });
}

#[test]
fn a_hung_leader_does_not_give_way_for_ever_to_a_successor_that_hung_after_it() {
    heals(&Plan::plain(Relaxed, 5), |world| {
        let [leader, followers @ ..] = world.leader_first::<5>();
        let favourite = followers.into_iter().max_by_key(|it| world.node(*it).identity().disk);
        world.catch_up()?;
        world.hang_syncs(&[leader], LONG)?;
        world.write(leader, 1)?;
        // It syncs more than the leader has, and so looks fit.
        world.run_for(6 * TICK)?;
        world.hang_syncs(favourite.as_slice(), LONG)?;
        world.write(leader, 1)?;
        world.until("another leads", |it| it.leader().is_some_and(|it| it != leader))
    });
}

#[test]
fn healing_ends_an_operation_that_began_on_a_slow_disk() {
    for mode in [Strict, Relaxed] {
        heals(&Plan::plain(mode, 3), |world| {
            let [leader, machine, _] = world.come_to_rest::<3>()?;
            world.inject(Fault::SlowDisk { machine, step: LONG, lasts: LONG })?;
            world.write(leader, 1)
        });
    }
}
