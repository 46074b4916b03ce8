//! How long a cluster is without a leader when the last one falls silent.

use tidemark_log::{Index, Tier};

use crate::sim::agenda::{TICK, Time};
use crate::sim::plan::Plan;
use crate::sim::violation::Checked;
use crate::sim::world::World;

/// 600 ms at the server's default tick.
const PAUSE_MAX: Time = 24 * TICK;

/// From the moment that the leader falls silent until its successor has committed a write.
fn pause(plan: Plan) -> Checked<Time> {
    let mut world = World::new(plan);
    world.loaded = false;
    world.until("the cluster is founded", |it| it.has_caught_up(Index(2)))?;
    world.run_for(20 * TICK)?;
    let old = world.leader().expect("it has been founded");
    world.write(old, 1)?;
    world.censor(move |from, to, _| from == old || to == old);
    let silent_since = world.now();
    let successor = |it: &World| it.leader().filter(|leader| *leader != old);
    world.until("another leads", |it| successor(it).is_some())?;
    world.write(successor(&world).expect("awaited"), 1)?;
    Ok(world.now() - silent_since)
}

/// More than one of these in a hundred begins with a campaign that fails.
#[test]
fn writes_resume_within_two_election_timeouts_of_a_silent_loss() {
    for founders in [3, 5] {
        for seed in 0..500 {
            let pause = pause(Plan { seed, ..Plan::plain(Tier::Strict, founders) }).unwrap();
            assert!(pause < PAUSE_MAX, "{founders} nodes, seed {seed}: {} ticks", pause / TICK);
        }
    }
}
