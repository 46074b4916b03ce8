//! `Compact` is the first request that writes another table than the keys, and the first that a background task makes.

use std::sync::Arc;

use tidemark_core::Operation;
use tidemark_etcd::pb::CompactionRequest;
use tidemark_kv::{Command, Request};
use tidemark_log::Mode::Strict;

use super::scenario::{A_WHILE, heals};
use super::seeds::threads;
use crate::agenda::TICK;
use crate::checks::calls::compacted;
use crate::faults::{Fault, Stop};
use crate::plan::{Compactor, FIRST_COMPACTING_SEED, Plan, RETENTION_TICKS};
use crate::soak::Soak;
use crate::violation::require;
use crate::world::World;

fn revision(world: &World) -> i64 {
    world.history.last_committed().index.0.cast_signed()
}

fn compacted_revision(world: &World) -> Option<i64> {
    compacted(&world.history.record(world.history.last_committed()).ok()?.state)
}

#[test]
fn random_runs_with_compactions_keep_every_promise() {
    let seeds = FIRST_COMPACTING_SEED..FIRST_COMPACTING_SEED + 1000;
    let soak = Soak::run(seeds, None, threads(), 1, |_| {});
    assert!(soak.failures.is_empty(), "replay with `tidemark-sim --seed`: {:#?}", soak.failures);
}

/// If the follower sent it again, it would be refused as compacted already.
#[test]
fn a_forwarded_compaction_whose_answer_is_lost_is_answered_from_its_receipt() {
    heals(&Plan::plain(Strict, 3), |world| {
        let [leader, follower, _] = world.come_to_rest()?;
        let revision = revision(world);
        world.network.drop_if(|_, _, message| message.is_answer());
        let compact = Command::Compact(CompactionRequest { revision, physical: false });
        let call = world.call(follower, Operation::Kv(Arc::new(Request::Command(compact))));
        world.until("it commits", |it| compacted_revision(it) == Some(revision))?;
        world.inject(Fault::Stop { machine: leader, how: Stop::Kill, down: A_WHILE })?;
        let answer = world.answer_to(call)?;
        world.network.remove_filter();
        require!(answer.is_ok(), Liveness, "it failed: {answer:?}");
        Ok(())
    });
}

#[test]
fn the_background_task_goes_on_under_a_new_leader_and_rests_in_an_idle_cluster() {
    heals(
        &Plan { compactor: Some(Compactor::BackgroundTask), ..Plan::plain(Strict, 3) },
        |world| {
            let [leader, ..] = world.come_to_rest::<3>()?;
            world.write(leader, 3)?;
            let written = Some(revision(world));
            world.inject(Fault::Stop { machine: leader, how: Stop::Kill, down: A_WHILE })?;
            world.run_for(RETENTION_TICKS * TICK * 3 / 4)?;
            require!(compacted_revision(world) < written, Watch, "recent history was given up");
            world.until("the writes are compacted", |it| compacted_revision(it) >= written)?;
            world.run_for(4 * RETENTION_TICKS * TICK)?;
            let at_rest = revision(world);
            world.run_for(4 * RETENTION_TICKS * TICK)?;
            require!(revision(world) == at_rest, Liveness, "it compacts its own compactions");
            Ok(())
        },
    );
}
