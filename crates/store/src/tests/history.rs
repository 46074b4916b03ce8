//! Past revisions are exact from the floor on, whatever is collected, and take no space below it.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use fastrand::Rng;
use tidemark_etcd::pb::{DeleteRangeRequest, RangeRequest};
use tidemark_kv::testing::{Serial, compact, everything, put};
use tidemark_kv::{History as _, MemoryState, Refusal, Request, Response, View, read, revision};
use tidemark_log::{Index, Position, Term};

use super::History;
use crate::rows::rocks::layout::LIST;
use crate::rows::rocks::undo_record::UNDO;
use crate::{FetchPlan, Store, StoreConfig, StoreView};

pub(super) fn open(path: &Path) -> Store {
    let history = Duration::from_hours(1);
    let config = StoreConfig {
        history,
        garbage_bytes_min: 0,
        lenient_garbage_bytes: 0,
        ..StoreConfig::small()
    };
    Store::open(path, config, Arc::new(|_| true)).unwrap()
}

fn list_at(view: &impl View, index: Index) -> Result<Response, Refusal> {
    read(view, &Request::Range(RangeRequest { revision: revision(index), ..everything() }))
}

/// Panics unless `view` shows the keys that the log gives at `index`.
pub(super) fn assert_exact(model: &Serial, view: &StoreView, index: Index) {
    let mut then = MemoryState::default();
    then.apply(&model.log[..index.0 as usize]).unwrap();
    let Response::Range(shown) = list_at(view, index).unwrap() else { unreachable!() };
    assert!(shown.kvs == super::contents(&then).unwrap(), "the keys at {index} differ");
}

/// Takes a snapshot, and frees all that the horizon allows.
fn reclaim(store: &Store) {
    store.snapshot_and_wait().unwrap();
    store.collect_garbage_now().unwrap();
    let database = store.view().database().clone();
    database.sweep_undo_records().unwrap();
}

pub(super) fn raise_floor(store: &Store, index: Index) {
    store.view().database().retention.lock().raise_floor(index);
    store.poll().unwrap();
}

#[test]
fn every_view_is_exact_from_its_floor_through_collections_crashes_and_transfers() {
    for seed in 0..4 {
        let (mut dir, mut rng) = (tempfile::tempdir().unwrap(), Rng::with_seed(seed));
        let (mut model, mut store) = (Serial::default(), open(dir.path()));
        // The highest floor that anything has justified.
        let (mut given_up, mut held) = (Index(0), None);
        for _ in 0..60 {
            model.fill(&mut rng, 100);
            for key in ["key", "key\0", "key\0\0", "key\0\u{ff}"].repeat(2) {
                let value = rng.bool().then(|| vec![rng.u8(..); rng.usize(..300)].into());
                model.write_row(tidemark_kv::Table::Keys, key.into(), value);
            }
            store.apply(&model.log[store.progress().position.index.0 as usize..]).unwrap();
            let applied = store.progress().position.index;
            match rng.u8(..12) {
                0..4 => {
                    store.snapshot_and_wait().unwrap();
                    given_up = Index(rng.u64(given_up.0..=applied.0));
                    raise_floor(&store, given_up);
                    reclaim(&store);
                }
                4 | 5 => held = Some(store.view()),
                6 => {
                    let new_dir = tempfile::tempdir().unwrap();
                    let new = open(new_dir.path());
                    assert!(new.install(new.fetch(&store, FetchPlan::default()).unwrap()).unwrap());
                    (held, store, dir, given_up) = (None, new, new_dir, applied);
                }
                _ => {}
            }
            if rng.u8(..4) == 0 {
                drop((held.take(), store));
                store = open(dir.path());
            }
            for view in held.iter().chain([&store.view()]) {
                let (floor, last) = (view.floor().max(Index(1)), view.applied().index);
                assert!(view.floor() <= given_up, "seed {seed}: history was lost");
                if floor <= last {
                    assert_exact(&model, view, floor);
                    assert_exact(&model, view, Index(rng.u64(floor.0..=last.0)));
                }
                assert!(floor == Index(1) || list_at(view, floor - 1) == Err(Refusal::BelowFloor));
            }
        }
    }
}

#[test]
fn time_a_compaction_or_a_full_disk_gives_back_all_the_space_of_history() {
    for cause in ["time", "compaction", "full disk"] {
        let dir = tempfile::tempdir().unwrap();
        let (mut model, store) = (Serial::default(), open(dir.path()));
        for number in 0..20_000_u32 {
            let mut value = vec![0; if number % 4 == 0 { 4000 } else { 128 }];
            fastrand::fill(&mut value);
            model.run(&put(format!("key{}", number % 10), value)).unwrap();
        }
        model.log.chunks(100).for_each(|entries| drop(store.apply(entries).unwrap()));
        reclaim(&store);
        assert!(store.poll().unwrap().disk_bytes > 20_000_000);
        assert_exact(&model, &store.view(), Index(50));

        let last = if cause == "compaction" { compact(20_000) } else { put("last", "") };
        model.run(&last).unwrap();
        store.apply(&model.log[20_000..]).unwrap();
        store.set_free_space(u64::MAX, cause == "full disk");
        let step = Duration::from_secs(if cause == "time" { 60 } else { 1 });
        (1..=62).for_each(|steps| store.advance_floor(Instant::now() + steps * step));
        reclaim(&store);
        let undo_records = super::records_of(&store, UNDO).len();
        assert!(undo_records <= 1, "{undo_records} are left after {cause}");
        let bytes = store.poll().unwrap().disk_bytes;
        assert!(bytes < 200_000, "{bytes} bytes are left after {cause}");
    }
}

#[test]
fn deletes_on_a_nearly_full_disk_write_no_history_and_no_read_misses_it() {
    let (dir, mut model) = (tempfile::tempdir().unwrap(), Serial::default());
    let store = open(dir.path());
    store.apply(&model.fill_below(128, &mut Rng::with_seed(0), 3000)).unwrap();
    store.snapshot_and_wait().unwrap();
    let history = |store: &Store| [UNDO, LIST].map(|prefix| super::records_of(store, prefix));
    let (before, earlier) = (history(&store), store.view());

    store.set_free_space(store.stats().table_bytes, true);
    let (key, range_end) = ("key1".into(), "key5".into());
    model
        .run(&Request::DeleteRange(DeleteRangeRequest { key, range_end, prev_kv: false }))
        .unwrap();
    store.apply(&model.log[3000..]).unwrap();
    store.view().database().rocks.flush_and_wait().unwrap();
    assert!(history(&store) == before, "the deletes have taken room for their history");
    assert_exact(&model, &earlier, Index(2000));
    drop(earlier);

    store.set_free_space(u64::MAX, false);
    store.apply(&model.fill_below(128, &mut Rng::with_seed(1), 100)).unwrap();
    store.snapshot_and_wait().unwrap();
    let check = |view: StoreView| {
        assert_eq!(list_at(&view, Index(3000)), Err(Refusal::BelowFloor));
        assert_exact(&model, &view, Index(3001));
    };
    check(store.view());
    drop(store);
    check(open(dir.path()).view());
}

#[test]
fn expired_undo_records_are_swept_unasked() {
    let dir = tempfile::tempdir().unwrap();
    let (mut model, store) = (Serial::default(), open(dir.path()));
    store.apply(&model.fill_below(128, &mut Rng::with_seed(0), 40_000)).unwrap();
    store.snapshot_and_wait().unwrap();
    raise_floor(&store, Index(40_000));
    super::eventually("the sweep", || {
        store.poll().unwrap();
        super::records_of(&store, UNDO).is_empty()
    });
}

#[test]
fn a_cluster_that_is_made_from_a_seed_shows_none_of_its_revisions() {
    let dir = tempfile::tempdir().unwrap();
    let (mut model, store) = (Serial::default(), open(dir.path()));
    store.apply(&model.fill(&mut Rng::with_seed(0), 10)).unwrap();
    store.skip_to(Position { term: Term(2), index: Index(100) }, "members".into()).unwrap();
    drop(store);
    assert_eq!(list_at(&open(dir.path()).view(), Index(99)), Err(Refusal::BelowFloor));
}

#[test]
fn the_compacted_revision_is_known_without_a_read_also_after_a_restart() {
    let dir = tempfile::tempdir().unwrap();
    let (mut model, store) = (Serial::default(), open(dir.path()));
    model.fill(&mut Rng::with_seed(0), 10);
    model.run(&compact(7)).unwrap();
    store.apply(&model.log).unwrap();
    assert_eq!(store.compacted(), Index(7));
    store.snapshot_and_wait().unwrap();
    drop(store);
    assert_eq!(open(dir.path()).compacted(), Index(7));
}
