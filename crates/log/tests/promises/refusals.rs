//! Bad input gets a typed error, and loses nothing.

use std::path::Path;

use tidemark_disk::{Fault, OpenMode};
use tidemark_log::{Disk, Entry, Error, Index, Meta, Notice, Op, Position, Term, Ticket, Verdict};

use crate::rig::{Rig, apply, assert_holds, entries, entry, fill};

#[test]
fn a_bad_operation_is_refused_whole_and_the_log_goes_on() {
    let rig = Rig::killed_at(60);
    let mut log = rig.open();
    let bytes_max = rig.config.payload_bytes_max();
    let sized = |len| Entry { payload: vec![7; len].into(), ..entry(62) };
    let refusal = |op| log.submit(op).unwrap_err();
    let after_61 = |bad| refusal(Op::Append(vec![entry(61), bad]));

    assert!(matches!(after_61(entry(63)), Error::Gap { index: Index(63), last: Index(61) }));
    assert!(matches!(after_61(entry(61)), Error::Gap { .. }));
    assert!(matches!(after_61(Entry { term: Term(1), ..entry(62) }), Error::TermFell { .. }));
    assert!(matches!(after_61(sized(bytes_max + 1)), Error::TooLarge { index: Index(62), .. }));
    assert!(matches!(
        refusal(Op::TruncateSuffix { from: Index(0) }),
        Error::PrefixTruncated { .. }
    ));
    assert!(matches!(refusal(Op::TruncateSuffix { from: Index(62) }), Error::NotThere { .. }));
    let base = Position { term: Term(1), index: Index(u64::MAX) };
    assert!(matches!(refusal(Op::Reset(base)), Error::BaseTooHigh { .. }));
    let host = vec![0; Meta::HOST_BYTES_MAX + 1].into();
    assert!(matches!(
        refusal(Op::Save(Meta { host, ..Meta::default() })),
        Error::MetaTooLarge { .. }
    ));

    assert_eq!(log.submit(Op::Append(vec![entry(61), sized(bytes_max)])).unwrap(), Ticket(1));
    log.run_until_idle();
    assert_holds(&log.reader(), 1..=61);
    assert_eq!(log.reader().entries(Index(62), Index(62), 0).unwrap(), [sized(bytes_max)]);
}

#[test]
fn a_term_or_a_vote_is_forgotten_only_by_an_explicit_call() {
    let rig = Rig::new();
    let ballot = |term, vote| Meta { term: Term(term), vote, ..Meta::default() };
    let log = rig.open();
    // Each is judged against the one before it, although none has been written yet.
    for meta in [ballot(20, None), ballot(20, Some(1)), ballot(20, Some(1)), ballot(21, Some(2))] {
        log.submit(Op::Save(meta)).unwrap();
    }
    let forgetful = [ballot(20, Some(2)), ballot(21, Some(1)), ballot(21, None)];
    let is_refusal =
        |error| matches!(error, Error::TermForgotten { .. } | Error::VoteForgotten { .. });
    for meta in forgetful.clone() {
        assert!(is_refusal(log.submit(Op::Save(meta)).unwrap_err()));
    }
    log.close().unwrap();
    for meta in forgetful {
        assert!(is_refusal(rig.examine().unwrap().accept_stepped(meta).unwrap_err()));
    }
    assert_eq!(rig.examine().unwrap().meta, ballot(21, Some(2)));

    let found = rig.examine().unwrap().overruling_vote();
    let mut log = found.accept_stepped(ballot(21, Some(3))).unwrap();
    assert!(is_refusal(log.submit(Op::Save(ballot(21, Some(2)))).unwrap_err()));
    apply(&mut log, Op::Overrule(ballot(21, Some(4))));
    assert!(is_refusal(log.submit(Op::Save(ballot(21, Some(3)))).unwrap_err()));
    log.close().unwrap();
    assert_eq!(rig.examine().unwrap().meta, ballot(21, Some(4)));
}

#[test]
fn a_full_queue_refuses_appends_until_it_drains() {
    let mut rig = Rig::new();
    rig.config.queue_bytes_max = 1000;
    let mut log = rig.open();
    log.submit(Op::Append(entries(1..=20))).unwrap();
    assert!(matches!(log.submit(Op::Append(entries(21..=21))), Err(Error::Busy { .. })));
    log.run_until_idle();
    assert_eq!(log.queued_bytes(), 0);
    fill(&mut log, 21..=21);
}

#[test]
fn a_second_process_is_refused_and_may_still_inspect() {
    let rig = Rig::killed_at(10);
    let log = rig.open();
    assert!(matches!(rig.examine(), Err(Error::Locked { .. })));
    assert_eq!(rig.inspect().terms.last().index, Index(10));
    log.close().unwrap();
    rig.examine().unwrap();
}

#[test]
fn a_directory_of_something_else_is_refused() {
    let rig = Rig::new();
    rig.disk.create_dir_all(&rig.path("lost+found")).unwrap();
    assert!(rig.examine().unwrap().fresh);
    rig.disk.open(&rig.path("0000000000000000-0000000000000000.wal"), OpenMode::Create).unwrap();
    assert!(matches!(rig.examine(), Err(Error::Foreign { .. })));
}

#[test]
fn a_newer_format_is_refused_and_not_taken_for_damage() {
    for name in ["meta.a", "list.b"] {
        let rig = Rig::killed_at(10);
        let mut bytes = rig.disk.read(&rig.path(name)).unwrap();
        bytes[8] = 2;
        crate::hostile::mend_frame(&mut bytes);
        rig.disk.overwrite(&rig.path(name), 0, &bytes).unwrap();
        assert!(matches!(rig.examine(), Err(Error::Newer { version: 2, .. })));
    }
}

#[test]
fn bad_settings_are_refused() {
    let mut rig = Rig::new();
    rig.config.segment_size = 100;
    assert!(matches!(rig.examine(), Err(Error::Config(_))));
    assert!(rig.disk.stat(Path::new("/log")).is_err());
}

#[test]
fn a_full_disk_stops_the_log_and_it_opens_again_without_room() {
    let rig = Rig::killed_at(100);
    let mut log = rig.open();
    rig.disk.set_capacity(Some(rig.disk.used_bytes() + 100_000));
    let mut durable = 100;
    let failure = loop {
        log.submit(Op::Append(entries(durable + 1..=durable + 10))).unwrap();
        let notices = log.run_until_idle();
        durable +=
            10 * notices.iter().filter(|n| matches!(n, Notice::Durable { .. })).count() as u64;
        if let Some(Notice::Failed(error)) = notices.last() {
            break error.clone();
        }
    };
    assert!(matches!(failure, Error::Full { .. }), "{failure}");
    rig.disk.power_loss();
    rig.disk.set_capacity(Some(0));
    assert_holds(&rig.open().reader(), 1..=durable);
}

#[test]
fn a_failed_sync_is_never_retried_or_acknowledged() {
    let rig = Rig::killed_at(10);
    let mut log = rig.open();
    apply(&mut log, Op::Append(entries(11..=20)));
    rig.disk.fail_after(Fault::Sync, 0);
    log.submit(Op::Append(entries(21..=30))).unwrap();
    assert!(matches!(
        log.run_until_idle()[..],
        [Notice::Written { .. }, Notice::Failed(Error::Io { .. })]
    ));
    let changes = rig.disk.changes();
    assert!(matches!(log.submit(Op::Sync), Err(Error::Stopped(_))));
    assert!(matches!(log.close(), Err(Error::Stopped(_))));
    assert_eq!(rig.disk.changes(), changes);
}

#[test]
fn a_read_error_at_open_is_never_taken_for_the_end_of_the_log() {
    let rig = Rig::killed_at(100);
    for successes in 0..20 {
        let rig = rig.fork();
        rig.disk.fail_after(Fault::Read, successes);
        match rig.examine() {
            Ok(found) => {
                assert_eq!((found.terms.last().index, found.verdict), (Index(100), Verdict::Clean));
            }
            Err(error) => assert!(matches!(error, Error::Io { .. })),
        }
    }
}

#[test]
fn a_read_error_in_one_copy_is_survived_and_in_the_only_copy_is_not_taken_for_its_loss() {
    let rig = Rig::killed_at(10);
    // The first four reads are of the two copies of the meta record and of the list.
    for successes in 0..4 {
        rig.disk.fail_after(Fault::Read, successes);
        let found = rig.examine().unwrap();
        assert_eq!((found.meta, found.verdict), (crate::rig::vote(9), Verdict::Clean));
    }
    for name in ["meta.a", "meta.b", "list.a", "list.b"] {
        let rig = rig.fork();
        rig.disk.spoil_sector(&rig.path(name), 0).unwrap();
        let found = rig.examine().unwrap();
        assert_eq!((found.meta, found.verdict), (crate::rig::vote(9), Verdict::Clean));
    }
    rig.disk.delete(&rig.path("meta.b")).unwrap();
    rig.disk.fail_after(Fault::Read, 0);
    match rig.examine() {
        Ok(found) => assert_eq!((found.meta, found.verdict), (crate::rig::vote(9), Verdict::Clean)),
        Err(error) => assert!(matches!(error, Error::Io { .. }), "{error}"),
    }
    rig.disk.spoil_sector(&rig.path("meta.a"), 0).unwrap();
    assert!(matches!(rig.examine(), Err(Error::Io { .. })));
}
