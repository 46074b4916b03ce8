//! A tail that was cut off comes back whole or not at all, and only to the log that lost it.

use tidemark_log::{Disk, Entry, Index, Op, SteppedLog, Term, Verdict};

use crate::rig::{Rig, apply, assert_holds, crash, entries, entry, vote};

const BAD: u64 = 45;
const LAST: u64 = 60;

/// A log that is open, and was cut before the entry [`BAD`].
fn cut_log() -> (Rig, SteppedLog) {
    let rig = Rig::new();
    let mut log = rig.open();
    apply(&mut log, Op::Save(vote(9)));
    apply(&mut log, Op::Append(entries(1..=BAD)));
    let tail = rig.inspect().tail.unwrap();
    apply(&mut log, Op::Append(entries(BAD + 1..=LAST)));
    rig.disk.crash();
    rig.disk.flip_bit(&tail.path, tail.end_offset - 1).unwrap();
    let log = rig.open();
    (rig, log)
}

fn stage(log: &SteppedLog) {
    let cut = log.reader().cut().unwrap();
    log.reader().stage_tail(cut, &entries(cut.after().index.0 + 1..=LAST)).unwrap();
}

fn attach(rig: &Rig) -> tidemark_log::Result<SteppedLog> {
    let mut found = rig.examine()?;
    found.attach_tail(|_| true);
    found.accept_stepped(vote(9))
}

fn end_after_restart(rig: &Rig) -> u64 {
    rig.disk.crash();
    attach(rig).unwrap().reader().terms().last().index.0
}

fn staged_file(rig: &Rig) -> Option<std::path::PathBuf> {
    let names = rig.disk.list(&rig.config.dir).unwrap();
    names.iter().find(|name| name.starts_with("tail.")).map(|name| rig.path(name))
}

fn assert_keeps_the_rest(log: &SteppedLog) {
    let kept = log.reader().entries_around_cut().unwrap().split_off(&Index(BAD));
    assert!(kept.into_values().eq(entries(BAD + 1..=LAST)));
}

#[test]
fn a_crash_at_any_step_leaves_the_whole_tail_or_all_that_was_kept() {
    let (staged, log) = cut_log();
    stage(&log);
    assert_keeps_the_rest(&log);
    staged.disk.crash();
    for power_is_lost in [false, true] {
        for step in 0.. {
            let rig = staged.fork();
            rig.disk.halt_after(step);
            let has_ended = attach(&rig).is_ok();
            crash(&rig.disk, power_is_lost);
            assert_eq!(rig.examine().unwrap().verdict, Verdict::Clean);
            let mut log = rig.open();
            if log.reader().cut().is_some() {
                assert!(!has_ended);
                assert_keeps_the_rest(&log);
                stage(&log);
                rig.disk.crash();
                log = attach(&rig).unwrap();
            }
            apply(&mut log, Op::Append(vec![entry(LAST + 1)]));
            rig.disk.power_loss();
            assert_holds(&rig.open().reader(), 1..=LAST + 1);
            if has_ended {
                break;
            }
        }
    }
}

#[test]
fn a_log_that_has_changed_since_takes_no_staged_tail() {
    let other = Entry { term: Term(9), ..entry(BAD) };
    for (change, last) in [
        (Op::Append(vec![other]), BAD),
        (Op::TruncateSuffix { from: Index(40) }, 39),
        (Op::Reset(entry(50).position()), 50),
    ] {
        let (rig, mut log) = cut_log();
        stage(&log);
        apply(&mut log, change);
        assert_eq!(end_after_restart(&rig), last);
        assert_eq!(staged_file(&rig), None);
    }
}

#[test]
fn a_tail_continues_a_log_that_was_reset_into_it() {
    let (rig, mut log) = cut_log();
    apply(&mut log, Op::Reset(entry(47).position()));
    stage(&log);
    assert_eq!(end_after_restart(&rig), LAST);
    assert_holds(&rig.inspect().reader, 48..=LAST);
}

#[test]
fn a_tail_continues_a_log_that_was_sent_a_part_of_it_unless_that_is_truncated() {
    let (rig, mut log) = cut_log();
    apply(&mut log, Op::Append(entries(BAD..=52)));
    assert_keeps_the_rest(&log);
    stage(&log);
    let killed = rig.fork();
    assert_eq!(end_after_restart(&killed), LAST);
    assert_holds(&killed.inspect().reader, 1..=LAST);
    apply(&mut log, Op::TruncateSuffix { from: Index(50) });
    assert_eq!(log.reader().cut(), None);
}

#[test]
fn no_part_of_a_damaged_or_refused_tail_is_attached() {
    let (rig, log) = cut_log();
    stage(&log);
    rig.disk.crash();
    assert!(!rig.examine().unwrap().attach_tail(|_| false));
    rig.disk.flip_bit(&staged_file(&rig).unwrap(), 15_000).unwrap();
    assert_eq!(end_after_restart(&rig), BAD - 1);
    rig.disk.crash();
    assert_keeps_the_rest(&rig.open());
}
