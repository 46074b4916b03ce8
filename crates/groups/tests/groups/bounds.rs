//! The bounds on what a shared log writes, and on what it keeps on its disk and in memory.

use std::time::Duration;

use tidemark_log_groups::{Batch, Config, Error, Group, Groups, Index, Meta};

use crate::promises::append;
use crate::rig::{self, all_entries, entry, group, machine, open_with};

const KIB: u64 = 1 << 10;

fn config(segment_size: u64) -> Config {
    let mut config = rig::config();
    config.log.segment_size = segment_size;
    config
}

fn meta(bytes: u64) -> Meta {
    Meta { host: vec![7; bytes as usize].into(), ..Meta::default() }
}

/// Appends and trims so many pieces of 64 KiB.
fn churn(log: &Groups, busy: &Group, pieces: u64) {
    for _ in 0..pieces {
        append(busy, 1, 64 << 10);
        log.durable(busy.truncate_prefix(busy.last().index).unwrap()).wait().unwrap();
    }
}

/// Tidies until the segments have gone that are no longer needed, which happens in the background.
fn await_size(log: &Groups, bytes_max: u64) {
    for _ in 0..6000 {
        log.tidy().unwrap();
        if log.stats().stream.log_bytes <= bytes_max {
            return;
        }
        std::thread::sleep(Duration::from_millis(10));
    }
    panic!("it keeps {} bytes for {}", log.stats().stream.log_bytes, log.stats().live_bytes);
}

#[test]
fn log_with_large_meta_records_comes_to_rest_after_carrying() {
    let mut config = config(1024 * KIB);
    // So its runs stay out of pages, and can be carried one by one.
    config.replay_bytes = 16 << 20;
    let log = open_with(&machine(1), config).unwrap();
    let quiet = log.examine_group(1).unwrap().open(meta(1000 * KIB)).unwrap();
    for _ in 0..48 {
        log.durable(append(&quiet, 1, 256 << 10)).wait().unwrap();
    }
    let busy = group(&log, 2);
    while log.stats().carried_bytes == 0 {
        churn(&log, &busy, 16);
    }
    (0..3).for_each(|_| log.tidy().unwrap());
    let (stats, appended) = (log.stats(), (48 * 256 + busy.last().index.0 * 64) * KIB);
    assert!(stats.carried_bytes <= stats.live_bytes, "{} bytes", stats.carried_bytes);
    // Rounds add an eighth to all that is written.
    let (written, allowed) = (stats.stream.sync_bytes.sum, appended + 2 * stats.live_bytes);
    assert!(written <= allowed + allowed / 8, "{written} bytes for {appended}");
    assert_eq!(all_entries(&quiet).len(), 48);
}

#[test]
fn small_entry_does_not_inherit_the_size_of_a_trimmed_one_in_its_run_or_its_page() {
    for is_paged in [false, true] {
        let log = open_with(&machine(1), config(256 * KIB)).unwrap();
        let groups: Vec<_> = (1..=40).map(|id| group(&log, id)).collect();
        for group in &groups {
            group
                .append(vec![entry(group.id(), 1, 1, 200_000), entry(group.id(), 2, 1, 200)])
                .unwrap();
            (0..8 * u64::from(is_paged)).for_each(|_| _ = append(group, 1, 200));
            log.flush().wait().unwrap();
        }
        churn(&log, &group(&log, 99), 8);
        for group in &groups {
            group.truncate_prefix(Index(1)).unwrap();
        }
        await_size(&log, 1536 * KIB);
        assert!(log.stats().live_bytes <= 40 * 9 * 228, "{is_paged}");
    }
}

#[test]
fn idle_log_lets_a_large_entry_go_although_a_small_one_is_older() {
    let log = open_with(&machine(1), config(64 * KIB)).unwrap();
    let (quiet, large) = (group(&log, 1), group(&log, 2));
    append(&quiet, 1, 200);
    append(&large, 1, 8 << 20);
    append(&large, 1, 200);
    large.truncate_prefix(Index(1)).unwrap();
    await_size(&log, 512 * KIB);
    assert!(all_entries(&quiet).len() == 1 && all_entries(&large).len() == 1);
}

#[test]
fn burst_leaves_memory_once_it_is_written() {
    let mut config = config(1024 * KIB);
    config.replay_bytes = 16 << 20;
    let log = open_with(&machine(1), config).unwrap();
    let group = group(&log, 1);
    append(&group, 100, 10_000);
    log.tidy().unwrap();
    assert!(group.in_memory(Index(99), Index(99), 0).is_none());
}

#[test]
fn batch_that_is_too_large_changes_nothing() {
    let disk = machine(1);
    let log = open_with(&disk, rig::config()).unwrap();
    let (group, large, mut batch) = (group(&log, 1), meta(1024 * KIB - 100), Batch::default());
    batch.append(1, vec![entry(1, 1, 1, 99)]);
    (0..1025).for_each(|_| _ = batch.save(1, large.clone()));
    assert!(matches!(log.submit(batch), Err(Error::TooLarge { .. })));
    group.durable(append(&group, 1, 10)).wait().unwrap();
    drop((group, log));
    assert!(all_entries(&rig::group(&rig::open(&disk), 1)) == [entry(1, 1, 1, 10)]);
}

/// Fills the disk through group 0 beside 20 quiet ones, opens the log again and trims only that group.
fn trim_on_a_full_disk(meta_bytes: u64, quiet_entries: u64) {
    let (disk, mut config) = (machine(1), config(1024 * KIB));
    config.log.full_disk_wait = Duration::from_millis(200);
    disk.set_capacity(Some(64 << 20));
    config.slack_bytes = 64 << 20;
    let log = open_with(&disk, config.clone()).unwrap();
    for id in 1..=20 {
        let quiet = log.examine_group(id).unwrap().open(meta(meta_bytes)).unwrap();
        quiet.durable(append(&quiet, quiet_entries, 4000)).wait().unwrap();
    }
    log.tidy().unwrap();
    let busy = group(&log, 0);
    let next = || vec![entry(0, busy.last().index.0 + 1, 1, 64 << 10)];
    while busy.append(next()).and_then(|it| busy.durable(it).wait()).is_ok() {}
    drop((log, busy));

    config.log.full_disk_wait = Duration::from_secs(10);
    let log = open_with(&disk, config).unwrap();
    let groups: Vec<_> = (0..=20).map(|id| group(&log, id)).collect();
    groups[0].truncate_prefix(groups[0].last().index).unwrap();
    let next = entry(0, groups[0].last().index.0 + 1, 1, 10);
    let takes_entries = |_: &u32| {
        log.tidy().unwrap();
        std::thread::sleep(Duration::from_millis(10));
        groups[0].append(vec![next.clone()]).is_ok()
    };
    assert!((0..6000).find(takes_entries).is_some(), "it takes no entries");
    assert!(groups[1..].iter().all(|it| all_entries(it).len() as u64 == quiet_entries));
}

#[test]
fn full_disk_is_freed_although_quiet_groups_fill_the_oldest_segments() {
    trim_on_a_full_disk(10, 50);
}

#[test]
fn full_disk_is_opened_although_the_headers_exceed_a_segment() {
    trim_on_a_full_disk(60 * KIB, 1);
}

#[test]
fn disk_that_cannot_spare_the_ballast_takes_entries_without_one() {
    let disk = machine(1);
    disk.set_capacity(Some(8 << 20));
    for _ in 0..2 {
        let log = open_with(&disk, config(1024 * KIB)).unwrap();
        let group = group(&log, 1);
        group.durable(append(&group, 1, 10)).wait().unwrap();
    }
}

/// A known issue: see docs/known-issues.md.
#[test]
#[should_panic(expected = "a full disk blocks the trim")]
fn log_without_a_ballast_can_trim_on_a_full_disk() {
    let (disk, mut config) = (machine(1), config(1024 * KIB));
    config.log.full_disk_wait = Duration::ZERO;
    disk.set_capacity(Some(8 << 20));
    let log = open_with(&disk, config.clone()).unwrap();
    let busy = group(&log, 1);
    let next = || vec![entry(1, busy.last().index.0 + 1, 1, 64 << 10)];
    while busy.append(next()).and_then(|it| busy.durable(it).wait()).is_ok() {}
    drop((log, busy));
    // Another program takes whatever the open gives back.
    disk.set_capacity(Some(0));
    let trim = || {
        let log = open_with(&disk, config)?;
        log.examine_group(1)?.open(Meta::default())?.truncate_prefix(Index(u64::MAX))?;
        log.tidy()
    };
    trim().expect("a full disk blocks the trim");
}
