//! Salvaging the entries behind damage.

use std::ops::RangeInclusive;
use std::process::Command;
use std::sync::Arc;

use tidemark_disk::{Fault, OpenMode};
use tidemark_log::{
    Bytes, Config, Disk, Entry, Index, Log, Op, Position, RealDisk, Salvage, Verdict,
};

use crate::rig::{Rig, apply, assert_holds, entries, entry, vote};

/// Where the first record of a segment starts.
const FIRST_RECORD: u64 = 12_288;

/// A killed log whose 2,000 entries are all in one segment.
fn one_segment() -> Rig {
    let mut rig = Rig::new();
    rig.config.segment_size = 1 << 20;
    let mut log = rig.open();
    apply(&mut log, Op::Save(vote(99)));
    apply(&mut log, Op::Append(entries(1..=2000)));
    rig.disk.crash();
    rig
}

/// The new log, after checking that it opens as clean with the old vote.
fn salvaged(rig: &Rig, base: Option<Position>, fill: bool) -> (Salvage, Rig) {
    let salvage = Salvage::scan(rig.seam(), &rig.config.dir).unwrap().with_corrections();
    let mut new = Rig { disk: rig.disk.clone(), config: rig.config.clone() };
    new.config.dir = format!("/new-{fill}").into();
    let base = base.or(salvage.base()).unwrap();
    salvage.write_to(new.config.clone(), base, |_| fill.then(|| (0, Bytes::new()))).unwrap();
    rig.disk.power_loss();
    let found = new.examine().unwrap();
    assert_eq!((found.verdict, found.meta), (Verdict::Clean, rig.inspect().meta.unwrap()));
    (salvage, new)
}

#[test]
fn one_flipped_bit_costs_no_entry_before_or_after_the_repair() {
    for (offset, repaired) in [(9, false), (9, true), (30_000, false), (30_000, true)] {
        let rig = one_segment();
        rig.disk.flip_bit(&rig.inspect().tail.unwrap().path, FIRST_RECORD + offset).unwrap();
        assert!(rig.inspect().terms.last().index < Index(100));
        if repaired {
            rig.open().close().unwrap();
        }
        let (salvage, new) = salvaged(&rig, None, false);
        assert_eq!(salvage.corrected().len(), 1);
        assert_holds(&new.open().reader(), 1..=2000);
    }
}

#[test]
fn heavier_damage_with_the_checksum_of_one_flipped_bit_does_not_become_an_entry() {
    let rig = Rig::new();
    let large = |index| Entry { payload: vec![0; 1000].into(), ..entry(index) };
    apply(&mut rig.open(), Op::Append((1..=3).map(large).collect()));
    rig.disk.crash();
    // The checksum's own polynomial, which changes no checksum, and one more bit.
    let noise = [0xF1, 0x76, 0xEC, 0x05, 0x01, 0, 0, 0x10];
    rig.disk.overwrite(&rig.inspect().tail.unwrap().path, FIRST_RECORD + 1500, &noise).unwrap();
    let salvage = Salvage::scan(rig.seam(), &rig.config.dir).unwrap();
    assert_eq!(salvage.correctable(), [Index(2)]);
    assert_eq!(salvage.ranges(), [Index(1)..=Index(1), Index(3)..=Index(3)]);
    let mut config = rig.config.clone();
    config.dir = "/new".into();
    assert_eq!(salvage.write_to(config, Position::default(), |_| None).unwrap().index, Index(1));
}

#[test]
fn a_missing_end_is_reported_after_any_number_of_opens_until_the_log_goes_on() {
    for is_deleted in [false, true] {
        let rig = one_segment();
        let tail = rig.inspect().tail.unwrap().path;
        if is_deleted { rig.disk.delete(&tail) } else { rig.disk.truncate(&tail, 40_960) }.unwrap();
        let misses_end = || {
            rig.disk.power_loss();
            let salvage = Salvage::scan(rig.seam(), &rig.config.dir).unwrap();
            (salvage.synced_mark().index == Index(2000), salvage.is_end_unknown())
        };
        for opens in 0..4 {
            assert_eq!(misses_end(), (true, is_deleted), "after {opens} opens");
            apply(&mut rig.open(), Op::Save(vote(100)));
        }
        let next = rig.inspect().terms.last().index + 1;
        apply(&mut rig.open(), Op::Append(vec![entry(next.0)]));
        assert_eq!(misses_end(), (false, false));
    }
}

#[test]
fn a_destroyed_block_is_a_gap_that_ends_the_log_or_is_filled() {
    let rig = one_segment();
    rig.disk.overwrite(&rig.inspect().tail.unwrap().path, 40_960, &[0xAA; 4096]).unwrap();
    let (salvage, stopped) = salvaged(&rig, None, false);
    let [before, after] = &salvage.ranges()[..] else { panic!("{:?}", salvage.ranges()) };
    assert_eq!(stopped.inspect().terms.last().index, *before.end());

    let reader = salvaged(&rig, None, true).1.open().reader();
    assert_holds(&reader, 1..=before.end().0);
    assert_holds(&reader, after.start().0..=2000);
    let gap = reader.entries(*before.end() + 1, *after.start() - 1, usize::MAX).unwrap();
    assert!(gap.len() < 30 && gap.iter().all(|entry| entry.payload.is_empty()));
}

#[test]
fn segments_outlive_the_loss_of_both_lists_even_if_the_log_runs_again() {
    for runs_again in [false, true] {
        let rig = Rig::killed_at(600);
        for name in ["list.a", "list.b"] {
            rig.disk.delete(&rig.path(name)).unwrap();
        }
        if runs_again {
            rig.open().run_until_idle();
            rig.disk.power_loss();
        }
        assert_holds(&salvaged(&rig, None, false).1.open().reader(), 1..=600);
    }
}

#[test]
fn entries_that_were_truncated_stay_out_and_a_snapshot_can_be_the_base() {
    let rig = Rig::killed_at(600);
    apply(&mut rig.open(), Op::TruncateSuffix { from: Index(501) });
    let new = salvaged(&rig, Some(entry(200).position()), false).1;
    let terms = new.inspect().terms;
    assert_eq!((terms.base(), terms.last()), (entry(200).position(), entry(500).position()));
}

#[test]
fn the_program_salvages_real_files_and_refuses_to_guess_at_a_gap() {
    let root = tempfile::tempdir().unwrap();
    let at = |name: &str| root.path().join(name);
    let examine =
        |name| Log::examine(Arc::new(RealDisk), Config::new(at(name), at("run"))).unwrap();
    let log = examine("log").open(vote(99)).unwrap();
    log.append(entries(1..=2000)).unwrap();
    log.close().unwrap();
    let tail = Log::inspect(Arc::new(RealDisk), &at("log")).unwrap().tail.unwrap().path;
    let mut bytes = std::fs::read(&tail).unwrap();
    bytes[FIRST_RECORD as usize + 30] ^= 1;
    bytes[400_000..400_100].fill(0);
    std::fs::write(&tail, &bytes).unwrap();

    let run = |extra: &[&str]| {
        let mut command = Command::new(env!("CARGO_BIN_EXE_tidemark-log-salvage"));
        command.arg(at("log")).arg("--to").arg(at("new")).args(extra).output().unwrap()
    };
    let plain = run(&[]);
    assert!(!plain.status.success());
    let report = String::from_utf8(plain.stdout).unwrap();
    assert!(report.contains("Entries 1 to 1 are missing") && report.contains("--correct-bits"));
    let refused = run(&["--correct-bits"]);
    let report = String::from_utf8_lossy(&refused.stdout);
    assert!(report.contains("are missing") && report.contains("corrected in entry 1."), "{report}");
    assert!(!refused.status.success() && !at("new").exists());
    assert!(run(&["--fill-gaps", "--correct-bits"]).status.success());
    assert_eq!(std::fs::read(&tail).unwrap(), bytes);
    let found = examine("new");
    assert_eq!((found.terms.last().index, found.copied), (Index(2000), None));
}

/// The adapters repair a log as they open it, so a sole voter's only copy goes through a repair.
#[test]
fn a_crash_during_or_after_a_repair_destroys_nothing_that_a_salvage_could_read() {
    let rig = one_segment();
    rig.disk.flip_bit(&rig.inspect().tail.unwrap().path, FIRST_RECORD + 30_000).unwrap();
    rig.disk.record_forks(true);
    drop(rig.open());
    let points = rig.disk.take_forks().into_iter().chain([rig.disk.fork()]);
    let mut outcomes = Vec::new();
    for (point, killed) in points.enumerate() {
        for power_is_lost in [false, true] {
            let rig = Rig { disk: killed.fork(), config: rig.config.clone() };
            rig.disk.record_forks(false);
            crate::rig::crash(&rig.disk, power_is_lost);
            // The service manager starts the member again. It takes no new entry.
            rig.open().close().unwrap();
            let ranges = readable(&rig);
            outcomes.push((ranges == [Index(1)..=Index(2000)], point, power_is_lost, ranges));
        }
    }
    let count = outcomes.len();
    outcomes.retain(|(is_whole, ..)| !is_whole);
    assert!(
        outcomes.is_empty(),
        "{} of {count} crashes cost entries: {outcomes:?}",
        outcomes.len()
    );
}

#[test]
fn a_repair_keeps_the_entries_behind_a_zeroed_range() {
    let mut rig = Rig::new();
    rig.config.segment_size = 8 << 20;
    apply(&mut rig.open(), Op::Append(entries(1..=12_000)));
    rig.disk.crash();
    rig.disk.overwrite(&rig.inspect().tail.unwrap().path, 40_960, &vec![0; 2 << 20]).unwrap();
    let before = readable(&rig);
    rig.open().close().unwrap();
    assert_eq!(readable(&rig), before);
}

fn readable(rig: &Rig) -> Vec<RangeInclusive<Index>> {
    Salvage::scan(rig.seam(), &rig.config.dir).unwrap().with_corrections().ranges()
}

/// Only the list knew the salt of those records, and the repair takes the segment out of the list.
#[test]
fn a_repair_keeps_the_entries_of_a_segment_whose_first_blocks_are_destroyed() {
    let rig = one_segment();
    rig.disk.overwrite(&rig.inspect().tail.unwrap().path, 0, &[0xAA; 16_384]).unwrap();
    let before = readable(&rig);
    assert_eq!(*before[0].end(), Index(2000));
    rig.open().close().unwrap();
    assert_eq!(readable(&rig), before);
}

#[test]
fn a_later_repair_keeps_what_an_earlier_one_kept() {
    for loses_lists in [false, true] {
        let rig = Rig::killed_at(600);
        let lose_lists = || {
            for name in ["list.a", "list.b"] {
                rig.disk.delete(&rig.path(name)).unwrap();
            }
        };
        lose_lists();
        // The new segments have the numbers of the old ones, and begin with the same entries.
        let mut log = rig.open();
        apply(&mut log, Op::Append(entries(1..=5)));
        rig.disk.crash();
        let tail = rig.inspect().tail.unwrap();
        if loses_lists {
            lose_lists();
        } else {
            rig.disk.flip_bit(&tail.path, tail.end_offset - 1).unwrap();
        }
        rig.open().close().unwrap();
        assert_eq!(readable(&rig), [Index(1)..=Index(5)]);

        // The log went on without the old entries, so they are salvaged in a directory of their own.
        let old = Rig { disk: rig.disk.clone(), config: Config::new("/old", "/run") };
        rig.disk.create_dir(&old.config.dir).unwrap();
        rig.disk.hard_link(&rig.path("meta.a"), &old.path("meta.a")).unwrap();
        for path in Salvage::scan(rig.seam(), &rig.config.dir).unwrap().left_out() {
            rig.disk.hard_link(path, &old.config.dir.join(path.file_stem().unwrap())).unwrap();
        }
        assert_eq!(readable(&old), [Index(1)..=Index(600)]);
    }
}

/// Earlier builds copied the bytes behind the damage into such a piece, and shortened the segment.
#[test]
fn a_piece_that_an_earlier_build_cut_off_is_still_read() {
    let rig = one_segment();
    let path = rig.inspect().tail.unwrap().path;
    rig.disk.flip_bit(&path, FIRST_RECORD + 30_000).unwrap();
    let (end, bytes) = (rig.inspect().tail.unwrap().end_offset, rig.disk.read(&path).unwrap());
    rig.open().close().unwrap();
    rig.disk.truncate(&path, end).unwrap();
    rig.disk.remove_all(&rig.path("cut-off")).unwrap();
    rig.disk.create_dir(&rig.path("cut-off")).unwrap();
    let piece = rig.path(&format!("cut-off/{}.from-{end}", path.file_name().unwrap().display()));
    rig.disk.open(&piece, OpenMode::Create).unwrap().write_at(0, &bytes[end as usize..]).unwrap();
    assert_eq!(readable(&rig), [Index(1)..=Index(2000)]);

    for op in [
        Op::TruncateSuffix { from: Index(50) },
        Op::Append(vec![entry(rig.inspect().terms.last().index.0 + 1)]),
    ] {
        let rig = rig.fork();
        apply(&mut rig.open(), op);
        rig.disk.crash();
        assert_eq!(readable(&rig), [Index(1)..=rig.inspect().terms.last().index]);
    }
}

fn readable_without_lists(rig: &Rig) -> Vec<RangeInclusive<Index>> {
    let rig = rig.fork();
    rig.disk.crash();
    for name in ["list.a", "list.b"] {
        rig.disk.remove_all(&rig.path(name)).unwrap();
    }
    let before = readable(&rig);
    for opens in 1..=2 {
        rig.open().close().unwrap();
        assert_eq!(readable(&rig), before, "open {opens} has changed what counts");
    }
    before
}

#[test]
fn entries_that_were_truncated_stay_out_although_both_lists_are_lost() {
    for rig in [one_segment(), Rig::killed_at(2000)] {
        let mut log = rig.open();
        apply(&mut log, Op::TruncateSuffix { from: Index(501) });
        assert_eq!(
            readable_without_lists(&rig),
            [Index(1)..=Index(500)],
            "truncated entries came back"
        );
        apply(&mut log, Op::Append(entries(501..=520)));
        apply(&mut log, Op::TruncateSuffix { from: Index(511) });
        assert_eq!(readable_without_lists(&rig), [Index(1)..=Index(510)]);
        apply(&mut log, Op::Reset(entry(300).position()));
        apply(&mut log, Op::Append(entries(301..=310)));
        assert_eq!(readable_without_lists(&rig), [Index(301)..=Index(310)]);
    }
}

#[test]
fn entries_that_were_truncated_during_a_shortage_stay_out_although_both_lists_are_lost() {
    for is_full in [true, false] {
        let rig = Rig::killed_at(2000);
        let mut log = rig.open();
        log.run_until_idle();
        for from in [1001, 501] {
            rig.disk.set_capacity(is_full.then_some(0));
            rig.disk.set_out_of_descriptors(!is_full);
            apply(&mut log, Op::TruncateSuffix { from: Index(from) });
            rig.disk.set_capacity(None);
            rig.disk.set_out_of_descriptors(false);
            assert_eq!(readable_without_lists(&rig), [Index(1)..=Index(from - 1)], "{is_full}");
        }
    }
}

#[test]
fn entries_that_were_truncated_stay_out_although_an_open_could_not_read_the_record_of_that() {
    for (rig, lost) in [one_segment(), Rig::killed_at(2000)]
        .iter()
        .flat_map(|rig| [&[][..], &["list.a", "list.b"]].map(|lost| (rig.fork(), lost)))
    {
        apply(&mut rig.open(), Op::TruncateSuffix { from: Index(501) });
        rig.disk.power_loss();
        for name in lost {
            rig.disk.delete(&rig.path(name)).unwrap();
        }
        for name in ["cuts.a", "cuts.b"] {
            rig.disk.spoil_sector(&rig.path(name), 0).unwrap();
        }
        let found = rig.examine().unwrap();
        let meta = found.meta.clone();
        let opened = found.accept_stepped(meta).map(drop);
        assert!(opened.is_ok() || !lost.is_empty(), "{opened:?}");
        rig.disk.mend_sectors();
        assert_eq!(readable_without_lists(&rig), [Index(1)..=Index(500)], "{lost:?}");
    }
}

#[test]
fn a_salvage_without_lists_agrees_with_the_log_whenever_a_truncation_was_interrupted() {
    let rig = Rig::killed_at(600);
    let mut log = rig.open();
    rig.disk.record_forks(true);
    apply(&mut log, Op::TruncateSuffix { from: Index(101) });
    for disk in rig.disk.take_forks() {
        disk.power_loss();
        let rig = Rig { disk, config: rig.config.clone() };
        let last = rig.open().reader().terms().last().index;
        assert_eq!(readable_without_lists(&rig), [Index(1)..=last]);
    }
}

#[test]
fn entries_that_a_repair_cut_off_stay_out_without_lists_once_the_log_has_gone_on() {
    let rig = one_segment();
    rig.disk.flip_bit(&rig.inspect().tail.unwrap().path, FIRST_RECORD + 30_000).unwrap();
    let mut log = rig.open();
    assert_eq!(readable_without_lists(&rig), [Index(1)..=Index(2000)]);
    let next = log.reader().terms().last().index + 1;
    apply(&mut log, Op::Append(vec![entry(next.0)]));
    assert_eq!(readable_without_lists(&rig), [Index(1)..=next]);
}

/// Each synced batch begins at a new block, so the record at the next block need not be the next one.
#[test]
fn one_flipped_bit_hides_no_entry_of_its_batch() {
    let before = Rig::new();
    let mut log = before.open();
    for first in [1, 11, 21] {
        let entry = |index| Entry { payload: vec![index as u8; 300].into(), ..entry(index) };
        apply(&mut log, Op::Append((first..first + 10).map(entry).collect()));
    }
    before.disk.crash();
    let tail = before.inspect().tail.unwrap();
    for at in (FIRST_RECORD + 100..tail.end_offset).step_by(328) {
        let rig = before.fork();
        rig.disk.flip_bit(&tail.path, at).unwrap();
        let salvage = Salvage::scan(rig.seam(), &rig.config.dir).unwrap().with_corrections();
        assert_eq!(salvage.ranges(), [Index(1)..=Index(30)], "a flip at {at}");
    }
}

/// A peer asks for a thousand values at once. Reading the segments for each of them would take hours.
#[test]
fn kept_segments_are_not_read_again_for_each_entry() {
    for has_bad_sectors in [true, false] {
        let rig = Rig::killed_at(2000);
        let cut_off = rig.path("cut-off");
        rig.disk.create_dir_all(&cut_off).unwrap();
        for (number, segment) in rig.segment_files().iter().enumerate() {
            for copy in 0..if has_bad_sectors { 1 } else { 2 } {
                let path = cut_off.join(format!("{number}.seg.{copy}"));
                let file = rig.disk.open(&path, OpenMode::Create).unwrap();
                file.write_at(0, &rig.disk.read(segment).unwrap()).unwrap();
                file.sync().unwrap();
                file.evict().unwrap();
                if has_bad_sectors {
                    rig.disk.spoil_sector(&path, FIRST_RECORD + 8192).unwrap();
                }
            }
        }
        let kept = rig.open().reader().logs_aside().remove(0);
        let found = |index| kept.entries_at(Index(index)).unwrap();
        let copies = found(1).len();
        assert_eq!(copies, if has_bad_sectors { 1 } else { 2 });
        rig.disk.set_failing(Fault::Read, true);
        assert_eq!(found(2).len(), copies, "{has_bad_sectors}");
    }
}

/// The host would call a value lost, and then delete the emptied log with its last copy.
#[test]
fn a_read_error_does_not_pass_for_an_entry_that_an_emptied_log_lacks() {
    let rig = one_segment();
    let log = rig.open();
    log.reader().keep_emptied(Index(0)).unwrap();
    rig.disk.overwrite(&rig.segment_files()[0], 40_960, &[0xAA; 64]).unwrap();
    let open = || log.reader().logs_emptied().unwrap().remove(0);
    let behind_damage = Index(1500);
    assert_eq!(open().entries_at(behind_damage).unwrap().len(), 1);
    let assert_is_not_lacking = |kept: &tidemark_log::KeptLog| match kept.entries_at(behind_damage)
    {
        Ok(entries) => assert_eq!(entries.len(), 1),
        Err(error) => assert!(error.is_read_error(), "{error}"),
    };

    for failures in [1, 2, 100_000] {
        for successes in 0..4 {
            let kept = open();
            rig.disk.fail_for_a_while(Fault::Read, successes, failures);
            assert_is_not_lacking(&kept);
            rig.disk.fail_for_a_while(Fault::Read, 0, 0);
            assert_is_not_lacking(&kept);
        }
    }
    let kept = open();
    rig.disk.set_out_of_descriptors(true);
    assert_is_not_lacking(&kept);
}

#[test]
fn the_end_of_a_relaxed_log_is_unknown_unless_it_was_closed() {
    for is_closed in [false, true] {
        let mut rig = Rig::new();
        rig.config.mode = tidemark_log::Mode::Relaxed;
        let mut log = rig.open();
        apply(&mut log, Op::Append(entries(1..=20)));
        if is_closed {
            log.close().unwrap();
        }
        rig.disk.crash();
        let salvage = Salvage::scan(rig.seam(), &rig.config.dir).unwrap();
        assert_eq!(salvage.is_end_unknown(), !is_closed);
    }
}
