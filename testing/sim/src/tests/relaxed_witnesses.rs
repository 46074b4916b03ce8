//! A relaxed majority is rolled back, and trims its logs. The last holder of the lost writes then returns.

use tidemark_core::PeerMessage;
use tidemark_log::Index;
use tidemark_log::Mode::Relaxed;
use tidemark_mutant::Mutant;
use tidemark_replica::{MessageKind, Rejoin};

use super::scenario::{A_WHILE, CAUGHT, LONG};
use crate::checks::votes::VoteChecker;
use crate::faults::{Fault, Stop};
use crate::plan::Plan;
use crate::recovery::adopt;
use crate::violation::Checked;
use crate::world::World;

fn elect_again(world: &mut World, voters: &[usize]) -> Checked {
    let term = world.history.last_committed().term;
    world.restart(voters, Stop::Kill, &[])?;
    world.until("a later term commits", |it| it.history.last_committed().term > term)
}

/// Returns whether the witness sets its data aside. If the others `skip_terms`, their first elections fail.
fn keeps_its_data(skip_terms: bool, mutant: Option<Mutant>) -> Checked<bool> {
    let _activation = tidemark_mutant::activate(mutant);
    let plan = Plan { retain_bytes: 0, snapshot_entries: 8, ..Plan::plain(Relaxed, 3) };
    let world = &mut World::new(plan);
    world.clients.stop();
    world.until("the cluster is created", |it| it.cluster().has_caught_up(Index(2)))?;
    let all @ [old @ .., witness] = world.come_to_rest::<3>()?;
    for machine in all {
        world.inject(Fault::Stop { machine, how: Stop::Clean, down: LONG })?;
    }
    world.run_for(A_WHILE)?;
    world.back_up(&old)?;
    let snapshot = world.history.last_committed();
    all.iter().try_for_each(|&machine| world.boot(machine))?;
    world.run_for(A_WHILE)?;
    world.write(witness, 3)?;
    world.run_for(2 * A_WHILE)?;
    world.switch_off(&all)?;
    world.run_for(A_WHILE)?;

    world.roll_back_unspared(&old)?;
    world.history.forget_after(snapshot);
    world.calls.forget_revisions();
    world.votes = VoteChecker::default();
    world.machines[witness].was_restored = true;
    world.network.drop_if(move |_, _, it| {
        skip_terms && matches!(it, PeerMessage::Replica(it) if it.kind() == MessageKind::Vote)
    });
    old.iter().try_for_each(|&machine| adopt(world, machine))?;
    world.run_for(2 * A_WHILE)?;
    world.network.remove_filter();
    world.run_for(A_WHILE)?;
    world.write(old[0], 60)?;
    // After so many starts, the witness can no longer expose them.
    (0..34).try_for_each(|_| elect_again(world, &old))?;
    world.run_for(A_WHILE)?;
    world.write(old[0], 120)?;

    world.restart(&[witness], Stop::PowerLoss, &[])?;
    let end = world.history.last_committed().index;
    let sets_aside = |it: &World| it.node(witness).identity().rejoin == Some(Rejoin::Wipe);
    world.until("it has compared", |it| sets_aside(it) || it.node(witness).applied() >= end)?;
    Ok(sets_aside(world))
}

#[test]
pub fn a_relaxed_witness_keeps_its_data_although_the_others_have_trimmed_their_logs() {
    assert!(keeps_its_data(false, None).unwrap());
    if tidemark_mutant::ENABLED {
        let mutant = Mutant::NoOpeningsIfRelaxed;
        assert!(!keeps_its_data(false, Some(mutant)).unwrap());
        CAUGHT.with_borrow_mut(|caught| caught.push(mutant));
    }
}

/// A known issue. No term was opened twice, and a relaxed node does not record where its terms have ended.
#[test]
#[should_panic(expected = "it erases the only copy")]
fn a_relaxed_witness_keeps_its_data_although_no_term_was_repeated() {
    assert!(keeps_its_data(true, None).unwrap(), "it erases the only copy");
}
