//! One machine is restored from a snapshot with its memory, and nobody who is up can expose it.

use std::cell::RefCell;
use std::rc::Rc;

use fastrand::Rng;
use serde_json::json;
use tidemark_core::{Input, PeerMessage};
use tidemark_log::Mode::{Relaxed, Strict};
use tidemark_log::{Index, Position};
use tidemark_mutant::Mutant;
use tidemark_replica::{ELECTION_TICKS, Message, MessageKind, Waiting};

use super::doubt::{catches, lazy};
use super::scenario::{A_WHILE, Scenario, heals, is_append};
use crate::agenda::{SECOND, TICK, Time};
use crate::clients::RequestKind;
use crate::coverage::CoverageMark;
use crate::disks::{Damage, DiskFault};
use crate::faults::{Fault, STANDSTILL, Stop};
use crate::machine::MachineSet;
use crate::machine::name_of;
use crate::plan::Plan;
use crate::violation::{Checked, Promise, require};
use crate::world::World;

impl World {
    /// Lets the machines come to rest. Returns them, the leader first, with an image of them all.
    ///
    /// The same seed gives the same run, so a second world that stops here holds exact images.
    pub fn rest_and_take_images<const N: usize>(&mut self) -> Checked<([usize; N], Self)> {
        let mut images = Self::new(self.plan.clone());
        images.clients.stop();
        while images.steps() < self.steps() {
            images.step()?;
        }
        for world in [&mut *self, &mut images] {
            world.come_to_rest::<N>()?;
            world.run_for(A_WHILE)?;
        }
        Ok((self.leader_first(), images))
    }

    /// The machine is gone for a while, and then goes on from its image, with the clock that it had.
    pub fn restore(&mut self, machine: usize, images: &mut Self) -> Checked {
        self.switch_off(&[machine])?;
        self.run_for(STANDSTILL)?;
        self.restore_at_once(machine, images);
        Ok(())
    }

    /// Like [`Self::restore`], but so soon that no clock need show it.
    pub fn restore_at_once(&mut self, machine: usize, images: &mut Self) {
        self.restore_together(&[machine], images);
    }

    /// Their clocks go back alike, so none of them shows another that it has lost time.
    pub fn restore_together(&mut self, machines: &[usize], images: &mut Self) {
        let images_at = images.now();
        self.take_machines(images, machines);
        for &machine in machines {
            self.machines[machine].is_from_image = true;
            self.machines[machine].lost_time = self.now() - images_at;
            let process = self.machines[machine].process.as_mut().expect("the image runs");
            let replica = process.core.replica();
            process.restored_as_leader_of = replica.is_leader().then(|| replica.term());
        }
    }
}

fn follower_meets_two_behind(world: &mut World, restarts: bool) -> Checked {
    let ([leader, holder, restored, behind @ ..], mut images) =
        world.rest_and_take_images::<5>()?;
    world.isolate(&behind);
    world.write(leader, 3)?;
    world.switch_off(&[leader, holder])?;
    world.restore(restored, &mut images)?;
    if restarts {
        world.restart(&[restored], Stop::Kill, &[])?;
    }
    world.isolate_only(&[]);
    world.run_for(3 * A_WHILE)?;
    bring_back(world, holder)
}

/// Otherwise the operator would vouch for the restored machine, so that a bare majority can serve.
fn bring_back(world: &mut World, holder: usize) -> Checked {
    world.restart(&[holder], Stop::PowerLoss, &[])?;
    world.run_for(2 * A_WHILE)
}

#[test]
pub fn one_machine_that_is_restored_with_its_memory_loses_no_write() {
    let scenarios: [Scenario; 2] = [
        |world| follower_meets_two_behind(world, false),
        |world| follower_meets_two_behind(world, true),
    ];
    for scenario in scenarios {
        catches(Mutant::IgnoreLostTime, Promise::Durability, &Plan::plain(Strict, 5), scenario);
    }
}

/// Two hours pass, which all three spend paused, but for the moments in which they renew their leases.
fn pass_hours(world: &mut World) -> Checked {
    let lasts = 240 * SECOND;
    for _ in 0..30 {
        (0..3).try_for_each(|machine| world.inject(Fault::Pause { machine, lasts }))?;
        world.run_for(lasts + A_WHILE / 4)?;
    }
    world.run_for(A_WHILE)
}

/// Parts the followers from each other for two hours, and then cuts the second off. Returns the first leader, and those.
fn part_for_hours(world: &mut World) -> Checked<[usize; 3]> {
    let all @ [first, other, away] = world.come_to_rest::<3>()?;
    let (one, two) = (MachineSet::of([other]), MachineSet::of([away]));
    world.network.cut(one, two, Time::MAX);
    world.network.cut(two, one, Time::MAX);
    pass_hours(world)?;
    world.network.isolate(two, Time::MAX);
    world.run_for(A_WHILE)?;
    world.await_service(first)?;
    Ok(all)
}

#[test]
pub fn a_restored_machine_loses_no_write_beside_a_member_that_was_away_for_hours() {
    catches(Mutant::TrustLongDrift, Promise::Durability, &Plan::plain(Strict, 3), |world| {
        let (_, mut images) = world.rest_and_take_images::<3>()?;
        let [holder, restored, _] = part_for_hours(world)?;
        part_for_hours(&mut images)?;
        world.write(holder, 3)?;
        world.switch_off(&[holder])?;
        world.run_for(A_WHILE)?;
        world.restore(restored, &mut images)?;
        world.isolate_only(&[]);
        world.run_for(3 * A_WHILE)?;
        bring_back(world, holder)
    });
}

#[test]
fn a_member_whose_clock_has_drifted_ahead_for_hours_returns_without_an_election() {
    heals(&Plan::plain(Strict, 3), |world| {
        let [.., away] = world.come_to_rest::<3>()?;
        world.network.isolate(MachineSet::of([away]), Time::MAX);
        pass_hours(world)?;
        let leader = world.leader().expect("two are a majority");
        let other = 3 - leader - away;
        for _ in 0..30 {
            world.run_for(2 * SECOND / 10)?;
            for machine in [leader, other] {
                world.inject(Fault::Pause { machine, lasts: SECOND / 10 })?;
                world.machines[machine].lost_time += SECOND / 10;
            }
        }
        world.run_for(A_WHILE)?;
        let term = world.node(leader).term();
        world.isolate_only(&[]);
        world.await_service(away)?;
        world.run_for(2 * A_WHILE)?;
        require!(world.node(leader).term() == term, Liveness, "its return has cost an election");
        Ok(())
    });
}

#[test]
pub fn a_leader_that_is_restored_with_its_memory_gives_no_index_to_a_second_write() {
    let scenario: Scenario = |world| {
        let ([leader, first, second, behind @ ..], mut images) =
            world.rest_and_take_images::<5>()?;
        world.isolate(&behind);
        world.write(leader, 3)?;
        world.switch_off(&[first, second])?;
        restore_leader_and_write(world, leader, &mut images)?;
        world.network.drop_if(move |_, to, _| to == leader);
        world.isolate_only(&[]);
        world.run_for(4 * TICK)?;
        world.network.remove_filter();
        world.run_for(A_WHILE)?;
        bring_back(world, first)
    };
    catches(Mutant::HearAfterSilence, Promise::OneHistory, &Plan::plain(Strict, 5), scenario);
}

/// The only other holder of the first entry is away, so there is nothing to compare the second with.
#[test]
pub fn a_leader_that_has_lost_time_is_not_elected_with_its_proposals() {
    let plan = Plan::plain(Strict, 5);
    catches(Mutant::KeepProposalsAfterLostTime, Promise::OneHistory, &plan, |world| {
        let ([leader, holder, behind @ ..], mut images) = world.rest_and_take_images::<5>()?;
        world.isolate(&behind);
        world.request(leader, RequestKind::Put);
        world.run_for(2 * TICK)?;
        world.switch_off(&[leader, holder])?;
        world.restart(&behind[..1], Stop::PowerLoss, &[])?;
        restore_leader_and_write(world, leader, &mut images)?;
        world.run_for(4 * TICK)?;
        world.isolate_only(&[]);
        world.run_for(2 * A_WHILE)?;
        bring_back(world, holder)
    });
}

pub fn restore_leader_and_write(world: &mut World, leader: usize, images: &mut World) -> Checked {
    world.restore(leader, images)?;
    for _ in 0..5 {
        world.request(leader, RequestKind::Put);
    }
    Ok(())
}

/// No clock is left to expose the leader. It must report the loss, whether or not it has proposed anything since.
#[test]
pub fn a_restored_relaxed_leader_reuses_no_revision_of_a_write_that_a_power_cut_took() {
    fn run(world: &mut World, proposes: bool) -> Checked {
        world.may_fork_spread = true;
        let (all @ [leader, others @ ..], mut images) = world.rest_and_take_images::<3>()?;
        world.write(leader, 1)?;
        world.switch_off(&all)?;
        if proposes {
            restore_leader_and_write(world, leader, &mut images)?;
        } else {
            world.restore(leader, &mut images)?;
        }
        world.restart(&others, Stop::PowerLoss, &[])?;
        world.run_for(2 * A_WHILE)
    }
    catches(Mutant::KeepUnsharedProposals, Promise::OneHistory, &lazy(3), |world| run(world, true));
    catches(Mutant::FollowAlone, Promise::Linearizability, &lazy(3), |world| run(world, false));
}

/// The leader's disk has its last writes, and the others have lost power before they got them.
#[test]
fn a_power_cut_on_all_nodes_reports_no_revision_that_is_still_in_use() {
    heals(&Plan::plain(Relaxed, 3), |world| {
        let all @ [leader, ..] = world.come_to_rest::<3>()?;
        world.network.drop_if(|_, _, it| is_append(it));
        world.request(leader, RequestKind::Put);
        world.run_for(ELECTION_TICKS / 2 * TICK)?;
        world.switch_off(&all)?;
        world.network.remove_filter();
        world.restart(&all, Stop::PowerLoss, &[])?;
        let kept = world.last(leader);
        world.run_for(2 * A_WHILE)?;
        let is_in_use =
            world.history.committed_at(kept.index).any(|it| it.entry.position() == kept);
        let is_reported = world.node(leader).identity().losses.covering(kept.index).is_some();
        require!(
            !(is_in_use && is_reported),
            Voids,
            "{kept} has survived, and is reported as lost"
        );
        Ok(())
    });
}

/// It cannot tell its new entries from the last copies of synced writes, so it keeps them.
#[test]
pub fn a_restored_relaxed_leader_that_was_restarted_reports_the_revisions_that_it_has_reused() {
    catches(Mutant::ReportLossAfterProposals, Promise::Voids, &lazy(3), |world| {
        world.may_fork_spread = true;
        let (all @ [leader, others @ ..], mut images) = world.rest_and_take_images::<3>()?;
        let snapshot = world.history.last_committed();
        world.write(leader, 1)?;
        let sold = world.history.last_committed();
        world.switch_off(&all)?;
        world.isolate(&[leader]);
        world.restart(&others, Stop::PowerLoss, &[])?;
        if others.iter().any(|it| world.last(*it) >= sold) {
            return Ok(());
        }
        world.history.forget_after(snapshot);
        world.calls.forget_revisions();
        restore_leader_and_write(world, leader, &mut images)?;
        world.run_for(2 * TICK)?;
        world.restart(&[leader], Stop::Kill, &[])?;
        world.isolate_only(&[]);
        world.run_for(2 * A_WHILE)?;
        let is_reported =
            |it: usize| world.node(it).identity().losses.covering(sold.index).is_some();
        require!(all.into_iter().all(is_reported), Voids, "the loss of {sold} is not reported");
        Ok(())
    });
}

#[test]
pub fn members_that_have_rebooted_show_a_restored_leader_that_it_has_lost_time() {
    let plan = Plan::plain(Strict, 5);
    catches(Mutant::IgnoreAgeOfProcess, Promise::OneHistory, &plan, |world| {
        let ([leader, first, second, behind @ ..], mut images) =
            world.rest_and_take_images::<5>()?;
        world.switch_off(&behind)?;
        world.write(leader, 3)?;
        world.switch_off(&[leader, first, second])?;
        world.restart(&behind, Stop::PowerLoss, &[])?;
        world.run_for(2 * A_WHILE)?;
        restore_leader_and_write(world, leader, &mut images)?;
        world.run_for(A_WHILE)?;
        bring_back(world, first)
    });
    // The first member that it hears has rebooted, and may lead a later term.
    heals(&plan, |world| {
        let ([leader, rebooted, ..], mut images) = world.rest_and_take_images::<5>()?;
        world.write(leader, 3)?;
        world.switch_off(&[leader])?;
        world.run_for(A_WHILE)?;
        world.restart(&[rebooted], Stop::PowerLoss, &[])?;
        world.run_for(A_WHILE)?;
        world.isolate(&[leader]);
        restore_leader_and_write(world, leader, &mut images)?;
        world.run_for(4 * TICK)?;
        world.network.drop_if(move |from, to, _| to == leader && from != rebooted);
        world.isolate_only(&[]);
        world.run_for(4 * TICK)?;
        world.network.remove_filter();
        world.run_for(A_WHILE)
    });
}

#[test]
pub fn a_follower_that_has_just_started_takes_no_entries_from_a_restored_leader() {
    catches(Mutant::AppendBeforeAnswer, Promise::OneHistory, &Plan::plain(Strict, 5), |world| {
        let ([leader, _, holder, started, behind], mut images) = world.rest_and_take_images()?;
        world.isolate(&[started, behind]);
        world.write(leader, 3)?;
        world.switch_off(&[leader])?;
        world.run_for(A_WHILE)?;
        world.isolate(&[leader]);
        restore_leader_and_write(world, leader, &mut images)?;
        world.restart(&[started], Stop::Kill, &[])?;
        world.network.drop_if(move |_, to, _| to == leader);
        world.isolate_only(&[holder]);
        world.run_for(6 * TICK)?;
        world.network.remove_filter();
        world.isolate_only(&[]);
        world.run_for(A_WHILE)
    });
}

#[test]
fn a_bare_majority_serves_again_after_a_long_pause_or_partition() {
    heals(&Plan::plain(Strict, 5), |world| {
        let [leader, follower, other, absent @ ..] = world.come_to_rest::<5>()?;
        world.switch_off(&absent)?;
        for machine in [leader, follower] {
            world.inject(Fault::Pause { machine, lasts: 2 * A_WHILE })?;
            world.run_for(3 * A_WHILE)?;
            world.write(other, 1)?;
        }
        world.isolate(&[follower]);
        world.run_for(2 * A_WHILE)?;
        world.isolate_only(&[]);
        world.run_for(A_WHILE)?;
        world.write(follower, 1)
    });
}

#[test]
fn a_machine_that_was_suspended_counts_as_rebooted_and_keeps_its_id() {
    for mode in [Strict, Relaxed] {
        heals(&Plan::plain(mode, 3), |world| {
            let [machine, ..] = world.come_to_rest::<3>()?;
            let id = world.node(machine).identity().disk;
            world.inject(Fault::Suspend { machine, lasts: A_WHILE })?;
            world.run_for(3 * A_WHILE)?;
            let has_noticed = world.coverage.count(CoverageMark::LostTime) == 1;
            require!(has_noticed, OldDisk, "it did not notice exactly once");
            require!(world.node(machine).identity().disk == id, NoFalseAlarm, "it has a new id");
            world.write(machine, 1)
        });
    }
}

fn require_holds(world: &World, machine: usize, sold: Position) -> Checked {
    let holds = world.last(machine).index >= sold.index;
    require!(holds, Durability, "n{machine} has dropped a write that it acknowledged");
    Ok(())
}

#[test]
fn a_suspended_leader_keeps_the_write_of_its_predecessor() {
    heals(&Plan::plain(Strict, 3), |world| {
        let [leader, holder, behind] = world.come_to_rest::<3>()?;
        world.run_for(A_WHILE)?;
        world.network.drop_if(move |_, to, it| to == behind && is_append(it));
        world.write(leader, 1)?;
        let sold = world.last(leader);
        world.isolate(&[leader]);
        world.switch_off(&[leader])?;
        world.until("the holder leads", |it| it.node(holder).is_leader())?;
        world.run_for(2 * TICK)?;
        world.inject(Fault::Suspend { machine: holder, lasts: A_WHILE })?;
        world.run_for(2 * A_WHILE)?;
        require_holds(world, holder, sold)
    });
}

#[test]
fn a_leader_whose_machine_lost_time_while_it_was_stopped_keeps_its_writes() {
    heals(&Plan::plain(Strict, 3), |world| {
        let [leader, holder, behind] = world.come_to_rest::<3>()?;
        world.run_for(A_WHILE)?;
        world.network.drop_if(move |_, to, it| to == behind && is_append(it));
        world.write(leader, 5)?;
        let sold = world.last(leader);
        world.switch_off(&[holder])?;
        world.inject(Fault::Stop { machine: leader, how: Stop::Kill, down: A_WHILE })?;
        world.run_for(A_WHILE - TICK)?;
        world.machines[leader].lost_time += A_WHILE - 2 * TICK;
        world.run_for(2 * A_WHILE)?;
        require_holds(world, leader, sold)
    });
}

/// The image holds the write as uncommitted, and no clock shows the restore. So a leader must not remove
/// its proposals merely because it has lost its majority.
#[test]
fn a_leader_that_is_restored_with_a_write_in_flight_keeps_it() {
    let run = |seed| -> Checked {
        let [mut world, mut then] =
            [(); 2].map(|()| World::new(Plan { seed, ..Plan::plain(Strict, 5) }));
        let propose = |world: &mut World| -> Checked<_> {
            world.clients.stop();
            world.until("the cluster is created", |it| it.cluster().has_caught_up(Index(2)))?;
            let all @ [leader, first, _, behind @ ..] = world.come_to_rest::<5>()?;
            world.isolate(&behind);
            let (before, call) = (world.last(leader), world.request(first, RequestKind::Put));
            world.until("it is proposed", |it| it.last(leader) > before)?;
            Ok((all, call))
        };
        let ([leader, first, second, ..], call) = propose(&mut world)?;
        propose(&mut then)?;
        require!(world.answer_to(call)?.is_ok(), Liveness, "the write failed");
        world.switch_off(&[leader, first, second])?;
        world.isolate(&[leader]);
        world.take_machines(&mut then, &[leader]);
        world.run_for(A_WHILE)?;
        world.isolate_only(&[]);
        world.run_for(3 * A_WHILE)
    };
    (0..12).try_for_each(run).unwrap();
}

/// The power fails before any witness has saved what it saw.
#[test]
fn a_leader_that_is_restored_before_the_others_boot_keeps_no_fork() {
    catches(Mutant::NeverCompareEntries, Promise::OneHistory, &Plan::plain(Strict, 5), |world| {
        let ([leader, b, c, d, e], mut images) = world.rest_and_take_images()?;
        world.write(leader, 3)?;
        world.switch_off(&[leader, b, c, d, e])?;
        world.restore(leader, &mut images)?;
        for _ in 0..5 {
            world.request(leader, RequestKind::Put);
        }
        world.run_for(3 * A_WHILE)?;
        world.restart(&[b, c, d, e], Stop::PowerLoss, &[])?;
        world.run_for(2 * A_WHILE)
    });
}

/// The process that made the fork is gone before anything shows the restore, so only the entries can.
#[test]
pub fn a_restored_leader_that_crashes_before_it_hears_anyone_keeps_no_fork() {
    catches(Mutant::NeverCompareEntries, Promise::OneHistory, &Plan::plain(Strict, 5), |world| {
        let ([leader, ..], mut images) = world.rest_and_take_images::<5>()?;
        world.write(leader, 3)?;
        world.isolate(&[leader]);
        world.restore(leader, &mut images)?;
        for _ in 0..5 {
            world.request(leader, RequestKind::Put);
        }
        world.run_for(2 * TICK)?;
        world.restart(&[leader], Stop::Kill, &[])?;
        world.isolate_only(&[]);
        world.run_for(2 * A_WHILE)
    });
}

#[test]
fn a_restored_leader_stops_leading_when_it_meets_entries_that_it_has_forgotten() {
    heals(&Plan::plain(Strict, 3), |world| {
        let ([leader, b, c], mut images) = world.rest_and_take_images()?;
        world.write(leader, 3)?;
        world.switch_off(&[leader, b, c])?;
        world.restore(leader, &mut images)?;
        world.restart(&[b, c], Stop::PowerLoss, &[])?;
        let term = world.node(leader).term();
        world.run_for(TICK)?;
        world.request(leader, RequestKind::Put);
        world.run_for(2 * A_WHILE)?;
        let still_leads = world.node(leader).is_leader() && world.node(leader).term() == term;
        require!(!still_leads, OneHistory, "the restored leader still leads its term");
        Ok(())
    });
}

/// The leader commits some writes, is restored, and takes others. The seed chooses who lags, who loses
/// power, whether the leader then crashes, and whom it meets first.
///
/// The first writes commit, and no node starts while the restored leader still leads. In the other cases a
/// fork can spread, and `forks.rs` has those.
fn restore_at_random<const N: usize>(world: &mut World) -> Checked {
    let rng = &mut Rng::with_seed(world.plan.seed);
    let (all, mut images) = world.rest_and_take_images::<N>()?;
    let (leader, others) = (all[0], &all[1..]);
    let some = |rng: &mut Rng| -> Vec<usize> {
        let share = rng.u8(..5);
        others.iter().copied().filter(|_| rng.u8(..4) < share).collect()
    };
    let pause = |rng: &mut Rng| {
        let longest = [2 * TICK, 30 * TICK, 2 * A_WHILE][rng.usize(..3)];
        rng.u64(1..longest)
    };
    world.isolate(&others[..rng.usize(..=N / 2)]);
    world.write(leader, rng.usize(1..7))?;
    let off = some(rng);
    world.switch_off(&off)?;
    world.switch_off(&[leader])?;
    world.isolate_only(&[leader]);
    world.run_for(pause(rng))?;
    world.restore(leader, &mut images)?;
    for &machine in &off {
        world.boot_after(machine, 3 * ELECTION_TICKS * TICK + pause(rng));
    }
    if rng.bool() {
        world.isolate_only(&some(rng));
    }
    for _ in 0..rng.u8(1..7) {
        world.request(leader, RequestKind::Put);
        world.run_for(rng.u64(1..2 * TICK))?;
    }
    world.run_for(pause(rng))?;
    if let Some(how) = [None, Some(Stop::Kill), Some(Stop::PowerLoss)][rng.usize(..3)] {
        world.restart(&[leader], how, &[])?;
    }
    world.isolate_only(&some(rng));
    world.run_for(2 * A_WHILE)?;
    world.isolate_only(&[]);
    world.run_for(2 * A_WHILE)
}

#[test]
fn a_restored_leader_keeps_no_fork_whoever_crashes_or_lags() {
    heals(&Plan::plain(Strict, 3), restore_at_random::<3>);
    heals(&Plan::plain(Strict, 5), restore_at_random::<5>);
}

/// A clone of a member's disk boots on another machine. It calls the members, who answer the original.
#[test]
fn a_clone_of_a_member_makes_no_other_member_start_again() {
    catches(Mutant::BelieveAgeOfAnyCopy, Promise::NoFalseAlarm, &Plan::plain(Strict, 3), |world| {
        let ([leader, cloned, _], mut elsewhere) = world.rest_and_take_images()?;
        let calls = Rc::new(RefCell::new(Vec::new()));
        let sent = Rc::clone(&calls);
        elsewhere.switch_off(&[cloned])?;
        elsewhere.network.drop_if(move |from, to, message| {
            sent.borrow_mut().extend((from == cloned).then(|| (to, message.clone())));
            from == cloned || to == cloned
        });
        // What was on its way to the original does not reach the clone.
        elsewhere.run_for(TICK)?;
        elsewhere.restart(&[cloned], Stop::PowerLoss, &[])?;
        // Its network comes up a little later than its process.
        elsewhere.run_for(A_WHILE)?;
        calls.take();
        for _ in 0..20 {
            elsewhere.run_for(5 * TICK)?;
            for (to, message) in calls.take() {
                world.send(cloned, to, message)?;
            }
            world.write(leader, 1)?;
            world.run_for(5 * TICK)?;
        }
        Ok(())
    });
}

/// One waits for a sample, and the other for an echo that shows it is no clone.
#[test]
fn a_rebooted_leader_and_a_suspended_follower_do_not_ignore_each_other() {
    heals(&Plan::plain(Strict, 2), |world| {
        let [leader, follower] = world.come_to_rest()?;
        world.run_for(A_WHILE)?;
        world.write(leader, 3)?;
        world.inject(Fault::Suspend { machine: follower, lasts: 2 * A_WHILE })?;
        world.isolate(&[leader]);
        world.restart(&[leader], Stop::PowerLoss, &[])?;
        world.run_for(2 * A_WHILE + TICK)?;
        world.isolate_only(&[]);
        world.run_for(A_WHILE)
    });
}

/// Its statuses name one entry after another, each of which the node would have to read.
#[test]
fn a_removed_member_that_names_many_entries_does_not_keep_a_former_leader_out() {
    heals(&Plan::plain(Strict, 4), |world| {
        let [leader, _, _, removed] = world.come_to_rest()?;
        world.inject(Fault::Remove { machine: removed })?;
        world.run_for(A_WHILE)?;
        let last = Rc::new(RefCell::new(None));
        let kept = Rc::clone(&last);
        world.network.drop_if(move |from, _, message| {
            if let PeerMessage::Replica(it) = message
                && (from, it.kind()) == (removed, MessageKind::Status)
            {
                kept.replace(Some(json!({ "Status": super::scenario::status_fields(it) })));
            }
            from == removed
        });
        world.until("it reports", |_| last.borrow().is_some())?;
        let mut status = last.take().expect("awaited");
        world.write(leader, 100)?;
        let end = world.last(leader);
        world.restart(&[leader], Stop::Kill, &[])?;
        for _ in 0..3 * A_WHILE / TICK {
            let core = &mut world.machines[leader].process.as_mut().expect("it runs").core;
            for back in 1..100 {
                status["Status"]["stamp"]["process"] = json!(back);
                let last = json!({ "term": end.term.0, "index": end.index.0 - back });
                status["Status"]["samples"] = json!([{ "position": last, "hash": 0 }]);
                status["Status"]["last"] = last;
                let header = serde_json::from_value(status.clone()).unwrap();
                let message = Message::from_parts(header, std::iter::empty()).unwrap();
                core.handle(Input::Message(&name_of(removed), PeerMessage::Replica(message)));
            }
            world.run_for(TICK / 8)?;
        }
        require!(world.node(leader).may_answer(), Liveness, "the former leader takes no part");
        Ok(())
    });
}

/// It would see the same if the others had been rolled back, and it had the only copies of its sales.
#[test]
pub fn a_node_that_finds_a_fork_of_its_term_halts_and_keeps_its_entries() {
    catches(Mutant::GiveWayAtFork, Promise::Durability, &Plan::plain(Strict, 5), |world| {
        let ([leader, ..], mut images) = world.rest_and_take_images::<5>()?;
        world.write(leader, 3)?;
        world.isolate(&[leader]);
        restore_leader_and_write(world, leader, &mut images)?;
        world.run_for(2 * TICK)?;
        world.restart(&[leader], Stop::Kill, &[])?;
        world.run_for(TICK)?;
        let last = world.last(leader);
        world.isolate_only(&[]);
        world.run_for(2 * A_WHILE)?;
        let has_halted = matches!(world.node(leader).waiting(), Some(Waiting::Halted(_)));
        require!(has_halted && world.last(leader) == last, Durability, "it has given way");
        Ok(())
    });
}

/// The three cannot tell this from a restore whose hypervisor has moved the clock on.
#[test]
fn three_of_five_serve_although_one_of_them_has_stood_still() {
    heals(&Plan::plain(Strict, 5), |world| {
        let [leader, holder, paused, behind @ ..] = world.come_to_rest::<5>()?;
        world.isolate(&behind);
        world.inject(Fault::Pause { machine: paused, lasts: 2 * STANDSTILL })?;
        world.switch_off(&[leader, holder])?;
        world.run_for(3 * STANDSTILL)?;
        world.isolate_only(&[]);
        world.await_service(paused)
    });
}

/// One of three is cut off, while another reboots and is adopted. Returns the leader and those two.
fn adopt_while_one_is_away(world: &mut World) -> Checked<[usize; 3]> {
    let [holder, adopted, away] = world.come_to_rest::<3>()?;
    world.isolate(&[away]);
    world.restart(&[adopted], Stop::PowerLoss, &[])?;
    crate::recovery::adopt(world, adopted)?;
    world.run_for(2 * A_WHILE)?;
    Ok([holder, adopted, away])
}

#[test]
pub fn a_restore_after_an_adoption_loses_no_write_beside_a_member_that_it_has_never_met() {
    fn run(world: &mut World, restarts: bool) -> Checked {
        let (_, mut images) = world.rest_and_take_images::<3>()?;
        let [holder, restored, _] = adopt_while_one_is_away(world)?;
        adopt_while_one_is_away(&mut images)?;
        world.write(holder, 3)?;
        world.switch_off(&[holder])?;
        world.restore(restored, &mut images)?;
        if restarts {
            world.restart(&[restored], Stop::Kill, &[])?;
        }
        world.isolate_only(&[]);
        world.run_for(3 * A_WHILE)?;
        bring_back(world, holder)
    }
    let scenarios: [Scenario; 2] = [|world| run(world, false), |world| run(world, true)];
    for scenario in scenarios {
        let plan = Plan::plain(Strict, 3);
        catches(Mutant::VouchCoversLateMembers, Promise::Durability, &plan, scenario);
    }
}

#[test]
pub fn a_restore_to_between_a_vouch_and_the_first_leader_loses_no_write() {
    catches(Mutant::VouchLastsUntilLeader, Promise::OneLeader, &Plan::plain(Strict, 3), |world| {
        let ([holder, restored, away], mut images) = world.rest_and_take_images::<3>()?;
        for world in [&mut *world, &mut images] {
            world.isolate(&[away]);
            world.restart(&[restored], Stop::PowerLoss, &[])?;
            world.run_for(A_WHILE)?;
            world.isolate(&[holder]);
            world.run_for(A_WHILE)?;
            crate::recovery::vouch(world, restored);
            world.run_for(A_WHILE)?;
        }
        world.isolate_only(&[away]);
        world.await_service(holder)?;
        world.write(holder, 3)?;
        world.switch_off(&[holder])?;
        world.restore(restored, &mut images)?;
        // The image is from before the election.
        let id = world.node(restored).identity().disk;
        world.votes.forget(id);
        world.isolate_only(&[]);
        world.run_for(3 * A_WHILE)?;
        bring_back(world, holder)
    });
}

#[test]
fn a_member_that_was_away_during_an_adoption_returns_without_a_restart_or_an_election() {
    heals(&Plan::plain(Strict, 3), |world| {
        let [holder, adopted, away] = adopt_while_one_is_away(world)?;
        let standing = |it: &World| (it.node(adopted).process(), it.node(adopted).term());
        let before = standing(world);
        world.isolate_only(&[]);
        world.await_service(away)?;
        world.run_for(2 * A_WHILE)?;
        assert_eq!(standing(world), before);
        world.switch_off(&[holder])?;
        world.run_for(2 * A_WHILE)?;
        world.await_service(adopted)
    });
}

/// It has not rebooted, so its clock would still expose a restored leader.
#[test]
fn a_relaxed_follower_with_a_damaged_log_follows_although_the_other_is_away() {
    heals(&Plan::plain(Relaxed, 3), |world| {
        let [leader, damaged, away] = world.come_to_rest::<3>()?;
        world.switch_off(&[away])?;
        world.write(leader, 3)?;
        let fault = DiskFault::Tail(Damage::Deleted, 1);
        world.restart(&[damaged], Stop::Kill, &[fault])?;
        world.write(leader, 3).map(drop)
    });
}
