//! A sector that gives `EIO` is damage like any other. A disk that fails for a while is not.

use std::path::{Path, PathBuf};

use tidemark_log::disk::Fault;
use tidemark_log::{Disk, Error, Index, Mode, Op, Position, Salvage, Step, Verdict};

use crate::rig::{Rig, apply, assert_holds, crash, entries, fill, vote};

const BLOCK: u64 = 4096;
const LAST: u64 = 100;

/// Logs that end at `LAST`, and stopped in different ways.
fn stopped_logs() -> Vec<Rig> {
    let mut rigs = Vec::new();
    for (mode, power_is_lost) in
        [(Mode::Strict, false), (Mode::Strict, true), (Mode::Relaxed, false), (Mode::Relaxed, true)]
    {
        let mut rig = Rig::new();
        rig.config.mode = mode;
        let mut log = rig.open();
        apply(&mut log, Op::Save(vote(9)));
        fill(&mut log, 1..=LAST - 1);
        log.submit(Op::Append(entries(LAST..=LAST))).unwrap();
        log.step(Step::Write);
        log.step(Step::Sync);
        let unmarked = rig.fork();
        apply(&mut log, Op::Sync);
        let marked = rig.fork();
        log.close().unwrap();
        let all = [unmarked, marked, rig];
        for rig in &all {
            crash(&rig.disk, power_is_lost);
        }
        rigs.extend(all);
    }
    rigs
}

/// The file and the offset of every block of the log.
fn blocks(rig: &Rig) -> Vec<(PathBuf, u64)> {
    let paths = rig.disk.list(&rig.config.dir).unwrap().into_iter().map(|name| rig.path(&name));
    let blocks_of = |path: PathBuf| {
        let offsets = (0..rig.disk.stat(&path).unwrap().len).step_by(BLOCK as usize);
        offsets.map(move |offset| (path.clone(), offset))
    };
    paths.flat_map(blocks_of).collect()
}

fn with_bad_sector(before: &Rig, path: &Path, offset: u64) -> Rig {
    let rig = before.fork();
    rig.disk.spoil_sector(path, offset).unwrap();
    rig
}

/// What an open concludes, and which entries can be read afterwards.
fn outcome(rig: &Rig) -> (Verdict, Option<Position>, Index, Vec<bool>) {
    let found = rig.examine().unwrap();
    assert_eq!((&found.meta, found.copied), (&vote(9), None));
    let (verdict, intent, last) = (found.verdict.clone(), found.intent, found.terms.last().index);
    let mut log = found.accept_stepped(vote(9)).unwrap();
    let is_readable = |index| match log.reader().entries(Index(index), Index(index), 0) {
        Ok(read) if read == entries(index..=index) => true,
        Err(Error::Damaged { .. }) => false,
        other => panic!("entry {index}: {other:?}"),
    };
    let readable = (1..=last.0).map(is_readable).collect();

    fill(&mut log, last.0 + 1..=LAST + 50);
    rig.disk.crash();
    assert_eq!(rig.examine().unwrap().verdict, Verdict::Clean);
    assert_holds(&rig.inspect().reader, last.0 + 1..=LAST + 50);
    (verdict, intent, last, readable)
}

#[test]
fn a_bad_sector_anywhere_does_exactly_what_a_corrupt_block_there_does() {
    let mut losses = 0;
    for before in stopped_logs() {
        for (path, offset) in blocks(&before) {
            let corrupt = before.fork();
            corrupt.disk.overwrite(&path, offset, &[0x5a; BLOCK as usize]).unwrap();
            let got = outcome(&with_bad_sector(&before, &path, offset));
            assert_eq!(got, outcome(&corrupt), "{path:?} at {offset}");

            let (verdict, intent, last, _) = got;
            let is_reported = matches!(verdict, Verdict::PossiblyLost { .. }) || intent.is_some();
            assert!(last == Index(LAST) || is_reported, "{path:?} at {offset}: {verdict:?}");
            losses += usize::from(last < Index(LAST));
        }
    }
    assert!(losses >= 12, "only {losses} sectors held entries of a tail");
}

#[test]
fn two_unreadable_mark_blocks_are_a_possible_loss() {
    let before = Rig::killed_at(LAST);
    let tail = before.inspect().tail.unwrap();
    let rig = with_bad_sector(&before, &tail.path, 0);
    rig.disk.spoil_sector(&tail.path, BLOCK).unwrap();
    rig.disk.power_loss();
    assert_eq!(rig.examine().unwrap().bad_blocks, [(tail.path.clone(), 0), (tail.path, BLOCK)]);
    assert!(matches!(outcome(&rig).0, Verdict::PossiblyLost { exact_mark: None, .. }));
}

#[test]
fn a_bad_sector_behind_the_record_spoils_neither_copy_of_it() {
    let rig = Rig::killed_at(LAST);
    for name in ["meta.a", "meta.b", "list.a", "list.b"] {
        rig.disk.spoil_sector(&rig.path(name), BLOCK).unwrap();
    }
    assert_eq!(outcome(&rig).2, Index(LAST));
}

#[test]
fn the_entries_behind_a_bad_sector_are_kept_for_a_salvage() {
    let before = Rig::killed_at(50);
    let tail = before.inspect().tail.unwrap();
    let rig = with_bad_sector(&before, &tail.path, tail.end_offset - 2 * BLOCK);
    assert!(rig.examine().unwrap().terms.last().index < Index(50));
    rig.open().close().unwrap();
    let salvage = Salvage::scan(rig.seam(), &rig.config.dir).unwrap();
    let mut config = rig.config.clone();
    config.dir = "/new".into();
    salvage.write_to(config.clone(), Position::default(), |_| Some((0, "".into()))).unwrap();
    assert_holds(&Rig { disk: rig.disk, config }.inspect().reader, 50..=50);
}

#[test]
fn a_disk_that_fails_for_a_while_does_not_pass_for_missing_entries_in_a_salvage() {
    let before = Rig::killed_at(LAST);
    for (successes, failures) in (0..16).flat_map(|a| [1, 2, 5, 13, 30, u64::MAX].map(|b| (a, b))) {
        let rig = before.fork();
        rig.disk.fail_for_a_while(Fault::Read, successes, failures);
        if let Ok(salvage) = Salvage::scan(rig.seam(), &rig.config.dir) {
            assert_eq!(salvage.ranges(), [Index(1)..=Index(LAST)], "{successes}, {failures}");
        }
    }
}

/// If such an open cut the log, one outage of shared storage could cut it on every node.
#[test]
fn a_disk_that_fails_every_read_for_a_while_costs_no_entry() {
    for before in stopped_logs() {
        let conclusion =
            |rig: &Rig| rig.examine().map(|it| (it.terms.last(), it.verdict, it.intent));
        let expected = conclusion(&before.fork()).unwrap();
        for successes in 0..16 {
            for failures in (1..100).chain([u64::MAX]) {
                let rig = before.fork();
                rig.disk.fail_for_a_while(Fault::Read, successes, failures);
                match conclusion(&rig) {
                    // Without the runtime copy, which has no second read, there may be more doubt.
                    Ok(got) => assert_eq!(got.0, expected.0, "{successes}, {failures}"),
                    Err(error) => assert!(matches!(error, Error::Io { .. }), "{error}"),
                }
                rig.disk.crash();
                assert_eq!(conclusion(&rig).unwrap(), expected);
            }
        }
    }
}
