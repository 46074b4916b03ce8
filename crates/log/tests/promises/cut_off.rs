//! What a repair keeps: it is never lost, takes little space, and is no part of a log that went on.

use std::io::{self, ErrorKind};
use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;

use tidemark_disk::{Fault, File, Lock, OpenMode, Stat};
use tidemark_log::{
    Disk, Entry, FaultDisk, Index, Log, Op, Position, Salvage, Step, SteppedLog, Term,
};

use crate::rig::{Rig, apply, assert_holds, crash, entries, fill, vote};

/// Where the first record of a segment starts.
const FIRST_RECORD: u64 = 12_288;

/// A disk that refuses hard links, or new directories, with these errors.
#[derive(Debug)]
struct Limited {
    disk: FaultDisk,
    link: Option<ErrorKind>,
    mkdir: Option<ErrorKind>,
}

impl Disk for Limited {
    fn open(&self, p: &Path, m: OpenMode) -> io::Result<Arc<dyn File>> {
        self.disk.open(p, m)
    }

    fn stat(&self, p: &Path) -> io::Result<Stat> {
        self.disk.stat(p)
    }

    fn list(&self, p: &Path) -> io::Result<Vec<String>> {
        self.disk.list(p)
    }

    fn create_dir(&self, p: &Path) -> io::Result<()> {
        match self.mkdir {
            Some(k) if p.starts_with("/log") => Err(k.into()),
            _ => self.disk.create_dir(p),
        }
    }

    fn remove_dir(&self, p: &Path) -> io::Result<()> {
        self.disk.remove_dir(p)
    }

    fn remove_file(&self, p: &Path) -> io::Result<()> {
        self.disk.remove_file(p)
    }

    fn rename(&self, a: &Path, b: &Path) -> io::Result<()> {
        self.disk.rename(a, b)
    }

    fn hard_link(&self, a: &Path, b: &Path) -> io::Result<()> {
        self.link.map_or_else(|| self.disk.hard_link(a, b), |k| Err(k.into()))
    }

    fn sync_dir(&self, p: &Path) -> io::Result<()> {
        self.disk.sync_dir(p)
    }

    fn lock(&self, p: &Path) -> io::Result<Box<dyn Lock>> {
        self.disk.lock(p)
    }

    fn nonce(&self) -> u64 {
        self.disk.nonce()
    }

    fn boot_id(&self) -> u64 {
        self.disk.boot_id()
    }

    fn is_in_memory(&self, p: &Path) -> bool {
        self.disk.is_in_memory(p)
    }
}

/// No hard links, no room for a directory, and an I/O error in making one.
const LIMITS: [(Option<ErrorKind>, Option<ErrorKind>); 3] = [
    (Some(ErrorKind::PermissionDenied), None),
    (None, Some(ErrorKind::StorageFull)),
    (None, Some(ErrorKind::Other)),
];

fn open_limited(rig: &Rig, (link, mkdir): (Option<ErrorKind>, Option<ErrorKind>)) -> SteppedLog {
    let disk = Arc::new(Limited { disk: rig.disk.clone(), link, mkdir });
    Log::examine(disk, rig.config.clone()).unwrap().accept_stepped(vote(9)).unwrap()
}

/// An append of entries that `tag` tells from others of the same term.
fn append(indexes: RangeInclusive<u64>, term: u64, tag: u8) -> Op {
    let entry = |index| Entry {
        index: Index(index),
        term: Term(term),
        kind: tag,
        payload: vec![tag; 300].into(),
    };
    Op::Append(indexes.map(entry).collect())
}

/// A log whose 2,000 entries are all in one segment.
fn one_segment(term: u64) -> Rig {
    let mut rig = Rig::new();
    rig.config.segment_size = 1 << 20;
    apply(&mut rig.open(), append(1..=2000, term, 1));
    rig
}

/// Flips a bit in the 92nd record of the last segment. Returns the last entry before it.
fn damage(rig: &Rig) -> u64 {
    rig.disk.crash();
    rig.disk.flip_bit(&rig.inspect().tail.unwrap().path, FIRST_RECORD + 30_000).unwrap();
    rig.inspect().terms.last().index.0
}

fn damage_last_entry(rig: &Rig) -> u64 {
    rig.disk.crash();
    let tail = rig.inspect().tail.unwrap();
    rig.disk.flip_bit(&tail.path, tail.end_offset - 1).unwrap();
    rig.inspect().terms.last().index.0
}

fn salvageable(rig: &Rig) -> Vec<(u64, u64)> {
    rig.disk.crash();
    let ranges = Salvage::scan(rig.seam(), &rig.config.dir).unwrap().with_corrections().ranges();
    ranges.iter().map(|range| (range.start().0, range.end().0)).collect()
}

#[test]
fn a_repair_without_hard_links_or_room_opens_the_log_and_destroys_nothing() {
    for limits in LIMITS {
        let rig = one_segment(0);
        damage(&rig);
        for _ in 0..2 {
            open_limited(&rig, limits).run_until_idle();
            rig.disk.power_loss();
            assert_eq!(salvageable(&rig), [(1, 2000)], "{limits:?}");
        }
    }
}

#[test]
fn a_segment_that_is_kept_in_place_is_not_reused_and_a_later_open_moves_it() {
    for limits in LIMITS {
        let rig = Rig::killed_at(50);
        let tail = rig.inspect().tail.unwrap();
        rig.disk.flip_bit(&tail.path, tail.end_offset - 2000).unwrap();
        let records = |path: &Path| {
            rig.disk.read(path).unwrap()[FIRST_RECORD as usize..tail.end_offset as usize].to_vec()
        };
        let (before, last) = (records(&tail.path), rig.inspect().terms.last().index.0);
        let mut log = open_limited(&rig, limits);
        fill(&mut log, last + 1..=300);
        apply(&mut log, Op::TruncatePrefix { through: Index(300), retain_bytes: 0 });
        fill(&mut log, 301..=600);
        rig.disk.power_loss();
        assert!(records(&tail.path) == before, "{limits:?}");

        open_limited(&rig, LIMITS[0]).close().unwrap();
        let names = rig.disk.list(&rig.path("cut-off")).unwrap();
        assert!(records(&rig.path("cut-off").join(&names[0])) == before, "{limits:?}");
    }
}

/// All terms are 0, as the openraft adapter stores them.
#[test]
fn a_salvage_after_a_second_repair_brings_back_nothing_that_the_first_gave_up() {
    let rig = one_segment(0);
    let last = damage(&rig);
    apply(&mut rig.open(), append(last + 1..=300, 0, 2));
    assert_eq!(salvageable(&rig), [(1, 300)]);
    damage(&rig);
    rig.open().close().unwrap();
    assert_eq!(salvageable(&rig), [(1, 300)]);
}

/// A follower lost entries, and got the very same ones again from its leader.
#[test]
fn a_salvage_after_a_second_repair_keeps_entries_that_were_fetched_again() {
    let rig = one_segment(3);
    let last = damage(&rig);
    apply(&mut rig.open(), append(last + 1..=2000, 3, 1));
    damage(&rig);
    rig.open().close().unwrap();
    assert_eq!(salvageable(&rig), [(1, 2000)]);
}

#[test]
fn two_repairs_with_no_entry_between_them_both_count() {
    let rig = one_segment(1);
    damage_last_entry(&rig);
    rig.open().close().unwrap();
    damage(&rig);
    rig.open().close().unwrap();
    assert_eq!(salvageable(&rig), [(1, 2000)]);
}

#[test]
fn a_salvage_leaves_out_entries_that_were_truncated_before_a_repair() {
    let rig = one_segment(1);
    rig.disk.crash();
    apply(&mut rig.open(), Op::TruncateSuffix { from: Index(501) });
    damage(&rig);
    assert_eq!(salvageable(&rig), [(1, 500)]);
    rig.open().close().unwrap();
    assert_eq!(salvageable(&rig), [(1, 500)]);
}

#[test]
fn a_salvage_leaves_out_entries_that_were_truncated_after_a_repair() {
    let rig = one_segment(1);
    damage_last_entry(&rig);
    apply(&mut rig.open(), Op::TruncateSuffix { from: Index(501) });
    assert_eq!(salvageable(&rig), [(1, 500)]);
}

#[test]
fn no_crash_leaves_a_new_entry_before_those_that_a_repair_cut_off() {
    let rig = one_segment(0);
    let last = damage(&rig);
    let mut log = rig.open();
    log.run_until_idle();
    rig.disk.record_forks(true);
    apply(&mut log, append(last + 1..=last + 1, 0, 2));
    for (killed, power_is_lost) in
        rig.disk.take_forks().iter().flat_map(|it| [(it, false), (it, true)])
    {
        let rig = Rig { disk: killed.fork(), config: rig.config.clone() };
        rig.disk.record_forks(false);
        crash(&rig.disk, power_is_lost);
        let end = rig.inspect().terms.last().index.0;
        let found = salvageable(&rig);
        assert!(found == [(1, end)] || (end == last && found == [(1, 2000)]), "{end}: {found:?}");
    }
}

#[test]
fn a_reset_to_a_later_snapshot_keeps_the_entries_behind_it_if_they_are_of_its_history() {
    for (term, expected) in [(2, vec![(501, 2000)]), (1, vec![]), (3, vec![])] {
        let rig = one_segment(2);
        damage(&rig);
        apply(&mut rig.open(), Op::Reset(Position { term: Term(term), index: Index(500) }));
        assert_eq!(salvageable(&rig), expected, "term {term}");
    }
}

#[test]
fn repairs_do_not_fill_the_disk() {
    let mut rig = Rig::new();
    rig.config.segment_size = 1 << 20;
    let (mut used, mut last) = (Vec::new(), 0);
    for _ in 0..12 {
        let mut log = rig.open();
        log.run_until_idle();
        apply(&mut log, append(last + 1..=last + 10, 1, 1));
        apply(&mut log, Op::TruncatePrefix { through: Index(last + 10), retain_bytes: 0 });
        used.push(rig.disk.used_bytes() >> 20);
        last = damage_last_entry(&rig);
    }
    assert!(used[11] <= used[2] + 2, "segments' worth of space after each repair: {used:?}");
}

#[test]
fn on_a_full_disk_a_repaired_log_still_takes_entries() {
    for loses_lists in [false, true] {
        let rig = one_segment(0);
        damage(&rig);
        if loses_lists {
            for name in ["list.a", "list.b"] {
                rig.disk.flip_bit(&rig.path(name), 20).unwrap();
            }
        }
        rig.disk.set_capacity(Some(rig.disk.used_bytes()));
        let last = rig.inspect().terms.last().index.0;
        apply(&mut rig.open(), append(last + 1..=last + 10, 1, 1));
    }
}

#[test]
fn the_prefix_is_sound_after_a_repair() {
    for (is_closed, is_bad_sector) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut before = Rig::new();
        before.config.segment_size = 1 << 20;
        let mut log = before.open();
        fill(&mut log, 1..=300);
        if is_closed {
            log.close().unwrap();
        }
        before.disk.crash();
        let tail = before.inspect().tail.unwrap();
        for offset in (FIRST_RECORD..tail.end_offset).step_by(4096) {
            // The second is the block with the segment's index.
            for offsets in [&[offset][..], &[offset, 8192]] {
                let rig = before.fork();
                for &at in offsets {
                    if is_bad_sector {
                        rig.disk.spoil_sector(&tail.path, at).unwrap();
                    } else {
                        rig.disk.flip_bit(&tail.path, at + 50).unwrap();
                    }
                }
                let last = rig.examine().unwrap().terms.last().index.0;
                let mut log = rig.open();
                fill(&mut log, last + 1..=400);
                let mut next = Some(Index(1));
                while let Some(from) = next {
                    next = log.reader().scrub(from, 1 << 20).unwrap();
                }
                assert_holds(&log.reader(), 1..=400);
            }
        }
    }
}

#[test]
fn repairs_that_fail_or_are_interrupted_again_and_again_keep_everything() {
    for (seed, loses_lists) in (0..1500).flat_map(|seed| [(seed, false), (seed, true)]) {
        let mut rng = fastrand::Rng::with_seed(seed);
        let rig = Rig { disk: FaultDisk::new(seed), ..Rig::new() };
        rig.disk.mount_volatile(Path::new("/run")).unwrap();
        rig.disk.set_garbling(true);
        let mut log = rig.open();
        log.run_until_idle();
        log.submit(Op::Append(entries(1..=150))).unwrap();
        for step in [Step::Write, Step::Sync, Step::Mark] {
            log.step(step);
        }
        rig.disk.crash();
        if loses_lists {
            for name in ["list.a", "list.b"] {
                rig.disk.delete(&rig.path(name)).unwrap();
            }
        } else {
            rig.disk.flip_bit(&rig.segment_files()[0], FIRST_RECORD + 3000).unwrap();
        }
        for _ in 0..4 {
            let fault = [Fault::Write, Fault::Sync][rng.usize(..2)];
            if rng.bool() {
                rig.disk.halt_after(rng.u64(..40));
            } else {
                rig.disk.fail_after(fault, rng.u64(..20));
            }
            if let Ok(mut log) = rig.examine().and_then(|found| found.accept_stepped(vote(1))) {
                for _ in 0..20 {
                    log.step(Step::Background);
                }
            }
            crash(&rig.disk, rng.bool());
            rig.disk.set_failing(fault, false);
        }
        rig.open().run_until_idle();
        rig.disk.power_loss();
        assert_eq!(salvageable(&rig), [(1, 150)], "seed {seed}, lists lost: {loses_lists}");
    }
}
