//! Large deletes in the store, against a model that lists every key that it deletes.

use fastrand::Rng;
use tidemark_etcd::pb::{DeleteRangeRequest, LeaseGrantRequest, PutRequest, RangeRequest};
use tidemark_kv::lease::Revoke;
use tidemark_kv::testing::{Twins, everything, put};
use tidemark_kv::{
    Command, Context, Cost, Keys, Meter, Past, Request, Response, Span, Table, View, Visible,
    attachment_key, read, read_within, revision,
};
use tidemark_log::Index;

use super::checkpoint::{back_up, fetch};
use super::history::open;
use super::mend::{Member, SAVED};
use crate::{ReadableState, Store, StoreView, replace_state};

fn key(rng: &mut Rng) -> String {
    rng.u32(..600).to_string()
}

fn check(twins: &Twins, view: &StoreView, at: Index, rng: &mut Rng) {
    let (key, range_end) =
        (key(rng).into(), if rng.bool() { "\0".into() } else { key(rng).into() });
    let range = RangeRequest { key, range_end, revision: revision(at), ..RangeRequest::default() };
    twins.check(view, range.clone());
    let span = Span::new(&range.key, &range.range_end);
    let count = if at == view.applied().index {
        Visible::of(view).count(span)
    } else {
        Visible::of(&Past::new(view, at).unwrap()).count(span)
    };
    let Ok(Response::Range(all)) = read(view, &Request::Range(range.clone())) else { panic!() };
    assert_eq!(count, Ok(Some(all.kvs.len() as u64)), "{range:?}");
}

/// Each row is counted until it is hidden and no longer, whether a sweep or a put replaces it.
pub(super) fn hidden_rows_are_neither_shown_nor_counted(seed: u64) {
    let (dir, mut rng) = (tempfile::tempdir().unwrap(), Rng::with_seed(seed));
    let (mut twins, mut store) = (Twins::default(), open(dir.path()));
    for _ in 0..30 {
        for _ in 0..rng.usize(1..80) >> rng.u8(..4) {
            twins.run(&put(key(&mut rng), vec![rng.u8(..); rng.usize(..200)])).unwrap();
        }
        let (key, range_end) = (key(&mut rng), key(&mut rng));
        // Few keys are put into a short span, so it stays a hole.
        let range_end = if rng.bool() { format!("{key}9") } else { range_end };
        twins.run(&put(key.clone(), "")).unwrap();
        let (key, range_end) = (key.into(), range_end.into());
        twins
            .run(&Request::DeleteRange(DeleteRangeRequest { key, range_end, prev_kv: false }))
            .unwrap();
        for _ in 0..rng.u8(..4) {
            twins.sweep(30);
        }
        match rng.u8(..6) {
            0 => {
                drop(store);
                store = open(dir.path());
            }
            1 => store.view().database().split_buckets(),
            2 => {}
            _ => drop(store.snapshot_and_wait().unwrap()),
        }
        store.apply(&twins.hiding.log[store.progress().position.index.0 as usize..]).unwrap();
        let (view, applied) = (store.view(), store.progress().position.index);
        assert_eq!(view.range_tombstones(), twins.hiding.state.range_tombstones());
        for _ in 0..5 {
            check(&twins, &view, applied, &mut rng);
            check(&twins, &view, Index(rng.u64(1..=applied.0)), &mut rng);
        }
    }
}

#[test]
fn the_end_of_a_large_lease_takes_only_its_keys_from_scans_and_counts() {
    let (dir, mut rng) = (tempfile::tempdir().unwrap(), Rng::with_seed(1));
    let (mut twins, mut store) = (Twins::default(), open(dir.path()));
    let grant = |id| Request::Command(Command::Grant(LeaseGrantRequest { id, ttl: 60 }));
    for id in [-1, 1] {
        twins.run(&grant(id)).unwrap();
    }
    for round in 0..60 {
        for _ in 0..60 {
            let (key, lease) = (key(&mut rng).into(), rng.i64(-1..=1));
            twins.run(&Request::Put(PutRequest { key, lease, ..PutRequest::default() })).unwrap();
        }
        let id = rng.choice([-1, 1]).unwrap();
        twins.run(&Request::Command(Command::Revoke(Revoke { id, is_closed: false }))).unwrap();
        twins.run(&grant(id)).unwrap();
        if round % 5 == 0 {
            let (key, range_end) = (key(&mut rng).into(), key(&mut rng).into());
            let delete = DeleteRangeRequest { key, range_end, prev_kv: false };
            twins.run(&Request::DeleteRange(delete)).unwrap();
        }
        for _ in 0..rng.u8(..8) {
            twins.sweep(15);
        }
        if round % 7 == 0 {
            store.snapshot_and_wait().unwrap();
            drop(store);
            store = open(dir.path());
        }
        store.apply(&twins.hiding.log[store.progress().position.index.0 as usize..]).unwrap();
        let (view, applied) = (store.view(), store.progress().position.index);
        for _ in 0..10 {
            check(&twins, &view, applied, &mut rng);
            check(&twins, &view, Index(rng.u64(1..=applied.0)), &mut rng);
        }
    }
}

/// Only a request with thousands of keys beyond its page asks for the stored count.
#[test]
fn a_request_counts_many_keys_while_an_ended_lease_is_swept() {
    let dir = tempfile::tempdir().unwrap();
    let (mut twins, store) = (Twins::default(), open(dir.path()));
    twins.run(&Request::Command(Command::Grant(LeaseGrantRequest { id: 1, ttl: 60 }))).unwrap();
    for number in 0..5000 {
        let (key, lease) = (number.to_string().into(), number % 2);
        twins.run(&Request::Put(PutRequest { key, lease, ..PutRequest::default() })).unwrap();
    }
    let revoke = Request::Command(Command::Revoke(Revoke { id: 1, is_closed: false }));
    let end = twins.run(&revoke).unwrap().revision();
    twins.run(&put("7", "sold")).unwrap();
    while twins.sweep(900) {
        store.apply(&twins.hiding.log[store.progress().position.index.0 as usize..]).unwrap();
        for revision in [0, end - 1, end] {
            twins.check(&store.view(), RangeRequest { limit: 1, revision, ..everything() });
        }
    }
}

#[test]
fn a_page_beyond_swept_keys_is_cheap_before_and_after_their_compaction() {
    let dir = tempfile::tempdir().unwrap();
    let (mut twins, store) = (Twins::default(), open(dir.path()));
    let save = |twins: &Twins| {
        store.apply(&twins.hiding.log[store.progress().position.index.0 as usize..]).unwrap();
        store.snapshot_and_wait().unwrap();
    };
    for number in 0..6001 {
        twins.run(&put(format!("{}/{number}", number / 3000), "")).unwrap();
    }
    save(&twins);
    let assert_cheap = |revision| {
        let (key, range_end) = ("0".into(), "9".into());
        let page = Request::Page(RangeRequest {
            key,
            range_end,
            limit: 1,
            revision,
            ..Default::default()
        });
        let meter = Meter::new(Cost { rows: 100, ..Cost::UNLIMITED });
        read_within(&store.view(), &page, Context::default(), &meter).unwrap();
    };
    for voyage in 0..2 {
        let [key, range_end] = ['/', '0'].map(|last| format!("{voyage}{last}").into());
        let delete = Request::DeleteRange(DeleteRangeRequest { key, range_end, prev_kv: false });
        let deleted_at = twins.run(&delete).unwrap().revision();
        while twins.sweep(500) {}
        save(&twins);
        assert_cheap(0);
        assert_cheap(deleted_at);
    }
    let database = store.view().database().clone();
    database.compact().unwrap();
    assert_eq!(database.holes_compacted_through(), store.progress().position.index);
    assert_cheap(0);
}

#[test]
fn a_page_from_before_a_delete_does_not_step_over_the_later_keys_that_were_swept() {
    let dir = tempfile::tempdir().unwrap();
    let (mut twins, store) = (Twins::default(), open(dir.path()));
    for number in 0..10_000 {
        twins.run(&put(format!("1/{number}"), "")).unwrap();
    }
    let delete = DeleteRangeRequest { key: "1".into(), range_end: "2".into(), prev_kv: false };
    let revision = twins.run(&Request::DeleteRange(delete)).unwrap().revision() - 1;
    while twins.sweep(500) {}
    store.apply(&twins.hiding.log).unwrap();
    let page = Request::Page(RangeRequest { limit: 10, revision, ..everything() });
    let meter = Meter::new(Cost { rows: 100, ..Cost::UNLIMITED });
    let read = read_within(&store.view(), &page, Context::default(), &meter);
    assert!(matches!(&read, Ok(Response::Range(it)) if it.kvs.len() == 10), "{read:?}");
}

#[test]
fn a_clear_that_is_partly_swept_survives_a_transfer_a_restore_a_mend_and_a_rescue() {
    let mut twins = Twins::default();
    for number in 0..SAVED + 200 {
        twins.run(&put(format!("{:03}", number % 900), vec![7; number % 200])).unwrap();
    }
    let delete = DeleteRangeRequest { key: "050".into(), range_end: "750".into(), prev_kv: false };
    twins.run(&Request::DeleteRange(delete)).unwrap();
    twins.sweep(100);
    twins.run(&put("600", "again")).unwrap();
    let (log, check) =
        (&twins.hiding.log, |store: &Store| twins.check(&store.view(), everything()));

    let [first, second, third] = [(); 3].map(|()| tempfile::tempdir().unwrap());
    let [store, receiver, restored] = [&first, &second, &third].map(|it| super::open(it.path()));
    store.apply(log).unwrap();
    receiver.apply(&log[..SAVED]).unwrap();
    for saved in [&store, &receiver] {
        saved.snapshot_and_wait().unwrap();
    }
    receiver.install(fetch(&store, &receiver)).unwrap();
    check(&receiver);
    let (backup, _work) = back_up(&receiver);
    restored.restore(&backup, &mut drop).unwrap();
    check(&restored);
    drop(restored);

    let member = Member::damaged(log, log.len(), &[(1, 30), (1, 50)]);
    member.mend(&[&Member::damaged(log, SAVED, &[(0, 0)])]).unwrap();
    check(&member.store);

    let [database, _] = ReadableState::databases_in(third.path()).unwrap();
    let readable = ReadableState::read(&database.unwrap(), &[], &mut |_| {}).unwrap();
    replace_state(third.path(), Some(&readable)).unwrap();
    check(&super::open(third.path()));
}

const DELETED_AT: Index = Index(301);

/// A stopped state in which 300 keys are hidden. The other rows keep the range tombstone's block apart from those of the keys.
/// It takes a snapshot before the delete if `is_apart`.
fn state_with_hidden_keys(is_apart: bool) -> tempfile::TempDir {
    let mut twins = Twins::default();
    for number in 0..300 {
        twins.run(&put(format!("{number:03}"), "sold")).unwrap();
    }
    let delete = DeleteRangeRequest { key: "0".into(), range_end: "9".into(), prev_kv: false };
    twins.run(&Request::DeleteRange(delete)).unwrap();
    for number in 0..300 {
        let key = attachment_key(1, format!("{number:<40}").as_bytes());
        twins.hiding.write_row(Table::Attachments, key.into(), Some("".into()));
    }
    let (state, log) = (tempfile::tempdir().unwrap(), &twins.hiding.log);
    let store = super::open(state.path());
    for entries in log.chunk_by(|_, next| !is_apart || next.index != DELETED_AT) {
        store.apply(entries).unwrap();
        store.snapshot_and_wait().unwrap();
    }
    state
}

#[test]
fn no_bad_block_brings_back_hidden_keys_or_leaves_a_clear_that_hides_later_writes() {
    let state = state_with_hidden_keys(false);
    let mut has_gap_beyond_keys = false;
    super::leases::rescue_each_block(state.path(), |readable, view| {
        assert_eq!(super::contents(view).unwrap().len(), 0);
        assert!(view.range_tombstones().is_empty() || view.applied().index >= DELETED_AT);
        let has_gap = readable.first_lost().unwrap().is_some();
        has_gap_beyond_keys |= has_gap && readable.missing_spans().is_empty();
    });
    assert!(has_gap_beyond_keys);
}

#[test]
fn hidden_keys_that_are_back_with_a_lost_table_are_named_by_the_rescue_and_by_its_backup() {
    let state = state_with_hidden_keys(true);
    let newest = super::files_named(state.path(), ".sst").into_iter().max().unwrap();
    std::fs::remove_file(&newest).unwrap();
    let readable = ReadableState::read(newest.parent().unwrap(), &[], &mut |_| {}).unwrap();
    replace_state(state.path(), Some(&readable)).unwrap();
    let (store, spans) = (super::open(state.path()), readable.missing_spans());
    assert_eq!(super::contents(&store.view()).unwrap().len(), 300);
    assert!(spans.iter().any(|it| it.is_for_large_deletes && it.contains(b"150")), "{spans:?}");
    assert_eq!(back_up(&store).0.missing_spans().unwrap(), spans);
}
