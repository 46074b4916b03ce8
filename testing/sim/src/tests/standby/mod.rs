//! Four real standbys and their feeds, beside a model of a cluster, under partitions, crashes and power cuts.
//!
//! Every read is checked against the cluster's history, every write must be made at most once, and no standby may hold an entry
//! that the cluster has lost. Once the faults end, all must catch up, and share one feed from a follower.

mod cluster;
pub(super) mod host;
mod world;

use tidemark_log::Mode;
use tidemark_mutant::{Mutant, activate};

use self::world::{Checked, MEMBERS, NODES, STANDBYS, STEP_MILLIS, World};

/// A mutant must fail one of the runs that pass without it.
const SEEDS: u64 = 60;
const FAULTY_MILLIS: u64 = 30_000;
/// A source that has failed a standby is avoided for 30 s.
const HEALING_MILLIS: u64 = 90_000;

/// Runs with a write at the members in about one step of `steps_per_write`.
fn run_for(
    world: &mut World,
    (millis, steps_per_write): (u64, u32),
    mut each_step: impl FnMut(&mut World),
) -> Checked {
    for _ in 0..millis / STEP_MILLIS {
        if world.rng.u32(..steps_per_write) == 0 {
            world.write_at_a_member()?;
        }
        if world.rng.u32(..steps_per_write) < 3 {
            world.call_a_standby();
        }
        if world.rng.u8(..20) == 0 {
            world.cluster.tidemark = world.cluster.last();
        }
        each_step(world);
        world.step()?;
    }
    Ok(())
}

fn hang_up_members(world: &mut World) {
    for number in 0..MEMBERS {
        let (member, last) = (&mut world.members[number], world.cluster.last());
        (member.base, member.committed) = (member.base.min(last), last);
        world.hang_up(STANDBYS + number);
    }
}

fn inject_fault(world: &mut World) {
    let (standby, member) = (world.rng.usize(..STANDBYS), world.rng.usize(..MEMBERS));
    let (node, until) = (world.rng.usize(..NODES), world.now + world.rng.u64(100..4000));
    match world.rng.u32(..1500) {
        0 => {
            world.hosts[standby].crash(world.rng.bool());
            world.hang_up(standby);
        }
        1..20 if world.hosts[standby].core.is_none() => {
            world.hosts[standby].start(standby, world.rng.u64(..));
        }
        20 => {
            world.members[member].is_down = true;
            world.hang_up(STANDBYS + member);
        }
        21..26 => world.members[member].is_down = false,
        26..29 => world.cut_until[node][standby] = until,
        29 => world.cut_until[standby][node] = until,
        30 => (0..NODES).for_each(|other| world.cut_until[other][standby] = until),
        31 => world.hang_up(node),
        32..40 => {
            let kept = world.members[member].committed.min(world.cluster.tidemark);
            world.members[member].base = world.members[member].base.max(kept.saturating_sub(20));
        }
        40..46 if world.cluster.mode == Mode::Relaxed => {
            world.cluster.lose_unsynced();
            hang_up_members(world);
        }
        _ => {}
    }
}

fn heal(world: &mut World) -> Checked {
    world.members.iter_mut().for_each(|it| it.is_down = false);
    for (number, host) in world.hosts.iter_mut().enumerate().filter(|it| it.1.core.is_none()) {
        host.start(number, 0);
    }
    run_for(world, (HEALING_MILLIS, 200), |_| {})?;
    let last = world.cluster.last_at(world.now - 1000).0;
    for status in world.hosts.iter().map(|it| it.core.as_ref().unwrap().status()) {
        if !status.ready || status.applied_index < last {
            return Err(format!("a standby has not reached {last}: {status:?}"));
        }
    }
    let fed = world.links.values().filter(|it| it.is_followed && it.source >= STANDBYS);
    match fed.map(|it| it.source - STANDBYS).collect::<Vec<_>>()[..] {
        [1] => Ok(()),
        ref members => Err(format!("the members {members:?} feed standbys")),
    }
}

/// The standby that feeds the others gets a disk that cannot keep up. They must leave it.
fn slow_the_feeder(world: &mut World) -> Checked {
    let feeder = world.links.values().find(|it| it.is_followed && it.source >= STANDBYS);
    let feeder = feeder.expect("they have healed").standby;
    world.hosts[feeder].has_slow_disk = true;
    run_for(world, (20_000, 2), |_| {})?;
    for (number, host) in world.hosts.iter().enumerate() {
        let status = host.core.as_ref().unwrap().status();
        if status.ready == (number == feeder) {
            return Err(format!("standby {feeder} has a slow disk: {status:?}"));
        }
    }
    world.hosts[feeder].has_slow_disk = false;
    Ok(())
}

fn assert_all_halt(world: &mut World, words: &str) -> Checked {
    run_for(world, (20_000, 3), |_| {})?;
    for host in &world.hosts {
        let status = host.core.as_ref().unwrap().status();
        let has_halted = status.halted && status.waiting.iter().any(|it| it.contains(words));
        if !has_halted {
            return Err(format!("a standby has not halted: {status:?}"));
        }
    }
    Ok(())
}

fn run(seed: u64, mutant: Option<Mutant>) -> Result<World, String> {
    let _active = activate(mutant);
    let mode = [Mode::Strict, Mode::Relaxed][seed as usize % 2];
    let mut world = World::new(seed, mode);
    if seed.is_multiple_of(3) {
        world.cluster.turn_users_on(world.now);
        world.cluster.tidemark = world.cluster.last();
    }
    run_for(&mut world, (FAULTY_MILLIS, 4), inject_fault)?;
    heal(&mut world)?;
    if seed.is_multiple_of(5) {
        slow_the_feeder(&mut world)?;
        heal(&mut world)?;
    }
    if seed % 4 < 2 {
        // The cluster is quiet just as it reaches the standbys' revision again.
        let last = world.cluster.last();
        world.cluster.roll_back(last - 5);
        (0..5).try_for_each(|_| world.write_at_a_member())?;
        hang_up_members(&mut world);
        world.read_indexes = Default::default();
        run_for(&mut world, (3000, u32::MAX), |world| {
            if world.rng.u8(..100) == 0 {
                world.call_a_standby();
            }
        })?;
        assert_all_halt(&mut world, "another history")?;
    } else {
        world.members.iter_mut().for_each(|it| it.is_rehearsal = true);
        hang_up_members(&mut world);
        assert_all_halt(&mut world, "another cluster")?;
    }
    Ok(world)
}

pub fn random_runs_notice(mutant: Mutant) -> bool {
    (0..SEEDS).any(|seed| run(seed, Some(mutant)).is_err())
}

#[test]
fn standbys_give_no_wrong_answer_and_come_to_share_one_feed() {
    let seeds = std::env::var("STANDBY_SEEDS").map_or(SEEDS, |it| it.parse().unwrap());
    let (mut reached, mut failures) = (std::collections::BTreeSet::new(), Vec::new());
    for seed in 0..seeds {
        match run(seed, None) {
            Ok(world) => reached.extend(world.reached.into_keys()),
            Err(why) => failures.push(format!("seed {seed}: {why}")),
        }
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    assert_eq!(reached.len(), 7, "the runs reach only {reached:?}");
}
