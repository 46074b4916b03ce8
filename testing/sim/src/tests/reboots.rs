//! A rebooted disk may be an old copy that nobody can expose, and must lose no write all the same.

use tidemark_core::PeerMessage;
use tidemark_disk::Restore;
use tidemark_log::Mode::{Relaxed, Strict};
use tidemark_mutant::Mutant;
use tidemark_replica::MessageKind::{self, Append, Heartbeat, PreVote, Status, Vote};
use tidemark_replica::{Losses, Waiting};

use super::doubt::{catches, lazy};
use super::recovery::repeat_until_voters;
use super::scenario::{A_WHILE, LONG, Scenario, breaks, ends_in, heals};
use crate::agenda::TICK;
use crate::clients::RequestKind;
use crate::coverage::CoverageMark;
use crate::disks::{Damage, DiskFault};
use crate::faults::{Fault, STANDSTILL, Stop};
use crate::machine::Io;
use crate::machine::{MachineSet, name_of};
use crate::network::Uplink;
use crate::plan::Plan;
use crate::recovery::{adopt, adopt_waiting_nodes};
use crate::violation::{Checked, Promise, require};
use crate::world::World;

const SNAPSHOT: DiskFault = DiskFault::OldCopy { log: Some(Restore::InPlace), state: true };

impl World {
    /// Reboots these machines on the backups of their disks, which leaves no sign on them.
    pub fn roll_back(&mut self, machines: &[usize]) -> Checked {
        self.restart(machines, Stop::PowerLoss, &[SNAPSHOT])
    }

    pub(super) fn await_service(&mut self, machine: usize) -> Checked {
        self.until("it serves", |it| it.replica(machine).is_some_and(|it| it.waiting().is_none()))?;
        self.write(machine, 1)
    }
}

#[test]
pub fn an_old_copy_that_nobody_witnessed_elects_no_leader_with_two_that_are_behind() {
    let scenario: Scenario = |world| {
        let [leader, holder, old, behind @ ..] = world.come_to_rest::<5>()?;
        world.isolate(&behind);
        world.inject(Fault::Backup { machine: old })?;
        world.write(leader, 3)?;
        world.switch_off(&[leader, holder])?;
        world.roll_back(&[old])?;
        world.restart(&[old], Stop::Kill, &[])?;
        world.isolate_only(&[]);
        world.run_for(A_WHILE)
    };
    let plan = Plan::plain(Strict, 5);
    catches(Mutant::TrustRebootedDisk, Promise::Durability, &plan, scenario);
    breaks(Promise::Durability, Mutant::RestartConfirms, &plan, scenario);
}

/// The old leader and its follower stand still while the others go on without them, and
/// too briefly to notice that.
fn deposed_leader_meets_an_old_copy(world: &mut World, request: RequestKind) -> Checked {
    let [deposed, follower, old, others @ ..] = world.come_to_rest::<5>()?;
    world.inject(Fault::Backup { machine: old })?;
    world.isolate(&[deposed, follower]);
    for machine in [deposed, follower] {
        world.inject(Fault::Pause { machine, lasts: STANDSTILL })?;
    }
    let wakes_at = world.now() + STANDSTILL;
    world.until("another leads", |it| it.leader().is_some_and(|leader| leader != deposed))?;
    world.await_service(others[0])?;
    world.run_for(wakes_at - world.now() - TICK)?;
    world.isolate_only(&others);
    world.roll_back(&[old])?;
    for _ in 0..40 {
        world.request(deposed, request);
        world.run_for(TICK)?;
    }
    Ok(())
}

#[test]
pub fn a_deposed_leader_regains_no_majority_from_a_disk_that_forgot_the_later_term() {
    let plan = Plan::plain(Strict, 5);
    let writes: Scenario = |world| deposed_leader_meets_an_old_copy(world, RequestKind::Put);
    catches(Mutant::CountUnconfirmedAck, Promise::Durability, &plan, writes);
    breaks(Promise::Durability, Mutant::ConfirmByAnyLeader, &plan, writes);
    let reads: Scenario = |world| deposed_leader_meets_an_old_copy(world, RequestKind::Read);
    catches(Mutant::CountUnconfirmedAnswer, Promise::Linearizability, &plan, reads);
}

#[test]
pub fn a_removal_leaves_no_write_on_one_disk_alone() {
    let scenario: Scenario = |world| {
        let [leader, removed, behind] = world.come_to_rest()?;
        world.inject(Fault::Backup { machine: leader })?;
        world.network.drop_if(move |from, to, _| (from, to) == (leader, behind));
        world.write(leader, 1)?;
        // It takes a membership from the others only once it has no leader.
        world.break_connection(behind, leader);
        world.inject(Fault::Remove { machine: removed })?;
        world.run_for(6 * TICK)?;
        if world.node(behind).identity().membership.members.len() == 3 {
            // The removal waits for the voter that lacks the write.
            world.network.remove_filter();
            return Ok(());
        }
        world.roll_back(&[leader])?;
        world.isolate(&[removed]);
        world.network.remove_filter();
        world.run_for(A_WHILE)
    };
    let plan = Plan::plain(Strict, 3);
    catches(Mutant::CommitWithOldVotersAlone, Promise::Durability, &plan, scenario);
}

#[test]
pub fn two_voters_wait_for_the_third_that_they_have_promoted() {
    super::doubt::catches_if_commits_are_forgotten(
        Mutant::IgnoreThirdVoter,
        Promise::Durability,
        &Plan::plain(Strict, 2),
        |world| {
            let [leader, unaware] = world.come_to_rest()?;
            let third = world.add_learner()?;
            world.run_for(A_WHILE)?;
            world.inject(Fault::Backup { machine: leader })?;
            world.inject(Fault::Promote { machine: third })?;
            world.until("it votes", |it| {
                it.node(leader).identity().membership.voters().count() == 3
            })?;
            world.switch_off(&[unaware])?;
            world.write(leader, 3)?;
            world.switch_off(&[third])?;
            world.roll_back(&[leader])?;
            world.restart(&[unaware], Stop::PowerLoss, &[])?;
            world.run_for(2 * A_WHILE)?;
            world.restart(&[third], Stop::PowerLoss, &[])?;
            world.run_for(A_WHILE)
        },
    );
}

fn is_any(message: &PeerMessage, kinds: &[MessageKind]) -> bool {
    matches!(message, PeerMessage::Replica(it) if kinds.contains(&it.kind()))
}

/// Returns the leader, the other holder of the last write, and the follower that has lost it.
fn repeat_count_of_opens(world: &mut World) -> Checked<[usize; 3]> {
    let [leader, holder, old, behind @ ..] = world.come_to_rest::<5>()?;
    world.write(leader, 1)?;
    world.run_for(10 * TICK)?;
    world.inject(Fault::Backup { machine: old })?;
    // Its statuses after the restart show no progress, and it acknowledges before the next one.
    world.network.drop_if(move |_, to, it| to == old && is_any(it, &[Append, Heartbeat]));
    world.restart(&[old], Stop::Kill, &[])?;
    world.run_for(6 * TICK)?;
    let lags = move |to, it: &PeerMessage| behind.contains(&to) && is_any(it, &[Append]);
    world
        .network
        .drop_if(move |from, to, it| lags(to, it) || (from == old && is_any(it, &[Status])));
    world.write(leader, 1)?;
    world.roll_back(&[old])?;
    world.network.drop_if(move |_, to, it| lags(to, it));
    world.run_for(A_WHILE)?;
    Ok([leader, holder, old])
}

#[test]
fn a_follower_that_repeats_its_count_of_opens_is_not_confirmed_without_a_write() {
    heals(&Plan::plain(Strict, 5), |world| {
        let [leader, holder, _] = repeat_count_of_opens(world)?;
        world.switch_off(&[leader, holder])?;
        world.network.remove_filter();
        world.run_for(2 * A_WHILE)
    });
}

#[test]
pub fn a_follower_that_repeats_its_count_of_opens_is_sent_the_write_again() {
    super::doubt::catches_if_commits_are_forgotten(
        Mutant::IgnoreNewProcess,
        Promise::Liveness,
        &Plan::plain(Strict, 5),
        |world| {
            let [leader, _, old] = repeat_count_of_opens(world)?;
            let has_new_id = world.node(old).identity().former.is_some();
            world.until("it has the write", |it| has_new_id || it.last(old) == it.last(leader))
        },
    );
}

#[test]
pub fn a_late_message_from_before_a_rollback_strands_no_member() {
    for mode in [Strict, Relaxed] {
        catches(Mutant::KeepOutlivedOpen, Promise::Liveness, &Plan::plain(mode, 3), |world| {
            let [leader, old, _] = world.come_to_rest::<3>()?;
            world.run_for(A_WHILE)?;
            world.inject(Fault::Backup { machine: old })?;
            // Nobody hears of these two starts until after the rollback.
            world.network.set_uplink(old, Uplink { delay: A_WHILE, ..Uplink::default() });
            for _ in 0..2 {
                world.restart(&[old], Stop::Kill, &[])?;
                world.run_for(6 * TICK)?;
            }
            world.switch_off(&[old])?;
            world.network.set_uplink(old, Uplink::default());
            world.roll_back(&[old])?;
            world.run_for(2 * A_WHILE)?;
            world.write(leader, 1)?;
            world.catch_up()
        });
    }
}

#[test]
pub fn a_late_message_from_before_a_rollback_shows_a_rebooted_node_no_lost_time() {
    catches(Mutant::BelieveAgeOfAnyCopy, Promise::NoFalseAlarm, &Plan::plain(Strict, 5), |world| {
        let [_, old, rebooted, ..] = world.come_to_rest::<5>()?;
        world.inject(Fault::Backup { machine: old })?;
        for _ in 0..2 {
            world.restart(&[old], Stop::Kill, &[])?;
            world.run_for(A_WHILE)?;
        }
        world.network.set_uplink(old, Uplink { delay: 10 * TICK, ..Uplink::default() });
        world.run_for(6 * TICK)?;
        world.switch_off(&[old])?;
        world.network.set_uplink(old, Uplink::default());
        world.restart(&[rebooted], Stop::PowerLoss, &[])?;
        world.roll_back(&[old])?;
        world.run_for(A_WHILE)
    });
}

/// The power fails before any voter has saved what it witnessed of the first campaign.
#[test]
pub fn a_leader_that_is_rolled_back_does_not_lead_its_term_again() {
    catches(Mutant::RepeatVote, Promise::OneLeader, &Plan::plain(Strict, 5), |world| {
        let all @ [leader, holder, others @ ..] = world.come_to_rest::<5>()?;
        world.inject(Fault::Backup { machine: leader })?;
        let is_rival = move |from, it: &PeerMessage| from != leader && is_any(it, &[PreVote, Vote]);
        world.network.drop_if(move |from, to, message| {
            let is_news = from == leader && is_any(message, &[Append, Heartbeat, Status]);
            is_rival(from, message) || (is_news && to != holder)
        });
        let term = world.node(leader).term();
        world.until("it leads a later term", |it| it.last(holder).term > term)?;
        world.switch_off(&all)?;
        world.network.drop_if(move |from, _, message| is_rival(from, message));
        world.roll_back(&[leader])?;
        world.restart(&others, Stop::PowerLoss, &[])?;
        world.run_for(A_WHILE)
    });
}

#[test]
pub fn a_leader_that_cannot_commit_makes_way_for_a_confirmed_majority() {
    catches(Mutant::LeadWithoutQuorum, Promise::Liveness, &Plan::plain(Strict, 5), |world| {
        let [leader, rebooted, between, far @ ..] = world.come_to_rest::<5>()?;
        let (near, far) = (MachineSet::of([leader, rebooted]), MachineSet::of(far));
        world.network.cut(near, far, LONG);
        world.network.cut(far, near, LONG);
        world.restart(&[rebooted], Stop::PowerLoss, &[])?;
        world.run_for(3 * A_WHILE)?;
        let call = world.request(between, RequestKind::Put);
        world.run_for(A_WHILE)?;
        require!(matches!(world.calls[call].answer, Some(Ok(_))), Liveness, "nobody serves");
        Ok(())
    });
}

#[test]
pub fn a_witness_exposes_an_old_copy_that_has_overtaken_it_and_restarted() {
    super::doubt::catches_in_old_protocol(
        Mutant::CompareLatestStart,
        Promise::OldDisk,
        &Plan::plain(Strict, 5),
        |world| {
            let [witness, old, others @ ..] = world.come_to_rest::<5>()?;
            let id = world.node(old).identity().disk;
            world.inject(Fault::Backup { machine: old })?;
            world.network.drop_if(move |from, to, _| from == old && to != witness);
            world.write(witness, 3)?;
            world.run_for(A_WHILE)?;
            world.switch_off(&[witness])?;
            world.roll_back(&[old])?;
            world.network.remove_filter();
            world.await_service(old)?;
            world.write(others[0], 10)?;
            world.restart(&[old], Stop::Kill, &[])?;
            world.restart(&[witness], Stop::Kill, &[])?;
            world.run_for(A_WHILE)?;
            require!(
                world.node(old).identity().disk != id,
                OldDisk,
                "the old copy has kept its id"
            );
            Ok(())
        },
    );
}

#[test]
pub fn a_node_that_is_rolled_back_to_when_it_was_alone_leads_no_second_cluster() {
    catches(Mutant::ServeWithoutListening, Promise::OldDisk, &Plan::plain(Strict, 3), |world| {
        for machine in [2, 1] {
            repeat_until_voters(world, Fault::Remove { machine }, machine)?;
        }
        world.inject(Fault::Backup { machine: 0 })?;
        for machine in [1, 2] {
            world.restart(&[machine], Stop::Kill, &[DiskFault::Emptied])?;
            repeat_until_voters(world, Fault::Add { machine, learner: false }, machine + 1)?;
        }
        world.write(0, 3)?;
        world.run_for(A_WHILE)?;
        world.roll_back(&[0])?;
        world.run_for(A_WHILE)?;
        let is_exposed = world.coverage.count(CoverageMark::UndetectableCopy) == 0;
        require!(is_exposed, OldDisk, "it took part as the only member");
        Ok(())
    });
}

#[test]
pub fn a_disk_that_was_once_alone_waits_for_the_members_in_its_settings() {
    catches(Mutant::SoleVoterAsksNobody, Promise::Durability, &Plan::plain(Strict, 1), |world| {
        world.run_for(A_WHILE)?;
        world.back_up(&[0])?;
        for machine in [1, 2] {
            repeat_until_voters(world, Fault::Add { machine, learner: false }, machine + 1)?;
        }
        world.operator.configure_new_cluster(&[0, 1, 2]);
        world.write(0, 3)?;
        world.run_for(A_WHILE)?;
        world.isolate(&[0]);
        world.isolate(&[1]);
        world.switch_off(&[0])?;
        world.machines[0].record = None;
        world.roll_back_unspared(&[0])?;
        world.run_for(2 * A_WHILE)?;
        let awaited = [1, 2].map(name_of).into();
        assert_eq!(world.node(0).waiting(), Some(Waiting::MayNotBeAlone { awaited }));
        Ok(())
    });
}

#[test]
fn a_rebooted_sole_voter_serves_once_the_removed_member_answers_or_is_unlisted_or_it_is_adopted() {
    fn with(world: &mut World, remedy: Scenario) -> Checked {
        repeat_until_voters(world, Fault::Remove { machine: 1 }, 1)?;
        world.switch_off(&[1])?;
        world.restart(&[0], Stop::PowerLoss, &[])?;
        world.run_for(A_WHILE)?;
        assert_eq!(world.leader(), None);
        remedy(world)?;
        world.await_service(0)
    }
    let plan = Plan::plain(Strict, 2);
    heals(&plan, |world| with(world, |world| world.restart(&[1], Stop::PowerLoss, &[])));
    heals(&plan, |world| with(world, |world| adopt(world, 0)));
    heals(&plan, |world| {
        with(world, |world| {
            world.operator.configure_new_cluster(&[0]);
            world.restart(&[0], Stop::Clean, &[])
        })
    });
}

#[test]
fn three_that_boot_together_keep_the_writes_that_one_of_them_has_forgotten() {
    heals(&Plan::plain(Strict, 3), |world| {
        let [leader, old, behind] = world.come_to_rest()?;
        world.isolate(&[behind]);
        world.inject(Fault::Backup { machine: old })?;
        world.write(leader, 3)?;
        world.switch_off(&[leader, behind, old])?;
        // A status that is still on its way would expose the old disk, and three then need an operator.
        world.run_for(2 * TICK)?;
        world.roll_back(&[old])?;
        world.restart(&[leader, behind], Stop::PowerLoss, &[])?;
        world.isolate_only(&[]);
        world.await_service(behind)
    });
}

#[test]
pub fn a_disk_that_has_lost_entries_completes_no_quorum_for_a_rolled_back_one() {
    fn with(world: &mut World, lose_write: fn(&mut World, usize) -> Checked) -> Checked {
        let all @ [bad, old, behind] = world.come_to_rest::<3>()?;
        world.isolate(&[behind]);
        world.inject(Fault::Backup { machine: bad })?;
        world.inject(Fault::Backup { machine: old })?;
        world.write(bad, 1)?;
        world.switch_off(&all)?;
        world.isolate_only(&[]);
        lose_write(world, bad)?;
        world.restart(&[behind], Stop::PowerLoss, &[])?;
        world.roll_back_unspared(&[old])?;
        world.run_for(2 * A_WHILE)?;
        require!(world.leader().is_none(), Durability, "a leader lacks the write");
        // An operator who does not vouch for the disks leaves them as they are.
        world.inject(Fault::Stop { machine: old, how: Stop::Kill, down: 1 })?;
        world.inject(Fault::Disk { machine: old, fault: DiskFault::Emptied })
    }
    let scenarios: [Scenario; 2] = [
        |world| with(world, |world, bad| world.damage_last_writes(&[bad])),
        |world| with(world, |world, bad| world.restart(&[bad], Stop::PowerLoss, &[FILE_BACKUP])),
    ];
    let plan = Plan::plain(Strict, 3);
    for scenario in scenarios {
        ends_in(CoverageMark::AwaitsOperator, &plan, scenario);
        breaks(Promise::Durability, Mutant::ExcuseBadDisk, &plan, scenario);
    }
}

const FILE_BACKUP: DiskFault = DiskFault::OldCopy { log: Some(Restore::NewFiles), state: true };

/// Returns the two machines whose disks are sound.
fn cut_power_of_three(world: &mut World, fault: DiskFault) -> Checked<[usize; 2]> {
    let [sound @ .., bad] = world.come_to_rest::<3>()?;
    world.inject(Fault::Backup { machine: bad })?;
    world.write(sound[0], 3)?;
    world.switch_off(&[bad])?;
    world.restart(&sound, Stop::PowerLoss, &[])?;
    world.restart(&[bad], Stop::PowerLoss, &[fault])?;
    Ok(sound)
}

#[test]
fn two_of_three_ask_to_be_adopted_if_the_third_cannot_tell_where_its_log_ended() {
    fn with(world: &mut World, fault: DiskFault) -> Checked {
        let sound = cut_power_of_three(world, fault)?;
        world.run_for(A_WHILE)?;
        assert_eq!(world.leader(), None);
        for machine in sound {
            let Some(Waiting::Unconfirmed { rebooted, awaited, in_doubt }) =
                world.node(machine).waiting()
            else {
                panic!("n{machine} does not ask to be adopted");
            };
            assert!(sound.iter().all(|it| rebooted.contains(&name_of(*it))), "{rebooted:?}");
            let bad = (0..3).filter(|it| !sound.contains(it)).map(name_of);
            assert_eq!([awaited, in_doubt].concat(), bad.collect::<Vec<_>>());
        }
        adopt_waiting_nodes(world, &sound)?;
        world.await_service(sound[0])
    }
    heals(&Plan::plain(Strict, 3), |world| with(world, DiskFault::Tail(Damage::Deleted, 1)));
    heals(&Plan::plain(Strict, 3), |world| with(world, FILE_BACKUP));
}

/// The other four are one more than a majority, so the wait of a cluster of three has no excuse here.
#[test]
fn one_bad_disk_of_five_calls_for_no_operator_after_a_power_cut() {
    fn with(world: &mut World, fault: DiskFault) -> Checked {
        let [sound @ .., bad] = world.come_to_rest::<5>()?;
        world.inject(Fault::Backup { machine: bad })?;
        world.write(sound[0], 3)?;
        world.switch_off(&[bad])?;
        world.restart(&sound, Stop::PowerLoss, &[])?;
        world.restart(&[bad], Stop::PowerLoss, &[fault])?;
        world.await_service(sound[0])?;
        world.catch_up()
    }
    heals(&Plan::plain(Strict, 5), |world| with(world, DiskFault::Tail(Damage::Deleted, 1)));
    heals(&Plan::plain(Strict, 5), |world| with(world, FILE_BACKUP));
}

#[test]
fn one_damaged_tail_of_three_calls_for_no_operator_after_a_power_cut() {
    fn with(world: &mut World, damage: Damage) -> Checked {
        let sound = cut_power_of_three(world, DiskFault::Tail(damage, 1))?;
        world.await_service(sound[0])
    }
    heals(&Plan::plain(Strict, 3), |world| with(world, Damage::Flipped));
    heals(&Plan::plain(Strict, 3), |world| with(world, Damage::Zeroed));
}

/// Shuts all five down, reboots three of them, and requires them to wait and say why.
fn reboot_three_of_five(world: &mut World) -> Checked {
    world.come_to_rest::<5>()?;
    (0..5).try_for_each(|machine| world.stop(machine, Stop::Clean))?;
    world.restart(&[0, 1, 2], Stop::PowerLoss, &[])?;
    world.switch_off(&[3, 4])?;
    world.run_for(A_WHILE)?;
    let (rebooted, awaited) = ([0, 1, 2].map(name_of).into(), [3, 4].map(name_of).into());
    assert_eq!(
        world.node(0).waiting(),
        Some(Waiting::Unconfirmed { rebooted, awaited, in_doubt: Vec::new() })
    );
    assert_eq!(world.leader(), None);
    Ok(())
}

#[test]
fn three_rebooted_nodes_of_five_serve_with_a_fourth_or_once_they_are_adopted() {
    for mode in [Strict, Relaxed] {
        heals(&Plan::plain(mode, 5), |world| {
            reboot_three_of_five(world)?;
            world.restart(&[3], Stop::PowerLoss, &[])?;
            (0..4).try_for_each(|machine| world.await_service(machine))?;
            // They are confirmed now, so three are enough again.
            world.switch_off(&[0])?;
            world.run_for(A_WHILE)?;
            world.await_service(1)
        });
        heals(&Plan::plain(mode, 5), |world| {
            reboot_three_of_five(world)?;
            adopt_waiting_nodes(world, &[0, 1, 2])?;
            world.await_service(0)
        });
    }
}

#[test]
fn neither_a_rolling_reboot_nor_a_restart_of_a_bare_majority_needs_another_voter() {
    heals(&Plan::plain(Strict, 5), |world| {
        world.switch_off(&[4])?;
        for machine in 0..4 {
            world.restart(&[machine], Stop::PowerLoss, &[])?;
            world.await_service(machine)?;
        }
        world.run_for(10 * TICK)?;
        world.switch_off(&[3])?;
        world.restart(&[0, 1, 2], Stop::Kill, &[])?;
        world.await_service(0)
    });
}

#[test]
fn one_reboot_while_an_old_copy_catches_up_asks_to_be_adopted() {
    heals(&Plan::plain(Strict, 3), |world| {
        let [leader, old, other] = world.come_to_rest::<3>()?;
        world.inject(Fault::Backup { machine: old })?;
        world.write(leader, 3)?;
        world.run_for(A_WHILE)?;
        world.hang_states(&[old], 3 * A_WHILE)?;
        world.roll_back(&[old])?;
        world.until("the copy is a learner", |it| {
            it.replica(old).is_some_and(|it| it.identity().membership.members.len() == 4)
        })?;
        world.restart(&[other], Stop::PowerLoss, &[])?;
        world.run_for(A_WHILE)?;
        assert!(matches!(world.node(other).waiting(), Some(Waiting::Unconfirmed { .. })));
        adopt_waiting_nodes(world, &[other])?;
        world.run_for(5 * A_WHILE)?;
        let serves = world.replica(other).is_some_and(|it| it.waiting().is_none());
        require!(serves, Liveness, "it still waits, although it has been adopted");
        Ok(())
    });
}

/// The runtime file is removed when another copy of the directory starts on that machine.
#[test]
fn an_adoption_lapses_if_the_runtime_file_is_gone_before_the_next_start() {
    heals(&Plan::plain(Strict, 3), |world| {
        let [_, away, adopted] = world.come_to_rest::<3>()?;
        world.isolate(&[away]);
        world.restart(&[adopted], Stop::PowerLoss, &[])?;
        adopt(world, adopted)?;
        world.disks[adopted].suffer_at_next_boot(DiskFault::RuntimeLost);
        world.run_for(2 * A_WHILE)?;
        let is_confirmed = world.node(adopted).identity().doubt.is_confirmed();
        require!(!is_confirmed, Durability, "another copy may have run since the adoption");
        Ok(())
    });
}

#[test]
pub fn a_voter_whose_log_hangs_helps_to_confirm_nobody() {
    catches(
        Mutant::ConfirmByUnsavedWitness,
        Promise::Durability,
        &Plan::plain(Strict, 3),
        |world| {
            let [_, hung, rebooted] = world.come_to_rest::<3>()?;
            let until = world.now() + 2 * A_WHILE;
            world.machines[hung].io.hang(Io::Log, until);
            world.restart(&[rebooted], Stop::PowerLoss, &[])?;
            world.run_for(A_WHILE)?;
            let is_confirmed = world.node(rebooted).identity().doubt.is_confirmed();
            require!(
                !is_confirmed,
                Durability,
                "a majority with it may have no witness of its start"
            );
            world.await_service(rebooted)
        },
    );
}

/// Only a moved directory has the last writes, and the cluster waits. Returns a machine that lost them
/// and the moved one, unless this power cut has spared the writes.
fn wait_for_a_moved_directory(world: &mut World) -> Checked<Option<[usize; 2]>> {
    let [one, two, moved, behind @ ..] = world.come_to_rest::<5>()?;
    world.isolate(&behind);
    world.write(one, 5)?;
    let last = world.last(moved);
    world.switch_off(&[one, two])?;
    world.restart(&[moved], Stop::Clean, &[])?;
    world.inject(Fault::Backup { machine: moved })?;
    world.restart(&[moved], Stop::Clean, &[FILE_BACKUP])?;
    world.restart(&[one, two], Stop::PowerLoss, &[])?;
    world.isolate_only(&[]);
    if world.last(one).max(world.last(two)) >= last {
        return Ok(None);
    }
    world.run_for(2 * A_WHILE)?;
    require!(world.leader().is_none(), Durability, "a leader lacks writes that still exist");
    assert_eq!(world.node(one).waiting(), Some(Waiting::LongerCopy(name_of(moved))));
    Ok(Some([one, moved]))
}

#[test]
pub fn a_relaxed_cluster_gives_up_no_write_that_a_moved_directory_holds() {
    catches(Mutant::LongerCopyIsGone, Promise::Durability, &lazy(5), |world| {
        let Some([one, moved]) = wait_for_a_moved_directory(world)? else { return Ok(()) };
        adopt(world, moved)?;
        world.await_service(one)?;
        let has_lost_none = world.node(one).identity().losses == Losses::default();
        require!(has_lost_none, Durability, "a write was given up");
        Ok(())
    });
}

#[test]
fn a_relaxed_cluster_goes_on_and_reports_the_loss_once_the_longer_copy_is_emptied() {
    heals(&lazy(5), |world| {
        let Some([one, moved]) = wait_for_a_moved_directory(world)? else { return Ok(()) };
        world.restart(&[moved], Stop::Kill, &[DiskFault::Emptied])?;
        world.await_service(one)?;
        let has_lost_none = world.node(one).identity().losses == Losses::default();
        require!(!has_lost_none, Voids, "no loss is reported");
        Ok(())
    });
}

#[test]
pub fn a_relaxed_cluster_gives_up_no_write_whose_holder_has_lost_only_its_log() {
    catches(Mutant::LongerStateIsGone, Promise::Durability, &lazy(5), |world| {
        let [one, two, holder, behind @ ..] = world.come_to_rest::<5>()?;
        world.isolate(&behind);
        world.write(one, 5)?;
        world.run_for(4 * TICK)?;
        let last = world.last(holder);
        world.switch_off(&[one, two])?;
        world.restart(&[holder], Stop::Clean, &[DiskFault::MetaLost])?;
        world.restart(&[one, two], Stop::PowerLoss, &[])?;
        world.isolate_only(&[]);
        if world.last(one).max(world.last(two)) >= last {
            return Ok(());
        }
        world.run_for(2 * A_WHILE)?;
        require!(world.leader().is_none(), Durability, "a leader lacks writes that still exist");
        for machine in [one, holder] {
            assert_eq!(world.node(machine).waiting(), Some(Waiting::LongerState(name_of(holder))));
        }
        Ok(())
    });
}
