//! What both kinds of [`Place`] promise. Each test runs on both.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use tidemark_disk::Fault;
use tidemark_log::{Config, Disk, Entry, Error, FaultDisk, Index, Meta, RealDisk, Term};
use tidemark_log_groups::Groups;

use crate::start::tests::machine;
use crate::{Found, LEASE, MemberLog, Place, Start};

#[derive(Clone, Copy, Debug)]
enum Kind {
    Own,
    Shared,
}

const KINDS: [Kind; 2] = [Kind::Own, Kind::Shared];
const LAST: u64 = 200;

fn open(kind: Kind, disk: Arc<dyn Disk>, start: Start) -> MemberLog {
    accept(examine(kind, disk, Config::new("/log", "/run"), start, || {}))
}

/// `meanwhile` runs between the first look at the directory and the first change of it.
fn examine(
    kind: Kind,
    disk: Arc<dyn Disk>,
    mut config: Config,
    start: Start,
    meanwhile: impl FnOnce(),
) -> Found {
    (config.segment_size, config.prepare_bytes_per_second) = (64 << 10, 0);
    let found = match kind {
        Kind::Own => start.examine(disk, config).inspect(|_| meanwhile()),
        Kind::Shared => {
            let mut shared = tidemark_log_groups::Config::new("", "");
            (shared.log, shared.cache_bytes, shared.replay_bytes) = (config, 1 << 10, 16 << 10);
            let found = Groups::examine(disk, shared).unwrap();
            meanwhile();
            start.examine_at(Place::Shared(Arc::new(found.open().unwrap()), 7))
        }
    };
    found.unwrap()
}

fn accept(found: Found) -> MemberLog {
    MemberLog::accept(found, Meta::default(), || {}).unwrap()
}

fn entry(index: u64) -> Entry {
    let payload = format!("<{index:05}>").repeat(300).into();
    Entry { index: Index(index), term: Term(1), kind: 0, payload }
}

/// A log that has been opened again, so that its entries are only on the disk.
fn restarted(kind: Kind, disk: &FaultDisk) -> MemberLog {
    let mut log = open(kind, Arc::new(disk.clone()), Start::New);
    for index in 1..=LAST {
        let ticket = log.append(vec![entry(index)]).unwrap();
        log.handle().durable(ticket).wait().unwrap();
    }
    drop(log);
    open(kind, Arc::new(disk.clone()), Start::Restart)
}

fn find(kind: Kind, disk: &FaultDisk, index: u64) -> (PathBuf, u64) {
    let dir = Path::new(if matches!(kind, Kind::Own) { "/log" } else { "/log/stream" });
    let text = format!("<{index:05}>");
    let in_file = |name: String| {
        let bytes = disk.read(&dir.join(&name)).ok()?;
        let at = bytes.windows(text.len()).position(|it| it == text.as_bytes())?;
        Some((dir.join(name), at as u64))
    };
    disk.list(dir).unwrap().into_iter().find_map(in_file).unwrap()
}

fn read_all(log: &MemberLog) -> Result<Vec<Entry>, Error> {
    log.view().entries(Index(1), Index(LAST), usize::MAX)
}

#[test]
fn read_that_meets_a_bad_entry_fails_and_names_it() {
    for kind in KINDS {
        let disk = machine();
        let log = restarted(kind, &disk);
        let (path, offset) = find(kind, &disk, 10);
        disk.flip_bit(&path, offset).unwrap();
        let outcome = read_all(&log).map(|entries| entries.len());
        assert!(
            matches!(outcome, Err(Error::Damaged { from: Index(10), .. })),
            "{kind:?}: {outcome:?}"
        );
        assert_eq!(log.view().entries(Index(1), Index(9), usize::MAX).unwrap().len(), 9);
    }
}

#[test]
fn read_gives_the_whole_range_or_an_error_whichever_read_of_the_disk_fails() {
    let all: Vec<_> = (1..=LAST).map(entry).collect();
    for kind in KINDS {
        let disk = machine();
        let log = restarted(kind, &disk);
        let mut failures = 0;
        for successes in 0..40 {
            disk.fail_for_a_while(Fault::Read, successes, u64::MAX);
            match read_all(&log) {
                Ok(entries) => assert!(entries == all, "{kind:?}: {} entries", entries.len()),
                Err(_) => failures += 1,
            }
        }
        assert!(failures > 1, "{kind:?}: no read failed after the first entry");
    }
}

#[test]
fn hung_or_failed_fsync_ends_the_lease_and_counts_as_part_of_the_stop() {
    for (kind, hangs) in KINDS.into_iter().flat_map(|kind| [(kind, true), (kind, false)]) {
        let disk = machine();
        let mut log = open(kind, Arc::new(disk.clone()), Start::New);
        log.handle().hold_lease(LEASE);
        disk.hang_syncs_in(hangs.then_some(Path::new("/log")));
        disk.set_failing(Fault::Sync, !hangs);
        let ticket = log.append(vec![entry(1)]).unwrap();
        let stopped_for = LEASE + Duration::from_secs(1);
        for second in 0..=stopped_for.as_secs() {
            disk.set_uptime(Duration::from_secs(second));
            log.handle().hold_lease(LEASE);
        }
        let lease = log.handle().check_lease();
        disk.hang_syncs_in(None);
        assert!(lease.is_err() && log.handle().durable(ticket).wait().is_err(), "{kind:?}");
        drop(log);

        disk.set_failing(Fault::Sync, false);
        let found =
            examine(kind, Arc::new(disk), Config::new("/log", "/run"), Start::Restart, || {});
        assert_eq!(found.stopped_for, Some(stopped_for), "{kind:?}");
    }
}

#[test]
fn entries_that_stay_are_written_about_twice_at_most() {
    for kind in KINDS {
        let (mut log, mut ticket) = (open(kind, Arc::new(machine()), Start::New), None);
        for index in 1..=20 * LAST {
            ticket = Some(log.append(vec![entry(index)]).unwrap());
            log.truncate_prefix(Index(index.saturating_sub(LAST))).unwrap();
        }
        log.handle().durable(ticket.unwrap()).wait().unwrap();
        let (written, appended) =
            (log.stats().sync_bytes.sum, 20 * LAST * entry(1).payload.len() as u64);
        assert!((appended..=2 * appended).contains(&written), "{kind:?}: {written} bytes");
    }
}

/// A rename stands for the mount.
#[test]
#[cfg(target_os = "linux")]
fn log_that_is_mounted_after_an_empty_directory_was_examined_stays_as_it_is() {
    for kind in KINDS {
        let (home, run) = (tempfile::tempdir().unwrap(), tempfile::tempdir_in("/dev/shm").unwrap());
        let [dir, volume, covered] = ["log", "volume", "covered"].map(|it| home.path().join(it));
        let (disk, config) = (Arc::new(RealDisk), Config::new(&dir, run.path()));
        let mut log = accept(examine(kind, disk.clone(), config.clone(), Start::New, || {}));
        log.append(vec![entry(1)]).unwrap();
        drop(log);
        std::fs::rename(&dir, &volume).unwrap();

        let mount = || {
            std::fs::rename(&dir, &covered).unwrap();
            std::fs::rename(&volume, &dir).unwrap();
        };
        let mut log = accept(examine(kind, disk.clone(), config.clone(), Start::New, mount));
        log.append((1..=LAST).map(entry).collect()).unwrap();
        drop(log);
        let log = accept(examine(kind, disk, config, Start::Restart, || {}));
        assert!(read_all(&log).unwrap() == [entry(1)], "{kind:?}");
    }
}
