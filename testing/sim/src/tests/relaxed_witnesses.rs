//! A relaxed majority is rolled back, and trims its logs. The last holder of the lost writes then returns.

use tidemark_core::PeerMessage;
use tidemark_log::Index;
use tidemark_log::Mode::Relaxed;
use tidemark_mutant::Mutant;
use tidemark_replica::{MessageKind, Rejoin};

use super::scenario::{A_WHILE, CAUGHT, LONG, is_append};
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

fn is_vote(message: &PeerMessage) -> bool {
    matches!(message, PeerMessage::Replica(it) if it.kind() == MessageKind::Vote)
}

#[derive(Clone, Copy, PartialEq)]
enum Twist {
    None,
    /// After the rollback, the first elections fail.
    SkippedTerms,
    /// The power fails a few ticks after the first writes of the term.
    EarlyCrash,
}

/// Returns whether the witness sets its data aside.
fn keeps_its_data(twist: Twist, mutant: Option<Mutant>) -> Checked<bool> {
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
    if twist == Twist::EarlyCrash {
        // Its entries arrive after the election's saves, any of which would have recorded their commit too.
        world.network.drop_if(move |from, to, it| {
            (from == witness && is_vote(it)) || (to == witness && is_append(it))
        });
        world
            .until("a later term commits", |it| it.history.last_committed().term > snapshot.term)?;
        world.run_for(A_WHILE / 10)?;
        world.network.remove_filter();
        world.until("it commits", |it| it.node(witness).committed().term > snapshot.term)?;
        world.write(witness, 3)?;
        world.run_for(A_WHILE / 5)?;
    } else {
        world.run_for(A_WHILE)?;
        world.write(witness, 3)?;
        world.run_for(2 * A_WHILE)?;
    }
    world.switch_off(&all)?;
    world.run_for(A_WHILE)?;

    world.roll_back_unspared(&old)?;
    world.history.forget_after(snapshot);
    world.calls.forget_revisions();
    world.votes = VoteChecker::default();
    world.machines[witness].was_restored = true;
    world.network.drop_if(move |_, _, it| twist == Twist::SkippedTerms && is_vote(it));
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

/// Each rule must do by itself, although the leader has also forgotten its last meeting with the witness.
fn keeps_its_data_unless(mutant: Mutant, twist: Twist) {
    assert!(keeps_its_data(twist, None).unwrap());
    tidemark_mutant::beside(Mutant::KeepNoMeetings, || {
        assert!(keeps_its_data(twist, None).unwrap());
        if tidemark_mutant::ENABLED {
            assert!(!keeps_its_data(twist, Some(mutant)).unwrap());
            CAUGHT.with_borrow_mut(|caught| caught.push(mutant));
        }
    });
}

#[test]
pub fn a_relaxed_witness_keeps_its_data_although_the_others_have_trimmed_their_logs() {
    keeps_its_data_unless(Mutant::NoOpeningsIfRelaxed, Twist::None);
}

#[test]
pub fn a_relaxed_witness_keeps_its_data_although_it_crashed_soon_after_the_election() {
    keeps_its_data_unless(Mutant::SaveCommitTermLate, Twist::EarlyCrash);
}

#[test]
fn a_relaxed_witness_keeps_its_data_by_the_forgotten_meeting_alone() {
    let mutant = tidemark_mutant::ENABLED.then_some(Mutant::NoOpeningsIfRelaxed);
    assert!(keeps_its_data(Twist::None, mutant).unwrap());
}

/// Only the log has the lost writes when the power fails.
#[test]
pub fn a_relaxed_witness_keeps_its_data_although_no_term_was_repeated() {
    keeps_its_data_unless(Mutant::ForgetCommitBeforeGap, Twist::SkippedTerms);
    keeps_its_data_unless(Mutant::IgnoreLandmarks, Twist::SkippedTerms);
}
