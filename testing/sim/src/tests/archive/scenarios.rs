//! Single stories, which random runs would seldom tell or could not judge.

use tidemark_mutant::{Mutant, activate};

use super::store::{Object, Store};
use super::world::{KEEP_MILLIS, SHARED, World};
use super::{add_cluster, new_cluster, run_for};

/// Whether the scenario of this mutant fails with it, if it has one.
pub fn notice(mutant: Mutant) -> Option<bool> {
    let scenario = match mutant {
        Mutant::ForgetOwnHistory => clone_outlasts_the_original,
        Mutant::BelieveManifest => last_run_is_lost,
        Mutant::PruneLastGoodCopy => value_is_lost,
        Mutant::GiveUpOnEntriesAlone => short_log_returns_first,
        Mutant::AddBaseWithoutBasing => backup_outsleeps_its_basing,
        Mutant::PruneByOneClock => writers_clock_jumps,
        _ => return None,
    };
    let _activation = activate(Some(mutant));
    Some((0..10).any(|seed| scenario(seed).is_err()))
}

fn busy_cluster(seed: u64, members: u64) -> Result<World, String> {
    let mut world = World::new(seed);
    add_cluster(&mut world, new_cluster(1), members);
    world.processes.iter_mut().for_each(|it| it.retained_entries = 100_000);
    run_for(&mut world, 10_000, |_| {}).map(|()| world)
}

fn alarms(world: &World) -> Vec<String> {
    let running = world.processes.iter().filter(|it| !it.has_ended);
    running.filter_map(|it| it.archiver.report(world.clocks(it)).alarm).collect()
}

fn last_restorable(world: &World) -> usize {
    let restorable = world.store().restorable(world.store().newest().unwrap());
    restorable.keys().next_back().map_or(0, |it| *it as usize)
}

/// The clone reaches the store only once its logs have dropped all that is there. It may have restarted by then.
fn clone_outlasts_the_original(seed: u64) -> Result<(), String> {
    let mut world = busy_cluster(seed, 3)?;
    let mut clone = world.clusters[0].clone();
    clone.history.truncate(clone.tidemark + 1);
    add_cluster(&mut world, clone, 3);
    for it in &mut world.processes[3..] {
        (it.retained_entries, it.cut_off_until) = (100, 60_000);
    }
    run_for(&mut world, 3000 + 2000 * seed, |_| {})?;
    world.processes[..3].iter_mut().for_each(|it| it.has_ended = true);
    run_for(&mut world, 20_000, |_| {})?;
    (3..6).filter(|_| seed.is_multiple_of(2)).for_each(|it| world.restart(it));
    let before = world.store().newest().cloned();
    run_for(&mut world, 2 * KEEP_MILLIS, |_| {})?;
    let is_refused = alarms(&world).iter().filter(|it| it.contains("another write")).count() == 3;
    (is_refused && world.store().newest().cloned() == before)
        .then_some(())
        .ok_or_else(|| format!("{:?}", alarms(&world)))
}

#[test]
fn a_clone_does_not_take_the_archive_over_once_its_log_has_dropped_the_anchor() {
    (0..10).try_for_each(clone_outlasts_the_original).unwrap();
}

/// The gap is named, and a base ends it long before one is due.
fn last_run_is_lost(seed: u64) -> Result<(), String> {
    let mut world = World::new(seed);
    world.keep_millis = 100 * KEEP_MILLIS;
    add_cluster(&mut world, new_cluster(1), 3);
    run_for(&mut world, 10_000, |_| {})?;
    let runs = world.store().objects.values().filter_map(|it| match it {
        Object::Run(span, _) if Some(span.last.index + 1) == world.store().newest()?.next => {
            Some(span.object)
        }
        _ => None,
    });
    runs.collect::<Vec<_>>().into_iter().for_each(|it| world.stores[SHARED].destroy(it, world.now));
    let mut has_alarm = false;
    run_for(&mut world, 15_000, |it| has_alarm |= alarms(it).concat().contains("missing"))?;
    run_for(&mut world, 13_000, |_| {})?;
    let is_mended = last_restorable(&world) + 60 > world.clusters[0].tidemark;
    (has_alarm && is_mended && alarms(&world).is_empty())
        .then_some(())
        .ok_or_else(|| format!("{has_alarm} {:?}", alarms(&world)))
}

#[test]
fn a_lost_run_raises_the_alarm_until_a_new_base_is_whole() {
    (0..10).try_for_each(last_run_is_lost).unwrap();
}

/// The world itself requires that each recent revision can still be had with all of its values.
fn value_is_lost(seed: u64) -> Result<(), String> {
    let mut world = busy_cluster(seed, 1)?;
    world.clusters[0].lacks_value_since = Some(world.now);
    let mut has_alarm = false;
    run_for(&mut world, 3 * KEEP_MILLIS, |it| {
        has_alarm |= alarms(it).concat().contains("not pruned");
    })?;
    world.clusters[0].lacks_value_since = None;
    run_for(&mut world, 3 * KEEP_MILLIS, |_| {})?;
    let is_pruned = world.store().newest().is_some_and(|it| it.pruned_through.0 > 0);
    (has_alarm && is_pruned && alarms(&world).is_empty())
        .then_some(())
        .ok_or_else(|| format!("{has_alarm} {:?}", alarms(&world)))
}

#[test]
fn the_last_good_copy_of_a_value_is_kept_until_its_key_is_written_again() {
    (0..3).try_for_each(value_is_lost).unwrap();
}

#[test]
fn a_mount_that_is_away_gets_no_new_archive_for_a_minute_and_has_an_alarm_until_it_is_back() {
    for (seed, away_millis) in (0..12).zip([3000, 30_000, 100_000].into_iter().cycle()) {
        let mut world = busy_cluster(seed, 3).unwrap();
        world.stores.push(Store::default());
        world.processes.iter_mut().for_each(|it| it.mount = 1);
        run_for(&mut world, away_millis, |_| {}).unwrap();
        assert_eq!(world.stores[1].newest().is_some(), away_millis > 60_000);
        assert!(alarms(&world).concat().contains("vanished"), "seed {seed}");

        world.processes.iter_mut().for_each(|it| it.mount = SHARED);
        run_for(&mut world, 70_000, |_| {}).unwrap();
        assert_eq!((alarms(&world), world.gaps), (Vec::new(), 0), "seed {seed}");
        assert!(last_restorable(&world) + 60 > world.clusters[0].tidemark, "seed {seed}");
    }
}

#[test]
fn a_backup_from_afar_gets_its_turn_beside_a_busy_writer() {
    for seed in 0..10 {
        let mut world = busy_cluster(seed, 5).unwrap();
        world.delay_millis = 10;
        world.add_process(0, 0, 100_000);
        world.processes[5].distance_millis = 125;
        run_for(&mut world, 60_000, |_| {}).unwrap();
        assert!(world.processes[5].archiver.base_in_archive().is_some(), "seed {seed}");
    }
}

/// Each link carries five times the writes.
#[test]
fn five_members_send_a_backlog_over_narrow_links_less_than_twice() {
    for seed in 0..10 {
        let mut world = busy_cluster(seed, 5).unwrap();
        for it in &mut world.processes {
            (it.cut_off_until, it.bandwidth) = (210_000, 1000);
        }
        run_for(&mut world, 200_000, |_| {}).unwrap();
        let sent_before = world.sent_bytes;
        run_for(&mut world, 80_000, |_| {}).unwrap();
        let (sent_mb, behind) = (
            (world.sent_bytes - sent_before) / 1_000_000,
            world.clusters[0].tidemark - last_restorable(&world),
        );
        // 5,400 entries have 54 MB.
        assert!(
            sent_mb < 2 * 54 && behind < 60,
            "seed {seed}: {sent_mb} MB, and {behind} entries behind"
        );
    }
}

#[test]
fn a_full_store_is_pruned_once_less_is_to_be_kept() {
    for seed in 0..6 {
        let mut world = World::new(seed);
        world.keep_millis = [10, 100][seed as usize / 3] * KEEP_MILLIS;
        add_cluster(&mut world, new_cluster(1), [1, 3][seed as usize % 2]);
        world.processes.iter_mut().for_each(|it| it.retained_entries = 100_000);
        run_for(&mut world, 3 * KEEP_MILLIS, |_| {}).unwrap();
        world.add_process(0, 0, 100_000);
        run_for(&mut world, 4 * KEEP_MILLIS, |_| {}).unwrap();
        world.stores[SHARED].capacity = Some(world.store().objects.len() + 70);
        run_for(&mut world, KEEP_MILLIS, |_| {}).unwrap();
        assert!(last_restorable(&world) + 500 < world.clusters[0].tidemark, "seed {seed}");

        world.keep_millis = KEEP_MILLIS;
        (0..world.processes.len()).for_each(|it| world.restart(it));
        run_for(&mut world, 2 * KEEP_MILLIS, |_| {}).unwrap();
        assert!(
            last_restorable(&world) + 60 > world.clusters[0].tidemark,
            "seed {seed}: {:?}",
            alarms(&world)
        );
    }
}

#[test]
fn a_leader_whose_clock_is_fast_causes_no_more_bases() {
    let mut world = busy_cluster(1, 3).unwrap();
    world.processes[0].clock_ahead = super::YEAR_MILLIS;
    run_for(&mut world, 3 * KEEP_MILLIS, |_| {}).unwrap();
    assert!(
        (3..=6).contains(&world.store().added_bases.len()),
        "{}",
        world.store().added_bases.len()
    );
}

#[test]
fn a_backup_whose_archive_has_vanished_begins_no_other() {
    let mut world = busy_cluster(1, 3).unwrap();
    world.add_process(0, 0, 100_000);
    run_for(&mut world, 125, |_| {}).unwrap();
    world.stores.push(Store::default());
    world.processes[3].mount = 1;
    run_for(&mut world, 2 * KEEP_MILLIS, |_| {}).unwrap();
    assert!(world.processes[3].archiver.has_vanished() && world.stores[1].newest().is_none());
}

fn short_log_returns_first(seed: u64) -> Result<(), String> {
    let mut world = busy_cluster(seed, 3)?;
    world.processes.iter_mut().for_each(|it| it.cut_off_until = 43_000);
    (world.processes[1].cut_off_until, world.processes[1].retained_entries) = (40_000, 100);
    run_for(&mut world, 50_000, |_| {})?;
    (world.gaps == 0).then_some(()).ok_or_else(|| "a gap was not needed".to_owned())
}

/// A sweep that has read the manifest in between may still delete that base's objects.
fn backup_outsleeps_its_basing(seed: u64) -> Result<(), String> {
    let mut world = World::new(seed);
    world.keep_millis = 100 * KEEP_MILLIS;
    add_cluster(&mut world, new_cluster(1), 1);
    run_for(&mut world, 5000, |_| {})?;
    world.add_process(0, 0, 100_000);
    while !world.processes[1].archiver.is_taking_base() {
        run_for(&mut world, 25, |_| {})?;
    }
    let born = world.store().newest().and_then(|it| it.basing).ok_or("there is no basing")?.born;
    world.processes[1].paused_until = world.now + KEEP_MILLIS;
    world.add_process(0, 0, 100_000);
    run_for(&mut world, 2 * KEEP_MILLIS, |_| {})?;
    let is_added = world.store().added_bases.iter().any(|it| it.born() == born);
    (!is_added).then_some(()).ok_or_else(|| "it was added without its basing".to_owned())
}

/// The world itself requires that nothing recent is pruned.
fn writers_clock_jumps(seed: u64) -> Result<(), String> {
    let mut world = busy_cluster(seed, 3)?;
    run_for(&mut world, KEEP_MILLIS, |_| {})?;
    let writer = world.store().newest().ok_or("there is no archive")?.writer;
    world.processes[writer as usize - 1].clock_ahead = super::YEAR_MILLIS;
    run_for(&mut world, KEEP_MILLIS, |_| {})
}

#[test]
fn a_short_log_a_lapsed_basing_and_a_jump_of_the_writers_clock_lose_nothing() {
    for scenario in [short_log_returns_first, backup_outsleeps_its_basing, writers_clock_jumps] {
        (0..10).try_for_each(scenario).unwrap();
    }
}
