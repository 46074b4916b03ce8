//! The signs of an old copy, and what is no sign.

use std::sync::Arc;

use tidemark_disk::Restore;
use tidemark_log::{
    Config, Copied, Disk, Entry, Index, Log, Notice, Op, Position, RealDisk, Step, Term, Verdict,
};

use crate::rig::{Rig, apply, entries, entry, fill, vote};

#[test]
fn a_restored_backup_is_a_copy_until_it_is_accepted() {
    let rig = Rig::killed_at(10);
    let image = rig.disk.copy_dir(&rig.config.dir).unwrap();
    rig.disk.power_loss();
    rig.disk.restore_dir(&rig.config.dir, &image, Restore::NewFiles).unwrap();
    let half = rig.fork();
    half.disk.delete(&half.path("meta.b")).unwrap();
    for rig in [rig, half] {
        assert_eq!(rig.examine().unwrap().copied, Some(Copied::OtherFiles));
        rig.open();
        assert_eq!(rig.examine().unwrap().copied, None);
    }
}

#[test]
fn a_rollback_in_place_is_betrayed_by_the_runtime_copy() {
    for since in ["append", "save", "open"] {
        let rig = Rig::killed_at(10);
        let mut log = rig.open();
        log.run_until_idle();
        let image = rig.disk.copy_dir(&rig.config.dir).unwrap();
        match since {
            "append" => fill(&mut log, 11..=20),
            "save" => drop(apply(&mut log, Op::Save(vote(10)))),
            _ => drop((drop(log), rig.open())),
        }
        rig.disk.crash();
        rig.disk.restore_dir(&rig.config.dir, &image, Restore::InPlace).unwrap();
        let found = rig.examine().unwrap();
        if since == "append" {
            assert!(matches!(found.verdict, Verdict::PossiblyLost { exact_mark: Some(_), .. }));
        } else {
            assert_eq!(found.copied, Some(Copied::RuntimeIsAhead));
        }
        found.accept_stepped(vote(11)).unwrap();
        assert_eq!(rig.examine().unwrap().copied, None);
    }
}

#[test]
fn a_rollback_across_a_suffix_truncation_or_reset_is_noticed_although_the_old_log_is_longer() {
    let in_term_2 = |index| Entry { term: Term(2), ..entry(index) };
    let replace =
        vec![Op::TruncateSuffix { from: Index(6) }, Op::Append((6..=8).map(in_term_2).collect())];
    let snapshot = Position { term: Term(2), index: Index(7) };
    let cases = [
        (replace, Some(in_term_2(8).position())),
        (vec![Op::Reset(snapshot)], Some(snapshot)),
        // The copy brings back entries that were cut, but it lacks none.
        (vec![Op::TruncateSuffix { from: Index(6) }], None),
    ];
    for (ops, missing) in cases {
        let rig = Rig::new();
        let mut log = rig.open();
        fill(&mut log, 1..=10);
        apply(&mut log, Op::Save(vote(2)));
        let image = rig.disk.copy_dir(&rig.config.dir).unwrap();
        for op in ops {
            apply(&mut log, op);
        }
        rig.disk.crash();
        rig.disk.restore_dir(&rig.config.dir, &image, Restore::InPlace).unwrap();

        let found = rig.examine().unwrap();
        assert_eq!(found.copied, Some(Copied::RuntimeIsAhead));
        match found.verdict {
            Verdict::PossiblyLost { exact_mark, .. } => assert_eq!(exact_mark, missing),
            _ => assert_eq!(missing, None),
        }
        found.accept_stepped(vote(3)).unwrap();
        let found = rig.examine().unwrap();
        assert_eq!((found.copied, found.verdict), (None, Verdict::Clean));
    }
}

#[test]
fn one_replaced_copy_is_repaired_and_forgets_nothing() {
    for (name, other) in [("meta.a", "meta.b"), ("meta.b", "meta.a")] {
        let rig = Rig::killed_at(10);
        let old = rig.disk.read(&rig.path(name)).unwrap();
        apply(&mut rig.open(), Op::Save(vote(10)));
        rig.disk.delete(&rig.path(name)).unwrap();
        rig.disk
            .open(&rig.path(name), tidemark_disk::OpenMode::Create)
            .unwrap()
            .write_at(0, &old)
            .unwrap();
        for _ in 0..2 {
            let found = rig.examine().unwrap();
            assert_eq!((&found.meta, found.copied), (&vote(10), None));
            found.accept_stepped(vote(10)).unwrap();
            rig.disk.delete(&rig.path(other)).unwrap();
        }
    }
}

#[test]
fn logs_share_a_runtime_directory() {
    let one = Rig::killed_at(30);
    let mut other = Rig { disk: one.disk.clone(), config: one.config.clone() };
    other.config.dir = "/other".into();
    fill(&mut other.open(), 1..=90);
    for (rig, last) in [(one, 30), (other, 90)] {
        let found = rig.examine().unwrap();
        assert_eq!(
            (found.verdict, found.copied, found.terms.last().index),
            (Verdict::Clean, None, Index(last))
        );
    }
}

#[test]
fn an_original_is_not_vouched_for_once_its_copy_has_been_opened() {
    for original_runs_on in [false, true] {
        let disk = Rig::new().disk;
        let at = |name: &str| {
            let mut config = Rig::new().config;
            (config.dir, config.runtime_dir) =
                (["/", name].concat().into(), ["/run/", name].concat().into());
            config.supersedes_copies = true;
            Rig { disk: disk.clone(), config }
        };
        let [original, copy, unrelated] = ["original", "copy", "unrelated"].map(at);
        let is_vouched_for = |rig: &Rig| rig.examine().unwrap().is_vouched_for;
        unrelated.open();
        let mut log = original.open();
        fill(&mut log, 1..=10);
        let image = disk.copy_dir(&original.config.dir).unwrap();
        disk.restore_dir(&copy.config.dir, &image, Restore::NewFiles).unwrap();

        let running = original_runs_on.then_some(log);
        copy.open();
        if let Some(mut log) = running {
            fill(&mut log, 11..=20);
        }
        assert_eq!([&original, &copy, &unrelated].map(is_vouched_for), [false, true, true]);
        // A copy that was opened by mistake must not condemn the only good disk.
        assert_eq!(original.examine().unwrap().copied, None);

        original.open();
        assert_eq!([&original, &copy].map(is_vouched_for), [true, false]);
        copy.examine().unwrap().under_new_id().accept_stepped(vote(10)).unwrap();
        assert_eq!([&original, &copy].map(is_vouched_for), [true, true]);
    }
}

#[test]
fn on_real_files_a_copy_is_noticed_and_a_rename_is_not() {
    let root = tempfile::tempdir().unwrap();
    let at = |name: &str| root.path().join(name);
    let examine =
        |name| Log::examine(Arc::new(RealDisk), Config::new(at(name), at("run"))).unwrap();
    examine("log").accept_stepped(vote(1)).unwrap();
    std::fs::create_dir(at("copy")).unwrap();
    for name in RealDisk.list(&at("log")).unwrap() {
        std::fs::copy(at("log").join(&name), at("copy").join(&name)).unwrap();
    }
    std::fs::rename(at("log"), at("moved")).unwrap();
    assert_eq!(examine("moved").copied, None);
    assert_eq!(examine("copy").copied, Some(Copied::OtherFiles));
}

#[test]
fn a_copy_under_a_new_id_leaves_the_runtime_file_of_its_original_alone() {
    for has_new_id in [false, true] {
        let rig = Rig::killed_at(10);
        let original = rig.disk.copy_dir(&rig.config.dir).unwrap();
        let copy = rig.examine().unwrap();
        let copy = if has_new_id { copy.under_new_id() } else { copy };
        drop(copy.accept_stepped(vote(11)).unwrap());
        rig.disk.crash();
        rig.disk.restore_dir(&rig.config.dir, &original, Restore::InPlace).unwrap();
        assert_eq!(rig.examine().unwrap().copied.is_none(), has_new_id);
    }
}

#[test]
fn an_old_copy_of_the_tail_alone_hides_no_durable_entry_after_a_reboot() {
    // The ack mark gets an fsync of its own, or shares that of the next entries.
    for marking in [&[Step::Mark][..], &[Step::Write, Step::Sync]] {
        let mut rig = Rig::new();
        rig.config.segment_size = 1 << 20;
        let mut log = rig.open();
        log.run_until_idle();
        fill(&mut log, 1..=10);
        let tail = rig.inspect().tail.unwrap().path;
        let old = rig.disk.read(&tail).unwrap();
        let wanted = log.submit(Op::Append(entries(11..=20))).unwrap();
        log.step(Step::Write);
        log.step(Step::Sync);
        log.submit(Op::Append(entries(21..=21))).unwrap();
        let notices: Vec<_> = marking.iter().flat_map(|&step| log.step(step)).collect();
        assert!(
            notices.iter().any(|it| matches!(it, Notice::Durable { ticket } if *ticket == wanted))
        );
        rig.disk.power_loss();
        rig.disk.overwrite(&tail, 0, &old).unwrap();

        let found = rig.examine().unwrap();
        assert_eq!(found.terms.last().index, Index(10));
        assert!(matches!(found.verdict, Verdict::PossiblyLost { .. }), "{:?}", found.verdict);
    }
}
