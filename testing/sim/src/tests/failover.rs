//! How long a cluster is without a leader when the last one falls silent.

use tidemark_core::{Failure, Operation};
use tidemark_log::{Index, Mode};

use crate::agenda::{TICK, Time};
use crate::clients::RequestKind;
use crate::faults::Fault;
use crate::latency::Latency;
use crate::plan::Plan;
use crate::violation::Checked;
use crate::world::World;

/// 600 ms at the server's default tick.
const PAUSE_MAX: Time = 24 * TICK;

/// A cluster with a healthy network, all caught up, with no clients but the test's.
fn idle_cluster(initial_members: usize, seed: u64) -> Checked<World> {
    let mut world = World::new(Plan { seed, ..Plan::plain(Mode::Strict, initial_members) });
    world.clients.stop();
    world.until("the cluster is created", |it| it.cluster().has_caught_up(Index(2)))?;
    world.run_for(20 * TICK)?;
    Ok(world)
}

/// From the moment that the leader falls silent until its successor has committed a write.
fn pause(initial_members: usize, seed: u64) -> Checked<Time> {
    let mut world = idle_cluster(initial_members, seed)?;
    let old = world.leader().expect("it has been created");
    world.write(old, 1)?;
    world.network.drop_if(move |from, to, _| from == old || to == old);
    let silent_since = world.now();
    let successor = |it: &World| it.leader().filter(|leader| *leader != old);
    world.until("another leads", |it| successor(it).is_some())?;
    world.write(successor(&world).expect("awaited"), 1)?;
    Ok(world.now() - silent_since)
}

/// More than one of these in a hundred begins with a campaign that fails.
#[test]
fn writes_resume_within_two_election_timeouts_of_a_silent_loss() {
    for initial_members in [3, 5] {
        for seed in 0..500 {
            let pause = pause(initial_members, seed).unwrap();
            assert!(
                pause < PAUSE_MAX,
                "{initial_members} nodes, seed {seed}: {} ticks",
                pause / TICK
            );
        }
    }
}

/// A follower has room for only so many open writes. Under load, those that it passed to the silent
/// leader take it all, so nothing reaches the successor until they have been answered.
#[test]
fn writes_passed_to_a_silent_leader_succeed_as_soon_as_it_has_a_successor() -> Checked {
    for seed in 0..100 {
        let mut world = idle_cluster(5, seed)?;
        let [old, followers @ ..] = world.leader_first::<5>();
        world.network.drop_if(move |from, to, _| from == old || to == old);
        let mut calls =
            Vec::from(followers.map(|follower| world.request(follower, RequestKind::Put)));
        world.run_for(8 * TICK)?;
        calls.extend(followers.map(|follower| world.request(follower, RequestKind::Put)));
        world.until("another leads", |it| it.leader().is_some_and(|leader| leader != old))?;
        world.run_for(2 * TICK)?;
        for call in calls {
            let answer = &world.calls[call].answer;
            assert!(matches!(answer, Some(Ok(_))), "seed {seed}: {answer:?}");
        }
    }
    Ok(())
}

#[test]
fn a_write_passed_to_a_leader_that_hands_over_waits_for_its_word() -> Checked {
    for seed in 0..100 {
        let mut world = idle_cluster(5, seed)?;
        let [old, successor, follower, ..] = world.leader_first::<5>();
        let quick = world.latency.read;
        world.latency.read = Latency { usual_max: 6 * TICK, ..quick };
        let call = world.request(follower, RequestKind::Put);
        world.run_for(TICK / 2)?;
        world.latency.read = quick;
        world.call(old, Operation::MoveLeader(world.node(successor).identity().disk));
        world.until("it hands over", |it| it.leader() == Some(successor))?;
        let answer = world.answer_to(call)?;
        assert!(!matches!(answer, Err(Failure::OutcomeUnknown(_))), "seed {seed}: {answer:?}");
    }
    Ok(())
}

#[test]
fn a_write_passed_to_a_silent_leader_that_has_no_successor_yet_waits_for_its_word() -> Checked {
    for seed in 0..100 {
        let mut world = idle_cluster(5, seed)?;
        let [leader, follower, ..] = world.leader_first::<5>();
        world.network.drop_if(move |from, to, _| from != leader && to != leader);
        world.inject(Fault::Pause { machine: leader, lasts: 20 * TICK })?;
        let call = world.request(follower, RequestKind::Put);
        let answer = world.answer_to(call)?;
        assert!(!matches!(answer, Err(Failure::OutcomeUnknown(_))), "seed {seed}: {answer:?}");
    }
    Ok(())
}
