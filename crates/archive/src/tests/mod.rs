//! An archive in a directory, of a ledger that is only a list of entries. `crates/cli/tests` has real nodes, and S3.

mod losses;
mod s3;

use std::fs;
use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use bytes::Bytes;
use tempfile::TempDir;
use tidemark_core::archive::{Purpose, Standing};
use tidemark_kv::testing::{Serial, put};
use tidemark_kv::{Command, MarkTime, Request};
use tidemark_log::{Entry, Index};
use tidemark_store::{Donors, StateReply, StateRequest, Store, StoreConfig, ValueRequest};

use crate::format::{BASES, manifest_name, span_name};
use crate::{
    Archive, ArchiveError, Ledger, Location, Seal, Until, Writer, WriterConfig, unix_millis,
};

struct Listed(Vec<Entry>);

impl Donors for Listed {
    fn ask(&self, _: usize, _: &StateRequest) -> Result<StateReply, String> {
        Err("it has no state".to_owned())
    }
}

impl Ledger for Listed {
    fn standing(&self) -> Option<Standing> {
        let last = Index(self.0.len() as u64);
        Some(Standing {
            cluster_id: 1,
            member: 1,
            log_first: Index(1),
            committed: last,
            tidemark: last,
            began_empty: true,
            ..Standing::default()
        })
    }

    /// Runs are short, so that there are pages.
    fn entries(&self, entries: RangeInclusive<Index>, _: usize) -> Result<Vec<Entry>, String> {
        Ok(self.0.iter().filter(|it| entries.contains(&it.index)).take(2).cloned().collect())
    }
}

/// Archives a put and a mark for each of these times.
fn archive(times: &[u64], seal: &Seal) -> (TempDir, Archive) {
    archive_of(marked_puts(times), seal)
}

fn marked_puts(times: &[u64]) -> Vec<Entry> {
    let mut model = Serial::upgraded();
    for &millis in times {
        model.run(&put("passport", "X1234567")).unwrap();
        let through = model.next_index().0 - 1;
        model.run(&Request::Command(Command::MarkTime(MarkTime { millis, through }))).unwrap();
    }
    model.log
}

fn config_of(archive: &Path, purpose: Purpose) -> WriterConfig {
    WriterConfig {
        location: Location::Directory(archive.to_owned()),
        seal: Seal::default(),
        purpose,
        keep: None,
        work: archive.with_extension("work"),
        run_bytes_max: 1,
        store: StoreConfig::small(),
    }
}

fn archive_of(log: Vec<Entry>, seal: &Seal) -> (TempDir, Archive) {
    let dir = tempfile::tempdir().unwrap();
    let (location, last) = (Location::Directory(dir.path().to_owned()), log.len() as u64);
    let config = WriterConfig { seal: seal.clone(), ..config_of(dir.path(), Purpose::Continuous) };
    Writer::open(config).unwrap().run(Arc::new(Listed(log)), |archiver, now| {
        assert_eq!(archiver.failures().next(), None);
        (archiver.report(now).archived_index == last).then_some(())
    });
    (dir, Archive::open(&location, seal.clone()).unwrap())
}

/// A ledger with a state, which declines its first few checkpoints.
struct Declining {
    log: Listed,
    store: Store,
    declines: AtomicU64,
    on_decline: Box<dyn Fn() + Send + Sync>,
    given_values: AtomicU64,
}

impl Donors for Declining {
    fn ask(&self, _: usize, request: &StateRequest) -> Result<StateReply, String> {
        let decline = || self.declines.fetch_update(SeqCst, SeqCst, |it| it.checked_sub(1)).is_ok();
        match request {
            StateRequest::Checkpoint(..) if decline() => {
                (self.on_decline)();
                return Err("not now".to_owned());
            }
            StateRequest::Values(_, ValueRequest::Values(wanted)) => {
                self.given_values.fetch_add(wanted.len() as u64, SeqCst);
            }
            _ => {}
        }
        Ok(self.store.answer(request))
    }
}

impl Ledger for Declining {
    fn standing(&self) -> Option<Standing> {
        self.log.standing()
    }

    fn entries(&self, entries: RangeInclusive<Index>, max: usize) -> Result<Vec<Entry>, String> {
        self.log.entries(entries, max)
    }
}

/// Takes one base of 100 values. Returns whether it was added, and how many values were sent. The archive must be sound.
fn base_after_declines(declines: u64, on_decline: fn(&Path)) -> (bool, u64) {
    let (dir, mut model) = (tempfile::tempdir().unwrap(), Serial::upgraded());
    for number in 0..100 {
        model.run(&put(format!("key{number}"), vec![number; 1000])).unwrap();
    }
    let store = Store::open(&dir.path().join("state"), StoreConfig::small(), Arc::new(|_| true));
    let (store, path) = (store.unwrap(), dir.path().join("archive"));
    store.apply(&model.log).unwrap();
    let location = Location::Directory(path.clone());
    let (log, declines, given_values) = (Listed(model.log), declines.into(), 0.into());
    let on_decline = Box::new(move || on_decline(&path));
    let ledger = Arc::new(Declining { log, store, declines, on_decline, given_values });
    let config = config_of(&dir.path().join("archive"), Purpose::OneBase);
    let is_added = Writer::open(config).unwrap().run(ledger.clone(), |archiver, _| {
        archiver.base_in_archive().map(|_| true).or(archiver.failures().next().map(|_| false))
    });
    assert_eq!(faults(&Archive::open(&location, Seal::default()).unwrap()), [""; 0]);
    (is_added, ledger.given_values.load(SeqCst))
}

#[test]
fn a_base_that_fails_goes_on_with_the_values_that_it_has_sent_but_not_for_ever() {
    assert_eq!(base_after_declines(3, |_| {}), (true, 100));
    assert_eq!(base_after_declines(u64::MAX, |_| {}), (false, 100));
}

/// The first writer ends while it asks for its checkpoint, as if its process were killed there.
#[test]
fn a_base_goes_on_after_a_restart_with_the_values_that_it_has_sent() {
    let (dir, mut model) = (tempfile::tempdir().unwrap(), Serial::upgraded());
    for number in 0..100 {
        model.run(&put(format!("key{number}"), vec![number; 1000])).unwrap();
    }
    let store = Store::open(&dir.path().join("state"), StoreConfig::small(), Arc::new(|_| true));
    let (store, (stuck, is_stuck)) = (store.unwrap(), std::sync::mpsc::channel());
    store.apply(&model.log).unwrap();
    let on_decline = Box::new(move || {
        stuck.send(()).unwrap();
        loop {
            std::thread::park();
        }
    });
    let (log, declines, given_values) = (Listed(model.log), 1.into(), 0.into());
    let ledger = Arc::new(Declining { log, store, declines, on_decline, given_values });
    let config = config_of(&dir.path().join("archive"), Purpose::OneBase);
    let writer = || Writer::open(config.clone()).unwrap();
    writer().run(ledger.clone(), |_, _| is_stuck.try_recv().ok());
    assert_eq!(ledger.given_values.load(SeqCst), 100);

    writer().run(ledger.clone(), |archiver, _| {
        assert_eq!(archiver.failures().next(), None);
        archiver.base_in_archive()
    });
    assert_eq!((ledger.given_values.load(SeqCst), config.work.exists()), (100, false));
    assert_eq!(faults(&Archive::open(&config.location, Seal::default()).unwrap()), [""; 0]);
}

#[test]
fn a_job_that_panics_is_a_failure() {
    let dir = tempfile::tempdir().unwrap();
    let config = config_of(&dir.path().join("archive"), Purpose::Continuous);
    let (events, inbox) = std::sync::mpsc::channel();
    let parts = (Archive::open(&config.location, Seal::default()).unwrap(), config);
    let jobs = crate::jobs::Jobs::new(parts, Arc::new(Panicking), events);
    jobs.start(tidemark_core::archive::Action::HashEntry(Index(1)));
    assert!(format!("{:?}", inbox.recv().unwrap()).contains("has panicked"));
}

struct Panicking;

impl Donors for Panicking {
    fn ask(&self, _: usize, _: &StateRequest) -> Result<StateReply, String> {
        panic!("on purpose")
    }
}

impl Ledger for Panicking {
    fn standing(&self) -> Option<Standing> {
        None
    }

    fn entries(&self, _: RangeInclusive<Index>, _: usize) -> Result<Vec<Entry>, String> {
        panic!("on purpose")
    }
}

#[test]
fn a_base_is_not_added_if_an_object_has_gone_between_its_tries() {
    let delete_values = |archive: &Path| {
        let paths_in = |folder: &Path| fs::read_dir(folder).unwrap().map(|it| it.unwrap().path());
        let objects = paths_in(&archive.join(BASES)).flat_map(|folder| paths_in(&folder));
        fs::remove_file(objects.max_by_key(|it| it.metadata().unwrap().len()).unwrap()).unwrap();
    };
    assert!(!base_after_declines(1, delete_values).0);
    base_after_declines(1, |archive| fs::remove_dir_all(archive.join(BASES)).unwrap());
}

fn faults(archive: &Archive) -> Vec<String> {
    let mut faults = Vec::new();
    archive.verify(&archive.manifest().unwrap(), &mut drop, &mut |it| faults.push(it)).unwrap();
    faults
}

fn new_seal() -> Seal {
    Seal::from_text(&Seal::generate()).unwrap()
}

#[test]
fn a_time_finds_its_revision_although_one_leader_lived_in_1970_and_one_in_2100() {
    let start = unix_millis() + 3_600_000;
    let mut times: Vec<_> = (0..200).map(|it| start + 100 * it).collect();
    (times[50], times[120]) = (4_102_444_800_000, 5);
    let (_dir, archive) = archive(&times, &Seal::default());
    let manifest = archive.manifest().unwrap();
    assert!(manifest.spans.iter().any(|it| it.depth > 0));
    let index_at =
        |millis| archive.target(&manifest, Some(Until::Time(millis))).map(|it| it.index.0);
    for (mark, millis) in (0..199).zip(times).filter(|(mark, _)| ![50, 120].contains(mark)) {
        assert_eq!([index_at(millis), index_at(millis + 99)], [Ok(2 * mark + 1), Ok(2 * mark + 1)]);
    }
    for outside in [5, start - 1, start + 20_000] {
        assert!(index_at(outside).unwrap_err().to_string().contains("does not cover"));
    }
}

#[test]
fn a_time_that_a_later_slow_clock_has_had_again_is_refused() {
    let start = unix_millis() + 3_600_000;
    let (_dir, archive) =
        archive(&[0, 10_000, 3000, 5000, 12_000].map(|it| start + it), &Seal::default());
    let manifest = archive.manifest().unwrap();
    let index_at =
        |it| archive.target(&manifest, Some(Until::Time(start + it))).map(|it| it.index.0);
    assert!(index_at(8000).unwrap_err().to_string().contains("clocks disagree"));
    assert_eq!([index_at(2000), index_at(12_000)], [Ok(1), Ok(9)]);
}

#[test]
fn a_time_is_refused_while_a_leader_wrote_and_recorded_none() {
    let start = unix_millis() + 3_600_000;
    // The second put's term has no mark, unless it is also the term of the first mark.
    for (terms, expected) in [([1, 1, 2, 3], None), ([1, 1, 1, 3], Some(1))] {
        let mut log = marked_puts(&[start, start + 60_000]);
        for (entry, term) in log.iter_mut().zip(terms) {
            entry.term = tidemark_log::Term(term);
        }
        let (_dir, archive) = archive_of(log, &Seal::default());
        let manifest = archive.manifest().unwrap();
        let index_at = |it| archive.target(&manifest, Some(Until::Time(it))).map(|it| it.index.0);
        assert_eq!((index_at(start + 30_000).ok(), index_at(start + 60_000)), (expected, Ok(3)));
    }
}

#[test]
fn until_takes_a_revision_or_a_time_with_its_zone() {
    let time = Ok(Until::Time(1_799_589_720_500));
    assert_eq!("17".parse(), Ok(Until::Revision(17)));
    for text in [
        "2027-01-10T14:02:00.5Z",
        "2027-01-10 15:02:00.500+01:00",
        "2027-01-10t09:02:00.5004-05:00",
    ] {
        assert_eq!(text.parse(), time);
    }
    for text in ["", "-1", "14:02", "2027-01-10", "2027-01-10T14:02:00", "1969-01-01T00:00:00Z"] {
        assert!(text.parse::<Until>().unwrap_err().contains("its zone"), "{text}");
    }
}

#[test]
fn each_damaged_missing_or_swapped_object_is_named() {
    for seal in [Seal::default(), new_seal()] {
        let (dir, archive) = archive(&[1; 70], &seal);
        assert_eq!(faults(&archive), [""; 0]);
        let manifest = archive.manifest().unwrap();
        let (page, runs) = manifest.spans.split_first().unwrap();
        let path = |span| dir.path().join(span_name(span));
        let mut rng = fastrand::Rng::with_seed(1);
        for (span, round) in [page, &runs[0]].into_iter().cycle().zip(0..100) {
            let whole = fs::read(path(span)).unwrap();
            let mut changed = whole.clone();
            match round / 2 % 4 {
                0 => changed[rng.usize(..whole.len())] ^= 1 << rng.u8(..8),
                1 => changed.truncate(rng.usize(..whole.len())),
                2 => changed.push(0),
                _ => changed = fs::read(path(&runs[1])).unwrap(),
            }
            fs::write(path(span), changed).unwrap();
            assert!(
                matches!(&faults(&archive)[..], [fault] if fault.contains(&span_name(span))),
                "{round}"
            );
            fs::write(path(span), whole).unwrap();
        }
        runs[..2].iter().for_each(|it| fs::remove_file(path(it)).unwrap());
        assert!(matches!(&faults(&archive)[..], [_, fault] if fault.ends_with("is missing")));

        let name = |number| dir.path().join(manifest_name(number));
        fs::copy(name(manifest.number - 1), name(manifest.number + 1)).unwrap();
        assert!(
            archive
                .manifest()
                .unwrap_err()
                .to_string()
                .contains("another manifest under this one's name")
        );
    }
}

fn has_text(dir: &Path, text: &[u8]) -> bool {
    fs::read_dir(dir).unwrap().map(|it| it.unwrap().path()).any(|path| match fs::read(&path) {
        Ok(bytes) => bytes.windows(text.len()).any(|it| it == text),
        Err(_) => has_text(&path, text),
    })
}

#[test]
fn only_the_key_reads_an_encrypted_archive_or_can_add_to_it() {
    let seal = new_seal();
    let ((plain, _), (sealed, archive)) = (archive(&[1], &Seal::default()), archive(&[1], &seal));
    assert!(has_text(plain.path(), b"X1234567") && !has_text(sealed.path(), b"X1234567"));
    let refusal = |dir: &TempDir, seal| {
        let archive = Archive::open(&Location::Directory(dir.path().to_owned()), seal).unwrap();
        archive.manifest().unwrap_err().to_string()
    };
    assert!(refusal(&sealed, Seal::default()).contains("the archive is encrypted"));
    assert!(refusal(&sealed, new_seal()).contains("the wrong key"));
    assert!(refusal(&plain, seal.clone()).contains("the archive is not encrypted"));

    // Whoever knows the public key can encrypt, but cannot make the hash.
    let name = manifest_name(archive.manifest().unwrap().number);
    let forged = seal.encrypt(Bytes::from(fs::read(plain.path().join(&name)).unwrap()));
    fs::write(sealed.path().join(&name), forged).unwrap();
    assert_eq!(archive.manifest(), Err(ArchiveError::Damaged(name, "it fails its hash")));
}

#[test]
fn a_key_file_works_as_editors_save_it_and_an_error_never_quotes_it() {
    use age::secrecy::ExposeSecret;
    #[allow(deprecated, reason = "`age-keygen` makes such keys")]
    let classic = age::x25519::Identity::generate();
    let (key, file) =
        (classic.to_string().expose_secret().to_owned(), tempfile::NamedTempFile::new().unwrap());
    let read = |bytes: &[u8]| {
        fs::write(file.path(), bytes).unwrap();
        Seal::from_file(Some(file.path())).map(|it| it.hash(b"")).map_err(|why| why.to_string())
    };
    let (expected, saved) =
        (read(key.as_bytes()).unwrap(), format!("\u{feff}# created: today\r\n\r\n {key} \r\n"));
    assert_eq!(read(saved.as_bytes()), Ok(expected));
    assert_eq!(
        read(&saved.encode_utf16().flat_map(u16::to_le_bytes).collect::<Vec<_>>()),
        Ok(expected)
    );
    for (text, cause) in [
        (String::new(), "one line"),
        (format!("{key}\n{key}"), "one line"),
        (key[..60].to_owned(), "cut off"),
        (classic.to_public().to_string(), "public key"),
    ] {
        let why = read(text.as_bytes()).unwrap_err();
        assert!(why.contains(cause) && !why.contains(&key[20..40]), "{why}");
    }
}
