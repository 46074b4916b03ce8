//! Segments that are shared to the host, and files that it gives back.

use std::path::{Path, PathBuf};

use tidemark_log::{Disk, Index, Op, Position, Salvage, SegmentPart, SteppedLog, Term};

use crate::rig::{Rig, apply, assert_holds, entry, fill};

/// Borrows every segment that can be had, and returns each file's name and bytes.
fn borrow_all(rig: &Rig, log: &SteppedLog) -> Vec<(PathBuf, Vec<u8>)> {
    let (mut next, mut loans) = (Index(1), Vec::new());
    while let Some(segment) = log.reader().sealed_segment(next) {
        let path = PathBuf::from(format!("/link-{next}"));
        let offsets = log.reader().link_segment(segment, &path).unwrap();
        let bytes = rig.disk.read(&path).unwrap();
        for (index, offset) in (next.0..=segment.last().0).zip(offsets) {
            assert!(bytes[offset as usize..].starts_with(&entry(index).payload), "entry {index}");
        }
        loans.push((path, bytes));
        next = segment.last() + 1;
    }
    assert!(loans.len() > 10 && next <= log.reader().terms().last().index);
    loans
}

#[test]
fn a_shared_segment_never_changes_whatever_becomes_of_the_log() {
    let fates: [fn(&mut SteppedLog); 3] = [
        |log| {
            for last in (1100..=4000).step_by(100) {
                fill(log, last - 99..=last);
                apply(log, Op::TruncatePrefix { through: Index(last), retain_bytes: 0 });
            }
        },
        |log| {
            apply(log, Op::TruncateSuffix { from: Index(15) });
            fill(log, 15..=2000);
        },
        |log| {
            apply(log, Op::Reset(Position { term: Term(1), index: Index(5000) }));
            fill(log, 5001..=7000);
        },
    ];
    for fate in fates {
        let rig = Rig::killed_at(1000);
        let mut log = rig.open();
        let loans = borrow_all(&rig, &log);
        fate(&mut log);
        drop(log);
        rig.open().run_until_idle();
        for (path, bytes) in loans {
            assert!(rig.disk.read(&path).unwrap() == bytes, "{} changed", path.display());
        }
    }
}

#[test]
fn the_parts_of_a_linked_segment_make_up_its_file() {
    let rig = Rig::killed_at(1000);
    let mut log = rig.open();
    (1001..=1200).for_each(|index| fill(&mut log, index..=index));
    let mut next = Index(1);
    while let Some(segment) = log.reader().sealed_segment(next) {
        let (path, mut shown) = (PathBuf::from(format!("/link-{next}")), Vec::new());
        let collect = |part: SegmentPart<'_>| {
            if let SegmentPart::Payload { index, offset, bytes } = part {
                assert_eq!((index, offset as usize), (next, shown.len()));
                assert!(bytes == entry(index.0).payload);
                next = next + 1;
            }
            let (SegmentPart::Framing(bytes) | SegmentPart::Payload { bytes, .. }) = part;
            shown.extend_from_slice(bytes);
            Ok(())
        };
        log.reader().link_segment_with(segment, &path, collect).unwrap();
        assert!(shown == rig.disk.read(&path).unwrap()[..segment.bytes() as usize]);
    }
    assert!(next > Index(1100));
}

#[test]
fn a_segment_that_was_truncated_meanwhile_is_not_shared() {
    let rig = Rig::killed_at(1000);
    let mut log = rig.open();
    let segment = log.reader().sealed_segment(Index(1)).unwrap();
    apply(&mut log, Op::TruncatePrefix { through: Index(200), retain_bytes: 0 });
    log.reader().link_segment(segment, Path::new("/link")).unwrap_err();
}

#[test]
fn a_spent_file_is_used_again_unless_it_has_another_name() {
    let mut rig = Rig::killed_at(1000);
    rig.config.spent_dir = Some("/spent".into());
    rig.disk.create_dir(Path::new("/spent")).unwrap();
    let mut log = rig.open();
    let loans = borrow_all(&rig, &log);
    apply(&mut log, Op::TruncatePrefix { through: Index(1000), retain_bytes: 0 });
    fill(&mut log, 1001..=1100);
    rig.disk.hard_link(&loans[0].0, Path::new("/spent/shared")).unwrap();
    rig.disk.rename(&loans[1].0, Path::new("/spent/alone")).unwrap();

    fill(&mut log, 1101..=2000);
    assert_eq!(rig.disk.list(Path::new("/spent")).unwrap(), ["shared"]);
    assert!(rig.disk.read(&loans[0].0).unwrap() == loans[0].1);
    rig.disk.power_loss();
    drop(log);
    assert_holds(&rig.open().reader(), 1001..=2000);
}

#[test]
fn an_emptied_log_outlasts_a_reset_and_a_power_loss_until_a_snapshot_covers_it() {
    let rig = Rig::killed_at(1000);
    let mut log = rig.open();
    fill(&mut log, 1001..=1020);
    rig.disk.record_forks(true);
    log.reader().keep_emptied(Index(600)).unwrap();
    rig.disk.record_forks(false);
    for disk in rig.disk.take_forks() {
        disk.power_loss();
        let reader = Rig { disk, config: rig.config.clone() }.open().reader();
        reader.keep_emptied(Index(600)).unwrap();
        reader.emptied().unwrap().iter().for_each(|it| assert_holds(&it.reader, 601..=1020));
    }

    rig.disk.power_loss();
    drop(log);
    let mut log = rig.open();
    apply(&mut log, Op::Reset(Position { term: Term(101), index: Index(5000) }));
    fill(&mut log, 5001..=7000);
    log.reader().delete_emptied(Index(1019)).unwrap();
    let [emptied] = &log.reader().emptied().unwrap()[..] else { panic!("one log was emptied") };
    assert_holds(&emptied.reader, 601..=1020);
    assert_eq!(emptied.terms.last(), entry(1020).position());
    assert!(emptied.terms.base().index > Index(500), "it keeps what the snapshot has");

    let listless = rig.fork();
    let name = &listless.disk.list(&rig.path("emptied")).unwrap()[0];
    for list in ["list.a", "list.b"] {
        listless.disk.delete(&rig.path("emptied").join(name).join(list)).unwrap();
    }
    let salvage = Salvage::scan_emptied(&listless.seam(), &rig.config.dir).unwrap().remove(0);
    let base = emptied.terms.base();
    assert_eq!(
        (salvage.base(), salvage.ranges()),
        (Some(base), vec![base.index + 1..=Index(1020)])
    );

    log.reader().delete_emptied(Index(1020)).unwrap();
    assert!(log.reader().emptied().unwrap().is_empty());
}
