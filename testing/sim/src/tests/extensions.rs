//! Logs that must grow before any leader can be elected.

use tidemark_log::Mode::Strict;
use tidemark_mutant::Mutant;
use tidemark_replica::MessageKind;

use super::doubt::catches;
use super::old_disks::kind;
use super::scenario::{A_WHILE, LONG, heals, is_append};
use crate::agenda::TICK;
use crate::clients::RequestKind;
use crate::faults::{Fault, Stop};
use crate::machine::Io;
use crate::plan::Plan;
use crate::violation::{Checked, Promise};
use crate::world::World;

/// Starts that machine after a power cut. Its disk then hangs for good.
fn boot_and_hang(world: &mut World, machine: usize) -> Checked {
    world.isolate_only(&[]);
    world.restart(&[machine], Stop::PowerLoss, &[])?;
    world.run_for(10 * TICK)?;
    for io in [Io::Log, Io::LogRead] {
        world.machines[machine].io.hang(io, LONG);
    }
    Ok(())
}

/// Cuts the leader off, and gives it an entry that no other log has.
fn propose_alone(world: &mut World, leader: usize) -> Checked {
    world.isolate(&[leader]);
    world.request(leader, RequestKind::Put);
    world.run_for(3 * TICK)
}

#[test]
pub fn rebooted_voters_serve_although_the_disk_with_the_longest_log_hangs() {
    catches(Mutant::NeverExtend, Promise::Liveness, &Plan::plain(Strict, 5), |world| {
        let all @ [longest, rest @ ..] = world.come_to_rest::<5>()?;
        propose_alone(world, longest)?;
        world.switch_off(&all)?;
        boot_and_hang(world, longest)?;
        world.restart(&rest, Stop::PowerLoss, &[])?;
        world.await_service(rest[0])
    });
}

#[test]
fn two_rolled_back_disks_get_the_writes_of_a_holder_whose_log_takes_no_write() {
    heals(&Plan::plain(Strict, 5), |world| {
        let all @ [holder, first, second, behind @ ..] = world.come_to_rest::<5>()?;
        world.isolate(&behind);
        world.back_up(&[first, second])?;
        world.write(holder, 3)?;
        world.switch_off(&all)?;
        world.isolate_only(&[]);
        world.restart(&[holder, behind[0], behind[1]], Stop::PowerLoss, &[])?;
        world.machines[holder].io.hang(Io::Log, LONG);
        world.roll_back_unspared(&[first, second])?;
        let last = world.last(holder);
        let is_exposed =
            |it: &World, machine| it.replica(machine).is_some_and(|it| !it.identity().has_joined);
        world.until("the writes are passed on, or too few disks are left", |it| {
            it.history.last_committed() > last || is_exposed(it, first) || is_exposed(it, second)
        })
    });
}

#[test]
pub fn a_log_that_ends_in_a_replaced_entry_is_not_extended() {
    catches(Mutant::ExtendAnyLog, Promise::OneHistory, &Plan::plain(Strict, 5), |world| {
        let all @ [deposed, others @ ..] = world.come_to_rest::<5>()?;
        propose_alone(world, deposed)?;
        world.run_for(A_WHILE)?;
        let longest =
            others.into_iter().find(|it| world.node(*it).is_leader()).expect("four are enough");
        propose_alone(world, longest)?;
        world.switch_off(&all)?;
        boot_and_hang(world, longest)?;
        let rest: Vec<usize> = all.into_iter().filter(|it| *it != longest).collect();
        world.restart(&rest, Stop::PowerLoss, &[])?;
        world.await_service(deposed)
    });
}

#[test]
pub fn a_sole_voter_that_is_rolled_back_takes_its_last_write_from_its_learner() {
    catches(Mutant::IgnoreLongerLearner, Promise::Durability, &Plan::plain(Strict, 1), |world| {
        let learner = world.add_learner()?;
        world.run_for(A_WHILE)?;
        world.back_up(&[0])?;
        // Without a status, the learner cannot expose the voter.
        world.network.drop_if(|from, _, it| from == 0 && !is_append(it));
        world.write(0, 1)?;
        world.run_for(3 * TICK)?;
        world.switch_off(&[0, learner])?;
        world.network.remove_filter();
        world.roll_back_unspared(&[0])?;
        world.restart(&[learner], Stop::PowerLoss, &[])?;
        world.await_service(0)
    });
}

/// The second leader's first entry reaches only the third, which does not know that it votes.
#[test]
fn two_voters_elect_a_leader_although_two_leaders_have_promoted_their_third() {
    catches(Mutant::NeverExtend, Promise::Liveness, &Plan::plain(Strict, 2), |world| {
        let pair @ [leader, other] = world.come_to_rest()?;
        let third = world.add_learner()?;
        world.network.drop_if(|_, _, it| kind(it) == Some(MessageKind::AppendResponse));
        world.inject(Fault::Promote { machine: third })?;
        world.run_for(5 * TICK)?;
        let term = world.node(leader).term();
        world.network.drop_if(move |_, to, it| to != third && is_append(it));
        world.restart(&[leader], Stop::Kill, &[])?;
        let leads = move |it: &World, at| it.node(at).is_leader() && it.node(at).term() > term;
        world.until("a second leads", |it| leads(it, leader) || leads(it, other))?;
        world.hang_syncs(&pair, 10 * TICK)?;
        world.run_for(5 * TICK)?;
        assert!(world.last(third).term > term);
        world.restart(&pair, Stop::PowerLoss, &[])?;
        world.network.remove_filter();
        world.await_service(leader)
    });
}
