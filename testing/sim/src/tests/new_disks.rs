//! A node on a new disk passes its clients' calls to the leader while it catches up.

use tidemark_core::{Failure, PeerMessage};
use tidemark_log::Mode::{Relaxed, Strict};
use tidemark_mutant::Mutant;

use super::scenario::{Scenario, breaks, heals, is_append};
use super::seeds::threads;
use crate::agenda::TICK;
use crate::clients::RequestKind::{self, Claim, Look, LookLocally, Put, Read, ReadLocally};
use crate::coverage::CoverageMark;
use crate::disks::DiskFault;
use crate::faults::{Fault, Stop};
use crate::plan::{FIRST_HEAVY_LOG_SEED, Plan};
use crate::soak::Soak;
use crate::violation::{Checked, Promise, require};
use crate::world::World;

/// Gives a follower an empty disk, which is admitted but gets no entry. Returns the leader and that node.
fn replace_a_disk(world: &mut World) -> Checked<[usize; 2]> {
    let [leader, new, ..] = world.leader_first::<5>();
    world.write(new, 3)?;
    world.network.drop_if(move |_, to, message| to == new && is_append(message));
    world.restart(&[new], Stop::Kill, &[DiskFault::Emptied])?;
    assert!(world.node(new).should_deter_clients());
    world.until("it is admitted", |it| it.node(new).leader().is_some())?;
    assert!(!world.node(new).should_deter_clients());
    Ok([leader, new])
}

fn succeeds(world: &mut World, machine: usize, kind: RequestKind) -> Checked {
    let call = world.request(machine, kind);
    let answer = world.answer_to(call)?;
    require!(answer.is_ok(), Liveness, "a {kind:?} failed: {answer:?}");
    Ok(())
}

#[test]
pub fn a_new_disk_passes_every_call_to_the_leader() {
    let scenario: Scenario = |world| {
        let [_, new] = replace_a_disk(world)?;
        for kind in [LookLocally, ReadLocally, Put, Claim, Read, Look] {
            succeeds(world, new, kind)?;
        }
        assert!(!world.node(new).may_answer());
        // Its first read of its own state must not go back behind those answers.
        world.network.remove_filter();
        while !world.node(new).may_answer() {
            succeeds(world, new, Put)?;
        }
        succeeds(world, new, ReadLocally)
    };
    for plan in [Plan::plain(Strict, 5), Plan::plain(Relaxed, 5)] {
        heals(&plan, scenario);
        breaks(Promise::OldDisk, Mutant::ReadNewDisksState, &plan, scenario);
    }
}

#[test]
pub fn a_new_disk_never_sends_a_write_again() {
    let scenario: Scenario = |world| {
        let [leader, new] = replace_a_disk(world)?;
        world.network.drop_if(move |_, to, message| {
            to == new && (is_append(message) || message.is_answer())
        });
        let call = world.request(new, Put);
        world.run_for(5 * TICK)?;
        world.network.remove_filter();
        world.break_connection(new, leader);
        let answer = world.answer_to(call)?;
        let is_unknown = matches!(answer, Err(Failure::OutcomeUnknown(_)));
        require!(is_unknown, Liveness, "the write was answered: {answer:?}");
        Ok(())
    };
    let plan = Plan::plain(Strict, 5);
    heals(&plan, scenario);
    breaks(Promise::Linearizability, Mutant::ResendUntraceableWrite, &plan, scenario);
}

#[test]
fn a_new_disk_that_no_committed_membership_names_passes_nothing_on() {
    heals(&Plan::plain(Strict, 5), |world| {
        let [_, new, ..] = world.leader_first::<5>();
        world.network.drop_if(|_, _, message| {
            assert!(!matches!(message, PeerMessage::Forward { .. }));
            is_append(message)
        });
        world.restart(&[new], Stop::Kill, &[DiskFault::Emptied])?;
        let call = world.request(new, Put);
        world.run_for(50 * TICK)?;
        assert!(world.node(new).should_deter_clients() && world.calls[call].answer.is_none());
        world.network.remove_filter();
        Ok(())
    });
}

#[test]
fn a_leader_that_stops_leaves_no_write_of_a_new_disk_unknown() {
    heals(&Plan::plain(Strict, 5), |world| {
        let [leader, new] = replace_a_disk(world)?;
        let mut calls = vec![world.request(new, Put)];
        world.inject(Fault::Terminate { machine: leader })?;
        for _ in 0..10 {
            calls.push(world.request(new, Put));
            world.run_for(TICK / 2)?;
        }
        for call in calls {
            let answer = world.answer_to(call)?;
            require!(answer.is_ok(), Liveness, "call {call} failed: {answer:?}");
        }
        Ok(())
    });
}

fn return_after_writes(world: &mut World, faults: &[DiskFault]) -> Checked {
    let [leader, away, _] = world.leader_first();
    world.write(leader, 1)?;
    world.catch_up()?;
    world.isolate(&[away]);
    world.write(leader, 100)?;
    world.restart(&[away], Stop::Kill, faults)?;
    world.isolate_only(&[]);
    world.catch_up()?;
    assert_eq!(world.base(leader).0, 0);
    let has_fetched = world.coverage.count(CoverageMark::Installed) > 0;
    assert_eq!(has_fetched, world.plan.log_outweighs_state && !faults.is_empty());
    Ok(())
}

#[test]
fn only_an_empty_disk_fetches_a_state_that_is_cheaper_than_the_log() {
    for (mode, log_outweighs_state) in [(Strict, true), (Relaxed, true), (Strict, false)] {
        let plain = Plan::plain(mode, 3);
        let plan = Plan { log_outweighs_state, recent_bytes_max: 0, snapshot_entries: 8, ..plain };
        heals(&plan, |world| return_after_writes(world, &[]));
        heals(&plan, |world| return_after_writes(world, &[DiskFault::Emptied]));
    }
}

#[test]
fn random_runs_that_prefer_checkpoints_keep_every_promise() {
    let seeds = FIRST_HEAVY_LOG_SEED..FIRST_HEAVY_LOG_SEED + 1000;
    let soak = Soak::run(seeds, None, threads(), 1, |_| {});
    assert!(soak.failures.is_empty(), "replay with `tidemark-sim --seed`: {:#?}", soak.failures);
}
