//! What reading the store charges to a meter.

use bytes::Bytes;
use tidemark_etcd::pb::compare::{CompareResult, TargetUnion};
use tidemark_etcd::pb::range_request::{SortOrder, SortTarget};
use tidemark_etcd::pb::{Compare, DeleteRangeRequest, RangeRequest, TxnRequest};
use tidemark_kv::{Context, Cost, Meter, Refusal, Request, read, read_within};

use super::{History, Serial, contents, everything, open, put};

#[test]
fn a_metered_read_gives_the_whole_answer_or_none() {
    let (dir, mut model) = (tempfile::tempdir().unwrap(), Serial::default());
    let store = open(dir.path());
    store.apply(&model.fill(&mut fastrand::Rng::with_seed(1), 2000)).unwrap();
    let (sort_order, sort_target) = (SortOrder::Ascend.into(), SortTarget::Value.into());
    let by_value = RangeRequest { limit: 1, sort_order, sort_target, ..everything() };
    // About 860 rows of 200 bytes, and values of 1,500.
    let needs = [
        (RangeRequest { range_end: "key1".into(), ..everything() }, 0),
        (RangeRequest { count_only: true, ..everything() }, 50_000),
        (RangeRequest { limit: 1, ..everything() }, 50_000),
        (everything(), 1_000_000),
        (by_value, 1_000_000),
    ];
    for (range, too_little) in needs {
        let (request, view) = (Request::Range(range), store.view());
        let within = |bytes| {
            read_within(
                &view,
                &request,
                Context::default(),
                &Meter::new(Cost { bytes, ..Cost::UNLIMITED }),
            )
        };
        assert!(within(too_little) == Err(Refusal::TooCostly), "{request:?}");
        let enough = 4 * too_little.max(100_000);
        assert!(within(enough) == read(&model.state, &request));
    }
}

#[test]
fn tombstones_are_charged_and_hide_no_key() {
    let (dir, mut model) = (tempfile::tempdir().unwrap(), Serial::default());
    let store = open(dir.path());
    let key = |number: u32| Bytes::from(format!("{number:05}"));
    for number in 0..9000 {
        model.run(&put(key(number), "")).unwrap();
    }
    for (from, to) in [(0, 70), (71, 72), (73, 400), (401, 8000), (8002, 9000)] {
        let delete = DeleteRangeRequest { key: key(from), range_end: key(to), prev_kv: false };
        model.run(&Request::DeleteRange(delete)).unwrap();
    }
    // An open view keeps compaction from removing the tombstones.
    store.apply(&model.log[..9000]).unwrap();
    let _before = store.view();
    store.apply(&model.log[9000..]).unwrap();

    assert_eq!(contents(&store.view()).unwrap().len(), 5);
    model.assert_prefix(&store);
    let RangeRequest { key, range_end, .. } = everything();
    let result = CompareResult::Greater.into();
    let compare = vec![Compare {
        result,
        key,
        range_end,
        target_union: Some(TargetUnion::Version(0)),
        ..Compare::default()
    }];
    for all in [
        Request::Range(everything()),
        Request::Txn(TxnRequest { compare, ..TxnRequest::default() }),
    ] {
        let meter = Meter::new(Cost { rows: 1000, ..Cost::UNLIMITED });
        let outcome = read_within(&store.view(), &all, Context::default(), &meter);
        assert_eq!(outcome, Err(Refusal::TooCostly), "{all:?}");
    }
}
