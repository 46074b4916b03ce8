//! Seeded tests of the parsers, and of what a manifest covers. The simulator tests the archiver.

use bytes::Bytes;
use fastrand::Rng;
use tidemark_kv::testing::{Serial, put};
use tidemark_kv::{Command, MarkTime, Request, link};
use tidemark_log::{Entry, Index};

use super::*;

const OBJECT: ObjectId = ObjectId([7; 32]);

/// Linked puts, of which about one in four is followed by a mark whose time is its own index.
fn history(rng: &mut Rng, puts: usize) -> Vec<Entry> {
    let mut model = Serial::upgraded();
    for _ in 0..puts {
        model.run(&put(rng.u8(..).to_string(), vec![rng.u8(..); rng.usize(..300)])).unwrap();
        if rng.u8(..4) == 0 {
            let millis = model.next_index().0;
            model
                .run(&Request::Command(Command::MarkTime(MarkTime { millis, through: millis - 1 })))
                .unwrap();
        }
    }
    let mut before = None;
    for entry in &mut model.log {
        entry.payload = link::join(before, Bytes::copy_from_slice(link::split(&entry.payload).1));
        before = Some(link::hash_of(entry));
    }
    model.log
}

fn base(index: u64, hash: Option<u64>) -> Base {
    Base { index: Index(index), hash, millis: index, bytes: 1, object: Some(OBJECT) }
}

/// Has a run for each three entries, and returns the pages too.
fn manifest_of(entries: &[Entry]) -> (Manifest, Vec<(Span, Page)>) {
    let (mut manifest, mut pages, mut spans) =
        (Manifest { number: 1, ..Manifest::default() }, Vec::new(), Vec::new());
    for run in entries.chunks(3) {
        spans.extend(manifest.add_run(describe_run(run, OBJECT).unwrap(), 3, |page| {
            pages.push(page);
            OBJECT
        }));
    }
    (manifest, spans.into_iter().zip(pages).collect())
}

fn mangle(rng: &mut Rng, bytes: &[u8]) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    for _ in 0..rng.usize(1..4) {
        let at = rng.usize(..=bytes.len());
        match rng.u8(..4) {
            0 => bytes.truncate(at),
            1 => drop(bytes.splice(at..at, vec![0xff; rng.usize(1..10)])),
            _ => bytes.get_mut(at).into_iter().for_each(|it| *it ^= 1 << rng.u8(..8)),
        }
    }
    bytes
}

#[test]
fn a_run_reads_back_with_its_marks_and_no_other_entries_pass_for_it() {
    for seed in 0..300 {
        let mut rng = Rng::with_seed(seed);
        let entries = history(&mut rng, 12);
        let (bytes, span) = (encode_run(&entries), describe_run(&entries, OBJECT).unwrap());
        assert_eq!(decode_run(bytes.clone(), &span).as_ref(), Some(&entries));
        let last_mark = entries.iter().rfind(|it| MarkTime::of(it).is_some());
        assert_eq!(span.times.map(|it| it.last), last_mark.map(|it| it.index.0));

        let mut swapped = entries.clone();
        swapped.swap(3, rng.usize(4..entries.len()));
        assert_eq!(decode_run(encode_run(&swapped), &span), None);
        for _ in 0..50 {
            // Only the object's hash covers the terms and the bodies.
            let hashes = |it: &[Entry]| it.iter().map(link::hash_of).collect::<Vec<_>>();
            let read = decode_run(mangle(&mut rng, &bytes).into(), &span);
            assert!(read.is_none_or(|it| hashes(&it) == hashes(&entries)), "seed {seed}");
        }
    }
}

#[test]
fn manifests_and_pages_read_back_and_no_bytes_make_their_reader_panic() {
    let mut accepted = 0;
    for seed in 0..200 {
        let mut rng = Rng::with_seed(seed);
        let (mut manifest, pages) = manifest_of(&history(&mut rng, 40));
        (0..3).for_each(|_| manifest.add_base(base(rng.u64(1..60), rng.bool().then_some(1))));
        assert_eq!(Manifest::decode(&manifest.encode()).as_ref(), Some(&manifest));
        for _ in 0..200 {
            let Some(mut read) = Manifest::decode(&mangle(&mut rng, &manifest.encode())) else {
                continue;
            };
            accepted += 1;
            let (stretches, _) = (read.stretches(), read.gaps());
            assert!(
                stretches
                    .iter()
                    .all(|it| read.base_for(it.first).and(read.base_for(it.last)).is_some())
            );
            read.prune(rng.u64(..60));
        }
        for (span, page) in &pages {
            assert_eq!(Page::decode(&page.encode(), span).as_ref(), Some(page));
            let read = Page::decode(&mangle(&mut rng, &page.encode()), span);
            assert!(read.is_none_or(
                |it| it.0[0].first == span.first && it.0.is_sorted_by(Span::is_followed_by)
            ));
            let reversed = Page(page.0.iter().rev().cloned().collect());
            assert_eq!(Page::decode(&reversed.encode(), span), None);
        }
    }
    assert!(accepted > 1000, "the changes must reach the code behind the parser");
}

#[test]
fn a_gap_is_named_and_ends_with_the_next_base() {
    let entries = history(&mut Rng::with_seed(1), 60);
    let (mut manifest, _) = manifest_of(&entries[..20]);
    manifest.add_base(base(5, Some(1)));
    assert_eq!(manifest.gaps(), []);
    (manifest.next, manifest.anchor) = (None, None);
    let open = [Gap { first_revision: 21, last_revision: None, is_pending: false }];
    assert_eq!(manifest.gaps(), open);
    manifest.add_run(describe_run(&entries[30..60], OBJECT).unwrap(), 3, |_| OBJECT);
    assert!(manifest.lacks_base() && manifest.gaps() == open);

    manifest.add_base(base(40, Some(1)));
    assert_eq!(
        manifest.gaps(),
        [Gap { first_revision: 21, last_revision: Some(39), is_pending: false }]
    );
    let base_for = |index| manifest.base_for(Index(index)).map(|it| it.index.0);
    assert_eq!(
        [4, 5, 20, 21, 39, 40, 60, 61].map(base_for),
        [None, Some(5), Some(5), None, None, Some(40), Some(40), None]
    );
}

#[test]
fn a_backup_that_takes_no_runs_does_not_replace_the_base_before_it() {
    let (mut manifest, _) = manifest_of(&history(&mut Rng::with_seed(1), 60)[..60]);
    for it in [base(5, Some(1)), base(10, Some(1)), base(20, None), base(50, Some(1))] {
        manifest.add_base(it);
    }
    manifest.prune(30);
    assert_eq!(manifest.base_for(Index(31)).map(|it| it.index), Some(Index(10)));
    assert_eq!((manifest.bases.len(), manifest.pruned_through), (3, Index(10)));
    manifest.prune(u64::MAX);
    assert_eq!((manifest.bases.len(), manifest.stretches()[0].last), (1, Index(60)));
}

#[test]
fn a_base_from_a_fast_clock_neither_dates_the_archive_nor_ends_the_pruning() {
    let (mut manifest, _) = manifest_of(&history(&mut Rng::with_seed(1), 60)[..60]);
    let fast = Base { millis: 1 << 40, ..base(20, Some(1)) };
    manifest.add_base(base(5, Some(1)));
    manifest.add_base(fast);
    assert!(manifest.last_time() <= Some(60) && manifest.stretches()[0].last_millis <= 60);
    manifest.add_base(base(30, Some(1)));
    manifest.prune(29);
    assert_eq!(manifest.bases.len(), 3);
    manifest.prune(30);
    assert_eq!(manifest.pruned_through, Index(30));

    // Once the runs have ended, the backups tell the time.
    manifest.add_base(base(70, None));
    manifest.add_base(base(80, None));
    assert_eq!(manifest.last_time(), Some(80));
}

#[test]
fn the_gaps_are_exactly_the_revisions_that_cannot_be_restored() {
    for seed in 0..500 {
        let mut rng = Rng::with_seed(seed);
        let (mut manifest, _) = manifest_of(&history(&mut rng, 40)[..40]);
        let (lost, born) = (rng.u64(1..60), rng.u64(0..8));
        for born in 0..4 {
            let object = Some(ObjectId::new(born, OBJECT.0));
            manifest.add_base(Base { object, ..base(rng.u64(1..60), rng.bool().then_some(1)) });
        }
        manifest.holes.add_entries(Index(lost)..=Index(lost));
        manifest.holes.add_base(born, Flaw::Broken);
        let gives = |base: &Base, revision| {
            let entries = base.index.0 + 1..=revision;
            let has_entries = base.hash.is_some() && revision <= 40 && !entries.contains(&lost);
            base.object.unwrap().born() != born
                && (base.index.0 == revision || (!entries.is_empty() && has_entries))
        };
        let (gaps, first) = (manifest.gaps(), manifest.stretches()[0].first.0);
        for revision in first..=manifest.bases[3].index.0.max(40) {
            let is_in =
                |it: &Gap| (it.first_revision..=it.last_revision.unwrap_or(99)).contains(&revision);
            let is_restorable = manifest.bases.iter().any(|it| gives(it, revision));
            assert_eq!(manifest.base_for(Index(revision)).is_some(), is_restorable);
            assert_ne!(
                gaps.iter().any(is_in),
                is_restorable,
                "seed {seed}: {revision} in {gaps:?}"
            );
        }
    }
}

#[test]
fn a_base_that_is_broken_or_lacks_values_replaces_no_better_one() {
    let lacks = |values| Some(Flaw::LacksValues(values));
    for (flaws, first_kept, base_for_the_present) in [
        ([None, None, lacks(1)], 20, 20),
        ([None, Some(Flaw::Broken), Some(Flaw::Broken)], 10, 10),
        ([None, lacks(1), None], 30, 30),
        ([lacks(1), lacks(1), lacks(2)], 20, 30),
        ([Some(Flaw::Broken), lacks(1), lacks(1)], 30, 30),
    ] {
        let (mut manifest, _) = manifest_of(&history(&mut Rng::with_seed(1), 60)[..60]);
        for (born, flaw) in (1..).zip(flaws) {
            let object = Some(ObjectId::new(born, OBJECT.0));
            manifest.add_base(Base { object, ..base(10 * born, Some(1)) });
            if let Some(flaw) = flaw {
                manifest.holes.add_base(born, flaw);
            }
        }
        manifest.prune(50);
        let for_the_present = manifest.base_for(Index(60)).unwrap().index.0;
        assert_eq!(
            (manifest.bases[0].index.0, for_the_present),
            (first_kept, base_for_the_present)
        );
    }
}

#[test]
fn what_was_once_written_under_the_mount_point_does_not_pass_for_the_archive() {
    let of = |number, first: u64, last: u64| Manifest {
        number,
        bases: vec![base(first, Some(1))],
        next: Some(Index(last + 1)),
        pruned_through: Index(first),
        ..Manifest::default()
    };
    assert!(!of(20, 5, 50).has_past_of(&of(9000, 7000, 8000)));
    assert!(of(9000, 7000, 8000).has_past_of(&of(20, 8100, 8200)));
    assert!(of(9000, 7000, 8000).has_past_of(&of(6000, 4000, 5000)));
}

#[test]
fn some_manifest_that_a_copy_has_listed_outlasts_that_copy() {
    for (listed_at, copied_at) in [(2, 500), (10, 100_000), (5000, 9000), (13_000_000, 13_400_000)]
    {
        let pruned_through = Index(u64::from(listed_at > 10));
        let newest = Manifest { number: copied_at, pruned_through, ..Manifest::default() };
        let kept: Vec<_> = (1..=copied_at).filter(|it| !newest.is_dead_manifest(*it)).collect();
        let last = kept.iter().rfind(|it| **it <= listed_at).unwrap();
        assert!(kept.len() < 80 && listed_at - last <= copied_at - listed_at, "{kept:?}");
    }
}

#[test]
fn a_base_is_taken_again_if_the_archive_is_emptied_under_it() {
    let log = history(&mut Rng::with_seed(1), 9);
    let hash_9 = Some(link::hash_of(&log[8]));
    for (purpose, upload_millis) in
        [(Purpose::OneBase, 3000), (Purpose::Continuous, 15_000), (Purpose::Continuous, 50_000)]
    {
        let hash = Box::new(|_: &[u8]| OBJECT.0);
        let mut archiver = Archiver::new(Settings {
            purpose,
            process: 1,
            keep_millis: None,
            page_spans: 3,
            trail: Trail::default(),
            hash,
        });
        let (log_first, committed, tidemark) = (Index(1), Index(9), Index(9));
        let standing = Standing { cluster_id: 1, member: 1, ..Standing::default() };
        let standing = Standing { log_first, committed, tidemark, ..standing };
        let mut stored = Some(Manifest { number: 1000, cluster_id: 1, ..Manifest::default() });
        let (mut upload, mut uploads) = (None, 0);
        for elapsed in (0..200_000).step_by(25) {
            let now = Now { elapsed, unix: elapsed, node_ahead: 0 };
            for action in archiver.poll(now, standing) {
                let event = match action {
                    Action::Look => Event::Found(stored.clone()),
                    Action::HashEntry(_) => Event::Hashed(hash_9),
                    Action::Create(creation) => {
                        let manifest = creation.manifest;
                        if manifest.number == stored.as_ref().map_or(0, |it| it.number) + 1 {
                            stored = Some(manifest);
                        }
                        Event::Created
                    }
                    Action::Upload { entries, ticket, .. } => {
                        let entries = &log[entries.start().0 as usize - 1..9];
                        archiver.handle(now, Event::Cut(ticket, committed));
                        Event::Uploaded(ticket, describe_run(entries, OBJECT).unwrap())
                    }
                    Action::TakeBase { born, .. } => {
                        (upload, uploads) = (Some((born, elapsed + upload_millis)), uploads + 1);
                        stored.take_if(|_| uploads == 1);
                        continue;
                    }
                    _ => continue,
                };
                archiver.handle(now, event);
            }
            if let Some((born, _)) = upload.take_if(|it| it.1 <= elapsed) {
                let object = Some(ObjectId::new(born, OBJECT.0));
                archiver.handle(now, Event::BaseTaken(Base { object, ..base(9, hash_9) }));
            }
        }
        assert_eq!((uploads, stored.unwrap_or_default().bases.len()), (2, 1), "{purpose:?}");
    }
}
