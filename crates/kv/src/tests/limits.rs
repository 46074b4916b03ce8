//! What is refused, what travels between nodes, and what bad bytes do.

use bytes::Bytes;
use tidemark_etcd::pb::event::EventType;
use tidemark_etcd::pb::range_request::{SortOrder, SortTarget};
use tidemark_etcd::pb::request_op::Request as Op;
use tidemark_etcd::pb::{
    Compare, DeleteRangeRequest, PutRequest, RangeRequest, RequestOp, TxnRequest,
};
use tidemark_log::Entry;

use crate::auth::Principal;
use crate::testing::{Requests, Serial, contents, everything, put};
use crate::{Effects, RESPONSE_BYTES_MAX, Refusal, Request, Response, View, revision};

fn txn(success: impl IntoIterator<Item = Op>) -> TxnRequest {
    let success = success.into_iter().map(|op| RequestOp { request: Some(op) }).collect();
    TxnRequest { success, ..TxnRequest::default() }
}

fn delete_everything() -> DeleteRangeRequest {
    DeleteRangeRequest { key: "\0".into(), range_end: "\0".into(), prev_kv: false }
}

#[test]
fn a_range_too_large_is_refused_and_its_parts_are_served() {
    let (mut model, count) = (Serial::default(), 2 * (RESPONSE_BYTES_MAX >> 20));
    for number in 0..count {
        model.run(&put(format!("{number:03}"), vec![number as u8; 1 << 20])).unwrap();
    }
    assert_eq!(contents(&model.state), Err(Refusal::RangeTooLarge));

    let (sort_order, sort_target) = (SortOrder::Descend.into(), SortTarget::Value.into());
    let highest = RangeRequest { limit: 20, sort_order, sort_target, ..everything() };
    let Ok(Response::Range(range)) = model.run(&Request::Range(highest)) else { panic!() };
    assert_eq!((range.kvs.len(), range.count as usize, range.more), (20, count, true));
    assert_eq!(range.kvs[19].key, format!("{:03}", count - 20));

    // A write that returns the first key needs one value, however many its range holds.
    let write = || Op::RequestPut(PutRequest { key: "z".into(), ..PutRequest::default() });
    let first = Op::RequestRange(RangeRequest { limit: 1, ..everything() });
    assert!(model.run(&Request::Txn(txn([write(), first]))).is_ok());

    let before = model.state.clone();
    let all = Request::Txn(txn([write(), Op::RequestRange(everything())]));
    assert_eq!(model.run(&all), Err(Refusal::RangeTooLarge));
    assert!(model.state == before);
}

#[test]
fn a_delete_too_large_for_one_entry_hides_its_keys() {
    let mut model = Serial::default();
    for number in 0..300 {
        model.run_unvalidated(&put(format!("{number:010000}"), "")).unwrap();
    }
    let range_end = vec![0xff; 100 << 10].into();
    let with_long_bound =
        Request::DeleteRange(DeleteRangeRequest { range_end, ..delete_everything() });
    assert_eq!(model.run_hiding(&with_long_bound), Err(Refusal::WriteTooLarge));
    assert_eq!(contents(&model.state).unwrap().len(), 300);
    model.run_hiding(&Request::DeleteRange(delete_everything())).unwrap();
    assert_eq!(contents(&model.state).unwrap().len(), 0);
}

#[test]
fn a_client_with_a_certificate_can_make_a_large_delete_too() {
    let mut model = Serial::default();
    for number in 0..300 {
        model.run(&put(format!("{number:010000}"), "")).unwrap();
    }
    let delete = Request::DeleteRange(delete_everything()).by(Principal::named("sales".into()));
    model.run_hiding(&delete).unwrap();
    assert_eq!(contents(&model.state).unwrap().len(), 0);
}

#[test]
fn what_is_not_served_gets_an_error_and_no_answer() {
    let mut model = Serial::default();
    model.run(&put("a", "1")).unwrap();
    model.run(&put("a", "2")).unwrap();
    model.run(&crate::testing::compact(2)).unwrap();
    let past = Request::Range(RangeRequest { revision: 1, ..everything() });
    assert_eq!(model.run(&past), Err(Refusal::PastRevision));

    let compare = vec![Compare { key: "a".into(), result: 9, ..Compare::default() }];
    assert_eq!(
        model.run(&Request::Txn(TxnRequest { compare, ..txn([]) })),
        Err(Refusal::Malformed)
    );

    let keep = PutRequest { key: "a".into(), ignore_value: true, ..PutRequest::default() };
    let kills_etcd = txn([Op::RequestDeleteRange(delete_everything()), Op::RequestPut(keep)]);
    assert_eq!(model.run(&Request::Txn(kills_etcd)), Err(Refusal::KeyNotFound));

    let many = |count| std::iter::repeat_n(Op::RequestRange(everything()), count);
    assert!(model.run(&Request::Txn(txn(many(128)))).is_ok());
    let nested = txn([Op::RequestTxn(txn(many(128)))]);
    assert_eq!(model.run(&Request::Txn(nested)), Err(Refusal::TooManyOps));
}

#[test]
fn only_a_client_that_asks_for_it_gets_a_stale_read() {
    let range = |serializable| Op::RequestRange(RangeRequest { serializable, ..everything() });
    assert!(Request::Txn(txn([Op::RequestTxn(txn([range(true)]))])).is_serializable());
    assert!(!Request::Txn(txn([range(true), range(false)])).is_serializable());
    assert!(!Request::Txn(txn([])).is_serializable());
}

#[test]
fn forwarding_changes_nothing_and_bad_bytes_never_panic() {
    let (mut model, mut requests) = (Serial::default(), Requests::new(2));
    for _ in 0..20_000 {
        let request = requests.next(revision(model.state.applied().index));
        let mut bytes = Vec::new();
        request.encode(&mut bytes);
        assert_eq!(bytes.len(), request.encoded_len());
        assert_eq!(Request::decode(bytes.clone().into()).as_ref(), Ok(&request));

        let at = requests.rng.usize(..bytes.len().min(40));
        bytes[at] = requests.rng.u8(..);
        if let Ok(response) = Request::decode(bytes.into()).and_then(|bent| model.run(&bent)) {
            let mut bytes = Vec::new();
            response.encode(&mut bytes);
            assert_eq!(Response::decode(bytes.into()), Some(response));
        }
    }
    for entry in &model.log {
        let cut = entry.payload.slice(..entry.payload.len() - 1);
        assert!(Effects::of(&Entry { payload: cut, ..entry.clone() }).last().unwrap().is_err());
    }
}

#[test]
fn the_log_alone_is_a_complete_change_feed() {
    let (mut model, mut requests) = (Serial::default(), Requests::new(3));
    let mut watched = std::collections::BTreeMap::<Bytes, _>::new();
    for _ in 0..5000 {
        let seen = model.log.len();
        let _ = model.run(&requests.next(revision(model.state.applied().index)));
        for entry in &model.log[seen..] {
            for event in Effects::of(entry).events().map(Result::unwrap) {
                let (kind, kv) = (event.r#type(), event.kv.unwrap());
                assert_eq!(kv.mod_revision, revision(entry.index));
                match kind {
                    EventType::Put => drop(watched.insert(kv.key.clone(), kv)),
                    EventType::Delete => assert!(watched.remove(&kv.key).is_some()),
                }
            }
        }
        assert!(watched.values().eq(&contents(&model.state).unwrap()));
    }
}

#[test]
fn a_key_of_over_16_kibibytes_cannot_be_put_but_can_be_read_and_deleted() {
    let put = |bytes| PutRequest { key: vec![7; bytes].into(), ..PutRequest::default() };
    assert_eq!(Request::Put(put(16_384)).validate(), Ok(()));
    assert_eq!(Request::Put(put(16_385)).validate(), Err(Refusal::KeyTooLong));
    let nested = txn([Op::RequestTxn(txn([Op::RequestPut(put(16_385))]))]);
    assert_eq!(Request::Txn(nested).validate(), Err(Refusal::KeyTooLong));

    let key = put(1 << 20).key;
    let get = RangeRequest { key: key.clone(), ..RangeRequest::default() };
    assert_eq!(Request::Range(get).validate(), Ok(()));
    let delete = DeleteRangeRequest { key, ..DeleteRangeRequest::default() };
    assert_eq!(Request::DeleteRange(delete).validate(), Ok(()));
}
