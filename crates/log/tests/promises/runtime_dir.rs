//! When the runtime directory vouches for a log, and what it knows of the log's last process.

use std::sync::Arc;
use std::time::Duration;

use tidemark_disk::Restore;
use tidemark_log::{
    Config, Disk, Error, Log, Meta, Mode, Notice, Op, RealDisk, Step, SteppedLog, Unvouched,
    Verdict,
};

use crate::rig::{Rig, entries, fill};

const MINUTE: Duration = Duration::from_secs(60);

fn stopped_for(rig: &Rig) -> Option<Duration> {
    rig.examine().unwrap().stopped_for
}

#[test]
fn a_stop_is_counted_from_when_the_process_last_ran() {
    let rig = Rig::new();
    assert_eq!(stopped_for(&rig), None);
    rig.disk.set_uptime(10 * MINUTE);
    drop(rig.open());
    rig.disk.set_uptime(12 * MINUTE);
    assert_eq!(stopped_for(&rig), Some(2 * MINUTE));

    let log = rig.open();
    rig.disk.set_uptime(60 * MINUTE);
    log.note_running();
    rig.disk.crash();
    rig.disk.set_uptime(67 * MINUTE);
    assert_eq!(stopped_for(&rig), Some(7 * MINUTE));

    rig.disk.set_uptime(59 * MINUTE);
    assert_eq!(stopped_for(&rig), Some(Duration::MAX));
    rig.disk.power_loss();
    assert_eq!(stopped_for(&rig), None);
}

#[test]
fn an_idle_log_records_that_its_process_runs() {
    let rig = Rig::new();
    let _log = rig.examine().unwrap().open(Meta::default()).unwrap();
    rig.disk.set_uptime(60 * MINUTE);
    let is_recorded = (0..600).any(|_| {
        std::thread::sleep(Duration::from_millis(100));
        let killed = rig.fork();
        killed.disk.crash();
        stopped_for(&killed) == Some(Duration::ZERO)
    });
    assert!(is_recorded);
}

#[test]
fn the_ack_mark_never_expires() {
    let mut rig = Rig::new();
    rig.config.mode = Mode::Relaxed;
    let mut log = rig.open();
    log.submit(Op::Append(entries(1..=5))).unwrap();
    log.step(Step::Write);
    rig.disk.crash();
    rig.disk.set_uptime(1_000_000 * MINUTE);
    let found = rig.examine().unwrap();
    assert_eq!((found.verdict, found.terms.last().index.0), (Verdict::Clean, 5));
}

/// A log with its runtime directory on the disk. These directories go back to before entry 11.
fn rolled_back(dirs: &[&str]) -> Rig {
    let mut rig = Rig::new();
    rig.config.runtime_dir = "/lasting".into();
    let mut log = rig.open();
    fill(&mut log, 1..=10);
    let images: Vec<_> = dirs.iter().map(|dir| rig.disk.copy_dir(dir.as_ref()).unwrap()).collect();
    fill(&mut log, 11..=20);
    rig.disk.crash();
    for (dir, image) in dirs.iter().zip(&images) {
        rig.disk.restore_dir(dir.as_ref(), image, Restore::InPlace).unwrap();
    }
    rig
}

#[test]
fn a_directory_on_a_disk_does_not_vouch_for_the_log_that_was_rolled_back_with_it() {
    let found = rolled_back(&["/log", "/lasting"]).examine().unwrap();
    assert_eq!((found.is_vouched_for, found.unvouched), (false, Some(Unvouched::NotInMemory)));
}

#[test]
fn a_directory_on_a_disk_still_shows_a_rollback_of_the_log_alone() {
    assert_eq!(rolled_back(&[]).examine().unwrap().verdict, Verdict::Clean);
    let verdict = rolled_back(&["/log"]).examine().unwrap().verdict;
    assert!(matches!(verdict, Verdict::PossiblyLost { exact_mark: None, .. }), "{verdict:?}");
}

#[test]
fn an_unreadable_boot_id_does_not_match_another() {
    let rig = Rig::new();
    rig.disk.hide_boot_id();
    drop(rig.open());
    let found = rig.examine().unwrap();
    assert_eq!((found.is_vouched_for, found.unvouched), (false, Some(Unvouched::UnknownBoot)));
}

#[test]
fn a_real_tmpfs_vouches_until_it_is_emptied() {
    let (dir, run) = (tempfile::tempdir().unwrap(), tempfile::tempdir_in("/dev/shm").unwrap());
    let config = Config::new(dir.path(), run.path().join("not/yet/made"));
    let examine = || Log::examine(Arc::new(RealDisk), config.clone()).unwrap();
    drop(examine().accept_stepped(Meta::default()).unwrap());
    assert!(examine().is_vouched_for);
    drop(run);
    assert_eq!(examine().unvouched, Some(Unvouched::NoFile));
}

#[test]
fn a_lease_that_has_lapsed_is_never_renewed_and_nothing_more_is_reported() {
    let rig = Rig::new();
    let log = rig.examine().unwrap().open(Meta::default()).unwrap();
    rig.disk.set_uptime(5 * MINUTE);
    log.hold_lease(MINUTE);
    log.hold_lease(10 * MINUTE);
    rig.disk.set_uptime(6 * MINUTE);
    log.durable(log.sync().unwrap()).wait().unwrap();
    log.note_running();

    rig.disk.set_uptime(8 * MINUTE);
    log.note_running();
    assert!(matches!(log.check_lease(), Err(Error::LeaseLapsed { .. })));
    let refusal = log.sync().and_then(|ticket| log.written(ticket).wait()).unwrap_err();
    assert!(refusal.to_string().contains("was paused for 120s"), "{refusal}");
    drop(log);
    assert_eq!(stopped_for(&rig), Some(2 * MINUTE));
}

#[test]
fn a_pause_during_an_open_does_not_renew_the_lease() {
    let rig = Rig::new();
    drop(rig.open());
    let mut found = rig.examine().unwrap();
    found.keep_lease(MINUTE);
    rig.disk.set_uptime(2 * MINUTE);
    assert!(matches!(found.open(Meta::default()), Err(Error::LeaseLapsed { .. })));
    assert_eq!(stopped_for(&rig), Some(2 * MINUTE));
}

#[test]
fn the_time_for_which_the_disk_has_hung_counts_as_part_of_the_stop() {
    let rig = Rig::new();
    let mut log = rig.open();
    log.submit(Op::Append(entries(1..=1))).unwrap();
    log.step(Step::Write);
    rig.disk.set_uptime(2 * MINUTE);
    log.note_running();
    drop(log);
    assert_eq!(stopped_for(&rig), Some(2 * MINUTE));
}

#[test]
fn a_busy_or_idle_log_keeps_its_lease_and_one_whose_disk_hangs_does_not() {
    let rig = Rig::new();
    let mut log = rig.open();
    log.hold_lease(2 * MINUTE);
    let pass_a_minute = |log: &SteppedLog| {
        rig.disk.set_uptime(rig.disk.uptime() + MINUTE);
        log.note_running();
        log.check_lease().is_ok()
    };
    assert!((0..5).all(|_| pass_a_minute(&log)));
    // Something waits at every moment, but never for long.
    log.submit(Op::Append(entries(1..=1))).unwrap();
    for index in 2..=6 {
        assert!(pass_a_minute(&log));
        log.step(Step::Write);
        log.submit(Op::Append(entries(index..=index))).unwrap();
        log.step(Step::Sync);
        log.step(Step::Mark);
    }
    assert_eq!([(); 3].map(|()| pass_a_minute(&log)), [true, true, false]);
    assert!(!log.run_until_idle().iter().any(|it| matches!(it, Notice::Durable { .. })));
}

#[test]
fn no_power_cut_while_its_record_is_amended_puts_a_closed_relaxed_log_in_doubt() {
    let mut rig = Rig::new();
    rig.config.mode = Mode::Relaxed;
    let mut log = rig.open();
    fill(&mut log, 1..=20);
    log.close().unwrap();
    rig.disk.power_loss();

    rig.disk.record_forks(true);
    rig.examine().unwrap().amend(crate::rig::vote(9)).unwrap();
    let points = rig.disk.take_forks();
    assert!(points.len() > 4);
    for disk in points.into_iter().chain([rig.disk.fork()]) {
        disk.power_loss();
        let found = Rig { disk, config: rig.config.clone() }.examine().unwrap();
        assert_eq!((found.verdict, found.terms.last().index.0), (Verdict::Clean, 20));
    }
    rig.disk.power_loss();
    assert_eq!(rig.examine().unwrap().meta, crate::rig::vote(9));
}

#[test]
fn an_idle_log_does_not_renew_its_lease_on_a_disk_that_fails_its_reads() {
    let rig = Rig::new();
    let log = rig.examine().unwrap().open(Meta::default()).unwrap();
    log.hold_lease(MINUTE);
    rig.disk.set_failing(tidemark_disk::Fault::Read, true);
    let reads = rig.disk.reads();
    rig.disk.set_uptime(MINUTE);
    // Each probe reads four files, so the second has followed a whole heartbeat.
    let has_probed_twice = (0..600).any(|_| {
        std::thread::sleep(Duration::from_millis(100));
        rig.disk.reads() >= reads + 8
    });
    rig.disk.set_uptime(MINUTE + Duration::from_secs(1));
    assert!(has_probed_twice && log.check_lease().is_err());
}
