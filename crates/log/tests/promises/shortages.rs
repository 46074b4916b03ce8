//! A full disk, and a process that has run out of file descriptors.

use std::sync::mpsc::{self, Receiver};
use std::time::Duration;

use tidemark_disk::OpenMode;
use tidemark_log::{
    Config, Disk, Entry, Error, Index, Log, Mode, Notice, Op, RealDisk, Step, Term, Ticket,
};

use crate::rig::{Rig, apply, assert_holds, entries, entry, fill, vote};

const SEGMENT_FILE_BYTES: u64 = (32 + 12) << 10;

fn truncate_prefix(through: u64) -> Op {
    Op::TruncatePrefix { through: Index(through), retain_bytes: 0 }
}

fn start(rig: &Rig) -> (Log, Receiver<Notice>) {
    let (sender, notices) = mpsc::channel();
    let log = rig.examine().unwrap().accept(vote(9), move |notice| drop(sender.send(notice)));
    (log.unwrap(), notices)
}

/// Waits until `wanted` is durable, and fails the test if the log stops first.
fn wait_for(notices: &Receiver<Notice>, wanted: Ticket) {
    for notice in notices {
        match notice {
            Notice::Durable { ticket } if ticket >= wanted => return,
            Notice::Failed(error) => panic!("{error}"),
            _ => {}
        }
    }
}

/// Deletes the spare segments of a stopped log, so that the next open must make new ones.
fn delete_spares(rig: &Rig) {
    rig.open().close().unwrap();
    let tail = rig.inspect().tail.unwrap().path;
    for path in rig.segment_files().into_iter().filter(|path| *path > tail) {
        rig.disk.delete(&path).unwrap();
    }
}

#[test]
fn a_prefix_truncation_frees_space_however_little_room_is_left() {
    for room in (0..100_000).step_by(4096) {
        let mut rig = Rig::killed_at(600);
        rig.config.recycled_segments_max = 0;
        delete_spares(&rig);
        let used = rig.disk.used_bytes();
        rig.disk.set_capacity(Some(used + room));
        let mut log = rig.open();
        apply(&mut log, Op::Sync);

        let notices = apply(&mut log, truncate_prefix(550));
        assert!(notices.iter().any(|notice| matches!(notice, Notice::PrefixTruncated { .. })));
        assert!(rig.disk.used_bytes() < used, "with {room} bytes of room");
        fill(&mut log, 601..=700);
        assert_holds(&log.reader(), 551..=700);
    }
}

#[test]
fn a_prefix_truncation_works_although_the_list_of_segments_cannot_grow() {
    let rig = Rig::killed_at(40);
    let mut log = rig.open();
    log.run_until_idle();
    // The list records each term, so sealing these entries would need several more blocks.
    let own_term = |index| Entry { term: Term(index), payload: "".into(), ..entry(index) };
    log.submit(Op::Append((41..=1500).map(own_term).collect())).unwrap();
    log.step(Step::Write);
    log.step(Step::Sync);
    rig.disk.set_capacity(Some(0));
    let notices = apply(&mut log, truncate_prefix(40));
    assert!(notices.iter().any(|notice| matches!(notice, Notice::PrefixTruncated { .. })));
}

#[test]
fn zeroes_and_recycled_segments_give_way_to_entries() {
    let mut rig = Rig::killed_at(600);
    let mut log = rig.open();
    apply(&mut log, truncate_prefix(550));
    drop(log);
    // One large segment has to grow into the space of the files that wait to be used again.
    rig.config.segment_size = 1 << 20;
    rig.disk.set_capacity(Some(rig.disk.used_bytes()));
    let mut log = rig.open();
    fill(&mut log, 601..=800);
    assert_holds(&log.reader(), 551..=800);
}

#[test]
fn a_log_that_is_told_of_a_shortage_keeps_no_recycled_segments() {
    let rig = Rig::killed_at(900);
    let mut log = rig.open();
    apply(&mut log, truncate_prefix(880));
    let used = rig.disk.used_bytes();
    log.set_short_of_space(true);
    log.run_until_idle();
    assert!(rig.disk.used_bytes() + 5 * SEGMENT_FILE_BYTES < used);
    fill(&mut log, 901..=1000);
}

#[test]
fn a_vote_a_suffix_truncation_and_a_close_need_no_room() {
    let rig = Rig::killed_at(100);
    rig.disk.power_loss();
    rig.disk.set_capacity(Some(0));
    // The host adds its doubt to a record that filled its block.
    let larger = tidemark_log::Meta { host: vec![7; 4096].into(), ..vote(10) };
    let mut log = rig.examine().unwrap().accept_stepped(larger).unwrap();
    apply(&mut log, Op::Save(vote(11)));
    apply(&mut log, Op::TruncateSuffix { from: Index(90) });
    log.close().unwrap();
    assert_eq!(rig.examine().unwrap().meta, vote(11));
}

#[test]
fn an_append_waits_for_room_and_a_later_prefix_truncation_provides_it() {
    let mut rig = Rig::killed_at(600);
    rig.config.truncations_may_overtake = true;
    delete_spares(&rig);
    rig.disk.set_capacity(Some(rig.disk.used_bytes()));
    let (log, notices) = start(&rig);
    let ticket = log.append(entries(601..=700)).unwrap();
    assert!(log.written(ticket).wait_timeout(Duration::from_millis(100)).is_none());
    log.submit(truncate_prefix(550)).unwrap();
    wait_for(&notices, ticket);
    assert_holds(&log.reader(), 551..=700);
}

/// The new entries may be what replaces the old ones.
#[test]
fn a_prefix_truncation_does_not_overtake_an_append_that_meets_a_full_disk() {
    let rig = Rig::killed_at(600);
    delete_spares(&rig);
    rig.disk.set_capacity(Some(rig.disk.used_bytes()));
    let mut log = rig.open();
    log.submit(Op::Append(entries(601..=700))).unwrap();
    log.submit(truncate_prefix(600)).unwrap();
    log.step(Step::Write);
    rig.disk.power_loss();
    assert_holds(&rig.open().reader(), 1..=600);
}

#[test]
fn a_prefix_truncation_makes_room_for_an_append_that_is_queued_behind_it() {
    for mode in [Mode::Strict, Mode::Relaxed] {
        let mut rig = Rig::killed_at(600);
        rig.config.mode = mode;
        let mut log = rig.open();
        log.run_until_idle();
        rig.disk.set_capacity(Some(rig.disk.used_bytes()));
        log.submit(Op::Append(entries(601..=601))).unwrap();
        log.submit(truncate_prefix(550)).unwrap();
        log.submit(Op::Append(entries(602..=900))).unwrap();
        for step in [Step::Write, Step::Sync, Step::Write] {
            log.step(step);
        }
        assert_holds(&log.reader(), 551..=900);
    }
}

#[test]
fn a_prefix_truncation_never_overtakes_a_save() {
    let mut rig = Rig::killed_at(600);
    rig.config.truncations_may_overtake = true;
    delete_spares(&rig);
    rig.config.full_disk_wait = Duration::from_millis(200);
    rig.disk.set_capacity(Some(rig.disk.used_bytes()));
    let (log, notices) = start(&rig);
    log.append(entries(601..=700)).unwrap();
    // This record may name the snapshot that makes the prefix truncation safe.
    log.save(vote(10)).unwrap();
    log.submit(truncate_prefix(550)).unwrap();
    let first = notices.iter().find(|notice| !matches!(notice, Notice::Stalled { .. }));
    assert!(matches!(first, Some(Notice::Failed(Error::Full { .. }))));
    assert_holds(&log.reader(), 1..=600);
}

#[test]
fn an_append_waits_until_another_file_is_deleted() {
    let rig = Rig::killed_at(100);
    let other = std::path::Path::new("/other");
    rig.disk.open(other, OpenMode::Create).unwrap().set_len(1 << 20).unwrap();
    rig.disk.set_capacity(Some(rig.disk.used_bytes()));
    let (log, notices) = start(&rig);
    let ticket = log.append(entries(101..=1000)).unwrap();
    std::thread::sleep(Duration::from_millis(100));
    rig.disk.remove_file(other).unwrap();
    wait_for(&notices, ticket);
    assert_holds(&log.reader(), 1..=1000);
}

#[test]
fn running_out_of_file_descriptors_only_delays_the_log() {
    let mut rig = Rig::new();
    rig.config.recycled_segments_max = 0;
    rig.config.full_disk_wait = Duration::ZERO;
    let (log, notices) = start(&rig);
    wait_for(&notices, log.append(entries(1..=600)).unwrap());

    rig.disk.set_out_of_descriptors(true);
    log.submit(truncate_prefix(500)).unwrap();
    log.save(vote(10)).unwrap();
    wait_for(&notices, log.truncate_suffix(Index(591)).unwrap());
    assert!(log.reader().entries(Index(590), Index(590), 0).unwrap_err().is_shortage());
    let ticket = log.append(entries(591..=1200)).unwrap();
    std::thread::sleep(Duration::from_millis(250));
    rig.disk.set_out_of_descriptors(false);

    wait_for(&notices, ticket);
    let after_power_loss = rig.fork();
    after_power_loss.disk.power_loss();
    assert_holds(&after_power_loss.open().reader(), 501..=1200);
    log.close().unwrap();
}

/// The test runs itself again in a process with a low limit, so that it harms no other test.
#[test]
fn a_real_process_survives_running_out_of_file_descriptors() {
    const TEST: &str = "shortages::a_real_process_survives_running_out_of_file_descriptors";
    const IS_CHILD: &str = "TIDEMARK_FEW_DESCRIPTORS";
    if std::env::var_os(IS_CHILD).is_none() {
        let mut child = std::process::Command::new("sh");
        child.args(["-c", r#"ulimit -n 128 && exec "$0" "$1" --exact"#]);
        child.arg(std::env::current_exe().unwrap()).arg(TEST).env(IS_CHILD, "1");
        let report = String::from_utf8(child.output().unwrap().stdout).unwrap();
        assert!(report.contains("ok. 1 passed"), "{report}");
        return;
    }
    let root = tempfile::tempdir().unwrap();
    let mut config = Config::new(root.path().join("log"), root.path().join("run"));
    config.segment_size = 32 << 10;
    let log = Log::examine(std::sync::Arc::new(RealDisk), config).unwrap().open(vote(1)).unwrap();
    log.durable(log.append(entries(1..=10)).unwrap()).wait().unwrap();

    // These entries need more segments than the process can open with the descriptors it has.
    let hoard: Vec<_> = std::iter::from_fn(|| std::fs::File::open("/dev/null").ok()).collect();
    let mut durable = log.durable(log.append(entries(11..=2000)).unwrap());
    assert!(durable.wait_timeout(Duration::from_millis(300)).is_none());
    drop(hoard);
    durable.wait().unwrap();
    assert_holds(&log.reader(), 1..=2000);
}

#[test]
fn a_log_closes_and_opens_on_a_full_disk_after_many_terms_in_one_segment() {
    for closes in [false, true] {
        let rig = Rig::new();
        let mut log = rig.open();
        let own_term = |index| Entry { term: Term(index), payload: "".into(), ..entry(index) };
        log.run_until_idle();
        apply(&mut log, Op::Append(vec![own_term(1)]));
        apply(&mut log, Op::Append((2..=900).map(own_term).collect()));
        rig.disk.set_capacity(Some(0));
        if closes {
            log.close().unwrap();
        }
        rig.disk.crash();
        assert_eq!(rig.open().reader().terms().last().index, Index(900));
    }
}
