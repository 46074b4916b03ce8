//! Reads at past revisions, and the previous values in watch events.

use std::ops::Range;
use std::sync::Arc;

use tidemark_core::{Answer, Failure, Operation};
use tidemark_etcd::pb::RangeRequest;
use tidemark_kv::{Refusal, Request, revision};
use tidemark_log::Index;
use tidemark_log::Mode::Strict;
use tidemark_mutant::Mutant;

use super::scenario::heals;
use super::seeds::threads;
use crate::agenda::TICK;
use crate::plan::{FIRST_PAST_READING_SEED, Plan};
use crate::soak::Soak;
use crate::violation::{Checked, require};
use crate::world::World;

/// Seeds that read the past, and the mutants that only they can catch.
pub const SEEDS: Range<u64> = FIRST_PAST_READING_SEED..FIRST_PAST_READING_SEED + 1000;
pub const MUTANTS: [Mutant; 4] = [
    Mutant::ReadBelowFloor,
    Mutant::ShowRowBeforeItsPut,
    Mutant::ReadBelowCompaction,
    Mutant::OmitPreviousRow,
];

#[test]
fn random_runs_that_read_the_past_keep_every_promise() {
    let soak = Soak::run(SEEDS, None, threads(), 1, |_| {});
    assert!(soak.failures.is_empty(), "replay with `tidemark-sim --seed`: {:#?}", soak.failures);
}

fn read_at(world: &mut World, machine: usize, index: Index) -> Checked<Answer> {
    let (key, range_end, revision) = ("a".into(), "{".into(), revision(index));
    let range = RangeRequest { key, range_end, revision, serializable: true, ..Default::default() };
    let call = world.call(machine, Operation::Kv(Arc::new(Request::Range(range))));
    world.answer_to(call)
}

fn give_up_history(world: &mut World, machine: usize) {
    let last = world.history.last_committed().index;
    let process = world.machines[machine].process.as_mut().expect("it runs");
    process.applier.state.memory.raise_floor(last);
    world.calls.note_history_given_up(last);
}

#[test]
fn every_node_serves_a_revision_for_as_long_as_one_follower_has_it() {
    heals(&Plan::plain(Strict, 5), |world| {
        let all @ [leader, .., keeper] = world.come_to_rest::<5>()?;
        world.write(leader, 10)?;
        let old = world.history.last_committed().index;
        world.write(leader, 10)?;
        world.run_for(10 * TICK)?;
        all[..4].iter().for_each(|machine| give_up_history(world, *machine));
        for machine in all {
            let answer = read_at(world, machine, old)?;
            require!(answer.is_ok(), Liveness, "n{machine} answers {answer:?}");
        }
        give_up_history(world, keeper);
        for machine in all {
            let answer = read_at(world, machine, old)?;
            let is_refused = matches!(answer, Err(Failure::Refused(Refusal::BelowFloor)));
            require!(is_refused, Liveness, "n{machine} answers {answer:?}");
        }
        Ok(())
    });
}

/// The Go client's STM takes a revision from one node, and reads serializably at it from the next.
#[test]
fn a_revision_that_another_node_has_shown_is_no_future_one() {
    heals(&Plan::plain(Strict, 3), |world| {
        let [leader, behind, _] = world.come_to_rest()?;
        world.isolate(&[behind]);
        world.write(leader, 3)?;
        world.network.end_partitions();
        let answer = read_at(world, behind, world.history.last_committed().index)?;
        require!(answer.is_ok(), Liveness, "it answers {answer:?}");
        Ok(())
    });
}
