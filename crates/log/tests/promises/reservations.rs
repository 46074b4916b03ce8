//! A segment has its full size and its space before its first entry, and gives back what it leaves
//! unused.

use std::os::unix::fs::MetadataExt;
use std::sync::Arc;

use tidemark_log::{Config, Disk, Index, Log, Op, RealDisk, Step};

use crate::rig::{Rig, apply, assert_holds, entries, fill, vote};

const HEAD_BYTES: u64 = 12 << 10;
const SEGMENT_BYTES: u64 = 8 << 20;
const FILE_BYTES: u64 = HEAD_BYTES + SEGMENT_BYTES;

/// A log that writes no zeroes, so that only a reservation can give a file its length.
fn rig() -> Rig {
    let mut rig = Rig::new();
    rig.config.segment_size = SEGMENT_BYTES;
    rig.config.prepare_bytes_per_second = 0;
    rig
}

fn lengths(rig: &Rig) -> Vec<u64> {
    rig.segment_files().iter().map(|path| rig.disk.stat(path).unwrap().len).collect()
}

#[test]
fn real_segments_have_their_size_and_their_blocks_before_their_first_entry() {
    let root = tempfile::tempdir().unwrap();
    let mut config = Config::new(root.path().join("log"), root.path().join("run"));
    config.segment_size = SEGMENT_BYTES;
    config.prepare_bytes_per_second = 0;
    let found = Log::examine(Arc::new(RealDisk), config.clone()).unwrap();
    let mut log = found.accept_stepped(vote(1)).unwrap();
    log.run_until_idle();

    let paths = std::fs::read_dir(&config.dir).unwrap().map(|file| file.unwrap().path());
    let segments: Vec<_> =
        paths.filter(|it| it.extension().is_some_and(|it| it == "seg")).collect();
    assert_eq!(segments.len(), 2);
    for path in segments {
        let metadata = path.metadata().unwrap();
        assert_eq!(metadata.len(), FILE_BYTES);
        assert!(metadata.blocks() * 512 >= FILE_BYTES, "{path:?} has a hole");
    }
}

#[test]
fn a_nearly_full_disk_gets_growing_segments_until_there_is_room_again() {
    let rig = rig();
    rig.disk.set_capacity(Some(FILE_BYTES * 3 / 2));
    let mut log = rig.open();
    fill(&mut log, 1..=100);
    assert!(rig.disk.used_bytes() < 1 << 20);

    log.set_short_of_space(true);
    rig.disk.set_capacity(None);
    log.run_until_idle();
    assert!(rig.disk.used_bytes() < 1 << 20);

    log.set_short_of_space(false);
    log.run_until_idle();
    assert_eq!(lengths(&rig)[1..], [FILE_BYTES; 2]);
    assert_holds(&log.reader(), 1..=100);
}

#[test]
fn a_log_that_is_truncated_goes_on_for_ever_in_less_room_than_a_segment() {
    const ROOM_BYTES: u64 = SEGMENT_BYTES / 8;
    let rig = rig();
    rig.disk.set_capacity(Some(ROOM_BYTES));
    let mut log = rig.open();
    log.set_short_of_space(true);
    log.limit_segment_growth(ROOM_BYTES / 4);
    for last in (100..=10_000).step_by(100) {
        fill(&mut log, last - 99..=last);
        apply(&mut log, Op::TruncatePrefix { through: Index(last - 50), retain_bytes: 0 });
    }
    assert_eq!(log.stats().reserved_bytes, 0);
    rig.disk.power_loss();
    assert_holds(&rig.open().reader(), 9951..=10_000);
}

#[test]
fn a_suffix_truncation_leaves_the_shortening_of_its_segment_to_the_allocator() {
    let rig = rig();
    let mut log = rig.open();
    fill(&mut log, 1..=100);
    log.submit(Op::TruncateSuffix { from: Index(100) }).unwrap();
    log.step(Step::Write);
    assert_eq!(log.reader().terms().last().index, Index(99));
    assert_eq!(lengths(&rig)[0], FILE_BYTES);

    apply(&mut log, Op::Append(entries(100..=110)));
    assert!(lengths(&rig)[0] < 1 << 20);
    rig.disk.power_loss();
    assert_holds(&rig.open().reader(), 1..=110);
}

#[test]
fn a_file_that_is_reused_before_it_was_shortened_keeps_its_new_entries() {
    let rig = rig();
    let mut log = rig.open();
    fill(&mut log, 1..=10);
    log.submit(Op::TruncateSuffix { from: Index(10) }).unwrap();
    log.submit(Op::TruncateSuffix { from: Index(1) }).unwrap();
    fill(&mut log, 1..=100);
    // The tail and both spares, one of which is the first segment's file.
    assert_eq!(lengths(&rig), [FILE_BYTES; 3]);
    assert_holds(&log.reader(), 1..=100);
}
