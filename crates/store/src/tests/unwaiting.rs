//! Reads that must not wait for the disk give the right answer or none, and never harm the store.

use tempfile::TempDir;
use tidemark_etcd::pb::{DeleteRangeRequest, RangeRequest};
use tidemark_kv::{Keys, OnMiss, Request, Table, View, read, revision};

use super::{History, Serial, contents, files, flip, open, put};
use crate::Store;

const MODES: [OnMiss; 2] = [OnMiss::GiveUp, OnMiss::StartRead];

pub(super) fn evict(dir: &TempDir) {
    for path in files(dir.path()) {
        let file = std::fs::File::open(path).into_iter();
        file.for_each(|it| _ = rustix::fs::fadvise(it, 0, None, rustix::fs::Advice::DontNeed));
    }
}

/// A store that has just been opened, with a thousand keys in its tables and nothing in any cache.
fn cold() -> (TempDir, Store, Serial) {
    let (dir, mut model) = (TempDir::new().unwrap(), Serial::default());
    let store = open(dir.path());
    store.apply(&model.fill(&mut fastrand::Rng::with_seed(1), 3000)).unwrap();
    store.snapshot_and_wait().unwrap();
    drop(store);
    let store = open(dir.path());
    evict(&dir);
    (dir, store, model)
}

#[test]
fn what_has_just_been_applied_is_read_at_once() {
    let (_dir, store, mut model) = cold();
    model.run(&put("slot", vec![7; 1000])).unwrap();
    store.apply(&model.log[model.log.len() - 1..]).unwrap();
    let view = store.view();
    for mode in MODES {
        let found = view.without_waiting(mode, || view.find_value(Table::Keys, b"slot"));
        assert_eq!(found, Some(Ok(Some(vec![7; 1000].into()))));
    }
}

#[test]
fn a_cold_read_gives_nothing_or_what_a_read_that_waits_gives() {
    for mode in MODES {
        let (_dir, store, model) = cold();
        let view = store.view();
        assert!(view.without_waiting(mode, || contents(&view)).is_none());
        let (mut misses, mut second_hits) = (0, 0);
        for key in (0..1100).map(|it| format!("key{it}")) {
            let find = || view.find_value(Table::Keys, key.as_bytes());
            let (first, waited) = (view.without_waiting(mode, find), find());
            let second = view.without_waiting(mode, find);
            assert!(
                waited.is_ok() && [&first, &second].into_iter().flatten().all(|it| *it == waited)
            );
            misses += usize::from(first.is_none());
            second_hits += usize::from(first.is_none() && second.is_some());
        }
        assert!(misses > 0 && second_hits > 0, "{misses} misses, {second_hits} hits after one");
        store.poll().unwrap();
        model.assert_prefix(&store);
    }
}

#[test]
fn damage_is_left_to_a_read_that_may_wait() {
    for mode in MODES {
        let (dir, store, _) = cold();
        for path in
            files(dir.path()).iter().filter(|it| it.extension().is_some_and(|it| it == "sst"))
        {
            flip(path, std::fs::metadata(path).unwrap().len() / 2);
        }
        let view = store.view();
        let keys = || view.scan(Table::Keys, tidemark_kv::Span::From(b""), &mut |_| Ok(()));
        assert_eq!(view.without_waiting(mode, keys), None);
        store.poll().unwrap();
        assert!(keys().is_err() && store.poll().is_err_and(|it| it.is_damage()));
    }
}

/// The cache holds a part of each table, so reads meet their first miss anywhere: in a filter, an index, a row or an undo record.
#[test]
fn any_range_over_half_cached_tables_gives_nothing_or_the_right_answer() {
    const KEYS: u32 = 20_000;
    let (dir, mut rng) = (TempDir::new().unwrap(), fastrand::Rng::with_seed(1));
    let (mut model, store) = (Serial::default(), super::history::open(dir.path()));
    let name = |number: u32| format!("{number:05}");
    for round in 0..6 {
        for _ in 0..if round == 0 { KEYS } else { KEYS / 10 } {
            let first = rng.u32(..KEYS);
            let (key, range_end) = (name(first).into(), name(first + rng.u32(1..200)).into());
            let delete =
                Request::DeleteRange(DeleteRangeRequest { key, range_end, prev_kv: false });
            model
                .run(&if rng.u32(..500) == 0 { delete } else { put(name(first), [7; 40].to_vec()) })
                .unwrap();
        }
        store.apply(&model.log[store.progress().position.index.0 as usize..]).unwrap();
        match round {
            0 => store.view().database().rocks.compact_all(),
            5 => {}
            _ => drop(store.snapshot_and_wait().unwrap()),
        }
    }
    let view = store.view();
    for mode in MODES {
        let mut hits = 0;
        for round in 0..600 {
            if round % 100 == 0 {
                store.block_cache().resize(rng.u64(..2 << 20));
                evict(&dir);
            }
            let (first, now) = (rng.u32(..KEYS / 4), revision(view.applied().index));
            let request = Request::Range(RangeRequest {
                key: name(first).into(),
                range_end: if rng.bool() {
                    name(first + rng.u32(..3000)).into()
                } else {
                    "".into()
                },
                limit: rng.i64(0..3) * 20,
                revision: if rng.bool() { 0 } else { rng.i64(now / 2..=now) },
                ..RangeRequest::default()
            });
            let (tried, waited) =
                (view.without_waiting(mode, || read(&view, &request)), read(&view, &request));
            assert!(
                waited.is_ok() && tried.as_ref().is_none_or(|it| *it == waited),
                "{mode:?}: {request:?}"
            );
            hits += usize::from(tried.is_some());
        }
        assert!((30..590).contains(&hits), "{mode:?}: {hits} hits");
    }
    store.poll().unwrap();
}
