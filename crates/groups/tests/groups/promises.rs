//! One test for each promise of docs/groups.md that the random histories do not check.

use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex, mpsc};
use std::time::Duration;

use tidemark_disk::Restore;
use tidemark_log::{FaultDisk, Log};
use tidemark_log_groups::{
    Batch, Copied, Error, Group, Groups, Index, Meta, Position, Term, Ticket, Verdict,
};

use crate::rig::{self, STREAM, VOTES, all_entries, entry, group, machine, open, vote};

pub fn append(group: &Group, count: u64, len: usize) -> Ticket {
    let (id, last) = (group.id(), group.last().index.0);
    group.append((last + 1..=last + count).map(|index| entry(id, index, 1, len)).collect()).unwrap()
}

fn assert_holds(group: &Group, from: u64, through: u64, len: usize) {
    let expected: Vec<_> = (from..=through).map(|index| entry(group.id(), index, 1, len)).collect();
    assert!(all_entries(group) == expected, "group {} differs", group.id());
}

/// Writes about 3 MB, of which the group keeps none.
fn churn(log: &Groups, busy: &Group) {
    for _ in 0..100 {
        append(busy, 30, 1000);
        busy.truncate_prefix(busy.last().index).unwrap();
        log.tidy().unwrap();
    }
}

fn is_in_doubt(log: &Groups, id: u64) -> bool {
    matches!(log.examine_group(id).unwrap().verdict, Verdict::PossiblyLost { .. })
}

fn lose_tail(disk: &FaultDisk, dir: &str) {
    disk.power_loss();
    disk.delete(&rig::tail(disk, dir).unwrap().0).unwrap();
}

/// A disk on which each sync under one directory waits while the mutex is held.
#[derive(Debug)]
struct Gated(FaultDisk, &'static str, Arc<Mutex<()>>);

mod gated {
    use std::io;

    use tidemark_disk::{Disk, File, Lock, OpenMode, Stat};

    use super::*;

    #[derive(Debug)]
    struct GatedFile(Arc<dyn File>, Arc<Mutex<()>>);

    macro_rules! forward {
        ($($name:ident($($arg:ident: $type:ty),*) -> $result:ty;)*) => {
            $(fn $name(&self, $($arg: $type),*) -> $result { self.0.$name($($arg),*) })*
        };
    }

    impl File for GatedFile {
        fn sync(&self) -> io::Result<()> {
            drop(self.1.lock());
            self.0.sync()
        }

        forward! {
            read_at(offset: u64, buf: &mut [u8]) -> io::Result<usize>;
            write_at(offset: u64, bytes: &[u8]) -> io::Result<()>;
            set_len(len: u64) -> io::Result<()>;
            stat() -> io::Result<Stat>;
            evict() -> io::Result<()>;
        }
    }

    impl Disk for Gated {
        fn open(&self, path: &Path, mode: OpenMode) -> io::Result<Arc<dyn File>> {
            let file = self.0.open(path, mode)?;
            Ok(if path.starts_with(self.1) {
                Arc::new(GatedFile(file, self.2.clone()))
            } else {
                file
            })
        }

        forward! {
            stat(path: &Path) -> io::Result<Stat>;
            list(dir: &Path) -> io::Result<Vec<String>>;
            create_dir(path: &Path) -> io::Result<()>;
            remove_dir(path: &Path) -> io::Result<()>;
            remove_file(path: &Path) -> io::Result<()>;
            rename(from: &Path, to: &Path) -> io::Result<()>;
            hard_link(from: &Path, to: &Path) -> io::Result<()>;
            sync_dir(dir: &Path) -> io::Result<()>;
            lock(dir: &Path) -> io::Result<Box<dyn Lock>>;
            nonce() -> u64;
            boot_id() -> u64;
            uptime() -> Duration;
            is_in_memory(path: &Path) -> bool;
        }
    }
}

pub fn open_gated(
    dir: &'static str,
    config: tidemark_log_groups::Config,
) -> (Groups, Arc<Mutex<()>>) {
    open_gated_on(&machine(1), dir, config)
}

pub fn open_gated_on(
    disk: &FaultDisk,
    dir: &'static str,
    config: tidemark_log_groups::Config,
) -> (Groups, Arc<Mutex<()>>) {
    let gate = Arc::new(Mutex::new(()));
    let disk = Arc::new(Gated(disk.clone(), dir, gate.clone()));
    (Groups::examine(disk, config).unwrap().open().unwrap(), gate)
}

#[test]
fn vote_waits_for_its_second_copy_and_holds_up_only_its_own_group() {
    let (log, gate) = open_gated(VOTES, rig::config());
    let (wake, woken) = mpsc::channel();
    let voter =
        log.examine_group(1).unwrap().accept(Meta::default(), move || _ = wake.send(())).unwrap();
    let other = group(&log, 2);
    log.flush().wait().unwrap();

    let closed = gate.lock().unwrap();
    let voted = voter.save(vote(1, 3)).unwrap();
    let appended = append(&voter, 1, 10);
    let (report, reports) = mpsc::channel();
    voter.on_durable(appended, move |outcome| report.send(outcome).unwrap());
    other.durable(append(&other, 1, 10)).wait().unwrap();
    assert!(other.durable_ticket().unwrap() > appended);
    assert!(voter.durable_ticket().unwrap() < voted && reports.try_recv().is_err());

    woken.try_iter().count();
    drop(closed);
    woken.recv().unwrap();
    reports.recv().unwrap().unwrap();
    assert!(voter.durable_ticket().unwrap() >= appended);
}

#[test]
fn full_queue_refuses_only_appends_and_honours_a_wait_for_room() {
    let mut config = rig::config();
    config.log.queue_bytes_max = 1000;
    let (log, gate) = open_gated(STREAM, config);
    let (patient, greedy) = (group(&log, 1), group(&log, 2));
    patient.room().wait().unwrap();
    let closed = gate.lock().unwrap();
    let try_append =
        |it: &Group| it.append(vec![entry(it.id(), it.last().index.0 + 1, 1, 300_000)]);
    let refusal = std::iter::repeat_with(|| try_append(&greedy)).find_map(Result::err);
    assert!(matches!(refusal, Some(Error::Busy { .. })));
    greedy.save(vote(1, 1)).unwrap();
    try_append(&patient).unwrap();
    assert_holds(&patient, 1, 1, 300_000);
    drop(closed);
}

#[test]
fn invalid_batch_changes_no_group() {
    type Fill = fn(&mut Batch) -> &mut Batch;
    let log = open(&machine(1));
    let (first, second) = (group(&log, 1), group(&log, 2));
    append(&second, 5, 10);
    second.truncate_prefix(Index(2)).unwrap();
    second.save(vote(3, 1)).unwrap();
    let refusals: [(&str, Fill); 11] = [
        ("cannot follow entry 5", |it| it.append(2, vec![entry(2, 7, 1, 1)])),
        ("cannot follow entry 6", |it| it.append(2, vec![entry(2, 6, 1, 1), entry(2, 8, 1, 1)])),
        ("terms never fall", |it| it.append(2, vec![entry(2, 6, 0, 1)])),
        ("cannot follow entry 3", |it| {
            it.truncate_suffix(2, Index(4)).append(2, vec![entry(2, 6, 1, 1)])
        }),
        ("has been removed", |it| it.truncate_suffix(2, Index(2))),
        ("not in the log", |it| it.truncate_suffix(2, Index(u64::MAX))),
        ("too high", |it| it.reset(2, Position { term: Term(1), index: Index(u64::MAX) })),
        ("forget a vote", |it| it.save(2, vote(4, 1)).save(2, vote(4, 2))),
        ("forget a term", |it| it.save(2, vote(2, 1))),
        ("does not exist", |it| it.remove(2).save(2, vote(4, 1))),
        ("is still open", |it| it.remove(2).create(2, Meta::default())),
    ];
    for (message, fill) in refusals {
        let mut batch = Batch::default();
        fill(batch.append(1, vec![entry(1, 1, 1, 10)]));
        let refusal = log.submit(batch).unwrap_err().to_string();
        assert!(refusal.contains(message), "{refusal}");
        assert_eq!(first.last(), Position::default());
        assert_holds(&second, 3, 5, 10);
    }
    assert!(log.examine_group(1).unwrap_err().to_string().contains("open already"));
    drop(log);
    assert!(matches!(first.save(vote(1, 1)), Err(Error::Closed)));
}

#[test]
fn idle_group_is_named_and_then_carried_so_that_space_stays_bounded() {
    let disk = machine(1);
    let log = open(&disk);
    let (idle, busy) = (group(&log, 1), group(&log, 2));
    for _ in 0..20 {
        append(&idle, 1, 100);
    }
    let (mut was_named, mut largest) = (false, 0);
    for _ in 0..600 {
        append(&busy, 5, 1000);
        log.durable(busy.truncate_prefix(busy.last().index).unwrap()).wait().unwrap();
        was_named |= log.holders().iter().any(|it| (it.group, it.through) == (1, Index(20)));
        log.tidy().unwrap();
        let stats = log.stats();
        largest = largest.max(stats.stream.log_bytes + stats.votes.log_bytes);
    }
    let carried = log.stats().carried_bytes;
    assert!(was_named && largest < 1 << 20, "{largest} bytes, of 5 MB that were written");
    assert!((1..500_000).contains(&carried), "{carried}");
    assert_holds(&idle, 1, 20, 100);
    drop(log);
    assert_holds(&group(&open(&disk), 1), 1, 20, 100);
}

#[test]
fn damaged_old_entry_harms_only_its_group_and_is_not_carried_as_good() {
    let disk = machine(1);
    let log = open(&disk);
    let (hurt, sound, busy) = (group(&log, 1), group(&log, 2), group(&log, 3));
    append(&sound, 3, 100);
    append(&hurt, 3, 100);
    log.flush().wait().unwrap();
    let (tail, end) = rig::tail(&disk, STREAM).unwrap();
    disk.flip_bit(&tail, end - 60).unwrap();
    churn(&log, &busy);
    assert_holds(&sound, 1, 3, 100);
    assert_holds(&hurt, 1, 2, 100);
    assert!(matches!(
        hurt.entries(Index(3), Index(3), 0),
        Err(Error::Damaged { from: Index(3), .. })
    ));
    assert!(log.holders().iter().any(|it| it.group == 1));
    hurt.truncate_prefix(Index(3)).unwrap();
    churn(&log, &busy);
    assert!(log.stats().stream.log_bytes < 1 << 20);
}

#[test]
fn open_reads_no_old_segment() {
    let disk = machine(1);
    let log = open(&disk);
    let groups: Vec<_> = (0..3).map(|id| group(&log, id)).collect();
    for number in 0..6000 {
        append(&groups[number % 3], 1, 1000);
    }
    log.close().unwrap();
    let all = rig::segments(&disk, STREAM);
    let old = &all[..all.len() * 9 / 10];
    for path in old {
        (3..11).for_each(|block| disk.spoil_sector(path, block << 12).unwrap());
    }
    let log = open(&disk);
    assert!(old.len() > 150 && (0..3).all(|id| !is_in_doubt(&log, id)));
    disk.mend_sectors();
    (0..3).for_each(|id| assert_holds(&group(&log, id), 1, 2000, 1000));
}

#[test]
fn loss_is_reported_to_each_group_until_it_has_been_opened() {
    let disk = machine(1);
    let log = open(&disk);
    for id in [1, 2] {
        let group = group(&log, id);
        append(&group, 2, 10);
        group.save(vote(7, id)).unwrap();
    }
    drop(log);
    lose_tail(&disk, STREAM);
    let log = open(&disk);
    assert!(is_in_doubt(&log, 1) && is_in_doubt(&log, 2) && !is_in_doubt(&log, 3));
    let mut batch = Batch::default();
    batch.save(2, vote(8, 1));
    assert!(log.submit(batch).unwrap_err().to_string().contains("open it first"));
    drop((group(&log, 1), log));
    let log = open(&disk);
    assert!(!is_in_doubt(&log, 1) && is_in_doubt(&log, 2));
    assert_eq!(log.examine_group(2).unwrap().meta, vote(7, 2));
}

#[test]
fn either_log_can_be_deleted_but_not_both_damaged() {
    for gone in [STREAM, VOTES] {
        let disk = machine(1);
        group(&open(&disk), 1);
        let log = open(&disk);
        group(&log, 1).save(vote(7, 1)).unwrap();
        drop(log);
        tidemark_log::Disk::remove_all(&disk, Path::new(gone)).unwrap();
        let log = open(&disk);
        assert_eq!(is_in_doubt(&log, 1), gone == STREAM);
        assert_eq!(log.examine_group(1).unwrap().meta, vote(7, 1));
        group(&log, 1).save(vote(8, 1)).unwrap();
        drop(log);

        lose_tail(&disk, STREAM);
        lose_tail(&disk, VOTES);
        for _ in 0..2 {
            assert!(matches!(rig::open_with(&disk, rig::config()), Err(Error::MetaLost { .. })));
        }
    }
}

#[test]
fn group_hears_of_a_copy_or_a_reboot_that_it_has_slept_through() {
    let (disk, dir) = (machine(1), Path::new("/log"));
    let log = open(&disk);
    drop((group(&log, 1), group(&log, 2), log));
    disk.set_uptime(Duration::from_secs(5));
    let stopped_for = open(&disk.fork()).examine_group(1).unwrap().stopped_for;
    assert_eq!(stopped_for, Some(Duration::from_secs(5)));

    disk.power_loss();
    disk.restore_dir(dir, &disk.copy_dir(dir).unwrap(), Restore::NewFiles).unwrap();
    let log = open(&disk);
    drop((group(&log, 1), log));
    let log = open(&disk);
    let found =
        [1, 2].map(|id| log.examine_group(id).map(|it| (it.copied, it.stopped_for)).unwrap());
    assert_eq!(found, [(None, Some(Duration::ZERO)), (Some(Copied::OtherFiles), None)]);
}

#[test]
fn commit_goes_with_the_next_operation_and_not_past_a_cut() {
    let disk = machine(1);
    let log = open(&disk);
    let groups = [1, 2, 3].map(|id| group(&log, id));
    for group in &groups {
        append(group, 3, 10);
        group.set_commit(group.last());
    }
    append(&groups[0], 1, 10);
    groups[1].flush_commit().unwrap();
    groups[2].truncate_suffix(Index(3)).unwrap();
    append(&groups[2], 1, 10);
    drop(log);
    let (log, third) = (open(&disk), Position { term: Term(1), index: Index(3) });
    assert_eq!(
        [1, 2, 3].map(|id| log.examine_group(id).unwrap().commit),
        [Some(third), Some(third), None]
    );
}

#[test]
fn log_of_one_group_is_refused_and_the_reverse() {
    let disk = machine(1);
    let examine = |disk: &FaultDisk| Log::examine(Arc::new(disk.clone()), rig::config().log);
    examine(&disk).unwrap().open(Meta::default()).unwrap();
    assert!(matches!(rig::open_with(&disk, rig::config()), Err(Error::Foreign { .. })));
    let disk = machine(2);
    let log = open(&disk);
    assert!(matches!(rig::open_with(&disk, rig::config()), Err(Error::Locked { .. })));
    drop(log);
    assert!(matches!(examine(&disk), Err(Error::Foreign { .. })));
}

#[test]
fn readers_see_the_right_entries_while_others_write_trim_and_carry() {
    let log = open(&machine(1));
    let (slow, is_done, reads) = (group(&log, 0), AtomicBool::new(false), AtomicU64::new(0));
    append(&slow, 1, 50);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_done.load(SeqCst) {
                let read = all_entries(&slow);
                assert!(read.iter().zip(1..).all(|(it, index)| *it == entry(0, index, 1, 50)));
                reads.fetch_add(read.len() as u64, SeqCst);
            }
        });
        let writers = [1, 2, 3].map(|id| {
            let log = &log;
            scope.spawn(move || churn(log, &group(log, id)))
        });
        while !writers.iter().all(std::thread::ScopedJoinHandle::is_finished) {
            if slow.last().index.0 < 300 {
                slow.durable(append(&slow, 1, 50)).wait().unwrap();
            }
            std::thread::sleep(Duration::from_millis(1));
        }
        is_done.store(true, SeqCst);
    });
    assert!(reads.into_inner() > 0 && log.stats().carried_bytes > 0);
}

#[test]
fn pause_before_a_group_is_opened_counts_as_part_of_its_stop() {
    let (disk, lease) = (machine(1), Duration::from_secs(30));
    drop(group(&open(&disk), 1));
    let log = open(&disk);
    let found = log.examine_group(1).unwrap();
    disk.set_uptime(2 * lease);
    assert!(matches!(found.keep_lease(lease), Err(Error::LeaseLapsed { .. })));
    drop(found);
    assert_eq!(log.examine_group(1).unwrap().stopped_for, Some(2 * lease));
    drop(log);
    assert_eq!(open(&disk).examine_group(1).unwrap().stopped_for, None);
}

#[test]
fn reading_ahead_mixes_up_no_groups_and_gives_nothing_that_was_replaced() {
    let log = open(&machine(1));
    let groups = [1, 2].map(|id| group(&log, id));
    for number in 0..400 {
        append(&groups[number % 2], 5, 3000);
    }
    log.flush().wait().unwrap();
    for from in (1..=1000).step_by(10) {
        if from == 601 {
            groups[0].truncate_suffix(Index(605)).unwrap();
            append(&groups[0], 396, 2000);
            log.durable(append(&groups[1], 5, 3000)).wait().unwrap();
        }
        for group in &groups {
            let len = |index| if group.id() == 1 && index >= 605 { 2000 } else { 3000 };
            let expected: Vec<_> =
                (from..from + 10).map(|index| entry(group.id(), index, 1, len(index))).collect();
            assert!(group.entries(Index(from), Index(from + 9), usize::MAX).unwrap() == expected);
        }
    }
}

#[test]
fn segments_that_a_replay_needs_stay_although_no_entry_is_in_them() {
    let (disk, mut config) = (machine(1), rig::config());
    config.replay_bytes = 200 << 10;
    let log = rig::open_with(&disk, config.clone()).unwrap();
    let (quiet, busy) = (group(&log, 1), group(&log, 2));
    quiet.save(vote(3, 1)).unwrap();
    for _ in 0..40 {
        append(&busy, 20, 1000);
        busy.truncate_prefix(busy.last().index).unwrap();
        log.tidy().unwrap();
        let crashed = disk.fork();
        crashed.power_loss();
        let reopened = rig::open_with(&crashed, config.clone()).unwrap();
        assert!(reopened.ids() == [1, 2] && !is_in_doubt(&reopened, 1));
    }
}

#[test]
fn lost_trim_whose_segments_are_gone_costs_no_later_entry() {
    let (disk, mut config) = (machine(1), rig::config());
    config.slack_bytes = 1 << 30;
    let log = rig::open_with(&disk, config).unwrap();
    let (quiet, busy) = (group(&log, 1), group(&log, 2));
    append(&quiet, 10, 100);
    churn(&log, &busy);
    append(&quiet, 2, 100);
    append(&busy, 100, 1000);
    quiet.truncate_prefix(Index(10)).unwrap();
    log.tidy().unwrap();
    log.flush().wait().unwrap();
    while log.stats().stream.log_bytes > 1 << 20 {
        std::thread::yield_now();
    }
    drop(log);
    lose_tail(&disk, STREAM);
    let log = open(&disk);
    assert!(is_in_doubt(&log, 1));
    assert_holds(&group(&log, 1), 11, 12, 100);
}

#[test]
fn damage_to_carried_entries_whose_originals_are_gone_leaves_a_prefix_and_a_mark() {
    let disk = machine(1);
    let log = open(&disk);
    let (idle, busy) = (group(&log, 1), group(&log, 2));
    append(&idle, 20, 100);
    while log.stats().carried_bytes == 0 {
        append(&busy, 5, 1000);
        busy.truncate_prefix(busy.last().index).unwrap();
        log.tidy().unwrap();
    }
    // The originals lie in the first segment.
    let base = || Log::inspect(Arc::new(disk.clone()), Path::new(STREAM)).unwrap().terms.base();
    while base().index == Index(0) {
        std::thread::yield_now();
    }
    drop(log);
    let copy = entry(1, 20, 1, 100).payload;
    let place = rig::segments(&disk, STREAM).into_iter().rev().filter_map(|path| {
        let bytes = tidemark_log::Disk::read(&disk, &path).unwrap();
        Some((bytes.windows(copy.len()).position(|it| it == copy)?, path))
    });
    let (mut cuts, (tail, _)) = (place.collect::<Vec<_>>(), rig::tail(&disk, STREAM).unwrap());
    // The log must end at the copy, even if it has moved on to another segment.
    if cuts.iter().all(|cut| cut.1 != tail) {
        cuts.push((0, tail));
    }
    for (at, path) in cuts {
        disk.truncate(&path, at as u64).unwrap();
    }
    let log = open(&disk);
    let found = log.examine_group(1).unwrap();
    let Verdict::PossiblyLost { exact_mark, .. } = found.verdict else { panic!("{found:?}") };
    assert!(exact_mark.is_none_or(|mark| mark.index >= Index(20)));
    assert_eq!(found.terms.last(), Position::default());
}
