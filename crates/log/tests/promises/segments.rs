//! What segments cost in space and in work.

use tidemark_disk::Fault;
use tidemark_log::{Entry, Index, Mode, Notice, Op, Step};

use crate::rig::{Rig, apply, assert_holds, entries, fill};

#[test]
fn prefix_truncation_drops_whole_segments_and_retains_what_was_asked() {
    let rig = Rig::killed_at(1000);
    let mut log = rig.open();
    let notices =
        apply(&mut log, Op::TruncatePrefix { through: Index(800), retain_bytes: 100_000 });
    let Some(&Notice::PrefixTruncated { base }) = notices.last() else { panic!("{notices:?}") };
    // A batch of ten takes one or two blocks.
    assert!((400..=800 - 100_000 / 820).contains(&base.index.0), "{base}");
    assert_holds(&log.reader(), base.index.0 + 1..=1000);

    let changes = rig.disk.changes();
    apply(&mut log, Op::TruncatePrefix { through: Index(800), retain_bytes: 100_000 });
    assert_eq!(rig.disk.changes(), changes, "a trim that drops nothing touches no file");
}

#[test]
fn a_truncated_log_runs_on_the_same_few_files() {
    let rig = Rig::new();
    let mut log = rig.open();
    for last in (100..=5000).step_by(100) {
        fill(&mut log, last - 99..=last);
        apply(&mut log, Op::TruncatePrefix { through: Index(last), retain_bytes: 0 });
    }
    assert!(*rig.segment_files().last().unwrap() < rig.path("0000000008.seg"));
    let stats = log.stats();
    assert!(stats.segment_waits <= 1 && stats.unprepared_segments <= 8, "{stats:?}");
    assert!(stats.disk_bytes.abs_diff(rig.disk.used_bytes()) < rig.disk.used_bytes() / 3);
}

#[test]
fn restarts_and_suffix_truncations_do_not_each_cost_a_segment_of_space() {
    let mut rig = Rig::new();
    rig.config.segment_size = 1 << 20;
    for index in 1..=20 {
        let mut log = rig.open();
        log.run_until_idle();
        fill(&mut log, index..=index + 1);
        apply(&mut log, Op::TruncateSuffix { from: Index(index + 1) });
    }
    assert!(rig.disk.used_bytes() < 4 << 20, "{}", rig.disk.used_bytes());
}

#[test]
fn opening_reads_no_more_of_a_long_log_than_of_a_short_one() {
    let rig = Rig::killed_at(10_000);
    rig.disk.fail_after(Fault::Read, 16);
    assert_eq!(rig.open().reader().terms().last().index, Index(10_000));
    // An open survives one failed read, so only this shows that it has not come to that one.
    assert!((0..=16).any(|_| rig.seam().read(&rig.path("list.a")).is_err()));
}

#[test]
fn the_segment_size_may_change_between_opens() {
    let mut rig = Rig::new();
    for (size, round) in [4 << 20, 4096, 50_000, 8192].into_iter().zip(0..) {
        rig.config.segment_size = size;
        let mut log = rig.open();
        fill(&mut log, round * 300 + 1..=round * 300 + 300);
        apply(&mut log, Op::TruncatePrefix { through: Index(round * 200), retain_bytes: 0 });
        assert_holds(&log.reader(), round * 200 + 1..=round * 300 + 300);
    }
}

#[test]
fn a_relaxed_sync_begins_in_time_for_the_limit_on_entries() {
    let mut rig = Rig::new();
    (rig.config.mode, rig.config.unsynced_entries_max) = (Mode::Relaxed, 20);
    let mut log = rig.open();
    for index in 1..=10 {
        assert!(!log.sync_is_due());
        log.submit(Op::Append(entries(index..=index))).unwrap();
        assert!(matches!(log.step(Step::Write)[..], [Notice::Written { .. }]));
    }
    assert!(log.sync_is_due());
}

/// "Changes take effect in the order in which they were submitted." A host appends an entry that
/// replaces the older ones, and then lets those go. A crash must not keep the second change alone.
#[test]
fn a_prefix_truncation_does_not_overtake_an_append() {
    let rig = Rig::new();
    let mut log = rig.open();
    fill(&mut log, 1..=600);
    log.submit(Op::Append(entries(601..=601))).unwrap();
    log.submit(Op::TruncatePrefix { through: Index(600), retain_bytes: 0 }).unwrap();
    log.step(Step::Write);
    log.step(Step::Background);
    rig.disk.set_forgetting(true);
    rig.disk.power_loss();
    let terms = rig.examine().unwrap().terms;
    assert!(terms.base().index == Index(0) || terms.last().index == Index(601), "{terms:?}");
}

#[test]
fn a_prefix_truncation_that_retains_less_does_not_overtake_an_append() {
    let rig = Rig::new();
    let mut log = rig.open();
    fill(&mut log, 1..=600);
    apply(&mut log, Op::TruncatePrefix { through: Index(600), retain_bytes: 1 << 30 });
    log.submit(Op::Append(entries(601..=601))).unwrap();
    log.submit(Op::TruncatePrefix { through: Index(600), retain_bytes: 0 }).unwrap();
    log.step(Step::Write);
    log.step(Step::Background);
    rig.disk.set_forgetting(true);
    rig.disk.power_loss();
    let terms = rig.examine().unwrap().terms;
    assert!(terms.base().index == Index(0) || terms.last().index == Index(601), "{terms:?}");
}

#[test]
fn prefix_truncations_take_effect_although_each_is_replaced_before_its_sync() {
    let rig = Rig::new();
    let mut log = rig.open();
    fill(&mut log, 1..=600);
    for index in 601..=603 {
        log.submit(Op::Append(entries(index..=index))).unwrap();
        log.submit(Op::TruncatePrefix { through: Index(index - 1), retain_bytes: 0 }).unwrap();
        log.step(Step::Write);
        log.step(Step::Background);
        assert_eq!(rig.inspect().terms.base().index > Index(0), index > 601);
        log.step(Step::Sync);
    }
}

#[test]
fn segments_that_were_sealed_early_just_before_a_stop_give_their_space_back() {
    for closes in [true, false] {
        let mut rig = Rig::new();
        rig.config.segment_size = 1 << 20;
        for index in (1..=40).step_by(2) {
            let mut log = rig.open();
            log.run_until_idle();
            fill(&mut log, index..=index + 1);
            // The process ends before the background work has had a turn.
            for op in [
                Op::TruncateSuffix { from: Index(index + 1) },
                Op::Append(entries(index + 1..=index + 1)),
            ] {
                log.submit(op).unwrap();
                log.step(Step::Write);
            }
            if closes { log.close().unwrap() } else { drop(log) }
        }
        let mut log = rig.open();
        log.run_until_idle();
        let used = rig.disk.used_bytes();
        assert!(used < 4 << 20 && used < 2 * log.stats().disk_bytes, "{used}");
        assert_holds(&log.reader(), 1..=40);
    }
}

#[test]
fn reading_ahead_gives_the_same_entries_and_none_that_were_replaced() {
    let mut rig = Rig::new();
    rig.config.segment_size = 1 << 20;
    let mut log = rig.open();
    apply(&mut log, Op::Append(entries(1..=30_000)));
    let (plain, ahead, mut rng) =
        (log.reader(), log.reader().reading_ahead(), fastrand::Rng::with_seed(1));
    let mut next = Index(1);
    while next <= plain.terms().last().index {
        let (through, bytes_max) = (next + rng.u64(..400), rng.usize(..200_000));
        let read = ahead.entries(next, through, bytes_max).unwrap();
        assert!(read == plain.entries(next, through, bytes_max).unwrap(), "from {next}");
        let before = std::mem::replace(&mut next, read[read.len() - 1].index + 1);
        if (before..next).contains(&Index(20_000)) {
            apply(&mut log, Op::TruncateSuffix { from: next + 5 });
            let others = entries(next.0 + 5..=25_000)
                .into_iter()
                .map(|it| Entry { payload: "other".into(), ..it });
            apply(&mut log, Op::Append(others.collect()));
        }
    }
    assert_eq!(next, Index(25_001));
}
