//! Stores that are swapped, lose objects or let them rot, and copies that lack some.

use std::path::PathBuf;
use std::sync::mpsc::channel;

use parking_lot::Mutex;
use tidemark_core::archive::{Action, Creation, Event, Flaw, Gap, Job, Manifest, Unshown};

use super::*;
use crate::format::MANIFESTS;
use crate::jobs::Jobs;
use crate::{Findings, Target};

fn files_in(dir: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(dir).unwrap().map(|it| it.unwrap().path());
    let mut files: Vec<_> =
        paths.flat_map(|it| if it.is_dir() { files_in(&it) } else { vec![it] }).collect();
    files.sort();
    files
}

fn open(dir: &Path) -> Archive {
    Archive::open(&Location::Directory(dir.to_owned()), Seal::default()).unwrap()
}

fn carry_out(dir: &Path, log: Vec<Entry>, action: Action) -> Event {
    let (events, inbox) = channel();
    let parts = (open(dir), config_of(dir, Purpose::Continuous));
    Jobs::new(parts, Arc::new(Listed(log)), events).start(action);
    inbox.recv().unwrap()
}

/// A ledger of 100 values and then some more writes, which can be backed up at any point.
struct Growing {
    dir: TempDir,
    model: Serial,
}

/// Notes what a base has found.
struct Noting(Declining, Mutex<Findings>);

impl Donors for Noting {
    fn ask(&self, donor: usize, request: &StateRequest) -> Result<StateReply, String> {
        self.0.ask(donor, request)
    }
}

impl Ledger for Noting {
    fn standing(&self) -> Option<Standing> {
        self.0.standing()
    }

    fn entries(&self, entries: RangeInclusive<Index>, max: usize) -> Result<Vec<Entry>, String> {
        self.0.entries(entries, max)
    }

    fn note_findings(&self, findings: Findings) {
        *self.1.lock() = findings;
    }
}

impl Growing {
    fn new() -> Self {
        let mut model = Serial::upgraded();
        for number in 0..100 {
            model.run(&put(format!("key{number}"), vec![number; 10_000])).unwrap();
        }
        Self { dir: tempfile::tempdir().unwrap(), model }
    }

    fn path(&self) -> PathBuf {
        self.dir.path().join("archive")
    }

    fn last(&self) -> Index {
        self.model.next_index() - 1
    }

    /// Writes once more, and then adds a base or the runs. Returns the findings, and how many values were sent.
    fn write_to(&mut self, archive: &Path, purpose: Purpose) -> (Findings, u64) {
        self.model.run(&put("other", "x")).unwrap();
        let state = tempfile::tempdir_in(self.dir.path()).unwrap();
        let store = Store::open(state.path(), StoreConfig::small(), Arc::new(|_| true)).unwrap();
        store.apply(&self.model.log).unwrap();
        let (log, on_decline) = (Listed(self.model.log.clone()), Box::new(|| {}));
        let ledger =
            Declining { log, store, declines: 0.into(), on_decline, given_values: 0.into() };
        let ledger = Arc::new(Noting(ledger, Mutex::default()));
        Writer::open(config_of(archive, purpose)).unwrap().run(ledger.clone(), |archiver, now| {
            assert_eq!(archiver.failures().next(), None);
            let has_runs = purpose == Purpose::Continuous
                && archiver.report(now).archived_index == self.last().0;
            (has_runs || archiver.base_in_archive().is_some()).then_some(())
        });
        (ledger.1.lock().clone(), ledger.0.given_values.load(SeqCst))
    }

    /// Returns the target that has worked, and why earlier ones have not.
    fn restore(&self, until: Option<Until>) -> Result<(Target, Vec<String>), ArchiveError> {
        let (archive, mut setbacks) = (open(&self.path()), Vec::new());
        let build = |target: &Target| {
            let work = tempfile::tempdir_in(self.dir.path()).unwrap();
            let store =
                Store::open(&work.path().join("state"), StoreConfig::small(), Arc::new(|_| true))?;
            if let Some(base) = archive.open_base(target, 64 << 20, work.path(), &mut drop)? {
                store.restore(&base, &mut drop)?;
            }
            archive.replay(target, &store, &mut drop)?;
            assert_eq!(store.progress().position.index, target.index);
            Ok::<_, ArchiveError>(target.clone())
        };
        let target = archive.build(
            (&archive.manifest()?, until),
            &mut |it| setbacks.push(it.to_owned()),
            build,
        )?;
        Ok((target, setbacks))
    }

    /// Flips a bit in the largest object of the bases.
    fn rot(&self) -> PathBuf {
        let files = files_in(&self.path().join(BASES)).into_iter();
        let path = files.max_by_key(|it| it.metadata().unwrap().len()).unwrap();
        let mut bytes = fs::read(&path).unwrap();
        bytes[5000] ^= 1;
        fs::write(&path, bytes).unwrap();
        path
    }
}

#[test]
fn nothing_is_created_or_deleted_by_a_manifest_from_under_the_mount_point() {
    let mut ledger = Growing::new();
    let (real, beneath) = (ledger.path(), ledger.dir.path().join("beneath"));
    ledger.write_to(&real, Purpose::OneBase);
    ledger.write_to(&beneath, Purpose::Continuous);
    let (files, stray) = (files_in(&real), open(&beneath).manifest().unwrap());
    let own = open(&real).manifest().unwrap();
    for stray in [
        Manifest { number: own.number, ..stray.clone() },
        Manifest { number: 999, ..stray.clone() },
    ] {
        let next = Manifest { number: stray.number + 1, ..stray.clone() };
        for (action, job) in [
            (Action::Sweep(stray.clone()), Job::Sweep),
            (Action::Forget(stray.clone()), Job::Forget),
            (Action::Create(Creation::after(&stray, next).into()), Job::Create),
        ] {
            let event = carry_out(&real, Vec::new(), action);
            assert!(
                matches!(event, Event::Unshown(Unshown::Manifest(it)) if it == job),
                "{event:?}"
            );
        }
    }
    let next = Creation::after(&own, Manifest { number: own.number + 1, ..own.clone() });
    let creation = Creation { runs: stray.spans, ..next };
    let event = carry_out(&real, Vec::new(), Action::Create(creation.into()));
    assert!(matches!(event, Event::Unshown(Unshown::Run)), "{event:?}");
    assert_eq!(files_in(&real), files);
}

#[test]
fn a_job_stays_in_the_directory_that_it_has_checked() {
    let dir = tempfile::tempdir().unwrap();
    let (path, moved) = (dir.path().join("archive"), dir.path().join("moved"));
    fs::create_dir(&path).unwrap();
    let pinned = open(&path).pinned().unwrap();
    fs::rename(&path, &moved).unwrap();
    fs::create_dir(&path).unwrap();
    pinned.bucket.put("runs/0/a", Bytes::new()).unwrap();
    assert_eq!((files_in(&path), files_in(&moved)), (Vec::new(), vec![moved.join("runs/0/a")]));
}

/// A plain backup's directory could be refused only by a look into it.
#[test]
fn opening_an_archive_does_not_touch_its_directory() {
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join(tidemark_store::Backup::LISTING), "").unwrap();
    Writer::open(config_of(dir.path(), Purpose::Continuous)).unwrap();
    assert!(open(dir.path()).newest().unwrap_err().to_string().contains("a plain backup"));
}

#[test]
fn a_lost_run_is_a_gap_until_the_writer_has_stored_it_again() {
    let log = marked_puts(&[1; 70]);
    let (dir, archive) = archive_of(log.clone(), &Seal::default());
    let mut manifest = archive.manifest().unwrap();
    let run = archive.walk(&manifest.spans, Index(21)..=Index(21)).next().unwrap().unwrap();
    fs::remove_file(dir.path().join(span_name(&run))).unwrap();
    let stored = manifest.clone();
    manifest.holes = archive.survey(&manifest, 10).unwrap().holes;
    assert_eq!(
        manifest.gaps(),
        [Gap { first_revision: 21, last_revision: None, is_pending: false }]
    );
    assert_eq!(archive.survey(&stored, 0).unwrap().skipped_through, Some(Index(128)));

    let event = carry_out(dir.path(), log, Action::Survey(stored));
    assert!(matches!(&event, Event::Surveyed(holes) if holes.is_empty()), "{event:?}");
    assert_eq!(faults(&archive), [""; 0]);
}

#[test]
fn a_restore_falls_back_to_an_earlier_base_or_names_the_last_revision_that_is_left() {
    let mut ledger = Growing::new();
    for purpose in [Purpose::OneBase, Purpose::Continuous] {
        fs::remove_dir_all(ledger.path()).ok();
        if purpose == Purpose::Continuous {
            ledger.write_to(&ledger.path(), purpose);
        }
        ledger.write_to(&ledger.path(), Purpose::OneBase);
        ledger.write_to(&ledger.path(), Purpose::Continuous);
        ledger.rot();
        match ledger.restore(None) {
            Ok((target, setbacks)) if purpose == Purpose::Continuous => {
                assert_eq!((target.base.index, target.index), (Index(0), ledger.last()));
                assert!(setbacks.concat().contains("is damaged"), "{setbacks:?}");
            }
            outcome => assert!(outcome.unwrap_err().to_string().contains("Nor can any before it")),
        }
    }
    let archive = open(&ledger.path());
    let run = archive.walk(&archive.manifest().unwrap().spans, Index(51)..=Index(51)).next();
    fs::write(ledger.path().join(span_name(&run.unwrap().unwrap())), "rotten").unwrap();
    let why = ledger.restore(None).unwrap_err().to_string();
    assert!(why.ends_with("give --until 50"), "{why}");
    assert_eq!(ledger.restore(Some(Until::Revision(50))).unwrap().0.index, Index(50));
}

#[test]
fn the_bases_come_round_to_a_rotten_object_and_send_only_its_file_again() {
    let mut ledger = Growing::new();
    assert_eq!(ledger.write_to(&ledger.path(), Purpose::OneBase).1, 100);
    let rotten = ledger.rot();
    let rot = fs::read(&rotten).unwrap();
    fs::write(&rotten, [&rot[..5000], &[rot[5000] ^ 1], &rot[5001..]].concat()).unwrap();
    for number in 0..50 {
        ledger.model.run(&put(format!("later{number}"), vec![number; 10_000])).unwrap();
    }
    assert_eq!(ledger.write_to(&ledger.path(), Purpose::OneBase).1, 50);
    fs::write(&rotten, rot).unwrap();
    let found = (0..62).map(|_| ledger.write_to(&ledger.path(), Purpose::OneBase)).find(
        |(findings, sent)| {
            assert!(!findings.lost_objects.is_empty() || (findings.unread_bytes > 0 && *sent == 0));
            !findings.lost_objects.is_empty()
        },
    );
    let (findings, sent) = found.unwrap();
    assert!(rotten.ends_with(&findings.lost_objects[0]) && (1..=100).contains(&sent), "{sent}");
    assert_eq!(ledger.restore(None).unwrap().1, [""; 0]);

    // Whoever prunes finds the earlier bases broken, without reading them.
    let archive = open(&ledger.path());
    let mut manifest = archive.manifest().unwrap();
    manifest.holes = archive.survey(&manifest, 1).unwrap().holes;
    let (last, earlier) = manifest.bases.split_last().unwrap();
    assert!(manifest.flaw_of(last).is_none());
    assert!(earlier.iter().all(|it| manifest.flaw_of(it) == Some(Flaw::Broken)));
}

#[test]
fn a_sweep_goes_on_beside_a_base_whose_list_is_lost_and_spares_what_that_may_name() {
    let mut ledger = Growing::new();
    (0..2).for_each(|_| _ = ledger.write_to(&ledger.path(), Purpose::OneBase));
    let mut manifest = open(&ledger.path()).manifest().unwrap();
    let list = manifest.bases[1].object.unwrap();
    fs::remove_file(ledger.path().join(crate::format::base_object_name(list))).unwrap();
    manifest.bases.remove(0);
    let files = files_in(&ledger.path());
    crate::sweep::sweep(&open(&ledger.path()), &manifest).unwrap();
    assert_eq!(files_in(&ledger.path()), files);
}

#[test]
fn a_stray_run_in_the_first_folder_does_not_end_the_sweep() {
    let dir = tempfile::tempdir().unwrap();
    let (archive, id) = (open(dir.path()), "0".repeat(64));
    let [stray, dead] =
        ["runs/0000000000/900-901", "runs/0000000001/5-6"].map(|it| format!("{it}-{id}"));
    for name in [&stray, &dead] {
        archive.bucket.put(name, Bytes::new()).unwrap();
    }
    crate::sweep::sweep(&archive, &Manifest { pruned_through: Index(100), ..Manifest::default() })
        .unwrap();
    assert_eq!(files_in(dir.path()), [dir.path().join(stray)]);
}

#[test]
fn a_copy_that_has_only_an_old_manifest_restores_all_of_its_runs() {
    let mut ledger = Growing::new();
    (0..3).for_each(|_| _ = ledger.write_to(&ledger.path(), Purpose::Continuous));
    let manifests = files_in(&ledger.path().join(MANIFESTS)).into_iter();
    manifests
        .filter(|it| !it.ends_with(manifest_name(2)))
        .for_each(|it| fs::remove_file(it).unwrap());
    assert_eq!(ledger.restore(None).unwrap().0.index, ledger.last());
}

#[test]
fn a_time_between_two_backups_is_refused_although_only_one_write_parts_them() {
    let mut ledger = Growing::new();
    (0..2).for_each(|_| _ = ledger.write_to(&ledger.path(), Purpose::OneBase));
    let archive = open(&ledger.path());
    let mut manifest = archive.manifest().unwrap();
    (manifest.bases[0].millis, manifest.bases[1].millis) = (10_000, 20_000);
    let index_at = |it| archive.target(&manifest, Some(Until::Time(it))).map(|it| it.index).ok();
    assert_eq!(
        [10_000, 15_000, 20_000].map(index_at),
        [Some(ledger.last() - 1), None, Some(ledger.last())]
    );
}
