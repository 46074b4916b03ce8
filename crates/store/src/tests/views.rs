//! A view shows one state, however its rows are spread over memtables and tables, and whatever is written later.

use fastrand::Rng;
use tidemark_etcd::pb::DeleteRangeRequest;
use tidemark_kv::testing::{Serial, contents, put};
use tidemark_kv::{Keys, Request, Table};

use super::open;

const KEYS: u32 = 40;

pub(super) fn views_stay_exact(seed: u64) {
    let (dir, mut rng) = (tempfile::tempdir().unwrap(), Rng::with_seed(seed));
    let (mut model, store, mut views) = (Serial::default(), open(dir.path()), Vec::new());
    for round in 0..40 {
        for _ in 0..rng.usize(1..20) {
            let key = rng.u32(..KEYS).to_string();
            let delete = DeleteRangeRequest { key: key.clone().into(), ..Default::default() };
            let put = put(key, format!("{round}"));
            model.run(&if rng.u8(..3) == 0 { Request::DeleteRange(delete) } else { put }).unwrap();
        }
        store.apply(&model.log[store.progress().position.index.0 as usize..]).unwrap();
        match rng.u8(..6) {
            0 => drop(store.snapshot_and_wait().unwrap()),
            // This only seals a memtable. The next write has it flushed.
            1 | 2 => store.view().database().rocks.start_flush().unwrap(),
            _ => {}
        }
        views.push((store.view(), model.state.clone()));
    }
    for (view, expected) in &views {
        assert!(contents(view) == contents(expected), "a scan shows another state");
        for key in (0..KEYS).map(|number| number.to_string().into_bytes()) {
            let [found, wanted] =
                [view.find_value(Table::Keys, &key), expected.find_value(Table::Keys, &key)];
            assert_eq!(found, wanted, "a lookup shows another state");
        }
    }
}
