//! The power fails just after the last fsync, and that write is damaged as well.

use std::sync::mpsc;
use std::time::Duration;

use tidemark_log::{Found, Notice, Op, Step, SteppedLog, Tail, Verdict};

use crate::rig::{Rig, entries, entry, fill, vote};

/// A log whose entries up to 10 are durable, and whose entry 11 has had its own fsync.
fn synced_to_11(rig: &Rig) -> SteppedLog {
    let mut log = rig.open();
    fill(&mut log, 1..=10);
    let ticket = log.submit(Op::Append(entries(11..=11))).unwrap();
    log.step(Step::Write);
    let notices = log.step(Step::Sync);
    assert!(matches!(notices[..], [Notice::Synced { ticket: it }] if it == ticket), "{notices:?}");
    log
}

/// What an open finds after a power cut, with the last entry flipped, zeroed and truncated.
fn after_each_damage(rig: &Rig) -> [Found; 3] {
    let Tail { path, end_offset } = rig.inspect().tail.unwrap();
    let record_len = 28 + entry(11).payload.len();
    let start = end_offset - record_len as u64;
    [0, 1, 2].map(|damage| {
        let rig = rig.fork();
        rig.disk.power_loss();
        match damage {
            0 => rig.disk.flip_bit(&path, end_offset - 1),
            1 => rig.disk.overwrite(&path, start, &vec![0; record_len]),
            _ => rig.disk.truncate(&path, start),
        }
        .unwrap();
        rig.examine().unwrap()
    })
}

#[test]
fn damage_is_noticed_from_the_moment_that_an_entry_is_reported_durable() {
    let rig = Rig::new();
    let mut log = synced_to_11(&rig);
    assert!(log.mark_is_due());
    assert!(matches!(log.step(Step::Mark)[..], [Notice::Durable { .. }]));
    for found in after_each_damage(&rig) {
        let Verdict::PossiblyLost { exact_mark, .. } = found.verdict else { panic!("{found:?}") };
        assert_eq!(exact_mark, Some(entry(11).position()));
    }
}

#[test]
fn damage_to_an_entry_that_is_only_synced_leaves_an_intent() {
    let rig = Rig::new();
    let _log = synced_to_11(&rig);
    for found in after_each_damage(&rig) {
        assert!(!matches!(found.verdict, Verdict::PossiblyLost { .. }), "{found:?}");
        assert_eq!(found.intent, Some(entry(11).position()));
    }
    rig.disk.power_loss();
    let undamaged = rig.fork().examine().unwrap();
    assert_eq!((undamaged.verdict, undamaged.intent), (Verdict::Clean, None));
}

/// A mark that reached the disk before its entry would turn a torn write into a loss.
#[test]
fn no_batch_is_marked_before_its_fsync_has_ended() {
    let rig = Rig::new();
    let mut log = synced_to_11(&rig);
    let mut last = 11;
    for batch in 0..60 {
        if batch % 3 == 0 {
            log.run_until_idle();
        }
        let first = last + 1;
        last = first + batch % 4;
        log.submit(Op::Append(entries(first..=last))).unwrap();
        log.step(Step::Write);
        log.step(Step::Sync);
        let cut_off = rig.fork();
        cut_off.disk.power_loss();
        let Tail { path, end_offset } = cut_off.inspect().tail.unwrap();
        assert_eq!(cut_off.inspect().terms.last(), entry(last).position());
        cut_off.disk.flip_bit(&path, end_offset - 1).unwrap();
        let found = cut_off.examine().unwrap();
        assert!(!matches!(found.verdict, Verdict::PossiblyLost { .. }), "batch {batch}: {found:?}");
    }
}

#[test]
fn the_next_batch_carries_the_mark_without_an_fsync_of_its_own() {
    let rig = Rig::new();
    let mut log = synced_to_11(&rig);
    let mark_syncs = log.stats().mark_syncs;
    log.submit(Op::Append(entries(12..=12))).unwrap();
    log.step(Step::Write);
    let notices = log.step(Step::Sync);
    assert!(matches!(notices[..], [Notice::Durable { .. }, Notice::Synced { .. }]), "{notices:?}");
    assert_eq!(log.stats().mark_syncs, mark_syncs);
}

/// Only the damaged block marked entry 11, but the other shows that it had been written.
#[test]
fn damage_to_the_newest_mark_does_not_hide_damage_to_the_entry() {
    let rig = Rig::new();
    let mut log = synced_to_11(&rig);
    log.step(Step::Mark);
    let path = rig.inspect().tail.unwrap().path;
    for block in [0, 4096] {
        let rig = rig.fork();
        rig.disk.flip_bit(&path, block + 30).unwrap();
        for found in after_each_damage(&rig) {
            assert!(matches!(found.verdict, Verdict::PossiblyLost { exact_mark: None, .. }));
        }
    }
}

/// One fsync wrote entry 11 and the only block that names it.
#[test]
fn damage_to_an_entry_and_to_the_block_with_its_intent_leaves_an_intent() {
    let rig = Rig::new();
    let _log = synced_to_11(&rig);
    let path = rig.inspect().tail.unwrap().path;
    for block in [0, 4096] {
        let rig = rig.fork();
        rig.disk.flip_bit(&path, block + 30).unwrap();
        for found in after_each_damage(&rig) {
            assert!(found.intent >= Some(entry(11).position()), "{found:?}");
        }
    }
}

/// A power loss may leave anything in a block that was being written, zeroes too.
#[test]
fn a_mark_that_a_power_loss_left_blank_is_no_loss() {
    let rig = Rig::new();
    let mut log = synced_to_11(&rig);
    let path = rig.inspect().tail.unwrap().path;
    let before = rig.seam().read(&path).unwrap();
    let cut_off = rig.fork();
    log.step(Step::Mark);
    let first_block_was_written = before[..4096] != rig.seam().read(&path).unwrap()[..4096];
    let block = if first_block_was_written { 0 } else { 4096 };

    cut_off.disk.power_loss();
    for left in [0xA5, 0] {
        let rig = cut_off.fork();
        // All that is not zero in a mark block is in its first sector.
        rig.disk.overwrite(&path, block, &[left; 512]).unwrap();
        let found = rig.examine().unwrap();
        assert_eq!(found.terms.last(), entry(11).position());
        assert_eq!(found.verdict, Verdict::Clean, "with a sector of {left:#x}");
    }
}

#[test]
fn a_sync_does_not_wait_for_the_marks_delay() {
    let mut rig = Rig::new();
    rig.config.mark_delay = Duration::from_hours(1);
    let (sender, notices) = mpsc::channel();
    let log = rig.examine().unwrap().accept(vote(9), move |it| drop(sender.send(it))).unwrap();
    log.append(entries(1..=1)).unwrap();
    let is_news = |notice: &Notice| !matches!(notice, Notice::Written { .. });
    assert!(matches!(notices.iter().find(is_news), Some(Notice::Synced { .. })));
    let sync = log.sync().unwrap();
    assert!(notices.iter().any(|it| matches!(it, Notice::Durable { ticket } if ticket == sync)));
}

/// Appends entries 1 to 11 to a log that does not wait for its ack mark, and stops as soon as entry
/// 11 has had its fsync.
fn durable_to_11_after_one_fsync() -> Rig {
    let mut rig = Rig::new();
    rig.config.wait_for_ack_mark = false;
    let mut log = rig.open();
    fill(&mut log, 1..=10);
    let ticket = log.submit(Op::Append(entries(11..=11))).unwrap();
    log.step(Step::Write);
    let notices = log.step(Step::Sync);
    assert!(matches!(notices[..], [Notice::Durable { ticket: it }] if it == ticket), "{notices:?}");
    rig
}

#[test]
fn without_the_wait_for_the_ack_mark_an_entry_survives_a_power_loss_after_one_fsync() {
    let rig = durable_to_11_after_one_fsync();
    rig.disk.power_loss();
    let found = rig.examine().unwrap();
    assert_eq!((found.verdict, found.terms.last()), (Verdict::Clean, entry(11).position()));
}

#[test]
fn without_the_wait_for_the_ack_mark_a_reported_loss_reaches_the_last_fsync() {
    let rig = durable_to_11_after_one_fsync();
    rig.disk.power_loss();
    // Damage entry 1, which the ack mark covers. Entry 11 is in the second segment.
    let first_record = 3 * 4096;
    rig.disk.flip_bit(&rig.segment_files()[0], first_record).unwrap();
    // What counts is how the log was written, and not how it is opened.
    for opens_with_the_wait in [false, true] {
        let mut rig = rig.fork();
        rig.config.wait_for_ack_mark = opens_with_the_wait;
        let found = rig.examine().unwrap();
        let Verdict::PossiblyLost { exact_mark, .. } = found.verdict else { panic!("{found:?}") };
        assert_eq!(exact_mark, Some(entry(11).position()));
    }
}

#[test]
fn a_quiet_log_spends_two_fsyncs_on_an_entry_and_either_block_then_proves_it() {
    let rig = Rig::new();
    let mut log = rig.open();
    for index in 1..=11 {
        fill(&mut log, index..=index);
    }
    assert_eq!((log.stats().sync_entries.count, log.stats().mark_syncs), (11, 11));
    let path = rig.inspect().tail.unwrap().path;
    for block in [0, 4096] {
        let rig = rig.fork();
        rig.disk.flip_bit(&path, block + 30).unwrap();
        assert_eq!(rig.inspect().synced_mark, entry(11).position());
    }
}

/// The first fsync in a segment carries the ack mark for the last entries of the segment before. The
/// segment's other block has never been used, so its intent says nothing about them.
#[test]
fn damage_to_the_first_mark_of_a_segment_does_not_hide_damage_to_the_segment_before() {
    let rig = Rig::new();
    let mut log = rig.open();
    log.run_until_idle();
    // A busy log: each fsync carries the ack mark of the one before. Stop in the second segment.
    let (mut tails, mut durable) = (Vec::<Tail>::new(), 0);
    while tails.first().map(|it| &it.path) == tails.last().map(|it| &it.path) {
        let index = tails.len() as u64 + 1;
        log.submit(Op::Append(entries(index..=index))).unwrap();
        log.step(Step::Write);
        for notice in log.step(Step::Sync) {
            if let Notice::Durable { ticket } = notice {
                durable = ticket.0;
            }
        }
        tails.push(rig.inspect().tail.unwrap());
    }
    let [.., old, new] = &tails[..] else { unreachable!() };
    assert_eq!(durable, tails.len() as u64 - 1, "the old segment's last entry is durable");

    rig.disk.power_loss();
    rig.disk.flip_bit(&old.path, old.end_offset - 1).unwrap();
    rig.disk.flip_bit(&new.path, 30).unwrap();
    let found = rig.examine().unwrap();
    assert!(found.terms.last().index.0 < durable);
    assert!(matches!(found.verdict, Verdict::PossiblyLost { .. }), "{:?}", found.verdict);
}

/// Every stop of a busy or quiet log, with any one or two of its mark blocks unreadable.
#[test]
fn no_damage_to_mark_blocks_hides_damage_to_the_last_durable_entry() {
    for steps in [&[Step::Write, Step::Sync][..], &[Step::Write, Step::Sync, Step::Mark]] {
        let rig = Rig::new();
        let mut log = rig.open();
        log.run_until_idle();
        let (mut tails, mut durable) = (Vec::new(), 0);
        for index in 1..=20 {
            log.submit(Op::Append(entries(index..=index))).unwrap();
            for notice in steps.iter().flat_map(|&step| log.step(step)) {
                if let Notice::Durable { ticket } = notice {
                    durable = ticket.0 as usize;
                }
            }
            tails.push(rig.inspect().tail.unwrap());
            if let Some(tail) = tails[..durable].last() {
                assert_damage_is_noticed_despite_marks(&rig, tail);
            }
        }
    }
}

fn assert_damage_is_noticed_despite_marks(rig: &Rig, entry_end: &Tail) {
    let files = rig.segment_files();
    let blocks: Vec<_> = files.iter().flat_map(|path| [(path, 0), (path, 4096)]).collect();
    for (first, second) in blocks.iter().flat_map(|a| blocks.iter().map(move |b| (a, b))) {
        let rig = rig.fork();
        rig.disk.power_loss();
        rig.disk.flip_bit(&entry_end.path, entry_end.end_offset - 1).unwrap();
        for (path, offset) in [first, second] {
            rig.disk.overwrite(path, *offset, &[0; 512]).unwrap();
        }
        let verdict = rig.examine().unwrap().verdict;
        let is_noticed = matches!(verdict, Verdict::PossiblyLost { .. });
        assert!(is_noticed, "{entry_end:?} without {first:?} and {second:?}: {verdict:?}");
    }
}

/// The power fails at every change of the disk, and for half of them again during the next open.
#[test]
fn a_power_cut_alone_never_causes_doubt() {
    for seed in 0..40 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let mut rig = Rig { disk: tidemark_log::FaultDisk::new(seed), ..Rig::new() };
        rig.disk.mount_volatile(&rig.config.runtime_dir).unwrap();
        rig.config.segment_size = 8 << 10;
        rig.config.wait_for_ack_mark = seed % 4 != 0;
        rig.disk.set_garbling(true);
        let mut log = rig.open();
        rig.disk.record_forks(true);
        let mut last = 0;
        for _ in 0..150 {
            let step =
                [Step::Write, Step::Write, Step::Sync, Step::Sync, Step::Mark, Step::Background]
                    [usize::from(rng.u8(..6))];
            if matches!(step, Step::Write) {
                let count = rng.u64(1..30);
                log.submit(Op::Append(entries(last + 1..=last + count))).unwrap();
                last += count;
            }
            log.step(step);
        }
        for disk in rig.disk.take_forks() {
            disk.record_forks(false);
            let rig = Rig { disk, config: rig.config.clone() };
            if rng.bool() {
                rig.disk.crash();
                rig.disk.halt_after(rng.u64(..12));
                drop(rig.examine().and_then(|found| found.accept_stepped(crate::rig::vote(1))));
            }
            rig.disk.power_loss();
            let verdict = rig.examine().unwrap().verdict;
            assert!(!matches!(verdict, Verdict::PossiblyLost { .. }), "seed {seed}: {verdict:?}");
        }
    }
}

/// The disk drops the flushes of the segment, and the power fails while the copy of the ack mark is written.
#[test]
fn a_torn_copy_of_the_ack_mark_still_covers_all_that_was_reported() {
    let mut rig = Rig::new();
    rig.config.segment_size = 1 << 20;
    let mut log = rig.open();
    fill(&mut log, 1..=10);
    rig.disk.filter_syncs(|_, path| path.extension().is_none_or(|it| it != "seg"));
    // It leaves out the background work, which would save the mark in the list too.
    let mut append = |indexes| {
        log.submit(Op::Append(entries(indexes))).unwrap();
        _ = [Step::Write, Step::Sync, Step::Mark].map(|step| log.step(step));
    };
    append(11..=20);
    let before = rig.seam().read(&rig.path("mark")).unwrap();
    append(21..=30);
    let after = rig.seam().read(&rig.path("mark")).unwrap();
    let written = before.iter().zip(&after).position(|(old, new)| old != new).unwrap();
    rig.disk.flip_bit(&rig.path("mark"), written as u64).unwrap();
    rig.disk.set_forgetting(true);
    rig.disk.power_loss();

    let found = rig.examine().unwrap();
    assert_eq!(found.terms.last().index.0, 10);
    assert!(
        matches!(found.verdict, Verdict::PossiblyLost { synced_mark, .. } if synced_mark.index.0 == 20)
    );
}
