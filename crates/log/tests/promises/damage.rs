//! Damage yields a correct prefix and an honest verdict, and never stops a node.

use std::path::Path;

use tidemark_log::{Disk, Error, Index, Log, Loss, Mode, Op, Step, Tail, Verdict};

use crate::rig::{Rig, apply, assert_holds, entries, fill, vote};

/// Opens the log, appends what it lacks, and finds it clean after that. Returns the first verdict.
fn heal(rig: &Rig, last: u64) -> Verdict {
    let found = rig.examine().unwrap();
    let (verdict, kept) = (found.verdict.clone(), found.terms.last().index.0);
    assert_eq!((&found.meta, found.copied), (&vote(9), None));
    assert!(kept == last || matches!(verdict, Verdict::PossiblyLost { .. }), "{kept}: {verdict:?}");
    let mut log = found.accept_stepped(vote(9)).unwrap();
    fill(&mut log, kept + 1..=last + 1);
    rig.disk.crash();
    assert_eq!(rig.examine().unwrap().verdict, Verdict::Clean);
    assert_holds(&rig.inspect().reader, 1..=last + 1);
    verdict
}

#[test]
fn damage_anywhere_in_the_tail_is_noticed_with_or_without_the_runtime_copy() {
    let killed = Rig::killed_at(100);
    let (closed, reopened) = (killed.fork(), killed.fork());
    closed.open().close().unwrap();
    reopened.open().run_until_idle();
    reopened.disk.crash();
    for before in [killed, closed, reopened] {
        let Tail { path, end_offset } = before.inspect().tail.unwrap();
        for (offset, case) in (0..end_offset + 500).rev().step_by(97).zip(0..) {
            let rig = before.fork();
            match case % 3 {
                0 => rig.disk.truncate(&path, offset),
                1 => rig.disk.overwrite(&path, offset, &vec![0; 50_000]),
                _ => rig.disk.flip_bit(&path, offset),
            }
            .unwrap();
            if case % 2 == 0 {
                rig.disk.power_loss();
            }
            heal(&rig, 100);
        }
    }
}

#[test]
fn any_one_file_may_be_deleted_or_overwritten() {
    let before = Rig::killed_at(50);
    for name in before.disk.list(&before.config.dir).unwrap() {
        for case in 0..4 {
            let rig = before.fork();
            match case % 2 {
                0 => rig.disk.delete(&rig.path(&name)).unwrap(),
                _ => rig.disk.overwrite(&rig.path(&name), 0, &vec![0x5a; 50_000]).unwrap(),
            }
            if case < 2 {
                rig.disk.power_loss();
            }
            heal(&rig, 50);
        }
    }
}

#[test]
fn a_write_torn_above_the_mark_is_torn_and_not_lost() {
    let rig = Rig::killed_at(10);
    let mut log = rig.open();
    log.submit(Op::Append(entries(11..=12))).unwrap();
    log.step(Step::Write);
    rig.disk.crash();
    let tail = rig.inspect().tail.unwrap();
    rig.disk.truncate(&tail.path, tail.end_offset - 1).unwrap();
    let Verdict::Torn { path, offset } = heal(&rig, 11) else { panic!("not torn") };
    assert_eq!(
        (path, offset),
        (tail.path, tail.end_offset - 28 - entries(12..=12)[0].payload.len() as u64)
    );
}

#[test]
fn a_lost_list_leaves_an_empty_log_and_the_vote() {
    let rig = Rig::killed_at(100);
    rig.disk.delete(&rig.path("list.a")).unwrap();
    rig.disk.flip_bit(&rig.path("list.b"), 40).unwrap();
    let Verdict::PossiblyLost { reason, exact_mark, ended_below_synced_mark, .. } = heal(&rig, 100)
    else {
        panic!("not lost")
    };
    assert_eq!((reason, exact_mark.unwrap().index), (Loss::ListLost, Index(100)));
    assert!(ended_below_synced_mark);
}

#[test]
fn an_old_copy_of_the_tail_alone_is_noticed_once_the_meta_record_has_been_saved() {
    let rig = Rig::killed_at(0);
    let mut log = rig.open();
    log.run_until_idle();
    fill(&mut log, 1..=10);
    let path = rig.inspect().tail.unwrap().path;
    let old = rig.disk.read(&path).unwrap();
    fill(&mut log, 11..=20);
    apply(&mut log, Op::Save(vote(9)));
    rig.disk.power_loss();
    rig.disk.overwrite(&path, 0, &old).unwrap();
    assert!(matches!(heal(&rig, 20), Verdict::PossiblyLost { .. }));
}

#[test]
fn a_relaxed_log_is_in_doubt_unless_it_was_closed_or_its_cache_survived() {
    let mut rig = Rig::new();
    rig.config.mode = Mode::Relaxed;
    let mut log = rig.open();
    fill(&mut log, 1..=10);
    let (killed, mut wiped) = (rig.fork(), rig.fork());
    log.close().unwrap();
    rig.disk.power_loss();
    assert_eq!(rig.examine().unwrap().verdict, Verdict::Clean);
    killed.disk.crash();
    assert_eq!(killed.examine().unwrap().verdict, Verdict::Clean);
    // What counts is the mode that it ran in, and not the one that it is opened in.
    wiped.config.mode = Mode::Strict;
    wiped.disk.crash();
    wiped.disk.delete(Path::new("/run")).unwrap();
    let verdict = wiped.examine().unwrap().verdict;
    assert!(matches!(verdict, Verdict::PossiblyLost { reason: Loss::CacheLost, .. }));
}

#[test]
fn a_runtime_copy_that_outlives_a_reboot_is_not_trusted() {
    let mut rig = Rig::new();
    (rig.config.mode, rig.config.runtime_dir) = (Mode::Relaxed, "/not-tmpfs".into());
    fill(&mut rig.open(), 1..=10);
    let stale = rig.disk.copy_dir(&rig.config.runtime_dir).unwrap();
    rig.disk.power_loss();
    rig.disk.restore_dir(&rig.config.runtime_dir, &stale, tidemark_disk::Restore::InPlace).unwrap();
    assert!(matches!(
        rig.examine().unwrap().verdict,
        Verdict::PossiblyLost { exact_mark: None, .. }
    ));
}

#[test]
fn the_repair_keeps_what_it_cuts_off() {
    let rig = Rig::killed_at(50);
    let tail = rig.inspect().tail.unwrap();
    rig.disk.flip_bit(&tail.path, tail.end_offset - 2000).unwrap();
    heal(&rig, 50);
    let (dir, last) = (rig.path("cut-off"), &entries(50..=50)[0].payload);
    let kept = rig
        .disk
        .list(&dir)
        .unwrap()
        .into_iter()
        .map(|name| rig.disk.read(&dir.join(name)).unwrap());
    assert!(kept.into_iter().any(|bytes| bytes.windows(last.len()).any(|window| window == last)));
}

#[test]
fn a_flipped_bit_in_an_older_segment_costs_only_its_own_record() {
    let before = Rig::killed_at(400);
    let victim = &before.segment_files()[2];
    let mut hits = 0;
    // These cover the headers and the payloads of several records.
    for offset in 13_000..14_500 {
        let rig = before.fork();
        rig.disk.flip_bit(victim, offset).unwrap();
        let (intact, damaged): (Vec<_>, Vec<_>) = rig.inspect().entries().partition(Result::is_ok);
        assert!(
            intact.len() >= 399 && intact.len() + damaged.len() == 400,
            "{offset}: {damaged:?}"
        );
        assert!(
            intact
                .into_iter()
                .flatten()
                .all(|it| [it.clone()] == *entries(it.index.0..=it.index.0))
        );
        hits += damaged.len();
    }
    assert!(hits > 1000, "{hits}");
}

#[test]
fn a_damaged_older_segment_names_its_range_and_can_be_truncated_away() {
    for missing in [false, true] {
        let rig = Rig::killed_at(400);
        let victim = &rig.segment_files()[2];
        if missing { rig.disk.delete(victim) } else { rig.disk.flip_bit(victim, 13_000) }.unwrap();
        assert_eq!(rig.examine().unwrap().verdict, Verdict::Clean);
        let mut log = rig.open();
        let (reader, mut next) = (log.reader(), Index(0));
        let (from, through) = loop {
            match reader.scrub(next, 5000) {
                Ok(more) => next = more.expect("the scrub missed it"),
                Err(Error::Damaged { from, through, path, .. }) if path == *victim => {
                    break (from, through);
                }
                Err(other) => panic!("{other}"),
            }
        };
        assert_eq!(
            reader.entries(Index(1), Index(400), usize::MAX).unwrap(),
            entries(1..=from.0 - 1)
        );
        assert!(matches!(reader.entries(from, from, 0), Err(Error::Damaged { .. })));
        assert_holds(&reader, through.0 + 1..=400);
        assert!(missing || from == through, "one bit has cost entries {from} to {through}");
        assert_eq!(rig.inspect().entries().filter(Result::is_err).count(), 1);

        // A prefix goes a whole segment at a time.
        let gone = rig.fork();
        let _ = gone.disk.delete(victim);
        let Some(Error::Damaged { through, .. }) = gone.inspect().entries().find_map(Result::err)
        else {
            panic!("the segment is not missed");
        };
        apply(&mut log, Op::TruncatePrefix { through, retain_bytes: 0 });
        fill(&mut log, 401..=800);
        while let Some(more) = reader.scrub(next, 5000).unwrap() {
            next = more;
        }
        assert_holds(&reader, through.0 + 1..=800);
    }
}

#[test]
fn a_damaged_index_is_rebuilt() {
    let rig = Rig::killed_at(400);
    for path in rig.segment_files() {
        rig.disk.flip_bit(&path, 8192 + 20).unwrap();
    }
    let reader = rig.open().reader();
    (1..=400).for_each(|index| assert_holds(&reader, index..=index));
}

#[test]
fn examining_and_inspecting_change_nothing() {
    let rig = Rig::killed_at(100);
    let tail = rig.inspect().tail.unwrap();
    rig.disk.truncate(&tail.path, tail.end_offset - 1000).unwrap();
    let contents = || {
        let names = rig.disk.list(&rig.config.dir).unwrap();
        names
            .into_iter()
            .map(|name| (rig.disk.read(&rig.path(&name)).unwrap(), name))
            .collect::<Vec<_>>()
    };
    let (before, changes) = (contents(), rig.disk.changes());
    rig.inspect();
    assert_eq!(rig.disk.changes(), changes);
    let verdicts = [(); 2].map(|()| rig.examine().unwrap().verdict);
    assert!(contents() == before && verdicts[0] == verdicts[1]);
}

#[test]
fn a_log_without_its_vote_can_be_inspected_and_set_aside_whatever_crashes() {
    let rig = Rig::killed_at(30);
    let asides = ["aside", "aside.2"];
    for round in 0..2 {
        rig.disk.delete(&rig.path("meta.a")).unwrap();
        rig.disk.overwrite(&rig.path("meta.b"), 0, &[0; 64]).unwrap();
        assert!(matches!(rig.examine(), Err(Error::MetaLost { .. })));
        assert_eq!((rig.inspect().meta, rig.inspect().terms.last().index), (None, Index(30)));

        rig.disk.record_forks(true);
        Log::set_aside(rig.seam(), rig.config.clone()).unwrap();
        let unfinished =
            rig.disk.take_forks().into_iter().map(|disk| (disk, false)).collect::<Vec<_>>();
        let mut log = rig.examine().unwrap().accept_stepped(vote(1)).unwrap();
        let finished = rig.disk.take_forks().into_iter().map(|disk| (disk, true));
        for (disk, finished) in unfinished.into_iter().chain(finished) {
            for _ in 0..20 {
                let rig = Rig { disk: disk.fork(), config: rig.config.clone() };
                rig.disk.power_loss();
                match rig.examine() {
                    Err(Error::MetaLost { .. }) if !finished => continue,
                    found => {
                        let found = found.unwrap();
                        assert!((found.fresh && found.had_predecessor) || found.meta == vote(1));
                        assert_eq!(
                            (&found.verdict, found.terms.last().index),
                            (&Verdict::Clean, Index(0))
                        );
                    }
                }
                rig.open();
                for name in &asides[..=round] {
                    let aside = Log::inspect(rig.seam(), &rig.path(name)).unwrap();
                    assert_eq!(aside.terms.last().index, Index(30));
                }
            }
        }
        fill(&mut log, 1..=30);
        rig.disk.record_forks(false);
        rig.disk.power_loss();
    }
}

#[test]
fn an_interrupted_accept_never_reports_an_exact_mark_below_what_was_acknowledged() {
    for power_was_lost in [false, true] {
        // The ack mark on disk says 10, and 20 entries were reported as synced.
        let rig = Rig::new();
        let mut log = rig.open();
        fill(&mut log, 1..=10);
        log.submit(Op::Append(crate::rig::entries(11..=20))).unwrap();
        log.step(tidemark_log::Step::Write);
        log.step(tidemark_log::Step::Sync);
        crate::rig::crash(&rig.disk, power_was_lost);
        rig.disk.flip_bit(&rig.segment_files()[0], 13_000).unwrap();

        let found = rig.examine().unwrap();
        assert!(matches!(found.verdict, Verdict::PossiblyLost { .. }));
        // The runtime copy covers all 20. Without it, the host is told of the last 10 as an intent.
        let (exact, intent) = if power_was_lost { (10, Some(Index(20))) } else { (20, None) };
        assert_eq!(found.intent.map(|intent| intent.index), intent);
        rig.disk.record_forks(true);
        found.accept_stepped(vote(9)).unwrap();
        for disk in rig.disk.take_forks() {
            disk.crash();
            let verdict = Rig { disk, config: rig.config.clone() }.examine().unwrap().verdict;
            if let Verdict::PossiblyLost { exact_mark: Some(mark), .. } = verdict {
                assert_eq!(mark.index, Index(exact));
            }
        }
    }
}

#[test]
fn a_free_segment_that_cannot_be_examined_is_left_alone() {
    let root = tempfile::tempdir().unwrap();
    let config = tidemark_log::Config::new(root.path().join("log"), root.path().join("run"));
    let disk = std::sync::Arc::new(tidemark_log::RealDisk);
    let open = || tidemark_log::Log::examine(disk.clone(), config.clone())?.open(vote(1))?.close();
    open().unwrap();
    let free = config.dir.join("0000000099.seg");
    std::os::unix::fs::symlink(&free, &free).unwrap();
    open().unwrap();
}
