//! Runs the members' archivers against a store that is slow, loses and repeats requests, and lists late.
//!
//! Members pause, restart, lose power and are cut off from the store. Backups come and go. Each run has one more kind of
//! [trouble](Trouble). After each change of a store, all that its newest manifest names must be there, and be of the true history.

mod scenarios;
mod store;
mod world;

use std::collections::BTreeMap;

use tidemark_core::archive::{Claim, Manifest};
use tidemark_log::Index;
use tidemark_mutant::{Mutant, activate};
use tidemark_replica::Lineage;

use self::store::{Object, Store};
use self::world::{Cluster, KEEP_MILLIS, Process, SHARED, STEP_MILLIS, WIDE_LINK, World};

const FAULTY_MILLIS: u64 = 150_000;
/// This is time for a basing to lapse, for a new base to grow old, and for a pruning and a sweep.
const HEALING_MILLIS: u64 = 3 * KEEP_MILLIS;
const RESTING_MILLIS: u64 = 120_000;
/// A relaxed cluster's tidemark trails by up to so many entries.
const UNSYNCED_MAX: usize = 12;
const SKEW_MILLIS: i64 = 100_000;
const YEAR_MILLIS: i64 = 365 * 24 * 3_600_000;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Trouble {
    /// A clone of the cluster, or another cluster, has the same URL.
    SharedUrl,
    /// A member's mount leaves an empty folder, or an older copy of the archive, and comes back.
    Mounts,
    /// Objects rot or vanish, and the cluster loses values.
    Losses,
    /// One machine's clock is wrong, and links are narrow.
    Clocks,
}

fn add_cluster(world: &mut World, cluster: Cluster, members: u64) {
    world.clusters.push(cluster);
    for member in 1..=members {
        let retained_entries = [100, 100, 1000, 100_000][world.rng.usize(..4)];
        world.add_process(world.clusters.len() - 1, member, retained_entries);
    }
}

fn new_cluster(id: u64) -> Cluster {
    Cluster { id, history: vec![0], tidemark: 0, leader: 1, lacks_value_since: None }
}

/// Each cluster commits an entry in every other step.
fn run_for(
    world: &mut World,
    millis: u64,
    mut each_step: impl FnMut(&mut World),
) -> Result<(), String> {
    for _ in 0..millis / STEP_MILLIS {
        for at in 0..world.clusters.len() {
            if world.rng.bool() {
                world.commit(at);
            }
            let it = &mut world.clusters[at];
            it.tidemark = it
                .tidemark
                .max((it.history.len() - 1).saturating_sub(world.rng.usize(..=UNSYNCED_MAX)));
        }
        each_step(world);
        world.step().map_err(|why| format!("at {} ms: {why}", world.now))?;
    }
    Ok(())
}

fn swap_mount(world: &mut World, victim: usize) {
    world.processes[victim].sound_since = world.now;
    world.processes[victim].mount = match world.rng.u8(..4) {
        _ if world.processes[victim].mount != SHARED => SHARED,
        0 => world.rng.usize(..world.stores.len()),
        kind => {
            let store = if kind == 1 { world.store().clone() } else { Store::default() };
            world.stores.push(store);
            world.stores.len() - 1
        }
    };
    let it = &mut world.processes[victim];
    it.is_misled |= it.mount != SHARED && world.stores[it.mount].newest().is_some();
}

fn make_trouble(world: &mut World, members: u64, trouble: Trouble) {
    let victim = world.rng.usize(..world.processes.len());
    match (trouble, world.rng.u8(..4)) {
        // The first archive that a member meets is the true one to it.
        (Trouble::Mounts, _) if world.store().newest().is_none_or(|it| it.bases.is_empty()) => {}
        (Trouble::Mounts, _) => swap_mount(world, victim),
        (Trouble::Losses, 0) => {
            let since = &mut world.clusters[0].lacks_value_since;
            *since = since.xor(Some(world.now));
            (0..2).for_each(|_| world.commit(0));
        }
        (Trouble::Losses, _) => world.stores[SHARED].harm(&mut world.rng, world.now),
        (Trouble::Clocks, 0) => {
            world.processes[victim].bandwidth = [300, WIDE_LINK][world.rng.usize(..2)];
        }
        // A sole member has no other clock beside its own.
        (Trouble::Clocks, _)
            if victim == members as usize - 1 && members > 1 || victim >= members as usize =>
        {
            let is_other_wrong = |(at, it): (usize, &Process)| at != victim && it.clock_ahead != 0;
            if !world.processes.iter().enumerate().any(is_other_wrong) {
                world.processes[victim].clock_ahead =
                    [YEAR_MILLIS, -YEAR_MILLIS, SKEW_MILLIS, -SKEW_MILLIS][world.rng.usize(..4)];
            }
        }
        (Trouble::Clocks | Trouble::SharedUrl, _) => {}
    }
}

fn strike(world: &mut World, members: u64, may_share: bool) {
    let (victim, until) =
        (world.rng.usize(..world.processes.len()), world.now + world.rng.u64(..40_000));
    let mut touched = victim..victim + 1;
    match world.rng.u8(..20) {
        0..4 => world.processes[victim].paused_until = until,
        4..7 => world.processes[victim].cut_off_until = until,
        7..9 => world.restart(victim),
        9 => {
            world.processes.iter_mut().for_each(|it| it.cut_off_until = until);
            touched = 0..world.processes.len();
        }
        10 | 11 => {
            (world.delay_millis, world.fault_percent) =
                [(50, 0), (50, 0), (50, 15), (1500, 3)][world.rng.usize(..4)];
        }
        12 | 13 => world.clusters[0].leader = world.rng.u64(1..=members),
        14 | 15 => {
            let cluster = &mut world.clusters[0];
            for lost in cluster.history.split_off(cluster.tidemark + 1) {
                world.entries.get_mut(&lost).unwrap().is_lost = true;
            }
            (0..members as usize).for_each(|it| world.restart(it));
        }
        16 | 17 => world.add_process(world.rng.clone().usize(..world.clusters.len()), 0, 100),
        18 if may_share && world.clusters.len() == 1 => {
            let mut clone = world.clusters[0].clone();
            clone.history.truncate(clone.tidemark + 1);
            add_cluster(world, clone, members);
        }
        19 if may_share && world.clusters.len() == 1 => add_cluster(world, new_cluster(2), 1),
        _ => {}
    }
    world.processes[touched].iter_mut().for_each(|it| it.sound_since = it.sound_since.max(until));
}

fn run(seed: u64, mutant: Option<Mutant>) -> Result<World, String> {
    let _activation = activate(mutant);
    let (mut world, members) = (World::new(seed), [1, 3, 5][seed as usize % 3]);
    add_cluster(&mut world, new_cluster(1), members);
    let trouble =
        [Trouble::SharedUrl, Trouble::Mounts, Trouble::Losses, Trouble::Clocks][seed as usize % 4];
    run_for(&mut world, FAULTY_MILLIS, |world| {
        if world.rng.u8(..120) == 0 {
            strike(world, members, trouble == Trouble::SharedUrl);
        }
        if world.rng.u8(..200) == 0 {
            make_trouble(world, members, trouble);
        }
        if (world.delay_millis, world.fault_percent) != (50, 0) {
            world
                .processes
                .iter_mut()
                .for_each(|it| it.sound_since = it.sound_since.max(world.now));
        }
    })?;
    (world.delay_millis, world.fault_percent) = (50, 0);
    for it in &mut world.processes {
        (it.paused_until, it.cut_off_until) = (0, 0);
        if it.mount != SHARED {
            it.sound_since = it.sound_since.max(world.now);
        }
        (it.mount, it.clock_ahead, it.bandwidth) = (SHARED, 0, WIDE_LINK);
        // A backup that has failed would have exited.
        it.has_ended |= it.member == 0;
    }
    // To such a member the true archive looks like a leftover, and its alarm asks for a restart.
    for at in 0..world.processes.len() {
        if world.processes[at].is_misled {
            world.restart(at);
        }
    }
    if world.clusters[0].lacks_value_since.take().is_some() {
        (0..2).for_each(|_| world.commit(0));
    }
    if seed / 4 % 2 == 1 && world.clusters.len() == 1 {
        check_comes_to_rest(&mut world)?;
    }
    // A base that is dated ahead grows old that much later.
    let late_millis = if trouble == Trouble::Clocks { SKEW_MILLIS as u64 } else { 0 };
    run_for(&mut world, HEALING_MILLIS + late_millis, |_| {})?;
    check_has_healed(&world).map(|()| world)
}

/// Without another write, the last one becomes restorable, and every alarm ends.
fn check_comes_to_rest(world: &mut World) -> Result<(), String> {
    let last = world.clusters[0].history.len() - 1;
    world.clusters[0].tidemark = last;
    (0..RESTING_MILLIS / STEP_MILLIS).try_for_each(|_| world.step())?;
    let manifest = world.store().newest().ok_or("there is no archive")?;
    let mut reports = world
        .processes
        .iter()
        .filter(|it| !it.has_ended)
        .map(|it| it.archiver.report(world.clocks(it)));
    match reports.find(|it| it.alarm.is_some() || it.lag_ms > 0) {
        None if world.store().restorable(manifest).contains_key(&(last as u64)) => Ok(()),
        report => Err(format!("the cluster rests at {last} with {report:?} and {manifest:?}")),
    }
}

/// One cluster has the archive, which is up to date and tidy. The members of any other raise the alarm.
fn check_has_healed(world: &World) -> Result<(), String> {
    let manifest = world.store().newest().ok_or("there is no archive")?;
    let anchor = manifest.anchor.ok_or("the archive has no entries")?;
    let truth = world.store().restorable(manifest);
    for it in world.processes.iter().filter(|it| !it.has_ended) {
        let (cluster, report) = (&world.clusters[it.cluster], it.archiver.report(world.clocks(it)));
        let is_owner = cluster.history.get(anchor.index.0 as usize) == Some(&anchor.hash);
        let restorable = truth.keys().next_back().map_or(0, |it| *it as usize);
        // With two histories, the writer may be ahead of the other.
        let may_be_quiet = world.clusters.len() > 1 && !is_owner && report.lag_ms < 10_000;
        if report.alarm.is_some() == is_owner && !may_be_quiet
            || is_owner && restorable + 60 < cluster.tidemark
            || is_owner && report.is_writer && report.gaps.len() != count_gaps(&truth, manifest)
        {
            return Err(format!(
                "member {} of cluster {} ends with {report:?} and {manifest:?}",
                it.member, it.cluster
            ));
        }
    }
    let is_stale = |object: &&Object| match object {
        Object::Run(span, _) | Object::Page(span, _) => {
            world.entries[&span.last.hash].committed_at < FAULTY_MILLIS
        }
        _ => false,
    };
    let stale = world.store().objects.values().filter(is_stale).count();
    if world.store().manifests.len() > 100 || stale > 0 {
        return Err(format!(
            "{} manifests and {stale} old runs are left",
            world.store().manifests.len()
        ));
    }
    Ok(())
}

/// One between the runs and a later base is about to close.
fn count_gaps<T>(restorable: &BTreeMap<u64, T>, manifest: &Manifest) -> usize {
    let revisions = restorable.keys().filter(|it| Some(Index(**it)) < manifest.next);
    revisions.clone().zip(revisions.skip(1)).filter(|(one, next)| **one + 1 < **next).count()
}

pub fn random_runs_notice(mutant: Mutant) -> bool {
    if let Some(is_noticed) = scenarios::notice(mutant) {
        return is_noticed;
    }
    (0..2000).any(|seed| run(seed, Some(mutant)).is_err())
}

#[test]
fn whatever_a_manifest_promises_can_be_restored_and_the_archive_heals() {
    let seeds = std::env::var("ARCHIVE_SEEDS").map_or(100, |it| it.parse().unwrap());
    let (mut reached, mut failures) = ([false; 3], Vec::new());
    // In 220, a clone takes the archive over after a gap, and one of its members had seen the original's entries there.
    for seed in (0..seeds).chain([220]) {
        match run(seed, None) {
            Ok(world) => {
                reached[0] |= world.gaps > 0;
                reached[1] |= world.clusters.len() > 1;
                reached[2] |= world.store().newest().is_some_and(|it| it.pruned_through.0 > 0);
            }
            Err(why) => failures.push(format!("seed {seed} {why}")),
        }
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    assert_eq!(reached, [true; 3], "the runs must have gaps, shared URLs and pruning");
}

/// Returns the longest time for which the archive has lacked an entry below the tidemark.
fn longest_lag(world: &mut World, millis: u64) -> u64 {
    let (mut longest, mut reached_at) = (0, vec![world.now; world.clusters[0].tidemark + 1]);
    let note = |world: &mut World| {
        reached_at.resize(world.clusters[0].tidemark + 1, world.now);
        let next = world.store().newest().and_then(|it: &Manifest| it.next).unwrap_or(Index(1));
        longest = longest.max(reached_at.get(next.0 as usize).map_or(0, |at| world.now - at));
    };
    run_for(world, millis, note).unwrap();
    longest
}

/// These are simulated times. A request takes up to 100 ms, and an upload up to 200 ms.
#[test]
fn the_archive_lacks_under_a_second_and_a_follower_takes_over_from_a_dead_writer_or_a_leader() {
    for seed in 0..10 {
        let mut world = World::new(seed);
        add_cluster(&mut world, new_cluster(1), 5);
        run_for(&mut world, 5000, |_| {}).unwrap();
        let writer = |world: &World| world.store().newest().unwrap().writer;
        assert!(longest_lag(&mut world, 70_000) < 1000, "seed {seed}");

        world.clusters[0].leader = writer(&world);
        assert!(longest_lag(&mut world, 10_000) < 1000, "seed {seed}");
        let dead = writer(&world);
        assert_ne!(dead, world.clusters[0].leader);

        world.processes[dead as usize - 1].has_ended = true;
        let lag = longest_lag(&mut world, 10_000);
        assert!(lag < 4000 && writer(&world) != dead && world.gaps == 0, "seed {seed}: {lag}");
    }
}

/// The old members rest after their last entry, or return once they have been replaced.
#[test]
fn a_promoted_cluster_takes_the_archive_over_and_the_old_members_see_its_claim() {
    for (seed, is_planned) in (0..20).map(|seed| (seed, seed % 2 == 0)) {
        let mut world = World::new(seed);
        world.fault_percent = [0, 15][seed as usize / 2 % 2];
        add_cluster(&mut world, new_cluster(1), 3);
        world.processes.iter_mut().for_each(|it| it.retained_entries = 100_000);
        run_for(&mut world, 20_000, |_| {}).unwrap();
        let old = &mut world.clusters[0];
        old.tidemark = old.history.len() - 1;
        let mut new = Cluster { id: 2, ..old.clone() };
        let last = new.tidemark;
        if !is_planned {
            new.history.truncate(last - 50);
            world.processes.iter_mut().for_each(|it| it.has_ended = true);
        }
        add_cluster(&mut world, new, 3);
        (0..if is_planned { 0 } else { 500 }).for_each(|_| world.commit(1));
        let first_index = world.clusters[1].history.len();
        let lineage =
            Lineage { root: 1, first_index: Index(first_index as u64), ..Lineage::default() };
        let claim =
            Claim { cluster_id: 2, lineage, predecessors: vec![1], voters: Vec::new(), is_planned };
        for it in &mut world.processes[3..] {
            it.archiver.set_claim(Some(claim.clone()));
            (it.retained_entries, it.log_first) =
                (100_000, if is_planned { 1 } else { first_index });
        }
        for step in 0..KEEP_MILLIS / STEP_MILLIS {
            world.commit(1);
            world.clusters[1].tidemark = world.clusters[1].history.len() - 1;
            if step == 1000 {
                world.fault_percent = 0;
                world.processes.iter_mut().for_each(|it| it.has_ended = false);
            }
            world.step().unwrap_or_else(|why| panic!("seed {seed}: {why}"));
        }
        let manifest = world.store().newest().unwrap();
        let stretches = manifest.stretches();
        assert_eq!(stretches.len(), if is_planned { 1 } else { 2 }, "seed {seed}: {manifest:?}");
        assert!(
            stretches[stretches.len() - 1].last.0 as usize + 100 > world.clusters[1].tidemark,
            "seed {seed}"
        );
        for (at, it) in world.processes.iter().enumerate() {
            assert_eq!(it.archiver.claim_of_owner(), (at < 3).then_some(&claim), "seed {seed}");
        }
    }
}
