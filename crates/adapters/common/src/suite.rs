//! What both kinds of [`Place`] promise. Each test runs on both.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use tidemark_disk::Fault;
use tidemark_log::{Config, Disk, Entry, Error, FaultDisk, Index, Meta, Term};
use tidemark_log_groups::Groups;

use crate::start::tests::machine;
use crate::{MemberLog, Place, Start};

#[derive(Clone, Copy, Debug)]
enum Kind {
    Own,
    Shared,
}

const KINDS: [Kind; 2] = [Kind::Own, Kind::Shared];
const LAST: u64 = 200;

fn open(kind: Kind, disk: Arc<dyn Disk>, start: Start) -> MemberLog {
    let mut config = Config::new("/log", "/run");
    (config.segment_size, config.prepare_bytes_per_second) = (64 << 10, 0);
    let place = match kind {
        Kind::Own => Place::own(disk, config),
        Kind::Shared => {
            let mut shared = tidemark_log_groups::Config::new("", "");
            (shared.log, shared.cache_bytes, shared.replay_bytes) = (config, 1 << 10, 16 << 10);
            Place::Shared(Arc::new(Groups::examine(disk, shared).unwrap().open().unwrap()), 7)
        }
    };
    MemberLog::accept(start.examine_at(place).unwrap(), Meta::default(), || {}).unwrap()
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
