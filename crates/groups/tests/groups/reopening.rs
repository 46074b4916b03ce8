//! Groups that are opened late or again, and opens that are interrupted.

use std::sync::mpsc;
use std::time::Duration;

use tidemark_disk::Fault;
use tidemark_log::FaultDisk;
use tidemark_log_groups::{Error, Group, Groups, Index, Verdict};

use crate::promises::{append, open_gated, open_gated_on};
use crate::rig::{self, STREAM, VOTES, entry, group, machine, open, vote};

const MINUTE: Duration = Duration::from_secs(60);

/// Lets time pass while the log runs.
fn run_until(disk: &FaultDisk, log: &Groups, minutes: u32) {
    let clock = group(log, 0);
    log.flush().wait().unwrap();
    for second in tidemark_log::Disk::uptime(disk).as_secs()..=u64::from(minutes) * 60 {
        disk.set_uptime(Duration::from_secs(second));
        clock.hold_lease(MINUTE);
    }
}

fn assert_was_stopped_for(log: &Groups, id: u64, time: Duration) {
    let found = log.examine_group(id).unwrap();
    assert_eq!(found.stopped_for, Some(time));
    assert_eq!(matches!(found.keep_lease(MINUTE), Err(Error::LeaseLapsed { .. })), time > MINUTE);
}

/// While either log hangs, a copy of the volume can sit out and take the group's place.
#[test]
fn lease_lapses_while_either_log_hangs() {
    for dir in [STREAM, VOTES] {
        let disk = machine(1);
        let (log, gate) = open_gated_on(&disk, dir, rig::config());
        let (voter, other) = (group(&log, 1), group(&log, 2));
        log.flush().wait().unwrap();
        other.hold_lease(MINUTE);

        let closed = gate.lock().unwrap();
        voter.save(vote(1, 3)).unwrap();
        let is_held: Vec<_> = (0..=61).map(|second| renews(&disk, &other, second)).collect();
        drop(closed);
        assert_eq!(is_held.iter().position(|is_held| !is_held), Some(61), "{dir}");
        assert!(!renews(&disk, &other, 62), "{dir}");
        drop((voter, other, log));
        assert_was_stopped_for(&open(&disk), 1, Duration::from_secs(62));
    }
}

fn renews(disk: &FaultDisk, group: &Group, second: u64) -> bool {
    disk.set_uptime(Duration::from_secs(second));
    group.hold_lease(MINUTE);
    group.check_lease().is_ok()
}

/// The group's close cannot be recorded, and the process stays up.
#[test]
fn group_counts_as_stopped_since_the_vote_log_failed() {
    let disk = machine(1);
    let (log, gate) = open_gated_on(&disk, VOTES, rig::config());
    let (voter, other) = (group(&log, 1), group(&log, 2));
    log.flush().wait().unwrap();

    let closed = gate.lock().unwrap();
    let voted = voter.save(vote(1, 3)).unwrap();
    other.durable(append(&other, 1, 10)).wait().unwrap();
    disk.set_failing(Fault::Sync, true);
    drop(closed);
    voter.durable(voted).wait().unwrap_err();
    disk.set_failing(Fault::Sync, false);
    drop(voter);
    for second in 0..=120 {
        renews(&disk, &other, second);
    }
    drop((other, log));
    assert_was_stopped_for(&open(&disk), 1, 2 * MINUTE);
}

/// The volume is cloned, and the clone runs group 1 while this machine runs the others.
#[test]
fn group_that_is_not_open_is_stopped_although_its_log_runs() {
    let disk = machine(1);
    let log = open(&disk);
    let (closed, late) = (group(&log, 1), group(&log, 2));
    run_until(&disk, &log, 1);
    drop(closed);
    assert_was_stopped_for(&log, 1, Duration::ZERO);
    run_until(&disk, &log, 5);
    assert_was_stopped_for(&log, 1, 4 * MINUTE);

    drop((log, late));
    let log = open(&disk);
    assert_was_stopped_for(&log, 1, 4 * MINUTE);
    assert_was_stopped_for(&log, 2, Duration::ZERO);
    run_until(&disk, &log, 7);
    assert_was_stopped_for(&log, 2, 2 * MINUTE);

    let running = group(&log, 1);
    drop((log, running));
    assert_was_stopped_for(&open(&disk), 1, Duration::ZERO);
}

/// A host acknowledges whatever an open has found.
#[test]
fn group_that_is_opened_again_shows_only_what_is_durable() {
    for dir in [STREAM, VOTES] {
        let (log, gate) = open_gated(dir, rig::config());
        let first = group(&log, 1);
        log.flush().wait().unwrap();
        let closed = gate.lock().unwrap();
        first.save(vote(1, 3)).unwrap();
        append(&first, 1, 10);
        drop(first);
        let (report, reports) = mpsc::channel();
        std::thread::scope(|scope| {
            scope.spawn(|| report.send(log.examine_group(1).unwrap().meta).unwrap());
            let too_soon = reports.recv_timeout(Duration::from_millis(500));
            drop(closed);
            assert!(too_soon.is_err(), "{too_soon:?} was not durable");
        });
        assert_eq!(reports.recv().unwrap(), vote(1, 3));
    }
}

/// Damages the first record of the stream's last segment.
fn rot_last_segment(disk: &FaultDisk) {
    disk.power_loss();
    if let Some((tail, _)) = rig::tail(disk, STREAM) {
        disk.flip_bit(&tail, 3 << 12).unwrap();
    }
}

#[test]
fn second_loss_after_an_interrupted_open_lowers_no_mark() {
    for seed in 0..20 {
        let (disk, mut config) = (machine(seed), rig::config());
        config.replay_bytes = 1 << 20;
        let open = |disk: &FaultDisk| rig::open_with(disk, config.clone()).unwrap();
        append(&group(&open(&disk), 1), 5, 10);
        append(&group(&open(&disk), 1), 50, 10);
        rot_last_segment(&disk);
        disk.record_forks(true);
        drop(open(&disk));
        for fork in disk.take_forks() {
            rot_last_segment(&fork);
            let found = open(&fork).examine_group(1).unwrap().verdict;
            let Verdict::PossiblyLost { exact_mark, .. } = found else { panic!("{found:?}") };
            assert!(exact_mark.is_none_or(|it| it.index >= Index(55)), "{seed}: {exact_mark:?}");
        }
    }
}

#[test]
fn group_can_trim_on_a_full_disk() {
    let (disk, mut config) = (machine(1), rig::config());
    config.log.full_disk_wait = Duration::ZERO;
    let log = rig::open_with(&disk, config.clone()).unwrap();
    let busy = group(&log, 1);
    disk.set_capacity(Some(1 << 20));
    let mut last = 0;
    while busy
        .append(vec![entry(1, last + 1, 1, 3000)])
        .and_then(|it| busy.durable(it).wait())
        .is_ok()
    {
        last += 1;
    }
    drop((log, busy));
    // Another program takes whatever the open gives back.
    disk.set_capacity(Some(0));
    let trim = || {
        let log = rig::open_with(&disk, config.clone())?;
        let found = log.examine_group(1)?;
        let meta = found.meta.clone();
        found.open(meta)?.truncate_prefix(Index(last))?;
        log.tidy()
    };
    let outcome = trim();

    disk.set_capacity(None);
    let log = open(&disk);
    let found = log.examine_group(1).unwrap();
    assert!(found.verdict == Verdict::Clean && found.terms.last().index >= Index(last));
    outcome.expect("a full disk blocks the trim");
}

#[test]
fn a_full_disk_refuses_entries_until_a_trim_has_made_room_and_does_so_each_time() {
    let (disk, mut config, mut last) = (machine(1), rig::config(), 0);
    config.log.full_disk_wait = Duration::ZERO;
    disk.set_capacity(Some(1 << 20));
    let append = |group: &Group, index| {
        group.append(vec![entry(1, index, 1, 3000)]).and_then(|it| group.durable(it).wait())
    };
    for _ in 0..3 {
        let log = rig::open_with(&disk, config.clone()).unwrap();
        let (busy, before) = (group(&log, 1), last);
        while append(&busy, last + 1).is_ok() {
            last += 1;
        }
        assert!(last > before + 50, "only {} entries fitted", last - before);
        drop((busy, log));
        disk.power_loss();

        // The host restarts once in vain.
        drop(group(&rig::open_with(&disk, config.clone()).unwrap(), 1));
        let log = rig::open_with(&disk, config.clone()).unwrap();
        let busy = group(&log, 1);
        assert!(busy.last().index >= Index(last));
        last = busy.last().index.0;
        assert!(matches!(append(&busy, last + 1), Err(Error::Full { .. })));
        busy.truncate_prefix(Index(last)).unwrap();
        // Segments are deleted in the background.
        let has_room = |_| {
            std::thread::sleep(Duration::from_millis(10));
            append(&busy, last + 1).is_ok()
        };
        assert!((0..3000).any(has_room), "the trim made no room");
        last += 1;
    }
}

/// The stream is quicker than the vote log, so the append's own wake comes while the open is not yet durable.
#[test]
fn group_is_woken_when_its_open_becomes_durable_after_its_first_append() {
    let (log, gate) = open_gated(VOTES, rig::config());
    let other = group(&log, 2);
    log.flush().wait().unwrap();
    let (closed, (wake, woken)) = (gate.lock().unwrap(), mpsc::channel());
    let found = log.examine_group(1).unwrap();
    let group = found.accept(vote(1, 1), move || _ = wake.send(())).unwrap();
    let ticket = append(&group, 1, 10);
    // A later ticket's callbacks run after those of the append.
    other.durable(append(&other, 1, 10)).wait().unwrap();
    woken.try_iter().count();
    drop(closed);
    woken.recv_timeout(MINUTE).expect("no wake follows");
    assert!(group.durable_ticket().unwrap() >= ticket);
}

#[test]
fn removed_group_counts_as_fresh_only_once_that_is_durable() {
    let disk = machine(1);
    let log = open(&disk);
    for id in 1..=20 {
        let removed = group(&log, id);
        log.flush().wait().unwrap();
        removed.remove().unwrap();
        assert!(log.examine_group(id).unwrap().fresh);
        let after = disk.fork();
        after.set_forgetting(true);
        after.power_loss();
        assert_eq!(open(&after).ids(), []);
    }
}

#[test]
fn votes_outlast_the_streams_meta_records() {
    let disk = machine(1);
    let log = open(&disk);
    group(&log, 1).save(vote(3, 2)).unwrap();
    drop(log);
    for name in ["meta.a", "meta.b"] {
        disk.delete(&std::path::Path::new(STREAM).join(name)).unwrap();
    }
    for _ in 0..2 {
        let found = open(&disk).examine_group(1).unwrap();
        assert!(found.meta == vote(3, 2) && matches!(found.verdict, Verdict::PossiblyLost { .. }));
    }
}

#[test]
fn mark_covers_the_entries_before_a_save_that_has_reached_only_the_vote_log() {
    let disk = machine(1);
    let (log, gate) = open_gated_on(&disk, STREAM, rig::config());
    let group = group(&log, 1);
    group.durable(append(&group, 1, 10)).wait().unwrap();
    log.tidy().unwrap();
    let (closed, synced) = (gate.lock().unwrap(), log.stats().votes.sync_entries.count);
    append(&group, 9, 10);
    group.save(vote(1, 3)).unwrap();
    while log.stats().votes.sync_entries.count == synced {
        std::thread::yield_now();
    }
    let after = disk.fork();
    drop(closed);
    after.crash();
    let tail = rig::segments(&after, STREAM).into_iter().next().unwrap();
    after.truncate(&tail, 12 << 10).unwrap();

    let found = open(&after).examine_group(1).unwrap();
    assert!(found.meta == vote(1, 3) && found.terms.last().index < Index(10));
    let Verdict::PossiblyLost { exact_mark: Some(mark), .. } = found.verdict else {
        panic!("{found:?}")
    };
    assert_eq!(mark.index, Index(10));
}
