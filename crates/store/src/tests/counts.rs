//! A count that visits few keys equals one that visits them all.

use fastrand::Rng;
use tidemark_etcd::pb::{DeleteRangeRequest, RangeRequest};
use tidemark_kv::testing::{Serial, everything, put};
use tidemark_kv::{
    Context, Cost, History as _, Keys, Meter, RecentRows, Request, Response, Span, View, read,
    read_within, revision,
};
use tidemark_log::Index;

use super::history::{open, raise_floor};
use crate::rows::rocks::layout::LIST;
use crate::{Store, StoreView};

fn key(rng: &mut Rng) -> String {
    format!("{}", rng.u32(..4000) >> rng.u32(..3))
}

fn change_keys(model: &mut Serial, rng: &mut Rng, count: usize) {
    for _ in 0..count {
        let key = key(rng);
        let range_end = if rng.u8(..30) == 0 { format!("{key}5") } else { String::new() };
        let (start, range_end) = (key.clone().into(), range_end.into());
        let delete =
            Request::DeleteRange(DeleteRangeRequest { key: start, range_end, prev_kv: false });
        model.run(&if rng.u8(..4) == 0 { delete } else { put(key, "") }).unwrap();
    }
}

fn catch_up(store: &Store, model: &Serial) {
    store.apply(&model.log[store.progress().position.index.0 as usize..]).unwrap();
}

fn split_all_buckets(store: &Store) {
    store.view().database().split_buckets();
    store.poll().unwrap();
}

/// Checks the counts of some spans at `at`. Returns how many of them `view` could tell.
fn check_counts(model: &Serial, view: &StoreView, at: Index, rng: &mut Rng) -> usize {
    let request = RangeRequest { revision: revision(at), keys_only: true, ..everything() };
    let Ok(Response::Range(then)) = read(&model.state, &Request::Range(request)) else { panic!() };
    let mut told = 0;
    for _ in 0..6 {
        let (start, end) = (key(rng), if rng.u8(..4) == 0 { "\0".into() } else { key(rng) });
        let span = Span::new(start.as_bytes(), end.as_bytes());
        if let Some(count) = view.count_at(span, at, &Meter::new(Cost::UNLIMITED)).unwrap() {
            let expected = then.kvs.iter().filter(|kv| span.contains(&kv.key)).count();
            assert_eq!(count, expected as u64, "{span:?} at {at}");
            told += 1;
        }
    }
    told
}

/// Every count that a state gives is exact. One that has always kept counts gives them all.
pub(super) fn counts_are_exact_whatever_happens(seed: u64) {
    let (dir, mut rng) = (tempfile::tempdir().unwrap(), Rng::with_seed(seed));
    let (mut model, mut store) = (Serial::default(), open(dir.path()));
    for round in 0..24 {
        let count = rng.usize(1..250);
        change_keys(&mut model, &mut rng, count);
        if round == 16 {
            // An earlier build leaves the record of the counts as it is, and writes no lists.
            store.view().database().rocks.forget_counts();
            catch_up(&store, &model);
            store.snapshot_and_wait().unwrap();
            drop(store);
            store = open(dir.path());
            split_all_buckets(&store);
        }
        catch_up(&store, &model);
        let earlier = store.view();
        match rng.u8(..8) {
            0 => {
                drop((earlier, store));
                store = open(dir.path());
                catch_up(&store, &model);
                continue;
            }
            1 => {
                let floor = rng.u64(
                    earlier.floor().0..=earlier.applied().index.0 / 2 + earlier.floor().0 / 2 + 1,
                );
                raise_floor(&store, Index(floor).min(earlier.applied().index));
                store.view().database().sweep_undo_records().unwrap();
            }
            2 | 3 => split_all_buckets(&store),
            _ => drop(store.snapshot_and_wait().unwrap()),
        }
        for view in [earlier, store.view()] {
            let (floor, applied) = (view.floor().max(Index(1)), view.applied().index);
            for at in [applied, Index(rng.u64(floor.0..=applied.0))] {
                let told = check_counts(&model, &view, at, &mut rng);
                assert!(told == 6 || round >= 16, "only {told} counts at {at} of {applied}");
            }
        }
    }
    split_all_buckets(&store);
    assert_eq!(check_counts(&model, &store.view(), model.state.applied().index, &mut rng), 6);
}

/// Other nodes answer some of the pages, and the keys change meanwhile.
#[test]
fn a_list_in_pages_scans_once_while_no_counts_are_kept() {
    let (dir, mut rng) = (tempfile::tempdir().unwrap(), Rng::with_seed(1));
    let (mut model, store) = (Serial::default(), open(dir.path()));
    store.view().database().note_cluster_version(tidemark_formats::ClusterVersion::SECOND);
    for number in 0..30_000 {
        model.run(&put(format!("{number:05}"), "")).unwrap();
    }
    for end in ["\0", "25", "\0"] {
        catch_up(&store, &model);
        // A view from before a flush is charged for stepping over the new table's rows, so none may end during the list.
        store.snapshot_and_wait().unwrap();
        let (mut first, mut at) = (0, 0);
        while first < 30_000 {
            let (key, range_end) = (format!("{first:05}").into(), end.into());
            let page = RangeRequest { key, range_end, limit: 200, revision: at, ..everything() };
            let page = Request::Range(page);
            let cost =
                if at == 0 { Cost::UNLIMITED } else { Cost { rows: 8000, ..Cost::UNLIMITED } };
            let answer = read_within(&store.view(), &page, Context::default(), &Meter::new(cost));
            assert!(answer == read(&model.state, &page), "from {first}: {:?}", answer.err());
            if at == 0 {
                at = revision(model.state.applied().index);
            }
            first += 200 * rng.usize(..5);
            change_keys(&mut model, &mut rng, 3);
            catch_up(&store, &model);
        }
    }
}

#[test]
fn a_page_of_many_keys_is_cheap_now_in_the_past_after_a_start_and_under_recent_rows() {
    let (dir, mut model) = (tempfile::tempdir().unwrap(), Serial::default());
    let store = open(dir.path());
    for number in 0..30_000 {
        model.run(&put(format!("{:05}", number * 7 % 30_000), "")).unwrap();
        if number % 5000 == 0 {
            catch_up(&store, &model);
            store.snapshot_and_wait().unwrap();
            split_all_buckets(&store);
        }
    }
    catch_up(&store, &model);
    store.snapshot_and_wait().unwrap();
    drop(store);
    let store = open(dir.path());
    let (view, mut recent) = (store.view(), RecentRows::new(Index(30_000), 1 << 20));
    change_keys(&mut model, &mut Rng::with_seed(1), 100);
    recent.extend(&model.log[30_000..]);

    let meter = || Meter::new(Cost { rows: 8192, bytes: 512 << 10 });
    let page = |revision| Request::Range(RangeRequest { limit: 10, revision, ..everything() });
    let past = page(29_000);
    let count_of = |answer| match answer {
        Ok(Response::Range(range)) => (range.count, range.more, range.kvs),
        other => panic!("{other:?}"),
    };
    let shown = read_within(&view, &past, Context::default(), &meter());
    assert_eq!(count_of(shown), count_of(read(&model.state, &past)));
    let patch = recent.patch_for(&page(0));
    let shown = read_within(&patch.over(&view), &page(0), Context::default(), &meter());
    assert_eq!(count_of(shown), count_of(read(&model.state, &page(0))));
    assert_eq!(view.count(Span::From(b"\0")), Ok(Some(30_000)));
}

#[test]
fn long_random_keys_get_no_list_and_their_past_is_not_counted_without_one() {
    let (dir, mut rng) = (tempfile::tempdir().unwrap(), Rng::with_seed(1));
    let (mut model, store) = (Serial::default(), open(dir.path()));
    for _ in 0..900 {
        let key: String = std::iter::repeat_with(|| rng.alphanumeric()).take(1000).collect();
        model.run(&put(key, "")).unwrap();
    }
    catch_up(&store, &model);
    let table_bytes = store.snapshot_and_wait().map(|_| store.stats().table_bytes).unwrap();
    assert!(table_bytes < 1_200_000, "900 KB of keys take {table_bytes} bytes");
    let count_at =
        |at| store.view().count_at(Span::From(b""), Index(at), &Meter::new(Cost::UNLIMITED));
    assert_eq!([count_at(899), count_at(900)], [Ok(None), Ok(Some(900))]);
}

#[test]
fn the_lists_go_once_the_floor_has_passed_them() {
    let (dir, mut model) = (tempfile::tempdir().unwrap(), Serial::default());
    let store = open(dir.path());
    change_keys(&mut model, &mut Rng::with_seed(1), 500);
    catch_up(&store, &model);
    store.snapshot_and_wait().unwrap();
    assert!(!super::records_of(&store, LIST).is_empty());
    raise_floor(&store, model.state.applied().index);
    let database = store.view().database().clone();
    database.sweep_undo_records().unwrap();
    assert!(super::records_of(&store, LIST).is_empty());
}

/// A state that had missed a put, and has since applied another of the same key.
fn with_a_healed_row(path: &std::path::Path) -> Store {
    let (mut model, store) = (Serial::default(), open(path));
    for key in ["missed", "other", "missed"] {
        model.run(&put(key, "")).unwrap();
    }
    model.log[0].payload.clear();
    catch_up(&store, &model);
    store.snapshot_and_wait().unwrap();
    store
}

#[test]
fn a_pass_of_the_scrub_corrects_a_wrong_count() {
    let dir = tempfile::tempdir().unwrap();
    let store = with_a_healed_row(dir.path());
    store.scrub().unwrap();
    split_all_buckets(&store);
    assert_eq!(store.view().count(Span::From(b"")), Ok(Some(2)));
}

#[test]
fn the_counts_of_version_0_1_are_not_believed() {
    use crate::rows::rocks::layout::{Batch, COUNTS_KEY, PROGRESS_KEY};
    let dir = tempfile::tempdir().unwrap();
    let store = with_a_healed_row(dir.path());
    let (view, mut batch) = (store.view(), Batch::default());
    let progress = view.records().get(PROGRESS_KEY).unwrap().unwrap().to_vec();
    let with_one_key = [&[0, progress.len() as u8], &progress[..], &[0, 0, 0, 2]].concat();
    batch.record(COUNTS_KEY, &with_one_key);
    batch.progress(view.progress());
    view.database().rocks.forget_counts();
    view.database().rocks.write(&batch, Index(3)).unwrap();
    store.snapshot_and_wait().unwrap();
    drop((view, store));

    let store = open(dir.path());
    assert_eq!(store.view().count(Span::From(b"")), Ok(None));
    split_all_buckets(&store);
    assert_eq!(store.view().count(Span::From(b"")), Ok(Some(2)));
}

/// Applying reads no row, and so does not notice that the key is new here. The earlier program has stored that count.
#[test]
fn a_count_is_right_as_soon_as_a_missed_row_is_overwritten() {
    let count = |store: &Store| store.view().count(Span::From(b"")).unwrap();
    for is_raised in [false, true] {
        let dir = tempfile::tempdir().unwrap();
        let store = with_a_healed_row(dir.path());
        assert_eq!(count(&store), Some(1), "the set-up needs a wrong count");
        super::reconciliation::record_version(&store, 11);
        drop(store);

        let store = open(dir.path());
        split_all_buckets(&store);
        assert_eq!(count(&store), None);
        if is_raised {
            store.apply(&[super::reconciliation::membership(&store, 12)]).unwrap();
        } else {
            store.note_reconciled(store.source());
        }
        assert_eq!(count(&store), None);
        super::eventually("a count", || store.poll().is_ok() && count(&store).is_some());
        assert_eq!(count(&store), Some(2));
    }
}
