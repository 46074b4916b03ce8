//! Large deletes in the store, against a model that lists every key that it deletes.

use fastrand::Rng;
use tidemark_etcd::pb::{DeleteRangeRequest, RangeRequest};
use tidemark_kv::testing::{Twins, put};
use tidemark_kv::{Keys, Past, Request, Response, Span, View, Visible, read, revision};
use tidemark_log::Index;

use super::history::open;
use crate::StoreView;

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
        for _ in 0..rng.usize(1..80) {
            twins.run(&put(key(&mut rng), vec![rng.u8(..); rng.usize(..200)])).unwrap();
        }
        let (key, range_end) = (key(&mut rng).into(), key(&mut rng).into());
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
        assert_eq!(view.clears(), twins.hiding.state.clears());
        for _ in 0..5 {
            check(&twins, &view, applied, &mut rng);
            check(&twins, &view, Index(rng.u64(1..=applied.0)), &mut rng);
        }
    }
}
